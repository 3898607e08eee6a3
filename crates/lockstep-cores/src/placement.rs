//! Keeps the threads that hold cores on different CPUs.
//!
//! On a busy machine, Linux queues a woken thread on its previous CPU even if another one is idle, and
//! balances the load only milliseconds later (journal/core-scheduler.md). So each thread claims the CPU
//! that it runs on, and is moved to an unclaimed one. No thread stays pinned.

#[cfg(target_os = "linux")]
pub use self::linux::ThreadPlacement;

#[cfg(target_os = "linux")]
mod linux {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

    use parking_lot::Mutex;
    use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    /// For each CPU, the number of threads that claim it.
    static CLAIM_COUNTS: [AtomicU16; CpuSet::MAX_CPU] =
        [const { AtomicU16::new(0) }; CpuSet::MAX_CPU];

    /// The CPU of one thread. A refused system call only costs time.
    pub struct ThreadPlacement(Mutex<State>);

    struct State {
        thread_id: Pid,
        /// The CPU that the thread claims, or claimed last.
        cpu: usize,
        has_claim: bool,
        is_pinned: bool,
        /// The affinity of the thread before it was last pinned.
        allowed_cpus: CpuSet,
    }

    fn get_current_cpu() -> usize {
        sched_getcpu() % CpuSet::MAX_CPU
    }

    impl State {
        fn set_claim(&mut self, cpu: Option<usize>) {
            if self.has_claim {
                CLAIM_COUNTS[self.cpu].fetch_sub(1, Relaxed);
            }
            (self.has_claim, self.cpu) = (cpu.is_some(), cpu.unwrap_or(self.cpu));
            if self.has_claim {
                CLAIM_COUNTS[self.cpu].fetch_add(1, Relaxed);
            }
        }

        /// Prefers the CPU of the calling thread, which is about to sleep if it has no claim.
        fn pin_to_free_cpu(&mut self) {
            let cpus = (self.cpu..CpuSet::MAX_CPU).chain(0..self.cpu);
            let is_free = |&cpu: &usize| {
                self.allowed_cpus.is_set(cpu) && CLAIM_COUNTS[cpu].load(Relaxed) == 0
            };
            let Some(cpu) = [get_current_cpu()].into_iter().chain(cpus).find(is_free) else {
                return;
            };
            if !self.is_pinned {
                let Ok(allowed_cpus) = sched_getaffinity(Some(self.thread_id)) else { return };
                self.allowed_cpus = allowed_cpus;
            }
            if self.allowed_cpus.is_set(cpu) {
                let mut cpus = CpuSet::new();
                cpus.set(cpu);
                self.set_claim(Some(cpu));
                self.is_pinned |= sched_setaffinity(Some(self.thread_id), &cpus).is_ok();
            }
        }

        fn unpin(&mut self) {
            if std::mem::take(&mut self.is_pinned) {
                let _ = sched_setaffinity(Some(self.thread_id), &self.allowed_cpus);
            }
        }
    }

    impl ThreadPlacement {
        pub fn for_current_thread() -> Self {
            let allowed_cpus = sched_getaffinity(None).unwrap_or_default();
            let (thread_id, cpu) = (gettid(), get_current_cpu());
            let state = State { thread_id, cpu, has_claim: false, is_pinned: false, allowed_cpus };
            Self(Mutex::new(state))
        }

        /// Called before the thread is woken. It must then call [`Self::claim_cpu`].
        pub fn reserve_cpu(&self) {
            self.0.lock().pin_to_free_cpu();
        }

        /// Called by the thread while it runs. Moves it if it shares its CPU and another one is free.
        pub fn claim_cpu(&self) {
            let (mut state, cpu) = (self.0.lock(), get_current_cpu());
            if !state.has_claim || state.cpu != cpu {
                state.set_claim(Some(cpu));
            }
            if CLAIM_COUNTS[cpu].load(Relaxed) > 1 {
                state.pin_to_free_cpu();
            }
            state.unpin();
        }

        /// Called by the thread before it sleeps.
        pub fn release_cpu(&self) {
            self.0.lock().set_claim(None);
        }
    }

    #[test]
    fn a_thread_keeps_its_affinity() {
        let expected = sched_getaffinity(None).unwrap();
        let placements = [(); 2].map(|()| ThreadPlacement::for_current_thread());
        for placement in &placements {
            placement.reserve_cpu();
            placement.reserve_cpu();
            placement.claim_cpu();
            assert_eq!(sched_getaffinity(None).unwrap(), expected);
        }
        placements.iter().for_each(ThreadPlacement::release_cpu);
    }
}

#[cfg(not(target_os = "linux"))]
pub struct ThreadPlacement;

#[cfg(not(target_os = "linux"))]
impl ThreadPlacement {
    pub fn for_current_thread() -> Self {
        Self
    }

    pub fn reserve_cpu(&self) {}

    pub fn claim_cpu(&self) {}

    pub fn release_cpu(&self) {}
}
