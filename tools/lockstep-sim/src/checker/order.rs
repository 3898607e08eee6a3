//! The write queue: no write passes a conflicting one that was listed before it was sent, and a
//! closed write is never registered.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_tasks::{RequestId, Task, TaskState};

use super::Checker;

#[derive(Default)]
pub(super) struct QueueHistory {
    /// The write id of each listed request, and the count of writes sent when it was first listed.
    listed: BTreeMap<RequestId, (usize, usize)>,
    /// Writes without an idempotency key, which have only one request.
    closed_write_ids: BTreeSet<usize>,
}

fn parse_write_id(custom_metadata: Option<&str>) -> usize {
    custom_metadata.and_then(|text| text.parse().ok()).expect("the metadata names the write")
}

/// `state` is the newest so far, and `new_tasks` are those that no earlier state had.
pub(super) fn check_write_order(checker: &mut Checker, state: &TaskState, new_tasks: &[Task]) {
    let (history, writes) = (&mut checker.queue, &checker.writes);
    let new_ids = Vec::from_iter(
        new_tasks.iter().map(|task| parse_write_id(task.custom_metadata.as_deref())),
    );
    let mut passed_count = 0;
    for (offset, &write_id) in new_ids.iter().enumerate() {
        assert!(
            !history.closed_write_ids.contains(&write_id),
            "R3: closed write {write_id} is registered"
        );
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
    let closed_ids = dequeued.map(|(_, (write_id, _))| write_id);
    let closed_ids =
        Vec::from_iter(closed_ids.filter(|id| !writes.has_key(*id) && !writes.is_registered(*id)));
    history.closed_write_ids.extend(&closed_ids);
    for write in state.queued_writes() {
        let write_id = parse_write_id(write.custom_metadata.as_deref());
        history.listed.entry(write.request_id).or_insert((write_id, writes.count_writes()));
    }
    closed_ids.iter().for_each(|_| checker.count_event("queued writes closed"));
    (0..passed_count).for_each(|_| checker.count_event("queued writes passed"));
}
