//! A filter's condition on the effective price.

use std::ops::{Bound, RangeBounds};
use std::sync::OnceLock;

use croaring::Bitmap;
use lockstep_codec::row_kernels::visit_set_bits;
use lockstep_types::WorkContext;

use super::PricedField;
use super::interval_test::IntervalTest;
use crate::columns::rows::RowBlock;
use crate::columns::{BATCH_SIZE, Number, RunCodes, compact_ordinals, visit_windows};
use crate::price_lists::Interval;
use crate::text::DocumentSetBuilder;

/// Fewer documents are tested by their exact prices, without their rows.
const MIN_GATHERED_COUNT: usize = 32;
/// From this fraction of possible matches on, the cached rows of all documents are tested.
const MIN_SCANNED_FRACTION: f64 = 1.0 / 16.0;
/// From this fraction on, the rows of given documents are gathered without narrowing them first.
const MIN_UNNARROWED_FRACTION: f64 = 0.5;

/// The JSON numbers that satisfy a condition.
pub(crate) enum NumberTest {
    /// Those within every pair of bounds.
    Ranges(Vec<(Bound<Number>, Bound<Number>)>),
    /// They ascend.
    Numbers(Vec<Number>),
}

impl NumberTest {
    pub fn from_numbers(mut numbers: Vec<Number>) -> Self {
        numbers.sort_unstable();
        Self::Numbers(numbers)
    }

    #[inline]
    pub(super) fn matches_number(&self, number: Number) -> bool {
        match self {
            Self::Ranges(ranges) => ranges.iter().all(|range| range.contains(&number)),
            Self::Numbers(numbers) => numbers.binary_search(&number).is_ok(),
        }
    }

    /// Returns an interval that has every match.
    pub(super) fn get_bounds(&self) -> Interval {
        let convert = |bound: &Bound<Number>, default| match bound {
            Bound::Included(number) | Bound::Excluded(number) => number.to_f64(),
            Bound::Unbounded => default,
        };
        match self {
            Self::Ranges(ranges) => ranges.iter().fold(Interval::ALL, |all, (low, high)| {
                all.intersect_with(Interval {
                    low: convert(low, all.low),
                    high: convert(high, all.high),
                })
            }),
            Self::Numbers(numbers) => {
                numbers.first().zip(numbers.last()).map_or(Interval::EMPTY, |(low, high)| {
                    Interval { low: low.to_f64(), high: high.to_f64() }
                })
            }
        }
    }
}

pub(crate) struct PriceCondition<'a> {
    field: Box<PricedField<'a>>,
    test: NumberTest,
    /// The condition on the documents that no row matches.
    stored_codes: RunCodes,
    /// Whether `stored_codes` are exactly the numbers and numeric strings of `test`.
    is_interval: bool,
    /// The stored numbers that some factor may turn into a match.
    possible_codes: RunCodes,
    /// Absent unless `is_interval`.
    interval_test: OnceLock<Option<IntervalTest>>,
    /// Once it is canceled, nothing matches.
    work: Option<&'a WorkContext>,
}

impl<'a> PriceCondition<'a> {
    pub fn new(
        field: Box<PricedField<'a>>,
        test: NumberTest,
        (stored_codes, is_interval): (RunCodes, bool),
        work: Option<&'a WorkContext>,
    ) -> Self {
        let possible = field.get_factor_bounds().find_possible_stored(test.get_bounds());
        let (possible_codes, interval_test) =
            (field.resolve_stored_interval(possible), OnceLock::new());
        Self { field, test, stored_codes, is_interval, possible_codes, interval_test, work }
    }

    fn is_canceled(&self) -> bool {
        self.work.is_some_and(|work| work.check_cancellation().is_err())
    }

    pub fn estimate_selectivity(&self) -> f64 {
        let stored = self.field.stored.estimate_selectivity(&self.stored_codes);
        if self.is_interval { stored.midpoint(self.estimate_possible_fraction()) } else { stored }
    }

    fn estimate_possible_fraction(&self) -> f64 {
        self.field.stored.estimate_selectivity(&self.possible_codes)
    }

    fn get_interval_test(&self) -> Option<&IntervalTest> {
        let create_test =
            || self.is_interval.then(|| IntervalTest::new(&self.field, self.test.get_bounds()))?;
        self.interval_test.get_or_init(create_test).as_ref()
    }

    /// Whether testing the row of every document costs less than finding the candidates.
    pub fn prefers_scan(&self) -> bool {
        self.estimate_possible_fraction() >= MIN_SCANNED_FRACTION
            && self.get_interval_test().is_some()
    }

    /// Calls `visit` with the index of each of `ordinals` that matches, by its exact price.
    fn visit_matches(&self, ordinals: &[u32], mut visit: impl FnMut(usize)) {
        for (batch, start) in ordinals.chunks(BATCH_SIZE).zip((0..).step_by(BATCH_SIZE)) {
            if self.is_canceled() {
                return;
            }
            let mut stored_results = None;
            self.field.visit_prices(batch, |index, price| {
                let test_stored = || self.field.stored.test_batch(&self.stored_codes, batch);
                let is_match = match price.get_number() {
                    Some(number) => self.test.matches_number(number),
                    None => stored_results.get_or_insert_with(test_stored)[index],
                };
                if is_match {
                    visit(start + index);
                }
            });
        }
    }

    /// Clears the bits of the rows that do not match. `block` has the lanes of
    /// `LaneSet::add_priced_path`.
    pub fn retain_rows(&self, block: &RowBlock<'_>, mask: &mut [u64]) {
        let undecided = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        match self.get_interval_test() {
            _ if self.is_canceled() => mask.fill(0),
            Some(test) => test.split_rows(&self.field, block, mask, undecided),
            None => mask.swap_with_slice(undecided),
        }
        let mut rows = Vec::new();
        visit_set_bits(undecided, |row| rows.push(row));
        let ordinals = Vec::from_iter(rows.iter().map(|&row| block.ordinals[row]));
        self.visit_matches(&ordinals, |index| mask[rows[index] / 64] |= 1 << (rows[index] % 64));
    }

    /// Moves the matching ordinals to the front, in their original order, and returns their count.
    pub fn retain_matches(&self, ordinals: &mut [u32]) -> usize {
        if ordinals.len() < MIN_GATHERED_COUNT || self.get_interval_test().is_none() {
            let mut results = vec![false; ordinals.len()];
            self.visit_matches(ordinals, |index| results[index] = true);
            let mut results = results.into_iter();
            return compact_ordinals(ordinals, |_| results.next() == Some(true));
        }
        let matches = self.field.filter_rows(ordinals, |block, mask| self.retain_rows(block, mask));
        ordinals[..matches.len()].copy_from_slice(&matches);
        matches.len()
    }

    /// Returns the matching documents of `universe`.
    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        let (field, prices) = (&self.field, self.test.get_bounds());
        let select_stored = |codes| field.stored.select_documents(codes, universe);
        let select_net = || field.select_net_candidates(prices, universe);
        if !self.is_interval
            && matches!(self.test, NumberTest::Ranges(_))
            && prices == Interval::ALL
        {
            // `EXISTS` accepts every number, so no row can remove a match.
            return select_stored(&self.stored_codes).or(&self.select_matches(&select_net()));
        } else if self.is_interval && self.estimate_possible_fraction() >= MIN_UNNARROWED_FRACTION {
            return self.select_matches(universe);
        }
        let mut candidates = select_stored(&self.possible_codes).or(&select_net());
        if !self.is_interval {
            candidates.or_inplace(&select_stored(&self.stored_codes));
        }
        self.select_matches(&candidates)
    }

    fn select_matches(&self, candidates: &Bitmap) -> Bitmap {
        let mut matches =
            DocumentSetBuilder::new(self.field.segment.document_count(), candidates.cardinality());
        visit_windows(candidates, |ordinals| {
            let length = self.retain_matches(ordinals);
            matches.add_ordinals(&ordinals[..length]);
        });
        matches.finish()
    }
}
