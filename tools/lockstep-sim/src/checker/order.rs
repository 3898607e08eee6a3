//! A write is never reverted by one that was answered, listed or abandoned before it was sent, or that
//! arrived over 25 ms earlier. The checker knows only true times, and allows for no clock error.
//!
//! A closed write is never registered. Only a write that lost its reservation before its body was
//! processed may be registered under a new request id.

use std::collections::BTreeMap;

use lockstep_tasks::{IdempotencyKey, RequestId, Task, TaskState, TaskType};

use super::Checker;

#[derive(Clone, Copy)]
struct ListedRequest {
    write_id: usize,
    /// The count of writes sent when the request was first listed.
    sent_count: usize,
    /// Whether it was listed as a reservation, and has not become the write itself.
    is_reservation: bool,
}

#[derive(Default)]
pub(super) struct QueueHistory {
    listed: BTreeMap<RequestId, ListedRequest>,
    /// The closed requests of writes without an idempotency key.
    closed: BTreeMap<RequestId, ListedRequest>,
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
    let mut exemptions = Vec::new();
    let (history, writes) = (&mut checker.queue, &checker.writes);
    let new_ids = Vec::from_iter(
        new_tasks.iter().map(|task| parse_write_id(task.custom_metadata.as_deref())),
    );
    let (mut passed_count, mut resubmitted_count) = (0, 0);
    let now = checker.now;
    for request in history.listed.values_mut() {
        request.is_reservation &= writes.may_have_lost_reservation(request.write_id, now);
    }
    for (offset, &write_id) in new_ids.iter().enumerate() {
        let find_reverted_write = |is_later: &dyn Fn(usize) -> bool| {
            (0..writes.count_writes()).find(|id| {
                writes.is_registered(*id)
                    && !new_ids[offset..].contains(id)
                    && is_later(*id)
                    && writes.is_conflict(write_id, *id)
            })
        };
        // A request may be closed in the same state that registers its write under a new id.
        let replaced = history.listed.iter().filter(|(request_id, request)| {
            request.write_id == write_id
                && !writes.has_key(write_id)
                && !is_request_registered(state, **request_id)
        });
        let closed = history.closed.iter().filter(|(_, request)| request.write_id == write_id);
        for (request_id, request) in closed.chain(replaced) {
            assert!(
                request.is_reservation && !is_request_registered(state, *request_id),
                "R3: closed write {write_id} is registered"
            );
            let later_id = find_reverted_write(&|id| writes.precedes_write(write_id, id));
            assert_eq!(
                later_id, None,
                "R3: closed write {write_id} follows a later conflicting write"
            );
            resubmitted_count += 1;
        }
        for (request_id, &ListedRequest { write_id: listed_id, sent_count, .. }) in &history.listed
        {
            let is_passed = write_id >= sent_count
                && (state.is_write_queued(*request_id)
                    || (!writes.has_key(listed_id) && new_ids[offset..].contains(&listed_id)));
            assert!(
                !(is_passed && writes.is_conflict(listed_id, write_id)),
                "R3: write {write_id} passed the conflicting write {listed_id}"
            );
            passed_count += usize::from(is_passed);
        }
        let is_later = |id| writes.precedes_all_attempts(write_id, id);
        // A task that was canceled or failed before this registration has no effect to revert.
        let get_task =
            |id| writes.get_registered_uid(id).map(|uid| &checker.history.tasks[uid as usize]);
        let is_canceled = |id| {
            let canceled_by = get_task(id).and_then(|task| task.canceled_by);
            canceled_by.is_some_and(|uid| uid < new_tasks[offset].uid)
        };
        let is_failed = |id| get_task(id).is_some_and(|task| task.is_failed_by_operator);
        let has_effect = |id| !is_canceled(id) && !is_failed(id);
        if let Some(id) = find_reverted_write(&|id| is_later(id) && has_effect(id)) {
            panic!("R3: write {write_id} follows the conflicting write {id}, which is later");
        } else if find_reverted_write(&|id| is_later(id) && is_failed(id)).is_some() {
            exemptions.push("inversions with a task that an operator failed");
        } else if find_reverted_write(&is_later).is_some() {
            exemptions.push("inversions with a canceled task");
        }
    }
    let dequeued = history.listed.extract_if(.., |id, _| !state.is_write_queued(*id));
    let closed = Vec::from_iter(dequeued.filter(|(request_id, request)| {
        !writes.has_key(request.write_id) && !is_request_registered(state, *request_id)
    }));
    history.closed.extend(closed.iter().copied());
    for write in state.queued_writes() {
        // The leader's own split has no metadata.
        if write.task_type == TaskType::NetworkTopologyChange && write.custom_metadata.is_none() {
            continue;
        }
        let write_id = parse_write_id(write.custom_metadata.as_deref());
        history.listed.entry(write.request_id).or_insert(ListedRequest {
            write_id,
            sent_count: writes.count_writes(),
            is_reservation: writes.is_reservation(write_id, write.payload_bytes),
        });
    }
    exemptions.into_iter().for_each(|name| checker.count_event(name));
    closed.iter().for_each(|_| checker.count_event("queued writes closed"));
    (0..resubmitted_count).for_each(|_| checker.count_event("closed reservations resubmitted"));
    (0..passed_count).for_each(|_| checker.count_event("queued writes passed"));
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_cluster::TaskRequest;
    use lockstep_tasks::{Command, LogPosition, QueuedWrite, RegisterTask, Reply, TaskOperation};
    use lockstep_types::IndexOperation;

    use super::*;
    use crate::checker::Write;

    const BODY: &str = "body";
    const CLOSED_AT: Duration = Duration::from_millis(500);
    const CLOSED_REQUEST_ID: RequestId = 1;

    fn create_operation() -> TaskOperation {
        TaskOperation::Index(IndexOperation::DeleteAllDocuments { index_uid: "parts".into() })
    }

    /// Write 1 conflicts with write 0, and arrives `conflict_delay_millis` after it.
    fn create_checker(conflict_delay_millis: u64) -> Checker {
        let mut checker = Checker::default();
        for millis in [0, conflict_delay_millis] {
            let write = Write::new(TaskRequest::new(create_operation()), Some(BODY.into()));
            let write_id = checker.writes.add_write(|_| write);
            checker.now = Duration::from_millis(millis);
            checker.record_arrival(write_id, Duration::ZERO);
        }
        checker
    }

    fn build_registration(write_id: usize, id: RequestId) -> Command {
        let key =
            IdempotencyKey { key: id.to_le_bytes(), request_hash: [0; 16], is_generated: true };
        // Without `request_id`, the state machine accepts a closed request.
        Command::RegisterTask(Box::new(RegisterTask {
            custom_metadata: Some(write_id.to_string()),
            ..RegisterTask::new(create_operation(), key)
        }))
    }

    /// Write 0 arrives, is listed with `payload_bytes`, is closed, and is registered as `request_id`.
    /// A conflicting write arrives `conflict_delay_millis` after it, before the listing, and is
    /// registered first. The checker sees the closure separately if `is_closure_observed`.
    fn check_resubmission(
        payload_bytes: usize,
        request_id: RequestId,
        conflict_delay_millis: u64,
        is_closure_observed: bool,
    ) {
        check_processed_resubmission(
            payload_bytes,
            request_id,
            conflict_delay_millis,
            is_closure_observed,
            CLOSED_AT,
        );
    }

    /// The same with the time at which the body of write 0 is processed.
    fn check_processed_resubmission(
        payload_bytes: usize,
        request_id: RequestId,
        conflict_delay_millis: u64,
        is_closure_observed: bool,
        processed_at: Duration,
    ) {
        let (mut checker, mut state) =
            (create_checker(conflict_delay_millis), TaskState::default());
        checker.now = processed_at;
        checker.record_processed_body(0);
        checker.now = CLOSED_AT;
        let listing = Command::QueueWrite(Box::new(QueuedWrite {
            request_id: CLOSED_REQUEST_ID,
            index_uids: vec!["parts".into()],
            task_type: create_operation().task_type(),
            payload_bytes: payload_bytes as u64,
            custom_metadata: Some("0".into()),
            submitter: "n1".into(),
            queued_at: 0,
            first_unchecked_uid: None,
            earliest_arrival: None,
            latest_arrival: None,
        }));
        let commands = [
            (listing, true),
            (Command::CloseWrites { request_ids: vec![CLOSED_REQUEST_ID] }, is_closure_observed),
            (build_registration(1, 100), is_closure_observed),
            (build_registration(0, request_id), true),
        ];
        for (index, (command, is_observed)) in (1..).zip(commands) {
            let position = LogPosition { term: 1, index };
            let reply = state.apply(position, command);
            assert!(!matches!(reply, Reply::Rejected(_)), "{reply:?}");
            if is_observed {
                checker.check_task_state(position, &state);
            }
        }
        assert_eq!(checker.counters["closed reservations resubmitted"], 1);
    }

    fn check_reverse_registration(mut checker: Checker) {
        let mut state = TaskState::default();
        for (index, write_id) in [(1, 1), (2, 0)] {
            let position = LogPosition { term: 1, index };
            state.apply(position, build_registration(write_id, index.into()));
            checker.check_task_state(position, &state);
        }
    }

    /// Write 0 has `attempt_count` attempts, of which one ends before write 1 is sent.
    fn check_write_after_ended_attempt(attempt_count: usize) {
        let mut checker = Checker::default();
        let create_write = |_| Write::new(TaskRequest::new(create_operation()), Some(BODY.into()));
        checker.writes.add_write(create_write);
        (0..attempt_count).for_each(|_| drop(checker.writes.begin_attempt(0)));
        checker.record_attempt_end(0);
        checker.writes.add_write(create_write);
        (0..2).for_each(|write_id| checker.record_arrival(write_id, Duration::ZERO));
        check_reverse_registration(checker);
    }

    #[test]
    #[should_panic(expected = "write 0 follows the conflicting write 1")]
    fn detects_reordered_writes_under_wall_clock_errors() {
        check_reverse_registration(Checker { has_wall_clock_errors: true, ..create_checker(26) });
    }

    #[test]
    fn accepts_reordered_simultaneous_writes() {
        check_reverse_registration(create_checker(25));
    }

    #[test]
    #[should_panic(expected = "write 0 follows the conflicting write 1")]
    fn detects_abandoned_write_that_follows_a_simultaneous_one() {
        check_write_after_ended_attempt(1);
    }

    #[test]
    fn accepts_write_with_an_open_attempt_that_follows_a_simultaneous_one() {
        check_write_after_ended_attempt(2);
    }

    #[test]
    #[should_panic(expected = "closed write 0 is registered")]
    fn detects_reservation_that_was_closed_after_its_body_was_processed() {
        check_processed_resubmission(0, 2, 0, true, CLOSED_AT / 2);
    }

    #[test]
    fn reservation_may_follow_a_simultaneous_write() {
        check_resubmission(0, 2, 25, true);
    }

    #[test]
    #[should_panic(expected = "closed write 0 follows a later conflicting write")]
    fn detects_reverted_write_that_arrived_before_the_listing() {
        check_resubmission(0, 2, 26, true);
    }

    #[test]
    #[should_panic(expected = "closed write 0 follows a later conflicting write")]
    fn detects_reverted_write_in_the_state_of_the_closure() {
        check_resubmission(0, 2, 26, false);
    }

    #[test]
    #[should_panic(expected = "closed write 0 is registered")]
    fn detects_closed_write_under_a_new_id() {
        check_resubmission(BODY.len(), 2, 0, true);
    }

    #[test]
    #[should_panic(expected = "closed write 0 is registered")]
    fn detects_closed_reservation_under_its_own_id() {
        check_resubmission(0, CLOSED_REQUEST_ID, 0, true);
    }
}
