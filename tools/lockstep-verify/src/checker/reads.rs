//! P3, P4 and P5: answers and their freshness fields.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{Check, Checker};
use crate::history::{Read, ReadResponse, Timestamp, Write};
use crate::model::{Model, Outcome};

/// Describes the first difference between two JSON values.
fn describe_difference(path: &str, actual: &Value, expected: &Value) -> String {
    let keys: Vec<String> = match (actual, expected) {
        (Value::Object(left), Value::Object(right)) if left.keys().eq(right.keys()) => {
            left.keys().map(|key| format!("/{key}")).collect()
        }
        (Value::Array(left), Value::Array(right)) => {
            (0..left.len().max(right.len())).map(|index| format!("/{index}")).collect()
        }
        _ => Vec::new(),
    };
    match keys.iter().find(|key| actual.pointer(key) != expected.pointer(key)) {
        Some(key) => {
            let [actual, expected] =
                [actual, expected].map(|value| value.pointer(key).unwrap_or(&Value::Null));
            describe_difference(&format!("{path}{key}"), actual, expected)
        }
        None => {
            format!("{path} is {:.300}, expected {:.300}", actual.to_string(), expected.to_string())
        }
    }
}

/// Replays the tasks in uid order, and compares each answer with the model at its uid.
pub(super) fn check_reads(checker: &mut Checker, writes_by_uid: &BTreeMap<u64, &Write>) {
    let mut reads_by_uid = BTreeMap::<_, Vec<_>>::new();
    for read in &checker.history.reads {
        if let Ok(response) = &read.exchange.result {
            check_freshness(checker, read, response);
            let uid = response.last_applied_task_uid;
            reads_by_uid.entry(uid).or_default().push((read, response));
        }
    }
    let mut model = Model::default();
    for uid in std::iter::once(None).chain((0..checker.tasks.len() as u64).map(Some)) {
        if let Some((&uid, write)) = uid.and_then(|uid| writes_by_uid.get_key_value(&uid)) {
            check_outcome(checker, uid, model.apply_write(write.id, write.index, &write.operation));
        }
        for (read, response) in reads_by_uid.remove(&uid).unwrap_or_default() {
            let query = &read.request.query;
            let expected = model.answer_query(query);
            if response.answer != expected {
                let difference =
                    describe_difference("answer", &json!(response.answer), &json!(expected));
                let node = &response.answering_node;
                let reason = format!("{query:?} on {node} at task {uid:?}: {difference}");
                checker.reject_exchange(Check::Answer, &read.exchange, reason);
            }
        }
    }
    for (uid, reads) in reads_by_uid {
        let reason = format!("lastAppliedTaskUid {uid:?} is not in the final listing");
        checker.reject_exchange(Check::Answer, &reads[0].0.exchange, reason);
    }
}

fn check_outcome(checker: &mut Checker, uid: u64, expected: Outcome) {
    let task = &checker.tasks[uid as usize];
    let is_expected = match expected {
        Outcome::Failed => task["status"] == "failed",
        Outcome::Succeeded => task["status"] == "succeeded",
        Outcome::Deleted { document_count } => {
            task["status"] == "succeeded" && task["details"]["deletedDocuments"] == document_count
        }
    };
    if !is_expected {
        checker.report.add_violation(Check::TaskOutcome, format!("expected {expected:?}: {task}"));
    }
}

fn check_freshness(checker: &mut Checker, read: &Read, response: &ReadResponse) {
    let Read { request, exchange } = read;
    let ReadResponse { answering_node, last_applied_task_uid, is_stale, staleness_ms, .. } =
        response;
    // After a restart with no leader contact, stalenessMs is estimated from the wall clock.
    let clock_error = if *is_stale { get_clock_error(checker, exchange.received_at) } else { 0 };
    let staleness = staleness_ms.saturating_mul(1000).saturating_add(clock_error);
    let bound_time = exchange.sent_at.saturating_sub(staleness);
    let finished = checker.finished.get_highest_before(exchange.sent_at);
    for (check, required_uid) in [
        (Check::MinTaskUid, request.min_task_uid),
        (Check::StaleFlag, finished.filter(|_| !is_stale)),
        (Check::StalenessBound, checker.acknowledged.get_highest_before(bound_time)),
    ] {
        if *last_applied_task_uid < required_uid {
            let reason = format!(
                "{answering_node} answered at task {last_applied_task_uid:?} with stale \
                     {is_stale} and stalenessMs {staleness_ms}, but must include {required_uid:?}"
            );
            checker.reject_exchange(check, exchange, reason);
        }
    }
    if request.is_local && *answering_node != exchange.node {
        let reason = format!("a local read was answered by {answering_node}");
        checker.reject_exchange(Check::Contract, exchange, reason);
    }
}

/// Returns the largest difference between wall clock offsets up to `time`, in microseconds.
fn get_clock_error(checker: &Checker, time: Timestamp) -> u64 {
    let offsets = checker.history.clock_offsets.iter().filter(|(set_at, _)| *set_at <= time);
    let (lowest, highest) = offsets
        .fold((0, 0), |(lowest, highest), &(_, offset)| (offset.min(lowest), offset.max(highest)));
    highest.abs_diff(lowest).saturating_mul(1_000_000)
}
