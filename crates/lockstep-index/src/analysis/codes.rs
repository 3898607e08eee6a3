//! Search keys for part numbers, and for other values that look like one.
//!
//! The canonical form of a code has only letters and digits, and no zeros at the start of a run of
//! digits. A part number also has a *partial key* for each separator or letter/digit boundary: the
//! canonical form from there to the end. `KLT.0412-30` has the keys `klt41230` and `41230`.
//!
//! A canonical form that lacks zeros is no reliable prefix: that of `A02` starts that of `A20`. So each
//! such key has a *literal key* beside it, which keeps the zeros.

use twox_hash::XxHash3_64;

use super::{Gap, Token, TokenKind, TokenList};

/// Which keys the values of an attribute get.
#[derive(Clone, Copy, Debug, Default)]
pub struct CodeRules {
    /// The attribute is one of `partNumberAttributes`.
    pub is_part_number: bool,
    /// Every short value with a digit has a key, also `13.0460-7184.2` and `TRICO-18220`.
    pub has_part_number_name: bool,
}

impl CodeRules {
    /// Like [`visit_code_keys`], but also visits the literal keys, for which the last argument is true.
    pub fn visit_all_keys(
        self,
        tokens: &TokenList,
        key: &mut String,
        visit: impl FnMut(&mut String, usize, bool, bool),
    ) {
        visit_keys(tokens, self, key, visit)
    }
}

/// Shorter parts and prefixes of a part number match too many values to be useful.
pub const MIN_PARTIAL_KEY_BYTES: usize = 3;
/// Outside `partNumberAttributes`, a shorter value may be a size, whose separators matter.
pub const MIN_CODE_KEY_BYTES: usize = 5;

/// Follows the key of a whole value in its term, before the hash of the spelling.
pub const CODE_END: char = '\u{1}';

/// Keys are truncated after this many characters, so that long values cost linear space.
const MAX_KEY_CHARACTERS: usize = 48;
/// Partial keys start in at most this many tokens of a value. Each costs far more than a word.
const MAX_PARTIAL_KEY_TOKEN_COUNT: usize = 4096;
const MAX_CODE_WORD_BYTES: usize = 4;
const MAX_CODE_TOKEN_COUNT: usize = 8;
/// Each change between letters and digits starts a token, so `6ES7 214-1AG40-0XB0` has ten.
const MAX_COMPACT_CODE_TOKEN_COUNT: usize = 16;

/// Appends the canonical form of the concatenation of the normalized `pieces`.
pub fn canonicalize_code<'a>(pieces: impl Iterator<Item = &'a str>, output: &mut String) {
    let (mut is_inside_number, mut character_count) = (false, 0);
    for piece in pieces {
        for character in piece.chars().filter(|&character| is_alphanumeric(character)) {
            if character != '0' || is_inside_number {
                output.push(character);
                is_inside_number = character.is_ascii_digit();
            }
            character_count += 1;
            if character_count == MAX_KEY_CHARACTERS {
                return;
            }
        }
    }
}

/// Whether [`canonicalize_code`] omits the end of `pieces`.
pub fn is_code_truncated<'a>(pieces: impl Iterator<Item = &'a str> + Clone) -> bool {
    pieces.clone().map(str::len).sum::<usize>() > MAX_KEY_CHARACTERS
        && has_characters(pieces, MAX_KEY_CHARACTERS + 1)
}

/// Unlike the method of `char`, this has no branch between ASCII letters and digits.
#[inline]
fn is_alphanumeric(character: char) -> bool {
    character.is_ascii_alphanumeric() || !character.is_ascii() && character.is_alphanumeric()
}

/// Writes the first letters and digits of `pieces` with their zeros, up to the first that makes their
/// canonical form `max_key_bytes` long. Returns whether that form lacks any of them. A query such
/// as `0011` finds its part numbers through this head.
pub fn write_literal_head<'a>(
    pieces: impl Iterator<Item = &'a str>,
    max_key_bytes: usize,
    output: &mut String,
) -> bool {
    let (mut is_inside_number, mut key_bytes) = (false, 0);
    let characters = pieces.flat_map(str::chars).filter(|character| character.is_alphanumeric());
    output.clear();
    for character in characters.take(MAX_KEY_CHARACTERS) {
        if key_bytes >= max_key_bytes {
            break;
        }
        output.push(character);
        if character != '0' || is_inside_number {
            (is_inside_number, key_bytes) =
                (character.is_ascii_digit(), key_bytes + character.len_utf8());
        }
    }
    output.len() > key_bytes
}

/// Appends two characters that tell spellings of one key apart, whatever their letter case.
pub fn write_spelling_hash(spelling: &str, output: &mut String) {
    let start = output.len();
    output.push_str(spelling);
    output[start..].make_ascii_lowercase();
    let hash = XxHash3_64::oneshot(&output.as_bytes()[start..]);
    output.truncate(start);
    write_hash(hash, 2, output);
}

pub(super) fn write_hash(hash: u64, length: u32, output: &mut String) {
    output.extend((0..length).map(|index| char::from(b'0' + (hash >> (6 * index) & 63) as u8)));
}

/// Whether `token` is a number or a few Latin letters, of which part numbers and sizes consist.
#[inline]
pub fn is_code_token(token: Token<'_>) -> bool {
    token.kind == TokenKind::Number
        || (token.text.len() <= MAX_CODE_WORD_BYTES && token.text.is_ascii())
}

/// Whether the decimal points of `tokens` separate groups, as in `15.8238-9936.6`. In a size, a range
/// or a pair of coordinates, four decimals are not directly followed by a number of four digits.
pub fn has_dotted_groups<'a>(tokens: impl Iterator<Item = Token<'a>> + Clone) -> bool {
    const MIN_GROUP_DIGITS: usize = 4;
    tokens.clone().zip(tokens.skip(1)).any(|(left, right)| {
        right.gap == Gap::Punctuation
            && right.text.bytes().take_while(u8::is_ascii_digit).count() >= MIN_GROUP_DIGITS
            && left.text.split_once('.').is_some_and(|(integer, decimals)| {
                !matches!(integer, "" | "0")
                    && integer.len() < MIN_GROUP_DIGITS
                    && decimals.len() >= MIN_GROUP_DIGITS
            })
    })
}

/// Whether a value outside `partNumberAttributes` gets a key.
#[inline]
fn is_code_value(tokens: &TokenList) -> bool {
    let is_plain = |token: Token<'_>| token.text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let numbers = tokens.iter().filter(|token| token.kind == TokenKind::Number);
    let is_compact = || {
        tokens.len() <= MAX_COMPACT_CODE_TOKEN_COUNT
            && tokens.iter().skip(1).filter(|token| token.gap >= Gap::Space).count() <= 1
    };
    (tokens.len() <= MAX_CODE_TOKEN_COUNT || is_compact())
        && tokens.iter().all(is_code_token)
        && (tokens.iter().all(is_plain) || has_dotted_groups(tokens.iter()))
        && numbers.map(|token| token.text.len()).sum::<usize>() >= MIN_PARTIAL_KEY_BYTES
}

fn has_characters<'a>(pieces: impl Iterator<Item = &'a str>, min_count: usize) -> bool {
    let mut characters = pieces.flat_map(str::chars).filter(|&it| is_alphanumeric(it));
    characters.nth(min_count - 1).is_some()
}

/// Whether a value gets a key in an attribute that only its name marks as a part number. A long
/// word beside a space is a brand or a model, as in `Bosch 0986494524`.
pub fn is_named_code<'a>(tokens: impl Iterator<Item = Token<'a>> + Clone) -> bool {
    let mut pairs = tokens.clone().zip(tokens.clone().skip(1));
    tokens.clone().nth(MAX_KEY_CHARACTERS).is_none()
        && pairs.all(|(left, right)| {
            right.gap < Gap::Space || (is_code_token(left) && is_code_token(right))
        })
        && tokens.clone().any(|token| token.kind == TokenKind::Number)
        && has_characters(tokens.map(|token| token.text), MIN_CODE_KEY_BYTES)
}

/// If only its zeros make the partial `key` of `pieces` too short, puts zeros before it. No other
/// key begins with one, so `095` and `0095` match each other and not `95`.
pub fn pad_partial_key<'a>(pieces: impl Iterator<Item = &'a str>, key: &mut String) {
    if (1..MIN_PARTIAL_KEY_BYTES).contains(&key.len())
        && has_characters(pieces, MIN_PARTIAL_KEY_BYTES)
    {
        key.insert_str(0, &"0".repeat(MIN_PARTIAL_KEY_BYTES - key.len()));
    }
}

/// Calls `visit` with each key of a value, the index of the token that it starts in, and whether it
/// is the key of the whole value. `key` is scratch space.
pub fn visit_code_keys(
    tokens: &TokenList,
    rules: CodeRules,
    key: &mut String,
    mut visit: impl FnMut(&mut String, usize, bool),
) {
    visit_keys(tokens, rules, key, |key, index, is_whole, is_literal| {
        if !is_literal {
            visit(key, index, is_whole);
        }
    });
}

fn visit_keys(
    tokens: &TokenList,
    rules: CodeRules,
    key: &mut String,
    mut visit: impl FnMut(&mut String, usize, bool, bool),
) {
    let is_part_number = rules.is_part_number;
    let is_named = rules.has_part_number_name && is_named_code(tokens.iter());
    if !is_part_number && !is_named && !is_code_value(tokens) {
        return;
    }
    let start_count = if is_part_number { MAX_PARTIAL_KEY_TOKEN_COUNT } else { 1 };
    for (index, token) in tokens.iter().enumerate().take(start_count) {
        let mut next_start = Some(0);
        while let Some(start) = next_start {
            let is_separator = |byte| matches!(byte, b'.' | b'/' | b'-');
            next_start =
                token.text[start..].bytes().position(is_separator).map(|it| start + it + 1);
            let rest = (index + 1..).map_while(|next| Some(tokens.get(next)?.text));
            key.clear();
            let pieces = [&token.text[start..]].into_iter().chain(rest);
            canonicalize_code(pieces.clone(), key);
            let is_whole = index == 0 && start == 0;
            if !is_whole {
                pad_partial_key(pieces.clone(), key);
            }
            let min_length = match (is_part_number, is_whole) {
                (true, true) => 1,
                (true, false) => MIN_PARTIAL_KEY_BYTES,
                (false, _) if is_named => 1,
                (false, _) => MIN_CODE_KEY_BYTES,
            };
            let has_key = key.len() >= min_length && (is_part_number || is_whole);
            if has_key {
                visit(key, index, is_whole, false);
            }
            if (has_key || is_part_number)
                && write_literal_head(pieces, usize::MAX, key)
                && key.len() >= MIN_PARTIAL_KEY_BYTES
            {
                visit(key, index, is_whole, true);
            }
        }
    }
}
