//! Ranks and renders the hits of a shard.

use std::rc::Rc;

use croaring::Bitmap;
use foldhash::HashSet;
use lockstep_index::columns::ColumnValue;
use lockstep_types::ApiError;

use super::state::{ShardState, count_partitions};
use crate::distinct::{may_have_several_values, rank_distinct, rank_remaining};
use crate::executor::{Executor, PageHit, QueryHits};
use crate::index_matches::IndexMatches;
use crate::json::RenderedItems;
use crate::local_executor::execute_query;
use crate::paging::find_sequence;
use crate::partial::messages::{
    HitDetails, HitSelection, HitsQuestion, MatchUnion, PartialGroup, PartialHits,
    create_protocol_error, encode_with_capacity,
};
use crate::partial::window::Margin;
use crate::plan::{QueryResult, QueryScope, RequestContext};
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, Ranking};

/// Covers the key of a hit without sort rules.
const HIT_KEY_BYTES: usize = 24;

pub(super) fn find_hits<'a>(
    state: &mut ShardState<'a>,
    question: &'a HitsQuestion<'a>,
) -> Result<Vec<u8>, ApiError> {
    let &HitsQuestion { position, count, needs_exact_total, distinct, .. } = question;
    let (query, facets) = (state.begin_query(position)?, question.facets.as_deref());
    let scope = QueryScope { hit_range: 0..count, needs_exact_total, facets, distinct };
    let mut has_several_values = false;
    let mut result = execute_query(&mut state.context, query, &scope, |plan| {
        plan.max_total_hits = question.max_total_hits;
        match (&question.selection, distinct) {
            (HitSelection::Distinct, Some(path)) => rank_distinct(plan, path, &scope),
            (HitSelection::Remaining { values, sequences }, Some(path)) => {
                Ok(convert_ranking(rank_remaining(plan, (path, values), sequences, count)?))
            }
            (_, path) => {
                if let Some(path) = path {
                    has_several_values = may_have_several_values(plan, path, needs_exact_total)?;
                }
                plan.rank_documents(0..count, facets.is_some())
            }
        }
    })?;
    if facets.is_some() {
        let union = MatchUnion { positions: vec![position], distinct, depends_on_elements: false };
        let matches = std::mem::take(&mut result.matches);
        state.keep_matches(union, Rc::new(IndexMatches::from_query(query, distinct, matches)));
    }

    let describe_hit = |hit| HitDetails {
        values: distinct
            .map(|path| state.context.list_values(query, path, hit))
            .unwrap_or_default(),
        scores: (question.needs_scores)
            .then(|| state.context.get_scores(PageHit { query, result: &result, hit })),
        json: None,
    };
    let mut details = Vec::from_iter(result.hits.iter().map(describe_hit));
    let mut seen_values = HashSet::default();
    let is_first = |number: &usize| {
        details[*number].values.first().is_none_or(|value| seen_values.insert(value.get_identity()))
    };
    let numbers = (0..details.len()).filter(is_first);
    let numbers = Vec::from_iter(numbers.take(question.rendered.end).skip(question.rendered.start));
    let mut rendered = RenderedItems::new(numbers.len());
    // The coordinator asks for a hit that is missing, and gets its error, only if it is on the page.
    let hits = numbers.iter().map(|&number| &result.hits[number]);
    let _ = write_hits(&mut state.rendering_context, (query, &result), hits, &mut rendered);
    let mut json_bytes = 0;
    for (&number, json) in numbers.iter().zip(rendered.iterate_items()) {
        details[number].json = Some(json);
        json_bytes += json.len();
    }

    let capacity = json_bytes + (details.len() + 1) * HIT_KEY_BYTES;
    let answer = PartialHits {
        hits: std::mem::take(&mut result.hits).into_iter().zip(details).collect(),
        total_hits: result.total_hits,
        is_degraded: result.is_degraded,
        may_have_several_values: has_several_values,
    };
    let bytes = encode_with_capacity(&answer, capacity);
    state.add_transferred_bytes(query.index, bytes.len() - json_bytes)?;
    Ok(bytes)
}

/// Returns a result without hits, which can render any.
fn plan_rendering<'a>(
    state: &mut ShardState<'a>,
    query: BoundQuery<'a>,
) -> Result<QueryHits<'a>, ApiError> {
    execute_query(&mut state.context, query, &QueryScope::default(), |plan| {
        Ok(convert_ranking(plan.rank_among(&vec![Bitmap::new(); plan.index.segments().len()], 0)?))
    })
}

pub(super) fn find_groups<'a>(
    state: &mut ShardState<'a>,
    position: usize,
    (path, values): (&'a str, &[Vec<ColumnValue<'a>>]),
    count: usize,
) -> Result<Vec<u8>, ApiError> {
    let query = state.begin_query(position)?;
    let result = plan_rendering(state, query)?;
    let groups = state.context.rank_groups(query, (path, values), count)?;
    let hits = groups.iter().flat_map(|group| &group.hits);
    let (hit_count, margin) = (hits.clone().count(), Margin::new(count_partitions(query.index)));
    let mut rendered = RenderedItems::new(hit_count);
    if margin.is_worth_rendering(&(0..hit_count), &(0..groups.len() * count)) {
        let _ = write_hits(&mut state.rendering_context, (query, &result), hits, &mut rendered);
    }
    let mut items = rendered.iterate_items();
    let answer = Vec::from_iter(groups.into_iter().map(|group| PartialGroup {
        total_hits: group.total_hits,
        hits: group.hits.into_iter().map(|hit| (hit, items.next())).collect(),
    }));
    let bytes = encode_with_capacity(&answer, rendered.json.len() + hit_count * HIT_KEY_BYTES);
    let json_bytes: usize = rendered.iterate_items().map(|json| json.len()).sum();
    state.add_transferred_bytes(query.index, bytes.len() - json_bytes)?;
    Ok(bytes)
}

pub(super) fn render_hits<'a>(
    state: &mut ShardState<'a>,
    position: usize,
    hits: &[RankedHit<'a>],
) -> Result<Vec<u8>, ApiError> {
    let query = state.begin_query(position)?;
    let result = plan_rendering(state, query)?;
    // Another member, with other segments, may have ranked them.
    let mut hits = hits.to_vec();
    for hit in &mut hits {
        (hit.segment, hit.ordinal) = find_sequence(query.index, hit.sequence)
            .ok_or_else(|| create_protocol_error("a hit is from another version"))?;
    }
    let mut rendered = RenderedItems::new(hits.len());
    write_hits(&mut state.context, (query, &result), hits.iter(), &mut rendered)?;
    state.add_rendered_bytes(rendered.json.len())?;
    let capacity = rendered.json.len() + hits.len() * HIT_KEY_BYTES;
    Ok(encode_with_capacity(&Vec::from_iter(rendered.iterate_items()), capacity))
}

fn convert_ranking(ranking: Ranking<'_>) -> QueryResult<'_> {
    let is_degraded = ranking.degraded;
    QueryResult { ranking: Some(ranking), total_hits: 0, is_degraded, matches: Vec::new() }
}

fn write_hits<'a: 'h, 'h>(
    context: &mut RequestContext<'a>,
    (query, result): (BoundQuery<'a>, &'h QueryHits<'a>),
    hits: impl Iterator<Item = &'h RankedHit<'a>>,
    RenderedItems { json, ends }: &mut RenderedItems,
) -> Result<(), ApiError> {
    let page = Vec::from_iter(hits.map(|hit| PageHit { query, result, hit }));
    context.write_hits(&page, |_, json| ends.push(json.len()), json)
}
