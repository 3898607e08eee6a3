//! The one task history that every node must show (P2, I2 to I5, I15).

use std::collections::BTreeMap;

use lockstep_tasks::{Batch, LogPosition, Retention, Task, TaskState, TaskStatus};
use lockstep_types::{Digest, TaskUid, TimestampMicros};

use super::Checker;
use super::order::check_write_order;
use crate::engine::{INVALID_INDEX, PANICKING_INDEX, Record};

/// What a task must do to the index, derived from the client's request.
pub struct ExpectedTask {
    pub enqueued_at: TimestampMicros,
    pub body_hash: Option<Digest>,
    index_uid: Option<Box<str>>,
    pub canceled_by: Option<TaskUid>,
    pub is_failed_by_operator: bool,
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
        } else if self.is_failed_by_operator || self.index_uid.as_deref() == Some(INVALID_INDEX) {
            TaskStatus::Failed
        } else if self.index_uid.as_deref() == Some(PANICKING_INDEX) {
            TaskStatus::Processing
        } else {
            TaskStatus::Succeeded
        }
    }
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
    /// The correct digest after those tasks.
    finished_digest: Digest,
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
            check_write_order(self, state, &tasks[first_new_offset..]);
            assert_eq!(self.get_task_count(), task_count, "I2: task uids are not consecutive");
        }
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

    fn extend_history(&mut self, state: &TaskState, tasks: &[Task]) {
        let history = &mut self.history;
        for task in tasks {
            if task.uid == history.tasks.len() as u64 {
                let previous_time = history.tasks.last().map(|previous| previous.enqueued_at);
                assert!(previous_time <= Some(task.enqueued_at), "I2: timestamps decrease");
                history.tasks.push(ExpectedTask {
                    enqueued_at: task.enqueued_at,
                    body_hash: self.writes.record_registration(task),
                    index_uid: task.index_uid.clone(),
                    canceled_by: None,
                    is_failed_by_operator: false,
                });
            }
            if let Some(expected) = history.tasks.get_mut(task.uid as usize) {
                expected.canceled_by = task.canceled_by;
            }
        }
        for uid in state.operator_failed_task_uids() {
            history.tasks[*uid as usize].is_failed_by_operator = true;
        }
        let Some(finished) = state.last_finished_position() else { return };
        let finished_count = finished.task_uid as usize + 1;
        assert!(
            finished_count >= history.finished_count,
            "I5: a finished task is unfinished again"
        );
        for task in &history.tasks[history.finished_count..finished_count] {
            history.finished_digest = task.get_record().extend_digest(history.finished_digest);
        }
        history.finished_count = finished_count;
        let is_correct = finished.digest == history.finished_digest;
        assert!(is_correct, "I15: the logged digest of batch {} is wrong", finished.batch_uid);
    }
}
