//! The input by which preparations are admitted.

use std::thread;

use lockstep_index::EngineOptions;
use lockstep_types::{IndexEngine, MIN_BULK_INPUT_BYTES, MemoryBudget};
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine};

/// The index has more than `MIN_BULK_INPUT_BYTES` of documents, which are cheap to index.
fn create_engine(memory_budget: MemoryBudget) -> TestEngine {
    let engine = TestEngine::with_options(EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: false,
        memory_budget,
        ..EngineOptions::default()
    });
    engine.apply_task(Task::update_settings(json!({ "searchableAttributes": ["name"] })));
    let image = "x".repeat(MIN_BULK_INPUT_BYTES as usize / 256);
    let documents = (0..256).map(|id| json!({ "id": id, "name": "bolt", "image": image }));
    engine.apply_task(Task::replace_documents(Value::from_iter(documents)));
    engine
}

#[test]
fn only_a_reindex_has_its_index_as_input_and_one_runs_at_a_time() {
    let budget = MemoryBudget::default();
    let engine = create_engine(budget.clone());
    let estimate_bytes = |patch: Value| {
        let task = Task::update_settings(patch);
        engine.engine.estimate_task_bytes(&task.operation, &task.create_payload())
    };
    assert!(estimate_bytes(json!({ "searchableAttributes": ["name"] })) < 100);
    assert!(estimate_bytes(json!({ "synonyms": { "bolt": ["screw"] } })) < 100);
    assert!(estimate_bytes(json!({ "filterableAttributes": ["name"] })) > MIN_BULK_INPUT_BYTES);

    let create_patch =
        |number| json!({ "searchableAttributes": ["name", format!("name{number}")] });
    let mut peak_bytes = 0;
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..3).map(|number| {
            let (engine, task) = (&engine, Task::update_settings(create_patch(number)));
            scope.spawn(move || engine.prepare_task(&task))
        }));
        while !threads.iter().all(|thread| thread.is_finished()) {
            peak_bytes = peak_bytes.max(budget.get_reserved_bytes());
            thread::yield_now();
        }
    });
    // A preparation reserves twice its input.
    let max_bytes = 2 * estimate_bytes(create_patch(0));
    assert!(peak_bytes <= max_bytes, "{peak_bytes} bytes were reserved, not {max_bytes}");
}
