//! Scenarios under load: random clients in the background, the scenario's own writes to another
//! index, and the final check that a seeded run ends with.

use bytes::Bytes;
use futures::StreamExt;
use lockstep_cluster::TaskRequest;
use lockstep_types::TaskUid;

use super::client_operations::Response;
use super::*;
use crate::checker::Write;
use crate::client_writes::create_document_write;
use crate::environment::DiskImage;
use crate::model_data::PAYLOAD_MARKER;
use crate::run::check_convergence;
use crate::workload::Workload;

/// About 20 of them are writes.
const OPERATIONS_PER_SECOND: f64 = 32.0;
const CATALOG_INDEX: &str = "catalog";

pub(super) fn create_body(document_id: u64, size_bytes: usize) -> Bytes {
    let mut body = format!("{PAYLOAD_MARKER}{document_id}").into_bytes();
    body.resize(size_bytes, b' ');
    body.into()
}

impl Simulation {
    /// Runs the clients of a seeded run at every step, without their read faults.
    pub(super) fn start_workload(&mut self) {
        self.background_load = Some(|simulation| {
            Workload::with_rate(OPERATIONS_PER_SECOND).start_due_operations(simulation);
            let processes = simulation.hosts.iter().flat_map(|host| &host.process);
            processes.for_each(|process| process.engine.set_read_fault(None));
        });
    }

    /// Ends the load and the faults. Requires convergence, and that every response was true.
    pub(super) fn verify_workload(&mut self) {
        self.background_load = None;
        self.wait_for_convergence();
        self.checker.lock().check_final_state(&self.hosts);
    }

    /// Ends the faults, and waits until every member is current and has deleted every payload.
    pub(super) fn wait_for_convergence(&mut self) {
        self.end_faults();
        let deadline = self.now + WAIT_TIMEOUT;
        while let Err(reason) = check_convergence(self) {
            assert!(self.now < deadline, "after {WAIT_TIMEOUT:?}, {reason}");
            self.run_for_millis(100);
        }
    }

    /// Restores all links and disk space, and starts the stopped hosts.
    pub(super) fn end_faults(&mut self) {
        let router = &mut *self.router.lock();
        router.blocked_links.clear();
        router.refused_links.clear();
        router.link_delays.clear();
        for host in &mut self.hosts {
            host.disk.set_available_bytes(None);
            if host.process.is_none() {
                host.resume_at = self.now;
            }
        }
    }

    /// Adds a write of `body` to the checker. Its idempotency key is its id.
    pub(super) fn add_keyed_write(&self, index_uid: &str, body: Bytes) -> usize {
        self.checker.lock().writes.add_write(|write_id| {
            let request = TaskRequest {
                custom_metadata: Some(write_id.to_string()),
                idempotency_key: Some(write_id.to_string()),
                ..TaskRequest::new(create_document_write(index_uid))
            };
            Write::new(request, Some(body))
        })
    }

    pub(super) fn send_attempt(&self, index: usize, write_id: usize) -> Response {
        let (request, body) = self.checker.lock().writes.begin_attempt(write_id);
        let (response, checker) = (Response::default(), self.checker.clone());
        let (slot, body) =
            (response.clone(), body.map(|body| futures::stream::iter([Ok(body)]).boxed()));
        self.hosts[index].spawn_operation(|node| async move {
            // Otherwise a repeat by the workload would count as the first arrival.
            checker.lock().record_arrival(write_id, request.client.request_age);
            let result = node.submit_task(request, body, || None).await;
            drop(slot.set(result.clone().map_err(|error| error.code)));
            checker.lock().record_response(write_id, result);
        });
        response
    }

    pub(super) fn send_catalog_write(&self, index: usize, body_bytes: usize) -> Response {
        self.send_attempt(index, self.add_keyed_write(CATALOG_INDEX, create_body(0, body_bytes)))
    }

    /// Repeats a write on the host `index` until it is acknowledged.
    pub(super) fn retry_write(&mut self, index: usize, write_id: usize) -> TaskUid {
        let deadline = self.now + WAIT_TIMEOUT;
        loop {
            let response = self.send_attempt(index, write_id);
            match self.wait_for_uid(&response) {
                Ok(task_uid) => return task_uid,
                Err(error) => assert!(self.now < deadline, "host {index} answers {error:?}"),
            }
        }
    }

    /// Writes the document `document_id`, and waits until the host `index` shows the task as finished.
    pub(super) fn run_task(&mut self, index: usize, document_id: u64) -> TaskUid {
        let body = create_body(document_id, SMALL_BODY_BYTES);
        let task_uid = self.retry_write(index, self.add_keyed_write(CATALOG_INDEX, body));
        self.wait_until(|simulation| simulation.is_finished(index, task_uid));
        task_uid
    }

    /// Waits until `write_count` more writes of the load are acknowledged.
    pub(super) fn wait_for_writes(&mut self, write_count: u64) {
        let task_count = self.checker.lock().get_task_count() + write_count;
        self.wait_until(|simulation| {
            simulation.checker.lock().writes.find_acknowledgement_time(task_count - 1).is_some()
        });
    }

    /// Requires that each of `indexes` finishes a write, and answers a fresh search with it.
    pub(super) fn assert_availability(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let (task_uid, deadline) = (self.run_task(index, 0), self.now + WAIT_TIMEOUT);
            while !self.search(index).is_ok_and(|it| !it.is_stale && it.task_count > task_uid) {
                assert!(self.now < deadline, "host {index} answers no fresh search");
            }
        }
    }

    pub(super) fn wait_until_fresh(&mut self, indexes: &[usize]) {
        self.wait_until(|simulation| indexes.iter().all(|index| simulation.is_fresh(*index)));
    }

    pub(super) fn wait_until_all_vote(&mut self) {
        let indexes = Vec::from_iter(0..self.hosts.len());
        self.wait_for_voters(&indexes);
        self.wait_until_fresh(&indexes);
    }

    pub(super) fn wait_for_leader_among(&mut self, indexes: &[usize]) -> usize {
        let find_leader = |simulation: &Self| {
            indexes.iter().copied().find(|index| {
                let node = simulation.hosts[*index].get_node();
                node.is_some_and(|node| node.consensus().get_view().get_leading_term().is_some())
            })
        };
        self.wait_until(|simulation| find_leader(simulation).is_some());
        find_leader(self).expect("the wait has ended")
    }

    pub(super) fn list_other_hosts(&self, indexes: &[usize]) -> Vec<usize> {
        (0..self.hosts.len()).filter(|index| !indexes.contains(index)).collect()
    }

    /// Loses every message between `left` and `right`.
    pub(super) fn partition_hosts(&self, left: &[usize], right: &[usize]) {
        let links = left.iter().flat_map(|a| right.iter().flat_map(|b| [(*a, *b), (*b, *a)]));
        self.router.lock().blocked_links.extend(links);
    }

    /// Kills the processes of `indexes`, which stay stopped until the scenario starts them.
    pub(super) fn stop_hosts(&mut self, indexes: &[usize]) {
        for &index in indexes {
            self.kill_process(index);
            self.hosts[index].resume_at = Duration::MAX;
        }
    }

    /// Stops the host `index`, and empties its data directory without a reboot.
    pub(super) fn wipe_host(&mut self, index: usize) {
        self.stop_hosts(&[index]);
        self.replace_disk(index, DiskImage::default());
        self.checker.lock().record_wipe(index);
    }

    /// Copies the disk of the host `index` while it is stopped, and starts it again.
    pub(super) fn save_image_during_restart(&mut self, index: usize) -> DiskImage {
        self.kill_process(index);
        let image = self.hosts[index].disk.lock_image().clone();
        self.start_hosts(&[index]);
        image
    }
}
