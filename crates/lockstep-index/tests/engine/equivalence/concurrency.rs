//! Seeded stress test of the real engine: preparations, batches, merges, scrubs and checkpoints run
//! at once. None may deadlock, fail, break the lock order or change a result.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Once, mpsc};
use std::time::Duration;
use std::{panic, thread};

use lockstep_index::{Engine, EngineOptions, LocalShards, MergePolicy, StorageLimits};
use lockstep_types::*;
use rand::prelude::*;

use super::{Expectation, TASK_COUNT, assert_index_equals_model, compute_expectations};
use crate::generator::{TaskGenerator, VersionMode};
use crate::harness::shard_oracle::split_into_batches;
use crate::harness::{Task, TestEngine};

const DEFAULT_SEED_COUNT: u64 = 6;

/// A seed takes about a second.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(300);

/// A background thread only logs a failed assertion.
static LOCK_ORDER_VIOLATION_COUNT: AtomicUsize = AtomicUsize::new(0);

fn count_lock_order_violations() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let is_violation = info.payload_as_str().is_some_and(|it| it.starts_with("lock order"));
            LOCK_ORDER_VIOLATION_COUNT.fetch_add(is_violation.into(), SeqCst);
            previous_hook(info);
        }));
    });
}

/// Applies `batch` to an unsharded engine, or decides it as the only shard of a cluster.
fn apply_batch(engine: &Engine, batch: &BatchInput, is_sharded: bool) -> Vec<TaskOutcome> {
    if !is_sharded {
        return engine.apply_batch(batch).unwrap().outcomes;
    }
    let operations = batch.tasks.iter().flat_map(|task| &task.operation);
    let uids = operations.flat_map(IndexOperation::list_index_uids);
    let placements = uids.map(|uid| (uid.to_owned(), Placement::from_shard(0))).collect();
    let mut context = ShardContext { placements, ..ShardContext::default() };
    let decision = loop {
        let reports = BTreeMap::from([(0, engine.compute_shard_batch(batch, &context).unwrap())]);
        match engine.combine_reports(&reports).unwrap() {
            Verdict::Decide(decision) => break decision,
            Verdict::Revise { task_uid, facts } => context.revised_tasks.insert(task_uid, facts),
        };
    };
    let outcomes = engine.stage_decided_batch(batch, &context, &decision).unwrap().outcomes;
    engine.publish_batches(batch.uid);
    outcomes
}

fn assert_documents(engine: &Engine, expectations: &[Expectation]) {
    let version = engine.get_version().unwrap();
    let Some(position) = version.position else { return };
    let expected = &expectations[position.task_uid as usize].model.indexes;
    assert!(version.indexes.keys().eq(expected.keys()));
    version.indexes.iter().for_each(|(uid, it)| assert_index_equals_model(it, &expected[uid]));
}

/// Sets its flag when it is dropped, so that a failure on one thread stops the others.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn run_seed(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut generator = TaskGenerator { random, mode: VersionMode::None, task_uid: 0 };
    let tasks: Vec<Task> = (0..TASK_COUNT).map(|_| generator.generate_task()).collect();
    let expectations = &compute_expectations(&tasks, ENGINE_VERSION);
    let inputs = &TestEngine::new().create_batch(0, &tasks).tasks;
    let options = EngineOptions {
        indexing_thread_count: 1 + seed as usize % 3,
        merge_policy: MergePolicy {
            large_merge_bytes: random.random_range(0..2000),
            tail_document_count: random.random_range(1..200),
            ..MergePolicy::default()
        },
        storage_limits: StorageLimits {
            max_heap_section_bytes: random.random_range(200..5000),
            max_merge_heap_bytes: 1 << random.random_range(10..30),
            ..StorageLimits::default()
        },
        ..EngineOptions::default()
    };
    let (directory, is_sharded) = (tempfile::tempdir().unwrap(), seed % 2 == 1);
    let shards = match is_sharded {
        true => LocalShards::create(directory.path(), options, 1),
        false => LocalShards::create_unsharded(directory.path(), options),
    };
    let engine = &shards.unwrap().engines[0];
    let (applied_count, is_stopping) = (&AtomicUsize::new(0), &AtomicBool::new(false));
    let prepare_task = |random: &mut StdRng| {
        let task = &tasks[(applied_count.load(SeqCst) + random.random_range(0..6)) % TASK_COUNT];
        let payload = task.create_payload();
        engine.prepare_task(&task.operation, &payload).unwrap();
        // As the cluster does when a task is applied before its preparation begins.
        if random.random_bool(0.1) {
            engine.discard_preparation(payload.hash);
        }
    };
    let operations: [&(dyn Fn(&mut StdRng) + Sync); 7] = [
        &prepare_task,
        &prepare_task,
        &|_| engine.refresh_preparations().unwrap(),
        &|_| engine.compact_offline_copy().unwrap(),
        &|_| _ = engine.scrub_state().unwrap(),
        &|_| {
            let Some(checkpoint) = engine.create_checkpoint().unwrap() else { return };
            engine.commit_checkpoint(&checkpoint).unwrap();
            assert_eq!(engine.set_transfer_target(&checkpoint).unwrap(), []);
        },
        &|_| assert_documents(engine, expectations),
    ];
    thread::scope(|scope| {
        let _stop = StopGuard(is_stopping);
        for operation in operations {
            let mut random = StdRng::from_rng(random);
            scope.spawn(move || {
                while !is_stopping.load(SeqCst) {
                    operation(&mut random);
                    thread::sleep(Duration::from_micros(random.random_range(0..4000)));
                }
            });
        }
        for batch in inputs.chunks(random.random_range(1..4)).flat_map(split_into_batches) {
            let expected =
                batch.tasks.iter().map(|it| expectations[it.uid as usize].outcome.clone());
            assert_eq!(apply_batch(engine, &batch, is_sharded), Vec::from_iter(expected));
            applied_count.fetch_add(batch.tasks.len(), SeqCst);
            thread::sleep(Duration::from_micros(random.random_range(0..4000)));
        }
    });
    engine.run_pending_merges(|| ()).unwrap();
    assert_documents(engine, expectations);
    let position = engine.scrub_state().unwrap().unwrap();
    assert!(is_sharded || position.digest == expectations[TASK_COUNT - 1].digest);
}

/// `LOCKSTEP_TEST_SEED_COUNT` selects a longer run.
#[test]
fn concurrent_operations_neither_deadlock_nor_change_a_result() {
    count_lock_order_violations();
    let seed_count = std::env::var("LOCKSTEP_TEST_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            run_seed(seed);
            sender.send(()).unwrap();
        });
        assert_eq!(receiver.recv_timeout(DEADLOCK_TIMEOUT), Ok(()), "seed {seed}");
        assert_eq!(LOCK_ORDER_VIOLATION_COUNT.load(SeqCst), 0, "seed {seed}");
    }
}
