//! A document under modification, whose top-level fields have versions.

use std::borrow::Cow;
use std::collections::HashMap;

use indexmap::IndexMap;
use lockstep_types::{ApiError, ErrorCode};

use crate::versioning::{MAX_PAST_VALUE_BYTES, PastValue, WriteVersion};
use crate::{RawField, iterate_fields, iterate_parent_paths};

/// By escaped key.
type Fields<'a> = IndexMap<&'a str, Field<'a>, foldhash::fast::RandomState>;

/// An object is parsed only when an update enters it.
enum Node<'a> {
    Json(&'a str),
    Object(Box<Fields<'a>>),
    Removed,
}

pub(super) struct Field<'a> {
    node: Node<'a>,
    /// Unused below the top level.
    pub version: WriteVersion,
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
}

impl<'a> Field<'a> {
    fn read_value(&self) -> Cow<'a, str> {
        match &self.node {
            Node::Json(json) => Cow::Borrowed(json),
            Node::Removed => Cow::Borrowed("null"),
            Node::Object(fields) => {
                let mut json = String::new();
                write_fields(fields, &mut json);
                Cow::Owned(json)
            }
        }
    }

    /// Takes bounded time, whatever the size of the value.
    pub fn copy_value(&self) -> PastValue {
        match self.subtract_length(MAX_PAST_VALUE_BYTES) {
            Some(_) => PastValue::from_json(&self.read_value()),
            None => PastValue::Unknown,
        }
    }

    /// Subtracts a lower bound of the length of the value from `limit`.
    fn subtract_length(&self, limit: usize) -> Option<usize> {
        match &self.node {
            Node::Json(json) => limit.checked_sub(json.len()),
            Node::Removed => Some(limit),
            Node::Object(fields) => fields.iter().try_fold(limit, |limit, (key, field)| {
                field.subtract_length(limit.checked_sub(key.len())?)
            }),
        }
    }

    fn new(json: &'a str, version: WriteVersion) -> Self {
        Self { node: Node::Json(json), version }
    }

    fn is_present(&self) -> bool {
        !matches!(self.node, Node::Removed)
    }

    fn enter_object(&mut self) -> &mut Fields<'a> {
        if let Node::Json(json) = self.node {
            self.node = Node::Object(Box::new(parse_fields(json, std::iter::repeat(self.version))));
        }
        let Node::Object(fields) = &mut self.node else { unreachable!("the field is an object") };
        fields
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
            Node::Json(_) | Node::Object(_) => {
                return Ok(Some((index, Some(&key[parent.len() + 1..]))));
            }
        }
    }
    Ok(None)
}

/// Sets the dotted `key` below the top level, and creates the objects that it names.
fn set_nested_value<'a>(
    fields: &mut Fields<'a>,
    key: &'a str,
    value: &'a str,
) -> Result<(), ApiError> {
    let (field, rest) = match (locate_field(fields, key)?, key.split_once('.')) {
        (Some((index, Some(rest))), _) => (&mut fields[index], rest),
        (None, Some((name, rest))) if !fields.contains_key(name) => {
            (fields.entry(name).or_insert(Field::new("{}", WriteVersion::LOWEST)), rest)
        }
        _ => {
            fields.insert(key, Field::new(value, WriteVersion::LOWEST));
            return Ok(());
        }
    };
    set_nested_value(field.enter_object(), rest, value)
}

fn write_fields(fields: &Fields, output: &mut String) {
    let mut opening = "{\"";
    for (key, field) in fields.iter().filter(|(_, field)| field.is_present()) {
        output.extend([std::mem::replace(&mut opening, ",\""), key, "\":"]);
        match &field.node {
            Node::Json(json) => output.push_str(json),
            Node::Object(fields) => write_fields(fields, output),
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
}

impl<'a> DocumentEditor<'a> {
    pub fn new(document: &'a str, versions: impl Iterator<Item = WriteVersion>) -> Self {
        let fields = parse_fields(document, versions);
        let has_dotted_keys = fields.keys().any(|key| key.contains('.'));
        Self { fields, has_dotted_keys, has_nested_changes: false, keys_by_lowercase: None }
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

    /// Removes and returns the top-level dotted keys above `version` that satisfy `predicate`.
    pub fn extract_dotted_keys(
        &mut self,
        version: WriteVersion,
        predicate: impl Fn(&str) -> bool,
    ) -> Vec<(WriteVersion, RawField<'a>)> {
        let extract_field = |(&key, field): (&&'a str, &mut Field<'a>)| {
            let Node::Json(value) = field.node else { return None };
            (field.version > version && key.contains('.') && predicate(key)).then(|| {
                field.node = Node::Removed;
                (std::mem::take(&mut field.version), RawField { key, value })
            })
        };
        self.fields.iter_mut().filter_map(extract_field).collect()
    }

    pub fn write_json(&self, output: &mut String) {
        write_fields(&self.fields, output);
    }

    /// Removes the fields that are not newer than `version`.
    pub fn remove_fields(&mut self, version: WriteVersion) {
        self.fields.retain(|_, field| field.version > version && field.is_present());
        self.keys_by_lowercase = None;
    }

    /// Replaces the fields that are not newer than `version`. Calls `on_kept` with the others' keys.
    pub fn replace_fields(
        &mut self,
        document: &'a str,
        version: WriteVersion,
        mut on_kept: impl FnMut(&str),
    ) {
        self.remove_fields(version);
        let newer = std::mem::replace(self, Self::new(document, std::iter::repeat(version)));
        self.has_nested_changes = newer.has_nested_changes;
        for (key, field) in newer.fields {
            on_kept(key);
            let is_merged = matches!(field.node, Node::Json(value)
                if self.set_field(RawField { key, value }, field.version, |_| {}).is_ok());
            if !is_merged {
                self.fields.insert(key, field);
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

    /// Applies one member of an update. Returns `false` if the stored field is newer.
    pub fn set_field(
        &mut self,
        RawField { key, value }: RawField<'a>,
        version: WriteVersion,
        on_change: impl FnOnce(FieldChange<'a, '_>),
    ) -> Result<bool, ApiError> {
        let location = locate_field(&self.fields, key)?;
        let mut shadowed = Vec::new();
        if self.has_dotted_keys && value.starts_with('{') {
            self.find_dotted_keys(&mut key.to_owned(), value, &mut shadowed);
        }
        let mut changed = location.iter().map(|(index, _)| index).chain(&shadowed);
        let is_outdated = changed.any(|&index| self.fields[index].version > version);
        let stored = location.and_then(|(index, _)| self.fields.get_index(index));
        on_change(FieldChange {
            field: RawField { key, value },
            version,
            stored: stored.map(|(key, field)| (*key, field)),
            is_outdated,
            has_shadowed_keys: shadowed.iter().any(|&index| self.fields[index].is_present()),
        });
        if is_outdated {
            return Ok(false);
        }
        shadowed.into_iter().for_each(|index| self.fields[index].node = Node::Removed);
        match location {
            Some((index, Some(rest))) => {
                self.has_nested_changes = true;
                self.fields[index].version = version;
                set_nested_value(self.fields[index].enter_object(), rest, value)?;
            }
            Some((index, None)) => self.fields[index] = Field::new(value, version),
            None => {
                self.has_dotted_keys |= key.contains('.');
                self.fields.insert(key, Field::new(value, version));
            }
        }
        Ok(true)
    }

    /// Collects the top-level keys such as `price.net` that spell a path in `object`, which is at
    /// `path`. Keeping them would give the path two values.
    fn find_dotted_keys(&self, path: &mut String, object: &str, indexes: &mut Vec<usize>) {
        let parent_length = path.len();
        for field in iterate_fields(object) {
            path.extend([".", field.key]);
            indexes.extend(self.fields.get_index_of(path.as_str()));
            if field.value.starts_with('{') {
                self.find_dotted_keys(path, field.value, indexes);
            }
            path.truncate(parent_length);
        }
    }
}

pub(super) fn create_case_error(name: &str, existing_name: &str) -> ApiError {
    let message = format!(
        "The attribute `{name}` differs from the existing `{existing_name}` only in case, and would \
         be stored beside it. Rename it, or send both if they are distinct."
    );
    ApiError::new(ErrorCode::InvalidDocumentUpdate, message)
}
