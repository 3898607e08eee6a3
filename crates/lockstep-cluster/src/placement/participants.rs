//! The members that work on a write before it is registered.

use std::collections::BTreeSet;

use lockstep_payload::RecipientIds;
use lockstep_tasks::{FIRST_SHARD, TaskOperation, TaskState};
use lockstep_types::{IndexOperation, NodeId, Placement};
use tokio::time::timeout;

use crate::consensus::ClusterView;
use crate::replica::ReplicaContext;

/// Returns the members that will store the payload of `operation`, unless its shards change first.
pub(crate) fn list_payload_recipients(
    state: &TaskState,
    operation: &TaskOperation,
) -> RecipientIds {
    let TaskOperation::Index(operation) = operation else { return None };
    if !state.is_sharded() || matches!(operation, IndexOperation::UpdateSettings { .. }) {
        return None;
    }
    let shards = state.list_operation_shards(operation, None).into_iter().chain([FIRST_SHARD]);
    Some(shards.flat_map(|shard| state.list_shard_node_ids(shard)).collect())
}

/// Returns the placement that the index of `operation` has or is going to get.
pub(crate) fn find_placement(
    context: &ReplicaContext,
    operation: &IndexOperation,
) -> Option<Placement> {
    let uid = operation.index_uid()?;
    context.consensus.read_state(|state| state.get_expected_placement(uid).cloned())
}

/// Like [`find_placement`], once the write's `QueueWrite` entry has placed a missing index.
pub(crate) async fn wait_for_placement(
    context: &ReplicaContext,
    operation: &IndexOperation,
) -> Option<Placement> {
    let mut applied = context.consensus.watch_applied();
    if matches!(operation, IndexOperation::WriteDocuments { .. })
        && context.consensus.read_state(TaskState::is_sharded)
    {
        let wait = async {
            while find_placement(context, operation).is_none() && applied.changed().await.is_ok() {}
        };
        timeout(context.config.lease_duration, wait).await.unwrap_or_default();
    }
    find_placement(context, operation)
}

/// The members that prepare a task: those of the shards that it will involve.
pub(crate) struct Participants {
    pub member_ids: BTreeSet<NodeId>,
    /// The members of each involved shard that has no voters.
    shard_members: Vec<BTreeSet<NodeId>>,
    /// Empty unless the voters' shard is involved.
    voter_sets: Vec<BTreeSet<NodeId>>,
}

impl Participants {
    pub fn new(state: &TaskState, view: &ClusterView, operation: &IndexOperation) -> Self {
        let mut member_ids = BTreeSet::from_iter(view.members.keys().copied());
        member_ids.retain(|id| state.is_idle_spare(*id) != Some(true));
        let (mut shard_members, mut voter_sets) = (Vec::new(), view.voter_sets.clone());
        if state.is_sharded() {
            let mut shards = state.list_operation_shards(operation, None);
            member_ids
                .retain(|id| state.get_node_shard(*id).is_some_and(|it| shards.contains(&it)));
            if !shards.remove(&FIRST_SHARD) {
                voter_sets.clear();
            }
            shard_members
                .extend(shards.into_iter().map(|id| &state.list_shard_node_ids(id) & &member_ids));
        }
        Self { member_ids, shard_members, voter_sets }
    }

    pub fn may_be_required(&self, node_id: NodeId) -> bool {
        self.voter_sets.iter().chain(&self.shard_members).any(|ids| ids.contains(&node_id))
    }

    /// Returns the sets of which a majority each must prepare the task. A shard takes writes with
    /// two working members, however many it has, so two of its `lease_holders` stand for it.
    pub fn list_required_sets(&self, lease_holders: &BTreeSet<NodeId>) -> Vec<BTreeSet<NodeId>> {
        let shard_sets = self.shard_members.iter().map(|members| {
            Some(members & lease_holders).filter(|it| it.len() >= 2).unwrap_or(members.clone())
        });
        self.voter_sets.iter().cloned().chain(shard_sets).collect()
    }
}
