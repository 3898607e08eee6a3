//! The matches of a search in one segment, and the cheapest way to count and to order them.

use std::cell::OnceCell;

use croaring::Bitmap;
use lockstep_codec::bitsets::contains_bit;

use super::count::{Decomposition, adjust_counts, count_documents, count_ordinals};
use super::field::subtract_all;
use super::rows::{CachedRows, Lane, ROWS_PER_FIRST_VALUE, RowMatches, WordSet};
use super::*;
use crate::SegmentView;

/// Rows are gathered for at most one in this many documents. A denser set reads fewer cache lines
/// from the forward arrays.
const MIN_GATHER_RATIO: u64 = 16;
/// Reading a forward array costs as much as tallying this many rows.
const ROWS_PER_PROBE: u64 = 4;
/// Testing a posting against a bitmap costs as much as reading this many codes of candidates.
const PROBES_PER_MEMBERSHIP_TEST: usize = 3;
/// A dictionary is large if it has this many values for each one that is needed.
const LARGE_DICTIONARY_RATIO: usize = 8;

/// Live documents in up to three forms, each computed on first use from the one that it began in.
pub struct MatchSet<'a> {
    segment: &'a SegmentView,
    count: u64,
    documents: OnceCell<Bitmap>,
    rows: OnceCell<RowMatches<'a>>,
    /// The words that facets and sorting will read.
    words: WordSet,
    /// Large sets that probably make up most of the documents.
    anchors: Vec<Anchor>,
    /// Whether the documents are the live ones of the only anchor.
    is_anchor: bool,
    decomposition: OnceCell<Option<Decomposition>>,
}

impl<'a> MatchSet<'a> {
    fn new(segment: &'a SegmentView, count: u64, words: WordSet) -> Self {
        let (documents, rows, decomposition) = Default::default();
        Self {
            segment,
            count,
            documents,
            rows,
            words,
            anchors: Vec::new(),
            is_anchor: false,
            decomposition,
        }
    }

    /// `documents` must be live. `outputs` affect only the speed.
    pub fn from_documents(
        segment: &'a SegmentView,
        documents: Bitmap,
        outputs: &MatchOutputs<'_>,
    ) -> Self {
        let set = Self::new(segment, documents.cardinality(), outputs.list_words(segment));
        let is_most = set.count > u64::from(segment.live_count()) / 2;
        let anchors = Vec::from_iter(is_most.then(|| Anchor::from_all_documents(segment)));
        Self { documents: documents.into(), anchors, ..set }
    }

    pub(crate) fn with_anchors(mut self, anchors: Vec<Anchor>) -> Self {
        self.anchors.splice(..0, anchors);
        self
    }

    pub(crate) fn from_anchor(segment: &'a SegmentView, anchor: Anchor, words: WordSet) -> Self {
        let set = Self::new(segment, anchor.count_live_documents(segment), words);
        Self { anchors: vec![anchor], is_anchor: true, ..set }
    }

    pub(crate) fn from_rows(segment: &'a SegmentView, rows: RowMatches<'a>) -> Self {
        let set = Self::new(segment, rows.count_documents(), WordSet::default());
        Self { rows: rows.into(), ..set }
    }

    pub fn count_documents(&self) -> u64 {
        self.count
    }

    pub fn get_documents(&self) -> &Bitmap {
        if self.count == u64::from(self.segment.live_count()) {
            return self.segment.live();
        }
        self.documents.get_or_init(|| match self.rows.get() {
            Some(rows) => Bitmap::of(&rows.list_ordinals(usize::MAX)),
            None => self.anchors[0].documents.andnot(self.segment.get_deleted()),
        })
    }

    /// Returns the rows and the lane of `field`, if they are at hand or worth gathering.
    fn find_rows(&self, field: &FieldView<'a>) -> Option<(&RowMatches<'a>, Lane<'a>)> {
        let (lane, segment) = (field.lane?, self.segment);
        let is_sparse = self.count * MIN_GATHER_RATIO <= segment.document_count().into();
        let gather = || {
            let documents =
                if self.is_anchor { &self.anchors[0].documents } else { self.get_documents() };
            let source = CachedRows::new(segment, documents.to_vec(), self.words);
            RowMatches::new(segment, source.into(), &MatchOutputs::default(), |_, _| {})
        };
        let rows = if is_sparse { Some(self.rows.get_or_init(gather)) } else { self.rows.get() };
        Some((rows.filter(|rows| rows.has_lane(&lane))?, lane))
    }

    /// Returns few ascending documents that include the first `count` by `criteria` and then by
    /// ordinal.
    pub fn select_top(
        &self,
        criteria: &[(&FieldView<'a>, SortDirection)],
        count: usize,
    ) -> Vec<u32> {
        let first = match (criteria.first(), self.rows.get()) {
            _ if count == 0 => return Vec::new(),
            (None, Some(rows)) => {
                return rows.list_ordinals(count).into_iter().take(count).collect();
            }
            (_, Some(rows)) if self.count <= count as u64 => return rows.list_ordinals(count),
            (Some(&(field, direction)), Some(_)) => self.select_first(field, direction, count),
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

    fn select_first(
        &self,
        field: &FieldView<'a>,
        direction: SortDirection,
        count: usize,
    ) -> Option<Vec<u32>> {
        let (rows, lane) = self.find_rows(field)?;
        rows.select_first(lane, direction, count)
    }

    /// Adds the counts of the values of `field` to `output`. With `value_limit`, only that many
    /// first values in ascending order, and the numeric bounds, need to be right.
    pub fn count_facet(
        &self,
        field: &FieldView<'a>,
        value_limit: Option<usize>,
        output: &mut FacetCounts<'a>,
    ) {
        if self.count == 0 || !field.has_column() {
            return;
        }
        if let Some(restriction) = &field.restriction {
            let objects = restriction.objects.and(self.get_documents());
            let elements = subtract_all(self.get_documents(), std::slice::from_ref(&objects));
            restriction.count_values(&elements, &mut output.columns);
            return count_directly(field, &objects, output);
        }
        let base = field.base.as_ref();
        let value_limit = value_limit.map(|limit| limit.max(1)).filter(|limit| {
            let min_count = limit.saturating_mul(LARGE_DICTIONARY_RATIO);
            base.is_some_and(|column| column.get_code_count() as usize > min_count)
        });
        let decomposition = base.and_then(|column| {
            let cost_factor = if field.lane.is_some() { ROWS_PER_PROBE } else { 1 };
            self.get_decomposition()
                .filter(|parts| parts.estimate_cost(column) * cost_factor < self.count)
        });
        // A sampled lane has too many values for a table, and they change often.
        let is_sampled = field.lane.is_some_and(|lane| lane.is_sampled());
        let needs_all = !is_sampled && field.lane.is_some();
        if let Some(limit) = value_limit.filter(|_| !needs_all)
            && let Some((columns, maximum)) = (self.count_first_from_postings(field, limit))
                .or_else(|| self.count_first_from_rows(field, limit))
        {
            output.columns.extend(columns);
            output.maximum = output.maximum.max(maximum);
        } else if let Some((parts, column)) = decomposition.zip(base) {
            self.count_from_anchors(field, column, parts, output);
        } else if let Some(((rows, lane), column)) = self.find_rows(field).zip(base) {
            if is_sampled {
                return output.columns.extend(count_runs(field, &rows.list_ordinals(usize::MAX)));
            }
            let mut tallies = vec![0; column.get_code_count() as usize];
            let others = rows.tally_codes(lane, &mut tallies);
            output.columns.push(ColumnCounts::from_tallies(column, &tallies));
            output.columns.extend(count_runs(field, &others));
        } else {
            count_directly(field, self.get_documents(), output);
        }
    }

    fn get_decomposition(&self) -> Option<&Decomposition> {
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
        let count_anchor = || {
            let is_exact = self.is_anchor && !field.has_layers();
            let (rows, lane) = is_exact.then(|| self.find_rows(field)).flatten()?;
            let mut tallies = vec![0; base.get_code_count() as usize];
            (!lane.is_sampled() && rows.tally_codes(lane, &mut tallies).is_empty())
                .then_some(tallies)
        };
        let mut tallies = parts.tally_codes(self.segment, base, count_anchor);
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
        let expected_cost =
            limit * (document_count / count).max(posting_count / column.get_code_count() as usize);
        if expected_cost * 2 > budget || (self.rows.get().is_some() && field.lane.is_some()) {
            return None;
        }
        let documents =
            if self.is_anchor { &self.anchors[0].documents } else { self.get_documents() };
        let has_deletes =
            self.is_anchor && self.segment.live_count() < self.segment.document_count();
        let live = has_deletes.then(|| self.segment.get_live_bitset().as_slice());
        let is_candidate = |ordinal| {
            documents.contains(ordinal)
                && live.is_none_or(|live| {
                    (ordinal as usize) < live.len() * 64 && contains_bit(live, ordinal)
                })
        };
        let last =
            field.count_first_values((SortDirection::Descending, 1), is_candidate, &mut budget)?;
        let first = field.count_first_values(
            (SortDirection::Ascending, limit),
            is_candidate,
            &mut budget,
        )?;
        let bounds = FacetCounts { columns: last, maximum: None }.get_numeric_bounds();
        Some((first, bounds.map(|(_, maximum)| maximum)))
    }

    /// Like [`Self::count_first_from_postings`].
    fn count_first_from_rows(
        &self,
        field: &FieldView<'a>,
        limit: usize,
    ) -> Option<PartialCounts<'a>> {
        let mut document_count = limit;
        // A document with several values would add to later values, whose counts are incomplete.
        field.lane.filter(|lane| !lane.has_exceptions)?;
        let first = loop {
            document_count = document_count.saturating_mul(ROWS_PER_FIRST_VALUE);
            let ordinals = self.select_first(field, SortDirection::Ascending, document_count)?;
            let counts = Vec::from_iter(count_runs(field, &ordinals));
            // The last key may continue among the other documents.
            if counts.iter().any(|counts| counts.has_more_keys(limit)) {
                break counts;
            }
            document_count = document_count.max(ordinals.len());
        };
        let last = self.select_first(field, SortDirection::Descending, 1)?;
        let last = FacetCounts { columns: count_runs(field, &last).collect(), maximum: None };
        Some((first, last.get_numeric_bounds().map(|(_, maximum)| maximum)))
    }
}

type PartialCounts<'a> = (Vec<ColumnCounts<'a>>, Option<Number>);

fn count_directly<'a>(field: &FieldView<'a>, documents: &Bitmap, output: &mut FacetCounts<'a>) {
    let parts = field.partition_by_run(documents).filter(|(.., part)| !part.is_empty());
    output.columns.extend(parts.map(|(_, column, part)| count_documents(column, &part)));
}

fn count_runs<'a>(
    field: &FieldView<'a>,
    ordinals: &[u32],
) -> impl Iterator<Item = ColumnCounts<'a>> {
    field.split_by_run(ordinals).into_iter().map(|(column, part)| count_ordinals(column, &part))
}
