//! Elias-Fano encoding of ascending ordinals, which may repeat.
//!
//! An ordinal is split into a *bucket* number and *low bits*, with one or two entries per bucket on
//! average. A body has four bit-packed arrays:
//!
//! - samples: the number of entries before every [`SAMPLE_INTERVAL`]th bucket;
//! - the bucket sizes in unary: a set bit for each entry, and a clear bit after each bucket;
//! - the low bits of each entry;
//! - the word position of each entry, if the list has positions.
//!
//! Testing a document reads one word of each of the first three arrays, and decodes nothing.

use std::ops::Range;

use crate::encoding::{get_index_bits, prefetch_range};
use crate::kernels::{self, WINDOW_BITS, read_bits, read_window};
use crate::packed::find_partition_point;

pub(super) const SAMPLE_INTERVAL: u32 = 16;
pub(super) const MAX_LOW_BITS: u32 = 24;

/// The hardware prefetcher takes over in a longer sequential read.
const MAX_PREFETCHED_BYTES: usize = 2048;

/// A version of [`kernels::drop_set_bits`].
pub(super) trait DropSetBits: Fn(u64, u32) -> u64 {}

impl<Function: Fn(u64, u32) -> u64> DropSetBits for Function {}

/// Appends the first three arrays for `ordinals`, which is not empty. Returns the number of low bits.
pub(super) fn write_ordinals(ordinals: &[u32], output: &mut Vec<u8>) -> u8 {
    let (count, last_ordinal) = (ordinals.len(), ordinals[ordinals.len() - 1]);
    // A bucket holds 0.9 to 1.8 entries on average, which minimizes the size.
    let bucket_width = u64::from(last_ordinal) * 9 / (count as u64 * 5);
    let low_bits = bucket_width.max(2).ilog2().min(MAX_LOW_BITS);
    let bucket_count = (last_ordinal >> low_bits) as usize + 1;
    let sample_count = bucket_count.div_ceil(SAMPLE_INTERVAL as usize);
    let mut samples = vec![0u32; sample_count + 1];
    let mut unary = vec![0u8; (count + bucket_count).div_ceil(8)];
    let (mut byte_index, mut byte) = (0, 0);
    for (index, ordinal) in ordinals.iter().enumerate() {
        let bucket = (ordinal >> low_bits) as usize;
        samples[bucket / SAMPLE_INTERVAL as usize + 1] = index as u32 + 1;
        let is_same_byte = std::mem::replace(&mut byte_index, (bucket + index) / 8) == byte_index;
        byte = (byte * u8::from(is_same_byte)) | 1 << ((bucket + index) % 8);
        unary[byte_index] = byte;
    }
    // A group of buckets without entries wrote no sample.
    samples.truncate(sample_count);
    (1..sample_count).for_each(|index| samples[index] = samples[index].max(samples[index - 1]));

    write_array(get_index_bits(count as u32), &samples, output);
    output.extend_from_slice(&unary);
    write_array(low_bits, ordinals, output);
    low_bits as u8
}

/// Appends the lowest `bits` of each of `values`, padded to a whole byte.
pub(super) fn write_array(bits: u32, values: &[u32], output: &mut Vec<u8>) {
    let (start, length) = (output.len(), (values.len() * bits as usize).div_ceil(8));
    output.resize(start + length + 16, 0);
    match bits {
        0 => {}
        1..=7 => pack_groups::<8>(bits, values, &mut output[start..]),
        8..=14 => pack_groups::<4>(bits, values, &mut output[start..]),
        15..=28 => pack_groups::<2>(bits, values, &mut output[start..]),
        _ => pack_groups::<1>(bits, values, &mut output[start..]),
    }
    output.truncate(start + length);
}

/// Packs `LENGTH` values, which have at most [`WINDOW_BITS`] together, with each 8-byte store.
#[inline(always)]
fn pack_groups<const LENGTH: usize>(bits: u32, values: &[u32], output: &mut [u8]) {
    let (groups, rest) = values.as_chunks::<LENGTH>();
    let last_group = std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
    let (mask, mut pending, mut bit) = ((1 << bits) - 1, 0, 0);
    for group in groups.iter().chain([&last_group]) {
        let packed = group.iter().rfold(0, |word, &value| word << bits | u64::from(value) & mask);
        let (word, end) = (pending | packed << (bit % 8), bit + LENGTH * bits as usize);
        output[bit / 8..][..8].copy_from_slice(&word.to_le_bytes());
        (pending, bit) = (word >> ((end / 8 - bit / 8) * 8), end);
    }
}

#[derive(Clone, Copy)]
pub(super) struct EliasFano<'a> {
    /// The body, and whatever follows it.
    pub bytes: &'a [u8],
    pub unary_offset: usize,
    pub lows_offset: usize,
    pub sample_bits: u8,
    pub low_bits: u8,
    pub last_ordinal: u32,
    entry_count: u32,
}

fn count_bytes(length: u32, bits: u8) -> usize {
    (length as usize * usize::from(bits)).div_ceil(8)
}

impl<'a> EliasFano<'a> {
    #[inline]
    pub fn open(bytes: &'a [u8], entry_count: u32, last_ordinal: u32, low_bits: u8) -> Self {
        let sample_bits = get_index_bits(entry_count) as u8;
        let bucket_count = (last_ordinal >> low_bits) + 1;
        let unary_offset = count_bytes(bucket_count.div_ceil(SAMPLE_INTERVAL), sample_bits);
        let lows_offset = unary_offset + (entry_count as usize + bucket_count as usize).div_ceil(8);
        Self { bytes, unary_offset, lows_offset, sample_bits, low_bits, last_ordinal, entry_count }
    }

    /// The bit offset of the array of positions.
    #[inline]
    pub fn get_positions_bit(&self) -> usize {
        (self.lows_offset + count_bytes(self.entry_count, self.low_bits)) * 8
    }

    #[inline(always)]
    pub fn get_sample_bit(&self, ordinal: u32) -> usize {
        ((ordinal >> self.low_bits) / SAMPLE_INTERVAL) as usize * usize::from(self.sample_bits)
    }

    /// Returns the entry index and the unary bit at the sampled bucket before `ordinal`, which
    /// is at most `last_ordinal`.
    #[inline(always)]
    pub fn read_sample(&self, ordinal: u32) -> (u32, usize) {
        let index = read_bits(self.bytes, self.get_sample_bit(ordinal), self.sample_bits);
        let bucket = (ordinal >> self.low_bits) / SAMPLE_INTERVAL * SAMPLE_INTERVAL;
        (index, self.unary_offset * 8 + index as usize + bucket as usize)
    }

    #[inline(always)]
    pub fn get_low_bit(&self, index: u32) -> usize {
        self.lows_offset * 8 + index as usize * usize::from(self.low_bits)
    }

    /// The position after the `count`th clear bit from `bit` on.
    #[inline(always)]
    pub fn skip_buckets(
        &self,
        mut bit: usize,
        mut count: u32,
        drop_set_bits: &impl DropSetBits,
    ) -> usize {
        while count > 0 {
            let zeros = !read_window(self.bytes, bit) & ((1 << WINDOW_BITS) - 1);
            if zeros.count_ones() >= count {
                return bit + drop_set_bits(zeros, count - 1).trailing_zeros() as usize + 1;
            }
            count -= zeros.count_ones();
            bit += WINDOW_BITS as usize;
        }
        bit
    }

    /// The number of entries in the documents before `ordinal`.
    pub fn find_index(&self, ordinal: u32) -> u32 {
        if ordinal == 0 {
            return 0;
        } else if ordinal > self.last_ordinal {
            return self.entry_count;
        }
        #[cfg(target_arch = "x86_64")]
        if crate::instruction_set::InstructionSet::Avx2.is_available() {
            // SAFETY: the processor has the features that the function enables.
            return unsafe { self.find_index_with_bmi2(ordinal) };
        }
        self.find_index_with(ordinal, kernels::drop_set_bits)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "bmi1,bmi2,popcnt")]
    fn find_index_with_bmi2(&self, ordinal: u32) -> u32 {
        self.find_index_with(ordinal, |word, count| kernels::bmi2::drop_set_bits(word, count))
    }

    #[inline(always)]
    fn find_index_with(&self, ordinal: u32, drop_set_bits: impl DropSetBits) -> u32 {
        let bucket = self.find_bucket(ordinal, &drop_set_bits);
        self.search_bucket(bucket, ordinal & ((1 << self.low_bits) - 1))
    }

    /// The entry indexes of the bucket of `ordinal`, which is at most `last_ordinal`.
    #[inline(always)]
    pub fn find_bucket(&self, ordinal: u32, drop_set_bits: &impl DropSetBits) -> Range<u32> {
        let (sample_index, sample_bit) = self.read_sample(ordinal);
        let skipped_count = (ordinal >> self.low_bits) % SAMPLE_INTERVAL;
        let bit = self.skip_buckets(sample_bit, skipped_count, drop_set_bits);
        let start = sample_index + (bit - sample_bit) as u32 - skipped_count;
        start..start + (self.skip_buckets(bit, 1, drop_set_bits) - bit) as u32 - 1
    }

    /// The first of `indexes` whose low bits are at least `low`.
    #[inline(always)]
    pub fn search_bucket(&self, indexes: Range<u32>, low: u32) -> u32 {
        find_partition_point(indexes, |index| {
            read_bits(self.bytes, self.get_low_bit(index), self.low_bits) < low
        })
    }

    /// Appends the ordinals of the entries `indexes`, where `indexes.start` is the result of
    /// [`Self::find_index`] for `start_ordinal`.
    pub fn append_ordinals(&self, start_ordinal: u32, indexes: Range<u32>, output: &mut Vec<u32>) {
        if indexes.is_empty() {
            return;
        }
        let (start, bucket) = (output.len(), start_ordinal >> self.low_bits);
        let unary_bit = self.unary_offset * 8 + indexes.start as usize + bucket as usize;
        let low_bit = self.get_low_bit(indexes.start);
        prefetch_range(self.bytes, unary_bit / 8, (indexes.len() / 4).min(MAX_PREFETCHED_BYTES));
        let low_bytes = indexes.len() * usize::from(self.low_bits) / 8;
        prefetch_range(self.bytes, low_bit / 8, low_bytes.min(MAX_PREFETCHED_BYTES));
        kernels::append_unary(self.bytes, unary_bit, bucket, indexes.len(), output);
        kernels::shift_in_bits(self.bytes, low_bit, self.low_bits, 0, &mut output[start..]);
    }
}
