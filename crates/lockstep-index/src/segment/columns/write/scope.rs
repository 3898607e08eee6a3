//! A document or an array element, divided into its own values and the elements inside it.

use std::ops::Range;

use compact_str::CompactString;
use twox_hash::{XxHash3_64, XxHash3_128};

use crate::{FlatDocument, FlatElement, FlatField, FlatValue, Settings, iterate_parent_paths};

/// The bytes of an element's key that each of its first values decides. Similar elements then get
/// adjacent codes, and the postings that a condition selects are contiguous.
const CLUSTERING_BYTES: [usize; 5] = [2, 2, 1, 1, 1];
/// The rest of the key is a hash of all values, with 7 bits in each byte.
const HASH_BYTES: usize = 15;
/// The type of a value without a column in the hashed content.
const UNSTORED_TAG: u8 = 6;

#[derive(Clone)]
pub(super) struct Scope<'a> {
    document: FlatDocument<'a>,
    /// The number of arrays that it lies in.
    depth: usize,
    /// The length of the element's path plus one, or 0 for the document.
    pub prefix_length: usize,
    fields: Range<usize>,
    /// The index of the first element that may lie inside.
    first_element: u32,
    /// Whether the document has one.
    pub has_dotted_key: bool,
    /// Whether it lies in the element that is made of the dotted keys beside an array.
    pub is_detached: bool,
}

/// Whether the value at the path of `field` is an array, `{}` or `null`.
pub(super) fn is_array_or_empty(field: &FlatField) -> bool {
    field.in_array
        || matches!(field.value, FlatValue::EmptyArray | FlatValue::EmptyObject | FlatValue::Null)
}

pub(super) enum Part<'a> {
    /// The positions of values that lie in no array of objects.
    Values(Range<usize>),
    /// An object in an array that lies in no other array of the scope.
    Element(FlatElement<'a>, Scope<'a>),
}

impl<'a> Scope<'a> {
    pub fn from_document(document: FlatDocument<'a>) -> Self {
        Self {
            document,
            depth: 0,
            prefix_length: 0,
            fields: 0..document.iter().len(),
            first_element: 0,
            has_dotted_key: document.has_dotted_key(),
            is_detached: false,
        }
    }

    /// Returns a scope one level deeper that has only the value at `position`.
    pub fn detach_value(&self, position: usize) -> Self {
        let (depth, fields) = (self.depth + 1, position..position + 1);
        Self { depth, fields, first_element: u32::MAX, is_detached: true, ..*self }
    }

    /// Returns a scope of the same depth whose only part is this element.
    pub fn detach_element(self) -> Self {
        Self { first_element: self.first_element - 1, is_detached: true, ..self }
    }

    /// Returns this element of a detached scope as the enclosing table has it.
    pub fn attach_element(self) -> Self {
        Self { depth: self.depth - 1, is_detached: false, ..self }
    }

    /// Whether its table also has the values of the elements inside it.
    pub fn is_flattened(&self) -> bool {
        self.depth < crate::columns::layout::FLATTENED_TABLE_DEPTH
    }

    pub fn iterate_fields(
        &self,
        positions: Range<usize>,
    ) -> impl Iterator<Item = FlatField<'a>> + use<'a> {
        self.document.iterate_fields(positions)
    }

    /// Iterates in document order.
    pub fn iterate_parts(&self) -> impl Iterator<Item = Part<'a>> + use<'a> {
        let Self { document, depth, has_dotted_key, is_detached, .. } = *self;
        let Range { mut start, end } = self.fields;
        let mut elements = (self.first_element..document.elements().len() as u32)
            .map(move |index| (index, document.get_element(index)))
            .take_while(move |(_, element)| element.fields.start < end)
            .filter(|(_, element)| element.in_array)
            .peekable();
        std::iter::from_fn(move || {
            while start < end && elements.next_if(|(_, it)| it.fields.start < start).is_some() {}
            if start == end {
                return None;
            } else if let Some((index, element)) =
                elements.next_if(|(_, it)| it.fields.start == start)
            {
                let (prefix_length, fields) = (element.path.len() + 1, element.fields.clone());
                start = fields.end;
                let inner = Scope {
                    document,
                    depth: depth + 1,
                    prefix_length,
                    fields,
                    first_element: index + 1,
                    has_dotted_key,
                    is_detached,
                };
                return Some(Part::Element(element, inner));
            }
            let next_start = elements.peek().map_or(end, |(_, element)| element.fields.start);
            Some(Part::Values(std::mem::replace(&mut start, next_start)..next_start))
        })
    }

    /// Returns a text that identifies the content of the element's table row.
    pub fn compute_key(&self, settings: &Settings, has_exact_elements: bool) -> CompactString {
        let (mut key, mut content, mut clustering) =
            (CompactString::default(), Vec::new(), CLUSTERING_BYTES.iter());
        let append_hash = |key: &mut CompactString, hash: u128, byte_count: usize| {
            key.extend((0..byte_count).map(|index| char::from((hash >> (7 * index)) as u8 & 0x7f)));
        };
        let mut add_value = |path: &str, tag: u8, text: &[u8]| {
            for bytes in [path.as_bytes(), text] {
                content.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
                content.extend_from_slice(bytes);
            }
            content.push(tag);
            if tag >> 1 != UNSTORED_TAG
                && let Some(&length) = clustering.next()
            {
                append_hash(&mut key, XxHash3_64::oneshot(text).into(), length);
            }
        };
        let is_stored = |field: &FlatField| {
            let mut paths = iterate_parent_paths(field.path).chain([field.path]).rev();
            !self.is_flattened() || paths.any(|path| settings.has_column(path))
        };
        for part in self.iterate_parts() {
            let positions = match part {
                Part::Values(positions) => positions,
                Part::Element(FlatElement { path, json, .. }, _) => {
                    add_value(path, u8::MAX, &XxHash3_128::oneshot(json.as_bytes()).to_le_bytes());
                    continue;
                }
            };
            for field in self.iterate_fields(positions) {
                if !is_stored(&field) {
                    // Its path and shape decide which objects the row has.
                    if has_exact_elements {
                        let tag = UNSTORED_TAG << 1 | u8::from(is_array_or_empty(&field));
                        add_value(field.path, tag, &[]);
                    }
                    continue;
                }
                let (tag, text) = match field.value {
                    FlatValue::String(text) => (0, text),
                    FlatValue::Number(digits) => (1, digits),
                    FlatValue::Bool(value) => (2 + u8::from(value), ""),
                    FlatValue::Null => (4, ""),
                    FlatValue::EmptyArray | FlatValue::EmptyObject => (5, ""),
                };
                add_value(field.path, tag << 1 | u8::from(field.in_array), text.as_bytes());
            }
        }
        append_hash(&mut key, XxHash3_128::oneshot(&content), HASH_BYTES);
        key
    }
}
