//! No answer depends on data that a credential hides, and hiding rules keep hiding.
//!
//! Twin catalogs differ only in such data: the documents outside the tenant's filter, the other shops'
//! elements and an excluded attribute. Every request must get the same answer from both.

use lockstep_index::search_rules::RulePatch;
use lockstep_index::{Settings, SettingsPatch};
use lockstep_search::{
    FacetSearchRequest, MultiSearchRequest, ReadRequest, Restrictions, SearchRequest,
};
use lockstep_types::{ApiError, ErrorCode, WriteMethod};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::search_rules::update_rule;
use crate::sharded::{read_one_node, read_shards};

const WORDS: [&str; 6] = ["brake", "pad", "oil", "filter", "disc", "ceramic"];
const DOCUMENT_COUNT: u64 = 150;

const TENANT_FILTERS: [&str; 2] =
    ["region = 0 AND offers.{shop = 42}", "region = 0 AND (offers.{shop = 42} OR brand = pad)"];

/// Filters that read no excluded attribute. A hiding rule may read one, like a tenant's filter.
const FILTERS: [&str; 13] = [
    "offers.price < 10",
    "offers.price != 5",
    "offers.{price > 5 AND grade = oil}",
    "offers.{price != 3}",
    "(offers.price < 10 AND offers.grade = pad) OR brand = oil",
    "offers.price > 3 AND (offers.grade = pad OR brand = oil)",
    "NOT (offers.price < 15 AND offers.shop = 7)",
    "offers.span = 12",
    "offers.grade EXISTS",
    "offers IS EMPTY",
    "offers NOT EXISTS",
    "offers = brake",
    "brand = disc",
];
const PATHS: [&str; 7] =
    ["offers", "offers.price", "offers.grade", "offers.span", "offers.shop", "brand", "cost"];

fn choose_word(random: &mut StdRng) -> &'static str {
    WORDS.choose(random).unwrap()
}

fn generate_offer(shop: u32, random: &mut StdRng) -> Value {
    let price = random.random_range(0..20);
    json!({"shop": shop, "price": price, "maxPrice": price + 3, "grade": choose_word(random)})
}

fn generate_document(id: u64, visible: &mut StdRng, hidden: &mut StdRng) -> Value {
    let region = visible.random_range(0..4) / 3;
    let mut offers =
        Vec::from_iter((0..hidden.random_range(0..4)).map(|_| match hidden.random_range(0..5) {
            0 => json!(choose_word(hidden)),
            1 => json!(hidden.random_range(0..20)),
            _ => generate_offer(7, hidden),
        }));
    let cost =
        json!([json!(hidden.random_range(0..20)), json!(choose_word(hidden))].choose(hidden));
    let random = if region == 0 { visible } else { hidden };
    offers.extend((0..random.random_range(0..3)).map(|_| generate_offer(42, random)));
    let name = [(); 2].map(|()| choose_word(random)).join(" ");
    json!({"id": id, "name": name, "brand": choose_word(random), "region": region, "offers": offers, "cost": cost})
}

/// The twins have the same `seed`.
fn create_twin(seed: u64, hidden_seed: u64) -> TestEngine {
    let [visible, hidden] = &mut [seed, hidden_seed].map(StdRng::seed_from_u64);
    let custom_rule = ["offers:desc", "offers.price:asc", "cost:asc"].choose(visible).unwrap();
    let mut settings = json!({
        "filterableAttributes": ["region", "brand", "offers", "cost"],
        "sortableAttributes": ["brand", "offers", "cost"],
        "rankingRules": ["words", "sort", custom_rule, "typo", "attribute", "exactness"],
    });
    if seed.is_multiple_of(2) {
        settings["elementAttributes"] = json!({"offers": {
            "queryFields": ["grade"], "ranges": {"span": ["price", "maxPrice"]},
        }});
    }
    let documents = (0..DOCUMENT_COUNT).map(|id| generate_document(id, visible, hidden));
    let engine = TestEngine::with_index(settings, documents.collect());
    let updates = (0..DOCUMENT_COUNT).step_by(7).map(|id| generate_document(id, visible, hidden));
    engine.write_documents(INDEX_UID, WriteMethod::Update, Value::from_iter(updates).to_string());
    engine
}

fn generate_rule(random: &mut StdRng) -> Value {
    let scales = Vec::from_iter((0..random.random_range(0..3)).map(|_| {
        let (weight, filter) = ([0.0, 0.5, 2.0].choose(random).unwrap(), FILTERS.choose(random));
        match random.random_range(0..8) {
            0 => json!({"weight": 2, "filter": "cost < 10"}),
            1 => json!({"weight": 2, "filter": filter, "maxHits": 3}),
            _ => json!({"weight": weight, "filter": filter}),
        }
    }));
    let id = random.random_range(0..DOCUMENT_COUNT).to_string();
    let pins = random.random_bool(0.3).then(|| [json!({"id": id, "position": 1})]);
    json!({"actions": {"scale": scales, "pin": pins}})
}

fn generate_body(random: &mut StdRng) -> Value {
    let query = [
        String::new(),
        choose_word(random).to_owned(),
        format!("{} {}", choose_word(random), choose_word(random)),
        format!("{} {}", choose_word(random), random.random_range(0..25)),
    ];
    let mut body = json!({"q": query.choose(random), "showRankingScoreDetails": true});
    let [sorted, counted, ranged, distinct] = [(); 4].map(|()| *PATHS.choose(random).unwrap());
    let facet = *["*", "*", "offers*", counted].choose(random).unwrap();
    for (name, probability, value) in [
        ("filter", 0.4, json!(FILTERS.choose(random))),
        ("sort", 0.25, json!([format!("{sorted}:asc")])),
        ("facets", 0.5, json!([facet])),
        ("facetRanges", 0.15, json!({ranged: [0, 10]})),
        ("distinct", 0.1, json!(distinct)),
        ("matchedElements", 0.2, json!(["offers"])),
        ("attributesToHighlight", 0.2, json!(["*"])),
        ("showMatchesPosition", 0.2, json!(true)),
    ] {
        if random.random_bool(probability) {
            body[name] = value;
        }
    }
    body
}

/// Returns a description of the request, and the request unless the restrictions refuse it.
fn generate_request(random: &mut StdRng) -> (String, Result<ReadRequest, ApiError>) {
    let tenant = json!(TENANT_FILTERS.choose(random));
    let mut restrictions = Restrictions::new(Some(&tenant), Default::default()).unwrap();
    restrictions.exclude_attributes(["cost".to_owned()].into());
    restrictions.hide_elements("offers");
    let (mut body, path, index_uid) =
        (generate_body(random), PATHS.choose(random), INDEX_UID.into());
    let request = match random.random_range(0..6) {
        0 => {
            body = json!({"facetName": path, "q": body["q"], "filter": body["filter"]});
            let mut request = FacetSearchRequest::from_json(body.to_string().as_bytes()).unwrap();
            let result = request.apply_restrictions(restrictions);
            result.map(|()| ReadRequest::FacetSearch { index_uid, request })
        }
        1 => {
            let query = json!({"indexUid": INDEX_UID, "q": body["q"], "filter": body["filter"], "sort": body["sort"]});
            body = json!({"queries": [query], "federation": {"facetsByIndex": {INDEX_UID: body["facets"]}}});
            let mut request = MultiSearchRequest::from_json(body.to_string().as_bytes()).unwrap();
            let result = request.apply_restrictions(|_| Ok(restrictions.clone()));
            result.map(|()| ReadRequest::MultiSearch(request))
        }
        _ => {
            let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
            let result = request.apply_restrictions(restrictions);
            result.map(|()| ReadRequest::Search { index_uid, request })
        }
    };
    (format!("{body}, tenant {tenant}"), request)
}

/// Returns the answer of one node, after comparing it with those of the clusters.
fn read_answer(engine: &TestEngine, request: &ReadRequest) -> Result<Value, ApiError> {
    let (version, mut local_request) = (engine.get_version(), request.clone());
    local_request.apply_search_rules(&version)?;
    let answer = read_one_node(&version, &local_request);
    for cluster in &engine.clusters {
        let (versions, mut request) = (cluster.lock().unwrap().list_versions(), request.clone());
        request.apply_search_rules(&versions[0]).unwrap();
        let sharded = read_shards(&versions, &request).0;
        // A partitioned index leaves out pins and weights.
        if !sharded.as_ref().is_ok_and(|it| it.0.contains(r#""degraded":true"#)) {
            assert_eq!(sharded, answer);
        }
    }
    Ok(answer?.0.parse().unwrap())
}

#[test]
fn no_answer_depends_on_hidden_data() {
    let mut answer_count = 0;
    for seed in 0..6 {
        let twins = [100, 200].map(|hidden_seed| create_twin(seed, hidden_seed));
        let random = &mut StdRng::seed_from_u64(seed);
        for _ in 0..25 {
            let rule = generate_rule(random);
            twins.iter().for_each(|engine| update_rule(engine, "rule", &rule));
            for _ in 0..12 {
                let (context, Ok(request)) = generate_request(random) else { continue };
                let [left, right] = twins.each_ref().map(|engine| read_answer(engine, &request));
                assert_eq!(left, right, "seed {seed}: {context}, rule {rule}");
                answer_count += usize::from(left.is_ok());
            }
        }
    }
    assert!(answer_count > 1000, "{answer_count} of 1,800 requests had an answer");
}

fn create_small_engine(filterable_attributes: &[&str]) -> TestEngine {
    let documents = json!([
        {"id": 1, "name": "airbag", "offers": [{"shop": 42, "price": 50}, {"shop": 7, "price": 5}]},
        {"id": 2, "name": "airbag", "offers": [{"shop": 42, "price": 5}], "recalled": true},
        {"id": 3, "name": "airbag", "offers": [{"shop": 42, "price": 50}], "status": "discontinued"},
    ]);
    TestEngine::with_index(json!({"filterableAttributes": filterable_attributes}), documents)
}

fn create_scale_rule(filter: &str, weight: u32, index_uid: Option<&str>) -> Value {
    json!({"actions": {"scale": [{"filter": filter, "weight": weight, "indexUid": index_uid}]}})
}

fn list_hits(engine: &TestEngine, restrictions: Restrictions) -> Result<Vec<u64>, ErrorCode> {
    let mut request = SearchRequest::default();
    request.apply_restrictions(restrictions).unwrap();
    let answer = read_answer(engine, &ReadRequest::Search { index_uid: INDEX_UID.into(), request });
    answer.map(|answer| get_ids(&answer["hits"])).map_err(|error| error.code)
}

#[test]
fn an_action_reads_the_visible_elements() {
    let engine = create_small_engine(&["offers"]);
    let mut restrictions =
        Restrictions::new(Some(&json!("offers.{shop = 42}")), Default::default()).unwrap();
    restrictions.hide_elements("offers");
    for (filter, weight, expected) in [
        ("offers.price < 10", 2, &[2, 1, 3][..]),
        ("offers.price < 10", 0, &[1, 3]),
        ("offers EXISTS", 0, &[]),
        ("offers IS EMPTY OR offers = 5", 0, &[1, 2, 3]),
    ] {
        update_rule(&engine, "rule", &create_scale_rule(filter, weight, None));
        assert_eq!(list_hits(&engine, restrictions.clone()).unwrap(), expected, "{filter}");
    }
}

#[test]
fn a_hiding_filter_that_is_partly_filterable_hides_what_it_can_or_refuses() {
    let engine = create_small_engine(&["recalled"]);
    let refusal = || Err(ErrorCode::InvalidSearchFilter);
    for (filter, expected, expected_if_named) in [
        ("recalled = true OR status = discontinued", &[1, 3][..], refusal()),
        ("NOT (recalled != true AND status = sold)", &[1, 3], refusal()),
        ("recalled = true AND status != sold", &[1, 2, 3], Ok(vec![1, 3])),
        ("status != sold", &[1, 2, 3], refusal()),
    ] {
        update_rule(&engine, "rule", &create_scale_rule(filter, 0, None));
        assert_eq!(list_hits(&engine, Restrictions::default()).unwrap(), expected, "{filter}");
        update_rule(&engine, "rule", &create_scale_rule(filter, 0, Some(INDEX_UID)));
        assert_eq!(list_hits(&engine, Restrictions::default()), expected_if_named, "{filter}");
    }
}

#[test]
fn no_change_may_leave_a_hiding_filter_without_its_attributes() {
    let engine = create_small_engine(&["recalled", "offers"]);
    let range = json!({"offers": {"ranges": {"span": ["price", "maxPrice"]}}});
    engine.update_settings(INDEX_UID, &json!({"elementAttributes": range}));
    let rule = create_scale_rule("recalled = true OR offers.span = 1 OR status = sold", 0, None);
    update_rule(&engine, "rule", &rule);
    let version = engine.get_version();
    let old: &Settings = version.get_index(INDEX_UID).unwrap().settings();
    let no_equality =
        json!({"attributePatterns": ["*"], "features": {"filter": {"equality": false}}});
    for (patch, is_accepted) in [
        (json!({"filterableAttributes": ["recalled", "offers.price", "offers.maxPrice"]}), true),
        (json!({"filterableAttributes": ["offers"]}), false),
        (json!({"filterableAttributes": [no_equality]}), false),
        (json!({"elementAttributes": null}), false),
    ] {
        let new = SettingsPatch::from_json(patch.clone()).unwrap().apply_to(old).unwrap();
        let result = version.check_hiding_settings((INDEX_UID, &new), ErrorCode::BadRequest);
        assert_eq!(result.is_ok(), is_accepted, "{patch}");
    }
    for (weight, index_uid, is_accepted) in [
        (0, Some(INDEX_UID), false),
        (0, Some("other"), true),
        (0, None, true),
        (2, Some(INDEX_UID), true),
    ] {
        let rule = create_scale_rule("status = sold", weight, index_uid);
        let patch = RulePatch::from_json("new", rule.as_object().unwrap().clone()).unwrap();
        assert_eq!(version.check_rule_patch("new", &patch).is_ok(), is_accepted, "{rule}");
    }
}

/// A document without `name` has another title, and the index has other terms for a title.
#[test]
#[should_panic(expected = "the scores differ")]
fn no_score_shows_that_a_document_has_an_excluded_title() {
    let documents = json!([
        {"id": 1, "name": "secret", "label": "brake pad set"},
        {"id": 2, "label": "brake pad set"},
    ]);
    let (engine, mut restrictions) =
        (TestEngine::with_index(json!({}), documents), Restrictions::default());
    restrictions.exclude_attributes(["name".to_owned()].into());
    let mut request =
        SearchRequest::from_json(br#"{"q": "brake", "showRankingScore": true}"#).unwrap();
    request.apply_restrictions(restrictions).unwrap();
    let hits = &engine.run_parsed_search(&request).unwrap()["hits"];
    assert_eq!(hits.as_array().unwrap().len(), 2);
    assert_eq!(hits[0]["_rankingScore"], hits[1]["_rankingScore"], "the scores differ");
}
