//! The side of a write that runs on the node which received it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use lockstep_payload::UploadDescriptor;
use lockstep_runtime::Lane;
use lockstep_tasks::{
    IdempotencyKey, MAX_TASK_RECORD_BYTES, RegisterTask, TaskOperation, TaskSummary, migration,
};
use lockstep_types::{ApiError, Digest, ErrorCode, TaskUid};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use super::messages::{Intent, Submission, WriteStatus, build_abandoned_error, get_poll_interval};
use super::registrar::Registrar;
use crate::clock::BootTimestamp;
use crate::consensus::ClusterView;
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;

/// A client's write, without its body.
#[derive(Clone, Debug)]
pub struct TaskRequest {
    pub operation: TaskOperation,
    pub custom_metadata: Option<String>,
    /// The `Idempotency-Key` header.
    pub idempotency_key: Option<String>,
    /// The request's API key, unless that is the master key. Its deletion refuses the write.
    pub authorizing_key_uid: Option<String>,
    pub client: ClientState,
    /// As in [`RegisterTask`].
    pub original_enqueued_at: Option<lockstep_types::TimestampMicros>,
}

impl TaskRequest {
    pub fn new(operation: TaskOperation) -> Self {
        let (custom_metadata, idempotency_key, authorizing_key_uid, client) = Default::default();
        Self {
            operation,
            custom_metadata,
            idempotency_key,
            authorizing_key_uid,
            client,
            original_enqueued_at: None,
        }
    }
}

/// Tells whether a client may have given up. Its write is then refused, unless it is already in the
/// queue or the log: the client may have repeated it elsewhere, and sent later changes.
#[derive(Clone, Debug, Default)]
pub struct ClientState {
    /// The time since the request reached this machine.
    pub request_age: Duration,
    pub is_disconnected: Arc<AtomicBool>,
    /// The body size that the client announced, or 0.
    pub declared_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SubmitTask {
    submission: Submission,
    #[serde(skip)]
    is_disconnected: Arc<AtomicBool>,
    /// On the submitter's boot clock.
    #[serde(skip)]
    arrived_at: Duration,
    /// The last term in which an attempt was sent, and the time of its first attempt.
    #[serde(skip)]
    first_attempt: Arc<Mutex<Option<(u64, BootTimestamp)>>>,
}

impl LeaderRequest for SubmitTask {
    type Handler = Writer;
    type Output = WriteStatus;
    const SERVICE: &'static str = "write.task";
    const LANE: Lane = Lane::Payload;

    fn begin_attempt(&mut self, writer: &Writer, view: &ClusterView) {
        let mut first_attempt = self.first_attempt.lock();
        let now = writer.node.replica.context.clock.estimate_leader_time(view);
        first_attempt.take_if(|(term, time)| {
            *term != view.term || now.is_some_and(|now| now.process_id != time.process_id)
        });
        *first_attempt = first_attempt.or(now.map(|now| (view.term, now)));
        self.submission.first_sent_at = first_attempt.map(|(_, time)| time);
        self.submission.age = writer.node.runtime.clock.get_boot_time() - self.arrived_at;
        self.submission.is_abandoned = self.is_abandoned(writer);
    }

    async fn execute_request(
        self,
        writer: &Writer,
        term: u64,
        deadline: Instant,
    ) -> Result<WriteStatus, AttemptError> {
        writer.registrar.handle_submission(self.submission, term, deadline).await
    }
}

impl SubmitTask {
    fn new(
        node: &NodeContext,
        request: TaskRequest,
        arrived_at: Duration,
        upload: Option<UploadDescriptor>,
        details_json: Option<String>,
    ) -> Result<Self, ApiError> {
        let request_id = node.runtime.random.generate_u128();
        let key = build_idempotency_key(&request, request_id, upload.as_ref().map(|u| u.hash));
        let index_uids = match &request.operation {
            TaskOperation::Index(operation) => operation.list_index_uids(),
            _ => Vec::new(),
        };
        let index_uids = index_uids.into_iter().map(str::to_owned).collect();
        let record = RegisterTask {
            details_json,
            custom_metadata: request.custom_metadata,
            authorizing_key_uid: request.authorizing_key_uid,
            original_enqueued_at: request.original_enqueued_at,
            ..RegisterTask::new(request.operation, key)
        };
        check_record_size(&record)?;
        let submission = Submission {
            request_id,
            submitter: node.config.name.clone(),
            record,
            upload,
            index_uids,
            intent: Intent::Register,
            is_queued: false,
            is_heartbeat: false,
            is_abandoned: false,
            is_confirmed: false,
            age: Duration::ZERO,
            first_sent_at: None,
        };
        Ok(Self {
            submission,
            is_disconnected: request.client.is_disconnected,
            arrived_at,
            first_attempt: Arc::default(),
        })
    }

    fn is_abandoned(&self, writer: &Writer) -> bool {
        self.is_disconnected.load(Ordering::Relaxed)
            || writer.registrar.pauses.has_paused_since(self.arrived_at)
    }

    /// Repeats the submission for as long as the leader answers `Queued`.
    async fn wait_for_decision(&mut self, writer: &Arc<Writer>) -> Result<WriteStatus, ApiError> {
        let (node, mut is_heartbeat) = (&writer.node, false);
        loop {
            let is_queued = self.submission.is_queued;
            let is_generated = self.submission.record.idempotency_key.is_generated;
            if is_generated && !is_queued && self.is_abandoned(writer) {
                return Err(build_abandoned_error());
            }
            self.submission.is_confirmed |= is_queued && !self.is_abandoned(writer);
            let mut request = self.clone();
            request.submission.is_heartbeat = is_heartbeat;
            request.submission.upload.take_if(|_| is_heartbeat);
            match node.leader_calls.call_leader(writer, request, node.config.write_timeout).await {
                Ok(WriteStatus::Queued) => (self.submission.is_queued, is_heartbeat) = (true, true),
                Ok(WriteStatus::Duplicate(request_id)) => {
                    self.submission.request_id = request_id;
                    (self.submission.is_queued, is_heartbeat) = (true, true);
                }
                Ok(WriteStatus::Incomplete) => is_heartbeat = false,
                Ok(WriteStatus::Rejected(error)) => return Err(error),
                Ok(status) => {
                    self.submission.is_queued = true;
                    return Ok(status);
                }
                Err(error) if is_queued => return Err(build_unknown_outcome_error(&error)),
                Err(error) => return Err(error),
            }
        }
    }

    async fn register_task(&mut self, writer: &Arc<Writer>) -> Result<TaskSummary, ApiError> {
        self.submission.intent = Intent::Register;
        loop {
            // `Held` may answer an earlier attempt of a write that was held.
            if let WriteStatus::Registered(task) = self.wait_for_decision(writer).await? {
                return Ok(task);
            }
        }
    }
}

/// A write that has reached the front of the queue, and blocks later writes to its indexes until it
/// is registered. Dropping it abandons the write.
pub struct HeldTask {
    /// The last task that was registered before any blocked write.
    pub last_task_uid: Option<TaskUid>,
    release: oneshot::Sender<()>,
    result: JoinHandle<Result<TaskSummary, ApiError>>,
}

impl HeldTask {
    pub async fn register_task(self) -> Result<TaskSummary, ApiError> {
        self.release.send(()).unwrap_or_default();
        self.result
            .await
            .unwrap_or_else(|error| Err(ApiError::new(ErrorCode::Internal, error.to_string())))
    }
}

pub(crate) struct Writer {
    pub node: Arc<NodeContext>,
    pub(super) registrar: Registrar,
}

impl Writer {
    pub async fn submit_task(
        self: &Arc<Self>,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> Result<TaskSummary, ApiError> {
        let has_client_key = request.idempotency_key.is_some();
        let arrived_at =
            self.node.runtime.clock.get_boot_time().saturating_sub(request.client.request_age);
        // Only the leader can tell whether a request with a key repeats a registered one.
        if !has_client_key && body.is_some() {
            self.node.replica.retention.admit_write(0)?;
        }
        let submit = async {
            // The staged copies exist as long as `upload`, so a retry transfers nothing again.
            let upload = match body {
                Some(body) => Some(
                    self.node.payloads.stage_upload(body, request.client.declared_bytes).await?,
                ),
                None => None,
            };
            let descriptor = upload.as_ref().map(|upload| upload.descriptor.clone());
            SubmitTask::new(&self.node, request, arrived_at, descriptor, build_details())?
                .register_task(self)
                .await
        };
        submit.await.map_err(|error| match error.code {
            // `no_quorum` promises that the write never takes effect, but an earlier request with
            // the client's key may be in a log that this node cannot reach.
            ErrorCode::NoQuorum if has_client_key => build_unknown_outcome_error(&error),
            _ => error,
        })
    }

    pub async fn hold_task(
        self: &Arc<Self>,
        request: TaskRequest,
        index_uids: Vec<String>,
        details_json: Option<String>,
    ) -> Result<HeldTask, ApiError> {
        let mut task = SubmitTask::new(
            &self.node,
            request,
            self.node.runtime.clock.get_boot_time(),
            None,
            details_json,
        )?;
        (task.submission.index_uids, task.submission.intent) = (index_uids, Intent::Hold);
        let WriteStatus::Held(last_task_uid) = task.wait_for_decision(self).await? else {
            let message = "The `Idempotency-Key` belongs to a task that is already registered.";
            return Err(ApiError::new(ErrorCode::IdempotencyKeyReused, message));
        };
        let (writer, (release, mut released)) = (self.clone(), oneshot::channel());
        let result = tokio::spawn(async move {
            loop {
                match timeout(get_poll_interval(&writer.node.config), &mut released).await {
                    Ok(Ok(())) => return task.register_task(&writer).await,
                    Ok(Err(_)) => task.submission.intent = Intent::Abandon,
                    Err(_) => {}
                }
                task.wait_for_decision(&writer).await?;
                if task.submission.intent == Intent::Abandon {
                    return Err(build_abandoned_error());
                }
            }
        });
        Ok(HeldTask { last_task_uid, release, result })
    }
}

fn build_unknown_outcome_error(cause: &ApiError) -> ApiError {
    if cause.code == ErrorCode::WriteOutcomeUnknown {
        return cause.clone();
    }
    let message = format!(
        "No majority confirmed whether this write, or an earlier request with its \
         `Idempotency-Key`, is registered. Retry it with the same key. The last attempt ended \
         with: {cause}"
    );
    ApiError::new(ErrorCode::WriteOutcomeUnknown, message)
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
    let compute_hash = |bytes: &[u8]| -> [u8; 16] {
        *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
    };
    let content = migration::encode_request(operation, custom_metadata, payload_hash)
        .unwrap_or_else(|| {
            let mut content = serde_json::json!([operation, custom_metadata, payload_hash]);
            remove_default_fields(&mut content);
            content.to_string().into_bytes()
        });
    IdempotencyKey {
        key: compute_hash(key.as_bytes()),
        request_hash: compute_hash(&content),
        is_generated: false,
    }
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
