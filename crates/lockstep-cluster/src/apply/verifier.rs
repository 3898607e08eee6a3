//! Compares the replica's results with the logged ones, and restores after a difference.

use std::sync::Arc;

use lockstep_tasks::TaskState;
use lockstep_types::{AppliedPosition, BatchUid, NodeId};

use super::plan::plan_batch;
use crate::replica::{
    DigestCheck, Progress, ReplicaContext, ReplicaState, Restore, verify_position,
};

/// Why the published version is invalid.
pub(super) enum Invalidation {
    DivergentCheckpoint,
    DivergentBatch(BatchUid),
    ForkedCopy,
    TaskFailedByOperator,
}

/// Like [`verify_position`], but a decision confirms its batch before that is finished.
fn verify_result(state: &TaskState, position: AppliedPosition) -> DigestCheck {
    match state.get_replay_batch(position.batch_uid).and_then(|batch| batch.get_decision()) {
        Some(decision) if decision.result.position == position => DigestCheck::Matches,
        Some(_) => DigestCheck::Differs,
        None => verify_position(state, position),
    }
}

/// All shards have the same digest, so the loaded checkpoint `base` must also be of this node's shard.
fn verify_checkpoint(
    replica: &ReplicaState,
    state: &TaskState,
    base: AppliedPosition,
    node_id: NodeId,
) -> DigestCheck {
    match (verify_position(state, base), state.get_batch_shard(node_id, base.batch_uid)) {
        (DigestCheck::Matches, None) => DigestCheck::Unfinished,
        (DigestCheck::Matches, Some(shard))
            if replica.get_checkpoint_shard(base).is_some_and(|stored| stored != shard) =>
        {
            DigestCheck::Differs
        }
        (check, _) => check,
    }
}

/// Publishes and removes the results that the log confirms, and stops at the first that it
/// contradicts.
pub(super) fn verify_progress(
    replica: &ReplicaState,
    progress: &mut Progress,
    state: &TaskState,
    node_id: NodeId,
) -> Result<(), Invalidation> {
    let verify_base = |base| verify_checkpoint(replica, state, base, node_id);
    match progress.unverified_base.map(verify_base) {
        Some(DigestCheck::Matches) => progress.unverified_base = None,
        Some(DigestCheck::Differs) => return Err(Invalidation::DivergentCheckpoint),
        _ => {}
    }
    if progress.includes_failed_task(state) {
        return Err(Invalidation::TaskFailedByOperator);
    }
    while let Some(report) = progress.unverified_reports.front() {
        let position = report.result.position;
        match verify_result(state, position) {
            DigestCheck::Unfinished => break,
            DigestCheck::Differs => return Err(Invalidation::DivergentBatch(position.batch_uid)),
            DigestCheck::Matches => {
                progress.unverified_base = None;
                replica.confirm_batches(progress, position);
            }
            DigestCheck::BelowFloor => _ = replica.publish_batches(progress, position),
        }
        progress.unverified_reports.pop_front();
    }
    while let Some(copy) = progress.copied_batches.front() {
        let uid = copy.position.batch_uid;
        if uid >= state.count_decided_batches() {
            break;
        }
        // The loop above has compared the digest of a finished batch.
        if uid >= state.next_unfinished_batch_uid() {
            let Some(logged) = plan_batch(state, uid, node_id) else { break };
            if logged.compute_input_hash() != copy.input_hash {
                return Err(Invalidation::ForkedCopy);
            }
        }
        replica.update_copied_batches(progress, |batches| _ = batches.pop_front());
    }
    Ok(())
}

pub(crate) struct DigestVerifier {
    context: Arc<ReplicaContext>,
    state: Arc<ReplicaState>,
}

impl DigestVerifier {
    pub fn new(context: Arc<ReplicaContext>, state: Arc<ReplicaState>) -> Self {
        Self { context, state }
    }

    /// Compares each local result with the logged one as soon as both exist.
    pub async fn run(self) {
        let mut applied = self.context.consensus.watch_applied();
        let mut progress = self.state.watch_progress();
        loop {
            self.announce_finished_batch();
            match self.verify_results() {
                Ok(()) => {}
                Err(Invalidation::TaskFailedByOperator) => {
                    tracing::warn!("an operator failed a published task; restoring");
                    self.state.end_session(Restore::FromLocalCheckpoint);
                }
                Err(Invalidation::ForkedCopy) => {
                    tracing::error!("a peer's batch differs from the log; restoring");
                    self.state.end_session(Restore::FromLocalCheckpoint);
                }
                Err(Invalidation::DivergentCheckpoint) => {
                    tracing::error!("the checkpoint's digest differs from the log; restoring");
                    self.state.update_counters(|counters| counters.divergence_count += 1);
                    self.state.end_session(Restore::FromSnapshot);
                }
                Err(Invalidation::DivergentBatch(batch_uid)) => {
                    tracing::error!(batch_uid, "the digest differs from the log; restoring");
                    self.state.update_counters(|counters| counters.divergence_count += 1);
                    self.state.restore_after_fault(batch_uid, Restore::FromSnapshot);
                }
            }
            tokio::select! {
                biased;
                Ok(()) = applied.changed() => {}
                _ = progress.changed() => {}
            }
        }
    }

    /// A sharded engine keeps earlier versions for the searches that other shards coordinate.
    fn announce_finished_batch(&self) {
        let read_position =
            |state: &TaskState| state.last_finished_position().filter(|_| state.is_sharded());
        if let Some(position) = self.context.consensus.read_state(read_position) {
            self.context.engine.set_finished_batch(position.batch_uid);
        }
    }

    fn verify_results(&self) -> Result<(), Invalidation> {
        let (mut result, node_id) = (Ok(()), self.context.consensus.get_view().node_id);
        self.context.consensus.read_state(|state| {
            self.state.update_progress(|progress| {
                let summarize_progress = |progress: &Progress| {
                    (
                        progress.unverified_base,
                        progress.unverified_reports.len(),
                        progress.copied_batches.len(),
                    )
                };
                let before = summarize_progress(progress);
                result = verify_progress(&self.state, progress, state, node_id);
                before != summarize_progress(progress)
            })
        });
        result
    }
}
