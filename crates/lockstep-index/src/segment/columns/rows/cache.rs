//! The rows of the candidate sets that searches repeat, such as a category or a vehicle.
//!
//! Reading a cached row costs a tenth of gathering it. An entry follows the segment's updates by
//! gathering only the rows in changed pages, so at worst it costs as much as having no cache.

use std::sync::Arc;
use std::time::Duration;

use lockstep_codec::row_kernels::tally_field;
use parking_lot::Mutex;

use super::pages::{UpdateStamp, gather_rows};
use super::{Lane, PAGE_LENGTH, RowSet, WordSet};
use crate::SegmentView;
use crate::cache::SectionCache;
use crate::columns::CacheKey;
use crate::segment::LiveSetId;

/// What a hit saves for each byte of the entry.
const SAVED_NANOS_PER_BYTE: f32 = 0.4;
/// Finding one deleted document in a set costs about as much as testing this many of its rows.
const ROWS_PER_LOGGED_DELETE: usize = 32;

#[derive(Default)]
pub(crate) struct RowSetCache {
    entries: SectionCache<CacheKey, Mutex<Arc<CachedRows>>>,
}

impl RowSetCache {
    fn insert_entry(
        &self,
        segment: &SegmentView,
        key: CacheKey,
        entry: &Arc<Mutex<Arc<CachedRows>>>,
        rows: &CachedRows,
    ) {
        let byte_count = rows.rows.count_bytes();
        let saved_time = Duration::from_nanos((byte_count as f32 * SAVED_NANOS_PER_BYTE) as u64);
        self.entries.insert(segment.document_count(), key, entry, byte_count, saved_time);
    }
}

/// The rows of a set of documents, deleted ones included.
#[derive(Clone)]
pub(crate) struct CachedRows {
    pub(super) rows: RowSet,
    pub(super) live_mask: Vec<u64>,
    /// The tallies of all rows, by the path of a lane. Clones share them.
    totals: Arc<Mutex<Vec<LaneTotals>>>,
    stamp: UpdateStamp,
    live_set_id: LiveSetId,
}

struct LaneTotals {
    path: String,
    /// That of the lane's field.
    stamp: UpdateStamp,
    counts: Arc<[u32]>,
}

impl CachedRows {
    /// Gathers the rows of the ascending `ordinals`.
    pub fn new(segment: &SegmentView, ordinals: Vec<u32>, words: WordSet) -> Self {
        Self {
            live_mask: compute_live_mask(segment, &ordinals),
            rows: RowSet::gather(segment, ordinals, words),
            totals: Arc::default(),
            stamp: segment.overlay().rows.get_stamp(),
            live_set_id: segment.live.log.id,
        }
    }

    /// Returns the current rows of the set `key`. If they are not cached, but were recently asked
    /// for or `is_popular`, `list_ordinals` supplies the set. It returns `None` if it was canceled.
    pub fn find(
        segment: &SegmentView,
        (key, is_popular): (CacheKey, bool),
        words: WordSet,
        list_ordinals: impl FnOnce() -> Option<Vec<u32>>,
    ) -> Option<Arc<Self>> {
        let cache = &segment.columns().caches.row_sets;
        if let Some(entry) = cache.entries.get(&key) {
            let mut rows = entry.lock();
            let (stamp, live_set_id) = (segment.overlay().rows.get_stamp(), segment.live.log.id);
            if rows.stamp > stamp {
                // This search reads an older version than the entry, which should not go back.
                return None;
            } else if (rows.stamp, rows.live_set_id) != (stamp, live_set_id) {
                Arc::make_mut(&mut rows).refresh(segment);
            }
            if !rows.rows.has_words(words) {
                Arc::make_mut(&mut rows).rows.add_words(segment, words);
                cache.insert_entry(segment, key, &entry, &rows);
            }
            return Some(rows.clone());
        }
        let min_request_count = if is_popular { 1 } else { 2 };
        if !cache.entries.would_admit(&key, min_request_count, SAVED_NANOS_PER_BYTE) {
            return None;
        }
        let rows = Arc::new(Self::new(segment, list_ordinals()?, words));
        cache.insert_entry(segment, key, &Arc::new(Mutex::new(rows.clone())), &rows);
        Some(rows)
    }

    /// Returns the number of rows with each code of `lane`, deleted ones included.
    pub(super) fn get_totals(&self, segment: &SegmentView, lane: Lane<'_>) -> Arc<[u32]> {
        let path = &lane.layout.path;
        let (stamp, mut totals) = (segment.overlay().get_stamp(path), self.totals.lock());
        if let Some(found) = totals.iter().find(|it| it.stamp == stamp && it.path == *path) {
            return found.counts.clone();
        }
        let mut counters = vec![[0; 2]; 1 << lane.layout.get_bit_width()];
        for block in self.rows.iterate_blocks() {
            tally_field(block.get_rows(lane.get_word()), lane.layout.shift, &mut counters);
        }
        let counts = Arc::<[_]>::from_iter(counters.iter().map(|[first, second]| first + second));
        totals.retain(|it| it.path != *path);
        totals.push(LaneTotals { path: path.clone(), stamp, counts: counts.clone() });
        counts
    }

    fn refresh(&mut self, segment: &SegmentView) {
        let (changes, RowSet { ordinals, words }) = (&segment.overlay().rows, &mut self.rows);
        let mut positions = Vec::new();
        for (word, rows) in words.iter_mut().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            positions.clear();
            match changes.get_page_stamps(word, self.stamp) {
                _ if self.stamp == changes.get_stamp() => break,
                Some(stamps) => find_changed_rows(ordinals, stamps, self.stamp, &mut positions),
                None => positions.extend(0..ordinals.len() as u32),
            }
            let changed =
                Vec::from_iter(positions.iter().map(|&position| ordinals[position as usize]));
            let mut current = Vec::with_capacity(changed.len());
            gather_rows(segment, word, &changed, &mut current);
            positions
                .iter()
                .zip(current)
                .for_each(|(&position, row)| rows[position as usize] = row);
        }
        let max_cost = ordinals.len() / ROWS_PER_LOGGED_DELETE;
        match segment.live.log.list_deletes_since(self.live_set_id, max_cost) {
            None => self.live_mask = compute_live_mask(segment, ordinals),
            Some(deleted) => {
                for position in deleted.iter().filter_map(|it| ordinals.binary_search(&it).ok()) {
                    self.live_mask[position / 64] &= !(1 << (position % 64));
                }
            }
        }
        (self.stamp, self.live_set_id) = (changes.get_stamp(), segment.live.log.id);
    }
}

/// Appends the positions of the `ordinals` whose page has a larger stamp than `stamp`.
fn find_changed_rows(
    ordinals: &[u32],
    stamps: &[u64],
    stamp: UpdateStamp,
    positions: &mut Vec<u32>,
) {
    let get_page = |ordinal: u32| ordinal as usize / PAGE_LENGTH;
    let mut start = 0;
    for (page, _) in stamps.iter().enumerate().filter(|(_, page_stamp)| **page_stamp > stamp) {
        let mut step = 8;
        while ordinals.get(start + step).is_some_and(|&ordinal| get_page(ordinal) < page) {
            (start, step) = (start + step, 2 * step);
        }
        let window = &ordinals[start..ordinals.len().min(start + step)];
        start += window.partition_point(|&ordinal| get_page(ordinal) < page);
        while ordinals.get(start).is_some_and(|&ordinal| get_page(ordinal) == page) {
            positions.push(start as u32);
            start += 1;
        }
    }
}

fn compute_live_mask(segment: &SegmentView, ordinals: &[u32]) -> Vec<u64> {
    let chunks = ordinals.chunks(64);
    if segment.live_count() == segment.document_count() {
        return chunks.map(|chunk| u64::MAX >> (64 - chunk.len())).collect();
    }
    let live = segment.get_live_bitset().as_slice();
    let get_bit =
        |ordinal: u32| live.get(ordinal as usize / 64).unwrap_or(&0) >> (ordinal % 64) & 1;
    chunks.map(|chunk| chunk.iter().rev().fold(0, |word, &it| word << 1 | get_bit(it))).collect()
}
