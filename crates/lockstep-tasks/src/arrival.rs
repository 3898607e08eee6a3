//! Bounds of the time at which a write's last byte reached a node. No wall clock is involved.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The time since the leader of `term` committed its first entry, on that leader's monotonic clock.
/// No earlier leader commits anything after that entry, so the lexicographic order is chronological.
/// A time before that entry has a second name, with this term and negative `micros`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderTime {
    pub term: u64,
    pub micros: i64,
}

impl LeaderTime {
    pub fn from_term_start(term: u64) -> Self {
        Self { term, micros: 0 }
    }

    pub fn add_duration(self, duration: Duration) -> Self {
        Self { micros: self.micros + duration.as_micros() as i64, ..self }
    }

    pub fn subtract_duration(self, duration: Duration) -> Self {
        Self { micros: self.micros - duration.as_micros() as i64, ..self }
    }
}

/// A reading of the monotonic clock of the process that received a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalTime {
    pub process_id: u64,
    pub micros: u64,
}

/// A lower or upper bound of an arrival on two clocks. The default precedes every arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalBound {
    pub leader_time: LeaderTime,
    pub local_time: Option<LocalTime>,
}

/// When the write of a task arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskArrival {
    pub latest: ArrivalBound,
    /// The maximum of `latest` over this task and all earlier ones.
    pub max_leader_time: LeaderTime,
}
