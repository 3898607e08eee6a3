//! One thread's share of the search load.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::Run;
use crate::check::{Answer, check_answer};
use crate::model::Model;
use crate::report::{ALL_SEARCHES, FAILURE_LATENCY, Report};
use crate::target::{Engine, Target};
use crate::workload::{Random, Request};

const MAX_CONCURRENT_SEARCHES_PER_THREAD: usize = 128;
/// A search that gets no connection within this time counts as failed.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Exchange {
    pub request: Request,
    pub is_audited: bool,
    min_task_uid: Option<u64>,
    body: Bytes,
}

impl Exchange {
    pub fn check(&self, target: &Target, model: &Model) -> Result<Answer<'_>> {
        let answer = target.parse_answer(&self.body)?;
        check_answer(model, &self.request, self.min_task_uid, &answer)?;
        Ok(answer)
    }
}

#[derive(Default)]
pub(super) struct ThreadResults {
    pub report: Report,
    /// Answers to check after the run: the audit sample, and those that failed the first check,
    /// which may reflect a task whose acknowledgement had not yet reached the model.
    pub deferred: Vec<Exchange>,
}

struct SearchThread {
    run: Arc<Run>,
    target: Target,
    connections: Semaphore,
    audit_probability: f64,
    results: RefCell<ThreadResults>,
}

pub(super) fn send_searches(
    run: Arc<Run>,
    thread: u64,
    rate_per_second: f64,
    audit_probability: f64,
) -> Result<ThreadResults> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let state = Rc::new(SearchThread {
        run: run.clone(),
        target: run.driver.target.with_new_connections(),
        connections: Semaphore::new(MAX_CONCURRENT_SEARCHES_PER_THREAD),
        audit_probability,
        results: RefCell::default(),
    });
    let tasks = tokio::task::LocalSet::new();
    tasks.block_on(&runtime, async {
        let first_number = Random::from_key(&[run.key, thread, 0]).next_u64() >> 1;
        for (number, scheduled_time) in
            (first_number..).zip(run.generate_schedule(thread, rate_per_second))
        {
            if scheduled_time > Instant::now() {
                tokio::time::sleep_until(scheduled_time).await;
            }
            tokio::task::spawn_local(state.clone().execute_search(number, scheduled_time));
        }
    });
    runtime.block_on(tasks);
    Ok(state.results.take())
}

impl SearchThread {
    async fn execute_search(self: Rc<Self>, number: u64, scheduled_time: Instant) {
        let driver = &self.run.driver;
        let mut random = Random::from_key(&[number]);
        let index = driver.sample_index(&mut random);
        let mut request = driver.catalog.generate_request(
            driver.options.mix,
            (index.index, index.size),
            &driver.index_numbers,
            number,
        );
        let mut tenant_token = request
            .get_hidden_channel()
            .map(|channel| driver.tenant_tokens[channel as usize].as_str());
        if driver.has_price_lists.load(Relaxed) && index.index == 0 && tenant_token.is_none() {
            let list = random.sample_zipf(driver.catalog.price_list_count);
            request.searches.iter_mut().for_each(|search| search.price_list = Some(list));
            tenant_token = Some(&driver.shop_tokens[list as usize]);
        }
        let has_min_task =
            self.target.options.engine == Engine::Lockstep && random.sample_percent(10);
        let min_task_uid = has_min_task.then(|| driver.recent_task_uid.load(Relaxed));
        let response = async {
            let permit =
                tokio::time::timeout_at(scheduled_time + QUEUE_TIMEOUT, self.connections.acquire());
            let _permit = permit.await.context("every connection is in use")?;
            self.target.send_search(number, &request, min_task_uid, tenant_token).await
        }
        .await;
        let latency = if response.is_ok() { scheduled_time.elapsed() } else { FAILURE_LATENCY };
        driver.search_latencies.get().inspect(|latencies| latencies.lock().record(latency));

        let ThreadResults { report, deferred } = &mut *self.results.borrow_mut();
        for name in [ALL_SEARCHES, request.kind.into()] {
            report.searches.entry(name).or_default().record(latency);
        }
        let second = report.seconds.entry((scheduled_time - self.run.start).as_secs()).or_default();
        second.searches.record(latency);
        match response {
            Ok(body) => {
                let exchange = Exchange {
                    request,
                    is_audited: random.sample_fraction() < self.audit_probability,
                    min_task_uid,
                    body,
                };
                let is_stale = exchange
                    .check(&self.target, &driver.model.read())
                    .ok()
                    .map(|answer| answer.stale);
                second.stale_count += u64::from(is_stale == Some(true));
                if is_stale.is_some() && !exchange.is_audited {
                    report.correct_count += 1;
                } else {
                    // The copy releases the connection's larger read buffer.
                    deferred.push(Exchange {
                        body: Bytes::copy_from_slice(&exchange.body),
                        ..exchange
                    });
                }
            }
            Err(error) => {
                second.failed_count += 1;
                report
                    .first_failure
                    .get_or_insert_with(|| format!("first failed search: {error:#}"));
            }
        }
    }
}
