//! The rounds that only a cluster with shards has.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use serde_json::Value;
use strum::VariantArray;

use super::Schedule;
use crate::harness::ZONE_COUNT;
use crate::history::{Availability, ShardOutage, ShardState};
use crate::{DiskOperation, Method};

/// Long enough for a second suspension, or a delay above the promised 10 s, to show.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(18);
const SHARD_STATES: [ShardState; 4] =
    [ShardState::NoMember, ShardState::NoMember, ShardState::OneMember, ShardState::FailingDisks];
/// Each split adds three processes.
const MAX_SPLIT_COUNT: usize = 2;

impl Schedule<'_> {
    /// Returns a minority of each shard, which is not empty, and all other nodes.
    pub(super) fn choose_minorities(&mut self, nodes: &[usize]) -> (Vec<usize>, Vec<usize>) {
        let mut quotas = Vec::from_iter((0..self.cluster.count_shards()).map(|shard| {
            let max_size = (self.cluster.list_members(shard).len() - 1) / 2;
            let min_size = usize::from(shard == self.cluster.get_shard(nodes[0]));
            self.random.random_range(min_size..=max_size)
        }));
        nodes.iter().partition(|&&node| {
            let quota = &mut quotas[self.cluster.get_shard(node)];
            quota.checked_sub(1).map(|remainder| *quota = remainder).is_some()
        })
    }

    /// Kills, pauses or cuts off all of `nodes` at once.
    fn stop_nodes(&mut self, nodes: &[usize]) {
        match self.random.random_range(0..3) {
            0 => self.cluster.kill_nodes(nodes),
            1 => nodes.iter().for_each(|&node| self.cluster.pause_node(node)),
            _ => self.cluster.isolate_nodes(nodes),
        }
    }

    pub(super) async fn stop_zone(&mut self, zone: usize) -> Result<()> {
        let (lost, others): (Vec<_>, Vec<_>) = (self.cluster.list_nodes().into_iter())
            .partition(|&node| self.cluster.get_zone(node) == zone);
        self.stop_nodes(&lost);
        self.sleep_up_to(8000).await;
        self.expect_availability(Availability::Majority, &others).await
    }

    /// Stops all members of a shard without voters, or all but one, or fails their disks. One may then lose its disk.
    pub(super) async fn stop_shard(&mut self) -> Result<()> {
        let shard = self.random.random_range(1..self.cluster.count_shards());
        let mut lost = self.cluster.list_members(shard);
        lost.shuffle(&mut self.random);
        let state = self.choose_item(&SHARD_STATES);
        lost.truncate(lost.len() - usize::from(state == ShardState::OneMember));
        match (state, self.random.random()) {
            (ShardState::FailingDisks, true) => {
                lost.iter().try_for_each(|&node| self.cluster.fill_disk(node))?;
            }
            (ShardState::FailingDisks, false) => {
                let operation = self.choose_item(DiskOperation::VARIANTS);
                lost.iter().try_for_each(|&node| self.cluster.fail_disk(node, operation))?;
            }
            _ => self.stop_nodes(&lost),
        }
        let availability = Availability::ShardDown(ShardOutage { shard, state });
        let others = self.cluster.list_other_nodes(&lost).into_iter();
        let clients = Vec::from_iter(others.map(|node| self.cluster.get_client(node)));
        self.workload.expect_availability_for(availability, &clients, MIN_OUTAGE_DURATION).await?;
        if self.random.random_bool(0.3) {
            self.cluster.wipe_disk(lost[0])?;
        }
        Ok(())
    }

    /// Splits a shard, while `faulty_node`, the new members or any nodes have faults.
    pub(super) async fn split_shard(&mut self, faulty_node: usize) -> Result<()> {
        let shard_count = self.cluster.count_shards();
        if shard_count >= self.workload.get_shard_count() + MAX_SPLIT_COUNT {
            return Ok(());
        }
        let members = self.cluster.join_members(self.random.random_range(0..shard_count))?;
        self.cluster.wait_for_layout().await?;
        let faulty_node = self.choose_item(&[faulty_node, members[0]]);
        let others = self.cluster.list_other_nodes(&[faulty_node]);
        let split = self.cluster.create_split(&members, self.random.random(), others[0]);
        let inject_faults = async {
            self.sleep_up_to(600).await;
            match self.random.random_range(0..4) {
                0 => self.inject_rapid_faults(&self.cluster.list_nodes()).await?,
                1 => self.cluster.kill_nodes(&members),
                _ => {
                    self.inject_random_fault(faulty_node).await?;
                    self.sleep_up_to(4000).await;
                    self.expect_availability(Availability::Majority, &others).await?;
                }
            }
            self.cluster.recover_all()
        };
        tokio::try_join!(split, inject_faults).map(drop)
    }

    /// A member joins a shard without voters during a fault, and replaces the one of its zone.
    pub(super) async fn replace_member(&mut self, faulty_node: usize) -> Result<()> {
        let shard = self.random.random_range(1..self.cluster.count_shards());
        let node = self.cluster.list_members(shard)[self.random.random_range(0..ZONE_COUNT)];
        self.cluster.join_member(shard, self.cluster.get_zone(node))?;
        self.sleep_up_to(1500).await;
        self.inject_random_fault(faulty_node).await?;
        self.sleep_up_to(3000).await;
        self.cluster.recover_all()?;
        self.wait_for_redundancy().await?;
        let path = format!("/cluster/members/{}", self.cluster.get_name(node));
        self.send_admin_request(Method::DELETE, &path, Value::Null).await?;
        self.cluster.retire_node(node);
        Ok(())
    }
}
