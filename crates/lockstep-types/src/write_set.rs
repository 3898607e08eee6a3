//! The documents that a write changes, by which the leader finds conflicting writes.

use std::num::NonZeroU64;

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
