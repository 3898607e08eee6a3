//! The threads that poll connection tasks and execute their searches.
//!
//! A search runs on the thread that parsed it, and blocks that thread. tokio's scheduler would need
//! more threads than cores to stay responsive, which then preempt each other. Here tokio provides
//! only sockets and timers (see `journal/http-search-path.md`):
//!
//! - One worker per core is active. Each millisecond, one of them polls the I/O driver and every ready
//!   task between two searches, so requests are read, queued and refused without a context switch.
//! - All workers share the queues, so no task waits behind one particular search. Among searches that
//!   have waited, a worker prefers those that resemble its last one.
//! - A watchdog activates a spare worker for each one that is stalled in a slow poll, and more
//!   while searches wait for pages of the index to be read from disk.
//! - A core that a background job holds has no active worker.

mod demand;
mod paging;
mod queues;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use std::{io, thread};

use async_task::{Runnable, Task};
use futures::FutureExt;
use lockstep_cores::{CoreScheduler, RequestLoad, ThreadPlacement};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{Handle, Runtime};

use self::demand::CoreDemand;
use self::paging::PagingMonitor;
use self::queues::{CURRENT_POLL, CurrentPoll, Stage, TaskQueues, TaskStage};
pub(crate) use self::queues::{wait_for_turn, wait_with_ticket, yield_to_io, yield_to_searches};
use crate::HttpConfig;
use crate::affinity::QueueTicket;
use crate::config::PAGING_CONCURRENCY_FACTOR;

/// Workers beyond the search permits, for I/O and for slow handlers that take no permit.
const EXTRA_WORKER_COUNT: usize = 16;
/// While searches are queued, requests are read and responses written in batches this far apart.
const DRIVER_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The worker of the last batch has the HTTP code in its caches, so the others wait this long for it.
const BATCH_TAKEOVER_DELAY: Duration = Duration::from_micros(500);
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(2);
/// A worker is stalled once its poll spans this many watchdog ticks.
const STALL_TICK_COUNT: u64 = 2;
/// The polls that each ready task may take before the next blocking task runs. hyper needs two to
/// pass a request body to its handler.
const POLLS_PER_READY_TASK: usize = 3;

#[derive(Default)]
struct State {
    queues: TaskQueues,
    /// The workers that are polling a batch of ready tasks.
    batching_count: usize,
    /// Worker indexes. The last one has the warmest CPU caches.
    inactive_workers: Vec<usize>,
    /// For each worker, the tick in which its current poll began.
    poll_starts: Vec<Option<u64>>,
    polling_count: usize,
    demand: CoreDemand,
    /// As of the last tick.
    stalled_count: usize,
    /// The active workers beyond one per core, as of the last tick.
    spare_count: usize,
    is_driver_taken: bool,
    /// Interrupts the worker that sleeps in the I/O driver.
    driver_waker: Option<Waker>,
    /// Set by every poll of the driver and cleared by every tick.
    has_polled_driver: bool,
    driver_poll_time: Option<Instant>,
    /// The worker that last started a batch while searches were queued.
    batch_worker_index: usize,
    tick: u64,
}

impl State {
    fn count_active_workers(&self) -> usize {
        self.poll_starts.len() - self.inactive_workers.len()
    }

    /// Counts the active workers that replace no other.
    fn count_regular_workers(&self) -> usize {
        self.count_active_workers().saturating_sub(self.spare_count).max(1)
    }
}

struct Scheduler {
    /// Its driver is polled by one worker at a time.
    runtime: Runtime,
    cores: Arc<CoreScheduler>,
    state: Mutex<State>,
    /// One for each worker.
    activations: Vec<Condvar>,
    placements: Vec<OnceLock<ThreadPlacement>>,
    poll_started: Condvar,
    is_paging: Arc<AtomicBool>,
}

impl Scheduler {
    fn enqueue_task(&self, task: Runnable, stage: (Stage, Option<QueueTicket>)) {
        let mut state = self.state.lock();
        state.queues.push_task(task, stage);
        // Every other active worker examines the queues after its current poll.
        if CURRENT_POLL.get().is_none()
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
        } else {
            self.activate_worker(state);
        }
    }

    fn activate_worker(&self, state: &mut MutexGuard<State>) {
        if state.count_active_workers() < self.get_worker_limit(state)
            && let Some(worker_index) = state.inactive_workers.pop()
        {
            if self.cores.has_job_threads() {
                self.placements[worker_index].wait().reserve_cpu();
            }
            self.store_load(state);
            MutexGuard::unlocked(state, || self.activations[worker_index].notify_one());
        }
    }

    /// Called by a thread of a background job that waits for a core.
    fn receive_core(&self) {
        let mut state = self.state.lock();
        if state.driver_waker.is_none() {
            self.activate_worker(&mut state);
        }
    }

    fn get_worker_limit(&self, state: &State) -> usize {
        self.cores.get_request_limit() + state.spare_count
    }

    fn store_load(&self, state: &State) {
        self.cores.set_request_load(RequestLoad {
            demand: state.demand.get_core_count() + state.stalled_count,
            active_count: state.count_regular_workers(),
            stalled_count: state.stalled_count,
        });
    }

    fn report_load(&self, state: &mut MutexGuard<State>) {
        self.store_load(state);
        if self.cores.has_job_threads() {
            MutexGuard::unlocked(state, || self.cores.reallocate_cores());
        }
    }

    /// Gives the cores that have no active worker to background jobs.
    fn release_idle_cores(&self, state: &mut State) {
        state.demand.set_core_count(state.count_regular_workers(), Instant::now());
    }

    /// Returns once the calling worker is activated again.
    fn deactivate_worker(&self, state: &mut MutexGuard<State>, worker_index: usize) {
        let placement = self.placements[worker_index].wait();
        placement.release_cpu();
        state.inactive_workers.push(worker_index);
        if state.queues.count_tasks() > 0 {
            self.wake_worker(state);
        } else {
            self.release_idle_cores(state);
        }
        self.report_load(state);
        let is_inactive = |state: &mut State| state.inactive_workers.contains(&worker_index);
        self.activations[worker_index].wait_while(state, is_inactive);
        MutexGuard::unlocked(state, || placement.claim_cpu());
    }

    /// Polls the driver without a queued task. While a job could use its core, a worker sleeps in the
    /// driver only if no other one is active, which would poll the driver after its task.
    fn wait_for_task(&self, state: &mut MutexGuard<State>, worker_index: usize) {
        if self.cores.has_job_threads() {
            self.poll_driver(state, false);
            if state.queues.count_tasks() > 0 {
                return;
            } else if state.count_regular_workers() > 1 {
                return self.deactivate_worker(state, worker_index);
            }
        }
        self.release_idle_cores(state);
        self.store_load(state);
        self.poll_driver(state, true);
    }

    fn run_worker(&self, worker_index: usize) {
        lockstep_allocator::enable_block_cache();
        let _context = self.runtime.enter();
        self.placements[worker_index].get_or_init(ThreadPlacement::for_current_thread);
        let (mut state, mut last_affinity) = (self.state.lock(), None);
        loop {
            // Neither condition can deactivate the last active worker.
            if state.count_active_workers() > self.get_worker_limit(&state)
                || (state.is_driver_taken && state.queues.count_tasks() == 0)
            {
                self.deactivate_worker(&mut state, worker_index);
            }
            let now = Instant::now();
            if state.queues.count_tasks() > 0 && state.demand.record_backlog(now) {
                self.report_load(&mut state);
            }
            let is_batch_worker = state.batch_worker_index == worker_index;
            let interval =
                DRIVER_POLL_INTERVAL + BATCH_TAKEOVER_DELAY * u32::from(!is_batch_worker);
            let is_batch_due = state.driver_poll_time.is_none_or(|time| now >= time + interval);
            if is_batch_due || state.queues.blocking.is_empty() {
                state.queues.release_finished_tasks();
            }
            let starts_batch = !state.is_driver_taken && is_batch_due;
            if !state.is_driver_taken && state.queues.count_tasks() == 0 {
                self.wait_for_task(&mut state, worker_index);
            } else if starts_batch {
                state.batch_worker_index = worker_index;
                self.poll_driver(&mut state, false);
            }
            let is_batch_running = state.is_driver_taken || state.batching_count > 0;
            if starts_batch || !is_batch_running || state.queues.blocking.is_empty() {
                self.poll_ready_tasks(&mut state, worker_index);
            }
            if let Some((task, affinity)) =
                state.queues.blocking.pop_item_if(last_affinity, |_| true)
            {
                last_affinity = affinity;
                self.poll_task(&mut state, worker_index, task, true);
            }
        }
    }

    fn poll_ready_tasks(&self, state: &mut MutexGuard<State>, worker_index: usize) {
        state.batching_count += 1;
        for _ in 0..state.queues.ready.len() * POLLS_PER_READY_TASK {
            let Some(task) = state.queues.ready.pop_front() else { break };
            self.poll_task(state, worker_index, task, false);
        }
        state.batching_count -= 1;
    }

    /// Wakes the tasks whose sockets or timers are ready. If `may_sleep`, sleeps while no task is queued.
    fn poll_driver(&self, state: &mut MutexGuard<State>, may_sleep: bool) {
        let task_arrival = poll_fn(|context| {
            let mut state = self.state.lock();
            state.driver_waker = (state.queues.count_tasks() == 0).then(|| context.waker().clone());
            if state.driver_waker.is_some() { Poll::Pending } else { Poll::Ready(()) }
        });
        let should_sleep = may_sleep && state.queues.count_tasks() == 0;
        state.is_driver_taken = true;
        MutexGuard::unlocked(state, || match should_sleep {
            true => self.runtime.block_on(task_arrival),
            // tokio polls its driver before it resumes a task that has yielded.
            false => self.runtime.block_on(tokio::task::yield_now()),
        });
        state.is_driver_taken = false;
        state.has_polled_driver = true;
        state.driver_poll_time = Some(Instant::now());
    }

    fn poll_task(
        &self,
        state: &mut MutexGuard<State>,
        worker_index: usize,
        task: Runnable,
        may_block: bool,
    ) {
        state.poll_starts[worker_index] = Some(state.tick);
        state.polling_count += 1;
        self.poll_started.notify_one();
        let busy_count = state.polling_count + usize::from(state.driver_waker.is_some());
        if state.queues.count_tasks() + busy_count > state.count_active_workers() {
            self.wake_worker(state);
        }
        let has_backlog = !state.queues.blocking.is_empty();
        CURRENT_POLL.set(Some(CurrentPoll {
            may_block,
            has_backlog,
            next_stage: Stage::Ready,
            ticket: None,
        }));
        MutexGuard::unlocked(state, || {
            self.placements[worker_index].wait().claim_cpu();
            task.run()
        });
        CURRENT_POLL.set(None);
        state.polling_count -= 1;
        state.poll_starts[worker_index] = None;
    }

    fn run_watchdog(&self) {
        let mut paging_monitor =
            PagingMonitor::new(self.cores.get_core_count(), self.is_paging.clone());
        let mut state = self.state.lock();
        loop {
            let paging_count = MutexGuard::unlocked(&mut state, || {
                thread::sleep(WATCHDOG_INTERVAL);
                paging_monitor.count_spare_workers()
            });
            state.tick += 1;
            let starts = state.poll_starts.iter().flatten();
            let stalled_count =
                starts.filter(|&start| state.tick - start >= STALL_TICK_COUNT).count();
            (state.stalled_count, state.spare_count) =
                (stalled_count, stalled_count + paging_count);
            self.report_load(&mut state);
            let has_polled_driver = std::mem::take(&mut state.has_polled_driver);
            if state.queues.count_tasks() > 0 || !(has_polled_driver || state.is_driver_taken) {
                self.wake_worker(&mut state);
            } else if state.polling_count == 0 && !has_polled_driver {
                state.demand.set_core_count(0, Instant::now());
                self.store_load(&state);
                self.cores.reallocate_cores();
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
        let search_count = config.max_concurrent_searches * PAGING_CONCURRENCY_FACTOR;
        Self::start_workers(CoreScheduler::get_global().clone(), search_count + EXTRA_WORKER_COUNT)
    }

    fn start_workers(cores: Arc<CoreScheduler>, worker_count: usize) -> io::Result<Self> {
        let state = State {
            demand: CoreDemand::new(cores.get_core_count()),
            poll_starts: vec![None; worker_count],
            ..State::default()
        };
        let scheduler = Arc::new(Scheduler {
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            cores,
            state: Mutex::new(state),
            activations: (0..worker_count).map(|_| Condvar::new()).collect(),
            placements: (0..worker_count).map(|_| OnceLock::new()).collect(),
            poll_started: Condvar::new(),
            is_paging: Arc::default(),
        });
        for worker_index in 0..worker_count {
            let scheduler = scheduler.clone();
            let builder = thread::Builder::new().name("http".to_owned());
            builder.spawn(move || scheduler.run_worker(worker_index))?;
        }
        let receiver = scheduler.clone();
        scheduler.cores.set_release_handler(move || receiver.receive_core());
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
        let (scheduler, stage) = (self.0.clone(), Arc::new(TaskStage::default()));
        let tracked_stage = stage.clone();
        let schedule = move |task| scheduler.enqueue_task(task, stage.get_stage());
        let future = AssertUnwindSafe(future).catch_unwind();
        let future = async move { tracked_stage.track_future(pin!(future)).await.ok() };
        let (runnable, task) = async_task::spawn(future, schedule);
        runnable.schedule();
        task
    }
}
