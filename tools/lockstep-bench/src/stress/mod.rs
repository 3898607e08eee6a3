//! Sends valid but extreme documents, settings, filters and searches beside the ordinary workload.
//! Each must succeed or be refused with a client error, and the ordinary answers must stay right.

mod probe;
mod requests;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use reqwest::{Method, StatusCode};
use serde_json::Value;

pub use self::probe::PriceChanges;
use self::probe::probe_price_changes;
use self::requests::{ExtremeRequest, Generator};
use crate::driver::Driver;
use crate::report::Report;
use crate::target::{Target, fetch_json};
use crate::workload::Random;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const MIN_LOGGED_DURATION: Duration = Duration::from_secs(2);
/// The outcome of a request that got neither an answer nor a refusal.
const FAILURE: &str = "FAILED";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
pub struct StressOptions {
    /// Ordinary searches per second.
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    #[arg(long, default_value_t = 3600)]
    pub seconds: u64,
    /// The size of the largest extreme upload.
    #[arg(long, default_value_t = 250_000_000)]
    pub max_upload_bytes: u64,
}

/// The count and the longest duration of the extreme requests, by shape and outcome.
#[derive(Default)]
pub struct Outcomes(pub BTreeMap<(&'static str, String), (u64, Duration)>);

impl Outcomes {
    /// Counts the requests that got neither an answer nor a refusal.
    pub fn count_failures(&self) -> u64 {
        let failures = self.0.iter().filter(|((_, outcome), _)| outcome == FAILURE);
        failures.map(|(_, (count, _))| count).sum()
    }
}

impl fmt::Display for Outcomes {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|((shape, outcome), (count, longest))| {
            writeln!(output, "{shape:<28}{outcome:<36}{count:>7}, longest {longest:.1?}")
        })
    }
}

/// Runs one writer and one reader of extreme requests, each without pauses.
pub async fn run_stress(
    driver: &Arc<Driver>,
    seed: u64,
    options: &StressOptions,
) -> Result<(Outcomes, PriceChanges, Report)> {
    let duration = Duration::from_secs(options.seconds);
    let send_requests = |stream, generate| {
        let random = Random::from_key(&[seed, stream]);
        let generator = Generator { random, max_upload_bytes: options.max_upload_bytes };
        send_extreme_requests(&driver.target, generator, generate, duration)
    };
    let (mut writes, reads, price_changes, report) = tokio::try_join!(
        send_requests(0, Generator::generate_write),
        send_requests(1, Generator::generate_read),
        probe_price_changes(driver, duration),
        driver.run_workload(options.rate.into(), duration),
    )?;
    writes.0.extend(reads.0);
    Ok((writes, price_changes, report))
}

fn print_event(event: fmt::Arguments) {
    let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    println!("{:.1}: {event}", time.as_secs_f64());
}

async fn send_extreme_requests(
    target: &Target,
    mut generator: Generator,
    generate: fn(&mut Generator) -> ExtremeRequest,
    duration: Duration,
) -> Result<Outcomes> {
    let (deadline, mut outcomes) = (Instant::now() + duration, Outcomes::default());
    for number in (0..).take_while(|_| Instant::now() < deadline) {
        let request;
        (request, generator) =
            tokio::task::spawn_blocking(move || (generate(&mut generator), generator)).await?;
        let (shape, start_time) = (request.shape, Instant::now());
        let description =
            format!("{number} ({shape}, {} bytes) to {}", request.body.len(), request.path);
        let result = send_request(target, number % target.options.urls.len(), request).await;
        let outcome = result.unwrap_or_else(|error| {
            print_event(format_args!("request {description} failed: {error:#}"));
            FAILURE.into()
        });
        let elapsed = start_time.elapsed();
        if elapsed > MIN_LOGGED_DURATION {
            print_event(format_args!("request {description} took {elapsed:.1?}: {outcome}"));
        }
        let (count, longest) = outcomes.0.entry((shape, outcome)).or_default();
        (*count, *longest) = (*count + 1, elapsed.max(*longest));
    }
    Ok(outcomes)
}

/// Returns `ok`, or the code of a refusal or of a failed task.
async fn send_request(target: &Target, node: usize, request: ExtremeRequest) -> Result<String> {
    let builder =
        target.build_request(node, request.method, &request.path).timeout(REQUEST_TIMEOUT);
    let mut response = builder.body(request.body).send().await?;
    let status = response.status();
    if status == StatusCode::OK {
        // Joining hundreds of megabytes would block the thread that times the price changes.
        while response.chunk().await?.is_some() {}
        return Ok("ok".into());
    }
    let mut reply: Value = serde_json::from_slice(&response.bytes().await?)?;
    if status == StatusCode::ACCEPTED {
        let (path, deadline) =
            (format!("/tasks/{}", reply["taskUid"]), Instant::now() + REQUEST_TIMEOUT);
        while reply["finishedAt"].is_null() {
            anyhow::ensure!(Instant::now() < deadline, "{path} did not finish");
            tokio::time::sleep(POLL_INTERVAL).await;
            reply = fetch_json(target.build_request(node, Method::GET, &path)).await?;
        }
        reply = reply["error"].take();
    } else if !status.is_client_error() {
        bail!("{status}: {reply}");
    }
    Ok(reply["code"].as_str().unwrap_or("ok").into())
}
