//! One field of one segment, read through the overlay.

use std::borrow::Cow;

use croaring::Bitmap;

use super::column::FIRST_VALUE_CODE;
use super::overlay::get_top_level_name;
use super::{CodeSet, Column, ColumnValue, compact_ordinals};
use crate::SegmentView;

/// The current values of one field in one segment.
///
/// The values come from *runs*: the overlay's layers, newest first, then the segment's own column.
/// Each document belongs to exactly one run. A run in which no document has the field has no
/// column.
pub struct FieldView<'a> {
    layers: Vec<(&'a Bitmap, Option<&'a Column>)>,
    base: Option<&'a Column>,
}

impl<'a> FieldView<'a> {
    pub fn new(segment: &'a SegmentView, path: &str) -> Self {
        let layers = segment.overlay().layers.get(get_top_level_name(path)).into_iter().flatten();
        Self {
            layers: (layers.rev())
                .map(|layer| (&layer.documents, layer.columns.columns.get(path)))
                .collect(),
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
        self.iterate_runs().any(|(run, column)| {
            let documents = self.restrict_to_run(run, documents);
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
        let select = |run: usize, universe: &Bitmap| {
            let column = self.get_column(run);
            column.map(|column| column.select_documents(&codes[run], universe)).unwrap_or_default()
        };
        let mut documents = select(self.layers.len(), universe);
        for (run, (replaced, _)) in self.layers.iter().enumerate().rev() {
            documents.andnot_inplace(replaced);
            if !codes[run].ranges().is_empty() {
                documents.or_inplace(&select(run, &replaced.and(universe)));
            }
        }
        documents
    }

    /// Moves the ordinals that have one of their run's `codes` to the front, in their original
    /// order, and returns their count.
    pub(crate) fn retain_matches(&self, codes: &[CodeSet], ordinals: &mut [u32]) -> usize {
        if self.layers.is_empty() {
            return self.base.map_or(0, |column| column.retain_matches(&codes[0], ordinals));
        }
        compact_ordinals(ordinals, |ordinal| {
            let run = self.find_run(ordinal);
            self.get_column(run).is_some_and(|column| {
                column.open_forward().iterate_codes(ordinal).any(|code| codes[run].contains(code))
            })
        })
    }

    /// Returns the index of the run that `ordinal` belongs to.
    #[inline]
    pub(super) fn find_run(&self, ordinal: u32) -> usize {
        let layer = self.layers.iter().position(|(documents, _)| documents.contains(ordinal));
        layer.unwrap_or(self.layers.len())
    }

    #[inline]
    pub(super) fn get_column(&self, run: usize) -> Option<&'a Column> {
        self.layers.get(run).map_or(self.base, |&(_, column)| column)
    }

    pub(super) fn is_base_run(&self, run: usize) -> bool {
        run == self.layers.len()
    }

    /// Iterates over the index and the column of each run that has a column.
    pub(super) fn iterate_runs(&self) -> impl DoubleEndedIterator<Item = (usize, &'a Column)> {
        (0..=self.layers.len()).filter_map(|run| Some((run, self.get_column(run)?)))
    }

    /// Returns the members of `documents` that belong to `run`.
    pub(super) fn restrict_to_run<'b>(&self, run: usize, documents: &'b Bitmap) -> Cow<'b, Bitmap> {
        let mut documents = match self.layers.get(run) {
            Some((replaced, _)) => Cow::Owned(documents.and(replaced)),
            None => Cow::Borrowed(documents),
        };
        for (replaced, _) in &self.layers[..run] {
            documents.to_mut().andnot_inplace(replaced);
        }
        documents
    }
}

/// Iterates over the paths that have a column in `segment`. Paths may repeat, and may occur in no
/// live document.
pub fn list_column_paths(segment: &SegmentView) -> impl Iterator<Item = &str> {
    let layers = segment.overlay().layers.values().flatten().map(|layer| &layer.columns);
    layers.chain([segment.columns()]).flat_map(|columns| columns.columns.keys()).map(String::as_str)
}
