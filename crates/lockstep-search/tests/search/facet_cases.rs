//! Facets and facet searches over numbers.

use serde_json::json;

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
    let engine = TestEngine::with_index(settings, documents.collect());
    for (sort, expected) in [("price:asc", 10_002), ("price:desc", 10_001)] {
        for page in [0, 1, 10_000, 10_001, 10_002, 10_003] {
            let response =
                engine.run_search(json!({"sort": [sort], "page": page, "hitsPerPage": 1})).unwrap();
            assert_eq!(response["totalHits"], expected, "page {page} by {sort}");
        }
    }
    // Ranking all matches for each query would exceed the work budget.
    let queries = vec![json!({"indexUid": "parts", "hitsPerPage": 1}); 1000];
    engine.run_multi_search(json!({"queries": queries})).unwrap();
}
