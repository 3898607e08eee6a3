//! Splits the cost of a document into independent criteria, and scores batches of documents.
//!
//! A *criterion* is a term, a term in a category, a pair of terms, or equality with the query. Its
//! sources form *levels* of equal cost. A document pays for each criterion the cost of the first level
//! that has it, or the cost of absence. Then it pays for the length of its title, if one of those
//! levels has it there.

use std::ops::Range;

use super::match_set::{MatchSet, is_category_match};
use super::rules::{Cost, NO_MATCH, NO_TITLE, RuleSet, TextRule};
use super::sources::{Scratch, SourceSet};
use crate::query::{MAX_TERM_COUNT, iterate_terms};

/// A source of a level.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Member {
    criterion: u8,
    cost: Cost,
    /// Zero outside titles.
    pub title_length: u8,
    pub source: u32,
    pub document_count: u32,
}

pub(super) struct Level {
    pub cost: Cost,
    /// Ordered by title length.
    members: Range<usize>,
    /// Bit `n` is set if a member has title length `n`.
    title_lengths: u16,
}

impl Level {
    /// Whether it can have a document whose title has `title_length`, which is zero if unknown.
    #[inline]
    fn admits_length(&self, title_length: u8) -> bool {
        title_length == 0 || self.title_lengths & (1 | 1 << title_length) != 0
    }

    pub fn is_in_titles(&self) -> bool {
        self.title_lengths & 1 == 0
    }
}

pub(super) struct Criterion {
    /// The levels whose documents have not all been offered yet, from the cheapest.
    levels: Range<usize>,
    /// [`NO_MATCH`] for a required term.
    absence_cost: Cost,
    pub is_term: bool,
    /// How many documents it has tested, and how many stayed competitive.
    tested_count: u32,
    passed_count: u32,
}

/// The criteria of one segment.
pub(super) struct Criteria<'s> {
    set: &'s SourceSet<'s>,
    rules: &'s RuleSet,
    max_missing_count: u64,
    members: Vec<Member>,
    levels: Vec<Level>,
    pub criteria: Vec<Criterion>,
}

/// Ascending ordinals with their costs, and memory for scoring them.
#[derive(Default)]
pub(super) struct Batch {
    pub ordinals: Vec<u32>,
    pub costs: Vec<Cost>,
    title_lengths: Vec<u8>,
    pending_indexes: Vec<u32>,
    pending_ordinals: Vec<u32>,
    order: Vec<usize>,
}

impl<'s> Criteria<'s> {
    pub fn new(matches: &MatchSet<'_>, set: &'s SourceSet<'s>, rules: &'s RuleSet) -> Self {
        let (query, rule) = (&matches.query, matches.rule);
        // Criteria are numbered in blocks: terms, categories, pairs and equality.
        let [first_category, first_pair, equality] = [1, 2, 3].map(|block| block * MAX_TERM_COUNT);
        let is_last = |term: usize| term + 1 == query.term_count;
        let mut absence_costs = Vec::with_capacity(query.term_count * 3);
        absence_costs.extend((0..query.term_count).map(|term| {
            let is_required = rule.max_missing_count == 0 || rule.required_terms >> term & 1 != 0;
            (term, if is_required { NO_MATCH } else { rules.get_missing_cost(is_last(term)) })
        }));
        let categories = if rules.counts_categories { matches.category_terms } else { 0 };
        absence_costs.extend(
            iterate_terms(categories)
                .map(|term| (first_category + term, rules.get_category_cost(is_last(term)))),
        );
        absence_costs.extend(iterate_terms(query.number_pairs | query.word_pairs).map(|pair| {
            (first_pair + pair, rules.get_pair_cost(query.number_pairs >> pair & 1 != 0))
        }));
        absence_costs.push((equality, rules.get_unit(TextRule::Equality)));
        absence_costs.retain(|&(_, cost)| cost > 0);

        let mut members = Vec::with_capacity(set.sources.len() * 2);
        for (index, source) in (0..).zip(&set.sources) {
            let (Some(zone), coverage) = (source.zone, source.coverage) else { continue };
            let mut add_member = |criterion: usize, cost| {
                let (title_length, document_count) = (zone.title_length, source.document_count);
                members.push(Member {
                    criterion: criterion as u8,
                    cost,
                    title_length,
                    source: index,
                    document_count,
                })
            };
            for term in iterate_terms(coverage.terms) {
                add_member(term, rules.get_match_cost(source.kind, zone, is_last(term)));
            }
            let named_terms = match coverage.is_whole_query {
                true => categories,
                false if is_category_match(source) => categories & coverage.terms,
                false => 0,
            };
            iterate_terms(named_terms).for_each(|term| add_member(first_category + term, 0));
            iterate_terms(coverage.pairs).for_each(|pair| add_member(first_pair + pair, 0));
            if coverage.is_whole_query {
                add_member(equality, 0);
            }
        }
        members.sort_unstable();

        let (mut levels, mut criteria) =
            (Vec::with_capacity(members.len()), Vec::with_capacity(absence_costs.len()));
        for (criterion, absence_cost) in absence_costs {
            let mut start =
                members.partition_point(|member| usize::from(member.criterion) < criterion);
            let end = members.partition_point(|member| usize::from(member.criterion) <= criterion);
            let (first_level, mut first_count) = (levels.len(), None);
            for group in members[start..end].chunk_by(|left, right| left.cost == right.cost) {
                let title_lengths =
                    group.iter().fold(0, |lengths, member| lengths | 1 << member.title_length);
                levels.push(Level {
                    cost: group[0].cost,
                    members: start..start + group.len(),
                    title_lengths,
                });
                first_count.get_or_insert_with(|| {
                    group.iter().map(|member| u64::from(member.document_count)).sum::<u64>()
                });
                start += group.len();
            }
            // Before any test, the density of the first level estimates the pass rate.
            let passed_count = (first_count.unwrap_or(0) * 32
                / u64::from(set.view.document_count()))
            .min(32) as u32;
            let is_term = criterion < first_category;
            criteria.push(Criterion {
                levels: first_level..levels.len(),
                absence_cost,
                is_term,
                tested_count: 32,
                passed_count,
            });
        }
        Self {
            set,
            rules,
            max_missing_count: rule.max_missing_count.into(),
            members,
            levels,
            criteria,
        }
    }

    pub fn get_first_level(&self, criterion: usize) -> Option<&Level> {
        self.levels[self.criteria[criterion].levels.clone()].first()
    }

    pub fn get_members(&self, level: &Level) -> &[Member] {
        &self.members[level.members.clone()]
    }

    /// What a document pays beyond the first level of `criterion` if it is not in that level.
    pub fn get_next_increment(&self, criterion: usize) -> Cost {
        let Criterion { levels, absence_cost, .. } = &self.criteria[criterion];
        match &self.levels[levels.clone()] {
            [first, second, ..] => second.cost - first.cost,
            [first] => absence_cost - first.cost,
            [] => 0,
        }
    }

    /// Declares that every competitive document of the first level of `criterion` has been offered.
    pub fn drop_first_level(&mut self, criterion: usize) {
        self.criteria[criterion].levels.start += 1;
    }

    fn iterate_levels(
        &self,
        criterion: &Criterion,
        title_length: u8,
    ) -> impl Iterator<Item = &Level> {
        self.levels[criterion.levels.clone()]
            .iter()
            .filter(move |level| level.admits_length(title_length))
    }

    #[inline]
    fn is_match(&self, cost: Cost) -> bool {
        self.rules.get_penalty(cost, TextRule::MissingWords) <= self.max_missing_count
    }

    /// The least cost before the title length, of a document that is in no dropped level.
    fn sum_first_levels(&self, title_length: u8) -> Cost {
        let costs = self.criteria.iter().map(|criterion| {
            self.iterate_levels(criterion, title_length)
                .next()
                .map_or(criterion.absence_cost, |level| level.cost)
        });
        Some(costs.fold(0, Cost::saturating_add))
            .filter(|&cost| self.is_match(cost))
            .unwrap_or(NO_MATCH)
    }

    /// The least cost of a document that is in no dropped level. `title_length` is zero if unknown.
    pub fn compute_lower_bound(&self, title_length: u8) -> Cost {
        let first_levels =
            (0..self.criteria.len()).filter_map(|criterion| self.get_first_level(criterion));
        let min_length = if title_length > 0 {
            title_length
        } else {
            // Leaving a first level costs more than any title length.
            let lengths = first_levels.fold((0, u16::MAX), |(any, all), level| {
                (
                    any | level.title_lengths,
                    if level.is_in_titles() { all & level.title_lengths } else { all },
                )
            });
            ((lengths.0 & lengths.1 & !1).trailing_zeros() as u8).min(NO_TITLE)
        };
        self.sum_first_levels(title_length).saturating_add(min_length.into())
    }

    /// Computes the costs of `batch.ordinals`, and removes those that reach `limit`. A document of a
    /// dropped level gets too high a cost. `driver` is a criterion whose first level has every
    /// document in a title of the given length.
    pub fn score_batch(
        &mut self,
        batch: &mut Batch,
        driver: Option<(usize, u8)>,
        limit: Cost,
        scratch: &mut Scratch,
    ) {
        let title_length = driver.map_or(0, |(_, length)| length);
        let base_cost = self.sum_first_levels(title_length);
        batch.costs.clear();
        batch.costs.resize(batch.ordinals.len(), base_cost);
        batch.title_lengths.clear();
        batch
            .title_lengths
            .resize(batch.ordinals.len(), if title_length == 0 { NO_TITLE } else { title_length });
        let mut order = std::mem::take(&mut batch.order);
        order.clear();
        order.extend(
            (0..self.criteria.len())
                .filter(|&index| driver.is_none_or(|(known, _)| known != index)),
        );
        order.sort_unstable_by_key(|&index| {
            let criterion = &self.criteria[index];
            (u64::from(criterion.passed_count) << 10) / u64::from(criterion.tested_count)
        });
        for &index in &order {
            let tested_count = batch.ordinals.len() as u32;
            if tested_count == 0 || base_cost >= limit {
                break;
            }
            self.apply_criterion(
                &self.criteria[index],
                batch,
                (base_cost, title_length),
                limit,
                scratch,
            );
            let criterion = &mut self.criteria[index];
            criterion.tested_count = criterion.tested_count / 2 + tested_count;
            criterion.passed_count = criterion.passed_count / 2 + batch.ordinals.len() as u32;
        }
        batch.order = order;
        for (cost, &length) in batch.costs.iter_mut().zip(&batch.title_lengths) {
            *cost = cost.saturating_add(length.into());
        }
        batch.retain_below(limit);
    }

    /// Adds to each cost what `criterion` costs beyond its first level.
    fn apply_criterion(
        &self,
        criterion: &Criterion,
        batch: &mut Batch,
        (base_cost, title_length): (Cost, u8),
        limit: Cost,
        scratch: &mut Scratch,
    ) {
        let mut levels = self.iterate_levels(criterion, title_length).peekable();
        let Some(first_cost) = levels.peek().map(|level| level.cost) else { return };
        let Batch { ordinals, costs, title_lengths, pending_indexes, pending_ordinals, .. } = batch;
        pending_indexes.clear();
        pending_indexes.extend(0..ordinals.len() as u32);
        pending_ordinals.clone_from(ordinals);
        while let Some(level) = levels.next().filter(|_| !pending_indexes.is_empty()) {
            let level_cost = base_cost + (level.cost - first_cost);
            let members =
                self.get_members(level).iter().filter(|member| match member.title_length {
                    0 => true,
                    length => {
                        (title_length == 0 || length == title_length)
                            && level_cost + Cost::from(length) < limit
                    }
                });
            let get_mark = |member: &Member| {
                if member.title_length == 0 { NO_TITLE } else { member.title_length }
            };
            self.set.mark_documents(
                members.map(|member| (member.source, get_mark(member).into())),
                pending_ordinals,
                scratch,
            );

            // A document outside the level pays for the next one, and stays pending while it can.
            let increment =
                levels.peek().map_or(criterion.absence_cost, |next| next.cost) - level.cost;
            let (is_last, mut length) = (levels.peek().is_none(), 0);
            for position in 0..pending_indexes.len() {
                let (index, mark) = (pending_indexes[position], scratch.marks[position] as u8);
                let (cost, title_length) =
                    (&mut costs[index as usize], &mut title_lengths[index as usize]);
                *title_length = (*title_length - 1).min(mark.wrapping_sub(1)) + 1;
                *cost = cost.saturating_add(if mark == 0 { increment } else { 0 });
                (pending_indexes[length], pending_ordinals[length]) =
                    (index, pending_ordinals[position]);
                length += usize::from((mark == 0) & (*cost < limit));
            }
            pending_indexes.truncate(length);
            pending_ordinals.truncate(length);
            if is_last && criterion.is_term {
                for &index in pending_indexes.iter() {
                    let cost = &mut costs[index as usize];
                    *cost = if criterion.absence_cost != NO_MATCH && self.is_match(*cost) {
                        *cost
                    } else {
                        NO_MATCH
                    };
                }
            }
        }
        batch.retain_below(limit);
    }
}

impl Batch {
    fn retain_below(&mut self, limit: Cost) {
        let (mut length, count) = (0, self.ordinals.len());
        let (ordinals, costs, title_lengths) =
            (&mut self.ordinals[..], &mut self.costs[..count], &mut self.title_lengths[..count]);
        for index in 0..count {
            (ordinals[length], costs[length], title_lengths[length]) =
                (ordinals[index], costs[index], title_lengths[index]);
            length += usize::from(costs[index] < limit);
        }
        self.ordinals.truncate(length);
        self.costs.truncate(length);
        self.title_lengths.truncate(length);
    }

    /// Keeps the documents that `retain` keeps of a copy of the ordinals, and those that cost less
    /// than `exempt_limit`.
    pub fn retain_scored(&mut self, exempt_limit: Cost, retain: impl FnOnce(&mut Vec<u32>)) {
        self.pending_ordinals.clone_from(&self.ordinals);
        retain(&mut self.pending_ordinals);
        if self.pending_ordinals.len() < self.ordinals.len() {
            let mut kept = self.pending_ordinals.iter().peekable();
            for (ordinal, cost) in self.ordinals.iter().zip(&mut self.costs) {
                if kept.next_if_eq(&ordinal).is_none() && *cost >= exempt_limit {
                    *cost = NO_MATCH;
                }
            }
            self.retain_below(NO_MATCH);
        }
    }
}
