//! The brute-force model's rules for single words and part numbers, written from docs/search.md. Its
//! texts have only lowercase ASCII letters, digits and single spaces.

use itertools::Itertools;

pub const MINOR_WORD: &str = "for";

pub fn is_number(token: &str) -> bool {
    token.starts_with(|character: char| character.is_ascii_digit())
}

pub fn split_tokens(text: &str) -> Vec<String> {
    let runs = text.split(' ').flat_map(|chunk| {
        chunk.as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit())
    });
    runs.map(|run| str::from_utf8(run).unwrap().to_owned()).collect()
}

pub fn is_code_token(token: &str) -> bool {
    is_number(token) || token.len() <= 4
}

/// The generated words have only the plural in `s`.
pub fn is_plural(plural: &str, singular: &str) -> bool {
    plural.len() >= 4 && plural.strip_suffix('s') == Some(singular) && !singular.ends_with('s')
}

/// The form in which the words of a pair are compared.
pub fn strip_plural(word: &str) -> &str {
    word.strip_suffix('s').filter(|singular| is_plural(word, singular)).unwrap_or(word)
}

pub fn classify_length(word_count: usize) -> u64 {
    match word_count {
        0..=8 => word_count.max(1) as u64,
        9..=10 => 9,
        11..=12 => 10,
        13..=16 => 11,
        _ => 12,
    }
}

pub fn count_typos(query: &str, word: &str, is_prefix: bool) -> u64 {
    let (query, word) = (query.as_bytes(), word.as_bytes());
    let mut distances = vec![vec![0; word.len() + 1]; query.len() + 1];
    for (row, column) in (0..=query.len()).cartesian_product(0..=word.len()) {
        let mut best = (row + column) as u64;
        if row > 0 && column > 0 {
            best = distances[row - 1][column - 1] + u64::from(query[row - 1] != word[column - 1]);
            best = best.min(distances[row - 1][column] + 1).min(distances[row][column - 1] + 1);
        }
        if row > 1
            && column > 1
            && (query[row - 1], query[row - 2]) == (word[column - 2], word[column - 1])
        {
            best = best.min(distances[row - 2][column - 2] + 1);
        }
        distances[row][column] = best;
    }
    let ends = &distances[query.len()][if is_prefix { 1 } else { word.len() }..];
    ends.iter().min().unwrap() + u64::from(query[0] != word[0])
}

pub fn strip_leading_zeros(text: &str) -> String {
    let runs =
        text.as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    runs.map(|run| str::from_utf8(run).unwrap().trim_start_matches('0')).collect()
}

/// If the zeros of the unfinished code `text` count, returns the spellings with which a match starts.
pub fn list_literal_prefixes(text: &str) -> Vec<String> {
    let (runs, key) = (split_tokens(text), strip_leading_zeros(text));
    match runs.split_last() {
        _ if text.len() < 3 || key == text => Vec::new(),
        _ if key.len() < 3 || runs.iter().any(|run| strip_leading_zeros(run).is_empty()) => {
            vec![text.to_owned()]
        }
        Some((last, others)) if last.starts_with('0') => {
            ["", "0", "00", "000"].map(|zeros| others.concat() + zeros + last).into()
        }
        _ => Vec::new(),
    }
}
