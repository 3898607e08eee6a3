//! Counts of work that did not return, for work that may end the process.
//!
//! The caller raises a count before the work and lowers it afterward. The file is overwritten without
//! fsync: it survives a crash of the process, which is what it counts. A lost or damaged file only
//! grants more attempts, so I/O errors are ignored.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lockstep_types::encoding::{decode_tagged, encode_tagged};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Disk, DiskFile, OpenMode};

/// `Counts` and their file, which has the hash of their encoding and then that encoding. Every method
/// may block, except for [`Self::lock_counts`] after its first call.
pub struct CrashRecord<Counts> {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    /// Loaded on first use.
    counts: Mutex<Option<Counts>>,
    /// Opened by the first update. Its lock orders the writes.
    file: Mutex<Option<Arc<dyn DiskFile>>>,
    /// Guarded by the lock of `file`.
    is_closed: AtomicBool,
}

impl<Counts: Default + Serialize + DeserializeOwned> CrashRecord<Counts> {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        let (counts, file, is_closed) = Default::default();
        Self { disk, path, counts, file, is_closed }
    }

    /// A change through the guard is stored only by the next [`Self::update_counts`].
    pub fn lock_counts(&self) -> MappedMutexGuard<'_, Counts> {
        let load_counts = || decode_counts(&self.disk.read_file(&self.path).ok()?);
        MutexGuard::map(self.counts.lock(), |counts| {
            counts.get_or_insert_with(|| load_counts().unwrap_or_default())
        })
    }

    pub fn update_counts<T>(&self, update: impl FnOnce(&mut Counts) -> T) -> T {
        let mut file = self.file.lock();
        let mut counts = self.lock_counts();
        let (result, content) = (update(&mut counts), encode_counts(&*counts));
        drop(counts);
        if !self.is_closed.load(Relaxed) {
            self.write_content(&mut file, &content);
        }
        result
    }

    /// Called before an orderly exit, which is no crash of the work that still runs. Stores the result
    /// of `exclude_running`, and no later update.
    pub fn close(&self, exclude_running: impl FnOnce(&Counts) -> Counts) {
        let mut file = self.file.lock();
        // Without an update, no work has begun.
        if !self.is_closed.swap(true, Relaxed) && file.is_some() {
            let content = encode_counts(&exclude_running(&self.lock_counts()));
            self.write_content(&mut file, &content);
        }
    }

    fn write_content(&self, file: &mut Option<Arc<dyn DiskFile>>, content: &[u8]) {
        let opened =
            file.take().map_or_else(|| self.disk.open_file(&self.path, OpenMode::OpenOrCreate), Ok);
        match opened.and_then(|opened| opened.write_all_at(0, content).map(|()| opened)) {
            Ok(opened) => *file = Some(opened),
            Err(error) => tracing::debug!(%error, path = ?self.path, "cannot store a crash count"),
        }
    }

    /// Makes the last update survive a power loss.
    pub fn sync_counts(&self) {
        if let Some(Err(error)) = self.file.lock().as_ref().map(|file| file.sync_data()) {
            tracing::debug!(%error, path = ?self.path, "cannot sync a crash count");
        }
    }
}

fn encode_counts(counts: &impl Serialize) -> Vec<u8> {
    let body = encode_tagged(counts);
    [blake3::hash(&body).as_bytes(), &body[..]].concat()
}

/// A shorter content leaves old bytes behind it, which decoding does not reach.
fn decode_counts<Counts: Serialize + DeserializeOwned>(content: &[u8]) -> Option<Counts> {
    let counts = decode_tagged(content.get(blake3::OUT_LEN..)?).ok()?;
    content.starts_with(&encode_counts(&counts)).then_some(counts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::system::SystemDisk;

    #[test]
    fn no_update_is_stored_after_closing() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("attempts");
        let open_record = || CrashRecord::<u32>::new(Arc::new(SystemDisk), path.clone());
        let record = open_record();
        record.update_counts(|count| *count = 3);
        record.close(|count| count - 1);
        record.update_counts(|count| *count = 7);
        assert_eq!(*open_record().lock_counts(), 2);
    }

    #[test]
    fn the_last_counts_are_loaded_and_damaged_ones_are_absent() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("attempts");
        let open_record = || CrashRecord::<Vec<u64>>::new(Arc::new(SystemDisk), path.clone());
        let record = open_record();
        record.update_counts(|counts| counts.extend([u64::MAX; 3]));
        record.update_counts(|counts| counts.truncate(1));
        assert_eq!(*open_record().lock_counts(), [u64::MAX]);
        let content = encode_counts(&[u64::MAX]);
        for index in 0..content.len() {
            let mut damaged = content.clone();
            damaged[index] ^= 1;
            assert_eq!(decode_counts::<Vec<u64>>(&damaged), None);
            assert_eq!(decode_counts::<Vec<u64>>(&content[..index]), None);
        }
    }
}
