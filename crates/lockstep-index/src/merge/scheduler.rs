//! Decides when this replica runs each pending merge.

use std::slice::from_ref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lockstep_types::{MemoryBudget, MemoryReservation};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use super::crash_counter::CrashCounter;
use super::pins::{POLL_INTERVAL, SegmentPins};
use crate::lock_order::{LockRank, RankedMutex};
use crate::publisher::VersionPublisher;
use crate::segment::{GroupId, estimate_merge_heap};
use crate::storage::FileStore;
use crate::version::PendingMerge;
use crate::{IndexView, SegmentView, Version};

/// Deferral spares merges that rewrite less than the total size divided by this. They add little
/// to a transfer, and without them searches would slow down while it lasts.
const DEFERRED_MERGE_DIVISOR: u64 = 128;

/// Large merges together reserve at most the memory budget divided by this, unless one runs alone.
const MEMORY_SHARE_DIVISOR: u64 = 3;

/// A replay waits while the small merges of an index have more inputs than this.
const MAX_BACKLOG_SEGMENT_COUNT: usize = 256;
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);

const SPACE_WARNING_INTERVAL: Duration = Duration::from_secs(300);

struct RunningMerge {
    merge: Arc<PendingMerge>,
    input_bytes: u64,
    heap_bytes: u64,
}

pub(crate) struct MergeScheduler {
    pub(super) files: FileStore,
    pub(super) publisher: Arc<VersionPublisher>,
    pub(super) crashes: CrashCounter,
    pub pins: SegmentPins,
    /// Held by a caller that waits for all merges, which then do not wait for preparations.
    pub drain_lock: RankedMutex<()>,
    /// Bulk preparations share it. A merge that cannot be split to fit its heap limit excludes them.
    pub oversized_merge_lock: Arc<RwLock<()>>,
    pub memory_budget: MemoryBudget,
    running: Mutex<Vec<RunningMerge>>,
    space_warning_time: Mutex<Option<Instant>>,
    is_stopping: AtomicBool,
    defers_large_merges: AtomicBool,
}

/// The exclusive right to run one pending merge, with the memory for it.
pub(crate) struct MergeClaim<'a> {
    pub(super) scheduler: &'a MergeScheduler,
    pub(super) merge: Arc<PendingMerge>,
    /// The index with only the input segments.
    pub(super) input: IndexView,
    /// Whether the inputs lack some segments of the group, whose merge then stays pending.
    pub(super) is_partial: bool,
    /// The uid that the index had when the merge was claimed.
    pub(super) index_uid: String,
    _memory: MemoryReservation,
    pub(super) oversized_guard: Option<RwLockWriteGuard<'a, ()>>,
}

impl MergeScheduler {
    pub fn new(
        files: &FileStore,
        publisher: Arc<VersionPublisher>,
        memory_budget: MemoryBudget,
    ) -> Self {
        Self {
            files: files.with_headroom(),
            publisher,
            crashes: CrashCounter::open(files),
            pins: SegmentPins::default(),
            drain_lock: RankedMutex::new(LockRank::MergeDrain),
            oversized_merge_lock: Arc::default(),
            memory_budget,
            running: Mutex::default(),
            space_warning_time: Mutex::default(),
            is_stopping: false.into(),
            defers_large_merges: false.into(),
        }
    }

    pub fn set_large_merges_deferred(&self, deferred: bool) {
        self.defers_large_merges.store(deferred, Relaxed);
    }

    /// Cancels the running merges and all later ones.
    pub fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// Like [`Self::stop`], in a process that exits without waiting for the merges.
    pub fn shut_down(&self) {
        self.stop();
        self.crashes.record_shutdown();
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    pub fn has_running_merges(&self) -> bool {
        !self.running.lock().is_empty()
    }

    pub fn has_pending_merges(&self) -> bool {
        self.publisher.get_version().is_some_and(|version| version.has_pending_merges())
    }

    /// Waits at most `BACKLOG_TIMEOUT`, and only while a small merge runs, so that a merge that
    /// fails or is pinned delays no batch.
    pub fn wait_for_backlog(&self) {
        LockRank::Merge.assert_wait_is_allowed();
        let start = Instant::now();
        while start.elapsed() < BACKLOG_TIMEOUT
            && self.count_backlog_segments() > MAX_BACKLOG_SEGMENT_COUNT
            && self.running.lock().iter().any(|running| !running.merge.is_large())
        {
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the highest number of segments of one index that wait for a small merge.
    fn count_backlog_segments(&self) -> usize {
        let Some(version) = self.publisher.get_version() else { return 0 };
        let counts = version.indexes.iterate_merging().map(|(_, index)| {
            let merges =
                index.segments.iter().filter_map(|it| index.pending_merges.get(&it.metadata.group));
            merges.filter(|merge| !merge.is_large()).count()
        });
        counts.max().unwrap_or(0)
    }

    /// Whether a large merge of `input_bytes` should wait, for a transfer or after crashes.
    pub fn is_merge_deferred(&self, input_bytes: u64) -> bool {
        let is_significant = |version: Arc<Version>| {
            let sizes = version.indexes.values().map(|index| index.get_stats().index_bytes);
            input_bytes * DEFERRED_MERGE_DIVISOR >= sizes.sum()
        };
        self.crashes.is_delaying()
            || self.defers_large_merges.load(Relaxed)
                && self.publisher.get_version().is_some_and(is_significant)
    }

    /// Claims the smallest pending merge that `accepts`, given its input bytes, and that fits in
    /// memory and on the disk.
    pub fn claim_merge(
        &self,
        accepts: impl Fn(&PendingMerge, u64) -> bool,
    ) -> Option<MergeClaim<'_>> {
        let mut running = self.running.lock();
        let version = self.publisher.get_version()?;
        let mut candidates = Vec::new();
        for (uid, index) in version.indexes.iterate_merging() {
            for (&group, merge) in &index.pending_merges {
                // Two small merges could have a common input, so only one runs at a time.
                let is_available = running.iter().all(|RunningMerge { merge: other, .. }| {
                    !Arc::ptr_eq(merge, other) && (merge.is_large() || other.is_large())
                });
                let mut inputs = list_inputs(index, group, merge);
                let input_count = inputs.len();
                if !merge.is_large() && !self.drain_lock.is_locked() {
                    // The segments that are newer than a long preparation keep merging.
                    self.pins.remove_pinned_inputs(&mut inputs);
                }
                let is_partial = inputs.len() < input_count;
                let input_bytes = inputs.iter().map(SegmentView::get_size_bytes).sum();
                if is_available && (!is_partial || inputs.len() > 1) && accepts(merge, input_bytes)
                {
                    candidates.push((input_bytes, uid, index, merge, inputs, is_partial));
                }
            }
        }
        candidates.sort_by_key(|(input_bytes, ..)| *input_bytes);
        candidates.into_iter().find_map(|(input_bytes, uid, index, merge, segments, is_partial)| {
            let heap_bytes = estimate_merge_heap(&segments, merge.is_fold);
            let is_oversized = segments.iter().any(|segment| {
                estimate_merge_heap(from_ref(segment), merge.is_fold)
                    > self.files.limits.max_merge_heap_bytes
            });
            let oversized_guard = match is_oversized && merge.is_large() {
                true => Some(self.oversized_merge_lock.try_write()?),
                false => None,
            };
            let memory = match merge.is_large() {
                true => self.reserve_resources(&running, input_bytes, heap_bytes)?,
                false => self.memory_budget.force_reserve(heap_bytes),
            };
            running.push(RunningMerge { merge: merge.clone(), input_bytes, heap_bytes });
            let (dictionary, pending_merges) = (merge.dictionary.clone(), Default::default());
            let input = IndexView {
                segments,
                dictionary,
                pending_merges,
                queued_folds: Default::default(),
                ..IndexView::clone(index)
            };
            Some(MergeClaim {
                scheduler: self,
                merge: merge.clone(),
                input,
                is_partial,
                index_uid: uid.clone(),
                _memory: memory,
                oversized_guard,
            })
        })
    }

    fn reserve_resources(
        &self,
        running: &[RunningMerge],
        input_bytes: u64,
        heap_bytes: u64,
    ) -> Option<MemoryReservation> {
        let large = running.iter().filter(|other| other.merge.is_large());
        let required_bytes =
            large.clone().map(|other| other.input_bytes).sum::<u64>() + input_bytes * 9 / 8;
        if self.files.get_available_bytes().is_ok_and(|bytes| bytes < required_bytes) {
            let mut warned_at = self.space_warning_time.lock();
            if warned_at.is_none_or(|time| time.elapsed() > SPACE_WARNING_INTERVAL) {
                *warned_at = Some(Instant::now());
                tracing::warn!(required_bytes, "a merge waits for disk space");
            }
            return None;
        }
        // A merge that is much smaller than the share never waits for a long one.
        let share_bytes = self.memory_budget.limit_bytes() / MEMORY_SHARE_DIVISOR;
        let running_bytes: u64 =
            large.map(|other| other.heap_bytes).filter(|&bytes| bytes >= share_bytes / 8).sum();
        if heap_bytes >= share_bytes / 8
            && running_bytes > 0
            && running_bytes + heap_bytes > share_bytes
        {
            return None;
        }
        self.memory_budget.try_reserve(heap_bytes.min(share_bytes))
    }
}

fn list_inputs(index: &IndexView, group: GroupId, merge: &PendingMerge) -> Vec<SegmentView> {
    merge.pinned_inputs.clone().unwrap_or_else(|| index.get_group_segments(group))
}

impl Drop for MergeClaim<'_> {
    fn drop(&mut self) {
        self.scheduler.running.lock().retain(|other| !Arc::ptr_eq(&other.merge, &self.merge));
    }
}
