//! Refuses a read before its first call, if a shard that it needs would probably refuse it.
//!
//! Otherwise the other shards would compute their parts in vain, and one overloaded shard in eight
//! could waste most of the work of all. A member limits each tenant separately, so there is a limit
//! on the open calls of each pair of shard and tenant. It begins with the first overload, follows
//! additive increase and multiplicative decrease, and ends when no call is open.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_types::ShardId;
use parking_lot::Mutex;

const DECREASE_FACTOR: f64 = 0.8;
/// Random arrivals reach a lower limit without any overload.
const MIN_LIMIT: f64 = 8.0;

/// A shard, and the hash of a tenant token or 0.
pub(super) type LimitKey = (ShardId, u64);

struct CallLimit {
    open_count: u32,
    limit: f64,
    /// Only a call that began after the last decrease causes another.
    decrease_count: u64,
}

#[derive(Default)]
pub(super) struct ShardLimits(Mutex<BTreeMap<LimitKey, CallLimit>>);

/// Counts a call as open until it is dropped.
pub(super) struct CallPermit {
    limits: Arc<ShardLimits>,
    key: LimitKey,
    decrease_count: u64,
}

impl ShardLimits {
    /// A read that `is_admitted` has had an earlier round, and always gets a permit.
    pub fn try_acquire(self: &Arc<Self>, key: LimitKey, is_admitted: bool) -> Option<CallPermit> {
        let mut limits = self.0.lock();
        let unlimited = CallLimit { open_count: 0, limit: f64::INFINITY, decrease_count: 0 };
        let entry = limits.entry(key).or_insert(unlimited);
        (is_admitted || f64::from(entry.open_count) < entry.limit).then(|| {
            entry.open_count += 1;
            CallPermit { limits: self.clone(), key, decrease_count: entry.decrease_count }
        })
    }
}

impl CallPermit {
    pub fn record_outcome(&self, is_overloaded: bool) {
        let mut limits = self.limits.0.lock();
        let entry = limits.get_mut(&self.key).expect("an open call keeps its entry");
        if !is_overloaded {
            entry.limit += 1.0 / entry.limit;
        } else if entry.decrease_count == self.decrease_count {
            entry.limit = MIN_LIMIT.max(entry.limit.min(entry.open_count.into()) * DECREASE_FACTOR);
            entry.decrease_count += 1;
        }
    }
}

impl Drop for CallPermit {
    fn drop(&mut self) {
        let mut limits = self.limits.0.lock();
        let entry = limits.get_mut(&self.key).expect("an open call keeps its entry");
        entry.open_count -= 1;
        if entry.open_count == 0 {
            limits.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn an_overloaded_shard_declines_few_calls_and_limits_no_other_tenant() {
        const QUEUE_LENGTH: usize = 40;
        let (limits, mut queue) = (Arc::<ShardLimits>::default(), VecDeque::new());
        let (mut answered_count, mut declined_count) = (0, 0);
        // Three calls arrive for each one that the shard answers.
        for _ in 0..10_000 {
            for permit in (0..3).filter_map(|_| limits.try_acquire((1, 7), false)) {
                if queue.len() < QUEUE_LENGTH {
                    queue.push_back(permit);
                } else {
                    permit.record_outcome(true);
                    declined_count += 1;
                }
            }
            answered_count += queue.pop_front().map(|it| it.record_outcome(false)).iter().count();
        }
        assert_eq!(answered_count, 10_000);
        assert!(declined_count < 100, "{declined_count}");

        let count_permits = |key, is_admitted| {
            Vec::from_iter((0..100).filter_map(|_| limits.try_acquire(key, is_admitted))).len()
        };
        assert!(count_permits((1, 7), false) < QUEUE_LENGTH);
        for (key, is_admitted) in [((1, 7), true), ((1, 8), false), ((2, 7), false)] {
            assert_eq!(count_permits(key, is_admitted), 100);
        }
        queue.clear();
        assert_eq!(count_permits((1, 7), false), 100);
    }
}
