//! One run: a period of faults under load, then progress despite an impaired minority, then
//! healing and convergence.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_cluster::ClusterConfig;
use lockstep_tasks::FIRST_SHARD;
use lockstep_types::ShardId;

use crate::RunSummary;
use crate::client_writes::start_request;
use crate::config::PAYLOAD_DIRECTORY;
use crate::faults::FaultInjector;
use crate::lost_hosts::ZONES;
use crate::sharded_workload::{create_index_creation, start_random_split};
use crate::simulation::Simulation;
use crate::workload::Workload;

const FAULT_PERIOD: Duration = Duration::from_secs(25);
const SHARDED_FAULT_PERIOD: Duration = Duration::from_secs(35);
const REPAIR_FAULT_PERIOD: Duration = Duration::from_secs(45);
/// Voters that have no leader after this time wait for an operator.
const ELECTION_PERIOD: Duration = Duration::from_secs(8);
/// This many members that ask for a shard are enough to create it.
const FULL_SHARD_MEMBER_COUNT: usize = 3;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
const OPERATOR_INTERVAL: Duration = Duration::from_millis(500);

pub fn run_simulation(seed: u64) -> RunSummary {
    let simulation = &mut Simulation::new(seed);
    let mut faults = FaultInjector::new(&simulation.random);
    let workload = Workload::new(&simulation.random);
    while simulation.now < FAULT_PERIOD {
        simulation.run_steps(OPERATOR_INTERVAL, |simulation| {
            faults.inject_due_faults(simulation);
            workload.start_due_operations(simulation);
        });
        workload.run_operator(simulation);
    }
    faults.heal_faults(simulation);
    if let Some(majority) = faults.impair_minority(simulation) {
        let task_count = simulation.checker.lock().get_task_count();
        let result = run_until(simulation, &workload, |simulation| {
            faults.repair_host_in_doubt(simulation);
            check_progress(simulation, &majority, task_count)
        });
        if let Err(reason) = result {
            panic!("liveness with an impaired minority: {reason}");
        }
        simulation.checker.lock().count_event("runs with progress during a lasting minority fault");
        faults.heal_faults(simulation);
    }
    finish_run(simulation, &workload)
}

/// The faults begin before or after the first split. Then a whole shard stops, and the others must
/// make progress.
pub fn run_sharded_simulation(seed: u64) -> RunSummary {
    let simulation = &mut Simulation::with_shards(seed);
    let random = simulation.random.clone();
    let mut faults = FaultInjector::with_shards(&random);
    let workload = Workload::new(&random);
    let split_probability = random.choose_item(&[0.03, 0.3]);
    while simulation.now < SHARDED_FAULT_PERIOD {
        simulation.run_steps(OPERATOR_INTERVAL, |simulation| {
            faults.inject_due_faults(simulation);
            workload.start_due_operations(simulation);
        });
        workload.run_operator(simulation);
        if random.sample_bool(split_probability) {
            start_random_split(simulation);
        }
    }
    faults.heal_faults(simulation);
    if let Some(shard) = faults.stop_whole_shard(simulation) {
        if let Err(reason) = run_without_shard(simulation, &workload, shard) {
            panic!("liveness without shard {shard}: {reason}");
        }
        simulation.checker.lock().count_event("runs with progress without a shard");
        faults.heal_faults(simulation);
    }
    finish_run(simulation, &workload)
}

/// Outages outlast the replacement timeout, so members are also replaced, and then return. At the end
/// no lost host is a member, and every other host has the role of its flags or a lost host's position.
pub fn run_repair_simulation(seed: u64) -> RunSummary {
    let has_shards = seed.is_multiple_of(2);
    let simulation =
        &mut if has_shards { Simulation::with_shards(seed) } else { Simulation::new(seed) };
    let random = simulation.random.clone();
    let timeout = Duration::from_millis(random.choose_item(&[2000, 2000, 4000]));
    simulation.base_config.replacement_timeout = timeout;
    for host in &mut simulation.hosts {
        host.config.replacement_timeout = timeout;
        host.config.zone = Some(random.choose_item(&ZONES).into());
    }
    for _ in 0..random.sample_range(0..4) {
        simulation.add_spare(Some(random.choose_item(&ZONES)));
    }
    let faults = if has_shards { FaultInjector::with_shards } else { FaultInjector::new };
    let (mut faults, workload) = (faults(&random).with_lost_hosts(), Workload::new(&random));
    while simulation.now < REPAIR_FAULT_PERIOD {
        simulation.run_steps(OPERATOR_INTERVAL, |simulation| {
            faults.inject_due_faults(simulation);
            workload.start_due_operations(simulation);
        });
        workload.run_operator(simulation);
        if has_shards && random.sample_bool(0.03) {
            start_random_split(simulation);
        }
        if simulation.read_newest_state(|state| state.last_task_uid()).flatten().is_some()
            && random.sample_bool(0.02)
        {
            simulation.set_join_addresses();
        }
    }
    faults.heal_faults(simulation);
    if simulation.hosts.iter().any(|host| host.is_lost) {
        simulation.set_join_addresses();
        // The operator may have removed a member whose position a spare had taken.
        (0..2).for_each(|_| _ = simulation.add_spare(None));
        simulation.run_steps(ELECTION_PERIOD, |_| {});
        simulation.restart_awaited_hosts();
    }
    finish_run(simulation, &workload)
}

/// Runs until `shard` is suspended, and a later write to the first shard is finished.
fn run_without_shard(
    simulation: &mut Simulation,
    workload: &Workload,
    shard: ShardId,
) -> Result<(), String> {
    let (started_at, mut write_ids) = (simulation.now, Vec::new());
    while simulation.now < started_at + PROGRESS_TIMEOUT {
        if simulation.read_newest_state(|state| state.is_shard_suspended(shard)) == Some(true) {
            let checker = simulation.checker.lock();
            let mut uids = write_ids.iter().flat_map(|id| checker.writes.get_acknowledged_uid(*id));
            if uids.any(|uid| uid < checker.get_finished_task_count()) {
                return Ok(());
            }
            drop(checker);
            let request = create_index_creation("probe", &[FIRST_SHARD]);
            write_ids.push(start_request(simulation, simulation.choose_member(), request));
        }
        workload.run_operator(simulation);
        simulation.run_steps(OPERATOR_INTERVAL, |it| workload.start_due_operations(it));
    }
    log_statuses(simulation);
    Err(format!("after {PROGRESS_TIMEOUT:?}, none of {} writes is finished", write_ids.len()))
}

fn log_statuses(simulation: &Simulation) {
    for (host, node) in
        simulation.hosts.iter().filter_map(|it| it.process.as_ref().zip(it.get_node()))
    {
        let _context = host.executor.runtime.enter();
        tracing::error!(status = ?node.get_node_status());
    }
}

fn finish_run(simulation: &mut Simulation, workload: &Workload) -> RunSummary {
    if let Err(reason) = run_until(simulation, workload, |simulation| check_convergence(simulation))
    {
        panic!("liveness after healing: {reason}");
    }

    let (mut checker, router) = (simulation.checker.lock(), simulation.router.lock());
    checker.check_final_state(&simulation.hosts);
    checker.counters.insert("messages", router.message_count);
    checker.counters.insert("simulated seconds", simulation.now.as_secs());
    RunSummary { fingerprint: router.get_fingerprint(), counters: checker.counters.clone() }
}

/// Runs until a new write is acknowledged and `condition` holds.
fn run_until(
    simulation: &mut Simulation,
    workload: &Workload,
    mut condition: impl FnMut(&mut Simulation) -> Result<(), String>,
) -> Result<(), String> {
    let (started_at, task_count) = (simulation.now, simulation.checker.lock().get_task_count());
    loop {
        let has_write =
            simulation.checker.lock().writes.find_acknowledgement_time(task_count).is_some();
        let reason = match condition(simulation) {
            Ok(()) if has_write => return Ok(()),
            Err(reason) if has_write => reason,
            _ => {
                workload.start_probe_write(simulation);
                "no write was acknowledged".into()
            }
        };
        if simulation.now > started_at + PROGRESS_TIMEOUT {
            log_statuses(simulation);
            return Err(format!("after {PROGRESS_TIMEOUT:?}, {reason}"));
        }
        workload.run_operator(simulation);
        simulation.run_steps(OPERATOR_INTERVAL, |_| {});
    }
}

/// Succeeds when a host of `majority` is fresh and shows the task `task_uid` as finished.
fn check_progress(
    simulation: &Simulation,
    majority: &[usize],
    task_uid: u64,
) -> Result<(), String> {
    let mut nodes = majority.iter().filter_map(|index| simulation.hosts[*index].get_node());
    let has_progress = nodes.any(|node| {
        let finished = node.read_state(|state| state.last_finished_position());
        node.replica().leases.is_fresh() && finished.is_some_and(|last| last.task_uid >= task_uid)
    });
    has_progress.then_some(()).ok_or("a connected majority finished no task".into())
}

/// Succeeds when every member is fresh and current in the intended membership, and the
/// retention floor and orphan deletion have freed every payload (F1, F2, F3).
pub fn check_convergence(simulation: &Simulation) -> Result<(), String> {
    let task_count = simulation.checker.lock().get_task_count();
    for host in simulation.list_members() {
        let require = |condition: bool, problem: &str| {
            if condition { Ok(()) } else { Err(format!("{} {problem}", host.config.name)) }
        };
        let Some((process, node)) = host.process.as_ref().zip(host.get_node()) else {
            return require(false, "is not running");
        };
        let view = node.consensus().get_view();
        let find_assignment = |name: &str| {
            view.members.values().find(|member| member.name == name)?.assignment.as_ref()
        };
        let expected_members = BTreeSet::from_iter(simulation.list_members().map(|host| {
            let ClusterConfig { name, is_voting, .. } = &host.config;
            (name, find_assignment(name).map_or(*is_voting, |it| it.shard == FIRST_SHARD))
        }));
        let assignment = find_assignment(&host.config.name);
        let is_position_vacant = assignment.is_none_or(|it| {
            simulation.list_members().all(|owner| owner.config.name != it.position)
                || node.read_state(|state| {
                    state.get_member_shard(&it.position)
                        != state.get_member_shard(&host.config.name)
                })
        });
        require(is_position_vacant, "has the position of a member that has returned")?;
        let members = view.members.iter().map(|(id, member)| (&member.name, view.is_voter(*id)));
        let is_settled = view.voter_sets.len() == 1 && members.len() == expected_members.len();
        let is_expected = is_settled && expected_members == members.collect();
        require(is_expected, "has an unexpected membership")?;
        require(view.members.contains_key(&view.node_id), "is not a member")?;
        let finished = node.read_state(|state| state.last_finished_position());
        let finished_count = finished.map_or(0, |position| position.task_uid + 1);
        require(finished_count == task_count, "has unfinished tasks")?;
        let is_layout_settled = node.read_state(|state| {
            state.list_awaited_shards().values().all(|it| it.len() < FULL_SHARD_MEMBER_COUNT)
                && !state.list_shards().any(|shard| state.is_shard_suspended(shard))
        });
        require(is_layout_settled, "shows a shard that is suspended or not yet created")?;
        let position = process.engine.get_version().and_then(|version| version.position);
        if host.config.is_spare && assignment.is_none() {
            require(position.is_none(), "is an idle spare with data")?;
        } else {
            require(position == finished, "has not published the last batch")?;
            require(node.replica().leases.is_fresh(), "has no read lease")?;
        }
        let file_count = host.disk.lock_image().list_files(PAYLOAD_DIRECTORY).count();
        require(file_count == 0, "still has payload files")?;
        require(node.payloads().get_usage().payload_count == 0, "still has journal records")?;
        require(process.engine.count_preparations() == 0, "still has preparations")?;
    }
    Ok(())
}
