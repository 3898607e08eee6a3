//! The documents that a write changes, by which the leader finds conflicting writes.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::MemoryReservation;

/// The hash of a document's id, and the hash of its version if the write gives it one.
pub type WriteSetEntry = (u64, Option<NonZeroU64>);

/// A hash collision only makes a write wait.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteSet {
    primary_key: String,
    /// Sorted, without duplicates.
    entries: Vec<WriteSetEntry>,
}

impl WriteSet {
    pub fn new(primary_key: String, mut entries: Vec<WriteSetEntry>) -> Self {
        entries.sort_unstable();
        entries.dedup();
        Self { primary_key, entries }
    }

    pub fn primary_key(&self) -> &str {
        &self.primary_key
    }

    pub fn entries(&self) -> &[WriteSetEntry] {
        &self.entries
    }

    /// Whether the order of the two writes matters: they share an id, and do not both give it a
    /// version, or give it the same one. Ids of different primary keys cannot be compared.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (smaller, larger) = match self.entries.len() <= other.entries.len() {
            true => (&self.entries, &other.entries),
            false => (&other.entries, &self.entries),
        };
        let mut remaining = &larger[..];
        self.primary_key != other.primary_key
            || smaller.iter().any(|&(id, version)| {
                // An exponential search, so that two large sets take linear time.
                let mut limit = 1;
                while remaining.get(limit).is_some_and(|entry| entry.0 < id) {
                    limit *= 2;
                }
                let prefix = &remaining[..limit.min(remaining.len())];
                remaining = &remaining[prefix.partition_point(|entry| entry.0 < id)..];
                remaining.first().is_some_and(|first| {
                    first.0 == id
                        && (version.is_none()
                            || first.1.is_none()
                            || remaining.binary_search(&(id, version)).is_ok())
                })
            })
    }
}

/// The metadata of an index on which the write set of a payload depends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSetRules {
    /// `None` if the first document decides it.
    pub primary_key: Option<String>,
    pub version_attribute: Option<String>,
}

/// A write set that was read during an upload. It is the union of `runs`, which were sorted as their
/// documents arrived.
#[derive(Debug, Default)]
pub struct UploadWriteSet {
    pub rules: WriteSetRules,
    pub primary_key: String,
    pub runs: Vec<WriteSet>,
    pub reservations: Vec<MemoryReservation>,
}

impl UploadWriteSet {
    /// A run is sorted in a third of a millisecond, and sent in a message of under 320 KiB.
    pub const MAX_RUN_LENGTH: usize = 1 << 14;

    /// As [`WriteSet::conflicts_with`].
    pub fn conflicts_with(&self, other: &WriteSet) -> bool {
        self.primary_key != other.primary_key
            || self.runs.iter().any(|run| run.conflicts_with(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_set(entries: &[(u64, u64)]) -> WriteSet {
        let entries = entries.iter().map(|&(id, version)| (id, NonZeroU64::new(version)));
        WriteSet::new("id".into(), entries.collect())
    }

    #[test]
    fn writes_conflict_on_a_shared_id_unless_their_versions_differ() {
        let feed = build_set(&Vec::from_iter((0..100).map(|id| (id * 2, id % 2 * 7))));
        for id in 0..202 {
            let is_shared = id % 2 == 0 && id < 200;
            for (version, expected) in
                [(0, is_shared), (7, is_shared), (8, is_shared && id % 4 == 0)]
            {
                let write = build_set(&[(1, 0), (id, version)]);
                assert_eq!(feed.conflicts_with(&write), expected, "{id}, {version}");
                assert_eq!(write.conflicts_with(&feed), expected, "{id}, {version}");
            }
        }
        assert!(feed.conflicts_with(&WriteSet::new("sku".into(), Vec::new())));
    }
}
