//! One engine for each shard, in one process. It takes the part of the cluster in tests and
//! measurements, and checks after each batch that all engines have the decided digest.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_types::{
    BatchDecision, BatchInput, EngineError, IndexEngine, IndexOperation, Placement, ShardContext,
    ShardId, ShardSplit, TaskInput, Verdict,
};

use crate::{Engine, EngineOptions, IndexView, Version};

/// Bytes that one step of the copy of a shard transfers.
const TRANSFER_BYTES: usize = 4 << 20;

pub struct LocalShards {
    directory: PathBuf,
    options: EngineOptions,
    /// By shard.
    pub engines: Vec<Engine>,
    /// The placement of a new index that `new_placements` does not name. At first it has all shards.
    pub default_placement: Placement,
    pub new_placements: BTreeMap<String, Placement>,
    /// How often a batch was computed again.
    pub revision_count: u64,
}

impl LocalShards {
    /// Creates the empty shards `0..shard_count` below `directory`. It uses no batch or task uid.
    pub fn create(
        directory: &Path,
        options: EngineOptions,
        shard_count: u32,
    ) -> Result<Self, EngineError> {
        let mut shards = Self::create_unsharded(directory, options)?;
        for shard in 1..shard_count {
            shards.engines.push(shards.open_engine(shard)?);
        }
        for (shard, engine) in (0..).zip(&shards.engines) {
            engine.reset_version(Version::create_empty_shard(shard, shard_count));
        }
        shards.default_placement =
            Placement::from_shards(&(0..shard_count).collect()).expect("`shard_count` is positive");
        Ok(shards)
    }

    /// Creates one engine that is unsharded until the first [`Self::split_shard`].
    pub fn create_unsharded(directory: &Path, options: EngineOptions) -> Result<Self, EngineError> {
        let mut shards = Self {
            directory: directory.to_owned(),
            options,
            engines: Vec::new(),
            default_placement: Placement::from_shard(0),
            new_placements: BTreeMap::new(),
            revision_count: 0,
        };
        shards.engines.push(shards.open_engine(0)?);
        Ok(shards)
    }

    /// Opens the directory of `shard`, and loads its committed checkpoint.
    pub fn open_engine(&self, shard: ShardId) -> Result<Engine, EngineError> {
        let directory = self.directory.join(format!("shard-{shard}"));
        let engine = Engine::open(&directory, self.options.clone())?;
        engine.load_committed_state()?;
        Ok(engine)
    }

    /// Returns the published version of each shard.
    pub fn list_versions(&self) -> Vec<Arc<Version>> {
        self.engines.iter().map(|it| it.get_version().expect("the engine is loaded")).collect()
    }

    /// Returns the views of the shards that own documents of the index `uid`, by ascending shard.
    pub fn list_partitions(&self, uid: &str) -> Vec<Arc<IndexView>> {
        let indexes =
            self.list_versions().into_iter().filter_map(|it| it.indexes.get(uid).cloned());
        indexes.filter(|index| !index.is_foreign()).collect()
    }

    /// Decides, stages and publishes `batch`. A task for which `IndexOperation::changes_index_list`
    /// holds must be alone in it.
    pub fn apply_batch(&mut self, batch: &BatchInput) -> Result<BatchDecision, EngineError> {
        let mut context = self.create_context(batch);
        let decision = self.decide_batch(batch, &mut context)?;
        self.publish_decision(batch, &context, &decision).map(|()| decision)
    }

    /// Copies `split.source` to the next shard, which is `split.target`. Then applies `batch`, whose
    /// only task has no operation.
    pub fn split_shard(
        &mut self,
        batch: &BatchInput,
        split: ShardSplit,
    ) -> Result<BatchDecision, EngineError> {
        assert_eq!(split.target as usize, self.engines.len());
        let (source, target) =
            (&self.engines[split.source as usize], self.open_engine(split.target)?);
        match source.create_checkpoint()? {
            Some(checkpoint) => {
                for (file, start) in target.set_transfer_target(&checkpoint)? {
                    for offset in (start..file.size_bytes).step_by(TRANSFER_BYTES) {
                        let length = TRANSFER_BYTES.min((file.size_bytes - offset) as usize);
                        let bytes = source.read_file_range(file, offset, length)?;
                        target.append_to_download(file, offset, &bytes)?;
                    }
                }
                target.install_checkpoint(&checkpoint)?;
            }
            None => target.reset_version(Version::clone(&source.get_version().unwrap_or_default())),
        }
        self.engines.push(target);
        let mut context = ShardContext { split: Some(split), ..ShardContext::default() };
        let decision = self.decide_batch(batch, &mut context)?;
        self.publish_decision(batch, &context, &decision).map(|()| decision)
    }

    /// Returns the context of `batch` for shard 0, before any revision.
    pub fn create_context(&self, batch: &BatchInput) -> ShardContext {
        let version = self.engines[0].get_version().unwrap_or_default();
        let find_placement = |uid: &str| {
            let stored = version.indexes.get(uid).and_then(|index| index.get_placement());
            stored.or(self.new_placements.get(uid)).unwrap_or(&self.default_placement).clone()
        };
        let operations = batch.tasks.iter().filter_map(|task| task.operation.as_ref());
        let uids = operations.flat_map(IndexOperation::list_index_uids);
        let placements = uids.map(|uid| (uid.to_owned(), find_placement(uid))).collect();
        ShardContext { placements, ..ShardContext::default() }
    }

    /// Computes `batch` on the shards that it involves, and adds its revisions to `context`.
    pub fn decide_batch(
        &mut self,
        batch: &BatchInput,
        context: &mut ShardContext,
    ) -> Result<BatchDecision, EngineError> {
        let mut shards =
            BTreeSet::from_iter(context.placements.values().flat_map(Placement::list_shards));
        shards.extend(context.split.iter().flat_map(|split| [split.source, split.target]));
        if shards.is_empty() {
            shards.insert(0);
        }
        loop {
            let mut reports = BTreeMap::new();
            for &shard in &shards {
                let (batch, context) = select_shard_input(batch, context, shard);
                let report = self.engines[shard as usize].compute_shard_batch(&batch, &context)?;
                reports.insert(shard, report);
            }
            match self.engines[0].combine_reports(&reports)? {
                Verdict::Decide(decision) => return Ok(decision),
                Verdict::Revise { task_uid, facts } => {
                    let old_facts = context.revised_tasks.insert(task_uid, facts.clone());
                    assert_ne!(
                        old_facts,
                        Some(facts),
                        "task {task_uid} has the same revision twice"
                    );
                    self.revision_count += 1;
                }
            }
        }
    }

    /// Stages and publishes a decided batch on each engine that lacks it.
    pub fn publish_decision(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
        decision: &BatchDecision,
    ) -> Result<(), EngineError> {
        for (shard, engine) in (0..).zip(&self.engines) {
            let position = engine.get_version().and_then(|version| version.position);
            if position.is_some_and(|position| position.batch_uid >= batch.uid) {
                continue;
            }
            let (batch, context) = select_shard_input(batch, context, shard);
            if engine.stage_decided_batch(&batch, &context, decision)? != decision.result {
                let message = format!("shard {shard} disagrees with batch {}", batch.uid);
                return Err(EngineError::Corrupt(message));
            }
            engine.publish_batches(batch.uid);
        }
        Ok(())
    }
}

/// Returns what a member of `shard` gets: it lacks the documents and ids of foreign indexes.
fn select_shard_input(
    batch: &BatchInput,
    context: &ShardContext,
    shard: ShardId,
) -> (BatchInput, ShardContext) {
    let is_needed = |operation: &IndexOperation| {
        matches!(operation, IndexOperation::UpdateSettings { .. })
            || operation.index_uid().is_some_and(|uid| context.placements[uid].contains(shard))
    };
    let tasks = batch.tasks.iter().map(|task| {
        let payload =
            task.payload.clone().filter(|_| task.operation.as_ref().is_some_and(is_needed));
        TaskInput { payload, ..task.clone() }
    });
    (BatchInput { tasks: tasks.collect(), ..*batch }, ShardContext { shard, ..context.clone() })
}
