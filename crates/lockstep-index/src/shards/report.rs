//! The engine-defined parts of `ShardReport` and `BatchDecision`. Decisions are in the log, so a
//! change of [`MetadataChanges`] or of a revision needs a cluster version.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{BatchUid, Digest, IndexOperation, Placement, ShardId, TaskUid};
use serde::{Deserialize, Serialize};

use super::facts::Observation;
use crate::Version;
use crate::task_error::{Rejection, SelectionCounts};
use crate::totals::{StoredTotals, TotalsChange};
use crate::update::{DocumentCounts, format_details};

/// The part of a report that is equal on all shards.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReportHeader {
    pub batch_uid: BatchUid,
    pub first_task_uid: TaskUid,
    pub task_count: usize,
    pub involved_shards: BTreeSet<ShardId>,
    /// The parts of the state digest before the batch.
    pub metadata_sum: u128,
    pub shard_digests: BTreeMap<ShardId, Digest>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub header: ReportHeader,
    pub shard_bytes: u64,
    /// The indexes of `tasks`, or all that a split changes.
    pub indexes: BTreeMap<String, IndexReport>,
    /// `None` for a task that changes no index of this shard.
    pub tasks: Vec<Option<TaskReport>>,
}

/// The effects of the batch on the metadata of one index, which are equal on its partitions.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexReport {
    /// The change of the metadata's part of the state digest.
    pub hash_difference: u128,
    /// `Some` if it has changed.
    pub placement: Option<Option<Placement>>,
    /// The one that a write of documents has set.
    pub primary_key: Option<String>,
    /// For a partitioned index, the global totals before the batch.
    pub old_totals: Option<StoredTotals>,
}

/// The result of a task on one shard.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TaskReport {
    /// Its values are counts of this shard's documents.
    pub(super) details_json: Option<String>,
    pub(super) rejection: Option<Rejection>,
    /// The index of a task that may change documents, and the change of this shard's totals.
    pub(super) totals_change: Option<(String, TotalsChange)>,
    /// `None` unless the task has run on a partition.
    pub(super) partition: Option<PartitionReport>,
}

impl TaskReport {
    /// `version` is the state after the task.
    pub(super) fn new(
        version: &Version,
        operation: &IndexOperation,
        result: Result<DocumentCounts, Rejection>,
    ) -> Self {
        let counts = result.as_ref().copied().unwrap_or_default();
        let details_json = format_details(version, operation, counts);
        Self { details_json, rejection: result.err(), totals_change: None, partition: None }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PartitionReport {
    pub observation: Observation,
    /// The result of `Observation::hash_inputs` for what the shard has assumed.
    pub assumption_hash: u128,
    /// Whether the shard has discarded the task's effects, whatever its own result.
    pub assumes_failure: bool,
    /// For a full feed, its `max_deleted_millionths` and this partition's counts.
    pub feed: Option<(u32, SelectionCounts)>,
}

/// The content of `BatchDecision::metadata_changes`, by index. Without a change it has no bytes.
pub(super) type MetadataChanges = BTreeMap<String, MetadataChange>;

#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MetadataChange {
    pub primary_key: Option<String>,
    pub totals: TotalsChange,
}
