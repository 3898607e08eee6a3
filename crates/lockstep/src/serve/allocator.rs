//! Returns freed memory to the kernel (journal/heap.md).
//!
//! By itself, mimalloc does that in whichever thread frees a page after the delay has passed. That
//! is usually a search, and in an idle process it is no thread at all.

use std::time::Duration;
use std::{io, thread};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// Starts a thread that purges more often than mimalloc's own delay of 4 s.
pub(super) fn start_purge_thread() -> io::Result<()> {
    let purge_periodically = || {
        loop {
            thread::sleep(PURGE_INTERVAL);
            mimalloc::collect(true);
        }
    };
    thread::Builder::new().name("heap-purge".to_owned()).spawn(purge_periodically).map(drop)
}
