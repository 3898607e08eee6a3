//! Votes, pre-votes and leadership transfers.

use std::sync::Arc;

use openraft::Instant;
use openraft::errors::RPCError;
use openraft::raft::{
    TransferLeaderError, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::message::{Peer, RaftMessage, Received, Rejection, build_rpc_error, register_handler};
use crate::consensus::context::Context;
use crate::consensus::quorum::Round;
use crate::consensus::quorum::Tolerance;
use crate::consensus::storage::{NO_CANDIDATE_ID, Raft};
use crate::consensus::types::{RaftInstant, RaftTypes, Vote};

/// Two histories that continue one disk image share a term with a probability of one in this many.
const TERM_CHOICE_COUNT: u64 = 1_000_000;

#[derive(Serialize, Deserialize)]
struct RequestVote {
    request: VoteRequest<RaftTypes>,
    is_pre_vote: bool,
}

impl RaftMessage for RequestVote {
    type Reply = VoteResponse<RaftTypes>;
    const SERVICE: &'static str = "raft.vote";

    fn get_round(&self) -> Option<(Round, u64)> {
        let round = if self.is_pre_vote { Round::PreVote } else { Round::Vote };
        Some((round, self.request.vote.leader_id.term))
    }
}

impl RaftMessage for TransferLeaderRequest<RaftTypes> {
    type Reply = TransferLeaderResponse<RaftTypes>;
    const SERVICE: &'static str = "raft.transfer_leader";
}

/// When this node last supported another candidate.
#[derive(Clone, Copy, Default)]
pub struct LastGrants {
    pub pre_vote: Option<RaftInstant>,
    pub vote: Option<RaftInstant>,
}

pub struct VoteHandler {
    context: Arc<Context>,
    last_grants: Mutex<LastGrants>,
    /// The newest term in which this node may have granted a vote. A candidate whose disk was rolled
    /// back can campaign in one term twice, and openraft would elect it twice.
    last_granted_term: tokio::sync::Mutex<u64>,
}

impl VoteHandler {
    pub(super) fn register(context: &Arc<Context>) -> Arc<Self> {
        let handler = Arc::new(Self {
            context: context.clone(),
            last_grants: Mutex::default(),
            last_granted_term: context.stores.log.read_log(|log| log.header.get_term()).into(),
        });
        register_handler(context, &handler, Self::handle_vote);
        register_handler(context, &handler, Self::handle_transfer);
        handler
    }

    pub fn get_last_grants(&self) -> LastGrants {
        *self.last_grants.lock()
    }

    async fn handle_vote(
        self: Arc<Self>,
        raft: Raft,
        message: RequestVote,
    ) -> Result<VoteResponse<RaftTypes>, Rejection> {
        let RequestVote { request, is_pre_vote } = message;
        if is_pre_vote {
            // The candidate that has this node's vote may have won, and not yet sent a heartbeat.
            let lease = self.context.config.raft.leader_lease;
            if self.get_last_grants().vote.is_some_and(|at| at.elapsed() < lease) {
                return Err(Rejection::Declined);
            }
            let response = raft.pre_vote(request).await.map_err(|_| Rejection::NotRunning)?;
            if response.vote_granted {
                self.last_grants.lock().pre_vote = Some(RaftInstant::now());
            }
            return Ok(response);
        }
        let term = request.vote.leader_id.term;
        let mut last_granted_term = self.last_granted_term.lock().await;
        let mut response = raft.vote(request).await.map_err(|_| {
            *last_granted_term = term.max(*last_granted_term);
            Rejection::NotRunning
        })?;
        response.vote_granted &= term > *last_granted_term;
        if response.vote_granted {
            *last_granted_term = term;
            self.last_grants.lock().vote = Some(RaftInstant::now());
        }
        Ok(response)
    }

    async fn handle_transfer(
        self: Arc<Self>,
        raft: Raft,
        request: TransferLeaderRequest<RaftTypes>,
    ) -> Result<TransferLeaderResponse<RaftTypes>, Rejection> {
        let context = &self.context;
        if request.to_node_id() == raft.node_id()
            && !(context.may_campaign() && context.stores.log.is_verified())
        {
            return Err(Rejection::Declined);
        }
        // openraft waits only one lease for the log to sync, and the leader has already stopped.
        let started_at = RaftInstant::now();
        loop {
            let reply = raft.handle_transfer_leader(request.clone()).await;
            let is_syncing = matches!(reply, Ok(Err(TransferLeaderError::LogNotFlushed { .. })));
            if !is_syncing || started_at.elapsed() >= context.config.raft.call_timeout {
                return reply.map_err(|_| Rejection::NotRunning);
            }
        }
    }
}

/// Returns a refusal at once, and a granted vote only once the granted votes form a quorum.
pub(super) async fn request_vote(
    peer: &Peer,
    request: VoteRequest<RaftTypes>,
    is_pre_vote: bool,
) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
    let Context { config, quorum, stores, .. } = &*peer.context;
    let call_timeout =
        if is_pre_vote { config.raft.election_timeout } else { config.raft.call_timeout };
    let message = RequestVote { request, is_pre_vote };
    let (round, term) = message.get_round().expect("a vote belongs to a round");
    let Received { reply, process, sent } = peer.send_message(message, call_timeout).await?;
    if reply.vote_granted {
        quorum.record_grant((peer.id, process), (round, term), sent, None);
        let grants = quorum.wait_for_grants(round, term, 0);
        timeout(call_timeout, grants).await.map_err(build_rpc_error)?;
        // The granted pre-votes show that a higher term deposes no leader.
        if is_pre_vote
            && !(process.is_verified && stores.log.is_verified())
            && let Some(raft) = peer.context.get_raft()
            && skip_terms(&peer.context, &raft, term - 1).await
        {
            quorum.clear_pre_votes();
            drop(raft.trigger().elect(true).await);
            return Err(build_rpc_error(Rejection::Declined));
        }
    }
    Ok(reply)
}

/// Leaves `term` for a random later one, unless this node has left it or reached it that way.
/// Returns whether it has tried to.
///
/// A log id holds only a term and an index. If the unverified disks of an election are old images,
/// the next term may already have had a leader, and only a different term reveals the fork.
pub async fn skip_terms(context: &Context, raft: &Raft, term: u64) -> bool {
    let Context { quorum, stores, .. } = context;
    let stored = stores.log.read_log(|log| log.header.vote).map(|vote| vote.leader_id);
    let is_due = stored.is_some_and(|id| id.term == term && id.voted_for != NO_CANDIDATE_ID);
    if is_due {
        // Concurrent calls select the same term.
        let may_fork = quorum.get_tolerance() == Tolerance::Single;
        let min_count = if may_fork { lockstep_tasks::TERMS_PER_EPOCH } else { 1 };
        let skipped_count = min_count + quorum.get_own_process().id % TERM_CHOICE_COUNT;
        let vote = Vote::new(term + skipped_count, NO_CANDIDATE_ID);
        drop(raft.vote(VoteRequest::new(vote, stores.get_last_log_id())).await);
    }
    is_due
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::supervisor::build_openraft_config;
    use crate::consensus::test_node::{OWN_ID, TERM, TestNode};
    use crate::consensus::transport::{RaftNetwork, Receiver};
    use crate::consensus::types::build_log_id;

    async fn start_raft(node: &TestNode) -> (Arc<VoteHandler>, Raft) {
        let (context, receiver) = (&node.context, Receiver::register(&node.context));
        let mut config = build_openraft_config(&context.config.raft).unwrap();
        // openraft's own lease then refuses no vote.
        (config.heartbeat_interval, config.election_timeout_min) = (1, 2);
        config.election_timeout_max = 3;
        let network = RaftNetwork::new(context.clone(), receiver.snapshots.clone());
        let state_machine = context.stores.state.acquire_state_machine(None).await;
        let raft =
            Raft::new(OWN_ID, config.into(), network, context.stores.log.clone(), state_machine);
        (receiver.votes.clone(), raft.await.unwrap())
    }

    #[tokio::test]
    async fn one_vote_is_granted_in_a_term_even_to_the_same_candidate() {
        let node = TestNode::start(true).await;
        let (handler, raft) = start_raft(&node).await;
        let request_vote = async |term, last_index, is_pre_vote| {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            let request = VoteRequest::new(Vote::new(term, 2), Some(build_log_id(1, last_index)));
            let response =
                handler.clone().handle_vote(raft.clone(), RequestVote { request, is_pre_vote });
            response.await.is_ok_and(|response| response.vote_granted)
        };
        assert!(!request_vote(TERM + 1, 0, false).await, "the candidate's log is behind");
        assert!(handler.get_last_grants().vote.is_none());
        assert!(request_vote(TERM + 2, 1, true).await);
        assert!(request_vote(TERM + 2, 1, false).await);
        assert!(!request_vote(TERM + 2, 1, false).await);
        let grants = handler.get_last_grants();
        assert!(grants.pre_vote.is_some() && grants.pre_vote < grants.vote);
        // A time in the future keeps the vote recent, however slowly the test runs.
        handler.last_grants.lock().vote =
            grants.vote.map(|at| at + std::time::Duration::from_secs(3600));
        assert!(!request_vote(TERM + 3, 1, true).await, "the candidate with the vote may have won");
    }

    #[tokio::test]
    async fn unverified_or_stopping_node_declines_the_leadership() {
        for (is_verified, is_stopping) in [(true, false), (false, false), (true, true)] {
            let node = TestNode::start(is_verified).await;
            node.context.is_shutting_down.store(is_stopping, std::sync::atomic::Ordering::Relaxed);
            let (handler, raft) = start_raft(&node).await;
            for target_id in [3, OWN_ID] {
                let request =
                    TransferLeaderRequest::new(Vote::new_committed(TERM, 2), target_id, None);
                let result = handler.clone().handle_transfer(raft.clone(), request).await;
                let expected = target_id == OWN_ID && (is_stopping || !is_verified);
                assert_eq!(matches!(result, Err(Rejection::Declined)), expected);
            }
        }
    }
}
