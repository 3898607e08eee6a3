//! What one pass over rows collects from a lane: the count of each code, or the first rows.

use std::ops::Range;

use lockstep_codec::row_kernels::{FieldRange, mark_range, tally_field, visit_set_bits};

use super::lane::{EXCEPTION, LaneCoding};
use super::{Lane, RowBlock};
use crate::columns::SortDirection;
use crate::columns::layout::FIRST_VALUE_CODE;

/// Calls `visit` with the index of each of `rows` that is in `mask` and in `range`.
#[inline]
fn visit_range(rows: &[u64], mask: &[u64], range: FieldRange, visit: impl FnMut(usize)) {
    let matches = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
    mark_range(rows, range, matches);
    matches.iter_mut().zip(mask).for_each(|(word, other)| *word &= other);
    visit_set_bits(matches, visit);
}

pub(super) struct Tally<'a> {
    pub lane: Lane<'a>,
    /// By lane code, in two halves of which each takes every other row.
    counters: Vec<[u32; 2]>,
    /// The positions of the rows with an even code.
    pub inexact: Vec<u32>,
}

impl<'a> Tally<'a> {
    pub fn new(lane: Lane<'a>) -> Self {
        Self { lane, counters: vec![[0; 2]; 1 << lane.layout.get_bit_width()], inexact: Vec::new() }
    }

    /// Turns the counts of the rows outside the mask into those of the rows in it.
    pub fn complement_counts(&mut self, totals: &[u32]) {
        for (counter, total) in self.counters.iter_mut().zip(totals) {
            *counter = [total - counter[0] - counter[1], 0];
        }
    }

    /// `selected` has the lane's word of the rows of `mask`, or of the other rows in every call.
    pub fn add_block(&mut self, block: &RowBlock<'_>, mask: &[u64], selected: &[u64]) {
        let lane = self.lane;
        tally_field(selected, lane.layout.shift, &mut self.counters);
        if lane.has_inexact_rows {
            visit_range(block.get_rows(lane.get_word()), mask, lane.select_inexact(), |row| {
                self.inexact.push((block.positions.start + row) as u32)
            });
        }
    }

    /// Adds the rows with an exact lane code to the count of each code of the segment's column.
    pub fn add_counts(&self, counts: &mut [u32]) {
        let sums =
            self.counters.as_chunks::<2>().0.iter().map(|[_, [first, second]]| first + second);
        if let LaneCoding::Ordered { boundaries: None, .. } = self.lane.layout.coding {
            return counts.iter_mut().zip(sums).for_each(|(count, sum)| *count += sum);
        }
        for (sum, index) in sums.zip(0..).filter(|&(sum, _)| sum > 0) {
            self.lane.iterate_entry(index).for_each(|code| counts[code as usize] += sum);
        }
    }
}

/// Finds the first rows in the order of an ordered lane, and those that may tie with them.
pub(super) struct TopRows<'a> {
    pub lane: Lane<'a>,
    pub direction: SortDirection,
    pub count: usize,
    max_tie_distance: u32,
    /// The lane codes that have a rank: values, of which numbers hide strings in descending order.
    ranked_codes: Range<u32>,
    /// No row of this rank or a later one matters any more.
    rank_limit: u32,
    /// Pairs of a rank and a position, and their number after the last truncation.
    ranked: Vec<(u32, u32)>,
    retained_count: usize,
    /// The codes that may precede every rank, and the positions of their rows.
    unranked_codes: [Option<u32>; 2],
    unranked: Vec<u32>,
}

impl<'a> TopRows<'a> {
    /// Returns `None` for a lane without an order. `count` is at least 1.
    pub fn new(lane: Lane<'a>, direction: SortDirection, count: usize) -> Option<Self> {
        let LaneCoding::Ordered { max_tie_distance, .. } = lane.layout.coding else { return None };
        let (first_gap, mixed_gap, end) =
            (2 * FIRST_VALUE_CODE, lane.get_mixed_gap(), lane.get_code_count());
        let is_descending = direction == SortDirection::Descending;
        let ranked_codes = match is_descending {
            false => first_gap..end,
            true if mixed_gap > first_gap => first_gap..mixed_gap,
            true => mixed_gap + 1..end,
        };
        Some(Self {
            lane,
            direction,
            count,
            max_tie_distance,
            rank_limit: ranked_codes.len() as u32,
            ranked_codes,
            ranked: Vec::new(),
            retained_count: count,
            unranked_codes: [
                lane.has_exceptions.then_some(EXCEPTION),
                (is_descending && lane.has_inexact_rows).then_some(mixed_gap),
            ],
            unranked: Vec::new(),
        })
    }

    pub fn add_block(&mut self, block: &RowBlock<'_>, mask: &[u64]) {
        let (lane, rows) = (self.lane, block.get_rows(self.lane.get_word()));
        for code in self.unranked_codes.into_iter().flatten() {
            visit_range(rows, mask, lane.select_range(code..code + 1), |row| {
                self.unranked.push((block.positions.start + row) as u32)
            });
        }
        // Nearly all rows of the first block are competitive, so the limit falls within it.
        let step = if block.positions.start == 0 { 2 } else { RowBlock::MASK_LENGTH };
        let (Range { start, end }, extract) = (self.ranked_codes.clone(), lane.create_extractor());
        let is_descending = self.direction == SortDirection::Descending;
        let offsets = block.positions.clone().step_by(64 * step);
        for ((rows, mask), offset) in rows.chunks(64 * step).zip(mask.chunks(step)).zip(offsets) {
            let codes = if is_descending {
                end - self.rank_limit..end
            } else {
                start..start + self.rank_limit
            };
            visit_range(rows, mask, lane.select_range(codes), |row| {
                let code = extract(rows[row]);
                let rank = if is_descending { end - 1 - code } else { code - start };
                self.ranked.push((rank, (offset + row) as u32))
            });
            if self.ranked.len() / 2 >= self.retained_count {
                self.rank_limit = self.rank_limit.min(truncate_ranks(
                    &mut self.ranked,
                    self.count,
                    self.max_tie_distance,
                ));
                self.retained_count = self.ranked.len();
            }
        }
    }

    /// Returns the positions of the rows up to some value, in no order: at least the first `count`,
    /// which is at most that of `self`, all that tie with them, and all with several values. Returns
    /// `None` if fewer rows have a rank.
    pub fn list_positions(&self, count: usize) -> Option<impl Iterator<Item = u32>> {
        let mut ranked = (self.ranked.len() >= count).then(|| self.ranked.clone())?;
        truncate_ranks(&mut ranked, count, self.max_tie_distance);
        Some(ranked.into_iter().map(|(_, position)| position).chain(self.unranked.iter().copied()))
    }
}

/// Keeps the first `count` rows and their possible ties. Returns the first rank that it removes.
fn truncate_ranks(ranked: &mut Vec<(u32, u32)>, count: usize, max_tie_distance: u32) -> u32 {
    let rank_limit =
        ranked.select_nth_unstable_by_key(count - 1, |it| it.0).1.0 + max_tie_distance + 1;
    ranked.retain(|&(rank, _)| rank < rank_limit);
    rank_limit
}
