//! Batch decisions and outcomes (I3, I4), and the replay records from which replicas build indexes.

use croaring::Bitmap64;
use lockstep_types::{
    ApiError, AppliedPosition, BatchResult, BatchUid, Digest, ErrorCode, IndexOperation,
    PayloadRef, TaskUid, TimestampMicros,
};
use serde::{Deserialize, Serialize};

use crate::{FinishBatch, Reply, TaskState, TaskStatus};

/// Bounds the size of one batch's outcomes in a `FinishBatch` entry.
pub const MAX_BATCH_TASK_COUNT: u64 = 256;

/// What a replica needs to apply a task. Kept until the retention floor passes its batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayTask {
    pub uid: TaskUid,
    pub enqueued_at: TimestampMicros,
    /// `None` when the task changes no index, was canceled, or was failed by an operator.
    pub operation: Option<IndexOperation>,
    pub payload: Option<PayloadRef>,
    pub is_failed_by_operator: bool,
    /// As in [`RegisterTask`](crate::RegisterTask).
    #[serde(default)]
    pub engine_version: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_enqueued_at: Option<TimestampMicros>,
}

impl ReplayTask {
    /// The time that the index sees, which is the version of a write that has none.
    pub fn get_effective_time(&self) -> TimestampMicros {
        self.original_enqueued_at.unwrap_or(self.enqueued_at)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayBatch {
    pub uid: BatchUid,
    pub first_task_uid: TaskUid,
    pub last_task_uid: TaskUid,
    pub engine_version: u32,
    /// Index of the `StartBatch` entry.
    pub log_index: u64,
    /// The authoritative state digest, once the batch is finished (I15).
    pub digest: Option<Digest>,
}

impl TaskState {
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

    pub(crate) fn start_batch(
        &mut self,
        log_index: u64,
        timestamp: TimestampMicros,
        engine_version: u32,
    ) -> Reply {
        if !self.has_unbatched_tasks() {
            return Reply::Applied;
        }
        let first_task_uid = self.header.next_unbatched_task_uid;
        let required_version = self.replay_tasks[&first_task_uid].engine_version;
        let engine_version = required_version.unwrap_or(engine_version);
        let tasks = self.get_replay_tasks_from(first_task_uid).take(MAX_BATCH_TASK_COUNT as usize);
        let task_count = tasks.take_while(|task| task.engine_version == required_version).count();
        let last_task_uid = first_task_uid + task_count as u64 - 1;
        let uid = self.header.next_batch_uid;
        self.header.next_batch_uid += 1;
        self.header.next_unbatched_task_uid = last_task_uid + 1;
        let started_at = self.advance_timestamp(timestamp);
        for task_uid in first_task_uid..=last_task_uid {
            self.tasks.update(task_uid, |task| {
                task.batch_uid = Some(uid);
                task.status = TaskStatus::Processing;
                task.started_at = Some(started_at);
            });
        }
        self.tasks.mark_batch_start(first_task_uid);
        self.replay_batches.insert(
            uid,
            ReplayBatch {
                uid,
                first_task_uid,
                last_task_uid,
                engine_version,
                log_index,
                digest: None,
            },
        );
        Reply::Applied
    }

    pub(crate) fn finish_batches(&mut self, entry: FinishBatch) -> Result<Reply, ApiError> {
        if entry.replay_revision != self.replay_revision() {
            let message = format!(
                "FinishBatch has replay_revision {}, expected {}.",
                entry.replay_revision,
                self.replay_revision()
            );
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        for result in entry.results {
            if result.position.batch_uid >= self.next_unfinished_batch_uid() {
                self.finish_batch(result, entry.timestamp)?;
            }
        }
        if let Some(position) = self.header.last_finished_position {
            self.tasks.prune_tasks(entry.max_task_history, position.task_uid);
            self.tasks.archive_tasks(position.task_uid);
        }
        Ok(Reply::Applied)
    }

    fn finish_batch(
        &mut self,
        result: BatchResult,
        timestamp: TimestampMicros,
    ) -> Result<(), ApiError> {
        let BatchResult { position, outcomes } = result;
        let uid = self.next_unfinished_batch_uid();
        let Some(batch) = self.replay_batches.get_mut(&uid).filter(|batch| {
            position.batch_uid == uid
                && position.task_uid == batch.last_task_uid
                && outcomes.len() as u64 == batch.last_task_uid - batch.first_task_uid + 1
        }) else {
            let message = format!(
                "The result of batch {} does not match the next unfinished batch {uid}.",
                position.batch_uid
            );
            return Err(ApiError::new(ErrorCode::Internal, message));
        };
        batch.digest = Some(position.digest);
        let first_task_uid = batch.first_task_uid;
        let finished_at = Some(self.advance_timestamp(timestamp));
        let mut deleted_uids = Bitmap64::new();
        for (task_uid, outcome) in (first_task_uid..).zip(outcomes) {
            // A batch that disaster recovery has reopened may have deleted tasks.
            self.tasks.update(task_uid, |task| {
                if let Some(patch) = &outcome.details_json {
                    task.merge_details(patch);
                }
                let error = if self.replay_tasks[&task_uid].is_failed_by_operator {
                    Some(ApiError::new(
                        ErrorCode::TaskFailedByOperator,
                        format!("An operator failed task {task_uid}."),
                    ))
                } else {
                    outcome.error
                };
                task.status = match (&error, task.canceled_by) {
                    (Some(_), _) => TaskStatus::Failed,
                    (None, Some(_)) => TaskStatus::Canceled,
                    (None, None) => TaskStatus::Succeeded,
                };
                task.error = error.map(Box::new);
                task.finished_at = finished_at;
                if task.is_deletion_pending {
                    deleted_uids.add(task_uid);
                }
            });
        }
        self.tasks.remove_tasks(&deleted_uids);
        self.header.last_finished_position = Some(position);
        Ok(())
    }

    pub(crate) fn fail_task(&mut self, uid: TaskUid) -> Result<Reply, ApiError> {
        let task = self.get_task(uid).ok_or_else(|| {
            ApiError::new(ErrorCode::TaskNotFound, format!("Task `{uid}` not found."))
        })?;
        if self.header.operator_failed_task_uids.contains(&uid) {
            return Ok(Reply::Applied);
        }
        if !task.status.is_finished()
            && let Some(replay) = self.replay_tasks.get_mut(&uid)
            && replay.operation.take().is_some()
        {
            replay.is_failed_by_operator = true;
            self.header.operator_failed_task_uids.push(uid);
            return Ok(Reply::Applied);
        }
        let message = format!(
            "Task `{uid}` cannot be failed: it is finished, is canceled or changes no index."
        );
        Err(ApiError::new(ErrorCode::BadRequest, message))
    }
}
