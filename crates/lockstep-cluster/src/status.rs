//! The data of `GET /cluster`.

use lockstep_types::TaskUid;
use serde::{Deserialize, Serialize};

use crate::consensus::{LogStatus, Role};
use crate::replica::{MemberReplicaStatus, ReplicaStatus, ReplicationStatus};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeStatus {
    pub name: String,
    /// The Raft id in hexadecimal.
    pub id: String,
    pub cluster_id: Option<String>,
    pub role: Role,
    pub leader: Option<String>,
    pub term: u64,
    pub last_applied_task_uid: Option<TaskUid>,
    pub last_registered_task_uid: Option<TaskUid>,
    pub log: LogStatus,
    /// Why this node is not yet the member that its flags ask for.
    pub membership_blocker: Option<String>,
    /// The error on which writes to the log or the task store are being retried.
    pub storage_error: Option<String>,
    pub payload_store: PayloadStoreStatus,
    pub replica: ReplicaStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberStatus {
    pub name: String,
    /// The Raft id in hexadecimal.
    pub id: String,
    pub address: String,
    pub role: Role,
    #[serde(flatten)]
    pub replication: MemberReplicaStatus,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClusterStatus {
    #[serde(flatten)]
    pub node: NodeStatus,
    /// Ordered by name.
    pub members: Vec<MemberStatus>,
    pub replication: ReplicationStatus,
}
