//! The time of log entries, which no single wrong clock can move.
//!
//! Every node samples the clocks of the voters and extrapolates each sample on its own boot clock.
//! The cluster time is the median. The samples also tell how long a request took to reach the leader.

mod backward_steps;
mod drift;
mod log_time;
mod write_time;

use std::collections::{BTreeMap, VecDeque};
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
use self::drift::SampleHistory;
pub(crate) use self::log_time::LogTimeBounds;
use self::log_time::LogTimes;
use self::write_time::RecentTimes;
use crate::consensus::{ClusterView, Consensus};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the error of a sample.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_secs(1);
/// Boot clocks drift apart, so an older sample measures no request's delay.
const MAX_STAMP_SAMPLE_AGE: Duration = Duration::from_secs(30);
/// The rates of two boot clocks differ by at most one part in this many.
const CLOCK_RATE_ERROR_DIVISOR: u32 = 10;
/// Correct clocks differ by less than one part in this many, even while NTP slews them.
const NORMAL_RATE_ERROR_DIVISOR: u32 = 500;
/// A node's own clock is more precise than the samples, and is used while it is this near the median.
const MAX_OWN_CLOCK_ERROR_MICROS: u64 = 1_000_000;

/// A reading of one process's boot clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BootTimestamp {
    pub process_id: u64,
    boot_time: Duration,
}

impl BootTimestamp {
    /// The time from `self` until `later`, or `None` if they are readings of different processes.
    pub fn measure_interval(self, later: Self) -> Option<Duration> {
        (self.process_id == later.process_id)
            .then(|| later.boot_time.saturating_sub(self.boot_time))
    }
}

/// The leader's boot time, which is at most `max_error` after `lower_bound`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaderTimeEstimate {
    pub lower_bound: BootTimestamp,
    pub max_error: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reading {
    wall_time: TimestampMicros,
    timestamp: BootTimestamp,
}

#[derive(Clone, Copy)]
struct PreciseSample {
    /// The voter's boot time at `received_at`, which is a local boot time.
    estimate: LeaderTimeEstimate,
    /// The voter's boot time at some point of the round trip.
    read_at: BootTimestamp,
    received_at: Duration,
    round_trip: Duration,
}

impl PreciseSample {
    /// Whether the `later` sample shows that the rates of the two clocks differ.
    fn shows_drift(&self, later: &Self) -> bool {
        let elapsed = later.received_at.saturating_sub(self.received_at);
        let margin = elapsed.max(SAMPLE_INTERVAL) / NORMAL_RATE_ERROR_DIVISOR;
        self.read_at.measure_interval(later.read_at).is_some_and(|interval| {
            interval > elapsed + self.round_trip + margin
                || interval + later.round_trip + margin < elapsed
        })
    }

    /// Bounds the voter's boot time at `local_time` for every tolerated pair of clocks.
    fn bound_time(&self, local_time: Duration) -> LeaderTimeEstimate {
        let extrapolate = |from: Duration| {
            let max_drift = local_time.abs_diff(from) / CLOCK_RATE_ERROR_DIVISOR;
            ((self.read_at.boot_time + local_time).saturating_sub(from), max_drift)
        };
        let (time, max_drift) = extrapolate(self.received_at);
        let boot_time = time.saturating_sub(max_drift);
        let (time, max_drift) = extrapolate(self.received_at - self.round_trip);
        let lower_bound = BootTimestamp { boot_time, ..self.read_at };
        LeaderTimeEstimate { lower_bound, max_error: time + max_drift - boot_time }
    }
}

#[derive(Serialize, Deserialize)]
struct ReadClock;

#[derive(Serialize, Deserialize)]
struct ClockResponse {
    wall_time: TimestampMicros,
    timestamp: BootTimestamp,
    /// The cluster time, in the response of a leader.
    #[serde(default)]
    log_time: Option<TimestampMicros>,
}

impl Request for ReadClock {
    type Response = ClockResponse;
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
    /// Each other voter's last reading, with the local boot time of its arrival.
    samples: Mutex<BTreeMap<NodeId, (Reading, Duration)>>,
    /// Each other voter's recent reading with the shortest round trip.
    precise_samples: Mutex<BTreeMap<NodeId, PreciseSample>>,
    /// The wall times that recent samples predicted when they were replaced, with the local boot
    /// time of that. They show a clock that has since been corrected.
    replaced_samples: Mutex<VecDeque<(TimestampMicros, Duration)>>,
    histories: Mutex<BTreeMap<NodeId, SampleHistory>>,
    /// Lets concurrent writes share one sample of the leader.
    refresh_lock: tokio::sync::Mutex<()>,
    /// A recent timestamp of the log. It is a copy, because callers hold the lock of the task state.
    logged_time: AtomicU64,
    /// An earlier cluster time with its local boot time, possibly from an earlier process.
    known_time: Mutex<Option<(TimestampMicros, Duration)>>,
    backward_steps: Mutex<BackwardStepDetector>,
    log_times: Mutex<LogTimes>,
    recent_times: Mutex<RecentTimes>,
}

impl ClusterClock {
    pub fn new(runtime: &Runtime, endpoint: Endpoint, consensus: Consensus) -> Arc<Self> {
        let (clock, process_id) = (runtime.clock.clone(), runtime.random.generate_u64());
        let (samples, precise_samples, logged_time) = Default::default();
        let this = Arc::new(Self {
            clock,
            endpoint,
            consensus,
            process_id,
            samples,
            precise_samples,
            replaced_samples: Mutex::default(),
            histories: Mutex::default(),
            refresh_lock: Default::default(),
            logged_time,
            known_time: Mutex::default(),
            backward_steps: Mutex::default(),
            log_times: Mutex::default(),
            recent_times: Mutex::default(),
        });
        let service = this.clone();
        this.endpoint.register_service(move |ReadClock| {
            let log_time = service.read_log_time();
            let Reading { wall_time, timestamp } = service.read_clock();
            std::future::ready(ClockResponse { wall_time, timestamp, log_time })
        });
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
        let mut times =
            Vec::from_iter(self.samples.lock().values().map(|(reading, received_at)| {
                reading.wall_time + now.saturating_sub(*received_at).as_micros() as u64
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
            samples.iter().map(|(id, sample)| (Some(*id), *sample)).chain([own_sample]),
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
    /// It disregards the corrections of clocks in the last `period`.
    pub fn get_earliest_time_micros(&self, period: Duration) -> TimestampMicros {
        let (time, (_, mut times)) = (self.get_time_micros(), self.list_wall_times());
        let min_time = time.saturating_sub(2 * MAX_OWN_CLOCK_ERROR_MICROS);
        if times.len() <= self.consensus.get_view().list_other_voters().count()
            || period > MAX_STAMP_SAMPLE_AGE
        {
            return min_time;
        }
        let now = self.clock.get_boot_time();
        times.extend(self.replaced_samples.lock().iter().filter_map(|(wall_time, replaced_at)| {
            let age = now.saturating_sub(*replaced_at);
            (age <= period).then_some(wall_time + age.as_micros() as u64)
        }));
        // A voter whose clock is far behind uses the median. The margin covers a sample's error.
        let margin = MAX_SAMPLE_ROUND_TRIP.as_micros() as u64;
        times.into_iter().filter(|other| other + margin >= min_time).fold(time, Ord::min)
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

    /// A lower bound of the leader's boot time now, for [`Self::measure_delay`].
    pub fn estimate_leader_time(&self, view: &ClusterView) -> Option<BootTimestamp> {
        if view.leader_id? == view.node_id {
            return Some(self.read_clock().timestamp);
        }
        let (Reading { timestamp, .. }, received_at) =
            *self.samples.lock().get(&view.leader_id?)?;
        let age = self.clock.get_boot_time().saturating_sub(received_at);
        let boot_time = timestamp.boot_time + age;
        (age < MAX_STAMP_SAMPLE_AGE).then_some(BootTimestamp { boot_time, ..timestamp })
    }

    /// Like [`Self::estimate_leader_time`], from the recent sample with the shortest round trip.
    pub fn bound_leader_time(&self, view: &ClusterView) -> Option<LeaderTimeEstimate> {
        let lower_bound = self.estimate_leader_time(view)?;
        if lower_bound.process_id == self.process_id {
            return Some(LeaderTimeEstimate { lower_bound, max_error: Duration::ZERO });
        }
        let PreciseSample { mut estimate, received_at, .. } =
            *self.precise_samples.lock().get(&view.leader_id?)?;
        estimate.lower_bound.boot_time += self.clock.get_boot_time().saturating_sub(received_at);
        Some(estimate)
    }

    /// Bounds the leader's boot time at this process's `boot_time`. Unlike
    /// [`Self::bound_leader_time`], it assumes neither equal rates nor synchronized wall clocks.
    pub fn bound_leader_time_strictly(
        &self,
        view: &ClusterView,
        boot_time: Duration,
    ) -> Option<LeaderTimeEstimate> {
        if view.leader_id? == view.node_id {
            let lower_bound = self.build_timestamp(boot_time);
            return Some(LeaderTimeEstimate { lower_bound, max_error: Duration::ZERO });
        }
        self.histories.lock().get(&view.leader_id?)?.bound_time(boot_time)
    }

    /// The boot time that `timestamp` names, or `None` if it refers to another process.
    pub fn resolve_timestamp(&self, timestamp: BootTimestamp) -> Option<Duration> {
        (timestamp.process_id == self.process_id).then_some(timestamp.boot_time)
    }

    pub fn get_process_id(&self) -> u64 {
        self.process_id
    }

    /// Returns `None` unless a process answers at `address`.
    pub async fn read_process_id(&self, address: &str) -> Option<u64> {
        let reading = self.endpoint.call(address, &ReadClock, MAX_SAMPLE_ROUND_TRIP).await.ok()?;
        Some(reading.timestamp.process_id)
    }

    /// Names this process's `boot_time` to other nodes.
    pub fn build_timestamp(&self, boot_time: Duration) -> BootTimestamp {
        BootTimestamp { process_id: self.process_id, boot_time }
    }

    /// The time since `sent_at`, or `None` if that refers to another process.
    pub fn measure_delay(&self, sent_at: BootTimestamp) -> Option<Duration> {
        self.resolve_timestamp(sent_at).map(|time| self.clock.get_boot_time().saturating_sub(time))
    }

    fn record_replaced_sample(&self, (reading, received_at): (Reading, Duration)) {
        let (mut samples, now) = (self.replaced_samples.lock(), self.clock.get_boot_time());
        while samples.pop_front_if(|(_, time)| now - *time > MAX_STAMP_SAMPLE_AGE).is_some() {}
        samples.push_back((reading.wall_time + (now - received_at).as_micros() as u64, now));
    }

    pub async fn run_sampler(self: Arc<Self>) {
        let mut own_reading = self.read_clock();
        loop {
            let replaced = std::mem::replace(&mut own_reading, self.read_clock());
            self.record_replaced_sample((replaced, replaced.timestamp.boot_time));
            let view = self.consensus.get_view();
            self.logged_time
                .store(self.consensus.read_state(|state| state.last_timestamp()), Relaxed);
            self.samples.lock().retain(|id, _| *id != view.node_id && view.is_voter(*id));
            self.record_log_time_estimate();
            let sample_voters = async {
                let voters = view.list_other_voters();
                join_all(voters.map(|(id, member)| self.sample_voter(id, &member.address))).await;
                self.record_log_time(self.read_log_time(), Duration::ZERO);
                let lacks_leader =
                    view.leader_id.is_some() && self.estimate_leader_time(&view).is_none();
                sleep(if self.has_majority(&view) && !lacks_leader {
                    SAMPLE_INTERVAL
                } else {
                    RETRY_INTERVAL * 5
                })
                .await;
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
        let (Ok(response), true) = (response, round_trip <= MAX_SAMPLE_ROUND_TRIP) else {
            return;
        };
        self.record_log_time(response.log_time, round_trip);
        let mut reading = Reading { wall_time: response.wall_time, timestamp: response.timestamp };
        let mut estimate =
            LeaderTimeEstimate { lower_bound: reading.timestamp, max_error: round_trip };
        // The wall clocks tell how the round trip is divided, unless it shows that they disagree.
        let return_time = wall_time.checked_sub(reading.wall_time).map(Duration::from_micros);
        if let Some(return_time) = return_time.filter(|time| *time <= round_trip) {
            estimate.lower_bound.boot_time += return_time;
            (estimate.max_error, reading.wall_time) = (Duration::ZERO, wall_time);
        }
        let sample =
            PreciseSample { estimate, read_at: reading.timestamp, received_at, round_trip };
        let wall_clock_offset = Duration::from_micros(wall_time.abs_diff(reading.wall_time));
        self.histories.lock().entry(id).or_default().add_sample(sample, wall_clock_offset);
        let mut precise_samples = self.precise_samples.lock();
        if precise_samples.get(&id).is_none_or(|old| {
            let max_drift = received_at.saturating_sub(old.received_at) / CLOCK_RATE_ERROR_DIVISOR;
            old.estimate.lower_bound.process_id != reading.timestamp.process_id
                || round_trip <= old.round_trip + max_drift
        }) {
            precise_samples.insert(id, sample);
        }
        drop(precise_samples);
        let replaced = self.samples.lock().insert(id, (reading, received_at));
        replaced.into_iter().for_each(|sample| self.record_replaced_sample(sample));
    }
}
