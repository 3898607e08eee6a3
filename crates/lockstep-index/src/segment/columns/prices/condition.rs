//! A filter's condition on the effective price.

use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, OnceLock};

use croaring::Bitmap;
use lockstep_codec::row_kernels::{append_selected, visit_set_bits};
use lockstep_types::WorkContext;

use super::PricedField;
use crate::columns::rows::{LaneNumbers, LaneSet, LaneTest, ProductTest, RowBlock, RowSet};
use crate::columns::{BATCH_SIZE, Number, RunCodes, compact_ordinals, visit_windows};
use crate::price_lists::Interval;

/// Fewer documents are tested by their exact prices, without their rows.
const MIN_GATHERED_COUNT: usize = 32;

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

    /// Returns an interval whose interior has only matches.
    fn get_interior(&self) -> Interval {
        if matches!(self, Self::Ranges(_)) { self.get_bounds() } else { Interval::EMPTY }
    }
}

/// The tests of rows, which exist only if no stored value but a number can match.
struct RowTests {
    possible: LaneTest,
    certain: LaneTest,
    numbers: Arc<LaneNumbers>,
}

pub(crate) struct PriceCondition<'a> {
    field: Box<PricedField<'a>>,
    test: NumberTest,
    /// The condition on the documents that no row matches.
    stored_codes: RunCodes,
    /// Whether `stored_codes` are exactly the numbers and numeric strings of `test`.
    is_interval: bool,
    /// The stored numbers that some factor may turn into a match, and those that every factor does.
    possible_codes: RunCodes,
    certain_codes: RunCodes,
    row_tests: OnceLock<Option<RowTests>>,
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
        let bounds = field.get_factor_bounds();
        let possible_codes =
            field.resolve_stored_interval(bounds.find_possible_stored(test.get_bounds()));
        let certain_codes =
            field.resolve_stored_interval(bounds.find_certain_stored(test.get_interior()));
        let row_tests = OnceLock::new();
        Self {
            field,
            test,
            stored_codes,
            is_interval,
            possible_codes,
            certain_codes,
            row_tests,
            work,
        }
    }

    fn is_canceled(&self) -> bool {
        self.work.is_some_and(|work| work.check_cancellation().is_err())
    }

    pub fn estimate_selectivity(&self) -> f64 {
        let [stored, possible, certain] =
            [&self.stored_codes, &self.possible_codes, &self.certain_codes]
                .map(|codes| self.field.stored.estimate_selectivity(codes));
        if self.is_interval { stored.max(possible.midpoint(certain)) } else { stored }
    }

    fn get_row_tests(&self) -> Option<&RowTests> {
        let stored = &self.field.stored;
        let create_tests = || {
            Some(RowTests {
                numbers: LaneNumbers::find(
                    self.field.segment,
                    stored.lane.filter(|_| self.is_interval)?,
                )?,
                possible: stored.create_lane_test(&self.possible_codes, true)?,
                certain: stored.create_lane_test(&self.certain_codes, true)?,
            })
        };
        self.row_tests.get_or_init(create_tests).as_ref()
    }

    /// Whether the row table decides most documents.
    pub fn has_lane_tests(&self) -> bool {
        self.get_row_tests().is_some()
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

    /// Moves the rows of `mask` that the row table does not decide to `undecided`, and clears those
    /// that do not match.
    fn split_rows(
        &self,
        tests: &RowTests,
        block: &RowBlock<'_>,
        mask: &mut [u64],
        undecided: &mut [u64],
    ) {
        let (PricedField { segment, prices, stored }, length) = (&*self.field, mask.len());
        let [net, certain, edges] = &mut [[0_u64; RowBlock::MASK_LENGTH]; 3];
        let (net, certain, edges) =
            (&mut net[..length], &mut certain[..length], &mut edges[..length]);
        if prices.has_net_rows() {
            let mut ordinals = Vec::new();
            append_selected(block.ordinals, mask, &mut ordinals);
            if prices.find_candidate_bits(segment, ordinals.len()).is_some() {
                prices.visit_net_candidates(segment, block.ordinals, |row| {
                    net[row / 64] |= 1 << (row % 64)
                });
            } else {
                prices.visit_net_candidates(segment, &ordinals, |index| {
                    let row = block.ordinals.partition_point(|&other| other < ordinals[index]);
                    net[row / 64] |= 1 << (row % 64);
                });
            }
        }
        for (mask, net) in mask.iter_mut().zip(&mut *net) {
            (*net, *mask) = (*mask & *net, *mask & !*net);
        }
        tests.possible.split_rows(block, mask, undecided);
        certain.copy_from_slice(mask);
        tests.certain.split_rows(block, certain, edges);
        for ((mask, undecided), certain) in mask.iter_mut().zip(&mut *undecided).zip(&*certain) {
            (*undecided, *mask) = (*undecided | *mask & !certain, *certain);
        }
        let row_count = lockstep_codec::row_kernels::count_set_bits(undecided);
        if let Some((lane_factors, lane)) =
            prices.find_lane_factors(segment, row_count).zip(stored.lane)
        {
            let (table, bounds) = (self.field.get_factors(), self.test.get_bounds());
            let test = ProductTest {
                price_lane: lane.index,
                numbers: &tests.numbers,
                lane_factors,
                factors: table.get_factors(),
                possible: table.bounds.widen_interval(bounds),
                certain: table.bounds.narrow_interval(bounds),
            };
            test.decide_rows(block, undecided, mask);
        }
        undecided.iter_mut().zip(net).for_each(|(undecided, net)| *undecided |= *net);
    }

    /// Clears the bits of the rows that do not match. `block` has the lanes of
    /// [`LaneSet::add_condition_path`].
    pub fn retain_rows(&self, block: &RowBlock<'_>, mask: &mut [u64]) {
        let undecided = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        match self.get_row_tests().filter(|_| block.ordinals.is_sorted()) {
            _ if self.is_canceled() => mask.fill(0),
            Some(tests) => self.split_rows(tests, block, mask, undecided),
            None => mask.swap_with_slice(undecided),
        }
        let mut rows = Vec::new();
        visit_set_bits(undecided, |row| rows.push(row));
        let ordinals = Vec::from_iter(rows.iter().map(|&row| block.ordinals[row]));
        self.visit_matches(&ordinals, |index| mask[rows[index] / 64] |= 1 << (rows[index] % 64));
    }

    /// Moves the matching ordinals to the front, in their original order, and returns their count.
    pub fn retain_matches(&self, ordinals: &mut [u32]) -> usize {
        let PricedField { segment, prices, .. } = &*self.field;
        if ordinals.len() < MIN_GATHERED_COUNT || !self.has_lane_tests() {
            let mut results = vec![false; ordinals.len()];
            self.visit_matches(ordinals, |index| results[index] = true);
            let mut results = results.into_iter();
            return compact_ordinals(ordinals, |_| results.next() == Some(true));
        }
        let mut lanes = LaneSet::default();
        lanes.add_condition_path(segment, prices.get_attribute());
        let retain = |block: &RowBlock, mask: &mut [u64]| self.retain_rows(block, mask);
        let matches =
            RowSet::gather_matches(segment, ordinals, (lanes, LaneSet::default()), retain)
                .into_ordinals();
        ordinals[..matches.len()].copy_from_slice(&matches);
        matches.len()
    }

    /// Returns the matching documents of `universe`.
    pub fn select_documents(&self, universe: &Bitmap) -> Bitmap {
        let (field, stored) = (&self.field, &self.field.stored);
        let mut candidates = stored.select_documents(&self.possible_codes, universe);
        let mut matches = stored.select_documents(&self.certain_codes, &candidates);
        matches.andnot_inplace(&field.select_net_candidates(Interval::ALL, &matches));
        candidates.or_inplace(&field.select_net_candidates(self.test.get_bounds(), universe));
        if !self.is_interval {
            candidates.or_inplace(&stored.select_documents(&self.stored_codes, universe));
        }
        let mut tested = Bitmap::new();
        visit_windows(&candidates.andnot(&matches), |ordinals| {
            let length = self.retain_matches(ordinals);
            tested.add_many(&ordinals[..length]);
        });
        matches.or(&tested)
    }
}
