//! Whether a replica may delete its checkpoint before it has stored another one.
//!
//! The retention floor counts that checkpoint, so it may be deleted only while a majority of the shard
//! offers a *newer* one. Members that decide concurrently therefore leave a majority: of those that
//! delete, the one with the newest checkpoint has seen a majority that deletes nothing.

use std::collections::BTreeSet;

use lockstep_types::{AppliedPosition, NodeId};

use crate::replica::{
    ReplicaContext, ReplicaState, Restore, count_batches, get_node_retention_floor,
};

/// `offers` has the verified checkpoints of other members. A checkpoint that is damaged, wrong or below
/// the retention floor is no copy of the shard, and needs no majority.
pub(super) fn is_checkpoint_expendable(
    context: &ReplicaContext,
    replica: &ReplicaState,
    offers: impl Iterator<Item = (NodeId, AppliedPosition)>,
) -> bool {
    let position = context.engine.get_committed_checkpoint().map(|checkpoint| checkpoint.position);
    let (pending_restore, staged_position) = {
        let progress = replica.get_progress();
        (progress.pending_restore, progress.staged_position)
    };
    // The checkpointer may yet commit the staged version.
    let batch_count = count_batches(position).max(count_batches(staged_position));
    let newer_offers = offers.filter(|(_, offer)| count_batches(Some(*offer)) > batch_count);
    let holder_ids = BTreeSet::from_iter(newer_offers.map(|(id, _)| id));
    let node_id = context.consensus.get_view().node_id;
    context.consensus.read_state(|state| {
        let is_below_floor = batch_count < get_node_retention_floor(state, node_id);
        let is_unusable = match pending_restore {
            None => is_below_floor,
            // Without `position`, the checkpoint file could not be read.
            Some(Restore::FromLocalCheckpoint) => position.is_some() && is_below_floor,
            Some(Restore::ByRepair | Restore::AheadOfLog | Restore::FromSnapshot) => true,
        };
        let has_majority =
            |ids: &BTreeSet<_>| ids.intersection(&holder_ids).count() > ids.len() / 2;
        is_unusable
            || (state.get_node_shard(node_id))
                .is_some_and(|shard| state.list_checkpoint_sets(shard).iter().all(has_majority))
    })
}
