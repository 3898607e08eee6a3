//! Reads the documents and settings of a version 1 checkpoint. Its text and columns are rebuilt.
//!
//! The structures are encoded by position, so every field must stay, also those that nothing reads.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use croaring::{Bitmap, Portable};
use lockstep_types::{AppliedPosition, Checkpoint, Digest, IndexFile};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::merge_fields;
use crate::Blob;
use crate::storage::StoredFile;

/// The first byte of a version 1 manifest, and of a checkpoint file after its checksum.
const VERSION_BYTE: u8 = 1;
const ASCENDING_BLOCK_LENGTH: usize = 64;

type SectionId = usize;

#[derive(Deserialize)]
struct Manifest {
    sections: Vec<(Digest, Range<usize>)>,
    indexes: Vec<IndexRecord>,
}

#[derive(Deserialize)]
struct IndexRecord {
    uid: String,
    metadata: StoredMetadata,
    settings: SectionId,
    segments: Vec<SegmentRecord>,
    _pending_merges: Vec<(u64, Option<Vec<SegmentRecord>>)>,
}

#[derive(Deserialize)]
pub(super) struct StoredMetadata {
    pub primary_key: Option<String>,
    pub created_at: u64,
    pub updated_at: u64,
    pub epoch: u64,
    pub next_sequence: u64,
    _totals: (u128, u64, BTreeMap<String, u64>),
}

#[derive(Deserialize)]
struct SegmentRecord {
    sequence_base: u64,
    _merge_state: (u64, u64),
    documents: SectionId,
    _text_and_columns: (SectionId, SectionId),
    live: SectionId,
    /// Oldest first, each with its generation.
    patch_layers: Vec<(SectionId, u32)>,
}

/// Each block of elements has a base value, and each element its distance from that base.
#[derive(Deserialize)]
struct AscendingArray {
    bases_offset: usize,
    distances_offset: usize,
    distance_bytes: usize,
}

#[derive(Deserialize)]
struct DocumentLayout {
    _document_count: u32,
    offsets: AscendingArray,
    sequences: AscendingArray,
    _key_table: (usize, u32, usize, usize),
    /// The concatenated tokens and their offsets. A compressed document is a list of bit-packed
    /// token numbers.
    dictionary: Option<(Vec<u8>, Vec<u32>)>,
}

#[derive(Deserialize)]
struct PatchLayout {
    offsets: AscendingArray,
    _generations: (usize, u32),
    patch_count: usize,
    _buckets: (u32, u32, usize),
    ordinals_offset: usize,
}

pub(super) struct StoredIndex {
    pub uid: String,
    pub metadata: StoredMetadata,
    pub settings_json: Blob,
    pub segments: Vec<StoredSegment>,
}

pub(super) struct StoredSegment {
    pub live: Bitmap,
    sequence_base: u64,
    documents: (Blob, DocumentLayout),
    patch_layers: Vec<(Blob, PatchLayout)>,
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// A section ends with its layout and the layout's length.
fn open_section<Layout: DeserializeOwned>(section: &Blob) -> io::Result<(Blob, Layout)> {
    let end = section.len() - 8;
    Ok((section.clone(), decode_value(&section[end - load_u64(section, end) as usize..end])?))
}

fn load_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

/// Decodes the content of a checkpoint file, or returns `None` if it has a later version.
pub(crate) fn decode_checkpoint(content: &[u8]) -> Option<io::Result<Checkpoint>> {
    let fields = decode_value::<(AppliedPosition, Vec<IndexFile>, Vec<u8>)>;
    let to_checkpoint =
        |(position, files, manifest)| Checkpoint { position, files, manifest, shard: 0 };
    Some(fields(content.strip_prefix(&[VERSION_BYTE])?).map(to_checkpoint))
}

pub(crate) fn needs_migration(checkpoint: &Checkpoint) -> bool {
    checkpoint.manifest.first() == Some(&VERSION_BYTE)
}

/// `files` are the verified files of `checkpoint`.
pub(super) fn open_indexes(
    checkpoint: &Checkpoint,
    files: &[Arc<StoredFile>],
) -> io::Result<Vec<StoredIndex>> {
    let manifest: Manifest = decode_value(&checkpoint.manifest[1..])?;
    let find_section =
        |(hash, range)| files.iter().find(|file| file.id.hash == hash)?.get_bytes(range);
    let sections: Option<Vec<_>> = manifest.sections.into_iter().map(find_section).collect();
    let sections = sections.ok_or(io::ErrorKind::InvalidData)?;
    let open_segment = |record: SegmentRecord| {
        let layers = record.patch_layers.iter().map(|(id, _)| open_section(&sections[*id]));
        Ok(StoredSegment {
            live: Bitmap::try_deserialize::<Portable>(&sections[record.live])
                .ok_or(io::ErrorKind::InvalidData)?,
            sequence_base: record.sequence_base,
            documents: open_section(&sections[record.documents])?,
            patch_layers: layers.collect::<io::Result<_>>()?,
        })
    };
    let open_index = |record: IndexRecord| {
        Ok(StoredIndex {
            uid: record.uid,
            metadata: record.metadata,
            settings_json: sections[record.settings].clone(),
            segments: record.segments.into_iter().map(open_segment).collect::<io::Result<_>>()?,
        })
    };
    manifest.indexes.into_iter().map(open_index).collect()
}

impl AscendingArray {
    fn get_value(&self, section: &[u8], index: usize) -> u64 {
        let distance = load_u64(section, self.distances_offset + index * self.distance_bytes);
        load_u64(section, self.bases_offset + index / ASCENDING_BLOCK_LENGTH * 8)
            + (distance & (u64::MAX >> (64 - 8 * self.distance_bytes)))
    }

    fn get_range(&self, section: &[u8], index: usize) -> Range<usize> {
        self.get_value(section, index) as usize..self.get_value(section, index + 1) as usize
    }
}

impl StoredSegment {
    pub fn get_sequence(&self, ordinal: u32) -> u64 {
        let (section, layout) = &self.documents;
        self.sequence_base + layout.sequences.get_value(section, ordinal as usize)
    }

    /// Overwrites `document` with the JSON of a document, its patch applied.
    pub fn load_document(&self, ordinal: u32, document: &mut String) {
        let (section, layout) = &self.documents;
        let range = layout.offsets.get_range(section, ordinal as usize);
        let mut bytes = std::mem::take(document).into_bytes();
        bytes.clear();
        match &layout.dictionary {
            None => bytes.extend_from_slice(&section[range]),
            Some((tokens, offsets)) => {
                let code_bits = (offsets.len() - 1).next_power_of_two().ilog2().max(8) as usize;
                for index in 0..range.len() * 8 / code_bits {
                    let bit_offset = range.start * 8 + index * code_bits;
                    let bits = load_u64(section, bit_offset / 8) >> (bit_offset % 8);
                    let code = bits as usize & ((1 << code_bits) - 1);
                    bytes.extend_from_slice(
                        &tokens[offsets[code] as usize..offsets[code + 1] as usize],
                    );
                }
            }
        }
        *document = String::from_utf8(bytes).expect("a verified document is UTF-8");
        if let Some(patch) = self.find_patch(ordinal) {
            *document =
                merge_fields(document, str::from_utf8(patch).expect("a verified patch is UTF-8"));
        }
    }

    fn find_patch(&self, ordinal: u32) -> Option<&[u8]> {
        self.patch_layers.iter().rev().find_map(|(section, layout)| {
            let ordinals = &section[layout.ordinals_offset..].as_chunks().0[..layout.patch_count];
            let index = ordinals.binary_search_by_key(&ordinal, |bytes| u32::from_le_bytes(*bytes));
            Some(&section[layout.offsets.get_range(section, index.ok()?)])
        })
    }
}
