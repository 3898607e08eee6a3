//! The document section of a segment: JSON, sequences and the table of ids.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ascending::AscendingArray;
use super::compression::{Compressor, Decompressor, TokenTable};
use super::keys::{KeyTable, hash_document_id};
use super::{DocumentSource, ReadBuffers};
use crate::extract_document_id;
use crate::parallel::{map_in_parallel, split_range};
use crate::storage::{Section, SectionWriter, create_corruption_error};
use crate::text::prefetch_range;

/// Smaller segments are stored uncompressed: they are short-lived, and training is slow.
const MIN_COMPRESSED_BYTES: usize = 1 << 20;

/// The dictionary is trained on at most this many bytes, and one in this many documents.
const MAX_SAMPLE_BYTES: usize = 12 << 20;
const MIN_SAMPLE_STRIDE: u32 = 31;

/// JSON that one thread compresses at a time.
const CHUNK_BYTES: usize = 512 << 10;

/// Chunks held in memory before they are written.
const CHUNKS_PER_WRITE: usize = 128;

/// The processor detects the sequential read of a longer document by itself.
const MAX_PREFETCHED_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
struct Layout {
    document_count: u32,
    offsets: AscendingArray,
    sequences: AscendingArray,
    keys: KeyTable,
}

pub(crate) struct DocumentStore {
    pub section: Arc<Section>,
    layout: Layout,
    decompressor: Option<Decompressor>,
}

impl DocumentStore {
    pub fn build(
        mut writer: SectionWriter,
        source: &impl DocumentSource,
        primary_key: &str,
    ) -> io::Result<Self> {
        let document_count = source.document_count();
        let compressor = train_compressor(source);
        let mut offsets = vec![0];
        let mut id_hashes = Vec::with_capacity(document_count as usize);
        let ranges = split_range(0..document_count, source.estimate_document_count(CHUNK_BYTES));
        for ranges in ranges.chunks(CHUNKS_PER_WRITE) {
            let encode = |range| encode_chunk(source, range, primary_key, compressor.as_ref());
            for chunk in map_in_parallel(ranges.to_vec(), encode)? {
                let start = writer.append_bytes(&chunk.bytes)?;
                offsets.extend(chunk.ends.iter().map(|end| (start + end) as u64));
                id_hashes.extend(chunk.id_hashes);
            }
        }
        let sequences: Vec<u64> =
            (0..document_count).map(|ordinal| source.get_sequence(ordinal)).collect();
        let layout = Layout {
            document_count,
            offsets: AscendingArray::write(&mut writer, &offsets)?,
            sequences: AscendingArray::write(&mut writer, &sequences)?,
            keys: KeyTable::write(&mut writer, &id_hashes)?,
        };
        Self::open(
            writer.finish_with_footer(&(layout, compressor.map(Compressor::into_token_table)))?,
        )
    }

    pub fn open(section: Arc<Section>) -> io::Result<Self> {
        let (layout, tokens): (Layout, Option<TokenTable>) = section.read_footer()?;
        Ok(Self { section, layout, decompressor: tokens.map(Decompressor::open).transpose()? })
    }

    pub fn document_count(&self) -> u32 {
        self.layout.document_count
    }

    #[inline]
    pub fn get_sequence(&self, ordinal: u32) -> u64 {
        self.layout.sequences.get_value(&self.section.bytes, ordinal as usize)
    }

    #[inline]
    pub fn find_candidates(&self, id_hash: u64) -> impl Iterator<Item = u32> {
        self.layout.keys.find_candidates(&self.section.bytes, id_hash)
    }

    pub fn prefetch_candidates(&self, id_hashes: impl Iterator<Item = u64> + Clone) {
        self.layout.keys.prefetch_buckets(&self.section.bytes, id_hashes);
    }

    #[inline]
    pub fn prefetch_offsets(&self, ordinal: u32) {
        self.layout.offsets.prefetch_range(&self.section.bytes, ordinal as usize);
    }

    #[inline]
    pub fn prefetch_document(&self, ordinal: u32) {
        let bytes = &self.section.bytes;
        let range = self.layout.offsets.get_range(bytes, ordinal as usize);
        prefetch_range(bytes, range.start, range.len().min(MAX_PREFETCHED_BYTES));
    }

    #[inline]
    pub fn prefetch_tokens(&self, ordinal: u32) {
        if let Some(decompressor) = &self.decompressor {
            let bytes = &self.section.bytes;
            let Range { start, end } = self.layout.offsets.get_range(bytes, ordinal as usize);
            decompressor.prefetch_tokens(bytes, start..end.min(start + MAX_PREFETCHED_BYTES));
        }
    }

    pub fn append_document(&self, ordinal: u32, output: &mut Vec<u8>) {
        assert!(ordinal < self.document_count(), "ordinal {ordinal} is outside the segment");
        let bytes = &self.section.bytes;
        let range = self.layout.offsets.get_range(bytes, ordinal as usize);
        match &self.decompressor {
            Some(decompressor) => decompressor.decompress_document(bytes, range, output),
            None => output.extend_from_slice(&bytes[range]),
        }
    }
}

fn train_compressor(source: &impl DocumentSource) -> Option<Compressor> {
    let document_count = source.document_count();
    if document_count < source.estimate_document_count(MIN_COMPRESSED_BYTES) {
        return None;
    }
    let stride =
        (document_count / source.estimate_document_count(MAX_SAMPLE_BYTES)).max(MIN_SAMPLE_STRIDE);
    let buffers = &mut ReadBuffers::default();
    let mut remaining_bytes = MAX_SAMPLE_BYTES;
    let read_sample = |ordinal| {
        let document = source.read_document(ordinal, buffers).as_bytes();
        let length = document.len().min(remaining_bytes);
        remaining_bytes -= length;
        (length > 0).then(|| document[..length].to_vec())
    };
    let sample: Vec<_> =
        (0..document_count).step_by(stride as usize).map_while(read_sample).collect();
    Some(Compressor::train(&sample))
}

#[derive(Default)]
struct EncodedChunk {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    id_hashes: Vec<u64>,
}

fn encode_chunk(
    source: &impl DocumentSource,
    ordinals: Range<u32>,
    primary_key: &str,
    compressor: Option<&Compressor>,
) -> io::Result<EncodedChunk> {
    let mut chunk = EncodedChunk::default();
    let buffers = &mut ReadBuffers::default();
    for ordinal in ordinals {
        let document = source.read_document(ordinal, buffers);
        let id = extract_document_id(document, primary_key).map_err(create_corruption_error)?;
        chunk.id_hashes.push(hash_document_id(id));
        chunk.bytes.extend_from_slice(document.as_bytes());
        chunk.ends.push(chunk.bytes.len());
    }
    if let Some(compressor) = compressor {
        let starts = std::iter::once(&0).chain(&chunk.ends);
        let documents: Vec<_> =
            starts.zip(&chunk.ends).map(|(&start, &end)| &chunk.bytes[start..end]).collect();
        (chunk.bytes, chunk.ends) = compressor.compress_documents(&documents);
    }
    Ok(chunk)
}
