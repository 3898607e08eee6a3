//! A delayed write is compared with later tasks, also if those are truncated, deleted or failed.

use std::time::Duration;

use lockstep_cluster::TaskRequest;
use lockstep_tasks::{TaskFilter, TaskOperation};
use lockstep_types::{ErrorCode, IndexOperation};

use super::client_operations::{SMALL_BYTES, create_request};
use super::{HOST_COUNT, LEASE_DURATION, run_cluster, run_scenario};
use crate::checker::Write;
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

impl Simulation {
    /// Deletes the task `deleted_uid`, truncates all tasks, and makes `new_leader` the leader. Then
    /// submits a write that arrived at `arrived_at`.
    fn run_write_after_task_deletion(
        &mut self,
        leader: usize,
        [submitter, new_leader]: [usize; 2],
        deleted_uid: u64,
        arrived_at: Duration,
    ) -> Result<u64, ErrorCode> {
        let deletion_uid = self.get_node(leader).read_state(|state| state.next_task_uid());
        self.wait_until(|simulation| simulation.is_finished(leader, deletion_uid - 1));
        let uids = Some((deleted_uid..deleted_uid + 1).collect());
        let filter = TaskFilter { uids, ..TaskFilter::default() };
        self.send_operation(leader, TaskOperation::DeleteTasks(filter.into()));
        self.wait_until(|simulation| simulation.is_finished(leader, deletion_uid));
        self.wait_for_truncation();
        self.change_leader(leader, new_leader);
        let mut request = create_request();
        request.client.request_age = self.now - arrived_at;
        self.run_request(submitter, request, SMALL_BYTES)
    }
}

/// The earlier write is queued behind the later one and a held one.
fn assert_new_leader_refuses_an_inverted_write<const IS_TRUNCATED: bool>() {
    run_scenario(|simulation, _, _| {
        // Only the budget truncates a task that a queued write pins.
        simulation.restart_with_config(|config| {
            config.replica.retention_budget_bytes = IS_TRUNCATED.then_some(0)
        });
        let leader = simulation.find_leader().unwrap();
        let followers = Vec::from_iter((0..HOST_COUNT).filter(|index| *index != leader));
        simulation.send_compressed_feed(followers[0], LEASE_DURATION, true);
        simulation.run_for_millis(500);
        let later = simulation.send_request(leader, create_request(), 1, SMALL_BYTES);
        simulation.run_for_millis(100);
        simulation.pause_host(followers[2], 100);
        let mut earlier = create_request();
        earlier.client.request_age = Duration::from_millis(400);
        let earlier = simulation.send_request(followers[2], earlier, 1, SMALL_BYTES);
        let held = simulation.hold_deletion(followers[3]);
        assert_eq!(simulation.wait_for_uid(&later), Ok(3));
        simulation.wait_until(|simulation| simulation.is_finished(leader, 3));
        if IS_TRUNCATED {
            simulation.wait_for_truncation();
        } else {
            simulation.run_for_millis(30_000);
            let floor = simulation.get_node(leader).read_state(|state| state.retention().floor);
            let is_pinned = floor.is_none_or(|floor| floor.task_uid < 3);
            assert!(is_pinned || earlier.get().is_some(), "the pinned task is truncated");
        }
        simulation.change_leader(leader, followers[1]);
        drop(held);
        assert_eq!(simulation.wait_for_uid(&earlier), Err(ErrorCode::WriteOvertaken));
    });
}

#[test]
fn new_leader_refuses_a_queued_write_that_follows_a_truncated_later_write() {
    assert_new_leader_refuses_an_inverted_write::<true>();
}

#[test]
fn new_leader_refuses_a_queued_write_that_follows_a_retained_later_write() {
    assert_new_leader_refuses_an_inverted_write::<false>();
}

#[test]
fn delayed_write_reverts_no_later_write_whose_task_was_deleted() {
    run_scenario(|simulation, leader, followers| {
        simulation.run_for_millis(1000);
        let arrived_at = simulation.now;
        simulation.run_for_millis(300);
        assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        let hosts = [followers[0], followers[1]];
        let result = simulation.run_write_after_task_deletion(leader, hosts, 1, arrived_at);
        assert!(result.is_err(), "the earlier write has reverted the later one");
        // An equally delayed task that changes no index conflicts with no deleted task.
        let mut request = TaskRequest::new(TaskOperation::DeleteTasks(Box::default()));
        request.client.request_age = simulation.now - arrived_at;
        let response = simulation.send_request_without_body(followers[0], request);
        assert_eq!(simulation.wait_for_uid(&response), Ok(3));
    });
}

#[test]
fn deletion_of_an_earlier_task_refuses_no_delayed_write() {
    run_scenario(|simulation, leader, followers| {
        for uid in 1..=2 {
            assert_eq!(simulation.run_request(leader, create_request(), SMALL_BYTES), Ok(uid));
        }
        simulation.run_for_millis(1000);
        let (hosts, arrived_at) = ([followers[0], followers[1]], simulation.now);
        simulation.run_for_millis(300);
        assert_eq!(simulation.run_write_after_task_deletion(leader, hosts, 1, arrived_at), Ok(4));
    });
}

#[test]
fn delayed_write_follows_a_later_one_only_after_an_operator_has_failed_it() {
    run_cluster(3, |simulation, leader, followers| {
        (0..3).for_each(|index| simulation.get_process(index).engine.set_batches_stalled(true));
        let [first, second, later] = [(); 3].map(|()| {
            simulation.run_for_millis(100);
            let operation = IndexOperation::DeleteAllDocuments { index_uid: VALID_INDEX.into() };
            let request = TaskRequest::new(TaskOperation::Index(operation));
            let mut checker = simulation.checker.lock();
            let write_id = checker.writes.add_write(|_| Write::new(request.clone(), None));
            checker.record_arrival(write_id, Duration::ZERO);
            (TaskRequest { custom_metadata: Some(write_id.to_string()), ..request }, simulation.now)
        });
        let run_write = |simulation: &mut Simulation,
                         (mut request, arrived_at): (TaskRequest, _)| {
            request.client.request_age = simulation.now - arrived_at;
            let result = simulation.call_node(followers[0], |node| async move {
                node.submit_task(request, None, || None).await
            });
            result.map(|task| task.uid).map_err(|error| error.code)
        };
        assert_eq!(run_write(simulation, later), Ok(1));
        assert_eq!(run_write(simulation, first), Err(ErrorCode::WriteOvertaken));
        simulation.call_node(leader, async |node| node.fail_task(1).await).unwrap();
        assert_eq!(run_write(simulation, second), Ok(2));
    });
}
