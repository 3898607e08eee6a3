//! Splits the cost of a document into independent criteria, and derives bounds from them.
//!
//! A *criterion* is a term, a term in a category, a pair of terms, or equality with the query. Its
//! sources form *levels* of equal cost. A document pays for each criterion the cost of the first level
//! that has it, or the cost of absence. Then it pays for the length of its title, if one of those
//! levels has it there.

use std::ops::Range;

use super::filter::DocumentFilter;
use super::match_scan::MatchScan;
use super::match_set::{MatchSet, is_category_match};
use super::rules::{Cost, NO_MATCH, NO_TITLE, RuleSet, TextRule};
use super::sources::{SourceSet, Union};
use crate::query::{MAX_TERM_COUNT, iterate_terms};

/// A level is rare if a lower share of the tested documents is in it. The second number applies once
/// the page is full of documents that are in all first levels.
const RARE_HIT_RATES: [f32; 2] = [1.0 / 8.0, 1.0 / 64.0];
/// A level's density counts as much toward its hit rate as this many tests.
const PRIOR_TEST_COUNT: f32 = 4.0;
const MIN_SIGNIFICANT_TEST_COUNT: f32 = 24.0;

/// What is known about the titles of some documents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Titles {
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
    /// How many documents have been tested against it as the first level, and how many it had.
    tested_count: f32,
    hit_count: f32,
}

impl Level {
    #[inline]
    fn admit_titles(&self, titles: Titles) -> bool {
        match titles {
            Titles::Unknown => true,
            Titles::Length(length) => self.title_lengths & (1 | 1 << length) != 0,
        }
    }

    pub fn is_in_titles(&self) -> bool {
        self.title_lengths & 1 == 0
    }
}

struct Criterion {
    /// The levels whose documents have not all been offered yet, from the cheapest.
    levels: Range<usize>,
    /// [`NO_MATCH`] for a required term.
    absence_cost: Cost,
    /// The index of the term, if it is one.
    term: Option<usize>,
}

/// The criteria of one segment.
pub(super) struct Criteria<'s> {
    pub set: &'s SourceSet<'s>,
    /// The bits of a cost that count missing terms, and their greatest allowed value.
    missing_mask: Cost,
    max_missing_cost: Cost,
    max_missing_count: u32,
    members: Vec<Member>,
    levels: Vec<Level>,
    criteria: Vec<Criterion>,
}

impl<'s> Criteria<'s> {
    pub fn new(matches: &MatchSet<'_>, set: &'s SourceSet<'s>, rules: &RuleSet) -> Self {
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
                    tested_count: PRIOR_TEST_COUNT,
                    hit_count: PRIOR_TEST_COUNT * density,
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
        self.get_first_level(criterion).map_or(1.0, |level| level.hit_count / level.tested_count)
    }

    pub fn record_hits(&mut self, criterion: usize, hit_count: usize, tested_count: usize) {
        if let Some(level) = self.levels[self.criteria[criterion].levels.clone()].first_mut() {
            level.hit_count += hit_count as f32;
            level.tested_count += tested_count as f32;
        }
    }

    /// The criterion other than `driver` whose first level keeps the bound out of reach, if any.
    pub fn find_rare_level(&self, driver: usize, is_page_at_bound: bool) -> Option<usize> {
        let is_rare = |&index: &usize| {
            index != driver
                && self
                    .get_first_level(index)
                    .is_some_and(|level| level.tested_count >= MIN_SIGNIFICANT_TEST_COUNT)
                && self.get_hit_rate(index) < RARE_HIT_RATES[usize::from(is_page_at_bound)]
        };
        let get_gain = |index: usize| {
            self.get_next_increment(index) as f32 / (self.get_hit_rate(index) + 1e-3)
        };
        (0..self.criteria.len())
            .filter(is_rare)
            .max_by(|&left, &right| get_gain(left).total_cmp(&get_gain(right)))
    }

    /// A scan from `first_ordinal` of the matches that may cost less than `limit` and are in no dropped
    /// level. With a `criterion`, it finds only those in its first level.
    pub fn create_scan(
        &self,
        criterion: Option<usize>,
        limit: Cost,
        filter: DocumentFilter<'s>,
        (first_ordinal, first_length): (u32, usize),
    ) -> MatchScan<'s> {
        let base_cost = self.sum_first_levels(Titles::Unknown);
        let unite_level = |level: &Level| {
            let members = self.get_members(level).iter();
            let competitive = members
                .clone()
                .filter(|member| base_cost + Cost::from(member.title_length) < limit);
            self.set.unite_members(
                competitive.clone().map(|member| member.source),
                competitive.count() == members.len(),
            )
        };
        // Every competitive document is in these levels, so the smallest may be a better driver.
        let (mut terms, mut necessary_levels) =
            (Vec::with_capacity(self.criteria.len()), Vec::new());
        for (index, Criterion { levels, absence_cost, term }) in self.criteria.iter().enumerate() {
            let first = self.levels[levels.clone()].first();
            let is_necessary = base_cost.saturating_add(self.get_next_increment(index)) >= limit;
            necessary_levels.extend(first.filter(|_| is_necessary && criterion != Some(index)));
            match (term, first) {
                (_, Some(first)) if criterion == Some(index) => {
                    terms.push((unite_level(first), true))
                }
                (Some(_), None) => terms.push((Union::default(), false)),
                (Some(term), Some(first)) => {
                    let is_required = base_cost.saturating_add(absence_cost - first.cost) >= limit;
                    terms.push((
                        self.set.select_union(|coverage| coverage.terms >> term & 1 != 0),
                        is_required,
                    ));
                }
                (None, _) => {}
            }
        }
        let min_count = terms
            .iter()
            .filter(|(_, is_required)| *is_required)
            .map(|(union, _)| union.document_count)
            .min();
        let smallest =
            necessary_levels.into_iter().map(unite_level).min_by_key(|union| union.document_count);
        terms.extend(
            smallest
                .filter(|it| min_count.is_none_or(|count| it.document_count * 2 < count))
                .map(|it| (it, true)),
        );
        MatchScan::from_terms(
            self.set,
            terms,
            self.max_missing_count,
            filter,
            first_ordinal,
            first_length,
        )
        .exclude_negated()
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

    /// The least cost before the title length, of a document that is in no dropped level.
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

    /// The least cost of a document that is in no dropped level.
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
