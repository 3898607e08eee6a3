//! The service by which a node describes itself, even before it belongs to a cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use futures::stream::{FuturesUnordered, StreamExt};
use lockstep_runtime::{CallError, ClusterId, Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

use super::handle::Shared;
use super::types::{LogId, Membership};
use super::{ClusterView, Consensus, Member};

#[derive(Serialize, Deserialize)]
struct DescribeNode {
    sender_id: NodeId,
    sender_name: String,
    sender_address: String,
    is_sender_leader: bool,
}

impl Request for DescribeNode {
    type Response = NodeDescription;
    const SERVICE: &'static str = "consensus.describe";
    const LANE: Lane = Lane::Control;
    const REQUIRES_CLUSTER_ID: bool = false;
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeDescription {
    /// The record that the node's flags ask for.
    pub member: Member,
    pub view: Arc<ClusterView>,
    pub may_campaign: bool,
    /// Whether the node has ruled out a rollback of its disk, or has made up for one (I12).
    pub(super) has_reached_vote_floor: bool,
    pub(super) cluster_id: Option<ClusterId>,
    pub(super) has_earlier_data: bool,
    pub(super) term: u64,
    pub(super) last_log_id: Option<LogId>,
    /// The first log entry, until it is purged.
    pub(super) founding_membership: Option<Membership>,
}

/// What this node has learned from the requests that it has answered.
#[derive(Default)]
pub(super) struct DiscoveryState {
    /// The ids of the founder to which this node has confirmed that it is empty.
    pub confirmed_founder_ids: BTreeSet<NodeId>,
    /// Set from the decision to enter a cluster, which becomes durable a little later.
    pub is_entering_cluster: bool,
    /// Lets a node with an empty or old disk find a cluster whose known members are all gone.
    pub leader_address: Option<String>,
}

impl Shared {
    pub fn register_discovery_service(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.register_service(move |request: DescribeNode| {
            std::future::ready(shared.describe_self(request))
        });
    }

    fn describe_self(&self, request: DescribeNode) -> NodeDescription {
        self.learn_address(request.sender_id, &request.sender_address);
        let mut discovery = self.discovery.lock();
        let cluster_id = self.endpoint.get_cluster_id();
        if cluster_id.is_none() && request.sender_name == self.config.get_founder_name() {
            discovery.confirmed_founder_ids.insert(request.sender_id);
        }
        // A node that is about to found a cluster must not be drawn into one that it does not list.
        let is_joining = cluster_id.is_some() || !self.config.join_addresses.is_empty();
        if is_joining && request.is_sender_leader {
            discovery.leader_address = Some(request.sender_address);
        }
        let header = self.stores.log.read_log(|log| log.header.clone());
        NodeDescription {
            member: Member::from_config(&self.config),
            view: self.get_view(),
            may_campaign: self.may_campaign() && self.get_raft().is_some(),
            has_reached_vote_floor: self.get_raft().is_some() && !self.is_below_vote_floor(),
            cluster_id,
            has_earlier_data: header.identity.has_earlier_data || discovery.is_entering_cluster,
            term: header.vote.map_or(0, |vote| vote.leader_id.term),
            last_log_id: self.stores.get_last_log_id(),
            founding_membership: self.stores.find_logged_membership(0..1),
        }
    }

    pub async fn describe_peer(
        &self,
        address: &str,
        timeout: Duration,
    ) -> Result<NodeDescription, CallError> {
        let view = self.get_view();
        let request = DescribeNode {
            sender_id: view.node_id,
            sender_name: self.config.name.clone(),
            sender_address: self.config.get_own_address().to_owned(),
            is_sender_leader: view.get_leading_term().is_some(),
        };
        let peer = self.endpoint.call(address, &request, timeout).await?;
        self.learn_address(peer.view.node_id, &peer.member.address);
        Ok(peer)
    }

    /// Yields each address with its description, in order of arrival.
    pub fn describe_peers(
        &self,
        addresses: BTreeSet<String>,
    ) -> impl Stream<Item = (String, Result<NodeDescription, CallError>)> + Unpin {
        let describe = |address: String| async {
            let result = self.describe_peer(&address, self.config.raft.election_timeout).await;
            (address, result)
        };
        addresses.into_iter().map(describe).collect::<FuturesUnordered<_>>()
    }

    /// Returns the address of every other node that this node knows of.
    pub fn list_known_addresses(&self) -> BTreeSet<String> {
        let mut addresses: BTreeSet<_> =
            self.config.peers.values().chain(&self.config.join_addresses).cloned().collect();
        addresses.extend(self.get_view().members.values().map(|member| member.address.clone()));
        addresses.extend(self.discovery.lock().leader_address.clone());
        addresses.remove(self.config.get_own_address());
        addresses
    }
}

impl Consensus {
    pub(crate) async fn describe_peer(&self, address: &str) -> Result<NodeDescription, CallError> {
        self.shared.describe_peer(address, self.shared.config.raft.election_timeout).await
    }

    /// Returns the leader's address, asking every known node if this node does not know it.
    pub(crate) async fn find_leader_address(&self) -> Option<String> {
        let mut view = self.get_view();
        let mut replies = self.shared.describe_peers(self.shared.list_known_addresses());
        loop {
            if let Some(leader) = view.get_leader() {
                return Some(leader.address.clone());
            }
            if let (_, Ok(peer)) = replies.next().await? {
                view = peer.view;
            }
        }
    }
}
