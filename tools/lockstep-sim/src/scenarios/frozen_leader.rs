//! A hypervisor stops the leader together with its clocks, for less than an election timeout. The
//! other nodes then overestimate the leader's time. That is a limit (docs/promises.md): the length of
//! the freeze is added to the interval in which writes are simultaneous.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lockstep_types::ErrorCode;

use super::client_operations::{SMALL_BYTES, create_request};
use super::run_scenario;
use crate::simulation::Simulation;

impl Simulation {
    fn freeze_host(&mut self, index: usize, milliseconds: u64) {
        self.checker.lock().has_wall_clock_errors = true;
        self.hosts[index].resume_at = Duration::MAX;
        self.hosts[index].clock.set_error(-1.0, 0);
        self.run_for_millis(milliseconds);
        self.hosts[index].resume_at = self.now;
        self.hosts[index].clock.set_error(0.0, 0);
    }
}

/// The earlier write arrives `wait_millis` after the freeze, and its messages are delayed until the
/// leader's time has passed the overestimate. The leader's messages to its node are delayed by
/// `heartbeat_delay_millis` from the freeze on.
fn assert_order_after_freeze(
    simulation: &mut Simulation,
    submitter: usize,
    [freeze_millis, wait_millis, heartbeat_delay_millis]: [u64; 3],
) {
    let leader = simulation.find_leader().expect("a task has just finished");
    let submitter = (leader + submitter) % simulation.hosts.len();
    simulation.run_for_millis(2000);
    let set_delay = |simulation: &Simulation, link, millis| {
        simulation.router.lock().link_delays.insert(link, Duration::from_millis(millis));
    };
    set_delay(simulation, (leader, submitter), heartbeat_delay_millis);
    simulation.freeze_host(leader, freeze_millis);
    simulation.run_for_millis(wait_millis);
    set_delay(simulation, (submitter, leader), freeze_millis + 100);
    let earlier = simulation.send_request(submitter, create_request(), 1, SMALL_BYTES);
    simulation.run_for_millis(freeze_millis + 35);
    let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
    simulation.wait_until(|_| earlier.get().is_some());
    simulation.router.lock().link_delays.clear();
    simulation.run_for_millis(2000);
    simulation.assert_order_or_refusal(&[(submitter, earlier), (leader, later)]);
}

#[test]
fn write_reverts_none_that_is_later_by_more_than_a_freeze_of_the_leader() {
    run_scenario(|simulation, _, _| {
        for freeze_millis in [60, 120, 300] {
            for wait_millis in [0, 80, 500] {
                assert_order_after_freeze(simulation, 1, [freeze_millis, wait_millis, 0]);
            }
        }
    });
}

#[test]
fn write_of_a_node_that_learns_late_of_a_freeze_has_the_same_bound() {
    run_scenario(|simulation, _, _| {
        for freeze_millis in [120, 300] {
            assert_order_after_freeze(simulation, 2, [freeze_millis, 0, 150]);
        }
    });
}

#[test]
fn freeze_of_the_leader_refuses_only_the_first_write_of_each_node() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(2000);
        simulation.freeze_host(leader, 300);
        simulation.run_for_millis(150);
        for &index in followers {
            let result = simulation.run_request(index, create_request(), SMALL_BYTES);
            assert_eq!(result, Err(ErrorCode::NoQuorum));
        }
        for (uid, index) in (1..).zip(followers.repeat(3)) {
            assert_eq!(simulation.run_request(index, create_request(), SMALL_BYTES), Ok(uid));
        }
    });
}

#[test]
fn freeze_of_the_leader_lets_no_abandoned_write_revert_a_later_one() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(2000);
        simulation.freeze_host(leader, 120);
        let delay = Duration::from_millis(220);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let request = create_request();
        let is_disconnected = request.client.is_disconnected.clone();
        let earlier = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
        simulation.run_for_millis(10);
        is_disconnected.store(true, Ordering::Relaxed);
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        let results = [earlier, later].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(results, [Err(ErrorCode::WriteOvertaken), Ok(1)]);
    });
}
