//! The heap of price lists. The allocator counts the whole process, so this binary has one test.

#[allow(dead_code)]
#[path = "engine/harness.rs"]
mod harness;

use harness::{Task, TestEngine};
use peak_alloc::PeakAlloc;
use serde_json::json;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const DOCUMENT_COUNT: usize = 400_000;

fn create_price_list(revision: usize) -> Task {
    let format_row = |id| {
        let (price, stock) = ((id * 7919 + revision) % 50_000, (id + revision) % 300);
        format!(r#"{{"id":{id},"price":{price},"stock":{stock}}}"#)
    };
    let rows = Vec::from_iter((0..DOCUMENT_COUNT).map(format_row));
    Task::update_documents(format!("[{}]", rows.join(",")))
}

#[test]
fn price_lists_leave_only_the_row_table_on_the_heap_and_have_a_bounded_peak() {
    let engine = TestEngine::new();
    let settings =
        json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price", "stock"] });
    engine.apply_task(Task::update_settings(settings));
    engine.apply_task(create_price_list(0));
    engine.commit_checkpoint();
    let initial_bytes = ALLOCATOR.current_usage();
    for revision in 1..=3 {
        let task = create_price_list(revision);
        // The harness holds two copies of the payload, which a node maps from its file.
        let payload_bytes = task.payload.capacity() + task.payload.len();
        ALLOCATOR.reset_peak_usage();
        assert_eq!(engine.apply_task(task).error, None);
        let peak_bytes = ALLOCATOR.peak_usage() - payload_bytes;
        // The task's part of the change log stays on the heap until then.
        engine.commit_checkpoint();
        let [peak, retained] = [peak_bytes, ALLOCATOR.current_usage()]
            .map(|bytes| bytes.saturating_sub(initial_bytes) / DOCUMENT_COUNT);
        println!("bytes per row: {peak} at the peak, {retained} retained");
        // A changed row of the row table takes 8 bytes, however often it changes.
        // The peak depends on how the threads overlap, and varies from 145 to 165.
        assert!(peak < 180 && retained < 8 + 3);
    }
}
