//! How long a write waits for earlier writes that may still be on their way to the leader.
//!
//! In an overloaded cluster, writes overtake each other on the way, and the overtaken one would be
//! refused. The wait follows the recent delays of the second slowest node, so it is zero in a healthy
//! cluster, and a single slow node cannot raise it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// Shorter delays cause no wait.
const MIN_DELAY: Duration = Duration::from_millis(20);
/// The next delay may be this many times the longest recent one.
const DELAY_FACTOR: u32 = 4;
const MAX_SORTING_TIME: Duration = Duration::from_millis(500);
const HISTORY_DURATION: Duration = Duration::from_secs(3);

pub(super) struct ArrivalDelays {
    started_at: Instant,
    /// By submitter, the recent delays that no later one has exceeded, with their times.
    delays: BTreeMap<String, Vec<(Instant, Duration)>>,
}

impl ArrivalDelays {
    pub fn new() -> Self {
        Self { started_at: Instant::now(), delays: BTreeMap::new() }
    }

    /// `delay` is the time from a write's arrival at `submitter` until it got its position.
    pub fn record_delay(&mut self, submitter: &str, delay: Duration) {
        // The wait for an election says nothing about the next write.
        let delay = delay.min(self.started_at.elapsed());
        if delay >= MIN_DELAY {
            let delays = self.delays.entry(submitter.into()).or_default();
            delays.retain(|(_, other)| *other > delay);
            delays.push((Instant::now(), delay));
        }
    }

    pub fn get_sorting_time(&mut self) -> Duration {
        self.delays.retain(|_, delays| {
            delays.retain(|(time, _)| time.elapsed() < HISTORY_DURATION);
            !delays.is_empty()
        });
        let mut max_delays = Vec::from_iter(self.delays.values().map(|delays| delays[0].1));
        max_delays.sort_unstable();
        let delay = max_delays.into_iter().nth_back(1).unwrap_or_default();
        MAX_SORTING_TIME.min(delay * DELAY_FACTOR)
    }
}
