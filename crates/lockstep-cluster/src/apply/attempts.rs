//! Counts attempts at one batch across process crashes, so that a batch that aborts the process
//! cannot take reads down.

use std::path::PathBuf;
use std::sync::Arc;

use lockstep_runtime::{CrashRecord, Priority};
use lockstep_types::EngineError;

use crate::replica::{PendingBatch, ReplicaContext};

/// A batch and the number of attempts at it that did not return.
type Attempts = Option<(PendingBatch, u32)>;

pub(super) struct AttemptCounter(CrashRecord<Attempts>);

impl AttemptCounter {
    pub fn get_failure_count(&self, batch: PendingBatch) -> u32 {
        self.0.lock_counts().filter(|attempts| attempts.0 == batch).map_or(0, |attempts| attempts.1)
    }

    /// Runs `apply`, and counts a failure if it panics, meets corruption or ends the process. Blocks.
    pub fn run_attempt<T>(
        &self,
        batch: PendingBatch,
        apply: impl FnOnce() -> Result<T, EngineError>,
    ) -> Result<T, EngineError> {
        let previous = *self.0.lock_counts();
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
        if previous.is_some() {
            self.0.sync_counts();
        }
        result
    }

    fn store_attempts(&self, attempts: Attempts) {
        self.0.update_counts(|stored| *stored = attempts);
    }
}

fn get_record_path(context: &ReplicaContext) -> PathBuf {
    context.data_directory.join("tasks").join("attempts")
}

pub(super) async fn open_attempt_counter(context: &ReplicaContext) -> Arc<AttemptCounter> {
    let (disk, path) = (context.runtime.disk.clone(), get_record_path(context));
    let open = move || {
        let record = CrashRecord::new(disk, path);
        // Later reads do not block.
        drop(record.lock_counts());
        AttemptCounter(record)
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
    fn io_errors_do_not_count_and_replay_keeps_the_count() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(lockstep_runtime::system::SystemDisk);
        let counter = AttemptCounter(CrashRecord::new(disk, directory.path().join("attempts")));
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
