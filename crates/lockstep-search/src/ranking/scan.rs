//! Enumerates, in batches of ascending ordinals, the documents that satisfy a conjunction of
//! clauses and a filter.
//!
//! The smallest clause, or the filter if it is smaller, produces the candidates, and the others are
//! joined with them. Batches start small, because most scans end early, and grow geometrically.

use std::ops::Range;

use croaring::Bitmap;
use lockstep_index::filter::SegmentFilter;

use super::batch::{Batch, MAX_BATCH_LENGTH, MAX_BATCH_WIDTH, retain_values};
use super::clauses::{Clause, Conjunction};
use super::join::Joiner;
use super::sources::SourceSet;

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
    /// Conditions that members of `documents` must also satisfy. Only a [`Scan`] applies them.
    pub deferred: Option<&'a SegmentFilter<'a>>,
}

/// Memory that successive scans reuse.
#[derive(Default)]
pub(super) struct ScanBuffers {
    batch: Batch,
    joiner: Joiner,
    matches: Vec<u32>,
    index_ranges: Vec<Range<u32>>,
}

pub(super) struct Scan<'a> {
    set: &'a SourceSet<'a>,
    /// May be narrowed between batches.
    pub filter: DocumentFilter<'a>,
    pub batch: &'a mut Batch,
    joiner: &'a mut Joiner,
    /// The candidates that pass the current clause.
    matches: &'a mut Vec<u32>,
    /// For each source of the first clause, its occurrences in the batch.
    index_ranges: &'a mut Vec<Range<u32>>,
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
        let ScanBuffers { batch, joiner, matches, index_ranges } = buffers;
        Self {
            set,
            filter,
            batch,
            joiner,
            matches,
            index_ranges,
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
        let width = (self.target_length as u64 * u64::from(document_count))
            .div_ceil(driver_count)
            .min(MAX_BATCH_WIDTH.into()) as u32;
        let start = self.next_ordinal;
        self.joiner.range = start..start.saturating_add(width).min(document_count);

        let mut needs_filter = self.filter.document_count < u64::from(document_count);
        conjunction.sort_clauses();
        let mut clauses = &mut conjunction.clauses[..];
        self.batch.edit_ordinals().clear();
        if needs_filter && self.filter.document_count < clauses[0].occurrence_count {
            self.read_filter();
            needs_filter = false;
        } else {
            self.read_clause(&clauses[0]);
            let excluded_count = u64::from(document_count) - self.filter.document_count;
            if self.filter.words.is_some()
                && excluded_count * EARLY_FILTER_RATIO > u64::from(document_count)
            {
                self.apply_filter();
                needs_filter = false;
            }
            clauses = &mut clauses[1..];
        }
        self.next_ordinal = self.joiner.range.end;

        for clause in
            clauses.iter_mut().filter(|clause| !conjunction.is_optional || clause.is_selective())
        {
            if needs_filter && self.filter.document_count < clause.occurrence_count {
                self.apply_filter();
                needs_filter = false;
            }
            self.matches.clear();
            self.apply_clause(clause);
        }
        if needs_filter {
            self.apply_filter();
        }
        self.batch.sort_ordinals(start);
        if let Some(deferred) = self.filter.deferred {
            deferred.retain_matches(self.batch.edit_ordinals());
        }
        let growth = if self.batch.get_ordinals().len() < SMALL_RESULT_COUNT { 4 } else { 2 };
        self.target_length = (self.target_length * growth).min(MAX_BATCH_LENGTH / 2);
        true
    }

    /// Fills the batch from the filter. Narrows the range if it has far more members than expected.
    fn read_filter(&mut self) {
        let (range, max_length) = (&mut self.joiner.range, self.target_length * 2);
        let ordinals = self.batch.edit_ordinals();
        append_members(self.filter.documents, range.clone(), max_length + 1, ordinals);
        range.end = ordinals.get(max_length).copied().unwrap_or(range.end);
        ordinals.truncate(max_length);
    }

    /// Fills the batch from `clause`. Narrows the range while it has far more occurrences than
    /// expected, as clustered postings do.
    fn read_clause(&mut self, clause: &Clause) {
        let has_slots = clause.sources.iter().any(|entry| entry.slots.is_some());
        self.joiner.prefetch_sources(self.set, clause.iterate_sources(), &[], has_slots);
        loop {
            self.index_ranges.clear();
            self.index_ranges.extend(
                clause.iterate_sources().map(|source| self.joiner.find_indexes(self.set, source)),
            );
            let entries = clause.sources.iter().zip(&*self.index_ranges);
            let count: u64 = entries
                .map(|(entry, indexes)| {
                    indexes.len() as u64 * u64::from(entry.occurrence_count)
                        / u64::from(self.set.sources[entry.source as usize].occurrence_count)
                })
                .sum();
            let range = &mut self.joiner.range;
            if count <= self.target_length as u64 * 2 + 16 || range.len() == 1 {
                break;
            }
            range.end -= range.len() as u32 / 2;
        }
        let ordinals = self.batch.edit_ordinals();
        for (entry, indexes) in clause.sources.iter().zip(self.index_ranges.drain(..)) {
            self.joiner.append_ordinals(self.set, entry, indexes, ordinals);
        }
        self.batch.remove_duplicates();
        // The estimate for a range of slots can be far too low.
        if self.batch.get_ordinals().len() > MAX_BATCH_LENGTH * 2 {
            self.batch.sort_ordinals(self.joiner.range.start);
            self.joiner.range.end = self.batch.get_ordinals()[MAX_BATCH_LENGTH];
            self.batch.edit_ordinals().truncate(MAX_BATCH_LENGTH);
        }
    }

    /// Keeps the candidates for which `predicate(index)` holds, and those that satisfy `clause`.
    pub fn apply_alternatives(&mut self, predicate: impl Fn(usize) -> bool, clause: &mut Clause) {
        self.matches.clear();
        self.matches.extend_from_slice(self.batch.get_ordinals());
        retain_values(self.matches, 0, |index, _| predicate(index));
        self.apply_clause(clause);
        self.batch.sort_ordinals(self.joiner.range.start);
    }

    /// Keeps the candidates that satisfy `clause`, and those already in `matches`.
    fn apply_clause(&mut self, clause: &mut Clause) {
        let candidate_count = self.batch.get_ordinals().len();
        if candidate_count == 0 {
            return;
        }
        let has_slots = clause.sources.iter().any(|entry| entry.slots.is_some());
        let candidates = self.batch.get_ordinals();
        self.joiner.prefetch_sources(self.set, clause.iterate_sources(), candidates, has_slots);
        for entry in &clause.sources {
            self.joiner.append_matches(self.set, entry, self.batch, self.matches);
        }
        std::mem::swap(self.batch.edit_ordinals(), self.matches);
        self.batch.remove_duplicates();
        clause.record_probe(candidate_count, self.batch.get_ordinals().len());
    }

    fn apply_filter(&mut self) {
        if let Some(words) = self.filter.words {
            return self.batch.retain_candidates(|_, ordinal| {
                words.get(ordinal as usize / 64).unwrap_or(&0) >> (ordinal % 64) & 1 != 0
            });
        }
        let (range, documents) = (self.joiner.range.clone(), self.filter.documents);
        let expected_count = self.filter.document_count * range.len() as u64
            / u64::from(self.set.text.get_document_count());
        if expected_count + FILTER_CHUNK_LENGTH as u64
            > self.batch.get_ordinals().len() as u64 * FILTER_PROBE_COST
        {
            return self.batch.retain_candidates(|_, ordinal| documents.contains(ordinal));
        }
        self.matches.clear();
        append_members(documents, range, usize::MAX, self.matches);
        let is_candidate = self.batch.create_membership_test();
        retain_values(self.matches, 0, move |_, ordinal| is_candidate(ordinal));
        std::mem::swap(self.batch.edit_ordinals(), self.matches);
    }

    /// Calls `visit(index in sources, candidate index, slot index)` for each occurrence of a candidate, in the
    /// order of `sources`.
    #[inline]
    pub fn visit_occurrences(
        &mut self,
        sources: impl Iterator<Item = u32> + Clone,
        mut visit: impl FnMut(usize, usize, u32),
    ) {
        if self.batch.get_ordinals().is_empty() {
            return;
        }
        self.joiner.prefetch_sources(self.set, sources.clone(), self.batch.get_ordinals(), true);
        for (number, source) in sources.enumerate() {
            self.joiner.visit_occurrences(self.set, source, self.batch, |candidate, slot_index| {
                visit(number, candidate, slot_index)
            });
        }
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
