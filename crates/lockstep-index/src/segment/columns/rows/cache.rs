//! The rows of the candidate sets that searches repeat, such as a category or a vehicle.
//!
//! Reading a cached row costs a twentieth of gathering it. An entry follows the segment's updates
//! through the logs of changes and deletes, or gathers the changed lanes again if that is cheaper.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::row_set::create_live_mask;
use super::{LaneSet, MAX_LANE_COUNT, RowSet, UpdateStamp};
use crate::SegmentView;
use crate::cache::SectionCache;
use crate::columns::CacheKey;
use crate::segment::LiveSetId;

/// What a hit saves for each byte of the entry.
const SAVED_NANOS_PER_BYTE: f32 = 0.4;
/// Building an entry costs more than one search without it.
const MIN_REQUEST_COUNT: u32 = 2;
/// Finding one document in a set costs about as much as gathering this many rows, or as testing
/// that many for deletion.
const ROWS_PER_LOGGED_CHANGE: usize = 12;
const ROWS_PER_LOGGED_DELETE: usize = 32;
/// A request holds at most this many sets, and this many rows.
const MAX_REQUEST_SET_COUNT: usize = 64;
const MAX_REQUEST_ROW_COUNT: usize = 1 << 22;

pub(crate) type RowSetCache = SectionCache<CacheKey, Mutex<Arc<CachedRows>>>;

/// The rows that the earlier queries of one multi-search have read, whether or not they are cached.
#[derive(Default)]
pub struct RequestRows<'a>(RefCell<Vec<(&'a SegmentView, CacheKey, Arc<CachedRows>)>>);

impl<'a> RequestRows<'a> {
    /// Returns the rows of the set `key` with `lanes`. `read_rows` supplies them at their first use.
    pub(crate) fn find_rows(
        &self,
        segment: &'a SegmentView,
        key: CacheKey,
        lanes: LaneSet,
        read_rows: impl FnOnce() -> Option<Arc<CachedRows>>,
    ) -> Option<Arc<CachedRows>> {
        let mut sets = self.0.borrow_mut();
        if let Some((.., rows)) =
            sets.iter_mut().find(|it| std::ptr::eq(it.0, segment) && it.1 == key)
        {
            if !rows.is_current(segment, lanes) {
                Arc::make_mut(rows).refresh(segment, lanes);
            }
            return Some(rows.clone());
        }
        let rows = read_rows()?;
        let row_count: usize = sets.iter().map(|(.., it)| it.rows.ordinals.len()).sum();
        if sets.len() == MAX_REQUEST_SET_COUNT || row_count > MAX_REQUEST_ROW_COUNT {
            sets.clear();
        }
        sets.push((segment, key, rows.clone()));
        Some(rows)
    }
}

/// The rows of a set of documents, deleted ones included.
#[derive(Clone)]
pub(crate) struct CachedRows {
    pub(super) rows: RowSet,
    pub(super) live_mask: Arc<[u64]>,
    live_set_id: LiveSetId,
    /// That of each lane when its column was current.
    lane_stamps: [UpdateStamp; MAX_LANE_COUNT],
    /// That of the newest version that has refreshed the set.
    stamp: UpdateStamp,
}

impl CachedRows {
    /// Gathers the rows of the ascending `ordinals`.
    pub fn new(segment: &SegmentView, mut ordinals: Vec<u32>, lanes: LaneSet) -> Self {
        let changes = &segment.overlay().rows;
        ordinals.shrink_to_fit();
        Self {
            live_mask: create_live_mask(segment, &ordinals).into(),
            rows: RowSet::gather(segment, ordinals, lanes),
            live_set_id: segment.live.log.id,
            lane_stamps: std::array::from_fn(|lane| changes.get_lane_stamp(lane)),
            stamp: changes.stamp,
        }
    }

    pub fn is_cached(segment: &SegmentView, key: CacheKey) -> bool {
        segment.columns().caches.row_sets.get(&key).is_some()
    }

    /// Whether the set `key` is cached, or [`Self::find`] would cache its `row_count` rows with `lanes`.
    /// That counts as a request for it.
    pub fn admit_set(
        segment: &SegmentView,
        key: CacheKey,
        row_count: usize,
        lanes: LaneSet,
    ) -> bool {
        let cache = &segment.columns().caches.row_sets;
        let row_bytes = size_of::<u32>() + lanes.iterate().count() * size_of::<u16>();
        cache.can_hold(segment.document_count(), row_count * row_bytes)
            && (Self::is_cached(segment, key)
                || cache.would_admit(&key, MIN_REQUEST_COUNT, SAVED_NANOS_PER_BYTE))
    }

    /// Returns the current rows of the set `key`. If they are not cached but worth it,
    /// `list_ordinals` supplies the set. It returns `None` if it was canceled.
    pub fn find(
        segment: &SegmentView,
        key: CacheKey,
        lanes: LaneSet,
        list_ordinals: impl FnOnce() -> Option<Vec<u32>>,
    ) -> Option<Arc<Self>> {
        let cache = &segment.columns().caches.row_sets;
        let insert_entry = |entry: &Arc<_>, rows: &Self| {
            let byte_count = rows.rows.count_bytes();
            let saved_time =
                Duration::from_nanos((byte_count as f32 * SAVED_NANOS_PER_BYTE) as u64);
            cache.insert(segment.document_count(), key, entry, byte_count, saved_time);
        };
        let Some(entry) = cache.get(&key) else {
            let is_admitted = cache.would_admit(&key, MIN_REQUEST_COUNT, SAVED_NANOS_PER_BYTE);
            let rows = Arc::new(Self::new(segment, is_admitted.then(list_ordinals)??, lanes));
            insert_entry(&Arc::new(Mutex::new(rows.clone())), &rows);
            return Some(rows);
        };
        let mut rows = entry.lock();
        if rows.is_current(segment, lanes) {
            return Some(rows.clone());
        } else if rows.stamp > segment.overlay().rows.stamp {
            // This search reads an older version than the entry, which should not go back.
            return None;
        }
        let is_growing = !rows.rows.find_missing_lanes(lanes).is_empty();
        Arc::make_mut(&mut rows).refresh(segment, lanes);
        if is_growing {
            insert_entry(&entry, &rows);
        }
        Some(rows.clone())
    }

    fn is_current(&self, segment: &SegmentView, lanes: LaneSet) -> bool {
        let is_current = |lane: usize| {
            self.rows.columns[lane].is_some()
                && self.lane_stamps[lane] == segment.overlay().rows.get_lane_stamp(lane)
        };
        self.live_set_id == segment.live.log.id && lanes.iterate().all(is_current)
    }

    /// Updates or adds the columns of `lanes`, and updates the live mask.
    fn refresh(&mut self, segment: &SegmentView, lanes: LaneSet) {
        let (changes, ordinals) = (&segment.overlay().rows, self.rows.ordinals.clone());
        let mut apply_changes = |lane: usize| {
            let stamp =
                std::mem::replace(&mut self.lane_stamps[lane], changes.get_lane_stamp(lane));
            self.rows.columns[lane].as_ref()?;
            if stamp != self.lane_stamps[lane] {
                let max_count = ordinals.len() / ROWS_PER_LOGGED_CHANGE;
                let changes = changes.iterate_changes(lane, stamp, max_count)?;
                let changed = Vec::from_iter(changes.clone().map(|change| change.ordinal));
                for (change, position) in changes.zip(find_positions(&ordinals, &changed)) {
                    position
                        .inspect(|&it| self.rows.edit_column(lane).set_code(it, change.new_code));
                }
            }
            Some(())
        };
        let outdated = lanes.iterate().filter(|&lane| apply_changes(lane).is_none()).collect();
        self.rows.gather_lanes(segment, outdated);
        let max_cost = ordinals.len() / ROWS_PER_LOGGED_DELETE;
        let deleted = segment.live.log.list_deletes_since(self.live_set_id, max_cost);
        match deleted.filter(|deleted| deleted.cardinality() <= max_cost as u64) {
            None => self.live_mask = create_live_mask(segment, &ordinals).into(),
            Some(deleted) => {
                for position in find_positions(&ordinals, &deleted.to_vec()).flatten() {
                    Arc::make_mut(&mut self.live_mask)[position / 64] &= !(1 << (position % 64));
                }
            }
        }
        (self.stamp, self.live_set_id) = (changes.stamp, segment.live.log.id);
    }
}

/// Iterates over the position of each of `targets` in the ascending `ordinals`. The binary searches
/// advance together, so that their cache misses overlap.
fn find_positions(ordinals: &[u32], targets: &[u32]) -> impl Iterator<Item = Option<usize>> {
    let (mut positions, mut length) = (vec![0; targets.len()], ordinals.len());
    while length > 1 {
        let step = length / 2;
        for (position, &target) in positions.iter_mut().zip(targets) {
            let is_later = ordinals[*position + step] <= target;
            *position = std::hint::select_unpredictable(is_later, *position + step, *position);
        }
        length -= step;
    }
    let results = positions.into_iter().zip(targets);
    results.map(|(position, target)| (ordinals.get(position) == Some(target)).then_some(position))
}
