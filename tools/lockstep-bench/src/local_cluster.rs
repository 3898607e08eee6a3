//! A cluster of `lockstep serve` processes on this machine, each pinned to its own cores.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::target::{Target, TargetOptions};

const START_TIMEOUT: Duration = Duration::from_secs(900);
const MASTER_KEY: &str = "lockstep-bench-master-key";

#[derive(Clone, Debug, clap::Args)]
pub struct LocalClusterOptions {
    #[arg(long, default_value = "target/release/lockstep")]
    pub server_binary: PathBuf,
    #[arg(long, default_value_t = 5)]
    pub nodes: usize,
    /// The driver runs on the remaining cores. With 0, the nodes and the driver share all cores.
    #[arg(long, default_value_t = 2)]
    pub cores_per_node: usize,
    /// HTTP ports start here, and peer ports 100 higher.
    #[arg(long, default_value_t = 19700)]
    pub base_port: usize,
    /// Keeps the nodes' data here, so that a later run need not load it [default: a temporary directory].
    #[arg(long)]
    pub data_dir: Option<PathBuf>,
}

pub struct LocalCluster {
    pub target_options: TargetOptions,
    processes: Vec<std::process::Child>,
    pub data_directory: PathBuf,
    _temporary_directory: tempfile::TempDir,
}

/// Restricts the calling thread, and the threads and processes that it starts afterward.
fn pin_to_cores(cores: &[usize]) -> Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    Ok(sched_setaffinity(None, &set)?)
}

impl LocalCluster {
    /// Starts the nodes and pins the calling thread to the remaining cores. Call it before starting
    /// any other thread.
    pub fn start(options: &LocalClusterOptions) -> Result<Self> {
        let LocalClusterOptions { nodes, cores_per_node, base_port, .. } = *options;
        let allowed = sched_getaffinity(None)?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        ensure!(
            cores.len() > nodes * cores_per_node,
            "--nodes {nodes} with --cores-per-node {cores_per_node} leaves none of {} cores for the driver",
            cores.len()
        );
        let format_address = |offset| format!("127.0.0.1:{}", base_port + offset);
        let peers: Vec<_> =
            (0..nodes).map(|node| format!("n{node}={}", format_address(100 + node))).collect();
        let urls = (0..nodes).map(|node| format!("http://{}", format_address(node))).collect();
        let target_options =
            TargetOptions { urls, master_key: Some(MASTER_KEY.into()), ..TargetOptions::default() };
        let _temporary_directory = tempfile::tempdir()?;
        let data_directory = options.data_dir.clone().unwrap_or(_temporary_directory.path().into());
        let mut cluster =
            Self { target_options, processes: Vec::new(), data_directory, _temporary_directory };
        for node in 0..nodes {
            pin_to_cores(&cores[node * cores_per_node..][..cores_per_node])?;
            let name = format!("n{node}");
            let process = std::process::Command::new(&options.server_binary)
                .args([
                    "serve",
                    "--name",
                    &name,
                    "--master-key",
                    MASTER_KEY,
                    "--peers",
                    &peers.join(","),
                ])
                .args([
                    "--http-addr",
                    &format_address(node),
                    "--peer-addr",
                    &format_address(100 + node),
                ])
                .arg("--data-dir")
                .arg(cluster.data_directory.join(&name))
                .env("LOCKSTEP_LOG_LEVEL", "error")
                .spawn();
            cluster
                .processes
                .push(process.with_context(|| {
                    format!("cannot start {}", options.server_binary.display())
                })?);
        }
        pin_to_cores(&cores[nodes * cores_per_node..])?;
        Ok(cluster)
    }

    /// Waits until every node is fresh.
    pub async fn connect(&self) -> Result<Target> {
        let target = Target::new(self.target_options.clone());
        let deadline = Instant::now() + START_TIMEOUT;
        for node in 0..self.processes.len() {
            while !target.check_health(node).await {
                ensure!(
                    Instant::now() < deadline,
                    "node n{node} was not fresh within {START_TIMEOUT:?}"
                );
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(target)
    }

    /// Returns the user and system time of all nodes.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        Ok(self.read_cpu_times()?.into_iter().sum())
    }

    /// Returns the user and system time of each node.
    pub fn read_cpu_times(&self) -> Result<Vec<Duration>> {
        let read_cpu_ticks = |process: &std::process::Child| {
            let status = std::fs::read_to_string(format!("/proc/{}/stat", process.id()))?;
            let user_and_system_ticks = status.split(' ').skip(13).take(2).map(str::parse::<u64>);
            anyhow::Ok(user_and_system_ticks.sum::<Result<u64, _>>()?)
        };
        // A tick is 10 ms.
        self.processes
            .iter()
            .map(|it| Ok(Duration::from_millis(10 * read_cpu_ticks(it)?)))
            .collect()
    }

    /// Waits until the nodes use under half a core together, as they do once their merges have ended.
    pub async fn wait_until_idle(&self) -> Result<()> {
        const INTERVAL: Duration = Duration::from_secs(4);
        loop {
            let start_time = self.read_cpu_time()?;
            tokio::time::sleep(INTERVAL).await;
            if self.read_cpu_time()? - start_time < INTERVAL / 2 {
                return Ok(());
            }
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        for process in &mut self.processes {
            // An error means that the process has already exited.
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}
