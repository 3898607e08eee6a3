//! Sets of codes: what a filter condition means in one column.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use itertools::{Either, Itertools};
use smallvec::SmallVec;

use super::{CacheKey, Column};

/// A set is a bitset if that has at most this many words per range. A binary search in many ranges
/// mispredicts most of its branches, and no set takes more than one bit per code.
const MAX_WORDS_PER_RANGE: usize = 32;
const MIN_BITSET_RANGE_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct CodeSet {
    /// Ascending, disjoint and non-adjacent. Empty if `bitset` is not.
    ranges: SmallVec<[Range<u32>; 2]>,
    bitset: Vec<u64>,
    /// From the smallest code to the largest.
    bounds: Range<u32>,
    range_count: usize,
    /// An upper bound on the number of documents that have one of the codes.
    pub posting_count: usize,
    /// Present if the set, and the documents that it matches, are worth caching.
    pub(super) key: Option<CacheKey>,
    /// The work that searches have spent because those documents were not cached.
    spent_cost: AtomicUsize,
}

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

    pub(super) fn with_key(self, key: CacheKey) -> Self {
        Self { key: Some(key), ..self }
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of_val(&*self.ranges) + size_of_val(&*self.bitset)
    }

    /// Adds `cost` to the work spent without cached documents, and returns the total.
    pub(super) fn add_spent_cost(&self, cost: usize) -> usize {
        self.spent_cost.fetch_add(cost, Relaxed) + cost
    }

    pub(super) fn reset_spent_cost(&self) {
        self.spent_cost.store(0, Relaxed);
    }

    pub fn get_bounds(&self) -> Range<u32> {
        self.bounds.clone()
    }

    pub fn count_ranges(&self) -> usize {
        self.range_count
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<u32>> + Clone {
        if self.bitset.is_empty() {
            return Either::Left(self.ranges.iter().cloned());
        }
        let mut end = 0;
        Either::Right(std::iter::from_fn(move || {
            let start = self.find_bit(end, 0)?;
            end = self.find_bit(start, u64::MAX).unwrap_or(self.bounds.end);
            Some(start..end)
        }))
    }

    /// Returns the first position from `start` on whose bit differs from that of `skipped_word`.
    fn find_bit(&self, start: u32, skipped_word: u64) -> Option<u32> {
        let mut index = start as usize / 64;
        let mut word = (self.bitset.get(index)? ^ skipped_word) & u64::MAX << (start % 64);
        while word == 0 {
            index += 1;
            word = self.bitset.get(index)? ^ skipped_word;
        }
        Some(index as u32 * 64 + word.trailing_zeros())
    }

    #[inline]
    pub fn contains(&self, code: u32) -> bool {
        if !self.bitset.is_empty() {
            return self.bitset.get(code as usize / 64).unwrap_or(&0) >> (code % 64) & 1 == 1;
        }
        self.bounds.contains(&code)
            && self.ranges[self.ranges.partition_point(|range| range.end <= code)].start <= code
    }
}

fn set_bit_range(words: &mut [u64], Range { mut start, end }: Range<u32>) {
    while start < end {
        let length = (end - start).min(64 - start % 64);
        words[start as usize / 64] |= u64::MAX >> (64 - length) << (start % 64);
        start += length;
    }
}
