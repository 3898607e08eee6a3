//! The first task of a cluster.

use lockstep_types::versions::{ENGINE_VERSION, MIN_CLUSTER_VERSION};

use super::client_operations::{SMALL_BYTES, create_request};
use super::*;

#[test]
fn first_batch_has_the_newest_version() {
    for seed in 0..SEED_COUNT {
        let result = crate::run_isolated(seed, move || {
            let mut simulation = create_simulation(seed, HOST_COUNT);
            simulation.wait_until(|simulation| simulation.find_leader().is_some());
            let leader = simulation.find_leader().expect("a leader has just been elected");
            // The periodic change of the version waits for an absent member.
            simulation.crash_host((leader + 1) % HOST_COUNT);
            simulation.time_completion(leader);
            let version = (simulation.get_node(leader))
                .read_state(|state| state.get_replay_batch(0).map(|batch| batch.engine_version));
            assert_eq!(version, Some(ENGINE_VERSION));
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn absent_member_of_version_3_delays_no_write() {
    for seed in 0..SEED_COUNT {
        let result = crate::run_isolated(seed, move || {
            let (mut simulation, old) = (create_simulation(seed, HOST_COUNT), HOST_COUNT - 1);
            simulation.hosts[old].config.max_cluster_version = 3;
            simulation.wait_until(|simulation| simulation.find_leader().is_some());
            simulation.crash_host(old);
            simulation.time_completion(0);
            let version = (simulation.get_node(0))
                .read_state(|state| state.get_replay_batch(0).map(|batch| batch.engine_version));
            assert_eq!(version, Some(MIN_CLUSTER_VERSION));
            simulation.run_for_millis(3000);
            assert_eq!(simulation.get_cluster_version(0), MIN_CLUSTER_VERSION);

            // Its return stops no other node from starting.
            simulation.wipe_host(old);
            simulation.start_hosts(&[old]);
            simulation.stop_hosts(&[0]);
            simulation.start_hosts(&[0]);
            simulation.stop_hosts(&[old]);

            simulation.hosts[old].config.max_cluster_version = ENGINE_VERSION;
            simulation.start_hosts(&[old]);
            simulation.wait_until(|it| it.get_cluster_version(old) == ENGINE_VERSION);
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn writes_that_wait_for_the_first_leader_revert_no_later_one() {
    for seed in 0..SEED_COUNT {
        let result = crate::run_isolated(seed, move || {
            let mut simulation = create_simulation(seed, HOST_COUNT);
            simulation.start_hosts(&Vec::from_iter(0..HOST_COUNT));
            let writes = [0, 1, 2, 3, 4].map(|index| {
                simulation.run_for_millis(50);
                (index, simulation.send_request(index, create_request(), 1, SMALL_BYTES))
            });
            simulation.assert_order_or_refusal(&writes);
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}
