//! The effect of a split on one node.

use std::sync::Arc;

use lockstep_types::{Placement, ShardId, ShardSplit};

use crate::version::{IndexMetadata, Partition, ShardState};
use crate::{IndexView, Version};

/// Makes `version` one of `shard`, and drops what that does not own after `split`.
pub(super) fn split_version(version: &mut Version, split: &ShardSplit, shard: ShardId) {
    let digests = version.list_shard_digests();
    version.shards = Some(Arc::new(ShardState { shard, digests }));
    for uid in version.indexes.clone().keys() {
        version.indexes.update_index(uid, |index| {
            let placement = index.get_placement().cloned();
            let mut placement = placement.unwrap_or_else(|| Placement::from_shard(split.source));
            if split.moved_indexes.contains(uid) {
                placement.move_range(split.source, split.target);
            }
            index.set_partition(Partition { shard, placement });
            if index.is_foreign() {
                keep_only_metadata(index);
            }
        });
    }
}

/// A shard never gains documents of a foreign index, so it needs no sequences or versions either.
fn keep_only_metadata(index: &mut IndexView) {
    let IndexMetadata { primary_key, created_at, updated_at, epoch, sharding, .. } =
        index.metadata.clone();
    let metadata = IndexMetadata {
        primary_key,
        created_at,
        updated_at,
        epoch,
        sharding,
        ..Default::default()
    };
    *index = IndexView::from_metadata(metadata, index.schema.clone());
}
