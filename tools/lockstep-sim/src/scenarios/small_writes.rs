//! The round trips and messages of small writes.

use std::time::Duration;

use lockstep_types::ErrorCode;

use super::client_operations::{SMALL_BYTES, create_request};
use super::{HOST_COUNT, create_simulation, list_links, run_scenario};
use crate::simulation::Simulation;

/// The simulated latency of six messages, and two rounds of disk jobs.
const MAX_LOCAL_DELAY: Duration = Duration::from_millis(100);

/// Sends `write_count` writes of different documents to `hosts` in turn, and returns their latencies
/// in ascending order.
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
            let (host, id) = (hosts[number % hosts.len()], number as u64);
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

#[test]
fn write_through_a_follower_takes_three_round_trips() {
    run_scenario(|simulation, leader, followers| {
        for round_trip in [30, 80, 200].map(Duration::from_millis) {
            let links = (0..HOST_COUNT).flat_map(list_links);
            simulation.router.lock().link_delays = links.map(|it| (it, round_trip / 2)).collect();
            simulation.run_for_millis(1000);
            for interval in [150, 20].map(Duration::from_millis) {
                let hosts = [followers, &[leader]].concat();
                let latencies = measure_latencies(simulation, &hosts, 40, interval);
                let [median, high] = [20, 36].map(|index| latencies[index]);
                tracing::info!(?round_trip, ?interval, ?median, ?high, "acknowledgements");
                assert!(
                    median <= 3 * round_trip + MAX_LOCAL_DELAY,
                    "{round_trip:?}: {latencies:?}"
                );
            }
        }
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
    });
    result.unwrap();
}
