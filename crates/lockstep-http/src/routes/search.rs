//! Search, multi-search, facet search, and the log of slow and empty searches.

use std::io::Write;
use std::sync::Arc;

use lockstep_search::{FacetSearchRequest, MultiSearchRequest, ReadRequest, SearchRequest};
use lockstep_types::ErrorCode;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use uuid::Uuid;

use crate::Api;
use crate::affinity::Affinity;
use crate::auth::Access;
use crate::request::body::parse_json;
use crate::request::{ReadContext, ReadOutput, ReadPlan, ReadStep, Request};
use crate::response::{ApiResult, respond_ok};
use crate::search_log::{ExecutedQuery, LoggedSearch, RecentSearches, RequestExcerpt};

/// Adds `requestUid` and the freshness fields to the JSON object in `output`.
fn append_response_fields(
    context: &ReadContext,
    mut output: Vec<u8>,
    has_request_uid: bool,
) -> Vec<u8> {
    output.pop();
    // Writing to a vector cannot fail.
    if has_request_uid {
        let _ = write!(output, r#","requestUid":"{}""#, Uuid::new_v4());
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

fn is_metadata_requested(request: &Request) -> bool {
    let value = request.head.headers.get("meili-include-metadata");
    value.is_some_and(|value| value == "1" || value.as_bytes().eq_ignore_ascii_case(b"true"))
}

fn build_metadata(context: &ReadContext, index_uid: &str) -> Value {
    let primary_key = context.version.get_index(index_uid).ok().and_then(|it| it.primary_key());
    json!({"queryUid": Uuid::new_v4(), "indexUid": index_uid, "primaryKey": primary_key})
}

/// Adds `metadata` to the JSON object that `output` ends with.
fn append_metadata(metadata: Value, output: &mut Vec<u8>) {
    output.pop();
    let _ = write!(output, r#","metadata":{metadata}}}"#);
}

/// Adds one element of `metadata` to each of the `results` of a multi-search.
fn insert_metadata(metadata: Vec<Value>, response: &[u8]) -> ApiResult<Vec<u8>> {
    #[derive(Deserialize)]
    struct Results<'a> {
        #[serde(borrow)]
        results: Vec<&'a RawValue>,
    }
    let mut output = br#"{"results":["#.to_vec();
    let results = parse_json::<Results>(response)?.results;
    for (position, (result, metadata)) in results.into_iter().zip(metadata).enumerate() {
        output.extend((position > 0).then_some(b','));
        output.extend_from_slice(result.get().as_bytes());
        append_metadata(metadata, &mut output);
    }
    output.extend_from_slice(b"]}");
    Ok(output)
}

/// Logs a search or a multi-search, and adds the fields that do not depend on documents.
fn finish_search(
    context: &ReadContext,
    request: &ReadRequest,
    ReadOutput { mut json, summaries, start_time }: ReadOutput,
    excerpt: &RequestExcerpt,
) -> ApiResult<Vec<u8>> {
    let record_queries = |queries: &[ExecutedQuery<'_>]| {
        let key_uid = context.access.credential.get_key_uid();
        let header = context.request.head.headers.get("lockstep-analytics");
        let (log, is_counted) = (&context.api.search_log, header.is_none_or(|it| it != "false"));
        log.record_request(queries, start_time.elapsed(), key_uid, excerpt, is_counted);
    };
    let has_request_uid = match request {
        ReadRequest::Search { index_uid, request } => {
            let summary = summaries[0];
            record_queries(&[ExecutedQuery { index_uid, text: request.query(), summary }]);
            if is_metadata_requested(context.request) {
                append_metadata(build_metadata(context, index_uid), &mut json);
            }
            true
        }
        ReadRequest::MultiSearch(searches) => {
            let queries: Vec<_> = (searches.queries.iter().zip(summaries))
                .map(|(query, summary)| {
                    let (index_uid, text) = (&query.index_uid, query.request.query());
                    ExecutedQuery { index_uid, text, summary }
                })
                .collect();
            record_queries(&queries);
            if is_metadata_requested(context.request) {
                let metadata = queries.iter().map(|it| build_metadata(context, it.index_uid));
                if searches.is_federated() {
                    append_metadata(metadata.collect(), &mut json);
                } else {
                    json = insert_metadata(metadata.collect(), &json)?;
                }
            }
            searches.is_federated()
        }
        _ => unreachable!("only `create_search_step` calls this"),
    };
    Ok(append_response_fields(context, json, has_request_uid))
}

fn create_search_step(request: ReadRequest, excerpt: RequestExcerpt) -> ApiResult<ReadStep> {
    Ok(ReadStep::ReadDocuments(
        request,
        Box::new(move |context, request, output| finish_search(context, request, output, &excerpt)),
    ))
}

fn plan_search(
    index_uid: &str,
    mut search: SearchRequest,
    excerpt: RequestExcerpt,
) -> ApiResult<ReadPlan> {
    Ok(ReadPlan {
        min_task: search.freshness,
        affinity: Some(Affinity::new(index_uid, &search)),
        execute: Box::new(move |context| {
            let index_uid = context.request.index_uid.clone();
            search.apply_restrictions(context.access.get_restrictions(&index_uid)?)?;
            create_search_step(ReadRequest::Search { index_uid, request: search }, excerpt)
        }),
    })
}

pub(super) fn parse_search_body(request: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    plan_search(&request.index_uid, SearchRequest::from_json(body)?, RequestExcerpt::new(body))
}

pub(super) fn parse_search_query(request: &Request, _: &[u8]) -> ApiResult<ReadPlan> {
    let excerpt = RequestExcerpt::new(request.head.uri.query().unwrap_or_default().as_bytes());
    plan_search(
        &request.index_uid,
        SearchRequest::from_query_pairs(request.query.pairs())?,
        excerpt,
    )
}

pub(super) fn parse_multi_search(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    let mut searches = MultiSearchRequest::from_json(body)?;
    searches.request_uid = Some(Uuid::new_v4().to_string());
    let excerpt = RequestExcerpt::new(body);
    Ok(ReadPlan {
        min_task: searches.freshness,
        affinity: None,
        execute: Box::new(move |context| {
            let mut get_restrictions = context.access.memoize_restrictions();
            searches.apply_restrictions(|index_uid| {
                context.access.check_body_index_uid(index_uid)?;
                context.access.check_price_index(context.version, index_uid)?;
                get_restrictions(index_uid)
            })?;
            create_search_step(ReadRequest::MultiSearch(searches), excerpt)
        }),
    })
}

pub(super) fn parse_facet_search(_: &Request, body: &[u8]) -> ApiResult<ReadPlan> {
    let mut search = FacetSearchRequest::from_json(body)?;
    Ok(ReadPlan {
        min_task: search.freshness,
        affinity: None,
        execute: Box::new(move |ReadContext { request, access, .. }| {
            let index_uid = request.index_uid.clone();
            search.apply_restrictions(access.get_restrictions(&index_uid)?)?;
            ReadStep::from_request(ReadRequest::FacetSearch { index_uid, request: search })
        }),
    })
}

/// The newest entries come first.
#[derive(Serialize, JsonSchema)]
#[serde(rename = "SearchLog", rename_all = "camelCase")]
pub(super) struct SearchLogObject {
    node: String,
    slow_search_ms: u64,
    slow: Vec<Arc<LoggedSearch>>,
    empty: Vec<Arc<LoggedSearch>>,
}

pub(super) async fn get_search_log(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    const DEFAULT_LIMIT: usize = 100;
    let limit = request.query.read("limit", ErrorCode::BadRequest)?;
    let index_uid = request.query.get_text("indexUid");
    let select_entries = |searches: &RecentSearches| {
        let entries = searches.list_entries().into_iter();
        let entries = entries.filter(|entry| index_uid.is_none_or(|uid| uid == entry.index_uid));
        entries.take(limit.unwrap_or(DEFAULT_LIMIT)).collect()
    };
    respond_ok(&SearchLogObject {
        node: api.node.config().name.clone(),
        slow_search_ms: api.config.slow_search_threshold.as_millis() as u64,
        slow: select_entries(&api.search_log.slow),
        empty: select_entries(&api.search_log.empty),
    })
}
