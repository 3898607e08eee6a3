//! The time of log entries, which no single wrong clock can move.
//!
//! Every node samples the clocks of the voters and extrapolates each sample on its own boot clock.
//! The cluster time is the median.

mod backward_steps;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use lockstep_runtime::{Clock, Endpoint, Lane, Request, Runtime};
use lockstep_types::{NodeId, TimestampMicros};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use self::backward_steps::BackwardStepDetector;
use crate::consensus::{ClusterView, Consensus};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the error of a sample.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_secs(1);
/// The rates of two boot clocks differ by at most one part in this many.
const CLOCK_RATE_ERROR_DIVISOR: u32 = 10;
/// A node's own clock is more precise than the samples, and is used while it is this near the median.
const MAX_OWN_CLOCK_ERROR_MICROS: u64 = 1_000_000;

/// A reading of one process's boot clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BootTimestamp {
    pub process_id: u64,
    pub boot_time: Duration,
}

impl BootTimestamp {
    /// The time from `self` until `later`, or `None` if they are readings of different processes.
    fn measure_interval(self, later: Self) -> Option<Duration> {
        (self.process_id == later.process_id)
            .then(|| later.boot_time.saturating_sub(self.boot_time))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reading {
    wall_time: TimestampMicros,
    pub timestamp: BootTimestamp,
}

#[derive(Clone, Copy)]
struct ClockSample {
    reading: Reading,
    /// On the local boot clock.
    received_at: Duration,
}

#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Request for ReadClock {
    type Response = Reading;
    const SERVICE: &'static str = "clock.read";
    const LANE: Lane = Lane::Control;
}

fn prefer_own_time(own_time: TimestampMicros, time: TimestampMicros) -> TimestampMicros {
    if own_time.abs_diff(time) <= MAX_OWN_CLOCK_ERROR_MICROS { own_time } else { time }
}

pub(crate) struct ClusterClock {
    clock: Arc<dyn Clock>,
    endpoint: Endpoint,
    consensus: Consensus,
    process_id: u64,
    /// The last sample of each other voter.
    samples: Mutex<BTreeMap<NodeId, ClockSample>>,
    /// A recent timestamp of the log. It is a copy, because callers hold the lock of the task state.
    logged_time: AtomicU64,
    /// An earlier cluster time with its local boot time, possibly from an earlier process.
    known_time: Mutex<Option<(TimestampMicros, Duration)>>,
    backward_steps: Mutex<BackwardStepDetector>,
}

impl ClusterClock {
    pub fn new(runtime: &Runtime, endpoint: Endpoint, consensus: Consensus) -> Arc<Self> {
        let (clock, process_id) = (runtime.clock.clone(), runtime.random.generate_u64());
        let this = Arc::new(Self {
            clock,
            endpoint,
            consensus,
            process_id,
            samples: Mutex::default(),
            logged_time: AtomicU64::default(),
            known_time: Mutex::default(),
            backward_steps: Mutex::default(),
        });
        let service = this.clone();
        this.endpoint.register_service(move |ReadClock| std::future::ready(service.read_clock()));
        this
    }

    fn read_clock(&self) -> Reading {
        let (process_id, boot_time) = (self.process_id, self.clock.get_boot_time());
        let timestamp = BootTimestamp { process_id, boot_time };
        Reading { wall_time: self.clock.get_wall_time_micros(), timestamp }
    }

    /// Returns this node's wall time, and those of this node and the sampled voters in ascending order.
    fn list_wall_times(&self) -> (TimestampMicros, Vec<TimestampMicros>) {
        let (own_time, now) = (self.clock.get_wall_time_micros(), self.clock.get_boot_time());
        let mut times = Vec::from_iter(self.samples.lock().values().map(|sample| {
            sample.reading.wall_time + now.saturating_sub(sample.received_at).as_micros() as u64
        }));
        times.push(own_time);
        times.sort_unstable();
        (own_time, times)
    }

    /// The time for the log: the median of all voters. While some have no sample, it is the lowest
    /// plausible one, because the state machine corrects a timestamp that is too low, and none that
    /// is too high.
    pub fn get_time_micros(&self) -> TimestampMicros {
        let (own_time, times) = self.list_wall_times();
        prefer_own_time(own_time, self.select_time(&times))
    }

    fn select_time(&self, times: &[TimestampMicros]) -> TimestampMicros {
        let minority = self.consensus.get_view().list_other_voters().count() / 2;
        let last_index = times.len() - 1;
        let first_index = last_index.saturating_sub(minority).min(last_index / 2);
        let candidates = &times[first_index..=minority.clamp(first_index, last_index)];
        // A clock that is behind the known time or the log is one of the wrong minority.
        let find_time = |min_time| {
            candidates.iter().find(|time| **time + 2 * MAX_OWN_CLOCK_ERROR_MICROS >= min_time)
        };
        let logged_time = self.logged_time.load(Relaxed);
        let time = self.extrapolate_known_time().and_then(|time| find_time(time.max(logged_time)));
        let time = time.or_else(|| find_time(logged_time)).unwrap_or(&candidates[0]);
        *time
    }

    pub fn set_known_time(&self, known_time: Option<(TimestampMicros, Duration)>) {
        *self.known_time.lock() = known_time;
    }

    pub fn get_step_detector(&self) -> BackwardStepDetector {
        self.backward_steps.lock().clone()
    }

    /// Continues with the `detector` of an earlier process of this boot.
    pub fn set_step_detector(&self, detector: BackwardStepDetector) {
        *self.backward_steps.lock() = detector;
    }

    /// Returns the next known time. [`Self::get_time_micros`] tolerates a clock that is slightly
    /// behind the known time, and that error would accumulate. The median of the samples therefore
    /// takes precedence while it advances like the boot clock.
    pub fn compute_known_time(&self) -> TimestampMicros {
        let (_, times) = self.list_wall_times();
        let time = self.select_time(&times);
        let Some((known_time, known_at)) = *self.known_time.lock() else { return time };
        let elapsed = self.clock.get_boot_time().saturating_sub(known_at);
        let expected = known_time + elapsed.as_micros() as u64;
        let max_drift = (SAMPLE_INTERVAL / CLOCK_RATE_ERROR_DIVISOR).as_micros() as u64;
        let (lower_median, upper_median) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
        let has_step = self.detect_backward_step(lower_median + max_drift < expected);
        let median = if has_step { upper_median } else { lower_median };
        let is_continuous = median.abs_diff(expected) <= time.abs_diff(expected) + max_drift;
        if is_continuous { time.max(median) } else { time }
    }

    /// Whether a wall clock has stepped back since `is_median_behind` was last `false`. A step that
    /// leaves the median at the known time is the correction of a fast clock.
    fn detect_backward_step(&self, is_median_behind: bool) -> bool {
        let mut detector = self.backward_steps.lock();
        if !is_median_behind {
            *detector = BackwardStepDetector::default();
        }
        let samples = self.samples.lock();
        let own_sample = (None, (self.read_clock(), self.clock.get_boot_time()));
        detector.record_readings(
            samples
                .iter()
                .map(|(id, sample)| (Some(*id), (sample.reading, sample.received_at)))
                .chain([own_sample]),
        )
    }

    /// A lower bound of the cluster time that depends on no wall clock.
    fn extrapolate_known_time(&self) -> Option<TimestampMicros> {
        let (time, known_at) = (*self.known_time.lock())?;
        let elapsed = self.clock.get_boot_time().checked_sub(known_at)?;
        Some(time + (elapsed - elapsed / CLOCK_RATE_ERROR_DIVISOR).as_micros() as u64)
    }

    /// The median of this node and the sampled voters, for a decision that the log does not keep.
    /// Of two medians it takes the one that is nearer to this node's clock.
    pub fn get_median_time_micros(&self) -> TimestampMicros {
        let (own_time, times) = self.list_wall_times();
        let median = own_time.clamp(times[(times.len() - 1) / 2], times[times.len() / 2]);
        prefer_own_time(own_time, median)
    }

    /// A lower bound of [`Self::get_time_micros`] on every voter, since each may prefer its own clock.
    pub fn get_earliest_time_micros(&self) -> TimestampMicros {
        let (time, (_, times)) = (self.get_time_micros(), self.list_wall_times());
        time.min(times[0]).max(time.saturating_sub(2 * MAX_OWN_CLOCK_ERROR_MICROS))
    }

    /// Waits until [`Self::get_time_micros`] rests on a majority of the voters.
    pub async fn wait_for_majority(&self) {
        while !self.has_majority(&self.consensus.get_view()) {
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn has_majority(&self, view: &ClusterView) -> bool {
        self.samples.lock().len() * 2 >= view.list_other_voters().count()
    }

    pub fn get_process_id(&self) -> u64 {
        self.process_id
    }

    /// Returns `None` unless a process answers at `address`.
    pub async fn read_process_id(&self, address: &str) -> Option<u64> {
        let reading = self.endpoint.call(address, &ReadClock, MAX_SAMPLE_ROUND_TRIP).await.ok()?;
        Some(reading.timestamp.process_id)
    }

    pub async fn run_sampler(self: Arc<Self>) {
        loop {
            let view = self.consensus.get_view();
            self.logged_time
                .store(self.consensus.read_state(|state| state.last_timestamp()), Relaxed);
            self.samples.lock().retain(|id, _| *id != view.node_id && view.is_voter(*id));
            let sample_voters = async {
                let voters = view.list_other_voters();
                join_all(voters.map(|(id, member)| self.sample_voter(id, &member.address))).await;
                let is_urgent = !self.has_majority(&view);
                sleep(if is_urgent { RETRY_INTERVAL * 5 } else { SAMPLE_INTERVAL }).await;
            };
            let changed_view = self.consensus.wait_for_view(|current| {
                current.voter_sets != view.voter_sets || current.leader_id != view.leader_id
            });
            tokio::select! {
                biased;
                _ = changed_view => {}
                () = sample_voters => {}
            }
        }
    }

    async fn sample_voter(&self, id: NodeId, address: &str) {
        let sent_at = self.clock.get_boot_time();
        let response = self.endpoint.call(address, &ReadClock, MAX_SAMPLE_ROUND_TRIP).await;
        let wall_time = self.clock.get_wall_time_micros();
        let received_at = self.clock.get_boot_time();
        let round_trip = received_at - sent_at;
        // A paused process finds the response ready before it notices the timeout.
        let (Ok(mut reading), true) = (response, round_trip <= MAX_SAMPLE_ROUND_TRIP) else {
            return;
        };
        // The clocks agree, as far as the round trip can tell.
        if (reading.wall_time..=reading.wall_time + round_trip.as_micros() as u64)
            .contains(&wall_time)
        {
            reading.wall_time = wall_time;
        }
        self.samples.lock().insert(id, ClockSample { reading, received_at });
    }
}
