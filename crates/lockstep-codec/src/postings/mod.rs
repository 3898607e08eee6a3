//! Posting lists: the documents that have a term in one field, optionally with word positions.
//!
//! A list is a fixed-size descriptor and a body. The body is in Elias-Fano encoding, or is a bitmap
//! if the list is dense and has no positions. Callers can only read its sizes, decode a range of
//! ordinals, and test ordinals against it.

mod elias_fano;
mod probe;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector_probe;

use std::ops::Range;

use self::elias_fano::{EliasFano, write_array, write_ordinals};
use crate::bitsets::{append_set_bits, set_bits};
use crate::encoding::{prefetch_line, prefetch_range, read_u32, write_u32};
use crate::kernels::{self, CHUNK_LENGTH, PADDING_BYTES};
use crate::marks::mark_set_bits;
use crate::sorted_arrays::mark_members;

pub const DESCRIPTOR_BYTES: usize = 23;

/// A probe costs about as much as decoding and comparing this many entries.
const PROBE_COST: u64 = 9;
/// The same for a probe in a vector.
#[cfg(target_arch = "x86_64")]
const VECTOR_PROBE_COST: u64 = 2;
/// Locating the range to decode costs about as much as this many entries.
const DECODING_SETUP_COST: u64 = 48;
/// With more entries for each probe, scalar probes overlap their cache misses better.
#[cfg(target_arch = "x86_64")]
const MAX_ENTRIES_PER_VECTOR_PROBE: u64 = 128;
/// A list with at most this many entries is prefetched as a whole.
const MAX_PREFETCHED_ENTRY_COUNT: u32 = 192;
const BITMAP_PREFETCH_BYTES: usize = 4096;

/// The caller's description of a list, which the codec only stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ListLabel {
    pub field: u32,
    /// Another list has all documents of this one.
    pub is_covered: bool,
    /// The same, for a second kind of union.
    pub is_title_covered: bool,
}

#[derive(Default)]
pub struct PostingsWriter {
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

    /// `ordinals` ascend and are not empty. `positions` has an element for each, or is empty.
    pub fn write_list(&mut self, label: ListLabel, ordinals: &[u32], positions: &[u32]) {
        let changes = ordinals.iter().zip(&ordinals[1..]).map(|(left, right)| left != right);
        let document_count = 1 + changes.map(u32::from).sum::<u32>();
        let sizes = [ordinals.len() as u32, document_count, ordinals[ordinals.len() - 1]];
        self.write_body(label, sizes, |body| {
            let low_bits = write_ordinals(ordinals, body);
            let used_bits = positions.iter().fold(0, |bits, position| bits | position);
            let position_bits = u32::BITS - used_bits.leading_zeros();
            write_array(position_bits, positions, body);
            [low_bits, position_bits as u8]
        });
    }

    /// `ordinals` ascend, are distinct and are not empty.
    pub fn write_bitmap(&mut self, label: ListLabel, ordinals: &[u32]) {
        let mut words = vec![0; ordinals[ordinals.len() - 1] as usize / 64 + 1];
        set_bits(&mut words, 0, ordinals);
        self.write_bitset(label, &words);
    }

    /// Like [`Self::write_bitmap`], for the set bits of `words`.
    pub fn write_bitset(&mut self, label: ListLabel, words: &[u64]) {
        let last_index = words.iter().rposition(|&word| word != 0).expect("a list is not empty");
        let count = words.iter().map(|word| word.count_ones()).sum();
        let last_ordinal = last_index as u32 * 64 + words[last_index].ilog2();
        self.write_body(label, [count, count, last_ordinal], |body| {
            body.extend(words[..=last_index].iter().flat_map(|word| word.to_le_bytes()));
            [0, 0]
        });
    }

    /// `sizes` are the entry count, the document count and the last ordinal. `write` returns the
    /// numbers of low bits and position bits.
    fn write_body(
        &mut self,
        label: ListLabel,
        sizes: [u32; 3],
        write: impl FnOnce(&mut Vec<u8>) -> [u8; 2],
    ) {
        let start = self.bodies.len().saturating_sub(PADDING_BYTES);
        self.bodies.truncate(start);
        let [low_bits, position_bits] = write(&mut self.bodies);
        self.bodies.extend_from_slice(&[0; PADDING_BYTES]);
        for value in [start as u32].into_iter().chain(sizes).chain([label.field]) {
            write_u32(&mut self.descriptors, value);
        }
        self.descriptors.extend([
            low_bits,
            position_bits,
            u8::from(label.is_covered) | u8::from(label.is_title_covered) << 1,
        ]);
    }
}

/// Opening a list reads only its descriptor.
#[derive(Clone, Copy)]
pub struct PostingList<'a> {
    /// The body, and whatever follows it.
    bytes: &'a [u8],
    /// Zero for a bitmap.
    low_bits: u8,
    position_bits: u8,
    last_ordinal: u32,
    /// A document has one entry for each of its positions.
    pub entry_count: u32,
    pub document_count: u32,
    pub label: ListLabel,
}

impl<'a> PostingList<'a> {
    #[inline]
    pub fn open(descriptors: &[u8], bodies: &'a [u8], index: u32) -> Self {
        let descriptor = &descriptors[index as usize * DESCRIPTOR_BYTES..][..DESCRIPTOR_BYTES];
        let [start, entry_count, document_count, last_ordinal, field] =
            std::array::from_fn(|index| read_u32(descriptor, index * 4));
        Self {
            bytes: &bodies[start as usize..],
            low_bits: descriptor[20],
            position_bits: descriptor[21],
            last_ordinal,
            entry_count,
            document_count,
            label: ListLabel {
                field,
                is_covered: descriptor[22] & 1 != 0,
                is_title_covered: descriptor[22] & 2 != 0,
            },
        }
    }

    /// Unique among the lists whose `bodies` end at the same address.
    #[inline]
    pub fn get_id(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn is_bitmap(&self) -> bool {
        self.low_bits == 0
    }

    #[inline]
    fn open_elias_fano(&self) -> EliasFano<'a> {
        EliasFano::open(self.bytes, self.entry_count, self.last_ordinal, self.low_bits)
    }

    #[inline]
    fn get_bitmap(&self) -> &'a [[u8; 8]] {
        &self.bytes.as_chunks().0[..=self.last_ordinal as usize / 64]
    }

    /// Appends the entries in `range`, in order. A document repeats for each of its positions.
    pub fn append_ordinals(&self, range: Range<u32>, output: &mut Vec<u32>) {
        let range = range.start..range.end.min(self.last_ordinal + 1);
        if range.is_empty() {
            return;
        } else if !self.is_bitmap() {
            let list = self.open_elias_fano();
            let indexes = list.find_index(range.start)..list.find_index(range.end);
            return list.append_ordinals(range.start, indexes, output);
        }
        let mut buffer = [0; 64];
        for start in (range.start / 64 * 64..range.end).step_by(buffer.len() * 64) {
            let word_count = ((range.end - start).div_ceil(64) as usize).min(buffer.len());
            let words = &mut buffer[..word_count];
            for (word, bytes) in words.iter_mut().zip(&self.get_bitmap()[start as usize / 64..]) {
                *word = u64::from_le_bytes(*bytes);
            }
            words[0] &= u64::MAX << range.start.saturating_sub(start);
            words[word_count - 1] &=
                u64::MAX >> (start + word_count as u32 * 64).saturating_sub(range.end);
            append_set_bits(words, start, usize::MAX, output);
        }
    }

    /// Sets the bits of the list's documents. The first bit of `words` stands for `first_ordinal`,
    /// which is a multiple of 64.
    pub fn add_to_bitset(&self, first_ordinal: u32, words: &mut [u64], buffer: &mut Vec<u32>) {
        if self.is_bitmap() {
            let bitmap = self.get_bitmap().get(first_ordinal as usize / 64..).unwrap_or_default();
            // The hardware prefetcher stops at the end of each page.
            for (index, (words, line)) in words.chunks_mut(64).zip(bitmap.chunks(64)).enumerate() {
                prefetch_range(bitmap.as_flattened(), index * 512 + BITMAP_PREFETCH_BYTES, 448);
                words
                    .iter_mut()
                    .zip(line)
                    .for_each(|(word, bytes)| *word |= u64::from_le_bytes(*bytes));
            }
        } else {
            buffer.clear();
            self.append_ordinals(first_ordinal..first_ordinal + words.len() as u32 * 64, buffer);
            set_bits(words, first_ordinal, buffer);
        }
    }

    /// About how many entries lie among the ascending `ordinals`, which are not empty.
    #[inline]
    pub fn estimate_entries(&self, ordinals: &[u32]) -> u64 {
        let span = u64::from(ordinals[ordinals.len() - 1] - ordinals[0]);
        span * u64::from(self.entry_count) / (u64::from(self.last_ordinal) + 1)
    }

    /// Whether decoding the part of the list around the ascending `ordinals` beats probing each.
    fn should_decode(&self, ordinals: &[u32], probe_cost: u64) -> bool {
        self.estimate_entries(ordinals) + DECODING_SETUP_COST < ordinals.len() as u64 * probe_cost
    }

    /// Starts loading a short list, or the beginning of a long one.
    #[inline]
    pub fn prefetch_start(&self) {
        if self.is_bitmap() {
            return prefetch_range(self.bytes, 0, 64);
        }
        let list = self.open_elias_fano();
        if self.entry_count <= MAX_PREFETCHED_ENTRY_COUNT {
            return prefetch_range(self.bytes, 0, list.get_positions_bit() / 8);
        }
        [0, list.unary_offset, list.lows_offset, list.lows_offset + 64]
            .into_iter()
            .for_each(|offset| prefetch_line(self.bytes, offset));
    }

    /// Starts loading what probing `ordinals` reads first, unless [`Self::prefetch_start`] loads it.
    #[inline]
    pub fn prefetch_samples(&self, ordinals: &[u32]) {
        if self.is_bitmap() {
            ordinals.iter().for_each(|&ordinal| prefetch_line(self.bytes, ordinal as usize / 8));
        } else if self.entry_count > MAX_PREFETCHED_ENTRY_COUNT {
            let list = self.open_elias_fano();
            ordinals.iter().for_each(|&ordinal| list.prefetch_sample(ordinal));
        }
    }

    /// Waits for [`Self::prefetch_samples`], and starts loading the rest.
    #[inline]
    pub fn prefetch_entries(&self, ordinals: &[u32]) {
        if !self.is_bitmap() && self.entry_count > MAX_PREFETCHED_ENTRY_COUNT {
            let list = self.open_elias_fano();
            ordinals.iter().for_each(|&ordinal| list.prefetch_entries(ordinal));
        }
    }

    /// For each of the ascending `ordinals` that is in the list, sets its element of `marks` to `mark`.
    pub fn mark_members(
        &self,
        ordinals: &[u32],
        marks: &mut [u32],
        mark: u32,
        buffer: &mut Vec<u32>,
    ) {
        if self.is_bitmap() {
            return mark_set_bits((self.get_bitmap(), 0), ordinals, marks, mark);
        }
        let length = match ordinals.last() {
            Some(&last) if last <= self.last_ordinal => ordinals.len(),
            _ => ordinals.partition_point(|&ordinal| ordinal <= self.last_ordinal),
        };
        let (ordinals, marks) = (&ordinals[..length], &mut marks[..length]);
        if ordinals.is_empty() {
            return;
        }
        #[cfg(target_arch = "x86_64")]
        if self.entry_count < vector_probe::MAX_ENTRY_COUNT
            && !self.should_decode(ordinals, VECTOR_PROBE_COST)
            && self.estimate_entries(ordinals) < length as u64 * MAX_ENTRIES_PER_VECTOR_PROBE
            && crate::instruction_set::InstructionSet::Avx512Vbmi.is_available()
        {
            let list = self.open_elias_fano();
            let chunks = ordinals.chunks(vector_probe::CHUNK_LENGTH);
            for (ordinals, marks) in chunks.zip(marks.chunks_mut(vector_probe::CHUNK_LENGTH)) {
                buffer.clear();
                // SAFETY: the processor has the features that the function enables.
                unsafe { list.mark_chunk(ordinals, (marks, mark), buffer) };
                // Similar documents that are adjacent make buckets large.
                if buffer.len() * 4 > ordinals.len() {
                    self.mark_without_vectors(ordinals, marks, mark, buffer);
                    continue;
                }
                for &index in &*buffer {
                    let ordinal = std::slice::from_ref(&ordinals[index as usize]);
                    list.probe_ordinals(ordinal, |_, _, count| {
                        if count != 0 {
                            marks[index as usize] = mark;
                        }
                    });
                }
            }
            return;
        }
        self.mark_without_vectors(ordinals, marks, mark, buffer);
    }

    /// `ordinals` are not empty.
    fn mark_without_vectors(
        &self,
        ordinals: &[u32],
        marks: &mut [u32],
        mark: u32,
        buffer: &mut Vec<u32>,
    ) {
        if self.should_decode(ordinals, PROBE_COST) {
            buffer.clear();
            self.append_ordinals(ordinals[0]..ordinals[ordinals.len() - 1] + 1, buffer);
            mark_members(ordinals, buffer, marks, mark);
        } else {
            self.open_elias_fano().probe_ordinals(ordinals, |candidate, _, count| {
                marks[candidate] =
                    std::hint::select_unpredictable(count != 0, mark, marks[candidate]);
            });
        }
    }

    /// Calls `visit` with each position of each of the ascending `ordinals`, and with that ordinal.
    pub fn visit_positions(&self, ordinals: &[u32], mut visit: impl FnMut(u32, u32)) {
        let list = self.open_elias_fano();
        let first_bit = list.get_positions_bit();
        list.probe_ordinals(ordinals, |candidate, first, count| {
            for index in first..first + count {
                let bit = first_bit + index as usize * usize::from(self.position_bits);
                visit(ordinals[candidate], kernels::read_bits(self.bytes, bit, self.position_bits));
            }
        });
    }

    /// Calls `visit` with consecutive runs of ordinals and their positions, which are zeros if the
    /// list has none.
    pub fn visit_entries(&self, mut visit: impl FnMut(&[u32], &[u32])) {
        let width = self.last_ordinal / self.entry_count.div_ceil(CHUNK_LENGTH) + 1;
        let (mut ordinals, mut positions, mut entry_count) = (Vec::new(), Vec::new(), 0);
        for start in (0..=self.last_ordinal).step_by(width as usize) {
            ordinals.clear();
            self.append_ordinals(start..start.saturating_add(width), &mut ordinals);
            positions.clear();
            positions.resize(ordinals.len(), 0);
            if self.position_bits > 0 {
                let bit = self.open_elias_fano().get_positions_bit()
                    + entry_count * usize::from(self.position_bits);
                kernels::shift_in_bits(self.bytes, bit, self.position_bits, 0, &mut positions);
            }
            entry_count += ordinals.len();
            visit(&ordinals, &positions);
        }
    }
}
