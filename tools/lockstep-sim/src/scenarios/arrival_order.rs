//! Writes that reach the leader in another order than they reached their nodes.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::TaskRequest;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation};

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::{LEASE_DURATION, WRITE_DURATION, list_links, run_cluster, run_scenario};
use crate::simulation::Simulation;
use crate::workload::VALID_INDEX;

const FEED_BYTES: usize = 300_000;

impl Simulation {
    /// Sends a write of the document 1 whose body has arrived, and takes `duration` to decompress.
    fn send_compressed_feed(&self, index: usize, duration: Duration, is_valid: bool) -> Response {
        let (request, body) = self.record_request(create_request(), 1, FEED_BYTES);
        let body = futures::stream::iter(body).then(move |body| async move {
            tokio::time::sleep(duration).await;
            let error = lockstep_types::ApiError::new(ErrorCode::MalformedPayload, "invalid");
            if is_valid { Ok(body) } else { Err(error) }
        });
        self.submit_stream(index, request, body.boxed())
    }
}

#[test]
fn writes_that_wait_for_a_new_leader_keep_their_order() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        let writes = [(0, FEED_BYTES), (0, SMALL_BYTES), (1, SMALL_BYTES), (2, SMALL_BYTES)].map(
            |(offset, body_bytes)| {
                simulation.run_for_millis(80);
                simulation.send_request(followers[offset], create_request(), 1, body_bytes)
            },
        );
        assert_eq!(writes.map(|write| simulation.wait_for_uid(&write)), [1, 2, 3, 4].map(Ok));
    });
}

#[test]
fn feed_holds_its_position_while_it_is_decompressed() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(followers[0], 2 * LEASE_DURATION, true);
        simulation.run_for_millis(100);
        let change = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert_eq!([feed, change].map(|write| simulation.wait_for_uid(&write)), [Ok(1), Ok(2)]);
    });
}

#[test]
fn invalid_feed_frees_its_position_at_once() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(followers[0], LEASE_DURATION, false);
        simulation.wait_for_queue_length(leader, 1);
        assert_eq!(simulation.wait_for_uid(&feed), Err(ErrorCode::MalformedPayload));
        assert!(simulation.wait_for_queue_length(leader, 0) < WRITE_DURATION);
    });
}

#[test]
fn delayed_write_is_refused_only_if_it_would_revert_a_later_one() {
    run_scenario(|simulation, leader, followers| {
        for (document_id, expected) in [(1, Err(ErrorCode::NoQuorum)), (2, Ok(3))] {
            let delay = Duration::from_millis(600);
            simulation.router.lock().link_delays.insert((followers[0], leader), delay);
            let delayed = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
            simulation.run_for_millis(60);
            simulation.router.lock().link_delays.clear();
            let later = simulation.send_request(leader, create_request(), document_id, SMALL_BYTES);
            assert_eq!(simulation.wait_for_uid(&later), Ok(document_id));
            assert_eq!(simulation.wait_for_uid(&delayed), expected);
        }
    });
}

#[test]
fn new_write_is_refused_if_its_client_disconnects_during_a_short_transit() {
    run_scenario(|simulation, leader, followers| {
        let delay = Duration::from_millis(60);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        for (is_disconnected, expected) in [(true, Err(ErrorCode::NoQuorum)), (false, Ok(1))] {
            let request = create_request();
            let flag = request.client.is_disconnected.clone();
            let write = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
            simulation.run_steps(delay / 2, |_| {});
            flag.store(is_disconnected, Ordering::Relaxed);
            assert_eq!(simulation.wait_for_uid(&write), expected);
        }
    });
}

#[test]
fn change_of_the_version_attribute_keeps_its_position_among_document_writes() {
    run_cluster(3, |simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(followers[0], LEASE_DURATION, true);
        simulation.wait_for_queue_length(leader, 1);
        let index_uid = VALID_INDEX.into();
        let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
        let request = TaskRequest {
            changes_version_attribute: true,
            ..TaskRequest::new(TaskOperation::Index(operation))
        };
        let settings = simulation.send_request(leader, request, 2, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        let change = simulation.send_request(leader, create_request(), 3, SMALL_BYTES);
        let uids = [feed, settings, change].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(uids, [1, 2, 3].map(Ok));
    });
}

/// Delays the messages from and to the host `slow`, and sends each write of it a conflicting one.
fn assert_single_delay(
    simulation: &mut Simulation,
    leader: usize,
    slow: usize,
    delays_ms: [u64; 2],
) {
    let get_delay = |target| Duration::from_millis(delays_ms[usize::from(target == slow)]);
    let delays = list_links(slow).map(|link| (link, get_delay(link.1)));
    simulation.router.lock().link_delays.extend(delays);
    let durations = [(); 8].map(|()| {
        simulation.send_request(slow, create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(delays_ms[0] + 60);
        let started_at = simulation.now;
        let write = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert!(simulation.wait_for_uid(&write).is_ok());
        let duration = simulation.now - started_at;
        simulation.run_steps(LEASE_DURATION, |_| {});
        duration
    });
    let excess = durations.iter().map(|duration| duration.saturating_sub(WRITE_DURATION));
    assert!(excess.sum::<Duration>() < LEASE_DURATION, "{durations:?}");
    assert!(durations[2..].iter().all(|it| *it < 2 * WRITE_DURATION), "{durations:?}");
    let write = simulation.send_request(slow, create_request(), 2, SMALL_BYTES);
    assert!(simulation.wait_for_uid(&write).is_ok(), "no write waits for this one");
}

#[test]
fn writes_of_a_slow_node_delay_conflicting_writes_only_once() {
    run_scenario(|simulation, leader, followers| {
        assert_single_delay(simulation, leader, followers[0], [450, 450]);
    });
    run_scenario(|simulation, leader, followers| {
        assert_single_delay(simulation, leader, followers[0], [0, 1500]);
    });
}
