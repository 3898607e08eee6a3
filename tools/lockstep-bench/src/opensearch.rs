//! The workload in OpenSearch's API.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;

use crate::check::{Answer, Hit};
use crate::workload::{
    Catalog, Change, Filter, QueryKind, RETRIEVED_ATTRIBUTES, SEARCH_LIMIT, Search, Update,
};

/// One shard, and one combined text field with indexed prefixes, so that a word is one term lookup.
/// Each search runs on one thread, because the benchmark keeps every core busy.
pub fn build_index_definition() -> Value {
    let copied = json!({"type": "text", "index": false, "analyzer": "words", "copy_to": "text"});
    let facet = json!({"type": "keyword", "copy_to": "text", "eager_global_ordinals": true});
    json!({
        "settings": {
            "number_of_shards": 1, "number_of_replicas": 0, "refresh_interval": "1s",
            "search.concurrent_segment_search.mode": "none",
            "analysis": {
                "tokenizer": {"words": {"type": "char_group", "tokenize_on_chars": ["whitespace", "punctuation"]}},
                "analyzer": {"words": {"tokenizer": "words", "filter": ["lowercase"]}},
            },
        },
        "mappings": {"properties": {
            "id": {"type": "long", "index": false, "doc_values": false},
            "text": {"type": "text", "analyzer": "words", "index_prefixes": {"min_chars": 1, "max_chars": 5}},
            "partNumber": copied, "crossReferences": copied, "name": copied, "description": copied,
            "brand": facet, "category": facet,
            "vehicles": {"type": "keyword", "doc_values": false},
            "price": {"type": "scaled_float", "scaling_factor": 100},
            "stock": {"type": "integer"},
        }},
    })
}

/// Requires every word, and enables prefixes and typos only for the query kinds that need them.
pub fn build_search_request(search: &Search) -> Value {
    let mut text = json!({"text": {"query": search.query, "operator": "and"}});
    let query = match search.kind {
        QueryKind::Sort => json!({"match_all": {}}),
        QueryKind::PartNumber | QueryKind::Prefix => json!({"match_bool_prefix": text}),
        QueryKind::VehicleFilter | QueryKind::Facets => json!({"match": text}),
        QueryKind::Typo => {
            text["text"]["fuzziness"] = "AUTO:5,9".into();
            text["text"]["prefix_length"] = 1.into();
            json!({"match": text})
        }
    };
    let filters = match &search.filter {
        None => vec![],
        Some(Filter::Vehicle(vehicle)) => vec![json!({"term": {"vehicles": vehicle}})],
        Some(Filter::InStock { category, brand, min_price }) => {
            let mut filters = vec![
                json!({"term": {"category": category}}),
                json!({"range": {"stock": {"gt": 0}}}),
                json!({"range": {"price": {"gte": min_price}}}),
            ];
            filters.extend(brand.iter().map(|brand| json!({"term": {"brand": brand}})));
            filters
        }
    };
    let mut request = json!({"size": SEARCH_LIMIT, "track_total_hits": 1000, "query": {"bool": {"must": query, "filter": filters}}});
    if search.is_projected {
        request["_source"] = json!(RETRIEVED_ATTRIBUTES);
    }
    if search.is_highlighted {
        request["highlight"] = json!({"require_field_match": false, "fields": {"name": {}}});
    }
    let build_facet = |field| json!({"terms": {"field": field, "size": 100}});
    match search.kind {
        QueryKind::Facets => {
            request["aggs"] =
                json!({"brand": build_facet("brand"), "category": build_facet("category")})
        }
        QueryKind::Sort => request["sort"] = json!([{"price": "asc"}]),
        _ => {}
    }
    request
}

/// Encodes `update` as `_bulk` bodies of about 10 MB.
pub fn encode_update(catalog: &Catalog, update: &Update) -> Vec<Vec<u8>> {
    let (action, prefix, suffix) = match update.change {
        Change::Write => ("index", "", "\n"),
        Change::Price => ("update", "{\"doc\":", "}\n"),
        Change::Delete => ("delete", "", ""),
    };
    let (mut bodies, mut body) = (Vec::new(), Vec::new());
    for id in update.ids.iter() {
        if body.len() > 10_000_000 {
            bodies.push(std::mem::take(&mut body));
        }
        body.extend(format!("{{\"{action}\":{{\"_id\":\"{id}\"}}}}\n{prefix}").bytes());
        if update.change != Change::Delete {
            catalog.write_update_row(update, id, &mut body);
        }
        body.extend(suffix.bytes());
    }
    bodies.push(body);
    bodies
}

pub fn parse_answer(body: &[u8]) -> Result<Answer<'_>> {
    #[derive(Deserialize)]
    struct Response<'a> {
        #[serde(borrow)]
        hits: Hits<'a>,
        #[serde(borrow, default)]
        aggregations: BTreeMap<&'a str, Aggregation<'a>>,
    }
    #[derive(Deserialize)]
    struct Hits<'a> {
        #[serde(borrow)]
        hits: Vec<SourceHit<'a>>,
    }
    #[derive(Deserialize)]
    struct SourceHit<'a> {
        #[serde(borrow, rename = "_source")]
        source: Hit<'a>,
    }
    #[derive(Deserialize)]
    struct Aggregation<'a> {
        #[serde(borrow)]
        buckets: Vec<Bucket<'a>>,
    }
    #[derive(Deserialize)]
    struct Bucket<'a> {
        key: &'a str,
        doc_count: u64,
    }

    let response: Response = serde_json::from_slice(body)?;
    Ok(Answer {
        hits: response.hits.hits.into_iter().map(|hit| hit.source).collect(),
        facet_distribution: response
            .aggregations
            .into_iter()
            .map(|(name, facet)| {
                (name, facet.buckets.iter().map(|bucket| (bucket.key, bucket.doc_count)).collect())
            })
            .collect(),
        ..Answer::default()
    })
}
