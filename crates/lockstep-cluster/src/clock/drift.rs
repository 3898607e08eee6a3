//! Detects that the rate of a voter's boot clock differs from this node's. Arrival times are then
//! converted to that clock with strict bounds.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::sleep;

use super::{
    ClusterClock, LeaderTimeEstimate, MAX_SAMPLE_ROUND_TRIP, MAX_STAMP_SAMPLE_AGE, PreciseSample,
};
use crate::consensus::ClusterView;

/// Tolerated clocks drift apart by at most 2 ms in this time.
const MAX_UNSAMPLED_INTERVAL: Duration = Duration::from_millis(20);
/// Synchronized wall clocks differ by less than this plus a sample's round trip.
const MAX_WALL_CLOCK_OFFSET: Duration = Duration::from_millis(10);
/// The number of samples on each side of a time that bound it.
const BOUNDING_SAMPLE_COUNT: usize = 4;

/// The recent samples of one voter.
#[derive(Default)]
pub(super) struct SampleHistory {
    /// Of one process, by `received_at`.
    samples: VecDeque<PreciseSample>,
    /// The boot time of the first sample of that process, which may have left `samples`.
    first_sampled_at: Option<Duration>,
    /// The boot time of the last sample that showed a drift.
    drifted_at: Option<Duration>,
    /// Whether the last sample showed that the wall clocks are not synchronized.
    has_wall_clock_offset: bool,
}

impl SampleHistory {
    pub fn add_sample(&mut self, sample: PreciseSample, wall_clock_offset: Duration) {
        self.has_wall_clock_offset = wall_clock_offset > sample.round_trip + MAX_WALL_CLOCK_OFFSET;
        self.samples.retain(|old| old.read_at.process_id == sample.read_at.process_id);
        if self.samples.is_empty() {
            self.first_sampled_at = Some(sample.received_at);
        }
        if self.samples.iter().any(|old| old.shows_drift(&sample)) {
            self.drifted_at = Some(sample.received_at);
        }
        self.samples.retain(|old| old.received_at + MAX_STAMP_SAMPLE_AGE > sample.received_at);
        self.samples.push_back(sample);
    }

    fn has_drift(&self, since: Duration, now: Duration) -> bool {
        // The samples show equal rates from this time on. Only the wall clocks show an earlier drift.
        let equal_rates_since = self.first_sampled_at.max(self.drifted_at);
        Some(since) < equal_rates_since && self.has_wall_clock_offset
            || self.drifted_at.is_some_and(|time| now < time + MAX_STAMP_SAMPLE_AGE)
    }

    /// Bounds the voter's boot time at `local_time` for every tolerated pair of clocks.
    pub fn bound_time(&self, local_time: Duration) -> Option<LeaderTimeEstimate> {
        let index = self.samples.partition_point(|sample| sample.received_at < local_time);
        (self.samples.range(index.saturating_sub(BOUNDING_SAMPLE_COUNT)..))
            .take(2 * BOUNDING_SAMPLE_COUNT)
            .map(|sample| sample.bound_time(local_time))
            .min_by_key(|estimate| estimate.max_error)
    }
}

impl ClusterClock {
    /// Whether the leader's clock may have drifted from this node's after the boot time `since`.
    pub fn has_drift(&self, view: &ClusterView, since: Duration) -> bool {
        let histories = self.histories.lock();
        let history = view.leader_id.and_then(|id| histories.get(&id));
        history.is_some_and(|history| history.has_drift(since, self.clock.get_boot_time()))
    }

    /// Samples the leader's clock, unless [`Self::has_drift`] already covers the time until
    /// `boot_time`. Returns early after `MAX_SAMPLE_ROUND_TRIP` or a leader change.
    pub async fn refresh_leader_sample(&self, boot_time: Duration) {
        let view = self.consensus.get_view();
        let leader = view.list_other_voters().find(|(id, _)| Some(*id) == view.leader_id);
        let is_outdated = |id| {
            let histories = self.histories.lock();
            let sample = histories.get(&id).and_then(|history| history.samples.back());
            sample.is_none_or(|sample| sample.received_at + MAX_UNSAMPLED_INTERVAL < boot_time)
        };
        let Some((id, leader)) = leader.filter(|(id, _)| is_outdated(*id)) else { return };
        let sample_leader = async {
            let _guard = self.refresh_lock.lock().await;
            if is_outdated(id) {
                self.sample_voter(id, &leader.address).await;
            }
        };
        tokio::select! {
            biased;
            () = sample_leader => {}
            _ = self.consensus.wait_for_view(|current| current.leader_id != Some(id)) => {}
            () = sleep(MAX_SAMPLE_ROUND_TRIP) => {}
        }
    }
}
