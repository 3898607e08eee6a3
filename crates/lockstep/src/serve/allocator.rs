//! Decides when freed memory returns to the kernel (journal/heap.md).
//!
//! By itself, mimalloc purges in whichever thread frees a page after a delay, or a large block. That
//! is often a search, and in an idle process it is no thread at all. Under a hypervisor that takes
//! free pages back, using purged memory again also costs seconds per gigabyte.

use std::ffi::c_long;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use lockstep_http::Api;
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
};

use super::system_limits::read_free_cgroup_bytes;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CHECKS_PER_PURGE: u64 = 10;

/// At some time in these checks the log is replayed, and the threads that did so have ended.
const STARTUP_PURGE_CHECKS: std::ops::RangeInclusive<u64> = 20..=600;

/// A node that is not busy is idle once its heap has not grown for this many checks.
const IDLE_CHECK_COUNT: u64 = 30;

/// A node is busy for a minute after a second with this many searches.
const MIN_BUSY_SEARCH_COUNT: u64 = 100;
const BUSY_CHECK_COUNT: u64 = 600;
/// A busy node keeps its free memory, unless less than this fraction of the heap's limit is left.
const HEADROOM_DIVISOR: u64 = 8;

/// A busy node's heap is grown in advance to this fraction of its mapped index, up to a limit.
const INDEX_BYTES_PER_PREFAULTED_BYTE: u64 = 3;
const MAX_PREFAULTED_FRACTION: f64 = 0.75;
const PREFAULT_BLOCK_BYTES: usize = 8 << 20;
const PREFAULT_TIME_PER_CHECK: Duration = Duration::from_millis(70);

const SLICE_KIB: c_long = 64;
/// Exceeds every block in KiB, and every pause between two checks in milliseconds.
const UNREACHED_OPTION_VALUE: c_long = 1 << 30;

#[derive(Default)]
struct PurgeSchedule {
    check: u64,
    /// At the last multiple of `CHECKS_PER_PURGE`.
    search_count: u64,
    last_busy_check: Option<u64>,
    /// At the last check.
    heap_bytes: u64,
    last_growth_check: u64,
}

#[derive(Debug, PartialEq)]
enum Action {
    /// Frees nothing, and keeps mimalloc from doing so.
    Retain,
    Wait,
    Purge,
    PurgeWithinHugePages,
}

impl PurgeSchedule {
    fn select_action(&mut self, search_count: u64, heap_bytes: u64, max_heap_bytes: u64) -> Action {
        self.check += 1;
        if search_count - self.search_count >= MIN_BUSY_SEARCH_COUNT {
            self.last_busy_check = Some(self.check);
        }
        let is_purge_due = self.check.is_multiple_of(CHECKS_PER_PURGE);
        if is_purge_due {
            self.search_count = search_count;
        }
        let is_busy = self.last_busy_check.is_some_and(|last| self.check < last + BUSY_CHECK_COUNT);
        if std::mem::replace(&mut self.heap_bytes, heap_bytes) < heap_bytes {
            self.last_growth_check = self.check;
        }
        let has_become_idle = self.check == self.last_growth_check + IDLE_CHECK_COUNT;
        if heap_bytes > max_heap_bytes {
            Action::PurgeWithinHugePages
        } else if is_busy && heap_bytes <= max_heap_bytes - max_heap_bytes / HEADROOM_DIVISOR {
            Action::Retain
        } else if !is_busy
            && (has_become_idle || (is_purge_due && STARTUP_PURGE_CHECKS.contains(&self.check)))
        {
            Action::PurgeWithinHugePages
        } else if is_purge_due {
            Action::Purge
        } else {
            Action::Wait
        }
    }
}

/// Starts the thread that purges. The caller sets the result once the node serves requests.
pub(super) fn start_purge_thread(max_heap_bytes: u64) -> io::Result<Arc<OnceLock<Arc<Api>>>> {
    let api = Arc::new(OnceLock::<Arc<Api>>::new());
    let result = api.clone();
    let purge_periodically = move || {
        let (mut schedule, mut prefaulted_blocks) = (PurgeSchedule::default(), Vec::new());
        let immediate_kib = mimalloc::option_get(mi_option_arena_purge_immediate_size);
        mimalloc::option_set(mi_option_purge_delay, UNREACHED_OPTION_VALUE);
        loop {
            thread::sleep(CHECK_INTERVAL);
            let search_count = api.get().map_or(0, |api| api.count_admitted_searches());
            // A heap of unknown size is never retained.
            let heap_bytes = read_heap_bytes().unwrap_or(max_heap_bytes);
            let action = schedule.select_action(search_count, heap_bytes, max_heap_bytes);
            mimalloc::option_set(
                mi_option_arena_purge_immediate_size,
                if action == Action::Retain { UNREACHED_OPTION_VALUE } else { immediate_kib },
            );
            if action != Action::Retain || !prefault_heap(&mut prefaulted_blocks, max_heap_bytes) {
                prefaulted_blocks.clear();
            }
            match action {
                Action::Retain | Action::Wait => {}
                Action::Purge => mimalloc::collect(true),
                Action::PurgeWithinHugePages => purge_within_huge_pages(),
            }
        }
    };
    thread::Builder::new().name("heap-purge".to_owned()).spawn(purge_periodically)?;
    Ok(result)
}

/// Takes the page faults of a later bulk task on one core. That task's threads would take them on
/// all cores at once, and a search cannot preempt a fault.
///
/// Adds resident blocks to `blocks`, and returns whether the heap should grow further.
fn prefault_heap(blocks: &mut Vec<Vec<u8>>, max_heap_bytes: u64) -> bool {
    let start_time = Instant::now();
    while read_missing_heap_bytes(max_heap_bytes) > Some(0) {
        if start_time.elapsed() >= PREFAULT_TIME_PER_CHECK {
            return true;
        }
        blocks.push(std::hint::black_box(vec![1; PREFAULT_BLOCK_BYTES]));
    }
    false
}

fn read_missing_heap_bytes(max_heap_bytes: u64) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let index_bytes =
        parse_size_bytes(&status, "RssFile:")? + parse_size_bytes(&status, "RssShmem:")?;
    let free_bytes = parse_size_bytes(&fs::read_to_string("/proc/meminfo").ok()?, "MemFree:")?
        .min(read_free_cgroup_bytes());
    let heap_bytes = parse_size_bytes(&status, "RssAnon:")?;
    Some(compute_missing_bytes(heap_bytes, max_heap_bytes, index_bytes, free_bytes))
}

/// Growing the heap in advance must not evict anything from the page cache.
fn compute_missing_bytes(
    heap_bytes: u64,
    max_heap_bytes: u64,
    index_bytes: u64,
    free_bytes: u64,
) -> u64 {
    let max_bytes = (max_heap_bytes as f64 * MAX_PREFAULTED_FRACTION) as u64;
    let target_bytes = max_bytes.min(index_bytes / INDEX_BYTES_PER_PREFAULTED_BYTE);
    let is_worthwhile = index_bytes >= max_heap_bytes && free_bytes > target_bytes;
    if is_worthwhile { target_bytes.saturating_sub(heap_bytes) } else { 0 }
}

/// Frees up to a third of the heap, and makes later use of that memory slower.
fn purge_within_huge_pages() {
    // mimalloc skips an arena in which nothing was freed since its last purge.
    drop(std::hint::black_box(Vec::<u8>::with_capacity(1 << 20)));
    let previous = mimalloc::option_get(mi_option_arena_purge_min_size);
    mimalloc::option_set(mi_option_arena_purge_min_size, SLICE_KIB);
    mimalloc::collect(true);
    mimalloc::option_set(mi_option_arena_purge_min_size, previous);
}

/// Returns the resident anonymous memory, or `None` outside Linux.
fn read_heap_bytes() -> Option<u64> {
    parse_size_bytes(&fs::read_to_string("/proc/self/status").ok()?, "RssAnon:")
}

fn parse_size_bytes(text: &str, label: &str) -> Option<u64> {
    let size_kib = text.split_once(label)?.1.split_whitespace().next()?;
    Some(size_kib.parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_heap_grows_in_advance_only_for_a_large_index_and_into_free_memory() {
        assert_eq!(compute_missing_bytes(100, 3000, 2999, 9000), 0);
        assert_eq!(compute_missing_bytes(1000, 3000, 6000, 9000), 1000);
        assert_eq!(compute_missing_bytes(1000, 3000, 30_000, 9000), 1250);
        assert_eq!(compute_missing_bytes(1000, 3000, 30_000, 2000), 0);
    }

    #[test]
    fn only_a_busy_node_with_headroom_retains_free_memory() {
        let (mut schedule, mut search_count) = (PurgeSchedule::default(), 0);
        let mut select_after = |check_count, searches_per_check, heap_bytes| {
            let select_action = |_| {
                search_count += searches_per_check;
                schedule.select_action(search_count, heap_bytes, 800)
            };
            (0..check_count).map(select_action).fold(Action::Wait, |_, action| action)
        };
        assert_eq!(select_after(10, 1, 100), Action::Purge);
        assert_eq!(select_after(10, 50, 700), Action::Retain);
        assert_eq!(select_after(10, 50, 701), Action::Purge);
        assert_eq!(select_after(10, 50, 801), Action::PurgeWithinHugePages);
        assert_eq!(select_after(BUSY_CHECK_COUNT - 10, 0, 100), Action::Retain);
        assert_eq!(select_after(10, 0, 100), Action::Purge);
        assert_eq!(select_after(IDLE_CHECK_COUNT, 0, 200), Action::Purge);
        assert_eq!(select_after(1, 0, 200), Action::PurgeWithinHugePages);
    }
}
