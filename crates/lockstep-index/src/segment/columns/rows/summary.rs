//! The histograms of the large sets that searches repeat, such as the matches of a frequent word.
//!
//! They take a few kilobytes where the rows would take megabytes, and follow updates through the
//! logs of changes and deletes.

use std::sync::Arc;
use std::time::Duration;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_codec::bitsets::{append_set_bits, set_bits};

use super::{Histogram, Lane, LaneSet, RowMatches, UpdateStamp};
use crate::SegmentView;
use crate::cache::SectionCache;
use crate::columns::column_cache::AnchorKey;
use crate::columns::{Anchor, BatchVisitor, visit_windows};
use crate::segment::LiveSetId;

/// What a hit saves for each document of the set.
const SAVED_NANOS_PER_DOCUMENT: u64 = 5;
/// Counting a document anew costs as much as reading this many logged changes.
const CHANGES_PER_DOCUMENT: usize = 3;
/// The documents of a set are counted at least this many at a time. Their rows fit the level 2 cache.
const MIN_BATCH_LENGTH: usize = 1 << 14;
/// A set with more of the live documents than this is counted by subtracting the others.
const MIN_COMPLEMENTED_FRACTION: f64 = 0.6;

/// A lane, and the number of its first sort keys that need exact counts, unless all do.
pub(in crate::segment::columns) type LaneFacet<'a> = (Lane<'a>, Option<usize>);

pub(in crate::segment::columns) type SummaryCache = SectionCache<AnchorKey, Summary>;

pub(in crate::segment::columns) struct Summary {
    live_set_id: LiveSetId,
    live_count: u64,
    /// With the index and the stamp of each one's lane.
    histograms: Vec<(usize, UpdateStamp, Histogram)>,
}

/// Visits all documents of a set, or those among some ascending ones.
type DocumentScan<'s> = Box<dyn Fn(Option<&[u32]>, BatchVisitor) + 's>;

/// An immutable set of documents, deleted ones included.
pub(in crate::segment::columns) struct SummarySource<'s> {
    pub key: AnchorKey,
    pub estimated_count: u64,
    pub visit_documents: DocumentScan<'s>,
}

impl<'s> SummarySource<'s> {
    pub fn from_anchor(anchor: &'s Anchor) -> Self {
        let visit_documents = |among: Option<&[u32]>, visit: BatchVisitor| match among {
            Some(among) => visit(&Bitmap::of(among).and(&anchor.documents).to_vec()),
            None => visit_windows(&anchor.documents, |ordinals| visit(ordinals)),
        };
        let estimated_count = anchor.documents.cardinality();
        Self { key: anchor.key, estimated_count, visit_documents: Box::new(visit_documents) }
    }

    fn select_members(&self, ordinals: &[u32]) -> Vec<u32> {
        let mut members = Vec::new();
        if !ordinals.is_empty() {
            (self.visit_documents)(Some(ordinals), &mut |batch| members.extend_from_slice(batch));
        }
        members
    }

    /// Visits the other documents of a segment of `document_count`.
    fn visit_complement(&self, document_count: u32, visit: BatchVisitor) {
        let (mut start, mut words, mut others) = (0, Vec::new(), Vec::new());
        let mut visit_gaps = |batch: &[u32], end: u32| {
            words.clear();
            words.resize((end - start).div_ceil(64) as usize, 0);
            set_bits(&mut words, start, batch);
            words.iter_mut().for_each(|word| *word = !*word);
            others.clear();
            append_set_bits(&words, std::mem::replace(&mut start, end), usize::MAX, &mut others);
            visit(&others[..others.partition_point(|&ordinal| ordinal < end)]);
        };
        (self.visit_documents)(None, &mut |batch| {
            batch.last().inspect(|last| visit_gaps(batch, *last + 1));
        });
        visit_gaps(&[], document_count);
    }
}

/// Adds the live ones of the documents that `visit_documents` visits to the histogram of each of
/// `facets`, in one pass, and returns their number.
pub(in crate::segment::columns) fn add_documents(
    segment: &SegmentView,
    visit_documents: impl FnOnce(BatchVisitor),
    facets: &[LaneFacet<'_>],
    histograms: &mut [Histogram],
) -> u64 {
    let lanes = (LaneSet::default(), facets.iter().map(|(lane, _)| lane.index).collect());
    let (mut pending, mut live_count) = (Vec::new(), 0);
    let mut add_pending = |pending: &mut Vec<u32>| {
        let mut rows = RowMatches::default();
        rows.add_documents(segment, pending, lanes, |_, _| {});
        for (&(lane, key_count), histogram) in facets.iter().zip(&mut *histograms) {
            rows.count_lane(lane, key_count, histogram);
        }
        live_count += rows.count_documents();
        pending.clear();
    };
    visit_documents(&mut |batch| {
        pending.extend_from_slice(batch);
        if pending.len() >= MIN_BATCH_LENGTH {
            add_pending(&mut pending);
        }
    });
    if !pending.is_empty() {
        add_pending(&mut pending);
    }
    live_count
}

/// Returns the number of the live documents of `source`, and their histogram for each of `facets`.
pub(in crate::segment::columns) fn find_summary(
    segment: &SegmentView,
    source: &SummarySource<'_>,
    facets: &[LaneFacet<'_>],
) -> (u64, Vec<Histogram>) {
    let cache = &segment.columns().caches.summaries;
    let cached = cache.get(&source.key);
    let is_changed = !cached.as_ref().is_some_and(|summary| summary.is_current(segment));
    let mut summary = match is_changed {
        true => cached.and_then(|summary| summary.follow_updates(segment, source)).map(Arc::new),
        false => cached,
    };
    let missing = facets.iter().filter(|&&(lane, key_count)| {
        let histogram = summary.as_ref().and_then(|summary| summary.get_histogram(lane));
        !histogram.is_some_and(|histogram| histogram.is_sufficient(lane, key_count))
    });
    // The spare keys outlast the update or the deletion of some documents.
    let add_margin = |count: usize| count.saturating_add(count / 8 + 4);
    let missing = Vec::from_iter(missing.map(|(lane, count)| (*lane, count.map(add_margin))));
    let summary = summary.take_if(|_| missing.is_empty()).unwrap_or_else(|| {
        let mut histograms = summary.map_or_else(Vec::new, |summary| summary.histograms.clone());
        // A lane keeps one histogram of values and one of ranges.
        histograms.retain(|(index, _, histogram)| {
            let identity = (*index, histogram.get_bounds().is_empty());
            missing.iter().all(|(lane, _)| (lane.index, lane.bounds.is_empty()) != identity)
        });
        let (live_count, counted) = count_source(segment, source, &missing);
        for ((Lane { index, .. }, _), histogram) in missing.iter().zip(counted) {
            histograms.push((*index, segment.overlay().rows.get_lane_stamp(*index), histogram));
        }
        Arc::new(Summary { live_set_id: segment.live.log.id, live_count, histograms })
    });
    if is_changed || !missing.is_empty() {
        let byte_count = summary.histograms.iter().map(|(.., it)| it.count_bytes()).sum();
        let saved_time = Duration::from_nanos(source.estimated_count * SAVED_NANOS_PER_DOCUMENT);
        cache.insert(segment.document_count(), source.key, &summary, byte_count, saved_time);
    }
    let histograms = facets.iter().filter_map(|(lane, _)| summary.get_histogram(*lane).cloned());
    (summary.live_count, histograms.collect())
}

fn count_source(
    segment: &SegmentView,
    source: &SummarySource<'_>,
    facets: &[LaneFacet<'_>],
) -> (u64, Vec<Histogram>) {
    let fraction = source.estimated_count as f64 / f64::from(segment.document_count());
    if fraction > MIN_COMPLEMENTED_FRACTION && source.key.is_some() {
        let doubled =
            facets.iter().map(|&(lane, count)| (lane, count.map(|it| it.saturating_mul(2))));
        let all_documents = Anchor::from_all_documents(segment);
        let all_documents = SummarySource::from_anchor(&all_documents);
        let (total, mut histograms) =
            find_summary(segment, &all_documents, &Vec::from_iter(doubled));
        let visit_others =
            |visit: BatchVisitor| source.visit_complement(segment.document_count(), visit);
        let other_count = subtract_documents(segment, visit_others, facets, &mut histograms);
        if facets.iter().zip(&histograms).all(|(&(lane, count), it)| it.is_sufficient(lane, count))
        {
            return (total - other_count, histograms);
        }
    }
    let mut histograms = Vec::from_iter(facets.iter().map(|(lane, _)| Histogram::new(*lane)));
    let visit_all = |visit: BatchVisitor| (source.visit_documents)(None, visit);
    (add_documents(segment, visit_all, facets, &mut histograms), histograms)
}

/// The inverse of [`add_documents`], for documents that every histogram counts.
pub(in crate::segment::columns) fn subtract_documents(
    segment: &SegmentView,
    visit_documents: impl FnOnce(BatchVisitor),
    facets: &[LaneFacet<'_>],
    histograms: &mut [Histogram],
) -> u64 {
    let facets = Vec::from_iter(facets.iter().map(|&(lane, _)| (lane, None)));
    let mut removed = Vec::from_iter(histograms.iter().map(Histogram::create_empty));
    let live_count = add_documents(segment, visit_documents, &facets, &mut removed);
    for (((lane, _), histogram), removed) in facets.iter().zip(histograms).zip(removed) {
        histogram.subtract_histogram(*lane, removed);
    }
    live_count
}

impl Summary {
    fn get_histogram(&self, lane: Lane<'_>) -> Option<&Histogram> {
        let own = self.histograms.iter().filter(|(index, ..)| *index == lane.index);
        own.map(|(.., it)| it).find(|it| it.get_bounds() == lane.bounds)
    }

    fn is_current(&self, segment: &SegmentView) -> bool {
        let changes = &segment.overlay().rows;
        self.live_set_id == segment.live.log.id
            && self.histograms.iter().all(|&(lane, stamp, _)| stamp == changes.get_lane_stamp(lane))
    }

    /// Returns the current summary, without the histograms that are cheaper to count anew.
    fn follow_updates(&self, segment: &SegmentView, source: &SummarySource<'_>) -> Option<Self> {
        let (log, size) = (&segment.overlay().rows, source.estimated_count as usize);
        let deleted = segment.live.log.list_deletes_since(self.live_set_id, size)?;
        let list_changes = |(index, stamp, histogram): &(usize, UpdateStamp, Histogram)| {
            let lane = Lane::open(segment.columns(), segment.overlay(), *index);
            let is_changed = *stamp != log.get_lane_stamp(*index);
            let changes = match is_changed {
                true => histogram.select_changes(
                    lane,
                    log.iterate_changes(*index, *stamp, size * CHANGES_PER_DOCUMENT)?,
                ),
                false => Vec::new(),
            };
            Some((lane, histogram.clone(), changes))
        };
        let lanes = Vec::from_iter(self.histograms.iter().filter_map(list_changes));
        // Of the documents that the summary counted, these may have changed.
        let changed = lanes.iter().flat_map(|(.., changes)| changes).map(|change| change.ordinal);
        let changed = Bitmap::of(changed.sorted_unstable().as_slice()).and(segment.live());
        let members = source.select_members(&changed.or(&deleted).to_vec());
        let deleted = Vec::from_iter(members.iter().copied().filter(|&it| deleted.contains(it)));
        let live_count = self.live_count - deleted.len() as u64;
        let indexes = lanes.iter().map(|(lane, ..)| lane.index).collect();
        let deleted_rows = RowMatches::from_documents(segment, deleted, indexes);
        let histograms = lanes.into_iter().map(|(lane, mut histogram, mut changes)| {
            changes.retain(|change| members.binary_search(&change.ordinal).is_ok());
            histogram.apply_changes(lane, &changes);
            let mut removed = histogram.create_empty();
            deleted_rows.count_lane(lane, None, &mut removed);
            histogram.subtract_histogram(lane, removed);
            (lane.index, log.get_lane_stamp(lane.index), histogram)
        });
        Some(Self {
            live_set_id: segment.live.log.id,
            live_count,
            histograms: histograms.collect(),
        })
    }
}
