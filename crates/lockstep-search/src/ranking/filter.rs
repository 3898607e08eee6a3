//! The documents of a segment that a scan may return.

use croaring::Bitmap;
use lockstep_codec::marks::{mark_set_bits, retain_marked};
use lockstep_index::SegmentView;
use lockstep_index::filter::{SegmentFilter, SplitFilter};

use super::union::{Run, Scratch, Union};

#[derive(Clone, Copy)]
pub(super) struct DocumentFilter<'f> {
    /// Live documents, if the filter has a selective part.
    pub selected: Option<&'f Bitmap>,
    /// The live set, if there is no selective part and the segment has deletes.
    live_words: Option<&'f [u64]>,
    deferred: Option<&'f SegmentFilter<'f>>,
    /// An upper bound, which is exact without deferred conditions.
    pub document_count: u64,
    pub segment_length: u32,
}

impl<'f> DocumentFilter<'f> {
    /// The live documents that pass `filter`.
    pub fn new(view: &'f SegmentView, filter: Option<&'f SplitFilter<'f>>) -> Self {
        let live_count = u64::from(view.live_count());
        let documents =
            filter.map(|filter| &*filter.documents).filter(|&it| !std::ptr::eq(it, view.live()));
        let document_count = documents.map_or(live_count, Bitmap::cardinality);
        let selected = documents.filter(|_| document_count < live_count);
        let needs_live_set = selected.is_none() && view.live_count() < view.document_count();
        Self {
            selected,
            live_words: needs_live_set.then(|| view.get_live_bitset().as_slice()),
            deferred: filter.and_then(|filter| filter.deferred.as_ref()),
            document_count,
            segment_length: view.document_count(),
        }
    }

    /// Accepts deleted documents too.
    pub fn accept_all(view: &SegmentView) -> Self {
        let segment_length = view.document_count();
        Self {
            selected: None,
            live_words: None,
            deferred: None,
            document_count: segment_length.into(),
            segment_length,
        }
    }

    /// The number of the segment's documents that the filter rejects, if it is known.
    pub fn count_rejected(&self) -> Option<u64> {
        self.deferred.is_none().then(|| u64::from(self.segment_length) - self.document_count)
    }

    pub fn get_selected_run(&self) -> Option<Run<'f>> {
        self.selected.map(|documents| Run::Roaring(documents, self.document_count as u32))
    }

    /// Removes the ascending `ordinals` that do not pass.
    pub fn retain_matches(&self, ordinals: &mut Vec<u32>, scratch: &mut Scratch) {
        if let Some(run) = self.get_selected_run().filter(|_| !ordinals.is_empty()) {
            Union::from_run(run).retain_members(true, ordinals, scratch);
        }
        self.retain_remaining(ordinals, scratch);
    }

    /// Applies everything except [`Self::get_selected_run`].
    pub fn retain_remaining(&self, ordinals: &mut Vec<u32>, scratch: &mut Scratch) {
        if let Some(words) = self.live_words {
            scratch.clear_marks(ordinals.len());
            mark_set_bits((words, 0), ordinals, &mut scratch.marks, 1);
            retain_marked(ordinals, &scratch.marks, true);
        }
        if let Some(conditions) = self.deferred.filter(|_| !ordinals.is_empty()) {
            conditions.retain_matches(ordinals);
        }
    }

    /// The members of `documents` that pass the filter.
    pub fn select_documents(&self, view: &SegmentView, documents: &Bitmap) -> Bitmap {
        let documents = documents.and(self.selected.unwrap_or(view.live()));
        match self.deferred {
            Some(conditions) => conditions.select_documents(&documents),
            None => documents,
        }
    }
}
