//! P1 and P4: the correspondence between writes and the tasks of the final listing.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::Value;

use super::{Check, Checker, Timeline};
use crate::history::{Failure, SHARD_UNAVAILABLE, Write};
use crate::model::{INDEX_UID_PREFIX, format_index_uid};

/// Returns the index of a task, or the first index of a swap.
fn get_index_uid(task: &Value) -> &str {
    let swapped_index = task["details"]["swaps"][0]["indexes"][0].as_str();
    task["indexUid"].as_str().or(swapped_index).unwrap_or_default()
}

/// Whether `task` was refused because a shard was down. It must change nothing.
fn is_refused_task(task: &Value) -> bool {
    task["error"]["code"] == SHARD_UNAVAILABLE
}

fn is_task_of_write(task: &Value, write: &Write) -> bool {
    task["type"] == write.operation.get_task_type()
        && get_index_uid(task) == format_index_uid(write.index)
        && (!write.operation.has_metadata()
            || task["customMetadata"] == Write::format_label(write.id))
}

/// Returns the write that produced each of the workload's tasks, by task uid.
pub(super) fn check_writes<'a>(checker: &mut Checker<'a>) -> BTreeMap<u64, &'a Write> {
    let mut uids_by_label = HashMap::<&str, BTreeSet<u64>>::new();
    for (uid, task) in (0..).zip(checker.tasks) {
        if let Some(label) = task["customMetadata"].as_str() {
            uids_by_label.entry(label).or_default().insert(uid);
        }
    }
    let applied = Timeline::new(checker.history.reads.iter().filter_map(|read| {
        let uid = read.exchange.result.as_ref().ok()?.last_applied_task_uid?;
        Some((read.exchange.received_at, uid))
    }));
    let mut writes_by_uid = BTreeMap::new();
    for write in &checker.history.writes {
        let label = Write::format_label(write.id);
        let mut uids = uids_by_label.remove(label.as_str()).unwrap_or_default();
        let task_count = uids.len();
        uids.retain(|&uid| !is_refused_task(&checker.tasks[uid as usize]));
        check_refused_tasks(checker, write, task_count - uids.len());
        uids.extend(check_acknowledgements(checker, write));
        if uids.len() > 1 {
            checker.report.add_violation(Check::ExactlyOnce, format!("{label} is tasks {uids:?}"));
        }
        for uid in uids {
            check_registration(checker, write, uid, &applied);
            if let Some(other) = writes_by_uid.insert(uid, write) {
                let description = format!("task {uid} is writes {} and {}", other.id, write.id);
                checker.report.add_violation(Check::Durability, description);
            }
        }
    }
    for (uid, task) in (0..).zip(checker.tasks) {
        let is_workload_task = get_index_uid(task).starts_with(INDEX_UID_PREFIX);
        if is_workload_task && !is_refused_task(task) && !writes_by_uid.contains_key(&uid) {
            let description = format!("no accepted write corresponds to {task}");
            checker.report.add_violation(Check::ExactlyOnce, description);
        }
    }
    writes_by_uid
}

/// Each of the `task_count` refused tasks of `write` needs an attempt of its own.
fn check_refused_tasks(checker: &mut Checker, write: &Write, task_count: usize) {
    let failures = write.attempts.iter().filter_map(|attempt| attempt.result.as_ref().err());
    let may_have_task =
        |failure: &&Failure| !failure.is_definite() || failure.is_shard_unavailable();
    if task_count > failures.filter(may_have_task).count() {
        let description =
            format!("{task_count} tasks failed with {SHARD_UNAVAILABLE} for {:?}", write.attempts);
        checker.report.add_violation(Check::RefusedWrite, description);
    }
}

/// Returns the acknowledged uid of `write`, if the final listing has that task.
fn check_acknowledgements(checker: &mut Checker, write: &Write) -> Option<u64> {
    let (acknowledged_at, first) = write.get_acknowledgement()?;
    let id = write.id;
    for attempt in &write.attempts {
        let is_wrong = match &attempt.result {
            Ok(repeat) => repeat != first,
            Err(failure) => failure.is_shard_unavailable() && attempt.sent_at > acknowledged_at,
        };
        if is_wrong {
            let reason = format!("write {id} got {first:?}, then {:?}", attempt.result);
            checker.reject_exchange(Check::Idempotency, attempt, reason);
        }
    }
    if let Some(reuse) = write.key_reuse.as_ref().filter(|reuse| reuse.result.is_ok()) {
        let reason = format!("the key of write {id} was accepted for another request");
        checker.reject_exchange(Check::Idempotency, reuse, reason);
    }
    let task = checker.tasks.get(first.task_uid as usize).unwrap_or(&Value::Null);
    if !is_task_of_write(task, write)
        || task["enqueuedAt"] != first.enqueued_at
        || is_refused_task(task)
    {
        let description = format!("write {id} got {first:?}, but the final task is {task}");
        checker.report.add_violation(Check::Durability, description);
    }
    is_task_of_write(task, write).then_some(first.task_uid)
}

/// Checks that some attempt of `write` may have registered task `uid`.
fn check_registration(checker: &mut Checker, write: &Write, uid: u64, applied: &Timeline) {
    let mut attempts = write.attempts.iter();
    let Some(attempt) = attempts
        .find(|attempt| !attempt.result.as_ref().is_err_and(|failure| failure.is_definite()))
    else {
        let description = format!("task {uid} exists despite {:?}", write.attempts);
        return checker.report.add_violation(Check::RefusedWrite, description);
    };
    let timelines = [&checker.acknowledged, &checker.finished, applied].into_iter();
    let observed = timelines.filter_map(|uids| uids.get_highest_before(attempt.sent_at)).max();
    if let Some(observed) = observed.filter(|&observed| observed >= uid) {
        let reason = format!("became task {uid}, but task {observed} existed before it");
        checker.reject_exchange(Check::RealTimeOrder, attempt, reason);
    }
}
