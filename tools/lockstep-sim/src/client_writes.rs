//! A client's write: its body, its attempts, and the record of their responses.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use lockstep_cluster::TaskRequest;
use lockstep_tasks::TaskOperation;
use lockstep_types::{ApiError, DocumentFormat, ErrorCode, IndexOperation, WriteMethod};

use crate::checker::Write;
use crate::environment::SeededRandom;
use crate::host::Host;
use crate::model_data::PAYLOAD_MARKER;
use crate::simulation::Simulation;

const BODY_CHUNK_BYTES: usize = 1500;

pub fn create_document_write(index_uid: &str) -> TaskOperation {
    TaskOperation::Index(IndexOperation::WriteDocuments {
        index_uid: index_uid.into(),
        method: WriteMethod::Replace,
        format: DocumentFormat::Json,
        primary_key: None,
        skip_creation: false,
        allow_index_creation: true,
        full_feed: None,
        version: None,
    })
}

pub fn start_write(simulation: &Simulation, host: &Host, operation: TaskOperation) {
    start_request(simulation, host, TaskRequest::new(operation));
}

/// Returns the id of the write.
pub fn start_request(simulation: &Simulation, host: &Host, request: TaskRequest) -> usize {
    let random = &simulation.random;
    let write_id = simulation.checker.lock().writes.add_write(|write_id| {
        let has_body = matches!(
            request.operation,
            TaskOperation::Index(IndexOperation::WriteDocuments { .. })
        );
        let repeat_count = 1 + random.sample_index(random.choose_item(&[3, 3, 3, 30, 200, 1200]));
        let body = format!("{PAYLOAD_MARKER}{write_id}").repeat(repeat_count);
        let request = TaskRequest {
            custom_metadata: Some(write_id.to_string()),
            idempotency_key: random.sample_bool(0.5).then(|| format!("key-{write_id}")),
            ..request
        };
        Write::new(request, has_body.then(|| body.into()))
    });
    start_attempt(simulation, host, write_id);
    write_id
}

pub fn start_attempt(simulation: &Simulation, host: &Host, write_id: usize) {
    let (random, checker) = (&simulation.random, Arc::clone(&simulation.checker));
    let (request, body) = checker.lock().writes.begin_attempt(write_id);
    let body = body.map(|body| create_body_stream(&body, random));
    // Some clients disconnect, which drops the request's future.
    let timeout =
        random.sample_millis(if random.sample_bool(0.05) { 0..100 } else { 60_000..60_001 });
    let disk = host.disk.clone();
    host.spawn_operation(move |node| async move {
        checker.lock().record_arrival(write_id, Duration::ZERO);
        let is_repeat = checker.lock().writes.get_acknowledged_uid(write_id).is_some();
        // The node builds the details once it has processed the body.
        let build_details = || {
            checker.lock().record_processed_body(write_id);
            None
        };
        let result =
            tokio::time::timeout(timeout, node.submit_task(request, body, build_details)).await;
        checker.lock().record_attempt_end(write_id);
        if let Ok(result) = result
            && !disk.has_crashed()
        {
            tracing::debug!(write_id, ?result, "write returns");
            let is_aborted =
                result.as_ref().is_err_and(|it| it.code == ErrorCode::ShardUnavailable);
            assert!(!(is_repeat && is_aborted), "503: acknowledged write {write_id} is refused");
            checker.lock().record_response(write_id, result);
        }
    });
}

/// Sends `body` in chunks with delays between them, and sometimes fails at the end.
fn create_body_stream(
    body: &Bytes,
    random: &SeededRandom,
) -> BoxStream<'static, Result<Bytes, ApiError>> {
    let mut chunks: Vec<_> =
        body.chunks(BODY_CHUNK_BYTES).map(|chunk| Ok(body.slice_ref(chunk))).collect();
    if random.sample_bool(0.03) {
        chunks.push(Err(ApiError::new(ErrorCode::MalformedPayload, "simulated syntax error")));
    }
    let delay = Duration::from_millis(random.choose_item(&[0, 0, 10, 100]));
    let chunks = futures::stream::iter(chunks).then(move |chunk| async move {
        tokio::time::sleep(delay).await;
        chunk
    });
    chunks.boxed()
}
