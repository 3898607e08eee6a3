//! The operations of scenarios on hosts: their state, restarts, disks and latency.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use lockstep_cluster::replica::ReplicaCounters;
use lockstep_cluster::{Node, NodeStatus, TaskRequest};
use lockstep_tasks::TaskState;
use lockstep_types::TaskUid;
use parking_lot::Mutex;

use super::{SMALL_BODY_BYTES, WAIT_TIMEOUT, WRITE_DURATION};
use crate::checker::Write;
use crate::client_writes::create_document_write;
use crate::config::{INDEX_DIRECTORY, RUNTIME_DIRECTORY, create_peers, format_host_name};
use crate::engine::{IndexFault, find_durable_checkpoint};
use crate::environment::DiskImage;
use crate::host::{Host, Outage, Process, STEP_DURATION};
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

impl Simulation {
    /// Returns the time until `condition` holds.
    pub(super) fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now < started_at + WAIT_TIMEOUT, "timed out after {WAIT_TIMEOUT:?}");
            self.run_steps(STEP_DURATION, |_| {});
        }
        self.now - started_at
    }

    pub(super) fn get_node(&self, index: usize) -> &Node {
        self.hosts[index].get_node().expect("the node is running")
    }

    /// The status depends on the clock of the host's runtime.
    pub(super) fn get_status(&self, index: usize) -> NodeStatus {
        let _context = self.get_process(index).executor.runtime.enter();
        self.get_node(index).get_node_status()
    }

    pub(super) fn get_process(&self, index: usize) -> &Process {
        self.hosts[index].process.as_ref().expect("the process is running")
    }

    pub(super) fn find_leader(&self) -> Option<usize> {
        self.hosts.iter().position(|host| {
            host.get_node()
                .is_some_and(|node| node.consensus().get_view().get_leading_term().is_some())
        })
    }

    pub(super) fn crash_host(&mut self, index: usize) {
        let outage = Outage { loses_power: true, duration: WAIT_TIMEOUT };
        self.hosts[index].stop_process(self.now, outage, &self.random);
    }

    /// Starts the stopped hosts `indexes`, and waits until their nodes run.
    pub(super) fn start_hosts(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.hosts[*index].resume_at = self.now);
        self.wait_until(|simulation| {
            indexes.iter().all(|i| simulation.hosts[*i].get_node().is_some())
        });
    }

    /// Runs the simulation until `operation` has completed on the host `index`.
    pub(super) fn call_node<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        index: usize,
        operation: impl FnOnce(Arc<Node>) -> F,
    ) -> T {
        let output = Arc::new(Mutex::new(None));
        let slot = output.clone();
        self.hosts[index]
            .spawn_operation(|node| operation(node).map(move |v| *slot.lock() = Some(v)));
        self.wait_until(|_| output.lock().is_some());
        output.lock().take().expect("the operation has completed")
    }

    /// Sends a write to the host `index`, and returns its task uid if writes are not reordered.
    pub(super) fn send_write(&self, index: usize, body_bytes: usize) -> TaskUid {
        let writes = &mut self.checker.lock().writes;
        let write_id = writes.add_write(|write_id| {
            let request = TaskRequest {
                custom_metadata: Some(write_id.to_string()),
                ..TaskRequest::new(create_document_write(VALID_INDEX))
            };
            Write::new(request, Some(vec![write_id as u8; body_bytes].into()))
        });
        let ((request, body), checker) = (writes.begin_attempt(write_id), self.checker.clone());
        self.hosts[index].spawn_operation(|node| async move {
            let body = futures::stream::iter(body.map(Ok)).boxed();
            let response = node.submit_task(request, Some(body), || None).await;
            checker.lock().record_response(write_id, response);
        });
        write_id as TaskUid
    }

    /// Returns the time from a write to the host `index` until that host shows it as finished.
    pub(super) fn time_completion(&mut self, index: usize) -> Duration {
        let task_uid = self.send_write(index, SMALL_BODY_BYTES);
        self.wait_until(|simulation| simulation.is_finished(index, task_uid))
    }

    pub(super) fn is_finished(&self, index: usize, task_uid: TaskUid) -> bool {
        let position = self.get_node(index).read_state(|state| state.last_finished_position());
        position.is_some_and(|position| position.task_uid >= task_uid)
    }

    /// Sends 4,000 writes a minute to `writer` for 4.5 s. Asserts that acknowledgements, and visibility
    /// on `readers`, are never more than `WRITE_DURATION` behind, and that no election occurs.
    pub(super) fn assert_normal_latency(&mut self, writer: usize, readers: &[usize]) {
        let term = self.get_node(writer).consensus().get_view().term;
        let mut sent_writes = Vec::new();
        for _ in 0..300 {
            sent_writes.push((self.now, self.send_write(writer, SMALL_BODY_BYTES)));
            self.run_steps(Duration::from_millis(15), |_| {});
            let due_write = sent_writes.iter().rfind(|(time, _)| *time + WRITE_DURATION < self.now);
            let Some(&(_, task_uid)) = due_write else { continue };
            let acknowledged_at = self.checker.lock().writes.find_acknowledgement_time(task_uid);
            assert!(acknowledged_at.is_some(), "task {task_uid} is not acknowledged");
            for &reader in readers {
                let task_count = self.get_process(reader).engine.get_max_published_task_count();
                assert!(task_count > task_uid, "task {task_uid} is not visible on host {reader}");
            }
        }
        assert_eq!(self.get_node(writer).consensus().get_view().term, term);
    }

    /// Asserts that the next task finishes within `bound` plus `WRITE_DURATION`, and not much
    /// earlier, and that the one after it is not delayed.
    pub(super) fn assert_single_delay(&mut self, writer: usize, bound: Duration) {
        let duration = self.time_completion(writer);
        let expected = bound - 2 * WRITE_DURATION..bound + WRITE_DURATION;
        assert!(expected.contains(&duration), "the task took {duration:?}, not {expected:?}");
        let duration = self.time_completion(writer);
        assert!(duration < WRITE_DURATION, "the next task took {duration:?}");
    }

    pub(super) fn save_image(&self, index: usize) -> DiskImage {
        let mut image = self.hosts[index].disk.lock_image().clone();
        image.lose_power(&self.random);
        image
    }

    /// Reboots the host from `image`, and leaves it stopped.
    pub(super) fn restore_image(&mut self, index: usize, image: DiskImage) {
        self.crash_host(index);
        self.replace_disk(index, image);
    }

    pub(super) fn replace_disk(&mut self, index: usize, image: DiskImage) {
        self.hosts[index].disk.lock_image().restore_image(image, RUNTIME_DIRECTORY);
        self.hosts[index].was_damaged = true;
    }

    pub(super) fn kill_process(&mut self, index: usize) {
        let outage = Outage { loses_power: false, duration: WAIT_TIMEOUT };
        self.hosts[index].stop_process(self.now, outage, &self.random);
    }

    /// Also waits until their last messages are lost, which would reveal a rollback to the next process.
    pub(super) fn kill_all_processes(&mut self) {
        (0..self.hosts.len()).for_each(|index| self.kill_process(index));
        self.run_for_millis(50);
    }

    pub(super) fn is_verified(&self, index: usize) -> bool {
        self.get_status(index).quorum.is_verified
    }

    pub(super) fn get_waiting_status(&self, index: usize) -> String {
        self.get_status(index).quorum.waiting_for.unwrap_or_default()
    }

    pub(super) fn assert_no_leader(&mut self, duration: Duration) {
        self.run_steps(duration, |simulation| assert_eq!(simulation.find_leader(), None));
    }

    /// Returns the time until a leader has finished a new task.
    pub(super) fn time_recovery(&mut self) -> Duration {
        let duration = self.wait_until(|simulation| simulation.find_leader().is_some());
        duration + self.time_completion(self.find_leader().unwrap())
    }

    pub(super) fn wait_for_voters(&mut self, indexes: &[usize]) {
        self.wait_until(|simulation| {
            indexes.iter().all(|index| {
                let Some(node) = simulation.hosts[*index].get_node() else { return false };
                let view = node.consensus().get_view();
                node.consensus().get_quorum_status().is_verified
                    && view.members.len() == indexes.len()
                    && view.voter_sets == [view.members.keys().copied().collect()]
                    && view.is_voter(view.node_id)
            })
        });
    }

    /// Adds a host that joins through host 0.
    pub(super) fn add_joining_host(&mut self) {
        let index = self.hosts.len();
        let mut config = self.base_config.clone();
        (config.name, config.peers) = (format_host_name(index), create_peers([index]));
        config.join_addresses = vec![format_host_name(0)];
        self.hosts.push(Host::new(index, config, self.now));
        self.hosts[index].clock.advance_time(self.now);
    }

    /// Commits a task without `lagging`, then stops all hosts and rolls `rolled_back` back.
    pub(super) fn hide_task(&mut self, leader: usize, rolled_back: &[usize], lagging: &[usize]) {
        let images: Vec<_> = rolled_back.iter().map(|index| self.save_image(*index)).collect();
        lagging.iter().for_each(|index| self.kill_process(*index));
        self.time_completion(leader);
        self.kill_all_processes();
        rolled_back.iter().zip(images).for_each(|(index, image)| self.restore_image(*index, image));
    }

    /// Waits until no replica could rebuild its index from the log.
    pub(super) fn wait_for_truncation(&mut self) {
        self.wait_until(|simulation| {
            (0..simulation.hosts.len()).all(|index| {
                let is_truncated = |state: &lockstep_tasks::TaskState| {
                    state.retention().floor == state.last_finished_position()
                };
                simulation.get_node(index).read_state(is_truncated)
            })
        });
    }

    /// Runs `cluster verify`, and returns the number of members that fail it.
    pub(super) fn count_failed_members(&mut self, index: usize) -> usize {
        let results =
            self.call_node(index, async |node| node.replica().scrubber.scrub_all_replicas().await);
        results.values().filter(|result| result.is_err()).count()
    }

    pub(super) fn set_index_fault(&self, index: usize, fault: Option<IndexFault>) {
        self.get_process(index).engine.set_index_fault(fault);
    }

    pub(super) fn get_counters(&self, index: usize) -> ReplicaCounters {
        self.get_status(index).replica.counters
    }

    pub(super) fn has_intact_checkpoint(&self, index: usize) -> bool {
        find_durable_checkpoint(&self.hosts[index].disk.lock_image()).is_some()
    }

    pub(super) fn flip_bit_in_file(&self, index: usize, file_number: usize) {
        let mut image = self.hosts[index].disk.lock_image();
        let paths = image.list_files(INDEX_DIRECTORY).map(|(path, _)| path.to_owned());
        let path = paths.filter(|path| !path.ends_with("manifest")).nth(file_number);
        image.flip_bit(&path.expect("the index has that many files"), &self.random);
    }

    /// Restarts all hosts with `fault`, before any loads its checkpoint.
    pub(super) fn restart_with_index_fault(&mut self, fault: IndexFault) {
        for index in 0..self.hosts.len() {
            self.hosts[index].stop_process(self.now, Outage::default(), &self.random);
            self.hosts[index].index_fault = Some(fault);
        }
        self.wait_until(|simulation| simulation.hosts.iter().all(|host| host.process.is_some()));
    }

    pub(super) fn get_cluster_version(&self, index: usize) -> u32 {
        self.get_node(index).read_state(TaskState::cluster_version)
    }

    /// Restarts the host as a release that supports `version`, and completes a task on it.
    pub(super) fn change_release(&mut self, index: usize, version: u32) {
        self.hosts[index].config.max_cluster_version = version;
        self.hosts[index].request_shutdown();
        self.wait_until(|simulation| simulation.hosts[index].process.is_none());
        self.start_hosts(&[index]);
        self.time_completion(index);
        self.run_steps(Duration::from_secs(1), |_| {});
    }

    /// Restarts `index` at its checkpoint with a stalled applier, so that it estimates its staleness.
    pub(super) fn start_stalled_host(&mut self, index: usize) -> Duration {
        self.start_hosts(&[index]);
        self.get_process(index).engine.set_batches_stalled(true);
        self.run_for_millis(2000);
        let status = self.get_status(index).replica;
        assert_eq!((status.last_applied_task_uid, status.has_lease), (Some(0), false));
        Duration::from_millis(status.staleness_ms)
    }
}
