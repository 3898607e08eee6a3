//! The errors of the wall clocks that no message reveals. Only those may reorder writes (README.md).

use std::collections::BTreeSet;
use std::time::Duration;

/// The longest round trip without a fault. No message reveals a smaller error of the wall clocks.
const MAX_UNDETECTABLE_CLOCK_ERROR: Duration = Duration::from_millis(50);

/// An arrival time may depend on a clock sample that is this much older than the write.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);

/// The time, the host index and the size of each undetectable error, oldest first.
#[derive(Default)]
pub(super) struct ClockErrorHistory(Vec<(Duration, usize, Duration)>);

impl ClockErrorHistory {
    /// `offsets` are the differences between the wall clock of `host_index` and that of each host.
    pub fn record_offsets(
        &mut self,
        now: Duration,
        host_index: usize,
        offsets: impl Iterator<Item = Duration>,
    ) {
        let errors =
            offsets.filter(|offset| !offset.is_zero() && *offset <= MAX_UNDETECTABLE_CLOCK_ERROR);
        self.0.extend(errors.max().map(|error| (now, host_index, error)));
    }

    /// The largest error of an interval between arrivals at `host_indexes`, none before `since`.
    pub fn get_max_error(&self, host_indexes: &BTreeSet<usize>, since: Duration) -> Duration {
        if host_indexes.len() == 1 {
            return Duration::ZERO;
        }
        (self.0.iter().rev())
            .take_while(|(time, ..)| *time + MAX_SAMPLE_AGE >= since)
            .filter_map(|(_, index, error)| host_indexes.contains(index).then_some(*error))
            .max()
            .unwrap_or_default()
    }
}
