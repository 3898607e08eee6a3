//! The AVX2 versions of the kernels over columns of small codes.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast, cast_slice, pod_read_unaligned};

use super::{Code, CodeRange, count_set_bits, prefetch_chunk};
use crate::avx2_lanes::{compress_lanes, load_bit_positions};

#[target_feature(enable = "avx2")]
pub fn extract_codes<T: Code>(
    rows: &[u64],
    field: (u32, u32),
    output: &mut Vec<[T; 64]>,
) -> (u16, u16) {
    super::extract_portably(rows, field, output)
}

/// The highest bit of each byte.
#[inline]
#[target_feature(enable = "avx2")]
fn get_byte_signs([low, high]: [__m256i; 2]) -> u64 {
    u64::from(_mm256_movemask_epi8(low) as u32) | u64::from(_mm256_movemask_epi8(high) as u32) << 32
}

#[target_feature(enable = "avx2")]
pub fn retain_ranges<T: Code>(chunks: &[[T; 64]], ranges: &[CodeRange], mask: &mut [u64]) {
    for (chunk, word) in chunks.iter().zip(mask) {
        prefetch_chunk(chunk);
        *word &= get_byte_signs(match size_of::<T>() {
            1 => test_narrow_codes(pod_read_unaligned(cast_slice(chunk)), ranges),
            _ => test_wide_codes(pod_read_unaligned(cast_slice(chunk)), ranges),
        });
    }
}

/// Returns a byte of set bits for each one-byte code that lies in one of `ranges`.
#[inline]
#[target_feature(enable = "avx2")]
fn test_narrow_codes(codes: [__m256i; 2], ranges: &[CodeRange]) -> [__m256i; 2] {
    let mut matches = [_mm256_setzero_si256(); 2];
    for range in ranges.iter().filter(|range| range.low <= u8::MAX.into()) {
        let span = _mm256_set1_epi8(range.span.min(u16::from(u8::MAX) - range.low) as i8);
        let (field, low) = (_mm256_set1_epi8(range.field as i8), _mm256_set1_epi8(range.low as i8));
        for (matches, codes) in matches.iter_mut().zip(codes) {
            let distances = _mm256_sub_epi8(_mm256_and_si256(codes, field), low);
            let is_inside = _mm256_cmpeq_epi8(_mm256_min_epu8(distances, span), distances);
            *matches = _mm256_or_si256(*matches, is_inside);
        }
    }
    matches
}

/// Like [`test_narrow_codes`], for two-byte codes.
#[inline]
#[target_feature(enable = "avx2")]
fn test_wide_codes(codes: [__m256i; 4], ranges: &[CodeRange]) -> [__m256i; 2] {
    let mut matches = [_mm256_setzero_si256(); 4];
    for range in ranges {
        let [field, low, span]: [__m256i; 3] =
            cast([[range.field; 16], [range.low; 16], [range.span; 16]]);
        for (matches, codes) in matches.iter_mut().zip(codes) {
            let distances = _mm256_sub_epi16(_mm256_and_si256(codes, field), low);
            let is_inside = _mm256_cmpeq_epi16(_mm256_min_epu16(distances, span), distances);
            *matches = _mm256_or_si256(*matches, is_inside);
        }
    }
    // Packing interleaves the halves of its arguments.
    let pack = |low, high| _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(low, high));
    [pack(matches[0], matches[1]), pack(matches[2], matches[3])]
}

/// Counter `i` is that of the code `first + 2 * i`.
#[target_feature(enable = "avx2,popcnt")]
pub fn count_by_comparison(
    chunks: &[[u8; 64]],
    mask: &[u64],
    first: u16,
    counters: &mut [[u32; 2]],
) {
    for (index, counter) in counters.iter_mut().enumerate() {
        let (expected, mut count) = (_mm256_set1_epi8((first + 2 * index as u16) as i8), 0);
        for (chunk, &word) in chunks.iter().zip(mask) {
            let [low, high] = cast(*chunk);
            let is_equal = [_mm256_cmpeq_epi8(low, expected), _mm256_cmpeq_epi8(high, expected)];
            count += (get_byte_signs(is_equal) & word).count_ones();
        }
        counter[0] += count;
    }
}

/// Appends the values whose bit is set. `mask` has at most one word for each of `chunks`.
#[target_feature(enable = "avx2,bmi2,popcnt")]
pub fn append_selected<T: Pod>(chunks: &[[T; 64]], mask: &[u64], output: &mut Vec<T>) {
    const { assert!(matches!(size_of::<T>(), 1 | 2 | 4 | 8)) };
    /// At index `n`, the bits of `n` with each one doubled.
    const DOUBLED_BITS: [u8; 16] =
        [0, 3, 12, 15, 48, 51, 60, 63, 192, 195, 204, 207, 240, 243, 252, 255];
    let lane_count = (32 / size_of::<T>()).min(8);
    output.reserve(count_set_bits(mask) + lane_count);
    let mut length = output.len();
    for (chunk, word) in chunks.iter().zip(mask) {
        for (index, values) in chunk.chunks_exact(lane_count).enumerate() {
            let bits = (word >> (index * lane_count)) as u8 & u8::MAX >> (8 - lane_count);
            let (bytes, positions) = (cast_slice(values), load_bit_positions(bits));
            // SAFETY: `output` has capacity for every selected value and `lane_count` more.
            unsafe {
                let target = output.as_mut_ptr().add(length);
                match size_of::<T>() {
                    1 => {
                        let vector = _mm_cvtsi64_si128(pod_read_unaligned(bytes));
                        _mm_storel_epi64(target.cast(), _mm_shuffle_epi8(vector, positions));
                    }
                    2 => {
                        let doubled = _mm_add_epi8(positions, positions);
                        let indexes =
                            _mm_unpacklo_epi8(doubled, _mm_or_si128(doubled, _mm_set1_epi8(1)));
                        let selected = _mm_shuffle_epi8(pod_read_unaligned(bytes), indexes);
                        _mm_storeu_si128(target.cast(), selected);
                    }
                    size => {
                        let lanes = if size == 4 { bits } else { DOUBLED_BITS[usize::from(bits)] };
                        let selected = compress_lanes(lanes, pod_read_unaligned(bytes));
                        _mm256_storeu_si256(target.cast(), selected);
                    }
                }
            }
            length += bits.count_ones() as usize;
        }
    }
    // SAFETY: the first `length` values are written, and any bytes are a valid `T`.
    unsafe { output.set_len(length) };
}
