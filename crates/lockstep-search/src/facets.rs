//! Facet distributions and statistics, merged across segments and indexes.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use lockstep_index::columns::{
    ColumnValue, FacetCounts, FieldView, MatchSet, Number, ValueCount, ValueInterner, ValueKey,
};
use lockstep_index::filter::Filter;
use lockstep_index::{FacetOrder, IndexView, SegmentView};
use lockstep_types::{ApiError, ErrorCode, WorkContext, WorkError};
use smallvec::SmallVec;

use crate::group_sets::GroupSets;
use crate::json::{write_key, write_member, write_separator, write_value};

/// The charge for each value that a facet holds at once, which bounds its memory.
const RETAINED_VALUE_UNITS: u64 = 500;
/// A facet in count order drops its rarest values when it has this many more than twice its limit.
const MIN_DROPPED_VALUE_COUNT: usize = 1024;
/// The charge for listing a match of one of several sources, which bounds the lists' memory.
const LISTED_DOCUMENT_UNITS: u64 = 16;

/// The facets of a set of documents, by attribute path.
#[derive(Default)]
pub(crate) struct Facets<'a>(BTreeMap<&'a str, Facet<'a>>);

pub(crate) struct Facet<'a> {
    order: FacetOrder,
    pub values: Vec<ValueCount<'a>>,
    /// The minimum and the maximum.
    bounds: Option<(Number, Number)>,
}

impl Facet<'_> {
    pub fn create_empty(request: FacetRequest<'_>) -> Self {
        Self { order: request.order, values: Vec::new(), bounds: None }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FacetRequest<'a> {
    pub path: &'a str,
    order: FacetOrder,
    limit: usize,
    /// Whether only some values are accepted, as in a facet search.
    pub is_searched: bool,
}

impl<'a> FacetRequest<'a> {
    /// With `merged_limit`, asks for the values that [`Facets::merge`] needs for exact counts.
    /// `order` overrides the index's setting.
    pub fn new(
        index: &IndexView,
        path: &'a str,
        order: Option<FacetOrder>,
        merged_limit: Option<usize>,
    ) -> Self {
        let faceting = &index.settings().faceting;
        let order = order.unwrap_or_else(|| faceting.get_order(path));
        let limit = match merged_limit {
            // A value that is rare in each index may be among the most frequent of all.
            Some(_) if order != FacetOrder::Alpha => usize::MAX,
            limit => limit.unwrap_or(faceting.max_values_per_facet),
        };
        Self { path, order, limit, is_searched: false }
    }

    /// The number of first values in ascending order that decide the facet, unless all do.
    fn get_value_limit(self) -> Option<usize> {
        (self.order == FacetOrder::Alpha && !self.is_searched).then_some(self.limit)
    }
}

/// Returns the path and the value limit of those `facets` that count whole documents.
pub(crate) fn list_prepared_facets<'a>(
    facets: &[FacetRequest<'a>],
    filter: Option<&Filter>,
    distinct: Option<&str>,
) -> Vec<(&'a str, Option<usize>)> {
    let has_elements = filter.is_some_and(Filter::has_element_condition);
    let facets =
        facets.iter().filter(|it| distinct.is_none() && !(has_elements && it.path.contains('.')));
    facets.map(|facet| (facet.path, facet.get_value_limit())).collect()
}

/// The ordinals of a segment's matches, and their groups.
type SegmentGroups = (Vec<u32>, Vec<u32>);

/// The matches of one query, or of several with the same element conditions.
#[derive(Clone, Copy)]
pub(crate) struct FacetSource<'a, 'm> {
    pub index: &'a IndexView,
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
    /// For each segment of each source.
    groups: OnceCell<Vec<SegmentGroups>>,
}

impl<'a, 'm> FacetCounter<'a, 'm> {
    pub fn new(
        index: &'a IndexView,
        matches: &'m [MatchSet<'a>],
        (filter, distinct): (Option<&'m Filter>, Option<&'m str>),
        work: &'m WorkContext,
    ) -> Self {
        Self::from_sources(vec![FacetSource { index, matches, filter }], distinct, work)
    }

    pub fn from_sources(
        sources: Vec<FacetSource<'a, 'm>>,
        distinct: Option<&'m str>,
        work: &'m WorkContext,
    ) -> Self {
        Self { sources, distinct, work, groups: OnceCell::new() }
    }

    fn iterate_segments(
        &self,
    ) -> impl Iterator<Item = (&'a SegmentView, &'m MatchSet<'a>, Option<&'m Filter>)> {
        self.sources.iter().flat_map(|&FacetSource { index, matches, filter }| {
            index
                .segments()
                .iter()
                .zip(matches)
                .map(move |(segment, matches)| (segment, matches, filter))
        })
    }

    /// Returns the first `limit` values in `order` that are accepted, and the
    /// numeric bounds of all values.
    pub fn count_facet(
        &self,
        request: FacetRequest<'_>,
        accept: Option<&dyn Fn(ColumnValue) -> bool>,
    ) -> Result<Facet<'a>, ApiError> {
        let FacetRequest { path, order, limit, .. } = request;
        self.work.check_cancellation()?;
        if self.distinct.is_some() || self.sources.len() > 1 {
            let mut counts = self.count_groups(request)?;
            let numbers = counts.iter().filter_map(|entry| match entry.value.key {
                ValueKey::Number(number) => Some(number),
                ValueKey::String(_) => None,
            });
            let bounds = numbers.minmax().into_option();
            counts.retain(|entry| accept.is_none_or(|accept| accept(entry.value)));
            return Ok(Facet {
                order,
                values: select_values(counts.into_iter(), (order, limit), Some(self.work), |_| 0)?,
                bounds,
            });
        }
        let value_limit = request.get_value_limit();
        let mut counts = FacetCounts::default();
        let mut fields = SmallVec::<[_; 8]>::new();
        for (segment, matches, filter) in self.iterate_segments() {
            if matches.count_documents() > 0 {
                let field = Filter::open_field(filter, segment, path);
                matches.count_facet(&field, value_limit, &mut counts);
                fields.push((field, matches));
            }
        }
        let count_overlap = |values: [ColumnValue<'a>; 2]| {
            (fields.iter())
                .map(|(field, matches)| field.count_overlap(values, || matches.get_documents()))
                .sum()
        };
        let values = select_values(
            counts.iterate_values(accept),
            (order, limit),
            Some(self.work),
            count_overlap,
        )?;
        Ok(Facet { order, values, bounds: counts.get_numeric_bounds() })
    }

    /// A document's group is its smallest value at `distinct`. One without a value is a group by
    /// itself, and these have ids from the top down.
    fn list_groups(&self) -> Result<Vec<SegmentGroups>, WorkError> {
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
        self.iterate_segments().map(list_segment).collect()
    }

    /// Returns every value in ascending order, with the number of groups that have it.
    fn count_groups(&self, request: FacetRequest<'_>) -> Result<Vec<ValueCount<'a>>, ApiError> {
        if self.groups.get().is_none() {
            let groups = self.list_groups()?;
            self.groups.get_or_init(|| groups);
        }
        // A facet search returns only strings.
        let mut interner =
            ValueInterner::new(self.work, true).unite_facet_keys(!request.is_searched);
        let mut members = GroupSets::default();
        for ((segment, _, filter), (ordinals, groups)) in
            self.iterate_segments().zip(self.groups.get().into_iter().flatten())
        {
            let field = Filter::open_field(filter, segment, request.path);
            interner.visit_ids(&field, (ordinals, usize::MAX), |position, id| {
                members.add_group(id, groups[position]);
            })?;
        }
        let counts = interner.into_spellings().into_iter().zip(members.count_groups());
        let counts = counts.map(|(value, count)| ValueCount { value, count });
        Ok(counts.sorted_unstable_by_key(|entry| entry.value).collect())
    }
}

/// Sums the counts of equal values of an ascending sequence, and returns the first `limit` in
/// `order`. The smallest spelling of a value represents it. `count_overlap` returns how many
/// documents were counted both for a number and for the string with its text.
fn select_values<'a>(
    counts: impl Iterator<Item = ValueCount<'a>>,
    (order, limit): (FacetOrder, usize),
    work: Option<&WorkContext>,
    count_overlap: impl Fn([ColumnValue<'a>; 2]) -> u64,
) -> Result<Vec<ValueCount<'a>>, WorkError> {
    let (mut values, mut charged_count) = (Vec::<ValueCount<'a>>::new(), MIN_DROPPED_VALUE_COUNT);
    let keep_first = |values: &mut Vec<ValueCount>| {
        if order != FacetOrder::Alpha {
            values.sort_by_key(|entry| Reverse(entry.count));
        }
        values.truncate(limit);
    };
    let mut corrected_key = None;
    for next in counts {
        let mut equal_keys = values
            .iter_mut()
            .rev()
            .take_while(|entry| entry.value.key == next.value.key)
            .peekable();
        let is_new_key = equal_keys.peek().is_none();
        // A number and a string with the same text would be duplicate keys of the response.
        let equal_entry =
            equal_keys.find(|entry| match (entry.value.key, entry.value.normalized) {
                (ValueKey::String(_), _) => true,
                (_, text) if text == next.value.normalized => true,
                (ValueKey::Number(_), text) => {
                    text.is_empty() && next.value.get_facet_key().normalized.is_empty()
                }
            });
        if let Some(entry) = equal_entry {
            entry.count += next.count;
            if entry.value.normalized.is_empty()
                && !next.value.normalized.is_empty()
                && corrected_key.replace(next.value.key) != Some(next.value.key)
            {
                work.map_or(Ok(()), WorkContext::check_cancellation)?;
                entry.count -= count_overlap([entry.value, next.value]);
            }
        } else if is_new_key && order == FacetOrder::Alpha && values.len() >= limit {
            break;
        } else {
            if is_new_key
                && values.len() >= limit.saturating_mul(2).saturating_add(MIN_DROPPED_VALUE_COUNT)
            {
                keep_first(&mut values);
            }
            values.push(next);
        }
        if let Some(work) = work.filter(|_| values.len() > charged_count) {
            work.charge_units(MIN_DROPPED_VALUE_COUNT as u64 * RETAINED_VALUE_UNITS)?;
            charged_count += MIN_DROPPED_VALUE_COUNT;
        }
    }
    keep_first(&mut values);
    Ok(values)
}

fn unite_bounds(bounds: impl Iterator<Item = (Number, Number)>) -> Option<(Number, Number)> {
    bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

impl<'a> Facets<'a> {
    pub fn compute(
        counter: &FacetCounter<'a, '_>,
        facets: &[FacetRequest<'a>],
    ) -> Result<Self, ApiError> {
        let compute_facet = |&it: &FacetRequest<'a>| Ok((it.path, counter.count_facet(it, None)?));
        facets.iter().map(compute_facet).collect::<Result<_, _>>().map(Self)
    }

    pub fn insert_facet(&mut self, path: &'a str, facet: Facet<'a>) {
        self.0.insert(path, facet);
    }

    /// Merges the facets of several indexes, keeping `limit` values of each.
    pub fn merge(inputs: impl Iterator<Item = Self>, limit: usize) -> Result<Self, ApiError> {
        let mut merged = Self::default();
        for (path, facet) in inputs.flat_map(|facets| facets.0) {
            let target = merged.0.entry(path).or_insert(Facet {
                order: facet.order,
                values: Vec::new(),
                bounds: None,
            });
            if target.order != facet.order {
                let message = format!(
                    "Inside `.federation.facetsByIndex`: Inconsistent order for values in facet `{path}`. \
                     Remove `federation.mergeFacets`, or use one `faceting.sortFacetValuesBy` in all indexes."
                );
                return Err(ApiError::new(ErrorCode::InvalidMultiSearchFacetOrder, message));
            }
            target.values.extend(facet.values);
            target.bounds = unite_bounds(target.bounds.into_iter().chain(facet.bounds));
        }
        for facet in merged.0.values_mut() {
            facet.values.sort_by_key(|entry| entry.value);
            facet.values =
                select_values(facet.values.iter().copied(), (facet.order, limit), None, |_| 0)?;
        }
        Ok(merged)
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
