//! A bit-parallel automaton that counts typos between a query word and a term.
//!
//! A typo is an insertion, deletion, substitution or transposition of characters. A typo in the
//! first character counts as two.

use std::ops::Range;
use std::sync::Arc;

use super::cache::TypoKey;
use super::suffix_filter::FilterKey;

/// Longer words match without typos.
const MAX_CHARACTER_COUNT: usize = 62;

pub struct TypoAutomaton {
    /// Bit `n + 1` of a character's mask is set if it is character `n` of the word.
    ascii_masks: [u64; 128],
    other_masks: Vec<(u32, u64)>,
    word: Arc<[u8]>,
    /// For each character and the end of the word, its offset and the filter key of the rest.
    suffixes: Vec<(usize, FilterKey)>,
    /// For each character but the last, the rest of the word from it on without the next character.
    transposed_suffixes: Vec<(Range<usize>, FilterKey)>,
    transposed_bytes: Vec<u8>,
    final_bit: u64,
    max_typos: u8,
    pub(super) first_byte: u8,
    pub(super) is_prefix: bool,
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
            word: word.as_bytes().into(),
            suffixes: Vec::new(),
            transposed_suffixes: Vec::new(),
            transposed_bytes: Vec::new(),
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
        automaton.suffixes = offsets
            .map(|offset| (offset, FilterKey::new(&automaton.word[offset..], is_prefix)))
            .collect();
        let (word, bytes) = (word.as_bytes(), &mut automaton.transposed_bytes);
        bytes.reserve(word.len() * automaton.suffixes.len() / 2);
        let transpose_suffix = |window: &[(usize, FilterKey)]| {
            let start = bytes.len();
            bytes.extend_from_slice(&word[window[0].0..window[1].0]);
            bytes.extend_from_slice(&word[window[2].0..]);
            (start..bytes.len(), FilterKey::new(&bytes[start..], is_prefix))
        };
        automaton.transposed_suffixes =
            automaton.suffixes.windows(3).map(transpose_suffix).collect();
        Some(automaton)
    }

    /// If `state` has no typo to spare, calls `visit` with each byte string that completes a match, its
    /// filter key and the typo count, and returns `true`.
    #[inline(always)]
    pub(super) fn visit_continuations<'a>(
        &'a self,
        state: &TypoState,
        mut visit: impl FnMut(&'a [u8], FilterKey, u8),
    ) -> bool {
        if state.rows[1] != 0 || !state.is_at_character_boundary() {
            return false;
        }
        let (mut positions, mut transpositions) = (state.rows[0], state.transpositions[0] >> 2);
        while positions != 0 {
            let (offset, filter_key) = self.suffixes[positions.trailing_zeros() as usize];
            visit(&self.word[offset..], filter_key, state.max_typos);
            positions &= positions - 1;
        }
        while transpositions != 0 {
            let (range, filter_key) =
                &self.transposed_suffixes[transpositions.trailing_zeros() as usize];
            visit(&self.transposed_bytes[range.clone()], *filter_key, state.max_typos);
            transpositions &= transpositions - 1;
        }
        true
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

    pub(super) fn create_cache_key(&self) -> TypoKey {
        (self.word.clone(), self.max_typos, self.is_prefix)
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
