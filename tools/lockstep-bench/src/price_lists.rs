//! Measures what price lists cost: the CPU of searches, the time to apply a list, and space.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reqwest::Method;

use crate::driver::Driver;
use crate::local_cluster::LocalCluster;
use crate::target::fetch_json;
use crate::workload::PRICE_INDEX_UID;

#[derive(Clone, Debug, clap::Args)]
pub struct PriceListOptions {
    /// Searches per second.
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    /// The length of each run.
    #[arg(long, default_value_t = 20)]
    pub seconds: u64,
    /// Pairs of a run without lists and one with them. In the first, no list has been used before.
    #[arg(long, default_value_t = 4)]
    pub repeats: u64,
    /// New lists of 100,000 rows to apply, each twice.
    #[arg(long, default_value_t = 3)]
    pub timed_lists: u64,
}

/// Returns the nodes' CPU microseconds for each search, which include those of the updates.
async fn measure_run(
    cluster: &LocalCluster,
    driver: &Arc<Driver>,
    options: &PriceListOptions,
) -> Result<f64> {
    let start_cpu_time = cluster.read_cpu_time()?;
    let report =
        driver.run_workload(options.rate.into(), Duration::from_secs(options.seconds)).await?;
    let cpu_time = cluster.read_cpu_time()? - start_cpu_time;
    println!("{report}");
    ensure!(report.wrong_answers.is_empty(), "{} answers were wrong", report.wrong_answers.len());
    Ok(cpu_time.as_micros() as f64 / report.correct_count as f64)
}

pub async fn measure_price_lists(
    cluster: &LocalCluster,
    driver: &Arc<Driver>,
    options: &PriceListOptions,
) -> Result<()> {
    let (target, catalog) = (&driver.target, driver.catalog);
    ensure!(catalog.price_list_count > 0, "--price-lists must be at least 1");
    driver.enable_price_lists(false);
    driver.run_warmup(options.rate.into(), Duration::from_secs(options.seconds)).await?;
    let mut lines = Vec::new();
    for _ in 0..options.repeats {
        driver.enable_price_lists(false);
        let plain = measure_run(cluster, driver, options).await?;
        driver.enable_price_lists(true);
        let priced = measure_run(cluster, driver, options).await?;
        lines.push(format!(
            "CPU for each search: {plain:.0} us without lists, {priced:.0} us with them, ratio {:.2}",
            priced / plain
        ));
    }
    for list in
        (catalog.price_list_count..).take(options.timed_lists as usize).flat_map(|it| [it; 2])
    {
        let update = catalog
            .get_contract(list)
            .generate_feed(std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let bodies = target.encode_update(catalog, &update).await?;
        let start_time = Instant::now();
        let receipt = target.send_update(&update, bodies).await?;
        target.wait_until_visible(0, receipt.task_uid).await?;
        let seconds = start_time.elapsed().as_secs_f64();
        target.wait_for_success(receipt.task_uid).await?;
        lines.push(format!(
            "list {list}: {} rows visible {seconds:.3} s after the first byte",
            update.ids.iter().count()
        ));
    }
    let stats = fetch_json(target.build_request(
        0,
        Method::GET,
        &format!("/indexes/{PRICE_INDEX_UID}/stats"),
    ))
    .await?;
    let [row_count, byte_count] =
        ["numberOfDocuments", "indexSize"].map(|name| stats[name].as_f64());
    let (row_count, byte_count) =
        row_count.zip(byte_count).context("the statistics have no size")?;
    lines.push(format!("{row_count} rows, {:.1} bytes each", byte_count / row_count));
    println!("{}", lines.join("\n"));
    Ok(())
}
