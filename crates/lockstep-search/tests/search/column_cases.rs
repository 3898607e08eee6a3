//! Cases of filters and facets with one right answer: spellings, elements, deletions and budgets.

use itertools::Itertools;
use lockstep_index::filter::check_deletion_filter;
use lockstep_search::{Restrictions, SearchRequest, execute_search};
use lockstep_types::{ErrorCode, WorkContext, WriteMethod};
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

/// Document `n` has `values[n]` as its attribute `value`.
fn index_values(values: Value) -> TestEngine {
    let values = values.as_array().unwrap().iter().zip(0..);
    let settings = json!({"filterableAttributes": ["value"], "sortableAttributes": ["value"]});
    TestEngine::with_index(
        settings,
        values.map(|(value, id)| json!({"id": id, "value": value})).collect(),
    )
}

fn assert_filters(engine: &TestEngine, cases: &[(&str, &[u64])]) {
    for (filter, expected) in cases {
        assert_eq!(engine.search_ids(json!({"filter": filter})), *expected, "{filter}");
    }
}

#[test]
fn spelled_prices_compare_as_numbers_and_other_text_never_does() {
    let engine = index_values(json!([
        "1,234.50",
        "1234,50",
        "$1,234.50",
        "1.2345E+03",
        "848.50 TRY",
        35,
        "on request",
        "12E3",
        "1,234"
    ]));
    assert_filters(
        &engine,
        &[
            ("value < 50", &[5]),
            ("value > 100", &[0, 1, 2, 3, 4]),
            ("value = 1234.5", &[0, 1, 2, 3]),
            ("value >= 'o'", &[6]),
            ("value STARTS WITH '$'", &[2]),
        ],
    );
    let response = engine.run_search(json!({"sort": ["value:desc"], "facets": ["value"]})).unwrap();
    assert_eq!(crate::client::get_ids(&response["hits"]), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    assert_eq!(response["facetStats"]["value"], json!({"min": 35, "max": 1234.5}));
    let error = engine.run_search(json!({"filter": "value 5 TO z"})).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidSearchFilter);
}

#[test]
fn digit_groups_of_identifiers_are_not_equal_by_value() {
    let engine = index_values(json!(["1 457 429 192", "1.457.429.192", "1457429192"]));
    assert_filters(&engine, &[("value = 1457429192", &[2]), ("value = 1.457.429.192", &[1])]);
}

#[test]
fn timestamps_compare_by_instant_and_match_dates_as_written() {
    let engine = index_values(json!([
        "2026-06-01T20:00:00-07:00",
        "2026-06-02T01:00:00Z",
        "2026-06-02T02:30:00.5+02:00",
        "2026-06-03"
    ]));
    assert_eq!(engine.search_ids(json!({"sort": ["value:asc"]})), [2, 1, 0, 3]);
    assert_filters(
        &engine,
        &[
            ("value > '2026-06-02T02:00:00+01:00'", &[0, 3]),
            ("value = '2026-06-02T03:00:00Z'", &[0]),
            ("value < 2026-06-02", &[0]),
            ("value STARTS WITH 2026-06-02", &[1, 2]),
            ("value CONTAINS '-07:00' OR value CONTAINS '00Z'", &[0, 1]),
        ],
    );
}

#[test]
fn element_conditions_work_under_any_name_and_setting() {
    let documents = json!([
        {"id": 0, "my fits": [{"make": "Ford", "year": 1}, {"make": "Kia", "year": 2}]},
        {"id": 1, "my fits": {"make": "Ford", "year": 2}},
        {"id": 2, "my fits": [[{"make": "Ford", "year": 2, "note": "x"}], "Ford"]},
    ]);
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["my fits.make", "my fits.year"]}),
        documents,
    );
    assert_filters(
        &engine,
        &[("'my fits'.{make = Ford AND year = 2}", &[1, 2]), ("'my fits'.{make != Ford}", &[0])],
    );
    for filter in
        ["'my fits'.{note = x}", "'my fits'{make = a}", "'my fits'.{}", "'my fits'.{make = a"]
    {
        let error = engine.run_search(json!({"filter": filter})).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSearchFilter, "{filter}");
    }
}

#[test]
fn repeated_element_facets_count_only_the_matches_of_each_search() {
    let list_fits = |id: usize| {
        [id % 7, id % 11, id % 13].map(|number| {
            let make = if id == 1 { "rare".to_owned() } else { format!("make{}", number % 5) };
            json!({"make": make, "model": format!("model{number}"), "year": number % 3})
        })
    };
    let documents = (0..6000).map(|id| json!({"id": id, "rank": id, "fits": list_fits(id)}));
    let settings = json!({"filterableAttributes": ["fits", "rank"]});
    let engine = TestEngine::with_index(settings, documents.collect());
    let cases = itertools::iproduct!([40, 0, 2, 3000, 0], [0, 1], ["make", "model"]);
    for (min_rank, year, field) in cases {
        let list_values = |id| {
            let fits = list_fits(id).into_iter().filter(|fit| fit["year"] == year);
            fits.map(|fit| fit[field].as_str().unwrap().to_owned()).unique()
        };
        let expected = json!((min_rank..6000).flat_map(list_values).counts());
        let filter = format!("fits.{{year = {year}}} AND rank >= {min_rank}");
        let path = format!("fits.{field}");
        let response = engine.run_search(json!({"filter": filter, "facets": [path]})).unwrap();
        assert_eq!(response["facetDistribution"][&path], expected, "{filter}: {path}");
    }
}

#[test]
fn element_conditions_reach_any_depth_and_store_a_value_at_most_thrice() {
    let nest = |depth, inner: Value| (0..depth).fold(inner, |inner, _| json!([{"a": inner}]));
    let pairs =
        |second| json!([{"x": 1, "y": {"z": [{"w": 1}]}}, {"x": 2, "y": {"z": [{"w": second}]}}]);
    let engine = index_values(json!([nest(4, pairs(2)), nest(4, pairs(1))]));
    let cases: [(_, &[u64]); 5] = [
        ("value.a.a.a.a.{x = 2 AND y.z.w = 1}", &[1]),
        ("value.{a.{a.{a.a.x = 2 AND a.a.y.z.w = 2}}}", &[0]),
        ("value.a.a.{a.a.x > 1 AND a.a.x < 2}", &[0, 1]),
        ("value.a.a.a.a.{y.{z.{w = 2}} AND y.z EXISTS}", &[0]),
        ("value.a.a.{NOT a.a.y.z.w = 2}", &[1]),
    ];
    assert_filters(&engine, &cases);
    let measure_index = |depth| {
        let tags = json!([{"tags": Vec::from_iter(0..20_000)}]);
        let version = index_values(json!([nest(depth, tags)])).get_version();
        version.get_index(INDEX_UID).unwrap().get_stats().index_bytes
    };
    assert!(measure_index(28) < measure_index(2) * 5 / 4);
}

#[test]
fn facets_on_many_values_are_refused_or_bounded() {
    let engine = index_values(Value::from_iter((0..3).map(|id| Vec::from_iter(id..6000))));
    let search_within = |body: Value, units| {
        let request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
        execute_search(
            &engine.get_version(),
            INDEX_UID,
            &request,
            &WorkContext::new(units),
            &mut Vec::new(),
        )
        .is_ok()
    };
    engine.update_settings(
        INDEX_UID,
        &json!({"faceting": {"maxValuesPerFacet": 2, "sortFacetValuesBy": {"*": "count"}}}),
    );
    let body = json!({"facets": ["value"]});
    assert_eq!(
        engine.run_search(body.clone()).unwrap()["facetDistribution"]["value"],
        json!({"2": 3, "3": 3})
    );
    assert!(search_within(body.clone(), 1_000_000));
    assert!(!search_within(json!({"facets": ["value"], "distinct": "value"}), 1_000_000));
    engine.update_settings(INDEX_UID, &json!({"faceting": {"maxValuesPerFacet": 1 << 30}}));
    assert!(!search_within(body, 1_000_000));
}

#[test]
fn a_deletion_refuses_empty_groups_and_negations_of_absent_attributes() {
    let engine = index_values(json!([{"run": 56}, {"run": 57}]));
    let version = engine.get_version();
    let check =
        |filter: &Value| check_deletion_filter(version.get_index(INDEX_UID).unwrap(), filter);
    let refused = json!([
        ["value.run = 56", []],
        ["value.run = 56", " "],
        "value.runId != 57",
        "value.runId NOT EXISTS",
        "value.run = 56 OR NOT value.{runId = 57}"
    ]);
    for filter in refused.as_array().unwrap() {
        assert_eq!(check(filter).unwrap_err().code, ErrorCode::InvalidDocumentFilter, "{filter}");
    }
    for filter in ["value.run != 57", "value.runId = 57", "NOT value.runId != 57"] {
        assert!(check(&json!(filter)).is_ok(), "{filter}");
    }
}

#[test]
fn a_wildcard_facet_omits_hidden_attributes_and_those_of_other_tenants() {
    let settings = json!({"filterableAttributes": ["shop", "prices", "cost", "rebate"], "displayedAttributes": ["shop", "prices", "rebate"]});
    let documents = json!([
        {"id": 1, "shop": 1, "prices": {"own": 5}, "cost": 3},
        {"id": 2, "shop": 2, "prices": {"other": 7}, "cost": 4, "rebate": 1},
    ]);
    let engine = TestEngine::with_index(settings, documents);
    let mut request = SearchRequest::from_json(br#"{"facets": ["*"]}"#).unwrap();
    let list_facets = |request: &SearchRequest| {
        let response = engine.run_parsed_search(request).unwrap();
        response["facetDistribution"].as_object().unwrap().keys().join(" ")
    };
    assert_eq!(list_facets(&request), "prices prices.other prices.own rebate shop");
    let restrictions = Restrictions::new(Some(&json!("shop = 1")), Default::default());
    request.apply_restrictions(restrictions.unwrap()).unwrap();
    assert_eq!(list_facets(&request), "prices prices.own shop");
}

#[test]
fn merged_facets_count_values_that_no_index_would_list() {
    let engine = TestEngine::open(None);
    let faceting = json!({"maxValuesPerFacet": 1, "sortFacetValuesBy": {"*": "count"}});
    for (index_uid, brands) in [("a", "aaavv"), ("b", "bbbvv")] {
        let documents =
            brands.chars().zip(0..).map(|(brand, id)| json!({"id": id, "brand": brand}));
        engine.add_index(
            index_uid,
            json!({"filterableAttributes": ["brand"], "faceting": faceting}),
            documents.collect(),
        );
    }
    for (limit, expected) in [(1, json!({"v": 4})), (2, json!({"v": 4, "a": 3}))] {
        let federation = json!({"facetsByIndex": {"a": ["brand"], "b": ["brand"]}, "mergeFacets": {"maxValuesPerFacet": limit}});
        let body =
            json!({"federation": federation, "queries": [{"indexUid": "a"}, {"indexUid": "b"}]});
        assert_eq!(engine.run_multi_search(body).unwrap()["facetDistribution"]["brand"], expected);
    }
}

/// 120,000 keys exceed the memory of one chunk, and the number of columns that are kept decoded.
#[test]
fn an_object_keyed_by_part_number_survives_builds_updates_and_merges() {
    let create_document = |id: u64, label: &str| json!({"id": id, "value": (0..20).map(|key| (format!("{id}-{key}"), label)).collect::<Value>()});
    let engine = index_values(json!([]));
    let write = |method, ids: std::ops::Range<u64>, label| {
        let documents: Value = ids.map(|id| create_document(id, label)).collect();
        engine.write_documents(INDEX_UID, method, documents.to_string());
    };
    write(WriteMethod::Replace, 0..6000, "OEM");
    write(WriteMethod::Update, 10..20, "new");
    write(WriteMethod::Replace, 6000..7000, "OEM");
    for _ in 0..2 {
        let filter = "value.0-0 = OEM OR value.15-7 = new OR value.16-7 = OEM OR value.5999-19 EXISTS OR value.6500-1 = oem";
        assert_filters(
            &engine,
            &[(filter, &[0, 15, 5999, 6500]), ("value.{7-1 = OEM AND 7-2 = OEM}", &[7])],
        );
        let response = engine.run_search(json!({"facets": ["value.15-1*"]})).unwrap();
        assert_eq!(response["facetDistribution"].as_object().unwrap().len(), 11);
        engine.engine.run_pending_merges(|| {}).unwrap();
    }
    assert_eq!(engine.get_version().get_index(INDEX_UID).unwrap().segments().len(), 1);
}

#[test]
fn the_work_budget_does_not_depend_on_segments_or_caches() {
    let engine = index_values(json!([]));
    for first_id in (0..6000).step_by(2000) {
        let documents =
            (first_id..first_id + 2000).map(|id| json!({"id": id, "value": format!("P{id}")}));
        engine.write_documents(
            INDEX_UID,
            WriteMethod::Replace,
            documents.collect::<Value>().to_string(),
        );
    }
    let filter = (0..2000).map(|number| format!("value CONTAINS {}", 4000 + number)).join(" OR ");
    let body = json!({"filter": filter, "facets": ["value"], "sort": ["value:asc"]});
    let request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    let fits_budget = |units| {
        execute_search(
            &engine.get_version(),
            INDEX_UID,
            &request,
            &WorkContext::new(units),
            &mut Vec::new(),
        )
        .is_ok()
    };
    let budgets = Vec::from_iter((0..1 << 12).map(|step| step << 10));
    let required = budgets[budgets.partition_point(|&units| !fits_budget(units))];
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert!(fits_budget(required) && !fits_budget(required - (1 << 10)), "{required}");
    assert_eq!(engine.search_ids(body)[0], 4000);
}

#[test]
fn a_multi_search_and_a_deletion_have_one_budget_each() {
    let engine = index_values((0..50_000).map(|id| format!("P{id}")).collect());
    let create_filter = |count| (0..count).map(|_| "value NOT CONTAINS x").join(" AND ");
    let query = json!({"indexUid": INDEX_UID, "filter": create_filter(1500), "limit": 0});
    assert!(engine.run_multi_search(json!({"queries": [query]})).is_ok());
    let error = engine.run_multi_search(json!({"queries": [query, query, query]})).unwrap_err();
    assert!(error.message.contains("work budget"), "{}", error.message);
    let version = engine.get_version();
    let error =
        check_deletion_filter(version.get_index(INDEX_UID).unwrap(), &json!(create_filter(4500)));
    assert!(error.unwrap_err().message.contains("work budget"));
}

#[test]
fn a_canceled_filter_leaves_no_partial_result_in_a_cache() {
    let engine = index_values((0..5000).map(|id| json!([{"size": id % 50}])).collect());
    let text = "value.{size = 7 AND size > 0}";
    let filter =
        lockstep_index::filter::Filter::parse(text, ErrorCode::BadRequest).unwrap().unwrap();
    let (version, work) = (engine.get_version(), WorkContext::default());
    let segment = &version.get_index(INDEX_UID).unwrap().segments()[0];
    work.cancel();
    for _ in 0..3 {
        let bound = filter.bind_cancelable(segment, &work);
        assert_eq!(
            lockstep_index::filter::select_matches(
                segment,
                Some(&bound),
                None,
                &Default::default(),
                None
            )
            .count_documents(),
            0
        );
    }
    assert_eq!(engine.run_search(json!({"filter": text})).unwrap()["estimatedTotalHits"], 100);
}

#[test]
fn a_prefix_or_substring_ends_after_a_whole_syllable() {
    let documents = ["ハブ", "バッテリー", "가스", "각도"]
        .iter()
        .zip(0..)
        .map(|(name, id)| json!({"id": id, "name": name}));
    let engine =
        TestEngine::with_index(json!({"filterableAttributes": ["name"]}), documents.collect());
    for operator in ["STARTS WITH", "CONTAINS"] {
        for (pattern, id) in [("ハ", 0), ("가", 2)] {
            assert_eq!(
                engine.search_ids(json!({"filter": format!("name {operator} '{pattern}'")})),
                [id]
            );
        }
    }
}

#[test]
fn a_quoted_identifier_equals_no_json_number() {
    let engine = index_values(json!(["12E3", "1 457 429 192", 12000, 1457429192, "1.457.429.192"]));
    assert_filters(
        &engine,
        &[
            ("value = '12E3'", &[0]),
            ("value IN ['1 457 429 192']", &[1]),
            ("value = '1.457.429.192'", &[4]),
            ("value = 1.457.429.192", &[4]),
            ("value = '1.2E+04'", &[2]),
            ("value = '12000'", &[2]),
            ("value = '12000.00 EUR'", &[2]),
            ("value = 'SEK 12000'", &[2]),
            ("value = 1.2e4", &[2]),
        ],
    );
}

#[test]
fn a_sigma_at_the_end_of_a_pattern_matches_in_any_position_of_a_word() {
    let engine = index_values(json!(["ΛΑΣΤΙΧΟ", "ΙΜΑΝΤΑΣ V", "ΛΑΔΙ"]));
    assert_filters(
        &engine,
        &[
            ("value STARTS WITH 'ΛΑΣ'", &[0]),
            ("value STARTS WITH 'ΙΜΑΝΤΑΣ'", &[1]),
            ("value CONTAINS 'ΑΣ'", &[0, 1]),
            ("value CONTAINS 'Σ'", &[0, 1]),
            ("value CONTAINS 'Σ V'", &[1]),
        ],
    );
}

#[test]
fn a_facet_search_matches_a_timestamp_as_it_is_written() {
    let engine = index_values(json!(["2026-05-31T23:00:00-05:00", "2026-06-01T00:30:00+02:00"]));
    for query in ["2026-06-01", "2026-06-01T00:30:00+02:00"] {
        let response = engine.run_facet_search(json!({"facetName": "value", "facetQuery": query}));
        assert_eq!(
            response.unwrap()["facetHits"],
            json!([{"value": "2026-06-01T00:30:00+02:00", "count": 1}])
        );
    }
}

#[test]
fn the_count_of_a_spelled_number_equals_the_total_of_its_filter() {
    let engine = index_values(json!(["7.00", 7]));
    let response = engine.run_search(json!({"facets": ["value"]})).unwrap();
    let count = response["facetDistribution"]["value"]["7.00"].as_u64().unwrap();
    let total = engine.search_ids(json!({"filter": "value = '7.00'"})).len() as u64;
    assert_eq!(count, total, "the count differs from the total");
}
