//! The groups that have each value of a facet, under `distinct`.

use croaring::Bitmap;
use lockstep_index::text::radix_sort_by_key;

/// Inserting in random order into many bitmaps misses the cache each time, so groups wait in a list
/// for each value. This bounds the memory of the lists.
const MAX_PENDING_COUNT: usize = 1 << 21;

#[derive(Default)]
pub(crate) struct GroupSets {
    /// By the id of the value.
    pending: Vec<Vec<u32>>,
    pending_count: usize,
    sets: Vec<Bitmap>,
}

impl GroupSets {
    #[inline]
    pub fn add_group(&mut self, value_id: u32, group: u32) {
        self.pending.resize_with(self.pending.len().max(value_id as usize + 1), Vec::new);
        self.pending[value_id as usize].push(group);
        self.pending_count += 1;
        if self.pending_count == MAX_PENDING_COUNT {
            self.insert_pending();
        }
    }

    fn insert_pending(&mut self) {
        self.sets.resize_with(self.pending.len(), Bitmap::new);
        for (set, pending) in self.sets.iter_mut().zip(&mut self.pending) {
            radix_sort_by_key(pending, |&group| group);
            pending.dedup();
            set.add_many(&std::mem::take(pending));
        }
        self.pending_count = 0;
    }

    /// Returns the groups of each value.
    pub fn into_sets(mut self) -> Vec<Bitmap> {
        self.insert_pending();
        self.sets
    }
}
