//! The leader's choice of pins and of one shard's retention floor (I8, F1), as a pure function.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_tasks::MemberRetention;
use lockstep_types::{BatchUid, NodeId, ShardId, TimestampMicros};
use serde::{Deserialize, Serialize};

/// What one member tells the leader about its needs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RetentionReport {
    /// The number of batches in the member's durable, digest-verified checkpoint.
    pub checkpoint_batch_count: u64,
    /// How long the member has had work to do without making durable progress.
    pub stall_duration: Duration,
    pub budget_bytes: u64,
}

pub(super) struct RetentionInput {
    /// The first retained batch.
    pub retention_floor: BatchUid,
    pub records: BTreeMap<NodeId, MemberRetention>,
    pub members: BTreeSet<NodeId>,
    /// The retention floor needs a majority of each set (I9).
    pub checkpoint_sets: BTreeSet<BTreeSet<NodeId>>,
    /// Recent reports only: a silent member may have lost its checkpoint.
    pub reports: BTreeMap<NodeId, RetentionReport>,
    /// The lowest retention floor at which the retained bytes fit in the budget.
    pub first_batch_within_budget: BatchUid,
    pub pin_timeout: Duration,
    pub now: TimestampMicros,
}

#[derive(Debug)]
pub(super) struct RetentionPlan {
    pub retention_floor: BatchUid,
    pub records: BTreeMap<NodeId, MemberRetention>,
    /// The number of batches that a majority of each set has checkpointed.
    pub majority_batch_count: u64,
}

/// Returns the highest value that a majority of `voters` reaches. An unknown value counts as 0.
pub(super) fn get_majority_value(
    voters: &BTreeSet<NodeId>,
    get_value: impl Fn(&NodeId) -> Option<u64>,
) -> u64 {
    let mut values: Vec<u64> = voters.iter().filter_map(get_value).collect();
    values.sort_unstable_by(|left, right| right.cmp(left));
    values.get(voters.len() / 2).copied().unwrap_or(0)
}

/// Returns the lowest of the shards' budgets, since any shard can have to store every payload. A shard's
/// budget is the median of its members', so that one filled disk does not expire every pin.
pub(super) fn select_budget(
    member_budgets: impl Iterator<Item = (Option<ShardId>, u64)>,
) -> Option<u64> {
    let mut shard_budgets: BTreeMap<ShardId, Vec<u64>> = BTreeMap::new();
    for (shard, budget_bytes) in member_budgets.filter_map(|(shard, bytes)| Some((shard?, bytes))) {
        shard_budgets.entry(shard).or_default().push(budget_bytes);
    }
    let find_median = |mut budgets: Vec<u64>| {
        budgets.sort_unstable();
        budgets[budgets.len() / 2]
    };
    shard_budgets.into_values().map(find_median).min()
}

pub(super) fn plan_retention(input: &RetentionInput) -> RetentionPlan {
    let get_checkpoint = |id: &NodeId| Some(input.reports.get(id)?.checkpoint_batch_count);
    let majority_counts =
        input.checkpoint_sets.iter().map(|set| get_majority_value(set, get_checkpoint));
    let majority_batch_count = majority_counts.min().unwrap_or(0);
    let mut records: BTreeMap<NodeId, MemberRetention> =
        input.members.iter().map(|id| (*id, update_record(input, *id))).collect();
    let lowest_pin = records.values().filter_map(|record| record.pin).min().unwrap_or(u64::MAX);
    let retention_floor = lowest_pin
        .max(input.first_batch_within_budget)
        .min(majority_batch_count)
        .max(input.retention_floor);
    for record in records.values_mut() {
        record.pin.take_if(|pin| *pin < retention_floor);
    }
    RetentionPlan { retention_floor, records, majority_batch_count }
}

/// A member whose checkpoint is below the floor pins the floor. Every snapshot that it can be
/// offered is at or above that, so it can replay from whichever it installs (F2).
fn update_record(input: &RetentionInput, id: NodeId) -> MemberRetention {
    let timeout_micros = input.pin_timeout.as_micros() as u64;
    let initial_record = MemberRetention {
        checkpoint: None,
        pin: Some(input.retention_floor),
        last_progress_at: input.now,
    };
    let mut record = input.records.get(&id).copied().unwrap_or(initial_record);
    if let Some(report) = input.reports.get(&id) {
        record.checkpoint = report.checkpoint_batch_count.checked_sub(1);
        record.pin = Some(report.checkpoint_batch_count.max(input.retention_floor));
        let progress_at = input.now.saturating_sub(report.stall_duration.as_micros() as u64);
        // The timestamp is coarse, so that an idle cluster writes almost nothing.
        if record.last_progress_at.abs_diff(progress_at) > timeout_micros / 128 {
            record.last_progress_at = progress_at;
        }
    }
    if input.now.saturating_sub(record.last_progress_at) >= timeout_micros {
        record.pin = None;
    }
    record
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIN_TIMEOUT: Duration = Duration::from_secs(100);

    /// Plans for members 1 to 3 with floor 5. Member 3 is silent and has a pin at batch 7.
    fn plan_with(checkpoints: [u64; 2], modify: impl FnOnce(&mut RetentionInput)) -> RetentionPlan {
        let create_report =
            |count| RetentionReport { checkpoint_batch_count: count, ..RetentionReport::default() };
        let mut input = RetentionInput {
            retention_floor: 5,
            records: [(
                3,
                MemberRetention { checkpoint: Some(6), pin: Some(7), last_progress_at: 0 },
            )]
            .into(),
            members: [1, 2, 3].into(),
            checkpoint_sets: [[1, 2, 3].into()].into(),
            reports: (1..).zip(checkpoints.map(create_report)).collect(),
            first_batch_within_budget: 0,
            pin_timeout: PIN_TIMEOUT,
            now: 1,
        };
        modify(&mut input);
        plan_retention(&input)
    }

    #[test]
    fn pin_of_a_stopped_member_holds_the_floor() {
        let plan = plan_with([30, 20], |_| ());
        assert_eq!(
            (plan.retention_floor, plan.majority_batch_count, plan.records[&3].pin),
            (7, 20, Some(7))
        );
    }

    #[test]
    fn pin_ends_with_its_timeout_or_its_member() {
        let expired = plan_with([30, 20], |input| input.now = PIN_TIMEOUT.as_micros() as u64);
        let removed = plan_with([30, 20], |input| input.members = [1, 2].into());
        for plan in [expired, removed] {
            assert_eq!(
                (plan.retention_floor, plan.records.get(&3).and_then(|record| record.pin)),
                (20, None)
            );
        }
    }

    #[test]
    fn budget_overrides_pins_but_not_the_majority() {
        let plan = plan_with([30, 20], |input| input.first_batch_within_budget = 25);
        assert_eq!(
            (plan.retention_floor, plan.records.get(&3).and_then(|record| record.pin)),
            (20, None)
        );
    }

    #[test]
    fn floor_never_decreases_and_a_rejoining_member_pins_it() {
        let plan = plan_with([30, 0], |_| ());
        assert_eq!((plan.retention_floor, plan.records[&2].pin), (5, Some(5)));
    }

    #[test]
    fn majority_value_is_the_median_of_all_voters() {
        let get_value = |id: &NodeId| (*id > 1).then_some(id * 10);
        for (voter_count, expected) in [(1, 0), (2, 0), (3, 20), (4, 20), (5, 30)] {
            assert_eq!(get_majority_value(&(1..=voter_count).collect(), get_value), expected);
        }
    }

    #[test]
    fn progress_time_is_logged_only_when_it_has_moved_by_a_fraction_of_the_timeout() {
        let step_micros = PIN_TIMEOUT.as_micros() as u64 / 128;
        for (now, expected) in [(step_micros, 0), (step_micros + 1, step_micros + 1)] {
            let plan = plan_with([30, 20], |input| {
                input.reports.insert(3, RetentionReport::default());
                input.now = now;
            });
            assert_eq!(plan.records[&3].last_progress_at, expected);
        }
    }

    #[test]
    fn floor_needs_a_majority_of_the_prepared_voters() {
        let checkpoint_sets = [[1, 2, 3].into(), [1, 3, 4].into()].into();
        assert_eq!(
            plan_with([30, 20], |input| input.checkpoint_sets = checkpoint_sets).retention_floor,
            5
        );
    }
}
