//! A bit-parallel automaton that counts typos between a query word and a term.
//!
//! A typo is an insertion, deletion, substitution or transposition of characters. A typo in the
//! first character counts as two.

use std::ops::Range;

use itertools::Itertools;

use super::suffix_filter::FilterKey;
use super::word_filter::WordKey;

/// Longer words match without typos.
const MAX_CHARACTER_COUNT: usize = 62;

/// A word padded with zeros, its maximum typo count, and whether it is a prefix. A word on the heap
/// would add a cache miss to each lookup.
pub(super) type TypoKey = ([u8; 30], u8, bool);

pub struct TypoAutomaton {
    /// Bit `n + 1` of a character's mask is set if it is character `n` of the word.
    ascii_masks: [u64; 128],
    other_masks: Vec<(u32, u64)>,
    /// For each character and the end of the word, the rest of the word. Then, for each character but
    /// the last, the rest of the word from it on without the next character.
    continuations: Vec<Continuation>,
    continuation_bytes: Vec<u8>,
    final_bit: u64,
    max_typos: u8,
    pub(super) first_byte: u8,
    pub(super) is_prefix: bool,
}

/// Bytes that complete a match without another typo.
pub(super) struct Continuation {
    range: Range<usize>,
    pub filter_key: FilterKey,
    pub word_key: WordKey,
}

#[derive(Clone, Copy, Default)]
pub(super) struct TypoState {
    /// Bit `n` of `rows[k]`: the input matches the first `n` characters with `k` typos to spare.
    rows: [u64; 3],
    /// States of `rows[k]` that the second half of a transposition would reach.
    transpositions: [u64; 2],
    /// Decoded bits and missing byte count of an incomplete UTF-8 sequence.
    code_point: u32,
    pending_bytes: u8,
    max_typos: u8,
    has_started: bool,
}

impl TypoState {
    /// Whether only the automaton's continuations can complete a match.
    #[inline]
    pub fn is_exact(&self) -> bool {
        self.rows[1] == 0 && self.is_at_character_boundary()
    }

    /// The typo count of a match from an exact state.
    #[inline]
    pub fn get_max_typos(&self) -> u8 {
        self.max_typos
    }

    #[inline]
    pub fn is_at_character_boundary(&self) -> bool {
        self.pending_bytes == 0
    }

    /// Restricts the state to matches with fewer than `typo_count` typos.
    #[inline]
    pub fn restrict_below(mut self, typo_count: u8) -> Option<Self> {
        while self.max_typos >= typo_count {
            self.rows = [self.rows[1], self.rows[2], 0];
            self.transpositions = [self.transpositions[1], 0];
            self.max_typos = self.max_typos.checked_sub(1)?;
        }
        (self.rows[0] != 0).then_some(self)
    }
}

impl TypoAutomaton {
    /// Returns `None` if `word` is empty or too long. `max_typos` is capped at 2. With `is_prefix`,
    /// a term matches if any prefix of it does.
    pub fn new(word: &str, max_typos: u8, is_prefix: bool) -> Option<Self> {
        let mut automaton = Self {
            ascii_masks: [0; 128],
            other_masks: Vec::new(),
            continuations: Vec::with_capacity(word.len() * 2),
            continuation_bytes: Vec::with_capacity(
                (word.len() + 1) * MAX_CHARACTER_COUNT.min(word.len()),
            ),
            final_bit: 1,
            max_typos: max_typos.min(2),
            first_byte: *word.as_bytes().first()?,
            is_prefix,
        };
        for (index, character) in word.chars().enumerate() {
            if index == MAX_CHARACTER_COUNT {
                return None;
            }
            automaton.final_bit <<= 1;
            match automaton.ascii_masks.get_mut(character as usize) {
                Some(mask) => *mask |= automaton.final_bit,
                None => automaton.other_masks.push((character as u32, automaton.final_bit)),
            }
        }
        let offsets = word.char_indices().map(|(offset, _)| offset).chain([word.len()]);
        for offset in offsets.clone() {
            automaton.add_continuation("", &word[offset..]);
        }
        for (first, second, third) in offsets.tuple_windows() {
            automaton.add_continuation(&word[first..second], &word[third..]);
        }
        Some(automaton)
    }

    fn add_continuation(&mut self, head: &str, tail: &str) {
        let start = self.continuation_bytes.len();
        self.continuation_bytes.extend_from_slice(head.as_bytes());
        self.continuation_bytes.extend_from_slice(tail.as_bytes());
        let bytes = &self.continuation_bytes[start..];
        self.continuations.push(Continuation {
            range: start..self.continuation_bytes.len(),
            filter_key: FilterKey::new(bytes, self.is_prefix),
            word_key: WordKey::new(bytes),
        });
    }

    /// Calls `visit` with each continuation of an exact `state`, and its bytes.
    #[inline(always)]
    pub(super) fn visit_continuations<'a>(
        &'a self,
        state: &TypoState,
        mut visit: impl FnMut(&Continuation, &'a [u8]),
    ) {
        let first_transposed = self.final_bit.trailing_zeros() + 1;
        for (mut bits, first) in
            [(state.rows[0], 0), (state.transpositions[0] >> 2, first_transposed)]
        {
            while bits != 0 {
                let continuation = &self.continuations[(first + bits.trailing_zeros()) as usize];
                visit(continuation, &self.continuation_bytes[continuation.range.clone()]);
                bits &= bits - 1;
            }
        }
    }

    /// Whether `byte` is an ASCII character that can only be a substitution or an insertion.
    #[inline]
    pub(super) fn is_mismatch(&self, state: &TypoState, byte: u8) -> bool {
        let relevant_bits = state.rows[0] << 1 | state.rows[1] << 2 | state.transpositions[0] >> 1;
        self.ascii_masks.get(byte as usize).is_some_and(|mask| mask & relevant_bits == 0)
    }

    /// Returns the fewest typos with which `term` matches, if it does.
    pub fn count_typos(&self, term: &str) -> Option<u8> {
        let mut state = self.get_start_state();
        let mut best = None;
        for byte in term.bytes() {
            let Some(next) = self.step(&state, byte) else { return best };
            state = next;
            if self.is_prefix
                && let Some(typo_count) = self.get_typo_count(&state)
            {
                best = Some(typo_count);
                let Some(restricted) = state.restrict_below(typo_count) else { return best };
                state = restricted;
            }
        }
        best.or(self.get_typo_count(&state))
    }

    /// Returns `None` if the word is too long for a key.
    pub(super) fn create_cache_key(&self) -> Option<TypoKey> {
        let word = &self.continuation_bytes[self.continuations[0].range.clone()];
        let mut key: TypoKey = ([0; _], self.max_typos, self.is_prefix);
        key.0.get_mut(..word.len())?.copy_from_slice(word);
        Some(key)
    }

    pub(super) fn allows_first_character_typo(&self) -> bool {
        self.max_typos == 2
    }

    pub(super) fn get_start_state(&self) -> TypoState {
        let deletions = (2 << self.max_typos) - 1;
        TypoState {
            rows: [deletions, deletions >> 1, deletions >> 2],
            max_typos: self.max_typos,
            ..TypoState::default()
        }
    }

    /// The number of typos if the input so far matches the whole word.
    #[inline]
    pub(super) fn get_typo_count(&self, state: &TypoState) -> Option<u8> {
        if state.rows[0] & self.final_bit == 0 || state.pending_bytes > 0 {
            return None;
        }
        Some(
            state.max_typos
                - u8::from(state.rows[1] & self.final_bit != 0)
                - u8::from(state.rows[2] & self.final_bit != 0),
        )
    }

    /// Consumes one byte of valid UTF-8. Returns `None` if no continuation can match.
    #[inline(always)]
    pub(super) fn step(&self, state: &TypoState, byte: u8) -> Option<TypoState> {
        let mut next = *state;
        let mask = if byte.is_ascii() {
            self.ascii_masks[byte as usize]
        } else {
            (next.code_point, next.pending_bytes) = match state.pending_bytes {
                0 => {
                    (u32::from(byte) & (0x7F >> byte.leading_ones()), byte.leading_ones() as u8 - 1)
                }
                pending => (state.code_point << 6 | u32::from(byte & 0x3F), pending - 1),
            };
            if next.pending_bytes > 0 {
                return Some(next);
            }
            self.other_masks
                .iter()
                .filter(|(code_point, _)| *code_point == next.code_point)
                .fold(0, |mask, (_, bit)| mask | bit)
        };
        let valid_bits = (self.final_bit << 1) - 1;
        next.rows[2] = state.rows[2] << 1 & mask;
        for spare in [1, 0] {
            let source = state.rows[spare + 1];
            let edited = source
                | source << 1
                | next.rows[spare + 1] << 1
                | (state.transpositions[spare] & mask << 1);
            next.rows[spare] = (state.rows[spare] << 1 & mask) | (edited & valid_bits);
            next.transpositions[spare] = source << 2 & mask;
        }
        if !state.has_started {
            next.has_started = true;
            if mask & 2 == 0 {
                next.rows = [next.rows[1], 0, 0];
                next.transpositions = [next.transpositions[1], 0];
            }
        }
        (next.rows[0] != 0).then_some(next)
    }
}
