//! Finds the best documents of all segments, without reading most of their matches.
//!
//! Each `step` takes the segment with the lowest bound on its unseen documents, and offers those of the
//! rarest first level of any criterion. All other documents cost more under that criterion, so the bound
//! rises, and the segment is finished when the collector rejects it.
//!
//! If a hit may lack one term because few documents have all, those few are offered first. The others
//! form one search for each term that they may lack, and most of these searches never run.

use lockstep_types::{WorkContext, WorkError};

use super::collector::{Collector, SortedSegment};
use super::scoring::{Scorer, WindowBounds};
use super::segment_search::SegmentSearch;
use super::step::Step;
use crate::query::iterate_terms;
use crate::ranking::plan::match_rule::MatchRule;
use crate::ranking::plan::match_set::KnownMatches;
use crate::ranking::scan::filter::DocumentFilter;
use crate::ranking::scan::union::Scratch;
use crate::ranking::score::criteria::{Criteria, Titles};
use crate::ranking::score::rules::NO_MATCH;

/// Fewer matches of a segment are scored without splitting its search.
const MIN_SPLIT_MATCH_COUNT: usize = 48;

/// The matches of one segment that pass the filter.
pub(crate) struct SegmentMatches<'a, 's> {
    pub segment: SortedSegment<'a>,
    pub criteria: Criteria<'s>,
    pub filter: DocumentFilter<'s>,
    pub known: KnownMatches,
    /// All those that lack no term, if a match may lack exactly one.
    pub complete: Option<Vec<u32>>,
}

enum Task<'a, 's> {
    /// The search of a segment. With a term, only of the documents that lack it.
    Unstarted(&'s SegmentMatches<'a, 's>, Option<usize>),
    Started(Box<SegmentSearch<'a, 's>>),
}

/// `density` is the share of the documents that match and pass the filter, if it is known.
pub(crate) fn collect_hits<'a>(
    segments: &[SegmentMatches<'a, '_>],
    (rule, density): (MatchRule, Option<f32>),
    collector: &mut Collector<'a, '_>,
    (work, scorer, scratch): (&WorkContext, &mut Scorer, &mut Scratch),
) -> Result<(), WorkError> {
    let mut tasks =
        Vec::from_iter(segments.iter().map(|it| {
            (it.criteria.compute_lower_bound(Titles::Unknown), Task::Unstarted(it, None))
        }));
    while let Some(index) = (0..tasks.len()).min_by_key(|&index| tasks[index].0) {
        let (lower_bound, task) = tasks.remove(index);
        let mut search = match task {
            Task::Started(search) => search,
            Task::Unstarted(matches, _)
                if lower_bound >= collector.get_cost_limit(&matches.segment, 0) =>
            {
                continue;
            }
            Task::Unstarted(
                matches @ SegmentMatches {
                    segment, criteria, known, complete: Some(complete), ..
                },
                None,
            ) if known.ordinals.len() >= MIN_SPLIT_MATCH_COUNT
                || known.scanned_end < segment.view.document_count() =>
            {
                scorer.window.clone_from(complete);
                let bounds = WindowBounds { titles: Titles::Unknown, criterion: None, lower_bound };
                scorer.offer_window((segment, criteria), bounds, collector, scratch);
                let terms = iterate_terms(rule.get_all_terms() & !rule.required_terms);
                tasks.extend(terms.map(|term| {
                    (criteria.compute_bound_without(term), Task::Unstarted(matches, Some(term)))
                }));
                continue;
            }
            Task::Unstarted(matches, missing_term) => {
                let SegmentMatches { segment, criteria, filter, known, .. } = matches;
                Box::new(SegmentSearch::new(
                    (segment, criteria, *filter),
                    (known, density),
                    rule,
                    missing_term,
                ))
            }
        };
        // A search that starts without a term may have a higher bound than its task had.
        if search.lower_bound <= lower_bound {
            Step::new(&mut search, collector, (work, scorer, scratch)).run()?;
        }
        if search.lower_bound != NO_MATCH {
            tasks.insert(index, (search.lower_bound, Task::Started(search)));
        }
    }
    Ok(())
}
