//! Applies batches to the index engine in log order (I3). After a local error it retries or
//! restores, and never skips (I4). No other task changes the published version.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lockstep_payload::PayloadError;
use lockstep_runtime::Priority;
use lockstep_tasks::{ReplayTask, TaskState};
use lockstep_types::{BatchInput, BatchUid, EngineError, TaskInput, TaskUid};
use parking_lot::Mutex;

use super::Preparer;
use super::attempts::{AttemptCounter, clear_attempts, open_attempt_counter};
use crate::lease::LeaseHolder;
use crate::replica::{
    ApplierPhase, BatchReport, PendingBatch, ReplicaContext, ReplicaState, Restore, count_batches,
    count_tasks, get_retention_floor, get_revision,
};
use crate::snapshot::{Backlog, SnapshotClient, TransferError};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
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
        "batch {batch_uid} (tasks {first_task_uid} to {last_task_uid}) crashed {attempt_count} \
         times; run `lockstep cluster fail-task`, or restart the node gracefully to retry"
    )]
    AttemptsExhausted {
        batch_uid: BatchUid,
        first_task_uid: TaskUid,
        last_task_uid: TaskUid,
        attempt_count: u32,
    },
}

struct PlannedBatch {
    session_nonce: u64,
    batch: PendingBatch,
    engine_version: u32,
    is_finished: bool,
    tasks: Vec<ReplayTask>,
}

enum Step {
    Restore(Restore),
    /// The next batch is below the retention floor.
    Transfer,
    Apply(PlannedBatch),
}

pub(crate) struct Applier {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
    preparer: Arc<Preparer>,
    leases: Arc<LeaseHolder>,
    snapshots: Arc<SnapshotClient>,
    error: Mutex<Option<String>>,
}

impl Applier {
    pub fn new(
        context: Arc<ReplicaContext>,
        state: Arc<ReplicaState>,
        preparer: Arc<Preparer>,
        leases: Arc<LeaseHolder>,
        snapshots: Arc<SnapshotClient>,
    ) -> Arc<Self> {
        Arc::new(Self { context, state, preparer, leases, snapshots, error: Mutex::default() })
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
        let mut applied = self.context.consensus.watch_applied();
        let mut progress = self.state.watch_progress();
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut next_backlog_check_at = Duration::ZERO;
        loop {
            let Some(step) = self.context.consensus.read_state(|state| self.plan_step(state))
            else {
                self.snapshots.restart_replay();
                tokio::select! {
                    biased;
                    Ok(()) = applied.changed() => {}
                    _ = progress.changed() => {}
                }
                continue;
            };
            let result = match step {
                Step::Restore(Restore::FromLocalCheckpoint) => self.load_local_checkpoint().await,
                Step::Restore(Restore::FromSnapshot) => self.replace_state().await,
                Step::Transfer => self.transfer_snapshot().await,
                Step::Apply(plan) => self.apply_within_attempt_limit(plan, &attempts).await,
            };
            if let Err(error) = &result {
                self.record_applier_error(error);
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            } else {
                self.state.set_phase(ApplierPhase::Applying);
                *self.error.lock() = None;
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
        if self.state.get_serving_state().skipped_task_uids != state.skipped_task_uids() {
            self.state.update_serving_state(|read| {
                read.skipped_task_uids = state.skipped_task_uids().to_vec()
            });
        }
        let progress = self.state.get_progress();
        if let Some(restore) = progress.pending_restore {
            return Some(Step::Restore(restore));
        }
        let uid = count_batches(progress.position);
        if uid < get_retention_floor(state) {
            return Some(Step::Transfer);
        }
        let batch =
            state.get_replay_batch(uid).filter(|_| !progress.includes_failed_task(state))?;
        Some(Step::Apply(PlannedBatch {
            session_nonce: progress.session_nonce,
            batch: PendingBatch { uid, revision: get_revision(state, batch.last_task_uid) },
            engine_version: batch.engine_version,
            is_finished: batch.digest.is_some(),
            tasks: state.get_replay_tasks(batch).cloned().collect(),
        }))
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

    async fn load_local_checkpoint(&self) -> Result<(), ApplierError> {
        self.state.set_phase(ApplierPhase::Loading);
        let _guard = self.state.lock_checkpoint().await;
        match self
            .context
            .call_engine(Priority::Foreground, |engine| engine.load_committed_state())
            .await
        {
            Ok(position) => self.state.begin_session(position),
            Err(error @ EngineError::Io(_)) => return Err(error.into()),
            Err(error) => {
                self.state.record_corruption(&error);
                self.state.end_session(Restore::FromSnapshot);
            }
        }
        Ok(())
    }

    /// Replaces an unusable state with a snapshot, or with a replay if the whole log is retained.
    async fn replace_state(&self) -> Result<(), ApplierError> {
        match self.transfer_snapshot().await {
            Err(ApplierError::Transfer(TransferError::NoSource(_)))
                if self
                    .context
                    .consensus
                    .read_state(|state| state.get_replay_batch(0).is_some()) =>
            {
                self.state.withdraw_state().await?;
                self.load_local_checkpoint().await
            }
            result => result,
        }
    }

    async fn transfer_snapshot(&self) -> Result<(), ApplierError> {
        Ok(self.snapshots.transfer_snapshot().await?)
    }

    async fn apply_within_attempt_limit(
        &self,
        plan: PlannedBatch,
        attempts: &Arc<AttemptCounter>,
    ) -> Result<(), ApplierError> {
        let attempt_count = attempts.get_failure_count(plan.batch);
        if attempt_count < self.context.config.max_batch_attempts {
            return self.apply_batch(plan, attempts.clone()).await;
        }
        if !plan.is_finished {
            return Err(ApplierError::AttemptsExhausted {
                batch_uid: plan.batch.uid,
                first_task_uid: plan.tasks[0].uid,
                last_task_uid: plan.tasks[plan.tasks.len() - 1].uid,
                attempt_count,
            });
        }
        // A finished batch is known to be applicable, and `FailTask` can no longer remove it.
        match self.transfer_snapshot().await {
            Err(ApplierError::Transfer(TransferError::NoSource(_))) => {
                self.apply_batch(plan, attempts.clone()).await
            }
            result => result,
        }
    }

    async fn apply_batch(
        &self,
        plan: PlannedBatch,
        attempts: Arc<AttemptCounter>,
    ) -> Result<(), ApplierError> {
        let PlannedBatch { session_nonce, batch, engine_version, tasks, is_finished } = plan;
        let started_at = self.context.get_time();
        let inputs = stream::iter(tasks).map(|task| self.read_task_input(task, is_finished));
        let tasks = inputs.buffered(CONCURRENT_PAYLOAD_READS).try_collect().await?;
        let input = BatchInput { uid: batch.uid, engine_version, tasks };
        let result = self
            .context
            .call_engine(Priority::Foreground, move |engine| {
                attempts.run_attempt(batch, || engine.apply_batch(&input))
            })
            .await;
        let elapsed = self.context.get_time() - started_at;
        if elapsed >= SLOW_BATCH_DURATION {
            tracing::info!(batch.uid, ?elapsed, "a batch delayed the tasks behind it");
        }
        if let Err(error @ EngineError::Corrupt(_)) = &result {
            self.state.record_corruption(error);
            self.state.restore_after_fault(batch.uid);
        }
        let report = BatchReport { revision: batch.revision, result: result? };
        self.state.update_progress(|progress| {
            let is_same_session = progress.session_nonce == session_nonce;
            if is_same_session {
                if progress.position.replace(report.result.position).is_none() {
                    self.state.update_serving_state(|state| state.can_serve = true);
                }
                progress.unverified_reports.push_back(report);
            }
            is_same_session
        });
        Ok(())
    }

    /// For a finished batch the wait for a fetch is bounded, so that the applier can turn to a newer
    /// checkpoint. The fetch continues after the timeout.
    async fn read_task_input(
        &self,
        task: ReplayTask,
        is_finished: bool,
    ) -> Result<TaskInput, ApplierError> {
        let ReplayTask { uid, enqueued_at, operation, payload, .. } = task;
        let payload = payload.filter(|_| operation.is_some());
        if let Some(payload) = payload.filter(|_| is_finished) {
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
        let finished_batch_count = self.leases.get_leader_finished_batch_count();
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
        if backlog.batch_count > 0 && self.state.get_progress().pending_restore.is_none() {
            if self.snapshots.observe_backlog(backlog) {
                return;
            }
            tracing::warn!(?backlog, "the backlog is not shrinking; copying a newer checkpoint");
            if let Err(error) = self.transfer_snapshot().await {
                self.record_applier_error(&error);
            }
        }
        self.snapshots.restart_replay();
    }
}
