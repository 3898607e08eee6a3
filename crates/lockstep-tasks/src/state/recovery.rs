//! Edits of the state for disaster recovery. They run outside the log, on the state from which a
//! new cluster is founded.

use std::collections::BTreeSet;
use std::ops::Range;

use croaring::{Bitmap64, Portable};
use lockstep_types::{ApiError, AppliedPosition, BatchResult, BatchUid, TaskUid, TimestampMicros};

use super::batching::{finish_batch, push_batch, start_batch};
use super::retention::{release_batches, release_payload, retain_payload, set_voters};
use crate::{
    ApiKey, MAX_BATCH_TASK_COUNT, ReplayBatch, ReplayTask, Task, TaskFilter, TaskOperation,
    TaskState, TaskStatus, TaskSummary, Webhook,
};

fn derive_summary(replay: &ReplayTask, record: Option<&Task>) -> Option<TaskSummary> {
    let (task_type, index_uid) = match (record, &replay.operation) {
        (Some(task), _) => (task.task_type, task.index_uid.as_deref()),
        (None, Some(operation)) => {
            (TaskOperation::Index(operation.clone()).task_type(), operation.index_uid())
        }
        (None, None) => return None,
    };
    let (uid, enqueued_at, needs_decision) =
        (replay.uid, replay.enqueued_at, replay.shards.is_some());
    Some(TaskSummary {
        uid,
        index_uid: index_uid.map(Into::into),
        task_type,
        enqueued_at,
        needs_decision,
    })
}

impl TaskState {
    /// The uids that disaster recoveries skipped, because lost tasks may have had them.
    pub fn skipped_task_uids(&self) -> &[Range<TaskUid>] {
        &self.header.skipped_task_uids
    }

    /// The skipped uids, and those of the tasks whose effects a disaster recovery has lost.
    pub fn list_lost_task_uids(&self) -> impl Iterator<Item = &Range<TaskUid>> {
        self.header.skipped_task_uids.iter().chain(self.header.lost_task_uids.iter())
    }

    /// Records that the tasks `uids` may have succeeded in the old cluster, and fail in the new one.
    pub fn add_lost_tasks(&mut self, uids: &BTreeSet<TaskUid>) {
        self.header.lost_task_uids.extend(uids.iter().map(|uid| *uid..uid + 1));
    }

    /// Whether `task` has finished with an error.
    pub fn has_task_failed(&self, task: &ReplayTask) -> bool {
        task.has_failed || self.get_task(task.uid).is_some_and(|task| task.error.is_some())
    }

    /// The retained batch of task `uid`.
    pub fn find_replay_batch(&self, uid: TaskUid) -> Option<&ReplayBatch> {
        self.find_first_batch_from_task(uid).filter(|batch| batch.first_task_uid <= uid)
    }

    /// The uid that the next registered task gets.
    pub fn next_task_uid(&self) -> TaskUid {
        self.header.next_task_uid
    }

    /// Forgets the old members, and releases the finished batches up to `checkpoint`.
    pub fn reset_retention(&mut self, checkpoint: Option<BatchUid>) {
        self.header.retention.members.clear();
        self.header.layout.forget_members();
        self.header.backups = Default::default();
        self.header.term_starts.clear();
        let request_ids = Vec::from_iter(self.queued_writes().map(|write| write.request_id));
        self.write_queue.close_writes(&request_ids);
        set_voters(self, Vec::new(), None);
        release_batches(self, checkpoint);
    }

    /// Starts a batch of unbatched tasks below `end_uid`, which ends with the task that reaches
    /// `max_payload_bytes`. Has no effect without such a task, or if tasks need decisions.
    pub fn start_recovered_batch(
        &mut self,
        end_uid: TaskUid,
        max_payload_bytes: u64,
        timestamp: TimestampMicros,
    ) {
        let tasks = self.get_replay_tasks_from(self.header.next_unbatched_task_uid);
        let mut tasks = tasks.take(MAX_BATCH_TASK_COUNT as usize).peekable();
        let Some(version) = tasks.peek().map(|task| task.engine_version) else { return };
        let mut payload_bytes = 0;
        let tasks = tasks.take_while(|task| {
            let has_room = payload_bytes < max_payload_bytes;
            payload_bytes += task.payload.map_or(0, |payload| payload.size_bytes);
            has_room && task.uid < end_uid && task.engine_version == version
        });
        if let Some(last_uid) = tasks.last().map(|task| task.uid)
            && !self.uses_decisions()
        {
            let log_index = self.get_last_referenced_position().index;
            let version = version.unwrap_or(self.cluster_version());
            push_batch(self, last_uid, log_index, timestamp, version, None);
        }
    }

    /// Finishes the next unfinished batch, which a restore has applied.
    pub fn finish_recovered_batch(
        &mut self,
        result: BatchResult,
        timestamp: TimestampMicros,
    ) -> Result<(), ApiError> {
        finish_batch(self, result, timestamp)
    }

    /// Batches every remaining task, then continues the numbering at `next_task_uid`.
    pub fn skip_task_uids(
        &mut self,
        next_task_uid: TaskUid,
        timestamp: TimestampMicros,
        engine_version: u32,
    ) {
        let log_index = self.get_last_referenced_position().index;
        while self.can_start_batch() {
            start_batch(self, log_index, timestamp, engine_version);
        }
        assert!(!self.has_unbatched_tasks(), "unbatched tasks wait for the decision of a batch");
        let header = &mut self.header;
        assert!(next_task_uid > header.next_task_uid, "task uids never decrease");
        let adjacent_gap = header.skipped_task_uids.pop_if(|gap| gap.end == header.next_task_uid);
        let first_uid = adjacent_gap.map_or(header.next_task_uid, |gap| gap.start);
        header.skipped_task_uids.push(first_uid..next_task_uid);
        header.next_task_uid = next_task_uid;
        header.next_unbatched_task_uid = next_task_uid;
    }

    /// Fails the retained tasks `uids`, whose payloads are lost. The outcomes of later tasks may
    /// change, so their batches become unfinished again. A later task that had failed stays failed.
    pub fn fail_tasks_without_payload(&mut self, uids: &BTreeSet<TaskUid>) {
        let Some(&first_uid) = uids.first() else { return };
        let later_tasks = self.get_replay_tasks_from(first_uid);
        let failed_tasks = later_tasks.filter(|task| self.has_task_failed(task));
        let failed_uids = BTreeSet::from_iter(failed_tasks.map(|task| task.uid));
        self.add_lost_tasks(uids);
        for uid in uids.union(&failed_uids) {
            let task = self.replay_tasks.get_mut(uid).expect("`uids` are retained");
            task.is_failed_by_operator |= task.operation.take().is_some();
            if let Some(payload) = task.payload.take() {
                release_payload(self, *uid, payload);
            }
        }
        while let Some(position) = self.header.last_finished_position
            && position.task_uid >= first_uid
        {
            self.reopen_last_finished_batch(position.batch_uid);
        }
    }

    /// Adds an archived task, which the new cluster applies again. If the state already has the
    /// task, it only learns what happened afterward: a cancelation, an operator's decision to fail
    /// it, and the engine version of its batch. `summary` is needed only without a `record`.
    pub fn recover_task(
        &mut self,
        replay: ReplayTask,
        record: Option<Task>,
        summary: Option<TaskSummary>,
    ) {
        let canceled_by = record.as_ref().and_then(|task| task.canceled_by);
        let version = replay.engine_version.unwrap_or(0);
        self.header.cluster_version = version.max(self.header.cluster_version);
        if let Some(shard) = replay.unavailable_shard {
            self.idempotency.record_abort(replay.uid, replay.enqueued_at, shard);
        }
        if replay.uid < self.header.next_task_uid {
            if let Some(known) = self.replay_tasks.get_mut(&replay.uid) {
                (known.shards, known.split) = (replay.shards, replay.split);
                known.unavailable_shard = replay.unavailable_shard;
                known.client_key.take_if(|_| replay.unavailable_shard.is_some());
            }
            if replay.uid >= self.header.next_unbatched_task_uid
                && let Some(known) = self.replay_tasks.get_mut(&replay.uid)
            {
                known.engine_version = replay.engine_version;
            }
            if let Some(known) = self.replay_tasks.get_mut(&replay.uid)
                && replay.operation.is_none()
                && known.operation.take().is_some()
            {
                known.is_failed_by_operator = replay.is_failed_by_operator;
                self.tasks.update(replay.uid, |task| task.canceled_by = canceled_by);
            }
            return;
        }
        assert_eq!(replay.uid, self.header.next_task_uid, "archived tasks have no gap");
        self.header.next_task_uid += 1;
        self.header.last_timestamp = replay.enqueued_at.max(self.header.last_timestamp);
        if let Some(key) = &replay.client_key
            && let Some(summary) = summary.or_else(|| derive_summary(&replay, record.as_ref()))
        {
            self.idempotency.insert(**key, summary);
        }
        if let Some(bytes) = &replay.deleted_task_uids {
            let uids = Bitmap64::try_deserialize::<Portable>(bytes).unwrap_or_default();
            self.tasks.remove_tasks(&uids.and(&self.tasks.find_uids(&TaskFilter::default())));
        }
        // A task without a record was deleted from the history.
        if let Some(task) = record {
            let (status, batch_uid, error) = (TaskStatus::Enqueued, None, None);
            let (started_at, finished_at) = (None, None);
            self.tasks.insert(Task { status, batch_uid, error, started_at, finished_at, ..task });
        }
        if let Some(payload) = replay.payload {
            self.header.term = payload.id.term.max(self.header.term);
            retain_payload(self, replay.uid, payload);
        }
        // The restored cluster may use the terms of the archive again.
        self.replay_tasks.insert(replay.uid, ReplayTask { arrival: None, ..replay });
    }

    pub fn replace_webhooks(&mut self, webhooks: Vec<Webhook>) {
        for id in Vec::from_iter(self.webhooks.keys().copied()) {
            self.webhooks.remove(&id);
        }
        webhooks.into_iter().for_each(|webhook| self.webhooks.insert(webhook.id, webhook));
    }

    pub fn replace_api_keys(&mut self, keys: Vec<ApiKey>) {
        for uid in Vec::from_iter(self.api_keys.keys().cloned()) {
            self.api_keys.remove(&uid);
        }
        self.header.has_created_default_keys |= !keys.is_empty();
        keys.into_iter().for_each(|key| self.api_keys.insert(key.uid.clone(), key));
        self.header.api_key_revision += 1;
        self.changed_api_key_uids.clear();
    }

    /// Moves the retention floor back to `checkpoint`. The released tasks after it get replay records
    /// without an operation. Returns their uids, which the caller passes to
    /// [`Self::fail_tasks_without_payload`], or `None` if skipped uids lie among them.
    pub fn rewind_to_checkpoint(&mut self, checkpoint: AppliedPosition) -> Option<Range<TaskUid>> {
        let floor = self.header.retention.floor?;
        let lost_uids = checkpoint.task_uid + 1..floor.task_uid + 1;
        let overlaps = |gap: &Range<_>| gap.start < lost_uids.end && lost_uids.start < gap.end;
        if self.header.skipped_task_uids.iter().any(overlaps) {
            return None;
        }
        let (engine_version, enqueued_at) = (self.cluster_version(), self.header.floor_enqueued_at);
        let log_index = self.header.retention.floor_log_index?;
        let mut first_task_uid = lost_uids.start;
        // The boundaries of the released batches are unknown, and do not matter to empty tasks.
        for uid in checkpoint.batch_uid + 1..=floor.batch_uid {
            let task_count = (lost_uids.end - first_task_uid).div_ceil(floor.batch_uid + 1 - uid);
            let last_task_uid = first_task_uid + task_count - 1;
            let digest = Some(floor.digest);
            let batch = ReplayBatch {
                uid,
                first_task_uid,
                last_task_uid,
                engine_version,
                log_index,
                digest,
                sharded: None,
                has_ended_early: false,
            };
            self.replay_batches.insert(uid, batch);
            first_task_uid += task_count;
        }
        for uid in lost_uids.clone() {
            let task =
                ReplayTask { uid, enqueued_at, is_failed_by_operator: true, ..Default::default() };
            self.replay_tasks.insert(uid, task);
        }
        self.header.retention.floor = Some(checkpoint);
        Some(lost_uids)
    }

    /// Continues after `checkpoint`, which a node has copied from a peer ahead of its own log. Returns
    /// the uids of the tasks whose effects it holds and whose outcomes are unknown. They leave the
    /// history.
    pub fn advance_to_checkpoint(&mut self, checkpoint: AppliedPosition) -> Range<TaskUid> {
        let finished = self.header.last_finished_position;
        let uids = finished.map_or(0, |position| position.task_uid + 1)..checkpoint.task_uid + 1;
        let mut recorded_uids = Bitmap64::new();
        while let Some((uid, task)) = self.replay_tasks.first_key_value()
            && *uid < uids.end
        {
            let (uid, payload) = (*uid, task.payload);
            self.replay_tasks.remove(&uid);
            payload.into_iter().for_each(|payload| release_payload(self, uid, payload));
            if uids.contains(&uid) && self.get_task(uid).is_some() {
                recorded_uids.add(uid);
            }
        }
        self.tasks.remove_tasks(&recorded_uids);
        while self.replay_batches.keys().next().is_some_and(|uid| *uid <= checkpoint.batch_uid) {
            self.replay_batches.pop_first();
        }
        let header = &mut self.header;
        header.next_task_uid = uids.end.max(header.next_task_uid);
        header.next_unbatched_task_uid = uids.end.max(header.next_unbatched_task_uid);
        header.next_batch_uid = header.next_batch_uid.max(checkpoint.batch_uid + 1);
        header.last_finished_position = Some(checkpoint);
        header.retention.floor = Some(checkpoint);
        header.retention.floor_log_index.get_or_insert(0);
        uids
    }

    fn reopen_last_finished_batch(&mut self, uid: BatchUid) {
        let batch = self.replay_batches.get_mut(&uid).expect("the batch has a retained task");
        batch.digest = None;
        for task_uid in batch.first_task_uid..=batch.last_task_uid {
            self.tasks.update(task_uid, |task| {
                (task.status, task.error, task.finished_at) = (TaskStatus::Processing, None, None);
            });
        }
        let previous = self.replay_batches.range(..uid).next_back().and_then(|(_, batch)| {
            Some(AppliedPosition {
                batch_uid: batch.uid,
                task_uid: batch.last_task_uid,
                digest: batch.digest?,
            })
        });
        self.header.last_finished_position = previous.or(self.header.retention.floor);
    }
}
