//! Replicas prepare an upload while it arrives, and release that work however the upload ends.

use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use lockstep_cluster::ClusterConfig;
use lockstep_types::{ApiError, ErrorCode};

use super::client_operations::{Response, create_request};
use super::{HOST_COUNT, run_scenario};
use crate::engine::PreparationFault;
use crate::simulation::Simulation;

const PREFIX_BYTES: usize = 9 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Completion,
    Failure,
    Stall,
}

fn count_hosts_with_prefix(simulation: &Simulation) -> usize {
    let has_prefix = |&host: &usize| {
        let sizes = simulation.get_process(host).engine.list_prefix_sizes();
        sizes.iter().any(|&size_bytes| size_bytes > 0)
    };
    (0..HOST_COUNT).filter(has_prefix).count()
}

fn run_upload(simulation: &mut Simulation, host: usize, ending: Ending) {
    let (request, body) = simulation.record_request(create_request(), 1, PREFIX_BYTES + 100);
    let (mut body, (sender, receiver)) = (body.unwrap(), mpsc::unbounded());
    sender.unbounded_send(Ok(body.split_to(PREFIX_BYTES))).unwrap();
    let response = simulation.submit_stream(host, request, receiver.boxed());
    simulation.wait_until(|it| count_hosts_with_prefix(it) == HOST_COUNT);
    match ending {
        Ending::Failure => {
            let error = ApiError::new(ErrorCode::MalformedPayload, "the last row is invalid");
            sender.unbounded_send(Err(error)).unwrap();
            simulation.wait_until(|it| count_hosts_with_prefix(it) == 0);
            return;
        }
        Ending::Stall => {
            simulation.run_steps(Duration::from_secs(6), |_| {});
            assert_eq!(count_hosts_with_prefix(simulation), 0);
        }
        Ending::Completion => {}
    }
    sender.unbounded_send(Ok(body)).unwrap();
    drop(sender);
    assert!(simulation.wait_for_uid(&response).is_ok());
    let expected_count = if ending == Ending::Stall { 0 } else { HOST_COUNT };
    assert_eq!(count_hosts_with_prefix(simulation), expected_count);
    simulation.run_steps(Duration::from_secs(10), |_| {});
    assert_eq!(count_hosts_with_prefix(simulation), 0);
}

#[test]
fn a_prefix_stays_until_its_task_is_registered() {
    run_scenario(|simulation, _, followers| {
        run_upload(simulation, followers[0], Ending::Completion)
    });
}

#[test]
fn the_prefix_of_a_failed_upload_is_discarded() {
    run_scenario(|simulation, _, followers| run_upload(simulation, followers[0], Ending::Failure));
}

#[test]
fn the_prefix_of_a_stalled_upload_is_discarded_and_the_write_still_succeeds() {
    run_scenario(|simulation, _, followers| run_upload(simulation, followers[0], Ending::Stall));
}

#[test]
fn every_replica_prepares_the_same_one_of_concurrent_uploads() {
    run_scenario(|simulation, _, followers| {
        let _senders = Vec::from_iter(followers[..2].iter().map(|&host| {
            let (request, body) = simulation.record_request(create_request(), 1, PREFIX_BYTES);
            let (sender, receiver) = mpsc::unbounded();
            sender.unbounded_send(Ok(body.unwrap())).unwrap();
            simulation.submit_stream(host, request, receiver.boxed());
            sender
        }));
        simulation.wait_until(|it| count_hosts_with_prefix(it) == HOST_COUNT);
        let list_ids = |host| simulation.get_process(host).engine.list_prefix_upload_ids();
        let ids = Vec::from_iter((0..HOST_COUNT).map(list_ids));
        assert!(ids.iter().all(|it| *it == ids[0]), "{ids:?}");
    });
}

#[test]
fn a_node_with_a_small_memory_budget_prepares_no_prefix() {
    let configure = |config: &mut ClusterConfig| config.replica.memory_budget_bytes = 512 << 20;
    super::run_configured_cluster(HOST_COUNT, configure, |simulation, leader, _| {
        let (request, body) = simulation.record_request(create_request(), 1, PREFIX_BYTES);
        let (sender, receiver) = mpsc::unbounded();
        sender.unbounded_send(Ok(body.unwrap())).unwrap();
        simulation.submit_stream(leader, request, receiver.boxed());
        simulation
            .run_steps(Duration::from_secs(2), |it| assert_eq!(count_hosts_with_prefix(it), 0));
    });
}

/// Sends a write of the document `document_id`, and returns whether `host` has prepared it early.
fn is_prepared_early(simulation: &mut Simulation, host: usize, document_id: u64) -> bool {
    let send_end = simulation.send_paused_write(host, document_id);
    let is_prepared = !simulation.get_process(host).engine.list_prefix_sizes().is_empty();
    assert!(simulation.wait_for_uid(&send_end()).is_ok());
    simulation.run_steps(Duration::from_secs(10), |_| {});
    is_prepared
}

impl Simulation {
    /// Sends all but the end of a write. The result sends the rest.
    fn send_paused_write(
        &mut self,
        host: usize,
        document_id: u64,
    ) -> impl FnOnce() -> Response + use<> {
        let (request, body) =
            self.record_request(create_request(), document_id, PREFIX_BYTES + 100);
        let (mut body, (sender, receiver)) = (body.unwrap(), mpsc::unbounded());
        sender.unbounded_send(Ok(body.split_to(PREFIX_BYTES))).unwrap();
        let response = self.submit_stream(host, request, receiver.boxed());
        self.run_steps(Duration::from_secs(2), |_| {});
        move || {
            sender.unbounded_send(Ok(body)).unwrap();
            response
        }
    }
}

#[test]
fn crashes_in_steps_count_only_for_their_payload_and_until_it_is_prepared() {
    run_scenario(|simulation, _, followers| {
        let (host, engine) = (followers[0], simulation.get_process(followers[0]).engine.clone());
        // With the fault to the end, the preparation of the whole payload fails too.
        for (last_fault, next_document_id) in [(None, 1), (Some(PreparationFault::Bug), 2)] {
            for _ in 0..2 {
                engine.set_preparation_fault(Some(PreparationFault::Bug));
                let send_end = simulation.send_paused_write(host, 1);
                engine.set_preparation_fault(last_fault);
                assert!(simulation.wait_for_uid(&send_end()).is_ok());
                simulation.run_steps(Duration::from_secs(1), |_| {});
            }
            engine.set_preparation_fault(None);
            assert!(is_prepared_early(simulation, host, next_document_id));
        }
    });
}
