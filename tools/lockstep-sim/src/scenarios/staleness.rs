//! Pins and `stalenessMs` under one wrong wall clock, and after tasks have left the history.

use lockstep_tasks::{TaskFilter, TaskOperation};

use super::*;
use crate::client_writes::start_write;

const DAY_MICROS: i64 = 86_400_000_000;

#[test]
fn fast_clock_of_the_leader_expires_no_pin() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(4500);
        let node_id = simulation.get_node(followers[0]).consensus().get_view().node_id;
        simulation.crash_host(followers[0]);
        // Until its last report has aged, the member counts as making progress.
        simulation.run_for_millis(3500);
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts[leader].clock.set_error(0.0, DAY_MICROS);
        simulation.time_completion(leader);
        simulation.run_for_millis(10_000);
        let pin =
            simulation.get_node(leader).read_state(|state| state.retention().members[&node_id].pin);
        assert_eq!(pin, Some(1));
    });
}

#[test]
fn estimate_survives_a_slow_clock_and_a_deleted_history() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(4500);
        simulation.crash_host(followers[0]);
        simulation.time_completion(leader);
        let filter =
            TaskFilter { uids: Some([0, 1].into_iter().collect()), ..TaskFilter::default() };
        start_write(
            simulation,
            &simulation.hosts[leader],
            TaskOperation::DeleteTasks(filter.into()),
        );
        simulation.run_for_millis(20_000);
        assert!(simulation.get_node(leader).read_state(|state| state.get_task(0).is_none()));
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts[followers[0]].clock.set_error(0.0, -DAY_MICROS);
        let staleness = simulation.start_stalled_host(followers[0]);
        assert!((22..30).contains(&staleness.as_secs()), "{staleness:?}");
    });
}
