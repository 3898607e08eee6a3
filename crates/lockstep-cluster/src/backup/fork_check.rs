//! Keeps two histories of one cluster apart.
//!
//! A forked history keeps the cluster id and reuses the uids of the tasks and batches that it has
//! lost. A task is therefore identified by its uid and its timestamp, and a batch by its digest.
//! The cluster eventually deletes both, so the directory records a detected fork, and its last tasks
//! are also compared with the first task of each term. A directory is continued only if one of these
//! comparisons proves that the cluster has its last task.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use lockstep_tasks::TaskState;
use lockstep_types::{BatchUid, Digest, TaskUid, TimestampMicros};

use super::BackupError;
use super::catalog::BackupCatalog;
use super::format::{
    ApiKeys, ArchivePage, ArchivedBatch, Generation, find_enqueued_at, get_enqueued_at,
};
use super::unfinished_tasks::UnfinishedTaskWriter;

fn build_fork_error(cause: String) -> BackupError {
    BackupError::Unusable(format!(
        "{cause}: its history has forked; keep this directory, which holds the lost changes, and \
         continue in a new one"
    ))
}

/// Whether the history of `state`, which a leader has confirmed, includes the task `uid` of `catalog`.
/// It writes nothing, so it needs no lock on the directory.
pub fn is_task_in_history(
    catalog: &BackupCatalog,
    state: &TaskState,
    uid: TaskUid,
    enqueued_at: TimestampMicros,
) -> Result<bool, BackupError> {
    Ok(match find_enqueued_at(state, uid) {
        Some(actual) => actual == enqueued_at,
        None => {
            uid < state.next_task_uid()
                && has_term_starts_since(state, uid)
                && !contradicts_term_starts(state, uid, enqueued_at)
                && !catalog.has_recorded_fork()?
        }
    })
}

/// Whether `state` has the first task of every term in which a fork could have lost the task `uid`.
fn has_term_starts_since(state: &TaskState, uid: TaskUid) -> bool {
    state.list_term_starts().next().is_some_and(|(oldest_uid, _)| oldest_uid <= uid)
}

/// Within one history, task uids and timestamps increase together.
fn contradicts_term_starts(state: &TaskState, uid: TaskUid, enqueued_at: TimestampMicros) -> bool {
    state.list_term_starts().any(|(start_uid, time)| start_uid.cmp(&uid) != time.cmp(&enqueued_at))
}

/// The last tasks and the API keys of a directory. Read them before requesting the state that is
/// compared with them.
pub struct LastTasks {
    catalog: BackupCatalog,
    tasks: Vec<(TaskUid, Option<TimestampMicros>)>,
    api_keys: Option<ApiKeys>,
}

impl LastTasks {
    /// Reads the last task of the newest generation.
    pub fn from_generation(catalog: &BackupCatalog) -> Result<Self, BackupError> {
        let newest = catalog.find_newest_generation()?;
        let task = newest.and_then(|newest| Some((newest.last_task_uid?, newest.last_enqueued_at)));
        Ok(Self {
            catalog: catalog.clone(),
            tasks: Vec::from_iter(task),
            api_keys: catalog.read_api_keys()?,
        })
    }

    /// Also reads the last finished and unfinished task of the archive. A damaged archive must not
    /// prevent a new generation.
    pub fn from_directory(catalog: &BackupCatalog) -> Result<Self, BackupError> {
        let Self { catalog, mut tasks, api_keys } = Self::from_generation(catalog)?;
        // Before release 0.3.0, only the task state of a generation had the timestamp.
        if let [(_, enqueued_at @ None)] = &mut tasks[..]
            && let Some(Generation { manifest, .. }) = catalog.find_newest_generation()?
            && let Ok(task_state) = catalog.directory.read_file(manifest.task_state)
        {
            *enqueued_at = Generation::new(manifest, (*task_state).as_ref())?.0.last_enqueued_at;
        }
        let batch = catalog.read_last_batch().ok().flatten();
        let task = batch.and_then(|mut batch| batch.tasks.pop());
        tasks.extend(task.map(|task| (task.replay.uid, get_enqueued_at(&task.replay))));
        let unfinished = UnfinishedTaskWriter::open(&catalog).ok();
        tasks.extend(unfinished.and_then(|writer| writer.list_timestamps().next_back()));
        Ok(Self { catalog, tasks, api_keys })
    }

    pub fn add_unfinished_tasks(mut self, writer: &UnfinishedTaskWriter) -> Self {
        self.tasks.extend(writer.list_timestamps());
        self
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Records the fork in the directory, and always fails.
    fn reject_fork(&self, cause: String) -> Result<(), BackupError> {
        self.catalog.record_fork(true)?;
        Err(build_fork_error(cause))
    }

    /// `next_task_uid` is `None` unless a leader has confirmed it.
    fn check_tasks(
        &self,
        next_task_uid: Option<TaskUid>,
        find_timestamp: impl Fn(TaskUid) -> Option<TimestampMicros>,
    ) -> Result<(), BackupError> {
        for &(uid, expected) in &self.tasks {
            if next_task_uid.is_some_and(|next_uid| next_uid <= uid) {
                return self.reject_fork(format!(
                    "the cluster's state is older than the directory's newest backup (task {uid})"
                ));
            }
            if is_mismatch(expected, find_timestamp(uid)) {
                return self.reject_fork(format!("the cluster has reused task uid {uid}"));
            }
        }
        Ok(())
    }

    /// Does not record a fork, which would mean that a task is lost. A higher revision is accepted even
    /// from another history, because it replaces the directory's keys.
    fn check_api_keys(&self, actual: &ApiKeys, is_stale: bool) -> Result<(), BackupError> {
        let Some(expected) = &self.api_keys else { return Ok(()) };
        let has_forked = match actual.revision.cmp(&expected.revision) {
            Ordering::Less => {
                !is_stale
                    || expected
                        .last_timestamp
                        .is_some_and(|time| actual.last_timestamp > Some(time))
            }
            Ordering::Equal => actual.list_versions().ne(expected.list_versions()),
            Ordering::Greater => false,
        };
        if has_forked {
            return Err(build_fork_error("the cluster has lost a change of its API keys".into()));
        }
        Ok(())
    }

    fn check_term_starts(&self, state: &TaskState) -> Result<(), BackupError> {
        for (uid, enqueued_at) in self.tasks.iter().filter_map(|(uid, time)| Some((*uid, (*time)?)))
        {
            if contradicts_term_starts(state, uid, enqueued_at) {
                return self.reject_fork(format!("the cluster has reused task uid {uid}"));
            }
        }
        Ok(())
    }

    /// Fails unless the checks above had something to compare the newest task with.
    fn check_evidence(&self, state: &TaskState) -> Result<(), BackupError> {
        let newest = self.tasks.iter().max_by_key(|(uid, time)| (time.is_some(), *uid));
        let Some(&(uid, expected)) = newest else { return Ok(()) };
        let is_known = find_enqueued_at(state, uid).is_some() || has_term_starts_since(state, uid);
        // `check_tasks` has accepted the first case only for a stale state.
        if uid >= state.next_task_uid() || (expected.is_some() && is_known) {
            return Ok(());
        }
        Err(BackupError::Unusable(format!(
            "the task history cannot show that the cluster still has task {uid} of this directory, \
             and so that it has not forked; keep this directory, and continue in a new one"
        )))
    }

    /// Checks the cluster's task state. After a recorded fork, `state` must hold the last task of the
    /// directory, as it does once the original disks are back. That clears the record.
    pub fn check_state(&self, state: &TaskState, is_stale: bool) -> Result<(), BackupError> {
        let next_task_uid = (!is_stale).then(|| state.next_task_uid());
        self.check_tasks(next_task_uid, |uid| find_enqueued_at(state, uid))?;
        self.check_term_starts(state)?;
        self.check_api_keys(&ApiKeys::from_state(state), is_stale)?;
        if !self.catalog.has_recorded_fork()? {
            return self.check_evidence(state);
        }
        if let Some(&(uid, expected)) = self.tasks.iter().max()
            && expected.and(find_enqueued_at(state, uid)).is_none()
        {
            return self
                .reject_fork(format!("an earlier run found that the cluster has lost task {uid}"));
        }
        if is_stale { Ok(()) } else { self.catalog.record_fork(false) }
    }

    /// Checks the page that follows the archived batch `archive_end`.
    pub fn check_page(
        &self,
        page: &ArchivePage,
        archive_end: Option<(BatchUid, Digest)>,
    ) -> Result<(), BackupError> {
        if let Some((uid, digest)) = archive_end
            && (is_mismatch(Some(digest), page.previous_digest)
                || page.finished_batch_count.is_some_and(|count| count <= uid))
        {
            return self.reject_fork(format!("the cluster has lost the archived batch {uid}"));
        }
        let tasks =
            page.batches.iter().flat_map(|batch| &batch.tasks).chain(&page.unfinished_tasks);
        let tasks = BTreeMap::from_iter(tasks.map(|task| (task.replay.uid, &task.replay)));
        self.check_tasks(page.next_task_uid, |uid| get_enqueued_at(tasks.get(&uid)?))?;
        page.api_keys.iter().try_for_each(|keys| self.check_api_keys(keys, false))
    }
}

/// An unknown value contradicts nothing.
fn is_mismatch<T: PartialEq>(expected: Option<T>, actual: Option<T>) -> bool {
    expected.zip(actual).is_some_and(|(expected, actual)| expected != actual)
}

/// Checks that archived batches have the history of a generation, and of each other.
#[derive(Clone)]
pub(super) struct ArchiveValidator {
    /// Of the generation's finished batches, from that of its checkpoint on.
    digests: BTreeMap<BatchUid, Digest>,
    /// The generation's last task and its timestamp.
    last_task: Option<(TaskUid, TimestampMicros)>,
    /// The batch and the task after the checkpoint and the accepted batches.
    next_uids: (BatchUid, TaskUid),
}

impl ArchiveValidator {
    pub fn new(generation: &Generation, state: &TaskState) -> Self {
        let next_uids = generation.get_replay_start();
        let base = generation.manifest.list_checkpoints().get_lowest_position().into_iter();
        let later =
            (next_uids.0..).map_while(|uid| Some((uid, state.get_replay_batch(uid)?.digest?)));
        let digests = base.map(|base| (base.batch_uid, base.digest)).chain(later).collect();
        let last_task = generation.last_task_uid.zip(generation.last_enqueued_at);
        Self { digests, last_task, next_uids }
    }

    /// Takes the batches in the order of the archive. Returns `false` for one of another history.
    pub fn accept_batch(&mut self, batch: &ArchivedBatch) -> bool {
        let (Some(first), Some(last)) = (batch.tasks.first(), batch.tasks.last()) else {
            return true;
        };
        let (next_batch_uid, next_task_uid) = self.next_uids;
        // Within one history, batch uids, task uids and timestamps increase together.
        let has_ordered_uids = match batch.uid.checked_sub(next_batch_uid) {
            None => last.replay.uid < next_task_uid,
            Some(missing_count) => first.replay.uid >= next_task_uid + missing_count,
        };
        let has_ordered_timestamps = self.last_task.is_none_or(|(uid, enqueued_at)| {
            let mut tasks = batch.tasks.iter().map(|task| &task.replay);
            tasks.all(|task| {
                get_enqueued_at(task)
                    .is_none_or(|time| time.cmp(&enqueued_at) == task.uid.cmp(&uid))
            })
        });
        self.next_uids = self.next_uids.max((batch.uid + 1, last.replay.uid + 1));
        has_ordered_uids
            && has_ordered_timestamps
            && !is_mismatch(self.digests.get(&batch.uid), Some(&batch.digest))
    }
}
