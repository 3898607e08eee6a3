//! The heap of merges, of small indexes and of feeds. The allocator counts the whole process, so the cases
//! run one after the other.

#[allow(dead_code)]
#[path = "engine/harness.rs"]
mod harness;

use std::ops::Range;
use std::time::{Duration, Instant};

use harness::{Task, TestEngine};
use lockstep_index::EngineOptions;
use lockstep_types::{FullFeed, IndexOperation, MemoryBudget};
use peak_alloc::PeakAlloc;
use serde_json::json;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// Documents with an object that is keyed by part number.
fn create_documents(ids: Range<u32>) -> Task {
    let format_document = |id: u32| {
        let format_key =
            |key: u32| format!(r#""{:08X}":"OEM""#, (id * 10 + key).wrapping_mul(2_654_435_761));
        let references = Vec::from_iter((0..10).map(format_key)).join(",");
        format!(r#"{{"id":{id},"name":"brake pad x{id}","crossReferences":{{{references}}}}}"#)
    };
    Task::replace_documents(format!("[{}]", Vec::from_iter(ids.map(format_document)).join(",")))
}

fn assert_merge_stays_near_its_reservation() {
    let memory_budget = MemoryBudget::default();
    let engine = TestEngine::with_options(EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: false,
        memory_budget: memory_budget.clone(),
        ..EngineOptions::default()
    });
    engine
        .apply_task(Task::update_settings(json!({ "filterableAttributes": ["crossReferences"] })));
    for first_id in [0, 40_000, 80_000] {
        assert_eq!(engine.apply_task(create_documents(first_id..first_id + 40_000)).error, None);
    }
    let (initial_bytes, mut reserved_bytes) = (ALLOCATOR.current_usage(), 0);
    ALLOCATOR.reset_peak_usage();
    engine
        .engine
        .run_pending_merges(|| reserved_bytes = memory_budget.get_reserved_bytes())
        .unwrap();
    let peak_bytes = (ALLOCATOR.peak_usage() - initial_bytes) as u64;
    println!("the merge reserved {reserved_bytes} bytes and used {peak_bytes}");
    assert_eq!(engine.get_index().segments().len(), 1);
    assert!(peak_bytes < reserved_bytes * 5 / 4);
}

fn assert_truncated_feed_copies_no_deleted_document() {
    let engine = TestEngine::with_options(EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: false,
        ..EngineOptions::default()
    });
    let settings = json!({ "versionAttribute": "v", "searchableAttributes": ["id"] });
    engine.apply_task(Task::update_settings(settings));
    let (document_count, note) = (10_000, "x".repeat(4000));
    let rows =
        Vec::from_iter((0..document_count).map(|id| json!({ "id": id, "v": 1, "note": note })));
    assert_eq!(engine.apply_task(Task::replace_documents(json!(rows))).error, None);
    let mut feed = Task::replace_documents(json!([{ "id": 0, "v": 2 }, { "id": 1, "v": 3 }]));
    let IndexOperation::WriteDocuments { full_feed, .. } = &mut feed.operation else {
        unreachable!()
    };
    *full_feed = Some(FullFeed { filter: None, max_deleted_millionths: 200_000 });
    let initial_bytes = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    assert!(engine.apply_task(feed).error.is_some());
    let peak_bytes = ALLOCATOR.peak_usage().saturating_sub(initial_bytes);
    assert!(peak_bytes < document_count * note.len() / 2, "the feed used {peak_bytes} bytes");
}

fn assert_small_indexes_leave_the_heap() {
    let (engine, initial_bytes) = (TestEngine::new(), ALLOCATOR.current_usage());
    for number in 0..40 {
        let mut task = create_documents(number * 2000..number * 2000 + 2000);
        let IndexOperation::WriteDocuments { index_uid, .. } = &mut task.operation else {
            unreachable!()
        };
        *index_uid = format!("shop-{number}");
        assert_eq!(engine.apply_task(task).error, None);
    }
    let loaded_bytes = ALLOCATOR.current_usage() - initial_bytes;
    engine.commit_checkpoint();
    let deadline = Instant::now() + Duration::from_secs(120);
    while ALLOCATOR.current_usage().saturating_sub(initial_bytes) > loaded_bytes / 4 {
        assert!(Instant::now() < deadline, "the sections of {loaded_bytes} bytes stay on the heap");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn assert_large_documents_take_turns() {
    const VALUE_COUNT: u32 = 1_400_000;
    let measure_peak_bytes = |document_count: u32| {
        let options = EngineOptions { indexing_thread_count: 8, ..EngineOptions::default() };
        let engine =
            TestEngine::with_options(EngineOptions { merges_in_background: false, ..options });
        let settings = json!({ "searchableAttributes": ["id"], "filterableAttributes": ["codes"] });
        engine.apply_task(Task::update_settings(settings));
        let codes = json!(Vec::from_iter((0..VALUE_COUNT).map(|number| 1_000_000 + number % 1000)));
        let documents = (0..document_count).map(|id| format!(r#"{{"id":{id},"codes":{codes}}}"#));
        let task = Task::replace_documents(format!("[{}]", Vec::from_iter(documents).join(",")));
        // The harness copies the payload.
        let initial_bytes = ALLOCATOR.current_usage() + task.payload.len();
        ALLOCATOR.reset_peak_usage();
        assert_eq!(engine.apply_task(task).error, None);
        ALLOCATOR.peak_usage() - initial_bytes
    };
    let [single_bytes, many_bytes] = [1, 8].map(measure_peak_bytes);
    println!("one large document took {single_bytes} bytes, and eight took {many_bytes}");
    assert!(many_bytes < single_bytes * 3);
}

#[test]
fn merges_and_small_indexes_have_a_bounded_heap() {
    assert_small_indexes_leave_the_heap();
    assert_truncated_feed_copies_no_deleted_document();
    assert_merge_stays_near_its_reservation();
    assert_large_documents_take_turns();
}
