//! Thread pools that yield to searches (journal/merges.md).
//!
//! A thread with a nice value still finishes its time slice before a search gets the core. A
//! thread of the idle scheduling class is preempted at once, but gets almost no time on a
//! saturated machine and cannot leave that class without privileges. So a maintenance job starts its own
//! pool, in the idle class once the machine has spare CPU time. Only a lasting saturation gives
//! it a few threads with a nice value: each of those can take most of a core from searches.
//!
//! A job that writes may wait for never enters the idle class (journal/bug-feed-waits-for-idle-cpu.md).

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use rayon::{ThreadBuilder, ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};

/// The machine has spare CPU time if an idle-class thread runs this long within the timeout.
const PROBE_CPU_TIME: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// About a tenth of the CPU share of a search thread.
const BACKGROUND_NICE_VALUE: i32 = 10;

/// On a saturated machine, a job gets one thread for this many cores.
const CORES_PER_NICE_THREAD: usize = 4;

/// The threads of a pool.
#[derive(Clone, Copy)]
pub(crate) struct PoolThreads {
    count: usize,
    priority: Priority,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    Normal,
    Nice,
    Idle,
}

impl PoolThreads {
    pub fn new(count: usize, priority: Priority) -> Self {
        Self { count: resolve_thread_count(count), priority }
    }

    /// The threads of a job that must progress although the machine is saturated.
    pub fn for_saturation(count: usize) -> Self {
        let max_count = count_cores().div_ceil(CORES_PER_NICE_THREAD);
        Self::new(resolve_thread_count(count).min(max_count), Priority::Nice)
    }

    pub fn is_idle_class(self) -> bool {
        self.priority == Priority::Idle
    }

    /// Selects the threads of one job that must not delay searches. Waits for spare CPU time until
    /// `timeout` has passed or `stops_waiting` returns `true`, and probes for it at least once.
    pub fn wait_for_spare_time(
        count: usize,
        timeout: Duration,
        stops_waiting: impl Fn() -> bool,
    ) -> Self {
        Self::select_by_probe(count, timeout, stops_waiting, has_spare_cpu_time)
    }

    fn select_by_probe(
        count: usize,
        timeout: Duration,
        stops_waiting: impl Fn() -> bool,
        mut probe: impl FnMut() -> bool,
    ) -> Self {
        let start = Instant::now();
        while !probe() {
            if start.elapsed() >= timeout || stops_waiting() {
                return Self::for_saturation(count);
            }
        }
        Self::new(count, Priority::Idle)
    }

    pub fn create_pool(self, name: &'static str) -> io::Result<ThreadPool> {
        build_pool(name, self, None, CpuClocks::default())
    }
}

fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// A `thread_count` of 0 means one thread for each core.
fn resolve_thread_count(thread_count: usize) -> usize {
    if thread_count == 0 { count_cores() } else { thread_count }
}

fn spawn_worker(name: &'static str, worker: ThreadBuilder, priority: Priority) -> io::Result<()> {
    let run_worker = move || {
        let result = match priority {
            Priority::Normal => Ok(()),
            Priority::Nice => raise_nice_value(),
            Priority::Idle => enter_idle_class(),
        };
        if let Err(error) = result {
            tracing::debug!(%error, name, "cannot lower the thread priority");
        }
        worker.run();
    };
    thread::Builder::new().name(name.to_owned()).spawn(run_worker).map(drop)
}

/// `reserve` receives as many further, unstarted workers as its second element says.
fn build_pool(
    name: &'static str,
    PoolThreads { count, priority }: PoolThreads,
    reserve: Option<(&ReserveWorkers, usize)>,
    clocks: CpuClocks,
) -> io::Result<ThreadPool> {
    let handle_worker = |worker: ThreadBuilder| {
        if let Some((reserve, _)) = reserve.filter(|_| worker.index() >= count) {
            reserve.workers.lock().push(worker);
            return Ok(());
        }
        spawn_worker(name, worker, priority)
    };
    ThreadPoolBuilder::new()
        .num_threads(count + reserve.map_or(0, |(_, reserve_count)| reserve_count))
        .start_handler(move |_| clocks.add_current_thread())
        .spawn_handler(handle_worker)
        .build()
        .map_err(io::Error::other)
}

pub(crate) fn create_foreground_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<ThreadPool> {
    PoolThreads::new(thread_count, Priority::Normal).create_pool(name)
}

/// Creates a pool for short jobs, which yield to searches but must never starve.
pub(crate) fn create_nice_pool(name: &'static str, thread_count: usize) -> io::Result<ThreadPool> {
    PoolThreads::new(thread_count, Priority::Nice).create_pool(name)
}

/// Like `create_nice_pool`, with the clocks of its threads.
pub(crate) fn create_observed_nice_pool(
    name: &'static str,
    thread_count: usize,
) -> io::Result<(ThreadPool, CpuClocks)> {
    let (threads, clocks) = (PoolThreads::new(thread_count, Priority::Nice), CpuClocks::default());
    Ok((build_pool(name, threads, None, clocks.clone())?, clocks))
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

/// Workers of a background pool that are not started yet. They give the pool's job the priority
/// of a thread that waits for it.
#[derive(Default)]
pub(crate) struct ReserveWorkers {
    workers: Mutex<Vec<ThreadBuilder>>,
    /// Those of all workers of the pool.
    pub clocks: CpuClocks,
}

impl ReserveWorkers {
    /// Runs `job`, which writes may wait for, on a pool with `thread_count` reserve workers.
    ///
    /// A few threads of normal priority run its sequential parts, and keep their share of the CPU
    /// under any load. If there is spare CPU time, nice threads join them up to `thread_count`.
    pub fn run_job<T: Send>(
        &self,
        name: &'static str,
        thread_count: usize,
        job: impl FnOnce() -> T + Send,
    ) -> io::Result<T> {
        let thread_count = resolve_thread_count(thread_count);
        let threads =
            PoolThreads { priority: Priority::Normal, ..PoolThreads::for_saturation(thread_count) };
        let nice_count = thread_count - threads.count;
        let reserve = Some((self, nice_count + thread_count));
        let (mut result, (sender, receiver)) = (None, mpsc::channel());
        // Neither the job nor its result waits for the probe, which times out under saturation.
        build_pool(name, threads, reserve, self.clocks.clone())?.in_place_scope(|scope| {
            scope.spawn(|_| {
                result = Some(job());
                sender.send(false).unwrap_or_default();
            });
            if nice_count > 0 && probe_spare_time(sender.clone(), &receiver) {
                self.spawn_workers(name, nice_count, Priority::Nice);
            }
        });
        self.workers.lock().clear();
        Ok(result.expect("the scope has waited for the job"))
    }

    /// Starts the workers at the priority of the calling thread.
    pub fn start_workers(&self) {
        self.spawn_workers("index-reserve", usize::MAX, Priority::Normal);
    }

    fn spawn_workers(&self, name: &'static str, max_count: usize, priority: Priority) {
        let mut workers = self.workers.lock();
        let count = max_count.min(workers.len());
        for worker in workers.drain(..count) {
            if let Err(error) = spawn_worker(name, worker, priority) {
                tracing::debug!(%error, "cannot start a reserve worker");
            }
        }
    }
}

/// Returns `false` no earlier than after `PROBE_TIMEOUT`.
pub(crate) fn has_spare_cpu_time() -> bool {
    let (sender, receiver) = mpsc::channel();
    probe_spare_time(sender.clone(), &receiver)
}

/// Like `has_spare_cpu_time`, but another sender of the channel can cancel it by sending `false`.
fn probe_spare_time(sender: mpsc::Sender<bool>, receiver: &mpsc::Receiver<bool>) -> bool {
    let deadline = Instant::now() + PROBE_TIMEOUT;
    let probe = thread::Builder::new().name("index-probe".to_owned()).spawn(move || {
        // Without an idle class, waiting for spare time gains nothing.
        if enter_idle_class().is_ok() {
            while Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()? < PROBE_CPU_TIME {
                deadline.checked_duration_since(Instant::now())?;
            }
        }
        sender.send(true).ok()
    });
    if let Err(error) = probe {
        tracing::debug!(%error, "cannot probe for spare CPU time");
    }
    receiver.recv_timeout(PROBE_TIMEOUT).unwrap_or(false)
}

fn raise_nice_value() -> io::Result<()> {
    // Only Linux applies a nice value to one thread instead of the whole process.
    if cfg!(target_os = "linux") {
        rustix::process::setpriority_process(None, BACKGROUND_NICE_VALUE)?;
    }
    Ok(())
}

/// Raises the nice value first, which still applies if the class is refused.
fn enter_idle_class() -> io::Result<()> {
    // An error means that the thread already has a higher nice value.
    let _ = raise_nice_value();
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
    fn only_a_lasting_saturation_selects_nice_threads() {
        let count_threads = |timeout, is_cancelled| {
            let mut results = [false, false, true].into_iter();
            PoolThreads::select_by_probe(
                10_000,
                timeout,
                || is_cancelled,
                || results.next().unwrap(),
            )
            .count
        };
        let nice_count = count_cores().div_ceil(CORES_PER_NICE_THREAD);
        assert_eq!(count_threads(Duration::MAX, false), 10_000);
        assert_eq!(count_threads(Duration::MAX, true), nice_count);
        assert_eq!(count_threads(Duration::ZERO, false), nice_count);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn preparation_runs_at_the_priority_of_its_caller() {
        let get_priority = || {
            // SAFETY: the call takes no pointer.
            let policy = unsafe { libc::sched_getscheduler(0) };
            (policy, rustix::process::getpriority_process(None).unwrap())
        };
        let priority = ReserveWorkers::default().run_job("test", 8, get_priority).unwrap();
        assert_eq!(priority, get_priority());
    }

    /// A probe takes at least `PROBE_CPU_TIME`, and `PROBE_TIMEOUT` if the machine is saturated.
    #[test]
    fn preparation_does_not_wait_for_a_probe() {
        let is_faster_than_probe = |_| {
            let start = Instant::now();
            ReserveWorkers::default().run_job("test", 2, || ()).unwrap();
            start.elapsed() < PROBE_CPU_TIME
        };
        assert!((0..1000).any(is_faster_than_probe));
    }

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
