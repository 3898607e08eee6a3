//! Decides which threads of background jobs hold a core. It reads no clock and blocks no thread.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A holder that has not yielded for this long is assumed to be blocked, and another thread gets its
/// core. No lock or disk can therefore stop the other threads.
pub(crate) const HOLDER_TIMEOUT: Duration = Duration::from_millis(50);

/// Requests wait this long at most for a holder to yield. Then the kernel divides its core.
const YIELD_TIMEOUT: Duration = Duration::from_millis(2);

/// A share of less than a whole core is granted in time slices of this many seconds.
const SLICE_SECONDS: f64 = 0.002;
/// For each guaranteed core, the unused time that jobs may accumulate. A short job starts at once.
const MAX_CREDIT_SECONDS: f64 = 0.01;
/// Spare time that jobs have used counts toward their share for this long, so that a short burst of
/// requests gets all cores.
const DEBT_WINDOW_SECONDS: f64 = 1.0;
/// A job keeps its core until its virtual time exceeds that of a waiting job by this much.
const MAX_VIRTUAL_LEAD_SECONDS: f64 = 0.02;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// No client waits for the job, as for a merge.
    Deferrable,
    /// Some writes wait for the job, as for the preparation of a task.
    Awaited,
    /// All writes wait for the job.
    Blocking,
}

impl JobClass {
    /// The guaranteed fraction of all cores, which is also the weight of a job among other jobs.
    pub fn get_share(self) -> f64 {
        match self {
            Self::Deferrable => 1.0 / 32.0,
            Self::Awaited => 1.0 / 4.0,
            Self::Blocking => 1.0 / 2.0,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct RequestLoad {
    /// The cores that requests claim.
    pub demand: usize,
    /// The threads that serve requests, and so occupy a core each.
    pub active_count: usize,
    /// The threads in slow requests. Others replace them, so they run beyond the number of cores.
    pub stalled_count: usize,
}

pub(crate) type JobId = u64;

struct JobAccount {
    class: JobClass,
    /// The seconds for which the job has held cores, divided by its share.
    virtual_time: f64,
}

struct ThreadEntry<Thread> {
    thread: Thread,
    job_id: JobId,
    /// When the thread got its core or last yielded. `None` while it waits.
    yielded_at: Option<Instant>,
}

pub(crate) struct Allocation<Thread> {
    core_count: usize,
    pub request_load: RequestLoad,
    jobs: BTreeMap<JobId, JobAccount>,
    /// Holders and waiting threads, the latter in the order in which they began to wait.
    threads: Vec<ThreadEntry<Thread>>,
    updated_at: Instant,
    /// The guaranteed core-seconds minus the used ones.
    credit_seconds: f64,
    is_share_enforced: bool,
    /// A job that had no thread resumes at this virtual time, so that it cannot save up.
    min_virtual_time: f64,
}

impl<Thread: PartialEq> Allocation<Thread> {
    pub fn new(core_count: usize, now: Instant) -> Self {
        Self {
            core_count,
            request_load: RequestLoad::default(),
            jobs: BTreeMap::new(),
            threads: Vec::new(),
            updated_at: now,
            credit_seconds: 0.0,
            is_share_enforced: false,
            min_virtual_time: 0.0,
        }
    }

    /// Adds the job if it is new.
    pub fn set_class(&mut self, job_id: JobId, class: JobClass) {
        self.jobs.entry(job_id).or_insert(JobAccount { class, virtual_time: 0.0 }).class = class;
    }

    pub fn remove_job(&mut self, job_id: JobId) {
        self.jobs.remove(&job_id);
    }

    /// Charges the time since the last call to the holders. It precedes every other change.
    pub fn advance_time(&mut self, now: Instant) {
        let seconds = now.saturating_duration_since(self.updated_at).as_secs_f64();
        let mut holder_count = 0.0;
        for entry in self.threads.iter().filter(|entry| entry.is_running(self.updated_at)) {
            let job = self.jobs.get_mut(&entry.job_id).expect("a job outlives its threads");
            job.virtual_time += seconds / job.class.get_share();
            holder_count += 1.0;
        }
        let virtual_times = self.threads.iter().map(|entry| self.get_virtual_time(entry));
        self.min_virtual_time = virtual_times.reduce(f64::min).unwrap_or(self.min_virtual_time);
        let (core_count, stalled_count) = (self.core_count as f64, self.request_load.stalled_count);
        let share = self.get_share() * core_count;
        // The kernel divides the cores equally among these threads.
        let thread_count = core_count.max(holder_count + 1.0) + stalled_count as f64;
        let used_cores = holder_count * core_count / thread_count;
        self.credit_seconds = (self.credit_seconds + seconds * (share - used_cores))
            .clamp(-share * DEBT_WINDOW_SECONDS, share.ceil() * MAX_CREDIT_SECONDS);
        let min_credit_seconds = if self.is_share_enforced { 0.0 } else { SLICE_SECONDS };
        self.is_share_enforced = self.credit_seconds > min_credit_seconds;
        self.updated_at = self.updated_at.max(now);
    }

    /// Adds a waiting thread.
    pub fn add_thread(&mut self, thread: Thread, job_id: JobId) {
        let job = self.jobs.get_mut(&job_id).expect("a job outlives its threads");
        job.virtual_time = job.virtual_time.max(self.min_virtual_time);
        self.threads.push(ThreadEntry { thread, job_id, yielded_at: None });
    }

    pub fn remove_thread(&mut self, thread: &Thread) {
        self.threads.remove(self.find_thread(thread));
    }

    pub fn has_threads(&self) -> bool {
        !self.threads.is_empty()
    }

    pub fn is_holder(&self, thread: &Thread) -> bool {
        self.threads[self.find_thread(thread)].yielded_at.is_some()
    }

    /// Makes the holder `thread` wait if requests or another job are entitled to its core, and returns
    /// whether it must.
    pub fn yield_core(&mut self, thread: &Thread) -> bool {
        let index = self.find_thread(thread);
        self.threads[index].yielded_at = Some(self.updated_at);
        let max_virtual_time = self.find_next_waiter().map_or(f64::INFINITY, |next| {
            self.get_virtual_time(&self.threads[next]) + MAX_VIRTUAL_LEAD_SECONDS
        });
        let must_wait = self.count_running_threads() > self.get_job_limit()
            || self.get_virtual_time(&self.threads[index]) > max_virtual_time;
        if must_wait {
            self.threads[index].yielded_at = None;
            self.threads[index..].rotate_left(1);
        }
        must_wait
    }

    /// Gives the free cores to waiting threads, and calls `wake` for each of those.
    pub fn grant_cores(&mut self, mut wake: impl FnMut(&Thread)) {
        // The last request thread stays active, if only to wait for requests.
        let occupied_count = Some(self.request_load.active_count).filter(|&count| count > 1);
        let free_count = self.core_count.saturating_sub(occupied_count.unwrap_or(0));
        for _ in self.count_running_threads()..self.get_job_limit().min(free_count) {
            let Some(index) = self.find_next_waiter() else { return };
            self.threads[index].yielded_at = Some(self.updated_at);
            wake(&self.threads[index].thread);
        }
    }

    /// The cores that requests may use now.
    pub fn get_request_limit(&self) -> usize {
        let entries = || self.threads.iter().map(|entry| entry.yielded_at);
        let is_within = |time: Instant, timeout| self.updated_at < time + timeout;
        let runnable_count =
            entries().filter(|time| time.is_none_or(|it| is_within(it, HOLDER_TIMEOUT))).count();
        let yielding_count = entries().flatten().filter(|&it| is_within(it, YIELD_TIMEOUT)).count();
        let job_count = runnable_count.min(self.get_job_limit()).max(yielding_count);
        self.core_count.saturating_sub(job_count).max(1)
    }

    fn get_job_limit(&self) -> usize {
        let guaranteed_count =
            if self.is_share_enforced { self.get_guaranteed_cores().ceil() as usize } else { 0 };
        self.core_count.saturating_sub(self.request_load.demand).max(guaranteed_count)
    }

    /// The holders that get the guaranteed share beside the threads of requests, of which one stays
    /// active even on a single core.
    pub fn get_guaranteed_cores(&self) -> f64 {
        self.get_share() * (self.core_count.max(2) + self.request_load.stalled_count) as f64
    }

    fn get_share(&self) -> f64 {
        let shares = self.threads.iter().map(|entry| self.jobs[&entry.job_id].class.get_share());
        shares.reduce(f64::max).unwrap_or(JobClass::Awaited.get_share())
    }

    fn count_running_threads(&self) -> usize {
        self.threads.iter().filter(|entry| entry.is_running(self.updated_at)).count()
    }

    fn get_virtual_time(&self, entry: &ThreadEntry<Thread>) -> f64 {
        self.jobs[&entry.job_id].virtual_time
    }

    fn find_next_waiter(&self) -> Option<usize> {
        let get_key = |&index: &usize| self.get_virtual_time(&self.threads[index]);
        (0..self.threads.len())
            .filter(|&index| self.threads[index].yielded_at.is_none())
            .min_by(|left, right| get_key(left).total_cmp(&get_key(right)))
    }

    fn find_thread(&self, thread: &Thread) -> usize {
        let index = self.threads.iter().position(|entry| entry.thread == *thread);
        index.expect("the thread was added")
    }
}

impl<Thread> ThreadEntry<Thread> {
    fn is_running(&self, now: Instant) -> bool {
        self.yielded_at.is_some_and(|time| now < time + HOLDER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::JobClass::{Awaited, Blocking, Deferrable};
    use super::*;

    const STEP: Duration = Duration::from_micros(250);
    const STEP_COUNT: usize = 40_000;

    fn create_load(demand: usize) -> RequestLoad {
        RequestLoad { demand, ..RequestLoad::default() }
    }

    /// Runs one job of each of `classes` with a thread for each core, all of which yield in every step.
    /// Returns the mean number of cores that each job has held, and calls `check_step` with the demand,
    /// the number of holders and the request limit.
    fn simulate_jobs(
        core_count: usize,
        classes: &[JobClass],
        mut get_load: impl FnMut() -> RequestLoad,
        mut check_step: impl FnMut(usize, usize, usize),
    ) -> Vec<f64> {
        let mut now = Instant::now();
        let mut allocation = Allocation::new(core_count, now);
        let threads = 0..classes.len() * core_count;
        for thread in threads.clone() {
            allocation.set_class((thread / core_count) as JobId, classes[thread / core_count]);
            allocation.add_thread(thread, (thread / core_count) as JobId);
        }
        let (mut mean_counts, mut holders) = (vec![0.0; classes.len()], Vec::new());
        for _ in 0..STEP_COUNT {
            let load = get_load();
            allocation.advance_time(now);
            allocation.request_load = load;
            holders.iter().for_each(|thread| _ = allocation.yield_core(thread));
            allocation.grant_cores(|_| ());
            holders = threads.clone().filter(|thread| allocation.is_holder(thread)).collect();
            check_step(load.demand, holders.len(), allocation.get_request_limit());
            for thread in &holders {
                mean_counts[thread / core_count] += 1.0 / STEP_COUNT as f64;
            }
            now += STEP;
        }
        mean_counts
    }

    #[test]
    fn jobs_get_the_spare_cores_or_their_share_under_any_demand() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..30 {
            let core_count = random.random_range(1..=12);
            let class = *[Deferrable, Awaited, Blocking].choose(&mut random).unwrap();
            let share = class.get_share() * core_count as f64;
            let min_demand = random.random_range(0..=core_count);
            let check_step = |demand: usize, holder_count: usize, request_limit: usize| {
                let spare_count = core_count - demand;
                let max_count = spare_count.max(share.ceil() as usize);
                assert!((spare_count..=max_count).contains(&holder_count));
                assert_eq!(request_limit, (core_count - holder_count).max(1));
            };
            let get_load = || create_load(random.random_range(min_demand..=core_count));
            let mean_count = simulate_jobs(core_count, &[class], get_load, check_step)[0];
            assert!(mean_count > share * 0.98, "{mean_count} of {core_count} cores for {class:?}");
        }
    }

    #[test]
    fn saturating_requests_lose_only_the_guaranteed_share() {
        for core_count in [1, 2, 8, 12] {
            for class in [Deferrable, Awaited, Blocking] {
                let ratio = measure_cpu_share(core_count, class, 0) / class.get_share();
                assert!((0.98..1.02).contains(&ratio), "{ratio} on {core_count} cores, {class:?}");
            }
        }
    }

    /// Returns the fraction of the CPU time that a job gets beside saturating requests, of which
    /// `stalled_count` are slow, from a kernel that treats all runnable threads alike.
    fn measure_cpu_share(core_count: usize, class: JobClass, stalled_count: usize) -> f64 {
        let load = RequestLoad { stalled_count, ..create_load(core_count + stalled_count) };
        let mut share = 0.0;
        let add_step = |_, holder_count: usize, request_limit: usize| {
            let thread_count = holder_count + request_limit + stalled_count;
            share += holder_count as f64 / thread_count as f64 / STEP_COUNT as f64;
        };
        simulate_jobs(core_count, &[class], || load, add_step);
        share
    }

    /// By default a node runs two searches for each core, and at least four. A job gets at most
    /// what the kernel gives to all of its threads.
    #[test]
    fn a_job_keeps_its_share_beside_slow_searches() {
        for (core_count, stalled_count) in [(1, 1), (1, 3), (2, 4), (2, 6), (8, 3), (8, 16)] {
            for class in [Deferrable, Awaited] {
                let max_share = core_count as f64 / (core_count + 1 + stalled_count) as f64;
                let ratio = measure_cpu_share(core_count, class, stalled_count)
                    / class.get_share().min(max_share);
                let case = format!("{stalled_count} searches on {core_count} cores, {class:?}");
                assert!((0.95..1.05).contains(&ratio), "{ratio} of the share beside {case}");
            }
        }
    }

    #[test]
    fn jobs_divide_their_cores_by_their_shares() {
        for demand in [0, 5, 8] {
            let counts = simulate_jobs(
                8,
                &[Deferrable, Awaited, Awaited],
                || create_load(demand),
                |_, _, _| (),
            );
            let weight = Awaited.get_share() / Deferrable.get_share();
            for ratio in [counts[1] / counts[0] / weight, counts[1] / counts[2]] {
                assert!((0.95..1.05).contains(&ratio), "{counts:?} at a demand of {demand}");
            }
        }
    }

    #[test]
    fn beside_saturating_requests_a_job_gets_the_share_of_its_current_class_at_once() {
        let start = Instant::now();
        let mut allocation = Allocation::new(10, start);
        allocation.request_load.demand = 10;
        allocation.advance_time(start + Duration::from_secs(1));
        allocation.set_class(0, Awaited);
        (0..10).for_each(|thread| allocation.add_thread(thread, 0));
        for (class, expected_count) in [(Awaited, 3), (Blocking, 5)] {
            allocation.set_class(0, class);
            allocation.grant_cores(|_| ());
            assert_eq!(allocation.count_running_threads(), expected_count, "{class:?}");
        }
    }

    #[test]
    fn a_blocked_holder_loses_its_core() {
        let start = Instant::now();
        let mut allocation = Allocation::new(1, start);
        allocation.set_class(0, Awaited);
        for thread in ["blocked", "waiting"] {
            allocation.add_thread(thread, 0);
        }
        for (elapsed, expected) in [(Duration::ZERO, false), (STEP, false), (HOLDER_TIMEOUT, true)]
        {
            allocation.advance_time(start + elapsed);
            allocation.grant_cores(|_| ());
            assert_eq!(allocation.is_holder(&"waiting"), expected, "after {elapsed:?}");
        }
    }
}
