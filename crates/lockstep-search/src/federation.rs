//! Executes a multi-search, with one result per query or one merged list of hits.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Instant;

use itertools::Itertools;
use lockstep_index::columns::{ColumnValue, FieldView};
use lockstep_index::filter::WorkScale;
use lockstep_index::{IndexView, RankingRule, SegmentView, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext, WorkError};
use serde_json::json;

use crate::distinct::{RECORDED_VALUE_UNITS, ROUND_GROWTH, charge_values, rank_remaining};
use crate::facet_paths::resolve_facet_paths;
use crate::facets::FacetRequest;
use crate::federated_matches::{IndexMatches, MatchCollector, count_facets};
use crate::hits::HitWriter;
use crate::json::{write_key, write_member, write_separator};
use crate::plan::{QueryResult, QueryScope, RequestContext, plan_query};
use crate::ranking::{RankedHit, Ranking, RuleScore};
use crate::request::Federation;
use crate::search::{
    add_context, finish_response, get_distinct_path, run_query, write_pagination, write_search,
};
use crate::{IndexQuery, MultiSearchRequest, SearchSummary};

/// Appends the response of a multi-search to `output`. Returns one summary for each query.
pub fn execute_multi_search(
    version: &Version,
    request: &MultiSearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    let context = &mut RequestContext::new(work);
    if let Some(federation) = &request.federation {
        return execute_federation(context, version, &request.queries, federation, output);
    }
    let faceted = request.queries.iter().filter(|query| query.request.facets.is_some());
    context.rows = (!faceted.map(|query| &query.index_uid).all_unique()).then(Default::default);
    let mut summaries = Vec::with_capacity(request.queries.len());
    output.extend_from_slice(br#"{"results":["#);
    for (position, query) in request.queries.iter().enumerate() {
        write_separator(output);
        let summary = write_search(context, version, &query.index_uid, &query.request, output)
            .map_err(|error| add_query_context(error, position))?;
        summaries.push(summary);
        // Reopens the object.
        output.pop();
        write_member(output, "indexUid", &query.index_uid);
        if let Some(request_uid) = &request.request_uid {
            write_member(output, "requestUid", request_uid);
        }
        output.push(b'}');
    }
    output.extend_from_slice(b"]}");
    Ok(summaries)
}

fn add_query_context(error: ApiError, position: usize) -> ApiError {
    add_context(error, &format!("Inside `.queries[{position}]`"))
}

struct RankedQuery<'a> {
    query: &'a IndexQuery,
    index: &'a IndexView,
    distinct: Option<&'a str>,
    result: QueryResult<'a>,
    /// The query shares its groups, and `result` lacks the duplicates of its own hits.
    omits_duplicates: bool,
    /// The query shares its groups, and may have further hits after those of `result`.
    is_truncated: bool,
}

struct MergedHits<'a> {
    hits: Vec<FederatedHit<'a>>,
    /// By index, the groups that were removed for a hit of another index.
    removed_groups: HashMap<&'a str, HashSet<ColumnValue<'a>>>,
    /// Present if only this many of `hits` are final, because a document that its query omitted may
    /// be the next. That takes a document with several values of the distinct attribute.
    final_count: Option<usize>,
}

struct FederatedHit<'a> {
    query_position: usize,
    ranking: &'a Ranking<'a>,
    hit: &'a RankedHit<'a>,
    weight: f64,
    weighted_score: f64,
    rule_scores: Vec<RuleScore<'a>>,
}

fn execute_federation<'a>(
    context: &mut RequestContext<'a>,
    version: &'a Version,
    queries: &'a [IndexQuery],
    federation: &'a Federation,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    let start_time = Instant::now();
    let hit_range = federation.pagination.get_hit_range(usize::MAX);
    let query_counts = queries.iter().counts_by(|query| &query.index_uid);
    let facet_paths = resolve_paths_by_index(version, queries, federation, context.work)?;
    // If one group can have hits in several queries, only merging all of them gives an exact total.
    let can_share_groups = |query: &IndexQuery| {
        let index = version.get_index(&query.index_uid).ok();
        let distinct = index.and_then(|index| get_distinct_path(index, &query.request, None));
        (federation.distinct.is_some() && queries.len() > 1)
            || (distinct.is_some() && query_counts[&query.index_uid] > 1)
    };
    let has_mixed_distinct = check_mixed_distinct(version, queries, federation, &facet_paths)?;
    let merges_all_hits = has_mixed_distinct
        || (federation.pagination.is_numbered() && queries.iter().any(can_share_groups));
    let merged_count = if merges_all_hits { usize::MAX } else { hit_range.end };
    let count_hits =
        |index: &IndexView| hit_range.end.min(index.settings().pagination.max_total_hits);
    // The queries are charged at least this much, so a larger sum is refused before any has run.
    let indexes = queries.iter().filter_map(|query| version.get_index(&query.index_uid).ok());
    let units = indexes.map(|index| WorkScale::new(index).get_ranking_units(count_hits(index)));
    WorkContext::default().charge_units(units.sum())?;
    let (mut results, mut collectors) = (Vec::with_capacity(queries.len()), BTreeMap::new());
    for (position, query) in queries.iter().enumerate() {
        let add_context = |error| add_query_context(error, position);
        let index = version.get_index(&query.index_uid).map_err(add_context)?;
        let paths = facet_paths.iter().find(|(index_uid, _)| *index_uid == query.index_uid);
        let is_shared = query_counts[&query.index_uid] > 1;
        let distinct = get_distinct_path(index, &query.request, federation.distinct.as_deref());
        let mut hit_count = count_hits(index);
        if merges_all_hits {
            // Ranking is charged by the hits that it is asked for, so the matches are counted first.
            hit_count = count_matches(context, (index, query), None).map_err(add_context)?;
        }
        let scope = QueryScope {
            hit_range: 0..hit_count,
            needs_exact_total: federation.pagination.is_numbered(),
            facets: paths.map(|(_, paths)| &paths[..]).or(is_shared.then_some(&[])),
            distinct,
        };
        let mut result = run_query(context, (index, &query.index_uid), &query.request, &scope)
            .map_err(add_context)?;
        let facets = paths.map_or(&[][..], |(_, paths)| paths);
        (collectors.entry(query.index_uid.as_str()))
            .or_insert_with(|| MatchCollector::new(index, distinct, facets, is_shared))
            .add_query(query.request.filter.as_ref(), std::mem::take(&mut result.matches));
        let omits_duplicates = can_share_groups(query);
        // If the merge removes a hit with several values, the duplicates of each can become hits.
        let has_several_values = |path, hit: &RankedHit<'_>| {
            let field = FieldView::new(&index.segments()[hit.segment], path);
            field.iterate_values(hit.ordinal).nth(1).is_some()
        };
        if let Some((path, ranking)) = distinct.zip(result.ranking.as_ref())
            && omits_duplicates
            && !(is_shared || merges_all_hits)
            && result.total_hits < index.settings().pagination.max_total_hits
            && ranking.hits.iter().any(|hit| has_several_values(path, hit))
        {
            result.total_hits =
                count_matches(context, (index, query), distinct).map_err(add_context)?;
        }
        let is_truncated = omits_duplicates
            && !merges_all_hits
            && hit_count < index.settings().pagination.max_total_hits
            && result.ranking.as_ref().is_some_and(|it| it.hits.len() == hit_count);
        results.push(RankedQuery {
            query,
            index,
            distinct,
            result,
            omits_duplicates,
            is_truncated,
        });
    }
    check_sort_compatibility(&results)?;

    let matches = BTreeMap::from_iter(collectors.into_iter().map(|(uid, it)| (uid, it.finish())));
    let mut merged = merge_hits(&results, federation, merged_count, context.work)?;
    if has_mixed_distinct && merged.final_count.is_some() {
        let message = "Inside `.queries`: A hit has several values of its `distinct` attribute, which \
                       needs the same `distinct` in all queries of an index. Use `federation.distinct`.";
        return Err(ApiError::new(ErrorCode::InvalidMultiSearchDistinct, message));
    }
    let mut growth = 1_usize;
    while let Some(final_count) = merged.final_count {
        let final_hits = merged.hits.into_iter().take(final_count);
        let final_hits = Vec::from_iter(
            final_hits.map(|it| (it.query_position, it.hit.segment, it.hit.ordinal)),
        );
        growth = growth.saturating_mul(ROUND_GROWTH);
        rerank_queries(context, &mut results, federation, &final_hits, (merged_count, growth))?;
        merged = merge_hits(&results, federation, merged_count, context.work)?;
    }
    let MergedHits { hits, removed_groups, .. } = merged;
    let count_index_hits = |RankedQuery { query, index, result, .. }: &RankedQuery<'_>| {
        let count = match query_counts[&query.index_uid] {
            1 => result.total_hits,
            _ => matches[&*query.index_uid].count_hits(context.work)?,
        };
        let is_capped = count == index.settings().pagination.max_total_hits;
        let removed = removed_groups.get(&*query.index_uid).filter(|_| !is_capped);
        Ok(count.saturating_sub(removed.map_or(0, HashSet::len)))
    };
    let total_hits = match hits.len() < merged_count {
        true => hits.len(),
        false => (results.iter().unique_by(|it| &it.query.index_uid).map(count_index_hits))
            .sum::<Result<usize, WorkError>>()?,
    };
    // With `offset` and `limit`, each query of an index can give `maxTotalHits` hits.
    let total_hits = total_hits.max(hits.len().min(hit_range.end));

    output.extend_from_slice(br#"{"hits":["#);
    let page = hits.iter().take(hit_range.end).skip(hit_range.start);
    SegmentView::prefetch_documents(page.clone().take(SegmentView::PREFETCH_BATCH_LENGTH).map(
        |FederatedHit { query_position, hit, .. }| {
            (&results[*query_position].index.segments()[hit.segment], hit.ordinal)
        },
    ));
    let mut writers = BTreeMap::new();
    for hit in page {
        context.work.check_cancellation()?;
        let RankedQuery { query, index, .. } = &results[hit.query_position];
        let create_writer =
            || HitWriter::new(index, hit.ranking, &query.request.hit_options, context.work);
        writers
            .entry(hit.query_position)
            .or_insert_with(create_writer)
            .write_hit(hit.hit, output)?;
        // Reopens the object.
        output.pop();
        let origin = json!({
            "indexUid": query.index_uid,
            "queriesPosition": hit.query_position,
            "weightedRankingScore": hit.weighted_score,
        });
        write_member(output, "_federation", &origin);
        output.push(b'}');
    }
    output.push(b']');
    write_pagination(federation.pagination, total_hits, output);
    let faceted = facet_paths.iter().map(|(index_uid, _)| (*index_uid, &matches[index_uid]));
    write_facets(faceted.collect(), federation, context.work, output)?;
    finish_response(start_time, results.iter().any(|ranked| ranked.result.is_degraded), output);
    Ok(vec![SearchSummary { total_hits, duration: start_time.elapsed() }; queries.len()])
}

/// Returns the number of matches of `query`, or with `distinct` of their groups, up to `maxTotalHits`.
fn count_matches<'a>(
    context: &mut RequestContext<'a>,
    (index, query): (&'a IndexView, &'a IndexQuery),
    distinct: Option<&'a str>,
) -> Result<usize, ApiError> {
    let scope = QueryScope { hit_range: 0..0, needs_exact_total: false, facets: None, distinct };
    Ok(run_query(context, (index, &query.index_uid), &query.request, &scope)?.total_hits)
}

/// Whether the queries of some index differ in their distinct attribute. That index has no common
/// groups to count, so its facets are refused.
fn check_mixed_distinct(
    version: &Version,
    queries: &[IndexQuery],
    federation: &Federation,
    facet_paths: &[(&str, Vec<FacetRequest<'_>>)],
) -> Result<bool, ApiError> {
    let paths = queries.iter().filter_map(|query| {
        let index = version.get_index(&query.index_uid).ok()?;
        Some((
            &query.index_uid,
            get_distinct_path(index, &query.request, federation.distinct.as_deref()),
        ))
    });
    let mixed_uids: HashSet<_> = paths.unique().map(|(uid, _)| uid.as_str()).duplicates().collect();
    match facet_paths.iter().find(|(uid, facets)| mixed_uids.contains(uid) && !facets.is_empty()) {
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
    for (position, RankedQuery { query, index, .. }) in results.iter().enumerate() {
        let describe_sort =
            |descending| if descending { "descending sort" } else { "ascending sort" };
        let mut steps = Vec::new();
        for rule in &index.settings().ranking_rules {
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

/// Gives each incomplete query its part of `final_hits`, and then `growth` times `count` matches that
/// share no value with those. A final hit is a query position, a segment and an ordinal.
fn rerank_queries<'a>(
    context: &mut RequestContext<'a>,
    results: &mut [RankedQuery<'a>],
    federation: &Federation,
    final_hits: &[(usize, usize, u32)],
    (count, growth): (usize, usize),
) -> Result<(), ApiError> {
    let get_scope =
        |query: &'a IndexQuery| federation.distinct.is_none().then_some(&query.index_uid);
    let (mut values, mut documents) =
        (HashMap::<_, Vec<_>>::new(), HashMap::<_, HashMap<_, _>>::new());
    for &(position, segment, ordinal) in final_hits {
        let RankedQuery { query, index, distinct: Some(path), .. } = results[position] else {
            continue;
        };
        let field = FieldView::new(&index.segments()[segment], path);
        values.entry(get_scope(query)).or_default().extend(field.iterate_values(ordinal));
        documents.entry(&query.index_uid).or_default().insert((segment, ordinal), position);
    }
    for (position, ranked) in results.iter_mut().enumerate() {
        let RankedQuery { query, index, distinct, omits_duplicates, is_truncated, .. } = *ranked;
        let ranking = ranked.result.ranking.as_mut().filter(|_| omits_duplicates || is_truncated);
        let Some((path, ranking)) = distinct.zip(ranking) else { continue };
        let values = values.entry(get_scope(query)).or_default();
        let documents = documents.entry(&query.index_uid).or_default();
        let count = count.min(index.settings().pagination.max_total_hits).saturating_mul(growth);
        let scope =
            QueryScope { hit_range: 0..0, needs_exact_total: false, facets: None, distinct: None };
        let hits = plan_query(context, index, &query.request, &scope)
            .and_then(|plan| {
                rank_remaining(&plan, (path, values), documents.keys().copied(), count)
            })
            .map_err(|error| add_query_context(error, position))?;
        (ranked.omits_duplicates, ranked.is_truncated) = (false, hits.len() == count);
        ranking.hits.retain(|hit| documents.get(&(hit.segment, hit.ordinal)) == Some(&position));
        ranking.hits.extend(hits);
    }
    Ok(())
}

/// Returns the first `count` hits, each document and each group once. Only with
/// `federation.distinct` does a group span indexes. A query gives at most `maxTotalHits` hits.
/// Numbered pages have at most `maxTotalHits` hits of each index, as their total has.
fn merge_hits<'a>(
    results: &'a [RankedQuery<'_>],
    federation: &Federation,
    count: usize,
    work: &WorkContext,
) -> Result<MergedHits<'a>, WorkError> {
    let lists = results.iter().enumerate().filter_map(|(query_position, ranked)| {
        let (weight, ranking) =
            (ranked.query.weight.unwrap_or(1.0), ranked.result.ranking.as_ref()?);
        Some(ranking.hits.iter().map(move |hit| FederatedHit {
            query_position,
            ranking,
            hit,
            weight,
            weighted_score: ranking.get_score(hit) * weight,
            rule_scores: ranking.get_rule_scores(hit),
        }))
    });
    let (mut seen_documents, mut seen_values, mut removed_groups) =
        (HashSet::new(), HashMap::new(), HashMap::<_, HashSet<_>>::new());
    let (shares_groups, mut hit_counts) = (federation.distinct.is_some(), HashMap::new());
    let (mut kept_documents, mut query_hit_counts) = (HashSet::new(), vec![0; results.len()]);
    let (mut hits, mut final_count) = (Vec::new(), None);
    let mut merged = lists.kmerge_by(|left, right| left.compare_rank(right).is_lt());
    let mut follows_truncation = false;
    while hits.len() < count {
        if follows_truncation {
            final_count.get_or_insert(hits.len());
        }
        let Some(federated) = merged.next() else { break };
        let ranked @ RankedQuery { query, index, distinct, .. } =
            &results[federated.query_position];
        let RankedHit { segment, ordinal, .. } = *federated.hit;
        let hit_count = if federation.pagination.is_numbered() {
            hit_counts.entry(&query.index_uid).or_insert(0)
        } else {
            &mut query_hit_counts[federated.query_position]
        };
        if *hit_count >= index.settings().pagination.max_total_hits {
            continue;
        }
        follows_truncation = ranked.is_truncated
            && federated.ranking.hits.last().is_some_and(|it| std::ptr::eq(it, federated.hit));
        // A document that one query's group omits can still be a hit of a query with other groups.
        let document = (&query.index_uid, segment, ordinal);
        if kept_documents.contains(&document) || !seen_documents.insert((document, *distinct)) {
            continue;
        }
        if let Some(path) = *distinct {
            let field = FieldView::new(&index.segments()[segment], path);
            let scope = (!shares_groups).then_some((&query.index_uid, path));
            let values =
                Vec::from_iter(field.iterate_values(ordinal).map(|it| (scope, it.get_identity())));
            charge_values(work, values.len(), RECORDED_VALUE_UNITS)?;
            if let Some(&index_uid) = values.iter().find_map(|value| seen_values.get(value)) {
                if let [(_, value)] = values[..]
                    && index_uid != &query.index_uid
                {
                    removed_groups.entry(&*query.index_uid).or_default().insert(value);
                }
                if ranked.omits_duplicates
                    && values.len() > 1
                    && !values.iter().all(|value| seen_values.contains_key(value))
                {
                    final_count.get_or_insert(hits.len());
                }
                continue;
            }
            seen_values.extend(values.into_iter().map(|value| (value, &query.index_uid)));
        }
        kept_documents.insert(document);
        *hit_count += 1;
        hits.push(federated);
    }
    Ok(MergedHits { hits, removed_groups, final_count })
}

impl FederatedHit<'_> {
    /// Returns `Less` if `self` comes first.
    fn compare_rank(&self, other: &Self) -> Ordering {
        let compare_totals = || other.weighted_score.total_cmp(&self.weighted_score);
        let mut orderings =
            self.rule_scores.iter().zip(&other.rule_scores).map(|scores| match scores {
                (RuleScore::Relevance(left), RuleScore::Relevance(right)) => {
                    let difference = right * other.weight - left * self.weight;
                    if difference.abs() <= f64::EPSILON {
                        Ordering::Equal
                    } else {
                        difference.total_cmp(&0.0)
                    }
                }
                (RuleScore::Sort(left), RuleScore::Sort(right)) => left.cmp(right),
                _ => compare_totals(),
            });
        (orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal))
            .then(other.rule_scores.len().cmp(&self.rule_scores.len()))
            .then_with(compare_totals)
            .then(self.query_position.cmp(&other.query_position))
    }
}

/// Returns the uid and the facet paths of each index of `facetsByIndex` that a query searches.
fn resolve_paths_by_index<'a>(
    version: &'a Version,
    queries: &[IndexQuery],
    federation: &'a Federation,
    work: &WorkContext,
) -> Result<Vec<(&'a str, Vec<FacetRequest<'a>>)>, ApiError> {
    let mut paths_by_index = Vec::new();
    for (index_uid, patterns) in &federation.facets_by_index {
        let add_context =
            |error| add_context(error, &format!("Inside `.federation.facetsByIndex.{index_uid}`"));
        let index = version.get_index(index_uid).map_err(add_context)?;
        let query = queries.iter().find(|query| query.index_uid == *index_uid);
        let restrictions = query.map(|it| it.request.restrictions.clone()).unwrap_or_default();
        let paths =
            resolve_facet_paths(index, patterns, &restrictions, work).map_err(add_context)?;
        let facets = paths
            .into_iter()
            .map(|it| FacetRequest::new(index, it, None, federation.merged_facet_limit));
        paths_by_index.extend(query.map(|_| (index_uid.as_str(), facets.collect())));
    }
    Ok(paths_by_index)
}

fn write_facets(
    indexes: Vec<(&str, &IndexMatches<'_, '_>)>,
    federation: &Federation,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    if indexes.is_empty() {
        return Ok(());
    }
    if federation.merged_facet_limit.is_some() {
        let matches = Vec::from_iter(indexes.into_iter().map(|(_, matches)| matches));
        let facets = count_facets(&matches, federation.distinct.is_some(), work)?;
        facets.write_members("facetDistribution", "facetStats", output);
        return Ok(());
    }
    write_key(output, "facetsByIndex");
    output.push(b'{');
    for (index_uid, matches) in indexes {
        write_key(output, index_uid);
        output.push(b'{');
        count_facets(&[matches], false, work)?.write_members("distribution", "stats", output);
        output.push(b'}');
    }
    output.push(b'}');
    Ok(())
}
