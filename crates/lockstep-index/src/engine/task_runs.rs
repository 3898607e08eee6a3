//! A *run* is a sequence of small tasks in one batch that name their documents by id. None of them reads
//! a column, so each index extends its column overlays once, at the end of the run. For ten rows, that
//! extension costs as much as the rest of the task. Before that, each index applies its first tasks
//! together for as long as they only patch documents.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use lockstep_types::{IndexOperation, TaskInput, TaskOutcome, TaskUid};

use super::{MIN_PARALLEL_PAYLOAD_BYTES, get_payload_size, is_small_task};
use crate::merge::MergePolicy;
use crate::parallel::map_in_parallel;
use crate::priority::RankedPool;
use crate::storage::FileStore;
use crate::update::{AppliedPrefix, apply_task_prefix};
use crate::{IndexView, Version};

/// From about 30 tasks of ten rows, the pool gains more than its wakeups cost.
const MIN_PARALLEL_GROUP_BYTES: usize = 12 << 10;

/// Returns the index of a task that names its documents by id.
fn find_run_index(task: &TaskInput) -> Option<&String> {
    match task.operation.as_ref()? {
        IndexOperation::WriteDocuments { index_uid, full_feed: None, .. }
        | IndexOperation::DeleteDocumentsById { index_uid, .. } => Some(index_uid),
        _ => None,
    }
}

pub(super) struct TaskRun<'a> {
    files: &'a FileStore,
    pool: &'a RankedPool,
    /// The number of the run's tasks on each index. Overlays are deferred from the second on.
    task_counts: BTreeMap<&'a str, usize>,
    payload_bytes: usize,
    /// No later attempt combines the tasks up to this one.
    last_examined_uid: Option<TaskUid>,
    /// Those of the combined tasks that the batch has not reached yet.
    outcomes: BTreeMap<TaskUid, TaskOutcome>,
}

impl<'a> TaskRun<'a> {
    pub fn new(files: &'a FileStore, pool: &'a RankedPool) -> Self {
        let (task_counts, outcomes) = Default::default();
        Self { files, pool, task_counts, payload_bytes: 0, last_examined_uid: None, outcomes }
    }

    /// Returns the outcome of `tasks[0]` if it is applied together with others of `tasks`, which are the
    /// rest of the batch. That depends on no local state, so that all replicas plan the same merges.
    pub fn apply_combined_task(
        &mut self,
        version: &mut Version,
        tasks: &'a [TaskInput],
        merge_policy: &MergePolicy,
    ) -> io::Result<Option<TaskOutcome>> {
        if self.last_examined_uid < Some(tasks[0].uid) {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for task in tasks.iter().take_while(|task| is_small_task(version, task)) {
                let Some(index_uid) = find_run_index(task) else { break };
                groups.entry(index_uid).or_default().push(task);
                self.last_examined_uid = Some(task.uid);
            }
            groups.retain(|_, tasks| tasks.len() > 1);
            if !groups.is_empty() {
                self.finish_run(version);
                self.apply_groups(version, groups.into_iter().collect(), merge_policy)?;
            }
        }
        Ok(self.outcomes.remove(&tasks[0].uid))
    }

    fn apply_groups(
        &mut self,
        version: &mut Version,
        groups: Vec<(&String, Vec<&TaskInput>)>,
        merge_policy: &MergePolicy,
    ) -> io::Result<()> {
        let payloads = groups.iter().flat_map(|(_, tasks)| tasks).flat_map(|task| &task.payload);
        let is_large = payloads.map(get_payload_size).sum::<usize>() >= MIN_PARALLEL_GROUP_BYTES;
        let (context, base) = ((self.files, merge_policy), &*version);
        let apply_all = || {
            map_in_parallel(groups.iter().collect(), |(uid, tasks)| {
                apply_task_prefix(context, base, uid, tasks)
            })
        };
        let prefixes = if is_large { self.pool.install(apply_all) } else { apply_all() }?;
        for ((index_uid, _), prefix) in groups.into_iter().zip(prefixes) {
            let Some(AppliedPrefix { index, tasks }) = prefix else { continue };
            version.indexes.insert(index_uid.clone(), Arc::new(index));
            for (task_uid, outcome, ids) in tasks {
                version.changes.add_pending_task(task_uid, ids);
                self.outcomes.insert(task_uid, outcome);
            }
        }
        Ok(())
    }

    /// Adds the next task to the run, or ends the run before it. Only a small task without a
    /// preparation `may_join`.
    pub fn begin_task(&mut self, version: &mut Version, task: &'a TaskInput, may_join: bool) {
        let Some(index_uid) = find_run_index(task).filter(|_| may_join) else {
            return self.finish_run(version);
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
