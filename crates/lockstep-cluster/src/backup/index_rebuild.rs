//! Builds the index of a restore from a generation's checkpoint and the later tasks.
//!
//! Payloads are read from the backup and never stored, so the data directory holds only the index.

use std::collections::BTreeSet;

use lockstep_tasks::{FIRST_SHARD, ReplayBatch, TaskState};
use lockstep_types::{AppliedPosition, BatchInput, ShardId, TaskInput, VerifiedPayload};

use super::BackupError;
use super::founding::StoppedNode;
use super::restore_plan::{RestorePlan, format_loss_advice};
use crate::replica::{DigestCheck, count_batches, count_tasks, verify_position};

/// A new batch ends with the task that reaches this size.
const MAX_BATCH_PAYLOAD_BYTES: u64 = 16 << 20;
/// Either limit causes a checkpoint, which releases the files that tasks have replaced.
const CHECKPOINT_INTERVAL_BYTES: u64 = 32 << 20;
const CHECKPOINT_INTERVAL_TASK_COUNT: usize = 2048;

impl StoppedNode {
    /// Gives the engine the state of `shard` after the last task of `plan` that the old cluster had
    /// finished or decided, and finishes those tasks in the plan's state. Returns the committed position.
    pub(super) fn rebuild_index(
        &self,
        plan: &mut RestorePlan,
        shard: ShardId,
        report_progress: &impl Fn(u64),
    ) -> Result<Option<AppliedPosition>, BackupError> {
        let checkpoint = plan.find_checkpoint(shard);
        plan.timeline.install_checkpoint(checkpoint.as_deref(), &*self.engine, report_progress)?;
        // The transfer target would keep the files that tasks replace.
        self.engine.discard_copies()?;
        let mut position = checkpoint.map(|checkpoint| checkpoint.position);
        let (mut pending_bytes, mut pending_task_count) = (0, 0);
        let now = self.runtime.clock.get_wall_time_micros();
        loop {
            let uid = count_batches(position);
            if plan.state.get_replay_batch(uid).is_none() {
                let end_uid = plan.first_unfinished_uid;
                plan.state.start_recovered_batch(end_uid, MAX_BATCH_PAYLOAD_BYTES, now);
            }
            let is_replayed = |batch: &&ReplayBatch| {
                batch.digest.is_some()
                    || batch.get_decision().is_some()
                    || (batch.sharded.is_none() && batch.last_task_uid < plan.first_unfinished_uid)
            };
            let Some(batch) = plan.state.get_replay_batch(uid).filter(is_replayed).cloned() else {
                break;
            };
            let batch_shard = plan.state.find_ancestor_shard(shard, uid);
            let input = read_batch_input(plan, &batch, batch_shard)?;
            let context = plan.state.get_shard_context(&batch, batch_shard);
            let result = match context.zip(batch.get_decision()) {
                Some((context, decision)) => {
                    self.engine.stage_decided_batch(&input, &context, decision)?
                }
                None => self.engine.stage_batch(&input)?,
            };
            self.engine.publish_batches(uid);
            // The size of a payload does not bound the files that its task replaces.
            (self.compact_index)()?;
            position = Some(result.position);
            if batch.digest.is_none() {
                let result = batch.get_decision().map_or(result, |it| it.result.clone());
                let finish = plan.state.finish_recovered_batch(result, now);
                finish.map_err(|error| BackupError::Unusable(error.message))?;
            }
            let payloads = input.tasks.iter().flat_map(|task| &task.payload);
            let byte_count: u64 = payloads.map(|it| (*it.bytes).as_ref().len() as u64).sum();
            report_progress(byte_count);
            pending_bytes += byte_count;
            pending_task_count += input.tasks.len();
            if pending_bytes >= CHECKPOINT_INTERVAL_BYTES
                || pending_task_count >= CHECKPOINT_INTERVAL_TASK_COUNT
            {
                self.commit_index(&plan.state)?;
                (pending_bytes, pending_task_count) = (0, 0);
            }
        }
        if pending_task_count > 0 {
            self.commit_index(&plan.state)?;
        }
        Ok(position)
    }

    /// Makes the published version durable, if its digest is that in `state`.
    fn commit_index(&self, state: &TaskState) -> Result<(), BackupError> {
        let checkpoint = self.engine.create_checkpoint()?.expect("a batch was applied");
        if verify_position(state, checkpoint.position) != DigestCheck::Matches {
            return Err(BackupError::Unusable(format!(
                "the digest of the index after task {} differs from that in the backup",
                checkpoint.position.task_uid
            )));
        }
        Ok(self.engine.commit_checkpoint(&checkpoint)?)
    }
}

/// Fails if a member of another shard could not read a payload that it needs to reach the end of `plan`.
pub(super) fn verify_other_payloads(plan: &mut RestorePlan) -> Result<(), BackupError> {
    let mut uids = BTreeSet::new();
    for shard in plan.state.list_shards().filter(|shard| *shard != FIRST_SHARD) {
        let first_uid = count_tasks(plan.find_checkpoint(shard).map(|it| it.position));
        let tasks = plan.state.get_replay_tasks_from(first_uid).filter(|task| {
            task.uid < plan.state.count_decided_tasks()
                && task.payload.is_some()
                && plan.state.is_payload_needed(task, shard)
        });
        uids.extend(tasks.map(|task| task.uid));
    }
    let timeline = plan.timeline.clone();
    uids.into_iter().try_for_each(|uid| read_task_payload(plan, uid).map(drop))?;
    plan.timeline = timeline;
    Ok(())
}

/// `shard` is the node's shard after `batch`.
fn read_batch_input(
    plan: &mut RestorePlan,
    batch: &ReplayBatch,
    shard: ShardId,
) -> Result<BatchInput, BackupError> {
    let mut tasks = Vec::new();
    for task in Vec::from_iter(plan.state.get_replay_tasks(batch).cloned()) {
        let is_read = task.payload.is_some() && task.is_payload_read_by(shard);
        let payload = if is_read { read_task_payload(plan, task.uid)? } else { None };
        let (uid, enqueued_at) = (task.uid, task.get_effective_time());
        tasks.push(TaskInput { uid, enqueued_at, operation: task.operation, payload });
    }
    Ok(BatchInput { uid: batch.uid, engine_version: batch.engine_version, tasks })
}

/// Advances the plan's timeline through task `uid`, which must follow the last that was read.
pub(super) fn read_task_payload(
    plan: &mut RestorePlan,
    uid: u64,
) -> Result<Option<VerifiedPayload>, BackupError> {
    let mut last_task = None;
    while let Some((task, _)) = plan.timeline.read_next_task(Some(uid))? {
        last_task = Some(task);
    }
    let task = last_task.ok_or(BackupError::Gap(uid))?;
    plan.timeline.read_payload(&task).map_err(|error| {
        // An older generation may not need the file of a task that this one includes.
        if Some(uid) <= plan.timeline.generation.last_task_uid {
            return error;
        }
        let BackupError::DamagedFile { cause, .. } = error else { return error };
        // With shards, a restore ends with a whole batch.
        let batch = plan.state.find_replay_batch(uid).filter(|batch| batch.sharded.is_some());
        let first_lost_uid = batch.map_or(uid, |batch| batch.first_task_uid);
        let gaps = plan.state.skipped_task_uids();
        let gap = gaps.iter().find(|gap| gap.end == first_lost_uid);
        let last_uid = gap.map_or(first_lost_uid, |gap| gap.start).checked_sub(1);
        let advice = format_loss_advice(last_uid, batch.is_some());
        BackupError::Unusable(format!("the payload of task {uid} is unusable: {cause}{advice}"))
    })
}
