//! One run: a period of faults under load, then progress despite an impaired minority, then
//! healing and convergence.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::RunSummary;
use crate::config::PAYLOAD_DIRECTORY;
use crate::faults::FaultInjector;
use crate::host::Host;
use crate::simulation::Simulation;
use crate::workload::Workload;

const FAULT_PERIOD: Duration = Duration::from_secs(25);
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
    if let Err(reason) =
        run_until(simulation, &workload, |simulation| check_convergence(simulation))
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
            for node in simulation.hosts.iter().filter_map(Host::get_node) {
                tracing::error!(status = ?node.get_node_status());
            }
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
    let expected_members: BTreeSet<_> =
        simulation.list_members().map(|host| (&host.config.name, host.config.is_voting)).collect();
    for host in simulation.list_members() {
        let require = |condition: bool, problem: &str| {
            if condition { Ok(()) } else { Err(format!("{} {problem}", host.config.name)) }
        };
        let Some((process, node)) = host.process.as_ref().zip(host.get_node()) else {
            return require(false, "is not running");
        };
        let view = node.consensus().get_view();
        let members = view.members.iter().map(|(id, member)| (&member.name, view.is_voter(*id)));
        let is_settled = view.voter_sets.len() == 1 && members.len() == expected_members.len();
        let is_expected = is_settled && expected_members == members.collect();
        require(is_expected, "has an unexpected membership")?;
        require(view.members.contains_key(&view.node_id), "is not a member")?;
        let finished = node.read_state(|state| state.last_finished_position());
        let finished_count = finished.map_or(0, |position| position.task_uid + 1);
        require(finished_count == task_count, "has unfinished tasks")?;
        let position = process.engine.get_version().and_then(|version| version.position);
        require(position == finished, "has not published the last batch")?;
        require(node.replica().leases.is_fresh(), "has no read lease")?;
        let file_count = host.disk.lock_image().list_files(PAYLOAD_DIRECTORY).count();
        require(file_count == 0, "still has payload files")?;
        require(node.payloads().get_usage().payload_count == 0, "still has journal records")?;
        require(process.engine.count_preparations() == 0, "still has preparations")?;
    }
    Ok(())
}
