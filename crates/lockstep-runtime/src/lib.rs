//! The interfaces through which cluster code reaches the clock, the network, the disk and
//! randomness, and their production implementations.
//!
//! Code that uses only a [`Runtime`], `tokio::spawn`, `tokio::time` and `tokio::sync` runs
//! unchanged in the seeded simulator.

mod crash_record;
mod disk;
mod endpoint;
mod network;
mod page_errors;
pub mod system;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

pub use crash_record::CrashRecord;
pub use disk::{
    Disk, DiskFile, DiskSpace, InodeCounts, MutableBytes, OpenMode, PAGE_BYTES, WriteWatcher,
    is_transient_error,
};
pub use endpoint::{CallError, ClusterId, Endpoint, Refusal, Request};
use futures::future::BoxFuture;
pub use lockstep_cores::yield_core;
use lockstep_types::TimestampMicros;
pub use network::{Lane, MAX_MESSAGE_BYTES, Network, NetworkError, Rejection, RequestHandler};
pub use page_errors::{PageErrorCounter, PageErrorFlag, is_page_error};

/// The clocks of one node. Timeouts and periodic work use `tokio::time` instead.
pub trait Clock: Send + Sync + 'static {
    /// Wall time. It may jump in either direction and differ between nodes.
    fn get_wall_time_micros(&self) -> TimestampMicros;

    /// Monotonic time since an arbitrary origin. It advances while the process is paused or the
    /// machine is suspended, so leases are measured on it.
    fn get_boot_time(&self) -> Duration;

    /// A value that differs between machines, and after each reboot.
    fn get_boot_id(&self) -> Option<u128>;

    /// The CPU time of the process, divided by the number of cores that it could use at its start.
    fn get_cpu_time_per_core(&self) -> Duration;

    /// Lets a thread sleep for `duration`, and returns how late it woke. A backlog of async tasks
    /// does not add to the result.
    fn measure_wakeup_delay(&self, duration: Duration) -> BoxFuture<'static, Duration>;
}

/// A source of uniformly distributed random numbers.
pub trait Random: Send + Sync + 'static {
    fn generate_u64(&self) -> u64;

    fn generate_u128(&self) -> u128 {
        u128::from(self.generate_u64()) << 64 | u128::from(self.generate_u64())
    }
}

/// The CPU priority of blocking work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Work that a client waits for: Raft storage, small payloads, small batches.
    Foreground,
    /// Work that mostly waits, for the disk or the engine's own threads: checkpoints, transfers, the scrub.
    Background,
    /// Computation on a large payload. It gets the cores that searches leave and a guaranteed share,
    /// and calls [`yield_core`] about every millisecond.
    Bulk,
}

/// Runs blocking jobs outside the async executor. A job never waits for another job to finish.
pub trait BlockingExecutor: Send + Sync + 'static {
    fn spawn_job(&self, priority: Priority, job: Box<dyn FnOnce() + Send>);
}

/// Everything nondeterministic that a node depends on.
#[derive(Clone)]
pub struct Runtime {
    pub clock: Arc<dyn Clock>,
    pub random: Arc<dyn Random>,
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub executor: Arc<dyn BlockingExecutor>,
}

impl Runtime {
    /// Starts `job` at once and returns a future of its result. Dropping the future does not
    /// cancel the job, and a panic in the job resumes in the caller.
    ///
    /// Jobs run in any order. The simulator runs each on the executor's thread, so a job must not
    /// block on an async task or on another job.
    pub fn run_blocking<T, F>(
        &self,
        priority: Priority,
        job: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let job = move || drop(sender.send(catch_unwind(AssertUnwindSafe(job))));
        self.executor.spawn_job(priority, Box::new(job));
        async move {
            match receiver.await {
                Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
                // An executor drops a job only during shutdown, which also drops the caller.
                Err(_) => std::future::pending().await,
            }
        }
    }
}
