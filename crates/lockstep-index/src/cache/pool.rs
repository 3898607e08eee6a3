//! The memory that all caches share, and the choice of the entries that get it.
//!
//! Searches only add entries. When the pool is nearly full, a *sweep* on its own thread evicts
//! those of the lowest utility, and new entries must then exceed the utility of the evicted ones.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{OnceLock, Weak};
use std::thread;
use std::time::Duration;

use lockstep_types::{MemoryBudget, MemoryReservation};
use parking_lot::Mutex;

use super::request_counts::RequestCounts;

/// Caches hold their part of the node's memory budget in reservations of this size.
const RESERVATION_BYTES: u64 = 4 << 20;

/// Until this fraction of the limit is used, every entry is admitted.
const UNSELECTIVE_DIVISOR: u64 = 8;
/// A sweep starts when less than this fraction of the limit is free, and frees twice as much. No
/// entry is larger.
const HEADROOM_DIVISOR: u64 = 16;

/// The time that inserting and evicting an entry takes, apart from its bytes.
const ENTRY_COST_NANOS: f32 = 2000.0;
/// The utility below which keeping bytes costs more than it saves: they leave the CPU's caches
/// before the allocator can reuse them.
const MIN_UTILITY: f32 = 0.25;
/// Most keys that were requested once are never requested again.
const REQUEST_DISCOUNT: f32 = 0.75;

/// There is one counter of misses for this many bytes of the limit.
const BYTES_PER_COUNTER: u64 = 256;
/// All request counts are halved after one miss for this many counters.
const COUNTERS_PER_MISS: u64 = 4;

/// A utility's level is its exponent and the first three bits of its mantissa.
const LEVEL_SHIFT: u32 = 20;
const LEVEL_COUNT: usize = 1 << (31 - LEVEL_SHIFT);

/// Evicting all entries takes about this many steps, and at most this long.
const EVICTION_STEP_COUNT: f32 = 32.0;
const MAX_EVICTION_NANOS: f32 = 10e9;

#[derive(Clone, Copy)]
pub(super) struct EntryStats {
    pub byte_count: u64,
    /// By one hit.
    pub saved_nanos: f32,
    pub request_count: u32,
    /// That of the pool when the entry was added. An update keeps it.
    pub generation: u32,
}

impl EntryStats {
    /// The time that the entry is expected to save, in nanoseconds per byte.
    fn compute_utility(self) -> f32 {
        let saved_nanos = estimate_hit_count(self.request_count) * self.saved_nanos;
        (saved_nanos - ENTRY_COST_NANOS) / self.byte_count as f32
    }
}

fn estimate_hit_count(request_count: u32) -> f32 {
    request_count as f32 - REQUEST_DISCOUNT
}

/// Levels are ordered like utilities.
fn compute_level(utility: f32) -> u32 {
    if utility > 0.0 { utility.to_bits() >> LEVEL_SHIFT } else { 0 }
}

/// A cache, as a sweep sees it.
pub(super) trait PoolMember: Send + Sync {
    /// With `ages_counts`, each request count is halved first.
    fn visit_entries(&self, ages_counts: bool, visit: &mut dyn FnMut(EntryStats));

    fn evict_entries(&self, should_evict: &mut dyn FnMut(EntryStats) -> bool);
}

pub(super) struct CachePool {
    limit_bytes: AtomicU64,
    used_bytes: AtomicU64,
    reservations: Mutex<Option<(MemoryBudget, Vec<MemoryReservation>)>>,
    members: Mutex<Vec<Weak<dyn PoolMember>>>,
    /// The highest level that the last sweep evicted.
    evicted_level: AtomicU32,
    miss_counts: OnceLock<RequestCounts>,
    /// Since the counts were last halved.
    recent_miss_count: AtomicU64,
    is_sweeping: AtomicBool,
    /// Counts the calls of `evict_all_entries`.
    generation: AtomicU32,
}

impl CachePool {
    pub const fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes: AtomicU64::new(limit_bytes),
            used_bytes: AtomicU64::new(0),
            reservations: Mutex::new(None),
            members: Mutex::new(Vec::new()),
            evicted_level: AtomicU32::new(0),
            miss_counts: OnceLock::new(),
            recent_miss_count: AtomicU64::new(0),
            is_sweeping: AtomicBool::new(false),
            generation: AtomicU32::new(0),
        }
    }

    pub fn set_budget(&self, budget: &MemoryBudget, limit_bytes: u64) {
        self.limit_bytes.store(limit_bytes, Relaxed);
        *self.reservations.lock() = Some((budget.clone(), Vec::new()));
    }

    pub fn add_member(&self, member: Weak<dyn PoolMember>) {
        let mut members = self.members.lock();
        if members.len() == members.capacity() {
            members.retain(|member| member.strong_count() > 0);
        }
        members.push(member);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub fn get_headroom_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed) / HEADROOM_DIVISOR
    }

    fn get_counter_count(&self) -> u64 {
        self.limit_bytes.load(Relaxed) / BYTES_PER_COUNTER + 1
    }

    fn is_aging_due(&self) -> bool {
        self.recent_miss_count.load(Relaxed) > self.get_counter_count() / COUNTERS_PER_MISS
    }

    /// Returns the number of recent misses of the key with `hash`, this one included.
    pub fn count_miss(&'static self, hash: u64) -> u32 {
        self.recent_miss_count.fetch_add(1, Relaxed);
        if self.is_aging_due() {
            self.start_sweep();
        }
        let create_counts = || RequestCounts::new(self.get_counter_count() as usize);
        self.miss_counts.get_or_init(create_counts).increment_count(hash).into()
    }

    fn admits_utility(&self, utility: f32) -> bool {
        self.get_used_bytes() < self.limit_bytes.load(Relaxed) / UNSELECTIVE_DIVISOR
            || (utility >= MIN_UTILITY && compute_level(utility) > self.evicted_level.load(Relaxed))
    }

    pub fn is_useful(&self, stats: EntryStats) -> bool {
        self.admits_utility(stats.compute_utility())
    }

    pub fn would_admit(&self, request_count: u32, saved_nanos_per_byte: f32) -> bool {
        self.admits_utility(estimate_hit_count(request_count) * saved_nanos_per_byte)
    }

    /// Returns `false` if an entry of `byte_count` bytes does not fit.
    pub fn reserve_bytes(&'static self, byte_count: u64) -> bool {
        let (limit, headroom) = (self.limit_bytes.load(Relaxed), self.get_headroom_bytes());
        let add_bytes = |used| Some(used + byte_count).filter(|total| *total <= limit);
        let result = (byte_count <= headroom)
            .then(|| self.used_bytes.try_update(Relaxed, Relaxed, add_bytes).ok())
            .flatten();
        if self.get_used_bytes() > limit - headroom {
            self.start_sweep();
        }
        result.inspect(|&used| self.update_reservations(used, used + byte_count)).is_some()
    }

    pub fn release_bytes(&self, byte_count: u64) {
        let previous_bytes = self.used_bytes.fetch_sub(byte_count, Relaxed);
        self.update_reservations(previous_bytes, previous_bytes - byte_count);
    }

    fn update_reservations(&self, previous_bytes: u64, current_bytes: u64) {
        if previous_bytes / RESERVATION_BYTES != current_bytes / RESERVATION_BYTES
            && let Some((budget, reservations)) = &mut *self.reservations.lock()
        {
            let count = (self.get_used_bytes() / RESERVATION_BYTES) as usize;
            reservations.resize_with(count, || budget.force_reserve(RESERVATION_BYTES));
        }
    }

    pub fn get_generation(&self) -> u32 {
        self.generation.load(Relaxed)
    }

    /// Evicts the entries that exist at the call. After each step it sleeps for as long as searches
    /// need to compute those entries again, so that they do not all miss at once.
    pub fn evict_all_entries(&self) {
        let generation = self.generation.fetch_add(1, Relaxed);
        let (members, mut total_nanos) = (self.members.lock().clone(), ENTRY_COST_NANOS);
        for member in members.iter().filter_map(Weak::upgrade) {
            member.visit_entries(false, &mut |stats| total_nanos += stats.saved_nanos);
        }
        let step_nanos = total_nanos / EVICTION_STEP_COUNT;
        let delay_nanos = total_nanos.min(MAX_EVICTION_NANOS) / EVICTION_STEP_COUNT;
        let mut evicted_nanos = 0.0;
        for member in members.iter().filter_map(Weak::upgrade) {
            loop {
                member.evict_entries(&mut |stats| {
                    let is_due = stats.generation <= generation && evicted_nanos < step_nanos;
                    evicted_nanos += if is_due { stats.saved_nanos } else { 0.0 };
                    is_due
                });
                if evicted_nanos < step_nanos {
                    break;
                }
                evicted_nanos = 0.0;
                thread::sleep(Duration::from_nanos(delay_nanos as u64));
            }
        }
    }

    fn start_sweep(&'static self) {
        if self.is_sweeping.swap(true, Relaxed) {
            return;
        }
        let run_sweep = move || {
            self.sweep_entries();
            self.is_sweeping.store(false, Relaxed);
        };
        if thread::Builder::new().name("index-caches".to_owned()).spawn(run_sweep).is_err() {
            run_sweep();
        }
    }

    fn sweep_entries(&self) {
        let ages_counts = self.is_aging_due();
        if ages_counts {
            self.recent_miss_count.store(0, Relaxed);
            self.miss_counts.get().inspect(|counts| counts.halve_counts());
            let halve_level =
                |level: u32| Some(compute_level(f32::from_bits(level << LEVEL_SHIFT) / 2.0));
            let _ = self.evicted_level.try_update(Relaxed, Relaxed, halve_level);
        }
        let members = self.members.lock().clone();
        let iterate_members = || members.iter().filter_map(Weak::upgrade);
        let mut level_bytes = vec![0; LEVEL_COUNT];
        for member in iterate_members() {
            member.visit_entries(ages_counts, &mut |stats| {
                level_bytes[compute_level(stats.compute_utility()) as usize] += stats.byte_count;
            });
        }

        let target_bytes = self.limit_bytes.load(Relaxed) - 2 * self.get_headroom_bytes();
        let mut excess_bytes = self.get_used_bytes().saturating_sub(target_bytes);
        if excess_bytes == 0 {
            return;
        }
        // All entries below `last_level` are evicted, and `excess_bytes` of that level.
        let mut last_level = 0;
        while last_level + 1 < LEVEL_COUNT && level_bytes[last_level] < excess_bytes {
            excess_bytes -= level_bytes[last_level];
            last_level += 1;
        }
        self.evicted_level.store(last_level as u32, Relaxed);
        for member in iterate_members() {
            member.evict_entries(&mut |stats| {
                let level = compute_level(stats.compute_utility()) as usize;
                let is_excess = level == last_level && excess_bytes > 0;
                if is_excess {
                    excess_bytes = excess_bytes.saturating_sub(stats.byte_count);
                }
                level < last_level || is_excess
            });
        }
    }

    #[cfg(test)]
    pub fn wait_for_sweep(&self) {
        while self.is_sweeping.load(Relaxed) {
            thread::yield_now();
        }
    }
}
