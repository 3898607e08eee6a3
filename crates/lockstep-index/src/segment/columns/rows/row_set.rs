//! The rows of a set of documents, with a column for each lane.

use std::ops::Range;
use std::sync::Arc;

use lockstep_codec::marks::gather_bits;
use lockstep_codec::row_kernels::append_selected;

use super::updates::gather_rows;
use super::{LaneColumn, LaneSet, MAX_LANE_COUNT, MAX_WORD_COUNT};
use crate::SegmentView;

/// A clone shares the ordinals and the columns.
#[derive(Clone, Default)]
pub(crate) struct RowSet {
    pub(super) ordinals: Arc<Vec<u32>>,
    /// By the index of the lane.
    pub(super) columns: [Option<Arc<LaneColumn>>; MAX_LANE_COUNT],
}

/// Consecutive rows of a set, which fit the level 1 cache.
pub(crate) struct RowBlock<'a> {
    columns: &'a [Option<Arc<LaneColumn>>],
    pub(super) first_chunk: usize,
    pub ordinals: &'a [u32],
}

impl RowBlock<'_> {
    pub const MASK_LENGTH: usize = 32;
    const LENGTH: usize = 64 * Self::MASK_LENGTH;

    pub(super) fn get_column(&self, lane: usize) -> &LaneColumn {
        self.columns[lane].as_ref().expect("the lanes of all conditions are gathered")
    }
}

/// Returns a mask with the bit of each of `row_count` rows.
pub(in crate::segment::columns) fn create_mask(row_count: usize) -> Vec<u64> {
    let mut mask = vec![u64::MAX; row_count.div_ceil(64)];
    mask.last_mut().into_iter().for_each(|word| *word >>= row_count.wrapping_neg() % 64);
    mask
}

/// Returns a mask with the bit of each live one of `ordinals`.
pub(super) fn create_live_mask(segment: &SegmentView, ordinals: &[u32]) -> Vec<u64> {
    if segment.live_count() == segment.document_count() {
        return create_mask(ordinals.len());
    }
    gather_bits(segment.get_live_bitset().as_slice(), ordinals)
}

impl RowSet {
    pub fn gather(segment: &SegmentView, ordinals: Vec<u32>, lanes: LaneSet) -> Self {
        let mut set = Self { ordinals: ordinals.into(), columns: Default::default() };
        set.gather_lanes(segment, lanes);
        set
    }

    /// Returns the rows of those `ordinals` whose bits `retain` keeps, with `kept_lanes`. It reads
    /// `tested_lanes`. Only the codes of the kept rows leave the level 1 cache.
    pub fn gather_matches(
        segment: &SegmentView,
        ordinals: &[u32],
        (tested_lanes, kept_lanes): (LaneSet, LaneSet),
        mut retain: impl FnMut(&RowBlock<'_>, &mut [u64]),
    ) -> Self {
        let (mut tested, mut kept) = (Self::default(), Self::default());
        tested.create_columns(segment, tested_lanes, ordinals.len().min(RowBlock::LENGTH));
        kept.create_columns(segment, kept_lanes, ordinals.len());
        // `append_selected` reserves up to one vector beyond its output.
        let mut kept_ordinals = Vec::with_capacity(ordinals.len() + 16);
        // For each word, the rows of the block, and the kept rows that do not yet fill a chunk of 64.
        let mut words: [(Vec<u64>, Vec<u64>); MAX_WORD_COUNT] = Default::default();
        for positions in iterate_block_positions(ordinals.len()) {
            let mask = &mut [u64::MAX; RowBlock::MASK_LENGTH][..positions.len().div_ceil(64)];
            mask[mask.len() - 1] >>= positions.len().wrapping_neg() % 64;
            for (word, (block_rows, _)) in words.iter_mut().enumerate() {
                if !tested_lanes.select_word(segment, word).is_empty() {
                    let lanes = tested_lanes.unite_with(kept_lanes).select_word(segment, word);
                    gather_rows(segment, (word, lanes), ordinals, positions.clone(), block_rows);
                }
                for lane in tested_lanes.select_word(segment, word).iterate() {
                    tested.edit_column(lane).clear();
                    tested.edit_column(lane).append_rows(block_rows);
                }
            }
            let is_last = positions.end == ordinals.len();
            let ordinals = &ordinals[positions];
            retain(&RowBlock { columns: &tested.columns, first_chunk: 0, ordinals }, mask);
            append_selected(ordinals, mask, &mut kept_ordinals);
            for (word, (block_rows, kept_rows)) in words.iter_mut().enumerate() {
                if !block_rows.is_empty() && !kept_lanes.select_word(segment, word).is_empty() {
                    append_selected(block_rows, mask, kept_rows);
                    let count = if is_last { kept_rows.len() } else { kept_rows.len() / 64 * 64 };
                    for lane in kept_lanes.select_word(segment, word).iterate() {
                        kept.edit_column(lane).append_rows(&kept_rows[..count]);
                    }
                    kept_rows.drain(..count);
                }
            }
        }
        kept.ordinals = kept_ordinals.into();
        for (word, (block_rows, _)) in words.iter_mut().enumerate() {
            if block_rows.is_empty() {
                kept.fill_columns(segment, word, kept_lanes.select_word(segment, word), block_rows);
            }
        }
        kept
    }

    pub fn into_ordinals(self) -> Vec<u32> {
        Arc::unwrap_or_clone(self.ordinals)
    }

    /// Returns those of `lanes` that have no column.
    pub(super) fn find_missing_lanes(&self, lanes: LaneSet) -> LaneSet {
        lanes.iterate().filter(|&lane| self.columns[lane].is_none()).collect()
    }

    /// Creates or replaces the columns of `lanes`.
    pub(super) fn gather_lanes(&mut self, segment: &SegmentView, lanes: LaneSet) {
        self.create_columns(segment, lanes, self.ordinals.len());
        let rows = &mut Vec::new();
        for word in 0..MAX_WORD_COUNT {
            self.fill_columns(segment, word, lanes.select_word(segment, word), rows);
        }
    }

    fn create_columns(&mut self, segment: &SegmentView, lanes: LaneSet, row_capacity: usize) {
        for lane in lanes.iterate() {
            let layout = &segment.columns().rows.lanes[lane];
            self.columns[lane] = Some(LaneColumn::new(layout, row_capacity).into());
        }
    }

    /// Appends every row to the columns of `lanes`, which are in `word`. `rows` is a buffer.
    fn fill_columns(
        &mut self,
        segment: &SegmentView,
        word: usize,
        lanes: LaneSet,
        rows: &mut Vec<u64>,
    ) {
        for positions in iterate_block_positions(self.ordinals.len()).filter(|_| !lanes.is_empty())
        {
            gather_rows(segment, (word, lanes), &self.ordinals, positions, rows);
            lanes.iterate().for_each(|lane| self.edit_column(lane).append_rows(rows));
        }
    }

    pub(super) fn edit_column(&mut self, lane: usize) -> &mut LaneColumn {
        Arc::make_mut(self.columns[lane].as_mut().expect("the lane has a column"))
    }

    pub(super) fn count_bytes(&self) -> usize {
        let columns = self.columns.iter().flatten().map(|column| column.count_bytes());
        self.ordinals.capacity() * 4 + self.ordinals.len() / 8 + columns.sum::<usize>()
    }

    pub(super) fn iterate_blocks(&self) -> impl Iterator<Item = RowBlock<'_>> {
        iterate_block_positions(self.ordinals.len()).map(|positions| RowBlock {
            columns: &self.columns,
            first_chunk: positions.start / 64,
            ordinals: &self.ordinals[positions],
        })
    }
}

fn iterate_block_positions(row_count: usize) -> impl Iterator<Item = Range<usize>> {
    let starts = (0..row_count).step_by(RowBlock::LENGTH);
    starts.map(move |start| start..row_count.min(start + RowBlock::LENGTH))
}
