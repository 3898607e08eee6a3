//! What the node that received a write, its *submitter*, and the leader tell each other.

use std::time::Duration;

use lockstep_payload::UploadDescriptor;
use lockstep_tasks::{RegisterTask, RequestId, TaskOperation, TaskSummary};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, TaskUid};
use serde::{Deserialize, Serialize};

use crate::ClusterConfig;
use crate::clock::BootTimestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Intent {
    Register,
    /// Keeps the write in the queue, where it blocks later ones.
    Hold,
    Abandon,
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
    /// If set, `upload` is left out, because the leader has just answered `Queued`.
    pub is_heartbeat: bool,
    /// If set, the write continues only if it is already in the queue or in the log.
    pub is_abandoned: bool,
    /// Whether the client was still waiting after a leader had answered that the write is queued.
    pub is_confirmed: bool,
    /// The time from the request's arrival at the submitter until this attempt.
    pub age: Duration,
    /// When the first attempt of this term was sent, on the leader's clock.
    pub first_sent_at: Option<BootTimestamp>,
}

impl Submission {
    pub fn get_index_operation(&self) -> Option<&IndexOperation> {
        match &self.record.operation {
            TaskOperation::Index(operation) => Some(operation),
            _ => None,
        }
    }

    pub fn get_payload_bytes(&self) -> u64 {
        self.upload.as_ref().map_or(0, |upload| upload.size_bytes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum WriteStatus {
    Registered(TaskSummary),
    /// No attempt of this request has registered the write, and none will.
    Rejected(ApiError),
    Queued,
    /// Answers a heartbeat: the write is queued, but this leader has not received its payload.
    Incomplete,
    /// The request repeats a queued one with the same idempotency key, and continues under its id.
    Duplicate(RequestId),
    /// A held write that no earlier write blocks, with the last registered task.
    Held(Option<TaskUid>),
}

/// How often a submitter repeats a queued write. The leader closes it after a silent lease period.
pub(super) fn get_poll_interval(config: &ClusterConfig) -> Duration {
    config.replica.lease_duration / 8
}

pub(super) fn build_abandoned_error() -> ApiError {
    let message = "The write was not registered, because its client has disconnected or may have \
                   timed out: it waited for over 2 s in a paused node or in the network.";
    ApiError::new(ErrorCode::NoQuorum, message)
}
