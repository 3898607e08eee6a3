//! The memory budget of a node. It delays or refuses work, and never decides a task's outcome.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

/// Clones share one budget.
#[derive(Clone, Debug)]
pub struct MemoryBudget(Arc<BudgetState>);

#[derive(Debug)]
struct BudgetState {
    limit_bytes: u64,
    reserved_bytes: Mutex<u64>,
    released: Condvar,
}

/// Returns its bytes to the budget when it is dropped.
#[derive(Debug)]
#[must_use]
pub struct MemoryReservation {
    budget: MemoryBudget,
    size_bytes: u64,
}

impl MemoryBudget {
    pub const DEFAULT_LIMIT_BYTES: u64 = 3 << 30;

    pub fn new(limit_bytes: u64) -> Self {
        Self(Arc::new(BudgetState {
            limit_bytes,
            reserved_bytes: Mutex::new(0),
            released: Condvar::new(),
        }))
    }

    pub fn limit_bytes(&self) -> u64 {
        self.0.limit_bytes
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        *self.0.reserved_bytes.lock()
    }

    /// For work that can be refused or skipped, such as uploads, responses and caches.
    pub fn try_reserve(&self, size_bytes: u64) -> Option<MemoryReservation> {
        let mut reserved_bytes = self.0.reserved_bytes.lock();
        self.has_room(*reserved_bytes, size_bytes)
            .then(|| self.add_reservation(&mut reserved_bytes, size_bytes))
    }

    /// Blocks until there is room. Reserves at most half of the limit, so that long-lived
    /// reservations cannot exclude a large job. The caller must hold no other reservation.
    pub fn reserve_blocking(&self, size_bytes: u64) -> MemoryReservation {
        let size_bytes = size_bytes.min(self.0.limit_bytes / 2);
        let mut reserved_bytes = self.0.reserved_bytes.lock();
        while !self.has_room(*reserved_bytes, size_bytes) {
            self.0.released.wait(&mut reserved_bytes);
        }
        self.add_reservation(&mut reserved_bytes, size_bytes)
    }

    /// Accounts for work that must not wait, such as a committed batch. It may exceed the limit,
    /// which then delays or refuses other work.
    pub fn force_reserve(&self, size_bytes: u64) -> MemoryReservation {
        self.add_reservation(&mut self.0.reserved_bytes.lock(), size_bytes)
    }

    fn has_room(&self, reserved_bytes: u64, size_bytes: u64) -> bool {
        reserved_bytes.saturating_add(size_bytes) <= self.0.limit_bytes
    }

    fn add_reservation(&self, reserved_bytes: &mut u64, size_bytes: u64) -> MemoryReservation {
        *reserved_bytes += size_bytes;
        MemoryReservation { budget: self.clone(), size_bytes }
    }
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(Self::DEFAULT_LIMIT_BYTES)
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        *self.budget.0.reserved_bytes.lock() -= self.size_bytes;
        self.budget.0.released.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_admits_waiting_and_refused_work() {
        let budget = MemoryBudget::new(100);
        let first = budget.force_reserve(120);
        assert!(budget.try_reserve(1).is_none());
        let waiter = std::thread::scope(|scope| {
            let waiter = scope.spawn(|| budget.reserve_blocking(500));
            drop(first);
            waiter.join().unwrap()
        });
        assert_eq!(budget.get_reserved_bytes(), 50);
        assert!(budget.try_reserve(51).is_none());
        drop(waiter);
        assert!(budget.try_reserve(100).is_some());
    }
}
