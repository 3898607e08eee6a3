//! Limits the tasks between their proposal and their application. Does no I/O.
//!
//! Tasks apply in one order, so a backlog in the log delays every index. The window holds what the
//! applier has recently applied in [`TARGET_BACKLOG_DURATION`], so it grows while the applier has spare
//! capacity. The excess waits on the leader, where the indexes take turns.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use lockstep_types::TaskUid;
use tokio::time::Instant;

const TARGET_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// How many times the lowest latency of a task is added, so that distant voters are no backlog.
const MIN_LATENCY_FACTOR: u32 = 2;
/// The window after an idle period.
const MIN_WINDOW_COST: u64 = 128;
/// A task costs 1, and 1 more for each multiple of this in its payload.
const PAYLOAD_BYTES_PER_COST: u64 = 1024;
/// A larger task is prepared before its proposal.
const MAX_TASK_COST: u64 = 16;
/// An applier without progress for this long has no pace, and delays nothing until it continues.
/// No write waits longer either.
pub(super) const MAX_WINDOW_DELAY: Duration = Duration::from_secs(2);

struct UnappliedTask {
    index_uid: String,
    cost: u64,
    proposed_at: Instant,
    /// The number of applied tasks at which it leaves the window. Set by its reply.
    required_count: u64,
}

pub(super) struct ApplyWindow {
    /// In log order. The first `replied_count` have their reply.
    tasks: VecDeque<UnappliedTask>,
    replied_count: usize,
    unapplied_cost: u64,
    /// Has no entry with 0.
    task_counts_by_index: HashMap<String, usize>,
    /// The times and costs of the recently applied tasks, and the sum of those costs.
    recent_tasks: VecDeque<(Instant, u64)>,
    recent_cost: u64,
    min_latency: Option<Duration>,
    applied_count: u64,
    progressed_at: Instant,
}

impl ApplyWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            tasks: VecDeque::new(),
            replied_count: 0,
            unapplied_cost: 0,
            task_counts_by_index: HashMap::new(),
            recent_tasks: VecDeque::new(),
            recent_cost: 0,
            min_latency: None,
            applied_count: 0,
            progressed_at: now,
        }
    }

    fn get_limit(&self) -> u64 {
        MIN_WINDOW_COST.max(self.recent_cost)
    }

    pub fn has_room(&self, now: Instant) -> bool {
        self.unapplied_cost < self.get_limit() || now >= self.progressed_at + MAX_WINDOW_DELAY
    }

    /// Whether a write to `index_uid` need not wait for its turn. Such writes may fill a second window.
    pub fn is_exempt(&self, index_uid: &str) -> bool {
        self.unapplied_cost < 2 * self.get_limit()
            && !self.task_counts_by_index.contains_key(index_uid)
    }

    pub fn record_proposal(&mut self, index_uid: &str, payload_bytes: u64, now: Instant) {
        if self.tasks.is_empty() {
            self.progressed_at = now;
        }
        let cost = MAX_TASK_COST.min(1 + payload_bytes / PAYLOAD_BYTES_PER_COST);
        self.unapplied_cost += cost;
        *self.task_counts_by_index.entry(index_uid.to_owned()).or_default() += 1;
        let index_uid = index_uid.to_owned();
        self.tasks.push_back(UnappliedTask {
            index_uid,
            cost,
            proposed_at: now,
            required_count: 0,
        });
    }

    /// Takes the reply to the oldest proposal without one. `uid` is `None` if it has no task.
    pub fn record_reply(&mut self, uid: Option<TaskUid>) {
        self.tasks[self.replied_count].required_count = uid.map_or(0, |uid| uid + 1);
        self.replied_count += 1;
    }

    pub fn record_progress(&mut self, applied_count: u64, now: Instant) {
        if std::mem::replace(&mut self.applied_count, applied_count) != applied_count {
            self.progressed_at = now;
        }
        while self.replied_count > 0
            && let Some(task) = self.tasks.pop_front_if(|it| it.required_count <= applied_count)
        {
            self.replied_count -= 1;
            self.unapplied_cost -= task.cost;
            let count = self.task_counts_by_index.get_mut(&task.index_uid).expect("it is counted");
            *count -= 1;
            if *count == 0 {
                self.task_counts_by_index.remove(&task.index_uid);
            }
            let latency = now - task.proposed_at;
            self.min_latency = Some(self.min_latency.map_or(latency, |min| min.min(latency)));
            self.recent_tasks.push_back((now, task.cost));
            self.recent_cost += task.cost;
        }
        let period =
            TARGET_BACKLOG_DURATION + MIN_LATENCY_FACTOR * self.min_latency.unwrap_or_default();
        while let Some((_, cost)) = self.recent_tasks.pop_front_if(|(time, _)| *time + period < now)
        {
            self.recent_cost -= cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window for 10 s. A task reaches a FIFO applier after `delay_millis`. Returns the tasks
    /// that are applied in the last 5 s, and their longest wait for the applier in milliseconds.
    fn run_flood(tasks_per_second: u64, payload_bytes: u64, delay_millis: u64) -> (u64, u64) {
        let started_at = Instant::now();
        let (mut window, mut end_micros) = (ApplyWindow::new(started_at), Vec::<u64>::new());
        let (mut max_wait_millis, count_applied) = (0, |ends: &[u64], millis: u64| {
            ends.partition_point(|end| *end <= millis * 1000) as u64
        });
        for millis in 0..10_000 {
            let now = started_at + Duration::from_millis(millis);
            window.record_progress(count_applied(&end_micros, millis), now);
            while window.has_room(now) {
                window.record_proposal("parts", payload_bytes, now);
                window.record_reply(Some(end_micros.len() as u64));
                let arrival = (millis + delay_millis) * 1000;
                let start = arrival.max(end_micros.last().copied().unwrap_or(0));
                end_micros.push(start + 1_000_000 / tasks_per_second);
                if millis >= 5000 {
                    max_wait_millis = max_wait_millis.max((start - arrival) / 1000);
                }
            }
        }
        (count_applied(&end_micros, 10_000) - count_applied(&end_micros, 5000), max_wait_millis)
    }

    #[test]
    fn flood_keeps_the_applier_busy_and_its_backlog_short_at_any_rate_and_distance() {
        for (rate, payload_bytes) in [(500, 5000), (2000, 300), (20_000, 300)] {
            for delay_millis in [1, 20, 200] {
                let (task_count, wait_millis) = run_flood(rate, payload_bytes, delay_millis);
                let case = format!("{rate} tasks a second, {delay_millis} ms away");
                assert!(task_count >= 5 * rate * 99 / 100, "{task_count} tasks at {case}");
                assert!(wait_millis <= 110 + delay_millis, "a wait of {wait_millis} ms at {case}");
            }
        }
    }

    #[test]
    fn full_window_exempts_idle_indexes_up_to_its_size_and_opens_during_a_stall() {
        let now = Instant::now();
        let mut window = ApplyWindow::new(now);
        (0..MIN_WINDOW_COST).for_each(|_| window.record_proposal("flood", 0, now));
        assert!(!window.has_room(now) && !window.is_exempt("flood"));
        for number in 0..MIN_WINDOW_COST {
            assert!(window.is_exempt(&number.to_string()));
            window.record_proposal(&number.to_string(), 0, now);
        }
        assert!(!window.is_exempt("parts") && window.has_room(now + MAX_WINDOW_DELAY));
        (0..2 * MIN_WINDOW_COST).for_each(|_| window.record_reply(None));
        window.record_progress(0, now);
        assert!(window.has_room(now) && window.is_exempt("flood"));
    }
}
