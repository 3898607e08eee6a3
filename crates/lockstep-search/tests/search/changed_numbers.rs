//! Under the default `searchableAttributes`, a changed number is found although its document is
//! not indexed again.

use lockstep_bench::workload::Random;
use lockstep_types::WriteMethod;
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

fn write_documents(engine: &TestEngine, method: WriteMethod, documents: Value) {
    engine.write_documents(INDEX_UID, method, documents.to_string());
}

fn search_ids(engine: &TestEngine, mut request: Value) -> Vec<Value> {
    request["limit"] = json!(1000);
    request["matchingStrategy"] = json!("all");
    let response = engine.run_search(request).unwrap();
    response["hits"].as_array().unwrap().iter().map(|hit| hit["id"].clone()).collect()
}

#[test]
fn a_changed_number_matches_like_a_stored_one() {
    let engine = TestEngine::open(None);
    let create_part = |id, price: Value, stock: Value| json!({"id": id, "name": "brake pad", "price": price, "stock": stock});
    let parts =
        [create_part("a", json!(12.99), json!(5)), create_part("b", json!(7), json!(false))];
    write_documents(&engine, WriteMethod::Replace, json!(parts));
    write_documents(
        &engine,
        WriteMethod::Update,
        json!({"id": "a", "price": 20155, "stock": null}),
    );
    write_documents(&engine, WriteMethod::Replace, create_part("b", json!("12.99"), json!(true)));
    assert_eq!(engine.get_version().indexes[INDEX_UID].segments().len(), 1);
    for (query, expected) in [
        ("pad 12.99", &["b"][..]),
        ("20155 brake", &["a"]),
        ("brake 201", &["a"]),
        ("true", &["b"]),
        ("brake -true", &["a"]),
        ("\"20155\"", &["a"]),
        ("201 brake", &[]),
        ("5 pad", &[]),
        ("7 pad", &[]),
        ("false", &[]),
    ] {
        assert_eq!(search_ids(&engine, json!({"q": query})), expected, "{query}");
    }
    for (attribute, expected) in [("price", &["b"][..]), ("stock", &[])] {
        assert_eq!(
            search_ids(&engine, json!({"q": "12.99", "attributesToSearchOn": [attribute]})),
            expected
        );
    }
}

#[test]
fn nested_prices_and_stock_change_without_a_new_segment() {
    let engine = TestEngine::open(None);
    let create_stock = |warehouse, quantity| json!([{"warehouse": warehouse, "quantity": quantity}, {"quantity": 1234}]);
    let part =
        json!({"id": "a", "price": {"net": 10, "gross": 12}, "stock": create_stock("north", 1235)});
    write_documents(
        &engine,
        WriteMethod::Replace,
        json!([part, {"id": "b", "price": {"net": 10}}]),
    );
    let update =
        json!({"id": "a", "price.net": 20, "price.eu": 30, "stock": create_stock("north", 1236)});
    write_documents(&engine, WriteMethod::Update, update);
    assert_eq!(engine.get_version().indexes[INDEX_UID].segments().len(), 1);
    for (query, expected) in
        [("10", &["b"][..]), ("20 12 30 north", &["a"]), ("1235", &[]), ("123", &["a"])]
    {
        assert_eq!(search_ids(&engine, json!({"q": query})), expected, "{query}");
    }
    write_documents(
        &engine,
        WriteMethod::Update,
        json!({"id": "a", "stock": create_stock("south", 7)}),
    );
    engine.engine.run_pending_merges(|| {}).unwrap();
    for (query, expected) in [("south 7 20", &["a"][..]), ("north", &[]), ("1236", &[])] {
        assert_eq!(search_ids(&engine, json!({"q": query})), expected, "{query}");
    }
}

#[test]
fn answers_do_not_depend_on_layers_or_merges() {
    const DOCUMENT_COUNT: u64 = 40_000;
    let (engine, random) = (TestEngine::open(None), &mut Random::from_key(&[1]));
    let mut generate_price = || {
        if random.sample_percent(50) {
            100 + random.sample_below(3)
        } else {
            random.sample_below(20_000)
        }
    };
    let mut prices = Vec::from_iter((0..DOCUMENT_COUNT).map(|_| generate_price()));
    let create_part = |(id, price): (usize, &u64)| json!({"id": format!("x{id}y"), "name": (["bolt", "nut"][id % 2]), "price": price});
    engine.update_settings(INDEX_UID, &json!({"pagination": {"maxTotalHits": DOCUMENT_COUNT}}));
    write_documents(
        &engine,
        WriteMethod::Replace,
        prices.iter().enumerate().map(create_part).collect(),
    );
    for (round, stride) in [4, 5, 90, 1000, 7, 3000, 2].into_iter().enumerate() {
        let ids = (round..prices.len()).step_by(stride);
        ids.clone().for_each(|id| prices[id] = generate_price());
        write_documents(
            &engine,
            WriteMethod::Update,
            ids.map(|id| json!({"id": format!("x{id}y"), "price": prices[id]})).collect(),
        );
        if round == 4 {
            engine.engine.run_pending_merges(|| {}).unwrap();
        }
        for (query, is_prefix) in [("101 nut", false), ("nut 101", true), ("nut 1999", true)] {
            let digits = query.trim_matches(|letter: char| !letter.is_ascii_digit());
            let is_match = |text: String| text == digits || is_prefix && text.starts_with(digits);
            let expected =
                (1..prices.len()).step_by(2).filter(|&id| is_match(prices[id].to_string()));
            let request = json!({"q": query, "attributesToSearchOn": ["name", "price"], "matchingStrategy": "all", "hitsPerPage": 50});
            let response = engine.run_search(request).unwrap();
            assert_eq!(response["totalHits"], expected.count(), "{query} in round {round}");
            assert!(
                response["hits"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .all(|hit| is_match(hit["price"].to_string()))
            );
        }
    }
}
