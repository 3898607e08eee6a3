//! Faults in filtering and sorting that users of catalog search report. Model-labelled.

use lockstep_search::{SearchRequest, execute_search};
use lockstep_types::{ErrorCode, WriteMethod};
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

/// Document `n` has `values[n]` as its attribute `value`.
fn index_values(values: Value) -> TestEngine {
    let documents = values
        .as_array()
        .unwrap()
        .iter()
        .zip(0..)
        .map(|(value, id)| json!({"id": id, "value": value}));
    TestEngine::with_index(
        json!({"filterableAttributes": ["value"], "sortableAttributes": ["value"]}),
        documents.collect(),
    )
}

fn assert_filters(engine: &TestEngine, cases: &[(&str, &[u64])]) {
    for (filter, expected) in cases {
        assert_eq!(
            engine.search_ids(json!({"filter": filter, "sort": ["value:asc"]})),
            *expected,
            "{filter}"
        );
    }
}

#[test]
fn integers_of_64_bits_are_exact() {
    let base = 7_100_000_000_000_000_000_u64;
    let engine = index_values(json!([
        base + 3,
        base + 2,
        base + 1,
        u64::MAX,
        u64::MAX - 1,
        i64::MIN + 1,
        i64::MIN
    ]));
    assert_filters(
        &engine,
        &[
            ("", &[6, 5, 2, 1, 0, 4, 3]),
            ("value = 7100000000000000002", &[1]),
            ("value IN [18446744073709551614, -9223372036854775807]", &[5, 4]),
            ("value > 7100000000000000002 AND value < 18446744073709551615", &[0, 4]),
        ],
    );
    let response = engine.run_search(json!({"facets": ["value"]})).unwrap();
    assert_eq!(response["facetDistribution"]["value"]["7100000000000000002"], 1);
    assert_eq!(response["facetStats"]["value"], json!({"min": i64::MIN, "max": u64::MAX}));
}

#[test]
fn prices_sent_as_strings_compare_as_numbers() {
    assert_filters(
        &index_values(json!(["214.00", "8.25", "130.40", 99, "-5"])),
        &[
            ("", &[4, 1, 3, 2, 0]),
            ("value > 100", &[2, 0]),
            ("value > '100'", &[2, 0]),
            ("value 8.25 TO 130.4", &[1, 3, 2]),
            ("value = 214", &[0]),
            ("value STARTS WITH 13", &[2]),
        ],
    );
}

#[test]
fn identifiers_that_look_like_numbers_stay_distinct() {
    let long_ids = ["1234567890123456789012341", "1234567890123456789012342"];
    assert_filters(
        &index_values(json!([
            "007",
            "7",
            "1E5",
            "100000",
            "1.10",
            "1.1",
            long_ids[0],
            long_ids[1]
        ])),
        &[
            ("value = 7", &[1]),
            ("value > '1234567890123456789012341'", &[7, 2]),
            ("value = 007", &[0]),
            ("value = 1E5", &[2]),
            ("value = '1.1'", &[5]),
            ("value = 1234567890123456789012342", &[7]),
        ],
    );
}

#[test]
fn quoted_values_support_escapes_and_ignore_case() {
    assert_filters(
        &index_values(json!(["1/4\" drive", "O'Reilly", "a\\b", " Škoda ", "AND"])),
        &[
            (r#"value = "1/4\" DRIVE""#, &[0]),
            (r"value = 'o\'reilly'", &[1]),
            (r"'value'='a\\b'", &[2]),
            ("value = škoda", &[3]),
            ("value IN ['AND',]", &[4]),
            ("value IN []", &[]),
        ],
    );
}

#[test]
fn and_binds_tighter_than_or_and_looser_than_not() {
    let engine = index_values(json!([0, 1, 2, 3]));
    assert_filters(
        &engine,
        &[("value = 0 OR value > 0 AND value = 3", &[0, 3]), ("NOT value = 0 AND value < 2", &[1])],
    );
    assert_eq!(
        engine.search_ids(json!({"filter": [["value = 0", "value = 2"], "value > 0", [], " "]})),
        [2]
    );
}

#[test]
fn oversized_filters_are_refused() {
    let engine = index_values(json!([0, 1]));
    let nest_filter = |depth| {
        format!("{}value = 1{}", "(value < 0 OR value > 0 AND ".repeat(depth), ")".repeat(depth))
    };
    assert_filters(
        &engine,
        &[(&nest_filter(150), &[1]), (&vec!["value = 1"; 20_000].join(" OR "), &[1])],
    );
    for filter in [
        nest_filter(151),
        "NOT ".repeat(100_000),
        "(".repeat(100_000),
        vec!["value > 1"; 10_001].join(" AND "),
    ] {
        let error = engine.run_search(json!({"filter": filter})).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSearchFilter);
        assert!(error.message.len() < 500, "{error}");
    }
}

#[test]
fn hits_keep_the_digits_of_numbers() {
    let engine = TestEngine::open(None);
    let fields = r#""price":1.50,"offer":{"ean":123456789012345678901234567890}"#;
    engine.write_documents(INDEX_UID, WriteMethod::Replace, format!(r#"[{{"id":1,{fields}}}]"#));
    for body in ["{}", r#"{"attributesToRetrieve":["price","offer.ean"]}"#] {
        let mut output = Vec::new();
        let request = SearchRequest::from_json(body.as_bytes()).unwrap();
        execute_search(
            &engine.get_version(),
            INDEX_UID,
            &request,
            &Default::default(),
            &mut output,
        )
        .unwrap();
        assert!(String::from_utf8(output).unwrap().contains(fields), "{body}");
    }
}

#[test]
fn wildcard_facets_omit_fields_of_deleted_documents() {
    let engine = index_values(
        (0..20).map(|id| if id == 0 { json!({"old": 1}) } else { json!({"new": "x"}) }).collect(),
    );
    engine.delete_documents(INDEX_UID, "[0]");
    let response = engine.run_search(json!({"facets": ["*"]})).unwrap();
    assert_eq!(response["facetDistribution"], json!({"value": {}, "value.new": {"x": 19}}));
}

#[test]
fn facet_search_matches_prefixes_with_typos_and_without_accents() {
    let engine =
        index_values(json!(["Škoda Fabia", ["Škoda Fabia", "Seat Ibiza"], "Skoda Octavia", 5]));
    let search_values = |query: &str, filter: &str| {
        let body =
            json!({"facetName": "value", "facetQuery": query, "filter": filter, "hitsPerPage": 5});
        engine.run_facet_search(body).unwrap()["facetHits"].take()
    };
    assert_eq!(
        search_values("SKO", ""),
        json!([{"value": "Skoda Octavia", "count": 1}, {"value": "Škoda Fabia", "count": 2}])
    );
    assert_eq!(
        search_values("skodda fab", "value = 'seat ibiza'"),
        json!([{"value": "Škoda Fabia", "count": 1}])
    );
    assert_eq!(search_values("5", ""), json!([]));
    let get_error_code = |body| engine.run_facet_search(body).unwrap_err().code;
    assert_eq!(get_error_code(json!({})), ErrorCode::MissingFacetSearchFacetName);
    assert_eq!(get_error_code(json!({"facetName": "id"})), ErrorCode::InvalidFacetSearchFacetName);
    engine.update_settings(INDEX_UID, &json!({"facetSearch": false}));
    assert_eq!(get_error_code(json!({"facetName": "value"})), ErrorCode::FacetSearchDisabled);
}

#[test]
fn facet_counts_of_frequent_words_follow_deletes_and_reindexing() {
    let documents = (0..12_000).map(|id| match id % 2 {
        0 => json!({"id": id, "name": "pad", "note": "hose", "brand": "a"}),
        _ => json!({"id": id, "name": "hose", "note": "pad", "brand": "b"}),
    });
    let settings = json!({"searchableAttributes": ["name"], "filterableAttributes": ["brand"]});
    let engine = TestEngine::with_index(settings, documents.collect());
    let count_brands = || {
        engine.run_search(json!({"q": "pad", "facets": ["brand"]})).unwrap()["facetDistribution"]["brand"].take()
    };
    for round in 0..30 {
        for _ in 0..10 {
            assert_eq!(count_brands(), json!({"a": 6000 - round * 10}));
        }
        engine.delete_documents(
            INDEX_UID,
            (round * 20..round * 20 + 20).collect::<Value>().to_string(),
        );
    }
    engine.update_settings(INDEX_UID, &json!({"searchableAttributes": ["note"]}));
    assert_eq!(count_brands(), json!({"b": 5700}));
}

#[test]
fn facet_counts_of_a_frequent_word_include_its_typos_and_partial_updates() {
    let name_by_id = |id: u64| if id < 100 { "rotar" } else { ["rotor", "hose"][id as usize % 2] };
    let documents = (0..12_000).map(|id| json!({"id": id, "name": name_by_id(id), "brand": "a"}));
    let settings = json!({"searchableAttributes": ["name"], "filterableAttributes": ["brand"]});
    let engine = TestEngine::with_index(settings, documents.collect());
    engine.delete_documents(INDEX_UID, json!([0, 200, 201]).to_string());
    let patches = [1, 300, 301].map(|id| json!({"id": id, "brand": "b"}));
    engine.write_documents(INDEX_UID, WriteMethod::Update, json!(patches).to_string());
    let request = json!({"q": "rotor", "facets": ["brand"], "matchingStrategy": "last"});
    let response = engine.run_search(request).unwrap();
    assert_eq!(response["facetDistribution"]["brand"], json!({"a": 6046, "b": 2}));
}

#[test]
fn partial_updates_keep_dotted_keys_that_share_a_prefix() {
    let settings = json!({"searchableAttributes": ["name"], "filterableAttributes": ["value"], "sortableAttributes": ["value"]});
    let documents =
        (0..20).map(|id| json!({"id": id, "value": {"eur": id}, "value.eur": 100 + id}));
    let engine = TestEngine::with_index(settings, documents.collect());
    let patches = json!([{"id": 0, "value": 50}, {"id": 1, "value.eur": 60}]);
    engine.write_documents(INDEX_UID, WriteMethod::Update, patches.to_string());
    assert_filters(
        &engine,
        &[
            ("value = 50 AND value.eur = 100", &[0]),
            ("value.eur = 1 AND value.eur = 60", &[1]),
            ("value.eur IN [0, 101]", &[]),
        ],
    );
}
