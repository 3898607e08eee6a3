//! Finds the best documents of all segments, without reading most of their matches.
//!
//! Each step takes the segment with the lowest bound on its unseen documents, and offers those of
//! the first level of one criterion, usually the rarest. All other documents cost more under that
//! criterion, so the bound rises. A segment is finished when the collector rejects its bound, or when a
//! set that holds every remaining candidate is cheaper to scan than the next level.

use croaring::Bitmap;
use lockstep_types::{WorkContext, WorkError};

use super::collector::{Collector, SortThreshold, SortedSegment};
use super::criteria::{Batch, Criteria, Level, Member};
use super::filter::{DocumentFilter, read_bitmap};
use super::match_scan::{MatchRule, MatchScan, Windows};
use super::rules::{Cost, NO_MATCH};
use super::sources::{Scratch, SourceSet, Union};

/// The documents within the sort bound drive the scan once they are this many times fewer than the
/// remaining candidates.
const SORT_DRIVER_COST: u64 = 12;
/// Titles are scanned from the shortest, which often ends early, so other levels count this much more.
const UNORDERED_LEVEL_COST: u64 = 4;
/// Once levels have cost this many times as much as a scan of all matches would, that scan follows.
const MAX_LEVEL_COST_RATIO: u64 = 3;

/// Memory that the searches of one thread reuse.
#[derive(Default)]
pub(super) struct Workspace {
    pub scratch: Scratch,
    batch: Batch,
    competitive: Vec<(Cost, u32)>,
}

/// The search in one segment.
pub(super) struct SegmentSearch<'a, 's> {
    pub segment: SortedSegment<'a>,
    pub set: &'s SourceSet<'s>,
    pub criteria: Criteria<'s>,
    pub rule: MatchRule,
    pub filter: DocumentFilter<'s>,
    /// All matches that pass the filter, if they have been listed.
    pub matches: Option<&'s [u32]>,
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

enum Outcome {
    Scanned,
    /// Only these documents can still win by their sort key.
    Narrowed(Bitmap),
}

struct Progress {
    lower_bound: Cost,
    /// The documents of the levels so far.
    scanned_count: u64,
    negated: Union,
}

pub(super) fn collect_hits<'a>(
    searches: &mut [SegmentSearch<'a, '_>],
    collector: &mut Collector<'a, '_>,
    (work, workspace): (&WorkContext, &mut Workspace),
) -> Result<(), WorkError> {
    let mut progress = Vec::from_iter(searches.iter().map(|search| Progress {
        lower_bound: search.criteria.compute_lower_bound(0),
        scanned_count: 0,
        negated: search.set.select_union(|coverage| coverage.is_negated),
    }));
    while let Some((progress, search)) = (progress.iter_mut().zip(searches.iter_mut()))
        .filter(|(progress, _)| progress.lower_bound != NO_MATCH)
        .min_by_key(|(progress, _)| progress.lower_bound)
    {
        let mut step = Step { search, progress, collector, work, workspace };
        step.progress.lower_bound =
            if step.run()? { step.search.criteria.compute_lower_bound(0) } else { NO_MATCH };
    }
    Ok(())
}

struct Step<'t, 'a, 's, 'r> {
    search: &'t mut SegmentSearch<'a, 's>,
    progress: &'t mut Progress,
    collector: &'t mut Collector<'a, 'r>,
    work: &'t WorkContext,
    workspace: &'t mut Workspace,
}

impl Step<'_, '_, '_, '_> {
    /// Returns whether the segment may have more competitive documents.
    fn run(&mut self) -> Result<bool, WorkError> {
        let SegmentSearch { set, rule, filter, matches, .. } = *self.search;
        let (limit, lower_bound) =
            (self.collector.get_cost_limit(&self.search.segment, 0), self.progress.lower_bound);
        let Some((level_cost, criterion)) =
            self.choose_level(limit).filter(|_| lower_bound < limit)
        else {
            return Ok(false);
        };
        let level_count = self.progress.scanned_count + level_cost;
        let mut everything = match (matches, filter.selected) {
            (Some(matches), _) => Some((Candidates::Matches(matches), matches.len() as u64))
                .filter(|it| it.1 <= level_count),
            (_, Some(selected)) => Some((Candidates::Selected(selected), filter.document_count))
                .filter(|it| it.1 <= level_cost),
            _ => None,
        };
        if everything.is_none() && matches.is_none() && self.progress.scanned_count > 0 {
            let scan = MatchScan::new(set, rule, filter, 0, self.get_first_length());
            let count = scan.driver_count;
            everything = (count * MAX_LEVEL_COST_RATIO < level_count)
                .then(|| (Candidates::Scan(Box::new(scan)), count));
        }
        let outcome = match everything {
            Some((candidates, count)) => {
                self.scan_candidates(candidates, count, lower_bound, Some(0))?
            }
            None => match self.scan_level(criterion)? {
                Outcome::Scanned => return Ok(true),
                narrowed => narrowed,
            },
        };
        if let Outcome::Narrowed(documents) = outcome {
            self.scan_candidates(
                Candidates::Selected(&documents),
                documents.cardinality(),
                lower_bound,
                None,
            )?;
        }
        Ok(false)
    }

    fn get_first_length(&self) -> usize {
        self.collector.capacity.saturating_mul(2).max(32)
    }

    /// Returns the estimated cost and the criterion of the level to scan next. A level after which
    /// the search ends is preferred to one that only raises the bound.
    fn choose_level(&self, limit: Cost) -> Option<(u64, usize)> {
        let (criteria, lower_bound) = (&self.search.criteria, self.progress.lower_bound);
        let levels = (0..criteria.criteria.len())
            .filter_map(|index| Some((index, criteria.get_first_level(index)?)));
        let has_titles = levels.clone().any(|(_, level)| level.is_in_titles());
        let base_cost = super::rules::remove_title_length(lower_bound);
        let estimate_cost = |(index, level): (usize, &Level)| {
            let members = criteria
                .get_members(level)
                .iter()
                .filter(|it| base_cost + Cost::from(it.title_length) < limit);
            let get_count = |member: &Member| u64::from(member.document_count);
            let get_factor = |member: &Member| {
                if has_titles && member.title_length == 0 { UNORDERED_LEVEL_COST } else { 1 }
            };
            let cost: u64 =
                members.clone().map(|member| get_count(member) * get_factor(member)).sum();
            let factor = match base_cost.saturating_add(criteria.get_next_increment(index)) >= limit
            {
                true => 2,
                false if criteria.criteria[index].is_term => 3,
                false => 5,
            };
            (cost * factor, members.map(get_count).sum::<u64>(), index)
        };
        levels.map(estimate_cost).min().map(|(_, count, index)| (count, index))
    }

    /// Scans the first level of `criterion`, one title length at a time, from the lowest bound.
    fn scan_level(&mut self, criterion: usize) -> Result<Outcome, WorkError> {
        let criteria = &self.search.criteria;
        let members = criteria
            .get_first_level(criterion)
            .map_or(&[][..], |level| criteria.get_members(level));
        let groups =
            members.chunk_by(|left, right| left.title_length == right.title_length).map(|group| {
                let count: u64 = group.iter().map(|member| u64::from(member.document_count)).sum();
                let sources = Vec::from_iter(group.iter().map(|member| member.source));
                (
                    criteria.compute_lower_bound(group[0].title_length),
                    count,
                    group[0].title_length,
                    sources,
                )
            });
        let mut groups = Vec::from_iter(groups);
        groups.sort_unstable();
        let mut later_count: u64 = groups.iter().map(|(_, count, ..)| count).sum();
        for (lower_bound, count, title_length, sources) in groups {
            if lower_bound >= self.collector.get_cost_limit(&self.search.segment, 0) {
                break;
            }
            later_count -= count;
            self.progress.scanned_count += count;
            let candidates = Candidates::Level(criterion, title_length, &sources);
            if let narrowed @ Outcome::Narrowed(_) =
                self.scan_candidates(candidates, count, lower_bound, Some(later_count))?
            {
                return Ok(narrowed);
            }
        }
        self.search.criteria.drop_first_level(criterion);
        Ok(Outcome::Scanned)
    }

    /// Offers the competitive documents among about `count` candidates, none of which costs less than
    /// `lower_bound`. `later_count` more would follow them, or is `None` if narrowing must not recur.
    fn scan_candidates(
        &mut self,
        mut candidates: Candidates<'_>,
        count: u64,
        lower_bound: Cost,
        later_count: Option<u64>,
    ) -> Result<Outcome, WorkError> {
        let segment_length = self.search.set.view.document_count();
        let mut windows = Windows::new(0..segment_length, count, self.get_first_length());
        let SegmentSearch { segment, set, criteria, filter, .. } = &mut *self.search;
        let (Workspace { scratch, batch, competitive }, collector) =
            (&mut *self.workspace, &mut *self.collector);
        let mut threshold: Option<SortThreshold<'_>> = None;
        let is_selective = filter.document_count * 2 < segment_length.into();
        while windows.next_ordinal < segment_length {
            self.work.check_cancellation()?;
            let limit = collector.get_cost_limit(segment, windows.next_ordinal);
            if lower_bound >= limit {
                break;
            }
            collector.update_sort_threshold(segment, &mut threshold);
            if let (Some(threshold), Some(later_count)) = (&threshold, later_count) {
                let remaining_count = later_count
                    + count * u64::from(segment_length - windows.next_ordinal)
                        / u64::from(segment_length);
                if self.progress.lower_bound >= threshold.min_cost
                    && threshold.bound.estimate_matches() * SORT_DRIVER_COST < remaining_count
                {
                    return Ok(Outcome::Narrowed(
                        threshold
                            .bound
                            .select_documents(filter.selected.unwrap_or(set.view.live())),
                    ));
                }
            }
            let range = windows.advance().unwrap_or_default();
            let (mut driver, mut is_selected, mut is_allowed) = (None, true, false);
            match &mut candidates {
                Candidates::Level(criterion, title_length, sources) => {
                    set.read_union(sources, range, &mut batch.ordinals, scratch);
                    (driver, is_selected) =
                        ((*title_length > 0).then_some((*criterion, *title_length)), is_selective);
                    if is_selective {
                        filter.retain_selected(&mut batch.ordinals);
                    }
                }
                Candidates::Matches(matches) => {
                    let length = matches.partition_point(|&ordinal| ordinal < range.end);
                    matches.split_off(..length).unwrap_or_default().clone_into(&mut batch.ordinals);
                    is_allowed = true;
                }
                Candidates::Selected(documents) => {
                    read_bitmap(documents, range, &mut batch.ordinals)
                }
                Candidates::Scan(scan) => {
                    scan.advance(scratch);
                    std::mem::swap(&mut batch.ordinals, &mut scan.ordinals);
                    (windows.next_ordinal, is_allowed) = (scan.windows.next_ordinal, true);
                }
            }
            let exempt_limit = threshold.as_ref().map_or(0, |threshold| threshold.min_cost);
            if let Some(threshold) = threshold.as_ref().filter(|_| lower_bound >= exempt_limit) {
                threshold.bound.retain_matches(&mut batch.ordinals);
            }
            criteria.score_batch(batch, driver, limit, scratch);
            if batch.ordinals.is_empty() {
                continue;
            }
            if let Some(threshold) = threshold.as_ref().filter(|_| lower_bound < exempt_limit) {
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
                    set.retain_members(&self.progress.negated, false, ordinals, scratch);
                });
            }
            competitive.clear();
            competitive.extend(batch.costs.iter().copied().zip(batch.ordinals.iter().copied()));
            collector.offer_documents(segment, competitive);
        }
        Ok(Outcome::Scanned)
    }
}
