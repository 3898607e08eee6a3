//! No wrong clock and no lost append lets a write pass a conflicting one that it was sent after.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lockstep_cluster::{ClientConnection, ClusterConfig, TaskRequest};
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation};

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::{
    HOST_COUNT, LEASE_DURATION, WRITE_DURATION, list_links, run_cluster, run_configured_cluster,
    run_scenario,
};
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

/// Nearly the tolerated difference between the rates of two clocks.
pub(super) const CLOCK_DRIFT: f64 = 0.09;

impl Simulation {
    pub(super) fn change_leader(&mut self, leader: usize, target: usize) {
        let name = self.hosts[target].config.name.clone();
        self.hosts[leader]
            .spawn_operation(|node| async move { node.transfer_leadership(Some(&name)).await });
        self.wait_until(|simulation| simulation.find_leader() == Some(target));
    }

    pub(super) fn set_clock_drift(&mut self, index: usize, drift: f64) {
        self.checker.lock().has_wall_clock_errors = true;
        self.hosts[index].clock.set_error(drift, 0);
    }
}

#[test]
fn write_on_a_slow_clock_passes_no_write_that_was_queued_before_it() {
    run_scenario(|simulation, leader, followers| {
        simulation.set_clock_drift(followers[0], -CLOCK_DRIFT);
        // The error of an arrival time grows with the age of the last clock sample.
        for _ in 0..10 {
            let feed = simulation.send_compressed_feed(leader, WRITE_DURATION, true);
            simulation.wait_for_queue_length(leader, 1);
            let change = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
            let uid = simulation.wait_for_uid(&feed).unwrap();
            assert_eq!(simulation.wait_for_uid(&change).unwrap_or(uid + 1), uid + 1);
        }
    });
}

#[test]
fn new_leader_keeps_the_order_of_the_queue_under_clock_drift() {
    run_scenario(|simulation, leader, followers| {
        simulation.set_clock_drift(followers[1], CLOCK_DRIFT);
        let feed = simulation.send_compressed_feed(followers[0], LEASE_DURATION, true);
        simulation.wait_for_queue_length(leader, 1);
        let change = simulation.send_request(followers[1], create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        simulation.crash_host(leader);
        assert_eq!(simulation.wait_for_uid(&feed), Ok(1));
        assert_eq!(simulation.wait_for_uid(&change).unwrap_or(2), 2);
    });
}

#[test]
fn feed_on_a_slow_clock_reverts_no_write_after_its_reservation_was_closed() {
    run_scenario(|simulation, leader, followers| {
        simulation.set_clock_drift(followers[0], -CLOCK_DRIFT);
        let feed = simulation.send_compressed_feed(followers[0], 5 * LEASE_DURATION, true);
        simulation.wait_for_queue_length(leader, 1);
        simulation.router.lock().blocked_links.extend(list_links(followers[0]));
        let change = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert_eq!(simulation.wait_for_uid(&change), Ok(1));
        simulation.router.lock().blocked_links.clear();
        assert_eq!(simulation.wait_for_uid(&feed), Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn corrected_clock_of_the_previous_leader_hides_no_later_write() {
    run_scenario(|simulation, leader, followers| {
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts[leader].clock.set_error(0.0, -900_000);
        simulation.run_for_millis(3000);
        let arrived_at = simulation.now;
        simulation.run_for_millis(300);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.hosts[leader].clock.set_error(0.0, 0);
        simulation.change_leader(leader, followers[1]);
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        let result = simulation.run_request(followers[0], request, SMALL_BYTES);
        assert_eq!(result, Err(ErrorCode::WriteOvertaken));
    });
}

/// Raft rejects appends while no majority has answered for a leader lease, and then accepts more.
#[test]
fn no_write_passes_one_whose_append_was_rejected() {
    // An election would replace the session. The leader does not step down within this timeout.
    let configure = |config: &mut ClusterConfig| config.raft.election_timeout *= 8;
    run_configured_cluster(HOST_COUNT, configure, |simulation, leader, followers| {
        let term = simulation.get_node(leader).consensus().get_view().term;
        // No follower gets a majority of pre-votes without links to the other followers.
        let links = followers.iter().flat_map(|follower| list_links(*follower));
        let follower_links =
            BTreeSet::from_iter(links.filter(|it| it.0 != leader && it.1 != leader));
        simulation.router.lock().blocked_links = follower_links.clone();
        // An earlier append is still uncommitted when heartbeats renew the lease.
        for follower in followers {
            *simulation.get_process(*follower).executor.max_job_millis.lock() = 500;
        }
        let writes = Vec::from_iter((0..60).map(|offset| {
            match offset % 30 {
                0 => simulation.router.lock().blocked_links.extend(list_links(leader)),
                10 => simulation.router.lock().blocked_links = follower_links.clone(),
                _ => {}
            }
            simulation.run_steps(Duration::from_millis(30), |_| {});
            (simulation.now, simulation.send_deletion(leader))
        }));
        // Only a write that has had no position for 2 s may be refused.
        simulation.wait_until(|simulation| {
            for (sent_at, write) in &writes {
                let is_refused = write.get().is_some_and(Result::is_err);
                assert!(!is_refused || simulation.now >= *sent_at + Duration::from_secs(2));
            }
            writes.iter().all(|(_, write)| write.get().is_some())
        });
        let results = writes.iter().map(|(_, write)| simulation.wait_for_uid(write));
        let uids =
            Vec::from_iter(results.filter(|result| *result != Err(ErrorCode::WriteOvertaken)));
        assert_eq!(uids, Vec::from_iter((1..=uids.len().max(59) as u64).map(Ok)));
        assert_eq!(simulation.get_node(leader).consensus().get_view().term, term);
    });
}

#[test]
fn delayed_write_does_not_follow_a_later_change_of_the_version_attribute() {
    run_cluster(3, |simulation, leader, followers| {
        for (changes_version_attribute, expected) in
            [(false, Ok(2)), (true, Err(ErrorCode::WriteOvertaken))]
        {
            simulation.run_for_millis(1000);
            let arrived_at = simulation.now;
            simulation.run_for_millis(100);
            let index_uid = VALID_INDEX.into();
            let operation =
                IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
            let settings = TaskRequest {
                changes_version_attribute,
                ..TaskRequest::new(TaskOperation::Index(operation))
            };
            assert!(simulation.run_request(leader, settings, SMALL_BYTES).is_ok());
            let mut request = create_request();
            request.client.request_age = simulation.now - arrived_at;
            assert_eq!(simulation.run_request(followers[0], request, SMALL_BYTES), expected);
        }
    });
}

/// The wrong clock leaves the arrival of the write from `send_write` too uncertain to pass a settings
/// change, whose body takes `staging_duration`.
fn assert_write_does_not_follow_later_settings(
    simulation: &mut Simulation,
    [leader, submitter]: [usize; 2],
    staging_duration: Duration,
    send_write: fn(&Simulation, usize) -> Response,
) {
    simulation.checker.lock().has_wall_clock_errors = true;
    simulation.hosts[submitter].clock.set_error(0.0, 600_000);
    simulation.router.lock().link_delays.insert((submitter, leader), Duration::from_millis(400));
    simulation.run_for_millis(10_000);
    let write = send_write(simulation, submitter);
    simulation.run_for_millis(60);
    let index_uid = VALID_INDEX.into();
    let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
    let request = TaskRequest::new(TaskOperation::Index(operation));
    let (request, body) = simulation.record_request(request, 1, SMALL_BYTES);
    let body = futures::stream::once(async move {
        tokio::time::sleep(staging_duration).await;
        Ok(body.unwrap())
    });
    let settings = simulation.submit_stream(leader, request, Box::pin(body));
    let uids = [write, settings].map(|write| simulation.wait_for_uid(&write));
    assert!(matches!(uids, [Ok(1), Ok(2)] | [Err(ErrorCode::WriteOvertaken), Ok(1)]), "{uids:?}");
}

#[test]
fn delayed_deletion_does_not_follow_a_later_settings_change_that_it_cannot_pass() {
    run_scenario(|simulation, leader, followers| {
        assert_write_does_not_follow_later_settings(
            simulation,
            [leader, followers[0]],
            Duration::from_millis(500),
            Simulation::send_deletion,
        );
    });
}

/// The deletion has the scope and the cost of a large full feed.
#[test]
fn delayed_large_write_does_not_deadlock_with_a_later_settings_change() {
    run_cluster(3, |simulation, leader, followers| {
        let send_feed = |simulation: &Simulation, index| {
            let operation = IndexOperation::DeleteDocumentsByFilter {
                index_uid: VALID_INDEX.into(),
                version: None,
            };
            let request = TaskRequest::new(TaskOperation::Index(operation));
            simulation.send_request(index, request, 1, 8 << 20)
        };
        assert_write_does_not_follow_later_settings(
            simulation,
            [leader, followers[0]],
            5 * LEASE_DURATION,
            send_feed,
        );
    });
}

#[test]
fn writes_of_two_nodes_revert_no_later_one_through_a_long_election() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        followers[2..].iter().for_each(|follower| simulation.pause_host(*follower, 1800));
        let writes = [0, 1, 0, 1, 0, 1].map(|offset| {
            simulation.run_for_millis(60);
            let index = followers[offset];
            (index, simulation.send_request(index, create_request(), 1, SMALL_BYTES))
        });
        simulation.assert_order_or_refusal(&writes);
    });
}

#[test]
fn new_leader_knows_the_arrival_of_a_write_that_a_retry_has_joined() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(followers[0], 2 * LEASE_DURATION, true);
        simulation.run_for_millis(500);
        let request = TaskRequest { idempotency_key: Some("later".into()), ..create_request() };
        let (request, body) = simulation.record_request(request, 1, SMALL_BYTES);
        simulation.submit_request(leader, request.clone(), body.clone());
        // The log lists this write last.
        let mut earlier = create_request();
        earlier.client.request_age = Duration::from_millis(200);
        let earlier = simulation.send_request(followers[1], earlier, 1, SMALL_BYTES);
        simulation.run_steps(WRITE_DURATION, |_| {});
        let later = simulation.submit_request(followers[2], request, body);
        simulation.run_steps(WRITE_DURATION, |_| {});
        simulation.crash_host(leader);
        let uids = [feed, earlier, later].map(|write| simulation.wait_for_uid(&write));
        assert!(matches!(uids, [Ok(1), Ok(2), Ok(3)] | [Ok(1), Err(_), Ok(2)]), "{uids:?}");
    });
}

#[test]
fn abandoned_write_leaves_the_queue_before_its_node_has_learned_of_the_listing() {
    run_scenario(|simulation, leader, followers| {
        let delay = Duration::from_millis(150);
        simulation.router.lock().link_delays.insert((leader, followers[0]), delay);
        let (request, body) = simulation.record_request(create_request(), 1, SMALL_BYTES);
        let is_disconnected = request.client.is_disconnected.clone();
        let body = futures::stream::once(async move {
            tokio::time::sleep(delay / 2).await;
            is_disconnected.store(true, Ordering::Relaxed);
            Ok(body.unwrap())
        });
        let write = simulation.submit_stream(followers[0], request, Box::pin(body));
        simulation.wait_for_queue_length(leader, 1);
        assert_eq!(simulation.wait_for_uid(&write), Err(ErrorCode::WriteOvertaken));
        assert!(simulation.wait_for_queue_length(leader, 0) < WRITE_DURATION);
    });
}

/// Both writes wait in their nodes for an election. The later one is on a fast clock.
#[test]
fn unlisted_writes_keep_their_order_under_clock_drift() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        followers[2..].iter().for_each(|follower| simulation.pause_host(*follower, 1800));
        simulation.set_clock_drift(followers[1], CLOCK_DRIFT);
        let writes = [0, 1].map(|offset| {
            simulation.run_for_millis(60);
            simulation.send_request(followers[offset], create_request(), 1, SMALL_BYTES)
        });
        let uids = writes.map(|write| simulation.wait_for_uid(&write));
        assert_ne!(uids, [Ok(2), Ok(1)], "the earlier write has reverted the later one");
    });
}

/// No sample has shown the drift when the first attempt reaches the leader.
#[test]
fn drift_that_begins_during_a_partition_hides_no_later_write() {
    run_scenario(|simulation, leader, followers| {
        for &follower in followers {
            simulation.router.lock().blocked_links.insert((follower, leader));
            simulation.set_clock_drift(follower, CLOCK_DRIFT);
            simulation.run_for_millis(4000);
            let arrived_at = simulation.now;
            simulation.run_for_millis(100);
            assert!(simulation.run_request(leader, create_request(), SMALL_BYTES).is_ok());
            simulation.router.lock().blocked_links.clear();
            let mut request = create_request();
            request.client.request_age = simulation.now - arrived_at;
            let delay = Duration::from_millis(150);
            simulation.router.lock().link_delays.insert((follower, leader), delay);
            let result = simulation.run_request(follower, request, SMALL_BYTES);
            assert_eq!(result, Err(ErrorCode::WriteOvertaken));
            simulation.router.lock().link_delays.clear();
        }
    });
}

/// The earlier write arrives before its node's first sample of the leader.
#[test]
fn drift_before_the_first_clock_sample_hides_no_later_write() {
    run_scenario(|simulation, leader, followers| {
        simulation.kill_process(followers[0]);
        simulation.set_clock_drift(followers[0], -CLOCK_DRIFT);
        let arrived_at = simulation.now;
        simulation.run_for_millis(150);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.run_for_millis(3000);
        simulation.start_hosts(&followers[..1]);
        let mut request = create_request();
        request.client.request_age = (simulation.now - arrived_at).mul_f64(1.0 - CLOCK_DRIFT);
        let result = simulation.run_request(followers[0], request, SMALL_BYTES);
        assert_eq!(result, Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn steady_drift_refuses_no_consecutive_writes() {
    run_scenario(|simulation, leader, followers| {
        simulation.set_clock_drift(followers[0], -CLOCK_DRIFT);
        simulation.run_for_millis(3000);
        for index in [leader, followers[0], followers[1], followers[0]].repeat(15) {
            assert_eq!(simulation.run_request(index, create_request(), SMALL_BYTES).err(), None);
        }
    });
}

#[test]
fn write_from_before_the_boot_of_its_leader_reverts_no_later_write() {
    run_scenario(|simulation, leader, followers| {
        let arrived_at = simulation.now;
        simulation.run_for_millis(300);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.run_for_millis(3000);
        simulation.crash_host(followers[1]);
        simulation.start_hosts(&followers[1..2]);
        simulation.run_for_millis(2000);
        simulation.change_leader(leader, followers[1]);
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        let result = simulation.run_request(followers[0], request, SMALL_BYTES);
        assert_eq!(result, Err(ErrorCode::WriteOvertaken));
    });
}

#[derive(Debug)]
struct PipelinedConnection;

impl ClientConnection for PipelinedConnection {
    fn is_closed(&self) -> bool {
        false
    }

    fn has_later_bytes(&self) -> bool {
        true
    }
}

/// The earlier write arrives when the stall begins, and a pipelined request when it ends.
#[test]
fn pipelined_request_does_not_postdate_a_write_in_a_briefly_stalled_node() {
    run_scenario(|simulation, leader, followers| {
        for _ in 0..20 {
            simulation.run_for_millis(1030);
            simulation.pause_host(followers[0], 60);
            simulation.run_for_millis(30);
            let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
            let mut request = create_request();
            request.client.connection = Some(Arc::new(PipelinedConnection));
            let earlier = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
            let [earlier, later] =
                [earlier, later].map(|write| simulation.wait_for_uid(&write).ok());
            assert!(
                earlier < later.or(Some(u64::MAX)),
                "the earlier write has reverted the later one"
            );
        }
    });
}

/// The earlier write arrives when the first stall begins, and a pipelined request when the second ends.
#[test]
fn pipelined_request_does_not_postdate_a_write_across_two_stalls() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(1000);
        simulation.pause_host(followers[0], 300);
        simulation.run_for_millis(100);
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(210);
        simulation.pause_host(followers[0], 300);
        let mut request = create_request();
        request.client.connection = Some(Arc::new(PipelinedConnection));
        let earlier = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
        let uids = [earlier, later].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(uids, [Err(ErrorCode::WriteOvertaken), Ok(1)]);
    });
}
