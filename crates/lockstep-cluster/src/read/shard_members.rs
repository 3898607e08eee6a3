//! Chooses the member of a shard that a call goes to (journal/shard-reads.md).
//!
//! A fan-out waits for its slowest call. So a call goes to the member with the lowest product of its
//! recent latency and its open calls, and a member that fails is avoided with exponential backoff.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

const INITIAL_LATENCY: Duration = Duration::from_millis(1);
/// The weight of a sample in the moving average.
const SAMPLE_WEIGHT: f64 = 0.125;
/// A sample counts as at most this multiple of the average, because an expensive search is slow on
/// every member.
const MAX_SAMPLE_RATIO: u32 = 4;
/// A member's latency counts half after this long without a call, so that it is measured again.
const LATENCY_DECAY_DURATION: Duration = Duration::from_millis(250);
/// Each sample moves the median toward itself by this factor.
const MEDIAN_STEP: f64 = 1.05;
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A member with this backoff has failed four times since its last answer, and counts as *down*.
const DOWN_BACKOFF: Duration = Duration::from_millis(200);

struct MemberLoad {
    open_count: u32,
    latency: Duration,
    last_call_at: Instant,
    /// Zero after an answer.
    backoff: Duration,
    avoided_until: Instant,
}

impl MemberLoad {
    fn new(now: Instant) -> Self {
        let (latency, backoff) = (INITIAL_LATENCY, Duration::ZERO);
        Self { open_count: 0, latency, last_call_at: now, backoff, avoided_until: now }
    }

    fn estimate_wait(&self, now: Instant) -> Duration {
        let decay = 1.0 + (now - self.last_call_at).div_duration_f64(LATENCY_DECAY_DURATION);
        self.latency.mul_f64(f64::from(self.open_count + 1) / decay)
    }
}

#[derive(Default)]
pub(super) struct ShardMembers {
    loads: Mutex<BTreeMap<NodeId, MemberLoad>>,
    /// Of the recent calls to all members. Unlike a mean, it ignores the stalls of a host.
    median_latency: Mutex<Duration>,
}

/// Counts a call as open until it is dropped.
pub(super) struct OpenCall {
    members: Arc<ShardMembers>,
    target: NodeId,
    started_at: Instant,
    /// The duration of any other call is only a lower bound of the latency.
    is_answered: bool,
}

impl ShardMembers {
    /// Takes an avoided member only if there is no other, and otherwise prefers `batch_target`.
    pub fn select_member(
        &self,
        candidates: &[NodeId],
        batch_target: Option<NodeId>,
    ) -> Option<NodeId> {
        let (mut loads, now) = (self.loads.lock(), Instant::now());
        candidates.iter().copied().min_by_key(|id| {
            let load = loads.entry(*id).or_insert_with(|| MemberLoad::new(now));
            (load.avoided_until > now, Some(*id) != batch_target, load.estimate_wait(now))
        })
    }

    pub fn is_down(&self, id: NodeId) -> bool {
        self.loads.lock().get(&id).is_some_and(|load| load.backoff >= DOWN_BACKOFF)
    }

    pub fn get_median_latency(&self) -> Duration {
        *self.median_latency.lock()
    }

    /// Returns the number of open calls, and the highest latency of a member that has one.
    pub fn get_load(&self) -> (u32, Duration) {
        let loads = self.loads.lock();
        let busy = loads.values().filter(|load| load.open_count > 0);
        busy.fold((0, Duration::ZERO), |(count, max), it| {
            (count + it.open_count, max.max(it.latency))
        })
    }

    /// The failures of concurrent calls count once.
    pub fn avoid_member(&self, id: NodeId) {
        let now = Instant::now();
        if let Some(load) = self.loads.lock().get_mut(&id).filter(|load| load.avoided_until <= now)
        {
            load.backoff = (load.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
            load.avoided_until = now + load.backoff;
        }
    }

    pub fn begin_call(self: &Arc<Self>, target: NodeId, sent_at: Instant) -> OpenCall {
        let (mut loads, now) = (self.loads.lock(), Instant::now());
        let load = loads.entry(target).or_insert_with(|| MemberLoad::new(now));
        (load.open_count, load.last_call_at) = (load.open_count + 1, now);
        OpenCall { members: self.clone(), target, started_at: sent_at, is_answered: false }
    }
}

impl OpenCall {
    pub fn record_result(&mut self, is_answered: bool) {
        self.is_answered = is_answered;
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        let mut loads = self.members.loads.lock();
        let load = loads.get_mut(&self.target).expect("no member is removed");
        let (duration, mut median) =
            (self.started_at.elapsed(), self.members.median_latency.lock());
        if duration > *median {
            *median = median.mul_f64(MEDIAN_STEP).max(INITIAL_LATENCY);
        } else if self.is_answered {
            *median = median.div_f64(MEDIAN_STEP);
        }
        let sample = duration.min(load.latency.max(INITIAL_LATENCY) * MAX_SAMPLE_RATIO);
        load.open_count -= 1;
        if self.is_answered || sample > load.latency {
            load.latency =
                load.latency.mul_f64(1.0 - SAMPLE_WEIGHT) + sample.mul_f64(SAMPLE_WEIGHT);
        }
        if self.is_answered {
            load.backoff = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MEMBERS: [NodeId; 3] = [0, 1, 2];

    /// Starts a call every 2 ms for 10 s, and returns how many each member got. A call to a member
    /// without a latency is abandoned after 10 ms.
    async fn count_calls(members: &Arc<ShardMembers>, latencies: [Option<u64>; 3]) -> [usize; 3] {
        let send_call = async |number: u64| {
            sleep(Duration::from_millis(2 * number)).await;
            let target = members.select_member(&MEMBERS, None).unwrap();
            let (mut call, latency) =
                (members.begin_call(target, Instant::now()), latencies[target as usize]);
            sleep(Duration::from_millis(latency.unwrap_or(10))).await;
            call.is_answered = latency.is_some();
            if !call.is_answered {
                members.avoid_member(target);
            }
            target
        };
        let targets = join_all((0..5000).map(send_call)).await;
        MEMBERS.map(|id| targets.iter().filter(|target| **target == id).count())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_and_silent_members_get_few_calls_until_they_recover() {
        let members = Arc::<ShardMembers>::default();
        let counts = count_calls(&members, [Some(5), Some(40), Some(5)]).await;
        assert!((1..250).contains(&counts[1]), "{counts:?}");
        assert!((4..7).contains(&members.get_median_latency().as_millis()));
        let counts = count_calls(&members, [None, Some(5), Some(5)]).await;
        assert!((1..50).contains(&counts[0]), "{counts:?}");
        assert_eq!(MEMBERS.map(|id| members.is_down(id)), [true, false, false]);
        let counts = count_calls(&members, [Some(5); 3]).await;
        assert!(counts.iter().all(|count| *count > 1000), "{counts:?}");
        assert!(!members.is_down(0));
    }
}
