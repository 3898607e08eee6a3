//! Times small writes on five nodes under one fault at a time.
//!
//! Writes are sent open loop to the unaffected nodes, and latency runs from the scheduled send time.
//! When the leader fails, the slowest acknowledgement is the write outage. Peer traffic passes
//! through the harness's proxies, so the latencies are upper bounds.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use lockstep_verify::{Client, Cluster, ClusterOptions, Method, Response};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const SLOW_DELAY: Duration = Duration::from_millis(50);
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

#[derive(Parser)]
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
    /// All faults by default.
    faults: Vec<Fault>,
}

/// Returns the times to the acknowledgement and to visibility on all `clients`.
async fn time_write(clients: Vec<Client>, index: usize, due_at: Instant) -> Result<[Duration; 2]> {
    let prices: Value =
        (0..25).map(|id| json!({"id": index % 40 * 25 + id, "price": index})).collect();
    let writer = &clients[index % clients.len()];
    let response = writer.send_json(Method::PUT, "/indexes/parts/documents", &prices).await?;
    let path = format!("/indexes/parts/stats?minTaskUid={}", response.into_success()?["taskUid"]);
    let acknowledged = due_at.elapsed();
    let reads = clients.iter().map(|client| async {
        let request = client.build_request(Method::GET, &path).header("Lockstep-Read", "local");
        Response::receive(request).await?.into_success()
    });
    try_join_all(reads).await?;
    Ok([acknowledged, due_at.elapsed()])
}

async fn time_writes(clients: Vec<Client>, interval: Duration, write_count: u32) -> String {
    let (started_at, mut writes) = (Instant::now(), JoinSet::new());
    for index in 0..write_count {
        let due_at = started_at + interval * index;
        sleep_until(due_at).await;
        writes.spawn(time_write(clients.clone(), index as usize, due_at));
    }
    let results = writes.join_all().await;
    let [acknowledged, visible] = [0, 1].map(|column| {
        let mut times: Vec<_> = results.iter().flatten().map(|times| times[column]).collect();
        times.sort_unstable();
        [50, 99, 100].map(|percentile| {
            let index = times.len().saturating_sub(1) * percentile / 100;
            times.get(index).map_or(f64::NAN, |time| time.as_secs_f64() * 1e3)
        })
    });
    let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    let first_error = errors.first().map(|error| format!(" ({error})")).unwrap_or_default();
    let error_count = errors.len();
    format!(
        "acknowledged {acknowledged:.1?}, visible {visible:.1?}, {error_count} failed{first_error}"
    )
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

fn count_sent_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.list_nodes().into_iter().map(|peer| cluster.get_transferred_bytes(node, peer)).sum()
}

async fn time_fault(cluster: &mut Cluster, fault: Fault, arguments: &Arguments) -> Result<()> {
    cluster.recover_all()?;
    cluster.wait_until_fresh(&cluster.list_nodes()).await?;
    let leader = cluster.wait_for_leader().await?;
    let follower = cluster.list_other_nodes(&[leader])[0];
    let affected_nodes = match fault {
        Fault::None | Fault::ThreeSites | Fault::BulkUpload => vec![],
        Fault::SlowFollowerDisk | Fault::SlowFollowerNetwork => vec![follower],
        _ => vec![leader],
    };
    let nodes = cluster.list_other_nodes(&affected_nodes);
    let clients: Vec<_> = nodes.iter().map(|node| cluster.get_client(*node)).collect();
    clients[0].run_task(Method::PUT, "/indexes/parts/documents", &json!([{"id": 0}])).await?;
    let first_term = read_term(&clients[0]).await?;
    let first_sent_bytes = count_sent_bytes(cluster, leader);
    let interval = Duration::from_secs(60) / arguments.writes_per_minute;
    let write_count = arguments.seconds * arguments.writes_per_minute / 60;
    let summary = tokio::spawn(time_writes(clients.clone(), interval, write_count));
    sleep(Duration::from_millis(200)).await;
    match fault {
        Fault::None => {}
        Fault::SlowFollowerDisk | Fault::SlowLeaderDisk => {
            cluster.slow_disk(affected_nodes[0], SLOW_DELAY)?;
        }
        Fault::SlowFollowerNetwork | Fault::SlowLeaderNetwork => {
            cluster.delay_node(affected_nodes[0], SLOW_DELAY);
        }
        Fault::ThreeSites => {
            for site in [&[0, 1][..], &[2, 3], &[4]] {
                let others = cluster.list_other_nodes(site);
                cluster.update_links(site, &others, |link| link.delay = SITE_ONE_WAY_DELAY);
            }
        }
        Fault::BulkUpload => upload_bulk_payload(cluster.get_client(leader)).await?,
        Fault::KilledLeader => cluster.kill_node(leader),
        Fault::PausedLeader => cluster.pause_node(leader),
        Fault::IsolatedLeader => cluster.isolate_nodes(&[leader]),
        Fault::TerminatedLeader => cluster.terminate_node(leader).await?,
    }
    let summary = summary.await?;
    let term_count = read_term(&clients[0]).await? - first_term;
    let sent_kilobytes = (count_sent_bytes(cluster, leader) - first_sent_bytes) / 1000;
    println!("{fault:?}: {summary}, {term_count} new terms, {sent_kilobytes} kB from the leader");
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
