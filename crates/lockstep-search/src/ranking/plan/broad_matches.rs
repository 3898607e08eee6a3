//! The complete matches of a query in one segment, for facets.
//!
//! Few combinations of words are frequent, so they repeat, and the segment caches their facet counts.
//! A query that also has a rare word that may be missing never repeats. But its matches are those of
//! the frequent words, its *base*, and a few more, so it shares their counts. The base also omits the few
//! documents that have a word as their price or stock, so that it outlasts the updates of those fields.

use std::cell::OnceCell;
use std::rc::Rc;

use croaring::Bitmap;
use lockstep_index::columns::{BatchVisitor, CacheKey, TextBase, TextMatches, visit_windows};

use super::match_list::MatchList;
use crate::ranking::scan::filter::DocumentFilter;
use crate::ranking::scan::match_scan::{Condition, MatchScan};
use crate::ranking::scan::union::{Run, Union, with_scratch};

/// A query is broad if it has at least this many matches, and one in this many documents.
const MIN_MATCH_COUNT: u64 = 1024;
const MIN_MATCH_RATIO: u64 = 2048;
/// A term is rare if it has fewer documents than one in this many of the matches.
const RARE_TERM_RATIO: u64 = 2;
/// The matches outside the base are cached if finding them reads this many documents.
const MIN_CACHED_RARE_COUNT: u64 = 256;

pub(crate) struct SegmentText<'a> {
    list: Rc<MatchList<'a>>,
    number: usize,
    id: usize,
    estimated_count: OnceCell<u64>,
    base: OnceCell<Option<TextBase>>,
}

impl<'a> SegmentText<'a> {
    pub fn new(list: Rc<MatchList<'a>>, number: usize, id: usize) -> Self {
        Self { list, number, id, estimated_count: OnceCell::new(), base: OnceCell::new() }
    }

    fn visit_condition<'s>(
        &self,
        mut condition: Condition<'s>,
        among: Option<&'s [u32]>,
        visit: BatchVisitor,
    ) {
        condition.required.extend(among.map(|ordinals| Union::from_run(Run::Array(ordinals))));
        let filter = DocumentFilter::accept_all(self.list.get_view(self.number));
        let mut scan = MatchScan::new(condition, filter, 0);
        let mut ordinals = Vec::new();
        while with_scratch(|scratch| scan.advance(usize::MAX, &mut ordinals, scratch)) {
            visit(&ordinals);
            ordinals.clear();
        }
    }

    /// Returns the condition of the base, and the runs that it lacks: those of rare terms, and the short
    /// ones of updated fields.
    fn split_condition(&self) -> Option<(Condition<'_>, Vec<Run<'_>>)> {
        let (mut frequent, mut rare_runs) = (self.list.build_condition(self.number)?, Vec::new());
        let is_rare = |count: u64| count * RARE_TERM_RATIO < self.estimate_count();
        for union in frequent.optional.iter_mut().filter(|union| is_rare(union.document_count)) {
            rare_runs.extend_from_slice(std::mem::take(union).get_runs());
        }
        for union in frequent.required.iter_mut().chain(&mut frequent.optional) {
            let is_patched = |run: &Run<'_>| matches!(run, Run::Scalars(it) if it.has_patches());
            let runs = union.get_runs().iter().copied();
            let patched_count = runs.clone().filter(is_patched).map(Run::count_documents).sum();
            if patched_count > 0 && is_rare(patched_count) {
                rare_runs.extend(runs.clone().filter(is_patched));
                *union = runs.filter(|run| !is_patched(run)).collect();
            }
        }
        Some((frequent, rare_runs))
    }

    fn find_base(&self) -> Option<TextBase> {
        self.estimate_count();
        let is_broad = self.list.get_listed(self.number).is_none();
        let (frequent, rare_runs) = is_broad.then(|| self.split_condition())??;
        let view = self.list.get_view(self.number);
        let section_id = view.text().get_section_id();
        let key = CacheKey::new((section_id, frequent.describe_matches()));
        let (rare, condition) =
            (Union::from_iter(rare_runs), || self.list.build_condition(self.number));
        Some(match rare.document_count {
            0 => TextBase { key, others: Vec::new() },
            1..MIN_CACHED_RARE_COUNT => {
                TextBase { key, others: self.list_others(condition()?, rare) }
            }
            _ => {
                let condition = condition()?;
                let others_key =
                    CacheKey::new((section_id, condition.clone().describe_matches(), key));
                TextBase::with_cached_others(view, (key, others_key), || {
                    self.list_others(condition, rare)
                })
            }
        })
    }

    /// Returns the matches of `condition` that are not in the base. All are in `rare`.
    fn list_others<'s>(&self, mut condition: Condition<'s>, rare: Union<'s>) -> Vec<u32> {
        let (mut others, mut members) = (Vec::new(), Vec::new());
        condition.required.push(rare);
        self.visit_condition(condition, None, &mut |batch| others.extend_from_slice(batch));
        self.visit_base(Some(&others), &mut |batch| members.extend_from_slice(batch));
        let mut members = members.iter().peekable();
        others.retain(|ordinal| members.next_if_eq(&ordinal).is_none());
        others
    }
}

impl TextMatches for SegmentText<'_> {
    fn get_id(&self) -> usize {
        self.id
    }

    fn estimate_count(&self) -> u64 {
        *self.estimated_count.get_or_init(|| {
            let document_count = u64::from(self.list.get_view(self.number).document_count());
            let min_count = MIN_MATCH_COUNT.max(document_count / MIN_MATCH_RATIO);
            let count = self.list.sample_matches(self.number, |count| count >= min_count);
            count.unwrap_or(document_count)
        })
    }

    fn get_base(&self) -> Option<&TextBase> {
        self.base.get_or_init(|| self.find_base()).as_ref()
    }

    fn visit_matches(&self, among: Option<&[u32]>, visit: BatchVisitor) {
        match (self.list.get_listed(self.number), among) {
            (Some(listed), None) => visit(listed),
            (Some(listed), Some(_)) => {
                let condition = Condition::from_union(Union::from_run(Run::Array(listed)));
                self.visit_condition(condition, among, visit)
            }
            (None, _) => match self.list.build_condition(self.number) {
                Some(condition) => self.visit_condition(condition, among, visit),
                None => {
                    let mut documents = self.list.find_unnegated(self.number);
                    among.inspect(|ordinals| documents.and_inplace(&Bitmap::of(ordinals)));
                    visit_windows(&documents, |ordinals| visit(ordinals));
                }
            },
        }
    }

    fn visit_base(&self, among: Option<&[u32]>, visit: BatchVisitor) {
        let (frequent, _) = self.split_condition().expect("a text with a base has terms");
        self.visit_condition(frequent, among, visit);
    }
}
