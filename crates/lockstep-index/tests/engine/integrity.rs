//! Checksums of records, the checks of digests and versions, and the splitting of large inputs.

mod foreign_writes;

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use lockstep_index::{EngineOptions, MergePolicy, StorageLimits, catch_failures};
use lockstep_types::*;
use serde_json::{Value, json};

use crate::harness::{Task, TestEngine, list_documents};

fn create_engine(storage_limits: StorageLimits) -> TestEngine {
    configure_index(create_empty_engine(storage_limits))
}

fn create_empty_engine(storage_limits: StorageLimits) -> TestEngine {
    TestEngine::with_options(EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: false,
        merge_policy: MergePolicy {
            large_merge_bytes: 0,
            tail_document_count: 1,
            ..Default::default()
        },
        storage_limits,
        ..EngineOptions::default()
    })
}

fn configure_index(engine: TestEngine) -> TestEngine {
    engine.apply_task(Task::update_settings(json!({ "searchableAttributes": ["name"] })));
    engine
}

fn create_document(id: u32, price: u32) -> Value {
    json!({ "id": id, "name": format!("brake pad {}", id * 7919), "price": price })
}

fn create_documents(ids: Range<u32>) -> Task {
    Task::replace_documents(Value::from_iter(ids.map(|id| create_document(id, 0))))
}

fn create_price_list(ids: Range<u32>, price: u32) -> Task {
    Task::update_documents(Value::from_iter(ids.map(|id| json!({ "id": id, "price": price }))))
}

fn list_paths(engine: &TestEngine, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(engine.directory.path()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition does not hold after 120 s");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn no_flipped_bit_in_a_mapped_file_changes_a_returned_document() {
    for min_compressed_bytes in [1, usize::MAX] {
        let engine = create_engine(StorageLimits {
            max_heap_section_bytes: 0,
            min_compressed_bytes,
            ..Default::default()
        });
        engine.apply_task(create_documents(0..24));
        engine.apply_task(create_price_list(3..7, 43027));
        let (index, mut corruption_count) = (engine.get_index(), 0);
        let expected = list_documents(&index);
        for path in list_paths(&engine, "index") {
            let file = fs::File::options().write(true).open(&path).unwrap();
            for (offset, byte) in (0..).zip(fs::read(&path).unwrap()) {
                file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
                for (ordinal, expected) in (0..).zip(&expected) {
                    let read = || {
                        Ok(index.segments()[0].read_document(ordinal, &mut Vec::new()).to_owned())
                    };
                    match catch_failures(read) {
                        Ok(document) => assert_eq!(&document, expected, "offset {offset}"),
                        Err(EngineError::Corrupt(_)) => corruption_count += 1,
                        Err(error) => panic!("offset {offset}: {error}"),
                    }
                }
                file.write_all_at(&[byte], offset).unwrap();
            }
        }
        assert!(corruption_count > 500);
    }
}

/// A flip may hide a row, as it may hide any match, but invents no price.
#[test]
fn no_flipped_bit_in_a_price_section_changes_a_net_price() {
    let engine = create_engine(StorageLimits { max_heap_section_bytes: 0, ..Default::default() });
    engine.apply_task(Task::update_settings(json!({"priceListIndex": "prices"})));
    engine.apply_task(create_documents(0..1));
    let catalog_paths = list_paths(&engine, "index");
    for mut task in [
        Task::update_settings(json!({"priceListFormat": {"attribute": "price"}})),
        Task::replace_documents(json!([{"id": 1, "list": 7, "documentId": 0, "price": 43027}])),
    ] {
        if let IndexOperation::UpdateSettings { index_uid, .. }
        | IndexOperation::WriteDocuments { index_uid, .. } = &mut task.operation
        {
            *index_uid = "prices".to_owned();
        }
        if let IndexOperation::WriteDocuments { primary_key, .. } = &mut task.operation {
            *primary_key = Some("id".to_owned());
        }
        assert_eq!(engine.apply_task(task).error, None);
    }
    let (version, index) = (engine.engine.get_version().unwrap(), engine.get_index());
    let read_price = || {
        let view = index.apply_price_lists(&version, &["7".to_owned()]).unwrap();
        let json = view.segments()[0].read_priced_document(0, &mut Vec::new()).to_owned();
        Ok(serde_json::from_str::<Value>(&json).unwrap()["price"].take())
    };
    assert_eq!(catch_failures(read_price).unwrap(), 43027);
    let mut corruption_count = 0;
    for path in list_paths(&engine, "index").into_iter().filter(|it| !catalog_paths.contains(it)) {
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (offset, byte) in (0..).zip(fs::read(&path).unwrap()) {
            file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
            match catch_failures(read_price) {
                Ok(price) => assert!(price == 43027 || price == 0, "{price} at offset {offset}"),
                Err(_) => corruption_count += 1,
            }
            file.write_all_at(&[byte], offset).unwrap();
        }
    }
    assert!(corruption_count > 0);
}

#[test]
fn a_damaged_file_stays_and_keeps_serving_until_it_is_replaced() {
    let engine = create_engine(StorageLimits::default());
    engine.apply_task(create_documents(0..24));
    let checkpoint = engine.commit_checkpoint();
    let path = list_paths(&engine, "index").remove(0);
    let (file, bytes) =
        (fs::File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
    file.write_all_at(&[bytes[0] ^ 1], 0).unwrap();
    assert!(matches!(engine.engine.verify_files(), Err(EngineError::Corrupt(_))));
    assert_eq!(list_documents(&engine.get_index()).len(), 24);

    let engine = engine.reopen();
    assert!(matches!(engine.engine.load_committed_state(), Err(EngineError::Corrupt(_))));
    engine
        .engine
        .set_transfer_target(&Checkpoint { files: Vec::new(), ..(*checkpoint).clone() })
        .unwrap();
    // The collector runs once a second.
    std::thread::sleep(Duration::from_millis(1500));
    file.write_all_at(&bytes[..1], 0).unwrap();
    assert_eq!(engine.engine.load_committed_state().unwrap(), Some(checkpoint.position));
}

#[test]
fn a_failed_transfer_deletes_no_file_of_an_unreadable_checkpoint() {
    let (source, engine) = (TestEngine::new(), create_engine(StorageLimits::default()));
    source.apply_task(create_documents(0..3));
    let (target, position) = (source.commit_checkpoint(), engine.commit_checkpoint().position);
    let engine = engine.reopen();
    let path = engine.directory.path().join("checkpoint");
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    for _ in 0..2 {
        assert!(matches!(engine.engine.load_committed_state(), Err(EngineError::Io(_))));
        for (file, _) in engine.engine.set_transfer_target(&target).unwrap() {
            let bytes = source.engine.read_file_range(file, 0, file.size_bytes as _).unwrap();
            engine.engine.append_to_download(file, 0, &bytes).unwrap();
        }
        assert!(matches!(engine.engine.install_checkpoint(&target), Err(EngineError::Io(_))));
    }
    // The collector runs once a second.
    std::thread::sleep(Duration::from_millis(1500));
    fs::remove_dir(&path).unwrap();
    fs::write(&path, content).unwrap();
    assert_eq!(engine.engine.load_committed_state().unwrap(), Some(position));
}

#[test]
fn a_replaced_file_does_not_make_its_old_map_intact() {
    let limits = StorageLimits { max_heap_section_bytes: 0, ..Default::default() };
    let engine = configure_index(create_empty_engine(limits).without_write_events());
    engine.try_apply_batch(&[create_documents(0..24), create_documents(24..48)]).unwrap();
    let checkpoint = engine.commit_checkpoint();
    let file = *checkpoint.files.iter().max_by_key(|file| file.size_bytes).unwrap();
    let path = engine.directory.path().join(format!("{}.index", file.hash));
    let bytes = fs::read(&path).unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[bytes[0] ^ 1], 0).unwrap();
    assert_eq!(engine.engine.set_transfer_target(&checkpoint).unwrap(), [(file, 0)]);
    engine.engine.append_to_download(file, 0, &bytes).unwrap();
    assert!(matches!(engine.engine.verify_files(), Err(EngineError::Corrupt(_))));
    engine.engine.install_checkpoint(&checkpoint).unwrap();
    engine.engine.verify_files().unwrap();
}

#[test]
fn the_scrub_rewrites_a_damaged_checkpoint_file() {
    let engine = create_engine(StorageLimits::default());
    let position = engine.commit_checkpoint().position;
    fs::write(engine.directory.path().join("checkpoint"), [1; 64]).unwrap();
    engine.engine.verify_files().unwrap();
    assert_eq!(engine.reopen().engine.load_committed_state().unwrap(), Some(position));
}

#[test]
fn a_manifest_must_match_the_digest_of_its_checkpoint() {
    let engine = create_engine(StorageLimits::default());
    let old = engine.commit_checkpoint();
    engine.apply_task(create_documents(0..3));
    let forged = Checkpoint { position: engine.get_position().unwrap(), ..(*old).clone() };
    assert!(matches!(engine.engine.install_checkpoint(&forged), Err(EngineError::Corrupt(_))));
    assert_eq!(engine.get_index().document_count(), 3);
}

#[test]
fn data_and_batches_of_a_newer_release_are_unsupported() {
    let engine = create_engine(StorageLimits::default());
    let mut checkpoint = Checkpoint::clone(&engine.commit_checkpoint());
    checkpoint.manifest[0] += 1;
    assert!(matches!(
        engine.engine.install_checkpoint(&checkpoint),
        Err(EngineError::Unsupported(_))
    ));
    let tasks = vec![TaskInput { uid: 1, enqueued_at: 0, operation: None, payload: None }];
    let batch = BatchInput { uid: 1, engine_version: ENGINE_VERSION + 1, tasks };
    assert!(matches!(engine.engine.apply_batch(&batch), Err(EngineError::Unsupported(_))));
    assert_eq!(engine.get_position(), Some(checkpoint.position));
}

#[test]
fn a_payload_and_a_merge_can_each_produce_several_segments() {
    let limits = StorageLimits {
        max_segment_document_count: 100,
        max_build_bytes: 1500,
        ..Default::default()
    };
    let engine = create_engine(limits);
    engine.apply_task(create_documents(0..350));
    let built_count = engine.get_index().segments().len();
    engine.apply_task(Task::delete_documents(Value::from_iter((0..350).step_by(4))));
    engine.engine.run_pending_merges(|| {}).unwrap();
    let index = engine.get_index();
    assert!(
        (3..built_count).contains(&index.segments().len()),
        "{built_count} segments were built"
    );
    assert!(
        index.segments().iter().all(|segment| segment.live_count() == segment.document_count())
    );
    let expected = (0..350).filter(|id| id % 4 != 0).map(|id| create_document(id, 0).to_string());
    assert_eq!(list_documents(&index), Vec::from_iter(expected));
}

#[test]
fn a_fold_of_patches_keeps_the_text_file_and_the_ordinals() {
    let engine = create_engine(StorageLimits {
        max_heap_section_bytes: 1000,
        min_compressed_bytes: 1,
        ..Default::default()
    });
    engine.apply_task(create_documents(0..500));
    let old_files = engine.commit_checkpoint().files.clone();
    engine.apply_task(Task::delete_documents("[7]"));
    engine.apply_task(create_price_list(100..400, 5));
    engine.engine.run_pending_merges(|| {}).unwrap();
    let is_kept = |file: &&IndexFile| old_files.contains(file) && file.size_bytes > 1000;
    assert!(engine.commit_checkpoint().files.iter().filter(is_kept).count() >= 1);
    let index = engine.get_index();
    assert_eq!(
        (index.segments()[0].document_count(), index.segments()[0].live_count()),
        (500, 499)
    );
    let expected = (0..500)
        .filter(|&id| id != 7)
        .map(|id| create_document(id, 5 * u32::from((100..400).contains(&id))));
    assert_eq!(
        list_documents(&index),
        Vec::from_iter(expected.map(|document| document.to_string()))
    );
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

#[test]
fn a_merge_overwrites_the_inputs_of_an_earlier_one() {
    let engine =
        create_engine(StorageLimits { min_compressed_bytes: usize::MAX, ..Default::default() });
    let list_inodes = |extension| {
        let metadata =
            list_paths(&engine, extension).into_iter().filter_map(|path| fs::metadata(path).ok());
        Vec::from_iter(
            metadata
                .filter(|file| file.len() > 1 << 20)
                .map(|file| (file.ino(), file.created().ok())),
        )
    };
    let fold_prices = |price| {
        engine.apply_task(create_price_list(0..20_000, price));
        engine.engine.run_pending_merges(|| {}).unwrap();
        engine.commit_checkpoint();
    };
    engine.apply_task(create_documents(0..30_000));
    fold_prices(1);
    wait_until(|| !list_inodes("tmp").is_empty());
    let spare_inodes = list_inodes("tmp");
    fold_prices(2);
    assert!(list_inodes("index").iter().any(|inode| spare_inodes.contains(inode)));
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

#[test]
fn repeated_crashes_during_merges_split_the_next_one() {
    let mut engine = create_engine(StorageLimits::default());
    (0..4).for_each(|part| drop(engine.apply_task(create_documents(part * 100..part * 100 + 100))));
    engine.commit_checkpoint();
    let path = engine.directory.path().join("merge-attempts");
    let read_attempt_count = || {
        let disk = std::sync::Arc::new(lockstep_runtime::system::SystemDisk);
        *lockstep_runtime::CrashRecord::<u32>::new(disk, path.clone()).lock_counts()
    };
    for expected_count in [1, 2] {
        // The file as a process leaves it that ends between the build and the installation.
        let mut content = Vec::new();
        let end_process = || {
            content = fs::read(&path).unwrap();
            std::panic::resume_unwind(Box::new("crash"));
        };
        engine.engine.run_pending_merges(end_process).unwrap_err();
        fs::write(&path, content).unwrap();
        assert_eq!(read_attempt_count(), expected_count);
        engine = engine.reopen();
        engine.engine.load_committed_state().unwrap();
    }
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!(
        Vec::from_iter(engine.get_index().segments().iter().map(|segment| segment.live_count())),
        [200, 200]
    );
    assert_eq!(read_attempt_count(), 1);
}

#[test]
fn a_shutdown_during_a_merge_counts_as_no_crash() {
    let engine = create_engine(StorageLimits::default());
    (0..4).for_each(|part| drop(engine.apply_task(create_documents(part * 100..part * 100 + 100))));
    let path = engine.directory.path().join("merge-attempts");
    let read_attempt_count = || {
        let disk = std::sync::Arc::new(lockstep_runtime::system::SystemDisk);
        *lockstep_runtime::CrashRecord::<u32>::new(disk, path.clone()).lock_counts()
    };
    let mut attempt_counts = Vec::new();
    let end_process = || {
        attempt_counts.push(read_attempt_count());
        engine.engine.shut_down();
        attempt_counts.push(read_attempt_count());
        std::panic::resume_unwind(Box::new("exit"));
    };
    engine.engine.run_pending_merges(end_process).unwrap_err();
    assert_eq!(attempt_counts, [1, 0]);
}

#[test]
fn a_large_merge_waits_for_the_memory_budget() {
    let memory_budget = MemoryBudget::new(1 << 30);
    let engine = TestEngine::with_options(EngineOptions {
        merges_in_background: false,
        merge_policy: MergePolicy { large_merge_bytes: 0, ..Default::default() },
        memory_budget: memory_budget.clone(),
        ..EngineOptions::default()
    });
    engine.try_apply_batch(&[create_documents(0..100), create_documents(100..200)]).unwrap();
    let reservation = memory_budget.force_reserve(1 << 30);
    assert!(matches!(engine.engine.run_pending_merges(|| {}), Err(EngineError::Io(_))));
    drop(reservation);
    engine.engine.run_pending_merges(|| assert!(memory_budget.get_reserved_bytes() > 0)).unwrap();
    assert_eq!((engine.get_index().segments().len(), memory_budget.get_reserved_bytes()), (1, 0));
}

#[test]
fn large_patch_layers_merge_outside_batches_and_the_newest_wins() {
    let engine = TestEngine::new();
    engine.apply_task(Task::update_settings(json!({ "searchableAttributes": ["name"] })));
    engine.apply_task(create_price_list(0..400_000, 0));
    for (ids, price) in [(0..66_000, 1), (60_000..126_000, 2), (0..10, 3)] {
        engine.apply_task(create_price_list(ids, price));
    }
    let count_large_files =
        || engine.commit_checkpoint().files.iter().filter(|file| file.size_bytes > 1 << 20).count();
    let (old_count, expected) = (count_large_files(), list_documents(&engine.get_index()));
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!(count_large_files(), old_count - 1);
    assert!(list_documents(&engine.get_index()) == expected);
}

#[test]
fn no_read_succeeds_between_a_foreign_write_and_the_next_load() {
    let engine = create_engine(StorageLimits { max_heap_section_bytes: 0, ..Default::default() });
    engine.apply_task(create_documents(0..24));
    let checkpoint = engine.commit_checkpoint();
    let can_read = || engine.run_checked_read(|| ()).is_ok();
    assert!(can_read(), "the engine's own writes count as modifications");
    for &id in &checkpoint.files {
        let path = engine.directory.path().join(format!("{}.index", id.hash));
        let bytes = fs::read(&path).unwrap();
        let write_byte = |byte| {
            fs::File::options().write(true).open(&path).unwrap().write_all_at(&[byte], 0).unwrap()
        };
        assert!(engine.run_checked_read(|| write_byte(bytes[0])).is_err());
        assert!(
            engine
                .run_checked_read(|| unreachable!())
                .is_err_and(|error| matches!(error, EngineError::Io(_)))
        );
        assert!(matches!(engine.engine.verify_files(), Err(EngineError::Io(_))));
        assert!(!can_read(), "the published version may derive from other bytes");
        engine.engine.load_committed_state().unwrap();
        assert!(can_read());

        write_byte(bytes[0] ^ 1);
        assert!(matches!(engine.engine.create_checkpoint(), Err(EngineError::Corrupt(_))));
        assert!(matches!(engine.engine.verify_files(), Err(EngineError::Corrupt(_))));
        assert!(!can_read());
        assert_eq!(engine.engine.set_transfer_target(&checkpoint).unwrap(), [(id, 0)]);
        engine.engine.append_to_download(id, 0, &bytes).unwrap();
        assert!(!can_read(), "the published version still maps the damaged file");
        engine.engine.install_checkpoint(&checkpoint).unwrap();
        assert!(can_read());
    }
}
