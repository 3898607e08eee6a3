//! Task registration (I2, I6), including cancelation and task deletion at their log position.

use lockstep_types::{ApiError, TaskUid};
use serde_json::json;

use crate::{
    PayloadStatus, RegisterTask, ReplayTask, Reply, Task, TaskFilter, TaskOperation, TaskState,
    TaskStatus, TaskSummary,
};

impl TaskState {
    pub(crate) fn register_task(&mut self, record: RegisterTask) -> Result<Reply, ApiError> {
        let is_fenced = record.payload.is_some_and(|payload| {
            payload.id.term != self.header.term
                || self.get_payload_status(payload.id) != PayloadStatus::Pending
                || record.membership_epoch != self.header.membership_epoch
        });
        // An id gets one attempt, so the payload of a duplicate or refused record is an orphan.
        if let Some(payload) = record.payload {
            self.close_payload_id(payload.id);
        }
        if let Some(original) = self.find_idempotent_task(&record.idempotency_key)? {
            return Ok(Reply::Task(original));
        }
        if is_fenced {
            return Ok(Reply::PayloadFenced);
        }

        let uid = self.header.next_task_uid;
        self.header.next_task_uid += 1;
        let enqueued_at = self.advance_timestamp(record.timestamp);
        let task_type = record.operation.task_type();
        let (operation, details_patch) = match record.operation {
            TaskOperation::Index(operation) => (Some(operation), None),
            TaskOperation::CancelTasks(filter) => (None, Some(self.cancel_tasks(&filter, uid))),
            TaskOperation::DeleteTasks(filter) => (None, Some(self.delete_tasks(&filter))),
        };
        let index_uid = operation.as_ref().and_then(|operation| operation.index_uid());
        let summary =
            TaskSummary { uid, index_uid: index_uid.map(Into::into), task_type, enqueued_at };
        let mut task = Task {
            uid,
            batch_uid: None,
            index_uid: index_uid.map(Into::into),
            task_type,
            status: TaskStatus::Enqueued,
            canceled_by: None,
            is_deletion_pending: false,
            details_json: record.details_json.as_deref().map(Into::into),
            error: None,
            custom_metadata: record.custom_metadata.map(Into::into),
            enqueued_at,
            started_at: None,
            finished_at: None,
        };
        if let Some(patch) = details_patch {
            task.merge_details(&patch);
        }
        self.tasks.insert(task);
        if let Some(payload) = record.payload {
            self.retain_payload(payload);
        }
        self.replay_tasks.insert(
            uid,
            ReplayTask {
                uid,
                enqueued_at,
                operation,
                payload: record.payload,
                is_failed_by_operator: false,
            },
        );
        self.idempotency.insert(record.idempotency_key, summary.clone());
        Ok(Reply::Task(summary))
    }

    /// Cancels the matching index tasks that are in no batch yet. Returns a details patch.
    fn cancel_tasks(&mut self, filter: &TaskFilter, canceled_by: TaskUid) -> String {
        let matched_uids = self.find_task_uids(filter);
        let mut canceled_count = 0;
        for uid in &matched_uids {
            if uid >= self.header.next_unbatched_task_uid
                && self
                    .replay_tasks
                    .get_mut(&uid)
                    .and_then(|replay| replay.operation.take())
                    .is_some()
            {
                self.tasks.update(uid, |task| task.canceled_by = Some(canceled_by));
                canceled_count += 1;
            }
        }
        json!({"matchedTasks": matched_uids.len(), "canceledTasks": canceled_count}).to_string()
    }

    /// Deletes the matching tasks, except those that are in no batch yet. Returns a details patch.
    fn delete_tasks(&mut self, filter: &TaskFilter) -> String {
        let mut uids = self.find_task_uids(filter);
        let matched_count = uids.len();
        uids.remove_range(self.header.next_unbatched_task_uid..);
        for uid in &uids {
            if self.tasks[&uid].status.is_finished() {
                self.delete_task(uid);
            } else {
                self.tasks.update(uid, |task| task.is_deletion_pending = true);
            }
        }
        json!({"matchedTasks": matched_count, "deletedTasks": uids.len()}).to_string()
    }
}
