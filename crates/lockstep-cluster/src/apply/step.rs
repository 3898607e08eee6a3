//! The choice of the applier's next step, as a pure function.

use lockstep_tasks::TaskState;
use lockstep_types::{BatchUid, NodeId};

use super::plan::{PlannedBatch, plan_batch};
use crate::replica::{BatchRevision, Progress, Restore, count_batches, get_node_retention_floor};

pub(super) enum Step {
    Restore(Restore),
    ReplaceUnreadableFiles,
    /// The node is an idle spare, and has the data of its last assignment.
    Erase,
    /// The next batch is below the retention floor.
    Transfer,
    Apply {
        batch: PlannedBatch,
        session_nonce: u64,
    },
    /// There is no leader, and the peers at these addresses are ahead.
    CopyFrom(Vec<String>),
}

/// Returns `None` when there is nothing to do.
pub(super) fn select_step(
    progress: &Progress,
    state: &TaskState,
    node_id: NodeId,
    list_batch_sources: impl FnOnce(BatchUid) -> Vec<String>,
) -> Option<Step> {
    if let Some(restore) = progress.pending_restore {
        return Some(Step::Restore(restore));
    }
    if progress.needs_replacement {
        return Some(Step::ReplaceUnreadableFiles);
    }
    let uid = count_batches(progress.staged_position);
    if uid < get_node_retention_floor(state, node_id) {
        return Some(Step::Transfer);
    }
    if progress.includes_failed_task(state) {
        return None;
    }
    if (uid < state.count_decided_batches() || may_report(progress, state, node_id))
        && let Some(batch) = plan_batch(state, uid, node_id)
    {
        return Some(Step::Apply { batch, session_nonce: progress.session_nonce });
    }
    Some(list_batch_sources(uid)).filter(|addresses| !addresses.is_empty()).map(Step::CopyFrom)
}

/// Like [`select_step`], for a node that `state` shows as an idle spare. After a restart, `state` may
/// predate an assignment. Before its admission, the node may yet get the shard of its name.
pub(super) fn select_spare_step(
    progress: &Progress,
    state: &TaskState,
    node_id: NodeId,
) -> Option<Step> {
    if progress.has_passed_read_barrier && state.get_member_record(node_id).is_some() {
        return (!progress.is_empty() || progress.may_have_copies).then_some(Step::Erase);
    }
    progress.pending_restore.filter(|it| *it == Restore::FromLocalCheckpoint).map(Step::Restore)
}

/// Whether the log has confirmed the replica's state, and the undecided batch lacks its report.
fn may_report(progress: &Progress, state: &TaskState, node_id: NodeId) -> bool {
    let Some(batch) = BatchRevision::from_undecided_batch(state) else { return false };
    let is_reported = progress.shard_work.computation.as_ref().is_some_and(|computation| {
        computation.batch == batch
            && Some(computation.shard) == state.get_batch_shard(node_id, batch.uid)
    });
    !is_reported && !progress.may_be_ahead_of_log() && progress.unverified_reports.is_empty()
}

#[cfg(test)]
mod tests {
    use lockstep_tasks::{Command, IdempotencyKey, LogPosition, RegisterTask, TaskOperation};
    use lockstep_types::{AppliedPosition, BatchResult, IndexOperation};

    use super::*;
    use crate::replica::BatchReport;

    /// The next batch would be reported under the new revision, with the failed task's effect.
    #[test]
    fn nothing_is_applied_on_top_of_a_task_that_an_operator_has_failed() {
        let (mut state, mut log_index) = (TaskState::default(), 0);
        let mut apply_command = |state: &mut TaskState, command| {
            log_index += 1;
            state.apply(LogPosition { term: 1, index: log_index }, command);
        };
        let mut progress = Progress { pending_restore: None, ..Progress::new(1) };
        for uid in 0..3 {
            let operation = TaskOperation::Index(IndexOperation::DeleteAllDocuments {
                index_uid: "parts".into(),
            });
            let record = RegisterTask::new(
                operation,
                IdempotencyKey { key: [uid as u8; 16], request_hash: [0; 16], is_generated: true },
            );
            apply_command(&mut state, Command::RegisterTask(record.into()));
            apply_command(&mut state, Command::StartBatch { timestamp: 0, engine_version: 2 });
            if uid < 2 {
                let position =
                    AppliedPosition { batch_uid: uid, task_uid: uid, digest: Default::default() };
                let result = BatchResult { position, outcomes: vec![Default::default()] };
                progress.staged_position = Some(position);
                progress.unverified_reports.push_back(BatchReport { revision: 0, result });
            }
        }
        let has_step =
            |state: &TaskState| select_step(&progress, state, 1, |_| Vec::new()).is_some();
        assert!(has_step(&state));
        apply_command(&mut state, Command::FailTask { task_uid: 2 });
        assert!(has_step(&state));
        apply_command(&mut state, Command::FailTask { task_uid: 1 });
        assert!(!has_step(&state));
    }
}
