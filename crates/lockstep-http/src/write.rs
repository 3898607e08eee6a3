//! Task submission (P1).

mod documents;
pub(crate) mod id_list;
mod validation;
mod write_sets;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use hyper::StatusCode;
use lockstep_cluster::{ClientState, TaskRequest, WritePermit};
use lockstep_tasks::{MAX_TASK_RECORD_BYTES, TaskOperation, TaskStatus, TaskType};
use lockstep_types::{ApiError, ErrorCode, TaskUid};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value, json};
use strum::VariantNames;
use tokio::sync::watch;

pub(crate) use self::documents::submit_documents;
pub(crate) use self::write_sets::create_write_set_budget;
use crate::Api;
use crate::config::MAX_CUSTOM_METADATA_BYTES;
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_json_response};
use crate::timestamp::{DateTimeText, format_timestamp};
use crate::write_connection::WriteConnection;

/// Upper bound of the fixed fields of a task record.
const TASK_RECORD_OVERHEAD_BYTES: usize = 160;

/// A task that a majority has saved.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(crate) struct TaskSummary {
    task_uid: TaskUid,
    index_uid: Option<String>,
    #[schemars(extend("const" = <&str>::from(TaskStatus::Enqueued)))]
    status: &'static str,
    #[schemars(extend("enum" = TaskType::VARIANTS))]
    r#type: &'static str,
    enqueued_at: DateTimeText,
    #[serde(skip_serializing_if = "Option::is_none")]
    custom_metadata: Option<String>,
}

/// A write, with what is needed to tell whether its client has given up.
struct PendingWrite {
    task: TaskRequest,
    arrived_at: Instant,
    permit: Option<WritePermit>,
}

fn build_pending_write(request: &mut Request, task: TaskRequest) -> ApiResult<PendingWrite> {
    let custom_metadata = request.query.parse_with(
        "customMetadata",
        ErrorCode::InvalidIndexCustomMetadata,
        |text| {
            (text.len() <= MAX_CUSTOM_METADATA_BYTES)
                .then(|| text.to_owned())
                .ok_or(format!("the limit is {MAX_CUSTOM_METADATA_BYTES} bytes"))
        },
    )?;
    let idempotency_key = request.get_idempotency_key()?.map(str::to_owned);
    let socket = request.get_client_socket();
    let declared_bytes = request.body.declared_bytes();
    let client = ClientState {
        connection: request
            .connection
            .clone()
            .map(|state| Arc::new(WriteConnection::new(state)) as _),
        declared_bytes,
        last_byte_time: request
            .body
            .watch_last_byte_time()
            .or_else(|| Some(watch::channel(Some(socket?.get_arrival_period())).1)),
        ..Default::default()
    };
    // A task that an undo repeats shares its idempotency key with the nodes' attempts at it.
    let key_uid = request.credential.get_key_uid().filter(|_| task.original_enqueued_at.is_none());
    let task = TaskRequest {
        custom_metadata,
        idempotency_key,
        authorizing_key_uid: key_uid.map(str::to_owned),
        authorizing_key: request.credential.get_key_identity(),
        client,
        ..task
    };
    let arrived_at = socket.map_or_else(Instant::now, |socket| socket.get_wait_start_time());
    Ok(PendingWrite { task, arrived_at, permit: request.write_permit.take() })
}

/// Serializes `details` in at most `max_bytes` (I1). The largest fields go first: a string is
/// truncated, and any other value is omitted.
fn abbreviate_details(mut details: Value, max_bytes: usize) -> String {
    const ELLIPSIS: &str = "…";
    loop {
        let json = details.to_string();
        let excess_bytes = json.len().saturating_sub(max_bytes);
        let Some(fields) = details.as_object_mut().filter(|_| excess_bytes > 0) else {
            return json;
        };
        match fields.iter_mut().max_by_key(|(_, value)| value.to_string().len()) {
            None => return json,
            Some((_, Value::String(text))) if text.len() > 4 * ELLIPSIS.len() => {
                // Escapes make the JSON longer than the text, so one step at most halves it.
                let length = text.len().saturating_sub(excess_bytes + ELLIPSIS.len());
                text.truncate(text.floor_char_boundary(length.max(text.len() / 2).min(max_bytes)));
                text.push_str(ELLIPSIS);
            }
            Some((name, _)) => {
                let name = name.clone();
                fields.shift_remove(&name);
            }
        }
    }
}

/// hyper drops a request's future when its client disconnects.
struct DisconnectGuard(Arc<AtomicBool>);

impl Drop for DisconnectGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

fn start_submission<D: FnOnce() -> Value + Send + 'static>(
    api: &Api,
    success_status: StatusCode,
    PendingWrite { mut task, arrived_at, permit }: PendingWrite,
    payload: Option<BoxStream<'static, ApiResult<Bytes>>>,
    build_details: D,
) -> impl Future<Output = ApiResult> + use<D> {
    let used_bytes = postcard::to_stdvec(&(&task.operation, &task.custom_metadata))
        .map_or(0, |bytes| bytes.len());
    let max_bytes = MAX_TASK_RECORD_BYTES.saturating_sub(used_bytes + TASK_RECORD_OVERHEAD_BYTES);
    let build_details_json = move || Some(abbreviate_details(build_details(), max_bytes));
    let custom_metadata = task.custom_metadata.clone();
    let disconnect_guard = DisconnectGuard(task.client.is_disconnected.clone());
    let submission = api.call_node(move |node| async move {
        task.client.request_age = arrived_at.elapsed();
        let result = node.submit_task(task, payload, build_details_json).await;
        if let Some(permit) = permit {
            permit.finish_write(result.is_ok());
        }
        result
    });
    async move {
        let _guard = disconnect_guard;
        let task = submission.await?;
        let summary = TaskSummary {
            task_uid: task.uid,
            index_uid: task.index_uid,
            status: TaskStatus::Enqueued.into(),
            r#type: task.task_type.into(),
            enqueued_at: format_timestamp(task.enqueued_at),
            custom_metadata,
        };
        Ok(build_json_response(success_status, &summary))
    }
}

/// Registers a task whose payload, if it has one, is in memory.
pub(crate) async fn submit_task(
    api: &Api,
    request: &mut Request,
    operation: TaskOperation,
    payload: Option<Bytes>,
    details: Value,
) -> ApiResult {
    submit_request(api, request, TaskRequest::new(operation), payload, details).await
}

/// Like [`submit_task`]. The fields of `task` that come from the head of `request` are replaced.
pub(crate) async fn submit_request(
    api: &Api,
    request: &mut Request,
    task: TaskRequest,
    payload: Option<Bytes>,
    details: Value,
) -> ApiResult {
    let write = build_pending_write(request, task)?;
    let payload = payload.map(|bytes| futures::stream::iter([Ok(bytes)]).boxed());
    start_submission(api, request.route.success_status, write, payload, || details).await
}

/// Like [`submit_request`]. With `max_payload_bytes`, the payload is the request body, unvalidated.
pub(crate) async fn submit_stream(
    api: &Api,
    request: &mut Request,
    task: TaskRequest,
    max_payload_bytes: Option<u64>,
) -> ApiResult {
    let write = build_pending_write(request, task)?;
    let payload = max_payload_bytes.map(|max_bytes| request.body.take_chunks(max_bytes));
    start_submission(api, request.route.success_status, write, payload, || json!({})).await
}

fn build_aborted_error() -> ApiError {
    api_error!(ErrorCode::MalformedPayload, "The upload was aborted.")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn details_fit_in_their_budget() {
        let settings = json!({"stopWords": vec!["word"; 500], "facetSearch": true});
        assert_eq!(abbreviate_details(settings.clone(), 100), r#"{"facetSearch":true}"#);
        assert_eq!(abbreviate_details(settings.clone(), 10_000), settings.to_string());
        for max_bytes in 2..200 {
            let json = abbreviate_details(json!({"originalFilter": "\"é".repeat(500)}), max_bytes);
            assert!(json.len() <= max_bytes, "{json}");
            assert!(max_bytes < 50 || json.ends_with("…\"}"), "{json}");
        }
    }
}
