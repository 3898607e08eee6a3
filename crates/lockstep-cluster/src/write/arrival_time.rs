//! When the last byte of a write reached its submitter. The leader orders writes by this time.

use std::time::Duration;

use lockstep_types::TimestampMicros;
use serde::{Deserialize, Serialize};

use crate::clock::{BootTimestamp, ClusterClock, LeaderTimeEstimate, LogTimeBounds};
use crate::lease::add_drift_margin;

/// From this cluster version on, the leader reads each [`ArrivalStamp`], and writes reserve their
/// position while their body is processed, and are all confirmed.
pub(super) const ARRIVAL_ORDER_VERSION: u32 = 3;

/// Writes whose arrivals are at most this far apart are concurrent, so neither is refused for
/// being registered after the other.
pub(super) const MAX_CONCURRENT_INTERVAL: Duration = Duration::from_millis(25);

/// An arrival time as one attempt states it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ArrivalStamp {
    /// On the submitter's clock.
    pub local_time: BootTimestamp,
    /// The time from the arrival until this attempt.
    pub age: Duration,
    pub sent_at: Option<LeaderTimeEstimate>,
    /// Bounds of the arrival that hold for every tolerated clock.
    pub strict_bounds: Option<LeaderTimeEstimate>,
    /// Whether the write has lost a reservation, which clients may have seen in the queue.
    #[serde(default)]
    pub was_reserved: bool,
    /// The write may be this much older than `age`.
    #[serde(default)]
    pub max_age_error: Duration,
    /// Whether the submitter has measured different clock rates.
    #[serde(default)]
    pub has_drift: bool,
    /// The arrival according to the leaders that the submitter has sampled.
    #[serde(default)]
    pub log_time: Option<LogTimeBounds>,
    /// The arrival according to the submitter itself, if it had sampled no leader by then.
    #[serde(default)]
    pub unsampled_log_time: Option<LogTimeBounds>,
    /// Whether the write was confirmed under the leader that listed it, with a valid stamp.
    #[serde(default)]
    pub is_listing_confirmed: bool,
    /// Set for a retry that has joined a queued write. The other fields describe the retry.
    pub retry_delay: Option<RetryDelay>,
}

/// The time from the arrival of a write until that of its retry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RetryDelay {
    min: Duration,
    max: Duration,
    strict_min: Duration,
    strict_max: Duration,
}

/// The bounds of an arrival time on the leader's boot clock. `earliest` and `latest` are narrow, and
/// assume equal rates unless the submitter has measured a drift. The strict bounds hold for every
/// tolerated clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ArrivalTime {
    /// `None` if the submitter knows only bounds.
    local_time: Option<BootTimestamp>,
    pub earliest: Duration,
    pub latest: Duration,
    /// As in [`ArrivalStamp`], for the earliest arrival.
    log_time: Option<LogTimeBounds>,
    unsampled_log_time: Option<LogTimeBounds>,
    strict_earliest: Duration,
    strict_latest: Duration,
    was_reserved: bool,
}

impl ArrivalStamp {
    /// Returns `None` unless `sent_at` refers to this process, whose boot time is `now`.
    pub fn to_leader_time(self, clock: &ClusterClock, now: Duration) -> Option<ArrivalTime> {
        let LeaderTimeEstimate { lower_bound, max_error } = self.sent_at?;
        let earliest_sent_at = now.saturating_sub(clock.measure_delay(lower_bound)?);
        let bounds = self.strict_bounds?;
        let strict_earliest = clock.resolve_timestamp(bounds.lower_bound)?;
        let max_drift = add_drift_margin(self.age) - self.age;
        let strict_latest =
            (strict_earliest + bounds.max_error).min(now.saturating_sub(self.age - max_drift));
        let (mut earliest, latest) = match self.has_drift {
            true => (strict_earliest, strict_latest),
            false => (
                earliest_sent_at.saturating_sub(self.age),
                now.min(earliest_sent_at + max_error).saturating_sub(self.age),
            ),
        };
        if self.was_reserved {
            // No write that was sent after the reservation was listed is concurrent with this one.
            earliest = earliest.min(strict_earliest.saturating_sub(MAX_CONCURRENT_INTERVAL));
        }
        let time = ArrivalTime {
            local_time: self.max_age_error.is_zero().then_some(self.local_time),
            earliest: earliest.saturating_sub(self.max_age_error),
            latest,
            log_time: self.log_time.map(|time| time.subtract_duration(self.max_age_error)),
            unsampled_log_time: self
                .unsampled_log_time
                .map(|time| time.subtract_duration(self.max_age_error)),
            strict_earliest: strict_earliest.saturating_sub(self.max_age_error),
            strict_latest,
            was_reserved: self.was_reserved,
        };
        Some(self.retry_delay.map_or(time, |delay| time.subtract_delay(delay)))
    }
}

impl ArrivalTime {
    /// The time from this arrival until `other`, if one clock has measured both.
    fn measure_interval(&self, other: &Self) -> Option<Duration> {
        self.local_time?.measure_interval(other.local_time?)
    }

    pub fn measure_retry_delay(&self, retry: &Self) -> RetryDelay {
        // Another leader's clock may have another rate.
        let strict_min = retry.strict_earliest.saturating_sub(self.strict_latest);
        RetryDelay {
            min: retry.earliest.saturating_sub(self.latest),
            max: retry.latest.saturating_sub(self.earliest),
            strict_min: 2 * strict_min - add_drift_margin(strict_min),
            strict_max: add_drift_margin(retry.strict_latest.saturating_sub(self.strict_earliest)),
        }
    }

    fn subtract_delay(self, delay: RetryDelay) -> Self {
        Self {
            local_time: None,
            earliest: self.earliest.saturating_sub(delay.max),
            latest: self.latest.saturating_sub(delay.min),
            log_time: self.log_time.map(|time| time.subtract_duration(delay.max)),
            unsampled_log_time: self
                .unsampled_log_time
                .map(|time| time.subtract_duration(delay.max)),
            strict_earliest: self.strict_earliest.saturating_sub(delay.strict_max),
            strict_latest: self.strict_latest.saturating_sub(delay.strict_min),
            ..self
        }
    }

    /// The earliest timestamp that a leader may have given this arrival, if a sample of this node or
    /// of the submitter proves it lower than `expected`. The cluster time has then stepped forward.
    /// The submitter's own estimate counts only if neither node has a sample from before the arrival.
    pub fn find_time_before_step(
        &self,
        clock: &ClusterClock,
        expected: TimestampMicros,
    ) -> Option<TimestampMicros> {
        let estimate =
            self.unsampled_log_time.filter(|_| !clock.has_log_time_sample(self.earliest));
        let bounds =
            [self.log_time, clock.bound_log_time(self.earliest), estimate].into_iter().flatten();
        bounds.filter(|bounds| bounds.max < expected).map(|bounds| bounds.min).min()
    }

    /// Whether the submitter's samples allow the logged `timestamp` to be over
    /// [`MAX_CONCURRENT_INTERVAL`] after this arrival.
    pub fn may_precede_timestamp(&self, timestamp: TimestampMicros) -> bool {
        let interval = MAX_CONCURRENT_INTERVAL.as_micros() as u64;
        self.log_time.is_none_or(|bounds| timestamp > bounds.min + interval)
    }

    /// Intersects the strict bounds with those of another attempt of the same write.
    pub fn narrow_bounds(&mut self, other: &Self) {
        self.strict_earliest = self.strict_earliest.max(other.strict_earliest);
        self.strict_latest = self.strict_latest.min(other.strict_latest);
    }

    /// Whether this write arrived before `other`, which entered the logged queue no earlier than
    /// `listed_at`. No clock error makes this true for a write that was sent after that.
    pub fn precedes(&self, other: &Self, listed_at: Option<Duration>) -> bool {
        let listed_at = if other.was_reserved { Some(Duration::ZERO) } else { listed_at };
        match self.measure_interval(other) {
            Some(interval) => !interval.is_zero(),
            None => {
                self.latest < other.earliest
                    && listed_at
                        .is_none_or(|time| self.strict_latest < time.max(other.strict_earliest))
            }
        }
    }

    /// Whether `other` may have arrived over [`MAX_CONCURRENT_INTERVAL`] after this write.
    pub fn may_precede(&self, other: &Self) -> bool {
        let latest = if self.was_reserved { other.strict_latest } else { other.latest };
        match self.measure_interval(other) {
            Some(interval) if self.was_reserved => !interval.is_zero(),
            Some(interval) => interval > MAX_CONCURRENT_INTERVAL,
            None => latest > self.earliest + MAX_CONCURRENT_INTERVAL,
        }
    }
}
