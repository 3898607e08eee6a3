//! Status data for operators. The JSON forms appear in `GET /cluster`.

use std::collections::BTreeMap;

use lockstep_types::{BatchUid, NodeId, TaskUid};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What the index applier is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum ApplierPhase {
    /// Verifying and opening the committed checkpoint.
    #[default]
    Loading,
    /// Applying batches or waiting for the next one.
    Applying,
    /// Copying an index snapshot.
    Transferring,
    /// Retrying after a local error, such as a full disk.
    Retrying,
    /// Waiting to retry a batch that has reached `max_batch_attempts`.
    Stopped,
}

/// A member as the leader sees it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "camelCase")]
pub enum MemberCondition {
    Ok,
    /// It fell behind the majority, and its lease is not renewed until it keeps up.
    Slow,
    /// It has sent no message for a lease period.
    Absent,
}

/// Escalation after catch-up rounds that fail to halve the gap (F2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub enum CatchUpStage {
    #[default]
    Unassisted,
    MergesDeferred,
    BulkWritesThrottled,
    CannotKeepUp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct TransferProgress {
    /// Names of the members that serve files.
    pub sources: Vec<String>,
    pub total_bytes: u64,
    /// Includes files that the receiver already had.
    pub completed_bytes: u64,
    pub bytes_per_second: u64,
    pub remaining_seconds: Option<u64>,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, rename_all = "camelCase")]
pub struct ReplicaCounters {
    pub checkpoint_count: u64,
    pub installed_snapshot_count: u64,
    pub downloaded_snapshot_bytes: u64,
    /// Disagreements between a local digest and the logged digest (I15).
    pub divergence_count: u64,
    /// Index files or states that failed verification.
    pub corruption_count: u64,
    pub forwarded_read_count: u64,
    /// Forwarded reads that were also sent to a second target, because the first was slow.
    pub hedged_read_count: u64,
    /// Reads in which a checksum failed or the engine panicked.
    pub failed_read_count: u64,
    /// Tasks that this node, as the leader, finished as failed.
    pub failed_task_count: u64,
    /// Completed checksum passes over all stores.
    pub scrub_count: u64,
}

/// One replica's description of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct ReplicaStatus {
    pub phase: ApplierPhase,
    /// The local error that blocks applying or checkpointing.
    pub error: Option<String>,
    pub last_applied_task_uid: Option<TaskUid>,
    pub checkpoint_task_uid: Option<TaskUid>,
    pub has_lease: bool,
    pub staleness_ms: u64,
    pub index_bytes: u64,
    pub payload_bytes: u64,
    pub disk_free_bytes: u64,
    pub disk_total_bytes: u64,
    pub transfer: Option<TransferProgress>,
    pub catch_up_stage: CatchUpStage,
    pub counters: ReplicaCounters,
    /// On the leader, the members that are slow or absent, by name.
    pub impaired_members: BTreeMap<String, MemberCondition>,
}

/// One member as seen from this node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct MemberReplicaStatus {
    /// `None` if the member did not answer.
    pub replica: Option<ReplicaStatus>,
    /// The oldest batch that is retained for this member.
    pub pinned_batch_uid: Option<BatchUid>,
    /// Whether writes and fresh reads continue without this member.
    pub safe_to_stop: bool,
}

/// The leader's explanation of what it is waiting for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Blockers {
    /// Why the oldest unfinished batch is not finished.
    pub batch: Option<String>,
    /// Why the retention floor is behind the finished batches.
    pub retention_floor: Option<String>,
}

/// Replication state of the whole cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct ReplicationStatus {
    /// Not serialized: `GET /cluster` merges these into its `members`.
    #[serde(skip)]
    pub members: BTreeMap<NodeId, MemberReplicaStatus>,
    /// The oldest batch that can be replayed.
    pub retention_floor: BatchUid,
    pub retained_bytes: u64,
    pub retention_budget_bytes: u64,
    pub blockers: Blockers,
}
