//! Shortens the wait for a shard whose members are all paused or cut off. Otherwise its reads would
//! occupy every connection of a client's pool, and so delay the reads of the other shards.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a read waits while the breaker is open.
pub(super) const OPEN_TIMEOUT: Duration = Duration::from_millis(100);
/// One read in this interval keeps its full timeout, so that a slow member closes the breaker too.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct BreakerState {
    last_reply_at: Option<Instant>,
    /// `None` while the breaker is closed.
    next_probe_at: Option<Instant>,
}

/// Opens when a read times out and no member has replied to any read since its start. Any reply closes it.
#[derive(Default)]
pub(super) struct CircuitBreaker(Mutex<BreakerState>);

impl CircuitBreaker {
    pub fn record_reply(&self) {
        *self.0.lock() = BreakerState { last_reply_at: Some(Instant::now()), next_probe_at: None };
    }

    pub fn record_timeout(&self, read_started_at: Instant) {
        let mut state = self.0.lock();
        if state.last_reply_at < Some(read_started_at) {
            state.next_probe_at.get_or_insert_with(Instant::now);
        }
    }

    /// Whether a read that has waited for [`OPEN_TIMEOUT`] may wait on.
    pub fn allow_wait(&self) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let Some(next_probe_at) = &mut state.next_probe_at else { return true };
        let is_probe = *next_probe_at <= now;
        if is_probe {
            *next_probe_at = now + PROBE_INTERVAL;
        }
        is_probe
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn allows_one_wait_per_interval_from_a_timeout_until_a_reply() {
        let (breaker, started_at) = (CircuitBreaker::default(), Instant::now());
        let allow_two_waits = || [breaker.allow_wait(), breaker.allow_wait()];
        assert_eq!(allow_two_waits(), [true, true]);
        for _ in 0..2 {
            tokio::time::advance(PROBE_INTERVAL).await;
            breaker.record_timeout(started_at);
            assert_eq!(allow_two_waits(), [true, false]);
        }
        breaker.record_reply();
        breaker.record_timeout(started_at);
        assert_eq!(allow_two_waits(), [true, true]);
    }
}
