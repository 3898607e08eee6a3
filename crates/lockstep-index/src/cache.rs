//! Caches of values derived from one immutable section, under one memory limit for the process.
//!
//! A cache belongs to its section and is dropped with it. It requests a number of bytes per
//! document. If the requests exceed the limit, all are scaled down by the same factor.

use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use croaring::{Bitmap, Portable};
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};

/// In a smaller section, computing an entry is about as fast as caching it.
const MIN_DOCUMENT_COUNT: u32 = 2048;

/// Frequent words do not become fewer in a smaller section, so it gets the limit of this size.
const MIN_BUDGETED_DOCUMENT_COUNT: u32 = 100_000;

/// The approximate size of a key and its bookkeeping.
const ENTRY_OVERHEAD_BYTES: u64 = 192;
/// The size of a roaring container's header, key and pointer.
const CONTAINER_OVERHEAD_BYTES: usize = 48;

/// An eighth of 1 GiB is left for the allocator's rounding to size classes.
static PROCESS_BUDGET: MemoryBudget = MemoryBudget::new(896 << 20);

struct MemoryBudget {
    limit_bytes: u64,
    requested_bytes: AtomicU64,
    used_bytes: AtomicU64,
}

impl MemoryBudget {
    const fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, requested_bytes: AtomicU64::new(0), used_bytes: AtomicU64::new(0) }
    }
}

#[derive(Clone)]
struct ByteWeighter;

impl<Key, Value> Weighter<Key, (Value, usize)> for ByteWeighter {
    fn weight(&self, _: &Key, (_, byte_count): &(Value, usize)) -> u64 {
        *byte_count as u64 + ENTRY_OVERHEAD_BYTES
    }
}

struct BudgetedCache<Key, Value: ?Sized> {
    entries: quick_cache::sync::Cache<Key, (Arc<Value>, usize), ByteWeighter>,
    budget: &'static MemoryBudget,
    requested_bytes: u64,
    /// The part of the budget's `used_bytes` that belongs to `entries`.
    used_bytes: Mutex<u64>,
}

impl<Key: Hash + Eq, Value: ?Sized> BudgetedCache<Key, Value> {
    fn new(budget: &'static MemoryBudget, requested_bytes: u64) -> Self {
        budget.requested_bytes.fetch_add(requested_bytes, Relaxed);
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(requested_bytes)
            .estimated_items_capacity((requested_bytes / ENTRY_OVERHEAD_BYTES / 4) as usize + 1)
            .build();
        let entries = quick_cache::sync::Cache::with_options(
            options.expect("both capacities are set"),
            ByteWeighter,
            Default::default(),
            Default::default(),
        );
        Self { entries, budget, requested_bytes, used_bytes: Mutex::new(0) }
    }

    /// An idle cache shrinks to its share only at its next insertion, so the capacity is also
    /// limited by the bytes that other caches leave free.
    fn insert(&self, key: Key, value: Arc<Value>, byte_count: usize) {
        let Self { entries, budget, .. } = self;
        let mut used_bytes = self.used_bytes.lock();
        let scale = budget.limit_bytes as f64 / budget.requested_bytes.load(Relaxed) as f64;
        let share = (self.requested_bytes as f64 * scale.min(1.0)) as u64;
        let available =
            (budget.limit_bytes + *used_bytes).saturating_sub(budget.used_bytes.load(Relaxed));
        let max_capacity = share.min(available);
        // The margin keeps small changes of other caches from resizing this one.
        if !(max_capacity - max_capacity / 8..=max_capacity).contains(&entries.capacity()) {
            entries.set_capacity(max_capacity - max_capacity / 16);
        }
        entries.insert(key, (value, byte_count));
        let previous_bytes = std::mem::replace(&mut *used_bytes, entries.weight());
        budget.used_bytes.fetch_add(used_bytes.wrapping_sub(previous_bytes), Relaxed);
    }
}

impl<Key, Value: ?Sized> Drop for BudgetedCache<Key, Value> {
    fn drop(&mut self) {
        self.budget.requested_bytes.fetch_sub(self.requested_bytes, Relaxed);
        self.budget.used_bytes.fetch_sub(*self.used_bytes.get_mut(), Relaxed);
    }
}

/// Requests `BYTES_PER_DOCUMENT` at its first insertion.
pub(crate) struct SectionCache<Key, Value: ?Sized, const BYTES_PER_DOCUMENT: u64>(
    OnceLock<BudgetedCache<Key, Value>>,
);

impl<Key, Value: ?Sized, const BYTES_PER_DOCUMENT: u64> Default
    for SectionCache<Key, Value, BYTES_PER_DOCUMENT>
{
    fn default() -> Self {
        Self(OnceLock::new())
    }
}

impl<Key: Hash + Eq, Value: ?Sized, const BYTES_PER_DOCUMENT: u64>
    SectionCache<Key, Value, BYTES_PER_DOCUMENT>
{
    pub fn get(&self, key: &Key) -> Option<Arc<Value>> {
        Some(self.0.get()?.entries.get(key)?.0)
    }

    /// `owned_bytes` is the size of what `key` and `value` own on the heap. `document_count` is
    /// that of the section.
    pub fn insert(&self, document_count: u32, key: Key, value: &Arc<Value>, owned_bytes: usize) {
        if document_count >= MIN_DOCUMENT_COUNT {
            let budgeted_count = u64::from(document_count.max(MIN_BUDGETED_DOCUMENT_COUNT));
            let create_cache =
                || BudgetedCache::new(&PROCESS_BUDGET, budgeted_count * BYTES_PER_DOCUMENT);
            let byte_count = size_of_val(&**value) + owned_bytes;
            self.0.get_or_init(create_cache).insert(key, value.clone(), byte_count);
        }
    }

    /// `compute` returns the value and the `owned_bytes` of [`Self::insert`].
    pub fn get_or_compute(
        &self,
        document_count: u32,
        key: Key,
        compute: impl FnOnce() -> (Arc<Value>, usize),
    ) -> Arc<Value> {
        self.get(&key).unwrap_or_else(|| {
            let (value, owned_bytes) = compute();
            self.insert(document_count, key, &value, owned_bytes);
            value
        })
    }
}

/// The heap size of a bitmap without spare capacity.
pub(crate) fn estimate_bitmap_bytes(bitmap: &Bitmap) -> usize {
    let max_container_count = bitmap.maximum().map_or(0, |ordinal| (ordinal as usize >> 16) + 1);
    bitmap.get_serialized_size_in_bytes::<Portable>()
        + max_container_count.min(bitmap.cardinality() as usize) * CONTAINER_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_share_the_limit_and_return_their_bytes() {
        static BUDGET: MemoryBudget = MemoryBudget::new(100_000);
        let fill_cache = |cache: &BudgetedCache<u32, ()>| {
            for key in 0..1000 {
                cache.insert(key, Arc::new(()), 1000 - ENTRY_OVERHEAD_BYTES as usize);
                assert!(BUDGET.used_bytes.load(Relaxed) <= BUDGET.limit_bytes);
            }
            cache.entries.weight()
        };
        let first = BudgetedCache::new(&BUDGET, 80_000);
        assert_eq!(fill_cache(&first), 80_000);
        let second = BudgetedCache::new(&BUDGET, 240_000);
        assert_eq!(fill_cache(&second), 18_000, "the first cache is idle");
        assert_eq!([&first, &second].map(fill_cache), [23_000, 70_000]);
        drop(second);
        assert_eq!(fill_cache(&first), 75_000);
        drop(first);
        assert_eq!([&BUDGET.used_bytes, &BUDGET.requested_bytes].map(|n| n.load(Relaxed)), [0, 0]);
    }
}
