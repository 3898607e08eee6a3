//! The vote floor (I12): protection against a disk that was restored from an old image.
//!
//! Such a node has forgotten votes and acknowledgements. Every quorum that it took part in also
//! contains one of the peers that it asks at startup, so their highest term and their longest log
//! bound what it may have forgotten. It raises its own term before Raft starts, and helps to elect
//! no log that is shorter than theirs.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use lockstep_types::NodeId;
use tokio::time::{Instant, sleep};

use super::discovery::NodeDescription;
use super::handle::Shared;
use super::log_copy::LogTail;
use super::storage::raise_term;
use super::types::LogId;

/// A node below its floor copies a peer's log after this many election timeouts without a leader.
const LOG_COPY_ELECTION_TIMEOUTS: u32 = 4;

/// The result of asking every peer once.
struct Survey {
    term: u64,
    last_log_id: Option<LogId>,
    /// The address of the voter whose log ends with `last_log_id`, unless that voter has a leader.
    longest_log_address: Option<String>,
    /// Whether the peers that answered intersect every quorum that contained this node.
    is_conclusive: bool,
}

impl Shared {
    pub fn is_below_vote_floor(&self) -> bool {
        *self.vote_floor.lock() > self.stores.get_last_log_id()
    }

    /// Runs before Raft starts.
    pub async fn establish_vote_floor(&self) {
        let deadline = Instant::now() + self.config.raft.vote_floor_timeout;
        let mut survey = self.survey_peers().await;
        let mut term = survey.term;
        while !survey.is_conclusive && Instant::now() < deadline {
            sleep(self.config.raft.heartbeat_interval).await;
            survey = self.survey_peers().await;
            term = term.max(survey.term);
        }
        if !survey.is_conclusive {
            tracing::warn!("too few peers answered to rule out a rollback; trusting the disk");
        }
        *self.vote_floor.lock() = survey.last_log_id;
        if term > self.get_view().term {
            self.stores.log.update_log(|log| raise_term(log, term)).await;
        }
    }

    /// Returns `None` once this node's log has reached the floor. Until then the floor follows the
    /// peers that still answer, because a dead leader's uncommitted entries may never arrive.
    /// Returns a peer's entries if no leader emerges to send them.
    pub async fn lower_vote_floor(&self) -> Option<LogTail> {
        let copy_timeout = self.config.raft.election_timeout * LOG_COPY_ELECTION_TIMEOUTS;
        let started_at = Instant::now();
        let mut last_conclusive_at = started_at;
        while self.is_below_vote_floor() {
            sleep(self.config.raft.heartbeat_interval * 2).await;
            let survey = self.survey_peers().await;
            let leaderless_since = self.leaderless_since.lock().map(|since| since.max(started_at));
            if leaderless_since.is_some_and(|since| since.elapsed() >= copy_timeout)
                && let Some(address) = &survey.longest_log_address
                && let Some(tail) = self.fetch_log_tail(address).await
            {
                return Some(tail);
            }
            if survey.is_conclusive {
                last_conclusive_at = Instant::now();
            } else if last_conclusive_at.elapsed() < self.config.raft.vote_floor_timeout {
                continue;
            }
            let mut floor = self.vote_floor.lock();
            *floor = survey.last_log_id.min(*floor);
        }
        *self.vote_floor.lock() = None;
        None
    }

    async fn survey_peers(&self) -> Survey {
        let own_view = self.get_view();
        // This node's membership may be as old as its disk, so the longest log's is used.
        let mut newest = (self.stores.get_last_log_id(), own_view.clone());
        let mut peers = BTreeMap::<NodeId, NodeDescription>::new();
        let mut asked_addresses = BTreeSet::from([self.config.get_own_address().to_owned()]);
        let mut addresses = self.list_known_addresses();
        let is_conclusive =
            |view: &super::ClusterView, peers: &BTreeMap<NodeId, NodeDescription>| {
                let responders =
                    peers.iter().map(|(id, peer)| (*id, peer.has_reached_vote_floor)).collect();
                // Among at most two voters, this node and one promoted learner may have been a majority
                // that the other voter has not seen.
                let needs_learners = view.voter_sets.iter().any(|voters| voters.len() <= 2);
                let has_responded = |id: &NodeId| *id == own_view.node_id || peers.contains_key(id);
                intersects_every_quorum(&view.voter_sets, own_view.node_id, &responders)
                    && (!needs_learners || view.members.keys().all(has_responded))
            };
        'survey: while !addresses.is_empty() {
            asked_addresses.extend(addresses.iter().cloned());
            let mut replies = self.describe_peers(addresses);
            while let Some((_, reply)) = replies.next().await {
                let Some(peer) = reply.ok().filter(|peer| peer.cluster_id.is_some()) else {
                    continue;
                };
                if peer.last_log_id > newest.0 {
                    newest = (peer.last_log_id, peer.view.clone());
                }
                peers.insert(peer.view.node_id, peer);
                if is_conclusive(&newest.1, &peers) {
                    break 'survey;
                }
            }
            let member_addresses = newest.1.members.values().map(|member| member.address.clone());
            addresses = member_addresses.filter(|a| !asked_addresses.contains(a)).collect();
        }
        // A learner never campaigns, so its uncommitted entries must not block an election.
        let voters = peers.values().filter(|peer| newest.1.is_voter(peer.view.node_id));
        let longest = voters.clone().max_by_key(|peer| peer.last_log_id);
        Survey {
            term: voters.map(|peer| peer.term).max().unwrap_or(0),
            last_log_id: longest.and_then(|peer| peer.last_log_id),
            longest_log_address: longest
                .filter(|peer| peer.view.leader_id.is_none())
                .map(|peer| peer.member.address.clone()),
            is_conclusive: is_conclusive(&newest.1, &peers),
        }
    }
}

/// Whether the voters that may hide an entry are fewer than half of each voter set. Those are
/// `own_id`, the silent voters, and as many responders below their own floor (`false` in
/// `responders`) as can be rolled back together with `own_id` in a minority.
///
/// Exactly half is not enough: openraft adds or removes one voter without a joint configuration,
/// so half of an even set may have committed entries in a successor that no responder has seen.
fn intersects_every_quorum(
    voter_sets: &[BTreeSet<NodeId>],
    own_id: NodeId,
    responders: &BTreeMap<NodeId, bool>,
) -> bool {
    !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| {
            let count_peers = |reply: Option<&bool>| {
                voters.iter().filter(|id| **id != own_id && responders.get(id) == reply).count()
            };
            let other_rollback_limit = (voters.len().saturating_sub(1) / 2).saturating_sub(1);
            let peer_count =
                count_peers(None) + count_peers(Some(&false)).min(other_rollback_limit);
            peer_count == 0
                || (peer_count + usize::from(voters.contains(&own_id))) * 2 < voters.len()
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_responders(voter_sets: &[&[NodeId]], responders: &[NodeId]) -> bool {
        let sets: Vec<_> = voter_sets.iter().map(|set| set.iter().copied().collect()).collect();
        intersects_every_quorum(&sets, 1, &responders.iter().map(|id| (*id, true)).collect())
    }

    #[test]
    fn survey_needs_a_responder_in_every_quorum() {
        assert!(check_responders(&[&[1]], &[]));
        assert!(!check_responders(&[&[1, 2, 3]], &[2]));
        assert!(check_responders(&[&[1, 2, 3]], &[2, 3]));
        assert!(!check_responders(&[&[1, 2, 3, 4, 5]], &[1, 2, 3, 9]));
        assert!(check_responders(&[&[1, 2, 3, 4, 5]], &[2, 3, 4]));
        assert!(!check_responders(&[&[1, 2, 3], &[1, 4, 5]], &[2, 3, 4]));
        assert!(!check_responders(&[&[1, 2, 3, 4]], &[2, 3]));
        assert!(!check_responders(&[], &[2, 3]));
    }

    #[test]
    fn responder_below_its_own_floor_may_be_rolled_back_too() {
        let check = |voter_count: NodeId, responders: &[(NodeId, bool)]| {
            let voter_sets = [(1..=voter_count).collect()];
            intersects_every_quorum(&voter_sets, 1, &responders.iter().copied().collect())
        };
        assert!(!check(5, &[(2, false), (3, true), (4, true)]));
        assert!(check(5, &[(2, false), (3, false), (4, false), (5, false)]));
        assert!(check(3, &[(2, false), (3, false)]));
    }
}
