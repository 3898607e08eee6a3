//! The work on the documents of a segment that does not need their ordinals: their terms, their column
//! entries and their compression. A caller names each document by a *key*, and gives the ordinal of
//! each key when it builds the segment. The sections equal those of `build_segment` if all keys get one.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::documents::{CHUNK_BYTES, encode_chunk, write_documents};
use super::text::RUN_BYTES_PER_BUILD_BYTE;
use super::text_chunks::{LARGE_DOCUMENT_BYTES, MAX_CHUNK_OCCURRENCE_COUNT, tokenize_document};
use super::{SegmentBuilder, estimate_section_bytes};
use crate::OrdinalMap;
use crate::columns::{KeyedTables, MappedTable};
use crate::parallel::{map_in_parallel, split_range, yield_periodically};
use crate::scalars::ScalarRules;
use crate::segment::keys::KeyEntry;
use crate::segment::{Dictionary, DocumentSource, ReadBuffers, SegmentView};
use crate::text::{TextBuilder, TextRun, write_reordered_text};

/// JSON that one thread analyzes at a time. Its terms should fit in the level 2 cache.
const ANALYZED_CHUNK_BYTES: usize = 1 << 20;

/// The record bodies of some documents.
struct CompressedDocuments {
    dictionary: Arc<Dictionary>,
    bytes: Vec<u8>,
    /// The key entry of each document, and the range of its body in `bytes`.
    records: Vec<(KeyEntry, Range<u32>)>,
}

struct AnalyzedChunk {
    keys: Vec<u32>,
    runs: Vec<TextRun>,
    compressed: Option<CompressedDocuments>,
}

#[derive(Default)]
pub(crate) struct Analysis {
    chunks: Mutex<Vec<AnalyzedChunk>>,
    tables: KeyedTables,
    run_bytes: AtomicUsize,
    /// Set by input that only `build_segment` handles in bounded memory.
    is_abandoned: AtomicBool,
}

/// Some documents of a source, without their versions.
struct SelectedDocuments<'a, Source> {
    source: &'a Source,
    ordinals: &'a [u32],
}

impl<Source: DocumentSource> DocumentSource for SelectedDocuments<'_, Source> {
    fn document_count(&self) -> u32 {
        self.ordinals.len() as u32
    }

    fn get_sequence(&self, position: u32) -> u64 {
        self.source.get_sequence(self.ordinals[position as usize])
    }

    fn read_document<'a>(&'a self, position: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        self.source.read_document(self.ordinals[position as usize], buffers)
    }

    fn find_replaced(&self, position: u32) -> Option<(&SegmentView, u32)> {
        self.source.find_replaced(*self.ordinals.get(position as usize)?)
    }
}

impl Analysis {
    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Relaxed) || self.tables.exceeds_memory_limit()
    }

    /// Adds the documents of `source` at `ordinals` under `keys`, on the calling thread. With a
    /// `dictionary`, it also compresses them. Every `builder` has the same text and columns.
    pub fn add_documents(
        &self,
        builder: SegmentBuilder,
        (source, ordinals): (&impl DocumentSource, &[u32]),
        keys: Vec<u32>,
        dictionary: Option<&Arc<Dictionary>>,
    ) {
        if keys.is_empty() {
            return;
        }
        let source = &SelectedDocuments { source, ordinals };
        let Some(runs) = self.add_values(builder, source, &keys) else {
            return self.is_abandoned.store(true, Relaxed);
        };
        let compressed = dictionary.map(|it| compress_documents(builder, source, it));
        self.chunks.lock().push(AnalyzedChunk { keys, runs, compressed });
    }

    /// Adds the column entries of `source`, and returns its terms. Returns `None` at a memory limit.
    fn add_values(
        &self,
        SegmentBuilder { files, schema, primary_key, .. }: SegmentBuilder,
        source: &impl DocumentSource,
        keys: &[u32],
    ) -> Option<Vec<TextRun>> {
        let max_run_bytes = files.limits.max_build_bytes * RUN_BYTES_PER_BUILD_BYTE;
        let mut text = TextBuilder::new(&schema.settings, &schema.tokenizer);
        let scalars = ScalarRules::new(&schema.settings, primary_key);
        let (buffers, mut runs, mut position) = (&mut ReadBuffers::default(), Vec::new(), 0);
        while position < keys.len() {
            if self.is_abandoned() || self.run_bytes.load(Relaxed) > max_run_bytes {
                return None;
            }
            // A run has one writer, whose flattener numbers the paths.
            let mut columns = self.tables.create_writer(&schema.settings);
            while position < keys.len()
                && !columns.is_full()
                && text.count_occurrences() < MAX_CHUNK_OCCURRENCE_COUNT
            {
                yield_periodically(position);
                let document = source.read_document(position as u32, buffers);
                if document.len() > LARGE_DOCUMENT_BYTES {
                    return None;
                }
                tokenize_document(
                    (&mut text, scalars),
                    columns.add_document(keys[position], document),
                );
                position += 1;
            }
            columns.finish_writing();
            let run = text.take_run();
            self.run_bytes.fetch_add(run.estimate_heap_bytes(), Relaxed);
            runs.push(run);
        }
        Some(runs)
    }

    /// Returns the chunks by ascending key, which is the order of the ordinals in most feeds.
    fn take_chunks(&mut self) -> Vec<AnalyzedChunk> {
        let mut chunks = std::mem::take(self.chunks.get_mut());
        chunks.sort_unstable_by_key(|chunk| chunk.keys[0]);
        chunks
    }
}

fn compress_documents(
    builder: SegmentBuilder,
    source: &impl DocumentSource,
    dictionary: &Arc<Dictionary>,
) -> CompressedDocuments {
    let (mut bytes, mut records) =
        (Vec::new(), Vec::with_capacity(source.document_count() as usize));
    let length = source.estimate_document_count(CHUNK_BYTES);
    for positions in split_range(0..source.document_count(), length) {
        let (chunk, entries) =
            encode_chunk(builder, (source, positions), Some(dictionary), |_| None);
        for (entry, body) in entries.into_iter().zip(chunk.iterate_bodies()) {
            records.push((entry, bytes.len() as u32..(bytes.len() + body.len()) as u32));
            bytes.extend_from_slice(body);
        }
    }
    bytes.shrink_to_fit();
    CompressedDocuments { dictionary: dictionary.clone(), bytes, records }
}

impl SegmentBuilder<'_> {
    /// Has the result of [`Self::build_segment`]. `get_key` returns the key under which `analysis` has
    /// the document at an ordinal, if it has that document at all. No two ordinals have the same key.
    pub fn build_analyzed_segment(
        self,
        source: &impl DocumentSource,
        mut analysis: Analysis,
        get_key: impl Fn(u32) -> Option<u32>,
    ) -> io::Result<SegmentView> {
        let (document_count, chunks) = (source.document_count(), analysis.take_chunks());
        let keys = chunks.iter().flat_map(|chunk| &chunk.keys);
        let mut ordinals_by_key =
            vec![OrdinalMap::DELETED; keys.clone().max().map_or(0, |&key| key as usize + 1)];
        for ordinal in 0..document_count {
            if let Some(entry) =
                get_key(ordinal).and_then(|key| ordinals_by_key.get_mut(key as usize))
            {
                *entry = ordinal;
            }
        }
        let mut ordinal_map = Vec::from_iter(keys.map(|&key| ordinals_by_key[key as usize]));
        let mut is_analyzed = vec![false; document_count as usize];
        for &ordinal in ordinal_map.iter().filter(|&&ordinal| ordinal != OrdinalMap::DELETED) {
            is_analyzed[ordinal as usize] = true;
        }
        let missing = Vec::from_iter((0..document_count).filter(|&it| !is_analyzed[it as usize]));

        // Sorting the terms of a dropped document costs as much as the analysis of another saves.
        let is_useful = 2 * (document_count as usize - missing.len()) > ordinal_map.len();
        let mut rest = Analysis {
            run_bytes: analysis.run_bytes.load(Relaxed).into(),
            is_abandoned: (analysis.is_abandoned() || !is_useful).into(),
            ..Analysis::default()
        };
        let chunk_length = source.estimate_document_count(ANALYZED_CHUNK_BYTES) as usize;
        let Ok(_) = map_in_parallel(missing.chunks(chunk_length).collect(), |ordinals| {
            rest.add_documents(self, (source, ordinals), ordinals.to_vec(), None);
            Ok::<_, Infallible>(())
        });
        if rest.is_abandoned() {
            drop((chunks, analysis, rest));
            return self.build_segment(source);
        }

        let (mut runs, mut compressed_chunks) = (Vec::new(), Vec::new());
        for chunk in chunks {
            runs.extend(chunk.runs);
            compressed_chunks.extend(chunk.compressed.map(|documents| (documents, chunk.keys)));
        }
        runs.extend(rest.take_chunks().into_iter().flat_map(|chunk| chunk.runs));
        ordinal_map.extend(missing);
        let expected_bytes = estimate_section_bytes(source);
        let (ordinals_by_key, settings) = (&ordinals_by_key, &self.schema.settings);
        let mut tables = analysis.tables.assign_ordinals(settings, ordinals_by_key);
        tables.extend(rest.tables.assign_ordinals(settings, &Vec::from_iter(0..document_count)));
        let write_text = move || {
            self.write_section(expected_bytes, |writer| {
                write_reordered_text(&runs, document_count, Some(&ordinal_map), writer)
            })
        };
        let write_columns = move || {
            self.write_section(expected_bytes, |writer| {
                MappedTable::write_section(writer, (self.files, settings), &tables, document_count)
            })
        };
        let write_documents = move || {
            let dictionary = self.dictionary.select_dictionary(source, &self.files.limits);
            let mut records = vec![None; document_count as usize];
            for (documents, keys) in &compressed_chunks {
                if dictionary.as_ref().is_some_and(|it| Arc::ptr_eq(it, &documents.dictionary)) {
                    for (&key, record) in keys.iter().zip(&documents.records) {
                        // `OrdinalMap::DELETED` is out of bounds.
                        if let Some(entry) = records.get_mut(ordinals_by_key[key as usize] as usize)
                        {
                            *entry = Some((&documents.bytes, record));
                        }
                    }
                }
            }
            let find_compressed = |ordinal: u32| {
                let (bytes, (entry, range)) = records[ordinal as usize]?;
                Some((*entry, &bytes[range.start as usize..range.end as usize]))
            };
            self.write_section(expected_bytes, |writer| {
                write_documents(self, source, dictionary.as_ref(), find_compressed, writer)
            })
        };
        self.assemble_segment(source, write_documents, write_text, write_columns)
    }
}
