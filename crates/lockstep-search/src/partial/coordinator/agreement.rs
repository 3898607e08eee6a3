//! Verifies what the partitions of an index assumed when they planned one text.

use std::collections::BTreeMap;

use itertools::Itertools;
use lockstep_types::ShardId;

use crate::ranking::{Assumption, DecisionKey};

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

    /// Finds every outcome that the counts so far determine. Returns the shards that assumed another,
    /// and forgets their assumptions. Each round settles at least one more stage.
    pub fn remove_wrong_shards(&mut self, partition_count: usize) -> Vec<ShardId> {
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
        }
        let is_wrong =
            |it: &Assumption| self.outcomes.get(&it.key).is_some_and(|known| *known != it.outcome);
        let wrong =
            self.assumptions.extract_if(.., |_, assumptions| assumptions.iter().any(is_wrong));
        wrong.map(|(shard, _)| shard).collect()
    }
}
