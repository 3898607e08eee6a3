//! Decides from measurements alone whether the leader is degraded, and which voters would do better.
//!
//! A successor inherits the leader's load, so no delay that this load causes may count.
//! `journal/degraded-leader.md` has the measurements behind the constants.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_types::NodeId;
use serde::{Deserialize, Serialize};

/// The number of recent rounds that a decision reads.
pub const WINDOW_ROUND_COUNT: usize = 7;
/// The leader must be slow in this many of them.
const MIN_SLOW_ROUND_COUNT: usize = 5;
/// A voter starts to measure after the leader's first slow round.
const MIN_VOTER_ROUND_COUNT: usize = MIN_SLOW_ROUND_COUNT - 1;
const MAX_NORMAL_DELAY: Duration = Duration::from_millis(20);
const MIN_THROTTLED_CPU_DELAY: Duration = Duration::from_millis(5);
/// How many times longer than a successor's delay the leader's must be.
const MIN_DELAY_RATIO: u32 = 3;

/// One node's typical waiting times during a round of about one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// How late a sleeping thread wakes.
    pub cpu_delay: Duration,
    /// The age of the log's running commit, or zero while none runs.
    pub disk_delay: Duration,
    /// By how much round trips exceed their minimum, on the best links that form a majority.
    pub network_delay: Duration,
    /// The minimum round trip to a majority.
    pub round_trip: Duration,
    /// The duration of the node's calls to itself.
    pub loopback_round_trip: Duration,
    /// Whether the node used most of its CPUs.
    pub is_cpu_busy: bool,
    /// Whether the node moved bulk data, which then explains `disk_delay` and `network_delay`.
    pub is_transferring: bool,
}

impl Round {
    fn get_total_delay(&self) -> Duration {
        self.cpu_delay + self.disk_delay + self.network_delay
    }

    /// Returns the delay that the node's own work does not explain.
    fn get_external_delay(&self) -> Duration {
        // A node that has exhausted its CPU quota also stalls during its commits and calls.
        if self.is_cpu_busy && self.cpu_delay > MIN_THROTTLED_CPU_DELAY {
            return Duration::ZERO;
        }
        self.cpu_delay + (self.disk_delay + self.network_delay) * u32::from(!self.is_transferring)
    }

    /// Returns `round_trip`, unless the node itself may have caused it.
    pub fn get_distance(&self) -> Option<Duration> {
        let own_delay = self.loopback_round_trip + self.cpu_delay;
        let is_external = !self.is_transferring && self.round_trip > own_delay * MIN_DELAY_RATIO;
        is_external.then_some(self.round_trip)
    }

    pub fn is_slow(&self) -> bool {
        self.get_external_delay() > MAX_NORMAL_DELAY
    }
}

/// Returns the voters that should replace the leader, best first. Each slice holds at most
/// [`WINDOW_ROUND_COUNT`] rounds.
pub fn select_successors(
    leader_rounds: &[Round],
    voter_rounds: &BTreeMap<NodeId, Vec<Round>>,
) -> Vec<NodeId> {
    // A leader that has just recovered stays.
    if !leader_rounds.last().is_some_and(Round::is_slow) {
        return Vec::new();
    }
    let voters = voter_rounds.iter().filter(|(_, rounds)| rounds.len() >= MIN_VOTER_ROUND_COUNT);
    let successors = voters.filter_map(|(id, rounds)| {
        let compute_mean = |get_value: fn(&Round) -> Duration| {
            rounds.iter().map(get_value).sum::<Duration>() / rounds.len() as u32
        };
        let delay = compute_mean(Round::get_total_delay);
        let latency = delay + compute_mean(|round| round.round_trip);
        let worse_rounds = leader_rounds.iter().filter(|round| {
            round.is_slow()
                && round.get_external_delay() > delay * MIN_DELAY_RATIO
                && round.get_external_delay() + round.round_trip > latency
        });
        (worse_rounds.count() >= MIN_SLOW_ROUND_COUNT).then_some((latency, *id))
    });
    let mut successors = Vec::from_iter(successors);
    successors.sort();
    successors.into_iter().map(|(_, id)| id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_round([cpu, disk, network, round_trip]: [u64; 4]) -> Round {
        Round {
            cpu_delay: Duration::from_millis(cpu),
            disk_delay: Duration::from_millis(disk),
            network_delay: Duration::from_millis(network),
            round_trip: Duration::from_millis(round_trip),
            ..Round::default()
        }
    }

    /// Each node repeats one round for the whole window. A voter's id is its index.
    fn select_in_steady_state(leader: Round, voters: &[[u64; 4]]) -> Vec<NodeId> {
        let voters = voters.iter().map(|voter| vec![build_round(*voter); WINDOW_ROUND_COUNT]);
        select_successors(&[leader; WINDOW_ROUND_COUNT], &(0..).zip(voters).collect())
    }

    #[test]
    fn successors_have_a_third_of_the_delay_and_a_lower_latency() {
        let voters = [[5, 5, 4, 1], [5, 5, 5, 1], [0, 0, 0, 46], [0, 0, 0, 45], [1, 0, 0, 1]];
        for leader in [[45, 0, 0, 1], [0, 45, 0, 1], [0, 0, 45, 1], [15, 15, 15, 1]] {
            assert_eq!(select_in_steady_state(build_round(leader), &voters), [4, 0, 3]);
        }
    }

    #[test]
    fn short_delay_or_long_round_trip_is_no_degradation() {
        for leader in [[10, 5, 5, 0], [0, 0, 0, 200]] {
            assert!(select_in_steady_state(build_round(leader), &[[0; 4]]).is_empty());
        }
    }

    #[test]
    fn own_work_explains_only_the_delays_that_it_can_cause() {
        let count_successors = |delays, is_cpu_busy, is_transferring| {
            let leader = Round { is_cpu_busy, is_transferring, ..build_round(delays) };
            select_in_steady_state(leader, &[[0; 4]]).len()
        };
        let leaders = [[90, 0, 0, 0], [0, 90, 0, 0], [0, 0, 90, 0]];
        assert_eq!(leaders.map(|delays| count_successors(delays, true, false)), [0, 1, 1]);
        assert_eq!(count_successors([40, 90, 90, 0], true, false), 0);
        assert_eq!(leaders.map(|delays| count_successors(delays, false, true)), [1, 0, 0]);
    }

    #[test]
    fn every_pattern_of_slow_rounds_needs_five_including_the_last_and_four_of_the_voter() {
        for pattern in 0..1u64 << WINDOW_ROUND_COUNT {
            let indexes = (0..WINDOW_ROUND_COUNT).rev();
            let leader = indexes.map(|index| build_round([(pattern >> index & 1) * 900, 0, 0, 0]));
            let leader = Vec::from_iter(leader);
            for round_count in 0..=WINDOW_ROUND_COUNT {
                let voters = BTreeMap::from([(1, vec![Round::default(); round_count])]);
                let expected = pattern.count_ones() >= 5 && pattern & 1 == 1 && round_count >= 4;
                assert_eq!(!select_successors(&leader, &voters).is_empty(), expected);
            }
        }
    }
}
