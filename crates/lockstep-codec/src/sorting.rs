//! Sorts and merges with a bitonic network of vectors, which has no branch on the values.

#[cfg(target_arch = "x86_64")]
use crate::instruction_set::InstructionSet::{Avx2, Avx512};

/// Sorts `values` and returns `true`, unless a radix sort is faster or the processor lacks AVX2.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn try_sort_with_vectors(values: &mut Vec<u32>) -> bool {
    #[cfg(target_arch = "x86_64")]
    if values.len() <= avx512::MAX_LENGTH && Avx512.is_available() {
        // SAFETY: the processor has the feature that the function enables.
        unsafe { avx512::sort_values(values) };
        return true;
    } else if values.len() <= avx2::MAX_LENGTH && Avx2.is_available() {
        // SAFETY: as above.
        unsafe { avx2::sort_values(values) };
        return true;
    }
    false
}

/// Defines the operations on whole arrays, from those on the vectors of the calling module.
#[cfg(target_arch = "x86_64")]
macro_rules! define_networks {
    ($feature:literal, $minimum:ident, $maximum:ident) => {
        /// Every comparison moves the larger value to the higher index, so those with an index beyond
        /// the end can be skipped.
        #[target_feature(enable = $feature)]
        pub fn sort_values(values: &mut Vec<u32>) {
            let length = values.len();
            values.resize(length.next_multiple_of(LANE_COUNT), u32::MAX);
            let vectors = values.as_chunks_mut::<LANE_COUNT>().0;
            vectors.iter_mut().for_each(|vector| *vector = cast(sort_lanes(cast(*vector))));
            let mut run_length = 1;
            while run_length < vectors.len() {
                for block in vectors.chunks_mut(2 * run_length).filter(|it| it.len() > run_length) {
                    let (lower, upper) = block.split_at_mut(run_length);
                    for (low, high) in lower.iter_mut().rev().zip(upper) {
                        let (left, right) = (cast(*low), reverse_lanes(cast(*high)));
                        *low = cast($minimum(left, right));
                        *high = cast(reverse_lanes($maximum(left, right)));
                    }
                    for distance in (0..run_length.ilog2()).rev().map(|exponent| 1 << exponent) {
                        for part in block.chunks_mut(2 * distance) {
                            let (lower, upper) = part.split_at_mut(distance.min(part.len()));
                            for (low, high) in lower.iter_mut().zip(upper) {
                                let (left, right) = (cast(*low), cast(*high));
                                *low = cast($minimum(left, right));
                                *high = cast($maximum(left, right));
                            }
                        }
                    }
                    block.iter_mut().for_each(|it| *it = cast(sort_bitonic::<false>(cast(*it))));
                }
                run_length *= 2;
            }
            values.truncate(length);
        }

        /// Appends the elements of two sorted arrays to `output`. Each step merges the next vector of
        /// one array with the largest values so far.
        #[target_feature(enable = $feature)]
        pub fn merge_sorted(left: &[u32], right: &[u32], output: &mut Vec<u32>) {
            let (start, length) = (output.len(), left.len() + right.len());
            output.resize(start + length.next_multiple_of(LANE_COUNT), 0);
            let mut largest = reverse_lanes(load_padded(left, 0));
            let (mut left_start, mut right_start) = (LANE_COUNT, 0);
            for chunk in output[start..].as_chunks_mut::<LANE_COUNT>().0 {
                let is_left = get_padded(left, left_start) < get_padded(right, right_start);
                let (values, index) =
                    select_unpredictable(is_left, (left, left_start), (right, right_start));
                left_start += usize::from(is_left) * LANE_COUNT;
                right_start += usize::from(!is_left) * LANE_COUNT;
                let next = load_padded(values, index);
                *chunk = cast(sort_bitonic::<false>($minimum(next, largest)));
                largest = sort_bitonic::<true>($maximum(next, largest));
            }
            output.truncate(start + length);
        }
    };
}

/// The element at `index`, or `u32::MAX` beyond the end.
#[inline(always)]
pub(crate) fn get_padded(values: &[u32], index: usize) -> u32 {
    values.get(index).copied().unwrap_or(u32::MAX)
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512 {
    use std::arch::x86_64::*;
    use std::hint::select_unpredictable;

    use bytemuck::cast;

    use super::get_padded;
    use crate::lanes::{LANE_COUNT, load_padded};

    /// A radix sort is faster for more values.
    pub const MAX_LENGTH: usize = 1 << 13;

    define_networks!("avx512f", _mm512_min_epu32, _mm512_max_epu32);

    /// Returns the smaller of each lane and its partner, and the larger in `upper_lanes`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn exchange_lanes(vector: __m512i, partners: __m512i, upper_lanes: u16) -> __m512i {
        _mm512_mask_max_epu32(_mm512_min_epu32(vector, partners), upper_lanes, vector, partners)
    }

    /// Swaps each lane with the one whose index differs in the bits of `DIFFERENCE`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn swap_lanes<const DIFFERENCE: u32>(vector: __m512i) -> __m512i {
        let indexes: [u32; LANE_COUNT] = std::array::from_fn(|lane| lane as u32 ^ DIFFERENCE);
        _mm512_permutexvar_epi32(cast(indexes), vector)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn reverse_lanes(vector: __m512i) -> __m512i {
        swap_lanes::<15>(vector)
    }

    /// Sorts lanes that first ascend and then descend, or the reverse.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn sort_bitonic<const IS_DESCENDING: bool>(mut vector: __m512i) -> __m512i {
        let inversion = if IS_DESCENDING { u16::MAX } else { 0 };
        vector = exchange_lanes(vector, swap_lanes::<8>(vector), 0xFF00 ^ inversion);
        vector = exchange_lanes(vector, swap_lanes::<4>(vector), 0xF0F0 ^ inversion);
        vector = exchange_lanes(vector, swap_lanes::<2>(vector), 0xCCCC ^ inversion);
        exchange_lanes(vector, swap_lanes::<1>(vector), 0xAAAA ^ inversion)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn sort_lanes(mut vector: __m512i) -> __m512i {
        vector = exchange_lanes(vector, swap_lanes::<1>(vector), 0xAAAA);
        vector = exchange_lanes(vector, swap_lanes::<3>(vector), 0xCCCC);
        vector = exchange_lanes(vector, swap_lanes::<1>(vector), 0xAAAA);
        // The upper half becomes descending.
        vector = exchange_lanes(vector, swap_lanes::<7>(vector), 0x0FF0);
        vector = exchange_lanes(vector, swap_lanes::<2>(vector), 0x33CC);
        vector = exchange_lanes(vector, swap_lanes::<1>(vector), 0x55AA);
        sort_bitonic::<false>(vector)
    }
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx2 {
    use std::arch::x86_64::*;
    use std::hint::select_unpredictable;

    use bytemuck::cast;

    use super::get_padded;
    use crate::avx2_lanes::{LANE_COUNT, load_padded};

    /// A radix sort is faster for more values.
    pub const MAX_LENGTH: usize = 1 << 12;

    /// Shuffles that swap the lanes whose indexes differ in the lowest bit, in the second, or in both.
    const SWAP_NEIGHBORS: i32 = 0b10_11_00_01;
    const SWAP_PAIRS: i32 = 0b01_00_11_10;
    const REVERSE_HALVES: i32 = 0b00_01_10_11;

    define_networks!("avx2", _mm256_min_epu32, _mm256_max_epu32);

    /// Returns the smaller of each lane and its partner, and the larger in `UPPER_LANES`. With
    /// `IS_INVERTED`, it is the reverse.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn exchange_lanes<const UPPER_LANES: i32, const IS_INVERTED: bool>(
        vector: __m256i,
        partners: __m256i,
    ) -> __m256i {
        let (smaller, larger) =
            (_mm256_min_epu32(vector, partners), _mm256_max_epu32(vector, partners));
        match IS_INVERTED {
            false => _mm256_blend_epi32::<UPPER_LANES>(smaller, larger),
            true => _mm256_blend_epi32::<UPPER_LANES>(larger, smaller),
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn swap_halves(vector: __m256i) -> __m256i {
        _mm256_permute2x128_si256::<1>(vector, vector)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn reverse_lanes(vector: __m256i) -> __m256i {
        swap_halves(_mm256_shuffle_epi32::<REVERSE_HALVES>(vector))
    }

    /// Sorts lanes that first ascend and then descend, or the reverse.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn sort_bitonic<const IS_DESCENDING: bool>(vector: __m256i) -> __m256i {
        let vector = exchange_lanes::<0xF0, IS_DESCENDING>(vector, swap_halves(vector));
        let partners = _mm256_shuffle_epi32::<SWAP_PAIRS>(vector);
        let vector = exchange_lanes::<0xCC, IS_DESCENDING>(vector, partners);
        let partners = _mm256_shuffle_epi32::<SWAP_NEIGHBORS>(vector);
        exchange_lanes::<0xAA, IS_DESCENDING>(vector, partners)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn sort_lanes(vector: __m256i) -> __m256i {
        let partners = _mm256_shuffle_epi32::<SWAP_NEIGHBORS>(vector);
        let vector = exchange_lanes::<0xAA, false>(vector, partners);
        // The upper half becomes descending.
        let partners = _mm256_shuffle_epi32::<REVERSE_HALVES>(vector);
        let vector = exchange_lanes::<0x3C, false>(vector, partners);
        let partners = _mm256_shuffle_epi32::<SWAP_NEIGHBORS>(vector);
        sort_bitonic::<false>(exchange_lanes::<0x5A, false>(vector, partners))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::instruction_set::test_each_instruction_set;

    #[test]
    fn the_network_equals_a_comparison_sort() {
        test_each_instruction_set(check_network);
    }

    fn check_network() {
        let random = &mut StdRng::seed_from_u64(1);
        for length in (0..700).chain([1023, 1025, 4095, 4097, 8191, 8192, 8193]) {
            for shift in [0, 24, 31] {
                let original = Vec::from_iter((0..length).map(|_| !(random.next_u32() >> shift)));
                let (mut actual, mut expected) = (original.clone(), original);
                if try_sort_with_vectors(&mut actual) {
                    expected.sort_unstable();
                }
                assert_eq!(actual, expected, "{length} values");
            }
        }
    }
}
