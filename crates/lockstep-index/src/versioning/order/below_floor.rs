//! Handles the writes and filters below a floor that a filter has set.
//!
//! They are inserted into the [`RemovedDocument`] of that floor. If this deletes it at an older
//! version, the floor falls to that version. If updates lie between the two, they would create the
//! document again, but their content is not kept, so the task fails.

use std::collections::BTreeSet;

use lockstep_types::ApiError;

use super::document::VersionedDocument;
use super::key_log::{create_placeholder, encode_log};
use crate::versioning::past_state::{
    PastState, has_recorded_values, hash_path_value, overlaps_path,
};
use crate::versioning::stored::{
    FloorCondition, MAX_PAST_VALUE_BYTES, PastValue, RemovedDocument, Stamp, WriteVersion,
    is_large_object, prune_object,
};
use crate::versioning::write::{Action, Write, WriteResult, WriteRules};
use crate::{RawField, get_top_level_name, iterate_fields, push_field, unescape_string};

/// Most bytes of the values that a floor's filter reads, and of the other kept values.
const MAX_KEPT_BYTES: usize = 4096;

/// Begins the escaped keys of the fields that hold the versions of omitted fields.
const PLACEHOLDER_PREFIX: &str = "\\u0000";

/// Decoding this many bytes of a [`RemovedDocument`] counts as visiting one field.
const BYTES_PER_FIELD: usize = 32;

impl<'a> VersionedDocument<'a> {
    fn from_removed(
        rules: &'a WriteRules<'a>,
        id: &'a str,
        removed: &'a RemovedDocument,
        removal_version: WriteVersion,
    ) -> Self {
        Self {
            omitted_names: removed.omitted_names.clone(),
            removal_version: Some(removal_version),
            ..Self::new(rules, id, &removed.json, &removed.stamp)
        }
    }

    /// Whether the filter of `condition` certainly reads the same state of this removed document
    /// after `write`.
    fn keeps_matched_state(mut self, write: &Write<'a>, condition: &FloorCondition) -> bool {
        let (Some(version), Some(end), None) =
            (write.version, self.removal_version, condition.possible_deletion)
        else {
            return false;
        };
        let paths = Vec::from_iter(condition.values.iter().map(|value| value.path.clone()));
        let old_state = self.get_timeline().compute_state(&paths, end);
        let expected_floor =
            if matches!(write.action, Action::Update(_)) { self.floor } else { version };
        matches!(old_state, PastState::Json(_))
            && version >= self.floor
            && self.apply_write(write, &mut WriteResult::default()).is_ok()
            && self.floor == expected_floor
            && self.get_timeline().compute_state(&paths, end) == old_state
    }

    /// Returns the encoded [`RemovedDocument`] for a floor whose filter reads `paths`.
    pub(super) fn encode_removed_document(&self, paths: &[String]) -> Box<[u8]> {
        let (mut history, mut omitted_names) = (self.history.clone(), self.omitted_names.clone());
        let mut past_values = std::mem::take(&mut history.values);
        let (mut json, mut versions) = ("{}".to_owned(), Vec::new());
        let mut remaining_bytes = [MAX_KEPT_BYTES; 2];
        let keys = self.editor.iterate_keys().filter(|it| !it.0.starts_with(PLACEHOLDER_PREFIX));
        for (key, version) in keys {
            let is_read = paths.iter().any(|path| overlaps_path(key, path));
            let (settings, path) = (&self.rules.schema.settings, unescape_string(key));
            let is_recorded = has_recorded_values(settings, key);
            let remaining_bytes = &mut remaining_bytes[usize::from(is_read)];
            let mut omitted_paths = Vec::new();
            let value = (is_read || settings.may_overlap_columns(&path)).then(|| {
                let value = self.editor.read_value(key);
                if is_read || !is_large_object(&value) {
                    return value;
                }
                prune_object(settings, &path, &value, &mut omitted_paths).into()
            });
            let Some(value) = value.filter(|value| {
                (is_read || value.len() <= MAX_PAST_VALUE_BYTES)
                    && key.len() + value.len() <= *remaining_bytes
            }) else {
                omitted_names.insert_path(&path);
                continue;
            };
            omitted_paths.iter().for_each(|path| omitted_names.insert_path(path));
            *remaining_bytes -= key.len() + value.len();
            push_field(&mut json, RawField { key, value: &value });
            versions.push(version);
            history.values.extend(past_values.remove_entry(key));
            if !is_recorded && version > self.floor {
                history.record_gap(key, (self.floor, version), PastValue::Unknown);
            }
            let name = get_top_level_name(key);
            if let Some(log) = self.dotted_writes.get(name)
                && !history.dotted_writes.contains_key(name)
            {
                let (mut log, is_read) =
                    (encode_log(log), paths.iter().any(|path| overlaps_path(name, path)));
                for write in &mut log.writes {
                    if !is_read && write.value.len() > MAX_PAST_VALUE_BYTES {
                        omitted_names.insert_path(&unescape_string(&write.key));
                        write.value = create_placeholder(&write.value);
                    }
                }
                history.dotted_writes.insert(name.to_owned(), log);
            }
        }
        let mut omitted_versions = BTreeSet::from_iter(self.editor.iterate_versions());
        omitted_versions.retain(|version| !versions.contains(version));
        for (index, version) in omitted_versions.into_iter().enumerate() {
            let key = &format!("{PLACEHOLDER_PREFIX}{index}");
            push_field(&mut json, RawField { key, value: "0" });
            versions.push(version);
        }
        history.limit_intervals();
        let stamp = Stamp::from_fields(self.floor, versions.into_iter()).with_history(history);
        RemovedDocument { json, stamp, omitted_names }.encode()
    }

    /// Handles a write below the floor, and returns whether it applies nevertheless.
    pub(super) fn insert_below_floor(
        &mut self,
        write: &Write,
        version: WriteVersion,
        result: &mut WriteResult,
    ) -> Result<bool, ApiError> {
        let Some((condition, rules)) = self.history.condition.as_ref().zip(self.rules.versions)
        else {
            return Ok(false);
        };
        let removed = RemovedDocument::decode(&condition.removed_document)
            .map(|it| RemovedDocument { stamp: rules.resolve_versions(it.stamp), ..it });
        self.count_visited_fields(condition.removed_document.len() / BYTES_PER_FIELD)?;
        let stamp = removed.as_ref().map(|removed| &removed.stamp);
        if stamp.is_some_and(|it| version < it.floor && it.history.condition.is_none()) {
            return Ok(false);
        }
        let Self { rules, id, floor, .. } = *self;
        let is_unchanged = |condition: &FloorCondition| {
            removed.as_ref().is_some_and(|removed| {
                VersionedDocument::from_removed(rules, id, removed, floor)
                    .keeps_matched_state(write, condition)
            })
        };
        if write.filter_paths.is_none() && self.lower_floor(write, version, is_unchanged)? {
            return Ok(true);
        }
        self.check_possible_deletion(write.action, version)?;
        let is_known = match removed {
            Some(removed) => self.update_removed_document(&removed, write, version, result)?,
            None => false,
        };
        if !is_known {
            self.record_possible_deletion(version);
            self.check_possible_deletion(Action::Delete, version)?;
        }
        Ok(false)
    }

    /// Inserts `write` into `removed`. Returns `false` and changes nothing if the result is unknown.
    fn update_removed_document(
        &mut self,
        removed: &RemovedDocument,
        write: &Write,
        version: WriteVersion,
        result: &mut WriteResult,
    ) -> Result<bool, ApiError> {
        let Some(condition) = self.history.condition.as_mut() else { return Ok(true) };
        if let Some((paths, [first, _])) = write.filter_paths.zip(condition.possible_deletion)
            && version >= first
            && !condition.determines_paths(paths)
        {
            return Ok(false);
        }
        let mut document =
            VersionedDocument::from_removed(self.rules, self.id, removed, self.floor);
        if let Some(paths) = write.filter_paths.filter(|_| version >= document.floor) {
            let state = document.get_timeline().compute_state(paths, version);
            if !self.rules.filter_floors.may_match_own_filter(&state, &mut result.pending_states) {
                return Ok(true);
            } else if !state.is_known() {
                return Ok(false);
            }
        }
        let paths = Vec::from_iter(condition.values.iter().map(|value| value.path.clone()));
        let old_state = document.get_timeline().compute_state(&paths, self.floor);
        let nested_result = &mut WriteResult::default();
        let outcome = document.apply_write(write, nested_result);
        result.pending_states.append(&mut nested_result.pending_states);
        // `lower_floor` does not notice that a late parent removes a newer dotted key that matched.
        if let PastState::Json(json) = &old_state
            && document.floor == removed.stamp.floor
            && matches!(write.action, Action::Update(_))
            && iterate_fields(json)
                .any(|it| it.key.contains('.') && !document.editor.has_value(it.key))
        {
            return Err(self.create_restoration_error());
        }
        if outcome.is_err() {
            return Ok(false);
        }
        let state = document.get_timeline().compute_state(&paths, self.floor);
        let is_emptied = state == PastState::Empty && condition.newest_removed <= document.floor;
        // Unless a filter has deleted the document, `lower_floor` has compared the values.
        let may_be_deleted = document.floor != removed.stamp.floor
            || write.filter_paths.is_some() && version == document.floor;
        let has_same_state = !may_be_deleted || state.is_known() && state == old_state;
        if has_same_state && state != PastState::Empty {
            let bytes = document.encode_removed_document(&paths);
            if document.precedes_dropped_filter && bytes != condition.removed_document {
                return Ok(false);
            }
            condition.removed_document = bytes;
        } else if is_emptied && condition.possible_deletion.is_none_or(|it| document.floor < it[0])
        {
            self.history.condition = document.history.condition;
            self.history
                .omission
                .take_if(|it| document.history.omission.is_none() || it.floor >= document.floor);
            self.move_floor_down(document.floor);
        } else if condition.possible_deletion.is_some() || !matches!(state, PastState::Json(_)) {
            return Ok(false);
        } else {
            return Err(self.create_restoration_error());
        }
        Ok(true)
    }

    /// Records that the state is unknown from `version` on, and so is the result of newer filters.
    fn record_possible_deletion(&mut self, version: WriteVersion) {
        let Some(condition) = &mut self.history.condition else { return };
        let groups = self.rules.filter_floors.groups.iter();
        let groups = groups.filter(|group| !condition.determines_paths(&group.paths));
        let versions = groups.flat_map(|group| &group.floors).flat_map(|floor| {
            let versions = floor.iterate_versions().map(|(version, _)| version);
            versions.filter(|version| *version <= self.floor).chain([floor.dropped_version])
        });
        let dropped_version = self.rules.versions.map(|rules| rules.state.get_dropped_version());
        let [first, last] = condition.possible_deletion.unwrap_or([version; 2]);
        let last = versions.chain(dropped_version).fold(last.max(version), Ord::max);
        condition.possible_deletion = Some([first.min(version), last]);
    }

    /// Fails if a deletion may lie between a matched value and an update that the floor has removed.
    /// `action` at `version` is the last arrival.
    fn check_possible_deletion(
        &self,
        action: Action,
        version: WriteVersion,
    ) -> Result<(), ApiError> {
        let Some(condition) = &self.history.condition else { return Ok(()) };
        let Some([first, last]) = condition.possible_deletion else { return Ok(()) };
        for value in condition.values.iter().filter(|value| value.hash != 0 && value.since <= last)
        {
            let deletion = first.max(value.since);
            let lacks_value = matches!(action, Action::Update(row)
                if hash_path_value(row, &value.path).is_none());
            if deletion < condition.newest_removed || deletion == version && lacks_value {
                return Err(self.create_restoration_error());
            }
        }
        Ok(())
    }

    fn create_restoration_error(&self) -> ApiError {
        self.create_error(
            "may delete it before an update that a newer full feed or deletion by filter has \
             removed, and the index no longer has the state to restore that update",
        )
    }
}
