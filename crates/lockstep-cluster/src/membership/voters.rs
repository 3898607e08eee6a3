//! The leader's changes to the voter set (I9).

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lockstep_runtime::{Lane, Request};
use lockstep_tasks::Command;
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::consensus::{ClusterView, ConsensusError, Member, MembershipChange};
use crate::leader_call::AttemptError;
use crate::node_context::NodeContext;

#[derive(Serialize, Deserialize)]
struct CheckFreshness;

impl Request for CheckFreshness {
    /// Whether the receiver holds a usable read lease.
    type Response = bool;
    const SERVICE: &'static str = "membership.check_freshness";
    const LANE: Lane = Lane::Control;
}

/// Returns `None` if `member` does not answer.
pub(super) async fn probe_freshness(node: &NodeContext, member: &Member) -> Option<bool> {
    let timeout = node.config.raft.call_timeout;
    node.endpoint.call(&member.address, &CheckFreshness, timeout).await.ok()
}

fn collect_voters(view: &ClusterView) -> BTreeSet<NodeId> {
    view.voter_sets.iter().flatten().copied().collect()
}

/// Returns the voters once `node_id` has the role that it asks for and has replaced every other id
/// of its name. A learner also replaces the voter of its position.
fn compute_requested_voters(view: &ClusterView, node_id: NodeId) -> BTreeSet<NodeId> {
    let Some(member) = view.members.get(&node_id) else { return collect_voters(view) };
    let mut voters = &collect_voters(view) - &view.find_member_ids(&member.name);
    if member.is_voting && !view.is_voter(node_id) {
        voters.retain(|id| view.members[id].get_position() != member.get_position());
    }
    voters.extend(member.is_voting.then_some(node_id));
    voters
}

/// Explains why I10 forbids promoting `learner_id`: a set of wiped voters that is smaller than a
/// majority could found a second cluster.
fn find_growth_blocker(view: &ClusterView, learner_id: NodeId) -> Option<String> {
    let voters = compute_requested_voters(view, learner_id);
    if voters.len() <= collect_voters(view).len() {
        return None;
    }
    let members = voters.iter().map(|id| &view.members[id]);
    let names: BTreeSet<_> = members.clone().map(|member| member.name.clone()).collect();
    let lists_minority =
        |peers: &BTreeSet<_>| peers.intersection(&names).count() <= names.len() / 2;
    let mut unsafe_names: Vec<_> = members
        .filter(|member| member.founding_peers.as_ref().is_some_and(lists_minority))
        .map(|member| format!("`{}`", member.name))
        .collect();
    unsafe_names.sort();
    (!unsafe_names.is_empty()).then(|| {
        format!(
            "growth to {} voters is refused, because {} could found a second cluster after losing \
             a disk; restart each with `--join`, or with a majority of the voters in `--peers`",
            names.len(),
            unsafe_names.join(", ")
        )
    })
}

/// Explains why I10 forbids shrinking the voter set to `voters`: the other voters would become a
/// majority without the founders. One member with `--join` keeps all that list it from founding.
pub(crate) fn find_shrink_blocker(view: &ClusterView, voters: &BTreeSet<NodeId>) -> Option<String> {
    let can_found_second_cluster = |peers: &BTreeSet<String>, voters: &BTreeSet<NodeId>| {
        let unlisted = voters.iter().filter(|id| !peers.contains(&view.members[id].name));
        let mut listed = view.members.values().filter(|member| peers.contains(&member.name));
        unlisted.count() > voters.len() / 2 && listed.all(|member| member.founding_peers.is_some())
    };
    let current_voters = collect_voters(view);
    let remaining_members =
        view.members.iter().filter(|(id, member)| voters.contains(id) || !member.is_voting);
    let unsafe_names: BTreeSet<_> = remaining_members
        .filter(|(_, member)| {
            member.founding_peers.as_ref().is_some_and(|peers| {
                can_found_second_cluster(peers, voters)
                    && !can_found_second_cluster(peers, &current_voters)
            })
        })
        .map(|(_, member)| format!("`{}`", member.name))
        .collect();
    (!unsafe_names.is_empty()).then(|| {
        format!(
            "the change to {} voters is refused, because {} could then found a second cluster \
             after losing a disk; first restart one of them with `--join`",
            voters.len(),
            Vec::from_iter(unsafe_names).join(", ")
        )
    })
}

/// Explains why I10 forbids giving `node_id` the role that it asks for.
pub(crate) fn find_role_blocker(view: &ClusterView, node_id: NodeId) -> Option<String> {
    find_growth_blocker(view, node_id)
        .or_else(|| find_shrink_blocker(view, &compute_requested_voters(view, node_id)))
}

/// Whether promoting `learner_id` lets the cluster tolerate one more faulty disk. Every voter must
/// then have the log, because that many old images are a quorum with a voter that missed the growth.
fn is_tolerance_raised(view: &ClusterView, learner_id: NodeId) -> bool {
    let voter_count = compute_requested_voters(view, learner_id).len();
    voter_count > collect_voters(view).len() && voter_count % 2 == 1
}

/// On a learner, names the voters for which the leader delays its promotion.
pub(super) async fn find_absence_blocker(node: &NodeContext, view: &ClusterView) -> Option<String> {
    is_tolerance_raised(view, view.node_id).then_some(())?;
    let probes = view.list_other_voters().map(|(id, member)| async move {
        let is_running = node.consensus.is_running_at(id, &member.address).await;
        (!is_running).then(|| format!("`{}`", member.name))
    });
    let mut names = Vec::from_iter(join_all(probes).await.into_iter().flatten());
    names.sort();
    (!names.is_empty()).then(|| {
        format!(
            "growth to an odd number of voters needs every voter; start or remove {}",
            names.join(", ")
        )
    })
}

pub(crate) struct VoterChanges {
    pub node: Arc<NodeContext>,
    /// Held by the leader throughout each membership change.
    pub change_lock: tokio::sync::Mutex<()>,
}

impl VoterChanges {
    pub fn register(node: &Arc<NodeContext>) -> Arc<Self> {
        let handler = node.clone();
        node.endpoint.register_service(move |CheckFreshness| {
            std::future::ready(handler.replica.leases.has_usable_lease())
        });
        Arc::new(Self { node: node.clone(), change_lock: Default::default() })
    }

    /// While this node leads, moves the voter set toward what the members ask for. Never returns.
    pub async fn run_voter_changes(&self) {
        loop {
            let view =
                self.node.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            let caught_up_index = self.node.consensus.get_applied().index;
            sleep(self.node.config.maintenance_interval).await;
            let _guard = self.change_lock.lock().await;
            if let Err(error) = self.reconcile_voters(view.term, caught_up_index).await {
                tracing::debug!(?error, "cannot change the voters");
            }
        }
    }

    async fn reconcile_voters(&self, term: u64, caught_up_index: u64) -> Result<(), AttemptError> {
        self.end_interrupted_change(term).await?;
        let view = self.node.consensus.get_view();
        let current_voters = collect_voters(&view);
        let mut members = self.node.consensus.list_responsive_members();
        members.retain(|_, log_index| *log_index >= Some(caught_up_index));
        // The entry in which a learner asks to vote can be newer than `caught_up_index`.
        let membership_index = self.node.consensus.find_membership_index();
        let has_every_voter = view
            .list_other_voters()
            .all(|(id, _)| members.get(&id).is_some_and(|index| *index >= membership_index));
        let mut ids = Vec::from_iter(members.into_keys().chain([view.node_id]));
        // A demotion may lack its majority until a learner has replaced a lost voter.
        // The learner whose zone has the fewest voters is promoted first.
        ids.sort_by_key(|id| {
            let get_zone = |id: &NodeId| view.members.get(id).map(|member| &member.zone);
            let zone_count =
                current_voters.iter().filter(|it| get_zone(it) == get_zone(id)).count();
            (view.is_voter(*id), zone_count)
        });
        for id in ids {
            let voters = compute_requested_voters(&view, id);
            if voters == current_voters || voters.is_empty() {
                continue;
            }
            if find_role_blocker(&view, id).is_some()
                || (!view.is_voter(id) && !self.node.read_state(|state| state.may_vote(id)))
                || (is_tolerance_raised(&view, id) && !has_every_voter)
                || (!view.is_voter(id) && !self.is_ready_to_vote(&view, id, caught_up_index).await)
            {
                continue;
            }
            // A learner retires the voter of its name, so no earlier learner may outlast a promotion.
            let mut namesakes = &view.find_member_ids(&view.members[&id].name) - &current_voters;
            if namesakes.remove(&id) && !namesakes.is_empty() {
                let change = MembershipChange::RemoveLearners(namesakes);
                return Ok(self.node.consensus.change_membership(term, change).await?);
            }
            let deadline = Instant::now() + self.node.config.raft.call_timeout;
            return self.change_voters(term, voters, view.is_voter(id), deadline).await;
        }
        Ok(())
    }

    /// A voter counts toward the majority that keeps the data, so a learner first copies the index.
    async fn is_ready_to_vote(&self, view: &ClusterView, id: NodeId, log_index: u64) -> bool {
        probe_freshness(&self.node, &view.members[&id]).await == Some(true)
            && self.node.replica.payload_keeper.holds_retained_state(id, log_index).await
    }

    /// Completes a change that has reached its joint configuration, and aborts any other. The
    /// caller holds `change_lock`.
    pub async fn end_interrupted_change(&self, term: u64) -> Result<(), ConsensusError> {
        let view = self.node.consensus.get_view();
        if let [previous, voters] = &view.voter_sets[..] {
            let is_demotion = previous.difference(voters).all(|id| !view.members[id].is_voting);
            self.set_voters(term, voters.clone(), is_demotion).await?;
        }
        if self.node.read_state(|state| state.intended_voters().is_some()) {
            self.node.consensus.propose(term, Command::PrepareMembership { voters: None }).await?;
        }
        Ok(())
    }

    /// Makes `voters` the voter set, or has no effect if a majority of them is not ready by
    /// `deadline`. The caller holds `change_lock`.
    pub async fn change_voters(
        &self,
        term: u64,
        voters: BTreeSet<NodeId>,
        keeps_removed_as_learners: bool,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        // Once the change is prepared, every write needs a majority of `voters` too.
        let applied_index = self.node.consensus.confirm_leadership(term).await?;
        self.wait_for_ready_voters(term, &voters, applied_index, deadline).await?;
        if !voters.contains(&self.node.consensus.get_view().node_id) {
            self.node.consensus.transfer_leadership(term, &[]).await;
            return Err(AttemptError::from_transient_cause("no other voter took over leadership"));
        }
        let command = Command::PrepareMembership { voters: Some(voters.clone()) };
        let prepared = self.node.consensus.propose(term, command).await?;
        self.wait_for_ready_voters(term, &voters, prepared.log_index, deadline).await?;
        Ok(self.set_voters(term, voters, keeps_removed_as_learners).await?)
    }

    /// Removes the members `ids`, and makes `voters` the voter set. The caller holds `change_lock`.
    pub async fn remove_ids(
        &self,
        term: u64,
        ids: &BTreeSet<NodeId>,
        voters: BTreeSet<NodeId>,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        let current_voters = collect_voters(&self.node.consensus.get_view());
        if voters != current_voters {
            self.change_voters(term, voters, false, deadline).await?;
        }
        let learners = ids - &current_voters;
        if !learners.is_empty() {
            let change = MembershipChange::RemoveLearners(learners);
            self.node.consensus.change_membership(term, change).await?;
        }
        Ok(())
    }

    async fn set_voters(
        &self,
        term: u64,
        voters: BTreeSet<NodeId>,
        keeps_removed_as_learners: bool,
    ) -> Result<(), ConsensusError> {
        tracing::info!(?voters, "changing the voters");
        let change = MembershipChange::SetVoters { voters, keeps_removed_as_learners };
        self.node.consensus.change_membership(term, change).await
    }

    async fn wait_for_ready_voters(
        &self,
        term: u64,
        voters: &BTreeSet<NodeId>,
        log_index: u64,
        deadline: Instant,
    ) -> Result<(), AttemptError> {
        match self.wait_for_ready_majority(term, voters, log_index, deadline).await? {
            true => Ok(()),
            false => Err(AttemptError::from_transient_cause(
                "too few of the resulting voters are reachable and hold the retained data",
            )),
        }
    }

    /// Returns whether, by `deadline`, a majority of `ids` has applied `log_index`, and holds a
    /// checkpoint at or above the retention floor and every payload that it must retain.
    pub async fn wait_for_ready_majority(
        &self,
        term: u64,
        ids: &BTreeSet<NodeId>,
        log_index: u64,
        deadline: Instant,
    ) -> Result<bool, ConsensusError> {
        let wait_for_member = |id: NodeId| async move {
            while !self.node.replica.payload_keeper.holds_retained_state(id, log_index).await {
                sleep(self.node.config.raft.heartbeat_interval).await;
            }
        };
        let waits: FuturesUnordered<_> = ids.iter().copied().map(wait_for_member).collect();
        let majority = waits.take(ids.len() / 2 + 1).count();
        match timeout_at(deadline, self.node.consensus.run_while_leading(term, majority)).await {
            Ok(Some(_)) => Ok(true),
            Ok(None) => Err(ConsensusError::NotLeader),
            Err(_) => Ok(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the founders `a`, `b` and `c` followed by joined members, with ids from 0.
    fn build_view(joined_names: &[&str], voter_count: u64) -> ClusterView {
        let founders = ["a", "b", "c"];
        let members = (0..).zip(founders.iter().chain(joined_names)).map(|(id, name)| {
            let founding_peers = founders.contains(name).then(|| founders.map(String::from).into());
            let name = (*name).to_owned();
            (id, Member { name, is_voting: true, founding_peers, ..Default::default() })
        });
        let voter_sets = vec![(0..voter_count).collect()];
        ClusterView { members: members.collect(), voter_sets, ..Default::default() }
    }

    #[test]
    fn growth_stops_when_the_founders_are_no_majority() {
        assert_eq!(find_growth_blocker(&build_view(&["d", "e"], 4), 4), None);
        let blocker = find_growth_blocker(&build_view(&["d", "e", "f"], 5), 5).unwrap();
        assert!(blocker.contains("6 voters") && blocker.contains("`a`, `b`, `c`"), "{blocker}");
    }

    #[test]
    fn id_that_the_view_lacks_has_no_blocker() {
        assert_eq!(find_growth_blocker(&build_view(&[], 3), 9), None);
    }

    #[test]
    fn new_id_replaces_the_voter_of_its_name() {
        let view = build_view(&["b"], 3);
        assert_eq!(compute_requested_voters(&view, 3), BTreeSet::from([0, 2, 3]));
        assert_eq!(find_growth_blocker(&view, 3), None);
    }
}
