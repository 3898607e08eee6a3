//! The records from which replicas build indexes.

use lockstep_types::{BatchUid, Digest, IndexOperation, PayloadRef, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

/// Bounds the size of one batch's outcomes in a `FinishBatch` entry.
pub const MAX_BATCH_TASK_COUNT: u64 = 256;

/// What a replica needs to apply a task. Kept until the retention floor passes its batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayTask {
    pub uid: TaskUid,
    pub enqueued_at: TimestampMicros,
    /// `None` when the task changes no index, was canceled, or was failed by an operator.
    pub operation: Option<IndexOperation>,
    pub payload: Option<PayloadRef>,
    pub is_failed_by_operator: bool,
    /// As in [`RegisterTask`](crate::RegisterTask).
    #[serde(default)]
    pub engine_version: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_enqueued_at: Option<TimestampMicros>,
    /// `None` for a task of an earlier release or from an archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrival: Option<crate::TaskArrival>,
    /// As in `RegisterTask`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub changes_version_attribute: bool,
    /// The client's idempotency key, which a cluster that is restored from an archive must know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_key: Option<Box<crate::IdempotencyKey>>,
    /// Whether the task has finished with an error. Unlike the history, no request deletes this.
    /// Releases before cluster version 3 leave it `false`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_failed: bool,
    /// For a task deletion, the tasks that it deletes, as a portable Roaring bitmap. A cluster that
    /// is restored from an archive deletes them too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted_task_uids: Option<Box<bytes::Bytes>>,
    /// Set for a split task, which has no `operation`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub split: Option<Box<lockstep_types::ShardSplit>>,
    /// As in `RegisterTask`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub requested_shards: Option<std::collections::BTreeSet<lockstep_types::ShardId>>,
}

impl ReplayTask {
    /// The time that the index sees, which is the version of a write that has none.
    pub fn get_effective_time(&self) -> TimestampMicros {
        self.original_enqueued_at.unwrap_or(self.enqueued_at)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayBatch {
    pub uid: BatchUid,
    pub first_task_uid: TaskUid,
    pub last_task_uid: TaskUid,
    pub engine_version: u32,
    /// Index of the `StartBatch` entry.
    pub log_index: u64,
    /// The authoritative state digest, once the batch is finished (I15).
    pub digest: Option<Digest>,
}
