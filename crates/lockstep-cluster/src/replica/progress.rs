//! The replica's position, its sessions, and the comparison of its results with the log (I15).

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use lockstep_runtime::DiskSpace;
use lockstep_tasks::TaskState;
use lockstep_types::{AppliedPosition, BatchUid, IndexFile, TaskUid};

use super::catch_up::CatchUpTracker;
use super::freshness::ReadState;
use super::ledger::BatchReport;
use super::{ApplierPhase, Replica, ReplicaCounters, TransferProgress};

/// What the applier must do before it applies another batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Restore {
    FromLocalCheckpoint,
    FromSnapshot,
}

/// State that other tasks wait on.
pub(super) struct Progress {
    /// Changes whenever the published version may go backward.
    pub session_nonce: u64,
    /// While this is set, the node serves no read and `position` is `None`.
    pub pending_restore: Option<Restore>,
    pub position: Option<AppliedPosition>,
    pub checkpoint: Option<AppliedPosition>,
    /// A checkpoint that was loaded from disk and is not yet compared with the log.
    pub unverified_base: Option<AppliedPosition>,
    /// Results of the published batches that are not finished in the local log.
    pub unverified_reports: VecDeque<BatchReport>,
    pub is_shutting_down: bool,
}

impl Progress {
    pub fn new(session_nonce: u64) -> Self {
        Self {
            session_nonce,
            pending_restore: Some(Restore::FromLocalCheckpoint),
            position: None,
            checkpoint: None,
            unverified_base: None,
            unverified_reports: VecDeque::new(),
            is_shutting_down: false,
        }
    }

    /// Whether the published version descends from a state that the log confirms.
    pub fn has_verified_base(&self) -> bool {
        self.pending_restore.is_none() && self.unverified_base.is_none()
    }

    /// Whether an operator has failed a task after this replica applied it. No batch may be applied
    /// to such a version, because its report would carry the new revision with a wrong digest.
    pub fn includes_failed_task(&self, state: &TaskState) -> bool {
        self.unverified_reports.back().is_some_and(|report| {
            report.revision != get_revision(state, report.result.position.task_uid)
        })
    }

    pub fn count_checkpoint_batches(&self) -> u64 {
        count_batches(self.checkpoint.filter(|_| self.has_verified_base()))
    }
}

/// State that is only read on demand.
#[derive(Default)]
pub(super) struct Activity {
    pub phase: ApplierPhase,
    pub applier_error: Option<String>,
    pub checkpoint_error: Option<String>,
    pub transfer: Option<TransferProgress>,
    /// The files of the snapshot whose transfer is running or was interrupted.
    pub transfer_files: BTreeSet<IndexFile>,
    pub catch_up: CatchUpTracker,
    pub counters: ReplicaCounters,
    pub disk_space: Option<DiskSpace>,
    /// When the replica last stored a checkpoint or a snapshot chunk, or had nothing to store.
    pub last_progress_at: Duration,
    /// The batch at which the state last proved divergent or corrupt.
    pub last_fault_batch: Option<BatchUid>,
    pub are_bulk_writes_throttled: bool,
    pub members_changed_at: Duration,
    /// From the leader's last reply. The local log may be behind it.
    pub leader_finished_batch_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Unfinished,
    Matches,
    Differs,
    /// The log no longer holds the batch's digest.
    BelowFloor,
}

pub(super) fn count_batches(position: Option<AppliedPosition>) -> u64 {
    position.map_or(0, |position| position.batch_uid + 1)
}

pub(super) fn count_tasks(position: Option<AppliedPosition>) -> u64 {
    position.map_or(0, |position| position.task_uid + 1)
}

pub(super) fn count_registered_tasks(state: &TaskState) -> u64 {
    state.last_task_uid().map_or(0, |uid| uid + 1)
}

pub(super) fn get_floor(state: &TaskState) -> BatchUid {
    count_batches(state.retention().floor)
}

/// Returns the number of tasks up to `last_task_uid` that an operator has failed.
pub(super) fn get_revision(state: &TaskState, last_task_uid: TaskUid) -> u32 {
    state.operator_failed_task_uids().iter().filter(|uid| **uid <= last_task_uid).count() as u32
}

pub(crate) fn verify_position(state: &TaskState, position: AppliedPosition) -> Verdict {
    if position.batch_uid >= state.next_unfinished_batch_uid() {
        return Verdict::Unfinished;
    }
    let floor = state.retention().floor.filter(|floor| floor.batch_uid == position.batch_uid);
    let logged_digest = state.get_replay_batch(position.batch_uid).and_then(|batch| batch.digest);
    match logged_digest.or(floor.map(|floor| floor.digest)) {
        None => Verdict::BelowFloor,
        Some(digest) if digest == position.digest => Verdict::Matches,
        Some(_) => Verdict::Differs,
    }
}

/// Why the published version is invalid.
enum Invalidation {
    DivergentCheckpoint,
    DivergentBatch(BatchUid),
    TaskFailedByOperator,
}

/// Removes the results that the log confirms, and stops at the first that it contradicts.
fn verify_progress(progress: &mut Progress, state: &TaskState) -> Result<(), Invalidation> {
    match progress.unverified_base.map(|base| verify_position(state, base)) {
        Some(Verdict::Matches) => progress.unverified_base = None,
        Some(Verdict::Differs) => return Err(Invalidation::DivergentCheckpoint),
        _ => {}
    }
    if progress.includes_failed_task(state) {
        return Err(Invalidation::TaskFailedByOperator);
    }
    while let Some(report) = progress.unverified_reports.front() {
        let position = report.result.position;
        match verify_position(state, position) {
            Verdict::Unfinished => break,
            Verdict::Differs => return Err(Invalidation::DivergentBatch(position.batch_uid)),
            Verdict::Matches => progress.unverified_base = None,
            Verdict::BelowFloor => {}
        }
        progress.unverified_reports.pop_front();
    }
    Ok(())
}

impl Replica {
    pub(super) fn get_position(&self) -> Option<AppliedPosition> {
        self.progress.borrow().position
    }

    pub(super) fn get_session_nonce(&self) -> u64 {
        self.progress.borrow().session_nonce
    }

    pub(super) fn update_read_state(&self, update: impl Fn(&mut ReadState)) {
        self.read_state.rcu(|current| {
            let mut next = ReadState::clone(current);
            update(&mut next);
            next
        });
    }

    /// Starts serving the checkpoint at `position`, which the engine has just published.
    pub(super) fn begin_session(&self, position: Option<AppliedPosition>) {
        self.replace_session(|progress| {
            progress.pending_restore = None;
            progress.position = position;
            progress.checkpoint = position;
            progress.unverified_base = position;
        });
    }

    /// Stops serving reads at once, and makes the applier restore.
    pub(super) fn end_session(&self, restore: Restore) {
        self.replace_session(|progress| {
            progress.pending_restore = progress.pending_restore.max(Some(restore));
            progress.position = None;
            progress.checkpoint = None;
            progress.unverified_base = None;
        });
    }

    /// The lease is dropped under the lock of the progress, so that no renewal installs a lease
    /// of the old session afterward, and the old session is not released before.
    fn replace_session(&self, update: impl FnOnce(&mut Progress)) {
        self.progress.send_modify(|progress| {
            progress.session_nonce = self.runtime.random.generate_u64();
            progress.unverified_reports.clear();
            update(progress);
            self.update_read_state(|state| {
                state.lease = None;
                state.can_serve = progress.position.is_some();
            });
        });
    }

    /// Recomputes from the local checkpoint, which cures a transient fault in seconds. A second
    /// fault at the same batch shows that the checkpoint or this node is at fault.
    pub(super) fn restore_after_fault(&self, batch_uid: BatchUid) {
        let previous_batch = self.activity.lock().last_fault_batch.replace(batch_uid);
        self.end_session(match previous_batch == Some(batch_uid) {
            true => Restore::FromSnapshot,
            false => Restore::FromLocalCheckpoint,
        });
    }

    /// Compares each local result with the logged one as soon as both exist.
    pub(super) async fn run_verifier(self: Arc<Self>) {
        let mut applied = self.consensus.watch_applied();
        let mut progress = self.progress.subscribe();
        loop {
            match self.verify_results() {
                Ok(()) => {}
                Err(Invalidation::TaskFailedByOperator) => {
                    tracing::warn!("an operator failed a published task; restoring");
                    self.end_session(Restore::FromLocalCheckpoint);
                }
                Err(Invalidation::DivergentCheckpoint) => {
                    tracing::error!("the checkpoint's digest differs from the log; restoring");
                    self.activity.lock().counters.divergence_count += 1;
                    self.end_session(Restore::FromSnapshot);
                }
                Err(Invalidation::DivergentBatch(batch_uid)) => {
                    tracing::error!(batch_uid, "the digest differs from the log; restoring");
                    self.activity.lock().counters.divergence_count += 1;
                    self.restore_after_fault(batch_uid);
                }
            }
            tokio::select! {
                biased;
                Ok(()) = applied.changed() => {}
                _ = progress.changed() => {}
            }
        }
    }

    fn verify_results(&self) -> Result<(), Invalidation> {
        let mut result = Ok(());
        self.consensus.read_state(|state| {
            self.progress.send_if_modified(|progress| {
                let before = (progress.unverified_base, progress.unverified_reports.len());
                result = verify_progress(progress, state);
                before != (progress.unverified_base, progress.unverified_reports.len())
            })
        });
        result
    }
}
