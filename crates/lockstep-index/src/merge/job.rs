//! Builds and installs one claimed merge.

use std::io;
use std::sync::{Arc, Once};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_cores::{Job, JobClass};

use super::output::{MergedSegment, partition_inputs};
use super::pins::{POLL_INTERVAL, PinStrength, has_many_small_segments};
use super::policy::{MAX_SUPERSEDED_COUNT, pin_merge_inputs};
use super::scheduler::MergeClaim;
use crate::lock_order::LockRank;
use crate::publisher::release_after_readers;
use crate::segment::{GroupId, SegmentBuilder, estimate_merge_heap};
use crate::version::PendingMerge;
use crate::{IndexView, SegmentView, Version};

/// A merge is installed once it lacks at most this many patches, or after this many attempts.
const MAX_LOCKED_PATCH_COUNT: usize = 1024;
const MAX_CATCH_UP_COUNT: usize = 8;

/// After this time a large merge waits only for large preparations, between which there are gaps.
const SMALL_PREPARATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A merge of less input takes a few milliseconds.
const MAX_SHORT_MERGE_BYTES: u64 = 256 << 10;

pub(crate) struct MergeJob<'a> {
    claim: MergeClaim<'a>,
    start: Instant,
    is_installed: bool,
}

/// The segments that replace the inputs of a merge.
pub(crate) struct MergeOutputs(Vec<MergedSegment>);

impl<'a> MergeJob<'a> {
    pub fn start(claim: MergeClaim<'a>) -> Self {
        if claim.merge.is_large() {
            claim.scheduler.crashes.record_start();
        }
        Self { claim, start: Instant::now(), is_installed: false }
    }

    /// Whether bulk preparations wait for this merge, because both may not fit in memory.
    pub fn is_oversized(&self) -> bool {
        self.claim.oversized_guard.is_some()
    }

    /// Finds the uid and state of the index in `version`, unless the merge has become obsolete.
    fn find_index<'v>(&self, version: &'v Version) -> Option<(&'v String, &'v Arc<IndexView>)> {
        let MergeClaim { merge, input, index_uid, .. } = &self.claim;
        let has_epoch =
            |(_, index): &(_, &Arc<IndexView>)| index.metadata.epoch == input.metadata.epoch;
        let (uid, index) = (version.indexes.get_key_value(index_uid).filter(has_epoch))
            .or_else(|| version.indexes.iter().find(has_epoch))?;
        let current = index.pending_merges.get(&self.find_group(index)?)?;
        let largest_input = input.segments.iter().max_by_key(|input| input.live_count())?;
        // Without this exception, updates that arrive faster than a large merge runs would cancel
        // every attempt, and garbage would grow without bound.
        let is_overdue = merge.superseded_count >= MAX_SUPERSEDED_COUNT;
        let is_valid = Arc::ptr_eq(current, merge)
            || is_overdue && index.find_segment(largest_input).is_some()
            || !merge.is_large() && !current.is_large();
        is_valid.then_some((uid, index))
    }

    /// The group that the inputs belong to now, unless they are all deleted or merged.
    fn find_group(&self, index: &IndexView) -> Option<GroupId> {
        self.claim
            .input
            .segments
            .iter()
            .find_map(|input| Some(index.find_segment(input)?.metadata.group))
    }

    pub fn is_cancelled(&self) -> bool {
        let scheduler = self.claim.scheduler;
        let version = scheduler.publisher.get_version().filter(|_| !scheduler.is_stopping());
        version.is_none_or(|version| self.find_index(&version).is_none())
    }

    /// Whether waiting for a core would take longer than the merge.
    pub fn is_short(&self) -> bool {
        let sizes = self.claim.input.segments.iter().map(SegmentView::get_size_bytes);
        sizes.sum::<u64>() < MAX_SHORT_MERGE_BYTES
    }

    /// Whether many small segments wait for this merge. Those that have joined the group of a large
    /// merge since it was planned wait too.
    fn is_urgent(&self) -> bool {
        let MergeClaim { scheduler, merge, input, .. } = &self.claim;
        if !merge.is_large() {
            return has_many_small_segments(input.segments.iter());
        }
        let Some(version) = scheduler.publisher.get_version() else { return false };
        self.find_index(&version).is_some_and(|(_, index)| {
            let group = self.find_group(index);
            let segments = index.segments.iter();
            has_many_small_segments(segments.filter(|it| Some(it.metadata.group) == group))
        })
    }

    /// Whether a preparation holds back this merge, whose outputs were complete at `finish_time`.
    pub fn is_pinned(&self, finish_time: Instant) -> bool {
        let MergeClaim { scheduler, merge, input, .. } = &self.claim;
        let min_strength = match (merge.is_large(), self.is_urgent()) {
            (false, true) => return false,
            (false, false) => PinStrength::Slow,
            (true, false) if finish_time.elapsed() < SMALL_PREPARATION_TIMEOUT => {
                PinStrength::Quick
            }
            (true, _) => PinStrength::Large,
        };
        !scheduler.drain_lock.is_locked() && scheduler.pins.is_pinned(&input.segments, min_strength)
    }

    /// Runs on the current rayon pool, and fails once the merge is cancelled.
    pub fn build_outputs(&self) -> io::Result<MergeOutputs> {
        let MergeClaim { scheduler, merge, input, .. } = &self.claim;
        let files = &scheduler.files;
        // An urgent merge makes searches cheaper, so it has the share of a small one.
        let (job, promotion) = (Job::get_current().filter(|_| merge.is_large()), Once::new());
        let update_job_class = || {
            if let Some(job) =
                job.as_ref().filter(|_| !promotion.is_completed() && self.is_urgent())
            {
                promotion.call_once(|| job.set_class(JobClass::Awaited));
            }
        };
        update_job_class();
        // The output would give corrupt input a valid checksum.
        let read_files = input.segments.iter().flat_map(|segment| {
            let kept_file = segment.text.get_own_file().filter(|_| merge.is_fold);
            segment.iterate_mapped_files().filter(move |file| Some(file.id) != kept_file)
        });
        files.verify_mapped_files(read_files)?;
        let mut inputs = input.segments.clone();
        // The inputs may have been pinned within a run of small tasks.
        inputs.iter_mut().for_each(|segment| segment.update_overlay(files, &input.schema));
        // The scrub rebuilds only the overlays of the published segments, and not of pinned ones.
        for segment in inputs.iter_mut().filter(|segment| segment.overlay().is_corrupt()) {
            segment.rebuild_overlay(files, &input.schema);
        }
        let is_cancelled = || {
            update_job_class();
            self.is_cancelled()
        };
        let builder =
            SegmentBuilder { is_cancelled: &is_cancelled, ..SegmentBuilder::new(files, input) };
        let build_output = |inputs| {
            let merged = MergedSegment::build(builder, inputs, merge.is_fold)?;
            // Otherwise the next checkpoint would wait for these files.
            merged.output.iterate_mapped_files().try_for_each(|file| files.sync_file(&file))?;
            Ok(merged)
        };
        let max_document_count = match scheduler.crashes.get_backoff_level() {
            level @ 1.. if merge.is_large() => input.document_count() >> level,
            _ => u64::MAX,
        };
        let max_document_count =
            max_document_count.min(files.limits.max_segment_document_count.into());
        let fits_one_segment = |inputs: &[SegmentView]| {
            !merge.is_fold
                && inputs.iter().map(|input| u64::from(input.live_count())).sum::<u64>()
                    <= max_document_count
                && estimate_merge_heap(inputs, false) <= files.limits.max_merge_heap_bytes
        };
        let outputs = partition_inputs(&inputs, fits_one_segment).map(build_output);
        outputs.collect::<io::Result<_>>().map(MergeOutputs)
    }

    /// Publishes `outputs`, unless the merge has become obsolete. If a preparation has pinned an
    /// input, a large merge waits, and a small one is repeated later.
    pub fn install_outputs(&mut self, MergeOutputs(mut outputs): MergeOutputs) -> io::Result<()> {
        let _rank = LockRank::Merge.acquire_guard();
        let _finished =
            self.claim.scheduler.pins.announce_finished_merge(&self.claim.input.segments);
        // The build has freed its heap, and a bulk preparation must not wait for a merge that waits.
        self.claim.oversized_guard = None;
        let MergeClaim { scheduler, merge, input, .. } = &self.claim;
        let builder = SegmentBuilder::new(&scheduler.files, input);
        let finish_time = Instant::now();
        // Catching up without the lock leaves only the changes made meanwhile for the locked pass.
        let mut catch_up_count = 0;
        // The queued fold, and the outputs as of the task that planned it.
        let mut fold: Option<(Arc<PendingMerge>, Vec<SegmentView>)> = None;
        let (update, uid, index, group) = loop {
            let update = scheduler.publisher.begin_update()?;
            let Some((uid, index)) = self.find_index(&update.base) else { return Ok(()) };
            let (uid, index) = (uid.clone(), index.clone());
            if self.is_pinned(finish_time) {
                drop((update, index));
                while merge.is_large() && self.is_pinned(finish_time) && !self.is_cancelled() {
                    thread::sleep(POLL_INTERVAL);
                }
                if !merge.is_large() || self.is_cancelled() {
                    return Ok(());
                }
                catch_up_count = 0;
                continue;
            }
            let group = self.find_group(&index).expect("a valid merge has an input");
            let is_current = Arc::ptr_eq(&index.pending_merges[&group], merge);
            let queued = index.queued_folds.get(&group).filter(|_| is_current);
            fold =
                fold.filter(|(known, _)| queued.is_some_and(|queued| Arc::ptr_eq(known, queued)));
            if let Some(queued) = queued.filter(|_| fold.is_none()) {
                drop(update);
                let pinned_inputs = queued.pinned_inputs.as_ref().expect("a fold is large");
                outputs
                    .iter_mut()
                    .try_for_each(|output| output.catch_up(builder, pinned_inputs))?;
                fold = Some((
                    queued.clone(),
                    outputs.iter().map(|merged| merged.output.clone()).collect(),
                ));
                continue;
            }
            let patch_count: usize =
                outputs.iter().map(|output| output.estimate_missing_patches(&index)).sum();
            if catch_up_count == MAX_CATCH_UP_COUNT
                || catch_up_count > 0 && patch_count <= MAX_LOCKED_PATCH_COUNT
            {
                break (update, uid, index, group);
            }
            drop(update);
            outputs.iter_mut().try_for_each(|output| output.catch_up(builder, &index.segments))?;
            catch_up_count += 1;
        };
        let mut index = IndexView::clone(&index);
        for output in &mut outputs {
            output.catch_up(builder, &index.segments)?;
            output.install(&mut index);
        }
        index.pending_merges.retain(|_, other| self.claim.is_partial || !Arc::ptr_eq(other, merge));
        pin_merge_inputs(&mut index, group);
        if let Some((fold, inputs)) = fold {
            let fold = PendingMerge {
                pinned_inputs: Some(inputs),
                superseded_count: 0,
                ..PendingMerge::clone(&fold)
            };
            index.pending_merges.insert(group, Arc::new(fold));
        }
        let previous = update.replace_index(&uid, index);
        self.is_installed = true;
        let (document_count, elapsed) = (input.document_count(), self.start.elapsed());
        tracing::debug!(
            index = uid,
            document_count,
            is_fold = merge.is_fold,
            ?elapsed,
            "merged segments"
        );
        if merge.is_large() {
            release_after_readers(previous);
        }
        Ok(())
    }
}

impl Drop for MergeJob<'_> {
    fn drop(&mut self) {
        if self.claim.merge.is_large() {
            self.claim.scheduler.crashes.record_end(self.is_installed);
        }
    }
}
