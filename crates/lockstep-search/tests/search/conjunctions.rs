//! `AND` joins the conditions on a declared array at any depth, and a write that takes a filter selects
//! what a read does or fails. Generated filters are compared with `vehicle_model`.

use std::sync::Arc;

use itertools::Itertools;
use lockstep_bench::workload::Random;
use lockstep_types::*;
use serde_json::{Value, json};

use crate::client::{INDEX_UID, get_ids};
use crate::harness::TestEngine;
use crate::vehicle_model::{Condition, Filters};
use crate::vehicle_properties::{format_filter, generate_condition, generate_document, run_search};

const DOCUMENT_COUNT: u64 = 120;

fn create_engine(documents: &[Value]) -> TestEngine {
    let settings = json!({
        "filterableAttributes": ["shop", "fits"],
        "elementAttributes": {"fits": {"ranges": {"year": ["yearFrom", "yearTo"]}}},
    });
    TestEngine::with_index(settings, json!(documents))
}

fn generate_documents() -> Vec<Value> {
    let random = &mut Random::from_key(&[0]);
    (0..DOCUMENT_COUNT).map(|id| generate_document(random, id, 12)).collect()
}

/// A deletion refuses every range, so its filters have none.
fn generate_tree(random: &mut Random, depth: u32, has_ranges: bool) -> Condition {
    let generate_operands = |random: &mut Random| {
        let count = 2 + random.sample_below(5) / 4;
        (0..count).map(|_| generate_tree(random, depth - 1, has_ranges)).collect()
    };
    match if depth == 0 { random.sample_below(3) } else { random.sample_below(12) } {
        0 if random.sample_percent(70) => Condition::Shop(random.sample_below(3)),
        0..3 => std::iter::repeat_with(|| generate_condition(random, false, 1))
            .find(|it| has_ranges || !it.format_text("").contains("year"))
            .unwrap(),
        3 => Condition::Not(generate_tree(random, depth - 1, has_ranges).into()),
        4..8 => Condition::And(generate_operands(random)),
        _ => Condition::Or(generate_operands(random)),
    }
}

fn list_matches(documents: &[Value], filters: &Filters) -> Vec<u64> {
    get_ids(&documents.iter().filter(|it| filters.matches_document(it)).cloned().collect())
}

fn fetch_ids(engine: &TestEngine, filter: Option<&str>) -> Vec<u64> {
    let response = engine.run_fetch(json!({"filter": filter, "limit": 1000})).unwrap();
    get_ids(&response["results"]).into_iter().sorted().collect()
}

/// Returns the code of the task's error, which every cluster must give too.
fn try_task(
    engine: &TestEngine,
    operation: IndexOperation,
    payload: &Value,
    engine_version: u32,
) -> Option<ErrorCode> {
    let (uid, bytes) =
        (engine.get_version().position.unwrap().task_uid + 1, payload.to_string().into_bytes());
    let payload =
        VerifiedPayload { hash: Digest(blake3::hash(&bytes).into()), bytes: Arc::new(bytes) };
    let task =
        TaskInput { uid, enqueued_at: uid, operation: Some(operation), payload: Some(payload) };
    let batch = BatchInput { uid, engine_version, tasks: vec![task] };
    let error = engine.engine.apply_batch(&batch).unwrap().outcomes.remove(0).error;
    for cluster in &engine.clusters {
        let decision = cluster.lock().unwrap().apply_batch(&batch).unwrap();
        assert_eq!(decision.result.outcomes[0].error, error);
    }
    error.map(|error| error.code)
}

fn create_upload(filter: Option<&str>) -> IndexOperation {
    IndexOperation::WriteDocuments {
        index_uid: INDEX_UID.into(),
        method: WriteMethod::Replace,
        format: DocumentFormat::Json,
        primary_key: None,
        skip_creation: false,
        allow_index_creation: false,
        full_feed: filter
            .map(|it| FullFeed { filter: Some(it.into()), max_deleted_millionths: 1_000_000 }),
        version: None,
    }
}

fn create_deletion() -> IndexOperation {
    IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.into(), version: None }
}

#[test]
fn a_search_joins_conditions_at_any_depth() {
    let documents = generate_documents();
    let (engine, random) = (create_engine(&documents), &mut Random::from_key(&[1]));
    for _ in 0..600 {
        let request = vec![generate_tree(random, 3, true)];
        let tenant = (0..random.sample_below(3)).map(|_| generate_condition(random, false, 2));
        let mut filters = Filters { tenant: tenant.collect(), request, ..Filters::default() };
        let can_hide = filters.keep_tenant().select_elements(&Value::Null).is_some();
        filters.hides_elements = can_hide && random.sample_percent(50);
        let body = json!({"filter": format_filter(&filters.request), "limit": 1000});
        let (tenant, is_hidden) = (format_filter(&filters.tenant), filters.hides_elements);
        assert_eq!(
            get_ids(&run_search(&engine, &body, &filters)["hits"]),
            list_matches(&documents, &filters),
            "{body}, tenant {tenant}, hidden {is_hidden}"
        );
    }
}

#[test]
fn a_deletion_or_feed_selects_what_a_read_does_or_fails() {
    let documents = generate_documents();
    let (engine, random) = (create_engine(&documents), &mut Random::from_key(&[2]));
    let mut failed_count = 0;
    for round in 0..600 {
        let condition = generate_tree(random, 1 + round % 3, false);
        let filter = condition.format_text("fits.");
        let filters = Filters { request: vec![condition], ..Filters::default() };
        let mut selected = list_matches(&documents, &filters);
        assert_eq!(fetch_ids(&engine, Some(&filter)), selected, "{filter}");

        let error = if round % 2 == 0 {
            try_task(&engine, create_deletion(), &json!(filter), ENGINE_VERSION)
        } else {
            selected.retain(|id| *id != 0);
            try_task(&engine, create_upload(Some(&filter)), &documents[0], ENGINE_VERSION)
        };
        if let Some(code) = error {
            assert_eq!(code, ErrorCode::InvalidDocumentFilter, "{filter}");
            (failed_count, selected) = (failed_count + 1, Vec::new());
        }
        let expected = Vec::from_iter((0..DOCUMENT_COUNT).filter(|id| !selected.contains(id)));
        assert_eq!(fetch_ids(&engine, None), expected, "{filter}");
        assert_eq!(try_task(&engine, create_upload(None), &json!(documents), ENGINE_VERSION), None);
    }
    assert!((100..300).contains(&failed_count), "{failed_count} of 600 tasks failed");
}

#[test]
fn a_logged_deletion_of_cluster_version_4_keeps_its_outcome() {
    let engine = create_engine(&generate_documents());
    let nested = json!(
        "(fits.make = Honda AND fits.model = Fit) OR (fits.make = Ford AND fits.model = Edge)"
    );
    let top_level = json!("fits.make = Honda AND fits.model = Fit");
    let refusal = Some(ErrorCode::InvalidDocumentFilter);
    assert_eq!(try_task(&engine, create_deletion(), &top_level, 4), refusal);
    assert_eq!(try_task(&engine, create_deletion(), &nested, 4), None);
    assert_eq!(try_task(&engine, create_deletion(), &nested, ENGINE_VERSION), refusal);
}

#[test]
fn a_filter_with_too_many_combinations_is_refused() {
    let engine = create_engine(&generate_documents());
    for (group_count, is_accepted) in [(8, true), (20, false), (240, false), (4000, false)] {
        let groups = (0..group_count).map(|it| format!("(fits.yearTo > {it} OR shop = {it})"));
        let error = engine.run_search(json!({"filter": Value::from_iter(groups)})).err();
        let expected = (!is_accepted).then_some(ErrorCode::InvalidSearchFilter);
        assert_eq!(error.map(|it| it.code), expected, "{group_count}");
    }
}
