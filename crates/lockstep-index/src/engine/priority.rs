//! Thread pools that yield to searches (journal/merges.md).
//!
//! A thread with a nice value still finishes its time slice before a search gets the core. A
//! thread of the idle scheduling class is preempted at once, but gets almost no time on a
//! saturated machine and cannot leave that class without privileges. So each job starts its own
//! pool, in the idle class only if the machine has spare CPU time.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use rayon::{ThreadPool, ThreadPoolBuilder};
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
) -> io::Result<ThreadPool> {
    ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| name.to_owned())
        .start_handler(move |_| {
            if let Err(error) = set_priority() {
                tracing::debug!(%error, name, "cannot lower the thread priority");
            }
        })
        .build()
        .map_err(io::Error::other)
}

pub(super) fn create_foreground_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<ThreadPool> {
    build_pool(name, thread_count, || Ok(()))
}

/// Creates the pool for one job that must not delay searches.
pub(super) fn create_background_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<ThreadPool> {
    build_pool(
        name,
        thread_count,
        if is_idle_class_starved() { raise_nice_value } else { enter_idle_class },
    )
}

pub(super) fn is_idle_class_starved() -> bool {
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
