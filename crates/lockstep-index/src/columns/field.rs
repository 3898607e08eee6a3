//! One field of one segment, read through the overlay.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Range;

use croaring::Bitmap;
use smallvec::SmallVec;

use super::column::FIRST_VALUE_CODE;
use super::overlay::{Layer, get_top_level_name};
use super::{AnchorDocuments, AnchorKey, BATCH_SIZE, CodeSet, Column, ColumnValue, filter_bitmap};
use crate::SegmentView;

/// A code set with more codes has quantiles as its anchor, instead of postings.
const MAX_ANCHOR_CODES: usize = 16;

/// The current values of one field in one segment.
///
/// The values come from *runs*: the overlay's layers, newest first, then the segment's own column.
/// Each document belongs to exactly one run. A run in which no document has the field has no
/// column.
pub struct FieldView<'a> {
    layers: Vec<(&'a Layer, Option<&'a Column>)>,
    base: Option<&'a Column>,
    /// That of the segment.
    pub(super) document_count: u32,
}

impl<'a> FieldView<'a> {
    pub fn new(segment: &'a SegmentView, path: &str) -> Self {
        let layers = segment.overlay().layers.get(get_top_level_name(path)).into_iter().flatten();
        Self {
            layers: (layers.rev()).map(|layer| (&**layer, layer.columns.get(path))).collect(),
            base: segment.columns().columns.get(path),
            document_count: segment.document_count(),
        }
    }

    /// Iterates over the numbers, strings and booleans of a document in ascending order.
    pub fn iterate_values(&self, ordinal: u32) -> impl Iterator<Item = ColumnValue<'a>> + use<'a> {
        self.get_column(self.find_run(ordinal)).into_iter().flat_map(move |column| {
            let codes = column.open_forward().iterate_codes(ordinal);
            codes.filter(|&code| code >= FIRST_VALUE_CODE).map(|code| column.get_value(code))
        })
    }

    /// Returns the documents of `universe` that have `value` in any spelling.
    pub fn find_documents(&self, value: ColumnValue<'_>, universe: &Bitmap) -> Bitmap {
        let codes = self.resolve_codes(|column| CodeSet::new(vec![column.find_value(value)]));
        self.select_documents(&codes, universe)
    }

    /// Whether one of `documents` has the field, with any value.
    pub fn exists_in(&self, documents: &Bitmap) -> bool {
        self.partition_by_column(documents).any(|(column, documents)| {
            let codes = 0..column.get_code_count();
            column.iterate_lists(codes.clone()).any(|ordinal| documents.contains(ordinal))
                || column.iterate_bitmaps(codes).any(|bitmap| bitmap.intersect(&documents))
        })
    }

    /// Returns the code set of each run.
    pub(crate) fn resolve_codes(&self, resolve: impl Fn(&Column) -> CodeSet) -> Vec<CodeSet> {
        let runs = 0..=self.layers.len();
        runs.map(|run| self.get_column(run).map(&resolve).unwrap_or_default()).collect()
    }

    /// The expected number of documents that have one of their run's `codes`, if updates are
    /// independent of values.
    pub(crate) fn estimate_matches(&self, codes: &[CodeSet]) -> usize {
        let (mut match_count, mut current_fraction) = (0.0, 1.0);
        for (run, codes) in codes.iter().enumerate() {
            let count = self.get_column(run).map_or(0, |column| column.estimate_matches(codes));
            match_count += count as f64 * current_fraction;
            if let Some((layer, _)) = self.layers.get(run) {
                current_fraction *=
                    1.0 - layer.directory.get_length() as f64 / f64::from(self.document_count);
            }
        }
        match_count.ceil() as usize
    }

    /// Returns the documents of `universe` that have one of their run's `codes`.
    pub(crate) fn select_documents(&self, codes: &[CodeSet], universe: &Bitmap) -> Bitmap {
        self.select_from_postings(codes, universe, universe.cardinality() as usize)
            .unwrap_or_else(|| filter_bitmap(universe, |batch| self.retain_matches(codes, batch)))
    }

    /// Like [`Self::select_documents`], but returns `None` if reading the postings costs as much as
    /// testing `max_cost` documents.
    pub(crate) fn select_from_postings(
        &self,
        codes: &[CodeSet],
        universe: &Bitmap,
        max_cost: usize,
    ) -> Option<Bitmap> {
        let selections: SmallVec<[_; 4]> = (codes.iter().enumerate())
            .map(|(run, codes)| Some(self.get_column(run)?.plan_selection(codes)))
            .collect();
        if selections.iter().flatten().map(|selection| selection.cost).sum::<usize>() > max_cost {
            return None;
        }
        let mut matches = selections.iter().rev().map(|selection| {
            selection.as_ref().map_or_else(Bitmap::new, |plan| plan.select_documents(universe))
        });
        let mut documents = matches.next()?;
        for ((layer, _), matches) in self.layers.iter().rev().zip(matches) {
            // Unlike `andnot_inplace`, `andnot` is vectorized.
            documents = documents.andnot(&layer.documents);
            documents.or_inplace(&matches);
        }
        Some(documents)
    }

    /// Returns the large postings, or the range of quantiles, that make up most matches of `codes`.
    pub(crate) fn find_anchors(&self, codes: &[CodeSet]) -> Vec<(AnchorKey, AnchorDocuments<'a>)> {
        let Some(column) = self.base else { return Vec::new() };
        let create_key =
            |Range { start, end }| AnchorKey::Codes { column_index: column.index, start, end };
        let ranges = codes[self.layers.len()].ranges();
        let base_codes = ranges.iter().cloned().flatten();
        if base_codes.clone().nth(MAX_ANCHOR_CODES).is_none() {
            let read_posting = |code| {
                let bitmap = column.iterate_bitmaps(code..code + 1).next()?;
                Some((create_key(code..code + 1), Box::new(bitmap) as AnchorDocuments<'a>))
            };
            return base_codes.filter_map(read_posting).collect();
        }
        let quantiles = ranges.iter().filter_map(|range| column.select_nearest_quantiles(range));
        quantiles
            .map(|(codes, bitmap)| (create_key(codes), Box::new(Box::new(bitmap)) as _))
            .collect()
    }

    /// Moves the ordinals that have one of their run's `codes` to the front, in their original
    /// order, and returns their count.
    pub(crate) fn retain_matches(&self, codes: &[CodeSet], ordinals: &mut [u32]) -> usize {
        let mut length = 0;
        for start in (0..ordinals.len()).step_by(BATCH_SIZE) {
            let batch = start..ordinals.len().min(start + BATCH_SIZE);
            let results = self.test_batch(codes, &ordinals[batch.clone()]);
            for (index, is_match) in batch.zip(results) {
                ordinals[length] = ordinals[index];
                length += usize::from(is_match);
            }
        }
        length
    }

    /// Returns whether each of `ordinals` has one of its run's `codes`. Reads only that run.
    fn test_batch(&self, codes: &[CodeSet], ordinals: &[u32]) -> [bool; BATCH_SIZE] {
        let mut results = [false; BATCH_SIZE];
        let base = self.base.map(Column::open_forward);
        if self.layers.is_empty() {
            let report = |index: usize, is_match| results[index] = is_match;
            base.inspect(|forward| forward.test_matches(&codes[0], ordinals, report));
            return results;
        }
        // Both hold indexes into `ordinals`. No layer so far contains those of `pending`.
        let (mut pending, mut members) =
            (std::array::from_fn::<_, BATCH_SIZE, _>(|index| index as u16), [0; BATCH_SIZE]);
        let (mut pending_count, mut selected) = (ordinals.len(), [0; BATCH_SIZE]);
        for (&(Layer { directory, .. }, column), codes) in self.layers.iter().zip(codes) {
            let mut candidate_count = 0;
            for position in 0..std::mem::take(&mut pending_count) {
                let index = pending[position];
                let is_candidate = directory.may_contain(ordinals[usize::from(index)]);
                (members[candidate_count], pending[pending_count]) = (index, index);
                candidate_count += usize::from(is_candidate);
                pending_count += usize::from(!is_candidate);
            }
            let mut member_count = 0;
            for position in 0..candidate_count {
                let index = members[position];
                let ordinal = ordinals[usize::from(index)];
                if directory.contains(ordinal) {
                    (members[member_count], selected[member_count]) = (index, ordinal);
                    member_count += 1;
                } else {
                    pending[pending_count] = index;
                    pending_count += 1;
                }
            }
            if let Some(forward) = column.map(Column::open_forward) {
                forward.test_matches(codes, &selected[..member_count], |position, is_match| {
                    results[usize::from(members[position])] = is_match
                });
            }
        }
        if let Some(forward) = base {
            for (ordinal, &index) in selected.iter_mut().zip(&pending[..pending_count]) {
                *ordinal = ordinals[usize::from(index)];
            }
            let report =
                |position: usize, is_match| results[usize::from(pending[position])] = is_match;
            forward.test_matches(&codes[self.layers.len()], &selected[..pending_count], report);
        }
        results
    }

    pub(super) fn has_layers(&self) -> bool {
        !self.layers.is_empty()
    }

    /// Returns the index of the run that `ordinal` belongs to.
    #[inline]
    pub(super) fn find_run(&self, ordinal: u32) -> usize {
        let layer = self.layers.iter().position(|(layer, _)| layer.directory.contains(ordinal));
        layer.unwrap_or(self.layers.len())
    }

    #[inline]
    pub(super) fn get_column(&self, run: usize) -> Option<&'a Column> {
        self.layers.get(run).map_or(self.base, |&(_, column)| column)
    }

    /// Iterates over the index and the column of each run that has a column.
    pub(super) fn iterate_runs(&self) -> impl Iterator<Item = (usize, &'a Column)> {
        (0..=self.layers.len()).filter_map(|run| Some((run, self.get_column(run)?)))
    }

    /// Like [`Self::iterate_runs`], in descending order of the estimated number of documents.
    pub(super) fn list_runs_by_size(&self) -> Vec<(usize, &'a Column)> {
        let sizes = self.layers.iter().map(|(layer, _)| layer.directory.get_length() as u64);
        let mut runs: Vec<_> = self.iterate_runs().collect();
        runs.sort_by_cached_key(|&(run, column)| {
            let size = sizes.clone().nth(run).unwrap_or(column.layout.document_count.into());
            // Newer runs may supersede this one, as each price list does the previous one.
            Reverse(size.saturating_sub(sizes.clone().take(run).sum()))
        });
        runs
    }

    /// Returns the members of `documents` that belong to each layer.
    pub(super) fn partition_by_layer(&self, documents: &Bitmap) -> Vec<Bitmap> {
        let mut parts = Vec::with_capacity(self.layers.len());
        for (layer, _) in &self.layers {
            let part = parts
                .iter()
                .fold(documents.and(&layer.documents), |part, newer| part.andnot(newer));
            parts.push(part);
        }
        parts
    }

    /// Iterates over each column and the members of `documents` that belong to its run.
    pub(super) fn partition_by_column<'b>(
        &self,
        documents: &'b Bitmap,
    ) -> impl Iterator<Item = (&'a Column, Cow<'b, Bitmap>)> {
        let patched = self.partition_by_layer(documents);
        let unpatched = subtract_all(documents, &patched);
        let parts = patched.into_iter().map(Cow::Owned).chain([unpatched]);
        parts.enumerate().filter_map(|(run, part)| Some((self.get_column(run)?, part)))
    }
}

pub(super) fn subtract_all<'a>(documents: &'a Bitmap, parts: &[Bitmap]) -> Cow<'a, Bitmap> {
    let parts = parts.iter().filter(|part| !part.is_empty());
    parts.fold(Cow::Borrowed(documents), |documents, part| Cow::Owned(documents.andnot(part)))
}

/// Iterates over the paths that have a column in `segment`. Paths may repeat, and may occur in no
/// live document.
pub fn list_column_paths(segment: &SegmentView) -> impl Iterator<Item = &str> {
    let layers = segment.overlay().layers.values().flatten().map(|layer| &layer.columns);
    layers
        .chain([&segment.columns().columns])
        .flat_map(|columns| columns.keys())
        .map(String::as_str)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::columns::{ColumnOverlay, OverlayPatch};
    use crate::{Flattener, Settings};

    #[test]
    fn a_superseded_layer_counts_as_small() {
        let settings =
            Settings { sortable_attributes: ["price".to_owned()].into(), ..Settings::default() };
        let (mut overlay, mut flattener) = (ColumnOverlay::default(), Flattener::new());
        for document_count in [20_001, 20_000] {
            let mut patch = OverlayPatch::new(&settings);
            for ordinal in 0..document_count {
                patch.add_document(ordinal, &flattener.flatten(r#"{"price":1}"#));
            }
            let directory = tempfile::tempdir().unwrap();
            let files = crate::FileStore::open_system(directory.path());
            overlay.apply(patch, &files.unwrap());
        }
        let layers = overlay.layers["price"].iter().rev();
        let layers = layers.map(|layer| (&**layer, layer.columns.get("price"))).collect();
        let runs = FieldView { layers, base: None, document_count: 20_001 }.list_runs_by_size();
        assert_eq!(Vec::from_iter(runs.iter().map(|(run, _)| *run)), [0, 1]);
    }
}
