//! Tests of the waits between batches, preparations and background work.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_cores::{CoreScheduler, Job, JobClass};
use lockstep_types::{
    Digest, DocumentFormat, IndexEngine, IndexOperation, Placement, ShardContext, WriteMethod,
};

use super::merge_worker::{MergeClass, MergeWorker};
use super::*;
use crate::IndexView;
use crate::merge::MergeJob;

/// Only a deadlock takes this long.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A preparation pins a segment that has a document of this size.
const PINNED_BYTES: usize = 80 << 10;

fn open_engine(merge_policy: MergePolicy) -> (Engine, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let options = EngineOptions {
        indexing_thread_count: 1,
        merge_policy,
        merges_in_background: false,
        ..EngineOptions::default()
    };
    let engine = Engine::open(directory.path(), options).unwrap();
    engine.load_committed_state().unwrap();
    (engine, directory)
}

/// Returns a batch whose only task adds the document `uid`.
fn create_batch(uid: u64) -> BatchInput {
    create_padded_batch(uid, 0)
}

/// The document has `padding_bytes` of incompressible text.
fn create_padded_batch(uid: u64, padding_bytes: usize) -> BatchInput {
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
    let hash_number = |number| blake3::hash(format!("{uid} {number}").as_bytes()).to_string();
    let padding = String::from_iter((0..padding_bytes / 64).map(hash_number));
    let json = format!(r#"[{{"id":{uid},"name":"bolt {padding}"}}]"#);
    let hash = Digest(blake3::hash(json.as_bytes()).into());
    let payload = VerifiedPayload { hash, bytes: Arc::new(json) };
    let task =
        TaskInput { uid, enqueued_at: uid, operation: Some(operation), payload: Some(payload) };
    BatchInput { uid, engine_version: ENGINE_VERSION, tasks: vec![task] }
}

fn get_task_input(batch: &BatchInput) -> (&IndexOperation, &VerifiedPayload) {
    batch.tasks[0].operation.as_ref().zip(batch.tasks[0].payload.as_ref()).unwrap()
}

fn get_index(engine: &Engine) -> Arc<IndexView> {
    engine.get_version().unwrap().indexes["parts"].clone()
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
        let (engine, _directory) = &open_engine(MergePolicy::default());
        (0..2).for_each(|uid| _ = engine.apply_batch(&create_batch(uid)).unwrap());
        let count_segments = || get_index(engine).segments().len();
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
    let (engine, _directory) = open_engine(MergePolicy::default());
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

/// Each batch is followed by a preparation that pins all segments, and none of them ends.
#[test]
fn overlapping_preparations_stop_no_small_merges() {
    for (padding_bytes, expected_count) in [(0, 1), (PINNED_BYTES, 8)] {
        let (engine, _directory) = open_engine(MergePolicy::default());
        let merges = &engine.components.merges;
        let mut worker = MergeWorker::new(MergeClass::create_small().unwrap());
        let (mut pins, mut max_segment_count) = (Vec::new(), 0);
        for uid in 0..25 {
            engine.apply_batch(&create_padded_batch(uid, padding_bytes)).unwrap();
            pins.push(merges.pins.pin_segments(get_index(&engine).segments(), u64::MAX));
            while worker.run_next_merge(merges).unwrap() {}
            max_segment_count = get_index(&engine).segments().len().max(max_segment_count);
        }
        assert_eq!((max_segment_count, get_index(&engine).document_count()), (expected_count, 25));
    }
}

#[test]
fn a_large_merge_of_many_small_segments_has_a_larger_share_and_waits_only_for_large_preparations() {
    const CORE_COUNT: usize = 32;
    for (segment_count, is_urgent) in [(4, false), (5, true)] {
        let policy = MergePolicy { large_merge_bytes: 0, ..MergePolicy::default() };
        let (engine, _directory) = open_engine(policy);
        for uid in 0..segment_count {
            engine.apply_batch(&create_padded_batch(uid, PINNED_BYTES)).unwrap();
        }
        let merges = &engine.components.merges;
        let merge = MergeJob::start(merges.claim_merge(|merge, _| merge.is_large()).unwrap());
        let cores = CoreScheduler::new(CORE_COUNT);
        let guaranteed_cores = Job::with_scheduler(cores.clone(), JobClass::Deferrable).run(|| {
            merge.build_outputs().unwrap();
            cores.get_guaranteed_cores()
        });
        let class = if is_urgent { JobClass::Awaited } else { JobClass::Deferrable };
        assert_eq!(guaranteed_cores, class.get_share() * CORE_COUNT as f64);
        for (input_bytes, expected) in [(1, !is_urgent), (u64::MAX, true)] {
            let _pin = merges.pins.pin_segments(get_index(&engine).segments(), input_bytes);
            // The timeout for small preparations has not passed, however slow the machine is.
            assert_eq!(merge.is_pinned(Instant::now() + TIMEOUT), expected);
        }
    }
}
