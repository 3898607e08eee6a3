//! The heap of retained deletion filters. The allocator counts the whole process, so the tests of
//! this binary run one at a time.

#[allow(dead_code)]
#[path = "engine/harness.rs"]
mod harness;

use harness::{INDEX_UID, Task, TestEngine};
use itertools::Itertools;
use lockstep_types::IndexOperation;
use parking_lot::Mutex;
use peak_alloc::PeakAlloc;
use serde_json::json;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;
static MEASUREMENT_LOCK: Mutex<()> = Mutex::new(());

/// The parsed filters have 120 MB together. `format_name` names the attribute of each condition.
fn check_late_write(format_name: fn(usize) -> String) {
    let _guard = MEASUREMENT_LOCK.lock();
    let (engine, key) = (TestEngine::new(), "p".repeat(980));
    let settings = json!({ "filterableAttributes": ["fits"], "versionAttribute": "v" });
    engine.apply_task(Task::update_settings(settings));
    engine.apply_task(Task::replace_documents(json!([{ "id": 1, "v": 1 }])));
    for version in 10..70 {
        let mut conditions =
            (0..2000).map(|index| format!("{}<={version}", format_name(version * 2000 + index)));
        let filter = format!("fits.{key}.{{{}}}", conditions.join(" OR "));
        let operation = IndexOperation::DeleteDocumentsByFilter {
            index_uid: INDEX_UID.into(),
            version: Some(version.to_string()),
        };
        assert_eq!(engine.apply_task(Task::new(operation, json!(filter))).error, None);
    }
    // Only the last filter matches document 3.
    let documents = json!([{ "id": 2, "v": 2 }, { "id": 3, "v": 2, "fits": { key: { format_name(69 * 2000): 69 } } }]);
    let initial_bytes = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    assert_eq!(engine.apply_task(Task::replace_documents(documents)).error, None);
    let growth_mib = ALLOCATOR.peak_usage().saturating_sub(initial_bytes) >> 20;
    assert_eq!(engine.get_index().document_count(), 2);
    assert!(growth_mib < 60, "the heap grew by {growth_mib} MiB");
}

#[test]
fn a_late_write_holds_few_parsed_filters() {
    check_late_write(|_| "y".to_owned());
}

#[test]
fn a_late_write_holds_few_paths_of_filters() {
    check_late_write(|index| format!("y{index}"));
}
