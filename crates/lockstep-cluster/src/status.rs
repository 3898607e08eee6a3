//! The data of `GET /cluster`.

use futures::future::join_all;
use lockstep_tasks::{PayloadStatus, TaskState};
use lockstep_types::{NodeId, ShardId, TaskUid};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::consensus::{ClusterView, LogStatus, QuorumStatus, Role};
use crate::repair::RepairStatus;
use crate::replica::{MemberReplicaStatus, ReplicaStatus, ReplicationStatus};
use crate::shard_status::{
    CriticalZone, PendingShardStatus, ShardStatus, list_critical_zones, list_pending_shards,
    list_shard_statuses,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct PayloadStoreStatus {
    pub file_count: u64,
    /// Includes `staged_bytes`.
    pub bytes: u64,
    /// Uploads that have no payload id yet.
    pub staged_bytes: u64,
    /// Payloads that no replay record refers to: not yet registered, orphaned or released.
    pub unreferenced_bytes: u64,
}

/// What a node knows without asking its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct NodeStatus {
    pub name: String,
    /// The Raft id in hexadecimal.
    pub id: String,
    pub cluster_id: Option<String>,
    pub role: Role,
    /// `None` until the node is admitted, and for an idle spare.
    pub shard: Option<ShardId>,
    pub zone: Option<String>,
    pub leader: Option<String>,
    pub term: u64,
    /// Rises once every member runs a release that supports a newer one.
    pub cluster_version: u32,
    pub last_applied_task_uid: Option<TaskUid>,
    pub last_registered_task_uid: Option<TaskUid>,
    pub log: LogStatus,
    /// Why this node is not yet the member that its flags ask for.
    pub membership_blocker: Option<String>,
    /// The error on which writes to the log or the task store are being retried.
    pub storage_error: Option<String>,
    pub quorum: QuorumStatus,
    /// Reports tasks that this node has applied and that the cluster's history lacks.
    pub forked_history: Option<String>,
    /// The age of the newest state that a backup holds. `None` if the cluster has no backup.
    pub backup_age_seconds: Option<u64>,
    pub payload_store: PayloadStoreStatus,
    pub replica: ReplicaStatus,
    /// Empty until the first split.
    #[serde(default)]
    pub shards: Vec<ShardStatus>,
    #[serde(default)]
    pub pending_shards: Vec<PendingShardStatus>,
    #[serde(default)]
    pub critical_zones: Vec<CriticalZone>,
    #[serde(default)]
    pub repair: RepairStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct MemberStatus {
    pub name: String,
    /// The Raft id in hexadecimal.
    pub id: String,
    pub address: String,
    pub role: Role,
    pub shard: Option<ShardId>,
    pub zone: Option<String>,
    /// Whether the member has ruled out that its disk is an old image. `None` if it did not answer.
    pub is_verified: Option<bool>,
    /// The error on which writes to the member's log or task store are being retried.
    pub storage_error: Option<String>,
    #[serde(flatten)]
    pub replication: MemberReplicaStatus,
}

/// A write that is being prepared, or waits for a conflicting one. It has no task uid yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct QueuedWriteStatus {
    /// In hexadecimal.
    pub request_id: String,
    pub index_uids: Vec<String>,
    pub r#type: String,
    pub payload_bytes: u64,
    pub custom_metadata: Option<String>,
    /// The node that received the request.
    pub node: String,
    pub queued_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct ClusterStatus {
    #[serde(flatten)]
    pub node: NodeStatus,
    /// Ordered by name.
    pub members: Vec<MemberStatus>,
    pub replication: ReplicationStatus,
    /// Oldest first.
    pub write_queue: Vec<QueuedWriteStatus>,
}

impl Node {
    /// Describes this node without network access.
    pub fn get_node_status(&self) -> NodeStatus {
        self.build_node_status(&self.consensus().get_view())
    }

    /// Describes this node and asks every member for its status, with a short timeout.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        let view = self.consensus().get_view();
        let peers = join_all(view.members.iter().map(|(id, member)| async {
            let peer = self.consensus().describe_peer(&member.address).await;
            peer.ok().filter(|peer| peer.view.node_id == *id)
        }));
        let mut descriptions = Vec::new();
        let durable_ids = async {
            descriptions = peers.await;
            let peers = descriptions.iter().flatten();
            let peers = peers.filter(|peer| peer.is_verified && peer.storage_error.is_none());
            peers.map(|peer| peer.view.node_id).collect()
        };
        let mut replication = self.replica().inspector.get_replication_status(durable_ids).await;
        let members =
            view.members.iter().zip(descriptions).map(|((id, member), peer)| MemberStatus {
                is_verified: peer.as_ref().map(|peer| peer.is_verified),
                storage_error: peer.and_then(|peer| peer.storage_error),
                name: member.name.clone(),
                id: format!("{id:016x}"),
                address: member.address.clone(),
                shard: self.read_state(|state| state.get_node_shard(*id)),
                zone: member.zone.clone(),
                role: match get_member_role(&view, *id) {
                    Role::Follower if self.read_state(|state| is_becoming_voter(state, *id)) => {
                        Role::Learner
                    }
                    role => role,
                },
                replication: replication.members.remove(id).unwrap_or_default(),
            });
        let mut members: Vec<_> = members.collect();
        members.sort_by(|left, right| left.name.cmp(&right.name));
        ClusterStatus {
            node: self.build_node_status(&view),
            members,
            replication,
            write_queue: self.list_queued_writes(),
        }
    }

    fn list_queued_writes(&self) -> Vec<QueuedWriteStatus> {
        let now = self.replica().context.clock.get_median_time_micros();
        let build_status = |write: &lockstep_tasks::QueuedWrite| QueuedWriteStatus {
            request_id: format!("{:032x}", write.request_id),
            index_uids: write.index_uids.clone(),
            r#type: <&str>::from(write.task_type).to_owned(),
            payload_bytes: write.payload_bytes,
            custom_metadata: write.custom_metadata.clone(),
            node: write.submitter.clone(),
            queued_ms: now.saturating_sub(write.queued_at) / 1000,
        };
        self.read_state(|state| state.queued_writes().map(build_status).collect())
    }

    fn build_node_status(&self, view: &ClusterView) -> NodeStatus {
        let replica = self.replica().inspector.get_status();
        NodeStatus {
            name: self.config().name.clone(),
            id: format!("{:016x}", view.node_id),
            cluster_id: self.endpoint().get_cluster_id().map(|id| format!("{id:032x}")),
            role: view.role,
            shard: self.read_state(|state| state.get_node_shard(view.node_id)),
            zone: self.config().zone.clone(),
            leader: view.get_leader().map(|leader| leader.name.clone()),
            term: view.term,
            cluster_version: self.read_state(TaskState::cluster_version),
            last_applied_task_uid: replica.last_applied_task_uid,
            last_registered_task_uid: self.read_state(TaskState::last_task_uid),
            log: self.consensus().get_log_status(),
            membership_blocker: self.consensus().get_membership_blocker(),
            storage_error: self.consensus().get_storage_error(),
            quorum: self.consensus().get_quorum_status(),
            forked_history: self.consensus().get_forked_history(),
            backup_age_seconds: self.read_state(|state| state.backups().covered_until).map(
                |time| {
                    self.replica().context.clock.get_median_time_micros().saturating_sub(time)
                        / 1_000_000
                },
            ),
            payload_store: self.get_payload_store_status(),
            replica,
            shards: self.read_state(list_shard_statuses),
            pending_shards: self.read_state(list_pending_shards),
            critical_zones: self.read_state(|state| list_critical_zones(state, view)),
            repair: self.repairer.get_status(view),
        }
    }

    fn get_payload_store_status(&self) -> PayloadStoreStatus {
        let usage = self.payloads().get_usage();
        let mut unreferenced = self.payloads().list_payloads();
        self.read_state(|state| {
            unreferenced.retain(|(id, _)| {
                !matches!(state.get_payload_status(*id), PayloadStatus::Retained(_))
            });
        });
        PayloadStoreStatus {
            file_count: usage.payload_count,
            bytes: usage.payload_bytes + usage.staged_bytes,
            staged_bytes: usage.staged_bytes,
            unreferenced_bytes: unreferenced.iter().map(|(_, size_bytes)| size_bytes).sum(),
        }
    }
}

/// Until the change that adds a voter has committed, the cluster needs a majority of the old voters.
fn is_becoming_voter(state: &TaskState, node_id: NodeId) -> bool {
    state.intended_voters().is_none_or(|voters| voters.contains(&node_id))
        && state.get_required_voter_sets().iter().any(|voters| !voters.contains(&node_id))
}

fn get_member_role(view: &ClusterView, node_id: NodeId) -> Role {
    if node_id == view.node_id {
        view.role
    } else if view.leader_id == Some(node_id) {
        Role::Leader
    } else if view.is_voter(node_id) {
        Role::Follower
    } else {
        Role::Learner
    }
}
