//! The flattened form of a document, which the text and column builders consume.

use std::collections::HashMap;
use std::ops::Range;

use super::{find_string_end, unescape_string};

/// A scalar or an empty container.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlatValue<'a> {
    Null,
    Bool(bool),
    /// The digits as written in the document.
    Number(&'a str),
    /// Unescaped.
    String(&'a str),
    EmptyArray,
    EmptyObject,
}

/// One value of a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlatField<'a> {
    /// Object keys joined by dots. Arrays add nothing to the path.
    pub path: &'a str,
    /// Dense identifier of `path` within one `Flattener`, for caching decisions per field.
    pub path_id: u32,
    /// Whether the value is an array element, as opposed to the value of an object key.
    pub in_array: bool,
    /// The innermost element that contains the value, as an index for [`FlatDocument::get_element`].
    pub element: Option<u32>,
    pub value: FlatValue<'a>,
}

/// A non-empty nested object. One that is not in an array counts as the only element of its path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FlatElement<'a> {
    pub path: &'a str,
    pub path_id: u32,
    /// The innermost element that contains this one.
    pub parent: Option<u32>,
    /// Whether the object is an array element, as opposed to the value of an object key.
    pub in_array: bool,
    /// The canonical text of the object.
    pub json: &'a str,
    /// The positions of its values in [`FlatDocument::iter`], those of nested elements included.
    pub fields: Range<usize>,
}

/// The values of one document.
#[derive(Clone, Copy)]
pub struct FlatDocument<'a> {
    json: &'a str,
    flattener: &'a Flattener,
}

impl<'a> FlatDocument<'a> {
    /// Iterates in document order, with one item for each array element.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = FlatField<'a>> + Clone + use<'a> {
        self.iterate_fields(0..self.flattener.entries.len())
    }

    /// Iterates over the values at `positions`, such as [`FlatElement::fields`].
    #[inline]
    pub fn iterate_fields(
        &self,
        positions: Range<usize>,
    ) -> impl ExactSizeIterator<Item = FlatField<'a>> + Clone + use<'a> {
        let document = *self;
        self.flattener.entries[positions].iter().map(
            #[inline(always)]
            move |entry| document.load_field(entry),
        )
    }

    #[inline(always)]
    fn load_field(self, entry: &Entry) -> FlatField<'a> {
        let Self { json, flattener } = self;
        let range = entry.start as usize..entry.end as usize;
        FlatField {
            path: &flattener.paths[entry.path_id as usize],
            path_id: entry.path_id,
            in_array: entry.in_array,
            element: entry.element,
            value: match entry.kind {
                EntryKind::Number => FlatValue::Number(&json[range]),
                EntryKind::String => FlatValue::String(&json[range]),
                EntryKind::Unescaped => FlatValue::String(&flattener.unescaped[range]),
                EntryKind::Null => FlatValue::Null,
                EntryKind::True => FlatValue::Bool(true),
                EntryKind::False => FlatValue::Bool(false),
                EntryKind::EmptyArray => FlatValue::EmptyArray,
                EntryKind::EmptyObject => FlatValue::EmptyObject,
            },
        }
    }

    /// Iterates in document order, so that an element precedes those nested in it.
    pub fn elements(&self) -> impl ExactSizeIterator<Item = FlatElement<'a>> + Clone + use<'a> {
        let document = *self;
        (0..self.flattener.elements.len() as u32).map(move |index| document.get_element(index))
    }

    /// Whether a key at any depth contains a dot.
    pub fn has_dotted_key(&self) -> bool {
        self.flattener.cached_keys[..self.flattener.key_count].iter().any(|key| key.is_dotted)
    }

    /// Returns the item of [`Self::elements`] at `index`.
    pub fn get_element(&self, index: u32) -> FlatElement<'a> {
        let Element { path_id, parent, ref text, ref fields } =
            self.flattener.elements[index as usize];
        FlatElement {
            path: &self.flattener.paths[path_id as usize],
            path_id,
            parent,
            in_array: self.json.as_bytes()[text.start - 1] != b':',
            json: &self.json[text.clone()],
            fields: fields.clone(),
        }
    }
}

#[derive(Clone, Copy)]
enum EntryKind {
    Number,
    String,
    /// A string whose text is in `Flattener::unescaped`.
    Unescaped,
    Null,
    True,
    False,
    EmptyArray,
    EmptyObject,
}

struct Entry {
    path_id: u32,
    in_array: bool,
    element: Option<u32>,
    kind: EntryKind,
    /// The range of the text of a number or a string.
    start: u32,
    end: u32,
}

struct Element {
    path_id: u32,
    parent: Option<u32>,
    text: Range<usize>,
    fields: Range<usize>,
}

/// The key that the previous document had at the same position.
struct CachedKey {
    parent_id: Option<u32>,
    /// With its closing quote.
    key: String,
    is_dotted: bool,
    path_id: u32,
}

/// Flattens documents one at a time, reusing its buffers and path identifiers.
#[derive(Default)]
pub struct Flattener {
    paths: Vec<String>,
    path_ids: HashMap<String, u32>,
    cached_keys: Vec<CachedKey>,
    key_count: usize,
    path_buffer: String,
    entries: Vec<Entry>,
    elements: Vec<Element>,
    current_element: Option<u32>,
    unescaped: String,
}

impl Flattener {
    pub fn new() -> Self {
        Self::default()
    }

    /// Flattens a canonical document, such as the output of `serde_json::to_string`.
    pub fn flatten<'a>(&'a mut self, json: &'a str) -> FlatDocument<'a> {
        self.entries.clear();
        self.elements.clear();
        self.unescaped.clear();
        self.key_count = 0;
        if json.len() > 2 {
            self.visit_object(json, 0, None);
        }
        FlatDocument { json, flattener: self }
    }

    /// Returns the path of the key whose content begins at `start`, and the offset of its value.
    #[inline]
    fn resolve_path(&mut self, parent_id: Option<u32>, json: &str, start: usize) -> (u32, usize) {
        self.key_count += 1;
        match self.cached_keys.get(self.key_count - 1) {
            Some(cached)
                if cached.parent_id == parent_id
                    && json.as_bytes()[start..].starts_with(cached.key.as_bytes()) =>
            {
                (cached.path_id, start + cached.key.len() + 1)
            }
            _ => {
                let (key, _) = get_string_range(json, start - 1);
                (self.resolve_new_key(parent_id, &json[key.start..=key.end]), key.end + 2)
            }
        }
    }

    /// `key` has its closing quote.
    fn resolve_new_key(&mut self, parent_id: Option<u32>, key: &str) -> u32 {
        self.path_buffer.clear();
        if let Some(parent_id) = parent_id {
            self.path_buffer.push_str(&self.paths[parent_id as usize]);
            self.path_buffer.push('.');
        }
        self.path_buffer.push_str(&unescape_string(&key[..key.len() - 1]));
        let path_id = self.path_ids.get(&self.path_buffer).copied().unwrap_or_else(|| {
            let path_id = self.paths.len() as u32;
            self.paths.push(self.path_buffer.clone());
            self.path_ids.insert(self.path_buffer.clone(), path_id);
            path_id
        });
        let is_dotted = key.contains('.');
        match self.cached_keys.get_mut(self.key_count - 1) {
            Some(cached) => {
                (cached.parent_id, cached.path_id, cached.is_dotted) =
                    (parent_id, path_id, is_dotted);
                key.clone_into(&mut cached.key);
            }
            None => self.cached_keys.push(CachedKey {
                parent_id,
                key: key.to_owned(),
                is_dotted,
                path_id,
            }),
        }
        path_id
    }

    /// Visits the non-empty object at `offset` and returns the offset after it.
    fn visit_object(&mut self, json: &str, mut offset: usize, parent_id: Option<u32>) -> usize {
        while json.as_bytes()[offset] != b'}' {
            let (path_id, value_offset) = self.resolve_path(parent_id, json, offset + 2);
            offset = self.visit_value(json, value_offset, path_id, false);
        }
        offset + 1
    }

    /// Like `visit_object`, for a nested object.
    fn visit_element(&mut self, json: &str, offset: usize, path_id: u32) -> usize {
        let (index, first_field) = (self.elements.len(), self.entries.len());
        let parent = self.current_element.replace(index as u32);
        self.elements.push(Element { path_id, parent, text: 0..0, fields: 0..0 });
        let end = self.visit_object(json, offset, Some(path_id));
        let element = &mut self.elements[index];
        (element.text, element.fields) = (offset..end, first_field..self.entries.len());
        self.current_element = parent;
        end
    }

    /// Like `visit_object`, for a non-empty array.
    fn visit_array(&mut self, json: &str, mut offset: usize, path_id: u32) -> usize {
        while json.as_bytes()[offset] != b']' {
            offset = self.visit_value(json, offset + 1, path_id, true);
        }
        offset + 1
    }

    /// Visits the value at `offset` and returns the offset after it.
    #[inline(always)]
    fn visit_value(&mut self, json: &str, offset: usize, path_id: u32, in_array: bool) -> usize {
        let bytes = json.as_bytes();
        let (kind, text, end) = match bytes[offset..] {
            [b'-' | b'0'..=b'9', ..] => {
                let end = find_number_end(bytes, offset);
                (EntryKind::Number, offset..end, end)
            }
            [b'"', ..] => {
                let (range, has_escapes) = get_string_range(json, offset);
                let end = range.end + 1;
                if has_escapes {
                    let start = self.unescaped.len();
                    self.unescaped.push_str(&unescape_string(&json[range]));
                    (EntryKind::Unescaped, start..self.unescaped.len(), end)
                } else {
                    (EntryKind::String, range, end)
                }
            }
            [b'{', b'}', ..] => (EntryKind::EmptyObject, 0..0, offset + 2),
            [b'[', b']', ..] => (EntryKind::EmptyArray, 0..0, offset + 2),
            [b'{', ..] => return self.visit_element(json, offset, path_id),
            [b'[', ..] => return self.visit_array(json, offset, path_id),
            [b'n', ..] => (EntryKind::Null, 0..0, offset + 4),
            [b't', ..] => (EntryKind::True, 0..0, offset + 4),
            _ => (EntryKind::False, 0..0, offset + 5),
        };
        let (element, start) = (self.current_element, text.start as u32);
        self.entries.push(Entry { path_id, in_array, element, kind, start, end: text.end as u32 });
        end
    }
}

/// Returns the offset of the comma or bracket after the number at `offset`.
#[inline]
fn find_number_end(bytes: &[u8], mut offset: usize) -> usize {
    const ONES: u64 = u64::MAX / 255;
    let mark_zeros = |word: u64| word.wrapping_sub(ONES) & !word & (ONES << 7);
    while let Some(&chunk) = bytes[offset..].first_chunk() {
        let word = u64::from_le_bytes(chunk);
        // Square brackets differ from braces only in one bit.
        let marks = mark_zeros(word ^ (ONES * u64::from(b',')))
            | mark_zeros((word | (ONES * 0x20)) ^ (ONES * u64::from(b'}')));
        if marks != 0 {
            return offset + marks.trailing_zeros() as usize / 8;
        }
        offset += chunk.len();
    }
    offset + bytes[offset..].iter().take_while(|byte| !matches!(byte, b',' | b'}' | b']')).count()
}

/// Returns the content range of the string that opens at `offset`, and whether it has escapes.
#[inline]
fn get_string_range(json: &str, offset: usize) -> (Range<usize>, bool) {
    let (end, has_escapes) =
        find_string_end(json.as_bytes(), offset + 1).expect("canonical strings are terminated");
    (offset + 1..end, has_escapes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_name_their_innermost_element() {
        let json = r#"{"a":[{"b":1,"c":[{"d":2},3]},{},{"b":4}],"e":{"f":5}}"#;
        let mut flattener = Flattener::new();
        let document = flattener.flatten(json);
        assert_eq!(
            Vec::from_iter(document.iter().map(|field| (field.path, field.element))),
            [
                ("a.b", Some(0)),
                ("a.c.d", Some(1)),
                ("a.c", Some(0)),
                ("a", None),
                ("a.b", Some(2)),
                ("e.f", Some(3))
            ]
        );
        let elements = document.elements();
        assert_eq!(
            Vec::from_iter(elements.map(|item| (item.path, item.parent, item.json, item.fields))),
            [
                ("a", None, r#"{"b":1,"c":[{"d":2},3]}"#, 0..3),
                ("a.c", Some(0), r#"{"d":2}"#, 1..2),
                ("a", None, r#"{"b":4}"#, 4..5),
                ("e", None, r#"{"f":5}"#, 5..6)
            ]
        );
    }
}
