//! Builds a [`CodeSet`] from ranges of a column's codes.

use std::ops::Range;

use itertools::Itertools;
use smallvec::SmallVec;

use super::{CodeSet, Column};

/// A set is a bitset if that has at most this many words per range. A binary search in many ranges
/// mispredicts most of its branches, and no set takes more than one bit per code.
const MAX_WORDS_PER_RANGE: usize = 32;
const MIN_BITSET_RANGE_COUNT: usize = 3;

impl CodeSet {
    pub fn new(column: &Column, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let ranges = ranges.into_iter().filter(|range| !range.is_empty());
        let mut ranges: SmallVec<[_; 4]> = ranges.collect();
        ranges.sort_unstable_by_key(|range| range.start);
        Self::from_sorted(column, ranges)
    }

    /// Even an empty interval keeps its position, as its bounds.
    pub fn from_interval(column: &Column, codes: Range<u32>) -> Self {
        Self { bounds: codes.clone(), ..Self::from_sorted(column, [codes]) }
    }

    /// The starts of `ranges` must ascend.
    pub fn from_sorted(column: &Column, ranges: impl IntoIterator<Item = Range<u32>>) -> Self {
        let word_count = column.get_code_count().div_ceil(64) as usize;
        let ranges =
            ranges.into_iter().filter(|range| !range.is_empty()).coalesce(|left, right| {
                if right.start <= left.end {
                    Ok(left.start..left.end.max(right.end))
                } else {
                    Err((left, right))
                }
            });
        let mut set = Self::default();
        for range in ranges {
            let start = if set.range_count == 0 { range.start } else { set.bounds.start };
            set.bounds = start..range.end;
            set.range_count += 1;
            set.posting_count += column.count_postings(range.clone());
            set.ranges.push(range);
            if set.range_count >= MIN_BITSET_RANGE_COUNT.max(word_count / MAX_WORDS_PER_RANGE) {
                set.bitset.resize(word_count, 0);
                set.ranges.drain(..).for_each(|range| set_bit_range(&mut set.bitset, range));
            }
        }
        set.ranges.shrink_to_fit();
        set
    }
}

fn set_bit_range(words: &mut [u64], Range { mut start, end }: Range<u32>) {
    while start < end {
        let length = (end - start).min(64 - start % 64);
        words[start as usize / 64] |= u64::MAX >> (64 - length) << (start % 64);
        start += length;
    }
}
