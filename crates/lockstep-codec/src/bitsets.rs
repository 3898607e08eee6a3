//! Operations on flat arrays of bits, with vector versions that are selected at run time.

use std::mem::MaybeUninit;

#[cfg(target_arch = "x86_64")]
use crate::instruction_set::InstructionSet::{Avx2, Avx512Vbmi};

/// Empty words are skipped this many at a time.
const CHUNK_WORDS: usize = 64;

/// Whether `bit` is set. Bits beyond the end are clear.
#[inline(always)]
pub fn contains_bit(words: &[u64], bit: u32) -> bool {
    words.get(bit as usize / 64).unwrap_or(&0) >> (bit % 64) & 1 != 0
}

/// Sets the bit of each of `ordinals`. The first bit of `words` stands for `first_ordinal`.
#[inline]
pub fn set_bits(words: &mut [u64], first_ordinal: u32, ordinals: &[u32]) {
    for bit in ordinals.iter().map(|ordinal| ordinal - first_ordinal) {
        words[bit as usize / 64] |= 1 << (bit % 64);
    }
}

/// Adds one to a binary counter for each clear bit of `words`, and then clears `words`. `digits` holds
/// one bitset for each digit of the counters, from the lowest. Where a counter overflows, or has no
/// digits, the bit of `survivors` is cleared.
pub fn count_clear_bits(words: &mut [u64], digits: &mut [u64], survivors: &mut [u64]) {
    #[cfg(target_arch = "x86_64")]
    if Avx2.is_available() {
        // SAFETY: the processor has the feature that the function enables.
        return unsafe { count_with_avx2(words, digits, survivors) };
    }
    count_portably(words, digits, survivors);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn count_with_avx2(words: &mut [u64], digits: &mut [u64], survivors: &mut [u64]) {
    count_portably(words, digits, survivors);
}

#[inline(always)]
fn count_portably(words: &mut [u64], digits: &mut [u64], survivors: &mut [u64]) {
    // A clear bit of `words` is a carry.
    for digit in digits.chunks_exact_mut(words.len().max(1)) {
        for (digit, word) in digit.iter_mut().zip(words.iter_mut()) {
            (*digit, *word) = (*digit ^ !*word, *word | !*digit);
        }
    }
    survivors.iter_mut().zip(words).for_each(|(survivor, word)| *survivor &= std::mem::take(word));
}

/// Clears the bits of `survivors` that are clear in `words`, and then clears `words`. Returns the number
/// of bits that remain set.
pub fn intersect_bitsets(words: &mut [u64], survivors: &mut [u64]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if Avx512Vbmi.is_available() {
        // SAFETY: the processor has the feature that the function enables.
        return unsafe { intersect_with_avx512(words, survivors) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { intersect_with_avx2(words, survivors) };
    }
    intersect_portably(words, survivors)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vpopcntdq")]
fn intersect_with_avx512(words: &mut [u64], survivors: &mut [u64]) -> u64 {
    intersect_portably(words, survivors)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn intersect_with_avx2(words: &mut [u64], survivors: &mut [u64]) -> u64 {
    intersect_portably(words, survivors)
}

#[inline(always)]
fn intersect_portably(words: &mut [u64], survivors: &mut [u64]) -> u64 {
    let intersect_word = |(survivor, word): (&mut u64, &mut u64)| {
        *survivor &= std::mem::take(word);
        u64::from(survivor.count_ones())
    };
    survivors.iter_mut().zip(words).map(intersect_word).sum()
}

/// Appends `first_ordinal` plus the index of each set bit to `output`, until it has at least
/// `max_length` elements.
pub fn append_set_bits(
    words: &[u64],
    first_ordinal: u32,
    max_length: usize,
    output: &mut Vec<u32>,
) {
    #[cfg(target_arch = "x86_64")]
    if Avx512Vbmi.is_available() {
        // SAFETY: the processor has the features that the function enables.
        return unsafe { append_with_avx512(words, first_ordinal, max_length, output) };
    } else if Avx2.is_available() {
        // SAFETY: as above.
        return unsafe { append_with_avx2(words, first_ordinal, max_length, output) };
    }
    append_with(words, first_ordinal, max_length, output, expand_word);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi2,popcnt")]
fn append_with_avx512(words: &[u64], first_ordinal: u32, max_length: usize, output: &mut Vec<u32>) {
    use std::arch::x86_64::*;
    let indexes = crate::kernels::avx512::load_byte_indexes();
    append_with(words, first_ordinal, max_length, output, |word, base, values| {
        if word.count_ones() > 16 {
            return expand_word(word, base, values);
        }
        let bits = _mm512_castsi512_si128(_mm512_maskz_compress_epi8(word, indexes));
        let ordinals = _mm512_add_epi32(_mm512_cvtepu8_epi32(bits), _mm512_set1_epi32(base as i32));
        // SAFETY: `values` has more than 64 bytes, and the store needs no alignment.
        unsafe { _mm512_storeu_si512(values.as_mut_ptr().cast(), ordinals) };
    });
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn append_with_avx2(words: &[u64], first_ordinal: u32, max_length: usize, output: &mut Vec<u32>) {
    use std::arch::x86_64::*;

    use crate::avx2_lanes::{expand_bits, splat};
    /// A word with more set bits is expanded one byte at a time.
    const MAX_SPARSE_BIT_COUNT: usize = 6;
    append_with(words, first_ordinal, max_length, output, |mut word, base, values| {
        if word.count_ones() as usize <= MAX_SPARSE_BIT_COUNT {
            for value in &mut values[..MAX_SPARSE_BIT_COUNT] {
                value.write(base + word.trailing_zeros());
                word &= word.wrapping_sub(1);
            }
            return;
        }
        let mut bases = splat(base);
        for shift in (0..8).map(|index| index * 8) {
            let start = (word & ((1 << shift) - 1)).count_ones() as usize;
            let ordinals = _mm256_add_epi32(expand_bits((word >> shift) as u8), bases);
            // SAFETY: `start` is at most 56, and the store needs no alignment.
            unsafe { _mm256_storeu_si256(values.as_mut_ptr().add(start).cast(), ordinals) };
            bases = _mm256_add_epi32(bases, splat(8));
        }
    });
}

/// Writes at least one of `values` for each set bit of `word`.
#[inline(always)]
fn expand_word(mut word: u64, base: u32, values: &mut [MaybeUninit<u32>; 64]) {
    // Most words of an intersection have one or two bits, and then no branch is mispredicted.
    for pair in values.as_chunks_mut::<2>().0 {
        for value in pair {
            value.write(base + word.trailing_zeros());
            word &= word.wrapping_sub(1);
        }
        if word == 0 {
            break;
        }
    }
}

/// `expand_word` is a version of [`expand_word`].
#[inline(always)]
fn append_with(
    words: &[u64],
    first_ordinal: u32,
    max_length: usize,
    output: &mut Vec<u32>,
    expand_word: impl Fn(u64, u32, &mut [MaybeUninit<u32>; 64]),
) {
    for (chunk, base) in words.chunks(CHUNK_WORDS).zip((first_ordinal..).step_by(CHUNK_WORDS * 64))
    {
        let mut nonempty = (chunk.iter().enumerate())
            .fold(0, |bits, (index, &word)| bits | u64::from(word != 0) << index);
        let max_count = max_length.saturating_sub(output.len());
        output.reserve(CHUNK_WORDS * 64);
        let (values, mut count) = (output.spare_capacity_mut(), 0);
        while nonempty != 0 && count < max_count {
            let index = nonempty.trailing_zeros();
            let word = chunk[index as usize];
            let values = values[count..].first_chunk_mut().expect("64 are reserved for each word");
            expand_word(word, base + index * 64, values);
            count += word.count_ones() as usize;
            nonempty &= nonempty - 1;
        }
        // SAFETY: `expand_word` initialized the first `count` spare elements.
        unsafe { output.set_len(output.len() + count) };
        if count >= max_count {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn counters_overflow_at_the_right_count() {
        let random = &mut StdRng::seed_from_u64(1);
        for (digit_count, count) in itertools::iproduct!(0..4, [count_clear_bits, count_portably]) {
            let (mut digits, mut survivors) = (vec![0; digit_count * 9], [u64::MAX; 9]);
            let inputs: Vec<[u64; 9]> = (1..2 << digit_count).map(|_| random.random()).collect();
            inputs.iter().for_each(|input| count(&mut input.clone(), &mut digits, &mut survivors));
            for bit in 0..9 * 64 {
                let clear_count = inputs.iter().filter(|input| !contains_bit(*input, bit)).count();
                assert_eq!(contains_bit(&survivors, bit), clear_count < 1 << digit_count);
            }
        }
    }

    #[test]
    fn operations_equal_their_definitions() {
        crate::instruction_set::test_each_instruction_set(check_operations);
    }

    fn check_operations() {
        let random = &mut StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let word_count = random.random_range(0..200);
            let density = 0.5f64.powi(random.random_range(0..10));
            let ordinals = 128..128 + word_count as u32 * 64;
            let expected = ordinals.filter(|_| random.random_bool(density)).collect_vec();
            let mut words = vec![0; word_count];
            set_bits(&mut words, 128, &expected);
            assert!(expected.iter().all(|ordinal| contains_bit(&words, ordinal - 128)));

            for intersect in [intersect_bitsets, intersect_portably] {
                let (mut cleared, mut survivors) =
                    (words.clone(), vec![u32::MAX.into(); word_count]);
                let count = expected.iter().filter(|&ordinal| ordinal % 64 < 32).count();
                assert_eq!(intersect(&mut cleared, &mut survivors), count as u64);
                assert!(survivors.into_iter().eq(words.iter().map(|word| word << 32 >> 32)));
                assert!(cleared.iter().all(|&word| word == 0));
            }

            let max_length = 1 << random.random_range(0..16);
            let (mut selected, mut portable) = (Vec::new(), Vec::new());
            append_set_bits(&words, 128, max_length, &mut selected);
            append_with(&words, 128, max_length, &mut portable, expand_word);
            assert_eq!(selected, portable);
            assert!(expected.starts_with(&selected));
            assert!(selected.len() >= max_length.min(expected.len()));
        }
    }
}
