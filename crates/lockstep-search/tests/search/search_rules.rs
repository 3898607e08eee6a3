//! Search rules against a model that reorders the complete results of plain searches.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_index::search_rules::{RuleChange, RulePatch};
use lockstep_search::{MultiSearchRequest, ReadRequest, Restrictions, ResultCache, SearchRequest};
use lockstep_types::{
    ErrorCode, IndexOperation, MemoryBudget, RULES_INDEX_UID, WorkContext, WriteMethod,
};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::sharded::{create_outcome, read_one_node, read_shards};

const WORDS: [&str; 6] = ["brake", "pad", "oil", "filter", "disc", "ceramic"];
const DOCUMENT_COUNT: u64 = 300;

fn apply_change(engine: &TestEngine, change: RuleChange) {
    let index_uid = RULES_INDEX_UID.to_owned();
    let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
    engine.apply_task(operation, serde_json::to_vec(&change).unwrap());
}

pub fn update_rule(engine: &TestEngine, uid: &str, rule: &Value) {
    let patch = RulePatch::from_json(uid, rule.as_object().unwrap().clone()).unwrap().into();
    apply_change(engine, RuleChange::UpdateRule { uid: uid.to_owned(), patch });
}

fn create_search(body: &Value, tenant_filter: Option<&Value>) -> ReadRequest {
    let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    request
        .apply_restrictions(Restrictions::new(tenant_filter, Default::default()).unwrap())
        .unwrap();
    ReadRequest::Search { index_uid: INDEX_UID.into(), request }
}

fn create_federation(queries: Value, limit: u64) -> ReadRequest {
    let body = json!({"queries": queries, "federation": {"limit": limit}});
    ReadRequest::MultiSearch(MultiSearchRequest::from_json(body.to_string().as_bytes()).unwrap())
}

/// Every cluster must give the same bytes, or refuse pins and weights.
fn read_with_rules(engine: &TestEngine, request: &ReadRequest) -> Value {
    let (version, mut local_request) = (engine.get_version(), request.clone());
    local_request.apply_search_rules(&version).unwrap();
    let expected = read_one_node(&version, &local_request);
    for cluster in &engine.clusters {
        let (versions, mut request) = (cluster.lock().unwrap().list_versions(), request.clone());
        match request.apply_search_rules(&versions[0]) {
            Ok(()) => assert_eq!(read_shards(&versions, &request).0, expected),
            Err(error) => assert_eq!(error.code, ErrorCode::FeatureNotSupported),
        }
    }
    expected.unwrap().0.parse().unwrap()
}

fn generate_document(id: u64, random: &mut StdRng) -> Value {
    let word_count = random.random_range(1..4);
    let name = Vec::from_iter(WORDS.sample(random, word_count).copied()).join(" ");
    let [brand, price, group] = [4, 20, 120].map(|count| random.random_range(0..count));
    json!({"id": id, "name": name, "brand": format!("b{brand}"), "price": price, "group": group})
}

/// The documents are in several segments, with patches and deletions.
fn create_engine(random: &mut StdRng) -> TestEngine {
    let settings = json!({
        "searchableAttributes": ["name"], "sortableAttributes": ["price"],
        "filterableAttributes": ["brand", "price", "group"],
    });
    let documents = (0..DOCUMENT_COUNT).map(|id| generate_document(id, random)).collect();
    let engine = TestEngine::with_index(settings, documents);
    for _ in 0..3 {
        let ids = Vec::from_iter((0..30).map(|_| random.random_range(0..DOCUMENT_COUNT)));
        let documents = Value::from_iter(ids[5..].iter().map(|id| generate_document(*id, random)));
        engine.write_documents(INDEX_UID, WriteMethod::Replace, documents.to_string());
        engine.delete_documents(INDEX_UID, json!(ids[..5]).to_string());
    }
    engine
}

fn generate_rule(random: &mut StdRng, only_hides: bool) -> Value {
    let generate_id = |random: &mut StdRng| random.random_range(0..DOCUMENT_COUNT).to_string();
    let (mut pins, mut scales) = (Vec::new(), Vec::new());
    for _ in 0..random.random_range(0..4) * u32::from(!only_hides) {
        pins.push(json!({"id": random.random_range(0..25).to_string(), "position": random.random_range(0..12)}));
    }
    for _ in 0..random.random_range(0..3) {
        let weight = if only_hides {
            0.0
        } else {
            *[0.0, 0.5, 0.95, 1.03, 2.0, 2.0].choose(random).unwrap()
        };
        let mut scale = json!({"weight": weight});
        if random.random_bool(0.4) {
            scale["ids"] = (0..random.random_range(0..120)).map(|_| generate_id(random)).collect();
        }
        if scale["ids"].is_null() || random.random() {
            let filters = ["brand = b0", "brand = b1", "price < 5", "price >= 15", "name = brake"];
            scale["filter"] = json!(filters.choose(random));
        }
        if weight > 0.0 && random.random_bool(0.3) {
            scale["maxHits"] = random.random_range(1..6).into();
        }
        if random.random_bool(0.3) {
            scale["indexUid"] = json!([INDEX_UID, "other"].choose(random));
        }
        scales.push(scale);
    }
    let conditions = match random.random_range(0..6) {
        0 => json!({"query": {"words": WORDS.choose(random).unwrap().to_uppercase()}}),
        1 => json!({"query": {"isEmpty": random.random::<bool>()}}),
        2 => json!({"filter": {"values": {"brand": "B1"}}}),
        _ => json!({}),
    };
    let precedence = random.random_bool(0.7).then(|| random.random_range(0..3));
    let actions = json!({"pin": pins, "scale": scales});
    json!({"precedence": precedence, "active": random.random_bool(0.9), "conditions": conditions, "actions": actions})
}

fn is_selected(scale: &Value, hit: &Value) -> bool {
    let price = hit["price"].as_u64().unwrap();
    scale["indexUid"] != "other"
        && scale["ids"].as_array().is_none_or(|ids| ids.contains(&hit["id"].to_string().into()))
        && scale["filter"].as_str().is_none_or(|filter| match filter {
            "price < 5" => price < 5,
            "price >= 15" => price >= 15,
            // `name` is not filterable.
            _ => filter == format!("brand = {}", hit["brand"].as_str().unwrap()),
        })
}

/// Keeps the first hit of each group.
fn remove_duplicates(hits: &mut Vec<Value>, search: &Value) {
    let (path, mut values) = (search["distinct"].as_str().unwrap_or("id"), BTreeSet::new());
    hits.retain(|hit| values.insert(hit[path].to_string()));
}

/// Returns all hits of `search` in order. `list_hits` returns those of a plain search.
fn compute_hits(
    rules: &[Value],
    search: &Value,
    list_hits: impl Fn(&str) -> Vec<Value>,
) -> Vec<Value> {
    let query = search["q"].as_str().unwrap();
    let mut rules = Vec::from_iter(rules.iter().filter(|rule| {
        let (conditions, words) = (&rule["conditions"], &rule["conditions"]["query"]["words"]);
        rule["active"] == true
            && words.as_str().is_none_or(|word| query.contains(&word.to_lowercase()))
            && conditions["query"]["isEmpty"].as_bool().is_none_or(|it| it == query.is_empty())
            && (conditions["filter"].is_null() || search["filter"] == "brand IN [b1, b2]")
    }));
    rules.sort_by_key(|rule| rule["precedence"].as_u64().unwrap_or(u64::MAX));
    let list_actions = |kind: &'static str| {
        rules.iter().flat_map(move |it| it["actions"][kind].as_array().unwrap())
    };
    let filtered = list_hits("");
    let mut pins = Vec::from_iter(list_actions("pin").filter_map(|pin| {
        let id: u64 = pin["id"].as_str()?.parse().ok()?;
        let mut hit = filtered.iter().find(|hit| hit["id"] == id)?.clone();
        (hit["position"], hit["_rankingScore"]) = (pin["position"].clone(), 1.0.into());
        Some(hit)
    }));
    let mut hits = list_hits(query);
    hits.retain(|hit| {
        pins.iter().any(|pin| pin["id"] == hit["id"])
            || !list_actions("scale").any(|scale| scale["weight"] == 0.0 && is_selected(scale, hit))
    });
    let mut weights = BTreeMap::new();
    for scale in list_actions("scale").filter(|scale| scale["weight"] != 0.0) {
        let mut selected = Vec::from_iter(hits.iter().filter(|it| is_selected(scale, it)).cloned());
        if let Some(count) = scale["maxHits"].as_u64() {
            remove_duplicates(&mut selected, search);
            selected.truncate(count as usize);
        }
        for hit in selected {
            *weights.entry(hit["id"].as_u64()).or_insert(1.0) *= scale["weight"].as_f64().unwrap();
        }
    }
    for hit in &mut hits {
        let weight = weights.get(&hit["id"].as_u64()).unwrap_or(&1.0);
        hit["_rankingScore"] = (hit["_rankingScore"].as_f64().unwrap() * weight).into();
    }
    hits.sort_by(|left, right| {
        let [left_price, right_price] =
            [left, right].map(|it| search["sort"].as_array().and(it["price"].as_u64()));
        let [left, right] = [left, right].map(|hit| hit["_rankingScore"].as_f64().unwrap());
        left_price.cmp(&right_price).then(right.total_cmp(&left))
    });
    hits.splice(..0, pins);
    remove_duplicates(&mut hits, search);
    pins = hits.extract_if(.., |hit| hit.get("position").is_some()).collect();
    pins.sort_by_key(|pin| pin["position"].as_u64());
    let (mut pins, mut hits, mut merged) =
        (pins.into_iter().peekable(), hits.into_iter(), Vec::new());
    while let Some(hit) = (pins
        .next_if(|pin| pin["position"].as_u64() <= Some(merged.len() as u64)))
    .or_else(|| hits.next())
    .or_else(|| pins.next())
    {
        merged.push(hit);
    }
    merged
}

fn generate_search(random: &mut StdRng) -> Value {
    let word_count = random.random_range(0..4);
    let query = Vec::from_iter(WORDS.sample(random, word_count).copied()).join(" ");
    let filter = [None, None, Some("brand IN [b1, b2]"), Some("brand != b1"), Some("price = 3")];
    json!({
        "q": query, "filter": filter.choose(random), "showRankingScore": true,
        "sort": (query.is_empty() && random.random()).then_some(["price:asc"]),
        "distinct": random.random_bool(0.25).then_some("group"),
    })
}

fn list_scored_ids(hits: &[Value]) -> Vec<(Option<u64>, Option<f64>)> {
    hits.iter().map(|hit| (hit["id"].as_u64(), hit["_rankingScore"].as_f64())).collect()
}

fn check_search(engine: &TestEngine, rules: &[Value], cache: &ResultCache, random: &mut StdRng) {
    let (mut search, version) = (generate_search(random), engine.get_version());
    let tenant_filter = random.random_bool(0.3).then(|| json!("price > 2"));
    let expected = compute_hits(rules, &search, |query| {
        let mut plain = search.clone();
        (plain["q"], plain["distinct"], plain["limit"]) = (query.into(), Value::Null, 1000.into());
        let (json, _) =
            read_one_node(&version, &create_search(&plain, tenant_filter.as_ref())).unwrap();
        serde_json::from_value(json.parse::<Value>().unwrap()["hits"].take()).unwrap()
    });
    let (page, page_length) = (random.random_range(1..4), random.random_range(0..15));
    if tenant_filter.is_none() {
        search["indexUid"] = INDEX_UID.into();
        let response =
            read_with_rules(engine, &create_federation(json!([search]), page_length as u64));
        let expected_ids = get_ids(&expected.iter().take(page_length).cloned().collect());
        assert_eq!(get_ids(&response["hits"]), expected_ids, "federation of {search} {rules:?}");
        search.as_object_mut().unwrap().shift_remove("indexUid");
    }
    (search["page"], search["hitsPerPage"]) = (page.into(), page_length.into());
    let has_facets = search["distinct"].is_null() && random.random();
    search["facets"] = json!(has_facets.then_some(["brand"]));
    let mut request = create_search(&search, tenant_filter.as_ref());
    let response = read_with_rules(engine, &request);
    let expected_page =
        Vec::from_iter(expected.iter().skip((page - 1) * page_length).take(page_length).cloned());
    assert_eq!(
        (list_scored_ids(response["hits"].as_array().unwrap()), &response["totalHits"]),
        (list_scored_ids(&expected_page), &json!(expected.len())),
        "{search} {tenant_filter:?} {}",
        json!(rules)
    );
    let mut counts = BTreeMap::<_, u64>::new();
    expected.iter().for_each(|hit| *counts.entry(hit["brand"].as_str().unwrap()).or_default() += 1);
    assert!(!has_facets || response["facetDistribution"]["brand"] == json!(counts), "{search}");

    request.apply_search_rules(&version).unwrap();
    for _ in 0..3 {
        let mut output = Vec::new();
        let summaries =
            cache.execute_read(&request, &version, &WorkContext::default(), &mut output);
        assert_eq!(
            create_outcome(output, &summaries.unwrap()).0.parse::<Value>().unwrap(),
            response
        );
    }
}

/// `LOCKSTEP_TEST_SEED_COUNT` selects a longer run.
#[test]
fn searches_equal_the_model() {
    let seed_count = std::env::var("LOCKSTEP_TEST_SEED_COUNT").map_or(6, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let (engine, cache) =
            (create_engine(random), ResultCache::new(&MemoryBudget::default(), None));
        // The same searches follow each change of the rules, so an outdated cache entry would show.
        let search_seed = random.random();
        for round in 0..6 {
            let rules = Vec::from_iter((0..4).map(|_| generate_rule(random, round % 3 == 0)));
            (0..).zip(&rules).for_each(|(uid, rule)| update_rule(&engine, &format!("{uid}"), rule));
            let random = &mut StdRng::seed_from_u64(search_seed);
            (0..20).for_each(|_| check_search(&engine, &rules, &cache, random));
        }
        assert!(cache.get_hit_count() > 0);
    }
}

fn create_small_engine() -> TestEngine {
    let documents = (0..6).map(|id| json!({"id": id, "name": "brake pad", "cost": id}));
    TestEngine::with_index(json!({"filterableAttributes": ["cost"]}), documents.collect())
}

#[test]
fn window_follows_the_time_of_tasks() {
    let engine = create_small_engine();
    let window = json!({"start": "1970-01-01T00:00:01Z", "end": "1970-01-01T01:00:02+01:00"});
    let actions = json!({"scale": [{"weight": 0, "ids": ["0"]}]});
    update_rule(&engine, "sale", &json!({"conditions": {"time": window}, "actions": actions}));
    for (time, first_id, boundary) in [
        (999_999, 0, Some(1_000_000)),
        (1_000_000, 1, Some(2_000_000)),
        (5, 1, Some(2_000_000)),
        (2_000_000, 0, None),
    ] {
        apply_change(&engine, RuleChange::AdvanceTime(time));
        assert_eq!(
            read_with_rules(&engine, &create_search(&json!({}), None))["hits"][0]["id"],
            first_id
        );
        assert_eq!(engine.get_version().get_search_rules().unwrap().get_next_boundary(), boundary);
    }
}

#[test]
fn negated_word_meets_no_condition() {
    let engine = create_small_engine();
    let actions = json!({"pin": [{"id": "4", "position": 0}]});
    let conditions = json!({"query": {"words": "brake disc"}});
    update_rule(&engine, "discs", &json!({"conditions": conditions, "actions": actions}));
    for (query, is_pinned) in [
        ("brake disc", true),
        ("brake-disc", true),
        ("brake disc -drum", true),
        ("brake -disc", false),
        ("brake -\"é disc\"", false),
    ] {
        let response = read_with_rules(&engine, &create_search(&json!({"q": query}), None));
        assert_eq!(response["hits"][0]["id"] == 4, is_pinned, "{query}");
    }
}

#[test]
fn limits_and_exclusions_drop_weights_and_never_hiding() {
    let engine = create_small_engine();
    let scales =
        (0..12).map(|index| json!({"weight": 2, "filter": format!("cost = {}", 3 + index / 10)}));
    let scales = Value::from_iter(scales.chain([json!({"weight": 0, "filter": "cost = 0"})]));
    update_rule(&engine, "margin", &json!({"actions": {"scale": scales}}));
    let response =
        read_with_rules(&engine, &create_search(&json!({"showRankingScoreDetails": true}), None));
    assert_eq!(get_ids(&response["hits"]), [3, 1, 2, 4, 5]);
    assert_eq!(response["hits"][0]["_rankingScoreDetails"]["scale"]["totalWeight"], 1024.0);

    let (mut request, mut restrictions) = (SearchRequest::default(), Restrictions::default());
    restrictions.exclude_attributes(["cost".to_owned()].into());
    request.apply_restrictions(restrictions).unwrap();
    let response =
        read_with_rules(&engine, &ReadRequest::Search { index_uid: INDEX_UID.into(), request });
    assert_eq!(get_ids(&response["hits"]), [1, 2, 3, 4, 5]);
}

#[test]
fn pin_has_its_position_in_a_federation_whatever_the_weights() {
    let engine = create_small_engine();
    engine.add_index(
        "other",
        json!({}),
        json!([{"id": 10, "name": "oil"}, {"id": 11, "name": "oil"}]),
    );
    let pin = json!({"id": "4", "position": 1, "indexUid": INDEX_UID});
    update_rule(&engine, "first", &json!({"actions": {"pin": [pin]}}));
    let queries = json!([
        {"indexUid": "other", "q": "oil"},
        {"indexUid": INDEX_UID, "q": "oil", "federationOptions": {"weight": 0.1}},
        {"indexUid": INDEX_UID, "q": "brake", "federationOptions": {"weight": 0.1}},
    ]);
    let response = read_with_rules(&engine, &create_federation(queries, 4));
    assert_eq!(get_ids(&response["hits"]), [10, 4, 11, 0]);
    assert_eq!(response["estimatedTotalHits"], 8);
}
