//! Applies the decisions of an [`Allocation`] to threads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};
use std::thread;
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::ThreadPlacement;
use crate::allocation::{Allocation, HOLDER_TIMEOUT, JobId, RequestLoad};

/// A thread of a job. Clones are equal.
#[derive(Clone)]
pub(crate) struct JobThread(Arc<ThreadHandles>);

struct ThreadHandles {
    grant_signal: Condvar,
    placement: ThreadPlacement,
}

impl JobThread {
    pub fn for_current_thread() -> Self {
        let placement = ThreadPlacement::for_current_thread();
        Self(Arc::new(ThreadHandles { grant_signal: Condvar::new(), placement }))
    }
}

impl PartialEq for JobThread {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

pub struct CoreScheduler {
    core_count: usize,
    allocation: Mutex<Allocation<JobThread>>,
    /// The fields of a `RequestLoad`.
    request_demand: AtomicUsize,
    active_request_threads: AtomicUsize,
    stalled_request_threads: AtomicUsize,
    request_limit: AtomicUsize,
    has_job_threads: AtomicBool,
    release_handler: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl CoreScheduler {
    pub fn new(core_count: usize) -> Arc<Self> {
        Arc::new(Self {
            core_count,
            allocation: Mutex::new(Allocation::new(core_count, Instant::now())),
            request_demand: AtomicUsize::new(0),
            active_request_threads: AtomicUsize::new(0),
            stalled_request_threads: AtomicUsize::new(0),
            request_limit: AtomicUsize::new(core_count),
            has_job_threads: AtomicBool::new(false),
            release_handler: OnceLock::new(),
        })
    }

    /// The scheduler of this process. Its cores are those of the CPU set or of the CPU quota.
    pub fn get_global() -> &'static Arc<Self> {
        static SCHEDULER: LazyLock<Arc<CoreScheduler>> = LazyLock::new(|| {
            CoreScheduler::new(thread::available_parallelism().map_or(1, usize::from))
        });
        &SCHEDULER
    }

    pub fn get_core_count(&self) -> usize {
        self.core_count
    }

    /// The number of threads that may serve requests now, which is at least 1.
    pub fn get_request_limit(&self) -> usize {
        self.request_limit.load(SeqCst)
    }

    /// The threads of jobs that may run however many requests wait.
    pub fn get_guaranteed_cores(&self) -> f64 {
        self.allocation.lock().get_guaranteed_cores()
    }

    /// Whether any thread of a job holds a core or waits for one.
    pub fn has_job_threads(&self) -> bool {
        self.has_job_threads.load(SeqCst)
    }

    /// A thread of a job calls `handler` before it waits for a core. Only the first handler is kept.
    pub fn set_release_handler(&self, handler: impl Fn() + Send + Sync + 'static) {
        self.release_handler.get_or_init(|| Box::new(handler));
    }

    /// The load takes effect with [`Self::reallocate_cores`], or when a job next yields.
    pub fn set_request_load(&self, load: RequestLoad) {
        self.request_demand.store(load.demand, SeqCst);
        self.active_request_threads.store(load.active_count, SeqCst);
        self.stalled_request_threads.store(load.stalled_count, SeqCst);
    }

    /// The executor calls this after a change of the load, and every few milliseconds while it has a
    /// demand, which starts the time slices of the guaranteed share.
    pub fn reallocate_cores(&self) {
        if self.has_job_threads() {
            self.update_allocation(|_| ());
        }
    }

    pub(crate) fn update_allocation(&self, change: impl FnOnce(&mut Allocation<JobThread>)) {
        self.apply_change(&mut self.allocation.lock(), None, change);
    }

    /// Waits until the calling `thread` holds a core.
    pub(crate) fn acquire_core(&self, thread: &JobThread, job_id: JobId) {
        let mut allocation = self.allocation.lock();
        self.apply_change(&mut allocation, Some(thread), |it| {
            it.add_thread(thread.clone(), job_id)
        });
        self.wait_for_core(allocation, thread);
    }

    pub(crate) fn release_core(&self, thread: &JobThread) {
        thread.0.placement.release_cpu();
        self.update_allocation(|allocation| allocation.remove_thread(thread));
    }

    pub(crate) fn yield_core(&self, thread: &JobThread) {
        let mut allocation = self.allocation.lock();
        self.apply_change(&mut allocation, Some(thread), |allocation| {
            if allocation.yield_core(thread) {
                thread.0.placement.release_cpu();
            }
        });
        self.wait_for_core(allocation, thread);
    }

    fn wait_for_core(&self, mut allocation: MutexGuard<Allocation<JobThread>>, thread: &JobThread) {
        if !allocation.is_holder(thread)
            && let Some(handler) = self.release_handler.get()
        {
            MutexGuard::unlocked(&mut allocation, handler);
        }
        while !allocation.is_holder(thread) {
            if thread.0.grant_signal.wait_for(&mut allocation, HOLDER_TIMEOUT).timed_out() {
                self.apply_change(&mut allocation, Some(thread), |_| ());
            }
        }
        drop(allocation);
        thread.0.placement.claim_cpu();
    }

    fn apply_change(
        &self,
        allocation: &mut Allocation<JobThread>,
        calling_thread: Option<&JobThread>,
        change: impl FnOnce(&mut Allocation<JobThread>),
    ) {
        allocation.advance_time(Instant::now());
        change(allocation);
        // This precedes the loads, so that the executor reallocates after any later change.
        self.has_job_threads.store(allocation.has_threads(), SeqCst);
        let demand = self.request_demand.load(SeqCst);
        let active_count = self.active_request_threads.load(SeqCst);
        let stalled_count = self.stalled_request_threads.load(SeqCst);
        allocation.request_load = RequestLoad { demand, active_count, stalled_count };
        allocation.grant_cores(|thread| {
            if Some(thread) != calling_thread {
                thread.0.placement.reserve_cpu();
                thread.0.grant_signal.notify_one();
            }
        });
        self.request_limit.store(allocation.get_request_limit(), SeqCst);
    }
}
