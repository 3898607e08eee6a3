//! The thread pools of the engine.
//!
//! Work that takes more than a few milliseconds runs as a [`Job`], on the cores that searches leave
//! (journal/core-scheduler.md). Their threads have normal priority: a job is charged for the time
//! for which it holds a core, and the kernel gives a nice thread little of it beside slow searches.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use lockstep_cores::{CoreScheduler, Job, JobClass};
use lockstep_runtime::system::{has_low_priority, lower_thread_priority};
use parking_lot::Mutex;
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};

use crate::lock_order::LockRank;

/// A thread pool that is waited for at `rank`, which its threads hold.
pub(crate) struct RankedPool {
    rank: LockRank,
    pool: ThreadPool,
}

impl RankedPool {
    /// Runs `work` on the pool, and waits for it.
    #[track_caller]
    pub fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.rank.assert_wait_is_allowed();
        self.pool.install(work)
    }
}

/// A `thread_count` of 0 means one thread for each core.
fn build_pool(
    name: &'static str,
    thread_count: usize,
    is_nice: bool,
    rank: LockRank,
    clocks: CpuClocks,
) -> io::Result<RankedPool> {
    // New threads inherit the priority. Those of a job lock the core scheduler, as requests do.
    debug_assert!(!has_low_priority(), "a thread of low priority creates the pool `{name}`");
    let spawn_worker = |worker: ThreadBuilder| {
        let run_worker = move || {
            if is_nice {
                lower_thread_priority();
            }
            let _rank = rank.inherit_guard();
            worker.run();
        };
        thread::Builder::new().name(name.to_owned()).spawn(run_worker).map(drop)
    };
    let core_count = CoreScheduler::get_global().get_core_count();
    ThreadPoolBuilder::new()
        .num_threads(if thread_count == 0 { core_count } else { thread_count })
        .start_handler(move |_| clocks.add_current_thread())
        .spawn_handler(spawn_worker)
        .build()
        .map(|pool| RankedPool { rank, pool })
        .map_err(io::Error::other)
}

pub(crate) fn create_foreground_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<RankedPool> {
    build_pool(name, thread_count, false, LockRank::Pool, CpuClocks::default())
}

/// Creates the pool that only the holder of the publisher's `update_lock` may use.
pub(crate) fn create_update_pool(thread_count: usize) -> io::Result<RankedPool> {
    build_pool("index-apply", thread_count, false, LockRank::UpdatePool, CpuClocks::default())
}

/// Creates a pool for short preparations, which yield to searches, with the clocks of its threads.
pub(crate) fn create_observed_nice_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<(RankedPool, CpuClocks)> {
    let clocks = CpuClocks::default();
    Ok((build_pool(name, thread_count, true, LockRank::Pool, clocks.clone())?, clocks))
}

/// Runs `work`, for which no client waits, on a pool of its own.
pub(crate) fn run_deferrable_job<T: Send>(
    name: &'static str,
    thread_count: usize,
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    create_foreground_pool(name, thread_count)?.install(|| Job::new(JobClass::Deferrable).run(work))
}

/// A job that writes may wait for.
pub(crate) struct AwaitedJob {
    pub job: Job,
    pub clocks: CpuClocks,
}

impl Default for AwaitedJob {
    fn default() -> Self {
        Self { job: Job::new(JobClass::Awaited), clocks: CpuClocks::default() }
    }
}

impl AwaitedJob {
    /// Runs `work` on a pool of its own. Its threads have the priority of the calling thread, so that
    /// other processes cannot starve them.
    pub fn run_on_new_pool<T: Send>(
        &self,
        name: &'static str,
        thread_count: usize,
        work: impl FnOnce() -> T + Send,
    ) -> io::Result<T> {
        let pool = build_pool(name, thread_count, false, LockRank::Pool, self.clocks.clone())?;
        Ok(pool.install(|| self.job.run(work)))
    }
}

/// The CPU time clocks of a pool's threads, which tell a slow job from a starved one.
#[derive(Clone, Default)]
pub(crate) struct CpuClocks(Arc<Mutex<Vec<libc::clockid_t>>>);

impl CpuClocks {
    fn add_current_thread(&self) {
        #[cfg(target_os = "linux")]
        {
            let mut clock = 0;
            // SAFETY: the thread is running, and the call only writes `clock`.
            if unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } == 0 {
                self.0.lock().push(clock);
            }
        }
    }

    /// Returns the CPU time of the threads that have not ended.
    pub fn read_sum(&self) -> Duration {
        let read_clock = |&clock: &libc::clockid_t| {
            let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            // SAFETY: the call only writes `time`, and fails for the clock of an ended thread.
            let is_valid = unsafe { libc::clock_gettime(clock, &mut time) } == 0;
            is_valid.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
        };
        self.0.lock().iter().filter_map(read_clock).sum()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn jobs_run_at_the_priority_of_their_caller() {
        let get_priority = || {
            // SAFETY: the call takes no pointer.
            let policy = unsafe { libc::sched_getscheduler(0) };
            (policy, rustix::process::getpriority_process(None).unwrap())
        };
        let priority = AwaitedJob::default().run_on_new_pool("test", 8, get_priority).unwrap();
        assert_eq!(priority, get_priority());
        assert_eq!(run_deferrable_job("test", 1, || Ok(get_priority())).unwrap(), get_priority());
    }
}
