//! Sets of codes: what a filter condition means in one column.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use itertools::Either;
use smallvec::SmallVec;

use super::CacheKey;

#[derive(Debug, Default)]
pub(crate) struct CodeSet {
    /// Ascending, disjoint and non-adjacent. Empty if `bitset` is not.
    pub(super) ranges: SmallVec<[Range<u32>; 2]>,
    pub(super) bitset: Vec<u64>,
    /// From the smallest code to the largest.
    pub(super) bounds: Range<u32>,
    pub(super) range_count: usize,
    /// An upper bound on the number of documents that have one of the codes.
    pub posting_count: usize,
    /// Present if the set, and the documents that it matches, are worth caching.
    pub(super) key: Option<CacheKey>,
    /// The work that searches have spent because those documents were not cached.
    pub(super) spent_cost: AtomicUsize,
}

impl CodeSet {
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
