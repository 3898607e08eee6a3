//! Scores a window of matches, and offers the competitive ones.
//!
//! Matches are tested from the shortest title, and at first only for the first level of each criterion.
//! Those that miss one wait, because the others often fill the page.

use super::collector::{Collector, SortThreshold, SortedSegment};
use crate::ranking::scan::union::Scratch;
use crate::ranking::score::batch::{Batch, Candidate, MAX_BATCH_LENGTH};
use crate::ranking::score::criteria::{Criteria, Titles};
use crate::ranking::score::pruning::prune_documents;
use crate::ranking::score::rules::{Cost, NO_MATCH, NO_TITLE};

/// The first batch has this many documents more than the page.
const SPARE_BATCH_LENGTH: usize = 4;

/// What holds for all documents of a window.
#[derive(Clone, Copy)]
pub(crate) struct WindowBounds {
    pub titles: Titles,
    /// A criterion whose first level has them all. It is ignored unless their title length is known.
    pub criterion: Option<usize>,
    pub lower_bound: Cost,
}

/// Memory for scoring.
#[derive(Default)]
pub(crate) struct Scorer {
    /// Ascending matches that pass the filter.
    pub window: Vec<u32>,
    groups: [Vec<u32>; NO_TITLE as usize + 1],
    queue: Vec<Candidate>,
    deferred: Vec<Candidate>,
    competitive: Vec<Candidate>,
    batch: Batch,
}

impl Scorer {
    /// Offers the competitive documents of `self.window`.
    pub fn offer_window<'a>(
        &mut self,
        (segment, criteria): (&SortedSegment<'a>, &Criteria<'_>),
        bounds: WindowBounds,
        collector: &mut Collector<'a, '_>,
        scratch: &mut Scratch,
    ) {
        if self.window.is_empty() {
            return;
        }
        let mut threshold = collector.find_sort_threshold(segment);
        if let Some(threshold) = threshold.take_if(|it| bounds.lower_bound >= it.min_cost) {
            threshold.bound.retain_matches(&mut self.window);
        }
        let driver = bounds.criterion.filter(|_| bounds.titles != Titles::Unknown);
        let limit = collector.get_cost_limit(segment, self.window.first().copied().unwrap_or(0));
        self.fill_queue((segment, criteria), (bounds.titles, driver), limit, scratch);
        let Self { window, queue, deferred, competitive, batch, .. } = self;
        // A search that panicked on damaged bytes may have left its candidates on this thread.
        deferred.clear();
        let first_length =
            collector.capacity.saturating_add(SPARE_BATCH_LENGTH).min(MAX_BATCH_LENGTH);
        for defers in [queue.len() > first_length, false] {
            let (mut rest, mut length) = (&queue[..], first_length);
            loop {
                let is_competitive = |&&(bound, ordinal): &&Candidate| {
                    bound < collector.get_cost_limit(segment, ordinal)
                };
                let count = rest.iter().take(length).take_while(is_competitive).count();
                let Some(candidates @ [_, ..]) = rest.split_off(..count) else { break };
                batch.load_candidates(candidates);
                let limit = collector.get_cost_limit(segment, batch.ordinals[0]);
                batch.probe_levels(criteria, driver, (limit, defers), scratch);
                batch.split_results(criteria, limit, competitive, deferred);
                if let Some(SortThreshold { min_cost, bound }) = &threshold {
                    window.clear();
                    window.extend(competitive.iter().map(|&(_, ordinal)| ordinal));
                    bound.retain_matches(window);
                    competitive
                        .retain(|(cost, ordinal)| cost < min_cost || window.contains(ordinal));
                }
                collector.offer_documents(segment, competitive);
                length = MAX_BATCH_LENGTH;
            }
            let limit = collector.get_cost_limit(segment, 0);
            queue.clear();
            queue.extend(deferred.drain(..).filter(|&(bound, _)| bound < limit));
            queue.sort_unstable();
        }
    }

    /// Orders the documents of the window by the bound that their title length gives.
    fn fill_queue(
        &mut self,
        (segment, criteria): (&SortedSegment<'_>, &Criteria<'_>),
        (titles, driver): (Titles, Option<usize>),
        limit: Cost,
        scratch: &mut Scratch,
    ) {
        let Self { window, groups, queue, .. } = self;
        groups.iter_mut().for_each(Vec::clear);
        match titles {
            Titles::Length(length) => std::mem::swap(window, &mut groups[usize::from(length)]),
            Titles::Unknown if !criteria.has_titles() => std::mem::swap(window, &mut groups[0]),
            Titles::Unknown => {
                segment.view.text().visit_title_lengths(window, |ordinal, length| {
                    groups[usize::from(length.min(criteria.set.max_title_length))].push(ordinal)
                })
            }
        }
        let groups = (0..).zip(groups).filter(|(_, group)| !group.is_empty());
        let groups = groups.map(|(length, group)| {
            (criteria.compute_lower_bound(Titles::Length(length)), length, group)
        });
        let mut groups = Vec::from_iter(groups.filter(|&(bound, ..)| bound < limit));
        groups.sort_unstable_by_key(|&(bound, ..)| bound);
        queue.clear();
        for (bound, title_length, group) in groups {
            if limit != NO_MATCH {
                prune_documents(
                    criteria,
                    (title_length, driver),
                    limit - 1 - bound,
                    group,
                    scratch,
                );
            }
            queue.extend(group.iter().map(|&ordinal| (bound, ordinal)));
        }
    }
}
