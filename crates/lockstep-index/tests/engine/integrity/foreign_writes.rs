//! Index files whose bytes are wrong for a time, and what reads, caches and merges derive from them.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use lockstep_index::filter::Filter;
use lockstep_index::{EngineOptions, MergePolicy, StorageLimits};
use lockstep_runtime::is_page_error;
use lockstep_types::{EngineError, ErrorCode, IndexEngine};
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine};

const EXPECTED_COUNTS: [u64; 2] = [2000, 2000];

fn create_engine() -> TestEngine {
    TestEngine::with_options(EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: false,
        merge_policy: MergePolicy {
            large_merge_bytes: 0,
            tail_document_count: 1,
            ..Default::default()
        },
        storage_limits: StorageLimits { max_heap_section_bytes: 0, ..Default::default() },
        ..EngineOptions::default()
    })
}

fn add_parts(engine: TestEngine) -> TestEngine {
    engine.apply_task(Task::update_settings(json!({"searchableAttributes": ["name"]})));
    engine.apply_task(Task::update_settings(json!({"filterableAttributes": ["fits", "make"]})));
    let documents = (0..4000).map(|id| {
        let make = ["mazda", "volvo"][id % 2];
        json!({"id": id, "make": make, "fits": [{"make": make, "year": id}]})
    });
    engine.apply_task(Task::replace_documents(Value::from_iter(documents)));
    engine
}

fn count_matches(engine: &TestEngine) -> [u64; 2] {
    ["make = mazda", "fits.{make = mazda AND year >= 0}"].map(|text| {
        let filter = Filter::parse(text, ErrorCode::BadRequest).unwrap().unwrap();
        filter.evaluate(&engine.get_index()).iter().map(|documents| documents.cardinality()).sum()
    })
}

fn list_index_files(directory: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "index"))
}

fn replace_in_files(directory: &Path, old: &[u8], new: &[u8]) {
    for path in list_index_files(directory) {
        let (Ok(file), Ok(bytes)) = (fs::File::options().write(true).open(&path), fs::read(&path))
        else {
            continue;
        };
        let windows = (0..).zip(bytes.windows(old.len())).filter(|(_, window)| *window == old);
        windows.for_each(|(offset, _)| file.write_all_at(new, offset).unwrap());
    }
}

/// Returns a directory with a hard link to each file of a new checkpoint.
fn link_checkpoint(engine: &TestEngine) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for file in &engine.commit_checkpoint().files {
        let name = format!("{}.index", file.hash);
        fs::hard_link(engine.directory.path().join(&name), directory.path().join(name)).unwrap();
    }
    directory
}

fn has_page_error<T>(result: Result<T, EngineError>) -> bool {
    matches!(result, Err(EngineError::Io(error)) if is_page_error(&error))
}

#[test]
fn a_reverted_write_voids_the_running_read_and_its_cache_entries() {
    let engine = add_parts(create_engine());
    engine.commit_checkpoint();
    let result = engine.run_checked_read(|| {
        replace_in_files(engine.directory.path(), b"mazda", b"mazdb");
        (0..3).for_each(|_| assert_eq!(count_matches(&engine), [0, 0]));
        replace_in_files(engine.directory.path(), b"mazdb", b"mazda");
        // It finds the files intact.
        drop(engine.engine.create_checkpoint());
    });
    assert!(has_page_error(result));
    assert!(has_page_error(engine.run_checked_read(|| count_matches(&engine))));
    assert!(has_page_error(engine.engine.create_checkpoint()));
    engine.engine.load_committed_state().unwrap();
    assert_eq!(engine.run_checked_read(|| count_matches(&engine)).unwrap(), EXPECTED_COUNTS);
}

#[test]
fn a_write_through_a_hard_link_fails_reads() {
    for is_reopened in [false, true] {
        let mut engine = add_parts(create_engine());
        let links = link_checkpoint(&engine);
        if is_reopened {
            engine = engine.reopen();
            engine.engine.load_committed_state().unwrap();
        }
        assert_eq!(engine.run_checked_read(|| count_matches(&engine)).unwrap(), EXPECTED_COUNTS);
        replace_in_files(links.path(), b"mazda", b"mazdb");
        assert!(engine.run_checked_read(|| ()).is_err());
        assert!(matches!(engine.engine.load_committed_state(), Err(EngineError::Corrupt(_))));
    }
}

#[test]
fn a_scrub_discards_what_filters_derived_from_bytes_that_were_wrong_for_a_time() {
    let engine = add_parts(create_engine().without_write_events());
    replace_in_files(engine.directory.path(), b"mazda", b"mazdb");
    (0..3).for_each(|_| assert_eq!(count_matches(&engine), [0, 0]));
    replace_in_files(engine.directory.path(), b"mazdb", b"mazda");
    engine.engine.verify_files().unwrap();
    assert_eq!(count_matches(&engine), EXPECTED_COUNTS);
}

/// A known bug: a read verifies no checksum of columns or postings.
#[test]
#[should_panic(expected = "a read accepts wrong bytes from the device")]
fn wrong_bytes_from_the_device_give_no_wrong_match() {
    let engine = add_parts(create_engine().without_write_events());
    replace_in_files(engine.directory.path(), b"mazda", b"mazdb");
    let counts = engine.run_checked_read(|| count_matches(&engine)).ok();
    let is_right = counts.is_none_or(|counts| counts == EXPECTED_COUNTS);
    assert!(is_right, "a read accepts wrong bytes from the device");
}
