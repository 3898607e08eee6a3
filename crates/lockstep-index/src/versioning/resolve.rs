//! What the writes to one id do to its document. Nothing here depends on segments.

use std::io;

use lockstep_types::{ApiError, ErrorCode};

use super::editor::DocumentEditor;
use super::filter_floors::PendingState;
use super::order::{VersionedDocument, create_order_error};
use super::past_state::PastState;
use super::stored::{History, Stamp, WriteVersion};
use super::write::{
    Action, Decision, StoredDocument, Write, WriteResult, WriteRules, has_overlapping_keys,
};
use crate::limits::MAX_DOCUMENT_BYTES;
use crate::storage::FileStore;
use crate::{
    IndexView, Normalizer, RawField, apply_patch, extract_document_id, get_top_level_name,
    iterate_fields, push_field, visit_changed_fields,
};

/// How a document differs from a stored one whose keys it starts with.
struct FieldChange {
    adds_fields: bool,
    changes_text: bool,
}

impl WriteRules<'_> {
    /// Applies at least one write to the document with `id`.
    pub fn resolve_write(
        &self,
        id: &str,
        stored: Option<StoredDocument>,
        writes: &[Write],
        result: &mut WriteResult,
    ) -> Result<Decision, ApiError> {
        result.stamp.clear();
        (result.floor_condition, result.keeps_fields) = (None, false);
        (result.is_applied, result.is_outdated, result.is_verbatim) = (true, false, false);
        match (stored, writes, &self.versions) {
            (_, [Write { action: Action::Delete, .. }], None) => {
                return Ok(Decision::Tombstone(None));
            }
            (Some(stored), &[Write { action: Action::Update(update), .. }], None) => {
                if let Some(decision) = self.update_existing_fields(stored.json, update, result) {
                    return check_size(id, &result.document).map(|()| decision);
                }
            }
            _ => {}
        }
        let mut old_stamp = match (&self.versions, stored) {
            (Some(rules), Some(stored)) => rules.decode_stamp(stored.json, stored.stamp),
            (Some(rules), None) => {
                // A filter restores no document, and the condition has the versions of a feed's rows.
                let counts_feed_as_write = self.task_rules.raises_feed_rows()
                    || writes.iter().any(|write| write.filter_paths.is_none());
                rules.get_absent_stamp(id, counts_feed_as_write, |floor| {
                    self.overrides_floor(writes, floor)
                })
            }
            (None, _) => Stamp::from_replacement(WriteVersion::LOWEST),
        };
        old_stamp.history.omission.take_if(|_| self.task_rules.raises_feed_rows());
        result.newest_version = old_stamp.get_newest_version();
        let (document, stamp) =
            match self.find_overriding_write(stored.is_some(), writes, result.newest_version) {
                Some((Action::Delete, floor)) => {
                    if let Some(rules) = self.versions.filter(|_| self.is_feed) {
                        let json = stored.map_or("{}", |stored| stored.json);
                        let omission = VersionedDocument::new(self, id, json, &old_stamp)
                            .create_omission(floor);
                        result.floor_condition = rules.pack_condition(None, omission.as_ref());
                    }
                    return Ok(create_tombstone(floor));
                }
                Some((Action::Replace(document), version)) => {
                    (document, old_stamp.replace_fields(version))
                }
                Some((Action::Update(document), version)) => {
                    let stamp = Stamp::from_fields(old_stamp.floor, std::iter::once(version));
                    let mut history = old_stamp.history.clone();
                    history.omission.take_if(|_| self.is_feed);
                    (document, stamp.with_history(history))
                }
                None if self.keeps_history() => {
                    let stamp = self.insert_writes(id, stored, &old_stamp, writes, result)?;
                    if result.document == "{}" {
                        let old_stamp = Some(&old_stamp).filter(|_| stored.is_none());
                        return Ok(self.decide_absence(id, old_stamp, stamp, result));
                    }
                    match writes {
                        [Write { action: Action::Replace(row), .. }] if *row == result.document => {
                            (*row, stamp)
                        }
                        _ => ("", stamp),
                    }
                }
                None => match self.merge_writes(id, stored, &old_stamp, writes, result)? {
                    Some(stamp) => ("", stamp),
                    None => return Ok(Decision::Skip),
                },
            };
        result.is_verbatim = !document.is_empty();
        result.newest_version = stamp.get_newest_version();
        let document = if result.is_verbatim { document } else { &result.document };
        if let Some(rules) = &self.versions {
            rules.encode_stamp(document, &stamp, &mut result.stamp);
        }
        let Some(stored) = stored else { return Ok(Decision::Rewrite) };
        let has_same_stamp = self.versions.is_none() || stamp == old_stamp;
        if has_same_stamp && document == stored.json {
            return Ok(Decision::Skip);
        }
        let change = self.collect_changed_fields(stored.json, document, &mut result.changed_fields);
        let Some(FieldChange { adds_fields, changes_text }) = change else {
            return Ok(Decision::Rewrite);
        };
        (result.adds_fields, result.keeps_fields) = (adds_fields, !adds_fields);
        Ok(if changes_text { Decision::Rewrite } else { Decision::Patch })
    }

    /// Whether `writes` are rows of a feed that is not older than `floor`, and are all below it.
    fn overrides_floor(&self, writes: &[Write], floor: WriteVersion) -> bool {
        Some(floor) <= self.filter_floors.feed_version
            && writes.iter().all(|write| write.version.is_some_and(|it| it < floor))
    }

    /// Handles an id that is absent with `stamp`. It has `old_stamp` if it already was absent.
    fn decide_absence(
        &self,
        id: &str,
        old_stamp: Option<&Stamp>,
        stamp: Stamp,
        result: &mut WriteResult,
    ) -> Decision {
        let rules = self.versions.expect("the index keeps histories");
        let History { condition, omission, .. } = stamp.history;
        match old_stamp.filter(|it| it.floor == stamp.floor && it.history.condition == condition) {
            Some(old) if old.history.omission == omission => Decision::Skip,
            // The floor may be the index's, which must not outlast the deletion of all documents.
            Some(_) if omission.is_some() => {
                let (floor, condition, _) = rules.read_floor(id);
                result.floor_condition = rules.pack_condition(condition, omission.as_ref());
                Decision::Tombstone(Some(floor))
            }
            _ => {
                result.floor_condition = rules.pack_condition(condition, omission.as_ref());
                create_tombstone(stamp.floor)
            }
        }
    }

    /// Handles a row of a price list: an update without a version that needs no dotted path and
    /// adds no field.
    fn update_existing_fields(
        &self,
        stored: &str,
        update: &str,
        result: &mut WriteResult,
    ) -> Option<Decision> {
        let WriteResult { document, changed_fields, .. } = result;
        stored.clone_into(document);
        "{}".clone_into(changed_fields);
        let (mut is_plain, mut changes_text) = (true, false);
        apply_patch(document, update, |field, old_value| {
            is_plain &= old_value.is_some();
            changes_text |= self.changes_text(field, old_value);
            push_field(changed_fields, field);
        });
        result.adds_fields = false;
        if !is_plain || self.has_dotted_keys && has_dotted_key(stored) {
            return None;
        }
        result.keeps_fields = true;
        Some(match changed_fields.as_str() {
            "{}" => Decision::Skip,
            _ if changes_text => Decision::Rewrite,
            _ => Decision::Patch,
        })
    }

    fn changes_text(&self, field: RawField, old_value: Option<&str>) -> bool {
        self.schema.changes_text(self.primary_key, &field.name(), old_value, field.value)
    }

    /// Returns the only write with its version, if nothing of the stored document outlasts it.
    fn find_overriding_write<'a>(
        &self,
        is_stored: bool,
        writes: &[Write<'a>],
        newest: WriteVersion,
    ) -> Option<(Action<'a>, WriteVersion)> {
        let [write] = writes else { return None };
        let version = self.select_version(write, newest);
        let is_merged = matches!(write.action, Action::Update(row)
            if is_stored || self.merges_new_documents() && has_overlapping_keys(row));
        let dropped_version = self.versions.map(|rules| rules.state.get_dropped_version());
        let precedes_filter = write.version.is_some()
            && !matches!(write.action, Action::Delete)
            && version < self.filter_floors.newest_version.max(dropped_version.unwrap_or_default());
        let has_filter = write.filter_paths.is_some() || write.feed_hash.is_some();
        let is_tied = matches!(write.action, Action::Update(_))
            && self.filter_floors.get_last_arrival(version).is_some();
        (version >= newest && !is_merged && !precedes_filter && !has_filter && !is_tied)
            .then_some((write.action, version))
    }

    /// Evaluates the `states` that a resolution has lacked, so that it can be repeated.
    pub fn evaluate_states(
        &self,
        files: &FileStore,
        index: &IndexView,
        states: Vec<PendingState>,
    ) -> io::Result<()> {
        self.filter_floors.evaluate_states(files, (index, self.task_rules), states)
    }

    /// Whether `stamp` has fields above `version` and no floor above it.
    pub fn spans_version(&self, stamp: &[u8], version: WriteVersion) -> bool {
        self.versions.is_some_and(|rules| rules.spans_version(stamp, version))
    }

    /// Whether a filter above `version` has set the floor of `stamp`.
    pub fn has_condition_above(&self, stamp: &[u8], version: WriteVersion) -> bool {
        self.versions.is_some_and(|rules| rules.has_condition_above(stamp, version))
    }

    /// Returns the state at `version` of the fields of `stored` that the task's filter reads, unless
    /// they have their current values there.
    pub fn find_past_state(
        &self,
        stored: StoredDocument,
        version: WriteVersion,
    ) -> Option<PastState> {
        let paths = self.filter_paths?;
        let stamp = self.versions?.decode_stamp(stored.json, stored.stamp);
        let document = VersionedDocument::new(self, "", stored.json, &stamp);
        let timeline = document.get_timeline();
        let is_changed = timeline.is_written_after(paths, version)
            || timeline.iterate_write_versions().all(|written| written > version);
        is_changed.then(|| timeline.compute_state(paths, version))
    }

    /// Like `merge_writes`, for an index that keeps histories. An absent document is `{}`.
    fn insert_writes(
        &self,
        id: &str,
        stored: Option<StoredDocument>,
        old_stamp: &Stamp,
        writes: &[Write],
        result: &mut WriteResult,
    ) -> Result<Stamp, ApiError> {
        let json = stored.map_or("{}", |stored| stored.json);
        let mut document = VersionedDocument::new(self, id, json, old_stamp);
        if let [Write { version: Some(version), filter_paths: Some(paths), .. }] = *writes
            && version >= old_stamp.floor
            && !document.get_timeline().compute_state(paths, version).is_known()
        {
            // Names no document, because the first one depends on the layout of the segments.
            return Err(create_order_error(format!(
                "newer writes have set `{}` in a document, and the index no longer has the \
                 value that the filter would read at this `version`",
                paths.join("`, `")
            )));
        }
        result.is_applied = false;
        let canceled = old_stamp.history.omission.as_ref().filter(|omission| {
            self.overrides_floor(writes, old_stamp.floor)
                && writes.iter().any(|write| write.version >= Some(omission.floor))
        });
        if let Some(omission) = canceled {
            let start = writes.iter().filter_map(|write| write.version).min();
            document.cancel_omission(omission, start.unwrap_or_default(), result)?;
        }
        for write in writes {
            document.apply_write(write, result)?;
            document.keep_skipped_write(write);
        }
        if canceled.is_some() {
            document.sort_restored_fields(writes);
        }
        self.write_document(id, &document.editor, &mut result.document)?;
        let may_be_deleted = document.precedes_dropped_filter && result.document != "{}";
        let stamp = document.create_stamp();
        if may_be_deleted && (result.document != json || stamp != *old_stamp) {
            return Err(create_order_error(format!(
                "the write to document `{id}` is older than a filter that the index no longer keeps"
            )));
        }
        Ok(stamp)
    }

    /// Writes the combination of `stored` and `writes` to `result.document`, and returns its stamp.
    /// Returns `None` if every write is below the floor.
    fn merge_writes(
        &self,
        id: &str,
        stored: Option<StoredDocument>,
        old_stamp: &Stamp,
        writes: &[Write],
        result: &mut WriteResult,
    ) -> Result<Option<Stamp>, ApiError> {
        let mut editor =
            stored.map(|stored| DocumentEditor::new(stored.json, old_stamp.iterate_versions()));
        let (mut floor, mut newest, mut is_changed) =
            (old_stamp.floor, result.newest_version, false);
        result.is_applied = false;
        for write in writes {
            let version = self.select_version(write, newest);
            if version < floor {
                result.is_outdated = true;
                continue;
            }
            is_changed = true;
            let (is_applied, is_outdated) = match (write.action, &mut editor) {
                (Action::Delete, editor) => {
                    editor.iter_mut().for_each(|editor| editor.remove_fields(version));
                    (false, true)
                }
                (Action::Update(update), editor @ None)
                    if self.merges_new_documents() && has_overlapping_keys(update) =>
                {
                    let editor =
                        editor.insert(DocumentEditor::new(update, std::iter::repeat(version)));
                    editor.merge_duplicate_paths(version)?;
                    (true, false)
                }
                (Action::Replace(document) | Action::Update(document), None) => {
                    editor = Some(DocumentEditor::new(document, std::iter::repeat(version)));
                    (true, false)
                }
                (Action::Replace(document), Some(editor)) => {
                    self.merge_replacement(editor, document, version, |_| true)
                }
                (Action::Update(update), Some(editor)) => {
                    self.merge_update(editor, (update, version), |_| false, |_| {})?
                }
            };
            if !matches!(write.action, Action::Update(_)) {
                floor = version;
            }
            newest = newest.max(version);
            result.is_applied |= is_applied;
            result.is_outdated |= is_outdated || !is_applied;
        }
        let Some(editor) = editor.filter(|_| is_changed) else { return Ok(None) };
        self.write_document(id, &editor, &mut result.document)?;
        Ok(Some(Stamp::from_fields(floor, editor.iterate_versions())))
    }

    fn write_document(
        &self,
        id: &str,
        editor: &DocumentEditor,
        output: &mut String,
    ) -> Result<(), ApiError> {
        output.clear();
        editor.write_json(output);
        check_size(id, output)?;
        let is_absent = self.keeps_history() && output == "{}";
        if !is_absent && (editor.has_nested_changes || self.primary_key.contains('.')) {
            self.check_merged_document(id, output)?;
        }
        Ok(())
    }

    /// Checks what only dotted keys can break: the limits on nesting, and the id.
    fn check_merged_document(&self, id: &str, document: &str) -> Result<(), ApiError> {
        let problem = match Normalizer::default().normalize(document) {
            Err(error) => error.message,
            Ok(_) if extract_document_id(document, self.primary_key) == Ok(id) => return Ok(()),
            Ok(_) => {
                format!("it would not have one value of the primary key `{}`", self.primary_key)
            }
        };
        let message = format!("Document `{id}` cannot be updated: {problem}.");
        Err(ApiError::new(ErrorCode::InvalidDocumentUpdate, message))
    }

    /// Writes the patch from `stored` to `document`, unless it changes text. Returns `None` if
    /// `document` lacks a key or has another order.
    fn collect_changed_fields(
        &self,
        stored: &str,
        document: &str,
        patch: &mut String,
    ) -> Option<FieldChange> {
        "{}".clone_into(patch);
        let (mut adds_fields, mut changes_text) = (false, false);
        let mut has_dotted_keys = self.has_dotted_keys;
        let is_patchable = visit_changed_fields(stored, document, |field, old_value| {
            adds_fields |= old_value.is_none();
            changes_text = changes_text || self.changes_text(field, old_value);
            if !changes_text {
                has_dotted_keys |= field.key.contains('.');
                push_field(patch, field);
            }
            true
        });
        if is_patchable && !changes_text && has_dotted_keys && has_dotted_key(document) {
            // The keys `a` and `a.b` feed the same columns, and the overlay replaces whole columns.
            let changed = std::mem::replace(patch, "{}".to_owned());
            let names: std::collections::HashSet<_> =
                iterate_fields(&changed).map(|field| get_top_level_name(field.key)).collect();
            let related = iterate_fields(document)
                .filter(|field| names.contains(get_top_level_name(field.key)));
            related.for_each(|field| push_field(patch, field));
        }
        is_patchable.then_some(FieldChange { adds_fields, changes_text })
    }
}

fn has_dotted_key(document: &str) -> bool {
    iterate_fields(document).any(|field| field.key.contains('.'))
}

fn create_tombstone(floor: WriteVersion) -> Decision {
    Decision::Tombstone(Some(floor).filter(|floor| !floor.is_below_all_values()))
}

fn check_size(id: &str, document: &str) -> Result<(), ApiError> {
    if document.len() <= MAX_DOCUMENT_BYTES {
        return Ok(());
    }
    let message = format!("Document `{id}` would exceed the limit of {MAX_DOCUMENT_BYTES} bytes.");
    Err(ApiError::new(ErrorCode::PayloadTooLarge, message))
}
