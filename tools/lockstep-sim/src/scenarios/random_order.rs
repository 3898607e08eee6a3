//! Many conflicting writes under the faults that reorder them. The checker finds any inversion.
//!
//! Unlike the workload of the seeded runs, writes also arrive in the kernel of a paused node, and a
//! client that gives up sends its next write at once.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use lockstep_cluster::TaskRequest;
use lockstep_runtime::Clock;

use super::client_operations::{Response, SMALL_BYTES, create_request};
use super::uploaded_write_sets::create_write_set;
use super::{HOST_COUNT, list_links, run_scenario};
use crate::host::{Outage, STEP_DURATION};
use crate::model_data::create_write_set_rules;
use crate::simulation::Simulation;

const FAULT_PERIOD: Duration = Duration::from_secs(12);
/// Two clocks then differ by 9.4%.
const CLOCK_DRIFT: f64 = 0.045;

/// A client that is waiting for its response.
struct Client {
    request: TaskRequest,
    document_id: u64,
    timeout_at: Duration,
    response: Response,
}

impl Client {
    fn get_write_id(&self) -> usize {
        self.request.custom_metadata.as_deref().unwrap().parse().unwrap()
    }
}

/// Returns a write whose node has read its ids, has read them under other rules, or knows none.
fn create_request_with_write_set(simulation: &Simulation, document_id: u64) -> TaskRequest {
    let (mut request, mut rules) = (create_request(), create_write_set_rules());
    let run_count = simulation.random.choose_item(&[1, 5, 200]);
    request.client.write_set = Some(match simulation.random.sample_range(0..6) {
        0 => tokio::sync::watch::channel(None).1,
        1 => {
            rules.version_attribute = Some("revision".into());
            create_write_set(rules, document_id + 1, run_count)
        }
        _ => create_write_set(rules, document_id, run_count),
    });
    request
}

fn send_write(simulation: &Simulation, document_id: u64, has_write_set: bool) -> Client {
    let random = &simulation.random;
    let body_bytes =
        random.choose_item(&[[SMALL_BYTES; 10].as_slice(), &[70_000, 140_000]].concat());
    let (request, body_bytes) = match has_write_set && random.sample_bool(0.3) {
        true => (create_request_with_write_set(simulation, document_id), 140_000),
        false => (create_request(), body_bytes),
    };
    let (request, body) = simulation.record_request(request, document_id, body_bytes);
    let delay = Duration::from_millis(if random.sample_bool(0.05) { 300 } else { 0 });
    let body = futures::stream::iter(body).then(move |body| async move {
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        Ok(body)
    });
    let timeout = random.sample_millis(0..random.choose_item(&[25, 400, 8000, 8000]));
    let (timeout_at, response) = (simulation.now + timeout, Response::default());
    let client = Client { request, document_id, timeout_at, response };
    simulation.checker.lock().record_arrival(client.get_write_id(), Duration::ZERO);
    let host = &simulation.hosts[random.sample_index(HOST_COUNT)];
    let (mut request, slot) = (client.request.clone(), client.response.clone());
    let (clock, arrived_at) = (host.clock.clone(), host.clock.get_boot_time());
    host.spawn_operation(|node| async move {
        request.client.request_age = clock.get_boot_time() - arrived_at;
        let result = node.submit_task(request, Some(body.boxed()), || None).await;
        drop(slot.set(result.map_err(|error| error.code)));
    });
    client
}

fn start_fault(simulation: &mut Simulation) {
    let random = simulation.random.clone();
    let leader = simulation.find_leader().filter(|_| random.sample_bool(0.4));
    let index = leader.unwrap_or_else(|| random.sample_index(HOST_COUNT));
    let duration = random.sample_millis(0..random.choose_item(&[100, 400, 1500]));
    let is_running = simulation.hosts[index].process.is_some()
        && simulation.hosts[index].resume_at <= simulation.now;
    let links = list_links(index).filter(|_| random.sample_bool(0.6));
    match random.sample_range(0..10) {
        0 | 1 => {
            simulation.router.lock().link_delays.extend(links.map(|link| (link, duration / 2)))
        }
        2 => simulation.router.lock().blocked_links.extend(links),
        3 if is_running => simulation.suspend_host(index, duration),
        4 if is_running => {
            let outage = Outage { loses_power: random.sample_bool(0.3), duration };
            simulation.hosts[index].stop_process(simulation.now, outage, &random);
        }
        5 => simulation.hosts[index]
            .spawn_operation(|node| async move { node.transfer_leadership(None).await }),
        6 => simulation.hosts[index].clock.set_error(
            random.choose_item(&[-CLOCK_DRIFT, CLOCK_DRIFT]),
            random.choose_item(&[-60_000_000, -40_000, 0, 40_000, 60_000_000]),
        ),
        _ => heal_links(simulation),
    }
}

fn heal_links(simulation: &Simulation) {
    let router = &mut *simulation.router.lock();
    router.link_delays.clear();
    router.blocked_links.clear();
}

#[test]
fn no_write_reverts_a_later_one_under_random_delays_pauses_elections_and_clock_errors() {
    run_random_writes::<false>();
}

#[test]
fn no_write_passes_a_conflicting_upload_under_random_faults() {
    run_random_writes::<true>();
}

fn run_random_writes<const HAS_WRITE_SETS: bool>() {
    run_scenario(|simulation, _, _| {
        simulation.checker.lock().has_wall_clock_errors = true;
        let (random, mut clients) = (simulation.random.clone(), Vec::<Client>::new());
        simulation.run_steps(FAULT_PERIOD, |simulation| {
            if random.sample_bool(3.0 * STEP_DURATION.as_secs_f64()) {
                start_fault(simulation);
            }
            let has_ended =
                |it: &mut Client| it.response.get().is_some() || it.timeout_at <= simulation.now;
            for client in Vec::from_iter(clients.extract_if(.., has_ended)) {
                client.request.client.is_disconnected.store(true, Ordering::Relaxed);
                simulation.checker.lock().record_attempt_end(client.get_write_id());
                if client.response.get().is_none() {
                    clients.push(send_write(simulation, client.document_id, HAS_WRITE_SETS));
                }
            }
            if random.sample_bool(20.0 * STEP_DURATION.as_secs_f64()) {
                clients.push(send_write(simulation, random.sample_range(0..3), HAS_WRITE_SETS));
            }
        });
        heal_links(simulation);
        simulation.run_for_millis(12_000);
        for index in 0..HOST_COUNT {
            assert_eq!(simulation.run_request(index, create_request(), SMALL_BYTES).err(), None);
        }
    });
}
