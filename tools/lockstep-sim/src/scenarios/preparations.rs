//! Which replicas a large task waits for before it is registered.

use std::time::Duration;

use super::client_operations::{SMALL_BYTES, create_request};
use super::run_scenario;
use crate::simulation::Simulation;

const LARGE_BYTES: usize = 8 << 20;

#[test]
fn replicas_that_skip_a_preparation_do_not_make_its_majority() {
    run_scenario(|simulation, leader, followers| {
        let set_stalled = |simulation: &Simulation, hosts: &[usize], is_stalled| {
            for &host in hosts {
                simulation.get_process(host).engine.set_batches_stalled(is_stalled);
            }
        };
        set_stalled(simulation, &followers[..2], true);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.run_steps(Duration::from_secs(35), |_| {});
        set_stalled(simulation, &followers[2..], true);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(2));
        let feed = simulation.send_request(leader, create_request(), 1, LARGE_BYTES);
        simulation.assert_task_count_stays(3);
        set_stalled(simulation, followers, false);
        assert_eq!(simulation.wait_for_uid(&feed), Ok(3));
    });
}

#[test]
fn cost_of_a_write_behind_a_feed_is_estimated_after_that_feed() {
    run_scenario(|simulation, leader, _| {
        let feed = simulation.send_request(leader, create_request(), 1, LARGE_BYTES);
        simulation.wait_for_queue_length(leader, 1);
        let update = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        simulation.get_process(leader).engine.set_batches_stalled(true);
        assert_eq!(simulation.wait_for_uid(&feed), Ok(1));
        simulation.run_for_millis(500);
        assert!(update.get().is_none(), "the update has kept its first estimate");
        simulation.get_process(leader).engine.set_batches_stalled(false);
        assert_eq!(simulation.wait_for_uid(&update), Ok(2));
    });
}
