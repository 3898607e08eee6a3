//! Operations of the leader on Raft itself: membership entries and leadership transfer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lockstep_types::NodeId;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, Instant, LogIdOptionExt, Precondition};
use tokio::time::timeout;

use super::types::{CommittedLeaderId, Membership};
use super::{Consensus, ConsensusError, Member};

pub(crate) enum MembershipChange {
    /// Adds a learner, or updates the record of a member.
    SetMember(NodeId, Member),
    RemoveLearners(BTreeSet<NodeId>),
    /// Passes through a joint configuration. The caller has checked that the voters hold the data.
    SetVoters {
        voters: BTreeSet<NodeId>,
        keeps_removed_as_learners: bool,
    },
}

impl Consensus {
    /// Commits `change` if this node leads `term`, and waits until the view reflects it.
    pub(crate) async fn change_membership(
        &self,
        term: u64,
        change: MembershipChange,
    ) -> Result<(), ConsensusError> {
        let raft = self.get_leading_raft(term)?;
        let committed_leader_id = CommittedLeaderId::new(term);
        let conditions = [Precondition::CommittedLeaderId { committed_leader_id }];
        let mut joint_membership = None;
        let (change, retain) = match change {
            MembershipChange::SetMember(id, member) => {
                (ChangeMembers::SetNodes(BTreeMap::from([(id, member)])), true)
            }
            MembershipChange::RemoveLearners(ids) => (ChangeMembers::RemoveNodes(ids), true),
            MembershipChange::SetVoters { voters, keeps_removed_as_learners } => {
                joint_membership = self.build_joint_membership(&voters);
                (ChangeMembers::ReplaceAllVoters(voters), keeps_removed_as_learners)
            }
        };
        let commit = async {
            if let Some(joint) = joint_membership {
                raft.append_membership(joint, EntryPayload::Blank, conditions.clone())
                    .await
                    .ok()?;
            }
            raft.change_membership_if(change, retain, conditions).await.ok()?;
            let state = &self.context.stores.state;
            let applied = state.read_state(|state| state.header.meta.last_membership.clone());
            let view = self.wait_for_view(|view| {
                applied.nodes().map(|(id, _)| id).eq(view.members.keys())
                    && *applied.get_joint_config() == view.voter_sets
            });
            Some(view.await)
        };
        let view = self.run_while_leading(term, commit).await.flatten();
        view.map(drop).ok_or(ConsensusError::OutcomeUnknown)
    }

    /// openraft would add or remove one voter in a single step. That step can commit without a
    /// majority of the old voters, and one rolled-back disk would then hide it from their quorum.
    fn build_joint_membership(&self, voters: &BTreeSet<NodeId>) -> Option<Membership> {
        let current = self.context.stores.find_last_membership();
        let [current_voters] = &current.get_joint_config()[..] else { return None };
        let members: BTreeMap<_, _> = current.nodes().map(|(id, m)| (*id, m.clone())).collect();
        Membership::new(vec![current_voters.clone(), voters.clone()], members).ok()
    }

    /// On the leader, returns each other member that has answered within the leader lease, with the
    /// last log index that it has acknowledged.
    pub(crate) fn list_responsive_members(&self) -> BTreeMap<NodeId, Option<u64>> {
        let Some(raft) = self.context.get_raft() else {
            return BTreeMap::new();
        };
        let receiver = raft.metrics();
        let metrics = receiver.borrow_watched();
        let lease = self.context.config.raft.leader_lease;
        let heartbeats = metrics.heartbeat.iter().flatten();
        heartbeats
            .filter(|(id, time)| **id != metrics.id && time.is_some_and(|t| t.elapsed() < lease))
            .filter_map(|(id, _)| Some((*id, metrics.replication.as_ref()?.get(id)?.index())))
            .collect()
    }

    /// Returns for how long the log's running commit has run, or zero if none runs.
    pub(crate) fn get_log_commit_age(&self) -> Duration {
        self.context.stores.log.get_commit_age()
    }

    /// Makes this node the last choice for leadership until `deadline`.
    pub(crate) fn mark_degraded(&self, deadline: tokio::time::Instant) {
        *self.context.degraded_until.lock() = Some(deadline);
    }

    pub(crate) fn is_degraded(&self) -> bool {
        self.context.is_degraded()
    }

    /// Hands the leadership of `term` to the first of `target_ids` that is ready to lead, or to the
    /// most up-to-date voter, preferably of another zone, if the list is empty. Returns whether that
    /// node then leads. A degraded voter is tried last. Writes are not interrupted unless a voter is ready.
    pub(crate) async fn transfer_leadership(&self, term: u64, target_ids: &[NodeId]) -> bool {
        let view = self.get_view();
        // No member counts as responsive while the leader's own round trip is near its lease.
        let mut candidates = match target_ids {
            [] => Vec::from_iter(self.list_responsive_members()),
            ids => ids.iter().map(|id| (*id, None)).collect(),
        };
        candidates.retain(|(id, _)| {
            *id != view.node_id
                && view.is_voter(*id)
                && view.voter_sets.iter().all(|voters| voters.contains(id))
        });
        // Whatever makes this node hand over may affect its whole zone.
        let own_zone = self.context.config.zone.as_ref().filter(|_| target_ids.is_empty());
        candidates.sort_by_key(|(id, log_index)| {
            let is_in_own_zone = own_zone.is_some() && view.members[id].zone.as_ref() == own_zone;
            (is_in_own_zone, std::cmp::Reverse(*log_index))
        });
        let mut queue = VecDeque::from_iter(candidates.into_iter().map(|(id, _)| (id, false)));
        while let Some((id, is_deferred)) = queue.pop_front() {
            let applied_index = self.get_applied().index;
            let Ok(peer) = self.describe_peer(&view.members[&id].address).await else { continue };
            let is_ready = peer.view.node_id == id
                && peer.may_campaign
                && peer.is_verified
                && peer.member.clone().with_assignment_of(&view.members[&id]).is_voting
                && peer.last_log_id.index() >= Some(applied_index);
            if peer.is_degraded && !is_deferred {
                queue.push_back((id, true));
            } else if is_ready && let Ok(raft) = self.get_leading_raft(term) {
                drop(raft.trigger().transfer_leader(id).await);
                let elected =
                    self.wait_for_view(|view| view.term > term && view.leader_id.is_some());
                let view = timeout(self.context.config.raft.election_timeout * 2, elected).await;
                return view.is_ok_and(|view| view.leader_id == Some(id));
            }
        }
        false
    }
}
