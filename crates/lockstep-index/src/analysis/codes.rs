//! The terms of part numbers, and of other values that look like one. docs/search.md has the rules.
//!
//! A *code* is the lowercase letters and digits of a text. A value is indexed by its code, and a part
//! number also by each *suffix* of it that starts at a group: `KLT.0412-30` has `klt041230` and `041230`.
//!
//! Each of them is indexed a second time in its *canonical form*, in which no run of digits has leading
//! zeros: `klt41230` and `41230`. So a query without such zeros is one lookup, and only the others
//! need a [`CodePattern`].

use std::ops::Range;

use compact_str::CompactString;
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use super::tokens::push_short_text;
use super::{Gap, Namespace, Token, TokenKind, TokenList};

/// Shorter suffixes and prefixes of a part number match too many values to be useful.
pub const MIN_PARTIAL_KEY_BYTES: usize = 3;
/// Outside part number attributes, a shorter value may be a size, whose separators matter.
pub const MIN_CODE_KEY_BYTES: usize = 5;

/// Follows the canonical form of a whole value in its term.
pub const CODE_END: char = '\u{1}';

/// Codes are truncated after this many characters, so that long values cost linear space.
const MAX_CODE_CHARACTERS: usize = 48;
/// Suffixes start in at most this many groups of a value. Each costs far more than a word.
const MAX_GROUP_COUNT: usize = 4096;
const MAX_CODE_WORD_BYTES: usize = 4;
/// Outside part number attributes, a longer value is text, or a UUID that nobody types.
const MAX_CODE_VALUE_BYTES: usize = 31;

/// Unlike the method of `char`, this has no branch between ASCII letters and digits.
#[inline]
pub fn is_code_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || !character.is_ascii() && character.is_alphanumeric()
}

/// Returns the code of the normalized `pieces`, and whether it is truncated.
pub fn create_code<'a>(pieces: impl Iterator<Item = &'a str>) -> (CompactString, bool) {
    let (mut code, mut character_count) = (CompactString::default(), 0);
    for piece in pieces {
        if character_count + piece.len() <= MAX_CODE_CHARACTERS
            && piece.bytes().all(|byte| byte.is_ascii_alphanumeric())
        {
            code.push_str(piece);
            character_count += piece.len();
            continue;
        }
        for character in piece.chars().filter(|&it| is_code_character(it)) {
            if character_count == MAX_CODE_CHARACTERS {
                return (code, true);
            }
            code.push(character);
            character_count += 1;
        }
    }
    (code, false)
}

/// Whether [`canonicalize_code`] changes `code`. No branch depends on its bytes.
#[inline]
fn has_leading_zeros(code: &str) -> bool {
    let (mut has_zeros, mut is_inside_number, mut follows_zero) = (false, false, false);
    for byte in code.bytes() {
        has_zeros |= follows_zero & byte.is_ascii_digit();
        follows_zero = (byte == b'0') & !is_inside_number;
        is_inside_number = byte.is_ascii_digit();
    }
    has_zeros
}

/// Removes the leading zeros of each run of digits in `code`. A run of only zeros becomes `0`.
pub fn canonicalize_code(code: &str) -> CompactString {
    if !has_leading_zeros(code) {
        return code.into();
    }
    let (bytes, mut canonical) = (code.as_bytes(), CompactString::default());
    let (mut copied_end, mut is_inside_number) = (0, false);
    for (index, &byte) in bytes.iter().enumerate() {
        if byte == b'0' && !is_inside_number && bytes.get(index + 1).is_some_and(u8::is_ascii_digit)
        {
            canonical.push_str(&code[copied_end..index]);
            copied_end = index + 1;
        } else {
            is_inside_number = byte.is_ascii_digit();
        }
    }
    canonical + &code[copied_end..]
}

/// Returns the `range` of `text`, which has the tokens of a code, and the signs that begin or end its word.
#[inline]
pub fn select_spelling(text: &str, range: Range<usize>) -> &str {
    let is_sign = |character| {
        matches!(character, '+' | '-' | '*' | '#' | '/' | '=' | '_' | '%' | '$' | '@' | '~' | '^')
    };
    let before = text[..range.start].trim_end_matches(is_sign);
    let after = text[range.end..].trim_start_matches(is_sign);
    let start = if before.ends_with(is_code_character) { range.start } else { before.len() };
    let end =
        if after.starts_with(is_code_character) { range.end } else { text.len() - after.len() };
    &text[start..end]
}

/// The term of a whole value: its canonical form, [`CODE_END`], the number of zeros that this form
/// lacks, and a hash of the spelling. So each degree of equality is a prefix of it.
pub struct WholeCodeTerm(CompactString);

impl WholeCodeTerm {
    const HASH_LENGTH: usize = 2;

    /// `spelling` is the text of `code`, in any letter case.
    pub fn new(code: &str, spelling: &str) -> Self {
        let (mut term, spelling) =
            (canonicalize_code(code), CompactString::from_str_to_lowercase(spelling));
        let mut end = [CODE_END as u8, b'0' + (code.len() - term.len()) as u8, 0, 0];
        let hash = encode_hash(XxHash3_64::oneshot(spelling.as_bytes()), Self::HASH_LENGTH);
        end[2..].iter_mut().zip(hash).for_each(|(byte, character)| *byte = character as u8);
        term.push_str(str::from_utf8(&end).expect("a code has at most 47 leading zeros"));
        Self(term)
    }

    /// The term of the values with this spelling.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The prefix of the terms of the values that differ only in separators.
    pub fn get_code_prefix(&self) -> &str {
        &self.0[..self.0.len() - Self::HASH_LENGTH]
    }

    /// The prefix of the terms of the values that differ only in separators and leading zeros.
    pub fn get_canonical_prefix(&self) -> &str {
        &self.0[..self.0.len() - Self::HASH_LENGTH - 1]
    }

    pub fn get_canonical_form(&self) -> &str {
        &self.0[..self.0.len() - Self::HASH_LENGTH - 2]
    }
}

pub(super) fn encode_hash(hash: u64, length: usize) -> impl Iterator<Item = char> {
    (0..length).map(move |index| char::from(b'0' + (hash >> (6 * index) & 63) as u8))
}

/// The code of a query, as an automaton whose states are its byte offsets. It accepts the codes that
/// equal it once some of their leading zeros are removed.
#[derive(Clone, Copy)]
pub struct CodePattern<'a> {
    pub code: &'a [u8],
    /// It also accepts any continuation of those.
    pub is_prefix: bool,
}

impl<'a> CodePattern<'a> {
    /// Returns `None` if a lookup of `term` finds all its matches, as it does without leading zeros.
    #[inline]
    pub fn from_term(namespace: Namespace, term: &'a str, is_prefix: bool) -> Option<Self> {
        let code = term.as_bytes();
        let is_leading_zero = |index: usize| {
            code[index] == b'0' && !code[..index].last().is_some_and(u8::is_ascii_digit)
        };
        (matches!(namespace, Namespace::Codes | Namespace::PartialCodes)
            && (0..code.len()).any(is_leading_zero)
            && !term.contains(CODE_END))
        .then_some(Self { code, is_prefix })
    }

    /// Returns the state after `byte` in `state`, or `None` if no accepted code continues so.
    #[inline]
    pub fn advance_state(self, state: usize, byte: u8) -> Option<usize> {
        let (head, next) = (&self.code[..state], self.code.get(state));
        let is_among_leading_zeros = || {
            !head.iter().rfind(|&&it| it != b'0').is_some_and(u8::is_ascii_digit)
                && (head.ends_with(b"0") || next.is_some_and(u8::is_ascii_digit))
        };
        match next == Some(&byte) {
            true => Some(state + 1),
            false => (byte == b'0' && is_among_leading_zeros()).then_some(state),
        }
    }

    /// If the pattern accepts `code`, returns the number of its bytes that match.
    pub fn match_code(self, code: &str) -> Option<usize> {
        let mut state = 0;
        for (offset, byte) in code.bytes().enumerate() {
            if self.is_prefix && state == self.code.len() {
                return Some(offset);
            }
            state = self.advance_state(state, byte)?;
        }
        (state == self.code.len()).then_some(code.len())
    }
}

/// Whether `token` is a number or a few Latin letters, of which part numbers and sizes consist.
#[inline]
pub fn is_code_token(token: Token<'_>) -> bool {
    token.kind == TokenKind::Number
        || (token.text.len() <= MAX_CODE_WORD_BYTES && token.text.is_ascii())
}

/// Whether the separators of `tokens` only separate groups, so that no part of them can be a size. That
/// holds without decimals and fractions, and for `15.8238-9936.6`: in a size, a range or a pair of
/// coordinates, four decimals are not directly followed by a number of four digits.
pub fn has_only_group_separators<'a>(tokens: impl Iterator<Item = Token<'a>> + Clone) -> bool {
    const MIN_GROUP_DIGITS: usize = 4;
    tokens.clone().all(|token| token.text.bytes().all(|byte| byte.is_ascii_alphanumeric()))
        || tokens.clone().zip(tokens.skip(1)).any(|(left, right)| {
            right.gap == Gap::Punctuation
                && right.text.bytes().take_while(u8::is_ascii_digit).count() >= MIN_GROUP_DIGITS
                && left.text.split_once('.').is_some_and(|(integer, decimals)| {
                    !matches!(integer, "" | "0")
                        && integer.len() < MIN_GROUP_DIGITS
                        && decimals.len() >= MIN_GROUP_DIGITS
                })
        })
}

/// Whether a value outside part number attributes looks like a part number.
#[inline]
fn is_code_value(tokens: &TokenList) -> bool {
    let numbers = tokens.iter().filter(|token| token.kind == TokenKind::Number);
    let has_digits = |count| numbers.clone().map(|token| token.text.len()).sum::<usize>() >= count;
    let is_compact = || tokens.iter().skip(1).all(|token| token.gap < Gap::Space);
    tokens.len() <= MAX_CODE_VALUE_BYTES
        && (is_compact() && has_digits(1)
            || tokens.iter().all(is_code_token) && has_digits(MIN_PARTIAL_KEY_BYTES))
        && tokens.iter().map(|token| token.text.len()).sum::<usize>() <= MAX_CODE_VALUE_BYTES
        && has_only_group_separators(tokens.iter())
        && canonicalize_code(&create_code(tokens.iter().map(|token| token.text)).0).len()
            >= MIN_CODE_KEY_BYTES
}

/// Whether a value may be text or a list rather than one part number: it has no digit, a hard
/// separator, two list elements of five characters, two words of three letters, or one of five.
pub(super) fn may_be_text(text: &str, tokens: &TokenList) -> bool {
    let is_long = |piece: &&str| piece.len() > MAX_CODE_WORD_BYTES;
    let mut words = (text.split(' '))
        .filter(|piece| piece.len() >= MIN_PARTIAL_KEY_BYTES && !piece.contains(char::is_numeric));
    !text.contains(char::is_numeric)
        || tokens.iter().skip(1).any(|token| token.gap == Gap::Hard)
        || text.split([' ', ',', '/', '|', '\n']).filter(is_long).nth(1).is_some()
        || words.next().is_some_and(|first| is_long(&first) || words.next().is_some())
}

/// Calls `visit` with the code of a value, if it has one, and for a part number with each suffix. The
/// second argument is the byte offset in the untruncated code. `buffer` is scratch space.
pub fn visit_codes(
    tokens: &TokenList,
    is_part_number: bool,
    buffer: &mut String,
    mut visit: impl FnMut(&str, usize),
) {
    if !is_part_number && !is_code_value(tokens) {
        return;
    }
    let mut group_starts = SmallVec::<[usize; 16]>::new();
    buffer.clear();
    for token in tokens.iter() {
        let is_one_group = match token.kind {
            TokenKind::Number => token.text.bytes().all(|byte| byte.is_ascii_digit()),
            _ => token.text.bytes().all(|byte| byte.is_ascii_lowercase()),
        };
        if is_one_group {
            group_starts.push(buffer.len());
            push_short_text(buffer, token.text);
            continue;
        }
        // A token may have several groups, as `1.25` and a word with `nonSeparatorTokens` do.
        let mut previous_class = None;
        for character in token.text.chars() {
            let class = is_code_character(character).then(|| character.is_ascii_digit());
            if class.is_some() {
                group_starts.extend((class != previous_class).then_some(buffer.len()));
                buffer.push(character);
            }
            previous_class = class;
        }
    }
    for start in group_starts.into_iter().take(if is_part_number { MAX_GROUP_COUNT } else { 1 }) {
        let mut code = &buffer[start..];
        if code.len() > MAX_CODE_CHARACTERS {
            code = code.char_indices().nth(MAX_CODE_CHARACTERS).map_or(code, |it| &code[..it.0]);
        }
        if start == 0 || code.len() >= MIN_PARTIAL_KEY_BYTES {
            visit(code, start);
        }
    }
}

/// Calls `visit` with each term of [`Namespace::Codes`] and [`Namespace::PartialCodes`] of `text`.
#[inline]
pub(super) fn visit_code_terms(
    (text, tokens): (&str, &TokenList),
    is_part_number: bool,
    buffer: &mut String,
    mut visit: impl FnMut(Namespace, &str),
) {
    let (Some(first), Some(last)) = (tokens.get(0), tokens.iter().next_back()) else { return };
    visit_codes(tokens, is_part_number, buffer, |code, start| {
        if start == 0 {
            let term = WholeCodeTerm::new(code, select_spelling(text, first.start..last.end));
            visit(Namespace::Codes, term.as_str());
            if term.get_canonical_form().len() != code.len() {
                visit(Namespace::Codes, code);
            }
        } else {
            visit(Namespace::PartialCodes, code);
            if has_leading_zeros(code)
                && let canonical = canonicalize_code(code)
                && canonical.len() >= MIN_PARTIAL_KEY_BYTES
            {
                visit(Namespace::PartialCodes, &canonical);
            }
        }
    });
}
