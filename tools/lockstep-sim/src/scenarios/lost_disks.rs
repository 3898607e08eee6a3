//! I10, I11 and I12: disks are wiped, rolled back or filled under load, and their nodes recover with
//! their original configuration.

use lockstep_cluster::TaskRequest;
use lockstep_types::ErrorCode;

use super::*;
use crate::client_writes::create_document_write;

const UNVERIFIED_QUORUM_TIMEOUT: Duration = Duration::from_secs(10);

fn run_with_frequent_checkpoints(scenario: fn(&mut Simulation, usize, &[usize])) {
    let interval = Duration::from_millis(500);
    let configure = move |config: &mut ClusterConfig| config.replica.checkpoint_interval = interval;
    run_configured_cluster(HOST_COUNT, configure, scenario);
}

impl Simulation {
    /// Starts the load, and waits until every node has truncated its log, so that recovery needs
    /// snapshots.
    fn create_history(&mut self) {
        self.start_workload();
        self.wait_until(|simulation| {
            (0..HOST_COUNT).all(|index| simulation.get_status(index).log.purged_index.is_some())
        });
    }

    fn assert_write_lacks_quorum(&mut self, index: usize) {
        let request = TaskRequest::new(create_document_write("lost"));
        let response = self.send_request(index, request, 0, SMALL_BODY_BYTES);
        assert_eq!(self.wait_for_uid(&response), Err(ErrorCode::NoQuorum));
    }
}

#[test]
fn wiped_nodes_rejoin_under_new_ids() {
    run_with_frequent_checkpoints(|simulation, leader, _| {
        simulation.create_history();
        let cluster_id = simulation.get_status(leader).cluster_id.unwrap();
        for index in 0..HOST_COUNT {
            let previous_id = simulation.get_status(index).id;
            simulation.wipe_host(index);
            simulation.start_hosts(&[index]);
            simulation.wait_until_all_vote();
            let status = simulation.get_status(index);
            assert_ne!(status.id, previous_id);
            assert_eq!(status.cluster_id.as_ref(), Some(&cluster_id));
            simulation.wait_for_writes(5);
        }
        simulation.verify_workload();
    });
}

#[test]
fn rolled_back_nodes_catch_up() {
    run_with_frequent_checkpoints(|simulation, _, _| {
        simulation.create_history();
        for index in 0..HOST_COUNT {
            let image = simulation.save_image_during_restart(index);
            // The second rollback restores an id that the first may have retired.
            for _ in 0..2 {
                simulation.wait_until_all_vote();
                simulation.wait_for_writes(15);
                simulation.kill_process(index);
                simulation.replace_disk(index, image.clone());
                simulation.start_hosts(&[index]);
            }
            simulation.wait_until_all_vote();
        }
        simulation.verify_workload();
    });
}

/// Three nodes acknowledge writes that the other two miss. One of the three is then rolled back,
/// and forms a majority with the two that are behind.
#[test]
fn rolled_back_node_elects_no_leader_that_lacks_acknowledged_tasks() {
    run_with_frequent_checkpoints(|simulation, leader, followers| {
        simulation.create_history();
        let (index, current, lagging) = (followers[0], [leader, followers[1]], &followers[2..]);
        let image = simulation.save_image_during_restart(index);
        simulation.wait_until_all_vote();
        simulation.stop_hosts(lagging);
        simulation.wait_for_writes(20);

        simulation.kill_all_processes();
        simulation.replace_disk(index, image);
        // The current nodes answer the rolled-back node, but can neither campaign nor reach the others.
        simulation.partition_hosts(&current, lagging);
        simulation.router.lock().refused_links.extend(current.map(|source| (source, index)));
        for host in &mut simulation.hosts {
            host.config.raft.unverified_quorum_timeout = Some(UNVERIFIED_QUORUM_TIMEOUT);
        }
        simulation.start_hosts(&Vec::from_iter(0..HOST_COUNT));
        let started_at = simulation.now;
        (0..3).for_each(|_| simulation.assert_write_lacks_quorum(index));
        assert!(simulation.now > started_at + UNVERIFIED_QUORUM_TIMEOUT);
        simulation.verify_workload();
    });
}

#[test]
fn full_leader_that_reaches_a_bare_majority_hands_over() {
    run_with_frequent_checkpoints(|simulation, leader, followers| {
        simulation.create_history();
        simulation.hosts[leader].disk.set_available_bytes(Some(0));
        simulation.partition_hosts(&[leader], &followers[..2]);
        simulation.assert_availability(followers);
        simulation.verify_workload();
    });
}

#[test]
fn wiped_majority_founds_no_second_cluster() {
    run_cluster(3, |simulation, _, _| {
        simulation.stop_hosts(&[2]);
        (0..2).for_each(|index| simulation.wipe_host(index));
        simulation.start_hosts(&[0, 1]);
        simulation.assert_no_leader(Duration::from_secs(15));
        for status in [0, 1].map(|index| simulation.get_status(index)) {
            assert!(status.membership_blocker.as_ref().unwrap().contains("n2"), "{status:?}");
            assert_eq!(status.cluster_id, None);
        }
    });
}

/// `disk_trust` asserts what the waiting nodes report, and how soon writes resume.
#[test]
fn writes_are_refused_after_a_power_loss_until_the_dead_voter_is_replaced() {
    run_scenario(|simulation, _, _| {
        simulation.wait_for_convergence();
        (0..HOST_COUNT).for_each(|index| simulation.crash_host(index));
        simulation.stop_hosts(&[4]);
        simulation.start_hosts(&[0, 1, 2, 3]);
        (0..4).for_each(|index| simulation.assert_write_lacks_quorum(index));
        simulation.wipe_host(4);
        simulation.start_hosts(&[4]);
        simulation.wait_until_all_vote();
        simulation.run_task(4, 0);
        simulation.verify_workload();
    });
}
