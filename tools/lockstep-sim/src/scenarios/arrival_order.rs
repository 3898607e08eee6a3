//! Writes that reach the leader in another order than they reached their nodes.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::TaskRequest;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation};

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::{HOST_COUNT, LEASE_DURATION, WRITE_DURATION, list_links, run_cluster, run_scenario};
use crate::checker::Write;
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

const FEED_BYTES: usize = 300_000;

impl Simulation {
    /// Sends a write of the document 1 whose body has arrived, and takes `duration` to decompress.
    pub(super) fn send_compressed_feed(
        &self,
        index: usize,
        duration: Duration,
        is_valid: bool,
    ) -> Response {
        let (request, body) = self.record_request(create_request(), 1, FEED_BYTES);
        let body = futures::stream::iter(body).then(move |body| async move {
            tokio::time::sleep(duration).await;
            let error = lockstep_types::ApiError::new(ErrorCode::MalformedPayload, "invalid");
            if is_valid { Ok(body) } else { Err(error) }
        });
        self.submit_stream(index, request, body.boxed())
    }

    /// Sends a deletion of all documents, which has no payload.
    pub(super) fn send_deletion(&self, index: usize) -> Response {
        let operation = IndexOperation::DeleteAllDocuments { index_uid: VALID_INDEX.into() };
        self.send_operation(index, TaskOperation::Index(operation))
    }

    pub(super) fn send_operation(&self, index: usize, operation: TaskOperation) -> Response {
        self.send_request_without_body(index, TaskRequest::new(operation))
    }

    pub(super) fn send_request_without_body(
        &self,
        index: usize,
        mut request: TaskRequest,
    ) -> Response {
        let write = Write::new(request.clone(), None);
        request.custom_metadata = Some(self.checker.lock().writes.add_write(|_| write).to_string());
        self.submit_write(index, request, None)
    }
}

#[test]
fn writes_that_wait_for_a_new_leader_revert_no_later_one() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        let writes = [(0, FEED_BYTES), (0, SMALL_BYTES), (1, SMALL_BYTES), (2, SMALL_BYTES)].map(
            |(offset, body_bytes)| {
                simulation.run_for_millis(80);
                let index = followers[offset];
                (index, simulation.send_request(index, create_request(), 1, body_bytes))
            },
        );
        simulation.assert_order_or_refusal(&writes);
    });
}

#[test]
fn election_refuses_no_write_without_a_conflict() {
    run_scenario(|simulation, leader, followers| {
        simulation.crash_host(leader);
        let writes = [0, 1, 2].map(|offset| {
            simulation.run_for_millis(80);
            simulation.send_request(followers[offset], create_request(), offset as u64, SMALL_BYTES)
        });
        for write in &writes {
            assert_eq!(simulation.wait_for_uid(write).err(), None);
        }
    });
}

#[test]
fn writes_keep_their_order_while_the_voters_change() {
    run_scenario(|simulation, leader, followers| {
        // The second removal also has writes without a payload.
        for (follower, has_deletions) in [(followers[0], false), (followers[1], true)] {
            simulation.run_for_millis(4000);
            let get_epoch = |simulation: &Simulation| {
                simulation.get_node(leader).read_state(|state| state.membership_epoch())
            };
            let (epoch, name) =
                (get_epoch(simulation), simulation.hosts[follower].config.name.clone());
            let delay = Duration::from_millis(40);
            simulation
                .router
                .lock()
                .link_delays
                .extend((0..HOST_COUNT).flat_map(list_links).map(|link| (link, delay)));
            simulation.hosts[leader]
                .spawn_operation(|node| async move { node.remove_member(&name).await });
            let writes = Vec::from_iter((0..55).map(|offset| {
                simulation.run_for_millis(30);
                match has_deletions && offset % 4 == 3 {
                    true => simulation.send_deletion(leader),
                    false => simulation.send_request(leader, create_request(), 1, SMALL_BYTES),
                }
            }));
            assert!(get_epoch(simulation) > epoch);
            let uids =
                Vec::from_iter(writes.iter().flat_map(|write| simulation.wait_for_uid(write)));
            assert!(uids.is_sorted() && uids.len() >= 45, "{uids:?}");
        }
    });
}

#[test]
fn write_of_a_node_without_a_leader_does_not_revert_a_later_one() {
    run_scenario(|simulation, leader, followers| {
        simulation.router.lock().blocked_links.extend(list_links(followers[0]));
        simulation.wait_until(|simulation| {
            simulation.get_node(followers[0]).consensus().get_view().leader_id.is_none()
        });
        let first = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(2200);
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert_eq!(simulation.wait_for_uid(&later), Ok(1));
        simulation.router.lock().blocked_links.clear();
        assert!(first.get().is_none(), "the first write has not waited for the leader");
        assert_eq!(simulation.wait_for_uid(&first), Err(ErrorCode::WriteOvertaken));
        simulation.assert_task_count_stays(2);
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
        for (document_id, expected) in [(1, Err(ErrorCode::WriteOvertaken)), (2, Ok(3))] {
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
        for (is_disconnected, expected) in [(true, Err(ErrorCode::WriteOvertaken)), (false, Ok(1))]
        {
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

#[test]
fn reservation_that_arrives_after_its_cancelation_delays_no_write() {
    run_scenario(|simulation, leader, followers| {
        let delay = Duration::from_millis(150);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let feed = simulation.send_compressed_feed(followers[0], Duration::from_millis(40), false);
        simulation.run_for_millis(20);
        simulation.router.lock().link_delays.clear();
        assert_eq!(simulation.wait_for_uid(&feed), Err(ErrorCode::MalformedPayload));
        simulation.run_steps(2 * delay, |_| {});
        let started_at = simulation.now;
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        assert!(simulation.now - started_at < WRITE_DURATION);
    });
}

#[test]
fn slow_clock_of_the_previous_leader_hides_no_later_write() {
    run_scenario(|simulation, leader, followers| {
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts[leader].clock.set_error(0.0, -900_000);
        simulation.run_for_millis(3000);
        let arrived_at = simulation.now;
        simulation.run_for_millis(300);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.crash_host(leader);
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        assert_eq!(
            simulation.run_request(followers[0], request, SMALL_BYTES),
            Err(ErrorCode::WriteOvertaken)
        );
    });
}

/// Kills four leaders, each before its timeout for resubmissions ends. Returns the fifth.
fn kill_leaders(simulation: &mut Simulation, mut leader: usize) -> usize {
    for _ in 0..4 {
        simulation.kill_process(leader);
        simulation.run_for_millis(1500);
        simulation.start_hosts(&[leader]);
        simulation.run_for_millis(2000);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        leader = simulation.find_leader().expect("there is one");
    }
    leader
}

fn assert_dead_write_is_closed(simulation: &mut Simulation, leader: usize, submitter: usize) {
    simulation.send_compressed_feed(submitter, 10 * LEASE_DURATION, true);
    simulation.wait_for_queue_length(leader, 1);
    if submitter != leader {
        simulation.crash_host(submitter);
    }
    let leader = kill_leaders(simulation, leader);
    let count = simulation.get_node(leader).read_state(|state| state.queued_writes().len());
    assert_eq!(count, 0, "the write is still queued");
}

#[test]
fn write_of_a_dead_node_leaves_the_queue_while_leaders_keep_failing() {
    run_scenario(|simulation, leader, followers| {
        assert_dead_write_is_closed(simulation, leader, followers[0]);
    });
}

#[test]
fn write_of_a_restarted_node_leaves_the_queue_while_leaders_keep_failing() {
    run_cluster(3, |simulation, leader, _| assert_dead_write_is_closed(simulation, leader, leader));
}

#[test]
fn old_write_of_a_live_node_outlasts_a_pause_during_a_leader_change() {
    run_scenario(|simulation, leader, followers| {
        let feed = simulation.send_compressed_feed(followers[0], 7 * LEASE_DURATION, true);
        simulation.run_steps(4 * LEASE_DURATION, |_| {});
        let change = simulation.send_request(followers[1], create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        simulation.crash_host(leader);
        simulation.pause_host(followers[0], 1900);
        assert_eq!([feed, change].map(|write| simulation.wait_for_uid(&write)), [Ok(1), Ok(2)]);
    });
}

/// The node knows the leader's time only to within the delay of a heartbeat.
#[test]
fn write_through_a_distant_node_may_follow_one_of_that_node_or_one_before_its_delay() {
    run_scenario(|simulation, leader, followers| {
        let delays = list_links(followers[0]).map(|link| (link, Duration::from_millis(200)));
        simulation.router.lock().link_delays.extend(delays);
        simulation.run_for_millis(30_000);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.run_for_millis(200);
        for uid in 2..5 {
            assert_eq!(
                simulation.run_request(followers[0], create_request(), SMALL_BYTES),
                Ok(uid)
            );
        }
        let first = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert_eq!(simulation.wait_for_uid(&first), Ok(5));
        let second = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.assert_order_or_refusal(&[(leader, first), (followers[0], second)]);
    });
}

#[test]
fn write_on_an_asymmetric_link_does_not_revert_a_later_one() {
    run_scenario(|simulation, leader, followers| {
        for (uid, clock_error_micros) in [(1, 0), (2, -600_000), (3, 600_000)] {
            simulation.checker.lock().has_wall_clock_errors = true;
            simulation.hosts[followers[0]].clock.set_error(0.0, clock_error_micros);
            let delay = Duration::from_millis(400);
            simulation.router.lock().link_delays.insert((followers[0], leader), delay);
            simulation.run_for_millis(30_000);
            let first = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
            simulation.run_for_millis(60);
            let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
            assert_eq!(simulation.wait_for_uid(&later), Ok(uid));
            assert_eq!(simulation.wait_for_uid(&first), Err(ErrorCode::WriteOvertaken));
        }
    });
}

#[test]
fn write_follows_an_earlier_one_that_the_previous_leader_registered_after_its_arrival() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3000);
        let feed = simulation.send_compressed_feed(leader, Duration::from_millis(600), true);
        simulation.run_for_millis(200);
        let arrived_at = simulation.now;
        assert_eq!(simulation.wait_for_uid(&feed), Ok(1));
        simulation.crash_host(leader);
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        let change = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
        assert_eq!(simulation.wait_for_uid(&change), Ok(2));
    });
}

#[test]
fn delayed_write_reverts_no_later_one_in_the_queue() {
    run_scenario(|simulation, leader, followers| {
        let delay = Duration::from_millis(300);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let delayed = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(60);
        simulation.router.lock().link_delays.clear();
        let feed = simulation.send_compressed_feed(leader, LEASE_DURATION, true);
        simulation.assert_order_or_refusal(&[(followers[0], delayed), (leader, feed)]);
    });
}

#[test]
fn delayed_write_is_not_refused_for_a_later_one_that_leaves_the_queue() {
    run_scenario(|simulation, leader, followers| {
        let delay = Duration::from_millis(300);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let delayed = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(60);
        simulation.router.lock().link_delays.clear();
        let feed = simulation.send_compressed_feed(leader, LEASE_DURATION, false);
        let results = [delayed, feed].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(results, [Ok(1), Err(ErrorCode::MalformedPayload)]);
    });
}

#[test]
fn write_neither_waits_for_an_earlier_one_nor_is_reverted_while_several_nodes_are_slow() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3000);
        for follower in &followers[..2] {
            let mut request = create_request();
            request.client.request_age = Duration::from_millis(100);
            assert!(simulation.run_request(*follower, request, SMALL_BYTES).is_ok());
            simulation.run_for_millis(200);
        }
        let delay = Duration::from_millis(180);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let delayed = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(60);
        simulation.router.lock().link_delays.clear();
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert!(simulation.wait_until(|_| later.get().is_some()) < WRITE_DURATION);
        simulation.assert_order_or_refusal(&[(followers[0], delayed), (leader, later)]);
    });
}

#[test]
fn queued_write_does_not_revert_a_later_one_after_the_leader_restarts() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(3000);
        let arrived_at = simulation.now;
        simulation.run_for_millis(500);
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        assert_eq!(simulation.wait_for_uid(&later), Ok(1));
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        let (request, body) = simulation.record_request(request, 1, FEED_BYTES);
        let body = futures::stream::iter(body).then(|body| async move {
            tokio::time::sleep(Duration::from_millis(800)).await;
            Ok(body)
        });
        let feed = simulation.submit_stream(followers[0], request, body.boxed());
        simulation.wait_for_queue_length(leader, 1);
        simulation.run_for_millis(700);
        let restarted_hosts = [&[leader], &followers[1..]].concat();
        restarted_hosts.iter().for_each(|&index| simulation.kill_process(index));
        simulation.start_hosts(&restarted_hosts);
        // The submitter accepts no clock sample with such a round trip.
        let delays = restarted_hosts
            .iter()
            .map(|&index| ((index, followers[0]), Duration::from_millis(1050)));
        simulation.router.lock().link_delays.extend(delays);
        simulation.wait_until(|simulation| simulation.find_leader().is_some());
        simulation.run_for_millis(3000);
        simulation.router.lock().link_delays.clear();
        assert_eq!(simulation.wait_for_uid(&feed), Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn repeated_version_attribute_waits_for_a_feed_only_if_its_node_missed_a_change() {
    run_cluster(3, |simulation, leader, followers| {
        let index_uid = VALID_INDEX.into();
        let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: true };
        let request = TaskRequest::new(TaskOperation::Index(operation));
        let change = TaskRequest { changes_version_attribute: true, ..request.clone() };
        assert_eq!(simulation.run_request(leader, change, SMALL_BYTES), Ok(1));
        for (first_uid, expected) in [(1, [2, 3]), (4, [5, 4])] {
            simulation.run_for_millis(1000);
            let feed = simulation.send_compressed_feed(leader, 2 * LEASE_DURATION, true);
            simulation.wait_for_queue_length(leader, 1);
            let request =
                TaskRequest { first_unapplied_task_uid: Some(first_uid), ..request.clone() };
            let settings = simulation.send_request(followers[0], request, 2, SMALL_BYTES);
            let uids = [feed, settings].map(|write| simulation.wait_for_uid(&write));
            assert_eq!(uids, expected.map(Ok));
        }
    });
}
