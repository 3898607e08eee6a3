//! A 32-bit summary of the suffixes under a trie node, which rejects most lookups that would fail.
//!
//! It is a Bloom filter of each suffix's first bytes. If that would be nearly full, it is instead a
//! set of first bytes, marked by the highest bit.

const HASHED_BYTES: usize = 3;
const FIRST_BYTE_FLAG: u32 = 1 << 31;
const MAX_BLOOM_BITS: u32 = 22;

/// Accepts every key.
pub(super) const FULL_FILTER: u32 = u32::MAX;

/// The bits that a key requires in a Bloom filter and in a set of first bytes.
#[derive(Clone, Copy)]
pub(super) struct FilterKey([u32; 2]);

impl FilterKey {
    /// With `is_prefix`, the key stands for all suffixes that start with `bytes`.
    #[inline]
    pub fn new(bytes: &[u8], is_prefix: bool) -> Self {
        let packed =
            bytes.iter().take(HASHED_BYTES).fold(1, |key, &byte| key << 8 | u32::from(byte));
        let hash = packed.wrapping_mul(0x9E37_79B1);
        let bloom_bits = (1 << (hash >> 27) | 1 << (hash >> 22 & 31)) & !FIRST_BYTE_FLAG;
        let first_byte_bit = 1 << (bytes.first().unwrap_or(&0) % 31);
        Self([
            if is_prefix && bytes.len() < HASHED_BYTES { 0 } else { bloom_bits },
            if is_prefix && bytes.is_empty() { 0 } else { first_byte_bit },
        ])
    }

    #[inline]
    pub fn passes_filter(self, filter: u32) -> bool {
        self.0[filter as usize >> 31] & !filter == 0
    }
}

pub(super) fn build_suffix_filter<'a>(suffixes: impl Iterator<Item = &'a [u8]>) -> u32 {
    let keys = suffixes.map(|suffix| FilterKey::new(suffix, false).0);
    let [bloom, first_bytes] =
        keys.fold([0, FIRST_BYTE_FLAG], |bits, key| [bits[0] | key[0], bits[1] | key[1]]);
    if bloom.count_ones() <= MAX_BLOOM_BITS { bloom } else { first_bytes }
}
