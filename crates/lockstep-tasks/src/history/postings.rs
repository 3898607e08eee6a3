//! Bitmaps that answer a filter without a scan. Raft applies no entry while a listing reads the
//! state, and a scan of a million tasks takes over 100 ms.

use std::collections::{BTreeMap, BTreeSet};

use croaring::Bitmap64;
use lockstep_types::TaskUid;

use super::filter::TaskFilter;
use super::task::{Task, TaskStatus, TaskType};

/// The fields that have postings: index uid, type, status and canceling task.
pub(super) type Terms = (Option<Box<str>>, TaskType, TaskStatus, Option<TaskUid>);

pub(super) fn get_terms(task: &Task) -> Terms {
    (task.index_uid.clone(), task.task_type, task.status, task.canceled_by)
}

/// The uids of the tasks that have each value of one field.
#[derive(Clone, Debug)]
struct Postings<V>(BTreeMap<V, Bitmap64>);

impl<V> Default for Postings<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Ord> Postings<V> {
    fn change_uids(&mut self, value: Option<V>, change: impl FnOnce(&mut Bitmap64)) {
        if let Some(value) = value {
            change(self.0.entry(value).or_default());
        }
    }

    fn retain_uids(&mut self, existing_uids: &Bitmap64) {
        self.0.retain(|_, uids| {
            uids.and_inplace(existing_uids);
            !uids.is_empty()
        });
    }

    fn find_uids(&self, matches: impl Fn(&V) -> bool) -> Bitmap64 {
        let mut union = Bitmap64::new();
        self.0.iter().filter(|(value, _)| matches(value)).for_each(|(_, uids)| union |= uids);
        union
    }

    fn retain_matching(&self, uids: &mut Bitmap64, values: &Option<BTreeSet<V>>) {
        if let Some(values) = values {
            *uids &= self.find_uids(|value| values.contains(value));
        }
    }
}

/// Holds deleted tasks too, until [`Self::retain_uids`] removes them.
#[derive(Clone, Debug, Default)]
pub(super) struct TaskPostings {
    index_uids: Postings<Box<str>>,
    types: Postings<TaskType>,
    statuses: Postings<TaskStatus>,
    canceling_uids: Postings<TaskUid>,
}

impl TaskPostings {
    /// Runs `change` on the bitmap of each of `terms`.
    pub fn change_uids(&mut self, terms: Terms, change: impl Fn(&mut Bitmap64)) {
        let (index_uid, task_type, status, canceled_by) = terms;
        self.index_uids.change_uids(index_uid, &change);
        self.types.change_uids(Some(task_type), &change);
        self.statuses.change_uids(Some(status), &change);
        self.canceling_uids.change_uids(canceled_by, &change);
    }

    pub fn retain_uids(&mut self, existing_uids: &Bitmap64) {
        self.index_uids.retain_uids(existing_uids);
        self.types.retain_uids(existing_uids);
        self.statuses.retain_uids(existing_uids);
        self.canceling_uids.retain_uids(existing_uids);
    }

    pub fn retain_matching(&self, uids: &mut Bitmap64, filter: &TaskFilter) {
        self.statuses.retain_matching(uids, &filter.statuses);
        self.types.retain_matching(uids, &filter.types);
        self.canceling_uids.retain_matching(uids, &filter.canceled_by);
        if !filter.matches_index(None) {
            *uids &= self.index_uids.find_uids(|index_uid| filter.matches_index(Some(index_uid)));
        }
    }
}
