//! Merge planning.
//!
//! The policy sees *groups*, not segments. The segments of one task form a group, and a planned
//! merge unites groups at once. The live count and garbage weight of a group depend only on the
//! task sequence, so plans are independent of merge timing, batching and preparation.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::segment::{GroupId, MAX_SEGMENT_DOCUMENT_COUNT};
use crate::{IndexView, SegmentView};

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

const MAX_SUPERSEDED_COUNT: u32 = 3;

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
        Self { max_merge_bytes: 1536 << 20, large_merge_bytes: 8 << 20, tail_document_count: 4096 }
    }
}

/// A planned merge of the segments of one group.
pub(crate) struct PendingMerge {
    /// For a large merge, the segments as they were when it was planned. A small merge reads
    /// their latest state instead, and its result stays useful if its group grows meanwhile.
    pub pinned_inputs: Option<Vec<SegmentView>>,
    /// How many large merges in a row this replica did not finish before a later plan replaced them.
    pub superseded_count: u32,
}

impl PendingMerge {
    pub fn is_large(&self) -> bool {
        self.pinned_inputs.is_some()
    }

    /// Whether the merge completes even if a later plan replaces it. Without this, updates that
    /// arrive faster than a large merge runs would cancel every attempt, and garbage would grow
    /// without bound.
    pub fn is_overdue(&self) -> bool {
        self.superseded_count >= MAX_SUPERSEDED_COUNT
    }
}

#[derive(Clone, Copy, Default)]
struct GroupSize {
    live_count: u64,
    garbage_weight: u64,
}

/// Plans the merges that are due after a task.
pub(crate) fn plan_merges(index: &mut IndexView, policy: &MergePolicy) {
    remove_empty_segments(index);
    let mut groups = BTreeMap::<GroupId, GroupSize>::new();
    for segment in &index.segments {
        let size = groups.entry(segment.metadata.group).or_default();
        size.live_count += u64::from(segment.live_count());
        size.garbage_weight += segment.metadata.garbage_weight;
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, size)| Reverse(size.live_count));

    let document_bytes =
        (index.metadata.totals.document_bytes / index.document_count().max(1)).max(1);
    let max_count =
        (policy.max_merge_bytes / document_bytes).min(MAX_SEGMENT_DOCUMENT_COUNT.into());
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
        let has_garbage = size.garbage_weight * GARBAGE_RATIO
            >= size.live_count.max(tail_count / 4) * DELETE_GARBAGE_WEIGHT;
        if (is_due || has_garbage) && size.live_count + smaller_count <= max_count {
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
    let is_member = |group: GroupId| groups.iter().any(|(id, _)| *id == group);
    let united_group = groups[0].0;
    for segment in index.segments.iter_mut().filter(|segment| is_member(segment.metadata.group)) {
        segment.metadata.group = united_group;
        segment.metadata.garbage_weight = 0;
    }
    let is_large = groups.iter().map(|(_, size)| size.live_count).sum::<u64>() >= min_large_count;
    let pinned_inputs = is_large.then(|| index.get_group_segments(united_group));
    let superseded = index.pending_merges.extract_if(.., |&group, _| is_member(group));
    let superseded_count = superseded
        .map(|(_, merge)| merge.superseded_count + u32::from(merge.is_large()))
        .max()
        .unwrap_or(0);
    index
        .pending_merges
        .insert(united_group, Arc::new(PendingMerge { pinned_inputs, superseded_count }));
}

/// Makes a pending large merge of `group` read its current segments, after these were replaced.
pub(crate) fn pin_merge_inputs(index: &mut IndexView, group: GroupId) {
    if let Some(merge) = index.pending_merges.remove(&group) {
        let pinned_inputs = merge.pinned_inputs.as_ref().map(|_| index.get_group_segments(group));
        index
            .pending_merges
            .insert(group, Arc::new(PendingMerge { pinned_inputs, superseded_count: 0 }));
    }
}

/// Drops segments without live documents. Their garbage weight stays in their group, where it
/// also is on a replica that has already merged them.
fn remove_empty_segments(index: &mut IndexView) {
    let IndexView { segments, pending_merges, .. } = index;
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
}

impl IndexView {
    pub(crate) fn get_group_segments(&self, group: GroupId) -> Vec<SegmentView> {
        self.segments.iter().filter(|segment| segment.metadata.group == group).cloned().collect()
    }
}
