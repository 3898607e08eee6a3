//! The tasks that follow a generation's checkpoint, from its task state and from the archive.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lockstep_tasks::{
    FIRST_SHARD, MAX_BATCH_TASK_COUNT, RecoveredBatch, ShardedBatch, TaskState, TaskStatus,
};
use lockstep_types::{
    BatchInput, BatchUid, Checkpoint, EngineError, IndexEngine, IndexOperation, Placement,
    TaskInput, TaskUid, TimestampMicros, VerifiedPayload,
};

use super::BackupError;
use super::catalog::BackupCatalog;
use super::fork_check::ArchiveValidator;
use super::format::{ArchivedTask, Generation, get_enqueued_at};

/// The tasks that rebuild one index.
#[derive(Clone)]
pub struct IndexSelection {
    pub index_uid: String,
    pub until_task_uid: Option<TaskUid>,
    pub skipped_task_uids: BTreeSet<TaskUid>,
}

impl IndexSelection {
    fn names_index(&self, task: &ArchivedTask) -> bool {
        let mut uids = task.replay.operation.iter().flat_map(IndexOperation::list_index_uids);
        uids.any(|uid| uid == self.index_uid)
    }
}

/// Whether `operation` is a swap or a rename that involves `index_uid`. Replaying it would need the
/// other index as it was at that moment.
pub(super) fn moves_index(operation: &IndexOperation, index_uid: &str) -> bool {
    let uids = operation.list_index_uids();
    uids.contains(&index_uid) && uids.iter().any(|uid| *uid != index_uid)
}

pub(super) fn describe_move(task_uid: TaskUid, index_uid: &str) -> String {
    format!(
        "task {task_uid} swaps or renames `{index_uid}`, so the tasks around it cannot be replayed"
    )
}

pub(super) fn describe_unrelated_task(task_uid: TaskUid, index_uid: &str) -> String {
    format!("`--skip-task` is {task_uid}, which does not change `{index_uid}`")
}

/// `cause` is the error of the replayed task.
pub(super) fn describe_failed_replay(task_uid: TaskUid, cause: &str) -> String {
    format!(
        "task {task_uid} had succeeded, and fails when it is replayed ({cause}); to leave it out \
         too, add `--skip-task {task_uid}`"
    )
}

pub(super) fn describe_young_generation(last_uid: Option<TaskUid>) -> String {
    let uid = last_uid.unwrap_or_default();
    format!("no generation is old enough: the oldest was taken at task {uid}")
}

/// Returns the shards that `index_uid` has after `batch`, or had before its deletion by it.
fn find_placement<'a>(batch: &'a ShardedBatch, index_uid: &str) -> Option<&'a Placement> {
    let decided = batch.decision.as_ref().and_then(|it| it.placements.get(index_uid)?.as_ref());
    decided.or(batch.placements.get(index_uid))
}

/// Yields each task with the engine version of its batch, in order and without a gap.
#[derive(Clone)]
pub struct Timeline {
    catalog: BackupCatalog,
    pub generation: Generation,
    next_task_uid: TaskUid,
    skipped_uids: Vec<std::ops::Range<TaskUid>>,
    /// The tasks in the generation's task state. They may not have been finished.
    known_tasks: VecDeque<(ArchivedTask, u32)>,
    /// Tasks that were archived before they finished. They may be of a history that was lost since.
    pending_tasks: VecDeque<ArchivedTask>,
    /// The known and pending tasks that were not finished, until the archive or the cluster gives their
    /// outcome.
    unfinished_uids: BTreeSet<TaskUid>,
    archived_tasks: VecDeque<(ArchivedTask, u32)>,
    /// The batches of `archived_tasks`, and those of the last task that was read.
    archived_batches: VecDeque<RecoveredBatch>,
    archive_files: std::vec::IntoIter<BatchUid>,
    /// A corrupt file after the last archived task that was read. It may hold the next task.
    corrupt_file_uid: Option<BatchUid>,
    validator: ArchiveValidator,
    /// Whether the archive after `archived_tasks` belongs to another history.
    is_archive_forked: bool,
    last_task: Option<(TaskUid, TimestampMicros)>,
    /// Whether one checkpoint has every index.
    has_one_shard: bool,
    /// The shards of the selected index after the tasks that were replayed.
    placement: Option<Placement>,
    /// The placements of the selected index that the batches in the generation's task state set, by
    /// the first task of each.
    known_placements: BTreeMap<TaskUid, Placement>,
}

impl Timeline {
    /// Starts at the newest generation that `is_suitable`, and also returns its task state.
    pub fn open(
        catalog: &BackupCatalog,
        is_suitable: impl Fn(&Generation) -> bool,
    ) -> Result<(Self, TaskState), BackupError> {
        let mut cause = "the directory holds no backup".to_owned();
        for name in catalog.list_generations()?.iter().rev() {
            let generation = catalog.read_generation(name)?;
            if is_suitable(&generation) {
                return Self::from_generation(catalog, generation);
            }
            cause = describe_young_generation(generation.last_task_uid);
        }
        Err(BackupError::Unusable(cause))
    }

    pub(super) fn from_generation(
        catalog: &BackupCatalog,
        generation: Generation,
    ) -> Result<(Self, TaskState), BackupError> {
        let bytes = catalog.directory.read_file(generation.manifest.task_state)?;
        let (generation, state) = Generation::new(generation.manifest, (*bytes).as_ref())?;
        let (mut batch_uid, next_task_uid) = generation.get_replay_start();
        let archive_files = catalog.list_archive_files(batch_uid)?.into_iter();
        let known_tasks = state.get_replay_tasks_from(next_task_uid).map(|task| {
            while state.get_replay_batch(batch_uid).is_some_and(|b| b.last_task_uid < task.uid) {
                batch_uid += 1;
            }
            let version = state.get_replay_batch(batch_uid).map(|batch| batch.engine_version);
            let version = version.or(task.engine_version).unwrap_or(state.cluster_version());
            let record = state.get_task(task.uid);
            (
                ArchivedTask { replay: task.clone(), record, summary: None, inline_payload: None },
                version,
            )
        });
        let unfinished_uid = state.last_finished_position().map_or(0, |last| last.task_uid + 1);
        let unfinished_tasks = state.get_replay_tasks_from(unfinished_uid.max(next_task_uid));
        let timeline = Self {
            catalog: catalog.clone(),
            validator: ArchiveValidator::new(&generation, &state),
            is_archive_forked: false,
            has_one_shard: !state.is_sharded(),
            placement: None,
            known_placements: BTreeMap::new(),
            corrupt_file_uid: None,
            last_task: generation.last_task_uid.zip(generation.last_enqueued_at),
            generation,
            next_task_uid,
            skipped_uids: state.skipped_task_uids().to_vec(),
            known_tasks: known_tasks.collect(),
            pending_tasks: VecDeque::new(),
            unfinished_uids: unfinished_tasks.map(|task| task.uid).collect(),
            archived_tasks: VecDeque::new(),
            archived_batches: VecDeque::new(),
            archive_files,
        };
        Ok((timeline, state))
    }

    /// Continues the timeline with the tasks that were archived before they finished.
    pub(super) fn include_unfinished_tasks(&mut self, tasks: Vec<ArchivedTask>) {
        self.pending_tasks = tasks.into();
    }

    /// Returns the pending task `uid` if it continues the tasks before it, or shows that `known` was
    /// canceled or failed after the generation.
    fn take_pending_task(
        &mut self,
        uid: TaskUid,
        known: Option<&ArchivedTask>,
    ) -> Option<(ArchivedTask, u32)> {
        while self.pending_tasks.pop_front_if(|task| task.replay.uid < uid).is_some() {}
        let task = self.pending_tasks.pop_front_if(|task| task.replay.uid == uid)?;
        let (enqueued_at, version) = (task.replay.enqueued_at, task.replay.engine_version?);
        if let Some(known) = known {
            let is_withdrawn = task.replay.operation.is_none() && known.replay.operation.is_some();
            return (is_withdrawn && known.replay.enqueued_at == enqueued_at)
                .then_some((task, version));
        }
        // Within one history, task uids and timestamps increase together.
        self.last_task.is_none_or(|(_, time)| time < enqueued_at).then(|| {
            self.unfinished_uids.insert(uid);
            (task, version)
        })
    }

    /// Moves the start of the timeline to the checkpoint that holds `index_uid`, and returns it.
    /// `state` is the generation's.
    pub fn select_index_checkpoint(
        &mut self,
        state: &TaskState,
        index_uid: &str,
    ) -> Result<Option<Arc<Checkpoint>>, BackupError> {
        let first_uid = self.generation.get_replay_start().0;
        let batches = (first_uid..).map_while(|uid| state.get_replay_batch(uid));
        let batches = batches.filter_map(|it| Some((it.first_task_uid, it.sharded.as_deref()?)));
        self.known_placements = (batches.clone())
            .filter_map(|(uid, batch)| Some((uid, find_placement(batch, index_uid)?.clone())))
            .collect();
        let mut placements = batches.filter_map(|(_, batch)| batch.placements.get(index_uid));
        let first_placement = placements.next();
        self.placement = first_placement.or(state.get_placement(index_uid)).cloned();
        let placement = state.get_placement(index_uid).or(first_placement);
        let shard =
            placement.map_or(Some(FIRST_SHARD), Placement::get_only_shard).ok_or_else(|| {
                BackupError::Unusable(format!(
                    "`{index_uid}` is partitioned or replicated, so only `lockstep restore` restores it"
                ))
            })?;
        let checkpoint =
            self.generation.manifest.list_checkpoints().find_checkpoint(state, shard).cloned();
        self.generation.manifest.checkpoint = checkpoint.clone();
        self.generation.manifest.other_checkpoints.clear();
        self.next_task_uid = self.generation.get_replay_start().1;
        self.known_tasks.retain(|(task, _)| task.replay.uid >= self.next_task_uid);
        Ok(checkpoint)
    }

    /// The shards that the index of [`Self::replay_index`] had after the replayed tasks, or before its
    /// skipped deletion. `None` if the cluster had no shards.
    pub fn get_placement(&self) -> Option<&Placement> {
        self.placement.as_ref()
    }

    /// Follows the selected index through the batch of task `uid`, which was the last to be read.
    fn update_placement(&mut self, uid: TaskUid, index_uid: &str) {
        let archived = self
            .archived_batches
            .front()
            .filter(|batch| batch.position.task_uid + 1 == uid + batch.outcomes.len() as u64);
        let archived = archived.and_then(|it| find_placement(it.sharded.as_ref()?, index_uid));
        if let Some(placement) = archived.or(self.known_placements.get(&uid)) {
            self.placement = Some(placement.clone());
        }
    }

    /// The uid after the last task that was read.
    pub fn get_next_task_uid(&self) -> TaskUid {
        let gap = self.skipped_uids.iter().find(|gap| gap.contains(&self.next_task_uid));
        gap.map_or(self.next_task_uid, |gap| gap.end)
    }

    /// The uid and the timestamp of the last task that the generation holds or that was read.
    pub fn get_last_task(&self) -> Option<(TaskUid, TimestampMicros)> {
        self.last_task
    }

    /// Returns `None` after `until_uid`, or at the end if that is `None`. Fails if the backup ends
    /// before `until_uid` or has a gap or a fork.
    pub fn read_next_task(
        &mut self,
        until_uid: Option<TaskUid>,
    ) -> Result<Option<(ArchivedTask, u32)>, BackupError> {
        let uid = self.get_next_task_uid();
        if until_uid.is_some_and(|until_uid| until_uid < uid) {
            return Ok(None);
        }
        loop {
            while self
                .archived_batches
                .pop_front_if(|batch| batch.position.task_uid < uid)
                .is_some()
            {}
            while self.archived_tasks.pop_front_if(|(task, _)| task.replay.uid < uid).is_some() {}
            let needs_file = self.archived_tasks.is_empty() && !self.is_archive_forked;
            let Some(first_uid) = needs_file.then(|| self.archive_files.next()).flatten() else {
                break;
            };
            let Some(batches) = self.catalog.read_intact_batches(first_uid)? else {
                self.corrupt_file_uid = Some(first_uid);
                continue;
            };
            for batch in batches {
                if !self.validator.accept_batch(&batch) {
                    self.is_archive_forked = true;
                    // Up to its last task, only the generation is known to have its own history.
                    let last_uid = self.generation.last_task_uid;
                    self.archived_tasks.retain(|(task, _)| Some(task.replay.uid) > last_uid);
                    self.archived_batches.retain(|batch| Some(batch.position.task_uid) > last_uid);
                    break;
                }
                self.archived_batches.extend(batch.to_recovered_batch());
                let tasks = batch.tasks.into_iter().map(|task| (task, batch.engine_version));
                self.archived_tasks.extend(tasks);
            }
        }
        let is_next = |(task, _): &mut (ArchivedTask, u32)| task.replay.uid == uid;
        let known = self.known_tasks.pop_front_if(is_next);
        let known = self.take_pending_task(uid, known.as_ref().map(|(task, _)| task)).or(known);
        let archived = self.archived_tasks.pop_front_if(is_next);
        if archived.is_some() {
            self.unfinished_uids.remove(&uid);
            self.corrupt_file_uid = None;
        } else if let Some(first_uid) = self.corrupt_file_uid.filter(|_| known.is_none())
            && !self.catalog.ends_before_task(uid)?
        {
            self.catalog.read_archive_file(first_uid)?;
        }
        match (archived.or(known), until_uid) {
            (Some(task), _) => {
                self.next_task_uid = uid + 1;
                self.last_task = self.last_task.max(Some(uid).zip(get_enqueued_at(&task.0.replay)));
                Ok(Some(task))
            }
            (None, _) if !self.archived_tasks.is_empty() => Err(BackupError::Gap(uid)),
            (None, _) if self.is_archive_forked => Err(BackupError::Unusable(format!(
                "the cluster's history has forked, and the backup holds tasks of both histories; to \
                 restore only that of the generation, add `--until-task {}`",
                uid.saturating_sub(1)
            ))),
            (None, None) => Ok(None),
            (None, Some(until_uid)) => Err(BackupError::Unusable(format!(
                "`--until-task` is {until_uid}, but the backup ends before task {uid}"
            ))),
        }
    }

    /// The first task that has been read, and that the backup does not know to have finished.
    pub(super) fn get_first_unfinished_uid(&self) -> Option<TaskUid> {
        self.unfinished_uids.first().copied()
    }

    /// Returns the archived batch that ends with task `uid`, which was the last to be read.
    pub(super) fn take_batch(&mut self, uid: TaskUid) -> Option<RecoveredBatch> {
        self.archived_batches.pop_front_if(|batch| batch.position.task_uid == uid)
    }

    pub fn read_payload(
        &self,
        task: &ArchivedTask,
    ) -> Result<Option<VerifiedPayload>, BackupError> {
        task.read_payload(&self.catalog.directory)
    }

    /// Copies `checkpoint` of the generation into an empty `engine`. `report_progress` receives the
    /// size of each copied chunk.
    pub fn install_checkpoint(
        &self,
        checkpoint: Option<&Checkpoint>,
        engine: &dyn IndexEngine,
        report_progress: &impl Fn(u64),
    ) -> Result<(), BackupError> {
        engine.load_committed_state()?;
        let Some(checkpoint) = checkpoint else { return Ok(()) };
        for (file, mut offset) in engine.set_transfer_target(checkpoint)? {
            let mut skipped_bytes = offset as usize;
            let copy = self.catalog.directory.store.visit_file(file, &mut |chunk| {
                let (present, missing) = chunk.split_at(skipped_bytes.min(chunk.len()));
                skipped_bytes -= present.len();
                if !missing.is_empty() {
                    engine.append_to_download(file, offset, missing)?;
                    offset += missing.len() as u64;
                    report_progress(missing.len() as u64);
                }
                Ok(())
            });
            copy.map_err(|error| error.attribute_to_file(file))?;
        }
        Ok(engine.install_checkpoint(checkpoint)?)
    }

    /// Returns the selected tasks that were unfinished in the generation and are not archived, so
    /// that only the cluster knows whether they took effect.
    pub fn list_unfinished_tasks(
        &self,
        selection: &IndexSelection,
    ) -> Result<Vec<TaskUid>, BackupError> {
        let (mut tasks, mut uids) = (self.clone(), Vec::new());
        let included_move_uid = self.find_included_move(selection);
        while tasks.unfinished_uids.last() >= Some(&tasks.get_next_task_uid())
            && let Some((task, _)) = tasks.read_next_task(selection.until_task_uid)?
        {
            let uid = task.replay.uid;
            if tasks.unfinished_uids.contains(&uid)
                && !selection.skipped_task_uids.contains(&uid)
                && task.replay.operation.is_some()
                && (selection.names_index(&task) || Some(uid) <= included_move_uid)
            {
                uids.push(uid);
            }
        }
        Ok(uids)
    }

    /// Leaves out the unfinished task `uid`, which has been canceled or has failed since.
    pub fn exclude_task(&mut self, uid: TaskUid) {
        let tasks = self.known_tasks.iter_mut().filter(|(task, _)| task.replay.uid == uid);
        tasks.for_each(|(task, _)| task.replay.operation = None);
    }

    /// The last swap or rename of the index that the generation includes, that its checkpoint lacks
    /// and that precedes every skipped task. Replaying all indexes through it gives its result.
    fn find_included_move(&self, selection: &IndexSelection) -> Option<TaskUid> {
        let end_uid = selection.skipped_task_uids.first().copied().unwrap_or(TaskUid::MAX);
        let mut tasks = self.known_tasks.iter().rev().map(|(task, _)| &task.replay);
        let is_move = |operation| moves_index(operation, &selection.index_uid);
        let task = tasks.find(|task| task.uid < end_uid && task.operation.iter().any(is_move));
        task.map(|task| task.uid).filter(|_| self.has_one_shard)
    }

    /// Applies the selected tasks to `engine`, which holds the checkpoint, or only checks them if it
    /// is `None`. Fails unless every task keeps its outcome. Calls `run_merges` after each full batch
    /// of operations: a task's cost grows with the segment count, and background merges lag behind.
    pub fn replay_index(
        &mut self,
        selection: &IndexSelection,
        engine: Option<&dyn IndexEngine>,
        run_merges: impl Fn() -> Result<(), EngineError>,
    ) -> Result<(), BackupError> {
        let IndexSelection { index_uid, until_task_uid, skipped_task_uids } = selection;
        let (uid, _) = self.generation.get_replay_start();
        let included_move_uid = self.find_included_move(selection);
        let mut batch = ReplayedBatch {
            input: BatchInput { uid, engine_version: 0, tasks: Vec::new() },
            succeeded_uids: BTreeSet::new(),
        };
        let (mut unmerged_task_count, mut has_skipped_deletion) = (0, false);
        while let Some((task, engine_version)) = self.read_next_task(*until_task_uid)? {
            let uid = task.replay.uid;
            let mut operation = task.replay.operation.clone();
            if !has_skipped_deletion {
                self.update_placement(uid, index_uid);
            }
            has_skipped_deletion |= skipped_task_uids.contains(&uid)
                && matches!(operation, Some(IndexOperation::DeleteIndex { .. }));
            // Before the first skipped task, a replay has the input of the original.
            let follows_skipped_task = skipped_task_uids.range(..uid).next().is_some();
            let status = task.record.as_ref().map(|record| record.status);
            let has_failed = task.has_failed();
            if Some(uid) > included_move_uid {
                operation.take_if(|_| !selection.names_index(&task));
                if skipped_task_uids.contains(&uid) && operation.take().is_none() {
                    return Err(BackupError::Unusable(describe_unrelated_task(uid, index_uid)));
                }
                let is_move = operation.iter().any(|operation| moves_index(operation, index_uid));
                if has_failed && (follows_skipped_task || is_move) {
                    operation = None;
                } else if is_move {
                    return Err(BackupError::Unusable(describe_move(uid, index_uid)));
                }
            }
            let BatchInput { engine_version: batch_version, tasks, .. } = &batch.input;
            if *batch_version != engine_version
                || tasks.len() as u64 == MAX_BATCH_TASK_COUNT
                || tasks.last().is_some_and(|last| last.uid + 1 != uid)
            {
                batch.apply_tasks(engine)?;
                batch.input.engine_version = engine_version;
            }
            if unmerged_task_count >= MAX_BATCH_TASK_COUNT && batch.input.tasks.is_empty() {
                run_merges()?;
                unmerged_task_count = 0;
            }
            unmerged_task_count += u64::from(operation.is_some());
            if follows_skipped_task || status == Some(TaskStatus::Succeeded) {
                batch.succeeded_uids.insert(uid);
            }
            let payload = match operation.is_some() && engine.is_some() {
                true => self.read_payload(&task)?,
                false => None,
            };
            let enqueued_at = task.replay.get_effective_time();
            batch.input.tasks.push(TaskInput { uid, enqueued_at, operation, payload });
            if task.get_payload_file().is_some() {
                batch.apply_tasks(engine)?;
            }
        }
        batch.apply_tasks(engine)
    }
}

struct ReplayedBatch {
    input: BatchInput,
    /// The tasks of `input` that must not fail.
    succeeded_uids: BTreeSet<TaskUid>,
}

impl ReplayedBatch {
    /// Also begins the next batch.
    fn apply_tasks(&mut self, engine: Option<&dyn IndexEngine>) -> Result<(), BackupError> {
        if let Some(engine) = engine.filter(|_| !self.input.tasks.is_empty()) {
            let outcomes = engine.apply_batch(&self.input)?.outcomes;
            for (task, outcome) in self.input.tasks.iter().zip(outcomes) {
                if let Some(error) = outcome.error
                    && self.succeeded_uids.contains(&task.uid)
                {
                    let message = describe_failed_replay(task.uid, &error.to_string());
                    return Err(BackupError::Unusable(message));
                }
            }
            self.input.uid += 1;
        }
        self.input.tasks.clear();
        self.succeeded_uids.clear();
        Ok(())
    }
}
