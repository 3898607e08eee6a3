//! The first task of a cluster.

use lockstep_types::ENGINE_VERSION;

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
fn writes_that_wait_for_the_first_leader_keep_their_order() {
    for seed in 0..SEED_COUNT {
        let result = crate::run_isolated(seed, move || {
            let mut simulation = create_simulation(seed, HOST_COUNT);
            simulation.start_hosts(&Vec::from_iter(0..HOST_COUNT));
            let writes = [0, 1, 2, 3, 4].map(|index| {
                simulation.run_for_millis(50);
                simulation.send_request(index, create_request(), 1, SMALL_BYTES)
            });
            assert_eq!(
                writes.map(|write| simulation.wait_for_uid(&write)),
                [0, 1, 2, 3, 4].map(Ok)
            );
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}
