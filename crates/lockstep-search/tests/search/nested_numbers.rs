//! Under the default `searchableAttributes`, a number nested in prices or stock matches by its path.

use lockstep_bench::workload::Random;
use lockstep_search::{Restrictions, SearchRequest};
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;

fn run_restricted_search(engine: &TestEngine, body: &Value, excluded: &[&str]) -> Value {
    let mut request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    let mut restrictions = Restrictions::default();
    restrictions.exclude_attributes(excluded.iter().map(ToString::to_string).collect());
    request.apply_restrictions(restrictions).unwrap();
    let mut response = engine.run_parsed_search(&request).unwrap();
    response["processingTimeMs"].take();
    response
}

#[test]
fn answers_with_exclusions_equal_those_of_an_index_without_the_attributes() {
    const DOCUMENT_COUNT: u64 = 6000;
    let settings = json!({"filterableAttributes": ["name"], "pagination": {"maxTotalHits": 9000}});
    let [full, visible] = [(); 2].map(|()| TestEngine::with_index(settings.clone(), json!([])));
    let random = &mut Random::from_key(&[1]);
    for (round, stride) in [1, 3, 40, 700, 2, 11].into_iter().enumerate() {
        let create_documents = |id: u64| {
            let [sku, cost, own, other] =
                [(); 4].map(|()| match random.sample_below(1000) as usize {
                    0 => 8150,
                    sample => [2, 4, 471, 4711, 4712][sample % 5],
                });
            let name = ["bolt", "nut"][id as usize % 2];
            let document =
                json!({"id": id, "name": name, "offers": [{"sku": sku}], "prices": {"42": own}});
            let mut full_document = document.clone();
            full_document["offers"][0]["cost"] = json!({"net": cost, "tax": 2});
            full_document["prices"]["7"] = json!(other);
            (full_document, document)
        };
        let documents: (Vec<_>, Vec<_>) =
            (0..DOCUMENT_COUNT + round as u64 * 100).step_by(stride).map(create_documents).unzip();
        for (engine, documents) in [(&full, documents.0), (&visible, documents.1)] {
            engine.write_documents(INDEX_UID, WriteMethod::Replace, json!(documents).to_string());
            engine.delete_documents(INDEX_UID, format!("[{round}]"));
        }
        if round == 4 {
            full.engine.run_pending_merges(|| {}).unwrap();
        }
        for query in ["8150", "815", "4711", "471", "2 nut", "bolt 4 2", "nut -\"2\""] {
            for attributes in [json!(null), json!(["name", "*sku"]), json!(["name", "prices*"])] {
                let body = json!({"q": query, "attributesToSearchOn": attributes, "facets": ["name"], "hitsPerPage": 50, "showRankingScore": true});
                let expected = run_restricted_search(&visible, &body, &[]);
                for excluded in [
                    &["offers.cost", "prices.*", "!prices.42"][..],
                    &["*.cost", "prices", "!prices.42"],
                ] {
                    let response = run_restricted_search(&full, &body, excluded);
                    assert_eq!(response, expected, "{body} without {excluded:?} in round {round}");
                }
            }
        }
    }
}

#[test]
fn a_number_in_an_excluded_attribute_matches_under_no_spelling_of_its_path() {
    let documents = json!([
        {"id": 1, "prices": {"42": 555}},
        {"id": 2, "prices": {"": {"42": 555}}},
        {"id": 3, "prices": {"10042": 555}},
        {"id": 4, "prices.7": {"net": 555}},
        {"id": 5, "prices.*": 555},
        {"id": 6, "prices": [[{"42.cost": 555}]]},
    ]);
    let excluded = ["prices.*", "!prices.42", "prices.42.cost"];
    let engine = TestEngine::with_index(json!({}), documents);
    let response = run_restricted_search(&engine, &json!({"q": "555"}), &excluded);
    assert_eq!(get_ids(&response["hits"]), [1]);
}

#[test]
fn a_nested_part_number_with_two_decimals_matches_without_its_point() {
    let documents = json!([
        {"id": 1, "offers": [{"sku": "777.12", "price": 5}]},
        {"id": 2, "offers": [{"sku": "888.12", "price": 777.12}]},
    ]);
    let engine = TestEngine::with_index(json!({}), documents);
    for query in ["77712", "777-12"] {
        assert_eq!(engine.search_ids(json!({"q": query})), [1], "{query}");
    }
    assert_eq!(engine.search_ids(json!({"q": "777.12"})), [1, 2]);
}

#[test]
fn a_change_below_a_dotted_key_keeps_the_numbers_of_its_siblings() {
    let create_documents =
        |net| json!([{"id": 1, "price.eu": {"net": net}, "price.us": {"net": 55}}]);
    let engine = TestEngine::with_index(json!({}), create_documents(33));
    engine.write_documents(INDEX_UID, WriteMethod::Replace, create_documents(44).to_string());
    for (query, expected) in [("33", &[][..]), ("44", &[1]), ("55", &[1])] {
        assert_eq!(engine.search_ids(json!({"q": query})), expected, "{query}");
    }
}

#[test]
fn a_match_under_a_data_key_does_not_depend_on_an_unselected_sibling() {
    for value in [json!("4711"), json!([4711]), json!(4711), json!(47_110_000)] {
        let [alone, with_sibling] = [1, 4711].map(|sibling| {
            let documents = json!([{"id": 1, "stock": {"10001": value, "10002": sibling}}]);
            let engine = TestEngine::with_index(json!({}), documents);
            ["4711", "471"].map(|query| {
                engine.search_ids(json!({"q": query, "attributesToSearchOn": ["*10001"]}))
            })
        });
        assert_eq!(alone, with_sibling, "{value}");
    }
}

#[test]
fn a_leading_wildcard_selects_the_text_under_a_data_key() {
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "stock": {"10001": "4711"}}]));
    let ids = engine.search_ids(json!({"q": "4711", "attributesToSearchOn": ["*10001"]}));
    assert_eq!(ids, [1], "the selected text is not found");
}

#[test]
fn a_leading_wildcard_selects_a_data_key_like_any_other_key() {
    const TEXTS: [&str; 8] = [
        "brake pads",
        "pads, brake",
        "spark plug",
        "sparkplug",
        "284F-6130",
        "4711",
        "alternator 12 V",
        "47.11",
    ];
    let [data_keys, plain_keys] = [["10001", "10002"], ["a01", "a02"]].map(|[selected, other]| {
        let create_document = |id: usize| json!({"id": id, "name": "part", "stock": {selected: TEXTS[id % 8], other: TEXTS[id / 8]}});
        let engine = TestEngine::with_index(json!({}), (0..40).map(create_document).collect());
        let documents: Value = (40..64).map(create_document).collect();
        engine.write_documents(INDEX_UID, WriteMethod::Replace, documents.to_string());
        engine.delete_documents(INDEX_UID, "[1, 50]".to_owned());
        engine
    });
    let queries = [
        "bra",
        "\"brake pads\"",
        "pad -\"brake pads\"",
        "altenrator",
        "284f6130",
        "471",
        "12v",
        "-plug",
        "part",
    ];
    for query in TEXTS.into_iter().chain(queries) {
        let body = json!({"q": query, "attributesToSearchOn": ["*01"], "attributesToRetrieve": ["id"], "showRankingScore": true, "limit": 64});
        let [actual, expected] =
            [&data_keys, &plain_keys].map(|it| run_restricted_search(it, &body, &[]));
        assert_eq!(actual, expected, "{query}");
    }
    let body = json!({"q": "brake", "attributesToSearchOn": ["*01"]});
    assert_eq!(run_restricted_search(&data_keys, &body, &["stock.10001"])["hits"], json!([]));
}

#[test]
fn a_frequent_word_under_data_keys_degrades_a_search_with_a_leading_wildcard() {
    let documents =
        (0..=5000).map(|id| json!({"id": id, "name": "part", "stock": {"10001": "low"}}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    let body = json!({"q": "low", "attributesToSearchOn": ["*10001"], "limit": 1});
    assert_eq!(run_restricted_search(&engine, &body, &[])["degraded"], true);
    assert_ne!(run_restricted_search(&engine, &body, &["stock.10001"])["degraded"], true);
    engine.delete_documents(INDEX_UID, "[0]".to_owned());
    let response = run_restricted_search(&engine, &body, &[]);
    assert_eq!(get_ids(&response["hits"]), [1]);
    assert_ne!(response["degraded"], true);
}

#[test]
fn a_leading_wildcard_ignores_the_data_keys_that_it_does_not_select() {
    let create_document = |id| match id {
        1 | 5999 => {
            json!({"id": id, "title_en": "pipe", "specs": {"EF000007": {"value_en": "hose"}}})
        }
        2 => json!({"id": id, "title_en": "hose", "specs": {"EF000007": "hose"}}),
        3 => {
            json!({"id": id, "title_en": "pipe", "specs": {"EF000007": "hose", "EF000008_en": "red"}})
        }
        _ => {
            json!({"id": id, "title_en": "pipe", "specs": {"EF000007": "hose", "EF000008_de": "hose"}})
        }
    };
    let engine = TestEngine::with_index(json!({}), (0..6000).map(create_document).collect());
    for (patterns, expected) in [
        (json!(["*_en"]), &[2, 1, 5999][..]),
        (json!(["*n"]), &[2, 1, 5999]),
        (json!(["*_fr", "*000007.value_en"]), &[1, 5999]),
        (json!(["*_fr", "title_en"]), &[2]),
    ] {
        let body = json!({"q": "hose", "attributesToSearchOn": patterns});
        let response = engine.run_search(body).unwrap();
        assert_ne!(response["degraded"], true, "a complete answer is degraded");
        assert_eq!(get_ids(&response["hits"]), expected, "{patterns}");
    }
    assert_eq!(
        engine.search_ids(json!({"q": "red", "attributesToSearchOn": ["*_fr", "*_e*"]})),
        [3]
    );
}
