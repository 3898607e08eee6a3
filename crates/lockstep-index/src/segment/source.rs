//! The input of the section builders.

use super::SegmentView;
use crate::OrdinalMap;
use crate::payload::RecordConverter;

/// Buffers that a `DocumentSource` reuses from one read to the next.
#[derive(Default)]
pub(crate) struct ReadBuffers {
    pub converter: RecordConverter,
    /// The combination of the payload documents that have one id.
    pub combined: String,
    pub stored: String,
}

/// The documents of a segment to build, in ascending order of sequence. Each builder reads them
/// by itself, so that no copy of all documents is held in memory.
pub(crate) trait DocumentSource: Sync {
    fn document_count(&self) -> u32;

    fn get_sequence(&self, ordinal: u32) -> u64;

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str;

    /// Appends the versions to store beside the JSON, which `SegmentView::get_versions` returns.
    fn append_versions(&self, _ordinal: u32, _buffers: &mut ReadBuffers, _output: &mut Vec<u8>) {}

    /// Returns the segment and the ordinal of the document that `ordinal` replaces, which only saves
    /// time. `ordinal` may be out of bounds.
    fn find_replaced(&self, _ordinal: u32) -> Option<(&SegmentView, u32)> {
        None
    }

    /// Estimates how many documents have `size_bytes` of JSON. The result is at least 1.
    fn estimate_document_count(&self, size_bytes: usize) -> u32 {
        let ordinals = (0..self.document_count()).step_by(self.document_count() as usize / 256 + 7);
        let buffers = &mut ReadBuffers::default();
        let sample_bytes: usize =
            ordinals.clone().map(|ordinal| self.read_document(ordinal, buffers).len()).sum();
        (size_bytes.saturating_mul(ordinals.len()) / sample_bytes.max(1)).clamp(1, 1 << 30) as u32
    }
}

/// Live documents of several segments, by ascending sequence.
pub(crate) struct MergeSource<'a> {
    pub inputs: &'a [SegmentView],
    pub map: OrdinalMap,
}

impl<'a> MergeSource<'a> {
    pub fn new(inputs: &'a [SegmentView]) -> Self {
        let list_documents = |input: &'a SegmentView| {
            let documents =
                input.live().iter().map(|ordinal| (input.get_sequence(ordinal), ordinal));
            (input.document_count(), documents)
        };
        Self { inputs, map: OrdinalMap::new(inputs.iter().map(list_documents)) }
    }

    /// Every document of one segment, deleted or not.
    pub fn with_deleted_documents(input: &'a SegmentView) -> Self {
        let documents = (0..input.document_count()).map(|ordinal| (0, ordinal));
        let map = OrdinalMap::new([(input.document_count(), documents)].into_iter());
        Self { inputs: std::slice::from_ref(input), map }
    }

    #[inline]
    pub fn locate_document(&self, ordinal: u32) -> (&'a SegmentView, u32) {
        let (input_index, input_ordinal) = self.map.get_source(ordinal);
        (&self.inputs[input_index], input_ordinal)
    }
}

impl DocumentSource for MergeSource<'_> {
    fn document_count(&self) -> u32 {
        self.map.document_count()
    }

    fn get_sequence(&self, ordinal: u32) -> u64 {
        let (input, input_ordinal) = self.locate_document(ordinal);
        input.get_sequence(input_ordinal)
    }

    fn read_document<'a>(&'a self, ordinal: u32, buffers: &'a mut ReadBuffers) -> &'a str {
        let (input, input_ordinal) = self.locate_document(ordinal);
        input.load_document(input_ordinal, &mut buffers.stored);
        &buffers.stored
    }

    fn append_versions(&self, ordinal: u32, _buffers: &mut ReadBuffers, output: &mut Vec<u8>) {
        let (input, input_ordinal) = self.locate_document(ordinal);
        output.extend_from_slice(input.get_versions(input_ordinal));
    }
}
