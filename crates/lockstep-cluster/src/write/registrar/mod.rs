//! The leader's side of writes: one task that receives them, and runs a [`Session`] while this node
//! leads.

mod session;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lockstep_tasks::{Command, PayloadStatus, RequestId, TaskState};
use lockstep_types::{ErrorCode, PayloadId, TimestampMicros};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::session::{PendingPoll, Session};
use super::arrival_time::ARRIVAL_ORDER_VERSION;
use super::capacity_check::{NewWrite, Refusals};
use super::entry::{Arrival, Outcome};
use super::messages::{Intent, Submission, WriteStatus, get_poll_interval};
use super::pause::{MAX_PAUSE, PauseDetector};
use super::submitter_monitor::SubmitterMonitor;
use crate::apply::Preparer;
use crate::consensus::ConsensusError;
use crate::leader_call::AttemptError;
use crate::membership::raise_initial_version;
use crate::replica::ReplicaContext;
use crate::retention::RetentionPlanner;
use crate::{ClusterConfig, ReplicaComponents};

/// A client may have given up on a write that is older than this when it reaches the leader. Such a
/// write takes its position, and is registered once its submitter has checked the client again.
const MAX_UNCONFIRMED_DELAY: Duration = Duration::from_millis(200);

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

/// A submitter's query about many writes.
enum Poll {
    QueuedWrites(PendingPoll),
    NewWrites(Vec<NewWrite>, oneshot::Sender<Refusals>),
}

pub(crate) struct Registrar {
    pub(super) config: Arc<ClusterConfig>,
    pub(super) context: Arc<ReplicaContext>,
    pub(super) preparer: Arc<Preparer>,
    pub(super) retention: Arc<RetentionPlanner>,
    pub(super) pauses: PauseDetector,
    submitters: SubmitterMonitor,
    sender: mpsc::UnboundedSender<Arrival>,
    receiver: Mutex<mpsc::UnboundedReceiver<Arrival>>,
    poll_sender: mpsc::UnboundedSender<Poll>,
    poll_receiver: Mutex<mpsc::UnboundedReceiver<Poll>>,
}

impl Registrar {
    pub fn new(config: Arc<ClusterConfig>, replica: &ReplicaComponents) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (poll_sender, poll_receiver) = mpsc::unbounded_channel();
        Self {
            config,
            context: replica.context.clone(),
            preparer: replica.preparer.clone(),
            retention: replica.retention.clone(),
            pauses: PauseDetector::new(replica.context.runtime.clock.clone()),
            submitters: SubmitterMonitor::default(),
            sender,
            receiver: Mutex::new(receiver),
            poll_sender,
            poll_receiver: Mutex::new(poll_receiver),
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
        let (mut arrivals, mut payload_ids) = (self.receiver.lock().await, PayloadIds::default());
        loop {
            let term = tokio::select! {
                biased;
                view = consensus.wait_for_view(|view| view.is_active_leader(view.term)) => view.term,
                Some(arrival) = arrivals.recv() => {
                    drop(arrival.responder.send(Err(AttemptError::NotLeader)));
                    continue;
                }
            };
            let lead = async {
                // Once this entry is applied, the state holds the outcome of every earlier proposal.
                consensus.propose(term, Command::CloseWrites { request_ids: Vec::new() }).await?;
                raise_initial_version(consensus, term).await?;
                self.context.clock.wait_for_majority().await;
                Session::new(self, term, &mut payload_ids).run(&mut arrivals).await
            };
            if let Some(Err::<(), ConsensusError>(error)) =
                consensus.run_while_leading(term, lead).await
            {
                tracing::debug!(%error, "the registration of writes is interrupted");
                while let Ok(arrival) = arrivals.try_recv() {
                    drop(arrival.responder.send(Err(AttemptError::NotLeader)));
                }
                sleep(self.config.raft.heartbeat_interval / 5).await;
            }
        }
    }

    /// Runs one attempt. It ends when the write is decided, or has been listed for a poll interval.
    pub(super) async fn handle_submission(
        &self,
        mut submission: Submission,
        term: u64,
        deadline: Instant,
    ) -> Outcome {
        let ReplicaContext { consensus, clock, .. } = &*self.context;
        let arrived_at = self.context.get_time();
        let mut is_late = false;
        let cluster_version = consensus.read_state(TaskState::cluster_version);
        let is_stamp_removed =
            submission.arrival_stamp.take_if(|_| cluster_version < ARRIVAL_ORDER_VERSION).is_some();
        let arrival_time =
            submission.arrival_stamp.map(|stamp| stamp.to_leader_time(clock, arrived_at));
        let build_clock_error =
            || AttemptError::from_transient_cause("this node cannot read the leader's clock");
        // A stamp may name this node's previous process until the submitter's next sample. A write
        // that is positioned without an arrival time would skip the inversion check.
        let may_position_write = !submission.is_heartbeat && submission.intent != Intent::Abandon;
        if may_position_write && matches!(arrival_time, Some(None)) {
            return Err(build_clock_error());
        }
        if !submission.is_queued {
            let delay = submission.first_sent_at.and_then(|time| clock.measure_delay(time));
            let (Some(delay), None | Some(Some(_))) = (delay, arrival_time) else {
                return Err(build_clock_error());
            };
            submission.is_abandoned |= delay > MAX_PAUSE;
            is_late = submission.age + delay > MAX_UNCONFIRMED_DELAY
                && matches!(submission.intent, Intent::Register | Intent::Reserve);
        }
        let request_id = submission.request_id;
        let keyed_submission =
            (!submission.record.idempotency_key.is_generated).then(|| submission.clone());
        let cost = submission.estimate_cost(&self.preparer);
        let (responder, mut response) = oneshot::channel();
        let arrival = Arrival {
            submission,
            cost,
            is_late,
            arrived_at,
            arrival_time: arrival_time.flatten(),
            is_stamp_removed,
            position_token: self.context.runtime.random.generate_u64(),
            deadline,
            responder,
        };
        self.sender.send(arrival).map_err(|_| AttemptError::NotLeader)?;
        let outcome = loop {
            if let Ok(outcome) = timeout(get_poll_interval(&self.config), &mut response).await {
                break outcome.unwrap_or(Err(AttemptError::OutcomeUnknown));
            }
            if consensus.read_state(|state| state.is_write_queued(request_id)) {
                return Ok(WriteStatus::Queued);
            }
        };
        // A concurrent request with the client's key may have been registered while this one waited.
        if let (Some(submission), Ok(WriteStatus::Rejected(error))) = (&keyed_submission, &outcome)
            && matches!(
                error.code,
                ErrorCode::NoQuorum | ErrorCode::NoSpaceLeftOnDevice | ErrorCode::PayloadTooLarge
            )
            && let Ok(Some(task)) =
                consensus.read_state(|state| submission.find_original_task(state))
        {
            return Ok(WriteStatus::Registered(task));
        }
        let (Some(submission), Err(AttemptError::Refused(_))) = (keyed_submission, &outcome) else {
            return outcome;
        };
        // A deposed leader may lack the task of an earlier request with the client's key.
        consensus.confirm_leadership(term).await?;
        match consensus.read_state(|state| submission.find_original_task(state)) {
            Ok(None) => outcome,
            Ok(Some(task)) => Ok(WriteStatus::Registered(task)),
            Err(error) => Ok(WriteStatus::Rejected(error)),
        }
    }

    /// Runs one attempt of a `PollWrites`.
    pub(super) async fn handle_poll(
        &self,
        request_ids: BTreeSet<RequestId>,
    ) -> Result<BTreeSet<RequestId>, AttemptError> {
        let (responder, response) = oneshot::channel();
        drop(self.poll_sender.send(Poll::QueuedWrites(PendingPoll { request_ids, responder })));
        match timeout(get_poll_interval(&self.config), response).await {
            Ok(released_ids) => released_ids.map_err(|_| AttemptError::NotLeader),
            Err(_) => Ok(BTreeSet::new()),
        }
    }

    /// Runs one attempt of a `CheckCapacity`.
    pub(super) async fn check_capacity(
        &self,
        writes: Vec<NewWrite>,
        term: u64,
    ) -> Result<Refusals, AttemptError> {
        let (responder, response) = oneshot::channel();
        drop(self.poll_sender.send(Poll::NewWrites(writes, responder)));
        let Ok(Ok(refusals)) = timeout(self.config.raft.election_timeout, response).await else {
            return Err(AttemptError::NotLeader);
        };
        if refusals.iter().any(Option::is_some) {
            // A deposed leader may lack the task of an earlier request with a client's key.
            self.context.consensus.confirm_leadership(term).await?;
        }
        Ok(refusals)
    }

    pub(super) fn build_start_batch(&self, timestamp: TimestampMicros) -> Command {
        let engine_version = self.context.consensus.read_state(TaskState::cluster_version);
        Command::StartBatch { timestamp, engine_version }
    }
}
