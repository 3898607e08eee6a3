//! Finds the best documents of all segments, without reading most of their matches.
//!
//! Each step takes the segment with the lowest bound on its unseen documents, and offers those of
//! the first level of one criterion. All other documents cost more under that criterion, so the bound
//! rises, and the segment is finished when the collector rejects it.
//!
//! A step first reads the rarest level, from its shortest titles, which usually fills the page at
//! once. If that goes on because few documents are in the first level of some other criterion, it
//! intersects that level with the terms instead, or reads all matches if they are few.

use std::ops::Range;

use croaring::Bitmap;
use itertools::Itertools;
use lockstep_types::{WorkContext, WorkError};

use super::collector::{Collector, SortThreshold, SortedSegment};
use super::criteria::{Criteria, Level, Titles};
use super::filter::{DocumentFilter, read_bitmap};
use super::match_scan::{MatchScan, Windows};
use super::match_set::KnownMatches;
use super::rules::{Cost, NO_MATCH, NO_TITLE, remove_title_length};
use super::scoring::Batch;
use super::sources::{Scratch, Union};

/// The documents within the sort bound drive the scan once they are this many times fewer than the
/// remaining candidates.
const SORT_DRIVER_COST: u64 = 12;
/// Titles are scanned from the shortest, which often ends early, so other levels count this much more.
const UNORDERED_LEVEL_COST: u64 = 4;
/// Scoring a document costs about as much as testing this many for a match.
const SCORING_COST: u64 = 6;
/// After this many documents of a level, and one in this many of its rest, intersections are considered.
const MIN_TRIAL_LENGTH: u64 = 192;
const TRIAL_RATIO: u64 = 64;

/// The matches of an intersection are collected until there are up to this many.
const MAX_JOINED_LENGTH: usize = 1024;

/// Memory that the searches of one thread reuse.
#[derive(Default)]
pub(super) struct Workspace {
    pub scratch: Scratch,
    batch: Batch,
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
    /// The matches that pass the filter, as far as counting has listed them.
    known: &'s KnownMatches,
    negated: Union,
    lower_bound: Cost,
    /// What the steps so far have cost, in documents tested for a match.
    spent_work: u64,
}

impl<'a, 's> SegmentSearch<'a, 's> {
    pub fn new(
        segment: SortedSegment<'a>,
        criteria: Criteria<'s>,
        filter: DocumentFilter<'s>,
        known: &'s KnownMatches,
    ) -> Self {
        let negated = criteria.set.select_union(|coverage| coverage.is_negated);
        Self {
            segment,
            lower_bound: criteria.compute_lower_bound(Titles::Unknown),
            criteria,
            filter,
            known,
            negated,
            spent_work: 0,
        }
    }
}

/// What a scan reads.
enum Candidates<'c> {
    /// Some members of the first level of a criterion, which have one title length.
    Level(usize, u8, &'c [u32]),
    /// They pass the filter.
    Matches(&'c [u32]),
    /// They pass the selective part of the filter.
    Selected(&'c Bitmap),
    Scan(Box<MatchScan<'c>>),
}

struct Scan<'c> {
    candidates: Candidates<'c>,
    /// About how many documents it reads.
    count: u64,
    /// No document costs less.
    lower_bound: Cost,
    /// The documents that the step would read after these. `None` prevents [`Outcome::Narrowed`].
    later_count: Option<u64>,
    /// The value of [`SegmentSearch::spent_work`] from which the scan may be abandoned.
    trial_end: u64,
}

enum Outcome {
    Scanned,
    /// Few documents are in the first level of this criterion.
    Abandoned(usize),
    /// Only these documents can still win by their sort key.
    Narrowed(Bitmap),
}

pub(super) fn collect_hits<'a>(
    searches: &mut [SegmentSearch<'a, '_>],
    collector: &mut Collector<'a, '_>,
    (work, workspace): (&WorkContext, &mut Workspace),
) -> Result<(), WorkError> {
    while let Some(search) =
        searches.iter_mut().filter(|it| it.lower_bound != NO_MATCH).min_by_key(|it| it.lower_bound)
    {
        let dropped = Step { search, collector, work, workspace }.run()?;
        search.lower_bound = dropped.map_or(NO_MATCH, |criterion| {
            search.criteria.drop_first_level(criterion);
            search.criteria.compute_lower_bound(Titles::Unknown)
        });
    }
    Ok(())
}

struct Step<'t, 'a, 's, 'r> {
    search: &'t mut SegmentSearch<'a, 's>,
    collector: &'t mut Collector<'a, 'r>,
    work: &'t WorkContext,
    workspace: &'t mut Workspace,
}

impl<'s> Step<'_, '_, 's, '_> {
    /// Returns the criterion whose first level it has offered, or `None` if the segment is finished.
    fn run(&mut self) -> Result<Option<usize>, WorkError> {
        let (limit, SegmentSearch { filter, known, spent_work, .. }) =
            (self.get_cost_limit(), &*self.search);
        let Some((level_count, criterion)) =
            self.choose_level(limit).filter(|_| self.search.lower_bound < limit)
        else {
            return Ok(None);
        };
        // Without titles to order it by, a level is better tested for matches before it is scored.
        let is_unordered = self
            .search
            .criteria
            .get_first_level(criterion)
            .is_some_and(|level| !level.is_in_titles())
            && level_count > MIN_TRIAL_LENGTH;
        let is_listed = known.scanned_end == self.search.segment.view.document_count();
        let (mut outcome, mut dropped) = match filter.selected {
            _ if is_listed
                && known.ordinals.len() as u64 <= level_count + spent_work / SCORING_COST + 32 =>
            {
                (self.scan_remaining(None)?, None)
            }
            Some(selected)
                if !is_listed && filter.document_count <= level_count.min(MIN_TRIAL_LENGTH) =>
            {
                (
                    self.scan_all(Candidates::Selected(selected), filter.document_count, Some(0))?,
                    None,
                )
            }
            _ if is_unordered => self.scan_intersection(criterion)?,
            _ => (self.scan_level(criterion, level_count)?, Some(criterion)),
        };
        if let Outcome::Abandoned(criterion) = outcome {
            (outcome, dropped) = self.scan_intersection(criterion)?;
        }
        if let Outcome::Narrowed(documents) = outcome {
            self.scan_all(Candidates::Selected(&documents), documents.cardinality(), None)?;
            return Ok(None);
        }
        Ok(dropped)
    }

    fn get_cost_limit(&self) -> Cost {
        self.collector.get_cost_limit(&self.search.segment, 0)
    }

    fn get_first_length(&self) -> usize {
        self.collector.capacity.saturating_mul(2).max(32)
    }

    /// Returns the size and the criterion of the level to scan next. A level after which the search
    /// ends is preferred to one that only raises the bound.
    fn choose_level(&self, limit: Cost) -> Option<(u64, usize)> {
        let (criteria, base_cost) =
            (&self.search.criteria, remove_title_length(self.search.lower_bound));
        let levels = (0..criteria.count_criteria())
            .filter_map(|index| Some((index, criteria.get_first_level(index)?)));
        let has_titles = levels.clone().any(|(_, level)| level.is_in_titles());
        let estimate_cost = |(index, level): (usize, &Level)| {
            let (mut count, mut cost) = (0, 0);
            for member in criteria
                .get_members(level)
                .iter()
                .filter(|it| base_cost + Cost::from(it.title_length) < limit)
            {
                let factor =
                    if has_titles && member.title_length == 0 { UNORDERED_LEVEL_COST } else { 1 };
                count += u64::from(member.document_count);
                cost += u64::from(member.document_count) * factor;
            }
            let is_final = base_cost.saturating_add(criteria.get_next_increment(index)) >= limit;
            (cost * if is_final { 2 } else { 3 }, count, index)
        };
        levels.map(estimate_cost).min().map(|(_, count, index)| (count, index))
    }

    /// Scans the first level of `criterion`, one title length at a time, from the lowest bound.
    fn scan_level(&mut self, criterion: usize, level_count: u64) -> Result<Outcome, WorkError> {
        let criteria = &self.search.criteria;
        let members = criteria
            .get_first_level(criterion)
            .map_or(&[][..], |level| criteria.get_members(level));
        let sources = Vec::from_iter(members.iter().map(|member| member.source));
        let mut groups: Vec<(Cost, u64, u8, Range<usize>)> = Vec::new();
        for group in members.chunk_by(|left, right| left.title_length == right.title_length) {
            let (start, title_length) =
                (groups.last().map_or(0, |last| last.3.end), group[0].title_length);
            let count = group.iter().map(|member| u64::from(member.document_count)).sum();
            let titles =
                if title_length == 0 { Titles::Unknown } else { Titles::Length(title_length) };
            groups.push((
                criteria.compute_lower_bound(titles),
                count,
                title_length,
                start..start + group.len(),
            ));
        }
        groups.sort_unstable_by_key(|&(lower_bound, count, ..)| (lower_bound, count));
        let trial_end =
            self.search.spent_work + (MIN_TRIAL_LENGTH + level_count / TRIAL_RATIO) * SCORING_COST;
        for (number, (lower_bound, count, title_length, indexes)) in
            groups.iter().cloned().enumerate()
        {
            let limit = self.get_cost_limit();
            if lower_bound >= limit {
                break;
            }
            let later_count = groups[number + 1..]
                .iter()
                .filter(|group| group.0 < limit)
                .map(|group| group.1)
                .sum();
            let candidates = Candidates::Level(criterion, title_length, &sources[indexes]);
            match self.run_scan(Scan {
                candidates,
                count,
                lower_bound,
                later_count: Some(later_count),
                trial_end,
            })? {
                Outcome::Scanned => {}
                outcome => return Ok(outcome),
            }
        }
        Ok(Outcome::Scanned)
    }

    /// Scans the matches in the first level of `criterion`, and then also returns that. Or scans all
    /// matches, if that costs little more than this and the earlier steps.
    fn scan_intersection(
        &mut self,
        criterion: usize,
    ) -> Result<(Outcome, Option<usize>), WorkError> {
        let SegmentSearch { criteria, filter, known, spent_work, .. } = &*self.search;
        let (limit, segment_length) = (self.get_cost_limit(), criteria.set.view.document_count());
        let first_length = self.get_first_length() * 8;
        let rest = criteria.create_scan(None, limit, *filter, (known.scanned_end, usize::MAX));
        let match_count = match known.scanned_end {
            0 => rest.driver_count / 4,
            end => known.ordinals.len() as u64 * u64::from(segment_length) / u64::from(end),
        };
        let level = criteria.create_scan(Some(criterion), limit, *filter, (0, first_length));
        if rest.estimate_work() + match_count.min(rest.driver_count) * SCORING_COST
            <= level.estimate_work() * 2 + spent_work
        {
            return Ok((self.scan_remaining(Some(rest))?, None));
        }
        self.search.spent_work += level.estimate_work();
        let count = level.driver_count;
        Ok((self.scan_all(Candidates::Scan(Box::new(level)), count, Some(0))?, Some(criterion)))
    }

    /// Scans the listed matches, and then `rest`, which follows them.
    fn scan_remaining(&mut self, rest: Option<MatchScan<'s>>) -> Result<Outcome, WorkError> {
        let listed = &self.search.known.ordinals;
        let count = rest.as_ref().map_or(0, |scan| scan.driver_count);
        match (self.scan_all(Candidates::Matches(listed), listed.len() as u64, Some(count))?, rest)
        {
            (Outcome::Scanned, Some(scan)) => {
                self.scan_all(Candidates::Scan(Box::new(scan)), count, Some(0))
            }
            (outcome, _) => Ok(outcome),
        }
    }

    fn scan_all(
        &mut self,
        candidates: Candidates<'_>,
        count: u64,
        later_count: Option<u64>,
    ) -> Result<Outcome, WorkError> {
        self.run_scan(Scan {
            candidates,
            count,
            lower_bound: self.search.lower_bound,
            later_count,
            trial_end: u64::MAX,
        })
    }

    /// Offers the competitive documents of `scan`.
    fn run_scan(&mut self, mut scan: Scan<'_>) -> Result<Outcome, WorkError> {
        let first_length = self.get_first_length();
        let SegmentSearch { segment, criteria, filter, negated, lower_bound, spent_work, .. } =
            &mut *self.search;
        let (Workspace { scratch, batch, window, groups, competitive }, collector) =
            (&mut *self.workspace, &mut *self.collector);
        let (set, mut threshold): (_, Option<SortThreshold<'_>>) = (criteria.set, None);
        let ordinals = match &scan.candidates {
            Candidates::Matches(matches) => 0..matches.last().map_or(0, |last| last + 1),
            Candidates::Scan(scan) => scan.windows.next_ordinal..set.view.document_count(),
            _ => 0..set.view.document_count(),
        };
        // Listed matches are read at once, so that the shortest titles are scored first.
        let is_listed = matches!(scan.candidates, Candidates::Matches(_));
        let mut windows = Windows::new(
            ordinals.clone(),
            scan.count,
            if is_listed { usize::MAX } else { first_length },
        );
        let mut min_scored_length = first_length;
        let is_selective = filter.document_count * 2 < set.view.document_count().into();
        while windows.next_ordinal < ordinals.end {
            self.work.check_cancellation()?;
            let limit = collector.get_cost_limit(segment, windows.next_ordinal);
            if scan.lower_bound >= limit {
                break;
            }
            collector.update_sort_threshold(segment, &mut threshold);
            let unread_count = scan.count * u64::from(ordinals.end - windows.next_ordinal)
                / u64::from(ordinals.end);
            let remaining_count =
                scan.later_count.map_or(0, |later_count| later_count + unread_count);
            if let Some(SortThreshold { min_cost, bound, .. }) = &threshold
                && *lower_bound >= *min_cost
                && bound.estimate_matches() * SORT_DRIVER_COST < remaining_count
            {
                return Ok(Outcome::Narrowed(
                    bound.select_documents(filter.selected.unwrap_or(set.view.live())),
                ));
            }
            // A page that is full at the bound only waits for shorter titles or better sort keys.
            let is_at_bound = limit - *lower_bound <= NO_TITLE.into()
                || threshold.as_ref().is_some_and(|it| *lower_bound >= it.min_cost);
            if *spent_work >= scan.trial_end
                && remaining_count >= 2 * MIN_TRIAL_LENGTH
                && let Candidates::Level(driver, ..) = scan.candidates
                && let Some(criterion) = criteria.find_rare_level(driver, is_at_bound)
            {
                let work =
                    criteria.create_scan(Some(criterion), limit, *filter, (0, 0)).estimate_work();
                if work < remaining_count * SCORING_COST * 2 {
                    return Ok(Outcome::Abandoned(criterion));
                }
                scan.trial_end = *spent_work + work / 4;
            }
            let range = windows.advance().unwrap_or_default();
            let (mut driver, mut is_selected, mut is_allowed) = (None, true, false);
            match &mut scan.candidates {
                Candidates::Level(criterion, title_length, sources) => {
                    set.read_union(sources, range, window, scratch);
                    (driver, is_selected) =
                        ((*title_length > 0).then_some((*title_length, *criterion)), is_selective);
                    *spent_work += window.len() as u64 * SCORING_COST;
                    if is_selective {
                        filter.retain_selected(window);
                    }
                }
                Candidates::Matches(matches) => {
                    let length = matches.partition_point(|&ordinal| ordinal < range.end);
                    matches.split_off(..length).unwrap_or_default().clone_into(window);
                    is_allowed = true;
                }
                Candidates::Selected(documents) => read_bitmap(documents, range, window),
                Candidates::Scan(scan) => {
                    // Scoring has a cost for each batch, and an intersection is often sparse.
                    window.clear();
                    while window.len() < min_scored_length && scan.advance(scratch) {
                        self.work.check_cancellation()?;
                        window.extend_from_slice(&scan.ordinals);
                    }
                    min_scored_length = (min_scored_length * 4).min(MAX_JOINED_LENGTH);
                    (windows.next_ordinal, is_allowed) = (scan.windows.next_ordinal, true);
                }
            }
            let exempt_limit = threshold.as_ref().map_or(0, |threshold| threshold.min_cost);
            if let Some(threshold) = threshold.as_ref().filter(|_| scan.lower_bound >= exempt_limit)
            {
                threshold.bound.retain_matches(window);
            }
            groups.iter_mut().for_each(Vec::clear);
            match driver {
                Some((title_length, _)) => {
                    std::mem::swap(window, &mut groups[usize::from(title_length)])
                }
                None => set.view.text().visit_title_lengths(window, |ordinal, length| {
                    groups[usize::from(length)].push(ordinal)
                }),
            }
            let title_lengths =
                (0..=NO_TITLE).filter(|&length| !groups[usize::from(length)].is_empty());
            let bounds = title_lengths
                .map(|length| (criteria.compute_lower_bound(Titles::Length(length)), length));
            for (group_bound, title_length) in bounds.sorted_unstable() {
                std::mem::swap(&mut batch.ordinals, &mut groups[usize::from(title_length)]);
                let limit = collector.get_cost_limit(segment, batch.ordinals[0]);
                if group_bound >= limit {
                    continue;
                }
                batch.score_documents(
                    criteria,
                    (title_length, driver.map(|(_, criterion)| criterion)),
                    limit,
                    scratch,
                );
                if let Some(threshold) =
                    threshold.as_ref().filter(|_| scan.lower_bound < exempt_limit)
                {
                    batch.retain_scored(exempt_limit, |ordinals| {
                        threshold.bound.retain_matches(ordinals)
                    });
                }
                if !is_allowed {
                    batch.retain_scored(0, |ordinals| {
                        if !is_selected {
                            filter.retain_selected(ordinals);
                        }
                        filter.retain_remaining(ordinals);
                        set.retain_members(negated, false, ordinals, scratch);
                    });
                }
                competitive.clear();
                competitive.extend(batch.costs.iter().copied().zip(batch.ordinals.iter().copied()));
                collector.offer_documents(segment, competitive);
            }
        }
        Ok(Outcome::Scanned)
    }
}
