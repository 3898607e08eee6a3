use super::*;

const LIMIT_BYTES: u64 = 16 << 20;
const ENTRY_BYTES: usize = 16 << 10;
/// The number of entries that fill the pool.
const CAPACITY: u32 = (LIMIT_BYTES / ENTRY_BYTES as u64) as u32;

fn create_cache(pool: &'static CachePool) -> SectionCache<u32, ()> {
    SectionCache { table: OnceLock::new(), pool }
}

/// Returns whether the request was a hit.
fn request_key(cache: &SectionCache<u32, ()>, key: u32, saved_micros: u64) -> bool {
    let is_hit = cache.get(&key).is_some();
    if !is_hit {
        let saved_time = Duration::from_micros(saved_micros);
        let owned_bytes = ENTRY_BYTES - ENTRY_OVERHEAD_BYTES;
        cache.insert(MIN_DOCUMENT_COUNT, key, &Arc::new(()), owned_bytes, saved_time);
        assert!(cache.pool.get_used_bytes() <= LIMIT_BYTES);
        cache.pool.wait_for_sweep();
    }
    is_hit
}

fn count_hits(cache: &SectionCache<u32, ()>, keys: std::ops::Range<u32>, saved_micros: u64) -> u32 {
    keys.map(|key| u32::from(request_key(cache, key, saved_micros))).sum()
}

#[test]
fn expensive_entries_displace_cheap_ones_of_another_cache() {
    static POOL: CachePool = CachePool::new(LIMIT_BYTES);
    let [cheap, expensive] = [(); 2].map(|()| create_cache(&POOL));
    count_hits(&cheap, 0..CAPACITY, 100);
    assert!(POOL.get_used_bytes() >= LIMIT_BYTES / 4 * 3);
    count_hits(&expensive, 0..CAPACITY / 2, 10_000);
    count_hits(&cheap, 0..CAPACITY, 100);
    assert_eq!(count_hits(&expensive, 0..CAPACITY / 2, 10_000), CAPACITY / 2);
    drop([cheap, expensive]);
    assert_eq!(POOL.get_used_bytes(), 0);
}

#[test]
fn keys_that_are_requested_once_do_not_evict_repeated_ones() {
    static POOL: CachePool = CachePool::new(LIMIT_BYTES);
    let cache = create_cache(&POOL);
    for round in 1..=10 {
        let hit_count = count_hits(&cache, 0..CAPACITY / 2, 100);
        assert!(round <= 3 || hit_count == CAPACITY / 2, "{hit_count} hits in round {round}");
        count_hits(&cache, round * CAPACITY..(round + 1) * CAPACITY, 100);
    }
}

#[test]
fn entries_that_are_no_longer_requested_give_way() {
    static POOL: CachePool = CachePool::new(LIMIT_BYTES);
    let cache = create_cache(&POOL);
    for _ in 0..300 {
        count_hits(&cache, 0..CAPACITY, 100);
    }
    let hit_counts = (0..200).map(|_| count_hits(&cache, CAPACITY..CAPACITY / 2 * 3, 100));
    assert_eq!(hit_counts.max(), Some(CAPACITY / 2));
}

#[test]
fn an_entry_is_built_for_a_repeated_key_only() {
    static POOL: CachePool = CachePool::new(LIMIT_BYTES);
    let cache = create_cache(&POOL);
    assert_eq!([7, 8, 7].map(|key| cache.would_admit(&key, 2, 1.0)), [false, false, true]);
}

#[test]
fn entries_hold_reservations_of_the_node_budget() {
    static POOL: CachePool = CachePool::new(0);
    let budget = MemoryBudget::default();
    POOL.set_budget(&budget, 1 << 30);
    let cache = create_cache(&POOL);
    for megabytes in [12, 20, 8] {
        cache.insert(MIN_DOCUMENT_COUNT, 0, &Arc::new(()), megabytes << 20, Duration::ZERO);
        assert_eq!(budget.get_reserved_bytes(), (megabytes as u64) << 20);
    }
    drop(cache);
    assert_eq!(budget.get_reserved_bytes(), 0);
}
