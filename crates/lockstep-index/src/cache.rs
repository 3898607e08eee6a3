//! Caches of values derived from one immutable section, under one memory limit for the process.
//!
//! A cache belongs to its section and is dropped with it. It requests a number of bytes per
//! document. If the requests exceed the limit, each cache has a proportional *share*. It may borrow
//! what others leave unused, and returns that when they need it.

use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use croaring::{Bitmap, Portable};
use lockstep_types::{MemoryBudget, MemoryReservation};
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

/// Caches hold their part of the node's memory budget in reservations of this size.
const RESERVATION_BYTES: u64 = 4 << 20;
/// Borrowing leaves this fraction of the limit free, for caches that are below their share.
const UNBORROWED_DIVISOR: u64 = 32;

static PROCESS_POOL: CachePool = CachePool::new(compute_limit(MemoryBudget::DEFAULT_LIMIT_BYTES));

/// Caches take a third of the budget, of which an eighth is the allocator's rounding.
const fn compute_limit(budget_bytes: u64) -> u64 {
    budget_bytes / 24 * 7
}

/// Makes the caches of the process draw on `budget`.
pub fn set_cache_budget(budget: &MemoryBudget) {
    PROCESS_POOL.limit_bytes.store(compute_limit(budget.limit_bytes()), Relaxed);
    *PROCESS_POOL.reservations.lock() = Some((budget.clone(), Vec::new()));
}

struct CachePool {
    limit_bytes: AtomicU64,
    requested_bytes: AtomicU64,
    used_bytes: AtomicU64,
    reservations: Mutex<Option<(MemoryBudget, Vec<MemoryReservation>)>>,
    /// The caches that have grown past their share.
    borrowers: Mutex<Vec<Weak<dyn Borrower>>>,
}

trait Borrower: Send + Sync {
    /// Evicts up to `byte_count` bytes above the share. Returns whether some remain above it.
    fn return_bytes(&self, byte_count: u64) -> bool;
}

impl CachePool {
    const fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes: AtomicU64::new(limit_bytes),
            requested_bytes: AtomicU64::new(0),
            used_bytes: AtomicU64::new(0),
            reservations: Mutex::new(None),
            borrowers: Mutex::new(Vec::new()),
        }
    }

    fn get_free_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed).saturating_sub(self.used_bytes.load(Relaxed))
    }

    fn get_unborrowed_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed) / UNBORROWED_DIVISOR
    }

    /// Records that a cache has gone from `previous_bytes` to `current_bytes`.
    fn update_usage(&self, previous_bytes: u64, current_bytes: u64) {
        let change = current_bytes.wrapping_sub(previous_bytes);
        let previous_total = self.used_bytes.fetch_add(change, Relaxed);
        if previous_total / RESERVATION_BYTES
            != previous_total.wrapping_add(change) / RESERVATION_BYTES
            && let Some((budget, reservations)) = &mut *self.reservations.lock()
        {
            let count = (self.used_bytes.load(Relaxed) / RESERVATION_BYTES) as usize;
            reservations.resize_with(count, || budget.force_reserve(RESERVATION_BYTES));
        }
    }

    /// Evicts from the caches above their share, in turns, until `free_bytes` are free.
    fn reclaim_bytes(&self, free_bytes: u64) {
        let Some(mut borrowers) = self.borrowers.try_lock() else { return };
        for _ in 0..borrowers.len() {
            let missing_bytes = free_bytes.saturating_sub(self.get_free_bytes());
            if missing_bytes == 0 {
                break;
            }
            let borrower = borrowers.remove(0);
            if borrower.upgrade().is_some_and(|cache| cache.return_bytes(missing_bytes)) {
                borrowers.push(borrower);
            }
        }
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
    pool: &'static CachePool,
    requested_bytes: u64,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// The part of the pool's `used_bytes` that belongs to the cache.
    used_bytes: u64,
    is_borrower: bool,
}

/// Keys and values that threads can share.
pub(crate) trait Shareable: Send + Sync + 'static {}

impl<T: Send + Sync + ?Sized + 'static> Shareable for T {}

impl<Key: Hash + Eq + Shareable, Value: Shareable + ?Sized> BudgetedCache<Key, Value> {
    fn new(pool: &'static CachePool, requested_bytes: u64) -> Arc<Self> {
        pool.requested_bytes.fetch_add(requested_bytes, Relaxed);
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(requested_bytes)
            .estimated_items_capacity((requested_bytes / ENTRY_OVERHEAD_BYTES / 16) as usize + 1)
            .build();
        let entries = quick_cache::sync::Cache::with_options(
            options.expect("both capacities are set"),
            ByteWeighter,
            Default::default(),
            Default::default(),
        );
        Arc::new(Self { entries, pool, requested_bytes, usage: Mutex::default() })
    }

    fn get_share(&self) -> u64 {
        let CachePool { limit_bytes, requested_bytes, .. } = self.pool;
        let scale = limit_bytes.load(Relaxed) as f64 / requested_bytes.load(Relaxed) as f64;
        (self.requested_bytes as f64 * scale.min(1.0)) as u64
    }

    fn record_usage(&self, usage: &mut Usage) {
        let used_bytes = self.entries.weight();
        self.pool.update_usage(std::mem::replace(&mut usage.used_bytes, used_bytes), used_bytes);
    }

    fn insert(self: &Arc<Self>, key: Key, value: Arc<Value>, byte_count: usize) {
        let (Self { entries, pool, .. }, share) = (&**self, self.get_share());
        if entries.weight() + byte_count as u64 <= share {
            pool.reclaim_bytes(pool.get_unborrowed_bytes() + byte_count as u64);
        }
        let mut usage = self.usage.lock();
        let available = usage.used_bytes + pool.get_free_bytes();
        let borrowable = available.saturating_sub(pool.get_unborrowed_bytes());
        let max_capacity = share.min(available).max(borrowable.min(self.requested_bytes));
        // The margin keeps small changes of other caches from resizing this one.
        if !(max_capacity - max_capacity / 32..=max_capacity).contains(&entries.capacity()) {
            entries.set_capacity(max_capacity - max_capacity / 64);
        }
        entries.insert(key, (value, byte_count));
        self.record_usage(&mut usage);
        if usage.used_bytes > share && !std::mem::replace(&mut usage.is_borrower, true) {
            drop(usage);
            let mut borrowers = pool.borrowers.lock();
            borrowers.retain(|borrower| borrower.strong_count() > 0);
            borrowers.push(Arc::<Self>::downgrade(self));
        }
    }
}

impl<Key: Hash + Eq + Shareable, Value: Shareable + ?Sized> Borrower for BudgetedCache<Key, Value> {
    fn return_bytes(&self, byte_count: u64) -> bool {
        let (mut usage, share) = (self.usage.lock(), self.get_share());
        self.entries.set_capacity(usage.used_bytes.saturating_sub(byte_count).max(share));
        self.record_usage(&mut usage);
        usage.is_borrower = usage.used_bytes > share;
        usage.is_borrower
    }
}

impl<Key, Value: ?Sized> Drop for BudgetedCache<Key, Value> {
    fn drop(&mut self) {
        self.pool.requested_bytes.fetch_sub(self.requested_bytes, Relaxed);
        self.pool.update_usage(self.usage.get_mut().used_bytes, 0);
    }
}

/// Requests `BYTES_PER_DOCUMENT` at its first insertion.
pub(crate) struct SectionCache<Key, Value: ?Sized, const BYTES_PER_DOCUMENT: u64>(
    OnceLock<Arc<BudgetedCache<Key, Value>>>,
);

impl<Key, Value: ?Sized, const BYTES_PER_DOCUMENT: u64> Default
    for SectionCache<Key, Value, BYTES_PER_DOCUMENT>
{
    fn default() -> Self {
        Self(OnceLock::new())
    }
}

impl<Key: Hash + Eq + Shareable, Value: Shareable + ?Sized, const BYTES_PER_DOCUMENT: u64>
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
                || BudgetedCache::new(&PROCESS_POOL, budgeted_count * BYTES_PER_DOCUMENT);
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
    fn a_cache_borrows_unused_bytes_and_returns_them_while_it_is_idle() {
        static POOL: CachePool = CachePool::new(100_000);
        let fill_cache = |cache: &Arc<BudgetedCache<u32, ()>>| {
            for key in 0..1000 {
                cache.insert(key, Arc::new(()), 1000 - ENTRY_OVERHEAD_BYTES as usize);
                assert!(POOL.used_bytes.load(Relaxed) <= 100_000);
            }
            cache.entries.weight()
        };
        let [first, second] = [200_000, 600_000].map(|bytes| BudgetedCache::new(&POOL, bytes));
        assert!(fill_cache(&first) >= 93_000, "the second cache uses nothing");
        assert!((70_000..=75_000).contains(&fill_cache(&second)));
        assert!((24_000..=28_000).contains(&first.entries.weight()));
        drop([first, second]);
        assert_eq!([&POOL.used_bytes, &POOL.requested_bytes].map(|n| n.load(Relaxed)), [0, 0]);
    }

    #[test]
    fn entries_hold_reservations_of_the_node_budget() {
        static POOL: CachePool = CachePool::new(1 << 30);
        let budget = MemoryBudget::default();
        *POOL.reservations.lock() = Some((budget.clone(), Vec::new()));
        let cache = BudgetedCache::<u32, ()>::new(&POOL, 1 << 30);
        cache.insert(0, Arc::new(()), 3 * RESERVATION_BYTES as usize);
        assert_eq!(budget.get_reserved_bytes(), 3 * RESERVATION_BYTES);
        drop(cache);
        assert_eq!(budget.get_reserved_bytes(), 0);
    }
}
