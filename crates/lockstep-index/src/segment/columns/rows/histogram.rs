//! The counts of a facet by lane code.
//!
//! A facet in the order of its values returns only the first hundred of them, and the smallest and
//! the largest number. So a histogram covers only a *window* of the codes: a prefix, and the last
//! numbers. Rows outside it cost one vector comparison for 32 of them.

use std::ops::Range;
use std::sync::Arc;

use itertools::{EitherOrBoth, Itertools};
use lockstep_codec::bitsets::append_set_bits;
use lockstep_codec::row_kernels::{CodeRange, count_set_bits, visit_set_bits};

use super::Lane;
use super::change_log::CodeChange;
use super::first_rows::{LaneRows, find_last_code, scan_narrowing};
use super::lane::EXCEPTION;
use super::range_cuts::RangeCuts;
use crate::columns::layout::FIRST_VALUE_CODE;
use crate::columns::{Column, ColumnCounts, Number, SortDirection};

/// The window has this many of the last numbers, so that it outlasts the update of some.
const LAST_NUMBER_COUNT: usize = 6;
/// A part with this many codes for each needed key repeats them, so reading on narrows little.
const MAX_CODES_PER_KEY: usize = 8;

#[derive(Clone)]
pub(in crate::segment::columns) struct Histogram {
    /// The window has the codes below `prefix_end`, and those from `suffix_start` to the mixed gap.
    prefix_end: u32,
    suffix_start: u32,
    /// The number of rows with each exact code, ascending and without zeros.
    counts: Vec<(u16, u32)>,
    /// The code and the ordinal of each row with an inexact code, ascending.
    inexact_rows: Vec<(u16, u32)>,
    /// Present if it counts ranges. The window then has all codes.
    cuts: Option<Arc<RangeCuts>>,
}

impl Default for Histogram {
    fn default() -> Self {
        Self {
            prefix_end: u32::MAX,
            suffix_start: 0,
            counts: Vec::new(),
            inexact_rows: Vec::new(),
            cuts: None,
        }
    }
}

/// Returns the end of the shortest prefix of the ascending `codes` that has all rows of `key_count`
/// sort keys, whatever later codes there are.
fn find_prefix_end(lane: Lane, codes: impl Iterator<Item = u32>, key_count: usize) -> Option<u32> {
    let tie_distance = lane.get_max_tie_distance()?;
    let mut next_key_start = 2 * FIRST_VALUE_CODE;
    // An inexact code may tie with its neighbors, and two exact ones only if values have ties.
    let mut key_codes = codes.filter(|&code| {
        let is_new_key = code >= next_key_start + u32::from(code % 2 == 0);
        if is_new_key {
            next_key_start = code + tie_distance - 1 + u32::from(code % 2 == 0);
        }
        is_new_key
    });
    key_codes.nth(key_count).map(|code| code + 1)
}

impl Histogram {
    pub fn new(lane: Lane) -> Self {
        let cuts = (!lane.bounds.is_empty()).then(|| Arc::new(RangeCuts::new(lane)));
        Self { cuts, ..Self::default() }
    }

    /// See [`Lane::bounds`].
    pub fn get_bounds(&self) -> &[Number] {
        self.cuts.as_ref().map_or(&[], |cuts| &cuts.bounds)
    }

    pub(super) fn with_window(prefix_end: u32, suffix_start: u32) -> Self {
        Self { prefix_end, suffix_start, ..Self::default() }
    }

    /// `counts` has the number of rows with each entry of `lane`.
    pub(super) fn from_entry_counts(lane: Lane, counts: &[u32]) -> Self {
        let counts = (1..=u16::MAX).step_by(2).zip(counts.iter().copied());
        let is_value = |code| u32::from(code) >= lane.get_first_value_code();
        Self {
            counts: counts.filter(|&(code, it)| it > 0 && is_value(code)).collect(),
            ..Self::default()
        }
    }

    /// Returns a histogram with the same window.
    pub fn create_empty(&self) -> Self {
        Self { cuts: self.cuts.clone(), ..Self::with_window(self.prefix_end, self.suffix_start) }
    }

    /// The disjoint ranges of the window, without the markers and [`EXCEPTION`].
    fn list_ranges(&self, lane: Lane) -> [Range<u32>; 2] {
        let prefix = lane.get_first_value_code()..self.prefix_end.min(lane.get_code_count());
        match self.prefix_end {
            u32::MAX => [prefix, 0..0],
            _ => [prefix, self.suffix_start.max(self.prefix_end)..lane.get_mixed_gap() + 1],
        }
    }

    fn create_window_test(&self, lane: Lane) -> impl Fn(u16) -> bool + Clone + use<> {
        let [prefix, suffix] = self.list_ranges(lane);
        move |code| {
            let code = u32::from(code);
            prefix.contains(&code) || suffix.contains(&code) || code == EXCEPTION
        }
    }

    fn iterate_codes(&self) -> impl Iterator<Item = u32> {
        let [exact, inexact] =
            [&self.counts, &self.inexact_rows].map(|it| it.iter().map(|it| it.0));
        exact.merge(inexact).map(u32::from)
    }

    /// Whether it decides the first `key_count` sort keys, or all, and the largest number.
    pub fn is_sufficient(&self, lane: Lane, key_count: Option<usize>) -> bool {
        let prefix = self.iterate_codes().take_while(|&code| code < self.prefix_end);
        let has_maximum = || {
            let numbers = self.suffix_start..lane.get_mixed_gap();
            numbers.start <= self.prefix_end
                || numbers.end < self.prefix_end
                || self.iterate_codes().any(|code| numbers.contains(&code))
        };
        self.prefix_end == u32::MAX
            || key_count.and_then(|count| find_prefix_end(lane, prefix, count)).is_some()
                && has_maximum()
    }

    /// With `key_count`, the window shrinks to what that many keys need.
    pub(super) fn add_rows(&mut self, lane: Lane, rows: LaneRows, key_count: Option<usize>) {
        let key_count = key_count.filter(|_| lane.get_max_tie_distance().is_some());
        let mut added = self.create_empty();
        if let Some(key_count) = key_count.filter(|_| self.prefix_end == u32::MAX) {
            added.estimate_window(lane, rows, key_count);
        }
        added.count_rows(lane, rows);
        self.add_histogram(lane, added);
        key_count.inspect(|&key_count| self.shrink_window(lane, key_count));
    }

    fn estimate_window(&mut self, lane: Lane, rows: LaneRows, key_count: usize) {
        let values = rows.column.clamp_range(lane.get_first_value_code()..lane.get_code_count());
        if count_set_bits(rows.mask).min(values.len() / 2) / 2 <= key_count {
            return;
        }
        let (mut seen, mut codes) = (vec![0; values.end as usize / 64 + 1], Vec::new());
        scan_narrowing([rows].into_iter(), values, 4 * key_count, |selected, range| {
            selected.iter().for_each(|&code| seen[usize::from(code / 64)] |= 1 << (code % 64));
            codes.clear();
            let words = &seen[..range.end as usize / 64 + 1];
            append_set_bits(words, 0, MAX_CODES_PER_KEY * (key_count + 1), &mut codes);
            let Some(end) = find_prefix_end(lane, codes.iter().copied(), key_count) else {
                return range;
            };
            self.prefix_end = end;
            if selected.len() > MAX_CODES_PER_KEY * key_count { 0..0 } else { range.start..end }
        });
        let numbers = self.prefix_end..lane.get_mixed_gap();
        let sets = [rows].into_iter().filter(|_| !numbers.is_empty());
        let last =
            find_last_code(sets, numbers.clone(), SortDirection::Descending, LAST_NUMBER_COUNT);
        self.suffix_start = last.unwrap_or(0);
    }

    /// The histogram must be empty.
    fn count_rows(&mut self, lane: Lane, rows: LaneRows) {
        if let Some(cuts) = &self.cuts {
            cuts.count_rows(rows, &mut self.counts, &mut self.inexact_rows);
            return self.inexact_rows.sort_unstable();
        }
        let exceptions = EXCEPTION..EXCEPTION + u32::from(lane.has_exceptions);
        for range in std::iter::once(exceptions).chain(self.list_ranges(lane)) {
            let range = rows.column.clamp_range(range);
            if range.is_empty() {
                continue;
            }
            let mut mask = rows.select_ranges(&[CodeRange::new(range.clone())]);
            if lane.has_inexact_rows {
                let inexact = LaneRows { mask: &mask, ..rows }.select_ranges(&[CodeRange::EVEN]);
                visit_set_bits(&inexact, |row| {
                    self.inexact_rows.push((rows.column.get_code(row), rows.ordinals[row]))
                });
                mask.iter_mut().zip(inexact).for_each(|(word, other)| *word ^= other);
            }
            let bounds = range.start as u16 | 1..=(range.end - 1) as u16;
            rows.column.count_codes(&mask, bounds, &mut self.counts);
        }
        self.inexact_rows.sort_unstable();
    }

    fn shrink_window(&mut self, lane: Lane, key_count: usize) {
        if self.counts.len() + self.inexact_rows.len() <= key_count {
            return;
        }
        let prefix = self.iterate_codes().take_while(|&code| code < self.prefix_end);
        let Some(prefix_end) = find_prefix_end(lane, prefix, key_count) else { return };
        let get_suffix_start = |entries: &[(u16, u32)]| {
            let end = entries.partition_point(|it| u32::from(it.0) < lane.get_mixed_gap());
            end.checked_sub(LAST_NUMBER_COUNT).map_or(0, |index| entries[index].0.into())
        };
        let suffix_start = get_suffix_start(&self.counts).max(get_suffix_start(&self.inexact_rows));
        self.restrict_window(lane, prefix_end, suffix_start);
    }

    fn restrict_window(&mut self, lane: Lane, prefix_end: u32, suffix_start: u32) {
        if prefix_end < self.prefix_end || suffix_start > self.suffix_start {
            self.prefix_end = self.prefix_end.min(prefix_end);
            self.suffix_start = self.suffix_start.max(suffix_start);
            let is_in_window = self.create_window_test(lane);
            self.counts.retain(|&(code, _)| is_in_window(code));
            self.inexact_rows.retain(|&(code, _)| is_in_window(code));
        }
    }

    /// Gives both histograms the intersection of their windows, and combines their counts.
    fn combine_counts(&mut self, lane: Lane, other: &mut Self, sign: i32) {
        self.restrict_window(lane, other.prefix_end, other.suffix_start);
        other.restrict_window(lane, self.prefix_end, self.suffix_start);
        if self.counts.is_empty() {
            self.counts = std::mem::take(&mut other.counts);
        } else if !other.counts.is_empty() {
            let others =
                other.counts.iter().map(|&(code, it)| (code, it.wrapping_mul(sign as u32)));
            let pairs = self.counts.iter().copied().merge_join_by(others, |a, b| a.0.cmp(&b.0));
            let sums = pairs.map(|pair| pair.reduce(|a, b| (a.0, a.1.wrapping_add(b.1))));
            self.counts = sums.filter(|&(_, count)| count > 0).collect();
        }
    }

    pub fn add_histogram(&mut self, lane: Lane, mut other: Self) {
        self.combine_counts(lane, &mut other, 1);
        if !other.inexact_rows.is_empty() {
            self.inexact_rows = self.inexact_rows.drain(..).merge(other.inexact_rows).collect();
        }
    }

    /// The rows of `other` must be among those of `self`.
    pub fn subtract_histogram(&mut self, lane: Lane, mut other: Self) {
        self.combine_counts(lane, &mut other, -1);
        if !other.inexact_rows.is_empty() {
            let pairs = self.inexact_rows.drain(..).merge_join_by(other.inexact_rows, Ord::cmp);
            let kept = pairs.filter(|pair| !pair.has_right());
            self.inexact_rows = kept.filter_map(EitherOrBoth::left).collect();
        }
    }

    /// Returns those of `changes` that enter or leave the window, or move in it.
    pub(super) fn select_changes<'c>(
        &self,
        lane: Lane,
        changes: impl Iterator<Item = &'c CodeChange>,
    ) -> Vec<CodeChange> {
        let is_in_window = self.create_window_test(lane);
        changes
            .filter(|it| is_in_window(it.old_code) || is_in_window(it.new_code))
            .copied()
            .collect()
    }

    /// `changes` must be of documents that the histogram counts.
    pub(super) fn apply_changes(&mut self, lane: Lane, changes: &[CodeChange]) {
        let is_in_window = self.create_window_test(lane);
        let count_codes = |get_code: fn(&CodeChange) -> u16| {
            let project_code =
                |code| self.cuts.as_ref().map_or(Some(code), |it| it.project_code(code));
            let rows =
                changes.iter().filter_map(|it| Some((project_code(get_code(it))?, it.ordinal)));
            let rows = rows.filter(|&(code, _)| is_in_window(code)).sorted_unstable();
            let (exact, inexact_rows): (Vec<_>, _) = rows.partition(|(code, _)| code % 2 == 1);
            let runs = exact.chunk_by(|left, right| left.0 == right.0);
            let counts = runs.map(|run| (run[0].0, run.len() as u32)).collect();
            Self { counts, inexact_rows, ..self.create_empty() }
        };
        let (added, removed) = (count_codes(|it| it.new_code), count_codes(|it| it.old_code));
        self.add_histogram(lane, added);
        self.subtract_histogram(lane, removed);
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of::<Self>() + 8 * (self.counts.capacity() + self.inexact_rows.capacity())
    }

    /// Returns the counts of the exact codes in `column`, which is that of `lane`, and the documents
    /// whose values must be read.
    pub fn resolve_codes<'a>(
        &self,
        lane: Lane<'a>,
        column: &Column<'a>,
    ) -> (ColumnCounts<'a>, Vec<u32>) {
        let ordinals = self.inexact_rows.iter().map(|&(_, ordinal)| ordinal).collect();
        let counts = self.counts.iter().flat_map(|&(code, count)| {
            lane.iterate_entry(u32::from(code) / 2).map(move |code| (code, count))
        });
        if lane.get_max_tie_distance().is_some() {
            return (ColumnCounts::new(column.clone(), counts.collect()), ordinals);
        }
        let mut tallies = vec![0; column.get_code_count() as usize];
        counts.for_each(|(code, count)| tallies[code as usize] += count);
        (ColumnCounts::from_tallies(column, &tallies), ordinals)
    }
}
