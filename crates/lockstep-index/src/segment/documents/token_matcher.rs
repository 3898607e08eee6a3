//! Finds the longest token at the start of a text, by a binary search over token lengths.
//!
//! The OnPair crate encodes only with a dictionary that the same process has just trained. This
//! matcher lets later segments use a stored one.
//!
//! A perfect hash table holds each token, and each prefix of it at which the search must turn to
//! greater lengths. An entry has a fingerprint and the code of the longest token within that prefix.
//! Four probes without a branch cover the lengths 2 to 16, so the searches in several texts overlap.

use std::cmp::Reverse;
use std::hint::select_unpredictable;

use foldhash::HashMap;

pub(super) const MAX_TOKEN_BYTES: usize = 16;
pub(super) const MAX_CODE_BITS: u8 = 14;
const CODE_MASK: u32 = (1 << MAX_CODE_BITS) - 1;

/// The distance of each probe from the longest length that is known to match.
const PROBE_STEPS: [usize; 4] = [8, 4, 2, 1];

/// Up to `MAX_TOKEN_BYTES` bytes, little-endian and padded with zeros.
pub(super) type Window = u128;

static LENGTH_MASKS: [Window; 32] = {
    let (mut masks, mut length) = ([Window::MAX; 32], 0);
    while length < MAX_TOKEN_BYTES {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

#[inline(always)]
pub(super) fn truncate_window(window: Window, length: usize) -> Window {
    window & LENGTH_MASKS[length % LENGTH_MASKS.len()]
}

#[inline(always)]
fn hash_prefix(window: Window, length: usize) -> u64 {
    let prefix = truncate_window(window, length);
    let product = u128::from(prefix as u64 ^ 0x243F_6A88_85A3_08D3)
        * u128::from(((prefix >> 64) as u64 ^ 0x9E37_79B9_7F4A_7C15).wrapping_add(length as u64));
    product as u64 ^ (product >> 64) as u64
}

/// Both tables have a power of two as their length.
pub(super) struct TokenMatcher {
    byte_codes: [u16; 256],
    /// For each bucket of hashes, the value that moves them to distinct entries.
    displacements: Vec<u16>,
    entries: Vec<u32>,
}

impl TokenMatcher {
    /// `tokens` has each token with its length, by code, and includes every single byte.
    pub fn new(tokens: impl Iterator<Item = (Window, usize)>) -> Self {
        let codes: HashMap<_, u16> = tokens.zip(0..).collect();
        let mut hashes = Vec::new();
        for &(token, length) in codes.keys() {
            let mut matched = 1;
            for step in PROBE_STEPS {
                if matched + step <= length {
                    matched += step;
                    let mut prefixes =
                        (1..=matched).rev().map(|length| (truncate_window(token, length), length));
                    let code = prefixes
                        .find_map(|prefix| codes.get(&prefix))
                        .expect("every byte is a token");
                    hashes.push((hash_prefix(token, matched), *code));
                }
            }
        }
        hashes.sort_unstable();
        hashes.dedup();
        let entry_count = (hashes.len() * 4 / 3).next_power_of_two().clamp(64, 1 << 16);
        let mut matcher = Self {
            byte_codes: std::array::from_fn(|byte| codes[&(byte as Window, 1)]),
            displacements: vec![0; entry_count / 4],
            entries: vec![0; entry_count],
        };
        matcher.insert_hashes(hashes);
        matcher
    }

    /// Places the largest buckets first. A prefix that finds no entry only costs compression.
    fn insert_hashes(&mut self, mut hashes: Vec<(u64, u16)>) {
        hashes.sort_by_key(|&(hash, _)| (self.get_bucket(hash), self.get_entry_index(hash, 0)));
        hashes
            .dedup_by_key(|&mut (hash, _)| (self.get_bucket(hash), self.get_entry_index(hash, 0)));
        let mut buckets = Vec::from_iter(
            hashes.chunk_by(|left, right| self.get_bucket(left.0) == self.get_bucket(right.0)),
        );
        buckets.sort_by_key(|bucket| Reverse(bucket.len()));
        for bucket in buckets {
            let is_free =
                |hash, displacement| self.entries[self.get_entry_index(hash, displacement)] == 0;
            let fits =
                |&displacement: &u16| bucket.iter().all(|&(hash, _)| is_free(hash, displacement));
            let Some(displacement) = (0..=u16::MAX).find(fits) else { continue };
            for &(hash, code) in bucket {
                let (bucket_index, entry_index) =
                    (self.get_bucket(hash), self.get_entry_index(hash, displacement));
                self.displacements[bucket_index] = displacement;
                self.entries[entry_index] = hash as u32 & !CODE_MASK | u32::from(code);
            }
        }
    }

    #[inline(always)]
    fn get_bucket(&self, hash: u64) -> usize {
        (hash >> 48) as usize & (self.displacements.len() - 1)
    }

    #[inline(always)]
    fn get_entry_index(&self, hash: u64, displacement: u16) -> usize {
        ((hash >> 32) as usize ^ usize::from(displacement)) & (self.entries.len() - 1)
    }

    #[inline(always)]
    pub fn get_byte_code(&self, window: Window) -> u16 {
        self.byte_codes[usize::from(window as u8)]
    }

    /// Returns the code of the longest token that each window starts with. After a collision of
    /// fingerprints it is the code of an arbitrary token.
    #[inline(always)]
    pub fn find_candidates<const COUNT: usize>(&self, windows: &[Window; COUNT]) -> [u16; COUNT] {
        assert!(!self.displacements.is_empty() && !self.entries.is_empty());
        let (mut codes, mut lengths) =
            (windows.map(|window| u32::from(self.get_byte_code(window))), [1; COUNT]);
        for step in PROBE_STEPS {
            for lane in 0..COUNT {
                let hash = hash_prefix(windows[lane], lengths[lane] + step);
                let entry = self.entries
                    [self.get_entry_index(hash, self.displacements[self.get_bucket(hash)])];
                let is_match = entry ^ hash as u32 <= CODE_MASK;
                codes[lane] = select_unpredictable(is_match, entry, codes[lane]);
                lengths[lane] += select_unpredictable(is_match, step, 0);
            }
        }
        codes.map(|entry| (entry & CODE_MASK) as u16)
    }
}
