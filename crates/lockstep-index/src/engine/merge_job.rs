//! Claims, builds and installs one pending merge.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::ThreadPool;

use super::Shared;
use super::maintenance::release_after_readers;
use crate::merge::{MergedSegment, PendingMerge, partition_inputs, pin_merge_inputs};
use crate::segment::{GroupId, SegmentBuilder};
use crate::{IndexView, SegmentView, Version};

const PREPARATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Longest delay of a finished large merge by the preparations that its installation would slow.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(180);

/// A finished merge also waits for the preparations that begin within this time.
const PREPARATION_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// Large merges below the limit of concurrent input divided by this are *medium*. They have a
/// worker of their own, and never wait for the largest ones.
const MEDIUM_MERGE_DIVISOR: u64 = 8;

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

    pub fn stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }
}

impl Shared {
    pub(super) fn get_medium_merge_bytes(&self) -> u64 {
        self.options.max_concurrent_merge_bytes / MEDIUM_MERGE_DIVISOR
    }

    pub(super) fn is_merge_deferred(&self, input_bytes: u64) -> bool {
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
pub(super) struct MergeJob<'a> {
    shared: &'a Shared,
    merge: Arc<PendingMerge>,
    /// The index with only the input segments.
    input: IndexView,
}

impl<'a> MergeJob<'a> {
    /// Claims the smallest pending merge that `accepts` and that fits in memory and on the disk.
    pub fn claim(shared: &'a Shared, accepts: impl Fn(&PendingMerge, u64) -> bool) -> Option<Self> {
        let mut running = shared.merges.running.lock();
        let version = shared.version.load_full()?;
        // Two small merges could have a common input, so only one runs at a time.
        let is_available = |merge: &Arc<PendingMerge>| {
            running.iter().all(|(other, _)| {
                !Arc::ptr_eq(merge, other) && (merge.is_large() || other.is_large())
            })
        };
        let running_bytes: u64 = running.iter().map(|(_, bytes)| bytes).sum();
        let medium_bytes = shared.get_medium_merge_bytes();
        let fits_in_memory = |input_bytes| {
            input_bytes < medium_bytes
                || running.iter().all(|(_, bytes)| *bytes < medium_bytes)
                || running_bytes + input_bytes <= shared.options.max_concurrent_merge_bytes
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

    pub fn is_cancelled(&self) -> bool {
        self.find_published_index().is_none()
    }

    /// A merge moves documents, and a prepared write redoes the moved ones when it is applied.
    pub fn wait_for_preparations(&self) {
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

    pub fn run(&self, pool: &ThreadPool, before_install: &mut dyn FnMut()) -> io::Result<()> {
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

#[cfg(test)]
mod tests {
    use lockstep_types::*;

    use super::*;
    use crate::{Engine, EngineOptions, MergePolicy};

    /// Returns an engine with one pending large merge for each of `document_counts`.
    fn plan_merges(
        directory: &std::path::Path,
        document_counts: &[u32],
        limit_bytes: u64,
    ) -> Engine {
        let options = EngineOptions {
            merge_policy: MergePolicy { large_merge_bytes: 0, ..MergePolicy::default() },
            merges_in_background: false,
            max_concurrent_merge_bytes: limit_bytes,
            ..EngineOptions::default()
        };
        let engine = Engine::open(directory, options).unwrap();
        engine.load_committed_state().unwrap();
        let create_task = |uid: u64| {
            let count = document_counts[uid as usize / 2] / 2;
            let first_id = uid as u32 % 2 * count;
            let text: String =
                (first_id..first_id + count).map(|id| format!(r#"{{"id":{id}}}"#)).collect();
            let operation = IndexOperation::WriteDocuments {
                index_uid: format!("index-{}", uid / 2),
                method: WriteMethod::Replace,
                format: DocumentFormat::Ndjson,
                primary_key: None,
                skip_creation: false,
                allow_index_creation: true,
                full_feed: None,
                version: None,
            };
            let hash = Digest(blake3::hash(text.as_bytes()).into());
            let payload = Some(VerifiedPayload { hash, bytes: Arc::new(text) });
            TaskInput { uid, enqueued_at: uid, operation: Some(operation), payload }
        };
        let tasks = (0..document_counts.len() as u64 * 2).map(create_task).collect();
        engine.apply_batch(&BatchInput { uid: 0, engine_version: ENGINE_VERSION, tasks }).unwrap();
        engine
    }

    #[test]
    fn the_largest_merges_run_together_only_within_the_memory_limit() {
        const DOCUMENT_COUNTS: [u32; 3] = [20, 4_000, 4_200];
        let directories = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let version =
            plan_merges(directories[3].path(), &DOCUMENT_COUNTS, 0).get_version().unwrap();
        let total_bytes: u64 =
            version.indexes.values().map(|index| index.get_stats().index_bytes).sum();
        let cases = [
            (total_bytes, [vec![20, 4_000, 4_200], vec![]]),
            (total_bytes - 1, [vec![20, 4_000], vec![4_200]]),
            // A merge above the limit still runs, beside medium ones only.
            (total_bytes / 4, [vec![20, 4_000], vec![4_200]]),
        ];
        for (directory, (limit_bytes, expected_rounds)) in directories.iter().zip(cases) {
            let engine = plan_merges(directory.path(), &DOCUMENT_COUNTS, limit_bytes);
            for expected in expected_rounds {
                let claim_job = || MergeJob::claim(&engine.shared, |_, _| true);
                let jobs = Vec::from_iter(std::iter::from_fn(claim_job));
                assert_eq!(
                    Vec::from_iter(jobs.iter().map(|job| job.input.document_count())),
                    expected
                );
                jobs.iter().for_each(|job| job.run(&engine.foreground_pool, &mut || {}).unwrap());
            }
            assert!(!engine.get_version().unwrap().has_pending_merges());
        }
    }
}
