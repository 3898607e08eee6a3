//! Log entries and the replies that applying them produces. They use the tagged encoding, so a new
//! field takes `#[serde(default)]`, and its default must keep the behavior of older entries.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{
    ApiError, BatchResult, BatchUid, IndexOperation, NodeId, PayloadId, PayloadRef, ShardId,
    TaskUid, TimestampMicros,
};
use serde::{Deserialize, Serialize};

use crate::{
    ApiKey, ApiKeyChange, ApiKeyIdentity, ArrivalBound, DecideBatch, IdempotencyKey,
    MemberRetention, QueuedWrite, RequestId, ReviseTask, SplitRequest, TaskFilter, TaskSummary,
    TaskType, UpdateBackups,
};

/// Exclusive limit on the encoded size of a task record (I1).
pub const MAX_TASK_RECORD_BYTES: usize = 2048;

/// Default for [`FinishBatch::max_task_history`].
pub const DEFAULT_MAX_TASK_HISTORY: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
pub enum Command {
    RegisterTask(Box<RegisterTask>),
    /// Starts a batch of the oldest unbatched tasks. Has no effect when there are none, so the
    /// leader can append it directly behind a `RegisterTask`. Behind an undecided batch it has none
    /// either, and the entry that decides that batch starts the next.
    StartBatch {
        timestamp: TimestampMicros,
        engine_version: u32,
    },
    ReviseTask(ReviseTask),
    DecideBatch(Box<DecideBatch>),
    /// Aborts every undecided task that involves `shard`, and refuses new ones. If `shard` is not
    /// yet a shard of a sharded cluster, it only aborts the split that involves it.
    SuspendShard {
        shard: ShardId,
        timestamp: TimestampMicros,
    },
    ResumeShard {
        shard: ShardId,
    },
    FinishBatch(FinishBatch),
    UpdateRetention(UpdateRetention),
    /// Names the intended voters of a membership change (I9). `None` aborts the change.
    PrepareMembership {
        voters: Option<BTreeSet<NodeId>>,
    },
    /// Fails an unfinished task on every replica, unless a decision includes it.
    FailTask {
        task_uid: TaskUid,
    },
    UpdateApiKey {
        /// Random. An entry that repeats a recent id only returns the original reply.
        request_id: u128,
        timestamp: TimestampMicros,
        change: ApiKeyChange,
        /// As in [`RegisterTask`].
        #[serde(default)]
        authorizing_key_uid: Option<String>,
        /// As in [`RegisterTask`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        authorizing_key: Option<ApiKeyIdentity>,
    },
    UpdateWebhook {
        change: Box<crate::WebhookChange>,
        /// As in [`RegisterTask`].
        authorizing_key: Option<ApiKeyIdentity>,
    },
    UpdateBackups(UpdateBackups),
    /// Enables the log entries, settings and indexing behavior of `version`, which every member
    /// supports. Has no effect if the cluster version is already as high.
    RaiseClusterVersion {
        version: u32,
    },
    /// Sets the duration of the read leases that leaders grant.
    SetLeaseDuration {
        millis: u64,
    },
    /// Sets the number of shards of each new index whose request names none.
    SetDefaultPartitions {
        count: u32,
    },
    /// Marks the next or the last removal of the member `name` as an operator's, which is final.
    ForbidRejoin {
        name: String,
    },
    /// Gives a write its position in the order of registration.
    QueueWrite(Box<QueuedWrite>),
    /// Removes writes from the queue for good. Has no effect on those that are not in it.
    CloseWrites {
        request_ids: Vec<RequestId>,
    },
    /// Moves a queued write before those of `passed_ids` that directly precede it on its indexes.
    /// Only release 0.3.0 appends it.
    MoveWrite {
        request_id: RequestId,
        passed_ids: Vec<RequestId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskOperation {
    Index(IndexOperation),
    CancelTasks(Box<TaskFilter>),
    DeleteTasks(Box<TaskFilter>),
    SplitShard(Box<SplitRequest>),
}

impl TaskOperation {
    pub fn task_type(&self) -> TaskType {
        match self {
            Self::CancelTasks(_) => TaskType::TaskCancelation,
            Self::DeleteTasks(_) => TaskType::TaskDeletion,
            Self::SplitShard(_) => TaskType::NetworkTopologyChange,
            Self::Index(operation)
                if operation.index_uid() == Some(lockstep_types::RULES_INDEX_UID) =>
            {
                if operation.changes_index_list() {
                    TaskType::DsrClear
                } else {
                    TaskType::DsrUpdate
                }
            }
            Self::Index(operation) => match operation {
                IndexOperation::CreateIndex { .. } => TaskType::IndexCreation,
                IndexOperation::UpdateIndex { .. } => TaskType::IndexUpdate,
                IndexOperation::DeleteIndex { .. } => TaskType::IndexDeletion,
                IndexOperation::SwapIndexes { .. } => TaskType::IndexSwap,
                IndexOperation::WriteDocuments { .. } => TaskType::DocumentAdditionOrUpdate,
                IndexOperation::DeleteDocumentsById { .. }
                | IndexOperation::DeleteDocumentsByFilter { .. }
                | IndexOperation::DeleteAllDocuments { .. } => TaskType::DocumentDeletion,
                IndexOperation::RestoreVersions { .. } => TaskType::IndexUpdate,
                IndexOperation::UpdateSettings { .. } => TaskType::SettingsUpdate,
            },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterTask {
    pub operation: TaskOperation,
    /// The task's `details` JSON object before it has an outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details_json: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub custom_metadata: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payload: Option<PayloadRef>,
    /// `TaskState::membership_epoch` when the payload's majority was counted (I6).
    pub membership_epoch: u64,
    pub idempotency_key: IdempotencyKey,
    pub timestamp: TimestampMicros,
    /// Names the write's queue entry, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<RequestId>,
    /// Set only in the logs of earlier releases. This entry is fenced if that write is still in the
    /// queue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preceding_request_id: Option<RequestId>,
    /// The API key of the request, unless that is the master key. The entry is rejected if the key
    /// no longer exists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authorizing_key_uid: Option<String>,
    /// From cluster version 3, the entry is rejected if this key was deleted, even if its uid exists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authorizing_key: Option<ApiKeyIdentity>,
    /// Set by the migration: the task applies under this engine version, whatever its batch names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub engine_version: Option<u32>,
    /// For a task that `restore-index` repeats, the time that the index sees in place of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_enqueued_at: Option<TimestampMicros>,
    /// The write had reached a node by this time. `None` in the entries of earlier releases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_arrival: Option<ArrivalBound>,
    /// Whether a settings task may change `versionAttribute`. `false` below cluster version 3.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub changes_version_attribute: bool,
    /// The `shards` of an index creation. The entry is rejected unless all of them exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub requested_shards: Option<lockstep_types::Placement>,
}

impl RegisterTask {
    pub fn new(operation: TaskOperation, idempotency_key: IdempotencyKey) -> Self {
        Self {
            operation,
            details_json: None,
            custom_metadata: None,
            payload: None,
            membership_epoch: 0,
            idempotency_key,
            timestamp: 0,
            request_id: None,
            preceding_request_id: None,
            authorizing_key_uid: None,
            authorizing_key: None,
            engine_version: None,
            original_enqueued_at: None,
            latest_arrival: None,
            changes_version_attribute: false,
            requested_shards: None,
        }
    }

    /// The size of the client's parameters, without field names, plus an allowance for the other
    /// fields. The proposer refuses a record of [`MAX_TASK_RECORD_BYTES`] or more.
    pub fn compute_encoded_size(&self) -> usize {
        const FIXED_FIELD_BYTES: usize = 116;
        let parameters = (&self.operation, &self.details_json, &self.custom_metadata);
        postcard::to_stdvec(&parameters).map_or(usize::MAX, |bytes| bytes.len() + FIXED_FIELD_BYTES)
    }
}

/// Finishes consecutive batches, starting at the oldest unfinished one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishBatch {
    /// Results of batches that are already finished are ignored.
    pub results: Vec<BatchResult>,
    /// `TaskState::replay_revision` for which the proposer checked `results`.
    pub replay_revision: u64,
    /// The oldest finished tasks are pruned while the history is longer than this.
    pub max_task_history: u64,
    pub timestamp: TimestampMicros,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateRetention {
    /// Replaces each member's record; `None` removes it.
    pub members: Vec<(NodeId, Option<MemberRetention>)>,
    /// The state machine advances the floor to this batch, or as far toward it as I8 allows.
    pub floor: Option<BatchUid>,
    /// Replaces `floor` for these shards.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shard_floors: BTreeMap<ShardId, BatchUid>,
    /// Ids that can no longer be registered. Has no effect on a registered id.
    pub closed_payloads: Vec<PayloadId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Applied,
    /// The new task, or the original one when the idempotency key was already used.
    Task(TaskSummary),
    ApiKey(Box<ApiKey>),
    /// The payload id or the membership epoch is outdated, or the preceding write is unregistered.
    /// This entry registered nothing; the write can be retried with a new payload id.
    PayloadFenced,
    Rejected(ApiError),
    /// The entry replaces a revision that is no longer current, and changed nothing.
    Conflict,
}
