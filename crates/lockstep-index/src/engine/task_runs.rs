//! A *run* is a sequence of small tasks in one batch that name their documents by id. None of them reads
//! a column, so each index extends its column overlays once, at the end of the run. For ten rows, that
//! extension costs as much as the rest of the task.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_types::{IndexOperation, TaskInput};
use rayon::ThreadPool;

use super::{MIN_PARALLEL_PAYLOAD_BYTES, get_payload_size};
use crate::storage::FileStore;
use crate::{IndexView, Version};

pub(super) struct TaskRun<'a> {
    files: &'a FileStore,
    pool: &'a ThreadPool,
    /// The number of the run's tasks on each index. Overlays are deferred from the second on.
    task_counts: BTreeMap<&'a str, usize>,
    payload_bytes: usize,
}

impl<'a> TaskRun<'a> {
    pub fn new(files: &'a FileStore, pool: &'a ThreadPool) -> Self {
        Self { files, pool, task_counts: BTreeMap::new(), payload_bytes: 0 }
    }

    /// Adds the next task to the run, or ends the run before it. Only a small task without a
    /// preparation `may_join`.
    pub fn begin_task(&mut self, version: &mut Version, task: &'a TaskInput, may_join: bool) {
        let index_uid = match &task.operation {
            Some(
                IndexOperation::WriteDocuments { index_uid, full_feed: None, .. }
                | IndexOperation::DeleteDocumentsById { index_uid, .. },
            ) if may_join => index_uid,
            _ => return self.finish_run(version),
        };
        self.payload_bytes += task.payload.as_ref().map_or(0, get_payload_size);
        let task_count = self.task_counts.entry(index_uid).or_default();
        *task_count += 1;
        if *task_count == 2
            && let Some(index) = version.indexes.get(index_uid)
        {
            let mut index = IndexView::clone(index);
            index.segments.iter_mut().for_each(|segment| segment.defer_overlay());
            version.indexes.insert(index_uid.clone(), Arc::new(index));
        }
    }

    /// Brings the overlays of `version` up to date.
    pub fn finish_run(&mut self, version: &mut Version) {
        let (files, mut task_counts) = (self.files, std::mem::take(&mut self.task_counts));
        task_counts.retain(|_, task_count| *task_count > 1);
        let is_large = std::mem::take(&mut self.payload_bytes) >= MIN_PARALLEL_PAYLOAD_BYTES;
        for index_uid in task_counts.into_keys() {
            let Some(index) = version.indexes.get(index_uid) else { continue };
            let mut index = IndexView::clone(index);
            let mut update_overlays =
                || index.segments.iter_mut().for_each(|it| it.update_overlay(files, &index.schema));
            if is_large {
                self.pool.install(update_overlays)
            } else {
                update_overlays()
            }
            version.indexes.insert(index_uid.to_owned(), Arc::new(index));
        }
    }
}
