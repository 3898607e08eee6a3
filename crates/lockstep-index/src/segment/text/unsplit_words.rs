//! The words that no document of a section has as two adjacent words.
//!
//! Every word of a query is looked up in all its splits, and hardly any has a match. The table is
//! direct-mapped and has no locks, so a frequent word costs one load.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};

use lockstep_codec::encoding::prefetch_line;

/// A table takes one byte for each document, and at most 256 KiB.
const DOCUMENTS_PER_SLOT: u32 = 8;
const MAX_SLOT_COUNT: u32 = 1 << 15;

/// Identifies a word in every section, until a scrub discards the caches. The hash has secret keys, so
/// a client cannot construct a collision.
#[derive(Clone, Copy)]
pub struct WordHash(u64);

impl WordHash {
    pub fn new(word: &str) -> Self {
        static HASHER: LazyLock<std::hash::RandomState> = LazyLock::new(Default::default);
        Self(HASHER.hash_one((crate::cache::get_cache_generation(), word)).max(1))
    }
}

pub struct UnsplitWords {
    /// A power of two.
    slot_count: u32,
    /// Zero is an empty slot.
    slots: OnceLock<Box<[AtomicU64]>>,
}

impl UnsplitWords {
    pub(super) fn new(document_count: u32) -> Self {
        let slot_count = (document_count / DOCUMENTS_PER_SLOT).clamp(1, MAX_SLOT_COUNT);
        Self { slot_count: 1 << slot_count.ilog2(), slots: OnceLock::new() }
    }

    #[inline]
    fn get_slot(&self, word: WordHash) -> Option<&AtomicU64> {
        self.slots.get()?.get(word.0 as usize & (self.slot_count as usize - 1))
    }

    #[inline]
    pub fn prefetch_word(&self, word: WordHash) {
        self.get_slot(word).inspect(|&slot| prefetch_line(std::slice::from_ref(slot), 0));
    }

    #[inline]
    pub fn contains(&self, word: WordHash) -> bool {
        self.get_slot(word).is_some_and(|slot| slot.load(Relaxed) == word.0)
    }

    /// May evict another word.
    pub fn insert(&self, word: WordHash) {
        // A store of the same value would still take the cache line from other cores.
        if !self.contains(word) {
            self.slots.get_or_init(|| (0..self.slot_count).map(|_| AtomicU64::new(0)).collect());
            self.get_slot(word).inspect(|slot| slot.store(word.0, Relaxed));
        }
    }
}
