//! One step of the search for the best documents of a segment.
//!
//! A step reads the titles of a level from the shortest, which usually fills the page at once. From then
//! on, it intersects the level with every other level that a document needs to enter the page. If the
//! segment has few matches, it scores them all instead.

use std::borrow::Cow;

use lockstep_types::{WorkContext, WorkError};

use super::collector::{Collector, SortThreshold, SortedSegment};
use super::criteria::{Criteria, Member, Titles};
use super::filter::DocumentFilter;
use super::match_scan::{Condition, MatchScan};
use super::match_set::{KnownMatches, MatchRule};
use super::rules::{Cost, NO_MATCH, remove_title_length};
use super::scoring::{Scorer, WindowBounds};
use super::union::{Run, Scratch, Union};

/// The documents within the sort bound drive the scan once they are this many times fewer than the
/// remaining candidates.
const SORT_DRIVER_COST: u64 = 12;
const MIN_NARROWED_COUNT: u64 = 256;
/// Titles are scanned from the shortest, which often ends early, so other levels count this much more.
const UNORDERED_LEVEL_COST: u64 = 4;
/// One step offers all leading levels with at most this many documents.
const MAX_SHORT_LEVEL_LENGTH: u64 = 64;
/// In nanoseconds: for planning a step, for each document of its level, and for scoring a match.
const STEP_COST: f32 = 3000.0;
const LEVEL_DOCUMENT_COST: f32 = 2.5;
const SCORING_COST: f32 = 16.0;
/// A step that can end early is expected to do so after this many matches for each hit.
const MATCHES_PER_HIT: f32 = 4.0;
/// A scan is planned again under a lower limit if its rest costs more nanoseconds than this.
const MIN_REPLANNED_COST: f32 = 2000.0;
/// After scoring this many documents, a step may turn to a level that has less than this share of them.
const MIN_TRIAL_LENGTH: f32 = 128.0;
const MAX_RARE_HIT_RATE: f32 = 1.0 / 16.0;
/// Matches are collected for scoring until there are up to this many. The second number applies with a
/// sort rule, whose bound rejects most of them at once.
const MAX_JOINED_LENGTHS: [usize; 2] = [1024, 8192];
/// The listed matches are scored in windows of this length, each from its shortest titles.
const LISTED_WINDOW_LENGTH: usize = 2048;

/// The search in one segment.
pub(super) struct SegmentSearch<'a, 's> {
    segment: &'s SortedSegment<'a>,
    criteria: Cow<'s, Criteria<'s>>,
    filter: DocumentFilter<'s>,
    /// They pass the filter.
    known: &'s KnownMatches,
    /// Whether the search is only for the documents that lack some term.
    is_partial: bool,
    /// An upper bound on the number of documents that a scan of all matches tests.
    driver_count: f32,
    /// The expected number of matches that pass the filter.
    match_count: f32,
    /// No unseen document costs less. It is [`NO_MATCH`] once the search is finished.
    pub lower_bound: Cost,
    /// In nanoseconds, what the steps so far have cost.
    spent_cost: f32,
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
}

/// What one scan reads.
struct Scope<'s> {
    /// The scan reads only these documents.
    documents: Option<Union<'s>>,
    bounds: WindowBounds,
    first_ordinal: u32,
    /// The documents that the step would read after these. `None` prevents [`Outcome::Narrowed`].
    later_count: Option<u64>,
}

enum Outcome {
    Scanned,
    /// Few documents are in the first level of this criterion, so offering those is faster.
    Abandoned(usize),
    /// Only these documents can still win by their sort key.
    Narrowed(Vec<u32>),
}

pub(super) struct Step<'t, 'a, 's, 'r> {
    search: &'t mut SegmentSearch<'a, 's>,
    collector: &'t mut Collector<'a, 'r>,
    work: &'t WorkContext,
    scorer: &'t mut Scorer,
    scratch: &'t mut Scratch,
    /// The numbers of documents that the step has read and scored, while it may be abandoned.
    trial_counts: Option<(f32, f32)>,
}

impl<'t, 'a, 's, 'r> Step<'t, 'a, 's, 'r> {
    pub fn new(
        search: &'t mut SegmentSearch<'a, 's>,
        collector: &'t mut Collector<'a, 'r>,
        (work, scorer, scratch): (&'t WorkContext, &'t mut Scorer, &'t mut Scratch),
    ) -> Self {
        Self { search, collector, work, scorer, scratch, trial_counts: None }
    }

    /// Offers some documents, and raises the lower bound of the search.
    pub fn run(mut self) -> Result<(), WorkError> {
        self.search.lower_bound = self.offer_documents()?.map_or(NO_MATCH, |members| {
            self.search.criteria.to_mut().remove_members(&members);
            self.search.criteria.compute_lower_bound(Titles::Unknown)
        });
        Ok(())
    }

    /// Returns the members whose documents it has offered, or `None` if the search is finished.
    fn offer_documents(&mut self) -> Result<Option<Vec<Member>>, WorkError> {
        let limit = self.get_cost_limit(0);
        let Some((level_count, criterion)) =
            self.choose_level(limit).filter(|_| self.search.lower_bound < limit)
        else {
            return Ok(None);
        };
        let (mut outcome, mut offered) = if self.should_score_all(level_count, criterion, limit) {
            (self.scan_matches()?, None)
        } else if level_count <= MAX_SHORT_LEVEL_LENGTH {
            let mut members = self.search.criteria.list_short_levels(MAX_SHORT_LEVEL_LENGTH);
            members.extend(self.search.criteria.get_first_members(criterion));
            let criteria = &self.search.criteria;
            let competitive = members.iter().filter(|it| self.is_competitive(it, limit));
            let documents = criteria.unite_members(competitive);
            (self.scan_documents(Some(documents), 0, None)?, Some(members))
        } else {
            self.trial_counts = Some((0.0, 0.0));
            self.scan_first_level(criterion, !self.collector.has_sort_rule())?
        };
        self.trial_counts = None;
        if let Outcome::Abandoned(criterion) = outcome {
            (outcome, offered) = self.scan_first_level(criterion, false)?;
        }
        self.search.spent_cost += STEP_COST;
        let Outcome::Narrowed(documents) = outcome else { return Ok(offered) };
        self.scan_documents(Some(Union::from_run(Run::Array(&documents))), 0, None)?;
        Ok(None)
    }

    fn get_cost_limit(&self, first_ordinal: u32) -> Cost {
        self.collector.get_cost_limit(self.search.segment, first_ordinal)
    }

    fn is_competitive(&self, member: &Member, limit: Cost) -> bool {
        remove_title_length(self.search.lower_bound) + Cost::from(member.title_length) < limit
    }

    /// Whether the segment is finished after the first level of `criterion`.
    fn is_final(&self, criterion: usize, limit: Cost) -> bool {
        let increment = self.search.criteria.get_next_increment(criterion);
        remove_title_length(self.search.lower_bound).saturating_add(increment) >= limit
    }

    /// Returns the size and the criterion of the level to scan next. A level after which the search
    /// ends is preferred to one that only raises the bound.
    fn choose_level(&self, limit: Cost) -> Option<(u64, usize)> {
        let criteria = &self.search.criteria;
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
            let is_after_sort = self.collector.follows_sort_rule(criteria.get_absence_cost(index));
            (is_after_sort, cost * if self.is_final(index, limit) { 2 } else { 3 }, count, index)
        };
        levels.map(estimate_cost).min().map(|(.., count, index)| (count, index))
    }

    /// Whether scoring all matches costs less than the next step and the earlier ones.
    fn should_score_all(&self, level_count: u64, criterion: usize, limit: Cost) -> bool {
        let SegmentSearch {
            filter, known, driver_count, match_count, spent_cost, is_partial, ..
        } = *self.search;
        let unlisted_share = match 1.0 - known.scanned_end as f32 / filter.segment_length as f32 {
            share if is_partial => share.ceil(),
            share => share,
        };
        let mut level_cost = level_count as f32 * LEVEL_DOCUMENT_COST;
        if limit == NO_MATCH || self.is_final(criterion, limit) {
            level_cost *= (self.collector.capacity as f32 * MATCHES_PER_HIT / match_count).min(1.0);
        }
        driver_count * unlisted_share * LEVEL_DOCUMENT_COST + match_count * SCORING_COST
            <= spent_cost + 2.0 * STEP_COST + level_cost
    }

    /// Scans the first level of `criterion`, and returns its members. Unless the shortest titles are
    /// likely to end the scan, one pass over a bitmap of all titles is faster.
    fn scan_first_level(
        &mut self,
        criterion: usize,
        may_end_early: bool,
    ) -> Result<(Outcome, Option<Vec<Member>>), WorkError> {
        let SegmentSearch { ref criteria, lower_bound, .. } = *self.search;
        let members = criteria.get_first_members(criterion).to_vec();
        let cover = (!may_end_early).then(|| criteria.cover_members(members.iter()));
        let outcome = match cover.filter(|cover| cover.get_runs().iter().any(|run| run.is_bitmap()))
        {
            None => self.scan_level(criterion, &members)?,
            documents => {
                let bounds = WindowBounds {
                    titles: Titles::Unknown,
                    criterion: Some(criterion),
                    lower_bound,
                };
                self.run_scan(Scope { documents, bounds, first_ordinal: 0, later_count: Some(0) })?
            }
        };
        Ok((outcome, Some(members)))
    }

    /// Scans `members`, the first level of `criterion`, one title length at a time, from the lowest bound.
    fn scan_level(&mut self, criterion: usize, members: &[Member]) -> Result<Outcome, WorkError> {
        let criteria = &self.search.criteria;
        let groups = members.chunk_by(|left, right| left.title_length == right.title_length);
        let mut groups = Vec::from_iter(groups.map(|group| {
            let count: u64 = group.iter().map(|member| u64::from(member.document_count)).sum();
            let titles = match group[0].title_length {
                0 => Titles::Unknown,
                length => Titles::Length(length),
            };
            (criteria.compute_lower_bound(titles), count, titles, group)
        }));
        groups.sort_unstable_by_key(|&(lower_bound, count, ..)| (lower_bound, count));
        for (number, &(lower_bound, _, titles, group)) in groups.iter().enumerate() {
            let limit = self.get_cost_limit(0);
            if lower_bound >= limit {
                break;
            }
            let later_groups = groups[number + 1..].iter().filter(|group| group.0 < limit);
            let scope = Scope {
                documents: Some(self.search.criteria.unite_members(group.iter())),
                bounds: WindowBounds { titles, criterion: Some(criterion), lower_bound },
                first_ordinal: 0,
                later_count: Some(later_groups.map(|group| group.1).sum()),
            };
            match self.run_scan(scope)? {
                Outcome::Scanned => {}
                outcome => return Ok(outcome),
            }
        }
        Ok(Outcome::Scanned)
    }

    /// Scores the listed matches, and then those that follow them.
    fn scan_matches(&mut self) -> Result<Outcome, WorkError> {
        let SegmentSearch { segment, known, lower_bound, filter, is_partial, .. } = *self.search;
        if is_partial {
            return self.scan_documents(None, 0, Some(0));
        }
        for ordinals in known.ordinals.chunks(LISTED_WINDOW_LENGTH) {
            self.work.check_cancellation()?;
            if lower_bound >= self.get_cost_limit(ordinals[0]) {
                return Ok(Outcome::Scanned);
            }
            ordinals.clone_into(&mut self.scorer.window);
            let bounds = WindowBounds { titles: Titles::Unknown, criterion: None, lower_bound };
            self.scorer.offer_window(
                (segment, &self.search.criteria),
                bounds,
                self.collector,
                self.scratch,
            );
        }
        match known.scanned_end < filter.segment_length {
            true => self.scan_documents(None, known.scanned_end, Some(0)),
            false => Ok(Outcome::Scanned),
        }
    }

    fn scan_documents(
        &mut self,
        documents: Option<Union<'_>>,
        first_ordinal: u32,
        later_count: Option<u64>,
    ) -> Result<Outcome, WorkError> {
        let (titles, lower_bound) = (Titles::Unknown, self.search.lower_bound);
        self.run_scan(Scope {
            documents,
            bounds: WindowBounds { titles, criterion: None, lower_bound },
            first_ordinal,
            later_count,
        })
    }

    /// A scan from `first_ordinal` of the matches in `scope` that may cost less than `limit`.
    fn create_scan<'c>(&self, scope: &Scope<'c>, limit: Cost, first_ordinal: u32) -> MatchScan<'c>
    where
        's: 'c,
    {
        let mut condition: Condition<'c> = self.search.criteria.build_condition(
            scope.bounds.titles,
            scope.bounds.criterion,
            limit,
        );
        condition.required.extend(scope.documents.clone());
        let SegmentSearch { segment, known, mut filter, .. } = *self.search;
        if known.scanned_end == filter.segment_length {
            condition.required.push(Union::from_run(Run::Array(&known.ordinals)));
            (condition.negated, filter) =
                (Union::default(), DocumentFilter::accept_all(segment.view));
        }
        MatchScan::new(condition, filter, first_ordinal)
    }

    /// Offers the competitive documents of `scope`.
    fn run_scan(&mut self, scope: Scope<'_>) -> Result<Outcome, WorkError> {
        let mut planned_limit = self.get_cost_limit(scope.first_ordinal);
        if scope.bounds.lower_bound >= planned_limit
            || scope.documents.as_ref().is_some_and(Union::is_empty)
        {
            return Ok(Outcome::Scanned);
        }
        let mut scan = self.create_scan(&scope, planned_limit, scope.first_ordinal);
        let is_sorted = self.collector.has_sort_rule();
        let max_joined_length =
            MAX_JOINED_LENGTHS[usize::from(is_sorted)].max(self.collector.capacity);
        let mut joined_length = match is_sorted && planned_limit != NO_MATCH {
            true => MAX_JOINED_LENGTHS[0],
            false => self.collector.capacity,
        };
        loop {
            let (window, scratch) = (&mut self.scorer.window, &mut *self.scratch);
            let (unspent_cost, previous_share) = (scan.estimate_cost(), scan.get_unread_share());
            // Scoring has a cost for each batch, and an intersection is often sparse.
            window.clear();
            while window.len() < joined_length
                && scan.advance(joined_length - window.len(), window, scratch)
            {
                self.work.check_cancellation()?;
            }
            joined_length = joined_length.saturating_mul(3).min(max_joined_length);
            self.search.spent_cost +=
                unspent_cost - scan.estimate_cost() + window.len() as f32 * SCORING_COST;
            if let Some((read_count, scored_count)) = &mut self.trial_counts {
                *read_count +=
                    scan.driver_count as f32 * (previous_share - scan.get_unread_share());
                *scored_count += window.len() as f32;
            }
            let SegmentSearch { segment, criteria, .. } = &*self.search;
            self.scorer.offer_window(
                (segment, criteria),
                scope.bounds,
                self.collector,
                self.scratch,
            );

            let is_finished = scan.next_ordinal == self.search.filter.segment_length;
            let limit = if is_finished { 0 } else { self.get_cost_limit(scan.next_ordinal) };
            let unread_count = (scan.driver_count as f32 * scan.get_unread_share()) as u64;
            let remaining_count = scope.later_count.map_or(0, |count| count + unread_count);
            if let Some(documents) = self.narrow_by_sort_key(remaining_count) {
                return Ok(Outcome::Narrowed(documents));
            } else if scope.bounds.lower_bound >= limit {
                return Ok(Outcome::Scanned);
            } else if let Some(criterion) =
                self.find_rare_level(scope.bounds.criterion, remaining_count)
            {
                return Ok(Outcome::Abandoned(criterion));
            } else if remove_title_length(limit) != remove_title_length(planned_limit)
                && scan.estimate_cost() > MIN_REPLANNED_COST
            {
                (scan, planned_limit) = (self.create_scan(&scope, limit, scan.next_ordinal), limit);
            }
        }
    }

    /// A criterion other than `driver` whose first level is so rare that intersecting it with the matches
    /// costs less than filling the page from the `remaining_count` documents of the step.
    fn find_rare_level(&self, driver: Option<usize>, remaining_count: u64) -> Option<usize> {
        let (read_count, scored_count) = self.trial_counts.filter(|it| it.1 >= MIN_TRIAL_LENGTH)?;
        let criteria = &self.search.criteria;
        let reads_per_match = (read_count / scored_count).max(1.0);
        let is_rare = |&index: &usize| {
            let members = criteria.get_first_members(index);
            let level_count: u64 =
                members.iter().map(|member| u64::from(member.document_count)).sum();
            let match_count = (self.collector.capacity as f32 / criteria.get_hit_rate(index))
                .min(remaining_count as f32 / reads_per_match);
            driver != Some(index)
                && criteria.get_hit_rate(index) < MAX_RARE_HIT_RATE
                && (level_count as f32).min(self.search.driver_count) * LEVEL_DOCUMENT_COST
                    + STEP_COST
                    < match_count * (SCORING_COST + reads_per_match * LEVEL_DOCUMENT_COST)
        };
        (0..criteria.count_criteria())
            .filter(is_rare)
            .max_by_key(|&it| criteria.get_next_increment(it))
    }

    /// The documents that can still win by their sort key, if they are few against `remaining_count`.
    fn narrow_by_sort_key(&self, remaining_count: u64) -> Option<Vec<u32>> {
        let SegmentSearch { segment, lower_bound, .. } = &*self.search;
        let is_long = remaining_count >= MIN_NARROWED_COUNT;
        let SortThreshold { min_cost, bound } =
            is_long.then(|| self.collector.find_sort_threshold(segment))??;
        (*lower_bound >= min_cost && bound.estimate_matches() * SORT_DRIVER_COST < remaining_count)
            .then(|| bound.select_documents(segment.view.live()).to_vec())
    }
}
