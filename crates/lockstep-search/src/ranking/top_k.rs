//! Finds the best documents of all segments, without reading most of their matches.
//!
//! Each step takes the segment with the lowest bound on its unseen documents, and offers those of
//! the rarest first level of any criterion. All other documents cost more under that criterion, so the
//! bound rises, and the segment is finished when the collector rejects it.
//!
//! A step reads titles from the shortest, which usually fills the page at once. From then on, it
//! intersects the level with every other level that a document needs to enter the page. If the
//! segment has few matches, it scores them all instead.

use lockstep_types::{WorkContext, WorkError};

use super::collector::{Collector, SortThreshold, SortedSegment};
use super::criteria::{Criteria, Member, Titles};
use super::filter::DocumentFilter;
use super::match_scan::{Condition, MatchScan};
use super::rules::{Cost, NO_MATCH, NO_TITLE, remove_title_length};
use super::scoring::{Group, MAX_BATCH_LENGTH, Scorer};
use super::union::{Run, Scratch, Union};

/// The documents within the sort bound drive the scan once they are this many times fewer than the
/// remaining candidates.
const SORT_DRIVER_COST: u64 = 12;
/// Titles are scanned from the shortest, which often ends early, so other levels count this much more.
const UNORDERED_LEVEL_COST: u64 = 4;
/// One step offers all leading levels with at most this many documents.
const MAX_SHORT_LEVEL_LENGTH: u64 = 64;
/// In nanoseconds: for planning a step, for each document of its level, and for scoring a match.
const STEP_COST: f32 = 3000.0;
const LEVEL_DOCUMENT_COST: f32 = 2.5;
const SCORING_COST: f32 = 8.0;
/// A step that can end early is expected to do so after this many matches for each hit.
const MATCHES_PER_HIT: f32 = 4.0;
/// A scan is planned again under a lower limit if its rest costs more nanoseconds than this.
const MIN_REPLANNED_COST: f32 = 2000.0;
/// After scoring this many documents, a step may turn to a level that has less than this share of them.
const MIN_TRIAL_LENGTH: f32 = 128.0;
const MAX_RARE_HIT_RATE: f32 = 1.0 / 16.0;
/// Matches are collected for scoring until there are up to this many.
const MAX_JOINED_LENGTH: usize = 1024;

/// Memory that the searches of one thread reuse.
#[derive(Default)]
pub(super) struct Workspace {
    pub scratch: Scratch,
    scorer: Scorer,
    /// The candidates of one window, and then those of each title length.
    window: Vec<u32>,
    groups: [Vec<u32>; NO_TITLE as usize + 1],
    competitive: Vec<(Cost, u32)>,
}

/// The search in one segment.
pub(super) struct SegmentSearch<'a, 's> {
    segment: SortedSegment<'a>,
    criteria: Criteria<'s>,
    filter: DocumentFilter<'s>,
    /// The matches before `listed_end` that pass the filter.
    listed: &'s [u32],
    listed_end: u32,
    /// The expected number of matches that pass the filter, if some segment has counted any.
    match_count: Option<f32>,
    lower_bound: Cost,
    /// In nanoseconds, what the steps so far have cost.
    spent_cost: f32,
}

impl<'a, 's> SegmentSearch<'a, 's> {
    /// `density` is the share of the documents that match and pass the filter, if it is known.
    pub fn new(
        segment: SortedSegment<'a>,
        criteria: Criteria<'s>,
        filter: DocumentFilter<'s>,
        (listed, listed_end): (&'s [u32], u32),
        density: Option<f32>,
    ) -> Self {
        let unlisted_count = (filter.segment_length - listed_end) as f32;
        Self {
            segment,
            lower_bound: criteria.compute_lower_bound(Titles::Unknown),
            criteria,
            filter,
            listed,
            listed_end,
            match_count: density.map(|density| listed.len() as f32 + density * unlisted_count),
            spent_cost: 0.0,
        }
    }
}

pub(super) fn collect_hits<'a>(
    searches: &mut [SegmentSearch<'a, '_>],
    collector: &mut Collector<'a, '_>,
    (work, workspace): (&WorkContext, &mut Workspace),
) -> Result<(), WorkError> {
    while let Some(search) =
        searches.iter_mut().filter(|it| it.lower_bound != NO_MATCH).min_by_key(|it| it.lower_bound)
    {
        let offered = Step { search, collector, work, workspace, trial_counts: None }.run()?;
        search.lower_bound = offered.map_or(NO_MATCH, |members| {
            search.criteria.remove_sources(&members);
            search.criteria.compute_lower_bound(Titles::Unknown)
        });
    }
    Ok(())
}

/// What one scan reads.
struct Scope<'s> {
    /// The scan reads only these documents.
    documents: Option<Union<'s>>,
    titles: Titles,
    /// A criterion whose first level has all of `documents`.
    criterion: Option<usize>,
    first_ordinal: u32,
    /// No document costs less.
    lower_bound: Cost,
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

struct Step<'t, 'a, 's, 'r> {
    search: &'t mut SegmentSearch<'a, 's>,
    collector: &'t mut Collector<'a, 'r>,
    work: &'t WorkContext,
    workspace: &'t mut Workspace,
    /// The numbers of documents that the step has read and scored, while it may be abandoned.
    trial_counts: Option<(f32, f32)>,
}

impl<'s> Step<'_, '_, 's, '_> {
    /// Returns the members whose documents it has offered, or `None` if the segment is finished.
    fn run(&mut self) -> Result<Option<Vec<Member>>, WorkError> {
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
            let members = self.search.criteria.get_first_members(criterion).to_vec();
            self.trial_counts = Some((0.0, 0.0));
            (self.scan_level(criterion, &members)?, Some(members))
        };
        self.trial_counts = None;
        if let Outcome::Abandoned(criterion) = outcome {
            let members = self.search.criteria.get_first_members(criterion).to_vec();
            let cover = self.search.criteria.cover_members(members.iter());
            outcome = match cover.get_runs().iter().any(|run| run.is_bitmap()) {
                true => self.scan_documents(Some(cover), 0, Some(0))?,
                false => self.scan_level(criterion, &members)?,
            };
            offered = Some(members);
        }
        self.search.spent_cost += STEP_COST;
        let Outcome::Narrowed(documents) = outcome else { return Ok(offered) };
        self.scan_documents(Some(Union::from_run(Run::Array(&documents))), 0, None)?;
        Ok(None)
    }

    fn get_cost_limit(&self, first_ordinal: u32) -> Cost {
        self.collector.get_cost_limit(&self.search.segment, first_ordinal)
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
            (cost * if self.is_final(index, limit) { 2 } else { 3 }, count, index)
        };
        levels.map(estimate_cost).min().map(|(_, count, index)| (count, index))
    }

    /// Whether scoring all matches costs less than the next step and the earlier ones.
    fn should_score_all(&self, level_count: u64, criterion: usize, limit: Cost) -> bool {
        let SegmentSearch { criteria, filter, listed_end, match_count, spent_cost, .. } =
            &*self.search;
        let driver_count = criteria.count_rarest_terms().min(filter.document_count) as f32;
        let match_count = match_count.unwrap_or(driver_count).min(driver_count);
        let unlisted_share = 1.0 - *listed_end as f32 / filter.segment_length as f32;
        let mut level_cost = level_count as f32 * LEVEL_DOCUMENT_COST;
        if limit == NO_MATCH || self.is_final(criterion, limit) {
            level_cost *= (self.collector.capacity as f32 * MATCHES_PER_HIT / match_count).min(1.0);
        }
        driver_count * unlisted_share * LEVEL_DOCUMENT_COST + match_count * SCORING_COST
            <= spent_cost + 2.0 * STEP_COST + level_cost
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
                titles,
                criterion: Some(criterion),
                first_ordinal: 0,
                lower_bound,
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
        let SegmentSearch { listed, listed_end, lower_bound, filter, .. } = *self.search;
        let (mut start, mut length) = (0, MAX_JOINED_LENGTH * 2);
        while let Some(&first) = listed.get(start)
            && lower_bound < self.get_cost_limit(first)
        {
            self.work.check_cancellation()?;
            let end = listed.len().min(start + length);
            listed[start..end].clone_into(&mut self.workspace.window);
            self.score_window(Titles::Unknown, None, lower_bound);
            (start, length) = (end, MAX_JOINED_LENGTH * 8);
        }
        match listed_end < filter.segment_length {
            true => self.scan_documents(None, listed_end, Some(0)),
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
            titles,
            criterion: None,
            first_ordinal,
            lower_bound,
            later_count,
        })
    }

    /// A scan from `first_ordinal` of the matches in `scope` that may cost less than `limit`.
    fn create_scan<'c>(&self, scope: &Scope<'c>, limit: Cost, first_ordinal: u32) -> MatchScan<'c>
    where
        's: 'c,
    {
        let mut condition: Condition<'c> =
            self.search.criteria.build_condition(scope.titles, scope.criterion, limit);
        condition.required.extend(scope.documents.clone());
        MatchScan::new(condition, self.search.filter, first_ordinal)
    }

    /// Offers the competitive documents of `scope`.
    fn run_scan(&mut self, scope: Scope<'_>) -> Result<Outcome, WorkError> {
        let mut planned_limit = self.get_cost_limit(scope.first_ordinal);
        if scope.lower_bound >= planned_limit
            || scope.documents.as_ref().is_some_and(Union::is_empty)
        {
            return Ok(Outcome::Scanned);
        }
        let mut scan = self.create_scan(&scope, planned_limit, scope.first_ordinal);
        let mut joined_length = self.collector.capacity;
        loop {
            let Workspace { scratch, window, .. } = &mut *self.workspace;
            let (unspent_cost, previous_share) = (scan.estimate_cost(), scan.get_unread_share());
            // Scoring has a cost for each batch, and an intersection is often sparse.
            window.clear();
            while window.len() < joined_length
                && scan.advance(joined_length - window.len(), scratch)
            {
                self.work.check_cancellation()?;
                window.extend_from_slice(&scan.ordinals);
            }
            joined_length =
                joined_length.saturating_mul(3).min(MAX_JOINED_LENGTH.max(joined_length));
            self.search.spent_cost +=
                unspent_cost - scan.estimate_cost() + window.len() as f32 * SCORING_COST;
            if let Some((read_count, scored_count)) = &mut self.trial_counts {
                *read_count +=
                    scan.driver_count as f32 * (previous_share - scan.get_unread_share());
                *scored_count += window.len() as f32;
            }
            self.score_window(scope.titles, scope.criterion, scope.lower_bound);

            let is_finished = scan.next_ordinal == self.search.filter.segment_length;
            let limit = if is_finished { 0 } else { self.get_cost_limit(scan.next_ordinal) };
            let unread_count = (scan.driver_count as f32 * scan.get_unread_share()) as u64;
            let remaining_count = scope.later_count.map_or(0, |count| count + unread_count);
            if let Some(documents) = self.narrow_by_sort_key(remaining_count) {
                return Ok(Outcome::Narrowed(documents));
            } else if scope.lower_bound >= limit {
                return Ok(Outcome::Scanned);
            } else if let Some(criterion) = self.find_rare_level(scope.criterion, remaining_count) {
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
                && level_count.min(criteria.count_rarest_terms()) as f32 * LEVEL_DOCUMENT_COST
                    + STEP_COST
                    < match_count * (SCORING_COST + reads_per_match * LEVEL_DOCUMENT_COST)
        };
        (0..criteria.count_criteria())
            .filter(is_rare)
            .max_by_key(|&it| criteria.get_next_increment(it))
    }

    /// The documents that can still win by their sort key, if they are few against `remaining_count`.
    fn narrow_by_sort_key(&self, remaining_count: u64) -> Option<Vec<u32>> {
        let SegmentSearch { segment, filter, lower_bound, .. } = &*self.search;
        let SortThreshold { min_cost, bound } = self.collector.find_sort_threshold(segment)?;
        (*lower_bound >= min_cost && bound.estimate_matches() * SORT_DRIVER_COST < remaining_count)
            .then(|| {
                bound.select_documents(filter.selected.unwrap_or(segment.view.live())).to_vec()
            })
    }

    /// Offers the competitive documents of the window, which are matches that pass the filter and cost
    /// at least `lower_bound`. If their title length is known, they are in the first level of `criterion`.
    fn score_window(&mut self, titles: Titles, criterion: Option<usize>, lower_bound: Cost) {
        let SegmentSearch { segment, criteria, .. } = &mut *self.search;
        let (Workspace { scratch, scorer, window, groups, competitive }, collector) =
            (&mut *self.workspace, &mut *self.collector);
        if window.is_empty() {
            return;
        }
        let threshold = collector.find_sort_threshold(segment);
        let (early, late) = match &threshold {
            Some(threshold) if lower_bound >= threshold.min_cost => (Some(threshold), None),
            threshold => (None, threshold.as_ref()),
        };
        early.inspect(|threshold| threshold.bound.retain_matches(window));
        groups.iter_mut().for_each(Vec::clear);
        match titles {
            Titles::Length(length) => std::mem::swap(window, &mut groups[usize::from(length)]),
            Titles::Unknown if !criteria.has_titles() => std::mem::swap(window, &mut groups[0]),
            Titles::Unknown => {
                segment.view.text().visit_title_lengths(window, |ordinal, length| {
                    groups[usize::from(length)].push(ordinal)
                })
            }
        }
        let title_lengths =
            (0..=NO_TITLE).filter(|&length| !groups[usize::from(length)].is_empty());
        let mut bounds = Vec::from_iter(
            title_lengths
                .map(|length| (criteria.compute_lower_bound(Titles::Length(length)), length)),
        );
        bounds.sort_unstable();
        let driver = criterion.filter(|_| titles != Titles::Unknown);
        for (group_bound, title_length) in bounds {
            let ordinals = &mut groups[usize::from(title_length)];
            let (mut start, mut pruned_limit) = (0, NO_MATCH);
            while let Some(&first) = ordinals.get(start)
                && let limit = collector.get_cost_limit(segment, first)
                && group_bound < limit
            {
                let group = Group { title_length, driver, limit };
                if ordinals.len() - start > MAX_BATCH_LENGTH / 2
                    && remove_title_length(limit) < remove_title_length(pruned_limit)
                {
                    ordinals.drain(..std::mem::take(&mut start));
                    group.prune_documents(criteria, ordinals, scratch);
                    pruned_limit = limit;
                    continue;
                }
                let length = if limit == NO_MATCH { collector.capacity } else { MAX_BATCH_LENGTH };
                let end = ordinals
                    .len()
                    .min(start + length.clamp(MAX_BATCH_LENGTH / 2, MAX_BATCH_LENGTH));
                competitive.clear();
                scorer.score_documents(
                    (criteria, group),
                    &ordinals[start..end],
                    competitive,
                    scratch,
                );
                if let Some(SortThreshold { min_cost, bound }) = late {
                    window.clear();
                    window.extend(competitive.iter().map(|&(_, ordinal)| ordinal));
                    bound.retain_matches(window);
                    competitive
                        .retain(|(cost, ordinal)| cost < min_cost || window.contains(ordinal));
                }
                collector.offer_documents(segment, competitive);
                start = end;
            }
        }
    }
}
