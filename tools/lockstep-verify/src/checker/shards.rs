//! A shard that is down stops only the requests that need it, and delays the others once.

use std::time::Duration;

use super::{Check, Checker};
use crate::history::{
    Acknowledgement, Availability, Exchange, Expectation, Failure, History, ReadResponse,
    ShardOutage, ShardState, Timestamp,
};
use crate::model::{Query, get_fixed_shard};

/// A write that takes this long counts as delayed. The leader suspends a shard after at least 5 s.
const MIN_DELAY_MICROS: u64 = 2_900_000;
const MAX_DELAY_MICROS: u64 = 10_000_000;

/// Returns the first attempts of writes during `expectation` to the indexes of one known shard, with that shard.
fn list_writes<'a>(
    history: &'a History,
    expectation: &'a Expectation,
) -> impl Iterator<Item = (usize, &'a Exchange<Acknowledgement>)> {
    let writes = history.writes.iter();
    (writes.filter_map(|write| Some((get_fixed_shard(write.index)?, write.attempts.first()?))))
        .filter(|(_, attempt)| expectation.has_request(attempt))
}

/// Returns the searches during `expectation` in the indexes of one known shard, with that shard.
fn list_searches<'a>(
    history: &'a History,
    expectation: &'a Expectation,
) -> impl Iterator<Item = (usize, bool, &'a Exchange<ReadResponse>)> {
    let searches = history.reads.iter().filter_map(|read| match &read.request.query {
        Query::Search(search) => {
            Some((get_fixed_shard(search.index)?, read.request.is_fresh_only, &read.exchange))
        }
        _ => None,
    });
    searches.filter(|(_, _, exchange)| expectation.has_request(exchange))
}

/// Describes a response of some shard that `expectation` requires and `history` lacks.
pub(super) fn find_missing_shard_progress(
    history: &History,
    expectation: &Expectation,
) -> Option<String> {
    let shard_count = if history.shard_count > 1 { history.shard_count } else { 0 };
    (0..shard_count).find_map(|shard| {
        let mut writes = list_writes(history, expectation)
            .filter(|(other, attempt)| *other == shard && attempt.received_at <= expectation.end)
            .map(|(_, attempt)| &attempt.result);
        let mut searches = list_searches(history, expectation)
            .filter(|(other, _, search)| *other == shard && search.received_at <= expectation.end)
            .map(|(_, _, search)| &search.result);
        let (has_write, has_search) = match expectation.availability {
            Availability::ShardDown(outage)
                if outage == (ShardOutage { shard, state: ShardState::FailingDisks }) =>
            {
                return None;
            }
            Availability::ShardDown(outage) if outage.shard == shard => (
                writes.any(|result| result.as_ref().is_err_and(Failure::is_shard_unavailable)),
                searches.any(|result| match result {
                    Ok(_) => outage.state == ShardState::OneMember,
                    Err(failure) => {
                        outage.state == ShardState::NoMember
                            && failure.has_code("replica_unavailable")
                    }
                }),
            ),
            _ => {
                let task_uid = writes.flatten().map(|response| response.task_uid).min();
                let is_current =
                    |read: &ReadResponse| !read.is_stale && read.last_applied_task_uid >= task_uid;
                (task_uid.is_some(), searches.flatten().any(is_current))
            }
        };
        let request = if has_write { "search" } else { "write" };
        (!has_write || !has_search)
            .then(|| format!("no {request} of shard {shard} got the promised response"))
    })
}

/// Returns the disjoint intervals in which some write to a working shard was delayed.
fn list_delays(
    history: &History,
    expectation: &Expectation,
    outage: ShardOutage,
) -> Vec<(Timestamp, Timestamp)> {
    let mut delays: Vec<_> = list_writes(history, expectation)
        .filter(|(shard, _)| *shard != outage.shard)
        .map(|(_, attempt)| (attempt.sent_at, attempt.received_at.min(expectation.end)))
        .filter(|(start, end)| end - start >= MIN_DELAY_MICROS)
        .collect();
    delays.sort_unstable();
    delays.dedup_by(|later, earlier| {
        let overlaps = later.0 <= earlier.1;
        if overlaps {
            earlier.1 = earlier.1.max(later.1);
        }
        overlaps
    });
    delays
}

pub(super) fn check_outage(checker: &mut Checker, expectation: &Expectation, outage: ShardOutage) {
    let history = checker.history;
    for (shard, attempt) in list_writes(history, expectation) {
        let (check, is_violated) = match &attempt.result {
            Ok(_) => (
                Check::MinorityWrite,
                shard == outage.shard && outage.state != ShardState::FailingDisks,
            ),
            Err(failure) => {
                (Check::ShardIsolation, shard != outage.shard && failure.is_shard_unavailable())
            }
        };
        if is_violated && attempt.received_at <= expectation.end {
            let reason = format!("a write to shard {shard} got {:?} in {outage:?}", attempt.result);
            checker.reject_exchange(check, attempt, reason);
        }
    }
    for (shard, is_fresh_only, search) in list_searches(history, expectation) {
        let is_promised =
            shard != outage.shard || (outage.state == ShardState::OneMember && !is_fresh_only);
        if let Err(failure) = &search.result
            && failure.has_code("replica_unavailable")
            && is_promised
        {
            let reason = format!("a search of shard {shard} got {failure:?} in {outage:?}");
            checker.reject_exchange(Check::ShardIsolation, search, reason);
        }
    }
    let delays = list_delays(history, expectation, outage);
    let total_micros = delays.iter().map(|(start, end)| end - start).sum();
    checker.report.shard_delays.push(Duration::from_micros(total_micros));
    if delays.len() > 1 || delays.iter().any(|(start, end)| end - start >= MAX_DELAY_MICROS) {
        let delays = Vec::from_iter(delays.iter().map(|(start, end)| {
            format!("{} ms from {}", (end - start) / 1000, history.format_time(*start))
        }));
        let description = format!("{outage:?} delayed writes to other shards for {delays:?}");
        checker.report.add_violation(Check::ShardDelay, description);
    }
}
