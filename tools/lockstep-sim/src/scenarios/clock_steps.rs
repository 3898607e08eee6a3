//! A step or an error of a wall clock reorders no write.

use std::time::Duration;

use lockstep_runtime::Clock;
use lockstep_types::ErrorCode;

use super::client_operations::{SMALL_BYTES, create_request};
use super::{list_links, run_scenario};
use crate::simulation::Simulation;

use super::clocks::{DAY_MICROS, STEP_MICROS};

/// Moves every wall clock forward, restarts the process of `restarted`, which drops its samples, and
/// makes `followers[1]` the leader. `followers[0]` then submits a write that arrived before a
/// conflicting task, and one that arrived after it.
fn assert_order_across_step(
    simulation: &mut Simulation,
    leader: usize,
    followers: &[usize],
    restarted: usize,
) {
    simulation.run_for_millis(2000);
    let earlier_arrival = simulation.now;
    simulation.run_for_millis(100);
    assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
    simulation.run_for_millis(300);
    let later_arrival = simulation.now;
    simulation.checker.lock().has_wall_clock_errors = true;
    let new_time = simulation.hosts[leader].clock.get_wall_time_micros() as i64 + STEP_MICROS;
    for host in &simulation.hosts {
        // The offset counts from the boot time, which a reboot has reset.
        host.clock.set_error(0.0, 0);
        host.clock.set_error(0.0, new_time - host.clock.get_wall_time_micros() as i64);
    }
    simulation.run_for_millis(2000);
    simulation.kill_process(restarted);
    simulation.start_hosts(&[restarted]);
    simulation.router.lock().blocked_links.clear();
    simulation.run_for_millis(2000);
    simulation.change_leader(leader, followers[1]);
    assert_only_earlier_write_is_refused(simulation, followers[0], earlier_arrival, later_arrival);
}

fn assert_only_earlier_write_is_refused(
    simulation: &mut Simulation,
    submitter: usize,
    earlier_arrival: Duration,
    later_arrival: Duration,
) {
    for (arrived_at, expected) in
        [(earlier_arrival, Err(ErrorCode::WriteOvertaken)), (later_arrival, Ok(2))]
    {
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        assert_eq!(simulation.run_request(submitter, request, SMALL_BYTES), expected);
    }
}

#[test]
fn clock_step_that_only_the_submitter_has_sampled_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_step(simulation, leader, followers, followers[1]);
    });
}

#[test]
fn clock_step_that_only_the_new_leader_has_sampled_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_step(simulation, leader, followers, followers[0]);
    });
}

/// The submitter has been cut off since its start, and the new leader starts after the step.
fn assert_order_across_unsampled_step(
    simulation: &mut Simulation,
    leader: usize,
    followers: &[usize],
    loses_power: bool,
    submitter_error_micros: i64,
) {
    let submitter = followers[0];
    simulation.run_for_millis(2000);
    simulation.router.lock().blocked_links.extend(list_links(submitter));
    simulation.checker.lock().has_wall_clock_errors = true;
    simulation.hosts[submitter].clock.set_error(0.0, submitter_error_micros);
    match loses_power {
        true => simulation.crash_host(submitter),
        false => simulation.kill_process(submitter),
    }
    simulation.start_hosts(&[submitter]);
    assert_order_across_step(simulation, leader, followers, followers[1]);
}

#[test]
fn clock_step_that_neither_node_has_sampled_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_unsampled_step(simulation, leader, followers, false, 0);
    });
}

#[test]
fn unsampled_clock_step_reorders_no_write_of_a_rebooted_node() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_unsampled_step(simulation, leader, followers, true, 0);
    });
}

#[test]
fn unsampled_clock_step_reorders_no_write_of_a_node_with_a_wrong_clock() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_unsampled_step(simulation, leader, followers, false, STEP_MICROS);
    });
    run_scenario(|simulation, leader, followers| {
        assert_order_across_unsampled_step(simulation, leader, followers, false, -DAY_MICROS);
    });
}

/// Neither node has any reading from before the step.
#[test]
fn unsampled_clock_step_reorders_no_write_of_a_node_that_booted_with_the_new_time() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_unsampled_step(simulation, leader, followers, true, STEP_MICROS);
    });
}

/// The clocks of `stepped_hosts` are `step_micros` off while a task is registered. A new leader then
/// gets a write that arrived before that task.
fn assert_order_across_backward_step(
    simulation: &mut Simulation,
    [leader, submitter, new_leader]: [usize; 3],
    stepped_hosts: &[usize],
    step_micros: i64,
) {
    let set_error = |simulation: &Simulation, micros| {
        stepped_hosts
            .iter()
            .for_each(|index| simulation.hosts[*index].clock.set_error(0.0, micros));
    };
    simulation.run_for_millis(3000);
    let earlier_arrival = simulation.now;
    simulation.run_for_millis(100);
    simulation.checker.lock().has_wall_clock_errors = true;
    set_error(simulation, step_micros);
    assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
    set_error(simulation, 0);
    simulation.change_leader(leader, new_leader);
    let mut request = create_request();
    request.client.request_age = simulation.now - earlier_arrival;
    assert_eq!(
        simulation.run_request(submitter, request, SMALL_BYTES),
        Err(ErrorCode::WriteOvertaken)
    );
}

/// The step begins and ends between two samples of the log time.
#[test]
fn brief_backward_clock_step_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        let hosts = [leader, followers[0], followers[1]];
        assert_order_across_backward_step(simulation, hosts, &[leader], -900_000);
    });
}

#[test]
fn brief_backward_step_of_all_clocks_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        let hosts = [leader, followers[0], followers[1]];
        assert_order_across_backward_step(simulation, hosts, &[0, 1, 2, 3, 4], -300_000);
    });
    run_scenario(|simulation, leader, followers| {
        let hosts = [leader, followers[0], followers[1]];
        assert_order_across_backward_step(simulation, hosts, &[0, 1, 2, 3, 4], -DAY_MICROS);
    });
}

#[test]
fn task_timestamps_follow_a_backward_step_of_all_clocks_and_never_decrease() {
    run_scenario(|simulation, leader, _| {
        let register_task = |simulation: &mut Simulation| {
            let uid = simulation.run_request(leader, create_request(), SMALL_BYTES).unwrap();
            simulation.get_node(leader).read_state(|state| state.get_task(uid).unwrap().enqueued_at)
        };
        simulation.run_for_millis(20_000);
        let first_timestamp = register_task(simulation);
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts.iter().for_each(|host| host.clock.set_error(0.0, -STEP_MICROS));
        simulation.run_for_millis(2000);
        let timestamp = register_task(simulation);
        assert!((first_timestamp + 1..first_timestamp + 200_000).contains(&timestamp));
        simulation.run_for_millis(11_000);
        let timestamp = register_task(simulation);
        let expected = simulation.hosts[leader].clock.get_wall_time_micros();
        assert!(timestamp.abs_diff(expected) < 200_000, "{timestamp}, expected {expected}");
    });
}

/// The submitter is cut off while the clocks of `slow_hosts` are set back, and the new leader starts
/// afterward.
fn assert_order_across_unsampled_error(
    simulation: &mut Simulation,
    leader: usize,
    followers: &[usize],
    slow_hosts: &[usize],
) {
    simulation.run_for_millis(2000);
    simulation.router.lock().blocked_links.extend(list_links(followers[0]));
    simulation.checker.lock().has_wall_clock_errors = true;
    slow_hosts.iter().for_each(|index| simulation.hosts[*index].clock.set_error(0.0, -900_000));
    simulation.run_for_millis(5000);
    let earlier_arrival = simulation.now;
    simulation.run_for_millis(100);
    assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
    // The submitter's uncertainty is a tenth of the time since it was cut off.
    simulation.run_for_millis(600);
    let later_arrival = simulation.now;
    slow_hosts.iter().for_each(|index| simulation.hosts[*index].clock.set_error(0.0, 0));
    simulation.kill_process(followers[1]);
    simulation.start_hosts(&[followers[1]]);
    simulation.router.lock().blocked_links.clear();
    simulation.run_for_millis(2000);
    simulation.change_leader(leader, followers[1]);
    assert_only_earlier_write_is_refused(simulation, followers[0], earlier_arrival, later_arrival);
}

#[test]
fn slow_leader_clock_that_neither_node_has_sampled_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        assert_order_across_unsampled_error(simulation, leader, followers, &[leader]);
    });
}

#[test]
fn slow_majority_of_clocks_that_neither_node_has_sampled_reorders_no_write() {
    run_scenario(|simulation, leader, followers| {
        let slow_hosts = [leader, followers[2], followers[3]];
        assert_order_across_unsampled_error(simulation, leader, followers, &slow_hosts);
    });
}
