//! Finds the first rows in the order of a lane.
//!
//! A first pass finds the code at which they end. It reads parts of growing length, and selects in
//! each only the codes before the best bound so far, so it selects few. A second pass takes the rows.

use std::ops::Range;

use lockstep_codec::row_kernels::{CodeRange, append_selected};

use super::lane::EXCEPTION;
use super::{Lane, LaneColumn};
use crate::columns::SortDirection;
use crate::columns::layout::FIRST_VALUE_CODE;

/// The lengths of the parts of the first pass, in chunks.
const PART_GROWTH: usize = 4;
const MAX_PART_LENGTH: usize = 256;

/// The rows in `mask` of one set.
#[derive(Clone, Copy)]
pub(super) struct LaneRows<'r> {
    pub column: &'r LaneColumn,
    pub ordinals: &'r [u32],
    pub mask: &'r [u64],
}

impl LaneRows<'_> {
    /// Returns the mask of the rows in `ranges`.
    pub fn select_ranges(self, ranges: &[CodeRange]) -> Vec<u64> {
        let mut mask = self.mask.to_vec();
        self.column.retain_ranges(0, ranges, &mut mask);
        mask
    }
}

/// Calls `narrow` with the codes in `range` of each part of `sets`. It returns the next range.
pub(super) fn scan_narrowing<'r>(
    sets: impl Iterator<Item = LaneRows<'r>>,
    mut range: Range<u32>,
    first_row_count: usize,
    mut narrow: impl FnMut(&[u16], Range<u32>) -> Range<u32>,
) {
    let (mut length, mut codes) = (first_row_count.div_ceil(64).max(1), Vec::new());
    let buffer = &mut [0; MAX_PART_LENGTH];
    for LaneRows { column, mask, .. } in sets {
        let mut start = 0;
        while start < mask.len() && !column.clamp_range(range.clone()).is_empty() {
            let part = &mut buffer[..length.min(MAX_PART_LENGTH).min(mask.len() - start)];
            part.copy_from_slice(&mask[start..][..part.len()]);
            column.retain_ranges(start, &[CodeRange::new(range.clone())], part);
            codes.clear();
            column.append_selected(start, part, &mut codes);
            (start, length) = (start + part.len(), length.saturating_mul(PART_GROWTH));
            if !codes.is_empty() {
                range = narrow(&codes, range);
            }
        }
    }
}

/// Returns the code of row number `count`, from 1, among those in `range`, if there are that many.
pub(super) fn find_last_code<'r>(
    sets: impl Iterator<Item = LaneRows<'r>>,
    range: Range<u32>,
    direction: SortDirection,
    count: usize,
) -> Option<u32> {
    let flip = if direction == SortDirection::Ascending { 0 } else { u16::MAX };
    let (mut ranks, mut last_code) = (Vec::new(), None);
    scan_narrowing(sets, range, count.saturating_mul(2), |codes, range| {
        ranks.extend(codes.iter().map(|code| code ^ flip));
        if ranks.len() < count {
            return range;
        }
        let code = *last_code.insert(u32::from(*ranks.select_nth_unstable(count - 1).1 ^ flip));
        ranks.truncate(count);
        if direction == SortDirection::Ascending { range.start..code } else { code + 1..range.end }
    });
    last_code
}

/// Returns the documents up to some value in the order of `lane`: at least the first `count`, which
/// is at least 1, all that tie with them, and all with several values. Returns `None` if the lane
/// has no order, or if fewer rows have a rank.
pub(super) fn select_first_rows<'r>(
    sets: impl Iterator<Item = LaneRows<'r>> + Clone,
    lane: Lane<'_>,
    direction: SortDirection,
    count: usize,
) -> Option<Vec<u32>> {
    let tie_distance = lane.get_max_tie_distance()?;
    let (first_gap, mixed_gap) = (2 * FIRST_VALUE_CODE, lane.get_mixed_gap());
    // In descending order, numbers precede strings although their codes are smaller.
    let ranked = match direction {
        SortDirection::Ascending => first_gap..lane.get_code_count(),
        SortDirection::Descending if mixed_gap > first_gap => first_gap..mixed_gap,
        SortDirection::Descending => mixed_gap + 1..lane.get_code_count(),
    };
    let last_code = find_last_code(sets.clone(), ranked.clone(), direction, count)?;
    let mut ranges = vec![CodeRange::new(match direction {
        SortDirection::Ascending => ranked.start..ranked.end.min(last_code + tie_distance + 1),
        SortDirection::Descending => {
            last_code.saturating_sub(tie_distance).max(ranked.start)..ranked.end
        }
    })];
    let is_mixed_first = direction == SortDirection::Descending && lane.has_inexact_rows;
    let unranked = [lane.has_exceptions.then_some(EXCEPTION), is_mixed_first.then_some(mixed_gap)];
    ranges.extend(unranked.into_iter().flatten().map(|code| CodeRange::new(code..code + 1)));
    let mut ordinals = Vec::new();
    sets.for_each(|rows| {
        append_selected(rows.ordinals, &rows.select_ranges(&ranges), &mut ordinals)
    });
    Some(ordinals)
}
