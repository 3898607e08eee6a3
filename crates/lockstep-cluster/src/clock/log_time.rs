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
struct LogTimeHistory(VecDeque<(LogTimeBounds, Duration)>);

impl LogTimeHistory {
    fn add_sample(&mut self, bounds: LogTimeBounds, now: Duration) {
        let is_redundant = self.0.back().is_some_and(|&(last, sampled_at)| {
            let expected = last.extrapolate_bounds(sampled_at, now);
            now < sampled_at + SAMPLE_INTERVAL / 2
                && expected.min <= bounds.max
                && bounds.min <= expected.max
        });
        if !is_redundant {
            if self.0.len() == MAX_SAMPLE_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((bounds, now));
        }
    }

    fn count_samples_until(&self, boot_time: Duration) -> usize {
        self.0.partition_point(|(_, sampled_at)| *sampled_at <= boot_time)
    }

    fn bound_time(&self, boot_time: Duration) -> Option<LogTimeBounds> {
        (self.0.range(self.count_samples_until(boot_time).saturating_sub(1)..))
            .map(|(bounds, sampled_at)| bounds.extrapolate_bounds(*sampled_at, boot_time))
            .min_by_key(|bounds| bounds.max)
    }
}

#[derive(Default)]
pub(super) struct LogTimes {
    samples: LogTimeHistory,
    /// This node's own cluster time, until its first sample of a leader.
    estimates: LogTimeHistory,
    /// The known time of an earlier process of this boot, with its boot time.
    stored_time: Option<(TimestampMicros, Duration)>,
}

impl ClusterClock {
    /// Returns `None` unless this node stamps log entries.
    pub(super) fn read_log_time(&self) -> Option<TimestampMicros> {
        let view = self.consensus.get_view();
        let time = (view.leader_id == Some(view.node_id) && self.has_majority(&view))
            .then(|| self.get_time_micros())?;
        self.recent_times.lock().record_time(time, self.clock.get_boot_time());
        Some(time)
    }

    /// Records a result of [`Self::read_log_time`] that is at most `max_age` old.
    pub(super) fn record_log_time(&self, time: Option<TimestampMicros>, max_age: Duration) {
        let Some(min) = time else { return };
        let bounds = LogTimeBounds { min, max: min + max_age.as_micros() as u64 };
        self.log_times.lock().samples.add_sample(bounds, self.clock.get_boot_time());
    }

    pub(super) fn record_log_time_estimate(&self) {
        let (time, mut log_times) = (self.get_time_micros(), self.log_times.lock());
        if log_times.samples.0.is_empty() {
            let bounds = LogTimeBounds { min: time, max: time };
            log_times.estimates.add_sample(bounds, self.clock.get_boot_time());
        }
    }

    pub fn set_stored_log_time(&self, known_time: Option<(TimestampMicros, Duration)>) {
        self.log_times.lock().stored_time = known_time;
    }

    /// Bounds this process's `boot_time` on the lowest time scale that a leader has used since then.
    pub fn bound_log_time(&self, boot_time: Duration) -> Option<LogTimeBounds> {
        self.log_times.lock().samples.bound_time(boot_time)
    }

    /// Whether this process had sampled a leader by `boot_time`.
    pub fn has_log_time_sample(&self, boot_time: Duration) -> bool {
        self.log_times.lock().samples.count_samples_until(boot_time) > 0
    }

    /// This node's own cluster time at `boot_time`, or `None` if it had sampled a leader by then.
    /// The stored known time replaces an estimate that contradicts it.
    pub fn estimate_unsampled_log_time(&self, boot_time: Duration) -> Option<LogTimeBounds> {
        if self.has_log_time_sample(boot_time) {
            return None;
        }
        let log_times = self.log_times.lock();
        let stored_bounds = log_times.stored_time.map(|(time, known_at)| {
            LogTimeBounds { min: time, max: time }.extrapolate_bounds(known_at, boot_time)
        });
        let is_plausible = |estimate: &LogTimeBounds| {
            stored_bounds.is_none_or(|it| it.min <= estimate.max && estimate.min <= it.max)
        };
        log_times.estimates.bound_time(boot_time).filter(is_plausible).or(stored_bounds)
    }
}
