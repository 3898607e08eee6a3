//! Task application: each operation maps an index state to the next one, or fails and changes nothing.

mod delete;
mod indexes;
mod keyed_payload;
mod rebase;
mod reindex;
mod resolve;
mod write;

use std::io;
use std::sync::Arc;

use lockstep_types::{ApiError, IndexOperation, SharedBytes, TaskInput, TaskOutcome};
use serde_json::json;

use self::delete::{PreparedDeletion, delete_ordinals, select_deleted_ordinals};
use self::rebase::PreparedWrite;
use self::write::WriteRequest;
use crate::merge::{MergePolicy, plan_merges};
use crate::storage::FileStore;
use crate::{IndexView, SettingsPatch, Version};

/// Payloads of this size are prepared one at a time, which bounds memory.
pub(crate) const MIN_BULK_INPUT_BYTES: u64 = 32 << 20;

#[derive(Debug, thiserror::Error)]
enum TaskError {
    /// Caused by the input: the outcome of the task on every replica (I4).
    #[error(transparent)]
    Rejected(#[from] ApiError),
    /// Caused by this node.
    #[error(transparent)]
    Local(#[from] io::Error),
}

/// Separates the outcome of a task from a failure of this node.
fn split_error<T>(result: Result<T, TaskError>) -> io::Result<Result<T, ApiError>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(TaskError::Rejected(error)) => Ok(Err(error)),
        Err(TaskError::Local(error)) => Err(error),
    }
}

/// The result of a task on an earlier version. It saves time and never changes an outcome.
pub(crate) enum Preparation {
    Write(Box<PreparedWrite>),
    Deletion(PreparedDeletion),
    /// The index after a settings change.
    Settings(Box<IndexView>),
}

impl Preparation {
    /// Whether `refresh` would account for at least `min_change_count` changes to `index`.
    pub fn is_stale(&self, index: &IndexView, min_change_count: usize) -> bool {
        matches!(self, Self::Write(write)
            if write.estimate_changes(index) >= min_change_count && write.can_refresh(index))
    }

    /// Brings a stale preparation up to `index`. Returns `None` if its task would fail there.
    pub fn refresh(&self, files: &FileStore, index: &IndexView) -> io::Result<Option<Self>> {
        let Self::Write(write) = self else { return Ok(None) };
        Ok(split_error(write.refresh(files, index))?.ok().map(Box::new).map(Self::Write))
    }
}

/// The size of the JSON that preparing a task reads.
pub(crate) fn estimate_input_bytes(
    version: &Version,
    operation: &IndexOperation,
    payload: &[u8],
) -> u64 {
    let index = operation.index_uid().and_then(|uid| version.indexes.get(uid));
    match (operation, index) {
        (IndexOperation::UpdateSettings { .. }, Some(index)) => {
            index.metadata.totals.document_bytes
        }
        (IndexOperation::DeleteDocumentsByFilter { .. }, Some(index)) => {
            let ordinals = select_deleted_ordinals(index, operation, payload).unwrap_or_default();
            let match_count: u64 = ordinals.iter().map(croaring::Bitmap::cardinality).sum();
            index.metadata.totals.document_bytes / index.document_count().max(1) * match_count
        }
        _ => payload.len() as u64,
    }
}

/// Runs the expensive part of a task against `version`. Returns `None` if it has none or fails.
pub(crate) fn prepare_task(
    files: &FileStore,
    version: &Version,
    operation: &IndexOperation,
    payload: &SharedBytes,
) -> io::Result<Option<Preparation>> {
    let index = operation.index_uid().and_then(|uid| version.indexes.get(uid));
    let mut index = index.map_or_else(|| IndexView::create_empty(0, 0), |index| (**index).clone());
    let prepare = || match operation {
        IndexOperation::UpdateSettings { .. } => {
            let patch = SettingsPatch::parse((**payload).as_ref())?;
            reindex::update_settings(files, &mut index, &patch, None)?;
            Ok(Some(Preparation::Settings(Box::new(index))))
        }
        IndexOperation::DeleteDocumentsById { .. }
        | IndexOperation::DeleteDocumentsByFilter { .. } => {
            let ordinals = select_deleted_ordinals(&index, operation, (**payload).as_ref())?;
            Ok(Some(Preparation::Deletion(PreparedDeletion::new(index, ordinals))))
        }
        _ => WriteRequest::new(operation, payload)
            .map(|request| {
                Ok(Preparation::Write(Box::new(PreparedWrite::new(files, index, &request)?)))
            })
            .transpose(),
    };
    Ok(split_error(prepare())?.unwrap_or(None))
}

/// Applies one task to a version that is not yet published.
pub(crate) struct TaskApplier<'a> {
    pub files: &'a FileStore,
    pub merge_policy: &'a MergePolicy,
    pub version: &'a mut Version,
    pub task: &'a TaskInput,
    pub preparation: Option<&'a Preparation>,
}

impl TaskApplier<'_> {
    pub fn apply_task(mut self) -> io::Result<TaskOutcome> {
        let Some(operation) = &self.task.operation else { return Ok(TaskOutcome::default()) };
        let result = split_error(self.apply_operation(operation))?;
        let count = result.as_ref().unwrap_or(&0);
        let details = match operation {
            IndexOperation::WriteDocuments { .. } => Some(json!({ "indexedDocuments": count })),
            IndexOperation::DeleteIndex { .. }
            | IndexOperation::DeleteDocumentsById { .. }
            | IndexOperation::DeleteDocumentsByFilter { .. }
            | IndexOperation::DeleteAllDocuments { .. } => {
                Some(json!({ "deletedDocuments": count }))
            }
            _ => None,
        };
        Ok(TaskOutcome { details_json: details.map(|json| json.to_string()), error: result.err() })
    }

    /// Returns the number of documents written or deleted.
    fn apply_operation(&mut self, operation: &IndexOperation) -> Result<u64, TaskError> {
        let Self { files, task, preparation, .. } = *self;
        let payload = task.payload.as_ref().map(|payload| &payload.bytes).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("task {} has no payload", task.uid))
        });
        match operation {
            IndexOperation::CreateIndex { index_uid, primary_key } => {
                indexes::create_index(self.version, task, index_uid, primary_key.as_deref())?;
                Ok(0)
            }
            IndexOperation::UpdateIndex { index_uid, primary_key, new_index_uid } => {
                let new_uid = new_index_uid.as_ref().unwrap_or(index_uid);
                indexes::update_index(
                    self.version,
                    task,
                    index_uid,
                    new_uid,
                    primary_key.as_deref(),
                )?;
                Ok(0)
            }
            IndexOperation::DeleteIndex { index_uid } => {
                let document_count = self.version.get_index(index_uid)?.document_count();
                self.version.indexes.remove(index_uid);
                Ok(document_count)
            }
            IndexOperation::SwapIndexes { swaps } => {
                indexes::swap_indexes(self.version, swaps)?;
                Ok(0)
            }
            IndexOperation::WriteDocuments { index_uid, allow_index_creation, .. } => {
                let request =
                    WriteRequest::new(operation, payload?).expect("the operation is a write");
                self.change_index(index_uid, *allow_index_creation, |index| match preparation {
                    Some(Preparation::Write(write)) if write.is_valid_for(index) => {
                        write.apply_to(files, index)
                    }
                    _ => request.apply_to(files, index),
                })
            }
            IndexOperation::DeleteDocumentsById { index_uid, .. }
            | IndexOperation::DeleteDocumentsByFilter { index_uid, .. } => {
                let prepared = match preparation {
                    Some(Preparation::Deletion(deletion)) => Some(deletion),
                    _ => None,
                };
                self.change_index(index_uid, false, |index| {
                    let ordinals =
                        select_deleted_ordinals(index, operation, (**payload?).as_ref())?;
                    Ok(delete_ordinals(index, ordinals, prepared))
                })
            }
            IndexOperation::DeleteAllDocuments { index_uid } => {
                self.change_index(index_uid, false, |index| {
                    let document_count = index.document_count();
                    index.segments.clear();
                    index.metadata.totals = Default::default();
                    Ok(document_count)
                })
            }
            IndexOperation::UpdateSettings { index_uid, allow_index_creation } => {
                let patch = SettingsPatch::parse((**payload?).as_ref())?;
                let prepared = match preparation {
                    Some(Preparation::Settings(index)) => Some(&**index),
                    _ => None,
                };
                self.change_index(index_uid, *allow_index_creation, |index| {
                    if reindex::update_settings(files, index, &patch, prepared)? {
                        index.metadata.epoch = task.uid;
                    }
                    Ok(0)
                })
            }
        }
    }

    /// Runs `change` on a copy of the index, and keeps the copy if it succeeds. As in Meilisearch,
    /// an index that a task creates implicitly remains, empty, if the task fails.
    fn change_index(
        &mut self,
        uid: &str,
        allow_creation: bool,
        change: impl FnOnce(&mut IndexView) -> Result<u64, TaskError>,
    ) -> Result<u64, TaskError> {
        if allow_creation && !self.version.indexes.contains_key(uid) {
            indexes::create_index(self.version, self.task, uid, None)?;
        }
        let mut index = IndexView::clone(self.version.get_index(uid)?);
        // Meilisearch names the index in every error except those of document writes.
        let is_write = matches!(self.task.operation, Some(IndexOperation::WriteDocuments { .. }));
        let count = split_error(change(&mut index))?
            .map_err(|error| if is_write { error } else { add_index_context(error, uid) })?;
        index.metadata.updated_at = self.task.enqueued_at;
        plan_merges(&mut index, self.merge_policy, &self.files.limits);
        self.version.indexes.insert(uid.to_owned(), Arc::new(index));
        Ok(count)
    }
}

fn add_index_context(error: ApiError, uid: &str) -> ApiError {
    ApiError::new(error.code, format!("Index `{uid}`: {}", error.message))
}
