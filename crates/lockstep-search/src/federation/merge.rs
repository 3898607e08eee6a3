//! Merges the ranked hits of a federation's queries, and removes duplicates.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;
use lockstep_index::Version;
use lockstep_index::columns::ColumnValue;
use lockstep_types::{ApiError, WorkError};

use crate::distinct::{RECORDED_VALUE_UNITS, charge_values};
use crate::executor::{Executor, PageHit, QueryHits};
use crate::plan::count_leading_criteria;
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, RuleScore};
use crate::request::Federation;
use crate::rules::rank_remaining_with_rules;
use crate::validation::add_query_context;

pub(super) struct RankedQuery<'a> {
    pub query: BoundQuery<'a>,
    pub weight: f64,
    pub distinct: Option<&'a str>,
    pub result: QueryHits<'a>,
    /// The query shares its groups, and `result` lacks the duplicates of its own hits.
    pub omits_duplicates: bool,
    /// The query shares its groups, and may have further hits after those of `result`.
    pub is_truncated: bool,
}

pub(super) struct MergedHits<'a, 'h> {
    pub hits: Vec<FederatedHit<'a, 'h>>,
    /// By index, the groups that were removed for a hit of another index.
    pub removed_groups: HashMap<&'a str, HashSet<ColumnValue<'a>>>,
    /// Present if only this many of `hits` are final, because a document that its query omitted may
    /// be the next. That takes a document with several values of the distinct attribute.
    pub final_count: Option<usize>,
}

pub(super) struct FederatedHit<'a, 'h> {
    pub page_hit: PageHit<'a, 'h>,
    weight: f64,
    pub weighted_score: f64,
    rule_scores: Vec<RuleScore<'a>>,
    /// The merge returns the pinned hits first.
    pub pin: Option<(usize, Precedence<'h>)>,
    /// For a query without a text, the number of `rule_scores` that precede the weight of search rules,
    /// and that weight.
    rule_weight: Option<(usize, f64)>,
}

/// Whether a rule lacks a precedence, its precedence and its uid. The smallest wins.
type Precedence<'h> = (bool, Option<u64>, &'h str);

/// Gives each incomplete query its part of `final_hits`, and then `growth` times `count` matches that
/// share no value with those. Each final hit has the position of its query.
pub(super) fn rerank_queries<'a>(
    executor: &mut impl Executor<'a>,
    results: &mut [RankedQuery<'a>],
    federation: &Federation,
    final_hits: &[(usize, RankedHit<'a>)],
    (count, growth): (usize, usize),
) -> Result<(), ApiError> {
    let get_scope =
        |query: BoundQuery<'a>| federation.distinct.is_none().then_some(query.index_uid);
    let (mut values, mut documents) =
        (HashMap::<_, Vec<_>>::new(), HashMap::<_, BTreeMap<_, _>>::new());
    for (position, hit) in final_hits {
        let RankedQuery { query, distinct: Some(path), .. } = results[*position] else { continue };
        values.entry(get_scope(query)).or_default().extend(executor.list_values(query, path, hit));
        documents.entry(query.index_uid).or_default().insert(hit.sequence, *position);
    }
    for ranked in results.iter_mut().filter(|it| it.omits_duplicates || it.is_truncated) {
        let RankedQuery { query, distinct: Some(path), .. } = *ranked else { continue };
        let values = values.entry(get_scope(query)).or_default();
        let documents = documents.entry(query.index_uid).or_default();
        let count = count.min(query.get_max_total_hits()).saturating_mul(growth);
        let sequences = Vec::from_iter(documents.keys().copied());
        let hits = match query.request.get_ordering_rules().zip(ranked.result.ranking.as_mut()) {
            None => executor.rank_remaining(query, (path, values), &sequences, count),
            Some((rules, ranking)) => {
                let query = (query, rules, ranking);
                rank_remaining_with_rules(executor, query, (path, values), &sequences, count)
            }
        };
        let hits = hits.map_err(|error| add_query_context(error, query.position))?;
        (ranked.omits_duplicates, ranked.is_truncated) = (false, hits.len() == count);
        ranked.result.hits.retain(|hit| documents.get(&hit.sequence) == Some(&query.position));
        ranked.result.hits.extend(hits);
    }
    Ok(())
}

/// Returns the first `count` hits, each document and each group once. Only with
/// `federation.distinct` does a group span indexes. A query gives at most `maxTotalHits` hits.
/// Numbered pages have at most `maxTotalHits` hits of each index, as their total has.
pub(super) fn merge_hits<'a, 'h>(
    (executor, version): (&impl Executor<'a>, &Version),
    results: &'h [RankedQuery<'a>],
    federation: &Federation,
    count: usize,
) -> Result<MergedHits<'a, 'h>, WorkError> {
    let has_weights = (results.iter().filter_map(|it| it.query.request.get_ordering_rules()))
        .any(|rules| !rules.scales.is_empty());
    let lists = results.iter().map(|&RankedQuery { query, weight, ref result, .. }| {
        let leading_count = (result.ranking.as_ref())
            .filter(|ranking| has_weights && ranking.get_query().term_count == 0)
            .map(|_| count_leading_criteria(query.index, query.request));
        result.hits.iter().map(move |hit| {
            let page_hit = PageHit { query, result, hit };
            let (score, rule_scores) = executor.get_scores(page_hit);
            let pin = result.ranking.as_ref().and_then(|it| it.get_pin(hit));
            let pin = pin.map(|(position, uid)| {
                let rule = version.get_search_rules().and_then(|set| set.rules.get(uid));
                let precedence = rule.and_then(|rule| rule.precedence);
                (position, (precedence.is_none(), precedence, uid))
            });
            FederatedHit {
                page_hit,
                weight,
                weighted_score: score * weight,
                rule_scores,
                pin,
                rule_weight: leading_count.map(|count| (count, score)),
            }
        })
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
        let PageHit { query, result, hit } = federated.page_hit;
        let ranked @ RankedQuery { distinct, .. } = &results[query.position];
        let hit_count = if federation.pagination.is_numbered() {
            hit_counts.entry(query.index_uid).or_insert(0)
        } else {
            &mut query_hit_counts[query.position]
        };
        if *hit_count >= query.get_max_total_hits() {
            continue;
        }
        follows_truncation =
            ranked.is_truncated && result.hits.last().is_some_and(|it| std::ptr::eq(it, hit));
        // A document that one query's group omits can still be a hit of a query with other groups.
        let document = (query.index_uid, hit.sequence);
        if kept_documents.contains(&document) || !seen_documents.insert((document, *distinct)) {
            continue;
        }
        if let Some(path) = *distinct {
            let scope = (!shares_groups).then_some((query.index_uid, path));
            let values = executor.list_values(query, path, hit).into_iter();
            let values = Vec::from_iter(values.map(|it| (scope, it.get_identity())));
            charge_values(executor.get_work(), values.len(), RECORDED_VALUE_UNITS)?;
            if let Some(&index_uid) = values.iter().find_map(|value| seen_values.get(value)) {
                if let [(_, value)] = values[..]
                    && index_uid != query.index_uid
                {
                    removed_groups.entry(query.index_uid).or_default().insert(value);
                }
                if ranked.omits_duplicates
                    && values.len() > 1
                    && !values.iter().all(|value| seen_values.contains_key(value))
                {
                    final_count.get_or_insert(hits.len());
                }
                continue;
            }
            seen_values.extend(values.into_iter().map(|value| (value, query.index_uid)));
        }
        kept_documents.insert(document);
        *hit_count += 1;
        hits.push(federated);
    }
    Ok(MergedHits { hits, removed_groups, final_count })
}

impl FederatedHit<'_, '_> {
    /// Returns `Less` if `self` comes first.
    fn compare_rank(&self, other: &Self) -> Ordering {
        if self.pin.or(other.pin).is_some() {
            let get_key = |it: &Self| {
                (it.pin.is_none(), it.pin.map(|(_, rule)| rule), it.page_hit.query.position)
            };
            return get_key(self).cmp(&get_key(other));
        } else if let Some(((count, weight), (other_count, other_weight))) =
            self.rule_weight.zip(other.rule_weight)
            && weight != other_weight
            && (self.rule_scores.iter().zip(&other.rule_scores).take(count.max(other_count)))
                .all(|(left, right)| left == right)
        {
            return other_weight.total_cmp(&weight);
        }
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
            .then(self.page_hit.query.position.cmp(&other.page_hit.query.position))
    }
}
