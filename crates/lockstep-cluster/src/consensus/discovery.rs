//! The service by which a node describes itself, even before it belongs to a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use futures::stream::{FuturesUnordered, StreamExt};
use lockstep_runtime::{CallError, ClusterId, Lane, Request};
use lockstep_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::types::{LogId, Membership};
use super::{ClusterView, Member};

#[derive(Serialize, Deserialize)]
struct DescribeNode {
    sender_id: NodeId,
    sender_name: String,
    sender_address: String,
    is_sender_leader: bool,
    #[serde(default)]
    sender_record: Option<AddressRecord>,
}

/// The address that a node's log records for its own id, and the end of that log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AddressRecord {
    pub address: String,
    last_log_id: Option<LogId>,
    /// The move that recorded `address`.
    #[serde(default)]
    logged_move_id: Option<u64>,
    /// The moves that the node has asked for. Its log may lack them.
    #[serde(default)]
    requested_move_ids: Vec<u64>,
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
    /// Whether the node has recently handed over as a degraded leader.
    #[serde(default)]
    pub(super) is_degraded: bool,
    /// Whether the node has ruled out that its disk was restored from an old image.
    pub is_verified: bool,
    /// The error on which writes to the node's log or task store are being retried.
    pub storage_error: Option<String>,
    pub(super) cluster_id: Option<ClusterId>,
    pub(super) has_earlier_data: bool,
    pub(super) last_log_id: Option<LogId>,
    pub(super) applied_log_id: Option<LogId>,
    /// The first log entry, until it is purged.
    pub(super) founding_membership: Option<Membership>,
    #[serde(default)]
    address_record: Option<AddressRecord>,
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
    /// By a member's name, the last node that has called under that name with an unknown id.
    pub replacement_addresses: BTreeMap<String, String>,
}

pub(super) struct Discovery {
    context: Arc<Context>,
    pub state: Mutex<DiscoveryState>,
}

impl Discovery {
    pub fn register(context: &Arc<Context>) -> Arc<Self> {
        let discovery = Arc::new(Self { context: context.clone(), state: Mutex::default() });
        let handler = discovery.clone();
        context.endpoint.register_service(move |request: DescribeNode| {
            std::future::ready(handler.describe_self(request))
        });
        discovery
    }

    pub fn build_address_record(&self) -> Option<AddressRecord> {
        let Context { views, stores, .. } = &*self.context;
        let member = views.get_recorded_member(views.get_view().node_id)?;
        Some(AddressRecord {
            address: member.address,
            last_log_id: stores.get_last_log_id(),
            logged_move_id: member.move_id,
            requested_move_ids: stores.log.read_log(|log| log.header.move_ids.clone()),
        })
    }

    /// Whether the log of `record` lacks a move of `node_id` that this node's log holds, and that
    /// another disk asked for. It is then the copy that the move left behind, which the marker on
    /// its host still verifies.
    pub fn predates_move(&self, node_id: NodeId, record: &AddressRecord) -> bool {
        let Some(member) = self.context.views.get_recorded_member(node_id) else { return false };
        let is_own_move = match member.move_id {
            Some(move_id) => record.requested_move_ids.contains(&move_id),
            // Only `record` holds a move, which was never committed.
            None => record.logged_move_id.is_some(),
        };
        !is_own_move
            && member.address != record.address
            && record.last_log_id < self.context.stores.get_last_log_id()
    }

    fn learn_address(&self, node_id: NodeId, address: &str, record: Option<&AddressRecord>) {
        if !record.is_some_and(|record| self.predates_move(node_id, record)) {
            self.context.views.learn_address(node_id, address);
        }
    }

    /// Dials each member that is not among `peers` at the address of its empty replacement, if that
    /// is. The replacement then answers for the lost id in elections.
    pub fn learn_replacements(&self, peers: &BTreeMap<String, NodeDescription>) {
        let view = self.context.get_view();
        for peer in peers.values().filter(|peer| !view.members.contains_key(&peer.view.node_id)) {
            let is_silent = |id: &NodeId| peers.values().all(|peer| peer.view.node_id != *id);
            for id in view.find_member_ids(&peer.member.name).into_iter().filter(is_silent) {
                if id != view.node_id && peer.last_log_id.is_none() {
                    self.context.views.learn_address(id, &peer.member.address);
                }
            }
        }
    }

    fn describe_self(&self, request: DescribeNode) -> NodeDescription {
        let sender_record = request.sender_record.as_ref();
        self.learn_address(request.sender_id, &request.sender_address, sender_record);
        let mut discovery = self.state.lock();
        let cluster_id = self.context.endpoint.get_cluster_id();
        if cluster_id.is_none() && request.sender_name == self.context.config.get_founder_name() {
            discovery.confirmed_founder_ids.insert(request.sender_id);
        }
        let view = self.context.get_view();
        let member_ids = view.find_member_ids(&request.sender_name);
        if !member_ids.is_empty() && !member_ids.contains(&request.sender_id) {
            let address = request.sender_address.clone();
            discovery.replacement_addresses.insert(request.sender_name, address);
        }
        // A node that is about to found a cluster must not be drawn into one that it does not list.
        let is_joining = cluster_id.is_some() || !self.context.config.join_addresses.is_empty();
        if is_joining && request.is_sender_leader {
            discovery.leader_address = Some(request.sender_address);
        }
        let identity = self.context.stores.log.get_identity();
        NodeDescription {
            member: Member::from_config(&self.context.config),
            view,
            may_campaign: self.context.may_campaign() && self.context.get_raft().is_some(),
            is_degraded: self.context.is_degraded(),
            is_verified: self.context.stores.log.is_verified(),
            storage_error: self.context.stores.get_error(),
            cluster_id,
            has_earlier_data: identity.has_earlier_data || discovery.is_entering_cluster,
            applied_log_id: self.context.stores.get_applied_log_id(),
            last_log_id: self.context.stores.get_last_log_id(),
            founding_membership: self.context.stores.find_logged_membership(0..1).map(|(_, m)| m),
            address_record: self.build_address_record(),
        }
    }

    pub async fn describe_peer(
        &self,
        address: &str,
        timeout: Duration,
    ) -> Result<NodeDescription, CallError> {
        let view = self.context.get_view();
        let request = DescribeNode {
            sender_id: view.node_id,
            sender_name: self.context.config.name.clone(),
            sender_address: self.context.config.get_own_address().to_owned(),
            is_sender_leader: view.get_leading_term().is_some(),
            sender_record: self.build_address_record(),
        };
        let peer = self.context.endpoint.call(address, &request, timeout).await?;
        self.learn_address(peer.view.node_id, &peer.member.address, peer.address_record.as_ref());
        Ok(peer)
    }

    /// Yields each address with its description, in order of arrival.
    pub fn describe_peers(
        &self,
        addresses: BTreeSet<String>,
    ) -> impl Stream<Item = (String, Result<NodeDescription, CallError>)> + Unpin {
        let describe = |address: String| async {
            let result =
                self.describe_peer(&address, self.context.config.raft.election_timeout).await;
            (address, result)
        };
        addresses.into_iter().map(describe).collect::<FuturesUnordered<_>>()
    }

    /// Returns the address of every other node that this node knows of.
    pub fn list_known_addresses(&self) -> BTreeSet<String> {
        let mut addresses: BTreeSet<_> = self
            .context
            .config
            .peers
            .values()
            .chain(&self.context.config.join_addresses)
            .cloned()
            .collect();
        addresses
            .extend(self.context.get_view().members.values().map(|member| member.address.clone()));
        addresses.extend(self.state.lock().leader_address.clone());
        addresses.remove(self.context.config.get_own_address());
        addresses
    }

    /// Returns the leader's address, asking every known node if this node does not know it.
    pub async fn find_leader_address(&self) -> Option<String> {
        let mut view = self.context.get_view();
        let mut replies = self.describe_peers(self.list_known_addresses());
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
