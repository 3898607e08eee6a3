//! The first documents of a segment under several sort criteria.
//!
//! The documents that tie with the last one can be most of the segment, as under `inStock:desc`.
//! They are selected as a bitmap and ordered by the next criterion, so their keys are never read.

use std::borrow::Cow;

use croaring::Bitmap;

use super::{FieldView, SortDirection, SortKey};

/// A superset is small enough to rank if it has at most this many documents per requested one,
/// plus `MIN_RANKED_COUNT`.
const MAX_SUPERSET_RATIO: usize = 4;
const MIN_RANKED_COUNT: usize = 256;
/// Fewer surplus candidates are ranked as they are.
const MIN_NARROWED_COUNT: usize = 32;
/// Candidates are narrowed by the keys of a sample, instead of scanned, if they are this many times
/// as numerous.
const MAX_SCANS_PER_SAMPLE: usize = 32;

pub(super) fn get_max_ranked_count(count: usize) -> usize {
    count.saturating_mul(MAX_SUPERSET_RATIO).saturating_add(MIN_RANKED_COUNT)
}

/// Returns a small subset of `candidates` that contains their first `count` documents by `criteria`
/// and then by ordinal.
pub fn select_top_documents<'a>(
    mut criteria: &[(&'a FieldView<'a>, SortDirection)],
    candidates: &Bitmap,
    mut count: usize,
) -> Bitmap {
    let max_ranked_count = get_max_ranked_count(count);
    if candidates.cardinality() as usize <= count.saturating_add(MIN_NARROWED_COUNT) {
        return candidates.clone();
    }
    // `selected` precedes `candidates`, which tie under the criteria before `criteria`.
    let (mut selected, mut candidates) = (Bitmap::new(), Cow::Borrowed(candidates));
    while let &[(field, direction), ref later_criteria @ ..] = criteria
        && count > 0
        && candidates.cardinality() as usize > count
    {
        let max_scan_count = max_ranked_count.saturating_mul(MAX_SCANS_PER_SAMPLE);
        let top = field.select_top(&candidates, count, direction, max_scan_count);
        let top = top.as_ref().unwrap_or(&candidates);
        let top_count = top.cardinality() as usize;
        if later_criteria.is_empty() && top_count <= max_ranked_count {
            return selected.or(top);
        }
        let ranks = (0..top_count as u32).step_by(top_count.div_ceil(max_ranked_count));
        let ordinals = ranks.filter_map(|rank| top.select(rank));
        let mut keys =
            Vec::from_iter(ordinals.map(|ordinal| field.get_sort_key(ordinal, direction)));
        // At least `count` candidates sort no later than this key.
        let last_key = *keys.select_nth_unstable(count - 1).1;
        let before = field.select_prefix(direction, |key| key < last_key, &candidates);
        if before.cardinality() as usize >= count {
            candidates = Cow::Owned(before);
            continue;
        }
        if last_key != SortKey::Missing {
            candidates =
                Cow::Owned(field.select_prefix(direction, |key| key <= last_key, &candidates));
        }
        candidates = Cow::Owned(candidates.andnot(&before));
        count -= before.cardinality() as usize;
        selected.or_inplace(&before);
        criteria = later_criteria;
    }
    selected.extend(candidates.iter().take(count));
    selected
}
