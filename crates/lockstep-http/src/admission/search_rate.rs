//! `maxSearchesPerSecond`: an allowance holds the searches of one second, and refills continuously.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const BURST_DURATION: Duration = Duration::from_secs(1);
const MIN_PURGED_LENGTH: usize = 64;

/// The allowances of one API key and of its tenant tokens.
#[derive(Default)]
pub(crate) struct Allowances(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each allowance is full again, by the hash of the token's rules. `None` is the key's own.
    refill_times: HashMap<Option<u64>, Instant>,
    /// The number of entries that the last purge has left.
    purged_length: usize,
}

/// An allowance, and its searches per second.
pub(crate) type RateLimit = (Option<u64>, NonZeroU32);

impl Allowances {
    /// Takes one search from each allowance of `limits`. If one is empty, takes none and returns it.
    pub(crate) fn take_search(
        &self,
        limits: impl Iterator<Item = RateLimit> + Clone,
        now: Instant,
    ) -> Result<(), RateLimit> {
        let State { refill_times, purged_length } = &mut *self.0.lock();
        let compute_refill_time = |times: &HashMap<_, Instant>, (id, rate): RateLimit| {
            times.get(&id).map_or(now, |time| now.max(*time)) + BURST_DURATION / rate.get()
        };
        let is_empty =
            |limit: &RateLimit| compute_refill_time(refill_times, *limit) > now + BURST_DURATION;
        limits.clone().find(is_empty).map_or(Ok(()), Err)?;
        for limit in limits {
            refill_times.insert(limit.0, compute_refill_time(refill_times, limit));
        }
        if refill_times.len() >= 2 * MIN_PURGED_LENGTH.max(*purged_length) {
            refill_times.retain(|_, time| *time > now);
            *purged_length = refill_times.len();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted(
        allowances: &Allowances,
        limits: &[(Option<u64>, u32)],
        now: Instant,
    ) -> usize {
        let limits = limits.iter().map(|(id, rate)| (*id, NonZeroU32::new(*rate).unwrap()));
        (0..1000).filter(|_| allowances.take_search(limits.clone(), now).is_ok()).count()
    }

    #[test]
    fn refused_searches_take_nothing_and_idle_time_adds_at_most_one_second() {
        let (allowances, start) = (Allowances::default(), Instant::now());
        assert_eq!(count_admitted(&allowances, &[(Some(1), 7), (None, 10)], start), 7);
        assert_eq!(count_admitted(&allowances, &[(Some(2), 7), (None, 10)], start), 3);
        assert_eq!(count_admitted(&allowances, &[(Some(2), 7)], start), 4);
        for (elapsed_ms, expected_count) in [(99, 0), (100, 1), (600, 5), (60_000, 10)] {
            let now = start + Duration::from_millis(elapsed_ms);
            assert_eq!(count_admitted(&allowances, &[(None, 10)], now), expected_count);
        }
    }

    #[test]
    fn only_full_allowances_are_forgotten() {
        let (allowances, start) = (Allowances::default(), Instant::now());
        for id in 0..1000 {
            let now = start + Duration::from_millis(id * 100);
            assert_eq!(count_admitted(&allowances, &[(Some(id), 1)], now), 1);
            assert_eq!(count_admitted(&allowances, &[(Some(id.saturating_sub(9)), 1)], now), 0);
        }
        assert!(allowances.0.lock().refill_times.len() < 2 * MIN_PURGED_LENGTH);
    }
}
