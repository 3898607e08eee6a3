//! Batches from a peer's log, with which replicas become level while there is no leader.
//!
//! A started batch is committed, so any member's copy is the one that this node's log will hold, unless
//! the history forks. A result therefore reaches neither the leader nor a fresh search until the local
//! log has a batch with the same input. The Raft log is not touched.

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{ReplayTask, TaskState};
use lockstep_types::encoding::encode_tagged;
use lockstep_types::{BatchUid, Digest};
use serde::{Deserialize, Serialize};

use crate::replica::{PendingBatch, ReplicaContext, get_retention_floor, get_revision};

#[derive(Serialize, Deserialize)]
pub(super) struct PlannedBatch {
    pub batch: PendingBatch,
    pub engine_version: u32,
    pub is_finished: bool,
    pub tasks: Vec<ReplayTask>,
}

impl PlannedBatch {
    /// Hashes all that the engine receives.
    pub fn compute_input_hash(&self) -> Digest {
        let tasks = Vec::from_iter(self.tasks.iter().map(|task| {
            let payload_hash =
                task.operation.as_ref().and(task.payload).map(|payload| payload.hash);
            (task.uid, task.get_effective_time(), &task.operation, payload_hash)
        }));
        Digest(blake3::hash(&encode_tagged(&(self.engine_version, tasks))).into())
    }
}

pub(super) fn plan_batch(state: &TaskState, uid: BatchUid) -> Option<PlannedBatch> {
    let batch = state.get_replay_batch(uid)?;
    Some(PlannedBatch {
        batch: PendingBatch { uid, revision: get_revision(state, batch.last_task_uid) },
        engine_version: batch.engine_version,
        is_finished: batch.digest.is_some(),
        tasks: state.get_replay_tasks(batch).cloned().collect(),
    })
}

#[derive(Serialize, Deserialize)]
struct ReadBatch {
    uid: BatchUid,
}

#[derive(Serialize, Deserialize)]
pub(super) enum BatchCopy {
    Batch(PlannedBatch),
    /// The batch is below the peer's retention floor.
    Truncated,
}

impl Request for ReadBatch {
    type Response = Option<BatchCopy>;
    const SERVICE: &'static str = "replica.read_batch";
    const LANE: Lane = Lane::Bulk;
}

pub(super) fn register_service(context: &ReplicaContext) {
    let consensus = context.consensus.clone();
    context.endpoint.register_service(move |ReadBatch { uid }| {
        std::future::ready(consensus.read_state(|state| match uid < get_retention_floor(state) {
            true => Some(BatchCopy::Truncated),
            false => plan_batch(state, uid).map(BatchCopy::Batch),
        }))
    });
}

/// Returns `None` also if the two logs differ in the tasks that an operator has failed, because the
/// local log would then invalidate the result.
pub(super) async fn fetch_batch(
    context: &ReplicaContext,
    address: &str,
    uid: BatchUid,
) -> Option<BatchCopy> {
    let timeout = context.config.lease_duration;
    let copy = context.endpoint.call(address, &ReadBatch { uid }, timeout).await.ok()??;
    if let BatchCopy::Batch(PlannedBatch { batch, tasks, .. }) = &copy {
        let last_task_uid = tasks.last()?.uid;
        let revision = context.consensus.read_state(|state| get_revision(state, last_task_uid));
        return (revision == batch.revision).then_some(copy);
    }
    Some(copy)
}
