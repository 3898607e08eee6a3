//! Simulated implementations of the runtime interfaces.

mod disk;
mod disk_image;
mod network;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use disk::SimulatedDisk;
pub use disk_image::DiskImage;
use futures::future::{BoxFuture, FutureExt};
use lockstep_runtime::{BlockingExecutor, Clock, Priority, Random};
use lockstep_types::TimestampMicros;
pub use network::{HostNetwork, LinkConditions, Router, parse_host_index};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const WALL_TIME_ORIGIN_MICROS: u64 = 1_800_000_000_000_000;

/// A generator that its clones share.
#[derive(Clone)]
pub struct SeededRandom(Arc<Mutex<Xoshiro256PlusPlus>>);

impl SeededRandom {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed))))
    }

    pub fn sample_range(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    pub fn sample_index(&self, length: usize) -> usize {
        self.sample_range(0..length as u64) as usize
    }

    pub fn sample_bool(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    pub fn sample_millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.sample_range(range))
    }

    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.sample_index(items.len())].clone()
    }
}

impl Random for SeededRandom {
    fn generate_u64(&self) -> u64 {
        self.0.lock().random()
    }
}

/// The clocks of one host.
#[derive(Default)]
pub struct SimulatedClock(Mutex<ClockState>);

#[derive(Default)]
struct ClockState {
    boot_time: Duration,
    reboot_count: u128,
    cpu_time: Duration,
    /// The relative error of the clock's rate.
    drift: f64,
    wall_offset_micros: i64,
}

impl SimulatedClock {
    pub fn advance_time(&self, elapsed: Duration) {
        let state = &mut *self.0.lock();
        state.boot_time += elapsed.mul_f64(1.0 + state.drift);
    }

    #[cfg(test)]
    pub fn add_cpu_time(&self, duration: Duration) {
        self.0.lock().cpu_time += duration;
    }

    pub fn set_error(&self, drift: f64, wall_offset_micros: i64) {
        let state = &mut *self.0.lock();
        (state.drift, state.wall_offset_micros) = (drift, wall_offset_micros);
    }

    /// Restarts the boot time, as a reboot does, and keeps the wall time.
    pub fn reset_boot_time(&self) {
        let state = &mut *self.0.lock();
        state.reboot_count += 1;
        state.wall_offset_micros += std::mem::take(&mut state.boot_time).as_micros() as i64;
    }
}

impl Clock for SimulatedClock {
    fn get_wall_time_micros(&self) -> TimestampMicros {
        let state = self.0.lock();
        (WALL_TIME_ORIGIN_MICROS + state.boot_time.as_micros() as u64)
            .saturating_add_signed(state.wall_offset_micros)
    }

    fn get_boot_time(&self) -> Duration {
        // Successive readings differ, as on a real clock, even within one step.
        let mut state = self.0.lock();
        state.boot_time += Duration::from_nanos(10);
        state.boot_time
    }

    fn get_boot_id(&self) -> Option<u128> {
        Some(self.0.lock().reboot_count)
    }

    fn get_cpu_time_per_core(&self) -> Duration {
        self.0.lock().cpu_time
    }

    /// Only a pause of the host delays a timer.
    fn measure_wakeup_delay(&self, duration: Duration) -> BoxFuture<'static, Duration> {
        let deadline = tokio::time::Instant::now() + duration;
        tokio::time::sleep_until(deadline).map(move |()| deadline.elapsed()).boxed()
    }
}

/// Runs each job as a task of the host's runtime, after a random delay that models its duration.
pub struct SimulatedExecutor {
    pub runtime: tokio::runtime::Handle,
    pub random: SeededRandom,
    pub max_job_millis: Mutex<u64>,
}

impl BlockingExecutor for SimulatedExecutor {
    fn spawn_job(&self, priority: Priority, job: Box<dyn FnOnce() + Send>) {
        let factor = if priority == Priority::Foreground { 1 } else { 4 };
        let delay = self.random.sample_millis(0..*self.max_job_millis.lock() * factor + 1);
        self.runtime.spawn(async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            job();
        });
    }
}
