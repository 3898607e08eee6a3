//! Counts attempts at one batch across process crashes, so that a batch that aborts the process
//! cannot take reads down.
//!
//! The record is overwritten before and after each batch without fsync: it survives a crash of the
//! process, which is what it counts. A lost or damaged record only grants more attempts, so I/O
//! errors are ignored.

use std::path::PathBuf;
use std::sync::Arc;

use lockstep_runtime::{DiskFile, OpenMode, Priority};
use lockstep_types::EngineError;
use parking_lot::Mutex;

use crate::replica::{PendingBatch, ReplicaContext};

const RECORD_BYTES: usize = 64;
const RECORD_VERSION: u32 = 1;

/// A batch and the number of attempts at it that did not return.
type Attempts = Option<(PendingBatch, u32)>;

pub(super) struct AttemptCounter {
    file: Option<Arc<dyn DiskFile>>,
    attempts: Mutex<Attempts>,
}

impl AttemptCounter {
    pub fn get_failure_count(&self, batch: PendingBatch) -> u32 {
        self.attempts.lock().filter(|attempts| attempts.0 == batch).map_or(0, |attempts| attempts.1)
    }

    /// Runs `apply`, and counts a failure if it panics, meets corruption or ends the process. Blocks.
    pub fn run_attempt<T>(
        &self,
        batch: PendingBatch,
        apply: impl FnOnce() -> Result<T, EngineError>,
    ) -> Result<T, EngineError> {
        let previous = *self.attempts.lock();
        // The replay from the checkpoint up to the failing batch leaves that batch's count alone.
        if previous.is_some_and(|(failing, _)| batch.uid < failing.uid) {
            return apply();
        }
        self.store_attempts(Some((batch, self.get_failure_count(batch) + 1)));
        let result = apply();
        match &result {
            Ok(_) => self.store_attempts(None),
            Err(EngineError::Bug(_) | EngineError::Corrupt(_)) => {}
            Err(_) => self.store_attempts(previous),
        }
        // A power loss can keep the first record and lose the second. Without this fsync, repeated
        // power losses would exhaust the attempts at a batch that succeeds every time.
        if previous.is_some()
            && let Some(Err(error)) = self.file.as_ref().map(|file| file.sync_data())
        {
            tracing::debug!(%error, "cannot sync the attempt count");
        }
        result
    }

    fn store_attempts(&self, attempts: Attempts) {
        *self.attempts.lock() = attempts;
        if let Some(Err(error)) =
            self.file.as_ref().map(|file| file.write_all_at(0, &encode_record(attempts)))
        {
            tracing::debug!(%error, "cannot store the attempt count");
        }
    }
}

/// A record is the hash of its body, then the zero-padded body.
fn encode_record(attempts: Attempts) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    let (hash, body) = record.split_at_mut(blake3::OUT_LEN);
    postcard::to_slice(&(RECORD_VERSION, attempts), body).expect("the body fits in RECORD_BYTES");
    hash.copy_from_slice(blake3::hash(body).as_bytes());
    record
}

fn decode_record(record: &[u8]) -> Attempts {
    let (_, attempts): (u32, Attempts) =
        postcard::from_bytes(record.get(blake3::OUT_LEN..)?).ok()?;
    attempts.filter(|_| encode_record(attempts) == record)
}

fn get_record_path(context: &ReplicaContext) -> PathBuf {
    context.data_directory.join("tasks").join("attempts")
}

pub(super) async fn open_attempt_counter(context: &ReplicaContext) -> Arc<AttemptCounter> {
    let (disk, path) = (context.runtime.disk.clone(), get_record_path(context));
    let open = move || AttemptCounter {
        attempts: Mutex::new(disk.read_file(&path).ok().and_then(|bytes| decode_record(&bytes))),
        file: disk.open_file(&path, OpenMode::OpenOrCreate).ok(),
    };
    Arc::new(context.runtime.run_blocking(Priority::Foreground, open).await)
}

pub(super) async fn clear_attempts(context: &ReplicaContext) {
    let (disk, path) = (context.runtime.disk.clone(), get_record_path(context));
    let remove = move || disk.remove_file_if_present(&path);
    if let Err(error) = context.runtime.run_blocking(Priority::Foreground, remove).await {
        tracing::warn!(%error, "cannot clear the attempt count");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: PendingBatch = PendingBatch { uid: u64::MAX, revision: u32::MAX };

    #[test]
    fn damaged_record_counts_as_absent() {
        let record = encode_record(Some((BATCH, u32::MAX)));
        assert_eq!(decode_record(&record), Some((BATCH, u32::MAX)));
        for index in 0..RECORD_BYTES {
            let mut damaged = record;
            damaged[index] ^= 1;
            assert_eq!(decode_record(&damaged), None);
            assert_eq!(decode_record(&record[..index]), None);
        }
    }

    #[test]
    fn io_errors_do_not_count_and_replay_keeps_the_count() {
        let counter = AttemptCounter { file: None, attempts: Mutex::new(None) };
        let run = |batch, result: Result<(), EngineError>| {
            counter.run_attempt(batch, || result).ok();
            counter.get_failure_count(BATCH)
        };
        assert_eq!(run(BATCH, Err(EngineError::Bug(String::new()))), 1);
        assert_eq!(run(BATCH, Err(std::io::Error::other("full").into())), 1);
        assert_eq!(run(PendingBatch { uid: 0, revision: 0 }, Ok(())), 1);
        assert_eq!(run(BATCH, Err(EngineError::Bug(String::new()))), 2);
        assert_eq!(run(BATCH, Ok(())), 0);
    }
}
