//! Zero-copy access to the members of canonical JSON objects and arrays.

use std::borrow::Cow;
use std::collections::HashMap;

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

/// Appends `base` with the top-level fields of `patch` merged in. A field of `base` keeps its
/// position, and new fields follow in the order of `patch`.
pub(crate) fn merge_documents(base: &str, patch: &str, output: &mut Vec<u8>) {
    let mut patch_fields: smallvec::SmallVec<[(RawField, bool); 4]> =
        iterate_fields(patch).map(|field| (field, false)).collect();
    let indexes_by_key: Option<HashMap<&str, usize>> = (patch_fields.len()
        > LINEAR_SEARCH_FIELD_COUNT)
        .then(|| patch_fields.iter().map(|(field, _)| field.key).zip(0..).collect());
    output.push(b'{');
    for mut field in iterate_fields(base) {
        let patch_index = match &indexes_by_key {
            Some(indexes) => indexes.get(field.key).copied(),
            None => patch_fields.iter().position(|(candidate, _)| candidate.key == field.key),
        };
        if let Some(index) = patch_index {
            field = patch_fields[index].0;
            patch_fields[index].1 = true;
        }
        field.append_to(output);
    }
    for (field, _) in patch_fields.iter().filter(|(_, is_merged)| !is_merged) {
        field.append_to(output);
    }
    output.push(b'}');
}
