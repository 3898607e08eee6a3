//! The threads that poll connection tasks and execute their searches.
//!
//! A search runs on the thread that parsed it, and blocks that thread. tokio's scheduler would need
//! more threads than cores to stay responsive, which then preempt each other. Here tokio provides
//! only sockets and timers (see `journal/http-search-path.md`):
//!
//! - One worker per core is active. Between two searches it polls every ready task and, each
//!   millisecond, the I/O driver, so requests are read, queued and refused without a context switch.
//! - All workers share two FIFO queues, so no task waits behind one particular search.
//! - A watchdog activates a spare worker for each one that is stalled in a slow poll, and more
//!   while searches wait for pages of the index to be read from disk.

mod paging;
mod placement;

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use std::{io, thread};

use async_task::{Runnable, Task};
use futures::FutureExt;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{Handle, Runtime};

use self::paging::PagingMonitor;
use crate::HttpConfig;
use crate::config::PAGING_CONCURRENCY_FACTOR;

/// Workers beyond the search permits, for I/O and for slow handlers that take no permit.
const EXTRA_WORKER_COUNT: usize = 16;
/// While tasks are queued, new requests are read in batches this far apart, which keeps the network
/// code and the engine from evicting each other from the CPU's caches.
const DRIVER_POLL_INTERVAL: Duration = Duration::from_millis(1);
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(2);
/// A worker is stalled once its poll spans this many watchdog ticks.
const STALL_TICK_COUNT: u64 = 2;
/// The polls that each ready task may take before the next blocking task runs. hyper needs two to
/// pass a request body to its handler.
const POLLS_PER_READY_TASK: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum PollState {
    NotPolling,
    Polling,
    /// The task that is being polled has called [`yield_to_io`].
    Yielded,
}

thread_local!(static POLL_STATE: Cell<PollState> = const { Cell::new(PollState::NotPolling) });

/// Lets the ready tasks run before the calling task, which then blocks its worker.
pub(crate) async fn yield_to_io() {
    let mut should_yield = POLL_STATE.get() != PollState::NotPolling;
    poll_fn(|context| {
        if !std::mem::take(&mut should_yield) {
            return Poll::Ready(());
        }
        POLL_STATE.set(PollState::Yielded);
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// When and where a worker began to poll its current task.
#[derive(Clone, Copy)]
struct PollStart {
    tick: u64,
    cpu: Option<usize>,
}

#[derive(Default)]
struct State {
    ready_tasks: VecDeque<Runnable>,
    /// Tasks that called [`yield_to_io`].
    blocking_tasks: VecDeque<Runnable>,
    /// Worker indexes. The last one has the warmest CPU caches.
    inactive_workers: Vec<usize>,
    /// One for each worker.
    poll_starts: Vec<Option<PollStart>>,
    polling_count: usize,
    /// The active workers beyond one per core, as of the last tick.
    spare_count: usize,
    is_driver_taken: bool,
    /// Interrupts the worker that sleeps in the I/O driver.
    driver_waker: Option<Waker>,
    /// Set by every poll of the driver and cleared by every tick.
    has_polled_driver: bool,
    driver_poll_time: Option<Instant>,
    tick: u64,
    /// Limits migrations to one per tick.
    last_migration_tick: u64,
}

impl State {
    fn count_queued_tasks(&self) -> usize {
        self.ready_tasks.len() + self.blocking_tasks.len()
    }

    fn count_active_workers(&self) -> usize {
        self.poll_starts.len() - self.inactive_workers.len()
    }
}

struct Scheduler {
    /// Its driver is polled by one worker at a time.
    runtime: Runtime,
    core_count: usize,
    state: Mutex<State>,
    /// One for each worker.
    activations: Vec<Condvar>,
    poll_started: Condvar,
    is_paging: Arc<AtomicBool>,
}

impl Scheduler {
    fn enqueue_task(&self, task: Runnable, is_self_wake: bool) {
        let poll_state = POLL_STATE.get();
        let mut state = self.state.lock();
        if is_self_wake && poll_state == PollState::Yielded {
            state.blocking_tasks.push_back(task);
        } else {
            state.ready_tasks.push_back(task);
        }
        // Every other active worker examines the queues after its current poll.
        if poll_state == PollState::NotPolling
            && let Some(waker) = state.driver_waker.take()
        {
            drop(state);
            waker.wake();
        }
    }

    /// Wakes the worker that sleeps in the driver, or else activates one if a core is free.
    fn wake_worker(&self, state: &mut MutexGuard<State>) {
        if let Some(waker) = state.driver_waker.take() {
            MutexGuard::unlocked(state, || waker.wake());
        } else if state.count_active_workers() < self.core_count + state.spare_count
            && let Some(worker_index) = state.inactive_workers.pop()
        {
            MutexGuard::unlocked(state, || self.activations[worker_index].notify_one());
        }
    }

    fn run_worker(&self, worker_index: usize) {
        let _context = self.runtime.enter();
        let mut state = self.state.lock();
        loop {
            // Neither condition can deactivate the last active worker.
            if state.count_active_workers() > self.core_count + state.spare_count
                || (state.is_driver_taken && state.count_queued_tasks() == 0)
            {
                state.inactive_workers.push(worker_index);
                if state.count_queued_tasks() > 0 {
                    self.wake_worker(&mut state);
                }
                let is_inactive =
                    |state: &mut State| state.inactive_workers.contains(&worker_index);
                self.activations[worker_index].wait_while(&mut state, is_inactive);
            }
            self.leave_shared_cpu(&mut state);
            let is_driver_due = state.count_queued_tasks() == 0
                || state.driver_poll_time.is_none_or(|time| time.elapsed() >= DRIVER_POLL_INTERVAL);
            if is_driver_due && !state.is_driver_taken {
                self.poll_driver(&mut state);
            }
            for _ in 0..state.ready_tasks.len() * POLLS_PER_READY_TASK {
                let Some(task) = state.ready_tasks.pop_front() else { break };
                self.poll_task(&mut state, worker_index, task);
            }
            if let Some(task) = state.blocking_tasks.pop_front() {
                self.poll_task(&mut state, worker_index, task);
            }
        }
    }

    fn leave_shared_cpu(&self, state: &mut MutexGuard<State>) {
        if state.polling_count >= self.core_count || state.last_migration_tick == state.tick {
            return;
        }
        let current_cpu = placement::get_current_cpu();
        let busy_cpus = state.poll_starts.iter().filter_map(|start| start.as_ref()?.cpu);
        if busy_cpus.clone().any(|cpu| Some(cpu) == current_cpu) {
            let busy_cpus = Vec::from_iter(busy_cpus);
            state.last_migration_tick = state.tick;
            MutexGuard::unlocked(state, || placement::leave_cpus(&busy_cpus));
        }
    }

    /// Wakes the tasks whose sockets or timers are ready. Sleeps while no task is queued.
    fn poll_driver(&self, state: &mut MutexGuard<State>) {
        let wait_for_task = poll_fn(|context| {
            let mut state = self.state.lock();
            state.driver_waker = (state.count_queued_tasks() == 0).then(|| context.waker().clone());
            if state.driver_waker.is_some() { Poll::Pending } else { Poll::Ready(()) }
        });
        let should_sleep = state.count_queued_tasks() == 0;
        state.is_driver_taken = true;
        MutexGuard::unlocked(state, || match should_sleep {
            true => self.runtime.block_on(wait_for_task),
            // tokio polls its driver before it resumes a task that has yielded.
            false => self.runtime.block_on(tokio::task::yield_now()),
        });
        state.is_driver_taken = false;
        state.has_polled_driver = true;
        state.driver_poll_time = Some(Instant::now());
    }

    fn poll_task(&self, state: &mut MutexGuard<State>, worker_index: usize, task: Runnable) {
        state.poll_starts[worker_index] =
            Some(PollStart { tick: state.tick, cpu: placement::get_current_cpu() });
        state.polling_count += 1;
        self.poll_started.notify_one();
        let busy_count = state.polling_count + usize::from(state.driver_waker.is_some());
        if state.count_queued_tasks() + busy_count > state.count_active_workers() {
            self.wake_worker(state);
        }
        POLL_STATE.set(PollState::Polling);
        MutexGuard::unlocked(state, || task.run());
        POLL_STATE.set(PollState::NotPolling);
        state.polling_count -= 1;
        state.poll_starts[worker_index] = None;
    }

    fn run_watchdog(&self) {
        let mut paging_monitor = PagingMonitor::new(self.core_count, self.is_paging.clone());
        let mut state = self.state.lock();
        loop {
            let paging_count = MutexGuard::unlocked(&mut state, || {
                thread::sleep(WATCHDOG_INTERVAL);
                paging_monitor.count_spare_workers()
            });
            state.tick += 1;
            let starts = state.poll_starts.iter().flatten();
            let stalled_count =
                starts.filter(|start| state.tick - start.tick >= STALL_TICK_COUNT).count();
            state.spare_count = stalled_count + paging_count;
            let has_polled_driver = std::mem::take(&mut state.has_polled_driver);
            if state.count_queued_tasks() > 0 || !(has_polled_driver || state.is_driver_taken) {
                self.wake_worker(&mut state);
            } else if state.polling_count == 0 && !has_polled_driver {
                self.poll_started.wait(&mut state);
            }
        }
    }
}

/// Serves HTTP and executes searches. Its threads run until the process exits.
#[derive(Clone)]
pub struct Executor(Arc<Scheduler>);

impl Executor {
    pub fn start(config: &HttpConfig) -> io::Result<Self> {
        let core_count = thread::available_parallelism()?.get();
        let search_count = config.max_concurrent_searches * PAGING_CONCURRENCY_FACTOR;
        Self::start_workers(core_count, search_count + EXTRA_WORKER_COUNT)
    }

    fn start_workers(core_count: usize, worker_count: usize) -> io::Result<Self> {
        let state = State { poll_starts: vec![None; worker_count], ..State::default() };
        let scheduler = Arc::new(Scheduler {
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            core_count,
            state: Mutex::new(state),
            activations: (0..worker_count).map(|_| Condvar::new()).collect(),
            poll_started: Condvar::new(),
            is_paging: Arc::default(),
        });
        for worker_index in 0..worker_count {
            let scheduler = scheduler.clone();
            let builder = thread::Builder::new().name("http".to_owned());
            builder.spawn(move || scheduler.run_worker(worker_index))?;
        }
        let executor = Self(scheduler.clone());
        let builder = thread::Builder::new().name("http-watchdog".to_owned());
        builder.spawn(move || scheduler.run_watchdog())?;
        Ok(executor)
    }

    /// Returns the tokio runtime whose sockets and timers the workers drive.
    pub fn get_runtime(&self) -> &Handle {
        self.0.runtime.handle()
    }

    /// The flag is set while searches often wait for pages to be read from disk.
    pub(crate) fn share_paging_flag(&self) -> Arc<AtomicBool> {
        self.0.is_paging.clone()
    }

    /// The output is `None` if `future` panics. Dropping the task cancels it, unless it is detached.
    pub(crate) fn spawn_task<F>(&self, future: F) -> Task<Option<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let scheduler = self.0.clone();
        let schedule = async_task::WithInfo(move |task, info: async_task::ScheduleInfo| {
            scheduler.enqueue_task(task, info.woken_while_running)
        });
        let future = AssertUnwindSafe(future).catch_unwind().map(Result::ok);
        let (runnable, task) = async_task::spawn(future, schedule);
        runnable.schedule();
        task
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn spare_workers_replace_stalled_workers() {
        let executor = Executor::start_workers(1, 4).unwrap();
        let barrier = Arc::new(Barrier::new(4));
        let spawn_blocked_task = |delay_ms| {
            let barrier = barrier.clone();
            executor.spawn_task(async move {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                barrier.wait().is_leader()
            })
        };
        let outputs = block_on(join_all([0, 0, 20, 40].map(spawn_blocked_task)));
        assert_eq!(outputs.iter().filter(|&&output| output == Some(true)).count(), 1);
    }

    #[test]
    fn ready_tasks_run_before_blocking_tasks_and_cannot_starve_them() {
        let executor = Executor::start_workers(1, 1).unwrap();
        let (sender, receiver) = mpsc::channel();
        let spawner = executor.clone();
        let spawn_tasks = async move {
            // The next round then begins with all of the spawned tasks.
            yield_to_io().await;
            let spawn_reporter = |name: &'static str, is_blocking| {
                let sender = sender.clone();
                let report = async move {
                    if is_blocking {
                        yield_to_io().await;
                    }
                    sender.send(name)
                };
                spawner.spawn_task(report).detach();
            };
            spawn_reporter("first search", true);
            spawn_reporter("second search", true);
            spawn_reporter("health check", false);
            loop {
                tokio::task::yield_now().await;
            }
        };
        let _always_ready_task: Task<Option<()>> = executor.spawn_task(spawn_tasks);
        let names = Vec::from_iter(receiver.iter().take(3));
        assert_eq!(names, ["health check", "first search", "second search"]);
    }

    #[test]
    fn panic_ends_only_its_task() {
        let executor = Executor::start_workers(1, 1).unwrap();
        assert_eq!(block_on(executor.spawn_task(async { panic!("expected") })), None::<()>);
        assert_eq!(block_on(executor.spawn_task(async { 7 })), Some(7));
    }

    #[test]
    fn loses_no_wake_from_other_threads_or_tasks() {
        let executor = Executor::start_workers(3, 6).unwrap();
        let run_client = || {
            for number in 0..5000 {
                let spawner = executor.clone();
                let task = executor.spawn_task(async move {
                    yield_to_io().await;
                    spawner.spawn_task(async move { number }).await
                });
                assert_eq!(block_on(task), Some(Some(number)));
            }
        };
        thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(run_client))));
    }
}
