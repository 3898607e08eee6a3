//! Counts the preparations that did not return, across restarts. A payload that exhausts memory
//! does so on every replica, and its client retries it.
//!
//! The file is overwritten without fsync: it survives a crash of the process, which is what it
//! counts. A lost or damaged file only grants more attempts, so I/O errors are ignored.

use std::collections::BTreeMap;
use std::path::PathBuf;

use lockstep_runtime::{OpenMode, Runtime};
use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{Digest, EngineError, IndexOperation, TimestampMicros};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// One crash may be an unrelated kill.
const MAX_IMMEDIATE_ATTEMPTS: u32 = 2;
/// Doubles with each further crash, up to `MAX_DOUBLING_COUNT` times.
const MIN_BACKOFF_MICROS: u64 = 60_000_000;
const MAX_DOUBLING_COUNT: u32 = 10;
const MAX_RECORD_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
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
    path: PathBuf,
    /// By payload hash. Loaded on first use.
    records: Mutex<Option<BTreeMap<Digest, Record>>>,
}

impl CrashCounter {
    pub fn new(runtime: Runtime, path: PathBuf) -> Self {
        Self { runtime, path, records: Mutex::default() }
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
        if self.records.lock().as_ref().is_some_and(|records| records.contains_key(&hash)) {
            let operation_hash = hash_operation(operation);
            self.update_record(hash, |record| {
                record.operation_hashes.retain(|hash| *hash != operation_hash);
                if record.operation_hashes.len() <= record.running_count as usize {
                    record.failure_count = record.running_count.min(1);
                }
            });
        }
    }

    fn update_record<T>(&self, hash: Digest, update: impl FnOnce(&mut Record) -> T) -> T {
        let mut records = self.records.lock();
        let records = records.get_or_insert_with(|| self.load_records().unwrap_or_default());
        let result = update(records.entry(hash).or_default());
        records.retain(|_, record| record.failure_count > 0);
        let idle_records = records.iter().filter(|(_, record)| record.running_count == 0);
        if records.len() > MAX_RECORD_COUNT
            && let Some((&oldest, _)) =
                idle_records.min_by_key(|(_, record)| record.last_attempt_at)
        {
            records.remove(&oldest);
        }
        // A shorter content leaves old bytes behind it, which decoding does not reach.
        let body = encode_tagged(records);
        let content = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        let file = self.runtime.disk.open_file(&self.path, OpenMode::OpenOrCreate);
        if let Err(error) = file.and_then(|file| file.write_all_at(0, &content)) {
            tracing::debug!(%error, "cannot store the count of preparation attempts");
        }
        result
    }

    fn load_records(&self) -> Option<BTreeMap<Digest, Record>> {
        let content = self.runtime.disk.read_file(&self.path).ok()?;
        let (hash, body) = content.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        decode_tagged(body).ok().filter(|records| blake3::hash(&encode_tagged(records)) == *hash)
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
