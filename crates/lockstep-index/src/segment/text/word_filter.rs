//! A Bloom filter of the first bytes of a shard's words, which rejects an absent word with one load.
//!
//! A trie lookup takes several dependent loads, and a typo search makes hundreds that fail. All
//! bits of a key lie in one 8-byte block.

use super::encoding::{prefetch_u64, read_u64};

/// The bytes after the first that a key holds. Two typos in a prefix mostly leave this many.
const KEY_BYTES: usize = 7;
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

    /// Whether the filter can reject a suffix of `length` bytes.
    #[inline]
    pub fn is_testable(length: usize, is_prefix: bool) -> bool {
        !is_prefix || length >= KEY_BYTES
    }

    /// The key of this key's `length` bytes followed by those of `next`.
    #[inline]
    pub fn append(self, length: usize, next: Self) -> Self {
        Self(self.0 | next.0 << (8 * length.min(KEY_BYTES)) & ((1 << (8 * KEY_BYTES)) - 1))
    }

    /// The offset of the key's block, and its bits.
    #[inline]
    fn locate_bits(self, filter_length: usize) -> (usize, u64) {
        let product = u128::from(self.0 ^ 0x243F_6A88_85A3_08D3) * 0x9E37_79B9_7F4A_7C15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let block = ((hash >> 32) * (filter_length / BLOCK_BYTES) as u64) >> 32;
        let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (block as usize * BLOCK_BYTES, bits)
    }

    #[inline]
    pub fn prefetch_block(self, filter: &[u8]) {
        prefetch_u64(filter, self.locate_bits(filter.len()).0);
    }

    /// An empty filter accepts every key.
    #[inline]
    pub fn passes_filter(self, filter: &[u8]) -> bool {
        let (offset, bits) = self.locate_bits(filter.len());
        filter.is_empty() || read_u64(filter, offset) & bits == bits
    }
}

/// `suffixes` are the sorted words of a shard without their first byte.
pub(super) fn build_word_filter<'a>(suffixes: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut keys: Vec<_> = suffixes.map(WordKey::new).collect();
    keys.dedup();
    let mut filter = vec![0; keys.len().div_ceil(KEYS_PER_BLOCK) * BLOCK_BYTES];
    for key in keys {
        let (offset, bits) = key.locate_bits(filter.len());
        let block = read_u64(&filter, offset) | bits;
        filter[offset..][..BLOCK_BYTES].copy_from_slice(&block.to_le_bytes());
    }
    filter
}
