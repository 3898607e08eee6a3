//! The matches of a text in one segment, which are found only as far as a search needs them.

use std::sync::Arc;

use croaring::Bitmap;

use super::{Anchor, CacheKey};
use crate::SegmentView;
use crate::cache::estimate_bitmap_bytes;
use crate::text::DocumentSetBuilder;

/// Receives ascending batches of ordinals.
pub type BatchVisitor<'v> = &'v mut dyn FnMut(&[u32]);

/// The part of many matches that other searches share, such as those of the frequent words.
pub struct TextBase {
    /// Equal keys denote equal sets for as long as the segment's columns live.
    pub key: CacheKey,
    /// The ascending matches that are not in the base.
    pub others: Vec<u32>,
}

impl TextBase {
    /// Returns the base `key` with the result of `list_others`, which is cached under `others_key`.
    pub fn with_cached_others(
        segment: &SegmentView,
        (key, others_key): (CacheKey, CacheKey),
        list_others: impl FnOnce() -> Vec<u32>,
    ) -> Self {
        let others = find_cached_documents(segment, others_key, || Bitmap::of(&list_others()));
        Self { key, others: others.to_vec() }
    }
}

fn find_cached_documents(
    segment: &SegmentView,
    key: CacheKey,
    find_documents: impl FnOnce() -> Bitmap,
) -> Arc<Bitmap> {
    segment.columns().caches.text_bases.get_or_compute(segment.document_count(), key, || {
        let documents = find_documents();
        let byte_count = estimate_bitmap_bytes(&documents);
        (documents.into(), byte_count)
    })
}

/// The matches include deleted documents. With `among`, a visit covers only those ascending ones.
pub trait TextMatches {
    /// Tells apart the texts of one request.
    fn get_id(&self) -> usize;

    /// This and [`Self::get_base`] read the first matches, which may take as long as reading all.
    fn estimate_count(&self) -> u64;

    /// Returns `None` if the matches are few.
    fn get_base(&self) -> Option<&TextBase>;

    fn visit_matches(&self, among: Option<&[u32]>, visit: BatchVisitor);

    fn visit_base(&self, among: Option<&[u32]>, visit: BatchVisitor);
}

impl dyn TextMatches + '_ {
    pub(crate) fn list_matches(&self, among: Option<&[u32]>) -> Vec<u32> {
        let mut ordinals = Vec::new();
        self.visit_matches(among, &mut |batch| ordinals.extend_from_slice(batch));
        ordinals
    }

    /// Returns the matches, and their base if they have one.
    pub(crate) fn find_documents(&self, segment: &SegmentView) -> (Arc<Bitmap>, Option<Anchor>) {
        let collect_bitmap = |visit_documents: &dyn Fn(BatchVisitor)| {
            let mut builder =
                DocumentSetBuilder::new(segment.document_count(), self.estimate_count());
            visit_documents(&mut |batch| builder.add_ordinals(batch));
            builder.finish()
        };
        let Some(TextBase { key, others }) = self.get_base() else {
            return (collect_bitmap(&|visit| self.visit_matches(None, visit)).into(), None);
        };
        let base = find_cached_documents(segment, *key, || {
            collect_bitmap(&|visit| self.visit_base(None, visit))
        });
        let all =
            if others.is_empty() { base.clone() } else { base.or(&Bitmap::of(others)).into() };
        (all, Some(Anchor { key: Some(*key), documents: base }))
    }
}
