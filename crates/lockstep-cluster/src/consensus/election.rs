//! The election timer.
//!
//! openraft's own timer fires only after its lease plus a random timeout, and cannot tell a dead
//! leader from a slow one. This timer probes the leader when the lease expires. If its process is
//! gone, followers campaign at once; otherwise they wait for the whole election timeout. They
//! campaign one after another, so that votes are rarely split. Every campaign starts with a
//! pre-vote, so one follower's wrong suspicion disturbs nothing.

use std::time::Duration;

use lockstep_runtime::CallError;
use lockstep_types::NodeId;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::type_config::TypeConfigExt;
use tokio::time::sleep;

use super::context::Context;
use super::discovery::Discovery;
use super::monitor::may_campaign_unverified;
use super::storage::Raft;
use super::transport::{VoteHandler, skip_terms};
use super::types::{RaftInstant, RaftTypes};
use super::{ClusterView, Role};

/// Limits the doubling of the delay between campaigns, which lets slow disks finish an election.
const MAX_BACKOFF_EXPONENT: u64 = 4;

pub(super) struct ElectionTimer<'a> {
    context: &'a Context,
    discovery: &'a Discovery,
    votes: &'a VoteHandler,
}

impl<'a> ElectionTimer<'a> {
    pub fn new(context: &'a Context, discovery: &'a Discovery, votes: &'a VoteHandler) -> Self {
        Self { context, discovery, votes }
    }

    /// Returns only if Raft has stopped.
    pub async fn run_campaigns(&self, raft: &Raft) {
        let config = &self.context.config.raft;
        let started_at = RaftTypes::now();
        let (mut last_term, mut leaderless_term_count) = (self.context.get_view().term, 0u64);
        loop {
            let is_campaigner = |view: &ClusterView| {
                matches!(view.role, Role::Follower | Role::Candidate)
                    || (view.role == Role::Learner && view.leader_id.is_none())
            };
            let view = self.context.views.wait_for_view(is_campaigner).await;
            let leader_id = raft.metrics().borrow_watched().current_leader;
            leaderless_term_count += u64::from(view.term != last_term);
            last_term = view.term;
            if leader_id.is_some() {
                leaderless_term_count = 0;
            }
            let failed_term_count = leaderless_term_count.saturating_sub(1);
            let backoff_factor = 1 << failed_term_count.min(MAX_BACKOFF_EXPONENT);

            let is_only_voter = view.voter_sets.iter().flatten().eq([&view.node_id]);
            let may_campaign;
            if is_only_voter {
                may_campaign = self.may_campaign().await;
            } else {
                let activity = self.get_last_activity(raft);
                let silent_since = activity.unwrap_or(started_at);
                RaftTypes::sleep_until(silent_since + config.leader_lease * backoff_factor).await;
                if self.get_last_activity(raft) != activity {
                    continue;
                }
                if !self.is_leader_gone(&view, leader_id).await {
                    RaftTypes::sleep_until(silent_since + config.election_timeout).await;
                }
                may_campaign = self.may_campaign().await;
                let stagger = compute_stagger(&view, leader_id, config.heartbeat_interval);
                // A degraded node lets every other voter campaign first.
                sleep(stagger + config.election_timeout * self.context.is_degraded().into()).await;
                // Waiting only once keeps a candidate that cannot win from blocking this node.
                let last_pre_vote = self.votes.get_last_grants().pre_vote;
                if let Some(granted_at) = last_pre_vote {
                    // The voters granted it at the same time, and must not all campaign at once.
                    let delay = (config.leader_lease + stagger) * backoff_factor;
                    RaftTypes::sleep_until(granted_at + delay).await;
                }
                if self.get_last_activity(raft) != activity {
                    continue;
                }
            }
            // The only voter needs no second campaign, which would just supersede the first.
            let is_redundant = is_only_voter && view.role == Role::Candidate;
            if may_campaign && self.context.may_campaign() && !is_redundant {
                if is_only_voter && !self.context.stores.log.is_verified() {
                    skip_terms(self.context, raft, view.term).await;
                }
                self.context.quorum.clear_pre_votes();
                if raft.trigger().elect(true).await.is_err() {
                    return;
                }
            }
            let jitter = (self.context.runtime.random.generate_u64() % 1000) as f64 / 1000.0;
            sleep(config.leader_lease.mul_f64(0.5 + jitter) * backoff_factor).await;
        }
    }

    async fn may_campaign(&self) -> bool {
        self.context.stores.log.is_verified()
            || may_campaign_unverified(self.context, self.discovery).await
    }

    /// Returns when this node last heard from a leader or granted a vote.
    fn get_last_activity(&self, raft: &Raft) -> Option<RaftInstant> {
        let contact = raft.metrics().borrow_watched().last_leader_contact;
        contact.map(|time| time.into_inner()).max(self.votes.get_last_grants().vote)
    }

    /// Whether there is evidence, beyond silence, that `leader_id` no longer leads.
    async fn is_leader_gone(&self, view: &ClusterView, leader_id: Option<NodeId>) -> bool {
        let config = &self.context.config.raft;
        let Some(leader) = leader_id.and_then(|id| view.members.get(&id)) else {
            return true;
        };
        let probe_timeout = config.election_timeout.saturating_sub(config.leader_lease);
        match self.discovery.describe_peer(&leader.address, probe_timeout).await {
            Ok(peer) => Some(peer.view.node_id) != leader_id || peer.view.role != Role::Leader,
            Err(error) => !matches!(error, CallError::Timeout(_)),
        }
    }
}

/// Returns this node's delay in a campaign order that all voters compute alike and that rotates
/// with the term. The first delay covers the differences between the voters' lease expiries.
fn compute_stagger(view: &ClusterView, leader_id: Option<NodeId>, step: Duration) -> Duration {
    let candidates: Vec<_> =
        view.members.keys().filter(|id| view.is_voter(**id) && Some(**id) != leader_id).collect();
    let rank = candidates
        .iter()
        .position(|id| **id == view.node_id)
        .map_or(0, |index| (index as u64 + view.term) % candidates.len() as u64);
    step / 5 + step * rank as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voters_other_than_the_leader_campaign_one_step_apart_in_an_order_that_rotates() {
        let members = (1..=6).map(|id| (id, Default::default())).collect();
        let view =
            ClusterView { members, voter_sets: vec![(1..=5).collect()], ..Default::default() };
        let list_delays = |term| {
            [1, 3, 4, 5].map(|node_id| {
                let view = ClusterView { node_id, term, ..view.clone() };
                compute_stagger(&view, Some(2), Duration::from_millis(50)).as_millis()
            })
        };
        assert_eq!([list_delays(4), list_delays(5)], [[10, 60, 110, 160], [60, 110, 160, 10]]);
    }
}
