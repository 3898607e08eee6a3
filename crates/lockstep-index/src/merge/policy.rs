//! Merge planning.
//!
//! The policy sees *groups*, not segments. The segments of one task form a group, and a planned
//! merge unites groups at once. The live count and garbage weight of a group depend only on the
//! task sequence, so plans are independent of merge timing and preparation. Small tasks that a batch
//! applies together share one planning step, and all replicas have the same batches.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::segment::GroupId;
use crate::version::PendingMerge;
use crate::{IndexView, SegmentView, StorageLimits};

/// Relative costs of a deleted document and of a patch, in space and search time.
pub(crate) const DELETE_GARBAGE_WEIGHT: u64 = 3;
pub(crate) const PATCH_GARBAGE_WEIGHT: u64 = 1;

/// A group is rewritten when its garbage equals the deletion of one in this many documents.
const GARBAGE_RATIO: u64 = 8;

/// A group merges with all smaller ones unless it is this many times larger than their sum.
/// Every search pays for every segment, so small groups merge eagerly (journal/merges.md).
const SMALL_GROUP_SIZE_RATIO: u64 = 32;
const LARGE_GROUP_SIZE_RATIO: u64 = 8;
const MIN_LARGE_GROUP_COUNT: u64 = 500_000;

/// A large merge leaves out the groups that are this many times smaller than its first. They keep
/// absorbing new writes while it runs, which would otherwise form a second tail of segments.
const EXCLUDED_TAIL_RATIO: u64 = 2 * SMALL_GROUP_SIZE_RATIO;

/// Lowers `tail_document_count` for large documents, since every write rewrites the tail.
const MAX_TAIL_BYTES: u64 = 2 << 20;

/// A merge of segments above this size is large, however few their documents are. Ordinary small
/// merges stay far below it, so it does not make replicas differ in which merges are large.
const MAX_SMALL_MERGE_SEGMENT_BYTES: u64 = 24 << 20;

/// A large merge completes although a later plan replaces it, if this many before it did not.
pub(super) const MAX_SUPERSEDED_COUNT: u32 = 3;

/// Merge thresholds. They never affect answers, but replicas share files only if theirs are equal.
#[derive(Clone, Debug)]
pub struct MergePolicy {
    /// JSON in the largest merge, whose output needs about as much temporary disk space.
    pub max_merge_bytes: u64,
    /// Merges of at least this much JSON are *large*.
    pub large_merge_bytes: u64,
    /// Groups of fewer documents merge whatever their relative sizes.
    pub tail_document_count: u64,
}

impl Default for MergePolicy {
    fn default() -> Self {
        Self { max_merge_bytes: 8 << 30, large_merge_bytes: 8 << 20, tail_document_count: 4096 }
    }
}

#[derive(Clone, Copy, Default)]
struct GroupSize {
    live_count: u64,
    deleted_count: u64,
    garbage_weight: u64,
}

/// Plans the merges that are due after a task.
pub(crate) fn plan_merges(index: &mut IndexView, policy: &MergePolicy, limits: &StorageLimits) {
    remove_empty_segments(index);
    index.dictionary.plan_training(&index.segments, index.metadata.totals.document_bytes, limits);
    let mut groups = BTreeMap::<GroupId, GroupSize>::new();
    for segment in &index.segments {
        let size = groups.entry(segment.metadata.group).or_default();
        size.live_count += u64::from(segment.live_count());
        size.garbage_weight += segment.metadata.garbage_weight;
    }
    let initial_sizes = &mut index.metadata.group_sizes;
    initial_sizes.retain(|group, _| groups.contains_key(group));
    for (&group, size) in &mut groups {
        let initial_count = initial_sizes.entry(group).or_insert(size.live_count);
        size.deleted_count = initial_count.saturating_sub(size.live_count);
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, size)| Reverse(size.live_count));

    let document_bytes =
        (index.metadata.totals.document_bytes / index.document_count().max(1)).max(1);
    let max_count =
        (policy.max_merge_bytes / document_bytes).min(limits.max_segment_document_count.into());
    let min_large_count = policy.large_merge_bytes / document_bytes;
    let tail_count = policy.tail_document_count.min(MAX_TAIL_BYTES / document_bytes);
    let mut smaller_count = index.document_count();
    let mut united_end = 0;
    for (position, (_, size)) in groups.iter().enumerate() {
        smaller_count -= size.live_count;
        if position < united_end {
            continue;
        }
        let is_due = match size.live_count {
            count if count < tail_count => smaller_count > 0,
            count @ ..MIN_LARGE_GROUP_COUNT => count <= smaller_count * SMALL_GROUP_SIZE_RATIO,
            count => count <= smaller_count * LARGE_GROUP_SIZE_RATIO,
        };
        let has_garbage = (size.garbage_weight.max(size.deleted_count * DELETE_GARBAGE_WEIGHT))
            * GARBAGE_RATIO
            >= size.live_count.max(tail_count / 4) * DELETE_GARBAGE_WEIGHT;
        let is_mostly_patched = size.live_count >= min_large_count.max(tail_count)
            && size.deleted_count * GARBAGE_RATIO * 2 < size.live_count;
        if has_garbage && is_mostly_patched && !is_due {
            plan_fold(index, groups[position].0);
        } else if (is_due || has_garbage) && size.live_count + smaller_count <= max_count {
            united_end = groups.len();
            if size.live_count >= min_large_count.max(tail_count) {
                let max_tail_count = min_large_count.min(size.live_count / EXCLUDED_TAIL_RATIO);
                united_end -= count_tail_groups(&groups, max_tail_count);
            }
            unite_groups(index, &groups[position..united_end], min_large_count);
        } else if has_garbage {
            unite_groups(index, &groups[position..=position], min_large_count);
        }
    }
}

/// The number of last groups that together have fewer than `max_count` documents.
fn count_tail_groups(groups: &[(GroupId, GroupSize)], max_count: u64) -> usize {
    let mut document_count = 0;
    let is_within_limit = |(_, size): &&(GroupId, GroupSize)| {
        document_count += size.live_count;
        document_count < max_count
    };
    groups.iter().rev().take_while(is_within_limit).count()
}

fn unite_groups(index: &mut IndexView, groups: &[(GroupId, GroupSize)], min_large_count: u64) {
    let live_count = groups.iter().map(|(_, size)| size.live_count).sum();
    let members = Vec::from_iter(groups.iter().map(|(group, _)| *group));
    index.metadata.group_sizes.retain(|group, _| !members.contains(group));
    index.metadata.group_sizes.insert(members[0], live_count);
    index.dictionary.age.merged_count += live_count;
    replace_pending_merges(index, &members, live_count >= min_large_count, false);
}

fn plan_fold(index: &mut IndexView, group: GroupId) {
    let Some(full_merge) = index.pending_merges.get(&group).filter(|merge| !merge.is_fold).cloned()
    else {
        return replace_pending_merges(index, &[group], true, true);
    };
    replace_pending_merges(index, &[group], true, full_merge.is_large());
    if full_merge.is_large() {
        index
            .queued_folds
            .extend(index.pending_merges.insert(group, full_merge).map(|fold| (group, fold)));
    }
}

/// Moves the segments of all `groups` to the first, and plans their merge.
fn replace_pending_merges(
    index: &mut IndexView,
    groups: &[GroupId],
    is_large: bool,
    is_fold: bool,
) {
    for segment in
        index.segments.iter_mut().filter(|segment| groups.contains(&segment.metadata.group))
    {
        segment.metadata.group = groups[0];
        segment.metadata.garbage_weight = 0;
    }
    index.queued_folds.retain(|group, _| !groups.contains(group));
    let superseded = index.pending_merges.extract_if(.., |group, _| groups.contains(group));
    let superseded_counts =
        superseded.map(|(_, merge)| merge.superseded_count + u32::from(merge.is_large()));
    let superseded_count = superseded_counts.max().unwrap_or(0);
    let inputs = index.get_group_segments(groups[0]);
    let input_bytes: u64 = inputs.iter().map(SegmentView::get_size_bytes).sum();
    let merge = PendingMerge {
        superseded_count,
        pinned_inputs: (is_large || input_bytes > MAX_SMALL_MERGE_SEGMENT_BYTES).then_some(inputs),
        dictionary: index.dictionary.clone(),
        is_fold,
    };
    index.pending_merges.insert(groups[0], Arc::new(merge));
}

/// Makes a pending large merge of `group` read its current segments, after these were replaced.
pub(crate) fn pin_merge_inputs(index: &mut IndexView, group: GroupId) {
    index.queued_folds.remove(&group);
    if let Some(merge) = index.pending_merges.remove(&group) {
        let pinned_inputs = merge.pinned_inputs.as_ref().map(|_| index.get_group_segments(group));
        let merge =
            PendingMerge { pinned_inputs, superseded_count: 0, ..PendingMerge::clone(&merge) };
        index.pending_merges.insert(group, Arc::new(merge));
    }
}

/// Drops segments without live documents. Their garbage weight stays in their group, where it
/// also is on a replica that has already merged them.
fn remove_empty_segments(index: &mut IndexView) {
    let IndexView { segments, pending_merges, queued_folds, .. } = index;
    let removed: Vec<_> = segments.extract_if(.., |segment| segment.live_count() == 0).collect();
    for SegmentView { metadata, .. } in removed {
        if let Some(member) =
            segments.iter_mut().find(|segment| segment.metadata.group == metadata.group)
        {
            member.metadata.garbage_weight += metadata.garbage_weight;
        }
    }
    pending_merges
        .retain(|&group, _| segments.iter().any(|segment| segment.metadata.group == group));
    queued_folds.retain(|group, _| pending_merges.contains_key(group));
}
