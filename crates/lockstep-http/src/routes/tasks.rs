//! Task reads (I5), cancelation and deletion.

use lockstep_ingest::payload::convert_payload_to_ndjson;
use lockstep_tasks::{IdempotencyKey, Page, ReplayTask, Task, TaskFilter, TaskOperation};
use lockstep_types::{ErrorCode, IndexOperation};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::json;

use super::documents::NDJSON_CONTENT_TYPE;
use super::task_filter::{FILTER_PARAMETERS, parse_page_request, parse_task_filter};
use crate::Api;
use crate::auth::{Access, Action};
use crate::barrier::{read_after_barrier, respond_after_barrier};
use crate::parameters::{format_names, parse_integer};
use crate::request::Request;
use crate::response::{ApiResult, api_error, build_response};
use crate::task_object::render_task;
use crate::write::submit_task;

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

pub(super) const SHOW_KEY_PARAMETER: &str = "showApiKeyUid";
/// Selects the task that the same credential has registered with this `Idempotency-Key`.
pub(super) const IDEMPOTENCY_KEY_PARAMETER: &str = "idempotencyKey";

fn parse_show_key(request: &Request) -> ApiResult<bool> {
    Ok(request.query.read(SHOW_KEY_PARAMETER, ErrorCode::BadRequest)?.unwrap_or(false))
}

pub(super) async fn list_tasks(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let filter = parse_task_filter(&request.query, access)?;
    let page_request = parse_page_request(&request.query)?;
    let shows_api_key = parse_show_key(request)?;
    let idempotency_key = (request.query.get_text(IDEMPOTENCY_KEY_PARAMETER))
        .map(|text| IdempotencyKey::from_header(text, request.credential.get_key_uid(), &[]));
    let render_listing = || {
        let Page { results, total, next } = api.node.read_state(|state| {
            let Some(key) = &idempotency_key else {
                return state.list_tasks(&filter, page_request);
            };
            let is_selected =
                |uid: &u64| filter.uids.as_ref().is_none_or(|uids| uids.contains(uid));
            let uids = state.find_task_uid_by_key(key).into_iter().filter(is_selected).collect();
            state.list_tasks(&TaskFilter { uids: Some(uids), ..filter.clone() }, page_request)
        });
        let results = results.iter().map(|task| render_task(task, shows_api_key)).collect();
        Ok(render_page(Page { results, total, next }, page_request.limit, |task| task.uid))
    };
    respond_after_barrier(api, render_listing).await
}

fn find_task(api: &Api, uid: u64, access: &Access) -> ApiResult<Task> {
    let task = api.node.read_state(|state| state.get_task(uid));
    task.filter(|task| access.build_task_filter().matches(task))
        .ok_or_else(|| api_error!(ErrorCode::TaskNotFound, "Task `{uid}` not found."))
}

pub(super) async fn get_task(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let uid = parse_path_uid(request, ErrorCode::InvalidTaskUids)?;
    let shows_api_key = parse_show_key(request)?;
    respond_after_barrier(api, || Ok(render_task(&find_task(api, uid, access)?, shows_api_key)))
        .await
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
