//! Runs merges on the threads and at the priority that suit their size.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_types::EngineError;
use rayon::ThreadPool;

use super::maintenance::SPARE_TIME_TIMEOUT;
use crate::catch_failures;
use crate::merge::{MergeJob, MergeOutputs, MergeScheduler};
use crate::priority::{PoolThreads, create_nice_pool, has_spare_cpu_time};
use crate::storage::CancellationCheck;
use crate::version::PendingMerge;

const MERGE_THREAD_COUNT: usize = 3;

/// The wait after a failed merge. It doubles while merges fail.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);

const STARVATION_PROBE_INTERVAL: Duration = Duration::from_secs(2);

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The merges that a worker runs.
pub(super) enum MergeClass {
    /// They make searches cheaper, so they run on a pool that a search overload cannot starve.
    Small(ThreadPool),
    Large {
        input_bytes: Range<u64>,
    },
}

impl MergeClass {
    pub fn create_small() -> io::Result<Self> {
        create_nice_pool("index-merge", 1).map(Self::Small)
    }
}

pub(super) struct MergeWorker {
    class: MergeClass,
    retry_time: Instant,
    retry_interval: Duration,
}

impl MergeWorker {
    pub fn new(class: MergeClass) -> Self {
        Self { class, retry_time: Instant::now(), retry_interval: MIN_RETRY_INTERVAL }
    }

    /// Runs one merge, and returns whether there was one.
    pub fn run_next_merge(&mut self, scheduler: &MergeScheduler) -> Result<bool, EngineError> {
        let accepts = |merge: &PendingMerge, size_bytes| match &self.class {
            _ if Instant::now() < self.retry_time => false,
            MergeClass::Small(_) => !merge.is_large(),
            MergeClass::Large { input_bytes } => {
                merge.is_large()
                    && input_bytes.contains(&size_bytes)
                    && !scheduler.is_merge_deferred(size_bytes)
            }
        };
        let Some(mut job) = scheduler.claim_merge(accepts).map(MergeJob::start) else {
            return Ok(false);
        };
        let result = catch_failures(|| {
            let outputs = match &self.class {
                MergeClass::Small(pool) => pool.install(|| job.build_outputs(&|| false))?,
                // A feed waits for this merge, so it must not wait for spare CPU time.
                MergeClass::Large { .. } if job.is_oversized() => {
                    create_nice_pool("index-merge", MERGE_THREAD_COUNT)?
                        .install(|| job.build_outputs(&|| false))?
                }
                MergeClass::Large { .. } => build_in_spare_time(&job)?,
            };
            job.install_outputs(outputs)
        });
        if result.is_err() && !job.is_cancelled() {
            self.retry_time = Instant::now() + self.retry_interval;
            self.retry_interval = MAX_RETRY_INTERVAL.min(self.retry_interval * 2);
            return result.map(|()| true);
        }
        self.retry_interval = MIN_RETRY_INTERVAL;
        Ok(true)
    }
}

/// Builds on threads that get only spare CPU time. They cannot leave that class, so a merge that a
/// lasting overload starves begins again on a few threads with a nice value.
fn build_in_spare_time(job: &MergeJob) -> io::Result<MergeOutputs> {
    let threads = PoolThreads::wait_for_spare_time(MERGE_THREAD_COUNT, SPARE_TIME_TIMEOUT, || {
        job.is_cancelled()
    });
    let watchdog = StarvationWatchdog {
        probe: has_spare_cpu_time,
        interval: STARVATION_PROBE_INTERVAL,
        timeout: SPARE_TIME_TIMEOUT,
    };
    watchdog.run_job(threads, |is_starved| job.build_outputs(is_starved))
}

#[derive(Clone, Copy)]
struct StarvationWatchdog {
    /// Whether the machine has spare CPU time.
    probe: fn() -> bool,
    interval: Duration,
    timeout: Duration,
}

impl StarvationWatchdog {
    /// Runs `job` on `threads`. It must fail once its argument returns `true`, and is then repeated.
    fn run_job<T: Send>(
        self,
        threads: PoolThreads,
        job: impl Fn(CancellationCheck) -> io::Result<T> + Sync,
    ) -> io::Result<T> {
        if threads.is_idle_class() {
            let (is_starved, pool) = (&AtomicBool::new(false), threads.create_pool("index-merge")?);
            let result = thread::scope(|scope| {
                let (_sender, receiver) = mpsc::channel::<()>();
                scope.spawn(move || is_starved.store(self.wait_for_starvation(receiver), Relaxed));
                pool.install(|| job(&|| is_starved.load(Relaxed)))
            });
            if result.is_ok() || !is_starved.load(Relaxed) {
                return result;
            }
            tracing::info!("a merge gets no spare CPU time; repeating it at a higher priority");
        }
        let pool = PoolThreads::for_saturation(MERGE_THREAD_COUNT).create_pool("index-merge")?;
        pool.install(|| job(&|| false))
    }

    /// Returns `false` if the sender of `job_end` is dropped first.
    fn wait_for_starvation(self, job_end: mpsc::Receiver<()>) -> bool {
        let mut spare_time = Instant::now();
        while job_end.recv_timeout(self.interval) == Err(RecvTimeoutError::Timeout) {
            if (self.probe)() {
                spare_time = Instant::now();
            } else if spare_time.elapsed() > self.timeout {
                return true;
            }
        }
        false
    }
}

/// Runs merges on `pool` until none is pending.
pub(super) fn run_pending_merges(
    scheduler: &MergeScheduler,
    pool: &ThreadPool,
    before_install: &mut dyn FnMut(),
) -> io::Result<()> {
    let _guard = scheduler.drain_lock.lock();
    while scheduler.has_pending_merges() {
        let had_running_merges = scheduler.has_running_merges();
        let Some(mut job) = scheduler.claim_merge(|_, _| true).map(MergeJob::start) else {
            if !had_running_merges
                && !scheduler.has_running_merges()
                && scheduler.has_pending_merges()
            {
                let message = "the pending merges lack memory or disk space";
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
            }
            thread::sleep(DRAIN_POLL_INTERVAL);
            continue;
        };
        let result = pool.install(|| job.build_outputs(&|| false)).and_then(|outputs| {
            before_install();
            job.install_outputs(outputs)
        });
        // A batch or a background worker may have made the merge obsolete during its build.
        if !job.is_cancelled() {
            result?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use super::*;

    #[test]
    fn only_a_starved_job_is_repeated() {
        let threads = PoolThreads::new(1, crate::priority::Priority::Idle);
        let cases: [(fn() -> bool, _, _); 2] = [(|| false, u32::MAX, 2), (|| true, 20, 1)];
        for (probe, step_count, expected_attempt_count) in cases {
            let (interval, attempt_count) = (Duration::from_millis(1), AtomicU32::new(0));
            let job = |is_starved: CancellationCheck| {
                let is_first = attempt_count.fetch_add(1, Relaxed) == 0;
                for _ in (0..step_count).take_while(|_| is_first) {
                    thread::sleep(interval);
                    if is_starved() {
                        return Err(io::Error::other("the job was cancelled"));
                    }
                }
                Ok(())
            };
            StarvationWatchdog { probe, interval, timeout: Duration::ZERO }
                .run_job(threads, job)
                .unwrap();
            assert_eq!(attempt_count.into_inner(), expected_attempt_count);
        }
    }
}
