//! Recognizes the repeated writes to an object, which leave its past values valid.

use std::cell::LazyCell;

use lockstep_types::ApiError;

use super::document::VersionedDocument;
use super::key_log::may_have_members;
use crate::versioning::editor::DocumentEditor;
use crate::versioning::past_state::find_scalar;
use crate::versioning::stored::{
    PastValue, ValueInterval, ValueKind, WriteVersion, create_past_value,
};
use crate::versioning::write::Action;
use crate::{RawField, get_top_level_name, iterate_fields, iterate_parent_paths, push_field};

impl VersionedDocument<'_> {
    /// Returns the past values of each object that already has a write at `version`, and that
    /// `action` does not change there. Its newer values then do not change either.
    pub(super) fn copy_unchanged_values(
        &mut self,
        action: Action,
        version: WriteVersion,
    ) -> Vec<(String, Vec<ValueInterval>)> {
        let values = self.history.values.iter();
        let values = values.filter(|(name, _)| self.repeats_object(name, action, version));
        let mut values = Vec::from_iter(values.map(|(name, it)| (name.clone(), it.clone())));
        // A top-level dotted key is not part of the compared value.
        values.retain(|(name, _)| {
            self.editor.list_keys_below(name).into_iter().all(|key| {
                self.editor.get_version(key) > Some(version)
                    && *self.history.find_value(key, version).0 == PastValue::Absent
            })
        });
        values
    }

    /// Fails if the result of a dotted key of `row` depends on what cluster version 2 did not record:
    /// whether a newer write set its parent as a whole, and whether that parent was once an object.
    pub(super) fn check_version_2_parents(
        &mut self,
        row: &str,
        version: WriteVersion,
    ) -> Result<(), ApiError> {
        if self.rules.task_rules.guesses_version_2_history()
            || !self.history.overlaps_version_2(version)
            || self.removal_version.is_some()
        {
            return Ok(());
        }
        let end = self.history.version_2_end;
        for field in iterate_fields(row) {
            let get_stored = |key| Some((self.editor.get_version(key)?, key));
            let parents = Vec::from_iter(iterate_parent_paths(field.key).filter_map(get_stored));
            let newer_parent = parents.iter().find(|(current, _)| *current > version);
            let Some((_, parent)) = newer_parent.filter(|_| get_stored(field.key).is_none()) else {
                continue;
            };
            // Beside a second parent, such as `p.a` and `p`, it is unknown which one the key enters.
            let is_known = parents.len() == 1
                && (end == Some(version)
                    || self.editor.has_field(field)
                    || self.find_overwriting_version(field.key) > end);
            if !is_known {
                return Err(self.create_error(format_args!(
                    "sets `{}` below a newer `{parent}`, and releases before 0.3.0 did not record \
                     whether a newer write has replaced that key",
                    field.key
                )));
            }
        }
        Ok(())
    }

    /// If `action` repeats the replacement that has set the floor, lists its dotted keys that a
    /// newer parent has removed. Cluster version 2 kept no record of that parent's members.
    /// It omits the columns of a flat table, which an export may add without a new version.
    pub(super) fn list_keys_removed_in_version_2<'r>(
        &self,
        action: Action<'r>,
        version: WriteVersion,
    ) -> Vec<&'r str> {
        let Action::Replace(row) = action else { return Vec::new() };
        if version != self.floor
            || !self.history.overlaps_version_2(version)
            || !self.rules.task_rules.guesses_version_2_history()
        {
            return Vec::new();
        }
        let flat_keys = LazyCell::new(|| {
            let fields = iterate_fields(row).filter(|it| !it.value.starts_with('{'));
            foldhash::HashSet::from_iter(fields.map(|it| it.key))
        });
        let removes_keys = |parent| {
            let may_follow_object = |value: &str| value == "null" || value.starts_with('[');
            self.editor.get_version(parent) > Some(version)
                && (self.editor.has_object(parent)
                    || may_follow_object(&self.editor.read_value(parent))
                        && !flat_keys.contains(parent))
        };
        let mut removed_keys = Vec::new();
        for RawField { key, value } in iterate_fields(row) {
            match self.editor.get_version(key) {
                Some(current) if current > version || self.editor.read_value(key) == value => {}
                None if iterate_parent_paths(key).any(removes_keys) => removed_keys.push(key),
                _ => return Vec::new(),
            }
        }
        removed_keys
    }

    /// Lists the dotted keys of `row` that are absent at `version` and have a newer parent. Each is
    /// either a new column, or was removed with an object that cluster version 2 did not record.
    pub(super) fn list_ambiguous_keys<'r>(
        &self,
        row: &'r str,
        version: WriteVersion,
    ) -> Vec<&'r str> {
        if self.history.version_2_end <= Some(version) {
            return Vec::new();
        }
        let is_newer = |key| self.editor.get_version(key) > Some(version);
        let is_absent = |key| {
            self.editor.get_version(key).is_none()
                || is_newer(key) && *self.history.find_value(key, version).0 == PastValue::Absent
        };
        let keys = iterate_fields(row).map(|field| field.key);
        keys.filter(|&key| iterate_parent_paths(key).any(is_newer) && is_absent(key)).collect()
    }

    /// Fails if an update at `version` has stored the ambiguous `key` beside a newer array of
    /// cluster version 2, which also refused that update.
    pub(super) fn check_version_2_arrays(
        &mut self,
        key: &str,
        version: WriteVersion,
    ) -> Result<(), ApiError> {
        if self.removal_version.is_some() || self.editor.get_version(key) != Some(version) {
            return Ok(());
        }
        for parent in iterate_parent_paths(key) {
            if let Some(current) = self.editor.get_version(parent).filter(|it| *it > version)
                && self.history.overlaps_version_2(current)
                && self.editor.find_kind(parent) == Some(ValueKind::Array)
            {
                return Err(self.create_error(format_args!(
                    "adds `{key}` beside the newer array `{parent}`, and releases before 0.3.0 \
                     did not record whether that array replaced an object"
                )));
            }
        }
        Ok(())
    }

    fn repeats_object(&self, name: &str, action: Action, version: WriteVersion) -> bool {
        if name.contains('.') || self.editor.get_version(name) <= Some(version) {
            return false;
        }
        let (past_value, write_version) = self.history.find_value(name, version);
        if write_version != version {
            return false;
        }
        let fields = iterate_fields(action.get_row());
        let fields = Vec::from_iter(fields.filter(|it| get_top_level_name(it.key) == name));
        if let Some(stored) = past_value.get_flat_fields() {
            let is_repeated = |field: &RawField| {
                !may_have_members(field.value)
                    && iterate_fields(stored)
                        .any(|it| (it.key, it.value) == (field.key, field.value))
            };
            return fields.iter().all(is_repeated)
                && (matches!(action, Action::Update(_))
                    || fields.len() == iterate_fields(stored).count());
        }
        if let [field] = fields[..]
            && field.key == name
            && let Some(first) = self.history.find_first_merged_value(name, version)
        {
            return first.is_object()
                && create_past_value(&self.rules.schema.settings, field) == first;
        }
        let Some(&[Some(value)]) = past_value.list_candidates().as_deref() else {
            return matches!(action, Action::Update(_))
                && self.keeps_merged_values(name, &fields, version);
        };
        match (action, &fields[..]) {
            _ if !value.starts_with('{') => false,
            (_, &[field]) if field.key == name => {
                create_past_value(&self.rules.schema.settings, field) == *past_value
            }
            (Action::Update(_), [_, ..]) => {
                self.update_object(name, value, &fields).is_some_and(|updated| updated == value)
            }
            _ => false,
        }
    }

    /// Whether an update of the dotted `fields` at `version` turns each candidate of a merged
    /// interval into one of them, and the next interval overwrites them all. No past value of the
    /// object `name` changes then, even if the update is no repeat.
    fn keeps_merged_values(&self, name: &str, fields: &[RawField], version: WriteVersion) -> bool {
        let Some([merged, next, ..]) = self.history.values.get(name).map(Vec::as_slice) else {
            return false;
        };
        let PastValue::OneOf(candidates) = &merged.value else { return false };
        let is_overwritten = |field: &RawField, candidate: &PastValue| {
            let [old, new] =
                [candidate, &next.value].map(|it| find_scalar(name, it, &field.name()));
            !field.value.starts_with(['{', '['])
                && old.zip(new).is_some_and(|(old, new)| old != new)
        };
        let stays_candidate = |json: &String| {
            let candidate = PastValue::Json(json.clone());
            fields.iter().all(|field| is_overwritten(field, &candidate))
                && (self.update_object(name, json, fields))
                    .is_some_and(|updated| candidates.contains(&Some(updated)))
        };
        // A newer write in the interval may overwrite only some of several fields.
        let is_covered = version == merged.last || version < merged.last && fields.len() == 1;
        is_covered
            && merged.first < version
            && version < next.first
            && !(fields.is_empty() || merged.is_gap || next.is_gap)
            && merged.has_dotted_keys
            && next.value.is_object()
            && !self.history.overlaps_version_2(merged.first)
            && candidates.iter().all(|candidate| candidate.as_ref().is_some_and(stays_candidate))
    }

    /// Returns the JSON `object` of the top-level field `name` after an update of `fields`.
    fn update_object(&self, name: &str, object: &str, fields: &[RawField]) -> Option<String> {
        let (mut stored, mut update) = ("{}".to_owned(), "{}".to_owned());
        push_field(&mut stored, RawField { key: name, value: object });
        fields.iter().for_each(|field| push_field(&mut update, *field));
        let version = WriteVersion::LOWEST;
        let mut editor = DocumentEditor::new(&stored, std::iter::repeat(version));
        self.rules.merge_update(&mut editor, (&update, version), |_| false, |_| {}).ok()?;
        Some(editor.read_value(name).into_owned())
    }
}
