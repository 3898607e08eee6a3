//! Ranks a query with pins or weights.
//!
//! A document that follows the first hits of a plain query can pass one of them only with a higher
//! weight. So the query is repeated on the documents that outweigh the lightest of those hits, until
//! there are none. One boost costs two queries, and a demotion usually one.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};

use itertools::Itertools;
use lockstep_index::columns::{MatchSet, SortKey};
use lockstep_index::filter::Filter;
use lockstep_types::ApiError;

use crate::SearchRequest;
use crate::executor::{Executor, QueryHits};
use crate::index_matches::IndexMatches;
use crate::plan::QueryScope;
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, Ranking, RuleEffect, RuleScore};
use crate::request::{Pin, QueryRules, Scale};

/// Inserts each pin at its position, or directly after the previous pin or the last hit. Pins of one
/// position keep their order.
pub(crate) fn insert_pins<T>(hits: &mut Vec<T>, mut pins: Vec<(usize, T)>) {
    pins.sort_by_key(|(position, _)| *position);
    let mut next_position = 0;
    for (position, hit) in pins {
        let position = position.max(next_position).min(hits.len());
        hits.insert(position, hit);
        next_position = position + 1;
    }
}

/// A set of documents.
enum Selection {
    None,
    All,
    Matches(Filter),
}

/// Selects the documents for which `weight` times their weights in `scales` exceeds `threshold`.
fn select_heavier(scales: &[Scale], weight: f64, threshold: f64) -> Selection {
    use Selection::*;
    let [scale, others @ ..] = scales else { return if weight > threshold { All } else { None } };
    let [inside, outside] =
        [weight * scale.weight, weight].map(|weight| select_heavier(others, weight, threshold));
    // The heavier side includes the other.
    let (condition, heavier, lighter) = match scale.weight >= 1.0 {
        true => (scale.filter.clone(), inside, outside),
        false => (scale.filter.clone().negate(), outside, inside),
    };
    let added = match (heavier, &lighter) {
        (None, _) | (_, All) => return lighter,
        (All, _) => condition,
        (Matches(filter), _) => condition.intersect_with(filter),
    };
    Matches(if let Matches(lighter) = lighter {
        Filter::unite_all([added, lighter])
    } else {
        added
    })
}

/// A hit, and the bit of each scale that selects it.
struct Candidate<'a> {
    hit: RankedHit<'a>,
    scale_bits: u32,
    weight: f64,
}

struct RuleRanker<'a, 'e, E> {
    executor: &'e mut E,
    query: BoundQuery<'a>,
    distinct: Option<&'a str>,
}

impl<'a, E: Executor<'a>> RuleRanker<'a, '_, E> {
    /// Returns the query without its rules, after `change`.
    fn derive_query(&self, change: impl FnOnce(&mut SearchRequest)) -> BoundQuery<'a> {
        let mut request = self.query.request.clone();
        request.rules = None;
        change(&mut request);
        BoundQuery { request: self.query.request.derived.allocate(request), ..self.query }
    }

    /// Returns the first `count` hits that match `filter` too. Without `needs_text`, those need not
    /// match the text.
    fn rank_subset(
        &mut self,
        filter: Filter,
        (count, distinct): (usize, Option<&'a str>),
        needs_text: bool,
    ) -> Result<Vec<RankedHit<'a>>, ApiError> {
        let query = self.derive_query(|request| {
            request.filter =
                request.filter.take().into_iter().chain([filter]).reduce(Filter::intersect_with);
            request.max_counted_hits = Some(count);
            if !needs_text {
                (request.query, request.score_threshold) = (String::new(), None);
            }
        });
        let scope = QueryScope { hit_range: 0..count, distinct, ..QueryScope::default() };
        Ok(self.executor.run_query(query, &scope)?.hits)
    }

    /// Returns the `pins` whose documents pass the filter.
    fn find_pinned_hits(
        &mut self,
        pins: &'a [Pin],
    ) -> Result<Vec<(&'a Pin, RankedHit<'a>)>, ApiError> {
        let index = self.query.index;
        let found = Vec::from_iter(pins.iter().filter_map(|pin| {
            let address = index.find_document(&pin.id)?;
            Some((pin, index.segments()[address.segment_index].get_sequence(address.ordinal)))
        }));
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let filter = Filter::from_sequences(found.iter().map(|(_, sequence)| *sequence));
        let hits = self.rank_subset(filter, (found.len(), None), false)?;
        let find_hit = |sequence| hits.iter().find(|hit| hit.sequence == sequence).cloned();
        Ok(found
            .into_iter()
            .filter_map(|(pin, sequence)| Some((pin, find_hit(sequence)?)))
            .collect())
    }

    /// Returns those of `hits` that the text does not match.
    fn list_unmatched(
        &mut self,
        mut hits: Vec<RankedHit<'a>>,
    ) -> Result<Vec<RankedHit<'a>>, ApiError> {
        if hits.is_empty() || self.query.request.query.is_empty() {
            return Ok(Vec::new());
        }
        let filter = Filter::from_sequences(hits.iter().map(|hit| hit.sequence));
        let matched = self.rank_subset(filter, (hits.len(), None), true)?;
        hits.retain(|hit| matched.iter().all(|other| other.sequence != hit.sequence));
        Ok(hits)
    }

    /// Replaces the filter of each scale with `maxHits` by its best matches.
    fn limit_scales(&mut self, scales: &[Scale]) -> Result<Vec<Scale>, ApiError> {
        let limit_scale = |scale: &Scale| {
            let Some(count) = scale.max_hits else { return Ok(scale.clone()) };
            let hits = self.rank_subset(scale.filter.clone(), (count, self.distinct), true)?;
            let filter = Filter::from_sequences(hits.iter().map(|hit| hit.sequence));
            Ok(Scale { filter, ..scale.clone() })
        };
        scales.iter().map(limit_scale).collect()
    }

    fn weigh_hits(&self, mut hits: Vec<RankedHit<'a>>, scales: &[Scale]) -> Vec<Candidate<'a>> {
        hits.sort_unstable_by_key(|hit| (hit.segment, hit.ordinal));
        let create_candidate = |hit| Candidate { hit, scale_bits: 0, weight: 1.0 };
        let mut candidates = Vec::from_iter(hits.into_iter().map(create_candidate));
        for group in candidates.chunk_by_mut(|left, right| left.hit.segment == right.hit.segment) {
            let segment = &self.query.index.segments()[group[0].hit.segment];
            for (bit, scale) in scales.iter().enumerate() {
                let mut ordinals = Vec::from_iter(group.iter().map(|it| it.hit.ordinal));
                scale.filter.bind_segment(segment).retain_matches(&mut ordinals);
                for it in
                    group.iter_mut().filter(|it| ordinals.binary_search(&it.hit.ordinal).is_ok())
                {
                    (it.scale_bits, it.weight) =
                        (it.scale_bits | 1 << bit, it.weight * scale.weight);
                }
            }
        }
        candidates
    }

    /// Extends `hits`, the first `count` of the plain query, by every document that can pass them.
    fn collect_candidates(
        &mut self,
        (mut hits, count): (Vec<RankedHit<'a>>, usize),
        scales: &[Scale],
    ) -> Result<Vec<Candidate<'a>>, ApiError> {
        let mut candidates = BTreeMap::new();
        loop {
            let is_complete = hits.len() < count && self.distinct.is_none();
            let round = self.weigh_hits(hits, scales);
            let min_weight = round.iter().map(|it| it.weight).reduce(f64::min);
            candidates.extend(round.into_iter().map(|it| (it.hit.sequence, it)));
            let heavier =
                min_weight.filter(|_| !is_complete).map(|it| select_heavier(scales, 1.0, it));
            let Some(Selection::Matches(filter)) = heavier else {
                return Ok(candidates.into_values().collect());
            };
            hits = self.rank_subset(filter, (count, self.distinct), true)?;
        }
    }

    /// Returns whether `hit` is a document and a group that `seen` lacks, and adds it.
    fn add_unseen(&self, hit: &RankedHit<'a>, seen: &mut SeenHits<'a>) -> bool {
        let values = self.distinct.map(|path| self.executor.list_values(self.query, path, hit));
        let values = Vec::from_iter(values.into_iter().flatten().map(|value| value.get_identity()));
        let is_new =
            values.iter().all(|value| !seen.1.contains(value)) && seen.0.insert(hit.sequence);
        seen.1.extend(values.into_iter().filter(|_| is_new));
        is_new
    }

    /// Adds the pinned `hits` that the text does not match to the total and the matches of `result`.
    fn count_unmatched(
        &mut self,
        hits: &[RankedHit<'a>],
        result: &mut QueryHits<'a>,
    ) -> Result<(), ApiError> {
        let segments = self.query.index.segments();
        for (number, matches) in result.matches.iter_mut().enumerate() {
            let mut ordinals = hits.iter().filter(|hit| hit.segment == number).peekable();
            if ordinals.peek().is_some() {
                let mut documents = matches.get_documents().clone();
                documents.extend(ordinals.map(|hit| hit.ordinal));
                *matches = MatchSet::from_documents(&segments[number], documents);
            }
        }
        result.total_hits = self.query.get_max_total_hits().min(result.total_hits + hits.len());
        if self.distinct.is_some() && !hits.is_empty() {
            let matches = std::mem::take(&mut result.matches);
            let matches = IndexMatches::from_query(self.query, self.distinct, matches);
            result.total_hits = self.executor.count_hits(&matches)?;
            result.matches = matches.matches;
        }
        Ok(())
    }
}

/// Sequences, and values of the distinct attribute.
type SeenHits<'a> = (HashSet<u64>, HashSet<lockstep_index::columns::ColumnValue<'a>>);

/// Returns the sort keys that precede the weighted score, and the score.
fn split_scores<'a>(
    ranking: &Ranking<'a>,
    hit: &RankedHit<'a>,
    is_sorted: bool,
) -> (Vec<SortKey<'a>>, f64) {
    let (mut keys, has_terms) = (Vec::new(), ranking.get_query().term_count > 0);
    for score in ranking.get_rule_scores(hit) {
        match score {
            RuleScore::Sort(key) if has_terms || is_sorted => keys.push(key),
            RuleScore::Relevance(score) if has_terms => return (keys, score),
            _ => {}
        }
    }
    (keys, 1.0)
}

fn sort_candidates<'a>(
    candidates: Vec<Candidate<'a>>,
    ranking: &Ranking<'a>,
    is_sorted: bool,
) -> Vec<Candidate<'a>> {
    let scored = candidates.into_iter().map(|it| (split_scores(ranking, &it.hit, is_sorted), it));
    let sorted = scored.sorted_by(
        |((left_keys, left_score), left), ((right_keys, right_score), right)| -> Ordering {
            (left_keys.cmp(right_keys))
                .then((right_score * right.weight).total_cmp(&(left_score * left.weight)))
                .then_with(|| left.hit.cmp(&right.hit))
        },
    );
    sorted.map(|(_, candidate)| candidate).collect()
}

/// Like `Executor::run_query`, on an `executor` that has all documents of the index.
pub(crate) fn rank_with_rules<'a>(
    executor: &mut impl Executor<'a>,
    query: BoundQuery<'a>,
    scope: &QueryScope<'a, '_>,
    rules: &'a QueryRules,
) -> Result<QueryHits<'a>, ApiError> {
    let mut ranker = RuleRanker { executor, query, distinct: scope.distinct };
    let (mut pins, mut seen) = (ranker.find_pinned_hits(&rules.pins)?, SeenHits::default());
    pins.retain(|(_, hit)| ranker.add_unseen(hit, &mut seen));
    let unmatched = ranker.list_unmatched(pins.iter().map(|(_, hit)| hit.clone()).collect())?;
    let count = if scope.hit_range.is_empty() { 0 } else { scope.hit_range.end + pins.len() };
    let counts_groups = scope.distinct.is_some() && !unmatched.is_empty();
    let facets = scope.facets.or(counts_groups.then_some(&[]));
    let plain_scope = QueryScope { hit_range: 0..count, facets, ..*scope };
    let plain_query = ranker.derive_query(|_| {});
    let mut result = ranker.executor.run_query(plain_query, &plain_scope)?;
    ranker.count_unmatched(&unmatched, &mut result)?;
    let Some(ranking) = result.ranking.as_mut().filter(|_| count > 0) else { return Ok(result) };

    let mut hits = std::mem::take(&mut result.hits);
    if !rules.scales.is_empty() && !hits.is_empty() {
        let scales = ranker.limit_scales(&rules.scales)?;
        let candidates = ranker.collect_candidates((hits, count), &scales)?;
        hits = Vec::new();
        for Candidate { hit, scale_bits, weight } in
            sort_candidates(candidates, ranking, !query.request.sort.is_empty())
        {
            if scale_bits != 0 {
                let selected =
                    scales.iter().enumerate().filter(|(bit, _)| scale_bits >> bit & 1 == 1);
                let actions = selected.map(|(_, it)| (it.rule_uid.clone(), it.weight)).collect();
                ranking.effects.insert(hit.sequence, RuleEffect::Scale { weight, actions });
            }
            hits.push(hit);
        }
    }
    hits.retain(|hit| ranker.add_unseen(hit, &mut seen));
    for (Pin { position, rule_uid, .. }, hit) in &pins {
        let effect = RuleEffect::Pin { position: *position, rule_uid: rule_uid.clone() };
        ranking.effects.insert(hit.sequence, effect);
    }
    hits.truncate(scope.hit_range.end);
    if rules.is_federated {
        hits.splice(..0, pins.into_iter().map(|(_, hit)| hit));
    } else {
        insert_pins(&mut hits, pins.into_iter().map(|(pin, hit)| (pin.position, hit)).collect());
        hits.truncate(scope.hit_range.end);
        hits.drain(..scope.hit_range.start.min(hits.len()));
    }
    Ok(QueryHits { hits, ..result })
}
