//! No result that derives from an unreadable page of a mapped file leaves the engine.

use std::fs;
use std::os::unix::fs::FileExt;

use lockstep_index::{EngineOptions, MergePolicy, StorageLimits};
use lockstep_runtime::is_page_error;
use lockstep_types::{EngineError, IndexEngine, IndexFile};
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine, list_documents};

fn create_engine() -> TestEngine {
    let engine = TestEngine::with_options(EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: false,
        merge_policy: MergePolicy { tail_document_count: 1, ..Default::default() },
        storage_limits: StorageLimits { max_heap_section_bytes: 0, ..Default::default() },
        ..EngineOptions::default()
    })
    .without_write_events();
    engine.apply_task(Task::update_settings(json!({ "filterableAttributes": ["price"] })));
    let rows = (0..3000).map(|id| json!({ "id": id, "name": format!("pad {id}"), "price": id }));
    engine.apply_task(Task::replace_documents(Value::from_iter(rows)));
    engine
}

/// Truncates the file `id` during `operation`.
fn run_with_unreadable_file<T>(
    engine: &TestEngine,
    id: IndexFile,
    readable_bytes: u64,
    operation: impl FnOnce() -> T,
) -> T {
    let path = engine.directory.path().join(format!("{}.index", id.hash));
    let content = fs::read(&path).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.set_len(readable_bytes).unwrap();
    let result = operation();
    file.write_all_at(&content, 0).unwrap();
    result
}

fn has_page_error<T>(result: Result<T, EngineError>) -> bool {
    matches!(result, Err(EngineError::Io(error)) if is_page_error(&error))
}

fn read_documents(engine: &TestEngine) -> Result<Vec<String>, EngineError> {
    engine.run_checked_read(|| list_documents(&engine.get_index()))
}

#[test]
fn a_transient_page_error_fails_every_operation_until_the_checkpoint_is_loaded_again() {
    let rows = (0..3000).step_by(2).map(|id| json!({ "id": id, "brand": "Bosch" }));
    let tasks = [Task::update_documents(Value::from_iter(rows))];
    let engine = create_engine();
    let checkpoint = engine.commit_checkpoint();
    let expected_position = engine.try_apply_batch(&tasks).unwrap().position;
    let (expected, mut error_count) = (read_documents(&engine).unwrap(), 0);
    for &id in &checkpoint.files {
        for readable_bytes in (0..id.size_bytes).step_by(16 << 10) {
            engine.engine.load_committed_state().unwrap();
            let version = engine.engine.get_version().unwrap();
            let result = run_with_unreadable_file(&engine, id, readable_bytes, || {
                assert_eq!(engine.try_apply_batch(&tasks)?.position, expected_position);
                read_documents(&engine)
            });
            if result.as_ref().is_ok_and(|documents| *documents == expected) {
                continue;
            }
            error_count += 1;
            assert!(has_page_error(result));
            assert!(has_page_error(read_documents(&engine)));
            assert!(has_page_error(engine.try_apply_batch(&tasks)));
            assert!(has_page_error(engine.engine.create_checkpoint()));
            assert!(has_page_error(engine.engine.verify_files()));

            assert_eq!(engine.engine.load_committed_state().unwrap(), Some(checkpoint.position));
            assert!(has_page_error(engine.engine.run_checked_read(&version, || ())));
            assert_eq!(engine.try_apply_batch(&tasks).unwrap().position, expected_position);
            assert!(read_documents(&engine).unwrap() == expected);
            assert_eq!(engine.engine.scrub_state().unwrap(), Some(expected_position));
        }
    }
    assert!(error_count > 0);
}
