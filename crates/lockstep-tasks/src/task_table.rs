//! The task history, with bitmaps that answer a filter without a scan. Raft applies no entry while
//! a listing reads the state, and a scan of a million tasks takes over 100 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use lockstep_types::{TaskUid, TimestampMicros};
use roaring::{MultiOps, RoaringTreemap};

use crate::table::Table;
use crate::{RecordChange, Task, TaskFilter, TaskStatus, TaskType, TimeRange};

/// The uids of the tasks that have each value of one field.
#[derive(Clone, Debug)]
struct Postings<V>(BTreeMap<V, RoaringTreemap>);

impl<V> Default for Postings<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Ord> Postings<V> {
    fn set_membership(&mut self, value: Option<V>, uid: TaskUid, is_member: bool) {
        let Some(value) = value else { return };
        if is_member {
            self.0.entry(value).or_default().insert(uid);
        } else if self.0.get_mut(&value).is_some_and(|uids| uids.remove(uid) && uids.is_empty()) {
            self.0.remove(&value);
        }
    }

    fn find_uids(&self, matches: impl Fn(&V) -> bool) -> RoaringTreemap {
        self.0.iter().filter(|(value, _)| matches(value)).map(|(_, uids)| uids).union()
    }

    fn retain_matching(&self, uids: &mut RoaringTreemap, values: &Option<BTreeSet<V>>) {
        if let Some(values) = values {
            *uids &= self.find_uids(|value| values.contains(value));
        }
    }
}

#[derive(Clone, Debug, Default)]
struct TaskPostings {
    statuses: Postings<TaskStatus>,
    canceling_uids: Postings<TaskUid>,
    types: Postings<TaskType>,
    index_uids: Postings<Box<str>>,
}

impl TaskPostings {
    fn set_membership(&mut self, task: &Task, is_member: bool) {
        self.statuses.set_membership(Some(task.status), task.uid, is_member);
        self.canceling_uids.set_membership(task.canceled_by, task.uid, is_member);
        self.types.set_membership(Some(task.task_type), task.uid, is_member);
        self.index_uids.set_membership(task.index_uid.clone(), task.uid, is_member);
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct TaskTable {
    rows: Table<TaskUid, Task>,
    /// Derived from `rows`.
    postings: TaskPostings,
}

impl Deref for TaskTable {
    type Target = Table<TaskUid, Task>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl TaskTable {
    pub fn from_rows(rows: Table<TaskUid, Task>) -> Self {
        let mut postings = TaskPostings::default();
        rows.values().for_each(|task| postings.set_membership(task, true));
        Self { rows, postings }
    }

    pub fn insert(&mut self, task: Task) {
        self.postings.set_membership(&task, true);
        self.rows.insert(task.uid, task);
    }

    /// Has no effect on a task that was deleted.
    pub fn update(&mut self, uid: TaskUid, change: impl FnOnce(&mut Task)) {
        if let Some(task) = self.rows.get_mut(&uid) {
            self.postings.set_membership(task, false);
            change(task);
            self.postings.set_membership(task, true);
        }
    }

    pub fn remove(&mut self, uid: &TaskUid) -> Option<Task> {
        self.rows.remove(uid).inspect(|task| self.postings.set_membership(task, false))
    }

    pub fn drain_changes(&mut self, tag: u8, changes: &mut Vec<RecordChange>) {
        self.rows.drain_changes(tag, changes);
    }

    /// Returns the uids of the tasks that match `filter`, ignoring its `batch_uids`.
    pub fn find_uids(&self, filter: &TaskFilter) -> RoaringTreemap {
        let postings = &self.postings;
        let mut uids = match &filter.uids {
            Some(uids) => uids.iter().filter(|uid| self.contains_key(uid)).collect(),
            None => postings.statuses.find_uids(|_| true),
        };
        postings.statuses.retain_matching(&mut uids, &filter.statuses);
        postings.types.retain_matching(&mut uids, &filter.types);
        postings.canceling_uids.retain_matching(&mut uids, &filter.canceled_by);
        if !filter.matches_index(None) {
            uids &=
                postings.index_uids.find_uids(|index_uid| filter.matches_index(Some(index_uid)));
        }
        self.retain_time_range(&mut uids, filter.enqueued_at, |task| Some(task.enqueued_at));
        self.retain_time_range(&mut uids, filter.started_at, |task| task.started_at);
        self.retain_time_range(&mut uids, filter.finished_at, |task| task.finished_at);
        uids
    }

    /// Each timestamp never decreases with the uid (I2, I3), and only the newest tasks lack it, so
    /// a time range is a uid range.
    fn retain_time_range(
        &self,
        uids: &mut RoaringTreemap,
        range: TimeRange,
        get_timestamp: fn(&Task) -> Option<TimestampMicros>,
    ) {
        if range == TimeRange::default() {
            return;
        }
        let find_end = |is_before_end: &dyn Fn(TimestampMicros) -> bool| {
            self.find_partition_point(|task| get_timestamp(task).is_some_and(is_before_end))
        };
        uids.remove_range(..find_end(&|time| Some(time) <= range.after));
        uids.remove_range(find_end(&|time| range.before.is_none_or(|before| time < before))..);
    }

    /// Returns the uid that follows the prefix of tasks for which `predicate` holds.
    fn find_partition_point(&self, predicate: impl Fn(&Task) -> bool) -> TaskUid {
        let (mut low, mut high) = (0u64, self.last_key_value().map_or(0, |(uid, _)| uid + 1));
        while low < high {
            let middle = low.midpoint(high);
            match self.range(middle..).next() {
                Some((_, task)) if predicate(task) => low = middle + 1,
                _ => high = middle,
            }
        }
        low
    }
}
