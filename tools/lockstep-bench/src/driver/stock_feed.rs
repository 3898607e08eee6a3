//! A marketplace's stock feed: thousands of small tasks a second, open loop.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::Driver;
use crate::report::{FAILURE_LATENCY, Latencies};
use crate::target::{Target, fetch_json};
use crate::workload::{Catalog, Change, IdSet, Random, Update, UpdateSize};

const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct StockFeedOptions {
    /// Price changes in each task.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    pub rows: u64,
    /// The share of the rows that follow the popularity of searches. The others are uniform.
    #[arg(long, default_value_t = 0)]
    pub popular_percent: u64,
    /// Send an `Idempotency-Key`, and repeat a task until it is acknowledged or gets 429.
    #[arg(long)]
    pub idempotency_keys: bool,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    pub feed_threads: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct WriteResponse {
    task_uid: Option<u64>,
    #[serde(default)]
    code: String,
}

struct TaskRecord {
    scheduled_time: Instant,
    latency: Duration,
    /// The task's uid, or an error code.
    result: Result<u64, String>,
}

/// When one node answered a search, and the last task that the answer included. Both increase.
type Sightings = Mutex<Vec<(Instant, u64)>>;

#[derive(Default)]
pub struct StockFeedReport {
    pub acknowledged_count: u64,
    pub failure_counts: BTreeMap<String, u64>,
    /// Of the acknowledged tasks.
    pub acknowledgements: Latencies,
    /// Until the last node's searches include an acknowledged task.
    pub visibilities: Latencies,
    /// For the tasks of each second: how many were acknowledged, and the slowest response.
    pub seconds: BTreeMap<u64, (u64, Duration)>,
}

impl fmt::Display for StockFeedReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} tasks", self.acknowledged_count)?;
        for (name, latencies) in
            [("acknowledged", &self.acknowledgements), ("visible", &self.visibilities)]
        {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|it| latencies.get_quantile_ms(it));
            write!(formatter, ", {name} p50 {p50:.1} p99 {p99:.1} max {max:.0} ms")?;
        }
        write!(formatter, ", failed {:?}", self.failure_counts)
    }
}

impl Driver {
    /// Sends `rate` tasks a second to the healthy nodes, and waits until they are visible on those.
    pub async fn send_stock_feed(
        self: &Arc<Self>,
        options: StockFeedOptions,
        rate: f64,
        duration: Duration,
    ) -> Result<StockFeedReport> {
        let sightings = Vec::from_iter(self.target.options.urls.iter().map(|_| Arc::default()));
        let mut probes = JoinSet::new();
        for (node, sightings) in sightings.iter().enumerate() {
            probes.spawn(follow_node(self.target.clone(), node, Arc::clone(sightings)));
        }
        let start = Instant::now() + Duration::from_millis(200);
        let threads = (0..options.feed_threads).map(|_| {
            let (driver, rate) = (self.clone(), rate / options.feed_threads as f64);
            tokio::task::spawn_blocking(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                anyhow::Ok(runtime.block_on(driver.send_tasks(options, rate, start, duration)))
            })
        });
        let mut records = Vec::new();
        for thread_records in futures::future::try_join_all(threads).await? {
            records.extend(thread_records?);
        }
        let last_uid = records.iter().filter_map(|it| it.result.clone().ok()).max();
        self.target.wait_until_visible(0, last_uid.unwrap_or(0)).await?;
        sleep(RETRY_DELAY).await;
        let mut report = StockFeedReport::default();
        for TaskRecord { scheduled_time, latency, result } in records {
            let second = report.seconds.entry((scheduled_time - start).as_secs()).or_default();
            *second = (second.0 + u64::from(result.is_ok()), second.1.max(latency));
            match result {
                Err(code) => *report.failure_counts.entry(code).or_default() += 1,
                Ok(uid) => {
                    report.acknowledged_count += 1;
                    report.acknowledgements.record(latency);
                    let times = sightings.iter().filter_map(|it| find_first_sighting(it, uid));
                    let visibility = times.max().map(|time| time - scheduled_time);
                    report.visibilities.record(visibility.unwrap_or(FAILURE_LATENCY));
                }
            }
        }
        Ok(report)
    }

    async fn send_tasks(
        self: Arc<Self>,
        options: StockFeedOptions,
        rate: f64,
        start: Instant,
        duration: Duration,
    ) -> Vec<TaskRecord> {
        let (target, mut tasks, mut offset) =
            (self.target.with_new_connections(), JoinSet::new(), 0.0);
        loop {
            let number = self.allocate_update_number();
            let random = &mut Random::from_key(&[self.catalog.seed, 5, number]);
            offset -= (1.0 - random.sample_fraction()).ln() / rate;
            if offset >= duration.as_secs_f64() {
                return tasks.join_all().await;
            }
            let (driver, target) = (self.clone(), target.clone());
            let update = self.generate_price_change(options, number, random);
            let scheduled_time = start + Duration::from_secs_f64(offset);
            sleep_until(scheduled_time).await;
            tasks.spawn(async move {
                let result = send_task(&target, driver.catalog, &update, options).await;
                let latency = scheduled_time.elapsed();
                if let Ok(uid) = result {
                    driver.model.write().record_update(uid, update);
                }
                TaskRecord { scheduled_time, latency, result }
            });
        }
    }

    fn generate_price_change(
        &self,
        options: StockFeedOptions,
        number: u64,
        random: &mut Random,
    ) -> Update {
        let index = self.sample_index(random);
        let mut ids = Vec::from_iter((0..options.rows).map(|_| {
            match random.sample_percent(options.popular_percent) {
                true => Catalog::sample_popular_id(random, index.size),
                false => random.sample_below(index.size),
            }
        }));
        ids.sort_unstable();
        ids.dedup();
        let (size, change, ids) = (UpdateSize::Small, Change::Price, IdSet::List(ids));
        Update { number, index: index.index, size, change, ids, price_list: None }
    }
}

async fn send_task(
    target: &Target,
    catalog: Catalog,
    update: &Update,
    options: StockFeedOptions,
) -> Result<u64, String> {
    let body = Bytes::from(catalog.encode_update(update));
    let index_uid = Catalog::get_index_uid(update.index);
    let path = format!("/indexes/{index_uid}/documents?skipCreation=true");
    let send_to = async |node| {
        let mut request = target.build_request(node, Method::PUT, &path);
        if options.idempotency_keys {
            request = request.header("idempotency-key", format!("stock-{}", update.number));
        }
        let response = request.body(body.clone()).timeout(FAILURE_LATENCY).send().await?;
        let status = response.status();
        anyhow::Ok((status, serde_json::from_slice::<WriteResponse>(&response.bytes().await?)?))
    };
    let mut number = update.number;
    loop {
        match send_to(target.select_node(number)).await {
            Ok((_, WriteResponse { task_uid: Some(uid), .. })) => return Ok(uid),
            Ok((status, response))
                if status == StatusCode::TOO_MANY_REQUESTS || !options.idempotency_keys =>
            {
                return Err(response.code);
            }
            Err(_) if !options.idempotency_keys => return Err("no_response".into()),
            _ => sleep(RETRY_DELAY).await,
        }
        number += 1;
    }
}

/// Always has one search waiting on `node` for the next task. Never returns.
async fn follow_node(target: Target, node: usize, sightings: Arc<Sightings>) {
    let mut next_uid = 0;
    loop {
        let index_uid = Catalog::get_index_uid(0);
        let path = format!("/indexes/{index_uid}/search?limit=0&minTaskUid={next_uid}");
        let request = target.build_request(node, Method::GET, &path).timeout(FAILURE_LATENCY);
        let answer = fetch_json(request.header("lockstep-read", "local")).await;
        match answer.and_then(|it| it["lastAppliedTaskUid"].as_u64().context("it has no task")) {
            Ok(uid) => {
                sightings.lock().push((Instant::now(), uid));
                next_uid = uid + 1;
            }
            Err(_) => sleep(RETRY_DELAY / 10).await,
        }
    }
}

/// Returns `None` for a node that is down.
fn find_first_sighting(sightings: &Sightings, task_uid: u64) -> Option<Instant> {
    let sightings = sightings.lock();
    Some(sightings.get(sightings.partition_point(|(_, uid)| *uid < task_uid))?.0)
}
