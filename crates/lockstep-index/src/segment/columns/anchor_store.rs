//! The cached counts of anchors.

use super::CacheKey;
use crate::cache::SectionCache;
use crate::segment::LiveSetId;

/// Equal keys must denote equal sets for as long as the segment's columns live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AnchorKey {
    AllDocuments,
    Terms { section_id: u64, terms: u128 },
    Hash(CacheKey),
}

/// Each entry is exact for the live set that it names.
#[derive(Default)]
pub(super) struct AnchorStore {
    pub live_counts: SectionCache<AnchorKey, (LiveSetId, u64)>,
    /// By anchor and column offset.
    pub tables: SectionCache<(AnchorKey, usize), CountTable>,
}

pub(super) struct CountTable {
    pub live_set_id: LiveSetId,
    /// By code.
    pub counts: Vec<u32>,
}
