//! The order in which conflicting writes are registered.

use std::collections::BTreeMap;

use super::{Check, Checker};
use crate::history::{Failure, Timestamp, Write};
use crate::model::{Operation, VERSIONED_INDEX};

/// A node may register a write for this long after its client has closed the connection.
const CLOSE_DETECTION_MICROS: u64 = 250_000;

fn list_indexes(write: &Write) -> [usize; 2] {
    match write.operation {
        Operation::Swap { other_index } => [write.index, other_index],
        _ => [write.index; 2],
    }
}

/// Whether the order of two writes can decide the value of a document.
fn is_conflict(left: &Write, right: &Write) -> bool {
    let get_ids = |write: &'_ Write| match &write.operation {
        Operation::Replace { ids }
        | Operation::UpdatePrices { ids }
        | Operation::Delete { ids } => Some(ids.clone()),
        _ => None,
    };
    let changes_documents = |write: &Write| {
        !matches!(
            write.operation,
            Operation::Create { .. }
                | Operation::Configure
                | Operation::ReplaceWithInvalidId { .. }
                | Operation::UpdateThroughArray { .. }
        )
    };
    left.index != VERSIONED_INDEX
        && list_indexes(left).iter().any(|index| list_indexes(right).contains(index))
        && changes_documents(left)
        && changes_documents(right)
        && get_ids(left)
            .zip(get_ids(right))
            .is_none_or(|(left, right)| left.iter().any(|id| right.contains(id)))
}

pub(super) fn check_write_order(checker: &mut Checker, writes_by_uid: &BTreeMap<u64, &Write>) {
    let mut listing_times = BTreeMap::<&str, Timestamp>::new();
    for (time, label) in &checker.history.queued_writes {
        let earliest = listing_times.entry(label).or_insert(*time);
        *earliest = (*time).min(*earliest);
    }
    for (&uid, write) in writes_by_uid {
        // A retry can register a write whose first attempt was refused.
        let [attempt] = &write.attempts[..] else { continue };
        let listed_at = listing_times.get(Write::format_label(write.id).as_str()).copied();
        let closed_at = (attempt.result == Err(Failure::NoResponse))
            .then_some(attempt.received_at + CLOSE_DETECTION_MICROS);
        for (check, time) in [(Check::QueueOrder, listed_at), (Check::AbandonedWrite, closed_at)] {
            let Some(time) = time else { continue };
            let is_overtaking =
                |other: &Write| other.attempts[0].sent_at > time && is_conflict(write, other);
            if let Some((other_uid, _)) =
                writes_by_uid.range(..uid).find(|(_, other)| is_overtaking(other))
            {
                let reason =
                    format!("became task {uid}, after task {other_uid} that was sent later");
                checker.reject_exchange(check, attempt, reason);
            }
        }
    }
}
