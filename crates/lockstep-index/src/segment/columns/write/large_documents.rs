//! Limits how many large documents the threads of a process turn into columns at once. One takes up
//! to 50 times its size until its chunk is encoded.

use std::cell::Cell;

use lockstep_cores::release_core;
use parking_lot::{Condvar, Mutex};

const MIN_LARGE_DOCUMENT_BYTES: usize = 1 << 20;
/// A larger document is admitted alone.
const MAX_ADMITTED_BYTES: usize = 20 << 20;

static ADMITTED_BYTES: Mutex<usize> = Mutex::new(0);
static RELEASED: Condvar = Condvar::new();

thread_local! {
    /// A pool's thread may run another task before its own ends, and must not wait for itself.
    static HOLDS_PERMIT: Cell<bool> = const { Cell::new(false) };
}

/// Must be dropped on the thread that acquired it.
pub(super) struct LargeDocumentPermit(usize);

impl LargeDocumentPermit {
    /// Returns `None` at once if a document of `size_bytes` needs no permit.
    #[inline]
    pub fn acquire(size_bytes: usize) -> Option<Self> {
        (size_bytes >= MIN_LARGE_DOCUMENT_BYTES && !HOLDS_PERMIT.replace(true)).then(|| {
            release_core(|| {
                let mut admitted_bytes = ADMITTED_BYTES.lock();
                let is_full = |sum: &mut usize| *sum > 0 && *sum + size_bytes > MAX_ADMITTED_BYTES;
                RELEASED.wait_while(&mut admitted_bytes, is_full);
                *admitted_bytes += size_bytes;
            });
            Self(size_bytes)
        })
    }
}

impl Drop for LargeDocumentPermit {
    fn drop(&mut self) {
        HOLDS_PERMIT.set(false);
        *ADMITTED_BYTES.lock() -= self.0;
        RELEASED.notify_all();
    }
}
