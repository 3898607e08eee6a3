//! Cached counts of the live documents that have some text and values.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Instant;

use croaring::Bitmap;

use super::CacheKey;
use crate::cache::{ANY_SECTION_SIZE, estimate_bitmap_bytes};
use crate::{IndexView, SegmentView};

/// A count follows at most this many deletes, and is otherwise computed anew.
const MAX_FOLLOWED_DELETE_COUNT: usize = 1 << 16;

/// The entries of one question about the segments of an index.
pub struct CountCache<'p> {
    key: CacheKey,
    paths: &'p [&'p str],
}

impl<'p> CountCache<'p> {
    /// The answer must depend only on `question`, the settings, the live documents' text, and the
    /// columns of the top-level fields of `paths`.
    pub fn new(index: &IndexView, question: impl Hash, paths: &'p [&'p str]) -> Self {
        Self { key: CacheKey::new((index.schema.hash, question)), paths }
    }

    /// Returns the result of `test`.
    pub fn test_segment(&self, segment: &SegmentView, test: impl FnOnce() -> bool) -> bool {
        self.get_counts(segment, |_| [test().into(), 0])[0] > 0
    }

    /// Returns `count` of the live documents. The counts of disjoint sets must add up.
    pub fn count_segment(
        &self,
        segment: &SegmentView,
        count: impl Fn(&Bitmap) -> [u64; 2],
    ) -> [u64; 2] {
        self.get_counts(segment, |update| match update {
            Some((counts, deleted)) => {
                let deleted_counts = count(&deleted);
                [0, 1].map(|index| counts[index] - deleted_counts[index])
            }
            None => count(segment.live()),
        })
    }

    /// Returns the result of `find`, which must depend on neither the live set nor the columns.
    pub fn find_documents(
        &self,
        segment: &SegmentView,
        find: impl FnOnce() -> Bitmap,
    ) -> Arc<Bitmap> {
        segment.columns().caches.text_bases.get_or_compute(
            segment.document_count(),
            self.key,
            || {
                let documents = find();
                let byte_count = estimate_bitmap_bytes(&documents);
                (documents.into(), byte_count)
            },
        )
    }

    /// `compute` may get earlier counts and the documents that were deleted since.
    fn get_counts(
        &self,
        segment: &SegmentView,
        compute: impl FnOnce(Option<([u64; 2], Bitmap)>) -> [u64; 2],
    ) -> [u64; 2] {
        let stamps = self.paths.iter().map(|path| segment.overlay().get_stamp(path));
        let (log, stamp) = (&segment.live.log, stamps.max().unwrap_or(0));
        let (cache, version) = (&segment.columns().caches.document_counts, (log.id, stamp));
        let update = match cache.get(&self.key).as_deref() {
            Some(&(cached_version, counts)) if cached_version == version => return counts,
            Some(&((id, cached_stamp), counts)) if cached_stamp == stamp => log
                .list_deletes_since(id, MAX_FOLLOWED_DELETE_COUNT)
                .filter(|deleted| deleted.cardinality() <= MAX_FOLLOWED_DELETE_COUNT as u64)
                .map(|deleted| (counts, deleted)),
            _ => None,
        };
        let start_time = Instant::now();
        let entry = Arc::new((version, compute(update)));
        cache.insert(ANY_SECTION_SIZE, self.key, &entry, 0, start_time.elapsed());
        entry.1
    }
}
