//! Derives the clauses that every document below a cost limit must satisfy.
//!
//! If the lower bound of a set of sources is not below the limit, a competitive document must occur
//! in one of the other sources, which therefore form a clause. As in the MaxScore algorithm, the
//! set is filled greedily with the longest sources, so that the clause consists of short ones. The
//! planner knows nothing about individual ranking rules.

use std::cmp::Reverse;

use lockstep_index::text::PositionSet;

use super::clauses::{Clause, ClauseSource, Conjunction, MIN_NARROWED_LENGTH};
use super::rules::Cost;
use super::scorer::{Match, Scorer};
use super::sources::SourceSet;
use crate::query::{Query, TermMask};

/// The sources whose nodes satisfy `is_selected(node's terms)`, ordered by node.
pub(super) fn select_sources(
    set: &SourceSet<'_>,
    query: &Query,
    is_selected: impl Fn(TermMask) -> bool,
) -> Vec<u32> {
    let get_node = |&index: &u32| set.sources[index as usize].summary.derivation.node;
    let mut sources = Vec::with_capacity(set.sources.len());
    sources.extend(
        (0..set.sources.len() as u32)
            .filter(|index| is_selected(query.nodes[get_node(index) as usize].terms)),
    );
    sources.sort_by_key(get_node);
    sources
}

/// One clause for each of `terms`, with those of `sources` that cover it.
pub(super) fn create_term_clauses(
    set: &SourceSet<'_>,
    query: &Query,
    sources: &[u32],
    terms: TermMask,
) -> Conjunction {
    let get_terms = |index: u32| {
        query.nodes[set.sources[index as usize].summary.derivation.node as usize].terms
    };
    let create_clause = |term: TermMask| {
        Clause::new(set, sources.iter().copied().filter(|&index| get_terms(index) & term != 0))
    };
    query.iterate_terms(terms).map(|node| create_clause(node.terms)).collect()
}

/// Clauses that every document of a pass satisfies.
pub(super) fn create_pass_clauses(
    set: &SourceSet<'_>,
    scorer: &Scorer<'_>,
    sources: &[u32],
    requires_typo: bool,
) -> Conjunction {
    let mut clauses = create_term_clauses(set, scorer.query, sources, scorer.required_terms);
    if requires_typo {
        let has_typo = |&index: &u32| {
            set.sources[index as usize].summary.derivation.count_typos(scorer.query) > 0
        };
        clauses.insert_clause(Clause::new(set, sources.iter().copied().filter(has_typo)));
    }
    Conjunction { is_optional: true, ..clauses }
}

/// The union of the summaries of some sources, sorted by derivation and field.
#[derive(Default)]
pub(super) struct Planner {
    summaries: Vec<Match<PositionSet>>,
}

impl Planner {
    /// The least cost of any document in `sources`.
    pub fn compute_lower_bound(
        &mut self,
        set: &SourceSet<'_>,
        scorer: &mut Scorer<'_>,
        sources: &[u32],
    ) -> Cost {
        self.summaries.clear();
        for &index in sources {
            self.add_summary(&set.sources[index as usize].summary);
        }
        scorer.compute_cost(&self.summaries)
    }

    /// Returns the index of the entry and its previous positions, if it existed.
    fn add_summary(&mut self, summary: &Match<PositionSet>) -> (usize, Option<PositionSet>) {
        match self.summaries.binary_search_by_key(&(summary.derivation, summary.field), |other| {
            (other.derivation, other.field)
        }) {
            Ok(index) => {
                let previous = self.summaries[index].positions;
                self.summaries[index].positions.insert_all(summary.positions);
                (index, Some(previous))
            }
            Err(index) => {
                self.summaries.insert(index, *summary);
                (index, None)
            }
        }
    }

    /// Adds `summary` unless that brings the lower bound below `cost_limit`.
    fn try_add_summary(
        &mut self,
        summary: &Match<PositionSet>,
        scorer: &mut Scorer<'_>,
        cost_limit: Cost,
    ) -> bool {
        let (index, previous) = self.add_summary(summary);
        if previous == Some(self.summaries[index].positions)
            || !scorer.covers_required_terms(&self.summaries)
            || scorer.compute_cost(&self.summaries) >= cost_limit
        {
            return true;
        }
        match previous {
            Some(positions) => self.summaries[index].positions = positions,
            None => drop(self.summaries.remove(index)),
        }
        false
    }

    /// Returns a clause that `cost_limit` implies and that avoids the first of `sources` as far as
    /// possible. The lower bound of all `sources` must be below `cost_limit`.
    pub fn derive_clause(
        &mut self,
        set: &SourceSet<'_>,
        scorer: &mut Scorer<'_>,
        sources: &[u32],
        cost_limit: Cost,
    ) -> Clause {
        self.summaries.clear();
        let mut essential: Vec<_> = (sources.iter())
            .filter(|&&index| {
                !self.try_add_summary(&set.sources[index as usize].summary, scorer, cost_limit)
            })
            .map(|&index| ClauseSource::new(set, index))
            .collect();
        essential.sort_unstable_by_key(|entry| Reverse(entry.occurrence_count));
        let total_count: u64 =
            essential.iter().map(|entry| u64::from(entry.occurrence_count)).sum();
        essential.retain_mut(|entry| {
            entry.occurrence_count < MIN_NARROWED_LENGTH.max((total_count / 32) as u32)
                || self.narrow_positions(set, scorer, entry, cost_limit)
        });
        Clause::from_sources(set, essential)
    }

    /// Adds as many of the last and first positions of `entry` as `cost_limit` allows, and limits
    /// it to the others. Returns whether any is left.
    fn narrow_positions(
        &mut self,
        set: &SourceSet<'_>,
        scorer: &mut Scorer<'_>,
        entry: &mut ClauseSource,
        cost_limit: Cost,
    ) -> bool {
        let summary = set.sources[entry.source as usize].summary;
        let PositionSet { positions: all, last_positions } = summary.positions;
        let mut try_add_positions = |positions: u32, last_positions: u32| {
            let positions = PositionSet { positions, last_positions: last_positions & positions };
            self.try_add_summary(&Match { positions, ..summary }, scorer, cost_limit)
        };
        let mut remaining = all;
        // Most attempts fail at the last position. Otherwise, a binary search finds the boundary.
        let (mut low, mut high) = (all.trailing_zeros(), all.ilog2());
        if try_add_positions(1 << high, last_positions) {
            while low < high {
                let middle = (low + high) / 2;
                if try_add_positions(all >> middle << middle, last_positions) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            remaining &= (1 << high) - 1;
        }
        while remaining.count_ones() > 1
            && try_add_positions(1 << remaining.trailing_zeros(), last_positions)
        {
            remaining &= remaining - 1;
        }
        if remaining != 0 {
            // Often only a field that equals the query can still win.
            let first = 1 << remaining.trailing_zeros();
            let requires_last = last_positions & first != 0 && try_add_positions(first, 0);
            *entry = ClauseSource::with_positions(set, entry.source, remaining, requires_last);
        }
        remaining != 0
    }

    /// Adds the smallest clause that `cost_limit` implies, and if that is not small, a disjoint one.
    pub fn refine_clauses(
        &mut self,
        set: &SourceSet<'_>,
        scorer: &mut Scorer<'_>,
        sources: &[u32],
        cost_limit: Cost,
        clauses: &mut Conjunction,
    ) {
        let mut sources = sources.to_vec();
        sources
            .sort_unstable_by_key(|&index| Reverse(set.sources[index as usize].occurrence_count));
        let smallest = self.derive_clause(set, scorer, &sources, cost_limit);
        if smallest.occurrence_count > sources.len() as u64 {
            sources.sort_by_key(|&index| smallest.find_source(index).is_none());
            clauses.insert_clause(self.derive_clause(set, scorer, &sources, cost_limit));
        }
        clauses.insert_clause(smallest);
    }
}
