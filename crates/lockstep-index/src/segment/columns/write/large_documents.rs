//! Limits how many large documents the threads of a process turn into columns at once. One takes up
//! to 50 times its size until its chunk is encoded.

use lockstep_cores::release_core;
use parking_lot::{Condvar, Mutex};

use crate::lock_order::{LockRank, RankGuard};
use crate::parallel::SequentialGuard;

const MIN_LARGE_DOCUMENT_BYTES: usize = 1 << 20;
/// A larger document is admitted alone.
const MAX_ADMITTED_BYTES: usize = 20 << 20;

static ADMITTED_BYTES: Mutex<usize> = Mutex::new(0);
static RELEASED: Condvar = Condvar::new();

/// Its holder waits for no other thread, because that one may be waiting for a permit.
pub(super) struct LargeDocumentPermit {
    size_bytes: usize,
    _rank: RankGuard,
    _sequential: SequentialGuard,
}

impl LargeDocumentPermit {
    /// Returns `None` at once if a document of `size_bytes` needs no permit.
    #[inline]
    pub fn acquire(size_bytes: usize) -> Option<Self> {
        (size_bytes >= MIN_LARGE_DOCUMENT_BYTES).then(|| {
            let _rank = LockRank::LargeDocument.acquire_guard();
            release_core(|| {
                let mut admitted_bytes = ADMITTED_BYTES.lock();
                let is_full = |sum: &mut usize| *sum > 0 && *sum + size_bytes > MAX_ADMITTED_BYTES;
                RELEASED.wait_while(&mut admitted_bytes, is_full);
                *admitted_bytes += size_bytes;
            });
            Self { size_bytes, _rank, _sequential: SequentialGuard::for_current_thread() }
        })
    }
}

impl Drop for LargeDocumentPermit {
    fn drop(&mut self) {
        *ADMITTED_BYTES.lock() -= self.size_bytes;
        RELEASED.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;
    use crate::parallel::{map_in_parallel, sort_by_unique_key};
    use crate::priority::create_foreground_pool;

    /// Each of several segments has several chunks, and each chunk sorts the values of a large document.
    #[test]
    fn sorts_under_a_permit_finish_while_other_chunks_wait_for_it() {
        let encode_chunk = |_| {
            let _permit = LargeDocumentPermit::acquire(MAX_ADMITTED_BYTES);
            let mut values = Vec::from_iter((0..200_000u32).map(|it| it.wrapping_mul(2654435761)));
            sort_by_unique_key(&mut values, |&value| value);
            Ok::<_, Infallible>(values.is_sorted())
        };
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            let pool = create_foreground_pool("test", 6).unwrap();
            let encode_segment = |_| map_in_parallel(vec![(); 3], encode_chunk);
            for _ in 0..20 {
                let Ok(results) = pool.install(|| map_in_parallel(vec![(); 2], encode_segment));
                assert_eq!(results.concat(), [true; 6]);
            }
            sender.send(()).unwrap();
        });
        receiver.recv_timeout(Duration::from_secs(120)).expect("the pool has deadlocked");
    }
}
