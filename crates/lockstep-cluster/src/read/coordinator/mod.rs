//! The entry points of reads, and their answer on a node with a usable lease.

mod route;
mod shard_call;
mod shard_round;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_types::{ApiError, EngineError, ErrorCode, NodeId, ShardId};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::route::Route;
pub use self::shard_round::{ReadVersion, ShardCalls, ShardFailure};
use super::forwarded_read::{ForwardTerms, ForwardedRead, MAX_FORWARD_DURATION, Requirement};
use super::forwarding::{Attempts, Forwarder};
use super::long_reads::{Decline, LongReads, ReadReply, ShardPoll, is_local_failure};
use super::shard_limits::ShardLimits;
use super::{
    LocalOutcome, MinTask, PeerMonitor, ReadExecutor, ReadGate, ReadHandler, ReadMode, ReadOptions,
};
use crate::lease::{LeaseHolder, LeaseStatus};
use crate::replica::{ApplierPhase, ReplicaContext, ReplicaState, count_batches, count_tasks};
use crate::scrub::Scrubber;

/// How long a read waits for the batches of a hold before it is forwarded or declined.
const MAX_HOLD_WAIT: Duration = Duration::from_millis(5);
/// How often a waiting read is reconsidered, since holds and expiries wake nobody.
const RECHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Thousands of reads may wait for one task for a minute.
const MAX_RECHECK_INTERVAL: Duration = Duration::from_millis(200);
/// For how long after a start or a restore stale reads wait for the replay of the local log.
const MAX_REPLAY_WAIT: Duration = Duration::from_secs(120);

pub fn build_unavailable_error() -> ApiError {
    build_refusal("has no complete index state yet. `GET /cluster` shows its progress")
}

fn build_refusal(cause: &str) -> ApiError {
    ApiError::new(ErrorCode::ReplicaUnavailable, format!("This node {cause}."))
}

fn build_failure_error(error: Option<&EngineError>) -> ApiError {
    match error {
        Some(error) if is_local_failure(error) => {
            build_refusal("has found damaged index data, and no other replica answers")
        }
        _ => ApiError::new(ErrorCode::Internal, "The read failed. See the logs of the nodes."),
    }
}

pub struct ReadCoordinator {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    leases: Arc<LeaseHolder>,
    peers: Arc<PeerMonitor>,
    scrubber: Arc<Scrubber>,
    forwarder: Forwarder,
    shard_forwarders: Mutex<BTreeMap<ShardId, Arc<Forwarder>>>,
    shard_limits: Arc<ShardLimits>,
    /// When the batches for all shards are sent next, unless that has passed.
    batch_send_time: Mutex<Instant>,
    long_reads: Arc<LongReads>,
    handler: Mutex<Option<ReadHandler>>,
}

impl ReadCoordinator {
    pub(crate) fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        leases: Arc<LeaseHolder>,
        peers: Arc<PeerMonitor>,
        scrubber: Arc<Scrubber>,
    ) -> Arc<Self> {
        let (forwarder, handler) =
            (Forwarder::new(context.clone(), state.clone()), Mutex::default());
        let long_reads = Arc::default();
        context.register_service(&long_reads, LongReads::handle_poll);
        context.register_service(&long_reads, |reads, ShardPoll(poll)| {
            LongReads::handle_poll(reads, poll)
        });
        let reads = Arc::new(Self {
            context,
            state,
            leases,
            peers,
            scrubber,
            forwarder,
            shard_forwarders: Mutex::default(),
            shard_limits: Arc::default(),
            batch_send_time: Instant::now().into(),
            long_reads,
            handler,
        });
        reads.context.register_service(&reads, Self::handle_forwarded_read);
        reads.context.register_service(&reads, Self::handle_shard_batch);
        reads
    }

    /// Registers the handler of reads that other nodes forward to this one.
    pub fn set_read_handler(&self, handler: ReadHandler) {
        *self.handler.lock() = Some(handler);
    }

    pub(crate) fn clear_read_handler(&self) {
        self.handler.lock().take();
    }

    /// Succeeds if the node can answer reads, even stale or forwarded ones (`/health`).
    pub fn check_health(&self) -> Result<(), ApiError> {
        if self.leases.is_fresh() || !self.list_fresh_targets().0.is_empty() {
            Ok(())
        } else if self.peers.is_rejected() {
            Err(build_refusal("is rejected by its peers. Its log has the reason"))
        } else if self.context.config.refuses_stale_reads {
            Err(build_refusal("reaches no lease holder, and runs with `--stale-reads refuse`"))
        } else if self.can_answer_stale() || !self.peers.list_newest_peers(0).is_empty() {
            Ok(())
        } else {
            Err(build_unavailable_error())
        }
    }

    /// Answers a client's read with the newest state that this node can reach.
    pub async fn serve_read<E: ReadExecutor>(
        &self,
        executor: &mut E,
        options: ReadOptions,
    ) -> Result<E::Response, ApiError> {
        let mut gate = self.create_gate(options.min_task);
        self.refuse_skipped_uid(&gate)?;
        let allows_stale =
            options.mode != ReadMode::Fresh && !self.context.config.refuses_stale_reads;
        if options.mode == ReadMode::Local {
            let max_wait = self.context.config.max_lag_behind_majority;
            self.wait_for_usable_lease(&mut gate, max_wait).await;
            return Box::pin(self.read_own_state(executor, &mut gate, allows_stale)).await;
        }
        let mut failure = None;
        if self.wait_for_usable_lease(&mut gate, MAX_HOLD_WAIT).await {
            if !gate.has_waited
                && executor.is_backlogged()
                && let Some(response) = Box::pin(self.hand_off_read(executor, &gate)).await
            {
                return Ok(response);
            }
            match self.execute_locally(executor, &gate).await {
                LocalOutcome::Answered(response) => return Ok(response),
                LocalOutcome::Overloaded(error) => return Err(error),
                LocalOutcome::Failed(error) => failure = Some(error),
                LocalOutcome::Unsuitable => {}
            }
        }
        Box::pin(Route::new(self, executor, gate, allows_stale, failure).serve_read()).await
    }

    /// Answers a read from this node's own state if that meets `terms`, and never forwards it.
    pub async fn serve_forwarded_read<E: ReadExecutor>(
        &self,
        executor: &mut E,
        terms: ForwardTerms,
    ) -> Result<E::Response, Decline> {
        let mut gate = self.create_gate(terms.min_task);
        match terms.requirement {
            Requirement::MinTaskCount(count) => {
                (gate.allows_stale, gate.min_task_count) = (true, count)
            }
            Requirement::FreshAndIdle if executor.is_backlogged() => {
                return Err(Decline::Overloaded);
            }
            _ if self.wait_for_usable_lease(&mut gate, MAX_HOLD_WAIT).await => {}
            _ => return Err(self.get_lease_decline()),
        }
        self.refuse_skipped_uid(&gate).or(Err(Decline::Unsuitable))?;
        match self.execute_locally(executor, &gate).await {
            LocalOutcome::Answered(response) => Ok(response),
            LocalOutcome::Unsuitable => Err(Decline::Unsuitable),
            LocalOutcome::Overloaded(_) => Err(Decline::Overloaded),
            LocalOutcome::Failed(error) => Err(Decline::from_failure(&error)),
        }
    }

    /// Returns the reply to a forwarded read for which the lease is not usable.
    fn get_lease_decline(&self) -> Decline {
        match self.leases.get_status(self.state.get_position()) {
            LeaseStatus::StaleOnly => Decline::StaleOnly,
            _ => Decline::Unsuitable,
        }
    }

    async fn handle_forwarded_read(self: Arc<Self>, read: ForwardedRead) -> ReadReply {
        let Some(handler) = self.handler.lock().clone() else {
            return ReadReply::Complete(Err(Decline::Unsuitable));
        };
        let task_wait = read.terms.min_task.map_or(Duration::ZERO, |min_task| min_task.timeout);
        let generate_id = || self.context.runtime.random.generate_u64();
        self.long_reads.start_read(handler(read.request, read.terms), task_wait, generate_id).await
    }

    /// Records that a shard's part of a read has failed on this node.
    pub fn report_failed_read(&self, error: &EngineError) {
        self.scrubber.report_failed_read(error);
    }

    fn create_gate(&self, min_task: Option<MinTask>) -> ReadGate<'_> {
        ReadGate {
            leases: &self.leases,
            node_name: &self.context.name,
            min_task: min_task.map(|MinTask { uid, timeout }| (uid, Instant::now() + timeout)),
            has_own_wait_ended: false,
            min_task_count: 0,
            allows_stale: false,
            has_waited: false,
        }
    }

    async fn execute_locally<E: ReadExecutor>(
        &self,
        executor: &mut E,
        gate: &ReadGate<'_>,
    ) -> LocalOutcome<E::Response> {
        let outcome = executor.execute_locally(gate).await;
        if let LocalOutcome::Failed(error) = &outcome {
            self.report_failed_read(error);
        }
        outcome
    }

    /// Waits for `minTaskUid` while the lease is usable, and for at most `max_hold_wait` while it is
    /// held. Returns whether it is usable.
    async fn wait_for_usable_lease(
        &self,
        gate: &mut ReadGate<'_>,
        max_hold_wait: Duration,
    ) -> bool {
        let (mut hold_deadline, mut recheck_interval) = (None, RECHECK_INTERVAL);
        loop {
            let position = self.state.get_position();
            let max_wait = match self.leases.get_status(position) {
                LeaseStatus::Absent | LeaseStatus::StaleOnly => return false,
                LeaseStatus::Usable if !gate.is_waiting_for_task(position) => return true,
                LeaseStatus::Usable => gate.get_remaining_timeout(),
                LeaseStatus::Held => {
                    *hold_deadline.get_or_insert(Instant::now() + max_hold_wait) - Instant::now()
                }
            };
            if max_wait.is_zero() && hold_deadline.is_some() {
                return false;
            }
            gate.has_waited = true;
            let next_task =
                self.state.wait_for_task(count_tasks(position), max_wait.min(recheck_interval));
            Box::pin(next_task).await;
            recheck_interval = MAX_RECHECK_INTERVAL.min(recheck_interval * 2);
        }
    }

    /// Offers a read to one idle lease holder, because searches queue here.
    async fn hand_off_read<E: ReadExecutor>(
        &self,
        executor: &mut E,
        gate: &ReadGate<'_>,
    ) -> Option<E::Response> {
        let mut targets = self.list_fresh_targets().0;
        self.forwarder.retain_preferred(&mut targets);
        let index =
            (self.context.runtime.random.generate_u64() as usize).checked_rem(targets.len())?;
        let min_task = gate.get_remaining_min_task();
        let terms = ForwardTerms { requirement: Requirement::FreshAndIdle, min_task };
        let attempts = Attempts::new(&self.forwarder, executor.encode_request());
        E::decode_response(attempts.try_briefly(&[targets[index]], terms).await?)
    }

    /// Returns the nodes that probably hold a lease. The time is that of the leader's reply, if it is
    /// at most half a lease period old and names any. The names must age before a read gives up,
    /// however long a lease is.
    fn list_fresh_targets(&self) -> (Vec<NodeId>, Option<Duration>) {
        let (notice, mut targets) = (self.leases.get_notice(), self.peers.list_fresh_peers());
        let max_age = (self.context.config.lease_duration / 2).min(MAX_FORWARD_DURATION / 2);
        if notice.holders.is_empty() || !notice.is_younger_than(max_age, self.context.get_time()) {
            return (targets, None);
        }
        targets.retain(|id| !notice.holders.contains(id));
        targets.extend(notice.holders);
        (targets, notice.requested_at)
    }

    async fn read_own_state<E: ReadExecutor>(
        &self,
        executor: &mut E,
        gate: &mut ReadGate<'_>,
        allows_stale: bool,
    ) -> Result<E::Response, ApiError> {
        if let Some(MinTask { uid, timeout }) = gate.get_remaining_min_task() {
            gate.has_waited |= gate.is_waiting_for_task(self.state.get_position());
            self.state.wait_for_task(uid, timeout).await;
            // A joining node learns of a gap only with the task state.
            self.refuse_skipped_uid(gate)?;
            // A restore can publish an older version after the wait.
            gate.has_own_wait_ended = true;
        }
        gate.allows_stale = allows_stale;
        match self.execute_locally(executor, gate).await {
            LocalOutcome::Answered(response) => Ok(response),
            LocalOutcome::Overloaded(error) => Err(error),
            LocalOutcome::Failed(error) => Err(build_failure_error(Some(&error))),
            LocalOutcome::Unsuitable if self.state.get_serving_state().can_serve => {
                Err(build_refusal("has no usable read lease, and runs with `--stale-reads refuse`"))
            }
            LocalOutcome::Unsuitable => {
                gate.check_min_task(self.state.get_position()).and(Err(build_unavailable_error()))
            }
        }
    }

    fn can_answer_stale(&self) -> bool {
        self.state.get_serving_state().can_serve && !self.is_replaying_log()
    }

    /// Whether the node is on its way back to a state that it may have served before a restart or
    /// a restore. That ends with its first lease, and an applier that has met an error is not waited for.
    fn is_replaying_log(&self) -> bool {
        let session_started_at = self.state.get_serving_state().session_started_at;
        let lacks_entries = || {
            let batch_count = count_batches(self.state.get_position());
            self.lacks_committed_entries()
                || self.context.consensus.read_state(|it| it.count_decided_batches()) > batch_count
        };
        self.context.get_time() < session_started_at.max(self.context.started_at) + MAX_REPLAY_WAIT
            && matches!(self.state.get_phase(), ApplierPhase::Loading | ApplierPhase::Applying)
            && self.leases.get_notice().granted_at < Some(session_started_at)
            && lacks_entries()
    }

    fn lacks_committed_entries(&self) -> bool {
        let consensus = &self.context.consensus;
        Some(consensus.get_applied().index) < consensus.get_stored_commit_index()
    }

    fn refuse_skipped_uid(&self, gate: &ReadGate) -> Result<(), ApiError> {
        let Some((task_uid, _)) = gate.min_task else { return Ok(()) };
        let serving = self.state.get_serving_state();
        let Some(gap) = serving.skipped_task_uids.iter().find(|gap| gap.contains(&task_uid)) else {
            return Ok(());
        };
        let message = format!(
            "Task {task_uid} (`minTaskUid`) may have been lost: disaster recovery could not \
             recover the task uids {} to {}.",
            gap.start,
            gap.end - 1
        );
        Err(ApiError::new(ErrorCode::MinTaskNotApplied, message))
    }
}
