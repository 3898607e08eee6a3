//! The matches of a search in one segment, and the cheapest way to count and to order them.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use croaring::Bitmap;
use lockstep_codec::bitsets::contains_bit;

use super::count::{Decomposition, adjust_counts, count_documents, count_ordinals};
use super::field::subtract_all;
use super::prices::Candidates;
use super::rows::{
    Histogram, Lane, LaneFacet, LaneSet, RowMatches, SummarySource, add_documents, count_interval,
    find_summary,
};
use super::*;
use crate::SegmentView;

/// For one facet, rows are gathered for at most one in this many documents. A denser set reads fewer
/// cache lines from the forward array.
const MIN_GATHER_RATIO: u64 = 16;
/// Testing a posting against a bitmap costs as much as reading this many codes of candidates.
const PROBES_PER_MEMBERSHIP_TEST: usize = 3;
/// Postings are tested against a bitset if more than one in this many documents are candidates.
const MAX_BITSET_RATIO: usize = 1024;
/// A dictionary is large if it has this many values for each one that is needed.
const LARGE_DICTIONARY_RATIO: usize = 8;

/// What a search will ask of its matches.
#[derive(Clone, Copy, Default)]
pub struct MatchOutputs<'a> {
    /// The path and the `value_limit` of each later call of [`MatchSet::count_facet`].
    pub facets: &'a [(&'a str, Option<usize>)],
    /// The path and the bounds of each later call of [`MatchSet::count_ranges`].
    pub ranges: &'a [(&'a str, &'a [Number])],
    /// The first sort criterion.
    pub sort_path: Option<&'a str>,
}

impl<'o> MatchOutputs<'o> {
    pub(crate) fn list_lanes(&self, segment: &SegmentView) -> LaneSet {
        let (mut lanes, paths) = (LaneSet::default(), self.facets.iter().map(|&(path, _)| path));
        paths
            .chain(self.ranges.iter().map(|&(path, _)| path))
            .chain(self.sort_path)
            .for_each(|path| lanes.add_priced_path(segment, path));
        lanes
    }

    /// Whether there are facets, and rows decide all of them.
    pub(crate) fn counts_only_lanes(&self, segment: &'o SegmentView) -> bool {
        self.list_lane_facets(segment).len() == self.count_facets().max(1)
    }

    pub(crate) fn sorts_by_lane(&self, segment: &SegmentView) -> bool {
        self.sort_path.is_some_and(|path| FieldView::new(segment, path).lane.is_some())
    }

    fn count_facets(&self) -> usize {
        self.facets.len() + self.ranges.len()
    }

    fn list_lane_facets(&self, segment: &'o SegmentView) -> Vec<LaneFacet<'o>> {
        let find_lane = |path| Lane::find(segment.columns(), segment.overlay(), path);
        let facets = (self.facets.iter())
            .filter_map(|&(path, limit)| Some((find_lane(path)?, limit.map(|it| it.max(1)))));
        let ranges = (self.ranges.iter())
            .filter_map(|&(path, bounds)| Some((find_lane(path)?.with_bounds(bounds)?, None)));
        facets.chain(ranges).collect()
    }
}

/// Live documents as rows, counts, an anchor or a bitmap. The bitmap is computed on first use.
pub struct MatchSet<'a> {
    segment: &'a SegmentView,
    count: u64,
    documents: OnceCell<Bitmap>,
    rows: Option<RowMatches>,
    /// Present if the counts came from a cache, without the documents. It may return deleted ones.
    find_documents: Option<Box<dyn Fn() -> Arc<Bitmap> + 'a>>,
    /// The results of [`Self::prepare_facets`], with the index of each one's lane.
    histograms: Vec<(usize, Histogram)>,
    /// Large sets that probably make up most of the documents.
    anchors: Vec<Anchor>,
    /// Whether the documents are the live ones of the only anchor.
    is_anchor: bool,
    decomposition: OnceCell<Option<Decomposition>>,
}

impl<'a> MatchSet<'a> {
    fn new(segment: &'a SegmentView, count: u64) -> Self {
        let (documents, rows, find_documents, histograms, anchors, decomposition) =
            Default::default();
        Self {
            segment,
            count,
            documents,
            rows,
            find_documents,
            histograms,
            anchors,
            is_anchor: false,
            decomposition,
        }
    }

    /// `documents` must be live.
    pub fn from_documents(segment: &'a SegmentView, documents: Bitmap) -> Self {
        let set = Self::new(segment, documents.cardinality());
        let is_most = set.count > u64::from(segment.live_count()) / 2;
        let anchors = Vec::from_iter(is_most.then(|| Anchor::from_all_documents(segment)));
        Self { documents: documents.into(), anchors, ..set }
    }

    pub(crate) fn with_anchors(mut self, anchors: Vec<Anchor>) -> Self {
        self.anchors.splice(..0, anchors);
        self
    }

    pub(crate) fn from_anchor(segment: &'a SegmentView, anchor: Anchor) -> Self {
        let set = Self::new(segment, anchor.count_live_documents(segment));
        Self { anchors: vec![anchor], is_anchor: true, ..set }
    }

    pub(crate) fn from_rows(segment: &'a SegmentView, rows: RowMatches) -> Self {
        let set = Self::new(segment, rows.count_documents());
        Self { rows: rows.into(), ..set }
    }

    /// The counts of a frequent text are cached, so most searches need not find its documents.
    pub(crate) fn from_text(
        segment: &'a SegmentView,
        text: &Rc<dyn TextMatches + 'a>,
        outputs: &MatchOutputs<'_>,
    ) -> Self {
        let (facets, base) = (outputs.list_lane_facets(segment), text.get_base());
        let Some(TextBase { key, others }) =
            base.filter(|_| facets.len() == outputs.count_facets().max(1))
        else {
            return match text.find_documents(segment) {
                (_, Some(anchor)) if base.is_some_and(|it| it.others.is_empty()) => {
                    Self::from_anchor(segment, anchor)
                }
                (documents, anchor) => {
                    Self::from_documents(segment, documents.andnot(segment.get_deleted()))
                        .with_anchors(Vec::from_iter(anchor))
                }
            }
            .prepare_facets(outputs);
        };
        let visit_documents =
            Box::new(|among: Option<&[u32]>, visit: BatchVisitor| text.visit_base(among, visit));
        let source = SummarySource {
            key: Some(*key),
            estimated_count: text.estimate_count(),
            visit_documents,
        };
        let (base_count, mut histograms) = find_summary(segment, &source, &facets);
        let count =
            base_count + add_documents(segment, |visit| visit(others), &facets, &mut histograms);
        let text = text.clone();
        Self::from_counts(segment, (count, histograms), &facets, move || {
            text.find_documents(segment).0
        })
    }

    /// The documents whose value at `path` lies in the interval that has `codes`. Returns `None`
    /// unless range tables count all facets.
    pub(crate) fn from_interval(
        segment: &'a SegmentView,
        (path, codes): (&str, &RunCodes),
        outputs: &MatchOutputs<'_>,
    ) -> Option<Self> {
        let (facets, field) =
            (outputs.list_lane_facets(segment), FieldView::open_stored(segment, path));
        let counts = (facets.len() == outputs.facets.len() && outputs.ranges.is_empty())
            .then(|| count_interval(segment, (&field, codes), &facets))??;
        let codes = codes.clone();
        let find_documents = move || field.select_documents(&codes, segment.live()).into();
        Some(Self::from_counts(segment, counts, &facets, find_documents))
    }

    fn from_counts(
        segment: &'a SegmentView,
        (count, histograms): (u64, Vec<Histogram>),
        facets: &[LaneFacet<'_>],
        find_documents: impl Fn() -> Arc<Bitmap> + 'a,
    ) -> Self {
        let histograms = facets.iter().map(|(lane, _)| lane.index).zip(histograms).collect();
        Self {
            find_documents: Some(Box::new(find_documents)),
            histograms,
            ..Self::new(segment, count)
        }
    }

    /// Whether listing the first documents costs no more than counting them did.
    pub fn has_documents(&self) -> bool {
        self.find_documents.is_none()
    }

    pub fn count_documents(&self) -> u64 {
        self.count
    }

    pub fn get_documents(&self) -> &Bitmap {
        if self.count == u64::from(self.segment.live_count()) {
            return self.segment.live();
        }
        let deleted = || self.segment.get_deleted();
        self.documents.get_or_init(|| match (&self.rows, &self.find_documents) {
            (Some(rows), _) => Bitmap::of(&rows.list_ordinals(usize::MAX)),
            (None, Some(find_documents)) => find_documents().andnot(deleted()),
            (None, None) => self.anchors[0].documents.andnot(deleted()),
        })
    }

    /// Returns few ascending documents that include the first `count` by `criteria` and then by
    /// ordinal.
    pub fn select_top(
        &self,
        criteria: &[(&FieldView<'a>, SortDirection)],
        count: usize,
    ) -> Vec<u32> {
        let first = match (criteria.first(), &self.rows) {
            _ if count == 0 => return Vec::new(),
            (None, Some(rows)) => return rows.list_ordinals(count),
            (_, Some(rows)) if self.count <= count as u64 => return rows.list_ordinals(count),
            (Some(&(field, direction)), Some(rows)) => match &field.prices {
                Some(prices) => Some(prices.select_top(Candidates::Rows(rows), direction, count)),
                None => self.select_first_rows(field, direction, count),
            },
            (_, None) => None,
        };
        let Some(ordinals) = first else {
            return select_top_documents(criteria, self.get_documents(), count).to_vec();
        };
        if ordinals.len() > super::top::get_max_ranked_count(count) {
            return select_top_documents(criteria, &Bitmap::of(&ordinals), count).to_vec();
        }
        ordinals
    }

    /// The number of rows that [`Self::select_first_rows`] reads.
    pub fn count_rows(&self) -> u64 {
        self.rows.as_ref().map_or(0, RowMatches::count_rows)
    }

    /// Returns ascending documents that include the first `count` in the order of `field`, or all.
    /// Returns `None` unless the matches have rows that decide that order.
    pub fn select_first_rows(
        &self,
        field: &FieldView<'_>,
        direction: SortDirection,
        count: usize,
    ) -> Option<Vec<u32>> {
        let rows = self.rows.as_ref()?;
        match self.count <= count as u64 {
            true => Some(rows.list_ordinals(count)),
            false => rows.select_first(field.lane?, direction, count),
        }
    }

    /// Counts the facets of `outputs` that have a lane, in one pass.
    pub fn prepare_facets(mut self, outputs: &MatchOutputs<'_>) -> Self {
        let (segment, facets) = (self.segment, outputs.list_lane_facets(self.segment));
        let is_dense = self.count * MIN_GATHER_RATIO > segment.document_count().into();
        let prefers_forward = is_dense && self.rows.is_none() && !self.is_anchor;
        if self.count > 0
            && facets
                .iter()
                .any(|(lane, _)| !prefers_forward || facets.len() > 1 || lane.is_sampled())
        {
            let lanes = facets.iter().map(|(lane, _)| lane.index);
            self.histograms = lanes.zip(self.count_lanes(&facets)).collect();
        }
        self
    }

    fn count_lanes(&self, facets: &[LaneFacet<'_>]) -> Vec<Histogram> {
        let count_rows = |rows: &RowMatches| {
            let count_lane = |&(lane, key_count): &LaneFacet| {
                let mut histogram = Histogram::new(lane);
                rows.count_lane(lane, key_count, &mut histogram).then_some(histogram)
            };
            facets.iter().map(count_lane).collect()
        };
        let count_parts = || {
            let parts =
                self.get_decomposition().filter(|it| it.count_corrections() < self.count)?;
            parts.count_lanes(self.segment, facets)
        };
        self.rows.as_ref().and_then(count_rows).or_else(count_parts).unwrap_or_else(|| {
            let mut histograms =
                Vec::from_iter(facets.iter().map(|(lane, _)| Histogram::new(*lane)));
            add_documents(
                self.segment,
                |visit| visit_windows(self.get_candidates(), |it| visit(it)),
                facets,
                &mut histograms,
            );
            histograms
        })
    }

    /// Like [`Self::get_documents`], but may include deleted documents.
    fn get_candidates(&self) -> &Bitmap {
        if self.is_anchor { &self.anchors[0].documents } else { self.get_documents() }
    }

    /// Adds the counts of the values of `field` to `output`. With `value_limit`, only that many
    /// first values in ascending order, and the numeric bounds, need to be right.
    pub fn count_facet(
        &self,
        field: &FieldView<'a>,
        value_limit: Option<usize>,
        output: &mut FacetCounts<'a>,
    ) {
        if let Some(prices) = field.prices.as_ref().filter(|_| self.count > 0) {
            let candidates = (self.rows.as_ref().map(Candidates::Rows))
                .unwrap_or_else(|| Candidates::Documents(self.get_documents()));
            return prices.count_facet(candidates, value_limit, output);
        } else if self.count == 0 || !field.has_column() {
            return;
        }
        if let Some(restriction) = &field.restriction {
            let objects = restriction.objects.and(self.get_documents());
            let elements = subtract_all(self.get_documents(), std::slice::from_ref(&objects));
            restriction.count_values(&elements, &mut output.columns);
            return count_directly(field, &objects, output);
        }
        let (base, value_limit) = (field.base.as_ref(), value_limit.map(|limit| limit.max(1)));
        if let Some((lane, column)) = field.lane.zip(base)
            && let Some(histogram) = self.find_histogram(lane, &[])
            && histogram.is_sufficient(lane, value_limit)
        {
            let (counts, others) = histogram.resolve_codes(lane, column);
            output.columns.push(counts);
            let parts = field.split_by_run(&others).into_iter();
            output.columns.extend(parts.map(|(column, part)| count_ordinals(column, &part)));
        } else if let Some((columns, maximum)) =
            value_limit.and_then(|limit| self.count_first_from_postings(field, limit))
        {
            output.columns.extend(columns);
            output.maximum = output.maximum.max(maximum);
        } else if let Some(column) = base
            && let Some(parts) = self.get_decomposition()
            && parts.estimate_cost(column) < self.count
        {
            self.count_from_anchors(field, column, parts, output);
        } else {
            count_directly(field, self.get_documents(), output);
        }
    }

    fn find_histogram(&self, lane: Lane<'_>, bounds: &[Number]) -> Option<&Histogram> {
        let own = self.histograms.iter().filter(|(index, _)| *index == lane.index);
        own.map(|(_, histogram)| histogram).find(|histogram| histogram.get_bounds() == bounds)
    }

    /// Adds to each of `counts` the documents with a number of `field` from its bound up to the next.
    pub fn count_ranges(&self, field: &FieldView<'a>, bounds: &[Number], counts: &mut [u64]) {
        let Some((lane, column, histogram)) = (field.lane.zip(field.base.as_ref()))
            .and_then(|(lane, column)| Some((lane, column, self.find_histogram(lane, bounds)?)))
        else {
            return field.count_ranges(bounds, self.get_documents(), counts);
        };
        let (exact, others) = histogram.resolve_codes(lane, column);
        let exact = FacetCounts { columns: vec![exact], ..FacetCounts::default() };
        for ValueCount { value, count } in exact.iterate_values(None) {
            counts[find_range(bounds, value).expect("an exact code is in a range")] += count;
        }
        field.count_ranges_by_value(bounds, others.into_iter(), counts);
    }

    pub(super) fn get_decomposition(&self) -> Option<&Decomposition> {
        let decompose = || match &self.anchors[..] {
            [] => None,
            [anchor] if self.is_anchor => {
                anchor.is_large(self.segment).then(|| Decomposition::from_anchor(anchor.clone()))
            }
            anchors => Decomposition::new(self.segment, self.get_documents(), anchors),
        };
        self.decomposition.get_or_init(decompose).as_ref()
    }

    fn count_from_anchors(
        &self,
        field: &FieldView<'a>,
        base: &Column<'a>,
        parts: &Decomposition,
        output: &mut FacetCounts<'a>,
    ) {
        let mut tallies = parts.tally_codes(self.segment, base);
        if field.has_layers() {
            for (run, patched) in field.partition_by_layer(self.get_documents()).iter().enumerate()
            {
                adjust_counts(base, patched, -1, &mut tallies);
                output.columns.extend(field.get_column(run).map(|it| count_documents(it, patched)));
            }
        }
        output.columns.push(ColumnCounts::from_tallies(base, &tallies));
    }

    /// Returns the counts of the first `limit` values, and the largest number.
    fn count_first_from_postings(
        &self,
        field: &FieldView<'a>,
        limit: usize,
    ) -> Option<PartialCounts<'a>> {
        let (column, count) = (field.base.as_ref()?, self.count as usize);
        let (document_count, posting_count) =
            (field.document_count as usize, column.count_postings(0..column.get_code_count()));
        let mut budget =
            count * posting_count.div_ceil(document_count) / PROBES_PER_MEMBERSHIP_TEST;
        let expected_cost = limit.saturating_mul(
            (document_count / count).max(posting_count / column.get_code_count() as usize),
        );
        let is_large =
            column.get_code_count() as usize > limit.saturating_mul(LARGE_DICTIONARY_RATIO);
        if !is_large || expected_cost.saturating_mul(2) > budget {
            return None;
        }
        let documents = self.get_candidates();
        let bitset =
            (count * MAX_BITSET_RATIO > document_count).then(|| documents.to_bitset()).flatten();
        let has_deletes =
            self.is_anchor && self.segment.live_count() < self.segment.document_count();
        let live = has_deletes.then(|| self.segment.get_live_bitset().as_slice());
        let is_candidate = |ordinal| {
            bitset.as_ref().map_or_else(
                || documents.contains(ordinal),
                |it| contains_bit(it.as_slice(), ordinal),
            ) && live.is_none_or(|live| contains_bit(live, ordinal))
        };
        let last =
            field.count_first_values((SortDirection::Descending, 1), is_candidate, &mut budget)?;
        let first = field.count_first_values(
            (SortDirection::Ascending, limit),
            is_candidate,
            &mut budget,
        )?;
        let bounds = FacetCounts { columns: last, ..FacetCounts::default() }.get_numeric_bounds();
        Some((first, bounds.map(|(_, maximum)| maximum)))
    }
}

type PartialCounts<'a> = (Vec<ColumnCounts<'a>>, Option<Number>);

fn count_directly<'a>(field: &FieldView<'a>, documents: &Bitmap, output: &mut FacetCounts<'a>) {
    let parts = field.partition_by_run(documents).filter(|(.., part)| !part.is_empty());
    output.columns.extend(parts.map(|(_, column, part)| count_documents(column, &part)));
}
