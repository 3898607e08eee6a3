//! What a version and its indexes know about the shards of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lockstep_types::{Digest, Placement, ShardId};
use serde::{Deserialize, Serialize};

use super::IndexView;
use crate::totals::{GlobalTotals, StoredTotals};
use crate::versioning::VersionKind;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub shard: ShardId,
    /// The digest of the documents of each shard, as the decisions have logged it.
    pub digests: BTreeMap<ShardId, Digest>,
}

/// The state digest of a sharded cluster.
pub(crate) fn combine_digests(metadata_sum: u128, digests: &BTreeMap<ShardId, Digest>) -> Digest {
    let bytes = postcard::to_stdvec(&(metadata_sum, digests)).expect("a map has a known length");
    Digest(blake3::hash(&bytes).into())
}

/// The ids of an index that one shard owns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Partition {
    pub shard: ShardId,
    pub placement: Placement,
}

impl Partition {
    /// `id` is escaped, as in a stored document.
    pub fn owns_id(&self, id: &str) -> bool {
        self.placement.find_shard(id.as_bytes()) == self.shard
    }
}

/// What the running task reads in all documents of a partitioned index, besides the totals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GlobalFacts {
    /// The negated paths of its filter that no document has.
    pub missing_paths: BTreeSet<String>,
    /// Whether some absent id has a floor.
    pub has_floors: bool,
    /// The kind of the oldest document's value of a new `versionAttribute`.
    pub version_kind: Option<VersionKind>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexSharding {
    pub partition: Partition,
    /// `None` if this shard has the whole index.
    pub totals: Option<StoredTotals>,
    /// The default between tasks.
    #[serde(skip)]
    pub facts: GlobalFacts,
}

impl IndexView {
    /// Returns `None` in an unsharded cluster.
    pub fn get_placement(&self) -> Option<&Placement> {
        Some(&self.metadata.sharding.as_ref()?.partition.placement)
    }

    /// Returns shards that together have each document once. It is empty in an unsharded cluster.
    pub fn list_read_shards(&self) -> Vec<ShardId> {
        let Some(IndexSharding { partition, .. }) = self.metadata.sharding.as_deref() else {
            return Vec::new();
        };
        let count = if partition.placement.is_replicated() { 1 } else { usize::MAX };
        match self.is_whole() {
            true => vec![partition.shard],
            false => partition.placement.list_shards().take(count).collect(),
        }
    }

    /// Returns an owner of the document with `id`, or `None` in an unsharded cluster.
    pub fn find_document_shard(&self, id: &str) -> Option<ShardId> {
        match self.get_placement()? {
            placement if placement.is_replicated() => self.list_read_shards().pop(),
            placement => Some(placement.find_shard(crate::escape_document_id(id).as_bytes())),
        }
    }

    /// Whether this view has all documents of the index.
    pub fn is_whole(&self) -> bool {
        self.get_partition().is_none()
    }

    /// Whether only other shards own documents of the index.
    pub fn is_foreign(&self) -> bool {
        self.get_partition().is_some_and(|it| !it.placement.contains(it.shard))
    }

    pub fn get_global_totals(&self) -> GlobalTotals<'_> {
        match self.metadata.sharding.as_ref().and_then(|sharding| sharding.totals.as_ref()) {
            Some(totals) => totals.get_view(),
            None => GlobalTotals::from_local(&self.metadata.totals, self.document_count()),
        }
    }

    /// Returns `None` if this view has all documents of the index.
    pub(crate) fn get_partition(&self) -> Option<&Partition> {
        self.get_partial_sharding().map(|sharding| &sharding.partition)
    }

    /// Returns `None` if this view has all documents of the index, so that a task reads those.
    pub(crate) fn get_global_facts(&self) -> Option<&GlobalFacts> {
        self.get_partial_sharding().map(|sharding| &sharding.facts)
    }

    fn get_partial_sharding(&self) -> Option<&IndexSharding> {
        self.metadata.sharding.as_deref().filter(|sharding| sharding.totals.is_some())
    }

    /// Keeps the global totals. The caller drops the documents that `partition` does not own.
    pub(crate) fn set_partition(&mut self, partition: Partition) {
        let is_whole = partition.placement.is_whole_in(partition.shard);
        let totals = (!is_whole).then(|| self.get_global_totals().into());
        let facts = GlobalFacts::default();
        self.metadata.sharding = Some(Arc::new(IndexSharding { partition, totals, facts }));
    }

    /// Changes nothing in a view that has all documents of the index.
    pub(crate) fn set_global_state(&mut self, totals: StoredTotals, facts: GlobalFacts) {
        if let Some(partition) = self.get_partition().cloned() {
            let sharding = IndexSharding { partition, totals: Some(totals), facts };
            self.metadata.sharding = Some(Arc::new(sharding));
        }
    }
}
