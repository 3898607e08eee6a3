//! The tasks that follow a generation's checkpoint, from its task state and from the archive.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use lockstep_tasks::{MAX_BATCH_TASK_COUNT, TaskState};
use lockstep_types::{
    BatchInput, BatchUid, IndexEngine, IndexOperation, TaskInput, TaskUid, VerifiedPayload,
};

use super::BackupError;
use super::catalog::BackupCatalog;
use super::format::{ArchivedTask, Generation, to_file};

const COPY_CHUNK_BYTES: usize = 8 << 20;

/// The tasks that rebuild one index.
pub struct IndexSelection {
    pub index_uid: String,
    pub until_task_uid: Option<TaskUid>,
    pub skipped_task_uids: BTreeSet<TaskUid>,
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

/// Yields each task with the engine version of its batch, in order and without a gap.
#[derive(Clone)]
pub struct Timeline {
    catalog: BackupCatalog,
    pub generation: Generation,
    next_task_uid: TaskUid,
    skipped_uids: Vec<std::ops::Range<TaskUid>>,
    /// The tasks in the generation's task state. They may not have been finished.
    known_tasks: VecDeque<(ArchivedTask, u32)>,
    archived_tasks: VecDeque<(ArchivedTask, u32)>,
    archive_files: std::vec::IntoIter<BatchUid>,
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
            let uid = generation.last_task_uid.unwrap_or_default();
            cause = format!("no generation is old enough: the oldest was taken at task {uid}");
        }
        Err(BackupError::Unusable(cause))
    }

    fn from_generation(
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
            (ArchivedTask { replay: task.clone(), record: None, inline_payload: None }, version)
        });
        let timeline = Self {
            catalog: catalog.clone(),
            generation,
            next_task_uid,
            skipped_uids: state.skipped_task_uids().to_vec(),
            known_tasks: known_tasks.collect(),
            archived_tasks: VecDeque::new(),
            archive_files,
        };
        Ok((timeline, state))
    }

    /// The uid after the last task that was read.
    pub fn get_next_task_uid(&self) -> TaskUid {
        let gap = self.skipped_uids.iter().find(|gap| gap.contains(&self.next_task_uid));
        gap.map_or(self.next_task_uid, |gap| gap.end)
    }

    /// Returns `None` after `until_uid`, or at the end if that is `None`. Fails if the backup ends
    /// before `until_uid` or has a gap.
    pub fn read_next_task(
        &mut self,
        until_uid: Option<TaskUid>,
    ) -> Result<Option<(ArchivedTask, u32)>, BackupError> {
        let uid = self.get_next_task_uid();
        if until_uid.is_some_and(|until_uid| until_uid < uid) {
            return Ok(None);
        }
        loop {
            while self.archived_tasks.pop_front_if(|(task, _)| task.replay.uid < uid).is_some() {}
            let is_empty = self.archived_tasks.is_empty();
            let Some(first_uid) = is_empty.then(|| self.archive_files.next()).flatten() else {
                break;
            };
            for batch in self.catalog.read_archive_file(first_uid)? {
                let tasks = batch.tasks.into_iter().map(|task| (task, batch.engine_version));
                self.archived_tasks.extend(tasks);
            }
        }
        let is_next = |(task, _): &mut (ArchivedTask, u32)| task.replay.uid == uid;
        let known = self.known_tasks.pop_front_if(is_next);
        match (self.archived_tasks.pop_front_if(is_next).or(known), until_uid) {
            (Some(task), _) => {
                self.next_task_uid = uid + 1;
                Ok(Some(task))
            }
            (None, _) if !self.archived_tasks.is_empty() => Err(BackupError::Gap(uid)),
            (None, None) => Ok(None),
            (None, Some(until_uid)) => Err(BackupError::Unusable(format!(
                "`--until-task` is {until_uid}, but the backup ends before task {uid}"
            ))),
        }
    }

    pub fn read_payload(
        &self,
        task: &ArchivedTask,
    ) -> Result<Option<VerifiedPayload>, BackupError> {
        let Some(payload) = &task.replay.payload else { return Ok(None) };
        let bytes = match &task.inline_payload {
            // The archive file's checksum covers it.
            Some(bytes) => Arc::new(bytes.clone()),
            None => self.catalog.directory.read_file(to_file(payload))?,
        };
        Ok(Some(VerifiedPayload { hash: payload.hash, bytes }))
    }

    /// Copies the generation's checkpoint into an empty `engine`. `report_progress` receives the size
    /// of each copied chunk.
    pub fn install_checkpoint(
        &self,
        engine: &dyn IndexEngine,
        report_progress: &impl Fn(u64),
    ) -> Result<(), BackupError> {
        engine.load_committed_state()?;
        let Some(checkpoint) = &self.generation.manifest.checkpoint else { return Ok(()) };
        for (file, mut offset) in engine.set_transfer_target(checkpoint)? {
            let content = self.catalog.directory.read_file(file)?;
            for chunk in (*content).as_ref()[offset as usize..].chunks(COPY_CHUNK_BYTES) {
                engine.append_to_download(file, offset, chunk)?;
                offset += chunk.len() as u64;
                report_progress(chunk.len() as u64);
            }
        }
        Ok(engine.install_checkpoint(checkpoint)?)
    }

    /// Applies the selected tasks to `engine`, which holds the checkpoint, or only checks them if it
    /// is `None`.
    pub fn replay_index(
        &mut self,
        selection: &IndexSelection,
        engine: Option<&dyn IndexEngine>,
    ) -> Result<(), BackupError> {
        let IndexSelection { index_uid, until_task_uid, skipped_task_uids } = selection;
        let (uid, _) = self.generation.get_replay_start();
        let mut batch = BatchInput { uid, engine_version: 0, tasks: Vec::new() };
        let flush_batch = |batch: &mut BatchInput| {
            if let Some(engine) = engine.filter(|_| !batch.tasks.is_empty()) {
                engine.apply_batch(batch)?;
                batch.uid += 1;
            }
            batch.tasks.clear();
            Ok::<_, BackupError>(())
        };
        while let Some((task, engine_version)) = self.read_next_task(*until_task_uid)? {
            let uid = task.replay.uid;
            let mut operation = task.replay.operation.clone();
            operation.take_if(|operation| !operation.list_index_uids().contains(&&index_uid[..]));
            if skipped_task_uids.contains(&uid) && operation.take().is_none() {
                let message =
                    format!("`--skip-task` is {uid}, which does not change `{index_uid}`");
                return Err(BackupError::Unusable(message));
            } else if operation.as_ref().is_some_and(|operation| moves_index(operation, index_uid))
            {
                return Err(BackupError::Unusable(describe_move(uid, index_uid)));
            }
            if batch.engine_version != engine_version
                || batch.tasks.len() as u64 == MAX_BATCH_TASK_COUNT
                || batch.tasks.last().is_some_and(|last| last.uid + 1 != uid)
            {
                flush_batch(&mut batch)?;
                batch.engine_version = engine_version;
            }
            let payload = match operation.is_some() && engine.is_some() {
                true => self.read_payload(&task)?,
                false => None,
            };
            let enqueued_at = task.replay.get_effective_time();
            batch.tasks.push(TaskInput { uid, enqueued_at, operation, payload });
            if task.get_payload_file().is_some() {
                flush_batch(&mut batch)?;
            }
        }
        flush_batch(&mut batch)
    }
}
