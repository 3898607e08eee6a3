//! Prepares tasks before they are registered, and rebases the preparations that wait for their task.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lockstep_cores::{JobClass, release_core};
use lockstep_types::{
    IndexOperation, MemoryBudget, Placement, PrefixStatus, TaskInput, UploadPrefix, VerifiedPayload,
};
use parking_lot::{Mutex, RwLock};

use super::preparations::{PreparationCache, Slot, TakenPreparation, estimate_duration};
use crate::Version;
use crate::merge::{MIN_SLOW_PREPARATION_DURATION, MergeScheduler, SegmentPin, SegmentPins};
use crate::priority::{AwaitedJob, CpuClocks, RankedPool, create_observed_nice_pool};
use crate::publisher::VersionPublisher;
use crate::shards::place_missing_index;
use crate::storage::FileStore;
use crate::update::{
    MIN_BULK_INPUT_BYTES, Preparation, PreparedPrefix, estimate_preparation_bytes,
    get_target_index, prepare_task,
};

/// A preparation is rebased once this many documents have changed.
pub(super) const MIN_REFRESH_CHANGE_COUNT: usize = 1024;

/// Preparations that read this much JSON run on a background pool.
const MIN_BACKGROUND_INPUT_BYTES: u64 = 256 << 10;

/// Further smaller preparations share `nice_pool`, which bounds the number of threads.
const MAX_BACKGROUND_MEDIUM_PREPARATIONS: usize = 4;

/// Longest wait of a bulk preparation for a merge beside which it may not fit in memory.
const OVERSIZED_MERGE_TIMEOUT: Duration = Duration::from_secs(90);

/// The memory that a preparation takes from the budget, which delays merges and large responses.
const HEAP_BYTES_PER_INPUT_BYTE: u64 = 2;

/// The peak heap of a preparation for each row, which exceeds that for its bytes if rows are short.
const MAX_HEAP_BYTES_PER_ROW: u64 = 512;

/// The rows of a payload are counted in this many of its bytes.
const ROW_SAMPLE_BYTES: usize = 256 << 10;

/// Most rebases that a preparation runs to catch up with the tasks applied while it ran.
const MAX_REFRESH_COUNT: usize = 4;

/// Estimates the heap that preparing `bytes`, which are all or part of a payload, can take.
fn estimate_peak_heap(operation: &IndexOperation, bytes: &[u8]) -> u64 {
    let row_marker = match operation {
        IndexOperation::WriteDocuments { format, .. } if format.is_csv() => b'\n',
        IndexOperation::WriteDocuments { .. } => b'{',
        _ => b',',
    };
    let sample = &bytes[..bytes.len().min(ROW_SAMPLE_BYTES)];
    let row_count =
        memchr::memchr_iter(row_marker, sample).count() * bytes.len() / sample.len().max(1);
    (bytes.len() as u64 * HEAP_BYTES_PER_INPUT_BYTE).max(row_count as u64 * MAX_HEAP_BYTES_PER_ROW)
}

pub(super) struct Preparer {
    pub cache: PreparationCache,
    /// A preparation takes the disk space that its task needs, and fails if too little would remain.
    files: FileStore,
    publisher: Arc<VersionPublisher>,
    pins: SegmentPins,
    oversized_merge_lock: Arc<RwLock<()>>,
    memory_budget: MemoryBudget,
    /// Has the limit of `memory_budget`, and the results of `estimate_peak_heap`. They are too high for
    /// most tasks to refuse other work, and only end the preparation of a prefix.
    peak_budget: MemoryBudget,
    thread_count: usize,
    /// Runs small preparations, reads of small write sets, and all rebases, which must outpace the batches.
    pub nice_pool: RankedPool,
    nice_pool_clocks: CpuClocks,
    /// The leader admits one holder of each at a time. They bound the memory when a preparation outlives
    /// its write or its leader.
    bulk_preparation_lock: Mutex<()>,
    bulk_reindex_lock: Mutex<()>,
    /// One is held by each preparation of a smaller payload that runs on a background pool.
    medium_preparation_locks: [Mutex<()>; MAX_BACKGROUND_MEDIUM_PREPARATIONS],
}

impl Preparer {
    pub fn new(
        files: &FileStore,
        publisher: Arc<VersionPublisher>,
        merges: &MergeScheduler,
        thread_count: usize,
    ) -> io::Result<Self> {
        let (nice_pool, nice_pool_clocks) =
            create_observed_nice_pool("index-prepare", thread_count)?;
        Ok(Self {
            cache: PreparationCache::default(),
            files: files.with_headroom(),
            publisher,
            thread_count,
            pins: merges.pins.clone(),
            oversized_merge_lock: merges.oversized_merge_lock.clone(),
            memory_budget: merges.memory_budget.clone(),
            peak_budget: MemoryBudget::new(merges.memory_budget.limit_bytes()),
            nice_pool,
            nice_pool_clocks,
            bulk_preparation_lock: Mutex::default(),
            bulk_reindex_lock: Mutex::default(),
            medium_preparation_locks: Default::default(),
        })
    }

    pub fn prepare_task(
        &self,
        operation: &IndexOperation,
        payload: &VerifiedPayload,
        placement: Option<&Placement>,
    ) -> io::Result<()> {
        let Self { files, cache, nice_pool, .. } = self;
        let input_bytes = self
            .publisher
            .get_version()
            .map_or(0, |version| estimate_preparation_bytes(&version, operation, payload));
        let (lock, size_bytes) = match operation {
            IndexOperation::UpdateSettings { .. } => (&self.bulk_reindex_lock, input_bytes),
            _ => (&self.bulk_preparation_lock, (*payload.bytes).as_ref().len() as u64),
        };
        let queue_lock = (size_bytes >= MIN_BULK_INPUT_BYTES).then_some(lock);
        let is_valid = |preparation: &Preparation| {
            let version = self.publisher.get_version().unwrap_or_default();
            let version = place_missing_index(version, operation, placement);
            preparation.is_valid_for(&get_target_index(&version, operation))
        };
        cache.prepare_once(operation, payload.hash, input_bytes, queue_lock, is_valid, |slot| {
            let _merge_guard = (input_bytes >= MIN_BULK_INPUT_BYTES)
                .then(|| self.oversized_merge_lock.try_read_for(OVERSIZED_MERGE_TIMEOUT));
            let build_bytes = input_bytes.min(files.limits.max_build_bytes as u64);
            let _memory = self.memory_budget.force_reserve(build_bytes * HEAP_BYTES_PER_INPUT_BYTE);
            let prefix = cache.prefixes.take_prefix(operation, payload);
            let peak_bytes = estimate_peak_heap(operation, (*payload.bytes).as_ref());
            let _peak_memory = self.peak_budget.force_reserve(peak_bytes);
            let prepare = || {
                let Some(version) = self.pin_index(slot, operation, input_bytes) else {
                    return Ok(None);
                };
                let version = place_missing_index(version, operation, placement);
                let completed =
                    prefix.map(|it| it.complete(files, &version, payload)).transpose()?;
                match completed.flatten() {
                    None => prepare_task(files, &version, operation, payload),
                    preparation => Ok(preparation),
                }
            };
            let medium_guard = (MIN_BACKGROUND_INPUT_BYTES..MIN_BULK_INPUT_BYTES)
                .contains(&input_bytes)
                .then(|| self.medium_preparation_locks.iter().find_map(Mutex::try_lock));
            let start = Instant::now();
            let preparation =
                if input_bytes < MIN_BACKGROUND_INPUT_BYTES || matches!(medium_guard, Some(None)) {
                    nice_pool.install(prepare)?
                } else {
                    slot.work.run_on_new_pool("index-prepare", self.thread_count, prepare)??
                };
            let is_slow = start.elapsed() >= MIN_SLOW_PREPARATION_DURATION;
            let catch_up =
                |(preparation, uid)| self.catch_up_preparation(uid, preparation, is_slow);
            let result = preparation.zip(operation.index_uid()).map(catch_up).transpose();
            slot.pin.lock().iter().for_each(SegmentPin::record_finish);
            result
        })
    }

    /// Runs one step of the preparation of an upload, unless that would exceed a limit on memory.
    pub fn prepare_prefix(&self, prefix: &UploadPrefix) -> io::Result<PrefixStatus> {
        let (Self { files, cache, publisher, .. }, bytes) = (self, (*prefix.bytes).as_ref());
        let begin = || PreparedPrefix::new(&*publisher.get_version()?, &prefix.operation);
        let slot = match cache.prefixes.find_slot(prefix, self.thread_count, begin)? {
            Ok(slot) => slot,
            Err(status) => return Ok(status),
        };
        let new_bytes = &bytes[prefix.previous_bytes..];
        let reserve_memory = || {
            Some([
                self.peak_budget.try_reserve(estimate_peak_heap(&prefix.operation, new_bytes))?,
                self.memory_budget
                    .try_reserve(new_bytes.len() as u64 * HEAP_BYTES_PER_INPUT_BYTE)?,
            ])
        };
        let reservations =
            (prefix.previous_bytes < files.limits.max_build_bytes).then(reserve_memory);
        let Some(reservations) = reservations.flatten() else { return Ok(PrefixStatus::Ended) };
        // Writes already wait for the preparation of a stored payload.
        let is_deferred = self.bulk_preparation_lock.is_locked();
        let class = if is_deferred { JobClass::Deferrable } else { JobClass::Awaited };
        slot.run_step(files, (&prefix.bytes, reservations), class)
    }

    /// Returns the version to prepare `operation` against, and pins the segments of its index.
    fn pin_index(
        &self,
        slot: &Slot,
        operation: &IndexOperation,
        input_bytes: u64,
    ) -> Option<Arc<Version>> {
        let index = get_target_index(&*self.publisher.get_version()?, operation);
        let timeout = estimate_duration(input_bytes);
        release_core(|| self.pins.wait_for_finished_merges(index.segments(), timeout));
        let version = self.publisher.get_version()?;
        let index = get_target_index(&version, operation);
        *slot.pin.lock() = Some(self.pins.pin_segments(index.segments(), input_bytes));
        Some(version)
    }

    /// Runs `read`, which parses a payload of `size_bytes`, without delaying searches.
    pub fn read_payload<T: Send>(
        &self,
        size_bytes: usize,
        read: impl FnOnce() -> T + Send,
    ) -> io::Result<T> {
        if (size_bytes as u64) < MIN_BACKGROUND_INPUT_BYTES {
            return Ok(self.nice_pool.install(read));
        }
        AwaitedJob::default().run_on_new_pool("index-prepare", self.thread_count, read)
    }

    pub fn take_preparation(&self, task: &TaskInput) -> Option<TakenPreparation> {
        self.cache.take_preparation(task, || self.nice_pool_clocks.read_sum())
    }

    /// Catches up with the tasks that were applied while `preparation` was built. A slow one also
    /// catches up with few changes, since a merge may have moved documents before it counted as slow.
    fn catch_up_preparation(
        &self,
        index_uid: &str,
        mut preparation: Preparation,
        is_slow: bool,
    ) -> io::Result<Preparation> {
        for round in 0..MAX_REFRESH_COUNT {
            let min_change_count = if is_slow && round == 0 { 1 } else { MIN_REFRESH_CHANGE_COUNT };
            match self.refresh_preparation(index_uid, &preparation, min_change_count)? {
                Some(refreshed) => preparation = refreshed,
                None => break,
            }
        }
        Ok(preparation)
    }

    /// Rebases each finished preparation whose index has had `min_change_count` changes since.
    pub fn refresh_preparations(&self, min_change_count: usize) -> io::Result<()> {
        self.cache.replace_preparations(|index_uid, preparation| {
            self.refresh_preparation(index_uid, preparation, min_change_count)
        })
    }

    /// Returns `None` if `preparation` is recent enough or cannot be rebased.
    fn refresh_preparation(
        &self,
        index_uid: &str,
        preparation: &Preparation,
        min_change_count: usize,
    ) -> io::Result<Option<Preparation>> {
        match self
            .publisher
            .get_version()
            .and_then(|version| version.indexes.get(index_uid).cloned())
        {
            Some(index) if preparation.is_stale(&index, min_change_count) => {
                self.nice_pool.install(|| preparation.refresh(&self.files, &index))
            }
            _ => Ok(None),
        }
    }
}
