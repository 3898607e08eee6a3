//! A backup's records and files as objects, with the names that they have in a directory.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use lockstep_cluster::backup::{
    BackupError, BackupStore, ChunkVisitor, FILES_NAME, FileOutput, format_file_name,
};
use lockstep_types::{IndexFile, SharedBytes};
use object_store::ObjectStoreExt;

use super::bucket::{Bucket, Object, wait_for_request};
use super::locks::WriterLease;
use super::upload::{Upload, abort_uploads};

const RANGE_BYTES: u64 = 8 << 20;
const MAX_CONCURRENT_RANGE_COUNT: usize = 8;
const MAX_CACHED_RECORD_COUNT: usize = 32;

/// What the writer, which nobody else changes anything for, has last read or written. With it an idle
/// `--follow` sends no request but its renewals.
#[derive(Default)]
struct Cache {
    records: HashMap<String, Option<Object>>,
    listings: HashMap<String, Vec<String>>,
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
        let records = &mut self.cache.lock().unwrap().records;
        if let Some(object) = records.get(name) {
            return Ok(object.clone());
        }
        let object = self.bucket.read_object(name)?;
        if records.len() >= MAX_CACHED_RECORD_COUNT {
            records.clear();
        }
        if self.lease.is_some() {
            records.insert(name.to_owned(), object.clone());
        }
        Ok(object)
    }
}

impl BackupStore for BucketStore {
    fn describe_entry(&self, name: &str) -> String {
        self.bucket.format_url(name)
    }

    fn list_entries(&self, name: &str) -> Result<Vec<String>, BackupError> {
        if self.lease.is_none() || name == FILES_NAME {
            return self.bucket.list_names(name);
        }
        let listings = &mut self.cache.lock().unwrap().listings;
        if !listings.contains_key(name) {
            listings.insert(name.to_owned(), self.bucket.list_names(name)?);
        }
        Ok(listings[name].clone())
    }

    fn read_record(&self, name: &str) -> Result<Option<Vec<u8>>, BackupError> {
        Ok(self.read_object(name)?.map(|object| object.content.into()))
    }

    fn write_record(&self, name: &str, bytes: Vec<u8>) -> Result<(), BackupError> {
        let previous = self.read_object(name)?;
        self.check_lease()?;
        let cache = &mut *self.cache.lock().unwrap();
        cache.records.remove(name);
        if previous.is_none() {
            cache.listings.clear();
        }
        let object = self.bucket.replace_object(name, previous.as_ref(), bytes.into())?;
        let object = object.ok_or_else(|| BackupError::Io {
            path: self.bucket.format_url(name).into(),
            source: io::Error::other("a delayed write has changed the object"),
        })?;
        cache.records.insert(name.to_owned(), Some(object));
        Ok(())
    }

    fn remove_record(&self, name: &str) -> Result<(), BackupError> {
        self.check_lease()?;
        let cache = &mut *self.cache.lock().unwrap();
        *cache = Cache::default();
        self.bucket.remove_object(name)
    }

    /// The server keeps its own checksums, and reading each file back would double the traffic.
    fn has_file(&self, file: IndexFile) -> bool {
        let metadata = self.bucket.read_metadata(&format_file_name(file));
        metadata.is_ok_and(|metadata| metadata.size == file.size_bytes)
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
        let name = format_file_name(file);
        let mut new_requests = (0..file.size_bytes).step_by(RANGE_BYTES as usize).map(|start| {
            let range = start..file.size_bytes.min(start + RANGE_BYTES);
            self.bucket.start_request(&name, async |bucket, path| {
                bucket.client.get_range(&path, range).await
            })
        });
        let mut requests =
            VecDeque::from_iter(new_requests.by_ref().take(MAX_CONCURRENT_RANGE_COUNT));
        let mut hasher = blake3::Hasher::new();
        while let Some(request) = requests.pop_front() {
            let chunk = wait_for_request(request)?;
            requests.extend(new_requests.next());
            hasher.update(&chunk);
            if requests.is_empty() && hasher.finalize() != file.hash.0 {
                return Err(BackupError::Corrupt(self.bucket.format_url(&name)));
            }
            visit_chunk(&chunk)?;
        }
        Ok(())
    }

    fn create_file(
        &self,
        file: IndexFile,
        _: &str,
    ) -> Result<Box<dyn FileOutput + '_>, BackupError> {
        Ok(Box::new(Upload::start_upload(&self.bucket, file)?))
    }

    fn remove_files(&self, names: &[String]) -> Result<(), BackupError> {
        for name in names {
            self.check_lease()?;
            self.bucket.remove_object(&format!("{FILES_NAME}/{name}"))?;
        }
        self.check_lease()?;
        abort_uploads(&self.bucket)
    }
}
