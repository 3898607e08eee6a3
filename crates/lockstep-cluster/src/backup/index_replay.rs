//! The last step of `lockstep restore-index`: brings a rebuilt copy of an index up to date with the
//! tasks that arrived meanwhile, and swaps it in without losing a write.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use lockstep_tasks::{ReplayTask, TaskOperation};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, IndexSwap, TaskUid};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::timeline::{describe_move, moves_index};
use crate::node_context::NodeContext;
use crate::read_barrier::pass_read_barrier;
use crate::write::{TaskRequest, Writer};

/// A call returns its progress after replaying for this long.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(2);
/// Writes to the index are held only after a round of replay that took less than this.
const CAUGHT_UP_DURATION: Duration = Duration::from_millis(250);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(10);
const TASKS_PER_READ: usize = 1000;
const UPLOAD_CHUNK_BYTES: usize = 1 << 20;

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
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct ReplayProgress {
    pub next_task_uid: TaskUid,
    /// If `false`, the client repeats the request from `next_task_uid`.
    pub is_complete: bool,
    pub swap_task_uid: Option<TaskUid>,
}

pub(super) async fn replay_index_tasks(
    writer: &Arc<Writer>,
    request: ReplayRequest,
) -> Result<ReplayProgress, ApiError> {
    let progress = ReplayProgress { next_task_uid: request.next_task_uid, ..Default::default() };
    let mut replay = IndexReplay { node: &writer.node, writer, request, progress };
    if !pass_read_barrier(&writer.node).await {
        return Err(ApiError::new(ErrorCode::NoQuorum, "This node reaches no leader."));
    }
    let started_at = Instant::now();
    replay.replay_finished_tasks(started_at + MAX_CATCH_UP_DURATION).await?;
    if !replay.request.swaps_indexes {
        replay.progress.is_complete = started_at.elapsed() < MAX_CATCH_UP_DURATION;
    } else if !replay.progress.is_complete && started_at.elapsed() < CAUGHT_UP_DURATION {
        // The timeout drops the hold, which abandons the swap.
        timeout(MAX_HOLD_DURATION, replay.swap_indexes()).await.unwrap_or(Ok(()))?;
    }
    Ok(replay.progress)
}

struct IndexReplay<'a> {
    node: &'a NodeContext,
    writer: &'a Arc<Writer>,
    request: ReplayRequest,
    progress: ReplayProgress,
}

impl IndexReplay<'_> {
    async fn swap_indexes(&mut self) -> Result<(), ApiError> {
        let indexes = (self.request.index_uid.clone(), self.request.copy_uid.clone());
        let details = json!({"swaps": [{"indexes": indexes, "rename": false}]}).to_string();
        // The copies of the earlier tasks must pass the swap, so it holds only the original index.
        let held_uids = vec![indexes.0.clone()];
        let swaps = vec![IndexSwap { indexes, rename: false }];
        let request = self.build_request(IndexOperation::SwapIndexes { swaps }, "swap");
        let held = match self.writer.hold_task(request, held_uids, Some(details)).await {
            // An earlier request has registered the swap, and the next one finds it finished.
            Err(error) if error.code == ErrorCode::IdempotencyKeyReused => return Ok(()),
            result => result?,
        };
        let mut applied = self.node.consensus.watch_applied();
        while held.last_task_uid >= Some(self.progress.next_task_uid) {
            applied.mark_unchanged();
            self.replay_finished_tasks(Instant::now() + MAX_HOLD_DURATION).await?;
            if held.last_task_uid >= Some(self.progress.next_task_uid) {
                drop(applied.changed().await);
            }
        }
        self.progress.swap_task_uid = Some(held.register_task().await?.uid);
        self.progress.is_complete = true;
        Ok(())
    }

    /// An unfinished task can still be canceled or failed, so it is not replayed.
    async fn replay_finished_tasks(&mut self, deadline: Instant) -> Result<(), ApiError> {
        let end_uid = self.node.read_state(|state| state.last_finished_position());
        let end_uid = end_uid.map_or(0, |position| position.task_uid + 1);
        while self.progress.next_task_uid < end_uid {
            for task in self.read_tasks(end_uid)? {
                if Instant::now() >= deadline || self.progress.is_complete {
                    return Ok(());
                }
                let next_task_uid = task.uid + 1;
                self.replay_task(task).await?;
                self.progress.next_task_uid = next_task_uid;
            }
        }
        Ok(())
    }

    fn read_tasks(&self, end_uid: TaskUid) -> Result<Vec<ReplayTask>, ApiError> {
        let first_uid = self.progress.next_task_uid;
        self.node.read_state(|state| {
            if state.retention().floor.is_some_and(|floor| floor.task_uid >= first_uid) {
                let message = format!("The cluster no longer retains task {first_uid}.");
                return Err(ApiError::new(ErrorCode::BadRequest, message));
            }
            let tasks = state.get_replay_tasks_from(first_uid).take(TASKS_PER_READ);
            Ok(tasks.take_while(|task| task.uid < end_uid).cloned().collect())
        })
    }

    async fn replay_task(&mut self, task: ReplayTask) -> Result<(), ApiError> {
        let ReplayRequest { index_uid, copy_uid, skipped_task_uids, .. } = &self.request;
        let original_enqueued_at = Some(task.get_effective_time());
        let Some(mut operation) = task.operation else { return Ok(()) };
        let uids = operation.list_index_uids();
        if !uids.contains(&&index_uid[..]) || skipped_task_uids.contains(&task.uid) {
            return Ok(());
        } else if uids.contains(&&copy_uid[..]) {
            (self.progress.swap_task_uid, self.progress.is_complete) = (Some(task.uid), true);
            return Ok(());
        } else if moves_index(&operation, index_uid) {
            let message = format!("The restore failed: {}.", describe_move(task.uid, index_uid));
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        } else if !redirect_operation(&mut operation, copy_uid) {
            return Ok(());
        }
        let content = match task.payload {
            Some(payload) => Some(self.node.payloads.read_payload(payload).await?.bytes),
            None => None,
        };
        let body = content.as_ref().map(|content| {
            let chunks = (**content).as_ref().chunks(UPLOAD_CHUNK_BYTES);
            futures::stream::iter(chunks.map(Bytes::copy_from_slice).map(Ok)).boxed()
        });
        let request = self.build_request(operation, &task.uid.to_string());
        let request = TaskRequest { original_enqueued_at, ..request };
        self.writer.submit_task(request, body, || None).await.map(drop)
    }

    fn build_request(&self, operation: IndexOperation, label: &str) -> TaskRequest {
        TaskRequest {
            custom_metadata: Some(format!("restore-index {label}")),
            idempotency_key: Some(format!("{} {label}", self.request.copy_uid)),
            ..TaskRequest::new(TaskOperation::Index(operation))
        }
    }
}

/// Makes `operation`, which names one index, name `new_uid`. Returns `false` for a swap.
fn redirect_operation(operation: &mut IndexOperation, new_uid: &str) -> bool {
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
