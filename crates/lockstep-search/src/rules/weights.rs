//! Orders the matches of a query by their weighted scores.
//!
//! A document that follows the first hits of a plain query can pass one of them only with a higher
//! weight. So the query is repeated on the documents that outweigh the lightest of those hits, until
//! there are none. One boost costs two queries, and a demotion usually one.

use std::collections::BTreeMap;

use itertools::Itertools;
use lockstep_index::columns::SortKey;
use lockstep_index::filter::Filter;
use lockstep_types::ApiError;

use crate::plan::count_leading_criteria;
use crate::query_set::BoundQuery;
use crate::ranking::{RankedHit, Ranking, RuleEffect, RuleScore};
use crate::request::Scale;

/// A set of documents.
enum Selection {
    None,
    All,
    Matches(Filter),
}

/// Selects the documents for which `weight` times their weights in `scales` exceeds `threshold`.
fn select_heavier(scales: &[&Scale], weight: f64, threshold: f64) -> Selection {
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
pub(super) struct Candidate<'a> {
    pub hit: RankedHit<'a>,
    scale_bits: u32,
    weight: f64,
}

impl<'a> From<RankedHit<'a>> for Candidate<'a> {
    fn from(hit: RankedHit<'a>) -> Self {
        Self { hit, scale_bits: 0, weight: 1.0 }
    }
}

/// The weights of one query.
#[derive(Default)]
pub(super) struct Weights<'a> {
    scales: Vec<Scale>,
    /// The hits of the scales with `maxHits`. They differ between texts, so they are always candidates,
    /// and the cached selections of the rounds do not depend on them.
    listed_hits: Vec<RankedHit<'a>>,
}

impl<'a> Weights<'a> {
    /// `rank_matches` returns the first hits of the plain query that match a filter.
    pub fn new(
        scales: &[Scale],
        mut rank_matches: impl FnMut(Filter, usize) -> Result<Vec<RankedHit<'a>>, ApiError>,
    ) -> Result<Self, ApiError> {
        let mut weights = Self::default();
        for scale in scales {
            let mut filter = scale.filter.clone().into_rule_selection(false);
            if let Some(count) = scale.max_hits {
                let hits = rank_matches(filter, count)?;
                filter = Filter::from_sequences(hits.iter().map(|hit| hit.sequence));
                weights.listed_hits.extend(hits);
            }
            weights.scales.push(Scale { filter, ..scale.clone() });
        }
        Ok(weights)
    }

    fn weigh_hits(
        &self,
        query: BoundQuery<'a>,
        mut hits: Vec<RankedHit<'a>>,
    ) -> Vec<Candidate<'a>> {
        hits.sort_unstable_by_key(|hit| (hit.segment, hit.ordinal));
        hits.dedup_by_key(|hit| hit.sequence);
        let mut candidates = Vec::from_iter(hits.into_iter().map(Candidate::from));
        for group in candidates.chunk_by_mut(|left, right| left.hit.segment == right.hit.segment) {
            let segment = &query.index.segments()[group[0].hit.segment];
            for (bit, scale) in self.scales.iter().enumerate() {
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

    /// Returns the filter of the documents outside `listed_hits` whose weight exceeds `threshold`, or
    /// `None` if there can be none.
    fn select_next_round(&self, threshold: f64) -> Option<Filter> {
        let scales = Vec::from_iter(self.scales.iter().filter(|it| it.max_hits.is_none()));
        let heavier = match select_heavier(&scales, 1.0, threshold) {
            Selection::None => return None,
            Selection::All => None,
            Selection::Matches(filter) => Some(filter.into_rule_selection(false)),
        };
        let sequences = self.listed_hits.iter().map(|hit| hit.sequence);
        let unlisted = (sequences.len() > 0).then(|| Filter::from_sequences(sequences).negate());
        heavier.into_iter().chain(unlisted).reduce(Filter::intersect_with)
    }

    /// Extends `hits`, the first of the plain query, by every document that can pass one of them, and
    /// sorts all. `rank_matches` returns as many for the query with a further filter. A list with
    /// fewer than `full_count` has all of its matches.
    pub fn order_hits(
        &self,
        (query, ranking): (BoundQuery<'a>, &Ranking<'a>),
        (mut hits, full_count): (Vec<RankedHit<'a>>, usize),
        mut rank_matches: impl FnMut(Filter) -> Result<Vec<RankedHit<'a>>, ApiError>,
    ) -> Result<Vec<Candidate<'a>>, ApiError> {
        if self.scales.is_empty() {
            return Ok(hits.into_iter().map(Candidate::from).collect());
        }
        let listed = self.weigh_hits(query, self.listed_hits.clone());
        let mut candidates =
            BTreeMap::from_iter(listed.into_iter().map(|it| (it.hit.sequence, it)));
        loop {
            let is_complete = hits.len() < full_count;
            let round = self.weigh_hits(query, hits);
            let min_weight = round.iter().map(|it| it.weight).reduce(f64::min);
            candidates.extend(round.into_iter().map(|it| (it.hit.sequence, it)));
            match min_weight.filter(|_| !is_complete).and_then(|it| self.select_next_round(it)) {
                Some(filter) => hits = rank_matches(filter)?,
                None => break,
            }
        }
        let leading_count = count_leading_criteria(query.index, query.request);
        let scored =
            candidates.into_values().map(|it| (split_scores(ranking, &it.hit, leading_count), it));
        let sorted = scored.sorted_by(
            |((left_keys, left_score), left), ((right_keys, right_score), right)| {
                (left_keys.cmp(right_keys))
                    .then((right_score * right.weight).total_cmp(&(left_score * left.weight)))
                    .then_with(|| left.hit.cmp(&right.hit))
            },
        );
        Ok(sorted.map(|(_, candidate)| candidate).collect())
    }

    /// Returns the hit of `candidate`, and records its weights in `ranking`.
    pub fn record_effect(
        &self,
        Candidate { hit, scale_bits, weight }: Candidate<'a>,
        ranking: &mut Ranking<'a>,
    ) -> RankedHit<'a> {
        if scale_bits != 0 {
            let selected =
                self.scales.iter().enumerate().filter(|(bit, _)| scale_bits >> bit & 1 == 1);
            let actions = selected.map(|(_, it)| (it.rule_uid.clone(), it.weight)).collect();
            ranking.effects.insert(hit.sequence, RuleEffect::Scale { weight, actions });
        }
        hit
    }
}

/// Returns the sort keys that precede the weighted score, and the score. Without terms, those are the
/// first `leading_count`.
fn split_scores<'a>(
    ranking: &Ranking<'a>,
    hit: &RankedHit<'a>,
    leading_count: usize,
) -> (Vec<SortKey<'a>>, f64) {
    let mut keys = Vec::new();
    for score in ranking.get_unweighted_scores(hit) {
        match score {
            RuleScore::Sort(key) => keys.push(key),
            RuleScore::Relevance(score) => return (keys, score),
        }
    }
    keys.truncate(leading_count);
    (keys, 1.0)
}
