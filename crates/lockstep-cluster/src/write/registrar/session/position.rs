//! Gives a write the position that its arrival time calls for, although it reached the leader after
//! later writes.
//!
//! It passes the later writes that are not yet proposed. If it is late and a later write is in the
//! log, that is an *inversion*: the write is refused if the two conflict, since it would revert
//! the other.

use std::collections::VecDeque;
use std::time::Duration;

use lockstep_tasks::{Command, ReplayTask, RequestId, TaskOperation, TaskState, TaskType};
use lockstep_types::{IndexOperation, PayloadRef, TaskUid, TimestampMicros};
use tokio::time::Instant;

use super::{JobResult, Proposal, Session};
use crate::apply::Preparer;
use crate::replica::ReplicaContext;
use crate::write::arrival_time::{ArrivalTime, MAX_CONCURRENT_INTERVAL};
use crate::write::entry::{Entry, InversionCheck, JobHandle, Listing, Stage};
use crate::write::messages::{Intent, Submission};
use crate::write::order::{Position, Scope, WriteSetState, find_conflict};

/// Whatever delayed a write has delayed others too, and releases them in any order. So a write that
/// took `MIN_SORTED_DELAY` or more to reach the leader waits a fraction of that time for them.
const MIN_SORTED_DELAY: Duration = Duration::from_millis(20);
const DELAY_PER_SORTING_TIME: u32 = 10;
const MAX_SORTING_TIME: Duration = Duration::from_millis(50);

const MAX_RECENT_TASK_COUNT: usize = 16_384;

/// Keeps a `MoveWrite` entry below the size of a task record.
const MAX_PASSED_IDS_PER_ENTRY: usize = 64;

struct RecentTask {
    uid: TaskUid,
    request_id: RequestId,
    index_uids: Vec<String>,
    arrival_time: Option<ArrivalTime>,
    /// On the boot clock.
    registered_at: Duration,
}

/// The last tasks that this session has registered. The log has the arrival time of an older task.
pub(super) struct RecentTasks {
    /// By uid.
    tasks: VecDeque<RecentTask>,
    /// The boot time by which every older task was registered.
    started_at: Duration,
    next_uid: TaskUid,
}

impl RecentTasks {
    pub fn new(context: &ReplicaContext) -> Self {
        let next_uid = context.consensus.read_state(TaskState::next_task_uid);
        Self { tasks: VecDeque::new(), started_at: context.get_time(), next_uid }
    }

    pub fn contains_request(&self, id: RequestId) -> bool {
        self.tasks.iter().any(|task| task.request_id == id)
    }

    fn push_task(&mut self, task: RecentTask) {
        if self.tasks.len() == MAX_RECENT_TASK_COUNT {
            self.started_at = self.tasks.pop_front().expect("it is full").registered_at;
        }
        self.next_uid = task.uid + 1;
        self.tasks.push_back(task);
    }
}

/// A write, as far as its conflicts depend on it.
type WriteContent = (IndexOperation, Option<PayloadRef>);

impl Session<'_> {
    /// Positions the entry at `offset`, which has just received its first submission. Returns its
    /// new offset.
    pub(super) fn position_write(&mut self, offset: usize) -> usize {
        let (context, Entry { position, work }) =
            (&self.registrar.context, &mut self.entries[offset]);
        let Some(arrival_time) = work.arrival_time else { return offset };
        let (timestamp, now) = (context.clock.get_write_time_micros(), context.get_time());
        let min_age = now.saturating_sub(arrival_time.latest);
        work.arrival_timestamp = Some(timestamp.saturating_sub(min_age.as_micros() as u64));
        let delay = now.saturating_sub(arrival_time.earliest);
        let sorting_time = match delay {
            delay if delay < MIN_SORTED_DELAY => Duration::ZERO,
            delay => MAX_SORTING_TIME.min(delay / DELAY_PER_SORTING_TIME),
        };
        let submitter = &work.submission.as_ref().expect("it has an arrival time").submitter;
        self.arrival_delays.record_delay(submitter, min_age);
        let sorting_time = sorting_time.max(self.arrival_delays.get_sorting_time());
        position.is_sorting = true;
        work.sorted_at = self.sorted_at.max(Instant::now() + sorting_time);
        // The log lists writes in the order in which they reached an earlier leader, and no write
        // has passed this one while its arrival time was unknown.
        let id = position.id;
        let end = if work.listing == Listing::Unlisted { offset + 1 } else { self.entries.len() };
        (offset..end).for_each(|offset| self.pass_later_writes(offset));
        let offset = self.find_offset(id).expect("sorting removes no entry");
        if delay > MAX_CONCURRENT_INTERVAL {
            let check = self.plan_inversion_check(offset, arrival_time, delay);
            self.entries[offset].position.is_slow |= check.is_some();
            self.entries[offset].work.inversion_check = check;
        }
        offset
    }

    /// Whether a write that the submitter of the entry at `offset` had not applied may change the
    /// `versionAttribute` with which it compared `submission`.
    pub(super) fn may_have_newer_version_attribute(
        &self,
        offset: usize,
        submission: &Submission,
    ) -> bool {
        let (Some(first_uid), false) =
            (submission.first_unapplied_task_uid, submission.is_heartbeat)
        else {
            return false;
        };
        let position = &self.entries[offset].position;
        let follows_index_change = self.entries[..offset].iter().any(|other| {
            other.position.scope == Scope::Index && other.position.shares_index(position)
        });
        let is_same_index = |uid: &str| position.index_uids.iter().any(|other| other == uid);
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
        let consensus = &self.registrar.context.consensus;
        follows_index_change
            || consensus.read_state(|state| {
                state.get_replay_tasks_from(first_uid).any(may_change_attribute)
            })
    }

    /// Moves the entry at `offset` before the later writes that are not yet proposed.
    pub(super) fn pass_later_writes(&mut self, offset: usize) {
        let Entry { position, work } = &self.entries[offset];
        let (Some(arrival_time), false) = (work.arrival_time, position.is_proposed) else { return };
        let changes_index = position.scope == Scope::Index;
        let passed_entries = (self.entries[..offset].iter().enumerate().rev())
            .filter(|(_, other)| other.position.shares_index(position))
            .take_while(|(_, Entry { position, work })| {
                let is_reading = matches!(position.write_set, WriteSetState::Reading);
                !(position.is_proposed || changes_index && is_reading)
                    && work
                        .arrival_time
                        .is_some_and(|other| arrival_time.precedes(&other, work.listed_at))
            });
        let passed_offsets = Vec::from_iter(passed_entries.map(|(offset, _)| offset));
        for &passed_offset in &passed_offsets {
            let Entry { position, work } = &mut self.entries[passed_offset];
            // A prepared write owns its index, which the earlier write may need.
            if work.has_preparation() {
                work.stage = Stage::Unprepared;
            }
            // Its ids were read under a primary key that the earlier write may change.
            if changes_index && matches!(position.write_set, WriteSetState::Read(_)) {
                position.write_set = WriteSetState::Read(None);
            }
        }
        if let Some(&new_offset) = passed_offsets.last() {
            self.entries[new_offset..=offset].rotate_right(1);
            if matches!(self.entries[new_offset].work.listing, Listing::Proposed | Listing::Listed)
            {
                self.log_position(new_offset, &self.list_passed_writes(new_offset));
            }
        }
    }

    /// The listed writes that follow the entry at `offset` on one of its indexes.
    pub(super) fn list_passed_writes(&self, offset: usize) -> Vec<RequestId> {
        let position = &self.entries[offset].position;
        let followers = self.entries[offset + 1..].iter().filter(|other| {
            other.work.listing != Listing::Unlisted && other.position.shares_index(position)
        });
        followers.map(|other| other.position.id).collect()
    }

    /// Gives the entry at `offset` its position in the logged queue. A later leader's bounds of the
    /// arrival times are too wide to restore it.
    pub(super) fn log_position(&mut self, offset: usize, passed_ids: &[RequestId]) {
        let Entry { position, work } = &self.entries[offset];
        // No write has an arrival time below `ARRIVAL_ORDER_VERSION`.
        if work.arrival_time.is_none() {
            return;
        }
        for ids in passed_ids.rchunks(MAX_PASSED_IDS_PER_ENTRY) {
            let command = Command::MoveWrite { request_id: position.id, passed_ids: ids.to_vec() };
            self.commands.push((command, Proposal::Other));
        }
    }

    /// The `first_unchecked_uid` that an earlier leader logged for the entry at `offset`, and whether
    /// the submitter has confirmed the arrival time on which it depends.
    fn get_logged_order(&self, offset: usize) -> Option<(TaskUid, bool)> {
        let Entry { position, work } = &self.entries[offset];
        let submission = work.submission.as_ref().filter(|_| work.listing != Listing::Unlisted)?;
        let uid = self.registrar.context.consensus.read_state(|state| {
            state.queued_writes().find(|write| write.request_id == position.id)?.first_unchecked_uid
        })?;
        let stamp = submission.arrival_stamp?;
        Some((uid, submission.is_confirmed && (stamp.is_listing_confirmed || !stamp.has_drift)))
    }

    fn plan_inversion_check(
        &self,
        offset: usize,
        arrival_time: ArrivalTime,
        delay: Duration,
    ) -> Option<InversionCheck> {
        let (context, position) = (&self.registrar.context, &self.entries[offset].position);
        let logged_order = self.get_logged_order(offset);
        let first_unchecked_uid = match logged_order {
            Some((uid, true)) => uid,
            _ => 0,
        };
        let is_listed_in_order = matches!(logged_order, Some((TaskUid::MAX, _)));
        let RecentTasks { tasks, started_at, next_uid } = &self.recent_tasks;
        let concurrent_until = arrival_time.earliest + MAX_CONCURRENT_INTERVAL;
        let later_tasks = (tasks.iter().rev())
            .take_while(|task| task.registered_at > concurrent_until)
            .filter(|task| task.index_uids.iter().any(|uid| position.index_uids.contains(uid)))
            .filter(|task| may_be_later(task.arrival_time, arrival_time));
        let mut task_uids = Vec::from_iter(later_tasks.map(|task| task.uid));
        if *started_at > concurrent_until {
            let age = (delay - MAX_CONCURRENT_INTERVAL).as_micros() as u64;
            let since = context.clock.get_earliest_time_micros(delay).saturating_sub(age);
            let expected = since.saturating_sub(MAX_CONCURRENT_INTERVAL.as_micros() as u64);
            let time_before_step = arrival_time.find_time_before_step(&context.clock, expected);
            let since = time_before_step.unwrap_or(since);
            let timestamp =
                time_before_step.map_or_else(|| context.clock.get_time_micros(), |time| time + age);
            let end_uid = tasks.front().map_or(*next_uid, |task| task.uid);
            context.consensus.read_state(|state| {
                // Once it was listed, an earlier leader let a later write pass this one only while
                // its submitter was silent. So only the logged arrival time can make a task later.
                // Retention drops that time, which is then bounded as in `get_listing_order`.
                let listed_write = state.queued_writes().find(|it| it.request_id == position.id);
                let listed_at = listed_write.map_or(u64::MAX, |write| write.queued_at);
                let is_later = |enqueued_at, arrived_at: Option<u64>| match enqueued_at <= listed_at
                {
                    true => arrived_at.is_none_or(|time| time > since),
                    false => {
                        // A task that arrived after such a listing was compared when it passed.
                        let time =
                            arrived_at.filter(|time| !is_listed_in_order || *time < listed_at);
                        let time = time.unwrap_or(listed_at);
                        // After a listing out of order, a later task may be uncompared, and `time`
                        // is on an earlier leader's clock. Both lower bounds allow for its error.
                        time + age > timestamp
                            || (logged_order.is_some() && !is_listed_in_order)
                                && time > since
                                && arrival_time.may_precede_timestamp(time)
                    }
                };
                let older_tasks = list_tasks_since(state, since, end_uid, &position.index_uids);
                task_uids.extend(older_tasks.filter_map(|(uid, enqueued_at, arrived_at)| {
                    (uid >= first_unchecked_uid && is_later(enqueued_at, arrived_at)).then_some(uid)
                }));
            });
        }
        let follows_later_write = self.entries[..offset].iter().any(|other| {
            other.position.shares_index(position)
                && (other.work.submission.is_none()
                    || may_be_later(other.work.arrival_time, arrival_time))
        });
        (follows_later_write || !task_uids.is_empty())
            .then_some(InversionCheck { task_uids, job: None })
    }

    /// Returns `queued_at` for the entry at `offset`. No write that arrived after that time is
    /// registered first without a comparison, also under another leader. It is the entry's own arrival,
    /// unless a later write may precede the entry in this session or in the logged queue.
    /// The second value tells a later leader which tasks to compare the entry with.
    pub(super) fn get_listing_order(
        &self,
        offset: usize,
        passed_ids: &[RequestId],
        now: TimestampMicros,
    ) -> (TimestampMicros, TaskUid) {
        let work = &self.entries[offset].work;
        if work.inversion_check.is_none() && passed_ids.is_empty() {
            return (work.arrival_timestamp.unwrap_or(now), TaskUid::MAX);
        }
        let later_uids = work.inversion_check.iter().flat_map(|check| &check.task_uids);
        let first_uid = later_uids.copied().fold(self.recent_tasks.next_uid, Ord::min);
        (now, first_uid)
    }

    /// Records that the entry at `offset` has been registered as the task `uid`.
    pub(super) fn record_task(&mut self, offset: usize, uid: TaskUid) {
        // A lower uid belongs to an earlier request with the same idempotency key.
        if uid < self.recent_tasks.next_uid {
            return;
        }
        let [Entry { position, work }, followers @ ..] = &mut self.entries[offset..] else {
            unreachable!("`offset` is that of an entry")
        };
        for follower in followers {
            if let Some(check) = &mut follower.work.inversion_check
                && let Some(arrival_time) = follower.work.arrival_time
                && follower.position.shares_index(position)
                && may_be_later(work.arrival_time, arrival_time)
            {
                check.task_uids.push(uid);
            }
        }
        self.recent_tasks.push_task(RecentTask {
            uid,
            request_id: position.id,
            index_uids: position.index_uids.clone(),
            arrival_time: work.arrival_time,
            registered_at: self.registrar.context.get_time(),
        });
    }

    /// Runs the pending check of a write whose conflicting predecessors are all registered.
    pub(super) fn start_inversion_check(&mut self, offset: usize) {
        let (registrar, Entry { position, work }) = (self.registrar, &self.entries[offset]);
        let (Some(InversionCheck { task_uids, job: None }), Some(submission), Intent::Register) =
            (&work.inversion_check, &work.submission, work.intent)
        else {
            return;
        };
        // A settings change blocks no document write, although a later one must follow this write.
        let follows_later_settings = position.scope == Scope::AnyDocuments
            && self.entries[..offset].iter().any(|other| {
                other.position.scope == Scope::Settings
                    && other.position.shares_index(position)
                    && work
                        .arrival_time
                        .is_some_and(|time| may_be_later(other.work.arrival_time, time))
            });
        let payload = work.payload.map(|(payload, _)| payload);
        if follows_later_settings || submission.upload.is_some() && payload.is_none() {
            return;
        }
        let (scope, operation) = (position.scope, submission.get_index_operation().cloned());
        // `None` if retention has dropped a task, whose ids are then unknown.
        let later_writes: Option<Vec<_>> = registrar.context.consensus.read_state(|state| {
            let tasks = task_uids.iter().map(|&uid| {
                let task =
                    state.get_replay_tasks_from(uid).next().filter(|task| task.uid == uid)?;
                let content = task.operation.clone().map(|operation| (operation, task.payload));
                Some(content.map(|content| (content, task.changes_version_attribute)))
            });
            tasks.collect()
        });
        let check = async move {
            JobResult::InversionChecked(match operation.zip(later_writes) {
                Some((operation, later_writes)) => {
                    let later_writes = later_writes.into_iter().flatten().collect();
                    has_conflict(&registrar.preparer, scope, (operation, payload), later_writes)
                        .await
                }
                None => true,
            })
        };
        let job = JobHandle(self.start_job(offset, check));
        self.entries[offset].work.inversion_check.as_mut().expect("it is pending").job = Some(job);
    }
}

/// A write without an arrival time is an operator's, which has no position among clients' writes.
fn may_be_later(other: Option<ArrivalTime>, arrival_time: ArrivalTime) -> bool {
    other.is_some_and(|other| arrival_time.may_precede(&other))
}

/// The uid, `enqueued_at` and `arrived_at` of each task below `end_uid` and after the time `since`
/// that may change one of `index_uids`, newest first.
///
/// A range of tasks that are both truncated and deleted from the history may have changed any index.
/// If it may end after `since`, its last uid is listed, with the earliest possible time after `since`.
fn list_tasks_since(
    state: &TaskState,
    since: u64,
    mut end_uid: TaskUid,
    index_uids: &[String],
) -> impl Iterator<Item = (TaskUid, u64, Option<u64>)> {
    let is_listed = |index_uid: &str| index_uids.iter().any(|other| other == index_uid);
    let read_task = move |uid| match state.get_replay_tasks_from(uid).next() {
        Some(task) if task.uid == uid => {
            let mut index_uids = task.operation.iter().flat_map(IndexOperation::list_index_uids);
            Some(((uid, task.enqueued_at, task.arrived_at), index_uids.any(is_listed)))
        }
        _ => state.get_task(uid).map(|task| {
            let is_swap = task.task_type == TaskType::IndexSwap;
            (
                (uid, task.enqueued_at, None),
                is_swap || task.index_uid.as_deref().is_some_and(is_listed),
            )
        }),
    };
    // An upper bound of `enqueued_at` for the truncated tasks below `end_uid`.
    let mut max_enqueued_at = (state.retention().floor)
        .map_or(0, |floor| state.get_enqueued_at_lower_bound(floor.task_uid));
    let read_previous_task = move || {
        let uid = end_uid.checked_sub(1)?;
        if let Some(task @ ((_, enqueued_at, _), _)) = read_task(uid) {
            (end_uid, max_enqueued_at) = (uid, max_enqueued_at.min(enqueued_at));
            return Some(task);
        }
        // The tasks before a skipped uid precede a recovery, and thus every pending write.
        let is_skipped = state.skipped_task_uids().iter().any(|uids| uids.contains(&uid));
        if is_skipped || max_enqueued_at <= since {
            return None;
        }
        let previous_task = state.get_task_at_or_before(uid);
        end_uid = previous_task.as_ref().map_or(0, |task| task.uid + 1);
        let min_enqueued_at = previous_task.map_or(0, |task| task.enqueued_at);
        Some(((uid, min_enqueued_at.max(since + 1), None), !index_uids.is_empty()))
    };
    std::iter::from_fn(read_previous_task)
        .take_while(move |((_, enqueued_at, _), _)| *enqueued_at > since)
        .filter_map(|(task, is_match)| is_match.then_some(task))
}

/// Each of `later_writes` comes with whether it changes `versionAttribute`.
async fn has_conflict(
    preparer: &Preparer,
    scope: Scope,
    content: WriteContent,
    later_writes: Vec<(WriteContent, bool)>,
) -> bool {
    let read_write_set = async |(operation, payload): &WriteContent| {
        preparer.read_write_set(operation, preparer.read_payload((*payload)?).await.ok()?).await
    };
    let mut position = Position::new(0, Vec::new(), scope, true);
    for (later_content, changes_version_attribute) in later_writes {
        let operation = &later_content.0;
        let task_type = TaskOperation::Index(operation.clone()).task_type();
        let later_scope = match changes_version_attribute {
            true => Scope::Index,
            false => Scope::new(task_type, operation.has_write_set()),
        };
        let mut later = Position::new(1, Vec::new(), later_scope, true);
        if find_conflict(&position, &mut later).is_none() {
            if let WriteSetState::Unread = position.write_set {
                // A registered task may set the primary key.
                while !preparer.wait_for_registered_tasks().await {}
                position.write_set = WriteSetState::Read(read_write_set(&content).await);
            }
            later.write_set = WriteSetState::Read(read_write_set(&later_content).await);
        }
        if find_conflict(&position, &mut later) != Some(false) {
            return true;
        }
    }
    false
}
