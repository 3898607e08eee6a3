//! What the node that received a write, its *submitter*, and the leader tell each other.

use std::time::Duration;

use lockstep_payload::UploadDescriptor;
use lockstep_tasks::{RegisterTask, RequestId, TaskOperation, TaskState, TaskSummary};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, TaskUid};
use serde::{Deserialize, Serialize};

use super::arrival_time::{ArrivalStamp, RetryDelay};
use crate::ClusterConfig;
use crate::apply::{Preparer, TaskCost};
use crate::clock::BootTimestamp;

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
    /// The time from the request's arrival at the submitter until this attempt.
    pub age: Duration,
    /// When the first attempt of this term was sent, on the leader's clock.
    pub first_sent_at: Option<BootTimestamp>,
    /// `None` for a held write. The leader ignores it below `ARRIVAL_ORDER_VERSION`.
    #[serde(default)]
    pub arrival_stamp: Option<ArrivalStamp>,
    /// The token of the last `Positioned`. `is_abandoned` was determined after that answer.
    #[serde(default)]
    pub position_token: Option<u64>,
    /// The `Content-Length` of a reserved write.
    #[serde(default)]
    pub declared_bytes: u64,
    /// As in `TaskRequest`.
    #[serde(default)]
    pub changes_version_attribute: bool,
    /// As in `TaskRequest`.
    #[serde(default)]
    pub first_unapplied_task_uid: Option<TaskUid>,
    /// As in `TaskRequest`.
    #[serde(default)]
    pub validation_error: Option<ApiError>,
    /// The request's hash under the opposite `allow_index_creation`. That is a permission of the API
    /// key, which may have been created again with other actions before a retry.
    #[serde(default)]
    pub alternate_request_hash: Option<[u8; 16]>,
    /// The hash of the client's idempotency key for a reserved write.
    #[serde(default)]
    pub reserved_key: Option<[u8; 16]>,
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
    /// Replaces `Duplicate` from `ARRIVAL_ORDER_VERSION` on.
    Joined(RequestId, RetryDelay),
}

/// How often a submitter repeats a queued write. The leader closes it after a silent lease period.
pub(super) fn get_poll_interval(config: &ClusterConfig) -> Duration {
    config.replica.lease_duration / 8
}

pub(super) fn build_inversion_error() -> ApiError {
    let message = "The write was not registered, because it reached the leader after a later write \
                   to the same documents or index, which it would have reverted.";
    ApiError::new(ErrorCode::NoQuorum, message)
}

pub(super) fn build_slow_submitter_error() -> ApiError {
    let message = "The write was not registered, because the node that received it responds slowly \
                   to the leader, and other writes were waiting for it. Retry on another node.";
    ApiError::new(ErrorCode::NoQuorum, message)
}

pub(super) fn build_clock_drift_error() -> ApiError {
    let message = "The write was not registered, because the clocks of its node and of the leader \
                   have begun to drift apart, so its position among other writes is unknown. Retry it.";
    ApiError::new(ErrorCode::NoQuorum, message)
}

pub(super) fn build_abandoned_error() -> ApiError {
    let message = "The write was not registered, because its client has disconnected or may have \
                   timed out: it waited for over 2 s in a paused node or in the network.";
    ApiError::new(ErrorCode::NoQuorum, message)
}
