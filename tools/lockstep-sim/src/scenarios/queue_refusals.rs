//! A queued write is refused only if a later conflicting write is registered.

use std::time::Duration;

use lockstep_cluster::TaskRequest;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation};

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::queue_order::CLOCK_DRIFT;
use super::{HOST_COUNT, LEASE_DURATION, run_scenario};
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

impl Simulation {
    /// Queues a feed of the document 1 that is processed for `lease_count` lease periods.
    fn queue_feed(&mut self, index: usize, lease_count: u32) -> Response {
        self.run_for_millis(1000);
        let feed = self.send_compressed_feed(index, lease_count * LEASE_DURATION, true);
        self.run_for_millis(1000);
        feed
    }

    fn register_document(&mut self, index: usize, document_id: u64) {
        let write = self.send_request(index, create_request(), document_id, SMALL_BYTES);
        self.wait_for_uid(&write).unwrap();
    }

    /// Sends a write of the document 1 that reached its node at `arrived_at`.
    fn send_delayed_write(&self, index: usize, arrived_at: Duration) -> Response {
        let mut request = create_request();
        request.client.request_age = self.now - arrived_at;
        self.send_request(index, request, 1, SMALL_BYTES)
    }
}

#[test]
fn delayed_write_in_the_queue_is_compared_with_a_later_task_after_checkpoints() {
    run_scenario(|simulation, mut leader, followers| {
        for (document_id, new_leader, expected) in [
            (2, None, None),
            (2, Some(followers[2]), None),
            (1, Some(followers[3]), Some(ErrorCode::WriteOvertaken)),
        ] {
            simulation.run_for_millis(1000);
            let arrived_at = simulation.now;
            simulation.run_for_millis(300);
            simulation.register_document(leader, document_id);
            simulation.pause_host(followers[1], 100);
            let write = simulation.send_delayed_write(followers[1], arrived_at);
            let held = simulation.hold_deletion(followers[0]);
            simulation.run_for_millis(20_000);
            if let Some(target) = new_leader {
                simulation.change_leader(std::mem::replace(&mut leader, target), target);
            }
            simulation.run_for_millis(20_000);
            assert!(expected.is_some() || write.get().is_none(), "the write has not waited");
            drop(held);
            assert_eq!(simulation.wait_for_uid(&write).err(), expected);
            simulation.wait_for_truncation();
        }
    });
}

#[test]
fn new_leader_refuses_no_old_queued_write_for_a_task_that_preceded_it() {
    run_scenario(|simulation, leader, followers| {
        simulation.register_document(leader, 1);
        let feed = simulation.queue_feed(followers[0], 20);
        simulation.run_for_millis(35_000);
        simulation.change_leader(leader, followers[1]);
        assert_eq!(simulation.wait_for_uid(&feed), Ok(2));
    });
}

#[test]
fn new_leader_refuses_no_queued_write_for_a_task_that_passed_it() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(1000);
        let index_uid = VALID_INDEX.into();
        let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
        let request = TaskRequest::new(TaskOperation::Index(operation));
        let (request, body) = simulation.record_request(request, 1, SMALL_BYTES);
        let body = futures::stream::once(async move {
            tokio::time::sleep(8 * LEASE_DURATION).await;
            Ok(body.unwrap())
        });
        let settings = simulation.submit_stream(followers[0], request, Box::pin(body));
        simulation.run_for_millis(1000);
        simulation.register_document(leader, 2);
        simulation.change_leader(leader, followers[1]);
        assert_eq!(simulation.wait_for_uid(&settings), Ok(2));
    });
}

#[test]
fn new_leader_refuses_a_write_that_is_queued_behind_later_ones() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.queue_feed(followers[0], 8);
        let (mut request, body) = simulation.record_request(create_request(), 1, SMALL_BYTES);
        let arrived_at = simulation.now;
        simulation.run_for_millis(40);
        let later_writes = Vec::from_iter(
            (0..70).map(|_| simulation.send_request(leader, create_request(), 1, SMALL_BYTES)),
        );
        simulation.wait_for_queue_length(leader, 71);
        request.client.request_age = simulation.now - arrived_at;
        let earlier = simulation.submit_request(followers[1], request, body);
        simulation.run_for_millis(12_000);
        simulation.change_leader(leader, followers[2]);
        let results = [feed, earlier].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(results, [Ok(1), Err(ErrorCode::WriteOvertaken)]);
        assert!(later_writes.iter().all(|write| simulation.wait_for_uid(write).is_ok()));
        let retry = simulation.send_request(followers[1], create_request(), 1, SMALL_BYTES);
        assert_eq!(simulation.wait_for_uid(&retry), Ok(72));
    });
}

/// The duplicate arrives first, but reaches the leader while the other request is proposed.
#[test]
fn queued_duplicate_gets_the_task_of_a_concurrent_request_with_its_key() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(1000);
        for offset_ms in (0..200).step_by(10) {
            let idempotency_key = Some(offset_ms.to_string());
            let request = TaskRequest { idempotency_key, ..create_request() };
            let (mut request, body) = simulation.record_request(request, 1, SMALL_BYTES);
            let original = simulation.submit_request(leader, request.clone(), body.clone());
            simulation.run_for_millis(offset_ms);
            request.client.request_age = Duration::from_millis(offset_ms + 100);
            let duplicate = simulation.submit_request(followers[0], request, body);
            let uid = simulation.wait_for_uid(&original).unwrap();
            assert_eq!(simulation.wait_for_uid(&duplicate), Ok(uid));
            simulation.run_for_millis(1000);
        }
    });
}

#[test]
fn new_leader_refuses_no_old_queued_write_under_constant_clock_offsets() {
    run_scenario(|simulation, leader, followers| {
        simulation.checker.lock().has_wall_clock_errors = true;
        for host in &simulation.hosts {
            host.clock.set_error(0.0, 100_000 * host.index as i64);
        }
        let mut writes = vec![simulation.queue_feed(followers[0], 30)];
        for index in [followers[0], leader, followers[1]].repeat(2) {
            writes.push(simulation.send_request(index, create_request(), 1, SMALL_BYTES));
            simulation.run_for_millis(500);
        }
        simulation.run_for_millis(40_000);
        assert!(writes[0].get().is_none(), "the feed has not waited");
        simulation.change_leader(leader, followers[1]);
        for (uid, write) in (1..).zip(&writes) {
            assert_eq!(simulation.wait_for_uid(write), Ok(uid));
        }
    });
}

/// Sends writes of distinct documents, each `AGE_MILLIS` old, while the leader's clock begins to drift.
fn assert_new_drift_refuses_no_write<const AGE_MILLIS: u64>() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3000);
        simulation.set_clock_drift(leader, CLOCK_DRIFT);
        let writes = Vec::from_iter((1..=100).map(|document_id| {
            simulation.run_for_millis(10);
            let mut request = create_request();
            request.client.request_age = Duration::from_millis(AGE_MILLIS);
            simulation.send_request(followers[0], request, document_id, SMALL_BYTES)
        }));
        for write in &writes {
            simulation.wait_for_uid(write).expect("a write without a conflict is refused");
        }
    });
}

#[test]
fn new_drift_refuses_no_unlisted_write() {
    assert_new_drift_refuses_no_write::<0>();
}

#[test]
fn new_drift_refuses_no_listed_write() {
    assert_new_drift_refuses_no_write::<250>();
}

#[test]
fn queued_write_is_not_refused_for_a_task_beyond_the_retention_budget() {
    run_scenario(|simulation, _, _| {
        simulation.restart_with_config(|config| config.replica.retention_budget_bytes = Some(0));
        let leader = simulation.find_leader().unwrap();
        let [submitter, holder] = [1, 2].map(|offset| (leader + offset) % HOST_COUNT);
        simulation.run_for_millis(5000);
        let arrived_at = simulation.now - Duration::from_millis(300);
        simulation.register_document(leader, 2);
        simulation.pause_host(submitter, 100);
        let write = simulation.send_delayed_write(submitter, arrived_at);
        let held = simulation.hold_deletion(holder);
        simulation.run_for_millis(40_000);
        assert!(write.get().is_none(), "the write has not waited");
        drop(held);
        simulation.wait_for_uid(&write).expect("a truncated task counts as a conflict");
    });
}

#[test]
fn new_leader_refuses_no_old_queued_write_for_an_earlier_task_under_drift() {
    run_scenario(|simulation, leader, followers| {
        simulation.set_clock_drift(followers[0], CLOCK_DRIFT);
        simulation.run_for_millis(3000);
        simulation.register_document(leader, 2);
        let feed = simulation.queue_feed(followers[0], 20);
        simulation.run_for_millis(35_000);
        assert!(feed.get().is_none(), "the feed has not waited");
        simulation.change_leader(leader, followers[1]);
        simulation.wait_for_uid(&feed).expect("a truncated task counts as a conflict");
    });
}

/// After the step, the first task's timestamp is above that of the write's arrival.
#[test]
fn new_leader_refuses_no_write_for_a_task_before_a_backward_clock_step() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3000);
        simulation.register_document(leader, 1);
        simulation.run_for_millis(1000);
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts.iter().for_each(|host| host.clock.set_error(0.0, -10_000_000));
        simulation.run_for_millis(4000);
        simulation.crash_host(leader);
        let write = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.wait_for_uid(&write).expect("an earlier task counts as a later one");
    });
}
