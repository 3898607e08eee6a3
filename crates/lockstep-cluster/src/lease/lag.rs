//! How far a replica is behind the others, and how long it must keep up before it gets a lease
//! again. Times are boot-clock readings. `journal/slow-replicas.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

/// Shorter than a lease, so that one short stall skips a few renewals and costs no lease.
const MIN_PROBATION: Duration = Duration::from_millis(500);
/// Each second for which a holder was late in the past adds this many seconds of probation.
const PROBATION_PER_LATE_SECOND: u32 = 3;
pub(super) const LATENESS_HALF_LIFE: Duration = Duration::from_secs(120);

/// The values of a batch count during a recent period.
pub(super) struct CountHistory {
    /// Each value with the time since which it holds. Never empty, and ascending in both fields.
    entries: VecDeque<(Duration, u64)>,
    period: Duration,
}

impl CountHistory {
    pub fn new(initial_count: u64, period: Duration) -> Self {
        Self { entries: [(Duration::ZERO, initial_count)].into(), period }
    }

    /// A count that has decreased also lowers the earlier values.
    pub fn record_count(&mut self, count: u64, now: Duration) {
        let mut since = now;
        while let Some((time, _)) = self.entries.pop_back_if(|entry| entry.1 >= count) {
            since = time;
        }
        self.entries.push_back((since, count));
        while self.entries.get(1).is_some_and(|(time, _)| *time + self.period <= now) {
            self.entries.pop_front();
        }
    }

    /// Returns the value at `age` before `now`. `age` is at most the period.
    pub fn get_count(&self, age: Duration, now: Duration) -> u64 {
        let end = self.entries.partition_point(|(time, _)| *time + age <= now);
        self.entries[end.saturating_sub(1)].1
    }
}

/// The lateness of one session. An *episode* lasts from a lease holder's first lateness until its
/// next grant.
#[derive(Default)]
pub(super) struct Probation {
    /// The start of the episode, and for how long the session has since been late with a lease.
    episode: Option<(Duration, Duration)>,
    /// The decayed sum of the earlier episodes, as of `last_late_at`.
    earlier_lateness: Duration,
    last_late_at: Duration,
}

impl Probation {
    /// A session without a lease delays nobody, so its lateness only restarts a running probation.
    pub fn record_lateness(&mut self, holds_lease: bool, now: Duration) {
        if holds_lease && self.episode.is_none() {
            let half_life_count = (now - self.last_late_at).div_duration_f64(LATENESS_HALF_LIFE);
            self.earlier_lateness = self.earlier_lateness.mul_f64(0.5f64.powf(half_life_count));
            self.episode = Some((now, Duration::ZERO));
        }
        if let Some((started_at, lateness)) = &mut self.episode {
            self.last_late_at = now;
            if holds_lease {
                *lateness = now - *started_at;
            }
        }
    }

    /// Ends the episode, unless the lease was granted only because a majority needs it.
    pub fn record_grant(&mut self, max_lateness: Duration, now: Duration) {
        if !self.is_active(now)
            && let Some((_, lateness)) = self.episode.take()
        {
            self.earlier_lateness += lateness.min(max_lateness);
        }
    }

    pub fn is_active(&self, now: Duration) -> bool {
        let duration = MIN_PROBATION + self.earlier_lateness * PROBATION_PER_LATE_SECOND;
        self.episode.is_some() && now < self.last_late_at + duration
    }

    pub fn was_ever_late(&self) -> bool {
        !self.last_late_at.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn to_time(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    #[test]
    fn history_returns_past_values_and_forgets_old_ones() {
        let mut history = CountHistory::new(3, to_time(1000));
        for (count, time) in [(3, 100), (5, 200), (5, 300), (9, 400)] {
            history.record_count(count, to_time(time));
        }
        let get_counts = |history: &CountHistory| {
            [0, 1, 200, 201, 1000].map(|age| history.get_count(to_time(age), to_time(400)))
        };
        assert_eq!(get_counts(&history), [9, 5, 5, 3, 3]);
        history.record_count(4, to_time(400));
        assert_eq!(get_counts(&history), [4, 4, 4, 3, 3]);
        history.record_count(4, to_time(1199));
        assert_eq!(history.entries.len(), 2);
        history.record_count(4, to_time(1200));
        assert_eq!(history.entries.len(), 1);
    }

    /// Makes a holder late for 2 s from `start_ms`, and returns the probation in milliseconds.
    fn run_episode(probation: &mut Probation, start_ms: u64) -> u64 {
        probation.record_lateness(true, to_time(start_ms));
        probation.record_lateness(true, to_time(start_ms + 2000));
        let is_over = |elapsed: &u64| !probation.is_active(to_time(start_ms + 2000 + elapsed));
        let elapsed = (0..100_000).find(is_over).unwrap();
        probation.record_grant(to_time(2000), to_time(start_ms + 2000 + elapsed));
        elapsed
    }

    #[test]
    fn probation_grows_with_each_episode_and_decays() {
        let mut probation = Probation::default();
        assert_eq!(run_episode(&mut probation, 10_000), 500);
        // Half of the first episode remains after one half-life.
        assert_eq!(run_episode(&mut probation, 132_000), 3500);
        assert_eq!(run_episode(&mut probation, 254_000), 5000);
        assert_eq!(run_episode(&mut probation, 10_000_000), 500);
    }

    #[test]
    fn lateness_without_a_lease_only_restarts_a_probation() {
        let mut probation = Probation::default();
        probation.record_lateness(false, to_time(1000));
        assert!(!probation.is_active(to_time(1000)) && !probation.was_ever_late());
        probation.record_lateness(true, to_time(2000));
        probation.record_grant(to_time(2000), to_time(2100));
        probation.record_lateness(false, to_time(9000));
        assert!(probation.is_active(to_time(9499)) && probation.was_ever_late());
        probation.record_grant(to_time(2000), to_time(9500));
        assert_eq!(run_episode(&mut probation, 10_000), 500);
    }
}
