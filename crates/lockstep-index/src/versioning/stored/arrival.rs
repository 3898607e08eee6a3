//! The arrival order of filters and writes that have equal versions.

use serde::{Deserialize, Serialize};

/// Tasks with a filter are numbered from 1 in arrival order. A write has the number of the last such
/// task with its version that did not arrive after it, or else 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArrivalRange {
    /// For a filter, 0 means that its order among the writes is unknown.
    pub first: u64,
    pub last: u64,
}

impl ArrivalRange {
    pub fn from_number(number: u64) -> Self {
        Self { first: number, last: number }
    }

    pub fn compute_union(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }
}
