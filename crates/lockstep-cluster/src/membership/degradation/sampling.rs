//! Measures one round of a node's delays. The leader and its followers do it in the same way.

use std::time::Duration;

use futures::future::{join_all, join4};
use lockstep_runtime::{CallError, Lane, Refusal, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::rule::Round;
use crate::node_context::NodeContext;

pub const ROUND_DURATION: Duration = Duration::from_secs(1);
/// Intervals are random, so that samples do not lock onto the period of a CPU quota.
const MAX_SAMPLE_INTERVAL_MILLIS: u64 = 100;
/// Replaces it for the links of a node that was slow. With a loss rate of 10%, the probes at the
/// longer interval miss every retransmission in about one of seven rounds.
const MAX_SUSPECT_INTERVAL_MILLIS: u64 = 30;
/// Just above TCP's minimum retransmission timeout. A probe that fails counts as this long.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// A node that moves more bulk data in a round may fill the queues of its link and disk.
const MAX_IDLE_CHUNK_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Request for Ping {
    type Response = ();
    const SERVICE: &'static str = "membership.ping";
    const LANE: Lane = Lane::Control;
}

/// `was_slow` is whether one of the node's recent rounds was slow.
pub async fn measure_round(node: &NodeContext, was_slow: bool) -> Round {
    let link_millis =
        if was_slow { MAX_SUSPECT_INTERVAL_MILLIS } else { MAX_SAMPLE_INTERVAL_MILLIS };
    let NodeContext { runtime, endpoint, consensus, config, .. } = node;
    let (view, started_at) = (consensus.get_view(), Instant::now());
    let (cpu_time, chunk_bytes) =
        (runtime.clock.get_cpu_time_per_core(), endpoint.get_chunk_bytes());
    let (cpu_delays, commit_ages, loopback, links) = join4(
        collect_samples(node, MAX_SAMPLE_INTERVAL_MILLIS, |interval| {
            runtime.clock.measure_wakeup_delay(interval)
        }),
        collect_samples(node, MAX_SAMPLE_INTERVAL_MILLIS, async |interval| {
            sleep(interval).await;
            consensus.get_log_commit_age()
        }),
        measure_link(node, config.get_own_address(), link_millis),
        join_all(
            view.list_other_voters()
                .map(|(_, member)| measure_link(node, &member.address, link_millis)),
        ),
    )
    .await;
    let (round_trips, link_delays) = links.into_iter().unzip();
    // A call to itself waits in the node's own queues, like its other calls and its commits.
    let (min_queue_delay, queue_delay) = loopback;
    Round {
        cpu_delay: compute_mean(&cpu_delays),
        disk_delay: compute_mean(&commit_ages).saturating_sub(queue_delay),
        network_delay: select_majority_value(link_delays).saturating_sub(queue_delay),
        round_trip: select_majority_value(round_trips),
        loopback_round_trip: min_queue_delay + queue_delay,
        is_cpu_busy: runtime.clock.get_cpu_time_per_core() - cpu_time > started_at.elapsed() / 2,
        is_transferring: endpoint.get_chunk_bytes() - chunk_bytes > MAX_IDLE_CHUNK_BYTES,
    }
}

/// Returns the minimum round trip to `address`, and the root mean square of the excess over it. The
/// mean would hide retransmissions, which are rare but delay every message behind them.
async fn measure_link(
    node: &NodeContext,
    address: &str,
    max_interval_millis: u64,
) -> (Duration, Duration) {
    let round_trips = collect_samples(node, max_interval_millis, async |interval| {
        sleep(interval).await;
        let started_at = Instant::now();
        match node.endpoint.call(address, &Ping, PROBE_TIMEOUT).await {
            // The previous release lacks the service, and its refusal takes one round trip too.
            Ok(()) | Err(CallError::Refused(Refusal::UnknownService(_))) => started_at.elapsed(),
            Err(_) => PROBE_TIMEOUT,
        }
    })
    .await;
    match round_trips.iter().min().filter(|minimum| **minimum < PROBE_TIMEOUT) {
        Some(&minimum) => {
            let squares = round_trips.iter().map(|time| (*time - minimum).as_secs_f64().powi(2));
            let mean_square = squares.sum::<f64>() / round_trips.len() as f64;
            (minimum, Duration::from_secs_f64(mean_square.sqrt()))
        }
        None => (PROBE_TIMEOUT, PROBE_TIMEOUT),
    }
}

/// Calls `take_sample` with random intervals to wait, until [`ROUND_DURATION`] has passed.
async fn collect_samples<F: Future<Output = Duration>>(
    node: &NodeContext,
    max_interval_millis: u64,
    take_sample: impl Fn(Duration) -> F,
) -> Vec<Duration> {
    let (deadline, mut samples) = (Instant::now() + ROUND_DURATION, Vec::new());
    loop {
        let millis = 1 + node.runtime.random.generate_u64() % max_interval_millis;
        let interval = Duration::from_millis(millis);
        if Instant::now() + interval >= deadline && !samples.is_empty() {
            return samples;
        }
        samples.push(take_sample(interval).await);
    }
}

fn compute_mean(samples: &[Duration]) -> Duration {
    samples.iter().sum::<Duration>() / samples.len() as u32
}

/// Of one value for each other voter, returns the worst among the best that complete a majority.
fn select_majority_value(mut values: Vec<Duration>) -> Duration {
    values.sort();
    values[..values.len().div_ceil(2)].last().copied().unwrap_or_default()
}
