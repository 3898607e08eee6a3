//! Work on large tasks that is done outside their batch.

use std::ops::Range;

use lockstep_index::columns::Columns;
use lockstep_index::filter::evaluate_deletion_filter;
use lockstep_index::{EngineOptions, MergePolicy, StorageLimits};
use lockstep_types::{EngineError, IndexEngine, IndexFile, IndexOperation};
use serde_json::json;

use crate::harness::{INDEX_UID, Task, TestEngine, list_documents};

fn create_documents(ids: Range<u32>, price: u32) -> Task {
    let documents =
        ids.map(|id| json!({ "id": id, "name": format!("bolt {price}"), "price": price }));
    Task::replace_documents(serde_json::Value::from_iter(documents))
}

fn create_price_list(ids: Range<u32>, price: u32) -> Task {
    Task::update_documents(serde_json::Value::from_iter(
        ids.map(|id| json!({ "id": id, "price": price })),
    ))
}

fn create_engine(document_count: u32) -> TestEngine {
    add_documents(TestEngine::new(), document_count)
}

fn add_documents(engine: TestEngine, document_count: u32) -> TestEngine {
    let settings = json!({ "searchableAttributes": ["name"], "filterableAttributes": ["price"] });
    engine.apply_task(Task::update_settings(settings));
    engine.apply_task(create_documents(0..document_count, 0));
    engine
}

fn count_price(engine: &TestEngine, price: u32) -> u64 {
    let filter = json!(format!("price = {price}"));
    let matches = evaluate_deletion_filter(&engine.get_index(), &filter).unwrap();
    matches.iter().map(|ordinals| ordinals.cardinality()).sum()
}

fn get_layer_count(engine: &TestEngine) -> usize {
    engine.get_index().segments()[0].overlay().get_max_layer_count()
}

/// The row table has a lane for `sizes`, which has few distinct sets, and none for `vehicles`.
fn assert_fold_equals_build(document_count: u32) {
    let create_index = |price: u32| {
        let engine = TestEngine::with_options(EngineOptions {
            merges_in_background: false,
            merge_policy: MergePolicy { large_merge_bytes: 0, ..Default::default() },
            storage_limits: StorageLimits { max_heap_section_bytes: 1000, ..Default::default() },
            ..Default::default()
        });
        let filterable = ["price", "sizes", "vehicles"];
        let settings =
            json!({ "searchableAttributes": ["name"], "filterableAttributes": filterable });
        engine.apply_task(Task::update_settings(settings));
        let documents = (0..document_count).map(|id| {
            let (sizes, vehicles) = ([id % 3, 7], [id, id + 1, id * 7919 % 5000]);
            json!({ "id": id, "name": "bolt", "price": price, "sizes": sizes, "vehicles": vehicles })
        });
        engine.apply_task(Task::replace_documents(serde_json::Value::from_iter(documents)));
        engine
    };
    let find_column_file = |engine: &TestEngine| {
        let is_column_file = |file: &IndexFile| {
            let path = engine.directory.path().join(format!("{}.index", file.hash));
            Columns::open(std::fs::read(path).unwrap().into()).is_ok()
        };
        Vec::from_iter(engine.commit_checkpoint().files.iter().copied().filter(is_column_file))
    };
    let (folded, built) = (create_index(1), create_index(2));
    folded.apply_task(create_price_list(0..document_count, 2));
    folded.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!((get_layer_count(&folded), count_price(&folded, 2)), (0, document_count.into()));
    assert_eq!(find_column_file(&built).len(), 1);
    assert_eq!(find_column_file(&folded), find_column_file(&built));
}

#[test]
fn a_fold_writes_the_columns_that_a_build_of_its_documents_writes() {
    assert_fold_equals_build(10_000);
}

#[test]
fn a_fold_writes_the_columns_that_a_build_encodes_in_parallel() {
    assert_fold_equals_build(20_000);
}

#[test]
fn large_overlay_layers_merge_outside_batches() {
    let engine = create_engine(200_000);
    for (ids, price) in [(0..20_000, 1), (10_000..30_000, 2), (25_000..45_000, 3), (0..10, 4)] {
        engine.apply_task(create_price_list(ids, price));
    }
    let count_prices = || [0, 1, 2, 3, 4].map(|price| count_price(&engine, price));
    let expected = [155_000, 9_990, 15_000, 20_000, 10];
    assert_eq!((get_layer_count(&engine), count_prices()), (4, expected));
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!((get_layer_count(&engine), count_prices()), (2, expected));
}

#[test]
fn conflicts_of_a_prepared_replacement_add_no_segment() {
    let engine = create_engine(20_000);
    let documents = (0..500).map(|id| json!({ "id": id, "name": "nut", "price": 1 }));
    let replacement = Task::replace_documents(serde_json::Value::from_iter(documents));
    engine.prepare_task(&replacement);
    engine.apply_task(create_price_list(0..10, 2));
    engine.engine.refresh_preparations().unwrap();
    engine.apply_task(create_price_list(20..21, 2));
    engine.apply_task(replacement);
    assert_eq!(engine.get_index().segments().len(), 2);
    assert_eq!([0, 1, 2].map(|price| count_price(&engine, price)), [19_500, 500, 0]);
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

#[test]
fn a_refreshed_preparation_equals_direct_application() {
    let [prepared, direct] = [(); 2].map(|()| create_engine(30_000));
    let price_list = create_price_list(0..20_000, 9);
    prepared.prepare_task(&price_list);
    for step in 0..4 {
        for engine in [&prepared, &direct] {
            engine.apply_task(create_price_list(step * 5_000..step * 5_000 + 8_000, step));
            engine.apply_task(create_documents(step * 7..step * 7 + 3, 5));
            engine.apply_task(Task::delete_documents(json!([100 + step])));
        }
        prepared.engine.refresh_preparations().unwrap();
    }
    for engine in [&prepared, &direct] {
        engine.apply_task(price_list.clone());
        assert_eq!(count_price(engine, 9), 20_000);
    }
    assert!(list_documents(&prepared.get_index()) == list_documents(&direct.get_index()));
    assert_eq!(prepared.get_position(), direct.get_position());
}

#[test]
fn a_prepared_deletion_by_filter_follows_later_changes() {
    let engine = create_engine(5_000);
    let operation =
        IndexOperation::DeleteDocumentsByFilter { index_uid: INDEX_UID.to_owned(), version: None };
    let deletion = Task::new(operation, json!("price < 2"));
    engine.apply_task(create_price_list(0..100, 7));
    engine.prepare_task(&deletion);
    for (ids, price) in [(0..10, 1), (200..220, 1), (300..330, 7)] {
        engine.apply_task(create_price_list(ids, price));
    }
    engine.apply_task(Task::delete_documents("[400]"));
    let details = engine.apply_task(deletion).details_json.unwrap();
    assert_eq!(details, r#"{"deletedDocuments":4879}"#);
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

#[test]
fn small_segments_keep_merging_while_a_large_merge_is_pending() {
    let merge_policy = MergePolicy { large_merge_bytes: 100_000, ..MergePolicy::default() };
    let options = EngineOptions { merge_policy, merges_in_background: false, ..Default::default() };
    let engine = TestEngine::with_options(options);
    for (ids, price) in [0..20_000, 30_000..30_010, 0..10_000, 30_010..30_020].into_iter().zip(0..)
    {
        engine.apply_task(create_documents(ids, price));
    }
    let mut segment_counts = Vec::new();
    let record_count = || segment_counts.push(engine.get_index().segments().len());
    engine.engine.run_pending_merges(record_count).unwrap();
    assert_eq!(segment_counts, [4, 3], "the two small segments merge first");
    assert_eq!(engine.get_index().segments().len(), 2);
}

#[test]
fn a_refresh_repeats_a_small_preparation_after_a_bulk_task() {
    let engine = create_engine(30_000);
    let price_list = create_price_list(0..3_000, 9);
    engine.prepare_task(&price_list);
    engine.apply_task(create_documents(1_000..30_000, 1));
    engine.engine.refresh_preparations().unwrap();
    engine.apply_task(create_price_list(2_990..3_010, 2));
    engine.apply_task(price_list);
    assert_eq!([0, 1, 2, 9].map(|price| count_price(&engine, price)), [0, 26_990, 10, 3_000]);
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

/// Overwrites the first 4 KiB of each file that is in no checkpoint, which hold its smallest values.
fn corrupt_overlay_files(engine: &TestEngine) {
    use std::io::Write;

    let checkpoint = engine.commit_checkpoint();
    for entry in std::fs::read_dir(engine.directory.path()).unwrap().flatten() {
        if let Some(hash) = entry.file_name().to_string_lossy().strip_suffix(".index")
            && checkpoint.files.iter().all(|file| file.hash.to_string() != hash)
            && let Ok(mut file) = std::fs::File::options().write(true).open(entry.path())
        {
            file.write_all(&[0x80; 4096]).unwrap();
        }
    }
}

#[test]
fn the_scrub_rebuilds_a_corrupt_overlay_also_after_its_compaction() {
    const CHANGE_COUNT: u32 = 100_000;
    let engine = add_documents(TestEngine::new().without_write_events(), 4 * CHANGE_COUNT);
    let rows = (0..CHANGE_COUNT).map(|id| json!({ "id": id, "price": id + 1 }));
    engine.apply_task(Task::update_documents(serde_json::Value::from_iter(rows)));
    for compacts in [false, true] {
        assert_eq!(count_price(&engine, 7), 1);
        corrupt_overlay_files(&engine);
        if compacts {
            engine.apply_task(create_price_list(CHANGE_COUNT..CHANGE_COUNT + 20_000, 999_999));
            engine.engine.run_pending_merges(|| {}).unwrap();
            assert_eq!(get_layer_count(&engine), 1);
        }
        assert_eq!(count_price(&engine, 7), 0, "the corruption must hide the price");
        assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
        assert_eq!(engine.run_checked_read(|| count_price(&engine, 7)).unwrap(), 1);
    }
}

#[test]
fn the_scrub_rebuilds_a_corrupt_overlay_in_the_served_and_each_staged_version() {
    let engine = add_documents(TestEngine::new().without_write_events(), 400_000);
    let rows = (0..100_000).map(|id| json!({ "id": id, "price": id + 1 }));
    engine.apply_task(Task::update_documents(serde_json::Value::from_iter(rows)));
    corrupt_overlay_files(&engine);
    let served_uid = engine.get_position().unwrap().batch_uid;
    for id in [1, 2] {
        let task = create_price_list(id..id + 1, 999_999);
        let batch = engine.create_batch(served_uid + u64::from(id), &[task]);
        engine.engine.stage_batch(&batch).unwrap();
    }
    assert_eq!(count_price(&engine, 7), 0, "the corruption must hide the price");
    engine.engine.verify_files().unwrap();
    for published_count in 0..=2 {
        engine.engine.publish_batches(served_uid + published_count);
        let read = || [7, 999_999].map(|price| count_price(&engine, price));
        assert_eq!(engine.run_checked_read(read).unwrap(), [1, published_count]);
    }
    engine.apply_task(create_price_list(3..4, 7));
    assert_eq!(count_price(&engine, 7), 2);
}

#[test]
fn the_repair_of_an_overlay_finishes_beside_batches_that_use_the_only_indexing_thread() {
    let options = EngineOptions {
        indexing_thread_count: 1,
        merges_in_background: false,
        ..Default::default()
    };
    let engine = add_documents(TestEngine::with_options(options).without_write_events(), 400_000);
    let rows = (0..100_000).map(|id| json!({ "id": id, "price": id + 1 }));
    engine.apply_task(Task::update_documents(serde_json::Value::from_iter(rows)));
    corrupt_overlay_files(&engine);
    assert_eq!(count_price(&engine, 7), 0, "the corruption must hide the price");
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::thread::scope(|scope| {
            let scrub = scope.spawn(|| engine.engine.verify_files().unwrap());
            let tasks = vec![create_documents(500_000..502_000, 0); 20];
            while !scrub.is_finished() {
                engine.try_apply_batch(&tasks).unwrap();
            }
        });
        sender.send(count_price(&engine, 7)).unwrap();
    });
    assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(300)), Ok(1));
}

#[test]
fn a_foreign_write_to_an_overlay_fails_reads_until_the_next_load() {
    let engine = create_engine(400_000);
    let rows = (0..100_000).map(|id| json!({ "id": id, "price": id + 1 }));
    engine.apply_task(Task::update_documents(serde_json::Value::from_iter(rows)));
    corrupt_overlay_files(&engine);
    assert_eq!(count_price(&engine, 7), 0, "the corruption must hide the price");
    assert!(engine.run_checked_read(|| ()).is_err());
    let error = engine.engine.verify_files().unwrap_err();
    assert!(
        matches!(&error, EngineError::Io(it) if lockstep_runtime::is_page_error(it)),
        "{error}"
    );
    assert!(engine.run_checked_read(|| ()).is_err());
    engine.engine.load_committed_state().unwrap();
    assert_eq!(engine.run_checked_read(|| count_price(&engine, 7)).unwrap(), 1);
    assert_eq!(engine.engine.scrub_state().unwrap(), engine.get_position());
}

#[test]
fn a_merge_rebuilds_the_corrupt_overlay_of_its_input() {
    let engine = create_engine(200_000);
    let rows = (0..100_000).map(|id| json!({ "id": id, "price": id + 1 }));
    engine.apply_task(Task::update_documents(serde_json::Value::from_iter(rows)));
    corrupt_overlay_files(&engine);
    engine.engine.run_pending_merges(|| {}).unwrap();
    assert_eq!((get_layer_count(&engine), count_price(&engine, 7)), (0, 1));
}

#[test]
fn a_replay_waits_for_a_running_merge_of_many_small_segments() {
    let engine = TestEngine::new();
    (0..300).for_each(|id| _ = engine.apply_task(create_documents(id..id + 1, 1)));
    let mut wait_duration = std::time::Duration::ZERO;
    let before_install = || {
        let start = std::time::Instant::now();
        engine.engine.wait_for_merge_backlog();
        wait_duration += start.elapsed();
    };
    engine.engine.run_pending_merges(before_install).unwrap();
    assert!(wait_duration.as_secs() >= 1, "the replay waited for {wait_duration:?}");
}
