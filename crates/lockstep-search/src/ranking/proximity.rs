//! Rejects candidates in which two consecutive terms are too far apart, before they are scored.
//!
//! Summaries nearly always allow two frequent words to be adjacent, but few documents have them so.
//! A clause of sources cannot express that, and the positions of two terms are cheaper to read and
//! to compare than all occurrences are to score.

use super::clauses::Clause;
use super::planner::Planner;
use super::rules::Cost;
use super::scan::Scan;
use super::scorer::{ForcedPenalty, Scorer};
use super::sources::SourceSet;
use crate::query::TermMask;

/// Planning compares every pair of sources.
const MAX_SOURCE_COUNT: usize = 256;

/// The distance between the first positions of two fields in a mask. Positions that share a bit
/// only let more candidates pass.
const FIELD_STRIDE: u32 = 24;

/// A clause is useless if its alternative has more occurrences than this share of the documents.
const MAX_ALTERNATIVE_DENSITY: f32 = 0.8;

#[derive(Clone, Copy)]
enum Side {
    Left,
    /// The second term, which may also precede the first.
    SwappableRight,
    Right,
}

struct ProximitySource {
    source: u32,
    side: Side,
    /// The bit of a match that ends at position 0, modulo 64.
    first_bit: u32,
}

/// Satisfied by the documents with a proximity penalty below `penalty_limit` between two terms, and
/// by those that satisfy `alternative`.
pub(super) struct ProximityClause {
    sources: Vec<ProximitySource>,
    penalty_limit: u32,
    /// Also records the selectivity of the whole clause.
    pub alternative: Clause,
}

/// For each candidate, a mask of positions for each [`Side`].
pub(super) type PositionMasks = Vec<[u64; 3]>;

/// Returns the useful clauses that `cost_limit` implies. `sources` has the longest first.
pub(super) fn derive_proximity_clauses(
    planner: &mut Planner,
    set: &SourceSet<'_>,
    scorer: &mut Scorer<'_>,
    sources: &[u32],
    cost_limit: Cost,
) -> Vec<ProximityClause> {
    let Some(penalty) = scorer.get_excessive_proximity(cost_limit) else { return Vec::new() };
    let right_terms = scorer.required_terms & scorer.required_terms << 1;
    let mut clauses = Vec::new();
    for node in
        scorer.query.iterate_terms(right_terms).filter(|_| sources.len() <= MAX_SOURCE_COUNT)
    {
        // Penalties between other terms may leave less for this pair.
        let is_excessive = |&penalty: &u64| {
            scorer.forced_penalty = Some(ForcedPenalty { right_term: node.terms, penalty });
            planner.compute_lower_bound(set, scorer, sources) >= cost_limit
        };
        let penalty = (1..penalty).find(is_excessive).unwrap_or(penalty);
        let pair_sources = select_pair_sources(set, scorer, sources, node.terms, penalty);
        if pair_sources.is_empty() {
            continue;
        }
        scorer.forced_penalty = Some(ForcedPenalty { right_term: node.terms, penalty });
        let alternative = planner.derive_clause(set, scorer, sources, cost_limit);
        let max_count = set.text.get_document_count() as f32 * MAX_ALTERNATIVE_DENSITY;
        if alternative.occurrence_count as f32 <= max_count {
            let penalty_limit = penalty as u32;
            clauses.push(ProximityClause { sources: pair_sources, penalty_limit, alternative });
        }
    }
    scorer.forced_penalty = None;
    clauses
}

/// The sources of `right_term` and the term before it whose summaries allow a penalty below
/// `penalty_limit`.
fn select_pair_sources(
    set: &SourceSet<'_>,
    scorer: &Scorer<'_>,
    sources: &[u32],
    right_term: TermMask,
    penalty_limit: u64,
) -> Vec<ProximitySource> {
    let [left, right] = [right_term >> 1, right_term].map(|term| {
        let summaries = sources.iter().map(|&index| (index, &set.sources[index as usize].summary));
        Vec::from_iter(summaries.filter(|(_, summary)| {
            let node = &scorer.query.nodes[summary.derivation.node as usize];
            node.terms == term && node.is_original()
        }))
    });
    let (mut selected, mut fields) = (Vec::<ProximitySource>::new(), Vec::new());
    for ((left_index, left), (right_index, right)) in itertools::iproduct!(left, right) {
        if left.field != right.field || scorer.get_pair_penalty(left, right) >= penalty_limit {
            continue;
        }
        let field_index =
            fields.iter().position(|&field| field == left.field).unwrap_or_else(|| {
                fields.push(left.field);
                fields.len() - 1
            });
        let first_bit = field_index as u32 * FIELD_STRIDE;
        let start_offset = right.derivation.get_start_offset().into();
        let right_side =
            if scorer.may_precede(right.derivation) { Side::SwappableRight } else { Side::Right };
        for (source, side, first_bit) in [
            (left_index, Side::Left, first_bit),
            (right_index, right_side, first_bit.wrapping_sub(start_offset)),
        ] {
            if selected.iter().all(|other| other.source != source) {
                selected.push(ProximitySource { source, side, first_bit });
            }
        }
    }
    selected
}

impl ProximityClause {
    /// Removes from the batch of `scan` the candidates that do not satisfy the clause.
    pub fn retain_candidates(
        &mut self,
        set: &SourceSet<'_>,
        scan: &mut Scan<'_>,
        masks: &mut PositionMasks,
    ) {
        masks.clear();
        masks.resize(scan.batch.ordinals.len(), [0; 3]);
        let (slots, masks) = (set.text.get_slots(), &mut masks[..]);
        let sources = self.sources.iter().map(|entry| entry.source);
        scan.visit_occurrences(sources, |number, candidate, slot_index| {
            let ProximitySource { side, first_bit, .. } = self.sources[number];
            let position = slots[slot_index as usize].position;
            masks[candidate][side as usize] |= 1 << (first_bit.wrapping_add(position.into()) % 64);
        });
        let is_near = |&[left, swappable, right]: &[u64; 3]| {
            let mut overlap = left.rotate_left(1) & (swappable | right);
            for gap in 1..self.penalty_limit {
                overlap |= left.rotate_left(gap + 1) & (swappable | right);
                overlap |= swappable.rotate_left(gap) & left;
            }
            u32::from(overlap != 0)
        };
        scan.batch.flags.clear();
        scan.batch.flags.extend(masks.iter().map(is_near));
        scan.apply_clause(&mut self.alternative);
    }
}
