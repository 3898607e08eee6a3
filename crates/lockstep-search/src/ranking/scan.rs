//! Enumerates, in batches of ascending ordinals, the documents that satisfy a conjunction of
//! clauses and a filter.
//!
//! The smallest clause, or the filter if it is smaller, produces the candidates. The others are
//! probed, which decodes only the blocks that a candidate falls into. Batches start small, because
//! most scans end early, and grow geometrically.

use croaring::Bitmap;
use lockstep_index::filter::SegmentFilter;
use lockstep_index::text::BLOCK_LENGTH;

use super::batch::{Batch, MAX_BATCH_LENGTH};
use super::clauses::{Clause, Conjunction};
use super::sources::{Postings, Source, SourceSet};

/// A filter is read and joined, instead of probed, if it is at most this much larger than a batch.
const FILTER_PROBE_COST: u64 = 8;

/// Batches with fewer results than this grow faster.
const SMALL_RESULT_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct DocumentFilter<'a> {
    pub documents: &'a Bitmap,
    pub document_count: u64,
    /// Conditions that members of `documents` must also satisfy. Only a [`Scan`] applies them.
    pub deferred: Option<&'a SegmentFilter<'a>>,
}

#[derive(Clone, Copy)]
struct Cursor {
    /// No earlier block contains an ordinal of the current batch or a later one.
    block: usize,
    decoded_block: usize,
    decoded_length: usize,
}

#[derive(Default)]
struct Cursors {
    cursors: Vec<Cursor>,
    blocks: Vec<[u32; BLOCK_LENGTH]>,
}

impl Cursors {
    #[inline]
    fn read_block<'a>(
        &'a mut self,
        set: &'a SourceSet<'_>,
        index: usize,
        block: usize,
    ) -> &'a [u32] {
        let source = &set.sources[index];
        match source.postings {
            Postings::Decoded(offset) => {
                &set.decoded_ordinals[source.get_decoded_block(offset, block)]
            }
            Postings::List(list) => {
                let cursor = &mut self.cursors[index];
                if cursor.decoded_block != block {
                    (cursor.decoded_block, cursor.decoded_length) =
                        (block, list.decode_ordinals(block, &mut self.blocks[index]));
                }
                &self.blocks[index][..cursor.decoded_length]
            }
        }
    }

    /// Advances the cursor of source `index` to the first block that may contain `ordinal`.
    #[inline]
    fn advance_cursor(&mut self, set: &SourceSet<'_>, index: usize, ordinal: u32) -> usize {
        let cursor = &mut self.cursors[index];
        cursor.block = find_block(set, &set.sources[index], cursor.block, ordinal);
        cursor.block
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

/// Memory that successive scans reuse.
#[derive(Default)]
pub(super) struct ScanBuffers {
    batch: Batch,
    cursors: Cursors,
    is_matched: Vec<bool>,
}

pub(super) struct Scan<'a> {
    set: &'a SourceSet<'a>,
    filter: DocumentFilter<'a>,
    pub batch: &'a mut Batch,
    cursors: &'a mut Cursors,
    is_matched: &'a mut Vec<bool>,
    /// The first ordinal that no batch has covered.
    pub next_ordinal: u32,
    target_length: usize,
}

impl<'a> Scan<'a> {
    /// The first batch starts from about `initial_length` candidates.
    pub fn new(
        set: &'a SourceSet<'a>,
        filter: DocumentFilter<'a>,
        buffers: &'a mut ScanBuffers,
        initial_length: usize,
    ) -> Self {
        let ScanBuffers { batch, cursors, is_matched } = buffers;
        cursors.cursors.clear();
        cursors.cursors.resize(
            set.sources.len(),
            Cursor { block: 0, decoded_block: usize::MAX, decoded_length: 0 },
        );
        if cursors.blocks.len() < set.sources.len() {
            cursors.blocks.resize(set.sources.len(), [0; BLOCK_LENGTH]);
        }
        Self {
            set,
            filter,
            batch,
            cursors,
            is_matched,
            next_ordinal: 0,
            target_length: initial_length.clamp(1, MAX_BATCH_LENGTH / 2),
        }
    }

    /// Replaces the batch by the next one, which may be empty. Returns `false` at the end of the
    /// segment. `conjunction` may change between calls.
    pub fn advance_batch(&mut self, conjunction: &mut Conjunction) -> bool {
        let document_count = self.set.text.get_document_count();
        let driver_count = conjunction.get_max_document_count().min(self.filter.document_count);
        if self.next_ordinal >= document_count || driver_count == 0 {
            return false;
        }
        let width = (self.target_length as u64 * u64::from(document_count)).div_ceil(driver_count);

        let (start, end) = (
            self.next_ordinal,
            (u64::from(self.next_ordinal) + width).min(document_count.into()) as u32,
        );

        let mut needs_filter = self.filter.document_count < u64::from(document_count);
        conjunction.sort_clauses();
        let mut clauses = &mut conjunction.clauses[..];
        self.batch.edit_ordinals().clear();
        if needs_filter && self.filter.document_count < clauses[0].occurrence_count {
            visit_filter_blocks(self.filter.documents, start, end, |block| {
                self.batch.edit_ordinals().extend_from_slice(block)
            });
            needs_filter = false;
        } else {
            self.read_clause(&clauses[0], start, end);
            clauses = &mut clauses[1..];
        }
        // Clustered postings can put far more candidates in the range than the average predicts.
        self.next_ordinal =
            self.batch.get_ordinals().get(self.target_length * 2).copied().unwrap_or(end);
        self.batch.edit_ordinals().truncate(self.target_length * 2);
        if self.batch.get_ordinals().is_empty() {
            return true;
        }

        for clause in
            clauses.iter_mut().filter(|clause| !conjunction.is_optional || clause.is_selective())
        {
            if needs_filter && self.filter.document_count < clause.occurrence_count {
                self.apply_filter();
                needs_filter = false;
            }
            self.apply_clause(clause);
        }
        if needs_filter {
            self.apply_filter();
        }
        if let Some(deferred) = self.filter.deferred {
            deferred.retain_matches(self.batch.edit_ordinals());
        }
        let growth = if self.batch.get_ordinals().len() < SMALL_RESULT_COUNT { 4 } else { 2 };
        self.target_length = (self.target_length * growth).min(MAX_BATCH_LENGTH / 2);
        true
    }

    fn read_clause(&mut self, clause: &Clause, start: u32, end: u32) {
        let ordinals = self.batch.edit_ordinals();

        for index in clause.sources.iter().map(|&index| index as usize) {
            for block in self.cursors.advance_cursor(self.set, index, start)
                ..self.set.sources[index].get_block_count()
            {
                let mut block = self.cursors.read_block(self.set, index, block);
                if block[0] < start {
                    block = &block[block.partition_point(|&ordinal| ordinal < start)..];
                }
                if block[block.len() - 1] >= end {
                    ordinals.extend_from_slice(
                        &block[..block.partition_point(|&ordinal| ordinal < end)],
                    );
                    break;
                }
                ordinals.extend_from_slice(block);
            }
        }
        self.batch.normalize_ordinals(start);
    }

    fn apply_clause(&mut self, clause: &mut Clause) {
        let candidate_count = self.batch.get_ordinals().len();
        self.is_matched.clear();
        self.is_matched.resize(candidate_count, false);
        for &index in &clause.sources {
            join_source(self.set, self.cursors, self.batch, index as usize, |candidate, _, _| {
                self.is_matched[candidate] = true
            });
        }
        self.batch.retain_candidates(|index, _| self.is_matched[index]);
        clause.record_probe(candidate_count, self.batch.get_ordinals().len());
    }

    fn apply_filter(&mut self) {
        let ordinals = self.batch.get_ordinals();
        let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) else { return };
        let expected_count = self.filter.document_count * u64::from(last - first)
            / u64::from(self.set.text.get_document_count());
        if expected_count + BLOCK_LENGTH as u64 > ordinals.len() as u64 * FILTER_PROBE_COST {
            return self
                .batch
                .retain_candidates(|_, ordinal| self.filter.documents.contains(ordinal));
        }
        self.is_matched.clear();
        self.is_matched.resize(ordinals.len(), false);
        let mut next_candidate = 0;
        visit_filter_blocks(self.filter.documents, first, last + 1, |block| {
            next_candidate = self.batch.join_block(next_candidate, block, |candidate, _| {
                self.is_matched[candidate] = true
            });
        });
        self.batch.retain_candidates(|index, _| self.is_matched[index]);
    }

    /// Calls `visit(candidate index, slot index)` for each occurrence of source `index` in the batch.
    #[inline]
    pub fn visit_occurrences(&mut self, index: u32, mut visit: impl FnMut(usize, u32)) {
        let set = self.set;
        match set.sources[index as usize].postings {
            Postings::Decoded(start) => join_source(
                set,
                self.cursors,
                self.batch,
                index as usize,
                |candidate, block, offset| {
                    visit(
                        candidate,
                        set.decoded_slot_indexes[start + block * BLOCK_LENGTH + offset],
                    );
                },
            ),
            Postings::List(list) => join_source(
                set,
                self.cursors,
                self.batch,
                index as usize,
                |candidate, block, offset| {
                    visit(candidate, list.get_slot_index(block, offset));
                },
            ),
        }
    }
}

/// Calls `visit(candidate index, block, offset in block)` for each occurrence of source `index` in
/// `batch`.
#[inline]
fn join_source(
    set: &SourceSet<'_>,
    cursors: &mut Cursors,
    batch: &mut Batch,
    index: usize,
    mut visit: impl FnMut(usize, usize, usize),
) {
    let Some(&first_ordinal) = batch.get_ordinals().first() else { return };
    let source = &set.sources[index];
    let mut block = cursors.advance_cursor(set, index, first_ordinal);
    let mut next_candidate = 0;
    while block < source.get_block_count() {
        let ordinals = cursors.read_block(set, index, block);
        next_candidate = batch.join_block(next_candidate, ordinals, |candidate, offset| {
            visit(candidate, block, offset)
        });
        let Some(&ordinal) = batch.get_ordinals().get(next_candidate) else { return };
        block = find_block(set, source, block + 1, ordinal);
    }
}

/// Calls `visit` with the members of `documents` in `start..end`, in blocks that are not empty.
fn visit_filter_blocks(documents: &Bitmap, start: u32, end: u32, mut visit: impl FnMut(&[u32])) {
    let mut cursor = documents.cursor();
    cursor.reset_at_or_after(start);
    let mut block = [0; BLOCK_LENGTH];
    while cursor.current().is_some_and(|ordinal| ordinal < end) {
        let length = cursor.read_many(&mut block);
        visit(&block[..block[..length].partition_point(|&ordinal| ordinal < end)]);
    }
}
