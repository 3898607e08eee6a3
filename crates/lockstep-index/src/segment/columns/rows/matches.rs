//! The matching rows of a search.

use itertools::Itertools;
use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::row_kernels::{append_selected, count_set_bits};

use super::first_rows::{LaneRows, select_first_rows};
use super::row_set::{create_live_mask, create_mask};
use super::{CachedRows, Histogram, Lane, LaneSet, RowBlock, RowSet};
use crate::SegmentView;
use crate::columns::SortDirection;

/// Disjoint sets, each with the mask of its matches.
#[derive(Default)]
pub(crate) struct RowMatches {
    parts: Vec<(RowSet, Vec<u64>)>,
}

impl RowMatches {
    /// Matches all the ascending `ordinals`, whether or not they are live.
    pub(in crate::segment::columns) fn from_documents(
        segment: &SegmentView,
        ordinals: Vec<u32>,
        lanes: LaneSet,
    ) -> Self {
        let mask = create_mask(ordinals.len());
        Self { parts: vec![(RowSet::gather(segment, ordinals, lanes), mask)] }
    }

    /// Adds the live rows of `source` whose bits `retain` keeps.
    pub fn add_cached(&mut self, source: &CachedRows, retain: impl Fn(&RowBlock<'_>, &mut [u64])) {
        let (rows, mut mask) = (source.rows.clone(), source.live_mask.to_vec());
        let masks = mask.chunks_mut(RowBlock::MASK_LENGTH);
        rows.iterate_blocks().zip(masks).for_each(|(block, mask)| retain(&block, mask));
        self.parts.push((rows, mask));
    }

    /// Adds the live ones of the ascending `ordinals` whose bits `retain` keeps. `lanes` are those
    /// of [`RowSet::gather_matches`].
    pub fn add_documents(
        &mut self,
        segment: &SegmentView,
        ordinals: &[u32],
        lanes: (LaneSet, LaneSet),
        retain: impl Fn(&RowBlock<'_>, &mut [u64]),
    ) {
        let rows = RowSet::gather_matches(segment, ordinals, lanes, retain);
        let mask = create_live_mask(segment, &rows.ordinals);
        self.parts.push((rows, mask));
    }

    pub fn count_documents(&self) -> u64 {
        self.parts.iter().map(|(_, mask)| count_set_bits(mask) as u64).sum()
    }

    /// Includes the rows that do not match.
    pub fn count_rows(&self) -> u64 {
        self.parts.iter().map(|(rows, _)| rows.ordinals.len() as u64).sum()
    }

    /// Returns the first `count` ordinals, or all, in ascending order.
    pub fn list_ordinals(&self, count: usize) -> Vec<u32> {
        let lists = self.parts.iter().map(|(rows, mask)| {
            let mut ordinals = Vec::new();
            for (block, mask) in rows.iterate_blocks().zip(mask.chunks(RowBlock::MASK_LENGTH)) {
                if ordinals.len() < count {
                    append_selected(block.ordinals, mask, &mut ordinals);
                }
            }
            ordinals.truncate(count);
            ordinals
        });
        match lists.exactly_one() {
            Ok(ordinals) => ordinals,
            Err(lists) => lists.kmerge().take(count).collect(),
        }
    }

    pub fn contains(&self, ordinal: u32) -> bool {
        self.parts.iter().any(|(rows, mask)| {
            rows.ordinals.binary_search(&ordinal).is_ok_and(|row| contains_bit(mask, row as u32))
        })
    }

    /// Returns the ascending documents whose bits `retain` keeps, unless one of `lanes` was not gathered.
    pub fn select_rows(
        &self,
        lanes: LaneSet,
        retain: impl Fn(&RowBlock<'_>, &mut [u64]),
    ) -> Option<Vec<u32>> {
        let mut ordinals = Vec::new();
        for (rows, mask) in &self.parts {
            rows.find_missing_lanes(lanes).is_empty().then_some(())?;
            for (block, mask) in rows.iterate_blocks().zip(mask.chunks(RowBlock::MASK_LENGTH)) {
                let kept = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
                kept.copy_from_slice(mask);
                retain(&block, kept);
                append_selected(block.ordinals, kept, &mut ordinals);
            }
        }
        ordinals.sort();
        Some(ordinals)
    }

    /// Returns `None` if the lane was not gathered.
    fn open_lane(&self, lane: Lane<'_>) -> Option<Vec<LaneRows<'_>>> {
        let parts = self.parts.iter().map(|(rows, mask)| {
            let column = rows.columns[lane.index].as_ref()?;
            Some(LaneRows { column, ordinals: &rows.ordinals, mask })
        });
        parts.collect()
    }

    /// Adds the rows to `histogram`. Returns `false` if the lane was not gathered.
    pub(in crate::segment::columns) fn count_lane(
        &self,
        lane: Lane<'_>,
        key_count: Option<usize>,
        histogram: &mut Histogram,
    ) -> bool {
        let Some(parts) = self.open_lane(lane) else { return false };
        parts.into_iter().for_each(|rows| histogram.add_rows(lane, rows, key_count));
        true
    }

    /// See [`select_first_rows`]. The documents ascend.
    pub(in crate::segment::columns) fn select_first(
        &self,
        lane: Lane<'_>,
        direction: SortDirection,
        count: usize,
    ) -> Option<Vec<u32>> {
        let parts = self.open_lane(lane)?;
        let mut ordinals = select_first_rows(parts.iter().copied(), lane, direction, count)?;
        ordinals.sort_unstable();
        Some(ordinals)
    }
}
