//! The write queue: no write passes a conflicting one that was listed before it was sent, and a
//! closed request is never registered. A write whose reservation was closed may be registered under
//! a new request id, unless a conflicting write has passed it.

use std::collections::BTreeMap;

use lockstep_tasks::{IdempotencyKey, RequestId, Task, TaskState};

use super::Checker;

#[derive(Default)]
pub(super) struct QueueHistory {
    /// The write id of each listed request, and the count of writes sent when it was first listed.
    listed: BTreeMap<RequestId, (usize, usize)>,
    /// The same for the closed requests of writes without an idempotency key.
    closed: BTreeMap<RequestId, (usize, usize)>,
}

fn parse_write_id(custom_metadata: Option<&str>) -> usize {
    custom_metadata.and_then(|text| text.parse().ok()).expect("the metadata names the write")
}

/// The generated idempotency key of a request is its id.
fn is_request_registered(state: &TaskState, request_id: RequestId) -> bool {
    let key =
        IdempotencyKey { key: request_id.to_le_bytes(), request_hash: [0; 16], is_generated: true };
    !matches!(state.find_idempotent_task(&key), Ok(None))
}

/// `state` is the newest so far, and `new_tasks` are those that no earlier state had.
pub(super) fn check_write_order(checker: &mut Checker, state: &TaskState, new_tasks: &[Task]) {
    let (history, writes) = (&mut checker.queue, &checker.writes);
    let new_ids = Vec::from_iter(
        new_tasks.iter().map(|task| parse_write_id(task.custom_metadata.as_deref())),
    );
    let (mut passed_count, mut resubmitted_count) = (0, 0);
    for (offset, &write_id) in new_ids.iter().enumerate() {
        for (request_id, &(_, sent_count)) in
            history.closed.iter().filter(|(_, (id, _))| *id == write_id)
        {
            assert!(
                !is_request_registered(state, *request_id),
                "R3: closed write {write_id} is registered"
            );
            let later_id = (sent_count..writes.count_writes()).find(|id| {
                writes.is_registered(*id)
                    && !new_ids[offset..].contains(id)
                    && writes.is_conflict(write_id, *id)
            });
            assert_eq!(
                later_id, None,
                "R3: closed write {write_id} follows a later conflicting write"
            );
            resubmitted_count += 1;
        }
        for (request_id, &(listed_id, sent_count)) in &history.listed {
            let is_passed = write_id >= sent_count
                && (state.is_write_queued(*request_id)
                    || (!writes.has_key(listed_id) && new_ids[offset..].contains(&listed_id)));
            assert!(
                !(is_passed && writes.is_conflict(listed_id, write_id)),
                "R3: write {write_id} passed the conflicting write {listed_id}"
            );
            passed_count += usize::from(is_passed);
        }
    }
    let dequeued = history.listed.extract_if(.., |id, _| !state.is_write_queued(*id));
    let closed = Vec::from_iter(dequeued.filter(|(request_id, (write_id, _))| {
        !writes.has_key(*write_id) && !is_request_registered(state, *request_id)
    }));
    history.closed.extend(closed.iter().copied());
    for write in state.queued_writes() {
        let write_id = parse_write_id(write.custom_metadata.as_deref());
        history.listed.entry(write.request_id).or_insert((write_id, writes.count_writes()));
    }
    closed.iter().for_each(|_| checker.count_event("queued writes closed"));
    (0..resubmitted_count).for_each(|_| checker.count_event("closed reservations resubmitted"));
    (0..passed_count).for_each(|_| checker.count_event("queued writes passed"));
}
