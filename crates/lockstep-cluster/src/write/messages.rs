//! What the node that received a write, its *submitter*, and the leader tell each other.

use std::time::Duration;

use lockstep_payload::UploadDescriptor;
pub(super) use lockstep_tasks::compute_hash;
use lockstep_tasks::{LeaderTime, RegisterTask, RequestId, TaskOperation, TaskState, TaskSummary};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, TaskUid};
use serde::{Deserialize, Serialize};

use super::arrival::ArrivalClaim;
use super::upload_write_sets::WriteSetId;
use crate::ClusterConfig;
use crate::apply::{Preparer, TaskCost};
use crate::replica::ReplicaContext;

/// The slowest rate at which a node may store a payload, or a majority may fetch and sync it.
const MIN_STORE_BYTES_PER_SECOND: f64 = 2e6;

/// The bits of a request id that name its submitter's process.
const PROCESS_MASK: RequestId = (u32::MAX as RequestId) << 96;

pub(super) fn generate_request_id(context: &ReplicaContext) -> RequestId {
    embed_process_id(context.runtime.random.generate_u128(), context.clock.get_process_id())
}

pub(super) fn embed_process_id(request_id: RequestId, process_id: u64) -> RequestId {
    (request_id & !PROCESS_MASK) | ((RequestId::from(process_id) << 64) & PROCESS_MASK)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Intent {
    Register,
    /// Keeps the write in the queue, where it blocks later ones.
    Hold,
    Abandon,
    /// Like `Hold`, for a write whose body has arrived and is still being decompressed, validated or
    /// staged. The submission has no payload, and its record has a generated idempotency key.
    Reserve,
}

/// The submitter repeats this for as long as the write is queued, which tells each leader that the
/// submitter is alive.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Submission {
    pub request_id: RequestId,
    pub submitter: String,
    /// The leader sets the payload, the membership epoch, the timestamp and the queue fields.
    pub record: RegisterTask,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload: Option<UploadDescriptor>,
    /// The indexes on which the write is ordered.
    pub index_uids: Vec<String>,
    pub intent: Intent,
    /// Whether a leader has answered that the write is in the logged queue.
    pub is_queued: bool,
    /// If set, `upload` is left out, because the leader has just answered `Queued` or `Positioned`.
    pub is_heartbeat: bool,
    /// If set, the write continues only if it is already in the queue or in the log.
    pub is_abandoned: bool,
    /// Whether the client was still waiting after a leader had answered that the write is queued.
    pub is_confirmed: bool,
    /// `None` for a held write, and for a retry that has joined a queued write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrival: Option<ArrivalClaim>,
    /// A lower bound of when the first attempt of this term was sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_at: Option<LeaderTime>,
    /// Always zero. A leader of release 0.4.0 requires the field.
    #[serde(default)]
    pub age: Duration,
    /// The token of the last `Positioned`. `is_abandoned` was determined after that answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position_token: Option<u64>,
    /// The `Content-Length` of a reserved write.
    #[serde(default)]
    pub declared_bytes: u64,
    /// As in `TaskRequest`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub changes_version_attribute: bool,
    /// As in `TaskRequest`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_unapplied_task_uid: Option<TaskUid>,
    /// As in `TaskRequest`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validation_error: Option<ApiError>,
    /// The request's hash under the opposite `allow_index_creation`. That is a permission of the API
    /// key, which may have been created again with other actions before a retry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alternate_request_hash: Option<[u8; 16]>,
    /// The hash of the client's idempotency key for a reserved write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserved_key: Option<[u8; 16]>,
    /// Names the write set that the submitter reads from the body. Release 0.4.0 reads none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_set_id: Option<WriteSetId>,
}

impl Submission {
    pub fn get_index_operation(&self) -> Option<&IndexOperation> {
        match &self.record.operation {
            TaskOperation::Index(operation) => Some(operation),
            _ => None,
        }
    }

    /// Returns the task of an earlier request with this idempotency key, or an error if that was a
    /// different request.
    pub fn find_original_task(&self, state: &TaskState) -> Result<Option<TaskSummary>, ApiError> {
        state.find_original_task(&self.record).or_else(|error| {
            let mut record = self.record.clone();
            record.idempotency_key.request_hash = self.alternate_request_hash.ok_or(error)?;
            state.find_original_task(&record)
        })
    }

    pub fn estimate_cost(&self, preparer: &Preparer) -> TaskCost {
        match self.get_index_operation().zip(self.upload.as_ref()) {
            Some((operation, upload)) => preparer.estimate_cost(operation, upload),
            None => TaskCost::Small,
        }
    }

    /// Whether the client has given up before the write was listed.
    pub fn is_withdrawn(&self) -> bool {
        self.is_abandoned && !self.is_confirmed
    }

    /// Whether the replicas copy the payload from the submitter.
    pub fn has_staged_payload(&self) -> bool {
        self.upload.as_ref().is_some_and(|upload| !upload.is_inline())
    }

    /// The hash of the client's idempotency key.
    pub fn get_client_key(&self) -> Option<[u8; 16]> {
        let key = self.record.idempotency_key;
        self.reserved_key.or((!key.is_generated).then_some(key.key))
    }

    /// Empty for a task that changes no index.
    pub fn get_first_index_uid(&self) -> &str {
        self.index_uids.first().map_or("", String::as_str)
    }

    pub fn get_payload_bytes(&self) -> u64 {
        self.upload.as_ref().map_or(self.declared_bytes, |upload| upload.size_bytes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum WriteStatus {
    Registered(TaskSummary),
    /// No attempt of this request has registered the write, and none will.
    Rejected(ApiError),
    Queued,
    /// The write has a position in this leader's memory, which the token names. It is registered
    /// once an attempt with that token says that its client is still waiting.
    Positioned(u64),
    /// Answers a heartbeat: this leader has not received the write's payload.
    Incomplete,
    /// The request repeats a queued one with the same idempotency key, and continues under its id.
    Duplicate(RequestId),
    /// A held write that no earlier write blocks, with the last registered task.
    Held(Option<TaskUid>),
}

/// A client's idempotency key, for a write to `index_uid` or, if that is `None`, to any index.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClientKey {
    pub key: [u8; 16],
    pub authorizing_key_uid: Option<String>,
    pub index_uid: Option<String>,
}

impl ClientKey {
    pub fn new(
        header: &str,
        authorizing_key_uid: Option<String>,
        index_uid: Option<String>,
    ) -> Self {
        Self { key: compute_hash(header.as_bytes()), authorizing_key_uid, index_uid }
    }
}

pub(super) fn compute_max_store_duration(size_bytes: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / MIN_STORE_BYTES_PER_SECOND)
}

/// How often a submitter repeats a queued write. The leader closes it after a silent lease period.
pub(super) fn get_poll_interval(config: &ClusterConfig) -> Duration {
    config.replica.lease_duration / 8
}

/// Refuses a write that has lost its position, because of `cause`. A retry would take a later one, and
/// could revert the writes in between, so the error has a status that no client library retries.
pub(super) fn build_overtaken_error(cause: &str) -> ApiError {
    let message = format!(
        "The write was not registered, because {cause}. A later write may have overtaken it, so \
         retry it only if it is still current."
    );
    ApiError::new(ErrorCode::WriteOvertaken, message)
}

pub(super) fn build_abandoned_error() -> ApiError {
    build_overtaken_error(
        "its client has disconnected or may have timed out: it waited for over 2 s in a paused node \
         or in the network",
    )
}

pub(super) fn build_closed_write_error() -> ApiError {
    build_overtaken_error("the node that received it lost contact with the leader")
}

pub(super) fn build_stopped_clock_error() -> ApiError {
    let message = "The write was not registered, because the leader's clock has stopped or runs over \
                   10% slower than this node's, so the order of writes is unknown. Retry it.";
    ApiError::new(ErrorCode::NoQuorum, message)
}
