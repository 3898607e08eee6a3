//! The state container: entry dispatch, and conversion to and from storage records.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lockstep_types::{
    AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef, TaskUid, TimestampMicros,
};
use rangemap::RangeInclusiveSet;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::idempotency::IdempotencyTable;
use crate::table::{Table, encode_value};
use crate::task_table::TaskTable;
use crate::{
    ApiKey, Batch, Command, DecodeError, LogPosition, RecordChange, ReplayBatch, ReplayTask, Reply,
    Retention,
};

// The first byte of a record key names its table.
const HEADER_TAG: u8 = 0;
const TASK_TAG: u8 = 1;
const BATCH_TAG: u8 = 2;
const REPLAY_TASK_TAG: u8 = 3;
const REPLAY_BATCH_TAG: u8 = 4;
const IDEMPOTENCY_TAG: u8 = 5;
const API_KEY_TAG: u8 = 6;

/// State whose size does not grow with the task count, stored as one record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Term of the last applied entry.
    pub term: u64,
    pub last_timestamp: TimestampMicros,
    pub next_task_uid: TaskUid,
    pub next_unbatched_task_uid: TaskUid,
    pub skipped_task_uids: Vec<Range<TaskUid>>,
    pub next_batch_uid: BatchUid,
    pub last_finished_position: Option<AppliedPosition>,
    pub operator_failed_task_uids: Vec<TaskUid>,
    /// Payload sequences of `term` that were registered or closed.
    pub closed_sequences: RangeInclusiveSet<u64>,
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    pub intended_voters: Option<BTreeSet<NodeId>>,
    pub membership_epoch: u64,
    pub retention: Retention,
    pub api_key_revision: u64,
    pub has_created_default_keys: bool,
    pub recent_api_key_replies: VecDeque<(u128, Reply)>,
}

#[derive(Clone, Debug, Default)]
pub struct TaskState {
    pub(crate) header: Header,
    pub(crate) tasks: TaskTable,
    pub(crate) batches: Table<BatchUid, Batch>,
    /// Derived from `batches`.
    pub(crate) batch_first_task_uids: RoaringTreemap,
    pub(crate) replay_tasks: Table<TaskUid, ReplayTask>,
    pub(crate) replay_batches: Table<BatchUid, ReplayBatch>,
    pub(crate) idempotency: IdempotencyTable,
    pub(crate) api_keys: Table<String, ApiKey>,
    /// Derived from `replay_tasks`, like `retained_payload_bytes`.
    pub(crate) retained_payloads: BTreeMap<PayloadId, PayloadRef>,
    pub(crate) retained_payload_bytes: u64,
}

impl TaskState {
    pub fn apply(&mut self, position: LogPosition, command: Command) -> Reply {
        self.apply_blank(position);
        let result = match command {
            Command::RegisterTask(record) => self.register_task(*record),
            Command::StartBatch { timestamp, engine_version } => {
                Ok(self.start_batch(position.index, timestamp, engine_version))
            }
            Command::FinishBatch(entry) => self.finish_batches(entry),
            Command::UpdateRetention(update) => Ok(self.update_retention(update)),
            Command::PrepareMembership { voters } => {
                self.set_voters(self.header.voter_sets.clone(), voters);
                Ok(Reply::Applied)
            }
            Command::FailTask { task_uid } => self.fail_task(task_uid),
            Command::UpdateApiKey { request_id, timestamp, change } => {
                Ok(self.update_api_key_once(request_id, timestamp, change))
            }
        };
        result.unwrap_or_else(Reply::Rejected)
    }

    /// Applies an entry without a command. A new term closes every earlier term's payload ids (I7).
    pub fn apply_blank(&mut self, position: LogPosition) {
        if position.term > self.header.term {
            self.header.term = position.term;
            self.header.closed_sequences.clear();
        }
    }

    /// The uid of the last registered task.
    pub fn last_task_uid(&self) -> Option<TaskUid> {
        let next_uid = self.header.next_task_uid;
        let gap = self.header.skipped_task_uids.last().filter(|gap| gap.end == next_uid);
        gap.map_or(next_uid, |gap| gap.start).checked_sub(1)
    }

    /// The newest timestamp in any applied entry.
    pub fn last_timestamp(&self) -> TimestampMicros {
        self.header.last_timestamp
    }

    /// The highest term and log index that the state refers to. The log of a cluster that is
    /// founded from this state must start after them.
    pub fn get_last_referenced_position(&self) -> LogPosition {
        let batch_log_index = self.replay_batches.values().next_back().map(|batch| batch.log_index);
        let index = batch_log_index.max(self.header.retention.floor_log_index).unwrap_or(0);
        LogPosition { term: self.header.term, index }
    }

    /// Clamps an entry's timestamp so that timestamps strictly increase (I2).
    pub(crate) fn advance_timestamp(&mut self, timestamp: TimestampMicros) -> TimestampMicros {
        self.header.last_timestamp = timestamp.max(self.header.last_timestamp + 1);
        self.header.last_timestamp
    }

    /// Returns the records that changed since the last call. The caller stores them atomically
    /// with the applied log position.
    pub fn take_changes(&mut self) -> Vec<RecordChange> {
        let mut changes = vec![self.build_header_record()];
        self.tasks.drain_changes(TASK_TAG, &mut changes);
        self.batches.drain_changes(BATCH_TAG, &mut changes);
        self.replay_tasks.drain_changes(REPLAY_TASK_TAG, &mut changes);
        self.replay_batches.drain_changes(REPLAY_BATCH_TAG, &mut changes);
        self.idempotency.records.drain_changes(IDEMPOTENCY_TAG, &mut changes);
        self.api_keys.drain_changes(API_KEY_TAG, &mut changes);
        changes
    }

    /// Returns every record, whether or not it has changed.
    pub fn to_records(&self) -> impl Iterator<Item = RecordChange> {
        std::iter::once(self.build_header_record())
            .chain(self.tasks.to_records(TASK_TAG))
            .chain(self.batches.to_records(BATCH_TAG))
            .chain(self.replay_tasks.to_records(REPLAY_TASK_TAG))
            .chain(self.replay_batches.to_records(REPLAY_BATCH_TAG))
            .chain(self.idempotency.records.to_records(IDEMPOTENCY_TAG))
            .chain(self.api_keys.to_records(API_KEY_TAG))
    }

    fn build_header_record(&self) -> RecordChange {
        RecordChange { key: vec![HEADER_TAG], value: Some(encode_value(&self.header)) }
    }

    /// Rebuilds the state from all stored `(key, value)` records, in any order.
    pub fn from_records(
        records: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Self, DecodeError> {
        let mut state = Self::default();
        let mut tasks = Table::default();
        for (key, value) in records {
            let value = value.as_ref();
            match key.as_ref() {
                [HEADER_TAG] => state.header = postcard::from_bytes(value)?,
                [TASK_TAG, key @ ..] => tasks.load_record(key, value)?,
                [BATCH_TAG, key @ ..] => state.batches.load_record(key, value)?,
                [REPLAY_TASK_TAG, key @ ..] => state.replay_tasks.load_record(key, value)?,
                [REPLAY_BATCH_TAG, key @ ..] => state.replay_batches.load_record(key, value)?,
                [IDEMPOTENCY_TAG, key @ ..] => state.idempotency.records.load_record(key, value)?,
                [API_KEY_TAG, key @ ..] => state.api_keys.load_record(key, value)?,
                key => return Err(DecodeError::Key(key.to_vec())),
            }
        }
        state.tasks = TaskTable::from_rows(tasks);
        state.batch_first_task_uids =
            state.batches.values().map(|batch| batch.first_task_uid).collect();
        state.idempotency.rebuild_expiry_queues();
        let payloads: Vec<_> =
            state.replay_tasks.values().filter_map(|task| task.payload).collect();
        for payload in payloads {
            state.retain_payload(payload);
        }
        Ok(state)
    }
}
