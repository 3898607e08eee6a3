//! The logged order of the writes that are being prepared, or that wait for such a write.
//!
//! The leader decides which writes conflict. The log only keeps their order across leader changes,
//! and guarantees that a closed write is never registered.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{ApiError, ErrorCode, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::table::Table;
use crate::{ArrivalBound, TaskType};

pub const MAX_QUEUED_WRITE_COUNT: usize = 1024;

/// A submitter retries for seconds, in which far fewer writes are closed.
const MAX_CLOSED_ID_COUNT: usize = 2 * MAX_QUEUED_WRITE_COUNT;

/// The random identity of one client request, shared by all attempts to register it.
pub type RequestId = u128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedWrite {
    pub request_id: RequestId,
    pub index_uids: Vec<String>,
    pub task_type: TaskType,
    pub payload_bytes: u64,
    pub custom_metadata: Option<String>,
    /// The name of the node that received the request.
    pub submitter: String,
    pub queued_at: TimestampMicros,
    /// A task from this uid on may have arrived after the write, and precede it. Retention keeps those
    /// tasks within its budget. `TaskUid::MAX` or `None` if no such task can exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_unchecked_uid: Option<TaskUid>,
    /// Both are `None` in the entries of earlier releases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earliest_arrival: Option<ArrivalBound>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_arrival: Option<ArrivalBound>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct WriteQueue {
    /// By the log index of the `QueueWrite` entry. `MoveWrite` exchanges keys among the writes.
    pub entries: Table<u64, QueuedWrite>,
    /// By sequence number.
    pub closed_ids: Table<u64, RequestId>,
    /// Derived from the two tables.
    log_indexes: BTreeMap<RequestId, u64>,
    closed_id_set: BTreeSet<RequestId>,
}

fn build_closed_write_error() -> ApiError {
    let message = "The write was not registered: it left the write queue, because the node that \
                   received it lost contact with the leader.";
    ApiError::new(ErrorCode::NoQuorum, message)
}

impl WriteQueue {
    pub fn rebuild_indexes(&mut self) {
        self.log_indexes = self.entries.iter().map(|(key, it)| (it.request_id, *key)).collect();
        self.closed_id_set = self.closed_ids.values().copied().collect();
    }

    pub fn find_log_index(&self, id: RequestId) -> Option<u64> {
        self.log_indexes.get(&id).copied()
    }

    fn check_not_closed(&self, id: RequestId) -> Result<(), ApiError> {
        if self.closed_id_set.contains(&id) { Err(build_closed_write_error()) } else { Ok(()) }
    }

    fn store_write(&mut self, log_index: u64, write: QueuedWrite) {
        self.log_indexes.insert(write.request_id, log_index);
        self.entries.insert(log_index, write);
    }

    /// A repeated entry keeps the write's first position.
    pub fn insert_write(&mut self, log_index: u64, write: QueuedWrite) -> Result<(), ApiError> {
        self.check_not_closed(write.request_id)?;
        if self.find_log_index(write.request_id).is_none() {
            self.store_write(log_index, write);
        }
        Ok(())
    }

    /// The write passes no write to one of its indexes that is not in `passed_ids`.
    pub fn move_write(&mut self, id: RequestId, passed_ids: &[RequestId]) {
        let Some(mut key) = self.find_log_index(id) else { return };
        let write = self.entries[&key].clone();
        let is_passed = |other: &QueuedWrite| passed_ids.contains(&other.request_id);
        let predecessors = self.entries.range(..key).rev().take_while(|(_, other)| {
            is_passed(other) || !other.index_uids.iter().any(|uid| write.index_uids.contains(uid))
        });
        let Some((&new_key, _)) = predecessors.filter(|(_, other)| is_passed(other)).last() else {
            return;
        };
        let shifted_entries = self.entries.range(new_key..key).rev();
        for (old_key, other) in Vec::from_iter(shifted_entries.map(|(key, it)| (*key, it.clone())))
        {
            self.store_write(std::mem::replace(&mut key, old_key), other);
        }
        self.store_write(new_key, write);
    }

    /// Fails if the write is closed. A write need not have been queued.
    pub fn remove_write(&mut self, id: RequestId) -> Result<(), ApiError> {
        if let Some(log_index) = self.log_indexes.remove(&id) {
            self.entries.remove(&log_index);
        }
        self.check_not_closed(id)
    }

    pub fn close_writes(&mut self, ids: &[RequestId]) {
        for &id in ids {
            let Some(log_index) = self.log_indexes.remove(&id) else { continue };
            self.entries.remove(&log_index);
            self.close_id(id);
        }
    }

    /// Prevents every later registration of `id`.
    pub fn close_id(&mut self, id: RequestId) {
        if !self.closed_id_set.insert(id) {
            return;
        }
        let sequence = self.closed_ids.last_key_value().map_or(0, |(last, _)| last + 1);
        self.closed_ids.insert(sequence, id);
        if self.closed_ids.len() > MAX_CLOSED_ID_COUNT {
            self.closed_id_set.remove(&self.closed_ids.pop_first().expect("it is full"));
        }
    }
}
