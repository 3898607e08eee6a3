//! Latency histograms and the per-second timeline of a run.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::time::Duration;

use hdrhistogram::Histogram;

/// The latency recorded for a search that was refused, timed out or was never sent.
pub const FAILURE_LATENCY: Duration = Duration::from_secs(10);
pub const ALL_SEARCHES: &str = "all searches";

#[derive(Clone)]
pub struct Latencies(Histogram<u32>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram resizes");
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    pub fn count_slower(&self, limit_ms: u64) -> u64 {
        let values = self.0.iter_recorded();
        let slow_values = values.filter(|value| value.value_iterated_to() > limit_ms * 1000);
        slow_values.map(|value| u64::from(value.count_at_value())).sum()
    }
}

/// The requests that were scheduled in one second.
#[derive(Clone, Default)]
pub struct Second {
    pub searches: Latencies,
    pub failed_count: u64,
    pub stale_count: u64,
    pub max_small_acknowledgement: Duration,
    pub max_small_visibility: Duration,
    /// For each node that answered: whether it is fresh, and its last applied task uid.
    pub nodes: Vec<(bool, Option<u64>)>,
}

#[derive(Default)]
pub struct Report {
    pub start_unix_seconds: u64,
    pub searches: BTreeMap<&'static str, Latencies>,
    pub updates: BTreeMap<String, Latencies>,
    pub seconds: BTreeMap<u64, Second>,
    pub correct_count: u64,
    pub audited_count: u64,
    pub first_failure: Option<String>,
    pub wrong_answers: Vec<String>,
}

impl Report {
    /// Adds the search results of another thread.
    pub fn merge_searches(&mut self, other: Report) {
        for (name, latencies) in other.searches {
            self.searches.entry(name).or_default().0 += latencies.0;
        }
        for (offset, second) in other.seconds {
            let merged = self.seconds.entry(offset).or_default();
            merged.searches.0 += second.searches.0;
            merged.failed_count += second.failed_count;
            merged.stale_count += second.stale_count;
        }
        self.correct_count += other.correct_count;
        self.first_failure = self.first_failure.take().or(other.first_failure);
    }

    pub fn get_search_quantile_ms(&self, quantile: f64) -> f64 {
        self.searches.get(ALL_SEARCHES).map_or(0.0, |latencies| latencies.get_quantile_ms(quantile))
    }

    pub fn count_failed_searches(&self) -> u64 {
        self.seconds.values().map(|second| second.failed_count).sum()
    }

    /// One CSV row per second. A node's lag is in tasks behind the most advanced node, and is empty
    /// while the node has no index version or does not answer.
    pub fn format_timeline(&self, node_count: usize) -> Result<String, fmt::Error> {
        let mut csv = String::from(
            "unix_time,searches,failed,stale,p50_ms,p99_ms,max_acknowledgement_ms,max_visibility_ms,\
             over_10_ms,over_20_ms",
        );
        for node in 1..=node_count {
            write!(csv, ",fresh_{node},lag_{node}")?;
        }
        for (offset, second) in &self.seconds {
            let Second { searches, failed_count, stale_count, nodes, .. } = second;
            write!(
                csv,
                "\n{},{},{failed_count},{stale_count}",
                self.start_unix_seconds + offset,
                searches.0.len()
            )?;
            write!(csv, ",{},{}", searches.get_quantile_ms(0.5), searches.get_quantile_ms(0.99))?;
            write!(
                csv,
                ",{},{}",
                second.max_small_acknowledgement.as_millis(),
                second.max_small_visibility.as_millis()
            )?;
            write!(csv, ",{},{}", searches.count_slower(10), searches.count_slower(20))?;
            let newest_uid = nodes.iter().filter_map(|(_, uid)| *uid).max().unwrap_or(0);
            for node in 0..node_count {
                let (is_fresh, uid) = nodes.get(node).copied().unwrap_or_default();
                write!(
                    csv,
                    ",{},{}",
                    u8::from(is_fresh),
                    uid.map(|uid| (newest_uid - uid).to_string()).unwrap_or_default()
                )?;
            }
        }
        Ok(csv + "\n")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "{:<30}{:>10}{:>10}{:>10}{:>10}{:>10}",
            "latency, ms", "count", "p50", "p99", "p99.9", "max"
        )?;
        let searches = self.searches.iter().map(|(name, latencies)| (*name, latencies));
        for (name, latencies) in
            searches.chain(self.updates.iter().map(|(name, latencies)| (name.as_str(), latencies)))
        {
            write!(output, "{name:<30}{:>10}", latencies.0.len())?;
            for quantile in [0.5, 0.99, 0.999, 1.0] {
                write!(output, "{:>10.1}", latencies.get_quantile_ms(quantile))?;
            }
            writeln!(output)?;
        }
        for message in self.first_failure.iter().chain(self.wrong_answers.iter().take(5)) {
            writeln!(output, "{message}")?;
        }
        write!(
            output,
            "{} correct ({} audited), {} wrong, {} failed",
            self.correct_count,
            self.audited_count,
            self.wrong_answers.len(),
            self.count_failed_searches()
        )
    }
}
