//! Task application: each operation maps an index state to the next one, or fails and changes nothing.
//!
//! A task that changes documents passes through `change` (parsing and checks), `resolve` (lookups),
//! `versioning` (the meaning of the writes to one id) and `write` (segments). `rebase` carries the
//! result of those steps from an earlier version to the current one.

mod change;
mod combined;
mod conflicts;
mod indexes;
mod key_case;
mod keyed_payload;
mod late_selection;
mod prefix;
mod preparation;
mod price_rows;
mod price_uploads;
mod rebase;
mod reindex;
mod resolution;
mod resolve;
mod scan;
mod summary;
mod write;
mod write_set;

use std::io;
use std::sync::Arc;

use lockstep_types::{
    IndexOperation, RULES_INDEX_UID, TaskInput, TaskOutcome, TaskUid, VerifiedPayload,
};
use serde_json::json;

use self::change::DocumentChange;
use self::combined::apply_combined_tasks;
pub(crate) use self::prefix::PreparedPrefix;
pub(crate) use self::preparation::*;
pub(crate) use self::summary::{DocumentCounts, check_deleted_fraction};
pub(crate) use self::write_set::read_write_set;
pub use self::write_set::{WriteSetReader, get_write_set_rules};
use crate::changes::ChangedIds;
use crate::merge::{MergePolicy, plan_merges};
use crate::migration::TaskRules;
use crate::search_rules::apply_rule_change;
use crate::storage::FileStore;
use crate::task_error::{FailureStep, Rejection, TaskError, add_index_context, split_error};
use crate::versioning::{clear_versions, restore_versions, select_version_rules};
use crate::{IndexView, SettingsPatch, Version};

/// Applies one task to a version that is not yet published.
pub(crate) struct TaskApplier<'a> {
    pub files: &'a FileStore,
    pub merge_policy: &'a MergePolicy,
    pub version: &'a mut Version,
    pub task: &'a TaskInput,
    pub preparation: Option<&'a Preparation>,
}

/// An index after some tasks, and the outcome and the changed ids of each.
pub(crate) struct AppliedPrefix {
    pub index: IndexView,
    pub tasks: Vec<(TaskUid, TaskOutcome, ChangedIds)>,
}

/// Returns the `details` of a task that has led to `version`. Every value is a count of documents.
pub(crate) fn format_details(
    version: &Version,
    operation: &IndexOperation,
    counts: DocumentCounts,
) -> Option<String> {
    let mut details = match operation {
        _ if operation.index_uid() == Some(RULES_INDEX_UID) => {
            json!({ "updatedRules": counts.indexed })
        }
        IndexOperation::WriteDocuments { full_feed: None, .. } => {
            json!({ "indexedDocuments": counts.indexed })
        }
        IndexOperation::WriteDocuments { .. } => {
            json!({ "indexedDocuments": counts.indexed, "deletedDocuments": counts.deleted })
        }
        IndexOperation::DeleteIndex { .. }
        | IndexOperation::DeleteDocumentsById { .. }
        | IndexOperation::DeleteDocumentsByFilter { .. }
        | IndexOperation::DeleteAllDocuments { .. } => {
            json!({ "deletedDocuments": counts.deleted })
        }
        _ => return None,
    };
    let index = operation.index_uid().and_then(|uid| version.indexes.get(uid));
    if operation.changes_documents()
        && index.is_some_and(|index| index.settings().version_attribute.is_some())
    {
        details["outdatedDocuments"] = counts.outdated.into();
    }
    Some(details.to_string())
}

/// Applies a prefix of the small `tasks` on the index `uid` together, and returns their outcomes.
pub(crate) fn apply_task_prefix(
    (files, merge_policy): (&FileStore, &MergePolicy),
    version: &Version,
    uid: &str,
    tasks: &[&TaskInput],
) -> io::Result<Option<AppliedPrefix>> {
    let Some(index) = version.indexes.get(uid) else { return Ok(None) };
    let rules = TaskRules { engine_version: version.engine_version };
    let mut index = select_version_rules(index, version.engine_version);
    let Some(effects) = apply_combined_tasks(files, &mut index, tasks, rules)? else {
        return Ok(None);
    };
    plan_merges(&mut index, merge_policy, &files.limits);
    let tasks = tasks.iter().zip(effects).map(|(task, (counts, ids))| {
        let details_json =
            task.operation.as_ref().and_then(|it| format_details(version, it, counts));
        (task.uid, TaskOutcome { details_json, error: None }, ids)
    });
    Ok(Some(AppliedPrefix { index, tasks: tasks.collect() }))
}

impl<'a> TaskApplier<'a> {
    pub fn apply_task(mut self) -> io::Result<TaskOutcome> {
        let Some(operation) = &self.task.operation else { return Ok(TaskOutcome::default()) };
        let result = self.run_operation(operation)?;
        let counts = result.as_ref().copied().unwrap_or_default();
        Ok(TaskOutcome {
            details_json: format_details(self.version, operation, counts),
            error: result.err().map(|rejection| rejection.error),
        })
    }

    pub fn run_operation(
        &mut self,
        operation: &IndexOperation,
    ) -> io::Result<Result<DocumentCounts, Rejection>> {
        split_error(self.apply_operation(operation))
    }

    fn get_payload(&self) -> io::Result<&'a VerifiedPayload> {
        self.task.payload.as_ref().ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("task {} has no payload", self.task.uid),
            )
        })
    }

    fn apply_operation(&mut self, operation: &IndexOperation) -> Result<DocumentCounts, TaskError> {
        let Self { files, task, preparation, .. } = *self;
        let count_all = |index: &IndexView| DocumentCounts {
            deleted: index.document_count() as i64,
            ..Default::default()
        };
        match operation {
            IndexOperation::DeleteIndex { index_uid } if index_uid == RULES_INDEX_UID => {
                let indexed = self.version.get_search_rules().map_or(0, |it| it.rules.len() as i64);
                self.version.indexes.remove(index_uid);
                return Ok(DocumentCounts { indexed, ..Default::default() });
            }
            IndexOperation::UpdateSettings { index_uid, .. } if index_uid == RULES_INDEX_UID => {
                let payload = (*self.get_payload()?.bytes).as_ref();
                let indexed = self.change_index(index_uid, true, |index| {
                    Ok(apply_rule_change(index, payload, task.enqueued_at)?)
                })?;
                return Ok(DocumentCounts { indexed, ..Default::default() });
            }
            IndexOperation::CreateIndex { index_uid, primary_key } => {
                indexes::create_index(self.version, task, index_uid, primary_key.as_deref())?;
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
            }
            IndexOperation::SwapIndexes { swaps } => indexes::swap_indexes(self.version, swaps)?,
            IndexOperation::DeleteIndex { index_uid } => {
                let counts = count_all(self.version.get_index(index_uid)?);
                self.version.indexes.remove(index_uid);
                return Ok(counts);
            }
            IndexOperation::WriteDocuments { index_uid, allow_index_creation, .. } => {
                return self.change_documents(index_uid, *allow_index_creation, operation);
            }
            IndexOperation::DeleteDocumentsById { index_uid, .. }
            | IndexOperation::DeleteDocumentsByFilter { index_uid, .. } => {
                return self.change_documents(index_uid, false, operation);
            }
            IndexOperation::DeleteAllDocuments { index_uid } => {
                return self.change_index(index_uid, false, |index| {
                    let counts = count_all(index);
                    index.segments.clear();
                    index.metadata.totals = Default::default();
                    clear_versions(index);
                    Ok(counts)
                });
            }
            IndexOperation::RestoreVersions { index_uid } => {
                let payload = (*self.get_payload()?.bytes).as_ref();
                self.change_index(index_uid, false, |index| {
                    index.metadata.epoch = task.uid;
                    restore_versions(files, index, payload)
                })?;
            }
            IndexOperation::UpdateSettings { index_uid, allow_index_creation } => {
                let rules = TaskRules { engine_version: self.version.engine_version };
                let (patch, prepared) = match preparation.filter(|it| it.has_rules(rules)) {
                    Some(Preparation::Settings(prepared)) => {
                        (prepared.get_patch(), Some(&**prepared))
                    }
                    _ => {
                        let bytes = (*self.get_payload()?.bytes).as_ref();
                        (SettingsPatch::parse_with_rules(bytes, rules)?.into(), None)
                    }
                };
                self.change_index(index_uid, *allow_index_creation, |index| {
                    if reindex::update_settings(files, index, (&patch, rules), prepared)? {
                        index.metadata.epoch = task.uid;
                    }
                    Ok(())
                })?;
            }
        }
        Ok(DocumentCounts::default())
    }

    fn change_documents(
        &mut self,
        uid: &str,
        allow_creation: bool,
        operation: &IndexOperation,
    ) -> Result<DocumentCounts, TaskError> {
        let Self { files, task, preparation, .. } = *self;
        let payload = self.get_payload()?;
        let rules = TaskRules { engine_version: self.version.engine_version };
        let preparation = preparation.filter(|preparation| preparation.has_rules(rules));
        self.change_index(uid, allow_creation, |index| {
            let prepared_result = match preparation {
                Some(Preparation::Change(change)) => {
                    change.apply_to(files, index, task.enqueued_at)
                }
                Some(Preparation::Parsed(change)) if change.is_parsed_for(index) => {
                    Some(write::apply_change(files, index, change, task.enqueued_at))
                }
                Some(invalid @ Preparation::InvalidPayload { error, .. }) => {
                    let reject = || FailureStep::Payload.reject(error.clone()).into();
                    invalid.is_valid_for(index).then(|| Err(reject()))
                }
                _ => None,
            };
            prepared_result.unwrap_or_else(|| {
                let change = DocumentChange::parse(operation, payload, index, rules)
                    .map_err(|error| FailureStep::Payload.reject(error))?;
                write::apply_change(files, index, &change, task.enqueued_at)
            })
        })
    }

    /// Runs `change` on a copy of the index, and keeps the copy if it succeeds. As in Meilisearch,
    /// an index that a task creates implicitly remains, empty, if the task fails.
    pub fn change_index<T>(
        &mut self,
        uid: &str,
        allow_creation: bool,
        change: impl FnOnce(&mut IndexView) -> Result<T, TaskError>,
    ) -> Result<T, TaskError> {
        if allow_creation && !self.version.indexes.contains_key(uid) {
            indexes::create_index(self.version, self.task, uid, None)?;
        }
        let mut index =
            select_version_rules(self.version.get_index(uid)?, self.version.engine_version);
        // Meilisearch names the index in every error except those of document writes.
        let is_write = matches!(self.task.operation, Some(IndexOperation::WriteDocuments { .. }));
        let result = split_error(change(&mut index))?.map_err(|Rejection { step, error }| {
            step.reject(if is_write { error } else { add_index_context(error, uid) })
        })?;
        index.metadata.updated_at = self.task.enqueued_at;
        if let Some(ids) = index.changed_ids.take() {
            self.version.changes.add_pending_task(self.task.uid, *ids);
        }
        plan_merges(&mut index, self.merge_policy, &self.files.limits);
        self.version.indexes.insert(uid.to_owned(), Arc::new(index));
        Ok(result)
    }
}
