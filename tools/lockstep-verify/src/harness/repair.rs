//! Voters and spares in three zones, and hosts that are lost for good.

use anyhow::{Context, Result, ensure};

use super::{Cluster, ClusterOptions, ZONE_COUNT};
use crate::background::wait_until;
use crate::client::Client;

impl Cluster {
    /// Starts `options.node_count` voters, and one spare in each zone. The founders are restarted with
    /// `--join`, as the deployment guide asks.
    pub async fn start_with_spares(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::create(options).await?;
        let founders = cluster.list_nodes();
        for &node in &founders {
            cluster.assign_zone(node, node % ZONE_COUNT);
        }
        cluster.recover_all()?;
        for &node in &founders {
            cluster.wait_until_fresh(&founders).await?;
            cluster.add_join_addresses(node);
            cluster.restart_node(node)?;
        }
        cluster.wait_until_fresh(&founders).await?;
        for zone in 0..ZONE_COUNT {
            let node = cluster.allocate_node()?;
            cluster.start_spare(node, zone)?;
        }
        Ok(cluster)
    }

    pub(super) fn assign_zone(&mut self, node: usize, zone: usize) {
        self.nodes[node].zone = zone;
        self.add_arguments(node, &["--zone", &format!("z{zone}")]);
    }

    fn add_join_addresses(&mut self, node: usize) {
        let others = self.list_other_nodes(&[node]).into_iter();
        let addresses = Vec::from_iter(others.map(|it| self.get_peer_address(it).to_string()));
        self.add_arguments(node, &["--join", &addresses.join(",")]);
    }

    fn start_spare(&mut self, node: usize, zone: usize) -> Result<()> {
        self.add_arguments(node, &["--peers", &self.format_peer(node), "--spare"]);
        self.add_join_addresses(node);
        self.assign_zone(node, zone);
        self.start_node(node)
    }

    /// Starts a spare under a new name, with the zone and the HTTP address of the retired node `lost`.
    pub fn start_new_host(&mut self, lost: usize) -> Result<()> {
        let (node, http_address) = (self.allocate_node()?, self.nodes[lost].http_address);
        let (name, url) = (self.get_name(node), self.get_client(lost).url);
        self.nodes[node].http_address = http_address;
        self.nodes[node].client = Client::new(&name, &url, self.options.master_key.clone())?;
        self.clients.send_replace(self.list_clients());
        self.start_spare(node, self.get_zone(lost))
    }

    /// Waits until the members are as many fresh voters as founders, and otherwise idle spares, all of
    /// which run. With a running node in every zone, writes must also survive the loss of any zone.
    /// Returns the voters.
    pub async fn wait_for_full_redundancy(&self) -> Result<Vec<usize>> {
        let nodes = Vec::from_iter(self.list_nodes().into_iter().filter(|it| self.is_running(*it)));
        let result = wait_until("the cluster has full redundancy", async || {
            let status = self.fetch_status(self.wait_for_leader_among(&nodes).await?).await?;
            let members = status["members"].as_array().context("members is not an array")?;
            let is_voter = |node: &usize| {
                members.iter().any(|member| {
                    member["name"] == self.get_name(*node)
                        && ["leader", "follower"].iter().any(|role| member["role"] == *role)
                })
            };
            let voters = Vec::from_iter(nodes.iter().copied().filter(is_voter));
            let spares = status["repair"]["idleSpares"].as_array().map_or(0, Vec::len);
            let counts = [members.len(), voters.len(), voters.len() + spares];
            ensure!(counts == [nodes.len(), self.options.node_count, nodes.len()], "{status}");
            let has_every_zone =
                (0..ZONE_COUNT).all(|zone| nodes.iter().any(|node| self.get_zone(*node) == zone));
            ensure!(!has_every_zone || status["criticalZones"][0].is_null(), "{status}");
            for &node in &voters {
                self.get_client(node).get_json("/health/fresh").await?;
            }
            Ok(voters)
        });
        self.attach_status(result.await).await
    }
}
