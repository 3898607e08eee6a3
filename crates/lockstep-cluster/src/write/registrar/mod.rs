//! The leader's side of writes: one task that receives them, and runs a [`Session`] while this node
//! leads.

mod apply_window;
mod batching;
mod conflicts;
mod entry;
mod order;
mod session;
mod submitter_monitor;
mod uploaded_set;

use std::collections::BTreeSet;
use std::sync::Arc;

use lockstep_tasks::{Command, PayloadStatus, RequestId, TaskState};
use lockstep_types::{ErrorCode, PayloadId, TimestampMicros};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::entry::Outcome;
pub use self::session::MAX_UNLISTED_WRITE_COUNT;
use self::session::{Attempt, Event, Poll, Session};
use self::submitter_monitor::SubmitterMonitor;
use super::messages::{ClientKey, Submission, WriteStatus, get_poll_interval};
use super::pause::PauseDetector;
use crate::apply::Preparer;
use crate::cluster_version::raise_initial_version;
use crate::consensus::ConsensusError;
use crate::leader_call::AttemptError;
use crate::replica::{ReplicaContext, ReplicaState, count_tasks};
use crate::retention::RetentionPlanner;
use crate::{ClusterConfig, ReplicaComponents};

/// A submitter of an earlier cluster version cannot decode `write_overtaken`.
const OVERTAKEN_CODE_VERSION: u32 = 5;

/// The payload ids that this process has issued. A restarted process never resumes its term.
#[derive(Default)]
pub(super) struct PayloadIds {
    next_sequence: u64,
    /// Neither registered nor closed, as far as is known.
    pending: BTreeSet<PayloadId>,
}

impl PayloadIds {
    pub fn issue_id(&mut self, term: u64) -> PayloadId {
        let id = PayloadId { term, sequence: self.next_sequence };
        self.next_sequence += 1;
        self.pending.insert(id);
        id
    }

    /// The ids that the log has to close, so that their files become orphans.
    pub fn list_unused_ids(
        &mut self,
        state: &TaskState,
        used: &BTreeSet<PayloadId>,
    ) -> Vec<PayloadId> {
        self.pending.retain(|id| state.get_payload_status(*id) == PayloadStatus::Pending);
        self.pending.difference(used).copied().collect()
    }
}

pub(crate) struct Registrar {
    pub(super) config: Arc<ClusterConfig>,
    pub(super) context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    pub(super) preparer: Arc<Preparer>,
    pub(super) retention: Arc<RetentionPlanner>,
    pub(super) pauses: PauseDetector,
    submitters: SubmitterMonitor,
    sender: mpsc::UnboundedSender<Event>,
    receiver: Mutex<mpsc::UnboundedReceiver<Event>>,
}

impl Registrar {
    pub fn new(config: Arc<ClusterConfig>, replica: &ReplicaComponents) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            config,
            context: replica.context.clone(),
            state: replica.state.clone(),
            preparer: replica.preparer.clone(),
            retention: replica.retention.clone(),
            pauses: PauseDetector::new(replica.context.runtime.clock.clone()),
            submitters: SubmitterMonitor::default(),
            sender,
            receiver: Mutex::new(receiver),
        }
    }

    /// Never returns.
    pub async fn run(&self) {
        futures::future::join3(
            self.pauses.run(),
            self.submitters.run(&self.context),
            self.run_sessions(),
        )
        .await;
    }

    async fn run_sessions(&self) {
        let consensus = &self.context.consensus;
        let (mut events, mut payload_ids) = (self.receiver.lock().await, PayloadIds::default());
        loop {
            let term = tokio::select! {
                biased;
                view = consensus.wait_for_view(|view| view.is_active_leader(view.term)) => view.term,
                Some(event) = events.recv() => {
                    reject_event(event);
                    continue;
                }
            };
            let lead = async {
                // Once this entry is applied, the state holds the outcome of every earlier proposal.
                // Raft rejects it until a majority has answered. The attempts wait meanwhile, because
                // the repetition of a rejected one would arrive behind later writes.
                let barrier = Command::CloseWrites { request_ids: Vec::new() };
                while consensus.propose(term, barrier.clone()).await.is_err() {
                    sleep(self.config.raft.heartbeat_interval / 5).await;
                }
                // A rejected write is repeated after one heartbeat interval and one round trip.
                let retried_at = Instant::now() + self.config.raft.heartbeat_interval * 3 / 2;
                raise_initial_version(consensus, term).await?;
                self.context.clock.wait_for_majority().await;
                sleep_until(retried_at).await;
                Session::new(self, term, &mut payload_ids).run(&mut events).await
            };
            if let Some(Err::<(), ConsensusError>(error)) =
                consensus.run_while_leading(term, lead).await
            {
                tracing::debug!(%error, "the registration of writes is interrupted");
                sleep(self.config.raft.heartbeat_interval / 5).await;
            }
        }
    }

    /// Runs one attempt. It ends when the write is decided, or has been listed for a poll interval.
    pub(super) async fn handle_submission(
        &self,
        submission: Box<Submission>,
        term: u64,
        deadline: Instant,
    ) -> Outcome {
        let (consensus, received_at) = (&self.context.consensus, self.context.get_time());
        let request_id = submission.request_id;
        let keyed_submission =
            (!submission.record.idempotency_key.is_generated).then(|| submission.clone());
        let (responder, mut response) = oneshot::channel();
        let attempt = Attempt { submission, received_at, deadline, responder };
        self.sender.send(Event::Attempt(attempt)).map_err(|_| AttemptError::NotLeader)?;
        let outcome = loop {
            if let Ok(outcome) = timeout(get_poll_interval(&self.config), &mut response).await {
                break outcome.unwrap_or(Err(AttemptError::OutcomeUnknown));
            }
            if consensus.read_state(|state| state.is_write_queued(request_id)) {
                return Ok(WriteStatus::Queued);
            }
        };
        let (mut error, is_logged) = match outcome {
            Ok(WriteStatus::Rejected(error)) => (error, true),
            Err(AttemptError::Refused(error)) => (error, false),
            outcome => return outcome,
        };
        if error.code == ErrorCode::WriteOvertaken
            && consensus.read_state(TaskState::cluster_version) < OVERTAKEN_CODE_VERSION
        {
            error.code = ErrorCode::NoQuorum;
        }
        let Some(submission) = keyed_submission else { return Ok(WriteStatus::Rejected(error)) };
        if !is_logged {
            // A deposed leader may lack the task of an earlier request with the client's key.
            consensus.confirm_leadership(term).await?;
        }
        // A concurrent request with that key may have been registered while this one waited.
        Ok(match consensus.read_state(|state| submission.find_original_task(state)) {
            Ok(Some(task)) => WriteStatus::Registered(task),
            Ok(None) => WriteStatus::Rejected(error),
            Err(error) => WriteStatus::Rejected(error),
        })
    }

    /// Runs one attempt of a `PollWrites`.
    pub(super) async fn handle_poll(
        &self,
        request_ids: BTreeSet<RequestId>,
    ) -> Result<BTreeSet<RequestId>, AttemptError> {
        let (responder, response) = oneshot::channel();
        drop(self.sender.send(Event::Poll(Poll::new(request_ids, responder))));
        match timeout(get_poll_interval(&self.config), response).await {
            Ok(released_ids) => released_ids.map_err(|_| AttemptError::NotLeader),
            Err(_) => Ok(BTreeSet::new()),
        }
    }

    /// Returns whether a task or a pending write may have each of `keys`.
    pub(super) async fn find_known_keys(
        &self,
        keys: Vec<ClientKey>,
        term: u64,
    ) -> Result<Vec<bool>, AttemptError> {
        let (responder, response) = oneshot::channel();
        drop(self.sender.send(Event::KeyQuery(keys, responder)));
        let Ok(Ok(are_known)) = timeout(self.config.raft.election_timeout, response).await else {
            return Err(AttemptError::NotLeader);
        };
        if are_known.contains(&false) {
            // A deposed leader may lack the task of an earlier request with a client's key.
            self.context.consensus.confirm_leadership(term).await?;
        }
        Ok(are_known)
    }

    /// A task is finished without this replica if that is slow.
    fn count_applied_tasks(&self) -> u64 {
        let finished_position = self.context.consensus.read_state(|it| it.last_finished_position());
        count_tasks(finished_position).max(count_tasks(self.state.get_progress().staged_position))
    }

    pub(super) fn build_start_batch(&self, timestamp: TimestampMicros) -> Command {
        let engine_version = self.context.consensus.read_state(TaskState::cluster_version);
        Command::StartBatch { timestamp, engine_version }
    }
}

/// The other events fail when their responder is dropped.
fn reject_event(event: Event) {
    if let Event::Attempt(attempt) = event {
        drop(attempt.responder.send(Err(AttemptError::NotLeader)));
    }
}
