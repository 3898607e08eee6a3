//! Splits text into normalized words and numbers.
//!
//! A token ends at a separator, and between a letter and a digit. Scripts written without spaces
//! yield one word for each character. HTML tags and entities are separators.

use std::sync::Arc;

use daachorse::{DoubleArrayAhoCorasick, DoubleArrayAhoCorasickBuilder, MatchKind};
use encoding_rs::Encoding;
use foldhash::HashSet;
use itertools::Itertools;
use unicode_normalization::char::is_combining_mark;

use super::folding::{is_unspaced, normalize_text, push_folded};
use super::markup::{is_block_tag, is_entity, is_inline_tag};
use super::numbers::{NumberForm, ends_with_whole_part, scan_number};

/// Of a longer word or number, only this many bytes count.
pub const MAX_WORD_BYTES: usize = 250;

/// Follows the text during a scan, so that a window of this length can start at any of its bytes.
const WINDOW_PADDING: &str = "________________";

const MAX_TAG_BYTES: usize = 512;
const MAX_ENTITY_BYTES: usize = 10;

/// The index settings that determine tokenization. A change requires reindexing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TokenizerOptions {
    pub stop_words: Vec<String>,
    pub separator_tokens: Vec<String>,
    pub non_separator_tokens: Vec<String>,
    pub dictionary: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    Word,
    /// An integer, or a decimal, fraction or mixed number in the form `1.5`, `1/2` or `2-1/2`.
    Number,
    StopWord,
}

/// The strongest separator between a token and the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    None,
    Punctuation,
    Space,
    /// The start of the text, or the end of a clause. Phrases and pairs do not cross it.
    #[default]
    Hard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    pub kind: TokenKind,
    pub gap: Gap,
    /// The difference between its position and the previous token's.
    pub position_increment: u32,
    /// Normalized, and not empty.
    pub text: &'a str,
    /// Byte range in the original text.
    pub start: usize,
    pub end: usize,
}

#[derive(Clone, Copy)]
struct StoredToken {
    kind: TokenKind,
    gap: Gap,
    text_length: u8,
    text_start: u32,
    start: u32,
    end: u32,
}

/// The tokens of one text. Reusing a list avoids allocations.
#[derive(Default)]
pub struct TokenList {
    tokens: Vec<StoredToken>,
    normalized: String,
    /// For each byte of a folded text that is not ASCII, and for its end, the original offset.
    offsets: Vec<u32>,
    next_gap: Gap,
    /// Whether the tokenizer has stop words, whatever the text has.
    uses_stop_words: bool,
    has_truncated_token: bool,
}

impl TokenList {
    /// Whether a token of the text is longer than [`MAX_WORD_BYTES`].
    pub fn has_truncated_token(&self) -> bool {
        self.has_truncated_token
    }

    pub fn len(&self) -> usize {
        self.tokens.len()
    }

    pub fn is_empty(&self) -> bool {
        self.tokens.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<Token<'_>> {
        self.tokens.get(index).map(|token| self.load_token(token))
    }

    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Token<'_>> + ExactSizeIterator + Clone {
        self.tokens.iter().map(|token| self.load_token(token))
    }

    /// The stop words of a phrase skip positions, so a hard gap must then be wider than they are.
    #[inline]
    pub fn get_position_increment(&self, gap: Gap) -> u32 {
        match (gap, self.uses_stop_words) {
            (Gap::Hard, true) => 64,
            (Gap::Hard, false) => 2,
            _ => 1,
        }
    }

    #[inline]
    fn load_token(&self, token: &StoredToken) -> Token<'_> {
        let text_start = token.text_start as usize;
        Token {
            kind: token.kind,
            gap: token.gap,
            position_increment: self.get_position_increment(token.gap),
            text: &self.normalized[text_start..text_start + usize::from(token.text_length)],
            start: token.start as usize,
            end: token.end as usize,
        }
    }

    /// Adds the token `normalized[text_start..text_end]`, which stands for `start..end`.
    #[inline]
    fn push_token(&mut self, kind: TokenKind, [text_start, text_end, start, end]: [usize; 4]) {
        let mut length = text_end - text_start;
        if length > MAX_WORD_BYTES {
            self.has_truncated_token = true;
            length = self.normalized[text_start..].floor_char_boundary(MAX_WORD_BYTES);
        }
        self.tokens.push(StoredToken {
            kind,
            gap: std::mem::replace(&mut self.next_gap, Gap::None),
            text_length: length as u8,
            text_start: text_start as u32,
            start: start as u32,
            end: end as u32,
        });
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ByteClass {
    Letter,
    Digit,
    /// Part of a character that is not ASCII.
    Multibyte,
    /// One of `nonSeparatorTokens`. The letters and digits around it form one word.
    Joiner,
    Separator(Gap),
    /// A separator whose meaning depends on the following bytes.
    Contextual,
}

struct Rules {
    byte_classes: [ByteClass; 256],
    non_separators: HashSet<char>,
    /// The custom separators and dictionary words, and for each whether it is a word.
    patterns: Option<DoubleArrayAhoCorasick<bool>>,
    stop_words: HashSet<String>,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Tokenizer(Arc<Rules>);

impl Default for Tokenizer {
    fn default() -> Self {
        Self::new(&TokenizerOptions::default())
    }
}

impl Tokenizer {
    pub fn new(options: &TokenizerOptions) -> Self {
        let non_separators: HashSet<char> = (options.non_separator_tokens.iter())
            .filter_map(|token| token.parse().ok())
            .filter(|character: &char| !character.is_alphanumeric() && !character.is_control())
            .collect();
        let byte_classes = std::array::from_fn(|byte| match byte as u8 {
            128.. => ByteClass::Multibyte,
            b'a'..=b'z' | b'A'..=b'Z' => ByteClass::Letter,
            b'0'..=b'9' => ByteClass::Digit,
            byte if non_separators.contains(&byte.into()) => ByteClass::Joiner,
            b'.' | b',' | b'<' | b'&' => ByteClass::Contextual,
            b';' | b'!' | b'?' | b'\0' => ByteClass::Separator(Gap::Hard),
            ..=b' ' => ByteClass::Separator(Gap::Space),
            _ => ByteClass::Separator(Gap::Punctuation),
        });
        let overridden = HashSet::from_iter(&options.non_separator_tokens);
        let separators = options.separator_tokens.iter().filter(|it| !overridden.contains(it));
        let patterns = (separators.map(|token| (token, false)))
            .chain(options.dictionary.iter().map(|word| (word, true)))
            .filter(|(pattern, _)| (1..=MAX_WORD_BYTES).contains(&pattern.len()))
            .unique_by(|&(pattern, _)| pattern)
            .collect_vec();
        let patterns = (!patterns.is_empty()).then(|| {
            let builder =
                DoubleArrayAhoCorasickBuilder::new().match_kind(MatchKind::LeftmostLongest);
            builder
                .build_with_values(patterns)
                .expect("the settings size limit keeps the automaton small")
        });
        let stop_words = options.stop_words.iter().map(|word| normalize_text(word)).collect();
        Self(Arc::new(Rules { byte_classes, non_separators, patterns, stop_words }))
    }

    /// Replaces the content of `list` by the tokens of `text`, which is shorter than 4 GiB.
    pub fn tokenize(&self, text: &str, list: &mut TokenList) {
        list.tokens.clear();
        list.normalized.clear();
        list.next_gap = Gap::Hard;
        list.has_truncated_token = false;
        list.uses_stop_words = !self.0.stop_words.is_empty();
        let mut start = 0;
        if let Some(automaton) = &self.0.patterns {
            for found in automaton.leftmost_find_iter(text) {
                if found.value()
                    && (is_inside_token(text, found.start()) || is_inside_token(text, found.end()))
                {
                    continue;
                }
                self.tokenize_part(&text[start..found.start()], start, list);
                list.next_gap = list.next_gap.max(Gap::Punctuation);
                let text_start = list.normalized.len();
                if found.value() {
                    list.normalized.push_str(
                        &normalize_text(&text[found.start()..found.end()]).replace(' ', "_"),
                    );
                }
                if list.normalized.len() > text_start {
                    let bounds = [text_start, list.normalized.len(), found.start(), found.end()];
                    list.push_token(TokenKind::Word, bounds);
                    list.next_gap = Gap::Punctuation;
                }
                start = found.end();
            }
        }
        self.tokenize_part(&text[start..], start, list);
        if list.uses_stop_words {
            for index in 0..list.len() {
                if self.0.stop_words.contains(list.load_token(&list.tokens[index]).text) {
                    list.tokens[index].kind = TokenKind::StopWord;
                }
            }
        }
    }

    /// Appends the tokens of `part`, which starts at `part_offset` of the text.
    #[inline]
    pub(super) fn tokenize_part(&self, part: &str, part_offset: usize, list: &mut TokenList) {
        if !part.is_ascii() {
            return self.tokenize_unicode_part(part, part_offset, list);
        }
        let base = list.normalized.len();
        list.normalized.push_str(part);
        list.normalized[base..].make_ascii_lowercase();
        self.scan_tokens(base, list, |_, offset| part_offset + offset);
    }

    /// Like [`Self::tokenize_part`], without the fast path for ASCII.
    #[inline]
    pub(super) fn tokenize_unicode_part(
        &self,
        part: &str,
        part_offset: usize,
        list: &mut TokenList,
    ) {
        let base = list.normalized.len();
        list.offsets.clear();
        let mut rest = part;
        while !rest.is_empty() {
            let offset = (part_offset + part.len() - rest.len()) as u32;
            let mut characters = rest.chars();
            match characters.next().filter(|character| !character.is_ascii()) {
                Some(character) => {
                    rest = characters.as_str();
                    if self.0.non_separators.contains(&character) {
                        list.normalized.push(character);
                    } else {
                        push_folded(character, rest, &mut list.normalized);
                    }
                    list.offsets.resize(list.normalized.len() - base, offset);
                }
                None => {
                    let ascii;
                    (ascii, rest) = rest.split_at(Encoding::ascii_valid_up_to(rest.as_bytes()));
                    list.normalized.push_str(ascii);
                    list.offsets.extend(offset..offset + ascii.len() as u32);
                }
            }
        }
        list.normalized[base..].make_ascii_lowercase();
        list.offsets.push((part_offset + part.len()) as u32);
        self.scan_tokens(base, list, |list, offset| list.offsets[offset] as usize);
    }

    /// Splits `list.normalized[base..]`. `locate` maps an offset in it to the original text.
    #[inline]
    fn scan_tokens(
        &self,
        base: usize,
        list: &mut TokenList,
        locate: impl Fn(&TokenList, usize) -> usize,
    ) {
        let (length, mut start) = (list.normalized.len() - base, 0);
        list.normalized.push_str(WINDOW_PADDING);
        while start < length {
            let window = list.normalized.as_bytes()[base + start..].first_chunk();
            if let Some((word_length, next_byte)) = window.and_then(find_ascii_word)
                && self.0.non_separators.is_empty()
            {
                let end = start + word_length;
                let bounds = [base + start, base + end, locate(list, start), locate(list, end)];
                list.push_token(TokenKind::Word, bounds);
                list.next_gap = if next_byte == b' ' { Gap::Space } else { Gap::None };
                start = end + usize::from(next_byte == b' ');
                continue;
            }
            let text = &list.normalized[base..base + length];
            let bytes = text.as_bytes();
            let class = self.0.byte_classes[bytes[start] as usize];
            let separator = match class {
                ByteClass::Separator(gap) => Some((1, gap)),
                ByteClass::Contextual => Some(scan_separator(&text[start..])),
                _ => None,
            };
            if let Some((separator_length, gap)) = separator {
                list.next_gap = list.next_gap.max(gap);
                start += separator_length;
                continue;
            }
            let (end, form) = match self.find_joined_end(bytes, start, list.next_gap) {
                Some(end) => (end, None),
                None if class == ByteClass::Digit => {
                    let (end, form) = scan_number(bytes, start);
                    (end, Some(form))
                }
                None => (find_word_end(text, start), None),
            };
            let mut bounds = [base + start, base + end, locate(list, start), locate(list, end)];
            match form {
                Some(NumberForm::CommaDecimal(comma)) => {
                    list.normalized.replace_range(base + comma..=base + comma, ".")
                }
                Some(NumberForm::Fraction) if ends_with_whole_part(&bytes[..start]) => {
                    if let Some(whole) = list.tokens.pop_if(|last| last.kind == TokenKind::Number) {
                        list.normalized.replace_range(base + start - 1..base + start, "-");
                        (bounds[0], bounds[2]) = (whole.text_start as usize, whole.start as usize);
                        list.next_gap = whole.gap;
                    }
                }
                _ => {}
            }
            list.push_token(
                if form.is_some() { TokenKind::Number } else { TokenKind::Word },
                bounds,
            );
            start = end;
        }
        list.normalized.truncate(base + length);
    }

    /// The end of the run of word characters that begins at `start`, if it contains a joiner.
    #[inline]
    fn find_joined_end(&self, bytes: &[u8], start: usize, gap: Gap) -> Option<usize> {
        let get_class = |byte: &u8| self.0.byte_classes[*byte as usize];
        let is_inside_run = gap == Gap::None && get_class(&bytes[start]) != ByteClass::Joiner;
        if self.0.non_separators.is_empty() || is_inside_run {
            return None;
        }
        let run = (bytes[start..].iter().map(get_class))
            .take_while(|class| !matches!(class, ByteClass::Separator(_) | ByteClass::Contextual));
        run.clone().any(|class| class == ByteClass::Joiner).then(|| start + run.count())
    }
}

/// Whether `offset` is between two digits, or between two letters of a script that separates its
/// words. Korean attaches particles to them.
fn is_inside_token(text: &str, offset: usize) -> bool {
    let (before, after) = text.split_at(offset);
    let is_letter = |it: char| it.is_alphabetic() && !is_unspaced(it) && !matches!(it, '가'..='힣');
    before.chars().next_back().zip(after.chars().next()).is_some_and(|(left, right)| {
        is_letter(left) && is_letter(right) || left.is_ascii_digit() && right.is_ascii_digit()
    })
}

/// If `window` begins with lowercase ASCII letters and then another ASCII byte, returns their number
/// and that byte. No branch depends on the length of the word.
#[inline]
fn find_ascii_word(window: &[u8; WINDOW_PADDING.len()]) -> Option<(usize, u8)> {
    const ONES: u128 = u128::MAX / 255;
    let bytes = u128::from_le_bytes(*window);
    let mark_bytes_from = |bound: u8| (bytes & (ONES * 0x7F)) + ONES * u128::from(0x80 - bound);
    let letters = mark_bytes_from(b'a') & !mark_bytes_from(b'z' + 1) & !bytes;
    let length = (!letters & (ONES * 0x80)).trailing_zeros() as usize / 8;
    window.get(length).filter(|next| length > 0 && next.is_ascii()).map(|&next| (length, next))
}

#[inline]
fn find_word_end(text: &str, start: usize) -> usize {
    let bytes = text.as_bytes();
    let end = start + bytes[start..].iter().take_while(|byte| byte.is_ascii_lowercase()).count();
    if bytes.get(end).is_none_or(u8::is_ascii) {
        return end;
    }
    let mut characters = text[start..].char_indices();
    let is_single = characters.next().is_some_and(|(_, first)| is_unspaced(first));
    let ends_word = |&(_, next): &(usize, char)| match next.is_ascii() {
        true => is_single || !next.is_ascii_lowercase(),
        false => (is_single || is_unspaced(next)) && !is_combining_mark(next),
    };
    characters.find(ends_word).map_or(text.len(), |(offset, _)| start + offset)
}

/// Returns the length and the strength of the separator at the start of `text`.
fn scan_separator(text: &str) -> (usize, Gap) {
    let find_content = |terminator: u8, max_length: usize| {
        let length = text.bytes().take(max_length).position(|byte| byte == terminator)?;
        Some(&text[1..length])
    };
    match text.as_bytes() {
        [b'.' | b',', b' ', ..] => return (2, Gap::Hard),
        [b'<', b'/' | b'a'..=b'z', ..] if let Some(tag) = find_content(b'>', MAX_TAG_BYTES) => {
            let content = tag.trim_matches('/').trim_end();
            let (name, attributes) = content.split_once(' ').unwrap_or((content, "="));
            let is_block = is_block_tag(name);
            if attributes.contains('=') && (is_block || is_inline_tag(name)) {
                return (tag.len() + 2, if is_block { Gap::Hard } else { Gap::Space });
            }
        }
        [b'&', b'#' | b'a'..=b'z', ..]
            if let Some(name) = find_content(b';', MAX_ENTITY_BYTES)
                && is_entity(&text[..name.len() + 2]) =>
        {
            return (name.len() + 2, Gap::Space);
        }
        _ => {}
    }
    (1, Gap::Punctuation)
}
