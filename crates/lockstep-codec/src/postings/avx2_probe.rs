//! Tests documents against an Elias-Fano list with AVX2, in the three stages of `vector_probe`.
//!
//! AVX2 cannot count the bits of a lane, so the stage that finds the bucket is scalar, with BMI2.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::elias_fano::{EliasFano, SAMPLE_INTERVAL};
use super::vector_probe::CHUNK_LENGTH;
use crate::avx2_lanes::{LANE_COUNT, get_sign_bits, load_padded, splat, store_marks};
use crate::kernels::{WINDOW_BITS, bmi2};

/// A 4-byte read at any bit offset holds at least this many bits.
const LANE_WINDOW_BITS: u32 = 25;

/// Limits the bit offsets `bits`, so that `bytes` has eight bytes from each one on.
#[inline]
#[target_feature(enable = "avx2")]
fn clamp_offsets(bytes: &[u8], bits: __m256i) -> __m256i {
    let last = bytes.len().checked_sub(8).expect("padding follows a list");
    _mm256_min_epu32(bits, splat((last * 8).min(u32::MAX as usize) as u32))
}

/// For each lane, [`LANE_WINDOW_BITS`] bits of `bytes` from offset `bits` on.
#[inline]
#[target_feature(enable = "avx2")]
fn read_windows(bytes: &[u8], bits: __m256i) -> __m256i {
    let offsets = _mm256_srli_epi32::<3>(clamp_offsets(bytes, bits));
    // SAFETY: `bytes` has eight bytes from each offset on.
    let words = unsafe { _mm256_i32gather_epi32::<1>(bytes.as_ptr().cast(), offsets) };
    _mm256_srlv_epi32(words, _mm256_and_si256(bits, splat(7)))
}

impl EliasFano<'_> {
    /// See [`Self::mark_chunk_with_avx512`].
    #[target_feature(enable = "avx2,bmi1,bmi2")]
    pub fn mark_chunk_with_avx2(
        &self,
        ordinals: &[u32],
        (marks, mark): (&mut [u32], u32),
        undecided: &mut Vec<u32>,
    ) {
        let (low_bits, sample_bits) = (u32::from(self.low_bits), u32::from(self.sample_bits));
        let (unary, lows) = (&self.bytes[self.unary_offset..], &self.bytes[self.lows_offset..]);
        let padding = splat(ordinals[ordinals.len() - 1]);
        let load_ordinals =
            |vector: usize| _mm256_min_epu32(load_padded(ordinals, vector * LANE_COUNT), padding);
        // The sampled entry less the skipped buckets, the sample's unary bit, and the skipped buckets.
        // The second stage replaces the last two by the bounds of the bucket's bits in the window.
        let mut states = [[[0_u32; LANE_COUNT]; 3]; CHUNK_LENGTH / LANE_COUNT];
        let states = &mut states[..ordinals.len().div_ceil(LANE_COUNT)];

        for (vector, state) in states.iter_mut().enumerate() {
            let buckets = _mm256_srlv_epi32(load_ordinals(vector), splat(low_bits));
            let samples = _mm256_srli_epi32::<{ SAMPLE_INTERVAL.ilog2() as i32 }>(buckets);
            let windows = read_windows(self.bytes, _mm256_mullo_epi32(samples, splat(sample_bits)));
            let skipped = _mm256_and_si256(buckets, splat(SAMPLE_INTERVAL - 1));
            let indexes = _mm256_and_si256(windows, splat((1 << sample_bits) - 1));
            let bases = _mm256_sub_epi32(indexes, skipped);
            *state = cast([bases, clamp_offsets(unary, _mm256_add_epi32(bases, buckets)), skipped]);
        }

        self.prefetch_chunk(ordinals);
        for [_, starts, ends] in states.iter_mut() {
            for (start, end) in starts.iter_mut().zip(ends) {
                let (bit, skipped_count) = (*start as usize, *end);
                // SAFETY: the first stage has clamped `bit`, and the load needs no alignment.
                let word = unsafe { unary.as_ptr().add(bit / 8).cast::<u64>().read_unaligned() };
                // A set bit at the start of each bucket.
                let bounds = bmi2::drop_set_bits(!(word >> (bit % 8)) << 1 | 1, skipped_count);
                (*start, *end) = (bounds.trailing_zeros(), _blsr_u64(bounds).trailing_zeros());
            }
        }

        // Each of two windows is compared with all its elements at once.
        let window_bits = LANE_WINDOW_BITS / low_bits * low_bits;
        let element_starts = splat(((1 << window_bits) - 1) / ((1 << low_bits) - 1));
        let element_ends = _mm256_sllv_epi32(element_starts, splat(low_bits - 1));
        for (vector, &state) in states.iter().enumerate() {
            let [bases, starts, ends]: [__m256i; 3] = cast(state);
            let searched = _mm256_and_si256(load_ordinals(vector), splat((1 << low_bits) - 1));
            let searched = _mm256_mullo_epi32(searched, element_starts);
            let find_equal = |bits, bit_counts| {
                let differences = _mm256_xor_si256(read_windows(lows, bits), searched);
                let borrows = _mm256_sub_epi32(differences, element_starts);
                let equal =
                    _mm256_and_si256(_mm256_andnot_si256(differences, borrows), element_ends);
                _mm256_andnot_si256(_mm256_sllv_epi32(splat(u32::MAX), bit_counts), equal)
            };
            let bits = _mm256_mullo_epi32(_mm256_add_epi32(bases, starts), splat(low_bits));
            let counts = _mm256_sub_epi32(_mm256_sub_epi32(ends, starts), splat(1));
            let bit_counts = _mm256_mullo_epi32(counts, splat(low_bits));
            let later_counts =
                _mm256_max_epi32(_mm256_sub_epi32(bit_counts, splat(window_bits)), splat(0));
            let equal = _mm256_or_si256(
                find_equal(bits, bit_counts),
                find_equal(_mm256_add_epi32(bits, splat(window_bits)), later_counts),
            );
            let is_large = _mm256_or_si256(
                _mm256_cmpgt_epi32(later_counts, splat(window_bits)),
                _mm256_cmpgt_epi32(ends, splat(WINDOW_BITS)),
            );
            let is_member = _mm256_andnot_si256(is_large, _mm256_cmpgt_epi32(equal, splat(0)));
            store_marks(marks, vector * LANE_COUNT, is_member, mark);
            let mut lanes = get_sign_bits(is_large);
            while lanes != 0 {
                let index = vector * LANE_COUNT + lanes.trailing_zeros() as usize;
                undecided.extend((index < ordinals.len()).then_some(index as u32));
                lanes &= lanes - 1;
            }
        }
    }
}
