//! Queries that exceed a limit of their length.

use serde_json::json;

use crate::client::get_ids;
use crate::harness::TestEngine;

/// Returns the ids of the hits, and whether the response is degraded.
fn run_query(engine: &TestEngine, query: &str) -> (Vec<u64>, bool) {
    let response = engine.run_search(json!({"q": query})).unwrap();
    (get_ids(&response["hits"]), response["degraded"] == true)
}

#[test]
fn phrases_and_negations_apply_after_64_words() {
    let names = ["pad rear axle", "pad axle rear", "pad rear axle kit"];
    let documents = names.iter().zip(0..).map(|(name, id)| json!({"id": id, "name": name}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    let query = "pad ".repeat(70) + r#""rear axle" "pad" -kit"#;
    assert_eq!(run_query(&engine, &query), (vec![0], true));
}

#[test]
fn the_start_of_a_negation_over_the_work_budget_removes_no_document() {
    let engine = TestEngine::with_index(
        json!({"searchCutoffMs": 0}),
        json!([{"id": 1, "name": "rear pad"}]),
    );
    let query = format!(r#"pad{} -"rear axle""#, " -x".repeat(31));
    assert_eq!(run_query(&engine, &query), (vec![1], true));
}

#[test]
fn a_truncated_word_degrades_the_answer() {
    let word = "a".repeat(250);
    let engine = TestEngine::with_index(json!({}), json!([{"id": 1, "name": word}]));
    assert_eq!(run_query(&engine, &word), (vec![1], false));
    assert_eq!(run_query(&engine, &(word + "b")), (vec![1], true));
}

#[test]
fn a_truncated_part_number_degrades_the_answer_only_if_it_matches() {
    let start = "AB12-".repeat(12);
    let documents = json!([{"id": 1, "name": "alternator", "sku": format!("{start}7")}]);
    let engine = TestEngine::with_index(json!({"partNumberAttributes": ["sku"]}), documents);
    for query in [format!("{start}8"), format!("alternator {start}8"), format!("\"{start}8\"")] {
        assert_eq!(run_query(&engine, &query), (vec![1], true), "{query}");
    }
    assert_eq!(run_query(&engine, &format!("-{start}8")), (vec![], true));
    for query in [start, "alternator ".repeat(6)] {
        assert_eq!(run_query(&engine, &query), (vec![1], false), "{query}");
    }
}

#[test]
fn a_negated_phrase_with_a_hard_separator_removes_only_its_matches() {
    let names = ["Screw No. 5", "Screw No. 8", "Screw 5 mm"];
    let documents = names.iter().zip(0..).map(|(name, id)| json!({"id": id, "name": name}));
    let engine = TestEngine::with_index(json!({}), documents.collect());
    assert_eq!(run_query(&engine, r#"screw "No. 5""#).0, [0]);
    let (ids, _) = run_query(&engine, r#"screw -"No. 5""#);
    assert_eq!(ids, [1, 2], "the negation removes only the matches of the phrase");
}

#[test]
fn the_end_of_a_part_number_matches_with_a_non_separator() {
    let engine = TestEngine::with_index(
        json!({"nonSeparatorTokens": ["-"], "partNumberAttributes": ["sku"]}),
        json!([{"id": 1, "sku": "284F6130-A"}]),
    );
    assert_eq!(run_query(&engine, "284F6130-A").0, [1]);
    let (ids, _) = run_query(&engine, "F6130-A");
    assert_eq!(ids, [1], "a part number matches from a letter/digit boundary");
}
