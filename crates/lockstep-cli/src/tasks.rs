//! Submits a write with retries under one idempotency key, and waits for its task.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use indicatif::ProgressBar;
use reqwest::{Body, Method, RequestBuilder, StatusCode, header};
use serde_json::Value;

use super::{Client, ResponseError, create_progress_bar};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// An upload's timeout allows for this transfer rate.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 250_000;
const UPLOAD_CHUNK_BYTES: usize = 1 << 20;
const MAX_OVERTAKEN_RETRY_COUNT: usize = 10;
const OVERTAKEN_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub struct TaskRequest {
    pub method: Method,
    pub path: String,
    pub parameters: Vec<(&'static str, String)>,
    pub content_type: String,
    pub body: Bytes,
    pub idempotency_key: String,
}

impl TaskRequest {
    /// Has a random idempotency key.
    pub fn new(method: Method, path: String, content_type: String, body: Bytes) -> Self {
        let idempotency_key = format!("import-{:032x}", rand::random::<u128>());
        Self { method, path, parameters: Vec::new(), content_type, body, idempotency_key }
    }

    pub fn from_json(method: Method, path: String, body: &Value) -> Self {
        Self::new(method, path, "application/json".into(), body.to_string().into())
    }
}

/// The context of a failure after which the write may still be registered.
#[derive(Debug, thiserror::Error)]
#[error("the write was not acknowledged")]
pub struct UnacknowledgedWrite;

pub struct TaskSubmitter<'a> {
    client: &'a Client,
    retry_timeout: Duration,
}

impl<'a> TaskSubmitter<'a> {
    pub fn new(client: &'a Client, retry_timeout: Duration) -> Self {
        Self { client, retry_timeout }
    }

    /// Returns the task once it has succeeded.
    pub async fn run_task(&self, request: &TaskRequest) -> Result<Value> {
        let progress = create_progress_bar(request.body.len() as u64)?;
        let task_uid = self.submit_task(request, &progress).await?;
        progress.set_message(format!("saved as task {task_uid}, indexing"));
        self.wait_for_task(task_uid).await.inspect(|_| progress.finish_and_clear())
    }

    /// Returns the task's uid once it is saved.
    pub async fn submit_task(&self, request: &TaskRequest, progress: &ProgressBar) -> Result<u64> {
        let upload = self.retry_request(|attempt| self.build_upload(attempt, request, progress));
        let summary: Value = match upload.await {
            Err(error) if !is_rejection(&error) => Err(error.context(UnacknowledgedWrite)),
            result => Ok(serde_json::from_slice(&result?)?),
        }?;
        summary["taskUid"].as_u64().context("the response has no `taskUid`")
    }

    /// Returns the task once it has finished, whatever its status.
    pub async fn wait_until_finished(&self, task_uid: u64) -> Result<Value> {
        let (path, start_time) = (format!("/tasks/{task_uid}"), Instant::now());
        loop {
            let task = self.fetch_json(Method::GET, &path, None).await.with_context(|| {
                format!("task {task_uid} is saved, but its status could not be read")
            })?;
            if !task["finishedAt"].is_null() {
                return Ok(task);
            }
            tokio::time::sleep(start_time.elapsed().min(MAX_POLL_INTERVAL)).await;
        }
    }

    /// Returns the task once it has succeeded.
    pub async fn wait_for_task(&self, task_uid: u64) -> Result<Value> {
        let task = self.wait_until_finished(task_uid).await?;
        ensure!(
            task["status"] == "succeeded",
            "task {task_uid} changed nothing: {}",
            task["error"]["message"].as_str().unwrap_or("it was canceled")
        );
        Ok(task)
    }

    /// Sends a request that is safe to repeat.
    pub async fn fetch_json(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Value> {
        Ok(serde_json::from_slice(&self.fetch_bytes(method, path, body).await?)?)
    }

    /// Like `fetch_json`, without parsing the response.
    pub async fn fetch_bytes(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Bytes> {
        let response = self.retry_request(|attempt| {
            let request = self.client.build_request(attempt, method.clone(), path);
            body.into_iter().fold(request.timeout(RESPONSE_TIMEOUT), RequestBuilder::json)
        });
        response.await
    }

    fn build_upload(
        &self,
        attempt: usize,
        request: &TaskRequest,
        progress: &ProgressBar,
    ) -> RequestBuilder {
        let (body, progress) = (request.body.clone(), progress.clone());
        let offsets = futures::stream::iter((0..body.len()).step_by(UPLOAD_CHUNK_BYTES));
        let upload_seconds = body.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND;
        self.client
            .build_request(attempt, request.method.clone(), &request.path)
            .query(&request.parameters)
            .header(header::CONTENT_TYPE, &request.content_type)
            .header(header::CONTENT_LENGTH, body.len())
            .header("idempotency-key", &request.idempotency_key)
            .timeout(RESPONSE_TIMEOUT + Duration::from_secs(upload_seconds))
            .body(Body::wrap_stream(offsets.map(move |offset| {
                let end = body.len().min(offset + UPLOAD_CHUNK_BYTES);
                progress.set_position(end as u64);
                anyhow::Ok(body.slice(offset..end))
            })))
    }

    /// Repeats a request on successive nodes until it succeeds, is rejected as invalid, or times out.
    async fn retry_request(
        &self,
        build_request: impl Fn(usize) -> RequestBuilder,
    ) -> Result<Bytes> {
        let mut first_failure = None;
        loop {
            let attempt = self.client.get_url_index();
            let response = async {
                anyhow::Ok(Client::send_request(build_request(attempt)).await?.bytes().await?)
            };
            let error = match response.await {
                Ok(body) => return Ok(body),
                Err(error) => error,
            };
            if is_rejection(&error)
                || first_failure.get_or_insert_with(Instant::now).elapsed() >= self.retry_timeout
            {
                return Err(error);
            }
            eprintln!("Retrying: {error:#}");
            tokio::time::sleep(RETRY_INTERVAL).await;
            self.client.skip_failed_url(attempt).await;
        }
    }
}

/// Whether a write was refused with `write_overtaken`, the only conflict that a task route answers.
pub fn is_overtaken(error: &anyhow::Error) -> bool {
    error.downcast_ref::<ResponseError>().is_some_and(|error| error.status == StatusCode::CONFLICT)
}

/// Repeats an overtaken `write` while `is_current` confirms that it reverts no other client's write.
/// A change of leader alone can cause that refusal.
pub async fn retry_overtaken_write<T>(
    write: impl AsyncFn() -> Result<T>,
    is_current: impl AsyncFn() -> Result<bool>,
) -> Result<T> {
    for _ in 0..MAX_OVERTAKEN_RETRY_COUNT {
        let error = match write().await {
            Err(error) if is_overtaken(&error) => error,
            result => return result,
        };
        // A node refuses every write for a moment after a pause.
        tokio::time::sleep(OVERTAKEN_RETRY_INTERVAL).await;
        if !is_current().await? {
            return Err(error);
        }
        eprintln!("Retrying: {error:#}");
    }
    write().await
}

/// Whether repeating the request cannot help.
pub fn is_rejection(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|ResponseError { status, .. }| {
        status.is_client_error()
            && !matches!(*status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
    })
}
