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
use super::cursors::Cursors;
use super::sources::{Postings, SourceSet};

/// A filter is read and joined, instead of probed, if it is at most this much larger than a batch.
const FILTER_PROBE_COST: u64 = 8;

/// A flat filter precedes the clauses if it excludes more than one in this many documents.
const EARLY_FILTER_RATIO: u64 = 8;

/// Batches with fewer results than this grow faster.
const SMALL_RESULT_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct DocumentFilter<'a> {
    pub documents: &'a Bitmap,
    pub document_count: u64,
    /// `documents` as a flat array of bits, if that is available.
    pub words: Option<&'a [u64]>,
    /// Conditions that members of `documents` must also satisfy. Only a [`Scan`] applies them.
    pub deferred: Option<&'a SegmentFilter<'a>>,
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
    /// May be narrowed between batches.
    pub filter: DocumentFilter<'a>,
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
        cursors.reset_cursors(set.sources.len());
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
        if let Some(words) = self.filter.words {
            // A bulk task can delete long runs of documents.
            let empty_word_count =
                words.iter().skip(self.next_ordinal as usize / 64).position(|&word| word != 0);
            let Some(empty_word_count) = empty_word_count else { return false };
            self.next_ordinal =
                self.next_ordinal.max((self.next_ordinal / 64 + empty_word_count as u32) * 64);
        }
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
            let excluded_count = u64::from(document_count) - self.filter.document_count;
            if self.filter.words.is_some()
                && excluded_count * EARLY_FILTER_RATIO > u64::from(document_count)
            {
                self.apply_filter();
                needs_filter = false;
            }
            self.batch.normalize_ordinals(start);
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

    /// Appends the ordinals of `clause` in `start..end` to the batch, unsorted.
    fn read_clause(&mut self, clause: &Clause, start: u32, end: u32) {
        let ordinals = self.batch.edit_ordinals();

        self.cursors.request_range(self.set, &clause.sources, start..end);
        self.cursors.visit_blocks(self.set, false, |_, mut block| {
            if block[0] < start {
                block = &block[block.partition_point(|&ordinal| ordinal < start)..];
            }
            if block.last() >= Some(&end) {
                block = &block[..block.partition_point(|&ordinal| ordinal < end)];
            }
            ordinals.extend_from_slice(block);
        });
    }

    fn apply_clause(&mut self, clause: &mut Clause) {
        let candidate_count = self.batch.get_ordinals().len();
        self.is_matched.clear();
        self.is_matched.resize(candidate_count, false);
        self.cursors.request_candidates(self.set, &clause.sources, self.batch);
        self.cursors.visit_blocks(self.set, false, |request, block| {
            self.batch.join_block(request.first_candidate as usize, block, |candidate, _| {
                self.is_matched[candidate] = true
            });
        });
        self.batch.retain_candidates(|index, _| self.is_matched[index]);
        clause.record_probe(candidate_count, self.batch.get_ordinals().len());
    }

    fn apply_filter(&mut self) {
        if let Some(words) = self.filter.words {
            return self.batch.retain_candidates(|_, ordinal| {
                words.get(ordinal as usize / 64).unwrap_or(&0) >> (ordinal % 64) & 1 != 0
            });
        }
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
            next_candidate = self.batch.find_candidate(next_candidate, block[0]);
            self.batch.join_block(next_candidate, block, |candidate, _| {
                self.is_matched[candidate] = true
            });
        });
        self.batch.retain_candidates(|index, _| self.is_matched[index]);
    }

    /// Calls `visit(source, candidate index, slot index)` for each occurrence of a candidate, in the
    /// order of `sources`.
    #[inline]
    pub fn visit_occurrences(&mut self, sources: &[u32], mut visit: impl FnMut(u32, usize, u32)) {
        let set = self.set;
        self.cursors.request_candidates(set, sources, self.batch);
        self.cursors.visit_blocks(set, true, |request, ordinals| {
            let (postings, block) =
                (&set.sources[request.source as usize].postings, request.block as usize);
            self.batch.join_block(
                request.first_candidate as usize,
                ordinals,
                |candidate, offset| {
                    let slot_index = match postings {
                        Postings::Decoded(start) => {
                            set.decoded_slot_indexes[start + block * BLOCK_LENGTH + offset]
                        }
                        Postings::List(list) => list.get_slot_index(block, offset),
                    };
                    visit(request.source, candidate, slot_index);
                },
            );
        });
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
