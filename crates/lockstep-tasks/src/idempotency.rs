//! Deduplication of retried writes.

use std::collections::BTreeMap;

use lockstep_types::{ApiError, ErrorCode, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::table::Table;
use crate::{TaskState, TaskSummary};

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
pub(crate) struct IdempotencyRecord {
    request_hash: [u8; 16],
    is_generated: bool,
    task: TaskSummary,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct IdempotencyTable {
    pub records: Table<[u8; 16], IdempotencyRecord>,
    /// Derived from `records`: client keys, then generated keys, by task uid.
    expiry_queues: [BTreeMap<TaskUid, [u8; 16]>; 2],
}

impl IdempotencyTable {
    pub fn insert(&mut self, key: IdempotencyKey, task: TaskSummary) {
        self.remove_expired_keys(task.uid, task.enqueued_at);
        let IdempotencyKey { key, request_hash, is_generated } = key;
        self.expiry_queues[usize::from(is_generated)].insert(task.uid, key);
        self.records.insert(key, IdempotencyRecord { request_hash, is_generated, task });
    }

    fn remove_expired_keys(&mut self, newest_uid: TaskUid, now: TimestampMicros) {
        for (queue, lifetime) in self.expiry_queues.iter_mut().zip([24 * HOUR_MICROS, HOUR_MICROS])
        {
            while let Some(oldest) = queue.first_entry()
                && oldest.key() + MIN_RETAINED_TASK_COUNT < newest_uid
                && self.records[oldest.get()].task.enqueued_at + lifetime < now
            {
                self.records.remove(&oldest.remove());
            }
        }
    }

    pub fn rebuild_expiry_queues(&mut self) {
        for (key, record) in self.records.iter() {
            self.expiry_queues[usize::from(record.is_generated)].insert(record.task.uid, *key);
        }
    }
}

impl TaskState {
    /// Returns the task that `key` registered, or an error if the key belongs to another request.
    pub fn find_idempotent_task(
        &self,
        key: &IdempotencyKey,
    ) -> Result<Option<TaskSummary>, ApiError> {
        match self.idempotency.records.get(&key.key) {
            None => Ok(None),
            Some(record) if record.request_hash == key.request_hash => {
                Ok(Some(record.task.clone()))
            }
            Some(record) => Err(ApiError::new(
                ErrorCode::IdempotencyKeyReused,
                format!(
                    "The `Idempotency-Key` was already used for a different request (task {}).",
                    record.task.uid
                ),
            )),
        }
    }
}
