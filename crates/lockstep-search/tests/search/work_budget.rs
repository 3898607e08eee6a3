//! Work that grows with the size of a document is charged to the work budget.

use lockstep_search::{FetchRequest, SearchRequest, execute_search, fetch_documents};
use lockstep_types::{WorkContext, WriteMethod};
use serde_json::{Value, json};

use crate::client::INDEX_UID;
use crate::harness::TestEngine;

/// Each document has `value` and the same small `name`.
fn index_values(values: impl Iterator<Item = Value>) -> TestEngine {
    let documents = values.zip(0..).map(|(it, id)| json!({"id": id, "name": "pad", "value": it}));
    TestEngine::with_index(json!({"filterableAttributes": ["name", "value"]}), documents.collect())
}

fn fits_budget(engine: &TestEngine, body: &Value, units: u64) -> bool {
    let request = SearchRequest::from_json(body.to_string().as_bytes()).unwrap();
    let (version, work) = (engine.get_version(), WorkContext::new(units));
    execute_search(&version, INDEX_UID, &request, &work, &mut Vec::new())
        .inspect_err(|error| assert!(error.message.contains("work budget"), "{}", error.message))
        .is_ok()
}

/// Returns the smallest budget that `body` fits, as a multiple of 1,000 units.
fn find_required_units(engine: &TestEngine, body: &Value) -> u64 {
    let budgets = Vec::from_iter((0..100_000).map(|step| step * 1000));
    budgets[budgets.partition_point(|&units| !fits_budget(engine, body, units))]
}

#[test]
fn reading_hits_is_charged_by_document_size() {
    let engine = index_values((0..10).map(|_| json!("x ".repeat(100_000))));
    let create_body = |limit| json!({"attributesToRetrieve": ["id"], "limit": limit});
    assert!(fits_budget(&engine, &create_body(1), 1_000_000));
    assert!(!fits_budget(&engine, &create_body(10), 1_000_000));
}

#[test]
fn fetching_documents_is_charged_by_document_size() {
    let version = index_values((0..10).map(|_| json!("x ".repeat(100_000)))).get_version();
    let fetch_ids = |limit: usize| {
        let body = json!({"fields": ["id"], "limit": limit}).to_string();
        let request = FetchRequest::from_json(body.as_bytes()).unwrap();
        fetch_documents(
            &version,
            INDEX_UID,
            &request,
            &WorkContext::new(1_000_000),
            &mut Vec::new(),
        )
    };
    assert!(fetch_ids(1).is_ok());
    assert!(fetch_ids(10).unwrap_err().message.contains("work budget"));
}

#[test]
fn phrases_are_charged_by_the_size_of_long_documents() {
    let fits_query = |repetition_count, query: &str| {
        let engine = index_values((0..10).map(|_| json!("a aa ".repeat(repetition_count))));
        fits_budget(&engine, &json!({"q": query, "limit": 0}), 1_000_000)
    };
    assert!(fits_query(3000, "\"a a\"") && fits_query(50_000, "a a"));
    assert!(!fits_query(50_000, "\"a a\""));
}

#[test]
fn highlights_crops_and_positions_are_charged_by_text_size() {
    let engine = index_values(std::iter::once(json!("pan ".repeat(15_000))));
    for body in [
        json!({"q": "pad ", "attributesToHighlight": ["*"]}),
        json!({"q": "pad ", "showMatchesPosition": true}),
        json!({"attributesToCrop": ["*"]}),
    ] {
        assert!(!fits_budget(&engine, &body, 600_000), "{body}");
        assert!(fits_budget(&engine, &body, 10_000_000), "{body}");
    }
    assert!(fits_budget(
        &engine,
        &json!({"q": "pad ", "attributesToHighlight": ["name"]}),
        600_000
    ));
}

#[test]
fn highlights_are_charged_by_the_number_of_alternatives() {
    let words = Vec::from_iter(('a'..='m').map(|letter| format!("pa{letter}"))).join(" ");
    let engine = index_values(std::iter::once(json!(words.clone() + &" pan".repeat(15_000))));
    let create_body = |query: String| json!({"q": query, "attributesToHighlight": ["*"]});
    let [one_word_units, many_word_units] =
        ["pad ".into(), words + " "].map(|query| find_required_units(&engine, &create_body(query)));
    assert!(many_word_units > 2 * one_word_units, "{many_word_units} against {one_word_units}");
}

#[test]
fn highlights_are_charged_for_stemming() {
    let engine = index_values(std::iter::once(json!("pan ".repeat(15_000))));
    let body = json!({"q": "pads ", "attributesToHighlight": ["*"]});
    let plain_units = find_required_units(&engine, &body);
    let rule = json!({"attributePatterns": ["*"], "locales": ["eng", "deu"]});
    engine.update_settings(INDEX_UID, &json!({"localizedAttributes": [rule]}));
    assert!(find_required_units(&engine, &body) > plain_units + 15_000 * 500);
}

#[test]
fn distinct_is_charged_by_the_values_read_whatever_the_segments() {
    let create_values = |id: u64| json!(Vec::from_iter(id * 5000..(id + 1) * 5000));
    let engine = index_values((0..5).map(create_values));
    let documents = (5..10).map(|id| json!({"id": id, "name": "pad", "value": create_values(id)}));
    engine.write_documents(
        INDEX_UID,
        WriteMethod::Replace,
        Value::from_iter(documents).to_string(),
    );
    let create_body = |path| json!({"distinct": path, "hitsPerPage": 1});
    assert!(fits_budget(&engine, &create_body("name"), 1_000_000));
    let required = find_required_units(&engine, &create_body("value"));
    assert!(required > 1_000_000, "{required}");
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!(find_required_units(&engine, &create_body("value")), required);
}

#[test]
fn the_queries_of_a_federation_share_the_budget_for_distinct_values() {
    let engine =
        index_values((0..2).map(|id| json!(Vec::from_iter(id * 100_000..(id + 1) * 100_000))));
    let run_queries = |query_count| {
        let queries = vec![json!({"indexUid": INDEX_UID}); query_count];
        engine.run_multi_search(json!({"federation": {"distinct": "value"}, "queries": queries}))
    };
    assert_eq!(run_queries(2).unwrap()["estimatedTotalHits"], 2);
    assert!(run_queries(100).unwrap_err().message.contains("work budget"));
}

#[test]
fn deep_pages_of_many_queries_are_refused_before_most_have_run() {
    let documents = (0..30_000).map(|id| json!({"id": id})).collect();
    let engine = TestEngine::with_index(json!({"pagination": {"maxTotalHits": 30_000}}), documents);
    let run_queries = |query_count| {
        let queries = vec![json!({"indexUid": INDEX_UID}); query_count];
        engine.run_multi_search(json!({"federation": {"offset": 29_000}, "queries": queries}))
    };
    assert!(run_queries(10).is_ok());
    assert!(run_queries(100).unwrap_err().message.contains("work budget"));
    // A refusal by a query's own charge would begin with its position.
    assert!(run_queries(1000).unwrap_err().message.starts_with("The request exceeds"));
}

#[test]
fn sort_keys_are_charged_for_each_hit_and_ranking_rule() {
    for (rule_count, expected) in [(16, true), (3000, false)] {
        let rules = Vec::from_iter((0..rule_count).map(|number| format!("f{number}:asc")));
        let settings = json!({"rankingRules": rules, "filterableAttributes": ["name"]});
        let documents = (0..1000).map(|id| json!({"id": id, "name": "pad"}));
        let engine = TestEngine::with_index(settings, documents.collect());
        assert!(fits_budget(&engine, &json!({"limit": 20}), WorkContext::REQUEST_UNITS));
        for body in [
            json!({"limit": 1000}),
            json!({"q": "pad", "offset": 980}),
            json!({"q": "pad", "rankingScoreThreshold": 0.1, "facets": ["name"]}),
            json!({"limit": 500, "distinct": "name"}),
        ] {
            assert_eq!(fits_budget(&engine, &body, WorkContext::REQUEST_UNITS), expected, "{body}");
        }
    }
}

#[test]
fn long_displayed_lists_are_charged_for_each_distinct_path() {
    for (name_count, key_step, expected) in [(200, 100, true), (5000, 0, true), (5000, 100, false)]
    {
        let names = Vec::from_iter((0..name_count).map(|number| format!("value.x{number}")));
        let documents = (0..20).map(|id| {
            let members = (0..100).map(|number| (format!("k{}", id * key_step + number), 1));
            json!({"id": id, "value": Value::from_iter(members)})
        });
        let engine =
            TestEngine::with_index(json!({"displayedAttributes": names}), documents.collect());
        assert_eq!(fits_budget(&engine, &json!({}), 5_000_000), expected);
    }
}
