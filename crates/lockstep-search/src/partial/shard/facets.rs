//! Counts the matches, groups and facet values of a shard.

use std::borrow::Cow;
use std::rc::Rc;

use croaring::Portable;
use lockstep_index::FacetOrder;
use lockstep_index::columns::{ColumnValue, ValueCount};
use lockstep_types::ApiError;
use serde_bytes::ByteBuf;

use super::state::{ShardState, count_partitions};
use crate::distinct::list_groups;
use crate::executor::Executor;
use crate::facets::{FacetCounter, FacetRequest, ValueCounts};
use crate::index_matches::{FacetMember, IndexMatches, MatchCollector};
use crate::local_executor::execute_query;
use crate::partial::messages::{
    CountQuestion, FacetsQuestion, Hash, MatchUnion, PartialCount, PartialFacet, PartialFacets,
    encode_message, encode_with_capacity,
};
use crate::plan::QueryScope;

/// Covers a value and its count, without its texts.
const VALUE_BYTES: usize = 16;

/// Returns the matches of `union`, prepared for `facets`.
fn find_matches<'a>(
    state: &mut ShardState<'a>,
    union: &MatchUnion<'a>,
    facets: &[FacetRequest<'a>],
) -> Result<Rc<IndexMatches<'a>>, ApiError> {
    if let Some(matches) = state.find_matches(union) {
        return Ok(matches);
    }
    let is_shared = union.positions.len() > 1;
    let mut collector = MatchCollector::new(union.distinct, is_shared, union.depends_on_elements);
    let facets = if is_shared || union.distinct.is_some() { &[] } else { facets };
    let scope = QueryScope { facets: Some(facets), ..QueryScope::default() };
    for &position in &union.positions {
        let query = state.begin_query(position)?;
        let result = execute_query(&mut state.context, query, &scope, |plan| {
            plan.rank_documents(0..0, true)
        })?;
        collector.add_query(query, result.matches);
    }
    let matches = Rc::new(collector.finish());
    state.keep_matches(union.clone(), matches.clone());
    Ok(matches)
}

pub(super) fn count_matches<'a>(
    state: &mut ShardState<'a>,
    question: &CountQuestion<'a>,
) -> Result<Vec<u8>, ApiError> {
    let matches = find_matches(state, &question.matches, &[])?;
    let index = matches.queries[0].index;
    let Some(path) = matches.distinct.filter(|_| count_partitions(index) > 1) else {
        let exclusive_count = state.context.count_hits(&matches)?;
        return Ok(encode_message(&PartialCount { exclusive_count, groups: Vec::new() }));
    };
    let seen_values = question.hashes.iter().map(|hash| u128::from_le_bytes(*hash)).collect();
    let (exclusive_count, groups) = list_groups(
        (index, path, &matches.matches),
        (&seen_values, &question.sequences),
        question.max_count,
        state.context.work,
    )?;
    let group_bytes = groups.len() * size_of::<Hash>();
    state.add_transferred_bytes(index, group_bytes)?;
    let groups = groups.into_iter().map(u128::to_le_bytes).collect();
    Ok(encode_with_capacity(&PartialCount { exclusive_count, groups }, group_bytes + VALUE_BYTES))
}

fn create_counter<'a: 'm, 'm>(
    state: &ShardState<'a>,
    matches: &'m IndexMatches<'a>,
    union: &MatchUnion<'_>,
) -> FacetCounter<'a, 'm> {
    let member = FacetMember { matches, depends_on_elements: union.depends_on_elements };
    FacetCounter::new(member.list_sources(), matches.distinct, state.context.work)
}

fn estimate_value_bytes(value: ColumnValue<'_>) -> usize {
    VALUE_BYTES + value.normalized.len() + value.original.len()
}

pub(super) fn count_facets<'a>(
    state: &mut ShardState<'a>,
    question: &FacetsQuestion<'a>,
) -> Result<Vec<u8>, ApiError> {
    let matches = find_matches(state, &question.matches, &question.facets)?;
    let (index, counter) =
        (matches.queries[0].index, create_counter(state, &matches, &question.matches));
    let mut total_bytes = 0;
    let mut add_bytes = |bytes| {
        total_bytes += bytes;
        state.add_transferred_bytes(index, bytes)
    };
    if question.needs_groups {
        let mut facets = Vec::new();
        for &facet in &question.facets {
            let values = counter.count_groups(facet)?.into_iter().map(|(value, groups)| {
                let bytes = groups.serialize::<Portable>();
                add_bytes(estimate_value_bytes(value) + bytes.len())?;
                Ok((value, Cow::Owned(ByteBuf::from(bytes))))
            });
            facets.push(values.collect::<Result<_, ApiError>>()?);
        }
        let (hashes, first_lone_group) = counter.into_group_hashes();
        add_bytes(hashes.len() * size_of::<Hash>())?;
        let hashes = hashes.into_iter().map(u128::to_le_bytes).collect();
        let answer = PartialFacets::Groups { hashes, first_lone_group, facets };
        return Ok(encode_with_capacity(&answer, total_bytes));
    }
    let mut facets = Vec::new();
    for &facet in &question.facets {
        let (counts, accept) = (counter.count_values(facet)?, facet.create_filter(index));
        let accept = accept.as_ref().map(|it| it as &dyn Fn(ColumnValue) -> bool);
        let values = list_deciding_values(&counts, facet, accept)
            .map(|entry| add_bytes(estimate_value_bytes(entry.value)).map(|()| entry));
        facets.push(PartialFacet {
            values: values.collect::<Result<_, _>>()?,
            bounds: counts.get_numeric_bounds(),
            may_overlap: counts.may_overlap(),
        });
    }
    Ok(encode_with_capacity(&PartialFacets::Counts(facets), total_bytes))
}

/// In `alpha` order, no value after a shard's first accepted sort keys can be among the first of all
/// shards. In `count` order any value can.
fn list_deciding_values<'a: 'c, 'c>(
    counts: &'c ValueCounts<'a, '_>,
    facet: FacetRequest<'_>,
    accept: Option<&'c dyn Fn(ColumnValue) -> bool>,
) -> impl Iterator<Item = ValueCount<'a>> + 'c {
    let mut remaining_count =
        if facet.order == FacetOrder::Alpha { facet.limit } else { usize::MAX };
    let mut last_key = None;
    counts.iterate_values(accept).take_while(move |&ValueCount { value, .. }| {
        if last_key == Some(value.key) {
            return true;
        } else if remaining_count == 0 {
            return false;
        }
        if accept.is_none_or(|accept| accept(value)) && !value.key.may_join_number() {
            (last_key, remaining_count) = (Some(value.key), remaining_count - 1);
        }
        true
    })
}

pub(super) fn count_overlaps<'a>(
    state: &mut ShardState<'a>,
    question: &FacetsQuestion<'a>,
    values: &[[ColumnValue<'_>; 2]],
) -> Result<Vec<u8>, ApiError> {
    let matches = find_matches(state, &question.matches, &question.facets)?;
    let counter = create_counter(state, &matches, &question.matches);
    let mut overlaps = Vec::new();
    for &facet in &question.facets {
        let counts = counter.count_values(facet)?;
        for &values in values {
            state.context.work.check_cancellation()?;
            overlaps.push(counts.count_overlap(values));
        }
    }
    Ok(encode_message(&overlaps))
}
