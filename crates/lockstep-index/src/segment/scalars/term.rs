//! Which values are scalar terms, and their encoding as integers.

use std::ops::Range;

use smallvec::SmallVec;

use crate::analysis::{ANY_KEY_SUFFIX, RESPELLED_SUFFIX, get_field_name, has_part_number_key};
use crate::{FlatField, FlatValue, RawField, Settings, get_top_level_name, iterate_members};

/// Nested numbers are scalar terms only in these attributes. Others, such as the years of a fitment
/// list, rarely change and are smaller and faster as posting lists.
const VOLATILE_NAME_PREFIXES: [&str; 7] =
    ["availab", "cost", "inventor", "offer", "price", "pricing", "stock"];

/// The tokenizer reads a number within these limits as one word. A longer integer is more likely
/// an identifier than a price.
const MAX_INTEGER_DIGITS: usize = 6;
const MAX_DECIMAL_DIGITS: usize = 4;

/// A shorter prefix would match a large part of all prices.
const MIN_PREFIX_DIGITS: usize = 3;

/// An integer is its own term. Booleans and decimals follow.
const FALSE_TERM: u64 = 10_u64.pow(MAX_INTEGER_DIGITS as u32);
const FIRST_DECIMAL_TERM: u64 = FALSE_TERM + 2;

const FRACTION_COUNT: u64 = 10_u64.pow(MAX_DECIMAL_DIGITS as u32);

/// Returns the term of a word such as `12`, `12.99` or `true`. It is below `2^34`, and equal for
/// equal decimals. That of `12.0` differs from that of `12`.
#[inline]
pub(super) fn encode_word(word: &str) -> Option<u64> {
    let bytes = word.as_bytes();
    let length =
        bytes.iter().take(MAX_INTEGER_DIGITS).take_while(|byte| byte.is_ascii_digit()).count();
    let (integer, rest) = bytes.split_at(length);
    let value = integer.iter().fold(0, |value, digit| value * 10 + u64::from(digit - b'0'));
    match (integer, rest) {
        ([], b"false") => Some(FALSE_TERM),
        ([], b"true") => Some(FALSE_TERM + 1),
        ([] | [b'0', _, ..], _) => None,
        (_, []) => Some(value),
        _ if rest == RESPELLED_SUFFIX.as_bytes() => {
            Some(FIRST_DECIMAL_TERM + value * FRACTION_COUNT)
        }
        (_, [b'.', fraction @ ..]) if (1..=MAX_DECIMAL_DIGITS).contains(&fraction.len()) => {
            let append_digit = |index: u64, digit: &u8| {
                digit.is_ascii_digit().then(|| index * 10 + u64::from(digit - b'0'))
            };
            let scale = 10_u64.pow((MAX_DECIMAL_DIGITS - fraction.len()) as u32);
            let index = fraction.iter().try_fold(0, append_digit)?;
            Some(FIRST_DECIMAL_TERM + value * FRACTION_COUNT + index * scale)
        }
        _ => None,
    }
}

/// Iterates over the terms of the longer integers that begin with the digits of `term`.
pub(super) fn iterate_completions(term: u64) -> impl Iterator<Item = Range<u64>> {
    let is_long = term >= 10_u64.pow(MIN_PREFIX_DIGITS as u32 - 1);
    let scales = std::iter::successors(is_long.then_some(10), |scale| Some(scale * 10));
    scales
        .map(move |scale| term * scale..(term + 1) * scale)
        .take_while(|terms| terms.end <= FALSE_TERM)
}

/// Iterates over `term` itself with `is_exact`, and otherwise over its completions.
pub(super) fn iterate_term_ranges(term: u64, is_exact: bool) -> impl Iterator<Item = Range<u64>> {
    let exact_range = is_exact.then_some(term..term + 1).into_iter();
    exact_range.chain(iterate_completions(term).take_while(move |_| !is_exact))
}

/// Whether the scalar `text` has the term of `word`, or with `is_prefix` that of a completion.
pub fn matches_scalar_word(text: &str, word: &str, is_prefix: bool) -> bool {
    encode_word(text).zip(encode_word(word)).is_some_and(|(stored, term)| {
        iterate_term_ranges(term, !is_prefix).any(|terms| terms.contains(&stored))
    })
}

/// A string counts only as a price with two decimals, which a CSV column without a type holds.
#[inline]
fn encode_string(text: &str) -> Option<u64> {
    matches!(text.as_bytes(), [.., b'.', _, _]).then(|| encode_word(text))?
}

#[inline]
fn encode_json(value: &str) -> Option<u64> {
    match value.strip_prefix('"') {
        Some(content) => encode_string(content.strip_suffix('"')?),
        None => encode_word(value.strip_prefix('-').unwrap_or(value)),
    }
}

/// Returns the term of a member of a nested object. A part number is in the text section instead.
#[inline]
fn encode_member(field: RawField<'_>) -> Option<u64> {
    encode_json(field.value).filter(|_| !has_part_number_key(&field.name()))
}

/// Whether the attribute at `path` probably holds prices or stock levels, judging by its name.
#[inline]
fn has_volatile_name(path: &str) -> bool {
    let has_prefix = |prefix: &&str| {
        path.as_bytes()
            .get(..prefix.len())
            .is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()))
    };
    VOLATILE_NAME_PREFIXES.iter().any(has_prefix)
}

/// Calls `visit` with each member or element in the canonical `json` that is no scalar term. A
/// container is its two brackets, and an element has an empty key.
fn visit_nested_values<'a>(json: &'a str, visit: &mut impl FnMut(RawField<'a>)) {
    for member in iterate_members(json) {
        let field = json.starts_with('{').then(|| RawField::from_member(member)).flatten();
        let RawField { key, value } = field.unwrap_or(RawField { key: "", value: member });
        if value.starts_with(['{', '[']) {
            visit(RawField { key, value: "{" });
            visit_nested_values(value, visit);
            visit(RawField { key, value: "}" });
        } else if value != "null" && field.and_then(encode_member).is_none() {
            visit(RawField { key, value });
        }
    }
}

/// Calls `visit` with the path and the term of each object member in the canonical `json`, which is
/// the value at `path`.
fn visit_nested_terms(json: &str, path: &mut String, visit: &mut impl FnMut(&str, u64)) {
    let parent_length = path.len();
    for member in iterate_members(json) {
        let field = json.starts_with('{').then(|| RawField::from_member(member)).flatten();
        field.inspect(|field| path.extend([".", &field.name()]));
        let value = field.map_or(member, |field| field.value);
        if value.starts_with(['{', '[']) {
            visit_nested_terms(value, path, visit);
        } else if let Some(term) = field.and_then(encode_member) {
            visit(path, term);
        }
        path.truncate(parent_length);
    }
}

/// Selects the scalar terms of an index that has them.
#[derive(Clone, Copy)]
pub struct ScalarRules<'a> {
    pub settings: &'a Settings,
    pub primary_key: &'a str,
}

impl<'a> ScalarRules<'a> {
    /// Returns `None` if `settings` list the searchable attributes, or change how numbers split.
    pub fn new(settings: &'a Settings, primary_key: &'a str) -> Option<Self> {
        let tokens =
            [&settings.separator_tokens, &settings.non_separator_tokens, &settings.dictionary];
        let is_numeric =
            |token: &String| token.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        let has_terms = settings.searchable_attributes == ["*"]
            && settings.price_list_format.is_none()
            && !tokens.into_iter().flatten().any(is_numeric);
        has_terms.then_some(Self { settings, primary_key })
    }

    #[inline]
    fn covers_attribute(&self, name: &str) -> bool {
        name != self.primary_key
            && !self.settings.is_part_number(name)
            && !has_part_number_key(name)
            && self.settings.version_attribute.as_deref() != Some(name)
    }

    /// Whether the numbers in the objects below the top-level name of `path` are scalar terms.
    #[inline]
    fn covers_nested_values(&self, path: &str) -> bool {
        let Settings { part_number_attributes, version_attribute, .. } = self.settings;
        let special_paths =
            part_number_attributes.iter().chain(version_attribute).map(String::as_str);
        has_volatile_name(path)
            && special_paths
                .chain([self.primary_key])
                .all(|special| get_top_level_name(special) != get_top_level_name(path))
    }

    /// The one field for all terms nested in the top-level `name`, which can have any number of keys.
    pub fn get_nested_field_name(&self, name: &str) -> Option<String> {
        self.covers_nested_values(name).then(|| [get_top_level_name(name), ANY_KEY_SUFFIX].concat())
    }

    /// Calls `visit` with the field name, the stored path and the term of each scalar term in a
    /// top-level `field`.
    #[inline]
    pub fn visit_terms(&self, field: RawField, mut visit: impl FnMut(&str, Option<&str>, u64)) {
        if let Some(term) = encode_json(field.value) {
            let name = field.name();
            if self.covers_attribute(&name) {
                // The key `offers.*` shares its field with the values nested in `offers`.
                let has_path = name.ends_with(ANY_KEY_SUFFIX);
                visit(&name, has_path.then_some(&name), term);
            }
        } else if field.value.starts_with(['{', '['])
            && let Some(name) = self.get_nested_field_name(&field.name())
        {
            visit_nested_terms(field.value, &mut field.name().into_owned(), &mut |path, term| {
                visit(&name, Some(&get_field_name(self.settings, path)), term)
            });
        }
    }

    /// Whether two JSON values of the top-level field `name` differ only in scalar terms.
    #[inline]
    pub fn has_same_text(&self, name: &str, values: [&str; 2]) -> bool {
        if values.iter().all(|&value| value == "null" || encode_json(value).is_some()) {
            return self.covers_attribute(name);
        }
        let list_other_values = |json| {
            let mut others = SmallVec::<[RawField; 16]>::new();
            visit_nested_values(json, &mut |value| others.push(value));
            others
        };
        values.iter().all(|value| value.starts_with(['{', '[']))
            && self.covers_nested_values(name)
            && list_other_values(values[0]) == list_other_values(values[1])
    }

    /// Whether the text section must leave out `field`, because it is a scalar term.
    #[inline]
    pub fn contains_value(&self, field: &FlatField) -> bool {
        let has_term = || match field.value {
            FlatValue::Bool(_) => true,
            FlatValue::Number(digits) => encode_json(digits).is_some(),
            FlatValue::String(text) => encode_string(text).is_some(),
            FlatValue::Null | FlatValue::EmptyArray | FlatValue::EmptyObject => false,
        };
        match field.element {
            _ if field.in_array => false,
            None => has_term() && self.covers_attribute(field.path),
            Some(_) => {
                self.covers_nested_values(field.path)
                    && has_term()
                    && !has_part_number_key(field.path)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn only_equal_values_have_equal_terms() {
        assert_eq!(["12.00", "0.50"].map(encode_word), ["12.0", "0.5"].map(encode_word));
        let words = "0 0.0 5 5.0 50 999999 false true 0.0001 0.5 0.05 0.9999 1.5 999999.9999";
        let terms = Vec::from_iter(words.split(' ').map(|word| encode_word(word).unwrap()));
        assert!(terms.iter().all_unique() && terms.iter().all(|&term| term < 1 << 34));
        for word in ["", "05", "1000000", "1.", ".5", "1.23456", "1e3", "1.5e3", "5x", "null"] {
            assert_eq!(encode_word(word), None, "{word}");
        }
        assert_eq!(
            Vec::from_iter(iterate_completions(9999)),
            [99_990..100_000, 999_900..1_000_000]
        );
        assert_eq!(iterate_completions(99).chain(iterate_completions(FALSE_TERM)).count(), 0);
    }
}
