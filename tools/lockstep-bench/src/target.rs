//! The HTTP client of the system under test, with health checks and failover.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use reqwest::{Body, Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};

use crate::check::Answer;
use crate::event_log::{append_event, convert_to_unix_seconds};
use crate::opensearch;
use crate::workload::{Catalog, Change, IdSet, PRICE_INDEX_UID, Random, Request, Update};

const SEARCH_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1500);
const HEALTH_TIMEOUT: Duration = Duration::from_millis(500);
/// Each check implies the previous one.
const HEALTH_PATHS: [&str; 2] = ["/health", "/health/fresh"];
const FRESH_LEVEL: u8 = HEALTH_PATHS.len() as u8;
const WRITE_TIMEOUT: Duration = Duration::from_secs(900);
const TASK_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const UPLOAD_CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Engine {
    #[default]
    Lockstep,
    Meilisearch,
    Opensearch,
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TargetOptions {
    /// Base URLs of the nodes, separated by commas.
    #[arg(long, value_delimiter = ',', default_value = "http://127.0.0.1:7700")]
    pub urls: Vec<String>,
    #[arg(long, env = "LOCKSTEP_MASTER_KEY", hide_env_values = true)]
    pub master_key: Option<String>,
    #[arg(long, value_enum, default_value = "lockstep")]
    pub engine: Engine,
    /// Send each search to the node with the fewest open searches. Use it for hosts of unequal
    /// speed, where the slowest saturates first; the default, round robin, does not hide a slow
    /// node (journal/full-scale.md).
    #[arg(long)]
    pub least_requests: bool,
    /// Append each task's times of upload, acknowledgement and visibility to this file, as JSON lines.
    #[arg(long)]
    pub event_log: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Target {
    pub options: Arc<TargetOptions>,
    /// For each node, how many of `HEALTH_PATHS` it passes.
    health_levels: Arc<[AtomicU8]>,
    open_search_counts: Arc<[AtomicU32]>,
    client: reqwest::Client,
}

/// An acknowledged update.
pub struct Receipt {
    pub task_uid: u64,
    /// When the HTTP client took the last chunk of the body that was acknowledged.
    pub upload_end_time: Instant,
}

#[derive(Debug)]
struct StatusError(StatusCode, Bytes);

impl std::fmt::Display for StatusError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.0, String::from_utf8_lossy(&self.1))
    }
}

/// Whether a repetition of the request would fail too, on any node. The model follows the order of
/// the tasks, so an overtaken write may be repeated.
fn is_permanent_error(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|StatusError(status, _)| {
        status.is_client_error()
            && !matches!(*status, StatusCode::TOO_MANY_REQUESTS | StatusCode::CONFLICT)
    })
}

/// Returns the body of a successful response.
pub async fn send_request(request: RequestBuilder) -> Result<Bytes> {
    let response = request.send().await?;
    let status = response.status();
    let body = response.bytes().await?;
    ensure!(status.is_success(), StatusError(status, body));
    Ok(body)
}

pub async fn fetch_json(request: RequestBuilder) -> Result<Value> {
    Ok(serde_json::from_slice(&send_request(request).await?)?)
}

/// Returns `bytes` as a body that stores the current time in `chunk_time` whenever a chunk is read.
fn build_timed_body(bytes: Bytes, chunk_time: Arc<Mutex<Instant>>) -> Body {
    let offsets = (0..bytes.len()).step_by(UPLOAD_CHUNK_BYTES);
    Body::wrap_stream(futures::stream::iter(offsets).map(move |offset| {
        *chunk_time.lock() = Instant::now();
        anyhow::Ok(bytes.slice(offset..bytes.len().min(offset + UPLOAD_CHUNK_BYTES)))
    }))
}

fn build_client() -> reqwest::Client {
    reqwest::Client::builder()
        .no_proxy()
        .connect_timeout(Duration::from_secs(1))
        .build()
        .expect("the client options are valid")
}

impl Target {
    pub fn new(options: TargetOptions) -> Self {
        let health_levels = options.urls.iter().map(|_| AtomicU8::new(FRESH_LEVEL)).collect();
        let open_search_counts = options.urls.iter().map(|_| AtomicU32::new(0)).collect();
        Self {
            options: Arc::new(options),
            health_levels,
            open_search_counts,
            client: build_client(),
        }
    }

    /// Shares the health state but not the connections, for use on another thread.
    pub fn with_new_connections(&self) -> Self {
        Self { client: build_client(), ..self.clone() }
    }

    pub fn build_request(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        self.build_request_with_key(node, method, path, None)
    }

    /// `key` replaces the master key.
    fn build_request_with_key(
        &self,
        node: usize,
        method: Method,
        path: &str,
        key: Option<&str>,
    ) -> RequestBuilder {
        let request = self
            .client
            .request(method, format!("{}{path}", self.options.urls[node]))
            .header("content-type", "application/json");
        match key.or(self.options.master_key.as_deref()) {
            Some(key) => request.bearer_auth(key),
            None => request,
        }
    }

    /// Whether a load balancer would use `node`: no other node passes more health checks.
    fn is_healthy(&self, node: usize) -> bool {
        let level = self.health_levels[node].load(Relaxed);
        level == FRESH_LEVEL || self.health_levels.iter().all(|other| other.load(Relaxed) <= level)
    }

    /// Distributes consecutive numbers over the healthy nodes.
    pub fn select_node(&self, number: u64) -> usize {
        let mut healthy_nodes = (0..self.health_levels.len()).filter(|node| self.is_healthy(*node));
        let healthy_count = healthy_nodes.clone().count().max(1);
        healthy_nodes.nth(number as usize % healthy_count).unwrap_or(0)
    }

    /// Checks a Lockstep node as a load balancer does, and returns whether it is fresh.
    pub async fn check_health(&self, node: usize) -> bool {
        let mut level = FRESH_LEVEL;
        for path in HEALTH_PATHS.iter().rev() {
            let request = self.build_request(node, Method::GET, path).timeout(HEALTH_TIMEOUT);
            if send_request(request).await.is_ok() {
                break;
            }
            level -= 1;
        }
        self.health_levels[node].store(level, Relaxed);
        level == FRESH_LEVEL
    }

    pub async fn fetch_applied_task_uid(&self, node: usize) -> Option<u64> {
        let request =
            self.build_request(node, Method::GET, "/cluster/digest").timeout(HEALTH_TIMEOUT);
        fetch_json(request).await.ok()?["lastAppliedTaskUid"].as_u64()
    }

    /// Retries on the next healthy node: once after a refusal, and after every transport error.
    pub async fn send_search(
        &self,
        number: u64,
        request: &Request,
        min_task_uid: Option<u64>,
        tenant_token: Option<&str>,
    ) -> Result<Bytes> {
        let index_uid = Catalog::get_index_uid(request.searches[0].index);
        let (path, mut body) = match self.options.engine {
            Engine::Opensearch => {
                (format!("/{index_uid}/_search"), opensearch::build_search_request(request))
            }
            _ if request.is_multi_search() => ("/multi-search".to_owned(), request.build_body()),
            _ => (format!("/indexes/{index_uid}/search"), request.build_body()),
        };
        if let Some(uid) = min_task_uid {
            body["minTaskUid"] = uid.into();
        }
        let body = Bytes::from(serde_json::to_vec(&body)?);
        let send_to = async |node: usize| {
            self.open_search_counts[node].fetch_add(1, Relaxed);
            let result = send_request(
                self.build_request_with_key(node, Method::POST, &path, tenant_token)
                    .body(body.clone())
                    .timeout(SEARCH_ATTEMPT_TIMEOUT),
            )
            .await;
            self.open_search_counts[node].fetch_sub(1, Relaxed);
            result
        };
        let candidate_count =
            if self.options.least_requests { self.health_levels.len() } else { 1 };
        let candidates = (number..).take(candidate_count).map(|number| self.select_node(number));
        let node =
            candidates.min_by_key(|node| self.open_search_counts[*node].load(Relaxed)).unwrap_or(0);
        let mut result = send_to(node).await;
        let node_count = self.health_levels.len();
        let other_nodes = (1..node_count).map(|step| (node + step) % node_count);
        for (retry_count, other) in other_nodes.filter(|other| self.is_healthy(*other)).enumerate()
        {
            match &result {
                Err(error) if retry_count == 0 || error.is::<reqwest::Error>() => {
                    result = send_to(other).await
                }
                _ => break,
            }
        }
        result
    }

    pub fn parse_answer<'a>(&self, body: &'a [u8]) -> Result<Answer<'a>> {
        if self.options.engine == Engine::Opensearch {
            return opensearch::parse_answer(body);
        }
        let answer: Answer = serde_json::from_str(std::str::from_utf8(body)?)?;
        ensure!(
            self.options.engine != Engine::Lockstep || answer.last_applied_task_uid.is_some(),
            "the answer has no lastAppliedTaskUid"
        );
        Ok(answer)
    }

    /// Generates the request bodies of `update` on a blocking thread.
    pub async fn encode_update(&self, catalog: Catalog, update: &Update) -> Result<Vec<Bytes>> {
        let (engine, update) = (self.options.engine, update.clone());
        let bodies = tokio::task::spawn_blocking(move || match engine {
            Engine::Opensearch => opensearch::encode_update(&catalog, &update),
            _ => vec![catalog.encode_update(&update)],
        });
        Ok(bodies.await?.into_iter().map(Bytes::from).collect())
    }

    /// Sends an update until it is acknowledged. OpenSearch has no tasks and indexes during the
    /// upload: its receipt has the update's number and the upload's start, once the update is visible.
    pub async fn send_update(&self, update: &Update, bodies: Vec<Bytes>) -> Result<Receipt> {
        let index_uid = Catalog::get_index_uid(update.index);
        if self.options.engine == Engine::Opensearch {
            let upload_end_time = Instant::now();
            let path = format!("/{index_uid}/_bulk?refresh=wait_for&filter_path=errors");
            let requests: Vec<_> = bodies
                .into_iter()
                .map(|body| send_request(self.build_request(0, Method::POST, &path).body(body)))
                .collect();
            futures::stream::iter(requests).buffer_unordered(8).try_collect::<Vec<_>>().await?;
            return Ok(Receipt { task_uid: update.number, upload_end_time });
        }
        if let Some(list) = update.price_list {
            let mut path = format!("/indexes/{PRICE_INDEX_UID}/documents?primaryKey=id");
            if matches!(update.ids, IdSet::Range { .. }) {
                path += &format!("&deleteMissing=true&filter=list%3D{list}");
            }
            let key = format!("list-{list}-{}", update.number);
            return self
                .submit_task(update.number, Method::POST, &path, &key, bodies[0].clone())
                .await;
        }
        let (method, suffix) = match update.change {
            Change::Write => (Method::POST, "?primaryKey=id"),
            Change::Price => (Method::PUT, "?skipCreation=true"),
            Change::Delete => (Method::POST, "/delete-batch"),
        };
        let mut path = format!("/indexes/{index_uid}/documents{suffix}");
        if self.options.engine == Engine::Lockstep && update.number > 0 {
            let separator = if path.contains('?') { '&' } else { '?' };
            path += &format!("{separator}customMetadata={}", update.format_label());
        }
        let first_id = update.ids.iter().next().unwrap_or(0);
        let key = format!("{index_uid}-{}-{first_id}", update.number);
        let selector = match update.number {
            // The tasks of a load share one number, and are spread over the nodes too.
            0 => Random::from_key(&[update.index, first_id]).sample_below(1 << 32),
            number => number,
        };
        self.submit_task(selector, method, &path, &key, bodies[0].clone()).await
    }

    /// Retries on successive nodes with one idempotency key.
    pub async fn submit_task(
        &self,
        mut number: u64,
        method: Method,
        path: &str,
        key: &str,
        body: Bytes,
    ) -> Result<Receipt> {
        let (start_time, mut errors) = (Instant::now(), Vec::new());
        let deadline = start_time + WRITE_TIMEOUT;
        let attempt_timeout = Duration::from_secs(10 + body.len() as u64 / 1_000_000);
        loop {
            let chunk_time = Arc::new(Mutex::new(Instant::now()));
            let node = self.select_node(number);
            let request = self
                .build_request(node, method.clone(), path)
                .header("idempotency-key", key)
                .header("content-length", body.len())
                .timeout(attempt_timeout)
                .body(build_timed_body(body.clone(), chunk_time.clone()));
            match fetch_json(request).await {
                Ok(summary) => {
                    let task_uid =
                        summary["taskUid"].as_u64().context("the response has no taskUid")?;
                    let upload_end_time = *chunk_time.lock();
                    append_event(self.options.event_log.as_deref(), || {
                        json!({
                            "task": task_uid, "bytes": body.len(), "node": node, "errors": errors,
                            "sent": convert_to_unix_seconds(start_time),
                            "uploaded": convert_to_unix_seconds(upload_end_time),
                            "acknowledged": convert_to_unix_seconds(Instant::now()),
                        })
                    })?;
                    return Ok(Receipt { task_uid, upload_end_time });
                }
                Err(error) => {
                    if is_permanent_error(&error) || Instant::now() > deadline {
                        return Err(error.context(format!("{method} {path} failed")));
                    }
                    errors.push(format!("{error:#}"));
                }
            }
            number += 1;
            tokio::time::sleep(attempt_timeout / 200).await;
        }
    }

    /// Waits until searches on every healthy node reflect the task.
    pub async fn wait_until_visible(&self, index: u64, task_uid: u64) -> Result<()> {
        match self.options.engine {
            Engine::Opensearch => Ok(()),
            Engine::Meilisearch => self.wait_for_success(task_uid).await,
            Engine::Lockstep => {
                let path = &format!(
                    "/indexes/{}/search?limit=0&minTaskUid={task_uid}",
                    Catalog::get_index_uid(index)
                );
                let waits = (0..self.health_levels.len()).map(|node| async move {
                    let build_probe = || {
                        self.build_request(node, Method::GET, path)
                            .header("lockstep-read", "local")
                            .timeout(SEARCH_ATTEMPT_TIMEOUT)
                    };
                    while self.is_healthy(node) && send_request(build_probe()).await.is_err() {
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                    self.is_healthy(node).then(|| convert_to_unix_seconds(Instant::now()))
                });
                let times = tokio::time::timeout(WRITE_TIMEOUT, futures::future::join_all(waits))
                    .await
                    .with_context(|| format!("task {task_uid} did not become visible"))?;
                let build_event = || json!({"task": task_uid, "visible": times});
                append_event(self.options.event_log.as_deref(), build_event)
            }
        }
    }

    /// Asks the next node after a transient error, such as the 503 during an election.
    pub async fn wait_for_success(&self, task_uid: u64) -> Result<()> {
        let (start, path, mut number) = (Instant::now(), format!("/tasks/{task_uid}"), task_uid);
        while start.elapsed() < WRITE_TIMEOUT {
            let request = self.build_request(self.select_node(number), Method::GET, &path);
            match fetch_json(request.timeout(TASK_ATTEMPT_TIMEOUT)).await {
                Ok(task) => match task["status"].as_str() {
                    Some("succeeded") => return Ok(()),
                    Some("enqueued" | "processing") => {}
                    _ => bail!("task {task_uid} did not succeed: {task}"),
                },
                Err(error) if is_permanent_error(&error) => return Err(error),
                Err(_) => number += 1,
            }
            tokio::time::sleep(Duration::from_millis(10) + start.elapsed() / 50).await;
        }
        bail!("task {task_uid} did not finish within {WRITE_TIMEOUT:?}")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// Answers one request with each of `statuses`, and a succeeded task as the body.
    fn start_server(statuses: &'static [u16]) -> Target {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        std::thread::spawn(move || {
            for status in statuses {
                let (mut stream, _) = listener.accept().unwrap();
                BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                let body = json!({ "status": "succeeded" });
                write!(stream, "HTTP/1.1 {status} Any\r\nconnection: close\r\n\r\n{body}").unwrap();
            }
        });
        Target::new(TargetOptions { urls, ..Default::default() })
    }

    #[tokio::test]
    async fn waiting_for_a_task_retries_only_transient_errors() {
        start_server(&[503, 429, 409, 200]).wait_for_success(1).await.unwrap();
        start_server(&[404, 200]).wait_for_success(1).await.unwrap_err();
    }
}
