//! Kernels over rows of bit fields. A *mask* has one bit for each row.

/// Rows whose bits in `field` lie in `low..=low + span`. All three are in place, not shifted down.
#[derive(Clone, Copy)]
pub struct FieldRange {
    pub field: u64,
    pub low: u64,
    pub span: u64,
}

/// Sets the bit of each of `rows` that lies in `range`, and leaves the others as they are.
pub fn mark_range(rows: &[u64], range: FieldRange, mask: &mut [u64]) {
    let (chunks, remainder) = rows.as_chunks::<64>();
    if !remainder.is_empty() {
        mask[chunks.len()] |= test_rows(remainder, range);
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the feature that the function enables.
        return unsafe { x86::mark_with_avx512(chunks, range, mask) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the feature that the function enables.
        return unsafe { x86::mark_with_avx2(chunks, range, mask) };
    }
    chunks.iter().zip(mask).for_each(|(chunk, word)| *word |= test_rows(chunk, range));
}

#[inline]
fn test_rows(rows: &[u64], FieldRange { field, low, span }: FieldRange) -> u64 {
    let matches = rows.iter().map(|row| u64::from((row & field).wrapping_sub(low) <= span));
    matches.enumerate().fold(0, |word, (bit, is_match)| word | is_match << bit)
}

/// Calls `visit` with the position of each set bit, in ascending order.
#[inline]
pub fn visit_set_bits(mask: &[u64], mut visit: impl FnMut(usize)) {
    for (index, mut word) in mask.iter().copied().enumerate() {
        while word != 0 {
            visit(index * 64 + word.trailing_zeros() as usize);
            word &= word - 1;
        }
    }
}

/// Appends the `values` whose bit is set. The values have 4 or 8 bytes.
pub fn append_selected<T: bytemuck::Pod>(values: &[T], mask: &[u64], output: &mut Vec<T>) {
    #[allow(unused_mut, reason = "only x86-64 has a vector kernel")]
    let mut word_count = 0;
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt") {
        word_count = mask.len().min(values.len() / 64);
        // SAFETY: the processor has the features that the function enables.
        unsafe { x86::append_with_avx512(values.as_chunks().0, &mask[..word_count], output) };
    }
    visit_set_bits(&mask[word_count..], |index| output.push(values[word_count * 64 + index]));
}

/// Counts the `rows` that have each value of the field at `shift`, in `counters`, which has an
/// element for every value. The two counts of an element add up to the result. They take alternate
/// rows, so that equal values wait less for each other's store.
pub fn tally_field(rows: &[u64], shift: u32, counters: &mut [[u32; 2]]) {
    assert!(counters.len().is_power_of_two(), "the field has {} values", counters.len());
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
    {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { x86::tally_with_avx512(rows, shift, counters) };
    }
    tally_each_row(rows, shift, counters);
}

#[inline(always)]
fn tally_each_row(rows: &[u64], shift: u32, counters: &mut [[u32; 2]]) {
    let Some(mask) = counters.len().checked_sub(1) else { return };
    let (groups, remainder) = rows.as_chunks::<8>();
    for group in groups {
        for (index, row) in group.iter().enumerate() {
            counters[(row >> shift) as usize & mask][index % 2] += 1;
        }
    }
    remainder.iter().for_each(|row| counters[(row >> shift) as usize & mask][0] += 1);
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::{Pod, cast, pod_read_unaligned};

    use super::{FieldRange, tally_each_row};

    /// Callers read rows in blocks, several times each. The hardware's prefetcher does not follow
    /// that, so a pass loads the rows this far ahead.
    const PREFETCH_DISTANCE: usize = 2048;
    /// A field with at most this many values is counted by comparisons, 64 rows at a time.
    const MAX_COMPARED_VALUE_COUNT: usize = 64;

    #[target_feature(enable = "avx512bw,bmi2,popcnt")]
    pub fn tally_with_avx512(rows: &[u64], shift: u32, counters: &mut [[u32; 2]]) {
        let (mask, Some(first)) = (counters.len() - 1, rows.first()) else { return };
        // The field of the condition that chose the rows is often a facet too.
        let is_constant = |rows: &[u64]| {
            (rows.iter().fold(0, |bits, row| bits | row ^ first) >> shift) as usize & mask == 0
        };
        if is_constant(&rows[..rows.len().min(16)]) && is_constant(rows) {
            counters[(first >> shift) as usize & mask][0] += rows.len() as u32;
            return;
        } else if counters.len() > MAX_COMPARED_VALUE_COUNT {
            return tally_each_row(rows, shift, counters);
        }
        let (chunks, remainder) = rows.as_chunks::<64>();
        tally_each_row(remainder, shift, counters);
        for chunks in chunks.chunks(32) {
            let (mut values, mut present) = ([[0_u8; 64]; 32], 0_u64);
            for (values, chunk) in values.iter_mut().zip(chunks) {
                *values = chunk.map(|row| (row >> shift) as u8 & mask as u8);
                present |= chunk
                    .iter()
                    .fold(0, |bits, row| bits | 1 << ((row >> shift) as usize & mask & 63));
            }
            super::visit_set_bits(&[present], |value| {
                let expected = _mm512_set1_epi8(value as i8);
                let matches = values[..chunks.len()]
                    .iter()
                    .map(|it| _mm512_cmpeq_epi8_mask(cast(*it), expected));
                counters[value][0] += matches.map(u64::count_ones).sum::<u32>();
            });
        }
    }

    #[target_feature(enable = "avx512f")]
    pub fn mark_with_avx512(chunks: &[[u64; 64]], range: FieldRange, mask: &mut [u64]) {
        let [field, low, span]: [__m512i; 3] =
            cast([[range.field; 8], [range.low; 8], [range.span; 8]]);
        for (chunk, word) in chunks.iter().zip(mask) {
            let mut bytes = [0; 8];
            for (byte, rows) in bytes.iter_mut().zip(chunk.as_chunks::<8>().0) {
                _mm_prefetch::<_MM_HINT_T1>(rows.as_ptr().wrapping_add(PREFETCH_DISTANCE).cast());
                let distance = _mm512_sub_epi64(_mm512_and_si512(cast(*rows), field), low);
                *byte = _mm512_cmple_epu64_mask(distance, span);
            }
            *word |= u64::from_le_bytes(bytes);
        }
    }

    #[target_feature(enable = "avx2")]
    pub fn mark_with_avx2(chunks: &[[u64; 64]], range: FieldRange, mask: &mut [u64]) {
        // Flipping the sign bits turns the signed comparison into an unsigned one.
        let [field, low, span]: [__m256i; 3] =
            cast([[range.field; 4], [range.low ^ 1 << 63; 4], [range.span ^ 1 << 63; 4]]);
        for (chunk, word) in chunks.iter().zip(mask) {
            let mut outside = 0;
            for (index, rows) in chunk.as_chunks::<4>().0.iter().enumerate() {
                _mm_prefetch::<_MM_HINT_T1>(rows.as_ptr().wrapping_add(PREFETCH_DISTANCE).cast());
                let distance = _mm256_sub_epi64(_mm256_and_si256(cast(*rows), field), low);
                let flags = _mm256_castsi256_pd(_mm256_cmpgt_epi64(distance, span));
                outside |= (_mm256_movemask_pd(flags) as u64) << (4 * index);
            }
            *word |= !outside;
        }
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn append_with_avx512<T: Pod>(chunks: &[[T; 64]], mask: &[u64], output: &mut Vec<T>) {
        const { assert!(size_of::<T>() == 4 || size_of::<T>() == 8) };
        let lane_count = 64 / size_of::<T>();
        output.reserve(
            mask.iter().map(|word| word.count_ones() as usize).sum::<usize>() + lane_count,
        );
        let mut length = output.len();
        for (chunk, word) in chunks.iter().zip(mask).filter(|(_, word)| **word != 0) {
            for (index, values) in chunk.chunks_exact(lane_count).enumerate() {
                let bits = word >> (index * lane_count) & ((1 << lane_count) - 1);
                let vector = pod_read_unaligned(bytemuck::cast_slice(values));
                let selected = match size_of::<T>() {
                    4 => _mm512_maskz_compress_epi32(bits as u16, vector),
                    _ => _mm512_maskz_compress_epi64(bits as u8, vector),
                };
                // SAFETY: `output` has capacity for every selected value and one more vector.
                unsafe { _mm512_storeu_si512(output.as_mut_ptr().add(length).cast(), selected) };
                length += bits.count_ones() as usize;
            }
        }
        // SAFETY: the first `length` values are written, and any bytes are a valid `T`.
        unsafe { output.set_len(length) };
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn kernels_equal_their_definitions() {
        let random = &mut StdRng::seed_from_u64(1);
        for (length, shift) in [(0, 0), (1, 3), (64, 59), (200, 0), (4097, 59)] {
            let rows = Vec::from_iter((0..length).map(|_| random.random::<u64>()));
            let range = FieldRange { field: 31 << shift, low: 9 << shift, span: 12 << shift };
            let is_match = |row: &u64| (9..=21).contains(&(row >> shift & 31));
            let mut mask = vec![0; rows.len().div_ceil(64)];
            mark_range(&rows, range, &mut mask);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                let mut other = vec![0; length / 64];
                // SAFETY: the processor has the feature that the function enables.
                unsafe { x86::mark_with_avx2(rows.as_chunks().0, range, &mut other) };
                assert_eq!(other, mask[..length / 64]);
            }
            for (rows, value_count) in
                [(&rows, 8), (&rows, 32), (&rows, 1024), (&vec![!0; length], 16)]
            {
                let (mut counters, mut expected) =
                    (vec![[0; 2]; value_count], vec![0; value_count]);
                tally_field(rows, shift, &mut counters);
                rows.iter().for_each(|row| expected[(row >> shift) as usize % value_count] += 1);
                assert_eq!(
                    Vec::from_iter(counters.iter().map(|[left, right]| left + right)),
                    expected
                );
            }
            let (mut wide, mut narrow) = (vec![7], Vec::new());
            append_selected(&rows, &mask, &mut wide);
            append_selected(
                &Vec::from_iter(rows.iter().map(|&row| row as u32)),
                &mask,
                &mut narrow,
            );
            let expected = Vec::from_iter(rows.iter().copied().filter(is_match));
            assert_eq!(wide[1..], expected);
            assert!(narrow.into_iter().eq(expected.iter().map(|&row| row as u32)));
        }
    }
}
