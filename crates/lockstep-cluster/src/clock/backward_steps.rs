//! Detects a wall clock that falls behind the boot clock of its own machine.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{CLOCK_RATE_ERROR_DIVISOR, Reading};

/// A reading with the local boot time of its arrival.
type Sample = (Reading, Duration);

/// By voter, the last sample before that wall clock began to lose time. `None` is this node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BackwardStepDetector(BTreeMap<Option<NodeId>, Sample>);

impl BackwardStepDetector {
    /// Returns whether a wall clock has lost more time than the rate error of a boot clock explains.
    pub(super) fn record_readings(
        &mut self,
        readings: impl Iterator<Item = (Option<NodeId>, Sample)>,
    ) -> bool {
        let (baselines, mut has_step) = (std::mem::take(&mut self.0), false);
        for (node_id, (reading, received_at)) in readings {
            let baseline = baselines.get(&node_id).filter(|(baseline, baseline_received_at)| {
                // A restarted voter may have rebooted, so the local boot clock measures the interval.
                let elapsed = (baseline.timestamp.measure_interval(reading.timestamp))
                    .unwrap_or(received_at.saturating_sub(*baseline_received_at));
                let min_elapsed = elapsed - elapsed / CLOCK_RATE_ERROR_DIVISOR;
                reading.wall_time < baseline.wall_time + min_elapsed.as_micros() as u64
            });
            has_step |= baseline.is_some();
            self.0.insert(node_id, *baseline.unwrap_or(&(reading, received_at)));
        }
        has_step
    }
}
