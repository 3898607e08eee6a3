//! Positions in the sequence of batches, and their comparison with the log.

use lockstep_tasks::TaskState;
use lockstep_types::{AppliedPosition, BatchResult, BatchUid, NodeId, TaskUid};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchReport {
    /// The number of tasks up to this batch that an operator had failed when it was applied.
    pub revision: u32,
    pub result: BatchResult,
}

/// An unfinished batch at its current revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingBatch {
    pub uid: BatchUid,
    pub revision: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DigestCheck {
    Unfinished,
    Matches,
    Differs,
    /// The log no longer holds the batch's digest.
    BelowFloor,
}

pub(crate) fn count_batches(position: Option<AppliedPosition>) -> u64 {
    position.map_or(0, |position| position.batch_uid + 1)
}

pub(crate) fn count_tasks(position: Option<AppliedPosition>) -> u64 {
    position.map_or(0, |position| position.task_uid + 1)
}

pub(crate) fn count_registered_tasks(state: &TaskState) -> u64 {
    state.last_task_uid().map_or(0, |uid| uid + 1)
}

/// Every acknowledged task has a lower uid. With shards, a task is acknowledged once it is decided.
pub(crate) fn count_acknowledgeable_tasks(state: &TaskState) -> u64 {
    let undecided_uid = state.get_undecided_batch().map(|(batch, _)| batch.first_task_uid);
    undecided_uid.filter(|_| state.is_sharded()).unwrap_or_else(|| count_registered_tasks(state))
}

pub(crate) fn get_retention_floor(state: &TaskState) -> BatchUid {
    count_batches(state.retention().floor)
}

/// Returns the first batch that the node `node_id` can replay, which its shard decides.
pub(crate) fn get_node_retention_floor(state: &TaskState, node_id: NodeId) -> BatchUid {
    match state.get_node_shard(node_id) {
        Some(shard) => state.get_shard_floor(shard).map_or(0, |uid| uid + 1),
        None => get_retention_floor(state),
    }
}

/// Returns the number of tasks up to `last_task_uid` that an operator has failed.
pub(crate) fn get_revision(state: &TaskState, last_task_uid: TaskUid) -> u32 {
    state.operator_failed_task_uids().iter().filter(|uid| **uid <= last_task_uid).count() as u32
}

pub(crate) fn verify_position(state: &TaskState, position: AppliedPosition) -> DigestCheck {
    if position.batch_uid >= state.next_unfinished_batch_uid() {
        return DigestCheck::Unfinished;
    }
    let floor = state.retention().floor.filter(|floor| floor.batch_uid == position.batch_uid);
    let logged_digest = state.get_replay_batch(position.batch_uid).and_then(|batch| batch.digest);
    match logged_digest.or(floor.map(|floor| floor.digest)) {
        None => DigestCheck::BelowFloor,
        Some(digest) if digest == position.digest => DigestCheck::Matches,
        Some(_) => DigestCheck::Differs,
    }
}
