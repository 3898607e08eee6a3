//! The first documents and the first values in the order of the effective price.
//!
//! Both take two rounds. The first documents by stored price give a price that enough documents
//! reach. The second round reads all documents that a factor or a net row may take to that price.

use std::cell::LazyCell;

use croaring::Bitmap;
use itertools::Itertools;

use super::PricedField;
use super::field::Price;
use super::interval_test::IntervalTest;
use crate::columns::count::count_ordinals;
use crate::columns::rows::{RowBlock, RowMatches};
use crate::columns::*;
use crate::price_lists::Interval;

/// Candidates are read without narrowing up to this number, plus as many for each requested one.
const MIN_NARROWED_COUNT: usize = 32;
const MIN_CANDIDATES_PER_RESULT: usize = 3;
/// Fewer candidates probe the net rows themselves.
const MAX_PROBING_COUNT: usize = 256;
/// Looking a document up among the candidates costs as much as testing this many of them in the
/// bitset of the net candidates, and building that bitset as much as this many lookups.
const DOCUMENTS_PER_LOOKUP: usize = 16;
const ROWS_PER_LOOKUP: usize = 256;
const MIN_LOOKUP_COUNT: usize = 512;
/// All rounds for one posting of the first cost as much as gathering this many rows.
const GATHERED_ROWS_PER_POSTING: f64 = 16.0;
/// The first round of a facet reads this many times as many documents after too few distinct prices.
const ROUND_GROWTH: usize = 4;

#[derive(Clone, Copy)]
pub(in crate::segment::columns) enum Candidates<'c> {
    Documents(&'c Bitmap),
    Rows(&'c RowMatches),
}

impl Candidates<'_> {
    fn count_documents(self) -> usize {
        match self {
            Self::Documents(documents) => documents.cardinality() as usize,
            Self::Rows(rows) => rows.count_documents() as usize,
        }
    }

    fn list_ordinals(self) -> Vec<u32> {
        match self {
            Self::Documents(documents) => documents.to_vec(),
            Self::Rows(rows) => rows.list_ordinals(usize::MAX),
        }
    }
}

/// Returns the prices that sort no later than `price`.
fn create_prefix(price: f64, direction: SortDirection) -> Interval {
    match direction {
        SortDirection::Ascending => Interval { high: price, ..Interval::ALL },
        SortDirection::Descending => Interval { low: price, ..Interval::ALL },
    }
}

/// Returns the prices that sort no later than `key`, unless all do.
fn convert_key(key: SortKey<'_>) -> Option<Interval> {
    match key {
        SortKey::AscendingNumber(number) => {
            Some(create_prefix(number.to_f64(), SortDirection::Ascending))
        }
        SortKey::DescendingNumber(number) => {
            Some(create_prefix(number.0.to_f64(), SortDirection::Descending))
        }
        _ => None,
    }
}

/// Keeps the first `count` entries and their ties, and returns the key of the last.
fn keep_first<'a>(entries: &mut Vec<(SortKey<'a>, u32)>, count: usize) -> Option<SortKey<'a>> {
    let last_key = (entries.len() >= count).then(|| entries.select_nth_unstable(count - 1).1.0)?;
    entries.retain(|&(key, _)| key <= last_key);
    Some(last_key)
}

impl<'a> PricedField<'a> {
    /// Returns the ascending `candidates` whose net price may be in `prices`, unless the documents
    /// with such a price are too many to look each up.
    fn look_up_net_members(
        &self,
        prices: Interval,
        candidates: Candidates<'_>,
    ) -> Option<Vec<u32>> {
        let (Self { segment, prices: segment_prices, .. }, count) =
            (self, candidates.count_documents());
        if !segment_prices.has_net_rows() {
            return Some(Vec::new());
        } else if count <= MAX_PROBING_COUNT {
            return None;
        }
        let max_count = match candidates {
            Candidates::Documents(_) => count / DOCUMENTS_PER_LOOKUP,
            Candidates::Rows(_) => count / ROWS_PER_LOOKUP,
        };
        (segment_prices.count_net_candidates(segment, prices) <= max_count + MIN_LOOKUP_COUNT).then(
            || {
                segment_prices.list_net_candidates(segment, prices, |ordinal| match candidates {
                    Candidates::Documents(documents) => documents.contains(ordinal),
                    Candidates::Rows(rows) => rows.contains(ordinal),
                })
            },
        )
    }

    /// Returns some of the `candidates`, among them all whose net price is in `prices`. They ascend.
    pub(super) fn list_net_members(
        &self,
        prices: Interval,
        candidates: Candidates<'_>,
    ) -> Vec<u32> {
        self.look_up_net_members(prices, candidates).unwrap_or_else(|| {
            let (ordinals, mut members) = (candidates.list_ordinals(), Vec::new());
            self.prices
                .visit_net_candidates(self.segment, &ordinals, |it| members.push(ordinals[it]));
            members
        })
    }

    /// Returns ascending `candidates`, among them all with a number in `prices`.
    fn list_within(&self, prices: Interval, candidates: Candidates<'_>) -> Vec<u32> {
        let test = LazyCell::new(|| IntervalTest::new(self, prices));
        if let Candidates::Rows(rows) = candidates
            && let Some(test) = &*test
        {
            let members = self.look_up_net_members(prices, candidates);
            let retain = |block: &RowBlock, mask: &mut [u64]| {
                test.retain_possible(self, members.is_none(), block, mask)
            };
            let ordinals = rows.select_rows(self.list_lanes(), retain);
            let ordinals =
                ordinals.unwrap_or_else(|| self.filter_rows(&candidates.list_ordinals(), retain));
            return ordinals.into_iter().merge(members.unwrap_or_default()).dedup().collect();
        }
        let codes =
            self.resolve_stored_interval(self.get_factor_bounds().find_possible_stored(prices));
        let ordinals = match candidates {
            Candidates::Documents(documents) => {
                self.stored.select_documents(&codes, documents).to_vec()
            }
            Candidates::Rows(_) => {
                let mut ordinals = candidates.list_ordinals();
                let length = self.stored.retain_matches(&codes, &mut ordinals);
                ordinals.truncate(length);
                ordinals
            }
        };
        let ordinals = Vec::from_iter(
            ordinals.into_iter().merge(self.list_net_members(prices, candidates)).dedup(),
        );
        match (ordinals.len() > MAX_PROBING_COUNT).then(|| test.as_ref()).flatten() {
            Some(test) => self.filter_rows(&ordinals, |block, mask| {
                test.retain_possible(self, true, block, mask)
            }),
            None => ordinals,
        }
    }

    /// Returns the rows of `candidates`, if they are a bitmap of few enough documents that reading
    /// the rows once costs less than the rounds in the postings for `count` results.
    fn gather_candidates(&self, candidates: Candidates<'_>, count: usize) -> Option<RowMatches> {
        let Candidates::Documents(documents) = candidates else { return None };
        let posting_count = count as f64 * f64::from(self.segment.document_count())
            / documents.cardinality() as f64;
        let is_sparse = posting_count * GATHERED_ROWS_PER_POSTING > documents.cardinality() as f64;
        (is_sparse && self.stored.lane.is_some() && Self::is_worth_narrowing(candidates, count))
            .then(|| {
                RowMatches::from_documents(self.segment, documents.to_vec(), self.list_lanes())
            })
    }

    /// Returns about the first `count` of the `candidates` by stored price.
    fn list_stored_top(
        &self,
        candidates: Candidates<'_>,
        direction: SortDirection,
        count: usize,
    ) -> Vec<u32> {
        let select_top = |documents: &Bitmap| {
            select_top_documents(&[(&self.stored, direction)], documents, count).to_vec()
        };
        match candidates {
            Candidates::Documents(documents) => select_top(documents),
            Candidates::Rows(rows) => {
                (self.stored.lane.and_then(|it| rows.select_first(it, direction, count)))
                    .unwrap_or_else(|| select_top(&Bitmap::of(&candidates.list_ordinals())))
            }
        }
    }

    /// Returns the first `count` of `ordinals` and their ties, with their keys.
    fn rank_ordinals(
        &self,
        ordinals: &[u32],
        direction: SortDirection,
        count: usize,
    ) -> Vec<(SortKey<'a>, u32)> {
        let (mut entries, mut last_key, mut max_length) =
            (Vec::new(), SortKey::Missing, count.saturating_mul(2).max(64));
        self.visit_prices(ordinals, |index, price| {
            let key = self.create_sort_key(ordinals[index], price, direction);
            if key <= last_key {
                entries.push((key, ordinals[index]));
            }
            if entries.len() >= max_length {
                last_key = keep_first(&mut entries, count).unwrap_or(last_key);
                max_length = max_length.max(2 * entries.len());
            }
        });
        keep_first(&mut entries, count);
        entries
    }

    /// Returns the prices up to that of the last of `count` ranked `entries`, unless it has none.
    fn find_prefix(entries: &[(SortKey<'a>, u32)], count: usize) -> Option<Interval> {
        convert_key(entries.iter().map(|&(key, _)| key).max().filter(|_| entries.len() >= count)?)
    }

    fn is_worth_narrowing(candidates: Candidates<'_>, count: usize) -> bool {
        candidates.count_documents().saturating_sub(MIN_NARROWED_COUNT) / MIN_CANDIDATES_PER_RESULT
            > count
    }

    /// Like [`Self::select_top`] with keys, and only as far as `known_prefix` if that is present.
    fn rank_top(
        &self,
        candidates: Candidates<'_>,
        (direction, count): (SortDirection, usize),
        known_prefix: Option<Interval>,
    ) -> Vec<(SortKey<'a>, u32)> {
        let find_prefix = || {
            let first = self.list_stored_top(candidates, direction, count);
            Self::find_prefix(&self.rank_ordinals(&first, direction, count), count)
        };
        let prefix =
            Self::is_worth_narrowing(candidates, count).then(|| known_prefix.or_else(find_prefix));
        let ordinals = prefix
            .flatten()
            .map_or_else(|| candidates.list_ordinals(), |it| self.list_within(it, candidates));
        self.rank_ordinals(&ordinals, direction, count)
    }

    /// Returns the first `count` of the `candidates`, which is at least 1, and their ties. They ascend.
    pub(in crate::segment::columns) fn select_top(
        &self,
        candidates: Candidates<'_>,
        direction: SortDirection,
        count: usize,
    ) -> Vec<u32> {
        let rows = self.gather_candidates(candidates, count);
        let candidates = rows.as_ref().map_or(candidates, Candidates::Rows);
        let entries = self.rank_top(candidates, (direction, count), None);
        entries.into_iter().map(|(_, ordinal)| ordinal).sorted_unstable().collect()
    }

    /// See [`FieldView::traverse_top`].
    pub(in crate::segment::columns) fn traverse_top(
        &self,
        selection: &mut TopSelection<'a>,
        budget: usize,
        retain: &dyn Fn(&mut [u32]) -> usize,
    ) -> Option<Bitmap> {
        let (count, direction) = (selection.count, selection.direction);
        let prefix = match selection.get_last_key() {
            Some(key) => convert_key(key)?,
            None => {
                let stored_selection = &mut TopSelection::new(count, direction, false);
                let first = self.stored.traverse_columns(
                    stored_selection,
                    budget,
                    |_| 0..u32::MAX,
                    retain,
                )?;
                Self::find_prefix(&self.rank_ordinals(&first.to_vec(), direction, count), count)?
            }
        };
        let all_documents = Bitmap::from_range(0..self.segment.document_count());
        let mut ordinals = self.list_within(prefix, Candidates::Documents(&all_documents));
        let length = retain(&mut ordinals);
        let entries = self.rank_ordinals(&ordinals[..length], direction, count);
        entries.iter().for_each(|&(key, _)| selection.record_documents(key, 1));
        Some(entries.into_iter().map(|(_, ordinal)| ordinal).collect())
    }

    /// See [`FieldView::select_prefix`].
    pub(in crate::segment::columns) fn select_prefix(
        &self,
        direction: SortDirection,
        is_before: &dyn Fn(SortKey<'_>) -> bool,
        candidates: &Bitmap,
    ) -> Bitmap {
        // Finds the first number after the prefix, by its position among all floats in sort order.
        let get_number = |position: u64| {
            let ordered_bits =
                if direction == SortDirection::Ascending { position } else { !position };
            Number { ordered_bits, residual: 0 }
        };
        let [mut start, mut end] = [f64::MIN, f64::MAX].map(|it| Number::from_f64(it).ordered_bits);
        let is_within =
            |position| is_before(SortKey::new(ValueKey::Number(get_number(position)), direction));
        let narrowed = (!is_within(end)).then(|| {
            while start < end {
                let middle = start.midpoint(end);
                if is_within(middle) { start = middle + 1 } else { end = middle }
            }
            self.select_candidates(create_prefix(get_number(end).to_f64(), direction), candidates)
        });
        self.filter_documents(narrowed.as_ref().unwrap_or(candidates), |ordinal, price| {
            let key = self.create_sort_key(ordinal, price, direction);
            key != SortKey::Missing && is_before(key)
        })
    }

    /// Returns a price up to which the `candidates` have `limit` distinct ones, if they do.
    fn find_facet_bound(&self, candidates: Candidates<'_>, limit: usize) -> Option<f64> {
        let mut count = limit.saturating_add(limit / 4);
        while Self::is_worth_narrowing(candidates, count) {
            let mut numbers = Vec::new();
            let first = self.list_stored_top(candidates, SortDirection::Ascending, count);
            self.visit_prices(&first, |index, price| {
                let key = self.create_sort_key(first[index], price, SortDirection::Ascending);
                if let SortKey::AscendingNumber(number) = key {
                    numbers.push(number);
                }
            });
            if let Some(number) = numbers.into_iter().sorted_unstable().dedup().nth(limit - 1) {
                return Some(number.to_f64());
            }
            count = count.max(first.len()).saturating_mul(ROUND_GROWTH);
        }
        None
    }

    /// See [`MatchSet::count_facet`]. The bounds that earlier segments have left in `output` save
    /// the first round.
    pub(in crate::segment::columns) fn count_facet(
        &self,
        candidates: Candidates<'_>,
        value_limit: Option<usize>,
        output: &mut FacetCounts<'a>,
    ) {
        let limit = value_limit.map(|limit| limit.max(1));
        let rows = limit.and_then(|limit| self.gather_candidates(candidates, limit));
        let candidates = rows.as_ref().map_or(candidates, Candidates::Rows);
        let bound = limit.and_then(|limit| {
            output.price_bound.or_else(|| self.find_facet_bound(candidates, limit))
        });
        let bound = bound.filter(|_| Self::is_worth_narrowing(candidates, 0));
        let prefix =
            bound.map_or(Interval::ALL, |bound| create_prefix(bound, SortDirection::Ascending));
        let ordinals = bound
            .map_or_else(|| candidates.list_ordinals(), |_| self.list_within(prefix, candidates));
        let (mut numbers, mut others) = (Vec::new(), Vec::new());
        self.visit_prices(&ordinals, |index, price: Price| match price.get_number() {
            Some(number) => numbers.extend(prefix.contains(number.to_f64()).then_some(number)),
            None => others.push(ordinals[index]),
        });
        numbers.sort_unstable();
        let counts = ColumnCounts::from_numbers(&numbers);
        let last_number = limit.and_then(|limit| numbers.iter().dedup().nth(limit - 1));
        let bounds =
            last_number.map(|it| it.to_f64()).into_iter().chain(bound).chain(output.price_bound);
        output.price_bound = bounds.reduce(f64::min);
        output.columns.push(counts);
        let parts = self.stored.split_by_run(&others).into_iter();
        output.columns.extend(parts.map(|(column, part)| count_ordinals(column, &part)));
        if bound.is_some() {
            let direction = SortDirection::Descending;
            let known_prefix = output.maximum.map(|it| create_prefix(it.to_f64(), direction));
            if let Some((SortKey::DescendingNumber(number), _)) =
                self.rank_top(candidates, (direction, 1), known_prefix).first()
            {
                output.maximum = output.maximum.max(Some(number.0));
            }
        }
    }
}

/// The documents whose effective price sorts no later than some number. See [`SortBound`].
pub(in crate::segment::columns) struct PriceBound<'a> {
    field: &'a PricedField<'a>,
    prices: Interval,
    /// The stored numbers that a factor may take into `prices`.
    codes: RunCodes,
}

impl<'a> PriceBound<'a> {
    /// Returns `None` unless `key` is a number.
    pub fn new(field: &'a PricedField<'a>, key: SortKey<'_>) -> Option<Self> {
        let prices = convert_key(key)?;
        let codes =
            field.resolve_stored_interval(field.get_factor_bounds().find_possible_stored(prices));
        Some(Self { field, prices, codes })
    }

    /// It assumes that net prices are distributed like stored ones.
    pub fn estimate_matches(&self) -> usize {
        self.field.stored.estimate_matches(&self.codes)
    }

    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        self.field.select_candidates(self.prices, universe)
    }

    pub fn retain_matches(&self, ordinals: &mut Vec<u32>) {
        let PricedField { segment, prices, stored } = self.field;
        let mut results = Vec::with_capacity(ordinals.len());
        for batch in ordinals.chunks(BATCH_SIZE) {
            results.extend_from_slice(&stored.test_batch(&self.codes, batch)[..batch.len()]);
        }
        prices.visit_net_candidates(segment, ordinals, |index| results[index] = true);
        let mut is_candidate = results.drain(..);
        ordinals.retain(|_| is_candidate.next() == Some(true));
        drop(is_candidate);
        self.field.visit_prices(ordinals, |_, price| {
            results
                .push(price.get_number().is_none_or(|number| self.prices.contains(number.to_f64())))
        });
        let mut is_match = results.into_iter();
        ordinals.retain(|_| is_match.next() == Some(true));
    }
}
