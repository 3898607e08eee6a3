//! `GET /tasks/stream`: each task at each change of its status.
//!
//! Tasks are enqueued, started and finished in the order of their uids. A stream therefore has one
//! position in the task history for each of the three, and no queue.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use hyper::header::{ACCEPT, CACHE_CONTROL, HeaderValue};
use lockstep_tasks::{Task, TaskFilter, TaskState, TaskStatus};
use lockstep_types::{ErrorCode, TaskUid};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::Api;
use crate::auth::{Access, Credential, redact_tasks};
use crate::barrier::is_connected_to_majority;
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_response, serialize_json};
use crate::task_object::render_task;

pub(crate) const MAX_STREAM_COUNT: usize = 128;

/// Shorter than the 5 s of silence after which `deploy/haproxy.cfg` ends a read.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// The most uids that one read of the task state covers.
const MAX_READ_TASK_COUNT: u64 = 256;

const SSE_CONTENT_TYPE: &str = "text/event-stream";
const NDJSON_CONTENT_TYPE: &str = "application/x-ndjson";

/// The fields of `details` that an outcome sets.
const OUTCOME_FIELDS: [&str; 2] = ["indexedDocuments", "deletedDocuments"];

/// The extension of a response whose body is the stream.
#[derive(Clone)]
pub(crate) struct TaskStream {
    credential: Credential,
    filter: Arc<TaskFilter>,
    has_exclusions: bool,
    is_ndjson: bool,
    /// The first tasks whose enqueueing, start and end are not sent yet.
    next_uids: [TaskUid; 3],
    _permit: Arc<OwnedSemaphorePermit>,
}

/// Returns the first tasks that are not yet enqueued, started and finished.
fn read_stage_ends(state: &TaskState) -> [TaskUid; 3] {
    let next_uid = state.next_task_uid();
    [next_uid, next_uid - state.count_unbatched_tasks(), state.next_unfinished_task_uid()]
}

/// Returns `task` as it was while it had the unfinished `status`.
fn revert_task(mut task: Task, status: TaskStatus) -> Task {
    if let Some(json) = task.details_json.as_mut().filter(|_| task.status.is_finished())
        && let Ok(serde_json::Value::Object(mut details)) = json.parse()
    {
        details.shift_remove("outdatedDocuments");
        for name in OUTCOME_FIELDS {
            details.entry(name).and_modify(|count| *count = serde_json::Value::Null);
        }
        *json = serde_json::Value::Object(details).to_string().into();
    }
    if status == TaskStatus::Enqueued {
        (task.batch_uid, task.started_at) = (None, None);
    }
    Task { status, error: None, finished_at: None, ..task }
}

impl TaskStream {
    /// Returns `None` if the history has pruned or deleted a task that the stream has not sent.
    fn read_events(&mut self, state: &TaskState) -> Option<Vec<Task>> {
        self.next_uids = self.next_uids.map(|uid| state.skip_recovered_tasks(uid));
        let ends = read_stage_ends(state);
        let (mut limit, mut events) = (TaskUid::MAX, Vec::new());
        let statuses = [Some(TaskStatus::Enqueued), Some(TaskStatus::Processing), None];
        for ((next_uid, end), status) in self.next_uids.iter_mut().zip(ends).zip(statuses) {
            limit = limit.min(end).min(*next_uid + MAX_READ_TASK_COUNT).max(*next_uid);
            let tasks = Vec::from_iter(state.iterate_tasks(*next_uid..limit));
            if (tasks.len() as u64) < limit - *next_uid {
                return None;
            }
            let tasks = tasks.into_iter().filter(|it| self.filter.matches(it));
            events.extend(tasks.map(|task| match status {
                Some(status) => revert_task(task, status),
                None => task,
            }));
            *next_uid = limit;
        }
        Some(events)
    }

    fn encode_events(&self, tasks: &[Task]) -> Bytes {
        let (prefix, suffix) = if self.is_ndjson { ("", "\n") } else { ("data: ", "\n\n") };
        let mut bytes = Vec::new();
        for task in tasks {
            let mut json = serialize_json(&render_task(task, false));
            if self.has_exclusions {
                let mut value = serde_json::from_slice(&json).unwrap_or_default();
                redact_tasks(&mut value);
                json = serialize_json(&value);
            }
            [prefix.as_bytes(), &json, suffix.as_bytes()].iter().for_each(|it| bytes.extend(*it));
        }
        bytes.into()
    }

    /// Returns events or a heartbeat, or `None` to end the stream.
    async fn read_chunk(&mut self, api: &Api) -> Option<Bytes> {
        let heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
        let mut applied = api.node.consensus().watch_applied();
        while !api.is_shutting_down() {
            applied.mark_unchanged();
            let old_uids = self.next_uids;
            let events = api.node.read_state(|state| self.read_events(state))?;
            api.authenticator.check_validity(&self.credential).ok()?;
            if !events.is_empty() {
                return Some(self.encode_events(&events));
            } else if Instant::now() >= heartbeat_time {
                let heartbeat = if self.is_ndjson { "\n" } else { ": heartbeat\n\n" };
                return is_connected_to_majority(api).await.then_some(heartbeat.into());
            } else if self.next_uids == old_uids {
                timeout_at(heartbeat_time, applied.changed()).await.unwrap_or(Ok(())).ok()?;
            }
        }
        None
    }

    /// `guard` is kept until the stream ends.
    pub fn into_chunks(
        self,
        api: Arc<Api>,
        guard: Bytes,
    ) -> impl Stream<Item = Result<Bytes, Infallible>> + Send {
        futures::stream::unfold((self, api, guard), |(mut stream, api, guard)| async {
            Some((Ok(stream.read_chunk(&api).await?), (stream, api, guard)))
        })
    }
}

pub(crate) async fn open_task_stream(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    let permit = api.task_stream_permits.clone().try_acquire_owned().map_err(|_| {
        api_error!(
            ErrorCode::TooManyRequests,
            "This node has {MAX_STREAM_COUNT} open task streams."
        )
    })?;
    if !api.pass_read_barrier().await {
        return Err(api_error!(
            ErrorCode::ReplicaUnavailable,
            "This node cannot confirm that its state is current; retry, or ask another node."
        ));
    }
    let accepted = request.head.headers.get(ACCEPT).and_then(|value| value.to_str().ok());
    let is_ndjson = accepted
        .is_some_and(|it| it.contains(NDJSON_CONTENT_TYPE) && !it.contains(SSE_CONTENT_TYPE));
    let content_type = if is_ndjson { NDJSON_CONTENT_TYPE } else { SSE_CONTENT_TYPE };
    let mut response = build_response(content_type, Bytes::new());
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    response.extensions_mut().insert(TaskStream {
        credential: access.credential.clone(),
        filter: Arc::new(access.build_task_filter()),
        has_exclusions: access.has_exclusions(),
        is_ndjson,
        next_uids: api.node.read_state(read_stage_ends),
        _permit: Arc::new(permit),
    });
    Ok(response)
}
