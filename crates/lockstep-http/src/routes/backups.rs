//! The routes that `lockstep backup` and `lockstep restore-index` call.

use lockstep_cluster::TaskRequest;
use lockstep_cluster::backup::{
    BackupLocation, CLIENT_VERSION_HEADER, ReplayRequest, UNFINISHED_TASK_HEADER, encode_record,
    redirect_operation,
};
use lockstep_index::SettingsPatch;
use lockstep_ingest::payload::PayloadValidator;
use lockstep_parameters::{Fields, Parameters};
use lockstep_tasks::{SHARDS_VERSION, TaskOperation, TaskState, UpdateBackups};
use lockstep_types::{
    ApiError, BatchUid, DocumentFormat, ErrorCode, IndexOperation, TaskUid, TimestampMicros,
    WriteMethod,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Api;
use crate::auth::Access;
use crate::parameters::{parse_integer, validate_index_uid};
use crate::request::Request;
use crate::request::body::parse_json;
use crate::response::{ApiResult, api_error, build_empty_response, build_response, respond_ok};
use crate::write::{submit_documents, submit_stream, submit_task};

pub(super) const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
const MAX_RESTORED_BODY_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct ArchiveUpdate {
    pin_id: Option<u64>,
    batch_uid: Option<BatchUid>,
    covered_until: Option<TimestampMicros>,
}

impl Parameters for ArchiveUpdate {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        fields.add("pinId", &mut self.pin_id, ErrorCode::BadRequest);
        (fields.add("batchUid", &mut self.batch_uid, ErrorCode::BadRequest))
            .describe("The first batch that the pin retains. Without it, the pin is removed");
        fields.add("coveredUntil", &mut self.covered_until, ErrorCode::BadRequest);
    }
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub(super) struct RetainedRange {
    first_batch_uid: BatchUid,
    first_task_uid: TaskUid,
}

#[derive(Default)]
pub(super) struct IndexReplay(ReplayRequest);

impl Parameters for IndexReplay {
    fn declare_fields(&mut self, fields: &mut Fields<'_>) {
        let (request, code) = (&mut self.0, ErrorCode::BadRequest);
        fields.add("indexUid", &mut request.index_uid, code).require(code);
        fields.add("copyUid", &mut request.copy_uid, code).require(code);
        fields.add("nextTaskUid", &mut request.next_task_uid, code).require(code);
        fields.add("skippedTaskUids", &mut request.skipped_task_uids, code);
        fields.add("swapsIndexes", &mut request.swaps_indexes, code);
        fields.add("renamesCopy", &mut request.renames_copy, code);
        fields.add("lastUploadTaskUid", &mut request.last_upload_task_uid, code);
    }
}

/// A task of an index that is repeated on its restored copy.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct RestoredTask {
    operation: TaskOperation,
    enqueued_at: TimestampMicros,
    has_payload: bool,
}

fn parse_location(request: &Request) -> ApiResult<BackupLocation> {
    let id = parse_integer(&request.resource_id)
        .map_err(|cause| api_error!(ErrorCode::BadRequest, "Invalid backup id: {cause}."))?;
    Ok(BackupLocation { node_name: request.query.get_text("node").unwrap_or_default().into(), id })
}

fn parse_number(request: &Request, name: &str) -> ApiResult<Option<u64>> {
    request.query.parse_with(name, ErrorCode::BadRequest, parse_integer)
}

fn parse_header<T: std::str::FromStr>(request: &Request, name: &str) -> Option<T> {
    request.head.headers.get(name)?.to_str().ok()?.parse().ok()
}

fn get_client_version(request: &Request) -> u32 {
    parse_header(request, CLIENT_VERSION_HEADER).unwrap_or(2)
}

fn build_old_client_error(subject: &str) -> ApiError {
    api_error!(
        ErrorCode::BadRequest,
        "This `lockstep` binary is too old to read {subject}. Run the same command with the binary \
         of the nodes."
    )
}

pub(super) async fn open_backup(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let key = request.credential.get_key_identity();
    let client_version = get_client_version(request);
    let manifest = api.call_node(move |node| async move {
        let manifest = node.backups().open_backup().await?;
        // An earlier release would store only the checkpoint of the first shard.
        if client_version < SHARDS_VERSION && node.read_state(TaskState::uses_decisions) {
            node.backups().close_backup(manifest.location).await?;
            return Err(build_old_client_error("a backup of several shards"));
        }
        node.backups().set_owner(&manifest.location, key);
        ApiResult::Ok(manifest)
    });
    Ok(build_response(BINARY_CONTENT_TYPE, encode_record(&manifest.await?)))
}

pub(super) async fn read_file(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let (location, offset) = (parse_location(request)?, parse_number(request, "offset")?);
    let hash = request.query.get_text("file").unwrap_or_default().to_owned();
    let chunk = api.call_node(|node| async move {
        node.backups().read_file(location, hash, offset.unwrap_or(0)).await
    });
    Ok(build_response(BINARY_CONTENT_TYPE, chunk.await?))
}

pub(super) async fn close_backup(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let location = parse_location(request)?;
    api.call_node(|node| async move { node.backups().close_backup(location).await }).await?;
    Ok(build_empty_response(hyper::StatusCode::NO_CONTENT))
}

pub(super) async fn read_archive(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let batch_uid = parse_number(request, "batch")?.unwrap_or(0);
    let task_uid = parse_header(request, UNFINISHED_TASK_HEADER);
    let key_revision = parse_number(request, "keyRevision")?;
    let key = request.credential.get_key_identity();
    let page = api.call_node(|node| async move {
        let page = node.backups().read_archive_page(batch_uid, task_uid, key_revision).await?;
        if let Some(location) = &page.location {
            node.backups().set_owner(location, key);
        }
        ApiResult::Ok(page)
    });
    let page = page.await?;
    let client_version = get_client_version(request);
    if let Some(batch) = page.batches.iter().find(|it| it.get_min_client_version() > client_version)
    {
        if let Some(location) = page.location {
            api.call_node(|node| async move { node.backups().close_backup(location).await })
                .await?;
        }
        return Err(build_old_client_error(&format!("batch {}", batch.uid)));
    }
    Ok(build_response(BINARY_CONTENT_TYPE, encode_record(&page)))
}

pub(super) async fn update_archive(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let ArchiveUpdate { pin_id, batch_uid, covered_until } = request.read_parameters().await?;
    let update = UpdateBackups { pin: pin_id.map(|id| (id, batch_uid)), covered_until };
    let (first_batch_uid, first_task_uid) =
        api.call_node(|node| async move { node.backups().update_backups(update).await }).await?;
    respond_ok(&RetainedRange { first_batch_uid, first_task_uid })
}

pub(super) async fn replay_index(api: &Api, request: &mut Request, access: &Access) -> ApiResult {
    let IndexReplay(replay) = request.read_parameters().await?;
    for uid in [&replay.index_uid, &replay.copy_uid] {
        validate_index_uid(uid)?;
        access.check_body_index_uid(uid)?;
    }
    if replay.index_uid == replay.copy_uid {
        return Err(api_error!(ErrorCode::BadRequest, "`copyUid` must differ from `indexUid`."));
    }
    respond_ok(
        &api.call_node(|node| async move { node.backups().replay_index_tasks(replay).await })
            .await?,
    )
}

/// An index can hold settings that one update would be refused, such as a synonym that has become a
/// stop word since.
pub(super) async fn restore_settings(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let value = parse_json(&request.body.read_json_text(MAX_RESTORED_BODY_BYTES).await?)?;
    let mut patch = SettingsPatch::from_json(value)?;
    patch.restrict_to_version(api.node.read_state(|state| state.cluster_version()))?;
    let (index_uid, details) = (request.index_uid.clone(), patch.to_json());
    let operation = IndexOperation::UpdateSettings { index_uid, allow_index_creation: false };
    let payload = details.to_string().into();
    submit_task(api, request, TaskOperation::Index(operation), Some(payload), details).await
}

/// An index can hold documents that one upload would be refused, because several updates built them.
pub(super) async fn restore_documents(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let format = DocumentFormat::StoredNdjson;
    let operation = IndexOperation::WriteDocuments {
        index_uid: request.index_uid.clone(),
        method: WriteMethod::Replace,
        format,
        primary_key: None,
        skip_creation: false,
        allow_index_creation: false,
        full_feed: None,
        version: None,
    };
    let task = TaskRequest::new(TaskOperation::Index(operation));
    submit_documents(api, request, task, PayloadValidator::new(format), MAX_RESTORED_BODY_BYTES)
        .await
}

/// The body is the payload of the original task, which a node has validated.
pub(super) async fn restore_task(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let parse_task = |text: &str| serde_json::from_str(text).map_err(|error| error.to_string());
    let task = request.query.parse_with("task", ErrorCode::BadRequest, parse_task)?;
    let build_error =
        || api_error!(ErrorCode::BadRequest, "`task` must describe a change of one index.");
    let Some(RestoredTask {
        operation: TaskOperation::Index(mut operation),
        enqueued_at,
        has_payload,
    }) = task
    else {
        return Err(build_error());
    };
    if !redirect_operation(&mut operation, &request.index_uid) {
        return Err(build_error());
    }
    let needs_payload = matches!(
        operation,
        IndexOperation::WriteDocuments { .. }
            | IndexOperation::DeleteDocumentsById { .. }
            | IndexOperation::DeleteDocumentsByFilter { .. }
            | IndexOperation::RestoreVersions { .. }
            | IndexOperation::UpdateSettings { .. }
    );
    if has_payload != needs_payload {
        return Err(api_error!(
            ErrorCode::BadRequest,
            "`hasPayload` must be {needs_payload} for this operation."
        ));
    }
    let task = TaskRequest::new(TaskOperation::Index(operation));
    let task = TaskRequest { original_enqueued_at: Some(enqueued_at), ..task };
    let max_bytes = api.config.max_payload_bytes.max(MAX_RESTORED_BODY_BYTES);
    submit_stream(api, request, task, has_payload.then_some(max_bytes)).await
}

pub(super) async fn restore_versions(api: &Api, request: &mut Request, _: &Access) -> ApiResult {
    let payload = request.body.read_json_text(MAX_RESTORED_BODY_BYTES).await?;
    let operation = IndexOperation::RestoreVersions { index_uid: request.index_uid.clone() };
    let details = serde_json::json!({});
    submit_task(api, request, TaskOperation::Index(operation), Some(payload), details).await
}
