//! The semaphore of searches. A search that ends passes its permits to a similar one.

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::affinity::{Affinity, AffinityQueue, QueueTicket};

struct Waiter {
    permit_count: usize,
    /// It is closed if the search was canceled, and is then discarded at its turn.
    grant: oneshot::Sender<()>,
}

struct State {
    available_count: usize,
    waiters: AffinityQueue<Waiter>,
}

pub(super) struct SearchSemaphore(Mutex<State>);

/// Releases its permits when it is dropped.
pub(super) struct Permits<'a> {
    semaphore: &'a SearchSemaphore,
    count: usize,
    affinity: Option<Affinity>,
    /// Present until the permits are known to be granted.
    pending_grant: Option<oneshot::Receiver<()>>,
}

impl SearchSemaphore {
    pub fn new(permit_count: usize) -> Self {
        Self(Mutex::new(State { available_count: permit_count, waiters: Default::default() }))
    }

    pub fn count_available_permits(&self) -> usize {
        self.0.lock().available_count
    }

    pub fn try_acquire_permits(
        &self,
        count: usize,
        affinity: Option<Affinity>,
    ) -> Option<Permits<'_>> {
        let is_granted = self.0.lock().try_take_permits(count);
        is_granted.then(|| Permits { semaphore: self, count, affinity, pending_grant: None })
    }

    pub async fn acquire_permits(&self, count: usize, ticket: Option<QueueTicket>) -> Permits<'_> {
        let pending_grant = {
            let mut state = self.0.lock();
            (!state.try_take_permits(count)).then(|| {
                let (grant, receiver) = oneshot::channel();
                state.waiters.push_item(Waiter { permit_count: count, grant }, ticket);
                receiver
            })
        };
        let affinity = ticket.map(|ticket| ticket.affinity);
        let mut permits = Permits { semaphore: self, count, affinity, pending_grant };
        if let Some(grant) = &mut permits.pending_grant {
            grant.await.expect("the semaphore outlives its waiters");
            permits.pending_grant = None;
        }
        permits
    }

    fn release_permits(&self, count: usize, affinity: Option<Affinity>) {
        let State { available_count, waiters } = &mut *self.0.lock();
        *available_count += count;
        while *available_count > 0
            && let Some((waiter, _)) =
                waiters.pop_item_if(affinity, |waiter| waiter.permit_count <= *available_count)
        {
            if waiter.grant.send(()).is_ok() {
                *available_count -= waiter.permit_count;
            }
        }
    }
}

impl State {
    fn try_take_permits(&mut self, count: usize) -> bool {
        let is_granted = self.waiters.is_empty() && count <= self.available_count;
        self.available_count -= if is_granted { count } else { 0 };
        is_granted
    }
}

impl Drop for Permits<'_> {
    fn drop(&mut self) {
        // The grant can arrive between the last poll and the cancellation.
        let is_granted = self.pending_grant.as_mut().is_none_or(|grant| {
            grant.close();
            grant.try_recv().is_ok()
        });
        if is_granted {
            self.semaphore.release_permits(self.count, self.affinity);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_canceled_search_keeps_no_permit_before_or_after_its_grant() {
        for is_granted_first in [false, true] {
            let semaphore = SearchSemaphore::new(2);
            let mut held = semaphore.try_acquire_permits(2, None);
            let [mut canceled, mut later] =
                [2, 1].map(|it| semaphore.acquire_permits(it, None).boxed());
            assert!(
                (&mut canceled).now_or_never().is_none() && (&mut later).now_or_never().is_none()
            );
            held.take_if(|_| is_granted_first);
            drop((canceled, held));
            let permits = later.now_or_never().expect("the later search gets a permit");
            assert_eq!(semaphore.count_available_permits(), 1);
            drop(permits);
            assert!(semaphore.try_acquire_permits(2, None).is_some());
        }
    }

    #[test]
    fn a_new_search_does_not_take_the_permits_that_a_waiting_one_needs() {
        let semaphore = SearchSemaphore::new(2);
        let held = semaphore.try_acquire_permits(1, None);
        let mut waiting = semaphore.acquire_permits(2, None).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        assert!(semaphore.try_acquire_permits(1, None).is_none());
        drop(held);
        assert!(waiting.now_or_never().is_some());
    }
}
