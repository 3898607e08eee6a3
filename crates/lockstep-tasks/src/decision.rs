//! The records and log entries with which a sharded cluster decides a batch.

use std::collections::BTreeMap;

use lockstep_types::{BatchDecision, BatchUid, Placement, TaskFacts, TaskUid, TimestampMicros};
use serde::{Deserialize, Serialize};

/// The part of a batch that only a sharded cluster has. The first split is the first such batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardedBatch {
    /// Every index that a task names, fixed when the batch starts.
    pub placements: BTreeMap<String, Placement>,
    pub revised_tasks: BTreeMap<TaskUid, TaskFacts>,
    /// Rises with each change of the batch's input.
    pub revision: u32,
    pub decision: Option<BatchDecision>,
}

/// Makes the shards compute the undecided batch again, with the facts of one task. Has no effect at
/// another `revision`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReviseTask {
    pub batch_uid: BatchUid,
    pub revision: u32,
    pub task_uid: TaskUid,
    pub facts: TaskFacts,
}

/// Decides the undecided batch and starts the next. Has no effect at another `revision`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecideBatch {
    pub revision: u32,
    pub decision: BatchDecision,
    pub timestamp: TimestampMicros,
}
