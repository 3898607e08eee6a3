//! Sets of codes: what a filter condition means in one column.

use std::ops::Range;

/// Ascending, disjoint, non-adjacent ranges of codes.
#[derive(Debug, Default)]
pub(crate) struct CodeSet {
    ranges: Vec<Range<u32>>,
}

impl CodeSet {
    pub fn new(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_contiguous = next.start <= previous.end;
            if is_contiguous {
                previous.end = previous.end.max(next.end);
            }
            is_contiguous
        });
        Self { ranges }
    }

    pub fn ranges(&self) -> &[Range<u32>] {
        &self.ranges
    }

    #[inline]
    pub fn contains(&self, code: u32) -> bool {
        if let [range] = self.ranges.as_slice() {
            return code.wrapping_sub(range.start) < range.end - range.start;
        }
        let index = self.ranges.partition_point(|range| range.end <= code);
        self.ranges.get(index).is_some_and(|range| range.start <= code)
    }
}
