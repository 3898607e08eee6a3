//! The caches of one column section. Their entries derive from its immutable bytes, or name the
//! deletes and patches that they reflect.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::{Arc, LazyLock};

use croaring::Bitmap;

use super::anchor::AnchorStore;
use super::rows::RowSetCache;
use super::{CodeSet, Column};
use crate::cache::{SectionCache, estimate_bitmap_bytes};

/// Memory requests, in bytes per document of the section.
const CODE_SET_BYTES: u64 = 2;
const DOCUMENT_SET_BYTES: u64 = 12;

/// A set with more than one in this many documents also gets a bitset.
const MAX_BITSET_RATIO: u64 = 32;

/// Identifies a condition or a set of documents. The hash has secret keys, so a client cannot
/// construct a collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CacheKey(pub(super) [u64; 2]);

impl CacheKey {
    pub fn new(identity: impl Hash) -> Self {
        static HASHERS: LazyLock<[RandomState; 2]> = LazyLock::new(Default::default);
        Self(HASHERS.each_ref().map(|hasher| hasher.hash_one(&identity)))
    }
}

/// The documents that match an expensive condition in one column, deleted ones included.
pub(super) struct MatchingDocuments {
    pub bitmap: Arc<Bitmap>,
    /// Empty for a sparse set.
    bitset: Vec<u64>,
}

impl MatchingDocuments {
    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        if self.bitset.is_empty() {
            return self.bitmap.contains(ordinal);
        }
        self.bitset.get(ordinal as usize / 64).unwrap_or(&0) >> (ordinal % 64) & 1 == 1
    }
}

/// Each key starts with the offset of a column.
#[derive(Default)]
pub(super) struct ColumnCaches {
    /// The number of documents that the section has values for.
    pub document_count: u32,
    code_sets: SectionCache<(usize, CacheKey), CodeSet, CODE_SET_BYTES>,
    matches: SectionCache<(usize, CacheKey), MatchingDocuments, DOCUMENT_SET_BYTES>,
    bitmaps: SectionCache<(usize, u32), Bitmap, DOCUMENT_SET_BYTES>,
    pub anchors: AnchorStore,
    pub row_sets: RowSetCache,
}

impl ColumnCaches {
    pub fn new(document_count: u32) -> Self {
        Self { document_count, ..Self::default() }
    }
}

impl Column<'_> {
    /// Returns the codes of the condition `key`. `resolve` returns `None` if it was canceled.
    pub fn get_cached_codes(
        &self,
        key: CacheKey,
        resolve: impl FnOnce() -> Option<CodeSet>,
    ) -> Arc<CodeSet> {
        let (caches, cache_key) = (&self.owner.caches, (self.record.offset, key));
        caches.code_sets.get(&cache_key).unwrap_or_else(|| {
            let Some(codes) = resolve() else { return Arc::default() };
            let codes = Arc::new(codes.with_key(key));
            caches.code_sets.insert(caches.document_count, cache_key, &codes, codes.count_bytes());
            codes
        })
    }

    /// Like [`Self::decode_bitmap`], through the cache.
    pub(super) fn get_bitmap(&self, index: u32) -> Arc<Bitmap> {
        let caches = &self.owner.caches;
        caches.bitmaps.get_or_compute(caches.document_count, (self.record.offset, index), || {
            let bitmap = self.decode_bitmap(index);
            let byte_count = estimate_bitmap_bytes(&bitmap);
            (Arc::new(bitmap), byte_count)
        })
    }

    pub(super) fn find_cached_matches(&self, key: CacheKey) -> Option<Arc<MatchingDocuments>> {
        self.owner.caches.matches.get(&(self.record.offset, key))
    }

    pub(super) fn cache_matches(&self, key: CacheKey, bitmap: Arc<Bitmap>) {
        let caches = &self.owner.caches;
        let is_dense =
            bitmap.cardinality() * MAX_BITSET_RATIO > self.layout().document_count.into();
        let bitset = is_dense.then(|| bitmap.to_bitset()).flatten();
        let bitset = bitset.map_or_else(Vec::new, |bitset| bitset.as_slice().to_vec());
        let byte_count = estimate_bitmap_bytes(&bitmap) + size_of_val(&*bitset);
        let matches = Arc::new(MatchingDocuments { bitmap, bitset });
        caches.matches.insert(
            caches.document_count,
            (self.record.offset, key),
            &matches,
            byte_count,
        );
    }
}
