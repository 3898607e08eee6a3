//! Layout of the text section: the shards, a postcard [`Footer`] and the footer's length.
//!
//! The section is part of a segment file, whose header carries the format version.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};

use super::dictionary::Node;
use super::encoding::{create_invalid_data_error, get_index_bits, prefetch_range, read_u64};
use super::{Occurrence, Slot};
use crate::parallel::map_in_parallel;

/// One shard per namespace and first byte.
pub(super) const SHARD_COUNT: usize = 512;

/// Offsets within a shard have 31 bits.
const MAX_SHARD_PART_BYTES: usize = 1 << 31;

/// Smaller sections are written on the calling thread.
const MIN_PARALLEL_DOCUMENT_COUNT: u32 = 500;

/// The tables that all shards of a section share.
#[derive(Serialize, Deserialize)]
pub(super) struct SectionTables {
    pub document_count: u32,
    /// Sorted.
    pub field_names: Vec<String>,
    /// Sorted.
    pub slots: Vec<Slot>,
}

impl SectionTables {
    /// Unites the field names and slots of several inputs. Also returns, for each input, the map
    /// from its slot indexes to the new ones.
    pub fn unite(document_count: u32, inputs: &[(&[String], &[Slot])]) -> (Self, Vec<Vec<u32>>) {
        let mut entries = Vec::new();
        for (input, (names, slots)) in inputs.iter().enumerate() {
            entries.extend(slots.iter().enumerate().map(|(index, slot)| {
                (&names[slot.field as usize], slot.position, slot.is_last, input, index)
            }));
        }
        entries.sort_unstable();
        let mut tables = Self { document_count, field_names: Vec::new(), slots: Vec::new() };
        let mut slot_maps: Vec<_> = inputs.iter().map(|(_, slots)| vec![0; slots.len()]).collect();
        for (name, position, is_last, input, index) in entries {
            if tables.field_names.last() != Some(name) {
                tables.field_names.push(name.clone());
            }
            let slot = Slot { field: tables.field_names.len() as u32 - 1, position, is_last };
            if tables.slots.last() != Some(&slot) {
                tables.slots.push(slot);
            }
            slot_maps[input][index] = tables.slots.len() as u32 - 1;
        }
        (tables, slot_maps)
    }

    pub fn get_inline_format(&self) -> InlineFormat {
        InlineFormat {
            ordinal_bits: get_index_bits(self.document_count),
            slot_bits: get_index_bits(self.slots.len() as u32),
        }
    }
}

/// Bit widths of inline occurrences.
#[derive(Clone, Copy)]
pub(super) struct InlineFormat {
    ordinal_bits: u32,
    slot_bits: u32,
}

impl InlineFormat {
    /// An entry must fit in an 8-byte read at any bit offset, or else be byte-aligned.
    #[inline]
    fn get_entry_bits(self) -> usize {
        match (self.ordinal_bits + self.slot_bits) as usize {
            bits @ ..=57 => bits,
            _ => 64,
        }
    }

    pub fn prefetch_occurrences(self, bytes: &[u8], indexes: std::ops::Range<u32>) {
        let entry_bits = self.get_entry_bits();
        prefetch_range(
            bytes,
            indexes.start as usize * entry_bits / 8,
            indexes.len().min(128) * entry_bits / 8 + 7,
        );
    }

    pub fn write_occurrence(self, bytes: &mut Vec<u8>, index: u32, occurrence: Occurrence) {
        let bit_offset = index as usize * self.get_entry_bits();
        let offset = bit_offset / 8;
        if bytes.len() < offset + 8 {
            bytes.extend_from_slice(&[0; 8]);
        }
        let entry =
            u64::from(occurrence.slot_index) << self.ordinal_bits | u64::from(occurrence.ordinal);
        let word = u64::from(bytes[offset]) | entry << (bit_offset % 8);
        bytes[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
    }

    #[inline]
    pub fn append_occurrences(
        self,
        bytes: &[u8],
        indexes: std::ops::Range<u32>,
        output: &mut Vec<Occurrence>,
    ) {
        let entry_bits = self.get_entry_bits();
        output.extend(indexes.map(|index| {
            let bit_offset = index as usize * entry_bits;
            let entry = read_u64(bytes, bit_offset / 8) >> (bit_offset % 8);
            Occurrence {
                ordinal: (entry & ((1 << self.ordinal_bits) - 1)) as u32,
                slot_index: (entry >> self.ordinal_bits & ((1 << self.slot_bits) - 1)) as u32,
            }
        }));
    }
}

/// The parts of a shard: byte arrays when it is written, and their section offsets in the footer.
#[derive(Serialize, Deserialize)]
pub(super) struct Shard<Part> {
    pub root: Node,
    pub word_filter: Part,
    pub dictionary: Part,
    pub inline: Part,
    /// For each prefix cover, its list count and its list indexes.
    pub covers: Part,
    pub descriptors: Part,
    pub bodies: Part,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Footer<Tables = SectionTables> {
    pub tables: Tables,
    /// The shards that have terms, ordered by shard number.
    pub shards: Vec<(u16, Shard<usize>)>,
}

impl Footer {
    pub fn read(section: &[u8]) -> io::Result<Self> {
        let footer = section
            .split_last_chunk()
            .and_then(|(rest, length)| {
                rest.get(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)
            })
            .ok_or_else(|| {
                create_invalid_data_error(format!(
                    "text section of {} bytes is truncated",
                    section.len()
                ))
            })?;
        postcard::from_bytes(footer).map_err(create_invalid_data_error)
    }
}

/// Writes the shards `shard_numbers`, which may repeat, and the footer. Builds up to `window_length`
/// shards at a time on the current rayon pool.
pub(super) fn write_section(
    tables: &SectionTables,
    shard_numbers: impl Iterator<Item = usize>,
    window_length: usize,
    build_shard: impl Fn(usize) -> Option<Shard<Vec<u8>>> + Sync,
    output: &mut dyn Write,
) -> io::Result<()> {
    let mut length = 0;
    let mut write_part = |part: Vec<u8>| {
        if part.len() >= MAX_SHARD_PART_BYTES {
            return Err(io::Error::other(format!(
                "text shard part of {} bytes exceeds the limit of {MAX_SHARD_PART_BYTES}",
                part.len()
            )));
        }
        output.write_all(&part)?;
        length += part.len();
        Ok(length - part.len())
    };
    let mut shard_numbers: Vec<_> = shard_numbers.collect();
    shard_numbers.sort_unstable();
    shard_numbers.dedup();
    let mut shards = Vec::with_capacity(shard_numbers.len());
    for window in shard_numbers.chunks(if tables.document_count < MIN_PARALLEL_DOCUMENT_COUNT {
        1
    } else {
        window_length
    }) {
        let built = map_in_parallel(window.to_vec(), |number| io::Result::Ok(build_shard(number)))?;
        for (&number, shard) in window.iter().zip(built) {
            let Some(shard) = shard else { continue };
            let offsets = Shard {
                root: shard.root,
                word_filter: write_part(shard.word_filter)?,
                dictionary: write_part(shard.dictionary)?,
                inline: write_part(shard.inline)?,
                covers: write_part(shard.covers)?,
                descriptors: write_part(shard.descriptors)?,
                bodies: write_part(shard.bodies)?,
            };
            shards.push((number as u16, offsets));
        }
    }
    let footer = postcard::to_stdvec(&Footer { tables, shards }).map_err(io::Error::other)?;
    output.write_all(&footer)?;
    output.write_all(&(footer.len() as u32).to_le_bytes())
}
