//! Spares, and hosts that never return.

use std::time::Duration;

use lockstep_cluster::ClusterConfig;

use crate::config::{RUNTIME_DIRECTORY, create_peers, format_host_name};
use crate::environment::DiskImage;
use crate::host::{Host, Outage};
use crate::simulation::Simulation;

pub const ZONES: [&str; 3] = ["a", "b", "c"];

impl Simulation {
    /// Returns the index of the new host.
    pub fn add_spare(&mut self, zone: Option<&str>) -> usize {
        let index = self.hosts.len();
        let config = ClusterConfig {
            name: format_host_name(index),
            peers: create_peers([index]),
            join_addresses: (0..index).map(format_host_name).collect(),
            is_voting: false,
            is_spare: true,
            zone: zone.map(str::to_owned),
            ..self.base_config.clone()
        };
        self.hosts.push(Host::new(index, config, self.now));
        self.hosts[index].clock.advance_time(self.now);
        index
    }

    /// Stops the host `index` for good. No operator removes it.
    pub fn lose_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.stop_process(self.now, Outage::default(), &self.random);
        (host.resume_at, host.is_leaving, host.is_lost) = (Duration::MAX, true, true);
    }

    /// After a reboot, voters may wait for a lost one (I12). The runbook then starts an empty node under
    /// its name.
    pub fn restart_awaited_hosts(&mut self) {
        let statuses = self.hosts.iter().filter_map(|host| {
            let _context = host.process.as_ref()?.executor.runtime.enter();
            host.get_node()?.consensus().get_quorum_status().waiting_for
        });
        let messages = Vec::from_iter(statuses.filter(|it| it.contains("under the same name")));
        for host in self.hosts.iter_mut().filter(|host| host.resume_at == Duration::MAX) {
            if messages.iter().any(|it| it.contains(&format!("`{}`", host.config.name))) {
                host.disk.lock_image().restore_image(DiskImage::default(), RUNTIME_DIRECTORY);
                (host.resume_at, host.is_leaving, host.is_lost) = (self.now, false, false);
                host.was_damaged = true;
                let mut checker = self.checker.lock();
                checker.record_wipe(host.index);
                checker.count_event("lost hosts restarted by the operator");
            }
        }
    }

    /// Gives every host `--join` from its next start on, so that I10 blocks no replacement.
    pub fn set_join_addresses(&mut self) {
        let host_count = self.hosts.len();
        for host in self.hosts.iter_mut().filter(|host| host.config.join_addresses.is_empty()) {
            let others = (0..host_count).filter(|other| *other != host.index);
            host.config.join_addresses = others.map(format_host_name).collect();
        }
    }
}
