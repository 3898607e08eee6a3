//! The openraft type configuration.

use lockstep_tasks::{Command, LogPosition, Reply};
use lockstep_types::NodeId;
use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias;

use super::Member;

openraft::declare_raft_types!(
    /// Uses `leader_id_std`, because payload ids require at most one leader in a term.
    pub RaftTypes:
        D = Command,
        R = Reply,
        Node = Member,
        LeaderId = LeaderId<u64, NodeId>,
);

pub type Entry = alias::EntryOf<RaftTypes>;
pub type LogId = alias::LogIdOf<RaftTypes>;
pub type RaftInstant = alias::InstantOf<RaftTypes>;
pub type Vote = alias::VoteOf<RaftTypes>;
pub type CommittedLeaderId = alias::CommittedLeaderIdOf<RaftTypes>;
pub type Membership = openraft::Membership<NodeId, Member>;
pub type StoredMembership = alias::StoredMembershipOf<RaftTypes>;
pub type SnapshotMeta = alias::SnapshotMetaOf<RaftTypes>;
pub type RaftMetrics = openraft::RaftMetrics<RaftTypes>;

pub fn to_position(log_id: LogId) -> LogPosition {
    LogPosition { term: log_id.leader_id.term, index: log_id.index }
}

pub fn build_log_id(term: u64, index: u64) -> LogId {
    LogId::new(CommittedLeaderId::new(term), index)
}
