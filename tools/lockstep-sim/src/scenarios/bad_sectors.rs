//! Unreadable pages in payloads and stores, and repairs from peers that are damaged too.

use lockstep_cluster::backup::{BackupDirectory, BackupError};
use lockstep_runtime::{Disk, Lane, PAGE_BYTES, Request};
use lockstep_types::{IndexFile, IndexOperation, NodeId, PayloadRef};
use serde::{Deserialize, Serialize};

use super::client_operations::create_request;
use super::*;
use crate::client_writes::create_document_write;
use crate::config::{PAYLOAD_DIRECTORY, PAYLOAD_JOURNAL_PATH};
use crate::engine::PreparationFault;
use crate::model_data::{VALID_INDEX, compute_hash};

const STORE_PATHS: [&str; 2] = ["/data/raft/log.redb", "/data/tasks/state.redb"];
const ALL_HOSTS: [usize; 3] = [0, 1, 2];

impl Simulation {
    fn set_bad_page(&self, index: usize, path: &str, page_index: Option<usize>) {
        self.hosts[index].disk.lock_image().set_bad_page(path, page_index);
    }

    fn list_node_ids(&self) -> [NodeId; 3] {
        ALL_HOSTS.map(|index| self.get_node(index).consensus().get_view().node_id)
    }

    /// Returns a finished task's payload, which the pin of the host `stopped` retains.
    fn retain_payload(&mut self, leader: usize, stopped: usize, body_bytes: usize) -> PayloadRef {
        self.wait_for_truncation();
        self.kill_process(stopped);
        let task_uid = self.send_write(leader, body_bytes);
        self.wait_until(|simulation| simulation.is_finished(leader, task_uid));
        self.get_node(leader).read_state(|state| *state.retained_payloads().last().unwrap())
    }
}

#[test]
fn unreadable_payload_stays_until_a_copy_replaces_it() {
    fn assert_repair(simulation: &mut Simulation, leader: usize, others: &[usize], bytes: usize) {
        let payload = simulation.retain_payload(leader, others[0], bytes);
        let path = format!("{PAYLOAD_DIRECTORY}{}.v1", payload.id);
        let read_copy = |simulation: &Simulation, index: usize| {
            simulation.hosts[index].disk.read_file(path.as_ref()).ok()
        };
        let scrub_copy = |simulation: &mut Simulation| {
            simulation.call_node(leader, |node| async move {
                node.payloads().scrub_payload(payload).await
            })
        };
        simulation.run_for_millis(1000);
        let expected = read_copy(simulation, leader).unwrap();
        [leader, others[1]].iter().for_each(|i| simulation.set_bad_page(*i, &path, Some(0)));
        assert!(scrub_copy(simulation).is_err());
        // This panics if the failed repair has deleted the file.
        simulation.set_bad_page(leader, &path, Some(0));
        simulation.set_bad_page(others[1], &path, None);
        assert_eq!(scrub_copy(simulation), Ok(()));
        assert!(read_copy(simulation, leader) == Some(expected));
    }
    run_cluster(3, |simulation, leader, others| assert_repair(simulation, leader, others, 16_380));
    run_cluster(3, |simulation, leader, others| assert_repair(simulation, leader, others, 9 << 20));
}

#[test]
fn unreadable_journal_slot_prevents_no_start_and_is_loaded_once_it_is_readable() {
    run_cluster(3, |simulation, leader, followers| {
        let payload = simulation.retain_payload(leader, followers[0], SMALL_BODY_BYTES);
        let holders = [leader, followers[1]];
        for index in holders {
            simulation.kill_process(index);
            let journal = simulation.hosts[index].disk.read_file(PAYLOAD_JOURNAL_PATH.as_ref());
            let has_payload =
                |slot| lockstep_payload::decode_journal(slot).any(|(id, _)| id == payload.id);
            let slot_index = journal.unwrap().chunks(4 * PAGE_BYTES).position(has_payload).unwrap();
            simulation.set_bad_page(index, PAYLOAD_JOURNAL_PATH, Some(4 * slot_index));
        }
        simulation.start_hosts(&holders);
        simulation.run_for_millis(5000);
        // These writes would overwrite the slot if it counted as free.
        for _ in 0..4 {
            simulation.send_write(leader, SMALL_BODY_BYTES);
            simulation.run_for_millis(500);
        }
        assert!(!simulation.get_node(leader).payloads().contains_payload(payload.id));
        holders.iter().for_each(|i| simulation.set_bad_page(*i, PAYLOAD_JOURNAL_PATH, None));
        simulation.wait_until(|it| it.get_node(leader).payloads().contains_payload(payload.id));
        simulation.time_completion(leader);
    });
}

#[test]
fn node_with_a_bad_sector_in_a_store_starts_and_rejoins() {
    run_cluster(3, |simulation, leader, followers| {
        for path in STORE_PATHS {
            simulation.kill_process(followers[0]);
            simulation.set_bad_page(followers[0], path, Some(0));
            simulation.start_hosts(&followers[..1]);
            simulation.wait_until(|simulation| simulation.is_fresh(followers[0]));
            simulation.wait_for_voters(&ALL_HOSTS);
            simulation.time_completion(leader);
        }
    });
}

#[test]
fn short_read_error_at_the_start_of_all_nodes_quarantines_no_store() {
    run_cluster(3, |simulation, _, _| {
        let expected_ids = simulation.list_node_ids();
        for index in ALL_HOSTS {
            simulation.kill_process(index);
            simulation.set_bad_page(index, STORE_PATHS[0], Some(0));
            simulation.hosts[index].resume_at = simulation.now;
        }
        simulation.run_for_millis(15_000);
        ALL_HOSTS.iter().for_each(|index| simulation.set_bad_page(*index, STORE_PATHS[0], None));
        simulation.start_hosts(&ALL_HOSTS);
        assert_eq!(simulation.list_node_ids(), expected_ids);
        simulation.time_recovery();
    });
}

#[test]
fn long_read_error_at_the_start_of_a_majority_quarantines_no_store() {
    run_cluster(3, |simulation, _, _| {
        let expected_ids = simulation.list_node_ids();
        for (path, indexes) in STORE_PATHS.into_iter().zip([&ALL_HOSTS[..], &ALL_HOSTS[1..]]) {
            for &index in indexes {
                simulation.kill_process(index);
                simulation.set_bad_page(index, path, Some(0));
                simulation.hosts[index].resume_at = simulation.now;
            }
            simulation.run_for_millis(60_000);
            indexes.iter().for_each(|index| simulation.set_bad_page(*index, path, None));
            simulation.start_hosts(indexes);
            assert_eq!(simulation.list_node_ids(), expected_ids);
            simulation.time_recovery();
        }
    });
}

#[test]
fn founder_that_lists_no_peer_replaces_a_store_with_a_bad_sector() {
    run_cluster(3, |simulation, _, _| {
        simulation.wait_for_truncation();
        simulation.kill_process(0);
        let config = &mut simulation.hosts[0].config;
        config.peers.retain(|name, _| *name == config.name);
        simulation.set_bad_page(0, STORE_PATHS[0], Some(0));
        simulation.start_hosts(&[0]);
        simulation.wait_until(|simulation| simulation.is_fresh(0));
    });
}

#[test]
fn start_waits_while_fsync_fails() {
    run_cluster(3, |simulation, _, _| {
        for index in ALL_HOSTS {
            simulation.kill_process(index);
            simulation.hosts[index].disk.set_sync_failure(true);
            simulation.hosts[index].resume_at = simulation.now;
        }
        simulation.run_for_millis(100);
        let engines = ALL_HOSTS.map(|index| simulation.get_process(index).engine.clone());
        simulation.run_for_millis(5000);
        simulation.hosts.iter().for_each(|host| host.disk.set_sync_failure(false));
        simulation.start_hosts(&ALL_HOSTS);
        simulation.time_recovery();
        // A process that has exited is restarted with another engine.
        for (index, engine) in engines.iter().enumerate() {
            assert!(std::sync::Arc::ptr_eq(engine, &simulation.get_process(index).engine));
        }
    });
}

#[test]
fn node_that_starts_while_fsync_fails_serves_requests() {
    run_cluster(3, |simulation, leader, followers| {
        let payload = simulation.retain_payload(leader, followers[1], SMALL_BODY_BYTES);
        simulation.kill_process(followers[0]);
        simulation.hosts[followers[0]].disk.set_sync_failure(true);
        simulation.hosts[followers[0]].resume_at = simulation.now;
        simulation.run_for_millis(30_000);
        assert!(simulation.hosts[followers[0]].get_node().is_some(), "the node serves no request");
        let status = simulation.get_status(followers[0]);
        assert!(status.storage_error.is_some());
        assert_eq!(status.last_applied_task_uid, Some(1));

        // What it could not sync counts in no majority.
        assert!(!simulation.get_node(followers[0]).payloads().contains_payload(payload.id));
        assert_eq!(simulation.find_leader(), None);
        simulation.hosts[followers[0]].disk.set_sync_failure(false);
        simulation.time_recovery();
        assert_eq!(simulation.get_status(followers[0]).storage_error, None);
    });
}

#[test]
fn wholly_unreadable_store_is_replaced() {
    run_cluster(3, |simulation, leader, followers| {
        let damage_file = |simulation: &Simulation, path| {
            simulation.hosts[followers[0]].disk.lock_image().set_bad_pages(path, 0..usize::MAX);
        };
        for path in STORE_PATHS {
            damage_file(simulation, path);
            assert_eq!(simulation.count_failed_members(leader), 0);
            simulation.kill_process(followers[0]);
            damage_file(simulation, path);
            simulation.start_hosts(&followers[..1]);
            simulation.wait_until(|simulation| simulation.is_fresh(followers[0]));
            simulation.wait_for_voters(&ALL_HOSTS);
        }
    });
}

#[test]
fn deleted_stores_are_written_again() {
    run_cluster(1, |simulation, host, _| {
        let disk = simulation.hosts[host].disk.clone();
        simulation.wait_for_truncation();
        simulation.run_for_millis(10_000);
        STORE_PATHS.iter().for_each(|path| disk.remove_file(path.as_ref()).unwrap());
        simulation.run_for_millis(5000);
        assert!(STORE_PATHS.iter().all(|path| disk.read_file(path.as_ref()).is_ok()));

        disk.remove_file(STORE_PATHS[0].as_ref()).unwrap();
        simulation.run_request(host, create_request(), SMALL_BODY_BYTES).unwrap();
        assert!(disk.read_file(STORE_PATHS[0].as_ref()).is_ok());
    });
}

#[test]
fn scrub_rewrites_stores_with_a_bad_sector() {
    run_cluster(3, |simulation, leader, _| {
        STORE_PATHS.iter().for_each(|path| simulation.set_bad_page(leader, path, Some(0)));
        assert_eq!(simulation.count_failed_members(leader), 0);
        let disk = &simulation.hosts[leader].disk;
        assert!(STORE_PATHS.iter().all(|path| disk.read_file(path.as_ref()).is_ok()));
    });
}

/// Each file is intact on one node, whose other two files are damaged.
#[test]
fn replicas_with_two_damaged_files_each_repair_each_other() {
    run_cluster(3, |simulation, leader, _| {
        for _ in 0..40 {
            simulation.time_completion(leader);
        }
        simulation.wait_for_truncation();
        simulation.run_for_millis(3500);
        for index in ALL_HOSTS {
            [1, 2]
                .iter()
                .for_each(|offset| simulation.flip_bit_in_file(index, (index + offset) % 3));
        }
        assert_eq!(simulation.count_failed_members(leader), 3);
        simulation
            .wait_until(|simulation| ALL_HOSTS.iter().all(|index| simulation.is_fresh(*index)));
    });
}

#[test]
fn backup_file_with_a_bad_sector_gives_an_error_and_can_be_replaced() {
    run_cluster(1, |simulation, host, _| {
        let disk = std::sync::Arc::new(simulation.hosts[host].disk.clone());
        let (directory, content) = (BackupDirectory::new(disk, "/data/backup".into()), b"content");
        let file = IndexFile { hash: compute_hash(content), size_bytes: content.len() as u64 };
        let write_file = || {
            let mut writer = directory.create_file(file, "partial").unwrap();
            writer.append_chunk(content).unwrap();
            writer.finish_file().unwrap();
        };
        write_file();
        simulation.set_bad_page(host, &format!("/data/backup/files/{}", file.hash), Some(0));
        assert!(matches!(directory.read_file(file), Err(BackupError::Io { .. })));
        write_file();
        assert_eq!((*directory.read_file(file).unwrap()).as_ref(), content);
    });
}

/// The leader's request that a replica prepare a task.
#[derive(Serialize, Deserialize)]
struct Preparation {
    operation: IndexOperation,
    payload: PayloadRef,
    preceding_task_uid: Option<u64>,
    cost: TaskCost,
}

#[derive(Serialize, Deserialize)]
enum TaskCost {
    Small,
}

impl Request for Preparation {
    /// The name of a reply that has no fields.
    type Response = String;
    const SERVICE: &'static str = "replica.prepare";
    const LANE: Lane = Lane::Control;
}

/// All preparations begin in one session. The first failure ends it, and the others come later.
#[test]
fn page_errors_of_an_ended_session_cause_no_further_reload() {
    run_cluster(3, |simulation, leader, followers| {
        let payload = simulation.retain_payload(leader, followers[0], SMALL_BODY_BYTES);
        let process = simulation.get_process(leader);
        let (engine, executor) = (process.engine.clone(), process.executor.clone());
        let load_count = engine.get_load_count();
        let normal_job_millis = std::mem::replace(&mut *executor.max_job_millis.lock(), 2000);
        for _ in 0..16 {
            let address = simulation.hosts[leader].config.get_own_address().to_owned();
            let (operation, cost) = (create_document_write(VALID_INDEX), TaskCost::Small);
            let lockstep_tasks::TaskOperation::Index(operation) = operation else { unreachable!() };
            let request = Preparation { operation, payload, preceding_task_uid: None, cost };
            simulation.hosts[followers[1]].spawn_operation(move |node| async move {
                node.endpoint().call(&address, &request, Duration::from_secs(10)).await
            });
        }
        simulation.run_for_millis(50);
        *executor.max_job_millis.lock() = normal_job_millis;
        engine.set_preparation_fault(Some(PreparationFault::UnreadablePage));
        simulation.run_for_millis(15_000);
        assert_eq!(engine.get_load_count(), load_count + 1);
    });
}

#[test]
fn late_replica_leaves_a_registered_task_to_its_applier() {
    run_cluster(5, |simulation, leader, followers| {
        simulation.wait_for_truncation();
        let engine = simulation.get_process(followers[1]).engine.clone();
        engine.set_batches_stalled(true);
        let payload = simulation.retain_payload(leader, followers[0], SMALL_BODY_BYTES);
        let address = simulation.hosts[followers[1]].config.get_own_address().to_owned();
        let (operation, cost) = (create_document_write(VALID_INDEX), TaskCost::Small);
        let lockstep_tasks::TaskOperation::Index(operation) = operation else { unreachable!() };
        let request = Preparation { operation, payload, preceding_task_uid: None, cost };
        let reply = simulation.call_node(leader, move |node| async move {
            node.endpoint().call(&address, &request, Duration::from_secs(10)).await.unwrap()
        });
        assert_eq!((&*reply, engine.count_preparations()), ("Skipped", 0));
    });
}
