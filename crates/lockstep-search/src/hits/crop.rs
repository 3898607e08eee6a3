//! Chooses the window of words that a cropped text shows.

use std::cmp::Reverse;
use std::ops::Range;

use lockstep_index::text::{TokenKind, Tokenizer};

use crate::query::TextMatch;

/// Matches further apart than this many words are equally distant.
const MAX_MATCH_DISTANCE: usize = 7;
/// Only this many matches are considered, which bounds the quadratic choice of a group.
const MAX_MATCH_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct CropToken {
    /// Stop words have the kind `Word`.
    kind: TokenKind,
    start: usize,
    /// The number of words before this token.
    word_position: usize,
}

struct LocatedMatch {
    tokens: Range<usize>,
    words: Range<usize>,
    /// One bit for each query word that the match covers.
    query_positions: u32,
}

/// Returns the byte range of at most `word_count` words of `text` around its best matches.
pub(super) fn find_crop_range(
    tokenizer: &Tokenizer,
    text: &str,
    matches: &[TextMatch],
    word_count: usize,
) -> Range<usize> {
    let mut tokens = Vec::new();
    let mut word_position = 0;
    tokenizer.tokenize(text, &mut String::new(), |token| {
        let kind = if token.is_separator() { token.kind } else { TokenKind::Word };
        tokens.push(CropToken { kind, start: token.start, word_position });
        word_position += usize::from(kind == TokenKind::Word);
    });
    let count_words_before =
        |index: usize| tokens.get(index).map_or(word_position, |token| token.word_position);
    let locate_match = |found: &TextMatch| {
        let start = tokens.partition_point(|token| token.start <= found.start).saturating_sub(1);
        let end = tokens.partition_point(|token| token.start < found.end).max(start);
        LocatedMatch {
            tokens: start..end,
            words: count_words_before(start)..count_words_before(end),
            query_positions: found.query_positions.into(),
        }
    };
    let matches: Vec<_> = matches.iter().take(MAX_MATCH_COUNT).map(locate_match).collect();

    let window = find_best_group(&matches, word_count).unwrap_or(0..0);
    let first_word = count_words_before(window.start);
    let window = match word_count.checked_sub(count_words_before(window.end) - first_word) {
        Some(remaining_count) => extend_window(&tokens, window, remaining_count),
        None => {
            window.start
                ..tokens.partition_point(|token| token.word_position < first_word + word_count)
        }
    };
    let get_offset = |index: usize| match index {
        0 => 0,
        _ => tokens.get(index).map_or(text.len(), |token| token.start),
    };
    if tokens.is_empty() { 0..text.len() } else { get_offset(window.start)..get_offset(window.end) }
}

/// Returns the tokens of the consecutive matches that fit in `word_count` words and have the most
/// distinct query words, then the smallest distances, then the most pairs in query order.
fn find_best_group(matches: &[LocatedMatch], word_count: usize) -> Option<Range<usize>> {
    let mut previous_end = 0;
    let groups = (0..matches.len()).filter_map(|start| {
        let end_word = matches[start].words.start.saturating_add(word_count);
        let end = matches.partition_point(|found| found.words.end <= end_word).max(start + 1);
        // A group that is contained in the previous one is not maximal.
        (std::mem::replace(&mut previous_end, end) < end).then(|| &matches[start..end])
    });
    let best = groups.min_by_key(|group| {
        let query_positions =
            group.iter().fold(0, |positions, found| positions | found.query_positions);
        let (mut distance, mut ordered_pair_count) = (0, 0);
        for [left, right] in group.array_windows() {
            distance +=
                (right.words.start + 1).saturating_sub(left.words.end).min(MAX_MATCH_DISTANCE);
            ordered_pair_count += usize::from(
                left.query_positions.trailing_zeros() < right.query_positions.trailing_zeros(),
            );
        }
        (Reverse(query_positions.count_ones()), distance, Reverse(ordered_pair_count))
    })?;
    Some(best.first()?.tokens.start..best.last()?.tokens.end)
}

/// Adds `word_count` words to `window`, alternating between its sides. A side stops at the end of
/// its sentence until the other side has reached one too.
fn extend_window(
    tokens: &[CropToken],
    mut window: Range<usize>,
    mut word_count: usize,
) -> Range<usize> {
    let get_cost = |token: Option<&CropToken>| match token.map(|token| token.kind) {
        Some(TokenKind::Word | TokenKind::StopWord) => 0,
        Some(TokenKind::SoftSeparator) => 1,
        Some(TokenKind::HardSeparator) => 2,
        None => 3,
    };
    while word_count > 0 && window.len() < tokens.len() {
        let left_cost = get_cost(tokens[..window.start].last());
        let right_cost = get_cost(tokens.get(window.end));
        if left_cost <= right_cost {
            window.start -= 1;
            word_count -= usize::from(left_cost == 0);
        }
        // On a tie between separators, the last word comes from the left side.
        let reserved_count = usize::from(left_cost == right_cost && left_cost > 0);
        if right_cost <= left_cost && word_count > reserved_count {
            window.end += 1;
            word_count -= usize::from(right_cost == 0);
        }
    }
    window
}
