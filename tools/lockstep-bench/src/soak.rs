//! The reference workload under random bursts, slow nodes and lost hosts and zones, with no operator.
//!
//! The driver checks its answers against its model, and `lockstep-verify` records a history beside it.
//! Each round ends with full redundancy and a quiet period, in which the drift is measured.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lockstep_verify::{Cluster, ClusterOptions, WorkloadOptions};
use tokio::time::{Instant, sleep};

use crate::driver::{Driver, DriverOptions, StockFeedOptions};
use crate::load::load_catalog;
use crate::report::Report;
use crate::target::{Target, TargetOptions};
use crate::workload::{Catalog, Random};

const QUIET_DURATION: Duration = Duration::from_secs(20);
const BURST_DURATION: Duration = Duration::from_secs(4);
const SLOW_DURATION: Duration = Duration::from_secs(25);
/// No round starts this long before the workload's end.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(120);
/// The last third of the rounds may exceed the first third by this factor.
const MAX_DRIFT_FACTOR: f64 = 1.5;

#[derive(Clone, Debug, clap::Args)]
pub struct SoakOptions {
    #[arg(long, default_value = "target/release/lockstep")]
    pub server_binary: PathBuf,
    #[arg(long, default_value_t = 60)]
    pub minutes: u64,
    /// Searches per second.
    #[arg(long, default_value_t = 2000.0)]
    pub rate: f64,
    /// Tasks of 100 rows per second in a burst.
    #[arg(long, default_value_t = 3000.0)]
    pub burst_rate: f64,
    #[arg(long, default_value_t = 20_000)]
    pub replace_after_ms: u64,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Burst,
    SlowLeader,
    SlowFollower,
    LostHost,
    LostZone,
}

/// Each cycle of rounds has these in random order.
const FAULTS: [Fault; 7] = {
    use Fault::{Burst, LostHost, LostZone, SlowFollower, SlowLeader};
    [Burst, Burst, SlowLeader, SlowFollower, LostHost, LostHost, LostZone]
};

/// The median voter after one round.
struct Sample {
    /// The end of the quiet period, from the workload's start.
    offset: Duration,
    heap_mib: f64,
    disk_mib: f64,
}

struct Soak<'a> {
    cluster: &'a mut Cluster,
    driver: Arc<Driver>,
    options: &'a SoakOptions,
    random: Random,
}

impl Soak<'_> {
    async fn run_rounds(&mut self, duration: Duration) -> Result<Vec<Sample>> {
        let (start, mut faults, mut samples) = (Instant::now(), Vec::new(), Vec::new());
        let mut voters = self.cluster.wait_for_full_redundancy().await?;
        while start.elapsed() + MAX_ROUND_DURATION < duration {
            if faults.is_empty() {
                faults.extend(FAULTS);
            }
            let fault = faults.swap_remove(self.random.sample_below(faults.len() as u64) as usize);
            let round = async {
                let outcome = self.inject_fault(fault, &voters).await?;
                self.cluster.recover_all()?;
                voters = self.cluster.wait_for_full_redundancy().await?;
                self.cluster.check_processes().map(|()| outcome)
            };
            let outcome = round.await.with_context(|| format!("during {fault:?}"))?;
            sleep(QUIET_DURATION).await;
            let Sample { offset, heap_mib, disk_mib } =
                *samples.push_mut(self.measure_voters(&voters, start.elapsed())?);
            println!(
                "{offset:.0?}: {fault:?}: {outcome}; heap {heap_mib:.0} MiB, disk {disk_mib:.0} MiB"
            );
        }
        Ok(samples)
    }

    /// Returns a description of what the cluster did.
    async fn inject_fault(&mut self, fault: Fault, voters: &[usize]) -> Result<String> {
        let (cluster, start) = (&mut *self.cluster, Instant::now());
        let (leader, node) = (cluster.wait_for_leader().await?, self.random.choose_item(voters));
        match fault {
            Fault::Burst => {
                let feed = StockFeedOptions {
                    rows: 100,
                    popular_percent: 0,
                    idempotency_keys: true,
                    feed_threads: 1,
                };
                let burst =
                    self.driver.send_stock_feed(feed, self.options.burst_rate, BURST_DURATION);
                Ok(burst.await?.to_string())
            }
            Fault::SlowLeader | Fault::SlowFollower => {
                let follower = voters.iter().cycle().skip_while(|it| **it != leader).nth(1);
                let node =
                    if let Fault::SlowLeader = fault { leader } else { *follower.unwrap_or(&node) };
                let delay = Duration::from_millis(50 + self.random.sample_below(150));
                let has_slow_disk = self.random.sample_percent(50);
                match has_slow_disk {
                    true => cluster.slow_disk(node, delay)?,
                    false => cluster.delay_node(node, delay),
                }
                sleep(SLOW_DURATION).await;
                let part = if has_slow_disk { "fsync" } else { "message" };
                let new_leader = cluster.wait_for_leader().await?;
                Ok(format!(
                    "{delay:?} for each {part} of n{node}, leader n{leader} to n{new_leader}"
                ))
            }
            Fault::LostHost => {
                cluster.retire_node(node);
                cluster.wipe_disk(node)?;
                cluster.wait_for_full_redundancy().await?;
                let outcome = format!("n{node} was replaced after {:.0?}", start.elapsed());
                cluster.start_new_host(node).map(|()| outcome)
            }
            Fault::LostZone => {
                let mut nodes = cluster.list_nodes();
                nodes.retain(|other| cluster.get_zone(*other) == cluster.get_zone(node));
                cluster.kill_nodes(&nodes);
                cluster.wait_for_full_redundancy().await?;
                Ok(format!("the nodes {nodes:?} were replaced after {:.0?}", start.elapsed()))
            }
        }
    }

    fn measure_voters(&self, voters: &[usize], offset: Duration) -> Result<Sample> {
        let read_heap_mib = |node: &usize| {
            let process_id = self.cluster.get_process_id(*node).context("a voter has stopped")?;
            let status = std::fs::read_to_string(format!("/proc/{process_id}/status"))?;
            let size_kib =
                status.split("RssAnon:").nth(1).and_then(|it| it.split_whitespace().next());
            anyhow::Ok(size_kib.context("the status has no RssAnon")?.parse::<f64>()? / 1024.0)
        };
        let disk_sizes = voters.iter().map(|node| {
            let files = self.cluster.list_files(*node, "");
            files.iter().map(|(_, size_bytes)| *size_bytes as f64).sum::<f64>() / f64::from(1 << 20)
        });
        let heap_mib = compute_median(voters.iter().map(read_heap_mib).collect::<Result<_>>()?);
        Ok(Sample { offset, heap_mib, disk_mib: compute_median(disk_sizes.collect()) })
    }
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

/// Prints the medians of the first and the last third of `values`, and returns whether they are stable.
fn check_drift(name: &str, values: Vec<f64>) -> bool {
    let count = values.len().div_ceil(3);
    let [first, last] =
        [&values[..count], &values[values.len() - count..]].map(|it| compute_median(it.to_vec()));
    println!("{name}: {first:.1} in the first third, {last:.1} in the last");
    last <= first * MAX_DRIFT_FACTOR
}

/// Returns the median latency of the searches in the quiet period that ends at `offset`.
fn compute_quiet_latency_ms(report: &Report, offset: Duration) -> f64 {
    let seconds = report.seconds.range((offset - QUIET_DURATION).as_secs()..offset.as_secs());
    compute_median(seconds.map(|(_, second)| second.searches.get_quantile_ms(0.5)).collect())
}

pub async fn run_soak(
    catalog: Catalog,
    driver: DriverOptions,
    options: &SoakOptions,
) -> Result<()> {
    let cluster_options = ClusterOptions::new(&options.server_binary)
        .with_arguments(&["--replace-after-ms", &options.replace_after_ms.to_string()]);
    let mut cluster = Cluster::start_with_spares(cluster_options).await?;
    println!("the logs are in {}", cluster.get_log_directory().display());
    let urls = Vec::from_iter(cluster.list_clients().into_iter().map(|client| client.url));
    let (node_count, target) =
        (urls.len(), Target::new(TargetOptions { urls, ..Default::default() }));
    cluster.wait_for_full_redundancy().await?;
    for node in 0..node_count {
        target.check_health(node).await;
    }
    load_catalog(&target, catalog).await?;
    let driver = Driver::new(target, catalog, driver).await?;
    let workload = WorkloadOptions {
        seed: catalog.seed,
        writes_per_second: 4,
        reads_per_second: 20,
        ..Default::default()
    };
    let workload = cluster.start_workload(workload).await?;
    let duration = Duration::from_secs(options.minutes * 60);
    let random = Random::from_key(&[catalog.seed, 6]);
    let mut soak = Soak { cluster: &mut cluster, driver: driver.clone(), options, random };
    let (report, samples) =
        tokio::try_join!(driver.run_workload(options.rate, duration), soak.run_rounds(duration))?;
    println!("{report}");

    // An idle spare has no state to compare.
    let voters = cluster.wait_for_full_redundancy().await?;
    cluster.list_other_nodes(&voters).into_iter().for_each(|node| cluster.retire_node(node));
    println!("{}", cluster.verify_workload(workload).await?);
    ensure!(report.wrong_answers.is_empty(), "{} answers were wrong", report.wrong_answers.len());
    ensure!(!samples.is_empty(), "--minutes {} leaves no time for a round", options.minutes);
    let latencies = samples.iter().map(|it| compute_quiet_latency_ms(&report, it.offset));
    let are_stable = [
        check_drift("heap in MiB", samples.iter().map(|it| it.heap_mib).collect()),
        check_drift("disk in MiB", samples.iter().map(|it| it.disk_mib).collect()),
        check_drift("median search in ms", latencies.collect()),
    ];
    ensure!(!are_stable.contains(&false), "a value has grown by over {MAX_DRIFT_FACTOR} times");
    Ok(())
}
