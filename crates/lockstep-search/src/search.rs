//! Executes one search: validation, filtering, ranking, facets and the response.

use std::time::Instant;

use itertools::Itertools;
use lockstep_index::filter::WorkScale;
use lockstep_index::filter::describe_filterable_attributes;
use lockstep_index::{IndexView, RankingRule, SegmentView, Settings, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::SearchRequest;
use crate::distinct::rank_distinct;
use crate::facet_paths::{is_filterable, resolve_facet_paths};
use crate::facets::{FacetCounter, FacetRequest, Facets};
use crate::hits::HitWriter;
use crate::json::{write_member, write_processing_time};
use crate::plan::{QueryResult, QueryScope, RequestContext, plan_query};
use crate::ranking::SortCriterion;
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
    write_search(&mut RequestContext::new(work), version, index_uid, request, output)
}

pub(crate) fn write_search<'a>(
    context: &mut RequestContext<'a>,
    version: &'a Version,
    index_uid: &str,
    request: &'a SearchRequest,
    output: &mut Vec<u8>,
) -> Result<SearchSummary, ApiError> {
    let start_time = Instant::now();
    let (index, work) = (version.get_index(index_uid)?, context.work);
    let facet_paths = (request.facets.as_deref())
        .map(|patterns| resolve_facet_paths(index, patterns, &request.restrictions, work))
        .transpose()?;
    let create_request = |path| FacetRequest::new(index, path, request.facet_order, None);
    let facets = facet_paths.map(|paths| Vec::from_iter(paths.into_iter().map(create_request)));
    let scope = QueryScope {
        hit_range: request.pagination.get_hit_range(index.settings().pagination.max_total_hits),
        needs_exact_total: request.pagination.is_numbered(),
        facets: facets.as_deref().filter(|facets| !facets.is_empty()),
        distinct: get_distinct_path(index, request, None),
    };
    let result = run_query(context, (index, index_uid), request, &scope)?;

    output.extend_from_slice(br#"{"hits":["#);
    if let Some(ranking) = &result.ranking {
        let mut hit_writer = HitWriter::new(index, ranking, &request.hit_options, work);
        for hits in ranking.hits.chunks(SegmentView::PREFETCH_BATCH_LENGTH) {
            work.check_cancellation()?;
            SegmentView::prefetch_documents(
                hits.iter().map(|hit| (&index.segments()[hit.segment], hit.ordinal)),
            );
            hits.iter().try_for_each(|hit| hit_writer.write_hit(hit, output))?;
        }
    }
    output.push(b']');
    write_member(output, "query", &request.query);
    write_pagination(request.pagination, result.total_hits, output);
    if let Some(facets) = &facets {
        let counter = FacetCounter::new(
            index,
            &result.matches,
            (request.filter.as_ref(), scope.distinct),
            work,
        );
        Facets::compute(&[counter], facets)?.write_members(
            "facetDistribution",
            "facetStats",
            output,
        );
        crate::response_size::check_response_size(output)?;
    }
    finish_response(start_time, result.is_degraded, output);
    Ok(SearchSummary { total_hits: result.total_hits, duration: start_time.elapsed() })
}

/// `federated` is the distinct attribute of a federation, which takes precedence.
pub(crate) fn get_distinct_path<'a>(
    index: &'a IndexView,
    request: &'a SearchRequest,
    federated: Option<&'a str>,
) -> Option<&'a str> {
    let default = request.restrictions.excluded.get_distinct_attribute(index.settings());
    federated.or(request.distinct.as_deref()).or(default)
}

/// Validates `request` against the settings of its index, and executes it.
pub(crate) fn run_query<'a>(
    context: &mut RequestContext<'a>,
    (index, index_uid): (&'a IndexView, &str),
    request: &'a SearchRequest,
    scope: &QueryScope<'a, '_>,
) -> Result<QueryResult<'a>, ApiError> {
    let settings = index.settings();
    let is_default =
        scope.distinct == settings.distinct_attribute.as_deref() && request.distinct.is_none();
    validate_request(settings, request, scope.distinct.filter(|_| !is_default))
        .and_then(|()| execute_query(context, index, request, scope))
        .map_err(|error| add_context(error, &format!("Index `{index_uid}`")))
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

/// `request` must be valid for `index`.
fn execute_query<'a>(
    context: &mut RequestContext<'a>,
    index: &'a IndexView,
    request: &'a SearchRequest,
    scope: &QueryScope<'a, '_>,
) -> Result<QueryResult<'a>, ApiError> {
    context.work.charge_units(context.deferred_units)?;
    let plan = plan_query(context, index, request, scope)?;
    let result = match scope.distinct {
        Some(path) => rank_distinct(&plan, path, scope)?,
        None => plan.rank_documents(scope.hit_range.clone(), scope.facets.is_some())?,
    };
    // A canceled filter has given a wrong result.
    plan.work.check_cancellation()?;
    let ranked_count = result.total_hits.min(scope.hit_range.end);
    context.deferred_units = WorkScale::new(index).get_deferred_ranking_units(ranked_count);
    Ok(result)
}
