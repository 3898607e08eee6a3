//! The `lockstep-bench` command line.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use clap::builder::RangedU64ValueParser;
use lockstep_bench::capacity::{CapacityOptions, measure_capacity};
use lockstep_bench::compare::{CompareOptions, compare_servers};
use lockstep_bench::driver::{Driver, DriverOptions};
use lockstep_bench::load::{
    CONCURRENT_TASK_COUNT, fill_task_history, load_catalog, load_catalog_concurrently,
    time_bulk_tasks,
};
use lockstep_bench::local_cluster::{LocalCluster, LocalClusterOptions};
use lockstep_bench::model::Model;
use lockstep_bench::price_lists::{PriceListOptions, measure_price_lists};
use lockstep_bench::relevance::{RelevanceOptions, measure_relevance};
use lockstep_bench::small_writes::{SmallWriteOptions, measure_small_writes};
use lockstep_bench::soak::{SoakOptions, run_soak};
use lockstep_bench::stress::{StressOptions, run_stress};
use lockstep_bench::target::{Target, TargetOptions};
use lockstep_bench::workload::{Catalog, Mix, Revision};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(clap::Args)]
struct RemoteCatalog {
    #[command(flatten)]
    catalog: Catalog,
    #[command(flatten)]
    target: TargetOptions,
}

/// Generates the reference workload and drives it against Lockstep, Meilisearch or OpenSearch.
#[derive(Parser)]
enum Command {
    /// Start a local cluster, load it, and find its searches/s per core at p99 <= 20 ms.
    MainJob {
        #[command(flatten)]
        catalog: Catalog,
        #[command(flatten)]
        cluster: LocalClusterOptions,
        #[command(flatten)]
        driver: DriverOptions,
        #[command(flatten)]
        capacity: CapacityOptions,
    },
    /// Start a local cluster, load it with price lists, and compare searches with and without them.
    PriceLists {
        #[command(flatten)]
        catalog: Catalog,
        #[command(flatten)]
        cluster: LocalClusterOptions,
        #[command(flatten)]
        driver: DriverOptions,
        #[command(flatten)]
        options: PriceListOptions,
    },
    /// Start a local cluster, load it, and time thousands of small tasks a second.
    #[command(mut_arg("bulk_megabytes", |it| it.default_value("0")))]
    SmallWrites {
        #[command(flatten)]
        catalog: Catalog,
        #[command(flatten)]
        cluster: LocalClusterOptions,
        #[command(flatten)]
        driver: DriverOptions,
        #[command(flatten)]
        options: SmallWriteOptions,
    },
    /// Run the workload on a local cluster with spares, under bursts, slow nodes and lost hosts and zones.
    Soak {
        #[command(flatten)]
        catalog: Catalog,
        #[command(flatten)]
        driver: DriverOptions,
        #[command(flatten)]
        options: SoakOptions,
    },
    /// Print the largest index's documents as NDJSON.
    Generate {
        #[command(flatten)]
        catalog: Catalog,
        /// Print this many search requests instead.
        #[arg(long)]
        searches: Option<u64>,
        /// Print the index settings instead.
        #[arg(long, conflicts_with = "searches")]
        settings: bool,
    },
    /// Load the catalog into a running, empty system.
    Load {
        #[command(flatten)]
        remote: RemoteCatalog,
        /// Tasks of 300 MB that are generated, sent or unfinished at one time.
        #[arg(long, default_value_t = CONCURRENT_TASK_COUNT, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
        concurrent_tasks: usize,
    },
    /// Fill a running cluster's task history with small tasks.
    History {
        #[command(flatten)]
        target: TargetOptions,
        #[arg(long, default_value_t = 1_000_000)]
        tasks: u64,
    },
    /// Load one catalog into two servers and compare their answers to the same searches.
    Compare(CompareOptions),
    /// Time bulk tasks on a loaded system. Its answers cannot be checked afterward.
    Bulk(RemoteCatalog),
    /// Run the workload at a fixed rate against a loaded system.
    Run {
        #[command(flatten)]
        remote: RemoteCatalog,
        #[command(flatten)]
        driver: DriverOptions,
        /// Searches per second, over all drivers.
        #[arg(long, default_value_t = 12_000)]
        rate: u32,
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Write per-second latency and replica lag to this CSV file.
        #[arg(long)]
        timeline: Option<PathBuf>,
    },
    /// Load a data set of labelled queries into a running system, and measure its nDCG@10.
    Relevance(RelevanceOptions),
    /// Send extreme requests to a loaded system, beside the workload.
    Stress {
        #[command(flatten)]
        remote: RemoteCatalog,
        #[command(flatten)]
        driver: DriverOptions,
        #[command(flatten)]
        stress: StressOptions,
    },
    /// Find a loaded system's searches/s per core at p99 <= 20 ms.
    Capacity {
        #[command(flatten)]
        remote: RemoteCatalog,
        #[command(flatten)]
        driver: DriverOptions,
        #[command(flatten)]
        capacity: CapacityOptions,
        /// Core count of all nodes together.
        #[arg(long)]
        cores: usize,
    },
}

fn print_workload(catalog: Catalog, search_count: Option<u64>) -> Result<()> {
    let mut output = std::io::BufWriter::new(std::io::stdout().lock());
    let size = catalog.compute_index_size(0);
    let mut line = Vec::new();
    for number in 0..search_count.unwrap_or(size) {
        line.clear();
        match search_count {
            Some(_) => serde_json::to_writer(
                &mut line,
                &catalog.generate_request(Mix::All, (0, size), &[], number).build_body(),
            )?,
            None => catalog
                .generate_part(0, number, Revision::default())
                .write_json(catalog.schema, &mut line),
        }
        line.push(b'\n');
        output.write_all(&line)?;
    }
    Ok(output.flush()?)
}

/// Loads `catalog` unless an earlier run has, and waits until the merges have ended.
async fn load_cluster(
    cluster: &LocalCluster,
    catalog: Catalog,
    driver: &mut DriverOptions,
) -> Result<Target> {
    let target = cluster.connect().await?;
    let model_file = driver.model_file.get_or_insert(cluster.data_directory.join("model.json"));
    if !model_file.exists() {
        load_catalog(&target, catalog).await?;
        Model::new(catalog).save_file(model_file)?;
    }
    cluster.wait_until_idle().await?;
    Ok(target)
}

fn block_on(future: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?
        .block_on(future)
}

fn main() -> Result<()> {
    // SAFETY: no other thread exists yet. Capturing a backtrace for every refused search would
    // make the driver the bottleneck under overload.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") };
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    match Command::parse() {
        Command::MainJob { catalog, cluster, mut driver, capacity } => {
            let core_count = cluster.nodes * cluster.cores_per_node;
            let cluster = LocalCluster::start(&cluster)?;
            block_on(async {
                let target = load_cluster(&cluster, catalog, &mut driver).await?;
                if capacity.steps == 0 {
                    return Ok(());
                }
                measure_capacity(
                    &Driver::new(target, catalog, driver).await?,
                    &capacity,
                    core_count,
                )
                .await
            })
        }
        Command::PriceLists { catalog, cluster, mut driver, options } => {
            let cluster = LocalCluster::start(&cluster)?;
            block_on(async {
                let target = load_cluster(&cluster, catalog, &mut driver).await?;
                measure_price_lists(
                    &cluster,
                    &Driver::new(target, catalog, driver).await?,
                    &options,
                )
                .await
            })
        }
        Command::SmallWrites { catalog, cluster, mut driver, options } => {
            let cluster = LocalCluster::start(&cluster)?;
            block_on(async {
                let target = load_cluster(&cluster, catalog, &mut driver).await?;
                let driver = Driver::new(target, catalog, driver).await?;
                measure_small_writes(&cluster, &driver, &options).await
            })
        }
        Command::Soak { catalog, driver, options } => block_on(run_soak(catalog, driver, &options)),
        Command::Generate { catalog, settings: true, .. } => {
            Ok(writeln!(std::io::stdout(), "{}", catalog.build_settings())?)
        }
        Command::Generate { catalog, searches, .. } => print_workload(catalog, searches),
        Command::Load { remote, concurrent_tasks } => block_on(load_catalog_concurrently(
            &Target::new(remote.target),
            remote.catalog,
            concurrent_tasks,
        )),
        Command::History { target, tasks } => {
            block_on(fill_task_history(&Target::new(target), tasks))
        }
        Command::Compare(options) => block_on(compare_servers(options)),
        Command::Bulk(remote) => {
            block_on(time_bulk_tasks(&Target::new(remote.target), remote.catalog))
        }
        Command::Run { remote, driver, rate, seconds, timeline } => block_on(async {
            let node_count = remote.target.urls.len();
            let driver = Driver::new(Target::new(remote.target), remote.catalog, driver).await?;
            let report = driver.run_workload(rate.into(), Duration::from_secs(seconds)).await?;
            if let Some(path) = timeline {
                std::fs::write(path, report.format_timeline(node_count)?)?;
            }
            let correct_rate = report.correct_count as f64 / seconds as f64;
            println!(
                "{report}\n{correct_rate:.0} correct searches/s at p99 {:.1} ms",
                report.get_search_quantile_ms(0.99)
            );
            ensure!(
                report.wrong_answers.is_empty(),
                "{} answers were wrong",
                report.wrong_answers.len()
            );
            Ok(())
        }),
        Command::Relevance(options) => block_on(measure_relevance(options)),
        Command::Stress { remote, driver, stress } => block_on(async {
            let driver = Driver::new(Target::new(remote.target), remote.catalog, driver).await?;
            let (outcomes, price_changes, report) =
                run_stress(&driver, remote.catalog.seed, &stress).await?;
            println!("{outcomes}\n{price_changes}\n{report}");
            ensure!(outcomes.count_failures() == 0, "an extreme request failed");
            ensure!(report.wrong_answers.is_empty(), "an ordinary answer was wrong");
            Ok(())
        }),
        Command::Capacity { remote, driver, capacity, cores } => block_on(async {
            let driver = Driver::new(Target::new(remote.target), remote.catalog, driver).await?;
            measure_capacity(&driver, &capacity, cores).await
        }),
    }
}
