//! The fault model.
//!
//! Each seed enables a random subset of the faults. Faults that lose no synced data are unlimited:
//! they may stop or isolate every node at once. Faults that lose synced data (*damage*) affect at
//! most a minority of the voters until those have recovered, which is what the cluster tolerates.

mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_cluster::ClusterConfig;
use lockstep_runtime::Random;
use lockstep_tasks::FIRST_SHARD;
use lockstep_types::ShardId;
use strum::VariantArray;
use targets::{
    add_host, choose_target, create_partition, is_silent_for_leader, resume_host,
    wait_until_verified,
};

use crate::checker::has_recovered;
use crate::config::{
    INDEX_DIRECTORY, PAYLOAD_DIRECTORY, PAYLOAD_JOURNAL_PATH, RAFT_DIRECTORY, RUNTIME_DIRECTORY,
    TASK_DIRECTORY, format_host_name,
};
use crate::environment::{DiskImage, LinkConditions, SeededRandom};
use crate::host::{Host, NORMAL_JOB_MILLIS, Outage};
use crate::lost_hosts::ZONES;
use crate::model_data::compute_hash;
use crate::simulation::Simulation;

const MAX_HOST_COUNT: usize = 7;
const MAX_SHARDED_HOST_COUNT: usize = 12;
const MAX_REPAIR_HOST_COUNT: usize = 16;
const MIN_VOTER_COUNT: usize = 3;
/// Two clocks then differ by at most 8.3%. Leases allow for 10%.
const MAX_CLOCK_DRIFT: f64 = 0.04;
const DAY_MICROS: i64 = 86_400_000_000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case", prefix = "fault: ")]
enum Fault {
    Crash,
    CrashDuringDiskOperation,
    CrashAllHosts,
    GracefulRestart,
    Pause,
    Partition,
    UnreliableNetwork,
    SlowDisk,
    FullDisk,
    FailingDisk,
    FailingDisksOnAllHosts,
    ClockError,
    WipedDisk,
    RolledBackDisk,
    CorruptFile,
    DivergentReplica,
    AddMember,
    RemoveMember,
    TransferLeadership,
    /// Stops most or all members of a shard.
    ShardOutage,
    /// Leaves most or all members of a shard less space than a snapshot may need.
    FullShardDisks,
    AddShardMember,
    /// Stops a host for good. It counts as damage until the cluster has removed it.
    LostHost,
}

impl Fault {
    fn is_for_every_run(self) -> bool {
        !matches!(
            self,
            Self::ShardOutage | Self::FullShardDisks | Self::AddShardMember | Self::LostHost
        )
    }
}

pub struct FaultInjector {
    enabled_faults: Vec<Fault>,
    max_interval_millis: u64,
    next_fault_at: Duration,
    /// The end time of each lasting fault, by kind and host index.
    active_faults: BTreeMap<(Fault, usize), Duration>,
    /// An earlier disk image of each host.
    old_images: BTreeMap<usize, DiskImage>,
    /// The hosts whose rollback the cluster has not yet repaired.
    rolled_back_indexes: BTreeSet<usize>,
    has_shards: bool,
}

impl FaultInjector {
    pub fn new(random: &SeededRandom) -> Self {
        let probability = random.choose_item(&[0.2, 0.4, 0.8]);
        let mut enabled_faults = Fault::VARIANTS.to_vec();
        enabled_faults.retain(|fault| fault.is_for_every_run() && random.sample_bool(probability));
        enabled_faults.push(random.choose_item(&[Fault::Crash, Fault::Partition]));
        Self {
            enabled_faults,
            max_interval_millis: random.choose_item(&[400, 1000, 2500, 5000]),
            next_fault_at: random.sample_millis(0..4000),
            active_faults: BTreeMap::new(),
            old_images: BTreeMap::new(),
            rolled_back_indexes: BTreeSet::new(),
            has_shards: false,
        }
    }

    pub fn with_shards(random: &SeededRandom) -> Self {
        let mut injector = Self { has_shards: true, ..Self::new(random) };
        let faults =
            [Fault::ShardOutage, Fault::ShardOutage, Fault::FullShardDisks, Fault::AddShardMember];
        injector.enabled_faults.extend(faults.into_iter().filter(|_| random.sample_bool(0.5)));
        injector.next_fault_at = random.sample_millis(0..8000);
        injector
    }

    pub fn with_lost_hosts(mut self) -> Self {
        let count = self.enabled_faults.len().div_ceil(4);
        self.enabled_faults.extend([Fault::LostHost, Fault::Crash].repeat(count));
        self
    }

    /// Stops every member of a shard without voters until the next healing, and returns that shard.
    pub fn stop_whole_shard(&mut self, simulation: &mut Simulation) -> Option<ShardId> {
        // The only voter waits by design for every node in its `--join` while its disk is unverified.
        let voter_indexes = simulation.checker.lock().list_voter_hosts();
        if voter_indexes.len() == 1 {
            wait_until_verified(simulation, voter_indexes);
        }
        let random = simulation.random.clone();
        let shard =
            Some(random.choose_item(&simulation.list_shards())).filter(|it| *it != FIRST_SHARD)?;
        // A later split or member would take a part of the shard out of the outage.
        let is_final = simulation.read_newest_state(|state| {
            let is_admitted = |host: &Host| state.get_member_shard(&host.config.name).is_some();
            state.get_pending_split().is_none() && simulation.list_members().all(is_admitted)
        })?;
        is_final.then_some(())?;
        tracing::info!(shard, "a shard stops");
        for index in simulation.list_shard_hosts(shard) {
            let fault = random.choose_item(&[Fault::Crash, Fault::Crash, Fault::Pause]);
            let duration = Duration::from_secs(3600);
            if self.start_fault(simulation, fault, index, duration).is_none() {
                self.start_fault(simulation, Fault::Crash, index, duration);
            }
        }
        Some(shard)
    }

    pub fn inject_due_faults(&mut self, simulation: &mut Simulation) {
        let (now, random) = (simulation.now, simulation.random.clone());
        for ((fault, index), _) in self.active_faults.extract_if(.., |_, end| *end <= now) {
            end_fault(simulation, fault, index);
        }
        if now < self.next_fault_at {
            return;
        }
        self.next_fault_at = now + random.sample_millis(0..self.max_interval_millis);
        self.update_damage_records(simulation);
        let fault = random.choose_item(&self.enabled_faults);
        let index = choose_target(simulation);
        let duration = random.sample_millis(0..random.choose_item(&[300, 2500, 7000]));
        if self.start_fault(simulation, fault, index, duration).is_some() {
            tracing::info!(?fault, host = format_host_name(index), ?duration, "fault starts");
            simulation.checker.lock().count_event(fault.into());
            self.active_faults.insert((fault, index), now + duration);
        }
    }

    pub fn heal_faults(&mut self, simulation: &mut Simulation) {
        tracing::info!("all faults heal");
        for (fault, index) in std::mem::take(&mut self.active_faults).into_keys() {
            end_fault(simulation, fault, index);
        }
        for host in simulation.hosts.iter_mut().filter(|host| host.resume_at != Duration::MAX) {
            host.disk.schedule_crash(None);
            // A shutdown that is under way must not end in a reboot, which is a new fault.
            host.next_outage.loses_power = false;
            resume_host(host, simulation.now);
        }
    }

    /// Starts faults on a minority that last until the next healing. Returns the other hosts, which
    /// must make progress, or `None` if damage or membership changes leave no certain majority.
    pub fn impair_minority(&mut self, simulation: &mut Simulation) -> Option<Vec<usize>> {
        self.update_damage_records(simulation);
        let (random, host_count) = (simulation.random.clone(), simulation.hosts.len());
        let is_intact_founder = |host: &Host| {
            host.damaged_at_index.is_none()
                && !host.is_leaving
                && host.config.join_addresses.is_empty()
        };
        (host_count >= MIN_VOTER_COUNT && simulation.hosts.iter().all(is_intact_founder))
            .then_some(())?;
        simulation.checker.lock().list_voter_hosts().first()?;
        // A bare majority waits by design while one of its disks is unverified.
        wait_until_verified(simulation, (0..host_count).collect());
        simulation.checker.lock().fail_task_refusal = None;
        let minority: Vec<_> =
            (0..(host_count - 1) / 2).map(|_| choose_target(simulation)).collect();
        for &index in &minority {
            let fault = random.choose_item(&[
                Fault::Crash,
                Fault::Pause,
                Fault::Partition,
                Fault::Partition,
                Fault::SlowDisk,
                Fault::FullDisk,
            ]);
            tracing::info!(?fault, host = format_host_name(index), "lasting fault starts");
            self.active_faults.insert((fault, index), Duration::MAX);
            if fault == Fault::Partition {
                let others = (0..host_count).filter(|other| *other != index);
                let links = others.flat_map(|other| [(index, other), (other, index)]);
                let blocked_links = &mut simulation.router.lock().blocked_links;
                blocked_links.extend(links.filter(|_| random.sample_bool(0.4)));
                tracing::info!(?blocked_links, "links blocked");
            } else {
                self.start_fault(simulation, fault, index, Duration::from_secs(3600));
            }
        }
        Some((0..host_count).filter(|index| !minority.contains(index)).collect())
    }

    /// Follows the runbook if `fail-task` was refused while two impaired hosts are in doubt, which
    /// may have served the task together: repairs one of them. Any other refusal must end by itself.
    /// A host is in doubt only if the refusal names it and the simulator's own state agrees.
    pub fn repair_host_in_doubt(&mut self, simulation: &mut Simulation) {
        let Some(message) = simulation.checker.lock().fail_task_refusal.take() else { return };
        let mut indexes = BTreeSet::from_iter(self.active_faults.keys().map(|(_, index)| *index));
        indexes.retain(|index| is_silent_for_leader(simulation, *index));
        indexes.retain(|index| message.contains(&format!("`{}`", format_host_name(*index))));
        if indexes.len() < 2 || !message.contains("searches may have shown it") {
            return;
        }
        let index = indexes.pop_first().expect("it has two elements");
        tracing::info!(host = format_host_name(index), "the operator repairs a host");
        simulation.checker.lock().count_event("hosts repaired for fail-task");
        for ((fault, _), _) in self.active_faults.extract_if(.., |(_, other), _| *other == index) {
            if fault == Fault::Partition {
                simulation
                    .router
                    .lock()
                    .blocked_links
                    .retain(|link| link.0 != index && link.1 != index);
            } else {
                end_fault(simulation, fault, index);
            }
        }
        resume_host(&mut simulation.hosts[index], simulation.now);
    }

    /// Returns `None` if the fault is impossible in the current state.
    fn start_fault(
        &mut self,
        simulation: &mut Simulation,
        fault: Fault,
        index: usize,
        duration: Duration,
    ) -> Option<()> {
        let (now, random) = (simulation.now, &simulation.random.clone());
        let outage = Outage { loses_power: random.sample_bool(0.7), duration };
        let host = &mut simulation.hosts[index];
        match fault {
            Fault::Crash => host.stop_process(now, outage, random),
            Fault::CrashDuringDiskOperation => {
                host.next_outage = outage;
                host.disk.schedule_crash(Some(random.sample_range(0..150)));
            }
            Fault::CrashAllHosts => {
                for host in simulation.hosts.iter_mut().filter(|host| !host.is_leaving) {
                    let duration = random.sample_millis(0..1000);
                    host.stop_process(now, Outage { duration, ..outage }, random);
                }
            }
            Fault::GracefulRestart => {
                host.next_outage = outage;
                host.request_shutdown();
            }
            Fault::Pause => {
                // Timers advance during SIGSTOP, but not while the machine is suspended.
                host.process.as_mut()?.skipped_time =
                    random.choose_item(&[duration, Duration::ZERO]);
                host.resume_at = now + duration;
            }
            Fault::Partition => create_partition(simulation, index),
            Fault::UnreliableNetwork => {
                let [loss, long_delay, duplication] =
                    [(); 3].map(|()| random.choose_item(&[0.0, 0.02, 0.2]));
                simulation.router.lock().conditions =
                    LinkConditions { loss, long_delay, duplication };
            }
            Fault::SlowDisk => {
                *host.process.as_ref()?.executor.max_job_millis.lock() =
                    random.choose_item(&[50, 300, 1000]);
            }
            Fault::FullDisk => {
                host.disk.set_available_bytes(Some(random.choose_item(&[0, 2_000, 30_000])));
            }
            Fault::FailingDisk => {
                host.disk.set_error_source(Some(SeededRandom::new(random.generate_u64())))
            }
            Fault::FailingDisksOnAllHosts => {
                for host in &simulation.hosts {
                    host.disk.set_error_source(Some(SeededRandom::new(random.generate_u64())));
                    host.disk.set_sync_failure(random.sample_bool(0.5));
                }
            }
            Fault::ClockError => host.clock.set_error(
                random.choose_item(&[-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT]),
                random.choose_item(&[-2 * DAY_MICROS, -5_000_000, 0, 5_000_000, 2 * DAY_MICROS]),
            ),
            Fault::WipedDisk
            | Fault::RolledBackDisk
            | Fault::CorruptFile
            | Fault::LostHost
            | Fault::DivergentReplica => {
                self.damage_host(simulation, fault, index, outage)?;
            }
            Fault::AddMember => {
                add_host(
                    simulation,
                    if self.has_shards { MAX_SHARDED_HOST_COUNT } else { MAX_HOST_COUNT },
                )?;
            }
            Fault::AddShardMember => {
                (simulation.hosts.len() < MAX_SHARDED_HOST_COUNT).then_some(())?;
                simulation.add_shard_member(random.choose_item(&simulation.list_shards()));
            }
            Fault::ShardOutage => {
                let indexes =
                    simulation.list_shard_hosts(random.choose_item(&simulation.list_shards()));
                for index in indexes.into_iter().filter(|_| random.sample_bool(0.85)) {
                    let duration = duration + random.sample_millis(0..3000);
                    simulation.hosts[index].stop_process(
                        now,
                        Outage { duration, ..outage },
                        random,
                    );
                }
            }
            Fault::FullShardDisks => {
                let indexes =
                    simulation.list_shard_hosts(random.choose_item(&simulation.list_shards()));
                for index in indexes.into_iter().filter(|_| random.sample_bool(0.7)) {
                    let available_bytes = random.sample_range(0..1000);
                    simulation.hosts[index].disk.set_available_bytes(Some(available_bytes));
                    // It ends like a `FullDisk` fault, and no earlier than an active one.
                    let end = self.active_faults.entry((Fault::FullDisk, index)).or_default();
                    *end = (now + duration).max(*end);
                }
            }
            Fault::RemoveMember => {
                let voters = simulation.checker.lock().list_voter_hosts();
                let is_remaining =
                    |voter: &&usize| **voter != index && !simulation.hosts[**voter].is_leaving;
                let is_allowed = voters.contains(&index)
                    && voters.iter().filter(is_remaining).count() >= MIN_VOTER_COUNT;
                is_allowed.then(|| simulation.hosts[index].is_leaving = true)?;
            }
            Fault::TransferLeadership => {
                host.spawn_operation(|node| async move { node.transfer_leadership(None).await });
            }
        }
        if fault == Fault::ClockError {
            simulation.checker.lock().has_wall_clock_errors = true;
        }
        Some(())
    }

    fn damage_host(
        &mut self,
        simulation: &mut Simulation,
        fault: Fault,
        index: usize,
        outage: Outage,
    ) -> Option<()> {
        let is_damaged = |host: &&Host| host.index == index || host.damaged_at_index.is_some();
        if simulation.hosts.iter().filter(is_damaged).count() > self.get_damage_limit(simulation) {
            return None;
        }
        if fault == Fault::LostHost {
            // A cluster forms only with all of its founders, and a new shard gets no spare.
            let name = &simulation.hosts[index].config.name;
            let is_settled = simulation.read_newest_state(|state| {
                state.last_task_uid().is_some()
                    && state.list_awaited_shards().values().all(|names| !names.contains(name))
            });
            (is_settled? && simulation.hosts.len() < MAX_REPAIR_HOST_COUNT).then_some(())?;
            simulation.lose_host(index);
            simulation.hosts[index].damaged_at_index = Some(u64::MAX);
            simulation.add_spare(Some(simulation.random.choose_item(&ZONES)));
            return Some(());
        }
        let Simulation { now, random, hosts, checker, base_config, .. } = simulation;
        let host = &mut hosts[index];
        match fault {
            Fault::WipedDisk => {
                host.stop_process(*now, outage, random);
                host.disk.lock_image().restore_image(DiskImage::default(), RUNTIME_DIRECTORY);
                checker.lock().record_wipe(index);
            }
            Fault::RolledBackDisk => {
                let image = self.old_images.get(&index)?.clone();
                self.admit_rollback(base_config, index)?;
                host.stop_process(*now, outage, random);
                host.disk.lock_image().restore_image(image, RUNTIME_DIRECTORY);
                checker.lock().record_rollback(index);
            }
            Fault::CorruptFile => {
                // A founder with a corrupt log cannot confirm that it is empty, and waits for an
                // operator (I10).
                checker.lock().list_voter_hosts().first()?;
                let directories = [
                    RAFT_DIRECTORY,
                    TASK_DIRECTORY,
                    PAYLOAD_DIRECTORY,
                    PAYLOAD_JOURNAL_PATH,
                    INDEX_DIRECTORY,
                ];
                let directory = random.choose_item(&directories);
                if random.sample_bool(0.5) {
                    host.stop_process(*now, outage, random);
                }
                let path = host.flip_bit(directory, random)?;
                tracing::info!(path, "bit flipped");
            }
            _ => {
                let wrong_content = compute_hash(&random.generate_u64().to_le_bytes());
                host.process.as_ref()?.engine.inject_divergence(wrong_content);
                checker.lock().injected_contents.insert(wrong_content);
            }
        }
        host.damaged_at_index = Some(checker.lock().get_committed_index());
        host.was_damaged = true;
        Some(())
    }

    /// A run whose nodes fall back to a majority plus one voter has one rolled-back disk at a time.
    fn admit_rollback(&mut self, config: &ClusterConfig, index: usize) -> Option<()> {
        let is_alone = self.rolled_back_indexes.iter().all(|other| *other == index);
        (is_alone || config.raft.unverified_quorum_timeout.is_none())
            .then(|| _ = self.rolled_back_indexes.insert(index))
    }

    /// Returns the largest minority of the smallest voter set that the cluster may reach.
    fn get_damage_limit(&self, simulation: &Simulation) -> usize {
        let mut voter_count = match simulation.checker.lock().list_voter_hosts().len() {
            0 => simulation.hosts[0].config.peers.len(),
            count => count,
        };
        if self.has_shards {
            // A shard may have as few members as the cluster had founders, or three.
            voter_count = simulation.hosts[0].config.peers.len().min(MIN_VOTER_COUNT);
        } else if self.enabled_faults.contains(&Fault::RemoveMember) {
            voter_count = voter_count.min(MIN_VOTER_COUNT);
        }
        (voter_count - 1) / 2
    }

    pub fn update_damage_records(&mut self, simulation: &mut Simulation) {
        for host in &mut simulation.hosts {
            if host.is_lost {
                host.damaged_at_index.take_if(|_| !simulation.checker.lock().is_member(host.index));
            } else if host.has_latent_log_damage {
                host.damaged_at_index = Some(simulation.checker.lock().get_committed_index());
            } else if host.damaged_at_index.is_some()
                && has_recovered(&simulation.checker.lock(), host)
            {
                tracing::info!(host = host.config.name, "host has recovered");
                host.damaged_at_index = None;
                self.rolled_back_indexes.remove(&host.index);
            }
            if self.enabled_faults.contains(&Fault::RolledBackDisk)
                && simulation.random.sample_bool(0.3)
            {
                let mut image = host.disk.lock_image().clone();
                image.lose_power(&simulation.random);
                self.old_images.insert(host.index, image);
            }
        }
    }
}

fn end_fault(simulation: &Simulation, fault: Fault, index: usize) {
    let host = &simulation.hosts[index];
    match (fault, &host.process) {
        (Fault::Partition, _) => simulation.router.lock().blocked_links.clear(),
        (Fault::UnreliableNetwork, _) => simulation.router.lock().conditions = Default::default(),
        (Fault::SlowDisk, Some(process)) => {
            *process.executor.max_job_millis.lock() = NORMAL_JOB_MILLIS;
        }
        (Fault::FullDisk, _) => host.disk.set_available_bytes(None),
        (Fault::FailingDisk, _) => host.disk.set_error_source(None),
        (Fault::FailingDisksOnAllHosts, _) => {
            for host in &simulation.hosts {
                host.disk.set_error_source(None);
                host.disk.set_sync_failure(false);
            }
        }
        _ => return,
    }
    tracing::info!(?fault, host = host.config.name, "fault ends");
}
