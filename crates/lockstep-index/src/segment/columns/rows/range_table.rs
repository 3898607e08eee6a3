//! Facet counts under a broad range, such as that of a price slider.
//!
//! A range table counts the live documents by a *bucket* of one lane's codes and by the code of
//! another lane. A range adds the buckets that it covers, and reads only the documents at its ends.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_codec::packed::find_partition_point;
use lockstep_codec::row_kernels::visit_set_bits;
use parking_lot::Mutex;

use super::row_set::create_live_mask;
use super::updates::gather_rows;
use super::{Histogram, Lane, LaneFacet, LaneSet, UpdateStamp, add_documents};
use crate::SegmentView;
use crate::cache::SectionCache;
use crate::columns::{BatchVisitor, CodeSet, FieldView};
use crate::segment::LiveSetId;

/// A search reads the counters of all its buckets.
const MAX_COUNTER_COUNT: u32 = 1 << 18;
const MAX_BUCKET_COUNT: u32 = 2048;
/// A facet with more values would leave too few buckets.
const MAX_FACET_ENTRY_COUNT: u32 = 4096;
/// The ends of a range have at most one in this many documents, or bitmaps are faster.
const MIN_DOCUMENTS_PER_END_ROW: usize = 12;
/// If the range's own lane is a facet, its first end has this many entries for each needed key.
const ENTRIES_PER_FIRST_KEY: usize = 3;
const BUILD_BATCH_LENGTH: usize = 2048;
/// What a hit saves for each document of the segment.
const SAVED_PICOS_PER_DOCUMENT: u64 = 500;

/// By the indexes of the range's lane and of the facet's.
pub(in crate::segment::columns) type RangeTableCache = SectionCache<[usize; 2], Mutex<RangeTable>>;

pub(in crate::segment::columns) struct RangeTable {
    /// For each bucket, a counter for each entry of the facet's lane.
    counters: Vec<u32>,
    live_set_id: LiveSetId,
    lane_stamps: [UpdateStamp; 2],
}

/// The lanes of a range and of a facet. The former has no exceptions, and the latter only exact codes.
#[derive(Clone, Copy)]
struct LanePair<'a> {
    segment: &'a SegmentView,
    lanes: [Lane<'a>; 2],
    /// A bucket has two to this power of entries, each with the gap after it.
    bucket_shift: u32,
}

impl<'a> LanePair<'a> {
    fn new(segment: &'a SegmentView, range: Lane<'a>, facet: Lane<'a>) -> Option<Self> {
        let bucket_count = MAX_BUCKET_COUNT.min(MAX_COUNTER_COUNT / facet.layout.entry_count);
        let bucket_shift =
            range.layout.entry_count.div_ceil(bucket_count).next_power_of_two().ilog2();
        (!facet.has_inexact_rows && facet.layout.entry_count <= MAX_FACET_ENTRY_COUNT)
            .then_some(Self { segment, lanes: [range, facet], bucket_shift })
    }

    fn get_width(self) -> usize {
        self.lanes[1].layout.entry_count as usize
    }

    fn get_stamps(self) -> [UpdateStamp; 2] {
        self.lanes.map(|lane| self.segment.overlay().rows.get_lane_stamp(lane.index))
    }

    #[inline]
    fn find_counter(self, [range_code, facet_code]: [u32; 2]) -> usize {
        (((range_code - 1) / 2) >> self.bucket_shift) as usize * self.get_width()
            + facet_code as usize / 2
    }

    fn read_codes(self, ordinals: &[u32]) -> Vec<[u32; 2]> {
        let [first, second] = self.lanes.map(|lane| {
            let (mut rows, extract) = (Vec::new(), lane.create_extractor());
            let word = (lane.get_word(), LaneSet::from_iter([lane.index]));
            gather_rows(self.segment, word, ordinals, 0..ordinals.len(), &mut rows);
            rows.into_iter().map(extract)
        });
        first.zip(second).map(Into::into).collect()
    }

    fn build_table(self) -> RangeTable {
        let bucket_count = (self.lanes[0].layout.entry_count >> self.bucket_shift) as usize + 1;
        let (mut counters, end) =
            (vec![0; bucket_count * self.get_width()], self.segment.document_count());
        for start in (0..end).step_by(BUILD_BATCH_LENGTH) {
            let ordinals = Vec::from_iter((start..end).take(BUILD_BATCH_LENGTH));
            let (codes, live) =
                (self.read_codes(&ordinals), create_live_mask(self.segment, &ordinals));
            visit_set_bits(&live, |row| counters[self.find_counter(codes[row])] += 1);
        }
        RangeTable {
            counters,
            live_set_id: self.segment.live.log.id,
            lane_stamps: self.get_stamps(),
        }
    }

    /// Returns `None` and changes nothing if the logs do not reach back to `table`.
    fn follow_updates(self, table: &mut RangeTable) -> Option<()> {
        let (segment, stamps) = (self.segment, self.get_stamps());
        let deleted = segment.live.log.list_deletes_since(table.live_set_id, usize::MAX)?;
        let mut changes = Vec::new();
        for side in (0..2).filter(|&side| stamps[side] != table.lane_stamps[side]) {
            let (lane, stamp) = (self.lanes[side].index, table.lane_stamps[side]);
            let logged = segment.overlay().rows.iterate_changes(lane, stamp, usize::MAX)?;
            changes.extend(logged.map(|change| (side, *change)));
        }
        let changed = changes.iter().map(|(_, change)| change.ordinal).sorted_unstable();
        let changed = Bitmap::of(changed.as_slice());
        let ordinals = changed.and(segment.live()).or(&deleted).to_vec();
        let current_codes = self.read_codes(&ordinals);
        let mut counted_codes = current_codes.clone();
        for (side, change) in changes.into_iter().rev() {
            if let Ok(index) = ordinals.binary_search(&change.ordinal) {
                counted_codes[index][side] = change.old_code.into();
            }
        }
        for ((&ordinal, counted), current) in ordinals.iter().zip(counted_codes).zip(current_codes)
        {
            table.counters[self.find_counter(counted)] -= 1;
            table.counters[self.find_counter(current)] += u32::from(!deleted.contains(ordinal));
        }
        (table.live_set_id, table.lane_stamps) = (segment.live.log.id, stamps);
        Some(())
    }

    /// Returns the count of each entry of the facet among the range's `entries`, which are whole
    /// buckets. Returns `None` if the table is not worth building yet, or is newer than the segment.
    fn sum_buckets(self, entries: Range<u32>) -> Option<Vec<u32>> {
        let (cache, key) =
            (&self.segment.columns().caches.range_tables, self.lanes.map(|it| it.index));
        let entry = cache.get(&key).or_else(|| {
            let document_count = self.segment.document_count();
            let saved_nanos = u64::from(document_count) * SAVED_PICOS_PER_DOCUMENT / 1000;
            let byte_count = 4
                * (self.lanes[0].layout.entry_count >> self.bucket_shift) as usize
                * self.get_width();
            cache.would_admit(&key, 2, saved_nanos as f32 / byte_count as f32).then(|| {
                let entry = Arc::new(Mutex::new(self.build_table()));
                cache.insert(
                    document_count,
                    key,
                    &entry,
                    byte_count,
                    Duration::from_nanos(saved_nanos),
                );
                entry
            })
        })?;
        let mut table = entry.lock();
        if self.follow_updates(&mut table).is_none() {
            let is_older = self.segment.live.log.id < table.live_set_id
                || self.get_stamps().iter().zip(table.lane_stamps).any(|(own, other)| *own < other);
            *table = (!is_older).then(|| self.build_table())?;
        }
        let [start, end] =
            [entries.start, entries.end].map(|it| self.find_counter([2 * it + 1, 0]));
        let mut sums = vec![0; self.get_width()];
        for counters in table.counters[start..end].chunks_exact(sums.len()) {
            sums.iter_mut().zip(counters).for_each(|(sum, counter)| *sum += counter);
        }
        Some(sums)
    }
}

/// Returns the number of the live documents in the interval of `field` that has `codes` in each run,
/// and their histogram for each of `facets`. Returns `None` if range tables do not apply.
pub(in crate::segment::columns) fn count_interval<'a>(
    segment: &'a SegmentView,
    (field, codes): (&FieldView<'a>, &[Arc<CodeSet>]),
    facets: &[LaneFacet<'a>],
) -> Option<(u64, Vec<Histogram>)> {
    let is_ordered = |lane: &Lane| !lane.has_exceptions && lane.get_max_tie_distance().is_some();
    let (lane, base) = (field.lane.filter(is_ordered)?, field.base.as_ref()?);
    let others = facets.iter().filter(|(facet, _)| facet.index != lane.index);
    let pairs: Vec<_> =
        others.map(|(it, _)| LanePair::new(segment, lane, *it)).collect::<Option<_>>()?;
    let bucket_length = 1 << pairs.iter().map(|pair| pair.bucket_shift).max()?;
    let own_facet = facets.iter().find(|(facet, _)| facet.index == lane.index);
    let first_key_count = own_facet.map_or(Some(0), |(_, key_count)| *key_count)?;
    let margin = u32::try_from(first_key_count.saturating_mul(ENTRIES_PER_FIRST_KEY)).ok()?;

    let bounds = codes.last()?.get_bounds();
    let [first, last] = [bounds.start, bounds.end].map(|code| lane.find_gap(code) / 2);
    let entries = first.checked_add(margin)?.checked_next_multiple_of(bucket_length)?
        ..last.checked_sub(1)? / bucket_length * bucket_length;
    if entries.is_empty() {
        return None;
    }
    let inner_values = [entries.start, entries.end].map(|it| base.get_value(lane.get_boundary(it)));
    let ends = Vec::from_iter(field.iterate_runs().flat_map(|(run, column)| {
        let bounds = codes[run].get_bounds();
        let [start, end] = inner_values.map(|value| {
            find_partition_point(bounds.clone(), |code| column.get_value(code) < value)
        });
        [(run, column, bounds.start..start), (run, column, end..bounds.end)]
    }));
    let end_count: usize =
        ends.iter().map(|(_, column, it)| column.count_postings(it.clone())).sum();
    if end_count * MIN_DOCUMENTS_PER_END_ROW > segment.document_count() as usize {
        return None;
    }
    // Each table counts its miss, so that the next search builds all of them.
    let sums = Vec::from_iter(pairs.iter().map(|pair| pair.sum_buckets(entries.clone())));
    let mut sums = sums.into_iter().collect::<Option<Vec<_>>>()?.into_iter().peekable();
    let inner_count: u64 = sums.peek()?.iter().copied().map(u64::from).sum();
    let create_histogram = |&(facet, _): &LaneFacet| match facet.index == lane.index {
        true => Some(Histogram::with_window(2 * entries.start + 1, 2 * entries.end + 1)),
        false => Some(Histogram::from_entry_counts(facet, &sums.next()?)),
    };
    let mut histograms: Vec<_> = facets.iter().map(create_histogram).collect::<Option<_>>()?;
    let visit_ends = |visit: BatchVisitor| {
        let mut current = Vec::new();
        for (run, column, codes) in ends {
            column.visit_postings(codes, |batch| {
                current.clear();
                current.extend(batch.iter().filter(|&&ordinal| field.find_run(ordinal) == run));
                visit(&current);
            });
        }
    };
    let end_count = add_documents(segment, visit_ends, facets, &mut histograms);
    Some((inner_count + end_count, histograms))
}
