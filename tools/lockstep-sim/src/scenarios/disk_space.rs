//! The blocks and inodes that payloads take, and the space that they leave to checkpoints.

use lockstep_cluster::TaskRequest;
use lockstep_runtime::Disk;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexEngine, IndexOperation};

use super::client_operations::create_request;
use super::*;
use crate::config::PAYLOAD_DIRECTORY;

const RESERVE_BYTES: u64 = 48 << 20;

impl Simulation {
    pub(super) fn restart_with_config(&mut self, configure: fn(&mut ClusterConfig)) {
        let indexes = Vec::from_iter(0..self.hosts.len());
        for &index in &indexes {
            configure(&mut self.hosts[index].config);
            self.kill_process(index);
        }
        self.start_hosts(&indexes);
        self.time_recovery();
        self.wait_for_truncation();
    }

    fn count_payload_files(&self, index: usize) -> usize {
        self.hosts[index].disk.lock_image().list_files(PAYLOAD_DIRECTORY).count()
    }

    /// Stops a follower and finishes `write_count` small writes. Returns the leader and that follower.
    fn write_beside_stopped_follower(&mut self, write_count: usize) -> (usize, usize) {
        let leader = self.find_leader().expect("a task has just finished");
        let follower = (leader + 1) % self.hosts.len();
        self.kill_process(follower);
        for _ in 0..write_count {
            self.time_completion(leader);
        }
        (leader, follower)
    }

    /// Requires that a pin holds 15 small payloads, and no longer 40.
    fn assert_pin_yields_to_small_payloads(&mut self) {
        let (leader, follower) = self.write_beside_stopped_follower(15);
        self.run_for_millis(15_000);
        assert_eq!(self.count_payload_files(leader), 15);
        for _ in 0..25 {
            self.time_completion(leader);
        }
        self.run_for_millis(15_000);
        assert_eq!(self.count_payload_files(leader), 0);
        self.start_hosts(&[follower]);
        self.wait_until(|simulation| simulation.is_fresh(follower));
    }
}

#[test]
fn retention_budget_counts_a_block_for_each_payload() {
    run_cluster(3, |simulation, _, _| {
        simulation
            .restart_with_config(|config| config.replica.retention_budget_bytes = Some(100_000));
        simulation.assert_pin_yields_to_small_payloads();
    });
}

#[test]
fn pins_hold_at_most_a_quarter_of_the_inodes() {
    run_cluster(3, |simulation, _, _| {
        simulation.wait_for_truncation();
        simulation.hosts.iter().for_each(|host| host.disk.set_inode_count(100));
        simulation.assert_pin_yields_to_small_payloads();
    });
}

#[test]
fn journal_records_stay_while_their_files_would_take_the_reserve() {
    run_cluster(3, |simulation, _, _| {
        simulation.restart_with_config(|config| config.payload.disk_reserve_bytes = RESERVE_BYTES);
        simulation.run_for_millis(3000);
        let (leader, _) = simulation.write_beside_stopped_follower(2);
        simulation.hosts[leader].disk.set_available_bytes(Some(RESERVE_BYTES / 2));
        simulation.run_for_millis(15_000);
        assert_eq!(simulation.count_payload_files(leader), 0);
        simulation.hosts[leader].disk.set_available_bytes(None);
        simulation.wait_until(|simulation| simulation.count_payload_files(leader) == 2);
    });
}

#[test]
fn additions_leave_space_for_the_checkpoint_of_earlier_ones() {
    const BODY_BYTES: usize = 60_000;
    const FREE_BYTES: u64 = 3 << 20;
    run_cluster(1, |simulation, host, _| {
        simulation.restart_with_config(|config| config.payload.disk_reserve_bytes = RESERVE_BYTES);
        simulation.hosts[host].disk.set_available_bytes(Some(RESERVE_BYTES + FREE_BYTES));
        simulation.get_process(host).engine.set_batches_stalled(true);
        let error = (0..100).find_map(|document_id| {
            let response = simulation.send_request(host, create_request(), document_id, BODY_BYTES);
            simulation.wait_for_uid(&response).err()
        });
        assert_eq!(error, Some(ErrorCode::NoSpaceLeftOnDevice));
        let stored_bytes = (simulation.count_payload_files(host) * BODY_BYTES) as u64;
        let space = simulation.hosts[host].disk.get_space("/data".as_ref()).unwrap();
        assert!(stored_bytes > 0 && space.available_bytes > RESERVE_BYTES + 3 * stored_bytes);

        simulation.get_process(host).engine.set_batches_stalled(false);
        simulation.run_for_millis(6000);
        let response = simulation.send_request(host, create_request(), 100, BODY_BYTES);
        assert!(simulation.wait_for_uid(&response).is_ok());
    });
}

#[test]
fn follower_with_a_backlog_stores_the_writes_that_fit() {
    const BODY_BYTES: usize = 100_000;
    run_cluster(3, |simulation, _, _| {
        simulation.restart_with_config(|config| config.payload.disk_reserve_bytes = RESERVE_BYTES);
        let (leader, follower) = simulation.write_beside_stopped_follower(0);
        simulation.start_hosts(&[follower]);
        simulation.get_process(follower).engine.set_batches_stalled(true);
        let task_uids = Vec::from_iter(
            (0..20).map(|_| simulation.run_request(leader, create_request(), BODY_BYTES).unwrap()),
        );
        simulation.wait_until(|simulation| simulation.is_finished(leader, task_uids[19]));
        simulation.run_for_millis(3000);
        simulation.hosts[follower].disk.set_available_bytes(Some(RESERVE_BYTES + (2 << 20)));
        simulation.kill_process((follower + 1) % 3);
        simulation.run_request(leader, create_request(), BODY_BYTES).unwrap();
        simulation.run_request(leader, create_request(), SMALL_BODY_BYTES).unwrap();
    });
}

#[test]
fn small_write_is_stored_while_the_whole_reserve_is_free() {
    run_cluster(1, |simulation, host, _| {
        simulation.restart_with_config(|config| config.payload.disk_reserve_bytes = 1 << 20);
        simulation.get_process(host).engine.set_batches_stalled(true);
        for _ in 0..20 {
            simulation.run_request(host, create_request(), 100_000).unwrap();
        }
        simulation.hosts[host].disk.set_available_bytes(Some(2 << 20));
        simulation.run_request(host, create_request(), SMALL_BODY_BYTES).unwrap();
    });
}

#[test]
fn large_deletion_may_use_the_reserve() {
    const BODY_BYTES: usize = 300_000;
    run_cluster(3, |simulation, _, _| {
        simulation.restart_with_config(|config| config.payload.disk_reserve_bytes = RESERVE_BYTES);
        for host in &simulation.hosts {
            host.disk.set_available_bytes(Some(RESERVE_BYTES / 2));
        }
        let response = simulation.send_request(0, create_request(), 1, BODY_BYTES);
        assert_eq!(simulation.wait_for_uid(&response), Err(ErrorCode::NoSpaceLeftOnDevice));
        let index_uid = crate::model_data::VALID_INDEX.into();
        let operation = IndexOperation::DeleteDocumentsById { index_uid, version: None };
        let request = TaskRequest::new(TaskOperation::Index(operation));
        let response = simulation.send_request(0, request, 1, BODY_BYTES);
        assert!(simulation.wait_for_uid(&response).is_ok());
    });
}

#[test]
fn voter_without_a_leader_deletes_no_checkpoint_for_a_snapshot() {
    run_scenario(|simulation, _, _| {
        simulation
            .restart_with_config(|config| config.replica.pin_timeout = Duration::from_secs(10));
        let task_count = simulation.count_published_tasks(0);
        let (leader, behind) = simulation.write_beside_stopped_follower(2);
        let ahead = (behind + 1) % HOST_COUNT;
        simulation.wait_until(|simulation| simulation.is_finished(ahead, task_count + 1));
        simulation.wait_until(|simulation| {
            let node = simulation.get_node(ahead);
            node.read_state(|state| state.retention().floor == state.last_finished_position())
        });
        for offset in [0, 3, 4] {
            simulation.crash_host((leader + offset) % HOST_COUNT);
        }
        simulation.router.lock().blocked_links.extend(list_links(behind));
        simulation.start_hosts(&[behind]);
        simulation.run_for_millis(3000);
        let checkpoint = simulation.get_process(ahead).engine.get_committed_checkpoint().unwrap();
        let size_bytes = checkpoint.files.iter().map(|file| file.size_bytes).sum();
        simulation.hosts[behind].disk.set_available_bytes(Some(size_bytes));
        simulation.router.lock().blocked_links.clear();
        simulation.run_for_millis(5000);
        assert_eq!(simulation.count_published_tasks(behind), task_count);
        assert!(simulation.has_intact_checkpoint(behind));

        simulation.hosts[behind].disk.set_available_bytes(None);
        simulation
            .wait_until(|simulation| simulation.count_published_tasks(behind) == task_count + 2);
    });
}
