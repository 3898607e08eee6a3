//! Gives a stopped member a checkpoint of its shard that a recovered cluster can continue.
//!
//! That cluster has the batches from the shard's retention floor to the last recovered task. The member's
//! own log shows neither bound, because it may end before or after the voter's.

use std::collections::BTreeMap;

use lockstep_payload::PayloadError;
use lockstep_tasks::{ReplayBatch, TaskState};
use lockstep_types::{AppliedPosition, BatchInput, ShardId, TaskInput, TaskUid};

use super::BackupError;
use super::founding::StoppedNode;
use crate::consensus::load_task_state;
use crate::replica::{count_batches, count_tasks};

/// Returns the position after `batch`, once the log has its digest.
fn get_logged_position(batch: &ReplayBatch) -> Option<AppliedPosition> {
    let digest = batch.digest.or(batch.get_decision().map(|it| it.result.position.digest))?;
    Some(AppliedPosition { batch_uid: batch.uid, task_uid: batch.last_task_uid, digest })
}

/// Returns the first task that a member of `shard` can replay in a cluster with `state`.
pub(super) fn find_first_replayable_task(state: &TaskState, shard: ShardId) -> TaskUid {
    let batch = state.get_shard_floor(shard).and_then(|uid| state.get_replay_batch(uid));
    batch.map_or(count_tasks(state.retention().floor), |batch| batch.last_task_uid + 1)
}

impl StoppedNode {
    /// Commits a checkpoint of `shard` for a cluster that has decided the tasks through `last_task_uid`,
    /// and replays those from `first_replayed_uid` on. Without the latter, only a checkpoint of
    /// `last_task_uid` is known to suffice. An error leaves the checkpoint as it is.
    pub async fn prepare_shard_index(
        &self,
        shard: ShardId,
        first_replayed_uid: Option<TaskUid>,
        last_task_uid: TaskUid,
    ) -> Result<(), BackupError> {
        let min_task_count = first_replayed_uid.unwrap_or(last_task_uid + 1);
        if min_task_count > last_task_uid + 1 {
            return Err(BackupError::Unusable(format!(
                "`--replay-from` is {min_task_count}, expected at most {}",
                last_task_uid + 1
            )));
        }
        let (_, state) = load_task_state(&self.config, &self.runtime).await?;
        let position = self.check_replayable_index(&state, shard)?;
        if let Some(position) = position.filter(|position| position.task_uid > last_task_uid) {
            if !self.revert_batches(&state, shard, position, last_task_uid)? {
                return Err(BackupError::Unusable(format!(
                    "this node's index holds task {}, and cannot return to `--last-task` \
                     {last_task_uid}; use another member of shard {shard}, recover from a voter \
                     with a longer log, or restore a backup",
                    position.task_uid
                )));
            }
        } else if count_tasks(position) < min_task_count {
            let task_count = self.replay_batches(&state, shard, position, min_task_count).await?;
            if !(min_task_count..=last_task_uid + 1).contains(&task_count) {
                let advice = match first_replayed_uid {
                    Some(_) => "use",
                    None => "add the `--replay-from` that the voter has printed, or use",
                };
                return Err(BackupError::Unusable(format!(
                    "this node lacks task {task_count}, which the new cluster may not retain; \
                     {advice} another member of shard {shard} or a backup"
                )));
            }
        } else {
            return Ok(());
        }
        let checkpoint = self.engine.create_checkpoint()?.expect("the version has a position");
        self.engine.commit_checkpoint(&checkpoint)?;
        if self
            .engine
            .get_fallback_checkpoint()
            .is_some_and(|it| it.position.task_uid > last_task_uid)
        {
            self.engine.set_fallback_checkpoint(None)?;
        }
        Ok(())
    }

    /// Applies the batches after `position` until the index has `min_task_count` tasks, or this node
    /// lacks a decision or a payload. Returns the task count of the index.
    async fn replay_batches(
        &self,
        state: &TaskState,
        shard: ShardId,
        mut position: Option<AppliedPosition>,
        min_task_count: u64,
    ) -> Result<u64, BackupError> {
        let payloads = self.open_payload_store().await?;
        while count_tasks(position) < min_task_count
            && let Some(batch) = state.get_replay_batch(count_batches(position))
            && let Some(logged_position) = get_logged_position(batch)
        {
            let batch_shard = state.find_ancestor_shard(shard, batch.uid);
            let mut tasks = Vec::new();
            for task in state.get_replay_tasks(batch) {
                let is_read = task.operation.is_some() && task.is_payload_read_by(batch_shard);
                let payload = match task.payload.filter(|_| is_read) {
                    None => None,
                    Some(payload) => match payloads.read_payload(payload).await {
                        Err(PayloadError::Unavailable) => return Ok(count_tasks(position)),
                        result => Some(result?),
                    },
                };
                let (uid, enqueued_at) = (task.uid, task.get_effective_time());
                tasks.push(TaskInput {
                    uid,
                    enqueued_at,
                    operation: task.operation.clone(),
                    payload,
                });
            }
            let input = BatchInput { uid: batch.uid, engine_version: batch.engine_version, tasks };
            let context = state.get_shard_context(batch, batch_shard);
            let result = match context.zip(batch.get_decision()) {
                Some((context, decision)) => {
                    self.engine.stage_decided_batch(&input, &context, decision)?
                }
                None => self.engine.stage_batch(&input)?,
            };
            if result.position != logged_position {
                return Err(BackupError::Unusable(format!(
                    "this node's index differs from its log after task {}; use another node or a backup",
                    batch.last_task_uid
                )));
            }
            self.engine.publish_batches(batch.uid);
            position = Some(logged_position);
        }
        Ok(count_tasks(position))
    }

    /// Returns the index from `position` to the state after `last_task_uid`, if the tasks between them
    /// have changed only documents of other shards. Returns whether it did.
    fn revert_batches(
        &self,
        state: &TaskState,
        shard: ShardId,
        position: AppliedPosition,
        last_task_uid: TaskUid,
    ) -> Result<bool, BackupError> {
        let target = match state.find_replay_batch(last_task_uid) {
            Some(batch) => get_logged_position(batch),
            None => state.retention().floor,
        };
        let Some(target) = target.filter(|it| it.task_uid == last_task_uid) else {
            return Ok(false);
        };
        let mut decisions = Vec::new();
        for uid in target.batch_uid + 1..=position.batch_uid {
            let batch = state.get_replay_batch(uid).filter(|batch| {
                state.get_replay_tasks(batch).all(|task| {
                    task.split.is_none()
                        && task.operation.as_ref().is_none_or(|it| it.changes_documents())
                })
            });
            match batch.and_then(ReplayBatch::get_decision) {
                Some(decision) if !decision.shard_digests.contains_key(&shard) => {
                    decisions.push(decision);
                }
                _ => return Ok(false),
            }
        }
        let first_uid = count_batches(state.retention().floor);
        let batches = (first_uid..=target.batch_uid).filter_map(|uid| state.get_replay_batch(uid));
        let mut shard_digests = BTreeMap::clone(&state.retention().floor_shard_digests);
        shard_digests
            .extend(batches.flat_map(ReplayBatch::get_decision).flat_map(|it| &it.shard_digests));
        Ok(self.engine.revert_foreign_batches(&decisions, target, &shard_digests)?)
    }
}
