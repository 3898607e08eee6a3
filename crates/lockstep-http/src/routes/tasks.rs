//! Task reads (I5), cancelation and deletion.

use lockstep_ingest::payload::convert_payload_to_ndjson;
use lockstep_tasks::{Page, ReplayTask, Task, TaskFilter, TaskOperation, TaskStatus, TaskType};
use lockstep_types::{BatchUid, ErrorCode, IndexOperation, TaskUid};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value, json};
use strum::VariantNames;

use super::documents::NDJSON_CONTENT_TYPE;
use super::task_filter::{
    FILTER_PARAMETERS, build_access_filter, parse_page_request, parse_task_filter,
};
use crate::Api;
use crate::auth::{Access, Action};
use crate::parameters::{format_names, parse_integer};
use crate::request::Request;
use crate::response::{
    ApiResult, ErrorObject, api_error, build_error_response, build_response, render_error,
    respond_ok, set_stale_header,
};
use crate::timestamp::{DateTimeText, format_duration, format_timestamp};
use crate::write::submit_task;

/// Passes the read barrier, and returns whether it did with the result of `read`. A node that did
/// not may lack a new task, batch or key, and so cannot report one as absent.
pub(super) async fn read_after_barrier<T>(
    api: &Api,
    read: impl FnOnce() -> ApiResult<T>,
) -> (bool, ApiResult<T>) {
    use ErrorCode::{ApiKeyNotFound, BatchNotFound, ReplicaUnavailable, TaskNotFound};
    let is_current = api.pass_read_barrier().await;
    let result = read().map_err(|error| match error.code {
        TaskNotFound | BatchNotFound | ApiKeyNotFound if !is_current => api_error!(
            ReplicaUnavailable,
            "{} This node cannot confirm that its state is current; retry, or ask another node.",
            error.message
        ),
        _ => error,
    });
    (is_current, result)
}

/// Passes the read barrier, then answers with `render`'s result and the `Lockstep-Stale` header.
pub(super) async fn respond_after_barrier<T: Serialize>(
    api: &Api,
    render: impl FnOnce() -> ApiResult<T>,
) -> ApiResult {
    let (is_current, result) = read_after_barrier(api, render).await;
    let mut response =
        result.and_then(|json| respond_ok(&json)).unwrap_or_else(build_error_response);
    set_stale_header(&mut response, !is_current);
    Ok(response)
}

pub(super) fn parse_path_uid(request: &Request, code: ErrorCode) -> ApiResult<u64> {
    parse_integer(&request.resource_id).map_err(|cause| api_error!(code, "Invalid uid: {cause}."))
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "{T}Page")]
pub(super) struct UidPage<T> {
    results: Vec<T>,
    total: u64,
    limit: usize,
    /// The uid of the first result.
    from: Option<u64>,
    /// The `from` parameter of the next page.
    next: Option<u64>,
}

pub(super) fn render_page<T>(page: Page<T>, limit: usize, get_uid: fn(&T) -> u64) -> UidPage<T> {
    let Page { results, total, next } = page;
    UidPage { from: results.first().map(get_uid), results, total, limit, next }
}

pub(super) fn render_details(task: &Task) -> Value {
    let details = task.details_json.as_deref().and_then(|json| serde_json::from_str(json).ok());
    let mut details: Value = details.unwrap_or_else(|| json!({}));
    // A task that was canceled or failed has no outcome counts.
    for name in ["indexedDocuments", "deletedDocuments"] {
        if let (true, Some(count @ Value::Null)) =
            (task.status.is_finished(), details.get_mut(name))
        {
            *count = 0.into();
        }
    }
    details
}

#[derive(Serialize, JsonSchema)]
#[serde(rename = "Task", rename_all = "camelCase")]
pub(super) struct TaskObject {
    uid: TaskUid,
    batch_uid: Option<BatchUid>,
    index_uid: Option<Box<str>>,
    #[schemars(extend("enum" = TaskStatus::VARIANTS))]
    status: &'static str,
    #[schemars(extend("enum" = TaskType::VARIANTS))]
    r#type: &'static str,
    canceled_by: Option<TaskUid>,
    /// The fields depend on `type`.
    #[schemars(extend("type" = "object"))]
    details: Value,
    error: Option<ErrorObject>,
    /// An ISO 8601 duration.
    duration: Option<String>,
    enqueued_at: DateTimeText,
    started_at: Option<DateTimeText>,
    finished_at: Option<DateTimeText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    custom_metadata: Option<Box<str>>,
}

fn render_task(task: &Task) -> TaskObject {
    TaskObject {
        uid: task.uid,
        batch_uid: task.batch_uid,
        index_uid: task.index_uid.clone(),
        status: task.status.into(),
        r#type: task.task_type.into(),
        canceled_by: task.canceled_by.filter(|_| task.status == TaskStatus::Canceled),
        details: render_details(task),
        error: task.error.as_deref().map(render_error),
        duration: format_duration(task.started_at, task.finished_at),
        enqueued_at: format_timestamp(task.enqueued_at),
        started_at: task.started_at.map(format_timestamp),
        finished_at: task.finished_at.map(format_timestamp),
        custom_metadata: task.custom_metadata.clone(),
    }
}

pub(super) async fn list_tasks(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let filter = parse_task_filter(&request.query, access)?;
    let page_request = parse_page_request(&request.query)?;
    let render_listing = || {
        let Page { results, total, next } =
            api.node.read_state(|state| state.list_tasks(&filter, page_request));
        let results = results.iter().map(render_task).collect();
        Ok(render_page(Page { results, total, next }, page_request.limit, |task| task.uid))
    };
    respond_after_barrier(api, render_listing).await
}

fn find_task(api: &Api, uid: u64, access: &Access) -> ApiResult<Task> {
    let task = api.node.read_state(|state| state.get_task(uid));
    task.filter(|task| build_access_filter(access).matches(task))
        .ok_or_else(|| api_error!(ErrorCode::TaskNotFound, "Task `{uid}` not found."))
}

pub(super) async fn get_task(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let uid = parse_path_uid(request, ErrorCode::InvalidTaskUids)?;
    respond_after_barrier(api, || Ok(render_task(&find_task(api, uid, access)?))).await
}

/// Returns the documents of a task whose payload is still retained.
pub(super) async fn get_task_documents(
    api: &Api,
    request: &mut Request,
    access: &Access,
) -> ApiResult {
    const MAX_RESPONSE_BYTES: usize = 32 << 20;
    let uid = parse_path_uid(request, ErrorCode::InvalidTaskUids)?;
    if !access.allows_action(Action::DocumentsGet) || access.has_exclusions() {
        return Err(api_error!(
            ErrorCode::InvalidApiKey,
            "A task's documents require a key with `documents.get` and without `excludeAttributes` and `priceLists`."
        ));
    }
    read_after_barrier(api, || find_task(api, uid, access)).await.1?;
    let (replay_task, engine_version) = api.node.read_state(|state| {
        let task = state.get_replay_tasks_from(uid).next();
        let batch_version = state.find_replay_batch(uid).map(|batch| batch.engine_version);
        let version = batch_version.or(task.and_then(|task| task.engine_version));
        (task.cloned(), version.unwrap_or(state.cluster_version()))
    });
    let build_missing_error =
        || api_error!(ErrorCode::TaskFileNotFound, "Task `{uid}` has no retained documents.");
    let Some(ReplayTask {
        operation: Some(IndexOperation::WriteDocuments { format, .. }),
        payload: Some(payload),
        ..
    }) = replay_task.filter(|task| task.uid == uid)
    else {
        return Err(build_missing_error());
    };
    let payload = api.call_node(|node| async move { node.payloads().read_payload(payload).await });
    let bytes = payload.await.map_err(|_| build_missing_error())?.bytes;
    let _permit = request.acquire_search_permit(api, false).await?;
    let lines = convert_payload_to_ndjson(format, bytes, engine_version, MAX_RESPONSE_BYTES)?
        .ok_or_else(|| {
            api_error!(
                ErrorCode::BadRequest,
                "Task `{uid}` has more than {MAX_RESPONSE_BYTES} bytes of documents."
            )
        })?;
    Ok(build_response(NDJSON_CONTENT_TYPE, api.search_admission.admit_response(lines.into())?))
}

async fn submit_filter_task(
    api: &Api,
    request: &mut Request,
    access: &Access,
    build_operation: fn(Box<TaskFilter>) -> TaskOperation,
    count_field: &str,
) -> ApiResult {
    if request.query.pairs().is_empty() {
        return Err(api_error!(
            ErrorCode::MissingTaskFilters,
            "Query parameters to filter the tasks are missing. Available query parameters are: {}.",
            format_names(FILTER_PARAMETERS)
        ));
    }
    let operation = build_operation(Box::new(parse_task_filter(&request.query, access)?));
    let original_filter = format!("?{}", request.head.uri.query().unwrap_or_default());
    let details = json!({"matchedTasks": 0, count_field: null, "originalFilter": original_filter});
    submit_task(api, request, operation, None, details).await
}

pub(super) async fn cancel_tasks(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    submit_filter_task(api, request, access, TaskOperation::CancelTasks, "canceledTasks").await
}

pub(super) async fn delete_tasks(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    submit_filter_task(api, request, access, TaskOperation::DeleteTasks, "deletedTasks").await
}
