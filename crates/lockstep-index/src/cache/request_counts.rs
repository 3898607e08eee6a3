//! Approximate counts of the recent requests for keys that are not cached: a count-min sketch.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

const COUNTERS_PER_LINE: usize = 64;

/// The counters of one key share a cache line.
#[repr(align(64))]
struct Line([AtomicU8; COUNTERS_PER_LINE]);

pub(super) struct RequestCounts(Box<[Line]>);

impl RequestCounts {
    pub fn new(counter_count: usize) -> Self {
        let create_line = |_| Line([const { AtomicU8::new(0) }; COUNTERS_PER_LINE]);
        Self((0..counter_count.div_ceil(COUNTERS_PER_LINE)).map(create_line).collect())
    }

    /// Returns the count of `hash` after the increment. Concurrent increments may be lost.
    pub fn increment_count(&self, hash: u64) -> u8 {
        let Line(line) = &self.0[(hash >> 32) as usize % self.0.len()];
        let counters = [0, 8, 16].map(|shift| &line[(hash >> shift) as usize % COUNTERS_PER_LINE]);
        let counts = counters.map(|counter| counter.load(Relaxed));
        let next_count = counts.into_iter().fold(u8::MAX, u8::min).saturating_add(1);
        for (counter, count) in counters.into_iter().zip(counts) {
            counter.store(count.max(next_count), Relaxed);
        }
        next_count
    }

    pub fn halve_counts(&self) {
        for counter in self.0.iter().flat_map(|line| &line.0) {
            counter.store(counter.load(Relaxed) / 2, Relaxed);
        }
    }
}
