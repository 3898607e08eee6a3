//! Rejects most values without a match before they are tokenized.
//!
//! A Shift-And automaton searches for the first bytes of all query words at once. Each word has a
//! *slot* of bits: one for the byte before the token, and one for each of its first bytes. Words with
//! one first byte share a slot, as do those beyond the last slot, which only admits more text.

use lockstep_index::analysis::Namespace;

use crate::query::Pattern;

const COMPARED_BYTES: usize = 4;
const SLOT_BITS: usize = COMPARED_BYTES + 1;
const SLOT_COUNT: usize = u64::BITS as usize / SLOT_BITS;
/// The first bit of each slot.
const SLOT_STARTS: u64 = ((1 << (SLOT_COUNT * SLOT_BITS)) - 1) / ((1 << SLOT_BITS) - 1);
const SLOT_ENDS: u64 = SLOT_STARTS << COMPARED_BYTES;
/// Marks the bytes of escapes, of markup, and of characters that are not ASCII. No slot has this bit.
const SPECIAL_BYTE_FLAG: u64 = 1 << 63;
/// The groups of a longer number may be separated, as in the size `225/45`.
const MAX_COMPARED_DIGITS: usize = 3;

/// The bytes with which a matching token can start.
pub(super) struct TokenStarts {
    /// By lowercase ASCII byte, the bits that accept it, beyond those that accept its class.
    byte_bits: [u64; 128],
    /// The bits that accept every letter, every digit, and every other byte.
    class_bits: [u64; 3],
    /// The first byte of each slot's words.
    first_bytes: Vec<u8>,
    /// All bits of the slots that have words of letters.
    letter_slots: u64,
    admits_all: bool,
}

/// By byte, the bits of a [`TokenStarts`] that accept it.
pub(super) struct Prefilter {
    accepting_bits: Box<[u64; 256]>,
    letter_slots: u64,
    admits_all: bool,
}

const LETTERS: usize = 0;
const DIGITS: usize = 1;
const SEPARATORS: usize = 2;

impl TokenStarts {
    pub fn new() -> Self {
        let (byte_bits, class_bits) = ([0; 128], [0; 3]);
        Self { byte_bits, class_bits, first_bytes: Vec::new(), letter_slots: 0, admits_all: false }
    }

    pub fn add_pattern(&mut self, pattern: &Pattern) {
        match pattern {
            Pattern::Term { namespace: Namespace::Words, text, is_prefix } => {
                self.add_word(text, *is_prefix)
            }
            // The key of a pair lacks the inflection of each word, and has `i` for a last `y`.
            Pattern::Term { namespace: Namespace::Pairs, text, .. } => {
                let word = text.split(' ').next().unwrap_or_default();
                self.add_word(
                    word.strip_suffix('i').filter(|it| it.len() > 2).unwrap_or(word),
                    true,
                )
            }
            Pattern::Term { text, .. } => self.add_word(text, true),
            Pattern::Phrase(phrase) => self.add_word(&phrase.words[0].0, false),
            Pattern::Split(word) => self.add_split_word(word),
            Pattern::Typos { word, typo_count: 1, .. } => {
                self.add_word(&word[..word.floor_char_boundary(1)], true)
            }
            Pattern::Typos { .. } => self.admits_all = true,
        }
    }

    /// Returns the bit before `word`, and the bytes at its start that every spelling shares. A token
    /// that starts with another byte than an ASCII letter or digit needs no slot, as all are admitted.
    fn open_slot<'w>(&mut self, word: &'w str) -> Option<(u64, &'w [u8])> {
        let first = word.bytes().next().filter(u8::is_ascii_alphanumeric)?;
        // The text `.5` lacks the first byte of its term.
        self.admits_all |= word == "0" || word.starts_with("0.");
        let slot = self.first_bytes.iter().position(|&byte| byte == first).unwrap_or_else(|| {
            self.first_bytes.push(first);
            self.first_bytes.len() - 1
        });
        let bit = 1 << (slot % SLOT_COUNT * SLOT_BITS);
        let (other_class, length) = if first.is_ascii_digit() {
            (LETTERS, word.bytes().take(MAX_COMPARED_DIGITS).take_while(u8::is_ascii_digit).count())
        } else {
            self.letter_slots |= bit * ((1 << SLOT_BITS) - 1);
            (DIGITS, word.bytes().take(COMPARED_BYTES).take_while(u8::is_ascii_lowercase).count())
        };
        self.class_bits[other_class] |= bit;
        self.class_bits[SEPARATORS] |= bit;
        let head = &word.as_bytes()[..length];
        (1..).zip(head).for_each(|(index, &byte)| self.byte_bits[byte as usize] |= bit << index);
        Some((bit, head))
    }

    pub fn add_word(&mut self, word: &str, is_prefix: bool) {
        let Some((bit, head)) = self.open_slot(word) else { return };
        let ends_token = !is_prefix && head.len() == word.len() && head[0].is_ascii_lowercase();
        for index in head.len() + 1..=COMPARED_BYTES {
            let is_after_token = ends_token && index == head.len() + 1;
            self.class_bits[usize::from(is_after_token)..]
                .iter_mut()
                .for_each(|it| *it |= bit << index);
        }
    }

    /// Separators may follow any byte of the word, and delay its later bytes.
    fn add_split_word(&mut self, word: &str) {
        self.add_word(word, true);
        let Some((bit, head)) = self.open_slot(word) else { return };
        let get_bits_from = |index: usize| bit * ((1 << SLOT_BITS) - (1 << index));
        self.class_bits[SEPARATORS] |= get_bits_from(2);
        self.class_bits[DIGITS] |= get_bits_from(2);
        for (index, &byte) in (1..).zip(head).skip(1) {
            self.byte_bits[usize::from(byte)] |= get_bits_from(index);
        }
    }

    pub fn finish(self) -> Prefilter {
        let mut accepting_bits = Box::new([u64::MAX; 256]);
        for (byte, bits) in (0..128u8).zip(accepting_bits.iter_mut()) {
            let class = match byte {
                b'a'..=b'z' | b'A'..=b'Z' => LETTERS,
                b'0'..=b'9' => DIGITS,
                _ => SEPARATORS,
            };
            *bits = self.class_bits[class] | self.byte_bits[byte.to_ascii_lowercase() as usize];
            *bits |= if b"\\<&".contains(&byte) { SPECIAL_BYTE_FLAG } else { 0 };
        }
        Prefilter { accepting_bits, letter_slots: self.letter_slots, admits_all: self.admits_all }
    }
}

impl Prefilter {
    /// Whether the normalized `token` may start a match.
    #[inline]
    pub fn admit_token(&self, token: &str) -> bool {
        let bytes = token.as_bytes();
        let slots = (0..COMPARED_BYTES).fold(SLOT_STARTS, |slots, index| {
            let byte = bytes.get(index).unwrap_or(&b' ');
            slots & self.accepting_bits[usize::from(*byte)] >> (index + 1)
        });
        slots != 0 || self.admits_all || !bytes[0].is_ascii_alphanumeric()
    }

    /// A match may corrupt the later states, since its last bit carries into the next slot.
    #[inline(always)]
    fn step(&self, state: u64, byte: u8) -> u64 {
        (state << 1).wrapping_add(SLOT_STARTS) & self.accepting_bits[usize::from(byte)]
    }

    /// Whether a match is among the states `reached`, or the text may end in one after `state`.
    #[inline(always)]
    fn has_match(&self, mut state: u64, mut reached: u64) -> bool {
        for _ in 1..COMPARED_BYTES {
            state = self.step(state, b' ');
            reached |= state;
        }
        reached & SLOT_ENDS != 0 || self.admits_all
    }

    /// Whether the content of a JSON string may have a token that starts a match, under the default
    /// separators.
    #[inline]
    pub fn admit_text(&self, escaped: &str) -> bool {
        let (mut state, mut reached, mut seen) = (self.step(0, b' '), 0, 0);
        for byte in escaped.bytes() {
            state = self.step(state, byte);
            reached |= state;
            seen |= self.accepting_bits[usize::from(byte)];
        }
        match seen & SPECIAL_BYTE_FLAG {
            0 => self.has_match(state, reached),
            _ => self.admit_special_text(escaped),
        }
    }

    #[inline(never)]
    fn admit_special_text(&self, escaped: &str) -> bool {
        let (mut state, mut reached, mut bytes) = (self.step(0, b' '), 0, escaped.bytes());
        while let Some(byte) = bytes.next() {
            if self.accepting_bits[usize::from(byte)] & SPECIAL_BYTE_FLAG == 0 {
                state = self.step(state, byte);
            } else if byte == 0xC3
                && state & self.letter_slots == 0
                && !matches!(bytes.next(), Some(0x97 | 0xB7))
            {
                // A Latin letter with an accent continues a word that has failed to match.
                state = self.step(state, b'a') & (SLOT_STARTS | !self.letter_slots);
            } else {
                // Escapes, markup and other characters are rare, and may stand for anything.
                return true;
            }
            reached |= state;
        }
        self.has_match(state, reached)
    }
}
