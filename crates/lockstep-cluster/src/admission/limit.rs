//! The limit on a node's pending writes, from the rate at which they finish. Does no I/O.
//!
//! A rate shows the capacity only while writes queue, so there is no limit until they do. It is then
//! the number of writes that finish in the drain time (Little's law). Only finished writes change
//! the limit, and only a growing queue sets one, so neither a stall nor its backlog does.
//!
//! Writes finish in groups, and a sudden burst makes the next group late. So while there is no limit and
//! a write is overdue, the node holds no more writes than it has recently finished in a second.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::time::Instant;

/// The time in which the pending writes must drain, without the latency of an idle cluster.
const DRAIN_TIME: Duration = Duration::from_millis(300);
/// How many times that latency is added, so that distant voters are no overload.
const IDLE_LATENCY_FACTOR: u32 = 2;
/// Fewer pending writes are no queue, however slow each of them is.
const MIN_LIMIT: usize = 32;
/// An election is shorter, so steady writes stay below the number that finish in this time.
const MAX_STALL_DURATION: Duration = Duration::from_secs(1);
const MIN_STALL_LIMIT: usize = 128;

/// Identifies a pending write.
#[derive(Debug)]
pub(super) struct Ticket {
    index_uid: String,
    admitted_at: Instant,
    /// The counts of `WriteLimit` at that time.
    admitted_count: usize,
    finished_count: usize,
}

/// The writes that have finished since `started_at`.
struct Window {
    started_at: Instant,
    admitted_count: usize,
    finished_count: usize,
    /// Those that waited behind others.
    delayed_count: usize,
    has_excess: bool,
}

impl Window {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            admitted_count: 0,
            finished_count: 0,
            delayed_count: 0,
            has_excess: false,
        }
    }
}

pub(super) struct WriteLimit {
    limit: Option<usize>,
    /// The admission time of each pending write, by its ticket's `admitted_count`.
    pending_times: BTreeMap<usize, Instant>,
    /// The stall limit ignores the tickets up to this `admitted_count`.
    excused_count: usize,
    /// The start of the last period of `MAX_STALL_DURATION` in which a write finished, and the finished
    /// writes of that period and of the one before.
    recent_finishes: (Instant, [usize; 2]),
    /// Has no entry with 0.
    pending_counts_by_index: HashMap<String, usize>,
    admitted_count: usize,
    finished_count: usize,
    idle_latency: Option<Duration>,
    window: Window,
}

impl WriteLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            pending_times: BTreeMap::new(),
            excused_count: 0,
            recent_finishes: (now, [0; 2]),
            pending_counts_by_index: HashMap::new(),
            admitted_count: 0,
            finished_count: 0,
            idle_latency: None,
            window: Window::new(now),
        }
    }

    pub fn get_limit(&self) -> Option<usize> {
        self.limit
    }

    pub fn count_pending_writes(&self) -> usize {
        self.pending_times.len()
    }

    /// Returns the limit that applies because a write is overdue, if it is reached.
    pub fn find_stall_limit(&self, now: Instant) -> Option<usize> {
        let [last_count, earlier_count] = self.recent_finishes.1;
        let limit = MIN_STALL_LIMIT.max(last_count).max(earlier_count);
        let (number, admitted_at) = self.pending_times.range(self.excused_count + 1..).next()?;
        let max_count = self.pending_times.len().min(self.admitted_count - number + 1);
        (max_count >= limit && now - *admitted_at > self.get_drain_time()).then_some(limit)
    }

    /// Records that the pending writes wait for another cause than load.
    pub fn excuse_pending_writes(&mut self) {
        self.excused_count = self.admitted_count;
    }

    /// Whether the node is at its limit, and `index_uid` has an equal share of it or more.
    pub fn check_excess(&mut self, index_uid: &str, stall_limit: Option<usize>) -> bool {
        let Some(limit) =
            self.limit.or(stall_limit).filter(|limit| self.pending_times.len() >= *limit)
        else {
            return false;
        };
        let own_count = self.pending_counts_by_index.get(index_uid).copied().unwrap_or(0);
        let index_count = self.pending_counts_by_index.len() + usize::from(own_count == 0);
        let is_excess = own_count >= limit / index_count;
        self.window.has_excess |= is_excess;
        is_excess
    }

    pub fn add_write(&mut self, index_uid: &str, now: Instant) -> Ticket {
        if self.pending_times.is_empty() && now - self.window.started_at > 2 * self.get_drain_time()
        {
            (self.limit, self.window) = (None, Window::new(now));
        }
        self.window.admitted_count += 1;
        *self.pending_counts_by_index.entry(index_uid.to_owned()).or_default() += 1;
        self.admitted_count += 1;
        self.pending_times.insert(self.admitted_count, now);
        let Self { admitted_count, finished_count, .. } = *self;
        Ticket { index_uid: index_uid.to_owned(), admitted_at: now, admitted_count, finished_count }
    }

    pub fn remove_write(&mut self, ticket: &Ticket) {
        self.pending_times.remove(&ticket.admitted_count);
        let count = self.pending_counts_by_index.get_mut(&ticket.index_uid).expect("it is pending");
        *count -= 1;
        if *count == 0 {
            self.pending_counts_by_index.remove(&ticket.index_uid);
        }
    }

    /// A new leader may be nearer or more distant.
    pub fn reset_idle_latency(&mut self) {
        self.idle_latency = None;
    }

    /// Records that the leader has decided the write of `ticket`.
    pub fn record_finish(&mut self, ticket: &Ticket, is_registered: bool, now: Instant) {
        let latency = now - ticket.admitted_at;
        if is_registered {
            self.idle_latency = Some(self.idle_latency.map_or(latency, |min| min.min(latency)));
        }
        let drain_time = self.get_drain_time();
        // A write that few others preceded was slow by itself, or waited for a feed. If a queue has formed
        // behind it, waiting for more evidence would admit seconds of backlog on a slow cluster.
        let preceding_count = self.finished_count - ticket.finished_count;
        let has_queue = self.admitted_count - ticket.admitted_count >= MIN_LIMIT;
        let min_preceding_count = if has_queue { 2 } else { MIN_LIMIT / 2 };
        let is_delayed = latency > drain_time / 4 && preceding_count >= min_preceding_count;
        self.finished_count += 1;
        let (period_start, counts) = &mut self.recent_finishes;
        if now - *period_start >= MAX_STALL_DURATION {
            (*period_start, *counts) = (now, [0, counts[0]]);
        }
        counts[0] += 1;
        if self.limit.is_none() && self.window.delayed_count == 0 {
            // A window starts with a delayed write, and so includes no stall before it.
            self.window = Window::new(now);
        }
        self.window.finished_count += 1;
        self.window.delayed_count += usize::from(is_delayed);
        if now - self.window.started_at >= drain_time / 2 {
            self.update_limit(drain_time, now);
        }
    }

    fn update_limit(&mut self, drain_time: Duration, now: Instant) {
        let window = std::mem::replace(&mut self.window, Window::new(now));
        let window_count = drain_time.div_duration_f64(now - window.started_at);
        let drained_count = MIN_LIMIT.max((window.finished_count as f64 * window_count) as usize);
        self.limit = match self.limit {
            _ if window.delayed_count <= window.finished_count / 2 && !window.has_excess => None,
            // One window can include a stall.
            Some(limit) => Some(drained_count.max(limit / 2)),
            None if window.admitted_count < window.finished_count => None,
            None => Some(drained_count).filter(|count| self.pending_times.len() > *count),
        };
    }

    fn get_drain_time(&self) -> Duration {
        DRAIN_TIME + IDLE_LATENCY_FACTOR * self.idle_latency.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Sends `load` times `capacity` writes per second for 30 s to a FIFO server, whose responses take
    /// `delay`. Returns the latency of each write, or `None` for a refusal.
    fn run_queue(capacity: f64, load: f64, delay: Duration) -> Vec<Option<Duration>> {
        let started_at = Instant::now();
        let (mut limit, mut pending) = (WriteLimit::new(started_at), VecDeque::new());
        let (mut idle_at, write_count) = (started_at, (30.0 * capacity * load) as usize);
        let latencies = (0..write_count).map(|number| {
            let now = started_at + Duration::from_secs_f64(number as f64 / (capacity * load));
            while let Some((time, ticket)) = pending.pop_front_if(|(time, _)| *time <= now) {
                limit.record_finish(&ticket, true, time);
                limit.remove_write(&ticket);
            }
            (!limit.check_excess("parts", limit.find_stall_limit(now))).then(|| {
                idle_at = idle_at.max(now) + Duration::from_secs_f64(1.0 / capacity);
                pending.push_back((idle_at + delay, limit.add_write("parts", now)));
                idle_at + delay - now
            })
        });
        latencies.collect()
    }

    #[test]
    fn only_the_excess_is_refused_at_any_capacity_and_distance() {
        for capacity in [20.0, 300.0, 10_000.0] {
            for delay in [1, 20, 150].map(Duration::from_millis) {
                for load in [0.1, 0.95, 1.2, 3.0, 10.0] {
                    let latencies = run_queue(capacity, load, delay);
                    let latencies = &latencies[latencies.len() / 3 * 2..];
                    let case = format!("{load} times {capacity} writes per second, {delay:?}");
                    let admitted_count = latencies.iter().flatten().count();
                    let expected = latencies.len().min((9.5 * capacity) as usize);
                    assert!(admitted_count >= expected, "{admitted_count} admitted of {case}");
                    let min_drain_time = Duration::from_secs_f64(MIN_LIMIT as f64 / capacity);
                    let max_latency = min_drain_time.max(DRAIN_TIME + IDLE_LATENCY_FACTOR * delay);
                    let latency = latencies.iter().flatten().max().unwrap();
                    assert!(*latency < max_latency.mul_f64(1.2), "{latency:?} under {case}");
                }
            }
        }
    }

    #[test]
    fn start_of_a_burst_leaves_a_short_backlog_on_a_slow_cluster() {
        for (capacity, load) in [(16.0, 7.0), (20.0, 10.0), (50.0, 10.0)] {
            let latencies = run_queue(capacity, load, Duration::from_millis(1));
            let latency = latencies.into_iter().flatten().max().unwrap();
            assert!(latency < Duration::from_secs(5), "{latency:?} at {load} times {capacity}");
        }
    }

    #[test]
    fn stall_refuses_a_burst_and_no_steady_write_during_an_election() {
        // Returns the writes that are admitted during a stall of 900 ms, after 3 s at `steady_rate`.
        let count_admitted = |steady_rate: u32, rate: u32| {
            let (mut now, second) = (Instant::now(), Duration::from_secs(1));
            let mut limit = WriteLimit::new(now);
            for _ in 0..3 * steady_rate {
                let ticket = limit.add_write("parts", now);
                now += second / steady_rate;
                limit.record_finish(&ticket, true, now);
                limit.remove_write(&ticket);
            }
            for _ in 0..rate * 9 / 10 {
                now += second / rate;
                if !limit.check_excess("parts", limit.find_stall_limit(now)) {
                    limit.add_write("parts", now);
                }
            }
            limit.count_pending_writes()
        };
        assert_eq!([count_admitted(100, 100), count_admitted(2000, 2000)], [90, 1800]);
        assert!((300..330).contains(&count_admitted(100, 1000)));
    }

    #[test]
    fn an_index_below_its_share_is_admitted_beside_a_flood() {
        let now = Instant::now();
        let mut limit = WriteLimit::new(now);
        (0..100).for_each(|_| drop(limit.add_write("flood", now)));
        limit.limit = Some(100);
        for _ in 0..50 {
            assert!(limit.check_excess("flood", None) && !limit.check_excess("parts", None));
            limit.add_write("parts", now);
        }
        assert!(limit.check_excess("parts", None) && !limit.check_excess("tires", None));
    }
}
