//! The stored types of format version 1. Never edit them: the order of fields and variants is the
//! format, and their names map them to the current types.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

macro_rules! define_frozen_types {
    ($($item:item)*) => {
        $(#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)] $item)*
    };
}

type Digest = [u8; 32];

define_frozen_types! {
    #[derive(strum::Display)]
    pub enum Command {
        RegisterTask(Box<RegisterTask>),
        StartBatch { timestamp: u64, engine_version: u32 },
        FinishBatch(FinishBatch),
        UpdateRetention(UpdateRetention),
        PrepareMembership { voters: Option<BTreeSet<u64>> },
        FailTask { task_uid: u64 },
        UpdateApiKey { request_id: u128, timestamp: u64, change: ApiKeyChange },
    }

    pub struct RegisterTask {
        operation: TaskOperation,
        details_json: Option<String>,
        custom_metadata: Option<String>,
        payload: Option<PayloadRef>,
        membership_epoch: u64,
        idempotency_key: IdempotencyKey,
        timestamp: u64,
    }

    pub enum TaskOperation {
        Index(IndexOperation),
        CancelTasks(Box<TaskFilter>),
        DeleteTasks(Box<TaskFilter>),
    }

    pub enum IndexOperation {
        CreateIndex { index_uid: String, primary_key: Option<String> },
        UpdateIndex {
            index_uid: String,
            primary_key: Option<String>,
            new_index_uid: Option<String>,
        },
        DeleteIndex { index_uid: String },
        SwapIndexes { swaps: Vec<IndexSwap> },
        WriteDocuments {
            index_uid: String,
            method: WriteMethod,
            format: DocumentFormat,
            primary_key: Option<String>,
            skip_creation: bool,
            allow_index_creation: bool,
        },
        DeleteDocumentsById { index_uid: String },
        DeleteDocumentsByFilter { index_uid: String },
        DeleteAllDocuments { index_uid: String },
        UpdateSettings { index_uid: String, allow_index_creation: bool },
    }

    pub struct IndexSwap { indexes: (String, String), rename: bool }
    pub enum WriteMethod { Replace, Update }
    pub enum DocumentFormat { Json, Ndjson, Csv { delimiter: Option<u8> } }

    pub struct TaskFilter {
        uids: Option<Vec<u64>>,
        batch_uids: Option<Vec<u64>>,
        statuses: Option<Vec<TaskStatus>>,
        types: Option<Vec<TaskType>>,
        index_uids: Option<Vec<String>>,
        canceled_by: Option<Vec<u64>>,
        enqueued_at: TimeRange,
        started_at: TimeRange,
        finished_at: TimeRange,
        authorized_index_patterns: Option<Vec<String>>,
    }

    pub struct TimeRange { after: Option<u64>, before: Option<u64> }
    pub enum TaskStatus { Enqueued, Processing, Succeeded, Failed, Canceled }

    pub enum TaskType {
        DocumentAdditionOrUpdate,
        DocumentDeletion,
        SettingsUpdate,
        IndexCreation,
        IndexDeletion,
        IndexUpdate,
        IndexSwap,
        TaskCancelation,
        TaskDeletion,
    }

    pub struct PayloadId { term: u64, sequence: u64 }
    pub struct PayloadRef { id: PayloadId, size_bytes: u64, hash: Digest }
    pub struct IdempotencyKey { key: [u8; 16], request_hash: [u8; 16], is_generated: bool }

    pub struct FinishBatch {
        results: Vec<BatchResult>,
        replay_revision: u64,
        max_task_history: u64,
        timestamp: u64,
    }

    pub struct BatchResult { position: AppliedPosition, outcomes: Vec<TaskOutcome> }
    pub struct AppliedPosition { batch_uid: u64, task_uid: u64, digest: Digest }
    pub struct TaskOutcome { details_json: Option<String>, error: Option<ApiError> }
    pub struct ApiError { code: String, message: String }

    pub struct UpdateRetention {
        members: Vec<(u64, Option<MemberRetention>)>,
        floor: Option<u64>,
        closed_payloads: Vec<PayloadId>,
    }

    pub struct MemberRetention { checkpoint: Option<u64>, pin: Option<u64>, last_progress_at: u64 }

    pub enum ApiKeyChange {
        Create(Box<ApiKey>),
        CreateDefaults(Vec<ApiKey>),
        Update {
            uid: String,
            #[serde(serialize_with = "crate::api_keys::field_change::serialize")]
            name: Option<Option<String>>,
            #[serde(serialize_with = "crate::api_keys::field_change::serialize")]
            description: Option<Option<String>>,
        },
        Delete { uid: String },
    }

    pub struct ApiKey {
        uid: String,
        name: Option<String>,
        description: Option<String>,
        actions: Vec<String>,
        indexes: Vec<String>,
        expires_at: Option<u64>,
        created_at: u64,
        updated_at: u64,
    }

    pub struct Header {
        term: u64,
        last_timestamp: u64,
        next_task_uid: u64,
        next_unbatched_task_uid: u64,
        skipped_task_uids: Vec<Range<u64>>,
        next_batch_uid: u64,
        last_finished_position: Option<AppliedPosition>,
        operator_failed_task_uids: Vec<u64>,
        closed_sequences: RangeInclusiveSet<u64>,
        voter_sets: Vec<BTreeSet<u64>>,
        intended_voters: Option<BTreeSet<u64>>,
        membership_epoch: u64,
        retention: Retention,
        api_key_revision: u64,
        has_created_default_keys: bool,
        recent_api_key_replies: Vec<(u128, Reply)>,
    }

    pub struct Retention {
        floor: Option<AppliedPosition>,
        floor_log_index: Option<u64>,
        members: BTreeMap<u64, MemberRetention>,
    }

    pub enum Reply {
        Applied,
        Task(TaskSummary),
        ApiKey(Box<ApiKey>),
        PayloadFenced,
        Rejected(ApiError),
    }

    pub struct TaskSummary {
        uid: u64,
        index_uid: Option<String>,
        task_type: TaskType,
        enqueued_at: u64,
    }

    pub struct Task {
        uid: u64,
        batch_uid: Option<u64>,
        index_uid: Option<String>,
        task_type: TaskType,
        status: TaskStatus,
        canceled_by: Option<u64>,
        is_deletion_pending: bool,
        details_json: Option<String>,
        error: Option<ApiError>,
        custom_metadata: Option<String>,
        enqueued_at: u64,
        started_at: Option<u64>,
        finished_at: Option<u64>,
    }

    pub struct ReplayTask {
        uid: u64,
        enqueued_at: u64,
        operation: Option<IndexOperation>,
        payload: Option<PayloadRef>,
        is_failed_by_operator: bool,
    }

    pub struct ReplayBatch {
        uid: u64,
        first_task_uid: u64,
        last_task_uid: u64,
        engine_version: u32,
        log_index: u64,
        digest: Option<Digest>,
    }

    pub struct IdempotencyRecord {
        pub request_hash: [u8; 16],
        pub is_generated: bool,
        pub task: TaskSummary,
    }
}
