//! The caches of one column section. Their entries derive from its immutable bytes, or name the
//! deletes and patches that they reflect.

use std::sync::Arc;

use croaring::Bitmap;

use super::prices::NetCandidates;
use super::ranges::SpanTable;
use super::rows::{LaneFactors, LaneNumbers, RangeTableCache, RowSetCache, SummaryCache};
use super::{CacheKey, CachedSelection, CodeSet};
use crate::cache::{SectionCache, estimate_bitmap_bytes};
use crate::segment::LiveSetId;

/// A set with more than one in this many documents also gets a bitset.
const MAX_BITSET_RATIO: u64 = 32;

/// The documents that match an expensive condition in one column, deleted ones included.
pub(super) struct MatchingDocuments {
    pub bitmap: Arc<Bitmap>,
    /// Empty for a sparse set.
    bitset: Vec<u64>,
}

impl MatchingDocuments {
    pub fn new(bitmap: Arc<Bitmap>, document_count: u32) -> Self {
        let is_dense = bitmap.cardinality() * MAX_BITSET_RATIO > document_count.into();
        let bitset = is_dense.then(|| bitmap.to_bitset()).flatten();
        Self { bitmap, bitset: bitset.map_or_else(Vec::new, |bitset| bitset.as_slice().to_vec()) }
    }

    pub fn count_bytes(&self) -> usize {
        estimate_bitmap_bytes(&self.bitmap) + size_of_val(&*self.bitset)
    }

    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        if self.bitset.is_empty() {
            return self.bitmap.contains(ordinal);
        }
        self.bitset.get(ordinal as usize / 64).unwrap_or(&0) >> (ordinal % 64) & 1 == 1
    }
}

/// Identifies a set of documents for as long as the section lives. `None` stands for all.
pub(crate) type AnchorKey = Option<CacheKey>;

pub(super) struct CountTable {
    pub live_set_id: LiveSetId,
    /// By code.
    pub counts: Vec<u32>,
}

/// A `usize` in a key is the offset of a column.
#[derive(Default)]
pub(super) struct ColumnCaches {
    /// The number of documents that the section has values for.
    pub document_count: u32,
    pub code_sets: SectionCache<(usize, CacheKey), CodeSet>,
    pub matches: SectionCache<(usize, CacheKey), MatchingDocuments>,
    pub bitmaps: SectionCache<(usize, u32), Bitmap>,
    pub element_counts: SectionCache<(usize, CacheKey), [(u32, u32)]>,
    /// By the offsets of the columns of the elements and of their bounds. `None` stands for too many distinct bounds.
    pub span_tables: SectionCache<[usize; 3], Option<SpanTable>>,
    /// The hash of each value's key and its code, ascending.
    pub vocabularies: SectionCache<usize, [(u64, u32)]>,
    /// Each entry is exact for the live set and the updates that it names.
    pub document_counts: SectionCache<CacheKey, ((LiveSetId, u64), [u64; 2])>,
    /// By anchor. Each entry is exact for the live set that it names.
    pub live_counts: SectionCache<AnchorKey, (LiveSetId, u64)>,
    pub tables: SectionCache<(AnchorKey, usize), CountTable>,
    pub text_bases: SectionCache<CacheKey, Bitmap>,
    pub selections: SectionCache<CacheKey, CachedSelection>,
    pub row_sets: RowSetCache,
    pub range_tables: RangeTableCache,
    pub summaries: SummaryCache,
    /// By the hash of the net rows, and by the key of the factor rows.
    pub net_candidates: SectionCache<u128, NetCandidates>,
    pub lane_factors: SectionCache<CacheKey, Option<Arc<LaneFactors>>>,
    /// By the index of the lane.
    pub lane_numbers: SectionCache<usize, LaneNumbers>,
}

impl ColumnCaches {
    pub fn new(document_count: u32) -> Self {
        Self { document_count, ..Self::default() }
    }
}
