//! Splits the cost of a document into independent criteria, and derives bounds from them.
//!
//! A *criterion* is a term, a term in a category, a pair of terms, or equality with the query. Its
//! sources form *levels* of equal cost. A document pays for each criterion the cost of the first level
//! that has it, or the cost of absence. Then it pays for the length of its title, if one of those
//! levels has it there.

use std::cell::Cell;
use std::ops::Range;

use itertools::Itertools;
use smallvec::SmallVec;

use super::rules::{Cost, NO_MATCH, NO_TITLE, RuleSet, TermWeight, TextRule};
use crate::query::{MAX_TERM_COUNT, iterate_terms};
use crate::ranking::plan::match_set::{MatchSet, is_category_match};
use crate::ranking::plan::sources::SourceSet;
use crate::ranking::scan::match_scan::Condition;
use crate::ranking::scan::union::{Run, Union};

/// A level of all title lengths is probed as a whole only if it has at most this many runs.
const MAX_PROBED_TITLE_RUNS: usize = 3;
/// A level's density counts as much toward its hit rate as this many tests.
const PRIOR_TEST_COUNT: f32 = 4.0;

/// What is known about the titles of some documents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Titles {
    Unknown,
    /// Zero if they have none.
    Length(u8),
}

impl Titles {
    /// Whether a source whose title length is `length`, or zero outside titles, can have one of them.
    #[inline]
    pub fn admit_length(self, length: u8) -> bool {
        length == 0 || self == Self::Unknown || self == Self::Length(length)
    }
}

/// A source of a level.
#[derive(Clone, Copy)]
pub(crate) struct Member {
    criterion: u8,
    cost: Cost,
    /// Zero outside titles.
    pub title_length: u8,
    pub source: u32,
    pub document_count: u32,
}

impl Member {
    /// One integer compares without a branch.
    #[inline]
    fn get_sort_key(&self) -> u128 {
        let Self { criterion, cost, title_length, source, .. } = *self;
        (u128::from(criterion) << 64 | u128::from(cost)) << 40
            | u128::from(title_length) << 32
            | u128::from(source)
    }
}

#[derive(Clone)]
pub(crate) struct Level {
    pub cost: Cost,
    /// Ordered by title length.
    members: Range<usize>,
    /// Bit `n` is set if a member has title length `n`.
    title_lengths: u16,
    /// How many documents have been tested against it, and how many it had.
    tested_count: Cell<f32>,
    hit_count: Cell<f32>,
}

impl Level {
    #[inline]
    fn admit_titles(&self, titles: Titles) -> bool {
        match titles {
            Titles::Unknown => true,
            Titles::Length(length) => self.title_lengths & (1 | 1 << length) != 0,
        }
    }

    pub fn get_hit_rate(&self) -> f32 {
        self.hit_count.get() / self.tested_count.get()
    }

    pub fn record_hits(&self, hit_count: u32, tested_count: u32) {
        self.hit_count.update(|count| count + hit_count as f32);
        self.tested_count.update(|count| count + tested_count as f32);
    }

    pub fn is_in_titles(&self) -> bool {
        self.title_lengths & 1 == 0
    }
}

#[derive(Clone)]
struct Criterion {
    /// The levels whose documents have not all been offered yet, from the cheapest.
    levels: Range<usize>,
    /// [`NO_MATCH`] for a required term.
    absence_cost: Cost,
    /// The index of the term, if it is one.
    term: Option<usize>,
}

/// The criteria of one segment.
#[derive(Clone)]
pub(crate) struct Criteria<'s> {
    pub set: &'s SourceSet<'s>,
    /// The bits of a cost that count missing terms, and their greatest allowed value.
    missing_mask: Cost,
    max_missing_cost: Cost,
    max_missing_count: u32,
    members: Vec<Member>,
    levels: Vec<Level>,
    /// The terms come first, in their order.
    criteria: Vec<Criterion>,
}

impl<'s> Criteria<'s> {
    pub fn new(matches: &MatchSet<'_>, set: &'s SourceSet<'s>, rules: &RuleSet) -> Self {
        let (query, rule) = (&matches.query, matches.rule);
        // Criteria are numbered in blocks: terms, categories, pairs and equality.
        let [first_category, first_pair, equality] = [1, 2, 3].map(|block| block * MAX_TERM_COUNT);
        let get_weight = |term| TermWeight::from_query(query, term);
        let mut absence_costs = SmallVec::<[_; 16]>::new();
        absence_costs.extend((0..query.term_count).map(|term| {
            let is_required = rule.max_missing_count == 0 || rule.required_terms >> term & 1 != 0;
            (term, if is_required { NO_MATCH } else { rules.get_missing_cost(get_weight(term)) })
        }));
        let categories = if rules.counts_categories { matches.category_terms } else { 0 };
        absence_costs.extend(
            iterate_terms(categories)
                .map(|term| (first_category + term, rules.get_category_cost(get_weight(term)))),
        );
        absence_costs.extend(iterate_terms(query.number_pairs | query.word_pairs).map(|pair| {
            (first_pair + pair, rules.get_pair_cost(query.number_pairs >> pair & 1 != 0))
        }));
        absence_costs.push((equality, rules.get_unit(TextRule::Equality)));
        absence_costs.retain(|&mut (_, cost)| cost > 0);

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
                add_member(term, rules.get_term_cost(query, term, source, zone));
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
        members.sort_unstable_by_key(Member::get_sort_key);

        let (mut levels, mut criteria) =
            (Vec::with_capacity(members.len()), Vec::with_capacity(absence_costs.len()));
        for (criterion, absence_cost) in absence_costs {
            let mut start =
                members.partition_point(|member| usize::from(member.criterion) < criterion);
            let end = members.partition_point(|member| usize::from(member.criterion) <= criterion);
            let first_level = levels.len();
            for group in members[start..end].chunk_by(|left, right| left.cost == right.cost) {
                let title_lengths =
                    group.iter().fold(0, |lengths, member| lengths | 1 << member.title_length);
                let document_count: f32 =
                    group.iter().map(|member| member.document_count as f32).sum();
                let density = (document_count / set.view.document_count() as f32).min(1.0);
                levels.push(Level {
                    cost: group[0].cost,
                    members: start..start + group.len(),
                    title_lengths,
                    tested_count: PRIOR_TEST_COUNT.into(),
                    hit_count: (PRIOR_TEST_COUNT * density).into(),
                });
                start += group.len();
            }
            let term = (criterion < first_category).then_some(criterion);
            criteria.push(Criterion { levels: first_level..levels.len(), absence_cost, term });
        }
        Self {
            set,
            missing_mask: rules.get_mask(TextRule::MissingWords),
            max_missing_cost: rules.get_unit(TextRule::MissingWords)
                * u64::from(rule.max_missing_count),
            max_missing_count: rule.max_missing_count,
            members,
            levels,
            criteria,
        }
    }

    pub fn count_criteria(&self) -> usize {
        self.criteria.len()
    }

    /// [`NO_MATCH`] for a required term.
    pub fn get_absence_cost(&self, criterion: usize) -> Cost {
        self.criteria[criterion].absence_cost
    }

    /// The estimated share of candidates that are in the first level of `criterion`.
    pub fn get_hit_rate(&self, criterion: usize) -> f32 {
        self.get_first_level(criterion).map_or(1.0, Level::get_hit_rate)
    }

    /// The part of `margin` that a candidate is expected to lose by missing the first level of `criterion`.
    pub fn estimate_charge(&self, criterion: usize, margin: Cost) -> f32 {
        (1.0 - self.get_hit_rate(criterion)) * self.get_next_increment(criterion).min(margin) as f32
    }

    pub fn has_titles(&self) -> bool {
        self.criteria
            .iter()
            .any(|it| self.levels[it.levels.clone()].iter().any(|it| it.title_lengths > 1))
    }

    pub fn get_run(&self, member: &Member) -> Run<'s> {
        self.set.get_run(&self.set.sources[member.source as usize])
    }

    pub fn unite_members<'m>(&self, members: impl Iterator<Item = &'m Member>) -> Union<'s> {
        let mut sources = SmallVec::<[u32; 16]>::from_iter(members.map(|member| member.source));
        sources.sort_unstable();
        let sources = sources.into_iter().dedup();
        sources.map(|source| self.set.get_run(&self.set.sources[source as usize])).collect()
    }

    /// A superset of [`Self::unite_members`] that is faster to probe.
    pub fn cover_members<'m>(&self, members: impl Iterator<Item = &'m Member>) -> Union<'s> {
        self.set.cover_sources(members.map(|member| member.source))
    }

    /// The members of each criterion's leading levels with at most `max_length` documents.
    pub fn list_short_levels(&self, max_length: u64) -> Vec<Member> {
        let is_short = |members: &&[Member]| {
            members.iter().map(|member| u64::from(member.document_count)).sum::<u64>() <= max_length
        };
        let levels = self.criteria.iter().flat_map(|criterion| {
            let levels = self.levels[criterion.levels.clone()].iter();
            levels.map(|level| self.get_members(level)).take_while(is_short)
        });
        levels.flatten().copied().collect()
    }

    /// A condition that every document meets that has such `titles`, is in no removed source and costs
    /// less than `limit`. Only matches meet it, if they are in the first level of `driver`.
    pub fn build_condition(
        &self,
        titles: Titles,
        driver: Option<usize>,
        limit: Cost,
    ) -> Condition<'s> {
        let (base_cost, negated) = (self.sum_first_levels(titles), self.set.collect_negated());
        let mut condition =
            Condition { slack: self.max_missing_count as usize, negated, ..Condition::default() };
        for (index, &Criterion { absence_cost, term, .. }) in self.criteria.iter().enumerate() {
            let mut levels = self.iterate_levels(index, titles);
            let Some(first) = levels.next() else {
                let terms = if absence_cost == NO_MATCH {
                    &mut condition.required
                } else {
                    &mut condition.optional
                };
                terms.extend(term.map(|_| Union::default()));
                continue;
            };
            if driver == Some(index) {
                continue;
            }
            let is_excluded = |cost: Cost| base_cost.saturating_add(cost - first.cost) >= limit;
            if is_excluded(levels.next().map_or(absence_cost, |second| second.cost)) {
                let members = self.get_members(first).iter().filter(|member| {
                    titles.admit_length(member.title_length)
                        && base_cost.saturating_add(member.title_length.into()) < limit
                });
                let union = self.cover_members(members);
                if titles != Titles::Unknown
                    || first.title_lengths <= 1
                    || union.get_runs().len() <= MAX_PROBED_TITLE_RUNS
                {
                    condition.required.push(union);
                    continue;
                }
            }
            let terms = if is_excluded(absence_cost) {
                &mut condition.required
            } else {
                &mut condition.optional
            };
            terms.extend(term.map(|term| self.set.collect_term(term)));
        }
        condition
    }

    /// The members of the first level of `criterion`, ordered by title length.
    pub fn get_first_members(&self, criterion: usize) -> &[Member] {
        self.get_first_level(criterion).map_or(&[], |level| self.get_members(level))
    }

    /// From the cheapest.
    pub fn get_levels(&self, criterion: usize) -> &[Level] {
        &self.levels[self.criteria[criterion].levels.clone()]
    }

    pub fn get_first_level(&self, criterion: usize) -> Option<&Level> {
        self.get_levels(criterion).first()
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

    /// Declares that every competitive document in the sources of `offered` has been offered.
    pub fn remove_members(&mut self, offered: &[Member]) {
        let mut is_offered = vec![false; self.set.sources.len()];
        offered.iter().for_each(|member| is_offered[member.source as usize] = true);
        self.remove_sources(|source| is_offered[source]);
    }

    /// Leaves the sources that a document without `term` can be in.
    pub fn remove_term(&mut self, term: usize) {
        let sources = &self.set.sources;
        self.remove_sources(|source| sources[source].coverage.terms >> term & 1 != 0);
    }

    /// A lower bound on the cost of a document without `term`.
    pub fn compute_bound_without(&self, term: usize) -> Cost {
        let increment =
            self.get_first_level(term).map_or(0, |it| self.get_absence_cost(term) - it.cost);
        let cost = self.sum_first_levels(Titles::Unknown).saturating_add(increment);
        if self.is_match(cost) { cost } else { NO_MATCH }
    }

    fn remove_sources(&mut self, is_removed: impl Fn(usize) -> bool) {
        for criterion in &mut self.criteria {
            let mut level_end = criterion.levels.start;
            for index in criterion.levels.clone() {
                let level = &mut self.levels[index];
                let members = level.members.clone();
                (level.members.end, level.title_lengths) = (members.start, 0);
                for position in members {
                    let member = self.members[position];
                    if !is_removed(member.source as usize) {
                        self.members[level.members.end] = member;
                        level.members.end += 1;
                        level.title_lengths |= 1 << member.title_length;
                    }
                }
                if !level.members.is_empty() {
                    self.levels.swap(level_end, index);
                    level_end += 1;
                }
            }
            criterion.levels.end = level_end;
        }
    }

    /// The remaining levels of `criterion` that can have a document with such `titles`.
    pub fn iterate_levels(&self, criterion: usize, titles: Titles) -> impl Iterator<Item = &Level> {
        self.levels[self.criteria[criterion].levels.clone()]
            .iter()
            .filter(move |level| level.admit_titles(titles))
    }

    /// Whether few enough terms are missing.
    #[inline]
    pub fn is_match(&self, cost: Cost) -> bool {
        cost & self.missing_mask <= self.max_missing_cost
    }

    /// The least cost before the title length, of a document that is in no removed source.
    pub fn sum_first_levels(&self, titles: Titles) -> Cost {
        let costs = self.criteria.iter().enumerate().map(|(index, criterion)| {
            self.iterate_levels(index, titles)
                .next()
                .map_or(criterion.absence_cost, |level| level.cost)
        });
        Some(costs.fold(0, Cost::saturating_add))
            .filter(|&cost| self.is_match(cost))
            .unwrap_or(NO_MATCH)
    }

    /// The least cost of a document that is in no removed source.
    pub fn compute_lower_bound(&self, titles: Titles) -> Cost {
        let first_levels =
            (0..self.criteria.len()).filter_map(|criterion| self.get_first_level(criterion));
        let min_length = if let Titles::Length(length) = titles {
            if length == 0 { NO_TITLE } else { length }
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
        self.sum_first_levels(titles).saturating_add(min_length.into())
    }
}
