//! What clients sent and were told (P1, P4). A task names its write in `customMetadata`.

use std::time::Duration;

use bytes::Bytes;
use lockstep_cluster::TaskRequest;
use lockstep_tasks::{Task, TaskOperation, TaskSummary};
use lockstep_types::{ApiError, Digest, ErrorCode, IndexOperation, TaskUid};

use super::Checker;
use super::tasks::ExpectedTask;
use crate::environment::SeededRandom;
use crate::model_data::{compute_hash, parse_document_id};

/// Arrivals at most this far apart are simultaneous (docs/api.md).
const MAX_CONCURRENT_INTERVAL: Duration = Duration::from_millis(25);

/// A node gives up a reservation if its disk takes this long to accept the body (docs/api.md).
const STAGING_TIMEOUT: Duration = Duration::from_secs(1);

/// One logical write. With an idempotency key it may be attempted several times.
pub struct Write {
    request: TaskRequest,
    body: Option<Bytes>,
    /// One more than the highest uid that was acknowledged before the first attempt.
    min_uid: TaskUid,
    /// Attempts that were not refused with 4xx or 503.
    unrefused_attempt_count: u32,
    acknowledgement: Option<TaskSummary>,
    registered_uid: Option<TaskUid>,
    /// When the first attempt reached a node.
    arrived_at: Option<Duration>,
    /// The same for the last attempt.
    last_arrived_at: Option<Duration>,
    /// The attempts whose clients are still waiting.
    open_attempt_count: u32,
    /// The count of writes that had been sent when an attempt was last answered or abandoned.
    sent_count_at_end: usize,
    /// When a node had processed the body. Scenarios do not record it.
    processed_at: Option<Duration>,
}

impl Write {
    pub fn new(request: TaskRequest, body: Option<Bytes>) -> Self {
        Self {
            request,
            body,
            min_uid: 0,
            unrefused_attempt_count: 0,
            acknowledgement: None,
            registered_uid: None,
            arrived_at: None,
            last_arrived_at: None,
            open_attempt_count: 0,
            sent_count_at_end: usize::MAX,
            processed_at: None,
        }
    }
}

#[derive(Default)]
pub struct WriteHistory {
    writes: Vec<Write>,
    /// Each time at which the highest acknowledged uid grew, with that uid.
    acknowledgements: Vec<(Duration, TaskUid)>,
}

impl WriteHistory {
    /// Returns the write's id, which `create_write` receives too.
    pub fn add_write(&mut self, create_write: impl FnOnce(usize) -> Write) -> usize {
        let write_id = self.writes.len();
        let min_uid = self.acknowledgements.last().map_or(0, |(_, uid)| uid + 1);
        self.writes.push(Write { min_uid, ..create_write(write_id) });
        write_id
    }

    pub fn begin_attempt(&mut self, write_id: usize) -> (TaskRequest, Option<Bytes>) {
        let write = &mut self.writes[write_id];
        write.unrefused_attempt_count += 1;
        write.open_attempt_count += 1;
        (write.request.clone(), write.body.clone())
    }

    pub(super) fn count_writes(&self) -> usize {
        self.writes.len()
    }

    pub(super) fn has_key(&self, write_id: usize) -> bool {
        self.writes[write_id].request.idempotency_key.is_some()
    }

    pub(super) fn get_registered_uid(&self, write_id: usize) -> Option<TaskUid> {
        self.writes[write_id].registered_uid
    }

    pub(super) fn is_registered(&self, write_id: usize) -> bool {
        self.writes[write_id].registered_uid.is_some()
    }

    /// Whether `other_id` arrived over [`MAX_CONCURRENT_INTERVAL`] after `write_id`. Without both
    /// arrival times, whether it was sent later.
    pub(super) fn precedes_write(&self, write_id: usize, other_id: usize) -> bool {
        match self.writes[write_id].arrived_at.zip(self.writes[other_id].arrived_at) {
            Some((time, other_time)) => other_time > time + MAX_CONCURRENT_INTERVAL,
            None => other_id > write_id,
        }
    }

    /// Whether `other_id` first arrived over [`MAX_CONCURRENT_INTERVAL`] after every attempt of
    /// `write_id`, or was sent after all of them were answered or abandoned.
    pub(super) fn precedes_all_attempts(&self, write_id: usize, other_id: usize) -> bool {
        let (write, other) = (&self.writes[write_id], &self.writes[other_id]);
        let times = write.last_arrived_at.zip(other.arrived_at);
        times.is_some_and(|(time, other_time)| other_time > time + MAX_CONCURRENT_INTERVAL)
            || (write.open_attempt_count == 0 && other_id >= write.sent_count_at_end)
    }

    /// Whether the node can have lost the reservation of `write_id`, which was closed at `closed_at`,
    /// before it had processed the body. Otherwise the reservation had become the write.
    pub(super) fn may_have_lost_reservation(&self, write_id: usize, closed_at: Duration) -> bool {
        let write = &self.writes[write_id];
        write.arrived_at.zip(write.processed_at).is_none_or(|(arrived_at, processed_at)| {
            closed_at.min(arrived_at + STAGING_TIMEOUT) <= processed_at
        })
    }

    /// Whether a queue entry with `payload_bytes` was listed before the body of `write_id` was
    /// staged. Simulated clients declare no body size, so such an entry has 0.
    pub(super) fn is_reservation(&self, write_id: usize, payload_bytes: u64) -> bool {
        payload_bytes == 0
            && self.writes[write_id].body.as_ref().is_some_and(|body| !body.is_empty())
    }

    /// Whether the write `later_id` must not pass `earlier_id`, by the table in docs/api.md.
    pub(super) fn is_conflict(&self, earlier_id: usize, later_id: usize) -> bool {
        use IndexOperation::{DeleteAllDocuments, DeleteDocumentsByFilter, UpdateSettings};
        let [earlier, later] = [earlier_id, later_id].map(|id| &self.writes[id]);
        let (TaskOperation::Index(first), TaskOperation::Index(second)) =
            (&earlier.request.operation, &later.request.operation)
        else {
            return false;
        };
        let get_document_id = |write: &Write| write.body.as_deref().and_then(parse_document_id);
        let document_ids = get_document_id(earlier).zip(get_document_id(later));
        first.list_index_uids().iter().any(|uid| second.list_index_uids().contains(uid))
            && match (first, second) {
                _ if earlier.request.changes_version_attribute => true,
                _ if later.request.changes_version_attribute => true,
                (UpdateSettings { .. }, DeleteAllDocuments { .. }) => false,
                (UpdateSettings { .. }, DeleteDocumentsByFilter { .. }) => false,
                (UpdateSettings { .. }, other) | (other, UpdateSettings { .. }) => {
                    !other.has_write_set()
                }
                _ if !(first.has_write_set() && second.has_write_set()) => true,
                _ => document_ids.is_none_or(|(left, right)| left == right),
            }
    }

    /// Chooses a write that is safe to repeat, often the newest, which may still be in progress.
    pub fn choose_keyed_write(&self, random: &SeededRandom) -> Option<usize> {
        let count = self.writes.len();
        let end = if random.sample_bool(0.5) { count } else { random.sample_index(count + 1) };
        self.writes[..end].iter().rposition(|write| write.request.idempotency_key.is_some())
    }

    /// Returns when a task with at least this uid was first acknowledged.
    pub fn find_acknowledgement_time(&self, min_uid: TaskUid) -> Option<Duration> {
        let index = self.acknowledgements.partition_point(|(_, uid)| *uid < min_uid);
        Some(self.acknowledgements.get(index)?.0)
    }

    pub fn get_acknowledged_uid(&self, write_id: usize) -> Option<TaskUid> {
        Some(self.writes[write_id].acknowledgement.as_ref()?.uid)
    }

    pub(super) fn record_abort(&mut self, uid: TaskUid) {
        if let Some(write) = self.writes.iter_mut().rfind(|it| it.registered_uid == Some(uid)) {
            let acknowledged_uid = write.acknowledgement.as_ref().map(|task| task.uid);
            assert_ne!(acknowledged_uid, Some(uid), "P1: an acknowledged task is aborted");
            write.registered_uid = None;
        }
    }

    /// Attributes a new task to its write. Returns the hash of the body and the operation that were sent.
    pub(super) fn record_registration(
        &mut self,
        task: &Task,
    ) -> (Option<Digest>, Option<IndexOperation>) {
        let metadata = task.custom_metadata.as_deref().unwrap_or_default();
        let write_id: usize = metadata.parse().expect("P1: no client sent this task");
        let (write, uid) = (&mut self.writes[write_id], task.uid);
        if let Some(first_uid) = write.registered_uid.replace(uid) {
            panic!("P1: write {write_id} is registered twice, as tasks {first_uid} and {uid}");
        }
        assert!(uid >= write.min_uid, "P1: task {uid} precedes a task acknowledged before it");
        let operation = match &write.request.operation {
            TaskOperation::Index(operation) => Some(operation.clone()),
            _ => None,
        };
        (write.body.as_deref().map(compute_hash), operation)
    }

    pub(super) fn check_responses(&self, tasks: &[ExpectedTask]) {
        for (write_id, write) in self.writes.iter().enumerate() {
            let registered = write.registered_uid.map(|uid| (uid, tasks[uid as usize].enqueued_at));
            if let Some(summary) = &write.acknowledgement {
                let expected = Some((summary.uid, summary.enqueued_at));
                assert_eq!(registered, expected, "P1: acknowledged write {write_id} is lost");
            }
            if write.unrefused_attempt_count == 0 {
                assert_eq!(registered, None, "P4: refused write {write_id} is registered");
            }
        }
    }
}

impl Checker {
    /// An attempt reached its node `age` ago.
    pub fn record_arrival(&mut self, write_id: usize, age: Duration) {
        let (write, time) = (&mut self.writes.writes[write_id], self.now - age);
        write.arrived_at = Some(write.arrived_at.map_or(time, |first| first.min(time)));
        write.last_arrived_at = write.last_arrived_at.max(Some(time));
        tracing::debug!(write_id, ?age, "write arrives");
    }

    /// The client of an attempt has its response, or has given up.
    pub fn record_attempt_end(&mut self, write_id: usize) {
        let sent_count = self.writes.count_writes();
        let write = &mut self.writes.writes[write_id];
        write.open_attempt_count -= 1;
        write.sent_count_at_end = sent_count;
    }

    pub fn record_processed_body(&mut self, write_id: usize) {
        self.writes.writes[write_id].processed_at = Some(self.now);
    }

    pub fn record_response(&mut self, write_id: usize, response: Result<TaskSummary, ApiError>) {
        let write = &mut self.writes.writes[write_id];
        let counter = match response {
            Ok(summary) => {
                let first = write.acknowledgement.get_or_insert(summary.clone());
                assert_eq!(*first, summary, "P1: a repeat of write {write_id} got another task");
                if self.writes.find_acknowledgement_time(summary.uid).is_none() {
                    self.writes.acknowledgements.push((self.now, summary.uid));
                }
                "writes acknowledged"
            }
            Err(error) if error.code == ErrorCode::WriteOutcomeUnknown => {
                "writes of unknown outcome"
            }
            Err(error) if error.code == ErrorCode::ShardUnavailable && self.history.has_split => {
                write.unrefused_attempt_count -= 1;
                "writes refused for an unavailable shard"
            }
            Err(error) => {
                let is_invalid_split =
                    matches!(error.code, ErrorCode::BadRequest | ErrorCode::ReplicaUnavailable)
                        && matches!(write.request.operation, TaskOperation::SplitShard(_));
                let is_expected = is_invalid_split
                    || matches!(
                        error.code,
                        ErrorCode::NoQuorum
                            | ErrorCode::WriteOvertaken
                            | ErrorCode::TooManyRequests
                            | ErrorCode::NoSpaceLeftOnDevice
                            | ErrorCode::MalformedPayload
                    );
                assert!(is_expected, "P4: write {write_id} failed with {error:?}");
                write.unrefused_attempt_count -= 1;
                "writes refused"
            }
        };
        self.count_event(counter);
    }
}
