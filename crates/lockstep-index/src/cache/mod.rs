//! Caches of values derived from one immutable section, under one memory limit for the process.
//!
//! A cache belongs to its section and is dropped with it. All entries compete by their *utility*:
//! the time that their hits are expected to save, per byte (journal/search-caches.md).

mod pool;
mod request_counts;

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use croaring::{Bitmap, Portable};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use lockstep_types::MemoryBudget;
use parking_lot::RwLock;

use self::pool::{CachePool, EntryStats, PoolMember};

/// In a smaller section, computing an entry is about as fast as caching it.
const MIN_DOCUMENT_COUNT: u32 = 2048;

/// The `document_count` of an entry that is worth caching in a section of any size.
pub(crate) const ANY_SECTION_SIZE: u32 = MIN_DOCUMENT_COUNT;

/// The approximate size of a key and its bookkeeping.
const ENTRY_OVERHEAD_BYTES: usize = 192;
/// The size of a roaring container's header, key and pointer.
const CONTAINER_OVERHEAD_BYTES: usize = 48;

static PROCESS_POOL: CachePool = CachePool::new(compute_limit(MemoryBudget::DEFAULT_LIMIT_BYTES));

/// Caches take a quarter of the budget, of which an eighth is the allocator's rounding.
const fn compute_limit(budget_bytes: u64) -> u64 {
    budget_bytes / 32 * 7
}

/// Makes the caches of the process draw on `budget`.
pub fn set_cache_budget(budget: &MemoryBudget) {
    PROCESS_POOL.set_budget(budget, compute_limit(budget.limit_bytes()));
}

/// Gradually empties the caches of the process, and blocks for up to 10 s.
pub(crate) fn evict_all_entries() {
    PROCESS_POOL.evict_all_entries();
}

/// Rises whenever a scrub discards the caches. A cache outside their pool has it in its keys.
pub fn get_cache_generation() -> u32 {
    PROCESS_POOL.get_generation()
}

/// Keys and values that threads can share.
pub(crate) trait Shareable: Send + Sync + 'static {}

impl<T: Send + Sync + ?Sized + 'static> Shareable for T {}

struct Entry<Value: ?Sized> {
    value: Arc<Value>,
    byte_count: u64,
    saved_nanos: f32,
    /// Concurrent hits may be counted once.
    request_count: AtomicU32,
    generation: u32,
}

impl<Value: ?Sized> Entry<Value> {
    fn get_stats(&self) -> EntryStats {
        let Self { byte_count, saved_nanos, generation, .. } = *self;
        EntryStats {
            byte_count,
            saved_nanos,
            request_count: self.request_count.load(Relaxed),
            generation,
        }
    }
}

/// The entries of one cache. Their bytes count toward `pool`.
struct EntryTable<Key, Value: ?Sized> {
    entries: RwLock<HashMap<Key, Entry<Value>>>,
    pool: &'static CachePool,
}

impl<Key: Hash + Eq + Shareable, Value: Shareable + ?Sized> PoolMember for EntryTable<Key, Value> {
    fn visit_entries(&self, ages_counts: bool, visit: &mut dyn FnMut(EntryStats)) {
        for entry in self.entries.read().values() {
            if ages_counts {
                entry.request_count.store(entry.request_count.load(Relaxed) / 2, Relaxed);
            }
            visit(entry.get_stats());
        }
    }

    fn evict_entries(&self, should_evict: &mut dyn FnMut(EntryStats) -> bool) {
        let mut entries = self.entries.write();
        let evicted = Vec::from_iter(entries.extract_if(|_, it| should_evict(it.get_stats())));
        if entries.len() < entries.capacity() / 4 {
            entries.shrink_to_fit();
        }
        // Freeing the values takes much longer than the scan.
        drop(entries);
        self.pool.release_bytes(evicted.iter().map(|(_, entry)| entry.byte_count).sum());
    }
}

impl<Key, Value: ?Sized> Drop for EntryTable<Key, Value> {
    fn drop(&mut self) {
        self.pool.release_bytes(self.entries.get_mut().values().map(|it| it.byte_count).sum());
    }
}

pub(crate) struct SectionCache<Key, Value: ?Sized> {
    table: OnceLock<Arc<EntryTable<Key, Value>>>,
    pool: &'static CachePool,
}

impl<Key, Value: ?Sized> Default for SectionCache<Key, Value> {
    fn default() -> Self {
        Self { table: OnceLock::new(), pool: &PROCESS_POOL }
    }
}

impl<Key: Hash + Eq + Shareable, Value: Shareable + ?Sized> SectionCache<Key, Value> {
    pub fn get(&self, key: &Key) -> Option<Arc<Value>> {
        let entries = self.table.get()?.entries.read();
        let Entry { value, request_count, .. } = entries.get(key)?;
        request_count.store(request_count.load(Relaxed).saturating_add(1), Relaxed);
        Some(value.clone())
    }

    /// Returns the number of recent misses of `key`, this one included.
    fn count_miss(&self, key: &Key) -> u32 {
        self.pool.count_miss(FixedState::default().hash_one((std::ptr::from_ref(self), key)))
    }

    /// For entries that are built only to be cached. Counts a miss of `key`, and returns whether it
    /// has `min_request_count` and the pool would keep it. A hit saves `saved_nanos_per_byte`.
    pub fn would_admit(
        &self,
        key: &Key,
        min_request_count: u32,
        saved_nanos_per_byte: f32,
    ) -> bool {
        let request_count = self.count_miss(key);
        request_count >= min_request_count
            && self.pool.would_admit(request_count, saved_nanos_per_byte)
    }

    /// Whether [`Self::insert`] accepts an entry of this size at all.
    pub fn can_hold(&self, document_count: u32, owned_bytes: usize) -> bool {
        document_count >= MIN_DOCUMENT_COUNT
            && (ENTRY_OVERHEAD_BYTES + owned_bytes) as u64 <= self.pool.get_headroom_bytes()
    }

    /// Replaces the entry of `key`, or adds one if its utility is high enough.
    ///
    /// `document_count` is that of the section. `owned_bytes` is the size of what `key` and `value`
    /// own on the heap, and `saved_time` is what one hit saves.
    pub fn insert(
        &self,
        document_count: u32,
        key: Key,
        value: &Arc<Value>,
        owned_bytes: usize,
        saved_time: Duration,
    ) {
        if document_count < MIN_DOCUMENT_COUNT {
            return;
        }
        let Self { table, pool } = self;
        let EntryTable { entries, .. } = &**table.get_or_init(|| {
            let table = Arc::new(EntryTable { entries: RwLock::default(), pool });
            pool.add_member(Arc::<EntryTable<Key, Value>>::downgrade(&table));
            table
        });
        let byte_count = (ENTRY_OVERHEAD_BYTES + size_of_val(&**value) + owned_bytes) as u64;
        let saved_nanos = saved_time.as_nanos() as f32;
        let previous_stats = entries.read().get(&key).map(Entry::get_stats);
        let stats = match previous_stats {
            // Updating an entry is cheaper than computing it anew, which is what a hit saves.
            Some(stats) => {
                EntryStats { byte_count, saved_nanos: stats.saved_nanos.max(saved_nanos), ..stats }
            }
            None => EntryStats {
                byte_count,
                saved_nanos,
                request_count: self.count_miss(&key),
                generation: pool.get_generation(),
            },
        };
        let is_admitted =
            (previous_stats.is_some() || pool.is_useful(stats)) && pool.reserve_bytes(byte_count);
        // The removed entry is freed after the lock is released.
        let removed = if is_admitted {
            let (saved_nanos, request_count) = (stats.saved_nanos, stats.request_count.into());
            let entry = Entry {
                value: value.clone(),
                byte_count,
                saved_nanos,
                request_count,
                generation: stats.generation,
            };
            entries.write().insert(key, entry)
        } else {
            previous_stats.and_then(|_| entries.write().remove(&key))
        };
        removed.inspect(|entry| pool.release_bytes(entry.byte_count));
    }

    /// `compute` returns the value and the `owned_bytes` of [`Self::insert`].
    pub fn get_or_compute(
        &self,
        document_count: u32,
        key: Key,
        compute: impl FnOnce() -> (Arc<Value>, usize),
    ) -> Arc<Value> {
        self.get(&key).unwrap_or_else(|| {
            let start_time = Instant::now();
            let (value, owned_bytes) = compute();
            self.insert(document_count, key, &value, owned_bytes, start_time.elapsed());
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
mod tests;
