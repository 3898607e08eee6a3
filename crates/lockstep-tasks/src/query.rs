//! Filtered, paginated task and batch listings.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{BatchUid, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use crate::{Batch, Task, TaskState, TaskStatus, TaskType};

/// Exclusive bounds. A task without the timestamp matches only when both are `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRange {
    pub after: Option<TimestampMicros>,
    pub before: Option<TimestampMicros>,
}

impl TimeRange {
    fn contains(self, timestamp: Option<TimestampMicros>) -> bool {
        self.after.is_none_or(|after| timestamp.is_some_and(|value| value > after))
            && self.before.is_none_or(|before| timestamp.is_some_and(|value| value < before))
    }
}

/// A conjunction of conditions. `None` matches every task; an empty set matches none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskFilter {
    pub uids: Option<BTreeSet<TaskUid>>,
    pub batch_uids: Option<BTreeSet<BatchUid>>,
    pub statuses: Option<BTreeSet<TaskStatus>>,
    pub types: Option<BTreeSet<TaskType>>,
    pub index_uids: Option<BTreeSet<String>>,
    pub canceled_by: Option<BTreeSet<TaskUid>>,
    pub enqueued_at: TimeRange,
    pub started_at: TimeRange,
    pub finished_at: TimeRange,
    /// Patterns (`name` or `prefix*`) of an index-scoped API key. Excludes tasks without an index.
    pub authorized_index_patterns: Option<Vec<String>>,
}

fn matches_set<T: Ord>(allowed: &Option<BTreeSet<T>>, value: Option<T>) -> bool {
    allowed.as_ref().is_none_or(|allowed| value.is_some_and(|value| allowed.contains(&value)))
}

/// Matches an index uid against `name`, `prefix*` or `*`.
pub fn matches_index_pattern(pattern: &str, index_uid: &str) -> bool {
    pattern.strip_suffix('*').map_or(pattern == index_uid, |prefix| index_uid.starts_with(prefix))
}

impl TaskFilter {
    pub fn matches(&self, task: &Task) -> bool {
        let index_uid = task.index_uid.as_deref();
        matches_set(&self.statuses, Some(task.status))
            && matches_set(&self.types, Some(task.task_type))
            && matches_set(&self.uids, Some(task.uid))
            && matches_set(&self.batch_uids, task.batch_uid)
            && matches_set(&self.canceled_by, task.canceled_by)
            && self.enqueued_at.contains(Some(task.enqueued_at))
            && self.started_at.contains(task.started_at)
            && self.finished_at.contains(task.finished_at)
            && self
                .index_uids
                .as_ref()
                .is_none_or(|uids| index_uid.is_some_and(|uid| uids.contains(uid)))
            && self.authorized_index_patterns.as_ref().is_none_or(|patterns| {
                index_uid.is_some_and(|uid| {
                    patterns.iter().any(|pattern| matches_index_pattern(pattern, uid))
                })
            })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PageRequest {
    /// First uid of the page, inclusive.
    pub from: Option<u64>,
    pub limit: usize,
    /// `true` lists the oldest first.
    pub reverse: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub results: Vec<T>,
    /// Count of all matches, regardless of `from`.
    pub total: u64,
    pub next: Option<u64>,
}

type Rows<'a, T> = Box<dyn DoubleEndedIterator<Item = (&'a u64, &'a T)> + 'a>;

/// Iterates over the rows in `first..=last`, restricted to `uids` when given.
fn select_rows<'a, T>(
    rows: &'a BTreeMap<u64, T>,
    uids: Option<&'a BTreeSet<u64>>,
    first: u64,
    last: u64,
) -> Rows<'a, T> {
    match uids {
        Some(uids) => Box::new(uids.range(first..=last).filter_map(|uid| rows.get_key_value(uid))),
        None => Box::new(rows.range(first..=last)),
    }
}

fn build_page<T: Clone>(
    rows: &BTreeMap<u64, T>,
    uids: Option<&BTreeSet<u64>>,
    filter: &TaskFilter,
    request: PageRequest,
    matches: impl Fn(&T) -> bool,
) -> Page<T> {
    let total = if *filter == TaskFilter::default() {
        rows.len()
    } else {
        select_rows(rows, uids, 0, u64::MAX).filter(|(_, row)| matches(row)).count()
    };
    let ordered: Rows<T> = if request.reverse {
        select_rows(rows, uids, request.from.unwrap_or(0), u64::MAX)
    } else {
        Box::new(select_rows(rows, uids, 0, request.from.unwrap_or(u64::MAX)).rev())
    };
    let mut matching = ordered.filter(|(_, row)| matches(row)).take(total);
    let results = matching.by_ref().take(request.limit).map(|(_, row)| row.clone()).collect();
    Page { results, total: total as u64, next: matching.next().map(|(uid, _)| *uid) }
}

impl TaskState {
    pub fn list_tasks(&self, filter: &TaskFilter, request: PageRequest) -> Page<Task> {
        build_page(&self.tasks, filter.uids.as_ref(), filter, request, |task| filter.matches(task))
    }

    /// Lists the batches that contain a matching task.
    pub fn list_batches(&self, filter: &TaskFilter, request: PageRequest) -> Page<Batch> {
        build_page(&self.batches, filter.batch_uids.as_ref(), filter, request, |batch| {
            self.get_batch_tasks(batch).any(|task| filter.matches(task))
        })
    }

    pub(crate) fn find_task_uids(&self, filter: &TaskFilter) -> Vec<TaskUid> {
        select_rows(&self.tasks, filter.uids.as_ref(), 0, u64::MAX)
            .filter(|(_, task)| filter.matches(task))
            .map(|(uid, _)| *uid)
            .collect()
    }
}
