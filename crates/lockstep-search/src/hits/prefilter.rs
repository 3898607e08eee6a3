//! Rejects most values without a match before they are tokenized.

use crate::query::Pattern;

/// The first two bytes with which a matching token can start.
pub(super) struct TokenStarts {
    /// By ASCII byte, bit `n` is set if byte `n` may follow it.
    followers: Box<[u128; 128]>,
}

impl TokenStarts {
    pub fn new() -> Self {
        Self { followers: Box::new([0; 128]) }
    }

    pub fn add_pattern(&mut self, pattern: &Pattern) {
        match pattern {
            Pattern::Term { text, .. } => {
                self.add_word(text.split(' ').next().unwrap_or_default(), 2)
            }
            Pattern::Phrase(phrase) => self.add_word(&phrase.words[0].0, 2),
            Pattern::Split(word) | Pattern::Typos { word, typo_count: 1, .. } => {
                self.add_word(word, 1)
            }
            Pattern::Typos { .. } => self.followers.fill(u128::MAX),
        }
    }

    /// Adds the tokens that share their first `length` bytes, one or two, with `word`.
    pub fn add_word(&mut self, word: &str, length: usize) {
        match *word.as_bytes() {
            // The separator inside a number has several spellings.
            [first @ ..128, second, ..] if length > 1 && second.is_ascii_alphanumeric() => {
                self.followers[usize::from(first)] |= 1 << second
            }
            [first @ ..128, ..] => self.followers[usize::from(first)] = u128::MAX,
            _ => {}
        }
    }

    /// Whether the normalized `token` may start a match.
    #[inline]
    pub fn admit_token(&self, token: &str) -> bool {
        match *token.as_bytes() {
            [first @ ..128, second @ ..128, ..] => {
                self.followers[usize::from(first)] >> second & 1 != 0
            }
            [first @ ..128, ..] => self.followers[usize::from(first)] != 0,
            _ => true,
        }
    }

    /// Whether `text` may have a token that starts a match, under the default separators.
    #[inline]
    pub fn admit_text(&self, text: &str) -> bool {
        let bytes = text.as_bytes();
        let mut previous_class = 0;
        !text.is_ascii()
            || bytes.iter().enumerate().any(|(index, byte)| {
                let class =
                    u8::from(byte.is_ascii_alphabetic()) + 2 * u8::from(byte.is_ascii_digit());
                let followers = self.followers[usize::from(byte.to_ascii_lowercase() & 127)];
                (std::mem::replace(&mut previous_class, class) != class) & (followers != 0)
                    && followers >> bytes.get(index + 1).unwrap_or(&0).to_ascii_lowercase() & 1 != 0
            })
    }
}
