//! Selects the hosts and links of a fault, and changes or awaits their state.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_cluster::ClusterConfig;

use crate::config::{create_peers, format_host_name};
use crate::host::{Host, NORMAL_JOB_MILLIS, Process, STEP_DURATION};
use crate::simulation::Simulation;

const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(60);

pub fn resume_host(host: &mut Host, now: Duration) {
    // Timers must not advance by more than the shortened pause has lasted.
    if let Some(process) = &mut host.process {
        let remaining_pause = host.resume_at.saturating_sub(now);
        process.skipped_time = process.skipped_time.saturating_sub(remaining_pause);
    }
    host.resume_at = now;
}

pub fn wait_until_verified(simulation: &mut Simulation, host_indexes: BTreeSet<usize>) {
    let is_verified = |host: &Host| {
        host.get_node().is_some_and(|node| node.consensus().get_quorum_status().is_verified)
    };
    let deadline = simulation.now + VERIFICATION_TIMEOUT;
    while !host_indexes.iter().all(|index| is_verified(&simulation.hosts[*index])) {
        assert!(simulation.now < deadline, "liveness: a disk is unverified after healing");
        simulation.run_steps(STEP_DURATION, |_| {});
    }
}

/// Whether a fault can keep the host `index` from answering the newest leader in time.
pub fn is_silent_for_leader(simulation: &Simulation, index: usize) -> bool {
    let get_term = |host: &Host| host.get_node()?.consensus().get_view().get_leading_term();
    let leaders = simulation.hosts.iter().filter_map(|host| Some((get_term(host)?, host.index)));
    let Some((_, leader)) = leaders.max() else { return false };
    let (host, router) = (&simulation.hosts[index], simulation.router.lock());
    let is_slow = |process: &Process| *process.executor.max_job_millis.lock() > NORMAL_JOB_MILLIS;
    simulation.now < host.resume_at
        || host.get_node().is_none()
        || host.process.as_ref().is_some_and(is_slow)
        || [(leader, index), (index, leader)].iter().any(|link| router.blocked_links.contains(link))
}

/// Prefers the leader, whose failures exercise the most code.
pub fn choose_target(simulation: &Simulation) -> usize {
    let get_term = |host: &&Host| host.get_node()?.consensus().get_view().get_leading_term();
    let leader = simulation.list_members().max_by_key(get_term);
    let leader = leader.filter(|_| simulation.random.sample_bool(0.3));
    leader.unwrap_or_else(|| simulation.choose_member()).index
}

/// Replaces the partition with a two-way, a one-way or a partial one.
pub fn create_partition(simulation: &Simulation, target_index: usize) {
    let (random, indexes) = (&simulation.random, 0..simulation.hosts.len());
    let (side, other_side): (Vec<_>, Vec<_>) =
        indexes.partition(|index| *index == target_index || random.sample_bool(0.2));
    let (blocks_outgoing, blocks_incoming) =
        random.choose_item(&[(true, true), (true, true), (true, false), (false, true)]);
    let link_probability = random.choose_item(&[1.0, 1.0, 0.6]);
    let links = &mut simulation.router.lock().blocked_links;
    links.clear();
    for &inner in &side {
        for &outer in other_side.iter().filter(|_| random.sample_bool(link_probability)) {
            links.extend(blocks_outgoing.then_some((inner, outer)));
            links.extend(blocks_incoming.then_some((outer, inner)));
        }
    }
    tracing::info!(?links, "links blocked");
}

pub fn add_host(simulation: &mut Simulation, max_host_count: usize) -> Option<()> {
    let index = Some(simulation.hosts.len()).filter(|index| *index < max_host_count)?;
    let config = ClusterConfig {
        name: format_host_name(index),
        peers: create_peers([index]),
        is_voting: simulation.random.sample_bool(0.8),
        ..simulation.base_config.clone()
    };
    // Growth requires `--join` on the founders (I10), from their next start on.
    (!simulation.checker.lock().list_voter_hosts().is_empty()).then_some(())?;
    simulation.hosts.push(Host::new(index, config, simulation.now));
    simulation.hosts[index].clock.advance_time(simulation.now);
    for host in &mut simulation.hosts {
        let others = (0..=index).filter(|other| *other != host.index);
        host.config.join_addresses = others.map(format_host_name).collect();
    }
    Some(())
}
