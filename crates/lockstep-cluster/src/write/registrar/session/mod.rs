//! The writes of one period of leadership, and the only source of their log entries. So the log has
//! the entries in the order in which they were decided, and many can be in flight.
//!
//! This file has the event loop and the end of a write. [`admission`] handles attempts, and
//! [`schedule`] decides what to do next. Each event costs time only for the writes that it affects.

mod admission;
mod estimates;
mod inversions;
mod jobs;
mod pending_store;
mod queries;
mod schedule;
mod slow_submitters;
mod stores;
mod write_sets;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::FuturesOrdered;
use lockstep_tasks::{Command, Reply, RequestId};
use lockstep_types::{ApiError, TaskUid};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

pub(super) use self::admission::Attempt;
pub use self::admission::MAX_UNLISTED_WRITE_COUNT;
use self::admission::RecentOutcomes;
use self::estimates::PendingChanges;
use self::inversions::RecentTasks;
use self::jobs::Jobs;
use self::queries::KeyIndex;
pub(super) use self::queries::Poll;
use self::slow_submitters::SubmitterDelays;
use self::stores::Stores;
use super::apply_window::ApplyWindow;
use super::batching::BatchPacer;
use super::entry::{Entry, Listing, Outcome, WriteState};
use super::order::{Order, Phase, Position};
use super::{PayloadIds, Registrar};
use crate::consensus::{Applied, ConsensusError};
use crate::leader_call::AttemptError;
use crate::write::messages::{ClientKey, WriteStatus};

/// How long a rejected append is repeated. It is measured on the boot clock and is below `MAX_PAUSE`,
/// so a leader that was paused repeats none.
const APPEND_RETRY_TIMEOUT: Duration = Duration::from_millis(500);

/// Under a burst, this many events are handled before the decided writes are appended.
const MAX_EVENTS_PER_PASS: usize = 256;

/// With this many unlisted writes, passes are spaced, so that their writes share messages and fsyncs.
const MIN_GROUPED_WRITE_COUNT: usize = 12;
/// A pass costs about 25 messages, so the interval grows with the writes that can share them.
const PASS_INTERVAL_PER_WRITE: Duration = Duration::from_micros(50);
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PASS_INTERVAL: Duration = Duration::from_millis(4);

/// A task that is loaded from the task state has its uid as its position.
const FIRST_POSITION: Position = 1 << 62;

/// What the submitters send.
pub(super) enum Event {
    Attempt(Attempt),
    Poll(Poll),
    KeyQuery(Vec<ClientKey>, oneshot::Sender<Vec<bool>>),
}

/// What a log entry was appended for.
enum Proposal {
    Queue(Position),
    Register(Position),
    Close(Position),
    Other,
}

pub(super) struct Session<'a> {
    registrar: &'a Registrar,
    term: u64,
    payload_ids: &'a mut PayloadIds,
    order: Order,
    entries: BTreeMap<Position, Box<Entry>>,
    positions: BTreeMap<RequestId, Position>,
    next_position: Position,
    /// The entries that are not `Listing::Unlisted`.
    listed_count: usize,
    keys: KeyIndex,
    outcomes: RecentOutcomes,
    recent_tasks: RecentTasks,
    pending_changes: PendingChanges,
    submitter_delays: SubmitterDelays,
    /// The inherited writes whose submitters did not answer at the start of the session, with the time
    /// for which each may delay other writes.
    unreachable_writes: BTreeMap<RequestId, Duration>,
    timers: BTreeSet<(Instant, Position)>,
    jobs: Jobs<'a>,
    stores: Stores,
    /// The unanswered polls.
    polls: Vec<Poll>,
    pacer: BatchPacer,
    window: ApplyWindow,
    /// The writes that wait only for room in `window`, in turn. Later writes to their indexes wait for them.
    throttled: VecDeque<Position>,
    /// The last task that may change a primary key or `versionAttribute`.
    last_index_change_uid: Option<TaskUid>,
    next_maintenance_at: Instant,
    /// To be appended next.
    commands: Vec<(Command, Proposal)>,
    proposals: FuturesOrdered<BoxFuture<'static, (Proposal, Result<Applied, ConsensusError>)>>,
}

impl<'a> Session<'a> {
    /// This node must have applied an entry of `term` that follows all its earlier proposals.
    pub fn new(registrar: &'a Registrar, term: u64, payload_ids: &'a mut PayloadIds) -> Self {
        let consensus = &registrar.context.consensus;
        let now = consensus.leader_clock().read_own_time(term);
        let mut session = Self {
            registrar,
            term,
            payload_ids,
            order: Order::default(),
            entries: BTreeMap::new(),
            positions: BTreeMap::new(),
            next_position: FIRST_POSITION,
            listed_count: 0,
            keys: KeyIndex::default(),
            outcomes: RecentOutcomes::default(),
            recent_tasks: consensus.read_state(|state| RecentTasks::new(state, now)),
            pending_changes: PendingChanges::default(),
            submitter_delays: SubmitterDelays::new(),
            unreachable_writes: BTreeMap::new(),
            timers: BTreeSet::new(),
            jobs: Jobs::new(),
            stores: Stores::new(),
            polls: Vec::new(),
            pacer: BatchPacer::new(),
            window: ApplyWindow::new(Instant::now()),
            throttled: VecDeque::new(),
            last_index_change_uid: consensus.read_state(|state| state.last_task_uid()),
            next_maintenance_at: Instant::now(),
            commands: Vec::new(),
            proposals: FuturesOrdered::new(),
        };
        consensus
            .read_state(|state| state.queued_writes().for_each(|it| session.inherit_write(it)));
        session.start_probing_submitters();
        session
    }

    /// Ends when a proposal fails, since the session then no longer knows the content of the log.
    pub async fn run(
        mut self,
        events: &mut UnboundedReceiver<Event>,
    ) -> Result<(), ConsensusError> {
        // The writes that have waited for this leader reach it in any order.
        let mut first_events = Vec::from_iter(std::iter::from_fn(|| events.try_recv().ok()));
        first_events.sort_by_key(|event| match event {
            Event::Attempt(attempt) => attempt.estimate_arrival(),
            _ => Duration::MAX,
        });
        first_events.into_iter().for_each(|event| self.handle_event(event));
        loop {
            let (started_at, delay) = (Instant::now(), self.schedule_writes());
            self.append_commands().await?;
            tokio::select! {
                biased;
                Some((proposal, result)) = self.proposals.next() => {
                    self.handle_reply(proposal, result?.reply);
                }
                Some(result) = self.jobs.running.next() => self.handle_job_result(result),
                Some(event) = events.recv() => self.handle_event(event),
                () = sleep(delay) => {}
            }
            let write_count = self.entries.len() - self.listed_count;
            let interval = PASS_INTERVAL_PER_WRITE * write_count as u32;
            let next_pass_at = started_at + interval.clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL);
            if write_count >= MIN_GROUPED_WRITE_COUNT
                && events.len() < MAX_EVENTS_PER_PASS
                && Instant::now() < next_pass_at
            {
                sleep_until(next_pass_at).await;
            }
            while let Some(Some((proposal, result))) = self.proposals.next().now_or_never() {
                self.handle_reply(proposal, result?.reply);
            }
            while let Some(Some(result)) = self.jobs.running.next().now_or_never() {
                self.handle_job_result(result);
            }
            for event in std::iter::from_fn(|| events.try_recv().ok()).take(MAX_EVENTS_PER_PASS) {
                self.handle_event(event);
            }
            self.answer_polls();
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Attempt(attempt) => self.handle_attempt(attempt),
            Event::Poll(poll) => self.handle_poll(poll),
            Event::KeyQuery(keys, responder) => {
                drop(responder.send(keys.iter().map(|key| self.is_key_known(key)).collect()));
            }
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

    fn get_entry(&mut self, position: Position) -> &mut Entry {
        self.entries.get_mut(&position).expect("the write is pending")
    }

    fn handle_reply(&mut self, proposal: Proposal, reply: Reply) {
        let (Proposal::Queue(position) | Proposal::Register(position) | Proposal::Close(position)) =
            proposal
        else {
            return;
        };
        if let Proposal::Register(_) = proposal {
            let deadline = Instant::now() + self.registrar.config.replica.lease_duration;
            self.pending_changes.record_reply(position, &reply, deadline);
            self.window.record_reply(if let Reply::Task(task) = &reply {
                Some(task.uid)
            } else {
                None
            });
        }
        let Some(entry) = self.entries.get_mut(&position) else { return };
        let status = match (proposal, reply, &entry.state) {
            (_, Reply::Task(task), _) => WriteStatus::Registered(task),
            (_, Reply::Rejected(error), _) => WriteStatus::Rejected(error),
            (Proposal::Close(_), _, WriteState::Closing(error)) => {
                WriteStatus::Rejected(error.clone())
            }
            (Proposal::Register(_), ..) => {
                // The voters changed since the payload's majority was counted.
                entry.restart_storing();
                let phase = if entry.listing == Listing::Unlisted {
                    Phase::Unlisted
                } else {
                    Phase::Listed
                };
                return self.order.update_write(position, |write| write.phase = phase);
            }
            _ => {
                (entry.listing, entry.times.last_attempt_at) = (Listing::Listed, Instant::now());
                return self.order.wake_write(position);
            }
        };
        self.finish_write(position, Ok(status));
    }

    fn finish_write(&mut self, position: Position, outcome: Outcome) {
        self.resolve_doubt(position);
        self.set_timer(position, None);
        self.set_keys(position, false);
        let mut entry = self.entries.remove(&position).expect("the write is pending");
        self.positions.remove(&entry.id);
        self.listed_count -= usize::from(entry.listing != Listing::Unlisted);
        self.polls.iter_mut().for_each(|poll| poll.release_write(entry.id));
        entry.send_outcome(&outcome);
        match &outcome {
            Ok(WriteStatus::Registered(task)) => self.record_task(position, task.uid),
            _ => drop(self.order.remove_write(position)),
        }
        // The task state finds a task by its generated key.
        if !(matches!(outcome, Ok(WriteStatus::Registered(_)))
            && entry.get_submission().get_client_key().is_none())
        {
            self.outcomes.insert_outcome(entry.id, outcome);
        }
    }

    /// Removes an unlisted write, and closes a listed one. Has no effect on a decided write.
    fn refuse_write(&mut self, position: Position, mut error: ApiError) {
        if let Some(submission) = &self.entries[&position].submission {
            error = self.convert_refusal(submission, error);
        }
        let entry = self.get_entry(position);
        match entry.listing {
            _ if entry.is_decided() => {}
            Listing::Unlisted => self.finish_write(position, Err(AttemptError::Refused(error))),
            Listing::Proposed | Listing::Listed => {
                tracing::info!(request_id = entry.id, %error, "closing a queued write");
                entry.state = WriteState::Closing(error);
                let command = Command::CloseWrites { request_ids: vec![entry.id] };
                self.commands.push((command, Proposal::Close(position)));
            }
        }
    }
}

impl Drop for Session<'_> {
    /// The submitter of a proposed write gets no answer, which means that its outcome is unknown.
    fn drop(&mut self) {
        for entry in self.entries.values_mut() {
            if !matches!(entry.state, WriteState::Proposed) {
                entry.send_outcome(&Err(AttemptError::NotLeader));
            }
        }
    }
}
