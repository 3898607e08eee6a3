//! Detects that this process did not run for a while. A write that waited through such a pause may
//! have been given up by its client, and registering it would revert the client's later writes.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::Clock;
use parking_lot::Mutex;

use super::arrival::MAX_CONCURRENT_INTERVAL;

/// A write that is not yet in the log is refused after waiting this long in a paused process.
pub(super) const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Shorter than [`MAX_CONCURRENT_INTERVAL`], so that every stall above that is detected.
const TICK_INTERVAL: Duration = Duration::from_millis(10);

const MAX_STALL_COUNT: usize = 64;

/// When a whole machine is paused, the packets that waited for it arrive within this time after.
const DELIVERY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct PauseDetector {
    clock: Arc<dyn Clock>,
    /// The boot times of the last tick, and of the end of the last pause.
    times: Mutex<(Duration, Option<Duration>)>,
    /// The last intervals between two ticks that have ended late, oldest first.
    stalls: Mutex<VecDeque<Range<Duration>>>,
}

impl PauseDetector {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { times: Mutex::new((clock.get_boot_time(), None)), stalls: Mutex::default(), clock }
    }

    pub async fn run(&self) {
        loop {
            self.find_last_pause_end();
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Whether a request that arrived at the boot time `arrived_at` may have waited in a pause.
    pub fn has_paused_since(&self, arrived_at: Duration) -> bool {
        self.find_last_pause_end().is_some_and(|end| arrived_at < end + DELIVERY_DELAY)
    }

    /// How long a request may have waited unread before the boot time `arrived_at`.
    pub fn get_max_unread_duration(&self, arrived_at: Duration) -> Duration {
        self.find_last_pause_end();
        let stalls = self.stalls.lock();
        let stall = stalls
            .iter()
            .find(|Range { start, end }| arrived_at < *end + DELIVERY_DELAY.min(*end - *start));
        stall.map_or(Duration::ZERO, |stall| arrived_at.saturating_sub(stall.start))
    }

    /// Every call is a tick, because a request may run before the timer does after a pause.
    fn find_last_pause_end(&self) -> Option<Duration> {
        let (last_tick, last_pause_end) = &mut *self.times.lock();
        let now = self.clock.get_boot_time();
        let gap = now - std::mem::replace(last_tick, now);
        if gap > MAX_CONCURRENT_INTERVAL {
            let mut stalls = self.stalls.lock();
            // The process may not have read its sockets between two stalls that are this close.
            let previous =
                stalls.pop_back_if(|last| now - gap <= last.end + MAX_CONCURRENT_INTERVAL);
            if stalls.len() == MAX_STALL_COUNT {
                stalls.pop_front();
            }
            stalls.push_back(previous.map_or(now - gap, |stall| stall.start)..now);
        }
        if gap > MAX_PAUSE {
            tracing::warn!(?gap, "this process was paused; refusing the writes that waited in it");
            *last_pause_end = Some(now);
        }
        *last_pause_end
    }
}
