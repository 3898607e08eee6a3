//! How a node's id and flags get into the membership.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::TaskState;
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::voters::find_growth_blocker;
use crate::Node;
use crate::consensus::{ConsensusError, Member, MembershipChange};

#[derive(Serialize, Deserialize)]
struct RequestAdmission {
    node_id: NodeId,
    member: Member,
    /// Whether `node_id` has been a member before.
    was_admitted: bool,
}

#[derive(Serialize, Deserialize)]
enum Admission {
    Admitted,
    /// Another id has replaced this one, so the node runs on an old disk.
    Replaced,
    Refused(String),
}

impl Request for RequestAdmission {
    type Response = Result<Admission, ConsensusError>;
    const SERVICE: &'static str = "membership.admit";
    const LANE: Lane = Lane::Control;
}

impl Node {
    pub(super) fn register_admission_service(self: &Arc<Self>) {
        let node = self.clone();
        self.endpoint.register_service(move |request: RequestAdmission| {
            let node = node.clone();
            async move { node.admit_member(request).await }
        });
    }

    /// Asks for admission whenever this node's record is missing or outdated, or no leader
    /// contacts it. Never returns.
    pub(crate) async fn run_admission_requests(&self) {
        let member = Member::from_config(&self.config);
        loop {
            let view = self.consensus.get_view();
            self.consensus.record_admission().await;
            if self.consensus.is_id_retired() {
                self.consensus.retire_id(view.node_id);
            } else if self.consensus.is_recorded(view.node_id, &member) && view.leader_id.is_some()
            {
                let is_waiting = member.is_voting && !view.is_voter(view.node_id);
                let blocker = is_waiting.then(|| find_growth_blocker(&view, view.node_id));
                self.consensus.set_membership_blocker(blocker.flatten());
            } else if self.endpoint.get_cluster_id().is_some() {
                self.request_admission(view.node_id, member.clone()).await;
            }
            sleep(self.config.maintenance_interval).await;
        }
    }

    async fn request_admission(&self, node_id: NodeId, member: Member) {
        let request =
            RequestAdmission { node_id, member, was_admitted: self.consensus.is_admitted() };
        let Some(address) = self.consensus.find_leader_address().await else { return };
        match self.endpoint.call(&address, &request, self.config.raft.call_timeout).await {
            Ok(Ok(Admission::Admitted)) => self.consensus.set_membership_blocker(None),
            Ok(Ok(Admission::Replaced)) => self.consensus.retire_id(node_id),
            Ok(Ok(Admission::Refused(cause))) => self.consensus.set_membership_blocker(Some(cause)),
            Ok(Err(error)) => tracing::debug!(%error, "the admission request failed"),
            Err(error) => tracing::debug!(%error, "the admission request failed"),
        }
    }

    async fn admit_member(&self, request: RequestAdmission) -> Result<Admission, ConsensusError> {
        let RequestAdmission { node_id, member, was_admitted } = request;
        let lock = timeout(self.config.raft.call_timeout, self.membership_lock.lock());
        let _guard = lock.await.map_err(|_| ConsensusError::NotLeader)?;
        let term = self.consensus.get_view().term;
        self.consensus.confirm_leadership(term).await?;
        let view = self.consensus.get_view();
        let Member { name, address, .. } = &member;
        let mut previous_ids = view.find_member_ids(name);
        let is_member = previous_ids.remove(&node_id);
        if self.consensus.is_recorded(node_id, &member) {
            return Ok(Admission::Admitted);
        } else if !is_member && was_admitted && !previous_ids.is_empty() {
            return Ok(Admission::Replaced);
        } else if !is_member && was_admitted {
            return Ok(Admission::Refused(format!(
                "`{name}` was removed from the cluster; to add it again, start it with an empty \
                 data directory and `--join`"
            )));
        }
        let cluster_version = self.read_state(TaskState::cluster_version);
        if member.engine_version < cluster_version {
            return Ok(Admission::Refused(format!(
                "the cluster has version {cluster_version}, and `{name}` supports versions up to {}",
                member.engine_version
            )));
        }
        let is_founder =
            view.members.values().flat_map(|m| &m.founding_peers).any(|p| p.contains(name));
        let is_known = is_member
            || !previous_ids.is_empty()
            || is_founder
            || self.config.peers.contains_key(name);
        if !is_known && member.founding_peers.is_some() {
            return Ok(Admission::Refused(format!(
                "the cluster has no member named `{name}`; to add one, start it with `--join`"
            )));
        }
        // This also discards a delayed request from an id that the node has since lost.
        if !self.is_running_at(node_id, address).await {
            return Ok(Admission::Refused(format!(
                "the leader cannot reach `{name}` at {address}, its own entry in `--peers`"
            )));
        }
        for id in view.find_member_ids(name) {
            let known_address = &view.members[&id].address;
            if known_address != address && self.is_running_at(id, known_address).await {
                return Ok(Admission::Refused(format!(
                    "a member named `{name}` is already running at {known_address}"
                )));
            }
        }
        let previous_learners: BTreeSet<_> =
            previous_ids.into_iter().filter(|id| !view.is_voter(*id)).collect();
        tracing::info!(name, address, node_id, "recording a member");
        self.consensus
            .change_membership(term, MembershipChange::SetMember(node_id, member))
            .await?;
        if !previous_learners.is_empty() {
            let change = MembershipChange::RemoveLearners(previous_learners);
            self.consensus.change_membership(term, change).await?;
        }
        Ok(Admission::Admitted)
    }

    pub(super) async fn is_running_at(&self, node_id: NodeId, address: &str) -> bool {
        self.consensus.describe_peer(address).await.is_ok_and(|peer| peer.view.node_id == node_id)
    }

    /// While this node leads, tells unresponsive members its address, and removes each learner whose
    /// node runs under another learner's id. Never returns.
    pub(crate) async fn run_member_probes(&self) {
        loop {
            sleep(self.config.maintenance_interval * 5).await;
            let view = self.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            let responsive = self.consensus.list_responsive_members();
            for (id, member) in &view.members {
                if *id != view.node_id
                    && !responsive.contains_key(id)
                    && let Ok(peer) = self.consensus.describe_peer(&member.address).await
                    && peer.view.node_id != *id
                    && view.find_member_ids(&member.name).contains(&peer.view.node_id)
                    && !view.is_voter(*id)
                    // The learner has retired the voter of its name for good.
                    && !view.is_voter(peer.view.node_id)
                {
                    let _guard = self.membership_lock.lock().await;
                    let change = MembershipChange::RemoveLearners(BTreeSet::from([*id]));
                    if let Err(error) = self.consensus.change_membership(view.term, change).await {
                        tracing::debug!(%error, "cannot remove a superseded learner");
                    }
                }
            }
        }
    }
}
