//! When the last byte of a write reached its submitter, and which of two writes may be the later one.
//!
//! The lower bound is the leader time that the submitter had received by then, extrapolated. The
//! upper bound is the leader time at which an attempt is received, less the age that it states.

use std::ops::Range;
use std::time::Duration;

use lockstep_tasks::{ArrivalBound, LeaderTime, LocalTime};
use serde::{Deserialize, Serialize};

use crate::consensus::compute_min_duration;
use crate::replica::ReplicaContext;

/// Writes whose arrivals are at most this far apart are concurrent, so neither is refused for
/// being registered after the other.
pub(super) const MAX_CONCURRENT_INTERVAL: Duration = Duration::from_millis(25);

/// An arrival as one attempt states it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ArrivalClaim {
    pub earliest: ArrivalBound,
    /// If `earliest` is in an earlier term, the same bound on the present leader's clock. Without it,
    /// any two writes that have waited through an election would be in doubt.
    pub earliest_in_term: Option<LeaderTime>,
    /// The time from the earliest and from the latest possible arrival until this attempt.
    pub max_age: Duration,
    pub min_age: Duration,
}

impl ArrivalClaim {
    /// The write arrived within `period`, on this process's boot clock.
    pub fn new(context: &ReplicaContext, term: u64, period: &Range<Duration>) -> Self {
        let (process_id, micros) =
            (context.clock.get_process_id(), period.start.as_micros() as u64);
        let clock = context.consensus.leader_clock();
        let leader_time = clock.bound_time(period.start);
        let earliest_in_term = (leader_time.term < term)
            .then(|| clock.bound_time_before_term(term, period.start))
            .flatten();
        let earliest =
            ArrivalBound { leader_time, local_time: Some(LocalTime { process_id, micros }) };
        let now = context.get_time();
        Self { earliest, earliest_in_term, max_age: now - period.start, min_age: now - period.end }
    }

    /// Returns the upper bound for an attempt that the leader received at `received_at`.
    pub fn compute_latest(&self, received_at: LeaderTime) -> ArrivalBound {
        let leader_time = received_at.subtract_duration(compute_min_duration(self.min_age));
        let error_micros = self.max_age.saturating_sub(self.min_age).as_micros() as u64;
        ArrivalBound {
            leader_time,
            local_time: (self.earliest.local_time)
                .map(|time| LocalTime { micros: time.micros + error_micros, ..time }),
        }
    }
}

/// Returns the last time that is certainly concurrent with an arrival at or after `earliest`.
pub(super) fn compute_concurrency_end(earliest: LeaderTime) -> LeaderTime {
    earliest.add_duration(compute_min_duration(MAX_CONCURRENT_INTERVAL))
}

/// Whether a write that had arrived by `latest` may be over [`MAX_CONCURRENT_INTERVAL`] later than one
/// that arrived at or after `earliest`. Either clock can rule that out.
pub(super) fn may_be_later(latest: ArrivalBound, earliest: ArrivalBound) -> bool {
    let interval_micros = compute_min_duration(MAX_CONCURRENT_INTERVAL).as_micros() as u64;
    latest.leader_time > compute_concurrency_end(earliest.leader_time)
        && latest.local_time.zip(earliest.local_time).is_none_or(|(latest, earliest)| {
            latest.process_id != earliest.process_id
                || latest.micros > earliest.micros + interval_micros
        })
}
