//! `lockstep dev`: a cluster of child processes on loopback, with a sample catalog.

mod sample;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;

use crate::secret::MasterKeyOptions;
use crate::serve::PEER_PORT_OFFSET;
use crate::signal::listen_for_termination;
use lockstep_cli::Client;
use lockstep_cli::tasks::{TaskRequest, TaskSubmitter};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);
const SAMPLE_INDEX_PATH: &str = "/indexes/parts";
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct DevOptions {
    /// Number of nodes
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=15))]
    nodes: u16,
    /// Directory of the nodes' data [default: a temporary directory, deleted on exit]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// HTTP port of the first node. Peer ports start 100 higher
    #[arg(long, value_name = "PORT", default_value_t = 7700, value_parser = clap::value_parser!(u16).range(1..=65400))]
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

impl DevOptions {
    fn format_address(&self, port_offset: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + port_offset)
    }

    fn spawn_node(
        &self,
        index: u16,
        directory: &Path,
        master_key: Option<&str>,
    ) -> Result<NodeProcess> {
        let format_name = |index| format!("n{}", index + 1);
        let peers: Vec<_> = (0..self.nodes)
            .map(|index| {
                format!("{}={}", format_name(index), self.format_address(PEER_PORT_OFFSET + index))
            })
            .collect();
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
            .args(["--peers", &peers.join(",")]);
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
    let mut nodes = (0..options.nodes)
        .map(|index| options.spawn_node(index, &directory, master_key.as_deref()))
        .collect::<Result<Vec<_>>>()?;
    let urls: Vec<_> = (0..options.nodes)
        .map(|index| format!("http://{}", options.format_address(index)))
        .collect();

    let result = tokio::select! {
        biased;
        _ = termination => Ok(()),
        result = supervise_nodes(&mut nodes, &urls, master_key, !options.no_sample) => result,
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
    has_sample: bool,
) -> Result<()> {
    let has_key = master_key.is_some();
    let client = Client::with_key(
        urls.iter().map(|url| url.parse()).collect::<Result<_, _>>()?,
        master_key,
    )?;
    tokio::select! {
        node = wait_for_exit(nodes) => bail!("node {} exited during startup", node.name),
        result = prepare_cluster(&client, urls.len(), has_sample) => result?,
    }
    print_instructions(nodes, urls, has_key, has_sample);
    loop {
        let NodeProcess { name, restart_command, .. } = wait_for_exit(nodes).await;
        println!(
            "\nNode {name} exited. Restart it in another terminal with:\n\n  {restart_command}"
        );
    }
}

async fn prepare_cluster(client: &Client, node_count: usize, has_sample: bool) -> Result<()> {
    for node in 0..node_count {
        let check_health =
            || Client::send_request(client.build_request(node, Method::GET, "/health/fresh"));
        while check_health().await.is_err() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    let status = client.call_route(Method::GET, "/cluster", None).await?;
    // A cluster that already has tasks keeps its data.
    if has_sample && status["lastRegisteredTaskUid"].is_null() {
        load_sample(client).await.context("cannot load the sample catalog")?;
    }
    Ok(())
}

async fn load_sample(client: &Client) -> Result<()> {
    let submitter = TaskSubmitter::new(client, SAMPLE_TIMEOUT);
    for (method, resource, body) in [
        (Method::PATCH, "settings", sample::build_settings()),
        (Method::POST, "documents", sample::generate_parts()),
    ] {
        let request =
            TaskRequest::from_json(method, format!("{SAMPLE_INDEX_PATH}/{resource}"), &body);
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
