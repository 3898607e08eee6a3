//! The holder's side of a read lease, and the staleness bound of a version (P4, P5).

use std::collections::VecDeque;
use std::time::Duration;

use lockstep_types::AppliedPosition;

use crate::replica::{count_batches, count_tasks};

/// Clock rates may differ by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 10;
const MAX_OBSERVATION_COUNT: usize = 64;

/// The `stale` and `stalenessMs` fields of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness {
    pub stale: bool,
    pub staleness_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Lease {
    expires_at: Duration,
    required_batch_count: u64,
}

impl Lease {
    /// `requested_at` precedes the grant, so the lease expires here before it does on the leader.
    pub fn new(requested_at: Duration, duration: Duration, required_batch_count: u64) -> Self {
        let expires_at = requested_at + duration - duration / CLOCK_DRIFT_DIVISOR;
        Self { expires_at, required_batch_count }
    }

    pub fn is_usable(&self, batch_count: u64, now: Duration) -> bool {
        now < self.expires_at && batch_count >= self.required_batch_count
    }
}

/// Every task acknowledged before `requested_at` has a uid below `task_count`.
#[derive(Clone, Copy, Debug)]
pub(super) struct CommitObservation {
    pub requested_at: Duration,
    pub task_count: u64,
}

/// What a read needs to know, published as one immutable value.
#[derive(Clone, Debug, Default)]
pub(super) struct LeaseState {
    pub lease: Option<Lease>,
    /// The session for which `lease` was granted.
    pub session_nonce: u64,
    /// Ascending in both fields.
    observations: VecDeque<CommitObservation>,
}

impl LeaseState {
    /// A fresh answer also needs an observed staleness bound, so that it never carries an estimate.
    pub fn has_usable_lease(&self, position: Option<AppliedPosition>, now: Duration) -> bool {
        self.lease.is_some_and(|lease| lease.is_usable(count_batches(position), now))
            && self
                .observations
                .front()
                .is_some_and(|oldest| oldest.task_count <= count_tasks(position))
    }

    /// Dropping an observation only loosens a bound. The newest one that is applied always stays.
    pub fn add_observation(&mut self, observation: CommitObservation, applied_task_count: u64) {
        self.observations.pop_back_if(|last| last.task_count >= observation.task_count);
        self.observations.push_back(observation);
        if self.observations.len() <= MAX_OBSERVATION_COUNT {
            return;
        }
        if self.observations[1].task_count <= applied_task_count {
            self.observations.pop_front();
        } else {
            self.observations = self.observations.iter().copied().step_by(2).collect();
        }
    }

    /// Returns the staleness bound of a version with `task_count` tasks, if one was observed.
    pub fn get_staleness(&self, task_count: u64, now: Duration) -> Option<Duration> {
        let newest = self.observations.iter().rfind(|entry| entry.task_count <= task_count)?;
        Some(add_drift_margin(now.saturating_sub(newest.requested_at)))
    }
}

/// Returns a local duration that lasts at least `duration` on every other clock.
pub(super) fn add_drift_margin(duration: Duration) -> Duration {
    duration + duration / CLOCK_DRIFT_DIVISOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_needs_its_batches_and_expires_early() {
        let lease = Lease::new(Duration::from_secs(10), Duration::from_secs(2), 5);
        assert!(lease.is_usable(5, Duration::from_millis(11_799)));
        assert!(!lease.is_usable(4, Duration::from_millis(10_001)));
        assert!(!lease.is_usable(5, Duration::from_millis(11_800)));
    }

    #[test]
    fn staleness_bounds_a_long_backlog_in_bounded_memory() {
        let mut state = LeaseState::default();
        for second in 1..=1000 {
            let requested_at = Duration::from_secs(second);
            let observation = CommitObservation { requested_at, task_count: second };
            state.add_observation(observation, second.min(100));
        }
        let now = Duration::from_secs(1000);
        assert!(state.observations.len() <= MAX_OBSERVATION_COUNT);
        assert_eq!(state.get_staleness(100, now), Some(Duration::from_secs(990)));
        assert_eq!(state.get_staleness(1000, now), Some(Duration::ZERO));
        assert_eq!(state.get_staleness(0, now), None);
        for task_count in 100..1000 {
            let actual = Duration::from_secs(1000 - task_count);
            assert!(state.get_staleness(task_count, now) >= Some(actual));
        }
    }
}
