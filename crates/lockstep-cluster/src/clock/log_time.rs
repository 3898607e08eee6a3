//! The times with which recent leaders stamped their entries. The cluster time steps when the voters
//! change or their clocks are set, so the present one does not tell the age of an earlier entry.

use std::collections::VecDeque;
use std::time::Duration;

use lockstep_types::TimestampMicros;
use serde::{Deserialize, Serialize};

use super::{CLOCK_RATE_ERROR_DIVISOR, ClusterClock, SAMPLE_INTERVAL};

const MAX_SAMPLE_COUNT: usize = 1024;

/// Bounds of the timestamp that a leader would have logged at one instant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogTimeBounds {
    pub min: TimestampMicros,
    pub max: TimestampMicros,
}

impl LogTimeBounds {
    pub fn subtract_duration(self, duration: Duration) -> Self {
        let micros = duration.as_micros() as u64;
        Self { min: self.min.saturating_sub(micros), max: self.max.saturating_sub(micros) }
    }

    /// Moves the bounds from the local boot time `from` to `to`, for every tolerated clock rate.
    fn extrapolate_bounds(self, from: Duration, to: Duration) -> Self {
        let max_drift = (to.abs_diff(from) / CLOCK_RATE_ERROR_DIVISOR).as_micros() as u64;
        let (from, to) = (from.as_micros() as u64, to.as_micros() as u64);
        Self {
            min: (self.min + to).saturating_sub(from + max_drift),
            max: (self.max + to + max_drift).saturating_sub(from),
        }
    }
}

/// Samples with their local boot times, oldest first.
#[derive(Default)]
pub(super) struct LogTimeHistory(VecDeque<(LogTimeBounds, Duration)>);

impl ClusterClock {
    /// Returns `None` unless this node stamps log entries.
    pub(super) fn read_log_time(&self) -> Option<TimestampMicros> {
        let view = self.consensus.get_view();
        (view.leader_id == Some(view.node_id) && self.has_majority(&view))
            .then(|| self.get_time_micros())
    }

    /// Records a result of [`Self::read_log_time`] that is at most `max_age` old.
    pub(super) fn record_log_time(&self, time: Option<TimestampMicros>, max_age: Duration) {
        let Some(min) = time else { return };
        let bounds = LogTimeBounds { min, max: min + max_age.as_micros() as u64 };
        let (samples, now) = (&mut self.log_times.lock().0, self.clock.get_boot_time());
        let is_redundant = samples.back().is_some_and(|&(last, sampled_at)| {
            let expected = last.extrapolate_bounds(sampled_at, now);
            now < sampled_at + SAMPLE_INTERVAL / 2
                && expected.min <= bounds.max
                && bounds.min <= expected.max
        });
        if !is_redundant {
            if samples.len() == MAX_SAMPLE_COUNT {
                samples.pop_front();
            }
            samples.push_back((bounds, now));
        }
    }

    /// Bounds this process's `boot_time` on the lowest time scale that a leader has used since then.
    pub fn bound_log_time(&self, boot_time: Duration) -> Option<LogTimeBounds> {
        let samples = &self.log_times.lock().0;
        let earlier_count = samples.partition_point(|(_, sampled_at)| *sampled_at <= boot_time);
        (samples.range(earlier_count.saturating_sub(1)..))
            .map(|(bounds, sampled_at)| bounds.extrapolate_bounds(*sampled_at, boot_time))
            .min_by_key(|bounds| bounds.max)
    }
}
