//! Executes a multi-search, with one result per query or one merged list of hits.

use itertools::Itertools;
use lockstep_index::Version;
use lockstep_types::{ApiError, WorkContext};

use crate::MultiSearchRequest;
use crate::executor::{Executor, SearchSummary};
use crate::federation::write_federation;
use crate::json::{write_member, write_separator};
use crate::plan::RequestContext;
use crate::query_set::QuerySet;
use crate::search::write_search;
use crate::validation::add_query_context;

/// Appends the response of a multi-search to `output`. Returns one summary for each query.
pub fn execute_multi_search(
    version: &Version,
    request: &MultiSearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    let queries = QuerySet::open(version, request.iterate_queries());
    let mut context = RequestContext::new(work);
    share_rows(&mut context, &queries);
    write_multi_search(&mut context, version, &queries, request, output)
}

/// Lets the `queries` that count facets in one index share the rows that they read.
pub(crate) fn share_rows(context: &mut RequestContext<'_>, queries: &QuerySet<'_>) {
    let faceted = queries
        .iterate_queries()
        .filter(|it| it.request.facets.is_some() || it.request.facet_ranges.is_some());
    context.rows = (!faceted.map(|query| query.index_uid).all_unique()).then(Default::default);
}

/// `queries` are those of `request`.
pub(crate) fn write_multi_search<'a>(
    executor: &mut impl Executor<'a>,
    version: &'a Version,
    queries: &'a QuerySet<'_>,
    request: &'a MultiSearchRequest,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    if let Some(federation) = &request.federation {
        let summary =
            write_federation(executor, version, (queries, &request.queries), federation, output)?;
        return Ok(vec![summary; request.queries.len()]);
    }
    write_results(request, output, |position, output| {
        write_search(executor, queries.get_query(position)?, output)
    })
}

/// Writes the response of a `request` without a federation. `write_result` appends that of one query.
pub(crate) fn write_results(
    request: &MultiSearchRequest,
    output: &mut Vec<u8>,
    mut write_result: impl FnMut(usize, &mut Vec<u8>) -> Result<SearchSummary, ApiError>,
) -> Result<Vec<SearchSummary>, ApiError> {
    let mut summaries = Vec::with_capacity(request.queries.len());
    output.extend_from_slice(br#"{"results":["#);
    for (position, query) in request.queries.iter().enumerate() {
        write_separator(output);
        let summary =
            write_result(position, output).map_err(|error| add_query_context(error, position))?;
        summaries.push(summary);
        // Reopens the object.
        output.pop();
        write_member(output, "indexUid", &query.index_uid);
        if let Some(request_uid) = &request.request_uid {
            write_member(output, "requestUid", request_uid);
        }
        output.push(b'}');
    }
    output.extend_from_slice(b"]}");
    Ok(summaries)
}
