//! The range of a match in a text, whose normalized form may have another length.

use lockstep_index::analysis::{Token, push_normalized, read_entity};

use crate::query::TermMask;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextMatch {
    /// Byte range in the text. A prefix match covers only the prefix.
    pub start: usize,
    pub end: usize,
    /// The query terms that the range matches.
    pub query_positions: TermMask,
}

#[inline]
pub(super) fn is_match(term: &str, pattern: &str, is_prefix: bool) -> bool {
    if is_prefix { term.starts_with(pattern) } else { term == pattern }
}

/// The offset in `text` after as many characters of `token` as `prefix` has.
pub(super) fn find_prefix_end(
    text: &str,
    token: Token<'_>,
    prefix: &str,
    buffer: &mut String,
) -> usize {
    if prefix.len() >= token.term.len() {
        return token.end;
    }
    // The term of `.5` begins with a zero that the text lacks.
    let character_count =
        prefix.chars().count() - usize::from(token.term.as_bytes()[0] != token.text.as_bytes()[0]);
    let is_complete = |normalized: &str| normalized.chars().count() >= character_count;
    token.start + measure_prefix(&text[token.start..token.end], buffer, is_complete)
}

/// The byte length of the shortest prefix of `text` whose normalized form satisfies `is_complete`,
/// with the accents that follow it.
pub(super) fn measure_prefix(
    text: &str,
    normalized: &mut String,
    mut is_complete: impl FnMut(&str) -> bool,
) -> usize {
    normalized.clear();
    let (mut was_complete, mut end) = (false, 0);
    for (offset, character) in text.char_indices() {
        let previous_length = normalized.len();
        if character == '&'
            && let Some((length, characters)) = read_entity(text, offset)
        {
            characters.chars().for_each(|it| push_normalized(it, normalized));
            end = offset + length;
        } else if offset >= end {
            push_normalized(character, normalized);
        }
        if normalized.len() > previous_length {
            if was_complete {
                return offset;
            }
            was_complete = is_complete(normalized);
        }
    }
    text.len()
}
