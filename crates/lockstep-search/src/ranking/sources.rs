//! The sets of documents in one segment that match the alternatives of a query.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use lockstep_codec::bitsets::{contains_bit, set_bits};
use lockstep_codec::postings::PostingList;
use lockstep_codec::sorted_arrays::{mark_members, merge_sorted, retain_values};
use lockstep_index::SegmentView;
use lockstep_index::analysis::AttributeRole;
use lockstep_index::scalars::ScalarMatch;
use lockstep_index::text::{ANY_TITLE, radix_sort_by_key};

use crate::query::{Coverage, MatchKind};

/// A union of more sorted runs than this is sorted instead of merged.
const MAX_MERGED_RUNS: usize = 4;
/// Fewer short lists are compared with a batch one by one.
const MIN_UNITED_SOURCES: usize = 4;

/// The part of an attribute's role that decides the cost of a match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Zone {
    pub rank: u8,
    pub title_length: u8,
    pub is_category: bool,
}

#[derive(Clone)]
pub(super) enum Postings<'a> {
    List(PostingList<'a>),
    /// A range of [`SourceSet::ordinals`].
    Decoded(Range<usize>),
    /// An index into [`SourceSet::scalars`].
    Scalars(usize),
}

/// Documents that match one alternative. They include deleted ones.
#[derive(Clone)]
pub(super) struct Source<'a> {
    pub postings: Postings<'a>,
    pub document_count: u32,
    pub coverage: Coverage,
    pub kind: MatchKind,
    /// `None` if ranking does not need the source, because others have its documents by zone.
    pub zone: Option<Zone>,
    /// `false` if matching does not need the source, because others have its documents.
    pub is_matched: bool,
}

/// Memory that reading and probing sources reuses.
#[derive(Default)]
pub(super) struct Scratch {
    pub marks: Vec<u32>,
    decoded: Vec<u32>,
    merged: Vec<u32>,
    words: Vec<u64>,
}

pub(super) type RoleFinder<'a> = Rc<dyn Fn(&str) -> AttributeRole + 'a>;

pub(super) struct SourceSet<'a> {
    pub view: &'a SegmentView,
    /// By field. `is_searched` also reflects the request.
    pub roles: Arc<[AttributeRole]>,
    /// The same for a field outside the text section, by its name.
    pub find_role: RoleFinder<'a>,
    pub sources: Vec<Source<'a>>,
    pub ordinals: Vec<u32>,
    pub scalars: Vec<ScalarMatch<'a>>,
}

impl<'a> SourceSet<'a> {
    pub fn new(
        view: &'a SegmentView,
        roles: Arc<[AttributeRole]>,
        find_role: RoleFinder<'a>,
    ) -> Self {
        Self {
            view,
            roles,
            find_role,
            sources: Vec::new(),
            ordinals: Vec::new(),
            scalars: Vec::new(),
        }
    }

    /// The sources that decide whether a document has a match whose coverage is selected.
    pub fn select_union(&self, is_selected: impl Fn(Coverage) -> bool) -> Union {
        self.collect_union(|source| source.is_matched && is_selected(source.coverage))
    }

    /// A superset of the documents of `members`, in which bitmaps replace the title lists that they cover.
    pub fn unite_members(&self, members: impl Iterator<Item = u32>, uses_bitmaps: bool) -> Union {
        let (mut union, mut replaced) = (Union::default(), Vec::new());
        for index in members {
            let source = &self.sources[index as usize];
            let is_title = uses_bitmaps && source.zone.is_some_and(|zone| zone.title_length > 0);
            match source.postings {
                Postings::List(list) if is_title && list.label.is_title_covered => {
                    replaced.push((source.kind, source.coverage))
                }
                _ => union.sources.push(index),
            }
            union.document_count += u64::from(source.document_count);
        }
        if !replaced.is_empty() {
            let is_bitmap = |source: &Source<'_>| matches!(source.postings, Postings::List(list) if list.label.field == ANY_TITLE);
            union.sources.extend(
                self.collect_union(|it| {
                    is_bitmap(it) && replaced.contains(&(it.kind, it.coverage))
                })
                .sources,
            );
        }
        union
    }

    pub fn collect_union(&self, is_selected: impl Fn(&Source<'_>) -> bool) -> Union {
        let mut union = Union::default();
        for (index, source) in (0..).zip(&self.sources).filter(|(_, source)| is_selected(source)) {
            union.sources.push(index);
            union.document_count += u64::from(source.document_count);
        }
        union
    }

    fn get_decoded(&self, indexes: &Range<usize>, ordinals: Range<u32>) -> &[u32] {
        let decoded = &self.ordinals[indexes.clone()];
        let decoded = &decoded[decoded.partition_point(|&ordinal| ordinal < ordinals.start)..];
        &decoded[..decoded.partition_point(|&ordinal| ordinal < ordinals.end)]
    }

    /// Replaces `output` by the documents of `sources` in `range`, in order.
    pub fn read_union(
        &self,
        sources: &[u32],
        range: Range<u32>,
        output: &mut Vec<u32>,
        scratch: &mut Scratch,
    ) {
        output.clear();
        for &source in sources {
            let start = output.len();
            match &self.sources[source as usize].postings {
                Postings::List(list) => list.append_ordinals(range.clone(), output),
                Postings::Scalars(index) => {
                    self.scalars[*index].append_ordinals(range.clone(), output)
                }
                Postings::Decoded(indexes) => {
                    output.extend_from_slice(self.get_decoded(indexes, range.clone()))
                }
            }
            if sources.len() <= MAX_MERGED_RUNS && start > 0 && start < output.len() {
                let (left, right) = output.split_at(start);
                let (long, short) =
                    if left.len() > right.len() { (left, right) } else { (right, left) };
                scratch.merged.clear();
                merge_sorted(long, short, &mut scratch.merged);
                std::mem::swap(output, &mut scratch.merged);
            }
        }
        if sources.len() > MAX_MERGED_RUNS {
            radix_sort_by_key(output, |ordinal| ordinal - range.start);
        }
        let has_repeats = sources.len() > 1
            || sources.iter().any(|&source| {
                matches!(self.sources[source as usize].postings, Postings::List(list) if list.entry_count > list.document_count)
            });
        if has_repeats {
            let mut previous = u32::MAX;
            retain_values(output, |_, ordinal| {
                std::mem::replace(&mut previous, ordinal) != ordinal
            });
        }
    }

    /// The cost of [`Self::add_to_bitset`] for the whole segment, in documents of a sparse scan.
    pub fn estimate_bitset_work(&self, source: u32) -> u64 {
        match &self.sources[source as usize] {
            Source { postings: Postings::List(list), .. } if list.is_bitmap() => {
                u64::from(self.view.document_count()) / 256
            }
            source => u64::from(source.document_count) / 2,
        }
    }

    /// Sets the bits of the documents of `sources`. The first bit stands for `first_ordinal`.
    pub fn add_to_bitset(
        &self,
        sources: &[u32],
        first_ordinal: u32,
        words: &mut [u64],
        scratch: &mut Scratch,
    ) {
        for &source in sources {
            match &self.sources[source as usize].postings {
                Postings::List(list) => {
                    list.add_to_bitset(first_ordinal, words, &mut scratch.decoded)
                }
                Postings::Scalars(index) => {
                    let range = first_ordinal..first_ordinal + words.len() as u32 * 64;
                    scratch.merged.clear();
                    self.scalars[*index].append_ordinals(range, &mut scratch.merged);
                    set_bits(words, first_ordinal, &scratch.merged)
                }
                Postings::Decoded(indexes) => {
                    let range = first_ordinal..first_ordinal + words.len() as u32 * 64;
                    set_bits(words, first_ordinal, self.get_decoded(indexes, range))
                }
            }
        }
    }

    /// Sets `scratch.marks` to the mark of the last source that has each of the ascending
    /// `ordinals`, or to zero.
    pub fn mark_documents(
        &self,
        sources: impl Iterator<Item = (u32, u32)>,
        ordinals: &[u32],
        scratch: &mut Scratch,
    ) {
        let Scratch { marks, decoded, .. } = scratch;
        marks.clear();
        marks.resize(ordinals.len(), 0);
        let (Some(&first), Some(&last)) = (ordinals.first(), ordinals.last()) else { return };
        for (source, mark) in sources {
            match &self.sources[source as usize].postings {
                Postings::List(list) => list.mark_members(ordinals, marks, mark, decoded),
                Postings::Scalars(index) => {
                    self.scalars[*index].mark_members(ordinals, marks, mark)
                }
                Postings::Decoded(indexes) => {
                    mark_members(ordinals, self.get_decoded(indexes, first..last + 1), marks, mark)
                }
            }
        }
    }

    /// Sets `scratch.marks` to whether each of the ascending `ordinals` is in `union`. Many short lists
    /// are united in a bitset first, so that the ordinals are read once for all of them.
    pub fn mark_union(&self, union: &Union, ordinals: &[u32], scratch: &mut Scratch) {
        let is_short = |source: &u32| match self.sources[*source as usize].postings {
            Postings::List(list) => {
                !list.is_bitmap() && list.estimate_entries(ordinals) < ordinals.len() as u64 / 2
            }
            Postings::Decoded(_) | Postings::Scalars(_) => false,
        };
        let word_count = ordinals
            .first()
            .zip(ordinals.last())
            .map_or(0, |(first, last)| (last / 64 - first / 64) as usize + 1);
        let may_unite = union.sources.len() >= MIN_UNITED_SOURCES
            && (1..ordinals.len() * 8).contains(&word_count);
        let mut short = Vec::from_iter(
            union.sources.iter().copied().filter(|source| may_unite && is_short(source)),
        );
        if short.len() < MIN_UNITED_SOURCES {
            short.clear();
        }
        let others = union.sources.iter().filter(|source| short.is_empty() || !is_short(source));
        self.mark_documents(others.map(|&source| (source, 1)), ordinals, scratch);
        if !short.is_empty() {
            let (first_ordinal, mut words) =
                (ordinals[0] / 64 * 64, std::mem::take(&mut scratch.words));
            words.clear();
            words.resize(word_count, 0);
            self.add_to_bitset(&short, first_ordinal, &mut words, scratch);
            for (mark, ordinal) in scratch.marks.iter_mut().zip(ordinals) {
                *mark |= u32::from(contains_bit(&words, ordinal - first_ordinal));
            }
            scratch.words = words;
        }
    }

    /// Keeps the `ordinals` whose membership in `union` equals `is_member`.
    pub fn retain_members(
        &self,
        union: &Union,
        is_member: bool,
        ordinals: &mut Vec<u32>,
        scratch: &mut Scratch,
    ) {
        if union.sources.is_empty() && !is_member {
            return;
        }
        self.mark_union(union, ordinals, scratch);
        retain_values(ordinals, |index, _| (scratch.marks[index] != 0) == is_member);
    }

    /// Appends bytes that determine the documents of `union` within the segment's text section.
    pub fn describe_union(&self, union: &Union, output: &mut Vec<u8>) {
        output.extend(union.sources.len().to_le_bytes());
        for &source in &union.sources {
            match &self.sources[source as usize].postings {
                Postings::List(list) => output.extend((!list.get_id()).to_le_bytes()),
                Postings::Scalars(index) => {
                    // No other source begins with a length of zero.
                    output.extend(0_usize.to_le_bytes());
                    self.scalars[*index].append_description(output);
                }
                Postings::Decoded(indexes) => {
                    output.extend(indexes.len().to_le_bytes());
                    output.extend(
                        self.ordinals[indexes.clone()].iter().flat_map(|it| it.to_le_bytes()),
                    );
                }
            }
        }
    }
}

/// Some sources of a [`SourceSet`].
#[derive(Clone, Default)]
pub(super) struct Union {
    pub sources: Vec<u32>,
    /// An upper bound.
    pub document_count: u64,
}
