//! Facet distributions and statistics, merged across segments and indexes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use lockstep_index::columns::{
    ColumnCounts, CountAnchor, FieldView, Number, ValueCount, ValueKey, count_values,
    list_column_paths,
};
use lockstep_index::filter::{Filter, describe_filterable_attributes};
use lockstep_index::{FacetOrder, FilterableRule, IndexView, Settings, matches_attribute_pattern};
use lockstep_types::{ApiError, ErrorCode};

use crate::hits::may_have_path;
use crate::json::{write_key, write_member};
use crate::ranking::SegmentCandidates;

/// The facets of a set of documents, by attribute path.
#[derive(Default)]
pub(crate) struct Facets<'a>(BTreeMap<&'a str, Facet<'a>>);

struct Facet<'a> {
    order: FacetOrder,
    values: Vec<ValueCount<'a>>,
    /// The minimum and the maximum.
    bounds: Option<(Number, Number)>,
}

/// Returns the attribute paths that the `facets` parameter `patterns` selects.
pub(crate) fn resolve_facet_paths<'a>(
    index: &'a IndexView,
    patterns: &'a [String],
) -> Result<BTreeSet<&'a str>, ApiError> {
    let settings = index.settings();
    let mut paths = BTreeSet::new();
    for pattern in patterns {
        let is_wildcard = pattern.starts_with('*') || pattern.ends_with('*');
        let overlaps_rule = |rule: &FilterableRule| {
            rule.features().is_filterable()
                && (rule.matches_path(pattern)
                    || rule.patterns().iter().any(|other| {
                        other.contains('*') || matches_attribute_pattern(other, pattern)
                    }))
        };
        if is_wildcard
            && (pattern == "*" || settings.filterable_attributes.iter().any(overlaps_rule))
        {
            let column_paths = index.segments().iter().flat_map(list_column_paths);
            paths.extend(column_paths.filter(|path| {
                matches_attribute_pattern(path, pattern)
                    && is_filterable(settings, path)
                    && has_live_field(index, path)
            }));
        } else if is_filterable(settings, pattern) {
            paths.extend(may_have_path(index, pattern).then_some(pattern.as_str()));
        } else {
            // Meilisearch's message, which SDK tests match, has the plural here.
            let available = describe_filterable_attributes(settings).replacen(
                "attribute patterns",
                "attributes patterns",
                1,
            );
            let message = format!(
                "Invalid facet distribution: Pattern `{pattern}` is not filterable. {available}"
            );
            return Err(ApiError::new(ErrorCode::InvalidSearchFacets, message));
        }
    }
    Ok(paths)
}

pub(crate) fn is_filterable(settings: &Settings, path: &str) -> bool {
    settings.get_filterable_features(path).is_some_and(|features| features.is_filterable())
}

/// A column outlives its last document until a merge, so its presence must not be observable.
fn has_live_field(index: &IndexView, path: &str) -> bool {
    index.field_distribution().contains_key(path)
        || index
            .segments()
            .iter()
            .any(|segment| FieldView::new(segment, path).exists_in(segment.live()))
}

/// Counts the values of each of `paths` in each of its columns. `candidates` has one element per
/// segment. `filter`, which they already satisfy, affects only the speed.
pub(crate) fn count_columns<'a, 'b>(
    index: &'a IndexView,
    paths: impl IntoIterator<Item = &'b str>,
    candidates: &[SegmentCandidates],
    filter: Option<&Filter>,
) -> Vec<(&'b str, Vec<ColumnCounts<'a>>)> {
    let mut outputs: Vec<_> = paths.into_iter().map(|path| (path, Vec::new())).collect();
    for (segment, candidates) in index.segments().iter().zip(candidates) {
        if candidates.count_documents() == 0 {
            continue;
        }
        let terms = &candidates.frequent_terms;
        let postings = filter
            .filter(|_| terms.is_empty() && candidates.base.is_none())
            .map(|filter| filter.bind_segment(segment).find_anchors(candidates.count_documents()));
        let anchors: Vec<_> = (terms.iter())
            .map(|term| CountAnchor { key: term.key, documents: &term.documents })
            .chain(
                postings
                    .iter()
                    .flatten()
                    .map(|(key, documents)| CountAnchor { key: *key, documents }),
            )
            .collect();
        count_values(
            segment,
            candidates.base.as_ref(),
            &candidates.documents,
            &anchors,
            &mut outputs,
        );
    }
    outputs
}

/// Merges the counts of the values whose normalized text is accepted, in ascending order.
pub(crate) fn merge_columns<'a>(
    columns: &[ColumnCounts<'a>],
    accept: impl Fn(&str) -> bool + Copy,
) -> impl Iterator<Item = ValueCount<'a>> {
    let iterators = columns.iter().map(move |column| column.iterate_matches(accept));
    iterators.kmerge_by(|left, right| left.value < right.value)
}

/// Sums the counts of equal values of an ascending sequence, and returns the first `limit` in
/// `order`. The smallest spelling of a value represents it.
pub(crate) fn select_values<'a>(
    counts: impl Iterator<Item = ValueCount<'a>>,
    order: FacetOrder,
    limit: usize,
) -> Vec<ValueCount<'a>> {
    let mut values: Vec<ValueCount<'a>> = Vec::new();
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
                (ValueKey::Number(number), text) => {
                    text.is_empty() && number.to_string() == next.value.normalized
                }
            });
        if let Some(entry) = equal_entry {
            entry.count += next.count;
        } else if is_new_key && order == FacetOrder::Alpha && values.len() >= limit {
            break;
        } else {
            values.push(next);
        }
    }
    if order != FacetOrder::Alpha {
        values.sort_by_key(|entry| Reverse(entry.count));
    }
    values.truncate(limit);
    values
}

fn unite_bounds(bounds: impl Iterator<Item = (Number, Number)>) -> Option<(Number, Number)> {
    bounds.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
}

impl<'a> Facets<'a> {
    pub fn compute(
        index: &'a IndexView,
        paths: BTreeSet<&'a str>,
        candidates: &[SegmentCandidates],
        filter: Option<&Filter>,
    ) -> Self {
        let faceting = &index.settings().faceting;
        let compute_facet = |(path, columns): (&'a str, Vec<_>)| {
            let order = faceting.get_order(path);
            let values = select_values(
                merge_columns(&columns, |_| true),
                order,
                faceting.max_values_per_facet,
            );
            let bounds = unite_bounds(columns.iter().filter_map(ColumnCounts::get_numeric_bounds));
            (path, Facet { order, values, bounds })
        };
        Self(
            count_columns(index, paths, candidates, filter)
                .into_iter()
                .map(compute_facet)
                .collect(),
        )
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
            facet.values = select_values(facet.values.iter().copied(), facet.order, limit);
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
                        write_member(output, &number.to_string(), count)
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
