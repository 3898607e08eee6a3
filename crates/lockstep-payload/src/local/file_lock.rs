//! Creates, confirms and deletes the file of one payload.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{Disk, DiskSpace, OpenMode, Priority};
use lockstep_types::{Digest, PayloadId, PayloadRef, VerifiedPayload};
use tokio::sync::{OwnedMutexGuard, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::space::has_space;
use super::staging::StagedFile;
use super::{Entry, PayloadFiles, Reserve, check_space, select_priority, verify_file};
use crate::PayloadError;

/// With more slots in use, the journal's writes become rarer, so that each fills its slots better.
const MAX_UNPACED_SLOT_COUNT: usize = 256;
const GROUP_INTERVAL_PER_SLOT: Duration = Duration::from_micros(5);

/// The exclusive right to create or delete the file of one id. Each blocking job holds a
/// reference, so canceling its caller does not release the lock early.
pub(crate) struct FileLock {
    files: Arc<PayloadFiles>,
    id: PayloadId,
    guard: OwnedMutexGuard<()>,
}

/// A payload that waits for the next write to the journal.
pub(crate) struct QueuedRecord {
    lock: Arc<FileLock>,
    content: VerifiedPayload,
    reserve: Reserve,
    /// Dropped after the write, whether or not that has stored the record.
    _responder: oneshot::Sender<()>,
}

/// Writes the queued records in groups, until `queue` closes.
pub(super) async fn run_journal_writer(mut queue: mpsc::Receiver<QueuedRecord>) {
    let mut group = Vec::new();
    while queue.recv_many(&mut group, usize::MAX).await > 0 {
        let (files, started_at) = (group[0].lock.files.clone(), Instant::now());
        let (runtime, group) = (files.runtime.clone(), std::mem::take(&mut group));
        let write_group = move || {
            let disk = &*files.runtime.disk;
            let write_records = |space: DiskSpace| {
                let fitting = group.iter().filter(|record| {
                    let size_bytes = (*record.content.bytes).as_ref().len() as u64;
                    has_space(&space, size_bytes, record.reserve)
                });
                let records = fitting.map(|record| (record.lock.id, &record.content));
                let reserve = Reserve::for_optional_write(files.reserve_bytes);
                files.journal.write_records(disk, records, has_space(&space, 0, reserve))
            };
            if let Err(error) = disk.get_space(&files.directory).and_then(write_records) {
                tracing::debug!(%error, "cannot write the payload journal");
            }
            files.journal.count_used_slots()
        };
        let used_count = runtime.run_blocking(Priority::Foreground, write_group).await;
        if let Some(excess_count) = used_count.checked_sub(MAX_UNPACED_SLOT_COUNT) {
            sleep_until(started_at + GROUP_INTERVAL_PER_SLOT * excess_count as u32).await;
        }
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        self.files.pending_writes.lock().remove(&self.id);
        // A waiter takes its reference under the same lock.
        let mut locks = self.files.locks.lock();
        if Arc::strong_count(OwnedMutexGuard::mutex(&self.guard)) == 2 {
            locks.remove(&self.id);
        }
    }
}

impl FileLock {
    pub fn new(files: Arc<PayloadFiles>, id: PayloadId, guard: OwnedMutexGuard<()>) -> Self {
        Self { files, id, guard }
    }

    /// Serves reads from `content` until the lock is released.
    pub fn publish_pending_write(&self, content: VerifiedPayload) {
        self.files.pending_writes.lock().insert(self.id, content);
    }

    /// Stores `content` in the journal if it fits, and otherwise in a file.
    pub async fn write_small_payload(
        self: &Arc<Self>,
        content: VerifiedPayload,
        reserve: Reserve,
    ) -> Result<(), PayloadError> {
        if self.write_to_journal(&content, reserve).await {
            return Ok(());
        }
        let permit = timeout(self.files.write_queue_timeout, self.files.write_permits.acquire());
        let _permit =
            permit.await.map_err(|_| PayloadError::Io("the disk's write queue is full".into()))?;
        self.write_file(content, reserve).await
    }

    /// Returns whether the journal had room for `content`, and has stored it.
    pub async fn write_to_journal(
        self: &Arc<Self>,
        content: &VerifiedPayload,
        reserve: Reserve,
    ) -> bool {
        if self.files.journal.has_room_for(content) {
            let (responder, completion) = oneshot::channel();
            let record = QueuedRecord {
                lock: self.clone(),
                content: content.clone(),
                reserve,
                _responder: responder,
            };
            drop(self.files.journal_queue.try_send(record));
            completion.await.unwrap_or_default();
        }
        let is_stored =
            self.files.journal.is_synced() && self.files.journal.get_content(self.id).is_some();
        if is_stored {
            self.files.schedule_eviction(self.id);
        }
        is_stored
    }

    /// Keeps an intact file from before a restart, and replaces any other.
    pub async fn copy_to_file(
        self: &Arc<Self>,
        content: VerifiedPayload,
        reserve: Reserve,
    ) -> Result<(), PayloadError> {
        let size_bytes = (*content.bytes).as_ref().len() as u64;
        let payload = PayloadRef { id: self.id, size_bytes, hash: content.hash };
        if self.files.entries.lock().contains_key(&self.id) {
            if self.verify_and_sync_file(payload).await? {
                return Ok(());
            }
            self.run_job(Priority::Foreground, Self::remove_entry).await?;
        }
        self.write_file(content, reserve).await
    }

    pub async fn write_file(
        self: &Arc<Self>,
        content: VerifiedPayload,
        reserve: Reserve,
    ) -> Result<(), PayloadError> {
        self.run_job(Priority::Foreground, move |lock, disk, path| {
            let bytes = (*content.bytes).as_ref();
            let size_bytes = bytes.len() as u64;
            check_space(disk, &lock.files.directory, size_bytes, reserve)?;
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

    /// `source` must be durable and have the size and hash of `payload`. It atomically replaces an
    /// existing file.
    pub async fn link_file(
        self: &Arc<Self>,
        source: Arc<StagedFile>,
        payload: PayloadRef,
    ) -> Result<(), PayloadError> {
        self.run_job(Priority::Foreground, move |lock, disk, path| {
            if lock.files.entries.lock().contains_key(&lock.id) {
                let temporary_path = lock.files.generate_staging_path();
                disk.link_file(&source.path, &temporary_path)?;
                let result = disk.rename_file(&temporary_path, path);
                disk.remove_file_if_present(&temporary_path)?;
                result?;
            } else {
                disk.link_file(&source.path, path)?;
            }
            let (size_bytes, file_use) = (payload.size_bytes, Some(source.file_use.clone()));
            lock.files
                .entries
                .lock()
                .insert(lock.id, Entry { size_bytes, file_use, ..Entry::default() });
            lock.sync_entry(disk, payload.size_bytes, payload.hash)
        })
        .await
    }

    /// Returns whether this node holds `payload`, and if so makes it durable.
    pub async fn confirm_file(self: &Arc<Self>, payload: PayloadRef) -> Result<bool, PayloadError> {
        let is_synced = self.files.journal.is_synced();
        match self.files.journal.get_content(self.id) {
            Some(content) if !is_synced && content.hash == payload.hash => {
                self.copy_to_file(content, Reserve::default()).await.map(|()| true)
            }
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
            let is_intact = verify_file(&*file, payload)?;
            let entry = lock.files.entries.lock().get(&lock.id).cloned();
            if is_intact && entry.is_none_or(|entry| entry.durable_hash.is_none()) {
                disk.open_file(path, OpenMode::OpenOrCreate)?.rewrite_and_sync()?;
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
        self.run_job(Priority::Background, |lock, disk, path| {
            // A reader takes its use under the same lock, so none can begin after this check.
            let mut entries = lock.files.entries.lock();
            let entry = entries
                .extract_if(lock.id..=lock.id, |_, entry| {
                    entry.is_reusable && entry.file_use.as_ref().map(Arc::strong_count) == Some(1)
                })
                .next();
            drop(entries);
            match entry.map(|(_, entry)| lock.files.spares.add_file(path, entry.size_bytes)) {
                Some(Ok(())) => Ok(()),
                _ => lock.remove_entry(disk, path),
            }
        })
        .await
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
        let mut entries = self.files.entries.lock();
        let entry = entries.entry(self.id).or_default();
        (entry.size_bytes, entry.durable_hash) = (size_bytes, durable_hash);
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
