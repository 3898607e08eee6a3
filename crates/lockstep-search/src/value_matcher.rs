//! Matches the string values of a facet by prefix, with typo tolerance.

use std::borrow::Cow;

use itertools::Itertools;
use lockstep_index::analysis::normalize_text;
use lockstep_index::text::TypoAutomaton;
use lockstep_index::{TypoTolerance, is_path_within};

pub(crate) enum ValueMatcher {
    All,
    Prefix(String),
    /// With the length of the query in bytes.
    Typos(Box<TypoAutomaton>, usize),
}

impl ValueMatcher {
    pub fn new(tolerance: &TypoTolerance, path: &str, query: &str) -> Self {
        let query = fold_text(query).into_owned();
        let is_tolerant = tolerance.enabled
            && !query.contains(char::is_numeric)
            && !tolerance
                .disable_on_attributes
                .iter()
                .any(|attribute| is_path_within(path, attribute))
            && !tolerance.disable_on_words.iter().any(|word| fold_text(word) == query);
        let sizes = &tolerance.min_word_size_for_typos;
        let length = query.chars().count();
        let max_typos =
            u8::from(length >= sizes.one_typo.into()) + u8::from(length >= sizes.two_typos.into());
        match (is_tolerant && max_typos > 0)
            .then(|| TypoAutomaton::new(&query, max_typos, true))
            .flatten()
        {
            Some(automaton) => Self::Typos(Box::new(automaton), query.len()),
            None if query.is_empty() => Self::All,
            None => Self::Prefix(query),
        }
    }

    pub fn matches_value(&self, value: &str) -> bool {
        match self {
            Self::All => true,
            Self::Prefix(prefix) => {
                match value.bytes().zip(prefix.bytes()).find(|(left, right)| left != right) {
                    // Folding cannot remove a difference at an ASCII byte.
                    Some((byte, _)) if byte.is_ascii_graphic() => false,
                    _ => fold_start(value, prefix.len()).starts_with(prefix),
                }
            }
            Self::Typos(automaton, query_bytes) => {
                automaton.count_typos(&fold_start(value, *query_bytes)).is_some()
            }
        }
    }
}

/// Folds enough of `text` to compare its start with a query of `query_bytes`. A value can have megabytes.
fn fold_start(text: &str, query_bytes: usize) -> Cow<'_, str> {
    // A matching start has at most two more characters than the query, each of up to four bytes.
    let min_bytes = 4 * (query_bytes + 16);
    let mut length = 2 * min_bytes;
    loop {
        let folded = fold_text(&text[..text.floor_char_boundary(length)]);
        if length >= text.len() || folded.len() >= min_bytes {
            return folded;
        }
        length *= 2;
    }
}

/// Removes case and accents, and keeps spaces.
fn fold_text(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase()) {
        return Cow::Borrowed(text);
    }
    text.split(' ').map(normalize_text).join(" ").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_start_of_a_long_value_is_folded() {
        for (start, expected) in
            [("Škoda".into(), "skoda"), (format!("s{}k", "\u{30c}".repeat(999)), "sk")]
        {
            let value: String = start + &"é".repeat(1_000_000);
            let folded = fold_start(&value, expected.len());
            assert!(folded.starts_with(expected) && folded.len() < 10_000, "{}", folded.len());
        }
    }
}
