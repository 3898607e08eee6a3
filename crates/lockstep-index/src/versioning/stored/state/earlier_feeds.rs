//! Tells which floors of cluster version 4 and earlier a full feed may have set. They have no
//! `Omission`, which marks such a floor since.

use serde::{Deserialize, Serialize};

use crate::versioning::stored::feed_floor::{FeedFloor, SelectionKind};
use crate::versioning::stored::value::WriteVersion;

/// A summary of the selections before an index's first task of cluster version 5. It never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EarlierFeeds {
    /// The newest version of a feed without a filter.
    unfiltered_version: WriteVersion,
    /// The newest version of a feed with a filter.
    filtered_version: WriteVersion,
    /// The versions of the deletions by filter up to `filtered_version`, ascending.
    deletion_versions: Vec<WriteVersion>,
}

impl EarlierFeeds {
    pub fn new(floors: &[FeedFloor]) -> Self {
        let is_deletion = |floor: &&FeedFloor| floor.kind == SelectionKind::Deletion;
        let [unfiltered_version, filtered_version] = [false, true].map(|has_filter| {
            let feeds =
                floors.iter().filter(|it| !is_deletion(it) && it.filter.is_some() == has_filter);
            feeds.map(|floor| floor.version).max().unwrap_or_default()
        });
        let deletions = floors.iter().filter(is_deletion).flat_map(FeedFloor::iterate_versions);
        let mut deletion_versions =
            Vec::from_iter(deletions.map(|it| it.0).filter(|it| *it <= filtered_version));
        deletion_versions.sort_unstable();
        Self { unfiltered_version, filtered_version, deletion_versions }
    }

    /// Whether a feed may have set `floor`. Only a task with a filter leaves a condition.
    pub fn may_have_set(&self, floor: WriteVersion, has_condition: bool) -> bool {
        match has_condition {
            true => {
                floor <= self.filtered_version
                    && self.deletion_versions.binary_search(&floor).is_err()
            }
            false => floor <= self.unfiltered_version,
        }
    }
}
