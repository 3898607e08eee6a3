//! Counts the preparations that did not return, across restarts. A payload that exhausts memory
//! does so on every replica, and its client retries it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use lockstep_runtime::{CrashRecord, Runtime};
use lockstep_types::encoding::encode_tagged;
use lockstep_types::{Digest, EngineError, IndexOperation, TimestampMicros};
use serde::{Deserialize, Serialize};

/// One crash may be an unrelated kill.
const MAX_IMMEDIATE_ATTEMPTS: u32 = 2;
/// Doubles with each further crash, up to `MAX_DOUBLING_COUNT` times.
const MIN_BACKOFF_MICROS: u64 = 60_000_000;
const MAX_DOUBLING_COUNT: u32 = 10;
const MAX_RECORD_COUNT: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Record {
    /// Includes the attempt in progress.
    failure_count: u32,
    last_attempt_at: TimestampMicros,
    /// The hash of the operation of each attempt that has failed or is in progress.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    operation_hashes: Vec<Digest>,
    #[serde(skip)]
    running_count: u32,
}

pub(super) struct CrashCounter {
    runtime: Runtime,
    /// By payload hash.
    records: CrashRecord<BTreeMap<Digest, Record>>,
}

impl CrashCounter {
    pub fn new(runtime: Runtime, path: PathBuf) -> Self {
        Self { records: CrashRecord::new(runtime.disk.clone(), path), runtime }
    }

    /// Runs `work` on the payload with `hash`, and counts a failure if it panics or the process dies
    /// in it. Returns `None` while the payload is backed off. Blocks.
    pub fn run_attempt<T>(
        &self,
        hash: Digest,
        operation: &IndexOperation,
        work: impl FnOnce() -> Result<T, EngineError>,
    ) -> Option<Result<T, EngineError>> {
        let now = self.runtime.clock.get_wall_time_micros();
        let operation_hash = hash_operation(operation);
        let may_run = self.update_record(hash, |record| {
            if record.running_count == 0 {
                let excess_count = record.failure_count.checked_sub(MAX_IMMEDIATE_ATTEMPTS);
                let backoff = excess_count
                    .map_or(0, |count| MIN_BACKOFF_MICROS << count.min(MAX_DOUBLING_COUNT));
                if now.abs_diff(record.last_attempt_at) < backoff {
                    return false;
                }
                (record.failure_count, record.last_attempt_at) = (record.failure_count + 1, now);
            }
            record.running_count += 1;
            record.operation_hashes.push(operation_hash);
            true
        });
        may_run.then(|| {
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work))
                .unwrap_or_else(|_| {
                    Err(EngineError::Bug("the engine panicked; the log has the message".into()))
                });
            self.update_record(hash, |record| {
                record.running_count -= 1;
                if matches!(result, Err(EngineError::Bug(_))) {
                    return;
                }
                let hashes = &mut record.operation_hashes;
                if let Some(index) = hashes.iter().position(|hash| *hash == operation_hash) {
                    hashes.remove(index);
                }
                if record.running_count == 0 {
                    record.failure_count -= 1;
                }
            });
            result
        })
    }

    /// Records that the payload with `hash` was prepared for `operation`, so the earlier failures of
    /// that operation had another cause. The count stays while another operation has failed on it.
    pub fn clear_failures(&self, hash: Digest, operation: &IndexOperation) {
        if self.records.lock_counts().contains_key(&hash) {
            let operation_hash = hash_operation(operation);
            self.update_record(hash, |record| {
                record.operation_hashes.retain(|hash| *hash != operation_hash);
                if record.operation_hashes.len() <= record.running_count as usize {
                    record.failure_count = record.running_count.min(1);
                }
            });
        }
    }

    /// The process is about to exit, which does not count against the attempts in progress. Blocks.
    pub fn record_shutdown(&self) {
        self.records.close(|records| {
            let mut records = records.clone();
            for record in records.values_mut().filter(|record| record.running_count > 0) {
                record.failure_count -= 1;
                let hashes = &mut record.operation_hashes;
                hashes.truncate(hashes.len().saturating_sub(record.running_count as usize));
            }
            records.retain(|_, record| record.failure_count > 0);
            records
        });
    }

    fn update_record<T>(&self, hash: Digest, update: impl FnOnce(&mut Record) -> T) -> T {
        self.records.update_counts(|records| {
            let result = update(records.entry(hash).or_default());
            records.retain(|_, record| record.failure_count > 0);
            let idle_records = records.iter().filter(|(_, record)| record.running_count == 0);
            if records.len() > MAX_RECORD_COUNT
                && let Some((&oldest, _)) =
                    idle_records.min_by_key(|(_, record)| record.last_attempt_at)
            {
                records.remove(&oldest);
            }
            result
        })
    }
}

/// Ignores `version`, which a client may renew for each retry.
fn hash_operation(operation: &IndexOperation) -> Digest {
    let mut operation = operation.clone();
    if let IndexOperation::WriteDocuments { version, .. }
    | IndexOperation::DeleteDocumentsById { version, .. }
    | IndexOperation::DeleteDocumentsByFilter { version, .. } = &mut operation
    {
        *version = None;
    }
    Digest(blake3::hash(&encode_tagged(&operation)).into())
}
