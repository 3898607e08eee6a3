//! Batches from a peer's log, with which replicas become level while there is no leader.
//!
//! A started batch is committed, so any member's copy is the one that this node's log will hold, unless
//! the history forks. A result therefore reaches neither the leader nor a fresh search until the local
//! log has a batch with the same input. The Raft log is not touched. With shards, a batch is copied
//! with its decision, from a member of any shard.

use lockstep_runtime::{Lane, Request};
use lockstep_types::{BatchUid, NodeId};
use serde::{Deserialize, Serialize};

use super::plan::{PlannedBatch, plan_batch};
use crate::replica::{ReplicaContext, get_node_retention_floor, get_revision};

#[derive(Serialize, Deserialize)]
struct ReadBatch {
    uid: BatchUid,
    /// The requester, whose shard selects the payloads and the retention floor.
    #[serde(default)]
    node_id: NodeId,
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
    context.endpoint.register_service(move |ReadBatch { uid, node_id }| {
        std::future::ready(consensus.read_state(|state| {
            if uid < get_node_retention_floor(state, node_id) {
                return Some(BatchCopy::Truncated);
            }
            let is_decided = uid < state.count_decided_batches();
            is_decided.then(|| plan_batch(state, uid, node_id))?.map(BatchCopy::Batch)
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
    let (timeout, node_id) = (context.config.lease_duration, context.consensus.get_view().node_id);
    let copy =
        context.endpoint.call(address, &ReadBatch { uid, node_id }, timeout).await.ok()??;
    if let BatchCopy::Batch(PlannedBatch { batch, tasks, .. }) = &copy {
        let last_task_uid = tasks.last()?.uid;
        let revision = context.consensus.read_state(|state| get_revision(state, last_task_uid));
        return (revision == batch.revision).then_some(copy);
    }
    Some(copy)
}
