//! Zero-copy access to the members of canonical JSON objects and arrays.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use smallvec::SmallVec;

use super::find_string_end;

/// Patches with more fields than this are looked up by hash instead of by linear search.
const LINEAR_SEARCH_FIELD_COUNT: usize = 16;

/// A substring search for one key costs about as much as scanning this many bytes of members.
const MIN_SEARCHED_BYTES_PER_KEY: usize = 64;
const MAX_SEARCHED_KEY_COUNT: usize = 4;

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

/// The ranges of stored values, ascending, each with the index of the field that has its key.
type ValueRanges = SmallVec<[(Range<usize>, usize); 4]>;

/// Finds the keys of `fields` by visiting the members of `document`.
fn scan_for_values(document: &str, fields: &[RawField]) -> ValueRanges {
    let indexes_by_key: Option<HashMap<&str, usize>> = (fields.len() > LINEAR_SEARCH_FIELD_COUNT)
        .then(|| fields.iter().map(|field| field.key).zip(0..).collect());
    let mut value_end = 0;
    let match_field = |stored: RawField| {
        value_end += stored.key.len() + stored.value.len() + r#","":"#.len();
        let index = match &indexes_by_key {
            Some(indexes) => *indexes.get(stored.key)?,
            None => fields.iter().position(|field| field.key == stored.key)?,
        };
        Some((value_end - stored.value.len()..value_end, index))
    };
    iterate_fields(document).filter_map(match_field).take(fields.len()).collect()
}

/// Finds the keys of `fields` by substring search. Returns `None` if that is slower or ambiguous.
///
/// A quote after `,` or `{` opens a string, unless a delimiter follows it. In a document without
/// nested objects, such a string before a colon is a top-level key.
fn search_for_values(document: &str, fields: &[RawField]) -> Option<ValueRanges> {
    let bytes = document.as_bytes();
    if fields.len() > MAX_SEARCHED_KEY_COUNT.min(bytes.len() / MIN_SEARCHED_BYTES_PER_KEY)
        || memchr::memchr(b'{', &bytes[1..]).is_some()
    {
        return None;
    }
    let mut ranges = ValueRanges::new();
    for (index, field) in fields.iter().enumerate() {
        let key = field.key.as_bytes();
        if matches!(key, [] | [b',' | b':' | b']' | b'}', ..]) {
            return None;
        }
        let is_key = |&start: &usize| {
            matches!(bytes[..start], [.., b',' | b'{', b'"'])
                && bytes[start + key.len()..].starts_with(b"\":")
        };
        if let Some(start) = memchr::memmem::find_iter(bytes, key).find(is_key) {
            let value_start = start + key.len() + 2;
            ranges.push((value_start..skip_value(bytes, value_start), index));
        }
    }
    ranges.sort_unstable_by_key(|(range, _)| range.start);
    Some(ranges)
}

/// Merges the top-level fields of `patch` into `document`. An existing field keeps its position,
/// and new fields follow in the order of `patch`. `on_change` receives each field that differs
/// from the document, and whether it is new.
pub(crate) fn apply_patch<'a>(
    document: &mut String,
    patch: &'a str,
    mut on_change: impl FnMut(RawField<'a>, bool),
) {
    let fields: SmallVec<[RawField; 4]> = iterate_fields(patch).collect();
    let ranges =
        search_for_values(document, &fields).unwrap_or_else(|| scan_for_values(document, &fields));
    let mut is_new: SmallVec<[bool; 16]> = SmallVec::from_elem(true, fields.len());
    let mut replacements = SmallVec::<[(Range<usize>, &str); 4]>::new();
    for (range, index) in ranges {
        let field = fields[index];
        is_new[index] = false;
        if *field.value != document[range.clone()] {
            on_change(field, false);
            replacements.push((range, field.value));
        }
    }
    replace_ranges(document, &replacements);
    for (&field, _) in fields.iter().zip(is_new).filter(|(_, is_new)| *is_new) {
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Map, Value};

    use super::*;

    /// Keys and values consist of the characters that the substring search could misread.
    fn generate_object(max_length: usize) -> impl Strategy<Value = Map<String, Value>> {
        let text = || r#"[ab",:\\\]}]{0,3}"#;
        let value = prop_oneof![
            8 => text().prop_map(Value::from),
            4 => prop::collection::vec(text(), 0..3).prop_map(Value::from),
            1 => text().prop_map(|key| serde_json::json!({ key: 1 })),
        ];
        prop::collection::vec((text(), value), 0..max_length).prop_map(Map::from_iter)
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 20_000,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn a_patch_has_the_effect_of_a_map_update(
            mut expected in generate_object(12),
            patch in generate_object(4),
        ) {
            expected.insert("padding".to_owned(), "a".repeat(256).into());
            let mut document = serde_json::to_string(&expected).unwrap();
            apply_patch(&mut document, &serde_json::to_string(&patch).unwrap(), |_, _| {});
            expected.extend(patch);
            prop_assert_eq!(document, serde_json::to_string(&expected).unwrap());
        }
    }
}
