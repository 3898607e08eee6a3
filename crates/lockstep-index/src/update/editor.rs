//! A document under modification, whose top-level fields have versions.

mod key_index;
mod undo;

use std::borrow::Cow;
use std::collections::HashMap;

use indexmap::IndexMap;
use lockstep_types::{ApiError, ErrorCode};

use self::key_index::KeyIndex;
use crate::versioning::{MAX_PAST_VALUE_BYTES, RemovedKey, ValueKind, WriteVersion};
use crate::{RawField, iterate_fields, iterate_members, iterate_parent_paths, strip_parent_path};

/// By escaped key.
type Fields<'a> = IndexMap<&'a str, Field<'a>, foldhash::fast::RandomState>;

/// An object is parsed only when an update enters it.
enum Node<'a> {
    Json(&'a str),
    /// With the JSON that it was parsed from.
    Object(Box<Fields<'a>>, Box<KeyIndex<'a>>, &'a str),
    Removed,
}

pub(super) struct Field<'a> {
    node: Node<'a>,
    /// Unused below the top level.
    pub version: WriteVersion,
    /// Whether a dotted key has changed `node`. Unused below the top level.
    has_changed_members: bool,
}

/// Which stored keys such as `price.net` a new value of `price` removes. Other values than those
/// named here remove none, because a flat table can have both columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shadowing {
    /// An object removes the top-level keys whose paths it has.
    Version2,
    /// An object removes all.
    Objects,
    /// An array also removes those whose paths it has.
    ObjectsAndArrays,
}

/// One member of an update, before it is applied.
pub(super) struct FieldChange<'a, 'b> {
    pub field: RawField<'a>,
    pub version: WriteVersion,
    /// The top-level field that the member replaces or leads into, with its key.
    pub stored: Option<(&'a str, &'b Field<'a>)>,
    pub is_outdated: bool,
    /// Whether the member replaces top-level dotted keys.
    pub has_shadowed_keys: bool,
    /// Of the value that the member replaces, unless it is outdated.
    pub old_kind: ValueKind,
    /// The keys that an array removes, with their values and versions.
    pub removed_keys: Vec<(RemovedKey<&'a str>, &'a str, WriteVersion)>,
    pub shadowing: Shadowing,
}

impl<'a> FieldChange<'a, '_> {
    pub fn get_top_level_key(&self) -> &'a str {
        self.stored.map_or(self.field.key, |(key, _)| key)
    }
}

impl<'a> Field<'a> {
    fn read_value(&self) -> Cow<'a, str> {
        match &self.node {
            Node::Json(json) => Cow::Borrowed(json),
            Node::Removed => Cow::Borrowed("null"),
            Node::Object(fields, ..) => {
                let mut json = String::new();
                write_fields(fields, &mut json);
                Cow::Owned(json)
            }
        }
    }

    /// Takes bounded time, and so returns `None` for a large object that has changed in this editor.
    pub fn copy_value(&self) -> Option<Cow<'a, str>> {
        match self.has_changed_members {
            true => self.subtract_length(MAX_PAST_VALUE_BYTES).map(|_| self.read_value()),
            false => Some(self.get_written_value().into()),
        }
    }

    /// Subtracts a lower bound of the length of the value from `limit`.
    fn subtract_length(&self, limit: usize) -> Option<usize> {
        match &self.node {
            Node::Json(json) => limit.checked_sub(json.len()),
            Node::Removed => Some(limit),
            Node::Object(fields, ..) => fields.iter().try_fold(limit, |limit, (key, field)| {
                field.subtract_length(limit.checked_sub(key.len())?)
            }),
        }
    }

    fn new(json: &'a str, version: WriteVersion) -> Self {
        Self { node: Node::Json(json), version, has_changed_members: false }
    }

    fn is_present(&self) -> bool {
        !matches!(self.node, Node::Removed)
    }

    fn is_object(&self) -> bool {
        match self.node {
            Node::Json(json) => json.starts_with('{'),
            Node::Object(..) => true,
            Node::Removed => false,
        }
    }

    fn has_nested_keys(&self) -> bool {
        self.is_object() || matches!(self.node, Node::Json(json) if json.starts_with("[{"))
    }

    fn enter_object(&mut self) -> (&mut Fields<'a>, &mut KeyIndex<'a>) {
        if let Node::Json(json) = self.node {
            let fields = parse_fields(json, std::iter::repeat(self.version));
            self.node = Node::Object(Box::new(fields), Box::default(), json);
        }
        let Node::Object(fields, key_index, _) = &mut self.node else {
            unreachable!("the field is an object")
        };
        (fields, key_index)
    }
}

fn parse_fields(object: &str, versions: impl Iterator<Item = WriteVersion>) -> Fields<'_> {
    let mut fields = Fields::with_capacity_and_hasher(16, Default::default());
    let pairs = iterate_fields(object).zip(versions);
    fields.extend(pairs.map(|(field, version)| (field.key, Field::new(field.value, version))));
    fields
}

/// Finds the field that an update of `key` changes: the one with that key, or else the innermost
/// object that the dotted key leads into. Returns its index and the rest of the key.
fn locate_field<'k>(
    fields: &Fields,
    key: &'k str,
) -> Result<Option<(usize, Option<&'k str>)>, ApiError> {
    if let Some((index, ..)) = fields.get_full(key).filter(|entry| entry.2.is_present()) {
        return Ok(Some((index, None)));
    }
    for parent in iterate_parent_paths(key).rev() {
        let Some((index, _, field)) = fields.get_full(parent) else { continue };
        match field.node {
            Node::Json(json) if json.starts_with('[') => {
                let message = format!(
                    "The update of `{key}` leads through the array `{parent}`, so it does not say \
                     which element to change. Send the whole array."
                );
                return Err(ApiError::new(ErrorCode::InvalidDocumentUpdate, message));
            }
            Node::Json(json) if !json.starts_with('{') => {}
            Node::Removed => {}
            Node::Json(_) | Node::Object(..) => {
                return Ok(Some((index, Some(&key[parent.len() + 1..]))));
            }
        }
    }
    Ok(None)
}

/// Lists the indexes of the dotted keys in `fields` that `field` removes.
fn list_shadowed_keys<'a>(
    (fields, key_index): (&Fields<'a>, &mut KeyIndex<'a>),
    RawField { key, value }: RawField,
    shadowing: Shadowing,
) -> Vec<usize> {
    let mut indexes = Vec::new();
    match (value.as_bytes().first(), shadowing) {
        (Some(b'{'), Shadowing::Version2) | (Some(b'['), Shadowing::ObjectsAndArrays) => {
            find_dotted_keys(fields, &mut key.to_owned(), value, shadowing, &mut indexes);
            // In cluster version 2, the version of a removed key can make `field` outdated.
            indexes.retain(|&index| shadowing == Shadowing::Version2 || fields[index].is_present());
        }
        (Some(b'{'), _) => indexes = key_index.list_dotted_keys(fields, key),
        _ => {}
    }
    indexes
}

/// Collects the keys such as `price.net` that spell a path in `value`, which is at `path`. Keeping
/// them would give the path two values.
fn find_dotted_keys(
    fields: &Fields,
    path: &mut String,
    value: &str,
    shadowing: Shadowing,
    indexes: &mut Vec<usize>,
) {
    visit_nested_paths(path, value, shadowing, &mut |path| {
        indexes.extend(fields.get_index_of(path))
    });
}

/// Visits the dotted paths in `value`, which is at `path`. `shadowing` selects whether arrays count.
pub(super) fn visit_nested_paths(
    path: &mut String,
    value: &str,
    shadowing: Shadowing,
    visit: &mut impl FnMut(&str),
) {
    if value.starts_with('{') {
        let parent_length = path.len();
        for field in iterate_fields(value) {
            path.extend([".", field.key]);
            visit(path);
            visit_nested_paths(path, field.value, shadowing, visit);
            path.truncate(parent_length);
        }
    } else if value.starts_with('[') && shadowing == Shadowing::ObjectsAndArrays {
        for element in iterate_members(value) {
            visit_nested_paths(path, element, shadowing, visit);
        }
    }
}

/// Whether the JSON `value`, or one of its elements, has the escaped dotted `path`.
pub(super) fn has_nested_path(value: &str, path: &str) -> bool {
    match value.as_bytes().first() {
        Some(b'[') => iterate_members(value).any(|element| has_nested_path(element, path)),
        Some(b'{') => iterate_fields(value).any(|RawField { key, value }| {
            key == path || strip_parent_path(path, key).is_some_and(|it| has_nested_path(value, it))
        }),
        _ => false,
    }
}

/// Sets the dotted `key` below the top level, and creates the objects that it names.
fn set_nested_value<'a>(
    (fields, key_index): (&mut Fields<'a>, &mut KeyIndex<'a>),
    key: &'a str,
    value: &'a str,
    shadowing: Shadowing,
) -> Result<(), ApiError> {
    if shadowing != Shadowing::Version2 {
        for index in list_shadowed_keys((fields, key_index), RawField { key, value }, shadowing) {
            fields[index].node = Node::Removed;
        }
    }
    let (field, rest) = match (locate_field(fields, key)?, key.split_once('.')) {
        (Some((index, Some(rest))), _) => (&mut fields[index], rest),
        (None, Some((name, rest))) if !fields.contains_key(name) => {
            (fields.entry(name).or_insert(Field::new("{}", WriteVersion::LOWEST)), rest)
        }
        _ => {
            key_index.insert_field(fields, key, Field::new(value, WriteVersion::LOWEST));
            return Ok(());
        }
    };
    set_nested_value(field.enter_object(), rest, value, shadowing)
}

fn write_fields(fields: &Fields, output: &mut String) {
    let mut opening = "{\"";
    for (key, field) in fields.iter().filter(|(_, field)| field.is_present()) {
        output.extend([std::mem::replace(&mut opening, ",\""), key, "\":"]);
        match &field.node {
            Node::Json(json) => output.push_str(json),
            Node::Object(fields, ..) => write_fields(fields, output),
            Node::Removed => {}
        }
    }
    output.push_str(if opening == "{\"" { "{}" } else { "}" });
}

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

pub(super) fn create_case_error(name: &str, existing_name: &str) -> ApiError {
    let message = format!(
        "The attribute `{name}` differs from the existing `{existing_name}` only in case, and would \
         be stored beside it. Rename it, or send both if they are distinct."
    );
    ApiError::new(ErrorCode::InvalidDocumentUpdate, message)
}
