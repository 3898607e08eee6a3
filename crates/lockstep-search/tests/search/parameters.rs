//! Parameter validation, pagination, query strings and tenant filters.

use lockstep_search::SearchRequest;
use serde_json::json;

use crate::client::get_ids;
use crate::harness::TestEngine;

fn create_engine() -> TestEngine {
    let settings = json!({
        "filterableAttributes": [
            {"attributePatterns": ["shopCost"], "features": {"filter": {"equality": false}}},
            {"attributePatterns": ["shop*"]},
            "id",
        ],
        "sortableAttributes": ["id"],
        "pagination": {"maxTotalHits": 25},
    });
    TestEngine::with_index(
        settings,
        (0..30).map(|id| json!({"id": id, "shop": id % 3, "shopCost": 1})).collect(),
    )
}

#[test]
fn invalid_parameters_have_their_own_error_codes() {
    let engine = create_engine();
    let cases = json!({
        "bad_request": [{"unknown": 1}, [], {"minTaskUid": -1}],
        "feature_not_supported": [{"vector": [1]}, {"filter": "_geoRadius(1, 2, 3)"}, {"sort": ["_geoPoint(1,2):asc"]}],
        "invalid_search_q": [{"q": 1}],
        "invalid_search_limit": [{"limit": -1}, {"limit": "1"}, {"limit": 1.5}],
        "invalid_search_page": [{"page": true}],
        "invalid_search_attributes_to_retrieve": [{"attributesToRetrieve": [1]}, {"attributesToRetrieve": "id"}],
        "invalid_search_highlight_pre_tag": [{"highlightPreTag": "x".repeat(1025)}],
        "invalid_search_locales": [{"locales": ["english"]}],
        "invalid_search_matching_strategy": [{"matchingStrategy": "any"}],
        "invalid_search_ranking_score_threshold": [{"rankingScoreThreshold": 1.1}],
        "invalid_search_sort": [{"sort": ["id"]}, {"sort": ["shop:asc"]}],
        "invalid_search_facets": [{"facets": ["shopCost"]}, {"facets": ["name"]}],
        "invalid_search_distinct": [{"distinct": "name"}],
        "invalid_search_filter": [
            {"filter": 1}, {"filter": [[["id = 1"]]]}, {"filter": "id = 1 id"},
            {"filter": "shop > 1"}, {"filter": "shopCost = 1"}, {"filter": "id < 0 AND name = 1"},
        ],
    });
    for (code, bodies) in cases.as_object().unwrap() {
        for body in bodies.as_array().unwrap() {
            assert_eq!(engine.run_search(body.clone()).unwrap_err().code.as_str(), code, "{body}");
        }
    }
    assert_eq!(
        engine.search_ids(json!({"q": null, "hybrid": null, "retrieveVectors": false, "limit": 1})),
        [0]
    );
}

#[test]
fn pagination_stops_at_max_total_hits() {
    let engine = create_engine();
    assert_eq!(engine.search_ids(json!({"offset": 23, "limit": u64::MAX})), [23, 24]);
    let response = engine.run_search(json!({"page": 7, "hitsPerPage": 4, "offset": 1})).unwrap();
    assert_eq!(get_ids(&response["hits"]), [24]);
    assert_eq!([&response["totalHits"], &response["totalPages"]], [25, 7]);
    for body in [
        json!({"page": 0}),
        json!({"hitsPerPage": 0}),
        json!({"page": u64::MAX}),
        json!({"offset": u64::MAX}),
    ] {
        assert!(engine.search_ids(body).is_empty());
    }
}

#[test]
fn query_strings_are_parsed_like_bodies() {
    let pairs = [
        ("filter", r#"[["shop = 0", "shop = 1"]]"#),
        ("sort", "id:desc"),
        ("limit", "2"),
        ("attributesToRetrieve", "id,shop"),
        ("minTaskUid", "7"),
    ];
    let request =
        SearchRequest::from_query_pairs(&pairs.map(|(name, value)| (name.into(), value.into())))
            .unwrap();
    assert_eq!(request.freshness.min_task_uid, Some(7));
    assert_eq!(
        create_engine().run_parsed_search(&request).unwrap()["hits"],
        json!([{"id": 28, "shop": 1}, {"id": 27, "shop": 0}])
    );
}

#[test]
fn tenant_filter_restricts_hits_totals_and_facets() {
    let mut request =
        SearchRequest::from_json(br#"{"filter": "id < 5 OR shop = 2", "facets": ["shop"]}"#)
            .unwrap();
    let restrictions =
        lockstep_search::Restrictions::new(Some(&json!("shop = 1")), Default::default());
    request.apply_restrictions(restrictions.unwrap()).unwrap();
    let response = create_engine().run_parsed_search(&request).unwrap();
    assert_eq!(get_ids(&response["hits"]), [1, 4]);
    assert_eq!(response["estimatedTotalHits"], 2);
    assert_eq!(response["facetDistribution"], json!({"shop": {"1": 2}}));
}

#[test]
fn fetch_combines_ids_filter_and_fields() {
    let engine = create_engine();
    let response = engine
        .run_fetch(json!({"ids": [29, "2", 2, 3, 99], "filter": "shop = 2", "fields": ["id"]}));
    assert_eq!(
        response.unwrap(),
        json!({"results": [{"id": 2}, {"id": 29}], "offset": 0, "limit": 20, "total": 2, "next": null})
    );
    for (body, code) in [
        (json!({"ids": ["a#b"]}), "invalid_document_ids"),
        (json!({"filter": "name = 1"}), "invalid_document_filter"),
        (json!({"sort": ["name:asc"]}), "invalid_document_sort"),
    ] {
        assert_eq!(engine.run_fetch(body).unwrap_err().code.as_str(), code);
    }
}

#[test]
fn ids_of_a_query_string_never_select_another_document() {
    let documents = ["a", "b", "a,b", "AB", "AB ", " b", "c"].map(|id| json!({"id": id}));
    let version = TestEngine::with_index(json!({}), json!(documents)).get_version();
    let fetch_ids = |text: &str| {
        let pairs = [("ids".to_owned(), text.to_owned())];
        let request = lockstep_search::FetchRequest::from_query_pairs(&pairs).unwrap();
        let (index_uid, mut output) = (crate::client::INDEX_UID, Vec::new());
        lockstep_search::fetch_documents(
            &version,
            index_uid,
            &request,
            &Default::default(),
            &mut output,
        )
        .map(|()| serde_json::from_slice::<serde_json::Value>(&output).unwrap()["results"].take())
    };
    for text in ["a,b", "c,a,b,AB"] {
        assert!(fetch_ids(text).unwrap_err().message.contains("`a,b` is also one"));
    }
    assert_eq!(fetch_ids("AB ").unwrap(), json!([{"id": "AB "}]));
    assert_eq!(fetch_ids("c ").unwrap(), json!([]));
    assert_eq!(fetch_ids("a, b, c,").unwrap(), json!([{"id": "a"}, {"id": " b"}, {"id": "c"}]));
}
