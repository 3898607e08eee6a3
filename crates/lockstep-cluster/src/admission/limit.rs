//! The limit on a node's pending writes, from the rate at which they finish. Does no I/O.
//!
//! A rate shows the capacity only while writes queue, so there is no limit until they do. It is then
//! the number of writes that finish in the drain time (Little's law). Only finished writes change
//! the limit, and only a growing queue sets one, so neither a stall nor its backlog does.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

/// The time in which the pending writes must drain, without the latency of an idle cluster.
const DRAIN_TIME: Duration = Duration::from_millis(300);
/// How many times that latency is added, so that distant voters are no overload.
const IDLE_LATENCY_FACTOR: u32 = 2;
/// Fewer pending writes are no queue, however slow each of them is.
const MIN_LIMIT: usize = 32;

/// Identifies a pending write.
#[derive(Debug)]
pub(super) struct Ticket {
    index_uid: String,
    admitted_at: Instant,
    /// `WriteLimit::finished_count` at that time.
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
    pending_count: usize,
    /// Has no entry with 0.
    pending_counts_by_index: HashMap<String, usize>,
    finished_count: usize,
    idle_latency: Option<Duration>,
    window: Window,
}

impl WriteLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            pending_count: 0,
            pending_counts_by_index: HashMap::new(),
            finished_count: 0,
            idle_latency: None,
            window: Window::new(now),
        }
    }

    pub fn get_limit(&self) -> Option<usize> {
        self.limit
    }

    pub fn count_pending_writes(&self) -> usize {
        self.pending_count
    }

    /// Whether the node is at its limit, and `index_uid` has an equal share of it or more.
    pub fn check_excess(&mut self, index_uid: &str) -> bool {
        let Some(limit) = self.limit.filter(|limit| self.pending_count >= *limit) else {
            return false;
        };
        let own_count = self.pending_counts_by_index.get(index_uid).copied().unwrap_or(0);
        let index_count = self.pending_counts_by_index.len() + usize::from(own_count == 0);
        let is_excess = own_count >= limit / index_count;
        self.window.has_excess |= is_excess;
        is_excess
    }

    pub fn add_write(&mut self, index_uid: &str, now: Instant) -> Ticket {
        if self.pending_count == 0 && now - self.window.started_at > 2 * self.get_drain_time() {
            (self.limit, self.window) = (None, Window::new(now));
        }
        self.pending_count += 1;
        self.window.admitted_count += 1;
        *self.pending_counts_by_index.entry(index_uid.to_owned()).or_default() += 1;
        let finished_count = self.finished_count;
        Ticket { index_uid: index_uid.to_owned(), admitted_at: now, finished_count }
    }

    pub fn remove_write(&mut self, ticket: &Ticket) {
        self.pending_count -= 1;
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
        // A write that few others preceded was slow by itself, or waited for a feed.
        let preceding_count = self.finished_count - ticket.finished_count;
        let is_delayed = latency > drain_time / 4 && preceding_count >= MIN_LIMIT / 2;
        self.finished_count += 1;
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
            None => Some(drained_count).filter(|count| self.pending_count > *count),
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
    /// `delay`. Returns the latency of each write of the last 10 s, or `None` for a refusal.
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
            (!limit.check_excess("parts")).then(|| {
                idle_at = idle_at.max(now) + Duration::from_secs_f64(1.0 / capacity);
                pending.push_back((idle_at + delay, limit.add_write("parts", now)));
                idle_at + delay - now
            })
        });
        Vec::from_iter(latencies).split_off(write_count / 3 * 2)
    }

    #[test]
    fn only_the_excess_is_refused_at_any_capacity_and_distance() {
        for capacity in [20.0, 300.0, 10_000.0] {
            for delay in [1, 20, 150].map(Duration::from_millis) {
                for load in [0.1, 0.95, 1.2, 3.0, 10.0] {
                    let latencies = run_queue(capacity, load, delay);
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
    fn an_index_below_its_share_is_admitted_beside_a_flood() {
        let now = Instant::now();
        let mut limit = WriteLimit::new(now);
        (0..100).for_each(|_| drop(limit.add_write("flood", now)));
        limit.limit = Some(100);
        for _ in 0..50 {
            assert!(limit.check_excess("flood") && !limit.check_excess("parts"));
            limit.add_write("parts", now);
        }
        assert!(limit.check_excess("parts") && !limit.check_excess("tires"));
    }
}
