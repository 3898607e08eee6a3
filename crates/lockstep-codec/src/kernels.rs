//! The inner loops that decode posting lists, with BMI2 and AVX-512 versions that are selected at
//! run time.

use std::mem::MaybeUninit;

use crate::encoding::read_u64;

/// The kernels may read this many bytes from the last element of an array on.
pub const PADDING_BYTES: usize = 64;

/// An 8-byte read at any bit offset holds at least this many bits.
pub const WINDOW_BITS: u32 = 56;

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
    if avx512::is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::append_unary(bytes, bit, base, count, output) };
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
    if bit_count <= avx512::MAX_BIT_COUNT && avx512::is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { avx512::shift_in_bits(bytes, bit, bit_count, base, values) };
    }
    shift_in_bits_portably(bytes, bit, bit_count, base, values);
}

fn shift_in_bits_portably(bytes: &[u8], bit: usize, bit_count: u8, base: u32, values: &mut [u32]) {
    for (index, value) in values.iter_mut().enumerate() {
        let element = read_bits(bytes, bit + index * usize::from(bit_count), bit_count);
        *value = value.unbounded_shl(bit_count.into()) + base + element;
    }
}

#[cfg(target_arch = "x86_64")]
pub mod bmi2 {
    #[inline]
    pub fn is_available() -> bool {
        is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    }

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
pub(crate) mod avx512 {
    use std::arch::x86_64::*;

    /// An element at any bit offset lies within four bytes.
    pub const MAX_BIT_COUNT: u8 = 25;

    const BYTE_INDEXES: [u8; 64] = {
        let (mut indexes, mut index) = ([0; 64], 0);
        while index < indexes.len() {
            indexes[index] = index as u8;
            index += 1;
        }
        indexes
    };

    #[inline]
    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("popcnt")
    }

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
