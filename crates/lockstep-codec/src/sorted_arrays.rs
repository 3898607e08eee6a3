//! Operations on sorted arrays of ordinals, with vector versions that are selected at run time.
//! No array contains `u32::MAX`, which pads partial vectors.

#[cfg(target_arch = "x86_64")]
use crate::instruction_set::InstructionSet::{Avx2, Avx512};
use crate::sorting::get_padded;

/// A binary search costs about as much as merging this many values.
const SEARCH_COST: usize = 48;

/// For each of the sorted `values` that occurs in the sorted `members`, sets its element of
/// `marks` to `mark`. Leaves the other elements unchanged.
pub fn mark_members(values: &[u32], members: &[u32], marks: &mut [u32], mark: u32) {
    assert_eq!(values.len(), marks.len());
    if members.len() * SEARCH_COST < values.len() {
        for member in members {
            let start = values.partition_point(|value| value < member);
            let count = values[start..].iter().take_while(|&value| value == member).count();
            marks[start..start + count].fill(mark);
        }
        return;
    }
    if values.len() * SEARCH_COST < members.len() {
        for (value, element) in values.iter().zip(marks) {
            *element = members.binary_search(value).map_or(*element, |_| mark);
        }
        return;
    }
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::mark_members(values, members, marks, mark) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { mark_with_avx2(values, members, marks, mark) };
    }
    mark_portably(values, members, marks, mark);
}

/// Each step is a binary search for 8 values among 16 members, in registers.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn mark_with_avx2(values: &[u32], members: &[u32], marks: &mut [u32], mark: u32) {
    use std::arch::x86_64::*;
    use std::hint::select_unpredictable;

    use bytemuck::cast;

    use crate::avx2_lanes::{blend_marks, load_padded, splat, store_marks};
    let find_members = |searched: __m256i, [low, high]: [__m256i; 2]| {
        // The search finds the last even member up to each value, which or whose successor may equal it.
        // The shuffles interleave the halves, so bits 0, 2 and 1 of an index have ascending weights.
        let (low, high) = (_mm256_castsi256_ps(low), _mm256_castsi256_ps(high));
        let even = _mm256_castps_si256(_mm256_shuffle_ps::<0b10_00_10_00>(low, high));
        let odd = _mm256_castps_si256(_mm256_shuffle_ps::<0b11_01_11_01>(low, high));
        let mut indexes = splat(0);
        for step in [splat(2), splat(4), splat(1)] {
            let pivots = _mm256_permutevar8x32_epi32(even, _mm256_or_si256(indexes, step));
            let is_after = _mm256_cmpeq_epi32(_mm256_min_epu32(pivots, searched), pivots);
            indexes = _mm256_or_si256(indexes, _mm256_and_si256(is_after, step));
        }
        _mm256_or_si256(
            _mm256_cmpeq_epi32(_mm256_permutevar8x32_epi32(even, indexes), searched),
            _mm256_cmpeq_epi32(_mm256_permutevar8x32_epi32(odd, indexes), searched),
        )
    };
    assert_eq!(values.len(), marks.len());
    let (mut value_start, mut member_start) = (0, 0);
    while value_start + 8 <= values.len() && member_start + 16 <= members.len() {
        // SAFETY: the loop's condition keeps the three arrays in bounds.
        let (searched, block, marks) = unsafe {
            (
                &*values.as_ptr().add(value_start).cast::<[u32; 8]>(),
                &*members.as_ptr().add(member_start).cast::<[u32; 16]>(),
                &mut *marks.as_mut_ptr().add(value_start).cast::<[u32; 8]>(),
            )
        };
        let is_done = searched[7] <= block[15];
        blend_marks(marks, find_members(cast(*searched), cast(*block)), mark);
        (value_start, member_start) = select_unpredictable(
            is_done,
            (value_start + 8, member_start),
            (value_start, member_start + 16),
        );
    }
    while value_start < values.len() && member_start < members.len() {
        let block = [load_padded(members, member_start), load_padded(members, member_start + 8)];
        store_marks(
            marks,
            value_start,
            find_members(load_padded(values, value_start), block),
            mark,
        );
        let is_done = get_padded(values, value_start + 7) <= get_padded(members, member_start + 15);
        value_start += usize::from(is_done) * 8;
        member_start += usize::from(!is_done) * 16;
    }
}

fn mark_portably(values: &[u32], members: &[u32], marks: &mut [u32], mark: u32) {
    let mut rest = members;
    for (&value, element) in values.iter().zip(marks) {
        while rest.get(15).is_some_and(|&member| member < value) {
            rest = &rest[16..];
        }
        let is_before = |&member: &u32| u32::from(member < value);
        let count: u32 = match rest.first_chunk::<16>() {
            Some(chunk) => chunk.iter().map(is_before).sum(),
            None => rest.iter().map(is_before).sum(),
        };
        let is_found = rest.get(count as usize) == Some(&value);
        *element = std::hint::select_unpredictable(is_found, mark, *element);
    }
}

/// Keeps the `values` for which `predicate(index, value)` holds, without a branch on the result.
#[inline(always)]
pub fn retain_values(values: &mut Vec<u32>, mut predicate: impl FnMut(usize, u32) -> bool) {
    let (slice, mut length) = (&mut values[..], 0);
    for index in 0..slice.len() {
        let value = slice[index];
        slice[length] = value;
        length += usize::from(predicate(index, value));
    }
    values.truncate(length);
}

/// Appends the elements of the sorted arrays `long` and `short` to `output`, in order.
pub fn merge_sorted(mut long: &[u32], short: &[u32], output: &mut Vec<u32>) {
    if short.len() * SEARCH_COST < long.len() {
        for &value in short {
            let (before, after) = long.split_at(long.partition_point(|&other| other < value));
            output.extend_from_slice(before);
            output.push(value);
            long = after;
        }
        return output.extend_from_slice(long);
    }
    #[cfg(target_arch = "x86_64")]
    if Avx512.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { crate::sorting::avx512::merge_sorted(long, short, output) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { crate::sorting::avx2::merge_sorted(long, short, output) };
    }
    merge_portably(long, short, output);
}

fn merge_portably(left: &[u32], right: &[u32], output: &mut Vec<u32>) {
    let mut left_index = 0;
    output.extend((0..left.len() + right.len()).map(|index| {
        let values = (get_padded(left, left_index), get_padded(right, index - left_index));
        left_index += usize::from(values.0 < values.1);
        values.0.min(values.1)
    }));
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::get_padded;
    use crate::lanes::{load_padded, splat, store_marks};

    /// Each step is a binary search for 16 values among 32 members, in registers.
    #[target_feature(enable = "avx512f")]
    pub fn mark_members(values: &[u32], members: &[u32], marks: &mut [u32], mark: u32) {
        assert_eq!(values.len(), marks.len());
        let (mut value_start, mut member_start) = (0, 0);
        while value_start < values.len() && member_start < members.len() {
            let searched = load_padded(values, value_start);
            let (low, high) =
                (load_padded(members, member_start), load_padded(members, member_start + 16));
            let mut indexes = splat(0);
            for step in [16, 8, 4, 2, 1] {
                let next = _mm512_or_si512(indexes, splat(step));
                let pivots = _mm512_permutex2var_epi32(low, next, high);
                let is_after = _mm512_cmple_epu32_mask(pivots, searched);
                indexes = _mm512_mask_mov_epi32(indexes, is_after, next);
            }
            let found = _mm512_permutex2var_epi32(low, indexes, high);
            store_marks(marks, value_start, _mm512_cmpeq_epu32_mask(found, searched), mark);
            let is_done =
                get_padded(values, value_start + 15) <= get_padded(members, member_start + 31);
            value_start += usize::from(is_done) * 16;
            member_start += usize::from(!is_done) * 32;
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn operations_equal_their_definitions() {
        crate::instruction_set::test_each_instruction_set(check_operations);
    }

    fn check_operations() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let bound = 1 << random.random_range(1..12);
            let [values, members] = [(); 2].map(|()| {
                let length = random.random_range(0..500) >> random.random_range(0..8);
                (0..length).map(|_| random.random_range(0..bound)).sorted().collect_vec()
            });
            let mut marks = vec![3; values.len()];
            mark_members(&values, &members, &mut marks, 7);
            for (value, element) in values.iter().zip(marks) {
                assert_eq!(element, if members.contains(value) { 7 } else { 3 });
            }

            let mut merged = Vec::new();
            merge_sorted(&values, &members, &mut merged);
            assert_eq!(merged, values.iter().chain(&members).copied().sorted().collect_vec());
        }
    }
}
