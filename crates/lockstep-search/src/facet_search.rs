//! Searches the string values of one facet.

use lockstep_index::filter::WorkScale;
use lockstep_index::{Settings, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};
use serde_json::json;

use crate::FacetSearchRequest;
use crate::executor::Executor;
use crate::facets::FacetRequest;
use crate::index_matches::{FacetMember, IndexMatches};
use crate::json::write_member;
use crate::plan::{QueryScope, RequestContext};
use crate::query_set::{BoundQuery, QuerySet};
use crate::search::finish_response;

/// Appends the response of a facet search to `output`.
pub fn execute_facet_search(
    version: &Version,
    index_uid: &str,
    request: &FacetSearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let queries = QuerySet::open(version, [(index_uid, &request.search)]);
    write_facet_search(&mut RequestContext::new(work), queries.get_query(0)?, request, output)
}

/// `query` is `request.search`.
pub(crate) fn write_facet_search<'a>(
    executor: &mut impl Executor<'a>,
    query: BoundQuery<'a>,
    request: &'a FacetSearchRequest,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    let (start_time, path) = (executor.start_timer(), request.facet_name.as_str());
    check_facet_searchable(query.index.settings(), path)?;
    executor.get_work().charge_units(WorkScale::new(query.index).get_field_units())?;
    let mut facets = [FacetRequest::new(query.index, path, query.request.facet_order, None)];
    facets[0].facet_query = Some(request.facet_query.as_deref().unwrap_or_default());
    let distinct = query.get_distinct_path(None);
    let scope = QueryScope { facets: Some(&facets), distinct, ..QueryScope::default() };
    let result = executor.run_query(query, &scope)?;

    let matches = &IndexMatches::from_query(query, distinct, result.matches);
    let member = FacetMember { matches, depends_on_elements: false };
    let facets = executor.compute_facets(&[member], false, &facets)?;
    let hits: Vec<_> = (facets.0.values().flat_map(|facet| &facet.values))
        .map(|entry| json!({"value": entry.value.original, "count": entry.count}))
        .collect();

    output.push(b'{');
    write_member(output, "facetHits", &hits);
    write_member(output, "facetQuery", &request.facet_query);
    finish_response(start_time, result.is_degraded || query.request.has_degraded_rules(), output);
    Ok(())
}

fn check_facet_searchable(settings: &Settings, path: &str) -> Result<(), ApiError> {
    if !settings.facet_search {
        return Err(ApiError::new(
            ErrorCode::FacetSearchDisabled,
            "The facet search is disabled for this index",
        ));
    }
    if !settings.get_filterable_features(path).is_some_and(|features| features.facet_search) {
        let message = format!(
            "Attribute `{path}` is not facet-searchable. Add it to the `filterableAttributes` \
             setting, as a string or with `features.facetSearch` enabled."
        );
        return Err(ApiError::new(ErrorCode::InvalidFacetSearchFacetName, message));
    }
    Ok(())
}
