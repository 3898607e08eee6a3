//! The side of the node that received a read.

mod agreement;
mod documents;
mod exchange;
mod executor;
mod facets;
mod hits;
mod interpretation;

use std::borrow::Cow;
use std::time::Instant;

use bytes::Bytes;
use itertools::Itertools;
use lockstep_index::Version;
use lockstep_types::{ApiError, ShardId, WorkContext};

use self::documents::merge_listings;
use self::exchange::{Exchange, Inquiry};
use self::executor::RemoteExecutor;
use self::interpretation::interpret_queries;
use super::messages::{Call, Response, decode_message, encode_call};
use crate::elements::resolve_listing;
use crate::executor::SearchSummary;
use crate::facet_search::write_facet_search;
use crate::multi_search::write_multi_search;
use crate::query_set::QuerySet;
use crate::read_request::ReadRequest;
use crate::response_size::check_response_size;
use crate::search::write_search;

/// The state of one read on one version.
pub struct PartialSearch {
    start_time: Instant,
    exchange: Exchange,
}

impl Default for PartialSearch {
    /// Starts the clock of `processingTimeMs`.
    fn default() -> Self {
        Self { start_time: Instant::now(), exchange: Exchange::default() }
    }
}

/// The input of [`execute_partial_search`](super::execute_partial_search) for any member of `shard`.
#[derive(Clone, Debug)]
pub struct ShardCall {
    pub shard: ShardId,
    pub bytes: Bytes,
}

#[derive(Debug)]
pub enum MergeStep {
    /// At most one for each shard. They can run in parallel, and the next step needs all replies.
    Calls(Vec<ShardCall>),
    /// The response is in the output. See [`ReadRequest::execute`] for the summaries.
    Finished(Vec<SearchSummary>),
}

/// Advances a read by one round. `replies` answer the calls of the previous step, and are empty in
/// the first. All steps get the same `request` and `version`, which need not have any documents.
pub fn merge_partial_searches(
    search: &mut PartialSearch,
    version: &Version,
    request: &ReadRequest,
    replies: Vec<(ShardId, Bytes)>,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<MergeStep, ApiError> {
    work.check_cancellation()?;
    let calls = match request.list_shards(version).into_iter().at_most_one() {
        Ok(None) => return request.execute(version, work, output).map(MergeStep::Finished),
        Ok(Some(shard)) => match replies.first() {
            Some((_, reply)) => return write_response(reply, output).map(MergeStep::Finished),
            None => vec![(shard, encode_call(&Call::Whole(Cow::Borrowed(request))))],
        },
        Err(_) => {
            search.exchange.add_replies(replies)?;
            let output_length = output.len();
            let queries = open_queries(version, request);
            if let Some(calls) =
                interpret_queries(&search.exchange, &queries, version.get_engine_version())?
            {
                return Ok(create_step(search.exchange.begin_round(calls)));
            }
            let inquiry = Inquiry::new(&search.exchange, queries.iterate_queries());
            // Each pass repeats the work of the earlier ones, so it has a budget of its own.
            let work = &WorkContext::default();
            let mut executor = RemoteExecutor::new(inquiry, request, search.start_time, work);
            let result = write_pass(&mut executor, version, &queries, request, output);
            // An error after a placeholder may not be the first.
            let Some(calls) = executor.into_inquiry().finish()? else {
                return result.map(MergeStep::Finished);
            };
            output.truncate(output_length);
            search.exchange.begin_round(calls)
        }
    };
    Ok(create_step(calls))
}

fn create_step(calls: Vec<(ShardId, Vec<u8>)>) -> MergeStep {
    let create_call = |(shard, bytes): (_, Vec<u8>)| ShardCall { shard, bytes: bytes.into() };
    MergeStep::Calls(calls.into_iter().map(create_call).collect())
}

fn write_response(reply: &[u8], output: &mut Vec<u8>) -> Result<Vec<SearchSummary>, ApiError> {
    let Response { summaries, json } = decode_message::<Result<_, ApiError>>(reply)??;
    output.extend_from_slice(json);
    check_response_size(output)?;
    Ok(summaries)
}

fn open_queries<'a>(version: &'a Version, request: &'a ReadRequest) -> QuerySet<'a> {
    match request {
        ReadRequest::Search { index_uid, request } => {
            QuerySet::open(version, [(&**index_uid, request)])
        }
        ReadRequest::FacetSearch { index_uid, request } => {
            QuerySet::open(version, [(&**index_uid, &request.search)])
        }
        ReadRequest::MultiSearch(request) => QuerySet::open(version, request.iterate_queries()),
        ReadRequest::Fetch { .. } | ReadRequest::Document { .. } => QuerySet::open(version, []),
    }
}

fn write_pass<'a>(
    executor: &mut RemoteExecutor<'a>,
    version: &'a Version,
    queries: &'a QuerySet<'_>,
    request: &'a ReadRequest,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    match request {
        ReadRequest::Search { .. } => {
            return Ok(vec![write_search(executor, queries.get_query(0)?, output)?]);
        }
        ReadRequest::MultiSearch(request) => {
            return write_multi_search(executor, version, queries, request, output);
        }
        ReadRequest::FacetSearch { request, .. } => {
            write_facet_search(executor, queries.get_query(0)?, request, output)?
        }
        ReadRequest::Fetch { index_uid, request } => {
            let index = version.get_index(index_uid)?;
            let request = &*resolve_listing(index.settings(), request)?;
            merge_listings(executor.get_inquiry(), (index_uid, index), request, output)?
        }
        ReadRequest::Document { .. } => unreachable!("one shard owns a document"),
    }
    Ok(Vec::new())
}
