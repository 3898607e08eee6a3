//! The search for the highest rate at which the 99th percentile stays within its limit.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::driver::Driver;
use crate::report::Report;

pub const P99_LIMIT_MS: f64 = 20.0;

#[derive(Clone, Debug, clap::Args)]
pub struct CapacityOptions {
    /// Searches per second per core in the first step. Later steps raise or lower it, then bisect.
    #[arg(long, default_value_t = 2000.0)]
    pub initial_rate_per_core: f64,
    /// The factor between the rates of two steps, until one step has passed and one has failed.
    #[arg(long, default_value_t = 2.0)]
    pub step_factor: f64,
    #[arg(long, default_value_t = 6)]
    pub steps: u32,
    /// Length of each step. Every step contains one bulk task of documents.
    #[arg(long, default_value_t = 20)]
    pub step_seconds: u64,
    #[arg(long, default_value_t = 5)]
    pub warmup_seconds: u64,
    /// Idle time before each later step. Without it, a step inherits the unfinished merge of the
    /// previous bulk task, which the reference workload sends five minutes earlier.
    #[arg(long, default_value_t = 20)]
    pub pause_seconds: u64,
    /// Append one row per step to this CSV file: searches/s per core, p50 and p99 in ms.
    #[arg(long)]
    pub curve: Option<PathBuf>,
}

/// Prints each step, the report of the best step, and the headline figure. Then fails if any answer
/// was wrong.
pub async fn measure_capacity(
    driver: &Arc<Driver>,
    options: &CapacityOptions,
    core_count: usize,
) -> Result<()> {
    let mut rate = options.initial_rate_per_core * core_count as f64;
    let warmup = driver.run_warmup(rate, Duration::from_secs(options.warmup_seconds)).await?;
    let mut wrong_answers = warmup.wrong_answers;
    let mut best: Option<(f64, Report)> = None;
    let mut failed_rate = None;
    for step in 0..options.steps {
        if step > 0 {
            tokio::time::sleep(Duration::from_secs(options.pause_seconds)).await;
        }
        let report = driver.run_workload(rate, Duration::from_secs(options.step_seconds)).await?;
        wrong_answers.extend(report.wrong_answers.iter().cloned());
        let [p50, p99] = [0.5, 0.99].map(|quantile| report.get_search_quantile_ms(quantile));
        println!(
            "{rate:.0} searches/s offered: p50 {p50:.1} ms, p99 {p99:.1} ms, {} failed",
            report.count_failed_searches()
        );
        if let Some(path) = &options.curve {
            let mut file = File::options().create(true).append(true).open(path)?;
            writeln!(file, "{},{p50},{p99}", rate / core_count as f64)?;
        }
        if p99 <= P99_LIMIT_MS {
            best = Some((rate, report));
        } else {
            failed_rate = Some(rate);
        }
        rate = match (&best, failed_rate) {
            (Some((passed_rate, _)), Some(failed_rate)) => (passed_rate + failed_rate) / 2.0,
            (Some(_), None) => rate * options.step_factor,
            (None, _) => rate / options.step_factor,
        };
    }
    let report = best.map(|(_, report)| report).unwrap_or_default();
    let rate_per_core =
        report.correct_count as f64 / options.step_seconds as f64 / core_count as f64;
    println!(
        "{report}\n{rate_per_core:.0} correct searches/s per core at p99 <= {P99_LIMIT_MS} ms"
    );
    ensure!(
        wrong_answers.is_empty(),
        "{} answers were wrong, first: {}",
        wrong_answers.len(),
        wrong_answers[0]
    );
    Ok(())
}
