//! Selection of the first documents in the order of a field.

use std::collections::BinaryHeap;
use std::ops::Range;

use croaring::Bitmap;

use super::batches::visit_batches;
use super::forward::CodeIterator;
use super::layout::FIRST_VALUE_CODE;
use super::prices::{Candidates, PriceBound};
use super::{CodeSet, Column, FieldView, RunCodes, SortDirection, SortKey, compact_ordinals};
use lockstep_codec::packed::find_partition_point;

/// The number of postings that the first step of a traversal visits. Each step doubles it.
const FIRST_STEP_SIZE: usize = 64;
const MAX_STEP_SIZE: usize = 512;
/// If more than one in this many documents tie, evaluating a filter is cheaper than testing them.
const MAX_TIE_RATIO: usize = 64;
/// Testing a posting against a bitmap costs as much as ranking this many candidates.
const MEMBERSHIP_COST: usize = 8;

/// The documents of one segment that sort no later than some key.
pub struct SortBound<'a>(BoundKind<'a>);

enum BoundKind<'a> {
    Codes(&'a FieldView<'a>, RunCodes),
    Price(PriceBound<'a>),
}

impl SortBound<'_> {
    /// Their expected number.
    pub fn estimate_matches(&self) -> u64 {
        match &self.0 {
            BoundKind::Codes(field, codes) => field.estimate_matches(codes) as u64,
            BoundKind::Price(bound) => bound.estimate_matches() as u64,
        }
    }

    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        match &self.0 {
            BoundKind::Codes(field, codes) => field.select_documents(codes, universe),
            BoundKind::Price(bound) => bound.select_documents(universe),
        }
    }

    pub fn retain_matches(&self, ordinals: &mut Vec<u32>) {
        match &self.0 {
            BoundKind::Codes(field, codes) => {
                let length = field.retain_matches(codes, ordinals);
                ordinals.truncate(length);
            }
            BoundKind::Price(bound) => bound.retain_matches(ordinals),
        }
    }
}

/// The search for the first documents in the order of a field, across runs and segments.
pub struct TopSelection<'a> {
    pub(super) count: usize,
    pub(super) direction: SortDirection,
    keep_ties: bool,
    /// Upper bounds on the keys of the first `count` documents found so far.
    key_bounds: BinaryHeap<SortKey<'a>>,
    /// The total size of the segments that were traversed.
    traversed_document_count: usize,
}

impl<'a> TopSelection<'a> {
    /// With `keep_ties`, every document that ties with the last one is selected. Otherwise ties are
    /// broken by ordinal.
    pub fn new(count: usize, direction: SortDirection, keep_ties: bool) -> Self {
        Self {
            count,
            direction,
            keep_ties,
            key_bounds: BinaryHeap::new(),
            traversed_document_count: 0,
        }
    }

    fn is_competitive(&self, key: SortKey<'a>) -> bool {
        self.key_bounds.len() < self.count || Some(&key) <= self.key_bounds.peek()
    }

    /// Returns a key that the first `count` documents reach, if that many were found.
    pub(super) fn get_last_key(&self) -> Option<SortKey<'a>> {
        self.key_bounds.peek().copied().filter(|_| self.key_bounds.len() >= self.count)
    }

    pub(super) fn record_documents(&mut self, key_bound: SortKey<'a>, document_count: usize) {
        for _ in 0..document_count.min(self.count) {
            self.key_bounds.push(key_bound);
            if self.key_bounds.len() > self.count {
                self.key_bounds.pop();
            }
        }
    }
}

impl<'a> Column<'a> {
    /// Returns the key by which the document or element `ordinal` sorts.
    #[inline]
    pub(super) fn get_sort_key(&self, ordinal: u32, direction: SortDirection) -> SortKey<'a> {
        let rank = self.get_first_rank(self.open_forward().iterate_codes(ordinal), direction);
        let key = rank.map(|rank| self.get_key(self.get_rank(rank, direction)));
        key.map_or(SortKey::Missing, |key| SortKey::new(key, direction))
    }

    /// Returns the codes whose sort key satisfies `is_before`, which holds for a prefix of the order.
    pub(super) fn find_prefix(
        &self,
        direction: SortDirection,
        is_before: impl Fn(SortKey<'_>) -> bool,
    ) -> CodeSet {
        let is_within = |code| is_before(SortKey::new(self.get_key(code), direction));
        let ranges =
            [self.get_numeric_codes(), self.get_string_codes()].map(|codes| match direction {
                SortDirection::Ascending => codes.start..find_partition_point(codes, is_within),
                SortDirection::Descending => {
                    find_partition_point(codes.clone(), |code| !is_within(code))..codes.end
                }
            });
        CodeSet::from_sorted(self, ranges)
    }

    /// Returns the rank by which a document with `codes` sorts.
    #[inline]
    fn get_first_rank(&self, codes: CodeIterator<'_>, direction: SortDirection) -> Option<u32> {
        codes
            .filter(|&code| code >= FIRST_VALUE_CODE)
            .map(|code| self.get_rank(code, direction))
            .min()
    }

    /// Maps a value code to its position in sort order. The function is its own inverse.
    #[inline]
    fn get_rank(&self, code: u32, direction: SortDirection) -> u32 {
        if direction == SortDirection::Ascending {
            return code;
        }
        let numeric_codes = self.get_numeric_codes();
        let codes = if code < numeric_codes.end { numeric_codes } else { self.get_string_codes() };
        codes.start + (codes.end - 1 - code)
    }

    /// Removes from `codes` the first ones in sort order that have about `size` postings, and
    /// returns them. Codes with equal keys stay together.
    fn take_step(
        &self,
        codes: &mut Range<u32>,
        size: usize,
        direction: SortDirection,
    ) -> Range<u32> {
        let Range { start, end } = *codes;
        let is_tied = |code: u32| self.get_key(code - 1) == self.get_key(code);
        if direction == SortDirection::Ascending {
            let split = find_partition_point(start + 1..end, |code| {
                self.count_postings(start..code + 1) <= size
            });
            codes.start = (split..end).find(|&code| !is_tied(code)).unwrap_or(end);
            start..codes.start
        } else {
            let split =
                find_partition_point(start..end - 1, |code| self.count_postings(code..end) > size);
            codes.end = (start + 1..=split).rfind(|&code| !is_tied(code)).unwrap_or(start);
            codes.end..end
        }
    }

    /// Traverses the postings in sort order and returns a superset of the first documents that
    /// `retain` accepts, or `None` if that takes more than `budget` postings or a large group of ties.
    fn traverse_top(
        &self,
        selection: &mut TopSelection<'a>,
        bounds: Range<u32>,
        budget: &mut usize,
        retain: impl Fn(&mut [u32]) -> usize,
    ) -> Option<Bitmap> {
        let mut top = Bitmap::new();
        let mut test_batch = |batch: &mut [u32], top: &mut Bitmap| {
            *budget = budget.checked_sub(batch.len())?;
            let length = retain(batch);
            top.add_many(&batch[..length]);
            Some(length)
        };
        let mut step_size = FIRST_STEP_SIZE;
        let mut batch = Vec::new();
        let max_tie_count =
            (self.layout().document_count as usize / MAX_TIE_RATIO).max(MAX_STEP_SIZE * 4);
        for mut codes in [self.get_numeric_codes(), self.get_string_codes()] {
            // A document with several values may sort by one that lies outside `bounds`.
            if !self.layout().forward.is_multi_valued() {
                codes = codes.start.max(bounds.start)..codes.end.min(bounds.end);
            }
            while !codes.is_empty() {
                let step = self.take_step(&mut codes, step_size, selection.direction);
                let [lowest, highest] = [step.start, step.end - 1]
                    .map(|code| SortKey::new(self.get_key(code), selection.direction));
                if !selection.is_competitive(lowest.min(highest)) {
                    return Some(top);
                }
                if selection.keep_ties && self.count_postings(step.clone()) > max_tie_count {
                    return None;
                }
                let previous_count = top.cardinality();
                batch.clear();
                let postings = self.find_postings(step);
                batch.extend(self.iterate_lists(postings.lists));
                test_batch(&mut batch, &mut top)?;
                for bitmap in postings.bitmaps.map(|index| self.get_bitmap(index)) {
                    batch.resize(step_size, 0);
                    let mut cursor = bitmap.cursor();
                    let mut match_count = 0;
                    while cursor.has_value()
                        && (selection.keep_ties || match_count < selection.count)
                    {
                        let length = cursor.read_many(&mut batch);
                        match_count += test_batch(&mut batch[..length], &mut top)?;
                    }
                }
                selection.record_documents(
                    lowest.max(highest),
                    (top.cardinality() - previous_count) as usize,
                );
                step_size = (step_size * 2).min(MAX_STEP_SIZE);
            }
        }
        Some(top)
    }

    /// Reads the code of every candidate and returns a superset of the first ones with a value.
    fn scan_top(&self, count: usize, direction: SortDirection, candidates: &Bitmap) -> Bitmap {
        let get_key = |rank| self.get_key(self.get_rank(rank, direction));
        // Discards all but the first `count` entries and their ties, and returns the last rank.
        let truncate = |ranked: &mut Vec<(u32, u32)>| {
            let last_rank = ranked.select_nth_unstable(count - 1).1.0;
            let ties = (last_rank..self.get_code_count())
                .take_while(|&rank| get_key(rank) == get_key(last_rank));
            let max_rank = ties.last().unwrap_or(last_rank);
            ranked.retain(|&(rank, _)| rank <= max_rank);
            max_rank
        };
        let mut ranked = Vec::new();
        let (mut max_rank, mut retained_count) = (u32::MAX, count);
        let forward = self.open_forward();
        visit_batches(candidates, |batch| {
            forward.visit_slots(batch, |position, slot| {
                if let Some(rank) = self.get_first_rank(forward.decode_slot(slot), direction)
                    && rank <= max_rank
                {
                    ranked.push((rank, batch[position]));
                }
            });
            if ranked.len() / 2 > retained_count {
                max_rank = truncate(&mut ranked);
                retained_count = ranked.len();
            }
        });
        if ranked.len() > count {
            truncate(&mut ranked);
        }
        ranked.into_iter().map(|(_, ordinal)| ordinal).collect()
    }
}

impl<'a> FieldView<'a> {
    #[inline]
    pub fn get_sort_key(&self, ordinal: u32, direction: SortDirection) -> SortKey<'a> {
        if let Some(restriction) = &self.restriction
            && !restriction.objects.contains(ordinal)
        {
            return restriction.get_sort_key(ordinal, direction);
        }
        match (self.get_column(self.find_run(ordinal)), &self.prices) {
            (Some(column), _) => column.get_sort_key(ordinal, direction),
            (None, Some(prices)) => prices.get_sort_key(ordinal, direction),
            (None, None) => SortKey::Missing,
        }
    }

    /// Starts loading the first value of each of `ordinals`, so that their cache misses overlap.
    pub fn prefetch_values(&self, ordinals: &[u32]) {
        if let Some(prices) = &self.prices {
            return prices.prefetch_values(ordinals);
        }
        let mut codes = Vec::new();
        for (column, ordinals) in self.split_by_run(ordinals) {
            codes.clear();
            for batch in ordinals.chunks(super::BATCH_SIZE) {
                column.open_forward().visit_codes(batch, |_, mut row| codes.extend(row.next()));
            }
            codes.retain(|&code| code >= FIRST_VALUE_CODE);
            column.prefetch_values(&codes);
        }
    }

    /// Returns a condition that every document satisfies whose sort key is at most `key`, or `None`
    /// if every key is. It is exact unless only some elements count, or price lists apply.
    pub fn resolve_bound(
        &'a self,
        key: SortKey<'_>,
        direction: SortDirection,
    ) -> Option<SortBound<'a>> {
        if let Some(prices) = &self.prices {
            return Some(SortBound(BoundKind::Price(PriceBound::new(prices, key)?)));
        }
        let resolve = |column: &Column| column.find_prefix(direction, |other| other <= key).into();
        (key != SortKey::Missing)
            .then(|| SortBound(BoundKind::Codes(self, self.resolve_codes(resolve))))
    }

    /// Returns the `candidates` that have a value and whose sort key satisfies `is_before`, which
    /// holds for a prefix of the sort order.
    pub fn select_prefix(
        &self,
        direction: SortDirection,
        is_before: impl Fn(SortKey<'_>) -> bool,
        candidates: &Bitmap,
    ) -> Bitmap {
        if let Some(prices) = &self.prices {
            return prices.select_prefix(direction, &is_before, candidates);
        }
        let find_prefix = |column: &Column| column.find_prefix(direction, &is_before);
        let codes = self.resolve_codes(|column| find_prefix(column).into());
        let Some(restriction) = &self.restriction else {
            return self.select_documents(&codes, candidates);
        };
        let objects = self.select_documents(&codes, &restriction.objects.and(candidates));
        objects
            .or(&restriction
                .select_documents(find_prefix, &candidates.andnot(&restriction.objects)))
    }

    /// Returns a subset of `candidates` that contains their first `count` documents in sort order.
    /// `count` is at least 1. Returns `None` if fewer have a value, or instead of scanning more than
    /// `max_scan_count` candidates.
    ///
    /// Many candidates are found early in the postings and few are cheap to scan, so for candidates
    /// that are independent of the field, the cost grows with the square root of the segment size.
    pub(super) fn select_top(
        &self,
        candidates: &Bitmap,
        count: usize,
        direction: SortDirection,
        max_scan_count: usize,
    ) -> Option<Bitmap> {
        if self.restriction.is_some() {
            return None;
        } else if let Some(prices) = &self.prices {
            return Some(Bitmap::of(&prices.select_top(
                Candidates::Documents(candidates),
                direction,
                count,
            )));
        }
        let selection = &mut TopSelection::new(count, direction, false);
        let candidate_count = candidates.cardinality() as usize;
        let retain =
            |batch: &mut [u32]| compact_ordinals(batch, |ordinal| candidates.contains(ordinal));
        let budget = candidate_count / MEMBERSHIP_COST;
        if self.estimate_traversal(selection, candidate_count) <= budget
            && let Some(top) = self.traverse_top(selection, budget * 2, |_| 0..u32::MAX, retain)
        {
            return Some(top);
        }
        if candidate_count > max_scan_count {
            return None;
        }
        let mut top = Bitmap::new();
        for (_, column, candidates) in self.partition_by_run(candidates) {
            top.or_inplace(&column.scan_top(count, direction, &candidates));
        }
        (top.cardinality() as usize >= count).then_some(top)
    }

    /// The expected number of postings that precede the first `count` of `candidate_count`
    /// uniformly distributed candidates.
    pub(crate) fn estimate_traversal(
        &self,
        selection: &TopSelection<'_>,
        candidate_count: usize,
    ) -> usize {
        let document_count = self.document_count as usize;
        // The segment holds only its share of the first documents of all segments so far.
        let share =
            document_count as f64 / (document_count + selection.traversed_document_count) as f64;
        (selection.count as f64 * share * document_count as f64 / candidate_count.max(1) as f64)
            as usize
    }

    /// Like [`Self::select_top`] for the documents that `retain` moves to the front of a batch.
    /// Returns `None` after `budget` postings, or if too few of those documents have a value.
    /// Each of those documents has a code in the range that `get_bounds` returns for its run.
    pub(crate) fn traverse_top(
        &self,
        selection: &mut TopSelection<'a>,
        budget: usize,
        get_bounds: impl Fn(usize) -> Range<u32>,
        retain: impl Fn(&mut [u32]) -> usize,
    ) -> Option<Bitmap> {
        match &self.prices {
            Some(prices) => prices.traverse_top(selection, budget, &retain),
            None => self.traverse_columns(selection, budget, get_bounds, retain),
        }
    }

    pub(super) fn traverse_columns(
        &self,
        selection: &mut TopSelection<'a>,
        mut budget: usize,
        get_bounds: impl Fn(usize) -> Range<u32>,
        retain: impl Fn(&mut [u32]) -> usize,
    ) -> Option<Bitmap> {
        let mut top = Bitmap::new();
        // The largest run comes first, because it gives the tightest bound for the others.
        for (run, column) in self.list_runs_by_size() {
            top.or_inplace(&column.traverse_top(
                selection,
                get_bounds(run),
                &mut budget,
                |batch| {
                    let length = retain(batch);
                    compact_ordinals(&mut batch[..length], |ordinal| self.find_run(ordinal) == run)
                },
            )?);
        }
        selection.traversed_document_count += self.document_count as usize;
        (!selection.is_competitive(SortKey::Missing)).then_some(top)
    }
}
