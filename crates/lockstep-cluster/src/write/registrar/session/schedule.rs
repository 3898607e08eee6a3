//! One pass over the writes of a session: it proposes, lists, stores and prepares what it can.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{AbortHandle, FutureExt, abortable};
use lockstep_payload::PayloadError;
use lockstep_tasks::{
    Command, MAX_QUEUED_WRITE_COUNT, TaskType, UpdateRetention, build_closed_write_error,
};
use lockstep_types::TimestampMicros;
use tokio::time::{Instant, timeout_at};

use super::{DEAD_SUBMITTER_TIMEOUT, JobResult, Proposal, Session, build_queue_full_error};
use crate::apply::TaskCost;
use crate::write::entry::{Entry, JobHandle, Listing, Stage};
use crate::write::messages::{
    Intent, WriteStatus, build_abandoned_error, build_slow_submitter_error,
};
use crate::write::order::{Decision, Scope, WriteSetState, decide_writes};

/// The delay of the next pass while a batch or a registration is being held back.
const PACING_INTERVAL: Duration = Duration::from_millis(2);

/// After this many repeated preparations a write keeps its stale one, so that it cannot starve.
const MAX_RESTART_COUNT: u32 = 3;

/// The jobs of listed writes that run at once, oldest write first. A new leader would otherwise
/// store a thousand payloads together, all of which would time out.
const MAX_LISTED_STORE_COUNT: usize = 32;
const MAX_WRITE_SET_READ_COUNT: usize = 16;

/// How many more jobs of each kind may start in this pass.
struct JobAllowance {
    store_count: usize,
    read_count: usize,
    /// The free positions in the logged queue.
    listing_count: usize,
}

impl JobAllowance {
    fn new(entries: &[Entry]) -> Self {
        let count_entries =
            |predicate: fn(&Entry) -> bool| entries.iter().filter(|entry| predicate(entry)).count();
        let store_count = count_entries(|Entry { work, .. }| {
            work.listing != Listing::Unlisted && matches!(work.stage, Stage::Storing(..))
        });
        let read_count =
            count_entries(|entry| matches!(entry.position.write_set, WriteSetState::Reading));
        let listed_count = count_entries(|entry| entry.work.listing != Listing::Unlisted);
        Self {
            listing_count: MAX_QUEUED_WRITE_COUNT.saturating_sub(listed_count),
            store_count: MAX_LISTED_STORE_COUNT.saturating_sub(store_count),
            read_count: MAX_WRITE_SET_READ_COUNT.saturating_sub(read_count),
        }
    }
}

impl<'a> Session<'a> {
    /// Returns the time after which the next pass is due, even if nothing happens.
    pub(super) fn schedule_writes(&mut self) -> Duration {
        let (config, context) = (&self.registrar.config, &self.registrar.context);
        let timestamp = context.clock.get_write_time_micros();
        self.refuse_expired_writes();
        self.refresh_estimates();
        let next_timer_at = self.expire_timers();
        let is_throttled = self.pacer.is_throttled(self.registrar.preparer.count_unapplied_tasks());
        let decisions = self.propose_ready_writes(timestamp, is_throttled);
        let mut allowance = JobAllowance::new(&self.entries);
        let mut refusals = Vec::new();
        for (offset, decision) in decisions.into_iter().enumerate() {
            let Entry { position, work } = &self.entries[offset];
            if position.is_proposed || work.listing == Listing::Closing {
                continue;
            }
            if work.listing == Listing::Unlisted
                && !decision.is_deferred
                && (position.is_slow || decision.is_blocked)
            {
                if allowance.listing_count == 0 {
                    refusals.push((offset, build_queue_full_error()));
                    continue;
                }
                let passed_ids = self.list_passed_writes(offset);
                let (queued_at, first_uid) = self.get_listing_order(offset, &passed_ids, timestamp);
                let Entry { position, work } = &mut self.entries[offset];
                let write = work
                    .build_queued_write(queued_at, first_uid)
                    .expect("it arrived in this session");
                work.listing = Listing::Proposed;
                allowance.listing_count -= 1;
                work.listed_at = Some(context.get_time());
                work.store_deadline.take_if(|_| matches!(work.stage, Stage::Unstored(_)));
                self.commands
                    .push((Command::QueueWrite(write.into()), Proposal::Queue(position.id)));
                self.log_position(offset, &passed_ids);
            }
            if decision.has_waiters && self.record_waiter(offset) {
                refusals.push((offset, build_slow_submitter_error()));
                continue;
            }
            self.advance_write(offset, decision, &mut allowance);
        }
        for (offset, error) in refusals.into_iter().rev() {
            self.refuse_write(offset, error);
        }
        self.run_maintenance();
        let unfinished_count =
            context.consensus.read_state(|state| state.count_unfinished_batches());
        for _ in 0..self.pacer.take_due_batches(unfinished_count) {
            self.commands.push((self.registrar.build_start_batch(timestamp), Proposal::Other));
        }
        let delay = match self.entries.is_empty() {
            _ if is_throttled || self.pacer.unbatched_task_count > 0 => PACING_INTERVAL,
            _ if self.entries.iter().any(|it| it.work.awaited_change.is_some()) => PACING_INTERVAL,
            false => config.raft.heartbeat_interval,
            true => config.maintenance_interval,
        };
        next_timer_at.map_or(delay, |time| delay.min(time - Instant::now()))
    }

    /// Ends the waits for earlier writes and for confirmations. Returns when the next one ends.
    fn expire_timers(&mut self) -> Option<Instant> {
        let now = Instant::now();
        let timers = self.entries.iter_mut().flat_map(|Entry { position, work }| {
            let deadline = work.pending_confirmation.map(|confirmation| confirmation.deadline);
            position.is_sorting &= now < work.sorted_at;
            position.is_slow |= deadline.is_some_and(|deadline| deadline <= now);
            [position.is_sorting.then_some(work.sorted_at), deadline.filter(|_| !position.is_slow)]
        });
        timers.flatten().min()
    }

    fn refuse_expired_writes(&mut self) {
        let now = Instant::now();
        for offset in (0..self.entries.len()).rev() {
            let Entry { position, work } = &self.entries[offset];
            let is_orphaned = work.submission.is_none()
                && now >= self.started_at + DEAD_SUBMITTER_TIMEOUT
                && self.registrar.submitters.is_submitter_dead(position.id);
            match work.listing {
                Listing::Unlisted if self.registrar.pauses.has_paused_since(work.arrived_at) => {
                    self.refuse_write(offset, build_abandoned_error());
                }
                Listing::Listed if now >= work.close_at || is_orphaned => {
                    self.refuse_write(offset, build_closed_write_error());
                }
                _ => {}
            }
        }
    }

    fn propose_ready_writes(
        &mut self,
        timestamp: TimestampMicros,
        is_throttled: bool,
    ) -> Vec<Decision> {
        let (mut positions, mut works): (Vec<_>, Vec<_>) =
            self.entries.iter_mut().map(|entry| (&mut entry.position, &mut entry.work)).unzip();
        decide_writes(&mut positions, |offset| {
            let Some(record) = works[offset].build_record(timestamp).filter(|_| !is_throttled)
            else {
                return false;
            };
            let id = record.request_id.expect("`build_record` sets the id");
            if record.operation.task_type() == TaskType::SettingsUpdate {
                let settings = works[offset].submission.clone().expect("it has a record");
                for work in works.iter_mut().filter(|work| work.has_preparation()) {
                    let other = work.submission.as_ref().expect("it is being prepared");
                    if other.request_id != id
                        && other.index_uids == settings.index_uids
                        && work.restart_count < MAX_RESTART_COUNT
                    {
                        (work.stage, work.restart_count) =
                            (Stage::Unprepared, work.restart_count + 1);
                    }
                }
            }
            self.pending_changes.record_proposal(&mut works, offset);
            self.pacer.record_registration();
            self.commands.push((Command::RegisterTask(record.into()), Proposal::Register(id)));
            true
        })
    }

    /// Starts the next job of a write that is neither proposed nor being closed.
    fn advance_write(&mut self, offset: usize, decision: Decision, allowance: &mut JobAllowance) {
        let is_first = !(decision.is_deferred || decision.is_blocked || decision.follows_proposal);
        if decision.needs_write_set && allowance.read_count > 0 {
            allowance.read_count -= usize::from(self.start_reading_write_set(offset));
        }
        if is_first {
            self.start_inversion_check(offset);
        }
        let is_listed = self.entries[offset].work.listing != Listing::Unlisted;
        let needs_listing =
            !is_listed && (decision.is_blocked || self.entries[offset].position.is_slow);
        let is_check_deferred =
            self.entries[offset].work.inversion_check.as_ref().is_some_and(|it| it.job.is_none());
        match self.entries[offset].work.stage {
            // It is deferred, and will be refused unless a position becomes free.
            Stage::Unstored(_) if needs_listing && allowance.listing_count == 0 => {}
            Stage::Unstored(_) if is_listed && allowance.store_count == 0 => {}
            Stage::Unstored(start_at) if start_at <= Instant::now() => {
                allowance.store_count -= usize::from(is_listed);
                self.start_storing(offset);
            }
            Stage::Unprepared if self.entries[offset].work.awaited_change.is_some() => {}
            // The check waits for a settings change, which needs the index that a preparation owns.
            Stage::Unprepared if is_check_deferred => {}
            Stage::Unprepared if is_first => self.start_preparing(offset, decision.has_waiters),
            _ => {}
        }
        let work = &mut self.entries[offset].work;
        if work.needs_confirmation && work.listing == Listing::Listed {
            work.request_confirmation(WriteStatus::Queued);
        }
        if is_first && work.intent == Intent::Hold && work.listing == Listing::Listed {
            let uid = self.registrar.context.consensus.read_state(|state| state.last_task_uid());
            work.send_outcome(&Ok(WriteStatus::Held(uid)));
        }
    }

    /// Returns whether the write may be prepared now. Large writes and settings changes of one index
    /// are prepared and registered one after the other, because revalidating one against another
    /// would take seconds in the applier.
    fn acquire_index(&mut self, offset: usize, has_waiters: bool) -> bool {
        let Entry { position, work } = &self.entries[offset];
        let (scope, cost) = (position.scope, work.cost);
        let Some(owner_offset) = self.entries.iter().position(|other| {
            other.work.cost == TaskCost::Large
                && other.work.has_preparation()
                && other.position.index_uids == position.index_uids
        }) else {
            return true;
        };
        let owner = &mut self.entries[owner_offset];
        if owner.position.is_proposed || cost != TaskCost::Large {
            return !owner.position.is_proposed;
        }
        let must_yield = has_waiters
            && scope != Scope::Settings
            && owner.position.scope == Scope::Settings
            && owner.work.restart_count == 0;
        if must_yield {
            owner.work.restart_count += 1;
            owner.work.restart_storing();
        }
        must_yield
    }

    pub(super) fn start_job(
        &mut self,
        offset: usize,
        job: impl Future<Output = JobResult> + Send + 'a,
    ) -> AbortHandle {
        let id = self.entries[offset].position.id;
        let (job, handle) = abortable(job.map(move |result| (id, result)));
        self.jobs.push(job.boxed());
        handle
    }

    fn start_storing(&mut self, offset: usize) {
        let (context, work) = (&self.registrar.context, &mut self.entries[offset].work);
        let submission = work.submission.clone().expect("a payload comes with its submission");
        let id = self.payload_ids.issue_id(self.term);
        let deadline = work.start_store_deadline(self.registrar.config.write_timeout);
        let store = async move {
            let (epoch, voter_sets) = context.consensus.read_state(|state| {
                (state.membership_epoch(), Vec::from_iter(state.get_required_voter_sets()))
            });
            let upload = submission.upload.as_ref().expect("the write has a payload");
            let may_use_reserve =
                submission.record.operation.task_type() == TaskType::DocumentDeletion;
            let store =
                context.payloads.store_on_majority(id, upload, &voter_sets, may_use_reserve);
            let timeout_error = || PayloadError::NoMajority("storing it timed out".into());
            Ok((timeout_at(deadline, store).await.map_err(|_| timeout_error())??, epoch))
        };
        let handle = JobHandle(self.start_job(offset, store.map(JobResult::Stored)));
        self.entries[offset].work.stage = Stage::Storing(id, handle);
    }

    fn start_preparing(&mut self, offset: usize, has_waiters: bool) {
        if !self.acquire_index(offset, has_waiters) {
            return;
        }
        let (preparer, work) = (&self.registrar.preparer, &self.entries[offset].work);
        let submission = work.submission.clone().expect("a payload comes with its submission");
        let (cost, (payload, _)) = (work.cost, work.payload.expect("the payload is stored"));
        let prepare = async move {
            let operation = submission.get_index_operation().expect("it has a payload");
            JobResult::Prepared(preparer.prepare_on_replicas(operation, payload, cost).await)
        };
        self.entries[offset].work.stage =
            Stage::Preparing(JobHandle(self.start_job(offset, prepare)));
    }

    /// Returns `false` while a large payload is still being stored.
    fn start_reading_write_set(&mut self, offset: usize) -> bool {
        let (preparer, Entry { position, work }) =
            (&self.registrar.preparer, &mut self.entries[offset]);
        let Some(submission) = work.submission.clone() else { return false };
        let inline_content =
            submission.upload.as_ref().and_then(|upload| upload.get_inline_content());
        let payload = work.payload.map(|(payload, _)| payload);
        if inline_content.is_none() && payload.is_none() {
            return false;
        }
        position.write_set = WriteSetState::Reading;
        let read = async move {
            let content = match inline_content {
                Some(content) => content,
                None => preparer.read_payload(payload?).await.ok()?,
            };
            preparer.read_write_set(submission.get_index_operation()?, content).await
        };
        let read_when_current = async move {
            // A registered task may set the primary key.
            JobResult::WriteSetRead(match preparer.wait_for_registered_tasks().await {
                true => WriteSetState::Read(read.await),
                false => WriteSetState::Unread,
            })
        };
        self.start_job(offset, read_when_current);
        true
    }

    /// Batches the tasks whose `StartBatch` was lost with an earlier leader, and closes payload ids
    /// that no write uses any more.
    fn run_maintenance(&mut self) {
        if Instant::now() < self.next_maintenance_at {
            return;
        }
        self.next_maintenance_at = Instant::now() + self.registrar.config.maintenance_interval;
        let used_ids =
            BTreeSet::from_iter(self.entries.iter().flat_map(|entry| entry.work.get_payload_id()));
        let closed_payloads = self.registrar.context.consensus.read_state(|state| {
            if self.proposals.is_empty() && self.commands.is_empty() {
                self.pacer.unbatched_task_count = state.count_unbatched_tasks();
            }
            self.payload_ids.list_unused_ids(state, &used_ids)
        });
        if !closed_payloads.is_empty() {
            let update = UpdateRetention { closed_payloads, ..Default::default() };
            self.commands.push((Command::UpdateRetention(update), Proposal::Other));
        }
    }
}
