//! Kernels over columns of small codes. A *mask* has one word for each chunk of 64 rows.

#[cfg(target_arch = "x86_64")]
mod avx2;

use std::ops::RangeInclusive;

use bytemuck::Pod;

#[cfg(target_arch = "x86_64")]
use crate::instruction_set::InstructionSet::{Avx2, Avx512Vbmi};

/// Codes are sorted instead of tallied if there are this many possible ones for each row.
const CODES_PER_SORTED_ROW: usize = 16;
/// The selected codes of this many chunks fit the level 1 cache.
const TALLY_BLOCK_LENGTH: usize = 64;

/// A code of one or two bytes.
pub trait Code: Pod + Ord + Into<u16> {
    fn from_bits(bits: u64) -> Self;
}

impl Code for u8 {
    #[inline(always)]
    fn from_bits(bits: u64) -> Self {
        bits as u8
    }
}

impl Code for u16 {
    #[inline(always)]
    fn from_bits(bits: u64) -> Self {
        bits as u16
    }
}

/// The codes whose bits in `field` lie in `low..=low + span`.
#[derive(Clone, Copy)]
pub struct CodeRange {
    pub field: u16,
    pub low: u16,
    pub span: u16,
}

impl CodeRange {
    pub const EVEN: Self = Self { field: 1, low: 0, span: 0 };

    /// `codes` must not be empty.
    pub fn new(codes: std::ops::Range<u32>) -> Self {
        Self { field: !0, low: codes.start as u16, span: (codes.end - 1 - codes.start) as u16 }
    }
}

/// Appends the field of `bit_width` bits at `shift` of each of `rows`, and repeats one to fill the
/// last chunk. Returns the smallest and the largest.
pub fn extract_codes<T: Code>(
    rows: &[u64],
    field: (u32, u32),
    output: &mut Vec<[T; 64]>,
) -> (u16, u16) {
    #[cfg(target_arch = "x86_64")]
    if Avx512Vbmi.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { x86::extract_with_avx512(rows, field, output) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::extract_codes(rows, field, output) };
    }
    extract_portably(rows, field, output)
}

#[inline(always)]
fn extract_portably<T: Code>(
    rows: &[u64],
    (shift, bit_width): (u32, u32),
    output: &mut Vec<[T; 64]>,
) -> (u16, u16) {
    let extract = |row: u64| T::from_bits(row >> shift & ((1 << bit_width) - 1));
    let start = output.len();
    let padding = rows.first().map_or(T::zeroed(), |&row| extract(row));
    output.resize(start + rows.len().div_ceil(64), [padding; 64]);
    let codes = output[start..].as_flattened_mut();
    codes.iter_mut().zip(rows).for_each(|(code, &row)| *code = extract(row));
    let (mut minimum, mut maximum) = (u16::MAX, 0);
    for &code in &*codes {
        (minimum, maximum) = (minimum.min(code.into()), maximum.max(code.into()));
    }
    (minimum, maximum)
}

/// Keeps in `mask` the rows whose code lies in one of `ranges`.
pub fn retain_ranges<T: Code>(chunks: &[[T; 64]], ranges: &[CodeRange], mask: &mut [u64]) {
    #[cfg(target_arch = "x86_64")]
    if Avx512Vbmi.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { x86::retain_with_avx512(chunks, ranges, mask) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::retain_ranges(chunks, ranges, mask) };
    }
    retain_portably(chunks, ranges, mask);
}

fn retain_portably<T: Code>(chunks: &[[T; 64]], ranges: &[CodeRange], mask: &mut [u64]) {
    /// Moves the lowest bit of each byte to the highest byte.
    const PACKING_FACTOR: u64 = 0x0102_0408_1020_4080;
    for (chunk, word) in chunks.iter().zip(mask).filter(|(_, word)| **word != 0) {
        let mut flags = [0_u8; 64];
        for &CodeRange { field, low, span } in ranges {
            for (flag, &code) in flags.iter_mut().zip(chunk) {
                *flag |= u8::from((code.into() & field).wrapping_sub(low) <= span);
            }
        }
        let groups: [[u8; 8]; 8] = bytemuck::cast(flags);
        let pack = |group| (u64::from_le_bytes(group).wrapping_mul(PACKING_FACTOR) >> 56) as u8;
        *word &= u64::from_le_bytes(groups.map(pack));
    }
}

/// The number of set bits.
pub fn count_set_bits(mask: &[u64]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if Avx2.is_available() {
        // SAFETY: the processor has the feature that the function enables.
        return unsafe { x86::count_with_popcnt(mask) };
    }
    mask.iter().map(|word| word.count_ones() as usize).sum()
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

/// Appends the `values` whose bit is set.
pub fn append_selected<T: Pod>(values: &[T], mask: &[u64], output: &mut Vec<T>) {
    #[allow(unused_mut, reason = "only x86-64 has a vector kernel")]
    let mut word_count = 0;
    #[cfg(target_arch = "x86_64")]
    if Avx512Vbmi.is_available() && count_set_bits(mask) * 8 > mask.len() * size_of::<T>() {
        word_count = mask.len().min(values.len() / 64);
        // SAFETY: the processor has the features that the function enables.
        unsafe { x86::append_with_avx512(values.as_chunks().0, &mask[..word_count], output) };
    } else if Avx2.is_available() && count_set_bits(mask) > mask.len() * size_of::<T>().max(2) {
        word_count = mask.len().min(values.len() / 64);
        // SAFETY: as above.
        unsafe { avx2::append_selected(values.as_chunks().0, &mask[..word_count], output) };
    }
    visit_set_bits(&mask[word_count..], |index| output.push(values[word_count * 64 + index]));
}

/// Appends each code of the rows in `mask` with their number, in ascending order. Those codes must
/// be in `bounds`, at even distances from its start.
pub fn count_codes<T: Code>(
    chunks: &[[T; 64]],
    mask: &[u64],
    bounds: RangeInclusive<u16>,
    output: &mut Vec<(u16, u32)>,
) {
    let (first, row_count) = (*bounds.start(), count_set_bits(mask));
    let code_count = usize::from(bounds.end().saturating_sub(first)) / 2 + 1;
    let mut selected = Vec::new();
    if row_count == 0 {
        return;
    } else if code_count == 1 {
        return output.push((first, row_count as u32));
    } else if row_count * CODES_PER_SORTED_ROW < code_count {
        append_selected(chunks.as_flattened(), mask, &mut selected);
        selected.sort_unstable();
        let runs = selected.chunk_by(PartialEq::eq);
        return output.extend(runs.map(|run| (run[0].into(), run.len() as u32)));
    }
    // Alternate rows take the two halves of a counter, so that equal codes wait less for each other.
    let mut counters = vec![[0_u32; 2]; code_count];
    for (chunks, mask) in chunks.chunks(TALLY_BLOCK_LENGTH).zip(mask.chunks(TALLY_BLOCK_LENGTH)) {
        #[cfg(target_arch = "x86_64")]
        if Avx512Vbmi.is_available()
            && size_of::<T>() == 1
            && code_count * mask.len() < count_set_bits(mask)
        {
            let chunks = bytemuck::cast_slice(chunks);
            // SAFETY: the processor has the features that the function enables.
            unsafe { x86::count_by_comparison(chunks, mask, first, &mut counters) };
            continue;
        } else if Avx2.is_available()
            && size_of::<T>() == 1
            && code_count * mask.len() * 2 < count_set_bits(mask)
        {
            // SAFETY: as above.
            unsafe {
                avx2::count_by_comparison(bytemuck::cast_slice(chunks), mask, first, &mut counters)
            };
            continue;
        }
        selected.clear();
        append_selected(chunks.as_flattened(), mask, &mut selected);
        let get_index = |code: T| usize::from(code.into().wrapping_sub(first)) / 2;
        let (groups, remainder) = selected.as_chunks::<4>();
        for group in groups {
            (0..4).for_each(|index| counters[get_index(group[index])][index % 2] += 1);
        }
        remainder.iter().for_each(|&code| counters[get_index(code)][0] += 1);
    }
    // Branchless, because zeros are unpredictable.
    let mut length = output.len();
    output.resize(length + code_count.min(row_count + 1), (0, 0));
    for (index, [left, right]) in counters.into_iter().enumerate() {
        output[length] = (first + 2 * index as u16, left + right);
        length += usize::from(left + right > 0);
    }
    output.truncate(length);
}

/// Callers read several columns in blocks. The hardware's prefetcher does not follow that, so a pass
/// loads the codes 4 KiB after `chunk`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_chunk<T: Code>(chunk: &[T; 64]) {
    let bytes: &[u8] = bytemuck::cast_slice(chunk);
    (0..size_of::<T>())
        .for_each(|line| crate::encoding::prefetch_to_level_2(bytes, 4096 + 64 * line));
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::{Pod, cast, cast_slice, pod_read_unaligned};

    use super::{Code, CodeRange, prefetch_chunk};

    #[target_feature(enable = "avx512vbmi2")]
    pub fn extract_with_avx512<T: Code>(
        rows: &[u64],
        field: (u32, u32),
        output: &mut Vec<[T; 64]>,
    ) -> (u16, u16) {
        super::extract_portably(rows, field, output)
    }

    #[target_feature(enable = "popcnt")]
    pub fn count_with_popcnt(mask: &[u64]) -> usize {
        mask.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[target_feature(enable = "avx512vbmi2")]
    pub fn retain_with_avx512<T: Code>(chunks: &[[T; 64]], ranges: &[CodeRange], mask: &mut [u64]) {
        for (chunk, word) in chunks.iter().zip(mask) {
            let bytes: &[u8] = cast_slice(chunk);
            prefetch_chunk(chunk);
            let load_half = |half: usize| match size_of::<T>() {
                1 => _mm512_cvtepu8_epi16(pod_read_unaligned(&bytes[32 * half..][..32])),
                _ => pod_read_unaligned(&bytes[64 * half..][..64]),
            };
            let (halves, mut matches) = ([load_half(0), load_half(1)], 0);
            for range in ranges {
                let [field, low, span]: [__m512i; 3] =
                    cast([[range.field; 32], [range.low; 32], [range.span; 32]]);
                for (index, &codes) in halves.iter().enumerate() {
                    let distances = _mm512_sub_epi16(_mm512_and_si512(codes, field), low);
                    matches |= u64::from(_mm512_cmple_epu16_mask(distances, span)) << (32 * index);
                }
            }
            *word &= matches;
        }
    }

    /// Counter `i` is that of the code `first + 2 * i`.
    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn count_by_comparison(
        chunks: &[[u8; 64]],
        mask: &[u64],
        first: u16,
        counters: &mut [[u32; 2]],
    ) {
        for (index, counter) in counters.iter_mut().enumerate() {
            let (expected, mut count) = (_mm512_set1_epi8((first + 2 * index as u16) as i8), 0);
            for (chunk, &word) in chunks.iter().zip(mask) {
                count += (_mm512_cmpeq_epi8_mask(cast(*chunk), expected) & word).count_ones();
            }
            counter[0] += count;
        }
    }

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn append_with_avx512<T: Pod>(chunks: &[[T; 64]], mask: &[u64], output: &mut Vec<T>) {
        const { assert!(matches!(size_of::<T>(), 1 | 2 | 4 | 8)) };
        let lane_count = 64 / size_of::<T>();
        output.reserve(count_with_popcnt(mask) + lane_count);
        let mut length = output.len();
        for (chunk, word) in chunks.iter().zip(mask) {
            for (index, values) in chunk.chunks_exact(lane_count).enumerate() {
                let bits = word >> (index * lane_count) & u64::MAX >> (64 - lane_count);
                let vector = pod_read_unaligned(cast_slice(values));
                let selected = match size_of::<T>() {
                    1 => _mm512_maskz_compress_epi8(bits, vector),
                    2 => _mm512_maskz_compress_epi16(bits as u32, vector),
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
    use itertools::Itertools;
    use rand::prelude::*;

    use super::*;

    fn check_kernels<T: Code>(rows: &[u64], field: (u32, u32), range: std::ops::Range<u32>) {
        let get_code = |row: &u64| (row >> field.0 & ((1 << field.1) - 1)) as u16;
        let mut chunks = Vec::<[T; 64]>::new();
        let bounds = extract_codes(rows, field, &mut chunks);
        assert_eq!(bounds, rows.iter().map(get_code).minmax().into_option().unwrap_or((!0, 0)));
        assert_eq!(bounds, extract_portably::<T>(rows, field, &mut Vec::new()));

        let all = Vec::from_iter(rows.chunks(64).map(|chunk| u64::MAX >> (64 - chunk.len())));
        let (mut mask, mut portable) = (all.clone(), all);
        for ranges in [
            &[CodeRange::new(range.clone()), CodeRange::new(1..2)][..],
            &[CodeRange { low: 1, ..CodeRange::EVEN }],
        ] {
            retain_ranges(&chunks, ranges, &mut mask);
            retain_portably(&chunks, ranges, &mut portable);
        }
        assert_eq!(mask, portable);
        let is_match = |code: u16| code % 2 == 1 && (code == 1 || range.contains(&code.into()));
        let expected = rows.iter().copied().filter(|row| is_match(get_code(row))).collect_vec();

        let (mut wide, mut narrow, mut counts) = (vec![7], Vec::new(), Vec::new());
        append_selected(rows, &mask, &mut wide);
        append_selected(&rows.iter().map(|&row| row as u32).collect_vec(), &mask, &mut narrow);
        assert_eq!(wide[1..], expected);
        assert!(narrow.into_iter().eq(expected.iter().map(|&row| row as u32)));
        count_codes(&chunks, &mask, 1..=range.end as u16, &mut counts);
        let codes = expected.iter().map(get_code).sorted().dedup_with_count();
        assert_eq!(counts, codes.map(|(count, code)| (code, count as u32)).collect_vec());
    }

    #[test]
    fn kernels_equal_their_definitions() {
        crate::instruction_set::test_each_instruction_set(check_code_widths);
    }

    fn check_code_widths() {
        let random = &mut StdRng::seed_from_u64(1);
        for (length, shift) in [(0, 0), (1, 3), (64, 49), (200, 0), (9097, 49)] {
            let rows = Vec::from_iter((0..length).map(|_| random.random::<u64>()));
            check_kernels::<u8>(&rows, (shift, 1), 1..2);
            check_kernels::<u8>(&rows, (shift, 4), 3..14);
            check_kernels::<u8>(&rows, (shift, 8), 9..250);
            check_kernels::<u8>(&rows, (shift, 8), 100..400);
            check_kernels::<u8>(&rows, (shift, 8), 259..300);
            check_kernels::<u16>(&rows, (shift, 10), 700..704);
            check_kernels::<u16>(&rows, (shift, 15), 100..30_000);
        }
    }
}
