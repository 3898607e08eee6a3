//! Reads the blocks of several sources that a batch needs.
//!
//! A cache miss that overlaps with others costs a small fraction of one that is waited for. So the
//! blocks of all sources are listed first, and then read while later ones are prefetched.

use std::ops::Range;

use lockstep_index::text::BLOCK_LENGTH;

use super::batch::Batch;
use super::sources::{Postings, Source, SourceSet};

/// The number of blocks between the one being prefetched and the one being read.
const PREFETCH_DISTANCE: usize = 24;

/// At most this many block headers are prefetched for each candidate that probes a list.
const PREFETCHED_HEADERS_PER_CANDIDATE: usize = 32;

#[derive(Clone, Copy)]
struct Cursor {
    /// No earlier block contains an ordinal of the current batch or a later one.
    block: usize,
    decoded_block: usize,
    decoded_length: usize,
}

#[derive(Clone, Copy)]
pub(super) struct BlockRequest {
    pub source: u32,
    pub block: u32,
    /// The first candidate that may occur in the block.
    pub first_candidate: u32,
}

#[derive(Default)]
pub(super) struct Cursors {
    cursors: Vec<Cursor>,
    decoded_blocks: Vec<[u32; BLOCK_LENGTH]>,
    requests: Vec<BlockRequest>,
}

impl Cursors {
    pub fn reset_cursors(&mut self, source_count: usize) {
        self.cursors.clear();
        self.cursors.resize(
            source_count,
            Cursor { block: 0, decoded_block: usize::MAX, decoded_length: 0 },
        );
        if self.decoded_blocks.len() < source_count {
            self.decoded_blocks.resize(source_count, [0; BLOCK_LENGTH]);
        }
    }

    /// Requests the blocks of `sources` that may contain one of `ordinals`.
    pub fn request_range(&mut self, set: &SourceSet<'_>, sources: &[u32], ordinals: Range<u32>) {
        self.prefetch_headers(set, sources, ordinals.end, usize::MAX);
        for &index in sources {
            let source = &set.sources[index as usize];
            for block in self.advance_cursor(set, index, ordinals.start)..source.get_block_count() {
                self.requests.push(BlockRequest {
                    source: index,
                    block: block as u32,
                    first_candidate: 0,
                });
                if set.get_last_ordinal(source, block) >= ordinals.end {
                    break;
                }
            }
        }
    }

    /// Requests the blocks of `sources` that may contain a candidate of `batch`.
    pub fn request_candidates(&mut self, set: &SourceSet<'_>, sources: &[u32], batch: &Batch) {
        let ordinals = batch.get_ordinals();
        let Some(&last_ordinal) = ordinals.last() else { return };
        self.prefetch_headers(
            set,
            sources,
            last_ordinal,
            ordinals.len() * PREFETCHED_HEADERS_PER_CANDIDATE,
        );
        for &index in sources {
            let source = &set.sources[index as usize];
            let (mut block, mut candidate) = (self.advance_cursor(set, index, ordinals[0]), 0);
            while block < source.get_block_count() {
                self.requests.push(BlockRequest {
                    source: index,
                    block: block as u32,
                    first_candidate: candidate as u32,
                });
                // A document that ends this block may continue in the next.
                candidate = batch.find_candidate(candidate, set.get_last_ordinal(source, block));
                let Some(&ordinal) = ordinals.get(candidate) else { break };
                block = find_block(set, source, block + 1, ordinal);
            }
        }
    }

    /// Prefetches up to `max_count` headers of each list, before the one where `end_ordinal` would
    /// be if ordinals were uniform.
    fn prefetch_headers(
        &self,
        set: &SourceSet<'_>,
        sources: &[u32],
        end_ordinal: u32,
        max_count: usize,
    ) {
        let fraction = end_ordinal as f32 / set.text.get_document_count() as f32;
        for index in sources.iter().map(|&index| index as usize) {
            if let Postings::List(list) = &set.sources[index].postings {
                let end = (list.get_block_count() as f32 * fraction) as usize + 4;
                list.prefetch_headers(
                    self.cursors[index].block.max(end.saturating_sub(max_count))..end,
                );
            }
        }
    }

    #[inline]
    fn advance_cursor(&mut self, set: &SourceSet<'_>, index: u32, ordinal: u32) -> usize {
        let cursor = &mut self.cursors[index as usize];
        cursor.block = find_block(set, &set.sources[index as usize], cursor.block, ordinal);
        cursor.block
    }

    /// Calls `visit` with each requested block and its ordinals, in the order of the requests.
    #[inline]
    pub fn visit_blocks(
        &mut self,
        set: &SourceSet<'_>,
        needs_slots: bool,
        mut visit: impl FnMut(BlockRequest, &[u32]),
    ) {
        let prefetch_block = |request: &BlockRequest| {
            if let Postings::List(list) = &set.sources[request.source as usize].postings {
                list.prefetch_block(request.block as usize, needs_slots);
            }
        };
        self.requests.iter().take(PREFETCH_DISTANCE).for_each(prefetch_block);
        for (number, &request) in self.requests.iter().enumerate() {
            self.requests.get(number + PREFETCH_DISTANCE).map(prefetch_block);
            let (index, block) = (request.source as usize, request.block as usize);
            let ordinals = match &set.sources[index].postings {
                &Postings::Decoded(offset) => {
                    &set.decoded_ordinals[set.sources[index].get_decoded_block(offset, block)]
                }
                Postings::List(list) => {
                    let cursor = &mut self.cursors[index];
                    if cursor.decoded_block != block {
                        cursor.decoded_block = block;
                        cursor.decoded_length =
                            list.decode_ordinals(block, &mut self.decoded_blocks[index]);
                    }
                    &self.decoded_blocks[index][..cursor.decoded_length]
                }
            };
            visit(request, ordinals);
        }
        self.requests.clear();
    }
}

/// The first block from `start` on whose last ordinal is at least `ordinal`, by galloping search.
#[inline]
fn find_block(set: &SourceSet<'_>, source: &Source<'_>, mut start: usize, ordinal: u32) -> usize {
    let block_count = source.get_block_count();
    let is_before = |block| block < block_count && set.get_last_ordinal(source, block) < ordinal;
    let mut step = 1;
    while is_before(start + step - 1) {
        start += step;
        step *= 2;
    }
    while step > 1 {
        step /= 2;
        start = std::hint::select_unpredictable(is_before(start + step - 1), start + step, start);
    }
    start
}
