//! The length of the search queue and its adaptive limit. The semaphores hold the searches.
//!
//! In one FIFO queue, a backlog would delay every later search until it has drained, which takes
//! long on a busy node. So searches beyond the limit are *deferred* until the queue is short.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::Usage;

/// How long after it was last empty the queue may exceed its limit, so that the burst that follows
/// a short stall is served.
pub(super) const MAX_BURST_DURATION: Duration = Duration::from_secs(1);
/// How long later searches may pass a deferred one.
pub(super) const MAX_DEFERRAL: Duration = Duration::from_millis(400);
/// By what factor the queue may exceed its limit during a burst.
pub(super) const MAX_BURST_FACTOR: usize = 4;
/// By what factor the limit shrinks at most under sustained overload.
pub(super) const SHEDDING_DIVISOR: usize = 8;
/// By how much one refusal shrinks the limit. It is slow, so that idle cores between the bursts of
/// a client restore the limit faster than its refusals shrink it.
const LIMIT_DECREMENT_PER_REFUSAL: f64 = 0.125;
/// While fewer senders than this fill the queue, each may have an equal share of its limit.
const MIN_SENDER_COUNT: usize = 8;

struct State {
    /// Includes `deferred_count`.
    length: usize,
    deferred_count: usize,
    /// The keys and tenant tokens that have a search in the queue.
    sender_count: usize,
    last_empty_time: Instant,
    adaptive_limit: f64,
}

pub(super) struct WaitQueue {
    state: Mutex<State>,
    max_length: usize,
    /// Resumes one deferred search.
    queue_shortened: Notify,
}

/// Counts one search in the queue until it is dropped.
pub(super) struct WaitGuard<'a> {
    queue: &'a WaitQueue,
    usage: Option<&'a Usage>,
    is_deferred: bool,
}

impl WaitQueue {
    pub(super) fn new(max_length: usize) -> Self {
        let state = State {
            length: 0,
            deferred_count: 0,
            sender_count: 0,
            last_empty_time: Instant::now(),
            adaptive_limit: f64::INFINITY,
        };
        Self { state: Mutex::new(state), max_length, queue_shortened: Notify::new() }
    }

    pub(super) fn max_length(&self) -> usize {
        self.max_length
    }

    pub(super) fn get_length(&self) -> usize {
        self.state.lock().length
    }

    pub(super) fn get_min_limit(&self) -> usize {
        self.max_length.div_ceil(SHEDDING_DIVISOR)
    }

    pub(super) fn double_limit(&self) {
        self.state.lock().adaptive_limit *= 2.0;
    }

    /// `usage` belongs to the search's tenant token, or else to its key.
    pub(super) fn try_enter<'a>(
        &'a self,
        usage: Option<&'a Usage>,
        now: Instant,
    ) -> Option<WaitGuard<'a>> {
        let mut state = self.state.lock();
        if state.length == 0 {
            state.last_empty_time = now;
        }
        let is_burst = now - state.last_empty_time < MAX_BURST_DURATION;
        let fixed_limit = self.max_length * if is_burst { MAX_BURST_FACTOR } else { 1 };
        let limit = state.adaptive_limit.min(fixed_limit as f64);
        let own_count = usage.map(|usage| usage.waiting_search_count.load(Relaxed));
        let is_new_sender = own_count == Some(0);
        let sender_count = state.sender_count + usize::from(is_new_sender);
        // A sender's share shrinks only by its own refusals.
        let refused_at = usage.and_then(|usage| *usage.refused_at.lock());
        let shared_length = match refused_at.is_some_and(|time| now - time < MAX_BURST_DURATION) {
            true => limit.min(self.max_length as f64),
            false => self.max_length as f64,
        };
        // The master key is not counted, so the only sender may still have a competitor.
        let share = shared_length / sender_count.max(2) as f64;
        let is_within_share = sender_count <= MIN_SENDER_COUNT
            && own_count.is_some_and(|count| (count as f64) < share);
        if (state.length as f64) < limit || is_within_share {
            let is_deferred = state.length - state.deferred_count >= self.max_length
                && !(is_new_sender || is_within_share);
            state.length += 1;
            state.deferred_count += usize::from(is_deferred);
            state.sender_count += usize::from(is_new_sender);
            if let Some(usage) = usage {
                usage.waiting_search_count.fetch_add(1, Relaxed);
            }
            return Some(WaitGuard { queue: self, usage, is_deferred });
        }
        usage.inspect(|usage| *usage.refused_at.lock() = Some(now));
        state.adaptive_limit =
            (self.get_min_limit() as f64).max(limit - LIMIT_DECREMENT_PER_REFUSAL);
        None
    }
}

impl WaitGuard<'_> {
    /// Returns at once unless the search is deferred.
    pub(super) async fn wait_until_resumed(&mut self) {
        if self.is_deferred {
            let _ = timeout(MAX_DEFERRAL, self.queue.queue_shortened.notified()).await;
            self.queue.state.lock().deferred_count -= 1;
            self.is_deferred = false;
        }
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.length -= 1;
        if self.usage.is_some_and(|usage| usage.waiting_search_count.fetch_sub(1, Relaxed) == 1) {
            state.sender_count -= 1;
        }
        state.deferred_count -= usize::from(self.is_deferred);
        // The resumed search resumes another when it leaves the queue.
        let is_short = state.length - state.deferred_count < self.queue.get_min_limit();
        if is_short && state.deferred_count > 0 {
            drop(state);
            self.queue.queue_shortened.notify_one();
        }
    }
}
