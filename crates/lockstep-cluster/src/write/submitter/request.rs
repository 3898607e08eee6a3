//! A client's write, and the submission that describes it to the leader.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use lockstep_payload::UploadDescriptor;
use lockstep_tasks::{
    IdempotencyKey, MAX_TASK_RECORD_BYTES, RegisterTask, RequestId, TaskOperation, migration,
};
use lockstep_types::{ApiError, Digest, ErrorCode, IndexOperation, TaskUid};
use serde_json::Value;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::write::WriteSetReceiver;
use crate::write::messages::{Intent, Submission, compute_hash};

/// A client's write, without its body.
#[derive(Clone, Debug)]
pub struct TaskRequest {
    pub operation: TaskOperation,
    pub custom_metadata: Option<String>,
    /// The `Idempotency-Key` header.
    pub idempotency_key: Option<String>,
    /// The request's API key, unless that is the master key. Its deletion refuses the write.
    pub authorizing_key_uid: Option<String>,
    /// As in [`RegisterTask`].
    pub authorizing_key: Option<lockstep_tasks::ApiKeyIdentity>,
    pub client: ClientState,
    /// As in [`RegisterTask`].
    pub original_enqueued_at: Option<lockstep_types::TimestampMicros>,
    /// Set for a settings change that alters the result of document writes. It passes none of them,
    /// and none passes it.
    pub changes_version_attribute: bool,
    /// For a settings change that names `versionAttribute`: the first task that the compared
    /// settings do not reflect. The leader sets `changes_version_attribute` if they may be outdated.
    pub first_unapplied_task_uid: Option<TaskUid>,
    /// The answer, unless the request repeats one with its idempotency key. For a check against
    /// state that may have changed since the original request.
    pub validation_error: Option<ApiError>,
    /// As in [`RegisterTask`].
    pub requested_shards: Option<lockstep_types::Placement>,
}

impl TaskRequest {
    pub fn new(operation: TaskOperation) -> Self {
        let (custom_metadata, idempotency_key, authorizing_key_uid, client) = Default::default();
        Self {
            operation,
            custom_metadata,
            idempotency_key,
            authorizing_key_uid,
            authorizing_key: None,
            client,
            original_enqueued_at: None,
            changes_version_attribute: false,
            first_unapplied_task_uid: None,
            validation_error: None,
            requested_shards: None,
        }
    }
}

pub trait ClientConnection: std::fmt::Debug + Send + Sync {
    /// Whether the client has closed the connection, even if its handler has not run since. The
    /// result is arbitrary once [`ClientState::is_disconnected`] is set.
    fn is_closed(&self) -> bool;

    /// Whether the arrival time of the completely received request may be that of later bytes.
    fn has_later_bytes(&self) -> bool;

    /// The longest time since the request's last byte arrived, apart from stalls of the process. It
    /// includes the periods in which the node left the connection unread.
    fn get_max_request_age(&self) -> Duration {
        Duration::ZERO
    }

    /// The time since the connection's previous response, before which no request arrives.
    fn get_time_since_response(&self) -> Option<Duration> {
        None
    }
}

/// Tells whether a client may have given up. Its write is then refused, unless it is already in the
/// queue or the log: the client may have repeated it elsewhere, and sent later changes.
#[derive(Clone, Debug, Default)]
pub struct ClientState {
    /// The time since the request reached this machine.
    pub request_age: Duration,
    pub is_disconnected: Arc<AtomicBool>,
    pub connection: Option<Arc<dyn ClientConnection>>,
    /// The body size that the client announced, or 0.
    pub declared_bytes: u64,
    /// Receives the bounds of when the request's last byte reached this machine, which may be long
    /// before the body stream ends. If `None`, that was `request_age` ago.
    pub last_byte_time: Option<watch::Receiver<Option<Range<Instant>>>>,
    /// The ids in the body, if this node reads them. Otherwise the leader reads the stored payload.
    pub write_set: Option<WriteSetReceiver>,
}

pub(super) fn build_submission(
    request: TaskRequest,
    request_id: RequestId,
    submitter: String,
    upload: Option<UploadDescriptor>,
    details_json: Option<String>,
) -> Result<Box<Submission>, ApiError> {
    let payload_hash = upload.as_ref().map(|upload| upload.hash);
    let key = build_idempotency_key(&request, request_id, payload_hash);
    let alternate_request_hash = invert_index_creation(&request)
        .map(|request| build_idempotency_key(&request, request_id, payload_hash).request_hash);
    let index_uids = match &request.operation {
        TaskOperation::Index(operation) => operation.list_index_uids(),
        _ => Vec::new(),
    };
    let index_uids = index_uids.into_iter().map(str::to_owned).collect();
    let record = RegisterTask {
        details_json,
        custom_metadata: request.custom_metadata,
        authorizing_key_uid: request.authorizing_key_uid,
        authorizing_key: request.authorizing_key,
        original_enqueued_at: request.original_enqueued_at,
        requested_shards: request.requested_shards,
        ..RegisterTask::new(request.operation, key)
    };
    check_record_size(&record)?;
    Ok(Box::new(Submission {
        request_id,
        submitter,
        record,
        upload,
        index_uids,
        intent: Intent::Register,
        is_queued: false,
        is_heartbeat: false,
        is_abandoned: false,
        is_confirmed: false,
        arrival: None,
        sent_at: None,
        age: Duration::ZERO,
        position_token: None,
        declared_bytes: 0,
        changes_version_attribute: request.changes_version_attribute,
        first_unapplied_task_uid: request.first_unapplied_task_uid,
        validation_error: request.validation_error,
        alternate_request_hash,
        reserved_key: None,
        write_set_id: None,
    }))
}

fn build_idempotency_key(
    request: &TaskRequest,
    request_id: u128,
    payload_hash: Option<Digest>,
) -> IdempotencyKey {
    let TaskRequest { operation, custom_metadata, idempotency_key: Some(key), .. } = request else {
        return IdempotencyKey {
            key: request_id.to_le_bytes(),
            request_hash: [0; 16],
            is_generated: true,
        };
    };
    let mut content = migration::encode_request(operation, custom_metadata, payload_hash)
        .unwrap_or_else(|| {
            let mut content = serde_json::json!([operation, custom_metadata, payload_hash]);
            remove_default_fields(&mut content);
            content.to_string().into_bytes()
        });
    content
        .extend(request.requested_shards.iter().flat_map(lockstep_types::encoding::encode_tagged));
    IdempotencyKey {
        key: compute_hash(key.as_bytes()),
        request_hash: compute_hash(&content),
        is_generated: false,
    }
}

/// Returns `None` unless `request` has an idempotency key and `allow_index_creation`.
fn invert_index_creation(request: &TaskRequest) -> Option<TaskRequest> {
    request.idempotency_key.as_ref()?;
    let mut request = request.clone();
    let TaskOperation::Index(
        IndexOperation::WriteDocuments { allow_index_creation, .. }
        | IndexOperation::UpdateSettings { allow_index_creation, .. },
    ) = &mut request.operation
    else {
        return None;
    };
    *allow_index_creation = !*allow_index_creation;
    Some(request)
}

/// Makes a request's hash independent of the fields that a later release adds.
fn remove_default_fields(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(remove_default_fields),
        Value::Object(fields) => fields.retain(|_, field| {
            remove_default_fields(field);
            !matches!(field, Value::Null | Value::Bool(false))
        }),
        _ => {}
    }
}

/// Keeps a task record small, whichever leader completes it.
fn check_record_size(record: &RegisterTask) -> Result<(), ApiError> {
    let size_bytes = record.compute_encoded_size();
    if size_bytes < MAX_TASK_RECORD_BYTES {
        return Ok(());
    }
    let message = format!(
        "The task's parameters and `customMetadata` take {size_bytes} bytes, and must take less \
         than {MAX_TASK_RECORD_BYTES}."
    );
    Err(ApiError::new(ErrorCode::BadRequest, message))
}
