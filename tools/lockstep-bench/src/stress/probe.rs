//! Measures what the extreme requests cost everybody else, and reports it while the run lasts.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reqwest::Method;
use serde_json::json;

use super::print_event;
use crate::driver::Driver;
use crate::report::Latencies;
use crate::target::{Target, fetch_json};

/// No other request uses this index, so none conflicts with its price changes.
const DOCUMENTS_PATH: &str = "/indexes/unrelated-prices/documents?primaryKey=id";
const PRICE_CHANGE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PRICE_CHANGE_MS: u64 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const TASK_TIMEOUT: Duration = Duration::from_secs(600);
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// For each price change, the time from its request until its task has succeeded.
#[derive(Default)]
pub struct PriceChanges(Latencies);

impl fmt::Display for PriceChanges {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, maximum] = [0.5, 0.99, 1.0].map(|it| self.0.get_quantile_ms(it));
        write!(
            output,
            "{} unrelated price changes: p50 {median:.1} ms, p99 {p99:.1} ms, longest {maximum:.1} ms, \
             {} over {MAX_PRICE_CHANGE_MS} ms",
            self.0.count_slower(0),
            self.0.count_slower(MAX_PRICE_CHANGE_MS)
        )
    }
}

/// Changes one price at a time, through each node in turn.
pub(super) async fn probe_price_changes(
    driver: &Driver,
    duration: Duration,
) -> Result<PriceChanges> {
    let (start_time, mut changes) = (Instant::now(), PriceChanges::default());
    let mut report_time = Duration::ZERO;
    for number in (0..).take_while(|_| start_time.elapsed() < duration) {
        let send_time = Instant::now();
        let (task_uid, acknowledgement) = change_price(&driver.target, number).await?;
        let latency = send_time.elapsed();
        changes.0.record(latency);
        if latency > Duration::from_millis(MAX_PRICE_CHANGE_MS) {
            print_event(format_args!(
                "price change {task_uid} took {latency:.0?}, acknowledged after {acknowledgement:.0?}"
            ));
        }
        if start_time.elapsed() >= report_time {
            report_time += REPORT_INTERVAL;
            let searches = driver.copy_search_latencies();
            let [p99, p999] = [0.99, 0.999].map(|quantile| searches.get_quantile_ms(quantile));
            print_event(format_args!(
                "after {:.0?}: search p99 {p99:.1} ms, p99.9 {p999:.1} ms; {changes}",
                start_time.elapsed()
            ));
        }
        tokio::time::sleep(PRICE_CHANGE_INTERVAL.saturating_sub(latency)).await;
    }
    Ok(changes)
}

/// Returns the task's uid and the time until its acknowledgement, once it has succeeded.
async fn change_price(target: &Target, number: u64) -> Result<(u64, Duration)> {
    let start_time = Instant::now();
    let key = format!("price-{}", std::time::UNIX_EPOCH.elapsed()?.as_nanos());
    let body = json!([{"id": number % 100, "price": number}]).to_string().into();
    let uid = target.submit_task(number, Method::PUT, DOCUMENTS_PATH, &key, body).await?.task_uid;
    let (acknowledgement, path) = (start_time.elapsed(), format!("/tasks/{uid}"));
    let node = number as usize % target.options.urls.len();
    loop {
        // An error of the node counts as delay.
        let task = fetch_json(target.build_request(node, Method::GET, &path)).await;
        let task = task.unwrap_or_default();
        if task["status"] == "succeeded" {
            return Ok((uid, acknowledgement));
        }
        ensure!(
            task["status"] != "failed" && start_time.elapsed() < TASK_TIMEOUT,
            "the price change {uid} did not succeed: {task}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
