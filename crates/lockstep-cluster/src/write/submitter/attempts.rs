//! The attempts with which a submitter brings one write to a decision.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lockstep_runtime::Lane;
use lockstep_tasks::TaskSummary;
use lockstep_types::{ApiError, ErrorCode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::request::ClientState;
use super::shared_poll::{SharedPoll, Subscription};
use crate::consensus::ClusterView;
use crate::leader_call::{AttemptError, LeaderRequest};
use crate::node_context::NodeContext;
use crate::placement::wait_for_task_decision;
use crate::write::arrival::ArrivalClaim;
use crate::write::messages::{
    Intent, Submission, WriteStatus, build_abandoned_error, build_stopped_clock_error,
};
use crate::write::registrar::Registrar;
use crate::write::upload_write_sets::WriteSetId;

/// What the writes of one node share.
pub(super) struct Submitter {
    pub node: Arc<NodeContext>,
    pub registrar: Arc<Registrar>,
    pub shared_poll: SharedPoll,
}

/// What only the submitter knows about a write. Every `Duration` is a boot time.
#[derive(Clone, Default)]
pub(super) struct LocalState {
    pub client: ClientState,
    /// When the request began to wait on this machine.
    pub started_at: Duration,
    /// Contains the arrival of the last byte. `None` if the write has no arrival of its own.
    pub arrival_period: Option<Range<Duration>>,
    /// The last term in which an attempt was sent, and the time of its first attempt.
    pub first_attempt: Arc<Mutex<Option<(u64, Duration)>>>,
    /// The term whose leader has the write's content, and needs only heartbeats.
    pub submitted_term: Option<u64>,
    pub write_set_id: Option<WriteSetId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SubmitTask {
    /// Boxed, because every future of an attempt holds a copy of this struct.
    pub submission: Box<Submission>,
    #[serde(skip)]
    pub local: LocalState,
}

impl LeaderRequest for SubmitTask {
    type Handler = Registrar;
    type Output = WriteStatus;
    const SERVICE: &'static str = "write.task";
    const LANE: Lane = Lane::Payload;

    fn begin_attempt(&mut self, registrar: &Registrar, view: &ClusterView) {
        self.submission.is_abandoned = self.is_abandoned(registrar);
        let (Self { submission, local }, context) = (self, &*registrar.context);
        submission.is_heartbeat = local.submitted_term == Some(view.term);
        submission.upload.take_if(|_| submission.is_heartbeat);
        submission.write_set_id = local.write_set_id;
        let mut first_attempt = local.first_attempt.lock();
        first_attempt.take_if(|(term, _)| *term != view.term);
        let (_, sent_at) = *first_attempt.get_or_insert((view.term, context.get_time()));
        let clock = context.consensus.leader_clock();
        submission.sent_at = clock.has_time(view.term).then(|| clock.bound_time(sent_at));
        submission.arrival =
            local.arrival_period.as_ref().map(|it| ArrivalClaim::new(context, view.term, it));
    }

    async fn execute_request(
        self,
        registrar: &Registrar,
        term: u64,
        deadline: Instant,
    ) -> Result<WriteStatus, AttemptError> {
        registrar.handle_submission(self.submission, term, deadline).await
    }
}

impl SubmitTask {
    fn is_abandoned(&self, registrar: &Registrar) -> bool {
        let LocalState { client, started_at, .. } = &self.local;
        client.connection.as_ref().is_some_and(|connection| connection.is_closed())
            || client.is_disconnected.load(Ordering::Relaxed)
            || registrar.pauses.has_paused_since(*started_at)
    }

    /// Frees the write's position, if it has one, in the background.
    pub fn abandon_position(mut self, submitter: &Submitter) {
        let (node, registrar) = (submitter.node.clone(), submitter.registrar.clone());
        (self.submission.intent, self.local.submitted_term) = (Intent::Abandon, None);
        tokio::spawn(async move {
            node.leader_calls.call_leader(&registrar, self, node.config.write_timeout).await
        });
    }

    /// Repeats the submission until the write is registered, refused or held.
    pub async fn wait_for_decision(
        &mut self,
        submitter: &Submitter,
    ) -> Result<WriteStatus, ApiError> {
        let Submitter { node, registrar, shared_poll } = submitter;
        let mut subscription = Subscription::default();
        self.local.submitted_term = None;
        loop {
            let is_queued = self.submission.is_queued;
            let is_generated = self.submission.record.idempotency_key.is_generated;
            let is_heartbeat = self.local.submitted_term.is_some();
            // The heartbeat of a write that has a position withdraws it.
            if is_generated && !is_queued && !is_heartbeat && self.is_abandoned(registrar) {
                // A reservation, or an attempt at an earlier leader, may have listed the write.
                self.clone().abandon_position(submitter);
                return Err(build_abandoned_error());
            }
            self.submission.is_confirmed |= is_queued && !self.is_abandoned(registrar);
            let attempt =
                node.leader_calls.call_leader(registrar, self.clone(), node.config.write_timeout);
            let status = attempt.await.map_err(|error| match is_queued {
                true => build_unknown_outcome_error(&error),
                false => error,
            })?;
            if !matches!(status, WriteStatus::Queued) {
                // The request id may change.
                subscription = Subscription::default();
            }
            self.local.submitted_term = self.local.first_attempt.lock().map(|(term, _)| term);
            match status {
                WriteStatus::Incomplete => self.local.submitted_term = None,
                WriteStatus::Positioned(token) => self.submission.position_token = Some(token),
                WriteStatus::Queued if is_queued && self.submission.intent == Intent::Register => {
                    let wait = shared_poll
                        .wait_for_heartbeat(self.submission.request_id, &mut subscription);
                    wait.await.map_err(|error| build_unknown_outcome_error(&error))?;
                }
                WriteStatus::Queued => self.submission.is_queued = true,
                WriteStatus::Duplicate(id) => {
                    // The position and the arrival are those of the original request.
                    (self.submission.request_id, self.local.arrival_period) = (id, None);
                    self.submission.is_queued = true;
                }
                WriteStatus::Rejected(error) => {
                    if error == build_stopped_clock_error() {
                        node.consensus.leader_clock().discard_old_samples();
                    }
                    return Err(error);
                }
                WriteStatus::Registered(_) | WriteStatus::Held(_) => {
                    self.submission.is_queued = true;
                    return Ok(status);
                }
            }
        }
    }

    pub async fn register_task(&mut self, submitter: &Submitter) -> Result<TaskSummary, ApiError> {
        self.submission.intent = Intent::Register;
        loop {
            // `Held` may answer an earlier attempt of a write that was held.
            if let WriteStatus::Registered(task) = self.wait_for_decision(submitter).await? {
                if task.needs_decision {
                    let (context, config) =
                        (&submitter.node.replica.context, &submitter.node.config);
                    wait_for_task_decision(context, task.uid, config.write_timeout).await?;
                }
                return Ok(task);
            }
        }
    }
}

pub fn build_unknown_outcome_error(cause: &ApiError) -> ApiError {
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
