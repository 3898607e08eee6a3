//! The acknowledged tasks that were archived before their batches finished.
//!
//! Each record holds the new tasks of one page, and is removed once the archive has their batches. A
//! task changes only by losing its operation, so the records need no order.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{Digest, IndexFile, TaskUid, TimestampMicros};

use super::BackupError;
use super::catalog::{BackupCatalog, UNFINISHED_TASKS_NAME, format_record_name};
use super::format::{ArchivePage, ArchivedTask, compute_hash, encode_record, get_enqueued_at};

/// Per page, so that the removals after a long batch do not delay the archive.
const MAX_REMOVED_RECORD_COUNT: usize = 8;

impl BackupCatalog {
    /// Passes `visit_record` the number and the tasks of each record, or `None` for a corrupt one.
    pub(super) fn visit_unfinished_records(
        &self,
        mut visit_record: impl FnMut(u64, Option<Vec<ArchivedTask>>),
    ) -> Result<(), BackupError> {
        for number in self.list_numbers(UNFINISHED_TASKS_NAME)? {
            match self.directory.read_record(&format_record_name(UNFINISHED_TASKS_NAME, number)) {
                Err(BackupError::Corrupt(_) | BackupError::Unsupported { .. }) => {
                    visit_record(number, None);
                }
                result => visit_record(number, Some(result?.unwrap_or_default())),
            }
        }
        Ok(())
    }

    /// Returns the tasks in order. Omits each that a corrupt record or an archived batch may have
    /// canceled or failed. Call it before listing the archive, to which a writer moves the tasks.
    pub(super) fn read_unfinished_tasks(&self) -> Result<Vec<ArchivedTask>, BackupError> {
        let (mut tasks, mut has_corrupt_record) = (BTreeMap::new(), false);
        self.visit_unfinished_records(|_, record| {
            has_corrupt_record |= record.is_none();
            for task in record.into_iter().flatten() {
                if task.replay.operation.is_none() || !tasks.contains_key(&task.replay.uid) {
                    tasks.insert(task.replay.uid, task);
                }
            }
        })?;
        let archived_uid = self.read_archived_task_uid()?;
        tasks.retain(|uid, task| {
            task.replay.operation.is_none() || (!has_corrupt_record && Some(*uid) > archived_uid)
        });
        Ok(tasks.into_values().collect())
    }
}

struct StoredTask {
    enqueued_at: Option<TimestampMicros>,
    has_operation: bool,
    /// The payload file, if this writer has stored it.
    file_hash: Option<Digest>,
}

impl StoredTask {
    fn new(task: &ArchivedTask) -> Self {
        Self {
            enqueued_at: get_enqueued_at(&task.replay),
            has_operation: task.replay.operation.is_some(),
            file_hash: None,
        }
    }
}

pub struct UnfinishedTaskWriter {
    catalog: BackupCatalog,
    /// The stored tasks that follow the archived batches.
    tasks: BTreeMap<TaskUid, StoredTask>,
    /// The last task uid and the number of each record. A corrupt record has no task.
    records: BTreeSet<(Option<TaskUid>, u64)>,
    /// The last task of the previous page. The next page repeats it, which reveals a fork.
    first_requested_uid: TaskUid,
}

impl UnfinishedTaskWriter {
    pub fn open(catalog: &BackupCatalog) -> Result<Self, BackupError> {
        let (mut tasks, mut records) = (BTreeMap::new(), BTreeSet::new());
        catalog.visit_unfinished_records(|number, record| {
            let record = record.unwrap_or_default();
            records.insert((record.last().map(|task| task.replay.uid), number));
            for task in record {
                if task.replay.operation.is_none() || !tasks.contains_key(&task.replay.uid) {
                    tasks.insert(task.replay.uid, StoredTask::new(&task));
                }
            }
        })?;
        Ok(Self { catalog: catalog.clone(), tasks, records, first_requested_uid: 0 })
    }

    pub fn get_first_requested_uid(&self) -> TaskUid {
        self.first_requested_uid
    }

    pub(super) fn list_timestamps(
        &self,
    ) -> impl DoubleEndedIterator<Item = (TaskUid, Option<TimestampMicros>)> {
        self.tasks.iter().map(|(uid, task)| (*uid, task.enqueued_at))
    }

    /// Whether this writer has stored `file` as the payload of the task `uid`.
    pub fn has_payload_file(&self, uid: TaskUid, file: IndexFile) -> bool {
        self.tasks.get(&uid).is_some_and(|task| task.file_hash == Some(file.hash))
    }

    /// Durably stores the new and changed unfinished tasks of `page`, whose batches and payload files
    /// are all written. Returns whether the node has more of them.
    pub fn write_page(&mut self, page: ArchivePage) -> Result<bool, BackupError> {
        let archived_uid = self.catalog.read_archived_task_uid()?;
        self.tasks = self.tasks.split_off(&archived_uid.map_or(0, |uid| uid + 1));
        let earlier_tasks = self.tasks.range(..self.first_requested_uid);
        let expected_count = earlier_tasks.filter(|(_, task)| !task.has_operation).count() as u64;
        if page.omitted_no_op_count.is_some_and(|count| count > expected_count) {
            // A stored task was canceled or failed.
            self.first_requested_uid = 0;
            return Ok(true);
        }
        let mut tasks = page.unfinished_tasks;
        let last_uid = tasks.last().map(|task| task.replay.uid);
        tasks.retain(|task| {
            let stored = self.tasks.get(&task.replay.uid);
            stored.is_none_or(|stored| stored.has_operation && task.replay.operation.is_none())
        });
        if let Some(last) = tasks.last() {
            // A delayed removal cannot affect a record with other content.
            let hash = compute_hash(&encode_record(&tasks)).0;
            let number = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
            let name = format_record_name(UNFINISHED_TASKS_NAME, number);
            self.catalog.directory.write_record(&name, &tasks)?;
            self.records.remove(&(None, number));
            self.records.insert((Some(last.replay.uid), number));
            self.catalog.record_task_uid(Some(last.replay.uid), false)?;
        }
        for task in &tasks {
            let file_hash = task.get_payload_file().map(|file| file.hash);
            self.tasks.insert(task.replay.uid, StoredTask { file_hash, ..StoredTask::new(task) });
        }
        self.first_requested_uid = last_uid.unwrap_or(self.first_requested_uid);
        self.remove_superseded_records(archived_uid)?;
        Ok(last_uid.is_some_and(|uid| Some(uid + 1) < page.next_task_uid))
    }

    fn remove_superseded_records(
        &mut self,
        archived_uid: Option<TaskUid>,
    ) -> Result<(), BackupError> {
        let records = self.records.range(..=(archived_uid, u64::MAX)).copied();
        for record in Vec::from_iter(records.take(MAX_REMOVED_RECORD_COUNT)) {
            // A failed removal may have taken effect. If not, the next run repeats it.
            self.records.remove(&record);
            let name = format_record_name(UNFINISHED_TASKS_NAME, record.1);
            self.catalog.directory.store.remove_record(&name)?;
        }
        Ok(())
    }
}
