//! Which replicas a large task waits for before it is registered.

use std::time::Duration;

use lockstep_cluster::{ClusterConfig, TaskRequest};
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation, IndexSwap};

use super::client_operations::{SMALL_BYTES, create_request};
use super::{
    HOST_COUNT, LEASE_DURATION, WRITE_DURATION, run_cluster, run_configured_cluster, run_scenario,
};
use crate::checker::Write;
use crate::client_writes::create_document_write;
use crate::engine::PreparationFault;
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

const MEDIUM_BYTES: usize = 100 << 10;
const LARGE_BYTES: usize = 8 << 20;

#[test]
fn replicas_that_skip_a_preparation_do_not_make_its_majority() {
    run_scenario(|simulation, leader, followers| {
        let set_stalled = |simulation: &Simulation, hosts: &[usize], is_stalled| {
            for &host in hosts {
                simulation.get_process(host).engine.set_batches_stalled(is_stalled);
            }
        };
        set_stalled(simulation, &followers[..2], true);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        simulation.run_steps(Duration::from_secs(35), |_| {});
        set_stalled(simulation, &followers[2..], true);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(2));
        let feed = simulation.send_request(leader, create_request(), 1, LARGE_BYTES);
        simulation.assert_task_count_stays(3);
        set_stalled(simulation, followers, false);
        assert_eq!(simulation.wait_for_uid(&feed), Ok(3));
    });
}

/// Sends one operation for each of four indexes at once, each with `input_bytes`. Asserts that no
/// replica begins two preparations on one version, and that a majority prepares each task.
fn assert_tasks_take_turns(
    simulation: &mut Simulation,
    input_bytes: u64,
    create_operation: fn(&str) -> TaskOperation,
) {
    let engines =
        Vec::from_iter((0..HOST_COUNT).map(|it| simulation.get_process(it).engine.clone()));
    engines.iter().for_each(|engine| engine.set_min_task_bytes(input_bytes));
    let responses = Vec::from_iter((0..4).map(|host| {
        let request = TaskRequest::new(create_operation(&format!("index{host}")));
        simulation.send_request(host, request, host as u64, SMALL_BYTES)
    }));
    responses.iter().for_each(|response| _ = simulation.wait_for_uid(response).unwrap());
    let task_counts = Vec::from_iter(engines.iter().map(|it| it.list_preparation_task_counts()));
    assert!(task_counts.iter().all(|it| it.is_sorted_by(|a, b| a < b)), "{task_counts:?}");
    assert!(
        task_counts.concat().len() >= responses.len() * (HOST_COUNT / 2 + 1),
        "{task_counts:?}"
    );
}

#[test]
fn replicas_apply_a_bulk_write_before_they_prepare_the_next() {
    run_scenario(|simulation, _, _| {
        assert_tasks_take_turns(simulation, 300_000_000, create_document_write);
    });
}

#[test]
fn medium_writes_take_turns_under_a_small_memory_budget() {
    let configure = |config: &mut ClusterConfig| config.replica.memory_budget_bytes = 512 << 20;
    run_configured_cluster(HOST_COUNT, configure, |simulation, _, _| {
        assert_tasks_take_turns(simulation, 10_000_000, create_document_write);
    });
}

#[test]
fn replicas_apply_a_bulk_reindex_before_they_prepare_the_next() {
    run_scenario(|simulation, _, _| {
        assert_tasks_take_turns(simulation, 300_000_000, |index_uid| {
            let index_uid = index_uid.to_owned();
            TaskOperation::Index(IndexOperation::UpdateSettings {
                index_uid,
                allow_index_creation: true,
            })
        });
    });
}

#[test]
fn write_whose_preparation_calls_fail_is_registered_at_the_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let configure = |config: &mut ClusterConfig| config.replica.preparation_timeout = TIMEOUT;
    run_configured_cluster(HOST_COUNT, configure, |simulation, leader, _| {
        simulation.router.lock().refused_service = Some(b"replica.prepare");
        let started_at = simulation.now;
        assert_eq!(simulation.run_request(leader, create_request(), MEDIUM_BYTES), Ok(1));
        let duration = simulation.now - started_at;
        assert!((TIMEOUT..TIMEOUT + LEASE_DURATION).contains(&duration), "it took {duration:?}");
    });
}

#[test]
fn cost_of_a_write_behind_a_feed_is_estimated_after_that_feed() {
    run_scenario(|simulation, leader, _| {
        let feed = simulation.send_request(leader, create_request(), 1, LARGE_BYTES);
        simulation.wait_for_queue_length(leader, 1);
        let update = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        simulation.get_process(leader).engine.set_batches_stalled(true);
        assert_eq!(simulation.wait_for_uid(&feed), Ok(1));
        simulation.run_for_millis(500);
        assert!(update.get().is_none(), "the update has kept its first estimate");
        simulation.get_process(leader).engine.set_batches_stalled(false);
        assert_eq!(simulation.wait_for_uid(&update), Ok(2));
    });
}

#[test]
fn cost_of_a_write_behind_a_medium_feed_is_estimated_after_that_feed() {
    run_scenario(|simulation, leader, _| {
        let deletion = simulation.hold_deletion(leader);
        let feed = simulation.send_request(leader, create_request(), 1, MEDIUM_BYTES);
        simulation.wait_for_queue_length(leader, 2);
        let update = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        simulation.wait_for_queue_length(leader, 3);
        simulation.get_process(leader).engine.set_batches_stalled(true);
        simulation.call_node(leader, |_| async move { drop(deletion) });
        assert_eq!(simulation.wait_for_uid(&feed), Ok(1));
        let registered_at = simulation.now;
        assert_eq!(simulation.wait_for_uid(&update), Ok(2));
        assert!(
            simulation.now - registered_at > LEASE_DURATION - WRITE_DURATION,
            "the update has kept its first estimate"
        );
    });
}

#[test]
fn slow_leader_delays_queued_medium_feeds_and_updates_once() {
    run_scenario(|simulation, leader, _| {
        let deletion = simulation.hold_deletion(leader);
        let mut responses = Vec::new();
        for size_bytes in [MEDIUM_BYTES, SMALL_BYTES].repeat(4) {
            responses.push(simulation.send_request(leader, create_request(), 1, size_bytes));
            simulation.wait_for_queue_length(leader, responses.len() + 1);
        }
        simulation.get_process(leader).engine.set_batches_stalled(true);
        simulation.call_node(leader, |_| async move { drop(deletion) });
        let started_at = simulation.now;
        for (uid, response) in (1..).zip(&responses) {
            assert_eq!(simulation.wait_for_uid(response), Ok(uid));
        }
        let duration = simulation.now - started_at;
        assert!(duration < 2 * LEASE_DURATION, "the queued writes took {duration:?}");
    });
}

#[test]
fn unqueued_write_does_not_wait_for_the_application_of_a_medium_feed() {
    run_scenario(|simulation, leader, _| {
        simulation.get_process(leader).engine.set_batches_stalled(true);
        assert_eq!(simulation.run_request(leader, create_request(), MEDIUM_BYTES), Ok(1));
        let started_at = simulation.now;
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(2));
        assert!(simulation.now - started_at < WRITE_DURATION);
    });
}

/// Registers task 1 on a leader that does not apply it. Only the next write waits for that.
fn assert_one_estimate_waits(
    simulation: &mut Simulation,
    leader: usize,
    operation: IndexOperation,
) {
    simulation.get_process(leader).engine.set_batches_stalled(true);
    let has_body = !matches!(operation, IndexOperation::SwapIndexes { .. });
    let mut request = TaskRequest::new(TaskOperation::Index(operation));
    if has_body {
        assert_eq!(simulation.run_request(leader, request, SMALL_BYTES), Ok(1));
    } else {
        let write = Write::new(request.clone(), None);
        let write_id = simulation.checker.lock().writes.add_write(|_| write);
        request.custom_metadata = Some(write_id.to_string());
        let result = simulation.call_node(leader, |node| async move {
            node.submit_task(request, None, || None).await
        });
        assert_eq!(result.unwrap().uid, 1);
    }
    let delayed = LEASE_DURATION - WRITE_DURATION..LEASE_DURATION + WRITE_DURATION;
    for (uid, expected) in [(2, delayed), (3, Duration::ZERO..WRITE_DURATION)] {
        let started_at = simulation.now;
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(uid));
        let duration = simulation.now - started_at;
        assert!(expected.contains(&duration), "task {uid} took {duration:?}, not {expected:?}");
    }
}

#[test]
fn cost_of_a_write_after_an_acknowledged_swap_is_estimated_after_that_swap() {
    run_scenario(|simulation, leader, _| {
        let swaps = vec![IndexSwap { indexes: ("next".into(), VALID_INDEX.into()), rename: false }];
        assert_one_estimate_waits(simulation, leader, IndexOperation::SwapIndexes { swaps });
    });
}

#[test]
fn cost_of_a_write_after_acknowledged_settings_is_estimated_under_them() {
    run_scenario(|simulation, leader, _| {
        let operation = IndexOperation::UpdateSettings {
            index_uid: VALID_INDEX.into(),
            allow_index_creation: true,
        };
        assert_one_estimate_waits(simulation, leader, operation);
    });
}

#[test]
fn successful_preparation_clears_the_earlier_crashes_of_its_payload() {
    run_cluster(1, |simulation, host, _| {
        for uid in 1..=3 {
            for (fault, expected) in
                [(Some(PreparationFault::Bug), Err(ErrorCode::NoQuorum)), (None, Ok(uid))]
            {
                simulation.get_process(host).engine.set_preparation_fault(fault);
                assert_eq!(simulation.run_request(host, create_request(), MEDIUM_BYTES), expected);
            }
        }
    });
}

#[test]
fn preparation_for_another_index_keeps_the_crashes_of_its_payload() {
    run_cluster(1, |simulation, host, _| {
        for (index_uid, fault, expected) in [
            (VALID_INDEX, Some(PreparationFault::Bug), Err(ErrorCode::NoQuorum)),
            ("archive", None, Ok(1)),
            (VALID_INDEX, Some(PreparationFault::Bug), Err(ErrorCode::NoQuorum)),
            (VALID_INDEX, Some(PreparationFault::Bug), Err(ErrorCode::PayloadTooLarge)),
        ] {
            simulation.get_process(host).engine.set_preparation_fault(fault);
            let request = TaskRequest::new(create_document_write(index_uid));
            assert_eq!(simulation.run_request(host, request, MEDIUM_BYTES), expected);
        }
    });
}

#[test]
fn page_error_in_a_preparation_reloads_the_index() {
    run_cluster(1, |simulation, host, _| {
        let engine = simulation.get_process(host).engine.clone();
        let load_count = engine.get_load_count();
        engine.set_preparation_fault(Some(PreparationFault::UnreadablePage));
        assert!(simulation.run_request(host, create_request(), MEDIUM_BYTES).is_err());
        simulation.run_for_millis(1000);
        assert_eq!(engine.get_load_count(), load_count + 1);
        engine.set_preparation_fault(None);
        assert_eq!(simulation.run_request(host, create_request(), MEDIUM_BYTES), Ok(1));
    });
}

#[test]
fn preparation_with_another_version_clears_the_crashes_of_its_payload() {
    run_cluster(1, |simulation, host, _| {
        let bug = || Some(PreparationFault::Bug);
        for (number, fault) in [("1", bug()), ("2", None), ("2", bug()), ("2", None)] {
            simulation.get_process(host).engine.set_preparation_fault(fault);
            let mut operation = create_document_write(VALID_INDEX);
            if let TaskOperation::Index(IndexOperation::WriteDocuments { version, .. }) =
                &mut operation
            {
                *version = number.parse().ok();
            }
            let result = simulation.run_request(host, TaskRequest::new(operation), MEDIUM_BYTES);
            assert_ne!(result, Err(ErrorCode::PayloadTooLarge), "the success has kept the crashes");
        }
    });
}
