//! The round trips, messages and refusals of small writes, and the catch-up after many of them.

use std::ops::Range;
use std::time::Duration;

use lockstep_types::{ErrorCode, TaskUid};
use tokio::sync::watch;
use tokio::time::Instant;

use super::client_operations::{SMALL_BYTES, create_request};
use super::{HOST_COUNT, create_simulation, list_links, run_cluster, run_scenario};
use crate::host::NORMAL_JOB_MILLIS;
use crate::simulation::Simulation;

/// The simulated latency of six messages, and two rounds of disk jobs.
const MAX_LOCAL_DELAY: Duration = Duration::from_millis(100);

/// Sends `write_count` writes to `hosts` in turn, and returns their latencies in ascending order. The
/// model engine has three documents, and each host changes one.
fn measure_latencies(
    simulation: &mut Simulation,
    hosts: &[usize],
    write_count: usize,
    interval: Duration,
) -> Vec<Duration> {
    let (started_at, mut pending, mut latencies) = (simulation.now, Vec::new(), Vec::new());
    while latencies.len() < write_count {
        simulation.run_for_millis(5);
        while let number = pending.len() + latencies.len()
            && number < write_count
            && started_at + interval * number as u32 <= simulation.now
        {
            let (host, id) = (hosts[number % hosts.len()], (number % hosts.len()) as u64);
            let response = simulation.send_request(host, create_request(), id, SMALL_BYTES);
            pending.push((simulation.now, response));
        }
        for (sent_at, response) in pending.extract_if(.., |(_, it)| it.get().is_some()) {
            assert!(response.wait().is_ok(), "{response:?}");
            latencies.push(simulation.now - sent_at);
        }
    }
    latencies.sort();
    latencies
}

/// Asserts that every write is acknowledged, and the median within three round trips.
fn assert_three_round_trips(simulation: &mut Simulation, hosts: [usize; 3], round_trip: Duration) {
    let links = (0..HOST_COUNT).flat_map(list_links);
    simulation.router.lock().link_delays = links.map(|it| (it, round_trip / 2)).collect();
    simulation.run_for_millis(1000);
    for interval in [150, 20].map(Duration::from_millis) {
        let latencies = measure_latencies(simulation, &hosts, 40, interval);
        let [median, high] = [20, 36].map(|index| latencies[index]);
        tracing::info!(?round_trip, ?interval, ?median, ?high, "acknowledgements");
        assert!(median <= 3 * round_trip + MAX_LOCAL_DELAY, "{round_trip:?}: {latencies:?}");
    }
}

#[test]
fn write_through_a_follower_takes_three_round_trips() {
    run_scenario(|simulation, leader, followers| {
        for round_trip in [30, 80].map(Duration::from_millis) {
            let hosts = [followers[0], followers[1], leader];
            assert_three_round_trips(simulation, hosts, round_trip);
        }
    });
}

/// That is over half of the leader's lease, which must not expire between two heartbeats. The
/// repetitions make the result independent of the schedule.
#[test]
fn round_trip_of_200_ms_refuses_no_write() {
    run_scenario(|simulation, leader, followers| {
        for _ in 0..10 {
            let hosts = [followers[0], followers[1], leader];
            assert_three_round_trips(simulation, hosts, Duration::from_millis(200));
        }
    });
}

/// A comparison with the latency at no distance needs no allowance that could hide a round trip.
#[test]
fn distance_adds_three_round_trips_to_a_write_through_a_follower() {
    run_scenario(|simulation, _, followers| {
        for interval in [150, 20].map(Duration::from_millis) {
            let mut measure_quantiles = |round_trip: Duration| {
                let links = (0..HOST_COUNT).flat_map(list_links);
                let delays = links.map(|link| (link, round_trip / 2)).collect();
                simulation.router.lock().link_delays = delays;
                simulation.run_for_millis(1000);
                let latencies = measure_latencies(simulation, &followers[..3], 60, interval);
                [latencies[30], latencies[54]]
            };
            let local_latencies = measure_quantiles(Duration::ZERO);
            for round_trip in [30, 80].map(Duration::from_millis) {
                let latencies = measure_quantiles(round_trip);
                for (latency, local_latency) in latencies.into_iter().zip(local_latencies) {
                    let max_latency = local_latency + round_trip * 7 / 2;
                    assert!(latency <= max_latency, "{latency:?} at {round_trip:?}");
                }
            }
        }
    });
}

#[test]
fn simultaneous_writes_share_the_messages_of_their_payloads_and_log_entries() {
    run_scenario(|simulation, _, followers| {
        let initial_count = simulation.router.lock().message_count;
        measure_latencies(simulation, &followers[..3], 400, Duration::from_micros(200));
        let message_count = simulation.router.lock().message_count - initial_count;
        // Each write has four messages between its node and the leader. Alone, it has 32 more.
        assert!(message_count < 400 * 12, "{message_count} messages");
    });
}

/// A new cluster has version 2 until its leader has committed a higher one.
#[test]
fn write_below_the_minimum_cluster_version_names_that_version_and_the_leader() {
    let result = crate::run_isolated(0, || {
        let mut simulation = create_simulation(0, 3);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        let leader = simulation.find_leader().unwrap();
        for index in 0..3 {
            *simulation.get_process(index).executor.max_job_millis.lock() = 3_600_000;
        }
        let submit = |node: std::sync::Arc<lockstep_cluster::Node>| async move {
            node.submit_task(create_request(), None, || None).await
        };
        let error = simulation.call_node(leader, submit).unwrap_err();
        assert_eq!(error.code, ErrorCode::NoQuorum);
        let expected = format!("only version 2 from the leader `n{leader}`");
        assert!(error.message.contains(&expected), "{error}");
        assert!(!error.message.contains("earlier release"), "{error}");
    });
    result.unwrap();
}

/// Sends a write that arrived in `later_millis`, and after its answer a conflicting one that arrived in
/// `earlier_millis`. Returns the result of the second.
fn run_overtaken_write(
    simulation: &mut Simulation,
    index: usize,
    earlier_millis: Range<u64>,
    later_millis: Range<u64>,
) -> Result<TaskUid, ErrorCode> {
    let origin = simulation.call_node(index, |_| async { Instant::now() });
    simulation.run_for_millis(50);
    let mut run_write = |Range { start, end }: Range<u64>| {
        let [start, end] = [start, end].map(|millis| origin + Duration::from_millis(millis));
        let mut request = create_request();
        request.client.last_byte_time = Some(watch::channel(Some(start..end)).1);
        simulation.run_request(index, request, SMALL_BYTES)
    };
    run_write(later_millis).unwrap();
    run_write(earlier_millis)
}

#[test]
fn overtaken_write_is_refused_only_if_the_kernel_bounds_allow_an_inversion() {
    run_scenario(|simulation, _, followers| {
        assert!(run_overtaken_write(simulation, followers[0], 0..8, 14..22).is_ok());
        let result = run_overtaken_write(simulation, followers[0], 0..8, 18..26);
        assert_eq!(result, Err(ErrorCode::WriteOvertaken));
    });
}

/// The node's clock may be 10% slow, so the writes may be over 26 ms apart.
#[test]
fn write_that_is_overtaken_by_up_to_24_ms_of_the_local_clock_is_refused() {
    run_scenario(|simulation, _, followers| {
        let result = run_overtaken_write(simulation, followers[0], 0..8, 16..24);
        assert_eq!(result, Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn replica_copies_a_checkpoint_only_if_its_replay_is_slow() {
    run_cluster(3, |simulation, leader, followers| {
        for (max_job_millis, expected) in [(NORMAL_JOB_MILLIS, 0), (200, 1)] {
            simulation.kill_process(followers[0]);
            measure_latencies(simulation, &[leader], 200, Duration::from_millis(50));
            simulation.run_for_millis(5000);
            simulation.start_hosts(&followers[..1]);
            *simulation.get_process(followers[0]).executor.max_job_millis.lock() = max_job_millis;
            simulation.wait_until(|simulation| simulation.is_fresh(followers[0]));
            let status = simulation.get_node(followers[0]).replica().inspector.get_status();
            assert_eq!(status.counters.installed_snapshot_count, expected);
        }
    });
}
