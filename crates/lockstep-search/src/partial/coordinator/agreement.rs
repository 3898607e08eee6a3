//! Verifies what the partitions of an index assumed when they planned one text.

use std::collections::BTreeMap;

use itertools::Itertools;
use lockstep_types::ShardId;

use crate::ranking::{Assumption, DecisionKey};

/// What becomes of the answers of a partition that assumed a wrong outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Correction {
    /// The right plan has no match there.
    Empty,
    Repeat,
}

#[derive(Default)]
pub(super) struct Agreement {
    /// The outcomes that the whole index gives.
    outcomes: BTreeMap<DecisionKey, u64>,
    /// Those of each partition whose answers are not known to be wrong.
    assumptions: BTreeMap<ShardId, Vec<Assumption>>,
}

impl Agreement {
    pub fn list_outcomes(&self) -> Vec<(DecisionKey, u64)> {
        self.outcomes.iter().map(|(key, outcome)| (*key, *outcome)).collect()
    }

    pub fn add_assumptions(&mut self, shard: ShardId, assumptions: Vec<Assumption>) {
        self.assumptions.insert(shard, assumptions);
    }

    /// Whether all partitions have planned as the whole index would.
    pub fn is_settled(&self, partition_count: usize) -> bool {
        self.assumptions.len() == partition_count
    }

    /// Finds every outcome that the counts so far determine. Returns the shards that assumed another.
    /// Each round settles at least one more stage.
    pub fn verify_assumptions(&mut self, partition_count: usize) -> BTreeMap<ShardId, Correction> {
        let mut corrections = BTreeMap::new();
        let keys = self.assumptions.values().flatten().map(|it| it.key);
        let stages = keys.filter(|it| !self.outcomes.contains_key(it)).map(|(stage, _)| stage);
        for stage in stages.sorted().dedup() {
            // After a wrong assumption, a partition has counted the wrong thing.
            let is_valid = |assumptions: &&Vec<Assumption>| {
                let mut earlier = assumptions.iter().filter(|it| stage.depends_on(it.key.0));
                earlier.all(|it| self.outcomes.get(&it.key) == Some(&it.outcome))
            };
            let valid = Vec::from_iter(self.assumptions.values().filter(is_valid));
            let mut sums = BTreeMap::new();
            for Assumption { key, rule, counts, .. } in
                valid.iter().copied().flatten().filter(|it| it.key.0 == stage)
            {
                let (_, sums) = sums.entry(*key).or_insert_with(|| (*rule, vec![0; counts.len()]));
                sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
            }
            let has_all_counts = valid.len() == partition_count;
            for (key, (rule, sums)) in sums {
                if has_all_counts || rule.is_final(&sums) {
                    self.outcomes.entry(key).or_insert(rule.apply(&sums));
                }
            }
            for (shard, assumptions) in &mut self.assumptions {
                let mut wrong = assumptions.iter().filter(|it| is_wrong(it, &self.outcomes));
                if wrong.next().is_some_and(|it| it.is_empty_otherwise) {
                    assumptions.clear();
                    corrections.insert(*shard, Correction::Empty);
                }
            }
        }
        let has_error = |_: &_, all: &mut Vec<_>| all.iter().any(|it| is_wrong(it, &self.outcomes));
        let wrong = self.assumptions.extract_if(.., has_error);
        corrections.extend(wrong.map(|(shard, _)| (shard, Correction::Repeat)));
        corrections
    }
}

fn is_wrong(assumption: &Assumption, outcomes: &BTreeMap<DecisionKey, u64>) -> bool {
    outcomes.get(&assumption.key).is_some_and(|outcome| *outcome != assumption.outcome)
}
