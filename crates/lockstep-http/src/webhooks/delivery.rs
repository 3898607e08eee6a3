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
/// A request takes no further batch once it has this many tasks.
const MAX_TASK_COUNT: usize = 256;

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
    for task in state.iterate_tasks(first_uid..state.next_unfinished_task_uid()) {
        if let (Some(first), Some(last)) = (tasks.first(), tasks.last())
            && task.batch_uid != last.batch_uid
        {
            let batch_count = state.next_unfinished_batch_uid() - first.batch_uid.unwrap_or(0);
            if batch_count <= MAX_SEPARATE_BATCH_COUNT || tasks.len() >= MAX_TASK_COUNT {
                break;
            }
        }
        tasks.push(task);
    }
    tasks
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
    /// Follows only the redirects that keep the body, and sends the headers to no other origin.
    async fn post_body(&self, body: Bytes) -> Result<(), String> {
        let config = &self.api.config;
        let (target, _) = WebhookTarget::open(&self.webhook, config).ok_or(
            "another master key has encrypted the webhook; send its `url` and `headers` again",
        )?;
        let mut url = target.parse_url().map_err(|error| error.message)?;
        let mut headers = target.parse_headers().map_err(|error| error.message)?;
        for _ in 0..=MAX_REDIRECT_COUNT {
            create_address_rule(config).check_url(&url)?;
            headers.entry(CONTENT_TYPE).or_insert(HeaderValue::from_static("application/x-ndjson"));
            let request = self.client.post(url.clone()).headers(headers.clone()).body(body.clone());
            let response = request.send().await.map_err(describe_error)?;
            let location = response.headers().get(LOCATION);
            let location = location.and_then(|value| url.join(value.to_str().ok()?).ok());
            match (response.status(), location) {
                (status, _) if status.is_success() => return Ok(()),
                (
                    StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT,
                    Some(location),
                ) => {
                    if location.origin() != url.origin() {
                        headers.clear();
                    }
                    url = location;
                }
                (status, _) => return Err(format!("the receiver answered {status}")),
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
            Some(select_tasks(state, first_uid))
        };
        while let Some(tasks) = api.node.read_state(read_tasks) {
            let Some(last_uid) = tasks.last().map(|task| task.uid) else {
                match applied.changed().await {
                    Ok(()) => continue,
                    Err(_) => return,
                }
            };
            let lines = tasks
                .iter()
                .flat_map(|task| [serialize_json(&render_task(task, false)), vec![b'\n']]);
            let result = self.post_body(Vec::from_iter(lines).concat().into()).await;
            let outcome = if result.is_ok() { "delivered" } else { "failed" };
            api.metrics.webhook_requests.get_or_create(&[("outcome", outcome)]).inc();
            match result {
                Ok(()) => {
                    if retry_delay > MIN_RETRY_DELAY {
                        tracing::info!(%uuid, origin = webhook.origin, "a webhook is delivered again");
                    }
                    next_task_uid.store(last_uid + 1, Relaxed);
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
