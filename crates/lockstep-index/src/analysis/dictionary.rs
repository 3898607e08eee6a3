//! Finds the words of the `dictionary` setting. Like any word, one matches whatever its letter case and
//! accents, and in the plural.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use daachorse::{DoubleArrayAhoCorasick, DoubleArrayAhoCorasickBuilder, MatchKind};

use super::folding::{is_unspaced, push_normalized};
use super::language::list_plural_forms;
use super::markup::decode_entities;
use super::tokens::MAX_WORD_BYTES;

pub(super) struct Dictionary {
    /// Normalized.
    words: BTreeSet<String>,
    automaton: DoubleArrayAhoCorasick<u32>,
}

/// Finds the leftmost longest matches of the distinct `patterns`. Returns `None` if there are none.
pub(super) fn build_automaton(
    patterns: impl IntoIterator<Item = impl AsRef<[u8]>>,
) -> Option<DoubleArrayAhoCorasick<u32>> {
    let mut patterns = patterns.into_iter().peekable();
    patterns.peek()?;
    let builder = DoubleArrayAhoCorasickBuilder::new().match_kind(MatchKind::LeftmostLongest);
    Some(builder.build(patterns).expect("the settings size limit keeps the automaton small"))
}

impl Dictionary {
    /// Returns `None` if `entries` have no word.
    pub fn new<'a>(entries: impl Iterator<Item = &'a String>) -> Option<Self> {
        let mut words = BTreeSet::new();
        for entry in entries.filter(|entry| entry.len() <= MAX_WORD_BYTES) {
            let word = NormalizedText::new(&decode_entities(entry)).text;
            words.extend(list_plural_forms(&word).map(String::from));
            words.extend((!word.is_empty()).then_some(word));
        }
        Some(Self { automaton: build_automaton(&words)?, words })
    }

    /// Calls `visit` with the range and the term of each word in `text`. A word splits no other.
    pub fn visit_words(&self, text: &str, mut visit: impl FnMut(Range<usize>, &str)) {
        let (normalized, mut position) = (NormalizedText::new(text), 0);
        while let Some(found) =
            self.automaton.leftmost_find_iter(&normalized.text[position..]).next()
        {
            let (start, longest_end) = (position + found.start(), position + found.end());
            let is_word_end = |&end: &usize| {
                normalized.is_boundary(end)
                    && (end == longest_end || self.words.contains(&normalized.text[start..end]))
            };
            let end =
                normalized.is_boundary(start).then(|| (start + 1..=longest_end).rfind(is_word_end));
            // Another word may start inside a match that is no word.
            let find_next_start =
                || (start + 1..longest_end).find(|&it| normalized.is_boundary(it));
            position = end.flatten().or_else(find_next_start).unwrap_or(longest_end);
            if let Some(end) = end.flatten() {
                let range = normalized.locate(start)..normalized.locate(end);
                visit(range, &create_term(&normalized.text[start..end]));
            }
        }
    }

    /// Lists the ends of `text` that start a longer word, each with its offset and as a term.
    pub fn list_prefixes(&self, text: &str) -> Vec<(usize, String)> {
        let normalized = NormalizedText::new(text);
        let length = normalized.text.len();
        let find_prefix = |start: usize| {
            let prefix = &normalized.text[start..];
            let next = self.words.range::<str, _>((Excluded(prefix), Unbounded)).next()?;
            next.starts_with(prefix).then(|| (normalized.locate(start), create_term(prefix)))
        };
        let starts = length.saturating_sub(MAX_WORD_BYTES)..length;
        starts.filter(|&start| normalized.is_boundary(start)).filter_map(find_prefix).collect()
    }
}

/// A space separates the words of a pair key.
fn create_term(word: &str) -> String {
    word.replace(' ', "_")
}

/// A text without letter case and accents. Unlike tokens, it keeps all symbols.
struct NormalizedText {
    text: String,
    /// For each byte and for the end, the original offset. Empty if all are unchanged.
    offsets: Vec<u32>,
}

impl NormalizedText {
    fn new(original: &str) -> Self {
        let (mut text, mut offsets) = (String::new(), Vec::new());
        if original.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~')) {
            return Self { text: original.to_ascii_lowercase(), offsets };
        }
        for (offset, character) in original.char_indices() {
            match character {
                '‐'..='―' => text.push('-'),
                _ if character.is_whitespace() || character.is_ascii_control() => text.push(' '),
                _ => push_normalized(character, &mut text),
            }
            offsets.resize(text.len(), offset as u32);
        }
        offsets.push(original.len() as u32);
        Self { text, offsets }
    }

    fn locate(&self, offset: usize) -> usize {
        self.offsets.get(offset).map_or(offset, |&original| original as usize)
    }

    /// Whether a word can start or end at `offset`: not inside an original character, between two digits,
    /// or between two letters of a script that separates its words. Korean attaches particles to them.
    fn is_boundary(&self, offset: usize) -> bool {
        if offset == 0 || offset == self.text.len() {
            return true;
        } else if self.locate(offset - 1) == self.locate(offset) {
            return false;
        }
        let (before, after) = self.text.split_at(offset);
        let is_letter =
            |it: char| it.is_alphabetic() && !is_unspaced(it) && !matches!(it, 'ᄀ'..='ᇿ');
        let is_digit = |it: char| it.is_ascii_digit();
        !(before.ends_with(is_letter) && after.starts_with(is_letter)
            || before.ends_with(is_digit) && after.starts_with(is_digit))
    }
}
