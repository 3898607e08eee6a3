//! The side of a write that runs on the node which received it.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, maybe_done};
use futures::stream::BoxStream;
use lockstep_payload::UploadDescriptor;
use lockstep_runtime::Lane;
use lockstep_tasks::{
    IdempotencyKey, MAX_TASK_RECORD_BYTES, RegisterTask, RequestId, TaskOperation, TaskSummary,
    TaskType, migration,
};
use lockstep_types::{ApiError, Digest, ErrorCode, IndexOperation, TaskUid};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use super::arrival_time::{
    ARRIVAL_ORDER_VERSION, ArrivalStamp, MAX_CONCURRENT_INTERVAL, RetryDelay,
};
use super::capacity_check::CapacityCheck;
use super::messages::{
    Intent, Submission, WriteStatus, build_abandoned_error, build_clock_drift_error,
    get_poll_interval,
};
use super::registrar::Registrar;
use super::shared_poll::{SharedPoll, Subscription};
use super::staging_monitor::{StagingMonitor, StalledUploads};
use super::submitter_monitor::generate_request_id;
use crate::clock::BootTimestamp;
use crate::consensus::ClusterView;
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;

/// How long the confirmation of a write waits for a sample of the leader's clock.
const CLOCK_SAMPLE_TIMEOUT: Duration = Duration::from_millis(100);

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
    /// Applies only before `ARRIVAL_ORDER_VERSION`.
    pub precondition: Option<Arc<dyn Precondition>>,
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
            precondition: None,
        }
    }
}

/// A check that runs while its write is first in the queue, and blocks the conflicting later writes.
pub trait Precondition: std::fmt::Debug + Send + Sync {
    /// No conflicting earlier write has a task above `last_task_uid`. An error refuses the write.
    fn check_state(&self, last_task_uid: TaskUid) -> BoxFuture<'_, Result<(), ApiError>>;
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
    /// Receives the time at which the request's last byte reached this machine, which may be long
    /// before the body stream ends. If `None`, that was `request_age` ago.
    pub last_byte_time: Option<watch::Receiver<Option<Instant>>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SubmitTask {
    submission: Submission,
    #[serde(skip)]
    client: ClientState,
    /// On the submitter's boot clock.
    #[serde(skip)]
    arrived_at: Duration,
    /// When the last byte arrived, on the same clock. `None` for a held write.
    #[serde(skip)]
    last_byte_at: Option<Duration>,
    /// As in [`ArrivalStamp`].
    #[serde(skip)]
    was_reserved: bool,
    /// As in [`ArrivalStamp`].
    #[serde(skip)]
    max_age_error: Duration,
    /// As in [`ArrivalStamp`].
    #[serde(skip)]
    retry_delay: Option<RetryDelay>,
    /// As in [`ArrivalStamp`].
    #[serde(skip)]
    is_listing_confirmed: bool,
    /// The term of the first attempt with this request id.
    #[serde(skip)]
    first_term: Arc<OnceLock<u64>>,
    /// The last term in which an attempt was sent, and the time of its first attempt.
    #[serde(skip)]
    first_attempt: Arc<Mutex<Option<(u64, BootTimestamp)>>>,
    /// The last leader process for which a stamp assumed equal clock rates.
    #[serde(skip)]
    equal_rate_process_id: Arc<Mutex<Option<u64>>>,
    /// The attempts that can give the write a position, including those of its reservation.
    #[serde(skip)]
    positioning_attempt_count: Arc<AtomicU32>,
}

impl LeaderRequest for SubmitTask {
    type Handler = Writer;
    type Output = WriteStatus;
    const SERVICE: &'static str = "write.task";
    const LANE: Lane = Lane::Payload;

    fn begin_attempt(&mut self, writer: &Writer, view: &ClusterView) {
        self.first_term.get_or_init(|| view.term);
        let mut first_attempt = self.first_attempt.lock();
        let now = writer.node.replica.context.clock.estimate_leader_time(view);
        first_attempt.take_if(|(term, time)| {
            *term != view.term || now.is_some_and(|now| now.process_id != time.process_id)
        });
        *first_attempt = first_attempt.or(now.map(|now| (view.term, now)));
        self.submission.first_sent_at = first_attempt.map(|(_, time)| time);
        let (boot_time, clock) =
            (writer.node.runtime.clock.get_boot_time(), &writer.node.replica.context.clock);
        self.submission.age = boot_time - self.arrived_at;
        // Only the leader knows the cluster version: this node's log may be empty or behind.
        self.submission.arrival_stamp = self.last_byte_at.map(|time| ArrivalStamp {
            local_time: clock.build_timestamp(time),
            age: boot_time - time,
            sent_at: clock.bound_leader_time(view),
            strict_bounds: clock.bound_leader_time_strictly(view, time),
            was_reserved: self.was_reserved,
            max_age_error: self.max_age_error,
            has_drift: clock.has_drift(view, time),
            log_time: clock.bound_log_time(time),
            unsampled_log_time: clock.estimate_unsampled_log_time(time),
            is_listing_confirmed: self.is_listing_confirmed && self.retry_delay.is_none(),
            retry_delay: self.retry_delay,
        });
        if let Some(ArrivalStamp { has_drift: false, sent_at: Some(time), .. }) =
            self.submission.arrival_stamp
        {
            *self.equal_rate_process_id.lock() = Some(time.lower_bound.process_id);
        }
        if !self.submission.is_heartbeat {
            self.positioning_attempt_count.fetch_add(1, Ordering::Relaxed);
        }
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
        request_id: RequestId,
        arrived_at: Duration,
        upload: Option<UploadDescriptor>,
        details_json: Option<String>,
    ) -> Result<Self, ApiError> {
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
            arrival_stamp: None,
            position_token: None,
            declared_bytes: 0,
            changes_version_attribute: request.changes_version_attribute,
            first_unapplied_task_uid: request.first_unapplied_task_uid,
            validation_error: request.validation_error,
            alternate_request_hash,
            reserved_key: None,
        };
        Ok(Self {
            submission,
            client: request.client,
            arrived_at,
            last_byte_at: None,
            was_reserved: false,
            max_age_error: Duration::ZERO,
            retry_delay: None,
            is_listing_confirmed: false,
            first_term: Arc::default(),
            first_attempt: Arc::default(),
            equal_rate_process_id: Arc::default(),
            positioning_attempt_count: Arc::default(),
        })
    }

    fn set_last_byte_time(&mut self, writer: &Writer, last_byte_at: Option<Duration>) {
        self.last_byte_at = last_byte_at;
        if let Some((time, connection)) = last_byte_at.zip(self.client.connection.as_ref()) {
            let now = writer.node.runtime.clock.get_boot_time();
            let min_time = time.min(now.saturating_sub(connection.get_max_request_age()));
            let mut duration =
                time - min_time + writer.registrar.pauses.get_max_unread_duration(min_time);
            if let Some(elapsed) = connection.get_time_since_response() {
                duration = duration.min((time + elapsed).saturating_sub(now));
            }
            if duration > MAX_CONCURRENT_INTERVAL && connection.has_later_bytes() {
                self.max_age_error = duration;
            }
        }
    }

    fn is_abandoned(&self, writer: &Writer) -> bool {
        self.client.connection.as_ref().is_some_and(|connection| connection.is_closed())
            || self.client.is_disconnected.load(Ordering::Relaxed)
            || writer.registrar.pauses.has_paused_since(self.arrived_at)
            || self.has_invalid_stamp(writer)
    }

    /// Whether the leader may have positioned the write by a stamp that a later sample has refuted.
    fn has_invalid_stamp(&self, writer: &Writer) -> bool {
        let context = &writer.node.replica.context;
        let view = context.consensus.get_view();
        self.last_byte_at.is_some_and(|time| context.clock.has_drift(&view, time))
            && (context.clock.estimate_leader_time(&view))
                .is_some_and(|time| *self.equal_rate_process_id.lock() == Some(time.process_id))
    }

    /// Whether all attempts went to the current leader, and no sample has refuted their stamps.
    fn has_only_valid_stamps(&self, writer: &Writer) -> bool {
        let context = &writer.node.replica.context;
        let view = context.consensus.get_view();
        let has_drift = self.last_byte_at.is_none_or(|time| context.clock.has_drift(&view, time));
        view.leader_id.is_some()
            && self.first_term.get() == Some(&view.term)
            && (!has_drift || self.equal_rate_process_id.lock().is_none())
    }

    /// Whether an unlisted write that the leader has refused with `error` can take a new position. A
    /// second attempt might still be in the network, and restore the position of the invalid stamp.
    fn may_renew_stamp(&self, writer: &Writer, error: &ApiError) -> bool {
        *error == build_abandoned_error()
            && self.has_invalid_stamp(writer)
            && self.positioning_attempt_count.load(Ordering::Relaxed) == 1
    }

    /// Awaits `attempt`, and a clock sample that shows any drift until the write's arrival. The two
    /// run concurrently, unless a known drift makes the stamp's precision depend on the sample.
    async fn await_attempt_and_sample(
        &self,
        writer: &Writer,
        attempt: impl Future<Output = Result<WriteStatus, ApiError>>,
    ) -> Result<WriteStatus, ApiError> {
        let context = &writer.node.replica.context;
        let Some(time) = self.last_byte_at.filter(|_| !self.submission.is_queued) else {
            return attempt.await;
        };
        if context.clock.has_drift(&context.consensus.get_view(), time) {
            context.clock.refresh_leader_sample(time).await;
        }
        let mut attempt = pin!(attempt);
        let mut sample = pin!(maybe_done(context.clock.refresh_leader_sample(time)));
        let result = tokio::select! {
            biased;
            result = &mut attempt => result,
            () = &mut sample => attempt.await,
        };
        if let Ok(WriteStatus::Positioned(_) | WriteStatus::Queued) = result {
            let finish_sample = async {
                sample.await;
                // The leader may have been unreachable when the attempt began.
                context.clock.refresh_leader_sample(time).await;
            };
            timeout(CLOCK_SAMPLE_TIMEOUT, finish_sample).await.unwrap_or_default();
        }
        result
    }

    /// Repeats the submission for as long as the leader answers `Queued`.
    async fn wait_for_decision(&mut self, writer: &Arc<Writer>) -> Result<WriteStatus, ApiError> {
        let (node, mut is_heartbeat) = (&writer.node, false);
        let mut subscription = Subscription::default();
        loop {
            let is_queued = self.submission.is_queued;
            let is_generated = self.submission.record.idempotency_key.is_generated;
            // The heartbeat of a write that has a position withdraws it.
            if is_generated && !is_queued && !is_heartbeat && self.is_abandoned(writer) {
                // A reservation, or an attempt at an earlier leader, may have listed the write.
                drop(Reservation { writer, task: Some(self.clone()) });
                return Err(build_abandoned_error());
            }
            if is_queued && !self.submission.is_confirmed && !self.is_abandoned(writer) {
                self.submission.is_confirmed = true;
                self.is_listing_confirmed = self.has_only_valid_stamps(writer);
            }
            let mut request = self.clone();
            request.submission.is_heartbeat = is_heartbeat;
            request.submission.upload.take_if(|_| is_heartbeat);
            let attempt = node.leader_calls.call_leader(writer, request, node.config.write_timeout);
            let result = match is_heartbeat {
                true => attempt.await,
                false => self.await_attempt_and_sample(writer, attempt).await,
            };
            if !matches!(result, Ok(WriteStatus::Queued)) {
                // The request id may change.
                subscription = Subscription::default();
            }
            match result {
                Ok(WriteStatus::Queued) => {
                    (self.submission.is_queued, is_heartbeat) = (true, true);
                    if is_queued
                        && self.submission.intent == Intent::Register
                        && writer.orders_by_arrival()
                    {
                        let id = self.submission.request_id;
                        let wait = writer.shared_poll.wait_for_heartbeat(id, &mut subscription);
                        wait.await.map_err(|error| build_unknown_outcome_error(&error))?;
                    }
                }
                Ok(WriteStatus::Duplicate(request_id)) => {
                    // The position is that of the original request.
                    (self.submission.request_id, self.last_byte_at) = (request_id, None);
                    (self.submission.is_queued, is_heartbeat) = (true, true);
                }
                Ok(WriteStatus::Joined(request_id, delay)) => {
                    (self.submission.request_id, self.retry_delay) = (request_id, Some(delay));
                    (self.submission.is_queued, is_heartbeat) = (true, true);
                }
                Ok(WriteStatus::Positioned(token)) => {
                    (self.submission.position_token, is_heartbeat) = (Some(token), true);
                }
                Ok(WriteStatus::Incomplete) => is_heartbeat = false,
                Ok(WriteStatus::Rejected(error)) => return Err(error),
                Ok(status) => {
                    self.submission.is_queued = true;
                    return Ok(status);
                }
                Err(error) if is_queued => return Err(build_unknown_outcome_error(&error)),
                Err(error) if self.may_renew_stamp(writer, &error) => {
                    *self.equal_rate_process_id.lock() = None;
                    (self.submission.position_token, is_heartbeat) = (None, false);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Holds the write until `precondition` is decided. Fails only if the write is not registered.
    async fn check_precondition(
        &mut self,
        writer: &Arc<Writer>,
        precondition: &dyn Precondition,
    ) -> Result<(), ApiError> {
        self.submission.intent = Intent::Hold;
        let result = match self.wait_for_decision(writer).await? {
            // The leader asks for no confirmation of a held write that reaches it late.
            WriteStatus::Held(_) if !self.submission.is_confirmed && self.is_abandoned(writer) => {
                Err(build_abandoned_error())
            }
            WriteStatus::Held(Some(last_task_uid)) => {
                self.hold_position(writer, precondition.check_state(last_task_uid)).await?
            }
            _ => Ok(()),
        };
        if result.is_err() {
            self.submission.intent = Intent::Abandon;
            // Another request with the same idempotency key may have passed the check.
            if let Ok(WriteStatus::Registered(_)) = self.wait_for_decision(writer).await {
                return Ok(());
            }
        }
        result
    }

    /// Repeats the submission of a held write until `future` completes.
    async fn hold_position<T>(
        &mut self,
        writer: &Arc<Writer>,
        future: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let mut future = pin!(future);
        loop {
            if let Ok(output) = timeout(get_poll_interval(&writer.node.config), &mut future).await {
                return Ok(output);
            }
            self.wait_for_decision(writer).await?;
        }
    }

    async fn register_task(&mut self, writer: &Arc<Writer>) -> Result<TaskSummary, ApiError> {
        self.submission.intent = Intent::Register;
        loop {
            // `Held` may answer an earlier attempt of a write that was held.
            match self.wait_for_decision(writer).await {
                Ok(WriteStatus::Registered(task)) => return Ok(task),
                Ok(_) => {}
                Err(error)
                    if error == build_abandoned_error() && self.has_invalid_stamp(writer) =>
                {
                    return Err(build_clock_drift_error());
                }
                Err(error) => return Err(error),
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

/// The position of a write whose body is not yet staged. Dropping it frees the position.
struct Reservation<'a> {
    writer: &'a Arc<Writer>,
    task: Option<SubmitTask>,
}

impl Reservation<'_> {
    /// `task` must have the reservation's request id.
    fn transfer_position(&mut self, task: &mut SubmitTask) {
        if let Some(reserved) = self.task.take() {
            task.equal_rate_process_id = reserved.equal_rate_process_id;
            task.positioning_attempt_count = reserved.positioning_attempt_count;
            task.first_term = reserved.first_term;
            task.is_listing_confirmed = reserved.is_listing_confirmed;
            task.submission.is_queued = reserved.submission.is_queued;
            task.submission.is_confirmed = reserved.submission.is_confirmed;
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let (writer, Some(mut task)) = (self.writer.clone(), self.task.take()) else { return };
        task.submission.intent = Intent::Abandon;
        tokio::spawn(async move {
            let node = &writer.node;
            node.leader_calls.call_leader(&writer, task, node.config.write_timeout).await
        });
    }
}

pub(crate) struct Writer {
    pub node: Arc<NodeContext>,
    pub(super) registrar: Registrar,
    pub(super) capacity_check: CapacityCheck,
    pub(super) shared_poll: SharedPoll,
    pub(super) stalled_uploads: StalledUploads,
}

impl Writer {
    pub async fn submit_task(
        self: &Arc<Self>,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> Result<TaskSummary, ApiError> {
        let has_client_key = request.idempotency_key.is_some();
        let convert_error = |error: ApiError| match error.code {
            // `no_quorum` promises that the write never takes effect, but an earlier request with
            // the client's key may be in a log that this node cannot reach.
            ErrorCode::NoQuorum if has_client_key => build_unknown_outcome_error(&error),
            _ => error,
        };
        if let Some(error) = &request.validation_error
            && !(has_client_key && self.orders_by_arrival())
        {
            return Err(convert_error(error.clone()));
        }
        let arrived_at =
            self.node.runtime.clock.get_boot_time().saturating_sub(request.client.request_age);
        // Only the leader can tell whether a request with a key repeats a registered one.
        if !has_client_key && body.is_some() {
            self.node.replica.retention.admit_write(0)?;
        }
        let submit = async {
            let monitor = StagingMonitor::new(&self.stalled_uploads);
            let stage = async {
                let Some(body) = body else { return Ok(None) };
                let body = monitor.observe_body(body);
                let is_deletion = request.operation.task_type() == TaskType::DocumentDeletion;
                self.node
                    .payloads
                    .stage_upload(body, request.client.declared_bytes, is_deletion)
                    .await
                    .map(Some)
            };
            let (mut last_byte_at, mut reservation, mut was_reserved) = (None, None, false);
            let reserve = async {
                last_byte_at = Some(self.wait_for_last_byte(&request.client, arrived_at).await);
                tokio::select! {
                    biased;
                    () = monitor.wait_for_stall() => {}
                    () = self.reserve_position(&request, arrived_at, last_byte_at, &mut reservation) => {}
                }
                was_reserved = reservation.is_some();
                drop(Reservation { writer: self, task: reservation.take() });
            };
            // The staged copies exist as long as `upload`, so a retry transfers nothing again.
            let upload = {
                let mut stage = pin!(stage);
                tokio::select! {
                    biased;
                    upload = &mut stage => upload,
                    () = reserve => stage.await,
                }
            };
            drop(monitor);
            let mut reservation = Reservation { writer: self, task: reservation };
            let upload = upload?;
            let last_byte_at = match last_byte_at {
                Some(time) => time,
                None => self.wait_for_last_byte(&request.client, arrived_at).await,
            };
            let request_id = match &reservation.task {
                Some(task) => task.submission.request_id,
                None => generate_request_id(&self.node.replica.context),
            };
            let descriptor = upload.as_ref().map(|upload| upload.descriptor.clone());
            let (details, precondition) = (build_details(), request.precondition.clone());
            let mut task =
                SubmitTask::new(&self.node, request, request_id, arrived_at, descriptor, details)?;
            task.set_last_byte_time(self, Some(last_byte_at));
            task.was_reserved = was_reserved;
            if reservation.task.is_none() {
                self.capacity_check.check_write(self, &task.submission).await?;
            }
            reservation.transfer_position(&mut task);
            // The version may have been raised during the upload. A reservation cannot be held.
            if let Some(precondition) = precondition.filter(|_| !self.orders_by_arrival()) {
                task.check_precondition(self, &*precondition).await?;
            }
            task.register_task(self).await
        };
        submit.await.map_err(convert_error)
    }

    fn orders_by_arrival(&self) -> bool {
        let consensus = &self.node.replica.context.consensus;
        consensus.read_state(|state| state.cluster_version()) >= ARRIVAL_ORDER_VERSION
    }

    /// Returns the boot time at which the last byte arrived.
    async fn wait_for_last_byte(&self, client: &ClientState, arrived_at: Duration) -> Duration {
        let Some(mut receiver) = client.last_byte_time.clone() else { return arrived_at };
        // Without a sender the body is incomplete, and staging it fails.
        let time = receiver.wait_for(Option::is_some).await.ok().and_then(|time| *time);
        let age = time.map_or(Duration::ZERO, |time| time.elapsed());
        self.node.runtime.clock.get_boot_time().saturating_sub(age)
    }

    /// Keeps a position for `request` in `reservation`. Returns only if that fails. The caller then
    /// abandons `reservation`, and the write takes its position when it is submitted.
    async fn reserve_position(
        self: &Arc<Self>,
        request: &TaskRequest,
        arrived_at: Duration,
        last_byte_at: Option<Duration>,
        reservation: &mut Option<SubmitTask>,
    ) {
        let last_byte_time = request.client.last_byte_time.as_ref();
        let is_incomplete = last_byte_time.is_some_and(|time| time.borrow().is_none());
        if !self.orders_by_arrival() || is_incomplete {
            return;
        }
        let declared_bytes = request.client.declared_bytes;
        let key = build_idempotency_key(request, 0, None);
        let request = TaskRequest { idempotency_key: None, ..request.clone() };
        let request_id = generate_request_id(&self.node.replica.context);
        *reservation =
            SubmitTask::new(&self.node, request, request_id, arrived_at, None, None).ok();
        if let Some(task) = reservation {
            task.set_last_byte_time(self, last_byte_at);
            (task.submission.intent, task.submission.declared_bytes) =
                (Intent::Reserve, declared_bytes);
            task.submission.reserved_key = (!key.is_generated).then_some(key.key);
            drop(task.wait_for_decision(self).await);
        }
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
            generate_request_id(&self.node.replica.context),
            self.node.runtime.clock.get_boot_time(),
            None,
            details_json,
        )?;
        (task.submission.index_uids, task.submission.intent) = (index_uids, Intent::Hold);
        let WriteStatus::Held(last_task_uid) = task.wait_for_decision(self).await? else {
            let message = "The `Idempotency-Key` belongs to a task that is already registered.";
            return Err(ApiError::new(ErrorCode::IdempotencyKeyReused, message));
        };
        let (writer, (release, released)) = (self.clone(), oneshot::channel());
        let result = tokio::spawn(async move {
            if task.hold_position(&writer, released).await?.is_ok() {
                return task.register_task(&writer).await;
            }
            task.submission.intent = Intent::Abandon;
            task.wait_for_decision(&writer).await?;
            Err(build_abandoned_error())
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
