//! Everything that callers read from the state.

use std::collections::BTreeSet;

use lockstep_types::{
    ApiError, AppliedPosition, BatchUid, NodeId, PayloadId, PayloadRef, TaskUid, TimestampMicros,
};

use crate::{
    ApiKey, Batch, BatchListing, IdempotencyKey, LeaderTime, LogPosition, Page, PageRequest,
    PayloadStatus, QueuedWrite, ReplayBatch, ReplayTask, RequestId, Retention, Task, TaskFilter,
    TaskState, TaskSummary,
};

/// From this cluster version on, each API key has its own space of idempotency keys.
const SCOPED_IDEMPOTENCY_KEY_VERSION: u32 = 3;

/// The version of a cluster whose log has not raised it.
const FIRST_CLUSTER_VERSION: u32 = 2;

impl TaskState {
    pub fn get_task(&self, uid: TaskUid) -> Option<Task> {
        self.tasks.get_task(uid)
    }

    /// A batch exists as long as one of its tasks does.
    pub fn get_batch(&self, uid: BatchUid) -> Option<Batch> {
        self.tasks.get_batch(uid)
    }

    /// The tasks of `batch` that were neither deleted nor pruned.
    pub fn get_batch_tasks(&self, batch: &Batch) -> impl Iterator<Item = Task> {
        self.tasks.get_batch_tasks(batch)
    }

    /// The tasks in `uids` that were neither deleted nor pruned, ascending.
    pub fn iterate_tasks(&self, uids: std::ops::Range<TaskUid>) -> impl Iterator<Item = Task> {
        self.tasks.iterate_tasks(uids)
    }

    pub fn list_tasks(&self, filter: &TaskFilter, request: PageRequest) -> Page<Task> {
        self.tasks.list_tasks(filter, request)
    }

    /// Lists the batches that contain a matching task.
    pub fn list_batches(&self, filter: &TaskFilter, request: PageRequest) -> BatchListing {
        self.tasks.list_batches(filter, request, self.header.next_unbatched_task_uid)
    }

    /// The highest term and log index that the state refers to. The log of a cluster that is
    /// founded from this state must start after them.
    pub fn get_last_referenced_position(&self) -> LogPosition {
        let batch_log_index = self.replay_batches.values().next_back().map(|batch| batch.log_index);
        let index = batch_log_index.max(self.header.retention.floor_log_index).unwrap_or(0);
        LogPosition { term: self.header.term, index }
    }

    /// The newest timestamp in any applied entry.
    pub fn last_timestamp(&self) -> TimestampMicros {
        self.header.last_timestamp
    }

    /// `None` until a leader has logged one.
    pub fn lease_duration_millis(&self) -> Option<u64> {
        self.header.lease_duration_millis
    }

    /// Gates log entries, settings and indexing behavior. New batches have it as their engine version.
    pub fn cluster_version(&self) -> u32 {
        self.header.cluster_version.max(FIRST_CLUSTER_VERSION)
    }

    /// The uid of the last registered task.
    pub fn last_task_uid(&self) -> Option<TaskUid> {
        let next_uid = self.header.next_task_uid;
        let gap = self.header.skipped_task_uids.last().filter(|gap| gap.end == next_uid);
        gap.map_or(next_uid, |gap| gap.start).checked_sub(1)
    }

    pub fn has_unbatched_tasks(&self) -> bool {
        self.header.next_unbatched_task_uid < self.header.next_task_uid
    }

    pub fn count_unbatched_tasks(&self) -> u64 {
        self.header.next_task_uid - self.header.next_unbatched_task_uid
    }

    pub fn count_unfinished_batches(&self) -> u64 {
        self.header.next_batch_uid - self.next_unfinished_batch_uid()
    }

    pub fn last_started_batch_uid(&self) -> Option<BatchUid> {
        self.header.next_batch_uid.checked_sub(1)
    }

    pub fn last_finished_position(&self) -> Option<AppliedPosition> {
        self.header.last_finished_position
    }

    pub fn next_unfinished_batch_uid(&self) -> BatchUid {
        self.header.last_finished_position.map_or(0, |position| position.batch_uid + 1)
    }

    /// Every earlier task is finished.
    pub fn next_unfinished_task_uid(&self) -> TaskUid {
        self.header.last_finished_position.map_or(0, |position| position.task_uid + 1)
    }

    /// Raises `uid` to the first task after the last disaster recovery.
    pub fn skip_recovered_tasks(&self, uid: TaskUid) -> TaskUid {
        self.header.skipped_task_uids.last().map_or(uid, |gap| gap.end.max(uid))
    }

    /// The uids of all `FailTask` entries that took effect, in log order.
    pub fn operator_failed_task_uids(&self) -> &[TaskUid] {
        &self.header.operator_failed_task_uids
    }

    /// Changes when a `FailTask` entry alters the input of an unfinished batch.
    pub fn replay_revision(&self) -> u64 {
        self.header.operator_failed_task_uids.len() as u64
    }

    /// Returns `None` for a batch that is not started, or is at or below the retention floor.
    pub fn get_replay_batch(&self, uid: BatchUid) -> Option<&ReplayBatch> {
        self.replay_batches.get(&uid)
    }

    pub fn get_replay_tasks(&self, batch: &ReplayBatch) -> impl Iterator<Item = &ReplayTask> {
        self.replay_tasks.range(batch.first_task_uid..=batch.last_task_uid).map(|(_, task)| task)
    }

    /// Retained replay records from `first_uid` on, batched or not.
    pub fn get_replay_tasks_from(&self, first_uid: TaskUid) -> impl Iterator<Item = &ReplayTask> {
        self.replay_tasks.range(first_uid..).map(|(_, task)| task)
    }

    /// No registered write has arrived after this time, which has passed.
    pub fn max_arrival_time(&self) -> LeaderTime {
        self.header.max_arrival_time
    }

    /// Returns the newest tasks below `end_uid` for which `is_recent` holds, newest first. It gets
    /// `TaskArrival::max_leader_time` and `enqueued_at`. `None` if retention may have dropped one.
    pub fn list_recent_tasks(
        &self,
        end_uid: TaskUid,
        is_recent: impl Fn(Option<LeaderTime>, TimestampMicros) -> bool,
    ) -> Option<Vec<&ReplayTask>> {
        let mut tasks = Vec::new();
        for (_, task) in self.replay_tasks.range(..end_uid).rev() {
            if !is_recent(task.arrival.map(|arrival| arrival.max_leader_time), task.enqueued_at) {
                return Some(tasks);
            }
            tasks.push(task);
        }
        let header = &self.header;
        let is_truncated = header.retention.floor.is_some()
            && is_recent(header.floor_arrival_time, header.floor_enqueued_at);
        (!is_truncated).then_some(tasks)
    }

    /// A time at or before which task `uid` was enqueued, even if it has left the history.
    pub fn get_enqueued_at_lower_bound(&self, uid: TaskUid) -> TimestampMicros {
        let header = &self.header;
        let retained =
            self.replay_tasks.range(..=uid).next_back().map(|(_, task)| task.enqueued_at);
        let floor = header.retention.floor.filter(|floor| floor.task_uid <= uid);
        retained
            .or(floor.map(|_| header.floor_enqueued_at).filter(|time| *time > 0))
            .or_else(|| Some(self.tasks.get_task_at_or_before(uid)?.enqueued_at))
            .unwrap_or(header.first_enqueued_at)
    }

    pub fn retention(&self) -> &Retention {
        &self.header.retention
    }

    pub fn retained_payloads(
        &self,
    ) -> impl DoubleEndedIterator<Item = &PayloadRef> + ExactSizeIterator {
        self.retained_payloads.values()
    }

    pub fn retained_payload_bytes(&self) -> u64 {
        self.retained_payload_bytes
    }

    pub fn get_payload_status(&self, id: PayloadId) -> PayloadStatus {
        let term = self.header.term;
        match self.retained_payloads.get(&id) {
            Some(payload) => PayloadStatus::Retained(*payload),
            None if id.term > term
                || (id.term == term && !self.header.closed_sequences.contains(&id.sequence)) =>
            {
                PayloadStatus::Pending
            }
            None => PayloadStatus::Unreferenced,
        }
    }

    /// Changes whenever `get_required_voter_sets` does.
    pub fn membership_epoch(&self) -> u64 {
        self.header.membership_epoch
    }

    pub fn intended_voters(&self) -> Option<&BTreeSet<NodeId>> {
        self.header.intended_voters.as_ref()
    }

    /// The sets of which I6 and I8 each need a majority: the applied Raft configurations and the
    /// intended voters of a prepared change.
    pub fn get_required_voter_sets(&self) -> BTreeSet<BTreeSet<NodeId>> {
        self.header.voter_sets.iter().chain(&self.header.intended_voters).cloned().collect()
    }

    /// All keys, ordered by uid.
    pub fn api_keys(&self) -> impl Iterator<Item = &ApiKey> {
        self.api_keys.values()
    }

    pub fn get_api_key(&self, uid: &str) -> Option<&ApiKey> {
        self.api_keys.get(uid)
    }

    /// The uids of the keys that may have changed after `revision`. `None` if that is too old.
    pub fn list_changed_api_key_uids(&self, revision: u64) -> Option<impl Iterator<Item = &str>> {
        let change_count = self.header.api_key_revision.checked_sub(revision)? as usize;
        let uids = &self.changed_api_key_uids;
        Some(uids.range(uids.len().checked_sub(change_count)?..).map(String::as_str))
    }

    /// Increases with every key entry, for invalidating caches.
    pub fn api_key_revision(&self) -> u64 {
        self.header.api_key_revision
    }

    /// Returns the request id of the last key entry.
    pub fn get_api_key_change_id(&self) -> Option<u128> {
        self.header.recent_api_key_replies.back().map(|(request_id, _)| *request_id)
    }

    pub fn has_created_default_keys(&self) -> bool {
        self.header.has_created_default_keys
    }

    /// Returns the task that `key` registered, or an error if the key belongs to another request.
    pub fn find_idempotent_task(
        &self,
        key: &IdempotencyKey,
    ) -> Result<Option<TaskSummary>, ApiError> {
        self.idempotency.find_task(key)
    }

    /// Returns the task that `key` registered, whatever its request.
    pub fn find_task_uid_by_key(&self, key: &IdempotencyKey) -> Option<TaskUid> {
        self.idempotency.find_task_uid(key)
    }

    /// The key under which the task of `record` is stored.
    pub(super) fn get_stored_key(&self, record: &crate::RegisterTask) -> IdempotencyKey {
        let key = record.idempotency_key;
        match key.is_generated || self.cluster_version() < SCOPED_IDEMPOTENCY_KEY_VERSION {
            true => key,
            false => key.scope_to_api_key(record.authorizing_key_uid.as_deref()),
        }
    }

    /// Returns the task that `record` repeats, or an error if its sender has used its idempotency key
    /// for another request.
    pub fn find_original_task(
        &self,
        record: &crate::RegisterTask,
    ) -> Result<Option<TaskSummary>, ApiError> {
        let (stored_key, shared_key) = (self.get_stored_key(record), &record.idempotency_key);
        let task = self.find_idempotent_task(&stored_key)?;
        if task.is_some() || stored_key == *shared_key {
            return Ok(task);
        }
        // A task of an earlier cluster version does not name its sender, and one on another index
        // may be another client's.
        let index_uid = match &record.operation {
            crate::TaskOperation::Index(operation) => operation.index_uid(),
            _ => None,
        };
        self.find_idempotent_task(shared_key).or_else(|error| {
            let is_own =
                index_uid.is_some_and(|uid| self.idempotency.is_used_on_index(shared_key, uid));
            if is_own { Err(error) } else { Ok(None) }
        })
    }

    /// Whether a task may have the idempotency key with the hash `key` from this sender.
    pub fn has_client_key(&self, key: [u8; 16], authorizing_key_uid: Option<&str>) -> bool {
        let key = IdempotencyKey { key, request_hash: [0; 16], is_generated: false };
        let keys = [key.scope_to_api_key(authorizing_key_uid), key];
        keys.iter().any(|key| self.find_idempotent_task(key) != Ok(None))
    }

    pub fn is_write_queued(&self, id: RequestId) -> bool {
        self.write_queue.find_log_index(id).is_some()
    }

    /// The queue, oldest first.
    pub fn queued_writes(&self) -> impl ExactSizeIterator<Item = &QueuedWrite> {
        self.write_queue.entries.values()
    }
}
