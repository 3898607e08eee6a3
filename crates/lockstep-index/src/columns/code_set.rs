//! Sets of codes: what a filter condition means in one column.

use std::ops::Range;

/// A set gets a bitset if building it takes at most this many writes per range.
const MAX_WRITES_PER_RANGE: usize = 64;

/// Ascending, disjoint, non-adjacent ranges of codes.
#[derive(Debug, Default)]
pub(crate) struct CodeSet {
    ranges: Vec<Range<u32>>,
    /// The same codes, or empty. A binary search in many ranges mispredicts most of its branches.
    bitset: Vec<u64>,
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
        let word_count = ranges.last().map_or(0, |range| range.end.div_ceil(64) as usize);
        let code_count: usize = ranges.iter().map(ExactSizeIterator::len).sum();
        let mut bitset = Vec::new();
        if ranges.len() > 1 && word_count + code_count <= ranges.len() * MAX_WRITES_PER_RANGE {
            bitset.resize(word_count, 0);
            for code in ranges.iter().cloned().flatten() {
                bitset[code as usize / 64] |= 1 << (code % 64);
            }
        }
        Self { ranges, bitset }
    }

    pub fn ranges(&self) -> &[Range<u32>] {
        &self.ranges
    }

    #[inline]
    pub fn contains(&self, code: u32) -> bool {
        if let [range] = self.ranges.as_slice() {
            return code.wrapping_sub(range.start) < range.end - range.start;
        }
        if !self.bitset.is_empty() {
            return self.bitset.get(code as usize / 64).unwrap_or(&0) >> (code % 64) & 1 == 1;
        }
        let index = self.ranges.partition_point(|range| range.end <= code);
        self.ranges.get(index).is_some_and(|range| range.start <= code)
    }
}
