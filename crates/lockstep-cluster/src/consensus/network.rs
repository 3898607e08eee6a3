//! Raft messages between peers, with the checks that precede their delivery to openraft.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{Instant, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Member;
use super::handle::Shared;
use super::replication::{AppendEntries, AppendResponse};
use super::storage::{Snapshot, SnapshotData};
use super::types::{LogId, Raft, RaftInstant, RaftTypes, Vote};

/// Why a node did not pass a message to its Raft instance.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Rejection {
    #[error("the node does not run Raft under the addressed id")]
    NotRunning,
    #[error("the node is below its vote floor, has just voted, has a failing disk or is stopping")]
    Abstaining,
    #[error("the node has lost entries that it had acknowledged")]
    LogReverted,
    #[error("the node is still installing an earlier snapshot")]
    InstallingSnapshot,
    #[error("the message is inconsistent or out of order")]
    InvalidMessage,
}

/// A message for one Raft id. An address can outlive an id (I11), so the receiver checks it.
#[derive(Serialize, Deserialize)]
pub(super) struct Addressed<M> {
    target_id: NodeId,
    message: M,
}

pub(super) trait RaftMessage: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    const SERVICE: &'static str;
    const LANE: Lane = Lane::Raft;

    fn handle_message(
        self,
        shared: &Shared,
        raft: Raft,
    ) -> impl Future<Output = Result<Self::Reply, Rejection>> + Send;
}

impl<M: RaftMessage> Request for Addressed<M> {
    type Response = Result<M::Reply, Rejection>;
    const SERVICE: &'static str = M::SERVICE;
    const LANE: Lane = M::LANE;
}

#[derive(Serialize, Deserialize)]
struct RequestVote {
    request: VoteRequest<RaftTypes>,
    is_pre_vote: bool,
}

impl RaftMessage for RequestVote {
    type Reply = VoteResponse<RaftTypes>;
    const SERVICE: &'static str = "raft.vote";

    async fn handle_message(self, shared: &Shared, raft: Raft) -> Result<Self::Reply, Rejection> {
        if self.request.last_log_id < *shared.vote_floor.lock() {
            return Err(Rejection::Abstaining);
        }
        // The candidate that has this node's vote may have won, and not yet sent a heartbeat.
        let lease = shared.config.raft.leader_lease;
        if self.is_pre_vote && shared.last_grants.lock().vote.is_some_and(|at| at.elapsed() < lease)
        {
            return Err(Rejection::Abstaining);
        }
        let response = match self.is_pre_vote {
            true => raft.pre_vote(self.request).await,
            false => raft.vote(self.request).await,
        };
        let response = response.map_err(|_| Rejection::NotRunning)?;
        if response.vote_granted {
            let mut grants = shared.last_grants.lock();
            let grant = if self.is_pre_vote { &mut grants.pre_vote } else { &mut grants.vote };
            *grant = Some(RaftInstant::now());
        }
        Ok(response)
    }
}

impl RaftMessage for TransferLeaderRequest<RaftTypes> {
    type Reply = TransferLeaderResponse<RaftTypes>;
    const SERVICE: &'static str = "raft.transfer_leader";

    async fn handle_message(self, shared: &Shared, raft: Raft) -> Result<Self::Reply, Rejection> {
        if self.to_node_id() == raft.node_id() && !shared.may_campaign() {
            return Err(Rejection::Abstaining);
        }
        // openraft waits only one lease for the log to sync, and the leader has already stopped.
        let started_at = RaftInstant::now();
        loop {
            let reply = raft.handle_transfer_leader(self.clone()).await;
            let is_syncing = matches!(reply, Ok(Err(TransferLeaderError::LogNotFlushed { .. })));
            if !is_syncing || started_at.elapsed() >= shared.config.raft.call_timeout {
                return reply.map_err(|_| Rejection::NotRunning);
            }
        }
    }
}

impl Shared {
    pub fn register_raft_services(self: &Arc<Self>) {
        self.register_message::<AppendEntries>();
        self.register_message::<RequestVote>();
        self.register_message::<TransferLeaderRequest<RaftTypes>>();
    }

    pub fn register_message<M: RaftMessage>(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.register_service(move |Addressed::<M> { target_id, message }| {
            let shared = shared.clone();
            async move {
                let raft = shared.get_raft().filter(|raft| *raft.node_id() == target_id);
                message.handle_message(&shared, raft.ok_or(Rejection::NotRunning)?).await
            }
        });
    }
}

/// A term in which this node led, and the last entry that a follower acknowledged in it.
type Acknowledgement = Arc<Mutex<(u64, Option<LogId>)>>;

pub(super) struct RaftNetwork {
    shared: Arc<Shared>,
    acknowledgements: BTreeMap<NodeId, Acknowledgement>,
}

impl RaftNetwork {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, acknowledgements: BTreeMap::new() }
    }
}

impl RaftNetworkFactory<RaftTypes> for RaftNetwork {
    type Network = PeerClient;

    async fn new_client(&mut self, target_id: NodeId, member: &Member) -> PeerClient {
        PeerClient {
            shared: self.shared.clone(),
            target_id,
            address: member.address.clone(),
            acknowledgement: self.acknowledgements.entry(target_id).or_default().clone(),
            next_heartbeat_at: None,
        }
    }

    async fn new_heartbeat_client(&mut self, target_id: NodeId, member: &Member) -> PeerClient {
        let client = self.new_client(target_id, member).await;
        PeerClient { next_heartbeat_at: Some(tokio::time::Instant::now()), ..client }
    }
}

pub(super) struct PeerClient {
    pub shared: Arc<Shared>,
    pub target_id: NodeId,
    address: String,
    pub acknowledgement: Acknowledgement,
    /// The earliest time of the next heartbeat to a read replica. `None` unless the client sends
    /// heartbeats.
    pub next_heartbeat_at: Option<tokio::time::Instant>,
}

pub(super) fn build_rpc_error(error: impl std::error::Error + 'static) -> RPCError<RaftTypes> {
    RPCError::Unreachable(Unreachable::new(&error))
}

impl PeerClient {
    pub async fn send_message<M: RaftMessage>(
        &self,
        message: M,
        timeout: Duration,
    ) -> Result<M::Reply, RPCError<RaftTypes>> {
        let request = Addressed { target_id: self.target_id, message };
        let view = self.shared.get_view();
        let address =
            view.members.get(&self.target_id).map_or(&self.address, |member| &member.address);
        let response = self.shared.endpoint.call(address, &request, timeout).await;
        response.map_err(build_rpc_error)?.map_err(build_rpc_error)
    }
}

impl RaftNetworkV2<RaftTypes> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _option: RPCOption,
    ) -> AppendResponse {
        self.send_entries(request, false).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendResponse>, RPCError<RaftTypes>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        Box::pin(async { Ok(self.replicate_entries(requests).await) })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let timeout = self.shared.config.raft.call_timeout;
        self.send_message(RequestVote { request, is_pre_vote: false }, timeout).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        let timeout = self.shared.config.raft.election_timeout;
        self.send_message(RequestVote { request, is_pre_vote: true }, timeout).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot.meta.last_log_id) => Ok(result?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<RaftTypes>, RPCError<RaftTypes>> {
        self.send_message(request, self.shared.config.raft.call_timeout).await
    }
}
