//! The time with which the leader stamps writes. A later leader takes a task with a low timestamp
//! for an earlier write, so that time must not fall below what the other nodes have sampled.

use std::collections::VecDeque;
use std::time::Duration;

use lockstep_types::TimestampMicros;

use super::{ClusterClock, prefer_own_time};

/// Exceeds the longest time between two samples of a connected node, which is `SAMPLE_INTERVAL`
/// plus `MAX_SAMPLE_ROUND_TRIP`.
const BACKWARD_STEP_DELAY: Duration = Duration::from_secs(3);

/// Cluster times with their boot times, oldest first. Each is ahead of all newer ones.
#[derive(Default)]
pub(super) struct RecentTimes(VecDeque<(TimestampMicros, Duration)>);

impl RecentTimes {
    /// Returns the highest time of the last `BACKWARD_STEP_DELAY`, extrapolated to the boot time `now`.
    pub fn record_time(&mut self, time: TimestampMicros, now: Duration) -> TimestampMicros {
        let extrapolate_time = |(time, read_at): (TimestampMicros, Duration)| {
            time + now.saturating_sub(read_at).as_micros() as u64
        };
        while self.0.pop_front_if(|(_, read_at)| *read_at + BACKWARD_STEP_DELAY < now).is_some() {}
        while self.0.pop_back_if(|last| extrapolate_time(*last) <= time).is_some() {}
        self.0.push_back((time, now));
        extrapolate_time(self.0[0])
    }
}

impl ClusterClock {
    /// Like [`Self::get_time_micros`], but never below the voters' median. It follows a backward step
    /// only after `BACKWARD_STEP_DELAY`.
    pub fn get_write_time_micros(&self) -> TimestampMicros {
        let (own_time, times) = self.list_wall_times();
        let median = self.select_time(&times);
        let time = prefer_own_time(own_time, median).max(median);
        self.recent_times.lock().record_time(time, self.clock.get_boot_time())
    }
}
