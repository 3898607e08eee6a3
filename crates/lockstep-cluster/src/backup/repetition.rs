//! How `lockstep restore-index` repeats a task of an index on its copy. The command and the nodes
//! build the same request for a task, so either can retry an attempt of the other.

use lockstep_tasks::{ReplayTask, TaskOperation};
use lockstep_types::{IndexOperation, TaskUid};
use serde::Serialize;

use super::timeline::{
    describe_failed_replay, describe_move, describe_unrelated_task, moves_index,
};
use crate::write::TaskRequest;

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ReplayRequest {
    pub index_uid: String,
    /// Holds the effects of the tasks before `next_task_uid`. It also names the idempotency keys,
    /// so a request can be repeated.
    pub copy_uid: String,
    pub next_task_uid: TaskUid,
    pub skipped_task_uids: Vec<TaskUid>,
    /// Whether to swap the two indexes once the copy is up to date.
    pub swaps_indexes: bool,
    /// Whether the swap is a rename, because the original index does not exist.
    pub renames_copy: bool,
    /// The client's last task on the copy. If `None`, only a deletion counts as another's task.
    pub last_upload_task_uid: Option<TaskUid>,
}

/// What a finished task means for the copy.
pub enum ReplayStep {
    Ignore,
    /// The task swaps the index and the copy, which ends the restore.
    Complete,
    Repeat(Box<TaskRequest>),
}

impl ReplayRequest {
    /// The error is the cause for which the restore is refused.
    pub fn select_step(&self, task: &ReplayTask, has_failed: bool) -> Result<ReplayStep, String> {
        let Some(mut operation) = task.operation.clone() else { return Ok(ReplayStep::Ignore) };
        let names_index = operation.list_index_uids().contains(&&self.index_uid[..]);
        match (self.skipped_task_uids.contains(&task.uid), names_index) {
            (true, false) => return Err(describe_unrelated_task(task.uid, &self.index_uid)),
            (true, true) | (false, false) => return Ok(ReplayStep::Ignore),
            (false, true) => {}
        }
        if operation.list_index_uids().contains(&&self.copy_uid[..]) {
            Ok(ReplayStep::Complete)
        } else if has_failed {
            Ok(ReplayStep::Ignore)
        } else if moves_index(&operation, &self.index_uid) {
            Err(describe_move(task.uid, &self.index_uid))
        } else if redirect_operation(&mut operation, &self.copy_uid) {
            let original_enqueued_at = Some(task.get_effective_time());
            let request = self.build_task_request(operation, &task.uid.to_string());
            Ok(ReplayStep::Repeat(Box::new(TaskRequest { original_enqueued_at, ..request })))
        } else {
            Ok(ReplayStep::Ignore)
        }
    }

    /// Fails if `task`, which precedes the swap, changes the copy and is no part of the restore.
    pub fn check_other_task(&self, task: &ReplayTask) -> Result<(), String> {
        let Some(operation) = &task.operation else { return Ok(()) };
        if task.original_enqueued_at.is_none()
            && operation.list_index_uids().contains(&&self.copy_uid[..])
            && (self.last_upload_task_uid.is_some_and(|uid| uid < task.uid)
                || matches!(operation, IndexOperation::DeleteIndex { .. }))
        {
            let copy_uid = &self.copy_uid;
            return Err(format!("task {} has changed or deleted its copy `{copy_uid}`", task.uid));
        }
        Ok(())
    }

    pub(super) fn build_task_request(&self, operation: IndexOperation, label: &str) -> TaskRequest {
        TaskRequest {
            custom_metadata: Some(format!("restore-index {label}")),
            idempotency_key: Some(format!("{} {label}", self.copy_uid)),
            ..TaskRequest::new(TaskOperation::Index(operation))
        }
    }
}

/// A task that was registered for the copy.
pub struct RepeatedTask {
    pub uid: TaskUid,
    pub original_uid: TaskUid,
}

impl RepeatedTask {
    pub fn describe_cancellation(&self) -> String {
        let Self { uid, original_uid } = self;
        format!(
            "task {uid}, which repeats task {original_uid}, was canceled or failed by an operator"
        )
    }

    /// `error` is `None` if the task was deleted from the history.
    pub fn describe_failure(&self, error: Option<impl ToString>) -> String {
        let cause =
            error.map_or_else(|| format!("as task {}", self.uid), |error| error.to_string());
        describe_failed_replay(self.original_uid, &cause)
    }

    /// `original_version` is the engine version of the original task.
    pub fn describe_upgrade(&self, original_version: u32) -> String {
        format!(
            "task {} ran under cluster version {original_version}, whose rules the cluster no longer \
             applies; archive it with `lockstep backup --follow`, then retry",
            self.original_uid
        )
    }
}

/// Makes `operation`, which names one index, name `new_uid`. Returns `false` for a swap.
pub fn redirect_operation(operation: &mut IndexOperation, new_uid: &str) -> bool {
    match operation {
        IndexOperation::SwapIndexes { .. } => return false,
        IndexOperation::UpdateIndex { index_uid, new_index_uid, .. } => {
            (*index_uid, *new_index_uid) = (new_uid.to_owned(), None);
        }
        IndexOperation::CreateIndex { index_uid, .. }
        | IndexOperation::DeleteIndex { index_uid }
        | IndexOperation::WriteDocuments { index_uid, .. }
        | IndexOperation::DeleteDocumentsById { index_uid, .. }
        | IndexOperation::DeleteDocumentsByFilter { index_uid, .. }
        | IndexOperation::DeleteAllDocuments { index_uid }
        | IndexOperation::RestoreVersions { index_uid }
        | IndexOperation::UpdateSettings { index_uid, .. } => *index_uid = new_uid.to_owned(),
    }
    true
}
