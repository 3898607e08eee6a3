//! The input of the section builders.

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

    /// Estimates how many documents have `size_bytes` of JSON. The result is at least 1.
    fn estimate_document_count(&self, size_bytes: usize) -> u32 {
        let ordinals = (0..self.document_count()).step_by(self.document_count() as usize / 256 + 7);
        let buffers = &mut ReadBuffers::default();
        let sample_bytes: usize =
            ordinals.clone().map(|ordinal| self.read_document(ordinal, buffers).len()).sum();
        (size_bytes * ordinals.len() / sample_bytes.max(1)).clamp(1, 1 << 30) as u32
    }
}
