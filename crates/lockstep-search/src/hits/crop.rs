//! Chooses the window of words that a cropped text shows.

use std::cmp::Reverse;
use std::ops::Range;

use lockstep_index::analysis::{Gap, TokenList, Tokenizer};

use super::matcher::MAX_PIECE_BYTES;
use super::text_match::TextMatch;
use crate::query::TermMask;

/// Matches further apart than this many words are equally distant.
const MAX_MATCH_DISTANCE: usize = 7;
/// Only this many matches are considered, which bounds the quadratic choice of a group.
pub(super) const MAX_MATCH_COUNT: usize = 256;
/// Of a long text, this many bytes for each word of the window are read around the first match.
const BYTES_PER_WORD: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum TokenKind {
    Word,
    SoftSeparator,
    HardSeparator,
}

#[derive(Clone, Copy)]
struct CropToken {
    kind: TokenKind,
    start: usize,
    /// The number of words before this token.
    word_position: usize,
}

struct LocatedMatch {
    tokens: Range<usize>,
    words: Range<usize>,
    /// One bit for each query word that the match covers.
    query_positions: TermMask,
}

/// Returns the byte range of `text` in which a window of `word_count` words is chosen.
pub(super) fn find_crop_piece(
    text: &str,
    matches: &[TextMatch],
    word_count: usize,
) -> Range<usize> {
    let margin = word_count
        .saturating_mul(BYTES_PER_WORD)
        .clamp(MAX_PIECE_BYTES, text.len().max(MAX_PIECE_BYTES));
    let center = matches.first().map_or(0, |found| found.start);
    text.floor_char_boundary(center.saturating_sub(margin))
        ..text.floor_char_boundary(center + margin)
}

/// Returns the byte range of at most `word_count` words of `text` around its best matches in `piece`.
pub(super) fn find_crop_range(
    tokenizer: &Tokenizer,
    (text, piece): (&str, Range<usize>),
    matches: &[TextMatch],
    word_count: usize,
) -> Range<usize> {
    let (tokens, word_position) = list_tokens(tokenizer, text, piece.clone());
    let count_words_before =
        |index: usize| tokens.get(index).map_or(word_position, |token| token.word_position);
    let locate_match = |found: &TextMatch| {
        let start = tokens.partition_point(|token| token.start <= found.start).saturating_sub(1);
        let end = tokens.partition_point(|token| token.start < found.end).max(start);
        LocatedMatch {
            tokens: start..end,
            words: count_words_before(start)..count_words_before(end),
            query_positions: found.query_positions,
        }
    };
    let matches: Vec<_> =
        matches.iter().take_while(|found| found.end <= piece.end).map(locate_match).collect();

    let window = find_best_group(&matches, word_count).unwrap_or(0..0);
    let first_word = count_words_before(window.start);
    let window = match word_count.checked_sub(count_words_before(window.end) - first_word) {
        Some(remaining_count) => extend_window(&tokens, window, remaining_count),
        None => {
            window.start
                ..tokens.partition_point(|token| token.word_position < first_word + word_count)
        }
    };
    let get_offset = |index: usize| tokens.get(index).map_or(piece.end, |token| token.start);
    get_offset(window.start)..get_offset(window.end)
}

/// Returns the words and the runs of separators in `piece` of `text`, and the number of words. A code
/// such as `M8x30` is one word.
fn list_tokens(tokenizer: &Tokenizer, text: &str, piece: Range<usize>) -> (Vec<CropToken>, usize) {
    let (mut words, mut tokens) = (TokenList::default(), Vec::new());
    tokenizer.tokenize(&text[piece.clone()], &mut words);
    let (mut word_position, mut end) = (0, piece.start);
    for word in words.iter() {
        if end < piece.start + word.start {
            let is_hard = word.gap == Gap::Hard && word_position > 0;
            let kind = if is_hard { TokenKind::HardSeparator } else { TokenKind::SoftSeparator };
            tokens.push(CropToken { kind, start: end, word_position });
        }
        if word.gap != Gap::None || !word.text.is_ascii() {
            tokens.push(CropToken {
                kind: TokenKind::Word,
                start: piece.start + word.start,
                word_position,
            });
            word_position += 1;
        }
        end = piece.start + word.end;
    }
    if end < piece.end {
        tokens.push(CropToken { kind: TokenKind::SoftSeparator, start: end, word_position });
    }
    (tokens, word_position)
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
        Some(TokenKind::Word) => 0,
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
