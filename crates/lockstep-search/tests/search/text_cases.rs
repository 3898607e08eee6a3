//! Matching and scoring of the text that catalogs contain. The expectations are model-labelled.

use serde_json::{Value, json};

use crate::harness::TestEngine;

/// Document `n` has the `n`th value as its `text`.
fn index_texts(settings: Value, texts: &[&str]) -> TestEngine {
    let documents = texts.iter().enumerate().map(|(id, text)| json!({"id": id, "text": text}));
    let engine = TestEngine::with_index(settings, documents.collect());
    engine.update_settings(crate::client::INDEX_UID, &json!({"searchableAttributes": ["text"]}));
    engine
}

fn index_part_numbers(values: &[&str]) -> TestEngine {
    index_texts(
        json!({"partNumberAttributes": ["text"], "typoTolerance": {"disableOnNumbers": true}}),
        values,
    )
}

fn assert_hits(engine: &TestEngine, cases: &[(&str, &[u64])]) {
    for (query, expected) in cases {
        assert_eq!(engine.search_ids(json!({"q": query})), *expected, "{query}");
    }
}

#[test]
fn part_numbers_match_with_any_separators() {
    let engine = index_part_numbers(&["KLT.0412-31", "KLT.0412-30", "KLT.0519-30"]);
    for query in [
        "KLT.0412-30",
        "klt 0412 30",
        "0412-30",
        "KLT041230",
        "K-LT/04 12, 3.0",
        "klt41230",
        "041230",
    ] {
        assert_eq!(
            engine.search_ids(json!({"q": query, "matchingStrategy": "all"})),
            [1],
            "{query}"
        );
        assert_eq!(engine.search_ids(json!({"q": query}))[0], 1, "{query}");
    }
}

#[test]
fn part_numbers_match_from_letter_and_digit_boundaries() {
    let engine = index_part_numbers(&["284D7000", "284F6130"]);
    assert_hits(
        &engine,
        &[("F6130", &[1]), ("F61", &[1]), ("f-613", &[1]), ("7000", &[0]), ("84F", &[])],
    );
}

#[test]
fn part_numbers_match_with_or_without_leading_zeros() {
    let engine = index_part_numbers(&["008888888", "004627745", "5550"]);
    assert_hits(
        &engine,
        &[("4627745", &[1]), ("46277", &[1]), ("04627745", &[1]), ("005550", &[2])],
    );
}

#[test]
fn exact_spelling_of_a_part_number_ranks_first() {
    let spellings = ["AB1234X", "AB-1234", "AB1234", "A-B12-34", "AB 01234", "AB12.34"];
    let engine = index_part_numbers(&spellings);
    for (id, query) in (0..).zip(spellings).skip(1) {
        let ids = engine.search_ids(json!({"q": query}));
        // Other zeros follow other separators. The start of a longer number needs the query's zeros.
        let expected_end: &[u64] = if query == "AB 01234" { &[5] } else { &[4, 0] };
        assert_eq!((ids[0], &ids[4..]), (id, expected_end), "{query}");
    }
}

#[test]
fn part_number_matches_are_highlighted() {
    let engine = index_part_numbers(&["KLT.0412-30", "284F6130", "0 046"]);
    for (query, expected) in [
        ("klt04123", "<em>KLT.0412-3</em>0"),
        ("f61", "284<em>F61</em>30"),
        ("004", "<em>0 04</em>6"),
    ] {
        let response =
            engine.run_search(json!({"q": query, "attributesToHighlight": ["text"]})).unwrap();
        assert_eq!(response["hits"][0]["_formatted"]["text"], expected);
    }
}

#[test]
fn typo_settings_limit_matches() {
    let texts = ["W71248", "W71258", "gasket"];
    assert_hits(
        &index_texts(json!({}), &texts),
        &[("W71258", &[1]), ("gaskit", &[2]), ("gsak", &[])],
    );
    let index_with_tolerance = |tolerance| index_texts(json!({"typoTolerance": tolerance}), &texts);
    // Numbers get no typos under either value, and words keep theirs.
    for is_disabled in [false, true] {
        assert_hits(
            &index_with_tolerance(json!({"disableOnNumbers": is_disabled})),
            &[("W71258", &[1]), ("71258", &[1]), ("W71259", &[]), ("71259", &[]), ("gaskit", &[2])],
        );
    }
    assert_hits(
        &index_with_tolerance(json!({"disableOnWords": ["Gaskit"]})),
        &[("gaskit", &[]), ("gaskot", &[2])],
    );
    assert_hits(&index_with_tolerance(json!({"enabled": false})), &[("gaskit", &[])]);
    assert_hits(
        &index_with_tolerance(json!({"minWordSizeForTypos": {"oneTypo": 4}})),
        &[("gsak", &[2])],
    );
}

#[test]
fn inch_marks_do_not_start_phrases() {
    let engine =
        index_texts(json!({}), &["3/8\" drive torque wrench", "1/4\" drive torque wrench"]);
    assert_hits(
        &engine,
        &[("1/4\" drive wrench", &[1]), ("1/4\" torq", &[1]), ("\"drive wrench", &[])],
    );
}

#[test]
fn stop_words_keep_their_positions() {
    let engine = index_texts(json!({"stopWords": ["of"]}), &["set pads", "Set Of pads", "offset"]);
    assert_hits(
        &engine,
        &[("\"set of pads\"", &[1]), ("\"set pads\"", &[0]), ("of", &[2]), ("of ", &[0, 1, 2])],
    );
}

#[test]
fn prefix_search_can_be_disabled() {
    let engine = index_texts(json!({"prefixSearch": "disabled"}), &["paddle", "pad"]);
    assert_hits(&engine, &[("pad", &[1]), ("pa", &[]), ("-pad", &[0])]);
}

#[test]
fn score_threshold_limits_hits_total_and_facets() {
    let engine = index_texts(
        json!({"filterableAttributes": ["id"]}),
        &["brake hose", "brake pad set", "brake pad", "barke pad"],
    );
    let response = engine
        .run_search(
            json!({"q": "brake pad", "showRankingScore": true, "showRankingScoreDetails": true}),
        )
        .unwrap();
    let scores: Vec<f64> =
        (0..4).map(|rank| response["hits"][rank]["_rankingScore"].as_f64().unwrap()).collect();
    assert!(scores[0] == 1.0 && scores.is_sorted_by(|left, right| left > right), "{scores:?}");
    let details = &response["hits"][3]["_rankingScoreDetails"];
    assert_eq!(
        details["words"],
        json!({"order": 0, "matchingWords": 1, "maxMatchingWords": 2, "lostPoints": 6, "score": 0.5})
    );

    let response = engine.run_search(json!({"q": "brake pad", "rankingScoreThreshold": scores[1], "limit": 1, "facets": ["id"]})).unwrap();
    assert_eq!(response["estimatedTotalHits"], 2);
    assert_eq!(response["facetDistribution"]["id"], json!({"1": 1, "2": 1}));
}

#[test]
fn a_query_over_the_work_budget_is_degraded_but_filtered() {
    let engine =
        index_texts(json!({"searchCutoffMs": 0, "filterableAttributes": ["id"]}), &["pad", "pad"]);
    let search = |negation_count| {
        engine
            .run_search(
                json!({"q": format!("pad{}", " -x".repeat(negation_count)), "filter": "id = 1"}),
            )
            .unwrap()
    };
    assert_eq!(search(32)["degraded"], Value::Null);
    assert_eq!(
        (&search(33)["degraded"], &search(33)["estimatedTotalHits"]),
        (&json!(true), &json!(1))
    );
}

#[test]
fn total_of_a_frequent_word_respects_an_unselective_filter() {
    let create_document = |id: u64| json!({"id": id, "text": if id < 1200 { "pad" } else { "hose" }, "stock": id % 6000});
    let engine = TestEngine::with_index(
        json!({"filterableAttributes": ["stock"]}),
        (0..30_000).map(create_document).collect(),
    );
    let response = engine.run_search(json!({"q": "pad", "filter": "stock >= 1100"})).unwrap();
    assert_eq!(response["estimatedTotalHits"], 100);
}

#[test]
fn words_match_across_many_fields() {
    let create_document = |id: u64| json!({"id": id, "a": {format!("k{id}"): if id == 7777 { "x y" } else { "x y z" }}});
    let engine = TestEngine::with_index(json!({}), (0..20_000).map(create_document).collect());
    for query in ["x y", "\"x y\""] {
        assert_eq!(engine.search_ids(json!({"q": query, "limit": 3})), [0, 1, 2]);
        assert_eq!(engine.search_ids(json!({"q": format!("{query} -z")})), [7777]);
    }
}

#[test]
fn a_sorted_search_returns_each_document_once_after_a_deletion() {
    // The first documents are the cheapest, so a restarted scan meets them again.
    let get_price = |id: u64| if id < 3 { id } else { id * 7919 % 20_011 };
    let is_best = |id: u64| id >= 10_000 && id.is_multiple_of(250);
    let documents = (0..20_000).map(|id| {
        let name = if is_best(id) { "pad" } else { "rotor" };
        json!({"id": id, "name": name, "description": "pad", "price": get_price(id)})
    });
    let settings =
        json!({"searchableAttributes": ["name", "description"], "sortableAttributes": ["price"]});
    let engine = TestEngine::with_index(settings, documents.collect());
    engine.delete_documents(crate::client::INDEX_UID, "[0]");
    let mut expected: Vec<u64> = (0..20_000).filter(|&id| is_best(id)).collect();
    expected.sort_by_key(|&id| get_price(id));
    assert_eq!(engine.search_ids(json!({"q": "pad", "sort": ["price:asc"]})), expected[..20]);

    // Equally relevant matches let the sort bound restart the scan after it has collected hits.
    let mut expected: Vec<u64> = (1..20_000).filter(|&id| !is_best(id)).collect();
    expected.sort_by_key(|&id| get_price(id));
    assert_eq!(engine.search_ids(json!({"q": "rotor", "sort": ["price:asc"]})), expected[..20]);
}

#[test]
fn a_phrase_never_spans_the_elements_of_an_array() {
    let documents = json!([
        {"id": 1, "tags": ["brake", "pad"]},
        {"id": 2, "tags": ["rear", "brake", "pad kit", "brake", "pad"]},
        {"id": 3, "tags": ["disc brake", "pad", "front", "pad"]},
        {"id": 4, "tags": ["rear", "front", "brake pad", "kit"]},
        {"id": 5, "tags": ["brake", "kit pad"]},
        {"id": 6, "tags": ["brake disc", "pad"]},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for query in ["\"brake pad\"", "brakepad"] {
        let response = engine.run_search(json!({"q": query, "attributesToRetrieve": ["id"]}));
        assert_eq!(response.unwrap()["hits"], json!([{"id": 4}]), "{query}");
    }
}

#[test]
fn a_stop_word_in_a_phrase_does_not_stand_for_a_hard_separator() {
    let documents = json!([
        {"id": 1, "text": "cap. radiator"},
        {"id": 2, "text": ["oil cap", "radiator hose"]},
        {"id": 3, "text": "cap for radiator"},
    ]);
    let engine = TestEngine::with_index(json!({"stopWords": ["for"]}), documents);
    assert_eq!(engine.search_ids(json!({"q": "\"cap for radiator\""})), [3]);
}

#[test]
fn a_blank_query_is_empty_even_if_a_space_is_no_separator() {
    let documents = json!([{"id": 1, "name": " brake pad"}, {"id": 2, "name": "disc"}]);
    let engine = TestEngine::with_index(json!({"nonSeparatorTokens": [" "]}), documents);
    assert_eq!(engine.search_ids(json!({"q": " "})), [1, 2]);
}

#[test]
fn a_nested_attribute_to_search_on_excludes_its_sibling_numbers() {
    let engine = TestEngine::with_index(
        json!({}),
        json!([
            {"id": 1, "offers": [{"sku": "9001", "seller": "North", "price": 4711, "count": 3}]},
            {"id": 2, "offers": [{"sku": "9002", "seller": "North", "price": 5, "count": 4711}]},
            {"id": 3, "offers": [{"sku": "4711", "seller": "South", "price": 47110}]},
        ]),
    );
    let search_ids = |query: &str, attribute: &str| {
        let mut ids = engine.search_ids(json!({"q": query, "attributesToSearchOn": [attribute]}));
        ids.sort_unstable();
        ids
    };
    assert_eq!(search_ids("4711", "offers.sku"), [3]);
    assert!(search_ids("4711", "offers.seller").is_empty());
    assert_eq!(search_ids("4711 ", "offers.price"), [1]);
    assert_eq!(search_ids("4711", "offers.price"), [1, 3]);
    assert_eq!(search_ids("4711", "*.count"), [2]);
    assert_eq!(search_ids("4711", "offers"), [1, 2, 3]);
    let change = json!([{"id": 2, "offers": [{"sku": "9002", "seller": "North", "price": 4711, "count": 5}]}]);
    engine.write_documents("parts", lockstep_types::WriteMethod::Update, change.to_string());
    assert_eq!(search_ids("4711 ", "offers.price"), [1, 2]);
}

#[test]
fn a_last_stop_word_is_ignored_without_prefix_search() {
    let settings = json!({"stopWords": ["in"], "prefixSearch": "disabled"});
    let engine = TestEngine::with_index(settings, json!([{"id": 1, "name": "hose 3/8 in"}]));
    assert_eq!(engine.search_ids(json!({"q": "hose 3/8 in", "matchingStrategy": "all"})), [1]);
}

#[test]
fn an_excluded_attribute_hides_no_number_beside_it() {
    let documents = json!([{"id": 1, "offers": [{"sku": 4711, "cost": 5}]}]);
    let engine = TestEngine::with_index(json!({}), documents);
    let mut request = lockstep_search::SearchRequest::from_json(br#"{"q": "4711"}"#).unwrap();
    let mut restrictions = lockstep_search::Restrictions::default();
    restrictions.exclude_attributes(["offers.cost".to_owned()].into());
    request.apply_restrictions(restrictions).unwrap();
    let response = engine.run_parsed_search(&request).unwrap();
    assert_eq!(response["estimatedTotalHits"], 1, "a visible number is not found");
}

#[test]
fn a_frequent_number_beside_a_nested_attribute_to_search_on_degrades_the_answer() {
    // Keys that look like data share a path and need the stored documents.
    for (count_key, sku_key, degraded) in
        [("count", "sku", json!(null)), ("1001count", "1001sku", json!(true))]
    {
        let documents = (0..5001).map(|id| json!({"id": id, "name": format!("bolt {}", id.min(3)), "offers": {count_key: 2, sku_key: 7000 + id}}));
        let engine = TestEngine::with_index(json!({}), documents.collect());
        for (query, id, degraded) in [("bolt 2", 2, degraded), ("bolt 7004", 4, json!(null))] {
            let body = json!({"q": query, "attributesToSearchOn": ["name", "*sku"]});
            let response = engine.run_search(body).unwrap();
            assert_eq!(
                (crate::client::get_ids(&response["hits"]), &response["degraded"]),
                (vec![id], &degraded)
            );
        }
    }
}

#[test]
fn a_last_stop_word_is_completed_and_joined() {
    let names = ["Air filter", "Air intake hose", "Addon kit", "Fuse 10 V", "Fuse 10 Amp"];
    let documents = (901..).zip(names).map(|(id, name)| json!({"id": id, "name": name}));
    let engine =
        TestEngine::with_index(json!({"stopWords": ["a", "in", "on"]}), documents.collect());
    for (query, id) in [("air in", 902), ("add-on", 903), ("fuse 10a", 905)] {
        assert_eq!(engine.search_ids(json!({"q": query, "limit": 1})), [id], "{query}");
    }
}

#[test]
fn a_number_that_ends_in_a_stop_word_returns_no_other_part() {
    let documents = json!([{"id": 1, "sku": "12345-A"}, {"id": 2, "sku": "12345-B"}]);
    let engine = TestEngine::with_index(json!({"stopWords": ["a"]}), documents);
    assert_eq!(engine.search_ids(json!({"q": "12345-A", "matchingStrategy": "all"})), [1]);
    assert_eq!(engine.search_ids(json!({"q": "12345-A"})), [1], "other parts are returned");
}

#[test]
fn a_last_stop_word_is_no_required_prefix() {
    let documents = json!([{"id": 1, "name": "Intake hose 3/8"}, {"id": 2, "name": "Hose 3/8 in"}]);
    let engine = TestEngine::with_index(json!({"stopWords": ["in"]}), documents);
    assert_eq!(engine.search_ids(json!({"q": "hose 3/8 in"})), [2, 1], "the stop word is required");
    assert_eq!(engine.search_ids(json!({"q": "hose 3/8 in", "matchingStrategy": "all"})), [2, 1]);
}

#[test]
fn many_completions_of_a_last_stop_word_hide_no_hit() {
    let names = ["Socket 1/2 in drive", "Fuse 10A blade", "Socket 3/8 inch"].into_iter();
    let names = names.chain(["Socket 1/2 inch", "Fuse 10 Amp"].repeat(30));
    let documents = (901..).zip(names).map(|(id, name)| json!({"id": id, "name": name}));
    let engine = TestEngine::with_index(json!({"stopWords": ["a", "in"]}), documents.collect());
    for (query, id) in
        [("socket 1/2 in", 901), ("socket 1/2in", 901), ("fuse 10a", 902), ("fuse 10 a", 902)]
    {
        for mut body in [
            json!({}),
            json!({"matchingStrategy": "all"}),
            json!({"matchingStrategy": "frequency"}),
        ] {
            (body["q"], body["limit"], body["attributesToHighlight"]) =
                (json!(query), json!(99), json!(["*"]));
            let ids = engine.search_ids(body.clone());
            assert!(ids.len() == 31 && ids.contains(&id), "{body}: {ids:?}");
        }
    }
}

#[test]
fn a_mention_of_a_number_needs_its_stop_words_in_a_searched_attribute() {
    for settings in
        [json!({"stopWords": ["a"]}), json!({"stopWords": ["a"], "partNumberAttributes": ["sku"]})]
    {
        for number in ["12345-A", "A-12345", "123-A-456"] {
            let other = number.replace('A', "B");
            let documents = json!([
                {"id": 1, "name": "Pump", "sku": number},
                {"id": 2, "name": "Pump", "sku": other},
                {"id": 3, "name": format!("Seal for {number} pumps")},
                {"id": 4, "name": format!("Seal for {other} pumps")},
                {"id": 5, "name": format!("Long seal for {other} pumps"), "note": format!("Fits {number} too")},
            ]);
            let engine = TestEngine::with_index(settings.clone(), documents);
            assert_eq!(engine.search_ids(json!({"q": number})), [1, 3, 5], "{number}");
            let body = json!({"q": number, "attributesToSearchOn": ["name", "sku"]});
            assert_eq!(engine.search_ids(body), [1, 3], "{number}");
        }
    }
}

#[test]
fn too_many_candidates_for_a_stop_word_degrade_only_a_part_number_query() {
    let documents = (2001..=3001).map(|id| json!({"id": id, "name": "Seal for 12345-A pumps"}));
    let engine = TestEngine::with_index(json!({"stopWords": ["a"]}), documents.collect());
    let part = json!([{"id": 1, "sku": "12345-A"}]).to_string();
    engine.write_documents(crate::client::INDEX_UID, lockstep_types::WriteMethod::Replace, part);
    let count_hits = |body| {
        let response = engine.run_search(body).unwrap();
        (response["estimatedTotalHits"].as_u64().unwrap(), response["degraded"] == true)
    };
    assert_eq!(count_hits(json!({"q": "12345-A"})), (1, true));
    assert_eq!(count_hits(json!({"q": "seal 12345-A", "matchingStrategy": "all"})), (1000, false));
    engine.delete_documents(crate::client::INDEX_UID, "[2001]".to_owned());
    assert_eq!(count_hits(json!({"q": "12345-A"})), (1000, false));
}

#[test]
fn a_lone_stop_word_is_a_prefix() {
    let documents = json!([{"id": 1, "name": "Intake hose 3/8"}, {"id": 2, "name": "Hose 3/8 in"}]);
    let engine = TestEngine::with_index(json!({"stopWords": ["in"]}), documents);
    assert_eq!(engine.search_ids(json!({"q": "in"})), [1]);
}

#[test]
fn word_order_across_a_minor_word_counts_under_a_matching_strategy() {
    for (query, names) in [
        ("hdmi to vga", ["VGA to HDMI adapter", "HDMI to VGA adapter"]),
        ("hdmi to vga", ["VGA-to-HDMI adapter", "HDMI-to-VGA adapter"]),
        ("3/8 to 1/2", ["Adapter 1/2 to 3/8 drive", "Adapter 3/8 to 1/2 drive"]),
        ("nut and bolt", ["Nut-and-bolt organizer tray", "nut and bolt"]),
    ] {
        let documents = json!([{"id": 901, "name": names[0]}, {"id": 902, "name": names[1]}]);
        let engine = TestEngine::with_index(json!({}), documents);
        for strategy in ["all", "last", "frequency"] {
            let body = json!({"q": query, "matchingStrategy": strategy, "showRankingScore": true});
            let hits = engine.run_search(body).unwrap()["hits"].take();
            assert_eq!(crate::client::get_ids(&hits), [902, 901], "{names:?} under {strategy}");
            assert_eq!(hits[0]["_rankingScore"] == 1.0, query == names[1], "{names:?}");
        }
    }
}
