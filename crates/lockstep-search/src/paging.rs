//! Finds a page of documents at any offset, by sort criteria and then by sequence.
//!
//! The candidates of a deep page are first narrowed as in Floyd and Rivest's selection algorithm:
//! sort keys of a sample serve as pivots, and a partition is a range condition on the column.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Range;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::columns::{FieldView, SortDirection, SortKey, select_top_documents};
use lockstep_index::filter::Filter;
use lockstep_index::{IndexView, SegmentView};

use crate::ranking::SortCriterion;

const SAMPLE_COUNT: usize = 512;
/// The distance of a pivot from the page in the sample: two standard deviations at most.
const SAMPLE_MARGIN: usize = 23;
/// Reading the keys of fewer documents before the page is cheaper than narrowing.
const MIN_NARROWED_OFFSET: usize = 2 * SAMPLE_COUNT;

/// The sort keys of this many documents load at once.
const PREFETCH_BATCH_LENGTH: usize = 256;

pub(crate) type Candidates<'a> = (&'a SegmentView, Cow<'a, Bitmap>);

pub(crate) fn count_candidates(candidates: &[Candidates<'_>]) -> usize {
    candidates.iter().map(|(_, documents)| documents.cardinality() as usize).sum()
}

/// Returns the candidates at the positions `range`, which must not exceed their count. The element
/// conditions of `filter` select the values that `criteria` compare.
pub(crate) fn find_page<'a>(
    candidates: Vec<Candidates<'a>>,
    filter: Option<&Filter>,
    mut criteria: &[SortCriterion],
    range: Range<usize>,
) -> Vec<(&'a SegmentView, u32)> {
    let mut window = Window { candidates, filter, range };
    while let [criterion, others @ ..] = criteria
        && !window.range.is_empty()
    {
        if !window.narrow_candidates(criterion) {
            return find_sorted_page(&window.candidates, filter, criteria, window.range);
        }
        criteria = others;
    }
    find_page_by_sequence(&window.candidates, window.range)
}

/// Candidates that are contiguous in sort order, and the positions of the page among them.
struct Window<'a, 'f> {
    filter: Option<&'f Filter>,
    candidates: Vec<Candidates<'a>>,
    range: Range<usize>,
}

impl<'a> Window<'a, '_> {
    /// Removes candidates before and after the page. Returns `true` if the remaining ones are known
    /// to tie under `criterion`.
    fn narrow_candidates(&mut self, criterion: &SortCriterion) -> bool {
        let (mut min_key, mut max_key) = (None, SortKey::Missing);
        while self.range.start >= MIN_NARROWED_OFFSET {
            let (count, range) = (count_candidates(&self.candidates), self.range.clone());
            let keys = self.sample_keys(criterion, count);
            let [first, last] = [range.start, range.end - 1].map(|rank| rank * keys.len() / count);
            // Without a margin, the pivots separate large groups of equal keys.
            let has_progress = [SAMPLE_MARGIN, 0].into_iter().any(|margin| {
                let lower = keys[first.saturating_sub(margin)];
                if self.partition_candidates(criterion, |key| key < lower).is_gt() {
                    min_key = min_key.max(Some(lower));
                }
                let upper = keys[(last + margin).min(keys.len() - 1)];
                if upper != SortKey::Missing
                    && self.partition_candidates(criterion, |key| key <= upper).is_lt()
                {
                    max_key = max_key.min(upper);
                }
                min_key == Some(max_key) || count_candidates(&self.candidates) < count - count / 4
            });
            if min_key == Some(max_key) || !has_progress {
                break;
            }
        }
        min_key == Some(max_key)
    }

    /// Returns the sorted keys of evenly spaced ones of the `count` candidates.
    fn sample_keys(&self, criterion: &SortCriterion, count: usize) -> Vec<SortKey<'a>> {
        let mut keys = Vec::new();
        for &(segment, ref documents) in &self.candidates {
            let field = Filter::open_field(self.filter, segment, &criterion.field);
            let ranks = (0..documents.cardinality() as u32).step_by(count.div_ceil(SAMPLE_COUNT));
            let ordinals = ranks.filter_map(|rank| documents.select(rank));
            keys.extend(
                ordinals.map(|ordinal| field.get_sort_key(ordinal, criterion.get_direction())),
            );
        }
        keys.sort_unstable();
        keys
    }

    /// Splits the candidates after those with a value whose key satisfies `is_before`, and keeps
    /// the side that has the page. Returns the order of the page relative to the split, which is
    /// `Equal` if the page has both sides.
    fn partition_candidates(
        &mut self,
        criterion: &SortCriterion,
        is_before: impl Fn(SortKey<'_>) -> bool,
    ) -> Ordering {
        let select_prefix = |&(segment, ref documents): &Candidates<'a>| {
            let field = Filter::open_field(self.filter, segment, &criterion.field);
            (
                segment,
                Cow::Owned(field.select_prefix(criterion.get_direction(), &is_before, documents)),
            )
        };
        let prefix: Vec<_> = self.candidates.iter().map(select_prefix).collect();
        let prefix_count = count_candidates(&prefix);
        if prefix_count >= self.range.end {
            self.candidates = prefix;
            return Ordering::Less;
        } else if prefix_count > self.range.start {
            return Ordering::Equal;
        }
        for ((_, documents), (_, removed)) in self.candidates.iter_mut().zip(&prefix) {
            *documents = Cow::Owned(documents.andnot(removed));
        }
        self.range = self.range.start - prefix_count..self.range.end - prefix_count;
        Ordering::Greater
    }
}

/// Returns how many ordinals of `segment` have a sequence below `sequence`.
pub(crate) fn count_below(segment: &SegmentView, sequence: u64) -> u32 {
    let is_below = |count| segment.get_sequence(count as u32 - 1) < sequence;
    find_largest(segment.document_count().into(), is_below) as u32
}

/// Returns the segment number and the ordinal of the live document that has `sequence`.
pub(crate) fn find_sequence(index: &IndexView, sequence: u64) -> Option<(usize, u32)> {
    index.segments().iter().enumerate().find_map(|(number, segment)| {
        let ordinal = count_below(segment, sequence);
        let is_found =
            segment.live().contains(ordinal) && segment.get_sequence(ordinal) == sequence;
        is_found.then_some((number, ordinal))
    })
}

/// Finds the start of the page by binary search over sequences, so its depth does not matter.
fn find_page_by_sequence<'a>(
    candidates: &[Candidates<'a>],
    range: Range<usize>,
) -> Vec<(&'a SegmentView, u32)> {
    let last_sequences = candidates
        .iter()
        .filter_map(|(segment, documents)| Some(segment.get_sequence(documents.maximum()?)));
    let max_sequence = if range.start == 0 { 0 } else { last_sequences.max().unwrap_or(0) };
    let first_sequence = find_largest(max_sequence, |sequence| {
        let counts = candidates.iter().map(|(segment, documents)| {
            documents.range_cardinality(..count_below(segment, sequence))
        });
        counts.sum::<u64>() <= range.start as u64
    });
    let iterators = candidates.iter().map(|&(segment, ref documents)| {
        let mut ordinals = documents.iter();
        ordinals.reset_at_or_after(count_below(segment, first_sequence));
        ordinals.map(move |ordinal| (segment.get_sequence(ordinal), segment, ordinal))
    });
    let merged = iterators.kmerge_by(|left, right| left.0 < right.0);
    merged.take(range.len()).map(|(_, segment, ordinal)| (segment, ordinal)).collect()
}

/// Returns the largest of `1..=maximum` that satisfies the monotonic `predicate`, or 0.
fn find_largest(mut maximum: u64, predicate: impl Fn(u64) -> bool) -> u64 {
    let mut minimum = 0;
    while minimum < maximum {
        let middle = maximum - (maximum - minimum) / 2;
        if predicate(middle) {
            minimum = middle;
        } else {
            maximum = middle - 1;
        }
    }
    minimum
}

fn find_sorted_page<'a>(
    candidates: &[Candidates<'a>],
    filter: Option<&Filter>,
    criteria: &[SortCriterion],
    range: Range<usize>,
) -> Vec<(&'a SegmentView, u32)> {
    let criteria = Vec::from_iter(criteria.iter().map(|it| (&*it.field, it.get_direction())));
    let mut page = PageBuilder::new(filter, &criteria);
    for (number, &(segment, ref documents)) in candidates.iter().enumerate() {
        page.add_documents(number, segment, |fields| {
            select_top_documents(fields, documents, range.end).to_vec()
        });
    }
    page.finish(range)
        .into_iter()
        .map(|(number, ordinal)| (candidates[number].0, ordinal))
        .collect()
}

/// Orders the first documents of several segments by their sort keys, and then by sequence.
pub(crate) struct PageBuilder<'a, 'c> {
    filter: Option<&'c Filter>,
    criteria: &'c [(&'c str, SortDirection)],
    entries: Vec<PageEntry<'a>>,
    /// The keys of each entry after its first.
    later_keys: Vec<SortKey<'a>>,
}

struct PageEntry<'a> {
    first_key: SortKey<'a>,
    later_keys_offset: usize,
    /// Zero until it is needed.
    sequence: u64,
    segment: &'a SegmentView,
    address: (usize, u32),
}

impl<'a, 'c> PageBuilder<'a, 'c> {
    /// The element conditions of `filter` select the values that `criteria` compare.
    pub fn new(filter: Option<&'c Filter>, criteria: &'c [(&'c str, SortDirection)]) -> Self {
        Self { filter, criteria, entries: Vec::new(), later_keys: Vec::new() }
    }

    /// Adds the ordinals that `select_top` returns for the fields of segment `number`.
    pub fn add_documents(
        &mut self,
        number: usize,
        segment: &'a SegmentView,
        select_top: impl FnOnce(&[(&FieldView<'a>, SortDirection)]) -> Vec<u32>,
    ) {
        let fields = Vec::from_iter(
            self.criteria.iter().map(|it| Filter::open_field(self.filter, segment, it.0)),
        );
        let fields = Vec::from_iter(fields.iter().zip(self.criteria.iter().map(|it| it.1)));
        let ordinals = select_top(&fields);
        self.entries.reserve(ordinals.len());
        for batch in ordinals.chunks(PREFETCH_BATCH_LENGTH) {
            fields.iter().for_each(|(field, _)| field.prefetch_values(batch));
            for &ordinal in batch {
                let mut keys =
                    fields.iter().map(|(field, order)| field.get_sort_key(ordinal, *order));
                let (first_key, later_keys_offset) =
                    (keys.next().unwrap_or(SortKey::Missing), self.later_keys.len());
                self.later_keys.extend(keys);
                self.entries.push(PageEntry {
                    first_key,
                    later_keys_offset,
                    sequence: 0,
                    segment,
                    address: (number, ordinal),
                });
            }
        }
    }

    /// Returns the segment number and the ordinal of the documents at the positions `range`.
    pub fn finish(self, range: Range<usize>) -> Vec<(usize, u32)> {
        let Self { criteria, mut entries, later_keys, .. } = self;
        let range = range.start..range.end.min(entries.len());
        if range.is_empty() {
            return Vec::new();
        }
        // Only the documents that the first key does not place outside the page need their sequence.
        let last_key =
            entries.select_nth_unstable_by_key(range.end - 1, |it| it.first_key).1.first_key;
        let first_key = entries[..range.end]
            .select_nth_unstable_by_key(range.start, |it| it.first_key)
            .1
            .first_key;
        let start =
            entries[..range.start].iter().filter(|entry| entry.first_key == first_key).count();
        entries.retain(|entry| (first_key..=last_key).contains(&entry.first_key));
        entries
            .iter_mut()
            .for_each(|entry| entry.sequence = entry.segment.get_sequence(entry.address.1));
        let later_count = criteria.len().saturating_sub(1);
        entries.sort_unstable_by_key(|it| {
            (it.first_key, &later_keys[it.later_keys_offset..][..later_count], it.sequence)
        });
        entries[start..][..range.len()].iter().map(|entry| entry.address).collect()
    }
}
