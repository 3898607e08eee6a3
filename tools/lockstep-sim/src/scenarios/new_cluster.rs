//! The first task of a cluster.

use lockstep_types::ENGINE_VERSION;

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
