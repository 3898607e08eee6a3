//! Detects a wall clock that falls behind the boot clock of its own machine.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_types::{NodeId, TimestampMicros};

use super::{BootTimestamp, CLOCK_RATE_ERROR_DIVISOR, Reading};

/// A reading with the local boot time of its arrival.
type Sample = (Reading, Duration);

/// A wall time at the local boot time `recorded_at`.
#[derive(Clone, Copy)]
struct Baseline {
    wall_time: TimestampMicros,
    recorded_at: Duration,
    /// The voter's boot time, or `None` if `wall_time` is the known time of an earlier process.
    timestamp: Option<BootTimestamp>,
}

/// By voter, the last sample before that wall clock began to lose time. `None` is this node.
#[derive(Default)]
pub(super) struct BackwardStepDetector(BTreeMap<Option<NodeId>, Baseline>);

impl BackwardStepDetector {
    /// Returns whether a wall clock has lost more time than the rate error of a boot clock explains.
    /// A new process has no earlier samples, so its first `readings` are compared with `known_time`.
    pub fn record_readings(
        &mut self,
        readings: impl Iterator<Item = (Option<NodeId>, Sample)>,
        known_time: Option<(TimestampMicros, Duration)>,
    ) -> bool {
        let (baselines, mut has_step) = (std::mem::take(&mut self.0), false);
        let initial = (known_time.filter(|_| baselines.is_empty()))
            .map(|(wall_time, recorded_at)| Baseline { wall_time, recorded_at, timestamp: None });
        for (node_id, (Reading { wall_time, timestamp }, recorded_at)) in readings {
            let baseline = baselines.get(&node_id).copied().or(initial).filter(|baseline| {
                // A restarted voter may have rebooted, so the local boot clock measures the interval.
                let elapsed = (baseline.timestamp.and_then(|it| it.measure_interval(timestamp)))
                    .unwrap_or(recorded_at.saturating_sub(baseline.recorded_at));
                let min_elapsed = elapsed - elapsed / CLOCK_RATE_ERROR_DIVISOR;
                wall_time < baseline.wall_time + min_elapsed.as_micros() as u64
            });
            has_step |= baseline.is_some();
            let current = Baseline { wall_time, recorded_at, timestamp: Some(timestamp) };
            self.0.insert(node_id, baseline.unwrap_or(current));
        }
        has_step
    }
}
