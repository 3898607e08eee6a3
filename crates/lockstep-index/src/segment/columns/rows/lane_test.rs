//! Filter conditions on lane codes.

use std::ops::Range;

use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::row_kernels::{CodeRange, visit_set_bits};
use smallvec::SmallVec;

use super::lane::{EXCEPTION, LaneCoding};
use super::{Lane, RowBlock};
use crate::columns::CodeSet;

/// More ranges are slower than one lookup for each row.
const MAX_RANGE_COUNT: usize = 16;

pub(crate) struct LaneTest {
    lane: usize,
    matches: Matches,
    /// Rows in these ranges need their exact values, whatever `matches` says.
    undecided: SmallVec<[CodeRange; 3]>,
}

enum Matches {
    Ranges(SmallVec<[CodeRange; 2]>),
    /// A bit for each entry.
    Entries(Vec<u64>),
}

impl Lane<'_> {
    /// Returns the test for the numbers that sort like the codes `codes` of the segment's column.
    /// If that is empty, its position matters.
    pub fn create_interval_test(&self, codes: Range<u32>) -> Option<LaneTest> {
        let LaneCoding::Ordered { .. } = self.layout.coding else { return None };
        let [first, last] = [codes.start, codes.end].map(|code| self.find_gap(code));
        let edges = [first, last].into_iter().filter(|_| self.has_inexact_rows);
        let undecided = edges.chain(self.has_exceptions.then_some(EXCEPTION));
        Some(LaneTest {
            lane: self.index,
            matches: Matches::Ranges([CodeRange::new(first..last + 1)].into_iter().collect()),
            undecided: undecided.map(|code| CodeRange::new(code..code + 1)).collect(),
        })
    }

    /// Returns the test for a condition that has `codes` in the segment's column, unless most rows
    /// would be undecided.
    pub fn create_set_test(&self, codes: &CodeSet) -> Option<LaneTest> {
        let matches = match self.layout.coding {
            LaneCoding::Ordered { boundaries: Some(_), .. } => return None,
            LaneCoding::Ordered { .. } if codes.count_ranges() <= MAX_RANGE_COUNT => {
                let ranges = codes.iterate_ranges().map(|range| 2 * range.start + 1..2 * range.end);
                Matches::Ranges(ranges.map(CodeRange::new).collect())
            }
            _ => {
                let mut bitset = vec![0; self.layout.entry_count as usize / 64 + 1];
                for index in 0..self.layout.entry_count {
                    let is_match = self.iterate_entry(index).any(|code| codes.contains(code));
                    bitset[index as usize / 64] |= u64::from(is_match) << (index % 64);
                }
                Matches::Entries(bitset)
            }
        };
        let undecided = self.has_inexact_rows.then_some(CodeRange::EVEN).into_iter().collect();
        Some(LaneTest { lane: self.index, matches, undecided })
    }
}

impl LaneTest {
    /// Keeps in `mask` the rows that match for certain. Those that it cannot decide move to
    /// `undecided`, which must be zero.
    pub fn split_rows(&self, block: &RowBlock<'_>, mask: &mut [u64], undecided: &mut [u64]) {
        let (column, first_chunk) = (block.get_column(self.lane), block.first_chunk);
        if !self.undecided.is_empty() {
            undecided.copy_from_slice(mask);
            column.retain_ranges(first_chunk, &self.undecided, undecided);
            mask.iter_mut().zip(undecided).for_each(|(word, other)| *word ^= *other);
        }
        match &self.matches {
            Matches::Ranges(ranges) => column.retain_ranges(first_chunk, ranges, mask),
            Matches::Entries(bitset) => {
                for (word, chunk) in mask.iter_mut().zip(first_chunk..) {
                    visit_set_bits(&[*word], |row| {
                        let entry = u32::from(column.get_code(64 * chunk + row) / 2);
                        *word ^= u64::from(!contains_bit(bitset, entry)) << row;
                    });
                }
            }
        }
    }
}
