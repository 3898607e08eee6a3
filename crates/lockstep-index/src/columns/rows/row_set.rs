//! The rows of a set of documents, and selecting, counting and ordering them by lane.

use std::ops::Range;

use lockstep_codec::row_kernels::{FieldRange, append_selected, mark_range, visit_set_bits};

use super::lane::{EXCEPTION, LaneCoding};
use super::pages::gather_rows;
use super::{Lane, MAX_WORD_COUNT};
use crate::SegmentView;
use crate::columns::layout::FIRST_VALUE_CODE;
use crate::columns::{Column, SortDirection};

/// Tallies interleave this many counters for each code, so that equal codes do not wait for each
/// other's store, if there are this many more rows than codes.
const COUNTER_COUNT: usize = 4;

/// A bit for each word of a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct WordSet(u8);

impl WordSet {
    pub fn new(segment: &SegmentView, paths: &[&str]) -> Self {
        let mut words = Self::default();
        paths.iter().for_each(|path| words.add_path(segment, path));
        words
    }

    /// Adds the word of the lane of `path`, if it has one.
    pub fn add_path(&mut self, segment: &SegmentView, path: &str) {
        let lane = segment.columns().rows.lanes.iter().find(|lane| lane.path == path);
        self.0 |= lane.map_or(0, |lane| 1 << lane.word);
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

#[derive(Clone, Default)]
pub(crate) struct RowSet {
    /// Ascending, in a set that is cached or sorted.
    pub(super) ordinals: Vec<u32>,
    /// Each is empty, or has an element for each ordinal.
    pub(super) words: [Vec<u64>; MAX_WORD_COUNT],
}

/// Consecutive rows of a set, which fit the level 1 cache.
pub(crate) struct RowBlock<'a> {
    set: &'a RowSet,
    positions: Range<usize>,
}

impl<'a> RowBlock<'a> {
    pub const MASK_LENGTH: usize = 32;
    const LENGTH: usize = 64 * Self::MASK_LENGTH;

    pub fn get_ordinals(&self) -> &'a [u32] {
        &self.set.ordinals[self.positions.clone()]
    }

    pub(super) fn get_rows(&self, word: usize) -> &'a [u64] {
        &self.set.words[word][self.positions.clone()]
    }
}

impl RowSet {
    pub fn gather(segment: &SegmentView, ordinals: Vec<u32>, words: WordSet) -> Self {
        let words = std::array::from_fn(|word| {
            let mut rows = Vec::new();
            if words.0 >> word & 1 == 1 {
                rows.reserve_exact(ordinals.len());
                gather_rows(segment, word, ordinals.iter().copied(), |row| rows.push(row));
            }
            rows
        });
        Self { ordinals, words }
    }

    pub fn get_ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    pub(super) fn count_bytes(&self) -> usize {
        let row_count: usize = self.words.iter().map(Vec::capacity).sum();
        self.ordinals.capacity() * 4 + row_count * 8 + self.ordinals.len() / 8
    }

    pub(in crate::columns) fn has_lane(&self, lane: &Lane) -> bool {
        self.words[lane.get_word()].len() == self.ordinals.len()
    }

    fn iterate_blocks(&self) -> impl Iterator<Item = RowBlock<'_>> {
        let length = self.ordinals.len();
        (0..length).step_by(RowBlock::LENGTH).map(move |start| RowBlock {
            set: self,
            positions: start..length.min(start + RowBlock::LENGTH),
        })
    }

    /// Returns the rows of `mask` whose bits `retain` keeps, with only `words`.
    pub fn select_rows(
        &self,
        mask: &[u64],
        words: WordSet,
        expected_count: usize,
        mut retain: impl FnMut(&RowBlock<'_>, &mut [u64]),
    ) -> Self {
        let (mut selected, mut buffer) = (Self::default(), [0; RowBlock::MASK_LENGTH]);
        let words = (0..MAX_WORD_COUNT).filter(move |word| words.0 >> word & 1 == 1);
        selected.ordinals.reserve(expected_count);
        words.clone().for_each(|word| selected.words[word].reserve(expected_count));
        for (block, initial) in self.iterate_blocks().zip(mask.chunks(RowBlock::MASK_LENGTH)) {
            let mask = &mut buffer[..initial.len()];
            mask.copy_from_slice(initial);
            retain(&block, mask);
            append_selected(block.get_ordinals(), mask, &mut selected.ordinals);
            for word in words.clone() {
                append_selected(block.get_rows(word), mask, &mut selected.words[word]);
            }
        }
        selected
    }

    /// Returns the ordinals of the rows whose bits `retain` keeps, in their order.
    pub fn into_matches(self, retain: impl FnMut(&RowBlock<'_>, &mut [u64])) -> Vec<u32> {
        let mask = Vec::from_iter(self.ordinals.chunks(64).map(|it| u64::MAX >> (64 - it.len())));
        self.select_rows(&mask, WordSet::default(), self.ordinals.len(), retain).ordinals
    }

    /// Appends the ordinals of the rows in `range` of `word`.
    fn append_ordinals(&self, word: usize, range: FieldRange, output: &mut Vec<u32>) {
        for block in self.iterate_blocks() {
            let mask = &mut [0; RowBlock::MASK_LENGTH][..block.positions.len().div_ceil(64)];
            mark_range(block.get_rows(word), range, mask);
            append_selected(block.get_ordinals(), mask, output);
        }
    }

    /// Adds the number of rows with an exact lane code to the count of each code of the segment's
    /// column. Returns the ordinals of the other rows.
    pub(in crate::columns) fn tally_codes(&self, lane: &Lane, counts: &mut [u32]) -> Vec<u32> {
        let rows = &self.words[lane.get_word()];
        if rows.len() < COUNTER_COUNT * lane.get_code_count() as usize {
            tally_rows::<1>(rows, lane, counts);
        } else {
            tally_rows::<COUNTER_COUNT>(rows, lane, counts);
        }
        let mut others = Vec::new();
        if lane.has_inexact_rows {
            self.append_ordinals(lane.get_word(), lane.select_inexact(), &mut others);
        }
        others
    }

    /// Returns the documents up to some value in the order of an ordered lane over `column`, in no
    /// order: at least the first `count` and all that tie with them, and also those with several
    /// values. Returns `None` if that would be all documents.
    pub(in crate::columns) fn select_first(
        &self,
        (lane, column): (&Lane, &Column),
        direction: SortDirection,
        count: usize,
    ) -> Option<Vec<u32>> {
        let LaneCoding::Ordered { max_tie_distance, .. } = lane.layout.coding else { return None };
        let (first_gap, end) = (2 * FIRST_VALUE_CODE, lane.get_code_count());
        // Numbers precede strings in both directions, and this gap may have either.
        let mixed_gap = lane.find_gap(column.get_string_codes().start);
        let is_descending = direction == SortDirection::Descending;
        let codes = match is_descending {
            false => first_gap..end,
            true if mixed_gap > first_gap => first_gap..mixed_gap,
            true => mixed_gap + 1..end,
        };
        let extract = lane.create_extractor();
        let get_rank = |row| match is_descending {
            true => codes.end - 1 - extract(row),
            false => extract(row) - codes.start,
        };
        // Pairs of a rank and a position. `rank_count` only falls, and bounds the ranks that matter.
        let (mut ranked, mut rank_count) = (Vec::<(u32, u32)>::new(), codes.len() as u32);
        let truncate = |ranked: &mut Vec<(u32, u32)>, rank_count: &mut u32| {
            let (_, &mut (last_rank, _), _) =
                ranked.select_nth_unstable_by_key(count - 1, |it| it.0);
            *rank_count = (last_rank + max_tie_distance + 1).min(*rank_count);
            ranked.retain(|(rank, _)| rank < rank_count);
        };
        let (rows, mut start, mut retained_count) = (&self.words[lane.get_word()], 0, count);
        while start < rows.len() && rank_count > 0 {
            // The first blocks are short, because nearly all their rows are competitive.
            let block = &rows[start..rows.len().min(start + start.clamp(64, RowBlock::LENGTH))];
            let competitive = match is_descending {
                true => codes.end - rank_count..codes.end,
                false => codes.start..codes.start + rank_count,
            };
            let mask = &mut [0; RowBlock::MASK_LENGTH][..block.len().div_ceil(64)];
            mark_range(block, lane.select_range(competitive), mask);
            visit_set_bits(mask, |row| ranked.push((get_rank(block[row]), (start + row) as u32)));
            if ranked.len() / 2 >= retained_count {
                truncate(&mut ranked, &mut rank_count);
                retained_count = ranked.len();
            }
            start += block.len();
        }
        if ranked.len() < count {
            return None;
        }
        truncate(&mut ranked, &mut rank_count);
        let positions = ranked.into_iter().map(|(_, position)| position as usize);
        let mut ordinals = Vec::from_iter(positions.map(|position| self.ordinals[position]));
        let unranked =
            [(lane.has_exceptions, EXCEPTION), (is_descending && lane.has_inexact_rows, mixed_gap)];
        for (_, code) in unranked.into_iter().filter(|(is_possible, _)| *is_possible) {
            self.append_ordinals(lane.get_word(), lane.select_range(code..code + 1), &mut ordinals);
        }
        Some(ordinals)
    }
}

fn tally_rows<const COUNTERS: usize>(rows: &[u64], lane: &Lane, counts: &mut [u32]) {
    let extract = lane.create_extractor();
    let mut tallies = vec![[0_u32; COUNTERS]; lane.get_code_count() as usize];
    let (groups, remainder) = rows.as_chunks::<COUNTER_COUNT>();
    for group in groups {
        for (index, &row) in group.iter().enumerate() {
            tallies[extract(row) as usize][index % COUNTERS] += 1;
        }
    }
    remainder.iter().for_each(|&row| tallies[extract(row) as usize][0] += 1);
    let sums = tallies.as_chunks::<2>().0.iter().map(|[_, exact]| exact.iter().sum::<u32>());
    if let LaneCoding::Ordered { boundaries: None, .. } = lane.layout.coding {
        return counts.iter_mut().zip(sums).for_each(|(count, sum)| *count += sum);
    }
    for (sum, index) in sums.zip(0..).filter(|&(sum, _)| sum > 0) {
        lane.iterate_entry(index).for_each(|code| counts[code as usize] += sum);
    }
}
