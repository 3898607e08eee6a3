//! Detects that the index does not fit the page cache (journal/file-reuse.md).
//!
//! A search then waits for several reads, each too short for its worker to count as stalled. More
//! workers than cores keep the cores and the disk busy meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// At this rate, a worker waits for a solid-state disk for about a twentieth of its time.
const MIN_FAULTS_PER_CORE_SECOND: f64 = 300.0;
const SPARE_WORKERS_PER_CORE: usize = 3;

pub(super) struct PagingMonitor {
    core_count: usize,
    sample_time: Instant,
    fault_count: u64,
    is_paging: Arc<AtomicBool>,
}

impl PagingMonitor {
    /// Keeps `is_paging` current.
    pub fn new(core_count: usize, is_paging: Arc<AtomicBool>) -> Self {
        let (sample_time, fault_count) = (Instant::now(), count_major_faults());
        Self { core_count, sample_time, fault_count, is_paging }
    }

    pub fn count_spare_workers(&mut self) -> usize {
        let duration = self.sample_time.elapsed();
        if duration >= SAMPLE_INTERVAL {
            let previous_count = std::mem::replace(&mut self.fault_count, count_major_faults());
            let fault_rate = (self.fault_count - previous_count) as f64 / duration.as_secs_f64();
            let min_rate = MIN_FAULTS_PER_CORE_SECOND * self.core_count as f64;
            self.is_paging.store(fault_rate >= min_rate, Relaxed);
            self.sample_time += duration;
        }
        if self.is_paging.load(Relaxed) { SPARE_WORKERS_PER_CORE * self.core_count } else { 0 }
    }
}

/// Counts the page faults of the process that have read from a disk.
fn count_major_faults() -> u64 {
    // SAFETY: all zeros is a valid `rusage`, and the call only writes to it.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage.ru_majflt as u64
    }
}
