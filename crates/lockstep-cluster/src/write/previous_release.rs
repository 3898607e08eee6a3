//! Writes beside the nodes of release 0.3.0, which know no leader time. They state times on the
//! leader's boot clock, which they sample with `clock.read`.

use std::time::Duration;

use lockstep_tasks::{ArrivalBound, LocalTime};
use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

use super::arrival::{ArrivalClaim, MAX_CONCURRENT_INTERVAL};
use crate::clock::BootTimestamp;
use crate::replica::ReplicaContext;

/// The leader's boot time, which is at most `max_error` after `lower_bound`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct TimeEstimate {
    pub lower_bound: BootTimestamp,
    max_error: Duration,
}

/// Marks a retry that has joined a queued write. Its content is not needed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RetryDelay {}

/// The [`ArrivalClaim`] of release 0.3.0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ArrivalStamp {
    local_time: BootTimestamp,
    age: Duration,
    max_age_error: Duration,
    was_reserved: bool,
    sent_at: Option<TimeEstimate>,
    strict_bounds: Option<TimeEstimate>,
    /// These two make the leader rely on `strict_bounds` alone.
    has_drift: bool,
    is_listing_confirmed: bool,
    pub retry_delay: Option<RetryDelay>,
}

/// Bounds the boot time of the voter `leader_id` at this process's `boot_time`.
pub(super) fn estimate_boot_time(
    context: &ReplicaContext,
    leader_id: Option<NodeId>,
    boot_time: Duration,
) -> Option<TimeEstimate> {
    let sample = context.clock.get_sample(leader_id?)?;
    let read_at = sample.reading.timestamp;
    let extrapolate_time = |from: Duration| {
        ((read_at.boot_time + boot_time).saturating_sub(from), boot_time.abs_diff(from) / 10)
    };
    let (time, max_drift) = extrapolate_time(sample.received_at);
    let lower_bound = BootTimestamp { boot_time: time.saturating_sub(max_drift), ..read_at };
    let (time, max_drift) = extrapolate_time(sample.sent_at);
    Some(TimeEstimate { lower_bound, max_error: time + max_drift - lower_bound.boot_time })
}

impl ArrivalStamp {
    pub fn new(context: &ReplicaContext, leader_id: Option<NodeId>, claim: ArrivalClaim) -> Self {
        let now = context.get_time();
        let boot_time = now - claim.min_age;
        Self {
            local_time: BootTimestamp { process_id: context.clock.get_process_id(), boot_time },
            age: claim.min_age,
            max_age_error: claim.max_age - claim.min_age,
            was_reserved: false,
            sent_at: estimate_boot_time(context, leader_id, now),
            strict_bounds: estimate_boot_time(context, leader_id, boot_time),
            has_drift: true,
            is_listing_confirmed: true,
            retry_delay: None,
        }
    }

    /// Returns `None` unless the submitter has sampled this process.
    pub fn convert_to_claim(self, context: &ReplicaContext, term: u64) -> Option<ArrivalClaim> {
        let error = self.max_age_error + MAX_CONCURRENT_INTERVAL * self.was_reserved.into();
        let boot_time =
            resolve_timestamp(context, self.strict_bounds?.lower_bound)?.saturating_sub(error);
        let clock = context.consensus.leader_clock();
        let (leader_time, earliest_in_term) =
            (clock.bound_time(boot_time), clock.bound_time_before_term(term, boot_time));
        let micros = self.local_time.boot_time.saturating_sub(error).as_micros() as u64;
        let local_time = Some(LocalTime { process_id: self.local_time.process_id, micros });
        let earliest = ArrivalBound { leader_time, local_time };
        Some(ArrivalClaim {
            earliest,
            earliest_in_term,
            max_age: self.age + error,
            min_age: self.age,
        })
    }
}

/// Returns the boot time that `timestamp` names, or `None` if it refers to another process.
pub(super) fn resolve_timestamp(
    context: &ReplicaContext,
    timestamp: BootTimestamp,
) -> Option<Duration> {
    (timestamp.process_id == context.clock.get_process_id()).then_some(timestamp.boot_time)
}
