//! Ranks a query with pins or weights.
//!
//! The rules define one list of matches: the pinned documents by precedence, and then the others by
//! their weighted scores. Facets and groups count that list, and `distinct` keeps those of its documents
//! that share no value with an earlier hit. Only then do the pinned hits move to their positions.
//!
//! The client pays for the plain query. Every further one has a work budget of its own.

use std::collections::{BTreeMap, HashSet};

use lockstep_index::columns::{ColumnValue, MatchSet};
use lockstep_index::filter::Filter;
use lockstep_types::ApiError;

use super::weights::{Candidate, Weights};
use crate::SearchRequest;
use crate::distinct::ROUND_GROWTH;
use crate::executor::{Executor, QueryHits};
use crate::index_matches::IndexMatches;
use crate::plan::QueryScope;
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, Ranking, RuleEffect};
use crate::request::{Pin, QueryRules};

/// Inserts `pins`, which are in order of precedence. Each takes its position, unless an earlier one
/// names it too. It then takes the next that no pin has. Those beyond the end follow the last hit.
pub(crate) fn insert_pins<T>(hits: &mut Vec<T>, pins: Vec<(usize, T)>) {
    let (mut placed, mut displaced) = (BTreeMap::new(), Vec::new());
    for (position, hit) in pins {
        match placed.contains_key(&position) {
            true => displaced.push((position, hit)),
            false => drop(placed.insert(position, hit)),
        }
    }
    for (mut position, hit) in displaced {
        while placed.contains_key(&position) {
            position += 1;
        }
        placed.insert(position, hit);
    }
    placed.into_iter().for_each(|(position, hit)| hits.insert(position.min(hits.len()), hit));
}

/// The documents and the values of the distinct attribute that earlier hits have.
#[derive(Default)]
struct SeenHits<'a> {
    sequences: HashSet<u64>,
    identities: HashSet<ColumnValue<'a>>,
    values: Vec<ColumnValue<'a>>,
}

impl<'a> SeenHits<'a> {
    fn excludes_hit(&self, hit: &RankedHit<'a>, values: &[ColumnValue<'a>]) -> bool {
        self.sequences.contains(&hit.sequence)
            || values.iter().any(|value| self.identities.contains(&value.get_identity()))
    }

    fn add_values(&mut self, values: &[ColumnValue<'a>]) {
        self.identities.extend(values.iter().map(|value| value.get_identity()));
        self.values.extend(values);
    }
}

struct RuleRanker<'a, 'e, E> {
    executor: &'e mut E,
    query: BoundQuery<'a>,
    distinct: Option<&'a str>,
}

impl<'a, E: Executor<'a>> RuleRanker<'a, '_, E> {
    /// Returns the query without its rules and with a further `filter`, after `change`.
    fn derive_query(
        &self,
        filter: Option<Filter>,
        change: impl FnOnce(&mut SearchRequest),
    ) -> BoundQuery<'a> {
        let mut request = self.query.request.clone();
        request.rules = None;
        request.filter = request.filter.into_iter().chain(filter).reduce(Filter::intersect_with);
        change(&mut request);
        BoundQuery { request: self.query.request.derived.allocate(request), ..self.query }
    }

    fn run_uncharged<T>(&mut self, run: impl FnOnce(&mut E) -> T) -> T {
        self.executor.get_work().run_uncharged(|| run(self.executor))
    }

    /// Returns the first `count` hits that match `filter` too. Without `needs_text`, those need not
    /// match the text.
    fn rank_subset(
        &mut self,
        filter: Filter,
        (count, distinct): (usize, Option<&'a str>),
        needs_text: bool,
    ) -> Result<Vec<RankedHit<'a>>, ApiError> {
        let query = self.derive_query(Some(filter), |request| {
            request.max_counted_hits = Some(count);
            if !needs_text {
                (request.query, request.score_threshold) = (String::new(), None);
            }
        });
        let scope = QueryScope { hit_range: 0..count, distinct, ..QueryScope::default() };
        Ok(self.run_uncharged(|executor| executor.run_query(query, &scope))?.hits)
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

    fn resolve_weights(&mut self, rules: &QueryRules) -> Result<Weights<'a>, ApiError> {
        Weights::new(&rules.scales, |filter, count| {
            self.rank_subset(filter, (count, self.distinct), true)
        })
    }

    fn list_values(&self, hit: &RankedHit<'a>) -> Vec<ColumnValue<'a>> {
        self.distinct.map_or_else(Vec::new, |path| self.executor.list_values(self.query, path, hit))
    }

    /// Returns whether `hit` is a document and a group that `seen` lacks, and adds it.
    fn add_unseen(&self, hit: &RankedHit<'a>, seen: &mut SeenHits<'a>) -> bool {
        let values = self.list_values(hit);
        let is_new = !seen.excludes_hit(hit, &values);
        if is_new {
            seen.sequences.insert(hit.sequence);
            seen.add_values(&values);
        }
        is_new
    }

    /// Returns the first `count` matches of the text that `seen` does not exclude, by their weighted
    /// scores. They can share values at `path`.
    fn rank_unseen(
        &mut self,
        (weights, ranking): (&Weights<'a>, &Ranking<'a>),
        (path, seen): (&'a str, &SeenHits<'a>),
        count: usize,
    ) -> Result<Vec<Candidate<'a>>, ApiError> {
        let (query, sequences) = (self.query, Vec::from_iter(seen.sequences.iter().copied()));
        let mut rank_matches = |filter| {
            let query = self.derive_query(filter, |_| {});
            self.run_uncharged(|it| {
                it.rank_remaining(query, (path, &seen.values), &sequences, count)
            })
        };
        let first = (rank_matches(None)?, count);
        let mut candidates =
            weights.order_hits((query, ranking), first, |filter| rank_matches(Some(filter)))?;
        candidates.retain(|it| !seen.excludes_hit(&it.hit, &self.list_values(&it.hit)));
        candidates.truncate(count);
        Ok(candidates)
    }

    /// Returns the first `count` hits that follow `seen`, if documents can have several values at `path`.
    /// Which ones are duplicates then depends on their order, so no plain query can remove them.
    fn select_overlapping(
        &mut self,
        order: (&Weights<'a>, &Ranking<'a>),
        (path, seen): (&'a str, &mut SeenHits<'a>),
        count: usize,
    ) -> Result<Vec<Candidate<'a>>, ApiError> {
        let (mut hits, mut capacity) = (Vec::new(), count);
        while hits.len() < count {
            capacity = capacity.saturating_mul(ROUND_GROWTH);
            let candidates = self.rank_unseen(order, (path, seen), capacity)?;
            let (is_exhausted, missing_count) = (candidates.len() < capacity, count - hits.len());
            let unseen = candidates.into_iter().filter(|it| self.add_unseen(&it.hit, seen));
            hits.extend(unseen.take(missing_count));
            if is_exhausted {
                break;
            }
        }
        Ok(hits)
    }

    /// Adds the pinned hits that the text does not match to the total and the matches of `result`. With
    /// `counts_groups`, the total becomes the number of groups, which no order of the matches exceeds.
    fn count_unmatched(
        &mut self,
        result: &mut QueryHits<'a>,
        counts_groups: bool,
    ) -> Result<(), ApiError> {
        let (segments, hits) = (self.query.index.segments(), &result.unmatched_pins);
        for (number, matches) in result.matches.iter_mut().enumerate() {
            let mut ordinals = hits.iter().filter(|hit| hit.segment == number).peekable();
            if ordinals.peek().is_some() {
                let mut documents = matches.get_documents().clone();
                documents.extend(ordinals.map(|hit| hit.ordinal));
                *matches = MatchSet::from_documents(&segments[number], documents);
            }
        }
        result.total_hits = self.query.get_max_total_hits().min(result.total_hits + hits.len());
        if counts_groups {
            let matches = std::mem::take(&mut result.matches);
            let matches = IndexMatches::from_query(self.query, self.distinct, matches);
            result.total_hits = self.run_uncharged(|executor| executor.count_hits(&matches))?;
            result.matches = matches.matches;
        }
        Ok(())
    }
}

/// Like `Executor::run_query`, on an `executor` that has all documents of the index.
/// `has_several_values` says whether a match of `query` can have several values of the distinct attribute.
pub(crate) fn rank_with_rules<'a>(
    executor: &mut impl Executor<'a>,
    (query, rules): (BoundQuery<'a>, &'a QueryRules),
    scope: &QueryScope<'a, '_>,
    has_several_values: bool,
) -> Result<QueryHits<'a>, ApiError> {
    let mut ranker = RuleRanker { executor, query, distinct: scope.distinct };
    let pinned = ranker.find_pinned_hits(&rules.pins)?;
    let unmatched = ranker.list_unmatched(pinned.iter().map(|(_, hit)| hit.clone()).collect())?;
    let overlapping_path = scope.distinct.filter(|_| {
        has_several_values || unmatched.iter().any(|hit| ranker.list_values(hit).len() > 1)
    });
    let (mut pins, mut seen) = (pinned.clone(), SeenHits::default());
    pins.retain(|(_, hit)| ranker.add_unseen(hit, &mut seen));

    let counts_by_order = overlapping_path.is_some() && scope.needs_exact_total;
    let end = if scope.hit_range.is_empty() { 0 } else { scope.hit_range.end };
    // With one value each, a pin removes at most one hit.
    let count = if end == 0 { usize::from(counts_by_order) } else { end + pins.len() };
    let counts_groups =
        overlapping_path.is_some() || scope.distinct.is_some() && !unmatched.is_empty();
    let plain_scope = QueryScope {
        hit_range: 0..count,
        needs_exact_total: scope.needs_exact_total && !counts_groups,
        facets: scope.facets.or(counts_groups.then_some(&[])),
        distinct: scope.distinct,
    };
    let plain_query = ranker.derive_query(None, |_| {});
    let result = ranker.executor.run_query(plain_query, &plain_scope)?;
    let mut result = QueryHits { unmatched_pins: unmatched, ..result };
    ranker.count_unmatched(&mut result, counts_groups)?;
    let Some(ranking) = result.ranking.as_mut().filter(|_| count > 0) else { return Ok(result) };

    let hits = std::mem::take(&mut result.hits);
    let weights =
        if hits.is_empty() { Weights::default() } else { ranker.resolve_weights(rules)? };
    let mut candidates;
    if let Some(path) = overlapping_path {
        let count = if counts_by_order { end.max(result.total_hits) } else { end };
        candidates = ranker.select_overlapping((&weights, ranking), (path, &mut seen), count)?;
        if counts_by_order || candidates.len() < count {
            result.total_hits = result.total_hits.min(pins.len() + candidates.len());
        }
    } else {
        // Under `distinct`, a short list still lacks the duplicates of its hits.
        let first = (hits, if scope.distinct.is_some() { 0 } else { count });
        candidates = weights.order_hits((query, ranking), first, |filter| {
            ranker.rank_subset(filter, (count, scope.distinct), true)
        })?;
        candidates.retain(|it| ranker.add_unseen(&it.hit, &mut seen));
    }
    candidates.truncate(end);
    let mut hits =
        Vec::from_iter(candidates.into_iter().map(|it| weights.record_effect(it, ranking)));
    for (Pin { position, rule_uid, .. }, hit) in &pinned {
        let effect = RuleEffect::Pin { position: *position, rule_uid: rule_uid.clone() };
        ranking.effects.insert(hit.sequence, effect);
    }
    if rules.is_federated {
        hits.splice(..0, pins.into_iter().map(|(_, hit)| hit));
    } else {
        insert_pins(&mut hits, pins.into_iter().map(|(pin, hit)| (pin.position, hit)).collect());
        hits.truncate(end);
        hits.drain(..scope.hit_range.start.min(hits.len()));
    }
    Ok(QueryHits { hits, ..result })
}

/// Like `Executor::rank_remaining`, in the order of a federated query with `rules`. `ranking` is that of
/// its result.
pub(crate) fn rank_remaining_with_rules<'a>(
    executor: &mut impl Executor<'a>,
    (query, rules, ranking): (BoundQuery<'a>, &'a QueryRules, &mut Ranking<'a>),
    (path, values): (&'a str, &[ColumnValue<'a>]),
    sequences: &[u64],
    count: usize,
) -> Result<Vec<RankedHit<'a>>, ApiError> {
    let mut ranker = RuleRanker { executor, query, distinct: Some(path) };
    let mut seen =
        SeenHits { sequences: sequences.iter().copied().collect(), ..Default::default() };
    seen.add_values(values);
    let pinned = ranker.find_pinned_hits(&rules.pins)?.into_iter().map(|(_, hit)| hit);
    let mut hits =
        Vec::from_iter(pinned.filter(|it| !seen.excludes_hit(it, &ranker.list_values(it))));
    seen.sequences.extend(hits.iter().map(|hit| hit.sequence));
    let weights = ranker.resolve_weights(rules)?;
    let candidates = ranker.rank_unseen((&weights, ranking), (path, &seen), count)?;
    hits.extend(candidates.into_iter().map(|it| weights.record_effect(it, ranking)));
    hits.truncate(count);
    Ok(hits)
}
