//! The first task of a cluster.

use lockstep_types::ENGINE_VERSION;

use super::*;

#[test]
fn first_batch_has_the_newest_version() {
    for seed in 0..SEED_COUNT {
        let result = crate::run_isolated(seed, move || {
            let mut simulation = create_simulation(seed, HOST_COUNT);
            simulation.wait_until(|simulation| simulation.hosts[0].get_node().is_some());
            simulation.time_completion(0);
            let version = (simulation.get_node(0))
                .read_state(|state| state.get_replay_batch(0).map(|batch| batch.engine_version));
            assert_eq!(version, Some(ENGINE_VERSION));
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}
