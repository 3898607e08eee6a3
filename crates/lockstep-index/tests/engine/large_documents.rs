//! A few large documents must not cause more work in a batch than many small ones do.

use std::ops::Range;
use std::time::{Duration, Instant};

use lockstep_index::{EngineOptions, MergePolicy};
use lockstep_types::IndexEngine;
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine, list_documents};

fn generate_documents(ids: Range<u32>, attribute: &str, value: impl Fn(u32) -> Value) -> Value {
    ids.map(|id| json!({ "id": id, attribute: value(id) })).collect()
}

fn write_names(ids: Range<u32>) -> Task {
    Task::replace_documents(generate_documents(ids, "name", |id| json!(format!("bolt x{id}"))))
}

/// Incompressible text of about `size_bytes`.
fn generate_text(seed: u32, size_bytes: usize) -> Value {
    let hash = |number: usize| blake3::hash(format!("{seed} {number}").as_bytes()).to_string();
    String::from_iter((0..size_bytes / 64).map(hash)).into()
}

fn create_engine(options: EngineOptions) -> TestEngine {
    let engine = TestEngine::with_options(options);
    let settings = json!({ "searchableAttributes": ["name"], "filterableAttributes": ["sizes"] });
    engine.apply_task(Task::update_settings(settings));
    engine
}

fn list_segment_sizes(engine: &TestEngine) -> Vec<u32> {
    engine.get_index().segments().iter().map(|segment| segment.document_count()).collect()
}

fn wait_for_segment_sizes(engine: &TestEngine, expected: &[u32]) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while list_segment_sizes(engine) != expected {
        assert!(Instant::now() < deadline, "the segments are {:?}", list_segment_sizes(engine));
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn no_merge_replaces_the_segments_of_a_large_preparation() {
    for large_merge_bytes in [100_000, u64::MAX] {
        let merge_policy = MergePolicy { large_merge_bytes, ..MergePolicy::default() };
        let engine = create_engine(EngineOptions { merge_policy, ..Default::default() });
        let create_document = |id| json!({ "id": id, "name": "nut", "data": "x".repeat(5000) });
        engine
            .apply_task(Task::replace_documents(Value::from_iter((0..2000).map(create_document))));
        let settings = Task::update_settings(json!({ "partNumberAttributes": ["name"] }));
        engine.prepare_task(&settings);
        engine.apply_task(write_names(2000..3000));
        engine.apply_task(write_names(3000..4000));
        if large_merge_bytes == u64::MAX {
            wait_for_segment_sizes(&engine, &[2000, 2000]);
        }
        // This is ample time for a merge, and longer than a large one waits for a small preparation.
        std::thread::sleep(Duration::from_secs(if large_merge_bytes == u64::MAX { 2 } else { 15 }));
        assert_eq!(list_segment_sizes(&engine)[0], 2000);
        engine.apply_task(settings);
        wait_for_segment_sizes(&engine, &[4000]);
    }
}

#[test]
fn a_refreshed_settings_preparation_leaves_no_segment_to_its_batch() {
    let [prepared, direct] = [(); 2].map(|()| TestEngine::new());
    let patch = json!({ "partNumberAttributes": ["name"], "filterableAttributes": ["name"] });
    let settings = Task::update_settings(patch);
    for engine in [&prepared, &direct] {
        engine.apply_task(write_names(0..1000));
    }
    prepared.prepare_task(&settings);
    for engine in [&prepared, &direct] {
        engine.apply_task(write_names(500..200_000));
        engine.apply_task(Task::delete_documents("[7, 700]"));
    }
    prepared.engine.refresh_preparations().unwrap();
    let count_files = || std::fs::read_dir(prepared.directory.path()).unwrap().count();
    let file_count = count_files();
    for engine in [&prepared, &direct] {
        engine.apply_task(settings.clone());
    }
    assert!(count_files() <= file_count, "the batch has built a section");
    assert!(list_documents(&prepared.get_index()) == list_documents(&direct.get_index()));
    assert_eq!(prepared.get_index().get_stats(), direct.get_index().get_stats());
    assert_eq!(prepared.get_position(), direct.get_position());
}

#[test]
fn a_small_write_that_may_name_a_large_document_is_estimated_as_worth_preparing() {
    const MIN_PREPARED_BYTES: u64 = 64 << 10;
    let engine = create_engine(EngineOptions::default());
    engine.apply_task(write_names(0..50_000));
    let tasks = [
        Task::update_documents(json!([{ "id": 7, "name": "nut" }])),
        Task::update_documents(json!([{ "id": 7, "price": 1 }])),
        Task::replace_documents(json!([{ "id": 7 }])),
        Task::delete_documents("[7]"),
    ];
    let are_prepared = || {
        let estimate = |task: &Task| {
            engine.engine.estimate_task_bytes(&task.operation, &task.create_payload())
        };
        tasks.each_ref().map(|task| estimate(task) >= MIN_PREPARED_BYTES)
    };
    assert_eq!(are_prepared(), [false; 4]);
    engine.apply_task(Task::update_documents(json!([{ "id": 7, "data": "x".repeat(4 << 20) }])));
    assert_eq!(are_prepared(), [true; 4]);
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
    engine.apply_task(Task::delete_documents("[7]"));
    assert_eq!(are_prepared(), [false; 4]);
}

#[test]
fn an_update_does_not_absorb_a_layer_of_a_few_large_values() {
    let engine = create_engine(EngineOptions { merges_in_background: false, ..Default::default() });
    engine.apply_task(write_names(0..50_000));
    let create_sizes = |id| json!(Vec::from_iter((0..300_000).map(|size| size * 7 + id)));
    engine.apply_task(Task::update_documents(generate_documents(0..4, "sizes", create_sizes)));
    let count_files = || std::fs::read_dir(engine.directory.path()).unwrap().count();
    let file_count = count_files();
    engine.apply_task(Task::update_documents(generate_documents(10..14, "sizes", |id| json!(id))));
    assert_eq!(engine.get_index().segments()[0].overlay().get_max_layer_count(), 2);
    assert!(count_files() <= file_count, "the batch has copied the large patches");
}

#[test]
fn a_merge_of_a_few_large_documents_waits_for_memory_like_a_large_one() {
    let memory_budget = lockstep_types::MemoryBudget::default();
    let engine = create_engine(EngineOptions {
        memory_budget: memory_budget.clone(),
        merges_in_background: false,
        ..Default::default()
    });
    engine.apply_task(write_names(0..200_000));
    for ids in [200_000..200_006, 200_006..200_012] {
        let documents = generate_documents(ids, "data", |id| generate_text(id, 4 << 20));
        engine.apply_task(Task::replace_documents(documents));
    }
    let other_work = memory_budget.force_reserve(memory_budget.limit_bytes());
    assert!(engine.engine.run_pending_merges(|| {}).is_err());
    drop(other_work);
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!(list_segment_sizes(&engine), [200_000, 12]);
}

#[test]
fn dotted_keys_whose_prefixes_dwarf_their_document_are_refused() {
    let engine = TestEngine::new();
    let write_keys = |prefix: String| {
        let keys =
            Value::from_iter((0..1000).map(|number| (format!("k{number}.{prefix}z"), number)));
        engine.apply_task(Task::replace_documents(json!([{ "id": 1, "prices": keys }]))).error
    };
    assert_eq!(write_keys("shop.berlin.net.".into()), None);
    assert!(write_keys("a.".repeat(400)).unwrap().message.contains("dotted field paths"));
}

#[test]
fn long_attribute_lists_raise_the_estimate_of_a_write() {
    let members = Value::from_iter((0..500).map(|number| (format!("k{number}"), 1)));
    let write = Task::replace_documents(json!([{ "id": 1, "data": members }]));
    for (pattern_count, expected) in [(20, false), (1000, true)] {
        let patterns = Vec::from_iter((0..pattern_count).map(|number| format!("*x{number}*")));
        for settings in [
            json!({ "filterableAttributes": [{ "attributePatterns": patterns }] }),
            json!({ "localizedAttributes": [{ "attributePatterns": patterns, "locales": ["de"] }] }),
        ] {
            let engine = create_engine(EngineOptions::default());
            engine.apply_task(Task::update_settings(settings));
            let estimate =
                engine.engine.estimate_task_bytes(&write.operation, &write.create_payload());
            assert_eq!(estimate >= 64 << 10, expected, "{pattern_count} patterns");
        }
    }
}
