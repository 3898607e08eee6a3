//! A search gets the newest state that its node can reach.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::{Check, Checker};
use crate::history::{History, Read, Timestamp};
use crate::model::{Query, get_fixed_shard};

/// A node knows of a lease holder that has been fresh for this long.
const DISCOVERY_MICROS: u64 = 1_500_000;
/// A longer gap between a node's answers may be a pause that outlasts a peer's probe.
const MAX_ANSWER_GAP_MICROS: u64 = 400_000;
/// The staleness of a fresh answer whose lease may expire within the next gap, as it does during a slow
/// election: 1.4 to 1.8 s, with the margin for clock drift. More staleness shows a backlog instead.
const EXPIRING_STALENESS_MS: RangeInclusive<u64> = 1540..=1981;
/// Connections recover within this time after a network fault has ended.
const RECONNECTION_MICROS: u64 = 5_000_000;

/// Whether the ascending `times` cover `start..end` without a long gap.
fn is_covered(times: &[Timestamp], start: Timestamp, end: Timestamp) -> bool {
    let first = times.partition_point(|time| *time <= start).checked_sub(1);
    let last = times.partition_point(|time| *time < end);
    first.and_then(|first| times.get(first..=last)).is_some_and(|times| {
        times.windows(2).all(|pair| pair[1] - pair[0] <= MAX_ANSWER_GAP_MICROS)
    })
}

/// Returns the shard whose leases decide whether `read` can be fresh, if the history shows it.
fn get_shard(history: &History, read: &Read) -> Option<usize> {
    match &read.request.query {
        _ if history.shard_count <= 1 => Some(0),
        Query::Search(search) => get_fixed_shard(search.index),
        _ => None,
    }
}

/// Rejects a stale answer of a node that was connected to a node with fresh answers.
pub(super) fn check_read_routing(checker: &mut Checker) {
    let history = checker.history;
    let answers = || {
        history.reads.iter().filter_map(|read| Some((read, read.exchange.result.as_ref().ok()?)))
    };
    let mut fresh_times = BTreeMap::<(usize, &str), Vec<Timestamp>>::new();
    for (read, response) in answers() {
        let exchange = &read.exchange;
        if !response.is_stale
            && !EXPIRING_STALENESS_MS.contains(&response.staleness_ms)
            && let Some(shard) = get_shard(history, read)
            && exchange.received_at - exchange.sent_at <= MAX_ANSWER_GAP_MICROS / 4
        {
            // One node answers too few searches of one shard to cover an interval.
            let holder =
                if history.shard_count > 1 { "a member" } else { &response.answering_node };
            fresh_times.entry((shard, holder)).or_default().push(exchange.sent_at);
        }
    }
    fresh_times.values_mut().for_each(|times| times.sort_unstable());
    for (read, _) in answers().filter(|(_, response)| response.is_stale) {
        let exchange = &read.exchange;
        if read.request.is_fresh_only {
            checker.reject_exchange(Check::Contract, exchange, "a `fresh` read was stale".into());
        }
        let (start, end) =
            (exchange.sent_at.saturating_sub(DISCOVERY_MICROS), exchange.received_at);
        let is_connected =
            history.is_network_intact(start.saturating_sub(RECONNECTION_MICROS), end);
        if is_connected
            && !read.request.is_local
            && let Some(((_, holder), _)) = fresh_times.iter().find(|((shard, _), times)| {
                Some(*shard) == get_shard(history, read) && is_covered(times, start, end)
            })
        {
            let reason = format!("the answer was stale while {holder} gave fresh ones");
            checker.reject_exchange(Check::NewestState, exchange, reason);
        }
    }
}
