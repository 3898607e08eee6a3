//! Enumerates, in batches of ascending ordinals, the documents that satisfy a conjunction of
//! clauses and a filter.
//!
//! The smallest clause, or the filter if it is smaller, produces the candidates, and the others are
//! joined with them. Batches start small, because most scans end early, and grow geometrically.

use std::ops::Range;

use croaring::Bitmap;
use lockstep_index::filter::SegmentFilter;
use lockstep_index::text::{append_set_bits, flag_set_bits, locate_values, retain_values};

use super::batch::Batch;
use super::clauses::{Clause, Conjunction};
use super::join::Joiner;
use super::sources::SourceSet;

/// The arrays of a batch should fit in the level 2 cache.
const MAX_TARGET_LENGTH: usize = 4096;

/// A driver with a bitset is not decoded, so only the candidates that it yields must fit.
const MAX_DENSE_TARGET_LENGTH: usize = 16384;
const MAX_DENSE_RANGE_LENGTH: u32 = 1 << 19;

/// Once candidates are sparser than one in this many documents, testing them in a bitset reads
/// less of it than an intersection.
const MAX_INTERSECTED_SPARSITY: usize = 384;

const FILTER_CHUNK_LENGTH: usize = 256;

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
    /// Conditions that members of `documents` must also satisfy. A [`Scan`] applies them.
    pub deferred: Option<&'a SegmentFilter<'a>>,
}

/// Memory that successive scans reuse.
#[derive(Default)]
pub(super) struct ScanBuffers {
    batch: Batch,
    joiner: Joiner,
    filter_members: Vec<u32>,
    joined: Vec<u32>,
    random_state: u64,
}

pub(super) struct Scan<'a> {
    set: &'a SourceSet<'a>,
    /// May be narrowed between batches.
    pub filter: DocumentFilter<'a>,
    pub batch: &'a mut Batch,
    joiner: &'a mut Joiner,
    filter_members: &'a mut Vec<u32>,
    joined: &'a mut Vec<u32>,
    random_state: &'a mut u64,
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
        let ScanBuffers { batch, joiner, filter_members, joined, random_state } = buffers;
        Self {
            set,
            filter,
            batch,
            joiner,
            filter_members,
            joined,
            random_state,
            next_ordinal: 0,
            target_length: initial_length.clamp(1, MAX_TARGET_LENGTH),
        }
    }

    /// Replaces the batch by the next one, which may be empty. Returns `false` at the end of the
    /// segment. `conjunction` may change between calls.
    pub fn advance_batch(&mut self, conjunction: &mut Conjunction) -> bool {
        let document_count = self.set.text.get_document_count();
        let driver_count = conjunction.get_max_document_count().min(self.filter.document_count);
        // A bulk task can delete long runs of documents.
        if let Some(words) = self.filter.words
            && words.get(self.next_ordinal as usize / 64).is_none_or(|&word| word == 0)
        {
            let mut cursor = self.filter.documents.cursor();
            cursor.reset_at_or_after(self.next_ordinal);
            let Some(ordinal) = cursor.current() else { return false };
            self.next_ordinal = self.next_ordinal.max(ordinal / 64 * 64);
        }
        if self.next_ordinal >= document_count || driver_count == 0 {
            return false;
        }
        conjunction.clauses.iter_mut().for_each(|clause| clause.resolve_bitset(self.set));
        conjunction.sort_clauses();
        let mut clauses = &mut conjunction.clauses[..];
        let mut needs_filter = self.filter.document_count < u64::from(document_count);
        let is_filter_driver =
            needs_filter && self.filter.document_count < clauses[0].occurrence_count;
        let is_dense = !is_filter_driver && clauses[0].get_dense().is_some();
        let (max_length, max_width) = if is_dense {
            (MAX_DENSE_TARGET_LENGTH, MAX_DENSE_RANGE_LENGTH)
        } else {
            (MAX_TARGET_LENGTH, document_count)
        };
        self.target_length = self.target_length.min(max_length);
        let width = (self.target_length as u64 * u64::from(document_count))
            .div_ceil(driver_count)
            .min(max_width.into()) as u32;
        let start = self.next_ordinal;
        self.joiner.range = start..start.saturating_add(width).min(document_count);

        self.batch.ordinals.clear();
        if is_filter_driver {
            self.read_filter();
            needs_filter = false;
        } else {
            let applied_count = if is_dense {
                self.read_bitsets(clauses)
            } else {
                self.joiner.work = 0;
                self.joiner.read_clause(self.set, &clauses[0], self.target_length, self.batch);
                clauses[0].record_work(self.set, self.joiner.work, self.random_state);
                1
            };
            let excluded_count = u64::from(document_count) - self.filter.document_count;
            if self.filter.words.is_some()
                && excluded_count * EARLY_FILTER_RATIO > u64::from(document_count)
            {
                self.apply_filter();
                needs_filter = false;
            }
            clauses = &mut clauses[applied_count..];
        }
        self.next_ordinal = self.joiner.range.end;

        for clause in
            clauses.iter_mut().filter(|clause| !conjunction.is_optional || clause.is_selective())
        {
            if needs_filter && self.filter.document_count < clause.occurrence_count {
                self.apply_filter();
                needs_filter = false;
            }
            self.batch.clear_flags();
            self.apply_clause(clause);
        }
        if needs_filter {
            self.apply_filter();
        }
        if let Some(deferred) = self.filter.deferred {
            deferred.retain_matches(&mut self.batch.ordinals);
        }
        let growth = if self.batch.ordinals.len() < SMALL_RESULT_COUNT { 4 } else { 2 };
        self.target_length *= growth;
        true
    }

    /// Like [`Self::advance_batch`], but joins consecutive batches until they have `min_length`
    /// candidates. Reading the occurrences of a batch waits for the same number of cache misses
    /// whether it has one candidate or twenty.
    pub fn advance_batches(&mut self, conjunction: &mut Conjunction, min_length: usize) -> bool {
        let start = self.next_ordinal;
        self.joined.clear();
        while self.advance_batch(conjunction) {
            if self.joined.is_empty() && self.batch.ordinals.len() >= min_length {
                return true;
            }
            self.joined.extend_from_slice(&self.batch.ordinals);
            if self.joined.len() >= min_length {
                break;
            }
        }
        self.joiner.range.start = start;
        std::mem::swap(&mut self.batch.ordinals, self.joined);
        !self.batch.ordinals.is_empty()
    }

    /// Fills the batch from the filter. Narrows the range if it has far more members than expected.
    fn read_filter(&mut self) {
        let (range, max_length) = (self.joiner.range.clone(), self.target_length * 2);
        append_members(self.filter.documents, range, max_length + 1, &mut self.batch.ordinals);
        self.truncate_batch(max_length);
    }

    /// Fills the batch from the bitsets of the first `clauses`, and returns how many it applied.
    fn read_bitsets(&mut self, clauses: &mut [Clause]) -> usize {
        let (mut applied_count, mut candidate_count) = (0, usize::MAX);
        for clause in clauses {
            let Some(dense) = clause.get_dense() else { break };
            if applied_count == 0 {
                self.joiner.read_bitset(self.set, dense);
            } else if candidate_count < self.joiner.range.len() / MAX_INTERSECTED_SPARSITY {
                break;
            } else {
                let probed_count;
                (probed_count, candidate_count) = self.joiner.intersect_bitset(self.set, dense);
                clause.record_probe(probed_count, candidate_count);
            }
            applied_count += 1;
        }
        let max_length = (self.target_length * 2).min(MAX_TARGET_LENGTH);
        let (words, first_ordinal) = (&self.joiner.words, self.joiner.get_first_ordinal());
        append_set_bits(words, first_ordinal, max_length + 1, &mut self.batch.ordinals);
        if self.batch.ordinals.len() > max_length {
            self.target_length = max_length / 2;
        }
        self.truncate_batch(max_length);
        applied_count
    }

    /// Ends the range of the batch before candidate `max_length`, if there is one.
    fn truncate_batch(&mut self, max_length: usize) {
        let (range, ordinals) = (&mut self.joiner.range, &mut self.batch.ordinals);
        range.end = ordinals.get(max_length).copied().unwrap_or(range.end);
        ordinals.truncate(max_length);
    }

    /// Keeps the candidates that satisfy `clause`, and those that are flagged already.
    pub fn apply_clause(&mut self, clause: &mut Clause) {
        let candidate_count = self.batch.ordinals.len();
        if candidate_count > 0 {
            clause.resolve_bitset(self.set);
            self.joiner.work = 0;
            self.joiner.flag_matches(self.set, clause, self.batch);
            clause.record_work(self.set, self.joiner.work, self.random_state);
            self.batch.retain_flagged();
            clause.record_probe(candidate_count, self.batch.ordinals.len());
        }
    }

    fn apply_filter(&mut self) {
        if let Some(words) = self.filter.words {
            self.batch.clear_flags();
            flag_set_bits(words, &self.batch.ordinals, &mut self.batch.flags);
            return self.batch.retain_flagged();
        }
        let (range, documents) = (self.joiner.range.clone(), self.filter.documents);
        let expected_count = self.filter.document_count * range.len() as u64
            / u64::from(self.set.text.get_document_count());
        if expected_count + FILTER_CHUNK_LENGTH as u64
            > self.batch.ordinals.len() as u64 * FILTER_PROBE_COST
        {
            return retain_values(&mut self.batch.ordinals, |_, ordinal| {
                documents.contains(ordinal)
            });
        }
        self.filter_members.clear();
        append_members(documents, range, usize::MAX, self.filter_members);
        self.batch.clear_flags();
        locate_values(&self.batch.ordinals, self.filter_members, &mut self.batch.flags);
        self.batch.retain_flagged();
    }

    /// See [`Joiner::visit_occurrences`].
    #[inline]
    pub fn visit_occurrences(
        &mut self,
        sources: impl Iterator<Item = u32> + Clone,
        visit: impl FnMut(usize, usize, u32),
    ) {
        self.joiner.visit_occurrences(self.set, sources, &self.batch.ordinals, visit);
    }
}

/// Appends the members of `documents` in `range` to `output`, until it has at least `max_length`.
fn append_members(documents: &Bitmap, range: Range<u32>, max_length: usize, output: &mut Vec<u32>) {
    let mut cursor = documents.cursor();
    cursor.reset_at_or_after(range.start);
    let mut chunk = [0; FILTER_CHUNK_LENGTH];
    while output.len() < max_length && cursor.current().is_some_and(|ordinal| ordinal < range.end) {
        let length = cursor.read_many(&mut chunk[..max_length.min(FILTER_CHUNK_LENGTH)]);
        let length = chunk[..length].partition_point(|&ordinal| ordinal < range.end);
        output.extend_from_slice(&chunk[..length]);
    }
}
