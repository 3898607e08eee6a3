//! Recognizes the repeated writes to an object, which leave its past values valid.

use super::VersionedDocument;
use super::key_log::may_have_members;
use crate::update::decision::Action;
use crate::update::editor::DocumentEditor;
use crate::versioning::{PastValue, ValueInterval, WriteVersion, create_past_value};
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

    /// If `action` repeats the replacement that has set the floor, lists its dotted keys that a
    /// newer parent has removed. Cluster version 2 kept no record of that parent's members.
    pub(super) fn list_keys_removed_in_version_2<'r>(
        &self,
        action: Action<'r>,
        version: WriteVersion,
    ) -> Vec<&'r str> {
        let Action::Replace(row) = action else { return Vec::new() };
        if version != self.floor || !self.history.overlaps_version_2(version) {
            return Vec::new();
        }
        let is_newer = |key| self.editor.get_version(key) > Some(version);
        let mut removed_keys = Vec::new();
        for RawField { key, value } in iterate_fields(row) {
            match self.editor.get_version(key) {
                Some(current) if current > version || self.editor.read_value(key) == value => {}
                None if iterate_parent_paths(key).any(is_newer) => removed_keys.push(key),
                _ => return Vec::new(),
            }
        }
        removed_keys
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
        let Some(&[Some(value)]) = past_value.list_candidates().as_deref() else { return false };
        match (action, &fields[..]) {
            _ if !value.starts_with('{') => false,
            (_, &[field]) if field.key == name => {
                create_past_value(&self.rules.schema.settings, field) == *past_value
            }
            (Action::Update(_), [_, ..]) => {
                let (mut stored, mut update) = ("{}".to_owned(), "{}".to_owned());
                push_field(&mut stored, RawField { key: name, value });
                fields.iter().for_each(|field| push_field(&mut update, *field));
                let mut editor = DocumentEditor::new(&stored, std::iter::repeat(version));
                self.rules.merge_update(&mut editor, (&update, version), |_| false, |_| {}).is_ok()
                    && editor.read_value(name) == value
            }
            _ => false,
        }
    }
}
