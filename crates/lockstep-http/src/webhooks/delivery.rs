//! The delivery loop of one revision of a webhook.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderValue, LOCATION};
use lockstep_tasks::{Task, TaskState, Webhook};
use lockstep_types::TaskUid;
use reqwest::Client;
use uuid::Uuid;

use super::{WebhookTarget, create_address_rule};
use crate::response::serialize_json;
use crate::task_object::render_task;
use crate::{Api, HttpConfig};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_REDIRECT_COUNT: usize = 5;

/// A request has one batch, unless more than this many are waiting.
const MAX_SEPARATE_BATCH_COUNT: u64 = 16;
const MAX_TASK_COUNT: usize = 256;
/// Only a request with one task is larger. Common servers accept this much by default.
const MAX_BODY_BYTES: usize = 64 << 10;
/// The number of tasks before or among those of the request that were pruned undelivered.
const MISSED_TASKS_HEADER: &str = "lockstep-missed-tasks";

/// It uses no proxy, which would resolve names without the address rule.
pub(super) fn build_client(config: &HttpConfig) -> reqwest::Result<Client> {
    let create_builder = || {
        let builder = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        let builder = builder.user_agent(concat!("Lockstep/", env!("CARGO_PKG_VERSION")));
        builder.dns_resolver(create_address_rule(config)).timeout(REQUEST_TIMEOUT)
    };
    // A host without root certificates can still deliver over HTTP.
    create_builder().build().or_else(|_| create_builder().tls_certs_only([]).build())
}

/// Returns the finished tasks of the next request, from the task `first_uid` on.
fn select_tasks(state: &TaskState, first_uid: TaskUid) -> Vec<Task> {
    let mut tasks = Vec::<Task>::new();
    for task in state.iterate_deliverable_tasks(first_uid).take(MAX_TASK_COUNT) {
        if let (Some(first), Some(last)) = (tasks.first(), tasks.last())
            && task.batch_uid != last.batch_uid
            && state.next_unfinished_batch_uid() - first.batch_uid.unwrap_or(0)
                <= MAX_SEPARATE_BATCH_COUNT
        {
            break;
        }
        tasks.push(task);
    }
    tasks
}

/// Returns a body of at most `max_bytes`, or of one task, and removes the other `tasks`.
fn encode_tasks(tasks: &mut Vec<Task>, max_bytes: usize) -> Bytes {
    let (mut body, mut task_count) = (Vec::new(), 0);
    for task in &*tasks {
        let line = serialize_json(&render_task(task, false));
        if task_count > 0 && body.len() + line.len() >= max_bytes {
            break;
        }
        body.extend(line);
        body.push(b'\n');
        task_count += 1;
    }
    tasks.truncate(task_count);
    body.into()
}

/// Removes the `details`, or else half of the error message. Returns false if neither is left.
fn shrink_task(task: &mut Task) -> bool {
    if task.details_json.take().is_some() {
        return true;
    }
    let error = task.error.as_mut().filter(|error| !error.message.is_empty());
    let Some(message) = error.map(|error| &mut error.message) else { return false };
    message.truncate(message.floor_char_boundary(message.len() / 2));
    true
}

/// Omits the URL, which can hold a secret.
fn describe_error(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |error| (*error).source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

pub(super) struct Delivery {
    pub api: Arc<Api>,
    pub client: Client,
    pub webhook: Webhook,
    /// The receiver has acknowledged the tasks below this uid.
    pub next_task_uid: Arc<AtomicU64>,
}

impl Delivery {
    /// Sends the first of `tasks`, which begin at or after `first_uid`, and returns the next uid. After
    /// a 413 it sends half as much, and at last one task that `shrink_task` has reduced.
    async fn post_tasks(
        &self,
        mut tasks: Vec<Task>,
        first_uid: TaskUid,
    ) -> Result<TaskUid, String> {
        let mut max_bytes = MAX_BODY_BYTES;
        loop {
            let body = encode_tasks(&mut tasks, max_bytes);
            let next_uid = tasks.last().expect("a request has a task").uid + 1;
            max_bytes = body.len() / 2;
            match self.post_body(body, next_uid - first_uid - tasks.len() as u64).await? {
                status if status.is_success() => return Ok(next_uid),
                StatusCode::PAYLOAD_TOO_LARGE if tasks.len() > 1 || shrink_task(&mut tasks[0]) => {}
                status => return Err(format!("the receiver answered {status}")),
            }
        }
    }

    /// Follows only the redirects that keep the body, and sends the headers to no other origin.
    async fn post_body(&self, body: Bytes, missed_count: u64) -> Result<StatusCode, String> {
        let config = &self.api.config;
        let (target, _) = WebhookTarget::open(&self.webhook, config).ok_or(
            "another master key has encrypted the webhook; send its `url` and `headers` again",
        )?;
        let mut url = target.parse_url().map_err(|error| error.message)?;
        let mut headers = target.parse_headers().map_err(|error| error.message)?;
        for _ in 0..=MAX_REDIRECT_COUNT {
            create_address_rule(config).check_url(&url)?;
            headers.entry(CONTENT_TYPE).or_insert(HeaderValue::from_static("application/x-ndjson"));
            if missed_count > 0 {
                headers.insert(MISSED_TASKS_HEADER, missed_count.into());
            }
            let request = self.client.post(url.clone()).headers(headers.clone()).body(body.clone());
            let response = request.send().await.map_err(describe_error)?;
            let location = response.headers().get(LOCATION);
            let location = location.and_then(|value| url.join(value.to_str().ok()?).ok());
            match (response.status(), location) {
                (
                    StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT,
                    Some(location),
                ) => {
                    if location.origin() != url.origin() {
                        headers.clear();
                    }
                    url = location;
                }
                (status, _) => return Ok(status),
            }
        }
        Err(format!("the receiver redirected more than {MAX_REDIRECT_COUNT} times"))
    }

    /// Returns once the webhook has another revision, or is deleted.
    pub async fn run(self) {
        let Self { api, webhook, next_task_uid, .. } = &self;
        let (uuid, mut retry_delay) = (Uuid::from_u128(webhook.id), MIN_RETRY_DELAY);
        let mut applied = api.node.consensus().watch_applied();
        let read_tasks = |state: &TaskState| {
            let current =
                state.get_webhook(webhook.id).filter(|it| it.revision == webhook.revision)?;
            let first_uid =
                state.get_first_undelivered_uid(current).max(next_task_uid.load(Relaxed));
            Some((select_tasks(state, first_uid), first_uid))
        };
        while let Some((tasks, first_uid)) = api.node.read_state(read_tasks) {
            if tasks.is_empty() {
                match applied.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            }
            let result = self.post_tasks(tasks, first_uid).await;
            let outcome = if result.is_ok() { "delivered" } else { "failed" };
            api.metrics.webhook_requests.get_or_create(&[("outcome", outcome)]).inc();
            match result {
                Ok(next_uid) => {
                    if retry_delay > MIN_RETRY_DELAY {
                        tracing::info!(%uuid, origin = webhook.origin, "a webhook is delivered again");
                    }
                    next_task_uid.store(next_uid, Relaxed);
                    retry_delay = MIN_RETRY_DELAY;
                }
                Err(cause) => {
                    if retry_delay == MIN_RETRY_DELAY {
                        tracing::warn!(%uuid, origin = webhook.origin, cause, "cannot deliver a webhook; retrying");
                    }
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
            }
        }
    }
}
