//! Facets and facet searches over numbers.

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::harness::TestEngine;

#[test]
fn a_number_and_its_string_count_a_document_once() {
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["year", "mpn", "fits"]}),
        json!([
            {"id": 1, "mpn": "A", "year": [2015, "2015", 2016],
             "fits": [{"make": "Ford", "year": 2015}, {"make": "Audi", "year": "2015"}]},
            {"id": 2, "mpn": "B", "year": 2015,
             "fits": [{"make": "Ford", "year": 2015}, {"make": "Ford", "year": "2015"}]},
            {"id": 3, "mpn": "B", "year": ["2015", "2016"], "fits": [{"make": "Ford", "year": "2015"}]},
        ]),
    );
    for (path, mut body, expected) in [
        ("year", json!({}), json!({"2015": 3, "2016": 2})),
        ("year", json!({"sortFacetValuesBy": "count"}), json!({"2015": 3, "2016": 2})),
        ("year", json!({"distinct": "mpn"}), json!({"2015": 2, "2016": 2})),
        ("fits.year", json!({}), json!({"2015": 3})),
        ("fits.year", json!({"filter": "fits.{make = Ford}"}), json!({"2015": 3})),
    ] {
        body["facets"] = json!([path]);
        let response = engine.run_search(body.clone()).unwrap();
        assert_eq!(response["facetDistribution"][path], expected, "{body}");
    }
}

#[test]
fn a_facet_search_never_edits_numbers() {
    let sizes = ["205/55 R16", "205/65 R16", "12345", "12395", "Winter"];
    let documents = sizes.iter().zip(0..).map(|(size, id)| json!({"id": id, "size": size}));
    let engine =
        TestEngine::with_index(json!({"filterableAttributes": ["size"]}), documents.collect());
    for (query, value) in [("205/55", "205/55 R16"), ("12345", "12345"), ("wintr", "Winter")] {
        let response = engine.run_facet_search(json!({"facetName": "size", "facetQuery": query}));
        assert_eq!(response.unwrap()["facetHits"], json!([{"value": value, "count": 1}]));
    }
}

#[test]
fn a_facet_search_reports_a_shortened_query() {
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["brand"]}),
        json!([{"id": 1, "name": "pad", "brand": "Bosch"}]),
    );
    for (word_count, expected) in [(64, json!(null)), (65, json!(true))] {
        let body = json!({"facetName": "brand", "q": "pad ".repeat(word_count)});
        assert_eq!(engine.run_facet_search(body).unwrap()["degraded"], expected);
    }
}

#[test]
fn the_total_of_distinct_arrays_is_the_same_on_every_page() {
    let groups = (0..10).flat_map(|number| {
        let [first, second] = ["a", "b"].map(|letter| format!("{letter}{number}"));
        [(json!([first, second]), 9), (json!(first), 1), (json!(second), 2)]
    });
    let documents = groups
        .zip(0..)
        .map(|((group, price), id)| json!({"id": id, "group": group, "price": price}));
    let settings = json!({"sortableAttributes": ["price"], "distinctAttribute": "group"});
    let engine = TestEngine::with_index(settings, documents.collect());
    for (sort, expected) in [("price:asc", 20), ("price:desc", 10)] {
        let count_hits = |page| {
            let response =
                engine.run_search(json!({"sort": [sort], "page": page, "hitsPerPage": 2})).unwrap();
            assert_eq!(response["totalHits"], expected, "page {page} by {sort}");
            response["hits"].as_array().unwrap().len()
        };
        assert_eq!((0..13).map(count_hits).sum::<usize>(), expected);
    }
}

#[test]
fn a_few_distinct_arrays_give_an_exact_total_without_ranking_all_matches() {
    let groups = (0..20_000).map(|number| (json!(number / 2), 5));
    let groups = groups.chain([(json!(["a", "b"]), 9), (json!("a"), 6), (json!("b"), 7)]);
    let documents = groups
        .zip(0..)
        .map(|((group, price), id)| json!({"id": id, "group": group, "price": price}));
    let settings = json!({"sortableAttributes": ["price"], "distinctAttribute": "group", "pagination": {"maxTotalHits": 30_000}});
    let mut engine = TestEngine::with_index(settings, documents.collect());
    for (sort, expected) in [("price:asc", 10_002), ("price:desc", 10_001)] {
        for page in [0, 1, 10_000, 10_001, 10_002, 10_003] {
            let response =
                engine.run_search(json!({"sort": [sort], "page": page, "hitsPerPage": 1})).unwrap();
            assert_eq!(response["totalHits"], expected, "page {page} by {sort}");
        }
    }
    // Ranking all matches for each query would exceed the work budget. Partitions would send ten
    // million groups, which is past their limit.
    engine.clusters.clear();
    let queries = vec![json!({"indexUid": "parts", "hitsPerPage": 1}); 1000];
    engine.run_multi_search(json!({"queries": queries})).unwrap();
}

#[test]
fn each_count_equals_the_total_of_the_filter_on_its_value() {
    let values = json!([
        7,
        "7",
        "7.00",
        "007",
        "7,00",
        "$7",
        "7.",
        "+7",
        7.5,
        "7.5",
        "7.50 EUR",
        "7.50 eur",
        12000,
        "12E3",
        "1.2E+04",
        "12 000",
        u64::MAX,
        u64::MAX.to_string(),
        "Bosch",
        "BOSCH",
        true,
        "true",
        "2026-06-01T00:30:00+02:00",
        "2026-05-31T22:30:00Z",
    ]);
    let values = Vec::from_iter(values.as_array().unwrap());
    for seed in 0..30 {
        let (mut random, engine) = (Random::from_key(&[seed]), TestEngine::open(None));
        let order = random.choose_item(&["alpha", "count"]);
        for index_uid in ["parts", "other"] {
            let settings = json!({"filterableAttributes": ["value", "group"],
                "faceting": {"maxValuesPerFacet": random.choose_item(&[2, 100]), "sortFacetValuesBy": {"*": order}},
                "distinctAttribute": random.sample_percent(30).then_some("group")});
            for first_id in [0, 15] {
                let documents = (first_id..first_id + 20).map(|id| {
                    let value = Vec::from_iter((0..=seed % 3).map(|_| random.choose_item(&values)));
                    json!({"id": id, "value": value, "group": random.sample_below(12)})
                });
                engine.add_index(index_uid, settings.clone(), documents.collect());
            }
        }
        let check_count =
            |value: &str, count: &Value, index_uids: &[&str], distinct: Option<&str>| {
                let filter = format!("value = '{value}'");
                let queries = Vec::from_iter(
                    index_uids.iter().map(|it| json!({"indexUid": it, "filter": filter})),
                );
                let body =
                    json!({"federation": {"page": 1, "distinct": distinct}, "queries": queries});
                let total = &engine.run_multi_search(body.clone()).unwrap()["totalHits"];
                assert_eq!(count, total, "seed {seed}: {body}");
            };
        let check_facet = |response: Value, index_uids: &[&str], distinct| {
            let counts = response["facetDistribution"]["value"].as_object().unwrap();
            assert!(counts.len() >= 2, "seed {seed}");
            counts
                .iter()
                .for_each(|(value, count)| check_count(value, count, index_uids, distinct));
        };
        check_facet(engine.run_search(json!({"facets": ["value"]})).unwrap(), &["parts"], None);
        for distinct in [None, Some("group")] {
            let federation = json!({"distinct": distinct, "facetsByIndex": {"parts": ["value"], "other": ["value"]},
                "mergeFacets": {"maxValuesPerFacet": random.choose_item(&[3, 100])}});
            let body = json!({"federation": federation, "queries": [{"indexUid": "parts"}, {"indexUid": "other"}]});
            check_facet(engine.run_multi_search(body).unwrap(), &["parts", "other"], distinct);
        }
        for query in ["", "7", "2026-06"] {
            let response =
                engine.run_facet_search(json!({"facetName": "value", "facetQuery": query}));
            for hit in response.unwrap()["facetHits"].as_array().unwrap() {
                check_count(hit["value"].as_str().unwrap(), &hit["count"], &["parts"], None);
            }
        }
    }
}

#[test]
fn a_long_number_at_the_value_limit_counts_its_string() {
    let values = [json!(u64::MAX), json!(u64::MAX.to_string()), json!("0a"), json!("0b")];
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["value", "id"], "faceting": {"maxValuesPerFacet": 1}}),
        values.iter().zip(0..).map(|(value, id)| json!({"id": id, "value": value})).collect(),
    );
    for distinct in [None, Some("id")] {
        let response =
            engine.run_search(json!({"facets": ["value"], "distinct": distinct})).unwrap();
        assert_eq!(response["facetDistribution"]["value"], json!({u64::MAX.to_string(): 2}));
    }
}

#[test]
fn a_long_numeric_string_that_joins_its_number_leaves_room_for_the_next_value() {
    let codes = [json!(1e21), json!("1000000000000000000000")];
    let codes = codes.into_iter().chain((0..3000).map(|number| json!(format!("c{number:04}"))));
    let documents = codes.zip(0..).map(|(code, id)| json!({"id": id, "code": code}));
    let settings = json!({"filterableAttributes": ["code"], "faceting": {"maxValuesPerFacet": 2}});
    let engine = TestEngine::with_index(settings, documents.collect());
    for filter in [json!(null), json!("code != c0007")] {
        let response = engine.run_search(json!({"facets": ["code"], "filter": filter})).unwrap();
        let expected = json!({"1000000000000000000000": 2, "c0000": 1});
        assert_eq!(response["facetDistribution"]["code"], expected, "{filter}");
    }
}
