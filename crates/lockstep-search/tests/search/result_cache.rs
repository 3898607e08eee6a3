//! A cached response equals the computed one, for every version and credential.

use std::sync::Arc;

use lockstep_bench::workload::Random;
use lockstep_index::Version;
use lockstep_search::*;
use lockstep_types::{IndexOperation, MemoryBudget, WorkContext, WriteMethod};
use serde_json::{Value, json};

use crate::harness::TestEngine;
use crate::sharded::{create_outcome, read_one_node};

const INDEX_UIDS: [&str; 2] = ["parts", "tools"];
const WORDS: [&str; 4] = ["brake", "pad", "rotor", "disc"];
const ID_COUNT: u64 = 30;

fn generate_documents(random: &mut Random, count: u64) -> Value {
    let generate_document = |_| {
        json!({
            "id": random.sample_below(ID_COUNT),
            "name": format!("{} {}", random.choose_item(&WORDS), random.choose_item(&WORDS)),
            "shop": random.sample_below(2),
            "price": random.sample_below(50),
        })
    };
    (0..count).map(generate_document).collect()
}

fn create_settings(random: &mut Random) -> Value {
    json!({
        "filterableAttributes": ["shop", "price"],
        "sortableAttributes": ["price"],
        "synonyms": {"disc": [random.choose_item(&WORDS)]},
        "pagination": {"maxTotalHits": 3 + random.sample_below(20)},
    })
}

fn apply_random_task(engine: &TestEngine, random: &mut Random) {
    let (index_uid, id) = (random.choose_item(&INDEX_UIDS), random.sample_below(ID_COUNT));
    match random.sample_below(6) {
        0 => engine.delete_documents(index_uid, json!([id]).to_string()),
        1 => engine.update_settings(index_uid, &create_settings(random)),
        2 => {
            let patch = json!([{"id": id, "price": random.sample_below(50)}]);
            engine.write_documents(index_uid, WriteMethod::Update, patch.to_string());
        }
        3 => {
            engine.apply_task(IndexOperation::DeleteIndex { index_uid: index_uid.into() }, "");
            engine.add_index(index_uid, create_settings(random), generate_documents(random, 20));
        }
        _ => {
            let documents = generate_documents(random, 3).to_string();
            engine.write_documents(index_uid, WriteMethod::Replace, documents);
        }
    }
}

fn generate_restrictions(random: &mut Random) -> Restrictions {
    let filter = random.choose_item(&[None, Some("shop = 0"), Some("shop = 1")]).map(Value::from);
    let mut restrictions = Restrictions::new(filter.as_ref(), Default::default()).unwrap();
    if random.sample_percent(30) {
        restrictions.exclude_attributes(["price".to_owned()].into());
    }
    restrictions
}

/// There are few enough requests for each to repeat.
fn generate_request(random: &mut Random) -> ReadRequest {
    let bodies = [
        json!({"q": "disc"}),
        json!({"q": "disc", "filter": "shop = 1"}),
        json!({"q": "br", "facets": ["*"], "attributesToHighlight": ["name"]}),
        json!({"facets": ["name"]}),
        json!({"distinct": "shop", "hitsPerGroup": 1 + random.sample_below(2), "facetRanges": {"shop": [random.sample_below(2)]}}),
    ];
    let mut body = bodies[random.sample_below(bodies.len() as u64) as usize].clone();
    let (index_uid, restrictions) =
        (random.choose_item(&INDEX_UIDS), generate_restrictions(random));
    if random.sample_percent(60) {
        let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
        request.apply_restrictions(restrictions).unwrap();
        return ReadRequest::Search { index_uid: index_uid.into(), request };
    }
    body["indexUid"] = index_uid.into();
    let other_uid = random.choose_item(&["parts", "parts", "parts", "missing"]);
    let mut body = json!({"queries": [body, {"indexUid": other_uid, "q": "pad"}]});
    if random.sample_percent(10) {
        for name in ["facets", "facetRanges", "hitsPerGroup"] {
            body["queries"][0][name] = Value::Null;
        }
        body["federation"] = json!({});
    }
    let mut request = MultiSearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    request.apply_restrictions(|_| Ok(restrictions.clone())).unwrap();
    request.request_uid = Some(random.next_u64().to_string());
    ReadRequest::MultiSearch(request)
}

fn assert_equals_computed(cache: &ResultCache, version: &Version, request: &ReadRequest) {
    let mut output = Vec::new();
    let result = cache.execute_read(request, version, &WorkContext::default(), &mut output);
    let actual = result.map(|summaries| create_outcome(output, &summaries));
    assert_eq!(actual, read_one_node(version, request), "{request:?}");
}

/// Returns the cache after 6,000 requests, of which a fifth read the version before the last task.
fn run_requests(budget: &MemoryBudget, capacity_bytes: Option<u64>) -> ResultCache {
    let (engine, random) = (TestEngine::open(None), &mut Random::from_key(&[1]));
    for index_uid in INDEX_UIDS {
        engine.add_index(index_uid, create_settings(random), generate_documents(random, 20));
    }
    let cache = ResultCache::new(budget, capacity_bytes);
    for _ in 0..30 {
        let previous_version: Arc<Version> = engine.get_version();
        apply_random_task(&engine, random);
        for _ in 0..200 {
            let is_previous = random.sample_percent(20);
            let version = if is_previous { previous_version.clone() } else { engine.get_version() };
            assert_equals_computed(&cache, &version, &generate_request(random));
            assert!(cache.get_size_bytes() <= capacity_bytes.unwrap_or(u64::MAX));
        }
    }
    cache
}

#[test]
fn a_cached_response_equals_the_computed_one() {
    let budget = MemoryBudget::default();
    let cache = run_requests(&budget, None);
    assert!(cache.get_hit_count() > 1500, "hit_count is {}", cache.get_hit_count());
    assert_eq!(budget.get_reserved_bytes(), cache.get_size_bytes());
    drop(cache);
    assert_eq!(budget.get_reserved_bytes(), 0);
}

#[test]
fn the_cache_stays_within_its_capacity() {
    assert!(run_requests(&MemoryBudget::default(), Some(20_000)).get_hit_count() > 0);
    assert_eq!(run_requests(&MemoryBudget::default(), Some(0)).get_hit_count(), 0);
}

#[test]
fn a_search_with_price_lists_follows_the_index_of_its_lists() {
    let (engine, cache) =
        (TestEngine::open(None), ResultCache::new(&MemoryBudget::default(), None));
    engine.add_index("parts", json!({"priceListIndex": "prices"}), json!([{"id": 1, "price": 90}]));
    engine.update_settings("prices", &json!({"priceListFormat": {"attribute": "price"}}));
    for price in 1..4 {
        let rows = json!([{"id": 1, "list": 7, "documentId": 1, "price": price}]);
        engine.write_documents("prices", WriteMethod::Replace, rows.to_string());
        let version = engine.get_version();
        for (body, expected) in [(r#"{"priceLists": [7]}"#, price), ("{}", 90)].repeat(3) {
            let request = SearchRequest::from_json(body.as_bytes()).unwrap();
            let request = ReadRequest::Search { index_uid: "parts".into(), request };
            assert_equals_computed(&cache, &version, &request);
            let (response, _) = read_one_node(&version, &request).unwrap();
            assert!(response.contains(&format!(r#""price":{expected}"#)), "{response}");
        }
    }
    assert!(cache.get_hit_count() > 0);
}
