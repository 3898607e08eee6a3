//! Returns freed memory to the kernel (journal/heap.md).
//!
//! By itself, mimalloc does that in whichever thread frees a page after the delay has passed. That
//! is usually a search, and in an idle process it is no thread at all.

use std::time::Duration;
use std::{fs, io, thread};

use mimalloc::sys::mi_option_arena_purge_min_size;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CHECKS_PER_PURGE: u64 = 10;

/// By these checks the log is replayed, and the threads that did so have ended.
const STARTUP_PURGE_CHECKS: [u64; 3] = [20, 40, 150];

const SLICE_KIB: std::ffi::c_long = 64;

/// Starts a thread that purges more often than mimalloc's own delay of 4 s. It keeps partly used
/// huge pages, except after the start and while the heap exceeds `max_heap_bytes`.
pub(super) fn start_purge_thread(max_heap_bytes: u64) -> io::Result<()> {
    let purge_periodically = move || {
        for check in 1.. {
            thread::sleep(CHECK_INTERVAL);
            if STARTUP_PURGE_CHECKS.contains(&check) || read_heap_bytes() > Some(max_heap_bytes) {
                purge_within_huge_pages();
            } else if check % CHECKS_PER_PURGE == 0 {
                mimalloc::collect(true);
            }
        }
    };
    thread::Builder::new().name("heap-purge".to_owned()).spawn(purge_periodically).map(drop)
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
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let size_kib = status.split_once("RssAnon:")?.1.split_whitespace().next()?;
    Some(size_kib.parse::<u64>().ok()? << 10)
}
