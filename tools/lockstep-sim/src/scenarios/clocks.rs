//! Timestamps of a bare majority that has restarted, and so has no sample of the other clocks.

use std::time::Duration;

use lockstep_runtime::Clock;
use lockstep_tasks::{ApiKey, ApiKeyChange};

use super::{run_cluster, run_scenario};
use crate::simulation::Simulation;

pub(super) const DAY_MICROS: i64 = 86_400_000_000;
pub(super) const STEP_MICROS: i64 = 10_000_000;

/// Restarts one host for each of `clock_errors`, of which the first is 0, and leaves the others stopped.
fn assert_timestamp_is_right(simulation: &mut Simulation, clock_errors: &[i64]) {
    (0..simulation.hosts.len()).for_each(|index| simulation.kill_process(index));
    simulation.checker.lock().has_wall_clock_errors = true;
    for (host, error) in simulation.hosts.iter().zip(clock_errors).skip(1) {
        host.clock.set_error(0.0, *error);
    }
    simulation.run_for_millis(10_000);
    simulation.start_hosts(&Vec::from_iter(0..clock_errors.len()));
    assert_timestamp_matches_host(simulation, 0);
}

fn assert_timestamp_matches_host(simulation: &mut Simulation, index: usize) {
    simulation.time_recovery();
    let leader = simulation.find_leader().expect("a task has just finished");
    let timestamp = simulation.get_node(leader).read_state(|state| state.last_timestamp());
    let expected = simulation.hosts[index].clock.get_wall_time_micros();
    assert!(timestamp.abs_diff(expected) < 2_000_000, "{timestamp}, expected {expected}");
}

#[test]
fn two_fast_clocks_among_three_running_voters_of_five_move_no_timestamp() {
    run_scenario(|simulation, _, _| {
        assert_timestamp_is_right(simulation, &[0, DAY_MICROS, DAY_MICROS]);
    });
}

#[test]
fn clocks_that_are_behind_the_log_move_no_timestamp_of_a_bare_majority() {
    run_cluster(3, |simulation, _, _| assert_timestamp_is_right(simulation, &[0, -DAY_MICROS]));
    run_scenario(|simulation, _, _| {
        assert_timestamp_is_right(simulation, &[0, -DAY_MICROS, -DAY_MICROS]);
    });
    run_scenario(|simulation, _, _| {
        assert_timestamp_is_right(simulation, &[0, -DAY_MICROS, DAY_MICROS]);
    });
}

/// The samples are those of one right clock and two fast ones, so only the boot clock can decide.
#[test]
fn one_slow_clock_that_is_ahead_of_the_log_moves_no_timestamp_of_a_bare_majority() {
    run_scenario(|simulation, _, _| assert_timestamp_is_right(simulation, &[0, 0, -8_000_000]));
    run_scenario(|simulation, _, _| {
        assert_timestamp_is_right(simulation, &[0, 8_000_000, 8_000_000])
    });
}

#[test]
fn expiry_ignores_one_slow_clock_among_three_running_voters_of_five() {
    run_scenario(|simulation, _, _| {
        (0..5).for_each(|index| simulation.kill_process(index));
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.run_for_millis(10_000);
        simulation.hosts[2].clock.set_error(0.0, -8_000_000);
        simulation.start_hosts(&[0, 1, 2]);
        simulation.time_recovery();
        let expected = simulation.hosts[0].clock.get_wall_time_micros();
        for index in 0..3 {
            assert!(simulation.get_node(index).get_cluster_time().abs_diff(expected) < 1_000_000);
        }
    });
}

/// The election succeeds over links whose round trip is too long for a clock sample.
#[test]
fn key_change_waits_until_a_leader_with_a_fast_clock_has_sampled_a_majority() {
    run_cluster(3, |simulation, _, _| {
        (0..3).for_each(|index| simulation.kill_process(index));
        simulation.checker.lock().has_wall_clock_errors = true;
        for host in &mut simulation.hosts {
            host.config.write_timeout = Duration::from_secs(30);
            let raft = &mut host.config.raft;
            raft.heartbeat_interval = Duration::from_millis(1500);
            raft.leader_lease = Duration::from_secs(4);
            raft.election_timeout = Duration::from_secs(8);
        }
        let links = (0..3).flat_map(|source| (1..3).map(move |step| (source, (source + step) % 3)));
        simulation.router.lock().link_delays =
            links.map(|link| (link, Duration::from_millis(550))).collect();
        simulation.start_hosts(&[0, 1, 2]);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        let leader = simulation.find_leader().expect("the wait has found a leader");
        simulation.hosts[leader].clock.set_error(0.0, DAY_MICROS);
        let change = ApiKeyChange::Create(ApiKey { uid: "key".into(), ..ApiKey::default() }.into());
        simulation.hosts[leader]
            .spawn_operation(|node| async move { node.update_api_key(change, None).await });
        simulation.run_for_millis(10_000);
        simulation.router.lock().link_delays.clear();

        let get_creation_time = |simulation: &Simulation| {
            let node = simulation.get_node(leader);
            node.read_state(|state| state.get_api_key("key").map(|key| key.created_at))
        };
        simulation.wait_until(|simulation| get_creation_time(simulation).is_some());
        let created_at = get_creation_time(simulation).expect("the wait has found the key");
        let expected = simulation.hosts[(leader + 1) % 3].clock.get_wall_time_micros();
        assert!(created_at.abs_diff(expected) < 2_000_000, "{created_at}, expected {expected}");
    });
}

/// Restarts a bare majority. For 30 s, the hosts at `leader_offsets` from the leader then have the
/// rate error `drift`, and their wall clocks move by `step_micros` every 1.5 s. Returns another host.
fn run_gradual_error(
    simulation: &mut Simulation,
    leader_offsets: &[usize],
    drift: f64,
    step_micros: i64,
) -> usize {
    let running_count = simulation.hosts.len() / 2 + 1;
    assert_timestamp_is_right(simulation, &vec![0; running_count]);
    let leader = simulation.find_leader().expect("a task has just finished");
    let faulty =
        Vec::from_iter(leader_offsets.iter().map(|offset| (leader + offset) % running_count));
    for step in 1..=20 {
        for &index in &faulty {
            simulation.hosts[index].clock.set_error(drift, step * step_micros);
        }
        simulation.run_for_millis(1500);
    }
    (0..running_count).find(|index| !faulty.contains(index)).unwrap()
}

fn assert_gradual_error_is_ignored(
    simulation: &mut Simulation,
    leader_offsets: &[usize],
    drift: f64,
    step_micros: i64,
) {
    let reference = run_gradual_error(simulation, leader_offsets, drift, step_micros);
    assert_timestamp_matches_host(simulation, reference);
}

#[test]
fn one_gradually_slow_clock_among_three_running_voters_of_five_moves_no_timestamp() {
    run_scenario(|simulation, _, _| {
        assert_gradual_error_is_ignored(simulation, &[1], 0.0, -1_000_000)
    });
    run_scenario(|simulation, _, _| {
        assert_gradual_error_is_ignored(simulation, &[0], 0.0, -1_000_000)
    });
    run_scenario(|simulation, _, _| assert_gradual_error_is_ignored(simulation, &[1], -0.09, 0));
    run_scenario(|simulation, _, _| assert_gradual_error_is_ignored(simulation, &[0], -0.09, 0));
}

#[test]
fn two_clocks_with_small_forward_steps_move_no_timestamp_of_a_bare_majority() {
    run_scenario(|simulation, _, _| {
        assert_gradual_error_is_ignored(simulation, &[1, 2], 0.0, 700_000)
    });
    run_scenario(|simulation, _, _| {
        assert_gradual_error_is_ignored(simulation, &[0, 1], 0.0, 700_000)
    });
}

/// Timestamps follow the wrong rate, stay between the running clocks, and are right again once the
/// other voters answer and the true time has passed them.
fn assert_rate_error_ends_with_other_voters(
    simulation: &mut Simulation,
    leader_offsets: &[usize],
    drift: f64,
) {
    let reference = run_gradual_error(simulation, leader_offsets, drift, 0);
    let (host_count, running_count) = (simulation.hosts.len(), simulation.hosts.len() / 2 + 1);
    let read_clocks = |simulation: &Simulation| {
        let hosts = &simulation.hosts[..running_count];
        Vec::from_iter(hosts.iter().map(|host| host.clock.get_wall_time_micros()))
    };
    let min_time = read_clocks(simulation).into_iter().min().unwrap();
    simulation.time_recovery();
    let max_time = read_clocks(simulation).into_iter().max().unwrap();
    let timestamp = simulation.get_node(reference).read_state(|state| state.last_timestamp());
    assert!((min_time - 200_000..max_time).contains(&timestamp), "{timestamp}, from {min_time}");
    simulation.start_hosts(&Vec::from_iter(running_count..host_count));
    simulation.run_for_millis(15_000);
    assert_timestamp_matches_host(simulation, reference);
}

/// Every node has the same readings as when the third clock has a low rate.
#[test]
fn two_clocks_with_a_high_rate_move_timestamps_only_until_the_other_voters_answer() {
    run_scenario(|it, _, _| assert_rate_error_ends_with_other_voters(it, &[1, 2], 0.09));
}

/// Both nodes have the same readings as when the other clock has a high rate.
#[test]
fn clock_with_a_low_rate_moves_timestamps_only_until_the_third_voter_answers() {
    run_cluster(3, |it, _, _| assert_rate_error_ends_with_other_voters(it, &[1], -0.09));
}

#[test]
fn clock_with_small_steps_among_two_running_voters_of_three_moves_no_timestamp() {
    run_cluster(3, |it, _, _| assert_gradual_error_is_ignored(it, &[1], 0.0, -1_000_000));
    run_cluster(3, |it, _, _| assert_gradual_error_is_ignored(it, &[0], 0.0, -400_000));
    run_cluster(3, |it, _, _| assert_gradual_error_is_ignored(it, &[1], 0.0, 700_000));
}

#[test]
fn clock_with_a_high_rate_among_two_running_voters_of_three_moves_no_timestamp() {
    run_cluster(3, |it, _, _| assert_gradual_error_is_ignored(it, &[0], 0.09, 0));
    run_cluster(3, |it, _, _| assert_gradual_error_is_ignored(it, &[1], 0.09, 0));
}

/// Of two running voters, one loses 1 s at each of 12 restarts. Returns its index and the other's.
fn step_clock_across_restarts(simulation: &mut Simulation) -> (usize, usize) {
    assert_timestamp_is_right(simulation, &[0, 0]);
    let reference = simulation.find_leader().expect("a task has just finished");
    let faulty = 1 - reference;
    for step in 1..=12 {
        simulation.kill_process(faulty);
        simulation.hosts[faulty].clock.set_error(0.0, step * -1_000_000);
        simulation.start_hosts(&[faulty]);
        simulation.run_for_millis(2500);
    }
    (faulty, reference)
}

#[test]
fn clock_with_steps_across_restarts_among_two_running_voters_moves_no_timestamp() {
    run_cluster(3, |simulation, _, _| {
        let (_, reference) = step_clock_across_restarts(simulation);
        assert_timestamp_matches_host(simulation, reference);
    });
}

#[test]
fn fast_clock_with_restarts_beside_a_slightly_slow_one_moves_no_timestamp() {
    run_cluster(3, |simulation, reference, followers| {
        let faulty = followers[0];
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts[reference].clock.set_error(0.0, -150_000);
        simulation.run_for_millis(5000);
        simulation.kill_process(followers[1]);
        for offset_millis in [150, 400, 900, 1800, 2800] {
            simulation.kill_process(faulty);
            simulation.hosts[faulty].clock.set_error(0.0, offset_millis * 1000);
            simulation.start_hosts(&[faulty]);
            simulation.run_for_millis(500);
        }
        simulation.run_for_millis(3000);
        simulation.hosts[faulty].clock.set_error(0.0, DAY_MICROS);
        simulation.run_for_millis(3000);
        simulation.change_leader(reference, faulty);
        assert_timestamp_matches_host(simulation, reference);
    });
}

fn assert_steps_across_joint_restarts_are_ignored(simulation: &mut Simulation, step_micros: i64) {
    assert_timestamp_is_right(simulation, &[0, 0]);
    for step in 1..=12 {
        (0..2).for_each(|index| simulation.kill_process(index));
        simulation.hosts[1].clock.set_error(0.0, step * step_micros);
        simulation.start_hosts(&[0, 1]);
        simulation.run_for_millis(2500);
    }
    simulation.run_for_millis(15_000);
    assert_timestamp_matches_host(simulation, 0);
}

#[test]
fn clock_with_steps_across_restarts_of_both_running_voters_moves_no_timestamp() {
    run_cluster(3, |it, _, _| assert_steps_across_joint_restarts_are_ignored(it, -1_000_000));
    run_cluster(3, |it, _, _| assert_steps_across_joint_restarts_are_ignored(it, 1_000_000));
}

#[test]
fn clock_with_steps_across_restarts_moves_no_timestamp_once_its_voter_leads() {
    run_cluster(3, |simulation, _, _| {
        let (faulty, reference) = step_clock_across_restarts(simulation);
        for _ in 0..20 {
            if simulation.find_leader() != Some(faulty) {
                simulation.kill_process(reference);
                simulation.run_for_millis(3000);
                simulation.start_hosts(&[reference]);
                simulation.wait_until(|simulation| simulation.find_leader().is_some());
            }
        }
        assert_eq!(simulation.find_leader(), Some(faulty));
        simulation.run_for_millis(15_000);
        assert_timestamp_matches_host(simulation, reference);
    });
}
