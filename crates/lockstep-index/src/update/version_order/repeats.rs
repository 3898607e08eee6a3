//! Recognizes the repeated writes to an object, which leave its past values valid.

use super::VersionedDocument;
use super::key_log::may_have_members;
use crate::update::decision::Action;
use crate::update::editor::DocumentEditor;
use crate::versioning::{ValueInterval, WriteVersion, create_past_value};
use crate::{RawField, get_top_level_name, iterate_fields, push_field};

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
        values.retain(|(name, _)| !self.editor.may_have_keys_below(name));
        values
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
