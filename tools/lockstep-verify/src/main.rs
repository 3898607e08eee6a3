//! Command line of the fault harness and history checker.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::StreamExt;
use lockstep_verify::checker::{Report, check_history};
use lockstep_verify::history::{History, Recorder};
use lockstep_verify::schedule::{ScheduleOptions, run_schedule};
use lockstep_verify::{Client, Cluster, ClusterOptions, Workload, WorkloadOptions, wait_until};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// Gaps between acknowledgements that are at least this long are printed as outages.
const MIN_OUTAGE: Duration = Duration::from_millis(500);

/// Checks a Lockstep cluster against its promises while its nodes fail.
#[derive(Parser)]
enum Command {
    /// Start local clusters and run seeded random fault schedules on them.
    Run(RunArguments),
    /// Record and check a workload on a running test cluster, while you inject faults.
    Record(RecordArguments),
    /// Check a saved history.
    Check { history: PathBuf },
}

#[derive(clap::Args)]
struct RunArguments {
    #[arg(long, default_value = "target/release/lockstep")]
    binary: PathBuf,
    /// Number of voters. They are shard 0, and each further shard has three members.
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// Number of runs. They use consecutive seeds.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// Number of concurrent clusters. At most one runs for every four cores.
    #[arg(long, default_value = "1")]
    jobs: std::num::NonZeroUsize,
    #[command(flatten)]
    schedule: ScheduleOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
    /// Additional arguments of `lockstep serve`.
    #[arg(last = true)]
    serve_arguments: Vec<String>,
}

#[derive(clap::Args)]
struct RecordArguments {
    /// The base URL of every node. All must be up at the start and at the end.
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    #[arg(long, env = "LOCKSTEP_MASTER_KEY", hide_env_values = true)]
    master_key: Option<String>,
    /// Length of the recording. SIGTERM ends it earlier.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The largest difference between wall clocks that you inject, in seconds.
    #[arg(long, default_value_t = 0)]
    clock_skew_seconds: i64,
    /// Save the history to this file.
    #[arg(long)]
    output: Option<PathBuf>,
    #[command(flatten)]
    workload: WorkloadOptions,
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(arguments) => run_seeds(&arguments).await,
        Command::Record(arguments) => record_history(arguments).await,
        Command::Check { history } => print_report(&History::load(&history)?),
    }
}

async fn run_seeds(arguments: &RunArguments) -> Result<()> {
    let seeds = (0..arguments.runs).map(|offset| arguments.workload.seed.wrapping_add(offset));
    let mut results = futures::stream::iter(seeds)
        .map(async |seed| (seed, run_seed(arguments, seed).await))
        .buffer_unordered(arguments.jobs.get());
    let (mut passed_count, mut passed_duration) = (0, Duration::ZERO);
    while let Some((seed, result)) = results.next().await {
        match result {
            Ok((duration, report)) => {
                println!("seed {seed} passed in {} s: {report}", duration.as_secs());
                passed_count += 1;
                passed_duration += duration;
            }
            Err(error) => println!("seed {seed} FAILED: {error:#}"),
        }
    }
    println!("{passed_count} runs passed, {} s in total", passed_duration.as_secs());
    ensure!(passed_count == arguments.runs, "{} runs failed", arguments.runs - passed_count);
    Ok(())
}

async fn run_seed(arguments: &RunArguments, seed: u64) -> Result<(Duration, Report)> {
    let mut options = ClusterOptions::new(&arguments.binary).with_node_count(arguments.nodes);
    options.arguments.clone_from(&arguments.serve_arguments);
    let mut cluster = Cluster::start_with_shards(options, arguments.workload.shard_count).await?;
    let start = Instant::now();
    let workload = WorkloadOptions { seed, ..arguments.workload };
    let report = run_schedule(&mut cluster, workload, &arguments.schedule).await;
    Ok((start.elapsed(), report.context(cluster.get_log_directory().display().to_string())?))
}

async fn record_history(arguments: RecordArguments) -> Result<()> {
    let mut clients = Vec::new();
    for url in &arguments.urls {
        reqwest::Url::parse(url).with_context(|| format!("--urls has the invalid URL {url:?}"))?;
        let mut client = Client::new(url, url, arguments.master_key.clone())?;
        let status = wait_until("the node answers", async || client.get("/cluster").await).await?;
        let status = status.into_success().with_context(|| format!("GET {url}/cluster"))?;
        client.name = status["name"].as_str().context("/cluster has no name")?.to_owned();
        clients.push(client);
    }
    let mut termination = signal(SignalKind::terminate())?;
    let recorder = Recorder::new();
    recorder.record_clock_offset(arguments.clock_skew_seconds);
    let (_, clients) = watch::channel(clients);
    let workload = Workload::start(clients, recorder.clone(), arguments.workload).await?;
    let _ = tokio::time::timeout(arguments.duration, termination.recv()).await;
    let completion = workload.finish().await;
    let history = recorder.lock_history();
    if let Some(path) = &arguments.output {
        history.save(path)?;
    }
    completion.and(print_report(&history))
}

fn print_report(history: &History) -> Result<()> {
    for (start, duration) in history.list_write_gaps() {
        if duration >= MIN_OUTAGE {
            println!("write outage from {}: {duration:.2?}", history.format_time(start));
        }
    }
    let report = check_history(history);
    println!("{report}");
    ensure!(report.violations.is_empty(), "the history violates a promise");
    Ok(())
}
