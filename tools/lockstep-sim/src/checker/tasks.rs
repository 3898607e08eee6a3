//! The one task history that every node must show (P2, I2 to I5, I15).

use std::collections::BTreeMap;

use lockstep_tasks::{Batch, LogPosition, Retention, Task, TaskState, TaskStatus, TaskType};
use lockstep_types::{Digest, IndexOperation, TaskUid, TimestampMicros};

use super::Checker;
use super::order::check_write_order;
use crate::model_data::{INVALID_INDEX, PANICKING_INDEX, Record};
use crate::shard_model::{Stocks, combine_digests, extend_record_digest};

/// What a task must do to the index, derived from the client's request.
pub struct ExpectedTask {
    pub enqueued_at: TimestampMicros,
    pub body_hash: Option<Digest>,
    index_uid: Option<Box<str>>,
    pub canceled_by: Option<TaskUid>,
    pub is_failed_by_operator: bool,
    operation: Option<IndexOperation>,
    is_split: bool,
    is_aborted: bool,
    /// Whether an unsharded engine fails the task. It is known once the task is decided.
    has_error: bool,
}

impl ExpectedTask {
    pub fn get_record(&self) -> Record {
        let content = self.body_hash.filter(|_| self.get_final_status() == TaskStatus::Succeeded);
        Record { enqueued_at: self.enqueued_at, content }
    }

    /// Whether `record` is what the task produced before an operator failed it.
    pub fn is_superseded_record(&self, record: Record) -> bool {
        self.is_failed_by_operator
            && record == Record { content: self.body_hash, ..self.get_record() }
    }

    fn get_final_status(&self) -> TaskStatus {
        if self.canceled_by.is_some() {
            TaskStatus::Canceled
        } else if self.is_failed_by_operator
            || self.is_aborted
            || self.has_error
            || self.index_uid.as_deref() == Some(INVALID_INDEX)
        {
            TaskStatus::Failed
        } else if self.index_uid.as_deref() == Some(PANICKING_INDEX) {
            TaskStatus::Processing
        } else {
            TaskStatus::Succeeded
        }
    }
}

/// Whether the leader has registered the task, to create a shard that members ask for.
fn is_automatic(task: &Task) -> bool {
    task.task_type == TaskType::NetworkTopologyChange && task.custom_metadata.is_none()
}

/// The part of a task state that clients and retention decisions read.
#[derive(PartialEq, Eq)]
struct Listing {
    term: u64,
    tasks: Vec<(Task, Option<Batch>)>,
    retention: Retention,
}

#[derive(Default)]
pub struct TaskHistory {
    /// Indexed by uid.
    pub tasks: Vec<ExpectedTask>,
    /// The number of tasks that some node has shown as finished.
    pub finished_count: usize,
    /// The correct digest of the records of those tasks.
    finished_digest: Digest,
    /// The number of tasks that can no longer be aborted.
    pub decided_count: usize,
    /// The counters of all shards after those tasks, and their digest after each.
    stocks: Stocks,
    stock_digests: Vec<Digest>,
    /// The first split that succeeded.
    pub first_sharded_uid: Option<usize>,
    /// Whether a split is registered. Until then, no rule for shards excuses anything.
    pub has_split: bool,
    /// Whether the leader has registered a split that no client has sent.
    pub has_automatic_split: bool,
    listings_by_log_index: BTreeMap<u64, Listing>,
}

impl Checker {
    /// Returns the highest log index that any node has applied.
    pub fn get_committed_index(&self) -> u64 {
        self.history.listings_by_log_index.last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn get_task_count(&self) -> u64 {
        self.history.tasks.len() as u64
    }

    pub fn get_finished_task_count(&self) -> u64 {
        self.history.finished_count as u64
    }

    pub fn is_sharded(&self) -> bool {
        self.history.first_sharded_uid.is_some()
    }

    pub fn list_unfinished_tasks(&self, index_uid: &str) -> Vec<TaskUid> {
        let tasks = (0..).zip(&self.history.tasks).skip(self.history.finished_count);
        let matches = tasks.filter(|(_, task)| task.index_uid.as_deref() == Some(index_uid));
        matches.map(|(uid, _)| uid).collect()
    }

    pub(super) fn check_task_state(&mut self, applied: LogPosition, state: &TaskState) {
        let task_count = state.last_task_uid().map_or(0, |uid| uid + 1);
        let page = lockstep_tasks::PageRequest { from: None, limit: usize::MAX, reverse: true };
        let tasks = state.list_tasks(&Default::default(), page).results;
        if applied.index > self.get_committed_index() {
            assert!(task_count >= self.get_task_count(), "P1: committed task {task_count} is lost");
            let first_new_offset = tasks.partition_point(|task| task.uid < self.get_task_count());
            self.extend_history(state, &tasks);
            let new_tasks = tasks[first_new_offset..].iter().filter(|task| !is_automatic(task));
            check_write_order(self, state, &Vec::from_iter(new_tasks.cloned()));
            assert_eq!(self.get_task_count(), task_count, "I2: task uids are not consecutive");
        }
        assert!(self.history.has_split || !state.is_sharded(), "I2: shards exist without a split");
        for task in &tasks {
            let (uid, expected) = (task.uid, self.history.tasks.get(task.uid as usize));
            let expected = expected.filter(|expected| expected.enqueued_at == task.enqueued_at);
            let expected = expected.unwrap_or_else(|| panic!("P2: nodes disagree on task {uid}"));
            if task.status.is_finished() {
                assert_eq!(task.status, expected.get_final_status(), "I4: outcome of task {uid}");
            }
        }
        let get_batch = |task: &Task| state.get_batch(task.batch_uid?);
        let listing = Listing {
            term: applied.term,
            tasks: tasks.iter().map(|task| (task.clone(), get_batch(task))).collect(),
            retention: state.retention().clone(),
        };
        let (index, listings) = (applied.index, &mut self.history.listings_by_log_index);
        let is_equal = listings.get(&index).is_none_or(|expected| *expected == listing);
        assert!(is_equal, "I5: nodes have different task states at log index {index}");
        listings.insert(index, listing);
    }

    /// An aborted task leaves its write unregistered, so that a retry with its key is a new write.
    fn record_aborts(&mut self, state: &TaskState, first_uid: usize) {
        for uid in first_uid..self.history.tasks.len() {
            let is_aborted = matches!(state.get_task_decision(uid as u64), Some(Err(_)));
            assert!(!is_aborted || self.history.has_split, "I4: task {uid} is aborted unsharded");
            let was_aborted =
                std::mem::replace(&mut self.history.tasks[uid].is_aborted, is_aborted);
            assert!(is_aborted || !was_aborted, "503: aborted task {uid} is pending again");
            if is_aborted && !was_aborted {
                self.writes.record_abort(uid as u64);
                self.count_event("tasks aborted");
            }
        }
    }

    /// Applies the newly decided tasks as an unsharded engine would.
    fn evaluate_decided_tasks(&mut self, state: &TaskState) {
        let history = &mut self.history;
        let mut events = Vec::new();
        while let uid = history.decided_count
            && (state.find_replay_batch(uid as u64))
                .map_or(uid < history.finished_count, |it| it.uid < state.count_decided_batches())
        {
            let task = &mut history.tasks[uid];
            if task.get_final_status() == TaskStatus::Succeeded {
                let result = (task.operation.as_ref()).map(|operation| {
                    history.stocks.apply_task(operation, task.body_hash, |_| true)
                });
                task.has_error = matches!(result, Some(Err(_)));
                if task.is_split {
                    history.first_sharded_uid.get_or_insert(uid);
                    events.push("splits");
                }
            }
            let batch = state.find_replay_batch(uid as u64).and_then(|it| it.sharded.as_deref());
            if batch.is_some_and(|batch| batch.revised_tasks.contains_key(&(uid as u64))) {
                events.push("tasks that failed on some of their shards");
            }
            history.stock_digests.push(history.stocks.compute_digest());
            history.decided_count += 1;
        }
        events.into_iter().for_each(|name| self.count_event(name));
    }

    fn extend_history(&mut self, state: &TaskState, tasks: &[Task]) {
        self.record_aborts(state, self.history.decided_count);
        for task in tasks {
            let history = &mut self.history;
            if task.uid == history.tasks.len() as u64 {
                let previous_time = history.tasks.last().map(|previous| previous.enqueued_at);
                assert!(previous_time <= Some(task.enqueued_at), "I2: timestamps decrease");
                let write = (!is_automatic(task)).then(|| self.writes.record_registration(task));
                let (body_hash, operation) = write.unwrap_or_default();
                let is_split = task.task_type == TaskType::NetworkTopologyChange;
                history.has_split |= is_split;
                history.has_automatic_split |= is_automatic(task);
                history.tasks.push(ExpectedTask {
                    enqueued_at: task.enqueued_at,
                    body_hash,
                    operation,
                    is_split,
                    is_aborted: false,
                    has_error: false,
                    index_uid: task.index_uid.clone(),
                    canceled_by: None,
                    is_failed_by_operator: false,
                });
                self.record_aborts(state, task.uid as usize);
            }
            if let Some(expected) = self.history.tasks.get_mut(task.uid as usize) {
                expected.canceled_by = task.canceled_by;
            }
        }
        for uid in state.operator_failed_task_uids() {
            self.history.tasks[*uid as usize].is_failed_by_operator = true;
        }
        let finished = state.last_finished_position();
        let finished_count = finished.map_or(0, |position| position.task_uid as usize + 1);
        let previous_count = std::mem::replace(&mut self.history.finished_count, finished_count);
        assert!(finished_count >= previous_count, "I5: a finished task is unfinished again");
        self.evaluate_decided_tasks(state);
        let (history, Some(finished)) = (&mut self.history, finished) else { return };
        for uid in previous_count..finished_count {
            let (record, digest) = (history.tasks[uid].get_record(), history.finished_digest);
            history.finished_digest = match history.first_sharded_uid.is_some_and(|it| it <= uid) {
                true => extend_record_digest(digest, &record),
                false => record.extend_digest(digest),
            };
        }
        let digests = [history.finished_digest, history.stock_digests[finished_count - 1]];
        let is_correct = finished.digest == combine_digests(digests);
        assert!(is_correct, "I15: the logged digest of batch {} is wrong", finished.batch_uid);
    }
}
