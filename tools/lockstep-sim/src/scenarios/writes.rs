//! The order of writes, their refusal, and their timestamps.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lockstep_cluster::TaskRequest;
use lockstep_runtime::Clock;
use lockstep_tasks::{ApiKey, ApiKeyChange};
use lockstep_types::ErrorCode;

use super::client_operations::{SMALL_BYTES, create_request};
use super::{LEASE_DURATION, WRITE_DURATION, run_cluster, run_scenario};
use crate::engine::PreparationFault;
use crate::simulation::Simulation;

const MEDIUM_BYTES: usize = 100_000;
const FEED_BYTES: usize = 3_000_000;
const LARGE_BYTES: usize = 8 << 20;

#[test]
fn only_a_write_to_the_same_document_waits_for_a_feed() {
    run_scenario(|simulation, leader, followers| {
        // The feed is copied to the majority over slow links, while small writes use none.
        let delays = followers[1..].iter().map(|index| ((followers[0], *index), WRITE_DURATION));
        simulation.router.lock().link_delays.extend(delays);
        let feed = simulation.send_request(followers[0], create_request(), 1, FEED_BYTES);
        simulation.wait_for_queue_length(leader, 1);
        let conflicting = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        let unrelated = simulation.send_request(leader, create_request(), 2, SMALL_BYTES);
        let uids = [unrelated, feed, conflicting].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(uids, [Ok(1), Ok(2), Ok(3)]);
    });
}

#[test]
fn queue_keeps_its_order_beyond_the_write_timeout_and_across_a_leader_change() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(followers[0]);
        assert_eq!(held.last_task_uid, Some(0));
        let writes = [3, 2, 1].map(|offset| {
            let write =
                simulation.send_request(followers[offset], create_request(), 1, SMALL_BYTES);
            simulation.wait_for_queue_length(leader, 5 - offset);
            write
        });
        simulation.assert_task_count_stays(1);
        simulation.crash_host(leader);
        simulation.assert_task_count_stays(1);
        let task = simulation.call_node(followers[0], |_| held.register_task());
        assert_eq!(task.map(|task| task.uid), Ok(1));
        assert_eq!(writes.map(|write| simulation.wait_for_uid(&write)), [Ok(2), Ok(3), Ok(4)]);
    });
}

#[test]
fn write_of_a_silent_submitter_is_closed_for_good() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(followers[0]);
        let write = simulation.send_request(followers[1], create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        simulation.suspend_host(followers[0], LEASE_DURATION + Duration::from_secs(1));
        assert!(simulation.wait_for_queue_length(leader, 0) < LEASE_DURATION + 2 * WRITE_DURATION);
        assert_eq!(simulation.wait_for_uid(&write), Ok(1));
        let task = simulation.call_node(followers[0], |_| held.register_task());
        assert_eq!(task.map_err(|error| error.code), Err(ErrorCode::WriteOvertaken));
        simulation.assert_task_count_stays(2);
    });
}

#[test]
fn abandoning_a_held_task_releases_its_waiters_at_once() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(followers[0]);
        simulation.send_request(followers[1], create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        drop(held);
        assert!(simulation.wait_for_queue_length(leader, 0) < WRITE_DURATION);
        simulation.assert_task_count_stays(2);
    });
}

#[test]
fn queued_write_completes_without_its_client_but_not_without_its_key() {
    run_scenario(|simulation, leader, followers| {
        let key = ApiKeyChange::Create(ApiKey { uid: "key".into(), ..ApiKey::default() }.into());
        simulation
            .call_node(leader, |node| async move { node.update_api_key(key, None).await })
            .unwrap();
        let held = simulation.hold_deletion(followers[0]);
        let request = create_request();
        let is_disconnected = request.client.is_disconnected.clone();
        let disconnected = simulation.send_request(followers[1], request, 1, SMALL_BYTES);
        let request = TaskRequest { authorizing_key_uid: Some("key".into()), ..create_request() };
        let revoked = simulation.send_request(followers[1], request, 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 3);
        is_disconnected.store(true, Ordering::Relaxed);
        let deletion = ApiKeyChange::Delete { uid: "key".into() };
        simulation
            .call_node(leader, |node| async move { node.update_api_key(deletion, None).await })
            .unwrap();
        simulation.assert_task_count_stays(1);
        drop(held);
        assert_eq!(simulation.wait_for_uid(&disconnected), Ok(1));
        assert_eq!(simulation.wait_for_uid(&revoked), Err(ErrorCode::InvalidApiKey));
    });
}

#[test]
fn write_is_refused_after_a_long_pause_or_a_disconnection() {
    run_scenario(|simulation, _, followers| {
        let mut send_after_pause = |pause_ms, request_age_ms| {
            simulation.suspend_host(followers[0], Duration::from_millis(pause_ms));
            simulation.run_steps(Duration::from_millis(pause_ms + 500), |_| {});
            let mut request = create_request();
            request.client.request_age = Duration::from_millis(request_age_ms);
            simulation.run_request(followers[0], request, SMALL_BYTES)
        };
        assert_eq!(send_after_pause(1500, 2000), Ok(1));
        assert_eq!(send_after_pause(2500, 2000), Err(ErrorCode::WriteOvertaken));
        assert_eq!(send_after_pause(2500, 0), Ok(2));
        let request = create_request();
        request.client.is_disconnected.store(true, Ordering::Relaxed);
        assert_eq!(
            simulation.run_request(followers[1], request, SMALL_BYTES),
            Err(ErrorCode::WriteOvertaken)
        );
        simulation.assert_task_count_stays(3);
    });
}

#[test]
fn write_that_reaches_the_leader_late_is_refused() {
    run_scenario(|simulation, leader, followers| {
        simulation.router.lock().link_delays.insert((followers[0], leader), Duration::from_secs(3));
        let write = simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES);
        simulation.run_steps(WRITE_DURATION, |_| {});
        simulation.router.lock().link_delays.clear();
        assert_eq!(simulation.wait_for_uid(&write), Err(ErrorCode::WriteOvertaken));
        simulation.assert_task_count_stays(1);
    });
}

#[test]
fn write_with_a_key_is_never_denied_without_a_majority() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.crash_host(leader);
        simulation.crash_host(followers[0]);
        simulation.run_steps(LEASE_DURATION, |_| {});
        let request = TaskRequest { idempotency_key: Some("key".into()), ..create_request() };
        let errors = [create_request(), request]
            .map(|request| simulation.run_request(followers[1], request, SMALL_BYTES));
        assert_eq!(errors, [Err(ErrorCode::NoQuorum), Err(ErrorCode::WriteOutcomeUnknown)]);
    });
}

#[test]
fn write_is_refused_only_if_no_majority_can_prepare_it() {
    run_scenario(|simulation, leader, followers| {
        for (index, expected) in
            [Ok(1), Ok(2), Err(ErrorCode::NoSpaceLeftOnDevice)].into_iter().enumerate()
        {
            let engine = &simulation.get_process(followers[index]).engine;
            engine.set_preparation_fault(Some(PreparationFault::DiskFull));
            assert_eq!(simulation.run_request(leader, create_request(), MEDIUM_BYTES), expected);
        }
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(3));
    });
}

#[test]
fn payload_that_fails_twice_is_backed_off_across_a_restart() {
    run_cluster(1, |simulation, host, _| {
        for _ in 0..2 {
            simulation.get_process(host).engine.set_preparation_fault(Some(PreparationFault::Bug));
            assert_eq!(
                simulation.run_request(host, create_request(), MEDIUM_BYTES),
                Err(ErrorCode::NoQuorum)
            );
            let (now, random) = (simulation.now, simulation.random.clone());
            simulation.hosts[host].stop_process(now, Default::default(), &random);
            simulation.start_hosts(&[host]);
            simulation
                .wait_until(|simulation| simulation.get_node(host).replica().leases.is_fresh());
        }
        assert_eq!(
            simulation.run_request(host, create_request(), MEDIUM_BYTES),
            Err(ErrorCode::PayloadTooLarge)
        );
        assert_eq!(simulation.run_request(host, create_request(), MEDIUM_BYTES + 1), Ok(1));
        simulation.run_steps(Duration::from_secs(60), |_| {});
        assert_eq!(simulation.run_request(host, create_request(), MEDIUM_BYTES), Ok(2));
    });
}

#[test]
fn registration_does_not_wait_for_a_paused_lease_holder() {
    run_scenario(|simulation, leader, followers| {
        simulation.suspend_host(followers[0], LEASE_DURATION);
        let started_at = simulation.now;
        assert_eq!(simulation.run_request(leader, create_request(), MEDIUM_BYTES), Ok(1));
        assert!(simulation.now - started_at < WRITE_DURATION, "{:?}", simulation.now - started_at);
    });
}

#[test]
fn fast_clock_of_the_leader_moves_no_timestamp() {
    run_scenario(|simulation, leader, followers| {
        simulation.checker.lock().has_wall_clock_errors = true;
        simulation.hosts[leader].clock.set_error(0.0, 86_400_000_000);
        simulation.time_completion(leader);
        let timestamp = simulation.get_node(leader).read_state(|state| state.last_timestamp());
        let real_time = simulation.hosts[followers[0]].clock.get_wall_time_micros();
        assert!(timestamp.abs_diff(real_time) < 1_000_000, "{timestamp}, expected {real_time}");
    });
}

#[test]
fn small_write_passes_a_settings_change_and_a_prepared_one_is_prepared_again() {
    run_cluster(3, |simulation, leader, _| {
        let settings = simulation.start_slow_settings_change(leader);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(2));
        simulation.run_steps(WRITE_DURATION, |_| {});
        let prepared = simulation.send_request(leader, create_request(), 0, MEDIUM_BYTES);
        assert_eq!(simulation.wait_for_uid(&settings), Ok(3));
        assert!(simulation.wait_until(|_| prepared.get().is_some()) >= LEASE_DURATION);
        assert_eq!(simulation.wait_for_uid(&prepared), Ok(4));
    });
}

#[test]
fn settings_change_yields_to_a_large_write_that_has_a_waiter() {
    run_cluster(1, |simulation, host, _| {
        let settings = simulation.start_slow_settings_change(host);
        let feed = simulation.send_request(host, create_request(), 0, LARGE_BYTES);
        simulation.wait_for_queue_length(host, 2);
        let waiter = simulation.send_request(host, create_request(), 0, SMALL_BYTES);
        let uids = [feed, waiter, settings].map(|write| simulation.wait_for_uid(&write));
        assert_eq!(uids, [Ok(2), Ok(3), Ok(4)]);
    });
}

#[test]
fn retry_of_a_queued_write_shares_its_entry_and_outlives_its_submitter() {
    run_scenario(|simulation, leader, followers| {
        let held = simulation.hold_deletion(leader);
        let request = TaskRequest { idempotency_key: Some("key".into()), ..create_request() };
        simulation.send_request(followers[0], request, 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        let (request, body) = simulation.checker.lock().writes.begin_attempt(2);
        let retry = simulation.submit_request(followers[1], request, body);
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        simulation.run_steps(WRITE_DURATION, |_| {});
        assert_eq!(simulation.wait_for_queue_length(leader, 3), Duration::ZERO);
        simulation.crash_host(followers[0]);
        simulation.assert_task_count_stays(1);
        drop(held);
        assert_eq!([retry, later].map(|write| simulation.wait_for_uid(&write)), [Ok(1), Ok(2)]);
    });
}

#[test]
fn new_leader_stores_the_payloads_of_a_long_queue_a_few_at_a_time() {
    run_cluster(3, |simulation, leader, followers| {
        let held = simulation.hold_deletion(followers[0]);
        let writes = Vec::from_iter(
            (0..150)
                .map(|_| simulation.send_request(followers[1], create_request(), 1, SMALL_BYTES)),
        );
        simulation.wait_for_queue_length(leader, 151);
        simulation.run_steps(LEASE_DURATION, |_| {});
        simulation.crash_host(leader);
        let term = simulation.get_node(followers[0]).consensus().get_view().term;
        let count_stores = |simulation: &Simulation| {
            let payloads = simulation.get_node(followers[0]).payloads().list_payloads();
            payloads.iter().filter(|(id, _)| id.term > term).count()
        };
        let mut previous_count = 0;
        simulation.run_steps(2 * LEASE_DURATION, |simulation| {
            let count = count_stores(simulation);
            assert!(
                count <= std::mem::replace(&mut previous_count, count) + 32,
                "{count} payloads"
            );
        });
        assert_eq!(previous_count, 150);
        drop(held);
        writes.iter().for_each(|write| assert!(simulation.wait_for_uid(write).is_ok()));
    });
}

#[test]
fn late_write_of_a_disconnected_client_is_refused_by_the_next_leader() {
    run_scenario(|simulation, leader, followers| {
        let delay = Duration::from_millis(400);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        let request = create_request();
        let flag = request.client.is_disconnected.clone();
        let write = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
        simulation.run_steps(WRITE_DURATION, |_| {});
        flag.store(true, Ordering::Relaxed);
        // The write is then queued, and the attempt that withdraws it is in transit.
        simulation.run_steps(WRITE_DURATION, |_| {});
        simulation.crash_host(leader);
        assert_eq!(simulation.wait_for_uid(&write), Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn write_is_refused_if_its_client_disconnects_while_the_network_holds_it() {
    run_scenario(|simulation, leader, followers| {
        let refused = Err(ErrorCode::WriteOvertaken);
        for (delay_ms, is_disconnected, expected) in
            [(400, true, refused), (400, false, Ok(1)), (1000, true, refused), (1000, false, Ok(2))]
        {
            let delay = Duration::from_millis(delay_ms);
            simulation.router.lock().link_delays.insert((followers[0], leader), delay);
            let request = create_request();
            let flag = request.client.is_disconnected.clone();
            let write = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
            simulation.run_steps(WRITE_DURATION, |_| {});
            simulation.router.lock().link_delays.clear();
            flag.store(is_disconnected, Ordering::Relaxed);
            assert_eq!(simulation.wait_for_uid(&write), expected, "delay {delay:?}");
        }
        simulation.assert_task_count_stays(3);
    });
}

/// A client's timeout can end at any moment, also while a fast link carries its old request.
#[test]
fn old_write_is_refused_if_its_client_disconnects_during_a_short_transit() {
    run_scenario(|simulation, leader, followers| {
        // The request must not be older than the first task, which it would revert.
        simulation.run_for_millis(500);
        let delay = Duration::from_millis(60);
        simulation.router.lock().link_delays.insert((followers[0], leader), delay);
        for (is_disconnected, expected) in [(true, Err(ErrorCode::WriteOvertaken)), (false, Ok(1))]
        {
            let mut request = create_request();
            request.client.request_age = Duration::from_millis(500);
            let flag = request.client.is_disconnected.clone();
            let write = simulation.send_request(followers[0], request, 1, SMALL_BYTES);
            simulation.run_steps(delay / 2, |_| {});
            flag.store(is_disconnected, Ordering::Relaxed);
            assert_eq!(simulation.wait_for_uid(&write), expected);
        }
    });
}

#[test]
fn leader_refuses_the_operator_commands_of_a_deleted_key() {
    run_scenario(|simulation, _, followers| {
        let results = simulation.call_node(followers[0], |node| async move {
            let creation =
                ApiKeyChange::Create(ApiKey { uid: "key".into(), ..ApiKey::default() }.into());
            let ApiKey { uid, created_at, .. } =
                node.update_api_key(creation.clone(), None).await.unwrap().unwrap();
            let key = Some(lockstep_tasks::ApiKeyIdentity { uid: uid.clone(), created_at });
            let error = node.fail_task_with_key(1000, key.clone()).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::TaskNotFound);
            node.update_api_key(ApiKeyChange::Delete { uid }, None).await.unwrap();
            node.update_api_key(creation, None).await.unwrap();
            [
                node.fail_task_with_key(1000, key.clone()).await,
                node.transfer_leadership_with_key(None, key.clone()).await.map(drop),
                node.remove_member_with_key(&node.config().name, key).await,
            ]
        });
        for result in results {
            assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::InvalidApiKey));
        }
    });
}

#[test]
fn recreated_uid_does_not_authorize_a_queued_write_of_the_deleted_key() {
    run_scenario(|simulation, leader, followers| {
        let key = ApiKeyChange::Create(ApiKey { uid: "key".into(), ..ApiKey::default() }.into());
        let changes = [ApiKeyChange::Delete { uid: "key".into() }, key.clone()];
        let key = simulation
            .call_node(leader, |node| async move { node.update_api_key(key, None).await })
            .unwrap();
        let held = simulation.hold_deletion(followers[0]);
        let request = TaskRequest {
            authorizing_key_uid: Some("key".into()),
            authorizing_key: key.map(|key| lockstep_tasks::ApiKeyIdentity {
                uid: key.uid,
                created_at: key.created_at,
            }),
            ..create_request()
        };
        let revoked = simulation.send_request(followers[1], request, 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        for change in changes {
            simulation
                .call_node(leader, |node| async move { node.update_api_key(change, None).await })
                .unwrap();
        }
        drop(held);
        assert!(
            simulation.wait_for_uid(&revoked).is_err(),
            "the deleted key's write was registered"
        );
    });
}
