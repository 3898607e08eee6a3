//! Splits text into normalized words and separators.
//!
//! The separators are Meilisearch's (the lists of the `charabia` crate). Words are lowercased,
//! compatibility-decomposed and stripped of accents. Scripts written without spaces yield one word
//! per character.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use aho_corasick::{AhoCorasick, MatchKind};
use charabia::separators::{CONTEXT_SEPARATORS, DEFAULT_SEPARATORS};
use foldhash::HashSet;
use unicode_normalization::char::decompose_compatible;

/// Longer words are not indexed.
pub const MAX_WORD_BYTES: usize = 250;

/// Difference between the positions of two words across a hard separator or an array boundary.
pub const HARD_SEPARATOR_DISTANCE: u32 = 8;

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
    StopWord,
    /// Separates adjacent words, like a space or a hyphen.
    SoftSeparator,
    /// Ends a sentence or clause: phrases and proximity do not cross it.
    HardSeparator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    pub kind: TokenKind,
    /// The normalized word, or the separator as written.
    pub text: &'a str,
    /// Byte range in the original text.
    pub start: usize,
    pub end: usize,
}

impl Token<'_> {
    pub fn is_separator(&self) -> bool {
        matches!(self.kind, TokenKind::SoftSeparator | TokenKind::HardSeparator)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ByteClass {
    Word,
    Soft,
    Hard,
    /// A period or comma: hard together with a following space, otherwise soft.
    HardBeforeSpace,
    /// Text that contains this byte takes the general path.
    General,
}

struct Segmenter {
    byte_classes: [ByteClass; 256],
    patterns: AhoCorasick,
    pattern_kinds: Vec<TokenKind>,
}

impl Segmenter {
    fn new(options: &TokenizerOptions) -> Self {
        let classify = |separator| match CONTEXT_SEPARATORS.contains(&separator) {
            true => (separator, TokenKind::HardSeparator),
            false => (separator, TokenKind::SoftSeparator),
        };
        let mut kinds: BTreeMap<&str, TokenKind> =
            DEFAULT_SEPARATORS.iter().copied().map(classify).collect();
        kinds.extend(options.separator_tokens.iter().map(|token| classify(token.as_str())));
        for token in &options.non_separator_tokens {
            kinds.remove(token.as_str());
        }
        for word in &options.dictionary {
            kinds.entry(word).or_insert(TokenKind::Word);
        }
        kinds.retain(|pattern, _| (1..=MAX_WORD_BYTES).contains(&pattern.len()));

        let mut byte_classes = [ByteClass::General; 256];
        for byte in 0..128u8 {
            byte_classes[byte as usize] = match kinds.get(&*char::from(byte).encode_utf8(&mut [0]))
            {
                Some(_) if matches!(byte, b'.' | b',') => ByteClass::HardBeforeSpace,
                Some(TokenKind::HardSeparator) => ByteClass::Hard,
                Some(_) => ByteClass::Soft,
                None if byte.is_ascii_control() => ByteClass::General,
                None => ByteClass::Word,
            };
        }
        let custom_patterns =
            [&options.separator_tokens, &options.non_separator_tokens, &options.dictionary];
        for pattern in custom_patterns.into_iter().flatten() {
            // Any byte of the pattern detects it. Prefer one that is rare in text.
            let byte = pattern.bytes().min_by_key(|byte| {
                (*byte == b' ', byte.is_ascii_lowercase(), byte.is_ascii_alphanumeric())
            });
            if let Some(byte) = byte {
                byte_classes[byte as usize] = ByteClass::General;
            }
        }
        let patterns = AhoCorasick::builder()
            .match_kind(MatchKind::LeftmostLongest)
            .build(kinds.keys())
            .expect("the payload size limit keeps the automaton below 2^31 states");
        Self { byte_classes, patterns, pattern_kinds: kinds.into_values().collect() }
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Tokenizer {
    segmenter: Arc<Segmenter>,
    stop_words: Arc<HashSet<String>>,
}

impl Default for Tokenizer {
    fn default() -> Self {
        Self::new(&TokenizerOptions::default())
    }
}

impl Tokenizer {
    pub fn new(options: &TokenizerOptions) -> Self {
        static DEFAULT_SEGMENTER: LazyLock<Arc<Segmenter>> =
            LazyLock::new(|| Arc::new(Segmenter::new(&TokenizerOptions::default())));
        let is_default = options.separator_tokens.is_empty()
            && options.non_separator_tokens.is_empty()
            && options.dictionary.is_empty();
        Self {
            segmenter: if is_default {
                DEFAULT_SEGMENTER.clone()
            } else {
                Arc::new(Segmenter::new(options))
            },
            stop_words: Arc::new(
                options.stop_words.iter().map(|word| normalize_text(word)).collect(),
            ),
        }
    }

    /// Calls `visit` with every word and separator of `text`, in order. `buffer` is scratch space.
    #[inline]
    pub fn tokenize(&self, text: &str, buffer: &mut String, mut visit: impl FnMut(Token<'_>)) {
        let classes = &self.segmenter.byte_classes;
        let bytes = text.as_bytes();
        if bytes
            .iter()
            .fold(false, |found, &byte| found | (classes[byte as usize] == ByteClass::General))
        {
            return self.tokenize_general(text, buffer, &mut visit);
        }
        buffer.clear();
        buffer.push_str(text);
        buffer.make_ascii_lowercase();
        let mut start = 0;
        while let Some(&byte) = bytes.get(start) {
            let mut end = start + 1;
            let kind = match classes[byte as usize] {
                ByteClass::Word => {
                    while bytes
                        .get(end)
                        .is_some_and(|&next| classes[next as usize] == ByteClass::Word)
                    {
                        end += 1;
                    }
                    self.classify_word(&buffer[start..end])
                }
                ByteClass::Hard => TokenKind::HardSeparator,
                ByteClass::HardBeforeSpace if bytes.get(end) == Some(&b' ') => {
                    end += 1;
                    TokenKind::HardSeparator
                }
                _ => TokenKind::SoftSeparator,
            };
            visit(Token { kind, text: &buffer[start..end], start, end });
            start = end;
        }
    }

    /// Calls `visit` with every word and stop word of `text` and its position, counted from 0.
    #[inline]
    pub fn visit_words(
        &self,
        text: &str,
        buffer: &mut String,
        mut visit: impl FnMut(Token<'_>, u32),
    ) {
        let (mut position, mut distance) = (0u32, 0);
        self.tokenize(text, buffer, |token| match token.kind {
            TokenKind::HardSeparator if distance > 0 => distance = HARD_SEPARATOR_DISTANCE,
            TokenKind::HardSeparator | TokenKind::SoftSeparator => {}
            TokenKind::Word | TokenKind::StopWord => {
                position = position.saturating_add(distance);
                distance = 1;
                visit(token, position);
            }
        });
    }

    pub(super) fn tokenize_general(
        &self,
        text: &str,
        buffer: &mut String,
        visit: &mut dyn FnMut(Token<'_>),
    ) {
        let mut matches = self.segmenter.patterns.find_iter(text);
        let mut gap_start = 0;
        loop {
            let found = matches.next();
            let gap_end = found.map_or(text.len(), |found| found.start());
            let (mut word_start, mut previous_is_unspaced) = (gap_start, false);
            for (offset, character) in text[gap_start..gap_end].char_indices() {
                let is_unspaced = is_unspaced_script(character);
                if (is_unspaced || previous_is_unspaced)
                    && !unicode_normalization::char::is_combining_mark(character)
                {
                    self.emit_word(text, word_start, gap_start + offset, buffer, visit);
                    (word_start, previous_is_unspaced) = (gap_start + offset, is_unspaced);
                }
            }
            self.emit_word(text, word_start, gap_end, buffer, visit);
            let Some(found) = found else { return };
            let (start, end) = (found.start(), found.end());
            match self.segmenter.pattern_kinds[found.pattern()] {
                TokenKind::Word => self.emit_word(text, start, end, buffer, visit),
                kind => visit(Token { kind, text: &text[start..end], start, end }),
            }
            gap_start = end;
        }
    }

    fn emit_word(
        &self,
        text: &str,
        start: usize,
        end: usize,
        buffer: &mut String,
        visit: &mut dyn FnMut(Token<'_>),
    ) {
        buffer.clear();
        text[start..end].chars().for_each(|character| push_normalized(character, buffer));
        if !buffer.is_empty() {
            visit(Token { kind: self.classify_word(buffer), text: buffer, start, end });
        }
    }

    #[inline]
    fn classify_word(&self, word: &str) -> TokenKind {
        if !self.stop_words.is_empty() && self.stop_words.contains(word) {
            TokenKind::StopWord
        } else {
            TokenKind::Word
        }
    }
}

/// Lowercases `text`, decomposes it and removes accents.
pub fn normalize_text(text: &str) -> String {
    let mut normalized = String::with_capacity(text.len());
    text.chars().for_each(|character| push_normalized(character, &mut normalized));
    normalized
}

/// Appends the normalized form of `character`, which may be empty or several characters.
#[inline]
pub fn push_normalized(character: char, output: &mut String) {
    if character.is_ascii() {
        if !character.is_ascii_control() {
            output.push(character.to_ascii_lowercase());
        }
        return;
    }
    decompose_compatible(character, |decomposed| {
        for lowercase in decomposed.to_lowercase() {
            match lowercase {
                'œ' => output.push_str("oe"),
                'æ' => output.push_str("ae"),
                'đ' | 'ð' => output.push('d'),
                'ı' => output.push('i'),
                'ς' => output.push('σ'),
                _ if is_ignorable(lowercase) => {}
                _ => output.push(lowercase),
            }
        }
    });
}

/// Accents, Hebrew and Arabic vowel marks, and characters without a glyph.
fn is_ignorable(character: char) -> bool {
    character.is_control()
        || matches!(character as u32,
            0x20 | 0xAD | 0x300..=0x36F | 0x591..=0x5BD | 0x5BF | 0x5C1 | 0x5C2 | 0x5C7 | 0x610..=0x61A
            | 0x640 | 0x64B..=0x65F | 0x670 | 0x1AB0..=0x1AFF | 0x1DC0..=0x1DFF | 0x200B..=0x200F
            | 0x20D0..=0x20FF | 0xFE00..=0xFE0F | 0xFE20..=0xFE2F | 0xFEFF)
}

/// Thai, Lao, Myanmar, Khmer, kana and Han.
fn is_unspaced_script(character: char) -> bool {
    matches!(character as u32,
        0xE00..=0xEFF | 0x1000..=0x109F | 0x1780..=0x17FF | 0x3040..=0x30FF | 0x3400..=0x9FFF
        | 0xF900..=0xFAFF | 0xFF66..=0xFF9D | 0x20000..=0x323AF)
}
