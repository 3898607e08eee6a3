//! The verdict on a batch, as a pure function of the reports of its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use itertools::Itertools;
use lockstep_types::{
    ApiError, AppliedPosition, BatchDecision, BatchResult, ShardId, ShardReport, TaskFacts,
    TaskOutcome, TaskUid, Verdict,
};
use serde_json::{Map, Value};

use super::encoding::{decode, encode};
use super::facts::{Correction, Observation, Revision};
use super::field_limits::check_field_limits;
use super::report::{IndexReport, MetadataChanges, Report, TaskReport};
use crate::storage::create_corruption_error;
use crate::task_error::{FailureStep, Rejection, SelectionCounts};
use crate::totals::{StoredTotals, TotalsChange};
use crate::update::check_deleted_fraction;
use crate::version::combine_digests;

pub(crate) fn combine_reports(
    shard_reports: &BTreeMap<ShardId, ShardReport>,
) -> io::Result<Verdict> {
    let reports: Vec<Report> =
        shard_reports.values().map(|it| decode(&it.content)).try_collect()?;
    let Ok(header) = reports.iter().map(|report| &report.header).all_equal_value() else {
        return Err(create_corruption_error("the shards report different batches or states"));
    };
    if let Some(shard) = header.involved_shards.iter().find(|it| !shard_reports.contains_key(it)) {
        let message = format!("batch {} lacks the report of shard {shard}", header.batch_uid);
        return Err(io::Error::other(message));
    }
    let indexes = BTreeMap::from_iter(reports.iter().flat_map(|report| &report.indexes));
    let mut combiner = TaskCombiner::new(&indexes);
    let mut outcomes = Vec::with_capacity(header.task_count);
    let mut first_revision = None::<(TaskUid, Revision)>;
    for (position, task_uid) in (0..header.task_count).zip(header.first_task_uid..) {
        let tasks = Vec::from_iter(reports.iter().filter_map(|it| it.tasks[position].as_ref()));
        let (error, correction) = combiner.combine_task(&tasks);
        if let Some((_, revision)) = &mut first_revision {
            if error.is_some() && tasks.iter().any(|task| task.rejection.is_none()) {
                revision.expected_failures.insert(task_uid);
            }
        } else if let Some(correction) = correction {
            let expected_failures = BTreeSet::new();
            first_revision = Some((task_uid, Revision { correction, expected_failures }));
        } else {
            outcomes.push(TaskOutcome { details_json: sum_details(&tasks)?, error });
        }
    }
    if let Some((task_uid, revision)) = first_revision {
        return Ok(Verdict::Revise { task_uid, facts: TaskFacts(encode(&revision)) });
    }
    // Before a revision, partitions can differ in the primary key that a failed task has set.
    let mut all_indexes = reports.iter().flat_map(|report| &report.indexes);
    if let Some((uid, _)) = all_indexes.find(|(uid, index)| indexes[uid] != *index) {
        let message = format!("the shards report different metadata of index `{uid}`");
        return Err(create_corruption_error(message));
    }

    let mut changes = combiner.changes;
    changes.retain(|_, change| *change != Default::default());
    let shard_digests =
        BTreeMap::from_iter(shard_reports.iter().map(|(shard, it)| (*shard, it.shard_digest)));
    let mut all_digests = header.shard_digests.clone();
    all_digests.extend(&shard_digests);
    let differences = indexes.values().map(|index| index.hash_difference);
    let position = AppliedPosition {
        batch_uid: header.batch_uid,
        task_uid: header.first_task_uid + header.task_count as u64 - 1,
        digest: combine_digests(
            differences.fold(header.metadata_sum, u128::wrapping_add),
            &all_digests,
        ),
    };
    let placements =
        indexes.iter().filter_map(|(uid, index)| Some(((*uid).clone(), index.placement.clone()?)));
    let sizes = reports.iter().map(|report| report.shard_bytes);
    Ok(Verdict::Decide(BatchDecision {
        result: BatchResult { position, outcomes },
        shard_digests,
        placements: placements.collect(),
        shard_bytes: shard_reports.keys().copied().zip(sizes).collect(),
        metadata_changes: if changes.is_empty() { Vec::new() } else { encode(&changes) },
    }))
}

/// The effects of the tasks of a batch that are combined so far.
struct TaskCombiner<'a> {
    /// The global totals of each partitioned index.
    totals: BTreeMap<&'a str, StoredTotals>,
    changes: MetadataChanges,
}

impl<'a> TaskCombiner<'a> {
    fn new(indexes: &BTreeMap<&'a String, &IndexReport>) -> Self {
        let (mut totals, mut changes) = (BTreeMap::new(), MetadataChanges::new());
        for (&uid, index) in indexes {
            totals.extend(index.old_totals.clone().map(|old| (uid.as_str(), old)));
            changes.entry(uid.clone()).or_default().primary_key = index.primary_key.clone();
        }
        Self { totals, changes }
    }

    /// Returns the error of the next task, and a correction if a partition has assumed something
    /// wrong. `tasks` are its reports from all its shards.
    fn combine_task(&mut self, tasks: &[&TaskReport]) -> (Option<ApiError>, Option<Correction>) {
        let mut rejections = Vec::from_iter(tasks.iter().filter_map(|it| it.rejection.clone()));
        let Some((uid, _)) = tasks.first().and_then(|task| task.totals_change.as_ref()) else {
            return (select_error(rejections), None);
        };
        let mut change = TotalsChange::default();
        let changes = tasks.iter().filter_map(|task| task.totals_change.as_ref());
        changes.for_each(|(_, part)| change.add_change(part));
        let batch_change = &mut self.changes.entry(uid.clone()).or_default().totals;
        let Some(totals) = self.totals.get_mut(uid.as_str()) else {
            batch_change.add_change(&change);
            return (select_error(rejections), None);
        };

        let is_rejected_everywhere = rejections.len() == tasks.len();
        let mut new_totals = totals.clone();
        new_totals.apply_change(&change);
        if rejections.is_empty() {
            let [old, new] = [&*totals, &new_totals].map(|it| it.get_view().field_counts);
            rejections.extend(check_field_limits(old, new, true).err());
        }
        rejections
            .extend(check_feed(tasks).err().map(|it| FailureStep::DeletedFraction.reject(it)));
        let error = select_error(rejections);

        let partitions = Vec::from_iter(tasks.iter().filter_map(|task| task.partition.as_ref()));
        let observations = Vec::from_iter(partitions.iter().map(|it| &it.observation));
        let facts = Observation::combine(&observations, totals);
        let hash = observations[0].hash_inputs(totals, &facts);
        let assumes_failure = partitions[0].assumes_failure;
        let correction = if partitions.iter().any(|partition| partition.assumption_hash != hash)
            || assumes_failure && error.is_none()
        {
            Some(Correction::Inputs(Box::new(totals.clone()), facts))
        } else {
            let has_effects = !assumes_failure && !is_rejected_everywhere;
            error.clone().filter(|_| has_effects).map(Correction::Failure)
        };
        if error.is_none() {
            *totals = new_totals;
            batch_change.add_change(&change);
        }
        (error, correction)
    }
}

fn select_error(rejections: Vec<Rejection>) -> Option<ApiError> {
    let first = rejections.into_iter().min_by(|left, right| {
        (&left.step, &left.error.message).cmp(&(&right.step, &right.error.message))
    });
    first.map(|rejection| rejection.error)
}

/// The counts are incomplete only if an earlier step has failed.
fn check_feed(tasks: &[&TaskReport]) -> Result<(), ApiError> {
    let feeds = tasks.iter().filter_map(|task| task.partition.as_ref()?.feed);
    let sum = feeds.reduce(|(max_deleted_millionths, left), (_, right)| {
        let selected_count = left.selected_count + right.selected_count;
        let removed_count = left.removed_count + right.removed_count;
        (max_deleted_millionths, SelectionCounts { selected_count, removed_count })
    });
    sum.map_or(Ok(()), |(max_millionths, counts)| check_deleted_fraction(max_millionths, counts))
}

fn sum_details(tasks: &[&TaskReport]) -> io::Result<Option<String>> {
    let details = Vec::from_iter(tasks.iter().filter_map(|task| task.details_json.as_deref()));
    if details.len() <= 1 {
        return Ok(details.first().map(|json| (*json).to_owned()));
    }
    let mut sums = Map::new();
    for json in details {
        for (name, count) in serde_json::from_str::<Map<String, Value>>(json)? {
            let sum = sums.entry(name).or_insert(Value::Null);
            *sum = (sum.as_u64().unwrap_or(0) + serde_json::from_value::<u64>(count)?).into();
        }
    }
    Ok(Some(Value::Object(sums).to_string()))
}
