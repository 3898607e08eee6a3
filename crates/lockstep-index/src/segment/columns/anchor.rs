//! Precomputed facet counts of large postings.
//!
//! An *anchor* is an immutable set of ordinals, such as the documents that contain a frequent word.
//! The number of its live documents, and their count for each code of a column, are computed on
//! first use. A later version of the segment subtracts only the documents deleted since.

use std::sync::Arc;
use std::time::Instant;

use croaring::Bitmap;

use super::column_cache::{AnchorKey, CountTable};
use crate::SegmentView;
use crate::segment::LiveSetId;

/// Counting this many documents anew costs about as much as reading one ordinal of the delete log.
const DOCUMENTS_PER_LOGGED_ORDINAL: u64 = 2;

/// Smaller sets are quick to count, and rarely repeat.
const MIN_MEMBER_COUNT: u64 = 512;
const MAX_DOCUMENTS_PER_MEMBER: u64 = 1024;

/// Counts documents by the codes that they have in a segment's own columns.
pub(super) trait CodeCounter {
    /// Identifies the counts in the segment's cache.
    fn get_id(&self) -> usize;

    fn count_codes(&self) -> usize;

    /// Returns the counts of all documents, deleted ones included, if they are stored.
    fn count_all_documents(&self) -> Option<Vec<u32>>;

    /// Adds `delta` to the count of each code of `documents`.
    fn adjust_counts(&self, documents: &Bitmap, delta: i32, counts: &mut [u32]);
}

/// A set of ordinals that is likely to be mostly contained in the candidates.
#[derive(Clone)]
pub(crate) struct Anchor {
    pub key: AnchorKey,
    pub documents: Arc<Bitmap>,
}

impl Anchor {
    pub fn from_all_documents(segment: &SegmentView) -> Self {
        let documents = Arc::new(Bitmap::from_range(0..segment.document_count()));
        Self { key: None, documents }
    }

    /// Whether its counts are worth keeping.
    pub(super) fn is_large(&self, segment: &SegmentView) -> bool {
        let min_count = u64::from(segment.document_count()) / MAX_DOCUMENTS_PER_MEMBER;
        self.documents.cardinality() >= min_count.max(MIN_MEMBER_COUNT)
    }

    /// Returns the documents of the anchor that were deleted since the live set `id`, unless they
    /// are unknown or counting anew is cheaper.
    fn list_deletes_since(&self, segment: &SegmentView, id: LiveSetId) -> Option<Bitmap> {
        let max_cost = self.documents.cardinality() / DOCUMENTS_PER_LOGGED_ORDINAL;
        Some(segment.live.log.list_deletes_since(id, max_cost as usize)?.and(&self.documents))
    }

    pub(super) fn count_live_documents(&self, segment: &SegmentView) -> u64 {
        if self.key.is_none() {
            return segment.live_count().into();
        } else if segment.live_count() == segment.document_count() {
            return self.documents.cardinality();
        } else if !self.is_large(segment) {
            return self.documents.andnot_cardinality(segment.get_deleted());
        }
        let (cache, current_id) = (&segment.columns().caches.live_counts, segment.live.log.id);
        let updated_count = match cache.get(&self.key).as_deref() {
            Some(&(id, count)) if id == current_id => return count,
            Some(&(id, count)) => {
                self.list_deletes_since(segment, id).map(|deleted| count - deleted.cardinality())
            }
            None => None,
        };
        let start_time = Instant::now();
        let count = updated_count.unwrap_or_else(|| self.documents.and_cardinality(segment.live()));
        cache.insert(
            segment.document_count(),
            self.key,
            &Arc::new((current_id, count)),
            0,
            start_time.elapsed(),
        );
        count
    }

    /// Returns the counts of the anchor's live documents. `counter` reads the columns of `segment`.
    pub(super) fn get_table(
        &self,
        segment: &SegmentView,
        counter: &impl CodeCounter,
    ) -> Arc<CountTable> {
        let (cache, key) = (&segment.columns().caches.tables, (self.key, counter.get_id()));
        let live_set_id = segment.live.log.id;
        let update = match cache.get(&key) {
            Some(table) if table.live_set_id == live_set_id => return table,
            Some(table) => (self.list_deletes_since(segment, table.live_set_id))
                .map(|deleted| (table.counts.clone(), deleted)),
            None => None,
        };
        let start_time = Instant::now();
        let update = update.or_else(|| {
            let counts = self.key.is_none().then(|| counter.count_all_documents())??;
            Some((counts, segment.get_deleted().clone()))
        });
        let (counts, delta, documents) = match update {
            Some((counts, deleted)) => (counts, -1, deleted),
            None => (vec![0; counter.count_codes()], 1, self.documents.and(segment.live())),
        };
        let mut table = CountTable { live_set_id, counts };
        counter.adjust_counts(&documents, delta, &mut table.counts);
        let table = Arc::new(table);
        cache.insert(
            segment.document_count(),
            key,
            &table,
            size_of_val(&*table.counts),
            start_time.elapsed(),
        );
        table
    }
}
