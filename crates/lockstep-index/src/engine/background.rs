//! Background threads: merge workers and the collector of unused files.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lockstep_types::EngineError;
use parking_lot::Mutex;
use rayon::ThreadPool;

use super::maintenance::{MIN_REFRESH_CHANGE_COUNT, release_after_readers};
use super::priority::{PoolThreads, create_nice_pool};
use super::{Shared, catch_failures};
use crate::merge::{MergedSegment, PendingMerge, partition_inputs, pin_merge_inputs};
use crate::segment::{GroupId, SegmentBuilder};
use crate::{IndexView, SegmentView, Version};

const MERGE_THREAD_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
const FAILED_MERGE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const PREPARATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Longest wait of a large merge or an overlay merge for spare CPU time. Either becomes due when a
/// bulk task is published, which is when searches cost most.
pub(super) const SPARE_TIME_TIMEOUT: Duration = Duration::from_secs(30);

/// Longest delay of a finished large merge by the preparations that its installation would slow.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(180);

/// A finished merge also waits for the preparations that begin within this time.
const PREPARATION_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// Large merges with less input have a worker of their own, and never wait for the largest ones.
const MEDIUM_MERGE_BYTES: u64 = 128 << 20;

/// Two of the largest merges run at once only within this input size, because a merge needs
/// about as much heap as its input has bytes.
const MAX_CONCURRENT_MERGE_BYTES: u64 = 1 << 30;

/// A merge is installed once it lacks at most this many patches, or after this many attempts.
const MAX_LOCKED_PATCH_COUNT: usize = 1024;
const MAX_CATCH_UP_COUNT: usize = 8;

/// Deferral spares merges that rewrite less than the total size divided by this. They add little
/// to a transfer, and without them searches would slow down while it lasts.
const DEFERRED_MERGE_DIVISOR: u64 = 128;

#[derive(Default)]
pub(super) struct MergeControl {
    is_stopping: AtomicBool,
    defers_large_merges: AtomicBool,
    /// Held by a caller that waits for all merges, which then do not wait for preparations.
    drain_lock: Mutex<()>,
    /// The merges that are running, with their input bytes.
    running: Mutex<Vec<(Arc<PendingMerge>, u64)>>,
}

impl MergeControl {
    pub fn set_large_merges_deferred(&self, deferred: bool) {
        self.defers_large_merges.store(deferred, Ordering::Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}

/// Stops and joins the threads when it is dropped.
pub(super) struct BackgroundThreads {
    shared: Arc<Shared>,
    /// The last one runs small merges.
    threads: Vec<JoinHandle<()>>,
}

impl BackgroundThreads {
    pub fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let mut background = Self { shared: shared.clone(), threads: Vec::new() };
        background.spawn_loop("index-collect", |shared| {
            shared.preparations.discard_expired();
            if let Err(error) = shared.refresh_checkpoint() {
                tracing::debug!(%error, "cannot refresh the checkpoint");
            }
            shared.delete_unused_files();
            thread::park_timeout(POLL_INTERVAL * 5);
        })?;
        if shared.options.merges_in_background {
            background
                .spawn_maintenance_loop("index-compact", |shared| shared.compact_overlay(true))?;
            background.spawn_maintenance_loop("index-refresh", |shared| {
                shared.refresh_preparations(MIN_REFRESH_CHANGE_COUNT).map(|()| false)
            })?;
            for input_bytes in
                [MEDIUM_MERGE_BYTES..u64::MAX, MEDIUM_MERGE_BYTES..u64::MAX, 0..MEDIUM_MERGE_BYTES]
            {
                background.spawn_merge_worker(Some(input_bytes))?;
            }
            background.spawn_merge_worker(None)?;
        }
        Ok(background)
    }

    pub fn wake_small_merge_worker(&self) {
        self.threads.last().inspect(|handle| handle.thread().unpark());
    }

    fn spawn_loop(
        &mut self,
        name: &str,
        mut step: impl FnMut(&Shared) + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
            while !shared.merges.is_stopping() {
                step(&shared);
            }
        })?);
        Ok(())
    }

    /// `step` returns whether it has more work at once.
    fn spawn_maintenance_loop(
        &mut self,
        name: &'static str,
        step: fn(&Shared) -> io::Result<bool>,
    ) -> io::Result<()> {
        self.spawn_loop(name, move |shared| match catch_failures(|| step(shared)) {
            Ok(true) => {}
            Ok(false) => thread::park_timeout(MAINTENANCE_INTERVAL),
            Err(error) => {
                tracing::warn!(%error, name, "index maintenance failed");
                thread::park_timeout(FAILED_MERGE_RETRY_INTERVAL);
            }
        })
    }

    /// The worker runs the large merges whose input size is in `large_input_bytes`, or else the
    /// small merges. It takes the publish lock only at its own, normal priority.
    fn spawn_merge_worker(&mut self, large_input_bytes: Option<Range<u64>>) -> io::Result<()> {
        let mut retry_time = Instant::now();
        // Small merges make searches cheaper, so a search overload must not starve them.
        let small_merge_pool =
            large_input_bytes.is_none().then(|| create_nice_pool("index-merge", 1)).transpose()?;
        self.spawn_loop("index-merge", move |shared| {
            let accepts = |merge: &PendingMerge, input_bytes| match &large_input_bytes {
                _ if Instant::now() < retry_time => false,
                Some(range) => {
                    merge.is_large()
                        && range.contains(&input_bytes)
                        && !shared.is_merge_deferred(input_bytes)
                }
                None => !merge.is_large(),
            };
            let Some(job) = MergeJob::claim(shared, accepts) else {
                return thread::park_timeout(POLL_INTERVAL);
            };
            let result = catch_failures(|| {
                let background_pool;
                let pool = match &small_merge_pool {
                    Some(pool) => pool,
                    None => {
                        let threads = PoolThreads::wait_for_spare_time(
                            MERGE_THREAD_COUNT,
                            SPARE_TIME_TIMEOUT,
                            || job.is_cancelled(),
                        );
                        background_pool = threads.create_pool("index-merge")?;
                        &background_pool
                    }
                };
                job.run(pool, &mut || job.wait_for_preparations())
            });
            let _guard = result.is_err().then(|| shared.publish_lock.lock());
            if let Err(error) = result
                && !job.is_cancelled()
            {
                tracing::warn!(%error, "a merge failed");
                retry_time = Instant::now() + FAILED_MERGE_RETRY_INTERVAL;
                if let EngineError::Corrupt(cause) = error {
                    *shared.corruption.lock() = Some(cause);
                }
            }
        })
    }
}

impl Drop for BackgroundThreads {
    fn drop(&mut self) {
        self.shared.merges.is_stopping.store(true, Ordering::Relaxed);
        for handle in self.threads.drain(..) {
            handle.thread().unpark();
            if handle.join().is_err() {
                tracing::error!("a background thread of the index engine panicked");
            }
        }
    }
}

impl Shared {
    fn is_merge_deferred(&self, input_bytes: u64) -> bool {
        self.merges.defers_large_merges.load(Ordering::Relaxed)
            && self.version.load_full().is_some_and(|version| {
                let sizes = version.indexes.values().map(|index| index.get_stats().index_bytes);
                input_bytes * DEFERRED_MERGE_DIVISOR >= sizes.sum()
            })
    }

    pub(super) fn run_pending_merges(
        &self,
        pool: &ThreadPool,
        before_install: &mut dyn FnMut(),
    ) -> io::Result<()> {
        let _guard = self.merges.drain_lock.lock();
        while self.get_published_version()?.has_pending_merges() {
            match MergeJob::claim(self, |_, _| true) {
                Some(job) => match job.run(pool, before_install) {
                    // A batch or a background worker made the merge obsolete during its build.
                    Err(_) if job.is_cancelled() => {}
                    result => result?,
                },
                None => thread::sleep(PREPARATION_POLL_INTERVAL),
            }
        }
        Ok(())
    }
}

/// The exclusive right to run one pending merge.
struct MergeJob<'a> {
    shared: &'a Shared,
    merge: Arc<PendingMerge>,
    /// The index with only the input segments.
    input: IndexView,
}

impl<'a> MergeJob<'a> {
    /// Claims the smallest pending merge that `accepts` and that fits in memory and on the disk.
    fn claim(shared: &'a Shared, accepts: impl Fn(&PendingMerge, u64) -> bool) -> Option<Self> {
        let mut running = shared.merges.running.lock();
        let version = shared.version.load_full()?;
        // Two small merges could have a common input, so only one runs at a time.
        let is_available = |merge: &Arc<PendingMerge>| {
            running.iter().all(|(other, _)| {
                !Arc::ptr_eq(merge, other) && (merge.is_large() || other.is_large())
            })
        };
        let running_bytes: u64 = running.iter().map(|(_, bytes)| bytes).sum();
        let fits_in_memory = |input_bytes| {
            input_bytes < MEDIUM_MERGE_BYTES
                || running.iter().all(|(_, bytes)| *bytes < MEDIUM_MERGE_BYTES)
                || running_bytes + input_bytes <= MAX_CONCURRENT_MERGE_BYTES
        };
        let (input_bytes, index, merge, segments) = version
            .indexes
            .values()
            .flat_map(|index| {
                index.pending_merges.iter().map(move |(&group, merge)| (index, group, merge))
            })
            .filter(|(_, _, merge)| is_available(merge))
            .map(|(index, group, merge)| {
                let segments =
                    merge.pinned_inputs.clone().unwrap_or_else(|| index.get_group_segments(group));
                (segments.iter().map(SegmentView::get_size_bytes).sum(), index, merge, segments)
            })
            .filter(|(input_bytes, _, merge, _)| {
                accepts(merge, *input_bytes) && fits_in_memory(*input_bytes)
            })
            .min_by_key(|(input_bytes, ..)| *input_bytes)?;
        let required_bytes = running_bytes + input_bytes * 5 / 4;
        if merge.is_large()
            && shared.files.get_available_bytes().is_ok_and(|bytes| bytes < required_bytes)
        {
            return None;
        }
        running.push((merge.clone(), input_bytes));
        let input = IndexView {
            metadata: index.metadata.clone(),
            schema: index.schema.clone(),
            segments,
            pending_merges: Default::default(),
        };
        Some(Self { shared, merge: merge.clone(), input })
    }

    /// Finds the uid and state of the index in `version`, unless the merge has become obsolete.
    fn find_index<'v>(&self, version: &'v Version) -> Option<(&'v String, &'v Arc<IndexView>)> {
        let (uid, index) = version
            .indexes
            .iter()
            .find(|(_, index)| index.metadata.epoch == self.input.metadata.epoch)?;
        let current = index.pending_merges.get(&self.find_group(index)?)?;
        let largest_input = self.input.segments.iter().max_by_key(|input| input.live_count())?;
        let is_valid = Arc::ptr_eq(current, &self.merge)
            || self.merge.is_overdue() && index.find_segment(largest_input).is_some()
            || !self.merge.is_large() && !current.is_large();
        is_valid.then_some((uid, index))
    }

    /// The group that the inputs belong to now, unless they are all deleted or merged.
    fn find_group(&self, index: &IndexView) -> Option<GroupId> {
        self.input.segments.iter().find_map(|input| Some(index.find_segment(input)?.metadata.group))
    }

    fn find_published_index(&self) -> Option<(String, Arc<IndexView>)> {
        let version =
            self.shared.version.load_full().filter(|_| !self.shared.merges.is_stopping())?;
        self.find_index(&version).map(|(uid, index)| (uid.clone(), index.clone()))
    }

    fn is_cancelled(&self) -> bool {
        self.find_published_index().is_none()
    }

    /// A merge moves documents, and a prepared write redoes the moved ones when it is applied.
    fn wait_for_preparations(&self) {
        let start = Instant::now();
        while self.merge.is_large()
            && !self.shared.merges.drain_lock.is_locked()
            && start.elapsed() < PREPARATION_TIMEOUT
            && let Some((uid, _)) = self.find_published_index()
            && self
                .shared
                .preparations
                .has_preparation_since(&uid, start + PREPARATION_GRACE_PERIOD)
        {
            thread::sleep(PREPARATION_POLL_INTERVAL);
        }
    }

    fn run(&self, pool: &ThreadPool, before_install: &mut dyn FnMut()) -> io::Result<()> {
        let start = Instant::now();
        let builder = SegmentBuilder::new(&self.shared.files, &self.input);
        let mut outputs = pool.install(|| self.build_outputs())?;
        before_install();
        // Catching up without the lock leaves only the changes made meanwhile for the locked pass.
        let mut catch_up_count = 0;
        let (guard, uid, index) = loop {
            let guard = self.shared.publish_lock.lock();
            let Some((uid, index)) = self.find_published_index() else { return Ok(()) };
            let patch_count: usize =
                outputs.iter().map(|output| output.estimate_missing_patches(&index)).sum();
            if catch_up_count == MAX_CATCH_UP_COUNT
                || catch_up_count > 0 && patch_count <= MAX_LOCKED_PATCH_COUNT
            {
                break (guard, uid, index);
            }
            drop(guard);
            outputs.iter_mut().try_for_each(|output| output.catch_up(builder, &index))?;
            catch_up_count += 1;
        };
        let mut index = IndexView::clone(&index);
        let group = self.find_group(&index).expect("a valid merge has an input");
        for output in &mut outputs {
            output.catch_up(builder, &index)?;
            output.install(&mut index);
        }
        index.pending_merges.retain(|_, merge| !Arc::ptr_eq(merge, &self.merge));
        pin_merge_inputs(&mut index, group);
        tracing::debug!(index = uid, document_count = self.input.document_count(), elapsed = ?start.elapsed(), "merged segments");
        let previous = self.shared.get_published_version()?;
        let mut version = Version::clone(&previous);
        version.indexes.insert(uid, Arc::new(index));
        self.shared.version.store(Some(Arc::new(version)));
        drop(guard);
        if self.merge.is_large() {
            release_after_readers(previous);
        }
        Ok(())
    }

    fn build_outputs(&self) -> io::Result<Vec<MergedSegment>> {
        let files = &self.shared.files;
        // The output would give corrupt input a valid checksum.
        for file in self.input.segments.iter().flat_map(SegmentView::iterate_mapped_files) {
            files.verify_file(file.id, |_| {})?;
        }
        let is_cancelled = || self.is_cancelled();
        let builder = SegmentBuilder {
            is_cancelled: &is_cancelled,
            ..SegmentBuilder::new(files, &self.input)
        };
        let build_output = |inputs| {
            let merged = MergedSegment::build(builder, inputs)?;
            // Otherwise the next checkpoint would wait for these files.
            merged.output.iterate_mapped_files().try_for_each(|file| files.sync_file(&file))?;
            Ok(merged)
        };
        partition_inputs(&self.input.segments).map(build_output).collect()
    }
}

impl Drop for MergeJob<'_> {
    fn drop(&mut self) {
        self.shared.merges.running.lock().retain(|(merge, _)| !Arc::ptr_eq(merge, &self.merge));
    }
}
