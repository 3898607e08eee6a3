//! P2: task and batch listings.

use serde_json::Value;

use super::{Check, Checker};
use crate::client::is_task_finished;
use crate::history::{Exchange, FinalState, TaskListing};

/// Fields of an unfinished task that never change once they are set.
const IMMUTABLE_FIELDS: [&str; 7] =
    ["uid", "indexUid", "type", "enqueuedAt", "customMetadata", "batchUid", "startedAt"];

fn parse_time(value: &Value) -> Option<std::time::SystemTime> {
    humantime::parse_rfc3339(value.as_str()?).ok()
}

pub(super) fn check_final_states(checker: &mut Checker, reference: &FinalState) {
    for state in &checker.history.final_states {
        let nodes = format!("{} and {}", reference.node, state.node);
        if state.digest != reference.digest || state.digest.is_null() {
            let digests = format!("{} and {}", reference.digest, state.digest);
            checker.report.add_violation(Check::Convergence, format!("{nodes} have {digests}"));
        }
        for (left, right) in
            [(&reference.tasks, &state.tasks), (&reference.batches, &state.batches)]
        {
            let mut indexes = 0..left.len().max(right.len());
            if let Some(index) = indexes.find(|&index| left.get(index) != right.get(index)) {
                let [left, right] =
                    [left, right].map(|objects| objects.get(index).unwrap_or(&Value::Null));
                let description = format!("{nodes} list {left} and {right}");
                checker.report.add_violation(Check::ListingAgreement, description);
            }
        }
    }
    check_task_order(checker);
    check_batches(checker, &reference.batches);
}

fn check_task_order(checker: &mut Checker) {
    let mut previous_enqueued_at = Some(std::time::UNIX_EPOCH);
    for (uid, task) in checker.tasks.iter().enumerate() {
        let times = ["enqueuedAt", "startedAt", "finishedAt"].map(|key| parse_time(&task[key]));
        if task["uid"] != uid || times[0] < previous_enqueued_at || !times.is_sorted() {
            let description = format!("uid or timestamps out of order at index {uid}: {task}");
            checker.report.add_violation(Check::ListingOrder, description);
        }
        previous_enqueued_at = times[0];
    }
}

/// The runs of tasks with equal `batchUid` must correspond one to one to `batches`.
fn check_batches(checker: &mut Checker, batches: &[Value]) {
    let runs: Vec<_> =
        checker.tasks.chunk_by(|left, right| left["batchUid"] == right["batchUid"]).collect();
    let mismatch = runs.iter().zip(batches).find(|(run, batch)| {
        batch["uid"] != run[0]["batchUid"] || batch["stats"]["totalNbTasks"] != run.len()
    });
    let description = match mismatch {
        Some((run, batch)) => format!("{} tasks from {} are not {batch}", run.len(), run[0]),
        None if runs.len() == batches.len() => return,
        None => format!("{} task ranges, but {} batches", runs.len(), batches.len()),
    };
    checker.report.add_violation(Check::ListingOrder, description);
}

pub(super) fn check_task_reads(checker: &mut Checker) {
    for exchange in &checker.history.task_reads {
        let Ok(listing) = &exchange.result else { continue };
        for task in &listing.tasks {
            let expected = task["uid"].as_u64().and_then(|uid| checker.tasks.get(uid as usize));
            let expected = expected.unwrap_or(&Value::Null);
            let is_unchanged = |key: &&str| task[key].is_null() || task[key] == expected[key];
            let is_consistent = match is_task_finished(task) {
                true => task == expected,
                false => IMMUTABLE_FIELDS.iter().all(is_unchanged),
            };
            if !is_consistent {
                let reason = format!("returned {task}, but the final task is {expected}");
                checker.reject_exchange(Check::ListingAgreement, exchange, reason);
            }
        }
        if !listing.is_stale {
            check_listing_freshness(checker, exchange, listing);
        }
    }
}

fn check_listing_freshness(
    checker: &mut Checker,
    exchange: &Exchange<TaskListing>,
    listing: &TaskListing,
) {
    let acknowledged = checker.acknowledged.get_highest_before(exchange.sent_at);
    let required = match listing.requested_uid {
        None => acknowledged,
        requested => requested.filter(|_| requested <= acknowledged),
    };
    if listing.tasks.first().and_then(|task| task["uid"].as_u64()) < required {
        let reason = format!("omits acknowledged task {required:?}");
        checker.reject_exchange(Check::ListingFreshness, exchange, reason);
    }
    let finished = checker.finished.get_highest_before(exchange.sent_at);
    for task in &listing.tasks {
        if task["uid"].as_u64() <= finished && !is_task_finished(task) {
            let reason = format!("returned {task} after task {finished:?} had finished");
            checker.reject_exchange(Check::ListingFreshness, exchange, reason);
        }
    }
}
