//! Finds the documents on which a change that ran against one version can differ in another.

use std::io;

use croaring::Bitmap;

use super::change::DocumentChange;
use super::late_selection::correct_selection;
use super::resolve::Resolver;
use super::scan::{list_live, map_chunks};
use crate::detached_filter::build_filter_segment;
use crate::filter::Filter;
use crate::segment::ReadBuffers;
use crate::{IndexView, SegmentView, extract_document_id};

/// Estimates how many documents of `index` were written, deleted or moved since `base`.
pub(super) fn estimate_changes(base: &IndexView, index: &IndexView) -> usize {
    let estimate_segment = |segment: &SegmentView| match base.find_segment(segment) {
        Some(old) => {
            old.live_count().abs_diff(segment.live_count()) as usize
                + segment.patches.estimate_patches_since(&old.patches)
        }
        None => segment.live_count() as usize,
    };
    let removed = base.segments.iter().filter(|old| index.find_segment(old).is_none());
    index.segments.iter().map(estimate_segment).sum::<usize>()
        + removed.map(|old| old.live_count() as usize).sum::<usize>()
}

/// The ids that were written, deleted or moved by a merge between `base` and `index`, as far as a
/// change concerns them. The sets of ordinals are by segment, and absent without a selection.
pub(super) struct Conflicts {
    /// Ascending.
    pub rows: Vec<u32>,
    /// The selected documents of `base` among them.
    pub old_selected: Vec<Bitmap>,
    /// The selected documents of `index` among them.
    pub new_selected: Vec<Bitmap>,
    /// All selected documents of `index`.
    pub selection: Vec<Bitmap>,
}

impl Conflicts {
    pub fn find(
        resolver: Resolver,
        filter: Option<&Filter>,
        (base, base_selection): (&IndexView, &[Bitmap]),
    ) -> io::Result<Self> {
        let Resolver { index, change, .. } = resolver;
        let (mut old_changed, mut new_changed) = (list_live(base), list_live(index));
        let mut selection = vec![Bitmap::new(); index.segments.len()];
        for (new_index, current) in index.segments.iter().enumerate() {
            let Some(old_index) = base.segments.iter().position(|old| old.is_same_segment(current))
            else {
                continue;
            };
            let patches = current.patches.list_patches_since(&base.segments[old_index].patches);
            let mut unchanged = current.live().clone();
            patches.iter().for_each(|patch| unchanged.remove(patch.ordinal));
            old_changed[old_index].andnot_inplace(&unchanged);
            new_changed[new_index].andnot_inplace(&unchanged);
            if let Some(selected) = base_selection.get(old_index) {
                selection[new_index] = selected.and(&unchanged);
            }
        }

        let mut rows =
            find_rows(change, base, &old_changed)? | find_rows(change, index, &new_changed)?;
        let ReadBuffers { converter, stored, .. } = &mut ReadBuffers::default();
        for id in index.floors.list_changed_ids_since(&base.floors) {
            rows.extend(
                change.find_row(id, converter).filter(|_| base.load_document(id, stored).is_none()),
            );
        }
        if !change.has_selection() {
            return Ok(Self {
                rows: rows.to_vec(),
                old_selected: Vec::new(),
                new_selected: Vec::new(),
                selection: Vec::new(),
            });
        }
        let new_selected = match filter {
            Some(filter) => {
                let mut selected = evaluate_filter(resolver, filter, &new_changed)?;
                correct_selection(resolver, filter, &new_changed, &mut selected)?;
                selected
            }
            None => new_changed,
        };
        selection.iter_mut().zip(&new_selected).for_each(|(all, new)| all.or_inplace(new));
        let old_selected =
            old_changed.iter().zip(base_selection).map(|(changed, selected)| changed.and(selected));
        Ok(Self {
            rows: rows.to_vec(),
            old_selected: old_selected.collect(),
            new_selected,
            selection,
        })
    }
}

/// Returns the rows that name the documents at `ordinals`.
fn find_rows(
    change: &DocumentChange,
    index: &IndexView,
    ordinals: &[Bitmap],
) -> io::Result<Bitmap> {
    let rows = map_chunks(ordinals, |segment_index, ordinals| {
        let ReadBuffers { converter, stored, .. } = &mut ReadBuffers::default();
        let find_row = |&ordinal| {
            index.segments[segment_index].load_document(ordinal, stored);
            change.find_row(extract_document_id(stored, index.primary_key()?).ok()?, converter)
        };
        Ok(Vec::from_iter(ordinals.iter().filter_map(find_row)))
    })?;
    Ok(Bitmap::of(&rows.concat()))
}

/// Returns the documents at `ordinals` that match `filter`, in time proportional to their number.
fn evaluate_filter(
    Resolver { files, index, change, .. }: Resolver,
    filter: &Filter,
    ordinals: &[Bitmap],
) -> io::Result<Vec<Bitmap>> {
    let chunks = map_chunks(ordinals, |segment_index, ordinals| {
        let buffer = &mut Vec::new();
        let read_document =
            |&ordinal| index.segments[segment_index].read_document(ordinal, buffer).to_owned();
        let segment = build_filter_segment(
            files,
            index,
            &Vec::from_iter(ordinals.iter().map(read_document)),
        )?;
        let matches = segment.select_documents(filter, change.rules);
        Ok((
            segment_index,
            Bitmap::from_iter(matches.iter().map(|position| ordinals[position as usize])),
        ))
    })?;
    let mut matches = vec![Bitmap::new(); ordinals.len()];
    chunks.into_iter().for_each(|(segment_index, chunk)| matches[segment_index] |= chunk);
    Ok(matches)
}
