//! Removes the documents that cannot enter the page from a large group, one criterion at a time.
//!
//! Many documents tie with the last hit in all but a few rare levels. Long probes of those levels cost a
//! tenth as much as scoring each batch.

use lockstep_codec::sorted_arrays::retain_values;

use super::criteria::{Criteria, Titles};
use super::rules::Cost;
use crate::ranking::scan::union::Scratch;

/// Fewer documents are scored without pruning.
const MIN_PRUNED_LENGTH: usize = 96;
/// A level with a greater share of the tested documents prunes too few.
const MAX_HIT_RATE: f32 = 0.7;

/// Removes some of the ascending `ordinals` that cost more than their lower bound plus `budget`, and
/// none of the others. They have `title_length`, and are in the first level of `driver`.
pub(crate) fn prune_documents(
    criteria: &Criteria<'_>,
    (title_length, driver): (u8, Option<usize>),
    budget: Cost,
    ordinals: &mut Vec<u32>,
    scratch: &mut Scratch,
) {
    if ordinals.len() < MIN_PRUNED_LENGTH {
        return;
    }
    let titles = Titles::Length(title_length);
    let indexes = (0..criteria.count_criteria()).filter(|&index| driver != Some(index));
    let mut indexes =
        Vec::from_iter(indexes.filter(|&it| criteria.get_hit_rate(it) < MAX_HIT_RATE));
    let estimate_charge =
        |&index: &usize| criteria.estimate_charge(index, budget.saturating_add(1));
    indexes
        .sort_unstable_by(|left, right| estimate_charge(right).total_cmp(&estimate_charge(left)));
    scratch.budgets.clear();
    scratch.budgets.resize(ordinals.len(), budget);
    for index in indexes {
        let levels = Vec::from_iter(criteria.iterate_levels(index, titles));
        let Some(first) = levels.first().filter(|_| ordinals.len() >= MIN_PRUNED_LENGTH / 2) else {
            continue;
        };
        // By mark, what a document pays at least. One without a mark is in no probed level.
        let costs = levels.iter().map(|level| level.cost).chain([criteria.get_absence_cost(index)]);
        let mut charges = Vec::from_iter(costs.map(|cost| cost - first.cost));
        let affordable =
            &levels[..charges.partition_point(|&charge| charge <= budget).min(levels.len())];
        // A last level that has nearly all the remaining documents is not worth probing.
        let is_full = matches!(affordable, [_, .., last] if last.get_hit_rate() >= MAX_HIT_RATE);
        let probed_count = affordable.len() - usize::from(is_full);
        charges.truncate(probed_count + 1);
        charges.rotate_right(1);
        scratch.clear_marks(ordinals.len());
        for (number, level) in levels[..probed_count].iter().enumerate().rev() {
            for member in
                criteria.get_members(level).iter().filter(|it| titles.admit_length(it.title_length))
            {
                criteria.get_run(member).mark_members(ordinals, number as u32 + 1, scratch);
            }
        }
        let Scratch { marks, budgets, .. } = scratch;
        let (mut length, mut hit_count) = (0, 0);
        retain_values(ordinals, |position, _| {
            let (rest, is_exceeded) =
                budgets[position].overflowing_sub(charges[marks[position] as usize]);
            budgets[length] = rest;
            length += usize::from(!is_exceeded);
            hit_count += u32::from(marks[position] == 1);
            !is_exceeded
        });
        first.record_hits(hit_count, marks.len() as u32);
    }
}
