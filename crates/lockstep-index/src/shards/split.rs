//! The effect of a split on one node.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use lockstep_types::{Placement, ShardId, ShardSplit};

use super::removal::Removal;
use crate::merge::plan_merges;
use crate::storage::FileStore;
use crate::version::{IndexMetadata, Partition, ShardState};
use crate::versioning::{retain_floors, select_version_rules};
use crate::{IndexView, MergePolicy, Version};

/// The documents that a split removes from each halved index of an earlier version. It saves time
/// and never changes a result.
#[derive(Default)]
pub(crate) struct PreparedSplit(BTreeMap<String, Removal>);

impl PreparedSplit {
    /// Reads only the documents that have changed or moved since `previous`.
    pub fn new(version: &Version, split: &ShardSplit, shard: ShardId, previous: &Self) -> Self {
        let prepare_index = |uid: &String| {
            let index = version.indexes.get(uid).filter(|index| !index.is_foreign())?;
            let partition = compute_partition(uid, index, split, shard);
            let is_halved = partition.placement.contains(split.source)
                && partition.placement.contains(split.target)
                && !partition.placement.is_replicated();
            is_halved.then(|| (uid.clone(), Removal::new(index, partition, previous.0.get(uid))))
        };
        let is_half = [split.source, split.target].contains(&shard);
        Self(split.halved_indexes.iter().filter(|_| is_half).filter_map(prepare_index).collect())
    }
}

fn compute_partition(
    uid: &str,
    index: &IndexView,
    split: &ShardSplit,
    shard: ShardId,
) -> Partition {
    let placement = index.get_placement().cloned();
    let placement = placement.unwrap_or_else(|| Placement::from_shard(split.source));
    let has_prices = index.settings().price_list_format.is_some();
    Partition { shard, placement: split.compute_placement(uid, placement, has_prices) }
}

/// Makes `version` one of `shard`, and drops what that does not own after `split`.
pub(super) fn split_version(
    (files, merge_policy): (&FileStore, &MergePolicy),
    version: &mut Version,
    (split, prepared): (&ShardSplit, &PreparedSplit),
    shard: ShardId,
) -> io::Result<()> {
    let PreparedSplit(removals) = PreparedSplit::new(version, split, shard, prepared);
    let digests = version.list_shard_digests();
    version.shards = Some(Arc::new(ShardState { shard, digests }));
    for (uid, old) in &version.indexes.clone() {
        let partition = compute_partition(uid, old, split, shard);
        let removal = removals.get(uid);
        // The rules of an earlier release end with a read of all documents, which no half can do.
        let mut index = match removal {
            Some(_) => select_version_rules(old, version.engine_version),
            None => IndexView::clone(old),
        };
        index.set_partition(partition.clone());
        if let Some(removal) = removal {
            removal.apply_to(&mut index);
            retain_floors(files, &mut index, |id| partition.owns_id(id))?;
            plan_merges(&mut index, merge_policy, &files.limits);
        } else if index.is_foreign() {
            keep_only_metadata(&mut index);
        }
        version.indexes.insert(uid.clone(), Arc::new(index));
    }
    Ok(())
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
