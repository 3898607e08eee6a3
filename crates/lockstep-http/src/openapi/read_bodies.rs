//! Schemas of the bodies that `lockstep-search` parses and writes without serde types.
//!
//! The API tests send every request field that is declared here, and validate the responses.

#![allow(dead_code, reason = "these types only derive schemas")]

use std::collections::BTreeMap;

use schemars::{JsonSchema, Schema};
use serde_json::{Map, Value};

/// Declares each `Option` field as one that may be absent, instead of one that may be `null`.
fn omit_nulls(schema: &mut Schema) {
    let mut optional_names = Vec::new();
    let properties = schema.get_mut("properties").and_then(Value::as_object_mut);
    for (name, property) in properties.into_iter().flatten() {
        let mut is_optional = false;
        for keyword in ["type", "anyOf", "enum"] {
            if let Some(Value::Array(variants)) = property.get_mut(keyword) {
                let is_null = |it: &mut Value| it.is_null() || it == "null" || it["type"] == "null";
                is_optional |= variants.extract_if(.., is_null).count() > 0;
            }
        }
        optional_names.extend(is_optional.then(|| Value::from(name.as_str())));
    }
    if let Some(Value::Array(required_names)) = schema.get_mut("required") {
        required_names.retain(|name| !optional_names.contains(name));
    }
}

#[derive(JsonSchema)]
pub(crate) struct Document(Map<String, Value>);

#[derive(JsonSchema)]
#[serde(untagged)]
pub(crate) enum OneOrMany<T> {
    One(T),
    Many(Vec<T>),
}

#[derive(JsonSchema)]
#[serde(untagged)]
pub(crate) enum DocumentId {
    Integer(i64),
    String(String),
}

/// An expression, or an array whose elements must all match. An inner array matches if any of its
/// expressions does.
#[derive(JsonSchema)]
pub(crate) struct Filter(OneOrMany<OneOrMany<String>>);

#[derive(JsonSchema)]
#[schemars(rename_all = "camelCase", transform = omit_nulls)]
struct MinTask {
    /// Reflect all tasks up to this uid, or answer 503 `min_task_not_applied`.
    min_task_uid: Option<u64>,
    /// How long to wait for `minTaskUid`.
    min_task_timeout_ms: Option<u64>,
}

#[derive(JsonSchema)]
#[schemars(rename_all = "camelCase", transform = omit_nulls)]
struct PageSelection {
    offset: Option<usize>,
    limit: Option<usize>,
    /// Starts at 1. With `page` or `hitsPerPage`, the response has an exact total.
    page: Option<usize>,
    hits_per_page: Option<usize>,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
enum MatchingStrategy {
    Last,
    All,
    Frequency,
}

#[derive(JsonSchema)]
#[schemars(rename_all = "camelCase", transform = omit_nulls)]
pub(crate) struct SearchParameters {
    q: Option<String>,
    attributes_to_retrieve: Option<Vec<String>>,
    attributes_to_crop: Option<Vec<String>>,
    crop_length: Option<usize>,
    crop_marker: Option<String>,
    attributes_to_highlight: Option<Vec<String>>,
    highlight_pre_tag: Option<String>,
    highlight_post_tag: Option<String>,
    show_matches_position: Option<bool>,
    filter: Option<Filter>,
    /// Each criterion is `ATTRIBUTE:asc` or `ATTRIBUTE:desc`.
    sort: Option<Vec<String>>,
    distinct: Option<String>,
    facets: Option<Vec<String>>,
    matching_strategy: Option<MatchingStrategy>,
    attributes_to_search_on: Option<Vec<String>>,
    #[schemars(range(min = 0, max = 1))]
    ranking_score_threshold: Option<f64>,
    show_ranking_score: Option<bool>,
    show_ranking_score_details: Option<bool>,
    #[serde(flatten)]
    page_selection: PageSelection,
    #[serde(flatten)]
    min_task: MinTask,
}

#[derive(JsonSchema)]
#[schemars(transform = omit_nulls)]
struct FederationOptions {
    weight: Option<f64>,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
struct IndexQuery {
    index_uid: String,
    federation_options: Option<FederationOptions>,
    #[serde(flatten)]
    search: SearchParameters,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
struct MergeFacets {
    max_values_per_facet: Option<usize>,
}

#[derive(JsonSchema)]
#[schemars(rename_all = "camelCase", transform = omit_nulls)]
struct Federation {
    distinct: Option<String>,
    facets_by_index: Option<BTreeMap<String, Vec<String>>>,
    merge_facets: Option<MergeFacets>,
    #[serde(flatten)]
    page_selection: PageSelection,
}

#[derive(JsonSchema)]
pub(crate) struct MultiSearchParameters {
    queries: Vec<IndexQuery>,
    /// Merges the hits of all queries into one list.
    federation: Option<Federation>,
    #[serde(flatten)]
    min_task: MinTask,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(crate) struct FacetSearchParameters {
    facet_name: String,
    facet_query: Option<String>,
    exhaustive_facet_count: Option<bool>,
    #[serde(flatten)]
    search: SearchParameters,
}

#[derive(JsonSchema)]
#[schemars(transform = omit_nulls)]
pub(crate) struct FetchParameters {
    offset: Option<usize>,
    limit: Option<usize>,
    fields: Option<Vec<String>>,
    ids: Option<Vec<DocumentId>>,
    filter: Option<Filter>,
    sort: Option<Vec<String>>,
    #[serde(flatten)]
    min_task: MinTask,
}

/// A range of bytes in a field's text.
#[derive(JsonSchema)]
#[schemars(transform = omit_nulls)]
struct MatchPosition {
    start: usize,
    length: usize,
    indices: Option<Vec<usize>>,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
struct HitOrigin {
    index_uid: String,
    queries_position: usize,
    weighted_ranking_score: f64,
}

/// A document's displayed attributes, and the requested details of its match.
#[derive(JsonSchema)]
#[schemars(transform = omit_nulls, extend("additionalProperties" = true))]
struct Hit {
    _formatted: Option<Document>,
    #[serde(rename = "_matchesPosition")]
    matches_position: Option<BTreeMap<String, Vec<MatchPosition>>>,
    #[serde(rename = "_rankingScore")]
    ranking_score: Option<f64>,
    #[serde(rename = "_rankingScoreDetails")]
    ranking_score_details: Option<BTreeMap<String, Map<String, Value>>>,
    _federation: Option<HitOrigin>,
}

type FacetDistribution = BTreeMap<String, BTreeMap<String, u64>>;

#[derive(JsonSchema)]
struct FacetStats {
    min: f64,
    max: f64,
}

#[derive(JsonSchema)]
struct IndexFacets {
    distribution: FacetDistribution,
    stats: BTreeMap<String, FacetStats>,
}

#[derive(JsonSchema)]
#[schemars(rename_all = "camelCase", transform = omit_nulls)]
struct SearchResult {
    hits: Vec<Hit>,
    /// Absent from a federated search.
    query: Option<String>,
    /// Present in each of the `results` of a multi-search.
    index_uid: Option<String>,
    #[serde(flatten)]
    page_selection: PageSelection,
    estimated_total_hits: Option<usize>,
    total_pages: Option<usize>,
    total_hits: Option<usize>,
    facet_distribution: Option<FacetDistribution>,
    facet_stats: Option<BTreeMap<String, FacetStats>>,
    facets_by_index: Option<BTreeMap<String, IndexFacets>>,
    /// Present if the search exceeded its work budget.
    degraded: Option<bool>,
    processing_time_ms: u64,
    request_uid: String,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
struct Freshness {
    /// The answer reflects exactly the tasks up to this uid.
    last_applied_task_uid: Option<u64>,
    /// `false` if the answer includes every task that was reported as finished before the request.
    stale: bool,
    /// Every task acknowledged at least this long before the request is included.
    staleness_ms: u64,
}

#[derive(JsonSchema)]
pub(crate) struct SearchResponse {
    #[serde(flatten)]
    result: SearchResult,
    #[serde(flatten)]
    freshness: Freshness,
}

#[derive(JsonSchema)]
struct SeparateResults {
    results: Vec<SearchResult>,
    #[serde(flatten)]
    freshness: Freshness,
}

#[derive(JsonSchema)]
#[serde(untagged)]
#[allow(private_interfaces, clippy::large_enum_variant, reason = "never constructed")]
pub(crate) enum MultiSearchResponse {
    Separate(SeparateResults),
    Federated(SearchResponse),
}

#[derive(JsonSchema)]
struct FacetHit {
    value: String,
    count: u64,
}

#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(crate) struct FacetSearchResponse {
    facet_hits: Vec<FacetHit>,
    facet_query: Option<String>,
    processing_time_ms: u64,
}
