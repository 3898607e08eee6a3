//! Facet distributions and statistics, merged across segments and indexes.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap};

use croaring::Bitmap;
use itertools::{Either, Itertools, izip};
use lockstep_index::columns::{
    ColumnValue, FacetCounts, FieldView, MatchSet, Number, RangeCounts, ValueCount, ValueInterner,
    ValueKey, find_range,
};
use lockstep_index::filter::Filter;
use lockstep_index::{FacetOrder, IndexView, SegmentView};
use lockstep_types::{ApiError, WorkContext, WorkError};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::SearchRequest;
use crate::elements::range_facets::RangeGroups;
use crate::facet_values::ValueSelection;
use crate::group_sets::GroupSets;
use crate::json::{write_key, write_member, write_separator, write_value};
use crate::value_matcher::ValueMatcher;

/// The charge for listing a match of one of several sources, which bounds the lists' memory.
const LISTED_DOCUMENT_UNITS: u64 = 16;

/// The facets of a set of documents, by attribute path.
#[derive(Default)]
pub(crate) struct Facets<'a>(pub BTreeMap<&'a str, Facet<'a>>);

pub(crate) struct Facet<'a> {
    pub values: Vec<ValueCount<'a>>,
    /// The minimum and the maximum.
    bounds: Option<(Number, Number)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FacetRequest<'a> {
    pub path: &'a str,
    pub order: FacetOrder,
    pub limit: usize,
    /// In a facet search, the text that the accepted values start with.
    pub facet_query: Option<&'a str>,
    /// Whether the values are the lower bounds that the query's `facetRanges` has for `path`.
    pub counts_ranges: bool,
}

impl<'a> FacetRequest<'a> {
    /// `order` and `limit` override the index's settings.
    pub fn new(
        index: &IndexView,
        path: &'a str,
        order: Option<FacetOrder>,
        limit: Option<usize>,
    ) -> Self {
        let faceting = &index.settings().faceting;
        let order = order.unwrap_or_else(|| faceting.get_order(path));
        let limit = limit.unwrap_or(faceting.max_values_per_facet);
        Self { path, order, limit, facet_query: None, counts_ranges: false }
    }

    /// Returns the test of a facet search for the values of `index`.
    pub fn create_filter(self, index: &IndexView) -> Option<impl Fn(ColumnValue) -> bool + use<>> {
        let tolerance = &index.settings().typo_tolerance;
        let matcher = ValueMatcher::new(tolerance, self.path, self.facet_query?);
        Some(move |value: ColumnValue| {
            !value.normalized.is_empty() && matcher.matches_value(&value.get_written_text())
        })
    }

    /// The number of first values in ascending order that decide the facet, unless all do.
    pub fn get_value_limit(self) -> Option<usize> {
        (self.order == FacetOrder::Alpha && self.facet_query.is_none()).then_some(self.limit)
    }

    /// Like [`Self::get_value_limit`] for a range. A facet search returns no numbers.
    fn get_range_limit(self) -> Option<usize> {
        self.facet_query.map_or(self.get_value_limit().filter(|_| !self.counts_ranges), |_| Some(0))
    }
}

/// Iterates over those `facets` that count whole documents.
pub(crate) fn iterate_prepared_facets<'a>(
    facets: &[FacetRequest<'a>],
    filter: Option<&Filter>,
    distinct: Option<&str>,
) -> impl Iterator<Item = FacetRequest<'a>> {
    let has_elements = filter.is_some_and(Filter::has_element_condition);
    let is_prepared =
        move |it: &FacetRequest<'_>| distinct.is_none() && !(has_elements && it.path.contains('.'));
    facets.iter().copied().filter(is_prepared)
}

/// The ordinals of a segment's matches, and their groups.
type SegmentGroups = (Vec<u32>, Vec<u32>);

/// The matches of one query, or of several with the same element conditions.
#[derive(Clone, Copy)]
pub(crate) struct FacetSource<'a, 'm> {
    pub index: &'a IndexView,
    /// That of the first query.
    pub request: &'a SearchRequest,
    /// For each segment.
    pub matches: &'m [MatchSet<'a>],
    /// Its element conditions select the elements that count.
    pub filter: Option<&'m Filter>,
}

/// Counts values among the matches of queries. A document or group counts once for each value.
pub(crate) struct FacetCounter<'a, 'm> {
    sources: Vec<FacetSource<'a, 'm>>,
    distinct: Option<&'m str>,
    work: &'m WorkContext,
    groups: OnceCell<ListedGroups<'a, 'm>>,
}

struct ListedGroups<'a, 'm> {
    /// For each segment of each source.
    segments: Vec<SegmentGroups>,
    /// It has the ids of the groups that have a value.
    interner: ValueInterner<'a, 'm>,
    lowest_lone_group: u32,
}

impl<'a, 'm> FacetCounter<'a, 'm> {
    pub fn new(
        sources: Vec<FacetSource<'a, 'm>>,
        distinct: Option<&'m str>,
        work: &'m WorkContext,
    ) -> Self {
        Self { sources, distinct, work, groups: OnceCell::new() }
    }

    fn iterate_segments(
        &self,
    ) -> impl Iterator<Item = (&'a SegmentView, &'m MatchSet<'a>, Option<&'m Filter>)> {
        self.sources.iter().flat_map(|&FacetSource { index, matches, filter, .. }| {
            index
                .segments()
                .iter()
                .zip(matches)
                .map(move |(segment, matches)| (segment, matches, filter))
        })
    }

    pub fn count_values(&self, request: FacetRequest<'_>) -> Result<ValueCounts<'a, 'm>, ApiError> {
        self.work.check_cancellation()?;
        if self.distinct.is_some() || self.sources.len() > 1 {
            return self.count_groups(request).map(ValueCounts::Groups);
        }
        if let Some(bounds) = self.sources[0].index.settings().find_range_bounds(request.path) {
            if request.counts_ranges {
                return self.count_groups(request).map(ValueCounts::Groups);
            }
            let mut counts = RangeCounts::default();
            for (segment, matches, filter) in self.iterate_segments() {
                if matches.count_documents() > 0 {
                    Filter::open_range(filter, segment, &bounds)
                        .count_matches(matches, &mut counts);
                }
            }
            let counts = counts.list_values(request.path, request.get_range_limit())?;
            return Ok(ValueCounts::Documents(counts, Vec::new()));
        }
        if request.counts_ranges {
            return Ok(ValueCounts::Listed(self.count_ranges(request.path), None));
        }
        let (mut counts, mut fields) = (FacetCounts::default(), Vec::new());
        for (segment, matches, filter) in self.iterate_segments() {
            if matches.count_documents() > 0 {
                let field = Filter::open_field(filter, segment, request.path);
                matches.count_facet(&field, request.get_value_limit(), &mut counts);
                fields.push((field, matches));
            }
        }
        // The first values may then give fewer entries than the limit.
        if request.get_value_limit().is_some() && counts.may_join_number() {
            counts = FacetCounts::default();
            fields
                .iter()
                .for_each(|(field, matches)| matches.count_facet(field, None, &mut counts));
        }
        Ok(ValueCounts::Documents(counts, fields))
    }

    /// Returns the lower bound and the documents of each range that has any.
    fn count_ranges(&self, path: &str) -> Vec<ValueCount<'a>> {
        let bounds = self.sources[0].request.get_range_bounds(path);
        let mut counts = vec![0; bounds.len()];
        for (segment, matches, filter) in self.iterate_segments() {
            if matches.count_documents() > 0 {
                matches.count_ranges(
                    &Filter::open_field(filter, segment, path),
                    bounds,
                    &mut counts,
                );
            }
        }
        let values = bounds.iter().map(|bound| ColumnValue::from_number(*bound));
        values
            .zip(counts)
            .filter(|it| it.1 > 0)
            .map(|(value, count)| ValueCount { value, count })
            .collect()
    }

    /// A document's group is its smallest value at `distinct`. One without a value is a group by
    /// itself, and these have ids from the top down.
    fn list_groups(&self) -> Result<ListedGroups<'a, 'm>, WorkError> {
        let mut interner = ValueInterner::new(self.work, false);
        let (mut first_lone_groups, mut lowest_lone_group) = (HashMap::new(), u32::MAX);
        let list_segment = |(segment, matches, _): (&'a SegmentView, &MatchSet, _)| {
            let first_lone_group =
                *first_lone_groups.entry(std::ptr::from_ref(segment)).or_insert_with(|| {
                    lowest_lone_group -= segment.document_count();
                    lowest_lone_group
                });
            if self.sources.len() > 1 {
                self.work.charge_units(matches.count_documents() * LISTED_DOCUMENT_UNITS)?;
            }
            let ordinals = matches.get_documents().to_vec();
            let mut groups =
                Vec::from_iter(ordinals.iter().map(|ordinal| first_lone_group + ordinal));
            if let Some(distinct) = self.distinct {
                let field = FieldView::new(segment, distinct);
                interner.visit_ids(&field, (&ordinals, 1), |position, id| groups[position] = id)?;
            }
            Ok((ordinals, groups))
        };
        let segments =
            self.iterate_segments().map(list_segment).collect::<Result<_, WorkError>>()?;
        Ok(ListedGroups { segments, interner, lowest_lone_group })
    }

    /// Returns the hash of the value of each group of [`Self::count_groups`] by its id, and the lowest
    /// id of a document without a value.
    pub fn into_group_hashes(self) -> (Vec<u128>, u32) {
        let groups = self.groups.into_inner();
        groups
            .map_or((Vec::new(), u32::MAX), |it| (it.interner.into_hashes(), it.lowest_lone_group))
    }

    /// Returns every value in ascending order, with the groups that have it.
    pub fn count_groups(
        &self,
        request: FacetRequest<'_>,
    ) -> Result<Vec<ValueGroups<'a>>, ApiError> {
        if self.groups.get().is_none() {
            let groups = self.list_groups()?;
            self.groups.get_or_init(|| groups);
        }
        let mut interner = ValueInterner::new(self.work, true);
        let (mut members, mut ranges) = (GroupSets::default(), RangeGroups::default());
        let indexes = self.sources.iter().flat_map(|it| it.matches.iter().map(|_| it.index));
        let segments = self.groups.get().into_iter().flat_map(|it| &it.segments);
        for ((segment, _, filter), index, (ordinals, groups)) in
            izip!(self.iterate_segments(), indexes, segments)
        {
            if let Some(bounds) = index.settings().find_range_bounds(request.path) {
                let field = Filter::open_range(filter, segment, &bounds);
                ranges.add_documents(&field, (ordinals, groups), self.work)?;
                continue;
            }
            let field = Filter::open_field(filter, segment, request.path);
            interner.visit_ids(&field, (ordinals, usize::MAX), |position, id| {
                members.add_group(id, groups[position]);
            })?;
        }
        let values = interner.into_spellings().into_iter().zip(members.into_sets());
        let integers = ranges.list_values(request.path, request.get_range_limit(), self.work)?;
        let values = values.chain(integers);
        if request.counts_ranges {
            return Ok(unite_ranges(
                values,
                self.sources[0].request.get_range_bounds(request.path),
            ));
        }
        let mut values = Vec::from_iter(values);
        values.sort_unstable_by_key(|(value, _)| *value);
        // One index may store a number that is in a range of another.
        values.dedup_by(|next, previous| {
            (next.0 == previous.0).then(|| previous.1 |= &next.1).is_some()
        });
        Ok(values)
    }
}

/// Returns the lower bound and the groups of each range that has one of `values`.
fn unite_ranges<'a>(
    values: impl Iterator<Item = ValueGroups<'a>>,
    bounds: &[Number],
) -> Vec<ValueGroups<'a>> {
    let mut ranges = vec![Vec::new(); bounds.len()];
    for (value, groups) in values {
        find_range(bounds, value).inspect(|&range| ranges[range].extend(groups.iter()));
    }
    let ranges = bounds.iter().zip(ranges).filter(|(_, groups)| !groups.is_empty());
    let unite_groups = |(bound, mut groups): (&Number, Vec<u32>)| {
        groups.sort_unstable();
        (ColumnValue::from_number(*bound), Bitmap::of(&groups))
    };
    ranges.map(unite_groups).collect()
}

type ValueGroups<'a> = (ColumnValue<'a>, Bitmap);

/// What one [`FacetCounter`] has found for one facet.
pub(crate) enum ValueCounts<'a, 'm> {
    /// With the field and the matches of each segment.
    Documents(FacetCounts<'a>, Vec<(FieldView<'a>, &'m MatchSet<'a>)>),
    Groups(Vec<ValueGroups<'a>>),
    /// The ascending values and the numeric bounds of another shard, which alone knows their overlaps.
    Listed(Vec<ValueCount<'a>>, Option<(Number, Number)>),
}

impl<'a> ValueCounts<'a, '_> {
    /// Iterates in ascending order. It may omit the strings that `accept` refuses.
    pub fn iterate_values(
        &self,
        accept: Option<&dyn Fn(ColumnValue) -> bool>,
    ) -> impl Iterator<Item = ValueCount<'a>> {
        match self {
            Self::Documents(counts, _) => Either::Left(counts.iterate_values(accept)),
            Self::Groups(values) => Either::Right(Either::Left(
                values
                    .iter()
                    .map(|(value, it)| ValueCount { value: *value, count: it.cardinality() }),
            )),
            Self::Listed(values, _) => Either::Right(Either::Right(values.iter().copied())),
        }
    }

    /// Whether a document or group may count for two values.
    pub fn may_overlap(&self) -> bool {
        match self {
            Self::Documents(_, fields) => fields.iter().any(|(field, _)| field.is_multi_valued()),
            Self::Groups(_) | Self::Listed(..) => true,
        }
    }

    /// Returns how many documents or groups count for both `values`.
    pub fn count_overlap(&self, values: [ColumnValue<'_>; 2]) -> u64 {
        match self {
            Self::Documents(_, fields) => (fields.iter())
                .filter(|(field, _)| field.is_multi_valued() || values[0] == values[1])
                .map(|(field, matches)| field.count_overlap(values, matches.get_documents()))
                .sum(),
            Self::Groups(groups) => {
                let [left, right] = values.map(|value| {
                    groups
                        .binary_search_by_key(&value.get_identity(), |it| it.0.get_identity())
                        .ok()
                });
                left.zip(right)
                    .map_or(0, |(left, right)| groups[left].1.and_cardinality(&groups[right].1))
            }
            Self::Listed(..) => 0,
        }
    }

    pub fn get_numeric_bounds(&self) -> Option<(Number, Number)> {
        match self {
            Self::Documents(counts, _) => counts.get_numeric_bounds(),
            Self::Groups(values) => {
                let numbers = values.iter().filter_map(|(value, _)| match value.key {
                    ValueKey::Number(number) => Some(number),
                    ValueKey::String(_) => None,
                });
                numbers.minmax().into_option()
            }
            Self::Listed(_, bounds) => *bounds,
        }
    }
}

impl<'a> Facet<'a> {
    /// Adds the counts of `counters`, which have no document or group in common.
    fn compute(
        counters: &[FacetCounter<'a, '_>],
        request: FacetRequest<'_>,
    ) -> Result<Self, ApiError> {
        let parts: SmallVec<[_; 1]> =
            counters.iter().map(|counter| counter.count_values(request)).try_collect()?;
        Self::select_values(
            &parts,
            (request, counters[0].sources[0].index),
            &|_| 0,
            counters[0].work,
        )
    }

    /// Adds `parts`. Returns the first values that are accepted, and the numeric bounds of all values.
    /// `count_listed_overlap` gives the sum of the overlaps of the [`ValueCounts::Listed`] parts.
    pub fn select_values(
        parts: &[ValueCounts<'a, '_>],
        (request, index): (FacetRequest<'_>, &IndexView),
        count_listed_overlap: &dyn Fn([ColumnValue; 2]) -> u64,
        work: &WorkContext,
    ) -> Result<Self, ApiError> {
        let accept = request.create_filter(index);
        let accept = accept.as_ref().map(|it| it as &dyn Fn(ColumnValue) -> bool);
        let count_overlap = |values: [ColumnValue; 2]| {
            count_listed_overlap(values)
                + parts.iter().map(|it| it.count_overlap(values)).sum::<u64>()
        };
        let FacetRequest { order, limit, .. } = request;
        let selection =
            ValueSelection { order, limit, accept, count_overlap: &count_overlap, work };
        let values = match parts {
            [ValueCounts::Documents(counts, _)] => {
                selection.select_values(counts.iterate_values(accept))
            }
            parts => selection.select_values(
                (parts.iter().map(|part| part.iterate_values(accept)))
                    .kmerge_by(|left, right| left.value < right.value),
            ),
        }?;
        let bounds = (parts.iter().filter_map(ValueCounts::get_numeric_bounds))
            .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)));
        Ok(Self { values, bounds })
    }
}

impl<'a> Facets<'a> {
    pub fn compute(
        counters: &[FacetCounter<'a, '_>],
        facets: &[FacetRequest<'a>],
    ) -> Result<Self, ApiError> {
        let compute_facet = |&it: &FacetRequest<'a>| Ok((it.path, Facet::compute(counters, it)?));
        facets.iter().map(compute_facet).collect::<Result<_, _>>().map(Self)
    }

    pub fn append_facets(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Writes the distributions and the statistics as two members of an object.
    pub fn write_members(&self, distribution_key: &str, stats_key: &str, output: &mut Vec<u8>) {
        write_key(output, distribution_key);
        output.push(b'{');
        for (path, facet) in &self.0 {
            write_key(output, path);
            output.push(b'{');
            for ValueCount { value, count } in &facet.values {
                match value.key {
                    ValueKey::Number(number) if value.original.is_empty() => {
                        write_separator(output);
                        output.push(b'"');
                        number.write_json(output);
                        output.extend_from_slice(b"\":");
                        write_value(output, count);
                    }
                    _ => write_member(output, value.original, count),
                }
            }
            output.push(b'}');
        }
        output.push(b'}');

        write_key(output, stats_key);
        output.push(b'{');
        for (path, facet) in &self.0 {
            if let Some((minimum, maximum)) = facet.bounds {
                write_key(output, path);
                output.extend_from_slice(
                    format!(r#"{{"min":{minimum},"max":{maximum}}}"#).as_bytes(),
                );
            }
        }
        output.push(b'}');
    }
}
