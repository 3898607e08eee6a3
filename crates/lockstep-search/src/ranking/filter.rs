//! The documents of a segment that a scan may return.

use std::ops::Range;

use croaring::Bitmap;
use lockstep_codec::bitsets::contains_bit;
use lockstep_codec::sorted_arrays::{mark_members, retain_values};
use lockstep_index::SegmentView;
use lockstep_index::filter::{SegmentFilter, SplitFilter};

/// Testing one document against a bitmap costs about as much as reading and comparing this many.
const TEST_COST: u64 = 24;

#[derive(Clone, Copy)]
pub(super) struct DocumentFilter<'f> {
    /// Live documents, if the filter has a selective part.
    pub selected: Option<&'f Bitmap>,
    /// The live set, if there is no selective part and the segment has deletes.
    live_words: Option<&'f [u64]>,
    deferred: Option<&'f SegmentFilter<'f>>,
    /// An upper bound, which is exact without deferred conditions.
    pub document_count: u64,
    segment_length: u32,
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

    /// Removes the ascending `ordinals` that are not in [`Self::selected`].
    pub fn retain_selected(&self, ordinals: &mut Vec<u32>) {
        let (Some(selected), Some(&first), Some(&last)) =
            (self.selected, ordinals.first(), ordinals.last())
        else {
            return;
        };
        let member_count =
            self.document_count * u64::from(last - first) / u64::from(self.segment_length);
        if member_count + 4 * TEST_COST > ordinals.len() as u64 * TEST_COST {
            return retain_values(ordinals, |_, ordinal| selected.contains(ordinal));
        }
        let (mut members, mut marks) = (Vec::new(), vec![0; ordinals.len()]);
        read_bitmap(selected, first..last + 1, &mut members);
        mark_members(ordinals, &members, &mut marks, 1);
        retain_values(ordinals, |index, _| marks[index] != 0);
    }

    /// Applies everything that [`Self::retain_selected`] does not.
    pub fn retain_remaining(&self, ordinals: &mut Vec<u32>) {
        if let Some(words) = self.live_words {
            retain_values(ordinals, |_, ordinal| contains_bit(words, ordinal));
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

/// Replaces `output` by the members of `bitmap` in `range`.
pub(super) fn read_bitmap(bitmap: &Bitmap, range: Range<u32>, output: &mut Vec<u32>) {
    output.clear();
    output.resize(bitmap.range_cardinality(range.clone()) as usize, 0);
    let mut cursor = bitmap.cursor();
    cursor.reset_at_or_after(range.start);
    let length = cursor.read_many(output);
    output.truncate(length);
}
