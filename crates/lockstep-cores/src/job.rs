//! Background jobs, and the core that the calling thread holds for one.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::allocation::{JobClass, JobId};
use crate::scheduler::{CoreScheduler, JobThread};

/// A holder consults the scheduler at most this often.
const YIELD_INTERVAL: Duration = Duration::from_micros(250);

thread_local! {
    static THREAD: JobThread = JobThread::for_current_thread();
    /// Both are `Some` while the thread holds a core.
    static CURRENT_JOB: RefCell<Option<Job>> = const { RefCell::new(None) };
    static NEXT_YIELD_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Background work whose threads are scheduled together. Clones refer to the same job.
#[derive(Clone)]
pub struct Job(Arc<Registration>);

struct Registration {
    scheduler: Arc<CoreScheduler>,
    id: JobId,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.scheduler.update_allocation(|allocation| allocation.remove_job(self.id));
    }
}

impl Job {
    pub fn new(class: JobClass) -> Self {
        Self::with_scheduler(CoreScheduler::get_global().clone(), class)
    }

    pub fn with_scheduler(scheduler: Arc<CoreScheduler>, class: JobClass) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let job = Self(Arc::new(Registration { scheduler, id: NEXT_ID.fetch_add(1, Relaxed) }));
        job.set_class(class);
        job
    }

    /// The job for which the calling thread holds a core.
    pub fn get_current() -> Option<Self> {
        CURRENT_JOB.with_borrow(Clone::clone)
    }

    pub fn set_class(&self, class: JobClass) {
        self.0.scheduler.update_allocation(|allocation| allocation.set_class(self.0.id, class));
    }

    /// Waits for a core, and runs `work` on the calling thread.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        run_in_job(Some(self), work)
    }
}

/// Runs `work` on a core of `job`, or without one for `None`. Then returns to the previous job.
pub fn run_in_job<T>(job: Option<&Job>, work: impl FnOnce() -> T) -> T {
    struct RestoreGuard(Option<Job>);
    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            switch_job(self.0.take());
        }
    }
    let _guard = RestoreGuard(switch_job(job.cloned()));
    work()
}

/// Lets another thread use the core of the calling thread, if it holds one, while `wait` blocks.
pub fn release_core<T>(wait: impl FnOnce() -> T) -> T {
    run_in_job(None, wait)
}

/// Returns the previous job of the calling thread.
fn switch_job(job: Option<Job>) -> Option<Job> {
    let previous_job = CURRENT_JOB.replace(job.clone());
    if let Some(Job(previous)) = &previous_job {
        THREAD.with(|thread| previous.scheduler.release_core(thread));
    }
    NEXT_YIELD_TIME.set(job.map(|Job(job)| {
        THREAD.with(|thread| job.scheduler.acquire_core(thread, job.id));
        Instant::now() + YIELD_INTERVAL
    }));
    previous_job
}

/// Waits if requests or another job are entitled to the core of the calling thread. It takes about
/// 30 ns on a thread that holds a core, and 1 ns on any other.
#[inline]
pub fn yield_core() {
    if NEXT_YIELD_TIME.get().is_some_and(|time| Instant::now() >= time) {
        consult_scheduler();
    }
}

#[cold]
fn consult_scheduler() {
    let Job(job) = Job::get_current().expect("the thread holds a core");
    THREAD.with(|thread| job.scheduler.yield_core(thread));
    NEXT_YIELD_TIME.set(Some(Instant::now() + YIELD_INTERVAL));
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn a_waiting_thread_takes_over_the_only_core_from_a_blocked_one() {
        let job = Job::with_scheduler(CoreScheduler::new(1), JobClass::Awaited);
        let (sender, receiver) = mpsc::channel();
        let waiting_job = job.clone();
        let result = job.run(|| {
            thread::spawn(move || waiting_job.run(|| sender.send(())));
            receiver.recv_timeout(Duration::from_secs(60))
        });
        assert_eq!(result, Ok(()));
    }
}
