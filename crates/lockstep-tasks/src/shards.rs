//! The placement of each index.

use std::collections::BTreeMap;

use lockstep_types::Placement;
use serde::{Deserialize, Serialize};

use crate::TaskState;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Shards {
    pub placements: BTreeMap<String, Placement>,
}

impl TaskState {
    /// Returns the placement as of the last decided batch. An unsharded cluster records none.
    pub fn get_placement(&self, index_uid: &str) -> Option<&Placement> {
        self.header.shards.placements.get(index_uid)
    }
}
