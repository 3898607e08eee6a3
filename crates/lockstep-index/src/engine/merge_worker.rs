//! Runs merges on the threads and at the priority that suit their size.

use std::io;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_cores::{Job, JobClass};
use lockstep_types::EngineError;

use crate::catch_failures;
use crate::lock_order::LockRank;
use crate::merge::{MergeJob, MergeScheduler};
use crate::priority::{AwaitedJob, RankedPool, create_foreground_pool, run_deferrable_job};
use crate::version::PendingMerge;

const MERGE_THREAD_COUNT: usize = 3;

/// The wait after a failed merge. It doubles while merges fail.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(600);

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The merges that a worker runs.
pub(super) enum MergeClass {
    /// They make searches cheaper, so they have the share of a preparation.
    Small(RankedPool),
    Large {
        input_bytes: Range<u64>,
    },
}

impl MergeClass {
    pub fn create_small() -> io::Result<Self> {
        create_foreground_pool("index-merge", 1).map(Self::Small)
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
            let build = || job.build_outputs();
            let outputs = match &self.class {
                // Beside saturating searches, small writes would add tens of segments meanwhile.
                MergeClass::Small(pool) if job.is_short() => pool.install(build)?,
                MergeClass::Small(pool) => {
                    pool.install(|| Job::new(JobClass::Awaited).run(build))?
                }
                // A feed waits for this merge.
                MergeClass::Large { .. } if job.is_oversized() => AwaitedJob::default()
                    .run_on_new_pool("index-merge", MERGE_THREAD_COUNT, build)??,
                MergeClass::Large { .. } => {
                    run_deferrable_job("index-merge", MERGE_THREAD_COUNT, build)?
                }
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

/// Runs merges on `pool` until none is pending.
pub(super) fn run_pending_merges(
    scheduler: &MergeScheduler,
    pool: &RankedPool,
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
            LockRank::Merge.assert_wait_is_allowed();
            thread::sleep(DRAIN_POLL_INTERVAL);
            continue;
        };
        let result = pool.install(|| job.build_outputs()).and_then(|outputs| {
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
