//! Thread pools that yield to searches (journal/merges.md).
//!
//! A thread with a nice value still finishes its time slice before a search gets the core. A
//! thread of the idle scheduling class is preempted at once, but gets almost no time on a
//! saturated machine and cannot leave that class without privileges. So each long job starts its own
//! pool, in the idle class only if the machine has spare CPU time.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};

/// The machine has spare CPU time if an idle-class thread runs this long within the timeout.
const PROBE_CPU_TIME: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// About a tenth of the CPU share of a search thread.
const BACKGROUND_NICE_VALUE: i32 = 10;

/// A `thread_count` of 0 means one thread for each core.
fn build_pool(
    name: &'static str,
    thread_count: usize,
    set_priority: fn() -> io::Result<()>,
    reserve: Option<&ReserveWorkers>,
) -> io::Result<ThreadPool> {
    let thread_count =
        if thread_count == 0 { thread::available_parallelism()?.get() } else { thread_count };
    let spawn_worker = |worker: ThreadBuilder| {
        if let Some(reserve) = reserve.filter(|_| worker.index() >= thread_count) {
            reserve.0.lock().push(worker);
            return Ok(());
        }
        let run_worker = move || {
            if let Err(error) = set_priority() {
                tracing::debug!(%error, name, "cannot lower the thread priority");
            }
            worker.run();
        };
        thread::Builder::new().name(name.to_owned()).spawn(run_worker).map(drop)
    };
    ThreadPoolBuilder::new()
        .num_threads(thread_count * (1 + usize::from(reserve.is_some())))
        .spawn_handler(spawn_worker)
        .build()
        .map_err(io::Error::other)
}

pub(super) fn create_foreground_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<ThreadPool> {
    build_pool(name, thread_count, || Ok(()), None)
}

/// Creates a pool for short jobs, which yield to searches but must never starve.
pub(super) fn create_nice_pool(name: &'static str, thread_count: usize) -> io::Result<ThreadPool> {
    build_pool(name, thread_count, raise_nice_value, None)
}

/// Creates the pool for one job that must not delay searches.
pub(super) fn create_background_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<ThreadPool> {
    build_pool(name, thread_count, select_background_priority(), None)
}

/// Workers of a background pool that are not started yet. They give the pool's job the priority
/// of a thread that waits for it.
#[derive(Default)]
pub(super) struct ReserveWorkers(Mutex<Vec<ThreadBuilder>>);

impl ReserveWorkers {
    /// Runs `job` on a background pool that has one reserve worker for each thread.
    pub fn run_job<T: Send>(
        &self,
        name: &'static str,
        thread_count: usize,
        job: impl FnOnce() -> T + Send,
    ) -> io::Result<T> {
        let pool = build_pool(name, thread_count, select_background_priority(), Some(self))?;
        let result = pool.install(job);
        self.0.lock().clear();
        Ok(result)
    }

    /// Starts the workers at the priority of the calling thread.
    pub fn start_workers(&self) {
        for worker in self.0.lock().drain(..) {
            let builder = thread::Builder::new().name("index-reserve".to_owned());
            if let Err(error) = builder.spawn(|| worker.run()) {
                tracing::debug!(%error, "cannot start a reserve worker");
            }
        }
    }
}

fn select_background_priority() -> fn() -> io::Result<()> {
    if is_idle_class_starved() { raise_nice_value } else { enter_idle_class }
}

fn is_idle_class_starved() -> bool {
    let (sender, receiver) = mpsc::channel();
    let probe = thread::Builder::new().name("index-probe".to_owned()).spawn(move || {
        enter_idle_class().ok()?;
        while Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()? < PROBE_CPU_TIME {}
        sender.send(()).ok()
    });
    probe.is_err() || receiver.recv_timeout(PROBE_TIMEOUT).is_err()
}

fn raise_nice_value() -> io::Result<()> {
    // Only Linux applies a nice value to one thread instead of the whole process.
    if cfg!(target_os = "linux") {
        rustix::process::setpriority_process(None, BACKGROUND_NICE_VALUE)?;
    }
    Ok(())
}

fn enter_idle_class() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    // SAFETY: all zeros is a valid `sched_param`, and the call only reads it.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_workers_take_over_from_a_thread_that_makes_no_progress() {
        let reserve = ReserveWorkers::default();
        let (start_sender, start_receiver) = mpsc::channel();
        let (name_sender, name_receiver) = mpsc::channel();
        let block_worker = move || {
            start_sender.send(()).unwrap();
            name_receiver.recv().unwrap()
        };
        let send_name = move || name_sender.send(thread::current().name().map(str::to_owned));
        let (name, _) = thread::scope(|scope| {
            let job =
                scope.spawn(|| reserve.run_job("test", 1, || rayon::join(block_worker, send_name)));
            start_receiver.recv().unwrap();
            reserve.start_workers();
            job.join().unwrap().unwrap()
        });
        assert_eq!(name.as_deref(), Some("index-reserve"));
    }
}
