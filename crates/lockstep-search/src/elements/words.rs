//! The words of a query that may spell the values of elements.

use std::ops::Range;

use lockstep_index::IndexView;
use lockstep_index::columns::push_value_key;

use crate::query::{QueryOptions, QueryText};

/// Later words are always text.
const MAX_WORD_COUNT: usize = 32;
/// A value is spelled in at most this many words.
pub(super) const MAX_VALUE_WORD_COUNT: usize = 6;

/// Text between separators. Other punctuation joins, so no piece of `15400-2015-A` is a word.
pub(super) struct Word {
    /// In the query.
    pub bytes: Range<usize>,
    /// See [`push_value_key`].
    key: String,
    /// Quoted or negated.
    pub is_literal: bool,
}

/// Consecutive words.
pub(super) struct WordSpan {
    pub words: Range<usize>,
    pub key: String,
}

/// Iterates over the byte ranges of the words of `query`.
pub(super) fn split_words(query: &str) -> impl Iterator<Item = Range<usize>> {
    let is_digit_at = |offset| query.as_bytes().get(offset).is_some_and(u8::is_ascii_digit);
    let separators = query.char_indices().filter(move |&(offset, character)| match character {
        ',' | ';' => !(is_digit_at(offset.wrapping_sub(1)) && is_digit_at(offset + 1)),
        _ => character.is_whitespace(),
    });
    let ends = separators.map(|(offset, it)| (offset, it.len_utf8())).chain([(query.len(), 0)]);
    let words =
        ends.scan(0, |start, (end, length)| Some(std::mem::replace(start, end + length)..end));
    words.filter(|bytes| !bytes.is_empty())
}

pub(super) fn list_words(index: &IndexView, query: &str) -> Vec<Word> {
    let has_syntax = query.contains('"') || split_words(query).any(|it| query[it].starts_with('-'));
    let literals = match has_syntax {
        true => QueryText::parse(query, QueryOptions::from_index(index)).list_literal_ranges(),
        false => Vec::new(),
    };
    let create_word = |bytes: Range<usize>| {
        let (text, mut key) = (&query[bytes.clone()], String::new());
        push_value_key(text, &mut key);
        let overlaps = |other: &Range<usize>| other.start < bytes.end && bytes.start < other.end;
        let is_literal = text.contains('"') || literals.iter().any(overlaps);
        Word { bytes, key, is_literal }
    };
    split_words(query).take(MAX_WORD_COUNT).map(create_word).collect()
}

/// Lists the spans that may be a value, the longest key first and then from the left.
pub(super) fn list_spans(words: &[Word]) -> Vec<WordSpan> {
    let mut spans = Vec::new();
    for start in (0..words.len()).filter(|&start| !words[start].key.is_empty()) {
        let mut key = String::new();
        let following = words[start..].iter().take(MAX_VALUE_WORD_COUNT);
        for (word, end) in following.take_while(|word| !word.is_literal).zip(start + 1..) {
            key.push_str(&word.key);
            spans.extend(
                (!word.key.is_empty()).then(|| WordSpan { words: start..end, key: key.clone() }),
            );
        }
    }
    spans.sort_by_key(|span| std::cmp::Reverse(span.key.len()));
    spans
}

impl Word {
    /// Returns the integer that the word is, without leading zeros or inner separators.
    pub fn parse_integer(&self, query: &str) -> Option<i64> {
        let digits = query[self.bytes.clone()].trim_start_matches(['(', '[']);
        let digits = digits.trim_end_matches([')', ']', '.', ':', '?', '!']);
        let integer: u32 = digits.parse().ok().filter(|_| !self.is_literal)?;
        (integer.to_string() == digits).then_some(integer.into())
    }
}

/// Returns `query` without the words whose indexes satisfy `is_removed`. A word that preceded one of
/// them keeps its separator, so it does not become a prefix.
pub(super) fn remove_words(
    query: &str,
    words: &[Word],
    is_removed: impl Fn(usize) -> bool,
) -> String {
    let (mut text, mut start) = (String::with_capacity(query.len()), 0);
    for (_, word) in words.iter().enumerate().filter(|(index, _)| is_removed(*index)) {
        text.push_str(&query[std::mem::replace(&mut start, word.bytes.end)..word.bytes.start]);
    }
    text.push_str(&query[start..]);
    let is_separator = |it: char| it.is_whitespace() || matches!(it, ',' | ';');
    text.trim_start_matches(is_separator).to_owned()
}
