//! The leader's state of one write, from its first attempt until it is registered or refused.

use std::sync::Arc;
use std::time::Duration;

use futures::future::AbortHandle;
use lockstep_tasks::{ArrivalBound, LeaderTime, RequestId};
use lockstep_types::{ApiError, PayloadId, PayloadRef};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::apply::{PreparationPermit, TaskCost};
use crate::leader_call::AttemptError;
use crate::write::messages::{Submission, WriteStatus};

pub(super) type Outcome = Result<WriteStatus, AttemptError>;

/// Dropping it cancels the job.
pub(super) struct JobHandle(pub AbortHandle);

impl Drop for JobHandle {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// A write goes through these states in order, and skips those that it does not need. It returns to
/// an earlier one when its payload or its preparation becomes invalid.
pub(super) enum WriteState {
    /// The leader has only the write's position, which an earlier leader may have logged.
    Unsubmitted,
    /// The submitter is still processing the body.
    Reserved,
    /// The submitter has yet to release the write, which has no payload.
    Held,
    /// The payload has no id. Holds the time at which storing it may begin.
    Unstored(Instant),
    /// A payload that is stored in a group has no job of its own.
    Storing(PayloadId, #[expect(dead_code, reason = "held for its `Drop`")] Option<JobHandle>),
    Unprepared,
    Preparing(#[expect(dead_code, reason = "held for its `Drop`")] JobHandle),
    Ready,
    /// `RegisterTask` is appended.
    Proposed,
    /// `CloseWrites` is appended. The write still blocks later ones until that is applied.
    Closing(ApiError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Listing {
    Unlisted,
    /// `QueueWrite` is appended.
    Proposed,
    Listed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Confirmation {
    Unrequested,
    /// The token of the `Positioned` answers, and the time of the first one.
    Requested(u64, Instant),
    /// The client was still waiting after the write had its position.
    Received,
}

/// Whether a predecessor may have arrived later than the write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    Unexamined,
    /// Holds the end of the time that is concurrent with the write.
    Open(LeaderTime),
    Resolved,
}

pub(super) struct Entry {
    pub id: RequestId,
    pub state: WriteState,
    pub listing: Listing,
    pub confirmation: Confirmation,
    /// `None` while the write is `Unsubmitted`.
    pub submission: Option<Arc<Submission>>,
    pub earliest: ArrivalBound,
    /// As in `ArrivalClaim`.
    pub earliest_in_term: Option<LeaderTime>,
    pub doubt: Doubt,
    pub estimate: Estimate,
    /// With the membership epoch in which its majority was counted.
    pub payload: Option<(PayloadRef, u64)>,
    /// Held from the end of its preparation until it is registered, unless it has to wait.
    pub preparation_permit: Option<PreparationPermit>,
    /// How often a settings change has invalidated the preparation, or this one has yielded.
    pub restart_count: u32,
    /// Whether it is in `Session::throttled`.
    pub is_throttled: bool,
    pub times: EntryTimes,
    pub responders: Vec<oneshot::Sender<Outcome>>,
}

pub(super) struct Estimate {
    pub cost: TaskCost,
    /// The number of finished changes when `cost` was computed. See `session::estimates`.
    pub revision: u64,
    /// Whether the write has waited for a change that has a later position.
    pub has_waited: bool,
}

pub(super) struct EntryTimes {
    /// When `submission` was received, on the boot clock and on the timer's.
    pub received_at: Duration,
    pub submitted_at: Instant,
    pub last_attempt_at: Instant,
    /// Until when storing the payload is retried. For a listed write it is set by the first try.
    pub store_deadline: Option<Instant>,
    /// Since when every failure to store the payload has delayed another write.
    pub store_failing_since: Option<Instant>,
    /// Since when only other writes keep this unlisted one out of the log.
    pub delayed_since: Option<Instant>,
    pub timer_at: Option<Instant>,
}

impl Entry {
    pub fn new(id: RequestId, listing: Listing) -> Self {
        let times = EntryTimes {
            received_at: Duration::ZERO,
            submitted_at: Instant::now(),
            last_attempt_at: Instant::now(),
            store_deadline: None,
            store_failing_since: None,
            delayed_since: None,
            timer_at: None,
        };
        Self {
            id,
            state: WriteState::Unsubmitted,
            listing,
            confirmation: Confirmation::Unrequested,
            submission: None,
            earliest: ArrivalBound::default(),
            earliest_in_term: None,
            doubt: Doubt::Unexamined,
            estimate: Estimate { cost: TaskCost::Small, revision: 0, has_waited: false },
            payload: None,
            preparation_permit: None,
            restart_count: 0,
            is_throttled: false,
            times,
            responders: Vec::new(),
        }
    }

    pub fn get_submission(&self) -> &Arc<Submission> {
        self.submission.as_ref().expect("only an unsubmitted write has no submission")
    }

    /// Whether the leader needs more than heartbeats from the submitter.
    pub fn awaits_submitter(&self) -> bool {
        matches!(self.state, WriteState::Unsubmitted | WriteState::Reserved | WriteState::Held)
            || self.confirmation != Confirmation::Received
    }

    /// Whether the write's outcome is in the log, and not yet applied.
    pub fn is_decided(&self) -> bool {
        matches!(self.state, WriteState::Proposed | WriteState::Closing(_))
    }

    /// Whether the write takes long by itself.
    pub fn is_slow(&self) -> bool {
        matches!(self.state, WriteState::Reserved | WriteState::Held)
            || self.estimate.cost != TaskCost::Small
            || self.submission.as_deref().is_some_and(Submission::has_staged_payload)
    }

    pub fn has_preparation(&self) -> bool {
        self.estimate.cost != TaskCost::Small
            && matches!(
                self.state,
                WriteState::Preparing(_) | WriteState::Ready | WriteState::Proposed
            )
    }

    /// Gives up the payload's id, which also makes the replicas discard its preparation.
    pub fn restart_storing(&mut self) {
        (self.state, self.payload) = (WriteState::Unstored(Instant::now()), None);
        self.times.store_deadline = None;
    }

    pub fn get_payload_id(&self) -> Option<PayloadId> {
        match self.state {
            WriteState::Storing(id, _) => Some(id),
            _ => self.payload.map(|(payload, _)| payload.id),
        }
    }

    /// Whether this write is queued, needs its submitter's staged body no longer, and is what a
    /// client retries with `retry`.
    pub fn is_repeated_by(&self, retry: &Submission) -> bool {
        use WriteState::{Closing, Held, Reserved};
        self.submission.as_ref().is_some_and(|own| {
            own.record.idempotency_key == retry.record.idempotency_key
                && self.listing == Listing::Listed
                && !matches!(self.state, Reserved | Held | Closing(_))
                && (self.payload.is_some() || !own.has_staged_payload())
        })
    }

    pub fn send_outcome(&mut self, outcome: &Outcome) {
        self.responders.drain(..).for_each(|responder| drop(responder.send(outcome.clone())));
    }
}
