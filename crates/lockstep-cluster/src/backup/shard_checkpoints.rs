//! The checkpoints of a generation, one for each shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_tasks::{FIRST_SHARD, ReplayTask, TaskState};
use lockstep_types::{AppliedPosition, Checkpoint, ShardId, TaskUid};

/// Has an entry for every shard of the generation's task state. A shard without a checkpoint replays
/// from the first batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardCheckpoints(pub BTreeMap<ShardId, Option<Arc<Checkpoint>>>);

impl ShardCheckpoints {
    /// Returns the checkpoint from which `shard` replays. A shard that was split off after the
    /// generation has that of its parent.
    pub fn find_checkpoint(&self, state: &TaskState, shard: ShardId) -> Option<&Arc<Checkpoint>> {
        match (self.0.get(&shard), state.get_shard_origin(shard)) {
            (Some(checkpoint), _) => checkpoint.as_ref(),
            (None, origin) => {
                self.find_checkpoint(state, origin.map_or(FIRST_SHARD, |it| it.parent))
            }
        }
    }

    /// Every batch after this position is needed by some shard.
    pub fn get_lowest_position(&self) -> Option<AppliedPosition> {
        let positions = self.0.values().map(|checkpoint| Some(checkpoint.as_ref()?.position));
        positions.min_by_key(|position| position.map(|position| position.batch_uid)).flatten()
    }

    /// No checkpoint includes a later task.
    pub fn get_last_task_uid(&self) -> Option<TaskUid> {
        self.0.values().flatten().map(|checkpoint| checkpoint.position.task_uid).max()
    }

    /// Whether the generation must hold the payload of `task`, which follows the lowest position.
    pub(super) fn needs_payload(&self, state: &TaskState, task: &ReplayTask) -> bool {
        self.0.len() == 1
            || self.0.iter().any(|(shard, checkpoint)| {
                checkpoint.as_ref().is_none_or(|it| it.position.task_uid < task.uid)
                    && state.is_payload_needed(task, *shard)
            })
    }
}
