//! Translates operations and queries to HTTP requests, and responses to history records.

use anyhow::{Context, Result, ensure};
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::{Client, Response};
use crate::history::{Acknowledgement, ReadRequest, ReadResponse, TaskListing, Write};
use crate::model::{
    Answer, Document, HITS_PER_PAGE, HOT_DOCUMENT_COUNT, Operation, Query, Search, SearchResult,
    SortOrder, VERSIONED_INDEX, format_index_uid, hash_documents,
};

pub fn build_write(
    client: &Client,
    id: u64,
    index: usize,
    operation: &Operation,
) -> RequestBuilder {
    let index_uid = format_index_uid(index);
    let build = |method, suffix: &str| {
        client.build_request(method, &format!("/indexes/{index_uid}{suffix}"))
    };
    let metadata = format!("customMetadata={}", Write::format_label(id));
    let build_upload = |method| build(method, &format!("/documents?primaryKey=id&{metadata}"));
    let generate_documents = |ids: &[u32], generate: fn(u64, u32) -> Document| -> Vec<Value> {
        ids.iter().map(|&document_id| json!(generate(id, document_id))).collect()
    };
    match operation {
        Operation::Create { shards } => client
            .build_request(Method::POST, "/indexes")
            .json(&json!({"uid": index_uid, "shards": shards})),
        Operation::Configure => build(Method::PATCH, "/settings").json(&json!({
            "searchableAttributes": ["name"],
            "filterableAttributes": ["id", "group"],
            "sortableAttributes": ["price", "revision"],
            "versionAttribute": (index == VERSIONED_INDEX).then_some("revision"),
        })),
        Operation::Replace { ids } => {
            build_upload(Method::POST).json(&generate_documents(ids, Document::generate_full))
        }
        Operation::UpdatePrices { ids } => {
            build_upload(Method::PUT).json(&generate_documents(ids, Document::generate_partial))
        }
        Operation::FullFeed { ids } => {
            let parameters =
                format!("deleteMissing=true&maxDeletedFraction=1&primaryKey=id&{metadata}");
            build(Method::POST, &format!("/documents?{parameters}"))
                .json(&generate_documents(ids, Document::generate_full))
        }
        Operation::Delete { ids } if index == VERSIONED_INDEX => {
            build(Method::POST, &format!("/documents/delete-batch?version={id}&{metadata}"))
                .json(ids)
        }
        Operation::ReplaceWithInvalidId { ids } => {
            let mut documents = generate_documents(ids, Document::generate_full);
            documents.push(json!({"id": "invalid#id"}));
            build_upload(Method::POST).json(&documents)
        }
        Operation::UpdateThroughArray { ids } => {
            let mut documents = generate_documents(ids, Document::generate_partial);
            documents.push(json!({"id": ids[0], "fits": [{"make": "VW"}]}));
            documents.push(json!({"id": ids[0], "fits.make": "Ford"}));
            build_upload(Method::PUT).json(&documents)
        }
        Operation::Delete { ids } => {
            build(Method::POST, &format!("/documents/delete-batch?{metadata}")).json(ids)
        }
        Operation::DeleteGroup { group } => {
            build(Method::POST, &format!("/documents/delete?{metadata}"))
                .json(&json!({"filter": format!("group = {group}")}))
        }
        Operation::DeleteAll => build(Method::DELETE, &format!("/documents?{metadata}")),
        Operation::DeleteIndex => build(Method::DELETE, ""),
        Operation::Swap { other_index } => client
            .build_request(Method::POST, "/swap-indexes")
            .json(&json!([{"indexes": [index_uid, format_index_uid(*other_index)]}])),
    }
}

fn build_search_body(search: &Search) -> Value {
    let mut filters = Vec::from_iter(search.group.map(|group| format!("group = {group}")));
    filters.extend(search.is_hot_only.then(|| format!("id < {HOT_DOCUMENT_COUNT}")));
    json!({
        "q": search.name,
        "filter": filters,
        "sort": search.sort.map(|order| match order {
            SortOrder::PriceAscending => ["price:asc"],
            SortOrder::RevisionDescending => ["revision:desc"],
        }),
        "facets": ["group"],
        "hitsPerPage": HITS_PER_PAGE,
        "attributesToRetrieve": ["id", "price", "revision", "name", "group"],
    })
}

pub fn build_read(client: &Client, request: &ReadRequest) -> RequestBuilder {
    let build = |method, index: usize, suffix: &str| {
        client.build_request(method, &format!("/indexes/{}/{suffix}", format_index_uid(index)))
    };
    let mut min_task_uid = request.min_task_uid;
    let mut builder = match &request.query {
        Query::Search(search) => {
            let mut body = build_search_body(search);
            // Even uids use the body field and odd uids the header, to cover both.
            if let Some(uid) = min_task_uid.take_if(|uid| uid.is_multiple_of(2)) {
                body["minTaskUid"] = uid.into();
            }
            build(Method::POST, search.index, "search").json(&body)
        }
        Query::MultiSearch(searches) => {
            let queries = Value::from_iter(searches.iter().map(|search| {
                let mut body = build_search_body(search);
                body["indexUid"] = format_index_uid(search.index).into();
                body
            }));
            client.build_request(Method::POST, "/multi-search").json(&json!({"queries": queries}))
        }
        Query::Document { index, id } => build(Method::GET, *index, &format!("documents/{id}")),
        Query::DocumentCount { index } => build(Method::GET, *index, "stats"),
        Query::AllDocuments { index } => build(Method::GET, *index, "documents?limit=10000000"),
    };
    if let Some(uid) = min_task_uid {
        builder = builder.header("Lockstep-Min-Task-Uid", uid);
    }
    if request.is_local {
        builder = builder.header("Lockstep-Read", "local");
    }
    if request.is_fresh_only {
        builder = builder.header("Lockstep-Read", "fresh");
    }
    builder
}

// Each parser returns `None` for an error status that is not an answer, and an error for a
// response that violates the API contract.

pub fn parse_acknowledgement(response: &Response) -> Result<Option<Acknowledgement>> {
    ensure!(response.status != 429 || has_retry_after(response), "429 without Retry-After");
    let body = (response.status == 202).then_some(&response.body);
    Ok(body.map(Acknowledgement::deserialize).transpose()?)
}

fn has_retry_after(response: &Response) -> bool {
    response.headers.contains_key("Retry-After")
}

fn require_header<T: std::str::FromStr>(response: &Response, name: &str) -> Result<T> {
    response.parse_header(name).with_context(|| format!("header {name} is missing or invalid"))
}

fn parse_search_result(body: &Value) -> Result<SearchResult> {
    let group_counts = Option::deserialize(&body["facetDistribution"]["group"])?;
    Ok(SearchResult {
        hits: Vec::deserialize(&body["hits"])?,
        total_hits: usize::deserialize(&body["totalHits"])?,
        group_counts: group_counts.unwrap_or_default(),
    })
}

fn parse_answer(query: &Query, body: &Value) -> Result<Answer> {
    Ok(match query {
        Query::Search(_) => Answer::Results(vec![parse_search_result(body)?]),
        Query::MultiSearch(_) => {
            let results = body["results"].as_array().context("results is not an array")?;
            Answer::Results(results.iter().map(parse_search_result).collect::<Result<_>>()?)
        }
        Query::Document { .. } => Answer::Document(Some(Document::deserialize(body)?)),
        Query::DocumentCount { .. } => {
            Answer::DocumentCount(usize::deserialize(&body["numberOfDocuments"])?)
        }
        Query::AllDocuments { .. } => {
            Answer::AllDocuments(hash_documents(&Vec::deserialize(&body["results"])?))
        }
    })
}

pub fn parse_read(query: &Query, response: &Response) -> Result<Option<ReadResponse>> {
    // Meilisearch reports a missing index in a multi-search as a bad request.
    let missing_index_status = if matches!(query, Query::MultiSearch(_)) { 400 } else { 404 };
    let answer = match (response.status, response.get_error_code()) {
        (200, _) => parse_answer(query, &response.body)?,
        (status, "index_not_found") if status == missing_index_status => Answer::IndexNotFound,
        (404, "document_not_found") => Answer::Document(None),
        (400, "invalid_search_filter" | "invalid_search_facets" | "invalid_search_sort") => {
            Answer::IndexNotConfigured
        }
        (status, code) => {
            ensure!(status != 503 || has_retry_after(response), "{code} without Retry-After");
            return Ok(None);
        }
    };
    let read = ReadResponse {
        answer,
        answering_node: require_header(response, "Lockstep-Node")?,
        last_applied_task_uid: response.parse_header("Lockstep-Last-Applied-Task-Uid"),
        is_stale: require_header(response, "Lockstep-Stale")?,
        staleness_ms: require_header(response, "Lockstep-Staleness-Ms")?,
    };
    if let Answer::Results(_) = read.answer {
        for (field, header) in [
            ("lastAppliedTaskUid", json!(read.last_applied_task_uid)),
            ("stale", json!(read.is_stale)),
            ("stalenessMs", json!(read.staleness_ms)),
        ] {
            let value = response.body.get(field);
            ensure!(value == Some(&header), "{field} is {value:?}, but its header is {header}");
        }
    }
    Ok(Some(read))
}

pub fn parse_tasks(requested_uid: Option<u64>, response: &Response) -> Result<Option<TaskListing>> {
    let tasks = match (response.status, requested_uid) {
        (200, None) => Vec::deserialize(&response.body["results"])?,
        (200, Some(_)) => vec![response.body.clone()],
        (404, Some(_)) => Vec::new(),
        _ => return Ok(None),
    };
    let is_stale = require_header(response, "Lockstep-Stale")?;
    Ok(Some(TaskListing { requested_uid, tasks, is_stale }))
}
