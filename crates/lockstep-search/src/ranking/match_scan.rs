//! Lists the documents of one segment that match a query, in batches of ascending ordinals.
//!
//! The rarest sources that every match must be in *drive* the scan, and the other terms are probed.
//! If even those are dense, all terms are combined as bitsets, 64 documents at a time.

use std::ops::Range;

use croaring::Bitmap;
use lockstep_codec::bitsets::{append_set_bits, count_clear_bits};
use lockstep_codec::sorted_arrays::retain_values;
use lockstep_index::text::DocumentSetBuilder;

use super::filter::{DocumentFilter, read_bitmap};
use super::sources::{Scratch, SourceSet, Union};
use crate::query::TermMask;

/// In documents of the driver. Each batch has a cost for each list, and fits in the level 2 cache.
const MAX_BATCH_LENGTH: u64 = 4096;
/// Bitsets are considered for a driver with one in this many documents.
const DENSE_RATIO: u64 = 128;
const MAX_DENSE_WINDOW: u32 = 1 << 17;

/// The earlier pass rate of a term counts as much as this many tests.
const PRIOR_TEST_COUNT: f32 = 32.0;

/// Which terms a document must have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct MatchRule {
    pub term_count: usize,
    pub required_terms: TermMask,
    /// Less than `term_count`.
    pub max_missing_count: u32,
}

impl MatchRule {
    /// The sources of each term, and whether it is required.
    pub fn list_terms(self, set: &SourceSet<'_>) -> Vec<(Union, bool)> {
        let select_term = |term| set.select_union(|coverage| coverage.terms >> term & 1 != 0);
        (0..self.term_count)
            .map(|term| (select_term(term), self.required_terms >> term & 1 != 0))
            .collect()
    }
}

/// Divides a segment into consecutive ranges of ordinals that double in size, so that a scan that
/// ends early reads little. Every range starts at a multiple of 64.
pub(super) struct Windows {
    pub next_ordinal: u32,
    end: u32,
    width: u64,
    max_width: u64,
}

impl Windows {
    /// The first range holds about `first_length` of `driver_count` uniformly spread documents.
    pub fn new(ordinals: Range<u32>, driver_count: u64, first_length: usize) -> Self {
        let get_width = |length: u64| {
            (length * u64::from(ordinals.end) / driver_count.max(1)).next_multiple_of(64).max(64)
        };
        let width = get_width((first_length as u64).min(MAX_BATCH_LENGTH));
        Self {
            next_ordinal: ordinals.start,
            end: ordinals.end,
            width,
            max_width: get_width(MAX_BATCH_LENGTH),
        }
    }

    pub fn advance(&mut self) -> Option<Range<u32>> {
        let start = self.next_ordinal;
        self.next_ordinal = (u64::from(start) + self.width).min(self.end.into()) as u32;
        self.width = (self.width * 2).min(self.max_width);
        (start < self.end).then_some(start..self.next_ordinal)
    }
}

enum Driver {
    Filter,
    /// The first of the required terms.
    RequiredTerm,
    /// The rarest optional terms, one more than may be missing.
    OptionalTerms(Vec<u32>),
    Bitsets,
}

pub(super) struct MatchScan<'s> {
    set: &'s SourceSet<'s>,
    filter: DocumentFilter<'s>,
    /// Both are ordered from the rarest, and omit the terms that the segment lacks.
    required: Vec<Union>,
    optional: Vec<Union>,
    negated: Union,
    /// The index of each probed union of `required`, and the share of documents that it has let pass.
    probes: Vec<(usize, f32)>,
    /// The same for `optional`.
    optional_probes: Vec<(usize, f32)>,
    /// The number of terms that the segment lacks.
    absent_count: u32,
    /// The number of `optional` terms that a document may lack.
    slack: u32,
    driver: Driver,
    /// An upper bound on the number of documents that the scan tests.
    pub driver_count: u64,
    /// See [`Self::estimate_work`]. It is for the whole segment.
    work: u64,
    pub windows: Windows,
    /// The current batch, and the number of terms that each of its documents lacks.
    pub ordinals: Vec<u32>,
    pub missing_counts: Vec<u32>,
    words: Vec<u64>,
}

impl<'s> MatchScan<'s> {
    /// Scans from `first_ordinal`, a multiple of 64. The first batch tests about `first_length`
    /// documents.
    pub fn new(
        set: &'s SourceSet<'s>,
        rule: MatchRule,
        filter: DocumentFilter<'s>,
        first_ordinal: u32,
        first_length: usize,
    ) -> Self {
        Self::from_terms(
            set,
            rule.list_terms(set),
            rule.max_missing_count,
            filter,
            first_ordinal,
            first_length,
        )
        .exclude_negated()
    }

    /// Scans the documents of one union.
    pub fn from_union(
        set: &'s SourceSet<'s>,
        union: Union,
        filter: DocumentFilter<'s>,
        first_length: usize,
    ) -> Self {
        Self::from_terms(set, vec![(union, true)], 0, filter, 0, first_length)
    }

    /// Each of `terms` says whether it is required.
    pub fn from_terms(
        set: &'s SourceSet<'s>,
        mut terms: Vec<(Union, bool)>,
        max_missing_count: u32,
        filter: DocumentFilter<'s>,
        first_ordinal: u32,
        first_length: usize,
    ) -> Self {
        terms.sort_by_key(|(union, _)| union.document_count);
        let absent_count = terms.partition_point(|(union, _)| union.sources.is_empty());
        let is_empty = absent_count > max_missing_count as usize
            || terms[..absent_count].iter().any(|(_, is_required)| *is_required)
            || filter.document_count == 0;
        let slack = max_missing_count.saturating_sub(absent_count as u32);
        let (mut required, mut optional) = (Vec::new(), Vec::new());
        for (union, is_required) in terms.drain(absent_count..) {
            if is_required || slack == 0 { required.push(union) } else { optional.push(union) }
        }
        let segment_length = set.view.document_count();
        let mut drivers = Vec::from_iter(
            required.first().map(|union| (union.document_count, Driver::RequiredTerm)),
        );
        drivers.extend(optional.get(..=slack as usize).map(|unions| {
            let sources = unions.iter().flat_map(|union| union.sources.iter().copied()).collect();
            (unions.iter().map(|union| union.document_count).sum(), Driver::OptionalTerms(sources))
        }));
        drivers.extend(filter.selected.map(|_| (filter.document_count, Driver::Filter)));
        let (driver_count, mut driver) = drivers
            .into_iter()
            .min_by_key(|(count, _)| *count)
            .filter(|_| !is_empty)
            .unwrap_or((0, Driver::Filter));
        let first_ordinal = if driver_count == 0 { segment_length } else { first_ordinal };
        let mut windows = Windows::new(first_ordinal..segment_length, driver_count, first_length);
        let sources = required.iter().chain(&optional).flat_map(|union| &union.sources);
        let bitset_work: u64 = sources.map(|&source| set.estimate_bitset_work(source)).sum();
        let mut work = driver_count * (1 + optional.len() as u64 / 2);
        if !matches!(driver, Driver::Filter)
            && driver_count * DENSE_RATIO >= segment_length.into()
            && bitset_work < work * 2
        {
            work = bitset_work;
            (driver, windows.max_width) = (Driver::Bitsets, MAX_DENSE_WINDOW.into());
        }
        let list_probes = |unions: &[Union]| {
            Vec::from_iter(
                unions
                    .iter()
                    .map(|union| union.document_count as f32 / segment_length as f32)
                    .enumerate(),
            )
        };
        let (mut probes, optional_probes) = (list_probes(&required), list_probes(&optional));
        probes.drain(..usize::from(matches!(driver, Driver::RequiredTerm)));
        Self {
            set,
            filter,
            probes,
            optional_probes,
            required,
            optional,
            negated: Union::default(),
            absent_count: absent_count as u32,
            slack,
            driver,
            driver_count,
            work,
            windows,
            ordinals: Vec::new(),
            missing_counts: Vec::new(),
            words: Vec::new(),
        }
    }

    pub fn exclude_negated(self) -> Self {
        Self { negated: self.set.select_union(|coverage| coverage.is_negated), ..self }
    }

    /// The cost of the rest of the scan, in documents of a sparse driver.
    pub fn estimate_work(&self) -> u64 {
        let segment_length = u64::from(self.windows.end);
        self.work * (segment_length - u64::from(self.windows.next_ordinal)) / segment_length
    }

    /// Bytes that determine the matches before the filter, within the segment's text section.
    pub fn describe_matches(&self) -> Vec<u8> {
        let mut description =
            vec![self.required.len() as u8, self.slack as u8, (self.driver_count == 0).into()];
        for union in self.required.iter().chain(&self.optional).chain([&self.negated]) {
            self.set.describe_union(union, &mut description);
        }
        description
    }

    /// Returns all matches of a scan that starts at zero and whose filter accepts every document.
    pub fn collect_bitmap(mut self, scratch: &mut Scratch) -> Bitmap {
        if matches!(self.driver, Driver::Bitsets) && self.negated.sources.is_empty() {
            let mut words =
                Vec::with_capacity(self.windows.end.next_multiple_of(1 << 16) as usize / 64);
            while let Some(range) = self.windows.advance() {
                self.combine_bitsets(range.clone(), scratch);
                words.extend_from_slice(&self.words[..range.len().div_ceil(64)]);
            }
            words.resize(words.len().next_multiple_of(1 << 10), 0);
            return DocumentSetBuilder::from_bitset(words).finish();
        }
        let mut builder = DocumentSetBuilder::new(self.windows.end, 0);
        while self.advance(scratch) {
            builder.add_ordinals(&self.ordinals);
        }
        builder.finish()
    }

    /// Reads the next batch, which may be empty. Returns `false` at the end.
    pub fn advance(&mut self, scratch: &mut Scratch) -> bool {
        let Some(range) = self.windows.advance() else { return false };
        let (set, filter) = (self.set, self.filter);
        let mut is_selected = false;
        match &self.driver {
            Driver::Bitsets => {
                self.combine_bitsets(range.clone(), scratch);
                self.read_bitsets(range, scratch);
                return true;
            }
            Driver::Filter => {
                filter
                    .selected
                    .inspect(|selected| read_bitmap(selected, range, &mut self.ordinals));
                is_selected = true;
            }
            Driver::RequiredTerm => {
                set.read_union(&self.required[0].sources, range, &mut self.ordinals, scratch)
            }
            Driver::OptionalTerms(sources) => {
                set.read_union(sources, range, &mut self.ordinals, scratch)
            }
        }
        let filter_density = filter.document_count as f32 / self.windows.end as f32;
        for (index, pass_rate) in &mut self.probes {
            if !is_selected && filter_density < *pass_rate {
                filter.retain_selected(&mut self.ordinals);
                is_selected = true;
            }
            let tested_count = self.ordinals.len();
            set.retain_members(&self.required[*index], true, &mut self.ordinals, scratch);
            update_rate(pass_rate, self.ordinals.len(), tested_count);
        }
        // The words of a name such as `fuel tank` are rare, but nearly always occur together.
        self.probes.sort_unstable_by(|left, right| left.1.total_cmp(&right.1));
        self.retain_allowed(is_selected, scratch);
        let (ordinals, counts, max_count) =
            (&mut self.ordinals, &mut self.missing_counts, self.absent_count + self.slack);
        counts.clear();
        counts.resize(ordinals.len(), self.absent_count);
        for (index, hit_rate) in &mut self.optional_probes {
            set.mark_union(&self.optional[*index], ordinals, scratch);
            update_rate(hit_rate, scratch.marks.iter().sum::<u32>() as usize, ordinals.len());
            let mut length = 0;
            retain_values(ordinals, |index, _| {
                counts[length] = counts[index] + 1 - scratch.marks[index];
                let is_kept = counts[length] <= max_count;
                length += usize::from(is_kept);
                is_kept
            });
            counts.truncate(length);
        }
        self.optional_probes.sort_unstable_by(|left, right| left.1.total_cmp(&right.1));
        true
    }

    fn retain_allowed(&mut self, is_selected: bool, scratch: &mut Scratch) {
        if !is_selected {
            self.filter.retain_selected(&mut self.ordinals);
        }
        self.filter.retain_remaining(&mut self.ordinals);
        if !self.negated.sources.is_empty() {
            self.set.retain_members(&self.negated, false, &mut self.ordinals, scratch);
        }
    }

    /// Counts the missing terms of each document in binary, with one bitset for each digit. The
    /// counters start at the value from which one term too many overflows them.
    fn combine_bitsets(&mut self, range: Range<u32>, scratch: &mut Scratch) {
        let word_count = range.len().div_ceil(64);
        let (digit_count, start_value) = self.get_counter_layout();
        self.words.clear();
        self.words.resize(word_count, u64::MAX);
        self.words.resize(word_count * 2, 0);
        for digit in 0..digit_count {
            self.words.resize(
                word_count * (digit + 3),
                if start_value >> digit & 1 == 0 { 0 } else { u64::MAX },
            );
        }
        let (matches, rest) = self.words.split_at_mut(word_count);
        let (term, digits) = rest.split_at_mut(word_count);
        for (index, union) in self.required.iter().chain(&self.optional).enumerate() {
            self.set.add_to_bitset(&union.sources, range.start, term, scratch);
            let digits = if index < self.required.len() { &mut [][..] } else { &mut digits[..] };
            count_clear_bits(term, digits, matches);
            if index > 0 && matches.iter().all(|&word| word == 0) {
                return;
            }
        }
    }

    /// The number of digits of a counter, and its first value.
    fn get_counter_layout(&self) -> (usize, u32) {
        let digit_count = u32::BITS - self.slack.leading_zeros();
        (digit_count as usize, (1 << digit_count) - 1 - self.slack)
    }

    /// Makes the result of [`Self::combine_bitsets`] the current batch.
    fn read_bitsets(&mut self, range: Range<u32>, scratch: &mut Scratch) {
        let (word_count, (_, start_value)) = (range.len().div_ceil(64), self.get_counter_layout());
        self.ordinals.clear();
        append_set_bits(&self.words[..word_count], range.start, usize::MAX, &mut self.ordinals);
        self.retain_allowed(false, scratch);
        self.missing_counts.clear();
        self.missing_counts
            .resize(self.ordinals.len(), self.absent_count.wrapping_sub(start_value));
        for (digit, words) in self.words[word_count * 2..].chunks_exact(word_count).enumerate() {
            for (count, ordinal) in self.missing_counts.iter_mut().zip(&self.ordinals) {
                let bit = words[(ordinal - range.start) as usize / 64] >> (ordinal % 64) & 1;
                *count = count.wrapping_add((bit as u32) << digit);
            }
        }
    }
}

fn update_rate(rate: &mut f32, hit_count: usize, tested_count: usize) {
    *rate =
        (*rate * PRIOR_TEST_COUNT + hit_count as f32) / (PRIOR_TEST_COUNT + tested_count as f32);
}
