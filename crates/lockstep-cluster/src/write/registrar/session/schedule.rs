//! Advances the runnable writes of a session: it proposes, lists, stores and prepares what it can.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_tasks::{
    Command, MAX_QUEUED_WRITE_COUNT, QueuedWrite, RegisterTask, TaskState, TaskType,
    UpdateRetention,
};
use lockstep_types::{ApiError, ErrorCode, TaskUid, TimestampMicros};
use tokio::time::Instant;

use super::{Proposal, Session};
use crate::write::messages::{WriteStatus, build_abandoned_error, build_closed_write_error};
use crate::write::registrar::apply_window::MAX_WINDOW_DELAY;
use crate::write::registrar::conflicts::WriteSetState;
use crate::write::registrar::entry::{Confirmation, Doubt, Listing, WriteState};
use crate::write::registrar::order::{Obstacles, Phase, Position, Wait};

/// The delay of the next pass while a batch or a registration is being held back.
const PACING_INTERVAL: Duration = Duration::from_millis(2);

/// How long a new leader waits for the submitter of a write that an earlier leader listed.
const RESUBMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// The same if that submitter has long been dead. A retry on another node may have joined the write.
pub(super) const DEAD_SUBMITTER_TIMEOUT: Duration = Duration::from_millis(500);

/// An unlisted write delays all later writes to its index. Once a ready one has waited this long, its
/// predecessors are listed, and then delay only the writes that conflict with them. A load that slows
/// all writes alike therefore lists none.
const MAX_UNLISTED_DELAY: Duration = Duration::from_millis(50);
/// The same for a write that waits for its own write set, as all do behind a busy applier.
const MAX_UNLISTED_READ_DELAY: Duration = Duration::from_secs(1);

/// What all writes of one pass have in common.
struct Pass {
    now: Instant,
    timestamp: TimestampMicros,
    /// The throttled write whose turn it is.
    released: Option<Position>,
}

/// What makes a write runnable again, apart from its attempts, jobs and log entries.
#[derive(Default)]
pub(super) struct Wakeup {
    wait: Option<Wait>,
    time: Option<Instant>,
}

impl Wakeup {
    /// Keeps the first wait. Returns whether there is a write to wait for.
    pub fn add_write(&mut self, position: Option<Position>) -> bool {
        self.wait = self.wait.or(position.map(|position| Wait { position, is_blocking: false }));
        position.is_some()
    }

    /// Returns whether `time` is still to come.
    pub fn add_time(&mut self, time: Instant) -> bool {
        let is_future = time > Instant::now();
        if is_future {
            self.time = Some(self.time.map_or(time, |other| other.min(time)));
        }
        is_future
    }
}

impl Session<'_> {
    /// Returns the time after which the next pass is due, even if nothing happens.
    pub(super) fn schedule_writes(&mut self) -> Duration {
        let (registrar, now) = (self.registrar, Instant::now());
        let mut pass =
            Pass { now, timestamp: registrar.context.clock.get_time_micros(), released: None };
        self.window.record_progress(registrar.count_applied_tasks(), now);
        self.expire_tasks(now);
        self.remove_applied_changes();
        while self.timers.first().is_some_and(|(time, _)| *time <= now) {
            self.order.wake_write(self.timers.pop_first().expect("it has a first timer").1);
        }
        self.advance_runnable_writes(&pass);
        while self.window.has_room(now)
            && let Some(position) = self.throttled.pop_front()
        {
            self.entries.entry(position).and_modify(|entry| entry.is_throttled = false);
            self.order.wake_write(position);
            pass.released = Some(position);
            self.advance_runnable_writes(&pass);
        }
        self.start_storing_group();
        self.run_maintenance(now);
        let unfinished_count =
            registrar.context.consensus.read_state(TaskState::count_unfinished_batches);
        for _ in 0..self.pacer.take_due_batches(unfinished_count) {
            self.commands.push((registrar.build_start_batch(pass.timestamp), Proposal::Other));
        }
        let is_pacing = !self.throttled.is_empty()
            || self.pacer.unbatched_task_count > 0
            || self.pending_changes.has_waiters();
        let delay = if is_pacing { PACING_INTERVAL } else { registrar.config.maintenance_interval };
        self.timers.first().map_or(delay, |(time, _)| delay.min(*time - now))
    }

    fn advance_runnable_writes(&mut self, pass: &Pass) {
        while let Some(position) = self.order.take_runnable_write() {
            let mut wakeup = Wakeup::default();
            match self.advance_write(position, pass, &mut wakeup) {
                Ok(()) => {
                    self.order.set_wait(position, wakeup.wait);
                    self.set_timer(position, wakeup.time);
                }
                Err(error) => self.refuse_write(position, error),
            }
            // A write that is not proposed may wait for one that needs its permit.
            if let Some(entry) = self.entries.get_mut(&position) {
                entry.preparation_permit.take_if(|_| !matches!(entry.state, WriteState::Proposed));
            }
        }
    }

    /// Returns whether a ready write has to wait for room in the window.
    fn throttle_write(&mut self, position: Position, pass: &Pass, wakeup: &mut Wakeup) -> bool {
        let entry = self.entries.get_mut(&position).expect("the write is pending");
        let has_turn = pass.released == Some(position)
            || (self.throttled.is_empty() && self.window.has_room(pass.now));
        let must_wait = !has_turn
            && !self.window.is_exempt(entry.get_submission().get_first_index_uid())
            && wakeup.add_time(entry.times.submitted_at + MAX_WINDOW_DELAY);
        if must_wait && !std::mem::replace(&mut entry.is_throttled, true) {
            self.throttled.push_back(position);
        }
        must_wait
    }

    pub(super) fn set_timer(&mut self, position: Position, time: Option<Instant>) {
        let Some(entry) = self.entries.get_mut(&position) else { return };
        if let Some(previous) = std::mem::replace(&mut entry.times.timer_at, time) {
            self.timers.remove(&(previous, position));
        }
        self.timers.extend(time.map(|time| (time, position)));
    }

    /// Takes the next steps of a runnable write. An error refuses it.
    fn advance_write(
        &mut self,
        position: Position,
        pass: &Pass,
        wakeup: &mut Wakeup,
    ) -> Result<(), ApiError> {
        if self.entries.get(&position).is_none_or(|entry| entry.is_decided()) {
            self.start_reading_write_set(position, wakeup);
            return Ok(());
        }
        self.check_timeouts(position, wakeup)?;
        let obstacles = self.order.find_obstacles(position);
        wakeup.wait = obstacles.get_wait();
        let is_unobstructed = wakeup.wait.is_none();
        if self.entries[&position].submission.is_none() {
            return Ok(());
        }
        self.start_reading_write_set(position, wakeup);
        if let Some(conflict) = obstacles.listed {
            self.start_comparison(position, conflict);
        }
        let is_checked = !self.entries[&position].awaits_submitter()
            && !wakeup.add_write(self.check_inversion(position)?);
        let has_estimate = self.refresh_estimate(position, is_unobstructed);
        let entry = &self.entries[&position];
        let is_ready =
            matches!(entry.state, WriteState::Ready) && !entry.awaits_submitter() && has_estimate;
        if is_ready && is_checked && is_unobstructed {
            let epoch = entry.payload.map(|(_, epoch)| epoch);
            if !wakeup.add_write(self.order.find_proposal_of_other_epoch(position, epoch))
                && !self.throttle_write(position, pass, wakeup)
            {
                self.propose_write(position, pass.timestamp);
            }
            return Ok(());
        }
        if entry.listing == Listing::Unlisted
            && self.needs_listing(position, obstacles, is_ready, pass.now, wakeup)
        {
            let is_full = self.listed_count >= MAX_QUEUED_WRITE_COUNT;
            match obstacles.unlisted {
                None if is_full => return Err(build_queue_full_error()),
                None => self.list_write(position, pass.timestamp),
                // It is refused unless a position becomes free, so its payload is not stored.
                Some(_) if is_full => return Ok(()),
                Some(_) => {}
            }
        }
        self.check_submitter_delay(position, wakeup)?;
        let entry = &self.entries[&position];
        let mut is_first =
            || is_unobstructed && !wakeup.add_write(self.order.find_proposal(position));
        match entry.state {
            WriteState::Unprepared if has_estimate && is_checked && is_first() => {
                self.start_preparing(position, wakeup);
            }
            WriteState::Held if entry.listing == Listing::Listed && is_first() => {
                let uid = self.registrar.context.consensus.read_state(TaskState::last_task_uid);
                self.get_entry(position).send_outcome(&Ok(WriteStatus::Held(uid)));
            }
            WriteState::Unstored(start_at) if !wakeup.add_time(start_at) => {
                self.start_storing(position)
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails if the write has waited in a pause of this process, or if its submitter is silent.
    fn check_timeouts(&self, position: Position, wakeup: &mut Wakeup) -> Result<(), ApiError> {
        let (registrar, entry) = (self.registrar, &self.entries[&position]);
        let last_attempt_at = entry.times.last_attempt_at;
        if entry.listing == Listing::Unlisted
            && registrar.pauses.has_paused_since(entry.times.received_at)
        {
            return Err(build_abandoned_error());
        }
        let is_alive = match (entry.listing, entry.confirmation) {
            _ if entry.submission.is_none() => {
                let timeout = self.unreachable_writes.get(&entry.id).copied();
                let timeout = timeout.filter(|_| self.order.is_blocking(position));
                wakeup.add_time(last_attempt_at + timeout.unwrap_or(RESUBMISSION_TIMEOUT))
                    && (wakeup.add_time(last_attempt_at + DEAD_SUBMITTER_TIMEOUT)
                        || !registrar.submitters.is_submitter_dead(entry.id))
                    && wakeup.add_time(Instant::now() + DEAD_SUBMITTER_TIMEOUT / 2)
            }
            // Its attempt has not been answered.
            (Listing::Unlisted, Confirmation::Received) | (Listing::Proposed, _) => true,
            _ => wakeup.add_time(last_attempt_at + registrar.config.replica.lease_duration),
        };
        if is_alive { Ok(()) } else { Err(build_closed_write_error()) }
    }

    /// Whether an unlisted write that cannot be proposed belongs in the logged queue.
    fn needs_listing(
        &mut self,
        position: Position,
        obstacles: Obstacles,
        is_ready: bool,
        now: Instant,
        wakeup: &mut Wakeup,
    ) -> bool {
        let needs_listing = self.entries[&position].is_slow()
            || obstacles.listed.is_some_and(|conflict| conflict.is_certain)
            || self.order.is_overdue(position);
        if !(needs_listing || is_ready) {
            return false;
        }
        let write_set = &self.order.get_write(position).expect("it is pending").footprint.write_set;
        let is_reading = matches!(write_set, WriteSetState::Reading) && !needs_listing;
        let max_delay = if is_reading { MAX_UNLISTED_READ_DELAY } else { MAX_UNLISTED_DELAY };
        let times = &mut self.get_entry(position).times;
        if wakeup.add_time(*times.delayed_since.get_or_insert(now) + max_delay) {
            return needs_listing;
        }
        self.order.mark_overdue(position);
        true
    }

    fn list_write(&mut self, position: Position, timestamp: TimestampMicros) {
        let entry = self.entries.get_mut(&position).expect("the write is pending");
        let submission = entry.get_submission();
        let write = QueuedWrite {
            request_id: entry.id,
            index_uids: submission.index_uids.clone(),
            task_type: submission.record.operation.task_type(),
            payload_bytes: submission.get_payload_bytes(),
            custom_metadata: submission.record.custom_metadata.clone(),
            submitter: submission.submitter.clone(),
            queued_at: timestamp,
            first_unchecked_uid: Some(match entry.doubt {
                Doubt::Open(_) => self.recent_tasks.get_first_uid(),
                _ => TaskUid::MAX,
            }),
            earliest_arrival: Some(entry.earliest),
            latest_arrival: self.order.get_write(position).map(|write| write.latest),
        };
        entry.listing = Listing::Proposed;
        entry.times.store_deadline.take_if(|_| matches!(entry.state, WriteState::Unstored(_)));
        self.listed_count += 1;
        self.order.update_write(position, |write| write.phase = Phase::Listed);
        self.commands.push((Command::QueueWrite(write.into()), Proposal::Queue(position)));
    }

    fn propose_write(&mut self, position: Position, timestamp: TimestampMicros) {
        let entry = self.entries.get_mut(&position).expect("the write is pending");
        let (submission, (payload, epoch)) = (entry.get_submission(), entry.payload.unzip());
        let record = RegisterTask {
            payload,
            membership_epoch: epoch.unwrap_or(0),
            timestamp,
            latest_arrival: self.order.get_write(position).map(|write| write.latest),
            changes_version_attribute: submission.changes_version_attribute,
            request_id: Some(entry.id),
            ..submission.record.clone()
        };
        let (index_uid, now) = (submission.get_first_index_uid(), Instant::now());
        self.window.record_proposal(index_uid, submission.get_payload_bytes(), now);
        entry.state = WriteState::Proposed;
        self.pending_changes.record_proposal(entry, position, self.next_position);
        if record.operation.task_type() == TaskType::SettingsUpdate {
            self.invalidate_preparations(position);
        }
        self.order.update_write(position, |write| write.phase = Phase::Proposed(epoch));
        self.pacer.record_registration();
        self.commands.push((Command::RegisterTask(record.into()), Proposal::Register(position)));
    }

    /// Batches the tasks whose `StartBatch` was lost with an earlier leader, and closes payload ids
    /// that no write uses any more.
    fn run_maintenance(&mut self, now: Instant) {
        if now < self.next_maintenance_at {
            return;
        }
        self.next_maintenance_at = now + self.registrar.config.maintenance_interval;
        let used_ids =
            BTreeSet::from_iter(self.entries.values().flat_map(|entry| entry.get_payload_id()));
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

fn build_queue_full_error() -> ApiError {
    let message = format!(
        "The write was not registered: {MAX_QUEUED_WRITE_COUNT} writes are being prepared, or wait \
         for one that changes the same documents. Retry later."
    );
    ApiError::new(ErrorCode::TooManyRequests, message)
}
