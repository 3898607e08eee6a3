//! One valid history, and one modification for each way in which a promise can break.

mod shards;

use serde_json::{Value, json};

use super::{Check, check_history};
use crate::history::*;
use crate::model::*;

const SECOND: Timestamp = 1_000_000;

/// An exchange with `n0` that takes half a second.
fn create_exchange<T>(second: u64, result: Result<T, Failure>) -> Exchange<T> {
    let sent_at = second * SECOND;
    Exchange { node: "n0".to_owned(), sent_at, received_at: sent_at + SECOND / 2, result }
}

fn create_error<T>(status: u16, code: &str) -> Result<T, Failure> {
    Err(Failure::Status { status, code: code.to_owned(), message: String::new() })
}

/// A search for all documents. `hits` lists (write id, document id).
fn create_read(second: u64, task_uid: u64, hits: &[(u64, u32)]) -> Read {
    let hits: Vec<_> = (hits.iter())
        .map(|&(write_id, id)| Document { padding: None, ..Document::generate_full(write_id, id) })
        .collect();
    let mut result = SearchResult { total_hits: hits.len(), hits, group_counts: [].into() };
    for hit in &result.hits {
        *result.group_counts.entry(hit.group.unwrap().to_string()).or_default() += 1;
    }
    let response = ReadResponse {
        answer: Answer::Results(vec![result]),
        answering_node: "n0".to_owned(),
        last_applied_task_uid: Some(task_uid),
        is_stale: true,
        staleness_ms: 7000,
    };
    let query = Query::Search(Search::default());
    let request = ReadRequest { query, min_task_uid: None, is_local: true, is_fresh_only: false };
    Read { request, exchange: create_exchange(second, Ok(response)) }
}

/// Task N is acknowledged in second N. Task 3 deletes document 2 and is reported finished in
/// second 5. In second 10, read 0 is stale at task 2 and read 1 is at task 3.
fn create_history() -> History {
    let operations = [
        Operation::Configure,
        Operation::Replace { ids: vec![1, 2, 3] },
        Operation::Replace { ids: vec![1] },
        Operation::Delete { ids: vec![2, 9] },
    ];
    let mut history = History::default();
    let mut tasks = Vec::new();
    for (id, operation) in (0..).zip(operations) {
        let time = format!("2027-01-01T00:00:0{id}Z");
        tasks.push(json!({
            "uid": id, "batchUid": id / 2, "indexUid": "verify-0", "status": "succeeded",
            "type": operation.get_task_type(), "details": {"deletedDocuments": 1},
            "customMetadata": operation.has_metadata().then(|| Write::format_label(id)),
            "enqueuedAt": time, "startedAt": time, "finishedAt": time,
        }));
        let attempt = create_exchange(id, Ok(Acknowledgement { task_uid: id, enqueued_at: time }));
        let write = Write { id, index: 0, operation, attempts: vec![attempt], key_reuse: None };
        history.writes.push(write);
    }
    history.reads =
        vec![create_read(10, 2, &[(2, 1), (1, 2), (1, 3)]), create_read(10, 3, &[(2, 1), (1, 3)])];
    add_task_read(&mut history, 5, tasks[3].clone());
    let batches = [0, 1].map(|uid| json!({"uid": uid, "stats": {"totalNbTasks": 2}}));
    history.final_states.extend(["n0", "n1"].map(|node| FinalState {
        node: node.to_owned(),
        digest: json!("digest"),
        tasks: tasks.clone(),
        batches: batches.to_vec(),
    }));
    history
}

fn add_task_read(history: &mut History, second: u64, task: Value) {
    let listing = TaskListing { requested_uid: None, tasks: vec![task], is_stale: false };
    history.task_reads.push(create_exchange(second, Ok(listing)));
}

fn add_expectation(history: &mut History, availability: Availability, start_second: u64) {
    let (nodes, start) = (vec!["n0".to_owned()], start_second * SECOND);
    history.expectations.push(Expectation { availability, nodes, start, end: 20 * SECOND });
}

fn add_refused_write(history: &mut History) {
    let attempts = vec![create_exchange(8, create_error(503, "no_quorum"))];
    history.writes.push(Write { id: 4, attempts, ..history.writes[2].clone() });
}

fn get_response(history: &mut History, index: usize) -> &mut ReadResponse {
    history.reads[index].exchange.result.as_mut().unwrap()
}

fn update_tasks(history: &mut History, update: impl Fn(&mut Vec<Value>)) {
    history.final_states.iter_mut().for_each(|state| update(&mut state.tasks));
}

#[track_caller]
fn assert_violations(expected: &[Check], modify: impl FnOnce(&mut History)) {
    let mut history = create_history();
    modify(&mut history);
    let report = check_history(&history);
    let mut checks: Vec<_> = report.violations.iter().map(|violation| violation.check).collect();
    checks.sort();
    checks.dedup();
    assert_eq!(checks, expected, "{report}");
}

#[test]
fn accepts_valid_history_after_save_and_load() {
    let file = tempfile::NamedTempFile::new().unwrap();
    create_history().save(file.path()).unwrap();
    assert_violations(&[], |history| *history = History::load(file.path()).unwrap());
}

#[test]
fn accepts_registered_write_with_unknown_outcome() {
    for result in [Err(Failure::NoResponse), create_error(500, "write_outcome_unknown")] {
        assert_violations(&[], |history| history.writes[2].attempts[0].result = result);
    }
}

#[test]
fn rejects_lost_acknowledged_write() {
    // Uid 4 is missing, and uid 3 was reused for another write.
    for task_uid in [3, 4] {
        assert_violations(&[Check::Durability], |history| {
            let mut write = Write { id: 4, ..history.writes[3].clone() };
            write.attempts[0].result.as_mut().unwrap().task_uid = task_uid;
            history.task_reads.clear();
            history.writes.push(write);
        });
    }
}

#[test]
fn rejects_duplicated_and_unrequested_tasks() {
    for label in ["verify-write-3", "verify-write-99"] {
        assert_violations(&[Check::ExactlyOnce], |history| {
            for state in &mut history.final_states {
                let mut task = state.tasks[3].clone();
                task["uid"] = json!(4);
                task["customMetadata"] = json!(label);
                task["details"]["deletedDocuments"] = json!(0);
                state.tasks.push(task);
                state.batches[1]["stats"]["totalNbTasks"] = json!(3);
            }
        });
    }
}

#[test]
fn rejects_task_of_refused_write() {
    for result in [create_error(503, "no_quorum"), create_error(429, "too_many_requests")] {
        assert_violations(&[Check::RefusedWrite], |history| {
            history.writes[2].attempts[0].result = result;
        });
    }
}

#[test]
fn rejects_uid_order_that_contradicts_real_time() {
    assert_violations(&[Check::RealTimeOrder], |history| {
        let attempt = &mut history.writes[1].attempts[0];
        *attempt = create_exchange(4, attempt.result.clone());
    });
}

#[test]
fn rejects_forgotten_idempotency_key() {
    let second_task = Acknowledgement { task_uid: 4, enqueued_at: String::new() };
    let exchange = create_exchange(6, Ok(second_task));
    assert_violations(&[Check::Idempotency], |history| {
        history.writes[1].attempts.push(exchange.clone());
    });
    assert_violations(&[Check::Idempotency], |history| {
        history.writes[1].key_reuse = Some(exchange)
    });
}

#[test]
fn rejects_wrong_task_outcome() {
    assert_violations(&[Check::TaskOutcome], |history| {
        update_tasks(history, |tasks| tasks[1]["status"] = json!("failed"));
    });
    assert_violations(&[Check::TaskOutcome], |history| {
        history.task_reads.clear();
        update_tasks(history, |tasks| tasks[3]["details"]["deletedDocuments"] = json!(0));
    });
}

#[test]
fn rejects_differences_between_nodes() {
    assert_violations(&[Check::Convergence], |history| history.final_states[1].digest = json!("x"));
    assert_violations(&[Check::Convergence], |history| history.final_states.clear());
    assert_violations(&[Check::ListingAgreement], |history| {
        history.final_states[1].tasks[0]["enqueuedAt"] = json!("2027-01-01T00:00:00.001Z");
    });
    assert_violations(&[Check::ListingAgreement], |history| {
        history.final_states[1].batches.pop();
    });
}

#[test]
fn rejects_change_to_finished_task() {
    assert_violations(&[Check::ListingAgreement], |history| {
        update_tasks(history, |tasks| tasks[3]["finishedAt"] = json!("2027-01-01T00:00:09Z"));
    });
}

#[test]
fn rejects_decreasing_timestamps_and_noncontiguous_batches() {
    assert_violations(&[Check::Durability, Check::ListingOrder], |history| {
        update_tasks(history, |tasks| tasks[2]["enqueuedAt"] = json!("2027-01-01T00:00:00Z"));
    });
    assert_violations(&[Check::ListingOrder], |history| {
        update_tasks(history, |tasks| {
            (tasks[1]["batchUid"], tasks[2]["batchUid"]) = (json!(1), json!(0));
        });
    });
}

#[test]
fn rejects_outdated_listing_that_is_not_marked_stale() {
    assert_violations(&[Check::ListingFreshness], |history| {
        add_task_read(history, 7, history.final_states[0].tasks[2].clone());
    });
    assert_violations(&[Check::ListingFreshness], |history| {
        add_task_read(history, 7, json!({"uid": 3, "status": "processing"}));
    });
}

#[test]
fn rejects_answer_that_differs_from_model() {
    let wrong_reads = [
        create_read(10, 3, &[(2, 1), (1, 2), (1, 3)]), // Shows the deleted document.
        create_read(10, 2, &[(2, 1), (1, 3)]),         // Includes a later task.
        create_read(10, 3, &[(1, 1), (1, 3)]),         // Lacks the replacement.
        create_read(10, 3, &[(1, 3), (2, 1)]),         // Has the wrong tie order.
        create_read(10, 4, &[(2, 1), (1, 3)]),         // Reports a task that does not exist.
    ];
    for read in wrong_reads {
        assert_violations(&[Check::Answer], |history| history.reads.push(read));
    }
}

#[test]
fn rejects_false_freshness_claims() {
    assert_violations(&[Check::MinTaskUid], |history| {
        history.reads[0].request.min_task_uid = Some(3);
    });
    assert_violations(&[Check::StaleFlag], |history| get_response(history, 0).is_stale = false);
    assert_violations(&[Check::StalenessBound], |history| {
        get_response(history, 0).staleness_ms = 6499;
    });
}

#[test]
fn allows_staleness_error_up_to_injected_clock_skew() {
    for (offset_seconds, expected) in [(-3, &[][..]), (-2, &[Check::StalenessBound])] {
        assert_violations(expected, |history| {
            history.clock_offsets.push((0, offset_seconds));
            get_response(history, 0).staleness_ms = 4000;
        });
    }
}

#[test]
fn requires_progress_from_majority() {
    let assert_progress = |expected: &[Check], modify: fn(&mut History)| {
        assert_violations(expected, |history| {
            add_expectation(history, Availability::Majority, 3);
            get_response(history, 1).is_stale = false;
            modify(history);
        });
    };
    assert_progress(&[], |_| {});
    assert_progress(&[Check::Progress], |history| history.expectations[0].start = 4 * SECOND);
    assert_progress(&[Check::Progress], |history| get_response(history, 1).is_stale = true);
    assert_progress(&[Check::Progress], |history| history.task_reads.clear());
}

#[test]
fn requires_minority_to_refuse_writes_and_serve_reads() {
    let assert_minority = |expected: &[Check], modify: fn(&mut History)| {
        assert_violations(expected, |history| {
            add_expectation(history, Availability::Minority, 6);
            add_refused_write(history);
            modify(history);
        });
    };
    assert_minority(&[], |_| {});
    assert_minority(&[Check::Progress], |history| history.reads.clear());
    assert_minority(&[Check::MinorityWrite], |history| history.expectations[0].start = 3 * SECOND);
}

#[test]
fn rejects_contract_violations() {
    assert_violations(&[Check::Contract], |history| {
        get_response(history, 0).answering_node = "n1".to_owned();
    });
    for result in [create_error(500, "internal"), create_error(503, "min_task_not_applied")] {
        assert_violations(&[Check::Contract], |history| history.reads[0].exchange.result = result);
    }
    assert_violations(&[Check::Contract], |history| {
        history.writes[2].attempts[0].result = create_error(307, "");
    });
}

#[test]
fn allows_min_task_refusal_only_after_timeout() {
    for (duration, expected) in [(SECOND, &[][..]), (SECOND / 2, &[Check::Contract])] {
        assert_violations(expected, |history| {
            let Read { request, exchange } = &mut history.reads[0];
            request.min_task_uid = Some(3);
            exchange.result = create_error(503, "min_task_not_applied");
            exchange.received_at = exchange.sent_at + duration;
        });
    }
}

#[test]
fn write_that_was_queued_or_abandoned_must_not_follow_a_later_conflicting_one() {
    // Task 2 replaces document 1 and is sent in second 0, before task 1 replaces documents 1 to 3.
    let send_early = |history: &mut History, is_acknowledged: bool| {
        let result = history.writes[2].attempts[0].result.clone();
        let result = if is_acknowledged { result } else { Err(Failure::NoResponse) };
        history.writes[2].attempts[0] = create_exchange(0, result);
        history.writes[2].attempts[0].received_at =
            if is_acknowledged { 2 * SECOND } else { SECOND / 2 };
    };
    assert_violations(&[], |history| send_early(history, true));
    assert_violations(&[Check::AbandonedWrite], |history| send_early(history, false));
    for (listed_at, expected) in [(SECOND - 1, &[Check::QueueOrder][..]), (SECOND, &[])] {
        assert_violations(expected, |history| {
            send_early(history, true);
            history.queued_writes.push((listed_at, Write::format_label(2)));
        });
    }
}

#[test]
fn stale_answer_is_wrong_while_a_connected_node_is_fresh() {
    let add_fresh_node = |history: &mut History, tenths: std::ops::Range<u64>| {
        history.network_changes.push((0, true));
        history.reads[0].request.is_local = false;
        for tenth in tenths {
            let mut read = history.reads[1].clone();
            (read.request.is_local, read.exchange.sent_at) = (false, tenth * SECOND / 10);
            read.exchange.received_at = read.exchange.sent_at;
            let response = read.exchange.result.as_mut().unwrap();
            (response.is_stale, response.answering_node) = (false, "n1".to_owned());
            history.reads.push(read);
        }
    };
    assert_violations(&[Check::NewestState], |history| add_fresh_node(history, 80..110));
    assert_violations(&[], |history| add_fresh_node(history, 90..110));
    assert_violations(&[], |history| add_fresh_node(history, 80..100));
    assert_violations(&[], |history| {
        add_fresh_node(history, 80..110);
        history.network_changes.extend([(SECOND, false), (7 * SECOND, true)]);
    });
    assert_violations(&[Check::Contract], |history| history.reads[0].request.is_fresh_only = true);
}
