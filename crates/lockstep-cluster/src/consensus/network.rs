//! Raft messages between peers, with the checks that precede their delivery to openraft.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderError, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{Instant, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Member;
use super::handle::Shared;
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
struct AppendEntries {
    request: AppendEntriesRequest<RaftTypes>,
    /// The last entry that the target had acknowledged to the sender before this message.
    acknowledged: Option<LogId>,
}

/// The serializable form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
enum AppendReply {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl RaftMessage for AppendEntries {
    type Reply = AppendReply;
    const SERVICE: &'static str = "raft.append";

    async fn handle_message(self, shared: &Shared, raft: Raft) -> Result<AppendReply, Rejection> {
        let Self { request, acknowledged } = self;
        let expected_indexes = request.prev_log_id.next_index()..;
        if request.entries.iter().zip(expected_indexes).any(|(e, index)| e.log_id.index != index) {
            return Err(Rejection::InvalidMessage);
        }
        // Only a later leader may truncate acknowledged entries, so the vote is read second.
        if shared.stores.get_last_log_id() < acknowledged
            && shared.stores.log.read_log(|log| log.header.vote) <= Some(request.vote)
        {
            shared.retired_id.send_replace(Some(*raft.node_id()));
            return Err(Rejection::LogReverted);
        }
        Ok(match raft.append_entries(request).await.map_err(|_| Rejection::NotRunning)? {
            Ok(log_id) => AppendReply::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                AppendReply::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => AppendReply::HigherVote(vote),
        })
    }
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
            delivered_commit: None,
        }
    }

    async fn new_heartbeat_client(&mut self, target_id: NodeId, member: &Member) -> PeerClient {
        let client = self.new_client(target_id, member).await;
        PeerClient { next_heartbeat_at: Some(tokio::time::Instant::now()), ..client }
    }
}

pub(super) struct PeerClient {
    pub shared: Arc<Shared>,
    target_id: NodeId,
    address: String,
    acknowledgement: Acknowledgement,
    /// The earliest time of the next heartbeat to a read replica. `None` unless the client sends
    /// heartbeats.
    next_heartbeat_at: Option<tokio::time::Instant>,
    /// The last entry that a read replica holds and knows to be committed.
    delivered_commit: Option<LogId>,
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

    /// No quorum contains a read replica, so its messages yield to those of the voters. It gets an
    /// entry after the commit, in one message instead of two, and no heartbeat for each read index.
    async fn append_to_read_replica(
        &mut self,
        mut request: AppendEntriesRequest<RaftTypes>,
    ) -> Result<AppendResult<RaftTypes>, RPCError<RaftTypes>> {
        let heartbeat_interval = self.shared.config.raft.heartbeat_interval;
        if let Some(next_heartbeat_at) = &mut self.next_heartbeat_at {
            tokio::time::sleep_until(*next_heartbeat_at).await;
            *next_heartbeat_at = tokio::time::Instant::now() + heartbeat_interval * 2;
        } else if let Some(last) = request.entries.last().map(|entry| entry.log_id) {
            let mut applied = self.shared.stores.state.watch_applied();
            // A position of a later term may belong to a log that has replaced these entries.
            let term = request.vote.leader_id.term;
            let committed =
                applied.wait_for(|position| position.term == term && position.index >= last.index);
            if tokio::time::timeout(heartbeat_interval, committed).await.is_ok() {
                request.leader_commit = request.leader_commit.max(Some(last));
            }
        } else if self.delivered_commit.is_some() && self.delivered_commit == request.prev_log_id {
            return Ok(Ok(request.prev_log_id));
        }
        let leader_commit = request.leader_commit;
        let result = self.send_entries(request).await?;
        self.delivered_commit = result.as_ref().map_or(None, |matched| leader_commit.min(*matched));
        Ok(result)
    }

    async fn send_entries(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
    ) -> Result<AppendResult<RaftTypes>, RPCError<RaftTypes>> {
        let config = &self.shared.config.raft;
        // openraft sends the next heartbeat only after this one has ended.
        let timeout =
            if request.entries.is_empty() { config.leader_lease } else { config.call_timeout };
        let term = request.vote.leader_id.term;
        let (acknowledged_term, acknowledged) = *self.acknowledgement.lock();
        let acknowledged = acknowledged.filter(|_| acknowledged_term == term);
        Ok(match self.send_message(AppendEntries { request, acknowledged }, timeout).await? {
            AppendReply::Matched(log_id) => {
                let mut acknowledgement = self.acknowledgement.lock();
                *acknowledgement = (term, log_id).max(*acknowledgement);
                Ok(log_id)
            }
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }
}

impl RaftNetworkV2<RaftTypes> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<AppendResult<RaftTypes>, RPCError<RaftTypes>> {
        let view = self.shared.get_view();
        let is_non_voting =
            view.members.get(&self.target_id).is_some_and(|member| !member.is_voting);
        if is_non_voting && !view.is_voter(self.target_id) {
            self.append_to_read_replica(request).await
        } else {
            self.send_entries(request).await
        }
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
