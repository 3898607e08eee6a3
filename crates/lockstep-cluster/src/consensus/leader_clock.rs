//! This node's knowledge of [`LeaderTime`]. A leader sends its time with every append and heartbeat,
//! and the receiver extrapolates those samples to lower bounds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::Clock;
use lockstep_tasks::{Command, LeaderTime};
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;

use super::storage::Stores;

/// An extrapolation over this time loses 1 ms.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// At least 40 s of samples.
const MAX_SAMPLE_COUNT: usize = 4096;
/// A bound uses the best of this many samples, since any one may have been delayed.
const COMPARED_SAMPLE_COUNT: usize = 32;

/// The least time that passes on another node's clock while `duration` passes on this one. The rates
/// of two monotonic clocks differ by at most 10%.
pub(crate) fn compute_min_duration(duration: Duration) -> Duration {
    duration - duration / 10
}

/// Every `Duration` is a local boot time.
#[derive(Default)]
struct State {
    /// The start of each term that this process has led.
    own_terms: BTreeMap<u64, Duration>,
    /// With the times of their receipt, oldest first.
    samples: VecDeque<(LeaderTime, Duration)>,
}

pub(crate) struct LeaderClock {
    clock: Arc<dyn Clock>,
    /// A time that had passed when this process started, and the boot time of that start.
    initial_sample: (LeaderTime, Duration),
    state: Mutex<State>,
}

impl LeaderClock {
    pub(super) fn new(clock: Arc<dyn Clock>, past_time: LeaderTime) -> Self {
        Self { initial_sample: (past_time, clock.get_boot_time()), clock, state: Mutex::default() }
    }

    /// This node must have committed an entry as the leader of `term`. The first call starts the
    /// term's clock.
    pub fn read_own_time(&self, term: u64) -> LeaderTime {
        let own_terms = &mut self.state.lock().own_terms;
        let now = self.clock.get_boot_time();
        LeaderTime::from_term_start(term).add_duration(now - *own_terms.entry(term).or_insert(now))
    }

    /// Whether this process has led `term`, or has received its time.
    pub fn has_time(&self, term: u64) -> bool {
        let State { own_terms, samples } = &*self.state.lock();
        own_terms.contains_key(&term) || samples.back().is_some_and(|(time, _)| time.term == term)
    }

    pub(super) fn record_sample(&self, time: LeaderTime) {
        let samples = &mut self.state.lock().samples;
        let now = self.clock.get_boot_time();
        if samples.back().is_none_or(|(last, received_at)| {
            last.term < time.term || now >= *received_at + MIN_SAMPLE_INTERVAL
        }) {
            if samples.len() == MAX_SAMPLE_COUNT {
                samples.pop_front();
            }
            samples.push_back((time, now));
        }
    }

    /// The samples from before a stop of the leader's clock give bounds that are too high.
    pub fn discard_old_samples(&self) {
        let samples = &mut self.state.lock().samples;
        samples.drain(..samples.len().saturating_sub(1));
    }

    /// Returns a lower bound of the leader time at the local `boot_time`.
    pub fn bound_time(&self, boot_time: Duration) -> LeaderTime {
        let State { own_terms, samples } = &*self.state.lock();
        let own_time = own_terms.iter().rev().find_map(|(&term, &started_at)| {
            Some(LeaderTime::from_term_start(term).add_duration(boot_time.checked_sub(started_at)?))
        });
        let end = samples.partition_point(|(_, received_at)| *received_at < boot_time);
        let earlier_samples = samples.range(end.saturating_sub(COMPARED_SAMPLE_COUNT)..end);
        let bounds =
            earlier_samples.chain([&self.initial_sample]).filter_map(|(time, received_at)| {
                Some(time.add_duration(compute_min_duration(boot_time.checked_sub(*received_at)?)))
            });
        // A later sample is wrong if this node's clock has stopped since, so it is the last resort.
        let later_sample = samples.front().filter(|_| end == 0);
        let backward_bound = later_sample.map(|sample| extrapolate_backward(*sample, boot_time));
        let backward_bound = backward_bound.filter(|time| time.micros >= 0);
        bounds.chain(own_time).chain(backward_bound).max().unwrap_or_default()
    }

    /// Returns a lower bound of the local `boot_time` on the clock of `term`, which started later.
    pub fn bound_time_before_term(&self, term: u64, boot_time: Duration) -> Option<LeaderTime> {
        let (State { own_terms, samples }, start) =
            (&*self.state.lock(), LeaderTime::from_term_start(term));
        if let Some(started_at) = own_terms.get(&term) {
            return Some(start.subtract_duration(started_at.saturating_sub(boot_time)));
        }
        let first = samples.partition_point(|(_, received_at)| *received_at < boot_time);
        let later_samples = samples.range(first..).filter(|(time, _)| time.term == term);
        let bounds = later_samples
            .take(COMPARED_SAMPLE_COUNT)
            .map(|it| extrapolate_backward(*it, boot_time));
        Some(bounds.max()?.min(start))
    }
}

fn extrapolate_backward(
    (time, received_at): (LeaderTime, Duration),
    boot_time: Duration,
) -> LeaderTime {
    time.subtract_duration((received_at - boot_time) * 10 / 9)
}

/// Returns the latest leader time in the task state and in the unapplied log.
pub(super) fn find_logged_time(stores: &Stores) -> LeaderTime {
    let applied_time = stores.state.read_state(|state| state.tasks.max_arrival_time());
    let indexes = stores.get_applied_log_id().next_index()..stores.get_last_log_id().next_index();
    stores.log.read_log(|log| {
        let bounds = log.read_entries(indexes).filter_map(|entry| match entry.payload {
            EntryPayload::Normal(Command::RegisterTask(record)) => record.latest_arrival,
            _ => None,
        });
        bounds.map(|bound| bound.leader_time).fold(applied_time, Ord::max)
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use proptest::prelude::*;

    use super::*;

    #[derive(Default)]
    struct ManualClock(AtomicU64);

    impl Clock for ManualClock {
        fn get_wall_time_micros(&self) -> u64 {
            unreachable!("no wall clock decides a leader time")
        }

        fn get_boot_time(&self) -> Duration {
            Duration::from_micros(self.0.load(Relaxed))
        }

        fn get_boot_id(&self) -> Option<u128> {
            None
        }

        fn get_cpu_time_per_core(&self) -> Duration {
            Duration::ZERO
        }

        fn measure_wakeup_delay(
            &self,
            _: Duration,
        ) -> futures::future::BoxFuture<'static, Duration> {
            Box::pin(std::future::pending())
        }
    }

    proptest! {
        /// Term 2 starts at the true time 500 ms. The leaders' clocks show the true time.
        #[test]
        fn bound_never_exceeds_the_leader_time(
            rate_percent in 90..=110u64,
            mut messages in prop::collection::vec((0..1000u64, 0..200u64), 0..50),
        ) {
            let get_leader_time = |millis: u64| {
                LeaderTime { term: 1 + u64::from(millis >= 500), micros: millis as i64 % 500 * 1000 }
            };
            let get_boot_micros = |millis: u64| millis * rate_percent * 10;
            let clock = Arc::new(ManualClock::default());
            let leader_clock = LeaderClock::new(clock.clone(), LeaderTime::default());
            messages.sort_by_key(|(sent_at, delay)| sent_at + delay);
            for (sent_at, delay) in messages {
                clock.0.store(get_boot_micros(sent_at + delay), Relaxed);
                leader_clock.record_sample(get_leader_time(sent_at));
            }
            for millis in 0..1000 {
                let bound = leader_clock.bound_time(Duration::from_micros(get_boot_micros(millis)));
                // The division by 9 rounds down.
                prop_assert!(bound <= get_leader_time(millis).add_duration(Duration::from_micros(1)));
                let bound = leader_clock.bound_time_before_term(2, Duration::from_micros(get_boot_micros(millis)));
                prop_assert!(bound.is_none_or(|time| time.micros <= (millis as i64 - 500) * 1000 + 1));
            }
        }
    }

    #[test]
    fn bound_uses_the_fastest_recent_message() {
        let clock = Arc::new(ManualClock::default());
        let leader_clock = LeaderClock::new(clock.clone(), LeaderTime::default());
        for (sent_at, received_at) in [(100_000, 101_000), (150_000, 190_000)] {
            clock.0.store(received_at, Relaxed);
            leader_clock.record_sample(LeaderTime { term: 1, micros: sent_at });
        }
        let bounds = [92, 201].map(|millis| leader_clock.bound_time(Duration::from_millis(millis)));
        assert_eq!(bounds, [90_000, 190_000].map(|micros| LeaderTime { term: 1, micros }));
    }
}
