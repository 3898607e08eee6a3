//! The position of the published version, and the sessions between which it may go backward.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use lockstep_runtime::Priority;
use lockstep_tasks::TaskState;
use lockstep_types::{AppliedPosition, BatchUid, Digest, EngineError, NodeId, ShardId, TaskUid};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    ApplierPhase, BatchReport, ReplicaContext, ReplicaCounters, ShardWork, count_batches,
    count_tasks, get_revision,
};

/// What the applier must do before it applies another batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Restore {
    FromLocalCheckpoint,
    /// A checksum has failed. The local checkpoint is used again once its files are intact.
    ByRepair,
    /// The leader has not finished the local checkpoint's batch. It is used again if the log confirms it.
    AheadOfLog,
    /// The local checkpoint leads to a wrong state.
    FromSnapshot,
}

/// An applied batch from a peer's log. After a fork, the local log gives its uid to other tasks.
pub(crate) struct CopiedBatch {
    pub position: AppliedPosition,
    pub input_hash: Digest,
}

/// State that other tasks wait on.
pub(crate) struct Progress {
    /// Changes whenever the published version may go backward.
    pub session_nonce: u64,
    /// While this is set, the node serves no read and `position` is `None`.
    pub pending_restore: Option<Restore>,
    pub position: Option<AppliedPosition>,
    /// The newest applied batch. It is ahead of `position` until its digest is confirmed.
    pub staged_position: Option<AppliedPosition>,
    /// The newest result of this session that a peer has computed too.
    pub matched_position: Option<AppliedPosition>,
    pub checkpoint: Option<AppliedPosition>,
    /// A checkpoint that was loaded from disk and is not yet compared with the log.
    pub unverified_base: Option<AppliedPosition>,
    /// Results of the applied batches that are not finished in the local log.
    pub unverified_reports: VecDeque<BatchReport>,
    /// The copied batches that the local log has not confirmed yet, oldest first.
    pub copied_batches: VecDeque<CopiedBatch>,
    pub shard_work: ShardWork,
    /// Whether index files are unreadable. The node serves on while it copies them from a peer.
    pub needs_replacement: bool,
    /// Whether the disk may hold files of a transfer. Only an idle spare's erasure clears it.
    pub may_have_copies: bool,
    /// Whether the task state includes every entry that was committed before this process started.
    pub has_passed_read_barrier: bool,
    pub is_shutting_down: bool,
}

impl Progress {
    pub fn new(session_nonce: u64) -> Self {
        Self {
            session_nonce,
            pending_restore: Some(Restore::FromLocalCheckpoint),
            position: None,
            staged_position: None,
            matched_position: None,
            checkpoint: None,
            unverified_base: None,
            unverified_reports: VecDeque::new(),
            copied_batches: VecDeque::new(),
            shard_work: ShardWork::default(),
            needs_replacement: false,
            may_have_copies: true,
            has_passed_read_barrier: false,
            is_shutting_down: false,
        }
    }

    /// Whether the published version descends from a state that the log confirms.
    pub fn has_verified_base(&self) -> bool {
        self.pending_restore.is_none() && self.unverified_base.is_none()
    }

    pub fn is_empty(&self) -> bool {
        self.pending_restore.is_none() && self.staged_position.is_none()
    }

    /// Whether the index may hold a batch that the local log lacks.
    pub fn may_be_ahead_of_log(&self) -> bool {
        !self.has_verified_base() || !self.copied_batches.is_empty()
    }

    pub fn get_first_copied_uid(&self) -> Option<BatchUid> {
        self.copied_batches.front().map(|batch| batch.position.batch_uid)
    }

    /// Counts the published batches that are known to be those of the local log. The leader is told
    /// of no others, because it would take their results for those of its own batches.
    pub fn count_reportable_batches(&self) -> u64 {
        let published_count = count_batches(self.position.filter(|_| self.has_verified_base()));
        published_count.min(self.get_first_copied_uid().unwrap_or(u64::MAX))
    }

    /// Whether an operator has failed a task after this replica applied it. No batch may be applied
    /// to such a version, because its report would carry the new revision with a wrong digest.
    pub fn includes_failed_task(&self, state: &TaskState) -> bool {
        self.unverified_reports.back().is_some_and(|report| {
            report.revision != get_revision(state, report.result.position.task_uid)
        })
    }

    /// Whether this session has computed `position` for a batch that is not yet finished.
    pub fn has_unverified_result(&self, position: AppliedPosition) -> bool {
        self.unverified_reports.iter().rev().any(|report| report.result.position == position)
    }

    pub fn count_checkpoint_batches(&self) -> u64 {
        count_batches(self.checkpoint.filter(|_| self.has_verified_base()))
    }
}

/// What a read needs to know, published as one immutable value.
#[derive(Clone, Debug, Default)]
pub(crate) struct ServingState {
    pub session_nonce: u64,
    pub session_started_at: Duration,
    /// `false` while the published version is absent, divergent, or empty and never yet fresh.
    pub can_serve: bool,
    /// The batches whose digest a peer or the log has confirmed. A later version is never fresh.
    pub confirmed_batch_count: u64,
    /// A version with fewer batches is never fresh, because the session's lease may cover these.
    pub min_fresh_batch_count: u64,
    /// A version with this batch is not fresh. See [`Progress::copied_batches`].
    pub first_copied_uid: Option<BatchUid>,
    /// The uids that disaster recoveries skipped or lost. A copy from the task state, whose lock a
    /// search must not wait for.
    pub skipped_task_uids: Vec<Range<TaskUid>>,
}

impl ServingState {
    /// Whether a usable lease makes the version at `position` fresh.
    pub fn can_be_fresh(&self, position: Option<AppliedPosition>) -> bool {
        (self.min_fresh_batch_count..=self.confirmed_batch_count).contains(&count_batches(position))
            && self.first_copied_uid.is_none_or(|uid| count_batches(position) <= uid)
    }
}

#[derive(Default)]
struct Activity {
    phase: ApplierPhase,
    counters: ReplicaCounters,
    /// When the replica last stored a checkpoint or a snapshot chunk, or had nothing to store.
    last_progress_at: Duration,
    /// The batch at which the state last proved divergent or corrupt.
    last_fault_batch: Option<BatchUid>,
    /// The id under which the node is an idle spare without index data.
    empty_spare_id: Option<NodeId>,
}

pub(crate) struct ReplicaState {
    context: Arc<ReplicaContext>,
    progress: watch::Sender<Progress>,
    serving: ArcSwap<ServingState>,
    activity: Mutex<Activity>,
    checkpoint_lock: tokio::sync::Mutex<()>,
}

impl ReplicaState {
    pub fn new(context: Arc<ReplicaContext>) -> Self {
        let session_nonce = context.runtime.random.generate_u64();
        Self {
            progress: watch::Sender::new(Progress::new(session_nonce)),
            serving: ArcSwap::from_pointee(ServingState { session_nonce, ..Default::default() }),
            activity: Mutex::new(Activity {
                last_progress_at: context.started_at,
                ..Default::default()
            }),
            checkpoint_lock: Default::default(),
            context,
        }
    }

    pub fn get_progress(&self) -> watch::Ref<'_, Progress> {
        self.progress.borrow()
    }

    pub fn watch_progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Wakes the watchers if `update` returns `true`.
    pub fn update_progress(&self, update: impl FnOnce(&mut Progress) -> bool) {
        self.progress.send_if_modified(update);
    }

    pub fn get_position(&self) -> Option<AppliedPosition> {
        self.progress.borrow().position
    }

    /// Returns the shard of the committed checkpoint, if that is at `position`.
    pub fn get_checkpoint_shard(&self, position: AppliedPosition) -> Option<ShardId> {
        let checkpoint = self.context.engine.get_committed_checkpoint()?;
        (checkpoint.position == position).then_some(checkpoint.shard)
    }

    pub fn get_session_nonce(&self) -> u64 {
        self.progress.borrow().session_nonce
    }

    /// Returns whether the published version includes `task_uid` within `timeout`.
    pub async fn wait_for_task(&self, task_uid: TaskUid, timeout: Duration) -> bool {
        let is_applied = |progress: &Progress| count_tasks(progress.position) > task_uid;
        if !is_applied(&self.get_progress()) && !timeout.is_zero() {
            tokio::time::timeout(timeout, self.watch_progress().wait_for(is_applied)).await.ok();
        }
        is_applied(&self.get_progress())
    }

    pub fn get_serving_state(&self) -> Guard<Arc<ServingState>> {
        self.serving.load()
    }

    pub fn update_serving_state(&self, update: impl Fn(&mut ServingState)) {
        self.serving.rcu(|current| {
            let mut next = ServingState::clone(current);
            update(&mut next);
            next
        });
    }

    /// Call it inside `update_progress`.
    pub fn update_copied_batches(
        &self,
        progress: &mut Progress,
        update: impl FnOnce(&mut VecDeque<CopiedBatch>),
    ) {
        update(&mut progress.copied_batches);
        self.update_serving_state(|state| state.first_copied_uid = progress.get_first_copied_uid());
    }

    /// Publishes the staged batches up to `position`, whose digest is confirmed. Call it inside
    /// `update_progress`. Returns whether anything changed.
    pub fn confirm_batches(&self, progress: &mut Progress, position: AppliedPosition) -> bool {
        let is_new = position.batch_uid >= self.get_serving_state().confirmed_batch_count;
        if is_new {
            self.update_serving_state(|state| state.confirmed_batch_count = position.batch_uid + 1);
            self.publish_batches(progress, position);
        }
        is_new
    }

    /// Like [`Self::confirm_batches`] without a confirmation, so that the version is not fresh.
    pub fn publish_batches(&self, progress: &mut Progress, position: AppliedPosition) -> bool {
        assert!(position.batch_uid < count_batches(progress.staged_position), "it is not applied");
        let is_new = position.batch_uid >= count_batches(progress.position);
        if is_new {
            self.context.engine.publish_batches(position.batch_uid);
            if progress.position.replace(position).is_none() {
                self.update_serving_state(|state| state.can_serve = true);
            }
        }
        is_new
    }

    /// Held while the engine's committed checkpoint is loaded, replaced or withdrawn.
    pub async fn lock_checkpoint(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.checkpoint_lock.lock().await
    }

    /// Call this before the engine installs a checkpoint. Searches see that version before
    /// [`Self::begin_session`] voids the lease, and it may lack batches that this session reported.
    pub fn prepare_installation(&self) {
        let batch_count = count_batches(self.get_progress().staged_position);
        self.update_serving_state(|state| state.min_fresh_batch_count = batch_count);
    }

    /// Starts serving the checkpoint at `position`, which the engine has just published.
    pub fn begin_session(&self, position: Option<AppliedPosition>) {
        self.replace_session(|progress| {
            progress.pending_restore = None;
            progress.position = position;
            progress.checkpoint = position;
            progress.unverified_base = position;
        });
    }

    /// Stops serving reads at once, and makes the applier restore.
    pub fn end_session(&self, restore: Restore) {
        self.replace_session(|progress| {
            progress.pending_restore = progress.pending_restore.max(Some(restore));
            progress.position = None;
            progress.checkpoint = None;
            progress.unverified_base = None;
        });
    }

    /// Readers see the new nonce, which voids the lease, before a watcher of the progress can
    /// release the old session.
    fn replace_session(&self, update: impl FnOnce(&mut Progress)) {
        self.progress.send_modify(|progress| {
            progress.session_nonce = self.context.runtime.random.generate_u64();
            progress.unverified_reports.clear();
            progress.matched_position = None;
            progress.copied_batches.clear();
            progress.shard_work.set_computation(None);
            update(progress);
            progress.staged_position = progress.position;
            self.update_serving_state(|state| {
                state.session_nonce = progress.session_nonce;
                state.session_started_at = self.context.get_time();
                state.can_serve = progress.position.is_some();
                // A checkpoint gets no lease until the log has confirmed it.
                state.confirmed_batch_count = count_batches(progress.position);
                state.min_fresh_batch_count = 0;
                state.first_copied_uid = None;
            });
        });
    }

    /// Recomputes from the local checkpoint, which cures a transient fault in seconds. A second
    /// fault at the same batch shows that the checkpoint or this node is at fault, and needs `escalation`.
    pub fn restore_after_fault(&self, batch_uid: BatchUid, escalation: Restore) {
        let previous_batch = self.activity.lock().last_fault_batch.replace(batch_uid);
        self.end_session(match previous_batch == Some(batch_uid) {
            true => escalation,
            false => Restore::FromLocalCheckpoint,
        });
    }

    /// Reloads the local checkpoint if `error` is an unreadable page, which voids the loaded state.
    /// `session_nonce` is from before the failed call. The state of an ended session needs no reload.
    pub fn reload_after_page_error(&self, error: &EngineError, session_nonce: u64) {
        if session_nonce == self.get_session_nonce()
            && matches!(error, EngineError::Io(error) if lockstep_runtime::is_page_error(error))
        {
            tracing::error!(%error, "loading the index from its checkpoint again");
            self.end_session(Restore::FromLocalCheckpoint);
        }
    }

    pub fn request_replacement(&self) {
        self.progress.send_modify(|progress| progress.needs_replacement = true);
    }

    pub async fn withdraw_state(&self) -> Result<(), EngineError> {
        self.end_session(Restore::FromSnapshot);
        let _guard = self.lock_checkpoint().await;
        self.context.call_engine(Priority::Foreground, |engine| engine.withdraw_state()).await
    }

    pub fn record_corruption(&self, error: &EngineError) {
        tracing::error!(%error, "the index state is unusable; restoring");
        self.update_counters(|counters| counters.corruption_count += 1);
    }

    pub fn get_phase(&self) -> ApplierPhase {
        self.activity.lock().phase
    }

    pub fn set_phase(&self, phase: ApplierPhase) {
        self.activity.lock().phase = phase;
    }

    pub fn is_empty_spare(&self, node_id: NodeId) -> bool {
        self.activity.lock().empty_spare_id == Some(node_id)
    }

    pub fn set_empty_spare_id(&self, node_id: Option<NodeId>) {
        self.activity.lock().empty_spare_id = node_id;
    }

    pub fn get_counters(&self) -> ReplicaCounters {
        self.activity.lock().counters
    }

    pub fn update_counters(&self, update: impl FnOnce(&mut ReplicaCounters)) {
        update(&mut self.activity.lock().counters);
    }

    /// Records that the replica stored a checkpoint or a snapshot chunk, or had nothing to store.
    pub fn record_durable_progress(&self) {
        self.activity.lock().last_progress_at = self.context.get_time();
    }

    pub fn get_stall_duration(&self) -> Duration {
        self.context.get_time().saturating_sub(self.activity.lock().last_progress_at)
    }
}
