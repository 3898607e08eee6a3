//! Commands that call a running cluster over HTTP.

pub mod backup;
pub mod cluster;
pub mod import;
mod later_tasks;
pub mod restore_index;
mod restore_requests;
pub mod secret;
pub mod signal;
mod status;
pub mod tasks;

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use indicatif::{ProgressBar, ProgressStyle};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde_json::Value;

use crate::secret::MasterKeyOptions;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PROBE_TIMEOUT_FACTOR: u32 = 16;

#[derive(clap::Args)]
pub struct ConnectionOptions {
    /// Node URLs, separated by commas. The next is tried when one is unreachable or not fresh.
    #[arg(long = "url", value_delimiter = ',', default_value = "http://127.0.0.1:7700")]
    urls: Vec<reqwest::Url>,
    #[command(flatten)]
    master_key: MasterKeyOptions,
}

/// An error response of the cluster.
#[derive(Debug, thiserror::Error)]
#[error("{message} ({status})")]
pub struct ResponseError {
    pub status: StatusCode,
    message: String,
}

pub fn create_progress_bar(total_bytes: u64) -> Result<ProgressBar> {
    let template = "{bar:40} {decimal_bytes}/{decimal_total_bytes} {decimal_bytes_per_sec} {msg}";
    Ok(ProgressBar::new(total_bytes).with_style(ProgressStyle::with_template(template)?))
}

/// The result of a node's health check, ordered from the best node for a request to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ProbeResult {
    Fresh,
    NotFresh,
    /// A request would fail at once.
    ConnectionError,
    /// A request could last for its whole timeout.
    Timeout,
}

pub struct Client {
    http: reqwest::Client,
    urls: Vec<reqwest::Url>,
    /// The node for the next request, modulo the number of `urls`. It only increases, so concurrent
    /// failures of one node skip no other.
    url_index: AtomicUsize,
    /// Doubles after each round of probes with a timeout and no response, so that a slow node is found.
    probe_timeout_factor: AtomicU32,
    key: Option<String>,
    requires_fresh_reads: bool,
}

/// Returns a client that begins with the first node that responds.
async fn connect_to_node(connection: ConnectionOptions) -> Result<Client> {
    let client = Client::new(connection)?;
    client.select_responsive_url(0).await;
    Ok(client)
}

impl Client {
    pub fn new(options: ConnectionOptions) -> Result<Self> {
        Self::with_key(options.urls, options.master_key.load_key()?)
    }

    pub fn with_key(urls: Vec<reqwest::Url>, key: Option<String>) -> Result<Self> {
        let http = reqwest::Client::builder()
            .http1_only()
            .connect_timeout(Duration::from_secs(3))
            .build()?;
        Ok(Self {
            http,
            urls,
            url_index: AtomicUsize::new(0),
            probe_timeout_factor: AtomicU32::new(1),
            key,
            requires_fresh_reads: false,
        })
    }

    /// Makes a node answer 503 instead of a stale read.
    pub fn require_fresh_reads(self) -> Self {
        Self { requires_fresh_reads: true, ..self }
    }

    pub fn get_url_index(&self) -> usize {
        self.url_index.load(Ordering::Relaxed)
    }

    /// Directs later requests to the first node from `first_index` on that is fresh, or else to the
    /// first that responds. A paused or removed node would hold a request for its whole timeout.
    /// Returns whether it has found a fresh node among several.
    pub async fn select_responsive_url(&self, first_index: usize) -> bool {
        let (result, index) = self.find_best_url(first_index..first_index + self.urls.len()).await;
        self.url_index.fetch_max(index, Ordering::Relaxed);
        result == ProbeResult::Fresh
    }

    /// Directs later requests to another node than the one at `failed_index`, even if only that one is
    /// fresh. It remains a candidate only if no other node responds.
    pub async fn skip_failed_url(&self, failed_index: usize) {
        let (retry_index, started_at) = (failed_index + self.urls.len(), Instant::now());
        let factor = self.probe_timeout_factor.load(Ordering::Relaxed);
        let mut best = self.find_best_url(failed_index + 1..retry_index).await;
        if best.0 > ProbeResult::NotFresh {
            best = best.min(self.find_best_url(retry_index..retry_index + 1).await);
        }
        let next_factor = match best.0 {
            ProbeResult::Fresh | ProbeResult::NotFresh => 1,
            _ if started_at.elapsed() < PROBE_TIMEOUT * factor => factor,
            _ => MAX_PROBE_TIMEOUT_FACTOR.min(factor * 2),
        };
        self.probe_timeout_factor.store(next_factor, Ordering::Relaxed);
        self.url_index.fetch_max(best.1, Ordering::Relaxed);
    }

    /// Returns the best result, and the first of `indexes` that has it. A single URL is not probed.
    async fn find_best_url(&self, indexes: std::ops::Range<usize>) -> (ProbeResult, usize) {
        let mut best = (ProbeResult::Timeout, indexes.start);
        let indexes = indexes.filter(|_| self.urls.len() > 1);
        let mut probes = FuturesOrdered::from_iter(
            indexes.map(|index| async move { (self.probe_node(index).await, index) }),
        );
        while best.0 != ProbeResult::Fresh
            && let Some(candidate) = probes.next().await
        {
            best = best.min(candidate);
        }
        best
    }

    async fn probe_node(&self, index: usize) -> ProbeResult {
        let probe = self.build_request(index, Method::GET, "/health/fresh");
        let timeout = PROBE_TIMEOUT * self.probe_timeout_factor.load(Ordering::Relaxed);
        match probe.timeout(timeout).send().await {
            Ok(response) if response.status().is_success() => ProbeResult::Fresh,
            Ok(_) => ProbeResult::NotFresh,
            Err(error) if error.is_timeout() => ProbeResult::Timeout,
            Err(_) => ProbeResult::ConnectionError,
        }
    }

    /// Successive values of `attempt` select successive nodes.
    pub fn build_request(&self, attempt: usize, method: Method, path: &str) -> RequestBuilder {
        let base_url = self.urls[attempt % self.urls.len()].as_str().trim_end_matches('/');
        let mut request = self.http.request(method, format!("{base_url}{path}"));
        if self.requires_fresh_reads {
            request = request.header("Lockstep-Read", "fresh");
        }
        match &self.key {
            Some(key) => request.bearer_auth(key),
            None => request,
        }
    }

    /// Fails with a [`ResponseError`] unless the status is a success.
    pub async fn send_request(request: RequestBuilder) -> Result<Response> {
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let path = response.url().path().to_owned();
        let body = response.text().await?;
        let message = serde_json::from_str::<Value>(&body)
            .ok()
            .and_then(|error| error["message"].as_str().map(Into::into));
        let message = message.unwrap_or_else(|| match status {
            _ if !body.is_empty() => body,
            StatusCode::NOT_FOUND => format!(
                "the server has no route {path}; check --url, and that no node runs an older release \
                 than this command"
            ),
            _ => format!("the request to {path} failed"),
        });
        Err(ResponseError { status, message }.into())
    }

    /// Calls the first node that accepts a connection, and a fresh one if that node answers 503 and
    /// has lost its lease. An empty response becomes `null`.
    pub async fn call_route(
        &self,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<Value> {
        let mut index = self.get_url_index();
        let end_index = index + self.urls.len();
        let response = loop {
            let mut request = self.build_request(index, method.clone(), path);
            if let Some(body) = &body {
                request = request.json(body);
            }
            let error = match Self::send_request(request).await {
                Ok(response) => break response,
                Err(error) => error,
            };
            let status = error.downcast_ref::<ResponseError>().map(|error| error.status);
            index = if error.downcast_ref().is_some_and(reqwest::Error::is_connect) {
                index + 1
            } else if status == Some(StatusCode::SERVICE_UNAVAILABLE)
                // A node stays fresh for one lease period after its removal.
                && self.select_responsive_url(index).await
                && self.get_url_index() > index
            {
                self.get_url_index()
            } else {
                end_index
            };
            if index >= end_index {
                return Err(error);
            }
        };
        if response.status() == StatusCode::NO_CONTENT {
            return Ok(Value::Null);
        }
        response
            .json()
            .await
            .with_context(|| format!("the response to {method} {path} is not JSON"))
    }
}
