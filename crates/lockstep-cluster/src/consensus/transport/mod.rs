//! Raft messages between peers, with the checks that surround their delivery to openraft.

mod append;
mod commit_filter;
mod heartbeat;
mod history;
mod message;
mod pacing;
mod snapshot;
mod vote;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) use append::MAX_ENTRIES_PER_MESSAGE;
use append::{Acknowledgement, AppendResponse, Replicator};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use heartbeat::HeartbeatSender;
pub(super) use history::History;
use lockstep_types::NodeId;
use message::Peer;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use pacing::ReadReplicaPacer;
use parking_lot::Mutex;
use snapshot::SnapshotTransfers;
pub(super) use vote::{VoteHandler, skip_terms};

use super::Member;
use super::context::Context;
use super::storage::{Snapshot, SnapshotData};
use super::types::{RaftTypes, Vote};

/// The handlers of Raft messages. They outlive a Raft instance.
pub(super) struct Receiver {
    pub votes: Arc<VoteHandler>,
    pub snapshots: Arc<SnapshotTransfers>,
}

impl Receiver {
    pub fn register(context: &Arc<Context>) -> Arc<Self> {
        append::register_append_handler(context);
        let votes = VoteHandler::register(context);
        Arc::new(Self { votes, snapshots: SnapshotTransfers::register(context) })
    }
}

pub(super) struct RaftNetwork {
    context: Arc<Context>,
    snapshots: Arc<SnapshotTransfers>,
    acknowledgements: BTreeMap<NodeId, Acknowledgement>,
    pacer: Arc<ReadReplicaPacer>,
}

impl RaftNetwork {
    pub fn new(context: Arc<Context>, snapshots: Arc<SnapshotTransfers>) -> Self {
        let pacer = ReadReplicaPacer::start(context.clone());
        Self { context, snapshots, acknowledgements: BTreeMap::new(), pacer }
    }

    fn create_client(&mut self, id: NodeId, member: &Member, sends_heartbeats: bool) -> PeerClient {
        let (name, address) = (member.name.clone(), member.address.clone());
        let peer = Peer { context: self.context.clone(), id, name, address };
        let acknowledgement = self.acknowledgements.entry(id).or_default().clone();
        let replicator =
            Arc::new(Replicator::new(peer, acknowledgement, self.pacer.clone(), sends_heartbeats));
        let heartbeats = sends_heartbeats.then(|| HeartbeatSender::new(replicator.clone()).into());
        PeerClient { replicator, heartbeats, snapshots: self.snapshots.clone() }
    }
}

impl RaftNetworkFactory<RaftTypes> for RaftNetwork {
    type Network = PeerClient;

    async fn new_client(&mut self, target_id: NodeId, member: &Member) -> PeerClient {
        self.create_client(target_id, member, false)
    }

    async fn new_heartbeat_client(&mut self, target_id: NodeId, member: &Member) -> PeerClient {
        self.create_client(target_id, member, true)
    }
}

pub(super) struct PeerClient {
    replicator: Arc<Replicator>,
    /// The mutex only makes the client `Sync`.
    heartbeats: Option<Mutex<HeartbeatSender>>,
    snapshots: Arc<SnapshotTransfers>,
}

impl RaftNetworkV2<RaftTypes> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _option: RPCOption,
    ) -> AppendResponse {
        self.replicator.send_entries(request, false).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, AppendResponse>, RPCError<RaftTypes>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let responses = match &mut self.heartbeats {
            None => self.replicator.replicate_entries(requests),
            Some(sender) => {
                stream::unfold((sender.get_mut(), requests), async |(sender, mut requests)| {
                    let response = sender.send_heartbeat(requests.next().await?).await;
                    Some((response, (sender, requests)))
                })
                .boxed()
            }
        };
        Box::pin(std::future::ready(Ok(responses)))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        vote::request_vote(&self.replicator.peer, request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<VoteResponse<RaftTypes>, RPCError<RaftTypes>> {
        vote::request_vote(&self.replicator.peer, request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        let (peer, min_log_id) = (&self.replicator.peer, snapshot.meta.last_log_id);
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = self.snapshots.send_snapshot(peer, vote, min_log_id) => Ok(result?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<RaftTypes>, RPCError<RaftTypes>> {
        let peer = &self.replicator.peer;
        Ok(peer.send_message(request, peer.context.config.raft.call_timeout).await?.reply)
    }
}
