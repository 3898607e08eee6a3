//! A fault of the leader's index replica delays no write for longer than one handover.

use std::time::Duration;

use lockstep_cluster::TaskRequest;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ErrorCode, IndexOperation};

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::{LEASE_DURATION, WRITE_DURATION, run_cluster};
use crate::engine::IndexFault;
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

/// The bound of a degraded leader's handover in the manual.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(10);

/// Returns the time until every write has a response.
fn time_responses(simulation: &mut Simulation, writes: &[Response]) -> Duration {
    let deadline = simulation.now + MAX_RECOVERY_DURATION;
    simulation.wait_until(|simulation| {
        assert!(simulation.now < deadline, "writes stall for {MAX_RECOVERY_DURATION:?}");
        writes.iter().all(|write| write.get().is_some())
    })
}

/// Returns the time until every write has a task. Asserts that none is refused.
fn time_registration(simulation: &mut Simulation, writes: &[Response]) -> Duration {
    let duration = time_responses(simulation, writes);
    writes.iter().for_each(|write| assert_eq!(write.wait().as_ref().err(), None));
    duration
}

/// Sends small, conflicting and queued writes to `writer`, while the leader's replica has a fault.
fn assert_writes_continue(simulation: &mut Simulation, writer: usize) {
    let first_term = simulation.get_node(writer).consensus().get_view().term;
    // More writes than the apply window holds. They need nothing from the leader's index.
    let durations = [(); 30].map(|()| {
        let writes = [(); 10].map(|()| simulation.send_request(writer, create_request(), 0, 100));
        time_registration(simulation, &writes)
    });
    // The window can be full once, while tasks wait for the end of the faulty replica's lease.
    let slow_durations = Vec::from_iter(durations.iter().filter(|it| **it > WRITE_DURATION));
    let is_bounded = slow_durations.iter().all(|it| **it < LEASE_DURATION + WRITE_DURATION);
    assert!(slow_durations.len() <= 1 && is_bounded, "small writes took {slow_durations:?}");
    // The leader cannot trust the primary key of a version that lacks this task.
    let operation = IndexOperation::UpdateSettings {
        index_uid: VALID_INDEX.into(),
        allow_index_creation: true,
    };
    let request = TaskRequest::new(TaskOperation::Index(operation));
    let request = TaskRequest { changes_version_attribute: true, ..request };
    let settings = simulation.send_request(writer, request, 2, SMALL_BYTES);
    let mut total_duration = time_registration(simulation, &[settings]);

    // Only the ids show that the first of two delayed writes reverts no later one.
    for (document_id, expected_error) in [(1, None), (2, Some(ErrorCode::WriteOvertaken))] {
        simulation.run_for_millis(1000);
        let arrived_at = simulation.now;
        simulation.run_for_millis(300);
        let later = simulation.send_request(writer, create_request(), 2, SMALL_BYTES);
        total_duration += time_registration(simulation, &[later]);
        let mut request = create_request();
        request.client.request_age = simulation.now - arrived_at;
        let delayed = simulation.send_request(writer, request, document_id, SMALL_BYTES);
        total_duration += time_responses(simulation, std::slice::from_ref(&delayed));
        assert_eq!(simulation.wait_for_uid(&delayed).err(), expected_error);
    }

    let feed = simulation.send_compressed_feed(writer, WRITE_DURATION, true);
    simulation.wait_for_queue_length(writer, 1);
    let writes = [1, 2, 1].map(|id| {
        simulation.run_for_millis(50);
        simulation.send_request(writer, create_request(), id, 100)
    });
    total_duration += time_registration(simulation, &writes);
    let uids = [&feed, &writes[0], &writes[2]].map(|write| simulation.wait_for_uid(write).unwrap());
    assert!(uids.is_sorted(), "conflicting writes have the uids {uids:?}");
    assert!(total_duration < MAX_RECOVERY_DURATION, "writes stall for {total_duration:?}");
    simulation.wait_until(|simulation| simulation.is_finished(writer, uids[2]));
    let election_count = simulation.get_node(writer).consensus().get_view().term - first_term;
    assert!(election_count <= 1, "{election_count} elections");
}

/// Restarts `index` with `fault`, and makes it the leader.
fn elect_host_with_fault(simulation: &mut Simulation, index: usize, fault: IndexFault) {
    let leader = simulation.find_leader().unwrap();
    simulation.wait_for_truncation();
    simulation.kill_process(index);
    simulation.hosts[index].index_fault = Some(fault);
    simulation.start_hosts(&[index]);
    simulation.change_leader(leader, index);
    simulation.run_for_millis(500);
}

#[test]
fn leader_whose_index_cannot_load_stalls_no_write() {
    run_cluster(3, |simulation, _, followers| {
        elect_host_with_fault(simulation, followers[0], IndexFault::NewerFormat);
        assert_writes_continue(simulation, followers[1]);
    });
}

#[test]
fn leader_that_restores_unreadable_files_stalls_no_write() {
    run_cluster(3, |simulation, _, followers| {
        elect_host_with_fault(simulation, followers[0], IndexFault::UnreadableFiles);
        assert_writes_continue(simulation, followers[1]);
    });
}

#[test]
fn leader_whose_applier_has_stopped_stalls_no_write() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.set_index_fault(leader, Some(IndexFault::PanickingBatches));
        assert_writes_continue(simulation, followers[0]);
    });
}

#[test]
fn leader_that_restores_after_every_batch_stalls_no_write() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.set_index_fault(leader, Some(IndexFault::CorruptBatches));
        assert_writes_continue(simulation, followers[0]);
    });
}

#[test]
fn leader_whose_applier_retries_a_local_error_stalls_no_write() {
    run_cluster(3, |simulation, leader, followers| {
        simulation.get_process(leader).engine.set_batches_stalled(true);
        assert_writes_continue(simulation, followers[0]);
    });
}

/// The applier of the leader can run for one second of every two.
#[test]
fn leader_whose_applier_is_slow_stalls_no_write() {
    run_cluster(3, |simulation, leader, _| {
        if leader != 0 {
            simulation.change_leader(leader, 0);
            simulation.run_for_millis(500);
        }
        simulation.background_load = Some(|simulation| {
            let is_stalled = simulation.now.as_secs().is_multiple_of(2);
            simulation.get_process(0).engine.set_batches_stalled(is_stalled);
        });
        assert_writes_continue(simulation, 1);
    });
}
