//! Sorts short arrays with a bitonic network of AVX-512 vectors, which has no branch on the values.

/// A radix sort is faster for more values.
#[cfg(target_arch = "x86_64")]
const MAX_LENGTH: usize = 1 << 13;

/// Sorts `values` and returns `true`, unless they are too many or the processor lacks AVX-512.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn try_sort_with_vectors(values: &mut Vec<u32>) -> bool {
    #[cfg(target_arch = "x86_64")]
    if values.len() <= MAX_LENGTH && crate::lanes::is_available() {
        // SAFETY: the processor has the feature that the function enables.
        unsafe { avx512::sort_values(values) };
        return true;
    }
    false
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use crate::lanes::LANE_COUNT;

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

    /// Sorts lanes that first ascend and then descend, or the reverse.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn sort_bitonic(mut vector: __m512i, is_descending: bool) -> __m512i {
        let inversion = if is_descending { u16::MAX } else { 0 };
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
        sort_bitonic(vector, false)
    }

    /// Every comparison moves the larger value to the higher index, so those with an index beyond
    /// the end can be skipped.
    #[target_feature(enable = "avx512f")]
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
                    let (left, right) = (cast(*low), swap_lanes::<15>(cast(*high)));
                    *low = cast(_mm512_min_epu32(left, right));
                    *high = cast(swap_lanes::<15>(_mm512_max_epu32(left, right)));
                }
                for distance in (0..run_length.ilog2()).rev().map(|exponent| 1 << exponent) {
                    for part in block.chunks_mut(2 * distance) {
                        let (lower, upper) = part.split_at_mut(distance.min(part.len()));
                        for (low, high) in lower.iter_mut().zip(upper) {
                            let (left, right) = (cast(*low), cast(*high));
                            *low = cast(_mm512_min_epu32(left, right));
                            *high = cast(_mm512_max_epu32(left, right));
                        }
                    }
                }
                block.iter_mut().for_each(|it| *it = cast(sort_bitonic(cast(*it), false)));
            }
            run_length *= 2;
        }
        values.truncate(length);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_network_equals_a_comparison_sort() {
        let random = &mut StdRng::seed_from_u64(1);
        for length in (0..700).chain([1023, 1025, 4097, 8191, 8192, 8193]) {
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
