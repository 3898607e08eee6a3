//! Search rules against a model that reorders the complete results of plain searches.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_index::Version;
use lockstep_index::search_rules::{RuleChange, RulePatch};
use lockstep_search::{MultiSearchRequest, ReadRequest, Restrictions, ResultCache, SearchRequest};
use lockstep_types::{
    ApiError, ErrorCode, IndexOperation, MemoryBudget, RULES_INDEX_UID, WorkContext, WriteMethod,
};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::sharded::{create_outcome, read_one_node, read_shards};

const WORDS: [&str; 6] = ["brake", "pad", "oil", "filter", "disc", "ceramic"];
const DOCUMENT_COUNT: u64 = 300;
const FILTERS: [Option<&str>; 6] = [
    None,
    None,
    Some("brand IN [b1, b2]"),
    Some("brand != b1"),
    Some("price = 3"),
    Some("offers.stock > 0"),
];
/// A tenant with this filter sees only the elements that satisfy it.
const SHOP_FILTER: &str = "offers.{shop = 42}";

fn apply_change(engine: &TestEngine, change: RuleChange) {
    let index_uid = RULES_INDEX_UID.to_owned();
    let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
    engine.apply_task(operation, serde_json::to_vec(&change).unwrap());
}

pub fn update_rule(engine: &TestEngine, uid: &str, rule: &Value) {
    let patch = RulePatch::from_json(uid, rule.as_object().unwrap().clone()).unwrap().into();
    apply_change(engine, RuleChange::UpdateRule { uid: uid.to_owned(), patch });
}

fn create_restrictions(tenant_filter: Option<&Value>) -> Restrictions {
    let mut restrictions = Restrictions::new(tenant_filter, Default::default()).unwrap();
    if tenant_filter.is_some_and(|filter| filter == SHOP_FILTER) {
        restrictions.hide_elements("offers");
    }
    restrictions
}

fn create_search(body: &Value, tenant_filter: Option<&Value>) -> ReadRequest {
    let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    request.apply_restrictions(create_restrictions(tenant_filter)).unwrap();
    ReadRequest::Search { index_uid: INDEX_UID.into(), request }
}

fn create_federation(body: Value, tenant_filter: Option<&Value>) -> ReadRequest {
    let mut request = MultiSearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    request.apply_restrictions(|_| Ok(create_restrictions(tenant_filter))).unwrap();
    ReadRequest::MultiSearch(request)
}

/// Every cluster must give the same bytes, or say that it has left out pins and weights.
fn read_with_rules(engine: &TestEngine, request: &ReadRequest) -> Value {
    let (version, mut local_request) = (engine.get_version(), request.clone());
    local_request.apply_search_rules(&version).unwrap();
    let expected = read_one_node(&version, &local_request).unwrap();
    for cluster in &engine.clusters {
        let (versions, mut request) = (cluster.lock().unwrap().list_versions(), request.clone());
        request.apply_search_rules(&versions[0]).unwrap();
        let answer = read_shards(&versions, &request).0.unwrap();
        if !answer.0.contains(r#""degraded":true"#) {
            assert_eq!(answer, expected);
        }
    }
    expected.0.parse().unwrap()
}

fn generate_document(id: u64, random: &mut StdRng) -> Value {
    let word_count = random.random_range(1..4);
    let name = Vec::from_iter(WORDS.sample(random, word_count).copied()).join(" ");
    let [brand, price, group, sales] = [4, 20, 120, 3].map(|count| random.random_range(0..count));
    let numbers =
        BTreeSet::from_iter((0..random.random_range(0..4)).map(|_| random.random_range(0..90)));
    let offers = Value::from_iter(
        (0..random.random_range(0..4))
            .map(|_| json!({"shop": ([7, 42].choose(random)), "stock": random.random_range(0..3)})),
    );
    json!({
        "id": id, "name": name, "brand": format!("b{brand}"), "price": price, "sales": sales,
        "group": if id < 25 { group % 8 } else { group }, "numbers": numbers, "offers": offers,
    })
}

/// What an index has besides the common settings.
#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Plain,
    /// Its searches have no text, because `_rankingScore` does not show where the rule applies.
    CustomRule,
    PriceLists,
}

/// The documents are in several segments, with patches and deletions.
fn create_engine(variant: Variant, random: &mut StdRng) -> TestEngine {
    let settings = json!({
        "searchableAttributes": ["name"], "sortableAttributes": ["price"],
        "filterableAttributes": ["brand", "price", "group", "numbers", "offers"],
        "elementAttributes": {"offers": {}},
    });
    let documents = (0..DOCUMENT_COUNT).map(|id| generate_document(id, random)).collect();
    let mut engine = TestEngine::with_index(settings, documents);
    for _ in 0..3 {
        let ids = Vec::from_iter((0..30).map(|_| random.random_range(0..DOCUMENT_COUNT)));
        let documents = Value::from_iter(ids[5..].iter().map(|id| generate_document(*id, random)));
        engine.write_documents(INDEX_UID, WriteMethod::Replace, documents.to_string());
        engine.delete_documents(INDEX_UID, json!(ids[..5]).to_string());
    }
    if variant == Variant::CustomRule {
        engine
            .update_settings(INDEX_UID, &json!({"rankingRules": ["words", "sort", "sales:desc"]}));
    } else if variant == Variant::PriceLists {
        // Price lists need whole indexes.
        engine.clusters.clear();
        let rows = (0..DOCUMENT_COUNT).step_by(2).map(
            |id| json!({"id": id, "list": "42", "documentId": id, "price": random.random_range(0..20)}),
        );
        let format = json!({"priceListFormat": {"attribute": "price"}});
        engine.add_index("prices", format, rows.collect());
        engine.update_settings(INDEX_UID, &json!({"priceListIndex": "prices"}));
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
            let filters = [
                "brand = b0",
                "brand = b1",
                "price < 5",
                "price >= 15",
                "name = brake",
                "offers.stock = 0",
            ];
            scale["filter"] = json!(filters.choose(random));
        }
        if weight > 0.0 && random.random_bool(0.3) {
            scale["maxHits"] = random.random_range(1..6).into();
        }
        // A hiding action that names an index needs filterable attributes.
        if random.random_bool(0.3) && !(weight == 0.0 && scale["filter"] == "name = brake") {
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

/// `hit` has the effective price, and the elements that the tenant sees.
fn is_selected(scale: &Value, hit: &Value) -> bool {
    let price = hit["price"].as_f64().unwrap();
    scale["indexUid"] != "other"
        && scale["ids"].as_array().is_none_or(|ids| ids.contains(&hit["id"].to_string().into()))
        && scale["filter"].as_str().is_none_or(|filter| match filter {
            "price < 5" => price < 5.0,
            "price >= 15" => price >= 15.0,
            "offers.stock = 0" => {
                hit["offers"].as_array().unwrap().iter().any(|it| it["stock"] == 0)
            }
            // `name` is not filterable.
            _ => filter == format!("brand = {}", hit["brand"].as_str().unwrap()),
        })
}

/// Returns the ascending values of the distinct attribute. A hit without one is its own group.
fn list_group_values(hit: &Value, search: &Value) -> Vec<u64> {
    match search["distinct"].as_str().map(|path| &hit[path]) {
        Some(Value::Number(value)) => vec![value.as_u64().unwrap()],
        Some(Value::Array(values)) if !values.is_empty() => {
            values.iter().filter_map(Value::as_u64).collect()
        }
        _ => vec![1000 + hit["id"].as_u64().unwrap()],
    }
}

/// Keeps the hits that share no value with an earlier one that is kept.
fn remove_duplicates(hits: &mut Vec<Value>, search: &Value) {
    let mut seen = BTreeSet::new();
    hits.retain(|hit| {
        let values = list_group_values(hit, search);
        let is_new = values.iter().all(|value| !seen.contains(value));
        seen.extend(values.into_iter().filter(|_| is_new));
        is_new
    });
}

/// Puts the pins first by precedence, and the others in the order of their weighted scores.
fn sort_matches(matches: &mut [Value], search: &Value, variant: Variant) {
    let get_key = |hit: &Value| {
        let get_number = |name: &str| hit[name].as_f64().unwrap();
        match hit.get("rank") {
            Some(_) => [0.0, get_number("rank"), 0.0, 0.0],
            None => [
                1.0,
                if search["sort"].is_null() { 0.0 } else { get_number("price") },
                -get_number("_rankingScore"),
                if variant == Variant::CustomRule { -get_number("sales") } else { 0.0 },
            ],
        }
    };
    matches.sort_by(|left, right| get_key(left).partial_cmp(&get_key(right)).unwrap());
}

/// Returns the one list of matches that `rules` define for `search`. `list_hits` returns the matches of
/// a plain search.
fn compute_matches(
    rules: &[Value],
    (search, variant): (&Value, Variant),
    list_hits: impl Fn(&str) -> Vec<Value>,
) -> Vec<Value> {
    let query = search["q"].as_str().unwrap();
    let rules = (0..).zip(rules).filter(|(_, rule)| {
        let (conditions, words) = (&rule["conditions"], &rule["conditions"]["query"]["words"]);
        rule["active"] == true
            && words.as_str().is_none_or(|word| query.contains(&word.to_lowercase()))
            && conditions["query"]["isEmpty"].as_bool().is_none_or(|it| it == query.is_empty())
            && (conditions["filter"].is_null() || search["filter"] == "brand IN [b1, b2]")
    });
    let rules = BTreeMap::from_iter(
        rules.map(|(uid, rule)| (rule["precedence"].as_u64().unwrap_or(9) * 10 + uid, rule)),
    );
    let list_actions = |kind: &'static str| {
        rules.iter().flat_map(move |(&rank, rule)| {
            rule["actions"][kind].as_array().unwrap().iter().map(move |action| (rank, action))
        })
    };
    let filtered = list_hits("");
    let mut matches = Vec::from_iter(list_actions("pin").filter_map(|(rank, pin)| {
        let id: u64 = pin["id"].as_str()?.parse().ok()?;
        let mut hit = filtered.iter().find(|hit| hit["id"] == id)?.clone();
        (hit["position"], hit["rank"]) = (pin["position"].clone(), rank.into());
        hit["_rankingScore"] = 1.0.into();
        Some(hit)
    }));
    let scales = Vec::from_iter(list_actions("scale").map(|(_, scale)| scale));
    let mut hits = list_hits(query);
    hits.retain(|hit| {
        matches.iter().any(|pin| pin["id"] == hit["id"])
            || !scales.iter().any(|scale| scale["weight"] == 0.0 && is_selected(scale, hit))
    });
    let mut weights = BTreeMap::new();
    for scale in scales.iter().filter(|scale| scale["weight"] != 0.0) {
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
    matches.extend(hits);
    sort_matches(&mut matches, search, variant);
    remove_duplicates(&mut matches, &Value::Null);
    matches
}

/// Returns the hits among `matches`, with the pins at their positions.
fn compute_hits(mut matches: Vec<Value>, search: &Value) -> Vec<Value> {
    remove_duplicates(&mut matches, search);
    let mut pins = Vec::from_iter(matches.extract_if(.., |hit| hit.get("position").is_some()));
    let mut slots = vec![None; 2 * DOCUMENT_COUNT as usize];
    for may_move in [false, true] {
        pins.retain(|pin| {
            let free = &mut slots[pin["position"].as_u64().unwrap() as usize..];
            let mut free = free.iter_mut().take(if may_move { usize::MAX } else { 1 });
            free.find(|slot| slot.is_none()).map(|slot| *slot = Some(pin.clone())).is_none()
        });
    }
    let mut matches = matches.into_iter();
    slots.into_iter().filter_map(|pin| pin.or_else(|| matches.next())).collect()
}

fn generate_search(variant: Variant, random: &mut StdRng) -> Value {
    let word_count = random.random_range(0..4) * usize::from(variant != Variant::CustomRule);
    let query = Vec::from_iter(WORDS.sample(random, word_count).copied()).join(" ");
    json!({
        "q": query, "filter": FILTERS.choose(random), "showRankingScore": true,
        "sort": (query.is_empty() && random.random()).then_some(["price:asc"]),
        "distinct": ([None, None, Some("group"), Some("numbers")].choose(random)),
        "priceLists": (variant == Variant::PriceLists && random.random_bool(0.8)).then_some(["42"]),
    })
}

fn list_scored_ids(hits: &[Value]) -> Vec<(Option<u64>, Option<f64>)> {
    hits.iter().map(|hit| (hit["id"].as_u64(), hit["_rankingScore"].as_f64())).collect()
}

/// Returns the number of groups of each brand. A match counts in the group of its smallest value.
fn count_brands(matches: &[Value], search: &Value) -> Value {
    let groups = matches.iter().map(|it| (it["brand"].as_str(), list_group_values(it, search)[0]));
    let mut counts = BTreeMap::<_, u64>::new();
    for (brand, _) in BTreeSet::from_iter(groups) {
        *counts.entry(brand.unwrap()).or_default() += 1;
    }
    json!(counts)
}

/// One search under one state of the rules.
struct Case<'a> {
    engine: &'a TestEngine,
    rules: &'a [Value],
    variant: Variant,
    search: Value,
    tenant_filter: Option<Value>,
    page: usize,
    page_length: usize,
    is_numbered: bool,
}

impl Case<'_> {
    fn compute_matches(&self, search: &Value) -> Vec<Value> {
        compute_matches(self.rules, (search, self.variant), |query| {
            let mut plain = search.clone();
            (plain["q"], plain["distinct"], plain["limit"]) =
                (query.into(), Value::Null, 1000.into());
            let request = create_search(&plain, self.tenant_filter.as_ref());
            let (json, _) = read_one_node(&self.engine.get_version(), &request).unwrap();
            serde_json::from_value(json.parse::<Value>().unwrap()["hits"].take()).unwrap()
        })
    }

    fn add_pagination(&self, body: &mut Value) {
        if self.is_numbered {
            (body["page"], body["hitsPerPage"]) = (self.page.into(), self.page_length.into());
        } else {
            body["offset"] = ((self.page - 1) * self.page_length).into();
            body["limit"] = self.page_length.into();
        }
    }

    fn check_page(&self, body: &Value, response: &Value, matches: &[Value]) {
        let hits = compute_hits(matches.to_vec(), &self.search);
        let page = hits.iter().skip((self.page - 1) * self.page_length).take(self.page_length);
        let context = format!("{body} {:?} {}", self.tenant_filter, json!(self.rules));
        assert_eq!(
            list_scored_ids(response["hits"].as_array().unwrap()),
            list_scored_ids(&Vec::from_iter(page.cloned())),
            "{context}"
        );
        let name = if self.is_numbered { "totalHits" } else { "estimatedTotalHits" };
        let total = response[name].as_u64().unwrap() as usize;
        if self.is_numbered || self.search["distinct"] != "numbers" {
            assert_eq!(total, hits.len(), "{context}");
        }
        assert!(total >= hits.len(), "{total} < {}: {context}", hits.len());
        if let Some(facets) = response.get("facetDistribution") {
            assert_eq!(facets["brand"], count_brands(matches, &self.search), "{context}");
        }
    }

    fn check_federation(&self, random: &mut StdRng) {
        let mut queries = vec![self.search.clone(); random.random_range(1..3)];
        queries[1..].iter_mut().for_each(|query| query["filter"] = json!(FILTERS.choose(random)));
        let mut matches = Vec::from_iter(queries.iter().flat_map(|it| self.compute_matches(it)));
        sort_matches(&mut matches, &self.search, self.variant);
        remove_duplicates(&mut matches, &Value::Null);
        let mut federation = json!({});
        self.add_pagination(&mut federation);
        if random.random() {
            federation["facetsByIndex"] = json!({INDEX_UID: ["brand"]});
            federation["mergeFacets"] = json!({});
        }
        let shares_groups = random.random();
        for query in &mut queries {
            query["indexUid"] = INDEX_UID.into();
            if shares_groups {
                federation["distinct"] = query["distinct"].take();
            }
        }
        let body = json!({"queries": queries, "federation": federation});
        let request = create_federation(body.clone(), self.tenant_filter.as_ref());
        self.check_page(&body, &read_with_rules(self.engine, &request), &matches);
    }

    fn check_search(&self, cache: &ResultCache, random: &mut StdRng) {
        let (mut body, matches) = (self.search.clone(), self.compute_matches(&self.search));
        self.add_pagination(&mut body);
        body["facets"] = json!(random.random_bool(0.5).then_some(["brand"]));
        let has_groups = !body["distinct"].is_null() && random.random();
        body["hitsPerGroup"] = json!(has_groups.then_some(100));
        let mut request = create_search(&body, self.tenant_filter.as_ref());
        let response = read_with_rules(self.engine, &request);
        self.check_page(&body, &response, &matches);
        for hit in response["hits"].as_array().unwrap().iter().filter(|_| has_groups) {
            let values = list_group_values(hit, &body);
            let members = (matches.iter())
                .filter(|it| list_group_values(it, &body).iter().any(|it| values.contains(it)));
            let [mut expected, mut ids] =
                [&members.cloned().collect(), &hit["_group"]["hits"]].map(get_ids);
            expected.sort_unstable();
            ids.sort_unstable();
            assert_eq!(hit["_group"]["totalHits"], expected.len(), "{body} {}", json!(self.rules));
            assert_eq!(ids, expected, "{body} {}", json!(self.rules));
        }

        let version = self.engine.get_version();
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
}

/// `LOCKSTEP_TEST_SEED_COUNT` selects a longer run.
#[test]
fn searches_equal_the_model() {
    let seed_count = std::env::var("LOCKSTEP_TEST_SEED_COUNT").map_or(24, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let variant = [Variant::Plain, Variant::CustomRule, Variant::PriceLists][seed as usize % 3];
        let (engine, cache) =
            (&create_engine(variant, random), ResultCache::new(&MemoryBudget::default(), None));
        // The same searches follow each change of the rules, so an outdated cache entry would show.
        let search_seed = random.random();
        for round in 0..6 {
            let rules = &Vec::from_iter((0..4).map(|_| generate_rule(random, round % 3 == 0)));
            (0..).zip(rules).for_each(|(uid, rule)| update_rule(engine, &format!("{uid}"), rule));
            let random = &mut StdRng::seed_from_u64(search_seed);
            for _ in 0..20 {
                let tenant_filter =
                    [None, None, Some("price > 2"), Some(SHOP_FILTER)].choose(random);
                let case = Case {
                    engine,
                    rules,
                    variant,
                    tenant_filter: tenant_filter.unwrap().map(Value::from),
                    search: generate_search(variant, random),
                    page: random.random_range(1..4),
                    page_length: random.random_range(0..15),
                    is_numbered: random.random_bool(0.7),
                };
                case.check_search(&cache, random);
                case.check_federation(random);
            }
        }
        // No search with price lists is cached.
        assert!(cache.get_hit_count() > 0 || variant == Variant::PriceLists);
    }
}

/// Returns the response of a search whose work budget has `units`.
fn read_with_budget(version: &Version, body: &Value, units: u64) -> Result<Value, ApiError> {
    let (mut request, mut output) = (create_search(body, None), Vec::new());
    request.apply_search_rules(version)?;
    request.execute(version, &WorkContext::new(units), &mut output)?;
    Ok(serde_json::from_slice(&output).unwrap())
}

/// The first segment is large enough for the caches. Older versions are read after newer ones.
#[test]
fn many_actions_cost_no_budget_and_follow_updates() {
    const COUNT: u64 = 3000;
    const BUDGET_UNITS: u64 = 80_000;
    let random = &mut StdRng::seed_from_u64(0);
    let mut documents =
        Vec::from_iter((0..COUNT).map(
            |id| json!({"id": id, "code": format!("x{id}y"), "cost": id % 97, "stock": id % 13}),
        ));
    let settings = json!({"filterableAttributes": ["code", "cost", "stock"]});
    let engine = TestEngine::with_index(settings, json!(documents));
    let hiding = (0..30).flat_map(|number| {
        [
            json!({"weight": 0, "filter": format!("code CONTAINS x{}y", 3 * number)}),
            json!({"weight": 0, "filter": format!("cost = {} AND stock < 4", 2 * number)}),
            json!({"weight": 0, "ids": [(100 + number).to_string()]}),
        ]
    });
    update_rule(&engine, "hiding", &json!({"actions": {"scale": Value::from_iter(hiding)}}));
    let list_weights = |document: &Value| {
        let [cost, stock] = ["cost", "stock"].map(|name| document[name].as_u64().unwrap());
        (1..6).flat_map(move |step| {
            let weight = 1.0 + step as f64 / 17.0;
            [
                (format!("cost > {}", 17 * step), weight, cost > 17 * step),
                (format!("stock < {}", 2 * step), 1.9 - weight, stock < 2 * step),
            ]
        })
    };
    let scales = list_weights(&documents[0])
        .map(|(filter, weight, _)| json!({"filter": filter, "weight": weight}));
    update_rule(&engine, "weights", &json!({"actions": {"scale": Value::from_iter(scales)}}));
    let mut states = Vec::new();
    for round in 0..12 {
        let is_hidden = |document: &&Value| {
            let [id, cost, stock] =
                ["id", "cost", "stock"].map(|it| document[it].as_u64().unwrap());
            id < 90 && id % 3 == 0
                || cost < 60 && cost % 2 == 0 && stock < 4
                || (100..130).contains(&id)
        };
        let mut visible = Vec::from_iter(documents.iter().filter(|it| !is_hidden(it)).map(|it| {
            let weights = list_weights(it).filter(|it| it.2).map(|it| it.1);
            (weights.product::<f64>(), it["id"].as_u64().unwrap())
        }));
        visible.sort_by(|left, right| right.0.total_cmp(&left.0));
        let ids = Vec::from_iter(visible.iter().take(20).map(|it| it.1));
        states.push((engine.get_version(), ids, visible.len() as u64));
        for (version, ids, count) in [&states[round], states.choose(random).unwrap()] {
            let response = read_with_budget(version, &json!({}), BUDGET_UNITS).unwrap();
            assert_eq!(&get_ids(&response["hits"]), ids, "round {round}");
            let body = json!({"facets": ["stock"], "limit": 0});
            let response = read_with_budget(version, &body, BUDGET_UNITS).unwrap();
            let counts = response["facetDistribution"]["stock"].as_object().unwrap().values();
            assert_eq!(counts.filter_map(Value::as_u64).sum::<u64>(), *count, "round {round}");
        }
        let (name, bound) = [("cost", 97), ("stock", 13)][round % 2];
        let updates = Value::from_iter((0..random.random_range(1..200)).map(|_| {
            let (id, value) = (random.random_range(0..300), random.random_range(0..bound));
            documents[id][name] = value.into();
            json!({"id": id, name: value})
        }));
        engine.write_documents(INDEX_UID, WriteMethod::Update, updates.to_string());
    }
}

#[test]
fn partitioned_index_hides_and_reports_omitted_actions() {
    let engine = create_small_engine();
    let pin = json!({"id": "4", "position": 0});
    let scales = json!([{"weight": 0, "ids": ["0", "4"]}, {"weight": 2, "ids": ["5"]}]);
    update_rule(&engine, "all", &json!({"actions": {"pin": [pin], "scale": scales}}));
    let federation = json!({"queries": [{"indexUid": INDEX_UID}], "federation": {}});
    for cluster in &engine.clusters {
        let versions = cluster.lock().unwrap().list_versions();
        let is_partitioned = versions[0].indexes[INDEX_UID].list_read_shards().len() > 1;
        let expected = if is_partitioned { vec![1, 2, 3, 5] } else { vec![4, 5, 1, 2, 3] };
        for mut request in
            [create_search(&json!({}), None), create_federation(federation.clone(), None)]
        {
            request.apply_search_rules(&versions[0]).unwrap();
            for _ in 0..2 {
                let response: Value =
                    read_shards(&versions, &request).0.unwrap().0.parse().unwrap();
                assert_eq!(get_ids(&response["hits"]), expected);
                assert_eq!(response["degraded"] == true, is_partitioned);
                request.inline_rule_selections();
            }
        }
        for actions in [
            json!({"pin": [{"id": "4", "position": 0, "indexUid": INDEX_UID}]}),
            json!({"scale": [{"weight": 2, "ids": ["4"], "indexUid": INDEX_UID}]}),
        ] {
            let members = [("actions".to_owned(), actions)].into_iter().collect();
            let patch = RulePatch::from_json("named", members).unwrap();
            let code = versions[0].check_rule_patch("named", &patch).err().map(|it| it.code);
            assert_eq!(code, is_partitioned.then_some(ErrorCode::FeatureNotSupported));
        }
    }
}

#[test]
fn hiding_without_a_filterable_attribute_hides_all_that_it_could_select() {
    let engine = create_small_engine();
    for mut scale in [
        json!({"filter": "cost < 2 AND name = recalled"}),
        json!({"filter": "NOT (cost >= 2 OR name = approved)"}),
        json!({"filter": "name = recalled", "ids": ["0", "1"]}),
    ] {
        (scale["weight"], scale["indexUid"]) = (0.into(), INDEX_UID.into());
        update_rule(&engine, "recall", &json!({"actions": {"scale": [scale]}}));
        let response = read_with_rules(&engine, &create_search(&json!({}), None));
        assert_eq!(get_ids(&response["hits"]), [2, 3, 4, 5], "{scale}");
        assert_eq!(response["degraded"], true, "{scale}");
    }
}

#[test]
fn hiding_filter_that_grows_too_large_is_refused_or_widened() {
    let documents = json!([{"id": 0, "fits": [{"make": "Honda"}]}, {"id": 1, "brand": "b"}]);
    let engine =
        TestEngine::with_index(json!({"filterableAttributes": ["fits", "brand"]}), documents);
    let filter =
        Vec::from_iter((0..14).map(|it| format!("fits.make = m{it} OR brand IN [b, b{it}]")));
    let rule = json!({"actions": {"scale": [{"weight": 0, "filter": filter}]}});
    update_rule(&engine, "large", &rule);
    let old_version = engine.get_version();
    engine.update_settings(INDEX_UID, &json!({"elementAttributes": {"fits": {}}}));
    let version = engine.get_version();
    let new = (INDEX_UID, version.indexes[INDEX_UID].settings());
    assert!(old_version.check_hiding_settings(new, ErrorCode::BadRequest).is_err());
    let patch = RulePatch::from_json("large", rule.as_object().unwrap().clone()).unwrap();
    assert!(version.check_rule_patch("large", &patch).is_err());
    let response = read_with_rules(&engine, &create_search(&json!({}), None));
    assert_eq!((get_ids(&response["hits"]), &response["degraded"]), (vec![0], &json!(true)));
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
    let response = read_with_rules(
        &engine,
        &create_federation(json!({"queries": queries, "federation": {"limit": 4}}), None),
    );
    assert_eq!(get_ids(&response["hits"]), [10, 4, 11, 0]);
    assert_eq!(response["estimatedTotalHits"], 8);
}
