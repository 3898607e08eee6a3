//! When followers campaign, and how many terms an election takes.

use std::time::Duration;

use lockstep_cluster::consensus::Role;

use super::{list_links, run_scenario};
use crate::simulation::Simulation;

const LEADER_LEASE: Duration = Duration::from_millis(250);
const ELECTION_TIMEOUT: Duration = Duration::from_millis(650);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// Covers a probe, a pre-vote and a vote with their fsyncs.
const CAMPAIGN_DURATION: Duration = Duration::from_millis(300);

/// Returns the time until one of `followers` leads, and the number of terms that this took.
fn time_election(simulation: &mut Simulation, followers: &[usize]) -> (Duration, u64) {
    let find_term = |simulation: &Simulation| {
        let mut views = followers.iter().map(|i| simulation.get_node(*i).consensus().get_view());
        views.find_map(|view| view.get_leading_term())
    };
    let previous_term = simulation.get_status(followers[0]).term;
    let duration = simulation.wait_until(|simulation| find_term(simulation).is_some());
    (duration, find_term(simulation).expect("a follower leads") - previous_term)
}

#[test]
fn dead_leader_is_replaced_after_its_lease() {
    run_scenario(|simulation, leader, followers| {
        simulation.kill_process(leader);
        let (duration, term_count) = time_election(simulation, followers);
        let expected = LEADER_LEASE - HEARTBEAT_INTERVAL..LEADER_LEASE + CAMPAIGN_DURATION;
        assert!(
            expected.contains(&duration) && term_count == 1,
            "{duration:?}, {term_count} terms"
        );
    });
}

#[test]
fn silent_leader_is_replaced_after_the_election_timeout() {
    run_scenario(|simulation, leader, followers| {
        simulation.pause_host(leader, 5000);
        let (duration, term_count) = time_election(simulation, followers);
        let expected = ELECTION_TIMEOUT - HEARTBEAT_INTERVAL..ELECTION_TIMEOUT + CAMPAIGN_DURATION;
        assert!(
            expected.contains(&duration) && term_count == 1,
            "{duration:?}, {term_count} terms"
        );
    });
}

#[test]
fn leader_that_pauses_for_less_than_the_election_timeout_keeps_its_term() {
    run_scenario(|simulation, leader, followers| {
        let term = simulation.get_status(leader).term;
        simulation.pause_host(leader, 450);
        simulation.run_for_millis(2000);
        assert!(followers.iter().all(|index| simulation.get_status(*index).term == term));
    });
}

/// A round trip exceeds the first delay between two campaigns, so only the backoff ends them.
#[test]
fn voters_on_slow_links_elect_a_leader() {
    run_scenario(|simulation, leader, followers| {
        let links = followers.iter().flat_map(|index| list_links(*index));
        simulation.router.lock().link_delays.extend(links.map(|link| (link, LEADER_LEASE)));
        simulation.kill_process(leader);
        let (duration, _) = time_election(simulation, followers);
        assert!(duration < Duration::from_secs(20), "the election took {duration:?}");
    });
}

/// The only voter with a link to every member stalls whenever it syncs its own vote.
#[test]
fn failed_handover_is_not_repeated_at_once() {
    run_scenario(|simulation, _, followers| {
        let (isolated, slow) = (followers[0], followers[1]);
        let links = list_links(isolated).filter(|link| link.0 != slow && link.1 != slow);
        simulation.router.lock().blocked_links.extend(links);
        *simulation.get_process(slow).executor.max_job_millis.lock() = 200;
        let (mut handover_count, mut was_candidate) = (0, false);
        simulation.run_steps(Duration::from_secs(30), |simulation| {
            let is_candidate =
                simulation.get_node(slow).consensus().get_view().role == Role::Candidate;
            if is_candidate && !was_candidate {
                simulation.pause_host(slow, 2000);
                handover_count += 1;
            }
            was_candidate = is_candidate;
        });
        assert!((1..=3).contains(&handover_count), "3 voters began {handover_count} handovers");
    });
}

/// Two voters have more links than the leader, which reaches a majority only with both of them.
#[test]
fn handover_skips_a_successor_that_cannot_write() {
    run_scenario(|simulation, leader, followers| {
        let get_node_id = |index: &usize| simulation.get_status(*index).id;
        let preferred = followers[2..].iter().copied().max_by_key(get_node_id).unwrap();
        simulation.hosts[preferred].disk.set_sync_failure(true);
        simulation.time_completion(leader);
        simulation.wait_until(|s| s.get_status(preferred).storage_error.is_some());
        let links = followers[..2].iter().map(|index| (*index, leader));
        simulation.router.lock().blocked_links.extend(links);
        simulation.run_for_millis(15_000);
        assert_ne!(simulation.find_leader(), Some(leader));
        simulation.time_completion(followers[0]);
    });
}
