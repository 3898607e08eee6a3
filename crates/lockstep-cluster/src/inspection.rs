//! Collects the status of this replica and of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::{Lane, Request};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::apply::{Applier, Checkpointer};
use crate::lease::{BatchFinisher, LeaseHolder};
use crate::replica::{
    Blockers, MemberCondition, MemberReplicaStatus, ReplicaContext, ReplicaState, ReplicaStatus,
    ReplicationStatus, get_retention_floor,
};
use crate::retention::RetentionPlanner;
use crate::shard_status::can_shard_write;
use crate::snapshot::SnapshotClient;

const STATUS_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
struct StatusRequest;

#[derive(Serialize, Deserialize)]
struct StatusReply {
    /// Differs from the id that was called if the node has since taken a new one (I11).
    node_id: NodeId,
    status: ReplicaStatus,
    /// Set by the leader only.
    blockers: Option<Blockers>,
}

impl Request for StatusRequest {
    type Response = StatusReply;
    const SERVICE: &'static str = "replica.status";
    const LANE: Lane = Lane::Control;
}

/// Reads the status of each component, and has no state of its own.
pub struct Inspector {
    pub(crate) context: Arc<ReplicaContext>,
    pub(crate) state: Arc<ReplicaState>,
    pub(crate) applier: Arc<Applier>,
    pub(crate) checkpointer: Arc<Checkpointer>,
    pub(crate) leases: Arc<LeaseHolder>,
    pub(crate) finisher: Arc<BatchFinisher>,
    pub(crate) retention: Arc<RetentionPlanner>,
    pub(crate) snapshots: Arc<SnapshotClient>,
}

impl Inspector {
    pub(crate) fn register_service(self: &Arc<Self>) {
        self.context.register_service(self, Self::handle_status_request);
    }

    /// Describes this replica without network access.
    pub fn get_status(&self) -> ReplicaStatus {
        let position = self.state.get_position();
        let freshness = self.leases.get_freshness(position.as_ref());
        let staleness_ms = freshness.map_or_else(
            || self.leases.estimate_staleness(position).as_millis() as u64,
            |freshness| freshness.staleness_ms,
        );
        let checkpoint = self.context.engine.get_committed_checkpoint();
        let payload_usage = self.context.payloads.get_usage();
        let disk_space = self.retention.get_disk_space();
        let mut impaired_members = self.finisher.list_member_conditions();
        impaired_members.retain(|_, condition| *condition != MemberCondition::Ok);
        ReplicaStatus {
            phase: self.state.get_phase(),
            error: self.applier.get_error().or_else(|| self.checkpointer.get_error()),
            last_applied_task_uid: position.map(|position| position.task_uid),
            checkpoint_task_uid: checkpoint.as_ref().map(|checkpoint| checkpoint.position.task_uid),
            has_lease: self.leases.is_fresh(),
            staleness_ms,
            index_bytes: checkpoint
                .iter()
                .flat_map(|checkpoint| &checkpoint.files)
                .map(|file| file.size_bytes)
                .sum(),
            payload_bytes: payload_usage.payload_bytes + payload_usage.staged_bytes,
            disk_free_bytes: disk_space.map_or(0, |space| space.available_bytes),
            disk_total_bytes: disk_space.map_or(0, |space| space.total_bytes),
            transfer: self.snapshots.get_transfer_progress(),
            catch_up_stage: self.snapshots.get_catch_up_stage(),
            counters: self.state.get_counters(),
            impaired_members,
        }
    }

    async fn handle_status_request(self: Arc<Self>, _: StatusRequest) -> StatusReply {
        let view = self.context.consensus.get_view();
        let blockers = view.get_leading_term().map(|_| Blockers {
            batch: self.finisher.describe_blocker(&view),
            retention_floor: self.retention.get_blocker(),
        });
        StatusReply { node_id: view.node_id, status: self.get_status(), blockers }
    }

    /// Asks every member for its status, with a short timeout. `durable_ids` yields the members whose
    /// logs count fully toward a quorum.
    pub async fn get_replication_status(
        &self,
        durable_ids: impl Future<Output = BTreeSet<NodeId>>,
    ) -> ReplicationStatus {
        let replies = self.context.call_members(&StatusRequest, STATUS_TIMEOUT);
        let (replies, durable_ids) = futures::future::join(replies, durable_ids).await;
        let mut replies: BTreeMap<NodeId, StatusReply> =
            replies.into_values().flatten().map(|reply| (reply.node_id, reply)).collect();
        let view = self.context.consensus.get_view();
        let (retention, retention_floor, retained_bytes) =
            self.context.consensus.read_state(|state| {
                (
                    state.retention().clone(),
                    get_retention_floor(state),
                    state.retained_payload_bytes(),
                )
            });
        let blockers =
            replies.values_mut().find_map(|reply| reply.blockers.take()).unwrap_or_else(|| {
                let cause = Some("no leader answers".to_owned());
                Blockers { batch: cause.clone(), retention_floor: cause }
            });
        let healthy_ids: BTreeSet<NodeId> = (replies.values())
            .filter(|reply| reply.status.has_lease && reply.status.error.is_none())
            .map(|reply| reply.node_id)
            .filter(|id| durable_ids.contains(id))
            .collect();
        let members = view.members.keys().map(|id| {
            let is_working = |other: &NodeId| other != id && healthy_ids.contains(other);
            let keeps_majority = (view.voter_sets.iter())
                .all(|voters| voters.iter().filter(|it| is_working(it)).count() > voters.len() / 2);
            let keeps_shard = self.context.consensus.read_state(|state| {
                let shard = state.get_node_shard(*id).filter(|_| state.is_sharded());
                shard.is_none_or(|shard| can_shard_write(state, shard, is_working))
            });
            let safe_to_stop = keeps_majority && keeps_shard;
            let status = MemberReplicaStatus {
                replica: replies.remove(id).map(|reply| reply.status),
                pinned_batch_uid: retention.members.get(id).and_then(|record| record.pin),
                safe_to_stop,
            };
            (*id, status)
        });
        ReplicationStatus {
            members: members.collect(),
            retention_floor,
            retained_bytes,
            retention_budget_bytes: self.retention.get_retention_budget(),
            blockers,
        }
    }
}
