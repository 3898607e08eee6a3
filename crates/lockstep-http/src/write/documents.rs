//! Document writes, whose payload is validated while it streams to the cluster.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{SinkExt, StreamExt};
use lockstep_cluster::TaskRequest;
use lockstep_ingest::payload::PayloadValidator;
use lockstep_types::{MemoryBudget, MemoryReservation};
use serde_json::{Value, json};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use super::validation::{MAX_JOB_CHUNK_COUNT, ValidPayload, Validation};
use super::write_sets::PendingWriteSet;
use super::{build_aborted_error, build_pending_write, start_submission};
use crate::Api;
use crate::request::Request;
use crate::request::body::BodyReader;
use crate::response::ApiResult;

/// The rest of a payload is validated on spare cores, because validation at network speed
/// would take a whole core from searches.
const MAX_FOREGROUND_VALIDATION_BYTES: usize = 2 << 20;
/// The chunks that may wait for staging while the client is still sending.
const MAX_WAITING_CHUNK_COUNT: usize = 3;

type WaitingChunk = (Bytes, Result<OwnedSemaphorePermit, MemoryReservation>);

/// Passes chunks to staging. From its last byte on, a write delays all later ones until its ids are
/// read. So validation then runs ahead of a slow disk, while half of the memory budget is free.
struct StagingSender {
    sender: mpsc::UnboundedSender<WaitingChunk>,
    capacity: Arc<Semaphore>,
    last_byte_time: Option<watch::Receiver<Option<Range<Instant>>>>,
    memory_budget: MemoryBudget,
}

impl StagingSender {
    fn create_channel(
        last_byte_time: Option<watch::Receiver<Option<Range<Instant>>>>,
        memory_budget: MemoryBudget,
    ) -> (Self, BoxStream<'static, Bytes>) {
        let (sender, receiver) = mpsc::unbounded();
        let capacity = Arc::new(Semaphore::new(MAX_WAITING_CHUNK_COUNT));
        let chunks = receiver.map(|(chunk, _)| chunk).boxed();
        (Self { sender, capacity, last_byte_time, memory_budget }, chunks)
    }

    /// Returns `false` if staging has ended.
    async fn send_chunk(&mut self, chunk: Bytes) -> bool {
        let reserve_memory = async {
            self.last_byte_time.as_mut()?.wait_for(Option::is_some).await.ok()?;
            let budget = &self.memory_budget;
            let has_room = budget.get_reserved_bytes() < budget.limit_bytes() / 2;
            has_room.then(|| budget.force_reserve(chunk.len() as u64))
        };
        let allowance = tokio::select! {
            biased;
            permit = self.capacity.clone().acquire_owned() => {
                Ok(permit.expect("the semaphore is never closed"))
            }
            Some(reservation) = reserve_memory => Err(reservation),
        };
        self.sender.unbounded_send((chunk, allowance)).is_ok()
    }
}

/// A document payload that is being received and validated.
struct DocumentUpload<'a> {
    body: &'a mut BodyReader,
    api: &'a Api,
    max_payload_bytes: u64,
    sender: StagingSender,
}

impl DocumentUpload<'_> {
    /// Sends `prefix` and the rest of the body. A chunk may be sent before it is validated. Returns
    /// `None` if staging has ended early.
    async fn send_chunks(
        &mut self,
        prefix: Bytes,
        mut validation: Validation,
    ) -> ApiResult<Option<ValidPayload>> {
        let (mut chunk, mut validated_bytes) = (prefix, 0);
        loop {
            validated_bytes += chunk.len();
            validation.push_chunk(&chunk)?;
            if !self.sender.send_chunk(chunk).await {
                return Ok(None);
            } else if validated_bytes >= MAX_FOREGROUND_VALIDATION_BYTES {
                break;
            }
            // Other connections of this worker wait for at most one chunk's validation.
            tokio::task::yield_now().await;
            match self.body.read_chunk(self.max_payload_bytes).await? {
                Some(next_chunk) => chunk = next_chunk,
                None => return validation.finish_payload(Vec::new()).map(Some),
            }
        }
        let (mut validation_sender, chunks) = mpsc::channel(MAX_JOB_CHUNK_COUNT);
        let mut validation = pin!(validation.validate_chunks(self.api.node.runtime(), chunks));
        let send_body = async {
            while let Some(chunk) = self.body.read_chunk(self.max_payload_bytes).await? {
                let is_validating = validation_sender.send(chunk.clone()).await.is_ok();
                if !(is_validating && self.sender.send_chunk(chunk).await) {
                    return Ok(false);
                }
            }
            ApiResult::Ok(true)
        };
        let is_complete = tokio::select! {
            biased;
            Err(error) = &mut validation => return Err(error),
            is_complete = send_body => is_complete?,
        };
        drop(validation_sender);
        if is_complete { validation.await.map(Some) } else { Ok(None) }
    }
}

fn build_details(document_count: Option<u64>) -> Value {
    json!({"receivedDocuments": document_count, "indexedDocuments": null})
}

/// Registers a document write whose payload is the request body.
pub(crate) async fn submit_documents(
    api: &Api,
    request: &mut Request,
    task: TaskRequest,
    mut validator: PayloadValidator,
    max_payload_bytes: u64,
) -> ApiResult {
    let (mut write, status) = (build_pending_write(request, task)?, request.route.success_status);
    let prefix = Bytes::from(request.body.read_prefix(max_payload_bytes).await?);
    // A small body is complete and valid before the cluster sees it.
    if request.body.is_finished() {
        validator.push_chunk(&prefix)?;
        let document_count = validator.finish()?;
        let payload = futures::stream::iter([Ok(prefix)]).boxed();
        let details = move || build_details(Some(document_count));
        return start_submission(api, status, write, Some(payload), details).await;
    }
    // A retry is exempt, because its task may already be registered.
    if write.task.idempotency_key.is_none() {
        api.node.replica().retention.admit_write(request.body.declared_bytes())?;
    }
    let write_set = PendingWriteSet::announce_set(api, request, &mut write.task);
    let (last_byte_time, memory_budget) =
        (request.body.watch_last_byte_time(), api.config.memory_budget.clone());
    let (sender, chunks) = StagingSender::create_channel(last_byte_time, memory_budget);

    // The channel also closes when the client disconnects, which must not register a prefix.
    let document_count = Arc::new(OnceLock::new());
    let (checked_count, final_count) = (document_count.clone(), document_count.clone());
    let completeness_check = futures::stream::iter([()]).filter_map(move |()| {
        std::future::ready(checked_count.get().is_none().then(|| Err(build_aborted_error())))
    });
    let payload = chunks.map(Ok).chain(completeness_check).boxed();
    let details = move || build_details(final_count.get().copied());
    let submission = start_submission(api, status, write, Some(payload), details);
    let send_body = async move {
        let mut upload = DocumentUpload { body: &mut request.body, api, max_payload_bytes, sender };
        let reader = match &write_set {
            Some(write_set) => write_set.create_reader().await,
            None => None,
        };
        if let Some(payload) = upload.send_chunks(prefix, Validation { validator, reader }).await? {
            document_count.get_or_init(|| payload.document_count);
            if let Some(write_set) = write_set {
                write_set.publish_set(payload.write_set);
            }
        }
        Ok(())
    };
    tokio::select! {
        biased;
        Err(error) = Box::pin(send_body) => Err(error),
        result = submission => result,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn validation_waits_for_staging_only_before_the_last_byte_or_without_memory() {
        let ((last_byte_time, receiver), budget) = (watch::channel(None), MemoryBudget::new(2000));
        let (mut sender, chunks) = StagingSender::create_channel(Some(receiver), budget.clone());
        let mut count_accepted_chunks = || {
            let send_chunk =
                |_: &u32| sender.send_chunk(vec![0; 100].into()).now_or_never().is_some();
            (0..100).take_while(send_chunk).count()
        };
        assert_eq!(count_accepted_chunks(), MAX_WAITING_CHUNK_COUNT);
        last_byte_time.send_replace(Some(Instant::now()..Instant::now()));
        assert_eq!(count_accepted_chunks(), 10);
        drop(sender);
        assert_eq!(chunks.count().await, MAX_WAITING_CHUNK_COUNT + 10);
        assert_eq!(budget.get_reserved_bytes(), 0);
    }
}
