//! Merges the hits and facets of several queries into one response.

mod facets;
mod merge;

use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;
use lockstep_index::filter::WorkScale;
use lockstep_index::{RankingRule, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};
use serde_json::json;

use self::facets::{FacetsByIndex, resolve_facets, write_facets};
use self::merge::{MergedHits, RankedQuery, merge_hits, rerank_queries};
use crate::IndexQuery;
use crate::distinct::ROUND_GROWTH;
use crate::executor::{Executor, SearchSummary};
use crate::index_matches::{MatchCollector, may_depend_on_elements};
use crate::json::write_member;
use crate::plan::QueryScope;
use crate::query_set::{BoundQuery, QuerySet};
use crate::request::Federation;
use crate::search::{finish_response, write_pagination};
use crate::validation::add_query_context;

/// `queries` were opened from `requests`.
pub(crate) fn write_federation<'a>(
    executor: &mut impl Executor<'a>,
    version: &'a Version,
    (queries, requests): (&'a QuerySet<'_>, &'a [IndexQuery]),
    federation: &'a Federation,
    output: &mut Vec<u8>,
) -> Result<SearchSummary, ApiError> {
    let start_time = executor.start_timer();
    let hit_range = federation.pagination.get_hit_range(usize::MAX);
    let query_counts = requests.iter().counts_by(|query| query.index_uid.as_str());
    let facets_by_index = resolve_facets(executor, version, queries, federation)?;
    // If one group can have hits in several queries, only merging all of them gives an exact total.
    let can_share_groups = |query: BoundQuery<'_>| {
        (federation.distinct.is_some() && requests.len() > 1)
            || (query.get_distinct_path(None).is_some() && query_counts[query.index_uid] > 1)
    };
    let has_mixed_distinct = check_mixed_distinct(queries, federation, &facets_by_index)?;
    let merges_all_hits = has_mixed_distinct
        || (federation.pagination.is_numbered() && queries.iterate_queries().any(can_share_groups));
    let pin_count = requests.iter().flat_map(|it| &it.request.rules).map(|it| it.pins.len()).sum();
    let merged_count =
        if merges_all_hits { usize::MAX } else { hit_range.end.saturating_add(pin_count) };
    let count_hits = |query: BoundQuery<'_>| {
        hit_range.end.saturating_add(pin_count).min(query.get_max_total_hits())
    };
    // The queries are charged at least this much, so a larger sum is refused before any has run.
    let get_units = |it: BoundQuery<'_>| WorkScale::new(it.index).get_ranking_units(count_hits(it));
    WorkContext::default().charge_units(queries.iterate_queries().map(get_units).sum())?;
    let (mut results, mut collectors) = (Vec::with_capacity(requests.len()), BTreeMap::new());
    for (position, IndexQuery { weight, .. }) in requests.iter().enumerate() {
        let add_context = |error| add_query_context(error, position);
        let query = queries.get_query(position).map_err(add_context)?;
        let facets = facets_by_index.iter().find(|(index_uid, _)| *index_uid == query.index_uid);
        let facets = facets.map(|(_, facets)| &facets[..]);
        let is_shared = query_counts[query.index_uid] > 1;
        let distinct = query.get_distinct_path(federation.distinct.as_deref());
        let mut hit_count = count_hits(query);
        if merges_all_hits {
            // Ranking is charged by the hits that it is asked for, so the matches are counted first.
            hit_count = count_matches(executor, query, None).map_err(add_context)?;
        }
        let scope = QueryScope {
            hit_range: 0..hit_count,
            needs_exact_total: federation.pagination.is_numbered(),
            facets: facets.or(is_shared.then_some(&[])),
            distinct,
        };
        let mut result = executor.run_query(query, &scope).map_err(add_context)?;
        let keeps_elements = facets.into_iter().flatten().any(may_depend_on_elements);
        (collectors.entry(query.index_uid))
            .or_insert_with(|| MatchCollector::new(distinct, is_shared, keeps_elements))
            .add_query(query, std::mem::take(&mut result.matches));
        let omits_duplicates = can_share_groups(query);
        // If the merge removes a hit with several values, the duplicates of each can become hits.
        if let Some(path) = distinct
            && omits_duplicates
            && !(is_shared || merges_all_hits)
            && result.total_hits < query.get_max_total_hits()
            && result.hits.iter().any(|hit| executor.list_values(query, path, hit).len() > 1)
        {
            result.total_hits = count_matches(executor, query, distinct).map_err(add_context)?;
        }
        let is_truncated = omits_duplicates
            && !merges_all_hits
            && hit_count < query.get_max_total_hits()
            && result.hits.len() >= hit_count;
        let weight = weight.unwrap_or(1.0);
        results.push(RankedQuery {
            query,
            weight,
            distinct,
            result,
            omits_duplicates,
            is_truncated,
        });
    }
    check_sort_compatibility(&results)?;

    let matches = BTreeMap::from_iter(collectors.into_iter().map(|(uid, it)| (uid, it.finish())));
    let mut merged = merge_hits((executor, version), &results, federation, merged_count)?;
    if has_mixed_distinct && merged.final_count.is_some() {
        let message = "Inside `.queries`: A hit has several values of its `distinct` attribute, which \
                       needs the same `distinct` in all queries of an index. Use `federation.distinct`.";
        return Err(ApiError::new(ErrorCode::InvalidMultiSearchDistinct, message));
    }
    let mut growth = 1_usize;
    while let Some(final_count) = merged.final_count.filter(|_| !executor.has_placeholders()) {
        let final_hits = merged.hits.iter().take(final_count).map(|it| it.page_hit);
        let final_hits = Vec::from_iter(final_hits.map(|it| (it.query.position, it.hit.clone())));
        growth = growth.saturating_mul(ROUND_GROWTH);
        rerank_queries(executor, &mut results, federation, &final_hits, (merged_count, growth))?;
        merged = merge_hits((executor, version), &results, federation, merged_count)?;
    }
    let MergedHits { mut hits, removed_groups, .. } = merged;
    if pin_count > 0 {
        let pins = hits.extract_if(.., |hit| hit.pin.is_some());
        let pins = pins.filter_map(|hit| Some((hit.pin?.0, hit))).collect();
        crate::rules::insert_pins(&mut hits, pins);
    }
    let has_all_hits =
        merges_all_hits || (hits.len() < merged_count && !executor.has_placeholders());
    let count_index_hits = |RankedQuery { query, result, .. }: &RankedQuery<'_>| {
        let count = match query_counts[query.index_uid] {
            1 => result.total_hits,
            _ => executor.count_hits(&matches[query.index_uid])?,
        };
        let is_capped = count == query.get_max_total_hits();
        let removed = removed_groups.get(query.index_uid).filter(|_| !is_capped);
        Ok(count.saturating_sub(removed.map_or(0, HashSet::len)))
    };
    let total_hits = match has_all_hits {
        true => hits.len(),
        false => (results.iter().unique_by(|it| it.query.index_uid).map(count_index_hits))
            .sum::<Result<usize, ApiError>>()?,
    };
    // With `offset` and `limit`, each query of an index can give `maxTotalHits` hits.
    let total_hits = total_hits.max(hits.len().min(hit_range.end));

    output.extend_from_slice(br#"{"hits":["#);
    let hits = &hits[hit_range.start.min(hits.len())..hit_range.end.min(hits.len())];
    let add_origin = |number: usize, output: &mut Vec<u8>| {
        let query = hits[number].page_hit.query;
        // Reopens the object.
        output.pop();
        let origin = json!({
            "indexUid": query.index_uid,
            "queriesPosition": query.position,
            "weightedRankingScore": hits[number].weighted_score,
        });
        write_member(output, "_federation", &origin);
        output.push(b'}');
    };
    executor.write_hits(&Vec::from_iter(hits.iter().map(|it| it.page_hit)), add_origin, output)?;
    output.push(b']');
    write_pagination(federation.pagination, total_hits, output);
    write_facets(executor, &facets_by_index, &matches, federation, output)?;
    let is_degraded =
        results.iter().any(|it| it.result.is_degraded || it.query.request.has_degraded_rules());
    finish_response(start_time, is_degraded, output);
    Ok(SearchSummary { total_hits, duration: start_time.elapsed() })
}

/// Returns the number of matches of `query`, or with `distinct` of their groups, up to `maxTotalHits`.
fn count_matches<'a>(
    executor: &mut impl Executor<'a>,
    query: BoundQuery<'a>,
    distinct: Option<&'a str>,
) -> Result<usize, ApiError> {
    Ok(executor.run_query(query, &QueryScope { distinct, ..QueryScope::default() })?.total_hits)
}

/// Whether the queries of some index differ in their distinct attribute. That index has no common
/// groups to count, so its facets are refused.
fn check_mixed_distinct(
    queries: &QuerySet<'_>,
    federation: &Federation,
    facets: &FacetsByIndex<'_>,
) -> Result<bool, ApiError> {
    let paths = (queries.iterate_queries())
        .map(|query| (query.index_uid, query.get_distinct_path(federation.distinct.as_deref())));
    let mixed_uids: HashSet<_> = paths.unique().map(|(uid, _)| uid).duplicates().collect();
    match facets.iter().find(|(uid, facets)| mixed_uids.contains(uid) && !facets.is_empty()) {
        Some((uid, _)) => Err(ApiError::new(
            ErrorCode::InvalidMultiSearchDistinct,
            format!(
                "Inside `.federation.facetsByIndex.{uid}`: Facets need the same `distinct` in all \
                 queries of the index."
            ),
        )),
        None => Ok(!mixed_uids.is_empty()),
    }
}

/// Rejects queries whose hits have no common order: at each step, all queries must rank by
/// relevance, or all must sort in one direction.
fn check_sort_compatibility(results: &[RankedQuery<'_>]) -> Result<(), ApiError> {
    let mut longest: (usize, Vec<&str>) = (0, Vec::new());
    for (position, RankedQuery { query, .. }) in results.iter().enumerate() {
        let describe_sort =
            |descending| if descending { "descending sort" } else { "ascending sort" };
        let mut steps = Vec::new();
        for rule in &query.index.settings().ranking_rules {
            match rule {
                RankingRule::Sort => steps.extend(
                    query.request.sort.iter().map(|criterion| describe_sort(criterion.descending)),
                ),
                RankingRule::Ascending(_) => steps.push(describe_sort(false)),
                RankingRule::Descending(_) => steps.push(describe_sort(true)),
                _ if query.request.query.trim().is_empty()
                    || steps.last() == Some(&"relevancy") => {}
                _ => steps.push("relevancy"),
            }
        }
        if let Some((expected, actual)) =
            longest.1.iter().zip(&steps).find(|(expected, actual)| expected != actual)
        {
            let message = format!(
                "The results of queries #{} and #{position} are incompatible: a {expected} rule \
                 cannot be compared with a {actual} rule.",
                longest.0
            );
            return Err(add_query_context(
                ApiError::new(ErrorCode::InvalidMultiSearchQueryRankingRules, message),
                position,
            ));
        }
        if steps.len() > longest.1.len() {
            longest = (position, steps);
        }
    }
    Ok(())
}
