//! The holder's side of a read lease, and the staleness bound of a version (P4, P5).

use std::collections::VecDeque;
use std::time::Duration;

use lockstep_types::AppliedPosition;

use super::messages::Grant;
use crate::replica::{count_batches, count_tasks};

/// Clock rates may differ by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 10;
const MAX_OBSERVATION_COUNT: usize = 64;
/// For how long after the first grant of a session reads wait for an observed staleness bound.
const STALENESS_BOUND_TIMEOUT: Duration = Duration::from_secs(2);

/// The `stale` and `stalenessMs` fields of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Freshness {
    pub stale: bool,
    pub staleness_ms: u64,
}

/// What a lease allows for one version at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaseStatus {
    Usable,
    /// The lease is being renewed, and is usable once a few more batches are published.
    Held,
    /// The version has the lease's batches, but lacks an unfinished task that precedes every
    /// observation. Its staleness is an estimate until that task is applied, which may be never.
    StaleOnly,
    Absent,
}

#[derive(Clone, Copy, Debug, Default)]
struct Lease {
    session_nonce: u64,
    first_granted_at: Option<Duration>,
    expires_at: Duration,
    /// Never decreases within a session.
    required_batch_count: u64,
    /// Whether the last request was granted, which shows that the replica is near the majority.
    is_renewed: bool,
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
    lease: Lease,
    /// Ascending in both fields.
    observations: VecDeque<CommitObservation>,
}

impl LeaseState {
    /// A fresh answer also needs an observed staleness bound, so that it never carries an estimate.
    pub fn get_status(
        &self,
        session_nonce: u64,
        position: Option<AppliedPosition>,
        now: Duration,
    ) -> LeaseStatus {
        let lease = &self.lease;
        let has_bound = self.has_staleness_bound(position);
        let has_batches = count_batches(position) >= lease.required_batch_count;
        let is_bound_overdue =
            lease.first_granted_at.is_some_and(|time| now >= time + STALENESS_BOUND_TIMEOUT);
        if lease.session_nonce != session_nonce || now >= lease.expires_at {
            LeaseStatus::Absent
        } else if has_bound && has_batches {
            LeaseStatus::Usable
        } else if lease.is_renewed && has_batches && is_bound_overdue {
            LeaseStatus::StaleOnly
        } else if lease.is_renewed {
            LeaseStatus::Held
        } else {
            LeaseStatus::Absent
        }
    }

    pub fn has_staleness_bound(&self, position: Option<AppliedPosition>) -> bool {
        self.observations.front().is_some_and(|oldest| oldest.task_count <= count_tasks(position))
    }

    /// Makes every present and later lease of the session unusable below `batch_count` batches.
    pub fn hold_reads(&mut self, session_nonce: u64, batch_count: u64) {
        if self.lease.session_nonce != session_nonce {
            self.lease = Lease { session_nonce, ..Lease::default() };
        }
        self.lease.required_batch_count = self.lease.required_batch_count.max(batch_count);
    }

    pub fn get_held_batch_count(&self, session_nonce: u64) -> u64 {
        if self.lease.session_nonce == session_nonce { self.lease.required_batch_count } else { 0 }
    }

    /// Applies the answer to a request. `requested_at` precedes the grant, so the lease expires
    /// here before it does on the leader.
    pub fn renew_lease(
        &mut self,
        session_nonce: u64,
        grant: Option<Grant>,
        requested_at: Duration,
    ) {
        self.lease.is_renewed = false;
        if let Some(Grant { duration, required_batch_count }) = grant {
            self.hold_reads(session_nonce, required_batch_count);
            self.lease.expires_at = requested_at + duration - duration / CLOCK_DRIFT_DIVISOR;
            self.lease.is_renewed = true;
            self.lease.first_granted_at.get_or_insert(requested_at);
        }
    }

    pub fn drop_lease(&mut self) {
        self.lease.expires_at = Duration::ZERO;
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
pub(crate) fn add_drift_margin(duration: Duration) -> Duration {
    duration + duration / CLOCK_DRIFT_DIVISOR
}

#[cfg(test)]
mod tests {
    use super::*;

    const NONCE: u64 = 7;

    fn create_position(batch_count: u64) -> Option<AppliedPosition> {
        let uid = batch_count.checked_sub(1)?;
        Some(AppliedPosition { batch_uid: uid, task_uid: uid, digest: Default::default() })
    }

    fn get_status(state: &LeaseState, batch_count: u64, time_ms: u64) -> LeaseStatus {
        state.get_status(NONCE, create_position(batch_count), Duration::from_millis(time_ms))
    }

    /// Renews for 2 s from 10 s. The lease needs `required_count` batches, and the bound 3 tasks.
    fn renew_lease(state: &mut LeaseState, required_count: Option<u64>, batch_count: u64) {
        let (requested_at, duration) = (Duration::from_secs(10), Duration::from_secs(2));
        state.add_observation(CommitObservation { requested_at, task_count: 3 }, batch_count);
        let grant = required_count.map(|count| Grant { duration, required_batch_count: count });
        state.renew_lease(NONCE, grant, requested_at);
    }

    #[test]
    fn lease_needs_its_batches_its_session_and_a_bound_and_expires_early() {
        let mut state = LeaseState::default();
        renew_lease(&mut state, Some(2), 2);
        assert_eq!(get_status(&state, 2, 10_001), LeaseStatus::Held);
        renew_lease(&mut state, Some(5), 2);
        assert_eq!(get_status(&state, 4, 10_001), LeaseStatus::Held);
        assert_eq!(get_status(&state, 5, 11_799), LeaseStatus::Usable);
        assert_eq!(get_status(&state, 5, 11_800), LeaseStatus::Absent);
        let status = state.get_status(NONCE + 1, create_position(5), Duration::from_secs(10));
        assert_eq!((status, state.get_held_batch_count(NONCE + 1)), (LeaseStatus::Absent, 0));
        state.drop_lease();
        assert_eq!(get_status(&state, 5, 10_001), LeaseStatus::Absent);
    }

    #[test]
    fn hold_outlasts_renewals_and_ends_with_the_session() {
        let mut state = LeaseState::default();
        renew_lease(&mut state, Some(5), 5);
        state.hold_reads(NONCE, 7);
        assert_eq!(get_status(&state, 6, 10_001), LeaseStatus::Held);
        renew_lease(&mut state, Some(5), 6);
        assert_eq!(get_status(&state, 6, 10_001), LeaseStatus::Held);
        assert_eq!(state.get_held_batch_count(NONCE), 7);
        renew_lease(&mut state, None, 6);
        assert_eq!(get_status(&state, 6, 10_001), LeaseStatus::Absent);
        assert_eq!(get_status(&state, 7, 10_001), LeaseStatus::Usable);
        state.hold_reads(NONCE + 1, 1);
        assert_eq!(state.get_held_batch_count(NONCE + 1), 1);
        let status = state.get_status(NONCE + 1, create_position(7), Duration::from_secs(10));
        assert_eq!(status, LeaseStatus::Absent);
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
