//! The records from which replicas build indexes.

use std::collections::BTreeSet;

use lockstep_types::{
    BatchDecision, BatchResult, BatchUid, Digest, IndexOperation, PayloadRef, ShardId, ShardSplit,
    TaskUid, TimestampMicros,
};
use serde::{Deserialize, Serialize};

/// Bounds the size of one batch's outcomes in a `FinishBatch` entry.
pub const MAX_BATCH_TASK_COUNT: u64 = 256;

/// What a replica needs to apply a task. Kept until the retention floor passes its batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayTask {
    pub uid: TaskUid,
    pub enqueued_at: TimestampMicros,
    /// `None` when the task changes no index, was canceled or aborted, or was failed by an operator.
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
    pub split: Option<Box<ShardSplit>>,
    /// As in `RegisterTask`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub requested_shards: Option<lockstep_types::Placement>,
    /// The shards that the task involves, once it is in a batch that needs a decision.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shards: Option<BTreeSet<ShardId>>,
    /// The shard whose suspension has aborted the task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unavailable_shard: Option<ShardId>,
    /// Set if the task may be aborted, which closes this id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<Box<crate::RequestId>>,
}

impl ReplayTask {
    /// The time that the index sees, which is the version of a write that has none.
    pub fn get_effective_time(&self) -> TimestampMicros {
        self.original_enqueued_at.unwrap_or(self.enqueued_at)
    }

    /// Whether a replica that is in `shard` after the task's batch needs its payload, or may need it
    /// once the batch has started. Every shard has the settings of every index.
    pub fn is_payload_read_by(&self, shard: ShardId) -> bool {
        self.operation.as_ref().is_some_and(|operation| {
            matches!(operation, IndexOperation::UpdateSettings { .. })
                || self.shards.as_ref().is_none_or(|shards| shards.contains(&shard))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayBatch {
    pub uid: BatchUid,
    pub first_task_uid: TaskUid,
    pub last_task_uid: TaskUid,
    pub engine_version: u32,
    /// Index of the entry that started the batch.
    pub log_index: u64,
    /// The authoritative state digest, once the batch is finished (I15).
    pub digest: Option<Digest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sharded: Option<Box<crate::ShardedBatch>>,
    /// Whether it is not full, and still left a task unbatched, such as one that needs its own batch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ended_early: bool,
}

impl ReplayBatch {
    pub fn get_decision(&self) -> Option<&BatchDecision> {
        self.sharded.as_ref()?.decision.as_ref()
    }

    /// Whether every task that was registered before its start is in this batch or an earlier one.
    pub fn has_taken_every_task(&self) -> bool {
        !self.has_ended_early && self.last_task_uid - self.first_task_uid + 1 < MAX_BATCH_TASK_COUNT
    }

    /// Whether `result` has this batch's uid and one outcome for each of its tasks.
    pub(crate) fn matches_result(&self, result: &BatchResult) -> bool {
        (result.position.batch_uid, result.position.task_uid) == (self.uid, self.last_task_uid)
            && result.outcomes.len() as u64 == self.last_task_uid - self.first_task_uid + 1
    }
}
