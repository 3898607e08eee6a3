//! One query text in one index, ready to be counted and ranked under any filter and sort order.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::analysis::{ANY_KEY_SUFFIX, AttributeRole, Language};
use lockstep_index::columns::{TextMatches, select_top_documents};
use lockstep_index::filter::{Selection, SplitFilter};
use lockstep_index::{IndexView, Locale, SegmentView, is_path_within, matches_attribute_pattern};
use lockstep_types::{ApiError, WorkContext, WorkError};

use super::broad_matches::{SegmentText, collect_bitmap};
use super::collector::Collector;
use super::criteria::Criteria;
use super::filter::DocumentFilter;
use super::match_scan::{Condition, MatchScan};
use super::match_set::{KnownMatches, MatchSet};
use super::rules::{Cost, PageRequest, RuleSet};
use super::scores::ScoreModel;
use super::scoring::Scorer;
use super::sources::{RoleFinder, SourceSet};
use super::top_k::{SegmentMatches, collect_hits};
use super::union::Scratch;
use super::{MatchingStrategy, Ranking, check_searchable};
use crate::query::{QueryOptions, QueryText};
use crate::request::{ExcludedAttributes, Restrictions};

/// The work budget is counted in words looked up times live documents. A core reads about this many
/// in a millisecond if every word occurs in every document.
const WORK_PER_MILLISECOND: u64 = 1_000_000;
const DEFAULT_SEARCH_CUTOFF_MS: u64 = 1500;
/// This many matches tell how many a segment has.
const MIN_SAMPLE_LENGTH: usize = 16;
const MIN_WORD_BUDGET: u64 = 32;
const MAX_WORD_BUDGET: u64 = 4096;

/// Memory that the searches of one thread reuse.
#[derive(Default)]
struct Workspace {
    scratch: Scratch,
    scorer: Scorer,
}

thread_local!(static WORKSPACE: RefCell<Workspace> = RefCell::default());

pub(super) fn with_scratch<T>(run: impl FnOnce(&mut Scratch) -> T) -> T {
    WORKSPACE.with_borrow_mut(|workspace| run(&mut workspace.scratch))
}

/// What decides which documents match.
#[derive(Clone, Copy)]
pub struct TextRequest<'a> {
    pub query: &'a str,
    pub matching_strategy: MatchingStrategy,
    pub attributes_to_search_on: Option<&'a [String]>,
    /// The languages of the query. By default, all of `localizedAttributes`.
    pub locales: &'a [Locale],
    pub restrictions: &'a Restrictions,
}

pub struct TextSearch<'a> {
    index: &'a IndexView,
    excluded: &'a ExcludedAttributes,
    work: WorkContext,
    matches: MatchSet<'a>,
    /// For each segment, all matches if [`Self::sample_matches`] has listed them.
    listed: Vec<OnceCell<KnownMatches>>,
}

impl<'a> TextSearch<'a> {
    pub fn new(
        index: &'a IndexView,
        request: &TextRequest<'a>,
        work: &WorkContext,
    ) -> Result<Self, ApiError> {
        let (settings, Restrictions { filter: tenant_filter, excluded }) =
            (index.settings(), request.restrictions);
        check_searchable(settings, request.attributes_to_search_on.unwrap_or_default())?;
        let work_budget = settings
            .search_cutoff_ms
            .unwrap_or(DEFAULT_SEARCH_CUTOFF_MS)
            .saturating_mul(WORK_PER_MILLISECOND);
        let locales = settings.localized_attributes.iter().flatten().flat_map(|rule| &rule.locales);
        let is_requested = |locale: &&Locale| {
            request.locales.is_empty()
                || request.locales.iter().any(|it| it.get_code() == locale.get_code())
        };
        let locales = locales.filter(is_requested).unique_by(|locale| locale.get_code());
        let options = QueryOptions {
            settings,
            tokenizer: index.tokenizer(),
            synonyms: index.synonyms(),
            languages: &Vec::from_iter(locales.copied().filter_map(Language::from_locale)),
            has_strategy: request.matching_strategy != MatchingStrategy::Any,
            word_budget: (work_budget / index.document_count().max(1))
                .clamp(MIN_WORD_BUDGET, MAX_WORD_BUDGET) as usize,
        };
        let text = QueryText::parse(request.query, options);
        let has_text = !request.query.trim().is_empty();
        let request_copy = *request;
        let find_role: RoleFinder<'a> = Rc::new(move |name| {
            let role = AttributeRole::new(settings, name, 0);
            AttributeRole {
                is_searched: role.is_searched && is_searched(name, &request_copy),
                ..role
            }
        });
        let create_set = |view| {
            SourceSet::new(
                view,
                if has_text { select_roles(index, view, request) } else { Arc::default() },
                find_role.clone(),
            )
        };
        let tenant_filters = tenant_filter.as_ref().filter(|_| has_text).map(|filter| {
            Vec::from_iter(
                index.segments().iter().map(|view| filter.bind_segment(view).evaluate_selective()),
            )
        });
        let sets = index.segments().iter().map(create_set).collect();
        let matches = WORKSPACE.with_borrow_mut(|workspace| {
            MatchSet::new(
                &text,
                request.matching_strategy,
                sets,
                tenant_filters.as_deref(),
                (work, &mut workspace.scratch),
            )
        })?;
        Ok(Self {
            index,
            excluded,
            work: work.clone(),
            listed: vec![OnceCell::new(); matches.sets.len()],
            matches,
        })
    }

    /// Whether the text restricts the documents, by a term or a negation.
    pub fn has_terms(&self) -> bool {
        !self.matches.query.alternatives.is_empty()
    }

    /// Whether words were left out because of a limit.
    pub fn is_degraded(&self) -> bool {
        self.matches.query.is_degraded
    }

    /// The matches in segment `number`. They include deleted documents and those of other tenants.
    pub fn open_matches(self: &Rc<Self>, number: usize, id: usize) -> Rc<dyn TextMatches + 'a> {
        Rc::new(SegmentText::new(self.clone(), number, id))
    }

    pub(super) fn get_view(&self, number: usize) -> &'a SegmentView {
        self.matches.sets[number].view
    }

    /// Returns `None` if the text has only negations.
    pub(super) fn build_condition(&self, number: usize) -> Option<Condition<'_>> {
        let (set, rule) = (&self.matches.sets[number], self.matches.rule);
        (rule.term_count > 0).then(|| rule.build_condition(set))
    }

    /// The live documents of segment `number` that have no negated term.
    pub(super) fn find_unnegated(&self, number: usize) -> Bitmap {
        with_scratch(|it| self.remove_negated(number, self.get_view(number).live().clone(), it))
    }

    /// Estimates the number of matches in segment `number` from the first. Unless they are many,
    /// lists all of them for [`Self::get_listed`] and for ranking. Returns `None` if the text has
    /// only negations.
    pub(super) fn sample_matches(
        &self,
        number: usize,
        is_many: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        if self.matches.rule.term_count == 0 {
            return None;
        }
        let (view, mut known) = (self.get_view(number), self.matches.known[number].clone());
        let list_matches = |known: &mut KnownMatches, count| {
            let filter = DocumentFilter::accept_all(view);
            // A canceled search discards its result.
            let _ = with_scratch(|it| self.list_matches(number, filter, (known, count), it));
        };
        if self.listed[number].get().is_none() {
            list_matches(&mut known, MIN_SAMPLE_LENGTH);
            let match_count = known.ordinals.len() as u64 * u64::from(view.document_count())
                / u64::from(known.scanned_end.max(1));
            if known.scanned_end < view.document_count() && is_many(match_count) {
                return Some(match_count);
            }
            list_matches(&mut known, usize::MAX);
        }
        Some(self.listed[number].get_or_init(|| known).ordinals.len() as u64)
    }

    pub(super) fn get_listed(&self, number: usize) -> Option<&[u32]> {
        Some(&self.listed[number].get()?.ordinals)
    }

    fn remove_negated(
        &self,
        number: usize,
        mut documents: Bitmap,
        scratch: &mut Scratch,
    ) -> Bitmap {
        let set = &self.matches.sets[number];
        let negated = set.collect_negated();
        let count = negated.document_count;
        documents.andnot_inplace(&collect_bitmap(
            set.view,
            Condition::from_union(negated),
            count,
            scratch,
        ));
        documents
    }

    /// Continues `known` with the matches of segment `number` that pass `filter`, until it has
    /// `min_count` or all.
    fn list_matches(
        &self,
        number: usize,
        filter: DocumentFilter<'_>,
        (known, min_count): (&mut KnownMatches, usize),
        scratch: &mut Scratch,
    ) -> Result<(), WorkError> {
        if known.ordinals.len() < min_count && known.scanned_end < filter.segment_length {
            let condition = self.matches.rule.build_condition(&self.matches.sets[number]);
            let mut scan = MatchScan::new(condition, filter, known.scanned_end);
            while known.ordinals.len() < min_count
                && scan.advance(min_count - known.ordinals.len(), &mut known.ordinals, scratch)
            {
                self.work.check_cancellation()?;
            }
            known.scanned_end = scan.next_ordinal;
        }
        Ok(())
    }

    /// Returns the first hits and the total.
    pub fn rank(&self, page: &PageRequest<'_>) -> Result<Ranking<'a>, ApiError> {
        let settings = self.index.settings();
        let rules = RuleSet::new(settings, page, self.excluded, self.matches.query.term_count > 0);
        let scores = ScoreModel {
            settings,
            query: self.matches.query.clone(),
            category_terms: self.matches.category_terms,
            rules,
        };
        let is_acceptable = |cost: Cost| {
            page.score_threshold.is_none_or(|threshold| scores.get_score(cost) >= threshold)
        };
        // Only ranking tells whether a document reaches the threshold.
        let ranked_page = match page.score_threshold {
            Some(_) => PageRequest {
                hit_count: page.hit_count.max(page.max_total_hits),
                max_total_hits: 0,
                ..*page
            },
            None => *page,
        };
        let mut collector = Collector::new(&scores.rules, ranked_page.hit_count, &is_acceptable);
        let match_count =
            WORKSPACE.with_borrow_mut(|workspace| match self.matches.query.term_count {
                0 => Ok(self.collect_all_documents(
                    &ranked_page,
                    &mut collector,
                    &mut workspace.scratch,
                )),
                _ => self.collect_matches(&ranked_page, &scores.rules, &mut collector, workspace),
            })?;
        let mut hits = collector.into_hits();
        let total_hits = page.score_threshold.map_or(match_count, |_| hits.len());
        hits.truncate(page.hit_count);
        Ok(Ranking {
            hits,
            total_hits: total_hits.min(page.max_total_hits),
            degraded: self.matches.query.is_degraded,
            scores,
        })
    }

    /// Counts first. If that lists all matches of a segment, ranking needs no second intersection.
    fn collect_matches(
        &self,
        page: &PageRequest<'_>,
        rules: &RuleSet,
        collector: &mut Collector<'a, '_>,
        Workspace { scratch, scorer }: &mut Workspace,
    ) -> Result<usize, WorkError> {
        let (mut total, mut listed) = (0, Vec::with_capacity(self.matches.sets.len()));
        for (number, set) in self.matches.sets.iter().enumerate() {
            let filter =
                DocumentFilter::new(set.view, page.filters.map(|filters| &filters[number]));
            let mut known =
                self.listed[number].get().unwrap_or(&self.matches.known[number]).clone();
            filter.retain_matches(&mut known.ordinals, scratch);
            self.list_matches(
                number,
                filter,
                (&mut known, page.max_total_hits.saturating_sub(total)),
                scratch,
            )?;
            total += known.ordinals.len();
            listed.push((filter, known));
        }
        let scanned_count: f32 = listed.iter().map(|(_, known)| known.scanned_end as f32).sum();
        let density = (scanned_count > 0.0).then(|| (total as f32).max(0.5) / scanned_count);
        let mut segments = Vec::with_capacity(listed.len());
        for (number, (set, (filter, known))) in self.matches.sets.iter().zip(listed).enumerate() {
            let has_no_match =
                known.ordinals.is_empty() && known.scanned_end == set.view.document_count();
            if page.hit_count == 0
                || filter.document_count == 0
                || set.sources.is_empty()
                || has_no_match
            {
                continue;
            }
            let mut complete = self.matches.complete.as_ref().map(|it| it[number].ordinals.clone());
            complete.iter_mut().for_each(|ordinals| filter.retain_matches(ordinals, scratch));
            let (segment, criteria) = (
                collector.open_segment(number, set.view),
                Criteria::new(&self.matches, set, rules),
            );
            segments.push(SegmentMatches { segment, criteria, filter, known, complete });
        }
        collect_hits(
            &segments,
            (self.matches.rule, density),
            collector,
            (&self.work, scorer, scratch),
        )?;
        Ok(total)
    }

    /// Ranks a search without terms.
    fn collect_all_documents(
        &self,
        page: &PageRequest<'_>,
        collector: &mut Collector<'a, '_>,
        scratch: &mut Scratch,
    ) -> usize {
        let mut total = 0;
        for (number, view) in self.index.segments().iter().enumerate() {
            let filter = page.filters.map(|filters| &filters[number]);
            let documents = match filter {
                Some(SplitFilter { documents: Selection::Bitmap(documents), deferred: None })
                    if !self.has_terms() =>
                {
                    &**documents
                }
                None if !self.has_terms() => view.live(),
                _ => {
                    let documents =
                        DocumentFilter::new(view, filter).select_documents(view, view.live());
                    &self.remove_negated(number, documents, scratch)
                }
            };
            total += documents.cardinality() as usize;
            if page.hit_count > 0 {
                let segment = collector.open_segment(number, view);
                let criteria =
                    Vec::from_iter(segment.sort_fields.iter().zip(collector.iterate_directions()));
                for ordinal in select_top_documents(&criteria, documents, page.hit_count).iter() {
                    if !collector.offer_document(&segment, ordinal, 0) && criteria.is_empty() {
                        break;
                    }
                }
            }
        }
        total
    }
}

/// The roles of the segment's fields, without those that `request` may not or does not search.
fn select_roles(
    index: &IndexView,
    view: &SegmentView,
    request: &TextRequest<'_>,
) -> Arc<[AttributeRole]> {
    let (roles, excluded) = (index.get_text_roles(view), &request.restrictions.excluded);
    if request.attributes_to_search_on.is_none() && excluded.is_empty() {
        return roles;
    }
    let fields = roles.iter().zip(view.text().get_fields());
    fields
        .map(|(&role, field)| AttributeRole {
            is_searched: role.is_searched && is_searched(&field.name, request),
            ..role
        })
        .collect()
}

/// A field that stands for many keys is searched if any of them is requested, unless any is excluded.
fn is_searched(name: &str, request: &TextRequest<'_>) -> bool {
    let (excluded, parent) = (&request.restrictions.excluded, name.strip_suffix(ANY_KEY_SUFFIX));
    let is_selected = |pattern: &String| {
        is_path_within(name, pattern)
            || matches_attribute_pattern(name, pattern)
            || parent.is_some_and(|parent| is_path_within(pattern, parent))
    };
    request.attributes_to_search_on.is_none_or(|patterns| patterns.iter().any(is_selected))
        && !excluded.contains(name)
        && !parent.is_some_and(|parent| excluded.may_contain_nested(parent))
}
