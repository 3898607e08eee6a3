//! Visits stored documents in parallel.

use std::io;

use croaring::Bitmap;

use crate::IndexView;
use crate::parallel::map_in_parallel;

/// Documents that one thread of [`map_chunks`] reads at a time.
const READ_CHUNK_LENGTH: usize = 1024;

pub(super) fn list_live(index: &IndexView) -> Vec<Bitmap> {
    index.segments.iter().map(|segment| segment.live().clone()).collect()
}

/// Calls `map` in parallel on chunks of the ordinals of each segment.
pub(super) fn map_chunks<T: Send>(
    ordinals: &[Bitmap],
    map: impl Fn(usize, &[u32]) -> io::Result<T> + Send + Sync,
) -> io::Result<Vec<T>> {
    let ordinals = Vec::from_iter(ordinals.iter().map(Bitmap::to_vec));
    let chunks = ordinals.iter().enumerate().flat_map(|(segment_index, ordinals)| {
        ordinals.chunks(READ_CHUNK_LENGTH).map(move |ordinals| (segment_index, ordinals))
    });
    map_in_parallel(chunks.collect(), |(segment_index, ordinals)| map(segment_index, ordinals))
}
