//! The leader's state of one write, from its arrival until it is registered or refused.

use std::sync::Arc;
use std::time::Duration;

use futures::future::AbortHandle;
use lockstep_tasks::{QueuedWrite, RegisterTask, RequestId, build_closed_write_error};
use lockstep_types::{ApiError, PayloadId, PayloadRef, TaskUid, TimestampMicros};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::arrival_time::ArrivalTime;
use super::messages::{Intent, Submission, WriteStatus, build_abandoned_error};
use super::order::{Position, Scope};
use crate::apply::TaskCost;
use crate::leader_call::AttemptError;

/// The slowest rate at which a majority may fetch and sync a payload.
pub(super) const MIN_STORE_BYTES_PER_SECOND: f64 = 2e6;

/// An unlisted write delays all later writes to its index. One that is not confirmed within this
/// time is listed, and then delays only those that conflict with it.
const MAX_UNLISTED_CONFIRMATION_TIME: Duration = Duration::from_millis(50);

pub(super) type Outcome = Result<WriteStatus, AttemptError>;

/// One attempt of a submitter.
pub(super) struct Arrival {
    pub submission: Submission,
    pub cost: TaskCost,
    /// Whether the client may have given up since the submitter checked it.
    pub is_late: bool,
    /// On the boot clock.
    pub arrived_at: Duration,
    /// When the write reached its submitter.
    pub arrival_time: Option<ArrivalTime>,
    /// Whether the submission's stamp was removed because of the cluster version.
    pub is_stamp_removed: bool,
    /// A random number, for a `Positioned` answer.
    pub position_token: u64,
    pub deadline: Instant,
    pub responder: oneshot::Sender<Outcome>,
}

/// Dropping it cancels the job.
pub(super) struct JobHandle(pub AbortHandle);

impl Drop for JobHandle {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The comparison of a late write with the later writes that are registered before it.
pub(super) struct InversionCheck {
    pub task_uids: Vec<TaskUid>,
    pub job: Option<JobHandle>,
}

/// A `Positioned` answer that the submitter has yet to repeat.
#[derive(Clone, Copy)]
pub(super) struct PendingConfirmation {
    token: u64,
    /// When the write becomes slow.
    pub deadline: Instant,
}

pub(super) enum Stage {
    /// The payload has no id. Holds the time at which storing it may begin.
    Unstored(Instant),
    Storing(PayloadId, #[expect(dead_code, reason = "held for its `Drop`")] JobHandle),
    Unprepared,
    Preparing(#[expect(dead_code, reason = "held for its `Drop`")] JobHandle),
    Ready,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Listing {
    Unlisted,
    /// `QueueWrite` is appended.
    Proposed,
    Listed,
    /// `CloseWrites` is appended. The write still blocks later ones until that is applied.
    Closing,
}

pub(super) struct Entry {
    pub position: Position,
    pub work: Work,
}

pub(super) struct Work {
    /// `None` for a write that an earlier leader listed, until it is submitted again.
    pub submission: Option<Arc<Submission>>,
    pub intent: Intent,
    /// Set for a late write, until an attempt arrives that was sent after the write was listed.
    pub needs_confirmation: bool,
    /// Set for any other write, until an attempt arrives that was sent after it got its position.
    pub pending_confirmation: Option<PendingConfirmation>,
    /// When the first answer was sent that asks for either confirmation.
    pub confirmation_requested_at: Option<Instant>,
    /// When the first attempt with the payload reached this leader.
    pub submitted_at: Instant,
    pub last_attempt_at: Instant,
    pub arrival_time: Option<ArrivalTime>,
    /// The upper bound of `arrival_time`, on the clock of the log.
    pub arrival_timestamp: Option<TimestampMicros>,
    /// When `Position::is_sorting` ends.
    pub sorted_at: Instant,
    pub inversion_check: Option<InversionCheck>,
    pub cost: TaskCost,
    /// The write after whose application `cost` is estimated again.
    pub awaited_change: Option<RequestId>,
    pub listing: Listing,
    /// A lower bound of the boot time at which `QueueWrite` was appended.
    pub listed_at: Option<Duration>,
    pub stage: Stage,
    /// With the membership epoch in which its majority was counted.
    pub payload: Option<(PayloadRef, u64)>,
    pub arrived_at: Duration,
    /// Until when storing the payload is retried. For a listed write it is set by the first attempt.
    pub store_deadline: Option<Instant>,
    /// When a listed write is closed, unless its submitter repeats it.
    pub close_at: Instant,
    /// How often a settings change has invalidated the preparation, or this one has yielded.
    pub restart_count: u32,
    /// The outcome of a write that is being closed.
    pub refusal: Option<ApiError>,
    pub responders: Vec<oneshot::Sender<Outcome>>,
}

impl Entry {
    /// An entry without a submission, which conflicts like the widest write of its type.
    pub fn new(id: RequestId, index_uids: Vec<String>, scope: Scope, close_at: Instant) -> Self {
        let work = Work {
            submission: None,
            intent: Intent::Register,
            needs_confirmation: false,
            pending_confirmation: None,
            confirmation_requested_at: None,
            submitted_at: Instant::now(),
            last_attempt_at: Instant::now(),
            arrival_time: None,
            arrival_timestamp: None,
            sorted_at: close_at,
            inversion_check: None,
            cost: TaskCost::Small,
            awaited_change: None,
            listing: Listing::Unlisted,
            listed_at: None,
            stage: Stage::Ready,
            payload: None,
            arrived_at: Duration::ZERO,
            store_deadline: None,
            close_at,
            restart_count: 0,
            refusal: None,
            responders: Vec::new(),
        };
        Self { position: Position::new(id, index_uids, scope, true), work }
    }

    pub fn from_queued_write(write: &QueuedWrite, close_at: Instant) -> Self {
        let scope = match Scope::new(write.task_type, false) {
            // It may change `versionAttribute`.
            Scope::Settings => Scope::Index,
            scope => scope,
        };
        let mut entry = Self::new(write.request_id, write.index_uids.clone(), scope, close_at);
        (entry.work.listing, entry.work.listed_at) = (Listing::Listed, Some(Duration::ZERO));
        entry
    }

    /// Whether this write may have the client's idempotency key of `record`, a write to `index_uids`.
    pub fn may_have_key(&self, record: &RegisterTask, index_uids: &[String]) -> bool {
        let key = &record.idempotency_key;
        match &self.work.submission {
            _ if key.is_generated => false,
            // The logged queue has no keys.
            None => self.position.index_uids == index_uids,
            Some(own) => {
                let is_reserved = self.work.intent == Intent::Reserve;
                let reserved_key = own.reserved_key.filter(|_| is_reserved);
                reserved_key.unwrap_or(own.record.idempotency_key.key) == key.key
                    && own.record.authorizing_key_uid == record.authorizing_key_uid
            }
        }
    }

    /// Fails with the refusal of a write that its submitter or its client has given up.
    pub fn record_arrival(&mut self, arrival: Arrival, close_at: Instant) -> Result<(), ApiError> {
        let Arrival { submission, cost, is_late, arrived_at, deadline, responder, .. } = arrival;
        let work = &mut self.work;
        let is_first = work.is_first_attempt(&submission);
        if submission.is_heartbeat && is_first {
            drop(responder.send(Ok(WriteStatus::Incomplete)));
            return Ok(());
        }
        work.responders.retain(|responder| !responder.is_closed());
        work.responders.push(responder);
        (work.close_at, work.last_attempt_at) = (close_at, Instant::now());
        // A delayed `Hold` must not undo the decision that ended it.
        if is_first || matches!(work.intent, Intent::Hold | Intent::Reserve) {
            work.intent = submission.intent;
        }
        // The log does not say whether a write reached an earlier leader late.
        work.needs_confirmation |= is_first && (is_late || work.listing != Listing::Unlisted);
        let mut is_withdrawn =
            work.needs_confirmation && submission.is_queued && !submission.is_confirmed;
        work.needs_confirmation &= !submission.is_queued;
        if let Some(PendingConfirmation { token, .. }) = work.pending_confirmation
            && (submission.position_token == Some(token) || submission.is_queued)
        {
            work.pending_confirmation = None;
            is_withdrawn |= submission.is_abandoned && !submission.is_confirmed;
        }
        if let (Some(time), Some(other)) = (&mut work.arrival_time, &arrival.arrival_time) {
            time.narrow_bounds(other);
        }
        if is_first {
            (work.submitted_at, work.confirmation_requested_at) = (Instant::now(), None);
            work.arrival_time = work.arrival_time.or(arrival.arrival_time);
            if submission.arrival_stamp.is_some()
                && (work.intent, work.listing) == (Intent::Register, Listing::Unlisted)
                && !work.needs_confirmation
            {
                work.pending_confirmation = Some(PendingConfirmation {
                    token: arrival.position_token,
                    deadline: Instant::now() + MAX_UNLISTED_CONFIRMATION_TIME,
                });
            }
            let operation = submission.get_index_operation();
            let has_write_set = operation.is_some_and(|operation| operation.has_write_set());
            let upload = submission.upload.as_ref();
            self.position.scope = match submission.changes_version_attribute {
                true => Scope::Index,
                false => Scope::new(submission.record.operation.task_type(), has_write_set),
            };
            self.position.is_slow = cost != TaskCost::Small
                // A late reservation is confirmed only once it is listed.
                || work.needs_confirmation
                || work.listing != Listing::Unlisted
                || work.intent != Intent::Register
                || upload.is_some_and(|upload| upload.get_inline_content().is_none());
            if upload.is_some() {
                work.stage = Stage::Unstored(Instant::now());
            }
            work.store_deadline = (!self.position.is_slow).then_some(deadline);
            (work.cost, work.arrived_at) = (cost, arrived_at);
            work.submission = Some(Arc::new(submission));
        }
        if is_withdrawn {
            work.intent = Intent::Abandon;
            return Err(build_abandoned_error());
        }
        if work.intent == Intent::Abandon {
            return Err(build_closed_write_error());
        }
        if let Some(PendingConfirmation { token, .. }) = work.pending_confirmation {
            work.request_confirmation(WriteStatus::Positioned(token));
        }
        Ok(())
    }
}

impl Work {
    /// Whether `submission` is the first attempt to bring this leader the write's content.
    pub fn is_first_attempt(&self, submission: &Submission) -> bool {
        self.submission.is_none() || self.is_completed_by(submission)
    }

    /// Whether this write is a reservation, and `submission` is the write itself.
    pub fn is_completed_by(&self, submission: &Submission) -> bool {
        (self.intent, submission.intent) == (Intent::Reserve, Intent::Register)
    }

    /// Returns the store deadline, which starts with the first call, so that it counts no waiting.
    pub fn start_store_deadline(&mut self, write_timeout: Duration) -> Instant {
        let size_bytes = self.submission.as_ref().map_or(0, |write| write.get_payload_bytes());
        let copy_duration = Duration::from_secs_f64(size_bytes as f64 / MIN_STORE_BYTES_PER_SECOND);
        *self.store_deadline.get_or_insert(Instant::now() + write_timeout + copy_duration)
    }

    /// Gives up the payload's id, which also makes the replicas discard its preparation.
    pub fn restart_storing(&mut self) {
        if self.payload.take().is_some() {
            self.stage = Stage::Unstored(Instant::now());
            self.store_deadline = None;
        }
    }

    pub fn get_payload_id(&self) -> Option<PayloadId> {
        match self.stage {
            Stage::Storing(id, _) => Some(id),
            _ => self.payload.map(|(payload, _)| payload.id),
        }
    }

    /// Whether this write is queued, needs its submitter's staged body no longer, and is what a
    /// client retries with `submission`.
    pub fn is_repeated_by(&self, submission: &Submission) -> bool {
        self.submission.as_ref().is_some_and(|own| {
            own.record.idempotency_key == submission.record.idempotency_key
                && own.record.authorizing_key_uid == submission.record.authorizing_key_uid
                && (self.listing, self.intent, submission.intent)
                    == (Listing::Listed, Intent::Register, Intent::Register)
                && (self.payload.is_some()
                    || own
                        .upload
                        .as_ref()
                        .is_none_or(|upload| upload.get_inline_content().is_some()))
        })
    }

    pub fn has_preparation(&self) -> bool {
        self.cost != TaskCost::Small
            && self.payload.is_some()
            && matches!(self.stage, Stage::Preparing(_) | Stage::Ready)
    }

    /// Returns the write's record if nothing but its order keeps it from being proposed.
    pub fn build_record(&self, timestamp: TimestampMicros) -> Option<RegisterTask> {
        let is_ready = matches!(self.stage, Stage::Ready)
            && self.intent == Intent::Register
            && !self.needs_confirmation
            && self.pending_confirmation.is_none()
            && self.inversion_check.is_none()
            && self.awaited_change.is_none()
            && matches!(self.listing, Listing::Unlisted | Listing::Listed);
        let submission = self.submission.as_ref().filter(|_| is_ready)?;
        let (payload, membership_epoch) = self.payload.unzip();
        Some(RegisterTask {
            payload,
            membership_epoch: membership_epoch.unwrap_or(0),
            timestamp,
            arrived_at: self.arrival_timestamp,
            changes_version_attribute: submission.changes_version_attribute
                && self.arrival_timestamp.is_some(),
            request_id: Some(submission.request_id),
            ..submission.record.clone()
        })
    }

    pub fn build_queued_write(
        &self,
        queued_at: TimestampMicros,
        first_unchecked_uid: TaskUid,
    ) -> Option<QueuedWrite> {
        self.submission.as_ref().map(|submission| QueuedWrite {
            request_id: submission.request_id,
            index_uids: submission.index_uids.clone(),
            task_type: submission.record.operation.task_type(),
            payload_bytes: submission.get_payload_bytes(),
            custom_metadata: submission.record.custom_metadata.clone(),
            submitter: submission.submitter.clone(),
            queued_at,
            first_unchecked_uid: self.arrival_time.map(|_| first_unchecked_uid),
        })
    }

    pub fn request_confirmation(&mut self, status: WriteStatus) {
        self.confirmation_requested_at.get_or_insert_with(Instant::now);
        self.send_outcome(&Ok(status));
    }

    pub fn send_outcome(&mut self, outcome: &Outcome) {
        self.responders.drain(..).for_each(|responder| drop(responder.send(outcome.clone())));
    }
}

#[cfg(test)]
mod tests {
    use lockstep_tasks::{IdempotencyKey, TaskOperation};
    use lockstep_types::IndexOperation;

    use super::*;

    fn build_arrival(intent: Intent, is_late: bool) -> Arrival {
        let operation = IndexOperation::DeleteAllDocuments { index_uid: "parts".into() };
        let key = IdempotencyKey { key: [0; 16], request_hash: [0; 16], is_generated: true };
        let submission = serde_json::json!({
            "request_id": 1, "submitter": "n1", "index_uids": ["parts"], "intent": intent,
            "record": RegisterTask::new(TaskOperation::Index(operation), key), "age": Duration::ZERO,
            "is_queued": false, "is_heartbeat": false, "is_abandoned": false, "is_confirmed": false,
        });
        Arrival {
            submission: serde_json::from_value(submission).unwrap(),
            cost: TaskCost::Small,
            is_late,
            arrived_at: Duration::ZERO,
            arrival_time: None,
            is_stamp_removed: false,
            position_token: 0,
            deadline: Instant::now(),
            responder: oneshot::channel().0,
        }
    }

    #[test]
    fn prompt_write_that_completes_a_late_reservation_is_listed() {
        let mut entry = Entry::new(1, vec!["parts".into()], Scope::Index, Instant::now());
        for (intent, is_late) in [(Intent::Reserve, true), (Intent::Register, false)] {
            entry.record_arrival(build_arrival(intent, is_late), Instant::now()).unwrap();
        }
        assert!(entry.work.needs_confirmation && entry.position.is_slow);
    }
}
