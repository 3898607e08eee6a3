//! The sets of documents in one segment that match the alternatives of a query.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use lockstep_codec::marks::remove_repeats;
use lockstep_codec::postings::PostingList;
use lockstep_index::SegmentView;
use lockstep_index::analysis::AttributeRole;
use lockstep_index::scalars::ScalarMatch;
use lockstep_index::text::ANY_TITLE;
use smallvec::SmallVec;

use super::nested_scalars::NestedScalarFilter;
use crate::query::{Alternative, Coverage, MatchKind, iterate_terms};
use crate::ranking::scan::union::{Run, Scratch, Union, sort_ordinals};

/// If a term has at least this many sources of at most this many documents, they become one array.
const MIN_MERGED_SOURCE_COUNT: usize = 3;
const MAX_MERGED_SOURCE_LENGTH: u32 = 256;
/// Decoding and sorting write up to this many elements beyond the documents.
const MERGE_PADDING: usize = 64;

/// The part of an attribute's role that decides the cost of a match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Zone {
    pub rank: u8,
    pub title_length: u8,
    pub is_category: bool,
}

#[derive(Clone)]
pub(crate) enum Postings<'a> {
    List(PostingList<'a>),
    /// A range of [`SourceSet::ordinals`].
    Decoded(Range<usize>),
    /// An index into [`SourceSet::scalars`].
    Scalars(usize),
}

/// Documents that match one alternative. They include deleted ones.
#[derive(Clone)]
pub(crate) struct Source<'a> {
    pub postings: Postings<'a>,
    pub document_count: u32,
    pub coverage: Coverage,
    pub kind: MatchKind,
    /// `None` if ranking does not need the source, because others have its documents by zone.
    pub zone: Option<Zone>,
    /// `false` if matching does not need the source, because others have its documents.
    pub is_matched: bool,
}

/// The documents that have one term.
pub(crate) struct TermSources {
    /// Into [`SourceSet::sources`].
    indexes: SmallVec<[u32; 8]>,
    /// The documents of the term's other sources, which are short.
    merged: Vec<u32>,
}

pub(crate) struct SourceSet<'a> {
    pub view: &'a SegmentView,
    /// By field. `is_searched` also reflects the request.
    pub roles: Arc<[AttributeRole]>,
    /// The same for the fields outside the text section.
    pub nested_scalars: Rc<NestedScalarFilter<'a>>,
    /// Like `roles`, for the fields in which a leading `*` may select keys that look like data.
    pub data_key_roles: Option<Arc<[AttributeRole]>>,
    /// Longer titles count as this long.
    pub max_title_length: u8,
    pub sources: Vec<Source<'a>>,
    pub ordinals: Vec<u32>,
    pub scalars: Vec<ScalarMatch<'a>>,
    /// By term. It is empty until all sources are added.
    pub merged_sources: Vec<OnceCell<TermSources>>,
    prefetched_count: usize,
}

impl<'a> SourceSet<'a> {
    pub fn new(
        view: &'a SegmentView,
        roles: Arc<[AttributeRole]>,
        nested_scalars: Rc<NestedScalarFilter<'a>>,
    ) -> Self {
        Self {
            view,
            roles,
            nested_scalars,
            data_key_roles: None,
            max_title_length: u8::MAX,
            sources: Vec::new(),
            ordinals: Vec::new(),
            scalars: Vec::new(),
            merged_sources: Vec::new(),
            prefetched_count: 0,
        }
    }

    /// Gives all titles one length. It precedes the first source.
    pub fn ignore_title_lengths(&mut self) {
        self.max_title_length = 1;
        for roles in self.data_key_roles.iter_mut().chain([&mut self.roles]) {
            Arc::make_mut(roles).iter_mut().for_each(|it| it.title_length = it.title_length.min(1));
        }
    }

    /// Removes from each source the documents that lack one of its [`Coverage::neighbors`], or that
    /// violate [`Coverage::needs_brand`].
    pub fn require_neighbors(&mut self, scratch: &mut Scratch) {
        let (mut ordinals, range) = (Vec::new(), 0..self.view.document_count());
        for index in 0..self.sources.len() {
            let source = &self.sources[index];
            if source.coverage.neighbors == 0 {
                continue;
            }
            Union::from_iter([self.get_run(source)]).read_range(
                range.clone(),
                &mut ordinals,
                scratch,
            );
            for term in iterate_terms(source.coverage.neighbors) {
                let has_term = |it: &Source<'_>| {
                    it.is_matched && it.coverage.neighbors == 0 && it.coverage.terms == 1 << term
                };
                self.collect_union(has_term).retain_members(true, &mut ordinals, scratch);
                if source.coverage.needs_brand {
                    let names_part = |it: &Source<'_>| {
                        it.zone.is_some_and(|zone| zone.title_length > 0 || zone.is_category)
                            && it.coverage.neighbors == 0
                            && it.coverage.terms == 1 << term
                    };
                    self.collect_union(names_part).retain_members(false, &mut ordinals, scratch);
                }
            }
            self.replace_postings(index, &ordinals);
        }
        self.sources.retain(|source| source.coverage.neighbors == 0 || source.document_count > 0);
    }

    /// Adds a source of `alternative` with the ascending `ordinals`.
    pub(super) fn add_documents(
        &mut self,
        alternative: &Alternative,
        zone: Zone,
        ordinals: &[u32],
    ) {
        let start = self.ordinals.len();
        self.ordinals.extend(ordinals);
        self.sources.push(Source {
            postings: Postings::Decoded(start..self.ordinals.len()),
            document_count: ordinals.len() as u32,
            coverage: alternative.coverage,
            kind: alternative.kind,
            zone: Some(zone),
            is_matched: true,
        });
    }

    /// Makes the ascending `ordinals` the documents of source `index`.
    pub(super) fn replace_postings(&mut self, index: usize, ordinals: &[u32]) {
        let (source, start) = (&mut self.sources[index], self.ordinals.len());
        self.ordinals.extend(ordinals);
        source.postings = Postings::Decoded(start..self.ordinals.len());
        source.document_count = ordinals.len() as u32;
    }

    /// Starts loading the lists that were added since the last call.
    pub fn prefetch_sources(&mut self) {
        let start = std::mem::replace(&mut self.prefetched_count, self.sources.len());
        for source in self.sources.iter().skip(start) {
            if let Postings::List(list) = &source.postings {
                list.prefetch_start();
            }
        }
    }

    #[inline]
    pub fn get_run<'s>(&'s self, source: &'s Source<'a>) -> Run<'s> {
        match &source.postings {
            Postings::List(list) => Run::List(list),
            Postings::Decoded(indexes) => Run::Array(&self.ordinals[indexes.clone()]),
            Postings::Scalars(index) => Run::Scalars(&self.scalars[*index]),
        }
    }

    pub fn collect_union(&self, is_selected: impl Fn(&Source<'_>) -> bool) -> Union<'_> {
        self.sources
            .iter()
            .filter(|source| is_selected(source))
            .map(|it| self.get_run(it))
            .collect()
    }

    /// The documents that have a negated word or phrase.
    pub fn collect_negated(&self) -> Union<'_> {
        self.collect_union(|source| source.is_matched && source.coverage.is_negated)
    }

    /// The documents that have `term`.
    pub fn collect_term(&self, term: usize) -> Union<'_> {
        let has_term =
            |source: &Source<'_>| source.is_matched && source.coverage.terms >> term & 1 != 0;
        let Some(cell) = self.merged_sources.get(term) else { return self.collect_union(has_term) };
        let TermSources { indexes, merged } = cell.get_or_init(|| {
            let sources = (0..).zip(&self.sources).filter(|(_, source)| has_term(source));
            self.merge_short_sources(sources.map(|(index, _)| index).collect())
        });
        let runs = indexes.iter().map(|&index| self.get_run(&self.sources[index as usize]));
        runs.chain([Run::Array(merged)]).collect()
    }

    fn merge_short_sources(&self, mut indexes: SmallVec<[u32; 8]>) -> TermSources {
        let get_source = |index: &u32| &self.sources[*index as usize];
        let is_short = |index: &u32| get_source(index).document_count <= MAX_MERGED_SOURCE_LENGTH;
        let (short, mut merged) = (indexes.iter().filter(|it| is_short(it)), Vec::new());
        if short.clone().count() >= MIN_MERGED_SOURCE_COUNT {
            let count: u32 = short.clone().map(|it| get_source(it).document_count).sum();
            merged.reserve(count as usize + MERGE_PADDING);
            for source in short.map(get_source) {
                self.get_run(source).append_ordinals(0..self.view.document_count(), &mut merged);
            }
            sort_ordinals(&mut merged);
            remove_repeats(&mut merged);
            indexes.retain(|index| !is_short(index));
        }
        TermSources { indexes, merged }
    }

    /// A superset of the documents of `sources`, in which bitmaps replace the title lists that they cover.
    pub fn cover_sources(&self, sources: impl Iterator<Item = u32>) -> Union<'_> {
        let (mut runs, mut replaced) = (SmallVec::<[_; 16]>::new(), SmallVec::<[_; 4]>::new());
        for source in sources.map(|index| &self.sources[index as usize]) {
            let is_title = source.zone.is_some_and(|zone| zone.title_length > 0);
            match source.postings {
                Postings::List(list) if is_title && list.label.is_title_covered => replaced.extend(
                    Some((source.kind, source.coverage)).filter(|it| replaced.last() != Some(it)),
                ),
                _ => runs.push(self.get_run(source)),
            }
        }
        if !replaced.is_empty() {
            let bitmaps = self.sources.iter().filter(|source| {
                matches!(source.postings, Postings::List(list) if list.label.field == ANY_TITLE)
                    && replaced.contains(&(source.kind, source.coverage))
            });
            runs.extend(bitmaps.map(|source| self.get_run(source)));
        }
        Union::from_iter(runs)
    }
}
