//! The verdict on a batch, as a pure function of the reports of its shards.

use std::collections::BTreeMap;
use std::io;

use itertools::Itertools;
use lockstep_types::{
    ApiError, AppliedPosition, BatchDecision, BatchResult, ShardId, ShardReport, TaskFacts,
    TaskOutcome, Verdict,
};
use serde_json::{Map, Value};

use super::facts::{Observation, Revision};
use super::field_limits::check_field_limits;
use super::report::{IndexReport, MetadataChanges, Report, TaskReport, decode, encode};
use crate::storage::create_corruption_error;
use crate::task_error::{FailureStep, SelectionCounts};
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
    for (position, task_uid) in (0..header.task_count).zip(header.first_task_uid..) {
        let tasks = Vec::from_iter(reports.iter().filter_map(|it| it.tasks[position].as_ref()));
        match combiner.combine_task(&tasks) {
            Ok(error) => outcomes.push(TaskOutcome { details_json: sum_details(&tasks)?, error }),
            Err(revision) => {
                return Ok(Verdict::Revise { task_uid, facts: TaskFacts(encode(&revision)) });
            }
        }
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

    /// Returns the error of the next task, if it fails. `tasks` are its reports from all its shards.
    fn combine_task(&mut self, tasks: &[&TaskReport]) -> Result<Option<ApiError>, Revision> {
        let mut rejections = Vec::from_iter(tasks.iter().filter_map(|it| it.rejection.clone()));
        let is_rejected_everywhere = rejections.len() == tasks.len();
        if let Some((uid, _)) = tasks.first().and_then(|task| task.totals_change.as_ref()) {
            let mut change = TotalsChange::default();
            let changes = tasks.iter().filter_map(|task| task.totals_change.as_ref());
            changes.for_each(|(_, part)| change.add_change(part));
            if let Some(totals) = self.totals.get_mut(uid.as_str()) {
                check_assumptions(tasks, totals)?;
                let old_fields = totals.get_view().field_counts.clone();
                totals.apply_change(&change);
                if rejections.is_empty() {
                    let new_fields = totals.get_view().field_counts;
                    rejections.extend(check_field_limits(&old_fields, new_fields, true).err());
                }
                let error = check_feed(tasks).err();
                rejections.extend(error.map(|it| FailureStep::DeletedFraction.reject(it)));
            }
            self.changes.entry(uid.clone()).or_default().totals.add_change(&change);
        }
        let first = rejections.into_iter().min_by(|left, right| {
            (&left.step, &left.error.message).cmp(&(&right.step, &right.error.message))
        });
        match first {
            Some(rejection) if !is_rejected_everywhere => Err(Revision::Failure(rejection.error)),
            rejection => Ok(rejection.map(|rejection| rejection.error)),
        }
    }
}

/// `totals` are those before the task.
fn check_assumptions(tasks: &[&TaskReport], totals: &StoredTotals) -> Result<(), Revision> {
    let partitions = Vec::from_iter(tasks.iter().filter_map(|task| task.partition.as_ref()));
    let observations = Vec::from_iter(partitions.iter().map(|partition| &partition.observation));
    let facts = Observation::combine(&observations, totals);
    let hash = observations[0].hash_inputs(totals, &facts);
    if partitions.iter().all(|partition| partition.assumption_hash == hash) {
        return Ok(());
    }
    Err(Revision::Inputs(Box::new(totals.clone()), facts))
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
