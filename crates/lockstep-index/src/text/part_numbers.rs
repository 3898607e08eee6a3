//! Search keys for values of `partNumberAttributes`.
//!
//! The canonical form of a part number has only lowercase letters and digits, and no zeros at the
//! start of a digit run. A value has one key for each separator or letter/digit boundary: the
//! canonical form of the text from there to the end. `KLT.0412-30` has the keys `klt41230` and
//! `41230`. A canonical query matches by being a key or the prefix of one.

use super::Tokenizer;

/// Shorter keys match too many values to be useful.
pub const MIN_PART_NUMBER_KEY_BYTES: usize = 3;

/// Keys are truncated after this many letters and digits, so that long values cost linear space.
const MAX_KEY_CHARACTERS: usize = 48;

/// Appends the canonical form of normalized `characters`.
pub fn canonicalize_part_number(characters: impl Iterator<Item = char>, output: &mut String) {
    let mut is_inside_number = false;
    for character in characters.filter(|character| character.is_alphanumeric()) {
        if character != '0' || is_inside_number {
            output.push(character);
            is_inside_number = character.is_ascii_digit();
        }
    }
}

pub struct PartNumberKey<'a> {
    pub text: &'a str,
    /// Position of the word that the key starts at, plus one if it starts inside the word.
    pub position: u32,
    /// Byte offset in the value. For a start inside a non-ASCII word, the offset of that word.
    pub start: usize,
    /// The key equals the last word of the value, which the word index already contains.
    pub is_last_word: bool,
}

struct Boundary {
    compact_offset: usize,
    position: u32,
    start: usize,
}

/// Reusable buffers for [`PartNumberSplitter::visit_keys`].
#[derive(Default)]
pub struct PartNumberSplitter {
    compact: String,
    key: String,
    boundaries: Vec<Boundary>,
}

impl PartNumberSplitter {
    pub fn visit_keys(
        &mut self,
        tokenizer: &Tokenizer,
        value: &str,
        mut visit: impl FnMut(PartNumberKey<'_>),
    ) {
        let Self { compact, key, boundaries } = self;
        compact.clear();
        boundaries.clear();
        let mut last_word_offset = None;
        tokenizer.visit_words(value, key, |token, position| {
            let word_offset = compact.len();
            let mut previous_is_digit = None;
            for (offset, character) in token.text.char_indices() {
                let is_digit = character.is_alphanumeric().then_some(character.is_ascii_digit());
                if is_digit.is_some() {
                    if is_digit != previous_is_digit {
                        let is_verbatim = token.end - token.start == token.text.len()
                            && value.is_char_boundary(token.start + offset);
                        boundaries.push(Boundary {
                            compact_offset: compact.len(),
                            position: position.saturating_add(u32::from(offset > 0)),
                            start: token.start + if is_verbatim { offset } else { 0 },
                        });
                    }
                    compact.push(character);
                }
                previous_is_digit = is_digit;
            }
            let is_indexed = token.kind == super::TokenKind::Word
                && compact.len() - word_offset == token.text.len();
            last_word_offset = is_indexed.then_some(word_offset);
        });
        for &Boundary { compact_offset, position, start } in boundaries.iter() {
            let suffix = &compact[compact_offset..];
            key.clear();
            canonicalize_part_number(suffix.chars().take(MAX_KEY_CHARACTERS), key);
            if key.len() >= MIN_PART_NUMBER_KEY_BYTES || (!key.is_empty() && compact_offset == 0) {
                let is_last_word = last_word_offset == Some(compact_offset) && key == suffix;
                visit(PartNumberKey { text: key, position, start, is_last_word });
            }
        }
    }
}
