//! The payload files of one node.
//!
//! Payload `(term, sequence)` is the file `<term>-<sequence>.v<format version>`, which holds
//! exactly its bytes, or a record in the [`Journal`]. A small payload is written under its final name, which saves the journal
//! commit of a rename. A file that is found at startup may therefore be incomplete or unsynced,
//! and counts as durable only after [`FileLock::confirm_file`].

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{Disk, DiskFile, OpenMode, Priority, Runtime};
use lockstep_types::{Digest, FORMAT_VERSION, PayloadId, PayloadRef, SharedBytes, VerifiedPayload};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore};

use crate::journal::Journal;
use crate::staging::StagedFile;
use crate::{PayloadConfig, PayloadError, compute_hash};

const STAGING_DIRECTORY: &str = "staging";
/// A larger file is mapped instead of copied, and is processed at background priority.
const MAX_COPIED_BYTES: u64 = 8 << 20;
/// Bounds the threads that a slow disk can occupy.
const MAX_CONCURRENT_WRITES: usize = 32;
/// The reserve never exceeds this fraction of the disk, so that a small disk stays usable.
const MAX_RESERVE_DIVISOR: u64 = 8;

pub(crate) struct PayloadFiles {
    runtime: Runtime,
    directory: PathBuf,
    entries: Mutex<BTreeMap<PayloadId, Entry>>,
    /// A payload that moves to a file enters `entries` before it leaves this, so read this first.
    journal: Journal,
    journal_residence: Duration,
    /// The content of small payloads whose write is in progress, so that reads need not wait.
    pending_writes: Mutex<BTreeMap<PayloadId, VerifiedPayload>>,
    locks: Mutex<BTreeMap<PayloadId, Weak<tokio::sync::Mutex<()>>>>,
    pub write_permits: Semaphore,
}

#[derive(Clone, Copy)]
struct Entry {
    size_bytes: u64,
    /// Set once this process has fsynced the file and its directory entry.
    durable_hash: Option<Digest>,
}

impl PayloadFiles {
    pub async fn open(
        runtime: Runtime,
        directory: PathBuf,
        config: &PayloadConfig,
    ) -> io::Result<Arc<Self>> {
        let (disk, path) = (runtime.disk.clone(), directory.clone());
        let (slot_count, reserve_bytes) = (config.journal_slot_count, config.disk_reserve_bytes);
        let scan = move || {
            let entries = scan_directory(&*disk, &path)?;
            let journal_path = path.with_added_extension("journal");
            io::Result::Ok((
                entries,
                Journal::open(&*disk, journal_path, slot_count, reserve_bytes)?,
            ))
        };
        let (entries, journal) = runtime.run_blocking(Priority::Foreground, scan).await?;
        let files = Arc::new(Self {
            runtime,
            directory,
            entries: Mutex::new(entries),
            journal,
            journal_residence: config.journal_residence,
            pending_writes: Mutex::default(),
            locks: Mutex::default(),
            write_permits: Semaphore::new(MAX_CONCURRENT_WRITES),
        });
        for (id, _) in files.journal.list_records() {
            tokio::spawn(files.clone().evict_from_journal(id));
        }
        Ok(files)
    }

    pub fn contains_file(&self, id: PayloadId) -> bool {
        self.journal.get_content(id).is_some() || self.entries.lock().contains_key(&id)
    }

    pub fn get_durable_hash(&self, id: PayloadId) -> Option<Digest> {
        let journaled_hash = self.journal.get_content(id).map(|content| content.hash);
        journaled_hash.or_else(|| self.entries.lock().get(&id)?.durable_hash)
    }

    pub fn list_files(&self) -> Vec<(PayloadId, u64)> {
        let mut sizes = BTreeMap::from_iter(self.journal.list_records());
        sizes.extend(self.entries.lock().iter().map(|(id, entry)| (*id, entry.size_bytes)));
        sizes.into_iter().collect()
    }

    /// Returns the length of [`Self::list_files`] and the sum of its sizes, without building it.
    pub fn measure_files(&self) -> (u64, u64) {
        let (records, entries) = (self.journal.list_records(), self.entries.lock());
        let records = records.into_iter().filter(|(id, _)| !entries.contains_key(id));
        let sizes =
            records.map(|(_, size)| size).chain(entries.values().map(|entry| entry.size_bytes));
        sizes.fold((0, 0), |(count, total_bytes), size| (count + 1, total_bytes + size))
    }

    pub fn generate_staging_path(&self) -> PathBuf {
        let name = format!("{:032x}", self.runtime.random.generate_u128());
        self.directory.join(STAGING_DIRECTORY).join(name)
    }

    pub async fn lock_file(self: &Arc<Self>, id: PayloadId) -> Arc<FileLock> {
        let mutex = {
            let mut locks = self.locks.lock();
            locks.retain(|_, mutex| mutex.strong_count() > 0);
            let mutex = locks.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(id, Arc::downgrade(&mutex));
            mutex
        };
        Arc::new(FileLock { files: self.clone(), id, _guard: mutex.lock_owned().await })
    }

    /// Returns `None` if the local copy is missing, unreadable or corrupt.
    pub async fn read_verified(&self, payload: PayloadRef) -> Option<VerifiedPayload> {
        let pending = self.pending_writes.lock().get(&payload.id).cloned();
        let in_memory = pending.or_else(|| self.journal.get_content(payload.id));
        if let Some(content) = in_memory.filter(|content| content.hash == payload.hash) {
            return Some(content);
        }
        if !self.contains_file(payload.id) {
            return None;
        }
        let (disk, path) = (self.runtime.disk.clone(), self.get_path(payload.id));
        let read = move || read_and_verify(&*disk.open_file(&path, OpenMode::Read)?, payload);
        self.runtime.run_blocking(select_priority(payload.size_bytes), read).await.ok()?
    }

    /// Reads without verification: the receiver verifies the whole payload.
    pub async fn read_range(&self, id: PayloadId, offset: u64, length: u32) -> io::Result<Bytes> {
        if let Some(content) = self.journal.get_content(id) {
            let tail = (*content.bytes).as_ref().get(offset as usize..);
            let range = tail.and_then(|tail| tail.get(..length as usize));
            return range.map(Bytes::copy_from_slice).ok_or(io::ErrorKind::UnexpectedEof.into());
        }
        let (disk, path) = (self.runtime.disk.clone(), self.get_path(id));
        let read =
            move || read_file_range(&*disk.open_file(&path, OpenMode::Read)?, offset, length);
        self.runtime.run_blocking(Priority::Background, read).await
    }

    /// Moves the payload to a file after `journal_residence`, unless it is deleted by then.
    async fn evict_from_journal(self: Arc<Self>, id: PayloadId) {
        loop {
            tokio::time::sleep(self.journal_residence).await;
            let lock = self.lock_file(id).await;
            let Some(content) = self.journal.get_content(id) else { return };
            let _permit = self.write_permits.acquire().await;
            match lock.copy_to_file(content).await {
                Ok(()) => return self.journal.remove_record(id),
                Err(error) => tracing::debug!(%error, %id, "cannot move a payload to a file"),
            }
        }
    }

    fn get_path(&self, id: PayloadId) -> PathBuf {
        self.directory.join(format!("{id}.v{FORMAT_VERSION}"))
    }
}

/// The exclusive right to create or delete the file of one id. Each blocking job holds a
/// reference, so canceling its caller does not release the lock early.
pub(crate) struct FileLock {
    files: Arc<PayloadFiles>,
    id: PayloadId,
    _guard: OwnedMutexGuard<()>,
}

impl Drop for FileLock {
    fn drop(&mut self) {
        self.files.pending_writes.lock().remove(&self.id);
    }
}

impl FileLock {
    /// Serves reads from `content` until the lock is released.
    pub fn publish_pending_write(&self, content: VerifiedPayload) {
        self.files.pending_writes.lock().insert(self.id, content);
    }

    /// Stores `content` in the journal if it fits, and otherwise in a file.
    pub async fn write_small_payload(
        self: &Arc<Self>,
        content: VerifiedPayload,
        reserve_bytes: u64,
    ) -> Result<(), PayloadError> {
        let record = content.clone();
        let write_record = self.run_job(Priority::Foreground, move |lock, disk, _| {
            let size_bytes = (*record.bytes).as_ref().len() as u64;
            check_space(disk, &lock.files.directory, size_bytes, reserve_bytes)?;
            lock.files.journal.write_record(disk, lock.id, &record)
        });
        if write_record.await != Ok(true) {
            return self.write_file(content, reserve_bytes).await;
        }
        tokio::spawn(self.files.clone().evict_from_journal(self.id));
        Ok(())
    }

    /// Keeps an intact file from before a restart, and replaces any other.
    async fn copy_to_file(self: &Arc<Self>, content: VerifiedPayload) -> Result<(), PayloadError> {
        let size_bytes = (*content.bytes).as_ref().len() as u64;
        let payload = PayloadRef { id: self.id, size_bytes, hash: content.hash };
        if self.files.entries.lock().contains_key(&self.id) {
            if self.verify_and_sync_file(payload).await? {
                return Ok(());
            }
            self.run_job(Priority::Foreground, Self::remove_entry).await?;
        }
        self.write_file(content, 0).await
    }

    pub async fn write_file(
        self: &Arc<Self>,
        content: VerifiedPayload,
        reserve_bytes: u64,
    ) -> Result<(), PayloadError> {
        self.run_job(Priority::Foreground, move |lock, disk, path| {
            let bytes = (*content.bytes).as_ref();
            let size_bytes = bytes.len() as u64;
            check_space(disk, &lock.files.directory, size_bytes, reserve_bytes)?;
            let file = disk.open_file(path, OpenMode::CreateNew)?;
            lock.set_entry(size_bytes, None);
            if let Err(error) = file.write_all_at(0, bytes).and_then(|()| file.sync_data()) {
                // After a failed fsync the page cache still returns the content, so the file must
                // not remain for `confirm_file` to accept.
                lock.remove_entry(disk, path)?;
                return Err(error);
            }
            lock.sync_entry(disk, size_bytes, content.hash)
        })
        .await
    }

    /// `source` must be durable and have the size and hash of `payload`.
    pub async fn link_file(
        self: &Arc<Self>,
        source: Arc<StagedFile>,
        payload: PayloadRef,
    ) -> Result<(), PayloadError> {
        self.run_job(Priority::Foreground, move |lock, disk, path| {
            disk.link_file(&source.path, path)?;
            lock.set_entry(payload.size_bytes, None);
            lock.sync_entry(disk, payload.size_bytes, payload.hash)
        })
        .await
    }

    /// Returns whether this node holds `payload`, and if so makes it durable.
    pub async fn confirm_file(self: &Arc<Self>, payload: PayloadRef) -> Result<bool, PayloadError> {
        match self.files.journal.get_content(self.id) {
            Some(content) => Ok(content.hash == payload.hash),
            None if self.files.contains_file(self.id) => self.verify_and_sync_file(payload).await,
            None => Ok(false),
        }
    }

    async fn verify_and_sync_file(
        self: &Arc<Self>,
        payload: PayloadRef,
    ) -> Result<bool, PayloadError> {
        self.run_job(select_priority(payload.size_bytes), move |lock, disk, path| {
            let file = match disk.open_file(path, OpenMode::Read) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
                result => result?,
            };
            let is_intact = read_and_verify(&*file, payload)?.is_some();
            let entry = lock.files.entries.lock().get(&lock.id).copied();
            if is_intact && entry.is_none_or(|entry| entry.durable_hash.is_none()) {
                file.sync_data()?;
                lock.sync_entry(disk, payload.size_bytes, payload.hash)?;
            }
            Ok(is_intact)
        })
        .await
    }

    pub async fn delete_file(self: &Arc<Self>) -> Result<(), PayloadError> {
        self.files.journal.remove_record(self.id);
        if !self.files.contains_file(self.id) {
            return Ok(());
        }
        self.run_job(Priority::Background, Self::remove_entry).await
    }

    async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        job: impl FnOnce(&Self, &dyn Disk, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, PayloadError> {
        let lock = self.clone();
        let job = move || job(&lock, &*lock.files.runtime.disk, &lock.files.get_path(lock.id));
        Ok(self.files.runtime.run_blocking(priority, job).await?)
    }

    fn set_entry(&self, size_bytes: u64, durable_hash: Option<Digest>) {
        self.files.entries.lock().insert(self.id, Entry { size_bytes, durable_hash });
    }

    fn sync_entry(&self, disk: &dyn Disk, size_bytes: u64, hash: Digest) -> io::Result<()> {
        disk.sync_directory(&self.files.directory)?;
        self.set_entry(size_bytes, Some(hash));
        Ok(())
    }

    fn remove_entry(&self, disk: &dyn Disk, path: &Path) -> io::Result<()> {
        disk.remove_file_if_present(path)?;
        self.files.entries.lock().remove(&self.id);
        Ok(())
    }
}

/// Fails with `StorageFull` unless `reserve_bytes` stay free after a write of `size_bytes`.
pub(crate) fn check_space(
    disk: &dyn Disk,
    path: &Path,
    size_bytes: u64,
    reserve_bytes: u64,
) -> io::Result<()> {
    let space = disk.get_space(path)?;
    let reserve_bytes = reserve_bytes.min(space.total_bytes / MAX_RESERVE_DIVISOR);
    if space.available_bytes < size_bytes + reserve_bytes {
        return Err(io::ErrorKind::StorageFull.into());
    }
    Ok(())
}

pub(crate) fn read_file_range(file: &dyn DiskFile, offset: u64, length: u32) -> io::Result<Bytes> {
    let mut buffer = vec![0; length as usize];
    file.read_exact_at(offset, &mut buffer)?;
    Ok(buffer.into())
}

fn read_and_verify(
    file: &dyn DiskFile,
    payload: PayloadRef,
) -> io::Result<Option<VerifiedPayload>> {
    if file.get_size()? != payload.size_bytes {
        return Ok(None);
    }
    let bytes: SharedBytes = if payload.size_bytes > MAX_COPIED_BYTES {
        file.map_bytes()?
    } else {
        Arc::new(read_file_range(file, 0, payload.size_bytes as u32)?)
    };
    let is_intact = compute_hash((*bytes).as_ref()) == payload.hash;
    Ok(is_intact.then_some(VerifiedPayload { hash: payload.hash, bytes }))
}

pub(crate) fn select_priority(size_bytes: u64) -> Priority {
    if size_bytes > MAX_COPIED_BYTES { Priority::Background } else { Priority::Foreground }
}

/// Empties the staging directory and lists the payload files.
fn scan_directory(disk: &dyn Disk, directory: &Path) -> io::Result<BTreeMap<PayloadId, Entry>> {
    let staging_directory = directory.join(STAGING_DIRECTORY);
    disk.create_directory(&staging_directory)?;
    for name in disk.list_directory(&staging_directory)? {
        disk.remove_file_if_present(&staging_directory.join(name))?;
    }
    let mut entries = BTreeMap::new();
    for name in disk.list_directory(directory)? {
        if let Some(id) = parse_file_name(&name) {
            let size_bytes = disk.open_file(&directory.join(name), OpenMode::Read)?.get_size()?;
            entries.insert(id, Entry { size_bytes, durable_hash: None });
        }
    }
    Ok(entries)
}

fn parse_file_name(name: &str) -> Option<PayloadId> {
    let (term, sequence) = name.strip_suffix(&format!(".v{FORMAT_VERSION}"))?.split_once('-')?;
    Some(PayloadId { term: term.parse().ok()?, sequence: sequence.parse().ok()? })
}
