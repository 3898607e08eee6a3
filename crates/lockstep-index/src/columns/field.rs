//! One field of one segment, read through the overlay.

use std::borrow::Cow;
use std::cmp::Reverse;

use croaring::{Bitmap, BitmapView};

use super::column::FIRST_VALUE_CODE;
use super::overlay::{Layer, get_top_level_name};
use super::select::visit_batches;
use super::{AnchorKey, CodeSet, Column, ColumnValue, compact_ordinals};
use crate::SegmentView;
use crate::text::DocumentSetBuilder;

/// A code set with more codes yields no anchors.
const MAX_ANCHOR_CODES: usize = 16;

/// The current values of one field in one segment.
///
/// The values come from *runs*: the overlay's layers, newest first, then the segment's own column.
/// Each document belongs to exactly one run. A run in which no document has the field has no
/// column.
pub struct FieldView<'a> {
    layers: Vec<(&'a Layer, Option<&'a Column>)>,
    base: Option<&'a Column>,
}

impl<'a> FieldView<'a> {
    pub fn new(segment: &'a SegmentView, path: &str) -> Self {
        let layers = segment.overlay().layers.get(get_top_level_name(path)).into_iter().flatten();
        Self {
            layers: (layers.rev()).map(|layer| (&**layer, layer.columns.get(path))).collect(),
            base: segment.columns().columns.get(path),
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

    /// An upper bound on the number of documents that have one of their run's `codes`.
    pub(crate) fn estimate_matches(&self, codes: &[CodeSet]) -> usize {
        self.iterate_runs().map(|(run, column)| column.estimate_matches(&codes[run])).sum()
    }

    /// Returns the documents of `universe` that have one of their run's `codes`.
    pub(crate) fn select_documents(&self, codes: &[CodeSet], universe: &Bitmap) -> Bitmap {
        let base_codes = &codes[self.layers.len()];
        let Some(mut documents) = self.base.map_or_else(
            || Some(Bitmap::new()),
            |column| column.select_documents(base_codes, universe, universe.cardinality() as usize),
        ) else {
            let document_count = universe.maximum().map_or(0, |ordinal| ordinal + 1);
            let mut builder = DocumentSetBuilder::new(document_count, universe.cardinality());
            visit_batches(universe, |batch| {
                let length = self.retain_matches(codes, batch);
                builder.add_ordinals(&batch[..length]);
            });
            return builder.finish();
        };
        for (run, (layer, column)) in self.layers.iter().enumerate().rev() {
            // Unlike `andnot_inplace`, `andnot` is vectorized.
            documents = documents.andnot(&layer.documents);
            if let Some(matches) =
                column.and_then(|column| column.select_documents(&codes[run], universe, usize::MAX))
            {
                documents.or_inplace(&matches);
            }
        }
        documents
    }

    /// Appends the large postings that make up the matches of `codes`.
    pub(crate) fn collect_anchors(
        &self,
        codes: &[CodeSet],
        anchors: &mut Vec<(AnchorKey, BitmapView<'a>)>,
    ) {
        let base_codes = codes[self.layers.len()].ranges().iter().cloned().flatten();
        let Some(column) = self.base.filter(|_| base_codes.clone().nth(MAX_ANCHOR_CODES).is_none())
        else {
            return;
        };
        for code in base_codes {
            let key = AnchorKey::Posting { column_index: column.index, code };
            anchors.extend(column.iterate_bitmaps(code..code + 1).map(|bitmap| (key, bitmap)));
        }
    }

    /// Moves the ordinals that have one of their run's `codes` to the front, in their original
    /// order, and returns their count.
    pub(crate) fn retain_matches(&self, codes: &[CodeSet], ordinals: &mut [u32]) -> usize {
        // Runs are tested oldest first, each in one batch, so the newest one decides.
        let mut results = vec![false; ordinals.len()];
        if let Some(column) = self.base {
            column.test_matches(&codes[self.layers.len()], ordinals, |index, is_match| {
                results[index] = is_match
            });
        }
        for (run, (layer, column)) in self.layers.iter().enumerate().rev() {
            let members = ordinals
                .iter()
                .copied()
                .enumerate()
                .filter(|&(_, ordinal)| layer.contains(ordinal));
            let (indexes, members): (Vec<_>, Vec<_>) = members.unzip();
            match column {
                Some(column) => column.test_matches(&codes[run], &members, |index, is_match| {
                    results[indexes[index]] = is_match
                }),
                None => indexes.into_iter().for_each(|index| results[index] = false),
            }
        }
        let mut results = results.into_iter();
        compact_ordinals(ordinals, |_| results.next() == Some(true))
    }

    pub(super) fn has_layers(&self) -> bool {
        !self.layers.is_empty()
    }

    /// Returns the index of the run that `ordinal` belongs to.
    #[inline]
    pub(super) fn find_run(&self, ordinal: u32) -> usize {
        let layer = self.layers.iter().position(|(layer, _)| layer.contains(ordinal));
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
        let sizes = self.layers.iter().map(|(layer, _)| layer.documents.cardinality());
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
            overlay.apply(patch, &std::env::temp_dir());
        }
        let layers = overlay.layers["price"].iter().rev();
        let layers = layers.map(|layer| (&**layer, layer.columns.get("price"))).collect();
        let runs = FieldView { layers, base: None }.list_runs_by_size();
        assert_eq!(Vec::from_iter(runs.iter().map(|(run, _)| *run)), [0, 1]);
    }
}
