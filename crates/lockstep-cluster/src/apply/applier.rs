//! Applies batches to the index engine in log order (I3). After a local error it retries or
//! restores, and never skips (I4). Each result is staged, until `exchange` or `verifier` confirms it.
//!
//! With shards, it first computes a report if the batch involves this node's shard, and stages the
//! batch only once the log has its decision (`placement`).

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lockstep_payload::PayloadError;
use lockstep_runtime::Priority;
use lockstep_tasks::{ReplayTask, TaskState};
use lockstep_types::{
    BatchInput, BatchResult, BatchUid, Digest, EngineError, IndexEngine, PayloadRef, ShardReport,
    TaskInput, TaskUid,
};
use parking_lot::Mutex;

use super::Preparer;
use super::attempts::{AttemptCounter, clear_attempts, open_attempt_counter};
use super::peer_batches::{BatchCopy, fetch_batch};
use super::plan::{PlannedBatch, ShardGoal, ShardedPlan};
use super::restorer::Restorer;
use super::step::{Step, select_spare_step, select_step};
use super::verifier::verify_progress;
use crate::lease::LeaseHolder;
use crate::read::PeerMonitor;
use crate::replica::{
    ApplierPhase, BatchReport, Computation, CopiedBatch, PendingBatch, ReplicaContext,
    ReplicaState, Restore, count_batches, count_tasks,
};
use crate::snapshot::{Backlog, SnapshotClient, TransferError};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The delay before a batch is retried after `max_batch_attempts`. It doubles with each failure.
const MIN_CRASH_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_CRASH_RETRY_DELAY: Duration = Duration::from_secs(600);
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(100);
const CONCURRENT_PAYLOAD_READS: usize = 16;

#[derive(Debug, thiserror::Error)]
enum ApplierError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error("cannot read the payload of task {0}: {1}")]
    Payload(TaskUid, PayloadError),
    #[error("the payload of task {0} is still being fetched")]
    PayloadPending(TaskUid),
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error(
        "batch {batch_uid} (tasks {first_task_uid} to {last_task_uid}) was interrupted or panicked \
         {attempt_count} times. Replicas retry it one at a time, with a growing delay. If it crashes \
         every replica again, `lockstep cluster fail-task` discards the task"
    )]
    AttemptsExhausted {
        batch_uid: BatchUid,
        first_task_uid: TaskUid,
        last_task_uid: TaskUid,
        attempt_count: u32,
    },
}

enum BatchOutput {
    Staged(BatchResult),
    Reported(ShardReport),
}

fn run_batch(
    engine: &dyn IndexEngine,
    input: &BatchInput,
    sharded: Option<&ShardedPlan>,
) -> Result<BatchOutput, EngineError> {
    match sharded {
        None => engine.stage_batch(input).map(BatchOutput::Staged),
        Some(ShardedPlan { context, goal: ShardGoal::Report(_) }) => {
            engine.compute_shard_batch(input, context).map(BatchOutput::Reported)
        }
        Some(ShardedPlan { context, goal: ShardGoal::Stage(decision) }) => {
            engine.stage_decided_batch(input, context, decision).map(BatchOutput::Staged)
        }
    }
}

pub(crate) struct Applier {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    preparer: Arc<Preparer>,
    leases: Arc<LeaseHolder>,
    snapshots: Arc<SnapshotClient>,
    peers: Arc<PeerMonitor>,
    restorer: Restorer,
    error: Mutex<Option<String>>,
    /// The batch that waits for a retry, its failure count, and the time of the retry.
    next_retry: Mutex<Option<(PendingBatch, u32, Duration)>>,
}

impl Applier {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        preparer: Arc<Preparer>,
        leases: Arc<LeaseHolder>,
        snapshots: Arc<SnapshotClient>,
        peers: Arc<PeerMonitor>,
    ) -> Arc<Self> {
        super::peer_batches::register_service(&context);
        let restorer = Restorer::new(context.clone(), state.clone(), snapshots.clone());
        let (error, next_retry) = Default::default();
        Arc::new(Self {
            context,
            state,
            preparer,
            leases,
            snapshots,
            peers,
            restorer,
            error,
            next_retry,
        })
    }

    /// Returns the local error on which the applier is retrying.
    pub fn get_error(&self) -> Option<String> {
        self.error.lock().clone().filter(|_| self.state.get_phase() != ApplierPhase::Transferring)
    }

    /// A graceful restart grants a stopped applier new attempts.
    pub async fn clear_attempts(&self) {
        clear_attempts(&self.context).await;
    }

    pub async fn run(self: Arc<Self>) {
        let attempts = open_attempt_counter(&self.context).await;
        self.context.peer_keys.load_list(&self.context).await;
        let mut applied = self.context.consensus.watch_applied();
        let mut progress = self.state.watch_progress();
        let mut peers = self.peers.watch_view();
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut next_backlog_check_at = Duration::ZERO;
        loop {
            if !self.state.get_progress().may_be_ahead_of_log() {
                self.context.peer_keys.delete_list(&self.context).await;
            }
            let Some(step) = self.context.consensus.read_state(|state| self.plan_step(state))
            else {
                self.snapshots.restart_replay();
                self.clear_error();
                self.leases.set_needs_retry_permit(false);
                tokio::select! {
                    biased;
                    Ok(()) = applied.changed() => {}
                    _ = progress.changed() => {}
                    _ = peers.changed() => {}
                }
                continue;
            };
            let result = match step {
                Step::Restore(restore) => {
                    self.restorer.restore_state(restore).await.map_err(Into::into)
                }
                Step::ReplaceUnreadableFiles => {
                    self.restorer.replace_unreadable_files().await;
                    Ok(())
                }
                Step::Erase => self.restorer.erase_files().await.map_err(Into::into),
                Step::Transfer => self.transfer_snapshot().await,
                Step::Apply { batch, session_nonce } => {
                    self.apply_within_attempt_limit(batch, None, session_nonce, &attempts).await
                }
                Step::CopyFrom(addresses) => self.copy_batch(&addresses, &attempts).await,
            };
            if !matches!(result, Err(ApplierError::AttemptsExhausted { .. })) {
                self.leases.set_needs_retry_permit(false);
            }
            if let Err(error) = &result {
                self.record_applier_error(error);
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            } else {
                self.clear_error();
                retry_delay = MIN_RETRY_DELAY;
            }
            if self.context.get_time() >= next_backlog_check_at {
                self.transfer_if_replay_is_too_slow().await;
                next_backlog_check_at =
                    self.context.get_time() + self.context.config.replay_progress_timeout / 16;
            }
        }
    }

    /// Returns `None` when there is nothing to do.
    fn plan_step(&self, state: &TaskState) -> Option<Step> {
        if self.state.get_serving_state().skipped_task_uids.iter().ne(state.list_lost_task_uids()) {
            self.state.update_serving_state(|read| {
                read.skipped_task_uids = state.list_lost_task_uids().cloned().collect()
            });
        }
        let node_id = self.context.consensus.get_view().node_id;
        if self.context.is_idle_spare(state) {
            let progress = self.state.get_progress();
            self.state.set_empty_spare_id(progress.is_empty().then_some(node_id));
            return select_spare_step(&progress, state, node_id);
        }
        self.state.set_empty_spare_id(None);
        self.state
            .update_progress(|progress| !std::mem::replace(&mut progress.may_have_copies, true));
        select_step(&self.state.get_progress(), state, node_id, |uid| {
            self.peers.list_batch_sources(uid)
        })
    }

    /// Applies the next batch from a peer's log, or its checkpoint if that log begins later. A peer that
    /// has itself copied the batch lacks it in its log, so each of `addresses` is asked.
    async fn copy_batch(
        &self,
        addresses: &[String],
        attempts: &Arc<AttemptCounter>,
    ) -> Result<(), ApplierError> {
        let session_nonce = self.state.get_session_nonce();
        let batch_uid = count_batches(self.state.get_progress().staged_position);
        for address in addresses {
            match fetch_batch(&self.context, address, batch_uid).await {
                Some(BatchCopy::Batch(batch)) => {
                    let keys = self.context.peer_keys.fetch_list(&self.context, address);
                    keys.await.map_err(TransferError::PeerKeys)?;
                    let copy_hash = Some(batch.compute_input_hash());
                    return self
                        .apply_within_attempt_limit(batch, copy_hash, session_nonce, attempts)
                        .await;
                }
                Some(BatchCopy::Truncated) => {
                    match self.snapshots.transfer_without_leader().await {
                        Err(TransferError::NoSource(_)) => {}
                        result => return Ok(result?),
                    }
                }
                None => {}
            }
        }
        tokio::time::sleep(self.context.config.lease_renewal_interval).await;
        Ok(())
    }

    fn clear_error(&self) {
        self.state.set_phase(ApplierPhase::Applying);
        *self.error.lock() = None;
    }

    fn record_applier_error(&self, error: &ApplierError) {
        self.state.set_phase(match error {
            ApplierError::AttemptsExhausted { .. } => ApplierPhase::Stopped,
            _ => ApplierPhase::Retrying,
        });
        let mut last_error = self.error.lock();
        if last_error.replace(error.to_string()) != *last_error {
            tracing::warn!(%error, "the index applier cannot proceed");
        }
    }

    async fn transfer_snapshot(&self) -> Result<(), ApplierError> {
        Ok(self.snapshots.transfer_snapshot().await?)
    }

    /// `copy_hash` is the input hash of a `plan` from a peer's log.
    async fn apply_within_attempt_limit(
        &self,
        plan: PlannedBatch,
        copy_hash: Option<Digest>,
        session_nonce: u64,
        attempts: &Arc<AttemptCounter>,
    ) -> Result<(), ApplierError> {
        let attempt_key = plan.get_attempt_key();
        let attempt_count = attempts.get_failure_count(attempt_key);
        if attempt_count >= self.context.config.max_batch_attempts {
            // A peer's checkpoint avoids a finished batch, which `FailTask` can no longer remove.
            if plan.is_finished {
                match self.snapshots.transfer_snapshot().await {
                    Err(TransferError::NoSource(_)) => {}
                    result => return Ok(result?),
                }
            }
            let is_due = self.context.get_time() >= self.get_retry_time(attempt_key, attempt_count);
            self.leases.set_needs_retry_permit(is_due);
            if !(is_due && self.leases.has_retry_permit()) {
                return Err(ApplierError::AttemptsExhausted {
                    batch_uid: plan.batch.uid,
                    first_task_uid: plan.tasks[0].uid,
                    last_task_uid: plan.tasks[plan.tasks.len() - 1].uid,
                    attempt_count,
                });
            }
            tracing::warn!(
                batch_uid = plan.batch.uid,
                attempt_count,
                "retrying an interrupted batch"
            );
        }
        self.apply_batch(plan, copy_hash, session_nonce, attempts.clone()).await
    }

    /// The delay runs from the first call with these arguments in this process.
    fn get_retry_time(&self, batch: PendingBatch, attempt_count: u32) -> Duration {
        let mut next_retry = self.next_retry.lock();
        next_retry.take_if(|retry| (retry.0, retry.1) != (batch, attempt_count));
        let factor = 2u32.saturating_pow(attempt_count - self.context.config.max_batch_attempts);
        let delay = MIN_CRASH_RETRY_DELAY.saturating_mul(factor).min(MAX_CRASH_RETRY_DELAY);
        next_retry.get_or_insert((batch, attempt_count, self.context.get_time() + delay)).2
    }

    async fn apply_batch(
        &self,
        plan: PlannedBatch,
        copy_hash: Option<Digest>,
        session_nonce: u64,
        attempts: Arc<AttemptCounter>,
    ) -> Result<(), ApplierError> {
        let (batch, is_sharded, computation) =
            (plan.batch, plan.sharded.is_some(), plan.get_computation());
        if computation.is_some() {
            self.set_computation(computation.clone(), session_nonce);
        }
        match self.run_plan(plan, session_nonce, attempts).await {
            Ok(BatchOutput::Staged(result)) => {
                let report = BatchReport { revision: batch.revision, result };
                self.record_staged_batch(report, copy_hash, is_sharded, session_nonce);
            }
            Ok(BatchOutput::Reported(report)) => {
                let computation = computation.map(|it| Computation { report: Some(report), ..it });
                self.set_computation(computation, session_nonce);
            }
            Err(error) => {
                self.set_computation(None, session_nonce);
                return Err(error);
            }
        }
        Ok(())
    }

    fn set_computation(&self, computation: Option<Computation>, session_nonce: u64) {
        self.state.update_progress(|progress| {
            progress.session_nonce == session_nonce
                && progress.shard_work.set_computation(computation)
        });
    }

    async fn run_plan(
        &self,
        plan: PlannedBatch,
        session_nonce: u64,
        attempts: Arc<AttemptCounter>,
    ) -> Result<BatchOutput, ApplierError> {
        let attempt_key = plan.get_attempt_key();
        let PlannedBatch { batch, engine_version, tasks, is_finished, sharded } = plan;
        let started_at = self.context.get_time();
        // Only then can `FailTask` revert a result.
        let is_revocable = !is_finished && sharded.is_none();
        if is_revocable {
            self.context.apply_history.record_attempt(batch.uid, started_at);
        }
        let inputs = stream::iter(tasks).map(|task| self.read_task_input(task, is_finished));
        let tasks = inputs.buffered(CONCURRENT_PAYLOAD_READS).try_collect().await?;
        let input = BatchInput { uid: batch.uid, engine_version, tasks };
        let history = self.context.apply_history.clone();
        let result = self
            .context
            .call_engine(Priority::Foreground, move |engine| {
                if is_finished {
                    engine.wait_for_merge_backlog();
                }
                let run = || run_batch(engine, &input, sharded.as_deref());
                let output = attempts.run_attempt(attempt_key, run)?;
                if is_revocable && let BatchOutput::Staged(result) = &output {
                    history.record_applied_task(result.position.task_uid);
                }
                Ok(output)
            })
            .await;
        let elapsed = self.context.get_time() - started_at;
        if elapsed >= SLOW_BATCH_DURATION {
            tracing::info!(batch.uid, ?elapsed, "a batch delayed the tasks behind it");
        }
        if let Err(error @ EngineError::Corrupt(_)) = &result {
            self.state.record_corruption(error);
            self.state.restore_after_fault(batch.uid, Restore::ByRepair);
        }
        Ok(result.inspect_err(|error| self.state.reload_after_page_error(error, session_nonce))?)
    }

    /// A decided batch is published in the same step, so that `exchange` never sees it.
    fn record_staged_batch(
        &self,
        report: BatchReport,
        copy_hash: Option<Digest>,
        is_decided: bool,
        session_nonce: u64,
    ) {
        let node_id = self.context.consensus.get_view().node_id;
        let record = |state: Option<&TaskState>| {
            self.state.update_progress(|progress| {
                if progress.session_nonce != session_nonce {
                    return false;
                }
                let position = report.result.position;
                if let Some(input_hash) = copy_hash {
                    let copy = CopiedBatch { position, input_hash };
                    self.state.update_copied_batches(progress, |batches| batches.push_back(copy));
                }
                progress.staged_position = Some(position);
                progress.unverified_reports.push_back(report);
                progress.shard_work.set_computation(None);
                // The verifier finds an error again, and handles it.
                state.inspect(|state| _ = verify_progress(&self.state, progress, state, node_id));
                true
            })
        };
        match is_decided {
            true => self.context.consensus.read_state(|state| record(Some(state))),
            false => record(None),
        }
    }

    /// For a finished batch the wait for a fetch is bounded, so that the applier can turn to a newer
    /// checkpoint. The fetch continues after the timeout.
    async fn read_task_input(
        &self,
        task: ReplayTask,
        is_finished: bool,
    ) -> Result<TaskInput, ApplierError> {
        let enqueued_at = task.get_effective_time();
        let ReplayTask { uid, operation, payload, .. } = task;
        let payload = payload.filter(|_| operation.is_some());
        let is_missing = |payload: &PayloadRef| !self.context.payloads.has_local_copy(payload.id);
        if let Some(payload) = payload.filter(|payload| is_finished && is_missing(payload)) {
            let fetch = tokio::time::timeout(
                self.context.config.replay_progress_timeout,
                self.context.payloads.repair_payload(payload),
            );
            fetch
                .await
                .map_err(|_| ApplierError::PayloadPending(uid))?
                .map_err(|error| ApplierError::Payload(uid, error))?;
        }
        let payload = match payload {
            Some(payload) => Some(
                self.preparer
                    .read_payload(payload)
                    .await
                    .map_err(|error| ApplierError::Payload(uid, error))?,
            ),
            None => None,
        };
        Ok(TaskInput { uid, enqueued_at, operation, payload })
    }

    /// Counts finished batches, since only those can be in a peer's checkpoint. The count is the
    /// leader's: against a local log that is catching up too, the backlog would seem to grow.
    fn measure_backlog(&self) -> Backlog {
        let position = self.state.get_position();
        let notice = self.leases.get_notice();
        let mut finished_batch_count = notice.finished_batch_count;
        // On a saturated link the leader's replies time out, and its last count would hide the backlog.
        if !notice.is_younger_than(self.context.config.lease_duration * 2, self.context.get_time())
        {
            let local_count =
                self.context.consensus.read_state(TaskState::next_unfinished_batch_uid);
            finished_batch_count = finished_batch_count.max(local_count);
        }
        let payload_bytes = self.context.consensus.read_state(|state| {
            let last_batch = state.get_replay_batch(finished_batch_count.checked_sub(1)?)?;
            let tasks = state.get_replay_tasks_from(count_tasks(position));
            let tasks = tasks.take_while(|task| task.uid <= last_batch.last_task_uid);
            Some(tasks.filter_map(|task| Some(task.payload?.size_bytes)).sum())
        });
        Backlog {
            batch_count: finished_batch_count.saturating_sub(count_batches(position)),
            payload_bytes: payload_bytes.unwrap_or(u64::MAX),
        }
    }

    async fn transfer_if_replay_is_too_slow(&self) {
        let backlog = self.measure_backlog();
        if backlog.batch_count > 0
            && self.state.get_progress().pending_restore.is_none()
            && !self.context.consensus.read_state(|state| self.context.is_idle_spare(state))
        {
            if self.snapshots.observe_backlog(backlog) {
                return self.snapshots.transfer_if_faster(backlog).await;
            }
            tracing::warn!(?backlog, "the backlog is not shrinking; copying a newer checkpoint");
            if let Err(error) = self.transfer_snapshot().await {
                self.record_applier_error(&error);
            }
        }
        self.snapshots.restart_replay();
    }
}
