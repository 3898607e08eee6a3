//! The record of the full feeds and deletions with one filter, which also cover later arrivals.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::arrival::ArrivalRange;
use super::value::{WriteVersion, is_default};

/// Most versions that one filter keeps besides its newest.
const MAX_OLDER_VERSION_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SelectionKind {
    /// A feed that sets no floor at its version for the ids that it names: a `PUT` feed, or one whose
    /// rows have several versions. Also a feed of unknown method.
    #[default]
    UpdateFeed,
    ReplaceFeed,
    /// A deletion, whose filter is stored as JSON.
    Deletion,
}

/// The floor that a full feed sets for the absent ids that match its filter. The digest omits the
/// fields of cluster version 3 while they have their defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedFloor {
    pub filter: Option<String>,
    pub version: WriteVersion,
    pub(super) expiry_day: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub kind: SelectionKind,
    /// For [`SelectionKind::UpdateFeed`], the result of [`hash_feed`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub feed_hash: u64,
    /// The `version` and `feed_hash` of the other tasks with the filter, ascending.
    #[serde(default, skip_serializing_if = "is_default")]
    pub older_versions: Vec<(WriteVersion, u64)>,
    /// The newest version that was dropped from `older_versions`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dropped_version: WriteVersion,
    /// The arrivals of the tasks in the order of [`Self::iterate_versions`], where they are known.
    #[serde(default, skip_serializing_if = "is_default")]
    pub arrivals: Vec<Option<ArrivalRange>>,
}

/// Distinguishes the filtered feeds that have the same version.
pub(crate) fn hash_feed(filter: &str, payload_hash: u64) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(payload_hash, filter.as_bytes())
}

impl FeedFloor {
    /// Returns the filter as a deletion takes it.
    pub fn read_filter(&self) -> Option<Value> {
        match (self.filter.as_deref()?, self.kind) {
            (json, SelectionKind::Deletion) => serde_json::from_str(json).ok(),
            (text, _) => Some(text.into()),
        }
    }

    /// Whether the task at `version` spares the rows of the full feed at `feed_version`.
    pub fn yields_to_feed(
        &self,
        version: WriteVersion,
        feed_version: Option<WriteVersion>,
    ) -> bool {
        self.kind != SelectionKind::Deletion && Some(version) <= feed_version
    }

    /// Iterates over the recorded versions with their `feed_hash`, ascending.
    pub fn iterate_versions(&self) -> impl Iterator<Item = (WriteVersion, u64)> {
        self.older_versions.iter().copied().chain([(self.version, self.feed_hash)])
    }

    /// Like [`Self::iterate_versions`], with the arrivals of each task.
    pub fn iterate_arrivals(
        &self,
    ) -> impl Iterator<Item = ((WriteVersion, u64), Option<ArrivalRange>)> {
        self.iterate_versions().zip(self.arrivals.iter().copied().chain(std::iter::repeat(None)))
    }

    /// Adds the versions of `old`, an earlier record of the same filter.
    pub(super) fn add_versions(&mut self, old: &Self) {
        let mut tasks = Vec::from_iter(old.iterate_arrivals().chain(self.iterate_arrivals()));
        tasks.sort_unstable_by_key(|(task, _)| *task);
        tasks.dedup_by(|(task, arrivals), (kept_task, kept)| {
            if task == kept_task {
                *kept = kept.zip(*arrivals).map(|(left, right)| left.compute_union(right));
            }
            task == kept_task
        });
        let (mut versions, mut arrivals): (Vec<_>, Vec<_>) = tasks.into_iter().unzip();
        self.arrivals =
            arrivals.split_off(arrivals.len().saturating_sub(MAX_OLDER_VERSION_COUNT + 1));
        (self.version, self.feed_hash) =
            versions.pop().expect("the list has the version of `self`");
        let dropped = versions.drain(..versions.len().saturating_sub(MAX_OLDER_VERSION_COUNT));
        self.dropped_version = dropped.map(|it| it.0).fold(old.dropped_version, Ord::max);
        self.older_versions = versions;
    }
}
