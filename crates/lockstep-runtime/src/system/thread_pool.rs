//! A pool of threads for blocking jobs that shrinks again after a burst.
//!
//! A job goes to the thread that became idle last, so surplus threads reach their timeout. tokio's
//! blocking pool wakes its threads in turn, and a steady stream of jobs then keeps all of them alive,
//! each with its own allocator pages (journal/heap.md).

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Far above the number of jobs that a node runs at once, so that no job waits for a thread.
const MAX_THREAD_COUNT: usize = 2048;

/// A thread exits after this long a run of jobs, such as loading a store, because only its exit
/// releases all the allocator pages that they have used.
const MAX_BUSY_DURATION: Duration = Duration::from_millis(50);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// A stack with the condition variable of each idle thread.
    idle_threads: Vec<Arc<Condvar>>,
    thread_count: usize,
}

#[derive(Clone)]
pub(super) struct ThreadPool {
    thread_name: &'static str,
    on_thread_start: fn(),
    idle_timeout: Duration,
    state: Arc<Mutex<State>>,
}

impl ThreadPool {
    pub fn new(thread_name: &'static str, on_thread_start: fn(), idle_timeout: Duration) -> Self {
        Self { thread_name, on_thread_start, idle_timeout, state: Arc::default() }
    }

    /// # Panics
    ///
    /// If the pool has no thread and cannot start one.
    pub fn spawn_job(&self, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        if let Some(wake_signal) = state.idle_threads.pop() {
            drop(state);
            wake_signal.notify_one();
        } else if state.thread_count < MAX_THREAD_COUNT {
            let pool = self.clone();
            let builder = thread::Builder::new().name(self.thread_name.to_owned());
            match builder.spawn(move || pool.run_jobs()) {
                Ok(_) => state.thread_count += 1,
                Err(error) => assert!(state.thread_count > 0, "cannot start a thread: {error}"),
            }
        }
    }

    fn run_jobs(&self) {
        (self.on_thread_start)();
        let wake_signal = Arc::new(Condvar::new());
        let mut state = self.state.lock();
        loop {
            let busy_since = Instant::now();
            while let Some(job) = state.jobs.pop_front() {
                // A panic must not end a thread that `thread_count` includes.
                MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(job))));
            }
            if busy_since.elapsed() > MAX_BUSY_DURATION {
                state.thread_count -= 1;
                return;
            }
            state.idle_threads.push(wake_signal.clone());
            let has_timed_out = wake_signal.wait_for(&mut state, self.idle_timeout).timed_out();
            // A thread that is no longer on the stack was given a job, even if it timed out.
            let is_own_signal = |signal: &Arc<Condvar>| Arc::ptr_eq(signal, &wake_signal);
            if let Some(position) = state.idle_threads.iter().position(is_own_signal) {
                state.idle_threads.remove(position);
                if has_timed_out && state.jobs.is_empty() {
                    state.thread_count -= 1;
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(60);

    fn wait_for_job(pool: &ThreadPool) {
        let (sender, receiver) = mpsc::channel();
        pool.spawn_job(Box::new(move || sender.send(()).unwrap()));
        receiver.recv_timeout(TEST_TIMEOUT).unwrap();
    }

    #[test]
    fn steady_jobs_do_not_keep_the_threads_of_a_burst() {
        let pool = ThreadPool::new("test", || (), Duration::from_millis(500));
        let barrier = Arc::new(Barrier::new(33));
        for barrier in vec![barrier.clone(); 32] {
            pool.spawn_job(Box::new(move || _ = barrier.wait()));
        }
        assert_eq!(pool.state.lock().thread_count, 32);
        barrier.wait();
        let deadline = Instant::now() + TEST_TIMEOUT;
        while pool.state.lock().thread_count > 4 {
            assert!(Instant::now() < deadline, "the pool did not shrink");
            wait_for_job(&pool);
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn thread_exits_after_a_long_job() {
        let pool = ThreadPool::new("test", || (), 2 * TEST_TIMEOUT);
        pool.spawn_job(Box::new(|| thread::sleep(2 * MAX_BUSY_DURATION)));
        let deadline = Instant::now() + TEST_TIMEOUT;
        while pool.state.lock().thread_count > 0 {
            assert!(Instant::now() < deadline, "the thread did not exit");
            thread::sleep(Duration::from_millis(1));
        }
        wait_for_job(&pool);
    }

    #[test]
    fn jobs_run_after_a_panic_and_while_threads_time_out() {
        let pool = ThreadPool::new("test", || (), Duration::from_micros(20));
        pool.spawn_job(Box::new(|| panic!("expected")));
        for _ in 0..5000 {
            wait_for_job(&pool);
        }
    }
}
