//! A cluster of real `lockstep serve` processes on loopback, with fault injection. Linux only;
//! needs no privileges.
//!
//! Nodes are addressed by index: node 0 is named `n0`. A cluster that did not pass
//! [`Cluster::verify_workload`] or [`Cluster::verify_convergence`] keeps its logs and prints
//! their location. Set `KEEP_FAULT_DATA=1` to keep logs and data directories in every case.
//! Node 0 usually leads first. Set `RANDOM_FIRST_LEADER=1` to find the tests that depend on that.

mod disk_faults;
mod network;
mod node_faults;
mod preload;
mod process;
mod repair;
mod shards;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::task::JoinSet;

pub use self::disk_faults::{DiskImage, DiskOperation};
use self::network::Network;
pub use self::network::{LinkConditions, reserve_address};
use self::preload::Preload;
use self::process::Process;
pub(crate) use self::shards::ZONE_COUNT;
use crate::background::wait_until;
use crate::checker::{Report, check_history};
use crate::client::{Client, Response, wait_for_convergence};
use crate::history::Recorder;
use crate::workload::{Workload, WorkloadOptions};

const CORES_PER_CLUSTER: usize = 4;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

static MAX_CLUSTER_COUNT: LazyLock<usize> = LazyLock::new(|| {
    std::thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_PER_CLUSTER)
});
static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*MAX_CLUSTER_COUNT));

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub binary: PathBuf,
    pub node_count: usize,
    pub master_key: Option<String>,
    /// Appended to every `lockstep serve` command.
    pub arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    /// Whether no other cluster of this process may run at the same time. For a test of a promise that
    /// holds only while the machine stalls no node.
    pub is_exclusive: bool,
    /// Receives the data directories and logs.
    pub parent_directory: PathBuf,
}

impl ClusterOptions {
    /// Five nodes with default settings.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            node_count: 5,
            master_key: None,
            arguments: vec![],
            environment: vec![],
            is_exclusive: false,
            parent_directory: std::env::temp_dir(),
        }
    }

    pub fn with_node_count(self, node_count: usize) -> Self {
        Self { node_count, ..self }
    }

    pub fn with_arguments(mut self, arguments: &[&str]) -> Self {
        self.arguments.extend(arguments.iter().map(ToString::to_string));
        self
    }
}

struct Node {
    client: Client,
    data_directory: PathBuf,
    http_address: SocketAddr,
    peer_address: SocketAddr,
    proxy_address: SocketAddr,
    /// `--peers` and the other arguments that are specific to this node.
    arguments: Vec<String>,
    preload: Preload,
    running: Option<RunningNode>,
    shard: usize,
    zone: usize,
    is_retired: bool,
    unexpected_exit: Option<ExitStatus>,
}

struct RunningNode {
    process: Process,
    is_paused: bool,
    /// Stops with the process, so that peers see refused connections.
    _proxy: JoinSet<()>,
}

pub struct Cluster {
    options: ClusterOptions,
    directory: PathBuf,
    nodes: Vec<Node>,
    network: Arc<Network>,
    recorder: Arc<Recorder>,
    /// The clients of all nodes that are not retired, for workloads.
    clients: watch::Sender<Vec<Client>>,
    is_verified: bool,
    _permit: SemaphorePermit<'static>,
}

impl Cluster {
    /// Starts a cluster and waits until every node is fresh. The number of concurrent clusters is
    /// limited by the core count, so a test must not hold two at once.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::create(options).await?;
        cluster.recover_all()?;
        cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        if cluster.nodes.len() > 1 && std::env::var_os("RANDOM_FIRST_LEADER").is_some() {
            cluster.wait_until_all_vote().await?;
            let Client { name, url, .. } =
                cluster.get_client(rand::random_range(0..cluster.nodes.len()));
            cluster.run_command(&["cluster", "transfer-leader", &name, "--url", &url]).await?;
            cluster.wait_until_fresh(&cluster.list_nodes()).await?;
        }
        Ok(cluster)
    }

    /// Allocates directories and addresses, but starts no process.
    pub async fn create(options: ClusterOptions) -> Result<Self> {
        let permit_count = if options.is_exclusive { *MAX_CLUSTER_COUNT as u32 } else { 1 };
        let mut cluster = Self {
            _permit: CLUSTER_PERMITS.acquire_many(permit_count).await?,
            directory: (tempfile::Builder::new().prefix("lockstep-faults-"))
                .tempdir_in(&options.parent_directory)?
                .keep(),
            options,
            nodes: Vec::new(),
            network: Network::new(),
            recorder: Recorder::new(),
            clients: watch::Sender::default(),
            is_verified: false,
        };
        let mut peers = Vec::new();
        for _ in 0..cluster.options.node_count {
            let node = cluster.allocate_node()?;
            peers.push(cluster.format_peer(node));
        }
        for node in cluster.list_nodes() {
            cluster.add_arguments(node, &["--peers", &peers.join(",")]);
        }
        Ok(cluster)
    }

    fn allocate_node(&mut self) -> Result<usize> {
        let node = self.nodes.len();
        let name = format!("n{node}");
        let directory = self.get_scratch_directory().join(&name);
        fs::create_dir_all(&directory)?;
        let http_address = self.network.allocate_address()?;
        let url = format!("http://{http_address}");
        self.nodes.push(Node {
            client: Client::new(&name, &url, self.options.master_key.clone())?,
            data_directory: directory.join("data"),
            http_address,
            peer_address: self.network.allocate_address()?,
            proxy_address: self.network.allocate_address()?,
            arguments: Vec::new(),
            preload: Preload::create(&directory, self.network.get_source_address(node))?,
            running: None,
            shard: 0,
            zone: 0,
            is_retired: false,
            unexpected_exit: None,
        });
        self.clients.send_replace(self.list_clients());
        Ok(node)
    }

    fn format_peer(&self, node: usize) -> String {
        format!("{}={}", self.get_name(node), self.get_peer_address(node))
    }

    /// Starts a new node with `--join` pointing at `member`, plus `arguments` (such as
    /// `--non-voting`). Returns its index without waiting for it.
    pub fn join_node(&mut self, member: usize, arguments: &[&str]) -> Result<usize> {
        let node = self.allocate_node()?;
        let member_address = self.get_peer_address(member).to_string();
        self.add_arguments(node, &["--peers", &self.format_peer(node), "--join", &member_address]);
        self.add_arguments(node, arguments);
        self.start_node(node)?;
        Ok(node)
    }

    /// Gives the stopped `node` a new peer address, and updates the arguments of every node.
    pub fn change_peer_address(&mut self, node: usize) -> Result<()> {
        let previous_entry = self.format_peer(node);
        self.nodes[node].proxy_address = self.network.allocate_address()?;
        let entry = self.format_peer(node);
        for argument in self.nodes.iter_mut().flat_map(|node| &mut node.arguments) {
            *argument = argument.replace(&previous_entry, &entry);
        }
        Ok(())
    }

    /// Kills `node` permanently and excludes it from workloads and checks. It does not change the
    /// cluster's membership: run `cluster remove` for that.
    pub fn retire_node(&mut self, node: usize) {
        self.nodes[node].is_retired = true;
        self.clients.send_replace(self.list_clients());
        self.kill_node(node);
    }

    /// Reverts [`Self::add_arguments`].
    pub fn remove_arguments(&mut self, node: usize, arguments: &[&str]) {
        self.nodes[node].arguments.retain(|argument| !arguments.contains(&argument.as_str()));
    }

    /// Appends `arguments` to the command line of `node`, from its next start.
    pub fn add_arguments(&mut self, node: usize, arguments: &[&str]) {
        self.nodes[node].arguments.extend(arguments.iter().map(ToString::to_string));
    }

    /// Selects the binary of every later start and command.
    pub fn set_binary(&mut self, binary: &Path) {
        self.options.binary = binary.to_owned();
    }

    /// Runs the binary with `arguments` and returns its standard output. Fails unless it succeeds.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<String> {
        self.recorder.record_fault(format!("run lockstep {}", arguments.join(" ")));
        let mut command = tokio::process::Command::new(&self.options.binary);
        command.args(arguments).envs(self.list_environment()).kill_on_drop(true);
        let output = tokio::time::timeout(crate::DEFAULT_TIMEOUT, command.output()).await;
        let output = output.with_context(|| format!("{arguments:?} timed out"))??;
        let error_text = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments:?}: {}: {error_text}", output.status);
        Ok(String::from_utf8(output.stdout)?)
    }

    fn list_environment(&self) -> impl Iterator<Item = (String, String)> {
        let master_key = self.options.master_key.clone();
        let master_key = master_key.map(|key| ("LOCKSTEP_MASTER_KEY".to_owned(), key));
        self.options.environment.iter().cloned().chain(master_key)
    }

    /// Returns all nodes that are not retired.
    pub fn list_nodes(&self) -> Vec<usize> {
        self.list_other_nodes(&[])
    }

    pub fn list_other_nodes(&self, excluded: &[usize]) -> Vec<usize> {
        let is_listed = |node: &usize| !self.nodes[*node].is_retired && !excluded.contains(node);
        (0..self.nodes.len()).filter(is_listed).collect()
    }

    pub fn list_clients(&self) -> Vec<Client> {
        self.list_nodes().into_iter().map(|node| self.get_client(node)).collect()
    }

    pub fn get_client(&self, node: usize) -> Client {
        self.nodes[node].client.clone()
    }

    pub fn get_name(&self, node: usize) -> String {
        self.nodes[node].client.name.clone()
    }

    /// Returns the address that other nodes dial.
    pub fn get_peer_address(&self, node: usize) -> SocketAddr {
        self.nodes[node].proxy_address
    }

    pub fn get_data_directory(&self, node: usize) -> &Path {
        &self.nodes[node].data_directory
    }

    /// Returns a directory that is deleted with the cluster.
    pub fn get_scratch_directory(&self) -> PathBuf {
        self.directory.join("scratch")
    }

    fn get_log_path(&self, node: usize) -> PathBuf {
        self.directory.join(format!("{}.log", self.get_name(node)))
    }

    /// Returns the standard output and standard error of every run of `node`.
    pub fn read_log(&self, node: usize) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.get_log_path(node))?).into_owned())
    }

    /// Waits until each of `nodes` has held a usable read lease.
    pub async fn wait_until_fresh(&self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            let client = self.get_client(node);
            let probe = async || client.get_json("/health/fresh").await;
            self.attach_status(wait_until("the node is fresh", probe).await).await?;
        }
        Ok(())
    }

    /// Waits until every node is fresh and reports that the members are exactly the nodes that
    /// are not retired, and that those of shard 0 are voters.
    pub async fn wait_until_all_vote(&self) -> Result<()> {
        let nodes = self.list_nodes();
        let voters = self.list_members(0).into_iter();
        let voter_names = Vec::from_iter(voters.map(|node| serde_json::json!(self.get_name(node))));
        let result = wait_until("every node is a voter", async || {
            for &node in &nodes {
                let status = self.fetch_status(node).await?;
                let members = status["members"].as_array().context("members is not an array")?;
                let has_learner = (members.iter().chain([&status]))
                    .any(|it| it["role"] == "learner" && voter_names.contains(&it["name"]));
                ensure!(members.len() == nodes.len() && !has_learner, "n{node} reports {status}");
            }
            Ok(())
        });
        self.attach_status(result.await).await?;
        self.wait_until_fresh(&nodes).await
    }

    async fn fetch_status(&self, node: usize) -> Result<serde_json::Value> {
        ensure!(self.is_running(node), "the node is stopped or paused");
        let request = self.nodes[node].client.build_request(Method::GET, "/cluster");
        Response::receive(request.timeout(STATUS_TIMEOUT)).await?.into_success()
    }

    /// If `result` is an error, saves every node's `/cluster` response beside the logs.
    pub async fn attach_status<T>(&self, result: Result<T>) -> Result<T> {
        if result.is_err() {
            for node in self.list_nodes() {
                let status = self.fetch_status(node).await;
                let status = status.unwrap_or_else(|error| format!("{error:#}").into());
                fs::write(self.get_log_path(node).with_extension("json"), format!("{status}\n"))?;
            }
        }
        result
    }

    pub async fn wait_for_leader(&self) -> Result<usize> {
        self.wait_for_leader_among(&self.list_nodes()).await
    }

    /// Waits until one of `nodes` reports that it leads, in the highest term that they report.
    pub async fn wait_for_leader_among(&self, nodes: &[usize]) -> Result<usize> {
        wait_until(&format!("one of nodes {nodes:?} is the leader"), async || {
            let mut views = Vec::new();
            for &node in nodes {
                if let Ok(status) = self.fetch_status(node).await {
                    views.push((status["term"].as_u64(), status["role"] == "leader", node));
                }
            }
            match views.iter().max() {
                Some(&(_, true, node)) => Ok(node),
                _ => bail!("(term, is_leader, node): {views:?}"),
            }
        })
        .await
    }

    /// Starts recorded searches and updates on all nodes, including those that join later. A
    /// cluster supports one workload in its lifetime.
    pub async fn start_workload(&self, options: WorkloadOptions) -> Result<Workload> {
        Workload::start(self.clients.subscribe(), self.recorder.clone(), options).await
    }

    /// Ends every fault: heals the network, restores disks, and resumes or starts all nodes.
    pub fn recover_all(&mut self) -> Result<()> {
        self.heal_network();
        for node in self.list_nodes() {
            self.restore_disk(node)?;
            match &self.nodes[node].running {
                Some(running) if running.is_paused => self.resume_node(node),
                Some(_) => {}
                None => self.start_node(node)?,
            }
        }
        Ok(())
    }

    /// Ends every fault, waits for equal digests and checks that no node crashed.
    pub async fn verify_convergence(&mut self) -> Result<()> {
        self.recover_all()?;
        let result = wait_for_convergence(&self.list_clients()).await;
        self.check_processes()?;
        self.attach_status(result).await?;
        self.is_verified = true;
        Ok(())
    }

    /// Ends every fault, stops `workload`, waits for convergence, and checks the history and the
    /// final state of every node against all promises.
    pub async fn verify_workload(&mut self, workload: Workload) -> Result<Report> {
        self.is_verified = false;
        self.recover_all()?;
        self.check_processes()?;
        let result = self.attach_status(workload.finish().await).await;
        self.check_processes()?;
        result?;
        let report = check_history(&self.recorder.lock_history());
        ensure!(report.violations.is_empty(), "{report}");
        self.is_verified = true;
        Ok(report)
    }

    /// F1 and F3: once writes and faults have ended, every node deletes every payload.
    pub async fn verify_payload_deletion(&mut self) -> Result<()> {
        let result = wait_until("all payloads are deleted", async || {
            let nodes = self.list_nodes().into_iter();
            let files: Vec<_> = nodes.flat_map(|node| self.list_files(node, "payloads")).collect();
            ensure!(files.is_empty(), "{} remain, such as {:?}", files.len(), files[0]);
            Ok(())
        })
        .await;
        self.is_verified &= result.is_ok();
        self.attach_status(result).await
    }

    /// Returns the directory that holds the logs and, after a failure, the history.
    pub fn get_log_directory(&self) -> &Path {
        &self.directory
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.clear();
        let keeps_data = std::env::var_os("KEEP_FAULT_DATA").is_some();
        if self.is_verified && !keeps_data && !std::thread::panicking() {
            let _ = fs::remove_dir_all(&self.directory);
            return;
        }
        if !keeps_data {
            let _ = fs::remove_dir_all(self.get_scratch_directory());
        }
        let history = self.recorder.lock_history();
        let _ = history.save(&self.directory.join("history.json"));
        let _ = fs::write(self.directory.join("faults.log"), history.format_faults());
        eprintln!("logs and history are in {}", self.directory.display());
    }
}
