//! One step of the search for the best documents of a segment.
//!
//! A step reads the titles of a level from the shortest, which usually fills the page at once. From then
//! on, it intersects the level with every other level that a document needs to enter the page. If the
//! segment has few matches, it scores them all instead.

use lockstep_types::{WorkContext, WorkError};

use super::collector::{Collector, SortThreshold};
use super::scoring::{Scorer, WindowBounds};
use super::segment_search::{SCORING_COST, STEP_COST, SegmentSearch, Trial};
use crate::ranking::scan::filter::DocumentFilter;
use crate::ranking::scan::match_scan::{Condition, MatchScan};
use crate::ranking::scan::union::{Run, Scratch, Union};
use crate::ranking::score::criteria::{Member, Titles};
use crate::ranking::score::rules::{Cost, NO_MATCH, NO_TITLE, remove_title_length};

/// The documents within the sort bound drive the scan once they are this many times fewer than the
/// remaining candidates.
const SORT_DRIVER_COST: u64 = 12;
const MIN_NARROWED_COUNT: u64 = 256;
/// Selecting the first matches in sort order from this many rows costs as much as scanning a candidate.
const SORTED_ROWS_PER_CANDIDATE: u64 = 32;
/// The first matches in sort order are offered in growing numbers, from this many for each hit.
const SORTED_MATCHES_PER_HIT: usize = 2;
const SORTED_MATCH_GROWTH: usize = 4;
/// A step turns to another level at most this many times.
const MAX_ABANDONED_COUNT: usize = 2;
/// One step offers all leading levels with at most this many documents.
const MAX_SHORT_LEVEL_LENGTH: u64 = 64;
/// A scan is planned again under a lower limit if its rest costs more nanoseconds than this.
const MIN_REPLANNED_COST: f32 = 2000.0;
/// Matches are collected for scoring until there are up to this many. The second number applies with a
/// sort rule, whose bound rejects most of them at once.
const MAX_JOINED_LENGTHS: [usize; 2] = [1024, 8192];
/// The listed matches are scored in windows of this length, each from its shortest titles.
const LISTED_WINDOW_LENGTH: usize = 2048;

/// What one scan reads.
struct Scope<'s> {
    /// The scan reads only these documents.
    documents: Option<Union<'s>>,
    bounds: WindowBounds,
    first_ordinal: u32,
    /// The documents that the step would read after these. `None` prevents [`Outcome::Narrowed`].
    later_count: Option<u64>,
    /// Allows [`Outcome::Tied`].
    ends_at_tie: bool,
}

enum Outcome {
    Scanned,
    /// Only a shorter title can still win, so the rest is better read by title length.
    Tied,
    /// Few documents are in the first level of this criterion, so offering those is faster.
    Abandoned(usize),
    /// Only these documents can still win by their sort key.
    Narrowed(Vec<u32>),
}

pub(crate) struct Step<'t, 'a, 's, 'r> {
    search: &'t mut SegmentSearch<'a, 's>,
    collector: &'t mut Collector<'a, 'r>,
    work: &'t WorkContext,
    scorer: &'t mut Scorer,
    scratch: &'t mut Scratch,
    /// Present while the step may be abandoned.
    trial: Option<Trial>,
    has_tried_sort_order: bool,
}

impl<'t, 'a, 's, 'r> Step<'t, 'a, 's, 'r> {
    pub fn new(
        search: &'t mut SegmentSearch<'a, 's>,
        collector: &'t mut Collector<'a, 'r>,
        (work, scorer, scratch): (&'t WorkContext, &'t mut Scorer, &'t mut Scratch),
    ) -> Self {
        Self { search, collector, work, scorer, scratch, trial: None, has_tried_sort_order: false }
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
        let Some((level_count, criterion)) = self
            .search
            .choose_level(limit, self.collector)
            .filter(|_| self.search.lower_bound < limit)
        else {
            return Ok(None);
        };
        let (mut outcome, mut offered) =
            if self.search.should_score_all(level_count, criterion, limit, self.collector.capacity)
            {
                (self.scan_matches()?, None)
            } else if level_count <= MAX_SHORT_LEVEL_LENGTH {
                let mut members = self.search.criteria.list_short_levels(MAX_SHORT_LEVEL_LENGTH);
                members.extend(self.search.criteria.get_first_members(criterion));
                let criteria = &self.search.criteria;
                let competitive = members.iter().filter(|it| self.search.is_competitive(it, limit));
                let documents = criteria.unite_members(competitive);
                (self.scan_documents(Some(documents), 0, None)?, Some(members))
            } else {
                self.trial = Some(Trial::default());
                self.scan_first_level(criterion, !self.collector.has_sort_rule())?
            };
        for attempt in 1..=MAX_ABANDONED_COUNT {
            let Outcome::Abandoned(criterion) = outcome else { break };
            self.trial = (attempt < MAX_ABANDONED_COUNT).then(Trial::default);
            (outcome, offered) = self.scan_first_level(criterion, false)?;
        }
        self.trial = None;
        self.search.spent_cost += STEP_COST;
        let Outcome::Narrowed(documents) = outcome else { return Ok(offered) };
        self.scan_documents(Some(Union::from_run(Run::Array(&documents))), 0, None)?;
        Ok(None)
    }

    fn get_cost_limit(&self, first_ordinal: u32) -> Cost {
        self.collector.get_cost_limit(self.search.segment, first_ordinal)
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
        let bounds =
            WindowBounds { titles: Titles::Unknown, criterion: Some(criterion), lower_bound };
        let outcome = match cover.filter(|cover| cover.get_runs().iter().any(|run| run.is_bitmap()))
        {
            None => Outcome::Tied,
            documents => self.run_scan(Scope {
                documents,
                bounds,
                first_ordinal: 0,
                later_count: Some(0),
                ends_at_tie: true,
            })?,
        };
        let outcome = match outcome {
            Outcome::Tied => self.scan_level(criterion, &members)?,
            outcome => outcome,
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
                ends_at_tie: false,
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
            ends_at_tie: false,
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
            if let Some(Trial { read_count, scored_count }) = &mut self.trial {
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
            } else if is_sorted && self.scan_in_sort_order(remaining_count)? {
                return Ok(Outcome::Narrowed(Vec::new()));
            } else if scope.bounds.lower_bound >= limit {
                return Ok(Outcome::Scanned);
            } else if scope.ends_at_tie
                && !is_sorted
                && limit - scope.bounds.lower_bound <= NO_TITLE.into()
            {
                return Ok(Outcome::Tied);
            } else if let Some(criterion) = self.trial.and_then(|trial| {
                self.search.find_rare_level(
                    scope.bounds.criterion,
                    trial,
                    remaining_count,
                    self.collector.capacity,
                )
            }) {
                return Ok(Outcome::Abandoned(criterion));
            } else if remove_title_length(limit) != remove_title_length(planned_limit)
                && scan.estimate_cost() > MIN_REPLANNED_COST
            {
                (scan, planned_limit) = (self.create_scan(&scope, limit, scan.next_ordinal), limit);
            }
        }
    }

    /// If only the sort key can still make a document win, offers the matches in that order from their
    /// rows, for as long as that costs less than `remaining_count` candidates. Unlike the postings of
    /// [`Self::narrow_by_sort_key`], the rows have no documents of other categories with earlier keys.
    /// Returns whether the search is finished.
    fn scan_in_sort_order(&mut self, remaining_count: u64) -> Result<bool, WorkError> {
        let SegmentSearch { segment, lower_bound, .. } = *self.search;
        let Some(matches) = self.collector.get_matches(segment) else { return Ok(false) };
        let selection_cost = matches.count_rows() / SORTED_ROWS_PER_CANDIDATE + MIN_NARROWED_COUNT;
        let is_affordable =
            |count: usize| selection_cost + count as u64 * SORT_DRIVER_COST < remaining_count;
        let mut count = self.collector.capacity.saturating_mul(SORTED_MATCHES_PER_HIT);
        count = count.min(matches.count_documents() as usize);
        if self.has_tried_sort_order
            || !is_affordable(count)
            || self
                .collector
                .find_sort_threshold(segment)
                .is_none_or(|it| lower_bound < it.min_cost)
        {
            return Ok(false);
        }
        self.has_tried_sort_order = true;
        let direction = self.collector.iterate_directions().next().expect("there is a sort rule");
        while is_affordable(count)
            && let Some(mut first) =
                matches.select_first_rows(&segment.sort_fields[0], direction, count)
            && is_affordable(first.len())
        {
            let trial = self.trial.take();
            self.scan_documents(Some(Union::from_run(Run::Array(&first))), 0, None)?;
            self.trial = trial;
            let (offered_count, threshold) =
                (first.len(), self.collector.find_sort_threshold(segment));
            threshold.inspect(|it| it.bound.retain_matches(&mut first));
            // If one of the first `count` matches is beyond the bound, all later ones are.
            if first.len() < count || offered_count as u64 == matches.count_documents() {
                return Ok(true);
            }
            count = offered_count * SORTED_MATCH_GROWTH;
        }
        Ok(false)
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
