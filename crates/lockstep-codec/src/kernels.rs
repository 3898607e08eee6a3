//! The inner loops that decode posting lists, with BMI2, AVX2 and AVX-512 versions that are selected at
//! run time.

use std::mem::MaybeUninit;

use crate::encoding::read_u64;
#[cfg(target_arch = "x86_64")]
use crate::instruction_set::InstructionSet::{Avx2, Avx512Vbmi};

/// The kernels may read this many bytes from the last element of an array on.
pub const PADDING_BYTES: usize = 64;

/// An 8-byte read at any bit offset holds at least this many bits.
pub const WINDOW_BITS: u32 = 56;

/// An element of this width lies within four bytes, at any bit offset.
#[cfg(target_arch = "x86_64")]
const MAX_VECTOR_BIT_COUNT: u8 = 25;

/// This many decoded values fit in the level 1 cache.
pub const CHUNK_LENGTH: u32 = 2048;

/// The bits from offset `bit` on. Those after the first [`WINDOW_BITS`] may be cleared.
#[inline(always)]
pub fn read_window(bytes: &[u8], bit: usize) -> u64 {
    read_u64(bytes, bit / 8) >> (bit % 8)
}

#[inline(always)]
pub fn read_bits(bytes: &[u8], bit: usize, bit_count: u8) -> u32 {
    (read_window(bytes, bit) & ((1 << bit_count) - 1)) as u32
}

/// Clears the lowest `count` set bits of `word`.
#[inline(always)]
pub fn drop_set_bits(word: u64, count: u32) -> u64 {
    (0..count).fold(word, |word, _| word & word.wrapping_sub(1))
}

/// For each of the first `count` set bits from offset `bit` on, appends `base` plus the number of
/// clear bits before it.
pub fn append_unary(bytes: &[u8], bit: usize, base: u32, count: usize, output: &mut Vec<u32>) {
    #[cfg(target_arch = "x86_64")]
    if Avx512Vbmi.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::append_unary(bytes, bit, base, count, output) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::append_unary(bytes, bit, base, count, output) };
    }
    append_unary_with(bytes, bit, base, count, output, expand_word);
}

/// Writes at least one of `values` for each set bit of `word`.
#[inline(always)]
fn expand_word(mut word: u64, base: u32, values: &mut [MaybeUninit<u32>; 64]) {
    let mut index = 0;
    while word != 0 {
        values[index as usize % 64].write(base + word.trailing_zeros() - index);
        word &= word - 1;
        index += 1;
    }
}

/// `expand_word` is a version of [`expand_word`].
#[inline(always)]
fn append_unary_with(
    bytes: &[u8],
    mut bit: usize,
    mut base: u32,
    count: usize,
    output: &mut Vec<u32>,
    expand_word: impl Fn(u64, u32, &mut [MaybeUninit<u32>; 64]),
) {
    output.reserve(count + 64);
    let (values, mut length) = (output.spare_capacity_mut(), 0);
    while length < count {
        let word = read_window(bytes, bit) & ((1 << WINDOW_BITS) - 1);
        expand_word(word, base, values[length..].first_chunk_mut().expect("64 more are reserved"));
        length += word.count_ones() as usize;
        base += WINDOW_BITS - word.count_ones();
        bit += WINDOW_BITS as usize;
    }
    // SAFETY: `expand_word` initialized the first `length` spare elements.
    unsafe { output.set_len(output.len() + count) };
}

/// Shifts each of `values` left by `bit_count`, and adds `base` and the next element of the packed
/// array at offset `bit`.
pub fn shift_in_bits(bytes: &[u8], bit: usize, bit_count: u8, base: u32, values: &mut [u32]) {
    #[cfg(target_arch = "x86_64")]
    if bit_count <= MAX_VECTOR_BIT_COUNT && Avx512Vbmi.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::shift_in_bits(bytes, bit, bit_count, base, values) };
    } else if bit_count <= MAX_VECTOR_BIT_COUNT && Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { avx2::shift_in_bits(bytes, bit, bit_count, base, values) };
    }
    shift_in_bits_portably(bytes, bit, bit_count, base, values);
}

#[inline(always)]
fn shift_in_bits_portably(bytes: &[u8], bit: usize, bit_count: u8, base: u32, values: &mut [u32]) {
    for (index, value) in values.iter_mut().enumerate() {
        let element = read_bits(bytes, bit + index * usize::from(bit_count), bit_count);
        *value = value.unbounded_shl(bit_count.into()) + base + element;
    }
}

#[cfg(target_arch = "x86_64")]
pub mod bmi2 {
    /// # Safety
    ///
    /// The processor must have BMI2.
    #[inline]
    #[target_feature(enable = "bmi2")]
    pub fn drop_set_bits(word: u64, count: u32) -> u64 {
        std::arch::x86_64::_pdep_u64(u64::MAX << count, word)
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::WINDOW_BITS;
    use crate::avx2_lanes::{LANE_COUNT, expand_bits, get_lane_indexes, splat};

    /// For each byte. Loading one into all lanes is cheaper than moving it there from a register.
    static CLEAR_BIT_COUNTS: [u32; 256] = {
        let (mut counts, mut byte) = ([0; 256], 0);
        while byte < counts.len() {
            counts[byte] = (byte as u8).count_zeros();
            byte += 1;
        }
        counts
    };

    #[target_feature(enable = "avx2,bmi2,popcnt")]
    pub fn append_unary(bytes: &[u8], bit: usize, base: u32, count: usize, output: &mut Vec<u32>) {
        super::append_unary_with(bytes, bit, base, count, output, |word, base, values| {
            let mut bases = _mm256_sub_epi32(splat(base), get_lane_indexes());
            for shift in (0..WINDOW_BITS / 8).map(|index| index * 8) {
                let (byte, start) =
                    ((word >> shift) as u8, (word & ((1 << shift) - 1)).count_ones());
                let sums = _mm256_add_epi32(expand_bits(byte), bases);
                // SAFETY: `start` is at most 48, and the store needs no alignment.
                unsafe {
                    _mm256_storeu_si256(values.as_mut_ptr().add(start as usize).cast(), sums)
                };
                bases = _mm256_add_epi32(bases, splat(CLEAR_BIT_COUNTS[usize::from(byte)]));
            }
        });
    }

    #[target_feature(enable = "avx2,bmi2")]
    pub fn shift_in_bits(bytes: &[u8], bit: usize, bit_count: u8, base: u32, values: &mut [u32]) {
        // Eight elements fill whole bytes, so every chunk has the same bit offsets. A shuffle stays within
        // its half of the vector, so the upper half is loaded from the first byte of its elements.
        let (width, chunk_bytes) = (splat(bit_count.into()), usize::from(bit_count));
        let upper_start = (bit % 8 + 4 * chunk_bytes) / 8;
        let first_bits = [bit % 8, (bit + 4 * chunk_bytes) % 8].map(|first| [first as u32; 4]);
        let lanes = _mm256_and_si256(get_lane_indexes(), splat(3));
        let offsets = _mm256_add_epi32(_mm256_mullo_epi32(lanes, width), cast(first_bits));
        let first_bytes = _mm256_mullo_epi32(_mm256_srli_epi32::<3>(offsets), splat(0x0101_0101));
        let byte_indexes = _mm256_add_epi32(first_bytes, splat(0x0302_0100));
        let (shifts, mask) = (_mm256_and_si256(offsets, splat(7)), splat((1 << bit_count) - 1));
        let (chunks, rest) = values.as_chunks_mut::<LANE_COUNT>();
        let packed = &bytes[bit / 8..][..chunks.len() * chunk_bytes + upper_start + 16];
        for (index, chunk) in chunks.iter_mut().enumerate() {
            // SAFETY: `packed` has the 16 bytes of both halves of each chunk. They need no alignment.
            let halves = unsafe {
                let lower = packed.as_ptr().add(index * chunk_bytes);
                _mm256_loadu2_m128i(lower.add(upper_start).cast(), lower.cast())
            };
            let words = _mm256_shuffle_epi8(halves, byte_indexes);
            let elements = _mm256_and_si256(_mm256_srlv_epi32(words, shifts), mask);
            let shifted = _mm256_sllv_epi32(cast(*chunk), width);
            *chunk = cast(_mm256_add_epi32(_mm256_add_epi32(elements, splat(base)), shifted));
        }
        let rest_bit = bit + chunks.len() * chunk_bytes * 8;
        super::shift_in_bits_portably(bytes, rest_bit, bit_count, base, rest);
    }
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512 {
    use std::arch::x86_64::*;

    const BYTE_INDEXES: [u8; 64] = {
        let (mut indexes, mut index) = ([0; 64], 0);
        while index < indexes.len() {
            indexes[index] = index as u8;
            index += 1;
        }
        indexes
    };

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load_vector(bytes: &[u8]) -> __m512i {
        // SAFETY: the slice has 64 bytes, and the load needs no alignment.
        unsafe { _mm512_loadu_si512(bytes[..64].as_ptr().cast()) }
    }

    /// A vector in which each byte is its own index.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn load_byte_indexes() -> __m512i {
        load_vector(&BYTE_INDEXES)
    }

    #[target_feature(enable = "avx512vbmi2,popcnt")]
    pub fn append_unary(bytes: &[u8], bit: usize, base: u32, count: usize, output: &mut Vec<u32>) {
        let indexes = load_byte_indexes();
        super::append_unary_with(bytes, bit, base, count, output, |word, base, values| {
            let counts = _mm512_sub_epi8(_mm512_maskz_compress_epi8(word, indexes), indexes);
            let quarters = [
                _mm512_castsi512_si128(counts),
                _mm512_extracti32x4_epi32::<1>(counts),
                _mm512_extracti32x4_epi32::<2>(counts),
                _mm512_extracti32x4_epi32::<3>(counts),
            ];
            for (chunk, counts) in values.as_chunks_mut::<16>().0.iter_mut().zip(quarters) {
                let sums =
                    _mm512_add_epi32(_mm512_cvtepu8_epi32(counts), _mm512_set1_epi32(base as i32));
                // SAFETY: `chunk` has 64 bytes, and the store needs no alignment.
                unsafe { _mm512_storeu_si512(chunk.as_mut_ptr().cast(), sums) };
            }
        });
    }

    #[target_feature(enable = "avx512vbmi")]
    pub fn shift_in_bits(bytes: &[u8], bit: usize, bit_count: u8, base: u32, values: &mut [u32]) {
        // 16 elements fill whole bytes, so every chunk has the same bit offsets.
        let splat = |value: u32| _mm512_set1_epi32(value as i32);
        let lanes = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(load_byte_indexes()));
        let width = splat(bit_count.into());
        let offsets = _mm512_add_epi32(_mm512_mullo_epi32(lanes, width), splat(bit as u32 % 8));
        let first_bytes = _mm512_mullo_epi32(_mm512_srli_epi32::<3>(offsets), splat(0x0101_0101));
        let byte_indexes = _mm512_add_epi32(first_bytes, splat(0x0302_0100));
        let (shifts, mask) = (_mm512_and_si512(offsets, splat(7)), splat((1 << bit_count) - 1));
        for (index, chunk) in values.chunks_mut(16).enumerate() {
            let packed = load_vector(&bytes[bit / 8 + index * 2 * usize::from(bit_count)..]);
            let words = _mm512_permutexvar_epi8(byte_indexes, packed);
            let elements = _mm512_and_si512(_mm512_srlv_epi32(words, shifts), mask);
            let (lane_mask, pointer) =
                (((1u32 << chunk.len()) - 1) as u16, chunk.as_mut_ptr().cast());
            // SAFETY: `lane_mask` limits the load and the store to the elements of `chunk`.
            unsafe {
                let shifted =
                    _mm512_sllv_epi32(_mm512_maskz_loadu_epi32(lane_mask, pointer), width);
                let sums = _mm512_add_epi32(_mm512_add_epi32(elements, splat(base)), shifted);
                _mm512_mask_storeu_epi32(pointer, lane_mask, sums);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn selected_kernels_equal_the_portable_ones() {
        crate::instruction_set::test_each_instruction_set(check_kernels);
    }

    fn check_kernels() {
        let mut bytes = [0; 1024];
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        for (bit_count, bit) in itertools::iproduct!(0..=31, 0..17) {
            let (mut actual, mut expected) = (vec![1], vec![1]);
            append_unary(&bytes, bit, 5, bit * 9, &mut actual);
            append_unary_with(&bytes, bit, 5, bit * 9, &mut expected, expand_word);
            assert_eq!(actual, expected, "offset {bit}");
            if bit_count > 20 {
                actual.fill(0);
                expected.fill(0);
            }
            shift_in_bits(&bytes, bit, bit_count, 3, &mut actual);
            shift_in_bits_portably(&bytes, bit, bit_count, 3, &mut expected);
            assert_eq!(actual, expected, "{bit_count} bits at offset {bit}");
        }
    }
}
