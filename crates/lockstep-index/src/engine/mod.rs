//! The index engine of one replica: it applies batches, and wires the components around them.

mod background;
mod interface;
mod maintenance;
mod merge_worker;
mod prefixes;
mod preparations;
mod preparer;
mod shard_batches;
mod task_runs;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use lockstep_runtime::Disk;
use lockstep_runtime::system::SystemDisk;
use lockstep_types::{
    AppliedPosition, BatchInput, BatchResult, BatchUid, ENGINE_VERSION, EngineError, MemoryBudget,
    TaskInput, TaskUid, VerifiedPayload,
};
use parking_lot::Mutex;

use self::background::BackgroundThreads;
use self::preparer::Preparer;
use self::shard_batches::{ComputedBatch, SplitCache};
use self::task_runs::TaskRun;
use crate::checkpoint::{Checkpointer, Scrubber};
use crate::lock_order::{LockRank, RankedMutex};
use crate::merge::MergeScheduler;
use crate::migration::TaskRules;
use crate::priority::{RankedPool, create_foreground_pool, create_update_pool, run_deferrable_job};
use crate::publisher::{VersionPublisher, VersionUpdate};
use crate::storage::{FileStore, create_corruption_error};
use crate::update::{Preparation, TaskApplier, estimate_input_bytes};
use crate::{MergePolicy, StorageLimits, Version, catch_failures, migration};

/// Smaller payloads are applied on the calling thread, which is faster than waking a pool.
const MIN_PARALLEL_PAYLOAD_BYTES: usize = 32 << 10;

/// Tunables of one engine. None affects answers, task outcomes or digests.
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// Threads that index large payloads. 0 means one for each core.
    pub indexing_thread_count: usize,
    pub merge_policy: MergePolicy,
    /// If `false`, merges run only in `Engine::run_pending_merges`, and finished preparations are
    /// rebased only in `Engine::refresh_preparations`.
    pub merges_in_background: bool,
    pub storage_limits: StorageLimits,
    /// Merges wait for their share of it.
    pub memory_budget: MemoryBudget,
    /// Limit on the bytes of files and documents that a scrub reads.
    pub scrub_bytes_per_second: u64,
    /// The change log drops a batch once the later ones have this size.
    pub change_log_bytes: u64,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            indexing_thread_count: 0,
            merge_policy: MergePolicy::default(),
            merges_in_background: true,
            storage_limits: StorageLimits::default(),
            memory_budget: MemoryBudget::default(),
            scrub_bytes_per_second: 1 << 30,
            change_log_bytes: 256 << 20,
        }
    }
}

/// The parts of an engine that its background threads use too.
struct Components {
    files: FileStore,
    publisher: Arc<VersionPublisher>,
    checkpointer: Checkpointer,
    preparer: Preparer,
    merges: MergeScheduler,
    /// Every batch holds it, so that no repair of overlays outdates a preparation that it has taken.
    computed_batch: RankedMutex<ComputedBatch>,
    /// They are freed in the background, because their preparations take milliseconds.
    finished_batches: Mutex<Vec<ComputedBatch>>,
    split_cache: SplitCache,
    /// A failed checksum in background work. It fails batches until a scrub passes or the state is
    /// replaced.
    suspected_corruption: Mutex<Option<String>>,
}

/// The production implementation of `IndexEngine`.
pub struct Engine {
    options: EngineOptions,
    components: Arc<Components>,
    /// Only the holder of the publisher's `update_lock` uses it.
    foreground_pool: RankedPool,
    background: BackgroundThreads,
}

impl Engine {
    /// Opens or creates `directory`. No version is published until `load_committed_state`.
    pub fn open(directory: &Path, options: EngineOptions) -> Result<Self, EngineError> {
        Self::open_on_disk(Arc::new(SystemDisk), directory, options)
    }

    /// Like [`Self::open`], on any implementation of `Disk`.
    pub fn open_on_disk(
        disk: Arc<dyn Disk>,
        directory: &Path,
        options: EngineOptions,
    ) -> Result<Self, EngineError> {
        let files = FileStore::open(disk, directory, options.storage_limits)?;
        let publisher = Arc::<VersionPublisher>::default();
        let merges = MergeScheduler::new(&files, publisher.clone(), options.memory_budget.clone());
        let components = Arc::new(Components {
            checkpointer: Checkpointer::new(files.clone(), publisher.clone()),
            preparer: Preparer::new(
                &files,
                publisher.clone(),
                &merges,
                options.indexing_thread_count,
            )?,
            merges,
            computed_batch: RankedMutex::new(LockRank::Batch),
            finished_batches: Mutex::default(),
            split_cache: SplitCache::default(),
            suspected_corruption: Mutex::default(),
            files,
            publisher,
        });
        Ok(Self {
            foreground_pool: create_update_pool(options.indexing_thread_count)?,
            background: BackgroundThreads::start(&components, options.merges_in_background)?,
            components,
            options,
        })
    }

    /// The published version, or `None` if there is no complete one. Lock-free.
    pub fn get_version(&self) -> Option<Arc<Version>> {
        self.components.publisher.get_served_version()
    }

    /// Returns the version after the batch `batch_uid`, if that is the published one or a sharded
    /// engine has recently replaced it. The error has the batches whose versions are available.
    pub fn get_version_at(
        &self,
        batch_uid: BatchUid,
    ) -> Result<Arc<Version>, Option<RangeInclusive<BatchUid>>> {
        self.components.publisher.get_version_at(batch_uid)
    }

    /// Runs `read` on a `version` of this engine, and classifies its failures. It also fails after
    /// another program's write to an index file, until the state that may derive from it is replaced.
    pub fn run_checked_read<T>(
        &self,
        version: &Version,
        read: impl FnOnce() -> T,
    ) -> Result<T, EngineError> {
        self.catch_page_errors(version.page_error_count, || {
            self.components.files.check_unmodified()?;
            let result = read();
            self.components.files.check_unmodified().map(|()| result)
        })
    }

    /// Like `catch_failures`, but any result becomes an I/O error unless the count of page errors is
    /// still `expected_count`. Zeros also cause panics and failed checksums.
    fn catch_page_errors<T>(
        &self,
        expected_count: u64,
        operation: impl FnOnce() -> io::Result<T>,
    ) -> Result<T, EngineError> {
        let page_errors = self.components.files.page_errors();
        page_errors.check_count(expected_count)?;
        let result = catch_failures(operation);
        page_errors.check_count(expected_count)?;
        result
    }

    /// Runs an `operation` that reads the newest version, and classifies its failures.
    fn run_on_newest_version<T>(
        &self,
        operation: impl FnOnce() -> io::Result<T>,
    ) -> Result<T, EngineError> {
        let Components { files, publisher, .. } = &*self.components;
        let count = publisher.get_version().map(|version| version.page_error_count);
        self.catch_page_errors(count.unwrap_or_else(|| files.page_errors().get_count()), operation)
    }

    /// Returns once no merge is pending. For each merge that this call runs, `before_install` is
    /// called between its build and its installation, so that a test can interleave batches.
    pub fn run_pending_merges(&self, mut before_install: impl FnMut()) -> Result<(), EngineError> {
        let Components { files, publisher, merges, .. } = &*self.components;
        publisher.cancel_reservation();
        catch_failures(|| {
            let pool = create_foreground_pool("index-merge", self.options.indexing_thread_count)?;
            merge_worker::run_pending_merges(merges, &pool, &mut before_install)?;
            while maintenance::compact_layers(files, publisher, None)? {}
            Ok(())
        })
    }

    /// Cancels the merges without waiting for them, so that the exit of the process counts as no crash.
    pub fn shut_down(&self) {
        self.components.merges.shut_down();
    }

    /// Rebases the finished preparations onto the published version, as a background thread does.
    pub fn refresh_preparations(&self) -> Result<(), EngineError> {
        catch_failures(|| self.components.preparer.refresh_preparations(0))
    }

    /// Publishes a version that does not follow from a batch, without a checkpoint.
    pub(crate) fn reset_version(&self, version: Version) {
        self.components.publisher.reset_version(Some(version));
    }

    #[cfg(test)]
    pub(crate) fn install_version(&self, version: Version) -> Result<(), EngineError> {
        self.replace_state(|checkpointer| checkpointer.install_version(version))
    }

    /// Runs an `operation` that opens or verifies many files, on a pool for which no batch waits.
    fn run_on_loading_pool<T: Send>(
        &self,
        operation: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        create_foreground_pool("index-load", self.options.indexing_thread_count)?.install(operation)
    }

    /// Runs an operation that publishes a version which does not descend from the current one.
    fn replace_state<T: Send>(
        &self,
        operation: impl FnOnce(&Checkpointer) -> io::Result<T> + Send,
    ) -> Result<T, EngineError> {
        let Components { checkpointer, preparer, suspected_corruption, .. } = &*self.components;
        // Earlier foreign writes then void only the old version.
        self.components.files.invalidate_modified_files();
        let page_errors = self.components.files.page_errors();
        let count = page_errors.get_count();
        // A success has published its version, whose first use reports a page error.
        let result = catch_failures(|| self.run_on_loading_pool(|| operation(checkpointer)))
            .map_err(|error| page_errors.check_count(count).err().map_or(error, EngineError::Io));
        preparer.cache.clear();
        *self.components.computed_batch.lock() = ComputedBatch::default();
        self.components.split_cache.clear();
        *suspected_corruption.lock() = None;
        result
    }

    /// Verifies the files of the published version, and rebuilds its corrupt overlays.
    fn scrub_version(&self, verifies_documents: bool) -> io::Result<Option<AppliedPosition>> {
        let Components { files, publisher, checkpointer, preparer, .. } = &*self.components;
        let Some(version) = publisher.get_version() else { return Ok(None) };
        // The next load builds an overlay again. Any other modified file that is damaged fails the scrub.
        if let Err(error) = files.verify_modified_files()
            && maintenance::find_corrupt_overlays(&version).is_empty()
        {
            return Err(error);
        }
        files.invalidate_modified_files();
        files.page_errors().check_count(version.page_error_count)?;
        let corrupt_overlays = run_deferrable_job("index-scrub", 1, || {
            // The documents are read through their maps, whose page faults read nothing ahead.
            let store = if verifies_documents { files.clone() } else { files.without_caching() };
            let mut scrubber = Scrubber::new(store, self.options.scrub_bytes_per_second);
            scrubber.verify_files(checkpointer, &version)?;
            if verifies_documents {
                scrubber.verify_documents(&version)?;
                scrubber.repair_device_copies(&version)?;
            }
            io::Result::Ok(maintenance::find_corrupt_overlays(&version))
        })?;
        if !corrupt_overlays.is_empty() {
            let mut computed_batch = self.components.computed_batch.lock();
            *computed_batch = ComputedBatch::default();
            let pool = &self.foreground_pool;
            maintenance::rebuild_overlays(files, publisher, preparer, pool, &corrupt_overlays);
            preparer.cache.clear();
        }
        checkpointer.repair_checkpoint_file()?;
        *self.components.suspected_corruption.lock() = None;
        let position = version.position;
        maintenance::discard_unverified_caches(version)?;
        Ok(position)
    }

    /// Waits for the preparations of `batch`, and only then calls `begin_update`: a preparation may
    /// wait for a merge, which needs `update_lock`.
    fn take_preparations<'a>(
        &'a self,
        batch: &BatchInput,
        begin_update: fn(&'a VersionPublisher) -> io::Result<VersionUpdate<'a>>,
    ) -> io::Result<(VersionUpdate<'a>, BTreeMap<TaskUid, Arc<Preparation>>)> {
        let Components { publisher, preparer, .. } = &*self.components;
        let take = |task: &TaskInput| Some((task.uid, preparer.take_preparation(task)?));
        let taken = Vec::from_iter(batch.tasks.iter().filter_map(take));
        let update = begin_update(publisher)?;
        Ok((update, taken.into_iter().map(|(uid, taken)| (uid, taken.preparation)).collect()))
    }

    fn apply_tasks(&self, batch: &BatchInput) -> io::Result<BatchResult> {
        let Components { files, computed_batch, .. } = &*self.components;
        let _batch_guard = computed_batch.lock();
        let (update, mut preparations) =
            self.take_preparations(batch, VersionPublisher::begin_update)?;
        check_next_batch(&update.base, batch)?;
        if let Some(shard) = update.base.get_shard() {
            let message = format!("batch {} has no decision for shard {shard}", batch.uid);
            return Err(create_corruption_error(message));
        }
        let mut version = Version::clone(&update.base);
        version.engine_version = batch.engine_version;
        let has_version_1_rules =
            TaskRules { engine_version: batch.engine_version }.has_version_1_tasks();
        let mut outcomes = Vec::with_capacity(batch.tasks.len());
        let mut run = TaskRun::new(files, &self.foreground_pool);
        for (offset, task) in batch.tasks.iter().enumerate() {
            let preparation = preparations.remove(&task.uid);
            let (rest, policy) = (&batch.tasks[offset..], &self.options.merge_policy);
            if !has_version_1_rules
                && let Some(outcome) = run.apply_combined_task(&mut version, rest, policy)?
            {
                outcomes.push(outcome);
                continue;
            }
            let is_small = is_small_task(&version, task);
            let may_join_run = is_small && preparation.is_none() && !has_version_1_rules;
            run.begin_task(&mut version, task, may_join_run);
            let applier = TaskApplier {
                files,
                merge_policy: &self.options.merge_policy,
                version: &mut version,
                task,
                preparation: preparation.as_deref(),
            };
            outcomes.push(if has_version_1_rules {
                self.foreground_pool.install(|| migration::apply_task(applier))?
            } else if is_small {
                applier.apply_task()?
            } else {
                self.foreground_pool.install(|| applier.apply_task())?
            });
        }
        run.finish_run(&mut version);
        version.record_former_catalogs(&update.base, batch);
        let position = AppliedPosition {
            batch_uid: batch.uid,
            task_uid: batch.tasks[batch.tasks.len() - 1].uid,
            digest: if has_version_1_rules {
                migration::compute_digest(&version)
            } else {
                version.compute_digest()
            },
        };
        version.position = Some(position);
        let result = (batch, &outcomes[..], position);
        version.changes.record_batch(files, result, self.options.change_log_bytes);
        if has_version_1_rules {
            version.changes = crate::ChangeLog::begin_after(position);
        }
        self.stage_version(update, version);
        Ok(BatchResult { position, outcomes })
    }

    fn stage_version(&self, update: VersionUpdate, version: Version) {
        let has_pending_merges = version.has_pending_merges();
        update.stage_version(version);
        if has_pending_merges {
            self.background.wake_small_merge_worker();
        }
    }

    /// Runs an `operation` that computes or stages a batch.
    fn run_batch<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> Result<T, EngineError> {
        if let Some(cause) = self.components.suspected_corruption.lock().clone() {
            return Err(EngineError::Corrupt(cause));
        }
        self.run_on_newest_version(operation)
    }
}

fn check_next_batch(base: &Version, batch: &BatchInput) -> io::Result<()> {
    if batch.tasks.is_empty() {
        return Err(io::Error::other("the batch is empty"));
    }
    if batch.engine_version > ENGINE_VERSION {
        let message = format!("batch {} needs engine version {}", batch.uid, batch.engine_version);
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    if base.position.is_some_and(|position| position.batch_uid >= batch.uid) {
        return Err(io::Error::other(format!("batch {} is already applied", batch.uid)));
    }
    Ok(())
}

fn get_payload_size(payload: &VerifiedPayload) -> usize {
    (*payload.bytes).as_ref().len()
}

fn is_small_task(version: &Version, task: &TaskInput) -> bool {
    task.operation.as_ref().zip(task.payload.as_ref()).is_none_or(|(operation, payload)| {
        estimate_input_bytes(version, operation, payload) < MIN_PARALLEL_PAYLOAD_BYTES as u64
    })
}
