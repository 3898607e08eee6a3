//! Seeded comparisons of `facetRanges` and `hitsPerGroup` with brute-force models, and their errors.

use std::collections::BTreeSet;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_search::{ExcludedAttributes, Restrictions, SearchRequest};
use lockstep_types::{ApiError, ErrorCode};
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::column_model::*;
use crate::column_properties::Scenario;
use crate::harness::TestEngine;

/// Under `distinct`, a document's group is its smallest value.
fn count_ranges(
    matches: &[Value],
    (path, bounds): (&str, &[f64]),
    distinct: Option<&str>,
) -> Value {
    let mut groups = vec![BTreeSet::new(); bounds.len()];
    for (position, document) in matches.iter().enumerate() {
        let group = distinct.and_then(|it| list_value_keys(document, it).min()).ok_or(position);
        for number in find_scalars(document, path).iter().filter_map(|it| it.hundredths) {
            let range = bounds.iter().rposition(|bound| (bound * 100.0) as i128 <= number);
            range.inspect(|&range| _ = groups[range].insert(group.clone()));
        }
    }
    let format_bound = |it: &f64| if it.fract() == 0.0 { json!(*it as i64) } else { json!(it) };
    let bounds = bounds.iter().map(format_bound).collect_vec();
    let describe_range = |(index, groups): (usize, &BTreeSet<_>)| json!({"from": bounds[index], "to": bounds.get(index + 1), "count": groups.len()});
    groups.iter().enumerate().map(describe_range).collect()
}

fn generate_bounds(random: &mut Random, path: &str) -> Vec<f64> {
    let (span, count) =
        (if path == "price" { 13_000 } else { 100 }, random.choose_item(&[1, 3, 9, 100]));
    let quarters = BTreeSet::from_iter((0..count).map(|_| random.sample_below(span)));
    quarters.into_iter().map(|it| (it as f64 - span as f64 / 20.0) / 4.0).collect()
}

type Condition<'a> = Option<&'a (String, Predicate)>;

/// `filter` has no element condition.
fn check_ranges(
    scenario: &Scenario,
    (text, filter, element_condition): (&str, Condition, Condition),
    (path, bounds): (&str, &[f64]),
    (distinct, facets): (Option<&str>, &[&str]),
) {
    let select_match = |document: &Value| {
        let mut words = document["name"].as_str().unwrap().split(' ');
        (words.any(|it| it.starts_with(text)) && filter.is_none_or(|(_, test)| test(document)))
            .then_some(())?;
        let mut selected = Value::from_iter(
            [path]
                .into_iter()
                .chain(distinct)
                .filter_map(|it| it.split('.').next())
                .filter_map(|name| Some((name, document.get(name)?.clone()))),
        );
        if let Some((_, test)) = element_condition {
            let mut elements = find_elements(document, "fits");
            elements.retain(|element| test(element));
            selected["fits"] = (!elements.is_empty()).then(|| json!(elements))?;
        }
        Some(selected)
    };
    let matches = scenario.documents.iter().filter_map(select_match).collect_vec();
    let filter = filter.iter().chain(&element_condition).map(|(text, _)| text).collect_vec();
    let mut body = json!({"q": text, "filter": filter, "distinct": distinct, "facets": facets, "facetRanges": {path: bounds}, "limit": 2});
    let mut response = scenario.engine.run_search(body.clone()).unwrap();
    let ranges = response.as_object_mut().unwrap().shift_remove("facetRanges").unwrap();
    assert_eq!(ranges, json!({path: count_ranges(&matches, (path, bounds), distinct)}), "{body}");
    if !facets.is_empty() {
        body["facetRanges"].take();
        assert_eq!(response, scenario.engine.run_search(body.clone()).unwrap(), "{body}");
    }
}

#[test]
fn facet_ranges_match_the_model() {
    for (seed, id_count) in [(0, 40), (1, 40), (2, 1500)] {
        let (mut scenario, random) =
            (Scenario::new(seed, id_count), &mut Random::from_key(&[seed, 1]));
        for _ in 0..12 {
            for _ in 0..15 {
                let text = random.choose_item(&["", "", "p", "pad", "hose"]);
                let filter = random.sample_percent(50).then(|| generate_filter(random, 2));
                let element_condition =
                    random.sample_percent(20).then(|| generate_element_condition(random));
                let path = random.choose_item(&[
                    "price",
                    "price",
                    "stock",
                    "mixed",
                    "rare",
                    "brand",
                    "offer.size",
                    "fits.stock",
                ]);
                let distinct =
                    random.choose_item(&[None, None, None, Some("brand"), Some("family")]);
                let facet = random.choose_item(&[None, Some(path), Some("brand")]);
                let selection = (text, filter.as_ref(), element_condition.as_ref());
                check_ranges(
                    &scenario,
                    selection,
                    (path, &generate_bounds(random, path)),
                    (distinct, facet.as_slice()),
                );
            }
            scenario.apply_random_task();
        }
    }
}

/// The ranges of a frequent text are cached, and must follow every kind of update.
#[test]
fn repeated_facet_ranges_match_the_model() {
    let (mut scenario, random) = (Scenario::new(6, 20_000), &mut Random::from_key(&[6, 1]));
    let bounds = [[-5.0, 0.0, 25.25, 700.0, 2999.75], [0.0, 1.0, 2.0, 30.0, 3100.0]];
    let filters = [generate_equality("family", "f0"), generate_equality("brand", "b2")];
    for round in 0..8 {
        for (text, filter) in
            [("", None), ("p", None), ("hose", None), ("", filters.first()), ("p", filters.last())]
        {
            let path = random.choose_item(&["price", "price", "price", "stock"]);
            let facet = random.choose_item(&[None, Some(path)]);
            check_ranges(
                &scenario,
                (text, filter, None),
                (path, &bounds[round / 3 % 2]),
                (None, facet.as_slice()),
            );
        }
        match round % 2 {
            0 => scenario.patch_prices(round, true),
            _ => scenario.apply_random_task(),
        }
    }
}

/// The model is the same search without `distinct`, which lists all matches in ranking order.
fn check_groups(scenario: &Scenario, random: &mut Random) {
    let (path, count) = (
        random.choose_item(&["brand", "family", "price", "stock", "tags", "rare"]),
        random.choose_item(&[0, 1, 3, 100]),
    );
    let mut body = json!({
        "q": random.choose_item(&["", "", "p", "pad hose", "rotor -pump"]),
        "filter": random.sample_percent(40).then(|| generate_filter(random, 1).0),
        "sort": random.choose_item(&[&[][..], &["price:asc"], &["stock:desc", "brand:asc"]]),
        "rankingScoreThreshold": random.choose_item(&[0.0, 0.0, 0.0, 0.7]),
        "attributesToRetrieve": ["id", path], "showRankingScore": true, "limit": 100_000,
    });
    if body["rankingScoreThreshold"] == 0.0 {
        body.as_object_mut().unwrap().shift_remove("rankingScoreThreshold");
    }
    let matches = scenario.engine.run_search(body.clone()).unwrap()["hits"].take();
    let list_values = |hit| BTreeSet::from_iter(list_value_keys(hit, path));
    let matches =
        matches.as_array().unwrap().iter().map(|hit| (hit, list_values(hit))).collect_vec();
    (body["distinct"], body["offset"], body["limit"]) =
        (path.into(), random.sample_zipf(20).into(), random.sample_below(25).into());
    let mut expected = scenario.engine.run_search(body.clone()).unwrap();
    for hit in expected["hits"].as_array_mut().unwrap() {
        let (_, values) = matches.iter().find(|(other, _)| other["id"] == hit["id"]).unwrap();
        let members = matches
            .iter()
            .filter(|(other, it)| other["id"] == hit["id"] || !it.is_disjoint(values));
        let members = members.map(|(member, _)| *member).collect_vec();
        let others =
            members.iter().filter(|it| it["id"] != hit["id"]).take(count.max(1) - 1).collect_vec();
        let listed =
            members.iter().filter(|it| count > 0 && (it["id"] == hit["id"] || others.contains(it)));
        hit["_group"] = json!({"totalHits": members.len(), "hits": listed.collect_vec()});
    }
    body["hitsPerGroup"] = count.into();
    assert_eq!(scenario.engine.run_search(body.clone()).unwrap(), expected, "{body}");
}

#[test]
fn groups_match_the_model() {
    for (seed, id_count, task_count) in [(0, 40, 12), (1, 300, 8), (2, 3000, 2), (3, 12_000, 1)] {
        let (mut scenario, random) =
            (Scenario::new(seed, id_count), &mut Random::from_key(&[seed, 2]));
        scenario
            .engine
            .update_settings(INDEX_UID, &json!({"pagination": {"maxTotalHits": 100_000}}));
        for _ in 0..task_count {
            (0..12).for_each(|_| check_groups(&scenario, random));
            scenario.apply_random_task();
        }
    }
}

fn create_offers() -> TestEngine {
    let offers = (0..6)
        .map(|id| json!({"id": id, "part": id % 2, "shop": id / 4, "price": 10 * id, "cost": id}));
    TestEngine::with_index(
        json!({"filterableAttributes": ["part", "shop", "price"]}),
        offers.collect(),
    )
}

fn search_as_tenant(
    engine: &TestEngine,
    body: Value,
    excluded_path: &str,
) -> Result<Value, ApiError> {
    let mut excluded = ExcludedAttributes::default();
    excluded.add_patterns([excluded_path.to_owned()].into());
    let mut request = SearchRequest::from_json(body.to_string().as_bytes())?;
    request.apply_restrictions(Restrictions::new(Some(&json!("shop = 0")), excluded)?)?;
    engine.run_parsed_search(&request)
}

#[test]
fn a_tenant_sees_only_its_documents_and_attributes() {
    let engine = create_offers();
    let body = json!({"distinct": "part", "hitsPerGroup": 9, "limit": 1, "facetRanges": {"price": [25, 40]}});
    let response = search_as_tenant(&engine, body.clone(), "cost").unwrap();
    let members = json!([0, 2].map(|id| json!({"id": id, "part": 0, "shop": 0, "price": 10 * id})));
    assert_eq!(response["hits"][0]["_group"], json!({"totalHits": 2, "hits": members}));
    let ranges = json!([{"from": 25, "to": 40, "count": 1}, {"from": 40, "to": null, "count": 0}]);
    assert_eq!(response["facetRanges"]["price"], ranges);
    let error = search_as_tenant(&engine, body, "price").unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidSearchFacetRanges);
    engine.update_settings(INDEX_UID, &json!({"distinctAttribute": "part"}));
    assert!(search_as_tenant(&engine, json!({"hitsPerGroup": 1}), "cost").is_ok());
    let error = search_as_tenant(&engine, json!({"hitsPerGroup": 1}), "part").unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidSearchHitsPerGroup);
}

#[test]
fn invalid_ranges_and_group_sizes_are_refused() {
    let engine = create_offers();
    let bounds = [
        json!([]),
        json!([2, 1]),
        json!([1, 1.0]),
        json!(["1"]),
        json!([null]),
        json!(1),
        (0..101).collect(),
    ];
    let ranges = bounds.map(|bounds| json!({"price": bounds}));
    for ranges in ranges.into_iter().chain([json!({"id": [1]}), json!({"*": [1]}), json!([1])]) {
        let error = engine.run_search(json!({"facetRanges": ranges})).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSearchFacetRanges, "{ranges}");
    }
    for (distinct, count) in [(Some("part"), 101), (Some("part"), -1), (None, 1)] {
        let error =
            engine.run_search(json!({"distinct": distinct, "hitsPerGroup": count})).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSearchHitsPerGroup, "{count}");
    }
    for (name, value) in [("facetRanges", json!({"price": [1]})), ("hitsPerGroup", json!(1))] {
        let queries = json!([{"indexUid": INDEX_UID, "distinct": "part", name: value}]);
        let error =
            engine.run_multi_search(json!({"queries": queries, "federation": {}})).unwrap_err();
        assert!(error.message.contains(&format!("`{name}` is not allowed")), "{error}");
    }
    let pairs = [("facetRanges".to_owned(), r#"{"price":[0.5]}"#.to_owned())];
    let response =
        engine.run_parsed_search(&SearchRequest::from_query_pairs(&pairs).unwrap()).unwrap();
    assert_eq!(response["facetRanges"], json!({"price": [{"from": 0.5, "to": null, "count": 5}]}));
}
