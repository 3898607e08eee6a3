//! Scripted runs of five nodes with the default timeouts. They assert time bounds, which only a
//! simulated clock makes independent of the machine's load. `RUST_LOG` prints their logs.

mod arrival_order;
mod background_load;
mod bad_sectors;
mod client_operations;
mod clock_steps;
mod clocks;
mod degraded_leader;
mod disk_space;
mod disk_trust;
mod elections;
mod fail_task;
mod forks;
mod former_voters;
mod frozen_leader;
mod health;
mod host_operations;
mod identity;
mod index_faults;
mod latency;
mod leader_index_faults;
mod lost_disks;
mod membership;
mod new_cluster;
mod overload;
mod partitions;
mod past_writes;
mod payload_fetch;
mod peer_keys;
mod prefixes;
mod preparations;
mod queue_order;
mod queue_polls;
mod queue_refusals;
mod random_order;
mod repair;
mod replica;
mod shard_copies;
mod shard_decisions;
mod shard_layout;
mod shard_reads;
mod small_writes;
mod staleness;
mod stores;
mod uploaded_write_sets;
mod writes;

use std::time::Duration;

use lockstep_cluster::{ClusterConfig, RaftConfig};
use lockstep_payload::PayloadConfig;

use crate::environment::SeededRandom;
use crate::simulation::Simulation;

const HOST_COUNT: usize = 5;
const SEED_COUNT: u64 = 4;
const SMALL_BODY_BYTES: usize = 100;
/// Covers the messages and jobs of a write without a fault. A message takes up to 20 ms.
const WRITE_DURATION: Duration = Duration::from_millis(300);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const LEASE_DURATION: Duration = Duration::from_secs(2);

/// Runs `scenario` with the indexes of the leader and of its followers, once for each seed.
fn run_scenario(scenario: fn(&mut Simulation, usize, &[usize])) {
    run_cluster(HOST_COUNT, scenario);
}

fn create_simulation(seed: u64, host_count: usize) -> Simulation {
    let config = ClusterConfig {
        raft: RaftConfig { reserve_file_bytes: 0, ..RaftConfig::default() },
        payload: PayloadConfig {
            journal_slot_count: 2,
            disk_reserve_bytes: 0,
            ..Default::default()
        },
        ..ClusterConfig::new(String::new(), "/data".into(), Default::default())
    };
    Simulation::from_config(SeededRandom::new(seed), config, host_count)
}

fn run_cluster(host_count: usize, scenario: fn(&mut Simulation, usize, &[usize])) {
    run_cluster_at_version(host_count, lockstep_types::versions::ENGINE_VERSION, scenario);
}

fn run_cluster_at_version(
    host_count: usize,
    cluster_version: u32,
    scenario: fn(&mut Simulation, usize, &[usize]),
) {
    run_configured_cluster(
        host_count,
        move |config| config.max_cluster_version = cluster_version,
        scenario,
    );
}

fn run_configured_cluster(
    host_count: usize,
    configure: impl Fn(&mut ClusterConfig) + Copy + Send + std::panic::UnwindSafe + 'static,
    scenario: fn(&mut Simulation, usize, &[usize]),
) {
    run_cluster_with_seeds(host_count, SEED_COUNT, configure, scenario);
}

fn run_cluster_with_seeds(
    host_count: usize,
    seed_count: u64,
    configure: impl Fn(&mut ClusterConfig) + Copy + Send + std::panic::UnwindSafe + 'static,
    scenario: fn(&mut Simulation, usize, &[usize]),
) {
    std::env::var("RUST_LOG").iter().for_each(|filter| crate::install_logger(filter));
    let run_seed = move |seed| {
        let result = crate::run_isolated(seed, move || {
            let mut simulation = create_simulation(seed, host_count);
            simulation.hosts.iter_mut().for_each(|host| configure(&mut host.config));
            simulation.base_config.raft = simulation.hosts[0].config.raft.clone();
            simulation.wait_until(|simulation| {
                let nodes = simulation.hosts.iter().map(|host| host.get_node());
                nodes
                    .into_iter()
                    .all(|node| node.is_some_and(|node| node.replica().leases.is_fresh()))
            });
            simulation.time_completion(0);
            let leader = simulation.find_leader().expect("a task has just finished");
            let followers: Vec<_> = (0..host_count).filter(|index| *index != leader).collect();
            scenario(&mut simulation, leader, &followers);
        });
        result.map_err(|error| format!("seed {seed}: {error}"))
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..seed_count).map(|seed| scope.spawn(move || run_seed(seed))));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a seed catches its panics"))
            .collect()
    });
    results.into_iter().for_each(|result| result.unwrap_or_else(|error| panic!("{error}")));
}

/// Returns both directions of each link of the host `index`.
fn list_links(index: usize) -> impl Iterator<Item = (usize, usize)> {
    let others = (0..HOST_COUNT).filter(move |other| *other != index);
    others.flat_map(move |other| [(index, other), (other, index)])
}
