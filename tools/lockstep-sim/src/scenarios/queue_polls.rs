//! A long write queue adds no work while it waits.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use lockstep_cluster::TaskRequest;
use lockstep_tasks::MAX_QUEUED_WRITE_COUNT;
use lockstep_types::ErrorCode;

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::{LEASE_DURATION, list_links, run_scenario};
use crate::simulation::Simulation;

const WRITE_COUNT: usize = 200;
/// Above `max_inline_bytes`.
const STAGED_BYTES: usize = 140_000;

impl Simulation {
    /// Sends conflicting writes to the host `index`, which wait behind the one queued write. Returns
    /// them in the order of the queue, which may differ among simultaneous ones.
    fn queue_many_writes(&mut self, index: usize, write_count: usize) -> Vec<Response> {
        let writes = BTreeMap::from_iter((0..write_count).map(|_| {
            self.run_for_millis(2);
            let (request, body) = self.record_request(create_request(), 1, SMALL_BYTES);
            (request.custom_metadata.clone(), self.submit_request(index, request, body))
        }));
        self.wait_for_queue_length(index, write_count + 1);
        self.run_for_millis(5000);
        self.get_node(index).read_state(|state| {
            state.queued_writes().skip(1).map(|it| writes[&it.custom_metadata].clone()).collect()
        })
    }

    /// Returns two attempts of one write with an idempotency key.
    fn record_request_and_retry(&self, body_bytes: usize) -> [(TaskRequest, Option<Bytes>); 2] {
        let request = TaskRequest { idempotency_key: Some("queued".into()), ..create_request() };
        let original = self.record_request(request, 1, body_bytes);
        let write_id = original.0.custom_metadata.as_ref().unwrap().parse().unwrap();
        [original, self.checker.lock().writes.begin_attempt(write_id)]
    }

    fn measure_messages_per_second(&mut self) -> u64 {
        let initial_count = self.router.lock().message_count;
        self.run_for_millis(5000);
        (self.router.lock().message_count - initial_count) / 5
    }
}

#[test]
fn message_rate_does_not_grow_with_the_write_queue() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(followers[0]);
        let idle_rate = simulation.measure_messages_per_second();
        let writes = simulation.queue_many_writes(followers[1], WRITE_COUNT);
        for (source, target) in [(leader, followers[2]), (followers[2], followers[1])] {
            let rate = simulation.measure_messages_per_second();
            assert!(rate < idle_rate + 100, "{rate} messages a second, against {idle_rate}");
            simulation.change_leader(source, target);
            simulation.run_for_millis(10_000);
        }
        drop(held);
        for (uid, write) in (1..).zip(&writes) {
            assert_eq!(simulation.wait_for_uid(write), Ok(uid));
        }
    });
}

#[test]
fn many_queued_writes_outlast_a_crash_of_the_leader() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(followers[0]);
        let writes = simulation.queue_many_writes(followers[1], WRITE_COUNT);
        simulation.crash_host(leader);
        simulation.run_for_millis(10_000);
        drop(held);
        for (uid, write) in (1..).zip(&writes) {
            assert_eq!(simulation.wait_for_uid(write), Ok(uid));
        }
    });
}

#[test]
fn many_queued_writes_of_a_partitioned_node_time_out() {
    run_scenario(|simulation, leader, followers| {
        let _held = simulation.hold_deletion(followers[0]);
        let writes = simulation.queue_many_writes(followers[1], WRITE_COUNT);
        simulation.router.lock().blocked_links.extend(list_links(followers[1]));
        let partitioned_at = simulation.now;
        assert!(simulation.wait_for_queue_length(leader, 1) < LEASE_DURATION * 3 / 2);
        for write in &writes {
            assert_eq!(simulation.wait_for_uid(write), Err(ErrorCode::WriteOutcomeUnknown));
        }
        assert!(simulation.now - partitioned_at < simulation.base_config.write_timeout * 3 / 2);
    });
}

#[test]
fn full_queue_stores_no_payload_of_a_refused_write() {
    run_scenario(|simulation, leader, _| {
        let _held = simulation.hold_deletion(leader);
        simulation.queue_many_writes(leader, MAX_QUEUED_WRITE_COUNT - 1);
        let get_last_payload = |simulation: &Simulation| {
            simulation.get_node(leader).payloads().list_payloads().into_iter().max()
        };
        let last_payload = get_last_payload(simulation);
        // A delayed write waits for earlier ones before it is listed or refused.
        let mut request = create_request();
        request.client.request_age = Duration::from_millis(500);
        let result = simulation.run_request(leader, request, SMALL_BYTES);
        assert_eq!(result, Err(ErrorCode::TooManyRequests));
        assert_eq!(get_last_payload(simulation), last_payload);
    });
}

#[test]
fn message_rate_does_not_grow_with_the_refusals_of_a_full_queue() {
    run_scenario(|simulation, leader, followers| {
        let _held = simulation.hold_deletion(leader);
        simulation.queue_many_writes(leader, MAX_QUEUED_WRITE_COUNT - 1);
        let idle_rate = simulation.measure_messages_per_second();
        let writes = Vec::from_iter((0..500).map(|number| {
            let idempotency_key = (number % 2 == 0).then(|| format!("refused-{number}"));
            let request = TaskRequest { idempotency_key, ..create_request() };
            simulation.send_request(followers[0], request, 1, SMALL_BYTES)
        }));
        let rate = simulation.measure_messages_per_second();
        assert!(rate < idle_rate + 100, "each refusal calls the leader");
        for write in &writes {
            assert_eq!(simulation.wait_for_uid(write), Err(ErrorCode::TooManyRequests));
        }
    });
}

#[test]
fn full_queue_refuses_no_retry_of_a_registered_or_queued_write() {
    run_scenario(|simulation, leader, followers| {
        let [registered, queued] = ["registered", "queued"].map(|key| {
            let request = TaskRequest { idempotency_key: Some(key.into()), ..create_request() };
            simulation.record_request(request, 1, SMALL_BYTES)
        });
        let original =
            simulation.submit_request(leader, registered.0.clone(), registered.1.clone());
        assert_eq!(simulation.wait_for_uid(&original), Ok(1));
        let held = simulation.hold_deletion(leader);
        simulation.queue_many_writes(leader, MAX_QUEUED_WRITE_COUNT - 2);
        let original = simulation.submit_request(followers[0], queued.0.clone(), queued.1.clone());
        simulation.wait_for_queue_length(followers[1], MAX_QUEUED_WRITE_COUNT);
        let retries = [registered, queued].map(|(request, _)| {
            let write_id = request.custom_metadata.unwrap().parse().unwrap();
            let (request, body) = simulation.checker.lock().writes.begin_attempt(write_id);
            simulation.submit_request(followers[1], request, body)
        });
        assert_eq!(simulation.wait_for_uid(&retries[0]), Ok(1));
        simulation.run_for_millis(1000);
        drop(held);
        let expected = Ok(MAX_QUEUED_WRITE_COUNT as u64);
        assert_eq!(simulation.wait_for_uid(&original), expected);
        assert_eq!(simulation.wait_for_uid(&retries[1]), expected);
    });
}

#[test]
fn full_queue_of_a_new_leader_refuses_no_retry_of_a_queued_write() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(leader);
        simulation.queue_many_writes(leader, MAX_QUEUED_WRITE_COUNT - 2);
        let [original, retry] = simulation.record_request_and_retry(SMALL_BYTES);
        let original = simulation.submit_request(followers[0], original.0, original.1);
        simulation.wait_for_queue_length(followers[1], MAX_QUEUED_WRITE_COUNT);
        simulation.run_for_millis(1000);
        // The new leader learns the key only from the original's submitter.
        simulation.router.lock().blocked_links.extend(list_links(followers[0]));
        simulation.change_leader(leader, followers[1]);
        simulation.run_for_millis(1000);
        let retry = simulation.submit_request(followers[1], retry.0, retry.1);
        assert_eq!(simulation.wait_for_uid(&retry), Err(ErrorCode::WriteOutcomeUnknown));
        simulation.router.lock().blocked_links.clear();
        simulation.run_for_millis(5000);
        let other = TaskRequest { idempotency_key: Some("other".into()), ..create_request() };
        let result = simulation.run_request(followers[1], other, SMALL_BYTES);
        assert_eq!(result, Err(ErrorCode::TooManyRequests));
        drop(held);
        assert_eq!(simulation.wait_for_uid(&original), Ok(MAX_QUEUED_WRITE_COUNT as u64 - 1));
    });
}

#[test]
fn full_queue_refuses_no_retry_of_a_reserved_write() {
    run_scenario(|simulation, leader, followers| {
        let _held = simulation.hold_deletion(leader);
        let [(request, _), retry] = simulation.record_request_and_retry(SMALL_BYTES);
        let body = Box::pin(futures::stream::pending());
        let original = simulation.submit_stream(followers[0], request, body);
        simulation.wait_for_queue_length(leader, 2);
        for _ in 2..MAX_QUEUED_WRITE_COUNT {
            simulation.run_for_millis(2);
            simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        }
        simulation.wait_for_queue_length(followers[1], MAX_QUEUED_WRITE_COUNT);
        let retry = simulation.submit_request(followers[1], retry.0, retry.1);
        assert_eq!(simulation.wait_for_uid(&retry), Err(ErrorCode::WriteOutcomeUnknown));
        for body_bytes in [SMALL_BYTES, STAGED_BYTES] {
            let other = TaskRequest { idempotency_key: Some("other".into()), ..create_request() };
            let result = simulation.run_request(followers[1], other, body_bytes);
            assert_eq!(result, Err(ErrorCode::TooManyRequests));
        }
        assert!(original.get().is_none(), "the original has left the queue");
    });
}

#[test]
fn message_rate_does_not_grow_with_the_refusals_of_staged_writes() {
    run_scenario(|simulation, leader, followers| {
        let _held = simulation.hold_deletion(leader);
        simulation.queue_many_writes(leader, MAX_QUEUED_WRITE_COUNT - 1);
        let idle_rate = simulation.measure_messages_per_second();
        let writes = Vec::from_iter(
            (0..60)
                .map(|_| simulation.send_request(followers[0], create_request(), 1, STAGED_BYTES)),
        );
        let rate = simulation.measure_messages_per_second();
        for write in &writes {
            assert_eq!(simulation.wait_for_uid(write), Err(ErrorCode::TooManyRequests));
        }
        assert!(
            rate < idle_rate + 100,
            "each refusal takes several messages: {rate} a second, against {idle_rate}"
        );
    });
}
