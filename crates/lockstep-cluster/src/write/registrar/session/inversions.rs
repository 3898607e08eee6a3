//! Refuses a write that may revert a later one, which reached the leader first.
//!
//! A write is *in doubt* if a predecessor on its index may have arrived later. Only such a write is
//! compared with anything, and a healthy cluster has none. Each task's write set is read once.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use lockstep_tasks::{ArrivalBound, LeaderTime, ReplayTask, TaskOperation, TaskState};
use lockstep_types::{ApiError, TaskUid, TimestampMicros};
use tokio::time::Instant;

use super::Session;
use crate::write::arrival::{
    ArrivalClaim, MAX_CONCURRENT_INTERVAL, compute_concurrency_end, may_be_later,
};
use crate::write::messages::{build_overtaken_error, build_stopped_clock_error};
use crate::write::registrar::conflicts::{Conflict, Scope};
use crate::write::registrar::entry::Doubt;
use crate::write::registrar::order::{OrderedWrite, Phase, Position};

/// How long a task stays in the order, unless a write in doubt needs it. The task state has the rest.
const RECENT_TASK_DURATION: Duration = Duration::from_secs(2);
const MAX_RECENT_TASK_COUNT: usize = 32_768;

/// The registered tasks that the order contains.
pub(super) struct RecentTasks {
    /// By uid, with the time at which each expires.
    tasks: VecDeque<(TaskUid, Position, Instant)>,
    /// The order has every task from this uid on that changes an index.
    first_uid: TaskUid,
    next_uid: TaskUid,
    /// No task below `first_uid` has arrived after this time.
    max_older_time: LeaderTime,
    /// The content of each `Doubt::Open`.
    doubts: BTreeSet<(LeaderTime, Position)>,
}

impl RecentTasks {
    pub fn new(state: &TaskState, now: LeaderTime) -> Self {
        let (uid, tasks, doubts) = (state.next_task_uid(), VecDeque::new(), BTreeSet::new());
        Self { tasks, first_uid: uid, next_uid: uid, max_older_time: now, doubts }
    }

    pub fn get_first_uid(&self) -> TaskUid {
        self.first_uid
    }
}

impl Session<'_> {
    /// Intersects the bounds of the write's arrival with those of an attempt.
    pub(super) fn narrow_arrival(
        &mut self,
        position: Position,
        ArrivalClaim { earliest, earliest_in_term, .. }: ArrivalClaim,
        latest: ArrivalBound,
    ) -> Result<(), ApiError> {
        let entry = self.entries.get_mut(&position).expect("the write is pending");
        if earliest.leader_time >= entry.earliest.leader_time {
            entry.earliest = earliest;
        }
        entry.earliest_in_term = entry.earliest_in_term.max(earliest_in_term);
        let known_time = self.order.get_write(position).expect("it is pending").latest.leader_time;
        if latest.leader_time < known_time {
            self.order.update_write(position, |write| write.latest = latest);
        }
        if latest.leader_time.min(known_time) < entry.earliest.leader_time {
            return Err(build_stopped_clock_error());
        }
        Ok(())
    }

    /// Decides whether a write that has just been submitted is in doubt.
    pub(super) fn examine_arrival(&mut self, position: Position) -> Result<(), ApiError> {
        let entry = self.get_entry(position);
        if entry.doubt != Doubt::Unexamined {
            return Ok(());
        }
        entry.doubt = Doubt::Resolved;
        let submission = entry.get_submission();
        let has_arrival = submission.arrival.is_some() || submission.is_queued;
        if !has_arrival || submission.index_uids.is_empty() {
            return Ok(());
        }
        let time = compute_concurrency_end(entry.earliest.leader_time);
        if self.recent_tasks.max_older_time > time {
            self.load_tasks(time, self.compute_concurrent_timestamp(position))?;
        }
        if self.order.detect_doubt(position, time) {
            self.get_entry(position).doubt = Doubt::Open(time);
            self.recent_tasks.doubts.insert((time, position));
        }
        Ok(())
    }

    /// A task of an earlier release has only its timestamp. Returns the last one that is concurrent
    /// with the write, as that release would.
    fn compute_concurrent_timestamp(&self, position: Position) -> TimestampMicros {
        let (context, entry) = (&self.registrar.context, &self.entries[&position]);
        let Some(claim) = entry.get_submission().arrival else { return 0 };
        let now = context.consensus.leader_clock().read_own_time(self.term);
        let earliest = entry.earliest_in_term.unwrap_or_default().max(entry.earliest.leader_time);
        let age = match earliest.term == self.term {
            true => Duration::from_micros(now.micros.abs_diff(earliest.micros)),
            // The submitter had no time of this term, so the attempt may be as old as the term.
            false => {
                let term_age = Duration::from_micros(now.micros.unsigned_abs());
                claim.max_age + term_age.max(context.get_time() - entry.times.received_at)
            }
        };
        let age_micros = age.saturating_sub(MAX_CONCURRENT_INTERVAL).as_micros() as u64;
        context.clock.get_earliest_time_micros().saturating_sub(age_micros)
    }

    /// Adds the older tasks that may have arrived after `time` to the order.
    fn load_tasks(&mut self, time: LeaderTime, timestamp: TimestampMicros) -> Result<(), ApiError> {
        let (recent, order) = (&mut self.recent_tasks, &mut self.order);
        let unknown_time = ArrivalBound { leader_time: recent.max_older_time, local_time: None };
        self.registrar.context.consensus.read_state(|state| {
            let tasks = state.list_recent_tasks(recent.first_uid, |max_time, enqueued_at| {
                max_time.map_or(enqueued_at > timestamp, |max_time| max_time > time)
            });
            let tasks =
                tasks.filter(|tasks| tasks.len() + recent.tasks.len() <= MAX_RECENT_TASK_COUNT);
            for task in tasks.ok_or_else(build_unknown_order_error)? {
                recent.first_uid = task.uid;
                if let Some(write) = build_registered_write(task, unknown_time) {
                    order.insert_write(task.uid, write);
                    recent.tasks.push_front((
                        task.uid,
                        task.uid,
                        Instant::now() + RECENT_TASK_DURATION,
                    ));
                }
            }
            Ok(())
        })
    }

    /// Fails if the write, which is confirmed, may revert a registered task. Otherwise returns the
    /// write that must change before that is known, if there is one.
    pub(super) fn check_inversion(
        &mut self,
        position: Position,
    ) -> Result<Option<Position>, ApiError> {
        let entry = &self.entries[&position];
        let Doubt::Open(time) = entry.doubt else { return Ok(None) };
        let timestamp = self.compute_concurrent_timestamp(position);
        let (earliest, time_in_term) =
            (entry.earliest, entry.earliest_in_term.map(compute_concurrency_end));
        let is_later = |write: &OrderedWrite| {
            let latest_time = write.latest.leader_time;
            may_be_later(write.latest, earliest)
                && time_in_term
                    .is_none_or(|time| latest_time.term != time.term || latest_time > time)
                && write.timestamp.is_none_or(|time| time > timestamp)
        };
        while let Some(Conflict { member, is_certain }) =
            self.order.find_inversion(position, time, is_later)
        {
            let OrderedWrite { phase, latest, .. } =
                *self.order.get_write(member).expect("it was found there");
            let (Phase::Registered(uid), true) = (phase, is_certain) else {
                return Ok(Some(member));
            };
            // A task that was canceled, or failed by an operator, has no effect to revert.
            let has_effect = self.registrar.context.consensus.read_state(|state| {
                find_task(state, uid).is_none_or(|task| task.operation.is_some())
            });
            if has_effect {
                tracing::debug!(uid, ?latest, ?earliest, "a write may be older than a task");
                return Err(build_overtaken_error(&format!(
                    "task {uid} changes the same documents or index, and may have arrived later"
                )));
            }
            self.order.remove_write(member);
        }
        if self.order.find_unproposed_predecessor(position).is_none() {
            self.resolve_doubt(position);
        }
        Ok(None)
    }

    pub(super) fn resolve_doubt(&mut self, position: Position) {
        if let Doubt::Open(time) =
            std::mem::replace(&mut self.get_entry(position).doubt, Doubt::Resolved)
        {
            self.recent_tasks.doubts.remove(&(time, position));
        }
    }

    /// Records that the write at `position` has been answered with the task `uid`.
    pub(super) fn record_task(&mut self, position: Position, uid: TaskUid) {
        // A lower uid belongs to an earlier request with the same idempotency key.
        if uid < self.recent_tasks.next_uid {
            return drop(self.order.remove_write(position));
        }
        if self.order.get_write(position).is_some_and(|it| it.footprint.scope == Scope::Index) {
            self.last_index_change_uid = Some(uid);
        }
        // Its submitter no longer has it.
        self.discard_uploaded_set(position);
        self.order.record_registration(position, uid);
        self.recent_tasks.tasks.push_back((uid, position, Instant::now() + RECENT_TASK_DURATION));
        self.recent_tasks.next_uid = uid + 1;
    }

    pub(super) fn expire_tasks(&mut self, now: Instant) {
        while let Some(&(uid, position, expires_at)) = self.recent_tasks.tasks.front() {
            let recent = &mut self.recent_tasks;
            let time = self.order.get_write(position).map(|write| write.latest.leader_time);
            let doubt = recent.doubts.first().filter(|(doubt_time, _)| Some(*doubt_time) < time);
            if recent.tasks.len() <= MAX_RECENT_TASK_COUNT && (now < expires_at || doubt.is_some())
            {
                return;
            }
            if let Some(&(_, doubtful)) = doubt {
                self.resolve_doubt(doubtful);
                self.refuse_write(doubtful, build_unknown_order_error());
                continue;
            }
            recent.tasks.pop_front();
            recent.first_uid = uid + 1;
            recent.max_older_time = recent.max_older_time.max(time.unwrap_or_default());
            self.order.remove_write(position);
        }
    }
}

/// Returns `None` once retention has dropped the task.
pub(super) fn find_task(state: &TaskState, uid: TaskUid) -> Option<&ReplayTask> {
    state.get_replay_tasks_from(uid).next().filter(|task| task.uid == uid)
}

fn build_registered_write(task: &ReplayTask, unknown_time: ArrivalBound) -> Option<OrderedWrite> {
    let operation = task.operation.as_ref()?;
    let index_uids = operation.list_index_uids().into_iter().map(str::to_owned).collect();
    let task_type = TaskOperation::Index(operation.clone()).task_type();
    let scope = Scope::new(task_type, operation.has_write_set(), task.changes_version_attribute);
    let latest = task.arrival.map_or(unknown_time, |arrival| arrival.latest);
    let mut write = OrderedWrite::new(index_uids, scope, latest, Phase::Registered(task.uid));
    write.timestamp = task.arrival.is_none().then_some(task.enqueued_at);
    Some(write)
}

fn build_unknown_order_error() -> ApiError {
    build_overtaken_error(
        "it was delayed for so long that the leader cannot compare it with all tasks",
    )
}
