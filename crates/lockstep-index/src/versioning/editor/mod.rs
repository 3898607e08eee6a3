//! A document under modification, whose top-level fields have versions.

mod fields;
mod undo;

use std::borrow::Cow;
use std::collections::HashMap;

use lockstep_types::{ApiError, ErrorCode};

use self::fields::{
    Field, Fields, KeyIndex, Node, find_dotted_keys, list_shadowed_keys, locate_field,
    parse_fields, set_nested_value, write_fields,
};
pub(super) use self::fields::{FieldChange, Shadowing, has_nested_path, visit_nested_paths};
use super::stored::{ValueKind, WriteVersion};
use crate::{RawField, iterate_parent_paths};

pub(super) struct DocumentEditor<'a> {
    fields: Fields<'a>,
    pub has_dotted_keys: bool,
    /// Whether an update has entered an object, which can take the document past a limit.
    pub has_nested_changes: bool,
    /// The keys by their lower-case form, once an update has added one.
    keys_by_lowercase: Option<HashMap<String, &'a str>>,
    key_index: KeyIndex<'a>,
    /// The top-level dotted keys that no update of a parent removes.
    pub pinned_keys: foldhash::HashSet<&'a str>,
}

impl<'a> DocumentEditor<'a> {
    pub fn new(document: &'a str, versions: impl Iterator<Item = WriteVersion>) -> Self {
        let fields = parse_fields(document, versions);
        let has_dotted_keys = fields.keys().any(|key| key.contains('.'));
        Self {
            fields,
            has_dotted_keys,
            has_nested_changes: false,
            keys_by_lowercase: None,
            key_index: KeyIndex::default(),
            pinned_keys: Default::default(),
        }
    }

    pub fn iterate_versions(&self) -> impl Iterator<Item = WriteVersion> {
        self.fields.values().filter(|field| field.is_present()).map(|field| field.version)
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = (&'a str, WriteVersion)> {
        let fields = self.fields.iter().filter(|(_, field)| field.is_present());
        fields.map(|(key, field)| (*key, field.version))
    }

    /// Includes the dotted keys that an update has removed.
    pub fn get_field_count(&self) -> usize {
        self.fields.len()
    }

    pub fn get_version(&self, key: &str) -> Option<WriteVersion> {
        self.fields.get(key).filter(|field| field.is_present()).map(|field| field.version)
    }

    pub fn set_version(&mut self, key: &str, version: WriteVersion) {
        self.fields.get_mut(key).into_iter().for_each(|field| field.version = version);
    }

    /// `key` must be present.
    pub fn read_value(&self, key: &str) -> Cow<'a, str> {
        self.fields[key].read_value()
    }

    pub fn has_object(&self, key: &str) -> bool {
        self.fields.get(key).is_some_and(Field::is_object)
    }

    pub fn write_json(&self, output: &mut String) {
        write_fields(&self.fields, output);
    }

    /// Removes the fields that are not newer than `version`.
    pub fn remove_fields(&mut self, version: WriteVersion) {
        self.fields.retain(|_, field| field.version > version && field.is_present());
        self.keys_by_lowercase = None;
        self.key_index = KeyIndex::default();
    }

    /// Replaces the fields that are not newer than `version`. Calls `on_kept` with the others' keys.
    /// Those stay as they are, or are merged as in cluster version 2 if `get_shadowing` returns `None`.
    pub fn replace_fields(
        &mut self,
        document: &'a str,
        version: WriteVersion,
        get_shadowing: impl Fn(&str) -> Option<Shadowing>,
        mut on_kept: impl FnMut(&str),
    ) {
        self.remove_fields(version);
        let newer = std::mem::replace(self, Self::new(document, std::iter::repeat(version)));
        self.has_nested_changes = newer.has_nested_changes;
        self.pinned_keys = newer.pinned_keys;
        for (key, field) in newer.fields {
            on_kept(key);
            if let Some(shadowing) = get_shadowing(key) {
                self.restore_field((key, field), version, shadowing);
                continue;
            }
            let is_merged = matches!(field.node, Node::Json(value)
                if self.set_field(RawField { key, value }, field.version, Shadowing::Version2, |_| {}).is_ok());
            if !is_merged {
                self.key_index.insert_field(&mut self.fields, key, field);
            }
        }
    }

    /// Fails if `key` is new and differs only in case from a key that is not `is_in_update`.
    pub fn check_key_case(
        &mut self,
        key: &str,
        is_in_update: impl FnOnce(&str) -> bool,
    ) -> Result<(), ApiError> {
        if self.fields.contains_key(key) {
            return Ok(());
        }
        let keys = self.keys_by_lowercase.get_or_insert_with(|| {
            self.fields.keys().map(|key| (key.to_lowercase(), *key)).collect()
        });
        match keys.get(&key.to_lowercase()) {
            Some(stored) if !is_in_update(stored) => Err(create_case_error(key, stored)),
            _ => Ok(()),
        }
    }

    /// Fails if the dotted `key` is new, and it or a parent differs only in case from a stored path
    /// that is not `is_in_update`. A parent without nested keys is another column of a flat table.
    pub fn check_path_case(
        &mut self,
        key: &str,
        is_in_update: impl Fn(&str) -> bool,
    ) -> Result<(), ApiError> {
        let (mut fields, mut key_index, mut rest) = (&mut self.fields, &mut self.key_index, key);
        while let Some(location) = locate_field(fields, rest).transpose() {
            // `set_field` rejects a path through an array, unless the write is outdated.
            let Ok((index, Some(nested_key))) = location else { return Ok(()) };
            ((fields, key_index), rest) = (fields[index].enter_object(), nested_key);
        }
        let prefix = &key[..key.len() - rest.len()];
        for name in iterate_parent_paths(rest).chain([rest]).filter(|it| !fields.contains_key(it)) {
            let index = key_index.find_ignoring_case(fields, name);
            if let Some((stored, field)) = index.and_then(|index| fields.get_index(index))
                && (name == rest || field.has_nested_keys())
                && let stored_path = format!("{prefix}{stored}")
                && !is_in_update(&stored_path)
            {
                return Err(create_case_error(&format!("{prefix}{name}"), &stored_path));
            }
        }
        Ok(())
    }

    /// Moves the value of each dotted key into the object that also has its path.
    pub fn merge_duplicate_paths(&mut self, version: WriteVersion) -> Result<(), ApiError> {
        let (mut indexes, mut duplicates) = (Vec::new(), Vec::new());
        // This rule selects only the keys whose paths an object has.
        let shadowing = Shadowing::Version2;
        for (&key, field) in &self.fields {
            let value = field.read_value();
            find_dotted_keys(&self.fields, &mut key.to_owned(), &value, shadowing, &mut indexes);
        }
        for index in indexes {
            if let Some((&key, field)) = self.fields.get_index_mut(index)
                && let Node::Json(value) = std::mem::replace(&mut field.node, Node::Removed)
            {
                duplicates.push(RawField { key, value });
            }
        }
        duplicates.sort_by_key(|field| field.key.len());
        for field in duplicates {
            self.set_field(field, version, shadowing, |_| {})?;
        }
        Ok(())
    }

    /// Returns the outdated change if the dotted key of `field` leads through an array, and that array
    /// is above `version` or the key `is_removed` by a newer write.
    pub fn find_change_below_newer_array(
        &mut self,
        field: RawField<'a>,
        version: WriteVersion,
        is_removed: bool,
    ) -> Option<FieldChange<'a, '_>> {
        let mut parents = iterate_parent_paths(field.key).rev();
        let index = parents.find_map(|parent| {
            let index = self.fields.get_index_of(parent)?;
            (self.fields[index].get_kind() != ValueKind::Scalar).then_some(index)
        })?;
        let is_outdated = (is_removed || self.fields[index].version > version)
            && self.find_kind(field.key).is_none();
        is_outdated.then(|| FieldChange {
            field,
            version,
            stored: self.fields.get_index(index).map(|(key, field)| (*key, field)),
            is_outdated,
            has_shadowed_keys: false,
            old_kind: ValueKind::Absent,
            removed_keys: Vec::new(),
            shadowing: Shadowing::ObjectsAndArrays,
        })
    }

    /// Applies one member of an update. Returns `false` if the stored field is newer.
    pub fn set_field(
        &mut self,
        RawField { key, value }: RawField<'a>,
        version: WriteVersion,
        shadowing: Shadowing,
        on_change: impl FnOnce(FieldChange<'a, '_>),
    ) -> Result<bool, ApiError> {
        let location = locate_field(&self.fields, key)?;
        let mut shadowed = Vec::new();
        if self.has_dotted_keys {
            let object = (&self.fields, &mut self.key_index);
            shadowed = list_shadowed_keys(object, RawField { key, value }, shadowing);
            shadowed.retain(|&index| !self.pinned_keys.contains(self.fields.keys()[index]));
        }
        let mut changed = location.iter().map(|(index, _)| index).chain(&shadowed);
        let is_outdated = changed.any(|&index| self.fields[index].version > version);
        let old_kind = match location {
            Some((index, None)) => Some(self.fields[index].get_kind()),
            Some(_) if !is_outdated => self.find_kind(key),
            _ => None,
        };
        let removed_keys = match is_outdated {
            true => Vec::new(),
            false => self.list_removed_keys(RawField { key, value }, shadowing),
        };
        let stored = location.and_then(|(index, _)| self.fields.get_index(index));
        on_change(FieldChange {
            field: RawField { key, value },
            version,
            stored: stored.map(|(key, field)| (*key, field)),
            is_outdated,
            has_shadowed_keys: shadowed.iter().any(|&index| self.fields[index].is_present()),
            old_kind: old_kind.unwrap_or(ValueKind::Absent),
            removed_keys,
            shadowing,
        });
        if is_outdated {
            return Ok(false);
        }
        shadowed.into_iter().for_each(|index| self.fields[index].node = Node::Removed);
        match location {
            Some((index, Some(rest))) => {
                self.has_nested_changes = true;
                self.fields[index].version = version;
                self.fields[index].has_changed_members = true;
                set_nested_value(self.fields[index].enter_object(), rest, value, shadowing)?;
            }
            Some((index, None)) => self.fields[index] = Field::new(value, version),
            None => self.insert_flat_field(RawField { key, value }, version),
        }
        Ok(true)
    }
}

pub(crate) fn create_case_error(name: &str, existing_name: &str) -> ApiError {
    let message = format!(
        "The attribute `{name}` differs from the existing `{existing_name}` only in case, and would \
         be stored beside it. Rename it, or send both if they are distinct."
    );
    ApiError::new(ErrorCode::InvalidDocumentUpdate, message)
}
