//! Scripted runs of five nodes with the default timeouts. They assert time bounds, which only a
//! simulated clock makes independent of the machine's load.

mod replica;

use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::{ClusterConfig, Node, RaftConfig, TaskRequest};
use lockstep_payload::PayloadConfig;
use lockstep_types::TaskUid;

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
                Simulation::from_config(SeededRandom::new(seed), config, HOST_COUNT);
            simulation.wait_until(|simulation| {
                let nodes = simulation.hosts.iter().map(|host| host.get_node());
                nodes
                    .into_iter()
                    .all(|node| node.is_some_and(|node| node.replica().leases.is_fresh()))
            });
            simulation.time_completion(0);
            let leader = simulation.find_leader().expect("a task has just finished");
            let followers: Vec<_> = (0..HOST_COUNT).filter(|index| *index != leader).collect();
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

    /// Sends a write to the host `index`, and returns its task uid if writes are not reordered.
    fn send_write(&self, index: usize, body_bytes: usize) -> TaskUid {
        let writes = &mut self.checker.lock().writes;
        let write_id = writes.add_write(|write_id| {
            let request = TaskRequest {
                authorizing_key_uid: None,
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

#[test]
fn crashed_replica_delays_one_task_by_one_lease() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(followers[0]);
        simulation.assert_single_delay(leader, LEASE_DURATION);
    });
}

#[test]
fn isolated_replica_delays_one_task_by_one_lease() {
    run_scenario(|simulation, leader, followers| {
        simulation.router.lock().blocked_links.extend(list_links(followers[0]));
        simulation.assert_single_delay(leader, LEASE_DURATION);
    });
}

#[test]
fn new_leader_finishes_tasks_one_lease_after_its_election() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        simulation.assert_single_delay(followers[0], LEASE_DURATION);
    });
}

#[test]
fn stuck_majority_holds_its_searches_after_thirty_seconds() {
    run_scenario(|simulation, leader, followers| {
        followers[1..]
            .iter()
            .for_each(|index| simulation.get_process(*index).engine.set_batches_stalled(true));
        simulation.assert_single_delay(leader, Duration::from_secs(30));
    });
}

/// The leader sees a follower with 400 ms fsyncs as one whose replies are up to 2.4 s late.
#[test]
fn follower_with_late_replies_publishes_tasks_at_once() {
    run_scenario(|simulation, _leader, followers| {
        let links = list_links(followers[0]).filter(|(source, _)| *source == followers[0]);
        let delays = links.map(|link| (link, Duration::from_millis(2200)));
        simulation.router.lock().link_delays.extend(delays);
        simulation.assert_normal_latency(followers[1], followers);
    });
}

#[test]
fn slow_leader_disk_delays_no_write() {
    run_scenario(|simulation, leader, followers| {
        *simulation.get_process(leader).executor.max_job_millis.lock() = 1600;
        simulation.assert_normal_latency(followers[0], followers);
    });
}

#[test]
fn distant_leader_hands_over_within_four_seconds() {
    run_scenario(|simulation, leader, followers| {
        let delays = list_links(leader).map(|link| (link, Duration::from_millis(100)));
        simulation.router.lock().link_delays.extend(delays);
        let duration = simulation
            .wait_until(|simulation| simulation.find_leader().is_some_and(|index| index != leader));
        assert!(duration < Duration::from_secs(4), "the handover took {duration:?}");
        simulation.time_completion(followers[0]);
        simulation.assert_normal_latency(followers[0], followers);
    });
}

/// The crashed member pins the retention floor, so only applying the task can release the payload.
#[test]
fn prepared_payload_is_released_while_it_is_retained() {
    run_scenario(|simulation, leader, followers| {
        simulation.wait_until(|simulation| {
            simulation.get_node(leader).payloads().get_usage().payload_count == 0
        });
        simulation.crash_host(followers[0]);
        let body_bytes = simulation.base_config.replica.min_preparation_bytes;
        simulation.send_write(leader, body_bytes as usize);
        let count_preparations =
            |simulation: &Simulation| simulation.get_process(leader).engine.count_preparations();
        simulation.wait_until(|simulation| count_preparations(simulation) == 1);
        let duration = simulation.wait_until(|simulation| count_preparations(simulation) == 0);
        assert!(duration < Duration::from_secs(4), "the release took {duration:?}");
        assert_eq!(simulation.get_node(leader).payloads().get_usage().payload_bytes, body_bytes);
    });
}
