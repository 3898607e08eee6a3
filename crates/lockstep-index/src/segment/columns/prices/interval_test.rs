//! Decides from the row table, for all but a few rows, whether the effective price is in an interval.
//!
//! Vector comparisons of the stored price decide the rows on which all factors agree. The others
//! multiply the bounds of their price's lane code by their own factor. Rows with a net price compare
//! its 16-bit code.

use std::sync::Arc;

use lockstep_codec::row_kernels::count_set_bits;

use super::PricedField;
use crate::columns::rows::{LaneNumbers, LaneSet, LaneTest, ProductTest, RowBlock, RowSet};
use crate::price_lists::Interval;

pub(super) struct IntervalTest {
    prices: Interval,
    price_lane: usize,
    /// The stored numbers that some factor may take into `prices`, and those that every factor does.
    possible: LaneTest,
    certain: LaneTest,
    numbers: Arc<LaneNumbers>,
}

impl PricedField<'_> {
    /// The lanes that an [`IntervalTest`] reads.
    pub(super) fn list_lanes(&self) -> LaneSet {
        let mut lanes = LaneSet::default();
        lanes.add_priced_path(self.segment, self.prices.get_attribute());
        lanes
    }

    /// Returns those of `ordinals` whose bits `retain` keeps, in their order.
    pub(super) fn filter_rows(
        &self,
        ordinals: &[u32],
        retain: impl FnMut(&RowBlock<'_>, &mut [u64]),
    ) -> Vec<u32> {
        let lanes = (self.list_lanes(), LaneSet::default());
        RowSet::gather_matches(self.segment, ordinals, lanes, retain).into_ordinals()
    }
}

impl IntervalTest {
    /// Returns `None` unless the stored price has an ordered lane.
    pub fn new(field: &PricedField<'_>, prices: Interval) -> Option<Self> {
        let (lane, bounds) = (field.stored.lane?, field.get_factor_bounds());
        let create_test =
            |stored| field.stored.create_lane_test(&field.resolve_stored_interval(stored), true);
        Some(Self {
            prices,
            price_lane: lane.index,
            numbers: LaneNumbers::find(field.segment, lane)?,
            possible: create_test(bounds.find_possible_stored(prices))?,
            certain: create_test(bounds.find_certain_stored(prices))?,
        })
    }

    /// Keeps in `mask` the rows with a number strictly inside the interval. Those that it cannot
    /// decide move to `undecided`, which must be zero.
    pub fn split_rows(
        &self,
        field: &PricedField<'_>,
        block: &RowBlock<'_>,
        mask: &mut [u64],
        undecided: &mut [u64],
    ) {
        let PricedField { segment, prices, .. } = *field;
        let mut net = prices.mark_net_candidates(segment, block.ordinals, mask);
        mask.iter_mut().zip(&net).for_each(|(mask, net)| *mask &= !net);
        self.split_by_factor(field, block, mask, undecided);
        if let Some(estimates) = prices.find_net_estimates(segment, count_set_bits(&net)) {
            estimates.decide_rows(self.prices, block.ordinals, &mut net, mask);
        }
        undecided.iter_mut().zip(net).for_each(|(undecided, net)| *undecided |= net);
    }

    /// Like [`Self::split_rows`], as if no document had a net row.
    fn split_by_factor(
        &self,
        field: &PricedField<'_>,
        block: &RowBlock<'_>,
        mask: &mut [u64],
        undecided: &mut [u64],
    ) {
        let [certain, edges] = &mut [[0_u64; RowBlock::MASK_LENGTH]; 2];
        let (certain, edges) = (&mut certain[..mask.len()], &mut edges[..mask.len()]);
        self.possible.split_rows(block, mask, undecided);
        certain.copy_from_slice(mask);
        self.certain.split_rows(block, certain, edges);
        for ((mask, undecided), certain) in mask.iter_mut().zip(&mut *undecided).zip(&*certain) {
            (*undecided, *mask) = (*undecided | *mask & !certain, *certain);
        }
        let row_count = count_set_bits(undecided);
        if let Some(lane_factors) = field.prices.find_lane_factors(field.segment, row_count) {
            let table = field.get_factors();
            let test = ProductTest {
                price_lane: self.price_lane,
                numbers: &self.numbers,
                lane_factors,
                factors: table.get_factors(),
                possible: table.bounds.widen_interval(self.prices),
                certain: table.bounds.narrow_interval(self.prices),
            };
            test.decide_rows(block, undecided, mask);
        }
    }

    /// Keeps in `mask` the rows that may have a number in the interval. Without `reads_net_rows`,
    /// that holds only for the documents without a net row.
    pub fn retain_possible(
        &self,
        field: &PricedField<'_>,
        reads_net_rows: bool,
        block: &RowBlock<'_>,
        mask: &mut [u64],
    ) {
        let undecided = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        match reads_net_rows {
            true => self.split_rows(field, block, mask, undecided),
            false => self.split_by_factor(field, block, mask, undecided),
        }
        mask.iter_mut().zip(undecided).for_each(|(mask, undecided)| *mask |= *undecided);
    }
}
