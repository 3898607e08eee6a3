//! The write path: tasks, API keys and operator commands, from any node to the log.

mod commands;
mod registration;

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{BoxStream, StreamExt};
use lockstep_tasks::{
    IdempotencyKey, MAX_TASK_RECORD_BYTES, RegisterTask, TaskOperation, TaskSummary,
};
use lockstep_types::{ApiError, Digest, ErrorCode};
pub(crate) use registration::PayloadIds;
use registration::SubmitTask;
use tokio::time::Instant;

use crate::Node;

/// A client's write, without its body.
#[derive(Clone, Debug)]
pub struct TaskRequest {
    pub operation: TaskOperation,
    pub custom_metadata: Option<String>,
    /// The `Idempotency-Key` header.
    pub idempotency_key: Option<String>,
    /// The request's API key, unless that is the master key. Its deletion refuses the write.
    pub authorizing_key_uid: Option<String>,
}

impl Node {
    pub(crate) fn register_write_services(self: &Arc<Self>) {
        self.register_leader_service::<SubmitTask>();
        self.register_leader_service::<commands::SubmitCommand>();
    }

    /// Registers a task through the leader, exactly once (P1). `body` becomes its payload; an error
    /// of that stream aborts the write. `build_details` runs after the end of `body` and returns
    /// the task's initial `details` JSON object. Dropping the future is safe.
    pub async fn submit_task(
        &self,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> Result<TaskSummary, ApiError> {
        // Only the leader can tell whether a request with a key repeats a registered one.
        if request.idempotency_key.is_none() && body.is_some() {
            self.replica.retention.admit_write(0)?;
        }
        // The staged copies exist as long as `upload`, so a retry transfers nothing again.
        let mut body_ended_at = Instant::now();
        let upload = match body {
            Some(body) => {
                let body = body.inspect(|_| body_ended_at = Instant::now());
                Some(self.payloads.stage_upload(body).await?)
            }
            None => None,
        };
        let descriptor = upload.as_ref().map(|upload| upload.descriptor.clone());
        let key = self.build_idempotency_key(&request, descriptor.as_ref().map(|d| d.hash));
        let record = RegisterTask {
            details_json: build_details(),
            custom_metadata: request.custom_metadata,
            authorizing_key_uid: request.authorizing_key_uid,
            ..RegisterTask::new(request.operation, key)
        };
        check_record_size(&record)?;
        let mut retry_timeout = self.config.write_timeout;
        if self.consensus.get_view().leader_id.is_none() {
            // Staging has waited for copies on unreachable peers, and the refusal is due regardless.
            let outage =
                self.consensus.get_leaderless_duration() + self.config.raft.election_timeout;
            retry_timeout = retry_timeout.saturating_sub(body_ended_at.elapsed().min(outage));
        }
        self.call_leader(SubmitTask { record, upload: descriptor }, retry_timeout).await
    }

    fn build_idempotency_key(
        &self,
        request: &TaskRequest,
        payload_hash: Option<Digest>,
    ) -> IdempotencyKey {
        let compute_hash = |bytes: &[u8]| -> [u8; 16] {
            *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
        };
        let TaskRequest { operation, custom_metadata, .. } = request;
        let content =
            lockstep_tasks::migration::encode_request(operation, custom_metadata, payload_hash)
                .unwrap_or_else(|| {
                    lockstep_types::encoding::encode_tagged(&(
                        operation,
                        custom_metadata,
                        payload_hash,
                    ))
                });
        IdempotencyKey {
            key: match &request.idempotency_key {
                Some(key) => compute_hash(key.as_bytes()),
                None => self.runtime.random.generate_u128().to_le_bytes(),
            },
            request_hash: compute_hash(&content),
            is_generated: request.idempotency_key.is_none(),
        }
    }
}

/// Enforces I1 with the largest values that the leader can add, so that every leader agrees.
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
