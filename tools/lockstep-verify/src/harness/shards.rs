//! Layouts of shards and zones, and splits.

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use serde_json::{Value, json};

use super::{Cluster, ClusterOptions};
use crate::background::wait_until;
use crate::model::{VERSIONED_INDEX, format_index_uid};

/// Each zone has one member of each shard other than shard 0.
pub const ZONE_COUNT: usize = 3;

impl Cluster {
    /// Starts `options.node_count` voters as shard 0 and one member for each zone in every further
    /// shard. With one shard, it equals [`Self::start`].
    pub async fn start_with_shards(options: ClusterOptions, shard_count: usize) -> Result<Self> {
        if shard_count == 1 {
            return Self::start(options).await;
        }
        let mut cluster = Self::create(options).await?;
        for node in cluster.list_nodes() {
            cluster.assign_zone(node, node % ZONE_COUNT);
        }
        cluster.recover_all()?;
        for shard in 1..shard_count {
            cluster.join_members(shard)?;
        }
        cluster.wait_for_layout().await?;
        Ok(cluster)
    }

    /// Starts a non-voting member of `shard`. Does not wait for it.
    pub fn join_member(&mut self, shard: usize, zone: usize) -> Result<usize> {
        let arguments =
            ["--non-voting", "--shard", &shard.to_string(), "--zone", &format!("z{zone}")];
        let node = self.join_node(0, &arguments)?;
        (self.nodes[node].shard, self.nodes[node].zone) = (shard, zone);
        Ok(node)
    }

    /// Starts one member of `shard` in each zone. Does not wait for them.
    pub fn join_members(&mut self, shard: usize) -> Result<Vec<usize>> {
        (0..ZONE_COUNT).map(|zone| self.join_member(shard, zone)).collect()
    }

    pub fn get_shard(&self, node: usize) -> usize {
        self.nodes[node].shard
    }

    pub fn get_zone(&self, node: usize) -> usize {
        self.nodes[node].zone
    }

    pub fn count_shards(&self) -> usize {
        self.nodes.iter().map(|node| node.shard + 1).max().unwrap_or_default()
    }

    pub fn list_members(&self, shard: usize) -> Vec<usize> {
        self.list_nodes().into_iter().filter(|&node| self.get_shard(node) == shard).collect()
    }

    /// Waits until every node reports the shard that the harness has given it, and is fresh.
    pub async fn wait_for_layout(&self) -> Result<()> {
        let result = wait_until("every node is in its shard", async || {
            for node in self.list_nodes() {
                let status = self.fetch_status(node).await?;
                let shard = status["shard"].as_u64().unwrap_or_default() as usize;
                ensure!(shard == self.get_shard(node), "n{node} reports {status}");
            }
            Ok(())
        });
        self.attach_status(result.await).await?;
        self.wait_until_fresh(&self.list_nodes()).await
    }

    /// Returns a future that asks `client_node` to make a new shard of `members`, until that has happened. Of the workload's
    /// indexes in their shard, the split halves those in the bit set `halved_indexes` and moves the others.
    pub fn create_split(
        &mut self,
        members: &[usize],
        halved_indexes: u8,
        client_node: usize,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (shard, new_shard) = (self.get_shard(members[0]), self.count_shards());
        members.iter().for_each(|&node| self.nodes[node].shard = new_shard);
        let (client, recorder) = (self.get_client(client_node), self.recorder.clone());
        let names = Vec::from_iter(members.iter().map(|&node| self.get_name(node)));
        let description = format!("{names:?} are shard {new_shard}");
        let request_split = async move || {
            let status = client.get_json("/cluster").await?;
            if status["shards"][new_shard].is_object() {
                return Ok(());
            }
            let stored_uids = status["shards"][shard]["indexUids"].as_array();
            let stored_uids = stored_uids.context("the shard has no indexUids")?;
            let list_uids = |is_halved: bool| -> Value {
                (0..=VERSIONED_INDEX)
                    .filter(|index| (halved_indexes >> index & 1 == 1) == is_halved)
                    .map(|index| json!(format_index_uid(index)))
                    .filter(|uid| stored_uids.contains(uid))
                    .collect()
            };
            let body = json!({
                "shard": shard,
                "members": names,
                "moveIndexes": list_uids(false),
                "halveIndexes": list_uids(true),
            });
            let response = client.send_json(Method::POST, "/cluster/split", &body).await?;
            recorder.record_fault(format!("split {body}: {}", response.body));
            bail!("{body} got {}", response.body)
        };
        async move { wait_until(&description, request_split).await }
    }
}
