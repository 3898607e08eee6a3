//! A backup's records and files as objects, with the names that they have in a directory.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use lockstep_cluster::backup::{
    ARCHIVE_NAME, BackupError, BackupStore, ChunkVisitor, FILES_NAME, FileOutput,
    LAST_RESTORE_NAME, UNFINISHED_TASKS_NAME, find_file_name,
};
use lockstep_types::{Digest, IndexFile, SharedBytes};
use object_store::ObjectStoreExt;

use super::bucket::{Bucket, Object, wait_for_request};
use super::deletions::UnconfirmedDeletions;
use super::locks::WriterLease;
use super::upload::{Upload, abort_uploads};

const RANGE_BYTES: u64 = 8 << 20;
const MAX_CONCURRENT_RANGE_COUNT: usize = 8;
const MAX_CACHED_RECORD_COUNT: usize = 32;

/// What the writer, which nobody else changes anything for, has last read or written. With it an idle
/// `--follow` sends no request but its renewals. It is never locked during a request, so that no thread
/// waits for the requests of another.
#[derive(Default)]
struct Cache {
    records: HashMap<String, Option<Object>>,
    listings: HashMap<String, Vec<String>>,
    /// Rises after each write. A read that overlaps one may be outdated, and is not cached.
    change_count: u64,
}

impl Cache {
    fn insert_record(&mut self, name: &str, object: Option<Object>) {
        if self.records.len() >= MAX_CACHED_RECORD_COUNT {
            self.records.clear();
        }
        self.records.insert(name.to_owned(), object);
    }

    /// Call this after each request that may have changed `name`. `object` is its content, if known.
    fn record_change(&mut self, name: &str, object: Option<Object>) {
        self.change_count += 1;
        let (parent, entry) = name.rsplit_once('/').unwrap_or(("", name));
        let is_listed = self.listings.get(parent).is_some_and(|it| it.iter().any(|it| it == entry));
        if !is_listed || object.is_none() {
            self.listings.remove(parent);
        }
        match object {
            Some(_) => self.insert_record(name, object),
            None => drop(self.records.remove(name)),
        }
    }
}

pub struct BucketStore {
    bucket: Bucket,
    /// `None` for a reader.
    lease: Option<Arc<WriterLease>>,
    cache: Mutex<Cache>,
}

impl BucketStore {
    pub fn new(bucket: Bucket, lease: Option<Arc<WriterLease>>) -> Self {
        Self { bucket, lease, cache: Mutex::default() }
    }

    fn check_lease(&self) -> Result<(), BackupError> {
        let build_error = || BackupError::Unusable("the backup is open only for reading".into());
        self.lease.as_ref().ok_or_else(build_error)?.check_lease()
    }

    fn read_object(&self, name: &str) -> Result<Option<Object>, BackupError> {
        let change_count = {
            let cache = self.cache.lock().unwrap();
            if let Some(object) = cache.records.get(name) {
                return Ok(object.clone());
            }
            cache.change_count
        };
        let object = self.bucket.read_object(name)?;
        let mut cache = self.cache.lock().unwrap();
        if self.is_cached(name) && cache.change_count == change_count {
            cache.insert_record(name, object.clone());
        }
        Ok(object)
    }

    fn read_size(&self, name: &str) -> Result<u64, BackupError> {
        Ok(self.bucket.read_metadata(name)?.size)
    }

    /// Reads the object `name`, and verifies that it is `file`.
    fn visit_object(
        &self,
        name: &str,
        file: IndexFile,
        visit_chunk: ChunkVisitor,
    ) -> Result<(), BackupError> {
        let mut new_requests = (0..file.size_bytes).step_by(RANGE_BYTES as usize).map(|start| {
            let range = start..file.size_bytes.min(start + RANGE_BYTES);
            self.bucket.start_request(name, async |bucket, path| {
                bucket.client.get_range(&path, range).await
            })
        });
        let mut requests =
            VecDeque::from_iter(new_requests.by_ref().take(MAX_CONCURRENT_RANGE_COUNT));
        let mut hasher = blake3::Hasher::new();
        while let Some(request) = requests.pop_front() {
            // A range after the end of a truncated object is an error of the request.
            let chunk = wait_for_request(request).map_err(|error| {
                let is_truncated = self.read_size(name).is_ok_and(|size| size < file.size_bytes);
                if is_truncated {
                    BackupError::Corrupt(self.bucket.format_url(name))
                } else {
                    error
                }
            })?;
            requests.extend(new_requests.next());
            hasher.update(&chunk);
            if requests.is_empty() && hasher.finalize() != file.hash.0 {
                return Err(BackupError::Corrupt(self.bucket.format_url(name)));
            }
            visit_chunk(&chunk)?;
        }
        Ok(())
    }

    /// Whether reads of `name` are repeated often enough to be cached.
    fn is_cached(&self, name: &str) -> bool {
        self.lease.is_some()
            && ![ARCHIVE_NAME, UNFINISHED_TASKS_NAME].iter().any(|prefix| name.starts_with(prefix))
            && name != FILES_NAME
    }
}

impl BackupStore for BucketStore {
    fn describe_entry(&self, name: &str) -> String {
        self.bucket.format_url(name)
    }

    fn list_entries(&self, name: &str) -> Result<Vec<String>, BackupError> {
        let change_count = {
            let cache = self.cache.lock().unwrap();
            if let Some(names) = cache.listings.get(name) {
                return Ok(names.clone());
            }
            cache.change_count
        };
        let names = self.bucket.list_names(name)?;
        let mut cache = self.cache.lock().unwrap();
        if self.is_cached(name) && cache.change_count == change_count {
            cache.listings.insert(name.to_owned(), names.clone());
        }
        Ok(names)
    }

    fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>, BackupError> {
        Ok(self.read_object(name)?.map(|object| object.content.into()))
    }

    fn write_record(&self, name: &str, bytes: Vec<u8>) -> Result<(), BackupError> {
        let previous = self.read_object(name)?;
        // Only restores write and read this record.
        if name != LAST_RESTORE_NAME {
            self.check_lease()?;
        }
        let result = self.bucket.replace_object(name, previous.as_ref(), bytes.into());
        self.cache.lock().unwrap().record_change(name, result.as_ref().ok().cloned().flatten());
        result?.map(drop).ok_or_else(|| BackupError::Io {
            path: self.bucket.format_url(name).into(),
            source: io::Error::other("a delayed write has changed the object"),
        })
    }

    fn remove_record(&self, name: &str) -> Result<(), BackupError> {
        self.check_lease()?;
        let result = self.bucket.remove_object(name);
        self.cache.lock().unwrap().record_change(name, None);
        result
    }

    fn clear_cache(&self) {
        let mut cache = self.cache.lock().unwrap();
        *cache = Cache { change_count: cache.change_count + 1, ..Cache::default() };
    }

    fn has_file(&self, file: IndexFile) -> bool {
        let Ok(deletions) = UnconfirmedDeletions::read(self) else { return false };
        let name = deletions.format_safe_name(file.hash);
        self.read_size(&name).is_ok_and(|size_bytes| size_bytes == file.size_bytes)
            && self.visit_object(&name, file, &mut |_| Ok(())).is_ok()
    }

    fn read_file(&self, file: IndexFile) -> Result<SharedBytes, BackupError> {
        let mut content = Vec::with_capacity(file.size_bytes as usize);
        self.visit_file(file, &mut |chunk| {
            content.extend_from_slice(chunk);
            Ok(())
        })?;
        Ok(Arc::new(content))
    }

    fn visit_file(&self, file: IndexFile, visit_chunk: ChunkVisitor) -> Result<(), BackupError> {
        let name = find_file_name(self, file, |name| self.read_size(name).is_ok())?;
        self.visit_object(&name, file, visit_chunk)
    }

    fn create_file(
        &self,
        file: IndexFile,
        _: &str,
    ) -> Result<Box<dyn FileOutput + '_>, BackupError> {
        let name = UnconfirmedDeletions::read(self)?.format_safe_name(file.hash);
        Ok(Box::new(Upload::start_upload(&self.bucket, file, name)?))
    }

    fn remove_files(&self, hashes: &[Digest]) -> Result<(), BackupError> {
        self.check_lease()?;
        UnconfirmedDeletions::read(self)?.remove_files(self, &self.bucket, hashes)
    }

    fn abort_uploads(&self, hashes: &[Digest]) -> Result<(), BackupError> {
        self.check_lease()?;
        abort_uploads(&self.bucket, &UnconfirmedDeletions::read(self)?, hashes)
    }
}
