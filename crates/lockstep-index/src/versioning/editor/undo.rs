//! The operations of a [`DocumentEditor`] that undo updates and apply them again.

use itertools::Itertools;

use super::DocumentEditor;
use super::fields::{Field, Fields, KeyIndex, Node, Shadowing, list_shadowed_keys, locate_field};
use crate::versioning::stored::{RemovedKey, ValueKind, WriteVersion};
use crate::{RawField, get_top_level_name, iterate_parent_paths};

impl Node<'_> {
    fn from_kind(kind: ValueKind) -> Self {
        match kind {
            ValueKind::Absent => Self::Removed,
            ValueKind::Scalar => Self::Json("null"),
            ValueKind::Array => Self::Json("[]"),
            ValueKind::Object => Self::Json("{}"),
        }
    }
}

impl<'a> Field<'a> {
    /// Returns the value without the changes that dotted keys have made in this editor.
    pub fn get_written_value(&self) -> &'a str {
        match self.node {
            Node::Json(json) | Node::Object(.., json) => json,
            Node::Removed => "null",
        }
    }

    pub(super) fn get_kind(&self) -> ValueKind {
        match self.get_written_value().as_bytes().first() {
            Some(b'{') => ValueKind::Object,
            Some(b'[') => ValueKind::Array,
            _ => ValueKind::Scalar,
        }
    }
}

impl<'a> DocumentEditor<'a> {
    /// Returns the field that an update of `key` replaces, or else the result of [`Self::find_kind`].
    fn find_field(&mut self, key: &str) -> Result<&mut Field<'a>, Option<ValueKind>> {
        let (mut fields, mut rest) = (&mut self.fields, key);
        loop {
            match locate_field(fields, rest).map_err(|_| None)? {
                Some((index, None)) => return Ok(&mut fields[index]),
                Some((index, Some(nested_key))) => {
                    (fields, rest) = (fields[index].enter_object().0, nested_key);
                }
                None if rest == key || fields.contains_key(get_top_level_name(rest)) => {
                    return Err(Some(ValueKind::Absent));
                }
                None => return Err(Some(ValueKind::Object)),
            }
        }
    }

    /// Returns `None` if `key` leads through an array.
    pub fn find_kind(&mut self, key: &str) -> Option<ValueKind> {
        self.find_field(key).map_or_else(|kind| kind, |field| Some(field.get_kind()))
    }

    pub fn get_position(&self, key: &str) -> Option<usize> {
        self.fields.get_index_of(key)
    }

    pub fn has_value(&mut self, key: &str) -> bool {
        self.find_field(key).is_ok()
    }

    /// Whether the field that an update of `field.key` replaces already has `field.value`.
    pub fn has_field(&mut self, field: RawField) -> bool {
        self.find_field(field.key).is_ok_and(|stored| stored.read_value() == field.value)
    }

    /// Returns the top-level field that an update of `key` replaces or leads into, with its key.
    pub fn find_top_level_field(&self, key: &str) -> Option<(&'a str, &Field<'a>)> {
        let (index, _) = locate_field(&self.fields, key).ok()??;
        self.fields.get_index(index).map(|(key, field)| (*key, field))
    }

    pub fn may_have_keys_below(&mut self, parent: &str) -> bool {
        self.has_dotted_keys
            && self.key_index.iterate_dotted_keys(&self.fields, parent).next().is_some()
    }

    /// Lists the top-level dotted keys below `parent`. Some may have been removed in this editor.
    pub fn list_keys_below(&mut self, parent: &str) -> Vec<&'a str> {
        if !self.has_dotted_keys {
            return Vec::new();
        }
        let indexes = self.key_index.iterate_dotted_keys(&self.fields, parent);
        indexes.map(|index| self.fields.keys()[index]).collect()
    }

    /// Replaces the value of `key` with a placeholder of `kind`. The key keeps its position.
    pub fn revert_value(&mut self, key: &str, kind: ValueKind) {
        if let Ok(field) = self.find_field(key) {
            field.node = Node::from_kind(kind);
        }
    }

    /// Visits the document and the objects that `key` leads into, each with the rest of `key`.
    fn visit_objects(
        &mut self,
        mut key: &str,
        mut visit: impl FnMut(&mut Fields<'a>, &mut KeyIndex<'a>, &str),
    ) {
        let (mut fields, mut key_index) = (&mut self.fields, &mut self.key_index);
        loop {
            visit(fields, key_index, key);
            let Ok(Some((index, Some(rest)))) = locate_field(fields, key) else { return };
            ((fields, key_index), key) = (fields[index].enter_object(), rest);
        }
    }

    /// Whether `key` is stored as a dotted key beside an object that it would lead into.
    pub fn is_beside_object(&mut self, key: &str) -> bool {
        let mut is_beside_object = false;
        self.visit_objects(key, |fields, _, rest| {
            is_beside_object |= fields.get(rest).is_some_and(Field::is_present)
                && iterate_parent_paths(rest)
                    .any(|it| fields.get(it).is_some_and(Field::is_object));
        });
        is_beside_object
    }

    /// Lists the keys that `field` removes if it is an array, with their values and versions.
    pub(super) fn list_removed_keys(
        &mut self,
        RawField { key, value }: RawField,
        shadowing: Shadowing,
    ) -> Vec<(RemovedKey<&'a str>, &'a str, WriteVersion)> {
        let mut removed_keys = Vec::new();
        if value.starts_with('[')
            && shadowing == Shadowing::ObjectsAndArrays
            && (self.has_dotted_keys || key.contains('.'))
        {
            self.visit_objects(key, |fields, key_index, rest| {
                let indexes = list_shadowed_keys(
                    (fields, key_index),
                    RawField { key: rest, value },
                    shadowing,
                );
                for index in
                    indexes.into_iter().unique().filter(|&index| fields[index].is_present())
                {
                    let (prefix_length, field) = (key.len() - rest.len(), &fields[index]);
                    let removed = RemovedKey {
                        prefix_length,
                        key: fields.keys()[index],
                        kind: field.get_kind(),
                    };
                    removed_keys.push((removed, field.get_written_value(), field.version));
                }
            });
        }
        removed_keys.retain(|(it, ..)| it.prefix_length > 0 || !self.pinned_keys.contains(it.key));
        removed_keys
    }

    /// Adds placeholders at `version` for the `removed_keys` of the array `key`.
    pub fn restore_keys(
        &mut self,
        key: &str,
        removed_keys: &[RemovedKey<&'a str>],
        version: WriteVersion,
    ) {
        self.has_dotted_keys |= !removed_keys.is_empty();
        self.visit_objects(key, |fields, key_index, rest| {
            for removed in
                removed_keys.iter().filter(|it| it.prefix_length == key.len() - rest.len())
            {
                if !fields.get(removed.key).is_some_and(Field::is_present) {
                    let field = Field {
                        node: Node::from_kind(removed.kind),
                        version,
                        has_changed_members: false,
                    };
                    key_index.insert_field(fields, removed.key, field);
                }
            }
        });
    }

    /// Stores `field` at the top level, whatever its parents hold.
    pub fn insert_flat_field(&mut self, field: RawField<'a>, version: WriteVersion) {
        self.insert_top_level_field(field.key, Field::new(field.value, version));
    }

    /// Removes the top-level field `key` if it has `version`.
    pub fn remove_flat_field(&mut self, key: &str, version: WriteVersion) {
        if self.get_version(key) == Some(version) {
            self.revert_value(key, ValueKind::Absent);
        }
    }

    fn insert_top_level_field(&mut self, key: &'a str, field: Field<'a>) {
        self.has_dotted_keys |= key.contains('.');
        self.key_index.insert_field(&mut self.fields, key, field);
    }

    /// Adds a `field` that outlasts a replacement at `version`. It removes only keys of that version.
    pub(super) fn restore_field(
        &mut self,
        (key, field): (&'a str, Field<'a>),
        version: WriteVersion,
        shadowing: Shadowing,
    ) {
        if self.has_dotted_keys {
            let (object, value) = ((&self.fields, &mut self.key_index), &field.read_value());
            for index in list_shadowed_keys(object, RawField { key, value }, shadowing) {
                if self.fields[index].version <= version
                    && !self.pinned_keys.contains(self.fields.keys()[index])
                {
                    self.fields[index].node = Node::Removed;
                }
            }
        }
        self.insert_top_level_field(key, field);
    }

    /// Orders the fields by their first occurrence in `keys`. The other fields follow.
    pub fn sort_fields<'k>(&mut self, keys: impl Iterator<Item = &'k str>) {
        let keys = indexmap::IndexSet::<_, foldhash::fast::RandomState>::from_iter(keys);
        self.fields.sort_by_cached_key(|key, _| keys.get_index_of(*key).unwrap_or(usize::MAX));
        self.key_index = KeyIndex::default();
    }
}
