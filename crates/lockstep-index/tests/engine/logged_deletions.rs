//! Deletions of cluster versions 2 and 3 select the documents that the released binaries selected.
//!
//! `fixtures/record_deletions.py` has recorded their results, and describes the file.

use lockstep_types::IndexOperation;
use serde_json::{Value, json};

use crate::harness::*;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/deletions.ndjson");

/// For each recorded result, the cluster versions that create the index and run the deletion.
const VERSIONS: [(u32, u32); 3] = [(2, 2), (2, 3), (3, 3)];

/// Returns the error code, or the bit set of the deleted ids.
fn run_deletion(engine: &TestEngine, documents: &Value, filter: &Value, prepares: bool) -> Value {
    engine.apply_task(Task::replace_documents(documents));
    let operation =
        IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.into(), version: None };
    let task = Task::new(operation, filter);
    if prepares {
        engine.prepare_task(&task);
    }
    if let Some(error) = engine.apply_task(task).error {
        return json!(error.code);
    }
    let get_bit = |json: &String| 1 << json.parse::<Value>().unwrap()["id"].as_u64().unwrap();
    json!(format!("{:x}", !list_documents(&engine.get_index()).iter().map(get_bit).sum::<u64>()))
}

#[test]
fn a_deletion_has_the_result_of_the_release_that_logged_it() {
    let fixture = std::fs::read_to_string(FIXTURE_PATH).unwrap();
    let lines = Vec::from_iter(fixture.lines().map(|line| line.parse::<Value>().unwrap()));
    let (mut differences, mut result_count) = (Vec::new(), 0);
    for scenario in lines.chunk_by(|_, next| next.is_array()) {
        let (index, cases) = scenario.split_first().unwrap();
        for (column, (index_version, task_version)) in VERSIONS.into_iter().enumerate() {
            let mut engine = TestEngine::new();
            engine.engine_version = index_version;
            engine.apply_task(Task::update_settings(index["settings"].clone()));
            engine.engine_version = task_version;
            for (number, case) in cases.iter().enumerate() {
                let actual = run_deletion(&engine, &index["documents"], &case[0], number % 2 == 0);
                if actual != case[1][column] {
                    differences.push(format!("result {column} of {case} is {actual}"));
                }
                if number % 8 == 0 {
                    engine.engine.run_pending_merges(|| {}).unwrap();
                }
                result_count += 1;
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(result_count > 1000, "the fixture has only {result_count} results");
}

#[test]
fn a_substring_ends_before_no_accent_between_timestamps_since_version_4() {
    let documents = json!([
        {"id": 0, "t": "2026-01-01T00:00:00Z"},
        {"id": 1, "t": "2026-05 Kühler"},
        {"id": 2, "t": "2026-05 Kupplung"},
        {"id": 3, "t": "2027-01-01T00:00:00Z"},
    ]);
    for (engine_version, expected_count) in [(3, 2), (4, 3)] {
        let mut engine = TestEngine::new();
        engine.engine_version = engine_version;
        engine.apply_task(Task::update_settings(json!({"filterableAttributes": ["t"]})));
        run_deletion(&engine, &documents, &json!("t CONTAINS ku"), false);
        assert_eq!(engine.get_index().document_count(), expected_count, "version {engine_version}");
    }
}
