//! Filter conditions on lane codes.

use std::ops::Range;

use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::row_kernels::{FieldRange, mark_range, visit_set_bits};
use smallvec::SmallVec;

use super::lane::{EXCEPTION, LaneCoding};
use super::{Lane, RowBlock};
use crate::columns::CodeSet;

/// More ranges are slower than one lookup for each row.
const MAX_RANGE_COUNT: usize = 8;

pub(crate) struct LaneTest {
    word: usize,
    matches: Matches,
    /// Rows in these ranges need their exact values, whatever `matches` says.
    undecided: SmallVec<[FieldRange; 3]>,
}

enum Matches {
    Ranges(SmallVec<[FieldRange; 2]>),
    /// A bit for each entry, and the position of the entry's index in a row.
    Entries {
        bitset: Vec<u64>,
        field: u64,
        shift: u32,
    },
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
            word: self.layout.word,
            matches: Matches::Ranges([self.select_range(first..last + 1)].into_iter().collect()),
            undecided: undecided.map(|code| self.select_range(code..code + 1)).collect(),
        })
    }

    /// Returns the test for a condition that has `codes` in the segment's column, unless most rows
    /// would be undecided.
    pub fn create_set_test(&self, codes: &CodeSet) -> Option<LaneTest> {
        let matches = match self.layout.coding {
            LaneCoding::Ordered { boundaries: Some(_), .. } => return None,
            LaneCoding::Ordered { .. } if codes.count_ranges() <= MAX_RANGE_COUNT => {
                let ranges = codes.iterate_ranges().map(|range| 2 * range.start + 1..2 * range.end);
                Matches::Ranges(ranges.map(|range| self.select_range(range)).collect())
            }
            _ => {
                let mut bitset = vec![0; self.layout.entry_count as usize / 64 + 1];
                for index in 0..self.layout.entry_count {
                    let is_match = self.iterate_entry(index).any(|code| codes.contains(code));
                    bitset[index as usize / 64] |= u64::from(is_match) << (index % 64);
                }
                let (field, shift) = (self.get_field_mask(), self.layout.shift + 1);
                Matches::Entries { bitset, field, shift }
            }
        };
        let undecided = self.has_inexact_rows.then(|| self.select_inexact()).into_iter().collect();
        Some(LaneTest { word: self.layout.word, matches, undecided })
    }
}

impl LaneTest {
    /// Keeps in `mask` the rows that match for certain. Those that it cannot decide move to
    /// `undecided`, which must be zero.
    pub fn split_rows(&self, block: &RowBlock<'_>, mask: &mut [u64], undecided: &mut [u64]) {
        let rows = block.get_rows(self.word);
        let matches = &mut [0; RowBlock::MASK_LENGTH][..mask.len()];
        match self.matches {
            Matches::Ranges(ref ranges) => {
                ranges.iter().for_each(|&range| mark_range(rows, range, matches))
            }
            Matches::Entries { ref bitset, field, shift } => visit_set_bits(mask, |position| {
                let is_match = contains_bit(bitset, ((rows[position] & field) >> shift) as u32);
                matches[position / 64] |= u64::from(is_match) << (position % 64);
            }),
        }
        self.undecided.iter().for_each(|&range| mark_range(rows, range, undecided));
        for ((word, undecided), matches) in mask.iter_mut().zip(undecided).zip(&*matches) {
            *undecided &= *word;
            *word &= matches & !*undecided;
        }
    }
}
