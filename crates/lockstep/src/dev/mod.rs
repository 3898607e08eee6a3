//! `lockstep dev`: a cluster of child processes on loopback, with a sample catalog.

mod sample;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::process::Child;

use crate::secret::MasterKeyOptions;
use crate::serve::PEER_PORT_OFFSET;
use crate::signal::listen_for_termination;
use lockstep_cli::Client;
use lockstep_cli::tasks::{TaskRequest, TaskSubmitter};
use lockstep_cluster::ClusterStatus;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);
const SAMPLE_INDEX_PATH: &str = "/indexes/parts";
const SHARD_MEMBER_COUNT: u16 = 3;
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct DevOptions {
    /// Number of nodes
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=15))]
    nodes: u16,
    /// Number of shards, with three nodes each
    #[arg(long, value_name = "N", conflicts_with = "nodes", value_parser = clap::value_parser!(u16).range(1..=33))]
    shards: Option<u16>,
    /// Number of shards over which each new index is partitioned
    #[arg(long, value_name = "N", requires = "shards", value_parser = clap::value_parser!(u16).range(1..))]
    default_partitions: Option<u16>,
    /// Directory of the nodes' data [default: a temporary directory, deleted on exit]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// HTTP port of the first node. Peer ports start 100 higher
    #[arg(long, value_name = "PORT", default_value_t = 7700, value_parser = clap::value_parser!(u16).range(1..=65300))]
    base_port: u16,
    /// Start without the sample catalog
    #[arg(long)]
    no_sample: bool,
    #[command(flatten)]
    master_key: MasterKeyOptions,
}

struct NodeProcess {
    name: String,
    child: Child,
    restart_command: String,
}

fn format_name(index: u16) -> String {
    format!("n{}", index + 1)
}

impl DevOptions {
    fn count_nodes(&self) -> u16 {
        self.shards.map_or(self.nodes, |count| count * SHARD_MEMBER_COUNT)
    }

    /// Returns the flags by which node `index` founds or joins the cluster.
    fn list_cluster_flags(&self, index: u16) -> Vec<String> {
        let voter_count = self.shards.map_or(self.nodes, |_| SHARD_MEMBER_COUNT);
        let addresses = (0..voter_count).map(|it| self.format_address(PEER_PORT_OFFSET + it));
        let mut flags = if index < voter_count {
            let peers =
                (0..).zip(addresses).map(|(it, address)| format!("{}={address}", format_name(it)));
            vec!["--peers".into(), Vec::from_iter(peers).join(",")]
        } else {
            let shard = (index / SHARD_MEMBER_COUNT).to_string();
            vec!["--join".into(), Vec::from_iter(addresses).join(","), "--shard".into(), shard]
        };
        if let Some(count) = self.default_partitions {
            flags.extend(["--default-partitions".into(), count.to_string()]);
        }
        flags
    }

    fn format_address(&self, port_offset: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + port_offset)
    }

    fn spawn_node(
        &self,
        index: u16,
        directory: &Path,
        master_key: Option<&str>,
    ) -> Result<NodeProcess> {
        let name = format_name(index);
        // Otherwise the sample could be sent to another server that listens there.
        let http_address = self.format_address(index);
        std::net::TcpListener::bind(&http_address)
            .with_context(|| format!("cannot bind {http_address}: choose another --base-port"))?;
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command
            .args(["serve", "--name", &name, "--data-dir"])
            .arg(directory.join(&name))
            .args(["--http-addr", &http_address])
            .args(["--peer-addr", &self.format_address(PEER_PORT_OFFSET + index)])
            .args(self.list_cluster_flags(index));
        let words: Vec<_> = [command.get_program()]
            .into_iter()
            .chain(command.get_args())
            .map(|word| word.to_string_lossy())
            .collect();
        let mut restart_command = shlex::try_join(words.iter().map(AsRef::as_ref))?;
        if let Some(master_key) = master_key {
            command.env("LOCKSTEP_MASTER_KEY", master_key).env_remove("LOCKSTEP_MASTER_KEY_FILE");
            restart_command.push_str(r#" --master-key "$MASTER_KEY""#);
        }
        if std::env::var_os("LOCKSTEP_LOG_LEVEL").is_none() {
            command.env("LOCKSTEP_LOG_LEVEL", "error");
        }
        #[cfg(target_os = "linux")]
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(|| {
                Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
            });
        }
        let child = tokio::process::Command::from(command).kill_on_drop(true).spawn();
        Ok(NodeProcess {
            child: child.with_context(|| format!("cannot start {name}"))?,
            name,
            restart_command,
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_cluster(options: DevOptions) -> Result<()> {
    let shard_count = options.shards.unwrap_or(1);
    ensure!(
        options.default_partitions <= Some(shard_count),
        "--default-partitions must not exceed --shards {shard_count}"
    );
    let termination = listen_for_termination()?;
    let master_key = options.master_key.load_key()?;
    let temporary_directory;
    let directory = match &options.data_dir {
        Some(directory) => std::path::absolute(directory)?,
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("lockstep-dev-")?;
            temporary_directory.path().to_owned()
        }
    };
    let mut nodes = (0..options.count_nodes())
        .map(|index| options.spawn_node(index, &directory, master_key.as_deref()))
        .collect::<Result<Vec<_>>>()?;
    let urls: Vec<_> = (0..options.count_nodes())
        .map(|index| format!("http://{}", options.format_address(index)))
        .collect();

    let result = tokio::select! {
        biased;
        _ = termination => Ok(()),
        result = supervise_nodes(&mut nodes, &urls, master_key, &options) => result,
    };
    stop_nodes(nodes).await;
    result
}

/// Waits until a node exits, and removes it from `nodes`.
async fn wait_for_exit(nodes: &mut Vec<NodeProcess>) -> NodeProcess {
    if nodes.is_empty() {
        return std::future::pending().await;
    }
    let exits = nodes.iter_mut().map(|node| Box::pin(node.child.wait()));
    let (_, index, _) = futures::future::select_all(exits).await;
    nodes.remove(index)
}

async fn supervise_nodes(
    nodes: &mut Vec<NodeProcess>,
    urls: &[String],
    master_key: Option<String>,
    options: &DevOptions,
) -> Result<()> {
    let (has_key, has_sample) = (master_key.is_some(), !options.no_sample);
    let client = Client::with_key(
        urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?,
        master_key,
    )?;
    tokio::select! {
        node = wait_for_exit(nodes) => bail!("node {} exited during startup", node.name),
        result = prepare_cluster(&client, options) => result?,
    }
    print_instructions(nodes, urls, has_key, has_sample);
    loop {
        let NodeProcess { name, restart_command, .. } = wait_for_exit(nodes).await;
        println!(
            "\nNode {name} exited. Restart it in another terminal with:\n\n  {restart_command}"
        );
    }
}

async fn prepare_cluster(client: &Client, options: &DevOptions) -> Result<()> {
    for node in 0..options.count_nodes().into() {
        while !has_shards(client, node, options.shards.unwrap_or(1)).await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let check_health =
            || Client::send_request(client.build_request(node, Method::GET, "/health/fresh"));
        while check_health().await.is_err() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    let status = client.call_route(Method::GET, "/cluster", None).await?;
    let task_count = status["lastRegisteredTaskUid"].as_u64().map_or(0, |uid| uid + 1);
    let splits = client.call_route(Method::GET, "/tasks?types=networkTopologyChange", None).await?;
    // A cluster that already has other tasks keeps its data.
    if !options.no_sample && splits["total"] == task_count {
        load_sample(client).await.context("cannot load the sample catalog")?;
    }
    Ok(())
}

/// Whether the node `node` knows of `shard_count` shards.
async fn has_shards(client: &Client, node: usize, shard_count: u16) -> bool {
    let count_shards = async {
        let response = Client::send_request(client.build_request(node, Method::GET, "/cluster"));
        let status: ClusterStatus = response.await?.json().await?;
        anyhow::Ok(status.node.shards.len())
    };
    shard_count == 1 || count_shards.await.is_ok_and(|count| count >= shard_count.into())
}

async fn load_sample(client: &Client) -> Result<()> {
    let submitter = TaskSubmitter::new(client, SAMPLE_TIMEOUT);
    let parts = sample::generate_parts();
    let price_rows = sample::generate_price_rows(&parts);
    let settings_path = format!("{SAMPLE_INDEX_PATH}/settings");
    let request = TaskRequest::from_json(Method::PATCH, settings_path, &sample::build_settings());
    submitter.run_task(&request).await?;
    // Each shard of the catalog needs the whole price index.
    let stats = client.call_route(Method::GET, &format!("{SAMPLE_INDEX_PATH}/stats"), None).await?;
    let mut price_index = json!({"uid": "prices", "primaryKey": "id"});
    if let Some(shards) = stats["shards"].as_array() {
        price_index["shards"] = json!(shards);
        price_index["replicated"] = json!(shards.len() > 1);
    }
    for (method, path, body) in [
        (Method::POST, "/indexes".into(), price_index),
        (Method::POST, format!("{SAMPLE_INDEX_PATH}/documents"), parts),
        (Method::PATCH, "/indexes/prices/settings".into(), sample::build_price_index_settings()),
        (Method::POST, "/indexes/prices/documents".into(), price_rows),
    ] {
        let request = TaskRequest::from_json(method, path, &body);
        submitter.run_task(&request).await?;
    }
    Ok(())
}

fn print_instructions(nodes: &[NodeProcess], urls: &[String], has_key: bool, has_sample: bool) {
    println!("The cluster is ready.\n");
    for (node, url) in nodes.iter().zip(urls) {
        println!("  {}  {url}  pid {}", node.name, node.child.id().unwrap_or_default());
    }
    let url = &urls[0];
    let authorization = if has_key { r#" -H "Authorization: Bearer $MASTER_KEY""# } else { "" };
    let path = if has_sample {
        &format!("{SAMPLE_INDEX_PATH}/search?q=brake+pad&limit=3")
    } else {
        "/cluster"
    };
    println!("\nOpen the console at {url}/ or try:\n\n  curl{authorization} '{url}{path}'");
    if has_sample {
        let [first, second] = sample::PRICE_LISTS;
        println!("\nAdd &priceLists={first} or &priceLists={second} for the prices of one shop.");
    }
    println!("\nKill a node by its pid to watch a failover. Ctrl-C stops the cluster.");
}

async fn stop_nodes(nodes: Vec<NodeProcess>) {
    for pid in nodes.iter().filter_map(|node| Pid::from_raw(node.child.id()? as i32)) {
        let _ = kill_process(pid, Signal::INT);
    }
    let deadline = tokio::time::Instant::now() + STOP_TIMEOUT;
    for mut node in nodes {
        if tokio::time::timeout_at(deadline, node.child.wait()).await.is_err() {
            let _ = node.child.kill().await;
        }
    }
}
