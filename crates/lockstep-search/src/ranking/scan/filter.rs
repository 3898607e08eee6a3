//! The documents of a segment that a scan may return.

use croaring::Bitmap;
use lockstep_codec::marks::{mark_set_bits, retain_marked};
use lockstep_index::SegmentView;
use lockstep_index::filter::{SegmentFilter, Selection, SplitFilter};

use super::union::{Run, Scratch, Union};

#[derive(Clone, Copy)]
pub(crate) struct DocumentFilter<'f> {
    /// The documents that the filter's selective part accepts, if it has one.
    pub selected: Option<Run<'f>>,
    /// The live set, if the other parts may accept deleted documents.
    live_words: Option<&'f [u64]>,
    deferred: Option<&'f SegmentFilter<'f>>,
    /// An upper bound.
    pub document_count: u64,
    pub segment_length: u32,
}

impl<'f> DocumentFilter<'f> {
    /// The live documents that pass `filter`.
    pub fn new(view: &'f SegmentView, filter: Option<&'f SplitFilter<'f>>) -> Self {
        let live_count = u64::from(view.live_count());
        let selected = filter.and_then(|filter| match &filter.documents {
            Selection::Bitmap(documents) if std::ptr::eq(&**documents, view.live()) => None,
            Selection::Bitmap(documents) => {
                Some(Run::Roaring(documents, documents.cardinality() as u32))
                    .filter(|run| run.count_documents() < live_count)
            }
            Selection::Ordinals(ordinals) => Some(Run::Array(ordinals)),
            Selection::Posting(posting) => Some(Run::Posting(posting)),
        });
        let document_count = selected.map_or(live_count, Run::count_documents).min(live_count);
        let needs_live_set = !matches!(selected, Some(Run::Roaring(..)))
            && view.live_count() < view.document_count();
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
        let is_exact =
            self.deferred.is_none() && (self.selected.is_none() || self.live_words.is_none());
        is_exact.then(|| u64::from(self.segment_length) - self.document_count)
    }

    /// Removes the ascending `ordinals` that do not pass.
    pub fn retain_matches(&self, ordinals: &mut Vec<u32>, scratch: &mut Scratch) {
        if let Some(run) = self.selected.filter(|_| !ordinals.is_empty()) {
            Union::from_run(run).retain_members(true, ordinals, scratch);
        }
        self.retain_remaining(ordinals, scratch);
    }

    /// Applies everything except [`Self::selected`].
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
        let documents = match self.selected {
            None => documents.and(view.live()),
            Some(Run::Roaring(selected, _)) => documents.and(selected),
            Some(run) => {
                let mut ordinals = Vec::new();
                run.append_ordinals(0..self.segment_length, &mut ordinals);
                Bitmap::of(&ordinals).and(documents).and(view.live())
            }
        };
        match self.deferred {
            Some(conditions) => conditions.select_documents(&documents),
            None => documents,
        }
    }
}
