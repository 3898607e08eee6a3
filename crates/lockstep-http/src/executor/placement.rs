//! Moves a worker off a CPU that another worker is using.
//!
//! While indexing threads keep the other CPUs busy, Linux can leave all workers on one CPU for
//! hundreds of milliseconds, if the process is restricted to part of a busy machine.

#[cfg(target_os = "linux")]
use rustix::thread::{sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Returns `None` if the platform does not tell.
pub(super) fn get_current_cpu() -> Option<usize> {
    #[cfg(target_os = "linux")]
    return Some(sched_getcpu());
    #[cfg(not(target_os = "linux"))]
    None
}

/// Migrates the calling thread to a CPU outside `busy_cpus`, if its affinity allows one. The
/// affinity is then restored, so the kernel may move the thread again.
pub(super) fn leave_cpus(busy_cpus: &[usize]) {
    #[cfg(target_os = "linux")]
    if let Ok(allowed_cpus) = sched_getaffinity(None) {
        let mut free_cpus = allowed_cpus;
        busy_cpus.iter().for_each(|&cpu| free_cpus.unset(cpu));
        // An empty set is refused.
        if sched_setaffinity(None, &free_cpus).is_ok()
            && let Err(error) = sched_setaffinity(None, &allowed_cpus)
        {
            tracing::warn!(%error, "cannot restore the CPU affinity of an HTTP worker");
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = busy_cpus;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::thread::CpuSet;

    use super::*;

    #[test]
    fn migration_keeps_the_affinity() {
        let allowed_cpus = sched_getaffinity(None).unwrap();
        for busy_cpus in [vec![get_current_cpu().unwrap()], (0..CpuSet::MAX_CPU).collect()] {
            leave_cpus(&busy_cpus);
            assert_eq!(sched_getaffinity(None).unwrap(), allowed_cpus);
        }
    }
}
