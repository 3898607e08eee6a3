//! The state container: entry dispatch, and conversion to and from storage records.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{
    AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef, TaskUid, TimestampMicros,
};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::history::TaskTable;
use crate::idempotency::IdempotencyTable;
use crate::table::{StoredTable, Table};
use crate::write_queue::WriteQueue;
use crate::{
    ApiKey, Backups, Command, DecodeError, LogPosition, RecordChange, ReplayBatch, ReplayTask,
    Reply, Retention,
};

/// The first byte of a record key names its table.
const HEADER_TAG: u8 = 0;
/// The version of a new cluster, and of one that was migrated from format version 1.
const FIRST_CLUSTER_VERSION: u32 = 2;

/// Lists the tables of a [`TaskState`] with their tags, by shared or mutable reference.
macro_rules! list_tables {
    ($state:ident, $($reference:tt)+) => {{
        let tables: [(u8, $($reference)+ dyn StoredTable); _] = [
            (1, $($reference)+ $state.tasks.recent),
            (2, $($reference)+ $state.tasks.chunks),
            (3, $($reference)+ $state.replay_tasks),
            (4, $($reference)+ $state.replay_batches),
            (5, $($reference)+ $state.api_keys),
            (6, $($reference)+ $state.idempotency.client_keys.recent),
            (7, $($reference)+ $state.idempotency.client_keys.chunks),
            (8, $($reference)+ $state.idempotency.generated_keys.recent),
            (9, $($reference)+ $state.idempotency.generated_keys.chunks),
            (10, $($reference)+ $state.write_queue.entries),
            (11, $($reference)+ $state.write_queue.closed_ids),
        ];
        tables
    }};
}

/// State whose size does not grow with the task count, stored as one record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Header {
    /// Term of the last applied entry.
    pub term: u64,
    pub last_timestamp: TimestampMicros,
    /// `enqueued_at` of the first task, and of the last task below the retention floor. 0 if unknown.
    pub first_enqueued_at: TimestampMicros,
    pub floor_enqueued_at: TimestampMicros,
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
    pub lease_duration_millis: Option<u64>,
    pub cluster_version: u32,
    pub backups: Backups,
    pub api_key_revision: u64,
    pub has_created_default_keys: bool,
    pub recent_api_key_replies: VecDeque<(u128, Reply)>,
}

#[derive(Clone, Debug, Default)]
pub struct TaskState {
    pub(crate) header: Header,
    pub(crate) tasks: TaskTable,
    pub(crate) replay_tasks: Table<TaskUid, ReplayTask>,
    pub(crate) replay_batches: Table<BatchUid, ReplayBatch>,
    pub(crate) idempotency: IdempotencyTable,
    pub(crate) api_keys: Table<String, ApiKey>,
    /// The uid that each of the latest key revisions changed. Not stored.
    pub(crate) changed_api_key_uids: VecDeque<String>,
    pub(crate) write_queue: WriteQueue,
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
            Command::UpdateApiKey { request_id, timestamp, change, authorizing_key_uid } => {
                Ok(self.update_api_key_once(request_id, timestamp, change, authorizing_key_uid))
            }
            Command::UpdateBackups(update) => {
                self.header.backups.apply_update(update, &self.header.retention);
                Ok(Reply::Applied)
            }
            Command::RaiseClusterVersion { version } => {
                self.header.cluster_version = version.max(self.header.cluster_version);
                Ok(Reply::Applied)
            }
            Command::SetLeaseDuration { millis } => {
                self.header.lease_duration_millis = Some(millis);
                Ok(Reply::Applied)
            }
            Command::QueueWrite(write) => self.write_queue.insert_write(position.index, *write),
            Command::CloseWrites { request_ids } => Ok(self.write_queue.close_writes(&request_ids)),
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

    pub fn backups(&self) -> &Backups {
        &self.header.backups
    }

    /// Gates log entries, settings and indexing behavior. New batches have it as their engine version.
    pub fn cluster_version(&self) -> u32 {
        self.header.cluster_version.max(FIRST_CLUSTER_VERSION)
    }

    /// `None` until a leader has logged one.
    pub fn lease_duration_millis(&self) -> Option<u64> {
        self.header.lease_duration_millis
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
        for (tag, table) in list_tables!(self, &mut) {
            table.drain_changes(tag, &mut changes);
        }
        changes
    }

    /// Returns every record, whether or not it has changed.
    pub fn to_records(&self) -> impl Iterator<Item = RecordChange> {
        let rows = list_tables!(self, &).into_iter().flat_map(|(tag, table)| table.to_records(tag));
        std::iter::once(self.build_header_record()).chain(rows)
    }

    fn build_header_record(&self) -> RecordChange {
        RecordChange { key: vec![HEADER_TAG], value: Some(encode_tagged(&self.header)) }
    }

    /// Rebuilds the state from all stored `(key, value)` records, in any order.
    pub fn from_records(
        records: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Self, DecodeError> {
        let mut state = Self::default();
        for (key, value) in records {
            let (key, value) = (key.as_ref(), value.as_ref());
            if key == [HEADER_TAG] {
                state.header = decode_tagged(value)?;
                continue;
            }
            let mut tables = list_tables!(state, &mut).into_iter();
            let table = tables.find(|(tag, _)| key.first() == Some(tag));
            table.ok_or_else(|| DecodeError::Key(key.to_vec()))?.1.load_record(&key[1..], value)?;
        }
        state.tasks.rebuild_postings();
        state.idempotency.rebuild_index();
        state.rebuild_retained_payloads();
        Ok(state)
    }
}
