//! Keeps merges from replacing the segments that a preparation has read.
//!
//! A prepared task redoes its work for every document that has moved, and does so in the applier,
//! where the tasks of all indexes wait for it. So a preparation pins its segments until its task is
//! applied. In return, it first lets the finished merges of its index install their outputs.
//!
//! Pins can overlap without a gap, so they must not let segments accumulate. A merge of many small
//! segments is *urgent*, and waits only if it and the preparation are large.

use std::cmp::Reverse;
use std::slice::from_ref;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::SegmentView;
use crate::lock_order::LockRank;
use crate::segment::SegmentId;

/// Redoing a shorter preparation delays other tasks less than pinning its segments costs searches.
pub(crate) const MIN_SLOW_PREPARATION_DURATION: Duration = Duration::from_millis(50);

/// The leader has an index prepare one task with this much input at a time.
const MIN_LARGE_INPUT_BYTES: u64 = 8 << 20;

/// A smaller segment is never pinned, because its documents are redone in about a millisecond.
const MIN_PINNED_SEGMENT_BYTES: u64 = 64 << 10;

/// Every search pays for every segment, so a merge of more small ones is urgent. The segments of
/// feeds do not count, because their merges would slow down a load.
const MAX_DELAYED_INPUT_COUNT: usize = 4;
const MAX_SMALL_SEGMENT_BYTES: u64 = 8 << 20;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The cost of redoing a preparation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PinStrength {
    Quick,
    Slow,
    Large,
}

struct PinnedSegments {
    ids: Vec<SegmentId>,
    input_bytes: u64,
    start: Instant,
    /// Set when the preparation has finished.
    duration: OnceLock<Duration>,
}

impl PinnedSegments {
    fn get_strength(&self) -> PinStrength {
        let duration = self.duration.get().copied().unwrap_or_else(|| self.start.elapsed());
        match self.input_bytes {
            MIN_LARGE_INPUT_BYTES.. => PinStrength::Large,
            _ if duration >= MIN_SLOW_PREPARATION_DURATION => PinStrength::Slow,
            _ => PinStrength::Quick,
        }
    }
}

#[derive(Default)]
struct PinState {
    pins: Vec<Arc<PinnedSegments>>,
    /// The inputs of each merge that has built its outputs and not yet installed them.
    finished_merges: Vec<Arc<[SegmentId]>>,
}

impl PinState {
    fn is_pinned(&self, ids: &[SegmentId], min_strength: PinStrength) -> bool {
        let pins = self.pins.iter();
        pins.filter(|pin| pin.get_strength() >= min_strength).any(|pin| intersects(&pin.ids, ids))
    }
}

/// Whether a merge of `segments` is urgent.
pub(super) fn has_many_small_segments<'a>(segments: impl Iterator<Item = &'a SegmentView>) -> bool {
    let small_segments = segments.filter(|it| it.get_size_bytes() <= MAX_SMALL_SEGMENT_BYTES);
    small_segments.count() > MAX_DELAYED_INPUT_COUNT
}

fn list_ids<T: FromIterator<SegmentId>>(segments: &[SegmentView]) -> T {
    segments.iter().map(|segment| segment.id).collect()
}

fn intersects(left: &[SegmentId], right: &[SegmentId]) -> bool {
    left.iter().any(|id| right.contains(id))
}

/// Clones share one set of pins.
#[derive(Clone, Default)]
pub(crate) struct SegmentPins(Arc<Mutex<PinState>>);

/// Releases its segments when it is dropped.
pub(crate) struct SegmentPin(SegmentPins, Arc<PinnedSegments>);

/// Makes new preparations of some segments wait until it is dropped.
pub(super) struct FinishedMerge(SegmentPins, Arc<[SegmentId]>);

impl SegmentPins {
    /// Waits at most `timeout` for the finished merges of `segments` that no pin holds back.
    pub fn wait_for_finished_merges(&self, segments: &[SegmentView], timeout: Duration) {
        LockRank::Merge.assert_wait_is_allowed();
        let (ids, start) = (list_ids::<Vec<_>>(segments), Instant::now());
        let has_merge = |state: &PinState| {
            let mut merges = state.finished_merges.iter();
            merges.any(|it| intersects(it, &ids) && !state.is_pinned(it, PinStrength::Quick))
        };
        while start.elapsed() < timeout && has_merge(&self.0.lock()) {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Pins `segments` for a preparation that begins now.
    pub fn pin_segments(&self, segments: &[SegmentView], input_bytes: u64) -> SegmentPin {
        let segments = segments.iter().filter(|it| it.get_size_bytes() >= MIN_PINNED_SEGMENT_BYTES);
        let ids = segments.map(|segment| segment.id).collect();
        let (start, duration) = (Instant::now(), OnceLock::new());
        let pinned = Arc::new(PinnedSegments { ids, input_bytes, start, duration });
        self.0.lock().pins.push(pinned.clone());
        SegmentPin(self.clone(), pinned)
    }

    /// Whether a pin of at least `min_strength` has one of `segments`.
    pub(super) fn is_pinned(&self, segments: &[SegmentView], min_strength: PinStrength) -> bool {
        self.0.lock().is_pinned(&list_ids::<Vec<_>>(segments), min_strength)
    }

    /// Removes the segments of slow preparations from the `inputs` of a small merge. If they are
    /// many, it removes only the largest, which cost the most to redo, and the rest is an urgent merge.
    pub(super) fn remove_pinned_inputs(&self, inputs: &mut Vec<SegmentView>) {
        let is_pinned = |input: &&SegmentView| self.is_pinned(from_ref(input), PinStrength::Slow);
        let mut pinned = Vec::from_iter(inputs.iter().filter(is_pinned));
        if pinned.len() > 2 * MAX_DELAYED_INPUT_COUNT {
            pinned.sort_by_key(|input| Reverse(input.get_size_bytes()));
            pinned.truncate(MAX_DELAYED_INPUT_COUNT);
        }
        let pinned_ids = Vec::from_iter(pinned.iter().map(|input| input.id));
        inputs.retain(|input| !pinned_ids.contains(&input.id));
    }

    pub(super) fn announce_finished_merge(&self, inputs: &[SegmentView]) -> FinishedMerge {
        let ids = list_ids::<Arc<_>>(inputs);
        self.0.lock().finished_merges.push(ids.clone());
        FinishedMerge(self.clone(), ids)
    }
}

impl SegmentPin {
    /// Records that the preparation has finished, and only waits for its task.
    pub fn record_finish(&self) {
        self.1.duration.get_or_init(|| self.1.start.elapsed());
    }
}

impl Drop for SegmentPin {
    fn drop(&mut self) {
        self.0.0.lock().pins.retain(|pin| !Arc::ptr_eq(pin, &self.1));
    }
}

impl Drop for FinishedMerge {
    fn drop(&mut self) {
        self.0.0.lock().finished_merges.retain(|ids| !Arc::ptr_eq(ids, &self.1));
    }
}
