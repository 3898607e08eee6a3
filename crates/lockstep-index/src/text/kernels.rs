//! The two inner loops of a search, decoding a block and searching it, with AVX-512 versions that
//! are selected at run time.

use bitpacking::{BitPacker, BitPacker4x};

pub const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;

/// The unpackers may read this many bytes, whatever the bit width.
pub(super) const PADDED_BLOCK_BYTES: usize = BLOCK_LENGTH * 4 + 64;

/// Unpacks deltas of `bits` bits in the layout of [`BitPacker4x`] and accumulates them.
#[inline]
pub(super) fn unpack_sorted(
    initial: u32,
    packed: &[u8; PADDED_BLOCK_BYTES],
    bits: u8,
    output: &mut [u32; BLOCK_LENGTH],
) {
    #[cfg(target_arch = "x86_64")]
    if avx512::is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::unpack_sorted(initial, packed, bits, output) };
    }
    BitPacker4x::new().decompress_sorted(initial, packed, output, bits);
}

/// A candidate that occurs in a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockMatch {
    pub candidate: u16,
    /// The index of its first occurrence in the block.
    pub offset: u16,
}

/// Searches the sorted, non-empty `block` for the strictly ascending `candidates`. Returns the
/// number of `matches` written.
#[inline]
pub fn search_block(
    block: &[u32],
    candidates: &[u32],
    matches: &mut [BlockMatch; BLOCK_LENGTH],
) -> usize {
    #[cfg(target_arch = "x86_64")]
    if block.len() >= avx512::LANE_COUNT && avx512::is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::search_block(block, candidates, matches) };
    }
    search_block_with(block, candidates, matches, |ordinal| {
        let offset = block.partition_point(|&other| other < ordinal);
        (offset, block[offset] == ordinal)
    })
}

#[inline(always)]
fn search_block_with(
    block: &[u32],
    candidates: &[u32],
    matches: &mut [BlockMatch; BLOCK_LENGTH],
    find: impl Fn(u32) -> (usize, bool),
) -> usize {
    let last_ordinal = block[block.len() - 1];
    let (mut match_count, mut candidate) = (0, 0);
    while let Some(&ordinal) = candidates.get(candidate)
        && ordinal <= last_ordinal
    {
        let (offset, is_found) = find(ordinal);
        matches[match_count % BLOCK_LENGTH] =
            BlockMatch { candidate: candidate as u16, offset: offset as u16 };
        match_count += usize::from(is_found);
        candidate += 1;
    }
    match_count
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{BLOCK_LENGTH, BlockMatch, PADDED_BLOCK_BYTES, search_block_with};

    pub const LANE_COUNT: usize = 16;

    #[inline]
    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt")
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load_vector<T: Copy + Into<u32>>(values: &[T]) -> __m512i {
        assert!(size_of_val(values) >= size_of::<__m512i>());
        // SAFETY: the slice holds 64 bytes of integers, and the load needs no alignment.
        unsafe { _mm512_loadu_si512(values.as_ptr().cast()) }
    }

    #[target_feature(enable = "avx512f")]
    pub fn unpack_sorted(
        initial: u32,
        packed: &[u8; PADDED_BLOCK_BYTES],
        bits: u8,
        output: &mut [u32; BLOCK_LENGTH],
    ) {
        // Value `n` is in row `n / 4` of lane `n % 4`, and each lane is a stream of 32-bit words.
        let bits = usize::from(bits.min(32));
        let lanes = _mm512_set4_epi32(3, 2, 1, 0);
        let rows = _mm512_set_epi32(3, 3, 3, 3, 2, 2, 2, 2, 1, 1, 1, 1, 0, 0, 0, 0);
        let row_offsets = _mm512_mullo_epi32(rows, _mm512_set1_epi32(bits as i32));
        let mask = _mm512_set1_epi32(((1u64 << bits) - 1) as i32);
        let (zero, mut total) = (_mm512_setzero_si512(), _mm512_set1_epi32(initial as i32));
        for (index, chunk) in output.as_chunks_mut::<LANE_COUNT>().0.iter_mut().enumerate() {
            let first_bit = index * 4 * bits;
            let words = &packed[first_bit / 32 * 16..];
            let offsets = _mm512_add_epi32(row_offsets, _mm512_set1_epi32(first_bit as i32 % 32));
            let word_indexes =
                _mm512_or_si512(_mm512_slli_epi32::<2>(_mm512_srli_epi32::<5>(offsets)), lanes);
            let shifts = _mm512_and_si512(offsets, _mm512_set1_epi32(31));
            let low = _mm512_permutexvar_epi32(word_indexes, load_vector(words));
            let high = _mm512_permutexvar_epi32(word_indexes, load_vector(&words[16..]));
            let high = _mm512_sllv_epi32(high, _mm512_sub_epi32(_mm512_set1_epi32(32), shifts));
            let mut sums =
                _mm512_and_si512(_mm512_or_si512(_mm512_srlv_epi32(low, shifts), high), mask);
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
            // SAFETY: `chunk` has 64 bytes, and the store needs no alignment.
            unsafe {
                _mm512_storeu_si512(chunk.as_mut_ptr().cast(), _mm512_add_epi32(total, sums))
            };
            total = _mm512_add_epi32(total, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
        }
    }

    /// One comparison with the last value of each 16 selects them, and another finds the candidate.
    #[target_feature(enable = "avx512f,popcnt")]
    pub fn search_block(
        block: &[u32],
        candidates: &[u32],
        matches: &mut [BlockMatch; BLOCK_LENGTH],
    ) -> usize {
        assert!(block.len() >= LANE_COUNT);
        let get_maximum =
            |group: usize| block[((group + 1) * LANE_COUNT).min(block.len()) - 1] as i32;
        let [m0, m1, m2, m3, m4, m5, m6] = std::array::from_fn(get_maximum);
        let maxima =
            _mm512_setr_epi32(m0, m1, m2, m3, m4, m5, m6, -1, -1, -1, -1, -1, -1, -1, -1, -1);
        search_block_with(block, candidates, matches, |ordinal| {
            let ordinal = _mm512_set1_epi32(ordinal as i32);
            let group = _mm512_cmplt_epu32_mask(maxima, ordinal).count_ones() as usize;
            let start = (group * LANE_COUNT).min(block.len() - LANE_COUNT);
            let equal =
                _mm512_cmpeq_epu32_mask(load_vector(&block[start..start + LANE_COUNT]), ordinal);
            (start + equal.trailing_zeros() as usize, equal != 0)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn unpacking_equals_the_library_at_every_width() {
        let mut packed = [0; PADDED_BLOCK_BYTES];
        StdRng::seed_from_u64(1).fill_bytes(&mut packed);
        for bits in 0..=32 {
            let (mut actual, mut expected) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
            unpack_sorted(7, &packed, bits, &mut actual);
            BitPacker4x::new().decompress_sorted(7, &packed, &mut expected, bits);
            assert_eq!(actual, expected, "{bits} bits");
        }
    }

    #[test]
    fn search_finds_the_first_occurrence_at_every_length() {
        let random = &mut StdRng::seed_from_u64(2);
        for length in 1..=BLOCK_LENGTH {
            let mut block: Vec<u32> = (0..length).map(|_| random.random_range(0..200)).collect();
            block.sort_unstable();
            let candidates: Vec<u32> = (0..220).filter(|_| random.random()).collect();
            let mut matches = [BlockMatch::default(); BLOCK_LENGTH];
            let match_count = search_block(&block, &candidates, &mut matches);
            let expected = (0..).zip(&candidates).filter_map(|(candidate, ordinal)| {
                Some(BlockMatch {
                    candidate,
                    offset: block.iter().position(|other| other == ordinal)? as u16,
                })
            });
            assert_eq!(matches[..match_count], expected.collect::<Vec<_>>());
        }
    }
}
