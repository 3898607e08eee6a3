//! Precomputed facet counts of large postings.
//!
//! An *anchor* is an immutable set of ordinals, such as the documents that contain a frequent word.
//! A [`Snapshot`] is an anchor minus the documents that were deleted when it was taken, with a
//! table of counts for each column that was asked for. Snapshots are built on first use and are
//! exact for any version of the segment, because callers correct them by the difference.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use croaring::Bitmap;

use super::Column;
use crate::SegmentView;
use crate::cache::{SectionCache, estimate_bitmap_bytes};
use crate::text::TermRange;

/// Memory requests, in bytes per document of the segment.
const SNAPSHOT_BYTES: u64 = 4;
const TABLE_BYTES: u64 = 20;

/// Equal keys must denote equal sets for as long as the segment's columns live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AnchorKey {
    AllDocuments,
    Terms { section_id: u64, terms: TermRange },
    Posting { column_index: usize, code: u32 },
}

/// A set of ordinals that is likely to be mostly contained in the candidates.
pub struct CountAnchor<'a> {
    pub key: AnchorKey,
    pub documents: &'a Bitmap,
}

#[derive(Default)]
pub(super) struct AnchorStore {
    snapshots: SectionCache<AnchorKey, Snapshot, SNAPSHOT_BYTES>,
    /// The count of each code, by snapshot id and column index.
    tables: SectionCache<(u64, usize), [u32], TABLE_BYTES>,
    next_snapshot_id: AtomicU64,
}

pub(super) struct Snapshot {
    id: u64,
    /// The documents of the anchor that the tables do not count.
    pub excluded: Bitmap,
    /// The segment's live count when the snapshot was taken.
    live_count: u32,
    /// The estimated number of corrections that later deletes have caused so far.
    correction_count: AtomicUsize,
}

impl AnchorStore {
    /// Replaces a snapshot once its corrections have cost as much as a new one does.
    pub fn get_snapshot(&self, segment: &SegmentView, anchor: &CountAnchor<'_>) -> Arc<Snapshot> {
        let (anchor_size, document_count) =
            (anchor.documents.cardinality() as usize, segment.document_count() as usize);
        if let Some(snapshot) = self.snapshots.get(&anchor.key) {
            let deleted_count = snapshot.live_count.abs_diff(segment.live_count()) as usize;
            let correction_count = anchor_size * deleted_count / document_count;
            if snapshot.correction_count.fetch_add(correction_count, Relaxed) < anchor_size {
                return snapshot;
            }
        }
        let mut excluded = anchor.documents.andnot(segment.live());
        excluded.shrink_to_fit();
        let byte_count = estimate_bitmap_bytes(&excluded);
        let snapshot = Arc::new(Snapshot {
            id: self.next_snapshot_id.fetch_add(1, Relaxed),
            excluded,
            live_count: segment.live_count(),
            correction_count: AtomicUsize::new(0),
        });
        self.snapshots.insert(segment.document_count(), anchor.key, &snapshot, byte_count);
        snapshot
    }

    pub fn get_table(
        &self,
        anchor: &CountAnchor<'_>,
        snapshot: &Snapshot,
        column: &Column,
    ) -> Arc<[u32]> {
        if let Some(table) = self.tables.get(&(snapshot.id, column.index)) {
            return table;
        }
        let mut counts = vec![0; column.get_code_count() as usize];
        if anchor.key == AnchorKey::AllDocuments {
            for (count, code) in counts.iter_mut().zip(0..) {
                *count = column.count_postings(code..code + 1) as u32;
            }
        } else {
            column.adjust_counts(anchor.documents, 1, &mut counts);
        }
        column.adjust_counts(&snapshot.excluded, -1, &mut counts);
        let table: Arc<[u32]> = counts.into();
        self.tables.insert(column.layout.document_count, (snapshot.id, column.index), &table, 0);
        table
    }
}
