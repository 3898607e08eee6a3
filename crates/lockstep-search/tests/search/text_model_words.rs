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

/// A run of only zeros stays `0`.
pub fn strip_leading_zeros(code: &str) -> String {
    let strip_run = |run: &String| match run.trim_start_matches('0') {
        "" => "0".to_owned(),
        digits => digits.to_owned(),
    };
    split_tokens(code).iter().map(strip_run).collect()
}

/// Lists what is left of `code` after any of its leading zeros are dropped.
pub fn list_zero_variants(code: &str) -> Vec<String> {
    let list_run_variants = |run: String| {
        let zero_count = run.len() - strip_leading_zeros(&run).len();
        (0..=zero_count).map(|count| run[count..].to_owned()).collect_vec()
    };
    let runs = split_tokens(code).into_iter().map(list_run_variants);
    runs.multi_cartesian_product().map(|runs| runs.concat()).collect()
}

/// Whether a value outside part number attributes looks like a part number.
pub fn is_code_value(text: &str, tokens: &[String]) -> bool {
    let digit_count = text.matches(char::is_numeric).count();
    let has_code_form = (digit_count > 0 && !text.contains(' '))
        || (digit_count >= 3 && tokens.iter().all(|it| is_code_token(it)));
    has_code_form && tokens.concat().len() < 32 && is_long_code(&tokens.concat())
}

pub fn is_long_code(code: &str) -> bool {
    strip_leading_zeros(code).len() >= 5
}

/// Whether a value of an attribute with a part number name is also indexed as text.
pub fn may_be_text(text: &str) -> bool {
    let has_digit = |text: &str| text.contains(char::is_numeric);
    !has_digit(text)
        || text.split(' ').any(|piece| piece.len() >= 5 && !has_digit(piece))
        || text.split([' ', '/']).filter(|piece| piece.len() >= 5).count() > 1
        || text.split(' ').filter(|piece| piece.len() >= 3 && !has_digit(piece)).count() > 1
}
