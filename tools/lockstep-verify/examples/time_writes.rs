//! Times small writes on five nodes under one fault at a time.
//!
//! Writes are sent open loop, and latency runs from the scheduled send time.
//! When the leader fails, the slowest acknowledgement is the write outage. Peer traffic passes
//! through the harness's proxies, so the latencies are upper bounds.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use futures::future::{OptionFuture, join3, try_join_all};
use lockstep_verify::{Client, Cluster, ClusterOptions, Method, Response, is_task_finished};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const COLUMNS: [&str; 4] = ["acknowledged", "visible", "visible on the slow node", "finished"];
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
const TASK_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// `--poll-tasks` polls one task in this many.
const POLLED_TASK_PERIOD: u32 = 7;
const SITE_ONE_WAY_DELAY: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Fault {
    None,
    SlowFollowerDisk,
    SlowLeaderDisk,
    SlowFollowerNetwork,
    SlowLeaderNetwork,
    ThreeSites,
    BulkUpload,
    KilledLeader,
    PausedLeader,
    IsolatedLeader,
    TerminatedLeader,
}

#[derive(Clone, Copy, ValueEnum)]
enum Writers {
    Unaffected,
    Leader,
    /// The follower that the follower faults affect.
    Follower,
}

#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, default_value = "target/release/lockstep")]
    binary: PathBuf,
    #[arg(long, default_value_t = 4000)]
    writes_per_minute: u32,
    /// Duration of each measurement.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Non-voting nodes beside the five voters.
    #[arg(long, default_value_t = 0)]
    read_replicas: usize,
    /// One-way delay of every link. The proxies' timer adds about 1 ms to a nonzero delay.
    #[arg(long, default_value_t = 0)]
    link_delay_ms: u64,
    /// Delay of every fsync on every node.
    #[arg(long, default_value_t = 0)]
    sync_delay_ms: u64,
    /// Delay of each fsync of a slow disk, or of each direction of a slow network.
    #[arg(long, default_value_t = 50)]
    slow_delay_ms: u64,
    /// The nodes that receive the writes.
    #[arg(long, default_value = "unaffected")]
    writers: Writers,
    /// Also times task completion. The polls add messages.
    #[arg(long)]
    poll_tasks: bool,
    /// All faults by default.
    faults: Vec<Fault>,
}

impl Arguments {
    fn get_write_count(&self) -> u32 {
        self.seconds * self.writes_per_minute / 60
    }
}

/// The nodes that one measurement uses.
struct Clients {
    writers: Vec<Client>,
    unaffected: Vec<Client>,
    /// The slow node.
    affected: Option<Client>,
}

/// Searches with `minTaskUid` on all `clients`, and returns the time from `due_at` to the last answer.
async fn time_searches(clients: &[Client], task_uid: &Value, due_at: Instant) -> Result<Duration> {
    let path = format!("/indexes/parts/search?limit=1&minTaskUid={task_uid}");
    let searches = clients.iter().map(|client| async {
        let request = client.build_request(Method::GET, &path).header("Lockstep-Read", "local");
        Response::receive(request).await?.into_success()
    });
    try_join_all(searches).await?;
    Ok(due_at.elapsed())
}

async fn time_completion(client: &Client, task_uid: &Value, due_at: Instant) -> Result<Duration> {
    while !is_task_finished(&client.get_json(&format!("/tasks/{task_uid}")).await?) {
        sleep(TASK_POLL_INTERVAL.max(due_at.elapsed() / 10)).await;
    }
    Ok(due_at.elapsed())
}

/// Returns one time for each of `COLUMNS`, or `None` if it was not measured.
async fn time_write(
    clients: Arc<Clients>,
    index: usize,
    due_at: Instant,
    polls_task: bool,
) -> Result<[Option<Duration>; 4]> {
    let prices: Value =
        (0..25).map(|id| json!({"id": index % 40 * 25 + id, "price": index})).collect();
    let writer = &clients.writers[index % clients.writers.len()];
    let response = writer.send_json(Method::PUT, "/indexes/parts/documents", &prices).await?;
    let task_uid = &response.into_success()?["taskUid"];
    let acknowledged = due_at.elapsed();
    let affected = clients.affected.as_ref().map(std::slice::from_ref);
    let (visible, visible_on_affected, finished) = join3(
        time_searches(&clients.unaffected, task_uid, due_at),
        OptionFuture::from(affected.map(|clients| time_searches(clients, task_uid, due_at))),
        OptionFuture::from(polls_task.then(|| time_completion(writer, task_uid, due_at))),
    )
    .await;
    Ok([
        Some(acknowledged),
        Some(visible?),
        visible_on_affected.transpose()?,
        finished.transpose()?,
    ])
}

async fn time_writes(clients: Clients, arguments: Arguments) -> String {
    let interval = Duration::from_secs(60) / arguments.writes_per_minute;
    let (clients, started_at, mut writes) = (Arc::new(clients), Instant::now(), JoinSet::new());
    for index in 0..arguments.get_write_count() {
        sleep_until(started_at + interval * index).await;
        // The timer fires up to a millisecond late, which is not the cluster's latency.
        let due_at = Instant::now().min(started_at + interval * index + TIMER_RESOLUTION);
        let polls_task = arguments.poll_tasks && index % POLLED_TASK_PERIOD == 0;
        writes.spawn(time_write(clients.clone(), index as usize, due_at, polls_task));
    }
    let results = writes.join_all().await;
    let mut summary = String::new();
    for (column, name) in COLUMNS.iter().enumerate() {
        let mut times: Vec<_> = results.iter().flatten().filter_map(|row| row[column]).collect();
        times.sort_unstable();
        if let Some(last_index) = times.len().checked_sub(1) {
            let get_millis = |percent: usize| times[last_index * percent / 100].as_secs_f64() * 1e3;
            summary += &format!("{name} {:.1?}, ", [50, 99, 100].map(get_millis));
        }
    }
    let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    let first_error = errors.first().map(|error| format!(" ({error})")).unwrap_or_default();
    format!("{summary}{} failed{first_error}", errors.len())
}

async fn upload_bulk_payload(client: Client) -> Result<()> {
    let build_line =
        |id| format!("{{\"id\":{id},\"name\":\"part {id} {}\"}}\n", "brake pad ".repeat(37));
    let body =
        tokio::task::spawn_blocking(move || (0..750_000).map(build_line).collect::<String>());
    let request = client
        .build_request(Method::POST, "/indexes/bulk/documents")
        .header("Content-Type", "application/x-ndjson")
        .timeout(lockstep_verify::DEFAULT_TIMEOUT)
        .body(body.await?);
    Response::receive(request).await?.into_success().map(drop)
}

async fn read_term(client: &Client) -> Result<u64> {
    client.get_json("/cluster").await?["term"].as_u64().context("/cluster has no term")
}

async fn inject_fault(
    cluster: &mut Cluster,
    fault: Fault,
    node: usize,
    slow_delay: Duration,
) -> Result<()> {
    match fault {
        Fault::None => {}
        Fault::SlowFollowerDisk | Fault::SlowLeaderDisk => cluster.slow_disk(node, slow_delay)?,
        Fault::SlowFollowerNetwork | Fault::SlowLeaderNetwork => {
            cluster.delay_node(node, slow_delay);
        }
        Fault::ThreeSites => {
            for site in [&[0, 1][..], &[2, 3], &[4]] {
                let others = cluster.list_other_nodes(site);
                cluster.update_links(site, &others, |link| link.delay = SITE_ONE_WAY_DELAY);
            }
        }
        Fault::BulkUpload => upload_bulk_payload(cluster.get_client(node)).await?,
        Fault::KilledLeader => cluster.kill_node(node),
        Fault::PausedLeader => cluster.pause_node(node),
        Fault::IsolatedLeader => cluster.isolate_nodes(&[node]),
        Fault::TerminatedLeader => cluster.terminate_node(node).await?,
    }
    Ok(())
}

async fn time_fault(cluster: &mut Cluster, fault: Fault, arguments: &Arguments) -> Result<()> {
    cluster.recover_all()?;
    let nodes = cluster.list_nodes();
    cluster.wait_until_fresh(&nodes).await?;
    let link_delay = Duration::from_millis(arguments.link_delay_ms);
    cluster.update_links(&nodes, &nodes, |link| link.delay = link_delay);
    for node in &nodes {
        cluster.slow_disk(*node, Duration::from_millis(arguments.sync_delay_ms))?;
    }
    let leader = cluster.wait_for_leader().await?;
    let follower = cluster.list_other_nodes(&[leader])[0];
    let (affected_node, is_reachable) = match fault {
        Fault::None | Fault::ThreeSites | Fault::BulkUpload => (None, false),
        Fault::SlowFollowerDisk | Fault::SlowFollowerNetwork => (Some(follower), true),
        Fault::SlowLeaderDisk | Fault::SlowLeaderNetwork => (Some(leader), true),
        _ => (Some(leader), false),
    };
    let unaffected_nodes = cluster.list_other_nodes(affected_node.as_slice());
    let writer_nodes = match arguments.writers {
        Writers::Unaffected => unaffected_nodes.clone(),
        Writers::Leader => vec![leader],
        Writers::Follower => vec![follower],
    };
    let get_clients =
        |nodes: &[usize]| nodes.iter().map(|node| cluster.get_client(*node)).collect();
    let clients = Clients {
        writers: get_clients(&writer_nodes),
        unaffected: get_clients(&unaffected_nodes),
        affected: affected_node.filter(|_| is_reachable).map(|node| cluster.get_client(node)),
    };
    let observer = clients.unaffected[0].clone();
    observer.run_task(Method::PUT, "/indexes/parts/documents", &json!([{"id": 0}])).await?;
    let first_term = read_term(&observer).await?;
    let first_message_count = cluster.get_message_count(leader);
    let first_sync_count = cluster.get_sync_count(leader)?;

    let summary = tokio::spawn(time_writes(clients, arguments.clone()));
    sleep(Duration::from_millis(200)).await;
    let slow_delay = Duration::from_millis(arguments.slow_delay_ms);
    inject_fault(cluster, fault, affected_node.unwrap_or(leader), slow_delay).await?;
    let summary = summary.await?;

    let term_count = read_term(&observer).await? - first_term;
    let [messages, syncs] = [
        cluster.get_message_count(leader) - first_message_count,
        cluster.get_sync_count(leader)? - first_sync_count,
    ]
    .map(|count| count as f64 / f64::from(arguments.get_write_count()));
    println!(
        "{fault:?}: {summary}, {term_count} new terms, {messages:.1} messages and {syncs:.1} fsyncs \
         per write on the first leader"
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let faults =
        if arguments.faults.is_empty() { Fault::value_variants() } else { &arguments.faults };
    let mut cluster = Cluster::start(ClusterOptions::new(&arguments.binary)).await?;
    for _ in 0..arguments.read_replicas {
        cluster.join_node(0, &["--non-voting"])?;
    }
    println!("Times are [p50, p99, max] in milliseconds.");
    for _ in 0..arguments.repeats {
        for fault in faults {
            time_fault(&mut cluster, *fault, &arguments).await?;
        }
    }
    cluster.verify_convergence().await
}
