//! Reboots, old images and empty disks. The checker fails a run that loses a committed entry.

use std::time::Duration;

use lockstep_tasks::Command;

use super::{HOST_COUNT, SMALL_BODY_BYTES, list_links, run_configured_cluster};
use crate::config::format_host_name;
use crate::environment::DiskImage;
use crate::faults::FaultInjector;
use crate::simulation::Simulation;

const UNVERIFIED_QUORUM_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than `UNVERIFIED_QUORUM_TIMEOUT`.
pub(super) const LONG_WAIT: Duration = Duration::from_secs(15);

type Scenario = fn(&mut Simulation, usize, &[usize]);

/// Runs `scenario` under `--unverified-quorum-timeout-ms`, also on the hosts that it adds.
fn run_with_quorum_timeout(host_count: usize, scenario: Scenario) {
    let timeout = Some(UNVERIFIED_QUORUM_TIMEOUT);
    run_configured_cluster(
        host_count,
        move |config| config.raft.unverified_quorum_timeout = timeout,
        scenario,
    );
}

/// Runs `scenario` with and without `--unverified-quorum-timeout-ms`.
pub(super) fn run_cluster(host_count: usize, scenario: Scenario) {
    super::run_cluster(host_count, scenario);
    run_with_quorum_timeout(host_count, scenario);
}

fn run_scenario(scenario: Scenario) {
    run_cluster(HOST_COUNT, scenario);
}

impl Simulation {
    /// Cuts the power of all hosts and starts only `survivors`, which must then wait.
    fn lose_host_in_power_loss(&mut self, lost: usize, survivors: &[usize]) {
        self.wait_for_truncation();
        (0..self.hosts.len()).for_each(|index| self.crash_host(index));
        self.hosts[lost].resume_at = Duration::MAX;
        self.start_hosts(survivors);
        self.assert_no_leader(4 * LONG_WAIT);
        for &index in survivors {
            let status = self.get_waiting_status(index);
            let (replacement, trust) = status.split_once("trust-disk").expect(&status);
            assert!(replacement.contains(&format!("`n{lost}`")), "{status}");
            assert!(replacement.contains("empty data directory"), "{status}");
            assert!(survivors.iter().all(|i| trust.contains(&format!("`n{i}`"))), "{status}");
            let answer = self.search(index).expect("a waiting node answers searches");
            assert_eq!((answer.is_stale, answer.task_count), (true, 1));
        }
    }

    fn trust_disk(&mut self, index: usize) {
        self.call_node(index, async |node| node.consensus().trust_disk().await).unwrap();
    }
}

#[test]
fn old_image_elects_no_leader_with_voters_that_missed_a_task() {
    run_scenario(|simulation, leader, followers| {
        simulation.hide_task(leader, &followers[1..2], &followers[2..]);
        simulation.start_hosts(&followers[1..]);
        simulation.assert_no_leader(LONG_WAIT);
        let status = simulation.get_waiting_status(followers[2]);
        let names_host = |index: &usize| status.contains(&format!("`n{index}`"));
        assert!([leader, followers[0], followers[1]].iter().all(names_host), "{status}");
        assert!(status.contains("trust-disk") && !names_host(&followers[2]), "{status}");
        simulation.start_hosts(&[leader]);
        simulation.time_recovery();
    });
}

/// Seed 4896 of an earlier protocol, in which two rolled-back voters vouched for each other.
#[test]
fn two_old_images_are_no_quorum_while_the_intact_voter_is_briefly_down() {
    run_scenario(|simulation, leader, followers| {
        simulation.hide_task(leader, &followers[..2], &followers[2..]);
        simulation.start_hosts(followers);
        simulation.assert_no_leader(Duration::from_secs(9));
        simulation.start_hosts(&[leader]);
        simulation.time_recovery();
    });
}

/// The four see what they see in the next scenario.
#[test]
fn two_old_images_are_no_quorum_while_the_intact_voter_stays_down() {
    super::run_scenario(|simulation, leader, followers| {
        simulation.hide_task(leader, &followers[..2], &followers[2..]);
        simulation.hosts[leader].resume_at = Duration::MAX;
        simulation.start_hosts(followers);
        simulation.assert_no_leader(8 * LONG_WAIT);
        simulation.start_hosts(&[leader]);
        simulation.time_recovery();
    });
}

#[test]
fn two_rebooted_voters_resume_with_two_lagging_ones_while_the_fifth_stays_down() {
    run_with_quorum_timeout(HOST_COUNT, |simulation, leader, followers| {
        followers[2..].iter().for_each(|index| simulation.kill_process(*index));
        [leader, followers[0], followers[1]].iter().for_each(|i| simulation.crash_host(*i));
        simulation.start_hosts(followers);
        assert!(simulation.time_recovery() < LONG_WAIT);
    });
}

#[test]
fn marker_reveals_an_old_image_and_trust_is_refused() {
    run_scenario(|simulation, leader, followers| {
        let image = simulation.save_image(followers[1]);
        followers[2..].iter().for_each(|index| simulation.kill_process(*index));
        simulation.time_completion(leader);
        simulation.kill_all_processes();
        simulation.replace_disk(followers[1], image);
        simulation.start_hosts(&followers[1..]);
        assert!(!simulation.is_verified(followers[1]) && simulation.is_verified(followers[2]));
        let result = simulation
            .call_node(followers[1], |node| async move { node.consensus().trust_disk().await });
        assert!(result.unwrap_err().message.contains("would lose tasks"));
        simulation.assert_no_leader(LONG_WAIT);
    });
}

#[test]
fn restarted_process_completes_a_bare_majority_within_five_seconds() {
    run_scenario(|simulation, leader, followers| {
        followers[..2].iter().for_each(|index| simulation.crash_host(*index));
        simulation.time_completion(leader);
        simulation.wait_until(|simulation| {
            simulation.get_status(leader).quorum.is_one_reboot_from_outage
        });
        simulation.kill_process(leader);
        simulation.start_hosts(&[leader]);
        let duration = simulation.time_recovery();
        assert!(duration < Duration::from_secs(5), "writes resumed after {duration:?}");
    });
}

#[test]
fn rebooted_member_of_a_bare_majority_waits_for_an_operator() {
    run_scenario(|simulation, leader, followers| {
        let status = simulation.get_status(leader).quorum;
        assert!(!status.is_one_reboot_from_outage);
        followers[..3].iter().for_each(|index| simulation.crash_host(*index));
        // Acknowledgements that were sent before the crashes may still commit an entry.
        simulation.run_for_millis(50);
        let committed_index = simulation.checker.lock().get_committed_index();
        simulation.start_hosts(&followers[2..3]);
        let barrier = simulation.call_node(leader, |node| async move {
            let term = node.consensus().get_view().term;
            node.consensus().confirm_leadership(term).await
        });
        assert!(barrier.is_err(), "an unverified bare majority confirmed the leader");
        simulation.wait_until(|simulation| simulation.find_leader().is_none());
        simulation.assert_no_leader(LONG_WAIT);
        assert_eq!(simulation.checker.lock().get_committed_index(), committed_index);
        simulation.trust_disk(followers[2]);
        simulation.time_recovery();
    });
}

#[test]
fn survivors_of_a_power_loss_wait_for_an_empty_replacement() {
    super::run_scenario(|simulation, leader, followers| {
        simulation.lose_host_in_power_loss(leader, followers);
        simulation.replace_disk(leader, DiskImage::default());
        simulation.start_hosts(&[leader]);
        let duration = simulation.time_recovery();
        assert!(duration < Duration::from_secs(8), "writes resumed after {duration:?}");
        simulation.wait_for_voters(&Vec::from_iter(0..HOST_COUNT));
    });
}

#[test]
fn empty_replacement_at_another_address_ends_the_wait() {
    for host_count in [3, HOST_COUNT] {
        super::run_cluster(host_count, |simulation, leader, followers| {
            simulation.lose_host_in_power_loss(leader, followers);
            let replacement = simulation.start_namesake(leader, followers[0], DiskImage::default());
            let duration = simulation.time_recovery();
            assert!(duration < Duration::from_secs(8), "writes resumed after {duration:?}");
            simulation.wait_for_voters(&[followers, &[replacement]].concat());
        });
    }
}

#[test]
fn survivors_of_a_power_loss_resume_once_at_most_one_is_untrusted() {
    super::run_scenario(|simulation, leader, followers| {
        simulation.lose_host_in_power_loss(leader, followers);
        followers[..2].iter().for_each(|index| simulation.trust_disk(*index));
        simulation.assert_no_leader(LONG_WAIT);
        simulation.trust_disk(followers[2]);
        let duration = simulation.time_recovery();
        assert!(duration < Duration::from_secs(8), "writes resumed after {duration:?}");
        simulation.wait_until(|simulation| simulation.is_verified(followers[3]));
    });
}

#[test]
fn all_voters_resume_at_once_after_a_power_loss() {
    for host_count in 1..=HOST_COUNT {
        super::run_cluster(host_count, |simulation, _leader, _followers| {
            let all = Vec::from_iter(0..simulation.hosts.len());
            all.iter().for_each(|index| simulation.crash_host(*index));
            simulation.start_hosts(&all);
            let duration = simulation.time_recovery();
            assert!(duration < Duration::from_secs(5), "writes resumed after {duration:?}");
        });
    }
}

#[test]
fn five_voters_resume_at_once_after_a_power_loss_and_four_after_the_quorum_timeout() {
    run_with_quorum_timeout(HOST_COUNT, |simulation, _leader, followers| {
        let all = Vec::from_iter(0..HOST_COUNT);
        all.iter().for_each(|index| simulation.crash_host(*index));
        simulation.start_hosts(&all);
        let duration = simulation.time_recovery();
        assert!(duration < Duration::from_secs(5), "five voters resumed after {duration:?}");
        simulation.wait_for_voters(&all);

        all.iter().for_each(|index| simulation.crash_host(*index));
        simulation.start_hosts(followers);
        simulation.assert_no_leader(Duration::from_millis(9500));
        let duration = simulation.time_recovery();
        assert!(duration < Duration::from_secs(6), "four voters resumed after {duration:?}");
    });
}

#[test]
fn empty_machines_answer_for_their_former_ids_after_a_power_loss() {
    run_scenario(|simulation, leader, followers| {
        let all = Vec::from_iter(0..HOST_COUNT);
        all.iter().for_each(|index| simulation.crash_host(*index));
        for index in [leader, followers[0]] {
            simulation.replace_disk(index, DiskImage::default());
        }
        simulation.start_hosts(&all);
        let duration = simulation.time_recovery();
        assert!(duration < Duration::from_secs(8), "writes resumed after {duration:?}");
        simulation.wait_for_voters(&all);
    });
}

#[test]
fn empty_node_votes_only_once_it_is_fresh() {
    run_scenario(|simulation, leader, followers| {
        let index = followers[0];
        simulation.restore_image(index, DiskImage::default());
        simulation.start_hosts(&[index]);
        simulation.get_process(index).engine.set_batches_stalled(true);
        simulation.time_completion(leader);
        simulation.run_steps(Duration::from_secs(3), |simulation| {
            let view = simulation.get_node(index).consensus().get_view();
            assert!(!view.is_voter(view.node_id));
        });
        simulation.kill_process(index);
        simulation.start_hosts(&[index]);
        simulation.wait_for_voters(&Vec::from_iter(0..HOST_COUNT));
    });
}

/// The leader holds the acknowledgement of a voter that is then rolled back. That voter must not
/// elect a leader with the two that lack the entry, while the leader commits it with a fifth.
#[test]
fn acknowledgement_that_outlives_its_disk_loses_no_entry() {
    run_scenario(|simulation, leader, followers| {
        let image = simulation.save_image(followers[0]);
        let slow_link = ((leader, followers[1]), Duration::from_millis(400));
        simulation.router.lock().link_delays.extend([slow_link]);
        let cut_links =
            followers[2..].iter().flat_map(|index| [(leader, *index), (*index, leader)]);
        simulation.router.lock().blocked_links.extend(cut_links);
        let task_uid = simulation.send_write(leader, SMALL_BODY_BYTES);
        simulation.wait_until(|simulation| {
            let status = simulation.get_node(followers[0]).consensus().get_log_status();
            status.last_index > Some(simulation.checker.lock().get_committed_index())
                || simulation.checker.lock().get_task_count() > task_uid
        });
        simulation.run_steps(Duration::from_millis(50), |_| {});
        simulation.restore_image(followers[0], image);
        let isolated = [leader, followers[1]].into_iter().flat_map(list_links);
        let is_inner = |link: &(usize, usize)| {
            [link.0, link.1].iter().all(|i| [leader, followers[1]].contains(i))
        };
        simulation.router.lock().blocked_links.extend(isolated.filter(|link| !is_inner(link)));
        simulation.start_hosts(&followers[..1]);
        simulation.wait_until(|simulation| simulation.find_leader().is_none());
        simulation.assert_no_leader(LONG_WAIT);
    });
}

/// Seed 10665 of an earlier protocol: two of three new voters were only half of the four old ones.
#[test]
fn voter_change_needs_a_majority_of_the_old_voters() {
    run_cluster(4, |simulation, leader, followers| {
        let name = format_host_name(followers[0]);
        simulation.hosts[leader]
            .spawn_operation(|node| async move { node.remove_member(&name).await });
        let get_voter_sets = |simulation: &Simulation| {
            simulation.get_node(leader).consensus().get_view().voter_sets.clone()
        };
        let original_sets = get_voter_sets(simulation);
        simulation.wait_until(|simulation| get_voter_sets(simulation) != original_sets);
        assert_eq!(get_voter_sets(simulation).first(), original_sets.first());
    });
}

/// Seed 708 of an earlier protocol: an image that predates the promotion of the other voters.
#[test]
fn old_image_of_the_only_voter_waits_for_its_learners() {
    run_cluster(1, |simulation, _leader, _followers| {
        (0..2).for_each(|_| simulation.add_joining_host());
        // Growth is refused until the founder uses `--join`.
        simulation.wait_until(|simulation| {
            simulation.get_node(0).consensus().get_view().members.len() == 3
        });
        simulation.time_completion(0);
        let image = simulation.save_image(0);
        simulation.hosts[0].config.join_addresses = vec![format_host_name(1)];
        simulation.kill_process(0);
        simulation.start_hosts(&[0]);
        simulation.wait_for_voters(&[0, 1, 2]);
        simulation.time_recovery();

        (1..3).for_each(|index| simulation.kill_process(index));
        simulation.restore_image(0, image);
        simulation.start_hosts(&[0]);
        simulation.assert_no_leader(LONG_WAIT);
        simulation.start_hosts(&[1, 2]);
        simulation.wait_for_voters(&[0, 1, 2]);
    });
}

/// The follower counts for none of the entries that openraft probes it with, since they predate it.
#[test]
fn rebooted_follower_commits_a_long_tail_without_an_election() {
    run_cluster(2, |simulation, leader, followers| {
        let term = simulation.get_status(leader).term;
        simulation.crash_host(followers[0]);
        for _ in 0..30 {
            simulation.hosts[leader].spawn_operation(|node| async move {
                node.consensus()
                    .propose(term, Command::CloseWrites { request_ids: Vec::new() })
                    .await
            });
        }
        simulation.run_steps(Duration::from_millis(20), |_| {});
        simulation.start_hosts(followers);
        let duration = simulation.wait_until(|simulation| simulation.is_verified(followers[0]));
        assert!(duration < Duration::from_secs(1), "the verification took {duration:?}");
        assert_eq!(simulation.get_status(leader).term, term);
    });
}

/// Seed 6858, in which the fault model counted this host as recovered and damaged two more disks.
#[test]
fn corrupt_task_store_of_a_running_node_counts_as_a_damaged_disk() {
    run_scenario(|simulation, leader, followers| {
        let mut faults = FaultInjector::new(&simulation.random);
        simulation.wait_for_truncation();
        let host = &mut simulation.hosts[followers[0]];
        host.flip_bit("/data/tasks/state.redb", &simulation.random).unwrap();
        host.damaged_at_index = Some(simulation.checker.lock().get_committed_index());
        host.was_damaged = true;
        simulation.time_completion(leader);
        simulation.run_for_millis(500);
        faults.update_damage_records(simulation);
        assert!(simulation.hosts[followers[0]].damaged_at_index.is_some());

        // With one more lost disk the damage is still a minority.
        (0..HOST_COUNT).for_each(|index| simulation.crash_host(index));
        simulation.replace_disk(followers[1], DiskImage::default());
        let indexes = Vec::from_iter(0..HOST_COUNT);
        simulation.start_hosts(&indexes);
        simulation.wait_for_voters(&indexes);
        simulation.time_recovery();
    });
}

#[test]
fn corrupt_store_counts_as_repaired_after_one_scrub() {
    run_scenario(|simulation, leader, followers| {
        let mut faults = FaultInjector::new(&simulation.random);
        simulation.wait_for_truncation();
        let host = &mut simulation.hosts[followers[0]];
        for path in ["/data/tasks/state.redb", "/data/raft/log.redb"] {
            host.flip_bit(path, &simulation.random).unwrap();
        }
        faults.update_damage_records(simulation);
        assert!(simulation.hosts[followers[0]].damaged_at_index.is_some());
        assert_eq!(simulation.count_failed_members(leader), 0);
        simulation.time_completion(leader);
        simulation.run_for_millis(500);
        faults.update_damage_records(simulation);
        assert_eq!(simulation.hosts[followers[0]].damaged_at_index, None);

        let indexes = Vec::from_iter(0..HOST_COUNT);
        indexes.iter().for_each(|index| simulation.crash_host(*index));
        followers[2..]
            .iter()
            .for_each(|index| simulation.replace_disk(*index, DiskImage::default()));
        simulation.start_hosts(&indexes);
        simulation.wait_for_voters(&indexes);
    });
}
