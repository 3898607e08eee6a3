//! An overload costs only the excess writes, and nothing else refuses a write with 429.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::TaskRequest;
use lockstep_types::ErrorCode;
use parking_lot::Mutex;

use super::client_operations::{SMALL_BYTES, create_request, submit_admitted_write};
use super::{LEASE_DURATION, WRITE_DURATION, run_cluster};
use crate::client_writes::create_document_write;
use crate::host::STEP_DURATION;
use crate::model_data::VALID_INDEX;
use crate::simulation::Simulation;

/// Writes per second.
const CAPACITY: u32 = 200;
const OTHER_INDEX: &str = "tires";
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
struct Exchange {
    index_uid: String,
    sent_at: Duration,
    /// The time of the response, and its error.
    response: Option<(Duration, Option<ErrorCode>)>,
}

/// Open-loop clients.
struct Load {
    hosts: Vec<usize>,
    exchanges: Arc<Mutex<Vec<Exchange>>>,
}

impl Load {
    fn new(simulation: &Simulation, hosts: &[usize]) -> Self {
        simulation.router.lock().store_duration = SECOND / CAPACITY;
        Self { hosts: hosts.to_vec(), exchanges: Arc::default() }
    }

    fn send_write(&self, simulation: &Simulation, index_uid: String) {
        let request = TaskRequest::new(create_document_write(&index_uid));
        let (request, body) = simulation.record_request(request, 1, SMALL_BYTES);
        let (exchanges, checker) = (self.exchanges.clone(), simulation.checker.clone());
        let offset = exchanges.lock().len();
        exchanges.lock().push(Exchange { index_uid, sent_at: simulation.now, response: None });
        let host = simulation.random.choose_item(&self.hosts);
        simulation.hosts[host].spawn_operation(|node| async move {
            let body = futures::stream::iter(body.map(Ok)).boxed();
            let error = submit_admitted_write(&node, request, Some(body)).await.err();
            exchanges.lock()[offset].response = Some((checker.lock().now, error.map(|it| it.code)));
        });
    }

    /// Sends `rate` writes per second to the indexes that `get_index_uid` returns for their numbers,
    /// and 10 per second to `OTHER_INDEX`. Returns the interval.
    fn run(
        &self,
        simulation: &mut Simulation,
        rate: u32,
        duration: Duration,
        get_index_uid: fn(u64) -> String,
    ) -> Range<Duration> {
        let (started_at, mut sent_count) = (simulation.now, 0);
        simulation.run_steps(duration, |simulation| {
            let elapsed = simulation.now - started_at;
            while sent_count < (elapsed * rate).as_secs() {
                self.send_write(simulation, get_index_uid(sent_count));
                sent_count += 1;
            }
            if elapsed.as_millis() % 100 < STEP_DURATION.as_millis() {
                self.send_write(simulation, OTHER_INDEX.into());
            }
        });
        started_at..simulation.now
    }

    /// Returns each write with its latency and its error.
    fn wait_for_responses(
        &self,
        simulation: &mut Simulation,
    ) -> Vec<(Exchange, Duration, Option<ErrorCode>)> {
        simulation.wait_until(|_| self.exchanges.lock().iter().all(|it| it.response.is_some()));
        let exchanges = std::mem::take(&mut *self.exchanges.lock());
        Vec::from_iter(exchanges.into_iter().map(|exchange| {
            let (time, error) = exchange.response.expect("the wait has ended");
            let latency = time - exchange.sent_at;
            (exchange, latency, error)
        }))
    }

    fn assert_no_overload_refusal(&self, simulation: &mut Simulation) {
        for (exchange, _, error) in self.wait_for_responses(simulation) {
            assert_ne!(error, Some(ErrorCode::TooManyRequests), "{exchange:?}");
        }
    }
}

fn get_single_index(_: u64) -> String {
    VALID_INDEX.into()
}

/// Returns the errors of the writes to `OTHER_INDEX` during the burst.
fn assert_burst_costs_only_the_excess(
    simulation: &mut Simulation,
    leader: usize,
    get_index_uid: fn(u64) -> String,
) -> Vec<ErrorCode> {
    let load = Load::new(simulation, &[0, 1, 2]);
    let term = simulation.get_node(leader).consensus().get_view().term;
    load.run(simulation, CAPACITY / 10, SECOND, get_index_uid);
    let burst = load.run(simulation, 3 * CAPACITY, 4 * SECOND, get_index_uid);
    load.run(simulation, CAPACITY / 10, 3 * SECOND, get_index_uid);
    let responses = load.wait_for_responses(simulation);

    let acknowledged = responses.iter().filter(|(exchange, latency, error)| {
        error.is_none() && burst.contains(&(exchange.sent_at + *latency))
    });
    let acknowledged_count = acknowledged.count() as u32;
    assert!(acknowledged_count >= 4 * CAPACITY * 8 / 10, "{acknowledged_count} are acknowledged");
    // More would mean that `store_duration` misses payloads, and that there is no overload.
    assert!(acknowledged_count <= 4 * CAPACITY * 11 / 10, "{acknowledged_count} exceed CAPACITY");
    for (exchange, latency, error) in &responses {
        assert!(*latency < 2 * SECOND, "{exchange:?}");
        if exchange.sent_at > burst.end + 2 * SECOND {
            assert!(error.is_none() && *latency < SECOND / 4, "{exchange:?}");
        } else if exchange.sent_at > burst.start + 2 * SECOND {
            assert!(*latency < SECOND, "{exchange:?}");
        }
    }
    assert_eq!(simulation.get_node(leader).consensus().get_view().term, term);
    let other_responses = responses.iter().filter(|(it, ..)| it.index_uid == OTHER_INDEX);
    other_responses.filter_map(|(.., error)| *error).collect()
}

#[test]
fn burst_on_one_index_refuses_its_excess_and_no_write_to_another() {
    run_cluster(3, |simulation, leader, _| {
        assert_eq!(assert_burst_costs_only_the_excess(simulation, leader, get_single_index), []);
    });
}

#[test]
fn burst_on_many_indexes_refuses_only_its_excess() {
    run_cluster(3, |simulation, leader, _| {
        assert_burst_costs_only_the_excess(simulation, leader, |it| format!("shop-{}", it % 3000));
    });
}

#[test]
fn election_refuses_no_write_for_overload() {
    run_cluster(3, |simulation, leader, followers| {
        let load = Load::new(simulation, followers);
        load.run(simulation, CAPACITY / 2, SECOND, get_single_index);
        simulation.pause_host(leader, 3000);
        load.run(simulation, CAPACITY / 2, 4 * SECOND, get_single_index);
        assert_ne!(simulation.find_leader(), Some(leader));
        load.assert_no_overload_refusal(simulation);
    });
}

#[test]
fn short_stall_of_the_leader_refuses_no_write_for_overload() {
    run_cluster(3, |simulation, leader, followers| {
        let load = Load::new(simulation, followers);
        for _ in 0..3 {
            simulation.pause_host(leader, 200);
            load.run(simulation, CAPACITY / 2, SECOND, get_single_index);
        }
        load.assert_no_overload_refusal(simulation);
    });
}

#[test]
fn slow_feed_refuses_no_write_for_overload() {
    run_cluster(3, |simulation, leader, followers| {
        let load = Load::new(simulation, &followers[..1]);
        simulation.send_compressed_feed(leader, 3 * LEASE_DURATION, true);
        load.run(simulation, CAPACITY / 4, 5 * LEASE_DURATION, get_single_index);
        load.assert_no_overload_refusal(simulation);
    });
}

#[test]
fn distant_voters_refuse_no_write_for_overload() {
    run_cluster(3, |simulation, leader, followers| {
        let links = (0..3).flat_map(|source| (1..3).map(move |step| (source, (source + step) % 3)));
        let delay = Duration::from_millis(80);
        simulation.router.lock().link_delays = links.map(|link| (link, delay)).collect();
        simulation.change_leader(leader, followers[0]);
        let load = Load::new(simulation, &followers[1..]);
        load.run(simulation, CAPACITY / 2, 5 * SECOND, get_single_index);
        load.assert_no_overload_refusal(simulation);
    });
}

#[test]
fn idle_cluster_admits_many_simultaneous_writes() {
    run_cluster(3, |simulation, _, followers| {
        let load = Load::new(simulation, &followers[..1]);
        load.run(simulation, 3 * CAPACITY, 2 * SECOND, get_single_index);
        load.wait_for_responses(simulation);
        simulation.run_steps(2 * SECOND, |_| {});
        (0..2 * CAPACITY).for_each(|_| load.send_write(simulation, VALID_INDEX.into()));
        load.assert_no_overload_refusal(simulation);
    });
}

#[test]
fn burst_refuses_a_write_with_a_key_only_if_no_request_with_that_key_can_take_effect() {
    run_cluster(3, |simulation, leader, followers| {
        let send_attempt = |simulation: &Simulation, index, key: &str| {
            let request = TaskRequest { idempotency_key: Some(key.into()), ..create_request() };
            let (request, body) = simulation.record_request(request, 2, SMALL_BYTES);
            (simulation.submit_request(index, request.clone(), body.clone()), request, body)
        };
        let load = Load::new(simulation, &followers[..1]);
        load.run(simulation, 3 * CAPACITY, 2 * SECOND, get_single_index);
        let mut exchanges = Vec::new();
        for number in 0..20 {
            // The original is pending on the leader, or is registered.
            let (original, request, body) = send_attempt(simulation, leader, &number.to_string());
            load.run(simulation, 3 * CAPACITY, SECOND / 50 * (number + 1), get_single_index);
            let retry = simulation.submit_request(followers[0], request, body);
            let (other, ..) = send_attempt(simulation, followers[0], &format!("other-{number}"));
            exchanges.push([original, retry, other]);
        }
        let mut refused_count = 0;
        for responses in exchanges {
            let [original, retry, other] = responses.map(|it| simulation.wait_for_uid(&it));
            assert_eq!(retry, Ok(original.unwrap()));
            refused_count += usize::from(other == Err(ErrorCode::TooManyRequests));
        }
        assert!(refused_count >= 5, "only {refused_count} new keys are refused");
    });
}

#[test]
fn overloaded_node_without_a_leader_denies_no_write_with_a_key() {
    run_cluster(3, |simulation, leader, followers| {
        let load = Load::new(simulation, &followers[..1]);
        load.run(simulation, 3 * CAPACITY, 2 * SECOND, get_single_index);
        simulation.crash_host(leader);
        simulation.crash_host(followers[1]);
        load.run(simulation, 3 * CAPACITY, SECOND / 2, get_single_index);
        let request = TaskRequest { idempotency_key: Some("key".into()), ..create_request() };
        let errors = [create_request(), request]
            .map(|request| simulation.run_request(followers[0], request, SMALL_BYTES).err());
        assert_eq!(errors, [ErrorCode::TooManyRequests, ErrorCode::WriteOutcomeUnknown].map(Some));
    });
}

#[test]
fn clients_of_a_busy_index_wait_for_the_appliers_unless_these_have_stalled() {
    const CLIENT_COUNT: u64 = 30;
    run_cluster(3, |simulation, leader, followers| {
        let load = Load::new(simulation, &followers[..1]);
        let run_clients = |simulation: &mut Simulation, duration| {
            simulation.run_steps(duration, |simulation| {
                let open_count =
                    load.exchanges.lock().iter().filter(|it| it.response.is_none()).count();
                (open_count as u64..CLIENT_COUNT)
                    .for_each(|_| load.send_write(simulation, VALID_INDEX.into()));
            });
            simulation.checker.lock().get_task_count()
        };
        simulation.router.lock().store_duration = Duration::ZERO;
        (0..3).for_each(|index| simulation.get_process(index).engine.set_batches_stalled(true));
        let task_count = run_clients(simulation, 2 * SECOND);
        assert!((128..=130 + CLIENT_COUNT).contains(&task_count), "{task_count} tasks");
        let (started_at, request) =
            (simulation.now, TaskRequest::new(create_document_write(OTHER_INDEX)));
        assert!(simulation.run_request(leader, request, SMALL_BYTES).is_ok());
        assert!(simulation.now - started_at < WRITE_DURATION);
        assert!(run_clients(simulation, 3 * SECOND) > task_count + 5 * CLIENT_COUNT);
        load.assert_no_overload_refusal(simulation);
    });
}
