//! The histograms of the large sets that searches repeat, such as the matches of a frequent word.
//!
//! They take a few kilobytes where the rows would take megabytes, and follow updates through the
//! logs of changes and deletes.

use std::sync::Arc;
use std::time::Duration;

use croaring::Bitmap;

use super::{Histogram, Lane, LaneSet, RowMatches, UpdateStamp};
use crate::SegmentView;
use crate::cache::SectionCache;
use crate::columns::{Anchor, AnchorKey, visit_windows};
use crate::segment::LiveSetId;

/// What a hit saves for each document of the set.
const SAVED_NANOS_PER_DOCUMENT: u64 = 5;
/// Counting a document anew costs as much as reading this many logged changes.
const CHANGES_PER_DOCUMENT: usize = 3;
/// A set with more of the live documents than this is counted by subtracting the others.
const MIN_COMPLEMENTED_FRACTION: f64 = 0.6;

/// A lane, and the number of its first sort keys that need exact counts, unless all do.
pub(in crate::segment::columns) type LaneFacet<'a> = (Lane<'a>, Option<usize>);

pub(in crate::segment::columns) type SummaryCache = SectionCache<AnchorKey, Summary>;

pub(in crate::segment::columns) struct Summary {
    live_set_id: LiveSetId,
    /// With the index and the stamp of each one's lane.
    histograms: Vec<(usize, UpdateStamp, Histogram)>,
}

/// Adds the live ones of `documents` to the histogram of each of `facets`, in one pass.
pub(in crate::segment::columns) fn add_documents(
    segment: &SegmentView,
    documents: &Bitmap,
    facets: &[LaneFacet<'_>],
    histograms: &mut [Histogram],
) {
    let lanes = (LaneSet::default(), facets.iter().map(|(lane, _)| lane.index).collect());
    visit_windows(documents, |ordinals| {
        let mut rows = RowMatches::default();
        rows.add_documents(segment, ordinals, lanes, |_, _| {});
        for (&(lane, key_count), histogram) in facets.iter().zip(&mut *histograms) {
            rows.count_lane(lane, key_count, histogram);
        }
    });
}

/// Returns the histogram of the live documents of `anchor` for each of `facets`.
pub(in crate::segment::columns) fn find_summary(
    segment: &SegmentView,
    anchor: &Anchor,
    facets: &[LaneFacet<'_>],
) -> Vec<Histogram> {
    let cache = &segment.columns().caches.summaries;
    let cached = cache.get(&anchor.key);
    let updated = match &cached {
        Some(summary) if summary.is_current(segment) => None,
        Some(summary) => Some(summary.follow_updates(segment, anchor)),
        None => Some(Summary { live_set_id: segment.live.log.id, histograms: Vec::new() }),
    };
    let current = updated.as_ref().or(cached.as_deref()).expect("a summary is cached or new");
    let missing = Vec::from_iter(facets.iter().filter(|&&(lane, key_count)| {
        !current.get_histogram(lane).is_some_and(|it| it.is_sufficient(lane, key_count))
    }));
    let list_histograms = |summary: &Summary| {
        Vec::from_iter(facets.iter().filter_map(|(lane, _)| summary.get_histogram(*lane).cloned()))
    };
    if missing.is_empty() && updated.is_none() {
        return list_histograms(current);
    }
    // The spare keys outlast the update or the deletion of some documents.
    let add_margin = |count: usize| count.saturating_add(count / 8 + 4);
    let missing =
        Vec::from_iter(missing.iter().map(|(lane, count)| (*lane, count.map(add_margin))));
    let mut histograms = current.histograms.clone();
    histograms.retain(|(index, ..)| missing.iter().all(|(lane, _)| lane.index != *index));
    for ((lane, _), histogram) in missing.iter().zip(count_anchor(segment, anchor, &missing)) {
        histograms.push((lane.index, segment.overlay().rows.get_lane_stamp(lane.index), histogram));
    }
    let byte_count = histograms.iter().map(|(.., histogram)| histogram.count_bytes()).sum();
    let summary = Arc::new(Summary { live_set_id: segment.live.log.id, histograms });
    let saved_time =
        Duration::from_nanos(anchor.documents.cardinality() * SAVED_NANOS_PER_DOCUMENT);
    cache.insert(segment.document_count(), anchor.key, &summary, byte_count, saved_time);
    list_histograms(&summary)
}

fn count_anchor(
    segment: &SegmentView,
    anchor: &Anchor,
    facets: &[LaneFacet<'_>],
) -> Vec<Histogram> {
    let fraction = anchor.documents.cardinality() as f64 / f64::from(segment.document_count());
    if facets.is_empty() {
        return Vec::new();
    } else if fraction > MIN_COMPLEMENTED_FRACTION && anchor.key != AnchorKey::AllDocuments {
        let doubled =
            facets.iter().map(|&(lane, count)| (lane, count.map(|it| it.saturating_mul(2))));
        let all_documents = Anchor::from_all_documents(segment);
        let mut histograms = find_summary(segment, &all_documents, &Vec::from_iter(doubled));
        let others = all_documents.documents.andnot(&anchor.documents);
        subtract_documents(segment, &others, facets, &mut histograms);
        if facets.iter().zip(&histograms).all(|(&(lane, count), it)| it.is_sufficient(lane, count))
        {
            return histograms;
        }
    }
    let mut histograms = vec![Histogram::default(); facets.len()];
    add_documents(segment, &anchor.documents, facets, &mut histograms);
    histograms
}

/// Subtracts the live ones of `documents`, which every histogram counts.
pub(in crate::segment::columns) fn subtract_documents(
    segment: &SegmentView,
    documents: &Bitmap,
    facets: &[LaneFacet<'_>],
    histograms: &mut [Histogram],
) {
    let facets = Vec::from_iter(facets.iter().map(|&(lane, _)| (lane, None)));
    let mut removed = Vec::from_iter(histograms.iter().map(Histogram::create_empty));
    add_documents(segment, documents, &facets, &mut removed);
    for (((lane, _), histogram), removed) in facets.iter().zip(histograms).zip(removed) {
        histogram.subtract_histogram(*lane, removed);
    }
}

impl Summary {
    fn get_histogram(&self, lane: Lane<'_>) -> Option<&Histogram> {
        self.histograms.iter().find(|(index, ..)| *index == lane.index).map(|(.., it)| it)
    }

    fn is_current(&self, segment: &SegmentView) -> bool {
        let changes = &segment.overlay().rows;
        self.live_set_id == segment.live.log.id
            && self.histograms.iter().all(|&(lane, stamp, _)| stamp == changes.get_lane_stamp(lane))
    }

    /// Returns the current histograms, without those that are cheaper to count anew.
    fn follow_updates(&self, segment: &SegmentView, anchor: &Anchor) -> Self {
        let mut summary = Self { live_set_id: segment.live.log.id, histograms: Vec::new() };
        let Some(deleted) = anchor.list_deletes_since(segment, self.live_set_id) else {
            return summary;
        };
        let lanes = self.histograms.iter().map(|&(index, ..)| index).collect();
        let deleted_rows = RowMatches::from_documents(segment, deleted.to_vec(), lanes);
        let is_counted = |ordinal| {
            anchor.documents.contains(ordinal)
                && (segment.live().contains(ordinal) || deleted.contains(ordinal))
        };
        let max_change_count = anchor.documents.cardinality() as usize * CHANGES_PER_DOCUMENT;
        let log = &segment.overlay().rows;
        for &(index, stamp, ref histogram) in &self.histograms {
            let lane = Lane::open(segment.columns(), segment.overlay(), index);
            let (mut histogram, mut removed) = (histogram.clone(), histogram.create_empty());
            if stamp != log.get_lane_stamp(index) {
                let Some(changes) = log.iterate_changes(index, stamp, max_change_count) else {
                    continue;
                };
                histogram.apply_changes(lane, changes, is_counted);
            }
            deleted_rows.count_lane(lane, None, &mut removed);
            histogram.subtract_histogram(lane, removed);
            summary.histograms.push((index, log.get_lane_stamp(index), histogram));
        }
        summary
    }
}
