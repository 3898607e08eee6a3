//! Posting lists: occurrences in one field, in ordinal order, in bit-packed blocks.
//!
//! A list is a fixed-size descriptor and a body. The body holds the last ordinal of every block,
//! then a header per block (offset, ordinal width, slot width), then the blocks: ordinal deltas
//! followed by slot indexes relative to the smallest of the list. The occurrences of one document
//! may span blocks.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};

use super::encoding::{prefetch_range, read_u32, write_u32};
use super::kernels::{BLOCK_LENGTH, PADDED_BLOCK_BYTES, unpack_sorted};
use super::{Occurrence, PositionSet, Slot};

pub(super) const DESCRIPTOR_BYTES: usize = 24;
const BLOCK_HEADER_BYTES: usize = 6;

/// Bytes that hold the first `length` values of a block. The packer interleaves four 32-bit lanes.
#[inline]
fn get_packed_bytes(length: usize, bits: u8) -> usize {
    (length.div_ceil(4) * bits as usize).div_ceil(32) * 16
}

#[derive(Default)]
pub(super) struct PostingsWriter {
    pub descriptors: Vec<u8>,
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
        let mut base_slot_index = u32::MAX;
        for occurrence in occurrences {
            positions.insert(slots[occurrence.slot_index as usize]);
            base_slot_index = base_slot_index.min(occurrence.slot_index);
        }
        let start = self.bodies.len();
        let field = slots[base_slot_index as usize].field;
        for value in [
            start as u32,
            occurrences.len() as u32,
            base_slot_index,
            field,
            positions.positions,
            positions.last_positions,
        ] {
            write_u32(&mut self.descriptors, value);
        }

        for block in occurrences.chunks(BLOCK_LENGTH) {
            write_u32(&mut self.bodies, block[block.len() - 1].ordinal);
        }
        let mut header_offset = self.bodies.len();
        self.bodies.resize(
            header_offset + occurrences.len().div_ceil(BLOCK_LENGTH) * BLOCK_HEADER_BYTES,
            0,
        );
        let packer = BitPacker4x::new();
        let mut packed = [0; PADDED_BLOCK_BYTES];
        let mut previous_ordinal = 0;
        for block in occurrences.chunks(BLOCK_LENGTH) {
            let last_ordinal = block[block.len() - 1].ordinal;
            let (mut ordinals, mut slot_indexes) =
                ([last_ordinal; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
            for (index, occurrence) in block.iter().enumerate() {
                ordinals[index] = occurrence.ordinal;
                slot_indexes[index] = occurrence.slot_index - base_slot_index;
            }
            let (ordinal_bits, slot_bits) = (
                packer.num_bits_sorted(previous_ordinal, &ordinals),
                packer.num_bits(&slot_indexes),
            );
            let block_offset = (self.bodies.len() - start) as u32;
            let header = &mut self.bodies[header_offset..header_offset + BLOCK_HEADER_BYTES];
            header[..4].copy_from_slice(&block_offset.to_le_bytes());
            header[4..].copy_from_slice(&[ordinal_bits, slot_bits]);
            packer.compress_sorted(previous_ordinal, &ordinals, &mut packed, ordinal_bits);
            self.bodies.extend_from_slice(&packed[..get_packed_bytes(block.len(), ordinal_bits)]);
            packer.compress(&slot_indexes, &mut packed, slot_bits);
            self.bodies.extend_from_slice(&packed[..get_packed_bytes(block.len(), slot_bits)]);
            header_offset += BLOCK_HEADER_BYTES;
            previous_ordinal = last_ordinal;
        }
    }
}

/// Opening a list reads only its descriptor.
#[derive(Clone, Copy)]
pub struct PostingList<'a> {
    /// The body, and whatever follows it.
    bytes: &'a [u8],
    base_slot_index: u32,
    pub occurrence_count: u32,
    pub field: u32,
    pub positions: PositionSet,
}

impl<'a> PostingList<'a> {
    #[inline]
    pub(super) fn open(descriptors: &[u8], bodies: &'a [u8], index: u32) -> Self {
        let descriptor = &descriptors[index as usize * DESCRIPTOR_BYTES..][..DESCRIPTOR_BYTES];
        Self {
            bytes: &bodies[read_u32(descriptor, 0) as usize..],
            occurrence_count: read_u32(descriptor, 4),
            base_slot_index: read_u32(descriptor, 8),
            field: read_u32(descriptor, 12),
            positions: PositionSet {
                positions: read_u32(descriptor, 16),
                last_positions: read_u32(descriptor, 20),
            },
        }
    }

    #[inline]
    pub fn is_same_list(&self, other: &Self) -> bool {
        self.bytes.as_ptr() == other.bytes.as_ptr()
    }

    #[inline]
    pub fn get_block_count(&self) -> usize {
        (self.occurrence_count as usize).div_ceil(BLOCK_LENGTH)
    }

    #[inline]
    pub fn get_last_ordinal(&self, block: usize) -> u32 {
        read_u32(self.bytes, block * 4)
    }

    #[inline]
    fn get_block_length(&self, block: usize) -> usize {
        (self.occurrence_count as usize - block * BLOCK_LENGTH).min(BLOCK_LENGTH)
    }

    /// Returns the bytes from the start of `block`, its ordinal width and its slot width.
    #[inline]
    fn read_block_header(&self, block: usize) -> (&'a [u8], u8, u8) {
        let header = &self.bytes[self.get_block_count() * 4 + block * BLOCK_HEADER_BYTES..]
            [..BLOCK_HEADER_BYTES];
        (&self.bytes[read_u32(header, 0) as usize..], header[4], header[5])
    }

    /// Starts loading the first block and its header, which precede a short list's other blocks.
    #[inline]
    pub fn prefetch_start(&self) {
        self.prefetch_headers(0..1);
        prefetch_range(
            self.bytes,
            self.get_block_count() * (4 + BLOCK_HEADER_BYTES),
            BLOCK_LENGTH * 2,
        );
    }

    /// Starts loading the last ordinals and headers of `blocks`.
    #[inline]
    pub fn prefetch_headers(&self, blocks: Range<usize>) {
        prefetch_range(self.bytes, blocks.start * 4, blocks.len() * 4);
        prefetch_range(
            self.bytes,
            self.get_block_count() * 4 + blocks.start * BLOCK_HEADER_BYTES,
            blocks.len() * BLOCK_HEADER_BYTES,
        );
    }

    /// Starts loading the ordinals of `block`, and with `includes_slots` its slot indexes.
    #[inline]
    pub fn prefetch_block(&self, block: usize, includes_slots: bool) {
        let (packed, ordinal_bits, slot_bits) = self.read_block_header(block);
        let bits = ordinal_bits + if includes_slots { slot_bits } else { 0 };
        prefetch_range(packed, 0, get_packed_bytes(BLOCK_LENGTH, bits));
    }

    /// Returns the length of `block`. Later elements of `output` are unspecified.
    #[inline]
    pub fn decode_ordinals(&self, block: usize, output: &mut [u32; BLOCK_LENGTH]) -> usize {
        let (packed, bits, _) = self.read_block_header(block);
        let previous_ordinal = if block == 0 { 0 } else { self.get_last_ordinal(block - 1) };
        call_with_padding(packed, |packed| unpack_sorted(previous_ordinal, packed, bits, output));
        self.get_block_length(block)
    }

    /// The slot index of one occurrence, without decoding its block.
    #[inline]
    pub fn get_slot_index(&self, block: usize, offset: usize) -> u32 {
        let (packed, ordinal_bits, bits) = self.read_block_header(block);
        if bits == 0 {
            return self.base_slot_index;
        }
        let bit_offset = offset / 4 * bits as usize;
        let word_offset = get_packed_bytes(self.get_block_length(block), ordinal_bits)
            + bit_offset / 32 * 16
            + offset % 4 * 4;
        let next_word_offset =
            word_offset + if bit_offset % 32 + bits as usize > 32 { 16 } else { 0 };
        let lane = u64::from(read_u32(packed, word_offset))
            | u64::from(read_u32(packed, next_word_offset)) << 32;
        self.base_slot_index + (lane >> (bit_offset % 32) & ((1 << bits) - 1)) as u32
    }

    fn decode_slot_indexes(&self, block: usize, output: &mut [u32; BLOCK_LENGTH]) {
        let (packed, ordinal_bits, bits) = self.read_block_header(block);
        let packed = &packed[get_packed_bytes(self.get_block_length(block), ordinal_bits)..];
        call_with_padding(packed, |packed| BitPacker4x::new().decompress(packed, output, bits));
        output.iter_mut().for_each(|value| *value = value.wrapping_add(self.base_slot_index));
    }

    pub fn append_occurrences(&self, output: &mut Vec<Occurrence>) {
        let (mut ordinals, mut slot_indexes) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        for block in 0..self.get_block_count() {
            let length = self.decode_ordinals(block, &mut ordinals);
            self.decode_slot_indexes(block, &mut slot_indexes);
            output.extend(
                ordinals[..length]
                    .iter()
                    .zip(&slot_indexes)
                    .map(|(&ordinal, &slot_index)| Occurrence { ordinal, slot_index }),
            );
        }
    }
}

/// The last block of a list is stored truncated, but the unpacker always reads a whole block.
#[inline]
fn call_with_padding<T>(packed: &[u8], unpack: impl FnOnce(&[u8; PADDED_BLOCK_BYTES]) -> T) -> T {
    if let Some(packed) = packed.first_chunk() {
        return unpack(packed);
    }
    let mut padded = [0; PADDED_BLOCK_BYTES];
    padded[..packed.len()].copy_from_slice(packed);
    unpack(&padded)
}
