//! What the cluster and the index engine exchange when indexes are spread over shards.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BatchResult, Digest, TaskUid};

/// Names a group of nodes that are full replicas of each other. A cluster begins with shard 0.
pub type ShardId = u32;

/// The index engine's hash tables use the seed 0, and need uniform hashes within each partition.
const PLACEMENT_SEED: u64 = 1;

/// The shards of one index. Each owns a range of the hashes of the document ids, unless the index is
/// *replicated*, so that each has all documents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The first hash of each range, ascending from 0, and its shard. All are 0 in a replicated index.
    ranges: Vec<(u32, ShardId)>,
}

impl Placement {
    pub fn from_shard(shard: ShardId) -> Self {
        Self { ranges: vec![(0, shard)] }
    }

    /// Gives each of `shards` an equal range. Returns `None` if it is empty.
    pub fn from_shards(shards: &BTreeSet<ShardId>) -> Option<Self> {
        let compute_first_hash = |index: u64| ((index << u32::BITS) / shards.len() as u64) as u32;
        let ranges = (0..).zip(shards).map(|(index, shard)| (compute_first_hash(index), *shard));
        (!shards.is_empty()).then(|| Self { ranges: ranges.collect() })
    }

    /// Gives each of the shards the whole index.
    pub fn into_replicated(self) -> Self {
        Self { ranges: self.list_shards().map(|shard| (0, shard)).collect() }
    }

    /// Whether several shards have the whole index.
    pub fn is_replicated(&self) -> bool {
        matches!(self.ranges[..], [_, (0, _), ..])
    }

    pub fn is_whole_in(&self, shard: ShardId) -> bool {
        self.get_only_shard() == Some(shard) || (self.is_replicated() && self.contains(shard))
    }

    /// Whether each shard of `other` has the whole of this index.
    pub fn is_whole_beside(&self, other: &Self) -> bool {
        other.list_shards().all(|shard| self.is_whole_in(shard))
    }

    /// Returns each shard once.
    pub fn list_shards(&self) -> impl ExactSizeIterator<Item = ShardId> + '_ {
        self.ranges.iter().map(|(_, shard)| *shard)
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.list_shards().any(|owner| owner == shard)
    }

    /// Returns the shard that has the whole index, or `None` if it has several shards.
    pub fn get_only_shard(&self) -> Option<ShardId> {
        (self.ranges.len() == 1).then(|| self.ranges[0].1)
    }

    /// Returns an owner of a document. Stored data depends on this hash function.
    pub fn find_shard(&self, document_id: &[u8]) -> ShardId {
        let hash = twox_hash::XxHash3_64::oneshot_with_seed(PLACEMENT_SEED, document_id) as u32;
        self.ranges[self.ranges.partition_point(|(first_hash, _)| *first_hash <= hash) - 1].1
    }

    /// Gives the range of `source` to `target`, which must have none.
    pub fn move_range(&mut self, source: ShardId, target: ShardId) {
        for (_, shard) in self.ranges.iter_mut().filter(|(_, shard)| *shard == source) {
            *shard = target;
        }
    }

    /// Gives the upper half of the range of `source` to `target`, which must have none. A range of
    /// one hash stays as it is.
    pub fn halve_range(&mut self, source: ShardId, target: ShardId) {
        let Some(index) = self.list_shards().position(|shard| shard == source) else { return };
        let start = u64::from(self.ranges[index].0);
        let end = self.ranges.get(index + 1).map_or(1 << u32::BITS, |(hash, _)| u64::from(*hash));
        if end - start > 1 {
            self.ranges.insert(index + 1, (start.midpoint(end) as u32, target));
        }
    }
}

/// Some members of `source` become the new shard `target`, and each half drops what it no longer owns.
#[derive(Clone, Debug, PartialEq, Eq, Default, Serialize, Deserialize)]
pub struct ShardSplit {
    pub source: ShardId,
    pub target: ShardId,
    /// `target` takes all that `source` has of these indexes.
    pub moved_indexes: BTreeSet<String>,
    /// `target` takes half of what `source` has of these indexes, unless they are moved.
    #[serde(default)]
    pub halved_indexes: BTreeSet<String>,
}

impl ShardSplit {
    /// Returns the placement of the index `uid` after the split. Each partition of a catalog needs all
    /// of its prices, so a whole index that `has_prices` is copied instead of halved.
    pub fn compute_placement(
        &self,
        uid: &str,
        mut placement: Placement,
        has_prices: bool,
    ) -> Placement {
        let is_copied =
            placement.is_replicated() || (has_prices && placement.get_only_shard().is_some());
        if self.moved_indexes.contains(uid) {
            placement.move_range(self.source, self.target);
        } else if self.halved_indexes.contains(uid) && !is_copied {
            placement.halve_range(self.source, self.target);
        } else if self.halved_indexes.contains(uid) && placement.contains(self.source) {
            placement.ranges.push((0, self.target));
        }
        placement
    }
}

/// What a task found in the whole of its index, such as the first failing row. Engine-defined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskFacts(#[serde(with = "serde_bytes")] pub Vec<u8>);

/// The inputs of a batch that only a sharded cluster has. All but `shard` are equal on every node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardContext {
    /// The shard of this replica after the batch.
    pub shard: ShardId,
    /// Every index that a task of the batch names. A missing index gets this placement if the batch
    /// creates it.
    pub placements: BTreeMap<String, Placement>,
    /// The batch's only task, which has no `IndexOperation`.
    pub split: Option<ShardSplit>,
    /// The logged facts of the tasks about which a shard had assumed otherwise.
    pub revised_tasks: BTreeMap<TaskUid, TaskFacts>,
}

/// One shard's result of an undecided batch. It is equal on all of the shard's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    /// Covers the shard's documents after the batch.
    pub shard_digest: Digest,
    /// Engine-defined: each task's facts, and what the shard assumed about the other shards.
    #[serde(with = "serde_bytes")]
    pub content: Vec<u8>,
}

/// The logged result of a batch. With it, a node of any shard applies the batch on its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDecision {
    /// Its digest covers the metadata and the digest of every shard, so it is equal on all nodes.
    pub result: BatchResult,
    /// The shards that the batch involves.
    pub shard_digests: BTreeMap<ShardId, Digest>,
    /// The indexes whose placement is new or changed. `None` for a name that no longer exists.
    pub placements: BTreeMap<String, Option<Placement>>,
    /// The bytes of JSON that each involved shard holds after the batch.
    pub shard_bytes: BTreeMap<ShardId, u64>,
    /// Engine-defined: the changes of primary keys and global totals.
    #[serde(with = "serde_bytes")]
    pub metadata_changes: Vec<u8>,
}

/// The combination of the reports of all involved shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The first task about which a shard assumed a wrong fact. The shards compute the batch again.
    Revise {
        task_uid: TaskUid,
        facts: TaskFacts,
    },
    Decide(BatchDecision),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_get_equal_shares_of_similar_ids() {
        let placement = Placement::from_shards(&BTreeSet::from([1, 4, 7])).unwrap();
        let mut counts = BTreeMap::<ShardId, u32>::new();
        for number in 0..30_000 {
            let shard = placement.find_shard(format!("part-{number}").as_bytes());
            *counts.entry(shard).or_default() += 1;
        }
        assert!(counts.keys().copied().eq(placement.list_shards()));
        assert!(counts.values().all(|count| (9_700..10_300).contains(count)), "{counts:?}");
    }

    #[test]
    fn halving_moves_half_of_the_ids_of_the_source_and_no_others() {
        for source in [1, 7] {
            let old = Placement::from_shards(&BTreeSet::from([1, 4, 7])).unwrap();
            let mut new = old.clone();
            new.halve_range(source, 8);
            let ids = (0..30_000).map(|number| format!("part-{number}").into_bytes());
            let owners = ids.map(|id| (old.find_shard(&id), new.find_shard(&id)));
            let moves = Vec::from_iter(owners.filter(|(old, new)| old != new));
            assert!(moves.iter().all(|owners| *owners == (source, 8)));
            assert!((4_800..5_200).contains(&moves.len()), "{}", moves.len());
        }
    }
}
