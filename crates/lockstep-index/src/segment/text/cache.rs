//! Derived forms of a section's terms, computed on first use and kept within a memory limit.
//!
//! Queries rarely repeat, but their words do. The entries describe the immutable section and
//! include deleted documents, so no change to the index invalidates them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwapOption;
use croaring::Bitmap;

use super::typos::TypoKey;
use super::{Occurrence, TermRange};
use crate::analysis::AttributeRole;
use crate::cache::SectionCache;

/// The documents that match some combination of terms.
pub struct TermDocuments {
    /// The ids of the section and of the terms. They stay the same when the entry is evicted and
    /// computed again.
    pub key: (u64, u128),
    pub documents: Bitmap,
    /// A cached set that makes up most of `documents`, if they are not cached themselves.
    pub base: Option<Arc<TermDocuments>>,
}

pub(super) struct Caches {
    /// Unique in the process, because facet count tables outlive a reindexed text section.
    pub section_id: u64,
    /// With the hash of the settings that they follow from.
    pub roles: ArcSwapOption<(blake3::Hash, Arc<[AttributeRole]>)>,
    pub term_documents: SectionCache<u128, TermDocuments>,
    pub typo_matches: SectionCache<TypoKey, [(TermRange, u8)]>,
    pub phrase_occurrences: SectionCache<Vec<(TermRange, u32)>, [Occurrence]>,
}

impl Caches {
    pub fn new() -> Self {
        static NEXT_SECTION_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            section_id: NEXT_SECTION_ID.fetch_add(1, Ordering::Relaxed),
            roles: ArcSwapOption::empty(),
            term_documents: SectionCache::default(),
            typo_matches: SectionCache::default(),
            phrase_occurrences: SectionCache::default(),
        }
    }
}
