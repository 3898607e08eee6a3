//! Bounds-checked AVX2 operations on eight 32-bit lanes.
//!
//! AVX2 has no instruction that compresses lanes, so a table supplies the indexes of a shuffle. Masked
//! stores are slow on AMD processors, so the kernels write whole vectors.

use std::arch::x86_64::*;

use bytemuck::cast;

pub const LANE_COUNT: usize = 8;

/// For each byte, the positions of its set bits in ascending order, and then zeros.
static BIT_POSITIONS: [[u8; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0);
    while byte < table.len() {
        let (mut bits, mut index) = (byte, 0);
        while bits != 0 {
            table[byte][index] = bits.trailing_zeros() as u8;
            (bits, index) = (bits & (bits - 1), index + 1);
        }
        byte += 1;
    }
    table
};

#[inline]
#[target_feature(enable = "avx2")]
pub fn splat(value: u32) -> __m256i {
    _mm256_set1_epi32(value as i32)
}

/// A vector in which each lane is its own index.
#[inline]
#[target_feature(enable = "avx2")]
pub fn get_lane_indexes() -> __m256i {
    _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7)
}

/// The positions of the set bits of `mask`, in the first bytes.
#[inline]
#[target_feature(enable = "avx2")]
pub fn load_bit_positions(mask: u8) -> __m128i {
    _mm_cvtsi64_si128(i64::from_le_bytes(BIT_POSITIONS[usize::from(mask)]))
}

/// The positions of the set bits of `mask`, in the first lanes.
#[inline]
#[target_feature(enable = "avx2")]
pub fn expand_bits(mask: u8) -> __m256i {
    _mm256_cvtepu8_epi32(load_bit_positions(mask))
}

/// Moves the lanes `mask` of `vector` to its start.
#[inline]
#[target_feature(enable = "avx2")]
pub fn compress_lanes(mask: u8, vector: __m256i) -> __m256i {
    _mm256_permutevar8x32_epi32(vector, expand_bits(mask))
}

/// The highest bit of each lane.
#[inline]
#[target_feature(enable = "avx2")]
pub fn get_sign_bits(vector: __m256i) -> u8 {
    _mm256_movemask_ps(_mm256_castsi256_ps(vector)) as u8
}

/// The eight values from `start` on, with `u32::MAX` beyond the end.
#[inline]
#[target_feature(enable = "avx2")]
pub fn load_padded(values: &[u32], start: usize) -> __m256i {
    let rest = values.get(start..).unwrap_or_default();
    if let Some(chunk) = rest.first_chunk::<LANE_COUNT>() {
        return cast(*chunk);
    } else if rest.is_empty() {
        return splat(u32::MAX);
    }
    let is_inside = _mm256_cmpgt_epi32(splat(rest.len() as u32), get_lane_indexes());
    // SAFETY: `is_inside` limits the load to the elements of `rest`.
    let vector = unsafe { _mm256_maskload_epi32(rest.as_ptr().cast(), is_inside) };
    _mm256_or_si256(vector, _mm256_xor_si256(is_inside, splat(u32::MAX)))
}

/// Writes `mark` to `marks` for each lane of `is_marked` that has its highest bit set.
#[inline]
#[target_feature(enable = "avx2")]
pub fn blend_marks(marks: &mut [u32; LANE_COUNT], is_marked: __m256i, mark: u32) {
    let mut previous: __m256 = cast(*marks);
    // SAFETY: the template is a comment. It hides the origin of `previous`, because the compiler would
    // otherwise replace the load and the blend by a masked store.
    unsafe {
        std::arch::asm!("/* {} */", inout(ymm_reg) previous, options(pure, nomem, nostack, preserves_flags))
    };
    *marks = cast(_mm256_blendv_ps(previous, cast(splat(mark)), cast(is_marked)));
}

/// Writes `mark` to `marks` from `start` on, for each lane of `is_marked` that is in bounds and has its
/// highest bit set.
#[inline]
#[target_feature(enable = "avx2")]
pub fn store_marks(marks: &mut [u32], start: usize, is_marked: __m256i, mark: u32) {
    let rest = &mut marks[start..];
    if let Some(chunk) = rest.first_chunk_mut::<LANE_COUNT>() {
        return blend_marks(chunk, is_marked, mark);
    }
    let is_inside = _mm256_cmpgt_epi32(splat(rest.len() as u32), get_lane_indexes());
    let is_marked = _mm256_and_si256(is_marked, is_inside);
    // SAFETY: `is_inside` limits the store to the elements of `rest`.
    unsafe { _mm256_maskstore_epi32(rest.as_mut_ptr().cast(), is_marked, splat(mark)) }
}
