//! The conditions by which tasks are listed, canceled and deleted.

use std::collections::BTreeSet;

use lockstep_types::{BatchUid, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

use super::task::{Task, TaskStatus, TaskType};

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
