//! The shards of the cluster, their members, and the placement of each index.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_types::{Placement, ShardId};
use serde::{Deserialize, Serialize};

use crate::TaskState;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Shards {
    /// The shards that splits have added to shard 0.
    pub added_shards: BTreeSet<ShardId>,
    /// By member name. A member without an entry is in shard 0.
    pub member_shards: BTreeMap<String, ShardId>,
    pub placements: BTreeMap<String, Placement>,
}

impl TaskState {
    pub fn is_sharded(&self) -> bool {
        !self.header.shards.added_shards.is_empty()
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + '_ {
        std::iter::once(0).chain(self.header.shards.added_shards.iter().copied())
    }

    pub fn get_member_shard(&self, member_name: &str) -> ShardId {
        self.header.shards.member_shards.get(member_name).copied().unwrap_or(0)
    }

    /// Returns the placement as of the last decided batch. An unsharded cluster records none.
    pub fn get_placement(&self, index_uid: &str) -> Option<&Placement> {
        self.header.shards.placements.get(index_uid)
    }
}
