//! `/health/fresh` fails on a node whose answers would say `stale: true`.

use std::time::Duration;

use super::{SMALL_BODY_BYTES, run_cluster, run_scenario};
use crate::simulation::Simulation;

impl Simulation {
    fn passes_fresh_check(&self, index: usize) -> bool {
        self.get_node(index).replica().leases.stays_fresh_for(Duration::ZERO)
    }

    fn assert_stale_and_failing(&mut self, index: usize) {
        self.run_steps(Duration::from_secs(3), |simulation| {
            assert!(!simulation.passes_fresh_check(index));
        });
        assert!(self.search(index).unwrap().is_stale);
    }
}

/// A restored node starts in this state, with the tasks of its archive.
#[test]
fn node_that_starts_with_unfinished_tasks_fails_the_check_until_it_has_applied_them() {
    run_cluster(1, |simulation, _, _| {
        simulation.wait_for_truncation();
        simulation.get_process(0).engine.set_batches_stalled(true);
        simulation.send_write(0, SMALL_BODY_BYTES);
        simulation.run_for_millis(500);
        simulation.kill_process(0);
        simulation.hosts[0].has_stalled_batches = true;
        simulation.start_hosts(&[0]);
        simulation.assert_stale_and_failing(0);
        simulation.get_process(0).engine.set_batches_stalled(false);
        simulation.wait_until(|simulation| simulation.passes_fresh_check(0));
        assert!(!simulation.search(0).unwrap().is_stale);
    });
}

#[test]
fn node_with_an_unconfirmed_batch_fails_the_check() {
    run_cluster(3, |simulation, leader, followers| {
        followers.iter().for_each(|i| simulation.get_process(*i).engine.set_batches_stalled(true));
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.wait_until(|simulation| simulation.count_published_tasks(leader) > task_uid);
        assert!(simulation.is_fresh(leader) && !simulation.passes_fresh_check(leader));
        simulation.get_process(followers[0]).engine.set_batches_stalled(false);
        simulation.wait_until(|simulation| simulation.passes_fresh_check(leader));
    });
}

#[test]
fn writes_fail_no_check() {
    run_scenario(|simulation, leader, followers| {
        for _ in 0..100 {
            simulation.send_write(leader, SMALL_BODY_BYTES);
            simulation.run_steps(Duration::from_millis(15), |simulation| {
                assert!(followers.iter().all(|index| simulation.passes_fresh_check(*index)));
            });
        }
    });
}
