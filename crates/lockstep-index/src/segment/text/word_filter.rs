//! A Bloom filter of the first bytes of a shard's words or codes, which rejects an absent term with one load.
//!
//! A trie lookup takes several dependent loads, and a typo search makes hundreds that fail. All
//! bits of a key lie in one 8-byte block.

use itertools::Itertools;

use super::encoding::{prefetch_u64, read_u64};
use crate::analysis::Namespace;

/// The bytes after the first that a key holds. Two typos in a prefix mostly leave this many.
const KEY_BYTES: usize = 7;
/// The same for a code. Longer keys would be nearly all distinct, and these reject ordinary words.
const CODE_KEY_BYTES: usize = 3;
const BLOCK_BYTES: usize = 8;
/// With 4 bits set per key, about 4% of absent keys pass.
const KEYS_PER_BLOCK: usize = 8;

/// Up to [`KEY_BYTES`] bytes of a word's suffix, little-endian. No word contains a zero byte.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct WordKey(u64);

impl WordKey {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        Self(bytes.iter().take(KEY_BYTES).rfold(0, |key, &byte| key << 8 | u64::from(byte)))
    }

    /// The key of the term `suffix`, or with `is_prefix` of all terms that start with it. Returns
    /// `None` if the filters of `namespace` have no such key.
    #[inline]
    pub fn from_term(namespace: Namespace, suffix: &[u8], is_prefix: bool) -> Option<Self> {
        let length = match namespace {
            Namespace::Words => KEY_BYTES,
            Namespace::Codes | Namespace::PartialCodes => CODE_KEY_BYTES,
            Namespace::Variants | Namespace::Pairs | Namespace::Titles => return None,
        };
        (!is_prefix || suffix.len() >= length)
            .then(|| Self::new(&suffix[..suffix.len().min(length)]))
    }

    /// Whether the filter of words can reject a suffix of `length` bytes.
    #[inline]
    pub fn is_testable(length: usize, is_prefix: bool) -> bool {
        !is_prefix || length >= KEY_BYTES
    }

    /// The key of this key's `length` bytes followed by those of `next`.
    #[inline]
    pub fn append(self, length: usize, next: Self) -> Self {
        Self(self.0 | next.0 << (8 * length.min(KEY_BYTES)) & ((1 << (8 * KEY_BYTES)) - 1))
    }

    #[inline]
    pub fn locate_bits(self) -> FilterBits {
        let product = u128::from(self.0 ^ 0x243F_6A88_85A3_08D3) * 0x9E37_79B9_7F4A_7C15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        FilterBits { block_hash: (hash >> 32) as u32, bits }
    }
}

/// The bits of one key in a filter of any size.
#[derive(Clone, Copy)]
pub(super) struct FilterBits {
    block_hash: u32,
    bits: u64,
}

impl FilterBits {
    #[inline]
    fn get_offset(self, filter: &[u8]) -> usize {
        let block = (u64::from(self.block_hash) * (filter.len() / BLOCK_BYTES) as u64) >> 32;
        block as usize * BLOCK_BYTES
    }

    #[inline]
    pub fn prefetch_block(self, filter: &[u8]) {
        prefetch_u64(filter, self.get_offset(filter));
    }

    /// An empty filter accepts every key.
    #[inline]
    pub fn are_set(self, filter: &[u8]) -> bool {
        filter.is_empty() || read_u64(filter, self.get_offset(filter)) & self.bits == self.bits
    }
}

/// `suffixes` are the sorted terms of a shard without their first byte.
pub(super) fn build_word_filter<'a>(
    namespace: Namespace,
    suffixes: impl Iterator<Item = &'a [u8]>,
) -> Vec<u8> {
    let keys = suffixes.map_while(|suffix| WordKey::from_term(namespace, suffix, false));
    let keys = Vec::from_iter(keys.dedup());
    let mut filter = vec![0; keys.len().div_ceil(KEYS_PER_BLOCK) * BLOCK_BYTES];
    for key in keys.into_iter().map(WordKey::locate_bits) {
        let offset = key.get_offset(&filter);
        let block = read_u64(&filter, offset) | key.bits;
        filter[offset..][..BLOCK_BYTES].copy_from_slice(&block.to_le_bytes());
    }
    filter
}
