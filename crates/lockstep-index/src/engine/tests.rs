//! Tests of the waits between batches, preparations and background work.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_types::{
    Digest, DocumentFormat, IndexEngine, IndexOperation, Placement, ShardContext, WriteMethod,
};

use super::*;

/// Only a deadlock takes this long.
const TIMEOUT: Duration = Duration::from_secs(120);

fn open_engine() -> (Engine, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let options = EngineOptions {
        indexing_thread_count: 1,
        merges_in_background: false,
        ..EngineOptions::default()
    };
    let engine = Engine::open(directory.path(), options).unwrap();
    engine.load_committed_state().unwrap();
    (engine, directory)
}

/// Returns a batch whose only task adds the document `uid`.
fn create_batch(uid: u64) -> BatchInput {
    let operation = IndexOperation::WriteDocuments {
        index_uid: "parts".to_owned(),
        method: WriteMethod::Replace,
        format: DocumentFormat::Json,
        primary_key: None,
        skip_creation: false,
        allow_index_creation: true,
        full_feed: None,
        version: None,
    };
    let json = format!(r#"[{{"id":{uid},"name":"bolt"}}]"#);
    let hash = Digest(blake3::hash(json.as_bytes()).into());
    let payload = VerifiedPayload { hash, bytes: Arc::new(json) };
    let task =
        TaskInput { uid, enqueued_at: uid, operation: Some(operation), payload: Some(payload) };
    BatchInput { uid, engine_version: ENGINE_VERSION, tasks: vec![task] }
}

fn get_task_input(batch: &BatchInput) -> (&IndexOperation, &VerifiedPayload) {
    batch.tasks[0].operation.as_ref().zip(batch.tasks[0].payload.as_ref()).unwrap()
}

fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_merge_is_installed_while_a_batch_waits_for_a_preparation() {
    // The batch waits for a preparation of this size for much longer than `TIMEOUT`.
    const INPUT_BYTES: u64 = 1 << 40;
    for is_sharded in [false, true] {
        let (engine, _directory) = &open_engine();
        (0..2).for_each(|uid| _ = engine.apply_batch(&create_batch(uid)).unwrap());
        let count_segments = || engine.get_version().unwrap().indexes["parts"].segments().len();
        assert_eq!(count_segments(), 2);
        let batch = &create_batch(2);
        let (operation, payload) = get_task_input(batch);
        let cache = &engine.components.preparer.cache;
        thread::scope(|scope| {
            let ((start_sender, start_receiver), (end_sender, end_receiver)) =
                (mpsc::channel(), mpsc::channel::<()>());
            let prepare = move |_: &_| {
                start_sender.send(()).unwrap();
                end_receiver.recv().unwrap_err();
                Ok(None)
            };
            scope.spawn(|| {
                cache.prepare_once(operation, payload.hash, INPUT_BYTES, None, |_| true, prepare)
            });
            start_receiver.recv().unwrap();
            scope.spawn(|| {
                let placements = [("parts".to_owned(), Placement::from_shard(0))].into();
                let context = ShardContext { placements, ..ShardContext::default() };
                match is_sharded {
                    true => _ = engine.compute_shard_batch(batch, &context),
                    false => _ = engine.apply_batch(batch).unwrap(),
                }
            });
            wait_until(|| cache.is_empty());
            scope.spawn(|| engine.run_pending_merges(|| ()).unwrap());
            wait_until(|| count_segments() == 1);
            drop(end_sender);
        });
    }
}

#[test]
fn applied_preparations_are_freed_while_the_collection_of_files_is_blocked() {
    let (engine, _directory) = open_engine();
    engine.apply_batch(&create_batch(0)).unwrap();
    // The collection ends with `delete_unused_files`, which needs this lock.
    let _retention = engine.components.checkpointer.lock_retention();
    // The first may be freed before the collection blocks.
    for uid in 1..3 {
        let batch = create_batch(uid);
        let (operation, payload) = get_task_input(&batch);
        engine.prepare_task(operation, payload).unwrap();
        assert!(Arc::strong_count(&payload.bytes) > 1, "the preparation must keep its payload");
        engine.apply_batch(&batch).unwrap();
        wait_until(|| Arc::strong_count(&payload.bytes) == 1);
    }
}
