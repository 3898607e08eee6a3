//! Decides how many cores the requests claim. Background jobs get the others.
//!
//! A worker without work gives up its core at once. The requests take cores back only once they have
//! queued for a while, so that a core changes hands too rarely for that to cost much
//! (journal/core-scheduler.md).

use std::time::{Duration, Instant};

const STEP_INTERVAL: Duration = Duration::from_micros(500);
/// The most steps from no core to all cores.
const MAX_STEP_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct CoreDemand {
    max_core_count: usize,
    core_count: usize,
    /// The last step, or the last time at which a worker had no work.
    changed_at: Option<Instant>,
}

impl CoreDemand {
    pub fn new(max_core_count: usize) -> Self {
        Self { max_core_count, ..Self::default() }
    }

    pub fn get_core_count(&self) -> usize {
        self.core_count
    }

    /// Claims `core_count` cores, which suffice at the time `now`.
    pub fn set_core_count(&mut self, core_count: usize, now: Instant) {
        (self.core_count, self.changed_at) = (core_count.min(self.max_core_count), Some(now));
    }

    /// Records that tasks are queued, and returns whether the demand has risen.
    pub fn record_backlog(&mut self, now: Instant) -> bool {
        let is_due = self.changed_at.is_none_or(|time| now >= time + STEP_INTERVAL);
        if self.core_count == self.max_core_count || (self.core_count > 0 && !is_due) {
            return false;
        }
        self.set_core_count(self.core_count + self.max_core_count.div_ceil(MAX_STEP_COUNT), now);
        true
    }
}
