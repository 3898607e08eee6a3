//! Posting lists: occurrences in one field, in ordinal order, in Elias-Fano encoding.
//!
//! An ordinal is split into a *bucket* number and *low bits*, with one or two occurrences per bucket
//! on average. A list is a fixed-size descriptor and a body of four bit-packed arrays:
//!
//! - samples: the number of occurrences before every [`SAMPLE_INTERVAL`]th bucket;
//! - the bucket sizes in unary: a set bit for each occurrence, and a clear bit after each bucket;
//! - the low bits of each occurrence;
//! - the slot index of each occurrence, relative to the smallest of the list.
//!
//! Most searches test a few documents against a long list. That reads one word of each of the first
//! three arrays, and decodes nothing.

mod probe;

use std::ops::Range;

pub use probe::{PREFETCHED_PROBE_COUNT, ProbeMatch};

use super::encoding::{get_index_bits, prefetch_range, read_u32, write_u32};
use super::kernels::{self, PADDING_BYTES, WINDOW_BITS, read_bits, read_window};
use super::{Occurrence, PositionSet, Slot};
use lockstep_codec::packed::{PackedLayout, find_partition_point};

pub(super) const DESCRIPTOR_BYTES: usize = 34;
const SAMPLE_INTERVAL: u32 = 16;
const MAX_LOW_BITS: u32 = 24;

/// The hardware prefetcher takes over in a longer sequential read.
const MAX_PREFETCHED_BYTES: usize = 2048;

/// A version of [`kernels::drop_set_bits`].
trait DropSetBits: Fn(u64, u32) -> u64 {}

impl<Function: Fn(u64, u32) -> u64> DropSetBits for Function {}

#[derive(Default)]
pub(super) struct PostingsWriter {
    pub descriptors: Vec<u8>,
    /// Ends with [`PADDING_BYTES`] zeros unless it is empty.
    pub bodies: Vec<u8>,
}

impl PostingsWriter {
    pub fn get_list_count(&self) -> u32 {
        (self.descriptors.len() / DESCRIPTOR_BYTES) as u32
    }

    pub fn get_list(&self, index: u32) -> PostingList<'_> {
        PostingList::open(&self.descriptors, &self.bodies, index)
    }

    /// `occurrences` is not empty, is sorted by ordinal and lies in one field.
    pub fn write_list(&mut self, occurrences: &[Occurrence], slots: &[Slot]) {
        let mut positions = PositionSet::default();
        let (mut base_slot_index, mut max_slot_index) = (u32::MAX, 0);
        let (mut document_count, mut last_ordinal) = (0, u32::MAX);
        for &Occurrence { ordinal, slot_index } in occurrences {
            positions.insert(slots[slot_index as usize]);
            base_slot_index = base_slot_index.min(slot_index);
            max_slot_index = max_slot_index.max(slot_index);
            document_count += u32::from(std::mem::replace(&mut last_ordinal, ordinal) != ordinal);
        }
        let count = occurrences.len();
        // A bucket holds 0.9 to 1.8 occurrences on average, which minimizes the size.
        let bucket_width = u64::from(last_ordinal) * 9 / (count as u64 * 5);
        let low_bits = bucket_width.max(2).ilog2().min(MAX_LOW_BITS);
        let slot_bits = get_index_bits(max_slot_index - base_slot_index + 1);
        let start = self.bodies.len().saturating_sub(PADDING_BYTES);
        for value in [
            start as u32,
            count as u32,
            document_count,
            last_ordinal,
            base_slot_index,
            slots[base_slot_index as usize].field,
            positions.positions,
            positions.last_positions,
        ] {
            write_u32(&mut self.descriptors, value);
        }
        self.descriptors.extend_from_slice(&[low_bits as u8, slot_bits as u8]);

        let bucket_count = (last_ordinal >> low_bits) as usize + 1;
        let sample_count = bucket_count.div_ceil(SAMPLE_INTERVAL as usize);
        let mut samples = vec![0u32; sample_count + 1];
        let mut unary = vec![0u8; (count + bucket_count).div_ceil(8)];
        let (mut byte_index, mut byte) = (0, 0);
        for (index, occurrence) in occurrences.iter().enumerate() {
            let bucket = (occurrence.ordinal >> low_bits) as usize;
            samples[bucket / SAMPLE_INTERVAL as usize + 1] = index as u32 + 1;
            let is_same_byte =
                std::mem::replace(&mut byte_index, (bucket + index) / 8) == byte_index;
            byte = (byte * u8::from(is_same_byte)) | 1 << ((bucket + index) % 8);
            unary[byte_index] = byte;
        }
        // A group of buckets without occurrences wrote no sample.
        samples.truncate(sample_count);
        (1..sample_count).for_each(|index| samples[index] = samples[index].max(samples[index - 1]));
        self.bodies.truncate(start);
        self.write_array(get_index_bits(count as u32), samples.into_iter());
        self.bodies.extend_from_slice(&unary);
        let low_mask = (1 << low_bits) - 1;
        self.write_array(low_bits, occurrences.iter().map(|found| found.ordinal & low_mask));
        self.write_array(
            slot_bits,
            occurrences.iter().map(|found| found.slot_index - base_slot_index),
        );
        self.bodies.extend_from_slice(&[0; PADDING_BYTES]);
    }

    fn write_array(&mut self, bits: u32, values: impl ExactSizeIterator<Item = u32>) {
        let end = self.bodies.len() + (values.len() * bits as usize).div_ceil(8);
        PackedLayout::write(&mut self.bodies, (1 << bits) - 1, values.map(u64::from));
        self.bodies.truncate(end);
    }
}

/// Opening a list reads only its descriptor.
#[derive(Clone, Copy)]
pub struct PostingList<'a> {
    /// The body, and whatever follows it.
    bytes: &'a [u8],
    /// Byte offsets of the arrays after the samples.
    unary_offset: u32,
    lows_offset: u32,
    slots_offset: u32,
    sample_bits: u8,
    low_bits: u8,
    slot_bits: u8,
    base_slot_index: u32,
    pub last_ordinal: u32,
    pub occurrence_count: u32,
    pub document_count: u32,
    pub field: u32,
    pub positions: PositionSet,
}

impl<'a> PostingList<'a> {
    #[inline]
    pub(super) fn open(descriptors: &[u8], bodies: &'a [u8], index: u32) -> Self {
        let descriptor = &descriptors[index as usize * DESCRIPTOR_BYTES..][..DESCRIPTOR_BYTES];
        let [start, count, document_count, last_ordinal, base_slot_index, field, all, last] =
            std::array::from_fn(|index| read_u32(descriptor, index * 4));
        let (low_bits, slot_bits) = (descriptor[32], descriptor[33]);
        let (sample_bits, bucket_count) =
            (get_index_bits(count) as u8, (last_ordinal >> low_bits) + 1);
        let count_bytes = |length, bits| (u64::from(length) * u64::from(bits)).div_ceil(8) as u32;
        let unary_offset = count_bytes(bucket_count.div_ceil(SAMPLE_INTERVAL), sample_bits);
        let lows_offset = unary_offset + (count + bucket_count).div_ceil(8);
        Self {
            bytes: &bodies[start as usize..],
            unary_offset,
            lows_offset,
            slots_offset: lows_offset + count_bytes(count, low_bits),
            sample_bits,
            low_bits,
            slot_bits,
            base_slot_index,
            last_ordinal,
            occurrence_count: count,
            document_count,
            field,
            positions: PositionSet { positions: all, last_positions: last },
        }
    }

    /// Unique among the lists of a section, because `bytes` extends to its end.
    pub(super) fn get_id(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn is_same_list(&self, other: &Self) -> bool {
        self.bytes.as_ptr() == other.bytes.as_ptr()
    }

    #[inline(always)]
    fn get_sample_bit(&self, ordinal: u32) -> usize {
        ((ordinal >> self.low_bits) / SAMPLE_INTERVAL) as usize * usize::from(self.sample_bits)
    }

    /// Returns the occurrence index and the unary bit at the sampled bucket before `ordinal`, which
    /// is at most `last_ordinal`.
    #[inline(always)]
    fn read_sample(&self, ordinal: u32) -> (u32, usize) {
        let index = read_bits(self.bytes, self.get_sample_bit(ordinal), self.sample_bits);
        let bucket = (ordinal >> self.low_bits) / SAMPLE_INTERVAL * SAMPLE_INTERVAL;
        (index, self.unary_offset as usize * 8 + index as usize + bucket as usize)
    }

    #[inline(always)]
    fn get_low_bit(&self, index: u32) -> usize {
        self.lows_offset as usize * 8 + index as usize * usize::from(self.low_bits)
    }

    #[inline(always)]
    fn get_slot_bit(&self, index: u32) -> usize {
        self.slots_offset as usize * 8 + index as usize * usize::from(self.slot_bits)
    }

    /// The position after the `count`th clear bit from `bit` on.
    #[inline(always)]
    fn skip_buckets(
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

    /// The number of occurrences in the documents before `ordinal`.
    pub fn find_index(&self, ordinal: u32) -> u32 {
        if ordinal == 0 {
            return 0;
        } else if ordinal > self.last_ordinal {
            return self.occurrence_count;
        }
        let bucket = self.find_bucket(ordinal, &kernels::drop_set_bits);
        self.search_bucket(bucket, ordinal & ((1 << self.low_bits) - 1))
    }

    /// The occurrence indexes of the bucket of `ordinal`, which is at most `last_ordinal`.
    #[inline(always)]
    fn find_bucket(&self, ordinal: u32, drop_set_bits: &impl DropSetBits) -> Range<u32> {
        let (sample_index, sample_bit) = self.read_sample(ordinal);
        let skipped_count = (ordinal >> self.low_bits) % SAMPLE_INTERVAL;
        let bit = self.skip_buckets(sample_bit, skipped_count, drop_set_bits);
        let start = sample_index + (bit - sample_bit) as u32 - skipped_count;
        start..start + (self.skip_buckets(bit, 1, drop_set_bits) - bit) as u32 - 1
    }

    /// The first of `indexes` whose low bits are at least `low`.
    #[inline(always)]
    fn search_bucket(&self, indexes: Range<u32>, low: u32) -> u32 {
        find_partition_point(indexes, |index| {
            read_bits(self.bytes, self.get_low_bit(index), self.low_bits) < low
        })
    }

    /// Appends the ordinals of the occurrences `indexes`, where `indexes.start` is the result of
    /// [`Self::find_index`] for `start_ordinal`.
    pub fn append_ordinals(&self, start_ordinal: u32, indexes: Range<u32>, output: &mut Vec<u32>) {
        if indexes.is_empty() {
            return;
        }
        let (start, bucket) = (output.len(), start_ordinal >> self.low_bits);
        let unary_bit = self.unary_offset as usize * 8 + indexes.start as usize + bucket as usize;
        let low_bit = self.get_low_bit(indexes.start);
        prefetch_range(self.bytes, unary_bit / 8, (indexes.len() / 4).min(MAX_PREFETCHED_BYTES));
        let low_bytes = indexes.len() * usize::from(self.low_bits) / 8;
        prefetch_range(self.bytes, low_bit / 8, low_bytes.min(MAX_PREFETCHED_BYTES));
        kernels::append_unary(self.bytes, unary_bit, bucket, indexes.len(), output);
        kernels::shift_in_bits(self.bytes, low_bit, self.low_bits, 0, &mut output[start..]);
    }

    /// Appends the slot indexes of the occurrences `indexes`.
    pub fn append_slot_indexes(&self, indexes: Range<u32>, output: &mut Vec<u32>) {
        let (start, slot_bit) = (output.len(), self.get_slot_bit(indexes.start));
        output.resize(start + indexes.len(), 0);
        let (bits, base) = (self.slot_bits, self.base_slot_index);
        kernels::shift_in_bits(self.bytes, slot_bit, bits, base, &mut output[start..]);
    }

    #[inline]
    pub fn get_slot_index(&self, index: u32) -> u32 {
        self.base_slot_index + read_bits(self.bytes, self.get_slot_bit(index), self.slot_bits)
    }

    /// Calls `visit` with consecutive ranges of occurrence indexes and their ordinals, until it
    /// returns `true`. A chunk has about `chunk_length` occurrences if the ordinals are uniform.
    pub fn find_chunk(
        &self,
        chunk_length: u32,
        mut visit: impl FnMut(Range<u32>, &[u32]) -> bool,
    ) -> bool {
        let width = self.last_ordinal / self.occurrence_count.div_ceil(chunk_length) + 1;
        let (mut ordinals, mut end) = (Vec::new(), 0);
        (0..=self.last_ordinal).step_by(width as usize).any(|ordinal| {
            let indexes = end..self.find_index(ordinal.saturating_add(width));
            end = indexes.end;
            ordinals.clear();
            self.append_ordinals(ordinal, indexes.clone(), &mut ordinals);
            visit(indexes, &ordinals)
        })
    }

    /// Whether one of `documents` has an occurrence. Skips the runs of ordinals that are not in
    /// `documents`, since a bulk task can delete most of a segment.
    pub fn intersects(&self, documents: &croaring::Bitmap) -> bool {
        const CHUNK_LENGTH: u32 = 32;
        if documents.contains(self.last_ordinal) {
            return true;
        }
        let width = self.last_ordinal / self.occurrence_count.div_ceil(CHUNK_LENGTH) + 1;
        let (mut cursor, mut ordinals) = (documents.cursor(), Vec::new());
        while let Some(start) = cursor.current().filter(|&start| start < self.last_ordinal) {
            let end = start.saturating_add(width);
            ordinals.clear();
            self.append_ordinals(
                start,
                self.find_index(start)..self.find_index(end),
                &mut ordinals,
            );
            if ordinals.iter().any(|&ordinal| documents.contains(ordinal)) {
                return true;
            }
            cursor.reset_at_or_after(end);
        }
        false
    }

    pub fn append_occurrences(&self, output: &mut Vec<Occurrence>) {
        let mut slot_indexes = Vec::new();
        self.find_chunk(kernels::CHUNK_LENGTH, |indexes, ordinals| {
            slot_indexes.clear();
            self.append_slot_indexes(indexes, &mut slot_indexes);
            let pairs = ordinals.iter().zip(&slot_indexes);
            output.extend(pairs.map(|(&ordinal, &slot_index)| Occurrence { ordinal, slot_index }));
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Uniform ordinals, with runs of consecutive ones and documents that repeat up to 300 times.
    fn generate_occurrences(random: &mut StdRng, count: usize, max_gap: u32) -> Vec<Occurrence> {
        let (mut occurrences, mut ordinal) = (Vec::new(), 0);
        let slot_count = 1 << random.random_range(0..8);
        while occurrences.len() < count {
            ordinal += random.random_range(0..=max_gap);
            let (length, step) = match random.random_range(0..200) {
                step @ 0..2 => (random.random_range(1..300), step),
                _ => (1, 0),
            };
            for _ in 0..length {
                ordinal += step;
                let slot_index = 3 + random.random_range(0..slot_count);
                occurrences.push(Occurrence { ordinal, slot_index });
            }
        }
        occurrences
    }

    #[test]
    fn every_access_method_equals_a_search_in_the_occurrences() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut writer = PostingsWriter::default();
        for case in 0..400 {
            let (count, max_gap) = (1 << (case % 4 * 4), 1 << (case % 29).min(30 - case % 4 * 4));
            let occurrences = generate_occurrences(random, count, max_gap);
            writer.write_list(&occurrences, &[Slot::default(); 256]);
            let list = writer.get_list(case);
            let mut decoded = Vec::new();
            list.append_occurrences(&mut decoded);
            assert_eq!(decoded, occurrences);

            let ordinals: Vec<u32> = (occurrences.iter())
                .flat_map(|found| [found.ordinal, found.ordinal ^ 1 << random.random_range(0..12)])
                .collect();
            let count_before =
                |ordinal| occurrences.partition_point(|found| found.ordinal < ordinal) as u32;
            for sample in ordinals.chunks(7).take(50) {
                let absent = sample
                    .iter()
                    .filter(|&&ordinal| count_before(ordinal) == count_before(ordinal + 1));
                let mut documents = croaring::Bitmap::from_iter(absent.copied());
                assert!(!list.intersects(&documents));
                documents.add(occurrences[random.random_range(0..occurrences.len())].ordinal);
                assert!(list.intersects(&documents));
            }
            let mut expected = Vec::new();
            for (candidate, &ordinal) in (0..).zip(&ordinals) {
                let (index, end) = (count_before(ordinal), count_before(ordinal + 1));
                assert_eq!(list.find_index(ordinal), index);
                if index < end {
                    assert_eq!(list.get_slot_index(index), occurrences[index as usize].slot_index);
                    expected.push(ProbeMatch { candidate, index, count: end - index });
                }
            }
            let mut matches = vec![ProbeMatch::default(); ordinals.len()];
            let match_count = list.probe_ordinals(&ordinals, true, &mut matches);
            assert_eq!(matches[..match_count], expected);
            let match_count =
                list.probe_with(&ordinals, false, &mut matches, kernels::drop_set_bits);
            assert_eq!(matches[..match_count], expected);
        }
    }
}
