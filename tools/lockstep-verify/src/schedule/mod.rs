//! Seeded random fault schedules for a local cluster.
//!
//! A schedule is a sequence of rounds. Each round injects faults within the fault model, requires
//! the promised availability while they last, ends them, and waits for full redundancy. The seed
//! fixes the choices, but not the timing of real processes.

mod shards;

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::{Value, json};
use strum::VariantArray;

use crate::checker::Report;
use crate::history::Availability;
use crate::{Cluster, DiskImage, DiskOperation, Method, Workload, WorkloadOptions, wait_until};

const DATA_SUBDIRECTORIES: [&str; 4] = ["raft", "tasks", "payloads", "indexes"];
/// Two nodes differ by less than the 24 hours for which idempotency keys are retained.
const CLOCK_OFFSETS_SECONDS: [i64; 7] = [-36_000, -600, -3, 0, 3, 600, 36_000];

#[derive(Clone, Copy, Debug, PartialEq, VariantArray, clap::ValueEnum)]
pub enum NodeFault {
    Kill,
    Terminate,
    Pause,
    Isolate,
    BlockOutbound,
    BlockInbound,
    RejectOutbound,
    RejectInbound,
    Delay,
    Throttle,
    SkewClock,
    SlowDisk,
    FillDisk,
    FailDisk,
    WipeDisk,
    RollBackDisk,
    FlipBits,
}

#[derive(Clone, Copy, Debug, PartialEq, VariantArray, clap::ValueEnum)]
pub enum Round {
    /// An independent node fault on each node of a minority.
    NodeFaults,
    /// A minority is partitioned from the majority.
    Partition,
    /// Two sides can reach only one common node.
    Bridge,
    /// A majority is killed or paused, and then a survivor restarts.
    MajorityLoss,
    KillAll,
    /// Every disk fills up, and then a node restarts.
    FillAllDisks,
    /// Reads, writes or fsyncs fail on every disk at once, while all nodes verify their files.
    FailAllDisks,
    /// Short overlapping crashes, pauses and link failures on any number of nodes.
    RapidFaults,
    /// Rapid faults while a minority recovers from empty or corrupt disks.
    InterruptedRejoin,
    /// A node joins during a node fault, and then a node is removed.
    Membership,
    TransferLeader,
    /// With shards: every node of one zone is killed, paused or cut off.
    ZoneLoss,
    /// With shards: the same for all members of one shard or all but one, or all their disks fail.
    ShardLoss,
    /// With shards: three members join, and take or halve indexes during faults.
    Split,
}

const SHARD_ROUNDS: [Round; 3] = [Round::ZoneLoss, Round::ShardLoss, Round::Split];

#[derive(Clone, Debug, clap::Args)]
pub struct ScheduleOptions {
    /// No round starts after this much time.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The kinds of round to select from [default: all]
    #[arg(long, value_delimiter = ',')]
    pub rounds: Vec<Round>,
    /// Rounds that run first, in this order, whatever the duration.
    #[arg(long, value_delimiter = ',')]
    pub first_rounds: Vec<Round>,
    /// The faults that a node-faults round selects from [default: all]
    #[arg(long, value_delimiter = ',')]
    pub node_faults: Vec<NodeFault>,
}

/// Runs a workload and a fault schedule on `cluster`, and checks the history.
pub async fn run_schedule(
    cluster: &mut Cluster,
    workload_options: WorkloadOptions,
    options: &ScheduleOptions,
) -> Result<Report> {
    ensure!(cluster.list_nodes().len() >= 3, "a fault schedule needs at least 3 nodes");
    ensure!(
        cluster.count_shards() > 1
            || !options
                .rounds
                .iter()
                .chain(&options.first_rounds)
                .any(|it| SHARD_ROUNDS.contains(it)),
        "the rounds {SHARD_ROUNDS:?} need at least 2 shards"
    );
    let random = StdRng::seed_from_u64(workload_options.seed);
    let workload = cluster.start_workload(workload_options).await?;
    let mut schedule = Schedule { cluster, workload, options, random, images: HashMap::new() };
    let result = schedule.run_rounds().await;
    schedule.cluster.check_processes()?;
    schedule.cluster.attach_status(result).await?;
    let report = schedule.cluster.verify_workload(schedule.workload).await?;
    cluster.verify_payload_deletion().await?;
    Ok(report)
}

struct Schedule<'a> {
    cluster: &'a mut Cluster,
    workload: Workload,
    options: &'a ScheduleOptions,
    random: StdRng,
    images: HashMap<usize, DiskImage>,
}

impl Schedule<'_> {
    async fn run_rounds(&mut self) -> Result<()> {
        let start = Instant::now();
        let mut rounds = self.options.rounds.clone();
        if rounds.is_empty() {
            rounds.extend(Round::VARIANTS.iter().filter(|round| !SHARD_ROUNDS.contains(round)));
            rounds.extend([Round::NodeFaults; 7]);
            if self.cluster.count_shards() > 1 {
                rounds.extend(SHARD_ROUNDS.repeat(3));
            }
        }
        let mut first_rounds = self.options.first_rounds.iter().copied();
        while first_rounds.len() > 0 || start.elapsed() < self.options.duration {
            self.sleep_up_to(1000).await;
            let round = first_rounds.next().unwrap_or_else(|| self.choose_item(&rounds));
            self.workload.get_recorder().record_fault(format!("round {round:?}"));
            self.run_round(round).await.with_context(|| format!("during round {round:?}"))?;
            self.cluster.recover_all()?;
            self.wait_for_redundancy().await.with_context(|| format!("after round {round:?}"))?;
        }
        Ok(())
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())]
    }

    fn choose_duration(&mut self, max_ms: u64) -> Duration {
        Duration::from_millis(self.random.random_range(0..=max_ms))
    }

    async fn sleep_up_to(&mut self, max_ms: u64) {
        tokio::time::sleep(self.choose_duration(max_ms)).await;
    }

    /// Returns all nodes in random order. The leader is first at least half of the time.
    async fn shuffle_nodes(&mut self) -> Result<Vec<usize>> {
        let mut nodes = self.cluster.list_nodes();
        nodes.shuffle(&mut self.random);
        if self.random.random() {
            let leader = self.cluster.wait_for_leader().await?;
            nodes.sort_by_key(|&node| node != leader);
        }
        Ok(nodes)
    }

    async fn expect_availability(&self, availability: Availability, nodes: &[usize]) -> Result<()> {
        let clients: Vec<_> = nodes.iter().map(|&node| self.cluster.get_client(node)).collect();
        self.workload.expect_availability(availability, &clients).await
    }

    /// A node that lost its disk counts as failed until it is a voter again.
    async fn wait_for_redundancy(&self) -> Result<()> {
        self.expect_availability(Availability::Majority, &self.cluster.list_nodes()).await?;
        self.cluster.wait_until_all_vote().await?;
        self.cluster.wait_for_layout().await
    }

    async fn run_round(&mut self, round: Round) -> Result<()> {
        let nodes = self.shuffle_nodes().await?;
        let (minority, majority) = self.choose_minorities(&nodes);
        let (minority, majority) = (&minority[..], &majority[..]);
        match round {
            Round::NodeFaults => {
                for &node in minority {
                    self.inject_random_fault(node).await?;
                    self.sleep_up_to(500).await;
                }
                self.sleep_up_to(3000).await;
                self.expect_availability(Availability::Majority, majority).await?;
            }
            Round::Partition => {
                self.cluster.isolate_nodes(minority);
                tokio::try_join!(
                    self.expect_availability(Availability::Majority, majority),
                    self.expect_availability(Availability::Minority, minority),
                )?;
            }
            Round::Bridge => {
                let (bridge, other_side) = majority.split_at(1);
                self.cluster.partition_nodes(minority, other_side);
                self.sleep_up_to(4000).await;
                self.expect_availability(Availability::Majority, bridge).await?;
            }
            Round::MajorityLoss => {
                for &node in majority {
                    let fault = self.choose_item(&[NodeFault::Kill, NodeFault::Pause]);
                    self.inject_fault(node, fault).await?;
                }
                self.expect_availability(Availability::Minority, minority).await?;
                self.cluster.restart_node(minority[0])?;
                self.expect_availability(Availability::Minority, minority).await?;
            }
            Round::KillAll => {
                self.cluster.kill_nodes(&nodes);
                for &node in majority {
                    self.cluster.start_node(node)?;
                }
                self.expect_availability(Availability::Majority, majority).await?;
            }
            Round::RapidFaults => self.inject_rapid_faults(&nodes).await?,
            Round::InterruptedRejoin => {
                for &node in minority {
                    // The delay stretches each step of the rejoin, so that faults hit all of them.
                    let delay = self.choose_duration(100);
                    self.cluster.delay_node(node, delay);
                    let fault = self.choose_item(&[NodeFault::WipeDisk, NodeFault::FlipBits]);
                    self.inject_fault(node, fault).await?;
                }
                self.sleep_up_to(1000).await;
                self.inject_rapid_faults(&nodes).await?;
            }
            Round::FillAllDisks => {
                for &node in &nodes {
                    self.cluster.limit_disk(node, self.random.random_range(0..200_000))?;
                }
                self.sleep_up_to(8000).await;
                self.cluster.restart_node(nodes[0])?;
                self.sleep_up_to(2000).await;
            }
            Round::FailAllDisks => {
                let operation = self.choose_item(DiskOperation::VARIANTS);
                for &node in &nodes {
                    self.cluster.fail_disk(node, operation)?;
                }
                let client = self.cluster.get_client(nodes[0]);
                let verification = client.build_request(Method::POST, "/cluster/verify");
                drop(verification.timeout(Duration::from_secs(3)).send().await);
                self.sleep_up_to(6000).await;
            }
            Round::ZoneLoss => self.stop_zone(self.cluster.get_zone(nodes[0])).await?,
            Round::ShardLoss => self.stop_shard().await?,
            Round::Split => self.split_shard(nodes[0]).await?,
            Round::Membership if self.cluster.count_shards() > 1 => {
                self.replace_member(nodes[0]).await?;
            }
            Round::Membership => self.change_membership(nodes[0]).await?,
            Round::TransferLeader => {
                let voters = self.cluster.list_members(0);
                for &node in nodes.iter().filter(|node| voters.contains(node)) {
                    let body = json!({"target": self.cluster.get_name(node)});
                    self.send_admin_request(Method::POST, "/cluster/transfer-leader", body).await?;
                    self.sleep_up_to(500).await;
                }
            }
        }
        Ok(())
    }

    async fn send_admin_request(&self, method: Method, path: &str, body: Value) -> Result<()> {
        self.workload.get_recorder().record_fault(format!("{method} {path} {body}"));
        let response = wait_until(&format!("{path} is not refused with 503"), async || {
            let response =
                self.cluster.get_client(0).send_json(method.clone(), path, &body).await?;
            ensure!(response.status != 503, "{}", response.body);
            Ok(response)
        })
        .await?;
        response.into_success().with_context(|| format!("{path} {body}"))?;
        Ok(())
    }

    async fn change_membership(&mut self, faulty_node: usize) -> Result<()> {
        let node_count = self.cluster.list_nodes().len();
        self.cluster.join_node(0, &[])?;
        self.sleep_up_to(1500).await;
        self.inject_random_fault(faulty_node).await?;
        self.sleep_up_to(3000).await;
        self.cluster.recover_all()?;
        self.wait_for_redundancy().await?;

        // Growth requires that the founders stay a majority, and joiners depend on node 0.
        let nodes = self.shuffle_nodes().await?;
        let founder_count = nodes.iter().filter(|&&node| node < node_count).count();
        let first_removable = if founder_count - 1 > nodes.len() / 2 { 1 } else { node_count };
        let node = nodes.into_iter().find(|&node| node >= first_removable);
        let node = node.expect("the node that joined is removable");
        let path = format!("/cluster/members/{}", self.cluster.get_name(node));
        self.send_admin_request(Method::DELETE, &path, Value::Null).await?;
        self.sleep_up_to(1000).await;
        self.cluster.retire_node(node);
        Ok(())
    }

    async fn inject_rapid_faults(&mut self, nodes: &[usize]) -> Result<()> {
        for _ in 0..20 {
            let (node, other) = (self.choose_item(nodes), self.choose_item(nodes));
            match self.random.random_range(0..6) {
                0 => self.cluster.kill_node(node),
                1 => self.cluster.pause_node(node),
                2 => self.cluster.isolate_nodes(&[node]),
                3 => self.cluster.partition_one_way(&[node], &[other]),
                _ => self.cluster.recover_all()?,
            }
            self.sleep_up_to(700).await;
        }
        Ok(())
    }

    async fn inject_random_fault(&mut self, node: usize) -> Result<()> {
        let fault = match self.options.node_faults.as_slice() {
            [] => self.choose_item(NodeFault::VARIANTS),
            faults => self.choose_item(faults),
        };
        self.inject_fault(node, fault).await
    }

    async fn inject_fault(&mut self, node: usize, fault: NodeFault) -> Result<()> {
        let others = self.cluster.list_other_nodes(&[node]);
        let delay = self.choose_duration(400);
        match fault {
            NodeFault::Kill => self.kill_and_create_image(node)?,
            NodeFault::Terminate => self.cluster.terminate_node(node).await?,
            NodeFault::Pause => self.cluster.pause_node(node),
            NodeFault::Isolate => self.cluster.isolate_nodes(&[node]),
            NodeFault::BlockOutbound => self.cluster.partition_one_way(&[node], &others),
            NodeFault::BlockInbound => self.cluster.partition_one_way(&others, &[node]),
            NodeFault::RejectOutbound => {
                self.cluster.update_links(&[node], &others, |link| link.is_rejecting = true);
            }
            NodeFault::RejectInbound => {
                self.cluster.update_links(&others, &[node], |link| link.is_rejecting = true);
            }
            NodeFault::Delay => self.cluster.delay_node(node, delay),
            NodeFault::Throttle => {
                self.cluster.throttle_node(node, self.random.random_range(20_000..500_000));
            }
            NodeFault::SkewClock => {
                let offset_seconds = self.choose_item(&CLOCK_OFFSETS_SECONDS);
                self.cluster.skew_clock(node, offset_seconds)?;
            }
            NodeFault::SlowDisk => self.cluster.slow_disk(node, delay)?,
            NodeFault::FillDisk => self.cluster.fill_disk(node)?,
            NodeFault::FailDisk => {
                let operation = self.choose_item(DiskOperation::VARIANTS);
                self.cluster.fail_disk(node, operation)?;
            }
            NodeFault::WipeDisk => {
                self.cluster.wipe_disk(node)?;
                self.cluster.start_node(node)?;
            }
            NodeFault::RollBackDisk => {
                if !self.images.contains_key(&node) {
                    self.kill_and_create_image(node)?;
                    self.cluster.start_node(node)?;
                    self.sleep_up_to(6000).await;
                }
                self.cluster.roll_back_disk(node, &self.images[&node])?;
                self.cluster.start_node(node)?;
            }
            NodeFault::FlipBits => {
                self.cluster.kill_node(node);
                let subdirectory = self.choose_item(&DATA_SUBDIRECTORIES);
                self.cluster.flip_bits(node, subdirectory, self.random.random());
                self.cluster.start_node(node)?;
            }
        }
        Ok(())
    }

    fn kill_and_create_image(&mut self, node: usize) -> Result<()> {
        self.cluster.kill_node(node);
        self.images.insert(node, self.cluster.create_image(node)?);
        Ok(())
    }
}
