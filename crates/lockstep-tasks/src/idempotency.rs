//! Deduplication of retried writes.

use std::collections::BTreeSet;
use std::iter::repeat;

use bytes::Bytes;
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use serde::{Deserialize, Serialize};

use crate::table::{Table, compress_value, decompress_value};
use crate::{TaskState, TaskSummary};

const CHUNK_RECORD_COUNT: usize = 256;
const HOUR_MICROS: u64 = 3_600_000_000;

/// Keys of this many recent tasks are kept whatever their age, so that a leader whose wall clock
/// jumps forward cannot expire the key of a write that is being retried.
const MIN_RETAINED_TASK_COUNT: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// Hash of the client's key, or random bytes.
    pub key: [u8; 16],
    /// Hash of the operation and the payload content.
    pub request_hash: [u8; 16],
    /// A key that the receiving node generated is kept for 1 hour, a client's key for 24 hours.
    pub is_generated: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRecord {
    key: u128,
    /// `None` for a generated key, which no other request can have.
    request_hash: Option<u128>,
    task: TaskSummary,
}

/// Consecutive records, compressed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyChunk {
    /// The low four bytes of each key, from which a start rebuilds the index.
    fingerprints: Bytes,
    last_task: TaskSummary,
    records: Bytes,
}

impl KeyChunk {
    fn list_fingerprints(&self) -> impl Iterator<Item = u32> {
        self.fingerprints.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes))
    }
}

/// The keys of one lifetime, in task order.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyLog<const LIFETIME_HOURS: u64> {
    pub recent: Table<TaskUid, KeyRecord>,
    /// By sequence number. The boundaries of chunks differ between replicas and affect no result.
    pub chunks: Table<u64, KeyChunk>,
    /// Derived from `chunks`: each fingerprint with the sequence number of its chunk.
    index: BTreeSet<(u32, u32)>,
}

impl<const LIFETIME_HOURS: u64> KeyLog<LIFETIME_HOURS> {
    fn is_expired(task: &TaskSummary, newest_task: &TaskSummary) -> bool {
        task.uid + MIN_RETAINED_TASK_COUNT < newest_task.uid
            && task.enqueued_at + LIFETIME_HOURS * HOUR_MICROS < newest_task.enqueued_at
    }

    fn get_last_task(&self) -> Option<&TaskSummary> {
        self.recent.values().next_back().map(|record| &record.task)
    }

    fn append_record(&mut self, record: KeyRecord) {
        if self.recent.len() >= CHUNK_RECORD_COUNT {
            let records = Vec::from_iter(std::iter::from_fn(|| self.recent.pop_first()));
            let fingerprints = records.iter().flat_map(|record| (record.key as u32).to_le_bytes());
            let chunk = KeyChunk {
                fingerprints: fingerprints.collect(),
                last_task: records[records.len() - 1].task.clone(),
                records: compress_value(&records),
            };
            let sequence = self.chunks.last_key_value().map_or(0, |(sequence, _)| sequence + 1);
            self.index.extend(chunk.list_fingerprints().zip(repeat(sequence as u32)));
            self.chunks.insert(sequence, chunk);
        }
        self.recent.insert(record.task.uid, record);
    }

    /// Removes one chunk at most, which bounds the time of an entry after a long idle period.
    fn remove_expired_chunk(&mut self, newest_task: &TaskSummary) {
        if let Some((&sequence, chunk)) = self.chunks.first_key_value()
            && Self::is_expired(&chunk.last_task, newest_task)
        {
            for fingerprint in chunk.list_fingerprints() {
                self.index.remove(&(fingerprint, sequence as u32));
            }
            self.chunks.pop_first();
        }
    }

    fn rebuild_index(&mut self) {
        let chunks = self.chunks.iter();
        self.index = chunks
            .flat_map(|(sequence, chunk)| chunk.list_fingerprints().zip(repeat(*sequence as u32)))
            .collect();
    }

    fn find_record(&self, key: u128, newest_task: &TaskSummary) -> Option<KeyRecord> {
        let is_match =
            |record: &KeyRecord| record.key == key && !Self::is_expired(&record.task, newest_task);
        self.recent.values().find(|record| is_match(record)).cloned().or_else(|| {
            let candidates = self.index.range((key as u32, 0)..=(key as u32, u32::MAX));
            let chunks = candidates.map(|(_, sequence)| &self.chunks[&u64::from(*sequence)]);
            chunks.flat_map(|chunk| decompress_value::<Vec<_>>(&chunk.records)).find(is_match)
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct IdempotencyTable {
    pub client_keys: KeyLog<24>,
    pub generated_keys: KeyLog<1>,
}

impl IdempotencyTable {
    pub fn insert(&mut self, key: IdempotencyKey, task: TaskSummary) {
        self.client_keys.remove_expired_chunk(&task);
        self.generated_keys.remove_expired_chunk(&task);
        let request_hash = (!key.is_generated).then(|| u128::from_le_bytes(key.request_hash));
        let record = KeyRecord { key: u128::from_le_bytes(key.key), request_hash, task };
        match key.is_generated {
            true => self.generated_keys.append_record(record),
            false => self.client_keys.append_record(record),
        }
    }

    pub fn rebuild_index(&mut self) {
        self.client_keys.rebuild_index();
        self.generated_keys.rebuild_index();
    }

    fn find_record(&self, key: &IdempotencyKey) -> Option<KeyRecord> {
        let last_tasks = [self.client_keys.get_last_task(), self.generated_keys.get_last_task()];
        let newest_task = last_tasks.into_iter().flatten().max_by_key(|task| task.uid)?;
        match key.is_generated {
            true => self.generated_keys.find_record(u128::from_le_bytes(key.key), newest_task),
            false => self.client_keys.find_record(u128::from_le_bytes(key.key), newest_task),
        }
    }
}

impl TaskState {
    /// Returns the task that `key` registered, or an error if the key belongs to another request.
    pub fn find_idempotent_task(
        &self,
        key: &IdempotencyKey,
    ) -> Result<Option<TaskSummary>, ApiError> {
        let Some(record) = self.idempotency.find_record(key) else { return Ok(None) };
        if record.request_hash.is_none_or(|hash| hash.to_le_bytes() == key.request_hash) {
            return Ok(Some(record.task));
        }
        let message = format!(
            "The `Idempotency-Key` was already used for a different request (task {}).",
            record.task.uid
        );
        Err(ApiError::new(ErrorCode::IdempotencyKeyReused, message))
    }
}
