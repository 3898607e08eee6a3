//! Zero-copy access to the members of canonical JSON objects and arrays.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use smallvec::SmallVec;

use super::find_string_end;
use super::members::Members;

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
    /// Splits `"key":value`.
    #[inline]
    pub fn from_member(member: &'a str) -> Option<Self> {
        let (key_end, _) = find_string_end(member.as_bytes(), 1)?;
        Some(Self { key: member.get(1..key_end)?, value: member.get(key_end + 2..)? })
    }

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

/// Iterates over the members of a canonical JSON object.
#[inline]
pub fn iterate_fields(object: &str) -> impl Iterator<Item = RawField<'_>> + Clone {
    iterate_members(object).map_while(RawField::from_member)
}

/// Iterates over the JSON text of the elements of a canonical array, or the members of an object.
#[inline]
pub fn iterate_members(json: &str) -> impl Iterator<Item = &str> + Clone {
    Members::new(json)
}

/// Whether `member` has the escaped `key`. Most others differ at the offset of the closing quote.
#[inline]
fn has_key(member: &str, key: &str) -> bool {
    let (bytes, key_end) = (member.as_bytes(), key.len() + 1);
    bytes.get(key_end) == Some(&b'"') && bytes[1..key_end].iter().eq(key.as_bytes())
}

/// Merges the top-level fields of `patch` into `document`. An existing field keeps its position,
/// and new fields follow in the order of `patch`. `on_change` receives each field that differs
/// from the document, with its previous value.
pub fn apply_patch<'a>(
    document: &mut String,
    patch: &'a str,
    mut on_change: impl FnMut(RawField<'a>, Option<&str>),
) {
    let mut unmatched: SmallVec<[Option<RawField>; 4]> = iterate_fields(patch).map(Some).collect();
    let mut unmatched_count = unmatched.len();
    let indexes_by_key: Option<HashMap<&str, usize>> = (unmatched_count
        > LINEAR_SEARCH_FIELD_COUNT)
        .then(|| unmatched.iter().flatten().map(|field| field.key).zip(0..).collect());
    let mut replacements = SmallVec::<[(Range<usize>, &str); 4]>::new();
    let mut members = iterate_members(document);
    let mut value_end = 0;
    while unmatched_count > 0
        && let Some(member) = members.next()
    {
        value_end += member.len() + 1;
        let index = match &indexes_by_key {
            Some(indexes) => {
                RawField::from_member(member).and_then(|stored| indexes.get(stored.key).copied())
            }
            None => unmatched
                .iter()
                .position(|field| field.is_some_and(|field| has_key(member, field.key))),
        };
        if let Some(field) = index.and_then(|index| unmatched[index].take()) {
            unmatched_count -= 1;
            let stored_value = &member[field.key.len() + r#""":"#.len()..];
            if field.value != stored_value {
                on_change(field, Some(stored_value));
                replacements.push((value_end - stored_value.len()..value_end, field.value));
            }
        }
    }
    drop(members);
    replace_ranges(document, &replacements);
    for field in unmatched.into_iter().flatten() {
        on_change(field, None);
        push_field(document, field);
    }
}

/// Calls `visit` with each field of `new` that differs from `old`, and with its old value. Returns
/// `false` as soon as `visit` does, or if `apply_patch` cannot turn `old` into `new` because it
/// has other keys or another order.
pub fn visit_changed_fields<'a>(
    old: &str,
    new: &'a str,
    mut visit: impl FnMut(RawField<'a>, Option<&str>) -> bool,
) -> bool {
    // Begins with the delimiter before the next old member.
    let mut remaining = old;
    for member in iterate_members(new) {
        if let Some(rest) = remaining[1..].strip_prefix(member)
            && rest.starts_with([',', '}'])
        {
            remaining = rest;
            continue;
        }
        let old_member = iterate_members(remaining).next();
        remaining = &remaining[old_member.map_or(0, |member| member.len() + 1)..];
        let (old_field, field) =
            (old_member.and_then(RawField::from_member), RawField::from_member(member));
        let has_old_key = |field: &RawField| old_field.is_none_or(|old| old.key == field.key);
        if !field
            .filter(has_old_key)
            .is_some_and(|field| visit(field, old_field.map(|old| old.value)))
        {
            return false;
        }
    }
    remaining.len() <= "{}".len()
}

/// Returns the JSON of the first value at the dotted `path`, whose dots may belong to keys.
pub fn find_nested_value<'a>(object: &'a str, path: &str) -> Option<&'a str> {
    iterate_fields(object).find_map(|field| match path.strip_prefix(&*field.name())? {
        "" => Some(field.value),
        suffix if field.value.starts_with('{') => {
            find_nested_value(field.value, suffix.strip_prefix('.')?)
        }
        _ => None,
    })
}

/// Adds a last field to a complete object that lacks it.
pub fn push_field(object: &mut String, field: RawField) {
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
