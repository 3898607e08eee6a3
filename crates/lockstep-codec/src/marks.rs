//! Filters a batch of ordinals by *marks*: a parallel array in which zero means absence.

use crate::encoding::prefetch_line;
#[cfg(target_arch = "x86_64")]
use crate::instruction_set::InstructionSet::{Avx2, Avx512};
use crate::sorted_arrays::retain_values;

/// In ordinals.
const PREFETCH_DISTANCE: usize = 96;

/// Keeps the `values` that have a mark, or with `is_marked` unset those that have none.
pub fn retain_marked(values: &mut Vec<u32>, marks: &[u32], is_marked: bool) {
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::retain_marked(values, marks, is_marked) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::retain_marked(values, marks, is_marked) };
    }
    retain_values(values, |index, _| (marks[index] != 0) == is_marked);
}

#[inline]
pub fn count_marked(marks: &[u32]) -> usize {
    marks.iter().map(|&mark| u32::from(mark != 0)).sum::<u32>() as usize
}

/// Removes each value that equals the one before it. None is `u32::MAX`.
pub fn remove_repeats(values: &mut Vec<u32>) {
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::remove_repeats(values) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::remove_repeats(values) };
    }
    values.dedup();
}

/// Subtracts `penalty` from the element of `budgets` of each value without a mark, and removes the
/// values whose budget is less than that.
pub fn charge_unmarked(values: &mut Vec<u32>, budgets: &mut Vec<u64>, marks: &[u32], penalty: u64) {
    assert_eq!(values.len(), budgets.len());
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::charge_unmarked(values, budgets, marks, penalty) };
    }
    charge_portably(values, budgets, marks, penalty);
}

fn charge_portably(values: &mut Vec<u32>, budgets: &mut Vec<u64>, marks: &[u32], penalty: u64) {
    let mut length = 0;
    retain_values(values, |index, _| {
        let (rest, is_exceeded) =
            budgets[index].overflowing_sub(penalty * u64::from(marks[index] == 0));
        budgets[length] = rest;
        length += usize::from(!is_exceeded);
        !is_exceeded
    });
    budgets.truncate(length);
}

/// A little-endian word of a bitset, in memory or in a file.
pub trait BitsetWord: Copy + sealed::Sealed {
    fn get_bits(self) -> u64;
}

impl BitsetWord for u64 {
    fn get_bits(self) -> u64 {
        self
    }
}

impl BitsetWord for [u8; 8] {
    fn get_bits(self) -> u64 {
        u64::from_le_bytes(self)
    }
}

mod sealed {
    /// The type consists of 8 initialized bytes.
    pub trait Sealed {}
    impl Sealed for u64 {}
    impl Sealed for [u8; 8] {}
}

/// For each of `ordinals` whose bit is set in `words`, sets its element of `marks` to `mark`. The first
/// bit stands for `first_ordinal`.
pub fn mark_set_bits(
    (words, first_ordinal): (&[impl BitsetWord], u32),
    ordinals: &[u32],
    marks: &mut [u32],
    mark: u32,
) {
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::mark_set_bits((words, first_ordinal), ordinals, marks, mark) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::mark_set_bits((words, first_ordinal), ordinals, marks, mark) };
    }
    test_bits_portably((words, first_ordinal), ordinals, |index, is_set| {
        marks[index] = std::hint::select_unpredictable(is_set, mark, marks[index]);
    });
}

/// Returns a mask with bit `n` set if the bit `ordinals[n]` of `words` is.
pub fn gather_bits(words: &[u64], ordinals: &[u32]) -> Vec<u64> {
    let mut mask = vec![0; ordinals.len().div_ceil(64)];
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        unsafe { avx512::gather_bits(words, ordinals, &mut mask) };
        return mask;
    } else if Avx2.is_available() {
        // SAFETY: as above.
        unsafe { avx2::gather_bits(words, ordinals, &mut mask) };
        return mask;
    }
    test_bits_portably((words, 0), ordinals, |index, is_set| {
        mask[index / 64] |= u64::from(is_set) << (index % 64);
    });
    mask
}

/// Calls `visit` with the index of each of `ordinals`, and whether its bit is set.
#[inline(always)]
fn test_bits_portably(
    (words, first_ordinal): (&[impl BitsetWord], u32),
    ordinals: &[u32],
    mut visit: impl FnMut(usize, bool),
) {
    let prefetch =
        |ordinal: &u32| prefetch_line(words, ordinal.wrapping_sub(first_ordinal) as usize / 64);
    ordinals.iter().take(PREFETCH_DISTANCE).for_each(prefetch);
    for (index, &ordinal) in ordinals.iter().enumerate() {
        ordinals.get(index + PREFETCH_DISTANCE).inspect(|later| prefetch(later));
        let ordinal = ordinal.wrapping_sub(first_ordinal);
        let word = words.get(ordinal as usize / 64).map_or(0, |word| word.get_bits());
        visit(index, word >> (ordinal % 64) & 1 != 0);
    }
}

/// Calls `visit` with the index of each vector of `ordinals`, after a prefetch of its bits.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn visit_vectors<const LANE_COUNT: usize>(
    (words, first_ordinal): (&[impl BitsetWord], u32),
    ordinals: &[u32],
    mut visit: impl FnMut(usize),
) {
    let (Some(first), Some(last)) = (ordinals.first(), ordinals.last()) else { return };
    let prefetch =
        |ordinal: u32| prefetch_line(words, ordinal.wrapping_sub(first_ordinal) as usize / 64);
    // Gathers overlap few cache misses. One line holds 512 bits.
    let lines_per_vector =
        last.wrapping_sub(*first) as usize / 512 * LANE_COUNT / ordinals.len() + 1;
    let is_sparse = lines_per_vector >= LANE_COUNT;
    ordinals.iter().take(PREFETCH_DISTANCE).for_each(|&ordinal| prefetch(ordinal));
    for start in (0..ordinals.len()).step_by(LANE_COUNT) {
        match ordinals.get(start + PREFETCH_DISTANCE..) {
            Some(later) if is_sparse => later.iter().take(LANE_COUNT).for_each(|&it| prefetch(it)),
            Some([later, ..]) => (0..=lines_per_vector as u32)
                .for_each(|line| prefetch(later.wrapping_add(line * 512))),
            _ => {}
        }
        visit(start);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::{BitsetWord, visit_vectors};
    use crate::avx2_lanes::{
        LANE_COUNT, compress_lanes, get_sign_bits, load_padded, splat, store_marks,
    };

    /// Keeps the lanes that `select` returns, given the index of a vector and its values.
    #[inline]
    #[target_feature(enable = "avx2,popcnt")]
    fn retain_lanes(values: &mut Vec<u32>, mut select: impl FnMut(usize, __m256i) -> u8) {
        let (count, mut length) = (values.len(), 0);
        // The last store is a whole vector too.
        values.reserve(LANE_COUNT);
        let mut append_lanes = |values: &mut Vec<u32>, mask: u8, vector| {
            // SAFETY: `length` is at most `count`, beyond which one vector is reserved.
            unsafe {
                let pointer = values.as_mut_ptr().add(length);
                _mm256_storeu_si256(pointer.cast(), compress_lanes(mask, vector));
            }
            length += mask.count_ones() as usize;
        };
        let whole_count = count - count % LANE_COUNT;
        for start in (0..whole_count).step_by(LANE_COUNT) {
            // SAFETY: the vector lies within `values`, and the load needs no alignment.
            let vector = unsafe { _mm256_loadu_si256(values.as_ptr().add(start).cast()) };
            append_lanes(values, select(start, vector), vector);
        }
        let vector = load_padded(values, whole_count);
        append_lanes(
            values,
            select(whole_count, vector) & ((1 << (count % LANE_COUNT)) - 1),
            vector,
        );
        values.truncate(length);
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn retain_marked(values: &mut Vec<u32>, marks: &[u32], is_marked: bool) {
        let inversion = if is_marked { u8::MAX } else { 0 };
        retain_lanes(values, |start, _| {
            get_sign_bits(_mm256_cmpeq_epi32(load_padded(marks, start), splat(0))) ^ inversion
        });
    }

    #[target_feature(enable = "avx2,popcnt")]
    pub fn remove_repeats(values: &mut Vec<u32>) {
        let (mut previous, rotation) = (splat(u32::MAX), cast([7, 0, 1, 2, 3, 4, 5, 6]));
        retain_lanes(values, |_, vector| {
            let rotated = _mm256_permutevar8x32_epi32(vector, rotation);
            let before =
                _mm256_blend_epi32::<1>(rotated, std::mem::replace(&mut previous, rotated));
            !get_sign_bits(_mm256_cmpeq_epi32(vector, before))
        });
    }

    #[target_feature(enable = "avx2")]
    pub fn mark_set_bits(
        bitset: (&[impl BitsetWord], u32),
        ordinals: &[u32],
        marks: &mut [u32],
        mark: u32,
    ) {
        test_bits(bitset, ordinals, |start, is_set| store_marks(marks, start, is_set, mark));
    }

    #[target_feature(enable = "avx2")]
    pub fn gather_bits(words: &[u64], ordinals: &[u32], mask: &mut [u64]) {
        test_bits((words, 0), ordinals, |start, is_set| {
            mask[start / 64] |= u64::from(get_sign_bits(is_set)) << (start % 64);
        });
    }

    /// Calls `visit` with the index of each vector of `ordinals`, and their bits as the highest of each lane.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn test_bits(
        (words, first_ordinal): (&[impl BitsetWord], u32),
        ordinals: &[u32],
        mut visit: impl FnMut(usize, __m256i),
    ) {
        let half_count = splat((words.len() * 2).min(i32::MAX as usize) as u32);
        visit_vectors::<LANE_COUNT>((words, first_ordinal), ordinals, |start| {
            let vector = _mm256_sub_epi32(load_padded(ordinals, start), splat(first_ordinal));
            let indexes = _mm256_srli_epi32::<5>(vector);
            let is_inside = _mm256_cmpgt_epi32(half_count, indexes);
            // SAFETY: `is_inside` limits the loads to the 32-bit halves of `words`.
            let halves = unsafe {
                _mm256_mask_i32gather_epi32::<4>(
                    splat(0),
                    words.as_ptr().cast(),
                    indexes,
                    is_inside,
                )
            };
            visit(start, _mm256_sllv_epi32(halves, _mm256_andnot_si256(vector, splat(31))));
        });
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{BitsetWord, visit_vectors};
    use crate::lanes::{LANE_COUNT, load_lanes, mask_lanes, splat, store_lanes, store_marks};

    /// Keeps the lanes that `select` returns, given the index of a vector and its values.
    #[inline]
    #[target_feature(enable = "avx512f,popcnt")]
    fn retain_lanes(values: &mut Vec<u32>, mut select: impl FnMut(usize, __m512i) -> u16) {
        let (slice, mut length) = (&mut values[..], 0);
        for start in (0..slice.len()).step_by(LANE_COUNT) {
            let vector = load_lanes(slice, start, 0);
            let mask = select(start, vector) & mask_lanes(slice.len(), start);
            store_lanes(slice, length, u16::MAX, _mm512_maskz_compress_epi32(mask, vector));
            length += mask.count_ones() as usize;
        }
        values.truncate(length);
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn retain_marked(values: &mut Vec<u32>, marks: &[u32], is_marked: bool) {
        let inversion = if is_marked { 0 } else { u16::MAX };
        retain_lanes(values, |start, _| {
            _mm512_cmpneq_epi32_mask(load_lanes(marks, start, 0), splat(0)) ^ inversion
        });
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn remove_repeats(values: &mut Vec<u32>) {
        let mut previous = splat(u32::MAX);
        retain_lanes(values, |_, vector| {
            let before =
                _mm512_alignr_epi32::<15>(vector, std::mem::replace(&mut previous, vector));
            _mm512_cmpneq_epi32_mask(vector, before)
        });
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn charge_unmarked(
        values: &mut Vec<u32>,
        budgets: &mut Vec<u64>,
        marks: &[u32],
        penalty: u64,
    ) {
        let (count, penalties, mut length) = (values.len(), _mm512_set1_epi64(penalty as i64), 0);
        budgets.resize(count.next_multiple_of(LANE_COUNT), 0);
        retain_lanes(values, |start, _| {
            let is_absent = _mm512_cmpeq_epi32_mask(load_lanes(marks, start, 0), splat(0));
            let mut kept = 0;
            for lane in [0, 8] {
                let source = budgets[start + lane..][..8].as_ptr();
                // SAFETY: the slice has 64 bytes, and the load needs no alignment.
                let vector = unsafe { _mm512_loadu_si512(source.cast()) };
                let charges = _mm512_maskz_mov_epi64((is_absent >> lane) as u8, penalties);
                let mask = _mm512_cmpge_epu64_mask(vector, charges)
                    & mask_lanes(count, start + lane) as u8;
                let rest = _mm512_maskz_compress_epi64(mask, _mm512_sub_epi64(vector, charges));
                // SAFETY: as above.
                unsafe { _mm512_storeu_si512(budgets[length..][..8].as_mut_ptr().cast(), rest) };
                length += mask.count_ones() as usize;
                kept |= u16::from(mask) << lane;
            }
            kept
        });
        budgets.truncate(length);
    }

    #[target_feature(enable = "avx512f")]
    pub fn mark_set_bits(
        bitset: (&[impl BitsetWord], u32),
        ordinals: &[u32],
        marks: &mut [u32],
        mark: u32,
    ) {
        test_bits(bitset, ordinals, |start, is_set| store_marks(marks, start, is_set, mark));
    }

    #[target_feature(enable = "avx512f")]
    pub fn gather_bits(words: &[u64], ordinals: &[u32], mask: &mut [u64]) {
        test_bits((words, 0), ordinals, |start, is_set| {
            mask[start / 64] |= u64::from(is_set) << (start % 64);
        });
    }

    /// Calls `visit` with the index of each vector of `ordinals`, and the lanes whose bits are set.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn test_bits(
        (words, first_ordinal): (&[impl BitsetWord], u32),
        ordinals: &[u32],
        mut visit: impl FnMut(usize, u16),
    ) {
        let half_count = splat((words.len() * 2).min(i32::MAX as usize) as u32);
        visit_vectors::<LANE_COUNT>((words, first_ordinal), ordinals, |start| {
            let vector =
                _mm512_sub_epi32(load_lanes(ordinals, start, u32::MAX), splat(first_ordinal));
            let indexes = _mm512_srli_epi32::<5>(vector);
            let is_inside = _mm512_cmplt_epu32_mask(indexes, half_count);
            // SAFETY: `is_inside` limits the loads to the 32-bit halves of `words`.
            let halves = unsafe {
                _mm512_mask_i32gather_epi32::<4>(
                    splat(0),
                    is_inside,
                    indexes,
                    words.as_ptr().cast(),
                )
            };
            let is_set = _mm512_test_epi32_mask(_mm512_rorv_epi32(halves, vector), splat(1));
            visit(start, is_set);
        });
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::prelude::*;

    use super::*;
    use crate::bitsets::contains_bit;

    #[test]
    fn operations_equal_their_definitions() {
        crate::instruction_set::test_each_instruction_set(check_operations);
    }

    fn check_operations() {
        let random = &mut StdRng::seed_from_u64(1);
        for length in (0..100).chain(0..100) {
            let values = (0..length).map(|_| random.random_range(0..200)).sorted().collect_vec();
            let words: [u64; 3] = random.random();
            let marks =
                values.iter().map(|&it| 7 * u32::from(contains_bit(&words, it))).collect_vec();
            let (mut selected, mut portable) = (vec![0; length], vec![0; length]);
            let ordinals = values.iter().map(|value| value + 64).collect_vec();
            mark_set_bits((&words.map(u64::to_le_bytes), 64), &ordinals, &mut selected, 7);
            test_bits_portably((&words, 64), &ordinals, |index, is_set| {
                portable[index] = 7 * u32::from(is_set)
            });
            let mask = gather_bits(&words, &values);
            let get_mark = |index| marks.get(index as usize).is_some_and(|&mark| mark != 0);
            assert!((0..128).all(|index| contains_bit(&mask, index) == get_mark(index)));
            assert_eq!((&selected, &portable), (&marks, &marks));

            for is_marked in [false, true] {
                let mut kept = values.clone();
                retain_marked(&mut kept, &marks, is_marked);
                assert!(
                    kept.iter()
                        .eq(values.iter().filter(|&&it| contains_bit(&words, it) == is_marked))
                );
            }
            let mut distinct = values.clone();
            remove_repeats(&mut distinct);
            assert!(distinct.iter().eq(values.iter().dedup()));

            let (budgets, penalty) = ((0..length).map(|_| random.random()).collect_vec(), 1 << 63);
            let expected = itertools::izip!(&values, &budgets, &marks).filter_map(
                |(&value, &budget, &mark)| {
                    Some((value, u64::checked_sub(budget, if mark == 0 { penalty } else { 0 })?))
                },
            );
            for charge in [charge_unmarked, charge_portably] {
                let mut actual = (values.clone(), budgets.clone());
                charge(&mut actual.0, &mut actual.1, &marks, penalty);
                assert_eq!(actual, expected.clone().unzip());
            }
        }
    }
}
