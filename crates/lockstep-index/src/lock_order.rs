//! The order in which a thread may wait for the engine's locks, pools and other threads.
//!
//! The rule: a thread waits only for a [`LockRank`] that is higher than every rank that it holds, so
//! no cycle of waits can form. Debug builds assert it. A mutex without a rank is held only for a
//! few statements, which wait for nothing with a rank.

use std::cell::Cell;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use lockstep_runtime::system::has_low_priority;
use parking_lot::{Mutex, MutexGuard};

/// Lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LockRank {
    /// The lock of a caller that runs all pending merges.
    MergeDrain,
    /// Held by a batch, from before it takes its preparations until it is staged.
    Batch,
    /// The queue of preparations, and a preparation that is running.
    Preparation,
    /// A step of the preparation of an upload that is still arriving.
    Prefix,
    /// Any thread pool except the one of [`Self::UpdatePool`].
    Pool,
    /// A merge that is being built or installed.
    Merge,
    /// Held while the committed checkpoint changes or files are packed. It is reentrant.
    Checkpoint,
    /// The publisher's `update_lock`, and the reservation for a shard's decision.
    Update,
    /// The threads of the holder of [`Self::Update`]. They run no other work.
    UpdatePool,
    /// The permit for a large document. Its holder waits for no other thread.
    LargeDocument,
}

thread_local! {
    /// The highest rank that the thread holds. Only debug builds set it.
    static HELD_RANK: Cell<Option<LockRank>> = const { Cell::new(None) };
}

/// Records that its thread holds a rank. A thread drops its guards in reverse order.
pub(crate) struct RankGuard {
    previous_rank: Option<LockRank>,
    /// Makes the guard `!Send`.
    _thread: PhantomData<*const ()>,
}

impl LockRank {
    /// Asserts that the calling thread may wait for this rank.
    #[track_caller]
    pub fn assert_wait_is_allowed(self) {
        if cfg!(debug_assertions) {
            let held_rank = HELD_RANK.get();
            let is_allowed = match self {
                Self::Checkpoint => held_rank <= Some(self),
                Self::UpdatePool => held_rank == Some(Self::Update),
                // Batches would wait for a thread that gets a tenth of a core.
                Self::Batch | Self::Update if has_low_priority() => {
                    panic!("lock order: a thread of low priority waits for {self:?}")
                }
                _ => held_rank < Some(self),
            };
            assert!(is_allowed, "lock order: the holder of {held_rank:?} waits for {self:?}");
        }
    }

    /// Call it before the lock of this rank is acquired.
    #[track_caller]
    pub fn acquire_guard(self) -> RankGuard {
        self.assert_wait_is_allowed();
        self.inherit_guard()
    }

    /// For a thread that works for the holder of this rank.
    pub fn inherit_guard(self) -> RankGuard {
        let previous_rank = cfg!(debug_assertions).then(|| HELD_RANK.replace(Some(self))).flatten();
        RankGuard { previous_rank, _thread: PhantomData }
    }
}

impl Drop for RankGuard {
    fn drop(&mut self) {
        if cfg!(debug_assertions) {
            HELD_RANK.set(self.previous_rank);
        }
    }
}

/// A mutex that is always locked at one rank.
pub(crate) struct RankedMutex<T> {
    rank: LockRank,
    mutex: Mutex<T>,
}

impl<T: Default> RankedMutex<T> {
    pub fn new(rank: LockRank) -> Self {
        Self { rank, mutex: Mutex::default() }
    }

    #[track_caller]
    pub fn lock(&self) -> RankedGuard<'_, T> {
        let _rank = self.rank.acquire_guard();
        RankedGuard { mutex_guard: self.mutex.lock(), _rank }
    }

    pub fn is_locked(&self) -> bool {
        self.mutex.is_locked()
    }
}

pub(crate) struct RankedGuard<'a, T> {
    /// For a wait on a `Condvar`.
    pub mutex_guard: MutexGuard<'a, T>,
    _rank: RankGuard,
}

impl<T> Deref for RankedGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &Self::Target {
        &self.mutex_guard
    }
}

impl<T> DerefMut for RankedGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.mutex_guard
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use std::panic::catch_unwind;

    use super::LockRank::*;

    #[test]
    fn a_thread_may_wait_only_for_a_higher_rank() {
        let batch_guard = Batch.acquire_guard();
        let update_guard = Update.acquire_guard();
        UpdatePool.assert_wait_is_allowed();
        for rank in [Batch, Preparation, Pool, Merge, Checkpoint, Update] {
            assert!(catch_unwind(|| rank.assert_wait_is_allowed()).is_err(), "{rank:?}");
        }
        drop(update_guard);
        Preparation.assert_wait_is_allowed();
        assert!(catch_unwind(|| UpdatePool.assert_wait_is_allowed()).is_err());
        drop(batch_guard);
        MergeDrain.assert_wait_is_allowed();
    }
}
