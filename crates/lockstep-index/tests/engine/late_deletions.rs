//! Filters, feeds and writes that arrive after a newer filter has deleted their document.

use lockstep_types::{ErrorCode, IndexEngine, IndexOperation};
use serde_json::{Value, json};

use crate::floors::{apply_tasks, assert_rejected, create_row, replace_row};
use crate::harness::{INDEX_UID, Task};
use crate::versions::{copy_index, create_engine, get_error_code, list_values};

fn create_price(id: u32, version: u32) -> Value {
    json!({ "id": id, "price": 9, "v": version })
}

fn update_price(id: u32, version: u32) -> Task {
    Task::update_documents(create_price(id, version))
}

fn create_deletion(filter: &str, version: u32) -> Task {
    Task::delete_by_filter(filter).with_version(version)
}

#[test]
fn a_late_filter_reads_a_deleted_document_after_a_restart_or_a_copy() {
    let engine = create_engine();
    apply_tasks(&engine, [replace_row(1, "north", 1), create_deletion("supplier = north", 4)]);
    let copy = copy_index(&engine);
    engine.commit_checkpoint();
    let restarted = engine.reopen();
    restarted.engine.load_committed_state().unwrap();
    for engine in [copy, restarted] {
        apply_tasks(&engine, [create_deletion("supplier EXISTS", 2), update_price(1, 3)]);
        assert_eq!(list_values(&engine), json!([create_price(1, 3)]));
    }
}

#[test]
fn a_deleted_document_blocks_no_late_task_that_does_not_delete_it() {
    let engine = create_engine();
    let part = json!({ "id": 1, "supplier": "north", "stock": 0, "fits": vec!["Ford"; 200] });
    let create_feed = |row: &Value, filter| {
        Task::update_documents(row).into_full_feed(filter, 1_000_000).with_version(2)
    };
    let other_part = create_row(2, "south", 2);
    apply_tasks(
        &engine,
        [
            Task::update_settings(json!({ "filterableAttributes": ["supplier", "stock", "fits"] })),
            create_feed(&part, None),
            update_price(1, 5),
            create_deletion("stock = 0", 6),
            create_feed(&part, None),
            create_feed(&other_part, Some("supplier = south")),
            create_deletion("stock = 1", 3),
            create_feed(&part, Some("supplier = north")),
            update_price(1, 4),
        ],
    );
    assert_eq!(list_values(&engine), json!([other_part]));
    assert_rejected(&engine, create_feed(&other_part, None));
}

#[test]
fn a_filter_on_an_omitted_value_fails_only_the_updates_that_follow_it() {
    let engine = create_engine();
    apply_tasks(
        &engine,
        [
            replace_row(1, "north", 1),
            create_deletion("supplier = north", 6),
            Task::update_settings(json!({ "filterableAttributes": ["supplier", "name"] })),
            create_deletion("name = rotor", 3),
            update_price(1, 2),
        ],
    );
    assert_rejected(&engine, update_price(1, 3));
    assert_rejected(&engine, update_price(1, 4));
    apply_tasks(&engine, [replace_row(1, "north", 4), update_price(1, 5)]);
    assert_eq!(list_values(&engine), json!([]));
}

#[test]
fn an_update_that_arrived_after_a_filter_with_its_version_outlasts_it() {
    let engine = create_engine();
    let update = update_price(1, 4);
    engine.prepare_task(&update);
    apply_tasks(&engine, [create_deletion("supplier = north", 4), update]);
    for engine in [copy_index(&engine), engine] {
        apply_tasks(&engine, [replace_row(1, "north", 1)]);
        assert_eq!(list_values(&engine), json!([create_price(1, 4)]));
    }
}

#[test]
fn the_error_of_a_selection_does_not_depend_on_the_order_of_its_documents() {
    let errors = [[1, 2], [2, 1]].map(|ids| {
        let engine = create_engine();
        for id in ids {
            let updates = [
                Task::update_documents(json!({ "id": id, "stock": 1, "v": 3 })),
                update_price(id, 5),
            ];
            apply_tasks(&engine, [replace_row(id, "north", 1)].into_iter().chain(updates));
        }
        apply_tasks(&engine, [create_deletion("supplier = north", 4)]);
        engine.apply_task(replace_row(0, "south", 2).into_full_feed(None, 1_000_000)).error.unwrap()
    });
    assert_eq!(errors[0], errors[1]);
}

#[test]
fn a_malformed_removed_document_is_not_restored() {
    let engine = create_engine();
    apply_tasks(&engine, [replace_row(1, "north", 1), create_deletion("supplier = north", 4)]);
    let payload = engine.get_index().export_versions(u64::MAX).last().unwrap();
    // The first byte is the length of the JSON, and the second is its `{`.
    for position in [0, 1] {
        let mut payload: Value = serde_json::from_slice(&payload).unwrap();
        payload["conditions"]["1"]["removed_document"][position] = json!(127);
        let operation = IndexOperation::RestoreVersions { index_uid: INDEX_UID.into() };
        let outcome = engine.apply_task(Task::new(operation, payload));
        assert_eq!(get_error_code(outcome), Some(ErrorCode::InvalidDocumentVersion));
    }
}

#[test]
fn a_late_write_fails_if_a_filter_between_two_equal_versions_may_match() {
    let update = |key: &str, value| Task::update_documents(json!({ "id": 1, key: value, "v": 4 }));
    for (filter, first_update, late_write) in [
        ("stock NOT EXISTS", update("name", 1), Task::delete_documents("[1]").with_version(2)),
        ("supplier = north AND stock = 1", update("stock", 1), replace_row(1, "north", 2)),
    ] {
        let engine = create_engine();
        apply_tasks(
            &engine,
            [
                Task::update_settings(json!({ "filterableAttributes": ["supplier", "stock"] })),
                Task::replace_documents(json!({ "id": 1, "stock": 5, "v": 1 })),
                first_update,
                create_deletion(filter, 4),
                update("stock", 0),
            ],
        );
        assert_rejected(&engine, late_write);
    }
}

#[test]
fn a_deleted_document_keeps_a_filterable_path_beside_large_values() {
    let text = "x".repeat(300);
    let columns = (0..400).map(|index| (format!("product.{index}"), json!("x")));
    for mut part in [
        json!({ "product.text": text, "product.supplier": "north" }),
        json!({ "product": { "text": text, "supplier": "north" } }),
        Value::from_iter(columns.chain([("product.supplier".to_owned(), json!("north"))])),
    ] {
        (part["id"], part["stock"]) = (json!(1), json!(0));
        let engine = create_engine();
        let create_settings =
            |path| Task::update_settings(json!({ "filterableAttributes": [path, "stock"] }));
        apply_tasks(
            &engine,
            [
                create_settings("product.supplier"),
                Task::replace_documents(part).with_version(1),
                update_price(1, 5),
                create_deletion("stock = 0", 6),
                create_deletion("product.supplier = south", 3),
            ],
        );
        // These filters would delete the document before the update at version 5.
        assert_rejected(&engine, create_deletion("product.supplier = north", 3));
        apply_tasks(&engine, [create_settings("product")]);
        assert_rejected(&engine, create_deletion("product.text EXISTS OR product.0 EXISTS", 3));
    }
}

#[test]
fn a_late_element_condition_reads_the_members_that_it_does_not_name() {
    for (part, update) in [
        (
            json!({ "id": 1, "name": "pad", "offers.shop": 1 }),
            json!({ "id": 1, "offers.ended": 1 }),
        ),
        (
            json!({ "id": 1, "name": "pad", "offers": { "main": { "text": "x".repeat(300) } } }),
            json!({ "id": 1, "offers": { "main": { "ended": 1 } } }),
        ),
    ] {
        let engine = create_engine();
        let path = if part["offers"].is_null() { "offers" } else { "offers.main" };
        apply_tasks(
            &engine,
            [
                Task::update_settings(json!({ "filterableAttributes": [format!("{path}.ended")] })),
                Task::replace_documents(part).with_version(1),
                Task::update_documents(update).with_version(5),
            ],
        );
        let expected = list_values(&engine);
        let outcome = engine.apply_task(create_deletion(&format!("NOT {path}.{{ended != 1}}"), 3));
        assert_eq!(list_values(&engine), expected);
        // The history does not keep the large object.
        assert_eq!(outcome.error.is_none(), path == "offers");
    }
}
