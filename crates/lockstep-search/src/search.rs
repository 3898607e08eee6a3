//! Executes one search, and writes its response.

use std::time::Instant;

use lockstep_index::Version;
use lockstep_types::{ApiError, ErrorCode, WorkContext};

use crate::SearchRequest;
use crate::executor::{Executor, PageHit, SearchSummary};
use crate::facet_ranges::{list_range_facets, write_ranges};
use crate::facets::FacetRequest;
use crate::hit_groups::write_grouped_hits;
use crate::index_matches::{FacetMember, IndexMatches};
use crate::json::{write_member, write_processing_time};
use crate::plan::{QueryScope, RequestContext};
use crate::query_set::{BoundQuery, QuerySet};
use crate::request::Pagination;
use crate::response_size::check_response_size;

/// Appends the response of a search to `output`.
pub fn execute_search(
    version: &Version,
    index_uid: &str,
    request: &SearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<SearchSummary, ApiError> {
    let queries = QuerySet::open(version, [(index_uid, request)]);
    write_search(&mut RequestContext::new(work), queries.get_query(0)?, output)
}

pub(crate) fn write_search<'a>(
    executor: &mut impl Executor<'a>,
    query: BoundQuery<'a>,
    output: &mut Vec<u8>,
) -> Result<SearchSummary, ApiError> {
    if let Some(summary) = executor.delegate_search(query, output)? {
        return Ok(summary);
    }
    let (start_time, BoundQuery { index, request, .. }) = (executor.start_timer(), query);
    let facet_paths = (request.facets.as_deref())
        .map(|patterns| executor.resolve_facet_paths(query, patterns))
        .transpose()?;
    let create_request = |path| FacetRequest::new(index, path, request.facet_order, None);
    let mut facets = Vec::from_iter(facet_paths.into_iter().flatten().map(create_request));
    let distribution_count = facets.len();
    facets.extend(list_range_facets(query, executor.get_work())?);
    let scope = QueryScope {
        hit_range: request.pagination.get_hit_range(query.get_max_total_hits()),
        needs_exact_total: request.pagination.is_numbered(),
        facets: Some(&facets[..]).filter(|facets| !facets.is_empty()),
        distinct: query.get_distinct_path(None),
    };
    if request.hits_per_group.is_some() && scope.distinct.is_none() {
        let message = "`hitsPerGroup` needs `distinct`, or the setting `distinctAttribute`.";
        return Err(ApiError::new(ErrorCode::InvalidSearchHitsPerGroup, message));
    }
    let result = executor.run_query(query, &scope)?;

    output.extend_from_slice(br#"{"hits":["#);
    if let Some(grouping) = scope.distinct.zip(request.hits_per_group) {
        write_grouped_hits(executor, (query, &result), grouping, output)?;
    } else {
        let page = result.hits.iter().map(|hit| PageHit { query, result: &result, hit });
        executor.write_hits(&Vec::from_iter(page), |_, _| {}, output)?;
    }
    output.push(b']');
    match &request.interpreted {
        None => write_member(output, "query", &request.query),
        Some((query, filter)) => {
            write_member(output, "query", query);
            write_member(output, "appliedFilter", filter);
        }
    }
    write_pagination(request.pagination, result.total_hits, output);
    if request.facets.is_some() || request.facet_ranges.is_some() {
        let matches = &IndexMatches::from_query(query, scope.distinct, result.matches);
        let member = FacetMember { matches, depends_on_elements: false };
        let (distributions, range_facets) = facets.split_at(distribution_count);
        if request.facets.is_some() {
            let facets = executor.compute_facets(&[member], false, distributions)?;
            facets.write_members("facetDistribution", "facetStats", output);
        }
        if let Some(ranges) = &request.facet_ranges {
            write_ranges(ranges, &executor.compute_facets(&[member], false, range_facets)?, output);
        }
        check_response_size(output)?;
    }
    finish_response(start_time, result.is_degraded || request.has_degraded_rules(), output);
    Ok(SearchSummary { total_hits: result.total_hits, duration: start_time.elapsed() })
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
