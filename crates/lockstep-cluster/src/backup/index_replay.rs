//! The last step of `lockstep restore-index`: repeats on the copy of an index the few tasks that the
//! command has not, and swaps it in without losing a write.
//!
//! A request outlives a client that is interrupted, and the client then deletes the copy. So the node
//! itself checks, before the swap, that every repeated task has succeeded on the copy and that no
//! other task has changed it. A deletion after that check fails the swap.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use lockstep_tasks::{ReplayTask, TaskState};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, IndexSwap, TaskUid};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::repetition::{RepeatedTask, ReplayRequest, ReplayStep};
use crate::node_context::NodeContext;
use crate::read_barrier::pass_read_barrier;
use crate::write::Writer;

const MAX_HOLD_DURATION: Duration = Duration::from_secs(10);
const TASKS_PER_READ: usize = 1000;
const UPLOAD_CHUNK_BYTES: usize = 1 << 20;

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
    let (next_checked_uid, repeated_tasks) = (request.next_task_uid, Vec::new());
    let node = &writer.node;
    let mut replay =
        IndexReplay { node, writer, request, progress, next_checked_uid, repeated_tasks };
    if !pass_read_barrier(node).await {
        return Err(ApiError::new(ErrorCode::NoQuorum, "This node reaches no leader."));
    }
    let result = replay.run_round().await;
    if result.as_ref().is_err_and(|error| error.code == ErrorCode::BadRequest) {
        replay.delete_recreated_copy().await;
    }
    result.map(|()| replay.progress)
}

fn build_refusal(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, format!("The restore failed: {cause}."))
}

fn check_task_retained(state: &TaskState, uid: TaskUid) -> Result<(), ApiError> {
    match state.get_highest_floor_position().is_some_and(|floor| floor.task_uid >= uid) {
        true => Err(build_refusal(format_args!(
            "the cluster no longer retains task {uid}; raise `--retention-budget-bytes`, and retry"
        ))),
        false => Ok(()),
    }
}

struct IndexReplay<'a> {
    node: &'a NodeContext,
    writer: &'a Arc<Writer>,
    request: ReplayRequest,
    progress: ReplayProgress,
    /// The first task that [`Self::check_other_tasks`] has not read.
    next_checked_uid: TaskUid,
    /// Those whose outcome is not verified yet. A call returns no progress past them.
    repeated_tasks: Vec<RepeatedTask>,
}

impl IndexReplay<'_> {
    async fn run_round(&mut self) -> Result<(), ApiError> {
        self.verify_copy().await?;
        if self.request.swaps_indexes {
            // The timeout drops the hold, which abandons the swap.
            timeout(MAX_HOLD_DURATION, self.swap_indexes()).await.unwrap_or(Ok(()))?;
            return self.verify_copy().await;
        }
        let deadline = Instant::now() + MAX_HOLD_DURATION;
        self.replay_finished_tasks(deadline).await?;
        let is_complete = Instant::now() < deadline;
        self.verify_copy().await?;
        self.progress.is_complete = is_complete;
        Ok(())
    }

    /// A repeated write that followed the client's deletion of the copy has created it again.
    async fn delete_recreated_copy(&self) {
        let deletion = IndexOperation::DeleteIndex { index_uid: self.request.copy_uid.clone() };
        let Some(last_uid) = self.repeated_tasks.last().map(|task| task.uid) else { return };
        let is_recreated = self.node.read_state(|state| {
            let tasks = state.get_replay_tasks_from(self.next_checked_uid);
            let mut tasks = tasks.take_while(|task| task.uid < last_uid);
            tasks.any(|task| task.operation.as_ref() == Some(&deletion))
        });
        if is_recreated {
            let request = self.request.build_task_request(deletion, "cleanup");
            drop(self.writer.submit_task(request, None, || None).await);
        }
    }

    async fn swap_indexes(&mut self) -> Result<(), ApiError> {
        let ReplayRequest { index_uid, copy_uid, renames_copy: rename, .. } = self.request.clone();
        // The copies of the earlier tasks must pass the swap, so it holds only the original index.
        let held_uids = vec![index_uid.clone()];
        let indexes = if rename { (copy_uid, index_uid) } else { (index_uid, copy_uid) };
        let details = json!({"swaps": [{"indexes": indexes, "rename": rename}]}).to_string();
        let swaps = vec![IndexSwap { indexes, rename }];
        let request =
            self.request.build_task_request(IndexOperation::SwapIndexes { swaps }, "swap");
        let held = match self.writer.hold_task(request, held_uids, Some(details)).await {
            Err(error) if error.code == ErrorCode::IdempotencyKeyReused => {
                return self.find_registered_swap().await;
            }
            result => result?,
        };
        self.replay_through_task(held.last_task_uid).await?;
        self.verify_copy().await?;
        self.progress.swap_task_uid = Some(held.register_task().await?.uid);
        self.progress.is_complete = true;
        Ok(())
    }

    /// Reads the tasks through the swap that an earlier request has registered.
    async fn find_registered_swap(&mut self) -> Result<(), ApiError> {
        if pass_read_barrier(self.node).await {
            self.replay_through_task(self.node.read_state(TaskState::last_task_uid)).await?;
            if !self.progress.is_complete {
                return Err(build_refusal("its swap was canceled"));
            }
        }
        Ok(())
    }

    async fn replay_through_task(&mut self, last_uid: Option<TaskUid>) -> Result<(), ApiError> {
        while last_uid >= Some(self.progress.next_task_uid) && !self.progress.is_complete {
            self.wait_for_task(self.progress.next_task_uid).await;
            self.replay_finished_tasks(Instant::now() + MAX_HOLD_DURATION).await?;
        }
        Ok(())
    }

    async fn wait_for_task(&self, uid: TaskUid) {
        let mut applied = self.node.consensus.watch_applied();
        let is_finished = |state: &TaskState| {
            state.last_finished_position().is_some_and(|position| position.task_uid >= uid)
        };
        applied.mark_unchanged();
        while !self.node.read_state(is_finished) {
            if applied.changed().await.is_err() {
                // The node is stopping, which drops this call.
                return std::future::pending().await;
            }
        }
    }

    /// Fails unless the copy has the effect of every repeated task, and of no other task.
    async fn verify_copy(&mut self) -> Result<(), ApiError> {
        if self.progress.is_complete {
            return Ok(());
        }
        if let Some(uid) = self.repeated_tasks.iter().map(|task| task.uid).max() {
            self.wait_for_task(uid).await;
        }
        self.check_other_tasks()?;
        let tasks = std::mem::take(&mut self.repeated_tasks);
        let Some(first_task) = tasks.first() else { return Ok(()) };
        let first_uid = first_task.original_uid;
        self.node.read_state(|state| {
            check_task_retained(state, first_uid)?;
            // Versions only rise, so the later tasks and all repetitions have this one's or a newer.
            let version = state.find_replay_batch(first_uid).map(|batch| batch.engine_version);
            if let Some(version) = version.filter(|version| *version != state.cluster_version()) {
                return Err(build_refusal(first_task.describe_upgrade(version)));
            }
            tasks.iter().try_for_each(|task| check_repeated_task(state, task))
        })
    }

    /// Fails if a registered task that is no part of the restore changes the copy before the swap.
    fn check_other_tasks(&mut self) -> Result<(), ApiError> {
        let ReplayRequest { index_uid, copy_uid, .. } = &self.request;
        self.node.read_state(|state| {
            check_task_retained(state, self.next_checked_uid)?;
            for task in state.get_replay_tasks_from(self.next_checked_uid) {
                let uids = task.operation.iter().flat_map(IndexOperation::list_index_uids);
                let uids = Vec::from_iter(uids);
                if uids.contains(&&copy_uid[..]) && uids.contains(&&index_uid[..]) {
                    break;
                }
                self.request.check_other_task(task).map_err(build_refusal)?;
                self.next_checked_uid = task.uid + 1;
            }
            Ok(())
        })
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
            check_task_retained(state, first_uid)?;
            let tasks = state.get_replay_tasks_from(first_uid).take(TASKS_PER_READ);
            Ok(tasks.take_while(|task| task.uid < end_uid).cloned().collect())
        })
    }

    async fn replay_task(&mut self, task: ReplayTask) -> Result<(), ApiError> {
        let has_failed = self.node.read_state(|state| state.has_task_failed(&task));
        let request = match self.request.select_step(&task, has_failed).map_err(build_refusal)? {
            ReplayStep::Ignore => return Ok(()),
            ReplayStep::Complete => {
                (self.progress.swap_task_uid, self.progress.is_complete) = (Some(task.uid), true);
                return Ok(());
            }
            ReplayStep::Repeat(request) => *request,
        };
        // A write would create a deleted copy again.
        self.check_other_tasks()?;
        let content = match task.payload {
            Some(payload) => Some(self.node.payloads.read_payload(payload).await?.bytes),
            None => None,
        };
        let body = content.as_ref().map(|content| {
            let chunks = (**content).as_ref().chunks(UPLOAD_CHUNK_BYTES);
            futures::stream::iter(chunks.map(Bytes::copy_from_slice).map(Ok)).boxed()
        });
        let uid = self.writer.submit_task(request, body, || None).await?.uid;
        self.repeated_tasks.push(RepeatedTask { uid, original_uid: task.uid });
        Ok(())
    }
}

/// Fails unless the finished `task` has succeeded.
fn check_repeated_task(state: &TaskState, task: &RepeatedTask) -> Result<(), ApiError> {
    let replay = state.get_replay_tasks_from(task.uid).next();
    let Some(replay) = replay.filter(|task| task.operation.is_some()) else {
        return Err(build_refusal(task.describe_cancellation()));
    };
    if !state.has_task_failed(replay) {
        return Ok(());
    }
    let error = state.get_task(task.uid).and_then(|task| task.error);
    Err(build_refusal(task.describe_failure(error)))
}
