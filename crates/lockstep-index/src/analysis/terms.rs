//! The index terms of one value.
//!
//! Ranking reads no word positions. What it needs to know about word order and equality is indexed
//! as further terms, so that every ranking criterion is a test of membership in posting lists.

use twox_hash::XxHash3_64;

use super::codes::{CODE_END, encode_hash, is_code_token, may_be_text, visit_code_terms};
use super::language::push_inflection_free;
use super::markup::decode_entities;
use super::numbers::RESPELLED_SUFFIX;
use super::tokens::{WordWindow, push_short_text};
use super::{Gap, Language, MAX_WORD_BYTES, Token, TokenKind, TokenList};

pub(crate) const PAIR_SEPARATOR: char = ' ';

/// A pair key holds this many bytes of each token.
const MAX_PAIR_TOKEN_BYTES: usize = 32;
/// A collision costs nothing unless the other title also matches the query.
const TITLE_KEY_LENGTH: usize = 6;
/// The upper bounds of the classes of title lengths. Longer titles form one more class.
const TITLE_LENGTH_LIMITS: [usize; 11] = [1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 16];
/// Words of a part number with fewer letters are searched only through its keys.
const MIN_PART_NUMBER_WORD_BYTES: usize = 3;

/// The kinds of terms. Each has its own dictionary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Namespace {
    /// Words and numbers, with their positions.
    Words,
    /// Stems, parts of compounds, and other spellings of numbers.
    Variants,
    /// Two adjacent tokens of a title, or of a size or code in any attribute.
    Pairs,
    /// A hash of a whole title.
    Titles,
    /// The [`super::WholeCodeTerm`] of a part number or code, and its code if that has leading zeros.
    Codes,
    /// The suffixes of part numbers.
    PartialCodes,
}

impl Namespace {
    pub const ALL: [Self; 6] =
        [Self::Words, Self::Variants, Self::Pairs, Self::Titles, Self::Codes, Self::PartialCodes];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueKind {
    Text,
    Title,
    /// A value of `partNumberAttributes`.
    PartNumber,
    /// A value of another attribute with the name of a part number. It may also be text.
    NamedPartNumber,
    /// The same for a name that continues with another word, as `oemFitment` does. It is also text.
    TextAndPartNumber,
    /// Any other JSON number or boolean.
    Scalar,
}

/// Whether token `index` is an article, preposition or conjunction that stands alone. Such a word
/// is indexed, but pairs and title lengths skip it, and by default a hit need not have it.
#[inline]
pub fn is_minor_word(tokens: &TokenList, index: usize) -> bool {
    let is_listed =
        |text: &str| matches!(text, "and" | "by" | "for" | "of" | "or" | "the" | "to" | "with");
    let Some(token) = tokens.get(index) else { return false };
    // A single `a` is more often a type or a unit than an article.
    let is_article = || {
        token.text == "a"
            && tokens.get(index.wrapping_sub(1)).is_some_and(|previous| is_listed(previous.text))
    };
    (is_listed(token.text) || is_article())
        && token.gap >= Gap::Space
        && tokens.get(index + 1).is_none_or(|next| next.gap >= Gap::Space)
}

#[inline]
fn is_counted(tokens: &TokenList, index: usize, token: Token<'_>) -> bool {
    token.kind != TokenKind::StopWord && (token.text.len() > 4 || !is_minor_word(tokens, index))
}

pub(crate) fn count_title_words(tokens: &TokenList) -> usize {
    tokens.iter().enumerate().filter(|&(index, token)| is_counted(tokens, index, token)).count()
}

/// The class of a title of `word_count` words, from 1 to 12. It never decreases with the count.
pub fn classify_title_length(word_count: usize) -> u8 {
    TITLE_LENGTH_LIMITS.partition_point(|&limit| limit < word_count) as u8 + 1
}

#[inline]
pub fn write_pair_key(left: &str, right: &str, key: &mut String) {
    push_inflection_free(&left[..left.floor_char_boundary(MAX_PAIR_TOKEN_BYTES)], key);
    key.push(PAIR_SEPARATOR);
    push_inflection_free(&right[..right.floor_char_boundary(MAX_PAIR_TOKEN_BYTES)], key);
}

/// Replaces `key` with the term of [`Namespace::Pairs`] for a code such as `H11`. Unlike the pairs for
/// ranking, it keeps minor words and inflections.
#[inline]
pub fn write_code_pair_key(letters: &str, number: &str, key: &mut String) {
    key.clear();
    key.push_str(letters);
    key.extend([PAIR_SEPARATOR, CODE_END]);
    key.push_str(&number[..number.floor_char_boundary(MAX_PAIR_TOKEN_BYTES)]);
}

impl TokenList {
    /// If token `index` has a few letters and a number follows it, calls `visit` with their keys: that
    /// of the number's spelling, for a respelled decimal that of its term and [`RESPELLED_SUFFIX`], and
    /// for a mixed number that of its whole number and a hyphen.
    #[inline]
    pub fn visit_code_pair_keys(
        &self,
        index: usize,
        key: &mut String,
        mut visit: impl FnMut(&str),
    ) {
        if let Some((letters, number)) = self.get(index).zip(self.get(index + 1))
            && letters.kind == TokenKind::Word
            && is_code_token(letters)
            && number.kind == TokenKind::Number
            && number.gap != Gap::Hard
        {
            let whole_number =
                split_mixed_number(number).map(|(whole, _)| &number.text[..=whole.len()]);
            for number in [number.text].into_iter().chain(whole_number) {
                write_code_pair_key(letters.text, number, key);
                visit(key);
            }
            if number.is_respelled() {
                write_code_pair_key(letters.text, number.term, key);
                key.push_str(RESPELLED_SUFFIX);
                visit(key);
            }
        }
    }

    /// If token `index` is the whole number in a text such as `DN15-1/2`, returns the term of the mixed
    /// number. They are two tokens, because the letters and the number may be a separate size.
    #[inline]
    pub fn join_mixed_number(&self, index: usize) -> Option<String> {
        let whole = self.get(index).filter(|it| it.gap == Gap::None && it.text.len() <= 2)?;
        let fraction = self.get(index + 1).filter(|it| it.kind == TokenKind::Number)?;
        (is_integer(whole)
            && fraction.gap != Gap::Hard
            && fraction.text.contains('/')
            && split_mixed_number(fraction).is_none())
        .then(|| [whole.text, fraction.text].join("-"))
    }
}

/// Returns the whole number and the fraction of the number `token`, if it has both.
#[inline]
fn split_mixed_number(token: Token<'_>) -> Option<(&str, &str)> {
    let length = token.text.bytes().take(3).position(|byte| byte == b'-')?;
    Some((&token.text[..length], &token.text[length + 1..]))
}

pub fn write_title_key<'a>(words: impl Iterator<Item = &'a str>, key: &mut String) {
    let start = key.len();
    for word in words {
        push_short_text(key, word);
        key.push(' ');
    }
    let hash = XxHash3_64::oneshot(&key.as_bytes()[start..]);
    key.truncate(start);
    key.extend(encode_hash(hash, TITLE_KEY_LENGTH));
}

/// Whether a pair outside a title is indexed: a number beside a unit, a letter code or a small
/// number. Pairs of long numbers are nearly all distinct, and the keys of codes order them.
#[inline]
fn is_size_pair(left: Token<'_>, right: Token<'_>) -> bool {
    let is_number = |token: Token<'_>| token.kind == TokenKind::Number;
    let is_long = |token: Token<'_>| token.text.len() > 2 && is_integer(token);
    (is_number(left) || is_number(right))
        && is_code_token(left)
        && is_code_token(right)
        && !(is_long(left) && is_long(right))
}

fn is_integer(token: Token<'_>) -> bool {
    token.kind == TokenKind::Number && token.text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Calls `visit` with each variant of token `index` of `text`, and the number of tokens it stands for.
#[inline]
pub fn visit_variants(
    text: &str,
    tokens: &TokenList,
    index: usize,
    languages: &[Language],
    mut visit: impl FnMut(&str, usize),
) {
    let Some(token) = tokens.get(index) else { return };
    let original = &text[token.start..token.end];
    match token.kind {
        TokenKind::StopWord => {}
        TokenKind::Word => {
            for language in languages.iter().filter(|_| original.len() < MAX_WORD_BYTES) {
                let parts = language.split_compound(original);
                parts.iter().for_each(|part| visit(part, 1));
                for word in parts.iter().map(String::as_str).chain([token.text]) {
                    let stem = language.compute_stem(word);
                    if stem != word && !stem.is_empty() {
                        visit(&stem, 1);
                    }
                }
            }
        }
        TokenKind::Number if is_integer(token) => {
            if let Some((digits, token_count)) = join_size_digits(tokens, index) {
                visit(&digits, token_count);
            } else if let Some(number) = tokens.join_mixed_number(index) {
                visit(&number, 2);
            }
        }
        TokenKind::Number => {
            if token.is_respelled() {
                visit(token.text, 1);
            }
            // The digits of `.030` spell no other size, unlike those of `.5`.
            if token.text.starts_with(".0") {
                visit(&token.text[1..], 1);
            }
            if let Some((whole, fraction)) = split_mixed_number(token) {
                visit(whole, 1);
                // `2 1/2` may also be two numbers.
                if decode_entities(original).contains(char::is_whitespace) {
                    visit(fraction, 1);
                }
            } else if original.contains(',') {
                // So may `8,10`.
                token
                    .text
                    .split('.')
                    .filter(|part| !part.is_empty())
                    .for_each(|part| visit(part, 1));
            }
        }
    }
}

/// The digits of a size such as `225/45 R17` that starts at token `index`, and its token count.
fn join_size_digits(tokens: &TokenList, index: usize) -> Option<(String, usize)> {
    let get_digits = |index, length| {
        tokens.get(index).filter(|&token| token.text.len() == length && is_integer(token))
    };
    let (width, ratio) = (get_digits(index, 3)?, get_digits(index + 1, 2)?);
    let has_letters =
        tokens.get(index + 2).is_some_and(|it| it.kind == TokenKind::Word && it.text.len() <= 2);
    let token_count = 3 + usize::from(has_letters);
    let diameter = get_digits(index + token_count - 1, 2)?;
    Some(([width.text, ratio.text, diameter.text].concat(), token_count))
}

pub(crate) trait TermVisitor {
    /// `position` is zero unless the term is a word.
    fn visit_term(&mut self, namespace: Namespace, term: &str, position: u32);

    fn visit_word(&mut self, WordWindow { bytes, length }: WordWindow<'_>, position: u32) {
        let word = str::from_utf8(&bytes[..length]).expect("a token is UTF-8");
        self.visit_term(Namespace::Words, word, position);
    }
}

impl<Visit: FnMut(Namespace, &str, u32)> TermVisitor for Visit {
    fn visit_term(&mut self, namespace: Namespace, term: &str, position: u32) {
        self(namespace, term, position);
    }
}

/// Returns the left token of the next pair after the tokens at `indexes`. It was `previous` before them.
fn find_left_token<'a>(
    tokens: &'a TokenList,
    indexes: std::ops::Range<usize>,
    previous: Option<Token<'a>>,
) -> Option<Token<'a>> {
    for index in indexes.rev() {
        let token = tokens.get(index)?;
        if is_counted(tokens, index, token) {
            return Some(token);
        } else if token.gap == Gap::Hard {
            return None;
        }
    }
    previous
}

/// Passes each term of `text`, whose tokens are `tokens`, to `visitor`. Positions count from
/// `first_position`. Returns the last position.
#[inline]
pub(crate) fn visit_terms(
    (text, tokens): (&str, &TokenList),
    (kind, languages): (ValueKind, &[Language]),
    first_position: u32,
    key: &mut String,
    visitor: &mut impl TermVisitor,
) -> u32 {
    let Some(first_token) = tokens.get(0) else { return first_position };
    let mut position = first_position.wrapping_sub(first_token.position_increment);
    let (mut next_index, mut previous) = (0, None::<Token>);
    let (is_part_number, is_text) = match kind {
        ValueKind::PartNumber => (true, false),
        ValueKind::NamedPartNumber => (true, may_be_text(text, tokens)),
        ValueKind::TextAndPartNumber => (true, true),
        ValueKind::Text | ValueKind::Title | ValueKind::Scalar => (false, true),
    };
    // Such a word has no other term, unless it forms a pair with a number.
    let has_plain_words = is_text && kind != ValueKind::Title && languages.is_empty();
    loop {
        let start = next_index;
        if has_plain_words && previous.is_none_or(|left| left.kind != TokenKind::Number) {
            next_index = tokens.visit_short_words(start, |word, gap| {
                position = position.wrapping_add(tokens.get_position_increment(gap));
                visitor.visit_word(word, position);
            });
        }
        let index = next_index;
        let Some(token) = tokens.get(index) else { break };
        previous = find_left_token(tokens, start..index, previous);
        (position, next_index) = (position.wrapping_add(token.position_increment), index + 1);
        let mut visit =
            |namespace, term: &str, position| visitor.visit_term(namespace, term, position);
        if !is_text {
            if token.kind == TokenKind::Word
                && token.text.len() >= MIN_PART_NUMBER_WORD_BYTES
                && !token.text.contains(char::is_numeric)
            {
                visit(Namespace::Words, token.text, position);
            }
            continue;
        }
        if token.kind == TokenKind::Number && token.is_respelled() {
            key.clear();
            key.extend([token.term, RESPELLED_SUFFIX]);
            visit(Namespace::Words, key, position);
        } else if token.kind != TokenKind::StopWord {
            visit(Namespace::Words, token.term, position);
        }
        if token.kind == TokenKind::Number || !languages.is_empty() {
            visit_variants(text, tokens, index, languages, |variant, _| {
                visit(Namespace::Variants, variant, 0)
            });
        }
        if token.kind == TokenKind::Number && index > 0 {
            tokens.visit_code_pair_keys(index - 1, key, |key| visit(Namespace::Pairs, key, 0));
        }
        previous = previous.filter(|_| token.gap != Gap::Hard);
        if is_counted(tokens, index, token)
            && let Some(left) = previous.replace(token)
            && (kind == ValueKind::Title || is_size_pair(left, token))
        {
            key.clear();
            write_pair_key(left.term, token.term, key);
            visit(Namespace::Pairs, key, 0);
        }
    }
    if kind == ValueKind::Title {
        key.clear();
        write_title_key(tokens.iter().map(|token| token.text), key);
        visitor.visit_term(Namespace::Titles, key, 0);
    }
    if kind != ValueKind::Scalar {
        visit_code_terms((text, tokens), is_part_number, key, |namespace, term| {
            visitor.visit_term(namespace, term, 0)
        });
    }
    position
}
