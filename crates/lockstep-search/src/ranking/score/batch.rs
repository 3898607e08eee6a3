//! Computes the costs of a batch of documents, one level at a time.
//!
//! It probes the first level of every criterion, and then the other levels that are still needed.

use lockstep_codec::marks::count_marked;

use super::criteria::{Criteria, Titles};
use super::rules::{Cost, NO_TITLE};
use crate::query::iterate_terms as iterate_bits;
use crate::ranking::scan::union::{Scratch, sort_ordinals};

/// Bit `n` stands for document `n` of a batch.
type BatchMask = u64;

pub(crate) const MAX_BATCH_LENGTH: usize = BatchMask::BITS as usize;

/// A lower bound on a document's cost that ends in its title length, or [`NO_TITLE`], and its ordinal.
pub(crate) type Candidate = (Cost, u32);

/// A criterion, and the documents of a batch that are in none of its levels so far.
struct PendingCriterion {
    index: usize,
    documents: BatchMask,
    /// The number of levels that they were tested for.
    level_count: usize,
}

/// Up to [`MAX_BATCH_LENGTH`] documents.
#[derive(Default)]
pub(crate) struct Batch {
    /// Ascending.
    pub ordinals: Vec<u32>,
    /// Lower bounds, which are exact once no criterion is pending. A document of a removed source gets
    /// too high a cost.
    costs: Vec<Cost>,
    /// By title length. The first element has all documents.
    length_masks: [BatchMask; NO_TITLE as usize + 1],
    /// The documents whose cost is below the limit, and those with a best match in their title.
    competitive: BatchMask,
    in_title: BatchMask,
    pending: Vec<PendingCriterion>,
    selected: Vec<u32>,
}

impl Batch {
    pub fn load_candidates(&mut self, candidates: &[Candidate]) {
        let create_key =
            |&(bound, ordinal): &Candidate| ordinal << 4 | bound as u32 & u32::from(NO_TITLE);
        self.ordinals.clear();
        self.ordinals.extend(candidates.iter().map(create_key));
        sort_ordinals(&mut self.ordinals);
        self.costs.clear();
        self.costs.extend(self.ordinals.iter().map(|&key| Cost::from(key as u8 & NO_TITLE)));
        self.ordinals.iter_mut().for_each(|key| *key >>= 4);
        self.length_masks.fill(0);
        for (position, &title_length) in self.costs.iter().enumerate() {
            self.length_masks[title_length as usize] |= 1 << position;
        }
        self.competitive = BatchMask::MAX >> (MAX_BATCH_LENGTH - candidates.len());
        self.length_masks[0] = self.competitive;
    }

    /// Tests the documents for the first level of each criterion, and unless it `defers` for the others.
    pub fn probe_levels(
        &mut self,
        criteria: &Criteria<'_>,
        driver: Option<usize>,
        (limit, defers): (Cost, bool),
        scratch: &mut Scratch,
    ) {
        let base_cost = criteria.sum_first_levels(Titles::Unknown);
        self.costs.iter_mut().for_each(|cost| *cost = cost.saturating_add(base_cost));
        self.in_title = if driver.is_some() { self.competitive } else { 0 };
        let mut pending = std::mem::take(&mut self.pending);
        pending.clear();
        let indexes = (0..criteria.count_criteria())
            .filter(|&it| driver != Some(it) && !criteria.get_levels(it).is_empty());
        pending.extend(indexes.map(|index| PendingCriterion {
            index,
            documents: self.competitive,
            level_count: 0,
        }));
        // The criteria that are likely to use up most of the margin go first.
        let estimate_charge = |it: &PendingCriterion| {
            criteria.estimate_charge(it.index, limit.saturating_sub(base_cost))
        };
        pending.sort_unstable_by(|left, right| {
            estimate_charge(right).total_cmp(&estimate_charge(left))
        });
        for &max_level_count in &[1, usize::MAX][..2 - usize::from(defers)] {
            for criterion in &mut pending {
                let level_count = criteria.get_levels(criterion.index).len();
                while criterion.level_count < level_count.min(max_level_count)
                    && criterion.documents & self.competitive != 0
                {
                    self.probe_level(criteria, criterion, limit, scratch);
                }
                if criterion.level_count == level_count {
                    criterion.documents = 0;
                }
            }
        }
        self.pending = pending;
    }

    /// Tests the pending documents of `criterion` for its next level, and charges those that it lacks.
    fn probe_level(
        &mut self,
        criteria: &Criteria<'_>,
        criterion: &mut PendingCriterion,
        limit: Cost,
        scratch: &mut Scratch,
    ) {
        let levels = &criteria.get_levels(criterion.index)[criterion.level_count..];
        let (tested, mut members, mut in_title) = (criterion.documents & self.competitive, 0, 0);
        let groups = (criteria.get_members(&levels[0]))
            .chunk_by(|left, right| left.title_length == right.title_length);
        for group in groups {
            let documents = tested & self.length_masks[usize::from(group[0].title_length)];
            let ordinals = match documents {
                0 => continue,
                _ if documents == self.length_masks[0] => &self.ordinals,
                _ => {
                    self.selected.clear();
                    self.selected.extend(iterate_bits(documents).map(|it| self.ordinals[it]));
                    &self.selected
                }
            };
            scratch.clear_marks(ordinals.len());
            group.iter().for_each(|it| criteria.get_run(it).mark_members(ordinals, 1, scratch));
            let found = match count_marked(&scratch.marks) {
                0 => 0,
                count if count == ordinals.len() => documents,
                _ => iterate_bits(documents)
                    .zip(&scratch.marks)
                    .fold(0, |found, (position, &mark)| found | BatchMask::from(mark) << position),
            };
            members |= found;
            in_title |= if group[0].title_length > 0 { found } else { 0 };
        }
        levels[0].record_hits(members.count_ones(), tested.count_ones());
        let increment =
            levels.get(1).map_or(criteria.get_absence_cost(criterion.index), |it| it.cost)
                - levels[0].cost;
        for position in iterate_bits(tested & !members) {
            let cost = &mut self.costs[position];
            *cost = cost.saturating_add(increment);
            self.competitive &= !(BatchMask::from(*cost >= limit) << position);
        }
        self.in_title |= in_title;
        criterion.documents &= !members;
        criterion.level_count += 1;
    }

    /// Replaces `scored` by the matches whose cost is known and below `limit`. Appends the other
    /// competitive documents to `deferred`.
    pub fn split_results(
        &self,
        criteria: &Criteria<'_>,
        limit: Cost,
        scored: &mut Vec<Candidate>,
        deferred: &mut Vec<Candidate>,
    ) {
        let pending = self.pending.iter().fold(0, |documents, it| documents | it.documents);
        deferred.extend(
            iterate_bits(self.competitive & pending).map(|it| (self.costs[it], self.ordinals[it])),
        );
        scored.clear();
        for position in iterate_bits(self.competitive & !pending) {
            let has_no_title = self.in_title >> position & 1 == 0;
            let cost = self.costs[position] | (Cost::from(NO_TITLE) * Cost::from(has_no_title));
            scored.extend(
                (cost < limit && criteria.is_match(cost))
                    .then_some((cost, self.ordinals[position])),
            );
        }
    }
}
