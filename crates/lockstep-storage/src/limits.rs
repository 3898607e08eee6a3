//! The sizes at which an index changes its representation.

/// Size thresholds, which tests shrink. They never affect answers, but replicas share files only
/// if theirs are equal.
#[derive(Clone, Copy, Debug)]
pub struct StorageLimits {
    /// A larger section is a file of its own.
    pub max_heap_section_bytes: usize,
    /// Most documents in one segment.
    pub max_segment_document_count: u32,
    /// JSON in the largest segment that a task builds, which takes about twice as much heap. A
    /// larger payload becomes several segments.
    pub max_build_bytes: usize,
    /// A merge that is estimated to need more heap writes several segments, one after the other.
    pub max_merge_heap_bytes: u64,
    /// Segments with less JSON are short-lived, and are not compressed.
    pub min_compressed_bytes: usize,
}

impl Default for StorageLimits {
    fn default() -> Self {
        Self {
            max_heap_section_bytes: 1 << 20,
            max_segment_document_count: 16_000_000,
            max_build_bytes: 384 << 20,
            max_merge_heap_bytes: 1 << 30,
            min_compressed_bytes: 1 << 20,
        }
    }
}
