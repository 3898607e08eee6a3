//! Reads and filters bitmaps a batch of ordinals at a time.

use croaring::Bitmap;
use lockstep_codec::bitsets::set_bits;

use super::BATCH_SIZE;

/// About this many ordinals are decoded at once.
const MAX_DECODED_ORDINALS: u64 = 1 << 15;

/// Calls `visit` with ascending parts of the ordinals of `bitmap` that fit the level 2 cache.
#[inline]
pub fn visit_windows(bitmap: &Bitmap, mut visit: impl FnMut(&mut [u32])) {
    // Unlike a cursor, `to_vec` is vectorized.
    let (count, end) = (bitmap.cardinality(), u64::from(bitmap.maximum().unwrap_or(0)) + 1);
    if count <= MAX_DECODED_ORDINALS {
        return visit(&mut bitmap.to_vec());
    }
    let width = (end * MAX_DECODED_ORDINALS / count).next_multiple_of(1 << 16);
    for start in (0..end).step_by(width as usize) {
        let window = Bitmap::from_range(start as u32..=(end.min(start + width) - 1) as u32);
        visit(&mut bitmap.and(&window).to_vec());
    }
}

/// Calls `visit` with ascending batches of the ordinals of `bitmap`.
#[inline]
pub(crate) fn visit_batches(bitmap: &Bitmap, mut visit: impl FnMut(&mut [u32])) {
    visit_windows(bitmap, |ordinals| ordinals.chunks_mut(BATCH_SIZE).for_each(&mut visit));
}

/// Returns the members of `documents` that `retain` moves to the front of their batch.
pub(crate) fn filter_bitmap(documents: &Bitmap, retain: impl Fn(&mut [u32]) -> usize) -> Bitmap {
    let mut matches = Bitmap::new();
    visit_batches(documents, |batch| {
        let length = retain(batch);
        matches.add_many(&batch[..length]);
    });
    matches
}

/// Moves the ordinals that satisfy `predicate` to the front and returns their count.
#[inline]
pub(crate) fn compact_ordinals(
    ordinals: &mut [u32],
    mut predicate: impl FnMut(u32) -> bool,
) -> usize {
    let mut length = 0;
    for index in 0..ordinals.len() {
        let ordinal = ordinals[index];
        ordinals[length] = ordinal;
        length += usize::from(predicate(ordinal));
    }
    length
}

/// Returns `documents` as a bitset of `document_count` bits.
pub(super) fn create_bitset(documents: &Bitmap, document_count: u32) -> Vec<u64> {
    let mut words = vec![0; document_count.div_ceil(64) as usize];
    visit_batches(documents, |batch| set_bits(&mut words, 0, batch));
    words
}
