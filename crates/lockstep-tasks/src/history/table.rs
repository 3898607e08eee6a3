//! The tasks of the history: recent ones as rows, and older ones in compressed chunks. Which form a
//! task has affects no result.

use std::collections::BTreeSet;
use std::sync::Arc;

use croaring::Bitmap64;
use lockstep_types::{BatchUid, TaskUid, TimestampMicros};

use super::chunk::{CHUNK_UID_COUNT, ChunkCache, ChunkTasks, TaskChunk, get_first_chunk_uid};
use super::filter::{TaskFilter, TimeRange};
use super::postings::{TaskPostings, get_terms};
use super::task::Task;
use crate::slab::Slab;
use crate::table::Table;

/// This many finished tasks stay rows, because clients poll them.
const RECENT_TASK_COUNT: u64 = 512;

/// Deleted tasks stay in the postings until this many have accumulated.
const MAX_STALE_POSTING_COUNT: u64 = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct TaskTable {
    pub recent: Table<TaskUid, Task>,
    /// By the first uid of each chunk's range, in which `recent` has no task.
    pub chunks: Table<TaskUid, TaskChunk>,
    slab: Slab,
    /// Derived, like all later fields: the uids of all tasks.
    uids: Bitmap64,
    postings: TaskPostings,
    stale_posting_count: u64,
    /// Two tasks `a < b` have different batches exactly if this holds a uid in `a + 1..=b`.
    batch_starts: Bitmap64,
    sparse_chunk_uids: BTreeSet<TaskUid>,
    chunk_cache: ChunkCache,
}

/// Reads tasks, and keeps the last chunk that it decompressed.
pub(super) struct TaskReader<'a> {
    table: &'a TaskTable,
    chunk: Option<(TaskUid, Arc<ChunkTasks>)>,
}

impl TaskReader<'_> {
    /// The task `uid` must exist.
    pub fn read_task(&mut self, uid: TaskUid) -> Task {
        if let Some(task) = self.table.recent.get(&uid) {
            return task.clone();
        }
        let first_uid = get_first_chunk_uid(uid);
        self.chunk.take_if(|(cached_uid, _)| *cached_uid != first_uid);
        let chunk = &self.table.chunks[&first_uid];
        let (_, tasks) =
            self.chunk.get_or_insert_with(|| (first_uid, self.table.chunk_cache.read_tasks(chunk)));
        tasks.decode_task(chunk, uid)
    }
}

impl TaskTable {
    pub fn rebuild_postings(&mut self) {
        let mut previous_batch_uid = None;
        for (&first_uid, chunk) in self.chunks.iter() {
            for (terms, offsets) in chunk.decompress_terms() {
                let uids = Vec::from_iter(offsets.iter().map(|byte| first_uid + u64::from(*byte)));
                self.postings.change_uids(terms, |postings| postings.add_many(&uids));
            }
            let mut uids = Vec::from_iter(chunk.list_uids(first_uid));
            self.uids.add_many(&uids);
            uids.retain(|uid| {
                previous_batch_uid.replace(chunk.get_batch_uid(*uid)) != previous_batch_uid
            });
            self.batch_starts.add_many(&uids);
            self.sparse_chunk_uids.extend(chunk.is_sparse().then_some(first_uid));
        }
        for task in self.recent.values() {
            self.uids.add(task.uid);
            self.postings.change_uids(get_terms(task), |postings| postings.add(task.uid));
        }
        // Disaster recovery can leave rows between chunks, so both neighbors of a row are checked.
        for &uid in self.recent.keys() {
            let next_uid = find_nearest_uid(&self.uids, uid + 1, true);
            for uid in [Some(uid), next_uid].into_iter().flatten() {
                let previous = uid.checked_sub(1).and_then(|uid| self.find_uid_at_or_before(uid));
                if previous.and_then(|uid| self.get_batch_uid(uid)) == self.get_batch_uid(uid) {
                    self.batch_starts.remove(uid);
                } else if self.get_batch_uid(uid).is_some() {
                    self.batch_starts.add(uid);
                }
            }
        }
    }

    pub(super) fn create_reader(&self) -> TaskReader<'_> {
        TaskReader { table: self, chunk: None }
    }

    pub(super) fn uids(&self) -> &Bitmap64 {
        &self.uids
    }

    pub(super) fn batch_starts(&self) -> &Bitmap64 {
        &self.batch_starts
    }

    pub fn get_task(&self, uid: TaskUid) -> Option<Task> {
        self.uids.contains(uid).then(|| self.create_reader().read_task(uid))
    }

    pub fn iterate_tasks(&self, range: std::ops::Range<TaskUid>) -> impl Iterator<Item = Task> {
        let find_uid = |uid| find_nearest_uid(&self.uids, uid, true);
        let uids = std::iter::successors(find_uid(range.start), move |uid| find_uid(uid + 1));
        let mut reader = self.create_reader();
        uids.take_while(move |uid| *uid < range.end).map(move |uid| reader.read_task(uid))
    }

    pub fn get_task_at_or_before(&self, uid: TaskUid) -> Option<Task> {
        self.get_task(self.find_uid_at_or_before(uid)?)
    }

    fn find_uid_at_or_before(&self, uid: TaskUid) -> Option<TaskUid> {
        find_nearest_uid(&self.uids, uid, false)
    }

    /// The task `uid` must exist.
    pub(super) fn get_batch_uid(&self, uid: TaskUid) -> Option<BatchUid> {
        match self.recent.get(&uid) {
            Some(task) => task.batch_uid,
            None => Some(self.chunks[&get_first_chunk_uid(uid)].get_batch_uid(uid)),
        }
    }

    pub fn insert(&mut self, task: Task) {
        assert!(self.uids.maximum() < Some(task.uid), "task uid {} does not increase", task.uid);
        self.expand_chunk(get_first_chunk_uid(task.uid));
        self.uids.add(task.uid);
        self.postings.change_uids(get_terms(&task), |postings| postings.add(task.uid));
        self.recent.insert(task.uid, task);
    }

    pub fn mark_batch_start(&mut self, uid: TaskUid) {
        self.batch_starts.add(uid);
    }

    /// Has no effect on a task that was deleted.
    pub fn update(&mut self, uid: TaskUid, change: impl FnOnce(&mut Task)) {
        self.expand_chunk(get_first_chunk_uid(uid));
        if let Some(task) = self.recent.get_mut(&uid) {
            self.postings.change_uids(get_terms(task), |postings| postings.remove(uid));
            change(task);
            self.postings.change_uids(get_terms(task), |postings| postings.add(uid));
        }
    }

    /// The tasks `uids` must exist.
    pub fn remove_tasks(&mut self, uids: &Bitmap64) {
        let is_same_chunk = |a: &u64, b: &u64| get_first_chunk_uid(*a) == get_first_chunk_uid(*b);
        for uids in uids.to_vec().chunk_by(is_same_chunk) {
            let first_uid = get_first_chunk_uid(uids[0]);
            let Some(chunk) = self.chunks.get_mut(&first_uid) else {
                uids.iter().for_each(|uid| drop(self.recent.remove(uid)));
                continue;
            };
            if !chunk.remove_tasks(uids) {
                self.chunks.remove(&first_uid);
                self.sparse_chunk_uids.remove(&first_uid);
            } else if chunk.is_sparse() {
                self.sparse_chunk_uids.insert(first_uid);
            }
        }
        self.uids.andnot_inplace(uids);
        self.stale_posting_count += uids.cardinality();
        if self.stale_posting_count >= MAX_STALE_POSTING_COUNT {
            self.stale_posting_count = 0;
            self.postings.retain_uids(&self.uids);
            self.batch_starts.remove_range(..self.uids.minimum().unwrap_or(u64::MAX));
        }
    }

    /// Removes the oldest finished tasks while there are more than `max_task_count` tasks.
    pub fn prune_tasks(&mut self, max_task_count: u64, last_finished_uid: TaskUid) {
        let excess_count = self.uids.cardinality().saturating_sub(max_task_count) as usize;
        let uids = self.uids.iter().take(excess_count).take_while(|uid| *uid <= last_finished_uid);
        self.remove_tasks(&uids.collect());
    }

    /// Compresses the rows that are no longer recent, and rewrites one sparse chunk.
    pub fn archive_tasks(&mut self, last_finished_uid: TaskUid) {
        if let Some(first_uid) = self.sparse_chunk_uids.first() {
            self.expand_chunk(*first_uid);
        }
        while let Some(first_uid) = self.recent.keys().next().copied().map(get_first_chunk_uid)
            && last_finished_uid.saturating_sub(first_uid) >= CHUNK_UID_COUNT + RECENT_TASK_COUNT
        {
            let task_count = self.recent.range(..first_uid + CHUNK_UID_COUNT).count();
            let tasks = Vec::from_iter((0..task_count).flat_map(|_| self.recent.pop_first()));
            self.chunks.insert(first_uid, TaskChunk::new(&tasks, &mut self.slab));
        }
    }

    /// Turns the chunk at `first_uid`, if there is one, back into rows.
    fn expand_chunk(&mut self, first_uid: TaskUid) {
        let Some(chunk) = self.chunks.remove(&first_uid) else { return };
        self.sparse_chunk_uids.remove(&first_uid);
        let tasks = chunk.decompress_tasks();
        chunk
            .list_uids(first_uid)
            .for_each(|uid| self.recent.insert(uid, tasks.decode_task(&chunk, uid)));
    }

    pub fn find_uids(&self, filter: &TaskFilter) -> Bitmap64 {
        let mut uids = match &filter.uids {
            Some(uids) => uids.iter().copied().filter(|uid| self.uids.contains(*uid)).collect(),
            None => self.uids.clone(),
        };
        self.postings.retain_matching(&mut uids, filter);
        if let Some(batch_uids) = &filter.batch_uids {
            let mut batched_uids = Bitmap64::new();
            batch_uids.iter().for_each(|uid| batched_uids.add_range(self.find_batch_range(*uid)));
            uids &= batched_uids;
        }
        self.retain_time_range(&mut uids, filter.enqueued_at, |task| Some(task.enqueued_at));
        self.retain_time_range(&mut uids, filter.started_at, |task| task.started_at);
        self.retain_time_range(&mut uids, filter.finished_at, |task| task.finished_at);
        uids
    }

    /// The range from the first to the last task of a batch. It is empty if the batch has none,
    /// and still separates the tasks of earlier batches from those of later ones.
    pub(super) fn find_batch_range(&self, batch_uid: BatchUid) -> std::ops::Range<TaskUid> {
        let find_end = |is_before_end: &dyn Fn(BatchUid) -> bool| {
            self.find_partition_point(|uid| self.get_batch_uid(uid).is_some_and(is_before_end))
        };
        let end = find_end(&|uid| uid <= batch_uid);
        let start = find_nearest_uid(&self.uids, find_end(&|uid| uid < batch_uid), true);
        start.unwrap_or(end).min(end)..end
    }

    /// Each timestamp never decreases with the uid, and only the newest tasks lack it, so a time
    /// range is a uid range.
    fn retain_time_range(
        &self,
        uids: &mut Bitmap64,
        range: TimeRange,
        get_timestamp: fn(&Task) -> Option<TimestampMicros>,
    ) {
        if range == TimeRange::default() {
            return;
        }
        let mut reader = self.create_reader();
        let mut find_end = |is_before_end: &dyn Fn(TimestampMicros) -> bool| {
            self.find_partition_point(|uid| {
                get_timestamp(&reader.read_task(uid)).is_some_and(is_before_end)
            })
        };
        uids.remove_range(..find_end(&|time| Some(time) <= range.after));
        uids.remove_range(find_end(&|time| range.before.is_none_or(|before| time < before))..);
    }

    /// Returns the uid that directly follows the prefix of tasks for which `predicate` holds.
    fn find_partition_point(&self, mut predicate: impl FnMut(TaskUid) -> bool) -> TaskUid {
        let (mut low, mut high) = (0u64, self.uids.maximum().map_or(0, |uid| uid + 1));
        while low < high {
            let middle = low.midpoint(high);
            match find_nearest_uid(&self.uids, middle, true) {
                Some(uid) if predicate(uid) => low = middle + 1,
                _ => high = middle,
            }
        }
        low
    }
}

/// Returns the nearest of `uids` at or above `uid` if `is_ascending`, or else at or below it.
pub(super) fn find_nearest_uid(uids: &Bitmap64, uid: u64, is_ascending: bool) -> Option<TaskUid> {
    if uids.contains(uid) {
        return Some(uid);
    }
    uids.select(uids.rank(uid).checked_sub(u64::from(!is_ascending))?)
}
