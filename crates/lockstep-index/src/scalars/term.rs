//! Which values are scalar terms, and their encoding as integers.

use std::borrow::Cow;
use std::ops::Range;

use crate::{FlatField, FlatValue, RawField, Settings};

/// The tokenizer reads a number within these limits as one word. A longer integer is more likely
/// an identifier than a price.
const MAX_INTEGER_DIGITS: usize = 6;
const MAX_DECIMAL_DIGITS: usize = 4;

/// A shorter prefix would match a large part of all prices.
const MIN_PREFIX_DIGITS: usize = 3;

/// An integer is its own term. Booleans and decimals follow.
const FALSE_TERM: u64 = 10_u64.pow(MAX_INTEGER_DIGITS as u32);
const FIRST_DECIMAL_TERM: u64 = FALSE_TERM + 2;

/// The number of distinct fractions, in which `.5` and `.50` differ, and one for none.
const FRACTION_COUNT: u64 = 11_111;

/// Returns the term of a word such as `12`, `12.99` or `true`. It is below `2^34`.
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
        (_, [b'.', fraction @ ..]) if (1..=MAX_DECIMAL_DIGITS).contains(&fraction.len()) => {
            // Bijective base 10 keeps leading and trailing zeros.
            let append_digit = |index: u64, digit: &u8| {
                digit.is_ascii_digit().then(|| index * 10 + u64::from(digit - b'0') + 1)
            };
            Some(
                FIRST_DECIMAL_TERM
                    + value * FRACTION_COUNT
                    + fraction.iter().try_fold(0, append_digit)?,
            )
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

/// Selects the scalar terms of an index that has them.
#[derive(Clone, Copy)]
pub(crate) struct ScalarRules<'a> {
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
            && !tokens.into_iter().flatten().any(is_numeric);
        has_terms.then_some(Self { settings, primary_key })
    }

    fn covers_attribute(&self, name: &str) -> bool {
        name != self.primary_key
            && !self.settings.is_part_number(name)
            && self.settings.is_searchable(name)
    }

    /// Returns the name and the term of a top-level field.
    #[inline]
    pub fn encode_field<'f>(&self, field: RawField<'f>) -> Option<(Cow<'f, str>, u64)> {
        let term = encode_json(field.value)?;
        Some((field.name(), term)).filter(|(name, _)| self.covers_attribute(name))
    }

    /// Whether the text section has no word of the top-level field `name` with the JSON `value`.
    #[inline]
    pub fn is_outside_text(&self, name: &str, value: &str) -> bool {
        value == "null" || encode_json(value).is_some() && self.covers_attribute(name)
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
        !field.in_array
            && field.element.is_none()
            && has_term()
            && self.covers_attribute(field.path)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn distinct_words_have_distinct_terms() {
        let words = "0 5 50 999999 false true 0.0 0.00 0.5 0.50 0.05 0.9999 1.0 999999.9999";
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
