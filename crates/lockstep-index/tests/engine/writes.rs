//! What a write does to the position, the nested values and the id of a document.

use lockstep_types::WriteMethod::{Replace, Update};
use lockstep_types::{ErrorCode, IndexEngine, IndexOperation};
use serde_json::{Value, json};

use crate::harness::{INDEX_UID, Task, TestEngine, list_documents};
use crate::ingestion::CSV;

/// Returns the only document after `update`, or the code of its error.
fn update_document(primary_key: &str, stored: Value, update: Value) -> Result<Value, ErrorCode> {
    let engine = TestEngine::new();
    let (index_uid, primary_key) = (INDEX_UID.to_owned(), Some(primary_key.to_owned()));
    engine.apply_task(Task::new(IndexOperation::CreateIndex { index_uid, primary_key }, ""));
    engine.apply_task(Task::replace_documents(stored));
    let error = engine.apply_task(Task::update_documents(update)).error;
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
    let [document] = list_documents(&engine.get_index()).try_into().unwrap();
    error.map_or_else(|| Ok(document.parse().unwrap()), |error| Err(error.code))
}

#[test]
fn a_dotted_key_updates_the_nested_value() {
    for (stored, update, expected) in [
        (
            json!({ "p": { "net": 1, "gross": 2 } }),
            json!({ "p.net": 3 }),
            json!({ "p": { "net": 3, "gross": 2 } }),
        ),
        (json!({ "p": {} }), json!({ "p.eu.net": 3 }), json!({ "p": { "eu": { "net": 3 } } })),
        (
            json!({ "p": { "eu.net": 1 } }),
            json!({ "p.eu.net": 3 }),
            json!({ "p": { "eu.net": 3 } }),
        ),
        (json!({ "p": {}, "p.net": 1 }), json!({ "p.net": 3 }), json!({ "p": {}, "p.net": 3 })),
        (
            json!({ "p.net": 1, "p.tax": 2 }),
            json!({ "p": { "net": 3 } }),
            json!({ "p": { "net": 3 } }),
        ),
        (json!({ "p": 1 }), json!({ "p.net": 3 }), json!({ "p": 1, "p.net": 3 })),
    ] {
        let [stored, update, expected] = [stored, update, expected].map(|mut document| {
            document["id"] = json!(1);
            document
        });
        assert_eq!(update_document("id", stored, update), Ok(expected));
    }
}

#[test]
fn an_ambiguous_update_fails() {
    // The last key takes the value past the limit on nesting.
    let value = (0..62).fold(json!(2), |value, _| json!([value]));
    for key in ["fits.make", "a.fits.make", "Price", "a.b.c.d"] {
        let stored = json!({ "id": 1, "price": 1, "fits": [{ "make": "a" }], "a": { "fits": [] } });
        assert_eq!(
            update_document("id", stored, json!({ "id": 1, key: value })),
            Err(ErrorCode::InvalidDocumentUpdate),
            "{key}"
        );
    }
}

#[test]
fn a_nested_primary_key_keeps_one_value_in_any_spelling() {
    let (nested, dotted) = (
        json!({ "part": { "number": "A1" }, "price": 1 }),
        json!({ "part.number": "A1", "price": 2 }),
    );
    for (stored, update, expected_price) in [
        (&nested, json!([dotted]), 2),
        (&dotted, json!([nested]), 1),
        (&nested, json!([nested, dotted]), 2),
        (&dotted, json!([{ "part.number": "A1", "part": { "kind": 1 } }]), 2),
    ] {
        assert_eq!(
            update_document("part.number", stored.clone(), update).unwrap()["price"],
            expected_price
        );
    }
}

#[test]
fn an_update_that_would_remove_a_nested_primary_key_fails() {
    let stored = json!({ "part": { "maker": { "number": "A1" } } });
    let update = json!({ "part.maker.number": "A1", "part.maker": "Bosch" });
    assert_eq!(
        update_document("part.maker.number", stored, update),
        Err(ErrorCode::InvalidDocumentUpdate)
    );
}

#[test]
fn a_csv_header_in_another_case_is_refused() {
    let engine = TestEngine::new();
    engine.apply_task(Task::update_settings(json!({ "sortableAttributes": ["stock"] })));
    engine.apply_task(Task::replace_documents(json!({ "id": "1", "price": 1 })));
    for (method, payload) in [(Replace, "id,Price\n2,5"), (Update, "id,STOCK\n2,5")] {
        let error = engine.apply_task(Task::write_documents(method, CSV, payload)).error.unwrap();
        assert!(error.message.contains("only in case"), "{error}");
    }
    assert_eq!(
        engine.apply_task(Task::write_documents(Replace, CSV, "id,Price,price\n2,5,6")).error,
        None
    );
}

#[test]
fn an_inferred_key_merges_no_rows_unless_it_is_named_id() {
    for (payload, expected_count) in
        [("sku,BrandID\nA,1\nB,1", 0), ("sku,BrandID\nA,1\nB,2", 2), ("sku,id\nA,1\nB,1", 1)]
    {
        let engine = TestEngine::new();
        let error = engine.apply_task(Task::write_documents(Replace, CSV, payload)).error;
        assert_eq!(engine.get_index().document_count(), expected_count);
        assert_eq!(
            error.is_some_and(|error| error.message.contains("at line 3")),
            expected_count == 0
        );
    }
}

#[test]
fn a_replacement_keeps_its_position_and_the_digest_covers_the_order() {
    let [engine, reversed] = [[1, 2], [2, 1]].map(|ids| {
        let engine = TestEngine::new();
        engine.apply_task(Task::replace_documents(Value::from_iter(
            ids.map(|id| json!({ "id": id })),
        )));
        engine.apply_task(Task::replace_documents(json!({ "id": 1, "name": "bolt" })));
        engine
    });
    assert_eq!(list_documents(&engine.get_index()), [r#"{"id":1,"name":"bolt"}"#, r#"{"id":2}"#]);
    assert_ne!(engine.get_position(), reversed.get_position());
}

#[test]
fn a_deletion_with_an_invalid_id_fails() {
    let engine = TestEngine::new();
    engine.apply_task(Task::replace_documents(json!([{ "id": 1 }, { "id": "3/8\" é" }])));
    for ids in ["[1.0]", r#"[{"id":1}]"#, "[1,null]"] {
        let error = engine.apply_task(Task::delete_documents(ids)).error.unwrap();
        assert_eq!(error.code, ErrorCode::InvalidDocumentId);
    }
    assert!(engine.get_index().find_document("3/8\" é").is_some());
    engine.apply_task(Task::delete_documents(r#"["3\/8\u0022 \u00e9"]"#));
    assert_eq!(list_documents(&engine.get_index()), [r#"{"id":1}"#]);
}

#[test]
fn a_prepared_failure_holds_only_while_its_cause_does() {
    let update = Task::update_documents(json!([{ "id": 1, "a.b": 1 }, { "id": 2, "a.b": 1 }]));
    for (changes, expected_document) in [
        (json!([]), Some(2)),
        (json!([{ "id": 1, "a": [] }]), Some(1)),
        (json!([{ "id": 2, "a": {} }]), None),
    ] {
        let engine = TestEngine::new();
        engine.apply_task(Task::replace_documents(json!([{ "id": 1 }, { "id": 2, "a": [] }])));
        engine.prepare_task(&update);
        engine.apply_task(Task::replace_documents(changes));
        let message = engine.apply_task(update.clone()).error.map(|error| error.message);
        assert_eq!(
            message.map(|text| if text.contains("document 1,") { 1 } else { 2 }),
            expected_document
        );
    }
}

#[test]
fn a_price_list_on_large_documents_is_estimated_by_their_size() {
    let engine = TestEngine::new();
    let documents = (0..100).map(|id| json!({ "id": id, "text": "bolt ".repeat(8000) }));
    engine.apply_task(Task::replace_documents(Value::from_iter(documents)));
    let estimate_bytes = |count, key: &str, value: Value| {
        let task = Task::update_documents(Value::from_iter(
            (0..count).map(|id| json!({ "id": id, key: value })),
        ));
        engine.engine.estimate_task_bytes(&task.operation, &task.create_payload())
    };
    assert!(estimate_bytes(100, "price", json!(1)) > 200_000);
    assert!(estimate_bytes(10, "name", json!("nut")) > 400_000);
}
