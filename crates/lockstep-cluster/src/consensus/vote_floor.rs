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
use super::storage::raise_term;
use super::types::LogId;

/// The result of asking every peer once.
struct Survey {
    term: u64,
    last_log_id: Option<LogId>,
    /// Whether the peers that answered intersect every quorum that contained this node.
    is_conclusive: bool,
}

impl Shared {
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

    /// Returns once this node's log has reached the floor. Until then the floor follows the peers
    /// that still answer, because a dead leader's uncommitted entries may never arrive.
    pub async fn lower_vote_floor(&self) {
        let mut last_conclusive_at = Instant::now();
        while *self.vote_floor.lock() > self.stores.get_last_log_id() {
            sleep(self.config.raft.heartbeat_interval * 2).await;
            let survey = self.survey_peers().await;
            if survey.is_conclusive {
                last_conclusive_at = Instant::now();
            } else if last_conclusive_at.elapsed() < self.config.raft.vote_floor_timeout {
                continue;
            }
            let mut floor = self.vote_floor.lock();
            *floor = survey.last_log_id.min(*floor);
        }
        *self.vote_floor.lock() = None;
    }

    async fn survey_peers(&self) -> Survey {
        let own_view = self.get_view();
        // This node's membership may be as old as its disk, so the longest log's is used.
        let mut newest = (self.stores.get_last_log_id(), own_view.clone());
        let mut peers = BTreeMap::<NodeId, NodeDescription>::new();
        let mut asked_addresses = BTreeSet::from([self.config.get_own_address().to_owned()]);
        let mut addresses = self.list_known_addresses();
        let is_conclusive = |view: &super::ClusterView, peers: &BTreeMap<NodeId, _>| {
            let responders = peers.keys().copied().collect();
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
        Survey {
            term: voters.clone().map(|peer| peer.term).max().unwrap_or(0),
            last_log_id: voters.filter_map(|peer| peer.last_log_id).max(),
            is_conclusive: is_conclusive(&newest.1, &peers),
        }
    }
}

/// Whether `own_id` and the voters that did not respond are fewer than half of each voter set.
/// Exactly half is not enough: openraft adds or removes one voter without a joint configuration,
/// so half of an even set may have committed entries in a successor that no responder has seen.
fn intersects_every_quorum(
    voter_sets: &[BTreeSet<NodeId>],
    own_id: NodeId,
    responders: &BTreeSet<NodeId>,
) -> bool {
    !voter_sets.is_empty()
        && voter_sets.iter().all(|voters| {
            let unknown: Vec<_> =
                voters.iter().filter(|id| **id == own_id || !responders.contains(id)).collect();
            unknown.len() * 2 < voters.len() || unknown == [&own_id]
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_responders(voter_sets: &[&[NodeId]], responders: &[NodeId]) -> bool {
        let sets: Vec<_> = voter_sets.iter().map(|set| set.iter().copied().collect()).collect();
        intersects_every_quorum(&sets, 1, &responders.iter().copied().collect())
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
}
