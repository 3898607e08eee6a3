//! The payload files of one node.
//!
//! Payload `(term, sequence)` is the file `<term>-<sequence>.v<format version>`, which holds
//! exactly its bytes, or a record in the [`Journal`]. A small payload is written under its final name, which saves the journal
//! commit of a rename. A file that is found at startup may therefore be incomplete or unsynced,
//! and counts as durable only after [`FileLock::confirm_file`].

pub mod file_lock;
pub mod journal;
pub mod space;
mod spares;
pub mod staging;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{Disk, DiskFile, OpenMode, Priority, Runtime, yield_core};
use lockstep_types::versions::PAYLOAD_STORE;
use lockstep_types::{Digest, PayloadId, PayloadRef, SharedBytes, VerifiedPayload};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use self::file_lock::{FileLock, QueuedRecord, run_journal_writer};
use self::journal::Journal;
use self::space::{Reserve, check_space};
use self::spares::{SpareFiles, create_empty_directory};
use crate::{PayloadConfig, compute_hash};

const SPARE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const JOURNAL_RELOAD_INTERVAL: Duration = Duration::from_secs(10);
/// The records that become due within this time share one wakeup.
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
const STAGING_DIRECTORY: &str = "staging";
/// A larger file is mapped instead of copied, and is processed at background priority.
const MAX_COPIED_BYTES: u64 = 8 << 20;
const READ_BUFFER_BYTES: u64 = 256 << 10;
/// Bounds the threads that a slow disk can occupy.
const MAX_CONCURRENT_WRITES: usize = 32;
/// Bounds the memory that a blocked disk can occupy.
const MAX_QUEUED_RECORD_COUNT: usize = 4096;

pub(crate) struct PayloadFiles {
    pub runtime: Runtime,
    pub directory: PathBuf,
    pub entries: Mutex<BTreeMap<PayloadId, Entry>>,
    /// A payload that moves to a file enters `entries` before it leaves this, so read this first.
    pub journal: Journal,
    journal_queue: mpsc::Sender<QueuedRecord>,
    journal_residence: Duration,
    /// The records of the journal, with the times at which they move to files.
    evictions: mpsc::UnboundedSender<(PayloadId, Instant)>,
    /// The content of small payloads whose write is in progress, so that reads need not wait.
    pub pending_writes: Mutex<BTreeMap<PayloadId, VerifiedPayload>>,
    /// The last holder of a lock removes it.
    locks: Mutex<BTreeMap<PayloadId, Arc<tokio::sync::Mutex<()>>>>,
    write_permits: Semaphore,
    write_queue_timeout: Duration,
    pub spares: SpareFiles,
    reserve_bytes: u64,
    /// An estimate of what checkpoints have yet to write for the stored payloads.
    pub checkpoint_bytes: AtomicU64,
}

/// Counts the links, maps and writers of one file. Only its last holder may overwrite the file.
pub(crate) type FileUse = Arc<()>;

/// The start of a map, which keeps its file from being reused.
struct MappedFile {
    map: SharedBytes,
    size_bytes: u64,
    _file_use: Option<FileUse>,
}

impl AsRef<[u8]> for MappedFile {
    fn as_ref(&self) -> &[u8] {
        &(*self.map).as_ref()[..self.size_bytes as usize]
    }
}

#[derive(Clone, Default)]
pub(crate) struct Entry {
    pub size_bytes: u64,
    /// `None` if the file was not staged by this process, and so may have unknown links.
    pub file_use: Option<FileUse>,
    pub is_reusable: bool,
    /// Set once this process has fsynced the file and its directory entry.
    pub durable_hash: Option<Digest>,
}

impl PayloadFiles {
    pub async fn open(
        runtime: Runtime,
        directory: PathBuf,
        config: &PayloadConfig,
    ) -> io::Result<Arc<Self>> {
        let (disk, path) = (runtime.disk.clone(), directory.clone());
        let slot_counts =
            config.journal_slot_count..=config.journal_slot_count * config.journal_growth_factor;
        let reserve_bytes = config.disk_reserve_bytes;
        let spare_runtime = runtime.clone();
        let scan = move || {
            let spares = SpareFiles::open(spare_runtime, path.with_added_extension("spare"))?;
            let entries = scan_directory(&*disk, &path)?;
            let journal_path = path.with_added_extension("journal");
            io::Result::Ok((
                entries,
                spares,
                Journal::open(
                    &*disk,
                    journal_path,
                    slot_counts,
                    Reserve::for_optional_write(reserve_bytes),
                )?,
            ))
        };
        let (entries, spares, journal) = runtime.run_blocking(Priority::Foreground, scan).await?;
        let (journal_queue, queued_records) = mpsc::channel(MAX_QUEUED_RECORD_COUNT);
        tokio::spawn(run_journal_writer(queued_records));
        let (evictions, due_records) = mpsc::unbounded_channel();
        let files = Arc::new(Self {
            journal_queue,
            write_queue_timeout: config.call_timeout,
            runtime,
            directory,
            entries: Mutex::new(entries),
            journal,
            spares,
            reserve_bytes,
            checkpoint_bytes: AtomicU64::new(0),
            journal_residence: config.journal_residence,
            evictions,
            pending_writes: Mutex::default(),
            locks: Mutex::default(),
            write_permits: Semaphore::new(MAX_CONCURRENT_WRITES),
        });
        for (id, _) in files.journal.list_records() {
            files.schedule_eviction(id);
        }
        tokio::spawn(Self::run_evictions(Arc::downgrade(&files), due_records));
        tokio::spawn(Self::expire_spares(Arc::downgrade(&files)));
        tokio::spawn(Self::run_directory_repair(Arc::downgrade(&files)));
        tokio::spawn(Self::reload_journal(Arc::downgrade(&files)));
        Ok(files)
    }

    async fn expire_spares(files: Weak<Self>) {
        while let Some(files) = files.upgrade() {
            if !files.spares.is_empty() {
                let runtime = files.runtime.clone();
                let remove = move || files.spares.remove_excess_files();
                if let Err(error) = runtime.run_blocking(Priority::Background, remove).await {
                    tracing::warn!(%error, "cannot delete a spare payload file");
                }
            } else {
                drop(files);
            }
            tokio::time::sleep(SPARE_CHECK_INTERVAL).await;
        }
    }

    /// Creates the directories again if they are deleted.
    async fn run_directory_repair(files: Weak<Self>) {
        loop {
            tokio::time::sleep(DIRECTORY_CHECK_INTERVAL).await;
            let Some(files) = files.upgrade() else { return };
            let runtime = files.runtime.clone();
            let restore = move || files.restore_directories();
            if let Err(error) = runtime.run_blocking(Priority::Background, restore).await {
                tracing::warn!(%error, "cannot restore the payload directories");
            }
        }
    }

    fn restore_directories(&self) -> io::Result<()> {
        let disk = &*self.runtime.disk;
        if disk.restore_directory(&self.directory)? {
            tracing::error!("the payload directory was deleted; fetching its files again");
            self.entries.lock().values_mut().for_each(|entry| entry.durable_hash = None);
        }
        disk.restore_directory(&self.directory.join(STAGING_DIRECTORY))?;
        self.spares.restore_directory()?;
        self.journal.restore_file(disk)
    }

    /// Syncs the journal, and then reads its unreadable slots, until those errors end.
    async fn reload_journal(files: Weak<Self>) {
        while let Some(files) = files.upgrade().filter(|it| !it.journal.is_synced()) {
            let runtime = files.runtime.clone();
            let sync = move || files.journal.sync_file(&*files.runtime.disk);
            if runtime.run_blocking(Priority::Background, sync).await.is_err() {
                tokio::time::sleep(crate::OPEN_RETRY_INTERVAL).await;
            }
        }
        loop {
            tokio::time::sleep(JOURNAL_RELOAD_INTERVAL).await;
            let Some(files) = files.upgrade().filter(|it| it.journal.has_unreadable_slots()) else {
                return;
            };
            let reader = files.clone();
            let reload = move || reader.journal.reload_unreadable_slots(&*reader.runtime.disk);
            let result = files.runtime.run_blocking(Priority::Background, reload).await;
            for id in result.unwrap_or_default() {
                files.schedule_eviction(id);
            }
        }
    }

    /// Returns what a new payload must leave free.
    pub fn get_write_reserve(&self) -> Reserve {
        let checkpoint_bytes = self.checkpoint_bytes.load(Relaxed);
        Reserve {
            base_bytes: self.reserve_bytes,
            checkpoint_bytes,
            admits_small_writes: true,
            admits_large_writes: false,
        }
    }

    /// Returns what a staged upload must leave free.
    pub fn get_upload_reserve(&self, may_use_reserve: bool) -> Reserve {
        match may_use_reserve {
            true => Reserve::for_deletion(self.reserve_bytes),
            false => self.get_write_reserve(),
        }
    }

    pub fn mark_reusable(&self, id: PayloadId) {
        if let Some(entry) = self.entries.lock().get_mut(&id) {
            entry.is_reusable = true;
        }
    }

    pub fn get_reusable_file(&self, id: PayloadId) -> Option<FileUse> {
        self.entries.lock().get(&id).filter(|entry| entry.is_reusable)?.file_use.clone()
    }

    pub fn contains_file(&self, id: PayloadId) -> bool {
        self.journal.get_content(id).is_some() || self.entries.lock().contains_key(&id)
    }

    pub fn get_durable_hash(&self, id: PayloadId) -> Option<Digest> {
        let content = self.journal.is_synced().then(|| self.journal.get_content(id));
        let journaled_hash = content.flatten().map(|content| content.hash);
        journaled_hash.or_else(|| self.entries.lock().get(&id)?.durable_hash)
    }

    pub fn list_files(&self) -> Vec<(PayloadId, u64)> {
        let mut sizes = BTreeMap::from_iter(self.journal.list_records());
        sizes.extend(self.entries.lock().iter().map(|(id, entry)| (*id, entry.size_bytes)));
        sizes.into_iter().collect()
    }

    /// Returns the number of payloads and the sum of their sizes. One that is moving to a file counts twice.
    pub fn measure_files(&self) -> (u64, u64) {
        let (journal_totals, entries) = (self.journal.measure_records(), self.entries.lock());
        let sizes = entries.values().map(|entry| entry.size_bytes);
        sizes.fold(journal_totals, |(count, total_bytes), size| (count + 1, total_bytes + size))
    }

    pub fn generate_staging_path(&self) -> PathBuf {
        let name = format!("{:032x}", self.runtime.random.generate_u128());
        self.directory.join(STAGING_DIRECTORY).join(name)
    }

    pub async fn lock_file(self: &Arc<Self>, id: PayloadId) -> Arc<FileLock> {
        let mutex = self.locks.lock().entry(id).or_default().clone();
        Arc::new(FileLock::new(self.clone(), id, mutex.lock_owned().await))
    }

    /// Returns `None` if the local copy is missing, unreadable or corrupt.
    pub async fn read_verified(&self, payload: PayloadRef) -> Option<VerifiedPayload> {
        let pending = self.pending_writes.lock().get(&payload.id).cloned();
        let in_memory = pending.or_else(|| self.journal.get_content(payload.id));
        if let Some(content) = in_memory.filter(|content| content.hash == payload.hash) {
            return Some(content);
        }
        let file_use = self.entries.lock().get(&payload.id)?.file_use.clone();
        let (disk, path) = (self.runtime.disk.clone(), self.get_path(payload.id));
        let read =
            move || read_and_verify(&*disk.open_file(&path, OpenMode::Read)?, payload, file_use);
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
    pub fn schedule_eviction(&self, id: PayloadId) {
        self.evictions.send((id, Instant::now() + self.journal_residence)).unwrap_or_default();
    }

    /// Moves one payload at a time. Each move takes two fsyncs, and a commit of the log queues behind
    /// all that are pending.
    async fn run_evictions(
        files: Weak<Self>,
        mut records: mpsc::UnboundedReceiver<(PayloadId, Instant)>,
    ) {
        while let Some((id, due_at)) = records.recv().await {
            if Instant::now() < due_at {
                sleep_until(due_at + EVICTION_INTERVAL).await;
            }
            let Some(files) = files.upgrade() else { return };
            if files.journal.can_keep_record(id) {
                files.schedule_eviction(id);
            } else if files.journal.get_content(id).is_some() {
                files.evict_from_journal(id).await;
            }
        }
    }

    /// The payload stays in the journal while its file would take the disk's reserve.
    async fn evict_from_journal(self: &Arc<Self>, id: PayloadId) {
        let lock = self.lock_file(id).await;
        let Some(content) = self.journal.get_content(id) else { return };
        let _permit = self.write_permits.acquire().await;
        match lock.copy_to_file(content, Reserve::for_optional_write(self.reserve_bytes)).await {
            Ok(()) => self.journal.remove_record(id),
            Err(error) => {
                tracing::debug!(%error, %id, "cannot move a payload to a file");
                self.schedule_eviction(id);
            }
        }
    }

    pub fn get_path(&self, id: PayloadId) -> PathBuf {
        self.directory.join(format!("{id}.v{}", PAYLOAD_STORE.current))
    }
}

pub(crate) fn read_file_range(file: &dyn DiskFile, offset: u64, length: u32) -> io::Result<Bytes> {
    let mut buffer = vec![0; length as usize];
    file.read_exact_at(offset, &mut buffer)?;
    Ok(buffer.into())
}

/// Reads with system calls, which return an I/O error where a map would raise `SIGBUS`.
pub fn compute_file_hash(file: &dyn DiskFile) -> io::Result<Digest> {
    let (size_bytes, mut hasher) = (file.get_size()?, blake3::Hasher::new());
    let mut buffer = vec![0; size_bytes.min(READ_BUFFER_BYTES) as usize];
    for offset in (0..size_bytes).step_by(READ_BUFFER_BYTES as usize) {
        let bytes = &mut buffer[..(size_bytes - offset).min(READ_BUFFER_BYTES) as usize];
        file.read_exact_at(offset, bytes)?;
        hasher.update(bytes);
        yield_core();
    }
    Ok(Digest(hasher.finalize().into()))
}

pub(crate) fn verify_file(file: &dyn DiskFile, payload: PayloadRef) -> io::Result<bool> {
    Ok(file.get_size()? == payload.size_bytes && compute_file_hash(file)? == payload.hash)
}

fn read_and_verify(
    file: &dyn DiskFile,
    payload: PayloadRef,
    file_use: Option<FileUse>,
) -> io::Result<Option<VerifiedPayload>> {
    let bytes: SharedBytes = if payload.size_bytes > MAX_COPIED_BYTES {
        if !verify_file(file, payload)? {
            return Ok(None);
        }
        Arc::new(MappedFile {
            map: file.map_bytes()?,
            size_bytes: payload.size_bytes,
            _file_use: file_use,
        })
    } else {
        let bytes = read_file_range(file, 0, payload.size_bytes as u32)?;
        if file.get_size()? != payload.size_bytes || compute_hash(&bytes) != payload.hash {
            return Ok(None);
        }
        Arc::new(bytes)
    };
    Ok(Some(VerifiedPayload { hash: payload.hash, bytes }))
}

pub(crate) fn select_priority(size_bytes: u64) -> Priority {
    if size_bytes > MAX_COPIED_BYTES { Priority::Bulk } else { Priority::Foreground }
}

/// Empties the staging directory and lists the payload files.
fn scan_directory(disk: &dyn Disk, directory: &Path) -> io::Result<BTreeMap<PayloadId, Entry>> {
    create_empty_directory(disk, &directory.join(STAGING_DIRECTORY))?;
    let mut entries = BTreeMap::new();
    for name in disk.list_directory(directory)? {
        if let Some(id) = parse_file_name(&name) {
            // An unreadable file is replaced when it is confirmed.
            let file = disk.open_file(&directory.join(name), OpenMode::Read);
            let size_bytes = file.and_then(|file| file.get_size()).unwrap_or(0);
            entries.insert(id, Entry { size_bytes, ..Entry::default() });
        }
    }
    Ok(entries)
}

fn parse_file_name(name: &str) -> Option<PayloadId> {
    let (term, sequence) =
        name.strip_suffix(&format!(".v{}", PAYLOAD_STORE.current))?.split_once('-')?;
    Some(PayloadId { term: term.parse().ok()?, sequence: sequence.parse().ok()? })
}
