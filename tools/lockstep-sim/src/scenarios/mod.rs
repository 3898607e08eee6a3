//! Scripted runs of five nodes with the default timeouts. They assert time bounds, which only a
//! simulated clock makes independent of the machine's load. `RUST_LOG` prints their logs.

mod disk_trust;
mod fail_task;
mod index_faults;
mod latency;
mod membership;
mod replica;
mod staleness;
mod stores;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use lockstep_cluster::{ClusterConfig, Node, NodeStatus, RaftConfig, TaskRequest};
use lockstep_payload::PayloadConfig;
use lockstep_types::TaskUid;
use parking_lot::Mutex;

use crate::checker::Write;
use crate::environment::SeededRandom;
use crate::host::{Outage, Process, STEP_DURATION};
use crate::simulation::Simulation;
use crate::workload::{VALID_INDEX, create_document_write};

const HOST_COUNT: usize = 5;
const SEED_COUNT: u64 = 4;
const SMALL_BODY_BYTES: usize = 100;
/// Covers the messages and jobs of a write without a fault. A message takes up to 20 ms.
const WRITE_DURATION: Duration = Duration::from_millis(300);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const LEASE_DURATION: Duration = Duration::from_secs(2);

/// Runs `scenario` with the indexes of the leader and of its followers, once for each seed.
fn run_scenario(scenario: fn(&mut Simulation, usize, &[usize])) {
    run_cluster(HOST_COUNT, scenario);
}

fn run_cluster(host_count: usize, scenario: fn(&mut Simulation, usize, &[usize])) {
    std::env::var("RUST_LOG").iter().for_each(|filter| crate::install_logger(filter));
    for seed in 0..SEED_COUNT {
        let result = crate::run_isolated(seed, move || {
            let config = ClusterConfig {
                raft: RaftConfig { reserve_file_bytes: 0, ..RaftConfig::default() },
                payload: PayloadConfig {
                    journal_slot_count: 2,
                    disk_reserve_bytes: 0,
                    ..Default::default()
                },
                ..ClusterConfig::new(String::new(), "/data".into(), Default::default())
            };
            let mut simulation =
                Simulation::from_config(SeededRandom::new(seed), config, host_count);
            simulation.wait_until(|simulation| {
                let nodes = simulation.hosts.iter().map(|host| host.get_node());
                nodes
                    .into_iter()
                    .all(|node| node.is_some_and(|node| node.replica().leases.is_fresh()))
            });
            simulation.time_completion(0);
            let leader = simulation.find_leader().expect("a task has just finished");
            let followers: Vec<_> = (0..host_count).filter(|index| *index != leader).collect();
            scenario(&mut simulation, leader, &followers);
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

impl Simulation {
    /// Returns the time until `condition` holds.
    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        while !condition(self) {
            assert!(self.now < started_at + WAIT_TIMEOUT, "timed out after {WAIT_TIMEOUT:?}");
            self.run_steps(STEP_DURATION, |_| {});
        }
        self.now - started_at
    }

    fn get_node(&self, index: usize) -> &Node {
        self.hosts[index].get_node().expect("the node is running")
    }

    /// The status depends on the clock of the host's runtime.
    fn get_status(&self, index: usize) -> NodeStatus {
        let _context = self.get_process(index).executor.runtime.enter();
        self.get_node(index).get_node_status()
    }

    fn get_process(&self, index: usize) -> &Process {
        self.hosts[index].process.as_ref().expect("the process is running")
    }

    fn find_leader(&self) -> Option<usize> {
        self.hosts.iter().position(|host| {
            host.get_node()
                .is_some_and(|node| node.consensus().get_view().get_leading_term().is_some())
        })
    }

    fn crash_host(&mut self, index: usize) {
        let outage = Outage { loses_power: true, duration: WAIT_TIMEOUT };
        self.hosts[index].stop_process(self.now, outage, &self.random);
    }

    /// Starts the stopped hosts `indexes`, and waits until their nodes run.
    fn start_hosts(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.hosts[*index].resume_at = self.now);
        self.wait_until(|simulation| {
            indexes.iter().all(|i| simulation.hosts[*i].get_node().is_some())
        });
    }

    /// Runs the simulation until `operation` has completed on the host `index`.
    fn call_node<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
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
    fn send_write(&self, index: usize, body_bytes: usize) -> TaskUid {
        let writes = &mut self.checker.lock().writes;
        let write_id = writes.add_write(|write_id| {
            let request = TaskRequest {
                original_enqueued_at: None,
                authorizing_key_uid: None,
                client: Default::default(),
                operation: create_document_write(VALID_INDEX),
                custom_metadata: Some(write_id.to_string()),
                idempotency_key: None,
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
    fn time_completion(&mut self, index: usize) -> Duration {
        let task_uid = self.send_write(index, SMALL_BODY_BYTES);
        self.wait_until(|simulation| simulation.is_finished(index, task_uid))
    }

    fn is_finished(&self, index: usize, task_uid: TaskUid) -> bool {
        let position = self.get_node(index).read_state(|state| state.last_finished_position());
        position.is_some_and(|position| position.task_uid >= task_uid)
    }

    /// Sends 4,000 writes a minute to `writer` for 4.5 s. Asserts that acknowledgements, and visibility
    /// on `readers`, are never more than `WRITE_DURATION` behind, and that no election occurs.
    fn assert_normal_latency(&mut self, writer: usize, readers: &[usize]) {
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
    fn assert_single_delay(&mut self, writer: usize, bound: Duration) {
        let duration = self.time_completion(writer);
        let expected = bound - 2 * WRITE_DURATION..bound + WRITE_DURATION;
        assert!(expected.contains(&duration), "the task took {duration:?}, not {expected:?}");
        let duration = self.time_completion(writer);
        assert!(duration < WRITE_DURATION, "the next task took {duration:?}");
    }
}

/// Returns both directions of each link of the host `index`.
fn list_links(index: usize) -> impl Iterator<Item = (usize, usize)> {
    let others = (0..HOST_COUNT).filter(move |other| *other != index);
    others.flat_map(move |other| [(index, other), (other, index)])
}
