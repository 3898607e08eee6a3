//! Index state that nodes copy from their peers while there is no leader, and that holds tasks which
//! `cluster trust-disk` on an old image then loses.

use std::ops::Range;

use lockstep_runtime::PAGE_BYTES;
use lockstep_types::{ApiError, TaskUid};

use super::*;

impl Simulation {
    /// Runs one task for each document id. Returns the uid of the last.
    fn add_documents(&mut self, index: usize, document_ids: Range<u64>) -> TaskUid {
        document_ids.fold(0, |_, document_id| self.run_task(index, document_id))
    }

    fn add_read_replica(&mut self) -> usize {
        let index = self.hosts.len();
        self.base_config.replica = self.hosts[0].config.replica.clone();
        self.add_joining_host();
        self.hosts[index].config.is_voting = false;
        self.wait_until_fresh(&[index]);
        index
    }

    fn wait_for_applied_task(&mut self, index: usize, task_uid: TaskUid) {
        self.wait_until(|it| it.get_status(index).last_applied_task_uid >= Some(task_uid));
    }

    pub(super) fn wait_for_fork_report(&mut self, index: usize) {
        self.wait_until(|simulation| {
            simulation.hosts[index].get_node().is_some()
                && simulation.get_status(index).forked_history.is_some()
        });
    }

    /// Returns the highest task count in the host's file of confirmations, or 0 without that file.
    fn read_confirmed_count(&self, index: usize) -> u64 {
        let image = self.hosts[index].disk.lock_image();
        let files = image.list_files("/data/tasks/confirmed");
        let slots = files.flat_map(|(_, content)| content.chunks(PAGE_BYTES));
        slots.map(|slot| u64::from_le_bytes(*slot.first_chunk().unwrap())).max().unwrap_or(0)
    }

    pub(super) fn request_trust(&mut self, index: usize) -> Result<(), ApiError> {
        self.call_node(index, async |node| node.replica().trust_disk().await).map(drop)
    }
}

/// Such a confirmation would make `fail-task` refuse the new tasks with the lost uids.
#[test]
fn voters_store_no_confirmation_of_a_lost_task() {
    run_cluster(3, |simulation, _, _| {
        let (lost, restored) = (0, [1, 2]);
        let images = restored.map(|index| {
            let image = simulation.save_image_during_restart(index);
            simulation.wait_until_all_vote();
            image
        });
        simulation.add_documents(lost, 10..20);
        // The lease of the killed node keeps the next task unfinished.
        simulation.stop_hosts(&[if simulation.find_leader() == Some(1) { 2 } else { 1 }]);
        let response = simulation.send_catalog_write(lost, SMALL_BODY_BYTES);
        let lost_uid = simulation.wait_for_uid(&response).unwrap();
        simulation.wait_until(|simulation| simulation.read_confirmed_count(lost) > lost_uid);
        // The task store is written in the background, and the restarted node needs the batch.
        simulation.run_for_millis(500);
        assert!(!simulation.is_finished(lost, lost_uid));
        simulation.stop_hosts(&[0, 1, 2]);
        simulation.run_for_millis(50);
        simulation.checker.lock().is_fork_expected = true;
        restored.into_iter().zip(images).for_each(|(i, image)| simulation.restore_image(i, image));
        simulation.start_hosts(&restored);
        // The first request may also verify the second disk.
        restored.into_iter().for_each(|index| drop(simulation.request_trust(index)));
        simulation.wait_until_fresh(&restored);
        let last_uid = simulation.add_documents(restored[0], 30..31);

        // Without a leader, the lost node repeats its confirmation before it detects the fork.
        let leader = simulation.wait_for_leader_among(&restored);
        simulation.stop_hosts(&[leader]);
        simulation.start_hosts(&[lost]);
        simulation.run_for_millis(2000);
        simulation.start_hosts(&[leader]);
        simulation.wait_for_fork_report(lost);
        for index in restored {
            let task_count = simulation.read_confirmed_count(index);
            assert!(task_count <= last_uid + 1, "host {index} has confirmed {task_count} tasks");
        }
    });
}

/// Peers are asked in the order of their ids.
#[test]
fn node_copies_batches_although_the_first_peer_has_only_copies() {
    run_cluster(3, |simulation, _, _| {
        let mut indexes = [2, simulation.add_read_replica(), simulation.add_read_replica()];
        indexes.sort_by_key(|index| simulation.get_status(*index).id);
        let [first, second, source] = indexes;
        simulation.wait_for_convergence();
        simulation.stop_hosts(&[first, second]);
        let last_uid = simulation.add_documents(source, 1..5);
        simulation.wait_for_applied_task(source, last_uid);
        simulation.stop_hosts(&[0, 1]);
        simulation.wait_until(|simulation| simulation.get_status(source).leader.is_none());
        for index in [first, second] {
            simulation.start_hosts(&[index]);
            simulation.wait_for_applied_task(index, last_uid);
        }
    });
}
