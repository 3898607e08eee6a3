//! The production implementations of the runtime interfaces.

mod client;
mod connection;
mod disk;
mod file_map;
mod guarded_map;
mod handshake;
mod resolver;
mod server;
mod thread_pool;
mod tls;
#[cfg(target_os = "linux")]
mod write_watcher;

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub use disk::SystemDisk;
use futures::future::{BoxFuture, FutureExt};
use lockstep_cores::{Job, JobClass};
use lockstep_types::TimestampMicros;
use rustix::time::ClockId;
use thread_pool::ThreadPool;
pub use tls::ClusterSecrets;

use crate::{BlockingExecutor, Clock, Priority, Random, Runtime};

const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Creates the runtime of a real node, inside the tokio runtime that will drive its sockets.
///
/// `listener` accepts peer connections. With `secrets`, peers authenticate each other and
/// encrypt with TLS keys derived from them; without, traffic is plain TCP.
pub fn create_runtime(
    listener: std::net::TcpListener,
    secrets: Option<ClusterSecrets>,
) -> io::Result<Runtime> {
    let secrets = secrets.unwrap_or_default();
    let server = server::Server::start(listener, secrets.clone())?;
    Ok(Runtime {
        clock: Arc::new(SystemClock {
            core_count: std::thread::available_parallelism()?.get() as u32,
        }),
        random: Arc::new(SystemRandom),
        disk: Arc::new(SystemDisk),
        network: Arc::new(client::TcpNetwork::new(server, secrets)),
        executor: Arc::new(SystemExecutor {
            foreground: ThreadPool::new("foreground", shorten_time_slice, IDLE_THREAD_TIMEOUT),
            background: ThreadPool::new("background", lower_thread_priority, IDLE_THREAD_TIMEOUT),
            bulk_job: Job::new(JobClass::Awaited),
        }),
    })
}

struct SystemClock {
    core_count: u32,
}

impl Clock for SystemClock {
    fn get_wall_time_micros(&self) -> TimestampMicros {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }

    fn get_boot_time(&self) -> Duration {
        #[cfg(target_os = "linux")]
        let time = rustix::time::clock_gettime(ClockId::Boottime);
        #[cfg(not(target_os = "linux"))]
        let time = rustix::time::clock_gettime(ClockId::Monotonic);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }

    fn get_boot_id(&self) -> Option<u128> {
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()
    }

    fn get_cpu_time_per_core(&self) -> Duration {
        let time = rustix::time::clock_gettime(ClockId::ProcessCPUTime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32) / self.core_count
    }

    fn measure_wakeup_delay(&self, duration: Duration) -> BoxFuture<'static, Duration> {
        let measurement = tokio::task::spawn_blocking(move || {
            let started_at = std::time::Instant::now();
            std::thread::sleep(duration);
            started_at.elapsed().saturating_sub(duration)
        });
        measurement.map(Result::unwrap_or_default).boxed()
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}

/// Each priority has its own pool, because an unprivileged thread cannot raise its priority again.
struct SystemExecutor {
    foreground: ThreadPool,
    background: ThreadPool,
    bulk_job: Job,
}

impl BlockingExecutor for SystemExecutor {
    fn spawn_job(&self, priority: Priority, job: Box<dyn FnOnce() + Send>) {
        match priority {
            Priority::Foreground => self.foreground.spawn_job(job),
            Priority::Background => self.background.spawn_job(job),
            Priority::Bulk => {
                let bulk_job = self.bulk_job.clone();
                self.foreground.spawn_job(Box::new(move || bulk_job.run(job)));
            }
        }
    }
}

/// Lets the calling thread preempt a search when it wakes, instead of waiting up to a few
/// milliseconds for the end of the search's time slice. Its share of the CPU stays the same, so this
/// needs no privilege. It has no effect before Linux 6.12.
pub fn shorten_time_slice() {
    #[cfg(target_os = "linux")]
    {
        const TIME_SLICE_NANOS: u64 = 300_000;
        let size_bytes = size_of::<libc::sched_attr>();
        // SAFETY: all zeros is a valid `sched_attr`, and the calls access only its `size_bytes`.
        let has_failed = unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_bytes, 0) != 0 || {
                attributes.sched_runtime = TIME_SLICE_NANOS;
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) != 0
            }
        };
        if has_failed {
            tracing::debug!(error = %io::Error::last_os_error(), "cannot shorten the time slice");
        }
    }
}

thread_local! {
    static HAS_LOW_PRIORITY: Cell<bool> = const { Cell::new(false) };
}

/// Whether the calling thread has called [`lower_thread_priority`].
pub fn has_low_priority() -> bool {
    HAS_LOW_PRIORITY.get()
}

/// Niceness 10 leaves a thread a tenth of a contended core: it yields to searches and still makes
/// progress. Only Linux has a niceness for each thread.
pub fn lower_thread_priority() {
    HAS_LOW_PRIORITY.set(true);
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(10) {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_bulk_work_yields_its_core_to_searches() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let runtime = create_runtime(listener, None).unwrap();
        for (priority, expected) in [(Priority::Bulk, true), (Priority::Foreground, false)] {
            let is_job = runtime.run_blocking(priority, || Job::get_current().is_some()).await;
            assert_eq!(is_job, expected);
        }
    }
}
