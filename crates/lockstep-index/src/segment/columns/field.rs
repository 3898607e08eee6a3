//! One field of one segment, read through the overlay.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use croaring::Bitmap;
use itertools::{Either, Itertools};
use smallvec::SmallVec;

use super::layer::Layer;
use super::layout::{FIRST_VALUE_CODE, OTHER_CODE};
use super::rows::{Lane, LaneTest};
use super::*;
use crate::{SegmentView, get_top_level_name};

/// A code set with more codes has quantiles as its anchor, instead of postings.
const MAX_ANCHOR_CODES: usize = 16;
/// A condition with more codes is one set, instead of one for each code.
const MAX_SPLIT_CODES: usize = 16;

/// What a condition means in each run of a field.
pub(crate) type RunCodes = SmallVec<[Arc<CodeSet>; 4]>;

/// The things that a filter selects among: the documents of a segment, or distinct elements.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    table: Table<'a>,
    segment: Option<&'a SegmentView>,
}

impl<'a> Scope<'a> {
    pub fn from_segment(segment: &'a SegmentView) -> Self {
        Self { table: segment.columns().get_table(), segment: Some(segment) }
    }

    /// The ordinals are the rows of `table`. That of an element is its code.
    pub fn from_table(table: Table<'a>) -> Self {
        Self { table, segment: None }
    }

    /// Returns the table that has `column`, which is a run of a field of this scope.
    pub fn get_column_table(&self, column: &Column<'a>) -> Table<'a> {
        self.segment.map_or(self.table, |_| column.owner.get_table())
    }

    /// The exclusive upper bound of ordinals.
    pub fn get_document_count(&self) -> u32 {
        self.segment.map_or(self.table.get_document_count(), SegmentView::document_count)
    }

    pub fn open_field(&self, kind: ColumnKind, path: &str) -> FieldView<'a> {
        let layers = self.segment.map_or(&[][..], |segment| segment.overlay().get_layers(path));
        let segment = self.segment.filter(|_| kind == ColumnKind::Values);
        FieldView {
            layers: layers.iter().rev().map(|it| (&**it, it.find_column(kind, path))).collect(),
            base: self.table.find_column(kind, path),
            document_count: self.get_document_count(),
            lane: segment.and_then(|it| Lane::find(it.columns(), it.overlay(), path)),
            restriction: None,
            prices: None,
        }
    }
}

/// The current values of one field in one segment.
///
/// The values come from *runs*: the overlay's layers, newest first, then the segment's own column.
/// Each document belongs to exactly one run. A run in which no document has the field has no
/// column.
pub struct FieldView<'a> {
    layers: Vec<(&'a Layer, Option<Column<'a>>)>,
    pub(super) base: Option<Column<'a>>,
    /// That of the segment.
    pub(super) document_count: u32,
    pub(super) lane: Option<Lane<'a>>,
    /// Applies to facets and sort keys.
    pub(super) restriction: Option<Box<ElementRestriction<'a>>>,
    /// Present if price lists replace the values. The view then has no run.
    pub(super) prices: Option<Box<PricedField<'a>>>,
}

impl<'a> FieldView<'a> {
    /// Opens the values that a search sees, which are effective prices if price lists apply.
    pub fn new(segment: &'a SegmentView, path: &str) -> Self {
        let Some(prices) = PricedField::find(segment, path) else {
            return Self::open_stored(segment, path);
        };
        let (layers, document_count) = (Vec::new(), segment.document_count());
        Self {
            layers,
            base: None,
            document_count,
            lane: None,
            restriction: None,
            prices: Some(prices),
        }
    }

    pub(crate) fn open_stored(segment: &'a SegmentView, path: &str) -> Self {
        Scope::from_segment(segment).open_field(ColumnKind::Values, path)
    }

    /// Iterates over the numbers, strings and booleans of a document in ascending order.
    pub fn iterate_values(&self, ordinal: u32) -> impl Iterator<Item = ColumnValue<'a>> {
        match &self.prices {
            Some(prices) => Either::Left(prices.iterate_values(ordinal)),
            None => Either::Right(self.iterate_column_values(ordinal)),
        }
    }

    pub(super) fn iterate_column_values(
        &self,
        ordinal: u32,
    ) -> impl Iterator<Item = ColumnValue<'a>> {
        self.get_column(self.find_run(ordinal)).into_iter().flat_map(move |column| {
            let codes = column.open_forward().iterate_codes(ordinal);
            codes.filter(|&code| code >= FIRST_VALUE_CODE).map(|code| column.get_value(code))
        })
    }

    /// Returns the documents of `universe` that have one of `values` in any spelling.
    pub fn find_documents(&self, values: &[ColumnValue<'_>], universe: &Bitmap) -> Bitmap {
        if let Some(prices) = &self.prices {
            return prices.find_documents(values, universe);
        }
        let codes = self.resolve_codes(|column| {
            CodeSet::new(column, values.iter().map(|&value| column.find_value(value))).into()
        });
        self.select_documents(&codes, universe)
    }

    /// Appends the documents that have `value` in any spelling, deleted ones included, in any order.
    /// Returns `false` if `output` could exceed `max_length`, or the values are effective prices.
    pub fn append_documents(
        &self,
        value: ColumnValue<'_>,
        max_length: usize,
        output: &mut Vec<u32>,
    ) -> bool {
        for (run, column) in self.iterate_runs() {
            let codes = column.find_value(value);
            if output.len() + column.count_postings(codes.clone()) > max_length {
                return false;
            }
            column.visit_postings(codes, |ordinals| {
                output.extend(ordinals.iter().filter(|&&ordinal| self.find_run(ordinal) == run))
            });
        }
        self.prices.is_none()
    }

    /// Whether one of `documents` has the field, with any value.
    pub fn exists_in(&self, documents: &Bitmap) -> bool {
        if let Some(prices) = &self.prices {
            return prices.exists_in(documents);
        }
        let mut documents = Cow::Borrowed(documents);
        if let Some(restriction) = &self.restriction {
            let find_codes =
                |it: &Column| CodeSet::from_interval(it, OTHER_CODE..it.get_code_count());
            if !restriction.select_documents(find_codes, &documents).is_empty() {
                return true;
            }
            documents = Cow::Owned(restriction.objects.and(&documents));
        }
        let documents = &*documents;
        self.iterate_runs().any(|(run, column)| {
            let is_current = |ordinal| self.find_run(ordinal) == run;
            let postings = column.find_postings(0..column.get_code_count());
            let mut bitmaps = postings.bitmaps.map(|index| column.get_bitmap(index));
            bitmaps.any(|bitmap| match self.has_layers() {
                true => bitmap.and(documents).iter().any(is_current),
                false => bitmap.intersect(documents),
            }) || (column.iterate_lists(postings.lists))
                .any(|ordinal| documents.contains(ordinal) && is_current(ordinal))
        })
    }

    pub(crate) fn has_column(&self) -> bool {
        self.iterate_runs().next().is_some()
    }

    pub fn is_multi_valued(&self) -> bool {
        let stored = self.prices.as_ref().map_or(self, |prices| &prices.stored);
        stored.iterate_runs().any(|(_, column)| column.layout().forward.is_multi_valued())
    }

    pub(crate) fn resolve_codes(&self, resolve: impl Fn(&Column<'a>) -> Arc<CodeSet>) -> RunCodes {
        let runs = 0..=self.layers.len();
        runs.map(|run| self.get_column(run).map(&resolve).unwrap_or_default()).collect()
    }

    /// Returns the test on the row table for the condition that has `codes`. With `is_interval`,
    /// the condition is one interval of numbers.
    pub(crate) fn create_lane_test(
        &self,
        codes: &[Arc<CodeSet>],
        is_interval: bool,
    ) -> Option<LaneTest> {
        let (lane, codes) = (self.lane?, codes.last()?);
        let interval_test = is_interval.then(|| lane.create_interval_test(codes.get_bounds()));
        interval_test.flatten().or_else(|| lane.create_set_test(codes))
    }

    /// The expected number of documents that have one of their run's `codes`, if updates are
    /// independent of values.
    pub(crate) fn estimate_matches(&self, codes: &[Arc<CodeSet>]) -> usize {
        let (mut match_count, mut current_fraction) = (0.0, 1.0);
        for (run, codes) in codes.iter().enumerate() {
            match_count += codes.posting_count as f64 * current_fraction;
            if let Some((layer, _)) = self.layers.get(run) {
                current_fraction *=
                    1.0 - layer.directory.get_length() as f64 / f64::from(self.document_count);
            }
        }
        match_count.ceil() as usize
    }

    pub(crate) fn estimate_selectivity(&self, codes: &[Arc<CodeSet>]) -> f64 {
        (self.estimate_matches(codes) as f64 / f64::from(self.document_count.max(1))).min(1.0)
    }

    /// Returns the documents of `universe` that have one of their run's `codes`.
    pub(crate) fn select_documents(&self, codes: &[Arc<CodeSet>], universe: &Bitmap) -> Bitmap {
        self.select_from_postings(codes, universe, universe.cardinality() as usize)
            .unwrap_or_else(|| filter_bitmap(universe, |batch| self.retain_matches(codes, batch)))
    }

    /// Like [`Self::select_documents`], but returns `None` if reading the postings costs as much as
    /// testing `max_cost` documents.
    pub(crate) fn select_from_postings(
        &self,
        codes: &[Arc<CodeSet>],
        universe: &Bitmap,
        max_cost: usize,
    ) -> Option<Bitmap> {
        let selections: SmallVec<[_; 4]> = (codes.iter().enumerate())
            .map(|(run, codes)| Some(self.get_column(run)?.plan_selection(codes)))
            .collect();
        if selections.iter().flatten().map(|selection| selection.get_cost()).sum::<usize>()
            > max_cost
        {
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

    /// Returns the ascending documents that have one of their run's `codes`, deleted ones included,
    /// if they are stored or cached as one set.
    pub(crate) fn list_documents(&self, codes: &[Arc<CodeSet>]) -> Option<Vec<u32>> {
        let ([codes], Some(column)) = (codes, &self.base) else { return None };
        Some(match codes.get_bounds() {
            bounds if bounds.len() == 1 => column.list_posting(bounds.start),
            _ => column.plan_selection(codes).find_documents().to_vec(),
        })
    }

    /// Returns the column and the few `codes` whose postings are a partition of their documents.
    pub(crate) fn split_postings(&self, codes: &[Arc<CodeSet>]) -> Option<(&Column<'a>, Vec<u32>)> {
        let ([codes], Some(column)) = (codes, &self.base) else { return None };
        let codes = Vec::from_iter(codes.iterate_ranges().flatten().take(MAX_SPLIT_CODES + 1));
        let max_count = if self.is_multi_valued() { 1 } else { MAX_SPLIT_CODES };
        (codes.len() <= max_count).then_some((column, codes))
    }

    /// Removes those of the ascending `ordinals` that have none of `codes`, by reading the postings.
    /// Returns `false` and does nothing if the field has updates.
    pub(crate) fn retain_in_postings(
        &self,
        codes: &[Arc<CodeSet>],
        ordinals: &mut Vec<u32>,
    ) -> bool {
        let ([codes], Some(column)) = (codes, &self.base) else { return false };
        column.retain_in_postings(codes, ordinals);
        true
    }

    /// Returns the large postings, or the range of quantiles, that make up most matches of `codes`.
    pub(crate) fn find_anchors(&self, codes: &[Arc<CodeSet>]) -> Vec<Anchor> {
        let (Some(column), Some(codes)) = (&self.base, codes.last()) else { return Vec::new() };
        let create_anchor = |codes: Range<u32>, documents| Anchor {
            key: Some(CacheKey::new((column.record.offset, codes))),
            documents,
        };
        let base_codes = codes.iterate_ranges().flatten();
        if base_codes.clone().nth(MAX_ANCHOR_CODES).is_none() {
            let read_posting = |code| {
                let index = column.find_postings(code..code + 1).bitmaps.next()?;
                Some(create_anchor(code..code + 1, column.get_bitmap(index)))
            };
            return base_codes.filter_map(read_posting).collect();
        }
        let ranges = codes.iterate_ranges().take(MAX_ANCHOR_CODES);
        let quantiles = ranges.filter_map(|range| column.select_nearest_quantiles(&range));
        quantiles.map(|(codes, bitmap)| create_anchor(codes, Arc::new(bitmap))).collect()
    }

    /// Moves the ordinals that have one of their run's `codes` to the front, in their original
    /// order, and returns their count.
    pub(crate) fn retain_matches(&self, codes: &[Arc<CodeSet>], ordinals: &mut [u32]) -> usize {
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
    pub(crate) fn test_batch(
        &self,
        codes: &[Arc<CodeSet>],
        ordinals: &[u32],
    ) -> [bool; BATCH_SIZE] {
        let mut results = [false; BATCH_SIZE];
        let base = self.base.as_ref();
        if self.layers.is_empty() {
            let report = |index: usize, is_match| results[index] = is_match;
            base.inspect(|column| column.test_matches(&codes[0], ordinals, report));
            return results;
        }
        // Both hold indexes into `ordinals`. No layer so far contains those of `pending`.
        let (mut pending, mut members) =
            (std::array::from_fn::<_, BATCH_SIZE, _>(|index| index as u16), [0; BATCH_SIZE]);
        let (mut pending_count, mut selected) = (ordinals.len(), [0; BATCH_SIZE]);
        for ((Layer { directory, .. }, column), codes) in self.layers.iter().zip(codes) {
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
            if let Some(column) = column {
                column.test_matches(codes, &selected[..member_count], |position, is_match| {
                    results[usize::from(members[position])] = is_match
                });
            }
        }
        if let Some(column) = base {
            for (ordinal, &index) in selected.iter_mut().zip(&pending[..pending_count]) {
                *ordinal = ordinals[usize::from(index)];
            }
            let report =
                |position: usize, is_match| results[usize::from(pending[position])] = is_match;
            column.test_matches(&codes[self.layers.len()], &selected[..pending_count], report);
        }
        results
    }

    pub(crate) fn has_layers(&self) -> bool {
        !self.layers.is_empty()
    }

    pub(super) fn is_patched(&self, ordinal: u32) -> bool {
        self.find_run(ordinal) < self.layers.len()
    }

    /// Returns the index of the run that `ordinal` belongs to.
    #[inline]
    pub(super) fn find_run(&self, ordinal: u32) -> usize {
        let layer = self.layers.iter().position(|(layer, _)| layer.directory.contains(ordinal));
        layer.unwrap_or(self.layers.len())
    }

    #[inline]
    pub(super) fn get_column(&self, run: usize) -> Option<&Column<'a>> {
        self.layers.get(run).map_or(&self.base, |(_, column)| column).as_ref()
    }

    /// Iterates over the index and the column of each run that has a column.
    pub(super) fn iterate_runs(&self) -> impl Iterator<Item = (usize, &Column<'a>)> {
        (0..=self.layers.len()).filter_map(|run| Some((run, self.get_column(run)?)))
    }

    /// Like [`Self::iterate_runs`], in descending order of the estimated number of documents.
    pub(super) fn list_runs_by_size(&self) -> Vec<(usize, &Column<'a>)> {
        let sizes = self.layers.iter().map(|(layer, _)| layer.directory.get_length() as u64);
        let mut runs: Vec<_> = self.iterate_runs().collect();
        runs.sort_by_cached_key(|&(run, column)| {
            let size = sizes.clone().nth(run).unwrap_or(column.layout().document_count.into());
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

    /// Iterates over each run that has a column, and the members of `documents` that belong to it.
    pub(super) fn partition_by_run<'b>(
        &self,
        documents: &'b Bitmap,
    ) -> impl Iterator<Item = (usize, &Column<'a>, Cow<'b, Bitmap>)> {
        let patched = self.partition_by_layer(documents);
        let unpatched = subtract_all(documents, &patched);
        let parts = patched.into_iter().map(Cow::Owned).chain([unpatched]);
        parts.enumerate().filter_map(|(run, part)| Some((run, self.get_column(run)?, part)))
    }

    /// Like [`Self::partition_by_run`] for few documents in any order.
    pub(super) fn split_by_run(&self, ordinals: &[u32]) -> Vec<(&Column<'a>, Vec<u32>)> {
        let mut parts = vec![Vec::new(); self.layers.len() + 1];
        ordinals.iter().for_each(|&ordinal| parts[self.find_run(ordinal)].push(ordinal));
        let parts = parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty());
        parts.filter_map(|(run, part)| Some((self.get_column(run)?, part))).collect()
    }

    pub(crate) fn restrict_elements(self, restriction: ElementRestriction<'a>) -> Self {
        Self { restriction: Some(Box::new(restriction)), lane: None, ..self }
    }
}

pub(super) fn subtract_all<'a>(documents: &'a Bitmap, parts: &[Bitmap]) -> Cow<'a, Bitmap> {
    let parts = parts.iter().filter(|part| !part.is_empty());
    parts.fold(Cow::Borrowed(documents), |documents, part| Cow::Owned(documents.andnot(part)))
}

/// Iterates in ascending order over the paths that start with `prefix` and have a column in
/// `segment`. A path may occur in no live document.
pub fn list_column_paths<'a>(
    segment: &'a SegmentView,
    prefix: &str,
) -> impl Iterator<Item = &'a str> {
    let layers = segment
        .overlay()
        .iterate_fields()
        .flat_map(|(name, layers)| layers.iter().map(move |layer| (Some(name), &*layer.columns)));
    let lists = layers.chain([(None, segment.columns())]).map(|(name, columns)| {
        let paths = columns.get_table().iterate_paths(ColumnKind::Values, prefix).map(|it| it.1);
        paths.filter(move |path| name.is_none_or(|name| get_top_level_name(path) == name))
    });
    // Net rows can give documents an attribute that none has stored.
    let priced = segment.effective_prices.as_ref().map(|prices| prices.get_attribute());
    lists.kmerge().merge(priced.filter(|path| path.starts_with(prefix))).dedup()
}
