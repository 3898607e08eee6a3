//! The hosts, the network and the checker of one run, and the loop that steps them.

use std::sync::Arc;
use std::time::Duration;

use lockstep_cluster::ClusterConfig;
use parking_lot::Mutex;

use crate::checker::Checker;
use crate::config::{create_peers, format_host_name, generate_config};
use crate::environment::{Router, SeededRandom};
use crate::host::{Host, STEP_DURATION};
use crate::{FIRST_PANIC, POSITION};

pub struct Simulation {
    pub now: Duration,
    pub random: SeededRandom,
    pub router: Arc<Mutex<Router>>,
    pub hosts: Vec<Host>,
    pub checker: Arc<Mutex<Checker>>,
    /// The tunables that all hosts share.
    pub base_config: ClusterConfig,
    /// Starts the client operations of each step of a scenario under load.
    pub background_load: Option<fn(&Self)>,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        let random = SeededRandom::new(seed);
        let base_config = generate_config(&random);
        let founder_count = random.choose_item(&[1, 2, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5]);
        Self::from_config(random, base_config, founder_count)
    }

    /// Returns a cluster whose members ask for further shards, or can form one by a split, or both.
    pub fn with_shards(seed: u64) -> Self {
        let random = SeededRandom::new(seed);
        let mut base_config = generate_config(&random);
        base_config.default_partition_count = random.choose_item(&[1, 1, 2, 3]);
        base_config.replica.suspension_timeout =
            Duration::from_millis(random.choose_item(&[700, 2000, 5000]));
        let voter_count = random.choose_item(&[1, 3, 3, 3, 3, 5]);
        let mut simulation = Self::from_config(random.clone(), base_config, voter_count);
        let member_count = random.choose_item(&[voter_count.min(3), 3]);
        let groups: [&[_]; _] = [&[0], &[1], &[1], &[1, 2], &[1, 2], &[1, 0], &[1, 1]];
        for shard in random.choose_item(&groups) {
            (0..member_count).for_each(|_| simulation.add_shard_member(*shard));
        }
        simulation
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
            background_load: None,
        }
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
            self.background_load.inspect(|start_operations| start_operations(self));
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
}
