//! The writes and searches of scenarios, and the delays that they meet.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use lockstep_cluster::read::ReadOptions;
use lockstep_cluster::replica::MemberCondition;
use lockstep_cluster::{HeldTask, Node, TaskRequest, WriteHead};
use lockstep_tasks::{TaskOperation, TaskSummary};
use lockstep_types::{ApiError, ErrorCode, IndexOperation, TaskUid};

use crate::checker::Write;
use crate::client_writes::create_document_write;
use crate::model_data::{PAYLOAD_MARKER, VALID_INDEX};
use crate::model_search::{Answer, SearchResult};
use crate::searches::start_search;
use crate::simulation::Simulation;

pub(super) const SMALL_BYTES: usize = 20;

pub(super) type Response = Arc<OnceLock<Result<TaskSummary, ErrorCode>>>;

pub(super) fn create_request() -> TaskRequest {
    TaskRequest::new(create_document_write(VALID_INDEX))
}

/// Submits a write as the HTTP layer does.
pub(super) async fn submit_admitted_write(
    node: &Node,
    request: TaskRequest,
    body: Option<BoxStream<'static, Result<Bytes, ApiError>>>,
) -> Result<TaskSummary, ApiError> {
    let index_uid = match &request.operation {
        TaskOperation::Index(operation) => operation.index_uid(),
        _ => None,
    };
    let head = WriteHead {
        index_uid: index_uid.unwrap_or_default(),
        idempotency_key: request.idempotency_key.as_deref(),
        authorizing_key_uid: request.authorizing_key_uid.as_deref(),
    };
    let permit = node.write_admission().admit_write(head).await?;
    let result = node.submit_task(request, body, || None).await;
    permit.finish_write(result.is_ok());
    result
}

impl Simulation {
    /// Sends a write of the document `document_id` to the host `index`.
    pub(super) fn send_request(
        &self,
        index: usize,
        request: TaskRequest,
        document_id: u64,
        body_bytes: usize,
    ) -> Response {
        let (request, body) = self.record_request(request, document_id, body_bytes);
        self.submit_request(index, request, body)
    }

    /// Adds a write of the document `document_id` to the checker, and returns its first attempt.
    pub(super) fn record_request(
        &self,
        request: TaskRequest,
        document_id: u64,
        body_bytes: usize,
    ) -> (TaskRequest, Option<Bytes>) {
        let mut body = format!("{PAYLOAD_MARKER}{document_id}").into_bytes();
        body.resize(body_bytes, b' ');
        let writes = &mut self.checker.lock().writes;
        let write_id = writes.add_write(|write_id| {
            let request = TaskRequest { custom_metadata: Some(write_id.to_string()), ..request };
            Write::new(request, Some(body.into()))
        });
        writes.begin_attempt(write_id)
    }

    pub(super) fn submit_request(
        &self,
        index: usize,
        request: TaskRequest,
        body: Option<Bytes>,
    ) -> Response {
        self.submit_stream(index, request, futures::stream::iter(body.map(Ok)).boxed())
    }

    pub(super) fn submit_stream(
        &self,
        index: usize,
        request: TaskRequest,
        body: BoxStream<'static, Result<Bytes, ApiError>>,
    ) -> Response {
        self.submit_write(index, request, Some(body))
    }

    /// The checker compares the order of registration with the arrival, which is `request_age` ago.
    pub(super) fn submit_write(
        &self,
        index: usize,
        request: TaskRequest,
        body: Option<BoxStream<'static, Result<Bytes, ApiError>>>,
    ) -> Response {
        let (response, checker) = (Response::default(), self.checker.clone());
        let slot = response.clone();
        let write_id = request.custom_metadata.as_deref().unwrap().parse().unwrap();
        self.hosts[index].spawn_operation(|node| async move {
            checker.lock().record_arrival(write_id, request.client.request_age);
            let result = submit_admitted_write(&node, request, body).await;
            drop(slot.set(result.map_err(|error| error.code)));
        });
        response
    }

    /// Takes conflicting writes of the document 1 in the order of their arrival, with their hosts.
    /// Asserts that none reverts a later one, that one is refused only for a later one with a task or
    /// one on another host, and that the retry of each refused write succeeds.
    pub(super) fn assert_order_or_refusal(&mut self, writes: &[(usize, Response)]) {
        let results = Vec::from_iter(writes.iter().map(|(_, write)| self.wait_for_uid(write)));
        assert!(results.iter().flatten().is_sorted(), "a write has reverted another: {results:?}");
        let first_uid =
            self.checker.lock().get_task_count() - results.iter().flatten().count() as u64;
        assert_eq!(results.iter().flatten().next(), Some(&first_uid), "{results:?}");
        for (offset, (index, _)) in writes.iter().enumerate() {
            let Err(error) = results[offset] else { continue };
            assert_eq!(error, ErrorCode::WriteOvertaken);
            let is_cause = |other: usize| {
                results[other].is_ok() && (other > offset || writes[other].0 != *index)
            };
            assert!(
                (0..writes.len()).any(is_cause),
                "write {offset} of {results:?} is in no doubt"
            );
            let uid = self.checker.lock().get_task_count();
            let retry = self.send_request(*index, create_request(), 1, SMALL_BYTES);
            assert_eq!(self.wait_for_uid(&retry), Ok(uid), "the retry of write {offset}");
        }
    }

    pub(super) fn wait_for_uid(&mut self, response: &Response) -> Result<TaskUid, ErrorCode> {
        self.wait_until(|_| response.get().is_some());
        response.wait().clone().map(|task| task.uid)
    }

    pub(super) fn run_request(
        &mut self,
        index: usize,
        request: TaskRequest,
        body_bytes: usize,
    ) -> Result<TaskUid, ErrorCode> {
        let response = self.send_request(index, request, 0, body_bytes);
        self.wait_for_uid(&response)
    }

    pub(super) fn wait_for_queue_length(&mut self, index: usize, expected: usize) -> Duration {
        self.wait_until(|simulation| {
            simulation.get_node(index).read_state(|state| state.queued_writes().len()) == expected
        })
    }

    /// Queues a deletion of all documents, which blocks every later write.
    pub(super) fn hold_deletion(&mut self, index: usize) -> HeldTask {
        let operation = IndexOperation::DeleteAllDocuments { index_uid: VALID_INDEX.into() };
        let mut request = TaskRequest::new(TaskOperation::Index(operation));
        let write = Write::new(request.clone(), None);
        request.custom_metadata = Some(self.checker.lock().writes.add_write(|_| write).to_string());
        let index_uids = vec![VALID_INDEX.to_owned()];
        self.call_node(index, |node| async move { node.hold_task(request, index_uids, None).await })
            .unwrap()
    }

    pub(super) fn suspend_host(&mut self, index: usize, duration: Duration) {
        self.hosts[index].resume_at = self.now + duration;
        self.hosts[index].process.as_mut().expect("it is running").skipped_time += duration;
    }

    /// Makes every preparation take a lease period, and queues a settings change.
    pub(super) fn start_slow_settings_change(&mut self, leader: usize) -> Response {
        (0..self.hosts.len())
            .for_each(|index| self.get_process(index).engine.set_batches_stalled(true));
        assert_eq!(self.run_request(leader, create_request(), SMALL_BYTES), Ok(1));
        let operation = IndexOperation::UpdateSettings {
            index_uid: VALID_INDEX.into(),
            allow_index_creation: true,
        };
        let response = self.send_request(
            leader,
            TaskRequest::new(TaskOperation::Index(operation)),
            2,
            SMALL_BYTES,
        );
        self.wait_for_queue_length(leader, 1);
        response
    }

    pub(super) fn assert_task_count_stays(&mut self, expected: u64) {
        self.run_steps(Duration::from_secs(5), |_| {});
        assert_eq!(self.checker.lock().get_task_count(), expected);
    }

    pub(super) fn run_for_millis(&mut self, milliseconds: u64) {
        self.run_steps(Duration::from_millis(milliseconds), |_| {});
    }

    pub(super) fn search_with(&mut self, index: usize, options: ReadOptions) -> SearchResult {
        let result = start_search(self, &self.hosts[index], options);
        self.wait_until(|_| result.get().is_some());
        result.wait().clone()
    }

    pub(super) fn search(&mut self, index: usize) -> SearchResult {
        self.search_with(index, ReadOptions::default())
    }

    /// Sends a search to `index` at every step for `milliseconds`, and returns the results.
    pub(super) fn search_continuously(
        &mut self,
        index: usize,
        milliseconds: u64,
    ) -> Vec<SearchResult> {
        let mut results = Vec::new();
        self.run_steps(Duration::from_millis(milliseconds), |simulation| {
            if simulation.hosts[index].get_node().is_some() {
                results.push(start_search(
                    simulation,
                    &simulation.hosts[index],
                    Default::default(),
                ));
            }
        });
        self.wait_until(|_| results.iter().all(|result| result.get().is_some()));
        assert!(!results.is_empty());
        results.iter().map(|result| result.wait().clone()).collect()
    }

    pub(super) fn assert_fresh_searches(&mut self, index: usize, milliseconds: u64) {
        for result in self.search_continuously(index, milliseconds) {
            assert!(matches!(result, Ok(Answer { is_stale: false, .. })), "{result:?}");
        }
    }

    pub(super) fn is_fresh(&self, index: usize) -> bool {
        self.hosts[index].get_node().is_some_and(|node| node.replica().leases.is_fresh())
    }

    pub(super) fn count_published_tasks(&self, index: usize) -> u64 {
        let version = self.get_process(index).engine.get_version();
        version.map_or(0, |version| version.records.len() as u64)
    }

    pub(super) fn pause_host(&mut self, index: usize, milliseconds: u64) {
        let duration = Duration::from_millis(milliseconds);
        self.hosts[index].resume_at = self.now + duration;
        self.hosts[index].process.as_mut().expect("the process is running").skipped_time +=
            duration;
    }

    /// Stalls the applier of `index` until it has lost its lease.
    pub(super) fn revoke_lease(&mut self, leader: usize, index: usize) {
        self.get_process(index).engine.set_batches_stalled(true);
        self.time_completion(leader);
        self.wait_until(|simulation| !simulation.is_fresh(index));
    }

    pub(super) fn get_condition(&self, leader: usize, index: usize) -> Option<MemberCondition> {
        let status = self.get_node(leader).replica().inspector.get_status();
        status.impaired_members.get(&self.hosts[index].config.name).copied()
    }
}
