//! Executes one search: validation, filtering, ranking, facets and the response.

use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;
use lockstep_index::columns::TopSelection;
use lockstep_index::filter::{Filter, SplitFilter, describe_filterable_attributes};
use lockstep_index::{IndexView, RankingRule, SegmentView, Settings, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::SearchRequest;
use crate::facets::{Facets, is_filterable, resolve_facet_paths};
use crate::hits::HitWriter;
use crate::json::{write_member, write_processing_time};
use crate::ranking::{Ranking, RankingRequest, SortCriterion, rank_documents};
use crate::request::Pagination;

/// What the operator's log of slow and empty searches needs to know about one query.
#[derive(Clone, Copy, Debug)]
pub struct SearchSummary {
    pub total_hits: usize,
    pub duration: std::time::Duration,
}

/// Appends the response of a search to `output`.
pub fn execute_search(
    version: &Version,
    index_uid: &str,
    request: &SearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<SearchSummary, ApiError> {
    work.check_cancellation()?;
    let start_time = Instant::now();
    let index = version.get_index(index_uid)?;
    let facet_paths = request
        .facets
        .as_deref()
        .map(|patterns| resolve_facet_paths(index, patterns))
        .transpose()?;
    let scope = RankingScope {
        hit_range: request.pagination.get_hit_range(index.settings().pagination.max_total_hits),
        exhaustive_total: request.pagination.is_numbered(),
        needs_candidates: facet_paths.as_ref().is_some_and(|paths| !paths.is_empty()),
        distinct: request.distinct.as_deref(),
    };
    let ranking = rank_request(index, index_uid, request, scope)?;

    output.extend_from_slice(br#"{"hits":["#);
    let mut hit_writer = HitWriter::new(index, &ranking, &request.hit_options);
    for hits in ranking.hits.chunks(SegmentView::PREFETCH_BATCH_LENGTH) {
        SegmentView::prefetch_documents(
            hits.iter().map(|hit| (&index.segments()[hit.segment], hit.ordinal)),
        );
        hits.iter().try_for_each(|hit| hit_writer.write_hit(hit, output))?;
    }
    output.push(b']');
    write_member(output, "query", &request.query);
    write_pagination(request.pagination, ranking.total_hits, output);
    if let Some(paths) = facet_paths {
        let facets = Facets::compute(
            index,
            paths,
            ranking.candidates.as_deref().unwrap_or_default(),
            request.filter.as_ref(),
        );
        facets.write_members("facetDistribution", "facetStats", output);
    }
    finish_response(start_time, ranking.degraded, output);
    Ok(SearchSummary { total_hits: ranking.total_hits, duration: start_time.elapsed() })
}

/// What the caller needs from a ranking.
pub(crate) struct RankingScope<'a> {
    pub hit_range: Range<usize>,
    pub exhaustive_total: bool,
    pub needs_candidates: bool,
    /// Overrides the index's `distinctAttribute`.
    pub distinct: Option<&'a str>,
}

/// Validates `request` against the settings of `index`, applies its filter and ranks the matches.
pub(crate) fn rank_request<'a>(
    index: &'a IndexView,
    index_uid: &str,
    request: &'a SearchRequest,
    scope: RankingScope<'a>,
) -> Result<Ranking<'a>, ApiError> {
    let settings = index.settings();
    let add_index_context = |error| add_context(error, &format!("Index `{index_uid}`"));
    validate_request(settings, request, scope.distinct).map_err(add_index_context)?;

    let distinct =
        scope.distinct.or(request.restrictions.excluded.get_distinct_attribute(settings));
    let is_listing = request.query.trim().is_empty()
        && !scope.needs_candidates
        && distinct.is_none()
        && request.score_threshold.is_none();
    let (filters, total_hits) = match &request.filter {
        Some(filter) if is_listing => {
            let (filters, total_hits) =
                filter_listing(index, filter, &request.sort, scope.hit_range.end);
            (Some(filters), Some(total_hits))
        }
        Some(filter) => {
            let segments = index.segments().iter();
            (
                Some(
                    segments
                        .map(|segment| filter.bind_segment(segment).evaluate_selective())
                        .collect(),
                ),
                None,
            )
        }
        None => (None, None),
    };
    let ranking_request = RankingRequest {
        query: &request.query,
        matching_strategy: request.matching_strategy,
        attributes_to_search_on: request.attributes_to_search_on.as_deref(),
        filters: filters.as_deref(),
        sort: &request.sort,
        distinct,
        score_threshold: request.score_threshold,
        offset: scope.hit_range.start,
        limit: scope.hit_range.len(),
        max_total_hits: settings.pagination.max_total_hits,
        exhaustive_total: scope.exhaustive_total,
        needs_candidates: scope.needs_candidates,
    };
    let mut ranking = rank_documents(index, &ranking_request).map_err(add_index_context)?;
    ranking.total_hits = total_hits.unwrap_or(ranking.total_hits);
    Ok(ranking)
}

/// Evaluates the filter of a search without words only as far as the response needs. Returns, for
/// each segment, matches that include its first `hit_count`, and the capped total of all matches.
fn filter_listing(
    index: &IndexView,
    filter: &Filter,
    sort: &[SortCriterion],
    hit_count: usize,
) -> (Vec<SplitFilter<'static>>, usize) {
    let settings = index.settings();
    let max_total_hits = settings.pagination.max_total_hits;
    let rules = &settings.ranking_rules;
    let first_custom_rule = rules.iter().position(|rule| rule.attribute().is_some());
    let is_sort_first =
        rules[..first_custom_rule.unwrap_or(rules.len())].contains(&RankingRule::Sort);

    let mut selection = sort.first().filter(|_| is_sort_first).map(|criterion| {
        let keep_ties = sort.len() > 1 || first_custom_rule.is_some();
        (&criterion.field, TopSelection::new(hit_count, criterion.get_direction(), keep_ties))
    });
    let mut total_hits = 0;
    let filters = (index.segments().iter())
        .map(|segment| {
            let filter = filter.bind_segment(segment);
            let uncounted = max_total_hits.saturating_sub(total_hits);
            let top = selection
                .as_mut()
                .and_then(|(path, selection)| filter.traverse_top(path, selection));
            let counted = match top {
                Some(_) => filter.evaluate_prefix(uncounted),
                None if sort.is_empty() && first_custom_rule.is_none() => {
                    filter.evaluate_prefix(uncounted.max(hit_count))
                }
                None => filter.evaluate(),
            };
            total_hits += counted.cardinality() as usize;
            top.unwrap_or(counted).into()
        })
        .collect();
    (filters, total_hits.min(max_total_hits))
}

fn validate_request(
    settings: &Settings,
    request: &SearchRequest,
    distinct: Option<&str>,
) -> Result<(), ApiError> {
    if let Some(filter) = &request.filter {
        filter.validate(settings, ErrorCode::InvalidSearchFilter)?;
    }
    if !request.sort.is_empty() && !settings.ranking_rules.contains(&RankingRule::Sort) {
        let message = "You must specify where `sort` is listed in the rankingRules setting to use \
                       the sort parameter at search time.";
        return Err(ApiError::new(ErrorCode::InvalidSearchSort, message));
    }
    check_sortable(settings, &request.sort, ErrorCode::InvalidSearchSort)?;
    if let Some(path) = distinct.filter(|path| !is_filterable(settings, path)) {
        let message = format!(
            "Attribute `{path}` is not filterable and thus, cannot be used as distinct attribute. {}",
            describe_filterable_attributes(settings)
        );
        return Err(ApiError::new(ErrorCode::InvalidSearchDistinct, message));
    }
    Ok(())
}

pub(crate) fn check_sortable(
    settings: &Settings,
    criteria: &[SortCriterion],
    error_code: ErrorCode,
) -> Result<(), ApiError> {
    let Some(criterion) = criteria.iter().find(|criterion| !settings.is_sortable(&criterion.field))
    else {
        return Ok(());
    };
    let available = if settings.sortable_attributes.is_empty() {
        "This index does not have configured sortable attributes.".to_owned()
    } else {
        format!(
            "Available sortable attributes are: `{}`.",
            settings.sortable_attributes.iter().join(", ")
        )
    };
    Err(ApiError::new(
        error_code,
        format!("Attribute `{}` is not sortable. {available}", criterion.field),
    ))
}

pub(crate) fn add_context(error: ApiError, context: &str) -> ApiError {
    ApiError::new(error.code, format!("{context}: {}", error.message))
}

pub(crate) fn write_pagination(pagination: Pagination, total_hits: usize, output: &mut Vec<u8>) {
    let page_size = pagination.get_page_size();
    if pagination.is_numbered() {
        write_member(output, "hitsPerPage", &page_size);
        write_member(output, "page", &pagination.page.unwrap_or(1));
        write_member(
            output,
            "totalPages",
            &if page_size == 0 { 0 } else { total_hits.div_ceil(page_size) },
        );
        write_member(output, "totalHits", &total_hits);
    } else {
        write_member(output, "limit", &page_size);
        write_member(output, "offset", &pagination.offset.unwrap_or(0));
        write_member(output, "estimatedTotalHits", &total_hits);
    }
}

pub(crate) fn finish_response(start_time: Instant, is_degraded: bool, output: &mut Vec<u8>) {
    if is_degraded {
        write_member(output, "degraded", &true);
    }
    write_processing_time(output, start_time);
    output.push(b'}');
}
