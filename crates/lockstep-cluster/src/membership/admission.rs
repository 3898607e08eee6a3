//! How a node's id and flags get into the membership.

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_runtime::{Lane, Request};
use lockstep_tasks::{FIRST_SHARD, LogPosition, SHARDS_VERSION, TaskState};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::voters::{VoterChanges, find_absence_blocker, find_role_blocker};
use crate::consensus::{AddressRecord, ClusterView, ConsensusError, Member, MembershipChange};
use crate::node_context::NodeContext;

#[derive(Serialize, Deserialize)]
struct RequestAdmission {
    node_id: NodeId,
    member: Member,
    /// Whether `node_id` has been a member before.
    was_admitted: bool,
    /// Absent from the requests of a release that lacks [`Admission::Superseded`].
    #[serde(default)]
    applied_index: Option<u64>,
    /// Absent from the requests of a release that lacks [`Admission::Forked`].
    #[serde(default)]
    applied: Option<LogPosition>,
    #[serde(default)]
    address_record: Option<AddressRecord>,
}

#[derive(Serialize, Deserialize)]
enum Admission {
    Admitted,
    /// Another id has replaced this one, so the node runs on an old disk.
    Replaced,
    /// The same, and its successor is running. A new id would evict that node at its next restart.
    Superseded,
    /// A repair has removed this id, and the node may rejoin under a new one.
    RemovedByRepair,
    /// The leader of this term lacks the entry that the node has applied.
    Forked(u64),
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
        let mut member = Member::from_config(&self.node.config);
        loop {
            let view = self.node.consensus.get_view();
            self.node.consensus.record_admission().await;
            // The logged shard overrides the flags, and only the first shard has voters.
            let shard = self.node.replica.context.get_own_shard();
            member.is_voting =
                self.node.config.is_voting && shard.is_none_or(|it| it == FIRST_SHARD);
            if self.node.consensus.is_superseded() {
                if self.node.consensus.is_admitted() {
                    self.node.consensus.retire_id(view.node_id);
                }
                self.node.consensus.set_membership_blocker(Some(format!(
                    "a member named `{}` is already running on another host, which has taken over \
                     from this one; to take its place, start this node with an empty data directory",
                    member.name
                )));
            } else if self.node.consensus.is_id_retired() {
                self.node.consensus.retire_id(view.node_id);
            } else if self.node.consensus.is_recorded(view.node_id, &member)
                && view.leader_id.is_some()
            {
                let is_waiting = (view.members.get(&view.node_id))
                    .is_some_and(|record| record.is_voting != view.is_voter(view.node_id));
                let blocker = match is_waiting.then(|| find_role_blocker(&view, view.node_id)) {
                    Some(None) => find_absence_blocker(&self.node, &view).await,
                    blocker => blocker.flatten(),
                };
                self.node.consensus.set_membership_blocker(blocker);
            } else if self.node.endpoint.get_cluster_id().is_some() {
                self.request_admission(view.node_id, &mut member).await;
            }
            sleep(self.node.config.maintenance_interval).await;
        }
    }

    async fn request_admission(&self, node_id: NodeId, member: &mut Member) {
        let Some(address) = self.node.consensus.find_leader_address().await else { return };
        let record = self.node.consensus.get_recorded_member(node_id);
        if member.move_id.is_none() && record.is_none_or(|r| r.address != member.address) {
            member.move_id = Some(self.node.consensus.create_move_id().await);
        }
        let applied = self.node.consensus.get_applied();
        let request = RequestAdmission {
            node_id,
            member: member.clone(),
            was_admitted: self.node.consensus.is_admitted(),
            applied_index: Some(applied.index),
            applied: Some(applied),
            address_record: self.node.consensus.build_address_record(),
        };
        match self.node.endpoint.call(&address, &request, self.node.config.raft.call_timeout).await
        {
            Ok(Ok(Admission::Admitted)) => self.node.consensus.set_membership_blocker(None),
            Ok(Ok(Admission::Replaced)) => self.node.consensus.retire_id(node_id),
            Ok(Ok(Admission::RemovedByRepair)) => {
                tracing::warn!(
                    "a repair has removed this node from the cluster; it rejoins by itself"
                );
                self.node.consensus.retire_id(node_id);
            }
            Ok(Ok(Admission::Superseded)) => self.node.consensus.record_supersession().await,
            Ok(Ok(Admission::Forked(term))) => self.node.consensus.report_fork(applied, term),
            Ok(Ok(Admission::Refused(cause))) => {
                self.node.consensus.set_membership_blocker(Some(cause))
            }
            Ok(Err(error)) => tracing::debug!(%error, "the admission request failed"),
            Err(error) => tracing::debug!(%error, "the admission request failed"),
        }
    }

    async fn admit_member(&self, request: RequestAdmission) -> Result<Admission, ConsensusError> {
        let RequestAdmission {
            node_id,
            member,
            was_admitted,
            applied_index,
            applied,
            address_record,
        } = request;
        let lock = timeout(self.node.config.raft.call_timeout, self.voters.change_lock.lock());
        let _guard = lock.await.map_err(|_| ConsensusError::NotLeader)?;
        let term = self.node.consensus.get_view().term;
        let confirmed_index = self.node.consensus.confirm_leadership(term).await?;
        // A confirmed leader holds every entry that was applied before the request.
        if applied.is_some_and(|applied| self.node.consensus.lacks_entry(term, applied)) {
            return Ok(Admission::Forked(term));
        }
        let view = self.node.consensus.get_view();
        let Member { name, address, .. } = &member;
        let mut previous_ids = view.find_member_ids(name);
        let added_after_index = previous_ids.first().map(|id| view.members[id].added_after_index);
        let is_member = previous_ids.remove(&node_id);
        let is_removed = added_after_index
            .is_none_or(|added| added > 0 && applied_index.is_some_and(|applied| applied <= added));
        let may_rejoin = self.node.read_state(|state| state.may_rejoin(name));
        if self.node.consensus.is_recorded(node_id, &member) {
            return Ok(Admission::Admitted);
        } else if was_admitted && may_rejoin {
            return Ok(Admission::RemovedByRepair);
        } else if !is_member && was_admitted && is_removed {
            return Ok(Admission::Refused(format!(
                "`{name}` was removed from the cluster; to add it again, start it with an empty \
                 data directory and `--join`"
            )));
        }
        let is_left_behind = view.members.get(&node_id).is_some_and(|m| m.address != *address)
            && address_record.is_some_and(|r| self.node.consensus.predates_move(node_id, &r));
        if is_left_behind || (!is_member && was_admitted) {
            let is_superseded = applied_index.is_some()
                && self.find_running_namesake(&view, &member).await.is_some();
            return Ok(if is_superseded { Admission::Superseded } else { Admission::Replaced });
        }
        let cluster_version = self.node.read_state(TaskState::cluster_version);
        if member.engine_version < cluster_version {
            return Ok(Admission::Refused(format!(
                "the cluster has version {cluster_version}, and `{name}` supports versions up to {}",
                member.engine_version
            )));
        }
        if member.is_spare && cluster_version < SHARDS_VERSION {
            return Ok(Admission::Refused(format!(
                "`--spare` needs cluster version {SHARDS_VERSION}, and the cluster has version \
                 {cluster_version}"
            )));
        }
        let is_founder =
            view.members.values().flat_map(|m| &m.founding_peers).any(|p| p.contains(name));
        let is_known = is_member
            || !previous_ids.is_empty()
            || is_founder
            || may_rejoin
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
        if let Some(known_address) = self.find_running_namesake(&view, &member).await {
            return Ok(Admission::Refused(format!(
                "a member named `{name}` is already running at {known_address}"
            )));
        }
        let previous_learners: BTreeSet<_> =
            previous_ids.into_iter().filter(|id| !view.is_voter(*id)).collect();
        tracing::info!(name, address, node_id, "recording a member");
        let added_after_index = added_after_index.unwrap_or(confirmed_index);
        let move_id = self.node.consensus.get_recorded_member(node_id).and_then(|record| {
            member.move_id.filter(|_| record.address != *address).or(record.move_id)
        });
        let namesakes = Vec::from_iter(view.members.values().filter(|it| it.name == *name));
        let member = Member { added_after_index, move_id, ..member };
        let member = namesakes.into_iter().fold(member, Member::with_assignment_of);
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

    /// Returns the address of another process that runs as a member with the name of `member`.
    async fn find_running_namesake(&self, view: &ClusterView, member: &Member) -> Option<String> {
        for id in view.find_member_ids(&member.name) {
            let address = &view.members[&id].address;
            if *address != member.address
                && let Ok(peer) = self.node.consensus.describe_peer(address).await
                && peer.view.node_id == id
                && peer.member.address != member.address
            {
                return Some(address.clone());
            }
        }
        None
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
