//! One query text in one index, ready to be counted and ranked under any filter and sort order.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_index::analysis::{ANY_KEY_SUFFIX, AttributeRole, Language, is_title_attribute};
use lockstep_index::columns::{TextMatches, select_top_documents};
use lockstep_index::filter::{Selection, SplitFilter};
use lockstep_index::text::Field;
use lockstep_index::{IndexView, Locale, SegmentView, is_path_within};
use lockstep_types::{ApiError, WorkContext, WorkError};

use super::collect::collector::Collector;
use super::collect::scoring::Scorer;
use super::collect::top_k::{SegmentMatches, collect_hits};
use super::plan::broad_matches::SegmentText;
use super::plan::decisions::Decider;
use super::plan::match_list::MatchList;
use super::plan::match_set::MatchSet;
use super::plan::nested_scalars::{
    NestedScalarFilter, RoleFinder, may_select_nested, selects_path,
};
use super::plan::sources::SourceSet;
use super::scan::filter::DocumentFilter;
use super::scan::union::{Scratch, with_scratch};
use super::score::criteria::Criteria;
use super::score::rules::{Cost, PageRequest, RuleSet};
use super::score::scores::ScoreModel;
use super::{MatchingStrategy, Ranking, check_searchable};
use crate::query::{QueryOptions, QueryText};
use crate::request::{ExcludedAttributes, Restrictions};

/// The work budget is counted in words looked up times live documents. A core reads about this many
/// in a millisecond if every word occurs in every document.
const WORK_PER_MILLISECOND: u64 = 1_000_000;
const DEFAULT_SEARCH_CUTOFF_MS: u64 = 1500;
const MIN_WORD_BUDGET: u64 = 32;
const MAX_WORD_BUDGET: u64 = 4096;

thread_local!(static SCORER: RefCell<Scorer> = RefCell::default());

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
    restrictions: &'a Restrictions,
    list: Rc<MatchList<'a>>,
}

impl<'a> TextSearch<'a> {
    pub(crate) fn new(
        index: &'a IndexView,
        request: &TextRequest<'a>,
        decider: &Decider,
        work: &WorkContext,
    ) -> Result<Self, ApiError> {
        let (settings, restrictions @ Restrictions { filter: tenant_filter, .. }) =
            (index.settings(), request.restrictions);
        check_searchable(settings, request.attributes_to_search_on.unwrap_or_default())?;
        let document_count = index.get_global_totals().document_count;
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
            word_budget: (work_budget / document_count.max(1))
                .clamp(MIN_WORD_BUDGET, MAX_WORD_BUDGET) as usize,
        };
        // A space in `nonSeparatorTokens` would make a word of a blank query.
        let has_text = !request.query.trim().is_empty();
        let text = QueryText::parse(if has_text { request.query } else { "" }, options);
        let request_copy = *request;
        let find_role: RoleFinder<'a> = Rc::new(move |name| {
            let role = AttributeRole::new(settings, name, 0);
            AttributeRole {
                is_searched: role.is_searched
                    && is_searched(name, &request_copy, may_select_nested),
                ..role
            }
        });
        let nested_scalars = Rc::new(NestedScalarFilter::new(
            index,
            request.attributes_to_search_on,
            find_role,
            decider,
            work,
        ));
        let ignores_title_lengths =
            has_text && may_exclude_title(index, request.restrictions.get_unsearched());
        let create_set = |view| {
            let mut set = SourceSet::new(view, Arc::default(), nested_scalars.clone());
            if has_text {
                set.roles = select_roles(index, view, request);
                set.data_key_roles = select_data_key_roles(index, view, request);
            }
            if ignores_title_lengths {
                set.ignore_title_lengths();
            }
            set
        };
        let tenant_filters = tenant_filter.as_ref().filter(|_| has_text).map(|filter| {
            Vec::from_iter(
                index.segments().iter().map(|view| filter.bind_segment(view).evaluate_selective()),
            )
        });
        let sets = index.segments().iter().map(create_set).collect();
        let mut matches = with_scratch(|scratch| {
            MatchSet::new(
                &text,
                request.matching_strategy,
                sets,
                tenant_filters.as_deref(),
                (decider, document_count),
                (work, scratch),
            )
        })?;
        if nested_scalars.finish()? {
            Rc::make_mut(&mut matches.query).is_degraded = true;
        }
        decider.finish_plan();
        Ok(Self { index, restrictions, list: MatchList::new(matches, work).into() })
    }

    /// Whether the text restricts the documents, by a term or a negation.
    pub fn has_terms(&self) -> bool {
        !self.list.matches.query.alternatives.is_empty()
    }

    /// Whether words were left out because of a limit.
    pub fn is_degraded(&self) -> bool {
        self.list.matches.query.is_degraded
    }

    /// The matches in segment `number`. They include deleted documents and those of other tenants.
    pub fn open_matches(&self, number: usize, id: usize) -> Rc<dyn TextMatches + 'a> {
        Rc::new(SegmentText::new(self.list.clone(), number, id))
    }

    fn create_score_model(&self, page: &PageRequest<'_>) -> ScoreModel<'a> {
        let (settings, MatchSet { query, category_terms, .. }) =
            (self.index.settings(), &self.list.matches);
        let rules =
            RuleSet::new(settings, page, &self.restrictions.get_unreadable(), query.term_count > 0);
        ScoreModel { settings, query: query.clone(), category_terms: *category_terms, rules }
    }

    /// Returns for each segment the matches that pass the filters and the score threshold of `page`.
    pub fn select_acceptable(&self, page: &PageRequest<'_>) -> Result<Vec<Bitmap>, ApiError> {
        let scores = self.create_score_model(page);
        let is_acceptable =
            |cost| page.score_threshold.is_none_or(|it| scores.get_score(cost) >= it);
        let mut collector =
            Collector::for_selection(&scores.rules, self.index.segments(), &is_acceptable);
        let hit_count = self.index.document_count() as usize;
        let page = PageRequest { hit_count, max_total_hits: 0, ..*page };
        self.collect_documents(&page, &scores.rules, &mut collector)?;
        Ok(collector.into_selections())
    }

    /// Returns the number of matches, which is exact up to `page.max_total_hits`.
    fn collect_documents(
        &self,
        page: &PageRequest<'_>,
        rules: &RuleSet,
        collector: &mut Collector<'a, '_>,
    ) -> Result<usize, WorkError> {
        with_scratch(|scratch| match self.list.matches.query.term_count {
            0 => Ok(self.collect_all_documents(page, collector, scratch)),
            _ => self.collect_matches(page, rules, collector, scratch),
        })
    }

    /// Returns the first hits and the total.
    pub fn rank(&self, page: &PageRequest<'_>) -> Result<Ranking<'a>, ApiError> {
        let scores = self.create_score_model(page);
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
        collector.matches = page.matches;
        let match_count = self.collect_documents(&ranked_page, &scores.rules, &mut collector)?;
        let mut hits = collector.into_hits();
        let total_hits = page.score_threshold.map_or(match_count, |_| hits.len());
        hits.truncate(page.hit_count);
        Ok(Ranking {
            hits,
            total_hits: total_hits.min(page.max_total_hits),
            degraded: self.list.matches.query.is_degraded,
            effects: Default::default(),
            scores,
        })
    }

    /// Ranks `documents`, each a segment number and an ordinal, under a text without terms. The
    /// result has no total.
    pub fn order_documents(
        &self,
        page: &PageRequest<'_>,
        documents: &[(usize, u32)],
    ) -> Ranking<'a> {
        let scores = self.create_score_model(page);
        let is_acceptable = page.score_threshold.is_none_or(|it| scores.get_score(0) >= it);
        let collector = Collector::new(&scores.rules, 0, &|_| true);
        let mut segments = Vec::from_iter(self.index.segments().iter().map(|_| None));
        let create_hit = |&(number, ordinal): &(usize, u32)| {
            let open_segment = || collector.open_segment(number, &self.index.segments()[number]);
            let segment = segments[number].get_or_insert_with(open_segment);
            collector.create_hit(segment, (0, ordinal), Vec::new())
        };
        let mut hits = Vec::from_iter(documents.iter().filter(|_| is_acceptable).map(create_hit));
        hits.sort_unstable();
        let degraded = self.is_degraded();
        Ranking { hits, total_hits: 0, degraded, effects: Default::default(), scores }
    }

    /// Counts first. If that lists all matches of a segment, ranking needs no second intersection.
    fn collect_matches(
        &self,
        page: &PageRequest<'_>,
        rules: &RuleSet,
        collector: &mut Collector<'a, '_>,
        scratch: &mut Scratch,
    ) -> Result<usize, WorkError> {
        let (mut total, mut listed) = (0, Vec::with_capacity(self.list.matches.sets.len()));
        for (number, set) in self.list.matches.sets.iter().enumerate() {
            let filter =
                DocumentFilter::new(set.view, page.filters.map(|filters| &filters[number]));
            let mut known = self.list.get_known(number).clone();
            filter.retain_matches(&mut known.ordinals, scratch);
            self.list.list_matches(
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
        for (number, (set, (filter, known))) in
            self.list.matches.sets.iter().zip(listed).enumerate()
        {
            let has_no_match =
                known.ordinals.is_empty() && known.scanned_end == set.view.document_count();
            if page.hit_count == 0
                || filter.document_count == 0
                || set.sources.is_empty()
                || has_no_match
            {
                continue;
            }
            let mut complete =
                self.list.matches.complete.as_ref().map(|it| it[number].ordinals.clone());
            complete.iter_mut().for_each(|ordinals| filter.retain_matches(ordinals, scratch));
            let (segment, criteria) = (
                collector.open_segment(number, set.view),
                Criteria::new(&self.list.matches, set, rules),
            );
            segments.push(SegmentMatches { segment, criteria, filter, known, complete });
        }
        SCORER.with_borrow_mut(|scorer| {
            collect_hits(
                &segments,
                (self.list.matches.rule, density),
                collector,
                (&self.list.work, scorer, scratch),
            )
        })?;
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
                    &self.list.remove_negated(number, documents, scratch)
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

/// Whether `excluded` may hide a title, whose length the other titles of its document share. It reads
/// no segment, because their fields include those of deleted documents and so differ between replicas.
fn may_exclude_title(index: &IndexView, excluded: &ExcludedAttributes) -> bool {
    let settings = index.settings();
    let may_exclude = |path: &str| excluded.contains(path) || excluded.may_contain_nested(path);
    let paths = index.field_distribution().keys().chain(&settings.searchable_attributes);
    !excluded.is_empty()
        && (paths.filter(|path| *path != "*" && may_exclude(path)))
            .flat_map(|path| ["", ".name", ".title"].map(|key| [path, key].concat()))
            .any(|path| may_exclude(&path) && is_title_attribute(settings, &path))
}

/// The roles of the segment's fields, without those that `request` may not or does not search.
fn select_roles(
    index: &IndexView,
    view: &SegmentView,
    request: &TextRequest<'_>,
) -> Arc<[AttributeRole]> {
    let (roles, excluded) = (index.get_text_roles(view), request.restrictions.get_unsearched());
    if request.attributes_to_search_on.is_none() && excluded.is_empty() {
        return roles;
    }
    let fields = roles.iter().zip(view.text().get_fields());
    fields
        .map(|(&role, field)| AttributeRole {
            is_searched: role.is_searched && is_searched(&field.name, request, is_path_within),
            ..role
        })
        .collect()
}

/// Like [`select_roles`], but only those fields are searched in which a leading `*` may select some of
/// the keys that they stand for. Returns `None` if there is no such field.
fn select_data_key_roles(
    index: &IndexView,
    view: &SegmentView,
    request: &TextRequest<'_>,
) -> Option<Arc<[AttributeRole]>> {
    request.attributes_to_search_on?.iter().find(|pattern| pattern.starts_with('*'))?;
    let restrict_role = |(&role, field): (&AttributeRole, &Field)| AttributeRole {
        is_searched: role.is_searched
            && field.name.ends_with(ANY_KEY_SUFFIX)
            && is_searched(&field.name, request, may_select_nested)
            && !is_searched(&field.name, request, is_path_within),
        ..role
    };
    let roles: Arc<[_]> = index
        .get_text_roles(view)
        .iter()
        .zip(view.text().get_fields())
        .map(restrict_role)
        .collect();
    roles.iter().any(|role| role.is_searched).then_some(roles)
}

/// A field that stands for many keys is searched if any of them is requested, unless any is excluded.
/// `may_select` tells whether a pattern requests keys of a parent.
fn is_searched(name: &str, request: &TextRequest<'_>, may_select: fn(&str, &str) -> bool) -> bool {
    let parent = name.strip_suffix(ANY_KEY_SUFFIX);
    let is_selected = |pattern: &String| {
        selects_path(pattern, name) || parent.is_some_and(|parent| may_select(pattern, parent))
    };
    request.attributes_to_search_on.is_none_or(|patterns| patterns.iter().any(is_selected))
        && !request.restrictions.get_unsearched().contains_field(name)
}
