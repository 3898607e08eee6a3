//! Bounds-checked AVX-512 loads and stores of 32-bit lanes.

use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 16;

#[inline]
#[target_feature(enable = "avx512f")]
pub fn splat(value: u32) -> __m512i {
    _mm512_set1_epi32(value as i32)
}

/// The lanes of a vector at index `start` that lie within an array of `length` elements.
#[inline(always)]
pub fn mask_lanes(length: usize, start: usize) -> u16 {
    ((1u32 << length.saturating_sub(start).min(LANE_COUNT)) - 1) as u16
}

/// The 16 values from `start` on, with `padding` beyond the end.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn load_lanes(values: &[u32], start: usize, padding: u32) -> __m512i {
    let pointer = values.as_ptr().wrapping_add(start);
    if start + LANE_COUNT <= values.len() {
        // SAFETY: the elements are in bounds, and the load needs no alignment.
        return unsafe { _mm512_loadu_si512(pointer.cast()) };
    }
    // SAFETY: the mask limits the load to the elements of `values`.
    unsafe {
        _mm512_mask_loadu_epi32(splat(padding), mask_lanes(values.len(), start), pointer.cast())
    }
}

/// The 16 values from `start` on, with `u32::MAX` beyond the end.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn load_padded(values: &[u32], start: usize) -> __m512i {
    load_lanes(values, start, u32::MAX)
}

/// Writes the lanes `mask` of `vector` to `values` from `start` on, as far as they are in bounds.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn store_lanes(values: &mut [u32], start: usize, mask: u16, vector: __m512i) {
    let pointer = values.as_mut_ptr().wrapping_add(start);
    let is_whole = start + LANE_COUNT <= values.len();
    let mask = if is_whole { mask } else { mask & mask_lanes(values.len(), start) };
    // SAFETY: `mask` limits the store to the elements of `values`.
    unsafe { _mm512_mask_storeu_epi32(pointer.cast(), mask, vector) }
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn store_marks(marks: &mut [u32], start: usize, mask: u16, mark: u32) {
    store_lanes(marks, start, mask, splat(mark));
}
