//! Overlaps the disk reads of mapped pages, on a node with less memory than index.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// With fewer major page faults between two samples, the system calls cost more than they save.
const MIN_FAULT_COUNT: i64 = 1000;

static IS_PAGING: AtomicBool = AtomicBool::new(false);

/// Decides whether [`is_paging`] holds until the next call. Call it about once a second.
pub fn sample_page_faults() {
    static LAST_COUNT: AtomicI64 = AtomicI64::new(0);
    // SAFETY: all zeros is a valid `rusage`, and the call writes only to it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    let new_count = usage.ru_majflt - LAST_COUNT.swap(usage.ru_majflt, Relaxed);
    IS_PAGING.store(new_count >= MIN_FAULT_COUNT, Relaxed);
}

/// Whether the process has recently waited for many pages.
#[inline]
pub fn is_paging() -> bool {
    IS_PAGING.load(Relaxed)
}

/// Starts to read the pages of `bytes` that are not in memory, and does not wait for them.
pub fn request_pages(bytes: &[u8]) {
    // SAFETY: the call has no preconditions.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let padding = bytes.as_ptr().addr() % page_bytes;
    let start = bytes.as_ptr().wrapping_sub(padding).cast_mut().cast();
    // SAFETY: the pages are mapped, and this advice changes no content. A failure costs only time.
    unsafe { libc::madvise(start, bytes.len() + padding, libc::MADV_WILLNEED) };
}
