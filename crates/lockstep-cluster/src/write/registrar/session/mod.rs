//! The writes of one period of leadership, and the only source of their log entries. So the log has
//! the entries in the order in which they were decided, and many can be in flight.
//!
//! This file reacts to arrivals and results. [`schedule`] decides what to do next.

mod arrival_delays;
mod estimates;
mod polls;
mod position;
mod schedule;
mod slow_submitters;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Aborted, BoxFuture, FutureExt};
use futures::stream::{FuturesOrdered, FuturesUnordered};
use lockstep_payload::PayloadError;
use lockstep_tasks::{Command, MAX_QUEUED_WRITE_COUNT, Reply, RequestId, build_closed_write_error};
use lockstep_types::{ApiError, ErrorCode, PayloadRef};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep};

use self::arrival_delays::ArrivalDelays;
use self::estimates::PendingChanges;
pub(super) use self::polls::PendingPoll;
use self::position::RecentTasks;
use self::slow_submitters::SubmitterDelays;
use super::{PayloadIds, Registrar};
use crate::apply::TaskCost;
use crate::consensus::{Applied, ConsensusError};
use crate::leader_call::AttemptError;
use crate::write::arrival_time::ARRIVAL_ORDER_VERSION;
use crate::write::batching::BatchPacer;
use crate::write::entry::{Arrival, Entry, Listing, Outcome, Stage};
use crate::write::messages::{
    Intent, Submission, WriteStatus, build_abandoned_error, build_inversion_error,
};
use crate::write::order::{Scope, WriteSetState};

/// How long a new leader waits for the submitter of a write that an earlier leader listed.
const RESUBMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// The same if that submitter has long been dead. A retry on another node may have joined the write.
const DEAD_SUBMITTER_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a rejected append is repeated. It is measured on the boot clock and is below `MAX_PAUSE`,
/// so a leader that was paused repeats none.
const APPEND_RETRY_TIMEOUT: Duration = Duration::from_millis(500);

/// For this many heartbeat intervals a new leader only sorts new writes. Those that waited for it
/// are repeated after one interval.
const SORTING_HEARTBEAT_COUNT: u32 = 3;

/// A pass visits every write. With more writes than this, passes are spaced, which leaves the
/// executor to heartbeats and lets more writes share a log append.
const MAX_UNPACED_ENTRY_COUNT: usize = 64;
const PASS_INTERVAL_PER_ENTRY: Duration = Duration::from_micros(5);

/// What a log entry was appended for.
enum Proposal {
    Queue(RequestId),
    Register(RequestId),
    Close(RequestId),
    Other,
}

enum JobResult {
    /// The payload, and the membership epoch in which its majority was counted.
    Stored(Result<(PayloadRef, u64), PayloadError>),
    Prepared(Result<(), ApiError>),
    WriteSetRead(WriteSetState),
    /// Whether the write conflicts with a later write that is registered.
    InversionChecked(bool),
}

pub(super) struct Session<'a> {
    registrar: &'a Registrar,
    term: u64,
    payload_ids: &'a mut PayloadIds,
    /// In order of arrival.
    entries: Vec<Entry>,
    jobs: FuturesUnordered<BoxFuture<'a, Result<(RequestId, JobResult), Aborted>>>,
    /// To be appended next.
    commands: Vec<(Command, Proposal)>,
    proposals: FuturesOrdered<BoxFuture<'static, (Proposal, Result<Applied, ConsensusError>)>>,
    /// The errors of recently refused writes, for submitters that were between two attempts.
    refusals: VecDeque<(RequestId, ApiError)>,
    /// The same for unlisted writes whose submitter had yet to confirm them.
    unlisted_refusals: VecDeque<(RequestId, ApiError)>,
    polls: Vec<PendingPoll>,
    /// The writes whose outcome was applied since `polls` were last answered.
    decided_ids: BTreeSet<RequestId>,
    recent_tasks: RecentTasks,
    pending_changes: PendingChanges,
    arrival_delays: ArrivalDelays,
    submitter_delays: SubmitterDelays,
    /// When the writes that waited for this leader are expected to have reached it.
    sorted_at: Instant,
    started_at: Instant,
    pacer: BatchPacer,
    next_maintenance_at: Instant,
}

impl<'a> Session<'a> {
    pub fn new(registrar: &'a Registrar, term: u64, payload_ids: &'a mut PayloadIds) -> Self {
        let close_at = Instant::now() + RESUBMISSION_TIMEOUT;
        let entries = registrar.context.consensus.read_state(|state| {
            state.queued_writes().map(|write| Entry::from_queued_write(write, close_at)).collect()
        });
        Self {
            registrar,
            term,
            payload_ids,
            entries,
            jobs: FuturesUnordered::new(),
            commands: Vec::new(),
            proposals: FuturesOrdered::new(),
            refusals: VecDeque::new(),
            unlisted_refusals: VecDeque::new(),
            polls: Vec::new(),
            decided_ids: BTreeSet::new(),
            recent_tasks: RecentTasks::new(&registrar.context),
            pending_changes: PendingChanges::default(),
            arrival_delays: ArrivalDelays::new(),
            submitter_delays: SubmitterDelays::new(),
            sorted_at: Instant::now()
                + registrar.config.raft.heartbeat_interval * SORTING_HEARTBEAT_COUNT,
            started_at: Instant::now(),
            pacer: BatchPacer::new(),
            next_maintenance_at: Instant::now(),
        }
    }

    /// Ends when a proposal fails, since the session then no longer knows the content of the log.
    pub async fn run(
        mut self,
        arrivals: &mut UnboundedReceiver<Arrival>,
    ) -> Result<(), ConsensusError> {
        let mut polls = self.registrar.poll_receiver.lock().await;
        loop {
            let delay = self.schedule_writes();
            self.append_commands().await?;
            if self.entries.len() > MAX_UNPACED_ENTRY_COUNT {
                sleep(PASS_INTERVAL_PER_ENTRY * self.entries.len() as u32).await;
            }
            tokio::select! {
                biased;
                Some((proposal, result)) = self.proposals.next() => {
                    self.handle_reply(proposal, result?.reply);
                }
                Some(result) = self.jobs.next() => self.handle_job_result(result),
                Some(arrival) = arrivals.recv() => self.handle_arrival(arrival),
                Some(poll) = polls.recv() => self.handle_poll(poll),
                () = sleep(delay) => {}
            }
            while let Some(Some((proposal, result))) = self.proposals.next().now_or_never() {
                self.handle_reply(proposal, result?.reply);
            }
            while let Some(Some(result)) = self.jobs.next().now_or_never() {
                self.handle_job_result(result);
            }
            while let Ok(arrival) = arrivals.try_recv() {
                self.handle_arrival(arrival);
            }
            while let Ok(poll) = polls.try_recv() {
                self.handle_poll(poll);
            }
            self.answer_polls();
        }
    }

    /// Repeats an append that Raft has rejected, which leaves nothing in the log. The leader's lease
    /// can expire between any two heartbeats, and a new session would discard the progress of every
    /// write.
    async fn append_commands(&mut self) -> Result<(), ConsensusError> {
        if self.commands.is_empty() {
            return Ok(());
        }
        let (commands, proposals): (Vec<_>, Vec<_>) = self.commands.drain(..).unzip();
        let Registrar { config, context, .. } = self.registrar;
        let deadline = context.get_time() + APPEND_RETRY_TIMEOUT;
        let results = loop {
            match context.consensus.append_commands(self.term, commands.clone()).await {
                Err(ConsensusError::NotLeader) => sleep(config.raft.heartbeat_interval / 5).await,
                result => break result?,
            }
            if context.get_time() >= deadline {
                return Err(ConsensusError::NotLeader);
            }
        };
        for (proposal, result) in proposals.into_iter().zip(results) {
            self.proposals.push_back(result.map(|result| (proposal, result)).boxed());
        }
        Ok(())
    }

    fn find_offset(&self, id: RequestId) -> Option<usize> {
        self.entries.iter().position(|entry| entry.position.id == id)
    }

    fn get_close_time(&self) -> Instant {
        Instant::now() + self.registrar.config.replica.lease_duration
    }

    fn handle_arrival(&mut self, mut arrival: Arrival) {
        let consensus = &self.registrar.context.consensus;
        if arrival.is_stamp_removed
            && consensus.read_state(|state| state.cluster_version()) >= ARRIVAL_ORDER_VERSION
        {
            // The version was raised while the attempt waited. The next one keeps its arrival time.
            return drop(arrival.responder.send(Err(AttemptError::NotLeader)));
        }
        let (id, close_at) = (arrival.submission.request_id, self.get_close_time());
        if arrival.submission.intent == Intent::Abandon {
            // An earlier attempt may still be on its way, and must not get a position.
            self.record_refusal(id, build_closed_write_error());
        }
        let mut offset = match self.find_offset(id) {
            Some(offset) if self.entries[offset].work.is_completed_by(&arrival.submission) => {
                match self.admit_reserved_write(offset, arrival) {
                    Some(admitted) => arrival = admitted,
                    None => return,
                }
                offset
            }
            Some(offset) => offset,
            None => {
                if let Some(outcome) = self.find_immediate_outcome(&arrival) {
                    return drop(arrival.responder.send(outcome));
                }
                let index_uids = arrival.submission.index_uids.clone();
                self.entries.push(Entry::new(id, index_uids, Scope::Index, close_at));
                self.entries.len() - 1
            }
        };
        arrival.submission.changes_version_attribute |=
            self.may_have_newer_version_attribute(offset, &arrival.submission);
        let is_positioned = self.entries[offset].work.arrival_time.is_some();
        let entry = &mut self.entries[offset];
        let is_first_attempt = entry.work.is_first_attempt(&arrival.submission);
        let result = entry.record_arrival(arrival, close_at);
        if is_first_attempt {
            entry.work.awaited_change = self.pending_changes.find_awaited_change(&entry.work);
        }
        if !is_positioned {
            offset = self.position_write(offset);
        }
        if let Err(error) = result {
            self.refuse_write(offset, error);
        } else if is_positioned && self.entries[offset].work.inversion_check.is_some() {
            // The attempt may have narrowed the bounds of the arrival time.
            self.pass_later_writes(offset);
        }
    }

    /// Makes the checks that needed the payload and the idempotency key. Returns `arrival` if the
    /// write takes the position of its reservation at `offset`, and answers it otherwise.
    fn admit_reserved_write(&mut self, offset: usize, arrival: Arrival) -> Option<Arrival> {
        let submission = &arrival.submission;
        if submission.is_heartbeat || self.entries[offset].work.listing == Listing::Closing {
            return Some(arrival);
        }
        let is_abandoned = submission.is_abandoned && !submission.is_confirmed;
        let Some(outcome) =
            self.find_task(submission).or_else(|| self.admit_write(&arrival, is_abandoned))
        else {
            return Some(arrival);
        };
        match outcome {
            Err(AttemptError::Refused(error)) => {
                self.entries[offset].work.responders.push(arrival.responder);
                self.refuse_write(offset, error);
            }
            // The submitter repeats the attempt.
            Err(_) => drop(arrival.responder.send(outcome)),
            Ok(_) => {
                drop(arrival.responder.send(outcome));
                self.refuse_write(offset, build_closed_write_error());
            }
        }
        None
    }

    /// Returns the outcome of a write whose idempotency key has a task.
    fn find_task(&self, submission: &Submission) -> Option<Outcome> {
        let consensus = &self.registrar.context.consensus;
        let result =
            consensus.read_state(|state| submission.find_original_task(state)).transpose()?;
        Some(Ok(result.map_or_else(WriteStatus::Rejected, WriteStatus::Registered)))
    }

    /// Returns `None` if the write, which has no entry, gets one.
    fn find_immediate_outcome(&self, arrival: &Arrival) -> Option<Outcome> {
        let (submission, request_id) = (&arrival.submission, arrival.submission.request_id);
        if let Some(outcome) = self.find_task(submission) {
            return Some(outcome);
        }
        let refusal = self.refusals.iter().find(|(id, _)| *id == request_id);
        let is_obsolete_reservation =
            submission.intent == Intent::Reserve && self.recent_tasks.contains_request(request_id);
        if refusal.is_some() || submission.is_queued || is_obsolete_reservation {
            let error = refusal.map_or_else(build_closed_write_error, |(_, error)| error.clone());
            return Some(Ok(WriteStatus::Rejected(error)));
        }
        if submission.is_heartbeat {
            return Some(match self.unlisted_refusals.iter().find(|(id, _)| *id == request_id) {
                Some((_, error)) => Err(AttemptError::Refused(error.clone())),
                None => Ok(WriteStatus::Incomplete),
            });
        }
        self.admit_write(arrival, submission.is_abandoned)
    }

    /// Returns `None` if the write, whose idempotency key has no task, may proceed by itself.
    fn admit_write(&self, arrival: &Arrival, is_abandoned: bool) -> Option<Outcome> {
        let submission = &arrival.submission;
        let (retention, key) = (&self.registrar.retention, &submission.record.idempotency_key);
        // Otherwise the retries of clients that time out would fill the queue.
        if let Some(original) =
            self.entries.iter().find(|entry| entry.work.is_repeated_by(submission))
        {
            let id = original.position.id;
            return Some(Ok(match original.work.arrival_time.zip(arrival.arrival_time) {
                Some((time, retry_time)) => {
                    WriteStatus::Joined(id, time.measure_retry_delay(&retry_time))
                }
                None => WriteStatus::Duplicate(id),
            }));
        }
        let error = if let Some(error) = &submission.validation_error {
            error.clone()
        } else if is_abandoned {
            build_abandoned_error()
        } else {
            let size_bytes = submission.upload.as_ref()?.size_bytes;
            retention.admit_write(size_bytes).err()?
        };
        // The outcome of another request with this key decides that of this one.
        let mut others = self.entries.iter().filter_map(|entry| entry.work.submission.as_ref());
        let is_undecided = others.any(|other| {
            other.record.idempotency_key.key == key.key
                && other.record.authorizing_key_uid == submission.record.authorizing_key_uid
        });
        Some(Err(if is_undecided {
            AttemptError::OutcomeUnknown
        } else {
            AttemptError::Refused(self.convert_refusal(submission, error))
        }))
    }

    /// `error` tells the client that its write is not registered. Returns `write_outcome_unknown`
    /// instead if another entry may register it under the same idempotency key.
    fn convert_refusal(&self, submission: &Submission, error: ApiError) -> ApiError {
        let Submission { request_id, record, index_uids, .. } = submission;
        let mut others = self.entries.iter().filter(|entry| entry.position.id != *request_id);
        // The submitter converts `no_quorum`.
        if matches!(error.code, ErrorCode::NoQuorum | ErrorCode::WriteOutcomeUnknown)
            || !others.any(|entry| entry.may_have_key(record, index_uids))
        {
            return error;
        }
        let message = format!(
            "Another request with this `Idempotency-Key` may be in the write queue. Retry the write \
             with the same key. This attempt ended with: {error}"
        );
        ApiError::new(ErrorCode::WriteOutcomeUnknown, message)
    }

    fn handle_reply(&mut self, proposal: Proposal, reply: Reply) {
        let (Proposal::Queue(id) | Proposal::Register(id) | Proposal::Close(id)) = proposal else {
            return;
        };
        let close_at = self.get_close_time();
        if let Proposal::Register(_) = proposal {
            self.pending_changes.record_reply(id, &reply, close_at);
        }
        let Some(offset) = self.find_offset(id) else { return };
        let Entry { position, work } = &mut self.entries[offset];
        let status = match (proposal, reply) {
            (_, Reply::Task(task)) => WriteStatus::Registered(task),
            (_, Reply::Rejected(error)) => WriteStatus::Rejected(error),
            (Proposal::Close(_), _) => {
                WriteStatus::Rejected(work.refusal.take().expect("`refuse_write` sets the refusal"))
            }
            (Proposal::Register(_), _) => {
                // The voters changed since the payload's majority was counted.
                position.is_proposed = false;
                return work.restart_storing();
            }
            _ => {
                if work.listing == Listing::Proposed {
                    (work.listing, work.close_at) = (Listing::Listed, close_at);
                }
                return;
            }
        };
        if let WriteStatus::Registered(task) = &status {
            self.record_task(offset, task.uid);
        }
        if let WriteStatus::Rejected(error) = &status {
            self.record_refusal(id, error.clone());
        }
        self.decided_ids.insert(id);
        self.entries.remove(offset).work.send_outcome(&Ok(status));
    }

    fn record_refusal(&mut self, id: RequestId, error: ApiError) {
        self.refusals.truncate(MAX_QUEUED_WRITE_COUNT);
        self.refusals.push_front((id, error));
    }

    fn handle_job_result(&mut self, result: Result<(RequestId, JobResult), Aborted>) {
        let Ok((id, result)) = result else { return };
        let Some(offset) = self.find_offset(id) else { return };
        let Entry { position, work } = &mut self.entries[offset];
        match result {
            JobResult::WriteSetRead(write_set) => position.write_set = write_set,
            JobResult::InversionChecked(false) => work.inversion_check = None,
            JobResult::InversionChecked(true) => self.refuse_write(offset, build_inversion_error()),
            JobResult::Stored(Ok(payload)) => {
                (work.payload, position.payload_epoch) = (Some(payload), Some(payload.1));
                work.stage =
                    if work.cost == TaskCost::Small { Stage::Ready } else { Stage::Unprepared };
            }
            JobResult::Stored(Err(error)) => {
                let retry_at = Instant::now() + self.registrar.config.raft.heartbeat_interval;
                work.stage = Stage::Unstored(retry_at);
                if error == PayloadError::NoSpace || Some(retry_at) >= work.store_deadline {
                    self.refuse_write(offset, error.into());
                }
            }
            JobResult::Prepared(Ok(())) => work.stage = Stage::Ready,
            JobResult::Prepared(Err(error)) => self.refuse_write(offset, error),
        }
    }

    /// Removes an unlisted write, and closes a listed one. Has no effect on a proposed write.
    fn refuse_write(&mut self, offset: usize, mut error: ApiError) {
        if let Some(submission) = &self.entries[offset].work.submission {
            error = self.convert_refusal(submission, error);
        }
        let Entry { position, work } = &mut self.entries[offset];
        match work.listing {
            _ if position.is_proposed => {}
            Listing::Closing => {}
            Listing::Unlisted => {
                if work.pending_confirmation.is_some() {
                    self.unlisted_refusals.truncate(MAX_QUEUED_WRITE_COUNT);
                    self.unlisted_refusals.push_front((position.id, error.clone()));
                }
                self.entries.remove(offset).work.send_outcome(&Err(AttemptError::Refused(error)));
            }
            Listing::Proposed | Listing::Listed => {
                let index_uids = position.index_uids.join(", ");
                tracing::info!(index_uids, %error, "closing a queued write");
                (work.listing, work.refusal) = (Listing::Closing, Some(error));
                work.stage = Stage::Unprepared;
                let command = Command::CloseWrites { request_ids: vec![position.id] };
                self.commands.push((command, Proposal::Close(position.id)));
            }
        }
    }
}

impl Drop for Session<'_> {
    /// The submitter of a proposed write gets no answer, which means that its outcome is unknown.
    fn drop(&mut self) {
        for entry in self.entries.iter_mut().filter(|entry| !entry.position.is_proposed) {
            entry.work.send_outcome(&Err(AttemptError::NotLeader));
        }
    }
}

fn build_queue_full_error() -> ApiError {
    let message = format!(
        "The write was not registered: {MAX_QUEUED_WRITE_COUNT} writes are being prepared, or wait \
         for one that changes the same documents. Retry later."
    );
    ApiError::new(ErrorCode::TooManyRequests, message)
}
