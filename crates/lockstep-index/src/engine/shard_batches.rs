//! Computes the batches of a sharded cluster, and keeps each result until its decision.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_types::{
    BatchDecision, BatchInput, BatchResult, BatchUid, IndexOperation, ShardContext, ShardId,
    ShardReport, ShardSplit, TaskFacts, TaskUid,
};
use parking_lot::Mutex;

use super::task_runs::TaskRun;
use super::{Components, Engine, check_next_batch, is_small_task};
use crate::Version;
use crate::publisher::{VersionPublisher, VersionUpdate};
use crate::shards::{PreparedSplit, ShardBatch, TaskReport};
use crate::update::Preparation;

/// A revision repeats at most this much of the work on the tasks before the revised one.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(10);

/// A prepared split keeps the files of its segments, so it is dropped this long after it last ran.
const PREPARED_SPLIT_LIFETIME: Duration = Duration::from_secs(600);

/// The last prepared split, and the time at which it finished.
#[derive(Default)]
pub(super) struct SplitCache(Mutex<Option<(Arc<PreparedSplit>, Instant)>>);

impl SplitCache {
    fn get_split(&self) -> Arc<PreparedSplit> {
        self.0.lock().as_ref().map(|(split, _)| split.clone()).unwrap_or_default()
    }

    pub fn discard_expired(&self) {
        let _expired = self.0.lock().take_if(|(_, time)| time.elapsed() > PREPARED_SPLIT_LIFETIME);
    }

    pub fn clear(&self) {
        let _cleared = self.0.lock().take();
    }
}

/// The work on an undecided batch. It saves time and never changes a result.
#[derive(Default)]
pub(super) struct ComputedBatch {
    batch_uid: Option<BatchUid>,
    /// A revision needs them again.
    preparations: BTreeMap<TaskUid, Arc<Preparation>>,
    /// The version that the batch follows, and its context without the revisions.
    base: Option<(Arc<Version>, ShardContext)>,
    /// The operation and the revised facts of each computed task.
    inputs: Vec<(Option<IndexOperation>, Option<TaskFacts>)>,
    reports: Vec<Option<TaskReport>>,
    /// The versions after some numbers of tasks, ascending.
    snapshots: Vec<(usize, Version)>,
}

impl Engine {
    /// Replaces the version of a shard by an unsharded one that has only the index `index_uid`, so
    /// that an offline copy can replay tasks without their decisions. Returns `false` and changes
    /// nothing if other shards have documents of that index.
    pub fn extract_whole_index(&self, index_uid: &str) -> bool {
        let Some(old) = self.get_version().filter(|it| it.shards.is_some()) else { return true };
        let index = old.indexes.get(index_uid);
        if index.is_some_and(|index| !index.is_whole()) {
            return false;
        }
        let indexes =
            index.map(|index| (index_uid.to_owned(), index.clone())).into_iter().collect();
        let mut version = Version { indexes, shards: None, ..Version::clone(&old) };
        version.indexes.update_index(index_uid, |index| index.metadata.sharding = None);
        let digest = version.compute_digest();
        version.position.iter_mut().for_each(|position| position.digest = digest);
        self.reset_version(version);
        true
    }

    pub(super) fn cache_split(&self, split: &ShardSplit, shard: ShardId) {
        let Components { publisher, preparer, split_cache, .. } = &*self.components;
        // The second pass reads what has changed during the first.
        for _ in 0..2 {
            let Some(version) = publisher.get_version() else { return };
            let previous = split_cache.get_split();
            let prepare = || PreparedSplit::new(&version, split, shard, &previous);
            let prepared = Arc::new(preparer.nice_pool.install(prepare));
            *split_cache.0.lock() = Some((prepared, Instant::now()));
        }
    }

    pub(super) fn compute_report(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
    ) -> io::Result<ShardReport> {
        let mut computed = self.components.computed_batch.lock();
        let update = self.begin_shard_batch(&mut computed, batch)?;
        let shard_batch = self.create_shard_batch(&update.base, batch, context);
        let version = self.compute_local_tasks(&mut computed, &update.base, shard_batch)?;
        let report = shard_batch.create_report(&version, computed.reports.clone());
        update.reserve_for_decision();
        Ok(report)
    }

    pub(super) fn stage_decision(
        &self,
        batch: &BatchInput,
        context: &ShardContext,
        decision: &BatchDecision,
    ) -> io::Result<BatchResult> {
        let mut computed = self.components.computed_batch.lock();
        let update = self.begin_shard_batch(&mut computed, batch)?;
        let shard_batch = self.create_shard_batch(&update.base, batch, context);
        let mut version = self.compute_local_tasks(&mut computed, &update.base, shard_batch)?;
        let position = shard_batch.apply_decision(&mut version, decision)?;
        version.record_former_catalogs(&update.base, batch);
        let result = (batch, &decision.result.outcomes[..], position);
        version.changes.record_batch(&self.components.files, result, self.options.change_log_bytes);
        self.stage_version(update, version);
        if context.split.is_some() {
            self.components.split_cache.clear();
        }
        self.components.finished_batches.lock().push(std::mem::take(&mut *computed));
        Ok(BatchResult { position, outcomes: decision.result.outcomes.clone() })
    }

    /// Adds the preparations of `batch` to `computed`, and then begins the update.
    fn begin_shard_batch(
        &self,
        computed: &mut ComputedBatch,
        batch: &BatchInput,
    ) -> io::Result<VersionUpdate<'_>> {
        if computed.batch_uid != Some(batch.uid) {
            *computed = ComputedBatch { batch_uid: Some(batch.uid), ..ComputedBatch::default() };
        }
        let (update, preparations) =
            self.take_preparations(batch, VersionPublisher::begin_shard_batch)?;
        computed.preparations.extend(preparations);
        Ok(update)
    }

    fn create_shard_batch<'a>(
        &'a self,
        base: &'a Version,
        batch: &'a BatchInput,
        context: &'a ShardContext,
    ) -> ShardBatch<'a> {
        let (files, merge_policy) = (&self.components.files, &self.options.merge_policy);
        ShardBatch { files, merge_policy, base, batch, context }
    }

    /// Continues from the last snapshot whose tasks have not changed.
    fn compute_local_tasks(
        &self,
        computed: &mut ComputedBatch,
        base: &Arc<Version>,
        shard_batch: ShardBatch,
    ) -> io::Result<Version> {
        let ShardBatch { batch, context, .. } = shard_batch;
        check_next_batch(base, batch)?;
        let fixed_context = ShardContext { revised_tasks: BTreeMap::new(), ..context.clone() };
        let has_same_base = (computed.base.as_ref())
            .is_some_and(|(old, context)| Arc::ptr_eq(old, base) && *context == fixed_context);
        if !has_same_base {
            computed.snapshots.clear();
        }
        computed.base = Some((base.clone(), fixed_context));
        let inputs = (batch.tasks.iter())
            .map(|task| (task.operation.clone(), context.revised_tasks.get(&task.uid).cloned()));
        let old_inputs = std::mem::replace(&mut computed.inputs, inputs.collect());
        let pairs = old_inputs.iter().zip(&computed.inputs);
        let unchanged_count = pairs.take_while(|(old, new)| old == new).count();
        computed.snapshots.retain(|(task_count, _)| *task_count <= unchanged_count);

        let (task_count, mut version) = match computed.snapshots.last() {
            Some(snapshot) => snapshot.clone(),
            None if context.split.is_some() => {
                let prepared = self.components.split_cache.get_split();
                (0, self.foreground_pool.install(|| shard_batch.begin_batch(&prepared))?)
            }
            None => (0, shard_batch.begin_batch(&PreparedSplit::default())?),
        };
        computed.reports.truncate(task_count);
        let mut snapshot_time = Instant::now();
        let mut run = TaskRun::new(shard_batch.files, &self.foreground_pool);
        for task in &batch.tasks[task_count..] {
            let report = if shard_batch.is_local_task(task) {
                let preparation = computed.preparations.get(&task.uid).map(Arc::as_ref);
                let is_small = is_small_task(&version, task);
                run.begin_task(&mut version, task, is_small && preparation.is_none());
                let mut compute = || shard_batch.compute_task(&mut version, task, preparation);
                Some(if is_small { compute()? } else { self.foreground_pool.install(compute)? })
            } else {
                None
            };
            computed.reports.push(report);
            let task_count = computed.reports.len();
            if task_count == batch.tasks.len() || snapshot_time.elapsed() >= SNAPSHOT_INTERVAL {
                run.finish_run(&mut version);
                computed.snapshots.push((task_count, version.clone()));
                snapshot_time = Instant::now();
            }
        }
        Ok(version)
    }
}
