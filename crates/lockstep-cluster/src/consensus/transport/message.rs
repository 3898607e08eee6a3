//! The envelope of every Raft message and of its reply.

use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use openraft::errors::{RPCError, Unreachable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::consensus::context::Context;
use crate::consensus::quorum::{Process, Round, SendPoint};
use crate::consensus::storage::Raft;
use crate::consensus::types::{LogId, RaftTypes};

/// Why a node did not pass a message to its Raft instance.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Rejection {
    #[error("the node does not run Raft")]
    NotRunning,
    #[error("the node `{name}` runs under another id")]
    OtherId {
        name: String,
        /// The end of its log, if that log makes it a voter.
        last_log_id_as_voter: Option<LogId>,
    },
    #[error("the node has already voted, has a failing disk, is unverified or is stopping")]
    Declined,
    #[error("the node has lost entries that it had acknowledged")]
    LogReverted,
    #[error("the node has applied entries that the leader lacks")]
    HistoryForked,
    #[error("the node is still installing an earlier snapshot")]
    InstallingSnapshot,
    #[error("the message is inconsistent or out of order")]
    InvalidMessage,
}

/// A message for one Raft id. An address can outlive an id, so the receiver checks it.
#[derive(Serialize, Deserialize)]
struct Addressed<M> {
    target_id: NodeId,
    message: M,
}

#[derive(Serialize, Deserialize)]
struct Answer<R> {
    process: Process,
    result: Result<R, Rejection>,
}

pub(super) trait RaftMessage: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const SERVICE: &'static str;
    const LANE: Lane = Lane::Raft;

    /// Returns the round and the term in which the reply counts.
    fn get_round(&self) -> Option<(Round, u64)> {
        None
    }
}

impl<M: RaftMessage> Request for Addressed<M> {
    type Response = Answer<M::Reply>;
    const SERVICE: &'static str = M::SERVICE;
    const LANE: Lane = M::LANE;
}

/// Passes each message `M` for this node's running Raft instance to `handler`.
pub(super) fn register_handler<M, S, F>(
    context: &Arc<Context>,
    state: &Arc<S>,
    handler: fn(Arc<S>, Raft, M) -> F,
) where
    M: RaftMessage,
    S: Send + Sync + 'static,
    F: Future<Output = Result<M::Reply, Rejection>> + Send + 'static,
{
    let (endpoint, context, state) = (&context.endpoint, context.clone(), state.clone());
    endpoint.register_service(move |Addressed::<M> { target_id, message }| {
        // A node that is verified while it handles the message may have answered by its old log.
        let process = context.quorum.get_own_process();
        let raft = select_raft(&context, target_id);
        let reply = raft.map(|raft| handler(state.clone(), raft, message));
        async move { Answer { process, result: async { reply?.await }.await } }
    });
}

fn select_raft(context: &Context, target_id: NodeId) -> Result<Raft, Rejection> {
    let raft = context.get_raft().ok_or(Rejection::NotRunning)?;
    if *raft.node_id() == target_id {
        return Ok(raft);
    }
    let is_voter =
        context.stores.find_last_membership().voter_ids().any(|id| id == *raft.node_id());
    let last_log_id_as_voter = context.stores.get_last_log_id().filter(|_| is_voter);
    Err(Rejection::OtherId { name: context.config.name.clone(), last_log_id_as_voter })
}

pub(super) fn build_rpc_error(error: impl std::error::Error + 'static) -> RPCError<RaftTypes> {
    RPCError::Unreachable(Unreachable::new(&error))
}

/// A reply with its sender, and the moment at which the request was sent.
pub(super) struct Received<R> {
    pub reply: R,
    pub process: Process,
    pub sent: SendPoint,
}

/// One Raft id, as a target of this node's messages.
pub(super) struct Peer {
    pub context: Arc<Context>,
    pub id: NodeId,
    pub name: String,
    /// Used once the view no longer lists the id.
    pub address: String,
}

impl Peer {
    pub async fn send_message<M: RaftMessage>(
        &self,
        message: M,
        timeout: Duration,
    ) -> Result<Received<M::Reply>, RPCError<RaftTypes>> {
        let Context { endpoint, quorum, .. } = &*self.context;
        let round = message.get_round();
        let request = Addressed { target_id: self.id, message };
        let view = self.context.get_view();
        let address = view.members.get(&self.id).map_or(&self.address, |member| &member.address);
        let sent = quorum.get_send_point();
        let answer = endpoint.call(address, &request, timeout).await;
        let Answer { process, result } = answer.map_err(build_rpc_error)?;
        match &result {
            // Once the new id is a voter, its disk no longer counts as faulty, and a log that is
            // behind its own must not take it for an empty machine.
            Err(Rejection::OtherId { name, last_log_id_as_voter })
                if *name == self.name && *last_log_id_as_voter <= sent.last_log_id =>
            {
                quorum.record_contact(self.id, process, true);
                if let Some(round) = round {
                    let matched = sent.last_log_id.filter(|_| round.0 == Round::Leadership);
                    quorum.record_grant((self.id, process), round, sent, matched);
                }
            }
            Err(Rejection::OtherId { .. } | Rejection::NotRunning) => {}
            _ => quorum.record_contact(self.id, process, false),
        }
        Ok(Received { reply: result.map_err(build_rpc_error)?, process, sent })
    }
}
