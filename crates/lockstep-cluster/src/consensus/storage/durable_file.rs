//! Asynchronous access to a [`RecordFile`] that outlasts disk faults.
//!
//! Both stores hold their whole content in memory. A failed write is therefore retried until it
//! succeeds, and a file that is found corrupt is rewritten from memory. To Raft, a full disk is
//! only a slow disk.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{OpenMode, Priority, Runtime, is_transient_error};
use lockstep_tasks::RecordChange;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::record_file::{RecordFile, Records, StoreError, StoreKind};
use super::start_error::StartError;
use crate::ClusterConfig;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A commit that takes longer is reported as an error until it ends.
const BLOCKED_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// At startup, a bad sector is reported once the same page has been unreadable for this long.
const BAD_SECTOR_TIMEOUT: Duration = Duration::from_secs(20);
const RESERVE_FILE: &str = "raft/reserve";
/// The reserve file is created only while this multiple of its size is free.
const RESERVE_HEADROOM_FACTOR: u64 = 4;

pub struct DurableFile {
    runtime: Runtime,
    path: PathBuf,
    reserve_path: PathBuf,
    /// `None` once closed.
    file: Arc<Mutex<Option<RecordFile>>>,
    error: Mutex<Option<String>>,
    commit_started_at: Mutex<Option<Instant>>,
}

impl DurableFile {
    pub fn new(config: &ClusterConfig, runtime: &Runtime, kind: StoreKind) -> Self {
        let path = config.data_directory.join(kind.relative_path);
        let file = RecordFile::new(
            kind,
            runtime.disk.clone(),
            path.clone(),
            config.raft.store_cache_bytes,
        );
        Self {
            runtime: runtime.clone(),
            path,
            reserve_path: config.data_directory.join(RESERVE_FILE),
            file: Arc::new(Mutex::new(Some(file))),
            error: Mutex::default(),
            commit_started_at: Mutex::default(),
        }
    }

    /// Returns for how long the running commit has run, or zero if none runs.
    pub fn get_commit_age(&self) -> Duration {
        self.commit_started_at.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the error on which a write is being retried, or reports a write that blocks.
    pub fn get_error(&self) -> Option<String> {
        self.error.lock().clone().or_else(|| {
            let is_blocked = self.get_commit_age() > BLOCKED_COMMIT_TIMEOUT;
            let path = self.path.display();
            is_blocked
                .then(|| format!("a write to {path} has blocked for {BLOCKED_COMMIT_TIMEOUT:?}"))
        })
    }

    /// Returns whether the file on disk is damaged. The next commit then rewrites it from memory.
    pub async fn find_damage(&self) -> Result<bool, String> {
        match self.run_operation(RecordFile::verify_file).await {
            Ok(()) => Ok(false),
            Err(error) if error.is_damage() => {
                tracing::error!(path = %self.path.display(), %error, "the scrub found a damaged store");
                Ok(true)
            }
            Err(error) => Err(format!("cannot read {}: {error}", self.path.display())),
        }
    }

    pub async fn is_deleted(&self) -> bool {
        self.run_operation(|file| Ok(file.is_deleted())).await.unwrap_or(false)
    }

    /// Runs `operation` once, outside the async executor.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut RecordFile) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (file, disk) = (self.file.clone(), self.runtime.disk.clone());
        let reserve_path = self.reserve_path.clone();
        let job = move || {
            let result = match file.lock().as_mut() {
                Some(file) => operation(file),
                None => Err(io::Error::other("the store is closed").into()),
            };
            if result.as_ref().is_err_and(is_disk_full) {
                disk.remove_file_if_present(&reserve_path)?;
            }
            result
        };
        self.runtime.run_blocking(Priority::Foreground, job).await
    }

    /// Reads and decodes the file at startup. A corrupt file is quarantined and read as empty. One
    /// with a bad sector is kept, and fails the call. Also returns whether a quarantined file exists.
    pub async fn load_content<T: Send + 'static>(
        &self,
        decode: impl Fn(&Records) -> Result<T, StoreError> + Copy + Send + 'static,
    ) -> Result<(T, bool), StartError> {
        // The offset of the unreadable page, and the time of its first error.
        let mut bad_sector: Option<(u64, Instant)> = None;
        loop {
            let path = self.path.clone();
            let lost_offset =
                bad_sector.filter(|(_, at)| at.elapsed() >= BAD_SECTOR_TIMEOUT).map(|it| it.0);
            let operation = move |file: &mut RecordFile| {
                let content = match file.read_records().and_then(|records| decode(&records)) {
                    Err(error @ StoreError::Corrupt(_)) => {
                        tracing::error!(path = %path.display(), %error, "quarantining a store");
                        file.quarantine_file()?;
                        decode(&file.read_records()?)
                    }
                    result => result,
                };
                Ok((content?, file.has_quarantined_file()))
            };
            match self.run_operation(operation).await {
                // The first error has deleted the reserve file.
                Err(error) if is_disk_full(&error) && self.get_error().is_none() => {
                    self.wait_for_retry(error).await
                }
                Err(error @ StoreError::BadSector(offset)) if Some(offset) != lost_offset => {
                    bad_sector.take_if(|(previous_offset, _)| *previous_offset != offset);
                    bad_sector.get_or_insert((offset, Instant::now()));
                    self.wait_for_retry(error).await;
                }
                result => {
                    self.clear_error();
                    return result
                        .map_err(|source| StartError::Store { path: self.path.clone(), source });
                }
            }
        }
    }

    /// Like [`Self::load_content`], but also succeeds if the file is readable and cannot be synced.
    /// [`Self::get_error`] then reports that, until the next commit has rewritten the file.
    pub async fn load_readable_content<T: Send + 'static>(
        &self,
        decode: impl Fn(&Records) -> Result<T, StoreError> + Copy + Send + 'static,
    ) -> Result<(T, bool), StartError> {
        match self.load_content(decode).await {
            Err(StartError::Store { path, source: StoreError::Io(cause) })
                if is_transient_error(&cause) =>
            {
                *self.error.lock() = Some(format!("cannot write {}: {cause}", path.display()));
                let operation = move |file: &mut RecordFile| {
                    // Only `load_content` may decide that the file is corrupt.
                    let retry = io::Error::new(cause.kind(), cause.to_string());
                    let content = decode(&file.read_unsynced_records(cause)?).or(Err(retry))?;
                    Ok((content, file.has_quarantined_file()))
                };
                self.run_operation(operation)
                    .await
                    .map_err(|source| StartError::Store { path, source })
            }
            result => result,
        }
    }

    /// Returns once `changes` are durable. `dump_records` returns the current content in memory,
    /// which includes `changes`.
    pub async fn commit_changes<F: Future<Output = Records>>(
        &self,
        changes: Vec<RecordChange>,
        dump_records: impl FnOnce() -> F,
    ) {
        self.commit_changes_then(changes, dump_records, || Ok(())).await;
    }

    /// Like [`Self::commit_changes`], and then runs the blocking `on_commit` until it succeeds.
    pub async fn commit_changes_then<F: Future<Output = Records>>(
        &self,
        changes: Vec<RecordChange>,
        dump_records: impl FnOnce() -> F,
        on_commit: impl Fn() -> io::Result<()> + Clone + Send + 'static,
    ) {
        let (mut changes, mut dump_records) = (Some(Arc::new(changes)), Some(dump_records));
        loop {
            let (job_changes, on_commit) = (changes.clone(), on_commit.clone());
            let commit = self.run_operation(move |file| {
                if let Some(changes) = job_changes {
                    file.commit_changes(&changes)?;
                }
                Ok(on_commit()?)
            });
            *self.commit_started_at.lock() = Some(Instant::now());
            let result = commit.await;
            *self.commit_started_at.lock() = None;
            let Err(error) = result else { return self.clear_error() };
            match dump_records.take_if(|_| error.is_damage()) {
                Some(dump_records) => {
                    let path = self.path.display();
                    tracing::error!(%path, %error, "rewriting a store from memory");
                    self.replace_records(dump_records().await).await;
                    changes = None;
                }
                None => self.wait_for_retry(error).await,
            }
        }
    }

    /// Returns once the file durably holds only `records`.
    pub async fn replace_records(&self, records: Records) {
        loop {
            let records = records.clone();
            match self.run_operation(move |file| file.replace_records(&records)).await {
                Ok(()) => return self.clear_error(),
                Err(error) => self.wait_for_retry(error).await,
            }
        }
    }

    /// Waits for the operation in progress and refuses later ones.
    pub async fn close(&self) {
        let file = self.file.clone();
        let job = move || file.lock().take().map(|mut file| file.close_database());
        self.runtime.run_blocking(Priority::Foreground, job).await;
    }

    async fn wait_for_retry(&self, error: StoreError) {
        let message = format!("cannot write {}: {error}", self.path.display());
        let is_repeated = self.error.lock().replace(message.clone()).is_some();
        if is_repeated {
            tokio::time::sleep(RETRY_INTERVAL).await;
        } else {
            tracing::error!("{message}; retrying");
        }
    }

    fn clear_error(&self) {
        if self.error.lock().take().is_some() {
            tracing::info!(path = %self.path.display(), "the store is writable again");
        }
    }
}

fn is_disk_full(error: &StoreError) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error, StoreError::Io(error)
        if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge))
}

/// Creates the reserve file if it is missing and there is room. Freeing disk space takes writes to
/// both stores, for which deleting this file makes room.
pub async fn restore_reserve_file(config: &ClusterConfig, runtime: &Runtime) -> io::Result<()> {
    let (disk, directory) = (runtime.disk.clone(), config.data_directory.clone());
    let size_bytes = config.raft.reserve_file_bytes;
    let job = move || {
        let available_bytes = disk.get_space(&directory)?.available_bytes;
        if available_bytes >= RESERVE_HEADROOM_FACTOR * size_bytes as u64 {
            let file = disk.open_file(&directory.join(RESERVE_FILE), OpenMode::OpenOrCreate)?;
            if file.get_size()? < size_bytes as u64 {
                file.write_all_at(0, &vec![0; size_bytes])?;
            }
        }
        Ok(())
    };
    runtime.run_blocking(Priority::Background, job).await
}
