//! Task outcomes of the index and document operations.

use lockstep_index::limits::{MAX_DOCUMENT_BYTES, MAX_FIELD_COUNT};
use lockstep_types::ErrorCode::*;
use lockstep_types::{IndexOperation, IndexSwap};
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine, list_documents};

fn create_index(uid: &str, primary_key: Option<&str>) -> Task {
    Task::new(
        IndexOperation::CreateIndex {
            index_uid: uid.into(),
            primary_key: primary_key.map(Into::into),
        },
        "",
    )
}

fn update_index(primary_key: &str, new_uid: &str) -> Task {
    let (primary_key, new_index_uid) = (Some(primary_key.into()), Some(new_uid.into()));
    Task::new(
        IndexOperation::UpdateIndex { index_uid: INDEX_UID.into(), primary_key, new_index_uid },
        "",
    )
}

fn swap_with(uid: &str, rename: bool) -> Task {
    let swaps = vec![IndexSwap { indexes: (INDEX_UID.into(), uid.into()), rename }];
    Task::new(IndexOperation::SwapIndexes { swaps }, "")
}

#[test]
fn a_failed_task_changes_nothing() {
    let engine = TestEngine::new();
    let long_text = " ".repeat(MAX_DOCUMENT_BYTES / 2);
    engine.apply_task(Task::replace_documents(json!({ "id": 1, "a": long_text })));
    engine.apply_task(create_index("other", None));
    let mut wide_document =
        Value::from_iter((1..MAX_FIELD_COUNT).map(|field| (field.to_string(), Value::Null)));
    wide_document["id"] = json!(2);
    let get_state = || (engine.get_position().unwrap().digest, engine.get_index().updated_at());
    let expected_state = get_state();
    for (task, expected_code) in [
        (Task::replace_documents(json!([{ "id": 2 }, { "id": "a#b" }])), InvalidDocumentId),
        (Task::replace_documents(json!([{ "id": 2 }, { "id": 1.5 }])), InvalidDocumentId),
        (Task::update_documents(json!([{ "id": 1, "a": 2 }, { "a": 3 }])), MissingDocumentId),
        (Task::update_documents(json!({ "id": 1, "b": long_text })), PayloadTooLarge),
        (Task::replace_documents(wide_document), DocumentFieldsLimitReached),
        (create_index(INDEX_UID, None), IndexAlreadyExists),
        (update_index("sku", "renamed"), IndexPrimaryKeyAlreadyExists),
        (update_index("id", "other"), IndexAlreadyExists),
        (swap_with("missing", false), IndexNotFound),
        (swap_with("other", true), IndexAlreadyExists),
    ] {
        let outcome = engine.apply_task(task.clone());
        assert_eq!(outcome.error.as_ref().map(|error| error.code), Some(expected_code));
        engine.prepare_task(&task);
        assert_eq!(engine.apply_task(task), outcome);
        assert_eq!(get_state(), expected_state);
    }
}

#[test]
fn the_primary_key_is_inferred_from_the_first_document() {
    let engine = TestEngine::new();
    for (payload, expected_code, expected_key) in [
        (json!([]), None, None),
        (json!([{ "name": "a" }, { "id": 1 }]), Some(IndexPrimaryKeyNoCandidateFound), None),
        (json!([{ "id": 1, "brand_id": 2 }]), Some(IndexPrimaryKeyMultipleCandidatesFound), None),
        (json!([{ "partID": 1 }, { "partID": 2, "id": 3 }]), None, Some("partID")),
    ] {
        let outcome = engine.apply_task(Task::replace_documents(payload));
        assert_eq!(outcome.error.map(|error| error.code), expected_code);
        assert_eq!(engine.get_index().primary_key(), expected_key);
    }
}

#[test]
fn a_preparation_under_another_primary_key_is_not_used() {
    let engine = TestEngine::new();
    let task = Task::replace_documents(
        json!([{ "id": 1, "part": { "sku": "a" } }, { "id": 1, "part.sku": "b" }]),
    );
    engine.prepare_task(&task);
    engine.apply_task(create_index(INDEX_UID, Some("part.sku")));
    assert_eq!(engine.apply_task(task).details_json.unwrap(), r#"{"indexedDocuments":2}"#);
    let outcome = engine.apply_task(Task::delete_documents(json!(["a", "a", 1, "no such id"])));
    assert_eq!(outcome.details_json.unwrap(), r#"{"deletedDocuments":1}"#);
    assert_eq!(list_documents(&engine.get_index()), [r#"{"id":1,"part.sku":"b"}"#]);
}

#[test]
fn a_rename_keeps_the_documents() {
    for rename in [update_index("id", "renamed"), swap_with("renamed", true)] {
        let engine = TestEngine::new();
        engine.apply_task(Task::replace_documents(json!({ "id": 1 })));
        assert_eq!(engine.apply_task(rename).error, None);
        let version = engine.engine.get_version().unwrap();
        assert!(version.indexes.keys().eq(["renamed"]));
        assert!(version.indexes["renamed"].find_document("1").is_some());
    }
}
