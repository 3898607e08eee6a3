//! Processes that must not count as a member: old images, leftover copies, removed nodes and
//! wiped founders.

use std::time::Duration;

use lockstep_types::{ApiError, NodeId};

use super::disk_trust::{LONG_WAIT, run_cluster};
use crate::config::{create_peers, format_host_name};
use crate::environment::DiskImage;
use crate::simulation::Simulation;

impl Simulation {
    fn get_node_id(&self, index: usize) -> NodeId {
        self.get_node(index).consensus().get_view().node_id
    }

    pub(super) fn restart_process(&mut self, index: usize) {
        self.kill_process(index);
        self.start_hosts(&[index]);
    }

    pub(super) fn remove_host(&mut self, caller: usize, index: usize) -> Result<(), ApiError> {
        let name = format_host_name(index);
        self.call_node(caller, |node| async move { node.remove_member(&name).await })
    }

    /// Starts a new host with the name of the host `original` and the disk `image`.
    pub(super) fn start_namesake(
        &mut self,
        original: usize,
        join_index: usize,
        image: DiskImage,
    ) -> usize {
        let (index, name) = (self.hosts.len(), self.hosts[original].config.name.clone());
        self.add_joining_host();
        let config = &mut self.hosts[index].config;
        (config.name, config.peers) = (name.clone(), [(name, format_host_name(index))].into());
        config.join_addresses = vec![format_host_name(join_index)];
        self.replace_disk(index, image);
        // The checker looks for a member's files on the host that has its name.
        self.hosts[original].was_damaged = true;
        self.start_hosts(&[index]);
        index
    }

    /// Stops the host `index` and copies its disk to a new host, which it returns once that votes.
    fn move_voter(&mut self, index: usize, others: [usize; 2]) -> usize {
        self.kill_process(index);
        let moved = self.start_namesake(index, others[0], self.save_image(index));
        self.wait_for_voters(&[others[0], others[1], moved]);
        self.run_for_millis(1000);
        moved
    }

    /// Moves the disk of `index` to a new host, which crashes once `leader` has logged the move.
    /// Returns that host, whose log lacks the move.
    fn interrupt_move(&mut self, index: usize, leader: usize) -> usize {
        let node_id = self.get_node_id(index);
        self.kill_process(index);
        self.time_recovery();
        let moved = self.start_namesake(index, leader, self.save_image(index));
        self.wait_until(|simulation| {
            let view = simulation.get_node(leader).consensus().get_view();
            view.members[&node_id].address == format_host_name(moved)
        });
        self.kill_process(moved);
        self.time_recovery();
        moved
    }

    pub(super) fn wait_for_blocker(&mut self, index: usize, expected: &str) {
        self.wait_until(|simulation| {
            let blocker = simulation.get_status(index).membership_blocker;
            blocker.is_some_and(|blocker| blocker.contains(expected))
        });
    }

    fn assert_voter_survives_restart(&mut self, index: usize, others: [usize; 2]) {
        let expected_id = self.get_node_id(index);
        self.kill_process(index);
        self.run_for_millis(5000);
        self.start_hosts(&[index]);
        self.run_for_millis(3000);
        let view = self.get_node(others[0]).consensus().get_view();
        assert!(view.is_voter(expected_id), "the restarted voter was evicted");
        self.wait_for_voters(&[others[0], others[1], index]);
    }

    /// Grows three founders to five voters.
    fn add_two_voters(&mut self) {
        (0..2).for_each(|_| self.add_joining_host());
        self.wait_for_voters(&[0, 1, 2, 3, 4]);
    }
}

fn assert_image_from_before_growth_waits(simulation: &mut Simulation, uses_join: bool) {
    let image = simulation.save_image(0);
    (0..2).for_each(|_| simulation.add_joining_host());
    match uses_join {
        true => simulation.hosts[0].config.join_addresses = vec![format_host_name(1)],
        false => simulation.hosts[0].config.peers = create_peers(0..3),
    }
    simulation.restart_process(0);
    simulation.wait_for_voters(&[0, 1, 2]);
    simulation.time_recovery();

    (1..3).for_each(|index| simulation.kill_process(index));
    simulation.restore_image(0, image);
    simulation.start_hosts(&[0]);
    simulation.assert_no_leader(LONG_WAIT);
    let status = simulation.get_waiting_status(0);
    assert!(status.contains("`n1`") && status.contains("trust-disk"), "{status}");
    simulation.start_hosts(&[1, 2]);
    simulation.wait_for_voters(&[0, 1, 2]);
    simulation.time_recovery();
}

#[test]
fn image_of_a_single_founder_waits_for_its_join_address() {
    run_cluster(1, |simulation, _, _| assert_image_from_before_growth_waits(simulation, true));
}

#[test]
fn image_of_a_single_founder_waits_for_its_listed_peers() {
    run_cluster(1, |simulation, _, _| assert_image_from_before_growth_waits(simulation, false));
}

/// Two images of five disks are a minority, and would elect a leader with a founder that has missed
/// the growth. The fifth voter therefore waits for that founder.
#[test]
fn two_images_from_before_growth_elect_no_leader_with_a_founder_that_missed_it() {
    run_cluster(3, |simulation, _, _| {
        let has_voters = |simulation: &Simulation, count| {
            let voter_sets = &simulation.get_node(0).consensus().get_view().voter_sets;
            matches!(&voter_sets[..], [voters] if voters.len() == count)
        };
        let images = [0, 1].map(|index| simulation.save_image(index));
        simulation.kill_process(2);
        simulation.add_joining_host();
        simulation.wait_until(|simulation| has_voters(simulation, 4));
        simulation.add_joining_host();
        simulation.run_steps(LONG_WAIT, |simulation| assert!(has_voters(simulation, 4)));
        simulation.wait_for_blocker(4, "start or remove `n2`");

        // The founder runs only until the leader has decided to promote the fifth voter.
        simulation.start_hosts(&[2]);
        simulation.wait_until(|simulation| {
            let leader = simulation.get_node(simulation.find_leader().unwrap());
            leader.read_state(|state| state.intended_voters().is_some())
                || has_voters(simulation, 5)
        });
        simulation.kill_process(2);
        simulation.wait_until(|simulation| has_voters(simulation, 5));
        simulation.time_recovery();
        (3..5).for_each(|index| simulation.kill_process(index));
        (0..).zip(images).for_each(|(index, image)| simulation.restore_image(index, image));
        simulation.start_hosts(&[0, 1, 2]);
        simulation.assert_no_leader(LONG_WAIT);
        simulation.start_hosts(&[3, 4]);
        simulation.wait_for_voters(&[0, 1, 2, 3, 4]);
    });
}

#[test]
fn growth_continues_once_a_dead_voter_is_removed() {
    run_cluster(3, |simulation, _, _| {
        for index in 0..2 {
            simulation.hosts[index].config.join_addresses = vec![format_host_name(1 - index)];
            simulation.restart_process(index);
        }
        simulation.time_recovery();
        simulation.kill_process(2);
        (0..2).for_each(|_| simulation.add_joining_host());
        simulation.run_for_millis(5000);
        simulation.call_node(0, async |node| node.remove_member("n2").await).unwrap();
        simulation.wait_for_voters(&[0, 1, 3, 4]);
    });
}

#[test]
fn copy_that_a_move_left_behind_completes_no_quorum() {
    run_cluster(3, |simulation, leader, followers| {
        let (lagging, old) = (followers[0], followers[1]);
        let moved = simulation.move_voter(old, [leader, lagging]);
        simulation.kill_process(lagging);
        simulation.time_recovery();
        [leader, moved].into_iter().for_each(|index| simulation.kill_process(index));
        simulation.start_hosts(&[lagging, old]);
        assert!(simulation.is_verified(old));
        simulation.assert_no_leader(LONG_WAIT);
        simulation.start_hosts(&[leader, moved]);
        simulation.wait_for_voters(&[leader, lagging, moved]);
    });
}

/// Stops `leader`, and starts the disk of `moved` on the host `original`, whose marker verifies it.
fn assert_returned_disk_votes(
    simulation: &mut Simulation,
    leader: usize,
    moved: usize,
    original: usize,
) {
    simulation.kill_process(leader);
    simulation.replace_disk(original, simulation.save_image(moved));
    simulation.start_hosts(&[original]);
    assert!(simulation.time_recovery() < LONG_WAIT);
}

#[test]
fn voter_whose_log_lacks_its_own_move_votes_at_a_third_address() {
    run_cluster(3, |simulation, leader, followers| {
        let moved = simulation.move_voter(followers[1], [leader, followers[0]]);
        let moved = simulation.interrupt_move(moved, leader);
        assert_returned_disk_votes(simulation, leader, moved, followers[1]);
    });
}

#[test]
fn voter_whose_log_lacks_its_own_move_votes_at_its_first_address() {
    run_cluster(3, |simulation, leader, followers| {
        let moved = simulation.interrupt_move(followers[1], leader);
        assert_returned_disk_votes(simulation, leader, moved, followers[1]);
    });
}

#[test]
fn voter_whose_log_lacks_its_own_move_keeps_its_id_under_a_leader() {
    run_cluster(3, |simulation, leader, followers| {
        let expected_id = simulation.get_node_id(followers[1]);
        let moved = simulation.interrupt_move(followers[1], leader);
        let moved = simulation.start_namesake(moved, leader, simulation.save_image(moved));
        simulation.run_for_millis(3000);
        simulation.wait_for_voters(&[leader, followers[0], moved]);
        assert_eq!(simulation.get_node_id(moved), expected_id);
    });
}

#[test]
fn copy_that_asks_for_its_own_move_does_not_pass_for_the_moved_voter() {
    run_cluster(3, |simulation, leader, followers| {
        let (lagging, old) = (followers[0], followers[1]);
        let previous_id = simulation.get_node_id(old);
        let moved = simulation.move_voter(old, [leader, lagging]);
        simulation.kill_process(moved);
        let copy = simulation.start_namesake(old, leader, simulation.save_image(old));
        simulation.run_for_millis(3000);
        simulation.wait_for_voters(&[leader, lagging, copy]);
        assert_ne!(simulation.get_node_id(copy), previous_id);
    });
}

#[test]
fn refused_copy_gives_up_its_id_and_never_evicts_the_moved_voter() {
    run_cluster(3, |simulation, leader, followers| {
        let (others, old) = ([leader, followers[0]], followers[1]);
        let moved = simulation.move_voter(old, others);
        simulation.start_hosts(&[old]);
        simulation.wait_for_blocker(old, "already running");
        simulation.run_for_millis(1000);
        assert_ne!(simulation.get_node_id(old), simulation.get_node_id(moved));
        simulation.restart_process(old);
        simulation.assert_voter_survives_restart(moved, others);
    });
}

#[test]
fn copy_that_a_move_left_behind_replaces_a_dead_voter_under_a_new_id() {
    run_cluster(3, |simulation, leader, followers| {
        let (others, old) = ([leader, followers[0]], followers[1]);
        let moved = simulation.move_voter(old, others);
        let previous_id = simulation.get_node_id(moved);
        simulation.kill_process(moved);
        simulation.start_hosts(&[old]);
        simulation.run_for_millis(3000);
        simulation.wait_for_voters(&[others[0], others[1], old]);
        assert_ne!(simulation.get_node_id(old), previous_id);
    });
}

#[test]
fn replaced_host_that_returns_never_evicts_its_successor() {
    run_cluster(3, |simulation, leader, followers| {
        let (others, old) = ([leader, followers[0]], followers[1]);
        simulation.run_for_millis(1000);
        simulation.kill_process(old);
        let successor = simulation.start_namesake(old, leader, DiskImage::default());
        simulation.wait_for_voters(&[others[0], others[1], successor]);
        simulation.start_hosts(&[old]);
        simulation.wait_for_blocker(old, "already running");
        simulation.assert_voter_survives_restart(successor, others);
    });
}

#[test]
fn removed_node_does_not_rejoin_while_its_successor_is_down() {
    run_cluster(3, |simulation, leader, followers| {
        let (others, removed) = ([leader, followers[0]], followers[1]);
        simulation.run_for_millis(1000);
        simulation.kill_process(removed);
        simulation.remove_host(leader, removed).unwrap();
        let successor = simulation.start_namesake(removed, leader, DiskImage::default());
        simulation.wait_for_voters(&[others[0], others[1], successor]);
        simulation.kill_process(successor);
        simulation.start_hosts(&[removed]);
        simulation.wait_for_blocker(removed, "was removed");
        simulation.start_hosts(&[successor]);
        simulation.assert_voter_survives_restart(successor, others);
    });
}

#[test]
fn founders_become_a_minority_only_once_one_of_them_uses_join() {
    run_cluster(3, |simulation, _, _| {
        simulation.add_two_voters();
        simulation.remove_host(3, 0).unwrap();
        let error = simulation.remove_host(3, 1).unwrap_err();
        assert!(error.message.contains("`n2`") && error.message.contains("--join"), "{error:?}");
        simulation.hosts[1].config.is_voting = false;
        simulation.restart_process(1);
        simulation.wait_for_blocker(1, "second cluster");

        simulation.hosts[2].config.join_addresses = vec![format_host_name(3)];
        simulation.restart_process(2);
        simulation.run_for_millis(3000);
        simulation.remove_host(3, 1).unwrap();
        simulation.wait_for_voters(&[2, 3, 4]);

        (3..5).for_each(|index| simulation.kill_process(index));
        (0..3).for_each(|index| simulation.restore_image(index, DiskImage::default()));
        simulation.start_hosts(&[0, 1, 2]);
        simulation.assert_no_leader(Duration::from_secs(5));
    });
}

#[test]
fn demotion_that_lacks_its_majority_delays_no_replacement() {
    run_cluster(3, |simulation, _, _| {
        let mut indexes = [0, 1, 2];
        indexes.sort_by_key(|index| simulation.get_node_id(*index));
        let [demoted, wiped, intact] = indexes;
        simulation.restore_image(wiped, DiskImage::default());
        simulation.hosts[demoted].config.is_voting = false;
        simulation.restart_process(demoted);
        simulation.run_for_millis(5000);
        assert!(simulation.is_fresh(demoted) && simulation.is_fresh(intact));
        simulation.start_hosts(&[wiped]);
        simulation.wait_until(|simulation| {
            let expected = [wiped, intact].map(|index| simulation.get_node_id(index));
            simulation.get_node(intact).consensus().get_view().voter_sets == [expected.into()]
        });
        simulation.time_recovery();
    });
}

/// The leader dies between adding the second learner of a name and removing the first.
#[test]
fn voter_that_was_wiped_twice_keeps_its_last_id() {
    super::run_scenario(|simulation, leader, followers| {
        let (wiped, observer) = (followers[0], followers[1]);
        let name = format_host_name(wiped);
        let count_ids = |simulation: &Simulation| {
            let view = simulation.get_node(observer).consensus().get_view();
            view.members.values().filter(|member| member.name == name).count()
        };
        for id_count in [2, 3] {
            simulation.kill_process(wiped);
            simulation.run_for_millis(200);
            simulation.replace_disk(wiped, DiskImage::default());
            simulation.start_hosts(&[wiped]);
            simulation.wait_until(|simulation| count_ids(simulation) == id_count);
        }
        let expected_id = simulation.get_node_id(wiped);
        simulation.kill_process(leader);
        simulation.run_steps(LONG_WAIT, |simulation| {
            assert_eq!(simulation.get_node_id(wiped), expected_id);
        });
        assert!(simulation.get_node(observer).consensus().get_view().is_voter(expected_id));
        assert_eq!(count_ids(simulation), 1);
    });
}
