//! Returns freed memory to the kernel (journal/heap.md).
//!
//! By itself, mimalloc does that in whichever thread frees a page after the delay has passed. That
//! is usually a search, and in an idle process it is no thread at all.

use std::time::Duration;
use std::{fs, io, thread};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CHECKS_PER_PURGE: u64 = 10;

/// By these checks the log is replayed, and the threads that did so have ended.
const STARTUP_PURGE_CHECKS: [u64; 3] = [20, 40, 150];

/// The bindings lack `mi_option_minimal_purge_size`, which follows this option.
const MINIMAL_PURGE_SIZE_OPTION: mimalloc::sys::mi_option_t = mimalloc::sys::mi_option_allow_thp + 1;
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
    let previous = mimalloc::option_get(MINIMAL_PURGE_SIZE_OPTION);
    mimalloc::option_set(MINIMAL_PURGE_SIZE_OPTION, SLICE_KIB);
    mimalloc::collect(true);
    mimalloc::option_set(MINIMAL_PURGE_SIZE_OPTION, previous);
}

/// Returns the resident anonymous memory, or `None` outside Linux.
fn read_heap_bytes() -> Option<u64> {
    let counts = fs::read_to_string("/proc/self/statm").ok()?;
    let mut page_counts = counts.split(' ').skip(1).map(|count| count.parse::<u64>().ok());
    let (resident_count, shared_count) = (page_counts.next()??, page_counts.next()??);
    Some(resident_count.saturating_sub(shared_count) * rustix::param::page_size() as u64)
}
