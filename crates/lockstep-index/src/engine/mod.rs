//! The index engine of one replica: published versions, batch application and background work.

mod background;
mod checkpoint;
mod maintenance;
mod manifest;
mod merge_job;
mod preparations;
mod priority;
mod scrub;

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use lockstep_types::{
    AppliedPosition, BatchInput, BatchResult, Checkpoint, Digest, ENGINE_VERSION, EngineError,
    IndexEngine, IndexFile, IndexOperation, TaskInput, VerifiedPayload,
};
use parking_lot::{Mutex, ReentrantMutex};
use rayon::ThreadPool;

use self::background::BackgroundThreads;
use self::checkpoint::Retention;
use self::maintenance::MIN_REFRESH_CHANGE_COUNT;
use self::merge_job::MergeControl;
use self::preparations::PreparationCache;
use self::priority::{PoolThreads, create_foreground_pool, create_nice_pool};
use crate::storage::FileStore;
use crate::update::{
    MIN_BULK_INPUT_BYTES, Preparation, TaskApplier, estimate_input_bytes, prepare_task,
};
use crate::{MergePolicy, Version};

/// Smaller payloads are applied on the calling thread, which is faster than waking a pool.
const MIN_PARALLEL_PAYLOAD_BYTES: usize = 32 << 10;

/// Preparations that read this much JSON run on a background pool.
const MIN_BACKGROUND_INPUT_BYTES: u64 = 256 << 10;

/// Beyond this many smaller preparations at once, spare CPU time evidently does not suffice.
const MAX_BACKGROUND_MEDIUM_PREPARATIONS: usize = 4;

/// A preparation waits this long for spare CPU time for each megabyte of input, up to a maximum.
const SPARE_TIME_TIMEOUT_PER_MEGABYTE: Duration = Duration::from_millis(100);
const MAX_SPARE_TIME_TIMEOUT: Duration = Duration::from_secs(5);

/// Most rebases that a preparation runs to catch up with the tasks applied while it ran.
const MAX_REFRESH_COUNT: usize = 4;

/// Tunables of one engine. None affects answers, task outcomes or digests.
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// Threads that index large payloads. 0 means one for each core.
    pub indexing_thread_count: usize,
    pub merge_policy: MergePolicy,
    /// If `false`, merges run only in `Engine::run_pending_merges`, and finished preparations are
    /// rebased only in `Engine::refresh_preparations`.
    pub merges_in_background: bool,
    /// Two of the largest merges run at once only within this input size, because a merge needs
    /// about as much heap as its input has bytes.
    pub max_concurrent_merge_bytes: u64,
    /// Limit on the bytes of files and documents that a scrub reads.
    pub scrub_bytes_per_second: u64,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            indexing_thread_count: 0,
            merge_policy: MergePolicy::default(),
            merges_in_background: true,
            max_concurrent_merge_bytes: 1 << 30,
            scrub_bytes_per_second: 1 << 30,
        }
    }
}

/// The state that the engine shares with its background threads.
struct Shared {
    options: EngineOptions,
    files: FileStore,
    version: ArcSwapOption<Version>,
    /// Held from reading the published version until its successor is published.
    publish_lock: Mutex<()>,
    /// Held while the committed checkpoint changes or files are packed.
    checkpoint_lock: ReentrantMutex<()>,
    retention: Mutex<Retention>,
    preparations: PreparationCache,
    /// Runs small preparations and all rebases, which must outpace the batches.
    nice_pool: ThreadPool,
    merges: MergeControl,
    /// Corruption that a merge found in the published version. It fails every later batch.
    corruption: Mutex<Option<String>>,
}

impl Shared {
    fn get_published_version(&self) -> io::Result<Arc<Version>> {
        self.version.load_full().ok_or_else(|| io::Error::other("no index version is published"))
    }

    /// Publishes a version that does not descend from the current one.
    fn reset_version(&self, version: Option<Version>) {
        let _guard = self.publish_lock.lock();
        self.version.store(version.map(Arc::new));
        *self.corruption.lock() = None;
        self.preparations.clear();
    }
}

/// The production implementation of `IndexEngine`.
pub struct Engine {
    shared: Arc<Shared>,
    foreground_pool: ThreadPool,
    bulk_preparation_lock: Mutex<()>,
    /// One is held by each preparation of a smaller payload that runs on a background pool.
    medium_preparation_locks: [Mutex<()>; MAX_BACKGROUND_MEDIUM_PREPARATIONS],
    background: BackgroundThreads,
}

impl Engine {
    /// Opens or creates `directory`. No version is published until `load_committed_state`.
    pub fn open(directory: &Path, options: EngineOptions) -> Result<Self, EngineError> {
        let thread_count = options.indexing_thread_count;
        let shared = Arc::new(Shared {
            options,
            files: FileStore::open(directory)?,
            version: ArcSwapOption::empty(),
            publish_lock: Mutex::default(),
            checkpoint_lock: ReentrantMutex::default(),
            retention: Mutex::default(),
            preparations: PreparationCache::default(),
            nice_pool: create_nice_pool("index-prepare", thread_count)?,
            merges: MergeControl::default(),
            corruption: Mutex::default(),
        });
        Ok(Self {
            foreground_pool: create_foreground_pool("index-apply", thread_count)?,
            bulk_preparation_lock: Mutex::default(),
            medium_preparation_locks: Default::default(),
            background: BackgroundThreads::start(&shared)?,
            shared,
        })
    }

    /// The published version, or `None` if there is no complete one. Lock-free.
    pub fn get_version(&self) -> Option<Arc<Version>> {
        self.shared.version.load_full()
    }

    /// Returns once no merge is pending. For each merge that this call runs, `before_install` is
    /// called between its build and its installation, so that a test can interleave batches.
    pub fn run_pending_merges(&self, mut before_install: impl FnMut()) -> Result<(), EngineError> {
        catch_failures(|| {
            self.shared.run_pending_merges(&self.foreground_pool, &mut before_install)?;
            while self.shared.compact_overlay(false)? {}
            Ok(())
        })
    }

    /// Rebases the finished preparations onto the published version, as a background thread does.
    pub fn refresh_preparations(&self) -> Result<(), EngineError> {
        catch_failures(|| self.shared.refresh_preparations(0))
    }

    /// Catches up with the tasks that were applied while `preparation` was built.
    fn catch_up_preparation(
        &self,
        index_uid: &str,
        mut preparation: Preparation,
    ) -> io::Result<Preparation> {
        for _ in 0..MAX_REFRESH_COUNT {
            match self.shared.refresh_preparation(
                index_uid,
                &preparation,
                MIN_REFRESH_CHANGE_COUNT,
            )? {
                Some(refreshed) => preparation = refreshed,
                None => break,
            }
        }
        Ok(preparation)
    }

    fn apply_tasks(&self, batch: &BatchInput) -> io::Result<BatchResult> {
        let Shared { files, options, preparations, .. } = &*self.shared;
        let last_task = batch.tasks.last().ok_or_else(|| io::Error::other("the batch is empty"))?;
        if batch.engine_version > ENGINE_VERSION {
            let message =
                format!("batch {} needs engine version {}", batch.uid, batch.engine_version);
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        let _guard = self.shared.publish_lock.lock();
        let mut version = Version::clone(&*self.shared.get_published_version()?);
        if version.position.is_some_and(|position| position.batch_uid >= batch.uid) {
            return Err(io::Error::other(format!("batch {} is already applied", batch.uid)));
        }
        let mut outcomes = Vec::with_capacity(batch.tasks.len());
        for task in &batch.tasks {
            let preparation = preparations.take_preparation(task);
            let applier = TaskApplier {
                files,
                merge_policy: &options.merge_policy,
                version: &mut version,
                task,
                preparation: preparation.as_deref(),
            };
            outcomes.push(if is_small_task(task) {
                applier.apply_task()?
            } else {
                self.foreground_pool.install(|| applier.apply_task())?
            });
        }
        let position = AppliedPosition {
            batch_uid: batch.uid,
            task_uid: last_task.uid,
            digest: version.compute_digest(),
        };
        version.position = Some(position);
        let has_pending_merges = version.has_pending_merges();
        self.shared.version.store(Some(Arc::new(version)));
        if has_pending_merges {
            self.background.wake_small_merge_worker();
        }
        Ok(BatchResult { position, outcomes })
    }
}

fn get_payload_size(payload: &VerifiedPayload) -> usize {
    (*payload.bytes).as_ref().len()
}

fn compute_spare_time_timeout(input_bytes: u64) -> Duration {
    SPARE_TIME_TIMEOUT_PER_MEGABYTE.mul_f64(input_bytes as f64 / 1e6).min(MAX_SPARE_TIME_TIMEOUT)
}

fn is_small_task(task: &TaskInput) -> bool {
    let may_read_whole_index = matches!(
        task.operation,
        Some(
            IndexOperation::UpdateSettings { .. } | IndexOperation::DeleteDocumentsByFilter { .. }
        )
    );
    !may_read_whole_index
        && task.payload.as_ref().map_or(0, get_payload_size) < MIN_PARALLEL_PAYLOAD_BYTES
}

/// Classifies the errors and panics of `operation`.
fn catch_failures<T>(operation: impl FnOnce() -> io::Result<T>) -> Result<T, EngineError> {
    // Operations change shared state only by replacing immutable values.
    match catch_unwind(AssertUnwindSafe(operation)) {
        Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
            Err(EngineError::Corrupt(error.to_string()))
        }
        Ok(result) => Ok(result?),
        Err(panic) => {
            let message = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref().copied());
            Err(EngineError::Bug(message.unwrap_or("unknown cause").to_owned()))
        }
    }
}

impl IndexEngine for Engine {
    fn load_committed_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        catch_failures(|| self.shared.load_committed_state(&self.foreground_pool))
    }

    fn prepare_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
    ) -> Result<(), EngineError> {
        let Shared { files, options, preparations, nice_pool, .. } = &*self.shared;
        let is_bulk_payload = get_payload_size(payload) as u64 >= MIN_BULK_INPUT_BYTES;
        let queue_lock = is_bulk_payload.then_some(&self.bulk_preparation_lock);
        let prepare = || match self.get_version() {
            Some(version) => prepare_task(files, &version, operation, &payload.bytes),
            None => Ok(None),
        };
        catch_failures(|| {
            let input_bytes = self.get_version().map_or(0, |version| {
                estimate_input_bytes(&version, operation, (*payload.bytes).as_ref())
            });
            preparations.prepare_once(operation, payload.hash, input_bytes, queue_lock, |reserve| {
                let medium_guard = (MIN_BACKGROUND_INPUT_BYTES..MIN_BULK_INPUT_BYTES)
                    .contains(&input_bytes)
                    .then(|| self.medium_preparation_locks.iter().find_map(Mutex::try_lock));
                let preparation = if input_bytes < MIN_BACKGROUND_INPUT_BYTES
                    || matches!(medium_guard, Some(None))
                {
                    nice_pool.install(prepare)?
                } else {
                    let timeout = compute_spare_time_timeout(input_bytes);
                    reserve.run_job(
                        "index-prepare",
                        options.indexing_thread_count,
                        timeout,
                        prepare,
                    )??
                };
                let catch_up = |(preparation, uid)| self.catch_up_preparation(uid, preparation);
                preparation.zip(operation.index_uid()).map(catch_up).transpose()
            })
        })
    }

    fn discard_preparation(&self, payload_hash: Digest) {
        self.shared.preparations.discard_payload(payload_hash);
    }

    fn apply_batch(&self, batch: &BatchInput) -> Result<BatchResult, EngineError> {
        if let Some(cause) = self.shared.corruption.lock().clone() {
            return Err(EngineError::Corrupt(cause));
        }
        catch_failures(|| self.apply_tasks(batch))
    }

    fn create_checkpoint(&self) -> Result<Option<Arc<Checkpoint>>, EngineError> {
        catch_failures(|| self.shared.create_checkpoint())
    }

    fn commit_checkpoint(&self, checkpoint: &Arc<Checkpoint>) -> Result<(), EngineError> {
        catch_failures(|| self.shared.commit_checkpoint(Some(checkpoint.clone())))
    }

    fn get_committed_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.shared.retention.lock().committed.clone()
    }

    fn read_file_range(
        &self,
        file: IndexFile,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>, EngineError> {
        catch_failures(|| self.shared.files.read_range(file, offset, length))
    }

    fn set_transfer_target(
        &self,
        checkpoint: &Checkpoint,
    ) -> Result<Vec<(IndexFile, u64)>, EngineError> {
        catch_failures(|| {
            self.foreground_pool.install(|| self.shared.set_transfer_target(checkpoint))
        })
    }

    fn append_to_download(
        &self,
        file: IndexFile,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), EngineError> {
        catch_failures(|| self.shared.files.append_to_download(file, offset, bytes))
    }

    fn install_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), EngineError> {
        catch_failures(|| self.shared.install_checkpoint(checkpoint, &self.foreground_pool))
    }

    fn withdraw_state(&self) -> Result<(), EngineError> {
        self.shared.reset_version(None);
        catch_failures(|| self.shared.commit_checkpoint(None))
    }

    fn scrub_state(&self) -> Result<Option<AppliedPosition>, EngineError> {
        catch_failures(|| {
            let threads = PoolThreads::wait_for_spare_time(1, MAX_SPARE_TIME_TIMEOUT, || false);
            let pool = threads.create_pool("index-scrub")?;
            let position = pool.install(|| self.shared.scrub_state())?;
            let segments = pool.install(|| self.shared.find_corrupt_overlays());
            self.foreground_pool.install(|| self.shared.rebuild_overlays(&segments))?;
            Ok(position)
        })
    }

    fn set_large_merges_deferred(&self, deferred: bool) {
        self.shared.merges.set_large_merges_deferred(deferred);
    }
}
