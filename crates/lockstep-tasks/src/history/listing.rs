//! Lookups and paginated listings of tasks and batches.

use std::iter::successors;

use croaring::Bitmap64;
use lockstep_types::{BatchUid, TaskUid};

use super::filter::TaskFilter;
use super::table::{TaskReader, TaskTable, find_nearest_uid};
use super::task::{Batch, Task};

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

/// A page of batches whose total is not counted yet. Counting takes milliseconds for a million
/// tasks, so the caller first releases its lock on the state.
pub struct BatchListing {
    page: Page<Batch>,
    /// The matching tasks that have a batch.
    task_uids: Bitmap64,
    batch_starts: Bitmap64,
}

impl BatchListing {
    pub fn into_page(self) -> Page<Batch> {
        let mut starts = self.batch_starts.iter().peekable();
        let mut total = 0;
        for task_uid in self.task_uids.iter() {
            let start_count = std::iter::from_fn(|| starts.next_if(|uid| *uid <= task_uid)).count();
            total += u64::from(start_count > 0 || total == 0);
        }
        Page { total, ..self.page }
    }
}

fn build_page<T>(
    mut rows: impl Iterator<Item = T>,
    total: u64,
    limit: usize,
    get_uid: fn(T) -> u64,
) -> Page<T> {
    let results = rows.by_ref().take(limit).collect();
    Page { results, total, next: rows.next().map(get_uid) }
}

impl TaskTable {
    /// A batch exists as long as one of its tasks does.
    pub fn get_batch(&self, uid: BatchUid) -> Option<Batch> {
        self.read_batch(uid, &mut self.create_reader())
    }

    fn read_batch(&self, uid: BatchUid, reader: &mut TaskReader) -> Option<Batch> {
        let mut task_uids = self.find_batch_range(uid);
        let (first_task_uid, last_task_uid) = (task_uids.start, task_uids.next_back()?);
        let Task { started_at, finished_at, .. } = reader.read_task(first_task_uid);
        Some(Batch { uid, first_task_uid, last_task_uid, started_at: started_at?, finished_at })
    }

    /// The tasks of `batch` that were neither deleted nor pruned.
    pub fn get_batch_tasks(&self, batch: &Batch) -> impl Iterator<Item = Task> {
        let mut reader = self.create_reader();
        let uids = batch.first_task_uid..=batch.last_task_uid;
        uids.filter(|uid| self.uids().contains(*uid)).map(move |uid| reader.read_task(uid))
    }

    pub fn list_tasks(&self, filter: &TaskFilter, request: PageRequest) -> Page<Task> {
        let PageRequest { from, limit, reverse } = request;
        let uids = self.find_uids(filter);
        let find_uid = |uid| find_nearest_uid(&uids, uid, reverse);
        let first_uid = find_uid(from.unwrap_or(if reverse { 0 } else { u64::MAX }));
        let page_uids = successors(first_uid, |uid| {
            find_uid(if reverse { uid + 1 } else { uid.checked_sub(1)? })
        });
        let mut reader = self.create_reader();
        let tasks = page_uids.map(|uid| reader.read_task(uid));
        build_page(tasks, uids.cardinality(), limit, |task| task.uid)
    }

    /// Lists the batches that contain a matching task.
    pub fn list_batches(
        &self,
        filter: &TaskFilter,
        request: PageRequest,
        first_unbatched_uid: TaskUid,
    ) -> BatchListing {
        let PageRequest { from, limit, reverse } = request;
        let mut task_uids = self.find_uids(filter);
        task_uids.remove_range(first_unbatched_uid..);
        let mut reader = self.create_reader();
        let mut find_batch = |task_uid| {
            let batch_uid = self.get_batch_uid(find_nearest_uid(&task_uids, task_uid, reverse)?)?;
            self.read_batch(batch_uid, &mut reader)
        };
        let first_task_uid = match reverse {
            true => Some(self.find_batch_range(from.unwrap_or(0)).start),
            false => self.find_batch_range(from.unwrap_or(u64::MAX)).end.checked_sub(1),
        };
        let batches = successors(first_task_uid.and_then(&mut find_batch), |batch| {
            find_batch(match reverse {
                true => batch.last_task_uid + 1,
                false => batch.first_task_uid.checked_sub(1)?,
            })
        });
        let page = build_page(batches, 0, limit, |batch| batch.uid);
        BatchListing { page, task_uids, batch_starts: self.batch_starts().clone() }
    }
}
