//! The lane codes at which the ranges of `facetRanges` meet.
//!
//! All codes between two *cuts* are in one range, so a histogram counts them as the first, which is
//! exact. Only the rows at a cut, and the exceptions, need their values.

use lockstep_codec::row_kernels::{CodeRange, count_set_bits, visit_set_bits};

use super::Lane;
use super::first_rows::LaneRows;
use super::lane::EXCEPTION;
use crate::columns::Number;

pub(super) struct RangeCuts {
    pub bounds: Vec<Number>,
    /// Ascending even codes: the gap of each bound, and the mixed gap.
    cuts: Vec<u32>,
}

impl RangeCuts {
    /// `lane` is ordered, and has bounds.
    pub fn new(lane: Lane<'_>) -> Self {
        let codes = lane.get_column().find_range_codes(lane.bounds);
        let mut cuts = Vec::from_iter(codes.into_iter().map(|code| lane.find_gap(code)));
        cuts.dedup();
        Self { bounds: lane.bounds.to_vec(), cuts }
    }

    /// Returns the code that `code` is counted as, unless it is outside all ranges.
    pub fn project_code(&self, code: u16) -> Option<u16> {
        match self.cuts.binary_search(&code.into()) {
            Err(index) if u32::from(code) != EXCEPTION => {
                (1..self.cuts.len()).contains(&index).then(|| self.cuts[index - 1] as u16 + 1)
            }
            _ => Some(code),
        }
    }

    /// Appends the ascending exact codes with their counts, and the other rows with their codes.
    pub fn count_rows(
        &self,
        rows: LaneRows<'_>,
        counts: &mut Vec<(u16, u32)>,
        inexact_rows: &mut Vec<(u16, u32)>,
    ) {
        let select_range = |codes| {
            let codes = rows.column.clamp_range(codes);
            (!codes.is_empty()).then(|| CodeRange::new(codes))
        };
        let counted = [EXCEPTION..EXCEPTION + 1, self.cuts[0]..self.cuts[self.cuts.len() - 1] + 1];
        let counted = Vec::from_iter(counted.into_iter().filter_map(select_range));
        if counted.is_empty() {
            return;
        }
        let (mut remaining, mut mask) = (rows.select_ranges(&counted), Vec::new());
        for pair in self.cuts.windows(2) {
            let Some(range) = select_range(pair[0] + 1..pair[1]) else { continue };
            mask.clone_from(&remaining);
            rows.column.retain_ranges(0, &[range], &mut mask);
            let count = count_set_bits(&mask) as u32;
            counts.extend((count > 0).then_some((pair[0] as u16 + 1, count)));
            remaining.iter_mut().zip(&mask).for_each(|(word, other)| *word ^= other);
        }
        visit_set_bits(&remaining, |row| {
            inexact_rows.push((rows.column.get_code(row), rows.ordinals[row]))
        });
    }
}
