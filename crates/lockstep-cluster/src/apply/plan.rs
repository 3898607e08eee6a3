//! A batch as one node applies it, taken from the task state.

use lockstep_tasks::{ReplayTask, TaskState};
use lockstep_types::encoding::encode_tagged;
use lockstep_types::{BatchDecision, BatchUid, Digest, NodeId, ShardContext};
use serde::{Deserialize, Serialize};

use crate::replica::{BatchRevision, Computation, PendingBatch, get_revision};

#[derive(Serialize, Deserialize)]
pub(super) struct PlannedBatch {
    pub batch: PendingBatch,
    pub engine_version: u32,
    pub is_finished: bool,
    /// In a sharded cluster, a task has no payload unless the node's shard reads it.
    pub tasks: Vec<ReplayTask>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sharded: Option<Box<ShardedPlan>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ShardedPlan {
    pub context: ShardContext,
    pub goal: ShardGoal,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ShardGoal {
    /// The batch is undecided, and involves the node's shard.
    Report(BatchRevision),
    Stage(BatchDecision),
}

impl PlannedBatch {
    /// Hashes all that the engine receives.
    pub fn compute_input_hash(&self) -> Digest {
        let tasks = Vec::from_iter(self.tasks.iter().map(|task| {
            let payload_hash =
                task.operation.as_ref().and(task.payload).map(|payload| payload.hash);
            (task.uid, task.get_effective_time(), &task.operation, payload_hash)
        }));
        Digest(blake3::hash(&encode_tagged(&(self.engine_version, tasks, &self.sharded))).into())
    }

    /// Returns the computation that an undecided batch needs, without its report.
    pub fn get_computation(&self) -> Option<Computation> {
        let ShardedPlan { context, goal } = self.sharded.as_deref()?;
        let ShardGoal::Report(batch) = *goal else { return None };
        Some(Computation { batch, shard: context.shard, report: None })
    }

    /// Identifies the input for which crashes are counted. An abort gives the batch new attempts.
    pub fn get_attempt_key(&self) -> PendingBatch {
        let aborted_tasks = self.tasks.iter().filter(|task| task.unavailable_shard.is_some());
        PendingBatch { revision: self.batch.revision + aborted_tasks.count() as u32, ..self.batch }
    }
}

/// Returns `None` if the node `node_id` can do nothing with the batch `uid` yet.
pub(super) fn plan_batch(
    state: &TaskState,
    uid: BatchUid,
    node_id: NodeId,
) -> Option<PlannedBatch> {
    let batch = state.get_replay_batch(uid)?;
    let mut sharded = None;
    if batch.sharded.is_some() {
        let shard = state.get_batch_shard(node_id, uid)?;
        let goal = match batch.get_decision() {
            Some(decision) => ShardGoal::Stage(decision.clone()),
            None if state.list_batch_shards(batch).contains(&shard) => {
                ShardGoal::Report(BatchRevision::from_undecided_batch(state)?)
            }
            None => return None,
        };
        let context = state.get_shard_context(batch, shard)?;
        sharded = Some(Box::new(ShardedPlan { context, goal }));
    }
    let mut tasks = Vec::from_iter(state.get_replay_tasks(batch).cloned());
    if let Some(plan) = &sharded {
        let unread_tasks = tasks.iter_mut().filter(|it| !it.is_payload_read_by(plan.context.shard));
        unread_tasks.for_each(|task| task.payload = None);
    }
    Some(PlannedBatch {
        batch: PendingBatch { uid, revision: get_revision(state, batch.last_task_uid) },
        engine_version: batch.engine_version,
        is_finished: batch.digest.is_some(),
        tasks,
        sharded,
    })
}
