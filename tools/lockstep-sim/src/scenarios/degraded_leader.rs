//! A degraded leader hands over, and nothing else that is slow moves leadership.

use std::collections::BTreeMap;
use std::time::Duration;

use super::client_operations::{SMALL_BYTES, create_request};
use super::{HOST_COUNT, list_links, run_cluster, run_scenario};
use crate::host::{NORMAL_JOB_MILLIS, STEP_DURATION};
use crate::simulation::Simulation;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Degradation {
    /// The host runs for 10 ms of every 100 ms.
    Cpu,
    /// Like `Cpu`, because the node has used up its quota.
    CpuQuota,
    /// Each link loses 10% of its packets, which TCP sends again after 200 ms.
    Loss,
    /// A commit takes up to 400 ms.
    Disk,
    /// Each call waits for up to 100 ms in the node's own queues.
    Backlog,
}

use Degradation::{Backlog, Cpu, CpuQuota, Disk, Loss};

const HOST_FAULTS: [Degradation; 3] = [Cpu, Loss, Disk];

#[derive(Default)]
struct Conditions {
    degradations: BTreeMap<usize, Degradation>,
    /// The one-way delay of a link without a fault.
    distances: BTreeMap<(usize, usize), Duration>,
}

/// What clients saw during one period.
#[derive(Debug)]
struct Period {
    /// The time since the period's start and the host of each new leader.
    elections: Vec<(Duration, usize)>,
    failed_write_count: usize,
    /// Of the writes of the last third.
    mean_latency: Duration,
}

impl Conditions {
    fn new(indexes: impl IntoIterator<Item = usize>, degradation: Degradation) -> Self {
        let degradations = indexes.into_iter().map(|index| (index, degradation)).collect();
        Self { degradations, ..Self::default() }
    }

    fn apply_to_step(&self, simulation: &mut Simulation) {
        let mut delays = self.distances.clone();
        for index in 0..simulation.hosts.len() {
            let Some(process) = &simulation.hosts[index].process else { continue };
            let degradation = self.degradations.get(&index).copied();
            *process.executor.max_job_millis.lock() =
                if degradation == Some(Disk) { 400 } else { NORMAL_JOB_MILLIS };
            if degradation == Some(CpuQuota) {
                simulation.hosts[index].clock.add_cpu_time(STEP_DURATION);
            }
            match degradation {
                Some(Cpu | CpuQuota) if simulation.now.as_millis() % 100 == index as u128 * 20 => {
                    simulation.pause_host(index, 90);
                }
                Some(Loss) => {
                    for link in list_links(index).filter(|_| simulation.random.sample_bool(0.1)) {
                        *delays.entry(link).or_default() += Duration::from_millis(200);
                    }
                }
                Some(Backlog) => {
                    for link in list_links(index).chain([(index, index)]) {
                        *delays.entry(link).or_default() += simulation.random.sample_millis(0..50);
                    }
                }
                _ => {}
            }
        }
        simulation.router.lock().link_delays = delays;
    }

    /// Sends 10 writes a second to `writer` for `seconds`, and waits for their responses.
    fn run_writes(&self, simulation: &mut Simulation, writer: usize, seconds: u32) -> Period {
        let (started_at, duration) = (simulation.now, Duration::from_secs(seconds.into()));
        let mut term = simulation.get_node(writer).consensus().get_view().term;
        let (mut elections, mut pending, mut latencies) = (Vec::new(), Vec::new(), Vec::new());
        let mut failed_write_count = 0;
        while simulation.now < started_at + duration || !pending.is_empty() {
            simulation.run_steps(STEP_DURATION, |simulation| self.apply_to_step(simulation));
            let elapsed = simulation.now - started_at;
            if elapsed < duration && elapsed.as_millis().is_multiple_of(100) {
                let document_id = simulation.now.as_millis() as u64;
                let response =
                    simulation.send_request(writer, create_request(), document_id, SMALL_BYTES);
                pending.push((elapsed, response));
            }
            for (sent_at, response) in pending.extract_if(.., |(_, it)| it.get().is_some()) {
                failed_write_count += usize::from(response.wait().is_err());
                latencies.extend((sent_at > duration * 2 / 3).then(|| elapsed - sent_at));
            }
            for host in &simulation.hosts {
                let leading_term =
                    host.get_node().and_then(|n| n.consensus().get_view().get_leading_term());
                if let Some(new_term) = leading_term.filter(|new_term| *new_term > term) {
                    term = new_term;
                    elections.push((elapsed, host.index));
                }
            }
        }
        let mean_latency = latencies.iter().sum::<Duration>() / latencies.len() as u32;
        let period = Period { elections, failed_write_count, mean_latency };
        tracing::info!(?self.degradations, ?period);
        period
    }
}

fn count_handovers(simulation: &Simulation, expected_cause: &str) -> u64 {
    let nodes = simulation.hosts.iter().filter_map(|host| host.get_node());
    let counts = nodes.flat_map(|node| node.list_handover_counts());
    counts.filter(|(cause, _)| *cause == expected_cause).map(|(_, count)| count).sum()
}

fn assert_one_handover(simulation: &mut Simulation, conditions: &Conditions, writer: usize) {
    let period = conditions.run_writes(simulation, writer, 24);
    let [(time, successor)] = period.elections[..] else { panic!("{period:?}") };
    assert!(time < Duration::from_secs(10) && period.failed_write_count == 0, "{period:?}");
    assert!(!conditions.degradations.contains_key(&successor), "{period:?}");
    assert!(period.mean_latency < Duration::from_millis(600), "{period:?}");
}

fn assert_degraded_leader_hands_over(simulation: &mut Simulation, degradation: Degradation) {
    let leader = simulation.find_leader().unwrap();
    let writer = (leader + 1) % simulation.hosts.len();
    assert_one_handover(simulation, &Conditions::new([leader], degradation), writer);
    assert_eq!(count_handovers(simulation, "degraded"), 1);
}

#[test]
fn starved_leader_hands_over_within_ten_seconds() {
    for host_count in [3, HOST_COUNT] {
        run_cluster(host_count, |simulation, _, _| {
            assert_degraded_leader_hands_over(simulation, Cpu)
        });
    }
}

#[test]
fn lossy_leader_hands_over_within_ten_seconds() {
    for host_count in [3, HOST_COUNT] {
        run_cluster(host_count, |simulation, _, _| {
            assert_degraded_leader_hands_over(simulation, Loss)
        });
    }
}

#[test]
fn leader_with_a_slow_disk_hands_over_within_ten_seconds() {
    for host_count in [3, HOST_COUNT] {
        run_cluster(host_count, |simulation, _, _| {
            assert_degraded_leader_hands_over(simulation, Disk)
        });
    }
}

#[test]
fn degraded_follower_is_no_successor() {
    run_scenario(|simulation, leader, followers| {
        let degradations = [(leader, Cpu), (followers[0], Disk), (followers[1], Cpu)].into();
        let conditions = Conditions { degradations, ..Conditions::default() };
        assert_one_handover(simulation, &conditions, followers[2]);
    });
}

fn assert_no_election(simulation: &mut Simulation, conditions: &Conditions, writer: usize) {
    let period = conditions.run_writes(simulation, writer, 20);
    assert!(period.elections.is_empty(), "{:?}: {period:?}", conditions.degradations);
}

#[test]
fn degradation_of_all_nodes_causes_no_handover() {
    run_scenario(|simulation, leader, _| {
        for degradation in HOST_FAULTS {
            Conditions::new(0..HOST_COUNT, degradation).run_writes(simulation, leader, 20);
            let counts = ["degraded", "distance"].map(|cause| count_handovers(simulation, cause));
            assert_eq!(counts, [0, 0], "{degradation:?}");
        }
    });
}

#[test]
fn two_degraded_followers_cause_no_handover() {
    run_scenario(|simulation, leader, followers| {
        for degradation in HOST_FAULTS {
            let conditions = Conditions::new(followers[..2].to_vec(), degradation);
            assert_no_election(simulation, &conditions, leader);
        }
    });
}

#[test]
fn leader_that_is_slowed_by_its_own_load_does_not_hand_over() {
    run_scenario(|simulation, leader, followers| {
        for degradation in [CpuQuota, Backlog] {
            assert_no_election(simulation, &Conditions::new([leader], degradation), followers[0]);
        }
    });
}

/// Returns the delays between hosts whose positions on a line are `offsets_millis`.
fn compute_distances(offsets_millis: &[(usize, u64)]) -> BTreeMap<(usize, usize), Duration> {
    let links = offsets_millis.iter().flat_map(|a| offsets_millis.iter().map(move |b| (a, b)));
    links.map(|(a, b)| ((a.0, b.0), Duration::from_millis(a.1.abs_diff(b.1)))).collect()
}

#[test]
fn voters_in_three_regions_settle_on_one_leader() {
    run_scenario(|simulation, leader, _| {
        let offsets =
            (0..HOST_COUNT).map(|index| (index, simulation.random.sample_range(0..3) * 25));
        let distances = compute_distances(&Vec::from_iter(offsets));
        let conditions = Conditions { distances, ..Conditions::default() };
        let period = conditions.run_writes(simulation, leader, 30);
        assert!(period.elections.len() <= 1, "{period:?}");
        assert_eq!(count_handovers(simulation, "degraded"), 0);
    });
}

#[test]
fn starved_leader_hands_over_between_regions() {
    run_scenario(|simulation, leader, followers| {
        let links = (0..HOST_COUNT).flat_map(list_links);
        let distances = links.map(|link| (link, Duration::from_millis(30))).collect();
        let conditions = Conditions { distances, ..Conditions::new([leader], Cpu) };
        let period = conditions.run_writes(simulation, followers[0], 24);
        let [(time, successor)] = period.elections[..] else { panic!("{period:?}") };
        assert!(time < Duration::from_secs(10) && successor != leader, "{period:?}");
    });
}

/// The writes that wait for the new leader must reach it before the later ones of the same document.
#[test]
fn handover_between_regions_refuses_no_conflicting_write() {
    run_scenario(|simulation, leader, followers| {
        let links = (0..HOST_COUNT).flat_map(list_links);
        let distances = links.map(|link| (link, Duration::from_millis(30))).collect();
        let conditions = Conditions { distances, ..Conditions::new([leader], Cpu) };
        let mut responses = Vec::new();
        for _ in 0..250 {
            responses.push(simulation.send_request(followers[0], create_request(), 1, SMALL_BYTES));
            simulation.run_steps(Duration::from_millis(40), |it| conditions.apply_to_step(it));
        }
        for response in &responses {
            assert!(simulation.wait_for_uid(response).is_ok(), "the handover refused a write");
        }
    });
}

/// Every node is stopped while it leads. All nodes that serve get writes of one document.
#[test]
fn rolling_restart_refuses_no_conflicting_write() {
    run_scenario(|simulation, _, _| {
        let mut responses = Vec::new();
        let mut send_writes = |simulation: &mut Simulation, absent: Option<usize>, count: usize| {
            let hosts = (0..HOST_COUNT).filter(|index| Some(*index) != absent);
            for index in hosts.cycle().take(count) {
                responses.push(simulation.send_request(index, create_request(), 1, SMALL_BYTES));
                simulation.run_for_millis(20);
            }
        };
        for index in 0..HOST_COUNT {
            let leader = simulation.find_leader().expect("the writes have a leader");
            if leader != index {
                simulation.change_leader(leader, index);
            }
            send_writes(simulation, Some(index), 20);
            simulation.hosts[index].request_shutdown();
            while simulation.hosts[index].process.is_some() {
                send_writes(simulation, Some(index), HOST_COUNT - 1);
            }
            simulation.start_hosts(&[index]);
            simulation.call_node(index, |node| async move { node.wait_for_startup().await });
            send_writes(simulation, None, 100);
        }
        let results = Vec::from_iter(responses.iter().map(|it| simulation.wait_for_uid(it).err()));
        assert_eq!(Vec::from_iter(results.into_iter().flatten()), []);
    });
}

#[test]
fn degraded_node_wins_neither_the_next_transfer_nor_the_next_election() {
    run_scenario(|simulation, degraded, followers| {
        let conditions = Conditions::new([degraded], Disk);
        assert_eq!(conditions.run_writes(simulation, followers[0], 10).elections.len(), 1);
        // Without its fault, only the memory of the handover keeps it from winning.
        Conditions::default().run_writes(simulation, followers[0], 1);
        for is_graceful in [true, false, true, false] {
            let leader = simulation.find_leader().unwrap();
            match is_graceful {
                true => simulation.hosts[leader].request_shutdown(),
                false => simulation.kill_process(leader),
            }
            simulation.wait_until(|simulation| {
                simulation.hosts[leader].process.is_none() && simulation.find_leader().is_some()
            });
            assert_ne!(simulation.find_leader(), Some(degraded));
            simulation.start_hosts(&[leader]);
            simulation.run_for_millis(1000);
        }
    });
}

/// A node that has handed over is no successor for 30 s, then 60 s, then 120 s.
#[test]
fn fault_that_follows_the_leader_causes_ever_fewer_handovers() {
    run_cluster(3, |simulation, _, _| {
        simulation.run_steps(Duration::from_secs(200), |simulation| {
            Conditions::new(simulation.find_leader(), Cpu).apply_to_step(simulation);
        });
        let handover_count = count_handovers(simulation, "degraded");
        assert!((3..=9).contains(&handover_count), "{handover_count} handovers");
    });
}

#[test]
fn random_degradation_causes_at_most_one_handover_for_each_degraded_leader() {
    run_scenario(|simulation, _, _| {
        let mut degraded_leader_count = 0;
        for _ in 0..10 {
            let (leader, random) = (simulation.find_leader().unwrap(), simulation.random.clone());
            let indexes = [random.sample_index(HOST_COUNT), random.sample_index(HOST_COUNT)];
            let degradations =
                indexes.map(|index| (index, random.choose_item(&HOST_FAULTS))).into();
            let writer = (0..HOST_COUNT).find(|index| !indexes.contains(index)).unwrap();
            let conditions = Conditions { degradations, ..Conditions::default() };
            let period =
                conditions.run_writes(simulation, writer, random.sample_range(2..14) as u32);
            let leaders = period.elections.iter().map(|(_, index)| index).chain([&leader]);
            degraded_leader_count +=
                indexes.iter().filter(|i| leaders.clone().any(|l| l == *i)).count() as u64;
            assert!(count_handovers(simulation, "degraded") <= degraded_leader_count, "{period:?}");
        }
    });
}
