//! The open-loop driver. Requests are sent on a Poisson schedule whether or not earlier ones have
//! been answered, and latency runs from the scheduled time.

mod reader;
mod searches;
mod stock_feed;
mod updates;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

pub use self::stock_feed::{StockFeedOptions, StockFeedReport};
use crate::audit::audit_answer;
use crate::model::Model;
use crate::report::{Latencies, Report};
use crate::target::{Engine, Target};
use crate::tenants::{create_shop_tokens, create_tenant_tokens};
use crate::workload::{Catalog, Mix, Random, Schema};

#[derive(Clone, Debug, clap::Args)]
pub struct DriverOptions {
    #[arg(long, value_enum, default_value = "all")]
    pub mix: Mix,
    #[arg(long, default_value_t = 400.0)]
    pub tasks_per_minute: f64,
    /// Size of each bulk task; 0 sends none. Each run alternates documents, then a price list.
    #[arg(long, default_value_t = 300)]
    pub bulk_megabytes: u64,
    /// Seconds between bulk tasks. The first starts a tenth into the interval or the run.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..))]
    pub bulk_interval: u64,
    /// Answers per run that are also checked against a scan of the whole index.
    #[arg(long, default_value_t = 24)]
    pub audits: u64,
    /// Threads that send and check searches [default: the available cores].
    #[arg(long)]
    pub threads: Option<std::num::NonZeroUsize>,
    /// Number of cooperating drivers. Each takes a disjoint set of indexes, with its share of the rates.
    #[arg(long, default_value_t = 1)]
    pub driver_count: usize,
    #[arg(long, default_value_t = 0)]
    pub driver_index: usize,
    /// Keeps the acknowledged updates, so that a later run can check the same cluster.
    #[arg(long)]
    pub model_file: Option<PathBuf>,
    /// Send only searches, at the whole rate, and read the updates of the one driver without this flag
    /// from the task list. Give each reader another number, and the same --bulk-megabytes.
    #[arg(long, conflicts_with_all = ["driver_count", "model_file", "price_list_count"])]
    pub reader: Option<std::num::NonZeroUsize>,
}

struct OwnedIndex {
    index: u64,
    size: u64,
    cumulative_weight: f64,
}

pub struct Driver {
    pub target: Target,
    options: DriverOptions,
    pub catalog: Catalog,
    model: RwLock<Model>,
    indexes: Vec<OwnedIndex>,
    /// The `index` of each of `indexes`.
    index_numbers: Vec<u64>,
    /// By the channel that each hides.
    tenant_tokens: Vec<String>,
    /// By price list.
    shop_tokens: Vec<String>,
    has_price_lists: AtomicBool,
    last_update_number: AtomicU64,
    /// The newest acknowledged small task; 0 before the first.
    recent_task_uid: AtomicU64,
    /// A reader's position in the task list.
    next_unread_task_uid: AtomicU64,
    /// Of all searches since the first call of `copy_search_latencies`.
    search_latencies: OnceLock<Mutex<Latencies>>,
}

/// One run's time span and shared results.
struct Run {
    driver: Arc<Driver>,
    /// Distinguishes the searches and schedules of successive runs.
    key: u64,
    start: Instant,
    duration: Duration,
    report: Mutex<Report>,
}

impl Run {
    /// Yields the send times of a Poisson process.
    fn generate_schedule(
        &self,
        stream: u64,
        rate_per_second: f64,
    ) -> impl Iterator<Item = Instant> {
        let mut random = Random::from_key(&[self.key, stream]);
        let mut offset = 0.0;
        std::iter::from_fn(move || {
            offset -= (1.0 - random.sample_fraction()).ln() / rate_per_second;
            (offset < self.duration.as_secs_f64())
                .then(|| self.start + Duration::from_secs_f64(offset))
        })
    }

    async fn monitor_nodes(self: Arc<Self>) {
        let target = &self.driver.target;
        if target.options.engine != Engine::Lockstep {
            return;
        }
        loop {
            let offset = self.start.elapsed().as_secs();
            let checks = (0..target.options.urls.len()).map(|node| {
                futures::future::join(
                    target.check_health(node),
                    target.fetch_applied_task_uid(node),
                )
            });
            let nodes = futures::future::join_all(checks).await;
            self.report.lock().seconds.entry(offset).or_default().nodes = nodes;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

impl Driver {
    pub async fn new(
        target: Target,
        catalog: Catalog,
        options: DriverOptions,
    ) -> Result<Arc<Self>> {
        let DriverOptions { driver_index, driver_count, .. } = options;
        ensure!(
            driver_index < driver_count && driver_count as u64 <= catalog.index_count,
            "expected --driver-index {driver_index} < --driver-count {driver_count} <= --indexes {}",
            catalog.index_count
        );
        let mut driver_weights = vec![0.0_f64; driver_count];
        let mut indexes = Vec::new();
        for index in 0..catalog.index_count {
            let owner = (0..driver_count)
                .min_by(|left, right| driver_weights[*left].total_cmp(&driver_weights[*right]))
                .unwrap_or(0);
            driver_weights[owner] += catalog.compute_index_weight(index);
            if owner == driver_index {
                indexes.push(OwnedIndex {
                    index,
                    size: catalog.compute_index_size(index),
                    cumulative_weight: driver_weights[owner],
                });
            }
        }
        let model = match &options.model_file {
            Some(path) => Model::load_file(catalog, path)?,
            None => Model::new(catalog),
        };
        let last_update_number = model.get_last_update_number().into();
        let tenant_tokens = match catalog.schema {
            Schema::Listings => create_tenant_tokens(&target).await?,
            _ => Vec::new(),
        };
        let shop_tokens = match catalog.price_list_count {
            0 => Vec::new(),
            list_count => create_shop_tokens(&target, list_count).await?,
        };
        let driver = Arc::new(Self {
            has_price_lists: (!shop_tokens.is_empty()).into(),
            shop_tokens,
            tenant_tokens,
            index_numbers: indexes.iter().map(|index| index.index).collect(),
            target,
            options,
            catalog,
            model: model.into(),
            indexes,
            last_update_number,
            recent_task_uid: 0.into(),
            next_unread_task_uid: 0.into(),
            search_latencies: OnceLock::new(),
        });
        if driver.options.reader.is_some() {
            reader::follow_tasks(&driver, Instant::now()).await?;
        }
        Ok(driver)
    }

    /// Returns the latencies of the searches since the first call, also during a run.
    pub fn copy_search_latencies(&self) -> Latencies {
        self.search_latencies.get_or_init(Mutex::default).lock().clone()
    }

    /// Decides whether searches apply the catalog's price lists. Their updates continue either way.
    pub fn enable_price_lists(&self, is_enabled: bool) {
        self.has_price_lists.store(is_enabled, Relaxed);
    }

    /// This driver's fraction of the total rates.
    fn get_share(&self) -> f64 {
        self.indexes.last().map_or(0.0, |index| index.cumulative_weight)
    }

    fn sample_index(&self, random: &mut Random) -> &OwnedIndex {
        let weight = random.sample_fraction() * self.get_share();
        &self.indexes[self.indexes.partition_point(|index| index.cumulative_weight < weight)]
    }

    fn allocate_update_number(&self) -> u64 {
        self.last_update_number.fetch_add(1, Relaxed) + 1
    }

    /// Sends searches only, to fill caches and open connections.
    pub async fn run_warmup(
        self: &Arc<Self>,
        searches_per_second: f64,
        duration: Duration,
    ) -> Result<Report> {
        self.execute_run(searches_per_second, duration, true).await
    }

    pub async fn run_workload(
        self: &Arc<Self>,
        searches_per_second: f64,
        duration: Duration,
    ) -> Result<Report> {
        self.execute_run(searches_per_second, duration, false).await
    }

    async fn execute_run(
        self: &Arc<Self>,
        searches_per_second: f64,
        duration: Duration,
        is_warmup: bool,
    ) -> Result<Report> {
        let reader = self.options.reader;
        let sends_updates = !is_warmup && reader.is_none();
        let first_bulk =
            if sends_updates { updates::encode_first_bulk_update(self).await? } else { None };
        let report = Report {
            start_unix_seconds: std::time::UNIX_EPOCH.elapsed()?.as_secs(),
            ..Report::default()
        };
        let run = Arc::new(Run {
            driver: self.clone(),
            key: Random::from_key(&[
                self.catalog.seed,
                reader.map_or(self.options.driver_index, usize::from) as u64,
                self.allocate_update_number(),
            ])
            .next_u64(),
            start: Instant::now() + Duration::from_millis(200),
            duration,
            report: report.into(),
        });
        let monitor = tokio::spawn(run.clone().monitor_nodes());
        let thread_count =
            self.options.threads.unwrap_or(std::thread::available_parallelism()?).get();
        let rate = searches_per_second * self.get_share();
        let audit_probability = if is_warmup || self.target.options.engine != Engine::Lockstep {
            0.0
        } else {
            self.options.audits as f64 / (rate * duration.as_secs_f64())
        };
        let threads: Vec<_> = (0..thread_count as u64)
            .map(|thread| {
                let run = run.clone();
                tokio::task::spawn_blocking(move || {
                    searches::send_searches(
                        run,
                        thread,
                        rate / thread_count as f64,
                        audit_probability,
                    )
                })
            })
            .collect();
        let update_result = match reader {
            Some(_) => reader::follow_tasks(self, run.start + duration).await,
            None if sends_updates => updates::send_updates(&run, first_bulk.as_ref()).await,
            None => Ok(()),
        };
        let thread_results = futures::future::try_join_all(threads).await?;
        if reader.is_some() {
            // The last answers may show tasks that were registered after the run's end.
            reader::follow_tasks(self, Instant::now()).await?;
        }
        monitor.abort();
        let model = self.model.read();
        if let Some(path) = &self.options.model_file {
            model.save_file(path)?;
        }
        update_result?;

        let mut report = std::mem::take(&mut *run.report.lock());
        for results in thread_results {
            let results = results?;
            report.merge_searches(results.report);
            for exchange in results.deferred {
                let result = exchange.check(&self.target, &model).and_then(|answer| {
                    if exchange.is_audited {
                        audit_answer(&model, &exchange.request, &answer)
                    } else {
                        Ok(())
                    }
                });
                report.audited_count += u64::from(exchange.is_audited);
                match result {
                    Ok(()) => report.correct_count += 1,
                    Err(error) => report.wrong_answers.push(format!(
                        "wrong answer to {} in index {}: {error:#}",
                        exchange.request.build_body(),
                        exchange.request.searches[0].index
                    )),
                }
            }
        }
        Ok(report)
    }
}
