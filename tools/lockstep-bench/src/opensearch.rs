//! The workload in OpenSearch's API.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;

use crate::check::{Answer, MAX_FACET_VALUES, MAX_TOTAL_HITS};
use crate::workload::*;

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
                "analyzer": {"words": {"tokenizer": "words", "filter": ["lowercase", "asciifolding"]}},
            },
        },
        "mappings": {"properties": {
            "id": {"type": "long", "index": false, "doc_values": false},
            "text": {"type": "text", "analyzer": "words", "index_prefixes": {"min_chars": 1, "max_chars": 5}},
            "partNumber": copied, "crossReferences": copied, "name": copied, "description": copied,
            "brand": facet, "category": facet,
            "position": {"type": "keyword", "eager_global_ordinals": true},
            "vehicles": {"type": "keyword", "doc_values": false},
            "price": {"type": "scaled_float", "scaling_factor": 100},
            "stock": {"type": "integer"},
        }},
    })
}

/// Requires every word, and enables prefixes and typos only for the query kinds that need them.
/// Supports the reference schema only.
pub fn build_search_request(request: &Request) -> Value {
    let search = &request.searches[0];
    let mut text = json!({"text": {"query": search.query, "operator": "and"}});
    let query = match request.kind {
        _ if search.query.is_empty() => json!({"match_all": {}}),
        QueryKind::VehicleFilter | QueryKind::Facets => json!({"match": text}),
        QueryKind::Typo => {
            text["text"]["fuzziness"] = "AUTO:5,9".into();
            text["text"]["prefix_length"] = 1.into();
            json!({"match": text})
        }
        _ => json!({"match_bool_prefix": text}),
    };
    let filter = &search.filter;
    let build_terms = |field: &str, values: &[&str]| {
        (!values.is_empty()).then(|| json!({"terms": {field: values}}))
    };
    let conditions = [
        filter.vehicle.map(|vehicle| json!({"term": {"vehicles": vehicle.get_id()}})),
        build_terms("category", &filter.categories),
        build_terms("brand", &filter.brands),
        build_terms("position", &filter.positions),
        filter
            .price_range
            .map(|(low, high)| json!({"range": {"price": {"gte": low, "lte": high}}})),
        filter.is_in_stock.then(|| json!({"range": {"stock": {"gt": 0}}})),
    ];
    let conditions = Vec::from_iter(conditions.into_iter().flatten());
    let mut body = json!({
        "from": search.offset, "size": search.limit, "track_total_hits": MAX_TOTAL_HITS,
        "query": {"bool": {"must": query, "filter": conditions}},
    });
    if search.is_projected {
        body["_source"] = json!(RETRIEVED_ATTRIBUTES);
    }
    if search.highlighting == Highlighting::Name {
        body["highlight"] = json!({"require_field_match": false, "fields": {"name": {}}});
    }
    for facet in &search.facets {
        body["aggs"][facet] = json!({"terms": {"field": facet, "size": MAX_FACET_VALUES}});
    }
    if let Some(direction) = search.price_sort {
        let order = if direction == Direction::Ascending { "asc" } else { "desc" };
        body["sort"] = json!([{"price": order}]);
    }
    body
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
        source: &'a serde_json::value::RawValue,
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
