//! The parsed objects of a document, and the rules by which a dotted key enters or removes a field.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;

use indexmap::IndexMap;
use lockstep_types::{ApiError, ErrorCode};

use crate::versioning::stored::{MAX_PAST_VALUE_BYTES, RemovedKey, ValueKind, WriteVersion};
use crate::{RawField, iterate_fields, iterate_members, iterate_parent_paths, strip_parent_path};

/// By escaped key.
pub(super) type Fields<'a> = IndexMap<&'a str, Field<'a>, foldhash::fast::RandomState>;

/// An object is parsed only when an update enters it.
pub(super) enum Node<'a> {
    Json(&'a str),
    /// With the JSON that it was parsed from.
    Object(Box<Fields<'a>>, Box<KeyIndex<'a>>, &'a str),
    Removed,
}

pub(in crate::versioning) struct Field<'a> {
    pub(super) node: Node<'a>,
    /// Unused below the top level.
    pub version: WriteVersion,
    /// Whether a dotted key has changed `node`. Unused below the top level.
    pub(super) has_changed_members: bool,
}

/// Which stored keys such as `price.net` a new value of `price` removes. Other values than those
/// named here remove none, because a flat table can have both columns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::versioning) enum Shadowing {
    /// An object removes the top-level keys whose paths it has.
    Version2,
    /// An object removes all.
    Objects,
    /// An array also removes those whose paths it has.
    ObjectsAndArrays,
}

/// One member of an update, before it is applied.
pub(in crate::versioning) struct FieldChange<'a, 'b> {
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
    pub(super) fn read_value(&self) -> Cow<'a, str> {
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

    pub(super) fn new(json: &'a str, version: WriteVersion) -> Self {
        Self { node: Node::Json(json), version, has_changed_members: false }
    }

    pub(super) fn is_present(&self) -> bool {
        !matches!(self.node, Node::Removed)
    }

    pub(super) fn is_object(&self) -> bool {
        match self.node {
            Node::Json(json) => json.starts_with('{'),
            Node::Object(..) => true,
            Node::Removed => false,
        }
    }

    pub(super) fn has_nested_keys(&self) -> bool {
        self.is_object() || matches!(self.node, Node::Json(json) if json.starts_with("[{"))
    }

    pub(super) fn enter_object(&mut self) -> (&mut Fields<'a>, &mut KeyIndex<'a>) {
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

pub(super) fn parse_fields(
    object: &str,
    versions: impl Iterator<Item = WriteVersion>,
) -> Fields<'_> {
    let mut fields = Fields::with_capacity_and_hasher(16, Default::default());
    let pairs = iterate_fields(object).zip(versions);
    fields.extend(pairs.map(|(field, version)| (field.key, Field::new(field.value, version))));
    fields
}

/// Finds the field that an update of `key` changes: the one with that key, or else the innermost
/// object that the dotted key leads into. Returns its index and the rest of the key.
pub(super) fn locate_field<'k>(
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
pub(super) fn list_shadowed_keys<'a>(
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
pub(super) fn find_dotted_keys(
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
pub(in crate::versioning) fn visit_nested_paths(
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
pub(in crate::versioning) fn has_nested_path(value: &str, path: &str) -> bool {
    match value.as_bytes().first() {
        Some(b'[') => iterate_members(value).any(|element| has_nested_path(element, path)),
        Some(b'{') => iterate_fields(value).any(|RawField { key, value }| {
            key == path || strip_parent_path(path, key).is_some_and(|it| has_nested_path(value, it))
        }),
        _ => false,
    }
}

/// Sets the dotted `key` below the top level, and creates the objects that it names.
pub(super) fn set_nested_value<'a>(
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

pub(super) fn write_fields(fields: &Fields, output: &mut String) {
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

/// Finds the keys of an object by prefix or in another case, without a scan for each lookup.
/// Built on demand. It must be reset when an entry leaves its [`Fields`].
#[derive(Default)]
pub(super) struct KeyIndex<'a> {
    indexed_count: usize,
    /// May lack removed keys.
    indexes_by_key: BTreeMap<&'a str, usize>,
    indexes_by_lowercase: HashMap<String, usize, foldhash::fast::RandomState>,
}

impl<'a> KeyIndex<'a> {
    fn add_new_keys(&mut self, fields: &Fields<'a>) {
        for (key, index) in fields[self.indexed_count..].keys().zip(self.indexed_count..) {
            self.indexes_by_key.insert(key, index);
            self.indexes_by_lowercase.entry(key.to_lowercase()).or_insert(index);
        }
        self.indexed_count = fields.len();
    }

    /// Sets `key`, which may have been removed.
    pub fn insert_field(&mut self, fields: &mut Fields<'a>, key: &'a str, field: Field<'a>) {
        let (index, _) = fields.insert_full(key, field);
        if index < self.indexed_count {
            self.indexes_by_key.insert(key, index);
        }
    }

    /// Iterates over the indexes of the keys that begin with `parent` and a dot. Some may be removed.
    pub fn iterate_dotted_keys(
        &mut self,
        fields: &Fields<'a>,
        parent: &str,
    ) -> impl Iterator<Item = usize> {
        self.add_new_keys(fields);
        // `/` follows `.` in ASCII.
        let (start, end) = (format!("{parent}."), format!("{parent}/"));
        let bounds = (Bound::Included(&*start), Bound::Excluded(&*end));
        self.indexes_by_key.range::<str, _>(bounds).map(|(_, index)| *index)
    }

    /// Lists the indexes of the present keys that begin with `parent` and a dot.
    pub fn list_dotted_keys(&mut self, fields: &Fields<'a>, parent: &str) -> Vec<usize> {
        let indexes = self.iterate_dotted_keys(fields, parent);
        let (present, removed): (Vec<_>, _) =
            indexes.partition(|&index| fields[index].is_present());
        for index in removed {
            self.indexes_by_key.remove(fields.keys()[index]);
        }
        present
    }

    /// Returns the index of the first key that equals `key` in lower case, if it is present.
    pub fn find_ignoring_case(&mut self, fields: &Fields<'a>, key: &str) -> Option<usize> {
        self.add_new_keys(fields);
        let index = *self.indexes_by_lowercase.get(&key.to_lowercase())?;
        fields[index].is_present().then_some(index)
    }
}
