//! The tokens of a text.

use std::borrow::Cow;

use lockstep_codec::encoding::append_short_bytes;

use super::numbers::{ZERO_FRACTION, trim_decimal_zeros};

/// Of a longer word or number, only this many bytes count.
pub const MAX_WORD_BYTES: usize = 250;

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
    /// Normalized, and not empty. It has every digit of the original.
    pub text: &'a str,
    /// What the index stores. Unlike `text`, it is equal for equal decimals: `0.5` for `.50`.
    pub term: &'a str,
    /// Byte range in the original text.
    pub start: usize,
    pub end: usize,
}

impl<'a> Token<'a> {
    /// Whether the token is a decimal whose `text` differs from its `term`.
    #[inline]
    pub fn is_respelled(&self) -> bool {
        !std::ptr::eq(self.text, self.term) && self.text != self.term
    }

    /// What a query looks up. Unlike `term`, it tells `2.0` from the integer `2`.
    #[inline]
    pub fn get_query_term(&self) -> Cow<'a, str> {
        match self.is_respelled() && !self.term.contains('.') {
            true => [self.term, ZERO_FRACTION].concat().into(),
            false => self.term.into(),
        }
    }

    /// Whether the query term `word` matches this token of a document.
    #[inline]
    pub fn matches_query_term(&self, word: &str) -> bool {
        self.term == word
            || (self.is_respelled() && word.strip_suffix(ZERO_FRACTION) == Some(self.term))
    }
}

/// A word and the bytes after it, so that it can be copied without a branch on its length.
#[derive(Clone, Copy)]
pub struct WordWindow<'a> {
    pub bytes: &'a [u8; 16],
    pub length: usize,
}

/// Like `push_str`, but faster for a few bytes.
#[inline(always)]
pub(super) fn push_short_text(output: &mut String, text: &str) {
    // SAFETY: the call appends `text`, which is UTF-8.
    append_short_bytes(unsafe { output.as_mut_vec() }, text.as_bytes());
}

#[derive(Clone, Copy)]
struct StoredToken {
    kind: TokenKind,
    gap: Gap,
    text_length: u8,
    /// Zero except in a decimal. Its term starts with its text, or with a zero before a leading point.
    term_length: u8,
    text_start: u32,
    start: u32,
    end: u32,
}

/// The tokens of one text. Reusing a list avoids allocations.
#[derive(Default)]
pub struct TokenList {
    tokens: Vec<StoredToken>,
    pub(super) normalized: String,
    /// For each byte of a folded text that is not ASCII, and for its end, the original offset.
    pub(super) offsets: Vec<u32>,
    pub(super) next_gap: Gap,
    /// Whether the tokenizer has stop words, whatever the text has.
    pub(super) uses_stop_words: bool,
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

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<Token<'_>> {
        Some(self.load_token(self.tokens.get(index)?))
    }

    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Token<'_>> + ExactSizeIterator + Clone {
        self.tokens.iter().map(
            #[inline(always)]
            |token| self.load_token(token),
        )
    }

    /// Calls `visit` with each word from token `index` on, until a token is no word or is longer than
    /// a [`WordWindow`]. Returns the index of that token.
    #[inline(always)]
    pub(super) fn visit_short_words(
        &self,
        index: usize,
        mut visit: impl FnMut(WordWindow<'_>, Gap),
    ) -> usize {
        let words = self.tokens[index..].iter().map_while(|token| {
            let length = usize::from(token.text_length);
            let bytes =
                self.normalized.as_bytes().get(token.text_start as usize..)?.first_chunk()?;
            (token.kind == TokenKind::Word && length <= bytes.len())
                .then_some((WordWindow { bytes, length }, token.gap))
        });
        index + words.map(|(word, gap)| visit(word, gap)).count()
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

    /// Inlining lets most callers skip the fields that they do not read.
    #[inline(always)]
    fn load_token(&self, token: &StoredToken) -> Token<'_> {
        let text_start = token.text_start as usize;
        let text = &self.normalized[text_start..text_start + usize::from(token.text_length)];
        let term = match usize::from(token.term_length) {
            0 => text,
            length => {
                let start = text_start - usize::from(text.starts_with('.'));
                self.normalized.get(start..start + length).unwrap_or(text)
            }
        };
        Token {
            kind: token.kind,
            gap: token.gap,
            position_increment: self.get_position_increment(token.gap),
            text,
            term,
            start: token.start as usize,
            end: token.end as usize,
        }
    }

    /// Adds the token `normalized[text_start..text_end]`, which stands for `start..end`.
    #[inline]
    pub(super) fn push_token(
        &mut self,
        kind: TokenKind,
        [text_start, text_end, start, end]: [usize; 4],
    ) {
        let mut length = text_end - text_start;
        if length > MAX_WORD_BYTES {
            self.has_truncated_token = true;
            length = self.normalized[text_start..].floor_char_boundary(MAX_WORD_BYTES);
        }
        self.tokens.push(StoredToken {
            kind,
            gap: std::mem::replace(&mut self.next_gap, Gap::None),
            text_length: length as u8,
            term_length: 0,
            text_start: text_start as u32,
            start: start as u32,
            end: end as u32,
        });
    }

    /// Like [`Self::push_token`], for a decimal. It may append to `normalized`.
    pub(super) fn push_decimal(&mut self, [mut text_start, mut text_end, start, end]: [usize; 4]) {
        let mut term_start = text_start;
        if self.normalized[text_start..].starts_with('.') {
            term_start = self.normalized.len();
            self.normalized.push('0');
            self.normalized.extend_from_within(text_start..text_end);
            (text_start, text_end) = (term_start + 1, self.normalized.len());
        }
        let term_length = trim_decimal_zeros(&self.normalized[term_start..text_end]).len() as u8;
        self.push_token(TokenKind::Number, [text_start, text_end, start, end]);
        self.tokens.last_mut().expect("a token was pushed").term_length = term_length;
    }

    /// If the last token is a number, removes it and returns its start in `normalized` and in the text.
    pub(super) fn pop_number(&mut self) -> Option<(usize, usize)> {
        let token = self.tokens.pop_if(|last| last.kind == TokenKind::Number)?;
        self.next_gap = token.gap;
        Some((token.text_start as usize, token.start as usize))
    }

    pub(super) fn clear(&mut self) {
        self.tokens.clear();
        self.normalized.clear();
        (self.next_gap, self.has_truncated_token) = (Gap::Hard, false);
    }

    pub(super) fn mark_stop_words(&mut self, is_stop_word: impl Fn(&str) -> bool) {
        for index in 0..self.len() {
            if is_stop_word(self.load_token(&self.tokens[index]).text) {
                self.tokens[index].kind = TokenKind::StopWord;
            }
        }
    }

    /// Replaces each offset in the text by the result of `locate`.
    pub(super) fn map_offsets(&mut self, locate: impl Fn(usize) -> usize) {
        for offset in self.tokens.iter_mut().flat_map(|token| [&mut token.start, &mut token.end]) {
            *offset = locate(*offset as usize) as u32;
        }
    }
}
