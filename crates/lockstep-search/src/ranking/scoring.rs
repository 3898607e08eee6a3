//! Computes the costs of a batch of documents, one criterion at a time.

use lockstep_codec::marks::{charge_unmarked, count_marked, retain_marked};

use super::criteria::{Criteria, Level, Titles};
use super::rules::{Cost, NO_MATCH, NO_TITLE};
use super::union::Scratch;

/// A batch with this many documents is first pruned by the first levels alone, of those criteria whose
/// hit rate is below this.
const MIN_PRUNED_LENGTH: usize = 48;
const MAX_PRUNING_HIT_RATE: f32 = 0.7;

/// During scoring, this bit of a cost says that a best match is in the title. It lies above all rules.
const TITLE_FLAG: Cost = 1 << 63;

/// Ascending ordinals with their costs, and memory for scoring them.
#[derive(Default)]
pub(super) struct Batch {
    pub ordinals: Vec<u32>,
    pub costs: Vec<Cost>,
    /// Twice the number of a level, counted from 1, plus one for a match in the title.
    marks: Vec<u32>,
    pending: Vec<u32>,
    /// By the level of a mark, what it costs beyond the first. The first element is for absence.
    increments: Vec<Cost>,
    order: Vec<(f32, usize)>,
}

/// What holds for all documents of a batch.
#[derive(Clone, Copy)]
struct Bounds {
    titles: Titles,

    min_cost: Cost,
    limit: Cost,
}

impl Batch {
    /// Computes the costs of `self.ordinals`, and removes those that reach `limit`. A document of a
    /// removed source gets too high a cost. All have `title_length`. `driver` is a criterion whose first
    /// level has them all in their titles.
    pub fn score_documents(
        &mut self,
        criteria: &mut Criteria<'_>,
        (title_length, driver): (u8, Option<usize>),
        limit: Cost,
        scratch: &mut Scratch,
    ) {
        let titles = Titles::Length(title_length);
        let length_cost = Cost::from(if title_length == 0 { NO_TITLE } else { title_length });
        let min_cost = criteria.sum_first_levels(titles).saturating_add(length_cost);
        let mut bounds = Bounds { titles, min_cost, limit };
        if min_cost >= limit {
            self.ordinals.clear();
        }
        // The criteria that are likely to use up most of the margin go first.
        let mut order = std::mem::take(&mut self.order);
        order.clear();
        for index in (0..criteria.count_criteria()).filter(|&index| driver != Some(index)) {
            let increment = criteria.get_next_increment(index).min(limit.saturating_sub(min_cost));
            order.push(((1.0 - criteria.get_hit_rate(index)) * increment as f32, index));
        }
        order.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
        if self.ordinals.len() >= MIN_PRUNED_LENGTH && limit != NO_MATCH {
            self.prune_documents(criteria, order.iter().map(|&(_, index)| index), bounds, scratch);
        }
        self.costs.clear();
        self.costs.resize(self.ordinals.len(), min_cost);
        for &(_, index) in &order {
            let tested_count = self.ordinals.len();
            if tested_count > 0 {
                let hit_count = self.apply_criterion(criteria, index, &mut bounds, scratch);
                criteria.record_hits(index, titles, hit_count, tested_count);
            }
        }
        self.order = order;
        self.update_costs(limit, |_, cost| match cost & TITLE_FLAG != 0 || driver.is_some() {
            true => cost & !TITLE_FLAG,
            false => cost | Cost::from(NO_TITLE),
        });
    }

    /// Removes the documents that reach the limit even if they are in the second level of each of
    /// `indexes` whose first level lacks them.
    fn prune_documents(
        &mut self,
        criteria: &mut Criteria<'_>,
        indexes: impl Iterator<Item = usize>,
        Bounds { titles, min_cost, limit }: Bounds,
        scratch: &mut Scratch,
    ) {
        let tests = indexes.filter(|&index| criteria.get_hit_rate(index) < MAX_PRUNING_HIT_RATE);
        let tests = Vec::from_iter(tests.filter_map(|index| {
            let mut costs = criteria.iterate_levels(index, titles).map(|level| level.cost);
            let first_cost = costs.next()?;
            Some((index, costs.next().unwrap_or(criteria.get_absence_cost(index)) - first_cost))
        }));
        let budget = limit - 1 - min_cost;
        if tests.iter().map(|&(_, penalty)| penalty).fold(0, Cost::saturating_add) <= budget {
            return;
        }
        scratch.budgets.clear();
        scratch.budgets.resize(self.ordinals.len(), budget);
        for (index, penalty) in tests {
            let tested_count = self.ordinals.len();
            if tested_count < MIN_PRUNED_LENGTH / 2 {
                break;
            }
            let first = (1..).zip(criteria.iterate_levels(index, titles)).take(1);
            mark_levels(criteria, first, titles, &self.ordinals, scratch);
            criteria.record_hits(index, titles, count_marked(&scratch.marks), tested_count);
            charge_unmarked(&mut self.ordinals, &mut scratch.budgets, &scratch.marks, penalty);
        }
    }

    /// Adds to each cost what criterion `index` costs beyond its first level for the batch's title
    /// length. Returns the number of documents in that level.
    fn apply_criterion(
        &mut self,
        criteria: &Criteria<'_>,
        index: usize,
        bounds: &mut Bounds,
        scratch: &mut Scratch,
    ) -> usize {
        let Bounds { titles, min_cost, limit, .. } = *bounds;
        let mut levels = criteria.iterate_levels(index, titles);
        let Some(first) = levels.next() else { return 0 };
        let get_least_cost = |level: &Level| min_cost + (level.cost - first.cost);
        mark_levels(criteria, [(1, first)].into_iter(), titles, &self.ordinals, scratch);
        std::mem::swap(&mut self.marks, &mut scratch.marks);
        let hit_count = count_marked(&self.marks);
        self.increments.clear();
        self.increments.extend([criteria.get_absence_cost(index) - first.cost, 0]);
        if hit_count < self.marks.len() {
            let later_levels = levels.take_while(|level| get_least_cost(level) < limit);
            let later_levels = Vec::from_iter(later_levels);
            self.increments.extend(later_levels.iter().map(|level| level.cost - first.cost));
            // A cheaper level overwrites the mark of a more expensive one.
            if !later_levels.is_empty() {
                let levels = later_levels.iter().enumerate().rev();
                let levels = levels.map(|(number, &level)| (number as u32 + 2, level));
                self.mark_remaining(criteria, levels, titles, scratch);
            }
        }
        let (marks, increments) =
            (std::mem::take(&mut self.marks), std::mem::take(&mut self.increments));
        bounds.min_cost = self.update_costs(limit, |position, cost| {
            let mark = marks[position];
            let sum = (cost & !TITLE_FLAG).saturating_add(increments[mark as usize / 2]);
            let flag = (cost | Cost::from(mark) << 63) & TITLE_FLAG;
            std::hint::select_unpredictable(criteria.is_match(sum), sum | flag, NO_MATCH)
        });
        (self.marks, self.increments) = (marks, increments);
        hit_count
    }

    /// Marks the documents that have no mark yet.
    fn mark_remaining<'l>(
        &mut self,
        criteria: &Criteria<'_>,
        levels: impl Iterator<Item = (u32, &'l Level)>,
        titles: Titles,
        scratch: &mut Scratch,
    ) {
        self.pending.clone_from(&self.ordinals);
        retain_marked(&mut self.pending, &self.marks, false);
        mark_levels(criteria, levels, titles, &self.pending, scratch);
        if self.pending.len() == self.ordinals.len() {
            return std::mem::swap(&mut self.marks, &mut scratch.marks);
        }
        scratch.marks.push(0);
        let mut position = 0;
        for mark in &mut self.marks {
            let is_pending = *mark == 0;
            *mark = std::hint::select_unpredictable(is_pending, scratch.marks[position], *mark);
            position += usize::from(is_pending);
        }
    }

    /// Replaces each cost by `update(position, cost)`, and removes the documents that reach `limit`.
    /// Returns the least cost.
    #[inline(always)]
    fn update_costs(&mut self, limit: Cost, mut update: impl FnMut(usize, Cost) -> Cost) -> Cost {
        let (mut length, mut min_cost, count) = (0, NO_MATCH, self.ordinals.len());
        let (ordinals, costs) = (&mut self.ordinals[..], &mut self.costs[..count]);
        for position in 0..count {
            let cost = update(position, costs[position]);
            (ordinals[length], costs[length]) = (ordinals[position], cost);
            let is_kept = cost != NO_MATCH && cost & !TITLE_FLAG < limit;
            length += usize::from(is_kept);
            min_cost = min_cost.min(cost & !TITLE_FLAG);
        }
        self.ordinals.truncate(length);
        self.costs.truncate(length);
        min_cost
    }

    /// Keeps the documents that `retain` keeps of a copy of the ordinals, and those that cost less
    /// than `exempt_limit`.
    pub fn retain_scored(&mut self, exempt_limit: Cost, retain: impl FnOnce(&mut Vec<u32>)) {
        self.pending.clone_from(&self.ordinals);
        retain(&mut self.pending);
        if self.pending.len() < self.ordinals.len() {
            let mut kept = self.pending.iter().peekable();
            for (ordinal, cost) in self.ordinals.iter().zip(&mut self.costs) {
                if kept.next_if_eq(&ordinal).is_none() && *cost >= exempt_limit {
                    *cost = NO_MATCH;
                }
            }
            self.update_costs(NO_MATCH, |_, cost| cost);
        }
    }
}

/// Sets `scratch.marks` to the mark of the last of the numbered `levels` that has each of `ordinals`.
fn mark_levels<'l>(
    criteria: &Criteria<'_>,
    levels: impl Iterator<Item = (u32, &'l Level)>,
    titles: Titles,
    ordinals: &[u32],
    scratch: &mut Scratch,
) {
    scratch.clear_marks(ordinals.len());
    for (number, level) in levels {
        for member in
            criteria.get_members(level).iter().filter(|it| titles.admit_length(it.title_length))
        {
            let mark = 2 * number + u32::from(member.title_length > 0);
            criteria.get_run(member).mark_members(ordinals, mark, scratch);
        }
    }
}
