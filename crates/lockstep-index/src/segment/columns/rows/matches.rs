//! The matching rows of a set, and what a search needs from them.
//!
//! A large set does not fit the CPU cache, so one pass tests its rows and fills every collector that
//! the search has announced. Anything else costs another pass.

use std::sync::Arc;

use lockstep_codec::row_kernels::append_selected;

use super::collectors::{Tally, TopRows};
use super::{CachedRows, Lane, MAX_WORD_COUNT, RowBlock, WordSet};
use crate::SegmentView;
use crate::columns::SortDirection;

/// A facet on a sampled lane first looks for its values among this many rows for each, plus one in
/// this many of all rows.
pub(in crate::segment::columns) const ROWS_PER_FIRST_VALUE: usize = 3;
const ROWS_PER_EXTRA_ROW: usize = 256;

/// Where most rows of a cached set this large match, facets subtract the others from its totals.
const MIN_COMPLEMENTED_ROW_COUNT: usize = 4 * RowBlock::LENGTH;

/// What a search will ask of its matches.
#[derive(Clone, Copy, Default)]
pub struct MatchOutputs<'a> {
    pub facet_paths: &'a [&'a str],
    /// The number of values of each facet.
    pub value_limit: usize,
    /// The first sort criterion, and the number of first documents.
    pub top: Option<(&'a str, SortDirection, usize)>,
}

impl MatchOutputs<'_> {
    pub(crate) fn list_words(&self, segment: &SegmentView) -> WordSet {
        let (mut words, paths) = (WordSet::default(), self.facet_paths.iter().copied());
        paths.chain(self.top.map(|(path, ..)| path)).for_each(|path| words.add_path(segment, path));
        words
    }
}

#[derive(Default)]
struct Collectors<'a> {
    tallies: Vec<Tally<'a>>,
    tops: Vec<TopRows<'a>>,
    /// For each word, that of the matching rows of the current block.
    selected: [Vec<u64>; MAX_WORD_COUNT],
    /// Whether `tallies` and `selected` take the rows that do not match.
    is_complement: bool,
}

impl Collectors<'_> {
    fn add_block(&mut self, block: &RowBlock<'_>, mask: &[u64]) {
        let complement = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        if self.is_complement {
            complement.iter_mut().zip(mask).for_each(|(word, matches)| *word = !matches);
            complement[mask.len() - 1] &= u64::MAX >> (block.positions.len().wrapping_neg() % 64);
        } else if mask.iter().all(|&word| word == 0) {
            return;
        }
        let tallied = if self.is_complement { complement } else { mask };
        self.tops.iter_mut().for_each(|top| top.add_block(block, mask));
        self.selected.iter_mut().for_each(Vec::clear);
        for tally in &mut self.tallies {
            let word = tally.lane.get_word();
            if self.selected[word].is_empty() {
                append_selected(block.get_rows(word), tallied, &mut self.selected[word]);
            }
            tally.add_block(block, mask, &self.selected[word]);
        }
    }
}

pub(crate) struct RowMatches<'a> {
    source: Arc<CachedRows>,
    mask: Vec<u64>,
    collected: Collectors<'a>,
}

impl<'a> RowMatches<'a> {
    /// Matches the live rows of `source` whose bits `retain` keeps.
    pub fn new(
        segment: &'a SegmentView,
        source: Arc<CachedRows>,
        outputs: &MatchOutputs<'_>,
        mut retain: impl FnMut(&RowBlock<'_>, &mut [u64]),
    ) -> Self {
        let find_lane = |path| Lane::find(segment.columns(), segment.overlay(), path);
        let (mut mask, mut collected) = (source.live_mask.clone(), Collectors::default());
        let is_large_and_cached =
            mask.len() * 64 >= MIN_COMPLEMENTED_ROW_COUNT && Arc::strong_count(&source) > 1;
        let mut add_top =
            |lane, direction, count| collected.tops.extend(TopRows::new(lane, direction, count));
        for lane in outputs.facet_paths.iter().filter_map(|path| find_lane(path)) {
            if lane.is_sampled() {
                let count = outputs.value_limit.max(1).saturating_mul(ROWS_PER_FIRST_VALUE);
                add_top(
                    lane,
                    SortDirection::Ascending,
                    count.saturating_add(mask.len() * 64 / ROWS_PER_EXTRA_ROW),
                );
                add_top(lane, SortDirection::Descending, 1);
            } else {
                collected.tallies.push(Tally::new(lane));
            }
        }
        if let Some((path, direction, count @ 1..)) = outputs.top {
            find_lane(path).inspect(|&lane| add_top(lane, direction, count));
        }
        for (block, mask) in
            source.rows.iterate_blocks().zip(mask.chunks_mut(RowBlock::MASK_LENGTH))
        {
            retain(&block, mask);
            if block.positions.start == 0 && is_large_and_cached {
                let match_count: u32 = mask.iter().map(|word| word.count_ones()).sum();
                collected.is_complement = match_count as usize > RowBlock::LENGTH / 2;
            }
            collected.add_block(&block, mask);
        }
        for tally in collected.tallies.iter_mut().filter(|_| collected.is_complement) {
            tally.complement_counts(&source.get_totals(segment, tally.lane));
        }
        Self { source, mask, collected }
    }

    pub fn count_documents(&self) -> u64 {
        self.mask.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Returns at least the first `count` ordinals, or all, in ascending order.
    pub fn list_ordinals(&self, count: usize) -> Vec<u32> {
        let (mut ordinals, masks) = (Vec::new(), self.mask.chunks(RowBlock::MASK_LENGTH));
        for (block, mask) in self.source.rows.iterate_blocks().zip(masks) {
            if ordinals.len() < count {
                append_selected(block.get_ordinals(), mask, &mut ordinals);
            }
        }
        ordinals
    }

    pub(in crate::segment::columns) fn has_lane(&self, lane: &Lane) -> bool {
        self.source.rows.words[lane.get_word()].len() == self.source.rows.ordinals.len()
    }

    fn collect_again(&self, mut collectors: Collectors<'a>) -> Collectors<'a> {
        let blocks = self.source.rows.iterate_blocks().zip(self.mask.chunks(RowBlock::MASK_LENGTH));
        blocks.for_each(|(block, mask)| collectors.add_block(&block, mask));
        collectors
    }

    fn convert_positions(&self, positions: impl Iterator<Item = u32>) -> Vec<u32> {
        positions.map(|position| self.source.rows.ordinals[position as usize]).collect()
    }

    /// Adds the number of rows with an exact lane code to the count of each code of the segment's
    /// column. Returns the ordinals of the other rows.
    pub(in crate::segment::columns) fn tally_codes(
        &self,
        lane: Lane<'a>,
        counts: &mut [u32],
    ) -> Vec<u32> {
        let mut finish = |tally: &Tally| {
            tally.add_counts(counts);
            self.convert_positions(tally.inexact.iter().copied())
        };
        match self.collected.tallies.iter().find(|tally| tally.lane.is_same(&lane)) {
            Some(tally) => finish(tally),
            None => finish(
                &self
                    .collect_again(Collectors {
                        tallies: vec![Tally::new(lane)],
                        ..Default::default()
                    })
                    .tallies[0],
            ),
        }
    }

    /// Returns the ascending documents up to some value in the order of `lane`: at least the first
    /// `count`, all that tie with them, and all with several values. Returns `None` if the lane has
    /// no order, or if that would be all documents.
    pub(in crate::segment::columns) fn select_first(
        &self,
        lane: Lane<'a>,
        direction: SortDirection,
        count: usize,
    ) -> Option<Vec<u32>> {
        let finish = |top: &TopRows| Some(self.convert_positions(top.list_positions(count)?));
        let is_enough = |top: &&TopRows| {
            top.lane.is_same(&lane) && top.direction == direction && top.count >= count
        };
        let mut ordinals =
            match self.collected.tops.iter().filter(is_enough).min_by_key(|top| top.count) {
                Some(top) => finish(top)?,
                None => {
                    let tops = vec![TopRows::new(lane, direction, count)?];
                    finish(&self.collect_again(Collectors { tops, ..Default::default() }).tops[0])?
                }
            };
        ordinals.sort_unstable();
        Some(ordinals)
    }
}
