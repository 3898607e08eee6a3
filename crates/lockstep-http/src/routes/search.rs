//! Search, multi-search and facet search.

use std::io::Write;

use lockstep_search::{FacetSearchRequest, MultiSearchRequest, SearchRequest};

use crate::dispatch::Request;
use crate::read::{ReadContext, ReadPlan};
use crate::response::ApiResult;

/// Holds a typical page of 20 hits without reallocation.
const INITIAL_RESPONSE_BYTES: usize = 16 << 10;

/// Adds `requestUid` and the freshness fields to the JSON object in `output`.
fn append_response_fields(
    context: &ReadContext,
    mut output: Vec<u8>,
    has_request_uid: bool,
) -> Vec<u8> {
    output.pop();
    // Writing to a vector cannot fail.
    if has_request_uid {
        let _ = write!(output, r#","requestUid":"{}""#, uuid::Uuid::new_v4());
    }
    let _ = match context.version.position {
        Some(position) => write!(output, r#","lastAppliedTaskUid":{}"#, position.task_uid),
        None => write!(output, r#","lastAppliedTaskUid":null"#),
    };
    let freshness = context.freshness;
    let _ = write!(
        output,
        r#","stale":{},"stalenessMs":{}}}"#,
        freshness.stale, freshness.staleness_ms
    );
    output
}

fn plan_search(mut search: SearchRequest) -> ApiResult<ReadPlan> {
    Ok(ReadPlan {
        min_task: search.freshness,
        execute: Box::new(move |context| {
            let index_uid = &context.request.index_uid;
            search.apply_restrictions(context.access.get_restrictions(index_uid)?)?;
            let mut output = Vec::with_capacity(INITIAL_RESPONSE_BYTES);
            lockstep_search::execute_search(
                context.version,
                index_uid,
                &search,
                &context.request.work,
                &mut output,
            )?;
            Ok(append_response_fields(context, output, true))
        }),
    })
}

pub(super) fn parse_search_body(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    plan_search(SearchRequest::from_json(body)?)
}

pub(super) fn parse_search_query(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    plan_search(SearchRequest::from_query_pairs(request.query.pairs())?)
}

pub(super) fn parse_multi_search(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    let mut searches = MultiSearchRequest::from_json(body)?;
    searches.request_uid = Some(uuid::Uuid::new_v4().to_string());
    Ok(ReadPlan {
        min_task: searches.freshness,
        execute: Box::new(move |context| {
            searches.apply_restrictions(|index_uid| {
                context.access.check_body_index_uid(index_uid)?;
                context.access.get_restrictions(index_uid)
            })?;
            let mut output = Vec::with_capacity(INITIAL_RESPONSE_BYTES);
            lockstep_search::execute_multi_search(
                context.version,
                &searches,
                &context.request.work,
                &mut output,
            )?;
            Ok(append_response_fields(context, output, searches.is_federated()))
        }),
    })
}

pub(super) fn parse_facet_search(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    let mut search = FacetSearchRequest::from_json(body)?;
    Ok(ReadPlan {
        min_task: search.freshness,
        execute: Box::new(move |context| {
            let index_uid = &context.request.index_uid;
            search.apply_restrictions(context.access.get_restrictions(index_uid)?)?;
            let mut output = Vec::new();
            lockstep_search::execute_facet_search(
                context.version,
                index_uid,
                &search,
                &context.request.work,
                &mut output,
            )?;
            Ok(output)
        }),
    })
}
