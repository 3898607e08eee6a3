//! Edits of a sharded state for disaster recovery, like those of `recovery`.
//!
//! Each shard applies a batch from its logged decision, so a recovery keeps every decided batch as it
//! is. It aborts the undecided tasks, none of which was acknowledged in the recovered history.

use std::collections::BTreeSet;

use lockstep_types::{ApiError, AppliedPosition, BatchResult, ErrorCode, TaskOutcome, TaskUid};

use super::batching::{finish_batch, push_batch};
use super::decisions::{record_decision, suspend_shard};
use super::retention::release_payload;
use crate::{PendingSplit, ShardedBatch, TaskState};

/// A finished batch from an archive, without its tasks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredBatch {
    pub position: AppliedPosition,
    pub engine_version: u32,
    pub sharded: Option<Box<ShardedBatch>>,
    /// From the tasks' records. A batch with a decision has its own.
    pub outcomes: Vec<TaskOutcome>,
    /// If the batch is a split, the members of the new shard.
    pub moved_members: BTreeSet<String>,
}

impl TaskState {
    /// Starts, decides and finishes `batch` as the old cluster did, after `recover_task` has added its
    /// tasks. Fails unless it continues the finished batches, or is one of them.
    pub fn recover_batch(&mut self, batch: RecoveredBatch) -> Result<(), ApiError> {
        let RecoveredBatch { position, engine_version, mut sharded, outcomes, moved_members } =
            batch;
        let (uid, next_uid) = (position.batch_uid, self.next_unfinished_batch_uid());
        if uid < next_uid {
            return Ok(());
        }
        let first_uid = self.header.next_unbatched_task_uid;
        let is_started = uid < self.header.next_batch_uid;
        if uid > next_uid
            || (!is_started && first_uid + outcomes.len() as u64 != position.task_uid + 1)
        {
            let message = format!("batch {uid} does not continue the batches before {next_uid}");
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        let timestamp = self.header.last_timestamp;
        if !is_started {
            let log_index = self.get_last_referenced_position().index;
            push_batch(self, position.task_uid, log_index, timestamp, engine_version, None);
        }
        let decision = sharded.as_mut().and_then(|sharded| sharded.decision.take());
        let result =
            decision.as_ref().map_or(BatchResult { position, outcomes }, |it| it.result.clone());
        if self.replay_batches[&uid].get_decision().is_none() {
            self.replay_batches.get_mut(&uid).expect("the batch is started").sharded = sharded;
            let pending_split = &mut self.header.layout.pending_split;
            pending_split.take_if(|split| split.task_uid <= position.task_uid);
            if let Some(split) = &self.replay_tasks[&position.task_uid].split {
                let (task_uid, source, target) = (position.task_uid, split.source, split.target);
                *pending_split =
                    Some(PendingSplit { task_uid, source, target, members: moved_members });
            }
            decision.into_iter().for_each(|decision| record_decision(self, decision));
        }
        finish_batch(self, result, timestamp)
    }

    pub fn get_last_decided_task_uid(&self) -> Option<TaskUid> {
        let batch = self.get_replay_batch(self.count_decided_batches().checked_sub(1)?);
        batch
            .map(|batch| batch.last_task_uid)
            .or(self.retention().floor.map(|floor| floor.task_uid))
    }

    /// Aborts every task that awaits a decision, in the started batch and in those that
    /// `skip_task_uids` starts. Each shard stays suspended until the new cluster has its members.
    pub fn abort_undecided_tasks(&mut self) {
        let first_uid = self.get_last_decided_task_uid().map_or(0, |uid| uid + 1);
        if self.is_sharded() {
            // The old cluster may have decided them, so no search may claim to reflect them.
            let uids = self.get_replay_tasks_from(first_uid).map(|task| task.uid).collect();
            self.add_lost_tasks(&uids);
        }
        let pending_split = self.get_pending_split().cloned();
        let shards = self.list_shards().filter(|_| self.is_sharded());
        for shard in Vec::from_iter(shards.chain(pending_split.iter().map(|split| split.target))) {
            suspend_shard(self, shard);
        }
        if let Some(PendingSplit { task_uid, target, .. }) = self.header.layout.pending_split.take()
        {
            let task = self.replay_tasks.get_mut(&task_uid).expect("an undecided task is retained");
            (task.split, task.client_key, task.unavailable_shard) = (None, None, Some(target));
            self.idempotency.record_abort(task_uid, task.enqueued_at, target);
        }
    }

    /// Drops the payloads of the tasks that no shard applies, which a recovery need not find.
    pub fn release_unused_payloads(&mut self) {
        let payloads = self.list_retained_payloads(0).filter(|(task, _)| task.operation.is_none());
        let unused: Vec<(TaskUid, _)> =
            payloads.map(|(task, payload)| (task.uid, payload)).collect();
        for (uid, payload) in unused {
            self.replay_tasks.get_mut(&uid).expect("the task was listed").payload = None;
            release_payload(self, uid, payload);
        }
    }
}
