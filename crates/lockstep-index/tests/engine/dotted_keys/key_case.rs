//! Keys of an update that differ only in case from an attribute of the index.

use itertools::iproduct;
use lockstep_types::ENGINE_VERSION;
use serde_json::json;

use crate::harness::{Task, TestEngine, list_documents};

/// Returns the error message of `task` in an index whose document 1 has `price`.
fn apply_task(engine_version: u32, task: Task, is_prepared: bool) -> Option<String> {
    let mut engine = TestEngine::new();
    engine.engine_version = engine_version;
    engine.apply_task(Task::update_settings(json!({"sortableAttributes": ["stock"]})));
    engine.apply_task(Task::replace_documents(json!([{"id": 2, "name": "disc"}])));
    if is_prepared {
        engine.prepare_task(&task);
    }
    engine.apply_task(Task::replace_documents(json!([{"id": 1, "price": 5, "größe": 1}])));
    let documents = list_documents(&engine.get_index());
    let error = engine.apply_task(task).error;
    assert_eq!(list_documents(&engine.get_index()) == documents, error.is_some());
    error.map(|error| error.message)
}

#[test]
fn an_update_adds_no_attribute_in_another_case_from_version_4() {
    for (id, key, is_prepared) in iproduct!([2, 3], ["Price", "STOCK", "GRÖßE"], [false, true]) {
        let task = Task::update_documents(json!([{"id": 4, "note": 1}, {"id": id, key: 7}]));
        assert_eq!(apply_task(3, task.clone(), is_prepared), None);
        let message = apply_task(ENGINE_VERSION, task, is_prepared).expect(key);
        assert!(message.contains(&format!("`{key}` differs from the existing")), "{message}");
        assert!(message.contains("document 2"), "{message}");
    }
}

#[test]
fn both_spellings_in_one_row_and_a_replacement_add_the_attribute() {
    for task in [
        Task::update_documents(json!({"id": 3, "Price": 7, "price": 5})),
        Task::update_documents(json!({"id": 3, "stock": 7})),
        Task::replace_documents(json!({"id": 3, "Price": 7})),
    ] {
        assert_eq!(apply_task(ENGINE_VERSION, task, false), None);
    }
}
