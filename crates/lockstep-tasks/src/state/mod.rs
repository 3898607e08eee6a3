//! The state container: entry dispatch, and conversion to and from storage records.

mod api_keys;
mod batching;
mod decisions;
mod queries;
mod recovery;
mod registration;
mod retention;
mod shard_recovery;
mod splits;
mod webhooks;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lockstep_types::encoding::{decode_tagged, encode_tagged};
use lockstep_types::{
    AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef, Placement, TaskUid, TimestampMicros,
};
use rangemap::{RangeInclusiveSet, RangeSet};
use serde::{Deserialize, Serialize};

use self::api_keys::update_api_key_once;
use self::batching::{fail_task, finish_batches, start_batch, start_sharded_batches};
use self::decisions::{decide_batch, revise_task, suspend_shard};
use self::registration::register_task;
use self::retention::{set_voters, update_retention};
pub use self::shard_recovery::RecoveredBatch;
pub use self::splits::{FAULT_TOLERANT_MEMBER_COUNT, SHARDS_VERSION, SplitBlocker};
use self::webhooks::update_webhook;
pub use self::webhooks::{FLAG_WEBHOOK_ID, Webhook, WebhookChange};
use crate::history::TaskTable;
use crate::idempotency::IdempotencyTable;
use crate::layout::Layout;
use crate::shards::Shards;
use crate::table::{StoredTable, Table};
use crate::write_queue::WriteQueue;
use crate::{
    ApiKey, Backups, Command, DecodeError, LeaderTime, LogPosition, RecordChange, ReplayBatch,
    ReplayTask, Reply, Retention, Task,
};

/// A node skips at least this many terms when it gives up the proof that no task is lost, so the log
/// shows where its history may have forked.
pub const TERMS_PER_EPOCH: u64 = 1 << 32;

/// The first byte of a record key names its table.
const HEADER_TAG: u8 = 0;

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
            (12, $($reference)+ $state.placements),
            (13, $($reference)+ $state.idempotency.aborted_tasks),
            (16, $($reference)+ $state.webhooks),
            (17, $($reference)+ $state.undelivered_tasks),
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
    /// `TaskArrival::max_leader_time` of the last task, and of the last one below the retention floor.
    pub max_arrival_time: LeaderTime,
    pub floor_arrival_time: Option<LeaderTime>,
    /// The term, the uid and `enqueued_at` of the first task of each recent term.
    #[serde(skip_serializing_if = "VecDeque::is_empty")]
    pub term_starts: VecDeque<(u64, TaskUid, TimestampMicros)>,
    pub next_task_uid: TaskUid,
    pub next_unbatched_task_uid: TaskUid,
    pub skipped_task_uids: Vec<Range<TaskUid>>,
    #[serde(skip_serializing_if = "RangeSet::is_empty")]
    pub lost_task_uids: RangeSet<TaskUid>,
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
    pub layout: Layout,
    pub shards: Shards,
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
    pub(crate) webhooks: Table<u128, Webhook>,
    /// Finished tasks that were deleted from the history before every webhook had them.
    pub(crate) undelivered_tasks: Table<TaskUid, Task>,
    pub(crate) write_queue: WriteQueue,
    /// By index uid.
    pub(crate) placements: Table<String, Placement>,
    /// Derived from `replay_tasks` and the floors, like the next two fields.
    pub(crate) retained_payloads: BTreeMap<PayloadId, PayloadRef>,
    pub(crate) retained_payload_task_uids: BTreeSet<TaskUid>,
    pub(crate) retained_payload_bytes: u64,
}

impl TaskState {
    pub fn apply(&mut self, position: LogPosition, command: Command) -> Reply {
        self.apply_blank(position);
        let result = match command {
            Command::RegisterTask(record) => register_task(self, *record),
            Command::StartBatch { timestamp, engine_version } => {
                Ok(start_batch(self, position.index, timestamp, engine_version))
            }
            Command::ReviseTask(entry) => Ok(revise_task(self, entry)),
            Command::DecideBatch(entry) => {
                let timestamp = entry.timestamp;
                decide_batch(self, *entry)
                    .map(|()| start_sharded_batches(self, position.index, timestamp))
            }
            Command::SuspendShard { shard, timestamp } => {
                suspend_shard(self, shard);
                Ok(start_sharded_batches(self, position.index, timestamp))
            }
            Command::ResumeShard { shard } => {
                self.header.shards.suspensions.remove(&shard);
                Ok(Reply::Applied)
            }
            Command::FinishBatch(entry) => {
                let timestamp = entry.timestamp;
                finish_batches(self, entry)
                    .map(|()| start_sharded_batches(self, position.index, timestamp))
            }
            Command::UpdateRetention(update) => Ok(update_retention(self, update)),
            Command::PrepareMembership { voters } => {
                set_voters(self, self.header.voter_sets.clone(), voters);
                Ok(Reply::Applied)
            }
            Command::FailTask { task_uid } => {
                fail_task(self, task_uid).map(|()| start_sharded_batches(self, position.index, 0))
            }
            Command::UpdateApiKey {
                request_id,
                timestamp,
                change,
                authorizing_key_uid,
                authorizing_key,
            } => Ok(update_api_key_once(
                self,
                request_id,
                timestamp,
                change,
                authorizing_key_uid,
                authorizing_key,
            )),
            Command::UpdateWebhook { change, authorizing_key } => {
                update_webhook(self, *change, authorizing_key)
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
            Command::SetDefaultPartitions { count } => {
                self.header.layout.default_partition_count = Some(count);
                Ok(Reply::Applied)
            }
            Command::ForbidRejoin { name } => {
                self.forbid_rejoin(name);
                Ok(Reply::Applied)
            }
            Command::QueueWrite(write) => {
                write.index_uids.iter().for_each(|it| self.reserve_placement(write.task_type, it));
                self.write_queue.insert_write(position.index, *write).map(|()| Reply::Applied)
            }
            Command::CloseWrites { request_ids } => {
                self.write_queue.close_writes(&request_ids);
                self.release_reservations();
                Ok(Reply::Applied)
            }
            Command::MoveWrite { request_id, passed_ids } => {
                self.write_queue.move_write(request_id, &passed_ids);
                Ok(Reply::Applied)
            }
        };
        result.unwrap_or_else(Reply::Rejected)
    }

    /// Applies a Raft membership entry; a joint configuration has two `voter_sets`. Reaching the
    /// intended voters ends a prepared change.
    pub fn apply_membership(&mut self, position: LogPosition, voter_sets: Vec<BTreeSet<NodeId>>) {
        self.apply_blank(position);
        let intended_voters = self
            .header
            .intended_voters
            .clone()
            .filter(|intended| voter_sets != std::slice::from_ref(intended));
        set_voters(self, voter_sets, intended_voters);
    }

    /// Applies an entry without a command. A new term closes every earlier term's payload ids (I7).
    pub fn apply_blank(&mut self, position: LogPosition) {
        if position.term > self.header.term {
            self.header.term = position.term;
            self.header.closed_sequences.clear();
        }
    }

    /// Rises wherever an operator has allowed the history to fork.
    pub fn get_history_epoch(&self) -> u64 {
        self.header.term / TERMS_PER_EPOCH
    }

    pub fn backups(&self) -> &Backups {
        &self.header.backups
    }

    /// Clamps an entry's timestamp so that timestamps strictly increase (I2).
    pub(super) fn advance_timestamp(&mut self, timestamp: TimestampMicros) -> TimestampMicros {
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
        state.write_queue.rebuild_indexes();
        retention::rebuild_retained_payloads(&mut state);
        Ok(state)
    }
}
