//! Applies a task that may change documents to the part of its index that a shard has.

use std::io;
use std::sync::Arc;

use lockstep_types::IndexOperation;

use super::facts::{Correction, Observation};
use super::field_limits::check_field_limits;
use super::report::{PartitionReport, TaskReport};
use crate::IndexView;
use crate::task_error::{FailureStep, Rejection, SelectionCounts};
use crate::totals::{StoredTotals, TotalsChange};
use crate::update::{TaskApplier, format_details};
use crate::version::GlobalFacts;

/// `old` is the index `uid` before the task.
pub(super) fn apply_to_whole(
    mut applier: TaskApplier,
    operation: &IndexOperation,
    uid: &str,
    old: Arc<IndexView>,
) -> io::Result<TaskReport> {
    let mut result = applier.run_operation(operation)?;
    let indexes = &mut applier.version.indexes;
    let new_fields = indexes[uid].field_distribution();
    if let Err(rejection) = check_field_limits(old.field_distribution(), new_fields, false) {
        indexes.insert(uid.to_owned(), old.clone());
        result = Err(rejection);
    }
    let change = TotalsChange::compute(&old.metadata.totals, &indexes[uid].metadata.totals);
    Ok(TaskReport {
        totals_change: Some((uid.to_owned(), change)),
        ..TaskReport::new(applier.version, operation, result)
    })
}

/// `old` is the index `uid` before the task. If it `assumes_failure`, the task runs only for its report.
pub(super) fn apply_to_partition(
    mut applier: TaskApplier,
    operation: &IndexOperation,
    (uid, old): (&str, Arc<IndexView>),
    (correction, assumes_failure): (Option<Correction>, bool),
) -> io::Result<TaskReport> {
    let inputs = match correction {
        Some(Correction::Failure(error)) => {
            let result = Err(FailureStep::Task.reject(error));
            return Ok(TaskReport::new(applier.version, operation, result));
        }
        Some(Correction::Inputs(totals, facts)) => Some((*totals, facts)),
        None => None,
    };
    let observation = Observation::new(&old, operation, applier.task.payload.as_ref());
    let (mut totals, facts): (StoredTotals, _) =
        inputs.unwrap_or_else(|| (old.get_global_totals().into(), observation.guess_facts()));
    let assumption_hash = observation.hash_inputs(&totals, &facts);
    applier.version.indexes.update_index(uid, |it| it.set_global_state(totals.clone(), facts));

    let result = applier.run_operation(operation)?;
    let version = applier.version;
    let change = TotalsChange::compute(&old.metadata.totals, &version.indexes[uid].metadata.totals);
    let feed = match operation {
        IndexOperation::WriteDocuments { full_feed: Some(feed), .. } => {
            let counts = match result {
                Ok(counts) => counts.selection,
                Err(Rejection { step: FailureStep::Floor { counts, .. }, .. }) => counts,
                Err(_) => SelectionCounts::default(),
            };
            Some((feed.max_deleted_millionths, counts))
        }
        _ => None,
    };
    let mut report = TaskReport::new(version, operation, result);
    if assumes_failure {
        version.indexes.insert(uid.to_owned(), old);
        report.details_json = format_details(version, operation, Default::default());
    } else {
        // Later tasks of the batch assume that no other partition has changed.
        totals.apply_change(&change);
        version.indexes.update_index(uid, |it| it.set_global_state(totals, GlobalFacts::default()));
    }
    Ok(TaskReport {
        totals_change: Some((uid.to_owned(), change)),
        partition: Some(PartitionReport { observation, assumption_hash, assumes_failure, feed }),
        ..report
    })
}
