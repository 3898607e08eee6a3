//! Builds and merges document sections.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use lockstep_types::versions::{DOCUMENT_SECTION, Format};

use super::{OpenSection, SectionFormat};
use crate::parallel::{map_in_parallel, sort_by_unique_key, split_range, yield_periodically};
use crate::payload::PREFETCH_DISTANCE;
use crate::segment::documents::{Dictionary, DocumentStore, DocumentWriter, RecordChunk};
use crate::segment::keys::{KeyEntry, hash_document_id};
use crate::segment::{DocumentSource, MergeSource, ReadBuffers, SegmentBuilder, SegmentView};
use crate::storage::SectionWriter;
use crate::{Blob, OrdinalMap, extract_document_id};

/// JSON that one thread encodes at a time. It shares the level 2 cache with the dictionary.
pub(super) const CHUNK_BYTES: usize = 128 << 10;

/// Chunks held in memory before they are written.
const CHUNKS_PER_WRITE: usize = 256;

/// The entries of the table of ids, and the buffer that sorts them.
const MERGE_HEAP_BYTES_PER_DOCUMENT: u64 = 12;

impl SectionFormat for DocumentStore {
    const KIND: &'static str = "documents";
    const FORMAT: Format = DOCUMENT_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let dictionary = builder.dictionary.select_dictionary(source, &builder.files.limits);
        write_documents(builder, source, dictionary.as_ref(), |_| None, writer)
    }

    fn merge(
        builder: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let dictionary = builder.dictionary.select_dictionary(source, &builder.files.limits);
        let merge_chunk = |ordinals: Range<u32>| {
            let mut chunk = RecordChunk::new(dictionary.as_ref(), ordinals.start);
            let mut buffers = Default::default();
            for ordinal in ordinals {
                let (input, input_ordinal) = source.locate_document(ordinal);
                merge_document(input, input_ordinal, &mut chunk, &mut buffers);
            }
            io::Result::Ok(chunk.compress_deferred())
        };
        let mut writer = DocumentWriter::new(writer, source.document_count());
        for ranges in split_into_chunks(source).chunks(CHUNKS_PER_WRITE) {
            let chunks = map_in_parallel(ranges.to_vec(), merge_chunk)?;
            chunks.iter().try_for_each(|chunk| writer.append_chunk(chunk))?;
        }
        writer.finish(
            dictionary.as_ref(),
            |ordinal| source.get_sequence(ordinal),
            || merge_keys(source),
        )
    }

    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64 {
        let document_count: u64 = inputs.iter().map(|input| u64::from(input.live_count())).sum();
        let size_bytes: u64 = inputs.iter().map(SegmentView::get_size_bytes).sum();
        document_count * MERGE_HEAP_BYTES_PER_DOCUMENT
            + size_bytes.min((CHUNK_BYTES * CHUNKS_PER_WRITE) as u64)
    }

    fn open(bytes: Blob) -> io::Result<Self> {
        Self::open(bytes)
    }

    fn get_section(segment: &SegmentView) -> &OpenSection<Self> {
        &segment.documents
    }
}

/// Writes a section. `find_compressed` returns the key entry and the record body of the document at an
/// ordinal, if that is already compressed with `dictionary`.
pub(super) fn write_documents<'a>(
    builder: SegmentBuilder,
    source: &impl DocumentSource,
    dictionary: Option<&Arc<Dictionary>>,
    find_compressed: impl Fn(u32) -> Option<(KeyEntry, &'a [u8])> + Sync,
    writer: &mut SectionWriter,
) -> io::Result<()> {
    let mut writer = DocumentWriter::new(writer, source.document_count());
    let mut keys = Vec::with_capacity(source.document_count() as usize);
    for ranges in split_into_chunks(source).chunks(CHUNKS_PER_WRITE) {
        for (chunk, chunk_keys) in map_in_parallel(ranges.to_vec(), |ordinals| {
            io::Result::Ok(encode_chunk(builder, (source, ordinals), dictionary, &find_compressed))
        })? {
            writer.append_chunk(&chunk)?;
            keys.extend(chunk_keys);
        }
    }
    sort_by_unique_key(&mut keys, |&entry| entry);
    writer.finish(dictionary, |ordinal| source.get_sequence(ordinal), || keys)
}

pub(super) fn encode_chunk<'a, 'body>(
    builder: SegmentBuilder,
    (source, ordinals): (&impl DocumentSource, Range<u32>),
    dictionary: Option<&'a Arc<Dictionary>>,
    find_compressed: impl Fn(u32) -> Option<(KeyEntry, &'body [u8])>,
) -> (RecordChunk<'a>, Vec<KeyEntry>) {
    let mut chunk = RecordChunk::new(dictionary, ordinals.start);
    let (buffers, mut versions) = (&mut ReadBuffers::default(), Vec::new());
    let mut keys = Vec::with_capacity(ordinals.len());
    let mut replaced = String::new();
    let find_replaced = |ordinal| {
        let (segment, ordinal) = source.find_replaced(ordinal).filter(|_| dictionary.is_some())?;
        let store = &segment.documents.reader;
        store.has_dictionary(dictionary).then_some((store, ordinal))
    };
    for ordinal in ordinals {
        yield_periodically(ordinal as usize);
        versions.clear();
        source.append_versions(ordinal, buffers, &mut versions);
        if let Some((key, body)) = find_compressed(ordinal) {
            keys.push(key.with_ordinal(ordinal));
            chunk.add_body(body, &versions);
            continue;
        }
        if let Some((store, later)) = find_replaced(ordinal + PREFETCH_DISTANCE) {
            store.prefetch_document(later);
        }
        let document = source.read_document(ordinal, buffers);
        let id = extract_document_id(document, builder.primary_key)
            .expect("the id was validated when it was written");
        keys.push(KeyEntry::new(hash_document_id(id), ordinal));
        let similar = find_replaced(ordinal).map(|(store, ordinal)| {
            let record = store.read_record(ordinal);
            store.decode_record(record, &mut replaced);
            (record.body, replaced.as_bytes())
        });
        chunk.add_document(document, &versions, similar);
    }
    (chunk.compress_deferred(), keys)
}

fn split_into_chunks(source: &impl DocumentSource) -> Vec<Range<u32>> {
    split_range(0..source.document_count(), source.estimate_document_count(CHUNK_BYTES))
}

/// Copies the record of a document, unless it has a patch or another dictionary.
fn merge_document(
    input: &SegmentView,
    ordinal: u32,
    chunk: &mut RecordChunk,
    [stored, patched]: &mut [String; 2],
) {
    let store = &input.documents.reader;
    let patch = input.patches.read_patch(ordinal);
    // Replicas can differ in the patches of deleted documents.
    let patch = patch.filter(|_| input.live().contains(ordinal));
    if patch.is_none() && chunk.can_copy_from(store) {
        return chunk.copy_document(store, ordinal);
    }
    let record = store.read_record(ordinal);
    store.decode_record(record, stored);
    let Some(patch) = patch else { return chunk.add_document(stored, record.versions, None) };
    stored.clone_into(patched);
    patch.apply_to(patched);
    let similar = chunk.can_copy_from(store).then_some((record.body, stored.as_bytes()));
    chunk.add_document(patched, patch.versions, similar);
}

fn merge_keys(source: &MergeSource) -> Vec<KeyEntry> {
    let mut keys = Vec::with_capacity(source.document_count() as usize);
    for (input_index, input) in source.inputs.iter().enumerate() {
        let map = source.map.get_input_map(input_index);
        input.documents.reader.iterate_keys().for_each(|entry| {
            match map[entry.ordinal() as usize] {
                OrdinalMap::DELETED => {}
                ordinal => keys.push(entry.with_ordinal(ordinal)),
            }
        });
    }
    // The stable sort merges the ascending runs.
    keys.sort();
    keys
}
