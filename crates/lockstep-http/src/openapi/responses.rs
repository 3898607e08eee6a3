//! Schemas of the responses that `lockstep-search` writes without serde types.
//!
//! The API tests validate real responses against them.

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
#[schemars(rename_all = "camelCase", transform = omit_nulls)]
struct PageSelection {
    offset: Option<usize>,
    limit: Option<usize>,
    /// Starts at 1. With `page` or `hitsPerPage`, the response has an exact total.
    page: Option<usize>,
    hits_per_page: Option<usize>,
}

#[derive(JsonSchema)]
pub(crate) struct DocumentPage {
    #[serde(flatten)]
    page: crate::parameters::Page<Document>,
    /// The `after` parameter of the next page, or `null` on the last one.
    next: Option<String>,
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
    /// Present with `hitsPerGroup`.
    _group: Option<HitGroup>,
}

/// The matches that share a value of the distinct attribute with a hit.
#[derive(JsonSchema)]
#[serde(rename_all = "camelCase")]
struct HitGroup {
    total_hits: usize,
    /// The first of them, the hit included. They have no `_group`.
    hits: Vec<Hit>,
}

#[derive(JsonSchema)]
struct FacetRange {
    from: f64,
    /// Excluded from the range. It is `null` in the last.
    to: Option<f64>,
    count: u64,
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
    /// The filter that has replaced the words of `query` that are values of `elementAttributes`.
    applied_filter: Option<String>,
    /// Present in each of the `results` of a multi-search.
    index_uid: Option<String>,
    #[serde(flatten)]
    page_selection: PageSelection,
    estimated_total_hits: Option<usize>,
    total_pages: Option<usize>,
    total_hits: Option<usize>,
    facet_distribution: Option<FacetDistribution>,
    facet_stats: Option<BTreeMap<String, FacetStats>>,
    facet_ranges: Option<BTreeMap<String, Vec<FacetRange>>>,
    facets_by_index: Option<BTreeMap<String, IndexFacets>>,
    /// Present with the header `Meili-Include-Metadata: true`. An array in a federated search.
    metadata: Option<OneOrMany<Map<String, Value>>>,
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
