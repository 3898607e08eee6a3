//! Computes the cost of a set of matches: the cheapest path through the query's nodes.
//!
//! Each rule takes its own best occurrence of a node, as in Meilisearch. Adding a match never
//! raises the cost, so the same function applied to the summaries of posting lists is a lower bound
//! for every document that occurs only in those lists.

use foldhash::HashMap;

use super::positions::{MAX_PROXIMITY_PENALTY, Positions};
use super::rules::{Cost, NO_MATCH, RuleSet, TextRule};
use crate::query::{Node, NodeKind, Query, TermMask};

/// With more pairs of matches than this, proximity uses a hash join.
const MAX_NESTED_LOOP_PAIRS: usize = 1024;

/// A completion of a prefix this short is near the previous term only if it follows it. Meilisearch
/// applies this rule to prefixes of up to 4 bytes that have at least 100 completions.
const MAX_SHORT_PREFIX_BYTES: usize = 2;

/// How a term of the index derives from a node, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MatchClass {
    Exact,
    /// A longer word with the node as prefix, a synonym, or joined words.
    Inexact,
    OneTypo,
    TwoTypos,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Derivation {
    pub node: u16,
    pub class: MatchClass,
    /// The number of positions of a phrase, synonym or split word. Zero for a plain word.
    pub phrase_span: u16,
}

impl Derivation {
    /// The typos of a match, joined words included.
    pub fn count_typos(self, query: &Query) -> u8 {
        query.nodes[self.node as usize].count_joins()
            + (self.class as u8).saturating_sub(MatchClass::Inexact as u8)
    }

    /// The distance from the first word of a match to its last.
    #[inline]
    pub fn get_start_offset(self) -> u16 {
        self.phrase_span.saturating_sub(1)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Match<P> {
    pub derivation: Derivation,
    /// The rank of `field` among the searchable attributes.
    pub weight: u16,
    pub field: u32,
    pub positions: P,
}

/// The matches of one node, and the cheapest path that ends with it.
#[derive(Clone, Copy)]
struct PathEnd {
    start: u32,
    end: u32,
    best_class: MatchClass,
    is_original: bool,
    last_position: u16,
    /// The required terms after the node.
    remaining_terms: TermMask,
    cost: Cost,
}

/// A minimum for the proximity penalty between the original nodes of a term and the one before it.
#[derive(Clone, Copy)]
pub(super) struct ForcedPenalty {
    pub right_term: TermMask,
    pub penalty: u64,
}

pub(super) struct Scorer<'a> {
    pub query: &'a Query,
    rules: &'a RuleSet,
    is_proximity_by_attribute: bool,
    pub required_terms: TermMask,
    /// Set only while planning, to bound the documents in which two terms are far apart.
    pub forced_penalty: Option<ForcedPenalty>,
    /// The terms that a field must start with to match exactly. Zero if no field can.
    exact_terms: TermMask,
    path_ends: Vec<PathEnd>,
    field_terms: Vec<(u32, TermMask, bool)>,
}

impl<'a> Scorer<'a> {
    /// Terms outside `required_terms` count as dropped. `indexed_terms` occur verbatim in some live
    /// document: `exactness` compares a field with only those.
    pub fn new(
        query: &'a Query,
        rules: &'a RuleSet,
        is_proximity_by_attribute: bool,
        required_terms: TermMask,
        indexed_terms: TermMask,
    ) -> Self {
        let exact_terms = required_terms & indexed_terms;
        let exact_terms = if (exact_terms + 1).is_power_of_two() { exact_terms } else { 0 };
        Self {
            query,
            rules,
            is_proximity_by_attribute,
            required_terms,
            forced_penalty: None,
            exact_terms,
            path_ends: Vec::new(),
            field_terms: Vec::new(),
        }
    }

    /// The cost of the dropped terms.
    pub fn get_base_cost(&self) -> Cost {
        (self.query.term_count as u64 - u64::from(self.required_terms.count_ones()))
            * self.rules.get_unit(TextRule::Words)
    }

    /// The least penalty between two terms that exceeds the total of a cost just below
    /// `cost_limit`, or else the maximum. `None` if distances do not matter.
    pub fn get_excessive_proximity(&self, cost_limit: Cost) -> Option<u64> {
        let penalty = self.rules.get_penalty(cost_limit.saturating_sub(1), TextRule::Proximity);
        (self.rules.get_unit(TextRule::Proximity) > 0 && !self.is_proximity_by_attribute)
            .then_some(MAX_PROXIMITY_PENALTY.min(penalty + 1))
    }

    /// A cheap necessary condition for a cost below [`NO_MATCH`].
    pub fn covers_required_terms<'m, P: 'm>(
        &self,
        matches: impl IntoIterator<Item = &'m Match<P>>,
    ) -> bool {
        let terms = matches
            .into_iter()
            .fold(0, |terms, found| terms | self.query.nodes[found.derivation.node as usize].terms);
        self.required_terms & !terms == 0
    }

    /// `matches` is sorted by node.
    pub fn compute_cost<P: Positions>(&mut self, matches: &[Match<P>]) -> Cost {
        self.path_ends.clear();
        let (mut best_cost, mut exact_terms, mut end) = (NO_MATCH, 0, 0);
        for group in matches.chunk_by(|left, right| left.derivation.node == right.derivation.node) {
            let start = end;
            end += group.len() as u32;
            let node = &self.query.nodes[group[0].derivation.node as usize];
            if node.terms & !self.required_terms != 0 {
                continue;
            }
            let best_class = group
                .iter()
                .map(|found| found.derivation.class)
                .min()
                .unwrap_or(MatchClass::TwoTypos);
            if best_class == MatchClass::Exact && node.is_original() {
                exact_terms |= node.terms;
            }
            let terms_from_node =
                self.required_terms & (TermMask::MAX << node.terms.trailing_zeros());
            let mut cost = if terms_from_node == self.required_terms {
                self.get_base_cost()
            } else {
                NO_MATCH
            };
            for previous in
                self.path_ends.iter().filter(|previous| previous.remaining_terms == terms_from_node)
            {
                let mut penalty = 0;
                if previous.last_position + 1 == node.first_position {
                    let classes = [previous.best_class, best_class]
                        .map(|class| self.get_class_limit(TextRule::Proximity, class));
                    penalty = self.compute_proximity(
                        &matches[previous.start as usize..previous.end as usize],
                        group,
                        classes,
                    );
                    if let Some(forced) = self.forced_penalty
                        && forced.right_term == node.terms
                        && previous.is_original
                        && node.is_original()
                    {
                        penalty = penalty.max(forced.penalty);
                    }
                }
                cost = cost.min(previous.cost + penalty * self.rules.get_unit(TextRule::Proximity));
            }
            if cost == NO_MATCH {
                continue;
            }
            cost += self.compute_node_cost(node, group, best_class);
            match terms_from_node & !node.terms {
                0 => best_cost = best_cost.min(cost),
                remaining_terms => self.path_ends.push(PathEnd {
                    start,
                    end,
                    best_class,
                    is_original: node.is_original(),
                    last_position: node.last_position,
                    remaining_terms,
                    cost,
                }),
            }
        }
        if best_cost == NO_MATCH {
            return NO_MATCH;
        }
        let has_exact_terms = self.exact_terms != 0 && self.exact_terms & !exact_terms == 0;
        let penalty =
            if has_exact_terms { self.compute_exact_attribute_penalty(matches) } else { 2 };
        best_cost + penalty * self.rules.get_unit(TextRule::ExactAttribute)
    }

    /// Zero if a field equals the exact terms, one if a field contains them all and each occurs at
    /// its query position, otherwise two.
    fn compute_exact_attribute_penalty<P: Positions>(&mut self, matches: &[Match<P>]) -> u64 {
        let Self { query, exact_terms, .. } = *self;
        let exact_matches = matches.iter().filter_map(|found| {
            let node = &query.nodes[found.derivation.node as usize];
            let is_exact = found.derivation.class == MatchClass::Exact && node.is_original();
            (is_exact && node.terms & exact_terms != 0).then_some((found, node))
        });
        let aligned = exact_matches
            .clone()
            .filter(|(found, node)| found.positions.contains(node.last_position));
        if aligned.fold(0, |terms, (_, node)| terms | node.terms) != self.exact_terms {
            return 2;
        }
        // For each field, the terms that it contains, and whether the last one ends it.
        self.field_terms.clear();
        self.field_terms.extend(exact_matches.map(|(found, node)| {
            let is_last_term = node.terms > exact_terms / 2;
            (
                found.field,
                node.terms,
                is_last_term && found.positions.is_last_at(node.last_position),
            )
        }));
        self.field_terms.sort_unstable_by_key(|&(field, ..)| field);
        let fields = self.field_terms.chunk_by(|left, right| left.0 == right.0);
        let complete_fields = fields.filter(|entries| {
            entries.iter().fold(0, |terms, entry| terms | entry.1) == exact_terms
        });
        complete_fields.flatten().map(|&(.., ends_field)| u64::from(!ends_field)).min().unwrap_or(2)
    }

    /// The worst class that `rule` considers: `typo` and `exactness` hide all but a node's best
    /// matches from the rules after them.
    #[inline]
    fn get_class_limit(&self, rule: TextRule, best_class: MatchClass) -> MatchClass {
        let is_preceded_by = |other| self.rules.get_unit(other) > self.rules.get_unit(rule);
        if best_class == MatchClass::Exact && is_preceded_by(TextRule::ExactWords) {
            MatchClass::Exact
        } else if is_preceded_by(TextRule::Typo) {
            best_class.max(MatchClass::Inexact)
        } else {
            MatchClass::TwoTypos
        }
    }

    #[inline]
    fn compute_node_cost<P: Positions>(
        &self,
        node: &Node,
        matches: &[Match<P>],
        best_class: MatchClass,
    ) -> Cost {
        let term_count = node.terms.count_ones();
        let weight_limit = self.get_class_limit(TextRule::AttributeRank, best_class);
        let position_limit = self.get_class_limit(TextRule::WordPosition, best_class);
        let is_part_number = matches!(node.kind, NodeKind::PartNumber);
        let (mut weight, mut position_penalty) = (u16::MAX, u64::MAX);
        for found in matches {
            if found.derivation.class <= weight_limit {
                weight = weight.min(found.weight);
            }
            if found.derivation.class <= position_limit && position_penalty > 0 {
                let penalty = found.positions.get_position_penalty(
                    found.derivation.get_start_offset(),
                    node.first_position,
                    if is_part_number { 1 } else { term_count },
                );
                position_penalty = position_penalty.min(penalty);
            }
        }
        // A part number costs as much as its terms would if each matched in sequence.
        let term_count = u64::from(term_count);
        let (join_count, position_factor) =
            if is_part_number { (0, term_count) } else { (term_count - 1, 1) };
        let penalties = [
            (
                TextRule::Typo,
                join_count + (best_class as u64).saturating_sub(MatchClass::Inexact as u64),
            ),
            (TextRule::Proximity, join_count),
            (TextRule::AttributeRank, u64::from(weight) * term_count),
            (TextRule::WordPosition, position_penalty * position_factor),
            (TextRule::ExactWords, if best_class == MatchClass::Exact { 0 } else { term_count }),
            (TextRule::Spelling, u64::from(is_part_number)),
        ];
        penalties.into_iter().map(|(rule, penalty)| penalty * self.rules.get_unit(rule)).sum()
    }

    #[inline]
    fn compute_proximity<P: Positions>(
        &self,
        left: &[Match<P>],
        right: &[Match<P>],
        class_limits: [MatchClass; 2],
    ) -> u64 {
        let uses_hash_join = left.len() * right.len() > MAX_NESTED_LOOP_PAIRS;
        let left = left.iter().filter(|found| found.derivation.class <= class_limits[0]);
        let right = right.iter().filter(|found| found.derivation.class <= class_limits[1]);
        if uses_hash_join {
            return self.join_proximity(left, right);
        }
        let mut penalty = MAX_PROXIMITY_PENALTY;
        for left in left {
            for right in right.clone().filter(|right| right.field == left.field) {
                penalty = penalty.min(self.get_pair_penalty(left, right));
                if penalty == 0 {
                    return 0;
                }
            }
        }
        penalty
    }

    /// Compares only matches in the same field and near each other, so that time is linear in the
    /// length of a document.
    #[cold]
    fn join_proximity<'m, P: Positions + 'm>(
        &self,
        left: impl Iterator<Item = &'m Match<P>>,
        right: impl Iterator<Item = &'m Match<P>>,
    ) -> u64 {
        let get_position = |found: &Match<P>, offset: u16| match found.positions.get_position() {
            Some(position) if !self.is_proximity_by_attribute => {
                i32::from(position) - i32::from(offset)
            }
            _ => 0,
        };
        let mut table: HashMap<(u32, i32), Vec<&Match<P>>> = HashMap::default();
        left.for_each(|found| {
            table.entry((found.field, get_position(found, 0))).or_default().push(found)
        });
        let mut penalty = MAX_PROXIMITY_PENALTY;
        for right in right {
            let (start, radius) = (
                get_position(right, right.derivation.get_start_offset()),
                MAX_PROXIMITY_PENALTY as i32,
            );
            for left in (start - radius..=start + radius)
                .filter_map(|position| table.get(&(right.field, position)))
                .flatten()
            {
                penalty = penalty.min(self.get_pair_penalty(left, right));
                if penalty == 0 {
                    return 0;
                }
            }
        }
        penalty
    }

    /// Whether a match of `derivation` is near a word of the previous term that follows it.
    #[inline]
    pub fn may_precede(&self, derivation: Derivation) -> bool {
        let node = &self.query.nodes[derivation.node as usize];
        let is_short_prefix = derivation.class == MatchClass::Inexact
            && node.is_prefix
            && node.text.len() <= MAX_SHORT_PREFIX_BYTES;
        derivation.phrase_span == 0 && !is_short_prefix
    }

    /// The number of words between two matches in one field, plus one if they are swapped.
    #[inline]
    pub fn get_pair_penalty<P: Positions>(&self, left: &Match<P>, right: &Match<P>) -> u64 {
        if self.is_proximity_by_attribute {
            return 0;
        }
        let offset = u32::from(right.derivation.get_start_offset());
        let may_swap = left.derivation.phrase_span == 0 && self.may_precede(right.derivation);
        let penalty = (0..MAX_PROXIMITY_PENALTY as u32).find(|&gap| {
            left.positions.precedes(right.positions, offset + gap + 1)
                || (may_swap && gap > 0 && right.positions.precedes(left.positions, gap))
        });
        penalty.map_or(MAX_PROXIMITY_PENALTY, u64::from)
    }
}
