//! Tokenizes the documents of a build in steps of bounded memory, however their sizes vary.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;

use parking_lot::Mutex;

use crate::parallel::{map_in_parallel, split_range, yield_periodically};
use crate::scalars::ScalarRules;
use crate::segment::{DocumentSource, ReadBuffers, SegmentBuilder};
use crate::text::{TextBuilder, TextRun};
use crate::{FlatDocument, Flattener};

/// Bounds on the JSON that one thread is expected to tokenize at a time. Its terms should fit in
/// the L2 cache.
const MIN_CHUNK_BYTES: usize = 256 << 10;
const MAX_CHUNK_BYTES: usize = 1 << 20;

/// A chunk ends early at this many occurrences, which is several times those of ordinary text.
pub(super) const MAX_CHUNK_OCCURRENCE_COUNT: usize = 1 << 20;

/// A document above this size is a chunk of its own, and weighs one for each multiple of it.
pub(super) const LARGE_DOCUMENT_BYTES: usize = 512 << 10;

/// The weight of the chunks of one step.
const MAX_STEP_WEIGHT: usize = 32;

enum Chunk {
    Pending { ordinals: Range<u32>, weight: usize },
    Tokenized(Box<TextRun>),
}

/// The chunks that have not been returned yet, in order.
pub(super) struct ChunkQueue<'a> {
    chunks: VecDeque<Chunk>,
    /// Their buffers have the capacity for a chunk, and are in the cache.
    idle_builders: Mutex<Vec<TextBuilder<'a>>>,
}

fn create_chunks(ordinals: Range<u32>, length: u32) -> impl Iterator<Item = Chunk> {
    split_range(ordinals, length).into_iter().map(|ordinals| Chunk::Pending { ordinals, weight: 1 })
}

impl<'a> ChunkQueue<'a> {
    pub fn new(source: &impl DocumentSource) -> Self {
        let min_length = source.estimate_document_count(MIN_CHUNK_BYTES);
        let max_length = min_length * (MAX_CHUNK_BYTES / MIN_CHUNK_BYTES) as u32;
        let length = (source.document_count() / 16).clamp(min_length, max_length);
        let chunks = create_chunks(0..source.document_count(), length).collect();
        Self { chunks, idle_builders: Mutex::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Runs one step, and returns the runs that no pending chunk precedes.
    pub fn tokenize_chunks(
        &mut self,
        SegmentBuilder { schema, primary_key, .. }: SegmentBuilder<'a>,
        source: &impl DocumentSource,
    ) -> Vec<TextRun> {
        // Tokenized chunks weigh too, which bounds those that wait for an earlier one.
        let mut step_weight = 0;
        let fitting = self.chunks.iter().take_while(|chunk| {
            step_weight += if let Chunk::Pending { weight, .. } = chunk { *weight } else { 1 };
            step_weight <= MAX_STEP_WEIGHT
        });
        let step = Vec::from_iter(self.chunks.drain(..fitting.count().max(1)));
        let Ok(results) = map_in_parallel(step, |chunk| {
            Ok::<_, Infallible>(match chunk {
                Chunk::Pending { ordinals, weight } => {
                    let idle_builder = self.idle_builders.lock().pop();
                    let mut builder = idle_builder
                        .unwrap_or_else(|| TextBuilder::new(&schema.settings, &schema.tokenizer));
                    let scalars = ScalarRules::new(&schema.settings, primary_key);
                    let chunks = tokenize_chunk((&mut builder, scalars), source, ordinals, weight);
                    self.idle_builders.lock().extend((weight == 1).then_some(builder));
                    chunks
                }
                tokenized => vec![tokenized],
            })
        });
        results.into_iter().flatten().rev().for_each(|chunk| self.chunks.push_front(chunk));
        let mut runs = Vec::new();
        while let Some(Chunk::Tokenized(run)) =
            self.chunks.pop_front_if(|chunk| matches!(chunk, Chunk::Tokenized(_)))
        {
            runs.push(*run);
        }
        runs
    }
}

#[inline]
pub(super) fn tokenize_document(
    (builder, scalars): (&mut TextBuilder, Option<ScalarRules>),
    document: FlatDocument,
) {
    let values = document.iter();
    builder
        .add_document(values.filter(|it| !scalars.is_some_and(|rules| rules.contains_value(it))));
}

/// Tokenizes a prefix of `ordinals`, and returns it with new chunks for the rest.
fn tokenize_chunk(
    (builder, scalars): (&mut TextBuilder, Option<ScalarRules>),
    source: &impl DocumentSource,
    ordinals: Range<u32>,
    weight: usize,
) -> Vec<Chunk> {
    let (mut flattener, buffers) = (Flattener::new(), &mut ReadBuffers::default());
    let (mut end, mut large_chunk) = (ordinals.start, None);
    while end < ordinals.end && builder.count_occurrences() < MAX_CHUNK_OCCURRENCE_COUNT {
        yield_periodically(end as usize);
        let document = source.read_document(end, buffers);
        let document_weight = document.len().div_ceil(LARGE_DOCUMENT_BYTES);
        if document_weight > weight {
            large_chunk = Some(Chunk::Pending { ordinals: end..end + 1, weight: document_weight });
            break;
        }
        tokenize_document((builder, scalars), flattener.flatten(document));
        end += 1;
    }
    let rest = end + u32::from(large_chunk.is_some())..ordinals.end;
    // The rest is divided among the threads, in chunks no shorter than the one that was full.
    let length = (end - ordinals.start).max(rest.len().div_ceil(MAX_STEP_WEIGHT) as u32).max(1);
    let run = (end > ordinals.start).then(|| Chunk::Tokenized(Box::new(builder.take_run())));
    run.into_iter().chain(large_chunk).chain(create_chunks(rest, length)).collect()
}
