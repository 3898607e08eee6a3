//! A node's knowledge of leadership and membership, free of Raft library types.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::{Assignment, FIRST_SHARD, MemberRecord};
use lockstep_types::{NodeId, ShardId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ClusterConfig;

const LARGE_CLUSTER_MEMBER_COUNT: usize = 16;

/// A member's record in the Raft membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub address: String,
    /// Whether the member asks to vote. [`ClusterView::is_voter`] tells whether it does.
    pub is_voting: bool,
    /// The names that the member would found a cluster with if its disk were empty. `None`
    /// if it uses `--join`.
    pub founding_peers: Option<BTreeSet<String>>,
    /// The newest cluster version that the member supports.
    pub engine_version: u32,
    /// The leader's applied index when it added this name to the cluster, or 0 for a founder. A
    /// replacement inherits it. An id that has applied no later entry was removed, not replaced.
    #[serde(default)]
    pub added_after_index: u64,
    /// Identifies the member's last change of address. Its disk held the id before it asked for that.
    #[serde(default)]
    pub move_id: Option<u64>,
    /// The shard that the member asks for. The task state tells which one it has.
    #[serde(default, skip_serializing_if = "is_first_shard")]
    pub requested_shard: ShardId,
    /// The member's failure domain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_spare: bool,
    /// Set by the leader, on a spare. A new id of the name inherits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assignment: Option<Assignment>,
}

fn is_first_shard(shard: &ShardId) -> bool {
    *shard == FIRST_SHARD
}

impl Member {
    pub(crate) fn to_record(&self) -> MemberRecord {
        MemberRecord {
            name: self.name.clone(),
            is_voting: self.is_voting,
            requested_shard: (!self.is_spare).then_some(self.requested_shard),
            assignment: self.assignment.clone(),
        }
    }

    /// Returns the name of the member that this spare replaces, or else its own.
    pub(crate) fn get_position(&self) -> &str {
        self.assignment.as_ref().map_or(&self.name, |assignment| &assignment.position)
    }

    /// Overrides the flags of a spare with the assignment in `record`.
    pub(crate) fn with_assignment_of(self, record: &Self) -> Self {
        match record.assignment.clone().filter(|_| self.is_spare) {
            None => self,
            assignment => Self { assignment, is_voting: record.is_voting, ..self },
        }
    }

    pub(crate) fn from_config(config: &ClusterConfig) -> Self {
        let may_found = config.join_addresses.is_empty();
        Self {
            name: config.name.clone(),
            address: config.get_own_address().to_owned(),
            is_voting: config.is_voting,
            founding_peers: may_found.then(|| config.peers.keys().cloned().collect()),
            engine_version: config.max_cluster_version,
            added_after_index: 0,
            move_id: None,
            requested_shard: config.requested_shard,
            zone: config.zone.clone(),
            is_spare: config.is_spare,
            assignment: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    #[default]
    Learner,
}

/// Leadership and membership as this node sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterView {
    /// This node's Raft id. It changes when the node rejoins after a rollback.
    pub node_id: NodeId,
    pub role: Role,
    pub term: u64,
    /// The leader of `term`. `None` also when it has not been heard from for an election timeout,
    /// or when this node leads and no majority has answered for that long.
    pub leader_id: Option<NodeId>,
    /// Voters and learners of the newest membership entry in the log. Two ids share a name while
    /// one replaces the other. Lacks `node_id` until this node has joined. A member that has
    /// moved appears with its new address as soon as this node learns it.
    pub members: BTreeMap<NodeId, Member>,
    /// One set, or two during a joint configuration.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
}

impl ClusterView {
    /// Returns the term if this node is its leader.
    pub fn get_leading_term(&self) -> Option<u64> {
        (self.role == Role::Leader).then_some(self.term)
    }

    pub fn get_leader(&self) -> Option<&Member> {
        self.members.get(&self.leader_id?)
    }

    pub fn is_voter(&self, node_id: NodeId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&node_id))
    }

    /// Whether the leader's messages to read replicas are worth reducing at some cost in their latency.
    pub(crate) fn is_large(&self) -> bool {
        self.members.len() >= LARGE_CLUSTER_MEMBER_COUNT
    }

    /// Whether this node leads `term` and a majority has answered it recently.
    pub(crate) fn is_active_leader(&self, term: u64) -> bool {
        self.get_leading_term() == Some(term) && self.leader_id == Some(self.node_id)
    }

    pub(crate) fn list_other_voters(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.members.iter().map(|(id, member)| (*id, member));
        members.filter(|(id, _)| *id != self.node_id && self.is_voter(*id))
    }

    pub(crate) fn find_member_ids(&self, name: &str) -> BTreeSet<NodeId> {
        self.members.iter().filter(|(_, member)| member.name == name).map(|(id, _)| *id).collect()
    }
}

/// Positions in this node's Raft log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct LogStatus {
    pub last_index: Option<u64>,
    pub applied_index: Option<u64>,
    /// The last entry that the task state on disk includes.
    pub synced_index: Option<u64>,
    pub purged_index: Option<u64>,
}
