//! Seeded property test: outcomes and states equal those of an unsharded engine, whatever the
//! placements, splits, batching, aborts, preparations, merges and restarts.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_index::{EngineOptions, LocalShards, MergePolicy};
use lockstep_types::{
    BatchDecision, BatchInput, IndexEngine, Placement, ShardContext, ShardReport, ShardSplit,
    TaskInput,
};
use rand::prelude::*;

use super::generator::{GlobalTaskGenerator, INDEX_UIDS};
use crate::generator::{TaskGenerator, VersionMode};
use crate::harness::shard_oracle::{assert_equal_state, split_into_batches};
use crate::harness::{Task, TestEngine, list_documents};

const TASK_COUNT: usize = 200;
const DEFAULT_SEED_COUNT: u64 = 40;
const MAX_SHARD_COUNT: usize = 7;

struct Simulation {
    random: StdRng,
    reference: TestEngine,
    shards: LocalShards,
    /// The decided batches, which a restarted shard replays.
    log: Vec<(BatchInput, ShardContext, BatchDecision)>,
    /// The length of `log` at the last split.
    split_log_length: usize,
    next_split: Option<ShardSplit>,
    /// How many tasks have failed with each code.
    error_counts: BTreeMap<String, u64>,
    _directory: tempfile::TempDir,
}

fn generate_tasks(seed: u64, random: &mut StdRng) -> Vec<Task> {
    let mode = [VersionMode::None, VersionMode::Numbers, VersionMode::Times][seed as usize % 3];
    let global_probability = *[0.0, 0.5, 1.0, 1.0].choose(random).unwrap();
    let id_count = *[2, 4, 10, 60].choose(random).unwrap();
    let time_probability = [0.2, 0.0, 1.0][seed as usize % 3];
    let has_price_rows = random.random_bool(0.25);
    let generate_task = |task_uid| match random.random_bool(global_probability) {
        true => {
            GlobalTaskGenerator { random, id_count, time_probability, has_price_rows, task_uid }
                .generate_task()
        }
        false => TaskGenerator { random, mode, task_uid }.generate_task(),
    };
    (0..TASK_COUNT as u64).map(generate_task).collect()
}

impl Simulation {
    fn select_new_placements(&mut self) {
        for uid in INDEX_UIDS {
            let shard_count = self.shards.engines.len();
            let count = *[1, 2, shard_count, shard_count].choose(&mut self.random).unwrap();
            let shards = (0..shard_count as u32).sample(&mut self.random, count);
            let mut placement = Placement::from_shards(&BTreeSet::from_iter(shards)).unwrap();
            if self.random.random_bool(0.15) {
                placement = placement.into_replicated();
            }
            self.shards.new_placements.insert(uid.to_owned(), placement);
        }
    }

    fn is_sharded(&self) -> bool {
        self.shards.list_versions()[0].get_shard().is_some()
    }

    fn apply_batch(&mut self, mut batch: BatchInput) {
        if !self.is_sharded() {
            let result = self.shards.engines[0].apply_batch(&batch).unwrap();
            return assert_eq!(result, self.reference.engine.apply_batch(&batch).unwrap());
        }
        let mut context = self.shards.create_context(&batch);
        let mut decision = self.shards.decide_batch(&batch, &mut context).unwrap();
        if self.random.random_bool(0.05) {
            let task = batch.tasks.choose_mut(&mut self.random).unwrap();
            *task = TaskInput { operation: None, payload: None, ..*task };
            context.revised_tasks.clear();
            decision = self.shards.decide_batch(&batch, &mut context).unwrap();
        }
        if self.random.random_bool(0.2) {
            // A member without the preparations or the cache must have the same reports.
            let shard = self.random.random_range(0..self.shards.engines.len());
            let reports = self.compute_reports(&batch, &context, shard);
            self.reload_shard(shard, false);
            assert_eq!(self.compute_reports(&batch, &context, shard), reports);
        }
        if self.random.random_bool(0.1) {
            self.run_merges();
        }
        self.shards.publish_decision(&batch, &context, &decision).unwrap();
        let expected = self.reference.engine.apply_batch(&batch).unwrap();
        for (task, (outcome, expected)) in
            batch.tasks.iter().zip(decision.result.outcomes.iter().zip(&expected.outcomes))
        {
            assert_eq!(outcome, expected, "task {}: {:?}", task.uid, task.operation);
            let code = outcome.error.as_ref().map(|error| format!("{:?}", error.code));
            *self.error_counts.entry(code.unwrap_or_default()).or_default() += 1;
        }
        self.assert_shard_bytes(&decision);
        self.log.push((batch, context, decision));
    }

    /// Returns the report of `shard` before the first revision, and that after the last.
    fn compute_reports(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
        shard: usize,
    ) -> [ShardReport; 2] {
        [BTreeMap::new(), context.revised_tasks.clone()].map(|revised_tasks| {
            let context = ShardContext { shard: shard as u32, revised_tasks, ..context.clone() };
            self.shards.engines[shard].compute_shard_batch(batch, &context).unwrap()
        })
    }

    fn assert_shard_bytes(&self, decision: &BatchDecision) {
        for (&shard, &size_bytes) in &decision.shard_bytes {
            let version = self.shards.engines[shard as usize].get_version().unwrap();
            let documents = version.indexes.values().flat_map(|index| list_documents(index));
            assert_eq!(documents.map(|document| document.len() as u64).sum::<u64>(), size_bytes);
        }
    }

    fn generate_split(&mut self) -> ShardSplit {
        let mut select_uids = |probability| {
            let uids = INDEX_UIDS.into_iter().filter(|_| self.random.random_bool(probability));
            BTreeSet::from_iter(uids.map(str::to_owned))
        };
        let (moved_indexes, halved_indexes) = (select_uids(0.3), select_uids(0.7));
        let target = self.shards.engines.len() as u32;
        let source = self.random.random_range(0..target);
        ShardSplit { source, target, moved_indexes, halved_indexes }
    }

    fn prepare_split(&mut self) {
        let split = self.next_split.take().unwrap_or_else(|| self.generate_split());
        // The preparation for the other half must be ignored.
        let shard = if self.random.random_bool(0.9) { split.source } else { split.target };
        self.shards.engines[split.source as usize].prepare_split(&split, shard).unwrap();
        self.next_split = Some(split);
    }

    fn split_shard(&mut self) {
        let mut batch = self.reference.create_batch(self.reference.get_applied_count() as u64, &[]);
        batch.tasks.push(TaskInput {
            uid: batch.uid,
            enqueued_at: 0,
            operation: None,
            payload: None,
        });
        let split = self.next_split.take().unwrap_or_else(|| self.generate_split());
        let old_version = self.shards.list_versions().remove(0);
        let decision = self.shards.split_shard(&batch, split).unwrap();
        for (uid, index) in &self.shards.list_versions()[0].indexes {
            let is_changed = index.get_placement() != old_version.indexes[uid].get_placement();
            let expected = is_changed.then(|| index.get_placement().cloned());
            assert_eq!(decision.placements.get(uid).cloned(), expected);
        }
        self.assert_shard_bytes(&decision);
        self.reference.engine.apply_batch(&batch).unwrap();
        (0..self.shards.engines.len()).for_each(|shard| self.commit_checkpoint(shard));
        self.split_log_length = self.log.len();
    }

    fn run_merges(&mut self) {
        self.shards.engines.choose(&mut self.random).unwrap().run_pending_merges(|| {}).unwrap();
    }

    fn commit_checkpoint(&self, shard: usize) {
        let engine = &self.shards.engines[shard];
        if let Some(checkpoint) = engine.create_checkpoint().unwrap() {
            assert_eq!(checkpoint.shard as usize, shard);
            engine.commit_checkpoint(&checkpoint).unwrap();
        }
    }

    /// Returns `shard` to its checkpoint, and replays the log without the other shards.
    fn reload_shard(&mut self, shard: usize, restarts: bool) {
        if self.shards.engines[shard].get_committed_checkpoint().is_none() || !self.is_sharded() {
            return self.commit_checkpoint(shard);
        }
        if restarts {
            drop(self.shards.engines.remove(shard));
            self.shards.engines.insert(shard, self.shards.open_engine(shard as u32).unwrap());
        } else {
            self.shards.engines[shard].load_committed_state().unwrap();
        }
        for (batch, context, decision) in &self.log[self.split_log_length..] {
            self.shards.publish_decision(batch, context, decision).unwrap();
        }
    }

    fn run_tasks(&mut self, mut tasks: &[Task]) {
        while !tasks.is_empty() {
            self.select_new_placements();
            for engine in &self.shards.engines {
                for task in tasks.iter().take(8).filter(|_| self.random.random_bool(0.15)) {
                    // A later batch selects another placement, which invalidates the preparation.
                    let uid = task.operation.index_uid();
                    let placement = uid.and_then(|uid| self.shards.new_placements.get(uid));
                    let payload = task.create_payload();
                    engine.prepare_placed_task(&task.operation, &payload, placement).unwrap();
                }
                if self.random.random_bool(0.3) {
                    engine.refresh_preparations().unwrap();
                }
            }
            let count = *[1, 1, 2, 3, 8, 20].choose(&mut self.random).unwrap();
            let next_tasks = tasks.split_off(..count.min(tasks.len())).unwrap();
            let first_uid = self.reference.get_applied_count() as u64;
            for batch in
                split_into_batches(&self.reference.create_batch(first_uid, next_tasks).tasks)
            {
                self.apply_batch(batch);
            }
            let shard = self.random.random_range(0..self.shards.engines.len());
            match self.random.random_range(0..40) {
                0..10 => self.run_merges(),
                10..13 => self.commit_checkpoint(shard),
                13 => self.reload_shard(shard, true),
                14 if self.shards.engines.len() < MAX_SHARD_COUNT => self.split_shard(),
                15..18 if !self.is_sharded() => self.split_shard(),
                18..28 => self.prepare_split(),
                _ => {}
            }
            assert_equal_state(&self.shards, &self.reference.engine.get_version().unwrap());
        }
    }
}

fn run_seed(seed: u64) -> Simulation {
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let tasks = generate_tasks(seed, &mut random);
    let options = EngineOptions {
        indexing_thread_count: 2,
        merges_in_background: seed.is_multiple_of(7),
        merge_policy: MergePolicy {
            max_merge_bytes: random.random_range(500..5000),
            large_merge_bytes: random.random_range(0..2000),
            tail_document_count: random.random_range(1..200),
        },
        ..EngineOptions::default()
    };
    let reference = TestEngine::new();
    let directory = tempfile::tempdir().unwrap();
    let shards = match seed % 4 {
        0 => LocalShards::create_unsharded(directory.path(), options),
        index => LocalShards::create(directory.path(), options, [0, 2, 3, 5][index as usize]),
    };
    let (shards, log, error_counts) = (shards.unwrap(), Vec::new(), BTreeMap::new());
    let mut simulation = Simulation {
        random,
        reference,
        shards,
        log,
        split_log_length: 0,
        next_split: None,
        error_counts,
        _directory: directory,
    };
    simulation.run_tasks(&tasks);
    // A scrub limits its rate, so the shards scrub together.
    std::thread::scope(|scope| {
        for engine in simulation.shards.engines.iter().filter(|_| seed.is_multiple_of(5)) {
            let position = engine.get_version().unwrap().position;
            scope.spawn(move || assert_eq!(engine.scrub_state().unwrap(), position));
        }
    });
    simulation
}

/// `LOCKSTEP_TEST_FIRST_SEED` and `LOCKSTEP_TEST_SEED_COUNT` select a longer run.
#[test]
fn shards_have_the_results_of_an_unsharded_engine() {
    let read_variable = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().unwrap());
    let first_seed = read_variable("LOCKSTEP_TEST_FIRST_SEED").unwrap_or(0);
    let seed_count = read_variable("LOCKSTEP_TEST_SEED_COUNT").unwrap_or(DEFAULT_SEED_COUNT);
    let (mut revision_count, mut error_counts) = (0, BTreeMap::<_, u64>::new());
    for seed in first_seed..first_seed + seed_count {
        let simulation = run_seed(seed);
        revision_count += simulation.shards.revision_count;
        for (code, count) in simulation.error_counts {
            *error_counts.entry(code).or_default() += count;
        }
    }
    println!("{revision_count} revisions; outcomes: {error_counts:?}");
    assert!(revision_count > 0);
}
