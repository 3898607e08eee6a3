//! Exact facet counts from forward arrays and postings.
//!
//! Counting reads the codes of every candidate. A large candidate set is usually close to a union
//! of a few anchors, whose counts are precomputed, so only the difference is read. Where only the
//! first values of a large dictionary are needed, their postings are read instead.

use std::borrow::Cow;

use croaring::Bitmap;

use super::anchor::CodeCounter;
use super::layout::FIRST_VALUE_CODE;
use super::rows::{
    Histogram, LaneFacet, SummarySource, add_documents, find_summary, subtract_documents,
};
use super::*;
use crate::SegmentView;

/// Codes are sorted instead of tallied when there are this many more codes than candidates.
const SPARSE_COUNT_RATIO: usize = 16;
/// Adding a table costs about as much as reading one document per this many codes.
const TABLE_CODES_PER_PROBE: usize = 8;
/// Fewer candidates are counted without anchors.
const MIN_ANCHORED_CANDIDATES: u64 = 512;

/// A candidate set, expressed as the live documents of `anchors` plus `added` minus `subtracted`.
pub(super) struct Decomposition {
    anchors: Vec<Anchor>,
    added: Bitmap,
    subtracted: Vec<Bitmap>,
}

impl Decomposition {
    pub fn from_anchor(anchor: Anchor) -> Self {
        Self { anchors: vec![anchor], added: Bitmap::new(), subtracted: Vec::new() }
    }

    /// Returns `None` if none of `anchors` helps.
    pub fn new(segment: &SegmentView, candidates: &Bitmap, anchors: &[Anchor]) -> Option<Self> {
        let (mut chosen, mut added, mut subtracted) =
            (Vec::new(), Cow::Borrowed(candidates), Vec::new());
        for anchor in anchors {
            let (anchor_size, remaining_count) =
                (anchor.documents.cardinality(), added.cardinality());
            let expected_live_count =
                anchor_size * u64::from(segment.live_count()) / u64::from(segment.document_count());
            if remaining_count <= (expected_live_count / 2).max(MIN_ANCHORED_CANDIDATES) {
                continue;
            }
            let mut missing = anchor.documents.andnot(&added);
            let overlap = anchor_size - missing.cardinality();
            missing.and_inplace(segment.live());
            if overlap <= missing.cardinality() {
                continue;
            }
            let is_covered = overlap == remaining_count;
            added = Cow::Owned(if is_covered {
                Bitmap::new()
            } else {
                added.andnot(&anchor.documents)
            });
            chosen.push(anchor.clone());
            subtracted.push(missing);
        }
        (!chosen.is_empty()).then(|| Self {
            anchors: chosen,
            added: added.into_owned(),
            subtracted,
        })
    }

    /// The number of documents that are added or subtracted.
    pub fn count_corrections(&self) -> u64 {
        self.subtracted.iter().chain([&self.added]).map(Bitmap::cardinality).sum()
    }

    /// The cost of [`Self::tally_codes`], in documents read.
    pub fn estimate_cost(&self, counter: &impl CodeCounter) -> u64 {
        let code_count = self.anchors.len() * counter.count_codes();
        self.count_corrections() + (code_count / TABLE_CODES_PER_PROBE) as u64
    }

    /// Returns the histogram of each of `facets`, unless too few rows remain in its window.
    pub fn count_lanes(
        &self,
        segment: &SegmentView,
        facets: &[LaneFacet],
    ) -> Option<Vec<Histogram>> {
        let factor = if self.subtracted.iter().all(Bitmap::is_empty) { 1 } else { 2 };
        let widened =
            facets.iter().map(|&(lane, count)| (lane, count.map(|it| it.saturating_mul(factor))));
        let widened = Vec::from_iter(widened);
        let summaries = self
            .anchors
            .iter()
            .map(|it| find_summary(segment, &SummarySource::from_anchor(it), &widened).1);
        let mut histograms = summaries.reduce(|mut sums, others| {
            for ((sum, other), (lane, _)) in sums.iter_mut().zip(others).zip(facets) {
                sum.add_histogram(*lane, other);
            }
            sums
        })?;
        add_documents(
            segment,
            |visit| visit_windows(&self.added, |it| visit(it)),
            &widened,
            &mut histograms,
        );
        for documents in self.subtracted.iter().filter(|it| !it.is_empty()) {
            subtract_documents(
                segment,
                |visit| visit_windows(documents, |it| visit(it)),
                facets,
                &mut histograms,
            );
        }
        let mut pairs = facets.iter().zip(&histograms);
        pairs.all(|(&(lane, count), it)| it.is_sufficient(lane, count)).then_some(histograms)
    }

    pub fn tally_codes(&self, segment: &SegmentView, counter: &impl CodeCounter) -> Vec<u32> {
        let mut counts = vec![0u32; counter.count_codes()];
        for anchor in &self.anchors {
            let table = anchor.get_table(segment, counter);
            for (count, addend) in counts.iter_mut().zip(&table.counts) {
                *count = count.wrapping_add(*addend);
            }
        }
        counter.adjust_counts(&self.added, 1, &mut counts);
        self.subtracted.iter().for_each(|it| counter.adjust_counts(it, -1, &mut counts));
        counts
    }
}

impl CodeCounter for Column<'_> {
    fn get_id(&self) -> usize {
        self.record.offset
    }

    fn count_codes(&self) -> usize {
        self.get_code_count() as usize
    }

    fn count_all_documents(&self) -> Option<Vec<u32>> {
        let codes = 0..self.get_code_count();
        Some(codes.map(|code| self.count_postings(code..code + 1) as u32).collect())
    }

    fn adjust_counts(&self, documents: &Bitmap, delta: i32, counts: &mut [u32]) {
        adjust_counts(self, documents, delta, counts);
    }
}

#[inline]
fn visit_batch_codes(column: &Column, batch: &[u32], mut visit: impl FnMut(u32)) {
    let forward = column.open_forward();
    if forward.is_multi_valued() {
        forward.visit_codes(batch, |_, codes| codes.for_each(&mut visit));
    } else {
        forward.visit_slots(batch, |_, code| visit(code as u32));
    }
}

/// Adds `delta` to the count of each code of `documents`. The count of `MISSING_CODE`, which is
/// never reported, may wrap.
pub(super) fn adjust_counts(column: &Column, documents: &Bitmap, delta: i32, counts: &mut [u32]) {
    visit_batches(documents, |batch| {
        visit_batch_codes(column, batch, |code| {
            counts[code as usize] = counts[code as usize].wrapping_add_signed(delta)
        })
    });
}

pub(super) fn count_documents<'a>(column: &Column<'a>, documents: &Bitmap) -> ColumnCounts<'a> {
    if !is_worth_tallying(column, documents.cardinality() as usize) {
        return count_ordinals(column, &documents.to_vec());
    }
    let mut counts = vec![0; column.get_code_count() as usize];
    adjust_counts(column, documents, 1, &mut counts);
    ColumnCounts::from_tallies(column, &counts)
}

pub(super) fn count_ordinals<'a>(column: &Column<'a>, ordinals: &[u32]) -> ColumnCounts<'a> {
    let batches = ordinals.chunks(BATCH_SIZE);
    if is_worth_tallying(column, ordinals.len()) {
        let mut counts = vec![0; column.get_code_count() as usize];
        batches.for_each(|it| visit_batch_codes(column, it, |code| counts[code as usize] += 1));
        return ColumnCounts::from_tallies(column, &counts);
    }
    let mut codes = Vec::with_capacity(ordinals.len());
    batches.for_each(|batch| visit_batch_codes(column, batch, |code| codes.push(code)));
    codes.retain(|&code| code >= FIRST_VALUE_CODE);
    codes.sort_unstable();
    let counts = codes.chunk_by(PartialEq::eq).map(|equal| (equal[0], equal.len() as u32));
    ColumnCounts::new(column.clone(), counts.collect())
}

fn is_worth_tallying(column: &Column, document_count: usize) -> bool {
    document_count * SPARSE_COUNT_RATIO >= column.get_code_count() as usize
}

impl<'a> FieldView<'a> {
    /// Counts the candidates of the first `key_count` sort keys that have any, from their postings.
    /// In descending order, only numbers count. Returns `None` after `budget` postings.
    pub(super) fn count_first_values(
        &self,
        (direction, key_count): (SortDirection, usize),
        is_candidate: impl Fn(u32) -> bool,
        budget: &mut usize,
    ) -> Option<Vec<ColumnCounts<'a>>> {
        // No later key is among the first of all runs.
        let (mut output, mut bound) = (Vec::new(), SortKey::Missing);
        for (run, column) in self.list_runs_by_size() {
            let mut codes = match direction {
                SortDirection::Ascending => FIRST_VALUE_CODE..column.get_code_count(),
                SortDirection::Descending => column.get_numeric_codes(),
            };
            let (mut counts, mut found_count, mut last_key) = (Vec::new(), 0, SortKey::Missing);
            while let Some(code) = match direction {
                SortDirection::Ascending => codes.next(),
                SortDirection::Descending => codes.next_back(),
            } {
                let key = SortKey::new(column.get_key(code), direction);
                if key > bound {
                    break;
                }
                *budget = budget.checked_sub(1 + column.count_postings(code..code + 1))?;
                let mut count = 0;
                column.visit_postings(code..code + 1, |ordinals| {
                    let is_counted = |&&it: &&u32| is_candidate(it) && self.find_run(it) == run;
                    count += ordinals.iter().filter(is_counted).count() as u32;
                });
                if count > 0 {
                    counts.push((code, count));
                    found_count += usize::from(std::mem::replace(&mut last_key, key) != key);
                    bound = if found_count >= key_count { key } else { bound };
                }
            }
            counts.sort_unstable();
            output.push(ColumnCounts::new(column.clone(), counts));
        }
        Some(output)
    }

    /// Returns how many of `documents` a facet counts for both `values`.
    pub fn count_overlap(&self, values: [ColumnValue<'_>; 2], documents: &Bitmap) -> u64 {
        let documents = self.find_documents(&values[..1], documents);
        let has_both = |&ordinal: &u32| {
            values.iter().all(|expected| {
                let mut is_found = false;
                self.visit_facet_values(ordinal, |it| {
                    is_found |= it.get_identity() == expected.get_identity()
                });
                is_found
            })
        };
        self.find_documents(&values[1..], &documents).iter().filter(has_both).count() as u64
    }

    /// Calls `visit` with the values of a document that a facet counts. They may repeat.
    pub fn visit_facet_values(&self, ordinal: u32, visit: impl FnMut(ColumnValue<'a>)) {
        match &self.restriction {
            Some(elements) if !elements.objects.contains(ordinal) => {
                elements.visit_values(ordinal, visit)
            }
            _ => self.iterate_values(ordinal).for_each(visit),
        }
    }
}
