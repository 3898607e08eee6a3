//! How a node's id and flags get into the membership.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::TaskState;
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::voters::{VoterChanges, find_growth_blocker};
use crate::consensus::{ConsensusError, Member, MembershipChange};
use crate::node_context::NodeContext;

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

pub(super) struct Admissions {
    node: Arc<NodeContext>,
    voters: Arc<VoterChanges>,
}

impl Admissions {
    pub fn register(node: &Arc<NodeContext>, voters: Arc<VoterChanges>) -> Arc<Self> {
        let admissions = Arc::new(Self { node: node.clone(), voters });
        let handler = admissions.clone();
        node.endpoint.register_service(move |request: RequestAdmission| {
            let handler = handler.clone();
            async move { handler.admit_member(request).await }
        });
        admissions
    }

    /// Asks for admission whenever this node's record is missing or outdated, or no leader
    /// contacts it. Never returns.
    pub async fn run_admission_requests(&self) {
        let member = Member::from_config(&self.node.config);
        loop {
            let view = self.node.consensus.get_view();
            self.node.consensus.record_admission().await;
            if self.node.consensus.is_id_retired() {
                self.node.consensus.retire_id(view.node_id);
            } else if self.node.consensus.is_recorded(view.node_id, &member)
                && view.leader_id.is_some()
            {
                let is_waiting = member.is_voting && !view.is_voter(view.node_id);
                let blocker = is_waiting.then(|| find_growth_blocker(&view, view.node_id));
                self.node.consensus.set_membership_blocker(blocker.flatten());
            } else if self.node.endpoint.get_cluster_id().is_some() {
                self.request_admission(view.node_id, member.clone()).await;
            }
            sleep(self.node.config.maintenance_interval).await;
        }
    }

    async fn request_admission(&self, node_id: NodeId, member: Member) {
        let request =
            RequestAdmission { node_id, member, was_admitted: self.node.consensus.is_admitted() };
        let Some(address) = self.node.consensus.find_leader_address().await else { return };
        match self.node.endpoint.call(&address, &request, self.node.config.raft.call_timeout).await
        {
            Ok(Ok(Admission::Admitted)) => self.node.consensus.set_membership_blocker(None),
            Ok(Ok(Admission::Replaced)) => self.node.consensus.retire_id(node_id),
            Ok(Ok(Admission::Refused(cause))) => {
                self.node.consensus.set_membership_blocker(Some(cause))
            }
            Ok(Err(error)) => tracing::debug!(%error, "the admission request failed"),
            Err(error) => tracing::debug!(%error, "the admission request failed"),
        }
    }

    async fn admit_member(&self, request: RequestAdmission) -> Result<Admission, ConsensusError> {
        let RequestAdmission { node_id, member, was_admitted } = request;
        let lock = timeout(self.node.config.raft.call_timeout, self.voters.change_lock.lock());
        let _guard = lock.await.map_err(|_| ConsensusError::NotLeader)?;
        let term = self.node.consensus.get_view().term;
        self.node.consensus.confirm_leadership(term).await?;
        let view = self.node.consensus.get_view();
        let Member { name, address, .. } = &member;
        let mut previous_ids = view.find_member_ids(name);
        let is_member = previous_ids.remove(&node_id);
        if self.node.consensus.is_recorded(node_id, &member) {
            return Ok(Admission::Admitted);
        } else if !is_member && was_admitted && !previous_ids.is_empty() {
            return Ok(Admission::Replaced);
        } else if !is_member && was_admitted {
            return Ok(Admission::Refused(format!(
                "`{name}` was removed from the cluster; to add it again, start it with an empty \
                 data directory and `--join`"
            )));
        }
        let cluster_version = self.node.read_state(TaskState::cluster_version);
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
            || self.node.config.peers.contains_key(name);
        if !is_known && member.founding_peers.is_some() {
            return Ok(Admission::Refused(format!(
                "the cluster has no member named `{name}`; to add one, start it with `--join`"
            )));
        }
        // This also discards a delayed request from an id that the node has since lost.
        if !self.node.consensus.is_running_at(node_id, address).await {
            return Ok(Admission::Refused(format!(
                "the leader cannot reach `{name}` at {address}, its own entry in `--peers`"
            )));
        }
        for id in view.find_member_ids(name) {
            let known_address = &view.members[&id].address;
            if known_address != address
                && self.node.consensus.is_running_at(id, known_address).await
            {
                return Ok(Admission::Refused(format!(
                    "a member named `{name}` is already running at {known_address}"
                )));
            }
        }
        let previous_learners: BTreeSet<_> =
            previous_ids.into_iter().filter(|id| !view.is_voter(*id)).collect();
        tracing::info!(name, address, node_id, "recording a member");
        self.node
            .consensus
            .change_membership(term, MembershipChange::SetMember(node_id, member))
            .await?;
        if !previous_learners.is_empty() {
            let change = MembershipChange::RemoveLearners(previous_learners);
            self.node.consensus.change_membership(term, change).await?;
        }
        Ok(Admission::Admitted)
    }

    /// While this node leads, tells unresponsive members its address, and removes each learner whose
    /// node runs under another learner's id. Never returns.
    pub async fn run_member_probes(&self) {
        loop {
            sleep(self.node.config.maintenance_interval * 5).await;
            let view =
                self.node.consensus.wait_for_view(|view| view.is_active_leader(view.term)).await;
            let responsive = self.node.consensus.list_responsive_members();
            for (id, member) in &view.members {
                if *id != view.node_id
                    && !responsive.contains_key(id)
                    && let Ok(peer) = self.node.consensus.describe_peer(&member.address).await
                    && peer.view.node_id != *id
                    && view.find_member_ids(&member.name).contains(&peer.view.node_id)
                    && !view.is_voter(*id)
                    // The learner has retired the voter of its name for good.
                    && !view.is_voter(peer.view.node_id)
                {
                    let _guard = self.voters.change_lock.lock().await;
                    let change = MembershipChange::RemoveLearners(BTreeSet::from([*id]));
                    if let Err(error) =
                        self.node.consensus.change_membership(view.term, change).await
                    {
                        tracing::debug!(%error, "cannot remove a superseded learner");
                    }
                }
            }
        }
    }
}
