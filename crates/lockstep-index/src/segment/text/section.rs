//! Layout of the text section: the shards, the title lengths, a postcard [`Footer`] and the footer's length.
//!
//! The section is part of a segment file, whose header carries the format version.

use std::io;

use serde::{Deserialize, Serialize};

use super::dictionary::Node;
use super::encoding::{create_invalid_data_error, get_index_bits, prefetch_range, read_u64};
use super::{Field, Occurrence};
use crate::analysis::Namespace;

/// One shard per namespace and first byte.
pub(super) const SHARD_COUNT: usize = Namespace::ALL.len() * 256;

#[inline]
pub(super) fn get_shard_number(namespace: Namespace, first_byte: u8) -> usize {
    namespace as usize * 256 + usize::from(first_byte)
}

pub(super) fn get_namespace(shard_number: usize) -> Namespace {
    Namespace::ALL[shard_number / 256]
}

/// The tables that all shards of a section share.
#[derive(Serialize, Deserialize)]
pub(super) struct SectionTables {
    pub document_count: u32,
    /// Sorted.
    pub fields: Vec<Field>,
}

impl SectionTables {
    /// Unites the fields of several inputs. Also returns, for each input, the map from its field
    /// indexes to the new ones.
    pub fn unite(document_count: u32, inputs: &[&[Field]]) -> (Self, Vec<Vec<u32>>) {
        let mut fields = Vec::from_iter(inputs.iter().copied().flatten());
        fields.sort_unstable();
        fields.dedup();
        let find_index = |field| fields.partition_point(|&other| other < field) as u32;
        let field_maps =
            inputs.iter().map(|input| input.iter().map(find_index).collect()).collect();
        (Self { document_count, fields: fields.into_iter().cloned().collect() }, field_maps)
    }

    pub fn get_inline_format(&self) -> InlineFormat {
        InlineFormat {
            ordinal_bits: get_index_bits(self.document_count),
            field_bits: get_index_bits(self.fields.len() as u32),
        }
    }
}

/// Bit widths of inline occurrences. Their positions, which only phrases read, are stored apart.
#[derive(Clone, Copy)]
pub(super) struct InlineFormat {
    ordinal_bits: u32,
    field_bits: u32,
}

impl InlineFormat {
    /// An entry must fit in an 8-byte read at any bit offset, or else be byte-aligned.
    #[inline]
    fn get_entry_bits(self) -> usize {
        match (self.ordinal_bits + self.field_bits) as usize {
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

    #[inline]
    pub fn write_occurrence(self, bytes: &mut Vec<u8>, index: u32, occurrence: Occurrence) {
        let bit_offset = index as usize * self.get_entry_bits();
        let offset = bit_offset / 8;
        if bytes.len() < offset + 8 {
            bytes.extend_from_slice(&[0; 8]);
        }
        let entry =
            u64::from(occurrence.field) << self.ordinal_bits | u64::from(occurrence.ordinal);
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
        output.extend(self.iterate_occurrences(bytes, indexes));
    }

    #[inline]
    pub fn iterate_occurrences(
        self,
        bytes: &[u8],
        indexes: std::ops::Range<u32>,
    ) -> impl ExactSizeIterator<Item = Occurrence> {
        let entry_bits = self.get_entry_bits();
        indexes.map(move |index| {
            let bit_offset = index as usize * entry_bits;
            let entry = read_u64(bytes, bit_offset / 8) >> (bit_offset % 8);
            Occurrence {
                ordinal: (entry & ((1 << self.ordinal_bits) - 1)) as u32,
                field: (entry >> self.ordinal_bits & ((1 << self.field_bits) - 1)) as u32,
                position: 0,
            }
        })
    }
}

/// The parts of a shard: byte arrays when it is written, and their section offsets in the footer.
#[derive(Serialize, Deserialize)]
pub(super) struct Shard<Part> {
    pub root: Node,
    pub word_filter: Part,
    pub dictionary: Part,
    pub inline: Part,
    pub inline_positions: Part,
    pub position_bits: u8,
    /// For each prefix cover, its list count, and for each list twice its index, plus one if
    /// another of these lists covers it.
    pub covers: Part,
    pub descriptors: Part,
    pub bodies: Part,
}

/// A shard of an open section. Every lookup reads one, so it fills one cache line.
#[repr(align(64))]
pub(super) struct OpenShard {
    pub number: u16,
    /// The offset of the first part in the section.
    pub start: usize,
    /// Offsets from `start`.
    pub parts: Shard<u32>,
}

const _: () = assert!(size_of::<OpenShard>() == 64);

impl OpenShard {
    pub fn new((number, shard): &(u16, Shard<usize>)) -> Self {
        let get_distance = |offset: usize| offset.wrapping_sub(shard.word_filter) as u32;
        let parts = Shard {
            root: shard.root,
            word_filter: 0,
            dictionary: get_distance(shard.dictionary),
            inline: get_distance(shard.inline),
            inline_positions: get_distance(shard.inline_positions),
            position_bits: shard.position_bits,
            covers: get_distance(shard.covers),
            descriptors: get_distance(shard.descriptors),
            bodies: get_distance(shard.bodies),
        };
        Self { number: *number, start: shard.word_filter, parts }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Footer<Tables = SectionTables> {
    pub tables: Tables,
    /// The shards that have terms, ordered by shard number.
    pub shards: Vec<(u16, Shard<usize>)>,
    pub title_lengths: usize,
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
