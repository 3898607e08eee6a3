//! Splits text into normalized words and numbers.
//!
//! A token ends at a separator, and between a letter and a digit. Scripts written without spaces
//! yield one word for each character. HTML tags are separators, and entities are decoded.

use std::collections::BTreeSet;
use std::sync::Arc;

use daachorse::DoubleArrayAhoCorasick;
use encoding_rs::Encoding;
use foldhash::HashSet;
use unicode_normalization::char::is_combining_mark;

use super::dictionary::{Dictionary, build_automaton};
use super::folding::{is_unspaced, normalize_text, push_folded};
use super::markup::{DecodedText, is_block_tag, is_inline_tag};
use super::numbers::{NumberForm, ends_with_whole_part, scan_number, starts_bare_decimal};
use super::tokens::{Gap, MAX_WORD_BYTES, TokenKind, TokenList};

/// Follows the text during a scan, so that a window of this length can start at any of its bytes.
const WINDOW_PADDING: &str = "________________";

const MAX_TAG_BYTES: usize = 512;

/// The index settings that determine tokenization. A change requires reindexing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TokenizerOptions {
    pub stop_words: Vec<String>,
    pub separator_tokens: Vec<String>,
    pub non_separator_tokens: Vec<String>,
    pub dictionary: Vec<String>,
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
    separators: Option<DoubleArrayAhoCorasick<u32>>,
    dictionary: Option<Dictionary>,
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
            b'.' | b',' | b'<' => ByteClass::Contextual,
            b';' | b'!' | b'?' | b'\0' => ByteClass::Separator(Gap::Hard),
            ..=b' ' => ByteClass::Separator(Gap::Space),
            _ => ByteClass::Separator(Gap::Punctuation),
        });
        let overridden = HashSet::from_iter(&options.non_separator_tokens);
        let separators = options.separator_tokens.iter().filter(|it| !overridden.contains(it));
        let separators =
            BTreeSet::from_iter(separators.filter(|it| (1..=MAX_WORD_BYTES).contains(&it.len())));
        Self(Arc::new(Rules {
            byte_classes,
            non_separators,
            dictionary: Dictionary::new(
                options.dictionary.iter().filter(|it| !separators.contains(it)),
            ),
            separators: build_automaton(separators),
            stop_words: options.stop_words.iter().map(|word| normalize_text(word)).collect(),
        }))
    }

    /// Replaces the content of `list` by the tokens of `text`, which is shorter than 4 GiB.
    pub fn tokenize(&self, text: &str, list: &mut TokenList) {
        list.clear();
        list.uses_stop_words = !self.0.stop_words.is_empty();
        match DecodedText::new(text) {
            Some(decoded) => {
                self.tokenize_decoded(&decoded.text, list);
                list.map_offsets(|offset| decoded.locate(offset));
            }
            None => self.tokenize_decoded(text, list),
        }
        // Every word gets a `WordWindow`.
        list.normalized.push_str(WINDOW_PADDING);
        if list.uses_stop_words {
            list.mark_stop_words(|word| self.0.stop_words.contains(word));
        }
    }

    /// Lists the ends of `text` that start a dictionary word, each with its offset and as a term.
    pub fn list_dictionary_prefixes(&self, text: &str) -> Vec<(usize, String)> {
        self.0.dictionary.as_ref().map_or_else(Vec::new, |it| it.list_prefixes(text))
    }

    fn tokenize_decoded(&self, text: &str, list: &mut TokenList) {
        let mut start = 0;
        if let Some(dictionary) = &self.0.dictionary {
            dictionary.visit_words(text, |range, word| {
                self.split_at_separators(&text[start..range.start], start, list);
                list.next_gap = list.next_gap.max(Gap::Punctuation);
                let text_start = list.normalized.len();
                list.normalized.push_str(word);
                let bounds = [text_start, list.normalized.len(), range.start, range.end];
                list.push_token(TokenKind::Word, bounds);
                (list.next_gap, start) = (Gap::Punctuation, range.end);
            });
        }
        self.split_at_separators(&text[start..], start, list);
    }

    /// Like [`Self::tokenize_part`], for a `part` that may have `separatorTokens`.
    #[inline]
    fn split_at_separators(&self, part: &str, part_offset: usize, list: &mut TokenList) {
        let mut start = 0;
        for found in self.0.separators.iter().flat_map(|it| it.leftmost_find_iter(part)) {
            self.tokenize_part(&part[start..found.start()], part_offset + start, list);
            (list.next_gap, start) = (list.next_gap.max(Gap::Punctuation), found.end());
        }
        self.tokenize_part(&part[start..], part_offset + start, list);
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
                ByteClass::Contextual if starts_bare_decimal(bytes, start) => None,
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
                None if matches!(class, ByteClass::Digit | ByteClass::Contextual) => {
                    let (end, form) = scan_number(bytes, start);
                    (end, Some(form))
                }
                None => (find_word_end(text, start), None),
            };
            let mut bounds = [base + start, base + end, locate(list, start), locate(list, end)];
            match form {
                None => list.push_token(TokenKind::Word, bounds),
                Some(NumberForm::Decimal { mark_offset }) => {
                    list.normalized.replace_range(base + mark_offset..=base + mark_offset, ".");
                    list.push_decimal(bounds);
                }
                Some(form) => {
                    if form == NumberForm::Fraction
                        && ends_with_whole_part(&bytes[..start])
                        && let Some(whole_start) = list.pop_number()
                    {
                        list.normalized.replace_range(base + start - 1..base + start, "-");
                        (bounds[0], bounds[2]) = whole_start;
                    }
                    list.push_token(TokenKind::Number, bounds);
                }
            }
            start = end;
        }
        // `push_decimal` may have stored a token after the padding.
        if list.normalized.len() == base + length + WINDOW_PADDING.len() {
            list.normalized.truncate(base + length);
        }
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
    let find_tag = || Some(&text[1..text.bytes().take(MAX_TAG_BYTES).position(|it| it == b'>')?]);
    match text.as_bytes() {
        [b'.' | b',', b' ', ..] => return (2, Gap::Hard),
        [b'<', b'/' | b'a'..=b'z', ..] if let Some(tag) = find_tag() => {
            let content = tag.trim_matches('/').trim_end();
            let (name, attributes) = content.split_once(' ').unwrap_or((content, "="));
            let is_block = is_block_tag(name);
            if attributes.contains('=') && (is_block || is_inline_tag(name)) {
                return (tag.len() + 2, if is_block { Gap::Hard } else { Gap::Space });
            }
        }
        _ => {}
    }
    (1, Gap::Punctuation)
}
