//! The search for the highest rate at which the 99th percentile stays within its limit.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::driver::Driver;
use crate::report::Report;
use crate::workload::Schema;

pub const P99_LIMIT_MS: f64 = 20.0;

/// The warm-up that finds the peak throughput changes its rate this often.
const PEAK_ROUND_DURATION: Duration = Duration::from_secs(2);
const FIRST_PEAK_RATE_PER_CORE: f64 = 500.0;
/// The first step's share of the peak throughput, which is measured without updates.
const INITIAL_UTILIZATION: f64 = 0.75;
/// That of the storefront mix, which must meet the limit also for its most expensive kind of request.
const INITIAL_STOREFRONT_UTILIZATION: f64 = 0.5;
/// At most this many steps are added to `--steps` while none has passed.
const MAX_EXTRA_STEP_COUNT: u32 = 6;

#[derive(Clone, Debug, clap::Args)]
pub struct CapacityOptions {
    /// Searches per second per core in the first step. Later steps raise or lower it, then bisect
    /// [default: three quarters of the peak throughput, which the warm-up then measures, or half of it
    /// on listings].
    #[arg(long)]
    pub initial_rate_per_core: Option<f64>,
    /// The factor between the rates of two steps, until one step has passed and one has failed.
    #[arg(long, default_value_t = 1.2)]
    pub step_factor: f64,
    /// The most steps. Failed steps before the first passing one count as one, up to seven of them.
    /// With 0, `main-job` only loads its `--data-dir`.
    #[arg(long, default_value_t = 6)]
    pub steps: u32,
    /// Stop once a rate has failed that is this close to one that has passed.
    #[arg(long, default_value_t = 5.0)]
    pub resolution_percent: f64,
    /// Length of each step. Every step contains one bulk task of documents.
    #[arg(long, default_value_t = 20)]
    pub step_seconds: u64,
    #[arg(long, default_value_t = 16)]
    pub warmup_seconds: u64,
    /// Idle time before each later step. Without it, a step inherits the unfinished merge of the
    /// previous bulk task, which the reference workload sends five minutes earlier.
    #[arg(long, default_value_t = 20)]
    pub pause_seconds: u64,
    /// Append one row per step to this CSV file: searches/s per core, p50 and p99 in ms.
    #[arg(long)]
    pub curve: Option<PathBuf>,
}

/// The highest rate that has passed and the lowest that has failed.
#[derive(Default)]
struct RateBounds {
    passed: Option<f64>,
    failed: Option<f64>,
    /// The steps that count toward `--steps`, and the others.
    step_count: u32,
    extra_step_count: u32,
}

impl RateBounds {
    /// Returns the rate of the next step, or `None` once the bounds are close enough or the steps are used up.
    fn record_step(
        &mut self,
        rate: f64,
        has_passed: bool,
        options: &CapacityOptions,
    ) -> Option<f64> {
        let is_extra = !has_passed
            && self.passed.is_none()
            && self.failed.is_some()
            && self.extra_step_count < MAX_EXTRA_STEP_COUNT;
        *(if is_extra { &mut self.extra_step_count } else { &mut self.step_count }) += 1;
        *(if has_passed { &mut self.passed } else { &mut self.failed }) = Some(rate);
        match (self.passed, self.failed) {
            _ if self.step_count >= options.steps => None,
            (Some(passed), Some(failed)) => {
                let gap_percent = (failed / passed - 1.0) * 100.0;
                (gap_percent > options.resolution_percent).then(|| (passed * failed).sqrt())
            }
            (Some(_), None) => Some(rate * options.step_factor),
            (None, _) => Some(rate / options.step_factor),
        }
    }
}

/// Warms the system up at rates slightly above its throughput, and returns the highest throughput.
async fn measure_peak_rate(
    driver: &Arc<Driver>,
    mut rate: f64,
    duration: Duration,
    wrong_answers: &mut Vec<String>,
) -> Result<f64> {
    let (start_time, mut peak_rate) = (Instant::now(), 1.0_f64);
    loop {
        let report = driver.run_warmup(rate, PEAK_ROUND_DURATION).await?;
        // The last answers arrive about one latency after the round.
        let seconds = PEAK_ROUND_DURATION.as_secs_f64()
            + report.get_search_quantile_ms(0.5).min(1000.0) / 1000.0;
        let served_rate = report.correct_count as f64 / seconds;
        wrong_answers.extend(report.wrong_answers);
        peak_rate = peak_rate.max(served_rate);
        if start_time.elapsed() >= duration {
            return Ok(peak_rate);
        }
        rate = peak_rate * if served_rate > 0.95 * rate { 1.8 } else { 1.15 };
    }
}

/// Prints each step, the report of the best step, and the headline figure. Then fails if any answer
/// was wrong.
pub async fn measure_capacity(
    driver: &Arc<Driver>,
    options: &CapacityOptions,
    core_count: usize,
) -> Result<()> {
    let (core_count, mut wrong_answers) = (core_count as f64, Vec::new());
    let is_storefront = driver.catalog.schema == Schema::Listings;
    let warmup_duration = Duration::from_secs(options.warmup_seconds);
    let mut rate = match options.initial_rate_per_core {
        Some(rate_per_core) => {
            let rate = rate_per_core * core_count;
            wrong_answers = driver.run_warmup(rate, warmup_duration).await?.wrong_answers;
            rate
        }
        None => {
            let rate = FIRST_PEAK_RATE_PER_CORE * core_count;
            let peak_rate =
                measure_peak_rate(driver, rate, warmup_duration, &mut wrong_answers).await?;
            println!("peak throughput without updates: {:.0} per core", peak_rate / core_count);
            peak_rate
                * if is_storefront { INITIAL_STOREFRONT_UTILIZATION } else { INITIAL_UTILIZATION }
        }
    };
    let (mut best_report, mut bounds) = (Report::default(), RateBounds::default());
    for step in (0..).take_while(|_| options.steps > 0) {
        if step > 0 {
            tokio::time::sleep(Duration::from_secs(options.pause_seconds)).await;
        }
        let report = driver.run_workload(rate, Duration::from_secs(options.step_seconds)).await?;
        wrong_answers.extend(report.wrong_answers.iter().cloned());
        let [p50, p99] = [0.5, 0.99].map(|quantile| report.get_search_quantile_ms(quantile));
        println!(
            "{rate:.0} searches/s offered ({:.0} per core): p50 {p50:.1} ms, p99 {p99:.1} ms, {} failed",
            rate / core_count,
            report.count_failed_searches()
        );
        if let Some(path) = &options.curve {
            let mut file = File::options().create(true).append(true).open(path)?;
            writeln!(file, "{},{p50},{p99}", rate / core_count)?;
        }
        // The storefront mix must meet the limit for each kind of request.
        let kinds = report.searches.values().filter(|_| is_storefront);
        let p99 = kinds.map(|latencies| latencies.get_quantile_ms(0.99)).fold(p99, f64::max);
        if is_storefront {
            println!("  the slowest kind of request: p99 {p99:.1} ms");
        }
        if p99 <= P99_LIMIT_MS {
            best_report = report;
        }
        match bounds.record_step(rate, p99 <= P99_LIMIT_MS, options) {
            Some(next_rate) => rate = next_rate,
            None => break,
        }
    }
    let rate_per_core = best_report.correct_count as f64 / options.step_seconds as f64 / core_count;
    println!("{best_report}");
    if let Some(failed_rate) = bounds.failed {
        println!("the lowest rate that failed is {:.0} per core", failed_rate / core_count);
    }
    println!("{rate_per_core:.0} correct searches/s per core at p99 <= {P99_LIMIT_MS} ms");
    ensure!(
        wrong_answers.is_empty(),
        "{} answers were wrong, first: {}",
        wrong_answers.len(),
        wrong_answers[0]
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    /// Returns the number of steps and the highest passing rate of a search that starts at 1,000.
    fn search_capacity(step_count: &str, capacity: f64) -> (usize, Option<f64>) {
        let command = CapacityOptions::augment_args(Command::new("test"));
        let matches = command.get_matches_from(["test", "--steps", step_count]);
        let options = CapacityOptions::from_arg_matches(&matches).unwrap();
        let mut bounds = RateBounds::default();
        let run_step = |&rate: &f64| bounds.record_step(rate, rate <= capacity, &options);
        (std::iter::successors(Some(1000.0), run_step).count(), bounds.passed)
    }

    #[test]
    fn four_steps_resolve_a_capacity_near_the_initial_rate() {
        for capacity in (840..1200).map(f64::from) {
            let (step_count, passed_rate) = search_capacity("6", capacity);
            assert_eq!(step_count, 4);
            assert!((capacity / 1.05..=capacity).contains(&passed_rate.unwrap()));
        }
    }

    #[test]
    fn steps_are_added_until_one_passes() {
        for capacity in (280..840).map(f64::from) {
            let passed_rate = search_capacity("4", capacity).1;
            assert!((capacity / 1.05..=capacity).contains(&passed_rate.unwrap()), "{capacity}");
        }
        assert_eq!(search_capacity("4", 0.0), (4 + MAX_EXTRA_STEP_COUNT as usize, None));
        assert_eq!(search_capacity("4", f64::MAX).0, 4);
        assert_eq!(search_capacity("1", 0.0), (1, None));
    }
}
