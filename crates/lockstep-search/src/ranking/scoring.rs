//! Computes the costs of documents with one title length.
//!
//! Probing a few documents costs little but the cache misses of each list. So the lists of all criteria
//! are prefetched together: first those of the first levels, and then the others that are still needed.

use lockstep_codec::marks::{charge_unmarked, count_marked};

use super::criteria::{Criteria, Level, Titles};
use super::rules::{Cost, NO_TITLE};
use super::union::{Run, Scratch};
use crate::query::iterate_terms as iterate_bits;

/// Bit `n` stands for document `n` of a batch.
type BatchMask = u64;

pub(super) const MAX_BATCH_LENGTH: usize = BatchMask::BITS as usize;
/// Only first levels with a lower hit rate prune documents.
const MAX_PRUNING_HIT_RATE: f32 = 0.7;

/// What holds for all documents that are scored together.
#[derive(Clone, Copy)]
pub(super) struct Group {
    /// Zero if they have no title.
    pub title_length: u8,
    /// A criterion whose first level has them all in their titles.
    pub driver: Option<usize>,
    /// Documents of this cost are of no interest.
    pub limit: Cost,
}

impl Group {
    fn get_titles(self) -> Titles {
        Titles::Length(self.title_length)
    }

    fn compute_min_cost(self, criteria: &Criteria<'_>) -> Cost {
        let length_cost = if self.title_length == 0 { NO_TITLE } else { self.title_length };
        criteria.sum_first_levels(self.get_titles()).saturating_add(length_cost.into())
    }

    /// The criteria that documents are tested for, each with its first level and the cost of leaving it.
    fn iterate_tests<'c>(
        self,
        criteria: &'c Criteria<'_>,
    ) -> impl Iterator<Item = (usize, &'c Level, Cost)> {
        let indexes =
            (0..criteria.count_criteria()).filter(move |&index| self.driver != Some(index));
        indexes.filter_map(move |index| {
            let mut levels = criteria.iterate_levels(index, self.get_titles());
            let first = levels.next()?;
            let next_cost = levels.next().map_or(criteria.get_absence_cost(index), |it| it.cost);
            Some((index, first, next_cost - first.cost))
        })
    }

    /// Removes the `ordinals` that reach the limit even if they are in the second level of each
    /// criterion whose first level lacks them.
    pub fn prune_documents(
        self,
        criteria: &Criteria<'_>,
        ordinals: &mut Vec<u32>,
        scratch: &mut Scratch,
    ) {
        let Some(budget) =
            self.limit.checked_sub(self.compute_min_cost(criteria).saturating_add(1))
        else {
            return ordinals.clear();
        };
        let tests = self.iterate_tests(criteria);
        let mut tests = Vec::from_iter(
            tests.filter(|(_, level, _)| level.get_hit_rate() < MAX_PRUNING_HIT_RATE),
        );
        if tests.iter().map(|&(.., penalty)| penalty).fold(0, Cost::saturating_add) <= budget {
            return;
        }
        // The criteria that are likely to use up most of the budget go first.
        let estimate_charge = |(_, level, penalty): &(usize, &Level, Cost)| {
            (1.0 - level.get_hit_rate()) * budget.saturating_add(1).min(*penalty) as f32
        };
        tests.sort_unstable_by(|left, right| {
            estimate_charge(right).total_cmp(&estimate_charge(left))
        });
        scratch.budgets.clear();
        scratch.budgets.resize(ordinals.len(), budget);
        for (index, level, penalty) in tests {
            if ordinals.len() < MAX_BATCH_LENGTH / 4 {
                break;
            }
            scratch.clear_marks(ordinals.len());
            self.iterate_runs(criteria, level)
                .for_each(|(run, _)| run.mark_members(ordinals, 1, scratch));
            criteria.record_hits(
                index,
                self.get_titles(),
                count_marked(&scratch.marks),
                ordinals.len(),
            );
            charge_unmarked(ordinals, &mut scratch.budgets, &scratch.marks, penalty);
        }
    }

    /// The runs of `level` that can have the documents, and whether each is in titles.
    fn iterate_runs<'c, 's>(
        self,
        criteria: &'c Criteria<'s>,
        level: &Level,
    ) -> impl Iterator<Item = (Run<'s>, bool)> + use<'c, 's> {
        let members = criteria.get_members(level).iter();
        let members = members.filter(move |it| self.get_titles().admit_length(it.title_length));
        members.map(|member| (criteria.get_run(member), member.title_length > 0))
    }
}

/// A criterion, and the documents of a batch that are in none of its levels so far.
struct PendingCriterion {
    index: usize,
    documents: BatchMask,
    /// The number of levels that they were tested for.
    level_count: usize,
}

/// Memory for scoring a batch.
#[derive(Default)]
pub(super) struct Scorer {
    /// Lower bounds, which are exact once no criterion is pending.
    costs: Vec<Cost>,
    pending: Vec<PendingCriterion>,
    selected: Vec<u32>,
}

impl Scorer {
    /// Appends the cost and the ordinal of each of the ascending `ordinals` that is below the limit.
    /// They are at most [`MAX_BATCH_LENGTH`]. A document of a removed source gets too high a cost.
    pub fn score_documents(
        &mut self,
        (criteria, group): (&Criteria<'_>, Group),
        ordinals: &[u32],
        output: &mut Vec<(Cost, u32)>,
        scratch: &mut Scratch,
    ) {
        let Self { costs, pending, selected } = self;
        let (titles, min_cost) = (group.get_titles(), group.compute_min_cost(criteria));
        let mut competitive = BatchMask::MAX >> (MAX_BATCH_LENGTH - ordinals.len());
        let mut in_title = if group.driver.is_some() { competitive } else { 0 };
        if min_cost >= group.limit {
            return;
        }
        costs.clear();
        costs.resize(ordinals.len(), min_cost);
        pending.clear();
        let tests = group.iterate_tests(criteria);
        pending.extend(tests.map(|(index, ..)| PendingCriterion {
            index,
            documents: competitive,
            level_count: 0,
        }));
        let select_ordinals = |documents: BatchMask, selected: &mut Vec<u32>| {
            selected.clear();
            selected.extend(iterate_bits(documents).map(|position| ordinals[position]));
        };
        for max_level_count in [1, usize::MAX] {
            let iterate_levels = |criterion: &PendingCriterion| {
                let levels = criteria.iterate_levels(criterion.index, titles);
                let first_cost = levels.clone().next().map_or(0, |first| first.cost);
                let levels = levels
                    .take_while(move |level| min_cost + (level.cost - first_cost) < group.limit);
                levels.take(max_level_count).skip(criterion.level_count)
            };
            for prefetch in [Run::prefetch_samples, Run::prefetch_entries] {
                for criterion in pending.iter().filter(|it| it.documents & competitive != 0) {
                    select_ordinals(criterion.documents & competitive, selected);
                    let runs =
                        iterate_levels(criterion).flat_map(|it| group.iterate_runs(criteria, it));
                    runs.for_each(|(run, _)| prefetch(run, selected));
                }
            }
            for criterion in pending.iter_mut() {
                let mut levels = criteria
                    .iterate_levels(criterion.index, titles)
                    .skip(criterion.level_count)
                    .peekable();
                while criterion.level_count < max_level_count
                    && let documents @ 1.. = criterion.documents & competitive
                    && let Some(level) = levels.next()
                {
                    select_ordinals(documents, selected);
                    scratch.clear_marks(selected.len());
                    for (run, is_title) in group.iterate_runs(criteria, level) {
                        run.mark_members(selected, 1 + u32::from(is_title), scratch);
                    }
                    if criterion.level_count == 0 {
                        criteria.record_hits(
                            criterion.index,
                            titles,
                            count_marked(&scratch.marks),
                            selected.len(),
                        );
                    }
                    let next_cost = levels
                        .peek()
                        .map_or(criteria.get_absence_cost(criterion.index), |it| it.cost);
                    for (position, &mark) in iterate_bits(documents).zip(&scratch.marks) {
                        let cost = &mut costs[position];
                        *cost =
                            cost.saturating_add((next_cost - level.cost) * Cost::from(mark == 0));
                        criterion.documents &= !(BatchMask::from(mark != 0) << position);
                        in_title |= BatchMask::from(mark == 2) << position;
                        competitive &= !(BatchMask::from(*cost >= group.limit) << position);
                    }
                    criterion.level_count += 1;
                }
            }
        }
        for position in iterate_bits(competitive) {
            let has_no_title = in_title >> position & 1 == 0;
            let cost = costs[position] | (Cost::from(NO_TITLE) * Cost::from(has_no_title));
            output.extend(
                (cost < group.limit && criteria.is_match(cost))
                    .then_some((cost, ordinals[position])),
            );
        }
    }
}
