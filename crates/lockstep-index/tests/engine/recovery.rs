//! Files: corruption, retention, transfer, and their identity across replicas.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use lockstep_index::{EngineOptions, MergePolicy};
use lockstep_types::{Checkpoint, EngineError, IndexEngine, IndexFile};
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine, list_documents};

/// Documents that compress badly, so that a few thousand fill files of their own.
fn create_bulk_task(ids: Range<u32>) -> Task {
    Task::replace_documents(Value::from_iter(ids.map(|id| {
        let words = Vec::from_iter(
            (0..8).map(|word| blake3::hash(&(id * 8 + word).to_le_bytes()).to_string()),
        );
        json!({ "id": id, "name": words, "price": id % 100 })
    })))
}

fn create_price_task(ids: Range<u32>, price: u32) -> Task {
    Task::update_documents(Value::from_iter(ids.map(|id| json!({ "id": id, "price": price }))))
}

fn create_settings_task() -> Task {
    Task::update_settings(
        json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price"] }),
    )
}

fn create_loaded_engine() -> TestEngine {
    let engine = TestEngine::new();
    engine
        .try_apply_batch(&[
            create_settings_task(),
            create_bulk_task(0..4000),
            create_price_task(0..50, 7),
        ])
        .unwrap();
    engine
}

fn list_large_files(checkpoint: &Checkpoint) -> Vec<IndexFile> {
    checkpoint.files.iter().copied().filter(|file| file.size_bytes > 1 << 20).collect()
}

fn get_path(engine: &TestEngine, file: IndexFile) -> PathBuf {
    engine.directory.path().join(format!("{}.index", file.hash))
}

fn flip_bit(path: PathBuf) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let (offset, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

/// Downloads what `target` lacks and installs `checkpoint`. Returns the files that it lacked.
fn transfer_checkpoint(
    source: &TestEngine,
    target: &TestEngine,
    checkpoint: &Checkpoint,
) -> Vec<(IndexFile, u64)> {
    let missing = target.engine.set_transfer_target(checkpoint).unwrap();
    for &(file, start) in &missing {
        for offset in (start..file.size_bytes).step_by(300_000) {
            let bytes = source.engine.read_file_range(file, offset, 300_000).unwrap();
            target.engine.append_to_download(file, offset, &bytes).unwrap();
        }
    }
    target.engine.install_checkpoint(checkpoint).unwrap();
    assert_eq!(target.engine.scrub_state().unwrap(), Some(checkpoint.position));
    assert!(list_documents(&target.get_index()) == list_documents(&source.get_index()));
    missing
}

#[test]
fn a_corrupt_file_is_detected_and_only_it_is_downloaded_again() {
    let (source, mut target) = (create_loaded_engine(), TestEngine::new());
    let checkpoint = source.commit_checkpoint();
    assert_eq!(transfer_checkpoint(&source, &target, &checkpoint).len(), 3);
    for &file in &checkpoint.files {
        flip_bit(get_path(&target, file));
        assert!(matches!(target.engine.scrub_state(), Err(EngineError::Corrupt(_))));
        assert_eq!(transfer_checkpoint(&source, &target, &checkpoint), [(file, 0)]);

        target = target.reopen();
        flip_bit(get_path(&target, file));
        assert!(matches!(target.engine.load_committed_state(), Err(EngineError::Corrupt(_))));
        assert!(target.engine.get_version().is_none());
        assert_eq!(transfer_checkpoint(&source, &target, &checkpoint), [(file, 0)]);
    }
    flip_bit(target.directory.path().join("checkpoint"));
    assert!(matches!(target.engine.load_committed_state(), Err(EngineError::Corrupt(_))));
    assert_eq!(transfer_checkpoint(&source, &target, &checkpoint), []);
}

#[test]
fn a_merge_refuses_corrupt_input() {
    let engine = create_loaded_engine();
    flip_bit(get_path(&engine, list_large_files(&engine.commit_checkpoint())[0]));
    engine.apply_task(create_bulk_task(4000..6000));
    assert!(matches!(engine.engine.run_pending_merges(|| {}), Err(EngineError::Corrupt(_))));
}

#[test]
fn a_download_is_verified_and_resumes_after_a_restart() {
    let (source, target) = (create_loaded_engine(), TestEngine::new());
    let checkpoint = source.commit_checkpoint();
    let file = list_large_files(&checkpoint)[0];
    let bytes = source.engine.read_file_range(file, 0, usize::MAX).unwrap();
    target.engine.set_transfer_target(&checkpoint).unwrap();
    let result = target.engine.append_to_download(file, 0, &vec![0; bytes.len()]);
    assert!(matches!(result, Err(EngineError::Corrupt(_))));
    target.engine.append_to_download(file, 0, &bytes[..1000]).unwrap();
    assert!(target.engine.append_to_download(file, 999, &bytes[999..]).is_err());

    let target = target.reopen();
    assert_eq!(target.engine.load_committed_state().unwrap(), None);
    assert!(transfer_checkpoint(&source, &target, &checkpoint).contains(&(file, 1000)));
    assert_eq!(target.reopen().engine.load_committed_state().unwrap(), Some(checkpoint.position));
}

#[test]
fn files_stay_exactly_as_long_as_they_are_referenced() {
    let engine = create_loaded_engine();
    let snapshot = engine.commit_checkpoint();
    let file = list_large_files(&snapshot)[0];
    engine.apply_task(Task::delete_documents(Value::from_iter(0..3990)));
    engine.engine.run_pending_merges(|| {}).unwrap();
    engine.commit_checkpoint();
    assert!(engine.engine.read_file_range(file, 0, 1).is_ok());

    drop(snapshot);
    engine.commit_checkpoint();
    let result = engine.engine.read_file_range(file, 0, 1);
    assert!(matches!(result, Err(EngineError::Io(error)) if error.kind() == ErrorKind::NotFound));

    engine.engine.withdraw_state().unwrap();
    assert_eq!(fs::read_dir(engine.directory.path()).unwrap().count(), 0);
}

/// A spare that returns its position withdraws its state, loads the empty one and discards its copies.
#[test]
fn files_that_are_in_use_during_a_withdrawal_are_deleted_after_the_next_load() {
    let engine = create_loaded_engine();
    let count_files = || fs::read_dir(engine.directory.path()).unwrap().count();
    let snapshot = engine.commit_checkpoint();
    let source = TestEngine::new();
    source.apply_task(create_bulk_task(5000..9000));
    let parts = engine.engine.set_transfer_target(&source.commit_checkpoint()).unwrap();
    let bytes = source.engine.read_file_range(parts[0].0, 0, 10).unwrap();
    engine.engine.append_to_download(parts[0].0, 0, &bytes).unwrap();
    engine.engine.withdraw_state().unwrap();
    assert_eq!(engine.engine.load_committed_state().unwrap(), None);
    engine.engine.discard_copies().unwrap();
    assert!(count_files() > 0);

    drop(snapshot);
    let deadline = Instant::now() + Duration::from_secs(10);
    while count_files() > 0 {
        assert!(Instant::now() < deadline, "{} files remain", count_files());
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn an_io_error_changes_nothing_and_the_batch_can_be_retried() {
    let engine = TestEngine::new();
    let batch = [create_settings_task(), create_bulk_task(0..4000)];
    // The engine would create a deleted directory again, so a file replaces it atomically.
    let file = tempfile::NamedTempFile::new().unwrap();
    let exchange_paths = || {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        renameat_with(CWD, file.path(), CWD, engine.directory.path(), RenameFlags::EXCHANGE)
            .unwrap()
    };
    exchange_paths();
    assert!(matches!(engine.try_apply_batch(&batch), Err(EngineError::Io(_))));
    assert!(engine.engine.get_version().unwrap().indexes.is_empty());
    exchange_paths();
    engine.try_apply_batch(&batch).unwrap();
    assert_eq!(engine.get_index().document_count(), 4000);
}

#[test]
fn large_files_do_not_depend_on_merge_timing_threads_preparation_or_restarts() {
    let tasks = [
        create_settings_task(),
        create_bulk_task(0..5000),
        create_price_task(0..100, 1),
        create_bulk_task(4500..4510),
        create_bulk_task(4000..8000),
        Task::delete_documents(json!([1, 4001])),
        create_price_task(0..8000, 2),
        Task::delete_documents(json!([2, 4002])),
        create_price_task(10..20, 3),
    ];
    let [eager, mut lazy] = [1, 4].map(|indexing_thread_count| {
        TestEngine::with_options(EngineOptions {
            indexing_thread_count,
            merges_in_background: false,
            merge_policy: MergePolicy { large_merge_bytes: 1 << 20, ..MergePolicy::default() },
            ..EngineOptions::default()
        })
    });
    for (position, task) in tasks.iter().enumerate() {
        eager.apply_task(task.clone());
        eager.engine.run_pending_merges(|| {}).unwrap();
        tasks.get(position + 2).inspect(|later_task| lazy.prepare_task(later_task));
        lazy.apply_task(task.clone());
    }
    lazy.commit_checkpoint();
    lazy = lazy.reopen();
    lazy.engine.load_committed_state().unwrap();
    lazy.engine.run_pending_merges(|| {}).unwrap();

    let expected_files = list_large_files(&eager.commit_checkpoint());
    assert_eq!(expected_files.len(), 2);
    assert_eq!(list_large_files(&lazy.commit_checkpoint()), expected_files);
    assert!(list_documents(&lazy.get_index()) == list_documents(&eager.get_index()));
}

#[test]
fn a_merge_completes_although_updates_keep_superseding_it() {
    let engine = TestEngine::with_options(EngineOptions {
        indexing_thread_count: 1,
        merges_in_background: false,
        merge_policy: MergePolicy { large_merge_bytes: 0, ..MergePolicy::default() },
        ..EngineOptions::default()
    });
    let deletion = Task::delete_documents(json!([0]));
    engine
        .try_apply_batch(&[create_settings_task(), create_price_task(0..1000, 0), deletion])
        .unwrap();
    let mut ordinal_bounds = Vec::new();
    let mut update_prices = || {
        if ordinal_bounds.len() < 8 {
            ordinal_bounds.push(engine.get_index().segments()[0].document_count());
            engine.apply_task(create_price_task(1..1000, ordinal_bounds.len() as u32));
        }
    };
    update_prices();
    engine.engine.run_pending_merges(update_prices).unwrap();
    assert_eq!(ordinal_bounds, [1000, 1000, 1000, 1000, 1000, 999, 999, 999]);
    assert_eq!(list_documents(&engine.get_index())[0], r#"{"id":1,"price":8}"#);
}

#[test]
fn an_idle_engine_frees_the_inputs_of_a_merge() {
    let engine = create_loaded_engine();
    engine.apply_task(Task::delete_documents(Value::from_iter(0..3990)));
    let path = get_path(&engine, list_large_files(&engine.commit_checkpoint())[0]);
    engine.engine.run_pending_merges(|| {}).unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while path.exists() {
        assert!(Instant::now() < deadline, "{path:?} was not deleted");
        std::thread::sleep(Duration::from_millis(50));
    }
    let position = engine.get_position();
    assert_eq!(engine.reopen().engine.load_committed_state().unwrap(), position);
}

fn count_files(engine: &TestEngine, extension: &str) -> usize {
    let names = fs::read_dir(engine.directory.path()).unwrap().map(|entry| entry.unwrap().path());
    names.filter(|path| path.extension().is_some_and(|actual| actual == extension)).count()
}

#[test]
fn a_download_stays_until_a_commit_reaches_its_target() {
    let (source, engine) = (TestEngine::new(), TestEngine::new());
    (0..2).for_each(|_| drop(source.apply_task(create_price_task(0..9, 1))));
    let (file, _) = engine.engine.set_transfer_target(&source.commit_checkpoint()).unwrap()[0];
    engine.engine.append_to_download(file, 0, &[0]).unwrap();
    for expected_count in [1, 0] {
        engine.apply_task(create_settings_task());
        engine.commit_checkpoint();
        assert_eq!(count_files(&engine, "download"), expected_count);
    }
}

#[test]
fn a_transfer_target_frees_the_files_of_earlier_transfers() {
    let source = create_loaded_engine();
    let first = source.commit_checkpoint();
    let second = Checkpoint { files: Vec::new(), ..(*first).clone() };
    for has_damaged_checkpoint in [false, true] {
        let mut engine = TestEngine::new();
        if has_damaged_checkpoint {
            engine.apply_task(create_price_task(0..9, 1));
            flip_bit(get_path(&engine, engine.commit_checkpoint().files[0]));
            engine = engine.reopen();
            engine.engine.load_committed_state().unwrap_err();
        }
        let original_count = count_files(&engine, "index");
        for (file, _) in engine.engine.set_transfer_target(&first).unwrap() {
            let bytes = source.engine.read_file_range(file, 0, usize::MAX).unwrap();
            engine.engine.append_to_download(file, 0, &bytes).unwrap();
        }
        engine.engine.set_transfer_target(&second).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while count_files(&engine, "index") != original_count {
            assert!(Instant::now() < deadline, "the files of the first transfer remain");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}
