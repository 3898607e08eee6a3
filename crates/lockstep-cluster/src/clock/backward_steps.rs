//! Detects a wall clock that falls behind the boot clock of its own machine.

use std::collections::BTreeMap;

use super::{CLOCK_RATE_ERROR_DIVISOR, Reading};

/// By process id, the last reading before that wall clock began to lose time.
#[derive(Default)]
pub(super) struct BackwardStepDetector(BTreeMap<u64, Reading>);

impl BackwardStepDetector {
    /// Returns whether a wall clock has lost more time than the rate error of a boot clock explains.
    pub fn record_readings(&mut self, readings: impl Iterator<Item = Reading>) -> bool {
        let (baselines, mut has_step) = (std::mem::take(&mut self.0), false);
        for reading in readings {
            let process_id = reading.timestamp.process_id;
            let baseline = baselines.get(&process_id).filter(|baseline| {
                let elapsed =
                    reading.timestamp.boot_time.saturating_sub(baseline.timestamp.boot_time);
                let min_elapsed = elapsed - elapsed / CLOCK_RATE_ERROR_DIVISOR;
                reading.wall_time < baseline.wall_time + min_elapsed.as_micros() as u64
            });
            has_step |= baseline.is_some();
            self.0.insert(process_id, *baseline.unwrap_or(&reading));
        }
        has_step
    }
}
