//! Zero-copy access to the members of canonical JSON objects and arrays.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use smallvec::SmallVec;

use super::find_string_end;

/// Patches with more fields than this are looked up by hash instead of by linear search.
const LINEAR_SEARCH_FIELD_COUNT: usize = 16;

/// One member of a canonical JSON object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawField<'a> {
    /// The key without its quotes, still escaped.
    pub key: &'a str,
    /// The JSON text of the value.
    pub value: &'a str,
}

impl<'a> RawField<'a> {
    /// The unescaped key.
    pub fn name(&self) -> Cow<'a, str> {
        unescape_string(self.key)
    }

    /// Appends this member to an object under construction, after a comma if one is needed.
    pub fn append_to(&self, output: &mut Vec<u8>) {
        if output.last() != Some(&b'{') {
            output.push(b',');
        }
        output.push(b'"');
        output.extend_from_slice(self.key.as_bytes());
        output.extend_from_slice(b"\":");
        output.extend_from_slice(self.value.as_bytes());
    }
}

/// Decodes the content of a valid JSON string, given without its quotes.
pub fn unescape_string(content: &str) -> Cow<'_, str> {
    if !content.contains('\\') {
        return Cow::Borrowed(content);
    }
    serde_json::from_str(&format!("\"{content}\"")).map_or(Cow::Borrowed(content), Cow::Owned)
}

/// Returns the offset after the string whose opening quote is at `start`.
#[inline]
fn skip_string(bytes: &[u8], start: usize) -> usize {
    find_string_end(bytes, start + 1).map_or(bytes.len(), |(quote_offset, _)| quote_offset + 1)
}

/// Returns the offset of the delimiter after the value that begins at `offset`.
#[inline]
fn skip_value(bytes: &[u8], mut offset: usize) -> usize {
    let mut depth = 0_usize;
    while let Some(&byte) = bytes.get(offset) {
        match byte {
            b'"' => {
                offset = skip_string(bytes, offset);
                continue;
            }
            b',' | b'}' | b']' if depth == 0 => break,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        offset += 1;
    }
    offset
}

/// Iterates over the members of a canonical JSON object.
pub fn iterate_fields(object: &str) -> impl Iterator<Item = RawField<'_>> + Clone {
    let bytes = object.as_bytes();
    let mut offset = 1;
    std::iter::from_fn(move || {
        if bytes.get(offset) != Some(&b'"') {
            return None;
        }
        let colon_offset = skip_string(bytes, offset);
        let value_end = skip_value(bytes, colon_offset + 1);
        let key = object.get(offset + 1..colon_offset - 1)?;
        offset = value_end + 1;
        Some(RawField { key, value: object.get(colon_offset + 1..value_end)? })
    })
}

/// Iterates over the JSON text of the elements of a canonical JSON array.
pub fn iterate_elements(array: &str) -> impl Iterator<Item = &str> + Clone {
    let mut offset = 1;
    std::iter::from_fn(move || {
        let start = offset;
        offset = skip_value(array.as_bytes(), start) + 1;
        array.get(start..offset - 1).filter(|element| !element.is_empty())
    })
}

/// Merges the top-level fields of `patch` into `document`. An existing field keeps its position,
/// and new fields follow in the order of `patch`. `on_change` receives each field that differs
/// from the document, and whether it is new.
pub(crate) fn apply_patch<'a>(
    document: &mut String,
    patch: &'a str,
    mut on_change: impl FnMut(RawField<'a>, bool),
) {
    let mut unmatched: SmallVec<[Option<RawField>; 4]> = iterate_fields(patch).map(Some).collect();
    let mut unmatched_count = unmatched.len();
    let indexes_by_key: Option<HashMap<&str, usize>> = (unmatched_count
        > LINEAR_SEARCH_FIELD_COUNT)
        .then(|| unmatched.iter().flatten().map(|field| field.key).zip(0..).collect());
    let mut replacements = SmallVec::<[(Range<usize>, &str); 4]>::new();
    let mut stored_fields = iterate_fields(document);
    let mut value_end = 0;
    while unmatched_count > 0
        && let Some(stored) = stored_fields.next()
    {
        value_end += stored.key.len() + stored.value.len() + r#","":"#.len();
        let index = match &indexes_by_key {
            Some(indexes) => indexes.get(stored.key).copied(),
            None => unmatched
                .iter()
                .position(|field| field.is_some_and(|field| field.key == stored.key)),
        };
        if let Some(field) = index.and_then(|index| unmatched[index].take()) {
            unmatched_count -= 1;
            if field.value != stored.value {
                on_change(field, false);
                replacements.push((value_end - stored.value.len()..value_end, field.value));
            }
        }
    }
    drop(stored_fields);
    replace_ranges(document, &replacements);
    for field in unmatched.into_iter().flatten() {
        on_change(field, true);
        push_field(document, field);
    }
}

/// Adds a last field to a complete object that lacks it.
pub(crate) fn push_field(object: &mut String, field: RawField) {
    object.pop();
    let opening = if object.len() > 1 { ",\"" } else { "\"" };
    object.extend([opening, field.key, "\":", field.value, "}"]);
}

/// Applies replacements with ascending ranges in linear time, using the end of `text` as scratch.
fn replace_ranges(text: &mut String, replacements: &[(Range<usize>, &str)]) {
    let Some((first_range, _)) = replacements.first() else { return };
    let old_length = text.len();
    let mut copied_offset = first_range.start;
    for (range, replacement) in replacements {
        text.extend_from_within(copied_offset..range.start);
        text.push_str(replacement);
        copied_offset = range.end;
    }
    text.extend_from_within(copied_offset..old_length);
    text.drain(first_range.start..old_length);
}
