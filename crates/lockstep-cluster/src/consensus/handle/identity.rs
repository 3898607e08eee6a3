//! This node's id, address and admission, and those of its peers.

use super::Consensus;
use crate::consensus::Member;
use crate::consensus::discovery::{AddressRecord, NodeDescription};
use lockstep_runtime::CallError;
use lockstep_types::NodeId;

impl Consensus {
    pub(crate) async fn is_running_at(&self, node_id: NodeId, address: &str) -> bool {
        self.describe_peer(address).await.is_ok_and(|peer| peer.view.node_id == node_id)
    }

    pub(crate) fn build_address_record(&self) -> Option<AddressRecord> {
        self.components.discovery.build_address_record()
    }

    pub(crate) fn get_recorded_member(&self, node_id: NodeId) -> Option<Member> {
        self.context.views.get_recorded_member(node_id)
    }

    /// Returns a new id for a change of this node's address, once the id is durable.
    pub(crate) async fn create_move_id(&self) -> u64 {
        let move_id = self.context.runtime.random.generate_u64();
        self.context.stores.log.update_log(|log| log.header.add_move_id(move_id)).await;
        move_id
    }

    /// Whether `record` describes a copy that a move of `node_id` in this node's log left behind.
    pub(crate) fn predates_move(&self, node_id: NodeId, record: &AddressRecord) -> bool {
        self.components.discovery.predates_move(node_id, record)
    }

    pub(crate) async fn describe_peer(&self, address: &str) -> Result<NodeDescription, CallError> {
        let timeout = self.context.config.raft.election_timeout;
        self.components.discovery.describe_peer(address, timeout).await
    }

    /// Returns the leader's address, asking every known node if this node does not know it.
    pub(crate) async fn find_leader_address(&self) -> Option<String> {
        self.components.discovery.find_leader_address().await
    }

    pub(crate) fn get_membership_blocker(&self) -> Option<String> {
        self.context.get_membership_blocker()
    }

    /// Records, and logs once, why this node is not the member that its flags ask for.
    pub(crate) fn set_membership_blocker(&self, blocker: Option<String>) {
        self.context.set_membership_blocker(blocker);
    }

    /// Whether this node's current id has been in a committed membership.
    pub(crate) fn is_admitted(&self) -> bool {
        self.context.stores.log.read_log(|log| log.header.identity.is_admitted)
    }

    /// Durably records the admission once the applied membership contains this node's id.
    pub(crate) async fn record_admission(&self) {
        let stores = &self.context.stores;
        let identity = stores.log.get_identity();
        let is_member = stores.state.read_state(|state| {
            state.header.meta.last_membership.get_node(&identity.node_id).is_some()
        });
        if is_member && !identity.is_admitted {
            let update = stores.log.update_log(|log| {
                log.header.identity.is_admitted = log.header.identity.node_id == identity.node_id;
            });
            update.await;
            stores.remove_quarantined_files().await;
        }
    }

    /// Whether the replacement of this node's id is committed. No quorum counts the id any more.
    pub(crate) fn is_id_retired(&self) -> bool {
        self.context.quorum.is_own_id_retired()
    }

    /// Makes this node rejoin under a new id, unless it has already stopped using `node_id`.
    pub(crate) fn retire_id(&self, node_id: NodeId) {
        self.context.retired_id.send_replace(Some(node_id));
    }

    /// Whether another running node has taken over this node's membership.
    pub(crate) fn is_superseded(&self) -> bool {
        self.context.stores.log.read_log(|log| log.header.is_superseded)
    }

    pub(crate) async fn record_supersession(&self) {
        self.context.stores.log.update_log(|log| log.header.is_superseded = true).await;
    }
}
