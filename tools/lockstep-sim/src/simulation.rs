//! One run: a period of faults under load, then progress despite an impaired minority, then
//! healing and convergence.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::ClusterConfig;
use parking_lot::Mutex;

use crate::checker::Checker;
use crate::config::{PAYLOAD_DIRECTORY, create_peers, format_host_name, generate_config};
use crate::environment::{Router, SeededRandom};
use crate::faults::FaultInjector;
use crate::host::{Host, STEP_DURATION};
use crate::workload::Workload;
use crate::{FIRST_PANIC, POSITION, RunSummary};

const FAULT_PERIOD: Duration = Duration::from_secs(25);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
const OPERATOR_INTERVAL: Duration = Duration::from_millis(500);

pub struct Simulation {
    pub now: Duration,
    pub random: SeededRandom,
    pub router: Arc<Mutex<Router>>,
    pub hosts: Vec<Host>,
    pub checker: Arc<Mutex<Checker>>,
    /// The tunables that all hosts share.
    pub base_config: ClusterConfig,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        let random = SeededRandom::new(seed);
        let base_config = generate_config(&random);
        let founder_count = random.choose_item(&[1, 2, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5]);
        Self::from_config(random, base_config, founder_count)
    }

    pub fn from_config(
        random: SeededRandom,
        base_config: ClusterConfig,
        founder_count: usize,
    ) -> Self {
        tracing::info!(founder_count, ?base_config);
        let hosts = (0..founder_count).map(|index| {
            let (name, peers) = (format_host_name(index), create_peers(0..founder_count));
            let config = ClusterConfig { name, peers, ..base_config.clone() };
            let host = Host::new(index, config, random.sample_millis(0..300));
            // Some founders crash while they create their files.
            host.disk.schedule_crash(random.sample_bool(0.05).then(|| random.sample_range(0..100)));
            host
        });
        Self {
            now: Duration::ZERO,
            hosts: hosts.collect(),
            router: Arc::new(Mutex::new(Router::new(random.clone()))),
            checker: Arc::default(),
            random,
            base_config,
        }
    }

    pub fn run_to_end(mut self) -> RunSummary {
        let mut faults = FaultInjector::new(&self.random);
        let workload = Workload::new(&self.random);
        while self.now < FAULT_PERIOD {
            self.run_steps(OPERATOR_INTERVAL, |simulation| {
                faults.inject_due_faults(simulation);
                workload.start_due_operations(simulation);
            });
            workload.run_operator(&mut self);
        }
        faults.heal_faults(&mut self);
        if let Some(majority) = faults.impair_minority(&mut self) {
            let task_count = self.checker.lock().get_task_count();
            let result = self.run_until(&workload, |simulation| {
                simulation.check_progress(&majority, task_count)
            });
            if let Err(reason) = result {
                panic!("liveness with an impaired minority: {reason}");
            }
            self.checker.lock().count_event("runs with progress during a lasting minority fault");
            faults.heal_faults(&mut self);
        }
        if let Err(reason) = self.run_until(&workload, Self::check_convergence) {
            panic!("liveness after healing: {reason}");
        }

        let (mut checker, router) = (self.checker.lock(), self.router.lock());
        checker.check_final_state(&self.hosts);
        checker.counters.insert("messages", router.message_count);
        checker.counters.insert("simulated seconds", self.now.as_secs());
        RunSummary { fingerprint: router.get_fingerprint(), counters: checker.counters.clone() }
    }

    /// Returns the hosts that the operator has not asked to remove.
    pub fn list_members(&self) -> impl Iterator<Item = &Host> {
        self.hosts.iter().filter(|host| !host.is_leaving)
    }

    pub fn choose_member(&self) -> &Host {
        self.random.choose_item(&self.list_members().collect::<Vec<_>>())
    }

    pub fn run_steps(&mut self, duration: Duration, mut before_step: impl FnMut(&mut Self)) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP_DURATION;
            self.router.lock().now = self.now;
            self.checker.lock().now = self.now;
            self.hosts.iter().for_each(|host| host.clock.advance_time(STEP_DURATION));
            before_step(self);
            let first_index = self.random.sample_index(self.hosts.len());
            for index in (first_index..self.hosts.len()).chain(0..first_index) {
                POSITION.set(Some((self.now, index)));
                self.hosts[index].run_step(self.now, &self.router, &self.random);
                if FIRST_PANIC.with_borrow(Option::is_some) {
                    std::panic::resume_unwind(Box::new("a task panicked"));
                }
                self.checker.lock().check_host(&self.hosts[index], &self.hosts);
            }
        }
    }

    /// Runs until a new write is acknowledged and `condition` holds.
    fn run_until(
        &mut self,
        workload: &Workload,
        condition: impl Fn(&Self) -> Result<(), String>,
    ) -> Result<(), String> {
        let (started_at, task_count) = (self.now, self.checker.lock().get_task_count());
        loop {
            let has_write =
                self.checker.lock().writes.find_acknowledgement_time(task_count).is_some();
            let reason = match condition(self) {
                Ok(()) if has_write => return Ok(()),
                Err(reason) if has_write => reason,
                _ => {
                    workload.start_probe_write(self);
                    "no write was acknowledged".into()
                }
            };
            if self.now > started_at + PROGRESS_TIMEOUT {
                for node in self.hosts.iter().filter_map(Host::get_node) {
                    tracing::error!(status = ?node.get_node_status());
                }
                return Err(format!("after {PROGRESS_TIMEOUT:?}, {reason}"));
            }
            workload.run_operator(self);
            self.run_steps(OPERATOR_INTERVAL, |_| {});
        }
    }

    /// Succeeds when a host of `majority` is fresh and shows the task `task_uid` as finished.
    fn check_progress(&self, majority: &[usize], task_uid: u64) -> Result<(), String> {
        let mut nodes = majority.iter().filter_map(|index| self.hosts[*index].get_node());
        let has_progress = nodes.any(|node| {
            let finished = node.read_state(|state| state.last_finished_position());
            node.replica().leases.is_fresh()
                && finished.is_some_and(|last| last.task_uid >= task_uid)
        });
        has_progress.then_some(()).ok_or("a connected majority finished no task".into())
    }

    /// Succeeds when every member is fresh and current in the intended membership, and the
    /// retention floor and orphan deletion have freed every payload (F1, F2, F3).
    fn check_convergence(&self) -> Result<(), String> {
        let task_count = self.checker.lock().get_task_count();
        let expected_members: BTreeSet<_> =
            self.list_members().map(|host| (&host.config.name, host.config.is_voting)).collect();
        for host in self.list_members() {
            let require = |condition: bool, problem: &str| {
                if condition { Ok(()) } else { Err(format!("{} {problem}", host.config.name)) }
            };
            let Some((process, node)) = host.process.as_ref().zip(host.get_node()) else {
                return require(false, "is not running");
            };
            let view = node.consensus().get_view();
            let members =
                view.members.iter().map(|(id, member)| (&member.name, view.is_voter(*id)));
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
}
