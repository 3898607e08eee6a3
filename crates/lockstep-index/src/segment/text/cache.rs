//! Derived forms of a section's terms, computed on first use and kept within a memory limit.
//!
//! Queries rarely repeat, but their words do. The entries describe the immutable section and
//! include deleted documents, so no change to the index invalidates them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwapOption;

use super::typos::TypoKey;
use super::{Occurrence, TermRange, UnsplitWords};
use crate::analysis::AttributeRole;
use crate::cache::SectionCache;

pub(super) struct Caches {
    /// Unique in the process, because facet count tables outlive a reindexed text section.
    pub section_id: u64,
    /// With the hash of the settings that they follow from.
    pub roles: ArcSwapOption<(blake3::Hash, Arc<[AttributeRole]>)>,
    pub typo_matches: SectionCache<TypoKey, [(TermRange, u8)]>,
    pub phrase_occurrences: SectionCache<Vec<(TermRange, u32)>, [Occurrence]>,
    pub unsplit_words: UnsplitWords,
}

impl Caches {
    pub fn new(document_count: u32) -> Self {
        static NEXT_SECTION_ID: AtomicU64 = AtomicU64::new(0);
        Self {
            section_id: NEXT_SECTION_ID.fetch_add(1, Ordering::Relaxed),
            roles: ArcSwapOption::empty(),
            typo_matches: SectionCache::default(),
            phrase_occurrences: SectionCache::default(),
            unsplit_words: UnsplitWords::new(document_count),
        }
    }
}
