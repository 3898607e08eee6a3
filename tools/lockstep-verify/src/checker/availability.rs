//! Progress with a majority, behavior without one, and the errors that the API allows.

use super::shards::{check_outage, find_missing_shard_progress};
use super::{Check, Checker};
use crate::client::is_task_finished;
use crate::history::{
    Acknowledgement, Availability, Exchange, Expectation, Failure, History, SHARD_UNAVAILABLE,
};

const WRITE_ERRORS: &[(u16, &str)] = &[
    (409, "write_overtaken"),
    (429, "too_many_requests"),
    (500, "write_outcome_unknown"),
    (503, "no_quorum"),
    (422, "no_space_left_on_device"),
];
const SHARD_ERRORS: &[(u16, &str)] = &[(503, SHARD_UNAVAILABLE)];
const KEY_REUSE_ERRORS: &[(u16, &str)] = &[(422, "idempotency_key_reused")];
const READ_ERRORS: &[(u16, &str)] =
    &[(503, "replica_unavailable"), (503, "too_many_search_requests")];
const MIN_TASK_ERRORS: &[(u16, &str)] = &[(503, "min_task_not_applied")];
/// The default `minTaskTimeoutMs`, less 10% for clock drift.
const MIN_TASK_WAIT_MICROS: u64 = 900_000;

fn is_covered<T>(exchange: &Exchange<T>, expectation: &Expectation) -> bool {
    expectation.has_request(exchange) && exchange.received_at <= expectation.end
}

/// Returns the first attempts of writes that `expectation` covers.
fn list_new_writes<'a>(
    history: &'a History,
    expectation: &Expectation,
) -> Vec<&'a Exchange<Acknowledgement>> {
    let attempts = history.writes.iter().filter_map(|write| write.attempts.first());
    attempts.filter(|attempt| is_covered(attempt, expectation)).collect()
}

/// Describes a response that `expectation` requires and `history` lacks.
pub fn find_missing_progress(history: &History, expectation: &Expectation) -> Option<String> {
    let is_majority = expectation.availability != Availability::Minority;
    if is_majority && let Some(missing) = find_missing_shard_progress(history, expectation) {
        return Some(missing);
    }
    let writes = list_new_writes(history, expectation);
    let first_uid = writes.iter().flat_map(|write| &write.result).map(|body| body.task_uid).min();
    for node in &expectation.nodes {
        let mut results =
            writes.iter().filter(|write| write.node == *node).map(|write| &write.result);
        let mut answers = (history.reads.iter().rev().map(|read| &read.exchange))
            .filter(|exchange| is_covered(exchange, expectation) && exchange.node == *node)
            .flat_map(|exchange| &exchange.result);
        if is_majority {
            if !results.any(Result::is_ok) {
                return Some(format!("{node} acknowledged no write"));
            }
            if !answers.any(|read| !read.is_stale && read.last_applied_task_uid >= first_uid) {
                return Some(format!("{node} served no fresh read with task {first_uid:?}"));
            }
        } else if !results.any(|result| matches!(result, Err(Failure::Status { .. }))) {
            return Some(format!("{node} refused no write"));
        } else if !answers.any(|read| read.is_stale) {
            return Some(format!("{node} served no stale read"));
        }
    }
    let has_finished_task = (history.task_reads.iter().rev())
        .filter(|exchange| is_covered(exchange, expectation))
        .flat_map(|exchange| &exchange.result)
        .flat_map(|listing| &listing.tasks)
        .any(|task| task["uid"].as_u64() >= first_uid && is_task_finished(task));
    (is_majority && !has_finished_task).then(|| format!("task {first_uid:?} did not finish"))
}

pub(super) fn check_availability(checker: &mut Checker) {
    let history = checker.history;
    for expectation in &history.expectations {
        if let Some(missing) = find_missing_progress(history, expectation) {
            checker.report.add_violation(Check::Progress, format!("{missing}: {expectation:?}"));
        }
        if let Availability::ShardDown(outage) = expectation.availability {
            check_outage(checker, expectation, outage);
        }
        for write in list_new_writes(history, expectation) {
            if expectation.availability == Availability::Minority && write.result.is_ok() {
                let reason = format!("got {:?} without a majority", write.result);
                checker.reject_exchange(Check::MinorityWrite, write, reason);
            }
        }
    }
    let shard_errors = if history.shard_count > 1 { SHARD_ERRORS } else { &[] };
    for write in &history.writes {
        for attempt in &write.attempts {
            check_error(checker, attempt, &[WRITE_ERRORS, shard_errors]);
        }
        if let Some(reuse) = &write.key_reuse {
            check_error(checker, reuse, &[WRITE_ERRORS, KEY_REUSE_ERRORS]);
        }
    }
    for read in &history.reads {
        let has_waited = read.exchange.received_at - read.exchange.sent_at >= MIN_TASK_WAIT_MICROS;
        let min_task_errors =
            (read.request.min_task_uid.is_some() && has_waited).then_some(MIN_TASK_ERRORS);
        check_error(checker, &read.exchange, &[READ_ERRORS, min_task_errors.unwrap_or_default()]);
    }
    for exchange in &history.task_reads {
        check_error(checker, exchange, &[READ_ERRORS]);
    }
}

fn check_error<T>(
    checker: &mut Checker,
    exchange: &Exchange<T>,
    allowed_errors: &[&[(u16, &str)]],
) {
    let Err(failure) = &exchange.result else { return };
    let is_allowed = match failure {
        Failure::NotConnected | Failure::NoResponse => true,
        Failure::Status { status, code, .. } => {
            allowed_errors.iter().any(|errors| errors.contains(&(*status, code)))
        }
        Failure::Malformed(_) => false,
    };
    if !is_allowed {
        checker.reject_exchange(Check::Contract, exchange, format!("{failure:?}"));
    }
}
