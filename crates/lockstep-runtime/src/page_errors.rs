//! Read errors on the pages of a memory map.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst, fence};

/// Counts the maps of one owner that may have shown wrong bytes, such as the zeros that replace an
/// unreadable page. Clones share it.
#[derive(Clone, Default)]
pub struct PageErrorCounter(Arc<AtomicU64>);

impl PageErrorCounter {
    /// Includes every map whose zeros the calling thread has read.
    pub fn get_count(&self) -> u64 {
        fence(SeqCst);
        self.0.load(SeqCst)
    }

    /// Counts a map whose bytes may have been wrong, and are right again.
    pub fn increment_count(&self) {
        self.0.fetch_add(1, SeqCst);
    }

    pub fn create_flag(&self) -> Arc<PageErrorFlag> {
        Arc::new(PageErrorFlag { is_set: AtomicBool::new(false), counter: self.clone() })
    }

    /// Fails if the count is no longer `expected_count`.
    pub fn check_count(&self, expected_count: u64) -> io::Result<()> {
        if self.get_count() == expected_count { Ok(()) } else { Err(io::Error::other(PageError)) }
    }
}

/// Whether one map has had an unreadable page.
pub struct PageErrorFlag {
    is_set: AtomicBool,
    counter: PageErrorCounter,
}

impl PageErrorFlag {
    pub fn is_set(&self) -> bool {
        self.is_set.load(SeqCst)
    }

    /// Must return before any thread can read the zeros. Calls must not overlap.
    pub fn record_error(&self) {
        if !self.is_set.swap(true, SeqCst) {
            self.counter.0.fetch_add(1, SeqCst);
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a page of a mapped file was unreadable, or another program has written to it")]
struct PageError;

/// Whether `error` is from [`PageErrorCounter::check_count`].
pub fn is_page_error(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<PageError>())
}
