//! Finds a page of a merged order from a window of each partition's order.
//!
//! Ids are hashed, so the number of a partition's documents among the first `n` of any order is
//! binomial. A window of a few standard deviations nearly always covers the partition's part of the
//! page. The merge proves that it does, and otherwise the windows are widened.

use std::cmp::Ordering;
use std::ops::Range;

use itertools::Itertools;

/// With this margin, fewer than 1% of the requests need a wider one.
const FIRST_DEVIATION_COUNT: f64 = 3.5;
const MARGIN_GROWTH: f64 = 8.0;

/// How far a partition may be from its share of the documents.
#[derive(Clone, Copy)]
pub(super) struct Margin {
    share: f64,
    deviation_count: f64,
}

impl Margin {
    pub fn new(partition_count: usize) -> Self {
        Self { share: 1.0 / partition_count as f64, deviation_count: FIRST_DEVIATION_COUNT }
    }

    /// Repeated widening ends with windows that cover any page.
    pub fn widen(&mut self) {
        self.deviation_count *= MARGIN_GROWTH;
    }

    /// The least and the largest part of `count` documents that one partition is assumed to have.
    fn estimate_part(self, count: usize) -> (usize, usize) {
        if self.share == 1.0 {
            return (count, count);
        }
        let mean = count as f64 * self.share;
        let margin = self.deviation_count * (mean * (1.0 - self.share)).sqrt() + 1.0;
        ((mean - margin) as usize, count.min((mean + margin).ceil() as usize))
    }

    pub fn estimate_max_part(self, count: usize) -> usize {
        self.estimate_part(count).1
    }

    /// Returns the positions in a partition's order that cover the positions `page` of the merged one.
    pub fn estimate_window(self, page: &Range<usize>) -> Range<usize> {
        self.estimate_part(page.start).0..self.estimate_part(page.end).1
    }

    /// Whether rendering all of `window` is cheaper than a second round for the hits of `page`.
    pub fn is_worth_rendering(self, window: &Range<usize>, page: &Range<usize>) -> bool {
        const MAX_EXTRA_COUNT: f64 = 24.0;
        !page.is_empty()
            && window.len() as f64 <= 2.0 * page.len() as f64 * self.share + MAX_EXTRA_COUNT
    }
}

/// Consecutive items of one partition's order.
pub(super) struct Window<T> {
    /// The number of items before `items`.
    pub start: usize,
    pub items: Vec<T>,
    /// Whether items may follow.
    pub is_truncated: bool,
}

/// Returns the items at the positions `page` of the merged order, or `None` if the windows do not
/// determine them. No two items are equal under `compare`.
pub(super) fn merge_windows<T>(
    windows: Vec<Window<T>>,
    page: &Range<usize>,
    compare: impl Fn(&T, &T) -> Ordering,
) -> Option<Vec<T>> {
    if page.is_empty() {
        return Some(Vec::new());
    }
    let skipped_count: usize = windows.iter().map(|window| window.start).sum();
    let (start, end) = (page.start.checked_sub(skipped_count)?, page.end - skipped_count);
    // Each window's first item must not follow the page's first, nor its last precede the page's last.
    let mut unreached_count = windows.iter().filter(|window| window.start > 0).count();
    if windows.iter().any(|window| window.is_truncated && window.items.is_empty()) {
        return None;
    }
    let lists = windows.into_iter().map(|Window { start, items, is_truncated }| {
        let length = items.len();
        let mark_ends = move |(index, item)| {
            (item, start > 0 && index == 0, is_truncated && index + 1 == length)
        };
        items.into_iter().enumerate().map(mark_ends)
    });
    let merged = lists.kmerge_by(|left, right| compare(&left.0, &right.0).is_lt());
    let mut items = Vec::new();
    for (position, (item, is_first, is_last)) in merged.take(end).enumerate() {
        unreached_count -= usize::from(is_first);
        if (position >= start && unreached_count > 0) || (is_last && position + 1 < end) {
            return None;
        }
        items.extend((position >= start).then_some(item));
    }
    (unreached_count == 0).then_some(items)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Covers every assignment of 6 items to two partitions, every pair of windows and every page.
    #[test]
    fn a_merge_returns_the_page_or_nothing() {
        const COUNT: usize = 6;
        let list_ranges = |end: usize| (0..=end).flat_map(move |to| (0..=to).map(move |it| it..to));
        for assignment in 0..1 << COUNT {
            let parts =
                [0, 1].map(|it| Vec::from_iter((0..COUNT).filter(|n| assignment >> n & 1 == it)));
            let ranges = parts.iter().map(|part| Vec::from_iter(list_ranges(part.len())));
            for (ranges, page) in ranges.multi_cartesian_product().cartesian_product(list_ranges(8))
            {
                let windows = parts.iter().zip(&ranges).map(|(part, range)| Window {
                    start: range.start,
                    items: part[range.clone()].to_vec(),
                    is_truncated: range.end < part.len(),
                });
                let is_whole = parts.iter().zip(&ranges).all(|(part, it)| it.len() == part.len());
                match merge_windows(windows.collect(), &page, usize::cmp) {
                    Some(items) => {
                        assert_eq!(items, Vec::from_iter(page.start..page.end.min(COUNT)))
                    }
                    None => assert!(!is_whole),
                }
            }
        }
    }
}
