//! The side of a write that runs on the node which received it.

mod attempts;
mod request;
mod shared_poll;
mod staging_monitor;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use lockstep_tasks::{TaskOperation, TaskState, TaskSummary, TaskType};
use lockstep_types::versions::MIN_CLUSTER_VERSION;
use lockstep_types::{ApiError, ENGINE_VERSION, ErrorCode, TaskUid};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

pub use self::attempts::build_unknown_outcome_error;
use self::attempts::{LocalState, SubmitTask, Submitter};
use self::request::build_submission;
pub use self::request::{ClientConnection, ClientState, TaskRequest};
use self::shared_poll::PollWrites;
use self::staging_monitor::{StagingMonitor, StalledUploads};
use super::arrival::MAX_CONCURRENT_INTERVAL;
use super::messages::{
    ClientKey, Intent, WriteStatus, build_abandoned_error, compute_hash, generate_request_id,
    get_poll_interval,
};
use super::registrar::Registrar;
use super::upload_write_sets::UploadWriteSets;
use crate::apply::create_upload_label;
use crate::background_tasks::BackgroundTasks;
use crate::consensus::Member;
use crate::leader_call::AttemptError;
use crate::node_context::NodeContext;
use crate::placement::list_payload_recipients;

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
    submitter: &'a Submitter,
    task: Option<SubmitTask>,
}

impl Reservation<'_> {
    /// Returns whether there was a position.
    fn release_position(&mut self) -> bool {
        self.task.take().map(|task| task.abandon_position(self.submitter)).is_some()
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.release_position();
    }
}

pub(crate) struct Writer {
    pub node: Arc<NodeContext>,
    submitter: Arc<Submitter>,
    stalled_uploads: StalledUploads,
    write_sets: UploadWriteSets,
}

impl Writer {
    pub(super) fn start(
        node: Arc<NodeContext>,
        registrar: Arc<Registrar>,
        tasks: &BackgroundTasks,
    ) -> Arc<Self> {
        node.leader_calls.register_service::<SubmitTask>(&registrar);
        node.leader_calls.register_service::<PollWrites>(&registrar);
        let shared_poll = Default::default();
        let submitter = Arc::new(Submitter { node: node.clone(), registrar, shared_poll });
        tasks.spawn_with(&submitter, async |it| {
            it.shared_poll.run_polls(&it.node, &it.registrar).await
        });
        let write_sets = UploadWriteSets::start(&node.replica.context);
        Arc::new(Self { node, submitter, stalled_uploads: Default::default(), write_sets })
    }

    /// Runs on the leader of `term`. Returns whether a task or a pending write may have each key.
    pub async fn find_known_keys(
        &self,
        keys: Vec<ClientKey>,
        term: u64,
    ) -> Result<Vec<bool>, AttemptError> {
        self.submitter.registrar.find_known_keys(keys, term).await
    }

    pub async fn submit_task(
        &self,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> Result<TaskSummary, ApiError> {
        let has_client_key = request.idempotency_key.is_some();
        // Only the leader can tell whether a request with a key repeats a registered one.
        if !has_client_key {
            request.validation_error.clone().map_or(Ok(()), Err)?;
            if body.is_some() {
                self.node.replica.retention.admit_write(0)?;
                self.check_shards_are_available(&request.operation)?;
            }
        }
        self.stage_and_register(request, body, build_details).await.map_err(|error| {
            match error.code {
                // `no_quorum` promises that the write never takes effect, but an earlier request with
                // the client's key may be in a log that this node cannot reach.
                ErrorCode::NoQuorum if has_client_key => build_unknown_outcome_error(&error),
                _ => error,
            }
        })
    }

    /// Spares the upload of a write that the log would refuse. A stale log may lack a resumption.
    fn check_shards_are_available(&self, operation: &TaskOperation) -> Result<(), ApiError> {
        let TaskOperation::Index(operation) = operation else { return Ok(()) };
        let result =
            self.node.read_state(|state| state.check_shards_are_available(operation, None));
        result
            .or_else(|error| if self.node.replica.leases.is_fresh() { Err(error) } else { Ok(()) })
    }

    async fn stage_and_register(
        &self,
        request: TaskRequest,
        body: Option<BoxStream<'_, Result<Bytes, ApiError>>>,
        build_details: impl FnOnce() -> Option<String> + Send,
    ) -> Result<TaskSummary, ApiError> {
        let (context, client) = (&self.node.replica.context, request.client.clone());
        let started_at = context.get_time().saturating_sub(client.request_age);
        let write_set = client.write_set.clone().map(|it| self.write_sets.publish_set(it));
        let write_set_id = write_set.as_ref().map(|set| set.id);
        let mut local = LocalState { client, started_at, write_set_id, ..Default::default() };
        self.wait_for_cluster_version().await?;
        let monitor = StagingMonitor::new(&self.stalled_uploads);
        let stage = async {
            let Some(body) = body else { return Ok(None) };
            let (body, declared_bytes) =
                (monitor.observe_body(body), request.client.declared_bytes);
            let is_deletion = request.operation.task_type() == TaskType::DocumentDeletion;
            let cluster_version = self.node.read_state(TaskState::cluster_version);
            let wall_time = context.runtime.clock.get_wall_time_micros();
            let label =
                create_upload_label(&request.operation, declared_bytes, cluster_version, wall_time);
            let recipient_ids =
                self.node.read_state(|state| list_payload_recipients(state, &request.operation));
            self.node
                .payloads
                .stage_upload(body, declared_bytes, is_deletion, recipient_ids, label)
                .await
                .map(Some)
        };
        let mut reservation = Reservation { submitter: &self.submitter, task: None };
        let reserve = async {
            let period = self.wait_for_last_byte(&local).await;
            local.arrival_period = Some(period.clone());
            tokio::select! {
                biased;
                () = monitor.wait_for_stall() => {}
                () = self.reserve_position(&request, local.clone(), &mut reservation.task) => {}
            }
            if reservation.release_position() {
                // No write that was sent after the reservation was listed is concurrent with this one.
                local.arrival_period =
                    Some(period.start.saturating_sub(MAX_CONCURRENT_INTERVAL)..period.end);
            }
        };
        // The staged copies exist as long as `upload`, so a retry transfers nothing again.
        let upload = {
            let mut stage = pin!(stage);
            tokio::select! {
                biased;
                upload = &mut stage => upload?,
                () = reserve => stage.await?,
            }
        };
        drop(monitor);
        if local.arrival_period.is_none() {
            local.arrival_period = Some(self.wait_for_last_byte(&local).await);
        }
        let reserved_id = reservation.task.as_ref().map(|task| task.submission.request_id);
        let id = reserved_id.unwrap_or_else(|| generate_request_id(context));
        let descriptor = upload.as_ref().map(|upload| upload.descriptor.clone());
        let mut submission =
            build_submission(request, id, context.name.clone(), descriptor, build_details())?;
        if let Some(SubmitTask { submission: reserved, .. }) = reservation.task.take() {
            submission.is_queued = reserved.is_queued;
            submission.is_confirmed = reserved.is_confirmed;
            submission.position_token = reserved.position_token;
        }
        local.first_attempt = Arc::default();
        SubmitTask { submission, local }.register_task(&self.submitter).await
    }

    /// A leader of release 0.4.0 may still register tasks under the rules of cluster version 3.
    async fn wait_for_cluster_version(&self) -> Result<(), ApiError> {
        let mut applied = self.node.consensus.watch_applied();
        let wait = async {
            while self.node.read_state(TaskState::cluster_version) < MIN_CLUSTER_VERSION {
                drop(applied.changed().await);
            }
        };
        timeout(self.node.config.write_timeout, wait).await.map_err(|_| {
            let version = self.node.read_state(TaskState::cluster_version);
            match self.node.consensus.get_view().get_leader() {
                Some(leader) => build_cluster_version_error(version, leader),
                None => self.node.leader_calls.build_no_leader_error(),
            }
        })
    }

    /// Returns the boot times between which the last byte arrived.
    async fn wait_for_last_byte(&self, local: &LocalState) -> Range<Duration> {
        let context = &self.node.replica.context;
        let (mut time, mut end) = (local.started_at, local.started_at);
        if let Some(mut receiver) = local.client.last_byte_time.clone() {
            // Without a sender the body is incomplete, and staging it fails.
            let period = receiver.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            // A stall between these readings widens the period.
            let (before, now, after) = (context.get_time(), Instant::now(), context.get_time());
            let period = period.unwrap_or(now..now);
            time = before.saturating_sub(now - period.start);
            end = after.saturating_sub(now - period.end);
        }
        let Some(connection) = &local.client.connection else { return time..end };
        let now = context.get_time();
        let min_time = time.min(now.saturating_sub(connection.get_max_request_age()));
        let pauses = &self.submitter.registrar.pauses;
        let mut duration = time - min_time + pauses.get_max_unread_duration(min_time);
        if let Some(elapsed) = connection.get_time_since_response() {
            duration = duration.min((time + elapsed).saturating_sub(now));
        }
        match duration > MAX_CONCURRENT_INTERVAL && connection.has_later_bytes() {
            true => time.saturating_sub(duration)..end,
            false => time..end,
        }
    }

    /// Keeps a position for `request` in `reservation`. Returns only if that fails. The caller then
    /// abandons `reservation`, and the write takes its position when it is submitted.
    async fn reserve_position(
        &self,
        request: &TaskRequest,
        local: LocalState,
        reservation: &mut Option<SubmitTask>,
    ) {
        if request.client.last_byte_time.as_ref().is_some_and(|time| time.borrow().is_none()) {
            return;
        }
        let (context, mut request) = (&self.node.replica.context, request.clone());
        let reserved_key = request.idempotency_key.take().map(|key| compute_hash(key.as_bytes()));
        let id = generate_request_id(context);
        if let Ok(mut submission) = build_submission(request, id, context.name.clone(), None, None)
        {
            (submission.intent, submission.reserved_key) = (Intent::Reserve, reserved_key);
            submission.declared_bytes = local.client.declared_bytes;
            let task = reservation.insert(SubmitTask { submission, local });
            drop(task.wait_for_decision(&self.submitter).await);
        }
    }

    pub async fn hold_task(
        &self,
        request: TaskRequest,
        index_uids: Vec<String>,
        details_json: Option<String>,
    ) -> Result<HeldTask, ApiError> {
        self.wait_for_cluster_version().await?;
        let (context, client) = (&self.node.replica.context, request.client.clone());
        let local = LocalState { client, started_at: context.get_time(), ..Default::default() };
        let id = generate_request_id(context);
        let mut submission =
            build_submission(request, id, context.name.clone(), None, details_json)?;
        (submission.index_uids, submission.intent) = (index_uids, Intent::Hold);
        let mut task = SubmitTask { submission, local };
        let WriteStatus::Held(last_task_uid) = task.wait_for_decision(&self.submitter).await?
        else {
            let message = "The `Idempotency-Key` belongs to a task that is already registered.";
            return Err(ApiError::new(ErrorCode::IdempotencyKeyReused, message));
        };
        let (submitter, (release, mut released)) = (self.submitter.clone(), oneshot::channel());
        let result = tokio::spawn(async move {
            loop {
                match timeout(get_poll_interval(&submitter.node.config), &mut released).await {
                    Err(_) => drop(task.wait_for_decision(&submitter).await?),
                    Ok(Ok(())) => return task.register_task(&submitter).await,
                    Ok(Err(_)) => break task.abandon_position(&submitter),
                }
            }
            Err(build_abandoned_error())
        });
        Ok(HeldTask { last_task_uid, release, result })
    }
}

fn build_cluster_version_error(version: u32, leader: &Member) -> ApiError {
    let remedy = match leader.engine_version < ENGINE_VERSION {
        true => "That leader is recorded with an earlier release: upgrade it",
        false => "This node is still copying the log: retry the write, or send it to another node",
    };
    let message = format!(
        "The write was not registered, because this release needs cluster version \
         {MIN_CLUSTER_VERSION}, and this node has applied only version {version} from the leader \
         `{}`. {remedy}.",
        leader.name
    );
    ApiError::new(ErrorCode::NoQuorum, message)
}
