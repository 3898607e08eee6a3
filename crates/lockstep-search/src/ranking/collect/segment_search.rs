//! The state of the search for the best documents of one segment, and the choice of its next step.
//! journal/intersections.md has the measurements behind the costs.

use std::borrow::Cow;

use super::collector::{Collector, SortedSegment};
use crate::ranking::plan::match_rule::MatchRule;
use crate::ranking::plan::match_set::KnownMatches;
use crate::ranking::scan::filter::DocumentFilter;
use crate::ranking::score::criteria::{Criteria, Member, Titles};
use crate::ranking::score::rules::{Cost, NO_MATCH, remove_title_length};

/// Titles are scanned from the shortest, which often ends early, so other levels count this much more.
const UNORDERED_LEVEL_COST: u64 = 4;
/// In nanoseconds: for planning a step, for each document of its level, and for scoring a match.
pub(crate) const STEP_COST: f32 = 3000.0;
const LEVEL_DOCUMENT_COST: f32 = 2.5;
pub(crate) const SCORING_COST: f32 = 16.0;
/// A step that can end early is expected to do so after this many matches for each hit.
const MATCHES_PER_HIT: f32 = 4.0;
/// After scoring this many documents, a step may turn to a level that has less than this share of them.
const MIN_TRIAL_LENGTH: f32 = 128.0;
const MAX_RARE_HIT_RATE: f32 = 1.0 / 16.0;

/// The numbers of documents that a step has read and scored so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trial {
    pub read_count: f32,
    pub scored_count: f32,
}

/// The search in one segment.
pub(crate) struct SegmentSearch<'a, 's> {
    pub segment: &'s SortedSegment<'a>,
    pub criteria: Cow<'s, Criteria<'s>>,
    pub filter: DocumentFilter<'s>,
    /// They pass the filter.
    pub known: &'s KnownMatches,
    /// Whether the search is only for the documents that lack some term.
    pub is_partial: bool,
    /// An upper bound on the number of documents that a scan of all matches tests.
    driver_count: f32,
    /// The expected number of matches that pass the filter.
    match_count: f32,
    /// No unseen document costs less. It is [`NO_MATCH`] once the search is finished.
    pub lower_bound: Cost,
    /// In nanoseconds, what the steps so far have cost.
    pub spent_cost: f32,
}

impl<'a, 's> SegmentSearch<'a, 's> {
    /// `density` is the share of the documents that match and pass the filter, if it is known.
    pub fn new(
        (segment, criteria, filter): (&'s SortedSegment<'a>, &'s Criteria<'s>, DocumentFilter<'s>),
        (known, density): (&'s KnownMatches, Option<f32>),
        mut rule: MatchRule,
        missing_term: Option<usize>,
    ) -> Self {
        let mut criteria = Cow::Borrowed(criteria);
        if let Some(term) = missing_term {
            criteria.to_mut().remove_term(term);
            rule.required_terms = rule.get_all_terms() & !(1 << term);
        }
        let driver_count = rule.count_rarest_terms(criteria.set).min(filter.document_count) as f32;
        let unlisted_count = (filter.segment_length - known.scanned_end) as f32;
        let match_count =
            density.map(|density| known.ordinals.len() as f32 + density * unlisted_count);
        Self {
            segment,
            lower_bound: criteria.compute_lower_bound(Titles::Unknown),
            criteria,
            filter,
            known,
            is_partial: missing_term.is_some(),
            driver_count,
            match_count: match_count.unwrap_or(driver_count).min(driver_count),
            spent_cost: 0.0,
        }
    }

    pub fn is_competitive(&self, member: &Member, limit: Cost) -> bool {
        remove_title_length(self.lower_bound) + Cost::from(member.title_length) < limit
    }

    /// Whether the segment is finished after the first level of `criterion`.
    fn is_final(&self, criterion: usize, limit: Cost) -> bool {
        let increment = self.criteria.get_next_increment(criterion);
        remove_title_length(self.lower_bound).saturating_add(increment) >= limit
    }

    /// Returns the size and the criterion of the level to scan next. A level after which the search
    /// ends is preferred to one that only raises the bound.
    pub fn choose_level(&self, limit: Cost, collector: &Collector<'_, '_>) -> Option<(u64, usize)> {
        let criteria = &self.criteria;
        let levels = (0..criteria.count_criteria())
            .filter_map(|index| Some((index, criteria.get_first_level(index)?)));
        let has_titles = levels.clone().any(|(_, level)| level.is_in_titles());
        let estimate_cost = |(index, _)| {
            let (mut count, mut cost) = (0, 0);
            let members = criteria.get_first_members(index).iter();
            for member in members.filter(|member| self.is_competitive(member, limit)) {
                let factor =
                    if has_titles && member.title_length == 0 { UNORDERED_LEVEL_COST } else { 1 };
                count += u64::from(member.document_count);
                cost += u64::from(member.document_count) * factor;
            }
            // A rule after a sort rule cannot exclude any document.
            let is_after_sort = collector.follows_sort_rule(criteria.get_absence_cost(index));
            (is_after_sort, cost * if self.is_final(index, limit) { 2 } else { 3 }, count, index)
        };
        levels.map(estimate_cost).min().map(|(.., count, index)| (count, index))
    }

    /// Whether scoring all matches costs less than the next step and the earlier ones.
    pub fn should_score_all(
        &self,
        level_count: u64,
        criterion: usize,
        limit: Cost,
        hit_count: usize,
    ) -> bool {
        let Self { filter, known, driver_count, match_count, spent_cost, is_partial, .. } = *self;
        let unlisted_share = match 1.0 - known.scanned_end as f32 / filter.segment_length as f32 {
            share if is_partial => share.ceil(),
            share => share,
        };
        let mut level_cost = level_count as f32 * LEVEL_DOCUMENT_COST;
        if limit == NO_MATCH || self.is_final(criterion, limit) {
            level_cost *= (hit_count as f32 * MATCHES_PER_HIT / match_count).min(1.0);
        }
        driver_count * unlisted_share * LEVEL_DOCUMENT_COST + match_count * SCORING_COST
            <= spent_cost + 2.0 * STEP_COST + level_cost
    }

    /// A criterion other than `driver` whose first level is so rare that intersecting it with the matches
    /// costs less than filling the page from the `remaining_count` documents of the step.
    pub fn find_rare_level(
        &self,
        driver: Option<usize>,
        trial: Trial,
        remaining_count: u64,
        hit_count: usize,
    ) -> Option<usize> {
        let Trial { read_count, scored_count } =
            Some(trial).filter(|it| it.scored_count >= MIN_TRIAL_LENGTH)?;
        let criteria = &self.criteria;
        let reads_per_match = (read_count / scored_count).max(1.0);
        let is_rare = |&index: &usize| {
            let members = criteria.get_first_members(index);
            let level_count: u64 =
                members.iter().map(|member| u64::from(member.document_count)).sum();
            let match_count = (hit_count as f32 / criteria.get_hit_rate(index))
                .min(remaining_count as f32 / reads_per_match);
            driver != Some(index)
                && criteria.get_hit_rate(index) < MAX_RARE_HIT_RATE
                && (level_count as f32).min(self.driver_count) * LEVEL_DOCUMENT_COST + STEP_COST
                    < match_count * (SCORING_COST + reads_per_match * LEVEL_DOCUMENT_COST)
        };
        (0..criteria.count_criteria())
            .filter(is_rare)
            .max_by_key(|&it| criteria.get_next_increment(it))
    }
}
