//! Tests 16 documents at a time against an Elias-Fano list, with AVX-512.
//!
//! A chunk of documents passes through three stages, one for each array of the list. The loads of a
//! stage are independent, so their cache misses overlap.

use std::arch::x86_64::*;

use super::elias_fano::{EliasFano, SAMPLE_INTERVAL};
use crate::encoding::prefetch_range;
use crate::kernels::WINDOW_BITS;
use crate::lanes::{LANE_COUNT, load_lanes, splat, store_marks};

const VECTORS_PER_CHUNK: usize = 16;
pub(super) const CHUNK_LENGTH: usize = VECTORS_PER_CHUNK * LANE_COUNT;

/// With fewer entries, a sample lies within four bytes, and every bit offset within 31 bits.
pub(super) const MAX_ENTRY_COUNT: u32 = 1 << 25;

/// Up to this ratio, the probes of a chunk read most cache lines between the first and the last.
const MAX_PREFETCHED_ENTRIES_PER_PROBE: usize = 160;

/// At index `count << 4 | nibble`, the position in `nibble` of the set bit after the first `count`.
const NIBBLE_POSITIONS: [u8; 64] = {
    let (mut positions, mut index) = ([0; 64], 0);
    while index < positions.len() {
        let (mut nibble, mut count) = (index % 16, index / 16);
        while count > 0 && nibble > 0 {
            (nibble, count) = (nibble & (nibble - 1), count - 1);
        }
        positions[index] = if nibble == 0 { 0 } else { nibble.trailing_zeros() as u8 };
        index += 1;
    }
    positions
};

/// For each lane, the bits of `bytes` from offset `bits` on: the first 32, and if `IS_WIDE` at least
/// 24 more. Otherwise only the first 25 are valid. The offsets should ascend.
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
fn read_windows<const IS_WIDE: bool>(bytes: &[u8], bits: __m512i) -> (__m512i, __m512i) {
    let offsets = _mm512_srli_epi32::<3>(bits);
    let first = _mm512_cvtsi512_si32(offsets) as u32;
    let distances = _mm512_sub_epi32(offsets, splat(first));
    let block = bytes.get(first as usize..).and_then(<[u8]>::first_chunk::<128>);
    let (low, high) = if let Some(block) = block
        && _mm512_cmpgt_epu32_mask(distances, splat(120)) == 0
    {
        // SAFETY: both types consist of 128 bytes.
        let [left, right] = unsafe { std::mem::transmute::<[u8; 128], [__m512i; 2]>(*block) };
        let starts = _mm512_mullo_epi32(distances, splat(0x0101_0101));
        let read = |step| _mm512_permutex2var_epi8(left, _mm512_add_epi32(starts, step), right);
        (read(splat(0x0302_0100)), read(splat(0x0706_0504)))
    } else {
        let last = bytes.len().checked_sub(8).expect("padding follows a list");
        let offsets = _mm512_min_epu32(offsets, splat(last.min(i32::MAX as usize) as u32));
        if IS_WIDE {
            let halves = [_mm512_castsi512_si256(offsets), _mm512_extracti64x4_epi64::<1>(offsets)];
            // SAFETY: `bytes` has 8 bytes from each offset on.
            let gather = |half| unsafe { _mm512_i32gather_epi64::<1>(half, bytes.as_ptr().cast()) };
            let (left, right) = (gather(halves[0]), gather(halves[1]));
            let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
            let odd = _mm512_add_epi32(even, splat(1));
            (
                _mm512_permutex2var_epi32(left, even, right),
                _mm512_permutex2var_epi32(left, odd, right),
            )
        } else {
            // SAFETY: as above.
            (unsafe { _mm512_i32gather_epi32::<1>(offsets, bytes.as_ptr().cast()) }, splat(0))
        }
    };
    let (shifts, high) = (_mm512_and_si512(bits, splat(7)), if IS_WIDE { high } else { splat(0) });
    (_mm512_shrdv_epi32(low, high, shifts), _mm512_srlv_epi32(high, shifts))
}

/// For each lane, the position of the clear bit after the first `counts` in a window of
/// [`read_windows`]. If the window has none, the result is at least [`WINDOW_BITS`].
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vpopcntdq")]
fn find_clear_bits((low, high): (__m512i, __m512i), mut counts: __m512i) -> __m512i {
    let mut zeros = _mm512_xor_si512(low, splat(u32::MAX));
    let mut positions = splat(0);
    for width in [32, 16, 8, 4] {
        let skipped = _mm512_popcnt_epi32(_mm512_and_si512(zeros, splat(u32::MAX >> (32 - width))));
        let is_later = _mm512_cmple_epu32_mask(skipped, counts);
        counts = _mm512_mask_sub_epi32(counts, is_later, counts, skipped);
        positions = _mm512_mask_add_epi32(positions, is_later, positions, splat(width));
        zeros = match width {
            32 => _mm512_mask_xor_epi32(zeros, is_later, high, splat(u32::MAX)),
            _ => _mm512_mask_srlv_epi32(zeros, is_later, zeros, splat(width)),
        };
    }
    // SAFETY: both types consist of 64 bytes.
    let table = unsafe { std::mem::transmute::<[u8; 64], __m512i>(NIBBLE_POSITIONS) };
    let indexes =
        _mm512_or_si512(_mm512_and_si512(zeros, splat(15)), _mm512_slli_epi32::<4>(counts));
    _mm512_add_epi32(positions, _mm512_permutexvar_epi8(indexes, table))
}

impl EliasFano<'_> {
    /// Sets the element of `marks` to `mark` for each of the ascending `ordinals` that is in the list,
    /// except those that it appends to `undecided`, whose buckets are too large. There are 1 to
    /// [`CHUNK_LENGTH`] ordinals, and none exceeds `last_ordinal`.
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vpopcntdq,avx512cd,popcnt")]
    pub fn mark_chunk(
        &self,
        ordinals: &[u32],
        (marks, mark): (&mut [u32], u32),
        undecided: &mut Vec<u32>,
    ) {
        let (low_bits, sample_bits) = (u32::from(self.low_bits), u32::from(self.sample_bits));
        let (unary, lows) = (&self.bytes[self.unary_offset..], &self.bytes[self.lows_offset..]);
        let padding = ordinals[ordinals.len() - 1];
        let load_ordinals = |vector: usize| load_lanes(ordinals, vector * LANE_COUNT, padding);
        // The index of an entry, and then the number of entries in the bucket that it starts.
        let mut states = [(splat(0), splat(0)); VECTORS_PER_CHUNK];
        let states = &mut states[..ordinals.len().div_ceil(LANE_COUNT)];

        for (vector, (indexes, _)) in states.iter_mut().enumerate() {
            let shift = splat(low_bits + SAMPLE_INTERVAL.ilog2());
            let samples = _mm512_srlv_epi32(load_ordinals(vector), shift);
            let bits = _mm512_mullo_epi32(samples, splat(sample_bits));
            let (window, _) = read_windows::<false>(self.bytes, bits);
            *indexes = _mm512_and_si512(window, splat((1 << sample_bits) - 1));
        }

        let [(first, first_bit), (last, last_bit)] =
            [ordinals[0], padding].map(|it| self.read_sample(it));
        let entry_count = (last.saturating_sub(first) + 2 * SAMPLE_INTERVAL) as usize;
        if entry_count < ordinals.len() * MAX_PREFETCHED_ENTRIES_PER_PROBE {
            prefetch_range(
                self.bytes,
                first_bit / 8,
                last_bit.saturating_sub(first_bit).min(entry_count * 4) / 8,
            );
            prefetch_range(
                self.bytes,
                self.get_low_bit(first) / 8,
                entry_count * low_bits as usize / 8,
            );
        }

        for (vector, (indexes, counts)) in states.iter_mut().enumerate() {
            let buckets = _mm512_srlv_epi32(load_ordinals(vector), splat(low_bits));
            let skipped = _mm512_and_si512(buckets, splat(SAMPLE_INTERVAL - 1));
            let bits = _mm512_add_epi32(*indexes, _mm512_sub_epi32(buckets, skipped));
            let (low, high) = read_windows::<true>(unary, bits);
            let ends = find_clear_bits((low, high), skipped);
            // The 32 bits before the end of the bucket, whose last set bits are its entries.
            let is_high = _mm512_cmpge_epu32_mask(ends, splat(32));
            let before = _mm512_shrdv_epi32(
                _mm512_maskz_mov_epi32(is_high, low),
                _mm512_mask_mov_epi32(low, is_high, high),
                ends,
            );
            let lengths = _mm512_lzcnt_epi32(_mm512_xor_si512(before, splat(u32::MAX)));
            let starts = _mm512_sub_epi32(ends, _mm512_add_epi32(skipped, lengths));
            *indexes = _mm512_add_epi32(*indexes, starts);
            let is_beyond = _mm512_cmpge_epu32_mask(ends, splat(WINDOW_BITS));
            *counts = _mm512_mask_mov_epi32(lengths, is_beyond, splat(32));
        }

        // Each half of a window is compared with all its elements at once.
        let half_bits = 31 / low_bits * low_bits;
        let max_count = ((2 * half_bits).min(WINDOW_BITS) / low_bits).min(31);
        let element_starts = splat(((1 << half_bits) - 1) / ((1 << low_bits) - 1));
        let element_ends = _mm512_sllv_epi32(element_starts, splat(low_bits - 1));
        for (vector, &(indexes, counts)) in states.iter().enumerate() {
            let searched = _mm512_and_si512(load_ordinals(vector), splat((1 << low_bits) - 1));
            let searched = _mm512_mullo_epi32(searched, element_starts);
            let (low, high) =
                read_windows::<true>(lows, _mm512_mullo_epi32(indexes, splat(low_bits)));
            let find_equal = |half, bit_counts| {
                let differences = _mm512_xor_si512(half, searched);
                let borrows = _mm512_sub_epi32(differences, element_starts);
                let beyond = _mm512_sllv_epi32(splat(u32::MAX), bit_counts);
                let equal =
                    _mm512_and_si512(_mm512_andnot_si512(differences, borrows), element_ends);
                _mm512_andnot_si512(beyond, equal)
            };
            let bit_counts = _mm512_mullo_epi32(counts, splat(low_bits));
            let later_counts =
                _mm512_max_epi32(_mm512_sub_epi32(bit_counts, splat(half_bits)), splat(0));
            let equal = _mm512_or_si512(
                find_equal(low, bit_counts),
                find_equal(_mm512_shrdv_epi32(low, high, splat(half_bits)), later_counts),
            );
            let is_large = _mm512_cmpgt_epu32_mask(counts, splat(max_count));
            let is_member = _mm512_mask_test_epi32_mask(!is_large, equal, equal);
            store_marks(marks, vector * LANE_COUNT, is_member, mark);
            let mut lanes = is_large;
            while lanes != 0 {
                let index = vector * LANE_COUNT + lanes.trailing_zeros() as usize;
                undecided.extend((index < ordinals.len()).then_some(index as u32));
                lanes &= lanes - 1;
            }
        }
    }
}
