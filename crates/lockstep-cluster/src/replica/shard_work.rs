//! What a replica has done with the undecided batch of a sharded cluster.

use lockstep_tasks::TaskState;
use lockstep_types::{BatchUid, ShardId, ShardReport, TimestampMicros};
use serde::{Deserialize, Serialize};

/// Identifies the input of an undecided batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchRevision {
    pub uid: BatchUid,
    pub revision: u32,
    /// Of the last task. Distinguishes the batch from one with the same uid in a forked history.
    pub enqueued_at: TimestampMicros,
}

impl BatchRevision {
    pub fn from_undecided_batch(state: &TaskState) -> Option<Self> {
        let (batch, sharded) = state.get_undecided_batch()?;
        let enqueued_at = state.get_enqueued_at_lower_bound(batch.last_task_uid);
        Some(Self { uid: batch.uid, revision: sharded.revision, enqueued_at })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Computation {
    pub batch: BatchRevision,
    pub shard: ShardId,
    /// `None` while the computation runs.
    pub report: Option<ShardReport>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardWork {
    /// Rises with each change, so that the leader can discard a delayed message.
    pub sequence: u64,
    pub computation: Option<Computation>,
}

impl ShardWork {
    /// Returns whether `computation` is new.
    pub fn set_computation(&mut self, computation: Option<Computation>) -> bool {
        let is_new = self.computation != computation;
        *self = Self { sequence: self.sequence + u64::from(is_new), computation };
        is_new
    }

    pub fn is_unused(&self) -> bool {
        self.sequence == 0
    }

    pub fn has_report(&self) -> bool {
        self.computation.as_ref().is_some_and(|computation| computation.report.is_some())
    }
}
