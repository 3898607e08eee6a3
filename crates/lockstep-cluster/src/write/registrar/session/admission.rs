//! Handles the attempts of submitters: gives a write its position, takes its content and confirms it.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_tasks::{ArrivalBound, LeaderTime, QueuedWrite, ReplayTask, RequestId};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, TaskUid};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Session;
use crate::leader_call::AttemptError;
use crate::write::messages::{
    Intent, Submission, WriteStatus, build_abandoned_error, build_closed_write_error,
};
use crate::write::pause::MAX_PAUSE;
use crate::write::registrar::conflicts::Scope;
use crate::write::registrar::entry::{Confirmation, Doubt, Entry, Listing, Outcome, WriteState};
use crate::write::registrar::order::{OrderedWrite, Phase, Position};

/// The leader refuses a new write while it has this many pending ones outside the logged queue.
pub const MAX_UNLISTED_WRITE_COUNT: usize = 4096;

pub(in crate::write::registrar) struct Attempt {
    pub submission: Box<Submission>,
    /// On the boot clock.
    pub received_at: Duration,
    pub deadline: Instant,
    pub responder: oneshot::Sender<Outcome>,
}

impl Attempt {
    /// When the write arrived on the boot clock, if the attempt was not delayed.
    pub fn estimate_arrival(&self) -> Duration {
        let age = self.submission.arrival.map_or(Duration::ZERO, |claim| claim.min_age);
        self.received_at.saturating_sub(age)
    }
}

/// The outcomes of the last writes, for submitters that were between two attempts, and for attempts
/// that the network has delayed.
#[derive(Default)]
pub(super) struct RecentOutcomes {
    current: BTreeMap<RequestId, Outcome>,
    previous: BTreeMap<RequestId, Outcome>,
}

impl RecentOutcomes {
    pub fn insert_outcome(&mut self, id: RequestId, outcome: Outcome) {
        if self.current.len() == MAX_UNLISTED_WRITE_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(id, outcome);
    }

    fn get_outcome(&self, id: RequestId) -> Option<Outcome> {
        self.current.get(&id).or_else(|| self.previous.get(&id)).cloned()
    }
}

impl Session<'_> {
    fn insert_entry(&mut self, entry: Entry, write: OrderedWrite) -> Position {
        let position = self.next_position;
        self.next_position += 1;
        self.listed_count += usize::from(entry.listing != Listing::Unlisted);
        self.positions.insert(entry.id, position);
        self.entries.insert(position, entry.into());
        self.order.insert_write(position, write);
        self.order.wake_write(position);
        self.set_keys(position, true);
        position
    }

    /// Until it is submitted again, the write conflicts like the widest write of its type.
    pub(super) fn inherit_write(&mut self, write: &QueuedWrite) {
        let mut entry = Entry::new(write.request_id, Listing::Listed);
        entry.earliest = write.earliest_arrival.unwrap_or_default();
        if write.first_unchecked_uid.is_none_or(|uid| uid == TaskUid::MAX) {
            entry.doubt = Doubt::Resolved;
        }
        let scope = match Scope::new(write.task_type, false, false) {
            // It may change `versionAttribute`.
            Scope::Settings => Scope::Index,
            scope => scope,
        };
        let leader_time = LeaderTime::from_term_start(self.term);
        let latest = write.latest_arrival.unwrap_or(ArrivalBound { leader_time, local_time: None });
        self.insert_entry(
            entry,
            OrderedWrite::new(write.index_uids.clone(), scope, latest, Phase::Listed),
        );
    }

    pub(super) fn handle_attempt(&mut self, attempt: Attempt) {
        let Attempt { mut submission, received_at, deadline, responder } = attempt;
        let latest = self.read_times(&mut submission, received_at);
        // A task that changes no index has no order to keep.
        let latest = latest.filter(|_| !submission.index_uids.is_empty());
        let (id, intent) = (submission.request_id, submission.intent);
        let position = match self.positions.get(&id) {
            Some(position) => *position,
            None => {
                if let Some(outcome) = self.find_immediate_outcome(&submission) {
                    return drop(responder.send(outcome));
                }
                let (index_uids, scope) = (submission.index_uids.clone(), get_scope(&submission));
                // An operator's write has no arrival, and is later than no client's write.
                let latest = latest.unwrap_or_default();
                let write = OrderedWrite::new(index_uids, scope, latest, Phase::Unlisted);
                self.insert_entry(Entry::new(id, Listing::Unlisted), write)
            }
        };
        let entry = self.get_entry(position);
        let completes_reservation =
            matches!(entry.state, WriteState::Reserved) && intent == Intent::Register;
        let has_content = completes_reservation || matches!(entry.state, WriteState::Unsubmitted);
        if has_content && submission.is_heartbeat {
            return drop(responder.send(Ok(WriteStatus::Incomplete)));
        }
        let outcome = completes_reservation
            .then(|| self.find_task(&submission).or_else(|| self.admit_write(&submission)))
            .flatten();
        let refusal = match outcome {
            None => None,
            Some(Err(AttemptError::Refused(error))) => Some(error),
            Some(outcome) => {
                // After an error, the submitter repeats the attempt.
                if outcome.is_ok() {
                    self.refuse_write(position, build_closed_write_error());
                }
                return drop(responder.send(outcome));
            }
        };
        let entry = self.get_entry(position);
        entry.responders.retain(|responder| !responder.is_closed());
        entry.responders.push(responder);
        entry.times.last_attempt_at = Instant::now();
        if entry.is_decided() {
            return;
        }
        if matches!(entry.state, WriteState::Held) && intent == Intent::Register {
            entry.state = WriteState::Ready;
        }
        self.order.wake_write(position);
        let mut result = refusal.map_or(Ok(()), Err);
        result = result.and_then(|()| self.confirm_write(position, &submission));
        if let Some((claim, latest)) = submission.arrival.zip(latest) {
            result = result.and_then(|()| self.narrow_arrival(position, claim, latest));
        }
        if has_content {
            self.accept_submission(position, submission, received_at, deadline);
            result = result.and_then(|()| self.examine_arrival(position));
        }
        let entry = self.get_entry(position);
        match (result, entry.confirmation) {
            (Err(error), _) => self.refuse_write(position, error),
            (_, Confirmation::Requested(token, _)) => {
                entry.send_outcome(&Ok(WriteStatus::Positioned(token)))
            }
            _ => {}
        }
    }

    /// Adds the time in transit to what `submission` states. Returns the upper bound of its arrival.
    fn read_times(
        &self,
        submission: &mut Submission,
        received_at: Duration,
    ) -> Option<ArrivalBound> {
        let context = &*self.registrar.context;
        let clock = context.consensus.leader_clock();
        let elapsed = context.get_time() - received_at;
        let term_start = LeaderTime::from_term_start(self.term);
        let now = clock.read_own_time(self.term).subtract_duration(elapsed);
        let is_late = |time: LeaderTime| time.max(term_start).add_duration(MAX_PAUSE) < now;
        submission.is_abandoned |= !(submission.is_queued || submission.is_heartbeat)
            && submission.sent_at.is_some_and(is_late);
        submission.arrival.map(|claim| claim.compute_latest(now))
    }

    /// Fails if the write is given up. An attempt confirms the write if it was sent after the submitter
    /// had learned of the position: it repeats the token, or knows that the write is listed.
    fn confirm_write(
        &mut self,
        position: Position,
        submission: &Submission,
    ) -> Result<(), ApiError> {
        let random = &self.registrar.context.runtime.random;
        let confirmation = &mut self.get_entry(position).confirmation;
        if *confirmation == Confirmation::Unrequested {
            *confirmation = Confirmation::Requested(random.generate_u64(), Instant::now());
        }
        if submission.intent == Intent::Abandon {
            return Err(build_closed_write_error());
        }
        if let Confirmation::Requested(token, _) = *confirmation
            && (submission.position_token == Some(token) || submission.is_queued)
        {
            if submission.is_withdrawn() {
                return Err(build_abandoned_error());
            }
            *confirmation = Confirmation::Received;
        }
        Ok(())
    }

    fn accept_submission(
        &mut self,
        position: Position,
        mut submission: Box<Submission>,
        received_at: Duration,
        deadline: Instant,
    ) {
        submission.changes_version_attribute |=
            self.may_have_newer_version_attribute(position, &submission);
        let scope = get_scope(&submission);
        if self.order.get_write(position).is_some_and(|write| write.footprint.scope != scope) {
            self.order.update_write(position, |write| write.footprint.scope = scope);
        }
        self.set_keys(position, false);
        let entry = self.get_entry(position);
        entry.state = match submission.intent {
            Intent::Reserve => WriteState::Reserved,
            Intent::Hold => WriteState::Held,
            _ if submission.upload.is_some() => WriteState::Unstored(Instant::now()),
            _ => WriteState::Ready,
        };
        entry.submission = Some(submission.into());
        (entry.times.received_at, entry.times.submitted_at) = (received_at, Instant::now());
        self.set_keys(position, true);
        self.estimate_cost(position);
        self.start_fetching_summary(position);
        let entry = self.get_entry(position);
        let is_fast = entry.listing == Listing::Unlisted && !entry.is_slow();
        entry.times.store_deadline = is_fast.then_some(deadline);
    }

    /// Whether a write that the submitter had not applied may change the `versionAttribute` with which
    /// it compared `submission`.
    fn may_have_newer_version_attribute(
        &self,
        position: Position,
        submission: &Submission,
    ) -> bool {
        let Some(first_uid) = submission.first_unapplied_task_uid else { return false };
        let is_same_index = |uid: &str| submission.index_uids.iter().any(|other| other == uid);
        let may_change_attribute = |task: &ReplayTask| {
            use IndexOperation::{DeleteIndex, SwapIndexes, UpdateIndex};
            task.operation.as_ref().is_some_and(|operation| {
                let may_replace_index = matches!(
                    operation,
                    DeleteIndex { .. } | SwapIndexes { .. } | UpdateIndex { .. }
                );
                (may_replace_index || task.changes_version_attribute)
                    && operation.list_index_uids().into_iter().any(is_same_index)
            })
        };
        self.order.find_index_change(position).is_some()
            || self.registrar.context.consensus.read_state(|state| {
                state.get_replay_tasks_from(first_uid).any(may_change_attribute)
            })
    }

    /// Returns the outcome of a write whose idempotency key has a task.
    fn find_task(&self, submission: &Submission) -> Option<Outcome> {
        let consensus = &self.registrar.context.consensus;
        let result =
            consensus.read_state(|state| submission.find_original_task(state)).transpose()?;
        Some(Ok(result.map_or_else(WriteStatus::Rejected, WriteStatus::Registered)))
    }

    /// Returns `None` if the write, which has no entry, gets one.
    fn find_immediate_outcome(&mut self, submission: &Submission) -> Option<Outcome> {
        let id = submission.request_id;
        if let Some(outcome) = self.find_task(submission).or_else(|| self.outcomes.get_outcome(id))
        {
            return Some(outcome);
        }
        if submission.is_queued || submission.intent == Intent::Abandon {
            let error = self.convert_refusal(submission, build_closed_write_error());
            let outcome = Err(AttemptError::Refused(error));
            // An earlier attempt may still be on its way, and must not get a position.
            self.outcomes.insert_outcome(id, outcome.clone());
            return Some(outcome);
        }
        if submission.is_heartbeat {
            return Some(Ok(WriteStatus::Incomplete));
        }
        self.admit_write(submission)
    }

    /// Returns `None` if the write, whose idempotency key has no task, may proceed by itself.
    fn admit_write(&self, submission: &Submission) -> Option<Outcome> {
        // Otherwise the retries of clients that time out would fill the queue.
        if submission.intent == Intent::Register
            && let Some(original) =
                self.list_key_holders(submission).find(|it| it.is_repeated_by(submission))
        {
            return Some(Ok(WriteStatus::Duplicate(original.id)));
        }
        let is_full = self.entries.len() - self.listed_count >= MAX_UNLISTED_WRITE_COUNT;
        let error = if let Some(error) = &submission.validation_error {
            error.clone()
        } else if submission.is_withdrawn() {
            build_abandoned_error()
        } else if is_full && !self.positions.contains_key(&submission.request_id) {
            let message = format!(
                "The write was not registered: {MAX_UNLISTED_WRITE_COUNT} writes are waiting for the \
                 leader. Retry later."
            );
            ApiError::new(ErrorCode::TooManyRequests, message)
        } else {
            self.registrar.retention.admit_write(submission.upload.as_ref()?.size_bytes).err()?
        };
        // The outcome of another request with this key decides that of this one.
        let is_undecided = submission.intent != Intent::Reserve
            && self
                .list_key_holders(submission)
                .any(|it| !matches!(it.state, WriteState::Reserved));
        Some(Err(match is_undecided {
            true => AttemptError::OutcomeUnknown,
            false => AttemptError::Refused(self.convert_refusal(submission, error)),
        }))
    }
}

fn get_scope(submission: &Submission) -> Scope {
    let has_write_set = submission.get_index_operation().is_some_and(IndexOperation::has_write_set);
    let task_type = submission.record.operation.task_type();
    Scope::new(task_type, has_write_set, submission.changes_version_attribute)
}
