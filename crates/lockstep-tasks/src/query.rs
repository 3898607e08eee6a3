//! Filtered, paginated task and batch listings.

use std::collections::BTreeSet;
use std::iter::successors;

use lockstep_types::{BatchUid, TaskUid, TimestampMicros};
use roaring::RoaringTreemap;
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
        matches_set(&self.statuses, Some(task.status))
            && matches_set(&self.types, Some(task.task_type))
            && matches_set(&self.uids, Some(task.uid))
            && matches_set(&self.batch_uids, task.batch_uid)
            && matches_set(&self.canceled_by, task.canceled_by)
            && self.enqueued_at.contains(Some(task.enqueued_at))
            && self.started_at.contains(task.started_at)
            && self.finished_at.contains(task.finished_at)
            && self.matches_index(task.index_uid.as_deref())
    }

    pub(crate) fn matches_index(&self, index_uid: Option<&str>) -> bool {
        self.index_uids.as_ref().is_none_or(|uids| index_uid.is_some_and(|uid| uids.contains(uid)))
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

/// A page of batches whose total is not counted yet. Counting takes tens of milliseconds for a
/// million tasks, so the caller first releases its lock on the state.
pub struct BatchListing {
    page: Page<Batch>,
    /// The matching batched tasks, and the first task of every batch. `None` without a filter.
    uid_sets: Option<(RoaringTreemap, RoaringTreemap)>,
}

impl BatchListing {
    pub fn into_page(self) -> Page<Batch> {
        let Some((task_uids, first_uids)) = self.uid_sets else { return self.page };
        let mut first_uids = first_uids.iter().peekable();
        let enters_new_batch = |task_uid: &TaskUid| {
            std::iter::from_fn(|| first_uids.next_if(|first_uid| first_uid <= task_uid)).count() > 0
        };
        Page { total: task_uids.iter().filter(enters_new_batch).count() as u64, ..self.page }
    }
}

fn build_page<'a, T: Clone + 'a>(
    mut rows: impl Iterator<Item = &'a T>,
    total: u64,
    limit: usize,
    get_uid: fn(&T) -> u64,
) -> Page<T> {
    let results = rows.by_ref().take(limit).cloned().collect();
    Page { results, total, next: rows.next().map(get_uid) }
}

/// Returns the nearest of `uids` at or above `uid` if `is_ascending`, or else at or below it.
fn find_nearest_uid(uids: &RoaringTreemap, uid: TaskUid, is_ascending: bool) -> Option<TaskUid> {
    if uids.contains(uid) {
        return Some(uid);
    }
    uids.select(uids.rank(uid).checked_sub(u64::from(!is_ascending))?)
}

impl TaskState {
    pub fn list_tasks(&self, filter: &TaskFilter, request: PageRequest) -> Page<Task> {
        let PageRequest { from, limit, reverse } = request;
        let uids = self.find_task_uids(filter);
        let find_task = |uid| Some(&self.tasks[&find_nearest_uid(&uids, uid, reverse)?]);
        let first_task = find_task(from.unwrap_or(if reverse { 0 } else { u64::MAX }));
        let tasks = successors(first_task, |task| {
            find_task(if reverse { task.uid + 1 } else { task.uid.checked_sub(1)? })
        });
        build_page(tasks, uids.len(), limit, |task| task.uid)
    }

    /// Lists the batches that contain a matching task.
    pub fn list_batches(&self, filter: &TaskFilter, request: PageRequest) -> BatchListing {
        let PageRequest { from, limit, reverse } = request;
        let mut task_uids = self.find_task_uids(filter);
        task_uids.remove_range(self.header.next_unbatched_task_uid..);
        let find_batch = |task_uid| {
            self.get_batch(self.tasks[&find_nearest_uid(&task_uids, task_uid, reverse)?].batch_uid?)
        };
        let first_task_uid = if reverse {
            self.batches.range(from.unwrap_or(0)..).next().map(|(_, batch)| batch.first_task_uid)
        } else {
            self.batches
                .range(..=from.unwrap_or(u64::MAX))
                .next_back()
                .map(|(_, batch)| batch.last_task_uid)
        };
        let batches = successors(first_task_uid.and_then(find_batch), |batch| {
            find_batch(if reverse {
                batch.last_task_uid + 1
            } else {
                batch.first_task_uid.checked_sub(1)?
            })
        });
        let page = build_page(batches, self.batches.len() as u64, limit, |batch| batch.uid);
        let is_filtered = *filter != TaskFilter::default();
        let uid_sets = is_filtered.then(|| (task_uids, self.batch_first_task_uids.clone()));
        BatchListing { page, uid_sets }
    }

    pub(crate) fn find_task_uids(&self, filter: &TaskFilter) -> RoaringTreemap {
        let mut uids = self.tasks.find_uids(filter);
        if let Some(batch_uids) = &filter.batch_uids {
            let mut batched_uids = RoaringTreemap::new();
            for batch in batch_uids.iter().filter_map(|uid| self.get_batch(*uid)) {
                batched_uids.insert_range(batch.first_task_uid..=batch.last_task_uid);
            }
            uids &= batched_uids;
        }
        uids
    }
}
