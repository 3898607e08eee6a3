//! One shard's part of a batch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use lockstep_types::{
    BatchInput, IndexOperation, Placement, ShardContext, ShardId, ShardReport, TaskInput, TaskUid,
};

use super::encoding::{decode, encode};
use super::facts::{Correction, Revision};
use super::report::{IndexReport, Report, ReportHeader, TaskReport};
use super::split::{PreparedSplit, split_version};
use super::task::{apply_to_partition, apply_to_whole};
use crate::storage::{FileStore, create_corruption_error};
use crate::update::{Preparation, TaskApplier, get_target_index};
use crate::version::{Partition, hash_metadata};
use crate::{IndexView, MergePolicy, SettingsPatch, Version};

/// If `version` lacks the index of `operation`, returns a copy that has it, empty and with `placement`.
pub(crate) fn place_missing_index(
    version: Arc<Version>,
    operation: &IndexOperation,
    placement: Option<&Placement>,
) -> Arc<Version> {
    let uid = operation.index_uid().filter(|uid| !version.indexes.contains_key(*uid));
    let (Some(uid), Some(shard), Some(placement)) = (uid, version.get_shard(), placement) else {
        return version;
    };
    let mut index = Arc::unwrap_or_clone(get_target_index(&version, operation));
    index.set_partition(Partition { shard, placement: placement.clone() });
    let mut version = Arc::unwrap_or_clone(version);
    version.indexes.insert(uid.to_owned(), Arc::new(index));
    Arc::new(version)
}

/// A batch of a sharded cluster, and the version that it follows.
#[derive(Clone, Copy)]
pub(crate) struct ShardBatch<'a> {
    pub files: &'a FileStore,
    pub merge_policy: &'a MergePolicy,
    pub base: &'a Version,
    pub batch: &'a BatchInput,
    pub context: &'a ShardContext,
}

impl ShardBatch<'_> {
    /// Checks that the batch can follow `base`, and returns the version before its first task.
    pub fn begin_batch(&self, prepared_split: &PreparedSplit) -> io::Result<Version> {
        let Self { base, batch, context, .. } = *self;
        let shard = base.get_shard();
        let is_own_batch = match &context.split {
            Some(split) if shard.unwrap_or(0) == split.source => {
                [split.source, split.target].contains(&context.shard)
            }
            _ => shard == Some(context.shard),
        };
        if !is_own_batch {
            return Err(create_corruption_error(format!(
                "batch {} is for shard {}, but the index state is that of shard {shard:?}",
                batch.uid, context.shard
            )));
        }
        let mut operations = batch.tasks.iter().filter_map(|task| task.operation.as_ref());
        if batch.tasks.len() > 1
            && (context.split.is_some()
                || operations.clone().any(IndexOperation::changes_index_list))
        {
            let message = format!("a task of batch {} must be alone in its batch", batch.uid);
            return Err(io::Error::other(message));
        }
        operations.try_for_each(|operation| self.check_placements(operation))?;
        let mut version = Version { engine_version: batch.engine_version, ..base.clone() };
        if let Some(split) = &context.split {
            let storage = (self.files, self.merge_policy);
            split_version(storage, &mut version, (split, prepared_split), context.shard)?;
        }
        Ok(version)
    }

    fn check_placements(&self, operation: &IndexOperation) -> io::Result<()> {
        for uid in operation.list_index_uids() {
            let logged = self.context.placements.get(uid);
            let stored = self.base.indexes.get(uid).map_or(logged, |index| index.get_placement());
            if logged.is_none() || logged != stored {
                return Err(create_corruption_error(format!(
                    "index `{uid}` has the placement {stored:?}, but batch {} has {logged:?}",
                    self.batch.uid
                )));
            }
        }
        Ok(())
    }

    fn get_placement(&self, uid: &str) -> &Placement {
        &self.context.placements[uid]
    }

    /// Whether `compute_task` applies `task`. Every node applies a change of the list of indexes,
    /// which reads only metadata.
    pub fn is_local_task(&self, task: &TaskInput) -> bool {
        task.operation.as_ref().is_some_and(|operation| {
            operation.changes_index_list()
                || (operation.index_uid())
                    .is_some_and(|uid| self.get_placement(uid).contains(self.context.shard))
        })
    }

    pub(super) fn create_applier<'a>(
        &'a self,
        version: &'a mut Version,
        task: &'a TaskInput,
        preparation: Option<&'a Preparation>,
    ) -> TaskApplier<'a> {
        TaskApplier {
            files: self.files,
            merge_policy: self.merge_policy,
            version,
            task,
            preparation,
        }
    }

    fn place_index(&self, version: &mut Version, uid: &str) {
        let partition =
            Partition { shard: self.context.shard, placement: self.get_placement(uid).clone() };
        version.indexes.update_index(uid, |index| index.set_partition(partition));
    }

    /// Creates the index that `task` creates implicitly, whatever the outcome of the task.
    pub(super) fn create_missing_index(&self, version: &mut Version, task: &TaskInput) {
        let is_valid_patch = || {
            let payload = task.payload.as_ref();
            payload.is_some_and(|it| SettingsPatch::parse((*it.bytes).as_ref()).is_ok())
        };
        let is_missing = |uid: &String| !version.indexes.contains_key(uid);
        let uid = match &task.operation {
            Some(IndexOperation::WriteDocuments {
                index_uid, allow_index_creation: true, ..
            }) if is_missing(index_uid) => index_uid,
            Some(IndexOperation::UpdateSettings { index_uid, allow_index_creation: true })
                if is_missing(index_uid)
                    && (index_uid == lockstep_types::RULES_INDEX_UID || is_valid_patch()) =>
            {
                index_uid
            }
            _ => return,
        };
        let index = IndexView::create_empty(task.uid, task.enqueued_at, version.engine_version);
        version.indexes.insert(uid.clone(), Arc::new(index));
        self.place_index(version, uid);
    }

    /// Returns the correction of the task `uid`, and whether it is expected to fail.
    fn read_revision(&self, uid: TaskUid) -> io::Result<(Option<Correction>, bool)> {
        let Some((&revised_uid, facts)) = self.context.revised_tasks.range(..=uid).next_back()
        else {
            return Ok((None, false));
        };
        let Revision { correction, expected_failures } = decode(&facts.0)?;
        Ok(((revised_uid == uid).then_some(correction), expected_failures.contains(&uid)))
    }

    /// Applies a local task to this shard's documents.
    pub fn compute_task(
        &self,
        version: &mut Version,
        task: &TaskInput,
        preparation: Option<&Preparation>,
    ) -> io::Result<TaskReport> {
        let operation = task.operation.as_ref().expect("a local task has an operation");
        self.create_missing_index(version, task);
        let uid = operation.index_uid().filter(|_| !operation.changes_index_list());
        let target = uid.and_then(|uid| Some((uid, version.indexes.get(uid)?.clone())));
        let mut applier = self.create_applier(version, task, preparation);
        match target {
            Some((uid, index)) if index.is_whole() => {
                apply_to_whole(applier, operation, uid, index)
            }
            Some((uid, index)) => {
                apply_to_partition(applier, operation, (uid, index), self.read_revision(task.uid)?)
            }
            None => {
                let result = applier.run_operation(operation)?;
                if let (IndexOperation::CreateIndex { index_uid, .. }, Ok(_)) = (operation, &result)
                {
                    self.place_index(version, index_uid);
                }
                Ok(TaskReport::new(version, operation, result))
            }
        }
    }

    /// `version` and `tasks` are the results of all local tasks.
    pub fn create_report(
        &self,
        version: &Version,
        mut tasks: Vec<Option<TaskReport>>,
    ) -> ShardReport {
        let Self { base, batch, context, .. } = *self;
        // The reports of a task are added up, so only one shard of a replicated index has one.
        for (report, task) in tasks.iter_mut().zip(&batch.tasks) {
            let uid = task.operation.as_ref().and_then(IndexOperation::index_uid);
            let placement = uid.map(|uid| self.get_placement(uid)).filter(|it| it.is_replicated());
            report.take_if(|_| {
                placement.is_some_and(|it| it.list_shards().next() != Some(context.shard))
            });
        }
        let local_tasks = batch.tasks.iter().filter(|task| self.is_local_task(task));
        let operations = local_tasks.filter_map(|task| task.operation.as_ref());
        let uids: BTreeSet<&str> = match context.split {
            Some(_) => version.indexes.keys().map(String::as_str).collect(),
            None => operations.clone().flat_map(IndexOperation::list_index_uids).collect(),
        };
        let changes_documents = operations.clone().any(|it| !it.changes_index_list());
        let indexes = uids
            .into_iter()
            .map(|uid| (uid.to_owned(), self.create_index_report(version, uid, changes_documents)));
        let header = ReportHeader {
            batch_uid: batch.uid,
            first_task_uid: batch.tasks[0].uid,
            task_count: batch.tasks.len(),
            involved_shards: self.list_involved_shards(),
            metadata_sum: base.indexes.get_metadata_sum(),
            shard_digests: base.list_shard_digests(),
        };
        let indexes = BTreeMap::from_iter(indexes);
        let shard_bytes = version.indexes.get_document_bytes();
        ShardReport {
            shard_digest: version.indexes.compute_digest(),
            content: encode(&Report { header, shard_bytes, indexes, tasks }),
        }
    }

    fn create_index_report(
        &self,
        version: &Version,
        uid: &str,
        changes_documents: bool,
    ) -> IndexReport {
        let [old, new] = [self.base, version].map(|version| version.indexes.get(uid));
        let [old_hash, new_hash] = [old, new].map(|it| it.map_or(0, |it| hash_metadata(uid, it)));
        let [old_placement, new_placement] = [old, new].map(|it| it?.get_placement());
        let [old_key, new_key] = [old, new].map(|it| it?.primary_key());
        let is_partitioned = changes_documents && new.is_some_and(|index| !index.is_whole());
        IndexReport {
            hash_difference: new_hash.wrapping_sub(old_hash),
            placement: (new_placement != old_placement).then(|| new_placement.cloned()),
            primary_key: (new_key.filter(|_| changes_documents && new_key != old_key))
                .map(str::to_owned),
            old_totals: is_partitioned
                .then(|| old.map(|index| index.get_global_totals().into()).unwrap_or_default()),
        }
    }

    fn list_involved_shards(&self) -> BTreeSet<ShardId> {
        let operations = self.batch.tasks.iter().filter_map(|task| task.operation.as_ref());
        let uids = operations.flat_map(IndexOperation::list_index_uids);
        let halves = self.context.split.iter().flat_map(|split| [split.source, split.target]);
        uids.flat_map(|uid| self.get_placement(uid).list_shards()).chain(halves).collect()
    }
}
