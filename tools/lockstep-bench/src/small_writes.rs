//! The latency and the CPU time of a stock feed, at a series of rates.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::driver::{Driver, StockFeedOptions};
use crate::local_cluster::LocalCluster;

/// The searches outlast the feed by this time, so that they are checked against all of its tasks.
const SEARCH_MARGIN: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, clap::Args)]
pub struct SmallWriteOptions {
    /// Tasks per second. Each rate is one step.
    #[arg(long, value_delimiter = ',', default_value = "2000,5000,10000")]
    pub task_rates: Vec<f64>,
    /// Checked searches per second beside them.
    #[arg(long, default_value_t = 100.0)]
    pub search_rate: f64,
    #[arg(long, default_value_t = 10)]
    pub step_seconds: u64,
    /// Also print each second's acknowledged tasks and slowest response.
    #[arg(long)]
    pub print_seconds: bool,
    #[command(flatten)]
    pub feed: StockFeedOptions,
}

pub async fn measure_small_writes(
    cluster: &LocalCluster,
    driver: &Arc<Driver>,
    options: &SmallWriteOptions,
) -> Result<()> {
    let duration = Duration::from_secs(options.step_seconds);
    for &rate in &options.task_rates {
        ensure!(rate > 0.0, "--task-rates has the rate {rate}, which is not positive");
        let start_times = cluster.read_cpu_times()?;
        let (feed, searches) = tokio::try_join!(
            driver.send_stock_feed(options.feed, rate, duration),
            driver.run_workload(options.search_rate, duration + SEARCH_MARGIN),
        )?;
        let cpu_times = cluster.read_cpu_times()?.into_iter().zip(start_times);
        let task_count = feed.acknowledged_count.max(1) as u32;
        let mut cpu_micros =
            Vec::from_iter(cpu_times.map(|(end, start)| ((end - start) / task_count).as_micros()));
        cpu_micros.sort_unstable();
        println!(
            "{rate}/s: {feed}; CPU {cpu_micros:?} µs a task; searches p99 {:.1} ms, {} failed",
            searches.get_search_quantile_ms(0.99),
            searches.count_failed_searches()
        );
        if options.print_seconds {
            let seconds = feed.seconds.values().map(|(count, max)| format!("{count} {max:.0?}"));
            println!("  {}", Vec::from_iter(seconds).join(", "));
        }
        // A task without a response may have been applied, and is not in the model.
        let is_model_complete = (feed.failure_counts.keys()).all(|code| {
            ["too_many_requests", "no_quorum", "write_overtaken"].contains(&code.as_str())
        });
        if let Some(answer) = searches.wrong_answers.first() {
            ensure!(is_model_complete, "the answers cannot be checked after an unknown outcome");
            anyhow::bail!("{} answers were wrong: {answer}", searches.wrong_answers.len());
        }
    }
    Ok(())
}
