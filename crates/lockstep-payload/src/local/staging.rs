//! Temporary files that can be read while they are written.
//!
//! The writer only fills the page cache, so a slow local disk delays neither the client nor the
//! peers that read the file. A second task follows it and writes one small range at a time to the
//! device. An fsync of the Raft log then queues behind at most one range, instead of behind the
//! whole payload.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use lockstep_runtime::{DiskFile, OpenMode, Priority, Runtime, yield_core};
use lockstep_types::{Digest, PayloadRef, SharedBytes};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::{
    FileUse, MappedFile, PayloadFiles, Reserve, check_space, read_file_range, select_priority,
};
use crate::PayloadError;

const WRITEBACK_RANGE_BYTES: u64 = 1 << 20;

/// The file is deleted when the last reference is dropped.
pub(crate) struct StagedFile {
    pub path: PathBuf,
    pub file_use: FileUse,
    runtime: Runtime,
    /// Set by the first append.
    file: OnceLock<Arc<dyn DiskFile>>,
    progress: watch::Sender<Progress>,
    last_append_at: Mutex<Instant>,
}

#[derive(Clone, Default)]
struct Progress {
    written_bytes: u64,
    /// Set when the last byte has been written.
    hash: Option<Digest>,
    is_durable: bool,
    error: Option<PayloadError>,
}

/// Dropping the writer before [`Self::finish_file`] fails every reader of the file.
pub(crate) struct StagedWriter {
    pub file: Arc<StagedFile>,
    hasher: Box<blake3::Hasher>,
    files: Arc<PayloadFiles>,
    /// 0 if unknown.
    expected_bytes: u64,
    reserve: Reserve,
}

impl StagedWriter {
    pub fn new(files: Arc<PayloadFiles>, expected_bytes: u64, reserve: Reserve) -> Self {
        let (runtime, path) = (files.runtime.clone(), files.generate_staging_path());
        let (progress, last_append_at) = (watch::Sender::default(), Mutex::new(Instant::now()));
        let file = Arc::new(StagedFile {
            path,
            file_use: FileUse::default(),
            runtime,
            file: OnceLock::new(),
            progress,
            last_append_at,
        });
        let flushed_file = file.clone();
        tokio::spawn(async move {
            match flushed_file.write_back_file().await {
                Ok(()) => flushed_file.progress.send_modify(|progress| progress.is_durable = true),
                Err(error) => flushed_file.set_error(error),
            }
        });
        Self { file, hasher: Box::default(), files, expected_bytes, reserve }
    }

    pub async fn append_chunks(&mut self, chunks: Vec<Bytes>) -> Result<(), PayloadError> {
        let (staged, reserve) = (self.file.clone(), self.reserve);
        let (files, expected_bytes) = (self.files.clone(), self.expected_bytes);
        let priority = select_priority(self.hasher.count());
        let mut hasher = std::mem::take(&mut self.hasher);
        let append = move || {
            let disk = &*staged.runtime.disk;
            if staged.file.get().is_none() {
                let mode = match files.spares.take_file(expected_bytes, &staged.path) {
                    Ok(true) => OpenMode::OpenOrCreate,
                    _ => OpenMode::CreateNew,
                };
                let _ = staged.file.set(disk.open_file(&staged.path, mode)?);
            }
            for chunk in chunks {
                check_space(disk, &staged.path, chunk.len() as u64, reserve)?;
                staged.get_file()?.write_all_at(hasher.count(), &chunk)?;
                yield_core();
                hasher.update(&chunk);
            }
            Ok(hasher)
        };
        let result = self.file.runtime.run_blocking(priority, append).await;
        self.hasher =
            result.inspect_err(|error: &PayloadError| self.file.set_error(error.clone()))?;
        *self.file.last_append_at.lock() = Instant::now();
        self.file.progress.send_modify(|progress| progress.written_bytes = self.hasher.count());
        Ok(())
    }

    /// Returns the hash of the content. The file becomes durable later.
    pub fn finish_file(self) -> Digest {
        let hash = Digest(self.hasher.finalize().into());
        self.file.progress.send_modify(|progress| progress.hash = Some(hash));
        hash
    }
}

impl Drop for StagedWriter {
    fn drop(&mut self) {
        if self.file.progress.borrow().hash.is_none() {
            self.file.set_error(PayloadError::Transfer("the upload was interrupted".into()));
        }
    }
}

impl StagedFile {
    pub fn get_written_bytes(&self) -> u64 {
        self.progress.borrow().written_bytes
    }

    /// Waits until a range is written, and returns its length. That is less than `length` only at
    /// the end of the complete file.
    pub async fn wait_for_range(&self, offset: u64, length: u32) -> Result<u32, PayloadError> {
        let end = offset.saturating_add(length.into());
        let progress = self
            .wait_until(|progress| progress.written_bytes >= end || progress.hash.is_some())
            .await?;
        Ok(progress.written_bytes.min(end).saturating_sub(offset) as u32)
    }

    pub async fn read_range(&self, offset: u64, length: u32) -> Result<Bytes, PayloadError> {
        self.wait_for_range(offset, length).await?;
        let file = self.get_file()?;
        let read = move || read_file_range(&*file, offset, length);
        Ok(self.runtime.run_blocking(select_priority(offset), read).await?)
    }

    /// Returns `None` until the last byte is written.
    pub fn get_hash(&self) -> Option<Digest> {
        self.progress.borrow().hash
    }

    /// Maps the first `size_bytes`, which are written and so no longer change.
    pub async fn map_prefix(&self, size_bytes: u64) -> Result<SharedBytes, PayloadError> {
        let file = self.get_file()?;
        let map = self.runtime.run_blocking(Priority::Foreground, move || file.map_bytes()).await?;
        Ok(Arc::new(MappedFile { map, size_bytes, _file_use: Some(self.file_use.clone()) }))
    }

    /// Waits until the file is fsynced, and checks that it has the content of `payload`.
    pub async fn wait_until_durable(&self, payload: PayloadRef) -> Result<(), PayloadError> {
        let progress = self.wait_until(|progress| progress.is_durable).await?;
        if progress.hash != Some(payload.hash) || progress.written_bytes != payload.size_bytes {
            let message = format!("the received copy of payload {} has another hash", payload.id);
            return Err(PayloadError::Transfer(message));
        }
        Ok(())
    }

    /// Returns once the file is incomplete and has not grown for `timeout`.
    pub async fn wait_for_stall(&self, timeout: Duration) {
        while self.progress.borrow().hash.is_none() {
            let deadline = *self.last_append_at.lock() + timeout;
            if Instant::now() >= deadline {
                return;
            }
            sleep_until(deadline).await;
        }
        std::future::pending().await
    }

    async fn write_back_file(&self) -> Result<(), PayloadError> {
        let mut offset = 0;
        let length = WRITEBACK_RANGE_BYTES as u32;
        while self.wait_for_range(offset, length).await? == length {
            let file = self.get_file()?;
            let write_back = move || file.write_back_range(offset, WRITEBACK_RANGE_BYTES);
            self.runtime.run_blocking(Priority::Background, write_back).await?;
            offset += WRITEBACK_RANGE_BYTES;
        }
        let (file, size_bytes) = (self.get_file()?, self.get_written_bytes());
        let sync = move || {
            // A reused file may be longer than its new content.
            if file.get_size()? > size_bytes {
                file.set_size(size_bytes)?;
            }
            file.sync_data()
        };
        Ok(self.runtime.run_blocking(Priority::Foreground, sync).await?)
    }

    async fn wait_until(
        &self,
        condition: impl Fn(&Progress) -> bool,
    ) -> Result<Progress, PayloadError> {
        let mut receiver = self.progress.subscribe();
        let progress = receiver
            .wait_for(|progress| progress.error.is_some() || condition(progress))
            .await
            .expect("`self` owns the sender");
        progress.error.clone().map_or_else(|| Ok(progress.clone()), Err)
    }

    fn set_error(&self, error: PayloadError) {
        self.progress.send_modify(|progress| {
            progress.error.get_or_insert(error);
        });
    }

    fn get_file(&self) -> Result<Arc<dyn DiskFile>, PayloadError> {
        self.file.get().cloned().ok_or(PayloadError::Unavailable)
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        let Some(file) = self.file.take() else { return };
        let (disk, path) = (self.runtime.disk.clone(), std::mem::take(&mut self.path));
        let file_use = self.file_use.clone();
        let remove = move || {
            if let Err(error) = disk.remove_file_if_present(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete a staged file");
            }
            // Closing the last descriptor frees the blocks, which blocks the thread.
            drop((file, file_use));
        };
        self.runtime.executor.spawn_job(Priority::Background, Box::new(remove));
    }
}
