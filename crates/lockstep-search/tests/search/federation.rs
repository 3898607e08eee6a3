//! Multi-search with and without federation.

use lockstep_bench::workload::Random;
use serde_json::{Value, json};

use crate::client::get_ids;
use crate::harness::TestEngine;

fn create_engine() -> TestEngine {
    let engine = TestEngine::open(None);
    for (index_uid, rows) in [
        ("a", [(1, "brake pad", "x", 30), (2, "brake hose", "y", 10)]),
        ("b", [(3, "brake disc", "x", 20), (4, "rear brake pad", "z", 40)]),
    ] {
        let documents = rows.map(|(id, name, brand, price)| json!({"id": id, "name": name, "brand": brand, "price": price}));
        engine.add_index(
            index_uid,
            json!({"filterableAttributes": ["brand", "price"], "sortableAttributes": ["price"]}),
            json!(documents),
        );
    }
    engine
}

#[test]
fn hits_merge_by_weighted_score() {
    let engine = create_engine();
    for (weight, expected) in [(1.0, [1, 4, 2, 3]), (10.0, [4, 3, 1, 2])] {
        let queries = json!([{"indexUid": "a", "q": "brake pad"}, {"indexUid": "b", "q": "brake pad", "federationOptions": {"weight": weight}}]);
        let response =
            engine.run_multi_search(json!({"federation": {}, "queries": queries})).unwrap();
        assert_eq!(get_ids(&response["hits"]), expected);
    }
}

#[test]
fn sorted_hits_merge_by_value_without_duplicates() {
    let engine = create_engine();
    let queries =
        ["a", "b", "a"].map(|index_uid| json!({"indexUid": index_uid, "sort": ["price:desc"]}));
    let run_federation = |federation| {
        engine.run_multi_search(json!({"federation": federation, "queries": queries})).unwrap()
    };

    let response = run_federation(json!({"offset": 1, "facetsByIndex": {"a": ["brand"]}}));
    assert_eq!(get_ids(&response["hits"]), [1, 3, 2]);
    assert_eq!(response["estimatedTotalHits"], 4);
    assert_eq!(
        response["hits"][1]["_federation"],
        json!({"indexUid": "b", "queriesPosition": 1, "weightedRankingScore": 1.0})
    );
    assert_eq!(
        response["facetsByIndex"],
        json!({"a": {"distribution": {"brand": {"x": 1, "y": 1}}, "stats": {}}})
    );

    let response = run_federation(
        json!({"facetsByIndex": {"a": ["*"], "b": ["*"]}, "mergeFacets": {"maxValuesPerFacet": 2}}),
    );
    assert_eq!(response["facetDistribution"]["brand"], json!({"x": 2, "y": 1}));
    assert_eq!(response["facetStats"], json!({"price": {"min": 10, "max": 40}}));

    assert_eq!(get_ids(&run_federation(json!({"distinct": "brand"}))["hits"]), [4, 1, 2]);
}

#[test]
fn separate_results_name_their_index() {
    let queries =
        json!([{"indexUid": "b", "q": "disc"}, {"indexUid": "a", "filter": "price < 20"}]);
    let response = create_engine().run_multi_search(json!({"queries": queries})).unwrap();
    for (position, (index_uid, id)) in [("b", 3), ("a", 2)].into_iter().enumerate() {
        assert_eq!(response["results"][position]["indexUid"], index_uid);
        assert_eq!(get_ids(&response["results"][position]["hits"]), [id]);
    }
}

#[test]
fn errors_name_the_query() {
    let engine = create_engine();
    for (query, code) in [
        (json!({}), "missing_index_uid"),
        (json!({"indexUid": "c"}), "index_not_found"),
        (json!({"indexUid": "b", "limit": 1}), "invalid_multi_search_query_pagination"),
        (json!({"indexUid": "b", "facets": ["brand"]}), "invalid_multi_search_query_facets"),
        (
            json!({"indexUid": "b", "sort": ["price:desc"]}),
            "invalid_multi_search_query_ranking_rules",
        ),
        (
            json!({"indexUid": "b", "federationOptions": {"weight": -1}}),
            "invalid_multi_search_weight",
        ),
    ] {
        let body =
            json!({"federation": {}, "queries": [{"indexUid": "a", "sort": ["price:asc"]}, query]});
        let error = engine.run_multi_search(body).unwrap_err();
        assert_eq!(error.code.as_str(), code);
        assert!(error.message.contains(".queries[1]"), "{error}");
    }
}

#[test]
fn queries_of_one_index_share_its_distinct_groups() {
    let documents = (0..20).map(|id| json!({"id": id, "mpn": id / 2, "warehouse": id % 2}));
    let engine = TestEngine::with_index(
        json!({"distinctAttribute": "mpn", "filterableAttributes": ["warehouse"], "sortableAttributes": ["id"]}),
        documents.collect(),
    );
    let queries = [0, 1].map(|it| json!({"indexUid": "parts", "filter": format!("warehouse = {it}"), "sort": ["id:asc"]}));
    let run = |federation| {
        engine.run_multi_search(json!({"federation": federation, "queries": queries})).unwrap()
    };
    for (page, expected) in [(1, [0, 2, 4, 6, 8]), (2, [10, 12, 14, 16, 18])] {
        let response = run(json!({"page": page, "hitsPerPage": 5}));
        assert_eq!(
            (get_ids(&response["hits"]), &response["totalHits"]),
            (expected.into(), &json!(10))
        );
        let response = run(json!({"offset": page * 5 - 5, "limit": 5}));
        assert_eq!(
            (get_ids(&response["hits"]), &response["estimatedTotalHits"]),
            (expected.into(), &json!(10))
        );
    }
}

#[test]
fn a_federated_group_counts_once_in_all_indexes() {
    let engine = TestEngine::open(None);
    for (index_uid, ids) in [("a", 0..30), ("b", 10..40)] {
        let documents = ids.map(|id| json!({"id": id, "mpn": id, "brand": "x"}));
        let documents = documents.chain([json!({"id": 99, "brand": "y"})]);
        engine.add_index(
            index_uid,
            json!({"filterableAttributes": ["mpn", "brand"]}),
            documents.collect(),
        );
    }
    for (page, hit_count) in [(1, 20), (2, 20), (3, 2), (4, 0)] {
        let federation = json!({"distinct": "mpn", "page": page, "hitsPerPage": 20,
            "mergeFacets": {}, "facetsByIndex": {"a": ["brand"], "b": ["brand"]}});
        let body =
            json!({"federation": federation, "queries": [{"indexUid": "a"}, {"indexUid": "b"}]});
        let response = engine.run_multi_search(body).unwrap();
        assert_eq!(
            (get_ids(&response["hits"]).len(), &response["totalHits"]),
            (hit_count, &json!(42))
        );
        assert_eq!(response["facetDistribution"]["brand"], json!({"x": 40, "y": 2}));
    }
}

#[test]
fn federated_facets_follow_the_element_conditions_of_each_query() {
    let create_fits = |makes: &[(&str, u32)]| {
        Vec::from_iter(makes.iter().map(|(make, year)| json!({"make": make, "year": year})))
    };
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["fits", "id"]}),
        json!([
            {"id": 1, "fits": create_fits(&[("Ford", 2010), ("Audi", 2010), ("Kia", 2011)])},
            {"id": 2, "fits": create_fits(&[("Audi", 2012), ("Kia", 2013)])},
            {"id": 3, "fits": create_fits(&[("Kia", 2014)])},
        ]),
    );
    let queries = ["fits.{make = Ford}", "fits.{make = Audi}", "id = 3"]
        .map(|filter| json!({"indexUid": "parts", "filter": filter}));
    let body = json!({"federation": {"facetsByIndex": {"parts": ["fits.year", "id"]}}, "queries": queries});
    assert_eq!(
        engine.run_multi_search(body).unwrap()["facetsByIndex"]["parts"]["distribution"],
        json!({"fits.year": {"2010": 1, "2012": 1, "2014": 1}, "id": {"1": 1, "2": 1, "3": 1}})
    );
}

#[test]
fn an_exact_total_of_groups_is_charged_by_the_matches() {
    let documents = (0..100_000).map(|id| json!({"id": id, "group": id / 2}));
    let engine = TestEngine::with_index(
        json!({"distinctAttribute": "group", "filterableAttributes": ["group"], "pagination": {"maxTotalHits": 100_000}}),
        documents.collect(),
    );
    let queries = Vec::from_iter(
        (0..250).map(|group| json!({"indexUid": "parts", "filter": format!("group = {group}")})),
    );
    let response = engine.run_multi_search(json!({"federation": {"page": 1}, "queries": queries}));
    assert_eq!(response.unwrap()["totalHits"], 250);
}

#[test]
fn numbered_pages_end_at_the_total() {
    let documents = (0..16).map(|id| json!({"id": id, "name": (["brake", "filter"][id % 2])}));
    let engine =
        TestEngine::with_index(json!({"pagination": {"maxTotalHits": 10}}), documents.collect());
    let queries = ["brake", "filter"].map(|query| json!({"indexUid": "parts", "q": query}));
    for (page, hit_count) in [(2, 4), (3, 2), (4, 0)] {
        let body = json!({"federation": {"page": page, "hitsPerPage": 4}, "queries": queries});
        let response = engine.run_multi_search(body).unwrap();
        assert_eq!(response["totalHits"], 10);
        assert_eq!(response["hits"].as_array().unwrap().len(), hit_count, "page {page}");
    }
    let response = engine.run_multi_search(json!({"federation": {}, "queries": queries})).unwrap();
    assert_eq!(get_ids(&response["hits"]).len(), 16);
    assert_eq!(response["estimatedTotalHits"], 16);
}

#[test]
fn hits_beyond_the_limit_of_one_index_displace_none_of_another() {
    let parts = (0..16).map(|id| json!({"id": id, "name": (["brake", "filter"][id % 2])}));
    let settings = json!({"pagination": {"maxTotalHits": 10}, "filterableAttributes": ["id"]});
    let engine = TestEngine::with_index(settings.clone(), parts.collect());
    engine.add_index("guides", settings, json!([{"id": 99, "name": "how to change a brake"}]));
    let queries = [("parts", "brake"), ("parts", "filter"), ("guides", "brake")]
        .map(|(index_uid, query)| json!({"indexUid": index_uid, "q": query}));
    for distinct in [None, Some("id")] {
        let federation = json!({"page": 3, "hitsPerPage": 5, "distinct": distinct});
        let response =
            engine.run_multi_search(json!({"federation": federation, "queries": queries})).unwrap();
        assert_eq!(response["totalHits"], 11);
        assert_eq!(crate::client::get_ids(&response["hits"]), [99]);
    }
}

#[test]
fn queries_with_different_distinct_attributes_have_an_exact_total_and_no_facets() {
    let documents = (0..12).map(|id| json!({"id": id, "group": id / 3, "brand": id / 6}));
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["group", "brand"]}),
        documents.collect(),
    );
    for filter in ["brand = 0", "brand EXISTS"] {
        let mut queries = [
            json!({"indexUid": "parts", "filter": filter, "distinct": "group"}),
            json!({"indexUid": "parts", "filter": "brand = 1"}),
        ];
        for _ in 0..2 {
            let run_federation =
                |it| engine.run_multi_search(json!({"federation": it, "queries": queries}));
            let response = run_federation(json!({})).unwrap();
            let mut ids = get_ids(&response["hits"]);
            ids.sort();
            assert_eq!(ids, [0, 3, 6, 7, 8, 9, 10, 11]);
            assert_eq!(response["estimatedTotalHits"], 8);
            let error = run_federation(json!({"facetsByIndex": {"parts": ["brand"]}})).unwrap_err();
            assert_eq!(error.code, lockstep_types::ErrorCode::InvalidMultiSearchDistinct);
            queries.reverse();
        }
    }
}

/// Creates `parts` with all `documents`, and `north` and `south` with those of that `site`.
fn create_site_engine(documents: Value, max_total_hits: usize) -> TestEngine {
    let settings = json!({"filterableAttributes": ["oem", "site"], "sortableAttributes": ["id"],
        "pagination": {"maxTotalHits": max_total_hits}});
    let engine = TestEngine::with_index(settings.clone(), documents.clone());
    for site in ["north", "south"] {
        let documents = documents.as_array().unwrap().iter().filter(|it| it["site"] == site);
        engine.add_index(site, settings.clone(), documents.cloned().collect());
    }
    engine
}

/// `north` has document 0, which has `north_values`. `south` has one for each of `south_values`.
fn create_site_documents(north_values: &[u32], south_values: &[&[u32]]) -> Value {
    let south = south_values.iter().map(|&values| ("south", values));
    let rows = [("north", north_values)].into_iter().chain(south).enumerate();
    rows.map(|(id, (site, values))| json!({"id": id, "site": site, "oem": values})).collect()
}

fn federate_sites(engine: &TestEngine, mut federation: Value) -> Vec<u64> {
    federation["distinct"] = json!("oem");
    let queries = ["north", "south"].map(|it| json!({"indexUid": it, "sort": ["id:asc"]}));
    let response = engine.run_multi_search(json!({"federation": federation, "queries": queries}));
    get_ids(&response.unwrap()["hits"])
}

#[test]
fn a_removed_hit_removes_no_other_document_of_its_query() {
    let documents = create_site_documents(&[1], &[&[1, 2], &[2], &[3], &[4]]);
    for (max_total_hits, expected) in [(1000, &[0, 2, 3, 4][..]), (2, &[0, 2, 3])] {
        let engine = create_site_engine(documents.clone(), max_total_hits);
        assert_eq!(federate_sites(&engine, json!({})), expected);
        assert_eq!(federate_sites(&engine, json!({"page": 1})), expected);
    }
}

#[test]
fn a_hit_that_removes_several_hits_shortens_no_page() {
    let engine = create_site_engine(create_site_documents(&[1, 2], &[&[1], &[2], &[3]]), 1000);
    assert_eq!(federate_sites(&engine, json!({"limit": 2})), [0, 3]);
}

#[test]
fn federated_distinct_on_arrays_equals_that_of_one_query() {
    for seed in 0..24 {
        let mut random = Random::from_key(&[seed]);
        let value_count = random.choose_item(&[6, 40, 400]);
        let documents = (0..300).map(|id| {
            // Values that grow with the id give long runs of duplicates, and so several rounds.
            let first_value = seed % 2 * id / 20;
            let values = (0..seed % 3 + random.sample_below(3))
                .map(|_| first_value + random.sample_below(value_count));
            json!({"id": id, "name": "pad", "oem": Vec::from_iter(values),
                "site": random.choose_item(&["north", "south"])})
        });
        let engine = create_site_engine(documents.collect(), 1000);
        let text = random.choose_item(&["", "pad"]);
        let by_index =
            ["north", "south"].map(|it| json!({"indexUid": it, "q": text, "sort": ["id:asc"]}));
        let by_filter = ["site = north", "site = south", "oem < 20"].map(|it| {
            json!({"indexUid": "parts", "q": text, "sort": ["id:asc"], "filter": it, "distinct": "oem"})
        });
        for pagination in [
            json!({"limit": 0}),
            json!({"limit": 2}),
            json!({"offset": 2, "limit": 4}),
            json!({"limit": 50}),
            json!({"page": 1, "hitsPerPage": 300}),
            json!({"page": 2, "hitsPerPage": 3}),
        ] {
            let mut federation = pagination.clone();
            federation["distinct"] = json!("oem");
            let mut search = federation.clone();
            (search["q"], search["sort"]) = (json!(text), json!(["id:asc"]));
            let expected = engine.run_search(search).unwrap();
            for body in [
                json!({"federation": federation, "queries": by_index}),
                json!({"federation": pagination, "queries": by_filter}),
            ] {
                let actual = engine.run_multi_search(body.clone()).unwrap();
                assert_eq!(
                    (get_ids(&actual["hits"]), &actual["totalHits"]),
                    (get_ids(&expected["hits"]), &expected["totalHits"]),
                    "seed {seed}: {body}"
                );
            }
        }
    }
}

#[test]
fn a_removed_hit_with_several_values_is_refused_beside_a_query_with_another_distinct() {
    let queries = [("north", Some("oem")), ("south", Some("oem")), ("west", None)].map(|(site, distinct)| {
        json!({"indexUid": "parts", "filter": format!("site = {site}"), "distinct": distinct})
    });
    let run_federation = |south_values| {
        let engine = create_site_engine(create_site_documents(&[1], south_values), 1000);
        engine.run_multi_search(json!({"federation": {}, "queries": queries}))
    };
    let error = run_federation(&[&[1, 2], &[2]]).unwrap_err();
    assert_eq!(error.code, lockstep_types::ErrorCode::InvalidMultiSearchDistinct);
    assert_eq!(get_ids(&run_federation(&[&[1], &[2, 3], &[3]]).unwrap()["hits"]), [0, 2]);
}

#[test]
fn no_estimate_is_below_the_number_of_hits_of_all_pages() {
    for seed in 0..60 {
        let mut random = Random::from_key(&[seed]);
        let (value_count, max_length) = (random.choose_item(&[4, 9, 20]), 2 + seed % 3);
        let documents = (0..random.choose_item(&[4, 8, 24])).map(|id| {
            let values = (0..random.sample_below(max_length)).map(|_| random.sample_below(value_count));
            json!({"id": id, "oem": Vec::from_iter(values), "site": random.choose_item(&["north", "south"])})
        });
        let engine = create_site_engine(documents.collect(), 1000);
        let sort = [random.choose_item(&["id:asc", "id:desc"])];
        let create_query =
            |index_uid, filter| json!({"indexUid": index_uid, "filter": filter, "sort": sort});
        for queries in [
            vec![create_query("parts", "")],
            vec![create_query("north", ""), create_query("south", "")],
            vec![
                create_query("parts", "site = south"),
                create_query("parts", "oem < 5"),
                create_query("north", ""),
            ],
        ] {
            let run_federation = |limit| {
                let body =
                    json!({"federation": {"distinct": "oem", "limit": limit}, "queries": queries});
                engine.run_multi_search(body).unwrap()
            };
            let response = run_federation(100);
            let hit_count = get_ids(&response["hits"]).len() as u64;
            assert_eq!(response["estimatedTotalHits"], hit_count, "seed {seed}: {queries:?}");
            for limit in 0..=hit_count {
                let estimate = run_federation(limit)["estimatedTotalHits"].as_u64().unwrap();
                assert!(estimate >= hit_count, "seed {seed}, limit {limit}: {queries:?}");
                if let [query] = &queries[..] {
                    let body = json!({"distinct": "oem", "limit": limit, "sort": query["sort"]});
                    let total =
                        engine.run_search(body).unwrap()["estimatedTotalHits"].as_u64().unwrap();
                    // With one value in each document, the estimate is exact.
                    assert!(
                        total == hit_count || (total > hit_count && max_length > 2),
                        "seed {seed}"
                    );
                }
            }
        }
    }
}
