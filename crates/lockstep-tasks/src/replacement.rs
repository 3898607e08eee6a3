//! Spares, and the members that the cluster has removed by itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lockstep_types::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{MemberRecord, TaskState};

/// Bounds the header, because an autoscaling group never repeats a name.
const MAX_REMOVED_MEMBER_COUNT: usize = 256;

/// The leader's decision that a spare replaces a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The name of the member that had the position first. A spare that replaces a spare inherits it.
    pub position: String,
    pub shard: ShardId,
    /// Orders the spares of one position.
    pub log_index: u64,
}

impl MemberRecord {
    /// Returns the member's position, and its rank among the members that share it. The first is lowest.
    pub fn get_position(&self) -> (&str, Option<u64>) {
        (self.assignment.as_ref())
            .map_or((&self.name, None), |it| (&it.position, Some(it.log_index)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Removals {
    /// The names that may rejoin with their data, each with its last shard. Oldest first.
    members: VecDeque<(String, Option<ShardId>)>,
    /// The members whose removal an operator has requested.
    final_names: BTreeSet<String>,
}

impl Removals {
    pub fn record_removal(&mut self, name: &str, shard: Option<ShardId>) {
        if !self.final_names.remove(name) {
            if self.members.len() == MAX_REMOVED_MEMBER_COUNT {
                self.members.pop_front();
            }
            self.members.push_back((name.to_owned(), shard));
        }
    }

    /// Returns the names that were last in a shard other than the first, with that shard.
    pub fn into_last_shards(self) -> impl Iterator<Item = (String, ShardId)> {
        self.members.into_iter().filter_map(|(name, shard)| Some((name, shard?)))
    }

    /// Forgets the removal of `name`, and returns the shard that it had.
    pub fn take_removal(&mut self, name: &str) -> Option<ShardId> {
        let index = self.members.iter().position(|(removed_name, _)| removed_name == name)?;
        self.members.remove(index)?.1
    }
}

impl TaskState {
    /// Whether the cluster has removed `name` without an operator, so that it may rejoin with its data.
    pub fn may_rejoin(&self, name: &str) -> bool {
        self.header.layout.removals.members.iter().any(|(removed_name, _)| removed_name == name)
    }

    pub(crate) fn forbid_rejoin(&mut self, name: String) {
        let layout = &mut self.header.layout;
        layout.removals.take_removal(&name);
        if layout.records.values().any(|record| record.name == name) {
            layout.removals.final_names.insert(name);
        }
    }

    pub fn get_member_record(&self, node_id: NodeId) -> Option<&MemberRecord> {
        self.header.layout.records.get(&node_id)
    }

    /// Whether the member `node_id` is a spare without a shard. `None` if it is no member.
    pub fn is_idle_spare(&self, node_id: NodeId) -> Option<bool> {
        Some(self.get_member_shard(&self.get_member_record(node_id)?.name).is_none())
    }

    /// Returns the ids of `shard` without the spares that have not yet replaced their member. A spare
    /// that fails to copy the data therefore holds no retention floor beyond its pin.
    pub fn list_counted_node_ids(&self, shard: ShardId) -> BTreeSet<NodeId> {
        let mut ids = self.list_shard_node_ids(shard);
        let get_position = |id: &NodeId| self.header.layout.records[id].get_position();
        let mut first_ranks = BTreeMap::new();
        for (position, rank) in ids.iter().map(get_position) {
            let first_rank = first_ranks.entry(position).or_insert(rank);
            *first_rank = rank.min(*first_rank);
        }
        ids.retain(|id| first_ranks[get_position(id).0] == get_position(id).1);
        ids
    }
}
