//! Background threads: merge workers and the collector of unused files.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lockstep_types::EngineError;

use super::maintenance::MIN_REFRESH_CHANGE_COUNT;
use super::merge_job::MergeJob;
use super::priority::{PoolThreads, create_nice_pool};
use super::{Shared, catch_failures};
use crate::merge::PendingMerge;

const MERGE_THREAD_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
const FAILED_MERGE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Longest wait of a large merge or an overlay merge for spare CPU time. Either becomes due when a
/// bulk task is published, which is when searches cost most.
pub(super) const SPARE_TIME_TIMEOUT: Duration = Duration::from_secs(30);

/// Stops and joins the threads when it is dropped.
pub(super) struct BackgroundThreads {
    shared: Arc<Shared>,
    /// The last one runs small merges.
    threads: Vec<JoinHandle<()>>,
}

impl BackgroundThreads {
    pub fn start(shared: &Arc<Shared>) -> io::Result<Self> {
        let mut background = Self { shared: shared.clone(), threads: Vec::new() };
        background.spawn_loop("index-collect", |shared| {
            shared.preparations.discard_expired();
            if let Err(error) = shared.refresh_checkpoint() {
                tracing::debug!(%error, "cannot refresh the checkpoint");
            }
            shared.delete_unused_files();
            thread::park_timeout(POLL_INTERVAL * 5);
        })?;
        if shared.options.merges_in_background {
            background
                .spawn_maintenance_loop("index-compact", |shared| shared.compact_overlay(true))?;
            background.spawn_maintenance_loop("index-refresh", |shared| {
                shared.refresh_preparations(MIN_REFRESH_CHANGE_COUNT).map(|()| false)
            })?;
            let medium_bytes = shared.get_medium_merge_bytes();
            for input_bytes in [medium_bytes..u64::MAX, medium_bytes..u64::MAX, 0..medium_bytes] {
                background.spawn_merge_worker(Some(input_bytes))?;
            }
            background.spawn_merge_worker(None)?;
        }
        Ok(background)
    }

    pub fn wake_small_merge_worker(&self) {
        self.threads.last().inspect(|handle| handle.thread().unpark());
    }

    fn spawn_loop(
        &mut self,
        name: &str,
        mut step: impl FnMut(&Shared) + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
            while !shared.merges.is_stopping() {
                step(&shared);
            }
        })?);
        Ok(())
    }

    /// `step` returns whether it has more work at once.
    fn spawn_maintenance_loop(
        &mut self,
        name: &'static str,
        step: fn(&Shared) -> io::Result<bool>,
    ) -> io::Result<()> {
        self.spawn_loop(name, move |shared| match catch_failures(|| step(shared)) {
            Ok(true) => {}
            Ok(false) => thread::park_timeout(MAINTENANCE_INTERVAL),
            Err(error) => {
                tracing::warn!(%error, name, "index maintenance failed");
                thread::park_timeout(FAILED_MERGE_RETRY_INTERVAL);
            }
        })
    }

    /// The worker runs the large merges whose input size is in `large_input_bytes`, or else the
    /// small merges. It takes the publish lock only at its own, normal priority.
    fn spawn_merge_worker(&mut self, large_input_bytes: Option<Range<u64>>) -> io::Result<()> {
        let mut retry_time = Instant::now();
        // Small merges make searches cheaper, so a search overload must not starve them.
        let small_merge_pool =
            large_input_bytes.is_none().then(|| create_nice_pool("index-merge", 1)).transpose()?;
        self.spawn_loop("index-merge", move |shared| {
            let accepts = |merge: &PendingMerge, input_bytes| match &large_input_bytes {
                _ if Instant::now() < retry_time => false,
                Some(range) => {
                    merge.is_large()
                        && range.contains(&input_bytes)
                        && !shared.is_merge_deferred(input_bytes)
                }
                None => !merge.is_large(),
            };
            let Some(job) = MergeJob::claim(shared, accepts) else {
                return thread::park_timeout(POLL_INTERVAL);
            };
            let result = catch_failures(|| {
                let background_pool;
                let pool = match &small_merge_pool {
                    Some(pool) => pool,
                    None => {
                        let threads = PoolThreads::wait_for_spare_time(
                            MERGE_THREAD_COUNT,
                            SPARE_TIME_TIMEOUT,
                            || job.is_cancelled(),
                        );
                        background_pool = threads.create_pool("index-merge")?;
                        &background_pool
                    }
                };
                job.run(pool, &mut || job.wait_for_preparations())
            });
            let _guard = result.is_err().then(|| shared.publish_lock.lock());
            if let Err(error) = result
                && !job.is_cancelled()
            {
                tracing::warn!(%error, "a merge failed");
                retry_time = Instant::now() + FAILED_MERGE_RETRY_INTERVAL;
                if let EngineError::Corrupt(cause) = error {
                    *shared.corruption.lock() = Some(cause);
                }
            }
        })
    }
}

impl Drop for BackgroundThreads {
    fn drop(&mut self) {
        self.shared.merges.stop();
        for handle in self.threads.drain(..) {
            handle.thread().unpark();
            if handle.join().is_err() {
                tracing::error!("a background thread of the index engine panicked");
            }
        }
    }
}
