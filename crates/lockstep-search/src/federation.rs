//! Executes a multi-search, with one result per query or one merged list of hits.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};
use std::time::Instant;

use itertools::Itertools;
use lockstep_index::columns::{ColumnValue, FieldView};
use lockstep_index::{IndexView, RankingRule, SegmentView, Version};
use lockstep_types::{ApiError, ErrorCode, WorkContext};
use serde_json::json;

use crate::facets::{Facets, resolve_facet_paths};
use crate::hits::HitWriter;
use crate::json::{write_key, write_member, write_separator};
use crate::ranking::{RankedHit, Ranking, RuleScore, SegmentCandidates};
use crate::request::Federation;
use crate::search::{RankingScope, add_context, finish_response, rank_request, write_pagination};
use crate::{IndexQuery, MultiSearchRequest, SearchSummary, execute_search};

/// Appends the response of a multi-search to `output`. Returns one summary for each query.
pub fn execute_multi_search(
    version: &Version,
    request: &MultiSearchRequest,
    work: &WorkContext,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    if let Some(federation) = &request.federation {
        return execute_federation(version, &request.queries, federation, output);
    }
    let mut summaries = Vec::with_capacity(request.queries.len());
    output.extend_from_slice(br#"{"results":["#);
    for (position, query) in request.queries.iter().enumerate() {
        write_separator(output);
        let summary = execute_search(version, &query.index_uid, &query.request, work, output)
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
    ranking: Ranking<'a>,
}

struct FederatedHit<'a> {
    query_position: usize,
    hit: &'a RankedHit<'a>,
    weight: f64,
    weighted_score: f64,
    rule_scores: Vec<RuleScore<'a>>,
}

fn execute_federation(
    version: &Version,
    queries: &[IndexQuery],
    federation: &Federation,
    output: &mut Vec<u8>,
) -> Result<Vec<SearchSummary>, ApiError> {
    let start_time = Instant::now();
    let hit_range = federation.pagination.get_hit_range(usize::MAX);
    let query_counts = queries.iter().counts_by(|query| &query.index_uid);
    let mut results = Vec::with_capacity(queries.len());
    for (position, query) in queries.iter().enumerate() {
        let add_context = |error| add_query_context(error, position);
        let index = version.get_index(&query.index_uid).map_err(add_context)?;
        let scope = RankingScope {
            hit_range: 0..hit_range.end.min(index.settings().pagination.max_total_hits),
            exhaustive_total: federation.pagination.is_numbered(),
            needs_candidates: query_counts[&query.index_uid] > 1
                || federation
                    .facets_by_index
                    .iter()
                    .any(|(index_uid, _)| *index_uid == query.index_uid),
            distinct: federation.distinct.as_deref().or(query.request.distinct.as_deref()),
        };
        let ranking =
            rank_request(index, &query.index_uid, &query.request, scope).map_err(add_context)?;
        results.push(RankedQuery { query, index, ranking });
    }
    check_sort_compatibility(&results)?;

    let mut groups: BTreeMap<&str, Vec<&RankedQuery<'_>>> = BTreeMap::new();
    for result in &results {
        groups.entry(&result.query.index_uid).or_default().push(result);
    }
    let facets = compute_facets(version, &groups, federation)?;
    let (hits, removed_count) = merge_hits(&results, federation.distinct.as_deref(), hit_range.end);
    let total_hits: usize = groups.values().map(|group| count_matches(group)).sum();

    output.extend_from_slice(br#"{"hits":["#);
    let page = hits.iter().skip(hit_range.start);
    SegmentView::prefetch_documents(page.clone().take(SegmentView::PREFETCH_BATCH_LENGTH).map(
        |FederatedHit { query_position, hit, .. }| {
            (&results[*query_position].index.segments()[hit.segment], hit.ordinal)
        },
    ));
    let mut writers = BTreeMap::new();
    for hit in page {
        let RankedQuery { query, index, ranking } = &results[hit.query_position];
        let create_writer = || HitWriter::new(index, ranking, &query.request.hit_options);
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
    write_pagination(federation.pagination, total_hits.saturating_sub(removed_count), output);
    write_facets(facets, federation.merged_facet_limit, output)?;
    finish_response(start_time, results.iter().any(|result| result.ranking.degraded), output);
    Ok(vec![SearchSummary { total_hits, duration: start_time.elapsed() }; queries.len()])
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

/// Returns the first `count` hits, each document once, and how many documents `distinct` removed.
fn merge_hits<'a>(
    results: &'a [RankedQuery<'a>],
    distinct: Option<&str>,
    count: usize,
) -> (Vec<FederatedHit<'a>>, usize) {
    let lists =
        results.iter().enumerate().map(|(query_position, RankedQuery { query, ranking, .. })| {
            let weight = query.weight.unwrap_or(1.0);
            ranking.hits.iter().map(move |hit| FederatedHit {
                query_position,
                hit,
                weight,
                weighted_score: ranking.get_score(hit) * weight,
                rule_scores: ranking.get_rule_scores(hit),
            })
        });
    let (mut seen_documents, mut seen_values, mut removed_count) =
        (HashSet::new(), HashSet::new(), 0);
    let is_first_occurrence = |federated: &FederatedHit<'a>| {
        let RankedQuery { query, index, .. } = &results[federated.query_position];
        let RankedHit { segment, ordinal, .. } = *federated.hit;
        if !seen_documents.insert((&query.index_uid, segment, ordinal)) {
            return false;
        }
        let Some(path) = distinct else { return true };
        let values = FieldView::new(&index.segments()[segment], path).iterate_values(ordinal);
        let values: Vec<_> = values.map(ColumnValue::get_identity).collect();
        if values.iter().any(|value| seen_values.contains(value)) {
            removed_count += 1;
            return false;
        }
        seen_values.extend(values);
        true
    };
    let merged = lists.kmerge_by(|left, right| left.compare_rank(right).is_lt());
    (merged.filter(is_first_occurrence).take(count).collect(), removed_count)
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

/// Returns the documents of each segment that any query of `group`, which share an index, matches.
fn unite_candidates(group: &[&RankedQuery<'_>]) -> Vec<SegmentCandidates> {
    let mut union = vec![SegmentCandidates::default(); group[0].index.segments().len()];
    for result in group {
        for (target, candidates) in union.iter_mut().zip(result.ranking.candidates.iter().flatten())
        {
            target.documents.or_inplace(&candidates.clone().into_documents());
        }
    }
    union
}

fn count_matches(group: &[&RankedQuery<'_>]) -> usize {
    if let [result] = group {
        return result.ranking.total_hits;
    }
    let count: u64 =
        unite_candidates(group).iter().map(|segment| segment.documents.cardinality()).sum();
    group[0].index.settings().pagination.max_total_hits.min(count as usize)
}

fn compute_facets<'a>(
    version: &'a Version,
    groups: &BTreeMap<&str, Vec<&RankedQuery<'a>>>,
    federation: &'a Federation,
) -> Result<Vec<(&'a str, Facets<'a>)>, ApiError> {
    let mut facets = Vec::new();
    for (index_uid, patterns) in &federation.facets_by_index {
        let add_context =
            |error| add_context(error, &format!("Inside `.federation.facetsByIndex.{index_uid}`"));
        let index = version.get_index(index_uid).map_err(add_context)?;
        let paths = resolve_facet_paths(index, patterns).map_err(add_context)?;
        let Some(group) = groups.get(index_uid.as_str()) else { continue };
        let index_facets = match group[..] {
            // A union would lose the frequent terms, whose counts are precomputed.
            [
                RankedQuery {
                    query, ranking: Ranking { candidates: Some(candidates), .. }, ..
                },
            ] => Facets::compute(index, paths, candidates, query.request.filter.as_ref()),
            _ => Facets::compute(index, paths, &unite_candidates(group), None),
        };
        facets.push((index_uid.as_str(), index_facets));
    }
    Ok(facets)
}

fn write_facets(
    facets: Vec<(&str, Facets<'_>)>,
    merged_limit: Option<usize>,
    output: &mut Vec<u8>,
) -> Result<(), ApiError> {
    if facets.is_empty() {
        return Ok(());
    }
    if let Some(limit) = merged_limit {
        let merged = Facets::merge(facets.into_iter().map(|(_, facets)| facets), limit)?;
        merged.write_members("facetDistribution", "facetStats", output);
        return Ok(());
    }
    write_key(output, "facetsByIndex");
    output.push(b'{');
    for (index_uid, facets) in facets {
        write_key(output, index_uid);
        output.push(b'{');
        facets.write_members("distribution", "stats", output);
        output.push(b'}');
    }
    output.push(b'}');
    Ok(())
}
