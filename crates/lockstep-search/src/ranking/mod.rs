//! Ranks the documents of an index under Meilisearch's ranking rules.
//!
//! Every document has a cost that packs its penalties under all text rules (`rules`, `scorer`).
//! A search keeps the best documents in a heap (`collector`) while it scans posting lists in
//! ordinal order (`scan`). The heap's worst cost tells the `planner` which lists a better document
//! must occur in, and ends the scan when no list can hold one (`top_k`). Documents that match fewer
//! terms or need typos are looked for in later passes, and only if the heap can still accept them
//! (`searcher`, `expansion`). The long lists that searches use most are read from bitsets (`dense`).
//!
//! A cost depends on the document, the query and the live documents, and ties follow the sequence
//! number, so answers do not depend on the segment layout (I14).

mod batch;
mod candidates;
mod clauses;
mod collector;
mod dense;
mod distinct;
mod expansion;
mod join;
mod phrases;
mod planner;
mod positions;
mod proximity;
mod rare_phrases;
mod rules;
mod scan;
mod scorer;
mod scores;
mod searcher;
mod sources;
mod top_k;

use std::cell::Cell;

pub use candidates::SegmentCandidates;
use collector::Collector;
use croaring::Bitmap;
use distinct::DistinctFilter;
use itertools::Itertools;
use lockstep_index::columns::{SortDirection, SortKey};
use lockstep_index::filter::SplitFilter;
use lockstep_index::{IndexView, Settings, is_path_within, matches_attribute_pattern};
use lockstep_types::{ApiError, ErrorCode};
use rules::{Cost, RuleSet};
pub use scores::RuleScore;
use scores::ScoreModel;
use searcher::Searcher;
use top_k::Workspace;

use crate::query::{Matcher, Query, TermMask};

/// The work budget is counted in words looked up times live documents. A core reads about this many
/// in a millisecond if every word occurs in every document.
const WORK_PER_MILLISECOND: u64 = 1_000_000;
const DEFAULT_SEARCH_CUTOFF_MS: u64 = 1500;
const MIN_WORD_BUDGET: u64 = 32;
const MAX_WORD_BUDGET: u64 = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MatchingStrategy {
    /// Drops words from the end of the query.
    #[default]
    Last,
    All,
    /// Drops the words that match the most documents first.
    Frequency,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SortCriterion {
    pub field: String,
    pub descending: bool,
}

impl SortCriterion {
    pub fn get_direction(&self) -> SortDirection {
        if self.descending { SortDirection::Descending } else { SortDirection::Ascending }
    }
}

pub struct RankingRequest<'a> {
    pub query: &'a str,
    pub matching_strategy: MatchingStrategy,
    pub attributes_to_search_on: Option<&'a [String]>,
    /// For each segment, the live documents that pass the filter.
    pub filters: Option<&'a [SplitFilter<'a>]>,
    pub sort: &'a [SortCriterion],
    /// Its element conditions select the values that sort rules compare.
    pub element_filter: Option<&'a lockstep_index::filter::Filter>,
    pub distinct: Option<&'a str>,
    pub score_threshold: Option<f64>,
    pub offset: usize,
    pub limit: usize,
    pub max_total_hits: usize,
    /// With `distinct`, removes all duplicates from the total and the candidates, instead of only
    /// those of the ranked hits.
    pub exhaustive_total: bool,
    pub needs_candidates: bool,
}

/// Ordered by rank within one search: smaller is earlier.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RankedHit<'a> {
    /// For each sort rule, the cost under the text rules before it, and the sort key.
    sort_keys: Vec<(Cost, SortKey<'a>)>,
    cost: Cost,
    sequence: u64,
    pub segment: usize,
    pub ordinal: u32,
}

pub struct Ranking<'a> {
    pub hits: Vec<RankedHit<'a>>,
    /// At most `max_total_hits`.
    pub total_hits: usize,
    /// For each segment, if `needs_candidates` was set.
    pub candidates: Option<Vec<SegmentCandidates>>,
    /// Part of the query was ignored because it exceeds the work budget.
    pub degraded: bool,
    index: &'a IndexView,
    query: Query,
    rules: RuleSet,
    term_sets: Vec<TermMask>,
}

impl<'a> Ranking<'a> {
    fn get_score_model(&self) -> ScoreModel<'_> {
        ScoreModel {
            settings: self.index.settings(),
            query: &self.query,
            rules: &self.rules,
            term_sets: &self.term_sets,
        }
    }

    /// The `_rankingScore` of `hit`, from 0 to 1.
    pub fn get_score(&self, hit: &RankedHit<'_>) -> f64 {
        self.get_score_model().get_score(hit.cost)
    }

    /// The values by which `hit` compares with the hits of other searches, in order of precedence.
    pub fn get_rule_scores(&self, hit: &RankedHit<'a>) -> Vec<RuleScore<'a>> {
        self.get_score_model().get_rule_scores(hit)
    }

    pub fn render_score_details(&self, hit: &RankedHit<'_>) -> serde_json::Value {
        self.get_score_model().render_details(hit)
    }

    pub fn create_matcher(&self) -> Matcher<'_> {
        Matcher::new(&self.query, self.index.settings(), self.index.tokenizer())
    }
}

pub fn rank_documents<'a>(
    index: &'a IndexView,
    request: &RankingRequest<'_>,
) -> Result<Ranking<'a>, ApiError> {
    thread_local!(static WORKSPACE: Cell<Option<Workspace>> = const { Cell::new(None) });

    let settings = index.settings();
    check_searchable(settings, request.attributes_to_search_on.unwrap_or_default())?;
    let work_budget = settings
        .search_cutoff_ms
        .unwrap_or(DEFAULT_SEARCH_CUTOFF_MS)
        .saturating_mul(WORK_PER_MILLISECOND);
    let word_budget =
        (work_budget / index.document_count().max(1)).clamp(MIN_WORD_BUDGET, MAX_WORD_BUDGET);
    let query = Query::parse(
        request.query,
        settings,
        index.tokenizer(),
        index.synonyms(),
        word_budget as usize,
    );
    let rules = RuleSet::new(settings, request, query.term_count > 0);

    let mut workspace = WORKSPACE.take().unwrap_or_default();
    let mut searcher = Searcher::new(index, request, &query, &rules, &mut workspace);
    let term_sets = searcher.term_sets.clone();
    let model = ScoreModel { settings, query: &query, rules: &rules, term_sets: &term_sets };
    let is_acceptable =
        |cost| request.score_threshold.is_none_or(|threshold| model.get_score(cost) >= threshold);
    let (mut hits, total_hits, candidates) = run_search(&mut searcher, request, &is_acceptable);
    drop(searcher);
    WORKSPACE.set(Some(workspace));

    hits.drain(..request.offset.min(hits.len()));
    hits.truncate(request.limit);
    let (total_hits, candidates) =
        (total_hits.min(request.max_total_hits), candidates.filter(|_| request.needs_candidates));
    Ok(Ranking {
        hits,
        total_hits,
        candidates,
        degraded: query.is_degraded,
        index,
        query,
        rules,
        term_sets,
    })
}

/// Returns the hits from the first on, the total, and the candidates if they were computed.
fn run_search<'a>(
    searcher: &mut Searcher<'a, '_>,
    request: &RankingRequest<'_>,
    is_acceptable: &dyn Fn(Cost) -> bool,
) -> (Vec<RankedHit<'a>>, usize, Option<Vec<SegmentCandidates>>) {
    // Only ranking tells whether a document reaches the threshold.
    let hit_count = match request.score_threshold {
        None => request.offset.saturating_add(request.limit),
        Some(_) if request.needs_candidates => usize::MAX,
        Some(_) => request.offset.saturating_add(request.limit).max(request.max_total_hits),
    };
    let is_complete =
        |hits: &[RankedHit<'_>]| hits.len() < hit_count || request.score_threshold.is_some();
    let count_candidates = |candidates: &[SegmentCandidates]| {
        candidates.iter().map(|segment| segment.count_documents() as usize).sum()
    };
    let mut hits = Vec::new();
    // The matching documents other than `hits`.
    let mut remaining = Vec::new();
    if let Some(attribute) = request.distinct {
        for (candidates, segment) in
            searcher.find_candidates().into_iter().zip(&mut searcher.segments)
        {
            segment.set_allowed_documents(candidates.into_documents());
        }
        let mut distinct = DistinctFilter::new(searcher.index, attribute);
        hits = distinct.collect_hits(searcher, hit_count, is_acceptable);
        if !is_complete(&hits) {
            remaining = searcher
                .segments
                .iter()
                .map(|segment| segment.get_filter().documents.clone())
                .collect();
            if request.exhaustive_total {
                let max_count =
                    if request.needs_candidates { usize::MAX } else { request.max_total_hits };
                remaining = distinct.select_remaining(searcher.index, &remaining, max_count);
            }
        }
    } else {
        let may_restrict = request.filters.is_some() && !request.needs_candidates;
        let known_total =
            may_restrict.then(|| searcher.restrict_to_candidates(request.max_total_hits)).flatten();
        if hit_count > 0 {
            let mut collector = Collector::new(searcher.rules, hit_count, is_acceptable);
            searcher.collect_hits(&mut collector);
            hits = collector.into_hits();
        }
        if !request.needs_candidates {
            let total_hits = if is_complete(&hits) {
                hits.len()
            } else {
                known_total.unwrap_or_else(|| searcher.count_candidates(request.max_total_hits))
            };
            return (hits, total_hits, None);
        } else if !is_complete(&hits) {
            let candidates = searcher.find_candidates();
            return (hits, count_candidates(&candidates), Some(candidates));
        }
    }
    remaining.resize_with(searcher.segments.len(), Bitmap::new);
    hits.iter().for_each(|hit| remaining[hit.segment].add(hit.ordinal));
    let candidates: Vec<_> = remaining
        .into_iter()
        .map(|documents| SegmentCandidates { documents, ..SegmentCandidates::default() })
        .collect();
    (hits, count_candidates(&candidates), Some(candidates))
}

fn check_searchable(settings: &Settings, patterns: &[String]) -> Result<(), ApiError> {
    let searchable = &settings.searchable_attributes;
    let is_valid = |pattern: &str| {
        pattern == "*"
            || settings.is_searchable(pattern)
            || searchable.iter().any(|attribute| {
                is_path_within(attribute, pattern) || matches_attribute_pattern(attribute, pattern)
            })
    };
    let Some(pattern) = patterns.iter().find(|pattern| !is_valid(pattern)) else { return Ok(()) };
    let (displayed, hidden): (Vec<_>, Vec<_>) =
        searchable.iter().partition(|path| is_displayed(settings, path));
    let hidden_note = if hidden.is_empty() { "" } else { ", <..hidden-attributes>" };
    let available = displayed.into_iter().sorted().join(", ");
    let message = format!(
        "Attribute `{pattern}` is not searchable. Available searchable attributes are: `{available}{hidden_note}`."
    );
    Err(ApiError::new(ErrorCode::InvalidSearchAttributesToSearchOn, message))
}

fn is_displayed(settings: &Settings, path: &str) -> bool {
    settings
        .displayed_attributes
        .iter()
        .any(|attribute| attribute == "*" || is_path_within(path, attribute))
}
